//! Importing batches: the certificates and proofs of each, in order, then all runs together.
//!
//! A record that carries all of its signed fields and fails verification proves misbehaviour.
//! Records stored before such a failure were verified on their own and stay.

mod exemptions;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;

use shardfeed_core::batch::{Envelope, InboxCeiling};
use shardfeed_core::codec::DecodeError;
use shardfeed_core::log::{LogError, Run, RunEntry};
use shardfeed_core::replica::{ImportOutcome, Origin, ReplicaError};
use shardfeed_core::tree::{
    DeviceCertificate, DeviceProof, DeviceStatus, ForkProof, LeafDescriptor, MetafeedEntry,
    RootEntry, ShardDescriptor, TreeError, VerifiedCertificate, VerifiedRootEntry,
    VerifiedShardEntry,
};
use shardfeed_core::{DeviceId, GroupId, LogId, Subscription, Topic, UserId};

use super::Insertion;
use super::branches::CopyBudget;
use super::import_runs::import_runs;
use super::leaves::{compute_leaf_scope, is_leaf};
use super::parse::{Dependencies, MetafeedQueues, RootProofs, parse_batch};
use super::root_head::verify_history;
use super::shards::compute_shard_scope;
use crate::{GroupCapacity, LogKind, LogRow, Scope, ScopeFilter, Store, StoreError};

/// Each write also updates the shard's head, and waits until all of its entries are verified.
const SHARD_ENTRIES_PER_WRITE: usize = 48;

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

pub(super) fn import_batches(
    store: &mut Store,
    batches: &[(&Subscription, &[u8])],
    group_authors: Option<&BTreeSet<UserId>>,
    origin: Origin,
) -> Result<Vec<ImportOutcome>, ReplicaError> {
    let mut queues = MetafeedQueues::default();
    let (dependencies, runs): (Vec<_>, Vec<_>) = batches
        .iter()
        .map(|(subscription, bytes)| parse_batch(store, &subscription.topic, bytes, &mut queues))
        .collect::<Result<_, _>>()?;
    let mut states: Vec<_> = batches
        .iter()
        .map(|(subscription, _)| BatchState {
            topic: subscription.topic,
            filter: ScopeFilter::new(subscription),
            group_authors,
            origin,
            outcome: ImportOutcome::default(),
            admissions: BTreeMap::new(),
            last_device: None,
            deletion_proofs: Vec::new(),
            exempt_logs: Vec::new(),
            membership_reserves: BTreeMap::new(),
            copy_budget: CopyBudget::default(),
        })
        .collect();
    for (batch, dependencies) in states.iter_mut().zip(&dependencies) {
        if dependencies.shard_entry_count > 0 && store.find_topic_key(&batch.topic)?.is_none() {
            store.new_topics.track_topic(batch.topic);
        }
        Importer { store, batch }.import_dependencies(dependencies, &mut queues)?;
    }
    import_runs(store, &mut states, runs)?;
    for batch in &states {
        for proof in &batch.deletion_proofs {
            if let Some(log) = store.get_log(&batch.topic, &proof.log_id)? {
                store.mark_orphan(&log, proof, origin)?;
            }
        }
    }
    Ok(states.iter().map(|batch| batch.outcome).collect())
}

/// The progress of one batch.
pub(super) struct BatchState<'a> {
    pub(super) topic: Topic,
    pub(super) filter: ScopeFilter<'a>,
    /// The only users whose logs may enter a group, if the sender may be a non-member.
    group_authors: Option<&'a BTreeSet<UserId>>,
    pub(super) origin: Origin,
    outcome: ImportOutcome,
    /// The policy's answer for an author and for whether the data adds a log.
    admissions: BTreeMap<(UserId, bool), bool>,
    /// The device of the last shard. Its status is final, because certificates precede shards.
    last_device: Option<(DeviceId, Option<DeviceStatus>)>,
    /// The accepted proofs. Their entries may follow in the batch.
    deletion_proofs: Vec<Run>,
    /// The logs whose announcement no limit refuses, because they delete a stored entry.
    exempt_logs: Vec<LeafDescriptor>,
    /// Whether the membership logs of each refused author are within their reserve.
    membership_reserves: BTreeMap<UserId, bool>,
    pub(super) copy_budget: CopyBudget,
}

/// Stores the records of one batch.
pub(super) struct Importer<'a, 'b> {
    pub(super) store: &'a mut Store,
    pub(super) batch: &'a mut BatchState<'b>,
}

