//! Neighbours and partners that lie, stall or exceed limits.

use proptest::prelude::*;
use rand::SeedableRng;
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{GroupId, Hash, SeededRng, Topic, UserId};

use super::network::Network;
use super::node::{Behaviour, create_spec};
use super::seconds;
use crate::LinkId;
use crate::router::channel::{ChildMessage, Chunk, Update};
use crate::router::circuit::Purpose;
use crate::router::circuit::endpoint::{MAX_RECORD_BYTES, WINDOW_BYTES};
use crate::router::keys::{ChannelKey, ChannelName, Possession, Tag};
use crate::router::limits::{MAX_CHANNELS_PER_LINK, MAX_CIRCUITS_PER_LINK, UPDATE_BURST_BYTES};
use crate::router::wire::{Destination, Frame, OpenRequest, Signal};
use crate::router::{Router, RouterError, UpdateKind};

/// A relay with one honest member, and a link on which the test plays a second member.
struct Fixture {
    network: Network,
    link: LinkId,
    honest_link: LinkId,
}

impl Fixture {
    fn new() -> Self {
        let mut network = Network::new(1);
        network.format = crate::router::BatchFormat::Unsupported;
        let relay = network.add_relay(&[]);
        let [honest_link, link] = [(); 2].map(|()| {
            let member = network.add_member(&[], &[]);
            network.connect_nodes(member, relay)
        });
        network.run_for(seconds(5));
        Self {
            network,
            link,
            honest_link,
        }
    }

    fn get_relay(&mut self) -> &mut Router {
        &mut self.network.nodes[0].router
    }

    fn get_binding(&mut self, link: LinkId) -> Hash {
        self.get_relay().neighbours[&link].binding
    }

    fn inject_bytes(&mut self, bytes: &[u8]) -> Result<(), RouterError> {
        let (now, link) = (self.network.now, self.link);
        self.get_relay().handle_message(now, link, bytes)
    }

    fn inject_frame(&mut self, frame: &Frame<'_>) -> Result<(), RouterError> {
        self.inject_bytes(&encode_value(frame))
    }
}

fn derive_group_keys(group: u32) -> (Tag, ChannelKey) {
    match ChannelKey::from_spec(create_spec(group)) {
        (ChannelName::Private(tag), key) => (tag, key),
        (name, _) => panic!("{name:?} is not private"),
    }
}

#[test]
fn a_declaration_needs_a_proof_for_this_link_that_covers_every_tag() {
    let mut fixture = Fixture::new();
    let [binding, other_binding] =
        [fixture.link, fixture.honest_link].map(|link| fixture.get_binding(link));
    let (own, observed) = (derive_group_keys(1), derive_group_keys(2));
    let mut rng = SeededRng::seed_from_u64(1);
    let mut declare = |proof| {
        fixture.inject_frame(&Frame::DeclarePrivate {
            channels: vec![(Some(10), own.0), (Some(11), observed.0)],
            proof,
        })
    };

    assert_eq!(declare(None), Err(RouterError::InvalidProof));
    let replayed = Possession::prove(&other_binding, &[own.clone(), observed.clone()], &mut rng);
    assert_eq!(declare(Some(replayed)), Err(RouterError::InvalidProof));
    let with_wrong_key = Possession::prove(
        &binding,
        &[own.clone(), (observed.0, own.1.clone())],
        &mut rng,
    );
    assert_eq!(
        declare(Some(with_wrong_key)),
        Err(RouterError::InvalidProof)
    );
    assert_eq!(
        declare(Some(Possession::prove(
            &binding,
            &[own.clone(), observed.clone()],
            &mut rng
        ))),
        Ok(())
    );
}

#[test]
fn public_declarations_are_validated_and_limited() {
    let mut fixture = Fixture::new();
    let mut declare = |alias, topic: Topic| {
        fixture.inject_frame(&Frame::DeclarePublic {
            alias,
            subscription: topic.into(),
        })
    };
    assert_eq!(
        declare(1, Topic::Group(GroupId::default())),
        Err(RouterError::InvalidSubscription)
    );
    assert_eq!(
        declare(1, Topic::PrivateShards(UserId::default())),
        Err(RouterError::InvalidSubscription)
    );
    assert_eq!(
        declare(0, Topic::User(UserId::default())),
        Err(RouterError::DuplicateAlias(0))
    );
    for alias in 1..MAX_CHANNELS_PER_LINK as u32 + 100 {
        declare(
            alias,
            Topic::User(UserId(compute_hash("test user", &[&alias.to_le_bytes()]).0)),
        )
        .unwrap();
    }
    assert_eq!(
        fixture.get_relay().get_status().channel_count,
        MAX_CHANNELS_PER_LINK
    );
}

#[test]
fn circuits_per_link_are_limited() {
    let mut fixture = Fixture::new();
    fixture.network.add_entries(0, 0, &[]);
    let (tag, key) = derive_group_keys(0);
    let destination = Destination::Neighbour {
        tag,
        token: key.compute_direct_token(&fixture.get_binding(fixture.link)),
    };
    let request = OpenRequest {
        destination,
        hop_count: 0,
        starts_handshake: false,
        is_urgent: false,
    };
    assert_eq!(
        fixture.inject_frame(&Frame::Open { number: 1, request }),
        Err(RouterError::InvalidCircuitNumber(1))
    );
    for index in 0..2 * MAX_CIRCUITS_PER_LINK as u64 {
        fixture
            .inject_frame(&Frame::Open {
                number: index * 2,
                request,
            })
            .unwrap();
    }
    assert_eq!(
        fixture.get_relay().get_status().circuit_count,
        MAX_CIRCUITS_PER_LINK
    );
    fixture.network.run_for(seconds(60));
    assert_eq!(fixture.get_relay().get_status().circuit_count, 0);
}

