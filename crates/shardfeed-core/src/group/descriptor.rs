//! The permanent parameters of a group.

use serde::{Deserialize, Serialize};

use super::{EpochKey, Membership, Role};
use crate::codec::encode_value;
use crate::crypto::compute_hash;
use crate::{GroupId, Secret, SeededRng, UserId};

/// The longest group name, in UTF-8 bytes.
pub const MAX_GROUP_NAME_BYTES: usize = 256;
/// Ends every [`IdFormat::Verifiable`] id, so that none can be passed off as [`IdFormat::Keyed`].
const VERIFIABLE_ID_SUFFIX: [u8; 5] = [0x9d, 0x41, 0xc7, 0x2e, 0xb6];

/// How a group id is computed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum IdFormat {
    /// From the control secret, which a mirror lacks. The groups of a user's own devices and those
    /// created before release 0.3.0 have it.
    Keyed,
    /// From the values in a mirror's form.
    Verifiable,
}

/// What a group is for, which decides who may add members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupKind {
    /// Only admins invite.
    AdminsInvite,
    /// Every member invites.
    MembersInvite,
    /// A conversation between the founder and this user, who are both admins.
    Direct(UserId),
    /// The founder's devices. Only mirrors can be added.
    OwnDevices,
}

/// Everything that the group id commits to. An invite code carries it.
///
/// Its holder can reach members on the control channel, but gets no data without a roster entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedDescriptor", into = "EncodedDescriptor")]
pub struct GroupDescriptor {
    /// The source of the keys that never rotate. In a mirror's form it is the control key.
    control_secret: Secret,
    /// The first member and most senior admin.
    pub founder: UserId,
    /// The group's kind.
    pub kind: GroupKind,
    /// The name given at creation. It is empty in a mirror's form.
    pub name: String,
    /// In a mirror's form, the group id and the announcement key, which it cannot derive.
    derived_values: Option<(GroupId, Secret)>,
    /// Unused in a mirror's form, whose group id shows its format.
    id_format: IdFormat,
}

#[derive(Serialize, Deserialize)]
struct EncodedDescriptor {
    control_secret: Secret,
    founder: UserId,
    kind: EncodedKind,
    name: String,
}

/// A [`GroupKind`], with further variants that mark a mirror's form and [`IdFormat::Verifiable`].
#[derive(Serialize, Deserialize)]
enum EncodedKind {
    AdminsInvite,
    MembersInvite,
    Direct(UserId),
    OwnDevices,
    MirrorForm(GroupKind, (GroupId, Secret)),
    Verifiable(GroupKind),
}

impl From<GroupDescriptor> for EncodedDescriptor {
    fn from(descriptor: GroupDescriptor) -> Self {
        let kind = match (descriptor.kind, descriptor.derived_values) {
            (kind, Some(values)) => EncodedKind::MirrorForm(kind, values),
            (kind, None) if descriptor.id_format == IdFormat::Verifiable => {
                EncodedKind::Verifiable(kind)
            }
            (GroupKind::AdminsInvite, _) => EncodedKind::AdminsInvite,
            (GroupKind::MembersInvite, _) => EncodedKind::MembersInvite,
            (GroupKind::Direct(partner), _) => EncodedKind::Direct(partner),
            (GroupKind::OwnDevices, _) => EncodedKind::OwnDevices,
        };
        Self {
            control_secret: descriptor.control_secret,
            founder: descriptor.founder,
            kind,
            name: descriptor.name,
        }
    }
}

impl From<EncodedDescriptor> for GroupDescriptor {
    fn from(encoded: EncodedDescriptor) -> Self {
        let id_format = match encoded.kind {
            EncodedKind::Verifiable(_) => IdFormat::Verifiable,
            _ => IdFormat::Keyed,
        };
        let (kind, derived_values) = match encoded.kind {
            EncodedKind::AdminsInvite => (GroupKind::AdminsInvite, None),
            EncodedKind::MembersInvite => (GroupKind::MembersInvite, None),
            EncodedKind::Direct(partner) => (GroupKind::Direct(partner), None),
            EncodedKind::OwnDevices => (GroupKind::OwnDevices, None),
            EncodedKind::MirrorForm(kind, values) => (kind, Some(values)),
            EncodedKind::Verifiable(kind) => (kind, None),
        };
        Self {
            id_format,
            derived_values,
            ..Self::new(encoded.control_secret, encoded.founder, kind, encoded.name)
        }
    }
}

impl GroupDescriptor {
    /// Describes the group with these parameters and an id that a mirror cannot verify.
    pub fn new(control_secret: Secret, founder: UserId, kind: GroupKind, name: String) -> Self {
        Self {
            control_secret,
            founder,
            kind,
            name,
            derived_values: None,
            id_format: IdFormat::Keyed,
        }
    }

    /// Describes a new group with a random control secret.
    pub fn generate(founder: UserId, kind: GroupKind, name: String, rng: &mut SeededRng) -> Self {
        Self {
            id_format: IdFormat::Verifiable,
            ..Self::new(Secret::generate(rng), founder, kind, name)
        }
    }

    /// Describes the group of `user_id`'s devices, each of which holds `account_secret`.
    pub fn for_own_devices(user_id: UserId, account_secret: &Secret) -> Self {
        let control_secret = account_secret.derive_secret("own devices group", &[]);
        Self::new(
            control_secret,
            user_id,
            GroupKind::OwnDevices,
            String::new(),
        )
    }

    /// Returns what a mirror gets. It has neither the name nor the secret with which to test a guess.
    pub fn to_mirror_form(&self) -> Self {
        Self {
            derived_values: Some((self.compute_group_id(), self.derive_announcement_key())),
            ..Self::new(
                self.derive_control_key(),
                self.founder,
                self.kind,
                String::new(),
            )
        }
    }

