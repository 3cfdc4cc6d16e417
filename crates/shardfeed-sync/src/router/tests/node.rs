//! A router with a minimal owner.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Instant, PeerKey, Secret, SeededRng, Topic, UserId};

use crate::CircuitId;
use crate::router::{
    ChannelId, ChannelSpec, ClaimEvent, Claimant, CloseReason, DeltaFormat, DeltaQuery, Demand,
    Router, RouterConfig, RouterEvent, SharedChanges, StateId, UpdateKind,
};

pub(super) type GroupIndex = u32;

/// Indexes from this one on name public topics.
pub(super) const FIRST_PUBLIC_INDEX: GroupIndex = 1 << 24;

pub(super) fn create_spec(group: GroupIndex) -> ChannelSpec {
    let id = compute_hash("test group", &[&group.to_le_bytes()]).0;
    match group {
        ..FIRST_PUBLIC_INDEX => ChannelSpec::Private(Secret::from_bytes(id)),
        _ => ChannelSpec::Public(Topic::User(UserId(id)).into()),
    }
}

/// How a node behaves in a circuit and with updates and deltas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Behaviour {
    Honest,
    /// Never sends anything.
    Stalling,
    /// Ends each session without storing anything, and stores no update.
    Declining,
    /// Sends empty sets and then reports a new, meaningless digest.
    Lying,
}

/// The entries of one group, and the states that they have had.
#[derive(Default)]
struct Replica {
    entries: BTreeSet<u32>,
    history: Vec<BTreeSet<u32>>,
    /// What was published here since the last confirmation.
    unconfirmed: Vec<u32>,
}

fn compute_state(entries: &BTreeSet<u32>) -> StateId {
    compute_hash("test replica", &[&encode_value(entries)]).into()
}

pub(super) struct Node {
    /// What its channels import, if it is set before they are subscribed.
    pub(super) format: DeltaFormat,
    pub(super) exported_delta_count: usize,
    pub(super) offer_count: usize,
    /// How many offers it ignores at first.
    pub(super) dropped_offer_count: usize,
    /// The entries that updates and deltas have delivered, duplicates included.
    pub(super) received_entry_count: usize,
    pub(super) config: RouterConfig,
    pub(super) router: Router,
    pub(super) behaviour: Behaviour,
    pub(super) channels: BTreeMap<GroupIndex, ChannelId>,
    pub(super) opened_circuit_count: usize,
    /// The answers to this node's claims.
    pub(super) claim_answers: Vec<(ChannelId, bool)>,
    pub(super) tunnels: BTreeSet<CircuitId>,
    replicas: BTreeMap<ChannelId, Replica>,
    circuits: BTreeMap<CircuitId, ChannelId>,
}

impl Node {
    pub(super) fn new(seed: u64, is_relay: bool) -> Self {
        let config = RouterConfig {
            local_key: PeerKey(compute_hash("test node", &[&seed.to_le_bytes()]).0),
            is_relay,
            repair: Default::default(),
        };
        Self {
            config,
            router: Router::new(config, SeededRng::seed_from_u64(seed)),
            behaviour: Behaviour::Honest,
            format: DeltaFormat::Packed,
            exported_delta_count: 0,
            offer_count: 0,
            dropped_offer_count: 0,
            received_entry_count: 0,
            channels: BTreeMap::new(),
            opened_circuit_count: 0,
            claim_answers: Vec::new(),
            tunnels: BTreeSet::new(),
            replicas: BTreeMap::new(),
            circuits: BTreeMap::new(),
        }
    }

    pub(super) fn get_entries(&self, group: GroupIndex) -> Option<&BTreeSet<u32>> {
        Some(&self.replicas.get(self.channels.get(&group)?)?.entries)
    }

    /// Subscribes to `group` if necessary and stores `entries` without multicasting them.
    pub(super) fn add_entries(
        &mut self,
        now: Instant,
        group: GroupIndex,
        entries: &[u32],
    ) -> ChannelId {
        let is_new = !self.channels.contains_key(&group);
        let channel = *(self.channels.entry(group))
            .or_insert_with(|| self.router.subscribe(now, create_spec(group)));
        self.import_entries(now, channel, &encode_value(entries));
        if is_new {
            self.confirm_state(now, channel);
        }
        channel
    }

    /// Writes `entry` as its author.
    pub(super) fn publish_entry(&mut self, now: Instant, group: GroupIndex, entry: u32) {
        let (channel, batch) = (
            self.add_entries(now, group, &[]),
            encode_value(&[entry][..]),
        );
        if group >= FIRST_PUBLIC_INDEX {
            self.router.multicast(now, channel, None, &batch);
            return self.import_entries(now, channel, &batch);
        }
        self.router
            .publish_update(now, channel, UpdateKind::Live, &batch);
        self.import_entries(now, channel, &batch);
        self.replicas
            .entry(channel)
            .or_default()
            .unconfirmed
            .push(entry);
    }

    /// Forgets the earlier states of `group`, like a node that was offline during them.
    pub(super) fn clear_history(&mut self, group: GroupIndex) {
        self.replicas
            .entry(self.channels[&group])
            .or_default()
            .history
            .clear();
    }

