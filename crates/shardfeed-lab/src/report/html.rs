//! The report as one self-contained HTML page.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::prelude::*;

use super::live::SERIES_STEP_S;
use super::tables::Tables;
use super::{LatencyReport, RejoinReport, Report, RoleCounts};

const STYLE: &str = "body { font: 15px/1.5 sans-serif; max-width: 54rem; margin: 2rem auto; padding: 0 1rem }
table { border-collapse: collapse } th { text-align: left; font-weight: normal } td { text-align: right }
th, td { border-bottom: 1px solid #ddd; padding: 0.15rem 0.8rem } svg { max-width: 100%; height: auto }
pre { overflow-x: auto } figure { margin: 1.5rem 0 } figcaption span { margin-left: 1rem; white-space: nowrap }";
const PLOT_SIZE: (u32, u32) = (860, 280);
const COLORS: [RGBColor; 4] = [
    RGBColor(0, 114, 178),
    RGBColor(0, 158, 115),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
];

/// A name and one value per second.
type Series = (&'static str, Vec<f64>);

/// Renders `report` with plots of each rejoin.
pub(super) fn render_page(report: &Report) -> anyhow::Result<String> {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.name) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 { (report.name) }
                @if let Some(message) = report.describe_invalidity() { p { strong { (message) } } }
                (render_table(&list_totals(report)))
                @if !report.violations.is_empty() {
                    h2 { "Violations" }
                    ul { @for violation in &report.violations { li { (violation) } } }
                }
                @for rejoin in &report.rejoins { (render_rejoin(rejoin)?) }
                h2 { "Where the time went" }
                pre { (Tables(report)) }
                h2 { "Latency" }
                (render_latencies(report))
                (render_live_series(&report.live_by_time.live_series)?)
                h2 { "Bytes by kind and other counters" }
                (render_counts(&report.counters))
                @if !report.warnings.0.is_empty() {
                    h2 { "Warnings" }
                    (render_counts(&report.warnings))
                }
                h2 { "Scenario" }
                pre { (toml::to_string(&report.scenario)?) }
            }
        }
    };
    Ok(page.into_string())
}

fn format_megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

fn format_seconds(seconds: f64) -> String {
    format!("{seconds:.2} s")
}

fn render_table(rows: &[(&str, String)]) -> Markup {
    html! { table { @for (name, value) in rows { tr { th { (name) } td { (value) } } } } }
}

fn render_counts(counts: &RoleCounts) -> Markup {
    html! {
        @for (role, counts) in &counts.0 {
            h3 { (format!("{role:?}")) }
            table { @for (name, count) in counts { tr { th { (name) } td { (count) } } } }
        }
    }
}

fn render_live_series(series: &[LatencyReport]) -> anyhow::Result<Markup> {
    let list_seconds = |get_value: fn(&LatencyReport) -> f64| {
        let values = series.iter().map(get_value);
        values
            .flat_map(|value| [value; SERIES_STEP_S as usize])
            .collect()
    };
    let lines = [
        ("p50", list_seconds(|step| step.p50_s)),
        ("p99", list_seconds(|step| step.p99_s)),
    ];
    render_plot("Live latency in seconds, by time of writing", &lines)
}

fn list_totals(report: &Report) -> Vec<(&'static str, String)> {
    vec![
        ("Violations", report.violation_count.to_string()),
        ("Entries checked", report.checked_entry_count.to_string()),
        ("Devices", report.device_count.to_string()),
        ("Relays", report.relay_count.to_string()),
        ("Set-up", format_seconds(report.set_up_s)),
        ("Run", format_seconds(report.run_s)),
        (
            "Relay peak memory",
            format_megabytes(report.relay_peak_rss_bytes),
        ),
        (
            "Memory per device",
            format_megabytes(report.device_rss_bytes),
        ),
        ("Wakes", report.wakes.count.to_string()),
        ("Missed wakes", report.wakes.missed_count.to_string()),
        ("Wake to caught up, p99", format_seconds(report.wakes.p99_s)),
        ("Joins", report.invites.count.to_string()),
        (
            "Join to first message, p99",
            format_seconds(report.invites.first_message_p99_s),
        ),
        (
            "Join to all announcements, p99",
            format_seconds(report.invites.all_announcements_p99_s),
        ),
    ]
}