#[test]
fn a_sender_that_ignores_the_window_is_reset() {
    let mut fixture = Fixture::new();
    fixture.network.nodes[2].behaviour = Behaviour::Stalling;
    fixture.network.add_entries(2, 0, &[1]);
    fixture.network.run_for(seconds(3));
    assert_eq!(fixture.get_relay().get_status().circuit_count, 1);
    for _ in 0..100 {
        fixture
            .inject_frame(&Frame::Circuit {
                number: 1,
                signal: Signal::Data(&[0; MAX_RECORD_BYTES]),
            })
            .unwrap();
        assert!(fixture.get_relay().get_status().queued_bytes <= WINDOW_BYTES + MAX_RECORD_BYTES);
    }
    let status = fixture.get_relay().get_status();
    assert_eq!((status.circuit_count, status.queued_bytes), (0, 0));
}

#[test]
fn an_update_flood_is_cut_to_the_burst_limit() {
    let mut fixture = Fixture::new();
    for index in 0..1000_u32 {
        fixture
            .inject_frame(&Frame::Up {
                alias: 0,
                message: ChildMessage::Update(Update {
                    kind: UpdateKind::Backlog,
                    hop_count: 0,
                    chunk: Chunk {
                        labels: &[],
                        sealed: &index.to_le_bytes().repeat(2_500),
                    },
                }),
            })
            .unwrap();
    }
    fixture.network.run_for(seconds(1));
    let forwarded_bytes = fixture.network.sent_bytes[&fixture.honest_link] as u64;
    assert!(
        forwarded_bytes.abs_diff(UPDATE_BURST_BYTES) < 20_000,
        "{forwarded_bytes} bytes"
    );
    assert_eq!(fixture.network.count_entries(1), 0);
}

#[test]
fn honest_members_converge_despite_a_stalling_or_lying_member() {
    for (seed, behaviour) in
        (0..60).zip([Behaviour::Stalling, Behaviour::Lying].into_iter().cycle())
    {
        let mut network = Network::new(seed);
        let first_relay = network.add_relay(&[]);
        let relays = [first_relay, network.add_relay(&[first_relay])];
        let faulty = network.add_member(&[first_relay], &[]);
        network.nodes[faulty].behaviour = behaviour;
        let members: Vec<_> = (0..2 + seed as usize % 5)
            .map(|index| network.add_member(&[relays[index % 2]], &[]))
            .collect();
        network.run_for(seconds(5));
        network.add_entries(faulty, 0, &[100]);
        network.run_for(seconds(seed * 3));
        for member in &members {
            network.add_entries(*member, 0, &[*member as u32]);
        }
        network.run_for(seconds(60));
        assert!(
            members
                .iter()
                .all(|member| network.count_entries(*member) == members.len()),
            "seed {seed}"
        );
    }
}

#[test]
fn a_probe_routes_around_a_parent_that_drops_everything() {
    for seed in 0..10 {
        let mut network = Network::new(seed);
        let relay = network.add_relay(&[]);
        network.add_member(&[relay], &[1]);
        let parent = network.add_phone(&[relay]);
        let detour = (0..2).fold(relay, |previous, _| network.add_phone(&[previous]));
        let member = network.add_member(&[parent, detour], &[]);
        let is_faulty = seed % 2 == 0;
        network.black_holes.extend(is_faulty.then_some(parent));
        network.run_for(seconds(10));
        assert_eq!(network.is_converged(0), !is_faulty);
        network.run_for(seconds(50));
        assert!(network.is_converged(0));
        assert_eq!(
            network.get_parent(member),
            Some(if is_faulty { detour } else { parent })
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_messages_never_panic(messages in prop::collection::vec(prop::collection::vec(prop_oneof![0..3_u8, 0..23_u8], 0..80), 0..100)) {
        let mut fixture = Fixture::new();
        for message in messages {
            fixture.inject_bytes(&message).ok();
        }
        fixture.network.close_link(fixture.link);
        fixture.network.run_for(seconds(60));
        prop_assert_eq!(fixture.get_relay().get_status().channel_count, 1);
    }
}

#[test]
fn a_circuit_that_returns_to_its_origin_is_refused() {
    let Fixture {
        mut network, link, ..
    } = Fixture::new();
    let (now, author) = (network.now, network.links[&link][0]);
    let node = &mut network.nodes[author];
    let channel = node.channels[&0];
    let alias = node
        .router
        .uplinks
        .get(link)
        .unwrap()
        .get_alias(channel)
        .unwrap();
    let destination = Destination::Subtree {
        alias,
        choice: crate::router::channel::PartnerChoice::Head,
    };
    node.router
        .open_local_circuit(link, Purpose::Channel(channel), destination);
    let mut reflected_count = 0;
    while let Some((_, message)) = node
        .router
        .poll_ready()
        .and_then(|link| node.router.poll_transmit(link, true))
        .or_else(|| node.router.poll_transmit(link, true))
    {
        let mut remaining = &message[..];
        while let Ok((mut frame, rest)) = Frame::decode(remaining) {
            remaining = rest;
            if let Frame::Open { number, .. } | Frame::Circuit { number, .. } = &mut frame {
                *number ^= 1;
                node.router
                    .handle_message(now, link, &encode_value(&frame))
                    .unwrap();
                reflected_count += 1;
            }
        }
    }
    node.dispatch_events(now);
    assert!(reflected_count >= 2, "the handshake was not reflected");
    assert_eq!(node.opened_circuit_count, 0);
}
