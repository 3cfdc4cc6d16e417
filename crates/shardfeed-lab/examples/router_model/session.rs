//! A model of circuit sessions with the product's round trips and message sizes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{Reader, decode_value, encode_value, write_bytes};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Secret};
use shardfeed_lab::plan::{EntryIndex, GroupIndex, NodeIndex, Plan, derive_bytes};
use shardfeed_sync::router::{ChannelId, ChannelSpec, CloseReason, RouterEvent};
use shardfeed_sync::{CircuitId, Role};

use crate::lan::{Receivers, search_lan};
use crate::{Event, Model, convert_time};

/// The mean bytes of an entry's signature, header, sealing and certificates in a batch.
const ENTRY_OVERHEAD_BYTES: usize = 130;
const ENTRIES_PER_BATCH: usize = 64;
const SUMMARY_BITS_PER_LOG: usize = 5;
const CLAIM_DELAY: Duration = Duration::from_millis(120);
const MIN_DISTANT_CLAIM_WEIGHT: usize = 4;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) type Entries = BTreeSet<EntryIndex>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Advertise {
        digest: [u8; 8],
        weight: usize,
        is_ahead: bool,
    },
    /// One bit for each of the group's entries after the history.
    Pull(Vec<u8>),
    Batch(Entries),
    Done {
        is_requester_ahead: bool,
    },
}

pub(crate) struct Replica {
    pub(crate) channel: ChannelId,
    /// The entries after the history.
    pub(crate) entries: Entries,
    /// The number of other devices' claims.
    pub(crate) claim_count: i32,
    /// The circuit that is pulling, and the devices that wait for it.
    pull: Option<(CircuitId, Receivers)>,
}

impl Replica {
    fn compute_fingerprint(&self) -> Hash {
        compute_hash("model replica", &[&encode_value(&self.entries)])
    }

    fn compute_digest(&self) -> [u8; 8] {
        *self
            .compute_fingerprint()
            .0
            .first_chunk()
            .expect("a hash has 32 bytes")
    }
}

pub(crate) struct Member {
    /// Empty on a node without a relay link.
    pub(crate) replicas: BTreeMap<GroupIndex, Replica>,
    pub(crate) lan_devices: Receivers,
    groups: BTreeMap<ChannelId, GroupIndex>,
    circuits: BTreeMap<CircuitId, GroupIndex>,
}

impl Member {
    pub(crate) fn new(plan: &Plan, node: NodeIndex) -> Self {
        Self {
            replicas: BTreeMap::new(),
            lan_devices: search_lan(plan, node, |_| plan.topology.devices.contains(&node)),
            groups: BTreeMap::new(),
            circuits: BTreeMap::new(),
        }
    }
}

fn list_recent_entries(plan: &Plan, group: GroupIndex) -> impl Iterator<Item = EntryIndex> {
    let entries = plan.traffic.get_group_entries(group).iter().copied();
    entries.filter(|entry| plan.traffic.get_entry(*entry).time_s >= plan.history_end_s)
}

