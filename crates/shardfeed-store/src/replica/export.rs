//! Turning the pending requests of an export into batches.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::batch::{
    BatchLength, BatchWriter, DeltaAnnouncement, MAX_BATCH_BYTES, RootHistory,
};
use shardfeed_core::log::{Run, RunEntry, SIGNATURE_INTERVAL_BYTES, Tombstone};
use shardfeed_core::replica::{ExcerptMode, Export, ExportedChunk, LogRequest};
use shardfeed_core::tree::{
    DeviceCertificate, ForkProof, MetafeedEntry, Record, RootEntry, ShardEntry, Verified,
};
use shardfeed_core::{DeviceId, GroupId, Hash, LogId, Selection, Topic, UserId};

use super::export_plan::compute_certificate_key;
use super::markers::Marker;
use super::root_head::split_rank;
use super::shards::decode_shard_entry;
use crate::{AttributeOwner, EntryRow, LogKind, LogRow, Store, StoreError};

/// Covers the fields of an explicit run, and the seal of a content block.
const RUN_OVERHEAD_BYTES_MAX: usize = 192;
/// Covers a digest, or the length of a payload.
const ENTRY_OVERHEAD_BYTES_MAX: usize = 40;
/// The most by which the last step of a batch may exceed its target.
const MAX_EXCESS_BYTES: usize = 4096;

/// How far one step got with a request.
pub(super) enum Progress {
    Complete,
    /// The receiver will have this sequence, and more entries follow.
    Partial(u64),
    /// Like `Partial`, but the next record needs a new batch.
    BatchFull(u64),
    /// Like `Partial`, but the other requests go first.
    Postponed(u64),
    /// Like `Postponed`, and the receiver will have `sequences` as an excerpt.
    Excerpt {
        remote_sequence: u64,
        sequences: RangeInclusive<u64>,
    },
}

/// The state of one call of [`export_chunk`].
pub(super) struct Exporter<'a> {
    pub(super) store: &'a mut Store,
    pub(super) export: &'a mut Export,
    pub(super) writer: BatchWriter,
    target_bytes: usize,
    /// The logs that have a run in this batch.
    pub(super) written_logs: BTreeSet<LogId>,
    /// Whether this batch has an excerpt.
    pub(super) has_excerpt: bool,
    /// What the current step added to [`Export::known_certificates`].
    new_keys: Vec<Hash>,
}

pub(super) fn export_chunk(
    store: &mut Store,
    export: &mut Export,
    target_bytes: usize,
) -> Result<Option<ExportedChunk>, StoreError> {
    let (mut exporter, mut heads) = (Exporter::new(store, export, target_bytes), Vec::new());
    while exporter.writer.len() < exporter.target_bytes && !exporter.export.is_complete() {
        let (initial_length, is_first_step) =
            (exporter.writer.get_length(), exporter.writer.is_empty());
        exporter.new_keys.clear();
        let request = exporter.export.pending[0];
        let Some(log) = exporter.find_log(&request.log_id)? else {
            exporter.export.pending.pop_front();
            continue;
        };
        let progress = exporter.export_request(&log, request)?;
        if !is_first_step && exporter.writer.len() > MAX_BATCH_BYTES {
            let batch = exporter.undo_step(initial_length);
            return Ok(Some(ExportedChunk { batch, heads }));
        }
        let sequence = match progress {
            Progress::Complete | Progress::Excerpt { .. } => log.head.sequence,
            Progress::Partial(sequence)
            | Progress::BatchFull(sequence)
            | Progress::Postponed(sequence) => sequence,
        };
        if request.remote_sequence != Some(sequence) {
            heads.pop_if(|(log_id, _)| *log_id == request.log_id);
            heads.push((request.log_id, sequence));
        }
        match progress {
            Progress::Excerpt {
                remote_sequence,
                sequences,
            } => {
                let Export {
                    pending, excerpts, ..
                } = &mut *exporter.export;
                pending.pop_front();
                if excerpts.mode != ExcerptMode::WithoutPrefix {
                    excerpts.sent.insert(request.log_id, sequences);
                    pending.push_back(LogRequest {
                        remote_sequence: Some(remote_sequence),
                        ..request
                    });
                }
            }
            Progress::Complete => drop(exporter.export.pending.pop_front()),
            Progress::Partial(sequence) => {
                exporter.export.pending[0].remote_sequence = Some(sequence)
            }
            Progress::Postponed(sequence) => {
                exporter.export.pending[0].remote_sequence = Some(sequence);
                exporter.export.pending.rotate_left(1);
            }
            Progress::BatchFull(sequence) => {
                exporter.export.pending[0].remote_sequence = Some(sequence);
                break;
            }
        }
    }
    let batch = exporter.writer.into_bytes();
    Ok((!batch.is_empty()).then_some(ExportedChunk { batch, heads }))
}

