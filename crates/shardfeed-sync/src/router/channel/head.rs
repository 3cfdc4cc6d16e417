//! Derives each port's version and the channel's head from the reported digests.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::Instant;

use super::message::{BatchFormat, Digest, Report};
use super::port::{Port, PortId, PortKind, PortSyncState, Refill};
use super::repair::ROUND_INTERVAL;
use super::{Channel, Head, Host};

const MAX_REFILL_DELAY: Duration = Duration::from_secs(4);

impl Channel {
    pub(super) fn update_head(&mut self, host: &mut impl Host) {
        self.infer_versions(host);
        let is_founded = |port: &Port| port.is_reliable() && port.version.is_some();
        if !self.ports.iter().any(is_founded) {
            self.select_founder(host.get_time());
            self.infer_versions(host);
        }
        // What a port has got from beyond the parent is not published.
        let may_publish = !self.is_outdated(self.head.version, host);
        self.elect_head(may_publish);
        if let Some(index) = self.compare_with_head(host)
            && !self.start_publication(index, host)
        {
            self.move_head(index, host);
        }
        // While updates keep passing, no port can be compared with the head.
        let is_ahead = |port: &Port| {
            let is_relay_due = port.is_relay_ahead()
                && port.report.digest != self.head.digest
                && (host.is_congested() || port.version > Some(self.head.version));
            (port.is_known_ahead(host.is_congested()) || is_relay_due)
                && port.is_reliable()
                && port.version.is_some()
        };
        if let Some(index) = self.ports.iter().position(is_ahead)
            && !self.fills.has_publication()
        {
            if self.start_publication(index, host) {
                self.ports[index].sync_state = PortSyncState::Ahead(host.get_time());
            } else if self.ports[index].is_relay_ahead()
                && self.ports[index].acknowledged_version == Some(self.log.get_version())
                && (host.is_congested() || self.head.version < self.log.get_version())
                && may_publish
            {
                // It has no vote, and the other ports may never reach the version at which it is compared.
                self.move_head(index, host);
            }
        }
    }

    /// Whether another relay is sending a backlog, or is about to.
    pub(super) fn is_relay_backlog_due(&self, host: &impl Host) -> bool {
        self.parent.is_sending_backlog()
            || self.is_parent_answer_due(host)
            || self.has_relay_upload()
    }

    /// Whether a pinned relay among the ports has a backlog that the others lack.
    pub(super) fn has_relay_upload(&self) -> bool {
        self.ports.iter().any(|port| {
            port.kind == PortKind::Backhaul
                && port.is_reliable()
                && (port.is_uploading() || port.is_relay_ahead())
        })
    }

    /// Makes the port at `index` the head, although no update leads to its digest. All others need a fill.
    pub(super) fn move_head(&mut self, index: usize, host: &mut impl Host) {
        tracing::debug!(port = ?self.ports[index].id, port_count = self.ports.len(), "the head moved without an update");
        self.log.push_gap();
        self.parent.record_gap();
        for port in &mut self.ports {
            if let PortSyncState::Repairing(repair) = &mut port.sync_state {
                repair.retry_partners();
            }
        }
        self.set_head(index, self.log.get_version());
        self.infer_versions(host);
        // A port whose base is the new head has a version again, and has yet to be compared.
        if self.ports.len() > 1 {
            host.schedule_evaluation(host.get_time() + host.get_config().divergence_timeout);
        }
    }

