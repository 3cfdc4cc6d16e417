//! Relays pass each other's signed reports on, so the office reads all from any one, also those of relays
//! behind NAT. Only the newest report of each is kept, in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::community::CommunityState;
use shardfeed_core::{Instant, UserId};
use shardfeed_sync::LinkId;

use super::CommunityMessage;
use crate::Result;
use crate::app::community::{RelayReport, RelayStatus, SignedReport, can_read_reports};
use crate::engine::{Engine, PeerStatus};

const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// The interval while the relay waits to be listed, or retires.
const SHORT_REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// Reports wait this long for others, which keeps a link within its rate of directory messages.
const FORWARDING_DELAY: Duration = Duration::from_secs(1);
/// A device repeats its request at most this often.
const REQUEST_INTERVAL: Duration = Duration::from_secs(10);
/// How long a device waits for a relay and its answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The most reports in one message.
const MAX_REPORT_COUNT: usize = 128;

/// What only the host of a relay knows.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RelayHostInfo {
    /// What members enter to add the relay, unless nobody can dial it from outside its network.
    pub address: Option<String>,
    /// When its TLS certificate expires, in milliseconds since the Unix epoch.
    pub certificate_expires_at: Option<u64>,
}

struct HeldReport {
    signed: SignedReport,
    received_at: Instant,
    /// Its age in seconds when it arrived. Ages need no agreement of clocks.
    initial_age_s: u32,
}

/// A device's request for all reports.
struct OwnRequest {
    started_at: Instant,
    /// The links on which it was sent.
    links: BTreeSet<LinkId>,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct RelayReports {
    held: BTreeMap<UserId, HeldReport>,
    /// The relays whose reports have not been passed on.
    unsent_ids: BTreeSet<UserId>,
    /// The links that have asked for all reports, possibly before their proof.
    requests: BTreeSet<LinkId>,
    report_at: Option<Instant>,
    forward_at: Option<Instant>,
    /// The time and the bytes sent and received at this relay's previous report.
    previous_traffic: Option<(Instant, [u64; 2])>,
    own_request: Option<OwnRequest>,
}

impl RelayReports {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.report_at.into_iter().chain(self.forward_at).min()
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.requests.remove(&link);
    }

    pub(super) fn is_request_open(&self, now: Instant) -> bool {
        (self.own_request.as_ref()).is_some_and(|request| {
            !request.is_answered && now < request.started_at + REQUEST_TIMEOUT
        })
    }

    /// Makes this relay report soon, because the records have changed.
    pub(super) fn apply_records(&mut self, now: Instant, state: &CommunityState) {
        self.held.retain(|_, held| held.signed.is_expected(state));
        let report_at = now + FORWARDING_DELAY;
        self.report_at = Some(self.report_at.map_or(report_at, |time| time.min(report_at)));
    }

    fn is_newer(&self, signed: &SignedReport) -> bool {
        let held = self.held.get(&signed.get_relay_id());
        held.is_none_or(|held| held.signed.report.sequence < signed.report.sequence)
    }

    fn insert_report(
        &mut self,
        now: Instant,
        state: &CommunityState,
        signed: SignedReport,
        age_s: u32,
    ) {
        let get_code_key = |signed: &SignedReport| {
            let application = signed.report.application.as_ref();
            (application.filter(|_| !state.relays.contains_key(&signed.get_relay_id())))
                .map(|held| held.0.key)
        };
        // One code brings one relay's report, however many identities its holder makes.
        let (relay_id, key) = (signed.get_relay_id(), get_code_key(&signed));
        if key.is_some()
            && (self.held.iter())
                .any(|(id, held)| *id != relay_id && get_code_key(&held.signed) == key)
        {
            return;
        }
        let held = HeldReport {
            signed,
            received_at: now,
            initial_age_s: age_s,
        };
        self.held.insert(relay_id, held);
        self.unsent_ids.insert(relay_id);
        self.forward_at.get_or_insert(now + FORWARDING_DELAY);
    }

    fn list_reports(
        &self,
        now: Instant,
        is_selected: impl Fn(&SignedReport) -> bool,
    ) -> Vec<(SignedReport, u32)> {
        let held = self.held.values().filter(|held| is_selected(&held.signed));
        let add_age = |held: &HeldReport| {
            let elapsed_s = (now - held.received_at).as_secs() as u32;
            (
                held.signed.clone(),
                held.initial_age_s.saturating_add(elapsed_s),
            )
        };
        held.map(add_age).collect()
    }
}

