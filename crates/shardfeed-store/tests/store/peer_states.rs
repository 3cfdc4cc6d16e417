//! The bound on saved per-peer state.

use shardfeed_core::PeerKey;
use shardfeed_core::replica::{PeerStateKind, Replica};

use crate::fixtures::create_store;

#[test]
fn oldest_records_are_evicted_beyond_32768() {
    let mut store = create_store();
    let create_key = |index: u32| PeerKey(blake3::hash(&index.to_le_bytes()).into());
    // Eviction runs once per 8,192 records, so that many more may exist.
    for index in 0..42_000 {
        store
            .save_peer_state(&create_key(index), PeerStateKind::Session, b"state")
            .unwrap();
        if index % 100 == 99 {
            store.commit().unwrap();
        }
    }
    let mut is_stored = |index| {
        store
            .load_peer_state(&create_key(index), PeerStateKind::Session)
            .unwrap()
            .is_some()
    };
    assert!(!(0..1_000).any(&mut is_stored));
    assert!((42_000 - 32_768..42_000).all(is_stored));
}
