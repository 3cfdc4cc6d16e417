//! Messages that the receiver of a handover has erased on the word of a revoked device.
//!
//! Equal heads do not show that both sides hold a payload, and the leaver may hold the last copy.

use shardfeed_core::group::Author;
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::LogRow;

use super::logs::index_logs;
use crate::app::groups::control::ControlSession;
use crate::app::groups::control_message::{BlindedId, blind_id};
use crate::{App, Result};

/// Keeps `Erasures` within a message.
const MAX_ERASURE_COUNT: usize = 8192;

/// The blinded id of a message log, and a sequence in it.
pub(super) type Erasure = (BlindedId, u64);

/// Lists the targets of the void deletions of `user_id`.
fn list_void_targets(app: &App, group_id: GroupId, user_id: UserId) -> Result<Vec<(LogRow, u64)>> {
    let mut targets = Vec::new();
    for log in app.list_message_logs(group_id, user_id)? {
        let sequences = app.store.list_void_deletions(&log)?.into_iter();
        targets.extend(sequences.map(|sequence| (log.clone(), sequence)));
    }
    Ok(targets)
}

fn holds_payload(app: &App, log: &LogRow, sequence: u64) -> Result<bool> {
    Ok((app.store.get_entry(log.key, sequence)?).is_some_and(|entry| !entry.is_erased))
}

/// Whether this leaver hands over a message whose deletion its user has undone.
pub(super) fn has_undone_deletion(app: &App, group_id: GroupId) -> Result<bool> {
    Ok(app.is_purge_requested(group_id)?
        && !list_void_targets(app, group_id, app.get_user_id())?.is_empty())
}

/// Lists the messages of the user of `sender` that only void deletions have erased on this receiver.
pub(super) fn list_erasures(
    app: &App,
    session: &ControlSession,
    sender: &Author,
) -> Result<Vec<Erasure>> {
    let mut erasures = Vec::new();
    for (log, sequence) in list_void_targets(app, session.group_id, sender.membership.user_id)? {
        if erasures.len() < MAX_ERASURE_COUNT && !holds_payload(app, &log, sequence)? {
            let log_id = blind_id(&session.handshake_hash, &log.head.log_id.0);
            erasures.push((log_id, sequence));
        }
    }
    Ok(erasures)
}

/// Whether this sender would delete a message that the receiver lists in `erasures`.
pub(super) fn holds_erased_message(
    app: &App,
    session: &ControlSession,
    erasures: &[Erasure],
) -> Result<bool> {
    if !app.is_purge_requested(session.group_id)? {
        return Ok(false);
    }
    let logs = index_logs(app, session)?;
    for (log_id, sequence) in erasures.iter().take(MAX_ERASURE_COUNT) {
        if let Some(log) = logs.get(log_id)
            && holds_payload(app, log, *sequence)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
