//! When returning members could use the app: the stages of a catch-up, for awake and sleeping devices.

use serde::Serialize;

use super::{CatchUpRecord, LatencyReport};
use crate::plan::Plan;

/// The times from each device's return to the end of each stage. A device that has nothing to get
/// in a stage is left out of it, and an unfinished one counts until the run stops.
#[derive(Debug, Clone, Serialize)]
pub struct StageReport {
    /// It holds the backlog of its direct chats.
    pub direct_chats: LatencyReport,
    /// Every chat shows the newest entry of its backlog or a later one. Excerpts count.
    pub newest_entries: LatencyReport,
    /// It holds its whole backlog, and other nodes hold its own.
    pub complete: LatencyReport,
}

/// The stages of one `rejoin` event.
#[derive(Debug, Clone, Serialize)]
pub struct StagesReport {
    /// The devices that stay online.
    pub awake: StageReport,
    /// The devices that return in a `sleep` event.
    pub sleeping: StageReport,
    /// The same, counting only the time in which they were online.
    pub sleeping_online: StageReport,
}

/// Each of `devices` has the time at which it finished.
pub(super) fn summarize_stages(
    plan: &Plan,
    devices: &[(&CatchUpRecord, f64)],
    stop_s: f64,
) -> StagesReport {
    let summarize_devices = |is_sleeping: bool, counts_offline_time: bool| {
        let summarize_stage = |get_end_s: fn(&CatchUpRecord, f64) -> Option<f64>| {
            let selected = (devices.iter())
                .filter(|(device, _)| plan.returns_asleep(device.node) == is_sleeping);
            let durations = selected.filter_map(|&(device, finish_s)| {
                let faults = plan.faults.get_node(device.node);
                let start_s = faults.rejoin?.at_s;
                let end_s = get_end_s(device, finish_s)?.min(stop_s).max(start_s);
                let offline = (faults.offline.iter().filter(|_| !counts_offline_time))
                    .map(|period| (period.end.min(end_s) - period.start.max(start_s)).max(0.0));
                Some(end_s - start_s - offline.sum::<f64>())
            });
            durations.collect()
        };
        StageReport {
            direct_chats: summarize_stage(|device, _| device.direct_chats_received_at_s),
            newest_entries: summarize_stage(|device, _| device.newest_entries_shown_at_s),
            complete: summarize_stage(|_, finish_s| Some(finish_s)),
        }
    };
    StagesReport {
        awake: summarize_devices(false, true),
        sleeping: summarize_devices(true, true),
        sleeping_online: summarize_devices(true, false),
    }
}
