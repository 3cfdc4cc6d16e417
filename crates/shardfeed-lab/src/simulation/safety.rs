//! The checks that hold at every moment. They also record what each node shows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardfeed_core::replica::Replica;
use shardfeed_core::{LogId, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::{EntryQuery, MAX_PAGE_LIMIT, TimelineEntry, TimelineQuery};
use shardfeed_node::app::groups::{GroupState, MemberRole, RemovalKind};

use super::faults::FLOOD_PURPOSE;
use super::membership::{ChangeKind, holds_removal};
use super::model::{EntryIndex, EntryModel, GroupView};
use super::script::{GroupIndex, NodeId};
use super::{Feed, Simulation, require};
use crate::node_view::read_pages;

impl Simulation<'_> {
    pub(super) fn check_running_nodes(&mut self) -> Result<()> {
        let mut nodes = self.list_running_nodes();
        nodes.retain(|node| !self.model.nodes[node].is_impaired);
        nodes
            .into_iter()
            .try_for_each(|node| self.check_safety(node))
    }

    /// Checks the nodes that have emitted an event since the last call.
    pub(super) fn check_changed_nodes(&mut self) -> Result<()> {
        for node in self.list_running_nodes() {
            let has_changed = !self.network.take_events(self.get_index(node)).is_empty();
            if has_changed && !self.model.nodes[&node].is_impaired {
                self.check_safety(node)?;
            }
        }
        Ok(())
    }

    pub(super) fn check_safety(&mut self, node: NodeId) -> Result<()> {
        // The node handles its pending input first, so that all checks observe one state.
        self.network.call(self.get_index(node), |_| Ok(()))?;
        self.record_repeated_recoveries()?;
        self.check_devices(node)?;
        self.check_rosters(node)?;
        let store = self.network.get_store(self.model.nodes[&node].index);
        self.model.add_holder(node, store)?;
        self.check_forks(node)?;
        self.check_entries(node)?;
        self.record_erased_messages(node)?;
        self.record_revocations(node)?;
        self.check_purges(node)?;
        self.check_timelines(node)?;
        self.record_stored_entries(node)?;
        self.check_outsider_store(node)
    }

    fn check_rosters(&mut self, node: NodeId) -> Result<()> {
        let index = self.get_index(node);
        let listed = self.network.run_query(index, |app| app.list_groups())?;
        let mut views = std::mem::take(&mut self.model.get_node_mut(node).view.groups);
        for (&group, model) in &self.model.groups {
            let Some(listed) = listed.iter().find(|view| view.group_id == model.group_id) else {
                views.remove(&group);
                continue;
            };
            let view = views.entry(group).or_insert_with(|| GroupView {
                state: listed.state,
                roster: BTreeMap::new(),
                refused_users: Vec::new(),
                former_members: BTreeSet::new(),
                stored_removals: BTreeSet::new(),
                revoked_devices: BTreeSet::new(),
                late_messages: BTreeSet::new(),
                chat: Vec::new(),
            });
            view.state = listed.state;
            view.refused_users = (listed.refused_members.iter())
                .filter(|member| member.reason == RemovalKind::UserRemoved)
                .filter_map(|member| self.model.find_user(member.user_id))
                .collect();
            let previous_roster = std::mem::take(&mut view.roster);
            if listed.state != GroupState::Member {
                continue;
            }
            let members =
                (self.network).run_query(index, |app| app.list_members(model.group_id))?;
            for (position, change) in model.changes.iter().enumerate() {
                if change.is_removal()
                    && view.former_members.contains(&change.target)
                    && !view.stored_removals.contains(&position)
                    && holds_removal(
                        self.network.get_store(index),
                        model.group_id,
                        change.actor,
                        self.model.users[&change.target].user_id,
                    )?
                {
                    view.stored_removals.insert(position);
                }
            }
            for member in members {
                // A wiped relay has another user.
                let Some(user) = self.model.find_user(member.user_id) else {
                    continue;
                };
                view.roster.insert(user, member.role == MemberRole::Admin);
                let is_returned = view.former_members.remove(&user)
                    && self.model.is_securely_removed(group, user);
                // A void departure or invitation takes a user off the roster of a node that has no other removal yet.
                let is_known = !(model.has_void_departure(user) || model.has_void_invitation(user))
                    || view.stored_removals.iter().any(|&position| {
                        let removal = &model.changes[position];
                        removal.target == user
                            && !(removal.kind == ChangeKind::Departure && removal.is_past_cutoff)
                    });
                let holds_exclusion = (self.model.list_final_exclusions(group, user).iter())
                    .any(|&index| model.changes[index].holders.contains(&node));
                require!(
                    self,
                    Removal,
                    !(is_returned && is_known || holds_exclusion),
                    "node {node} lists the removed user {user} in group {group} again"
                );
            }
            let previous_members = previous_roster.into_keys();
            (view.former_members)
                .extend(previous_members.filter(|user| !view.roster.contains_key(user)));
        }
        self.model.get_node_mut(node).view.groups = views;
        if self.model.nodes[&node].is_relay {
            for group in Vec::from_iter(self.model.groups.keys().copied()) {
                self.check_mirror_return(node, group)?;
            }
        }
        Ok(())
    }

    /// Checks that a mirror which has deleted `group` joins it again only after its own removal.
    fn check_mirror_return(&mut self, node: NodeId, group: GroupIndex) -> Result<()> {
        let (state, model) = (&self.model.nodes[&node], &self.model.groups[&group]);
        let Some(view) = state.view.groups.get(&group) else {
            let view = &mut self.model.get_node_mut(node).view;
            if view.mirrored_groups.remove(&group) == Some(true) {
                view.deleted_groups.insert(group);
            }
            return Ok(());
        };
        let has_ended = match view.state {
            GroupState::Member => {
                let is_empty =
                    (view.roster.keys()).all(|user| self.model.users[user].phrase.is_none());
                if !is_empty && state.view.deleted_groups.contains(&group) {
                    let store = self.network.get_store(self.get_index(node));
                    let user_id = self.model.users[&state.user].user_id;
                    let mut has_removal = false;
                    for removal in model.list_removals(state.user) {
                        has_removal |=
                            holds_removal(store, model.group_id, removal.actor, user_id)?;
                    }
                    require!(
                        self,
                        Removal,
                        has_removal,
                        "mirror {node} joined the deleted group {group} on a roster from before the deletion"
                    );
                }
                is_empty
            }
            GroupState::Excluded if state.view.mirrored_groups.contains_key(&group) => {
                self.model.is_securely_removed(group, state.user)
                    && self
                        .model
                        .is_securely_added(model, state.user, model.changes.len())
            }
            _ => return Ok(()),
        };
        let view = &mut self.model.get_node_mut(node).view;
        view.mirrored_groups.insert(group, has_ended);
        Ok(())
    }

    /// Returns each listed entry and whether it is an excerpt, after checking that it is intact.
    fn read_entries(
        &mut self,
        node: NodeId,
        include_excerpts: bool,
    ) -> Result<BTreeMap<EntryIndex, bool>> {
        let query = EntryQuery {
            include_excerpts,
            ..EntryQuery::default()
        };
        let mut entries = Vec::new();
        self.network.run_query(self.get_index(node), |app| {
            read_pages(MAX_PAGE_LIMIT, |page| {
                let list = app.list_entries(&query, page)?;
                entries.extend(list.entries);
                Ok(list.next)
            })
        })?;
        entries.retain(|entry| entry.purpose.as_deref() != Some(FLOOD_PURPOSE));
        entries.retain(|entry| !self.model.is_community_entry(entry));
        let mut listed = BTreeMap::new();
        for entry in entries {
            let index = self.model.entry_indexes.get(&entry.entry_id).copied();
            let is_intact = index.is_some_and(|index| {
                let expected = &self.model.entries[index];
                entry.author == self.model.users[&expected.author.user].user_id
                    && entry.log_id == expected.receipt.log_id
                    && entry.sequence == expected.receipt.sequence
                    && entry.parse_content() == expected.content
                    && listed.insert(index, entry.is_excerpt).is_none()
            });
            require!(
                self,
                Integrity,
                is_intact,
                "node {node} shows {entry:?} twice, altered or without its acknowledgement"
            );
        }
        Ok(listed)
    }

    fn check_entries(&mut self, node: NodeId) -> Result<()> {
        let mut listed = self.read_entries(node, true)?;
        for &index in listed.keys() {
            if !self.model.nodes[&node].view.shown.contains(&index) {
                self.check_audience(node, &self.model.entries[index])?;
                self.check_late_message(node, index)?;
                self.model.record_reader(node, index);
            }
        }
        let excerpts = listed.iter().filter(|(_, is_excerpt)| **is_excerpt);
        self.model.get_node_mut(node).view.excerpts = excerpts.map(|(&index, _)| index).collect();
        if !self.model.nodes[&node].view.excerpts.is_empty() {
            listed = self.read_entries(node, false)?;
        }
        let shown: BTreeSet<_> = listed.into_keys().collect();
        let mut logs = BTreeMap::<LogId, Vec<_>>::new();
        for &index in &shown {
            let log_id = self.model.entries[index].receipt.log_id;
            logs.entry(log_id).or_default().push(index);
        }
        for log in logs.into_values() {
            self.check_chain(node, log)?;
        }
        let previous = std::mem::take(&mut self.model.get_node_mut(node).view.shown);
        for &index in previous.difference(&shown) {
            self.check_withdrawal(node, index)?;
            self.model
                .get_node_mut(node)
                .view
                .unshown_messages
                .insert(index);
        }
        self.model.get_node_mut(node).view.shown = shown;
        Ok(())
    }

    fn record_erased_messages(&mut self, node: NodeId) -> Result<()> {
        let (store, mut erased) = (
            self.network.get_store(self.get_index(node)),
            BTreeSet::new(),
        );
        for (index, entry) in self.model.entries.iter().enumerate() {
            if let (Feed::Group(group), true) = (&entry.feed, entry.is_deleted())
                && let topic = Topic::Group(self.model.groups[group].group_id)
                && let Some(log) = store.get_log(&topic, &entry.receipt.log_id)?
                && (store.list_entries_at(&log, entry.receipt.sequence)?.iter())
                    .any(|stored| stored.is_erased)
            {
                erased.insert(index);
            }
        }
        self.model.get_node_mut(node).view.erased_messages = erased;
        Ok(())
    }

    /// Checks that `node` may show `entry`.
    pub(super) fn check_audience(&self, node: NodeId, entry: &EntryModel) -> Result<()> {
        let viewer = self.model.get_actor(node);
        let group = match &entry.feed {
            &Feed::Group(group) => group,
            Feed::Public(purpose) => {
                require!(
                    self,
                    Integrity,
                    self.model.is_following(node, entry.author.user, purpose),
                    "node {node} shows {entry} without subscribing to it"
                );
                return Ok(());
            }
        };
        let is_barred = self.model.nodes[&node].is_relay
            || (entry.hidden_from_users.contains(&viewer.user)
                && self.model.is_securely_removed(group, viewer.user))
            || (self.model.list_final_exclusions(group, viewer.user).iter())
                .any(|index| entry.known_changes.contains(index))
            || (entry.hidden_from_devices.contains(&viewer.device_id)
                && self.model.is_device_removed(viewer.device_id));
        require!(
            self,
            Secrecy,
            !is_barred,
            "node {node} shows {entry}, whose author knew that it was removed or is a mirror"
        );
        Ok(())
    }

    fn check_timelines(&mut self, node: NodeId) -> Result<()> {
        let user_id = self.model.users[&self.model.nodes[&node].user].user_id;
        let own_posts = TimelineQuery {
            author: Some(user_id),
            ..TimelineQuery::default()
        };
        self.model.get_node_mut(node).view.marked_stored.clear();
        self.read_timeline(node, &own_posts)?;
        let groups = self.model.nodes[&node].view.groups.keys().copied();
        for group in groups.collect::<Vec<_>>() {
            let query = TimelineQuery {
                group_id: Some(self.model.groups[&group].group_id),
                ..TimelineQuery::default()
            };
            let chat = self.read_timeline(node, &query)?;
            if chat != self.model.nodes[&node].view.groups[&group].chat {
                self.check_order(node, group, &chat)?;
                let views = &mut self.model.get_node_mut(node).view.groups;
                views.entry(group).and_modify(|view| view.chat = chat);
            }
        }
        Ok(())
    }

    /// Returns a timeline, oldest first, and checks its `stored_elsewhere` marks.
    pub(super) fn read_timeline(
        &mut self,
        node: NodeId,
        query: &TimelineQuery,
    ) -> Result<Vec<EntryIndex>> {
        let items =
            (self.network).run_query(self.get_index(node), |app| list_timeline(app, query))?;
        let mut indexes = Vec::new();
        for item in items.iter().rev() {
            let index = self.model.entry_indexes[&item.entry.entry_id];
            indexes.push(index);
            let entry = &self.model.entries[index];
            if item.stored_elsewhere && entry.author == self.model.get_actor(node) {
                if !entry.is_marked_stored {
                    self.check_new_mark(index)?;
                }
                let view = &mut self.model.get_node_mut(node).view;
                view.marked_stored.insert(index);
            }
        }
        Ok(indexes)
    }

    /// Checks that `chat` is causal, and agrees with every order that a node has shown.
    fn check_order(&self, node: NodeId, group: GroupIndex, chat: &[EntryIndex]) -> Result<()> {
        let entries = &self.model.entries;
        let positions: BTreeMap<EntryIndex, usize> = chat.iter().copied().zip(0..).collect();
        for (position, entry) in chat.iter().map(|&index| &entries[index]).enumerate() {
            for &index in &entry.causal_past {
                require!(
                    self,
                    Order,
                    positions
                        .get(&index)
                        .is_none_or(|&earlier| earlier < position),
                    "node {node} shows {entry} above {}, which its author had seen",
                    entries[index]
                );
            }
        }
        for (other, state) in &self.model.nodes {
            let other_chat = state.view.groups.get(&group).map(|view| &view.chat);
            let common = other_chat
                .into_iter()
                .flatten()
                .filter_map(|index| positions.get(index));
            require!(
                self,
                Order,
                common.is_sorted(),
                "node {node} shows group {group} in another order than node {other} did"
            );
        }
        Ok(())
    }

    fn check_outsider_store(&mut self, node: NodeId) -> Result<()> {
        let user = self.model.nodes[&node].user;
        let store = self.network.get_store(self.model.nodes[&node].index);
        for (index, group) in &self.model.groups {
            require!(
                self,
                Secrecy,
                user == group.founder
                    || group.has_change(user, ChangeKind::Invitation)
                    || (store.list_heads(&Topic::Group(group.group_id).into())?).is_empty(),
                "node {node} stores logs of group {index} without an invitation"
            );
        }
        Ok(())
    }
}

fn list_timeline(
    app: &mut App,
    query: &TimelineQuery,
) -> shardfeed_node::Result<Vec<TimelineEntry>> {
    let mut entries = Vec::new();
    read_pages(MAX_PAGE_LIMIT, |page| {
        let timeline = app.list_timeline(query, page)?;
        entries.extend(timeline.entries);
        Ok(timeline.next)
    })?;
    Ok(entries)
}
