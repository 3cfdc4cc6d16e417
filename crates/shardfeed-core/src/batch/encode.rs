//! Encoding batches.

use super::content::ContentWriter;
use super::{
    Context, DeltaAnnouncement, Envelope, InboxCeiling, PREFIX_LENGTHS, RootHistory,
    SEQUENCE_MODULUS, tag,
};
use crate::UserId;
use crate::codec::{write_bytes, write_varint};
use crate::group::EpochKey;
use crate::log::{Run, RunEntry};
use crate::tree::{DeviceCertificate, ForkProof, RecentHistory, Record, RootEntry, ShardEntry};

/// Builds one batch. The caller keeps it within [`MAX_BATCH_BYTES`](super::MAX_BATCH_BYTES).
#[derive(Debug, Default)]
pub struct BatchWriter {
    output: Vec<u8>,
    context: Context,
    /// The root entry of the last certificate.
    root_entry: Option<RootEntry>,
    /// `None` unless the batch is packed.
    content: Option<ContentWriter>,
}

/// The length of a [`BatchWriter`] between two records.
#[derive(Debug, Clone, Copy)]
pub struct BatchLength {
    record_bytes: usize,
    content_bytes: usize,
}

/// What a compact run says about its position in its log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RunForm {
    /// A single entry has only the low bits of its sequence.
    Shortest,
    Numbered,
    /// It also has the previous hash.
    Detached,
}

impl BatchWriter {
    /// Starts a group's batch in which [`Self::write_packed_run`] omits the seal of each entry.
    /// Only holders of the epoch's secret can decode it. A sync-only key gives an ordinary batch.
    pub fn new_packed(epoch_key: &EpochKey) -> Self {
        Self {
            content: ContentWriter::new(epoch_key),
            ..Self::default()
        }
    }

    /// Returns the length of the batch so far, rounded up by at most 2 bytes.
    pub fn len(&self) -> usize {
        self.output.len()
            + self
                .content
                .as_ref()
                .map_or(0, ContentWriter::get_max_length)
    }

    /// Returns the argument with which [`Self::into_truncated_bytes`] drops all later records.
    pub fn get_length(&self) -> BatchLength {
        BatchLength {
            record_bytes: self.output.len(),
            content_bytes: self
                .content
                .as_ref()
                .map_or(0, |content| content.contents.len()),
        }
    }

    /// Whether no record has been written.
    pub fn is_empty(&self) -> bool {
        self.output.is_empty()
    }

    /// Returns the batch.
    pub fn into_bytes(self) -> Vec<u8> {
        match self.content {
            Some(content) => [content.into_block(), self.output].concat(),
            None => self.output,
        }
    }

    /// Returns the batch as it was at `length`.
    pub fn into_truncated_bytes(mut self, length: BatchLength) -> Vec<u8> {
        self.output.truncate(length.record_bytes);
        if let Some(content) = &mut self.content {
            content.contents.truncate(length.content_bytes);
        }
        self.into_bytes()
    }

    /// Appends an entry of a root that is replicated whole.
    pub fn write_root_entry(&mut self, entry: &RootEntry) {
        self.write_record(tag::ROOT_ENTRY, entry);
    }

    /// Appends `certificate`, without its root entry if the last certificate has the same one.
    pub fn write_certificate(&mut self, certificate: DeviceCertificate) {
        if self.root_entry.as_ref() == Some(&certificate.root_entry) {
            return self.write_record(tag::DEVICE_PROOF, &certificate.proof);
        }
        match certificate.encode_compact() {
            Some(bytes) => self
                .output
                .extend([tag::COMPACT_CERTIFICATE].into_iter().chain(bytes)),
            None => self.write_record(tag::CERTIFICATE, &certificate),
        }
        self.context.set_certificate(&certificate);
        self.root_entry = Some(certificate.root_entry);
    }

    /// Appends predecessors of the root entry of the last certificate.
    pub fn write_root_history(&mut self, history: &RootHistory) {
        match history {
            RootHistory::Recent(RecentHistory(hashes)) => {
                self.output.push(tag::RECENT_HISTORY);
                write_varint(&mut self.output, hashes.len() as u64);
                self.output.extend(hashes.iter().flat_map(|hash| hash.0));
            }
            RootHistory::Older(hashes) => {
                for hash in hashes {
                    self.output.push(tag::HISTORY_START);
                    hash.encode(&mut self.output);
                    write_varint(&mut self.output, 0);
                }
            }
            RootHistory::Ancestor {
                sequence,
                hash,
                path,
            } => {
                self.output.push(tag::ANCESTOR);
                write_varint(&mut self.output, *sequence);
                hash.encode(&mut self.output);
                path.encode(&mut self.output);
            }
        }
    }

    /// Appends a former root head that is not known to precede the current one.
    pub fn write_displaced_head(&mut self, entry: &RootEntry) {
        self.write_record(tag::DISPLACED_HEAD, entry);
    }

    /// Appends the certificate of a device without logs, from a losing branch of its root.
    pub fn write_branch_certificate(&mut self, certificate: &DeviceCertificate) {
        self.write_record(tag::BRANCH_CERTIFICATE, certificate);
    }

    /// Appends the announcement of a leaf log.
    pub fn write_shard_entry(&mut self, entry: &ShardEntry) {
        let shard = entry.shard;
        if self.context.shard == Some(shard) {
            self.output.push(tag::SHARD_ENTRY_SAME_SHARD);
        } else if self.context.device == Some((shard.user_id, shard.device_id)) {
            self.output.push(tag::SHARD_ENTRY_SAME_DEVICE);
            self.output.extend(shard.generation.to_le_bytes());
            self.output.push(shard.index.into());
        } else {
            self.write_record(tag::SHARD_ENTRY, &shard);
        }
        entry.encode_body(&mut self.output);
        self.context.set_shard(shard);
    }