    fn confirm_state(&mut self, now: Instant, channel: ChannelId) {
        let replica = self.replicas.entry(channel).or_default();
        replica.unconfirmed.clear();
        let mut public_channels = self.channels.range(FIRST_PUBLIC_INDEX..);
        // A public topic has no deltas.
        if public_channels.any(|(_, id)| *id == channel) {
            return;
        }
        self.router
            .set_base(now, channel, compute_state(&replica.entries), self.format);
        self.router.set_demand(now, channel, Demand::OnOffer);
    }

    fn export_delta(&mut self, now: Instant, channel: ChannelId, query: DeltaQuery) {
        let (replica, empty) = (&self.replicas[&channel], BTreeSet::new());
        let base = (replica.history.iter().chain([&empty])).find(|state| {
            self.router
                .is_delta_base(channel, query, compute_state(state))
        });
        let batches = base.map(|base| {
            let entries = replica
                .entries
                .difference(base)
                .filter(|_| self.behaviour == Behaviour::Honest);
            Vec::from_iter(entries.collect::<Vec<_>>().chunks(1000).map(encode_value))
        });
        self.exported_delta_count += usize::from(batches.is_some());
        self.router
            .send_delta(now, channel, query, batches.as_deref(), &[]);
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
            RouterEvent::CircuitOpened { .. }
            | RouterEvent::CircuitMessage { .. }
            | RouterEvent::Update { .. }
            | RouterEvent::DeltaRequested { .. }
            | RouterEvent::InStep { .. }
                if self.behaviour == Behaviour::Stalling => {}
            RouterEvent::CircuitOpened {
                circuit, channel, ..
            } => {
                self.opened_circuit_count += 1;
                self.circuits.insert(circuit, channel);
                let entries: Vec<_> = self.replicas[&channel]
                    .entries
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
                    self.router.set_state(
                        now,
                        channel,
                        compute_hash("test lie", &[&circuit.0.to_le_bytes()]).into(),
                    );
                }
                self.router
                    .close_circuit(now, circuit, CloseReason::Finished);
            }
            RouterEvent::Update {
                channel,
                update: crate::router::ReceivedUpdate { kind, batch, .. },
            } => {
                let entries = decode_value::<Vec<u32>>(&batch).ok();
                self.received_entry_count += entries.as_ref().map_or(0, Vec::len);
                if entries.is_some() && self.behaviour == Behaviour::Honest {
                    self.import_entries(now, channel, &batch);
                }
                if kind != UpdateKind::Preview {
                    self.router
                        .acknowledge_update(now, channel, entries.is_some());
                }
            }
            RouterEvent::InStep { .. } if self.behaviour == Behaviour::Lying => {}
            RouterEvent::InStep { channel } => self.confirm_state(now, channel),
            RouterEvent::Offer { channel, .. } => {
                self.offer_count += 1;
                if self.offer_count > self.dropped_offer_count {
                    self.router.set_demand(now, channel, Demand::Ready);
                }
            }
            RouterEvent::DeltaRequested { channel, query } => {
                self.export_delta(now, channel, query)
            }
            RouterEvent::ParentChanged => {
                for (channel, replica) in self
                    .replicas
                    .iter()
                    .filter(|(_, replica)| !replica.unconfirmed.is_empty())
                {
                    self.router.publish_update(
                        now,
                        *channel,
                        UpdateKind::Backlog,
                        &encode_value(&replica.unconfirmed),
                    );
                }
            }
            RouterEvent::Claim { channel, event } => self.handle_claim_event(now, channel, event),
            RouterEvent::TunnelOpened { circuit, .. } => assert!(self.tunnels.insert(circuit)),
            RouterEvent::CircuitClosed { circuit, .. } => {
                self.tunnels.retain(|tunnel| *tunnel != circuit)
            }
            RouterEvent::CircuitWritable { .. }
            | RouterEvent::CreditGranted { .. }
            | RouterEvent::PublicInterest { .. }
            | RouterEvent::UpdateFragment { .. } => {}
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
                let entries = &self.replicas[&channel].entries;
                let batches = Vec::from_iter((entries.len() <= 10).then(|| encode_value(entries)));
                let changes = SharedChanges {
                    weight: entries.len() as u32,
                    batches,
                    chunks: Vec::new(),
                    base: None,
                };
                self.router.share_changes(
                    channel,
                    token,
                    Some(changes).filter(|_| !entries.is_empty()),
                );
            }
            ClaimEvent::Awaited(_) => {}
            ClaimEvent::Delivered(changes) => {
                changes
                    .batches
                    .iter()
                    .for_each(|batch| self.import_entries(now, channel, batch));
                self.router.finish_delivery(
                    channel,
                    self.replicas[&channel].entries.len() as u32 >= changes.weight,
                );
            }
        }
    }

    fn import_entries(&mut self, now: Instant, channel: ChannelId, bytes: &[u8]) {
        let replica = self.replicas.entry(channel).or_default();
        replica
            .entries
            .extend(decode_value::<Vec<u32>>(bytes).unwrap());
        if replica.history.last() != Some(&replica.entries) {
            replica.history.push(replica.entries.clone());
            self.router.release_claim(now, channel, Claimant::Offer);
        }
        self.router
            .set_state(now, channel, compute_state(&replica.entries));
    }
}
