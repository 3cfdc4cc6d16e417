//! `shardfeed-lab plot-scaling`: resource use of several runs against their number of devices.

use std::path::PathBuf;

use anyhow::Context;
use plotters::prelude::*;
use serde::Deserialize;

const MEBIBYTE: f64 = 1_048_576.0;

/// The arguments of `shardfeed-lab plot-scaling`.
#[derive(Debug, clap::Args)]
pub struct ScalingArguments {
    /// The JSON reports of runs that have a rejoin.
    #[arg(required = true, num_args = 2..)]
    pub reports: Vec<PathBuf>,
    /// The SVG file to write.
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
}

#[derive(Deserialize)]
struct Run {
    device_count: f64,
    relay_count: f64,
    run_s: f64,
    relay_cpu_s: f64,
    relay_peak_rss_bytes: f64,
    backhaul_bytes: f64,
    rejoins: [Rejoin; 1],
}

#[derive(Deserialize)]
struct Rejoin {
    device_count: f64,
    p99_s: f64,
    relay_floor_s: f64,
    relay_bytes: f64,
    wire_bytes: f64,
}

type Metric = (&'static str, fn(&Run, &Rejoin) -> f64);

const METRICS: [Metric; 6] = [
    ("Catch-up p99 / relay floor", |_, rejoin| {
        rejoin.p99_s / rejoin.relay_floor_s
    }),
    ("Busiest relay: mean cores", |run, _| {
        run.relay_cpu_s / run.run_s
    }),
    ("Largest relay: peak RSS, MiB", |run, _| {
        run.relay_peak_rss_bytes / MEBIBYTE
    }),
    ("Backhaul MB per relay", |run, _| {
        run.backhaul_bytes / run.relay_count / 1e6
    }),
    ("kB from relays per returning device", |_, rejoin| {
        rejoin.relay_bytes / rejoin.device_count / 1e3
    }),
    ("kB on all links per returning device", |_, rejoin| {
        rejoin.wire_bytes / rejoin.device_count / 1e3
    }),
];

/// Draws one panel per metric, with the running devices on a logarithmic axis.
pub fn plot_scaling(arguments: &ScalingArguments) -> anyhow::Result<()> {
    let read_run = |path: &PathBuf| -> anyhow::Result<Run> {
        Ok(serde_json::from_slice(&std::fs::read(path)?)?)
    };
    let mut runs = arguments
        .reports
        .iter()
        .map(|path| {
            read_run(path).with_context(|| {
                format!("cannot read {} as a report with one rejoin", path.display())
            })
        })
        .collect::<anyhow::Result<Vec<_>>>()?;
    runs.sort_by(|left, right| left.device_count.total_cmp(&right.device_count));
    let device_range = runs[0].device_count / 2.0..runs[runs.len() - 1].device_count * 2.0;

    let page = SVGBackend::new(&arguments.output, (1020, 560)).into_drawing_area();
    page.fill(&WHITE)?;
    for (panel, (title, compute_value)) in page.split_evenly((2, 3)).iter().zip(METRICS) {
        let points: Vec<_> = runs
            .iter()
            .map(|run| (run.device_count, compute_value(run, &run.rejoins[0])))
            .collect();
        let max_value = points.iter().map(|(_, value)| *value).fold(0.0, f64::max);
        let mut chart = ChartBuilder::on(panel)
            .caption(title, ("sans-serif", 17))
            .margin(12)
            .x_label_area_size(38)
            .y_label_area_size(48)
            .build_cartesian_2d(device_range.clone().log_scale(), 0.0..max_value * 1.15)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .y_labels(6)
            .x_label_formatter(&|count| format!("{count:.0}"))
            .x_desc("running devices")
            .draw()?;
        chart.draw_series(LineSeries::new(points, BLUE.filled()).point_size(4))?;
    }
    Ok(page.present()?)
}
