//! The causal graph of a group's verified operations.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Attestation, Author, Claim, CutOff, EpochId, Membership, Operation, OperationBody,
    OperationError, Role,
};
use crate::crypto::EncryptionKey;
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
}

/// An [`OperationBody`] whose proofs were verified.
#[derive(Debug, Clone)]
#[allow(missing_docs, reason = "the fields are those of OperationBody")]
pub enum Change {
    /// The author adds users.
    Add {
        memberships: Vec<Membership>,
        role: Role,
    },
    /// The author records an invitation signed by `inviter`.
    Admit {
        inviter: Author,
        membership: Membership,
        role: Role,
    },
    /// The author appoints an admin.
    Appoint(Membership),
    /// The author excludes a member, or leaves.
    Remove {
        membership: Membership,
        cut_offs: Vec<CutOff>,
    },
    /// A root entry written under delegation number `delegation` revoked the device.
    RevokeDevice {
        user_id: UserId,
        device_id: DeviceId,
        delegation: u32,
        cut_offs: Option<Vec<CutOff>>,
    },
    /// The author starts an epoch.
    StartEpoch {
        epoch_id: EpochId,
        removal_digest: Hash,
    },
    /// The author asks for secrets.
    RequestSecrets {
        epoch_ids: Vec<EpochId>,
        encryption_key: EncryptionKey,
    },
    /// The author answers a request.
    GrantSecrets {
        encryption_key: EncryptionKey,
        epoch_ids: Vec<EpochId>,
        sealed_secrets: Vec<u8>,
    },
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
    /// The signed claim behind an admission, an appointment or a removal.
    pub attestation: Option<Box<Attestation>>,
}

impl VerifiedOperation {
    /// Decodes the entry body `bytes` and verifies the proofs in it.
    pub fn verify(
        group_id: &GroupId,
        source: OperationSource,
        bytes: &[u8],
    ) -> Result<Self, OperationError> {
        let Operation { predecessors, body } = Operation::decode(bytes)?;
        let mut signed_claim = None;
        let change = match body {
            OperationBody::Add { memberships, role } => Change::Add { memberships, role },
            OperationBody::Attest {
                attestation,
                cut_offs,
            } => {
                let signer = attestation.verify_signer(group_id)?;
                match signed_claim.insert(attestation).claim {
                    Claim::Invited(membership, role) => Change::Admit {
                        inviter: signer,
                        membership,
                        role,
                    },
                    _ if signer != source.author => return Err(OperationError::WrongAuthor),
                    Claim::Appointed(membership) => Change::Appoint(membership),
                    Claim::Removed(membership) => Change::Remove {
                        membership,
                        cut_offs,
                    },
                }
            }
            OperationBody::RevokeDevice { proof, cut_offs } => {
                let certificate = proof.verify()?;
                if !certificate.is_removed() {
                    return Err(OperationError::DeviceNotRemoved);
                }
                let revocation = certificate.authority();
                let may_cut = revocation.user_id == source.author.membership.user_id
                    && revocation.device_id != source.author.device_id;
                Change::RevokeDevice {
                    user_id: revocation.user_id,
                    device_id: revocation.device_id,
                    delegation: revocation.delegation_number,
                    cut_offs: cut_offs.filter(|_| may_cut),
                }
            }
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
        };
        Ok(Self {
            source,
            predecessors,
            change,
            attestation: signed_claim,
        })
    }

    /// Whether this operation is a removal that applies to `author`.
    pub(super) fn removes(&self, author: &Author) -> bool {
        match &self.change {
            Change::Remove { membership, .. } => *membership == author.membership,
            Change::RevokeDevice {
                user_id, device_id, ..
            } => *user_id == author.membership.user_id && *device_id == author.device_id,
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
            Change::RevokeDevice {
                user_id, cut_offs, ..
            } => Some((*user_id, cut_offs.as_ref()?)),
            _ => None,
        }
    }
}

/// A set of operations. A predecessor that is not in the set imposes no order.
#[derive(Debug, Clone, Default)]
pub struct OperationGraph {
    operations: BTreeMap<Hash, VerifiedOperation>,
}

impl OperationGraph {
    /// Adds `operation`.
    pub fn insert(&mut self, operation: VerifiedOperation) {
        self.operations.insert(operation.source.id, operation);
    }

    /// Returns the operation whose entry has the hash `id`.
    pub fn get(&self, id: &Hash) -> Option<&VerifiedOperation> {
        self.operations.get(id)
    }

    /// Iterates in the order of ids.
    pub fn iter(&self) -> impl Iterator<Item = &VerifiedOperation> {
        self.operations.values()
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
    pub(super) fn collect_ancestors(&self, operation: &VerifiedOperation) -> BTreeSet<Hash> {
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
