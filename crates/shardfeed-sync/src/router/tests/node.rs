//! A router with a minimal owner.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Instant, PeerKey, Secret, SeededRng};

use crate::CircuitId;
use crate::router::{
    ChannelId, ChannelSpec, ClaimEvent, Claimant, CloseReason, Router, RouterConfig, RouterEvent,
    SharedChanges,
};

pub(super) type GroupIndex = u32;

pub(super) fn create_spec(group: GroupIndex) -> ChannelSpec {
    ChannelSpec::Private(Secret::from_bytes(
        compute_hash("test group", &[&group.to_le_bytes()]).0,
    ))
}

/// How a node behaves in a circuit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Behaviour {
    Honest,
    /// Never sends anything.
    Stalling,
    /// Ends each session without storing anything.
    Declining,
    /// Sends an empty set and then reports a new, meaningless digest.
    Lying,
}

pub(super) struct Node {
    pub(super) config: RouterConfig,
    pub(super) router: Router,
    pub(super) behaviour: Behaviour,
    pub(super) channels: BTreeMap<GroupIndex, ChannelId>,
    pub(super) opened_circuit_count: usize,
    /// The answers to this node's claims.
    pub(super) claim_answers: Vec<(ChannelId, bool)>,
    pub(super) tunnels: BTreeSet<CircuitId>,
    replicas: BTreeMap<ChannelId, BTreeSet<u32>>,
    circuits: BTreeMap<CircuitId, ChannelId>,
}

impl Node {
    pub(super) fn new(seed: u64, is_relay: bool) -> Self {
        let config = RouterConfig {
            local_key: PeerKey(compute_hash("test node", &[&seed.to_le_bytes()]).0),
            is_relay,
        };
        Self {
            config,
            router: Router::new(config, SeededRng::seed_from_u64(seed)),
            behaviour: Behaviour::Honest,
            channels: BTreeMap::new(),
            opened_circuit_count: 0,
            claim_answers: Vec::new(),
            tunnels: BTreeSet::new(),
            replicas: BTreeMap::new(),
            circuits: BTreeMap::new(),
        }
    }

    pub(super) fn get_entries(&self, group: GroupIndex) -> Option<&BTreeSet<u32>> {
        self.replicas.get(self.channels.get(&group)?)
    }

    /// Subscribes to `group` if necessary and stores `entries` without multicasting them.
    pub(super) fn add_entries(
        &mut self,
        now: Instant,
        group: GroupIndex,
        entries: &[u32],
    ) -> ChannelId {
        let channel = *self
            .channels
            .entry(group)
            .or_insert_with(|| self.router.subscribe(now, create_spec(group)));
        self.import_entries(now, channel, &encode_value(entries));
        channel
    }

    /// Handles the router's events and returns whether there was any.
    pub(super) fn dispatch_events(&mut self, now: Instant) -> bool {
        let events: Vec<_> = std::iter::from_fn(|| self.router.poll_event()).collect();
        let has_events = !events.is_empty();
        events
            .into_iter()
            .for_each(|event| self.handle_event(now, event));
        has_events
    }

    fn handle_event(&mut self, now: Instant, event: RouterEvent) {
        match event {
            RouterEvent::CircuitOpened { .. } | RouterEvent::CircuitMessage { .. }
                if self.behaviour == Behaviour::Stalling => {}
            RouterEvent::CircuitOpened {
                circuit, channel, ..
            } => {
                self.opened_circuit_count += 1;
                self.circuits.insert(circuit, channel);
                let entries: Vec<_> = self.replicas[&channel]
                    .iter()
                    .filter(|_| self.behaviour == Behaviour::Honest)
                    .collect();
                self.router
                    .send_circuit(now, circuit, &encode_value(&entries));
            }
            RouterEvent::CircuitMessage { circuit, bytes } => {
                let channel = self.circuits.remove(&circuit).unwrap();
                if self.behaviour != Behaviour::Declining {
                    self.import_entries(now, channel, &bytes);
                }
                if self.behaviour == Behaviour::Lying {
                    self.router.set_fingerprint(
                        now,
                        channel,
                        compute_hash("test lie", &[&circuit.0.to_le_bytes()]),
                    );
                }
                self.router
                    .close_circuit(now, circuit, CloseReason::Finished);
            }
            RouterEvent::Multicast { channel, bytes, .. } => {
                self.import_entries(now, channel, &bytes)
            }
            RouterEvent::Claim { channel, event } => self.handle_claim_event(now, channel, event),
            RouterEvent::TunnelOpened { circuit, .. } => assert!(self.tunnels.insert(circuit)),
            RouterEvent::CircuitClosed { circuit, .. } => {
                self.tunnels.retain(|tunnel| *tunnel != circuit)
            }
            RouterEvent::CircuitWritable { .. } | RouterEvent::PublicInterest { .. } => {}
        }
    }

    /// More than 10 entries need a circuit.
    fn handle_claim_event(&mut self, now: Instant, channel: ChannelId, event: ClaimEvent) {
        match event {
            ClaimEvent::Answered { is_granted, .. } => {
                self.claim_answers.push((channel, is_granted))
            }
            ClaimEvent::Requested { .. } if self.behaviour == Behaviour::Stalling => {}
            ClaimEvent::Requested { token, .. } => {
                let entries = &self.replicas[&channel];
                let batches = Vec::from_iter((entries.len() <= 10).then(|| encode_value(entries)));
                let changes = SharedChanges {
                    weight: entries.len() as u32,
                    batches,
                };
                self.router.share_changes(
                    channel,
                    token,
                    Some(changes).filter(|_| !entries.is_empty()),
                );
            }
            ClaimEvent::Delivered(changes) => {
                changes
                    .batches
                    .iter()
                    .for_each(|batch| self.import_entries(now, channel, batch));
                self.router.finish_delivery(
                    channel,
                    self.replicas[&channel].len() as u32 >= changes.weight,
                );
            }
        }
    }

    fn import_entries(&mut self, now: Instant, channel: ChannelId, bytes: &[u8]) {
        let replica = self.replicas.entry(channel).or_default();
        let initial_count = replica.len();
        replica.extend(decode_value::<Vec<u32>>(bytes).unwrap());
        if replica.len() > initial_count {
            self.router.release_claim(now, channel, Claimant::Offer);
        }
        self.router.set_fingerprint(
            now,
            channel,
            compute_hash("test replica", &[&encode_value(replica)]),
        );
    }
}
