//! A router with a minimal owner.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Instant, LogId, PeerKey, Secret, SeededRng, Topic, UserId};

use crate::CircuitId;
use crate::router::{
    BatchFormat, ChannelId, ChannelSpec, ClaimEvent, Claimant, CloseReason, FillOutcome,
    FillRequest, Router, RouterConfig, RouterEvent, SharedChanges, StateId, UpdateKind,
};

pub(super) type GroupIndex = u32;

/// Indexes from this one on name public topics.
pub(super) const FIRST_PUBLIC_INDEX: GroupIndex = 1 << 24;

/// Such a chunk has about 1 kB.
pub(super) const ENTRIES_PER_CHUNK: usize = 500;

pub(super) fn create_spec(group: GroupIndex) -> ChannelSpec {
    let id = compute_hash("test group", &[&group.to_le_bytes()]).0;
    match group {
        ..FIRST_PUBLIC_INDEX => ChannelSpec::Private(Secret::from_bytes(id)),
        _ => ChannelSpec::Public(Topic::User(UserId(id)).into()),
    }
}

/// How a node behaves in a circuit and with updates and fills.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Behaviour {
    Honest,
    /// Never sends anything.
    Stalling,
    /// Ends each session without storing anything, and stores no update.
    Declining,
    /// Sends empty sets and then reports a new, meaningless digest.
    Lying,
    /// Exports one entry for each fill, under the labels of all that the fill should have.
    Mislabelling,
    /// Exports only the first half of each fill, and calls it complete.
    Truncating,
    /// Describes a base that includes every entry below 10,000.
    Overstating,
    /// Refuses every fill.
    Refusing,
}

/// The entries of one group.
#[derive(Default)]
struct Replica {
    entries: BTreeSet<u32>,
    /// The entries at the last confirmation.
    base: BTreeSet<u32>,
    /// What was published here since the last confirmation.
    unconfirmed: Vec<u32>,
}

fn compute_state(entries: &BTreeSet<u32>) -> StateId {
    compute_hash("test replica", &[&encode_value(entries)]).into()
}

/// Encodes ascending `entries` as ranges. Like a real summary, that is much smaller than a fill.
fn encode_summary(entries: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut ranges: Vec<(u32, u32)> = Vec::new();
    for entry in entries {
        match ranges.last_mut() {
            Some((_, last)) if *last + 1 == entry => *last = entry,
            _ => ranges.push((entry, entry)),
        }
    }
    encode_value(&ranges)
}

fn decode_summary(summary: &[u8]) -> Option<BTreeSet<u32>> {
    let ranges = decode_value::<Vec<(u32, u32)>>(summary).ok()?.into_iter();
    Some(ranges.flat_map(|(first, last)| first..=last).collect())
}

/// Each entry is a log of its own.
fn list_heads<'a>(entries: impl IntoIterator<Item = &'a u32>) -> Vec<(LogId, u64)> {
    let create_head = |entry: &u32| (LogId([0; 32]), u64::from(*entry));
    entries.into_iter().map(create_head).collect()
}