/// The certificates in a group's batch. Only those that an announcement needs are stored.
type MemberProofs<'a> = BTreeMap<(UserId, DeviceId), (&'a VerifiedRootEntry, &'a DeviceProof)>;

/// Takes the leading entries that have the same shard, at most [`SHARD_ENTRIES_PER_WRITE`].
fn take_entries_of_one_shard(
    results: &mut Peekable<impl Iterator<Item = Result<VerifiedShardEntry, TreeError>>>,
) -> Result<Option<Vec<VerifiedShardEntry>>, ImportError> {
    let Some(first) = results.next().transpose()? else {
        return Ok(None);
    };
    let (shard, mut entries) = (first.shard, vec![first]);
    while entries.len() < SHARD_ENTRIES_PER_WRITE
        && let Some(entry) =
            results.next_if(|result| matches!(result, Ok(entry) if entry.shard == shard))
    {
        entries.push(entry?);
    }
    Ok(Some(entries))
}

fn verify_certificate(
    entry: &VerifiedRootEntry,
    proof: &DeviceProof,
) -> Result<VerifiedCertificate, ImportError> {
    Ok(VerifiedCertificate::new(entry.clone(), proof.clone())?)
}

impl Importer<'_, '_> {
    fn import_dependencies(
        &mut self,
        dependencies: &Dependencies,
        queues: &mut MetafeedQueues,
    ) -> Result<(), ReplicaError> {
        self.batch.outcome.unlinked_count += usize::from(dependencies.is_unreadable);
        let certified_entries = (&mut queues.certified_entries)
            .take(dependencies.root_proofs.len())
            .collect::<Result<Vec<_>, _>>()
            .map_err(ImportError::from)?;
        let mut shard_entries = (&mut queues.shard_entries).take(dependencies.shard_entry_count);
        let mut announcements = Vec::new();
        if !dependencies.tombstones.is_empty() {
            announcements.extend(&mut shard_entries);
            self.batch.exempt_logs = self.store.list_exempt_logs(
                &self.batch.topic,
                announcements.iter().flatten(),
                &dependencies.tombstones,
            )?;
        }
        let mut member_proofs = MemberProofs::new();
        for (entry, proofs) in certified_entries.iter().zip(&dependencies.root_proofs) {
            self.import_certificates(entry, proofs, &mut member_proofs)?;
        }
        for entry in (&mut queues.root_entries).take(dependencies.root_entry_count) {
            let insertion = self.import_root_entry(&entry.map_err(ImportError::from)?)?;
            self.count_insertion(insertion);
        }
        let mut shard_entries = announcements.into_iter().chain(shard_entries).peekable();
        while let Some(entries) = take_entries_of_one_shard(&mut shard_entries)? {
            match self.batch.topic {
                Topic::Group(group_id) => {
                    self.import_group_logs(group_id, &entries, &mut member_proofs)?
                }
                _ => self.import_shard(&entries)?,
            }
        }
        self.import_each(&dependencies.displaced_heads, Self::import_displaced_head)?;
        self.import_each(
            &dependencies.branch_certificates,
            Self::import_branch_certificate,
        )?;
        self.import_each(&dependencies.fork_proofs, Self::import_fork_proof)?;
        self.import_each(&dependencies.tombstones, Self::import_tombstone)?;
        self.import_each(
            dependencies.inbox_ceiling.as_slice(),
            Self::import_inbox_ceiling,
        )?;
        self.import_each(&dependencies.envelopes, Self::import_envelope)
    }

    pub(super) fn count_insertion(&mut self, insertion: Insertion) {
        *match insertion {
            Insertion::Stored => &mut self.batch.outcome.stored_count,
            Insertion::Duplicate => &mut self.batch.outcome.duplicate_count,
            Insertion::Unlinked => &mut self.batch.outcome.unlinked_count,
            Insertion::Refused => &mut self.batch.outcome.refused_count,
        } += 1;
    }

    /// Whether the storage policy accepts more data of `author`.
    pub(super) fn is_admitted(
        &mut self,
        author: UserId,
        adds_log: bool,
    ) -> Result<bool, StoreError> {
        if let Some(is_admitted) = self.batch.admissions.get(&(author, adds_log)) {
            return Ok(*is_admitted);
        }
        let refusal = (self.store).check_topic_policy(&self.batch.topic, &author, adds_log)?;
        if let Some(reason) = refusal {
            tracing::debug!(%author, %reason, "refused replicated data");
            self.batch.outcome.refused_author = Some(author);
        }
        self.batch
            .admissions
            .insert((author, adds_log), refusal.is_none());
        Ok(refusal.is_none())
    }

