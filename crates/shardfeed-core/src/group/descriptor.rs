//! The permanent parameters of a group.

use serde::{Deserialize, Serialize};

use super::{Membership, Role};
use crate::codec::encode_value;
use crate::{GroupId, Secret, SeededRng, UserId};

/// The longest group name, in UTF-8 bytes.
pub const MAX_GROUP_NAME_BYTES: usize = 256;

/// What a group is for, which decides who may add members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupKind {
    /// Only admins invite.
    AdminsInvite,
    /// Every member invites.
    MembersInvite,
    /// A conversation between the founder and this user, who are both admins.
    Direct(UserId),
    /// The founder's devices. Nobody can be added.
    OwnDevices,
}

/// Everything that the group id commits to. An invite code carries it.
///
/// Its holder can reach members on the control channel, but gets no data without a roster entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDescriptor {
    /// The source of the keys that never rotate.
    pub control_secret: Secret,
    /// The first member and most senior admin.
    pub founder: UserId,
    /// The group's kind.
    pub kind: GroupKind,
    /// The name given at creation.
    pub name: String,
}

impl GroupDescriptor {
    /// Describes a new group with a random control secret.
    pub fn generate(founder: UserId, kind: GroupKind, name: String, rng: &mut SeededRng) -> Self {
        Self {
            control_secret: Secret::generate(rng),
            founder,
            kind,
            name,
        }
    }

    /// Describes the group of `user_id`'s devices, each of which holds `account_secret`.
    pub fn for_own_devices(user_id: UserId, account_secret: &Secret) -> Self {
        Self {
            control_secret: account_secret.derive_secret("own devices group", &[]),
            founder: user_id,
            kind: GroupKind::OwnDevices,
            name: String::new(),
        }
    }

    /// Computes the group id, which authenticates every field.
    pub fn compute_group_id(&self) -> GroupId {
        let parameters = encode_value(&(self.founder, self.kind, &self.name));
        GroupId(self.control_secret.compute_mac("group id", &parameters).0)
    }

    /// Whether a member in `inviter_role` may add `membership` in `role`.
    ///
    /// Admins are never added, only appointed. Only admins add mirrors and former members.
    pub fn allows_addition(&self, inviter_role: Role, membership: &Membership, role: Role) -> bool {
        match (self.kind, inviter_role, role) {
            (GroupKind::OwnDevices, ..) | (.., Role::Admin) => false,
            (GroupKind::Direct(partner), Role::Admin, Role::Member) => {
                [self.founder, partner].contains(&membership.user_id)
            }
            (_, Role::Admin, _) => true,
            (GroupKind::MembersInvite, Role::Member, Role::Member) => membership.admission == 0,
            _ => false,
        }
    }

    /// Derives the key of the control channel.
    pub fn derive_control_key(&self) -> Secret {
        self.control_secret
            .derive_secret("group control key", &self.compute_group_id().0)
    }

    /// Derives the key that seals the announcements of the group's logs.
    pub fn derive_announcement_key(&self) -> Secret {
        self.control_secret
            .derive_secret("group announcement key", &self.compute_group_id().0)
    }
}
