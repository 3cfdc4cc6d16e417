//! The periods of faults that were applied to the hosts from outside the scenario.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, ensure};

/// The value of `--external-fault`.
#[derive(Debug, Clone, PartialEq)]
pub struct FaultWindow {
    period_s: Range<f64>,
    is_unix_time: bool,
}

impl FaultWindow {
    /// Returns the period in seconds of the run whose time 0 is `start_unix_ms`.
    pub(super) fn to_run_period(&self, start_unix_ms: u64) -> Range<f64> {
        let origin_s = if self.is_unix_time {
            start_unix_ms as f64 / 1000.0
        } else {
            0.0
        };
        self.period_s.start - origin_s..self.period_s.end - origin_s
    }
}

impl FromStr for FaultWindow {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let unix_text = text.strip_prefix('@');
        let (start, end) = unix_text
            .unwrap_or(text)
            .split_once("..")
            .context("expected START..END or @START..END")?;
        let (start_s, end_s): (f64, f64) = (start.parse()?, end.parse()?);
        ensure!(
            (0.0..end_s).contains(&start_s) && end_s.is_finite(),
            "expected finite times with 0 <= START < END"
        );
        Ok(Self {
            period_s: start_s..end_s,
            is_unix_time: unix_text.is_some(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_is_in_run_time_or_unix_time() {
        for text in ["20..30.5", "@1020..1030.5"] {
            let window: FaultWindow = text.parse().unwrap();
            assert_eq!(window.to_run_period(1_000_000), 20.0..30.5);
        }
        for text in ["20", "30..20", "0..inf", "NaN..5", "-1..5"] {
            assert!(text.parse::<FaultWindow>().is_err(), "{text}");
        }
    }
}
