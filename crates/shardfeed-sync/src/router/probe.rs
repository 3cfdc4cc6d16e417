//! Probes, which expose a parent that keeps its link alive but forwards nothing.
//!
//! A node gives a fresh key to a neighbour outside the tree. Both subscribe to its channel with
//! different digests, so the tree must splice a circuit between them. To forwarders this looks like
//! any group of two. If no circuit arrives, the node prefers other parents for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use shardfeed_core::{Hash, Instant, Secret};

use super::keys::ChannelKey;
use super::wire::Frame;
use super::{ChannelId, ChannelSpec, Router};
use crate::LinkId;

const FIRST_PROBE_DELAY: Duration = Duration::from_secs(15);
const MEAN_PROBE_INTERVAL: Duration = Duration::from_secs(1200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(3600);

struct Probe {
    /// The link to the other subscriber.
    link: LinkId,
    expiry: Instant,
    /// The parent under test, if this node started the probe and no circuit has arrived.
    suspect: Option<LinkId>,
}

#[derive(Default)]
pub(super) struct Probes {
    running: BTreeMap<ChannelId, Probe>,
    next_probe_at: Option<Instant>,
}

impl Probes {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        // Channel ids increase, so the first probe expires first.
        self.running
            .values()
            .next()
            .map(|probe| probe.expiry)
            .into_iter()
            .chain(self.next_probe_at)
            .min()
    }

    pub(super) fn contains_channel(&self, channel: ChannelId) -> bool {
        self.running.contains_key(&channel)
    }
}

impl Router {
    /// Restarts probing for a new uplink. A pinned relay is not probed.
    pub(super) fn reschedule_probes(&mut self) {
        let untrusted_parent = self
            .get_uplink_link()
            .filter(|link| !self.neighbours[link].is_trusted());
        self.probes.next_probe_at = untrusted_parent.map(|_| self.now + FIRST_PROBE_DELAY);
        self.probes
            .running
            .values_mut()
            .for_each(|probe| probe.suspect = None);
    }

    pub(super) fn run_probes(&mut self) {
        let now = self.now;
        while let Some(entry) = self
            .probes
            .running
            .first_entry()
            .filter(|entry| entry.get().expiry <= now)
        {
            let (channel, probe) = entry.remove_entry();
            self.unsubscribe(now, channel);
            if let Some(parent) = probe
                .suspect
                .filter(|_| self.neighbours.contains_key(&probe.link))
            {
                tracing::warn!(link = parent.0, timeout = ?PROBE_TIMEOUT, "no probe circuit arrived through the parent; preferring other parents");
                self.tree.avoid_edge(now, parent, now + AVOIDANCE_DURATION);
            }
        }
        if self.is_due(self.probes.next_probe_at) {
            self.probes.next_probe_at =
                Some(now + MEAN_PROBE_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5)));
            if let Some(&link) = self.tree.list_cross_links().choose(&mut self.rng) {
                let seed = Secret::generate(&mut self.rng);
                self.join_probe(link, &seed, self.get_uplink_link());
                self.outbox.send_control(link, &Frame::Probe(seed));
            }
        }
    }

    pub(super) fn handle_probe(&mut self, link: LinkId, seed: &Secret) {
        let now = self.now;
        let neighbour = self.get_neighbour_mut(link);
        if neighbour.probe_allowed_at <= now {
            neighbour.probe_allowed_at = now + FIRST_PROBE_DELAY / 2;
            self.join_probe(link, seed, None);
        }
    }

    /// Records that a probe's circuit arrived, and equalises the digests so that no other follows.
    pub(super) fn complete_probe(&mut self, channel: ChannelId) {
        self.probes
            .running
            .entry(channel)
            .and_modify(|probe| probe.suspect = None);
        self.set_fingerprint(self.now, channel, Hash::default());
    }

    fn join_probe(&mut self, link: LinkId, seed: &Secret, suspect: Option<LinkId>) {
        // The derivation keeps a neighbour from naming a channel that the owner uses.
        let spec = ChannelSpec::Private(seed.derive_secret("probe channel key", &[]));
        if self
            .channel_ids
            .get(&ChannelKey::from_spec(spec.clone()).0)
            .is_some_and(|id| self.probes.contains_channel(*id))
        {
            return;
        }
        let channel = self.subscribe(self.now, spec);
        self.set_fingerprint(self.now, channel, Hash([u8::from(suspect.is_some()); 32]));
        self.probes.running.insert(
            channel,
            Probe {
                link,
                expiry: self.now + PROBE_TIMEOUT,
                suspect,
            },
        );
    }
}