    /// Gives each port the newest version that its digest or its base is known to include.
    fn infer_versions(&mut self, host: &impl Host) {
        let now = host.get_time();
        let (floor, newest) = (self.log.get_floor(), self.log.get_version());
        let is_retaining = self.get_retention_deadline(host).is_some();
        let partner_version =
            (self.head.version.max(self.parent.get_received_version())).max(floor);
        // Most ports that lag have the same base, and it is also their digest.
        let mut last_base = None;
        for port in &mut self.ports {
            if port.version == Some(newest)
                && port.acknowledged_version == port.version
                && port.is_reliable()
            {
                continue;
            }
            if port.refill == Refill::Pending
                && (port.report.digest == self.head.digest || port.is_repairing())
            {
                port.refill = Refill::Sent;
            }
            let Report { digest, base, .. } = port.report;
            last_base.take_if(|(other, _)| *other != base);
            let (_, of_base) =
                *last_base.get_or_insert_with(|| (base, self.log.find_version(base)));
            let (of_digest, of_base) = match port.refill {
                Refill::Pending => (None, None),
                _ if digest == base => (of_base, of_base),
                _ => (self.log.find_version(digest), of_base),
            };
            let known = of_digest.max(of_base);
            if port.version.take_if(|version| *version < floor).is_some() {
                // The wait for a fill starts now.
                port.counted_at = now;
            }
            port.acknowledged_version = port
                .acknowledged_version
                .filter(|version| *version >= floor)
                .max(known);
            if known > port.version {
                (port.version, port.fill_position) = (known, None);
            }
            // A joiner gets no retained backlog, because its session puts the newest entries first.
            if is_retaining
                && (port.is_repairing() || port.kind == PortKind::Shared && port.is_forwarder())
                && !port.is_urgent()
                && port.report.format != BatchFormat::Unsupported
            {
                port.version.get_or_insert(floor);
            }
            if let PortSyncState::Repairing(repair) = &mut port.sync_state {
                // A repair brings the older entries, and later updates need not wait for it.
                repair
                    .version
                    .get_or_insert(*port.version.get_or_insert(partner_version));
                if repair.is_for_history && of_digest >= repair.version {
                    port.sync_state = PortSyncState::Following;
                }
            }
            // A port holds the updates that it sent.
            let is_own = |source| source == Some(port.id);
            while let Some(version) = port.version
                && let Some((next, update)) = self.log.iter_after(version).next()
                && is_own(update.source)
            {
                port.version = Some(next);
            }
            if port.is_acknowledged() {
                port.acknowledged_version = port.version;
            }
            port.is_at_base = port.version == of_base;
        }
    }

    /// Starts the versions afresh from one port, because none is known to follow the log.
    pub(super) fn select_founder(&mut self, now: Instant) {
        let ports = self.ports.iter().enumerate();
        let Some((index, port)) = ports
            .filter(|(_, port)| port.kind != PortKind::Shared && !port.is_silent)
            .min_by_key(|(_, port)| (port.is_repairing(), port.is_urgent()))
        else {
            return;
        };
        let version = port.version.unwrap_or(self.log.get_floor());
        self.parent.restart(self.head.version, port.report);
        self.set_head(index, version);
        self.ports[index].counted_at = now;
    }

    fn set_head(&mut self, index: usize, version: super::Version) {
        let port = &mut self.ports[index];
        (port.version, port.acknowledged_version) = (Some(version), Some(version));
        (port.sync_state, port.fill_position, port.is_base_ahead) =
            (PortSyncState::Following, None, false);
        if port.refill == Refill::Pending {
            port.refill = Refill::Sent;
        }
        let digest = port.report.digest;
        self.head = Head { digest, version };
        self.log.record_digest(digest, version);
    }

    /// Makes the head the most common digest at the newest acknowledged version. This node's own
    /// digest outweighs all others.
    fn elect_head(&mut self, may_publish: bool) {
        let is_voter = |port: &&Port| {
            port.is_acknowledged()
                && !matches!(port.kind, PortKind::Shared | PortKind::Partial)
                // It acknowledges first, and no update leads to its digest.
                && !(may_publish && port.is_relay_ahead())
                && match &port.sync_state {
                    PortSyncState::Repairing(repair) => repair.is_persistent(),
                    _ => true,
                }
        };
        let voters = self.ports.iter().filter(is_voter);
        let Some(version) = voters.clone().filter_map(|port| port.version).max() else {
            return;
        };
        if version < self.head.version {
            return;
        }
        let is_same_version = version == self.head.version;
        let (mut head_votes, mut other_votes) = (0, BTreeMap::<Digest, u64>::new());
        for port in voters.filter(|port| port.version == Some(version)) {
            let votes = match port.id {
                PortId::Local if !port.is_repairing() => 1 << 32,
                _ => 1 << port.report.weight,
            };
            let is_ahead = is_same_version && matches!(port.sync_state, PortSyncState::Ahead(_));
            if is_ahead || port.report.digest == self.head.digest {
                head_votes += votes;
            } else {
                *other_votes.entry(port.report.digest).or_default() += votes;
            }
        }
        let winner = other_votes.into_iter().max_by_key(|(_, votes)| *votes);
        if let Some((digest, _)) = winner.filter(|(_, votes)| *votes > head_votes) {
            self.head.digest = digest;
        }
        self.head.version = version;
        self.log.record_digest(self.head.digest, version);
    }

