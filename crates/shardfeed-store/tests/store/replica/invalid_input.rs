//! Altered, truncated and misdirected batches.

use shardfeed_core::Secret;
use shardfeed_core::replica::ReplicaError;
use shardfeed_store::ImportError;

use super::author::{Author, GROUP, GROUP_ID, create_member_store};
use super::*;
use crate::fixtures::create_store;

fn expect_import_error(
    store: &mut Store,
    subscription: &Subscription,
    batch: &[u8],
) -> ImportError {
    match store.import_batch(subscription, batch, Origin::Link(1)) {
        Err(ReplicaError::InvalidBatch(source)) => *source.downcast().unwrap(),
        result => panic!("expected an invalid batch, got {result:?}"),
    }
}

#[test]
fn no_altered_or_truncated_batch_stores_a_head_that_the_author_lacks() {
    let mut author = Author::create_user(1).link_device(2);
    author.write_public("posts", &["a", "b"]);
    author.write_messages(&["c"]);
    let mut store = create_member_store();
    store.commit().unwrap();
    for subscription in [author.select_all_purposes(), GROUP.into()] {
        let expected_heads = author.store.list_heads(&subscription).unwrap();
        for explicit in [false, true] {
            let batch = export_batches(
                &mut store,
                &mut author.store,
                &subscription,
                explicit,
                TARGET_BYTES,
            )
            .concat();
            for index in 0..batch.len() {
                let mut altered = batch.clone();
                altered[index] ^= 1 << (index % 8);
                for input in [&altered, &batch[..index]] {
                    let result = store.import_batch(&subscription, input, Origin::Link(1));
                    assert!(
                        !matches!(result, Err(ReplicaError::Storage(_))),
                        "byte {index}: {result:?}"
                    );
                    let heads = store.list_heads(&subscription).unwrap();
                    assert!(
                        heads
                            .iter()
                            .all(|head| head.sequence == 0 || expected_heads.contains(head)),
                        "byte {index}"
                    );
                    assert_ne!(heads, expected_heads, "byte {index} is not authenticated");
                    store.rollback().unwrap();
                }
            }
        }
    }
}

#[test]
fn forged_explicit_run_proves_misbehaviour() {
    let mut author = Author::create_user(1);
    author.write_public("posts", &["text"]);
    let (subscription, mut store) = (author.select_all_purposes(), create_store());
    let mut batch = export_batches(
        &mut store,
        &mut author.store,
        &subscription,
        true,
        TARGET_BYTES,
    )
    .concat();
    let last_payload_index = batch.len() - 65;
    batch[last_payload_index] ^= 1;
    assert!(matches!(
        expect_import_error(&mut store, &subscription, &batch),
        ImportError::InvalidRun(_)
    ));
}

#[test]
fn altered_compact_run_does_not_affect_the_batches_imported_with_it() {
    const ALTERED_INDEX: usize = 21;
    let mut authors: Vec<_> = (0..40).map(Author::create_user).collect();
    let subscriptions: Vec<_> = authors.iter().map(Author::select_all_purposes).collect();
    let (mut store, mut batches) = (create_store(), Vec::new());
    for (author, subscription) in authors.iter_mut().zip(&subscriptions) {
        author.write_public("posts", &["text"]);
        let sender = &mut author.store;
        batches.extend(export_batches(
            &mut store,
            sender,
            subscription,
            false,
            TARGET_BYTES,
        ));
    }
    let last_payload_index = batches[ALTERED_INDEX].len() - 65;
    batches[ALTERED_INDEX][last_payload_index] ^= 1;
    let inputs: Vec<_> = subscriptions
        .iter()
        .zip(batches.iter().map(Vec::as_slice))
        .collect();
    let outcomes = store.import_batches(&inputs, Origin::Link(1)).unwrap();
    for (index, subscription) in subscriptions.iter().enumerate() {
        let expected_count = usize::from(index == ALTERED_INDEX);
        let missing_logs = list_requests(&mut store, &mut authors[index].store, subscription);
        assert_eq!(outcomes[index].unlinked_count, expected_count);
        assert_eq!(missing_logs.len(), expected_count);
    }
}

#[test]
fn records_of_another_topic_are_rejected() {
    let (mut author, other) = (Author::create_user(1), Author::create_user(2));
    author.write_public("posts", &["text"]);
    author.write_messages(&["message"]);
    let mut store = create_store();
    let [public_batch, group_batch] = [author.topic(), GROUP].map(|topic| {
        export_batches(
            &mut store,
            &mut author.store,
            &topic.into(),
            true,
            TARGET_BYTES,
        )
        .concat()
    });
    assert_eq!(
        expect_import_error(&mut store, &other.topic().into(), &public_batch),
        ImportError::WrongTopic("device certificate")
    );
    assert_eq!(
        expect_import_error(&mut store, &author.topic().into(), &group_batch),
        ImportError::WrongTopic("shard entry")
    );
    store
        .register_group(GROUP_ID, &Secret::from_bytes([9; 32]))
        .unwrap();
    assert!(matches!(
        expect_import_error(&mut store, &GROUP.into(), &group_batch),
        ImportError::InvalidRecord(_)
    ));
    assert_eq!(store.list_heads(&GROUP.into()).unwrap(), []);
}
