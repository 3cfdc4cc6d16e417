//! What a joining device knows of recent removals before it has the roster.
//!
//! A removed party still holds an old roster and an old key. A device that joined through it would
//! write under that key, and would accept and later witness its messages.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    Author, Change, GroupDescriptor, Membership, OperationGraph, Roster, VerifiedOperation,
};
use crate::codec::encode_value;
use crate::crypto::compute_hash;

/// The number of removals that are named, so that an invite code fits a QR code.
const MAX_TAGS: usize = 32;

/// A truncated hash of a membership or a device id.
type Tag = [u8; 6];

/// The memberships and devices that were last removed from a group, as one member saw it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedParties {
    reporter: Option<Membership>,
    tags: Vec<Tag>,
}

fn compute_tag(party: &impl Serialize) -> Tag {
    let hash = compute_hash("shardfeed v1 removed party", &[&encode_value(party)]);
    std::array::from_fn(|index| hash.0[index])
}

fn compute_party_tags(peer: &Author) -> [Tag; 2] {
    [compute_tag(&peer.membership), compute_tag(&peer.device_id)]
}

fn compute_target_tag(change: &Change) -> Option<Tag> {
    match change {
        Change::Remove { membership, .. } => Some(compute_tag(membership)),
        Change::RevokeDevice(revocation) if !revocation.is_suspension => {
            Some(compute_tag(&revocation.device_id))
        }
        _ => None,
    }
}

/// Every membership and device that a roster had removed. Only a holder of the group's control key
/// can test whether it names a party.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindedRemovals(BTreeSet<Tag>);

fn blind_tag(descriptor: &GroupDescriptor, tag: Tag) -> Tag {
    let mac = (descriptor.derive_control_key()).compute_mac("blinded removed party", &tag);
    std::array::from_fn(|index| mac.0[index])
}

/// Whether the membership or the device of `peer` `is_named`, and no operation in `graph` removes it.
fn lacks_named_removal(
    graph: &OperationGraph,
    peer: &Author,
    is_named: impl Fn(Tag) -> bool,
) -> bool {
    compute_party_tags(peer).into_iter().any(|tag| {
        is_named(tag)
            && (graph.iter()).all(|operation| compute_target_tag(&operation.change) != Some(tag))
    })
}

impl BlindedRemovals {
    /// Adds the valid removals in `roster` and `graph`.
    pub fn insert_removals(
        &mut self,
        descriptor: &GroupDescriptor,
        roster: &Roster,
        graph: &OperationGraph,
    ) {
        let operations = roster.iter_valid_operations(graph);
        let tags = operations.filter_map(|operation| compute_target_tag(&operation.change));
        self.0.extend(tags.map(|tag| blind_tag(descriptor, tag)));
    }

    /// Whether `peer` is named although `graph` has no operation that removes it.
    pub fn is_removal_missing(
        &self,
        descriptor: &GroupDescriptor,
        peer: &Author,
        graph: &OperationGraph,
    ) -> bool {
        lacks_named_removal(graph, peer, |tag| {
            self.0.contains(&blind_tag(descriptor, tag))
        })
    }
}

/// The memberships whose addition was void on a roster, and the removals and demotions on that roster.
/// Only a holder of the group's control key can test whether it names either.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindedVoidAdditions {
    invitee_tags: BTreeSet<Tag>,
    removal_tags: BTreeSet<Tag>,
}

fn compute_removal_tag(descriptor: &GroupDescriptor, operation: &VerifiedOperation) -> Option<Tag> {
    let is_removal = operation.change.get_removed_user().is_some();
    is_removal.then(|| blind_tag(descriptor, compute_tag(&operation.source.id)))
}

impl BlindedVoidAdditions {
    /// Adds the additions in `graph` that `roster` does not accept.
    pub fn insert_additions(
        &mut self,
        descriptor: &GroupDescriptor,
        roster: &Roster,
        graph: &OperationGraph,
    ) {
        let invitees = (graph.iter()).flat_map(|operation| operation.change.get_invitees());
        let void_invitees = invitees.filter(|invitee| roster.get_role(invitee).is_none());
        (self.invitee_tags)
            .extend(void_invitees.map(|invitee| blind_tag(descriptor, compute_tag(invitee))));
        if !self.invitee_tags.is_empty() {
            let operations = roster.iter_valid_operations(graph);
            (self.removal_tags).extend(
                operations.filter_map(|operation| compute_removal_tag(descriptor, operation)),
            );
        }
    }

    /// Whether the addition of `peer` is named, and `graph` lacks a removal that may have voided it.
    pub fn is_removal_missing(
        &self,
        descriptor: &GroupDescriptor,
        peer: &Author,
        graph: &OperationGraph,
    ) -> bool {
        let tag = blind_tag(descriptor, compute_tag(&peer.membership));
        self.invitee_tags.contains(&tag) && {
            let held_tags =
                (graph.iter()).filter_map(|operation| compute_removal_tag(descriptor, operation));
            !self.removal_tags.is_subset(&held_tags.collect())
        }
    }
}

impl RemovedParties {
    /// Collects the last valid removals in the `roster` and `graph` of `reporter`.
    pub fn collect(reporter: Membership, roster: &Roster, graph: &OperationGraph) -> Self {
        let mut parties = Self::default();
        let operations = roster.iter_valid_operations(graph).rev();
        for tag in operations.filter_map(|operation| compute_target_tag(&operation.change)) {
            if parties.tags.len() < MAX_TAGS && !parties.tags.contains(&tag) {
                parties.reporter = Some(reporter);
                parties.tags.push(tag);
            }
        }
        parties
    }

    /// Whether the list names `membership`.
    pub fn names_membership(&self, membership: &Membership) -> bool {
        self.tags.contains(&compute_tag(membership))
    }

    /// Whether the list names the membership or the device of `peer`.
    pub fn names_party(&self, peer: &Author) -> bool {
        (compute_party_tags(peer).iter()).any(|tag| self.tags.contains(tag))
    }

    /// Removes the membership and the device of `peer` from the list.
    pub fn remove_party(&mut self, peer: &Author) {
        let tags = compute_party_tags(peer);
        self.tags.retain(|tag| !tags.contains(tag));
    }

    /// Whether the list is no longer than one from [`Self::collect`].
    pub(super) fn is_well_formed(&self) -> bool {
        self.tags.len() <= MAX_TAGS
    }

    /// Whether `peer` is named although its `graph` has no operation that removes it. The list is not
    /// signed, so it counts only if its reporter is on `roster`.
    pub fn is_removal_missing(
        &self,
        peer: &Author,
        roster: &Roster,
        graph: &OperationGraph,
    ) -> bool {
        self.reporter.is_some_and(|reporter| {
            roster.get_role(&reporter).is_some() && !roster.is_removed(&reporter)
        }) && lacks_named_removal(graph, peer, |tag| self.tags.contains(&tag))
    }
}