impl Store {
    /// Returns a batch with the stored proof of `tombstone`, and the announcement of the log that has it.
    pub fn export_tombstone_batch(
        &self,
        group_id: GroupId,
        tombstone: &Tombstone,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let (topic, mut writer) = (Topic::Group(group_id), BatchWriter::default());
        if let Some(target_log) = self.get_log(&topic, &tombstone.log_id)?
            && let Some(proof) = self.read_deletion_proof(&target_log, tombstone)?
            && let Some(log) = self.get_log(&topic, &proof.log_id)?
        {
            let entry = self.read_announcement(&log)?;
            let (user_id, device_id) = (&entry.shard.user_id, &entry.shard.device_id);
            if let Some(certificate) = self.read_member_certificate(user_id, device_id)? {
                writer.write_certificate(certificate);
            }
            writer.write_shard_entry(&entry);
            writer.write_tombstone(&proof);
        }
        Ok(Some(writer.into_bytes()).filter(|batch| !batch.is_empty()))
    }
}

impl<'a> Exporter<'a> {
    pub(super) fn new(store: &'a mut Store, export: &'a mut Export, target_bytes: usize) -> Self {
        let epoch_key = store.get_epoch_key(&export.subscription.topic);
        let writer = (epoch_key.filter(|_| export.is_packed))
            .map_or_else(BatchWriter::default, BatchWriter::new_packed);
        Self {
            store,
            export,
            writer,
            target_bytes: target_bytes.clamp(1, SIGNATURE_INTERVAL_BYTES),
            written_logs: BTreeSet::new(),
            has_excerpt: false,
            new_keys: Vec::new(),
        }
    }
}

