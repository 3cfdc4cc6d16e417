//! Peers that stall, lie or exceed limits.

use std::sync::Arc;

use proptest::prelude::*;
use shardfeed_core::replica::ReplicaError;
use shardfeed_core::{Hash, Selection, Subscription};

use super::network::{Network, create_group_topic, create_user_topic};
use super::{create_pair, create_user_topics};
use crate::reconcile::{Precision, Requester};
use crate::session::frame::{Frame, PullBasis, PullRequest, Target, TopicFrame, TopicState};
use crate::session::limits::{
    MAX_CONCURRENT_PULLS, MAX_SLOTS, MAX_TABLE_PURPOSES, MAX_UNPINNED_RELAY_SESSIONS,
    MAX_UNPRODUCTIVE_HEADS_PER_SECOND,
};
use crate::session::table::{Answer, SlotProposal};
use crate::session::{ReplicatorEvent, SessionError, SessionId};

const DEVICE: usize = 0;
const RELAY: usize = 1;

fn encode_frames<'a>(frames: impl IntoIterator<Item = (usize, TopicFrame<'a>)>) -> Vec<u8> {
    let mut message = Vec::new();
    for (slot, frame) in frames {
        Frame::Topic(Target::Slot(slot as u32), frame).encode(&mut message);
    }
    message
}

fn connect_device_to_relay(topics: &[shardfeed_core::Topic]) -> (Network, SessionId) {
    let mut network = Network::new(1);
    network.add_device(topics);
    network.add_relay();
    network.fill_topics(DEVICE, topics, 1, 1);
    let link = network.open_link(DEVICE, RELAY);
    network.run_seconds(2);
    (network, link)
}

#[track_caller]
fn assert_limit_exceeded(result: Result<(), SessionError>, expected: usize) {
    assert!(
        matches!(result, Err(SessionError::LimitExceeded { limit, .. }) if limit == expected),
        "{result:?}"
    );
}

#[test]
fn a_stalling_peer_is_bypassed_and_then_dropped() {
    let topic = create_user_topic(0);
    let mut network = create_pair(&[topic]);
    let honest = network.add_device(&[topic]);
    network.nodes[1].sends_batches = false;
    for peer in [1, honest] {
        network.fill_topics(peer, &[topic], 1, 5);
        network.open_link(0, peer);
        network.run_seconds(1);
    }
    network.run_seconds(10);
    assert_eq!(network.nodes[0].replica.get_sequence(topic, 0), Some(5));
    network.run_seconds(120);
    assert_eq!(
        network.count_events(0, |event| matches!(
            event,
            ReplicatorEvent::SessionFailed {
                error: SessionError::Stalled(_),
                ..
            }
        )),
        1
    );
}

#[test]
fn a_forged_batch_ends_the_session() {
    let (mut network, link) = connect_device_to_relay(&create_user_topics(1));
    let push = TopicFrame::Push {
        state: TopicState {
            digest: 1,
            weight: 9,
        },
        batch: &[0xff; 20],
    };
    let result = network.deliver_message(RELAY, link, &encode_frames([(0, push)]));
    assert!(
        matches!(
            result,
            Err(SessionError::Replica(ReplicaError::InvalidBatch(_)))
        ),
        "{result:?}"
    );
    assert!(!network.is_synced(link));
}

fn create_pull_of_everything() -> TopicFrame<'static> {
    let summary = Requester::new(&[], &Hash::default(), Precision::Short, 0)
        .create_summary()
        .unwrap();
    TopicFrame::Pull(PullRequest {
        include_excerpts: false,
        options: Default::default(),
        digest_hint: 0,
        has_read_key: false,
        basis: PullBasis::Summary(summary),
    })
}

