//! Parts: a pull on credit asks for the start of its response, and another pull follows for the rest.

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{ExcerptMode, Export, Replica};

use super::Result;

/// Limits the response to a pull.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PullPart {
    /// The response ends with the batch that reaches this size.
    pub max_bytes: u32,
    /// The response has only this many logs, those with the newest entries, and what they depend on.
    pub max_log_count: Option<u8>,
    /// Whether the older entries of such a log follow the excerpt that a long one starts with.
    pub includes_prefix: bool,
}

impl PullPart {
    /// Removes the logs beyond `max_log_count` from `export`.
    pub(super) fn apply_to(self, replica: &mut dyn Replica, export: &mut Export) -> Result {
        let Some(max_log_count) = self.max_log_count else {
            return Ok(());
        };
        // Logs with entries are sorted by time, and follow what they depend on.
        let (mut retained_count, mut log_count, mut since_ms) = (0, 0, 0);
        for request in &export.pending {
            let activity_ms =
                replica.get_log_activity(&export.subscription.topic, &request.log_id)?;
            (retained_count, log_count) =
                (retained_count + 1, log_count + u8::from(activity_ms > 0));
            if log_count >= max_log_count {
                since_ms = activity_ms;
                break;
            }
        }
        export.pending.truncate(retained_count);
        // A log that exceeds `max_bytes` must still show its newest entry.
        export.excerpts.since_ms = export.excerpts.since_ms.max(since_ms);
        let mode = match self.includes_prefix {
            true => ExcerptMode::BeforePrefix,
            false => ExcerptMode::WithoutPrefix,
        };
        export.excerpts.add_logs(max_log_count.into(), mode);
        Ok(())
    }
}
