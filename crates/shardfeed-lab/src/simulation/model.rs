//! What the simulated users did and what their nodes showed. Checks compare nodes with it.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::tree::RecoveryPhrase;
use shardfeed_core::{DeviceId, Hash, UserId};
use shardfeed_node::app::feed::PublishedEntry;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::testing::NodeIndex;

use super::Feed;
use super::membership::{GroupModel, Revocation};
use super::script::{GroupIndex, NodeId, UserIndex};

#[derive(Default)]
pub(super) struct Model {
    pub(super) nodes: BTreeMap<NodeId, NodeModel>,
    pub(super) edges: Vec<(NodeId, NodeId)>,
    pub(super) users: BTreeMap<UserIndex, UserModel>,
    pub(super) groups: BTreeMap<GroupIndex, GroupModel>,
    pub(super) revocations: Vec<Revocation>,
    /// In the order of writing.
    pub(super) entries: Vec<EntryModel>,
    pub(super) entry_indexes: BTreeMap<Hash, EntryIndex>,
    /// The wiped relays whose new key their users have not accepted yet.
    pub(super) reinstalled_relays: BTreeSet<NodeId>,
    /// Whether a node has altered messages, and may so have confirmed what it did not store.
    pub(super) has_liar: bool,
    /// Whether a node has had a storage budget.
    pub(super) has_evictions: bool,
}

pub(super) type EntryIndex = usize;

/// Who made a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Actor {
    pub(super) node: NodeId,
    pub(super) user: UserIndex,
    pub(super) device_id: DeviceId,
}

pub(super) struct NodeModel {
    pub(super) index: NodeIndex,
    pub(super) user: UserIndex,
    pub(super) is_relay: bool,
    /// One element, and another after each wipe.
    pub(super) device_ids: Vec<DeviceId>,
    /// The device whose link code started this one.
    pub(super) linker: Option<DeviceId>,
    /// Whether the link may never be made or may be void, so that nothing is expected of the node.
    pub(super) is_doubtful: bool,
    pub(super) is_impaired: bool,
    /// Whether it has sent other messages than it believes, so that its own marks may be wrong.
    pub(super) has_misbehaved: bool,
    pub(super) has_lost_data: bool,
    pub(super) view: NodeView,
}

/// What a node showed when it was last checked.
#[derive(Default)]
pub(super) struct NodeView {
    pub(super) shown: BTreeSet<EntryIndex>,
    /// The groups in the node's list.
    pub(super) groups: BTreeMap<GroupIndex, GroupView>,
    pub(super) revoked_devices: BTreeSet<DeviceId>,
    pub(super) listed_devices: BTreeSet<DeviceId>,
    pub(super) is_linked: bool,
    pub(super) is_primary: bool,
}

pub(super) struct GroupView {
    pub(super) state: GroupState,
    /// Each user on the roster, and whether it is an admin. Empty unless `state` is `Member`.
    pub(super) roster: BTreeMap<UserIndex, bool>,
    /// The users that were on `roster` and are no longer.
    pub(super) former_members: BTreeSet<UserIndex>,
    /// The messages, oldest first.
    pub(super) chat: Vec<EntryIndex>,
}

pub(super) struct UserModel {
    pub(super) user_id: UserId,
    /// `None` for a relay.
    pub(super) phrase: Option<RecoveryPhrase>,
    /// The purposes chosen of each followed user; none is all of them.
    pub(super) follows: BTreeMap<UserIndex, Vec<String>>,
    /// Whether one of the user's devices was rolled back without noticing.
    pub(super) may_fork: bool,
}

