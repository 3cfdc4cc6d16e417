//! The checks that hold once all faults have been healed for [`DELIVERY_BOUND`].

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use shardfeed_core::Topic;
use shardfeed_node::app::feed::TimelineQuery;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::LateKind;

use super::late_data::Decision;
use super::membership::ChangeKind;
use super::model::EntryIndex;
use super::script::{GroupIndex, NodeId};
use super::{DELIVERY_BOUND, Feed, Simulation, require};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Simulation<'_> {
    /// Heals all faults and returns the time until the nodes agree.
    pub(super) fn converge_nodes(&mut self) -> Result<Duration> {
        self.heal_faults(Duration::MAX)?;
        self.accept_reinstalled_relays();
        self.connect_components();
        for node in self.list_running_nodes() {
            self.repeat_doubtful_follows(node)?;
        }
        self.wait_for_convergence()
    }

    /// Checks that the settled network still delivers, to nobody who was removed, that the late messages
    /// can be kept, and that a new post is the newest whatever the clocks said before.
    pub(super) fn probe_final_state(&mut self) -> Result<()> {
        for node in self.list_running_nodes() {
            self.set_clock(node, 0);
        }
        self.network
            .run_for(DELIVERY_BOUND.max(self.model.uncorrected_clock_lead));
        self.wait_for_convergence()?;
        let nodes = self.list_live_nodes();
        for &node in &nodes {
            self.decide_late_entries(node, Decision::Keep, |item| {
                item.kind == LateKind::Entry && item.entry.group_id.is_some()
            })?;
            for group in Vec::from_iter(self.model.groups.keys().copied()) {
                self.keep_late_messages(node, group)?;
            }
        }
        let removals = self.model.device_removals.iter();
        let removed: BTreeSet<_> = removals.map(|removal| removal.target).collect();
        for group in self.model.groups.keys().copied().collect::<Vec<_>>() {
            let users: BTreeSet<_> = self.model.users.keys().copied().collect();
            for &node in &nodes {
                for index in self.publish_entries(node, Feed::Group(group), 1, 0)? {
                    let entry = &mut self.model.entries[index];
                    entry.hidden_from_users = &users - &BTreeSet::from([entry.author.user]);
                    entry.hidden_from_devices.clone_from(&removed);
                }
            }
        }
        let Some(&author) = nodes.iter().find(|node| !self.model.nodes[node].is_relay) else {
            return Ok(());
        };
        let posts = self.publish_entries(author, Feed::Public("posts".into()), 1, 0)?;
        self.wait_for_convergence()?;
        for node in nodes {
            let timeline = self.read_timeline(node, &TimelineQuery::default())?;
            let Some((newest, older)) = timeline.split_last() else {
                continue;
            };
            require!(
                self,
                Order,
                !older.iter().any(|index| posts.contains(index)),
                "node {node} shows {} above a post that is a minute newer",
                self.model.entries[*newest]
            );
        }
        Ok(())
    }

    pub(super) fn list_live_nodes(&self) -> Vec<NodeId> {
        let nodes = self.model.nodes.keys().copied();
        nodes.filter(|&node| self.model.is_live(node)).collect()
    }

    fn wait_for_convergence(&mut self) -> Result<Duration> {
        let start = self.network.get_elapsed_time();
        self.log_step(format_args!("wait for convergence"));
        loop {
            let interval = CHECK_INTERVAL.max((self.network.get_elapsed_time() - start) / 8);
            let remaining = (start + DELIVERY_BOUND) - self.network.get_elapsed_time();
            self.network.run_for(interval.min(remaining));
            self.make_decisions()?;
            let elapsed = self.network.get_elapsed_time() - start;
            if elapsed < DELIVERY_BOUND
                && let Err(error) = self.check_convergence()
            {
                self.log_step(format_args!("not converged: {error}"));
                continue;
            }
            self.check_running_nodes()?;
            match self.check_convergence() {
                Err(_) if elapsed < DELIVERY_BOUND => {}
                Err(error) => return self.log_stores().and(Err(error)),
                Ok(()) => return Ok(elapsed),
            }
        }
    }

    /// Logs what each node holds, to explain a failure.
    fn log_stores(&mut self) -> Result<()> {
        for (node, state) in &self.model.nodes {
            for device in self.network.call(state.index, |app| app.list_devices())? {
                tracing::debug!(node, ?device, "listed device");
            }
        }
        let users = (self.model.users.values()).map(|user| Topic::User(user.user_id));
        let groups = (self.model.groups.values()).map(|group| Topic::Group(group.group_id));
        for topic in users.chain(groups) {
            for (node, state) in &self.model.nodes {
                for log in self
                    .network
                    .get_store(state.index)
                    .list_topic_logs(&topic)?
                {
                    tracing::debug!(node, ?topic, kind = ?log.kind, head = ?log.head, visible_limit = log.visible_limit, fork_sequence = log.fork_sequence, "stored log");
                }
            }
        }
        Ok(())
    }

    fn check_convergence(&mut self) -> Result<()> {
        let nodes = self.list_live_nodes();
        for &node in &nodes {
            require!(
                self,
                Devices,
                self.model.nodes[&node].view.is_linked || self.model.edges.is_empty(),
                "node {node} is not linked"
            );
        }
        self.check_retirements(&nodes)?;
        let mut members = std::collections::BTreeMap::new();
        for &group in self.model.groups.keys() {
            members.insert(group, self.check_roster(group, &nodes)?);
        }
        self.check_fork_delivery(&nodes, &members)?;
        self.check_chat_settings(&nodes)?;
        self.check_community(&nodes)?;
        for (index, entry) in self.model.entries.iter().enumerate() {
            let is_kept =
                (entry.keeper).is_some_and(|keeper| self.model.is_decision_durable(keeper));
            match &entry.feed {
                // It may reach its first honest node at any time.
                _ if self.model.nodes[&entry.author.node].is_impaired => {}
                Feed::Public(purpose) if entry.is_within_cutoff || is_kept => {
                    let mut subscribers = nodes.clone();
                    subscribers
                        .retain(|&node| self.model.is_following(node, entry.author.user, purpose));
                    self.check_delivery(index, &subscribers, &subscribers)?;
                }
                Feed::Public(_) => {}
                Feed::Group(group) => self.check_message(index, *group, &members[group])?,
            }
        }
        for (&group, members) in &members {
            self.check_records(group, members)?;
        }
        (nodes.into_iter()).try_for_each(|node| self.check_current_marks(node))
    }

    /// Checks the rosters of the live `nodes`, and returns the devices that are members. It compares
    /// them with a steady member, or else with any member.
    fn check_roster(&self, group: GroupIndex, nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let get_view = |node: &NodeId| self.model.nodes[node].get_member_view(group);
        let Some((anchor, expected)) = (nodes.iter())
            .filter(|node| !self.model.nodes[node].is_relay)
            .filter_map(|node| Some((node, &get_view(node)?.roster)))
            .min_by_key(|(node, _)| {
                let user = self.model.nodes[node].user;
                (
                    !self.model.is_steady(group, **node),
                    self.model.groups[&group].has_change(user, ChangeKind::Exclusion),
                )
            })
        else {
            return Ok(Vec::new());
        };
        for &user in self.model.users.keys() {
            let is_listed = expected.contains_key(&user);
            self.check_late_changes(group, user, is_listed)?;
            require!(
                self,
                Roster,
                is_listed || !self.model.is_securely_member(group, user),
                "node {anchor} lacks user {user} in group {group}, whom nobody removed"
            );
            require!(
                self,
                Removal,
                !is_listed
                    || !self.model.is_securely_removed(group, user)
                        && self.model.list_final_exclusions(group, user).is_empty(),
                "node {anchor} lists the removed user {user} in group {group}"
            );
        }
        let get_state = |node: &NodeId| Some(self.model.nodes[node].view.groups.get(&group)?.state);
        for node in nodes {
            let user = self.model.nodes[node].user;
            let mut devices = nodes
                .iter()
                .filter(|other| self.model.nodes[other].user == user);
            let model = &self.model.groups[&group];
            let has_joined = devices.any(|device| match get_state(device) {
                Some(GroupState::Joining) => self.model.is_securely_member(group, user),
                // The exclusion was lost or is void.
                Some(GroupState::Excluded) => {
                    expected.contains_key(&user) && !model.is_readmitted(user)
                }
                state => state == Some(GroupState::Member),
            });
            let roster = get_view(node).map(|view| &view.roster);
            require!(
                self,
                Roster,
                !has_joined || roster == Some(expected),
                "node {node} is {:?} in group {group} with roster {roster:?}; node {anchor} has {expected:?}",
                get_state(node)
            );
        }
        let readers = nodes.iter().filter(|node| !self.model.nodes[node].is_relay);
        Ok(readers
            .filter(|node| get_view(node).is_some())
            .copied()
            .collect())
    }

    /// Checks that all `members` show a message that a remaining one had accepted, and that nobody
    /// who knew of its author's exclusion was the first to accept it.
    fn check_message(
        &self,
        index: EntryIndex,
        group: GroupIndex,
        members: &[NodeId],
    ) -> Result<()> {
        let (entry, model) = (&self.model.entries[index], &self.model.groups[&group]);
        let mut witnesses = members.to_vec();
        witnesses.retain(|&node| self.model.is_steady(group, node));
        let mut sources = match witnesses.is_empty() {
            true => members.to_vec(),
            false => witnesses.clone(),
        };
        if self.awaits_admins_decision(index, group, members) {
            sources.retain(|node| self.model.nodes[node].user != entry.author.user);
        }
        let sources = &sources;
        // Each member keeps what it shows of a late deletion until the user decides. A user
        // that is no member gets no entry, so it may never learn of that deletion.
        let is_undecidable = entry.deleter.is_some_and(|deleter| {
            deleter.user == entry.author.user
                && self.model.may_be_revoked(deleter.device_id)
                && (!entry.is_deletion_within_cutoff
                    || self.model.may_repeat_revocation(deleter.device_id))
                && model.has_removal(deleter.user)
                && (members.iter()).all(|node| self.model.nodes[node].user != deleter.user)
        });
        match is_undecidable {
            true => self.check_shown_or_erased(index, sources, members)?,
            false => self.check_delivery(index, sources, members)?,
        }
        if let Some(void) = &entry.void_message
            && let Some(node) = void.informed_reader
        {
            require!(
                self,
                Removal,
                void.has_uninformed_reader
                    || self.model.may_be_kept(index)
                    || !self.model.is_steady(group, node)
                    || !model.has_change(entry.author.user, ChangeKind::Exclusion)
                    || !self.model.was_securely_removed(group, entry.author.user),
                "node {node} shows {entry}, which was written after all members knew of its exclusion"
            );
        }
        self.check_review(index, group, &witnesses)?;
        self.check_handover(index, group, &witnesses)
    }

    /// Checks that each of `members` shows a deleted message that one of `sources` shows, unless it has
    /// erased it. None may lack it, or store it without showing it.
    fn check_shown_or_erased(
        &self,
        index: EntryIndex,
        sources: &[NodeId],
        members: &[NodeId],
    ) -> Result<()> {
        let mut members = members.to_vec();
        members.retain(|node| !self.model.nodes[node].view.erased_messages.contains(&index));
        self.check_delivery(index, sources, &members)
    }

    /// Checks that all `subscribers` show an entry if one of `sources` does, and that the sources
    /// agree on a deleted one.
    fn check_delivery(
        &self,
        index: EntryIndex,
        sources: &[NodeId],
        subscribers: &[NodeId],
    ) -> Result<()> {
        let entry = &self.model.entries[index];
        let is_shown = |node: &&NodeId| self.model.nodes[node].view.shown.contains(&index);
        let holders: Vec<_> = sources.iter().filter(is_shown).collect();
        let others: Vec<_> = subscribers.iter().filter(|node| !is_shown(node)).collect();
        require!(
            self,
            Delivery,
            holders.is_empty() || others.is_empty(),
            "{entry} is shown by nodes {holders:?} and missing on {others:?}"
        );
        Ok(())
    }
}
