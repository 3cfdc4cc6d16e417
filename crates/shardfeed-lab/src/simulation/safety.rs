//! The checks that hold at every moment. They also record what each node shows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardfeed_core::replica::Replica;
use shardfeed_core::{LogId, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::{
    EntryQuery, MAX_PAGE_LIMIT, PageRequest, TimelineEntry, TimelineQuery,
};
use shardfeed_node::app::groups::{GroupState, MemberRole};
use shardfeed_node::app::identity::DeviceState;

use super::faults::FLOOD_PURPOSE;
use super::membership::ChangeKind;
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
        self.check_devices(node)?;
        self.check_rosters(node)?;
        self.model.add_holder(node);
        self.check_entries(node)?;
        self.check_timelines(node)?;
        self.record_stored_entries(node)?;
        self.check_outsider_store(node)
    }

    fn check_devices(&mut self, node: NodeId) -> Result<()> {
        let (is_linked, devices) = (self.network).call(self.get_index(node), |app| {
            Ok((app.is_device_linked(), app.list_devices()?))
        })?;
        let revoked: BTreeSet<_> = (devices.iter())
            .filter(|device| device.state == DeviceState::Revoked)
            .map(|device| device.device_id)
            .collect();
        for &device_id in &revoked {
            require!(
                self,
                Devices,
                self.model.is_device_named(device_id),
                "node {node} lists {device_id:?} as revoked, which no revocation named"
            );
        }
        for device in devices
            .iter()
            .filter(|device| device.state == DeviceState::Live)
        {
            let (view, device_id) = (&self.model.nodes[&node].view, device.device_id);
            require!(
                self,
                Removal,
                !(view.revoked_devices.contains(&device_id)
                    && self.model.is_device_revoked(device_id)),
                "node {node} lists the revoked {device_id:?} as live again"
            );
        }
        let view = &mut self.model.get_node_mut(node).view;
        view.is_linked = is_linked;
        view.is_primary = devices
            .iter()
            .any(|device| device.is_local && device.is_primary);
        view.listed_devices = devices.iter().map(|device| device.device_id).collect();
        view.revoked_devices = revoked;
        Ok(())
    }

    fn check_rosters(&mut self, node: NodeId) -> Result<()> {
        let index = self.get_index(node);
        let listed = self.network.call(index, |app| app.list_groups())?;
        let mut views = std::mem::take(&mut self.model.get_node_mut(node).view.groups);
        for (&group, model) in &self.model.groups {
            let Some(listed) = listed.iter().find(|view| view.group_id == model.group_id) else {
                views.remove(&group);
                continue;
            };
            let view = views.entry(group).or_insert_with(|| GroupView {
                state: listed.state,
                roster: BTreeMap::new(),
                former_members: BTreeSet::new(),
                chat: Vec::new(),
            });
            view.state = listed.state;
            let previous_roster = std::mem::take(&mut view.roster);
            if listed.state != GroupState::Member {
                continue;
            }
            for member in (self.network).call(index, |app| app.list_members(model.group_id))? {
                // A wiped relay has another user.
                let Some(user) = self.model.find_user(member.user_id) else {
                    continue;
                };
                view.roster.insert(user, member.role == MemberRole::Admin);
                require!(
                    self,
                    Removal,
                    !(view.former_members.remove(&user)
                        && self.model.is_securely_removed(group, user)),
                    "node {node} lists the removed user {user} in group {group} again"
                );
            }
            let previous_members = previous_roster.into_keys();
            (view.former_members)
                .extend(previous_members.filter(|user| !view.roster.contains_key(user)));
        }
        self.model.get_node_mut(node).view.groups = views;
        Ok(())
    }

    fn check_entries(&mut self, node: NodeId) -> Result<()> {
        let mut entries = Vec::new();
        let forks = self.network.call(self.get_index(node), |app| {
            read_pages(MAX_PAGE_LIMIT, |page| {
                let list = app.list_entries(&EntryQuery::default(), page)?;
                entries.extend(list.entries);
                Ok(list.next)
            })?;
            app.list_forks(&PageRequest::default())
        })?;
        for fork in forks.forks {
            let author = self.model.find_user(fork.author);
            require!(
                self,
                Integrity,
                author.is_some_and(|author| self.model.users[&author].may_fork),
                "node {node} reports {fork:?} of an author that did not fork"
            );
        }
        entries.retain(|entry| entry.purpose.as_deref() != Some(FLOOD_PURPOSE));
        let (mut shown, mut logs) = (BTreeSet::new(), BTreeMap::<LogId, Vec<_>>::new());
        for entry in entries {
            let index = self.model.entry_indexes.get(&entry.entry_id).copied();
            let is_intact = index.is_some_and(|index| {
                let expected = &self.model.entries[index];
                entry.author == self.model.users[&expected.author.user].user_id
                    && entry.log_id == expected.receipt.log_id
                    && entry.sequence == expected.receipt.sequence
                    && entry.parse_content() == expected.content
                    && shown.insert(index)
            });
            require!(
                self,
                Integrity,
                is_intact,
                "node {node} shows {entry:?} twice, altered or without its acknowledgement"
            );
            logs.entry(entry.log_id).or_default().extend(index);
        }
        for log in logs.into_values() {
            self.check_chain(node, log)?;
        }
        let previous = &self.model.nodes[&node].view.shown;
        for &index in shown.difference(previous) {
            self.check_audience(node, &self.model.entries[index])?;
        }
        for &index in previous.difference(&shown) {
            let entry = &self.model.entries[index];
            let has_left = matches!(entry.feed, Feed::Group(group) if self.model.groups[&group]
                .has_change(self.model.nodes[&node].user, ChangeKind::Departure));
            let is_evictable =
                self.has_budget(node) && entry.author.user != self.model.nodes[&node].user;
            require!(
                self,
                Withdrawal,
                is_evictable
                    || entry.is_deleted()
                    || has_left
                    || self.model.users[&entry.author.user].may_fork,
                "node {node} no longer shows {entry}"
            );
        }
        self.model.get_node_mut(node).view.shown = shown;
        Ok(())
    }

    /// Checks that each shown entry of one log is the successor that its author wrote.
    fn check_chain(&self, node: NodeId, mut log: Vec<EntryIndex>) -> Result<()> {
        let entries = &self.model.entries;
        log.sort_by_key(|&index| entries[index].receipt.sequence);
        for pair in log.windows(2) {
            let (earlier, later) = (&entries[pair[0]], &entries[pair[1]]);
            let ancestors = later.causal_past.iter().copied().filter(|&index| {
                entries[index].receipt.log_id == later.receipt.log_id
                    && (index == pair[0] || !entries[index].is_deleted())
            });
            let parent = ancestors.max_by_key(|&index| entries[index].receipt.sequence);
            require!(
                self,
                Integrity,
                parent == Some(pair[0]) || (earlier.is_deleted() && parent < Some(pair[0])),
                "node {node} shows {later} directly after {earlier}, which is not its predecessor"
            );
        }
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
            || (entry.hidden_from_devices.contains(&viewer.device_id)
                && self.model.is_device_revoked(viewer.device_id));
        require!(
            self,
            Secrecy,
            !is_barred,
            "node {node} shows {entry}, whose author knew that it was removed or is a mirror"
        );
        require!(
            self,
            Removal,
            !(entry.is_void
                && self.model.is_steady(group, node)
                && self.model.groups[&group].has_change(entry.author.user, ChangeKind::Exclusion)
                && self.model.is_securely_removed(group, entry.author.user)),
            "node {node} shows {entry}, which was written after all members knew of its exclusion"
        );
        Ok(())
    }

    fn check_timelines(&mut self, node: NodeId) -> Result<()> {
        let user_id = self.model.users[&self.model.nodes[&node].user].user_id;
        let own_posts = TimelineQuery {
            author: Some(user_id),
            ..TimelineQuery::default()
        };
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
        let items = (self.network).call(self.get_index(node), |app| list_timeline(app, query))?;
        let mut indexes = Vec::new();
        for item in items.iter().rev() {
            let index = self.model.entry_indexes[&item.entry.entry_id];
            indexes.push(index);
            let entry = &self.model.entries[index];
            if !item.stored_elsewhere
                || entry.is_marked_stored
                || entry.author != self.model.get_actor(node)
            {
                continue;
            }
            for other in self.list_nodes_with_engine() {
                self.record_stored_entries(other)?;
            }
            let entry = &self.model.entries[index];
            require!(
                self,
                StoredElsewhere,
                !entry.stored_on.is_empty()
                    || self.model.has_liar
                    || self.model.nodes[&node].has_misbehaved
                    || self.model.users[&entry.author.user].may_fork,
                "node {node} marks {entry} as stored elsewhere, and no other node has stored it"
            );
            self.model.entries[index].is_marked_stored = true;
        }
        Ok(indexes)
    }

    /// Notes the entries of other nodes, not yet marked as stored, that `node` stores.
    fn record_stored_entries(&mut self, node: NodeId) -> Result<()> {
        let has_budget = self.has_budget(node);
        let store = self.network.get_store(self.model.nodes[&node].index);
        for entry in &mut self.model.entries {
            if entry.is_marked_stored
                || entry.author.node == node
                || entry.stored_on.contains(&node)
            {
                continue;
            }
            let topic = match entry.feed {
                Feed::Public(_) => Topic::User(self.model.users[&entry.author.user].user_id),
                Feed::Group(group) => Topic::Group(self.model.groups[&group].group_id),
            };
            let hash =
                store.get_head_hash(&topic, &entry.receipt.log_id, entry.receipt.sequence)?;
            // A node with a budget may evict an entry between two checks.
            let is_evicted = has_budget
                && (store.get_log(&topic, &entry.receipt.log_id)?)
                    .is_some_and(|log| log.head.sequence >= entry.receipt.sequence);
            if hash.is_some() || is_evicted {
                entry.stored_on.insert(node);
            }
        }
        Ok(())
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
