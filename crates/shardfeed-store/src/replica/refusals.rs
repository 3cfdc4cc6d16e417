//! Keeps data that a storage policy refuses off the wire.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use shardfeed_core::log::{Run, Tombstone};
use shardfeed_core::replica::{Export, RefusalReason};
use shardfeed_core::tree::Record;
use shardfeed_core::{Topic, UserId};

use super::export_plan::Stage;
use super::markers::Marker;
use super::tombstones::{parse_proof, parse_tombstone};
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

    /// Returns the last sequence of `log` whose tombstone is exported as a proof. Those that follow a
    /// refused profile are withheld while the author has a current one that the receiver refuses.
    pub(super) fn find_last_proof_sequence(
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
        Ok(log.head.sequence)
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
            sequence.saturating_add(1)..=log.head.sequence,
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
