//! The limits on forwarding, at their real values.

use shardfeed_core::codec::encode_value;
use shardfeed_core::{Selection, Subscription, Topic, UserId};

use super::network::Network;
use super::seconds;
use crate::LinkId;
use crate::router::RouterError;
use crate::router::limits::{
    MAX_CHANNEL_COUNT, MAX_CHANNELS_PER_LINK, MAX_CHANNELS_PER_TRUSTED_LINK,
    MAX_SUBSCRIPTION_BYTES, MAX_TREE_DEPTH, MAX_UPDATE_BYTES,
};
use crate::router::wire::{Destination, Frame, OpenRequest};

const RELAY: usize = 0;

/// Returns a relay and its links to `phone_count` phones that subscribe to nothing.
fn create_relay(phone_count: usize) -> (Network, Vec<LinkId>) {
    let mut network = Network::new(1);
    network.add_relay(&[]);
    for _ in 0..phone_count {
        network.add_phone(&[RELAY]);
    }
    network.run_for(seconds(5));
    let links = network.list_links(RELAY);
    (network, links)
}

fn inject_frame(
    network: &mut Network,
    node: usize,
    link: LinkId,
    frame: &Frame<'_>,
) -> Result<(), RouterError> {
    network.nodes[node]
        .router
        .handle_message(network.now, link, &encode_value(frame))
}

/// Declares `channel_count` topics that no other link declares, and returns how many `node` has.
fn declare_channels(
    network: &mut Network,
    node: usize,
    link: LinkId,
    channel_count: usize,
) -> usize {
    for alias in 0..channel_count as u32 {
        let mut user_id = UserId([link.0 as u8; 32]);
        user_id.0[..4].copy_from_slice(&alias.to_be_bytes());
        let subscription = Topic::User(user_id).into();
        inject_frame(
            network,
            node,
            link,
            &Frame::DeclarePublic {
                alias,
                subscription,
            },
        )
        .unwrap();
    }
    network.nodes[node].router.get_status().channel_count
}

#[test]
fn a_route_beyond_the_greatest_depth_is_ignored() {
    let (mut network, _) = create_relay(0);
    let depth = usize::from(MAX_TREE_DEPTH);
    for parent in 0..=depth {
        network.add_phone(&[parent]);
    }
    network.run_for(seconds(300));
    let get_depth = |node: usize| network.nodes[node].router.get_status().tree_depth;
    assert_eq!([depth, depth + 1].map(get_depth), [MAX_TREE_DEPTH, 0]);
}

#[test]
fn channels_per_node_are_limited() {
    let (mut network, links) = create_relay(MAX_CHANNEL_COUNT / MAX_CHANNELS_PER_LINK + 1);
    let counts = links
        .iter()
        .map(|link| declare_channels(&mut network, RELAY, *link, MAX_CHANNELS_PER_LINK));
    assert_eq!(counts.max(), Some(MAX_CHANNEL_COUNT));
}

#[test]
fn a_pinned_relay_has_its_own_channel_limit() {
    let (mut network, _) = create_relay(0);
    let peer = network.add_relay(&[RELAY]);
    network.run_for(seconds(5));
    let parent = network.get_parent(peer).unwrap_or(peer);
    let link = network.list_links(parent)[0];
    assert_eq!(
        declare_channels(
            &mut network,
            parent,
            link,
            MAX_CHANNELS_PER_TRUSTED_LINK + 1
        ),
        MAX_CHANNELS_PER_TRUSTED_LINK
    );
}

#[test]
fn an_oversized_public_subscription_is_an_error() {
    let (mut network, links) = create_relay(1);
    let results = [
        (0, MAX_SUBSCRIPTION_BYTES / 128 - 1),
        (1, MAX_SUBSCRIPTION_BYTES / 128),
    ]
    .map(|(alias, purpose_count)| {
        let purposes = (0..purpose_count).map(|index| format!("{index:127}"));
        let subscription = Subscription {
            topic: Topic::User(UserId::default()),
            selection: Selection::Purposes(purposes.collect()),
        };
        inject_frame(
            &mut network,
            RELAY,
            links[0],
            &Frame::DeclarePublic {
                alias,
                subscription,
            },
        )
    });
    assert_eq!(results, [Ok(()), Err(RouterError::InvalidSubscription)]);
}

#[test]
fn a_link_holds_at_most_8_tunnels() {
    let (mut network, links) = create_relay(1);
    let request = OpenRequest {
        destination: Destination::NearestRelay,
        hop_count: 0,
        starts_handshake: false,
        is_urgent: false,
    };
    for number in (0..40).step_by(2) {
        inject_frame(
            &mut network,
            RELAY,
            links[0],
            &Frame::Open { number, request },
        )
        .unwrap();
    }
    assert_eq!(network.nodes[RELAY].router.get_status().circuit_count, 8);
}

#[test]
fn an_oversized_update_is_not_sent() {
    let is_sent = [MAX_UPDATE_BYTES, MAX_UPDATE_BYTES + 1].map(|byte_count| {
        let mut network = Network::new(1);
        let [sender, receiver] = [(); 2].map(|()| network.add_member(&[], &[0]));
        let link = network.connect_nodes(sender, receiver);
        network.run_for(seconds(5));
        // The length prefix takes 3 bytes.
        let message = encode_value(&vec![0_u32; byte_count - 3]);
        let node = &mut network.nodes[sender];
        node.router.publish_update(
            network.now,
            node.channels[&0],
            crate::router::UpdateKind::Live,
            &message,
            &[],
        );
        network.run_for(seconds(5));
        network.sent_bytes[&link] > byte_count
    });
    assert_eq!(is_sent, [true, false]);
}

#[test]
fn a_device_holds_less_sealed_data_than_a_relay() {
    let mut network = Network::new(1);
    let nodes = [network.add_phone(&[]), network.add_relay(&[])];
    assert_eq!(
        nodes.map(|node| network.nodes[node].router.config.repair.max_held_bytes),
        [128 << 20, 384 << 20]
    );
}
