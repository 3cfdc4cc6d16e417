//! What the simulated users did and what their nodes showed. Checks compare nodes with it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::tree::RecoveryPhrase;
use shardfeed_core::{DeviceId, Hash, LogId, UserId};
use shardfeed_node::app::feed::PublishedEntry;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::DeviceState;
use shardfeed_node::testing::NodeIndex;

use super::Feed;
use super::community::CommunityModel;
use super::devices::DeviceRemoval;
use super::membership::GroupModel;
use super::prefix::{ForkView, Rollback};
use super::script::{GroupIndex, NodeId, UserIndex};

#[derive(Default)]
pub(super) struct Model {
    pub(super) nodes: BTreeMap<NodeId, NodeModel>,
    pub(super) edges: Vec<(NodeId, NodeId)>,
    pub(super) users: BTreeMap<UserIndex, UserModel>,
    pub(super) groups: BTreeMap<GroupIndex, GroupModel>,
    pub(super) community: Option<CommunityModel>,
    pub(super) device_removals: Vec<DeviceRemoval>,
    /// The devices that a node has listed as the primary.
    pub(super) former_primaries: BTreeSet<DeviceId>,
    /// The devices that a primary adopted without knowing their linker, after at least two recoveries.
    pub(super) devices_without_linker: BTreeSet<DeviceId>,
    /// The devices whose suspension a user ended.
    pub(super) confirmed_devices: BTreeSet<DeviceId>,
    /// In the order of writing.
    pub(super) entries: Vec<EntryModel>,
    pub(super) entry_indexes: BTreeMap<Hash, EntryIndex>,
    /// The wiped relays whose new key their users have not accepted yet.
    pub(super) reinstalled_relays: BTreeSet<NodeId>,
    /// The devices that claimed the primary role with the recovery phrase, in that order.
    pub(super) primary_claims: Vec<DeviceId>,
    /// The restored devices that hold the phrase again and have not yet shown a new claim to another
    /// node, each with the numbers of the delegations to it that nodes held at the restore.
    pub(super) repeated_recoveries: Vec<(Actor, BTreeSet<u32>)>,
    /// The largest lead of a wall clock that was too small for a node to correct.
    pub(super) uncorrected_clock_lead: Duration,
    /// The messages for which a record was written.
    pub(super) record_subjects: BTreeSet<EntryIndex>,
    pub(super) rollbacks: Vec<Rollback>,
    /// The devices that started again after a crash, and so lost the keys that they held only in memory.
    pub(super) restarted_devices: BTreeSet<DeviceId>,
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
    pub(super) enroller: Option<DeviceId>,
    /// Whether the link may never be made or may be void, so that nothing is expected of the node.
    pub(super) is_doubtful: bool,
    pub(super) is_impaired: bool,
    pub(super) has_lost_data: bool,
    /// The users that a call on this node has followed.
    pub(super) followed_users: BTreeSet<UserIndex>,
    pub(super) view: NodeView,
}

/// What a node showed when it was last checked.
#[derive(Default)]
pub(super) struct NodeView {
    pub(super) shown: BTreeSet<EntryIndex>,
    /// The entries that it lists only on request, because it lacks earlier ones.
    pub(super) excerpts: BTreeSet<EntryIndex>,
    /// The messages that it stores as a mirror, or has shown and hides until their handover.
    pub(super) unshown_messages: BTreeSet<EntryIndex>,
    /// The deleted messages that it stores without their content.
    pub(super) erased_messages: BTreeSet<EntryIndex>,
    /// The node's own entries that it marks as stored elsewhere.
    pub(super) marked_stored: BTreeSet<EntryIndex>,
    pub(super) forks: BTreeMap<LogId, ForkView>,
    /// The groups in the node's list.
    pub(super) groups: BTreeMap<GroupIndex, GroupView>,
    /// The groups that a mirror has joined, and whether it then saw its removal or listed no member.
    pub(super) mirrored_groups: BTreeMap<GroupIndex, bool>,
    /// The groups that a mirror deleted while their value in `mirrored_groups` was `true`.
    pub(super) deleted_groups: BTreeSet<GroupIndex>,
    /// The devices of the node's user.
    pub(super) devices: BTreeMap<DeviceId, DeviceState>,
    /// The posts and messages that it last listed for its user's decision.
    pub(super) late_entries: BTreeSet<EntryIndex>,
    pub(super) is_linked: bool,
    pub(super) is_primary: bool,
}