fn render_latencies(report: &Report) -> Markup {
    let rows = [
        ("Live", &report.live),
        ("Live across valleys", &report.live_across_valleys),
        (
            "Live outside faults",
            &report.live_by_time.live_outside_faults,
        ),
        ("Live during recovery", &report.live_during_recovery),
        ("Live during catch-up", &report.live_during_catch_up),
        ("File fetches", &report.blob_fetches),
    ];
    html! {
        table {
            tr { th {} td { "Count" } td { "p50" } td { "p99" } td { "Maximum" } }
            @for (name, &LatencyReport { count, p50_s, p99_s, max_s, .. }) in rows {
                tr {
                    th { (name) } td { (count) }
                    @for value in [p50_s, p99_s, max_s] { td { (format_seconds(value)) } }
                }
            }
        }
    }
}

fn render_rejoin(rejoin: &RejoinReport) -> anyhow::Result<Markup> {
    let scale_values =
        |values: &[u64], factor: f64| values.iter().map(|&value| value as f64 * factor).collect();
    let finished = [("finished", scale_values(&rejoin.series.finished_count, 1.0))];
    let rates = [
        ("relays to devices", &rejoin.series.relay_bytes),
        ("LAN", &rejoin.series.lan_bytes),
        ("devices to relays", &rejoin.series.upstream_bytes),
        ("backhaul", &rejoin.series.backhaul_bytes),
    ]
    .map(|(name, bytes)| (name, scale_values(bytes, 8e-6)));
    let rows = [
        ("Devices", rejoin.device_count.to_string()),
        ("Unfinished", rejoin.unfinished_count.to_string()),
        ("Catch-up p50", format_seconds(rejoin.p50_s)),
        ("Catch-up p99", format_seconds(rejoin.p99_s)),
        ("Catch-up maximum", format_seconds(rejoin.max_s)),
        ("Public topics p99", format_seconds(rejoin.public_p99_s)),
        ("Groups p99", format_seconds(rejoin.groups_p99_s)),
        ("Bound", format_seconds(rejoin.bound_s)),
        ("Joint bound", format_seconds(rejoin.joint_bound_s)),
        ("Relay floor", format_seconds(rejoin.relay_floor_s)),
        ("Useful bytes", format_megabytes(rejoin.useful_bytes)),
        ("Received on all links", format_megabytes(rejoin.wire_bytes)),
        ("Received from relays", format_megabytes(rejoin.relay_bytes)),
    ];
    Ok(html! {
        h2 { "Rejoin at " (rejoin.at_s) " s" }
        (render_table(&rows))
        (render_plot("Devices", &finished)?)
        (render_plot("Mbit/s", &rates)?)
    })
}

fn render_plot(unit: &str, series: &[Series]) -> anyhow::Result<Markup> {
    let mut svg = String::new();
    draw_lines(&mut svg, series)?;
    Ok(html! {
        figure {
            figcaption {
                (unit)
                @for ((name, _), RGBColor(red, green, blue)) in series.iter().zip(COLORS) {
                    span style=(format!("color: rgb({red} {green} {blue})")) { "■ " (name) } " "
                }
            }
            (PreEscaped(svg))
        }
    })
}

fn draw_lines(svg: &mut String, series: &[Series]) -> anyhow::Result<()> {
    let duration_s = series
        .iter()
        .map(|(_, values)| values.len())
        .max()
        .unwrap_or(1);
    let maximum = series
        .iter()
        .flat_map(|(_, values)| values)
        .copied()
        .fold(1.0, f64::max);
    let area = SVGBackend::with_string(svg, PLOT_SIZE).into_drawing_area();
    let mut chart = ChartBuilder::on(&area)
        .margin(12)
        .x_label_area_size(40)
        .y_label_area_size(50)
        .build_cartesian_2d(0..duration_s, 0.0..maximum * 1.05)?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .label_style(("sans-serif", 15))
        .x_desc("seconds")
        .draw()?;
    for ((_, values), color) in series.iter().zip(COLORS) {
        chart.draw_series(LineSeries::new(
            (1..).zip(values.iter().copied()),
            color.stroke_width(2),
        ))?;
    }
    Ok(area.present()?)
}
