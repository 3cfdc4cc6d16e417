//! The format of the settings that a user's devices share.
//!
//! Each setting is a register. The greatest [`Version`] wins, then the greatest encoding, so devices
//! converge whatever their clocks are.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::community::BatchSecret;
use shardfeed_core::group::{
    Attestation, Author, CutOff, GroupDescriptor, Membership, RemovedParties, Role,
};
use shardfeed_core::{DeviceId, GroupId, Hash, Selection, UserId};

use super::LateSource;
use super::chat_retention::Retention;
use super::chat_settings::{ChatFlag, ChatId, FlagState};
use crate::app::community::Enrolment;
use crate::app::membership::GroupState;

shardfeed_store::define_tables! {
    /// Keyed by [`Setting::compute_key`].
    pub(in crate::app) const REGISTERS: Table<Vec<u8>, Register> = ("shared state/v1", Copied, User);
}

/// The first byte of the key of a [`Setting::Group`].
pub(in crate::app) const GROUP_SETTING_TAG: u8 = 2;
/// The first byte of the key of a [`Setting::MembershipHead`]. The group id and the log id follow.
pub(super) const MEMBERSHIP_HEAD_TAG: u8 = 8;
/// The first byte of the key of a [`Setting::LateChange`].
pub(super) const LATE_CHANGE_TAG: u8 = 10;
/// The first byte of the key of a [`Setting::ChatDeletion`]. The group id and the device id follow.
pub(super) const CHAT_DELETION_TAG: u8 = 11;
/// The same for a [`Setting::DeviceDeparture`].
const DEVICE_DEPARTURE_TAG: u8 = 20;
/// The first byte of the key of a [`Setting::ChatRetention`]. The group id and the admission follow.
const CHAT_RETENTION_TAG: u8 = 21;
/// The first byte of the key of a [`Setting::ChatFlag`]. The chat id and the flag follow.
const CHAT_FLAG_TAG: u8 = 40;
/// The first byte of the key of a [`Setting::Remark`].
pub(super) const REMARK_TAG: u8 = 41;
/// Version 1 lacks the variants of [`Setting`] from `MembershipHead` on. Up to version 2, a departure
/// also erases the messages.
const SHARED_STATE_VERSION: u8 = 3;
/// An entry ends once its registers reach this size.
const ENTRY_TARGET_BYTES: usize = 24 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) enum Setting {
    Follow(UserId, Option<Selection>),
    Block(UserId, bool),
    Group(Box<SharedGroup>),
    DeviceName(DeviceId, Option<String>),
    /// Whether the user founded the group and never added anyone. It never changes back to `true`.
    UnsharedGroup(GroupId, bool),
    DefaultMirrors(Vec<UserId>),
    /// The user discarded a revoked device's departure from the membership with this admission.
    DiscardedDeparture(GroupId, u32),
    RemovedParties(GroupId, RemovedParties),
    /// The head of a membership log of one of the user's devices. The version is its sequence.
    MembershipHead(GroupId, Author, CutOff),
    /// The name of an unshared group, and whether only admins may post in it.
    GroupProperties(GroupId, String, bool),
    /// A late change for the devices that cannot open its entry: the hash of the key of its register,
    /// that entry, and the encoded register.
    LateChange(Hash, LateSource, Vec<u8>),
    /// A device has erased a direct conversation. It holds while the user's rights were not used beyond these heads.
    ChatDeletion(GroupId, Author, Vec<CutOff>),
    /// A device has left a group, and has announced its heads before. Only release 0.4.0 filled the list.
    DeviceDeparture(GroupId, Author, Vec<Hash>),
    /// The user chose to leave the target of the late tombstone with this id as it is.
    IgnoredDeletion(Hash),
    /// What becomes of the chat once the user has left the membership with this admission.
    ChatRetention(GroupId, u32, Retention),
    /// A former member has deleted the message with this id. The batch holds the proof.
    MessageDeletion(GroupId, Hash, Vec<u8>),
    ChatFlag(ChatId, ChatFlag, FlagState),
    /// The user's enrolment in a community.
    Enrolment(Option<Box<Enrolment>>),
    /// The secret of a batch of the cards that this user, a community, has issued.
    CardBatch(u32, Option<BatchSecret>),
    /// The name that the user has given to another one.
    Remark(UserId, Option<String>),
}

/// What another device of the user needs to join or leave a group. It holds no epoch key.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct SharedGroup {
    pub(in crate::app) descriptor: GroupDescriptor,
    pub(in crate::app) membership: Membership,
    /// `Invited`, `Joining` or `Left`.
    pub(in crate::app) state: GroupState,
    pub(in crate::app) role: Role,
    pub(in crate::app) invitation: Option<Box<Attestation>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct Register {
    pub(in crate::app) version: u64,
    pub(in crate::app) setting: Setting,
}