impl Engine {
    /// Sets what this relay's reports say about its host.
    pub fn set_relay_host_info(&mut self, info: RelayHostInfo) {
        self.relay_host_info = info;
    }

    /// Asks this device's relays for all reports, unless it just has. Returns whether an answer is pending.
    pub fn request_relay_reports(&mut self) -> bool {
        let (now, mut links) = (self.app.now, self.list_community_uplinks());
        let is_reachable = !links.is_empty() || self.is_failover_pending();
        let own_request = &mut self.community.reports.own_request;
        own_request.take_if(|request| request.started_at + REQUEST_INTERVAL <= now);
        if own_request.is_none() && !is_reachable {
            return false;
        }
        let request = own_request.get_or_insert(OwnRequest {
            started_at: now,
            links: BTreeSet::new(),
            is_answered: false,
        });
        links.retain(|link| !request.is_answered && request.links.insert(*link));
        let is_sent_now = !links.is_empty();
        for link in links {
            self.send_community_message(link, CommunityMessage::ReportRequest);
        }
        is_sent_now || self.community.reports.is_request_open(now)
    }

    pub(super) fn handle_report_request(&mut self, link: LinkId) {
        if self.app.config.is_relay {
            self.community.reports.requests.insert(link);
            self.answer_report_request(link);
        }
    }

    /// Answers the request of `link`, if there is one and its sender has proved that it may read reports.
    pub(super) fn answer_report_request(&mut self, link: LinkId) {
        let reader = self
            .community
            .get_state()
            .zip(self.community.admissions.get_user_id(link));
        if self.community.reports.requests.contains(&link)
            && (self.is_community_relay_link(link)
                || reader.is_some_and(|(state, id)| can_read_reports(&state, id)))
        {
            self.community.reports.remove_link(link);
            self.send_reports(
                link,
                self.community.reports.list_reports(self.app.now, |_| true),
            );
        }
    }

    fn send_reports(&mut self, link: LinkId, mut reports: Vec<(SignedReport, u32)>) {
        while reports.len() > MAX_REPORT_COUNT {
            let rest = reports.split_off(reports.len() - MAX_REPORT_COUNT);
            self.send_community_message(link, CommunityMessage::Reports(rest));
        }
        self.send_community_message(link, CommunityMessage::Reports(reports));
    }

    pub(super) fn handle_reports(
        &mut self,
        link: LinkId,
        reports: Vec<(SignedReport, u32)>,
    ) -> Result<()> {
        let is_from_relay =
            (self.connections.get_peer(link)).is_some_and(|peer| peer.kind.is_peer_relay());
        let Some(state) = self.community.get_state().filter(|_| is_from_relay) else {
            return Ok(());
        };
        // A relay that is not listed yet passes on only its own report.
        let is_trusted = !self.app.config.is_relay || self.is_community_relay_link(link);
        for (signed, age_s) in
            reports
                .into_iter()
                .take(if is_trusted { MAX_REPORT_COUNT } else { 1 })
        {
            let reports = &mut self.community.reports;
            if self.app.config.is_relay {
                if reports.is_newer(&signed) && signed.verify(&state) {
                    reports.insert_report(self.app.now, &state, signed, age_s);
                }
            } else if can_read_reports(&state, self.app.get_user_id())
                && !self.app.store.is_disk_nearly_full()
            {
                (self.app).receive_relay_report(&signed, Duration::from_secs(age_s.into()))?;
            }
        }
        if let Some(request) = &mut self.community.reports.own_request {
            request.is_answered = true;
        }
        Ok(())
    }

    pub(super) fn send_due_reports(&mut self) -> Result<()> {
        let (now, Some(state)) = (self.app.now, self.community.get_state()) else {
            return Ok(());
        };
        if (self
            .community
            .reports
            .report_at
            .take_if(|time| *time <= now))
        .is_some()
        {
            self.apply_records_to_relay()?;
            self.create_own_report(&state)?;
        }
        let reports = &mut self.community.reports;
        if reports.forward_at.take_if(|time| *time <= now).is_none() {
            return Ok(());
        }
        let unsent_ids = std::mem::take(&mut reports.unsent_ids);
        let unsent =
            reports.list_reports(now, |signed| unsent_ids.contains(&signed.get_relay_id()));
        let mut applications = unsent.clone();
        applications.retain(|(signed, _)| signed.report.application.is_some());
        for link in self.connections.list_links() {
            if self.is_community_relay_link(link) {
                self.send_reports(link, unsent.clone());
            } else if !applications.is_empty()
                && self.community.admissions.get_user_id(link) == Some(state.community_id)
            {
                self.send_reports(link, applications.clone());
            }
        }
        Ok(())
    }

