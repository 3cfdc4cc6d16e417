//! The causal graph of a group's verified operations.

use std::collections::{BTreeMap, BTreeSet};

use super::confirmation::{Confirmations, Resumption};
use super::operation::LEGACY_OPERATION_VERSION;
use super::{
    AdminAction, Attestation, Author, Certifier, CutOff, EpochId, Membership, Operation,
    OperationBody, OperationError, Role, Statement,
};
use crate::codec::DecodeError;
use crate::crypto::EncryptionKey;
use crate::log::PayloadHeader;
use crate::tree::{DeviceCertificate, DeviceStatus};
use crate::{DeviceId, GroupId, Hash, LogId, UserId};

/// The log entry that holds an operation.
#[derive(Debug, Clone, Copy)]
pub struct OperationSource {
    /// The entry's hash.
    pub id: Hash,
    /// The writer of the log.
    pub author: Author,
    /// The membership log.
    pub log_id: LogId,
    /// The entry's sequence.
    pub sequence: u64,
    /// Whether the entry lies beyond the common prefix of a forked log.
    pub is_on_branch: bool,
    /// The entry's clocks, which position the operation among the messages.
    pub header: PayloadHeader,
}

/// A verified [`OperationBody::RevokeDevice`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Revocation {
    /// The device's user.
    pub user_id: UserId,
    /// The removed device.
    pub device_id: DeviceId,
    /// The primary that signed the removal.
    pub certifier: Certifier,
    /// Whether the device was only retired.
    pub is_retirement: bool,
    /// Whether the device was only suspended.
    pub is_suspension: bool,
    /// What is kept of the logs that the revocation applies to, or `None` to keep everything.
    pub cut_offs: Option<Vec<CutOff>>,
    /// The devices that `certifier` vouches for.
    pub confirmed_devices: Vec<DeviceId>,
}

impl Revocation {
    fn verify(
        author: &Author,
        proof: DeviceCertificate,
        cut_offs: Option<Vec<CutOff>>,
        mut confirmed_devices: Vec<DeviceId>,
    ) -> Result<Self, OperationError> {
        let certifier = Certifier::from(&proof);
        let certificate = proof.verify()?;
        let record = certificate
            .record()
            .filter(|record| !record.status.is_live())
            .ok_or(OperationError::DeviceNotRemoved)?;
        let user_id = certificate.authority().user_id;
        // Certificates are public, so a stolen device can copy the later removal of its revoker.
        let is_certifier =
            (user_id, certifier.device_id) == (author.membership.user_id, author.device_id);
        confirmed_devices.retain(|_| is_certifier);
        confirmed_devices.push(certifier.device_id);
        Ok(Self {
            user_id,
            device_id: record.device_id,
            certifier,
            is_retirement: record.status == DeviceStatus::Retired,
            is_suspension: !record.status.is_removed(),
            cut_offs: cut_offs.filter(|_| is_certifier),
            confirmed_devices,
        })
    }

    /// Whether the revoked device may have been a primary, whose certificates are now void.
    pub(super) fn requires_confirmation(&self) -> bool {
        !self.is_retirement && !self.is_suspension && self.certifier.delegation > 0
    }

    /// Whether `author` is the removed device, or may have been linked by it.
    pub(super) fn applies_to(&self, author: &Author, confirmations: &Confirmations) -> bool {
        self.user_id == author.membership.user_id
            && (self.device_id == author.device_id && !confirmations.is_resumed(self)
                || self.requires_confirmation()
                    && !confirmations.is_confirmed(author, self.certifier.delegation))
    }
}

