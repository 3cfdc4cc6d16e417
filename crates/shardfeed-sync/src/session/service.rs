//! Compares the digests of the services whose key both ends of a link hold.
//!
//! Either end sends its digest when that changes. The offerer answers a differing digest with its
//! own, and the other end reports the mismatch, so exactly one end opens the circuit.
//!
//! On a LAN, a node that has a circuit of the service postpones the comparison once. That circuit
//! usually changes its digest, and one for each neighbour would bring the same change again.

use std::time::Duration;

use shardfeed_core::Instant;

use super::frame::{Digest, Target, TopicFrame};
use super::node::{NodeState, ServiceId};
use super::state::{Session, SessionKind};
use super::table::SlotId;
use super::{ReplicatorEvent, SessionId};

/// How long a circuit that does not end postpones comparisons, plus at most one `maintenance_interval`.
pub(super) const MAX_BUSY_DURATION: Duration = Duration::from_secs(1);

pub(super) struct SharedService {
    id: ServiceId,
    /// When to compare again, in case the circuit after a mismatch changed neither digest.
    retry_at: Option<Instant>,
    /// Zero until the first retry.
    retry_interval: Duration,
    /// Whether the last differing digest was ignored. The next one is not, so a peer that keeps the
    /// service busy cannot keep two others apart.
    is_postponed: bool,
}

impl SharedService {
    pub(super) fn new(id: ServiceId) -> Self {
        Self {
            id,
            retry_at: None,
            retry_interval: Duration::ZERO,
            is_postponed: false,
        }
    }
}

impl Session {
    pub(super) fn find_service_slot(&self, id: &ServiceId) -> Option<SlotId> {
        self.services
            .iter()
            .find(|(_, service)| service.id == *id)
            .map(|(slot, _)| *slot)
    }

    fn compute_service_digest(&self, node: &NodeState, slot: SlotId) -> Option<Digest> {
        let id = self.services.get(&slot)?.id;
        Some(self.compute_digest([id.0, node.services.get(&id)?.digest.0].as_flattened()))
    }

    /// Returns the XOR of the digests of all shared services.
    pub(super) fn combine_service_digests(&self, node: &NodeState) -> Digest {
        let digests = self
            .services
            .keys()
            .filter_map(|slot| self.compute_service_digest(node, *slot));
        digests.fold(0, |combined, digest| combined ^ digest)
    }

    pub(super) fn send_service_digest(&mut self, node: &NodeState, slot: SlotId) {
        if let Some(digest) = self.compute_service_digest(node, slot) {
            self.outbox
                .queue_topic_frame(Target::Slot(slot), TopicFrame::ServiceDigest(digest));
        }
    }

    pub(super) fn handle_local_service_change(&mut self, node: &NodeState, id: ServiceId) {
        if let Some(slot) = self.find_service_slot(&id) {
            self.services.entry(slot).and_modify(|service| {
                (service.retry_at, service.retry_interval) = (None, Duration::ZERO)
            });
            self.send_service_digest(node, slot);
        }
    }

    pub(super) fn resume_service_comparison(&mut self, node: &NodeState, id: ServiceId) {
        let mut services = self.services.iter_mut();
        if let Some((&slot, service)) = services.find(|(_, service)| service.id == id)
            && service.is_postponed
            && service.retry_at.take().is_some()
        {
            self.send_service_digest(node, slot);
        }
    }

    pub(super) fn handle_service_digest(
        &mut self,
        node: &mut NodeState,
        target: Target,
        digest: Digest,
    ) {
        let (Target::Slot(slot), SessionId::Link(link)) = (target, self.id) else {
            return;
        };
        let is_equal = self.compute_service_digest(node, slot) == Some(digest);
        let is_proposer = self.is_proposer(node);
        let Some(service) = self.services.get_mut(&slot) else {
            return;
        };
        let Some(local) = node.services.get_mut(&service.id) else {
            return;
        };
        let was_postponed = std::mem::take(&mut service.is_postponed);
        let may_postpone = self.kind == SessionKind::Direct && !was_postponed;
        if is_equal {
            *service = SharedService::new(service.id);
        } else if may_postpone && local.busy_until > Some(node.now) {
            (service.is_postponed, service.retry_at) = (true, local.busy_until);
        } else if is_proposer {
            self.send_service_digest(node, slot);
        } else {
            local.busy_until = Some(node.now + MAX_BUSY_DURATION);
            let (min_interval, max_interval) = node.tuning.service_retry_interval;
            service.retry_interval = service.retry_interval.max(min_interval).min(max_interval);
            service
                .retry_at
                .get_or_insert(node.now + service.retry_interval);
            node.events.push_back(ReplicatorEvent::ServiceMismatch {
                link,
                key: local.key.clone(),
            });
        }
    }

    pub(super) fn retry_services(&mut self, node: &NodeState) {
        let mut due_slots = Vec::new();
        for (slot, service) in &mut self.services {
            if service
                .retry_at
                .take_if(|retry_at| *retry_at <= node.now)
                .is_some()
            {
                service.retry_interval *= 2;
                due_slots.push(*slot);
            }
        }
        for slot in due_slots {
            self.send_service_digest(node, slot);
        }
    }
}
