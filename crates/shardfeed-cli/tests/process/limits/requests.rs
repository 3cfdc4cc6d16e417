//! Limits on what a connected peer can request. Frames are encoded as docs/protocol specifies.

use std::thread;
use std::time::Instant;

use serde_json::json;
use shardfeed_core::batch::{BatchWriter, Envelope, MAX_ENVELOPE_BYTES};
use shardfeed_core::codec::{encode_value, write_bytes, write_varint};
use shardfeed_core::{Hash, Selection, Subscription, Topic, UserId};
use shardfeed_node::engine::{DEVICE_MEMORY_BUDGET_BYTES, MAX_LINK_MEMORY_BYTES};
use shardfeed_sync::link::Protocol;
use shardfeed_sync::reconcile::{Precision, Requester};
use shardfeed_sync::session::limits::{
    MAX_PENDING_TOPICS, MAX_ROWS_PER_MESSAGE, MAX_SLOTS, MAX_UNPRODUCTIVE_HEADS_PER_SECOND,
};

use super::raw_peer::RawPeer;
use super::*;

/// A pull of slot 0 from a cursor, which a new session does not have.
const CURSOR_PULL: [u8; 3] = [0x17, 0, 4];

fn create_user_id(index: u64) -> UserId {
    let mut user_id = UserId([1; 32]);
    user_id.0[..8].copy_from_slice(&index.to_le_bytes());
    user_id
}

/// Subscribes to an inbox in the session slot `slot`.
fn write_offer(message: &mut Vec<u8>, slot: u64) {
    write_varint(message, (slot + 1) << 4 | 1);
    message.push(1);
    message.extend(encode_value(&Topic::Inbox(create_user_id(slot))));
}

/// Pushes to slot 0 an envelope that outranks those with a smaller `index`.
fn write_envelope_push(message: &mut Vec<u8>, index: u64, envelope_bytes: usize) {
    let (mut batch, mut sealed) = (BatchWriter::default(), index.to_le_bytes().to_vec());
    sealed.resize(envelope_bytes, 0);
    batch.write_envelope(&Envelope {
        priority: index,
        sealed,
    });
    message.extend([0x16, 1, 1, 1, 1, 1, 1, 0]);
    write_bytes(message, &batch.into_bytes());
}

fn connect_inbox_subscriber(relay: &TestNode) -> RawPeer {
    let (mut peer, mut message) = (RawPeer::connect(relay, false), Vec::new());
    write_offer(&mut message, 0);
    peer.send_message(Protocol::Session, &message).unwrap();
    peer
}

#[track_caller]
fn assert_refused_and_still_syncs(node: &TestNode, limit: usize, resource: &str) {
    let log = node.read_log();
    assert!(
        log.contains(&format!("limit of {limit} {resource}")),
        "the link closed for another reason"
    );
    assert_still_syncs(node);
}

#[test]
fn subscriptions_per_link_are_limited() {
    let relay = start_capped_relay();
    RawPeer::connect(&relay, false).flood_until_closed(Protocol::Session, write_offer);
    assert_refused_and_still_syncs(&relay, MAX_SLOTS, "subscriptions");
}

#[test]
fn request_rate_is_limited() {
    let relay = start_capped_relay();
    connect_inbox_subscriber(&relay)
        .flood_until_closed(Protocol::Session, |message, _| message.extend(CURSOR_PULL));
    assert_refused_and_still_syncs(
        &relay,
        MAX_UNPRODUCTIVE_HEADS_PER_SECOND,
        "heads per second",
    );
}

#[test]
fn work_per_message_is_limited() {
    let relay = start_capped_relay();
    connect_inbox_subscriber(&relay).flood_until_closed(Protocol::Session, |message, index| {
        write_envelope_push(message, index, 2)
    });
    assert_refused_and_still_syncs(&relay, MAX_ROWS_PER_MESSAGE, "rows read");
}

#[test]
fn topics_advertised_by_an_unpinned_relay_are_limited() {
    let relay = start_capped_relay();
    RawPeer::connect(&relay, true).flood_until_closed(Protocol::Session, |message, index| {
        message.extend(encode_value(&(
            5_u8,
            Topic::User(create_user_id(index)),
            [1_u8; 7],
        )));
    });
    assert_refused_and_still_syncs(&relay, MAX_PENDING_TOPICS, "advertised topics");
}

/// Each circuit beyond the limit is answered with a reset, which this peer never reads.
#[test]
fn unread_resets_of_excess_circuits_are_limited() {
    let relay = start_capped_relay();
    RawPeer::connect(&relay, false).flood_until_closed(Protocol::Router, |message, index| {
        let (open_tag, nearest_relay_tag) = (13_u8, 2_u8);
        message.extend(encode_value(&(
            open_tag,
            1 << 63 | index << 1,
            nearest_relay_tag,
            [0_u8; 3],
        )));
    });
    assert_refused_and_still_syncs(&relay, MAX_LINK_MEMORY_BYTES, "bytes of memory");
}

