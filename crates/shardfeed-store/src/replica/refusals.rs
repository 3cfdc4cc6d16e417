//! Keeps data that a storage policy refuses off the wire.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use shardfeed_core::log::{MAX_SEQUENCE, Run, Tombstone};
use shardfeed_core::replica::{Export, Head, RefusalReason};
use shardfeed_core::tree::Record;
use shardfeed_core::{Topic, UserId};

use super::build_empty_head;
use super::export_plan::Stage;
use super::export_runs::compute_proof_key;
use super::markers::Marker;
use super::orphans::compute_orphan_id;
use super::tombstones::{parse_payload, parse_proof, parse_tombstone};
use crate::{LogKind, LogRow, Refusal, Scope, Store, StoreError};

/// An entry of this purpose is followed by the tombstones of those that it replaces.
const PROFILE_PURPOSE: &str = "profile";

impl From<Refusal> for RefusalReason {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Blocked | Refusal::NotAdmitted => Self::NotAdmitted,
            Refusal::AuthorBytes(_) => Self::AuthorBytes,
            Refusal::AuthorLogCount(_) => Self::AuthorLogCount,
            Refusal::AuthorCount
            | Refusal::Reserved(_)
            | Refusal::StoreBytes(_)
            | Refusal::Evicted(_) => Self::StoreFull,
        }
    }
}

/// Whether the receiver of `export` may hold the entry that `tombstone` deletes.
pub(super) fn may_hold_target(export: &Export, tombstone: &Tombstone) -> bool {
    (export.refused_logs.get(&tombstone.log_id))
        .is_none_or(|sequence| tombstone.sequence <= *sequence)
}

impl Store {
    /// Like [`Store::check_admission`], for the data of `author` in `topic`.
    pub fn check_topic_policy(
        &self,
        topic: &Topic,
        author: &UserId,
        adds_log: bool,
    ) -> Result<Option<Refusal>, StoreError> {
        match topic {
            Topic::Group(_) => self.check_quota(author, adds_log),
            _ if self.is_evicted(topic)? && !self.is_blocked(author)? => {
                Ok(Some(Refusal::Evicted(self.policy.store_bytes_max)))
            }
            _ => self.check_admission(author, adds_log),
        }
    }

