//! Messages that the receiver of a handover has erased on the word of a revoked device.
//!
//! Equal heads do not show that both sides hold a payload, and the leaver may hold the last copy.

use std::collections::BTreeMap;

use shardfeed_core::group::Author;
use shardfeed_core::{DeviceId, GroupId, LogId, UserId};
use shardfeed_store::LogRow;

use super::logs::index_logs;
use crate::app::Action;
use crate::app::groups::control::ControlSession;
use crate::app::groups::control_message::{BlindedId, blind_id};
use crate::{App, Event, Result};

/// Keeps `Erasures` within a message.
const MAX_ERASURE_COUNT: usize = 8192;

/// The first this many erasures of a message have their source in it.
const MAX_SOURCE_COUNT: usize = 1024;
/// Names a topic's record of the [`ReportedErasure`]s.
const REPORTED_RECORD: &[u8] = b"handover reported erasures";

/// A message that this leaver holds and a receiver has erased, with the device and the time of the deletion.
pub(crate) type ReportedErasure = ((LogId, u64), (DeviceId, u64));

/// The blinded id of a message log, and a sequence in it. After the last, the source of each one may
/// follow in the same order: the blinded id of the device that deleted it, and the time.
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
    app: &mut App,
    session: &ControlSession,
    sender: &Author,
) -> Result<Vec<Erasure>> {
    let (group_id, user_id) = (session.group_id, sender.membership.user_id);
    let blind = |id: &[u8; 32]| blind_id(&session.handshake_hash, id);
    let mut targets = Vec::new();
    for (log, sequence) in list_void_targets(app, group_id, user_id)? {
        if targets.len() < MAX_ERASURE_COUNT && !holds_payload(app, &log, sequence)? {
            targets.push((log.head.log_id, sequence));
        }
    }
    let mut erasures = Vec::from_iter(
        targets
            .iter()
            .map(|(id, sequence)| (blind(&id.0), *sequence)),
    );
    if !targets.is_empty() {
        let sources = app.index_late_deletions(group_id, user_id)?;
        let sources = targets.iter().map_while(|target| sources.get(target));
        erasures.extend(
            (sources.take(MAX_SOURCE_COUNT))
                .map(|source| (blind(&source.device_id.0), source.timestamp_ms)),
        );
    }
    Ok(erasures)
}

/// Records the messages in `erasures` that this sender would delete, so that its user can decide on
/// them. Returns whether there are any.
pub(super) fn record_erasures(
    app: &mut App,
    session: &ControlSession,
    erasures: &[Erasure],
) -> Result<bool> {
    if !app.is_purge_requested(session.group_id)? {
        return Ok(false);
    }
    let (group_id, logs) = (session.group_id, index_logs(app, session)?);
    let inactive_ids = app.list_inactive_device_ids();
    let device_ids = BTreeMap::from_iter((app.list_devices()?.iter()).map(|device| {
        (
            blind_id(&session.handshake_hash, &device.device_id.0),
            device.device_id,
        )
    }));
    let sources = Vec::from_iter(
        (erasures.iter()).filter_map(|(id, time_ms)| Some((*device_ids.get(id)?, *time_ms))),
    );
    // An earlier release names no source.
    let default_source = inactive_ids.last().map(|id| (*id, app.wall_clock_ms));
    let previous = app.list_reported_erasures(group_id)?;
    let mut reported = BTreeMap::from_iter(previous.iter().copied());
    let mut is_held = false;
    for (index, (log_id, sequence)) in erasures.iter().enumerate().take(MAX_ERASURE_COUNT) {
        if let Some(log) = logs.get(log_id)
            && holds_payload(app, log, *sequence)?
        {
            is_held = true;
            if let Some(source) = sources.get(index).copied().or(default_source) {
                reported
                    .entry((log.head.log_id, *sequence))
                    .or_insert(source);
            }
        }
    }
    if reported.len() > previous.len() {
        app.write_group_value(group_id, REPORTED_RECORD, &Vec::from_iter(reported))?;
        app.push_action(Action::Emit(Event::Devices));
    }
    Ok(is_held)
}

impl App {
    pub(crate) fn list_reported_erasures(&self, group_id: GroupId) -> Result<Vec<ReportedErasure>> {
        self.read_group_value(group_id, REPORTED_RECORD)
    }

    pub(super) fn delete_reported_erasures(&mut self, group_id: GroupId) -> Result<()> {
        self.write_group_value(group_id, REPORTED_RECORD, &Vec::<ReportedErasure>::new())
    }
}
