//! Appending to this device's logs.

use serde::{Deserialize, Serialize};
use shardfeed_core::log::{EntryKind, LogWriter, PayloadHeader};
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{LeafDescriptor, LeafKind, LeafSpec};
use shardfeed_core::{Hash, LogId};

use super::LIKES_PURPOSE;
use super::content::Body;
use super::likes::read_likes_clock;
use crate::{App, Error, Result};

/// An entry that this device wrote.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct PublishedEntry {
    /// The entry's hash.
    #[schema(value_type = String)]
    pub entry_id: Hash,
    /// Its log.
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// Its sequence in the log, from 1.
    pub sequence: u64,
}

impl App {
    /// Appends one entry per body to this device's log for `spec`.
    pub(crate) fn append_entries(
        &mut self,
        spec: &LeafSpec,
        kind: EntryKind,
        bodies: &[impl AsRef<[u8]>],
    ) -> Result<Vec<PublishedEntry>> {
        let bodies = bodies.iter().map(|body| Body {
            bytes: body.as_ref().into(),
            is_compressed: false,
        });
        self.append_bodies(spec, kind, &Vec::from_iter(bodies))
    }

    /// Like [`Self::append_entries`], with bodies that may be compressed.
    pub(super) fn append_bodies(
        &mut self,
        spec: &LeafSpec,
        kind: EntryKind,
        bodies: &[Body<'_>],
    ) -> Result<Vec<PublishedEntry>> {
        let previous_position = self.store.read_cursor().position;
        let (leaf, mut writer) = self.open_log(spec)?;
        let latest_clock = match leaf.kind {
            LeafKind::Group(group_id) | LeafKind::Membership(group_id) => {
                self.read_latest_clock(group_id)?
            }
            LeafKind::Public(ref purpose) if purpose == LIKES_PURPOSE => {
                read_likes_clock(&self.store, self.get_user_id())?
            }
            _ => 0,
        };
        let mut header = PayloadHeader::new(kind, self.wall_clock_ms, latest_clock);
        let payloads = bodies.iter().map(|body| {
            header.is_compressed = body.is_compressed;
            header.build_payload(&body.bytes)
        });
        let runs = writer
            .append_runs(payloads)
            .map_err(|error| Error::LimitExceeded(error.to_string()))?;
        for run in &runs {
            self.store.insert_run(&leaf.topic(), run, Origin::Local)?;
        }
        self.record_local_write(leaf.topic(), previous_position)?;
        // The commit reports no change for a withheld log.
        if self.get_local_device_state().is_none() {
            if let LeafKind::Group(group_id) = leaf.kind {
                self.update_group_visibility(group_id)?;
            }
            self.emit_entries_event(leaf.topic());
        }
        let entries = runs
            .iter()
            .flat_map(|run| (run.first_sequence..).zip(run.hashes()));
        Ok(entries
            .map(|(sequence, &entry_id)| PublishedEntry {
                entry_id,
                log_id: leaf.log_id,
                sequence,
            })
            .collect())
    }

    /// Returns this device's log for `spec` and a writer at its head. The first call announces it.
    pub(crate) fn open_log(&mut self, spec: &LeafSpec) -> Result<(LeafDescriptor, LogWriter)> {
        let mut tree_writer = self.create_tree_writer();
        let (leaf, mut writer) = tree_writer.derive_log(spec);
        let log = self.store.get_log(&leaf.topic(), &leaf.log_id)?;
        let shard = self
            .store
            .get_log(&leaf.shard.topic(), &leaf.shard.compute_log_id())?;
        if log
            .iter()
            .chain(&shard)
            .any(|row| row.fork_sequence.is_some())
            // An entry after the head would conflict with those that this device signed before.
            || log.as_ref().map_or(Ok(false), |log| self.store.has_excerpt(log))?
            || log.is_none() && self.is_own_log_deleted(&leaf.log_id)?
        {
            self.start_generation()?;
            return self.open_log(spec);
        }
        if !self.can_continue_log(&leaf, log.is_some()) {
            self.replace_generation()?;
            return self.open_log(spec);
        }
        if let Some(log) = log {
            writer.resume_after(log.head.sequence, log.head.hash);
        } else {
            tree_writer.resume_shard(
                leaf.shard.index,
                self.store.load_shard_history(&leaf.shard)?,
            );
            let (announcement, ..) = tree_writer
                .announce_log(spec)
                .map_err(|error| Error::LimitExceeded(error.to_string()))?;
            self.store.insert_own_log(&announcement, &leaf)?;
        }
        Ok((leaf, writer))
    }
}