    /// Lists the tombstones of `log` above `remote_sequence` that `export` may carry as proofs.
    pub(super) fn list_exported_tombstones(
        &self,
        export: &Export,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<Vec<Tombstone>, StoreError> {
        let remote_sequence = remote_sequence.min(log.head.sequence);
        let last_sequence = self.find_last_proof_sequence(export, log, remote_sequence)?;
        let payloads = self.database.query_rows(
            "SELECT payload FROM entries
             WHERE log = ? AND sequence > ? AND sequence <= ? AND order_ms IS NULL AND NOT is_erased",
            (log.key.0, remote_sequence, last_sequence),
            |row| Ok(row.get::<_, Vec<u8>>(0)?),
        )?;
        Ok(payloads
            .iter()
            .filter_map(|payload| parse_payload(payload))
            .collect())
    }

    /// Records in `export` that its receiver holds the proof of each orphan for which `has_marker` holds.
    pub(super) fn mark_known_proofs(
        &self,
        export: &mut Export,
        has_marker: &mut dyn FnMut(&Head) -> bool,
    ) -> Result<(), StoreError> {
        for request in &export.pending {
            if (export.is_for_full_mirror || export.refused_logs.contains_key(&request.log_id))
                && let Some(log) = self.get_log(&export.subscription.topic, &request.log_id)?
                && matches!(log.kind, LogKind::Public | LogKind::Group)
            {
                let remote_sequence = request.remote_sequence.unwrap_or(0);
                for tombstone in self.list_exported_tombstones(export, &log, remote_sequence)? {
                    if has_marker(&build_empty_head(compute_orphan_id(&log, &tombstone))) {
                        export
                            .known_certificates
                            .insert(compute_proof_key(&log, &tombstone));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the last sequence of `log` whose tombstone is exported as a proof. Those that follow a
    /// refused profile are withheld while the author has a current one that the receiver refuses.
    fn find_last_proof_sequence(
        &self,
        export: &Export,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<u64, StoreError> {
        if log.scope.as_purpose() == Some(PROFILE_PURPOSE)
            && let Some(sequence) = self.find_next_content(log, remote_sequence, true)?
        {
            for (log_id, remote_sequence) in &export.refused_logs {
                if let Some(other) = self.get_log(&log.topic, log_id)?
                    && other.scope == log.scope
                    && self
                        .find_next_content(&other, *remote_sequence, false)?
                        .is_some()
                {
                    return Ok(sequence);
                }
            }
        }
        Ok(MAX_SEQUENCE)
    }

    /// Returns the first sequence of `log` above `sequence` whose entry is not a tombstone.
    fn find_next_content(
        &self,
        log: &LogRow,
        sequence: u64,
        include_erased: bool,
    ) -> Result<Option<u64>, StoreError> {
        let mut next_sequence = None;
        self.visit_entries(
            log.key,
            sequence.min(log.head.sequence) + 1..=log.head.sequence,
            |entry| {
                if parse_tombstone(&entry).is_some() || entry.is_erased && !include_erased {
                    return ControlFlow::Continue(());
                }
                next_sequence = Some(entry.sequence);
                ControlFlow::Break(())
            },
        )?;
        Ok(next_sequence)
    }

    pub(super) fn omit_refused_requests(
        &self,
        export: &mut Export,
        refusals: &[(UserId, RefusalReason)],
    ) -> Result<(), StoreError> {
        export.is_for_full_mirror = refusals
            .iter()
            .any(|(_, reason)| *reason == RefusalReason::MirrorFull);
        let topic = export.subscription.topic;
        let reasons = BTreeMap::from_iter(refusals.iter().copied());
        let (mut retained, mut orphans) = (VecDeque::new(), Vec::new());
        for request in std::mem::take(&mut export.pending) {
            let Some(log) = self.get_log(&topic, &request.log_id)? else {
                continue;
            };
            let author = match topic {
                Topic::User(owner) | Topic::Inbox(owner) => owner,
                _ => log.author,
            };
            let is_refused = match (reasons.get(&author), self.find_stage(&log)?) {
                (None, _) | (_, Stage::RootHead | Stage::DeviceStatus | Stage::Fork) => false,
                (_, Stage::Membership) => false,
                (_, Stage::Branch)
                    if matches!((topic, &log.scope), (Topic::Group(_), Scope::Always)) =>
                {
                    false
                }
                (Some(RefusalReason::AuthorLogCount), Stage::Content) => {
                    request.remote_sequence.is_none()
                }
                (Some(RefusalReason::AuthorLogCount), stage) => stage == Stage::Shard,
                (Some(_), _) => true,
            };
            match log.kind {
                _ if !is_refused => retained.push_back(request),
                LogKind::Public | LogKind::Group => {
                    (export.refused_logs)
                        .insert(request.log_id, request.remote_sequence.unwrap_or(0));
                    retained.push_back(request);
                }
                LogKind::Marker => {
                    if let Marker::Orphan(proof) = self.read_marker(&log)? {
                        orphans.extend(
                            parse_proof(&Run::from_bytes(&proof)?)
                                .map(|tombstone| (request, tombstone)),
                        );
                    }
                }
                _ => {}
            }
        }
        // After an eviction, the receiver has nothing to delete.
        if topic.is_public() && !export.refused_logs.is_empty() {
            let logs = self.list_logs_of_kind(&topic, LogKind::Public)?;
            if logs
                .iter()
                .all(|log| export.refused_logs.get(&log.head.log_id) == Some(&0))
            {
                retained.retain(|request| !export.refused_logs.contains_key(&request.log_id));
            }
        }
        orphans.retain(|(_, tombstone)| may_hold_target(export, tombstone));
        retained.extend(orphans.into_iter().map(|(request, _)| request));
        export.pending = retained;
        Ok(())
    }
}