pub(super) struct EntryModel {
    pub(super) receipt: PublishedEntry,
    pub(super) author: Actor,
    pub(super) feed: Feed,
    pub(super) content: serde_json::Value,
    /// What the author showed of the same group or log when it wrote the entry.
    pub(super) causal_past: Vec<EntryIndex>,
    /// Who deleted or hid it.
    pub(super) deleter: Option<Actor>,
    /// Users and devices whose removal the author knew of.
    pub(super) hidden_from_users: BTreeSet<UserIndex>,
    pub(super) hidden_from_devices: BTreeSet<DeviceId>,
    /// Whether every other node knew of its author's exclusion before it was written.
    pub(super) is_void: bool,
    /// Whether every revocation of its device was made by a node that showed it.
    pub(super) is_within_cutoff: bool,
    /// Who kept it although it is late.
    pub(super) keeper: Option<Actor>,
    /// The other nodes whose store held it by the time that its author marked it so.
    pub(super) stored_on: BTreeSet<NodeId>,
    pub(super) is_marked_stored: bool,
}

impl EntryModel {
    pub(super) fn is_deleted(&self) -> bool {
        self.deleter.is_some()
    }
}

impl NodeModel {
    pub(super) fn get_device_id(&self) -> DeviceId {
        self.device_ids[self.device_ids.len() - 1]
    }

    /// Returns the node's view of `group` if it sees itself as a member.
    pub(super) fn get_member_view(&self, group: GroupIndex) -> Option<&GroupView> {
        let view = self.view.groups.get(&group);
        view.filter(|view| view.state == GroupState::Member)
    }
}

impl Model {
    pub(super) fn get_actor(&self, node: NodeId) -> Actor {
        Actor {
            node,
            user: self.nodes[&node].user,
            device_id: self.nodes[&node].get_device_id(),
        }
    }

    pub(super) fn get_node_mut(&mut self, node: NodeId) -> &mut NodeModel {
        self.nodes.get_mut(&node).expect("the node was added")
    }

    pub(super) fn find_user(&self, user_id: UserId) -> Option<UserIndex> {
        let mut users = self.users.iter();
        users.find_map(|(&index, user)| (user.user_id == user_id).then_some(index))
    }

    /// Whether `node` replicates the public log `purpose` of `author`.
    pub(super) fn is_following(&self, node: NodeId, author: UserIndex, purpose: &String) -> bool {
        let NodeModel { user, is_relay, .. } = self.nodes[&node];
        let purposes = self.users[&user].follows.get(&author);
        is_relay
            || user == author
            || purposes.is_some_and(|purposes| purposes.is_empty() || purposes.contains(purpose))
    }

    /// Forgets what `node` showed, except the entries in `retained`.
    pub(super) fn record_data_loss(&mut self, node: NodeId, retained: &BTreeSet<EntryIndex>) {
        let state = self.get_node_mut(node);
        state.has_lost_data = true;
        state.view = NodeView {
            shown: &state.view.shown & retained,
            ..NodeView::default()
        };
        let device_id = state.get_device_id();
        self.doubt_links(|linker| linker == device_id);
        for entry in &mut self.entries {
            entry.is_void = false;
        }
        self.remove_holder(node);
    }

    /// Records that a new device of `user` knows of no exclusion, so it may accept what others wrote
    /// after theirs.
    pub(super) fn add_uninformed_device(&mut self, user: UserIndex) {
        for entry in &mut self.entries {
            if let Feed::Group(group) = entry.feed {
                let group = &self.groups[&group];
                let is_invited = user == group.founder || group.invite_codes.contains_key(&user);
                entry.is_void &= entry.author.user == user || !is_invited;
            }
        }
    }

    /// Expects nothing more of the devices whose link is made or not made by a selected device.
    pub(super) fn doubt_links(&mut self, is_selected: impl Fn(DeviceId) -> bool) {
        for node in self.nodes.values_mut() {
            node.is_doubtful |= !node.view.is_linked && node.linker.is_some_and(&is_selected);
        }
    }
}

impl std::fmt::Display for EntryModel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let PublishedEntry {
            sequence, log_id, ..
        } = self.receipt;
        let (feed, node) = (&self.feed, self.author.node);
        write!(
            formatter,
            "entry {sequence} of log {log_id:?} ({feed:?}, written on node {node})"
        )
    }
}