pub(super) struct Node {
    /// What its channels import, if it is set before they are subscribed.
    pub(super) format: BatchFormat,
    pub(super) exported_fill_count: usize,
    /// The size of each of its fetches.
    pub(super) fetch_bytes: u32,
    /// Whether sources can decode only its second summary.
    pub(super) has_short_summary: bool,
    pub(super) offer_count: usize,
    pub(super) confirmation_count: usize,
    /// How many offers it ignores at first.
    pub(super) dropped_offer_count: usize,
    /// The entries that updates and fills have delivered, duplicates included.
    pub(super) received_entry_count: usize,
    pub(super) invalid_update_count: usize,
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
            format: BatchFormat::Packed,
            exported_fill_count: 0,
            fetch_bytes: u32::MAX,
            has_short_summary: false,
            offer_count: 0,
            confirmation_count: 0,
            dropped_offer_count: 0,
            received_entry_count: 0,
            invalid_update_count: 0,
            channels: BTreeMap::new(),
            opened_circuit_count: 0,
            claim_answers: Vec::new(),
            tunnels: BTreeSet::new(),
            replicas: BTreeMap::new(),
            circuits: BTreeMap::new(),
        }
    }

    pub(super) fn limit_held_bytes(&mut self, max_held_bytes: usize) {
        self.router.config.repair.max_held_bytes = max_held_bytes;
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
        self.router.publish_update(
            now,
            channel,
            UpdateKind::Live,
            &batch,
            &list_heads(&[entry]),
        );
        self.import_entries(now, channel, &batch);
        self.replicas
            .entry(channel)
            .or_default()
            .unconfirmed
            .push(entry);
    }

    /// Asks for `max_bytes` of the backlog of `channel`.
    pub(super) fn request_fetch(&mut self, now: Instant, channel: ChannelId, max_bytes: u32) {
        let replica = &self.replicas[&channel];
        let held = list_heads(replica.entries.difference(&replica.base));
        self.router.request_fetch(now, channel, max_bytes, &held);
    }

    /// Asks for the chunk of group 0 with `entry`.
    pub(super) fn request_gap(&mut self, now: Instant, entry: u32) {
        (self.router).request_gap(now, self.channels[&0], &list_heads(&[entry]));
    }

    fn confirm_state(&mut self, now: Instant, channel: ChannelId) {
        let replica = self.replicas.entry(channel).or_default();
        replica.unconfirmed.clear();
        replica.base = replica.entries.clone();
        let mut public_channels = self.channels.range(FIRST_PUBLIC_INDEX..);
        // A public topic has no fills.
        if public_channels.any(|(_, id)| *id == channel) {
            return;
        }
        self.router
            .set_base(now, channel, compute_state(&replica.entries), self.format);
    }

    fn send_summary(&mut self, now: Instant, channel: ChannelId, is_retry: bool) {
        let base = &self.replicas[&channel].base;
        let summary = match self.behaviour {
            _ if self.has_short_summary && !is_retry => Vec::new(),
            Behaviour::Overstating => encode_summary(0..10_000),
            _ => encode_summary(base.iter().copied()),
        };
        (self.router).send_summary(now, channel, compute_state(base), &summary);
    }

    fn export_fill(&mut self, now: Instant, channel: ChannelId, request: FillRequest) {
        let (entries, id) = (&self.replicas[&channel].entries, request.id);
        let base = match decode_summary(&request.summary) {
            _ if self.behaviour == Behaviour::Refusing => Err(FillOutcome::Refused),
            base => base.ok_or(FillOutcome::Undecodable),
        };
        let base = match base {
            Ok(base) => base,
            Err(outcome) => return self.router.end_fill(now, channel, id, outcome),
        };
        let mut missing = Vec::from_iter(entries.difference(&base).copied());
        if (request.max_bytes)
            .is_some_and(|max_bytes| encode_value(&missing).len() > max_bytes as usize)
        {
            return (self.router).end_fill(now, channel, id, FillOutcome::TooLarge);
        }
        missing.truncate(match self.behaviour {
            Behaviour::Declining | Behaviour::Lying => 0,
            Behaviour::Truncating => missing.len() / 2,
            _ => missing.len(),
        });
        for mut chunk in missing.chunks(ENTRIES_PER_CHUNK) {
            let heads = list_heads(chunk);
            if self.behaviour == Behaviour::Mislabelling {
                chunk = &chunk[..1];
            }
            (self.router).send_fill_chunk(now, channel, id, &encode_value(chunk), &heads);
        }
        let outcome = match base.is_subset(entries) {
            true => FillOutcome::Complete,
            false => FillOutcome::RequesterAhead,
        };
        self.exported_fill_count += 1;
        self.router.end_fill(now, channel, id, outcome);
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
            | RouterEvent::SummaryRequested { .. }
            | RouterEvent::FillRequested { .. }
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
                self.invalid_update_count += usize::from(entries.is_none());
                self.received_entry_count += entries.as_ref().map_or(0, Vec::len);
                if entries.is_some()
                    && !matches!(self.behaviour, Behaviour::Declining | Behaviour::Lying)
                {
                    self.import_entries(now, channel, &batch);
                }
                if kind != UpdateKind::Preview {
                    self.router
                        .acknowledge_update(now, channel, entries.is_some());
                }
            }
            RouterEvent::InStep { .. } if self.behaviour == Behaviour::Lying => {}
            RouterEvent::InStep { channel } => {
                self.confirmation_count += 1;
                self.confirm_state(now, channel)
            }
            RouterEvent::Offer { channel, .. } | RouterEvent::FetchEnded { channel, .. } => {
                self.offer_count += 1;
                if self.offer_count > self.dropped_offer_count {
                    self.request_fetch(now, channel, self.fetch_bytes);
                }
            }
            RouterEvent::SummaryRequested { channel, is_retry } => {
                self.send_summary(now, channel, is_retry)
            }
            RouterEvent::FillRequested { channel, request } => {
                self.export_fill(now, channel, request)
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
                        &list_heads(&replica.unconfirmed),
                    );
                }
            }
            RouterEvent::Claim { channel, event } => self.handle_claim_event(now, channel, event),
            RouterEvent::TunnelOpened { circuit, .. } => assert!(self.tunnels.insert(circuit)),
            RouterEvent::CircuitClosed { circuit, .. } => {
                self.tunnels.retain(|tunnel| *tunnel != circuit)
            }
            RouterEvent::CircuitWritable { .. }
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
        let previous_count = replica.entries.len();
        replica
            .entries
            .extend(decode_value::<Vec<u32>>(bytes).unwrap());
        if replica.entries.len() > previous_count {
            self.router.release_claim(now, channel, Claimant::Offer);
        }
        self.router
            .set_state(now, channel, compute_state(&replica.entries));
    }
}