    fn create_own_report(&mut self, state: &CommunityState) -> Result<()> {
        let (now, relay_id) = (self.app.now, self.app.get_user_id());
        let is_listed = state.relays.contains_key(&relay_id);
        let code = (self.app.read_relay_community()?).and_then(|(_, code)| code);
        let code = code.filter(|code| state.relay_code_keys.contains(&code.key));
        let successor_id = state.find_successor(&relay_id);
        self.community.reports.report_at = Some(
            now + match code.is_some() || successor_id.is_some() {
                true => SHORT_REPORT_INTERVAL,
                false => REPORT_INTERVAL,
            },
        );
        // A request may have been dropped, or a page refused on a full disk.
        for link in self.connections.list_links() {
            self.request_members(link)?;
        }
        if !is_listed && code.is_none() {
            return Ok(());
        }
        // After a restart its neighbours return its last report, so a wrong clock delays no later one.
        let previous = self.community.reports.held.get(&relay_id);
        let next_sequence =
            previous.map_or(0, |held| held.signed.report.sequence.saturating_add(1));
        let report = RelayReport {
            sequence: next_sequence.max(self.app.wall_clock_ms),
            status: self.measure_status(successor_id)?,
            application: code.map(|code| {
                (
                    code,
                    self.relay_host_info.address.clone().unwrap_or_default(),
                )
            }),
        };
        let proof = (self.app).prove_authority(&report.compute_challenge(&state.community_id))?;
        (self.community.reports).insert_report(now, state, SignedReport { report, proof }, 0);
        Ok(())
    }

    fn measure_status(&mut self, successor_id: Option<UserId>) -> Result<RelayStatus> {
        let (now, storage) = (self.app.now, self.app.get_storage_status()?);
        let totals = [self.traffic.bytes_sent, self.traffic.bytes_received];
        let previous = self
            .community
            .reports
            .previous_traffic
            .replace((now, totals));
        let [sent_bytes_per_s, received_bytes_per_s] = [0, 1].map(|index| {
            previous.map_or(0, |(time, earlier)| {
                (totals[index] - earlier[index]) / (now - time).as_secs().max(1)
            })
        });
        let peers = self.list_peers();
        let count_peers = |is_counted: &dyn Fn(&PeerStatus) -> bool| {
            (peers
                .iter()
                .filter(|peer| peer.connected && is_counted(peer)))
            .count() as u64
        };
        let has_synced = |user_id: &UserId| {
            self.connections.list_links().into_iter().any(|link| {
                let refusals = self.replicator.count_refusals(link).0;
                self.community.admissions.get_user_id(link) == Some(*user_id)
                    && self.connections.by_link[&link].is_synced
                    && refusals.is_empty()
            })
        };
        Ok(RelayStatus {
            version: env!("CARGO_PKG_VERSION").into(),
            used_bytes: storage.used_bytes,
            budget_bytes: storage.store_bytes_max,
            is_disk_full: storage.disk_full,
            certificate_expires_at: self.relay_host_info.certificate_expires_at,
            device_count: count_peers(&|peer| !peer.is_relay),
            relay_count: count_peers(&|peer| peer.is_relay),
            sent_bytes_per_s,
            received_bytes_per_s,
            is_overloaded: self.router.is_metered(),
            is_closed: storage.admitted_only,
            refused_for_space_count: count_peers(&|peer| peer.refused_from_peer.lacks_space()),
            refused_by_policy_count: count_peers(&|peer| peer.refused_from_peer.not_admitted > 0),
            mirror_group_count: self.app.compute_hosting_totals().group_count,
            synced_successor_id: successor_id.filter(has_synced),
            awaited_groups: match successor_id {
                Some(_) => self.app.list_awaited_groups()?,
                None => Vec::new(),
            },
        })
    }
}
