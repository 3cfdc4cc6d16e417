//! Audits: the comparison of ports while updates are less than a round trip apart.
//!
//! No port's digest is final then, so none can be compared with the head. Two ports that report the same
//! digest at any time were equal, however. After an audit, one circuit joins each class of such ports to
//! the largest class, and its ends publish what they gain from it as updates.

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, SliceRandom};
use shardfeed_core::Instant;

use super::log::Version;
use super::message::{Demand, Digest};
use super::port::{Port, PortId, PortKind};
use super::{Channel, Host, Pairing, PartnerChoice};

/// An audit starts after this many live updates between which the ports never agreed.
const MIN_UPDATE_COUNT: u32 = 4;
/// Further digests are not recorded, which only costs circuits.
const MAX_DIGEST_COUNT: usize = 1024;

struct DigestProbe {
    started_at: Instant,
    /// The newest version at the start. A port without it is still receiving a backlog.
    version: Version,
    /// The first port that reported each digest.
    reporters: BTreeMap<Digest, PortId>,
    /// A disjoint-set forest: each port's parent. The root stands for the class.
    parents: BTreeMap<PortId, PortId>,
}

impl DigestProbe {
    fn find_class(&self, mut id: PortId) -> PortId {
        while let Some(parent) = self.parents.get(&id) {
            id = *parent;
        }
        id
    }
}

#[derive(Default)]
pub(super) struct Auditor {
    update_count: u32,
    audit: Option<Box<DigestProbe>>,
}

impl Auditor {
    /// Records that the port `id` has changed to `digest`.
    pub(super) fn record_digest(&mut self, id: PortId, digest: Digest) {
        let Some(audit) = &mut self.audit else {
            return;
        };
        match audit.reporters.get(&digest) {
            Some(&other) => {
                let (class, other_class) = (audit.find_class(id), audit.find_class(other));
                if class != other_class {
                    audit.parents.insert(class, other_class);
                }
            }
            None if audit.reporters.len() < MAX_DIGEST_COUNT => {
                _ = audit.reporters.insert(digest, id)
            }
            None => {}
        }
    }
}

fn is_audited(port: &&Port) -> bool {
    !matches!(port.kind, PortKind::Shared | PortKind::Partial)
        && !port.is_silent
        && !port.has_open_round()
        && port.report.demand != Demand::Deferred
}

impl Channel {
    /// Cancels the audit if the ports have reported one digest after all updates.
    pub(super) fn review_audit(&mut self) {
        let is_final = |port: &Port| {
            port.is_acknowledged()
                && port.version == Some(self.log.get_version())
                && port.report.digest == self.head.digest
        };
        if self.auditor.update_count > 0 && self.ports.iter().filter(is_audited).all(is_final) {
            self.auditor = Auditor::default();
        }
    }

    /// Counts a live update, and starts or ends an audit if that is due.
    pub(super) fn advance_audit(&mut self, host: &mut impl Host) {
        let (now, duration) = (host.get_time(), host.divide_stall_extension(2));
        self.auditor.update_count = self.auditor.update_count.saturating_add(1);
        if let Some(audit) =
            (self.auditor.audit).take_if(|audit| audit.started_at + duration <= now)
        {
            self.pair_classes(&audit, host);
        }
        if self.auditor.update_count >= MIN_UPDATE_COUNT && self.ports.len() > 1 {
            self.auditor.audit.get_or_insert_with(|| {
                Box::new(DigestProbe {
                    started_at: now,
                    version: self.log.get_version(),
                    reporters: BTreeMap::new(),
                    parents: BTreeMap::new(),
                })
            });
        }
    }

    fn pair_classes(&mut self, audit: &DigestProbe, host: &mut impl Host) {
        let mut classes = BTreeMap::<PortId, Vec<PortId>>::new();
        for port in self.ports.iter().filter(is_audited) {
            if port.version >= Some(audit.version) && port.inserted_at <= audit.started_at {
                classes
                    .entry(audit.find_class(port.id))
                    .or_default()
                    .push(port.id);
            }
        }
        let mut classes = Vec::from_iter(classes.into_values());
        classes.shuffle(host.get_rng());
        classes.sort_by_key(|class| (class[0] == PortId::Local, class.len()));
        let Some(partners) = classes.pop() else {
            return;
        };
        // This node is the partner if it subscribes, because that needs no forwarding.
        let partners = match partners[0] {
            PortId::Local => &partners[..1],
            PortId::Link(_) if host.can_forward() => &partners[..],
            PortId::Link(_) => return,
        };
        for class in classes
            .iter()
            .take(host.get_config().max_round_circuits as usize)
        {
            let target = class.choose(host.get_rng()).copied();
            let partner = partners.choose(host.get_rng()).copied();
            tracing::trace!(?target, ?partner, "auditing two ports");
            self.begin_circuit(partner);
            host.splice_circuit(Pairing {
                target,
                partner,
                round: 0,
                choice: PartnerChoice::Audit,
                is_urgent: false,
            });
        }
    }
}