/// The decoded `version` of a [`Register`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::app) struct Version {
    /// How often the user has decided on a late change of the setting.
    pub(super) decision_count: u64,
    /// The wall clock of the change, but later than every change that its writer knew. In a
    /// `version` without [`Self::TIMESTAMP_FLAG`] it is a counter.
    pub(in crate::app) timestamp_ms: u64,
}

impl Version {
    const TIMESTAMP_FLAG: u64 = 1 << 63;
    const TIMESTAMP_BITS: u32 = 48;
    const COUNTER_BITS: u32 = 16;

    fn decode(version: u64) -> Self {
        let bit_count = match version & Self::TIMESTAMP_FLAG {
            0 => Self::COUNTER_BITS,
            _ => Self::TIMESTAMP_BITS,
        };
        Self {
            decision_count: (version & !Self::TIMESTAMP_FLAG) >> bit_count,
            timestamp_ms: version & ((1 << bit_count) - 1),
        }
    }

    /// Both fields saturate.
    pub(in crate::app) fn encode(self) -> u64 {
        let decision_count_max = !Self::TIMESTAMP_FLAG >> Self::TIMESTAMP_BITS;
        Self::TIMESTAMP_FLAG
            | self.decision_count.min(decision_count_max) << Self::TIMESTAMP_BITS
            | self.timestamp_ms.min((1 << Self::TIMESTAMP_BITS) - 1)
    }

    /// Whether both fields are in the lower part of their ranges, which leaves room for later changes.
    fn has_successors(self) -> bool {
        self.timestamp_ms >> (Self::TIMESTAMP_BITS - 2) < 3
            && self.decision_count < Self::TIMESTAMP_FLAG >> (Self::TIMESTAMP_BITS + 1)
    }

    /// Returns the version of a change at `wall_clock_ms` that replaces this one.
    pub(super) fn compute_successor(self, wall_clock_ms: u64) -> Self {
        Self {
            // The limit leaves room for successors of a change with an absurd clock.
            timestamp_ms: wall_clock_ms
                .min(1 << (Self::TIMESTAMP_BITS - 1))
                .max(self.timestamp_ms + 1),
            ..self
        }
    }
}

/// The registers of one entry.
#[derive(Default)]
pub(crate) struct Settings(pub(in crate::app) Vec<Register>);

impl Settings {
    /// Decodes an entry of the own-devices group or the keyring. An unknown format has no registers.
    pub(crate) fn decode(bytes: &[u8]) -> Self {
        Self::try_decode(bytes).unwrap_or_else(|| {
            tracing::warn!("skipping another device's settings in an unknown format");
            Self::default()
        })
    }

    /// Returns `None` if `bytes` has another format, such as that of read marks.
    pub(crate) fn try_decode(bytes: &[u8]) -> Option<Self> {
        let Ok((version @ 1..=SHARED_STATE_VERSION, registers)) = decode_value(bytes) else {
            return None;
        };
        let mut settings = Self(registers);
        if version <= 2 {
            let erasures = settings
                .0
                .iter()
                .filter_map(Register::derive_legacy_erasure);
            settings.0.extend(Vec::from_iter(erasures));
        }
        Some(settings)
    }

    /// Whether a register is not one of those that a device derives from a group's roster.
    pub(crate) fn has_user_setting(&self) -> bool {
        self.0.iter().any(|register| {
            !matches!(
                register.setting,
                Setting::UnsharedGroup(..)
                    | Setting::RemovedParties(..)
                    | Setting::MembershipHead(..)
                    | Setting::DeviceDeparture(..)
            )
        })
    }

    /// Drops the registers that remove or redirect something, and those that no later change could replace.
    pub(crate) fn retain_additions(&mut self) {
        self.0.retain(|register| {
            let is_addition = match &register.setting {
                Setting::Follow(_, selection) => selection.is_some(),
                Setting::Block(_, is_blocked) => *is_blocked,
                Setting::Group(group) => group.state != GroupState::Left,
                Setting::DefaultMirrors(_)
                | Setting::Enrolment(_)
                | Setting::CardBatch(..)
                | Setting::ChatDeletion(..)
                | Setting::IgnoredDeletion(_)
                | Setting::MessageDeletion(..)
                | Setting::ChatRetention(..)
                | Setting::ChatFlag(..)
                | Setting::Remark(..)
                | Setting::DeviceDeparture(..) => false,
                _ => true,
            };
            is_addition && register.decode_version().has_successors()
        });
    }

    /// Iterates over the keys of the registers.
    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = Vec<u8>> {
        self.0.iter().map(|register| register.setting.compute_key())
    }

    /// Removes the registers that one of `entries` holds in the same version.
    pub(crate) fn remove_contained(&mut self, entries: &[Self]) {
        let identify = |register: &Register| (register.setting.compute_key(), register.version);
        let registers = entries.iter().flat_map(|settings| &settings.0);
        let contained = BTreeSet::from_iter(registers.map(identify));
        self.0
            .retain(|register| !contained.contains(&identify(register)));
    }

