//! The peers through which a joining device did not join, because it was told of their removal.

use std::collections::BTreeMap;

use shardfeed_core::group::Author;
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    const REFUSED_PEERS: Table<GroupId, BTreeMap<UserId, Author>> =
        ("refused peers/v1", Copied, User);
}

/// The last refused device of each user. The list of removed parties bounds their number.
pub(in crate::app) struct RefusedPeers {
    group_id: GroupId,
    peers: BTreeMap<UserId, Author>,
}

impl RefusedPeers {
    pub(in crate::app) fn load(store: &Store, group_id: GroupId) -> Result<Self> {
        let peers = store.get_row(REFUSED_PEERS, &group_id)?.unwrap_or_default();
        Ok(Self { group_id, peers })
    }

    pub(in crate::app) fn delete(store: &mut Store, group_id: GroupId) -> Result<()> {
        store.delete_row(REFUSED_PEERS, &group_id)?;
        Ok(())
    }

    /// Adds `peer` and drops the peers that are not `is_refused` any more. Returns whether `peer` was new.
    pub(super) fn insert(
        &mut self,
        store: &mut Store,
        peer: Author,
        is_refused: impl Fn(&Author) -> bool,
    ) -> Result<bool> {
        if self.peers.insert(peer.membership.user_id, peer) == Some(peer) {
            return Ok(false);
        }
        self.peers.retain(|_, peer| is_refused(peer));
        store.put_row(REFUSED_PEERS, &self.group_id, &self.peers)?;
        Ok(true)
    }

    /// Iterates in the order of user ids.
    pub(super) fn iter(&self) -> impl Iterator<Item = &Author> {
        self.peers.values()
    }
}
