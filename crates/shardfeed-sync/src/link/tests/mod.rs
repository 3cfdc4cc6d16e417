mod liveness;
mod release;
mod shared_uplink;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;

use super::*;
use crate::{LinkId, Locality, MAX_MESSAGE_BYTES};

const ID: LinkId = LinkId(0);

fn create_link(role: Role, expected_key: Option<PeerKey>) -> Link {
    create_link_with(role, |config| config.expected_key = expected_key)
}

fn create_link_with(role: Role, modify_config: impl FnOnce(&mut LinkConfig)) -> Link {
    let mut rng = SeededRng::seed_from_u64(role as u64);
    let mut config = LinkConfig {
        role,
        static_secret: Secret::generate(&mut rng),
        is_relay: role == Role::Responder,
        expected_key: None,
        relay_choice: RelayChoice::Any,
        address_scope: AddressScope::default(),
        return_policy: Default::default(),
        release: Release::CURRENT,
        transport: Arc::default(),
    };
    modify_config(&mut config);
    Link::new(Instant::ZERO, &config, &mut rng).unwrap()
}

struct Pair {
    now: Instant,
    ends: [EgressScheduler; 2],
    events: [Vec<LinkEvent>; 2],
    wire_bytes: usize,
}

impl Pair {
    fn new(expected_key: Option<PeerKey>, max_bytes_per_second: Option<u64>) -> Self {
        let mut ends = [
            EgressScheduler::new(Arc::default(), max_bytes_per_second),
            EgressScheduler::new(Arc::default(), None),
        ];
        ends[0].insert_link(ID, create_link(Role::Initiator, expected_key));
        ends[1].insert_link(ID, create_link(Role::Responder, None));
        Self {
            now: Instant::ZERO,
            ends,
            events: Default::default(),
            wire_bytes: 0,
        }
    }

    fn connect(max_bytes_per_second: Option<u64>) -> Self {
        let mut pair = Self::new(None, max_bytes_per_second);
        pair.exchange_bytes().unwrap();
        pair.events = Default::default();
        pair
    }

    /// Returns what the initiator and the responder learn about each other.
    fn establish(choice: RelayChoice, relay_role: Role) -> [PeerInfo; 2] {
        Self::establish_with(|config| {
            (config.is_relay, config.relay_choice) = (config.role == relay_role, choice.clone())
        })
    }

    fn establish_with(modify_config: impl Fn(&mut LinkConfig)) -> [PeerInfo; 2] {
        let mut pair = Self::new(None, None);
        for (end, role) in pair.ends.iter_mut().zip([Role::Initiator, Role::Responder]) {
            let link = create_link_with(role, &modify_config);
            end.remove_link(ID);
            end.insert_link(ID, link);
        }
        pair.exchange_bytes().unwrap();
        pair.events.map(|mut events| match events.pop() {
            Some(LinkEvent::Established(peer)) => peer,
            event => panic!("unexpected event {event:?}"),
        })
    }

    fn take_output(&mut self, index: usize) -> Result<Vec<u8>, LinkError> {
        let mut output = Vec::new();
        while let Some(event) = self.ends[index].poll_event(self.now) {
            match event {
                EgressEvent::Transmit(_, bytes) => output.extend(bytes),
                EgressEvent::Failed(_, error) => return Err(error),
                EgressEvent::Turn(..) | EgressEvent::Stalled(..) => {}
            }
        }
        self.wire_bytes += output.len();
        Ok(output)
    }

    fn deliver_bytes(&mut self, index: usize, bytes: &[u8]) -> Result<(), LinkError> {
        let link = self.ends[index].get_link_mut(ID).unwrap();
        bytes
            .chunks(7)
            .try_for_each(|chunk| link.handle_bytes(self.now, chunk))?;
        self.events[index].extend(std::iter::from_fn(|| link.poll_event()));
        Ok(())
    }

    fn exchange_bytes(&mut self) -> Result<(), LinkError> {
        loop {
            let outputs = [self.take_output(0)?, self.take_output(1)?];
            if outputs.iter().all(Vec::is_empty) {
                return Ok(());
            }
            self.deliver_bytes(1, &outputs[0])?;
            self.deliver_bytes(0, &outputs[1])?;
        }
    }

    fn send_message(&mut self, priority: Priority, message: Vec<u8>) -> Result<(), LinkError> {
        self.ends[0]
            .get_link_mut(ID)
            .unwrap()
            .send_message(priority, Protocol::Session, message)
    }
}

#[test]
fn an_overdue_heartbeat_follows_the_last_handshake_message() {
    let mut pair = Pair::new(None, None);
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let bytes = pair.take_output(sender).unwrap();
        pair.deliver_bytes(receiver, &bytes).unwrap();
    }
    pair.ends[0].mark_backhaul(ID);
    pair.now = pair.now + Duration::from_secs(2);
    assert_eq!(pair.exchange_bytes(), Ok(()));
    assert!(matches!(pair.events[1][..], [LinkEvent::Established(_)]));
}

