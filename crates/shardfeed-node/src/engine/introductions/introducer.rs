//! The relay's side: which devices to introduce, and the forwarding of their descriptions.
//!
//! Its inputs are source addresses and earlier links. It never sees a subscription, so an
//! introduction says nothing about whom either device follows.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use shardfeed_core::{Instant, SeededRng};
use shardfeed_sync::{LinkId, TokenBucket};

use super::message::{KeyPrefix, Message, Request, Signal};
use super::{MAX_SOLICITING_LINK_COUNT, TARGET_LINK_COUNT};
use crate::engine::address::is_local_ip;

/// A device with this many WebRTC links is introduced to no further one.
const MAX_INTRODUCED_LINK_COUNT: usize = 12;
/// How long an introduction forwards descriptions and counts as pending.
const INTRODUCTION_LIFETIME: Duration = Duration::from_secs(15);
/// The limits on a device's pending introductions to known devices, and on its pending probes.
const MAX_PENDING_KNOWN_COUNT: usize = 8;
const MAX_PENDING_PROBE_COUNT: usize = 4;
/// The rate and the burst of probes among the devices of one network. A probe is an introduction of
/// two devices without a common history.
const PROBES_PER_SECOND: u64 = 25;
const PROBE_BURST_COUNT: u64 = 100;
/// How many devices one request examines for its probes.
const PROBE_SAMPLE_COUNT: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Expected {
    Offer,
    Answer,
    Nothing,
}

/// One device's half of an introduction.
struct Pending {
    id: u32,
    other: LinkId,
    is_probe: bool,
    expected: Expected,
    expires_at: Instant,
}

struct Device {
    key: KeyPrefix,
    source: SocketAddr,
    request: Request,
    pending: Vec<Pending>,
    has_solicited: bool,
    has_probed_adjacent: bool,
}

/// The devices whose source addresses have one prefix.
struct SourceNetwork {
    /// Ordered by source port.
    devices: Vec<(u16, LinkId)>,
    probes: TokenBucket,
}

