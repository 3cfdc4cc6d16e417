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

/// The CPU time of the cores that this process may use, in clock ticks since the host booted.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct HostCpuTime {
    total_ticks: u64,
    idle_ticks: u64,
}

impl HostCpuTime {
    /// Reads `/proc/stat`. Returns `None` on a system without it.
    pub(crate) fn read_current() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/stat").ok()?;
        Self::parse_cores(&text, create_affinity_filter()?)
    }

    /// Sums the lines of `/proc/stat` whose core index `is_allowed`.
    fn parse_cores(text: &str, is_allowed: impl Fn(usize) -> bool) -> Option<Self> {
        let mut time = Self::default();
        for line in text.lines() {
            let mut fields = line.split_whitespace();
            let core = (fields.next()).and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(&is_allowed) {
                // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
                let ticks: Vec<u64> = (fields.take(8))
                    .map(|field| field.parse().ok())
                    .collect::<Option<_>>()?;
                time.total_ticks += ticks.iter().sum::<u64>();
                time.idle_ticks += ticks.get(3..5)?.iter().sum::<u64>();
            }
        }
        Some(time)
    }

    /// Returns the percentage of the time since `earlier` in which the cores were busy.
    pub(crate) fn compute_busy_percent(self, earlier: Self) -> u8 {
        let total_ticks = self.total_ticks.saturating_sub(earlier.total_ticks);
        let idle_ticks = self.idle_ticks.saturating_sub(earlier.idle_ticks);
        (100 * total_ticks.saturating_sub(idle_ticks) / total_ticks.max(1)) as u8
    }
}

/// Returns a predicate for the cores in this process's affinity mask.
#[cfg(target_os = "linux")]
fn create_affinity_filter() -> Option<impl Fn(usize) -> bool> {
    let mask = nix::sched::sched_getaffinity(nix::unistd::Pid::this()).ok()?;
    Some(move |core| mask.is_set(core) == Ok(true))
}

#[cfg(not(target_os = "linux"))]
fn create_affinity_filter() -> Option<impl Fn(usize) -> bool> {
    Some(|_| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_cores_outside_the_affinity_mask_do_not_hide_saturation() {
        let text =
            "cpu  90 0 10 100 0 0 0 0\ncpu0 90 0 10 0 0 0 0 0\ncpu1 0 0 0 100 0 0 0 0\nctxt 7\n";
        let percents = [1, 2].map(|core_count| {
            let time = HostCpuTime::parse_cores(text, |core| core < core_count).unwrap();
            time.compute_busy_percent(HostCpuTime::default())
        });
        assert_eq!(percents, [100, 50]);
    }
}