pub(super) struct GroupView {
    pub(super) state: GroupState,
    /// Each user on the roster, and whether it is an admin. Empty unless `state` is `Member`.
    pub(super) roster: BTreeMap<UserIndex, bool>,
    /// The users through whom the joining node does not join, because it was told of their removal.
    pub(super) refused_users: Vec<UserIndex>,
    /// The users that were on `roster` and are no longer.
    pub(super) former_members: BTreeSet<UserIndex>,
    /// The indexes of the changes that removed one of `former_members` and were seen in the node's store.
    pub(super) stored_removals: BTreeSet<usize>,
    /// The devices whose revocation stays in force and is among the group's operations in the node's store.
    pub(super) revoked_devices: BTreeSet<DeviceId>,
    /// The messages of removed members that the node last listed for an admin's decision.
    pub(super) late_messages: BTreeSet<EntryIndex>,
    /// The messages, oldest first.
    pub(super) chat: Vec<EntryIndex>,
}

pub(super) struct UserModel {
    pub(super) user_id: UserId,
    /// `None` for a relay.
    pub(super) phrase: Option<RecoveryPhrase>,
    /// The purposes chosen of each followed user; none is all of them.
    pub(super) follows: BTreeMap<UserIndex, Vec<String>>,
}

pub(super) struct EntryModel {
    pub(super) receipt: PublishedEntry,
    pub(super) author: Actor,
    pub(super) feed: Feed,
    /// For a message, the admission in which its author wrote it.
    pub(super) admission: u32,
    pub(super) content: serde_json::Value,
    /// The entry that precedes it in its log.
    pub(super) parent: Option<EntryIndex>,
    /// What the author showed of the same feed when it wrote the entry.
    pub(super) causal_past: Vec<EntryIndex>,
    /// Who deleted or hid it.
    pub(super) deleter: Option<Actor>,
    /// The nodes that showed it when its author deleted it.
    pub(super) readers_at_deletion: BTreeSet<NodeId>,
    /// Whether every revocation of the deleting device was made by a node that had applied the deletion.
    pub(super) is_deletion_within_cutoff: bool,
    /// The indexes of the changes of its group that the author held.
    pub(super) known_changes: BTreeSet<usize>,
    /// Users and devices whose removal the author knew of.
    pub(super) hidden_from_users: BTreeSet<UserIndex>,
    pub(super) hidden_from_devices: BTreeSet<DeviceId>,
    /// Set if every other node knew of its author's removal before it was written.
    pub(super) void_message: Option<VoidMessage>,
    /// The devices that showed it when they left its group.
    pub(super) leavers: Vec<Actor>,
    /// Whether every revocation of its device was made by a node that showed it.
    pub(super) is_within_cutoff: bool,
    /// The nodes that the revocation of its device reached before it did, and that have lost no data since.
    pub(super) informed_nodes: BTreeSet<NodeId>,
    /// Who kept it although it is late.
    pub(super) keeper: Option<Actor>,
    /// The other nodes whose store held it by the time that its author marked it so.
    pub(super) stored_on: BTreeSet<NodeId>,
    pub(super) is_marked_stored: bool,
    /// Whether an end of one of its author's links misbehaved while it was unconfirmed.
    pub(super) may_have_false_receipt: bool,
    /// Whether a node that stored it lost its disk.
    pub(super) has_lost_copy: bool,
}

/// A message whose author every other node knew to be removed.
#[derive(Clone, Default)]
pub(super) struct VoidMessage {
    /// The nodes that knew it or were yet to be invited, and have lost no data since.
    pub(super) informed_nodes: BTreeSet<NodeId>,
    /// One of them that has shown the message.
    pub(super) informed_reader: Option<NodeId>,
    /// Whether a new or restored device of another user has shown it.
    pub(super) has_uninformed_reader: bool,
}

impl EntryModel {
    pub(super) fn is_deleted(&self) -> bool {
        self.deleter.is_some()
    }
}

impl NodeView {
    /// Lists the devices that the node shows as retired or revoked.
    pub(super) fn list_removed_devices(&self) -> BTreeSet<DeviceId> {
        let devices = self.devices.iter();
        let removed = devices.filter(|(_, state)| **state >= DeviceState::Retired);
        removed.map(|(&device_id, _)| device_id).collect()
    }