/// Returns what the devices of one LAN have in common: a public IPv4 address, an IPv6 /64, or any
/// private address if the relay is on that LAN.
fn get_network_prefix(source: SocketAddr) -> IpAddr {
    match source.ip().to_canonical() {
        ip if is_local_ip(ip) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[derive(Default)]
pub(super) struct Introducer {
    devices: BTreeMap<LinkId, Device>,
    links_by_key: BTreeMap<KeyPrefix, LinkId>,
    networks: BTreeMap<IpAddr, SourceNetwork>,
}

impl Introducer {
    /// Registers the device on `link`, and returns the invites to send to it. A loopback `source` is
    /// a proxy that hides the device's address, so that device is not introduced.
    pub(super) fn handle_request(
        &mut self,
        now: Instant,
        rng: &mut SeededRng,
        (link, key, source): (LinkId, KeyPrefix, SocketAddr),
        request: Request,
    ) -> Vec<Message> {
        if source.ip().to_canonical().is_loopback() {
            return Vec::new();
        }
        let (link_count, is_soliciting) = (request.linked.len(), request.is_soliciting);
        let device = self.register_device(link, key, source);
        device.request = request;
        if !is_soliciting || link_count >= MAX_SOLICITING_LINK_COUNT {
            return Vec::new();
        }
        // After a move, the most recent neighbours are the wrong ones.
        let is_repeated = std::mem::replace(&mut device.has_solicited, true);
        let mut known_devices = self.list_known_devices(link);
        if is_repeated {
            known_devices.shuffle(rng);
        }
        let missing_count = TARGET_LINK_COUNT.saturating_sub(link_count);
        let mut invites: Vec<_> = (known_devices.into_iter())
            .filter_map(|other| self.start_introduction(now, rng, [link, other], false))
            .take(missing_count)
            .collect();
        // A device with enough links still probes, which joins separate clusters on one LAN.
        let probe_count = (missing_count - invites.len()).max(is_repeated.into());
        invites.extend(self.start_probes(now, rng, link, probe_count));
        invites
    }

    /// Introduces the device on `link` to up to `probe_count` others of its network: once to those
    /// with the adjacent source ports, because a carrier NAT that allocates port blocks gives a
    /// router's devices adjacent ports, and otherwise to random ones.
    fn start_probes(
        &mut self,
        now: Instant,
        rng: &mut SeededRng,
        link: LinkId,
        probe_count: usize,
    ) -> Vec<Message> {
        let Some(device) = self.devices.get_mut(&link) else {
            return Vec::new();
        };
        let prefix = get_network_prefix(device.source);
        let SourceNetwork { devices, probes } = &self.networks[&prefix];
        if probe_count == 0 || !probes.has_tokens(now) {
            return Vec::new();
        }
        let own_index = devices.partition_point(|other| *other < (device.source.port(), link));
        let mut indexes = Vec::new();
        if !std::mem::replace(&mut device.has_probed_adjacent, true) {
            indexes.extend([own_index.wrapping_sub(1), own_index + 1]);
        }
        // Random probes leave half of the bucket to adjacent ones, which succeed more often. Those of a
        // device with enough links are mostly redundant, and need a bucket that has stayed half full.
        let idle_duration = match device.request.linked.len() < TARGET_LINK_COUNT {
            true => Duration::ZERO,
            false => Duration::from_secs(1),
        };
        if probes.get_refill_deadline() + idle_duration <= now {
            let sample_count = PROBE_SAMPLE_COUNT.min(devices.len());
            indexes.extend(rand::seq::index::sample(rng, devices.len(), sample_count));
        }
        let others = Vec::from_iter(
            indexes
                .iter()
                .filter_map(|index| Some(devices.get(*index)?.1)),
        );
        let start_probe = |other| self.start_introduction(now, rng, [link, other], true);
        let invites = Vec::from_iter(others.into_iter().filter_map(start_probe).take(probe_count));
        (self.networks.entry(prefix))
            .and_modify(|network| network.probes.consume_tokens(now, invites.len() as u64));
        invites
    }

    /// Returns the link on which to forward `signal`, if it is the next step of introduction `id`.
    pub(super) fn route_signal(
        &mut self,
        now: Instant,
        link: LinkId,
        id: u32,
        signal: &Signal,
    ) -> Option<LinkId> {
        let (expected, expected_reply) = match signal {
            Signal::Invite { .. } => return None,
            Signal::Offer(_) => (Expected::Offer, Expected::Answer),
            Signal::Answer(_) => (Expected::Answer, Expected::Nothing),
        };
        let pending = (self.find_pending(link, id))
            .filter(|pending| pending.expected == expected && now < pending.expires_at)?;
        pending.expected = Expected::Nothing;
        let other = pending.other;
        self.find_pending(other, id)?.expected = expected_reply;
        Some(other)
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        let Some(device) = self.devices.remove(&link) else {
            return;
        };
        if self.links_by_key.get(&device.key) == Some(&link) {
            self.links_by_key.remove(&device.key);
        }
        for Pending { other, .. } in device.pending {
            (self.devices.entry(other))
                .and_modify(|other| other.pending.retain(|pending| pending.other != link));
        }
        let prefix = get_network_prefix(device.source);
        if let Some(network) = self.networks.get_mut(&prefix) {
            if let Ok(index) = network.devices.binary_search(&(device.source.port(), link)) {
                network.devices.remove(index);
            }
            if network.devices.is_empty() {
                self.networks.remove(&prefix);
            }
        }
    }

    fn register_device(&mut self, link: LinkId, key: KeyPrefix, source: SocketAddr) -> &mut Device {
        self.devices.entry(link).or_insert_with(|| {
            self.links_by_key.insert(key, link);
            let network = (self.networks.entry(get_network_prefix(source))).or_insert_with(|| {
                SourceNetwork {
                    devices: Vec::new(),
                    probes: TokenBucket::new(PROBES_PER_SECOND, PROBE_BURST_COUNT),
                }
            });
            let item = (source.port(), link);
            let index = network.devices.partition_point(|other| *other < item);
            network.devices.insert(index, item);
            Device {
                key,
                source,
                request: Request::default(),
                pending: Vec::new(),
                has_solicited: false,
                has_probed_adjacent: false,
            }
        })
    }

    /// Lists the former neighbours of the device on `link`, then the neighbours of its neighbours.
    /// Both ends must name each relation, so knowing a key does not reveal whether its device is online.
    fn list_known_devices(&self, link: LinkId) -> Vec<LinkId> {
        let iter_mutual = |link: LinkId, get_keys: fn(&Request) -> &[KeyPrefix]| {
            let device = &self.devices[&link];
            (get_keys(&device.request).iter())
                .filter_map(|key| self.links_by_key.get(key).copied())
                .filter(move |other| get_keys(&self.devices[other].request).contains(&device.key))
        };
        let iter_neighbours = |link| iter_mutual(link, |request| &request.linked);
        iter_mutual(link, |request| &request.remembered)
            .chain(iter_neighbours(link).flat_map(iter_neighbours))
            .collect()
    }

    /// Returns the invite for the first of `links`, unless the two are linked or either is busy.
    fn start_introduction(
        &mut self,
        now: Instant,
        rng: &mut SeededRng,
        links @ [offerer, answerer]: [LinkId; 2],
        is_probe: bool,
    ) -> Option<Message> {
        let max_pending_count = match is_probe {
            true => MAX_PENDING_PROBE_COUNT,
            false => MAX_PENDING_KNOWN_COUNT,
        };
        for link in links {
            let device = self.devices.get_mut(&link)?;
            device.pending.retain(|pending| now < pending.expires_at);
            let similar = (device.pending.iter()).filter(|pending| pending.is_probe == is_probe);
            if similar.count() >= max_pending_count
                || device.request.linked.len() >= MAX_INTRODUCED_LINK_COUNT
            {
                return None;
            }
        }
        let (device, other_key) = (&self.devices[&offerer], self.devices[&answerer].key);
        if device.key == other_key
            || device.request.linked.contains(&other_key)
            || (device.pending.iter()).any(|pending| pending.other == answerer)
        {
            return None;
        }
        let id = rng.random();
        for (link, other, expected) in [
            (offerer, answerer, Expected::Offer),
            (answerer, offerer, Expected::Nothing),
        ] {
            self.devices.get_mut(&link)?.pending.push(Pending {
                id,
                other,
                is_probe,
                expected,
                expires_at: now + INTRODUCTION_LIFETIME,
            });
        }
        Some(Message::Signal(id, Signal::Invite { is_probe }))
    }

    fn find_pending(&mut self, link: LinkId, id: u32) -> Option<&mut Pending> {
        let device = self.devices.get_mut(&link)?;
        device.pending.iter_mut().find(|pending| pending.id == id)
    }
}
