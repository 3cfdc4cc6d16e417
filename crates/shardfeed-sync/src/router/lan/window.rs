//! The limit on the expected bytes of a phone's unanswered and granted claims.

use std::time::Duration;

use super::ClaimConfig;
use crate::LinkId;

/// What decides the window's upper limit and its steps.
#[derive(Clone, Copy)]
pub(super) struct FetchPath {
    /// The router's parent.
    pub(super) parent: Option<LinkId>,
    pub(super) is_metered: bool,
    pub(super) has_lan_link: bool,
}

impl FetchPath {
    fn get_unmetered_limit(self, config: &ClaimConfig) -> usize {
        match self.has_lan_link {
            true => config.unmetered_window_bytes,
            false => config.sole_window_bytes,
        }
    }
}

#[derive(Default)]
pub(super) struct ClaimWindow {
    /// The parent at the end of the last fetch.
    parent: Option<LinkId>,
    /// By how much the window exceeds [`ClaimConfig::initial_window_bytes`] with that parent.
    added_bytes: usize,
}

impl ClaimWindow {
    pub(super) fn get_size(&self, config: &ClaimConfig, path: FetchPath) -> usize {
        let max_bytes = match path.is_metered {
            true => config.window_bytes,
            false => path.get_unmetered_limit(config),
        };
        max_bytes.min((config.initial_window_bytes).saturating_add(self.get_added_bytes(path)))
    }

    fn get_added_bytes(&self, path: FetchPath) -> usize {
        match self.parent == path.parent {
            true => self.added_bytes,
            false => 0,
        }
    }

    /// Takes a fetch of `byte_count` bytes that has ended after `duration`. Without metering, a slow fetch is
    /// often just a large one or a lost segment, so it does not restart the window.
    pub(super) fn record_fetch(
        &mut self,
        config: &ClaimConfig,
        path: FetchPath,
        byte_count: usize,
        duration: Duration,
    ) {
        let added_bytes = self.get_added_bytes(path);
        let added_bytes = match (duration < config.timeout / 2, path.is_metered) {
            (true, true) => added_bytes.saturating_add(byte_count),
            (true, false) => {
                added_bytes.saturating_add(byte_count.saturating_mul(config.unmetered_window_gain))
            }
            (false, true) => 0,
            (false, false) => added_bytes.saturating_sub(byte_count / 2),
        };
        let max_bytes = path.get_unmetered_limit(config).max(config.window_bytes);
        self.added_bytes = added_bytes.min(max_bytes.saturating_sub(config.initial_window_bytes));
        self.parent = path.parent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST_DURATION: Duration = Duration::from_millis(300);
    const SLOW_DURATION: Duration = Duration::from_secs(2);

    /// Returns the window in KiB after each of the fetches of 8 KiB that take `durations`.
    fn list_sizes(is_metered: bool, durations: &[Duration]) -> Vec<usize> {
        let (config, mut window) = (ClaimConfig::default(), ClaimWindow::default());
        let path = FetchPath {
            parent: None,
            is_metered,
            has_lan_link: true,
        };
        let sizes = durations.iter().map(|duration| {
            window.record_fetch(&config, path, 8 * 1024, *duration);
            window.get_size(&config, path) / 1024
        });
        sizes.collect()
    }

    #[test]
    fn a_slow_fetch_restarts_only_a_metered_window() {
        let durations = [[FAST_DURATION; 4].as_slice(), &[SLOW_DURATION; 2]].concat();
        assert_eq!(list_sizes(true, &durations), [16, 24, 32, 32, 8, 8]);
        assert_eq!(list_sizes(false, &durations), [24, 40, 56, 64, 60, 56]);
    }
}