    /// Updates the ports' sync states, and returns the index of a port that is to become the head.
    fn compare_with_head(&mut self, host: &mut impl Host) -> Option<usize> {
        let (now, config) = (host.get_time(), *host.get_config());
        // The updates that a port has got by another path may be queued for this node. A public channel
        // has none, so its repairs wait only while they would add to an overload.
        let timeout = match host.is_inbound_busy() && (!host.is_public() || host.is_congested()) {
            true => config
                .divergence_timeout
                .max(config.max_stall_extension / 2),
            false => config.divergence_timeout,
        };
        let Head { digest, version } = self.head;
        let is_compared = |port: &Port| {
            port.kind != PortKind::Shared && port.version == Some(version) && port.is_acknowledged()
        };
        let ports = self
            .ports
            .iter()
            .filter(|port| port.kind != PortKind::Shared);
        let first_digest = ports.clone().next()?.report.digest;
        let is_unanimous = ports.clone().all(|port| port.report.digest == first_digest);
        let holder_count = ports.filter(|port| port.report.digest == digest).count();
        let is_explained = self
            .synced_at
            .is_some_and(|time| now - time < ROUND_INTERVAL);
        // A subscriber that also pulls a passing backlog would move the head at each batch, and so cut
        // the other ports off from the updates.
        let is_newest = version == self.log.get_version()
            && (self.get_hold_deadline(host)).is_none_or(|deadline| host.has_passed(deadline));
        let is_backlog_due = host.is_congested() && self.is_relay_backlog_due(host);
        let (mut successor, has_source) = (None, self.has_refill_source(now));
        for (index, port) in self.ports.iter_mut().enumerate() {
            if port.report.digest == digest {
                let is_in_step = match &port.sync_state {
                    PortSyncState::Repairing(repair) => repair.version <= Some(version),
                    // A sole holder may be the one that is wrong, and lose the next election.
                    _ => is_unanimous || holder_count > 1,
                };
                if is_in_step {
                    (port.sync_state, port.is_base_ahead) = (PortSyncState::Following, false);
                    if port.refill == Refill::Stored {
                        port.refill = Refill::Unused;
                    }
                }
                continue;
            }
            // A device's LAN may have got from another relay what is on its way here.
            if !is_compared(port) || is_backlog_due && port.kind == PortKind::Device {
                continue;
            }
            // A needless fill costs little, so congestion does not postpone it.
            let can_refill = has_source && port.can_refill(host.is_congested());
            let diverged_timeout = match can_refill && !host.is_inbound_busy() {
                true => timeout.min(MAX_REFILL_DELAY),
                false => timeout,
            };
            if let PortSyncState::Following = port.sync_state {
                port.sync_state = match port.report.base == digest || port.is_base_ahead {
                    true => PortSyncState::Ahead(now),
                    false => PortSyncState::Diverged(now),
                };
                host.schedule_evaluation(now + timeout);
            }
            match port.sync_state {
                PortSyncState::Diverged(since) if host.has_passed(since + diverged_timeout) => {
                    port.start_refill(now, can_refill, "its digest differs")
                }
                PortSyncState::Ahead(since)
                    if is_unanimous
                        || is_explained
                        || port.has_urgent_change()
                        || port.is_known_ahead(host.is_congested())
                        || host.has_passed(since + timeout) =>
                {
                    successor = successor.or(is_newest.then_some(index));
                }
                _ => {}
            }
        }
        successor
    }
}
