//! The checks of P1: nothing that was shown or confirmed disappears unless somebody asked for it.

use anyhow::Result;
use shardfeed_core::Topic;
use shardfeed_core::replica::Replica;

use super::membership::ChangeKind;
use super::model::EntryIndex;
use super::script::{GroupIndex, NodeId};
use super::{Feed, Simulation, require};

impl Simulation<'_> {
    /// Checks that somebody asked for `node` to stop showing the entry, or that it flags a fork.
    pub(super) fn check_withdrawal(&self, node: NodeId, index: EntryIndex) -> Result<()> {
        let (entry, state) = (&self.model.entries[index], &self.model.nodes[&node]);
        let is_requested = match entry.feed {
            _ if entry.is_deleted() => true,
            Feed::Public(_) => self.has_budget(node) && entry.author.user != state.user,
            Feed::Group(group) => {
                let model = &self.model.groups[&group];
                model.chat_deleters.contains(&state.user)
                    && (state.get_member_view(group).is_none() || model.is_readmitted(state.user))
            }
        };
        let is_flagged = self.model.may_be_on_branch(index)
            && (state.view.forks.values()).any(|fork| fork.author == entry.author.user);
        require!(
            self,
            Withdrawal,
            is_requested || is_flagged,
            "node {node} no longer shows {entry}"
        );
        Ok(())
    }

    /// Checks an entry that its author marks as stored elsewhere for the first time.
    pub(super) fn check_new_mark(&mut self, index: EntryIndex) -> Result<()> {
        for node in self.list_nodes_with_engine() {
            self.record_stored_entry(node, index)?;
        }
        let entry = &self.model.entries[index];
        // A node may store an entry, confirm it and delete it between two checks.
        let was_committed = self.model.nodes.iter().any(|(&node, state)| {
            node != entry.author.node
                && self
                    .network
                    .get_committed_sequence(state.index, &entry.receipt.log_id)
                    >= entry.receipt.sequence
        });
        require!(
            self,
            StoredElsewhere,
            was_committed || entry.may_have_false_receipt || self.model.may_be_on_branch(index),
            "{entry} is marked as stored elsewhere, and no other node has stored it"
        );
        self.model.entries[index].is_marked_stored = true;
        Ok(())
    }

    /// Notes the entries of other nodes, not yet marked as stored, that `node` stores.
    pub(super) fn record_stored_entries(&mut self, node: NodeId) -> Result<()> {
        (0..self.model.entries.len()).try_for_each(|index| self.record_stored_entry(node, index))
    }

    fn record_stored_entry(&mut self, node: NodeId, index: EntryIndex) -> Result<()> {
        let entry = &self.model.entries[index];
        if !entry.is_marked_stored
            && entry.author.node != node
            && !entry.stored_on.contains(&node)
            && self.is_entry_stored(node, index)?
        {
            self.model.entries[index].stored_on.insert(node);
        }
        Ok(())
    }

    pub(super) fn is_entry_stored(&mut self, node: NodeId, index: EntryIndex) -> Result<bool> {
        let entry = &self.model.entries[index];
        let topic = match entry.feed {
            Feed::Public(_) => Topic::User(self.model.users[&entry.author.user].user_id),
            Feed::Group(group) => Topic::Group(self.model.groups[&group].group_id),
        };
        let store = self.network.get_store(self.model.nodes[&node].index);
        let hash = store.get_head_hash(&topic, &entry.receipt.log_id, entry.receipt.sequence)?;
        Ok(hash == Some(entry.receipt.entry_id))
    }

    /// Notes the unconfirmed entries whose receipt an active fault can falsify. Only the
    /// two ends of a link can falsify one, because circuits are sealed.
    pub(super) fn record_receipt_faults(&mut self) {
        let nodes = self.model.nodes.keys().copied();
        let faulty: Vec<_> = nodes.filter(|&node| self.is_misbehaving(node)).collect();
        for index in 0..self.model.entries.len() {
            let entry = &self.model.entries[index];
            if entry.is_marked_stored {
                continue;
            }
            let author = entry.author;
            let has_faulty_link = faulty
                .iter()
                .any(|&node| node == author.node || self.model.are_neighbours(node, author.node));
            self.model.entries[index].may_have_false_receipt |= has_faulty_link;
        }
    }

    /// Checks that the marks of the settled `node` describe the present: another node stores each
    /// entry, unless the disk of one that stored it was lost. A former member learns of no change.
    pub(super) fn check_current_marks(&mut self, node: NodeId) -> Result<()> {
        let mut others = self.list_nodes_with_engine();
        others.retain(|&other| other != node);
        for index in self.model.nodes[&node].view.marked_stored.clone() {
            let entry = &self.model.entries[index];
            let mut is_true = matches!(entry.feed, Feed::Group(group)
                if self.model.nodes[&node].get_member_view(group).is_none())
                || entry.has_lost_copy
                || entry.may_have_false_receipt
                || self.model.may_be_on_branch(index)
                || (others.iter()).any(|other| self.model.nodes[other].view.shown.contains(&index));
            for &other in &others {
                is_true = is_true || self.is_entry_stored(other, index)?;
            }
            require!(
                self,
                StoredElsewhere,
                is_true,
                "{} is still marked as stored elsewhere, and no other node stores it",
                self.model.entries[index]
            );
        }
        Ok(())
    }

    /// Notes the entries that `node` stores, because it is about to lose its disk.
    pub(super) fn record_lost_copies(&mut self, node: NodeId) -> Result<()> {
        for index in 0..self.model.entries.len() {
            let is_stored = self.is_entry_stored(node, index)?;
            self.model.entries[index].has_lost_copy |= is_stored;
        }
        Ok(())
    }

    /// Checks that all `witnesses` show a message that a mirror confirmed, or that a member showed
    /// when it left.
    pub(super) fn check_handover(
        &self,
        index: EntryIndex,
        group: GroupIndex,
        witnesses: &[NodeId],
    ) -> Result<()> {
        let (entry, model) = (&self.model.entries[index], &self.model.groups[&group]);
        let author = entry.author;
        if entry.is_deleted()
            || self.model.may_be_on_branch(index)
            || !entry.is_within_cutoff
            || (witnesses.iter()).all(|node| self.model.nodes[node].view.shown.contains(&index))
        {
            return Ok(());
        }
        let is_member = self.model.is_securely_member(group, author.user);
        let is_mirrored = entry.stored_on.iter().any(|&node| {
            let state = &self.model.nodes[&node];
            state.is_relay && !state.has_lost_data && self.model.is_steady(group, node)
        });
        let only_mirrors_hold =
            (entry.stored_on.iter()).all(|node| self.model.nodes[node].is_relay);
        require!(
            self,
            StoredElsewhere,
            !(entry.is_marked_stored && is_mirrored && only_mirrors_hold && is_member)
                || entry.may_have_false_receipt,
            "{entry} was marked as stored on a mirror, and not all of {witnesses:?} show it"
        );
        // Every removal of `user` is a departure by a device that showed the entry.
        let has_only_left = |user| {
            model.list_removals(user).all(|removal| {
                removal.kind == ChangeKind::Departure && entry.leavers.contains(&removal.actor)
            }) && self.model.is_securely_removed(group, user)
                && (self.model).is_securely_added(model, user, model.changes.len())
        };
        for leaver in &entry.leavers {
            require!(
                self,
                Delivery,
                !has_only_left(leaver.user)
                    || !(is_member || has_only_left(author.user))
                    || entry.has_lost_copy,
                "node {} showed {entry} when it left, and not all of {witnesses:?} show it",
                leaver.node
            );
        }
        Ok(())
    }
}
