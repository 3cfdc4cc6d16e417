//! Samples by metric and system, and their rendering.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum System {
    Shardfeed,
    Ssb,
    Hypercore,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Target {
    AtMost(f64),
    AtLeast(f64),
    None,
}

/// One row of the table.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub(super) struct Metric {
    name: &'static str,
    unit: &'static str,
    target: Target,
}

impl Metric {
    pub(super) const fn new(name: &'static str, unit: &'static str, target: Target) -> Self {
        Self { name, unit, target }
    }
}

#[derive(Debug, Serialize)]
struct Row {
    #[serde(flatten)]
    metric: Metric,
    /// Sorted.
    samples: BTreeMap<System, Vec<f64>>,
}

#[derive(Debug, Serialize)]
pub(super) struct Table {
    is_full_size: bool,
    rows: Vec<Row>,
}

impl Table {
    pub(super) fn new(is_full_size: bool) -> Self {
        Self {
            is_full_size,
            rows: Vec::new(),
        }
    }

    /// Adds a sample of Shardfeed.
    pub(super) fn add_sample(&mut self, metric: Metric, value: f64) {
        self.add_system_sample(System::Shardfeed, metric, value);
    }

    pub(super) fn add_system_sample(&mut self, system: System, metric: Metric, value: f64) {
        let index = self
            .rows
            .iter()
            .position(|row| row.metric == metric)
            .unwrap_or_else(|| {
                self.rows.push(Row {
                    metric,
                    samples: BTreeMap::new(),
                });
                self.rows.len() - 1
            });
        let samples = self.rows[index].samples.entry(system).or_default();
        samples.push(value);
        samples.sort_by(f64::total_cmp);
    }

    /// Returns Shardfeed's median of `metric`, if it was measured.
    pub(super) fn find_median(&self, metric: Metric) -> Option<f64> {
        let row = self.rows.iter().find(|row| row.metric == metric)?;
        row.samples
            .get(&System::Shardfeed)
            .map(|samples| compute_median(samples))
    }

    fn format_verdict(&self, metric: Metric) -> String {
        let (bound, limit, is_met) = match (
            metric.target,
            self.find_median(metric).filter(|_| self.is_full_size),
        ) {
            (Target::AtMost(limit), Some(median)) => ("at most", limit, median <= limit),
            (Target::AtLeast(limit), Some(median)) => ("at least", limit, median >= limit),
            _ => return String::new(),
        };
        format!("{bound} {limit}: {}", if is_met { "met" } else { "MISSED" })
    }
}

fn compute_median(sorted: &[f64]) -> f64 {
    sorted[(sorted.len() - 1) / 2].midpoint(sorted[sorted.len() / 2])
}

fn format_number(value: f64) -> String {
    match value.abs() {
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

fn format_samples(sorted: &[f64]) -> String {
    let [minimum, median, maximum] =
        [sorted[0], compute_median(sorted), sorted[sorted.len() - 1]].map(format_number);
    if minimum == maximum {
        median
    } else {
        format!("{median} ({minimum} to {maximum})")
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = vec![
            ["Case", "Unit", "Shardfeed", "SSB", "Hypercore", "Target"].map(String::from),
            ["-"; 6].map(String::from),
        ];
        for Row { metric, samples } in &self.rows {
            let [shardfeed, ssb, hypercore] = [System::Shardfeed, System::Ssb, System::Hypercore]
                .map(|system| {
                    samples
                        .get(&system)
                        .map(|samples| format_samples(samples))
                        .unwrap_or_default()
                });
            lines.push([
                metric.name.into(),
                metric.unit.into(),
                shardfeed,
                ssb,
                hypercore,
                self.format_verdict(*metric),
            ]);
        }
        for line in &lines {
            for (index, cell) in line.iter().enumerate() {
                let width = lines
                    .iter()
                    .map(|line| line[index].len())
                    .max()
                    .unwrap_or(0);
                write!(formatter, "| {cell:width$} ")?;
            }
            writeln!(formatter, "|")?;
        }
        if !self.is_full_size {
            writeln!(
                formatter,
                "\nThe workloads were smaller than their names say (--size-divisor)."
            )?;
        }
        Ok(())
    }
}