#[test]
fn handshake_authenticates_both_ends() {
    let mut pair = Pair::new(None, None);
    pair.exchange_bytes().unwrap();
    let ([LinkEvent::Established(responder)], [LinkEvent::Established(initiator)]) =
        (&pair.events[0][..], &pair.events[1][..])
    else {
        panic!("unexpected events {:?}", pair.events);
    };
    assert_eq!(responder.handshake_hash, initiator.handshake_hash);
    assert!(responder.is_relay && !initiator.is_relay);
    assert_eq!(pair.wire_bytes, 210);

    assert_eq!(
        Pair::new(Some(responder.key), None).exchange_bytes(),
        Ok(())
    );
    assert_eq!(
        Pair::new(Some(initiator.key), None).exchange_bytes(),
        Err(LinkError::KeyMismatch {
            expected: initiator.key,
            actual: responder.key
        })
    );
}

#[test]
fn other_protocols_are_refused_at_the_first_byte() {
    assert_eq!(
        Pair::new(None, None).deliver_bytes(1, b"G"),
        Err(LinkError::UnsupportedVersion(b'G'))
    );
}

#[test]
fn urgent_message_overtakes_a_partly_sent_one() {
    let mut pair = Pair::connect(None);
    let large: Vec<u8> = (0..MAX_MESSAGE_BYTES)
        .map(|index| (index % 251) as u8)
        .collect();
    pair.send_message(Priority::CatchUp, large.clone()).unwrap();
    let first_window = pair.take_output(0).unwrap();
    assert!(first_window.len() < 40_000);
    pair.deliver_bytes(1, &first_window).unwrap();
    pair.send_message(Priority::Interactive, vec![1]).unwrap();
    pair.exchange_bytes().unwrap();
    assert_eq!(
        pair.events[1],
        [vec![1], large].map(|message| LinkEvent::Message(Protocol::Session, message))
    );
}

/// Returns the first byte of each message received, while the sender gets one more interactive message
/// than the link can carry in each round trip.
fn list_arrivals_under_flood(pair: &mut Pair, round_trip_count: usize) -> Vec<u8> {
    for _ in 0..round_trip_count {
        pair.send_message(Priority::Interactive, vec![1; 64_000])
            .unwrap();
        for (sender, receiver) in [(0, 1), (1, 0)] {
            pair.now = pair.now + Duration::from_millis(400);
            let bytes = pair.take_output(sender).unwrap();
            pair.deliver_bytes(receiver, &bytes).unwrap();
        }
    }
    let get_first_byte = |event: &LinkEvent| match event {
        LinkEvent::Message(_, message) => Some(message[0]),
        LinkEvent::Established(_) => None,
    };
    pair.events[1].iter().filter_map(get_first_byte).collect()
}

#[test]
fn every_priority_keeps_a_share_under_an_interactive_flood() {
    let mut pair = Pair::connect(None);
    pair.send_message(Priority::CatchUp, vec![2; 100_000])
        .unwrap();
    pair.send_message(Priority::File, vec![3; 30_000]).unwrap();
    let arrivals = list_arrivals_under_flood(&mut pair, 40);
    assert!(
        pair.ends[0]
            .get_link(ID)
            .unwrap()
            .get_queued_bytes(Priority::Interactive)
            > 0
    );
    assert!(
        arrivals.contains(&2) && arrivals.contains(&3),
        "{arrivals:?}"
    );
}

#[test]
fn a_message_never_overtakes_an_earlier_and_more_urgent_one() {
    let mut pair = Pair::connect(None);
    pair.send_message(Priority::Control, vec![0; 200_000])
        .unwrap();
    pair.send_message(Priority::CatchUp, vec![2]).unwrap();
    let mut arrivals = list_arrivals_under_flood(&mut pair, 30);
    arrivals.dedup();
    assert!(arrivals[0] == 0 && arrivals.contains(&2), "{arrivals:?}");
}

#[test]
fn a_device_uses_only_a_relay_that_its_user_chose() {
    use crate::LinkKind::{Direct, Downlink, Uplink};
    let relay_key = match &Pair::establish(RelayChoice::Any, Role::Responder)[0] {
        peer if peer.is_relay => peer.key,
        peer => panic!("expected a relay, got {peer:?}"),
    };
    for (choice, relay_role, expected_kinds) in [
        (RelayChoice::Any, Role::Responder, [Uplink, Downlink]),
        (
            RelayChoice::Keys(vec![relay_key]),
            Role::Responder,
            [Uplink, Downlink],
        ),
        (
            RelayChoice::Keys(Vec::new()),
            Role::Responder,
            [Direct, Direct],
        ),
        (RelayChoice::Any, Role::Initiator, [Direct, Direct]),
    ] {
        assert_eq!(
            Pair::establish(choice, relay_role).map(|peer| peer.kind),
            expected_kinds
        );
    }
}