/// An [`OperationBody`] whose proofs were verified.
#[derive(Debug, Clone)]
pub enum Change {
    /// The author adds users.
    Add {
        /// The new memberships.
        memberships: Vec<Membership>,
        /// Their role.
        role: Role,
    },
    /// The author records an invitation signed by `inviter`.
    Admit {
        /// The signer of the invitation.
        inviter: Author,
        /// The invitee's membership.
        membership: Membership,
        /// The invitee's role.
        role: Role,
    },
    /// The author appoints an admin.
    Appoint(Membership),
    /// The author excludes a member, or leaves.
    Remove {
        /// The membership that ends.
        membership: Membership,
        /// What is kept of the member's logs. Other logs are cut at zero.
        cut_offs: Vec<CutOff>,
    },
    /// The author copies a device's removal from a root metafeed.
    RevokeDevice(Revocation),
    /// The author shows its certificate.
    ConfirmDevice(Certifier),
    /// The author copies the end of a device's suspension from a root metafeed.
    ResumeDevice(Resumption),
    /// The author starts an epoch.
    StartEpoch {
        /// Commits to the epoch's keys.
        epoch_id: EpochId,
        /// The digest of the removals that the author held.
        removal_digest: Hash,
    },
    /// The author asks for secrets.
    RequestSecrets {
        /// The requested epochs.
        epoch_ids: Vec<EpochId>,
        /// The key to seal their secrets to.
        encryption_key: EncryptionKey,
    },
    /// The author answers a request.
    GrantSecrets {
        /// The key named by the request.
        encryption_key: EncryptionKey,
        /// The epochs whose secrets are sealed.
        epoch_ids: Vec<EpochId>,
        /// The HPKE ciphertext of the secrets.
        sealed_secrets: Vec<u8>,
    },
    /// The author had accepted these prefixes of message logs.
    Witness(Vec<CutOff>),
    /// The author's user keeps these prefixes of its own message logs.
    KeepOwnMessages(Vec<CutOff>),
    /// The author acts as an admin.
    Administer(AdminAction),
    /// Replaces, during a replay, the record of an exclusion that has no effect.
    Superseded,
}

impl Change {
    /// Returns the memberships that the change adds.
    pub fn get_invitees(&self) -> &[Membership] {
        match self {
            Self::Add { memberships, .. } => memberships,
            Self::Admit { membership, .. } => std::slice::from_ref(membership),
            _ => &[],
        }
    }

    /// Returns the user whose operations or messages the change may cut.
    pub fn get_removed_user(&self) -> Option<UserId> {
        match self {
            Self::Remove { membership, .. } | Self::Administer(AdminAction::Demote(membership)) => {
                Some(membership.user_id)
            }
            Self::RevokeDevice(revocation) => Some(revocation.user_id),
            _ => None,
        }
    }
}

/// An operation that is well formed and correctly signed. It may still lack authority.
#[derive(Debug, Clone)]
pub struct VerifiedOperation {
    /// The entry that holds it.
    pub source: OperationSource,
    /// The newest operations that its author held.
    pub predecessors: Vec<Hash>,
    /// What it does.
    pub change: Change,
    /// The signed statement behind an admission, an appointment, a demotion or a removal.
    pub attestation: Option<Box<Attestation>>,
    /// The signer of the removal proof, if the author records its own exclusion.
    pub excluder: Option<Author>,
    /// The users that had not joined when the author resigned as an admin.
    pub pending_invitees: Vec<Membership>,
    /// The format version. A rule that needs a later version changes no roster of earlier operations alone.
    pub version: u8,
}

impl VerifiedOperation {
    /// Decodes the entry body `bytes` and verifies the proofs in it.
    pub fn verify(
        group_id: &GroupId,
        source: OperationSource,
        bytes: &[u8],
    ) -> Result<Self, OperationError> {
        let Operation { predecessors, body } = Operation::decode(bytes)?;
        let version = bytes[0];
        let (mut signed_statement, mut excluder) = (None, None);
        let pending_invitees = match &body {
            OperationBody::Resign {
                pending_invitees, ..
            } => pending_invitees.clone(),
            _ => Vec::new(),
        };
        let change = match body {
            OperationBody::Add { memberships, role } => Change::Add { memberships, role },
            OperationBody::Attest {
                attestation,
                cut_offs,
            }
            | OperationBody::Resign {
                attestation,
                cut_offs,
                ..
            } => {
                let signer = attestation.verify_signer(group_id)?;
                match signed_statement.insert(attestation).statement {
                    Statement::Invited(membership, role) => Change::Admit {
                        inviter: signer,
                        membership,
                        role,
                    },
                    Statement::Listed(_) => {
                        return Err(DecodeError::Invalid("claim of an operation").into());
                    }
                    Statement::Removed(membership)
                        if version != LEGACY_OPERATION_VERSION
                            && membership == source.author.membership
                            && membership.user_id != signer.membership.user_id =>
                    {
                        excluder = Some(signer);
                        Change::Remove {
                            membership,
                            cut_offs,
                        }
                    }
                    _ if signer != source.author => return Err(OperationError::WrongAuthor),
                    Statement::Appointed(membership) => Change::Appoint(membership),
                    Statement::Demoted(membership) => {
                        Change::Administer(AdminAction::Demote(membership))
                    }
                    Statement::Removed(membership) => Change::Remove {
                        membership,
                        cut_offs,
                    },
                }
            }
            OperationBody::RevokeDevice {
                proof,
                cut_offs,
                confirmed_devices,
            } => Change::RevokeDevice(Revocation::verify(
                &source.author,
                *proof,
                cut_offs,
                confirmed_devices,
            )?),
            OperationBody::ConfirmDevice(proof) => {
                Change::ConfirmDevice(verify_certifier(&source.author, *proof)?)
            }
            OperationBody::ResumeDevice(proof) => Change::ResumeDevice(Resumption::verify(*proof)?),
            OperationBody::StartEpoch {
                epoch_id,
                removal_digest,
            } => Change::StartEpoch {
                epoch_id,
                removal_digest,
            },
            OperationBody::RequestSecrets {
                epoch_ids,
                encryption_key,
            } => Change::RequestSecrets {
                epoch_ids,
                encryption_key,
            },
            OperationBody::GrantSecrets {
                encryption_key,
                epoch_ids,
                sealed_secrets,
            } => Change::GrantSecrets {
                encryption_key,
                epoch_ids,
                sealed_secrets,
            },
            OperationBody::Witness(prefixes) => Change::Witness(prefixes),
            OperationBody::KeepOwnMessages(prefixes) => Change::KeepOwnMessages(prefixes),
            OperationBody::Administer(action) => Change::Administer(action),
        };
        Ok(Self {
            source,
            predecessors,
            change,
            attestation: signed_statement,
            excluder,
            pending_invitees,
            version,
        })
    }

