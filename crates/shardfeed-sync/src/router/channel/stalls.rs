//! Members that stall: how a forwarder detects them, and pairs the other members.
//!
//! The timeouts of fills and repairs suit a rare failure. Where many ports fail they add up, and start
//! again at each move of the head. A relay then stops waiting for one port on behalf of another.
//!
//! Between two forwarders with n and m ports, only one of n × m pairs may work. Each forwarder sees which
//! side of a circuit fails to send its next record, so further circuits join the ports that rarely do.

use rand::seq::{IteratorRandom, SliceRandom};
use shardfeed_core::Instant;

use super::port::{Port, PortId, PortKind};
use super::repair::{Pairing, PartnerChoice};
use super::{Channel, Declaration, Host};

/// Stalls are frequent after this many, each within `retry_interval` of the last.
const MIN_FREQUENT_COUNT: u8 = 3;

/// The recent fills and rounds of a channel that stalled.
#[derive(Default)]
pub(super) struct Stalls {
    count: u8,
    expiry: Instant,
}

impl Stalls {
    /// Ignores a stall that congestion may explain. A phone cannot rule that out.
    pub(super) fn record_stall(&mut self, host: &impl Host) {
        let now = host.get_time();
        if host.is_relay() && !host.is_congested() {
            let previous_count = if now < self.expiry { self.count } else { 0 };
            self.count = previous_count.saturating_add(1);
            self.expiry = now + host.get_config().retry_interval;
        }
    }

    pub(super) fn are_frequent(&self, host: &impl Host) -> bool {
        self.count >= MIN_FREQUENT_COUNT && host.get_time() < self.expiry && !host.is_congested()
    }
}

impl Port {
    /// Returns a sort key that is lowest for the port that is likeliest to answer in a circuit.
    pub(super) fn rank_responsiveness(&self, seed: u64) -> impl Ord + use<> {
        (
            self.is_silent,
            self.stalled_circuit_count,
            self.partner_count,
            self.shuffle(seed),
        )
    }
}

/// Returns the partners of the [`PartnerChoice::Responsive`] circuits that a round of `target` adds. If most
/// `candidates` stall, those behind the other port may never have had to answer. With `is_wide`, each of
/// them then gets a circuit.
pub(super) fn list_responsive_partners<'a>(
    target: &Port,
    candidates: impl Iterator<Item = &'a Port> + Clone,
    is_wide: bool,
    seed: u64,
    host: &impl Host,
) -> Vec<PortId> {
    let has_stalled = |port: &&Port| port.stalled_circuit_count > 0;
    let stalled_count = candidates.clone().filter(has_stalled).count();
    if stalled_count == 0 && !(target.is_forwarder() && has_stalled(&target)) {
        return Vec::new();
    }
    let is_wide = is_wide && 2 * stalled_count > candidates.clone().count();
    // The count of a pinned relay is the sum of those of its subscribers.
    let relays = (candidates.clone()).filter(|port| port.kind == PortKind::Backhaul);
    let devices = candidates.filter(|port| port.kind != PortKind::Backhaul);
    let relay = relays.min_by_key(|port| port.shuffle(seed));
    let device = devices.min_by_key(|port| port.rank_responsiveness(seed));
    let repeat_partner = |port: &Port| {
        let weight = u8::from(is_wide) * port.report.weight.max(target.report.weight);
        let count = ((2 << weight) - 1).min(host.get_config().max_round_circuits as usize);
        std::iter::repeat_n(port.id, count)
    };
    (device.into_iter().chain(relay))
        .flat_map(repeat_partner)
        .collect()
}

impl Channel {
    pub(in crate::router) fn record_stalled_circuit(&mut self, id: PortId) {
        if let Some(index) = self.find_port(id) {
            let count = &mut self.ports[index].stalled_circuit_count;
            *count = count.saturating_add(1);
        }
    }

    /// Gives each of `targets`, which wait for an overdue fill, one circuit to a subscriber with another
    /// digest that is not behind its `source`.
    pub(super) fn bypass_source(
        &mut self,
        source: PortId,
        mut targets: Vec<PortId>,
        host: &mut impl Host,
    ) {
        let has_parent = matches!(host.get_declaration(), Declaration::Declared(_));
        targets.shuffle(host.get_rng());
        targets.truncate(host.get_config().max_round_circuits as usize);
        for target in targets {
            let digest = self.get_report(target).map(|report| report.digest);
            let others = self.ports.iter().filter(|port| {
                port.id != source && port.is_reliable() && Some(port.report.digest) != digest
            });
            let partners = (others.map(|port| Some(port.id))).chain(has_parent.then_some(None));
            if let Some(partner) = partners.choose(host.get_rng()) {
                tracing::debug!(?target, ?partner, "bypassing the source of a fill");
                self.begin_circuit(partner);
                host.splice_circuit(Pairing {
                    target: Some(target),
                    partner,
                    round: 0,
                    choice: PartnerChoice::Head,
                    is_urgent: false,
                });
            }
        }
    }
}
