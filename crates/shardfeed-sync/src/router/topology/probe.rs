//! Probes, which expose a parent that keeps its link alive but forwards nothing.
//!
//! A node opens a circuit to the root, which signs the node's nonce in its handshake message. If no
//! valid signature arrives, the node prefers other parents for a while.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{Signature, SigningKey, VerifyingKey, compute_hash};
use shardfeed_core::{Hash, Instant, SeededRng};

use super::route::{RootId, compute_root_id};
use super::timeouts::{AVOIDANCE_FACTOR, FAILOVER_DELAY, PEER_TIMEOUT, PROBE_INTERVAL};

pub(in crate::router) type Nonce = [u8; 16];

struct Probe {
    root: RootId,
    nonce: Nonce,
}

pub(super) enum ProbeStep {
    Send(Nonce),
    /// The probe failed. Prefer other parents until this time.
    AvoidParent(Instant),
}

pub(super) struct Prober {
    /// Names this node as a root and signs its answers. It is new at every start.
    root_key: SigningKey,
    rng: SeededRng,
    /// When `unanswered` expires or, without one, when the next probe starts.
    deadline: Option<Instant>,
    unanswered: Option<Probe>,
}

impl Prober {
    pub(super) fn new(root_key: SigningKey, rng: SeededRng) -> Self {
        Self {
            root_key,
            rng,
            deadline: None,
            unanswered: None,
        }
    }

    pub(super) fn start_probing(&mut self, now: Instant) {
        (self.deadline, self.unanswered) = (Some(now + FAILOVER_DELAY), None);
    }

    pub(super) fn restart_probing(&mut self, now: Instant) {
        if self.deadline.is_some() && self.unanswered.is_none() {
            self.deadline = self.deadline.min(Some(now + FAILOVER_DELAY));
        }
    }

    pub(super) fn stop_probing(&mut self) {
        (self.deadline, self.unanswered) = (None, None);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    /// A node without an alternative to its parent sends no probe.
    pub(super) fn handle_timeout(
        &mut self,
        now: Instant,
        root: RootId,
        has_alternative: bool,
    ) -> Option<ProbeStep> {
        self.schedule_next_probe(now);
        if self
            .unanswered
            .take()
            .is_some_and(|probe| probe.root == root)
        {
            tracing::warn!(timeout = ?PEER_TIMEOUT, "the root did not answer a probe; preferring other parents");
            return Some(ProbeStep::AvoidParent(
                now + PROBE_INTERVAL * AVOIDANCE_FACTOR,
            ));
        }
        has_alternative.then(|| {
            let nonce = self.rng.random();
            self.deadline = Some(now + PEER_TIMEOUT);
            self.unanswered = Some(Probe { root, nonce });
            ProbeStep::Send(nonce)
        })
    }

    pub(super) fn sign_nonce(&self, nonce: &Nonce) -> Vec<u8> {
        encode_value(&(
            self.root_key.verifying_key(),
            self.root_key.sign_hash(&hash_nonce(nonce)),
        ))
    }

    pub(super) fn draw_delay(&mut self) -> Duration {
        FAILOVER_DELAY.mul_f64(self.rng.random())
    }

    /// Returns whether `answer` is valid.
    pub(super) fn handle_answer(&mut self, now: Instant, answer: &[u8]) -> bool {
        let Ok((key, signature)) = decode_value::<(VerifyingKey, Signature)>(answer) else {
            return false;
        };
        let is_valid = |probe: &mut Probe| {
            [true, false]
                .map(|is_relay| compute_root_id(&key, is_relay))
                .contains(&probe.root)
                && key
                    .verify_hash(&hash_nonce(&probe.nonce), &signature)
                    .is_ok()
        };
        let is_answered = self.unanswered.take_if(is_valid).is_some();
        if is_answered {
            self.schedule_next_probe(now);
        }
        is_answered
    }

    fn schedule_next_probe(&mut self, now: Instant) {
        self.deadline = Some(now + PROBE_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5)));
    }
}

fn hash_nonce(nonce: &Nonce) -> Hash {
    compute_hash("probe nonce", &[nonce])
}
