//! Session messages fed to a replicator over a real store, and reconciliation summaries.

use std::convert::Infallible;
use std::time::Duration;

use shardfeed_core::codec::Reader;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::Head;
use shardfeed_core::{Hash, Instant, LogId, PeerKey, Secret, Subscription};
use shardfeed_store::Store;
use shardfeed_sync::reconcile::{Precision, Requester, Responder, Summary};
use shardfeed_sync::session::{Replicator, ReplicatorConfig, ReplicatorEvent, SessionId};
use shardfeed_sync::{CircuitId, LinkId, Locality, MAX_MESSAGE_BYTES, PeerInfo, Role};

use crate::Seeds;
use crate::fixture::{AUTHOR, FIXTURE, MEMBER, create_rng};
use crate::script::{iter_steps, write_step};

/// The flags in the first byte of an input.
mod flag {
    pub(super) const IS_AUTHOR: u8 = 1;
    pub(super) const AUTHOR_IS_RELAY: u8 = 2;
    pub(super) const MEMBER_IS_RELAY: u8 = 4;
    pub(super) const IS_CIRCUIT: u8 = 8;
}

/// This opcode reopens the session. Any other is a number of seconds that elapse after its message.
const RECONNECT: u8 = u8::MAX;

struct SessionEnd<'a> {
    replicator: Replicator,
    store: &'a mut Store,
    session: SessionId,
    peer: PeerInfo,
    circuit_subscription: Subscription,
    now: Instant,
}

impl<'a> SessionEnd<'a> {
    fn new(flags: u8, store: &'a mut Store, subscriptions: &[Subscription]) -> Self {
        let side = usize::from(flags & flag::IS_AUTHOR);
        let is_relay = [flag::MEMBER_IS_RELAY, flag::AUTHOR_IS_RELAY].map(|mask| flags & mask != 0);
        let keys = [1, 2].map(|byte| PeerKey([byte; 32]));
        let mut replicator = Replicator::new(
            ReplicatorConfig {
                local_key: keys[side],
                is_relay: is_relay[side],
            },
            Default::default(),
            create_rng(side as u64),
        );
        for (byte, subscription) in (0..4).zip(subscriptions) {
            let key = (!subscription.topic.is_public()).then(|| Secret::from_bytes([byte; 32]));
            replicator.subscribe(Instant::ZERO, subscription.clone(), key);
        }
        replicator.set_service(
            Instant::ZERO,
            Secret::from_bytes([9; 32]),
            Hash(keys[side].0),
        );
        let mut end = Self {
            replicator,
            store,
            session: if flags & flag::IS_CIRCUIT == 0 {
                SessionId::Link(LinkId(0))
            } else {
                SessionId::Circuit(CircuitId(0))
            },
            peer: PeerInfo {
                key: keys[1 - side],
                role: [Role::Initiator, Role::Responder][side],
                handshake_hash: Hash([3; 32]),
                kind: shardfeed_sync::LinkKind::from_roles(
                    is_relay[side],
                    is_relay[1 - side],
                    false,
                ),
                is_relay: is_relay[1 - side],
                locality: Locality::Local,
                is_pinned: false,
                round_trip_time: Duration::from_millis(10),
            },
            circuit_subscription: subscriptions[1].clone(),
            now: Instant::ZERO,
        };
        end.reopen_session();
        end
    }

    fn reopen_session(&mut self) {
        self.replicator
            .close_session(self.now, self.store, self.session);
        match &mut self.session {
            SessionId::Link(link) => {
                link.0 += 1;
                self.replicator
                    .open_link_session(self.now, self.store, *link, &self.peer);
            }
            SessionId::Circuit(circuit) => {
                circuit.0 += 1;
                self.replicator.open_circuit_session(
                    self.now,
                    *circuit,
                    self.circuit_subscription.clone(),
                    self.peer.role,
                    self.peer.handshake_hash,
                );
            }
        }
    }

    /// Returns the replies, or `None` if the session failed.
    fn run_step(&mut self, opcode: u8, message: &[u8]) -> Option<Vec<Vec<u8>>> {
        if opcode == RECONNECT {
            self.reopen_session();
        }
        if !message.is_empty()
            && let Err(error) =
                self.replicator
                    .handle_message(self.now, self.store, self.session, message)
        {
            assert!(
                !error.is_storage_failure(),
                "a message caused a local failure: {error}"
            );
            return None;
        }
        if opcode != RECONNECT {
            self.now = self.now + Duration::from_secs(opcode.into());
        }
        self.replicator.handle_timeout(self.now, self.store);
        let changes = self.store.take_unhandled_changes();
        self.replicator
            .handle_commit(self.now, self.store, &changes);
        let mut replies = Vec::new();
        while let Some((_, reply)) =
            self.replicator
                .poll_transmit(self.now, self.store, self.session, true)
        {
            assert!(reply.len() <= MAX_MESSAGE_BYTES);
            replies.push(reply);
        }
        while let Some(event) = self.replicator.poll_event() {
            if let ReplicatorEvent::SessionFailed { error, .. } = event {
                assert!(
                    !error.is_storage_failure(),
                    "a reply caused a local failure: {error}"
                );
                return None;
            }
        }
        Some(replies)
    }
}