    /// Whether the operation has version 1.
    pub(super) fn is_legacy(&self) -> bool {
        self.version == LEGACY_OPERATION_VERSION
    }

    /// Returns the device whose authority the operation needs.
    pub fn get_signer(&self) -> &Author {
        match &self.change {
            Change::Admit { inviter, .. } => inviter,
            _ => &self.source.author,
        }
    }

    /// Whether the author ends its own membership by its user's choice.
    pub fn is_departure(&self) -> bool {
        self.excluder.is_none()
            && matches!(self.change, Change::Remove { membership, .. } if membership == self.source.author.membership)
    }

    /// Whether the operation takes rights from another user. It then stays in force beyond a cut-off.
    pub fn is_restriction(&self) -> bool {
        match self.change {
            Change::Remove { .. } => !self.is_departure(),
            Change::Administer(
                AdminAction::Demote(_)
                | AdminAction::SetHidden(_, true)
                | AdminAction::SetMuted(_, Some(_))
                | AdminAction::AllowPosting(_, false),
            ) => true,
            Change::Administer(AdminAction::ResetInviteUrls | AdminAction::CloseRequests(_)) => {
                !self.is_legacy()
            }
            _ => false,
        }
    }

    /// Whether the operation uses a right that an admin can lose by demotion.
    pub fn needs_rights(&self) -> bool {
        match self.change {
            Change::Remove { .. } => !self.is_departure(),
            Change::Add { .. }
            | Change::Admit { .. }
            | Change::Appoint(_)
            | Change::Administer(_) => true,
            _ => false,
        }
    }

    /// Whether this operation is a removal that applies to `author`.
    pub(super) fn removes(&self, author: &Author, confirmations: &Confirmations) -> bool {
        match &self.change {
            Change::Remove { membership, .. } => *membership == author.membership,
            Change::RevokeDevice(revocation) => revocation.applies_to(author, confirmations),
            _ => false,
        }
    }

    /// Returns the user whose logs this removal cuts, and the cut-offs.
    pub(super) fn get_cut_offs(&self) -> Option<(UserId, &[CutOff])> {
        match &self.change {
            Change::Remove {
                membership,
                cut_offs,
            } => Some((membership.user_id, cut_offs)),
            Change::RevokeDevice(revocation) => {
                Some((revocation.user_id, revocation.cut_offs.as_ref()?))
            }
            _ => None,
        }
    }
}

/// Returns the signer of `proof`, which must show the device of `author` as live.
fn verify_certifier(
    author: &Author,
    proof: DeviceCertificate,
) -> Result<Certifier, OperationError> {
    let certifier = Certifier::from(&proof);
    let certificate = proof.verify()?;
    let is_author = certificate.authority().user_id == author.membership.user_id
        && certificate
            .record()
            .is_some_and(|record| record.device_id == author.device_id && record.status.is_live());
    is_author
        .then_some(certifier)
        .ok_or(OperationError::WrongAuthor)
}