impl Exporter<'_> {
    /// Returns what the current step may write. It may exceed the target, because each further run of a log
    /// costs a signature, and takes the explicit form within one batch.
    pub(super) fn get_remaining_bytes(&self) -> usize {
        let max_bytes = self.target_bytes + self.target_bytes.min(MAX_EXCESS_BYTES);
        (max_bytes.min(SIGNATURE_INTERVAL_BYTES)).saturating_sub(self.writer.len())
    }

    /// Whether the batch stays within its limit with `runs`, in any encoding. One run always fits
    /// into an empty batch.
    pub(super) fn has_capacity_for_runs<'a>(
        &self,
        runs: impl IntoIterator<Item = &'a Run>,
    ) -> bool {
        let measure_run = |run: &Run| {
            let payload_bytes: usize = (run.entries.iter().filter_map(RunEntry::payload))
                .map(<[u8]>::len)
                .sum();
            RUN_OVERHEAD_BYTES_MAX + run.entries.len() * ENTRY_OVERHEAD_BYTES_MAX + payload_bytes
        };
        self.writer.is_empty()
            || self.writer.len() + runs.into_iter().map(measure_run).sum::<usize>()
                <= MAX_BATCH_BYTES
    }

    /// Records that the receiver gets the record with `key`. Returns `false` if it already has it.
    pub(super) fn mark_known(&mut self, key: Hash) -> bool {
        let is_new = self.export.known_certificates.insert(key);
        self.new_keys.extend(is_new.then_some(key));
        is_new
    }

    /// Returns the batch without the current step, which the next batch repeats.
    fn undo_step(self, initial_length: BatchLength) -> Vec<u8> {
        for key in &self.new_keys {
            self.export.known_certificates.remove(key);
        }
        self.writer.into_truncated_bytes(initial_length)
    }

    pub(super) fn find_log(&self, log_id: &LogId) -> Result<Option<LogRow>, StoreError> {
        self.store.get_log(&self.export.subscription.topic, log_id)
    }

    fn export_request(
        &mut self,
        log: &LogRow,
        request: LogRequest,
    ) -> Result<Progress, StoreError> {
        let remote_sequence = request.remote_sequence.unwrap_or(0);
        match log.kind {
            LogKind::Root | LogKind::Shard => self.export_metafeed(log, remote_sequence),
            LogKind::Public | LogKind::Group
                if self.export.refused_logs.contains_key(&request.log_id) =>
            {
                Ok(match self.export_tombstone_proofs(log, remote_sequence)? {
                    true => Progress::Complete,
                    false => Progress::BatchFull(remote_sequence),
                })
            }
            LogKind::Group if self.export.is_for_full_mirror => {
                self.export_deletions(log, request.remote_sequence)
            }
            LogKind::Public | LogKind::Group | LogKind::Membership => {
                if request.remote_sequence.is_none() {
                    self.export_announcement(log)?;
                }
                self.export_leaf(log, request.remote_sequence)
            }
            LogKind::Marker => self.export_marker(log, request.remote_sequence),
            LogKind::Envelope => {
                self.writer.write_envelope(&self.store.read_envelope(log)?);
                Ok(Progress::Complete)
            }
        }
    }

    fn export_marker(
        &mut self,
        row: &LogRow,
        remote_sequence: Option<u64>,
    ) -> Result<Progress, StoreError> {
        match self.store.read_marker(row)? {
            Marker::RootHead(certificate) => {
                self.export_root_head(*certificate, remote_sequence)?
            }
            Marker::DeviceStatus(device_id) => {
                if let Some(certificate) = self
                    .store
                    .read_tracked_certificate(&row.author, &device_id)?
                {
                    self.write_certificate(DeviceCertificate::from(&certificate));
                }
            }
            Marker::SupersededRemoval(name) => {
                if let Some(bytes) = self
                    .store
                    .get_attribute(AttributeOwner::Topic(row.topic), &name)?
                {
                    self.writer.write_certificate(Record::from_bytes(&bytes)?);
                }
            }
            Marker::BranchCertificate(name) => {
                if let Some(bytes) = self
                    .store
                    .get_attribute(AttributeOwner::Topic(row.topic), &name)?
                {
                    self.writer
                        .write_branch_certificate(&Record::from_bytes(&bytes)?);
                }
            }
            // The receiver derives it from the root entries.
            Marker::ChainDelegation => {}
            Marker::DisplacedHead(entry) => self.writer.write_displaced_head(&entry),
            Marker::InboxCeiling(ceiling) => self.writer.write_inbox_ceiling(&ceiling),
            Marker::Fork(proof) => self.export_fork_proof(&proof)?,
            Marker::Orphan(proof) => {
                let proof = Run::from_bytes(&proof)?;
                if let Some(log) = self.find_log(&proof.log_id)? {
                    self.export_announcement(&log)?;
                    self.writer.write_tombstone(&proof);
                }
            }
            Marker::Obsolete(..) => {}
            Marker::Branch(log_id) => {
                if let Some(log) = self.find_log(&log_id)? {
                    return self.export_run(
                        &log,
                        Some(row),
                        remote_sequence.unwrap_or(log.head.sequence),
                    );
                }
            }
        }
        Ok(Progress::Complete)
    }

    /// Writes the head with the devices that can open an invitation, and with the history that
    /// links it to the receiver's head of `remote_rank`.
    fn export_root_head(
        &mut self,
        stored: DeviceCertificate,
        remote_rank: Option<u64>,
    ) -> Result<(), StoreError> {
        let head = Verified::from_trusted(stored.root_entry.clone());
        let recipients = self.store.certify_recipients(&head.user_id)?;
        if recipients.is_empty() {
            self.writer.write_certificate(stored);
        }
        for certificate in &recipients {
            self.write_certificate(DeviceCertificate::from(certificate));
        }
        let remote_sequence = remote_rank.map(|rank| split_rank(rank).1);
        let gets_whole_root = self.export.subscription.selection == Selection::Complete;
        for history in self.store.build_root_histories(&head, remote_sequence)? {
            if !(gets_whole_root && matches!(history, RootHistory::Older(_))) {
                self.writer.write_root_history(&history);
            }
        }
        Ok(())
    }

    fn export_fork_proof(&mut self, proof: &ForkProof) -> Result<(), StoreError> {
        match proof {
            ForkProof::Leaf(log_id, ..) => {
                if let Some(log) = self.find_log(log_id)? {
                    self.export_announcement(&log)?;
                }
            }
            ForkProof::Shard(_, witnesses) => {
                let shard = witnesses[0].entry.shard;
                self.export_certificate(&shard.user_id, &shard.device_id)?;
            }
            ForkProof::Root(..) => {}
        }
        self.writer.write_fork_proof(proof);
        Ok(())
    }

    fn export_metafeed(
        &mut self,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<Progress, StoreError> {
        let rows = self.read_metafeed_rows(log, remote_sequence)?;
        let shard = (log.kind == LogKind::Shard)
            .then(|| self.store.describe_shard(log))
            .transpose()?;
        if let Some(shard) = shard.filter(|_| remote_sequence == 0) {
            self.export_certificate(&shard.user_id, &shard.device_id)?;
        }
        for row in &rows {
            match shard {
                Some(shard) => self.write_shard_entry(&decode_shard_entry(shard, row)?, row),
                None => self
                    .writer
                    .write_root_entry(&RootEntry::from_bytes(&row.payload)?),
            }
        }
        Ok(match rows.last() {
            Some(last) if last.sequence < log.head.sequence => Progress::Partial(last.sequence),
            _ => Progress::Complete,
        })
    }

    fn write_shard_entry(&mut self, entry: &ShardEntry, row: &EntryRow) {
        self.mark_known(row.hash);
        self.writer.write_shard_entry(entry);
    }

    fn read_metafeed_rows(
        &self,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<Vec<EntryRow>, StoreError> {
        let (mut rows, mut remaining_bytes) = (Vec::new(), self.get_remaining_bytes());
        self.store.visit_entries(
            log.key,
            remote_sequence.saturating_add(1)..=log.head.sequence,
            |row| {
                remaining_bytes = remaining_bytes.saturating_sub(row.payload.len() + 1);
                rows.push(row);
                if remaining_bytes == 0 {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            },
        )?;
        Ok(rows)
    }

    /// Writes the announcement of the leaf `log` and its device's certificate, each at most once
    /// per export.
    pub(super) fn export_announcement(&mut self, log: &LogRow) -> Result<(), StoreError> {
        let entry = self.store.read_announcement(log)?;
        if !self.mark_known(entry.compute_hash()) {
            return Ok(());
        }
        let (user_id, device_id) = (&entry.shard.user_id, &entry.shard.device_id);
        if let Some(delta) = self.build_delta_announcement(&entry)?
            && self.mark_known(compute_certificate_key(user_id, device_id))
        {
            self.writer.write_delta_announcement(&delta);
        } else {
            self.export_certificate(user_id, device_id)?;
            self.writer.write_shard_entry(&entry);
        }
        Ok(())
    }

    /// Members keep the first certificate that they get for a device, so the receiver nearly always
    /// has the same base. Only a packed export uses it, because its receiver can pull again at once.
    fn build_delta_announcement(
        &self,
        entry: &ShardEntry,
    ) -> Result<Option<DeltaAnnouncement>, StoreError> {
        let user_id = &entry.shard.user_id;
        let read_certificate = |device_id| self.store.read_member_certificate(user_id, device_id);
        if self.export.is_packed
            && let Some(base_logs) = self.export.base_logs.get(user_id)
            && let Some(certificate) = read_certificate(&entry.shard.device_id)?
        {
            for (device_id, log_id) in base_logs {
                if let Some(base) = read_certificate(device_id)?
                    && let Some(delta) = DeltaAnnouncement::new(entry, &certificate, log_id, &base)
                {
                    return Ok(Some(delta));
                }
            }
        }
        Ok(None)
    }

    fn export_certificate(
        &mut self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<(), StoreError> {
        if self
            .export
            .known_certificates
            .contains(&compute_certificate_key(user_id, device_id))
        {
            return Ok(());
        }
        let certificate = match self.export.subscription.topic {
            Topic::Group(_) => self.store.read_member_certificate(user_id, device_id)?,
            _ => self
                .store
                .read_tracked_certificate(user_id, device_id)?
                .as_ref()
                .map(DeviceCertificate::from),
        };
        if let Some(certificate) = certificate {
            self.write_certificate(certificate);
        }
        Ok(())
    }

    fn write_certificate(&mut self, certificate: DeviceCertificate) {
        let key = compute_certificate_key(
            &certificate.root_entry.user_id,
            &certificate.proof.device_id(),
        );
        self.mark_known(key);
        self.writer.write_certificate(certificate);
    }
}