impl Model<'_> {
    pub(crate) fn get_replica(&mut self, node: NodeIndex, group: GroupIndex) -> &mut Replica {
        let replicas = &mut self.nodes[node as usize].member.replicas;
        replicas.get_mut(&group).expect("the node is a subscriber")
    }

    /// Subscribes to each group's data and control channels, and to three channels per user.
    pub(crate) fn subscribe_members(&mut self) {
        let topology = &self.plan.topology;
        for index in (0..topology.stand_ins.end).filter(|node| topology.find_relay(*node).is_some())
        {
            let node = &mut self.nodes[index as usize];
            let mut subscribe = |label, number| {
                let key = Secret::from_bytes(derive_bytes(0, label, &[number]));
                node.router.subscribe(self.now, ChannelSpec::Private(key))
            };
            for label in ["shards", "device data", "device control"] {
                subscribe(label, topology.get_node(index).member);
            }
            for group in self.plan.list_initial_groups(index) {
                subscribe("control", group);
                let channel = subscribe("data", group);
                let replica = Replica {
                    channel,
                    entries: Entries::new(),
                    claim_count: 0,
                    pull: None,
                };
                node.member.groups.insert(channel, group);
                node.member.replicas.insert(group, replica);
            }
        }
    }

    /// Stores what each node holds at time 0 and schedules the live entries.
    pub(crate) fn load_entries(&mut self) {
        let plan = self.plan;
        let subscriptions: Vec<_> = (0..)
            .zip(&self.nodes)
            .flat_map(|(index, node)| {
                node.member
                    .replicas
                    .keys()
                    .map(move |group| (index, *group))
            })
            .collect();
        // Whether each LAN, named by its first device, holds each entry that it needs.
        let mut lan_entries = BTreeMap::new();
        for (node, group) in subscriptions {
            let lan_devices = self.nodes[node as usize].member.lan_devices.iter();
            let lan = lan_devices.fold(node, |first, (device, _)| first.min(*device));
            let mut held = Entries::new();
            for index in list_recent_entries(plan, group) {
                let entry = plan.traffic.get_entry(index);
                let has_source = entry.source.is_some_and(|source| {
                    self.nodes[source as usize]
                        .member
                        .replicas
                        .contains_key(&group)
                });
                if !has_source {
                    continue;
                }
                if entry.time_s < 0.0 {
                    self.missing_count += 1;
                    let is_held = plan.is_held_initially(node, entry);
                    *lan_entries.entry((lan, index)).or_insert(false) |= is_held;
                    held.extend(is_held.then_some(index));
                } else if entry.source == Some(node) {
                    self.schedule_event(convert_time(entry.time_s), node, Event::Publish(index));
                }
            }
            if self.import_entries(node, group, &held) > 0 {
                self.share_entries(
                    node,
                    group,
                    self.list_lan_receivers(node, group, false),
                    false,
                );
            }
            self.schedule_event(self.now, node, Event::Timeout);
        }
        for ((_, entry), _) in lan_entries.into_iter().filter(|(_, is_held)| !is_held) {
            self.add_count(
                "batch bytes at one copy per LAN",
                self.count_batch_bytes(&[entry].into()),
            );
        }
    }

    pub(crate) fn publish_entry(&mut self, node: NodeIndex, entry: EntryIndex) {
        let group = self
            .plan
            .traffic
            .get_entry(entry)
            .target
            .as_group()
            .expect("only groups are modelled");
        let (channel, entries) = (
            self.get_replica(node, group).channel,
            Entries::from([entry]),
        );
        let frame = encode_padded(&entries, self.count_batch_bytes(&entries));
        self.nodes[node as usize]
            .router
            .multicast(self.now, channel, None, &frame);
        self.import_entries(node, group, &entries);
    }

    /// Returns how many of `entries` were new.
    pub(crate) fn import_entries(
        &mut self,
        node: NodeIndex,
        group: GroupIndex,
        entries: &Entries,
    ) -> usize {
        let traffic = &self.plan.traffic;
        let replica = self.get_replica(node, group);
        let new: Vec<_> = entries
            .iter()
            .filter(|entry| replica.entries.insert(**entry))
            .collect();
        let (channel, fingerprint) = (replica.channel, replica.compute_fingerprint());
        self.missing_count -= new
            .iter()
            .filter(|entry| traffic.get_entry(***entry).time_s < 0.0)
            .count();
        self.nodes[node as usize]
            .router
            .set_fingerprint(self.now, channel, fingerprint);
        new.len()
    }

    pub(crate) fn handle_router_event(&mut self, node: NodeIndex, event: RouterEvent) {
        let member = &mut self.nodes[node as usize].member;
        match event {
            RouterEvent::CircuitOpened {
                circuit,
                channel,
                role,
                ..
            } => {
                member.circuits.insert(circuit, member.groups[&channel]);
                if role == Role::Initiator {
                    self.add_count("sessions", 1);
                    self.send_advertisement(node, circuit, false);
                }
            }
            RouterEvent::CircuitMessage { circuit, bytes } => {
                self.handle_message(node, circuit, decode_padded(&bytes))
            }
            RouterEvent::CircuitClosed { circuit, .. } => {
                if let Some(group) = member.circuits.remove(&circuit) {
                    self.end_pull(node, group, circuit);
                }
            }
            RouterEvent::Multicast { channel, bytes, .. } => {
                let group = member.groups[&channel];
                self.import_entries(node, group, &decode_padded(&bytes));
            }
            _ => {}
        }
    }

    pub(crate) fn handle_message(&mut self, node: NodeIndex, circuit: CircuitId, message: Message) {
        let Some(&group) = self.nodes[node as usize].member.circuits.get(&circuit) else {
            return;
        };
        let plan = self.plan;
        let replica = self.get_replica(node, group);
        match message {
            Message::Advertise { digest, .. } if digest == replica.compute_digest() => {
                self.finish_session(node, circuit, "sessions between equals")
            }
            Message::Advertise {
                weight,
                is_ahead: false,
                ..
            } if weight < replica.entries.len() => self.send_advertisement(node, circuit, false),
            Message::Advertise { .. } if replica.claim_count > 0 => {
                self.finish_session(node, circuit, "sessions declined")
            }
            Message::Advertise { .. } if replica.pull.is_some() => self.schedule_event(
                self.now + LOCK_RETRY_INTERVAL,
                node,
                Event::RetryMessage(circuit, message),
            ),
            Message::Advertise { weight, .. } => self.start_pull(node, group, circuit, weight),
            Message::Pull(bits) => {
                let remote: Entries = list_recent_entries(plan, group)
                    .enumerate()
                    .filter_map(|(index, entry)| {
                        (bits[index / 8] >> (index % 8) & 1 == 1).then_some(entry)
                    })
                    .collect();
                let missing: Vec<_> = replica.entries.difference(&remote).copied().collect();
                let is_requester_ahead = !remote.is_subset(&replica.entries);
                for chunk in missing.chunks(ENTRIES_PER_BATCH) {
                    self.send_message(
                        node,
                        circuit,
                        &Message::Batch(chunk.iter().copied().collect()),
                    );
                }
                self.send_message(node, circuit, &Message::Done { is_requester_ahead });
            }
            Message::Batch(entries) => {
                self.add_count("batch bytes", self.count_batch_bytes(&entries));
                self.import_entries(node, group, &entries);
            }
            Message::Done { is_requester_ahead } => {
                self.add_count("pulls", 1);
                self.end_pull(node, group, circuit);
                if is_requester_ahead {
                    self.send_advertisement(node, circuit, true);
                } else {
                    self.finish_session(node, circuit, "sessions completed");
                }
            }
        }
    }

    pub(crate) fn send_message(&mut self, node: NodeIndex, circuit: CircuitId, message: &Message) {
        let Some(&group) = self.nodes[node as usize].member.circuits.get(&circuit) else {
            return;
        };
        let byte_count = match message {
            Message::Advertise { .. } | Message::Done { .. } => 0,
            Message::Pull(_) => {
                self.plan.population.get_group_members(group).len() * SUMMARY_BITS_PER_LOG / 8
            }
            Message::Batch(entries) => self.count_batch_bytes(entries),
        };
        self.nodes[node as usize].router.send_circuit(
            self.now,
            circuit,
            &encode_padded(message, byte_count),
        );
    }

    fn send_advertisement(&mut self, node: NodeIndex, circuit: CircuitId, is_ahead: bool) {
        let replica = self.get_replica(node, self.nodes[node as usize].member.circuits[&circuit]);
        let message = Message::Advertise {
            digest: replica.compute_digest(),
            weight: replica.entries.len(),
            is_ahead,
        };
        self.send_message(node, circuit, &message);
    }

    fn start_pull(
        &mut self,
        node: NodeIndex,
        group: GroupIndex,
        circuit: CircuitId,
        remote_weight: usize,
    ) {
        let is_distant =
            remote_weight >= self.get_replica(node, group).entries.len() + MIN_DISTANT_CLAIM_WEIGHT;
        let receivers = self.list_lan_receivers(node, group, is_distant);
        for (device, _) in &receivers {
            self.change_claim_count(*device, group, 1);
        }
        let recent: Vec<_> = list_recent_entries(self.plan, group).collect();
        let replica = self.get_replica(node, group);
        replica.pull = Some((circuit, receivers));
        let pack_bits = |chunk: &[EntryIndex]| {
            chunk.iter().rfold(0, |bits, entry| {
                bits << 1 | u8::from(replica.entries.contains(entry))
            })
        };
        let pull = Message::Pull(recent.chunks(8).map(pack_bits).collect());
        let has_lan = !self.nodes[node as usize].member.lan_devices.is_empty();
        self.schedule_event(
            self.now + CLAIM_DELAY * has_lan.into(),
            node,
            Event::SendMessage(circuit, pull),
        );
    }

    fn end_pull(&mut self, node: NodeIndex, group: GroupIndex, circuit: CircuitId) {
        if let Some((_, receivers)) = self
            .get_replica(node, group)
            .pull
            .take_if(|(holder, _)| *holder == circuit)
        {
            self.share_entries(node, group, receivers, true);
        }
    }

    fn finish_session(&mut self, node: NodeIndex, circuit: CircuitId, outcome: &'static str) {
        self.add_count(outcome, 1);
        let node = &mut self.nodes[node as usize];
        node.member.circuits.remove(&circuit);
        node.router
            .close_circuit(self.now, circuit, CloseReason::Finished);
    }

    fn count_batch_bytes(&self, entries: &Entries) -> usize {
        let count_bytes = |entry: &EntryIndex| {
            usize::from(self.plan.traffic.get_entry(*entry).content_bytes) + ENTRY_OVERHEAD_BYTES
        };
        entries.iter().map(count_bytes).sum()
    }
}

fn encode_padded(value: &impl Serialize, byte_count: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_bytes(&mut bytes, &encode_value(value));
    bytes.resize(bytes.len().max(byte_count), 0);
    bytes
}

fn decode_padded<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> T {
    let value = Reader::new(bytes).read_bytes("value length", bytes.len());
    value
        .and_then(decode_value)
        .expect("encode_padded wrote the bytes")
}