    /// Returns what a member sends in a request to a mirror. That is the whole descriptor if the mirror
    /// needs it to verify the id, and its control secret protects neither a name nor an epoch key.
    pub fn to_request_form(&self) -> Self {
        let is_secret_needed = self.id_format == IdFormat::Keyed;
        match is_secret_needed && self.name.is_empty() && self.derive_initial_key().is_none() {
            true => self.clone(),
            false => self.to_mirror_form(),
        }
    }

    /// Whether this is a result of [`Self::to_mirror_form`].
    pub fn is_mirror_form(&self) -> bool {
        self.derived_values.is_some()
    }

    /// Computes the group id. It authenticates every field, except in the mirror's form of a group
    /// that [`Self::generate`] did not create.
    pub fn compute_group_id(&self) -> GroupId {
        match (&self.derived_values, self.id_format) {
            (Some((group_id, _)), _) if !group_id.0.ends_with(&VERIFIABLE_ID_SUFFIX) => *group_id,
            (None, IdFormat::Keyed) => GroupId(self.compute_parameter_digest()),
            _ => {
                let (control_key, announcement_key) =
                    (self.derive_control_key(), self.derive_announcement_key());
                let parameters = encode_value(&(self.founder, self.kind));
                let mut bytes = compute_hash(
                    "shardfeed v1 verifiable group id",
                    &[
                        control_key.as_bytes(),
                        announcement_key.as_bytes(),
                        &parameters,
                    ],
                )
                .0;
                bytes[32 - VERIFIABLE_ID_SUFFIX.len()..].copy_from_slice(&VERIFIABLE_ID_SUFFIX);
                GroupId(bytes)
            }
        }
    }

    fn compute_parameter_digest(&self) -> [u8; 32] {
        let parameters = encode_value(&(self.founder, self.kind, &self.name));
        self.control_secret.compute_mac("group id", &parameters).0
    }

    /// Whether a member in `inviter_role` may add `membership` in `role`.
    ///
    /// Admins are never added, only appointed. Only admins add mirrors and former members.
    pub fn allows_addition(&self, inviter_role: Role, membership: &Membership, role: Role) -> bool {
        match (self.kind, inviter_role, role) {
            (GroupKind::OwnDevices, _, Role::Member) | (.., Role::Admin) => false,
            (GroupKind::Direct(partner), Role::Admin, Role::Member) => {
                [self.founder, partner].contains(&membership.user_id)
            }
            (_, Role::Admin, _) => true,
            (GroupKind::MembersInvite, Role::Member, Role::Member) => membership.admission == 0,
            _ => false,
        }
    }

    /// Derives the key that seals membership logs in bundles, and yields that of the control channel.
    pub fn derive_control_key(&self) -> Secret {
        match self.derived_values {
            Some(_) => self.control_secret.clone(),
            None => self
                .control_secret
                .derive_secret("group control key", &self.compute_parameter_digest()),
        }
    }

    /// Derives the key of the control channel. A mirror that was given false parameters meets no member.
    pub fn derive_channel_key(&self) -> Secret {
        let parameters = (
            self.compute_group_id(),
            self.founder,
            self.kind,
            self.derive_announcement_key(),
        );
        self.derive_control_key()
            .derive_secret("group channel key", &encode_value(&parameters))
    }

    /// Derives the key that seals the announcements of the group's logs.
    pub fn derive_announcement_key(&self) -> Secret {
        match &self.derived_values {
            Some((_, announcement_key)) => announcement_key.clone(),
            None => self
                .control_secret
                .derive_secret("group announcement key", &self.compute_parameter_digest()),
        }
    }

    /// Derives the key that a user's devices share until the first revocation. Other groups have
    /// none, and a mirror cannot derive it.
    pub fn derive_initial_key(&self) -> Option<EpochKey> {
        (self.kind == GroupKind::OwnDevices && !self.is_mirror_form()).then(|| {
            EpochKey::Secret(
                self.control_secret
                    .derive_secret("own devices initial epoch", &[]),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::codec::decode_value;

    #[test]
    fn request_form_reveals_neither_a_name_nor_the_initial_key() {
        let (founder, secret) = (UserId([1; 32]), Secret::from_bytes([2; 32]));
        for descriptor in [
            GroupDescriptor::for_own_devices(founder, &secret),
            GroupDescriptor::new(secret, founder, GroupKind::AdminsInvite, "a".into()),
        ] {
            assert_eq!(descriptor.to_request_form(), descriptor.to_mirror_form());
        }
    }

    #[test]
    fn mirror_form_with_any_other_value_has_another_group_id() {
        let rng = &mut SeededRng::seed_from_u64(1);
        let descriptor =
            GroupDescriptor::generate(UserId([1; 32]), GroupKind::AdminsInvite, "a".into(), rng);
        let group_id = descriptor.compute_group_id();
        for form in [descriptor.clone(), descriptor.to_mirror_form()] {
            let decoded: GroupDescriptor = decode_value(&encode_value(&form)).unwrap();
            assert_eq!((decoded.compute_group_id(), decoded), (group_id, form));
        }
        let mut forgeries = [(); 4].map(|()| descriptor.to_mirror_form());
        forgeries[0].founder = UserId([2; 32]);
        forgeries[1].kind = GroupKind::MembersInvite;
        forgeries[2].control_secret = Secret::generate(rng);
        forgeries[3].derived_values = Some((group_id, Secret::generate(rng)));
        for forgery in forgeries {
            assert_ne!(forgery.to_mirror_form().compute_group_id(), group_id);
        }
    }
}
