//! The checks of P2: a log is shown as a prefix of one chain, and a fork is flagged everywhere.

use std::collections::BTreeMap;

use anyhow::Result;
use shardfeed_core::Topic;
use shardfeed_core::tree::compute_root_id;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_store::LogKind;

use super::model::{Actor, EntryIndex, Model};
use super::script::{GroupIndex, NodeId, UserIndex};
use super::{Simulation, require};

/// A device whose store was replaced with a backup.
pub(super) struct Rollback {
    pub(super) actor: Actor,
    /// The number of entries that all nodes had written when the backup was made.
    pub(super) entry_count: usize,
    /// A device that can tell starts new logs, so it can fork only its user's root.
    pub(super) is_detectable: bool,
}

/// A fork that a node flags.
#[derive(Debug, Clone, Copy)]
pub(super) struct ForkView {
    pub(super) author: UserIndex,
    scope: ForkScope,
}

#[derive(Debug, Clone, Copy)]
enum ForkScope {
    Public,
    /// Followers do not replicate it.
    Keyring,
    Group(GroupIndex),
    /// A private shard or the settings of the author's devices.
    Private,
}

impl Model {
    /// Whether the entry's device was rolled back to a time before the entry, and could not tell.
    pub(super) fn may_be_on_branch(&self, index: EntryIndex) -> bool {
        self.rollbacks.iter().any(|rollback| {
            rollback.actor == self.entries[index].author
                && rollback.entry_count <= index
                && !rollback.is_detectable
        })
    }
}

impl Simulation<'_> {
    /// Records the forks that `node` flags, and checks that their authors were rolled back.
    pub(super) fn check_forks(&mut self, node: NodeId) -> Result<()> {
        let index = self.get_index(node);
        let list =
            (self.network).run_query(index, |app| app.list_forks(&PageRequest::default()))?;
        let mut forks = BTreeMap::new();
        for fork in list.forks {
            let is_root = fork.log_id == compute_root_id(&fork.author);
            let author = self.model.find_user(fork.author).filter(|&user| {
                (self.model.rollbacks.iter()).any(|rollback| {
                    rollback.actor.user == user && (is_root || !rollback.is_detectable)
                })
            });
            require!(
                self,
                Integrity,
                author.is_some(),
                "node {node} reports {fork:?} of an author that did not fork"
            );
            let groups = self.model.groups.iter();
            let topics = groups
                .map(|(&group, model)| (Topic::Group(model.group_id), ForkScope::Group(group)))
                .chain([(Topic::User(fork.author), ForkScope::Public)]);
            let mut scope = ForkScope::Private;
            let store = self.network.get_store(index);
            for (topic, topic_scope) in topics {
                scope = match store.get_log(&topic, &fork.log_id)? {
                    Some(log)
                        if log.kind == LogKind::Public && log.scope.as_purpose().is_none() =>
                    {
                        ForkScope::Keyring
                    }
                    Some(_) => topic_scope,
                    None => scope,
                };
            }
            forks.extend(author.map(|author| (fork.log_id, ForkView { author, scope })));
        }
        self.model.get_node_mut(node).view.forks = forks;
        Ok(())
    }

    /// Checks that the shown entries of one log start at its first, and that each is the successor
    /// that its author wrote. Only deleted and hidden entries may be absent.
    pub(super) fn check_chain(&self, node: NodeId, mut log: Vec<EntryIndex>) -> Result<()> {
        let entries = &self.model.entries;
        log.sort_by_key(|&index| entries[index].receipt.sequence);
        let mut previous = None;
        for index in log {
            let mut ancestors =
                std::iter::successors(entries[index].parent, |&index| entries[index].parent);
            let expected =
                ancestors.find(|&index| Some(index) == previous || !entries[index].is_deleted());
            let get_sequence = |index: EntryIndex| entries[index].receipt.sequence;
            require!(
                self,
                Integrity,
                previous == expected,
                "node {node} shows {} after sequence {:?}, and its predecessor is another entry, \
                 at sequence {:?}",
                entries[index],
                previous.map(get_sequence),
                expected.map(get_sequence)
            );
            previous = Some(index);
        }
        Ok(())
    }

    /// Checks that each fork that one of the live `nodes` flags has reached every subscriber.
    pub(super) fn check_fork_delivery(
        &self,
        nodes: &[NodeId],
        members: &BTreeMap<GroupIndex, Vec<NodeId>>,
    ) -> Result<()> {
        for &source in nodes {
            for (log_id, fork) in &self.model.nodes[&source].view.forks {
                let is_subscriber = |&node: &NodeId| match fork.scope {
                    ForkScope::Public => self.model.is_following_all(node, fork.author),
                    ForkScope::Group(group) => {
                        members[&group].contains(&source) && members[&group].contains(&node)
                    }
                    ForkScope::Keyring if self.model.nodes[&node].is_relay => true,
                    ForkScope::Keyring | ForkScope::Private => {
                        self.model.nodes[&node].user == fork.author
                    }
                };
                for node in nodes.iter().copied().filter(is_subscriber) {
                    require!(
                        self,
                        Integrity,
                        self.model.nodes[&node].view.forks.contains_key(log_id),
                        "node {source} flags {fork:?} of {log_id:?}, and node {node} does not"
                    );
                }
            }
        }
        Ok(())
    }
}
