//! Importing a batch: certificates and proofs first, in order, then all runs together.
//!
//! A record that carries all of its signed fields and fails verification proves misbehaviour.
//! Records stored before such a failure were verified on their own and stay.

use std::collections::BTreeMap;

use shardfeed_core::batch::{BatchRecord, Envelope, RootHistory, decode_batch};
use shardfeed_core::codec::DecodeError;
use shardfeed_core::log::{LogError, Run};
use shardfeed_core::replica::{ImportOutcome, Origin, ReplicaError};
use shardfeed_core::tree::{
    DeviceProof, ForkProof, MetafeedEntry, RootEntry, ShardDescriptor, ShardEntry, TreeError,
    Verified, VerifiedCertificate, VerifiedRootEntry, VerifiedShardEntry, verify_records,
};
use shardfeed_core::{DeviceId, GroupId, LogId, Subscription, Topic, UserId};

use super::import_runs::ReceivedRun;
use super::leaves::{compute_leaf_scope, is_leaf};
use super::root_head::verify_history;
use super::shards::compute_shard_scope;
use super::verify::verify_and_consume;
use super::{Insertion, MAX_INBOX_ENVELOPES};
use crate::{LogRow, Scope, ScopeFilter, Store, StoreError};

/// Why a batch proves that its sender misbehaves. It is the source of
/// [`ReplicaError::InvalidBatch`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    /// The batch does not parse.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// A metafeed entry or a proof is invalid.
    #[error(transparent)]
    InvalidRecord(#[from] TreeError),
    /// An explicit run is invalid.
    #[error(transparent)]
    InvalidRun(#[from] LogError),
    /// A record of the named kind belongs to another topic.
    #[error("{0} does not belong to the topic")]
    WrongTopic(&'static str),
}

impl From<ImportError> for ReplicaError {
    fn from(error: ImportError) -> Self {
        Self::InvalidBatch(Box::new(error))
    }
}

/// The proofs that refer to one root entry.
#[derive(Default)]
struct RootProofs {
    devices: Vec<DeviceProof>,
    history: Option<RootHistory>,
}

/// The records of a batch by kind, in the order in which they depend on each other.
#[derive(Default)]
struct SortedBatch {
    certificates: Vec<(VerifiedRootEntry, RootProofs)>,
    root_entries: Vec<RootEntry>,
    shard_entries: Vec<ShardEntry>,
    fork_proofs: Vec<ForkProof>,
    tombstones: Vec<Run>,
    runs: Vec<ReceivedRun>,
    envelopes: Vec<Envelope>,
}

/// Parses `bytes` and verifies the signatures of its certificates.
fn sort_batch(bytes: &[u8]) -> Result<SortedBatch, ImportError> {
    const NO_CERTIFICATE: DecodeError = DecodeError::Invalid("reference to an earlier certificate");
    let mut batch = SortedBatch::default();
    let mut certified_entries = Vec::new();
    let mut proofs: Vec<RootProofs> = Vec::new();
    for record in decode_batch(bytes)? {
        match record {
            BatchRecord::RootEntry(entry) => batch.root_entries.push(*entry),
            BatchRecord::Certificate(certificate) => {
                certified_entries.push(certificate.root_entry);
                proofs.push(RootProofs {
                    devices: vec![certificate.proof],
                    history: None,
                });
            }
            BatchRecord::DeviceProof(proof) => {
                proofs.last_mut().ok_or(NO_CERTIFICATE)?.devices.push(proof)
            }
            BatchRecord::RootHistory(history) => {
                proofs.last_mut().ok_or(NO_CERTIFICATE)?.history = Some(history)
            }
            BatchRecord::ShardEntry(entry) => batch.shard_entries.push(entry),
            BatchRecord::ForkProof(proof) => batch.fork_proofs.push(proof),
            BatchRecord::Tombstone(run) => batch.tombstones.push(run),
            BatchRecord::Envelope(envelope) => batch.envelopes.push(envelope),
            BatchRecord::ExplicitRun(run) => batch.runs.push(ReceivedRun::Explicit(run)),
            BatchRecord::CompactRun(run) => batch.runs.push(ReceivedRun::Compact(run)),
        }
    }
    if batch.envelopes.len() > MAX_INBOX_ENVELOPES {
        let actual = batch.envelopes.len() as u64;
        return Err(DecodeError::LimitExceeded {
            field: "envelope count",
            actual,
            limit: MAX_INBOX_ENVELOPES,
        }
        .into());
    }
    let mut proofs = proofs.into_iter();
    verify_and_consume(certified_entries, verify_entries, |entries| {
        entries.map(|entries| {
            batch
                .certificates
                .extend(entries.into_iter().zip(&mut proofs))
        })
    })?;
    Ok(batch)
}

fn verify_entries<T: MetafeedEntry + Send>(
    entries: Vec<T>,
) -> Result<Vec<Verified<T>>, ImportError> {
    Ok(verify_records(entries)
        .into_iter()
        .collect::<Result<_, _>>()?)
}

pub(super) fn import_batch(
    store: &mut Store,
    subscription: &Subscription,
    bytes: &[u8],
    origin: Origin,
) -> Result<ImportOutcome, ReplicaError> {
    let batch = sort_batch(bytes)?;
    let mut importer = Importer {
        store,
        topic: subscription.topic,
        filter: ScopeFilter::new(subscription),
        origin,
        outcome: ImportOutcome::default(),
        admissions: BTreeMap::new(),
        member_proofs: BTreeMap::new(),
    };
    for (entry, proofs) in &batch.certificates {
        importer.import_certificates(entry, proofs)?;
    }
    verify_and_consume(batch.root_entries, verify_entries, |entries| {
        importer.import_each(&entries?, Importer::import_root_entry)
    })?;
    verify_and_consume(
        batch.shard_entries,
        verify_entries,
        |entries| match subscription.topic {
            Topic::Group(group_id) => importer.import_group_logs(group_id, &entries?),
            _ => importer.import_shards(&entries?),
        },
    )?;
    importer.import_each(&batch.fork_proofs, Importer::import_fork_proof)?;
    importer.import_each(&batch.tombstones, Importer::import_tombstone)?;
    importer.import_each(&batch.envelopes, Importer::import_envelope)?;
    importer.import_runs(batch.runs)?;
    Ok(importer.outcome)
}

/// The state of one call of [`import_batch`].
pub(super) struct Importer<'a> {
    pub(super) store: &'a mut Store,
    pub(super) topic: Topic,
    pub(super) filter: ScopeFilter<'a>,
    pub(super) origin: Origin,
    outcome: ImportOutcome,
    /// The policy's answer for an author and for whether the data adds a log.
    admissions: BTreeMap<(UserId, bool), bool>,
    /// The certificates in a group's batch. Only those that an announcement needs are stored.
    member_proofs: BTreeMap<(UserId, DeviceId), (&'a VerifiedRootEntry, &'a DeviceProof)>,
}

fn verify_certificate(
    entry: &VerifiedRootEntry,
    proof: &DeviceProof,
) -> Result<VerifiedCertificate, ImportError> {
    Ok(VerifiedCertificate::new(entry.clone(), proof.clone())?)
}

impl<'a> Importer<'a> {
    pub(super) fn count_insertion(&mut self, insertion: Insertion) {
        *match insertion {
            Insertion::Stored => &mut self.outcome.stored_count,
            Insertion::Duplicate => &mut self.outcome.duplicate_count,
            Insertion::Unlinked => &mut self.outcome.unlinked_count,
            Insertion::Refused => &mut self.outcome.refused_count,
        } += 1;
    }

    /// Whether the storage policy accepts more data of `author`.
    pub(super) fn is_admitted(
        &mut self,
        author: UserId,
        adds_log: bool,
    ) -> Result<bool, StoreError> {
        if let Some(is_admitted) = self.admissions.get(&(author, adds_log)) {
            return Ok(*is_admitted);
        }
        let refusal = match self.topic {
            Topic::Group(_) => self.store.check_quota(&author, adds_log)?,
            _ => self.store.check_admission(&author, adds_log)?,
        };
        if let Some(reason) = refusal {
            tracing::debug!(%author, %reason, "refused replicated data");
        }
        self.admissions
            .insert((author, adds_log), refusal.is_none());
        Ok(refusal.is_none())
    }

    /// Classifies a record of an unknown log. Requesting it again cannot help if the policy
    /// refuses the log's announcement, or if a file holds more purposes than are selected.
    pub(super) fn classify_unknown_log(&mut self) -> Result<Insertion, StoreError> {
        let Topic::User(user_id) = self.topic else {
            return Ok(Insertion::Unlinked);
        };
        let is_unselected = self.origin == Origin::Bundle
            && !self.filter.covers_scope(&Scope::Complete)
            && self.store.get_root_head(&user_id)?.is_some();
        Ok(if is_unselected || !self.is_admitted(user_id, true)? {
            Insertion::Refused
        } else {
            Insertion::Unlinked
        })
    }

    pub(super) fn find_leaf(&self, log_id: &LogId) -> Result<Option<LogRow>, StoreError> {
        Ok(self.store.get_log(&self.topic, log_id)?.filter(is_leaf))
    }

    fn import_each<T>(
        &mut self,
        records: &[T],
        import_record: fn(&mut Self, &T) -> Result<Insertion, ReplicaError>,
    ) -> Result<(), ReplicaError> {
        for record in records {
            let insertion = import_record(self, record)?;
            self.count_insertion(insertion);
        }
        Ok(())
    }

    fn check_topic(&self, topic: Topic, record_kind: &'static str) -> Result<(), ImportError> {
        if topic == self.topic {
            Ok(())
        } else {
            Err(ImportError::WrongTopic(record_kind))
        }
    }

    fn import_certificates(
        &mut self,
        entry: &'a VerifiedRootEntry,
        proofs: &'a RootProofs,
    ) -> Result<(), ReplicaError> {
        let user_id = entry.user_id;
        match self.topic {
            Topic::User(owner) | Topic::PrivateShards(owner) if owner == user_id => {}
            Topic::Group(_) => {
                let by_device = proofs
                    .devices
                    .iter()
                    .map(|proof| ((user_id, proof.device_id()), (entry, proof)));
                self.member_proofs.extend(by_device);
                return Ok(());
            }
            _ => return Err(ImportError::WrongTopic("device certificate").into()),
        }
        if let Some(history) = &proofs.history {
            verify_history(entry, history).map_err(ImportError::from)?;
            self.store
                .detect_root_fork(entry, Some(history), self.origin)?;
        }
        for proof in &proofs.devices {
            let certificate = verify_certificate(entry, proof)?;
            // A full quota must not keep out the revocation of the device that filled it.
            let insertion = if self.is_admitted(user_id, false)?
                || self.store.is_device_tracked(&user_id, &proof.device_id())?
            {
                self.store
                    .insert_device_certificate(&certificate, self.origin)?
            } else {
                Insertion::Refused
            };
            self.count_insertion(insertion);
        }
        if let Some(RootHistory::Complete(hashes)) = &proofs.history {
            self.store.save_root_history(entry, hashes)?;
        }
        Ok(())
    }

    fn import_root_entry(&mut self, entry: &VerifiedRootEntry) -> Result<Insertion, ReplicaError> {
        self.check_topic(Topic::User(entry.user_id), "root entry")?;
        if !self.filter.covers_scope(&Scope::Complete) || !self.is_admitted(entry.user_id, false)? {
            return Ok(Insertion::Refused);
        }
        Ok(self.store.insert_root_entry(entry, self.origin)?)
    }

    fn import_shards(&mut self, entries: &[VerifiedShardEntry]) -> Result<(), ReplicaError> {
        for entries in entries.chunk_by(|left, right| left.shard == right.shard) {
            let shard = entries[0].shard;
            self.check_topic(shard.topic(), "shard entry")?;
            let insertions = if !self.filter.covers_scope(&compute_shard_scope(&shard))
                || !self.is_admitted(shard.user_id, true)?
            {
                vec![Insertion::Refused; entries.len()]
            } else if let Some(status) =
                self.store
                    .resolve_device_status(&shard.user_id, shard.device_id, self.origin)?
            {
                let is_selected = |scope: &Scope| self.filter.covers_scope(scope);
                self.store
                    .insert_shard_entries(entries, Some(&status), is_selected, self.origin)?
            } else {
                vec![Insertion::Unlinked; entries.len()]
            };
            insertions
                .into_iter()
                .for_each(|insertion| self.count_insertion(insertion));
        }
        Ok(())
    }

    fn import_group_logs(
        &mut self,
        group_id: GroupId,
        entries: &[VerifiedShardEntry],
    ) -> Result<(), ReplicaError> {
        if entries.is_empty() {
            return Ok(());
        }
        let Some(announcement_key) = self.store.get_announcement_key(group_id)? else {
            self.outcome.unlinked_count += entries.len();
            return Ok(());
        };
        for entry in entries {
            let leaf = entry
                .open_group_log(group_id, &announcement_key)
                .map_err(ImportError::from)?;
            let ShardDescriptor {
                user_id, device_id, ..
            } = leaf.shard;
            let insertion = if self.filter.covers_scope(&compute_leaf_scope(&leaf.kind))
                && self.is_admitted(user_id, true)?
            {
                let proof = self.member_proofs.remove(&(user_id, device_id));
                let certificate = proof
                    .map(|(root_entry, proof)| verify_certificate(root_entry, proof))
                    .transpose()?;
                self.store
                    .insert_group_log(entry, &leaf, certificate.as_ref(), self.origin)?
            } else {
                Insertion::Refused
            };
            self.count_insertion(insertion);
        }
        Ok(())
    }

    fn import_fork_proof(&mut self, proof: &ForkProof) -> Result<Insertion, ReplicaError> {
        let log = self.store.get_log(&self.topic, &proof.compute_log_id())?;
        let leaf_key = log
            .as_ref()
            .filter(|log| is_leaf(log))
            .map(|log| self.store.read_leaf_key(log))
            .transpose()?;
        if matches!(proof, ForkProof::Leaf(..)) && leaf_key.is_none() {
            return Ok(self.classify_unknown_log()?);
        }
        proof.verify(leaf_key.as_ref()).map_err(ImportError::from)?;
        Ok(match (proof, log) {
            (ForkProof::Root(_, witnesses), _) => {
                let user_id = witnesses[0].entry.user_id;
                self.check_topic(Topic::User(user_id), "fork proof")?;
                match self.store.get_root_head(&user_id)? {
                    Some(_) => self.store.record_root_fork(&user_id, proof, self.origin)?,
                    None => self.classify_unknown_log()?,
                }
            }
            (ForkProof::Shard(_, witnesses), None) => {
                self.import_fork_of_new_shard(&witnesses[0].entry.shard, proof)?
            }
            (_, Some(mut log)) if self.filter.covers_scope(&log.scope) => {
                self.store.record_fork(&mut log, proof, self.origin)?
            }
            _ => Insertion::Refused,
        })
    }

    fn import_fork_of_new_shard(
        &mut self,
        shard: &ShardDescriptor,
        proof: &ForkProof,
    ) -> Result<Insertion, ReplicaError> {
        self.check_topic(shard.topic(), "fork proof")?;
        if !self.filter.covers_scope(&compute_shard_scope(shard))
            || !self.is_admitted(shard.user_id, true)?
        {
            return Ok(Insertion::Refused);
        }
        if self
            .store
            .resolve_device_status(&shard.user_id, shard.device_id, self.origin)?
            .is_none()
        {
            return Ok(Insertion::Unlinked);
        }
        let mut log = self.store.create_shard_row(shard, true, self.origin)?;
        Ok(self.store.record_fork(&mut log, proof, self.origin)?)
    }

    fn import_tombstone(&mut self, proof: &Run) -> Result<Insertion, ReplicaError> {
        let Some(log) = self.find_leaf(&proof.log_id)? else {
            return Ok(self.classify_unknown_log()?);
        };
        if !self.filter.covers_scope(&log.scope) || !self.is_admitted(log.author, false)? {
            return Ok(Insertion::Refused);
        }
        let proof = proof
            .clone()
            .verify(self.store.read_leaf_key(&log)?)
            .map_err(ImportError::from)?;
        Ok(self.store.insert_deletion_proof(&log, &proof)?)
    }

    fn import_envelope(&mut self, envelope: &Envelope) -> Result<Insertion, ReplicaError> {
        let Topic::Inbox(recipient) = self.topic else {
            return Err(ImportError::WrongTopic("envelope").into());
        };
        if !self.is_admitted(recipient, true)? {
            return Ok(Insertion::Refused);
        }
        Ok(self
            .store
            .merge_envelope(&recipient, envelope, self.origin)?)
    }
}