    pub(super) fn split_into_entries(self) -> Vec<Vec<Register>> {
        let (mut entries, mut registers, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for register in self.0 {
            byte_count += encode_value(&register).len();
            registers.push(register);
            if byte_count >= ENTRY_TARGET_BYTES {
                entries.push(std::mem::take(&mut registers));
                byte_count = 0;
            }
        }
        entries.extend((!registers.is_empty()).then_some(registers));
        entries
    }

    /// Lists the memberships that the registers show as left.
    pub(super) fn list_departures(&self) -> Vec<(GroupId, Membership)> {
        let departures = self
            .0
            .iter()
            .filter_map(|register| match &register.setting {
                Setting::Group(group) if group.state == GroupState::Left => {
                    Some((group.descriptor.compute_group_id(), group.membership))
                }
                _ => None,
            });
        departures.collect()
    }

    /// Lists the groups whose control secrets the registers hold.
    pub(crate) fn list_group_ids(&self) -> Vec<GroupId> {
        self.0.iter().filter_map(Register::get_group_id).collect()
    }
}

impl Register {
    /// Of two registers with one key, the one with the greater rank wins.
    pub(super) fn compute_rank(&self) -> (Version, Vec<u8>) {
        (self.decode_version(), encode_value(&self.setting))
    }

    pub(in crate::app) fn decode_version(&self) -> Version {
        Version::decode(self.version)
    }

    fn get_group_id(&self) -> Option<GroupId> {
        match &self.setting {
            Setting::Group(group) => Some(group.descriptor.compute_group_id()),
            _ => None,
        }
    }

    pub(super) fn for_unshared_group(group_id: GroupId, is_unshared: bool) -> Self {
        Self {
            version: (!is_unshared).into(),
            setting: Setting::UnsharedGroup(group_id, is_unshared),
        }
    }
}

impl Setting {
    pub(in crate::app) fn compute_key(&self) -> Vec<u8> {
        encode_value(&match self {
            Self::Follow(user_id, _) => (0_u8, user_id.0),
            Self::Block(user_id, _) => (1, user_id.0),
            Self::Group(group) => (GROUP_SETTING_TAG, group.descriptor.compute_group_id().0),
            Self::DeviceName(device_id, _) => (3, device_id.0),
            Self::UnsharedGroup(group_id, _) => (4, group_id.0),
            Self::DefaultMirrors(_) => (5, [0; 32]),
            Self::DiscardedDeparture(group_id, _) => (6, group_id.0),
            Self::RemovedParties(group_id, _) => (7, group_id.0),
            Self::MembershipHead(group_id, _, head) => {
                return encode_value(&(MEMBERSHIP_HEAD_TAG, group_id.0, head.log_id.0));
            }
            Self::GroupProperties(group_id, ..) => (9, group_id.0),
            Self::IgnoredDeletion(entry_id) => (12, entry_id.0),
            Self::MessageDeletion(_, entry_id, _) => (30, entry_id.0),
            Self::LateChange(key_hash, ..) => (LATE_CHANGE_TAG, key_hash.0),
            Self::DeviceDeparture(group_id, author, _) => {
                return encode_value(&(DEVICE_DEPARTURE_TAG, group_id.0, author.device_id.0));
            }
            Self::Remark(user_id, _) => (REMARK_TAG, user_id.0),
            Self::Enrolment(_) => (50, [0; 32]),
            Self::CardBatch(batch_id, _) => return encode_value(&(51_u8, batch_id)),
            Self::ChatFlag(chat_id, flag, _) => {
                return encode_value(&(CHAT_FLAG_TAG, chat_id, flag));
            }
            Self::ChatRetention(group_id, admission, _) => {
                return encode_value(&(CHAT_RETENTION_TAG, group_id.0, admission));
            }
            Self::ChatDeletion(group_id, author, _) => {
                return encode_value(&(CHAT_DELETION_TAG, group_id.0, author.device_id.0));
            }
        })
    }
}

pub(super) fn encode_registers(registers: &[Register]) -> Vec<u8> {
    encode_value(&(SHARED_STATE_VERSION, registers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_addition_with_a_saturated_version_is_dropped() {
        let latest = Version::default().compute_successor(u64::MAX);
        let versions = [
            latest,
            Version {
                timestamp_ms: u64::MAX,
                ..latest
            },
            Version {
                decision_count: u64::MAX,
                ..latest
            },
        ];
        let registers = versions.map(|version| Register {
            version: version.encode(),
            setting: Setting::Block(UserId([1; 32]), true),
        });
        let mut settings = Settings(registers.into());
        settings.retain_additions();
        let retained = Vec::from_iter(settings.0.iter().map(|register| register.version));
        assert_eq!(retained, [latest.encode()]);
    }
}
