//! Bounded inboxes.

use shardfeed_core::UserId;
use shardfeed_core::batch::MAX_ENVELOPE_BYTES;
use shardfeed_store::{MAX_INBOX_ENVELOPES, StoreError};

use super::*;
use crate::fixtures::create_store;

const RECIPIENT: UserId = UserId([1; 32]);

#[test]
fn full_inboxes_converge_and_admit_a_new_envelope() {
    let subscription = Topic::Inbox(RECIPIENT).into();
    let (mut left, mut right) = (create_store(), create_store());
    for index in 0..MAX_INBOX_ENVELOPES {
        left.insert_envelope(&RECIPIENT, format!("left {index}").as_bytes())
            .unwrap();
        right
            .insert_envelope(&RECIPIENT, format!("right {index}").as_bytes())
            .unwrap();
    }
    let evicted_id = left.insert_envelope(&RECIPIENT, b"left 0").unwrap();
    sync_stores(&mut left, &mut right, &subscription);
    assert_eq!(left.get_envelope(&RECIPIENT, &evicted_id).unwrap(), None);
    left.insert_envelope(&RECIPIENT, b"left 0").unwrap();
    pull_compact(&mut right, &mut left, &subscription);
    assert_eq!(
        right
            .get_envelope(&RECIPIENT, &evicted_id)
            .unwrap()
            .unwrap(),
        b"left 0"
    );
    assert_eq!(
        right.list_envelopes(&RECIPIENT).unwrap().len(),
        MAX_INBOX_ENVELOPES
    );
}

#[test]
fn oversized_envelope_is_refused() {
    let result = create_store().insert_envelope(&RECIPIENT, &[0; MAX_ENVELOPE_BYTES + 1]);
    assert!(matches!(result, Err(StoreError::EnvelopeTooLarge(_))));
}
