//! A progress bar on standard error that prints occasional lines when that is not a terminal.

use std::sync::atomic::{AtomicU64, Ordering};

use indicatif::ProgressStyle;

const LINE_INTERVAL_S: u64 = 10;

/// The progress of one phase. Dropping it leaves its final state on the screen.
#[derive(Debug)]
pub(crate) struct ProgressBar {
    bar: indicatif::ProgressBar,
    line_count: AtomicU64,
}

impl ProgressBar {
    /// Shows a bar named `phase` with `length` steps.
    pub(crate) fn start(phase: &'static str, length: usize) -> Self {
        let style =
            ProgressStyle::with_template("{prefix:>16} [{elapsed:>4}] {bar:30} {pos}/{len} {msg}")
                .expect("the template is valid");
        Self {
            bar: indicatif::ProgressBar::new(length as u64)
                .with_style(style)
                .with_prefix(phase),
            line_count: AtomicU64::new(0),
        }
    }

    /// Counts one step.
    pub(crate) fn add_step(&self) {
        self.bar.inc(1);
        self.print_periodically();
    }

    /// Sets the number of steps and the text after it.
    pub(crate) fn set_state(&self, position: u64, message: String) {
        self.bar.set_position(position);
        self.bar.set_message(message);
        self.print_periodically();
    }

    fn print_periodically(&self) {
        let due_count = self.bar.elapsed().as_secs() / LINE_INTERVAL_S;
        if self.line_count.fetch_max(due_count, Ordering::Relaxed) < due_count {
            self.print_line();
        }
    }

    fn print_line(&self) {
        let bar = &self.bar;
        if bar.is_hidden() {
            let (elapsed_s, length) = (bar.elapsed().as_secs_f64(), bar.length().unwrap_or(0));
            eprintln!(
                "{} [{elapsed_s:.1} s] {}/{length} {}",
                bar.prefix(),
                bar.position(),
                bar.message()
            );
        }
    }
}

impl Drop for ProgressBar {
    fn drop(&mut self) {
        self.print_line();
        self.bar.abandon();
    }
}
