//! The check that no handover ends while its receiver lacks a message. It reads only the stores.

use anyhow::Result;

use super::membership::ChangeKind;
use super::model::EntryIndex;
use super::script::{GroupIndex, NodeId};
use super::{Feed, Simulation, require};

impl Simulation<'_> {
    /// Checks each message that `node` has stored as a former member or a mirror, and has deleted since.
    pub(super) fn check_purges(&mut self, node: NodeId) -> Result<()> {
        for index in 0..self.model.entries.len() {
            let (entry, state) = (&self.model.entries[index], &self.model.nodes[&node]);
            let Feed::Group(group) = entry.feed else {
                continue;
            };
            let was_stored = state.view.unshown_messages.contains(&index);
            if !was_stored && !state.is_relay {
                continue;
            }
            if self.is_entry_stored(node, index)? {
                self.model
                    .get_node_mut(node)
                    .view
                    .unshown_messages
                    .insert(index);
            } else if was_stored {
                self.model
                    .get_node_mut(node)
                    .view
                    .unshown_messages
                    .remove(&index);
                self.check_remaining_copy(node, group, index)?;
            }
        }
        Ok(())
    }

    /// Checks that another node stores the message that `node` deleted, if a member remains.
    fn check_remaining_copy(
        &mut self,
        node: NodeId,
        group: GroupIndex,
        index: EntryIndex,
    ) -> Result<()> {
        let (entry, model) = (&self.model.entries[index], &self.model.groups[&group]);
        let is_trusted = |user| {
            !model.has_change(user, ChangeKind::Exclusion)
                && (self.model).is_securely_added(model, user, model.changes.len())
        };
        // Members decline a late message that only an excluded party had accepted. A mirror also stores
        // late messages that it has not accepted.
        let sender = &self.model.nodes[&node];
        let is_accepted = entry.is_within_cutoff && is_trusted(entry.author.user)
            || !sender.is_relay && self.model.is_live(node) && is_trusted(sender.user);
        let has_member = (self.model.nodes.iter())
            .any(|(&other, state)| !state.is_relay && self.model.is_steady(group, other));
        if !has_member || !is_accepted || entry.has_lost_copy || self.model.may_be_on_branch(index)
        {
            return Ok(());
        }
        let (receipt, running) = (entry.receipt, self.list_nodes_with_engine());
        let mut has_copy = false;
        for other in Vec::from_iter(self.model.nodes.keys().copied()) {
            has_copy |= match running.contains(&other) {
                true => self.is_entry_stored(other, index)?,
                false => {
                    self.network
                        .get_committed_sequence(self.get_index(other), &receipt.log_id)
                        >= receipt.sequence
                }
            };
        }
        require!(
            self,
            Delivery,
            has_copy,
            "node {node} deleted the last copy of {}, although a member remains",
            self.model.entries[index]
        );
        Ok(())
    }
}
