//! What the simulated clients did and were told. Checks compare nodes with it.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::tree::RecoveryPhrase;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::app::feed::{Audience, PublishedEntry};
use shardfeed_node::testing::NodeIndex;

#[derive(Default)]
pub(super) struct Model {
    pub(super) nodes: BTreeMap<NodeIndex, NodeModel>,
    pub(super) edges: Vec<(NodeIndex, NodeIndex)>,
    pub(super) users: BTreeMap<UserId, UserModel>,
    pub(super) groups: BTreeMap<GroupId, GroupModel>,
    pub(super) entries: BTreeMap<Hash, EntryModel>,
}

#[derive(Default)]
pub(super) struct NodeModel {
    /// `None` for a relay.
    pub(super) user: Option<UserId>,
    /// The entries that the node showed when it was last checked.
    pub(super) shown: BTreeSet<Hash>,
    /// Everyone that the node has listed on each roster since it last lost data.
    pub(super) known_members: BTreeMap<GroupId, BTreeSet<UserId>>,
}

pub(super) struct UserModel {
    pub(super) phrase: RecoveryPhrase,
    /// The purposes chosen of each followed user; `None` is all of them.
    pub(super) follows: BTreeMap<UserId, Option<Vec<String>>>,
    /// Whether one of the user's devices was rolled back without noticing.
    pub(super) may_fork: bool,
}

#[derive(Default)]
pub(super) struct GroupModel {
    /// The devices that invite and exclude. Their users never lose a disk.
    pub(super) admin_nodes: Vec<NodeIndex>,
    pub(super) members: BTreeMap<UserId, Membership>,
    pub(super) invite_codes: BTreeMap<UserId, String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Membership {
    Invited,
    Joined,
    Excluded,
}

pub(super) struct EntryModel {
    pub(super) receipt: PublishedEntry,
    pub(super) node: NodeIndex,
    pub(super) author: UserId,
    pub(super) audience: Audience,
    pub(super) content: serde_json::Value,
    /// False once the entry may be absent: its only copy was destroyed, or it may lie past a fork
    /// or a cut-off. All subscribers must still agree on it.
    pub(super) is_required: bool,
    /// Users whose exclusion the author knew of when it wrote the entry.
    pub(super) hidden_from: BTreeSet<UserId>,
}

impl Model {
    pub(super) fn list_devices(&self) -> Vec<(NodeIndex, UserId)> {
        self.nodes
            .iter()
            .filter_map(|(index, node)| Some((*index, node.user?)))
            .collect()
    }

    pub(super) fn get_membership(&self, group_id: GroupId, user: UserId) -> Option<Membership> {
        self.groups[&group_id].members.get(&user).copied()
    }

    pub(super) fn set_membership(
        &mut self,
        group_id: GroupId,
        user: UserId,
        membership: Membership,
    ) {
        let group = self.groups.entry(group_id).or_default();
        group.members.insert(user, membership);
    }

    pub(super) fn is_admin(&self, user: UserId) -> bool {
        self.groups
            .values()
            .flat_map(|group| &group.admin_nodes)
            .any(|node| self.nodes[node].user == Some(user))
    }

    pub(super) fn is_subscribed(&self, node: NodeIndex, entry: &EntryModel) -> bool {
        match (self.nodes[&node].user, &entry.audience) {
            (None, audience) => matches!(audience, Audience::Public(_)),
            (Some(user), Audience::Group(group_id)) => {
                self.get_membership(*group_id, user) == Some(Membership::Joined)
            }
            (Some(user), Audience::Public(purpose)) => {
                let purposes = self.users[&user].follows.get(&entry.author);
                user == entry.author
                    || purposes.is_some_and(|purposes| {
                        purposes
                            .as_ref()
                            .is_none_or(|purposes| purposes.contains(purpose))
                    })
            }
        }
    }

    /// Records that `node` lost every entry outside `retained`.
    pub(super) fn record_data_loss(&mut self, node: NodeIndex, retained: &BTreeSet<Hash>) {
        let state = self.nodes.entry(node).or_default();
        state.known_members.clear();
        state.shown.retain(|entry_id| retained.contains(entry_id));
        self.release_unreachable_entries();
    }

    /// Stops requiring entries that no subscriber holds. An excluded member cannot deliver its copy.
    pub(super) fn release_unreachable_entries(&mut self) {
        let is_held = |entry_id, entry| {
            self.nodes.iter().any(|(node, holder)| {
                holder.shown.contains(entry_id) && self.is_subscribed(*node, entry)
            })
        };
        let held: BTreeSet<_> = self
            .entries
            .iter()
            .filter(|(entry_id, entry)| is_held(*entry_id, *entry))
            .map(|(entry_id, _)| *entry_id)
            .collect();
        for (entry_id, entry) in &mut self.entries {
            entry.is_required &= held.contains(entry_id);
        }
    }
}

impl std::fmt::Display for EntryModel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            receipt,
            node,
            author,
            audience,
            ..
        } = self;
        write!(
            formatter,
            "entry {} of log {:?} ({audience:?}, by {author:?} on {node:?})",
            receipt.sequence, receipt.log_id
        )
    }
}
