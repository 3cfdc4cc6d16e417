//! The checks of removals, admissions and the order of a chat.

use std::collections::{BTreeSet, HashMap};

use super::super::layout::{ADDED_NODES, Feed, Group, Node};
use super::super::record::EntryIndex;
use super::Checker;

impl Checker {
    /// Whether `node` has been in all its groups, as every node is that the set-up adds.
    pub(in super::super) fn is_admitted(&self, node: Node) -> bool {
        !ADDED_NODES.contains(&node) || self.admitted.contains(&node)
    }

    /// Whether the author of the entry at `sequence` of `log_id` knew of the removal of `node`.
    pub(in super::super) fn is_hidden_from(
        &self,
        node: Node,
        log_id: String,
        sequence: u64,
    ) -> bool {
        self.by_sequence
            .get(&(log_id, sequence))
            .and_then(|&index| self.writes.get(&self.entries[index].digest))
            .is_some_and(|write| write.hidden_from.contains(&node))
    }

    /// Checks that every change has reached every member.
    pub(in super::super) fn check_changes(&self) -> Result<(), String> {
        for node in Group::Large.list_members() {
            let removed = self.views.get(node).map(|view| &view.removed);
            let mut expected = BTreeSet::from([Node::Guest, Node::Leaver]);
            if node.get_primary() == Node::Admin {
                expected.extend([Node::LostDevice, Node::RetiredDevice]);
            }
            if removed != Some(&expected) {
                return Err(format!(
                    "P4: {node:?} is no member or shows the removal of {removed:?}, expected {expected:?}"
                ));
            }
        }
        Ok(())
    }

    pub(super) fn check_standing(&mut self, node: Node, removed: Vec<Node>) -> Result<(), String> {
        self.admitted.insert(node);
        let view = self.views.entry(node).or_default();
        let previous = std::mem::replace(&mut view.removed, BTreeSet::from_iter(removed));
        view.known_removals.extend(&view.removed);
        match previous.difference(&view.removed).next() {
            Some(other) => Err(format!("P3: {node:?} lists the removed {other:?} again")),
            None => Ok(()),
        }
    }

    /// Checks that each message follows what its author had shown, and that `entries`, oldest
    /// first, agree with every node's last order.
    pub(super) fn check_chat(
        &mut self,
        node: Node,
        group: Group,
        entries: Vec<EntryIndex>,
    ) -> Result<(), String> {
        let positions: HashMap<EntryIndex, usize> = entries.iter().copied().zip(0..).collect();
        for (position, &index) in entries.iter().enumerate() {
            let write = self.find_write(index)?;
            let mut seen = write.into_iter().flat_map(|write| &write.causal_past);
            if let Some(&earlier) = seen.find(|earlier| positions.get(earlier) > Some(&position)) {
                return Err(format!(
                    "order: {node:?} shows {} above {}, which its author had seen",
                    self.describe_entry(index)?,
                    self.describe_entry(earlier)?
                ));
            }
        }
        for (&(other, _), chat) in self.chats.iter().filter(|(key, _)| key.1 == group) {
            if !chat
                .iter()
                .filter_map(|index| positions.get(index))
                .is_sorted()
            {
                return Err(format!(
                    "order: {node:?} shows {:?} in another order than {other:?} did",
                    Feed::Group(group)
                ));
            }
        }
        self.chats.insert((node, group), entries);
        Ok(())
    }
}
