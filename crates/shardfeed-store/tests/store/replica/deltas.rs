//! Announcements whose certificate refers to one that the receiver holds.

use shardfeed_core::batch::{BatchRecord, decode_batch};
use shardfeed_core::replica::ReplicaError;

use super::author::{Author, GROUP, create_member_store};
use super::*;

/// Returns a member that holds the group log of a user's first device, and the user's second
/// device, which has also written to the group.
fn create_member_and_sender(is_linked_first: bool) -> (Store, Author) {
    let (mut first, mut member) = (Author::create_user(1), create_member_store());
    let second = is_linked_first.then(|| first.link_device(2));
    first.write_messages(&["first"]);
    let mut second = second.unwrap_or_else(|| first.link_device(2));
    pull_compact(&mut member, &mut first.store, &GROUP.into());
    pull_compact(&mut second.store, &mut first.store, &GROUP.into());
    second.write_messages(&["second"]);
    (member, second)
}

fn export_packed(receiver: &mut Store, sender: &mut Store) -> Vec<Vec<u8>> {
    let requests = list_requests(receiver, sender, &GROUP.into());
    let mut export = sender.start_export(&GROUP.into(), requests, false).unwrap();
    export.is_packed = true;
    Vec::from_iter(sender.export_batch(&mut export, TARGET_BYTES).unwrap())
}

#[test]
fn root_entry_is_omitted_only_if_the_known_device_has_the_same_one() {
    for is_linked_first in [true, false] {
        let (mut member, mut sender) = create_member_and_sender(is_linked_first);
        let batches = export_packed(&mut member, &mut sender.store);
        let records = decode_batch(&batches[0]).unwrap();
        assert_eq!(
            matches!(records[0], BatchRecord::DeltaAnnouncement(_)),
            is_linked_first
        );
        import_batches(&mut member, &GROUP.into(), &batches);
        let mut newcomer = create_member_store();
        pull_compact(&mut newcomer, &mut member, &GROUP.into());
        assert_eq!(
            list_requests(&mut newcomer, &mut sender.store, &GROUP.into()),
            []
        );
    }
}

#[test]
fn missing_base_is_unlinked_and_an_explicit_export_replaces_it() {
    let (mut member, mut sender) = create_member_and_sender(true);
    let batches = export_packed(&mut member, &mut sender.store);
    let mut newcomer = create_member_store();
    let outcome = import_batches(&mut newcomer, &GROUP.into(), &batches);
    assert_eq!((outcome.stored_count, outcome.unlinked_count), (0, 2));
    pull_once(
        &mut newcomer,
        &mut sender.store,
        &GROUP.into(),
        true,
        TARGET_BYTES,
    );
    assert_eq!(
        list_requests(&mut newcomer, &mut sender.store, &GROUP.into()),
        []
    );
}

#[test]
fn changed_shard_entry_proves_misbehaviour() {
    let (mut member, mut sender) = create_member_and_sender(true);
    let mut batch = export_packed(&mut member, &mut sender.store).remove(0);
    // The proof ends before offset 20, and the shard entry has over 120 bytes.
    batch[100] ^= 1;
    let result = member.import_batch(&GROUP.into(), &batch, Origin::Link(1));
    assert!(matches!(result, Err(ReplicaError::InvalidBatch(_))));
}