    /// Like [`Self::is_admitted`], for data that `device_id` signed.
    fn is_device_admitted(
        &mut self,
        author: UserId,
        device_id: Option<DeviceId>,
        adds_log: bool,
    ) -> Result<bool, StoreError> {
        Ok(self.is_admitted(author, adds_log)?
            || self.store.is_within_revocation_reserve(
                &self.batch.topic,
                &author,
                device_id,
                adds_log,
            )?)
    }

    /// Like [`Self::is_admitted`], for entries of the leaf `log`.
    pub(super) fn is_leaf_admitted(&mut self, log: &LogRow) -> Result<bool, StoreError> {
        if self.is_admitted(log.author, false)?
            || log.kind == LogKind::Membership && self.has_membership_reserve(log.author)?
        {
            return Ok(true);
        }
        let device_id = self.store.describe_leaf(log)?.shard.device_id;
        self.is_device_admitted(log.author, Some(device_id), false)
    }

    fn has_membership_reserve(&mut self, author: UserId) -> Result<bool, StoreError> {
        if !self.batch.membership_reserves.contains_key(&author) {
            let has_reserve = self
                .store
                .has_membership_reserve(&self.batch.topic, &author)?;
            self.batch.membership_reserves.insert(author, has_reserve);
        }
        Ok(self.batch.membership_reserves[&author])
    }

    fn is_log_exempt(&self, leaf: &LeafDescriptor) -> bool {
        (self.batch.exempt_logs.iter()).any(|exempt| exempt.log_id == leaf.log_id)
    }

    /// Classifies a record of an unknown log. Requesting it again cannot help if the policy
    /// refuses the log's announcement, or if a file holds more purposes than are selected.
    pub(super) fn classify_unknown_log(&mut self) -> Result<Insertion, StoreError> {
        let Topic::User(user_id) = self.batch.topic else {
            return Ok(Insertion::Unlinked);
        };
        let is_unselected = self.batch.origin == Origin::Bundle
            && !self.batch.filter.covers_scope(&Scope::Complete)
            && self.store.get_root_head(&user_id)?.is_some();
        Ok(if is_unselected || !self.is_admitted(user_id, true)? {
            Insertion::Refused
        } else {
            Insertion::Unlinked
        })
    }

    pub(super) fn find_leaf(&self, log_id: &LogId) -> Result<Option<LogRow>, StoreError> {
        Ok(self
            .store
            .get_log(&self.batch.topic, log_id)?
            .filter(is_leaf))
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
        if topic == self.batch.topic {
            Ok(())
        } else {
            Err(ImportError::WrongTopic(record_kind))
        }
    }