    /// Appends the announcement of a group log together with its device's certificate.
    pub fn write_delta_announcement(&mut self, announcement: &DeltaAnnouncement) {
        self.write_record(tag::DELTA_ANNOUNCEMENT, announcement);
        // The receiver may fail to restore this certificate, so no later record can refer to it.
        self.root_entry = None;
    }

    /// Appends the proof of a fork.
    pub fn write_fork_proof(&mut self, proof: &ForkProof) {
        self.write_record(tag::FORK_PROOF, proof);
    }

    /// Appends a run that starts with a tombstone, as the proof of a deletion.
    pub fn write_tombstone(&mut self, run: &Run) {
        self.write_record(tag::TOMBSTONE, run);
    }

    /// Appends the ceiling of an inbox.
    pub fn write_inbox_ceiling(&mut self, ceiling: &InboxCeiling) {
        self.write_record(tag::INBOX_CEILING, ceiling);
    }

    /// Appends an element of an inbox.
    pub fn write_envelope(&mut self, envelope: &Envelope) {
        self.output.push(tag::ENVELOPE);
        write_varint(&mut self.output, envelope.priority);
        write_bytes(&mut self.output, &envelope.sealed);
    }

    /// Appends `run` with its log id and previous hash.
    pub fn write_explicit_run(&mut self, run: &Run) {
        self.write_record(tag::EXPLICIT_RUN, run);
    }

    /// Appends `run` without its previous hash and with at least `prefix_length` bytes of its log
    /// id. It takes the explicit form if the format has no prefix of that length.
    pub fn write_compact_run(&mut self, run: &Run, prefix_length: usize) {
        self.write_prefixed_run(run, prefix_length, None, RunForm::Shortest);
    }

    /// Like [`Self::write_compact_run`], but a packed batch moves the contents that `author`
    /// wrote into its content block.
    pub fn write_packed_run(&mut self, run: &Run, prefix_length: usize, author: &UserId) {
        self.write_prefixed_run(run, prefix_length, Some(author), RunForm::Shortest);
    }

    /// Like [`Self::write_packed_run`], with the whole sequence even of a single entry, for a receiver
    /// whose head may be far from it.
    pub fn write_numbered_run(&mut self, run: &Run, prefix_length: usize, author: &UserId) {
        self.write_prefixed_run(run, prefix_length, Some(author), RunForm::Numbered);
    }

    /// Like [`Self::write_packed_run`], with the previous hash, for a receiver that lacks it.
    pub fn write_detached_run(&mut self, run: &Run, prefix_length: usize, author: &UserId) {
        self.write_prefixed_run(run, prefix_length, Some(author), RunForm::Detached);
    }

    fn write_prefixed_run(
        &mut self,
        run: &Run,
        prefix_length: usize,
        author: Option<&UserId>,
        form: RunForm,
    ) {
        let Some(length_code) = PREFIX_LENGTHS
            .iter()
            .position(|length| *length >= prefix_length)
        else {
            return self.write_explicit_run(run);
        };
        let headers = (self.content.as_mut())
            .and_then(|content| content.separate_entries(&run.entries, author?));
        let (entry_tag, run_tag) = match headers {
            Some(_) => (tag::PACKED_ENTRY, tag::PACKED_RUN),
            None => (tag::COMPACT_ENTRY, tag::COMPACT_RUN),
        };
        let prefix = &run.log_id.0[..PREFIX_LENGTHS[length_code]];
        let relative = &mut self.context.relative;
        if headers.is_none() && relative.is_enabled != relative.can_shorten(&run.entries) {
            relative.is_enabled ^= true;
            self.output.push(tag::TOGGLE_RELATIVE);
        }
        if form == RunForm::Detached {
            self.write_record(tag::DETACHED_RUN, &run.previous_hash);
        }
        if run.entries.len() == 1 && form == RunForm::Shortest {
            let remainder = (run.first_sequence % SEQUENCE_MODULUS) as u8;
            self.output
                .push(entry_tag | remainder << 2 | length_code as u8);
            self.output.extend(prefix);
        } else {
            self.output.push(run_tag | length_code as u8);
            self.output.extend(prefix);
            write_varint(&mut self.output, run.first_sequence);
            write_varint(&mut self.output, run.entries.len() as u64);
        }
        let (output, relative) = (&mut self.output, &mut self.context.relative);
        match headers {
            Some(headers) => output.extend(headers),
            None => {
                for entry in &run.entries {
                    match relative.is_enabled {
                        true => relative.write_entry(output, entry),
                        false => write_entry(output, entry),
                    }
                    relative.record_entry(entry);
                }
            }
        }
        output.extend(run.signature.0);
    }

    fn write_record(&mut self, tag: u8, record: &impl Record) {
        self.output.push(tag);
        record.encode(&mut self.output);
    }
}

pub(super) fn write_run(output: &mut Vec<u8>, run: &Run) {
    output.extend(run.log_id.0);
    write_varint(output, run.first_sequence);
    if run.first_sequence > 1 {
        run.previous_hash.encode(output);
    }
    write_varint(output, run.entries.len() as u64);
    (run.entries.iter()).for_each(|entry| write_entry(output, entry));
    output.extend(run.signature.0);
}

/// A payload always has a header, so the length 0 is free to mark a deleted entry.
fn write_entry(output: &mut Vec<u8>, entry: &RunEntry) {
    match entry {
        RunEntry::Payload(payload) => write_bytes(output, payload),
        RunEntry::Deleted(digest) => {
            output.push(0);
            digest.encode(output);
        }
    }
}