#[test]
fn modified_record_fails_authentication() {
    let mut pair = Pair::connect(None);
    pair.send_message(Priority::Control, vec![1; 20]).unwrap();
    let mut bytes = pair.take_output(0).unwrap();
    bytes[5] ^= 1;
    assert_eq!(
        pair.deliver_bytes(1, &bytes),
        Err(LinkError::Noise(snow::Error::Decrypt))
    );
}

#[test]
fn message_size_and_queue_size_are_limited() {
    let mut pair = Pair::connect(None);
    assert_eq!(
        pair.send_message(Priority::File, vec![0; MAX_MESSAGE_BYTES + 1]),
        Err(LinkError::MessageTooLarge(MAX_MESSAGE_BYTES + 1))
    );
    for _ in 0..MAX_QUEUED_BYTES / MAX_MESSAGE_BYTES {
        pair.send_message(Priority::File, vec![0; MAX_MESSAGE_BYTES])
            .unwrap();
    }
    assert_eq!(
        pair.send_message(Priority::Control, vec![0]),
        Err(LinkError::QueueOverflow)
    );
    assert_eq!(
        pair.deliver_bytes(1, &[0xff, 0xff]),
        Err(LinkError::InvalidRecordLength(0xffff))
    );
}

#[test]
fn keepalives_sustain_an_idle_link_and_silence_ends_it() {
    let mut pair = Pair::connect(None);
    while pair.now < Instant::ZERO + Duration::from_secs(3600) {
        pair.now = pair.ends[0].poll_timeout().unwrap();
        pair.exchange_bytes().unwrap();
    }
    assert_eq!(pair.wire_bytes, 210 + 2 * 360 * 18);
    pair.now = pair.now + IDLE_TIMEOUT;
    assert_eq!(pair.take_output(0), Err(LinkError::IdleTimeout));
}

#[test]
fn bandwidth_limit_paces_bulk_messages() {
    let mut pair = Pair::connect(Some(100_000));
    for _ in 0..100 {
        pair.send_message(Priority::CatchUp, vec![0; 10_000])
            .unwrap();
    }
    pair.exchange_bytes().unwrap();
    while pair.events[1].len() < 100 {
        pair.now = pair.ends[0].poll_timeout().unwrap();
        pair.exchange_bytes().unwrap();
    }
    assert!(
        (9.0..10.5).contains(&(pair.now - Instant::ZERO).as_secs_f64()),
        "finished at {:?}",
        pair.now
    );
}

#[test]
fn a_small_bulk_message_is_not_acknowledged_by_itself() {
    let mut pair = Pair::connect(None);
    pair.send_message(Priority::CatchUp, vec![0; 1000]).unwrap();
    let bytes = pair.take_output(0).unwrap();
    pair.deliver_bytes(1, &bytes).unwrap();
    assert_eq!(pair.events[1].len(), 1);
    assert_eq!(pair.take_output(1), Ok(Vec::new()));
}

#[test]
fn a_paused_turn_waits_while_queued_messages_leave() {
    let mut pair = Pair::connect(None);
    pair.ends[0].set_sessions_paused(true);
    pair.ends[0].request_turn(ID, Producer::Session);
    pair.send_message(Priority::CatchUp, vec![0; 100_000])
        .unwrap();
    pair.exchange_bytes().unwrap();
    assert_eq!(pair.events[1].len(), 1);
    pair.ends[0].set_sessions_paused(false);
    assert_eq!(
        pair.ends[0].poll_event(pair.now),
        Some(EgressEvent::Turn(ID, Producer::Session))
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..Default::default() })]

    #[test]
    fn messages_arrive_whole_and_in_order_within_a_priority(
        shapes in prop::collection::vec((0_u8..4, 1_usize..40_000), 0..12),
    ) {
        let mut pair = Pair::connect(None);
        let mut expected = Vec::new();
        for (priority_index, length) in shapes {
            let message = Vec::from_iter((priority_index..=u8::MAX).cycle().take(length));
            pair.send_message(frame::PRIORITIES[usize::from(priority_index)], message.clone())?;
            expected.push(LinkEvent::Message(Protocol::Session, message));
        }
        pair.exchange_bytes()?;
        for events in [&mut pair.events[1], &mut expected] {
            events.sort_by_key(|event| match event {
                LinkEvent::Message(_, message) => Some(message[0]),
                LinkEvent::Established(_) => None,
            });
        }
        prop_assert!(pair.events[1] == expected);
    }
}

#[test]
fn both_ends_agree_on_the_locality() {
    use AddressScope::{Discovered, NotPublic, Public};
    for (scopes, expected) in [
        ([NotPublic, NotPublic], Locality::Local),
        ([Discovered, NotPublic], Locality::Local),
        ([Discovered, Public], Locality::Local),
        ([Public, NotPublic], Locality::Remote),
        ([NotPublic, Public], Locality::Remote),
        ([Public, Public], Locality::Remote),
    ] {
        let peers = Pair::establish_with(|config| {
            (config.is_relay, config.address_scope) = (false, scopes[config.role as usize])
        });
        assert_eq!(peers.map(|peer| peer.locality), [expected; 2], "{scopes:?}");
    }
}
