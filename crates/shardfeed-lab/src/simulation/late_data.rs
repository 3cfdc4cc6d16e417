//! What a removed device sends late: the decisions on it, and the checks that it has no effect without
//! one and that no message is dropped.

use std::collections::BTreeSet;

use anyhow::Result;
use shardfeed_core::DeviceId;
use shardfeed_core::group::OperationBody;
use shardfeed_core::tree::DeviceStatus;
use shardfeed_node::app::feed::{LateEntry, LateEntryList, MAX_PAGE_LIMIT, PageRequest};
use shardfeed_node::app::identity::{DeviceState, LateKind};
use shardfeed_node::{App, ErrorKind};

use super::membership::{Change, ChangeKind, list_stored_operations};
use super::model::{Actor, EntryIndex, Model};
use super::script::{GroupIndex, NodeId, UserIndex};
use super::{Feed, Simulation, require};
use crate::node_view::read_pages;

/// What a user decided about a late entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Decision {
    Keep,
    Delete,
}

impl Model {
    /// Lists the nodes whose copy of `group` holds a revocation of `device_id` that stays in force.
    pub(super) fn list_informed_nodes(
        &self,
        group: GroupIndex,
        device_id: DeviceId,
    ) -> BTreeSet<NodeId> {
        let nodes = self.nodes.iter().filter(|(_, state)| {
            let view = state.get_member_view(group);
            view.is_some_and(|view| view.revoked_devices.contains(&device_id))
        });
        nodes.map(|(&node, _)| node).collect()
    }

    /// Whether the decision of `actor` cannot be lost or void.
    pub(super) fn is_decision_durable(&self, actor: Actor) -> bool {
        self.is_live(actor.node) && !self.nodes[&actor.node].has_lost_data
    }

    /// Whether somebody kept an entry, or a later one of its log, which keeps it too.
    pub(super) fn may_be_kept(&self, index: EntryIndex) -> bool {
        let log_id = self.entries[index].receipt.log_id;
        (self.entries[index..].iter())
            .any(|other| other.keeper.is_some() && other.receipt.log_id == log_id)
    }

    pub(super) fn is_admin(&self, node: NodeId, group: GroupIndex) -> bool {
        let state = &self.nodes[&node];
        (state.get_member_view(group))
            .is_some_and(|view| view.roster.get(&state.user) == Some(&true))
    }

    /// Whether a revoked device made `change` after the revocation had reached every other member.
    fn is_change_void(&self, group: GroupIndex, change: &Change) -> bool {
        self.is_device_revoked(change.actor.device_id)
            && !change.informed_nodes.is_empty()
            && self.groups[&group].joined_nodes.iter().all(|node| {
                *node == change.actor.node
                    || change.informed_nodes.contains(node)
                    || change.kind == ChangeKind::Invitation
                        && self.nodes[node].user == change.target
            })
    }
}

