//! Bounded inboxes.

use shardfeed_core::UserId;
use shardfeed_core::batch::{
    BatchWriter, Envelope, INITIAL_PRIORITY_CEILING, InboxCeiling, MAX_ENVELOPE_BYTES,
};
use shardfeed_core::tree::AuthorityProof;
use shardfeed_store::{MAX_INBOX_ENVELOPES, StoreError};

use super::author::Author;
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

#[test]
fn only_the_owner_raises_the_ceiling() {
    let mut authors = [1, 2].map(Author::create_user);
    let subscription = Topic::Inbox(authors[0].user_id).into();
    let [valid, foreign] = authors.each_mut().map(|author| {
        let certificate = author
            .store
            .certify_device(&author.user_id, author.device.device_id());
        let certificate = (&certificate.unwrap().unwrap()).into();
        let proof = AuthorityProof::new(
            certificate,
            &author.device,
            &InboxCeiling::compute_challenge(1),
        );
        InboxCeiling { level: 1, proof }
    });
    let count_stored = |ceiling: Option<&InboxCeiling>, priority| {
        let mut writer = BatchWriter::default();
        ceiling.inspect(|ceiling| writer.write_inbox_ceiling(ceiling));
        writer.write_envelope(&Envelope {
            priority,
            sealed: vec![1],
        });
        let result =
            create_store().import_batch(&subscription, &writer.into_bytes(), Origin::Link(1));
        result.ok().map(|outcome| outcome.stored_count)
    };
    assert_eq!(count_stored(None, INITIAL_PRIORITY_CEILING), Some(1));
    assert_eq!(count_stored(None, INITIAL_PRIORITY_CEILING + 1), Some(0));
    assert_eq!(
        count_stored(Some(&valid), valid.get_max_priority()),
        Some(2)
    );
    assert_eq!(count_stored(Some(&valid), u64::MAX), Some(1));
    assert_eq!(count_stored(Some(&foreign), 1), None);
    assert_eq!(
        count_stored(Some(&InboxCeiling { level: 2, ..valid }), 1),
        None
    );
}

#[test]
fn ceiling_under_a_later_root_entry_replaces_the_greatest_level() {
    let mut author = Author::create_user(1);
    let (user_id, subscription) = (author.user_id, Topic::Inbox(author.user_id).into());
    let sign_ceiling = |author: &mut Author, level| {
        let certificate = author
            .store
            .certify_device(&user_id, author.device.device_id());
        let certificate = (&certificate.unwrap().unwrap()).into();
        let challenge = InboxCeiling::compute_challenge(level);
        let proof = AuthorityProof::new(certificate, &author.device, &challenge);
        InboxCeiling { level, proof }
    };
    let (ceiling, mut writer) = (sign_ceiling(&mut author, u32::MAX), BatchWriter::default());
    writer.write_inbox_ceiling(&ceiling);
    for index in 0..MAX_INBOX_ENVELOPES {
        writer.write_envelope(&Envelope {
            priority: ceiling.get_max_priority(),
            sealed: index.to_be_bytes().into(),
        });
    }
    let (flood, mut relay) = (writer.into_bytes(), create_store());
    relay
        .import_batch(&subscription, &flood, Origin::Link(1))
        .unwrap();
    sync_stores(&mut relay, &mut author.store, &subscription);

    author.link_device(2);
    let level = author.store.find_required_inbox_level(&user_id).unwrap();
    let ceiling = sign_ceiling(&mut author, level.unwrap());
    author
        .store
        .insert_inbox_ceiling(&user_id, &ceiling, Origin::Local)
        .unwrap();
    sync_stores(&mut relay, &mut author.store, &subscription);
    relay
        .import_batch(&subscription, &flood, Origin::Link(1))
        .unwrap();
    relay.insert_envelope(&user_id, b"invitation").unwrap();
    assert_eq!(relay.list_envelopes(&user_id).unwrap().len(), 1);
}

#[test]
fn inbox_messages_evict_no_invitation() {
    let (mut relay, mut recipient) = (create_store(), create_store());
    let invitation_id = relay.insert_envelope(&RECIPIENT, b"invitation").unwrap();
    for index in 0..2 * MAX_INBOX_ENVELOPES {
        let inbox_message = [&[0x80][..], &index.to_le_bytes()].concat();
        relay.insert_envelope(&RECIPIENT, &inbox_message).unwrap();
    }
    sync_stores(&mut relay, &mut recipient, &Topic::Inbox(RECIPIENT).into());
    let envelopes = recipient.list_envelopes(&RECIPIENT).unwrap();
    assert_eq!(envelopes.len(), MAX_INBOX_ENVELOPES + 1);
    assert!(envelopes.iter().any(|(id, _)| *id == invitation_id));
}
