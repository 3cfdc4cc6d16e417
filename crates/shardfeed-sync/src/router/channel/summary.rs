//! Summaries: sealed descriptions of a base, from which any subscriber can export a fill. A forwarder
//! obtains the one that its parent requests from one of its ports.

use rand::RngExt;
use shardfeed_core::Instant;

use super::message::{ChildMessage, Digest, ParentMessage};
use super::port::{Port, PortId, PortKind};
use super::{Channel, Host};
use crate::Priority;
use crate::router::fill_budget::SizeClass;

/// After this many ports have failed, the parent gets a refusal.
const MAX_FAILURE_COUNT: u8 = 2;

/// The parent's unanswered `SummaryRequest`.
pub(super) struct SummaryQuery {
    is_retry: bool,
    /// The port that has been asked, and when.
    request: Option<(PortId, Instant)>,
    failure_count: u8,
}

/// The memory for the fill that the parent has been sent a summary for.
#[derive(Clone, Copy)]
pub(super) struct FillReservation {
    pub(super) max_bytes: Option<u32>,
    pub(super) deadline: Instant,
}

impl Port {
    /// Returns a sort key that is lowest for the port that is likeliest to send a summary soon.
    pub(super) fn rank_describer(&self, seed: u64) -> impl Ord + use<> {
        let is_unreliable = self.has_stalled || !self.is_reliable();
        (
            is_unreliable,
            self.kind,
            self.is_forwarder(),
            self.shuffle(seed),
        )
    }

    pub(super) fn request_summary(&self, is_retry: bool, host: &mut impl Host) {
        let message = ParentMessage::SummaryRequest { is_retry };
        host.send_to_port(self.id, self.alias, Priority::Control, message);
    }

    /// Whether a request from `requested_at` has timed out. A pinned relay answers once it has memory.
    pub(super) fn has_summary_timed_out(
        &self,
        requested_at: Instant,
        host: &mut impl Host,
    ) -> bool {
        let timeout = host.get_config().stall_timeout * (1 + u32::from(self.is_forwarder()))
            + 2 * host.get_activity(self.id).round_trip_time;
        self.kind != PortKind::Backhaul && host.has_passed(requested_at + timeout)
    }
}

impl Channel {
    pub(super) fn handle_summary(
        &mut self,
        index: usize,
        base: Digest,
        max_bytes: Option<u32>,
        sealed: &[u8],
        host: &mut impl Host,
    ) {
        let port = &mut self.ports[index];
        let max_bytes = max_bytes.filter(|_| port.kind == PortKind::Backhaul);
        let is_asked =
            |query: &mut SummaryQuery| query.request.is_some_and(|(id, _)| id == port.id);
        let is_forwarded = self.parent.summary_query.take_if(is_asked).is_some();
        if is_forwarded {
            let own_limit = self
                .parent
                .reservation
                .and_then(|reservation| reservation.max_bytes);
            let max_bytes = own_limit.into_iter().chain(max_bytes).min();
            host.send_to_parent(
                Priority::Control,
                ChildMessage::Summary {
                    base,
                    max_bytes,
                    sealed,
                },
            );
        }
        if !sealed.is_empty() {
            // A forwarder describes another base if the subscribers with the reported one have left it.
            port.report.base = base;
            if is_forwarded {
                self.parent.report.base = base;
            }
        }
        (self.fills).handle_summary(host.get_time(), port.id, base, max_bytes, sealed);
    }

    /// Asks a port for the summary that the parent has requested.
    pub(super) fn update_summary_query(&mut self, host: &mut impl Host) {
        let Some(mut query) = self.parent.summary_query.take() else {
            return;
        };
        if let Some((id, requested_at)) = query.request {
            match self.find_port(id).map(|index| &mut self.ports[index]) {
                Some(port) if port.has_summary_timed_out(requested_at, host) => {
                    (port.has_stalled, query.request) = (true, None);
                    query.failure_count += 1;
                }
                Some(_) => {}
                None => query.request = None,
            }
        }
        let Some(report) = self.summarize_ports() else {
            return;
        };
        let seed = host.get_rng().random();
        // A port without a version holds nothing that this node has been told about.
        let ports = (self.ports.iter()).filter(|port| port.version.is_some());
        let port = ports.min_by_key(|port| {
            let is_other = port.report.base != report.base;
            (
                port.has_stalled,
                is_other,
                port.version,
                port.rank_describer(seed),
            )
        });
        let Some(port) = port.filter(|_| query.failure_count < MAX_FAILURE_COUNT) else {
            let refusal = ChildMessage::Summary {
                base: report.base,
                max_bytes: None,
                sealed: &[],
            };
            return host.send_to_parent(Priority::Control, refusal);
        };
        // Later fills from the parent are small, and may not come at all.
        let needs_memory =
            host.is_relay() && !self.parent.has_answered && self.parent.reservation.is_none();
        if query.request.is_none() && needs_memory {
            self.parent.reservation = self.reserve_parent_fill(host);
        }
        if query.request.is_none() && (!needs_memory || self.parent.reservation.is_some()) {
            let now = host.get_time();
            port.request_summary(query.is_retry, host);
            port.has_summary_timed_out(now, host);
            query.request = Some((port.id, now));
        }
        self.parent.summary_query = Some(query);
    }

    /// Reserves memory for the parent's first fill, in the largest class that has some.
    fn reserve_parent_fill(&self, host: &mut impl Host) -> Option<FillReservation> {
        let next_class = self.parent.size_class;
        let class =
            if self.ports.iter().any(Port::is_urgent) || host.admit_fill(SizeClass::Unlimited) {
                SizeClass::Unlimited
            } else if host.has_backhaul_parent() && host.admit_fill(next_class) {
                next_class
            } else {
                return None;
            };
        let config = *host.get_config();
        let deadline = host.get_time() + config.answer_timeout;
        host.schedule_evaluation(deadline);
        Some(FillReservation {
            max_bytes: class.compute_max_bytes(config.max_held_bytes),
            deadline,
        })
    }

    /// Takes the parent's `SummaryRequest`. A further one means that the fill has exceeded its limit.
    pub(super) fn handle_summary_request(&mut self, is_retry: bool) {
        let parent = &mut self.parent;
        let is_exceeded =
            |reservation: &mut FillReservation| !is_retry && reservation.max_bytes.is_some();
        if parent.reservation.take_if(is_exceeded).is_some() {
            parent.size_class = parent.size_class.get_next(self.ports.len());
        }
        parent.summary_query = Some(SummaryQuery {
            is_retry,
            request: None,
            failure_count: 0,
        });
    }
}