impl Simulation<'_> {
    /// Returns the late entries of the user of `node`, and records the posts and messages among them.
    fn read_late_entries(&mut self, node: NodeId) -> Result<Vec<LateEntry>> {
        let late = self.read_late_pages(node, App::list_late_entries)?;
        self.model.get_node_mut(node).view.late_entries = self.list_entry_indexes(&late);
        Ok(late)
    }

    /// Returns and records the late messages of the removed members of `group`, if `node` is an admin.
    pub(super) fn read_late_messages(
        &mut self,
        node: NodeId,
        group: GroupIndex,
    ) -> Result<Vec<LateEntry>> {
        if !self.model.is_admin(node, group) {
            return Ok(Vec::new());
        }
        let group_id = self.model.groups[&group].group_id;
        let late = self.read_late_pages(node, |app, page| {
            match app.list_late_messages(group_id, page) {
                // The role has ended since the last check, or the device is suspended.
                Err(error) if error.kind() == ErrorKind::Forbidden => Ok(LateEntryList {
                    entries: Vec::new(),
                    next: None,
                }),
                result => result,
            }
        })?;
        let indexes = self.list_entry_indexes(&late);
        let views = &mut self.model.get_node_mut(node).view.groups;
        views
            .entry(group)
            .and_modify(|view| view.late_messages = indexes);
        Ok(late)
    }

    fn read_late_pages(
        &mut self,
        node: NodeId,
        read_page: impl Fn(&mut App, &PageRequest) -> shardfeed_node::Result<LateEntryList>,
    ) -> Result<Vec<LateEntry>> {
        let mut late = Vec::new();
        self.network.run_query(self.get_index(node), |app| {
            read_pages(MAX_PAGE_LIMIT, |page| {
                let list = read_page(app, page)?;
                late.extend(list.entries);
                Ok(list.next)
            })
        })?;
        Ok(late)
    }

    /// Keeps one page of the late messages of removed members, if `node` is an admin of `group`.
    pub(super) fn keep_late_messages(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let mut late = self.read_late_messages(node, group)?;
        late.truncate(MAX_PAGE_LIMIT);
        if late.is_empty() {
            return Ok(());
        }
        let group_id = self.model.groups[&group].group_id;
        let entry_ids = Vec::from_iter(late.iter().map(|item| item.entry.entry_id));
        if (self.try_call(node, |app| app.keep_late_messages(group_id, &entry_ids))?).is_some() {
            self.record_decision(node, Decision::Keep, &late);
        }
        Ok(())
    }

    /// Dismisses the late messages of one removed member, if `node` is an admin of `group`.
    pub(super) fn dismiss_late_messages(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let mut late = self.read_late_messages(node, group)?;
        let Some(user_id) = late.first().map(|item| item.entry.author) else {
            return Ok(());
        };
        late.retain(|item| item.entry.author == user_id);
        let (group_id, actor) = (
            self.model.groups[&group].group_id,
            self.model.get_actor(node),
        );
        if (self.try_call(node, |app| app.dismiss_late_messages(group_id, user_id))?).is_some() {
            self.log_step(format_args!(
                "node {node} dismisses {} late messages",
                late.len()
            ));
            for index in self.list_entry_indexes(&late) {
                let entry = &self.model.entries[index];
                let model = self.model.groups.get_mut(&group).expect("it exists");
                (model.dismissals).insert((entry.author.user, entry.admission), actor);
            }
        }
        Ok(())
    }

    fn record_decision(&mut self, node: NodeId, decision: Decision, late: &[LateEntry]) {
        self.log_step(format_args!(
            "node {node} decides {decision:?} on {} late entries",
            late.len()
        ));
        let actor = self.model.get_actor(node);
        if let Some(community) = &mut self.model.community {
            for item in late {
                community.record_decision(item.entry.entry_id, decision, actor);
            }
        }
        for index in self.list_entry_indexes(late) {
            match decision {
                Decision::Keep => self.model.entries[index].keeper = Some(actor),
                Decision::Delete => self.model.record_deletion(index, actor),
            }
        }
    }

    fn list_entry_indexes(&self, late: &[LateEntry]) -> BTreeSet<EntryIndex> {
        let entries = (late.iter()).filter(|item| {
            item.kind == LateKind::Entry && !self.model.is_community_entry(&item.entry)
        });
        (entries.map(|item| self.model.entry_indexes[&item.entry.entry_id])).collect()
    }

    /// Makes `decision` about one page of the late entries on `node` that `is_selected`.
    pub(super) fn decide_late_entries(
        &mut self,
        node: NodeId,
        decision: Decision,
        is_selected: impl Fn(&LateEntry) -> bool,
    ) -> Result<()> {
        let mut late = self.read_late_entries(node)?;
        late.retain(is_selected);
        late.truncate(MAX_PAGE_LIMIT);
        let entry_ids = Vec::from_iter(late.iter().map(|item| item.entry.entry_id));
        if entry_ids.is_empty() {
            return Ok(());
        }
        let result = self.try_call(node, |app| match decision {
            Decision::Keep => app.keep_late_entries(&entry_ids),
            Decision::Delete => app.delete_late_entries(&entry_ids),
        })?;
        if result.is_some() {
            self.record_decision(node, decision, &late);
        }
        Ok(())
    }

    /// Notes which revocations have reached `node` in each group, and the messages that they precede there.
    pub(super) fn record_revocations(&mut self, node: NodeId) -> Result<()> {
        let index = self.get_index(node);
        let targets = self
            .model
            .device_removals
            .iter()
            .map(|removal| removal.target);
        let revoked =
            BTreeSet::from_iter(targets.filter(|&target| self.model.is_device_revoked(target)));
        for group in Vec::from_iter(self.model.groups.keys().copied()) {
            let Some(view) = self.model.nodes[&node].get_member_view(group) else {
                continue;
            };
            let mut held = &view.revoked_devices & &revoked;
            if held != revoked {
                let (store, group_id) = (
                    self.network.get_store(index),
                    self.model.groups[&group].group_id,
                );
                for body in list_stored_operations(store, group_id, |_| true)? {
                    if let OperationBody::RevokeDevice { proof, .. } = body
                        && let Ok(certificate) = proof.verify()
                        && let Some(record) = certificate.record()
                        && matches!(record.status, DeviceStatus::Revoked(_))
                        && (self.model.list_secure_revokers(record.device_id))
                            .contains(&certificate.root_entry().delegation.primary)
                    {
                        held.insert(record.device_id);
                    }
                }
            }
            let views = &mut self.model.get_node_mut(node).view.groups;
            views
                .entry(group)
                .and_modify(|view| view.revoked_devices = held);
        }
        for (entry_index, entry) in self.model.entries.iter_mut().enumerate() {
            if let Feed::Group(group) = entry.feed
                && revoked.contains(&entry.author.device_id)
                && !self.model.nodes[&node].view.excerpts.contains(&entry_index)
                && self
                    .network
                    .get_committed_sequence(index, &entry.receipt.log_id)
                    < entry.receipt.sequence
            {
                match self.model.nodes[&node].get_member_view(group) {
                    Some(view) if view.revoked_devices.contains(&entry.author.device_id) => {
                        entry.informed_nodes.insert(node)
                    }
                    _ => entry.informed_nodes.remove(&node),
                };
            }
        }
        Ok(())
    }

    /// Checks an entry that `node` starts to show. A revoked device's message needs a decision, unless
    /// it reached some node before the revocation did.
    pub(super) fn check_late_message(&self, node: NodeId, index: EntryIndex) -> Result<()> {
        let entry = &self.model.entries[index];
        let has_uninformed_holder = || {
            self.model.nodes.iter().any(|(other, state)| {
                *other != entry.author.node
                    && !entry.informed_nodes.contains(other)
                    && (self.network).get_committed_sequence(state.index, &entry.receipt.log_id)
                        >= entry.receipt.sequence
            })
        };
        require!(
            self,
            Review,
            !entry.informed_nodes.contains(&node)
                || node == entry.author.node
                || !self.model.is_device_revoked(entry.author.device_id)
                || has_uninformed_holder()
                || self.model.may_be_kept(index),
            "node {node} shows {entry} without a decision, although the revocation of its device reached each holder first"
        );
        Ok(())
    }

    /// Checks that a revoked device has neither added nor removed `user`, whom a settled member lists
    /// if `is_listed`, after its revocation had reached every member.
    pub(super) fn check_late_changes(
        &self,
        group: GroupIndex,
        user: UserIndex,
        is_listed: bool,
    ) -> Result<()> {
        let model = &self.model.groups[&group];
        let is_cause = |change: &&Change| match is_listed {
            true => change.kind == ChangeKind::Invitation && user != model.founder,
            false => {
                change.is_removal()
                    && self
                        .model
                        .is_securely_added(model, user, model.changes.len())
            }
        };
        let causes = Vec::from_iter(model.list_changes(user).filter(is_cause));
        require!(
            self,
            Review,
            causes.is_empty()
                || !(causes.iter()).all(|change| self.model.is_change_void(group, change)),
            "the {:?} of user {user} in group {group} by node {} took effect after its revocation had reached every member",
            causes[0].kind,
            causes[0].actor.node
        );
        Ok(())
    }

    /// Whether an exclusion ended the admission of a message, and an admin has dismissed it or every admin
    /// among `members` lists it. An author that was invited again shows it regardless.
    pub(super) fn awaits_admins_decision(
        &self,
        index: EntryIndex,
        group: GroupIndex,
        members: &[NodeId],
    ) -> bool {
        let (model, entry) = (&self.model, &self.model.entries[index]);
        let (group_model, author) = (&model.groups[&group], entry.author.user);
        let mut admins = (members.iter()).filter(|&&node| model.is_admin(node, group));
        (group_model.list_changes(author)).any(|change| {
            change.kind == ChangeKind::Exclusion && change.admission >= entry.admission
        }) && ((group_model.dismissals).contains_key(&(author, entry.admission))
            || admins.all(|node| {
                model.nodes[node].view.groups[&group]
                    .late_messages
                    .contains(&index)
            }))
    }

    /// Checks that the settled `witnesses` show a message that was kept or that a retired device
    /// holds, and that one which a revoked device or an excluded user holds is shown or listed for a decision.
    pub(super) fn check_review(
        &self,
        index: EntryIndex,
        group: GroupIndex,
        witnesses: &[NodeId],
    ) -> Result<()> {
        let (model, entry) = (&self.model, &self.model.entries[index]);
        let (author, sender) = (entry.author, &model.nodes[&entry.author.node]);
        if entry.is_deleted()
            || model.may_be_on_branch(index)
            || (witnesses.iter()).all(|node| model.nodes[node].view.shown.contains(&index))
        {
            return Ok(());
        }
        let is_in_force =
            |actor: Actor| model.is_decision_durable(actor) && witnesses.contains(&actor.node);
        require!(
            self,
            Review,
            !entry.keeper.is_some_and(is_in_force),
            "{entry} was kept, and not all of {witnesses:?} show it"
        );
        let group_model = &model.groups[&group];
        let dismisser = group_model.dismissals.get(&(author.user, entry.admission));
        if dismisser.is_some_and(|dismisser| is_in_force(*dismisser)) {
            for node in witnesses {
                require!(
                    self,
                    Review,
                    !model.nodes[node].view.groups[&group]
                        .late_messages
                        .contains(&index),
                    "{entry} was dismissed, and node {node} lists it as late"
                );
            }
        }
        if entry.has_lost_copy || !sender.view.shown.contains(&index) {
            return Ok(());
        }
        let is_excluded = model.is_live(author.node)
            && dismisser.is_none()
            && !group_model.has_change(author.user, ChangeKind::Departure)
            && model.is_securely_removed(group, author.user)
            && model.is_securely_added(group_model, author.user, group_model.changes.len());
        for node in witnesses {
            let view = &model.nodes[node].view;
            require!(
                self,
                Review,
                !(is_excluded && model.is_admin(*node, group))
                    || view.groups[&group].late_messages.contains(&index),
                "{entry} is by an excluded user; the admin {node} does not list it as late, and not all of {witnesses:?} show it"
            );
            let state = view.devices.get(&author.device_id);
            if let Some(state) =
                state.filter(|state| view.is_primary && **state >= DeviceState::Retired)
            {
                require!(
                    self,
                    Review,
                    *state == DeviceState::Revoked && view.late_entries.contains(&index),
                    "{entry} is by a device that is {state:?}; node {node} does not list it as late, \
                         and not all of {witnesses:?} show it in group {group}"
                );
            }
        }
        Ok(())
    }
}
