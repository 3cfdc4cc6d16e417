//! The memory and CPU time of this process, and the CPU time of this host.

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize};

/// The resources of one process.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ProcessUsage {
    pub(crate) rss_bytes: u64,
    pub(crate) peak_rss_bytes: u64,
    /// User and system time since the process started.
    pub(crate) cpu_ms: u64,
}

/// Reads the usage of this process.
pub(crate) fn read_process_usage() -> anyhow::Result<ProcessUsage> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    // On Linux, max_rss survives exec and so includes the parent's memory. On macOS it is in bytes.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let [rss_bytes, peak_rss_bytes] = ["VmRSS:", "VmHWM:"].map(|field| {
        let value = status.lines().find_map(|line| line.strip_prefix(field));
        let size_kib = value.and_then(|value| value.split_whitespace().next()?.parse::<u64>().ok());
        size_kib.map_or(usage.max_rss() as u64, |kib| kib * 1024)
    });
    Ok(ProcessUsage {
        rss_bytes,
        peak_rss_bytes,
        cpu_ms: (usage.user_time() + usage.system_time()).num_milliseconds() as u64,
    })
}

/// The CPU time of all cores since the host booted, in clock ticks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HostCpuTime {
    total_ticks: u64,
    idle_ticks: u64,
}

impl HostCpuTime {
    /// Reads `/proc/stat`. Returns `None` on a system without it.
    pub(crate) fn read_current() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/stat").ok()?;
        // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
        let fields = text.split_whitespace().skip(1).take(8);
        let ticks: Vec<u64> = fields
            .map(|field| field.parse().ok())
            .collect::<Option<_>>()?;
        Some(Self {
            total_ticks: ticks.iter().sum(),
            idle_ticks: ticks.get(3..5)?.iter().sum(),
        })
    }

    /// Returns the percentage of the time since `earlier` in which the cores were busy.
    pub(crate) fn compute_busy_percent(self, earlier: Self) -> u8 {
        let total_ticks = self.total_ticks.saturating_sub(earlier.total_ticks);
        let idle_ticks = self.idle_ticks.saturating_sub(earlier.idle_ticks);
        (100 * total_ticks.saturating_sub(idle_ticks) / total_ticks.max(1)) as u8
    }
}
