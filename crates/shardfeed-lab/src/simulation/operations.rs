//! Executes the operations of the simulated users and records them in the model.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde_json::json;
use shardfeed_core::Topic;
use shardfeed_core::group::Invitation;
use shardfeed_node::app::feed::{Audience, NewEntry, PublishedEntry};
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::{DeviceState, LateKind};
use shardfeed_node::{App, ErrorKind};

use super::late_data::Decision;
use super::membership::{ChangeKind, GroupModel, find_removed_admission};
use super::model::{EntryIndex, EntryModel};
use super::records::VALUES;
use super::script::{GroupIndex, NodeId, UserIndex};
use super::{Feed, Operation, Simulation};

impl Simulation<'_> {
    pub(super) fn execute_operation(&mut self, node: NodeId, operation: Operation) -> Result<()> {
        if !self.is_running(node) {
            return Ok(());
        }
        self.check_safety(node)?;
        let own_user = self.model.nodes[&node].user;
        match operation {
            Operation::Follow { user, purposes } => self.follow_user(node, user, purposes),
            Operation::Publish {
                feed,
                count,
                length,
            } => self.publish_entries(node, feed, count, length).map(drop),
            Operation::Delete { age } => self.delete_entry(node, age),
            Operation::CreateGroup {
                group,
                members_can_invite,
            } => self.create_group(node, group, members_can_invite),
            Operation::CreateDirectChat { group, user } => {
                self.create_direct_chat(node, group, user)
            }
            Operation::Invite { group, user } => {
                self.change_roster(node, group, ChangeKind::Invitation, user)
            }
            Operation::Appoint { group, user } => {
                self.change_roster(node, group, ChangeKind::Appointment, user)
            }
            Operation::Exclude { user, .. } if user == own_user => Ok(()),
            Operation::Exclude { group, user } => {
                self.change_roster(node, group, ChangeKind::Exclusion, user)
            }
            Operation::Demote { group, user } => {
                self.change_roster(node, group, ChangeKind::Demotion, user)
            }
            Operation::LiftSuspensions { group, user } => {
                self.change_roster(node, group, ChangeKind::Lifting, user)
            }
            Operation::Hide { group, age } => self.hide_message(node, group, age),
            Operation::KeepLateEntries => self.decide_late_entries(node, Decision::Keep, |item| {
                matches!(item.kind, LateKind::Entry | LateKind::Deletion)
            }),
            Operation::DeleteLateEntries => {
                self.decide_late_entries(node, Decision::Delete, |item| {
                    item.kind == LateKind::Entry
                })
            }
            Operation::KeepLateMessages { group } => self.keep_late_messages(node, group),
            Operation::DismissLateMessages { group } => self.dismiss_late_messages(node, group),
            Operation::Leave { group } => {
                self.change_roster(node, group, ChangeKind::Departure, own_user)
            }
            Operation::DeleteChat { group } => self.delete_chat(node, group),
            Operation::SetMuted { group, is_muted } => self.set_muted(node, group, is_muted),
            Operation::CreatePoll { group } => {
                let content = json!({"text": "poll", "poll": {"options": VALUES}});
                (self.publish_contents(node, Feed::Group(group), 1, &content)).map(drop)
            }
            Operation::WriteRecord {
                group,
                kind,
                age,
                value_index,
            } => self.write_record(node, group, (kind, age, value_index)),
            Operation::LeaveAndDelete { group } => {
                self.change_roster(node, group, ChangeKind::Departure, own_user)?;
                self.check_safety(node)?;
                self.delete_chat(node, group)
            }
            Operation::Join { group } => self.join_group(node, group),
            Operation::Revoke { target, wipe_count } => {
                self.remove_device(node, target, wipe_count, DeviceState::Revoked)
            }
            Operation::Retire { target, wipe_count } => {
                self.remove_device(node, target, wipe_count, DeviceState::Retired)
            }
            Operation::ClaimPrimary => self.claim_primary(node),
            Operation::CreateCommunity => self.create_community(node),
            Operation::Enrol => self.enrol_user(node),
            Operation::SetOfficer { user, is_officer } => self.set_officer(node, user, is_officer),
            Operation::PublishWarning => self.publish_warning(node),
        }?;
        self.check_safety(node)
    }

    /// Returns `None` if the node refused the call for a reason that a stale view can explain.
    pub(super) fn try_call<T>(
        &mut self,
        node: NodeId,
        operation: impl FnOnce(&mut App) -> shardfeed_node::Result<T>,
    ) -> Result<Option<T>> {
        match self.network.call(self.get_index(node), operation) {
            Ok(value) => Ok(Some(value)),
            Err(error)
                if self.is_disk_full(node)
                    || matches!(
                        error.kind(),
                        ErrorKind::Conflict | ErrorKind::Forbidden | ErrorKind::NotFound
                    ) =>
            {
                self.log_step(format_args!("node {node} refused: {error}"));
                Ok(None)
            }
            Err(error) => Err(error).with_context(|| format!("node {node} refused a call")),
        }
    }

    pub(super) fn follow_user(
        &mut self,
        node: NodeId,
        user: UserIndex,
        purposes: Vec<String>,
    ) -> Result<()> {
        let follower = self.model.nodes[&node].user;
        let Some(followed) = self.model.users.get(&user).filter(|_| user != follower) else {
            return Ok(());
        };
        let (user_id, follows) = (followed.user_id, &self.model.users[&follower].follows);
        if !self.model.is_live(node) || follows.get(&user).is_some_and(|old| *old != purposes) {
            return Ok(());
        }
        let selection = Some(&purposes[..]).filter(|purposes| !purposes.is_empty());
        if (self.try_call(node, |app| app.follow_user(user_id, selection))?).is_some() {
            let follower = self.model.users.get_mut(&follower).expect("it was added");
            follower.follows.insert(user, purposes);
            self.model.get_node_mut(node).followed_users.insert(user);
        }
        Ok(())
    }

    /// Repeats the user's follows on `node`, because their only copy may be lost or void.
    pub(super) fn repeat_follows(&mut self, node: NodeId) -> Result<()> {
        let follows = self.model.users[&self.model.nodes[&node].user]
            .follows
            .clone();
        (follows.into_iter())
            .try_for_each(|(user, purposes)| self.follow_user(node, user, purposes))
    }

    /// Repeats on `node` the follows that no live device of its user has made. A device that is
    /// revoked, or whose link a rival primary or a restore has voided, passes no follow on.
    pub(super) fn repeat_doubtful_follows(&mut self, node: NodeId) -> Result<()> {
        let follower = self.model.nodes[&node].user;
        for (user, purposes) in self.model.users[&follower].follows.clone() {
            let mut callers = (self.model.nodes.iter()).filter(|(_, state)| {
                state.user == follower && state.followed_users.contains(&user)
            });
            if !callers.any(|(&caller, _)| self.model.is_live(caller)) {
                self.follow_user(node, user, purposes)?;
            }
        }
        Ok(())
    }

    fn create_group(
        &mut self,
        node: NodeId,
        group: GroupIndex,
        members_can_invite: bool,
    ) -> Result<()> {
        if self.model.groups.contains_key(&group) {
            return Ok(());
        }
        let request = NewGroup {
            mirror_ids: None,
            name: format!("group {group}"),
            members_can_invite,
        };
        if let Some(group_id) = self.try_call(node, |app| app.create_group(request))? {
            let model = GroupModel::new(group_id, self.model.nodes[&node].user, None);
            self.model.groups.insert(group, model);
        }
        Ok(())
    }

    fn create_direct_chat(
        &mut self,
        node: NodeId,
        group: GroupIndex,
        user: UserIndex,
    ) -> Result<()> {
        let actor = self.model.get_actor(node);
        let pairs = [(actor.user, Some(user)), (user, Some(actor.user))];
        let Some(partner) = self.model.users.get(&user).filter(|partner| {
            partner.phrase.is_some()
                && user != actor.user
                && (self.model.groups.iter()).all(|(&index, other)| {
                    index != group && !pairs.contains(&(other.founder, other.partner))
                })
        }) else {
            return Ok(());
        };
        let user_id = partner.user_id;
        let result = self.try_call(node, |app| {
            let group_id = app.create_direct_group(user_id, None)?;
            Ok((group_id, app.invite_member(group_id, user_id)?))
        })?;
        if let Some((group_id, code)) = result {
            let mut model = GroupModel::new(group_id, actor.user, Some(user));
            model.invite_codes.insert(user, code);
            self.model.groups.insert(group, model);
            (self.model).add_change(group, actor, ChangeKind::Invitation, user, 0);
        }
        Ok(())
    }

    fn change_roster(
        &mut self,
        node: NodeId,
        group: GroupIndex,
        kind: ChangeKind,
        user: UserIndex,
    ) -> Result<()> {
        let (Some(view), Some(target)) = (
            self.model.nodes[&node].get_member_view(group),
            self.model.users.get(&user),
        ) else {
            return Ok(());
        };
        let is_mirror = target.phrase.is_none();
        let (founder, partner) = (
            self.model.groups[&group].founder,
            self.model.groups[&group].partner,
        );
        let is_applicable = match kind {
            // The users of a direct conversation can only leave, and invite each other again.
            _ if partner.is_some_and(|partner| match kind {
                ChangeKind::Invitation => !is_mirror && ![founder, partner].contains(&user),
                ChangeKind::Exclusion => !is_mirror,
                _ => kind != ChangeKind::Departure,
            }) =>
            {
                false
            }
            ChangeKind::Invitation => !view.roster.contains_key(&user),
            ChangeKind::Appointment => view.roster.contains_key(&user) && !is_mirror,
            ChangeKind::Demotion => view.roster.get(&user) == Some(&true),
            ChangeKind::Exclusion | ChangeKind::Departure => view.roster.contains_key(&user),
            ChangeKind::Lifting => true,
        };
        if !is_applicable {
            return Ok(());
        }
        let (group_id, user_id) = (self.model.groups[&group].group_id, target.user_id);
        self.check_running_nodes()?;
        let result = self.try_call(node, |app| match kind {
            ChangeKind::Invitation if is_mirror => app.add_mirror(group_id, user_id).map(Some),
            ChangeKind::Invitation => app.invite_member(group_id, user_id).map(Some),
            ChangeKind::Appointment => app.appoint_admin(group_id, user_id).map(|_| None),
            ChangeKind::Exclusion => app.exclude_member(group_id, user_id).map(|_| None),
            ChangeKind::Demotion => app.demote_admin(group_id, user_id).map(|_| None),
            ChangeKind::Lifting => app.lift_suspensions(group_id, user_id).map(|_| None),
            ChangeKind::Departure => app.leave_group(group_id).map(|_| None),
        })?;
        if let Some(code) = result {
            let actor = self.model.get_actor(node);
            let admission = match &code {
                Some(code) => (Invitation::parse_code(code)?.verify_invitee())
                    .map(|(invitee, _)| invitee.admission),
                None => find_removed_admission(
                    self.network.get_store(self.get_index(node)),
                    group_id,
                    actor,
                    user_id,
                )?,
            };
            self.model
                .add_change(group, actor, kind, user, admission.unwrap_or(0));
            let group = self.model.groups.get_mut(&group).expect("it exists");
            group.invite_codes.extend(code.map(|code| (user, code)));
        }
        Ok(())
    }

    fn delete_chat(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let state = &self.model.nodes[&node];
        if (state.view.groups.get(&group)).is_none_or(|view| view.state != GroupState::Left) {
            return Ok(());
        }
        let (user, group_id) = (state.user, self.model.groups[&group].group_id);
        if (self.try_call(node, |app| app.delete_chat(group_id))?).is_some() {
            let model = self.model.groups.get_mut(&group).expect("it exists");
            model.chat_deleters.insert(user);
        }
        Ok(())
    }

    fn join_group(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let user = self.model.nodes[&node].user;
        let group = self.model.groups.get(&group);
        if let Some(code) = group.and_then(|group| group.invite_codes.get(&user).cloned()) {
            self.try_call(node, |app| app.join_group_by_code(&code))?;
        }
        Ok(())
    }

    fn claim_primary(&mut self, node: NodeId) -> Result<()> {
        let user = self.model.nodes[&node].user;
        if let Some(phrase) = self.model.users[&user].phrase.clone()
            && self.model.is_live(node)
        {
            self.doubt_pending_links(user);
            if (self.try_call(node, |app| app.claim_primary(&phrase))?).is_some() {
                self.model.record_primary_claim(self.model.get_actor(node));
            }
        }
        Ok(())
    }

    fn delete_entry(&mut self, node: NodeId, age: usize) -> Result<()> {
        let (actor, shown) = (
            self.model.get_actor(node),
            &self.model.nodes[&node].view.shown,
        );
        let own_entries = shown.iter().rev().copied();
        let Some(index) = own_entries
            .filter(|&index| self.model.entries[index].author == actor)
            .nth(age)
        else {
            return Ok(());
        };
        let entry_id = self.model.entries[index].receipt.entry_id;
        if (self.try_call(node, |app| app.delete_entry(entry_id))?).is_some() {
            self.model.record_deletion(index, actor);
        }
        Ok(())
    }

    fn hide_message(&mut self, node: NodeId, group: GroupIndex, age: usize) -> Result<()> {
        let view = self.model.nodes[&node].get_member_view(group);
        let Some(&index) = view.and_then(|view| view.chat.iter().nth_back(age)) else {
            return Ok(());
        };
        if self.model.groups[&group].partner.is_some() {
            return Ok(());
        }
        let group_id = self.model.groups[&group].group_id;
        let entry_id = self.model.entries[index].receipt.entry_id;
        if (self.try_call(node, |app| app.set_message_hidden(group_id, entry_id, true))?).is_some()
        {
            self.model.entries[index].deleter = Some(self.model.get_actor(node));
        }
        Ok(())
    }

    /// Returns the indexes of the entries, of which there are none if the node refused them.
    pub(super) fn publish_entries(
        &mut self,
        node: NodeId,
        feed: Feed,
        count: usize,
        length: usize,
    ) -> Result<std::ops::Range<EntryIndex>> {
        self.publish_contents(node, feed, count, &json!({"text": "x".repeat(length)}))
    }

    /// Like [`Self::publish_entries`]. Each entry is `template` with its own index.
    fn publish_contents(
        &mut self,
        node: NodeId,
        feed: Feed,
        count: usize,
        template: &serde_json::Value,
    ) -> Result<std::ops::Range<EntryIndex>> {
        let (first_index, state) = (self.model.entries.len(), &self.model.nodes[&node]);
        let author = self.model.get_actor(node);
        let (mut hidden_from_users, mut void_message) = (BTreeSet::new(), None);
        let (mut known_changes, mut informed_nodes) = (BTreeSet::new(), BTreeSet::new());
        let audience = match &feed {
            Feed::Public(purpose) => Audience::Public(purpose.clone()),
            &Feed::Group(group) => {
                let Some(view) = state.get_member_view(group).filter(|_| !state.is_relay) else {
                    return Ok(first_index..first_index);
                };
                known_changes = self.model.groups[&group].list_held_changes(node);
                informed_nodes = self.model.list_informed_nodes(group, author.device_id);
                hidden_from_users.clone_from(&view.former_members);
                void_message = self.model.describe_void_message(group, author.user);
                Audience::Group(self.model.groups[&group].group_id)
            }
        };
        let shown = state.view.shown.iter().copied();
        let mut causal_past: Vec<_> = shown
            .filter(|&index| self.model.entries[index].feed == feed)
            .collect();
        let hidden_from_devices = state.view.list_removed_devices();
        let is_trusted = !(state.is_doubtful
            || state.is_impaired
            || self.model.may_be_revoked(author.device_id));
        let contents: Vec<_> = (first_index..first_index + count)
            .map(|index| {
                let mut content = template.clone();
                content["index"] = index.into();
                content
            })
            .collect();
        let entries: Vec<_> = (contents.iter())
            .map(|content| NewEntry::new(audience.clone(), content))
            .collect();
        let receipts = self.try_call(node, |app| app.publish_entries(&entries))?;
        for (receipt, content) in receipts.into_iter().flatten().zip(contents) {
            let index = self.model.entries.len();
            let parent = self.find_parent(node, &receipt)?;
            let admission = self.read_admission(node, &feed, &receipt)?;
            self.model.entry_indexes.insert(receipt.entry_id, index);
            self.model.entries.push(EntryModel {
                receipt,
                author,
                feed: feed.clone(),
                admission,
                content,
                parent,
                causal_past: causal_past.clone(),
                deleter: None,
                readers_at_deletion: BTreeSet::new(),
                is_deletion_within_cutoff: false,
                keeper: None,
                known_changes: known_changes.clone(),
                hidden_from_users: hidden_from_users.clone(),
                hidden_from_devices: hidden_from_devices.clone(),
                void_message: void_message.clone(),
                leavers: Vec::new(),
                is_within_cutoff: is_trusted,
                informed_nodes: informed_nodes.clone(),
                stored_on: BTreeSet::new(),
                is_marked_stored: false,
                may_have_false_receipt: false,
                has_lost_copy: false,
            });
            self.model.get_node_mut(node).view.shown.insert(index);
            causal_past.push(index);
        }
        self.record_receipt_faults();
        Ok(first_index..self.model.entries.len())
    }

    /// Returns the admission of the message log of `entry`, which `node` has just written, or 0 for a post.
    fn read_admission(&mut self, node: NodeId, feed: &Feed, entry: &PublishedEntry) -> Result<u32> {
        let Feed::Group(group) = feed else {
            return Ok(0);
        };
        let topic = Topic::Group(self.model.groups[group].group_id);
        let store = self.network.get_store(self.get_index(node));
        let log = store.get_log(&topic, &entry.log_id)?;
        Ok(store
            .describe_leaf(&log.context("the author lacks the log")?)?
            .instance)
    }

    /// Returns the newest entry of the same log that the author `node` stores. After a rollback
    /// that is not the newest that it wrote.
    fn find_parent(&mut self, node: NodeId, child: &PublishedEntry) -> Result<Option<EntryIndex>> {
        for index in (0..self.model.entries.len()).rev() {
            if self.model.entries[index].receipt.log_id == child.log_id
                && (!self.model.may_be_on_branch(index) || self.is_entry_stored(node, index)?)
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }
}