/// A set of operations. A predecessor that is not in the set imposes no order.
#[derive(Debug, Clone, Default)]
pub struct OperationGraph {
    operations: BTreeMap<Hash, VerifiedOperation>,
    /// The log and the sequence of each entry of a membership log that is no operation.
    other_entries: BTreeMap<Hash, (LogId, u64)>,
}

impl OperationGraph {
    /// Adds `operation`.
    pub fn insert(&mut self, operation: VerifiedOperation) {
        self.operations.insert(operation.source.id, operation);
    }

    /// Records an entry of a membership log that is no operation, because a cut-off may name it.
    pub fn insert_other_entry(&mut self, source: &OperationSource) {
        (self.other_entries).insert(source.id, (source.log_id, source.sequence));
    }

    /// Whether the entry with the hash of `cut_off` is held, in that log and at that sequence.
    pub(super) fn holds_last_entry(&self, cut_off: &CutOff) -> bool {
        let position = match self.get(&cut_off.hash) {
            Some(VerifiedOperation { source, .. }) => Some((source.log_id, source.sequence)),
            None => self.other_entries.get(&cut_off.hash).copied(),
        };
        position == Some((cut_off.log_id, cut_off.sequence))
    }

    /// Returns the operation whose entry has the hash `id`.
    pub fn get(&self, id: &Hash) -> Option<&VerifiedOperation> {
        self.operations.get(id)
    }

    /// Iterates in the order of ids.
    pub fn iter(&self) -> impl Iterator<Item = &VerifiedOperation> {
        self.operations.values()
    }

    /// Collects the ids of the membership logs that hold an operation.
    pub fn collect_log_ids(&self) -> BTreeSet<LogId> {
        self.iter()
            .map(|operation| operation.source.log_id)
            .collect()
    }

    /// Lists who added `membership`, with or without authority, then who added those of them that
    /// pass `is_followed`, and so on.
    pub fn list_inviters(
        &self,
        membership: Membership,
        is_followed: impl Fn(&Membership) -> bool,
    ) -> Vec<Author> {
        let mut inviters_by_invitee: BTreeMap<Membership, Vec<Author>> = BTreeMap::new();
        for operation in self.iter() {
            for invitee in operation.change.get_invitees() {
                inviters_by_invitee
                    .entry(*invitee)
                    .or_default()
                    .push(*operation.get_signer());
            }
        }
        let mut inviters = inviters_by_invitee.remove(&membership).unwrap_or_default();
        let mut index = 0;
        while let Some(&Author { membership, .. }) = inviters.get(index) {
            if is_followed(&membership) {
                inviters.extend(inviters_by_invitee.remove(&membership).unwrap_or_default());
            }
            index += 1;
        }
        inviters
    }

    /// Orders the operations by the length of their longest chain of predecessors, then by id.
    pub(super) fn sort_causally(&self) -> Vec<&VerifiedOperation> {
        let mut successors: BTreeMap<Hash, Vec<Hash>> = BTreeMap::new();
        let mut waiting_counts: BTreeMap<Hash, usize> = BTreeMap::new();
        for (id, operation) in &self.operations {
            for predecessor in operation
                .predecessors
                .iter()
                .filter(|id| self.get(id).is_some())
            {
                successors.entry(*predecessor).or_default().push(*id);
                *waiting_counts.entry(*id).or_default() += 1;
            }
        }
        let mut level: Vec<Hash> = self
            .operations
            .keys()
            .filter(|id| !waiting_counts.contains_key(id))
            .copied()
            .collect();
        let mut sorted = Vec::with_capacity(self.operations.len());
        while !level.is_empty() {
            level.sort_unstable();
            for id in std::mem::take(&mut level) {
                sorted.push(&self.operations[&id]);
                for successor in successors.remove(&id).unwrap_or_default() {
                    let waiting_count = waiting_counts.entry(successor).or_default();
                    *waiting_count -= 1;
                    if *waiting_count == 0 {
                        level.push(successor);
                    }
                }
            }
        }
        sorted
    }

    /// Collects the ids in the causal past of `operation`.
    pub fn collect_ancestors(&self, operation: &VerifiedOperation) -> BTreeSet<Hash> {
        let mut ancestors = BTreeSet::new();
        let mut stack = operation.predecessors.clone();
        while let Some(id) = stack.pop() {
            if ancestors.insert(id)
                && let Some(ancestor) = self.get(&id)
            {
                stack.extend(&ancestor.predecessors);
            }
        }
        ancestors
    }
}