pub(crate) fn run_script(input: &[u8]) -> Option<()> {
    let (flags, script) = input.split_first()?;
    FIXTURE.with_borrow_mut(|fixture| {
        let subscriptions = fixture.list_subscriptions();
        let store = &mut fixture.stores[if flags & flag::IS_AUTHOR == 0 {
            MEMBER
        } else {
            AUTHOR
        }];
        let mut end = SessionEnd::new(*flags, store, &subscriptions);
        let result = iter_steps(script)
            .try_for_each(|(opcode, message)| end.run_step(opcode, message).map(drop));
        end.reopen_session();
        end.store.rollback().unwrap();
        result
    })
}

/// Syncs the member with the author, then again after a reconnection, and records both directions.
fn record_exchange(flags: u8) -> [Vec<u8>; 2] {
    let (mut stores, subscriptions) = FIXTURE.with_borrow(|fixture| {
        (
            [MEMBER, AUTHOR].map(|index| fixture.stores[index].copy_to_memory().unwrap()),
            fixture.list_subscriptions(),
        )
    });
    let mut scripts = [vec![flags], vec![flags | flag::IS_AUTHOR]];
    let mut ends: Vec<_> = scripts
        .iter()
        .zip(&mut stores)
        .map(|(script, store)| SessionEnd::new(script[0], store, &subscriptions))
        .collect();
    for opcode in [0, 1, 5, RECONNECT] {
        let mut steps =
            std::collections::VecDeque::from([0, 1].map(|side| (side, opcode, Vec::new())));
        while let Some((side, opcode, message)) = steps.pop_front() {
            write_step(&mut scripts[side], opcode, &message);
            let replies = ends[side]
                .run_step(opcode, &message)
                .expect("an honest peer is accepted");
            steps.extend(replies.into_iter().map(|reply| (1 - side, 0, reply)));
        }
    }
    scripts
}

pub(crate) fn create_seeds() -> Seeds {
    let kinds = [
        0,
        flag::AUTHOR_IS_RELAY,
        flag::AUTHOR_IS_RELAY | flag::MEMBER_IS_RELAY,
        flag::IS_CIRCUIT,
    ];
    kinds.into_iter().flat_map(record_exchange).collect()
}

fn create_heads(head_count: u8) -> Vec<Head> {
    let heads = (0..head_count).map(|index| {
        let hash = compute_hash("fuzz head", &[&[index]]);
        Head {
            log_id: LogId(hash.0),
            sequence: 1 << (index % 40),
            hash,
        }
    });
    heads.collect()
}

/// The first byte is the number of local heads. Each step is a summary of one reconciliation.
pub(crate) fn reconcile_summaries(input: &[u8]) -> Option<()> {
    let (head_count, script) = input.split_first()?;
    let heads = create_heads(*head_count);
    let mut responder = Responder::new(heads.first().map(|head| head.log_id));
    for (_, bytes) in iter_steps(script) {
        let summary = Summary::decode(&mut Reader::new(bytes)).ok()?;
        if let Some(difference) = responder.handle_summary(summary, &heads, &Hash::default()) {
            let Ok(requests) = difference.list_requests(|_, _| Ok::<_, Infallible>(None));
            assert!(
                requests
                    .iter()
                    .all(|request| heads.iter().any(|head| head.log_id == request.log_id))
            );
            break;
        }
    }
    Some(())
}

pub(crate) fn create_summary_seeds() -> Seeds {
    let mut seeds = Vec::new();
    for head_count in [0, 3, 20, 120] {
        for precision in [Precision::Short, Precision::Exact] {
            let mut requester =
                Requester::new(&create_heads(head_count), &Hash::default(), precision, 2);
            let mut script = vec![head_count + 2];
            for summary in std::iter::from_fn(|| requester.create_summary()).take(3) {
                let mut bytes = Vec::new();
                summary.encode(&mut bytes);
                write_step(&mut script, 0, &bytes);
            }
            seeds.push(script);
        }
    }
    seeds
}