    pub(super) fn has_revoked_device(&self) -> bool {
        (self.devices.values()).any(|state| *state == DeviceState::Revoked)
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
        let purposes = self.users[&self.nodes[&node].user].follows.get(&author);
        self.is_following_all(node, author)
            || purposes.is_some_and(|purposes| purposes.contains(purpose))
    }

    /// Whether `node` replicates every public log of `author`.
    pub(super) fn is_following_all(&self, node: NodeId, author: UserIndex) -> bool {
        let NodeModel { user, is_relay, .. } = self.nodes[&node];
        let purposes = self.users[&user].follows.get(&author);
        is_relay || user == author || purposes.is_some_and(Vec::is_empty)
    }

    pub(super) fn are_neighbours(&self, left: NodeId, right: NodeId) -> bool {
        self.edges.contains(&(left, right)) || self.edges.contains(&(right, left))
    }

    /// Returns `None` unless every device of another user that lists `group` knows that `author`
    /// was removed from it.
    pub(super) fn describe_void_message(
        &self,
        group: GroupIndex,
        author: UserIndex,
    ) -> Option<VoidMessage> {
        let (model, mut void) = (&self.groups[&group], VoidMessage::default());
        for (&node, state) in self.nodes.iter().filter(|(_, state)| state.user != author) {
            let is_invited =
                state.user == model.founder || model.invite_codes.contains_key(&state.user);
            match state.view.groups.get(&group) {
                Some(view) if !view.former_members.contains(&author) => return None,
                None if is_invited => {}
                _ => drop(void.informed_nodes.insert(node)),
            }
        }
        model.has_removal(author).then_some(void)
    }

    /// Notes that `node` has started to show an entry.
    pub(super) fn record_reader(&mut self, node: NodeId, index: EntryIndex) {
        let entry = &mut self.entries[index];
        match &mut entry.void_message {
            _ if entry.author.user == self.nodes[&node].user => {}
            Some(void) if void.informed_nodes.contains(&node) => void.informed_reader = Some(node),
            Some(void) => void.has_uninformed_reader = true,
            None => {}
        }
    }

    /// Notes that `actor` deleted an entry. A deletion names a sequence, so it also erases that entry
    /// on another branch of the log.
    pub(super) fn record_deletion(&mut self, index: EntryIndex, actor: Actor) {
        let get_address = |entry: &EntryModel| (entry.receipt.log_id, entry.receipt.sequence);
        let address = get_address(&self.entries[index]);
        let is_trusted =
            !self.nodes[&actor.node].is_doubtful && !self.may_be_revoked(actor.device_id);
        for (index, entry) in self.entries.iter_mut().enumerate() {
            if get_address(entry) == address {
                let readers =
                    (self.nodes.iter()).filter(|(_, node)| node.view.shown.contains(&index));
                entry.readers_at_deletion = readers.map(|(&node, _)| node).collect();
                entry.is_deletion_within_cutoff = is_trusted;
                entry.deleter = Some(actor);
            }
        }
    }

    /// Forgets what `node` showed, except the entries in `retained`.
    pub(super) fn record_data_loss(&mut self, node: NodeId, retained: &BTreeSet<EntryIndex>) {
        let state = self.get_node_mut(node);
        let was_linked = state.view.is_linked;
        state.has_lost_data = true;
        state.followed_users.clear();
        state.view = NodeView {
            shown: &state.view.shown & retained,
            ..NodeView::default()
        };
        let device_id = state.get_device_id();
        self.doubt_links(|enroller| enroller == device_id);
        // The node's own link is lost if its linker was restored too.
        let is_listed =
            (self.nodes.values()).any(|other| other.view.devices.contains_key(&device_id));
        let state = self.get_node_mut(node);
        state.is_doubtful |= state.enroller.is_some() && was_linked && !is_listed;
        for entry in &mut self.entries {
            entry.informed_nodes.remove(&node);
            entry.readers_at_deletion.remove(&node);
            if let Some(void) = &mut entry.void_message {
                void.informed_nodes.remove(&node);
            }
        }
        self.remove_holder(node);
        self.record_recovery(self.nodes[&node].user);
    }

    /// Expects nothing more of the devices whose link is made or not made by a selected device.
    pub(super) fn doubt_links(&mut self, is_selected: impl Fn(DeviceId) -> bool) {
        for node in self.nodes.values_mut() {
            node.is_doubtful |= !node.view.is_linked && node.enroller.is_some_and(&is_selected);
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