/// Declares a public channel and reports a digest for it.
fn write_declaration(message: &mut Vec<u8>, index: u64, selection: Selection) {
    let (declare_tag, up_tag, report_tag) = (4_u8, 5_u8, 0_u8);
    let subscription = Subscription {
        topic: Topic::User(create_user_id(index)),
        selection,
    };
    message.extend(encode_value(&(
        declare_tag,
        index,
        subscription,
        up_tag,
        index,
        report_tag,
        [1_u8; 8],
        [0_u8; 3],
    )));
}

#[test]
fn channels_with_long_selections_are_limited() {
    let relay = start_capped_node(&["--relay"], 3 * MAX_LINK_MEMORY_BYTES);
    let selection = Selection::Purposes((0..1000).map(|index| index.to_string()).collect());
    RawPeer::connect(&relay, false).flood_until_closed(Protocol::Router, |message, index| {
        write_declaration(message, index, selection.clone())
    });
    assert_refused_and_still_syncs(&relay, MAX_LINK_MEMORY_BYTES, "bytes of memory");
}

#[test]
fn channels_of_many_links_stay_within_the_budget() {
    let device = start_capped_node(&[], 3 * DEVICE_MEMORY_BUDGET_BYTES);
    let mut indexes = 0..;
    let _peers = [(); 12].map(|()| {
        let mut peer = RawPeer::connect(&device, false);
        for _ in 0..8 {
            let mut message = Vec::new();
            indexes
                .by_ref()
                .take(4000)
                .for_each(|index| write_declaration(&mut message, index, Selection::AllPurposes));
            drop(peer.send_message(Protocol::Router, &message));
        }
        peer
    });
    wait_for_refusal(&device, "bytes of memory for all links");
    assert_still_syncs(&device);
}

/// Every message is within the limits, so the peer stays connected while it saturates the relay.
#[test]
fn inbox_flood_neither_fills_the_disk_nor_blocks_other_peers() {
    let relay = start_capped_relay();
    let (mut peer, mut indexes) = (connect_inbox_subscriber(&relay), 0..);
    let mut push_envelopes = move |envelope_count, envelope_bytes| {
        let mut message = Vec::new();
        indexes
            .by_ref()
            .take(envelope_count)
            .for_each(|index| write_envelope_push(&mut message, index, envelope_bytes));
        peer.send_message(Protocol::Session, &message)
    };
    for _ in 0..100 {
        push_envelopes(24, MAX_ENVELOPE_BYTES).unwrap();
    }
    wait_until("the relay has read the large envelopes", || {
        relay.get("/v1/status")["peers"][0]["bytes_received"].as_u64()
            > Some(2400 * MAX_ENVELOPE_BYTES as u64)
    });
    let used_bytes = relay.get("/v1/storage")["used_bytes"].as_u64().unwrap();
    assert!(
        (2 << 20..4 << 20).contains(&used_bytes),
        "used_bytes is {used_bytes}"
    );
    // The thread ends when the relay does.
    let flooder = thread::spawn(move || while push_envelopes(100, 4).is_ok() {});
    let started_at = Instant::now();
    assert_still_syncs(&relay);
    println!("sync during the flood: {:?}", started_at.elapsed());
    assert!(!flooder.is_finished());
}

#[test]
fn peers_that_stop_reading_hold_no_backlog_and_block_nobody() {
    let relay = start_capped_relay();
    let entry = json!({"purpose": "archive", "content": {"text": " ".repeat(100_000)}});
    relay.post("/v1/entries/batch", json!({"entries": vec![entry; 50]}));
    let topic = Topic::User(relay.get_user_id().parse().unwrap());
    let mut request = [&[0x11, 1][..], &encode_value(&topic), &[0x18, 0, 0]].concat();
    Requester::new(&[], &Hash::default(), Precision::Short, 0)
        .create_summary()
        .unwrap()
        .encode(&mut request);
    let _peers = [(); 100].map(|()| {
        let mut peer = RawPeer::connect(&relay, false);
        peer.send_message(Protocol::Session, &request).unwrap();
        peer
    });
    let follower = TestNode::start_device(&[&relay]);
    follower.follow_user(&relay);
    wait_until("the follower has every entry", || {
        follower.get("/v1/status")["entry_count"] == 50
    });
    assert!(!relay.read_log().contains("disconnecting peer"));
    assert_still_syncs(&relay);
}
