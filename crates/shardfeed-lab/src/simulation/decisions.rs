//! The decisions that the product asks of users, as they make them while a healed network settles.

use anyhow::Result;
use shardfeed_node::app::groups::{UndecidedKind, WaitingFor};
use shardfeed_node::app::identity::{DeviceState, LateKind};

use super::Simulation;
use super::late_data::Decision;
use super::membership::ChangeKind;
use super::script::{GroupIndex, NodeId, Operation, UserIndex};

impl Simulation<'_> {
    /// Makes the pending decisions, and records what the nodes show and list afterwards.
    pub(super) fn make_decisions(&mut self) -> Result<()> {
        self.review_devices()?;
        self.review_disputed_primaries()?;
        self.review_refused_members()?;
        self.check_changed_nodes()?;
        for node in self.list_live_nodes() {
            for group in Vec::from_iter(self.model.groups.keys().copied()) {
                self.review_phrase_request(node, group)?;
                self.review_unconfirmed_members(node, group)?;
                self.read_late_messages(node, group)?;
            }
        }
        Ok(())
    }

    /// A user enters the phrase again if its recovered device has restarted, asks for it, and lacks a key
    /// of `group` that no other member device could supply.
    fn review_phrase_request(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let state = &self.model.nodes[&node];
        let readers = self.list_live_nodes().into_iter().filter(|other| {
            let other = &self.model.nodes[other];
            !other.is_relay && other.get_member_view(group).is_some()
        });
        if !(self.model.restarted_devices).contains(&state.get_device_id()) || !readers.eq([node]) {
            return Ok(());
        }
        let group_id = self.model.groups[&group].group_id;
        let is_requested = self.network.call(state.index, |app| {
            Ok(app.needs_recovery_phrase()?
                && app.get_group(group_id)?.waiting_for == Some(WaitingFor::Key))
        })?;
        if is_requested && let Some(phrase) = self.model.users[&state.user].phrase.clone() {
            self.log_step(format_args!("node {node} enters the recovery phrase"));
            self.try_call(node, |app| app.unlock_keyring(&phrase))?;
        }
        Ok(())
    }

    /// An admin confirms a member whose addition became late only because a restore or a recovery lost
    /// the cut-offs that had covered it.
    fn review_unconfirmed_members(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let model = &self.model.groups[&group];
        let invitees = model.changes.iter().filter(|change| {
            change.kind == ChangeKind::Invitation
                && self.model.may_repeat_revocation(change.actor.device_id)
                && self.model.is_securely_member(group, change.target)
        });
        let invitees = Vec::from_iter(invitees.map(|change| change.target));
        if invitees.is_empty() || !self.model.is_admin(node, group) {
            return Ok(());
        }
        let group_id = model.group_id;
        let undecided = self.try_call(node, |app| app.list_undecided_members(group_id))?;
        for member in undecided.into_iter().flatten() {
            if let Some(user) = self.model.find_user(member.user_id)
                && member.kind == UndecidedKind::Unconfirmed
                && invitees.contains(&user)
            {
                self.log_step(format_args!(
                    "node {node} confirms user {user} in group {group}"
                ));
                self.execute_operation(node, Operation::Invite { group, user })?;
                let devices = self.list_live_nodes().into_iter();
                for device in
                    Vec::from_iter(devices.filter(|device| self.model.nodes[device].user == user))
                {
                    self.execute_operation(device, Operation::Join { group })?;
                }
            }
        }
        Ok(())
    }

    /// Each user keeps the devices that a revoked one had linked, and its late deletions. It also
    /// keeps the late posts if a repeated revocation can have made further ones late.
    fn review_devices(&mut self) -> Result<()> {
        for node in self.list_live_nodes() {
            // A restore lost the device's claim of the primary role, but not its revocation of its linker.
            let state = &self.model.nodes[&node];
            let has_revoked_enroller = self.model.device_removals.iter().any(|removal| {
                removal.actor.device_id == state.get_device_id()
                    && Some(removal.target) == state.enroller
            });
            if has_revoked_enroller
                && state.has_lost_data
                && !(self.network).call(state.index, |app| Ok(app.is_device_linked()))?
            {
                self.execute_operation(node, Operation::ClaimPrimary)?;
            }
            if self.model.nodes[&node].view.has_revoked_device() {
                let user = self.model.nodes[&node].user;
                let may_be_repeated = self.model.device_removals.iter().any(|removal| {
                    (removal.actor.user, removal.state) == (user, DeviceState::Revoked)
                        && removal.may_be_repeated
                });
                self.decide_late_entries(node, Decision::Keep, |item| match item.kind {
                    LateKind::Entry => may_be_repeated && item.entry.group_id.is_none(),
                    kind => kind == LateKind::Deletion,
                })?;
            }
            let devices = (self.network).call(self.get_index(node), |app| app.list_devices())?;
            for device in devices.iter().filter(|device| device.needs_review) {
                let device_id = device.device_id;
                if (self.try_call(node, |app| app.confirm_device(device_id))?).is_none() {
                    continue;
                }
                self.log_step(format_args!("node {node} confirms {device_id:?}"));
                self.model.confirmed_devices.insert(device_id);
                for state in self.model.nodes.values_mut() {
                    state.is_doubtful &=
                        state.get_device_id() != device_id || !state.view.is_linked;
                }
            }
        }
        Ok(())
    }

    /// A primary that only its predecessor removed is not live in the model, but may be the only device on
    /// which its user can keep a late deletion.
    fn review_disputed_primaries(&mut self) -> Result<()> {
        for node in self.list_running_nodes() {
            let state = &self.model.nodes[&node];
            if state.view.is_primary
                && state.view.has_revoked_device()
                && (self.model).has_only_overruled_removals(state.get_device_id())
            {
                self.decide_late_entries(node, Decision::Keep, |item| {
                    item.kind == LateKind::Deletion
                })?;
            }
        }
        Ok(())
    }

    /// A joining device's user joins through a refused member once no working member holds that one's
    /// removal, which a user finds out by asking them.
    fn review_refused_members(&mut self) -> Result<()> {
        let nodes = self.list_live_nodes();
        for &node in &nodes {
            for group in Vec::from_iter(self.model.nodes[&node].view.groups.keys().copied()) {
                let view = &self.model.nodes[&node].view.groups[&group];
                let is_listed_by_all = |user: &&UserIndex| {
                    let mut members = nodes.iter().map(|other| &self.model.nodes[other]);
                    (members
                        .clone()
                        .filter_map(|other| other.get_member_view(group)))
                    .all(|view| view.roster.contains_key(user))
                        && members.any(|other| {
                            other.user == **user && other.get_member_view(group).is_some()
                        })
                };
                let Some(&user) = view.refused_users.iter().find(is_listed_by_all) else {
                    continue;
                };
                self.log_step(format_args!(
                    "node {node} joins group {group} through user {user}"
                ));
                let (group_id, user_id) = (
                    self.model.groups[&group].group_id,
                    self.model.users[&user].user_id,
                );
                self.try_call(node, |app| app.join_through_member(group_id, user_id))?;
            }
        }
        Ok(())
    }
}
