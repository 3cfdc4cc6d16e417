//! The heads of a user's membership logs, which its devices announce in the settings.
//!
//! A device and the members that it reaches may all lack what the user did on another device. The
//! announced heads let it leave or resign without voiding those operations.

use std::collections::BTreeMap;

use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Author, CutOff, Membership, OperationSource, RemovalProof, Role};
use shardfeed_core::{DeviceId, GroupId, Hash};

use super::register::{MEMBERSHIP_HEAD_TAG, REGISTERS, Register, Setting, Settings};
use crate::app::membership::{MAX_CUT_OFFS, MembershipHistory};
use crate::{App, Result};

impl MembershipHistory {
    /// Lists the last operation in each log that used its author's rights and `is_included`.
    pub(super) fn list_rights_heads(
        &self,
        is_included: impl Fn(&OperationSource) -> bool,
    ) -> Vec<(Author, CutOff)> {
        let mut heads = BTreeMap::<_, (Author, CutOff)>::new();
        for operation in self.graph.iter() {
            let source = &operation.source;
            if is_included(source)
                && *operation.get_signer() == source.author
                && operation.needs_rights()
                && operation.excluder.is_none()
                && (heads.get(&source.log_id))
                    .is_none_or(|(_, held)| held.sequence < source.sequence)
            {
                let head = CutOff {
                    log_id: source.log_id,
                    sequence: source.sequence,
                    hash: source.id,
                };
                heads.insert(source.log_id, (source.author, head));
            }
        }
        heads.into_values().collect()
    }
}

impl App {
    /// Announces the last operation in each of this device's logs that used an admin's or inviter's rights.
    pub(in crate::app) fn announce_membership_heads(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        if self.is_own_devices_group(group_id)
            || self.get_stored_group(group_id)?.role == Role::Mirror
            || self.require_active_device().is_err()
        {
            return Ok(());
        }
        let device_id = self.get_device_id();
        let heads = history.list_rights_heads(|source| source.author.device_id == device_id);
        let registers = Vec::from_iter(heads.into_iter().map(|(author, head)| Register {
            version: head.sequence,
            setting: Setting::MembershipHead(group_id, author, head),
        }));
        if !registers.is_empty() && self.has_other_live_device() {
            return self.publish_registers(registers);
        }
        // A device that is linked later gets the stored settings.
        (registers.iter()).try_for_each(|register| self.merge_register(register).map(drop))
    }

    /// Whether the settings hold the report of `device_id` for the present membership, and with it
    /// the heads that this report follows.
    pub(in crate::app) fn has_device_departure(
        &self,
        group_id: GroupId,
        device_id: DeviceId,
    ) -> Result<bool> {
        let expected = Author {
            device_id,
            ..self.get_own_author(group_id)?
        };
        let register =
            self.read_register(&Setting::DeviceDeparture(group_id, expected, Vec::new()))?;
        Ok(register.is_some_and(|register| {
            matches!(register.setting, Setting::DeviceDeparture(_, author, _) if author == expected)
        }))
    }

    /// Reports that this device has left, after its heads, for a device that recovers the account.
    pub(in crate::app) fn publish_device_departure(&mut self, group_id: GroupId) -> Result<()> {
        let author = self.get_own_author(group_id)?;
        if self.get_stored_group(group_id)?.role == Role::Mirror
            || self.require_active_device().is_err()
            || self.has_device_departure(group_id, author.device_id)?
        {
            return Ok(());
        }
        self.publish_heads_for_recovery(group_id)?;
        self.share_setting(Setting::DeviceDeparture(group_id, author, Vec::new()))
    }

    /// Publishes every known head, also those that the user's only device has merely stored. Called
    /// when the user leaves, because a recovered device may have to append that departure.
    fn publish_heads_for_recovery(&mut self, group_id: GroupId) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        self.announce_membership_heads(group_id, &history)?;
        let heads = self.read_announced_heads(group_id)?;
        let registers = heads.into_iter().map(|(author, head)| Register {
            version: head.sequence,
            setting: Setting::MembershipHead(group_id, author, head),
        });
        self.publish_settings(Settings(registers.collect()))
    }

    /// Stores the cut-offs in the `removal_proof` of a departure by `departed_member`, a device of this user.
    pub(in crate::app) fn save_departure_cut_offs(
        &mut self,
        group_id: GroupId,
        departed_member: Author,
        removal_proof: &RemovalProof,
    ) -> Result<()> {
        if self
            .list_announced_heads(group_id, departed_member.membership)?
            .len()
            >= MAX_CUT_OFFS / 2
        {
            return Ok(());
        }
        removal_proof.iter_cut_offs().try_for_each(|head| {
            let setting = Setting::MembershipHead(group_id, departed_member, head);
            self.merge_register(&Register {
                version: head.sequence,
                setting,
            })
            .map(drop)
        })
    }

    /// Lists the cut-offs of this user's `membership` that keep every held or announced entry.
    pub(in crate::app) fn list_own_cut_offs(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Vec<CutOff>> {
        let mut cut_offs = self.list_cut_offs(group_id, membership.user_id, |author| {
            author.membership == membership
        })?;
        for head in self.list_announced_heads(group_id, membership)? {
            match cut_offs.iter_mut().find(|held| held.log_id == head.log_id) {
                Some(held) if held.sequence < head.sequence => *held = head,
                Some(_) => {}
                None => cut_offs.insert(0, head),
            }
        }
        cut_offs.truncate(MAX_CUT_OFFS);
        Ok(cut_offs)
    }

    /// Lists the ids of the announced operations that `history` lacks.
    pub(in crate::app) fn list_missing_head_ids(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<Vec<Hash>> {
        let heads =
            self.list_announced_heads(group_id, self.get_stored_group(group_id)?.membership)?;
        let ids = heads.into_iter().map(|head| head.hash);
        Ok(ids.filter(|id| history.graph.get(id).is_none()).collect())
    }

    pub(in crate::app) fn list_announced_heads(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Vec<CutOff>> {
        let heads = self.read_announced_heads(group_id)?.into_iter();
        let heads = heads.filter(|(author, _)| author.membership == membership);
        Ok(heads.map(|(_, head)| head).collect())
    }

    /// Reads the announced heads of all admissions, each with its author.
    pub(super) fn read_announced_heads(&self, group_id: GroupId) -> Result<Vec<(Author, CutOff)>> {
        let prefix = encode_value(&(MEMBERSHIP_HEAD_TAG, group_id.0));
        let registers = self.store.list_prefixed_rows(REGISTERS, &prefix)?;
        let heads = registers
            .into_iter()
            .filter_map(|(_, register)| match register.setting {
                Setting::MembershipHead(_, author, head) => Some((author, head)),
                _ => None,
            });
        Ok(heads.collect())
    }
}
