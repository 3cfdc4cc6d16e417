//! The link handshake, and the frames inside authenticated records.

use shardfeed_core::codec::write_varint;
use shardfeed_core::{Instant, Secret};
use shardfeed_sync::link::{
    AddressScope, EgressEvent, EgressScheduler, Link, LinkConfig, LinkEvent, Protocol, RelayChoice,
    Release,
};
use shardfeed_sync::{LinkId, MAX_MESSAGE_BYTES, Priority, Role};

use crate::Seeds;
use crate::fixture::create_rng;
use crate::script::{iter_steps, write_step};

const LINK: LinkId = LinkId(0);
const ROLES: [Role; 2] = [Role::Initiator, Role::Responder];

struct LinkEnd(EgressScheduler);

impl LinkEnd {
    fn new(role: Role) -> Self {
        let rng = &mut create_rng(role as u64);
        let config = LinkConfig {
            role,
            static_secret: Secret::generate(rng),
            is_relay: false,
            expected_key: None,
            relay_choice: RelayChoice::Any,
            address_scope: AddressScope::default(),
            return_policy: Default::default(),
            release: Release::CURRENT,
            transport: Default::default(),
        };
        let mut link = Link::new(Instant::ZERO, &config, rng).unwrap();
        link.send_message(Priority::Control, Protocol::Session, vec![0; 40])
            .unwrap();
        let mut scheduler = EgressScheduler::new(Default::default(), None);
        scheduler.insert_link(LINK, link);
        Self(scheduler)
    }

    /// Delivers stream bytes and returns the reply.
    fn exchange_bytes(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        let link = self.0.get_link_mut(LINK)?;
        link.handle_bytes(Instant::ZERO, bytes).ok()?;
        while let Some(event) = link.poll_event() {
            if let LinkEvent::Message(_, message) = event {
                assert!(message.len() <= MAX_MESSAGE_BYTES);
            }
        }
        let mut reply = Vec::new();
        while let Some(event) = self.0.poll_event(Instant::ZERO) {
            if let EgressEvent::Transmit(_, bytes) = event {
                reply.extend(bytes);
            }
        }
        Some(reply)
    }
}

/// The first byte selects the role and the size of the reads that deliver the other bytes.
pub(crate) fn receive_stream(input: &[u8]) -> Option<()> {
    let (selector, stream) = input.split_first()?;
    let mut end = LinkEnd::new(ROLES[usize::from(selector & 1)]);
    stream
        .chunks(usize::from(selector >> 1) + 1)
        .try_for_each(|bytes| end.exchange_bytes(bytes).map(drop))
}

pub(crate) fn create_stream_seeds() -> Seeds {
    let (mut ends, mut seeds, mut bytes) = (
        ROLES.map(LinkEnd::new),
        vec![vec![40], vec![41]],
        Vec::new(),
    );
    for index in [0, 1, 0, 1, 0] {
        seeds[index].extend(&bytes);
        bytes = ends[index].exchange_bytes(&bytes).unwrap();
    }
    seeds
}

/// Completes a handshake, then encrypts each body as a record and sends it `opcode + 1` times.
pub(crate) fn receive_records(script: &[u8]) -> Option<()> {
    let [mut sender, mut receiver] = ROLES.map(LinkEnd::new);
    let first = sender.exchange_bytes(&[]).unwrap();
    let second = receiver.exchange_bytes(&first).unwrap();
    receiver
        .exchange_bytes(&sender.exchange_bytes(&second).unwrap())
        .unwrap();
    let link = sender.0.get_link_mut(LINK).unwrap();
    for (opcode, plaintext) in iter_steps(script).take(8) {
        for _ in 0..=opcode {
            let mut record = Vec::new();
            link.seal_record(plaintext, &mut record).ok()?;
            receiver.exchange_bytes(&record)?;
        }
    }
    Some(())
}

/// Returns an acknowledgement, a request for one and a fragment with each combination of flags.
pub(crate) fn create_record_seeds() -> Seeds {
    let (mut plaintext, mut script) = (Vec::new(), Vec::new());
    write_varint(&mut plaintext, 10 << 5);
    let (timestamp, acknowledgement_request) = (0_u16, 1);
    plaintext.extend(timestamp.to_le_bytes());
    plaintext.push(acknowledgement_request);
    for flags in 8..32 {
        write_varint(&mut plaintext, 4 << 5 | flags);
        plaintext.extend(b"body");
    }
    write_step(&mut script, 1, &plaintext);
    vec![script]
}
