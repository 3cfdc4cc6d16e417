//! Offers and confirmations of a relay at which many devices wait for credit.

use std::time::Duration;

use shardfeed_core::codec::encode_value;

use super::credit::set_pending_bytes;
use super::network::Network;
use super::seconds;
use crate::router::channel::ParentMessage;
use crate::router::wire::Frame;
use crate::router::{ClaimRequest, Claimant};
use crate::{LinkId, Priority};

const STEP: Duration = Duration::from_millis(100);
const OFFER: Frame<'_> = Frame::Down {
    alias: 1000,
    message: ParentMessage::Offer(5000),
};

/// Queues one of `frames` per [`STEP`] while `phone_count` phones wait for credit. Returns the number
/// of frames that the relay has sent after each step.
fn count_sent_frames(phone_count: usize, frames: &[Frame<'_>]) -> Vec<usize> {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let phones = Vec::from_iter((0..phone_count).map(|_| network.add_member(&[relay], &[0])));
    network.run_for(seconds(20));
    set_pending_bytes(&mut network, relay, u64::from(u32::MAX));
    network.run_for(STEP);
    for phone in phones {
        let node = &mut network.nodes[phone];
        let request = ClaimRequest {
            claimant: Claimant::Offer,
            byte_count: 16 * 1024,
            position: 0,
            user_id: shardfeed_core::UserId([0; 32]),
        };
        (node.router).request_claim(network.now, node.channels[&0], request);
    }
    network.run_for(STEP);
    let link: LinkId = network.list_links(relay)[0];
    let (initial_bytes, frame_bytes) = (network.sent_bytes[&link], encode_value(&OFFER).len());
    Vec::from_iter(frames.iter().map(|frame| {
        set_pending_bytes(&mut network, relay, u64::from(u32::MAX));
        (network.nodes[relay].router.outbox).send_frame(link, Priority::Interactive, frame);
        network.run_for(STEP);
        (network.sent_bytes[&link] - initial_bytes).div_ceil(frame_bytes)
    }))
}

#[test]
fn the_offers_of_one_second_leave_together_while_many_devices_wait() {
    let sent_counts = count_sent_frames(64, &[OFFER; 11]);
    assert_eq!(sent_counts[..9], [0; 9]);
    assert!(sent_counts[10] >= 10, "{sent_counts:?}");
}

#[test]
fn another_frame_ends_the_delay_of_offers() {
    assert_eq!(count_sent_frames(64, &[OFFER, Frame::Received]), [0, 2]);
}

#[test]
fn offers_leave_at_once_while_few_devices_wait() {
    assert_eq!(count_sent_frames(3, &[OFFER; 2]), [1, 2]);
}
