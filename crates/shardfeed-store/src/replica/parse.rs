//! Sorting the records of received batches by kind, and starting to verify their metafeed entries.

use shardfeed_core::Topic;
use shardfeed_core::batch::{
    BatchRecord, CompactRun, DeltaAnnouncement, Envelope, InboxCeiling, RootHistory,
    decode_batch_with_key,
};
use shardfeed_core::codec::DecodeError;
use shardfeed_core::log::Run;
use shardfeed_core::replica::ReplicaError;
use shardfeed_core::tree::{
    DeviceCertificate, DeviceProof, ForkProof, RootEntry, ShardEntry, TreeError, Verified,
    verify_records,
};

use super::MAX_INBOX_ENVELOPES;
use super::import::ImportError;
use super::leaves::is_leaf;
use super::verify::VerificationQueue;
use crate::{Store, StoreError};

type EntryQueue<Entry> = VerificationQueue<Entry, Result<Verified<Entry>, TreeError>>;

/// The metafeed entries of all parsed batches, in order. Their signatures need no local state.
pub(super) struct MetafeedQueues {
    pub(super) certified_entries: EntryQueue<RootEntry>,
    pub(super) root_entries: EntryQueue<RootEntry>,
    pub(super) shard_entries: EntryQueue<ShardEntry>,
}

impl Default for MetafeedQueues {
    fn default() -> Self {
        Self {
            certified_entries: VerificationQueue::new(verify_records),
            root_entries: VerificationQueue::new(verify_records),
            shard_entries: VerificationQueue::new(verify_records),
        }
    }
}

impl MetafeedQueues {
    fn push_certificate(&mut self, certificate: DeviceCertificate) -> RootProofs {
        self.certified_entries.push_item(certificate.root_entry);
        RootProofs {
            devices: vec![certificate.proof],
            histories: Vec::new(),
        }
    }
}

/// The proofs that refer to one root entry.
pub(super) struct RootProofs {
    pub(super) devices: Vec<DeviceProof>,
    pub(super) histories: Vec<RootHistory>,
}

pub(super) enum ReceivedRun {
    Explicit(Run),
    Compact(CompactRun),
}

/// The records of a batch that its runs depend on, in the order in which they depend on each other.
#[derive(Default)]
pub(super) struct Dependencies {
    /// One element for each of the batch's [`MetafeedQueues::certified_entries`].
    pub(super) root_proofs: Vec<RootProofs>,
    pub(super) root_entry_count: usize,
    pub(super) shard_entry_count: usize,
    pub(super) displaced_heads: Vec<RootEntry>,
    pub(super) branch_certificates: Vec<DeviceCertificate>,
    pub(super) fork_proofs: Vec<ForkProof>,
    pub(super) tombstones: Vec<Run>,
    pub(super) inbox_ceiling: Option<InboxCeiling>,
    pub(super) envelopes: Vec<Envelope>,
    /// Whether the store lacks the key of the batch or the base of a delta announcement.
    pub(super) is_unreadable: bool,
}

/// Parses `bytes` and pushes its metafeed entries to `queues`.
pub(super) fn parse_batch(
    store: &Store,
    topic: &Topic,
    bytes: &[u8],
    queues: &mut MetafeedQueues,
) -> Result<(Dependencies, Vec<ReceivedRun>), ReplicaError> {
    const NO_CERTIFICATE: ImportError =
        ImportError::Malformed(DecodeError::Invalid("reference to an earlier certificate"));
    let (mut dependencies, mut runs) = (Dependencies::default(), Vec::new());
    let proofs = &mut dependencies.root_proofs;
    let records = decode_batch_with_key(bytes, store.get_epoch_key(topic));
    for record in records.map_err(ImportError::from)? {
        match record {
            BatchRecord::RootEntry(entry) => {
                queues.root_entries.push_item(*entry);
                dependencies.root_entry_count += 1;
            }
            BatchRecord::Certificate(certificate) => {
                proofs.push(queues.push_certificate(*certificate));
            }
            BatchRecord::DeviceProof(proof) => {
                proofs.last_mut().ok_or(NO_CERTIFICATE)?.devices.push(proof)
            }
            BatchRecord::RootHistory(mut history) => {
                let histories = &mut proofs.last_mut().ok_or(NO_CERTIFICATE)?.histories;
                if let RootHistory::Recent(recent) = &mut history
                    && let Some(RootHistory::Older(hashes)) =
                        histories.pop_if(|last| matches!(last, RootHistory::Older(_)))
                {
                    recent.replace_older_hashes(hashes);
                }
                histories.push(history);
            }
            BatchRecord::DisplacedHead(entry) => dependencies.displaced_heads.push(*entry),
            BatchRecord::BranchCertificate(certificate) => {
                dependencies.branch_certificates.push(*certificate)
            }
            BatchRecord::ShardEntry(entry) => {
                queues.shard_entries.push_item(entry);
                dependencies.shard_entry_count += 1;
            }
            // After one failure, an explicit export repeats all that is missing.
            BatchRecord::DeltaAnnouncement(_) if dependencies.is_unreadable => {}
            BatchRecord::DeltaAnnouncement(delta) => {
                match restore_announcement(store, topic, *delta)? {
                    Some((certificate, entry)) => {
                        proofs.push(queues.push_certificate(certificate));
                        queues.shard_entries.push_item(entry);
                        dependencies.shard_entry_count += 1;
                    }
                    None => dependencies.is_unreadable = true,
                }
            }
            BatchRecord::ForkProof(proof) => dependencies.fork_proofs.push(proof),
            BatchRecord::Tombstone(run) => dependencies.tombstones.push(run),
            BatchRecord::InboxCeiling(ceiling) => dependencies.inbox_ceiling = Some(*ceiling),
            BatchRecord::Envelope(envelope) => dependencies.envelopes.push(envelope),
            BatchRecord::Unreadable => dependencies.is_unreadable = true,
            BatchRecord::ExplicitRun(run) => runs.push(ReceivedRun::Explicit(run)),
            BatchRecord::CompactRun(run) => runs.push(ReceivedRun::Compact(run)),
        }
    }
    if dependencies.envelopes.len() > 2 * MAX_INBOX_ENVELOPES {
        return Err(ImportError::from(DecodeError::LimitExceeded {
            field: "envelope count",
            actual: dependencies.envelopes.len() as u64,
            limit: 2 * MAX_INBOX_ENVELOPES,
        })
        .into());
    }
    Ok((dependencies, runs))
}

/// The base log must be unambiguous, or a wrong user id could make an honest sender's entry invalid.
fn restore_announcement(
    store: &Store,
    topic: &Topic,
    delta: DeltaAnnouncement,
) -> Result<Option<(DeviceCertificate, ShardEntry)>, StoreError> {
    let shard = match &store.find_logs_by_prefix(topic, &delta.base_log_prefix)?[..] {
        [log] if is_leaf(log) && matches!(topic, Topic::Group(_)) => {
            store.read_announcement(log)?.shard
        }
        _ => return Ok(None),
    };
    let base = store.read_member_certificate(&shard.user_id, &shard.device_id)?;
    Ok(base.and_then(|base| delta.restore_records(base)))
}
