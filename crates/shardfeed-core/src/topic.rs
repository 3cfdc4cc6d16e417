//! Topics and subscriptions: what a node chooses to replicate.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{GroupId, UserId};

/// A set of logs that is fingerprinted and reconciled as one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// A user's root, public shards and public logs.
    User(UserId),
    /// The sealed envelopes addressed to a user.
    Inbox(UserId),
    /// A group's membership logs and message logs.
    Group(GroupId),
    /// A user's whole private shards, shared only among that user's devices.
    PrivateShards(UserId),
}

impl Topic {
    /// Whether any peer may receive the topic. Relays replicate every public topic.
    pub fn is_public(&self) -> bool {
        matches!(self, Self::User(_) | Self::Inbox(_))
    }
}

/// The part of a topic that a subscriber replicates.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Selection {
    /// The whole topic. For a user this includes every root entry and the sealed keyring.
    Complete,
    /// A user's root head, public shards and the logs of every public purpose.
    AllPurposes,
    /// A user's root head, and the shards and logs of these purposes.
    Purposes(BTreeSet<String>),
    /// A group's membership logs.
    Membership,
}

impl Selection {
    /// Returns the part that both selections of one topic cover.
    pub fn intersect(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Complete, narrower) | (narrower, Self::Complete) => narrower.clone(),
            (Self::Membership, _) | (_, Self::Membership) => Self::Membership,
            (Self::AllPurposes, narrower) | (narrower, Self::AllPurposes) => narrower.clone(),
            (Self::Purposes(left), Self::Purposes(right)) => Self::Purposes(left & right),
        }
    }
}

/// A topic and the selected part of it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subscription {
    /// The topic.
    pub topic: Topic,
    /// The selected part.
    pub selection: Selection,
}

impl From<Topic> for Subscription {
    fn from(topic: Topic) -> Self {
        Self {
            topic,
            selection: Selection::Complete,
        }
    }
}