#[test]
fn a_group_is_not_served_without_proof_of_its_key() {
    for proof in [None, Some([1; 10])] {
        let (mut network, link) = connect_device_to_relay(&[create_group_topic(1)]);
        let pulls = encode_frames((0..32).map(|slot| (slot, create_pull_of_everything())));
        network.deliver_message(DEVICE, link, &pulls).unwrap();
        assert_eq!(network.run_seconds(1), 0);
        let answers = encode_frames((0..32).map(|slot| {
            (
                slot,
                TopicFrame::Answer(Answer {
                    proof,
                    selection: Selection::Complete,
                }),
            )
        }));
        let result = network.deliver_message(DEVICE, link, &[answers, pulls].concat());
        assert!(
            matches!(
                result,
                Err(SessionError::ProtocolViolation(
                    "answer without proof of the key"
                ))
            ),
            "{result:?}"
        );
    }
}

#[test]
fn too_many_subscriptions_are_refused() {
    let (mut network, link) = connect_device_to_relay(&[]);
    let offers = (0..=MAX_SLOTS).map(|slot| {
        (
            slot,
            TopicFrame::SlotProposal(SlotProposal::Named(Arc::new(
                create_user_topic(slot as u32).into(),
            ))),
        )
    });
    assert_limit_exceeded(
        network.deliver_message(RELAY, link, &encode_frames(offers)),
        MAX_SLOTS,
    );
}

#[test]
fn too_many_purposes_are_refused() {
    let (mut network, link) = connect_device_to_relay(&[]);
    let selection = Selection::Purposes((0..40_000).map(|index| index.to_string()).collect());
    let create_proposal = |slot: usize| {
        SlotProposal::Named(Arc::new(Subscription {
            topic: create_user_topic(slot as u32),
            selection: selection.clone(),
        }))
    };
    let offers = (0..2).map(|slot| (slot, TopicFrame::SlotProposal(create_proposal(slot))));
    assert_limit_exceeded(
        network.deliver_message(RELAY, link, &encode_frames(offers)),
        MAX_TABLE_PURPOSES,
    );
}

#[test]
fn too_many_concurrent_pulls_are_refused() {
    let (mut network, link) = connect_device_to_relay(&create_user_topics(100));
    let pulls = encode_frames((0..100).map(|slot| (slot, create_pull_of_everything())));
    assert_limit_exceeded(
        network.deliver_message(RELAY, link, &pulls),
        MAX_CONCURRENT_PULLS,
    );
}

#[test]
fn a_flood_of_pulls_that_transfer_nothing_is_refused() {
    let (mut network, link) = connect_device_to_relay(&[]);
    network.subscribe(DEVICE, create_user_topic(0).into());
    network.run_seconds(1);
    let pulls = encode_frames((0..30_000).map(|_| (0, create_pull_of_everything())));
    let result = (0..10).try_for_each(|_| network.deliver_message(RELAY, link, &pulls));
    assert_limit_exceeded(result, MAX_UNPRODUCTIVE_HEADS_PER_SECOND);
}

#[test]
fn too_many_unpinned_relays_are_refused() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    for _ in 0..MAX_UNPINNED_RELAY_SESSIONS + 2 {
        let peer = network.add_relay();
        network.open_link(peer, relay);
    }
    network.run_seconds(1);
    assert_eq!(
        network.count_events(relay, |event| matches!(
            event,
            ReplicatorEvent::SessionFailed { .. }
        )),
        2
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 1_000, ..ProptestConfig::default() })]

    #[test]
    fn a_session_survives_a_message_exactly_if_it_accepts_it(header in 0_u8..0x60, body in prop::collection::vec(0_u8..8, 0..16), receiver in 0_usize..2) {
        let (mut network, link) = connect_device_to_relay(&create_user_topics(2));
        let is_accepted = network.deliver_message(receiver, link, &[&[header], &body[..]].concat()).is_ok();
        // A removed session ignores messages; a live one rejects this truncated frame.
        prop_assert_eq!(network.deliver_message(receiver, link, &[0x80]).is_err(), is_accepted);
    }
}
