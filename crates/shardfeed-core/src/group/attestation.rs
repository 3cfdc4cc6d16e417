//! Statements about membership that can be verified without the membership logs.

use serde::{Deserialize, Serialize};

use super::{Author, Membership, Role, Roster, Standing};
use crate::codec::encode_value;
use crate::crypto::compute_hash;
use crate::tree::{AuthorityProof, TreeError};
use crate::{GroupId, Hash};

/// A statement about one membership.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// The signer invited the member in this role.
    Invited(Membership, Role),
    /// The signer made the member an admin.
    Appointed(Membership),
    /// The signer excluded the member, or is the member and left.
    Removed(Membership),
    /// The signer made the admin an ordinary member.
    Demoted(Membership),
    /// The signer repeats another device's invitation of the member. Unlike `Invited`, it adds nobody.
    Listed(Membership),
}

impl Statement {
    /// Returns the membership and the role that an invitation with this statement offers.
    pub fn get_invitee(&self) -> Option<(Membership, Role)> {
        match *self {
            Self::Invited(membership, role) => Some((membership, role)),
            Self::Listed(membership) => Some((membership, Role::Member)),
            _ => None,
        }
    }

    /// Computes the hash that the signer's device signs.
    pub fn compute_challenge(&self, group_id: &GroupId, signer_admission: u32) -> Hash {
        compute_hash(
            "shardfeed v1 group claim",
            &[&group_id.0, &encode_value(&(signer_admission, self))],
        )
    }
}

/// A statement with its signer's chain of authority.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The statement.
    pub statement: Statement,
    /// The admission under which the signer acts.
    pub signer_admission: u32,
    /// Signs [`Statement::compute_challenge`].
    pub proof: AuthorityProof,
}

impl Attestation {
    /// Returns the signer's membership, without verifying it.
    pub fn get_signer(&self) -> Membership {
        Membership {
            user_id: self.proof.certificate.root_entry.user_id,
            admission: self.signer_admission,
        }
    }

    /// Whether `roster` revokes the signing device, or the primary that certified it and nothing
    /// else confirms the device.
    pub fn is_signer_barred(&self, roster: &Roster) -> bool {
        let certificate = &self.proof.certificate;
        let signer = Author {
            membership: self.get_signer(),
            device_id: certificate.proof.device_id(),
        };
        let user_id = signer.membership.user_id;
        roster.get_device_standing(&user_id, &signer.device_id) == Standing::Revoked
            || roster.is_device_barred(&signer)
                && !roster.is_certifier_trusted(user_id, certificate.into())
    }

    /// Verifies the signature and returns the signer. The roster decides whether the signer had
    /// the right to make the statement.
    pub fn verify_signer(&self, group_id: &GroupId) -> Result<Author, TreeError> {
        let authority = self.proof.verify(
            &self
                .statement
                .compute_challenge(group_id, self.signer_admission),
        )?;
        Ok(Author {
            membership: self.get_signer(),
            device_id: authority.device_id,
        })
    }
}
