//! What a mirror keeps of a group that it has deleted: the admission that ended, and blinded tags
//! of the removed parties.
//!
//! If it joined again on the roster of a member that missed a removal, it would otherwise serve
//! the removed party.

use serde::{Deserialize, Serialize};
use shardfeed_core::GroupId;
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::{
    Author, BlindedRemovals, BlindedVoidAdditions, GroupDescriptor, GroupKind, Membership, Role,
};
use shardfeed_store::Store;

use crate::app::membership::{GroupState, MembershipHistory};
use crate::{App, Result};

shardfeed_store::define_tables! {
    const TOMBSTONES: Table<TombstoneKey, (u64, Tombstone)> =
        ("mirror tombstones/v1", Copied, User);
    /// Maps the key of a tombstone to its [`BlindedRemovals`], which outlast a new join.
    const BLINDED_REMOVALS: Table<TombstoneKey, BlindedRemovals> =
        ("mirror tombstone removals/v1", Copied, User);
    /// Likewise for its [`BlindedVoidAdditions`], if it has any.
    const BLINDED_VOID_ADDITIONS: Table<TombstoneKey, BlindedVoidAdditions> =
        ("mirror tombstone void additions/v1", Copied, User);
    /// The `sequence` of the last tombstone.
    const TOMBSTONE_SEQUENCE: Table<(), u64> = ("mirror tombstone sequence/v1", Copied, User);
}

/// A tombstone is kept for this many later ones, and for up to a tenth more.
const RETAINED_TOMBSTONE_COUNT: u64 = 100_000;

type TombstoneKey = [u8; 16];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Tombstone {
    /// The last admission of the mirror's membership.
    pub(super) admission: u32,
    /// Whether the mirror's addition became void. An invitation then restores the same admission.
    pub(super) is_addition_void: bool,
}

/// Computing the key takes the group's control key, so a disk alone does not identify the group.
fn compute_key(descriptor: &GroupDescriptor) -> TombstoneKey {
    let bytes = encode_value(&descriptor.to_mirror_form());
    let hash = compute_hash("shardfeed v1 mirror tombstone", &[&bytes]);
    std::array::from_fn(|index| hash.0[index])
}

/// Stores `tombstone`, and periodically deletes those before the last `retained_count`.
fn insert_tombstone(
    store: &mut Store,
    key: &TombstoneKey,
    tombstone: Tombstone,
    retained_count: u64,
) -> Result<()> {
    let sequence: u64 = store.get_row(TOMBSTONE_SEQUENCE, &())?.unwrap_or(0) + 1;
    store.put_row(TOMBSTONE_SEQUENCE, &(), &sequence)?;
    store.put_row(TOMBSTONES, key, &(sequence, tombstone))?;
    if sequence.is_multiple_of(retained_count / 10) {
        let tombstones = store.list_rows(TOMBSTONES)?;
        for (key, (stored_sequence, _)) in tombstones {
            if stored_sequence + retained_count <= sequence {
                store.delete_row(TOMBSTONES, &key)?;
                store.delete_row(BLINDED_REMOVALS, &key)?;
                store.delete_row(BLINDED_VOID_ADDITIONS, &key)?;
            }
        }
    }
    Ok(())
}

impl App {
    /// Called before the group is deleted. A mirror without a key never had the roster, and the
    /// removals among a user's own devices remain in that user's root.
    pub(super) fn save_tombstone(&mut self, group_id: GroupId) -> Result<()> {
        let (history, record) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?,
        );
        if record.keys.is_empty() || record.descriptor.kind == GroupKind::OwnDevices {
            return Ok(());
        }
        // The admission in `record` may come from an unverified request.
        let next = history.roster.get_next_membership(&self.get_user_id());
        let tombstone = Tombstone {
            admission: record.membership.admission.min(next.admission),
            is_addition_void: record.remover.is_some()
                && self.get_details(group_id)?.is_invitation_void,
        };
        let key = compute_key(&record.descriptor);
        let mut removals: BlindedRemovals =
            (self.store.get_row(BLINDED_REMOVALS, &key)?).unwrap_or_default();
        removals.insert_removals(&record.descriptor, &history.roster, &history.graph);
        let mut additions: BlindedVoidAdditions =
            (self.store.get_row(BLINDED_VOID_ADDITIONS, &key)?).unwrap_or_default();
        additions.insert_additions(&record.descriptor, &history.roster, &history.graph);
        self.store.put_row(BLINDED_REMOVALS, &key, &removals)?;
        if additions != BlindedVoidAdditions::default() {
            self.store
                .put_row(BLINDED_VOID_ADDITIONS, &key, &additions)?;
        }
        insert_tombstone(&mut self.store, &key, tombstone, RETAINED_TOMBSTONE_COUNT)
    }

    /// Whether this mirror deleted with the group an operation that removed `peer` or voided its
    /// addition, and `history` lacks it.
    pub(in crate::app) fn has_deleted_removal(
        &self,
        group_id: GroupId,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        if record.role != Role::Mirror {
            return Ok(false);
        }
        let (descriptor, graph) = (&record.descriptor, &history.graph);
        let key = compute_key(descriptor);
        let Some(removals) = self.store.get_row(BLINDED_REMOVALS, &key)? else {
            return Ok(false);
        };
        Ok(removals.is_removal_missing(descriptor, peer, graph)
            || (self.store)
                .get_row(BLINDED_VOID_ADDITIONS, &key)?
                .is_some_and(|additions| additions.is_removal_missing(descriptor, peer, graph)))
    }

    pub(super) fn find_tombstone(&self, descriptor: &GroupDescriptor) -> Result<Option<Tombstone>> {
        let key = compute_key(descriptor);
        let stored: Option<(u64, Tombstone)> = self.store.get_row(TOMBSTONES, &key)?;
        Ok(stored.map(|(_, tombstone)| tombstone))
    }

    /// Called when this node has joined the group.
    pub(in crate::app) fn delete_tombstone(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if record.role == Role::Mirror {
            let key = compute_key(&record.descriptor);
            self.store.delete_row(TOMBSTONES, &key)?;
        }
        Ok(())
    }

    /// Whether this mirror is joining a group that it has deleted, and `history` has no removal,
    /// valid or void, of the admission that ended.
    pub(in crate::app) fn precedes_tombstone(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let Ok(record) = self.get_stored_group(group_id) else {
            return Ok(false);
        };
        if (record.state, record.role) != (GroupState::Joining, Role::Mirror) {
            return Ok(false);
        }
        let tombstone = self.find_tombstone(&record.descriptor)?;
        Ok(tombstone.is_some_and(|tombstone| {
            let ended = Membership {
                admission: tombstone.admission,
                ..record.membership
            };
            !tombstone.is_addition_void && !history.has_removal_of(ended)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Network;

    #[test]
    fn only_the_last_tombstones_are_retained() {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let tombstone = Tombstone {
            admission: 0,
            is_addition_void: false,
        };
        let retained = network.call(relay, |app| {
            for index in (0..100).rev() {
                insert_tombstone(&mut app.store, &[index; 16], tombstone, 20)?;
            }
            let stored = app.store.list_rows(TOMBSTONES)?;
            Ok(Vec::from_iter(stored.iter().map(|(key, _)| key[0])))
        });
        assert_eq!(retained.unwrap(), Vec::from_iter(0..20));
    }
}