    fn import_certificates<'a>(
        &mut self,
        entry: &'a VerifiedRootEntry,
        proofs: &'a RootProofs,
        member_proofs: &mut MemberProofs<'a>,
    ) -> Result<(), ReplicaError> {
        let user_id = entry.user_id;
        match self.batch.topic {
            Topic::User(owner) | Topic::PrivateShards(owner) if owner == user_id => {}
            Topic::Group(_) => {
                let by_device = proofs
                    .devices
                    .iter()
                    .map(|proof| ((user_id, proof.device_id()), (entry, proof)));
                member_proofs.extend(by_device);
                return Ok(());
            }
            _ => return Err(ImportError::WrongTopic("device certificate").into()),
        }
        for history in &proofs.histories {
            verify_history(entry, history).map_err(ImportError::from)?;
        }
        self.store
            .compare_root_head(entry, &proofs.histories, self.batch.origin)?;
        let mut is_admitted = true;
        for proof in &proofs.devices {
            let certificate = verify_certificate(entry, proof)?;
            is_admitted = is_admitted
                && self.is_device_admitted(user_id, Some(entry.delegation.primary), false)?;
            // A full quota must not keep out the revocation of the device that filled it.
            let insertion = if is_admitted
                || (self.batch.exempt_logs.iter())
                    .any(|leaf| leaf.shard.device_id == proof.device_id())
                || self.store.is_device_tracked(&user_id, &proof.device_id())?
            {
                // Each stored certificate repeats the root entry, so the batch's size is no bound.
                self.batch.admissions.remove(&(user_id, false));
                self.store
                    .insert_device_certificate(&certificate, self.batch.origin)?
            } else {
                Insertion::Refused
            };
            self.count_insertion(insertion);
        }
        Ok(self.store.save_root_history(entry, &proofs.histories)?)
    }

    fn import_displaced_head(&mut self, entry: &RootEntry) -> Result<Insertion, ReplicaError> {
        self.check_topic(Topic::User(entry.user_id), "displaced head")?;
        if !self.is_admitted(entry.user_id, true)? {
            return Ok(Insertion::Refused);
        }
        let entry = entry.clone().verify().map_err(ImportError::from)?;
        Ok(self
            .store
            .insert_displaced_marker(&entry, self.batch.origin)?)
    }

    fn import_branch_certificate(
        &mut self,
        certificate: &DeviceCertificate,
    ) -> Result<Insertion, ReplicaError> {
        let entry = &certificate.root_entry;
        self.check_topic(Topic::User(entry.user_id), "branch certificate")?;
        if !self.batch.filter.covers_scope(&Scope::Complete)
            || !self.is_device_admitted(entry.user_id, Some(entry.delegation.primary), false)?
        {
            return Ok(Insertion::Refused);
        }
        let certificate = certificate.clone().verify().map_err(ImportError::from)?;
        Ok(self
            .store
            .insert_branch_certificate(&certificate, self.batch.origin)?)
    }

    fn import_root_entry(&mut self, entry: &VerifiedRootEntry) -> Result<Insertion, ReplicaError> {
        self.check_topic(Topic::User(entry.user_id), "root entry")?;
        if !self.batch.filter.covers_scope(&Scope::Complete)
            || !self.is_device_admitted(entry.user_id, Some(entry.delegation.primary), false)?
        {
            return Ok(Insertion::Refused);
        }
        Ok(self.store.insert_root_entry(entry, self.batch.origin)?)
    }

    fn import_shard(&mut self, entries: &[VerifiedShardEntry]) -> Result<(), ReplicaError> {
        let shard = entries[0].shard;
        self.check_topic(shard.topic(), "shard entry")?;
        let mut insertions = vec![Insertion::Refused; entries.len()];
        let is_selected = self.batch.filter.covers_scope(&compute_shard_scope(&shard));
        if is_selected && self.is_device_admitted(shard.user_id, Some(shard.device_id), true)? {
            insertions = self.insert_admitted_shard(entries)?;
        } else if is_selected && !self.batch.exempt_logs.is_empty() {
            for (entry, insertion) in entries.iter().zip(&mut insertions) {
                if entry
                    .describe_public_log()
                    .is_some_and(|leaf| self.is_log_exempt(&leaf))
                {
                    *insertion = self.insert_admitted_shard(std::slice::from_ref(entry))?[0];
                }
            }
        }
        insertions
            .into_iter()
            .for_each(|insertion| self.count_insertion(insertion));
        Ok(())
    }

    fn insert_admitted_shard(
        &mut self,
        entries: &[VerifiedShardEntry],
    ) -> Result<Vec<Insertion>, StoreError> {
        let (shard, Self { store, batch }) = (entries[0].shard, self);
        let status = match &mut batch.last_device {
            Some((device_id, status)) if *device_id == shard.device_id => &*status,
            last_device => {
                let status =
                    store.resolve_device_status(&shard.user_id, shard.device_id, batch.origin)?;
                &last_device.insert((shard.device_id, status)).1
            }
        };
        if status.is_none() {
            return Ok(vec![Insertion::Unlinked; entries.len()]);
        }
        let is_selected = |scope: &Scope| batch.filter.covers_scope(scope);
        store.insert_shard_entries(entries, status.as_ref(), is_selected, batch.origin)
    }

    fn import_group_logs(
        &mut self,
        group_id: GroupId,
        entries: &[VerifiedShardEntry],
        member_proofs: &mut MemberProofs<'_>,
    ) -> Result<(), ReplicaError> {
        let Some(announcement_key) = self.store.get_announcement_key(group_id)? else {
            self.batch.outcome.unlinked_count += entries.len();
            return Ok(());
        };
        for entry in entries {
            let leaf = entry
                .open_group_log(group_id, &announcement_key)
                .map_err(ImportError::from)?;
            let ShardDescriptor {
                user_id, device_id, ..
            } = leaf.shard;
            let scope = compute_leaf_scope(&leaf.kind);
            let capacity = self.store.mirrored_groups.get_capacity(&self.batch.topic);
            let insertion = if self.batch.filter.covers_scope(&scope)
                && (self.batch.group_authors).is_none_or(|authors| authors.contains(&user_id))
                && (capacity != GroupCapacity::Exhausted || scope == Scope::Always)
                && (self.is_device_admitted(user_id, Some(device_id), true)?
                    || self.is_log_exempt(&leaf)
                    || scope == Scope::Always && self.has_membership_reserve(user_id)?)
            {
                let proof = member_proofs.remove(&(user_id, device_id));
                let certificate = proof
                    .map(|(root_entry, proof)| verify_certificate(root_entry, proof))
                    .transpose()?;
                self.store.insert_group_log(
                    entry,
                    &leaf,
                    certificate.as_ref(),
                    self.batch.origin,
                )?
            } else {
                Insertion::Refused
            };
            self.count_insertion(insertion);
        }
        Ok(())
    }

    fn import_fork_proof(&mut self, proof: &ForkProof) -> Result<Insertion, ReplicaError> {
        let log = self
            .store
            .get_log(&self.batch.topic, &proof.compute_log_id())?;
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
                    Some(_) => self
                        .store
                        .record_root_fork(&user_id, proof, self.batch.origin)?,
                    None => self.classify_unknown_log()?,
                }
            }
            (ForkProof::Shard(_, witnesses), None) => {
                self.import_fork_of_new_shard(&witnesses[0].entry.shard, proof)?
            }
            (_, Some(mut log)) if self.batch.filter.covers_scope(&log.scope) => {
                self.store.record_fork(&mut log, proof, self.batch.origin)?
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
        if !self.batch.filter.covers_scope(&compute_shard_scope(shard))
            || !self.is_admitted(shard.user_id, true)?
        {
            return Ok(Insertion::Refused);
        }
        if self
            .store
            .resolve_device_status(&shard.user_id, shard.device_id, self.batch.origin)?
            .is_none()
        {
            return Ok(Insertion::Unlinked);
        }
        let mut log = self
            .store
            .create_shard_row(shard, true, self.batch.origin)?;
        Ok(self.store.record_fork(&mut log, proof, self.batch.origin)?)
    }

    fn import_tombstone(&mut self, proof: &Run) -> Result<Insertion, ReplicaError> {
        let Some(log) = self.find_leaf(&proof.log_id)? else {
            return Ok(self.classify_unknown_log()?);
        };
        if !self.batch.filter.covers_scope(&log.scope)
            || !(self.is_leaf_admitted(&log)?
                || self
                    .store
                    .is_proof_exempt(&log.topic, &log.author, &log.scope, proof)?)
            || !self.store.has_capacity_for_proof(&log, proof)?
        {
            return Ok(Insertion::Refused);
        }
        // Whoever carries a proof can extend it by payloads, which no later tombstone would erase.
        let mut proof = proof.clone();
        for entry in proof.entries.iter_mut().skip(1) {
            *entry = RunEntry::Deleted(entry.compute_digest());
        }
        let proof = proof
            .verify(self.store.read_leaf_key(&log)?)
            .map_err(ImportError::from)?;
        let insertion = self
            .store
            .insert_deletion_proofs(&log, &proof, &[proof.first_sequence])?;
        if insertion != Insertion::Refused {
            self.batch.deletion_proofs.push(Run::clone(&proof));
        }
        Ok(insertion)
    }

    fn import_inbox_ceiling(&mut self, ceiling: &InboxCeiling) -> Result<Insertion, ReplicaError> {
        let owner = ceiling.verify_owner().map_err(ImportError::from)?;
        self.check_topic(Topic::Inbox(owner), "inbox ceiling")?;
        if !self.is_device_admitted(owner, None, true)? {
            return Ok(Insertion::Refused);
        }
        Ok(self
            .store
            .insert_inbox_ceiling(&owner, ceiling, self.batch.origin)?)
    }

    fn import_envelope(&mut self, envelope: &Envelope) -> Result<Insertion, ReplicaError> {
        let Topic::Inbox(recipient) = self.batch.topic else {
            return Err(ImportError::WrongTopic("envelope").into());
        };
        if !self.is_device_admitted(recipient, None, true)?
            || !self.store.is_envelope_source(self.batch.origin)
        {
            return Ok(Insertion::Refused);
        }
        Ok(self
            .store
            .merge_envelope(&recipient, envelope, self.batch.origin)?)
    }
}
