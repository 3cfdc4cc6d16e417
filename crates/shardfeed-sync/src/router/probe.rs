//! Probes, which expose a parent that keeps its link alive but forwards nothing.
//!
//! A node opens a circuit to the root, which signs the node's nonce in its handshake message. If no
//! valid signature arrives, the node prefers other parents for a while.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{Signature, VerifyingKey, compute_hash};
use shardfeed_core::{Hash, Instant};

use super::Router;
use super::circuit::Side;
use super::local_end::Purpose;
use super::route::{RootId, compute_root_id};
use super::wire::{Destination, OpenRequest};
use crate::LinkId;

const FIRST_PROBE_DELAY: Duration = Duration::from_secs(10);
const MEAN_PROBE_INTERVAL: Duration = Duration::from_secs(600);
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1800);

pub(super) type Nonce = [u8; 16];

struct Probe {
    root: RootId,
    nonce: Nonce,
}

#[derive(Default)]
pub(super) struct Prober {
    /// When `unanswered` expires or, without one, when the next probe starts.
    pub(super) deadline: Option<Instant>,
    unanswered: Option<Probe>,
}

impl Router {
    /// Restarts probing for a new uplink. A pinned relay is not probed.
    pub(super) fn restart_probing(&mut self) {
        let untrusted_parent = self
            .get_uplink_link()
            .filter(|link| !self.neighbours[link].is_trusted());
        self.prober = Prober {
            deadline: untrusted_parent.map(|_| self.now + FIRST_PROBE_DELAY),
            unanswered: None,
        };
    }

    pub(super) fn handle_probe_timeout(&mut self) {
        let Some(parent) = self.get_uplink_link() else {
            return;
        };
        let unanswered = self.prober.unanswered.take();
        self.schedule_next_probe();
        match unanswered {
            Some(probe) if probe.root == self.tree.get_root() => {
                tracing::warn!(link = parent.0, timeout = ?PROBE_TIMEOUT, "the root did not answer a probe; preferring other parents");
                self.tree
                    .avoid_edge(self.now, parent, self.now + AVOIDANCE_DURATION);
            }
            _ if self.tree.has_alternative_parent() || self.island.has_alternative_exit() => {
                self.send_probe(parent)
            }
            _ => {}
        }
    }

    /// Returns the next side of a probe that arrives on `link`.
    pub(super) fn extend_probe(
        &mut self,
        link: LinkId,
        request: OpenRequest,
        nonce: Nonce,
    ) -> Option<Side> {
        match self.uplink {
            Some(_) => self.extend_to_parent(link, request),
            None => self.create_local_side(Purpose::ProbeAnswer(nonce), false),
        }
    }

    pub(super) fn sign_probe(&self, nonce: &Nonce) -> Vec<u8> {
        encode_value(&(
            self.root_key.verifying_key(),
            self.root_key.sign_hash(&hash_nonce(nonce)),
        ))
    }

    pub(super) fn handle_probe_answer(&mut self, answer: &[u8]) {
        let Ok((key, signature)) = decode_value::<(VerifyingKey, Signature)>(answer) else {
            return;
        };
        let is_valid = |probe: &mut Probe| {
            [true, false]
                .map(|is_relay| compute_root_id(&key, is_relay))
                .contains(&probe.root)
                && key
                    .verify_hash(&hash_nonce(&probe.nonce), &signature)
                    .is_ok()
        };
        if self.prober.unanswered.take_if(is_valid).is_some() {
            self.schedule_next_probe();
        }
    }

    fn send_probe(&mut self, parent: LinkId) {
        let nonce = self.rng.random();
        self.prober = Prober {
            deadline: Some(self.now + PROBE_TIMEOUT),
            unanswered: Some(Probe {
                root: self.tree.get_root(),
                nonce,
            }),
        };
        self.open_local_circuit(parent, Purpose::Probe, Destination::Root { nonce });
    }

    fn schedule_next_probe(&mut self) {
        self.prober.deadline =
            Some(self.now + MEAN_PROBE_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5)));
    }
}

fn hash_nonce(nonce: &Nonce) -> Hash {
    compute_hash("probe nonce", &[nonce])
}
