//! Checks what nodes show and store against the model.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use shardfeed_core::Topic;
use shardfeed_core::replica::Replica;
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, Entry, EntryQuery, MAX_PAGE_LIMIT, PageRequest};
use shardfeed_node::testing::NodeIndex;

use super::Simulation;
use super::model::Membership;

impl Simulation {
    pub(super) fn check_running_nodes(&mut self) -> Result<()> {
        let nodes: Vec<_> = self
            .model
            .nodes
            .keys()
            .copied()
            .filter(|node| self.network.is_running(*node))
            .collect();
        nodes
            .into_iter()
            .try_for_each(|node| self.check_safety(node))
    }

    /// Checks P1, P2 and P3 on one node and records what it shows.
    pub(super) fn check_safety(&mut self, node: NodeIndex) -> Result<()> {
        let user = self.model.nodes[&node].user;
        let mut lengths = BTreeMap::new();
        let mut shown = BTreeSet::new();
        for entry in self.network.call(node, list_all_entries)? {
            let expected = self.model.entries.get(&entry.entry_id).with_context(|| {
                format!("P2: {node:?} shows {entry:?}, which was never acknowledged")
            })?;
            let is_intact = (entry.author, entry.log_id, entry.sequence)
                == (
                    expected.author,
                    expected.receipt.log_id,
                    expected.receipt.sequence,
                )
                && entry.parse_content() == expected.content;
            ensure!(is_intact, "P2: {node:?} shows {expected} as {entry:?}");
            let length = lengths.entry(entry.log_id).or_insert(0);
            *length += 1;
            ensure!(
                entry.sequence == *length,
                "P2: {node:?} shows {expected} at position {length}"
            );
            ensure!(
                user.is_none_or(|user| !expected.hidden_from.contains(&user)),
                "P3: excluded {node:?} shows {expected}"
            );
            ensure!(
                matches!(expected.audience, Audience::Group(_))
                    || self.model.is_subscribed(node, expected),
                "{node:?} shows {expected} without subscribing to it"
            );
            shown.insert(entry.entry_id);
        }
        for entry_id in self.model.nodes[&node].shown.difference(&shown) {
            let entry = &self.model.entries[entry_id];
            ensure!(
                !(entry.is_required && self.model.is_subscribed(node, entry)),
                "P1: {node:?} no longer shows {entry}"
            );
        }
        self.model.nodes.entry(node).or_default().shown = shown;

        for fork in self
            .network
            .call(node, |app| app.list_forks(&PageRequest::default()))?
            .forks
        {
            ensure!(
                self.model
                    .users
                    .get(&fork.author)
                    .is_some_and(|author| author.may_fork),
                "P2: {node:?} reports {fork:?} of an author that did not fork"
            );
        }
        for (group_id, group) in &self.model.groups {
            if user.is_none_or(|user| !group.members.contains_key(&user)) {
                let heads = self.network.call(node, |app| {
                    Ok(app
                        .get_store()
                        .list_heads(&Topic::Group(*group_id).into())?)
                })?;
                ensure!(
                    heads.is_empty(),
                    "P3: non-member {node:?} stores logs of {group_id:?}"
                );
            }
        }
        Ok(())
    }

    /// Checks that every subscriber showed the same entries, the required ones among them, and that
    /// members agree on each group's roster.
    pub(super) fn check_convergence(&mut self) -> Result<()> {
        let group_ids: Vec<_> = self.model.groups.keys().copied().collect();
        for group_id in group_ids {
            let members = &self.model.groups[&group_id].members;
            let expected: BTreeSet<_> = members
                .keys()
                .copied()
                .filter(|user| members[user] == Membership::Joined)
                .collect();
            for (node, _) in self
                .model
                .list_devices()
                .into_iter()
                .filter(|(_, user)| expected.contains(user))
            {
                let roster = self.read_roster(node, group_id)?;
                ensure!(
                    roster.as_ref() == Some(&expected),
                    "{node:?} has roster {roster:?} of {group_id:?}, expected {expected:?}"
                );
            }
        }
        for (entry_id, entry) in &self.model.entries {
            let subscribers = self
                .model
                .nodes
                .keys()
                .filter(|node| self.model.is_subscribed(**node, entry));
            let (holders, others): (Vec<&NodeIndex>, Vec<_>) =
                subscribers.partition(|node| self.model.nodes[node].shown.contains(entry_id));
            ensure!(
                others.is_empty() || (holders.is_empty() && !entry.is_required),
                "{entry} is shown by {holders:?} and missing on {others:?}"
            );
        }
        Ok(())
    }
}

fn list_all_entries(app: &mut App) -> shardfeed_node::Result<Vec<Entry>> {
    let mut page = PageRequest {
        limit: Some(MAX_PAGE_LIMIT),
        after: None,
    };
    let mut entries = Vec::new();
    loop {
        let list = app.list_entries(&EntryQuery::default(), &page)?;
        entries.extend(list.entries);
        page.after = list.next;
        if page.after.is_none() {
            return Ok(entries);
        }
    }
}
