//! The nodes of a run: their roles, links, follows and groups.

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use shardfeed_core::SeededRng;

/// A node, named after its role. A node dials nodes that precede it, and relays may dial back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Node {
    WestRelay,
    CentralRelay,
    /// A mirror of the large group.
    EastRelay,
    /// A phone with no subscriptions that joins the central and the east relay.
    Bridge,
    /// A phone with no subscriptions between the remote member and the east relay.
    Forwarder,
    Admin,
    /// A second device of the admin's user.
    LinkedDevice,
    Member,
    RemoteMember,
    /// Joins the large group and is excluded before the workload starts.
    Excluded,
    /// Follows every writer and is in no group.
    Follower,
    /// Writes to the large group until it is excluded under load.
    Guest,
    /// Writes to the large group until it leaves under load.
    Leaver,
    /// A device of the admin's user that writes and excludes the guest, and is revoked under load.
    LostDevice,
    /// Is invited to the large group under load.
    Invitee,
    /// Is linked to the member's user under load.
    NewDevice,
    /// Recovers the remote member's user by phrase under load.
    RecoveredDevice,
    /// A device of the admin's user that writes, and is retired under load.
    RetiredDevice,
}

/// A private group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Group {
    Large,
    Small,
}

/// The destination of a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Feed {
    /// The public posts of the user whose first device is this node.
    Posts(Node),
    Group(Group),
}

use Node::*;

pub(super) const NODES: [Node; 18] = [
    WestRelay,
    CentralRelay,
    EastRelay,
    Bridge,
    Forwarder,
    Admin,
    LinkedDevice,
    Member,
    RemoteMember,
    Excluded,
    Follower,
    Guest,
    Leaver,
    LostDevice,
    Invitee,
    NewDevice,
    RecoveredDevice,
    RetiredDevice,
];

/// The nodes that start in the large group and are removed under load.
pub(super) const REMOVED_NODES: [Node; 4] = [Guest, Leaver, LostDevice, RetiredDevice];
/// The nodes that start as unused users and are admitted under load.
pub(super) const ADDED_NODES: [Node; 3] = [Invitee, NewDevice, RecoveredDevice];

/// The nodes that run in a browser on request. Each dials one relay, and is dialled by nobody.
pub(super) const BROWSER_NODES: [Node; 2] = [NewDevice, RecoveredDevice];

pub(super) const MIRROR: Node = EastRelay;

pub(super) const GROUPS: [Group; 2] = [Group::Large, Group::Small];

/// Pairs of a follower and an author.
pub(super) const FOLLOWS: [(Node, Node); 9] = [
    (Follower, Admin),
    (Follower, Member),
    (Follower, RemoteMember),
    (Admin, RemoteMember),
    (Admin, Follower),
    (Member, Follower),
    (RemoteMember, Admin),
    (RemoteMember, Follower),
    (Excluded, Admin),
];

/// Pairs of a dialling node and its target.
const FIXED_LINKS: [(Node, Node); 20] = [
    (CentralRelay, WestRelay),
    (Bridge, CentralRelay),
    (Bridge, EastRelay),
    (Forwarder, EastRelay),
    (Admin, WestRelay),
    (LinkedDevice, EastRelay),
    (Member, CentralRelay),
    (Member, Admin),
    (RemoteMember, Forwarder),
    (Excluded, WestRelay),
    (Excluded, Admin),
    (Follower, WestRelay),
    (Follower, Member),
    (Guest, CentralRelay),
    (Leaver, EastRelay),
    (LostDevice, CentralRelay),
    (Invitee, Guest),
    (NewDevice, WestRelay),
    (RecoveredDevice, CentralRelay),
    (RetiredDevice, EastRelay),
];

/// Completes a ring in which each relay pins both others, which makes their links a backhaul.
const RING_LINKS: [(Node, Node); 5] = [
    (WestRelay, CentralRelay),
    (WestRelay, EastRelay),
    (CentralRelay, EastRelay),
    (EastRelay, WestRelay),
    (EastRelay, CentralRelay),
];

const RANDOM_LINK_COUNT_MAX: usize = 4;

impl Node {
    pub(super) fn is_relay(self) -> bool {
        matches!(self, WestRelay | CentralRelay | EastRelay)
    }

    /// Returns the first device of this node's user.
    pub(super) fn get_primary(self) -> Self {
        match self {
            LinkedDevice | LostDevice | RetiredDevice => Admin,
            NewDevice => Member,
            RecoveredDevice => RemoteMember,
            _ => self,
        }
    }

    /// Whether the node must end up with every entry of `feed`.
    pub(super) fn is_subscribed(self, feed: Feed) -> bool {
        let user = self.get_primary();
        match feed {
            _ if matches!(self, LostDevice | RetiredDevice) => false,
            Feed::Posts(author) => {
                self.is_relay() || author == user || FOLLOWS.contains(&(user, author))
            }
            Feed::Group(group) => group.list_members().contains(&self),
        }
    }

    pub(super) fn list_writable_feeds(self) -> Vec<Feed> {
        let user = self.get_primary();
        let has_followers = FOLLOWS.iter().any(|&(_, author)| author == user);
        let groups = GROUPS.map(Feed::Group).into_iter();
        groups
            .filter(|&feed| self.is_subscribed(feed))
            .chain(
                REMOVED_NODES
                    .contains(&self)
                    .then_some(Feed::Group(Group::Large)),
            )
            .chain(has_followers.then_some(Feed::Posts(user)))
            .collect()
    }
}

impl Group {
    /// Lists the final member devices, starting with the founder.
    pub(super) fn list_members(self) -> &'static [Node] {
        match self {
            Self::Large => &[
                Admin,
                LinkedDevice,
                Member,
                RemoteMember,
                Invitee,
                NewDevice,
                RecoveredDevice,
            ],
            Self::Small => &[Member, RemoteMember, NewDevice, RecoveredDevice],
        }
    }
}

/// Lists the fixed links and those that `seed` adds, as pairs of a dialling node and its target.
/// An odd seed adds the ring of relays.
pub(super) fn list_links(seed: u64, has_browsers: bool) -> Vec<(Node, Node)> {
    let mut rng = SeededRng::seed_from_u64(seed);
    let mut links = FIXED_LINKS.to_vec();
    if seed % 2 == 1 {
        links.extend(RING_LINKS);
    }
    for _ in 0..rng.random_range(0..=RANDOM_LINK_COUNT_MAX) {
        let index = rng.random_range(1..NODES.len());
        let link = (NODES[index], NODES[rng.random_range(0..index)]);
        if !has_browsers
            || !BROWSER_NODES
                .iter()
                .any(|node| [link.0, link.1].contains(node))
        {
            links.push(link);
        }
    }
    links.sort_unstable();
    links.dedup();
    links
}
