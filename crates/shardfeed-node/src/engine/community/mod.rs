//! The messages between neighbours of one community. See `docs/protocol/community.md`.

pub(crate) mod admission;
pub(crate) mod member_sync;
mod notices;
mod peers;
mod reports;
mod urgent_push;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{CommunityState, Credential};
use shardfeed_core::replica::{Origin, TopicChange};
use shardfeed_core::{Instant, Topic, UserId};
use shardfeed_sync::{LinkId, LinkKind};

pub use self::admission::AdmissionRefusal;
use self::admission::{Challenge, LinkAdmissions, Proof};
use self::member_sync::{MemberCursor, MemberPage, MemberSync};
pub use self::reports::RelayHostInfo;
use self::reports::RelayReports;
use self::urgent_push::{PushedRun, UrgentPush, Watch};
use super::{Engine, log_failure};
use crate::Result;
use crate::app::community::{RelayMembers, SignedReport};
use crate::app::social::DirectoryMessage;

/// It travels as a [`DirectoryMessage`], on a link of any kind.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CommunityMessage {
    Watch(Watch),
    Runs(Vec<PushedRun>),
    Challenge(Challenge),
    Proof(Box<Proof>),
    /// `None` also tells a device to repeat what the relay dropped before its proof.
    Refusal(Option<AdmissionRefusal>),
    MemberRequest(MemberCursor),
    Members(MemberPage),
    ReportRequest,
    /// Each with its age in seconds.
    Reports(Vec<(SignedReport, u32)>),
}

/// What the application asks of this module.
#[derive(Debug)]
pub(crate) enum CommunityAction {
    /// This node's community, its records, the user's enrolment or the storage policy has changed.
    Update,
    /// These users were added to or removed from the admission list or the block list.
    CheckUsers(Vec<UserId>),
    /// The office has learned of this member.
    ShareMember(UserId, Box<Credential>),
}

/// The state of the links for this node's community, and for a closed relay.
#[derive(Default)]
pub(super) struct CommunityLinks {
    /// `None` without a community.
    urgent_push: Option<UrgentPush>,
    /// The records that a relay's admission list reflects.
    applied_state: Option<Arc<CommunityState>>,
    admissions: LinkAdmissions,
    member_sync: MemberSync,
    reports: RelayReports,
    /// The members that the office has not passed to a relay yet.
    unshared_members: Vec<(UserId, Credential)>,
    /// When to compare the dialled peers with the records, and to send `unshared_members`.
    check_peers_at: Option<Instant>,
}

impl CommunityLinks {
    fn get_state(&self) -> Option<Arc<CommunityState>> {
        Some(self.urgent_push.as_ref()?.get_state().clone())
    }

    fn get_community_id(&self) -> Option<UserId> {
        Some(self.urgent_push.as_ref()?.get_state().community_id)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.member_sync.poll_timeout(),
            self.reports.poll_timeout(),
            self.check_peers_at,
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Whether a request for reports, or new members, wait for a link to a relay.
    pub(super) fn needs_uplink(&self, now: Instant) -> bool {
        self.reports.is_request_open(now) || !self.unshared_members.is_empty()
    }

    /// The delay lets a relay's info arrive, and members share a message.
    fn schedule_peer_check(&mut self, now: Instant) {
        if self.urgent_push.is_some() {
            self.check_peers_at
                .get_or_insert(now + std::time::Duration::from_secs(2));
        }
    }
}

impl Engine {
    pub(super) fn apply_community_action(&mut self, action: CommunityAction) {
        let result = match action {
            CommunityAction::Update => self.update_community_links(),
            CommunityAction::CheckUsers(user_ids) => self.check_users(user_ids),
            CommunityAction::ShareMember(user_id, credential) => {
                self.community.unshared_members.push((user_id, *credential));
                self.community.schedule_peer_check(self.app.now);
                Ok(())
            }
        };
        log_failure("update the community's links", result);
    }

    fn update_community_links(&mut self) -> Result<()> {
        let scope = self.app.find_channel_scope()?;
        let (store, held) = (&self.app.store, &mut self.community.urgent_push);
        let (is_new, needs_watch) = match (held, scope) {
            (Some(push), Some((state, scope)))
                if push.get_state().community_id == state.community_id =>
            {
                (false, push.set_records(store, state, scope)?)
            }
            (held, scope) => {
                *held = (scope.map(|(state, scope)| UrgentPush::load(store, state, scope)))
                    .transpose()?;
                (true, true)
            }
        };
        self.apply_records_to_relay()?;
        for link in self.connections.list_links() {
            let kind = self.connections.get_peer(link).map(|peer| peer.kind);
            // A relay with new officers has nothing new to ask of its devices.
            if needs_watch && (is_new || kind != Some(LinkKind::Downlink)) {
                self.send_watch(link, true);
            }
            self.send_missing_runs(link, false)?;
            self.check_admission(link)?;
        }
        self.community.schedule_peer_check(self.app.now);
        self.answer_challenges()
    }

    /// Applies new records to this relay's members and reports. A full disk postpones that to its next report.
    fn apply_records_to_relay(&mut self) -> Result<()> {
        let state = self
            .community
            .get_state()
            .filter(|_| self.app.config.is_relay);
        let Some(state) =
            &state.filter(|state| self.community.applied_state.as_ref() != Some(state))
        else {
            return Ok(());
        };
        self.community.reports.apply_records(self.app.now, state);
        if !self.app.store.is_disk_nearly_full() {
            let store = &mut self.app.store;
            let changes = RelayMembers { store, state }.apply_records()?;
            self.apply_admission_changes(&changes)?;
            self.community.applied_state = Some(state.clone());
        }
        Ok(())
    }

    fn check_users(&mut self, user_ids: impl IntoIterator<Item = UserId>) -> Result<()> {
        for user_id in user_ids {
            for link in self.community.admissions.list_user_links(user_id) {
                self.check_admission(link)?;
            }
        }
        Ok(())
    }

    pub(super) fn open_community_link(&mut self, link: LinkId, kind: LinkKind) {
        if kind != LinkKind::Downlink {
            self.send_watch(link, kind == LinkKind::Uplink);
        }
        log_failure("check a link's admission", self.check_admission(link));
        if self.app.config.is_relay && kind.is_peer_relay() && self.community.urgent_push.is_some()
        {
            self.send_community_message(link, CommunityMessage::ReportRequest);
            log_failure("request members", self.request_members(link));
        }
    }

    pub(super) fn close_community_link(&mut self, link: LinkId) {
        let community = &mut self.community;
        if let Some(push) = &mut community.urgent_push {
            push.remove_link(link);
        }
        community.admissions.remove_link(link);
        community.member_sync.remove_link(link);
        community.reports.remove_link(link);
        for origin in [Origin::Link(link.0), Origin::Multicast(link.0)] {
            self.app.store.set_envelope_source(origin, false);
        }
    }

    /// Sends the urgent notices among the committed `changes`, and applies changes of users' devices.
    pub(super) fn handle_community_commit(&mut self, changes: &[TopicChange]) -> Result<()> {
        if self.community.urgent_push.is_none() && self.community.admissions.is_empty() {
            return Ok(());
        }
        let mut user_ids =
            BTreeSet::from_iter(changes.iter().filter_map(|change| match change.topic {
                Topic::User(user_id) => Some(user_id),
                _ => None,
            }));
        if user_ids.contains(&self.app.get_user_id()) {
            self.answer_challenges()?;
        }
        self.check_users(user_ids.iter().copied())?;
        if let Some(push) = &mut self.community.urgent_push {
            user_ids.retain(|user_id| push.is_author(user_id));
            if push.read_logs(&self.app.store, user_ids)? {
                for link in push.list_links() {
                    self.send_missing_runs(link, false)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn run_community_timers(&mut self) {
        log_failure("send members", self.send_due_member_pages());
        log_failure("send relay reports", self.send_due_reports());
        let now = self.app.now;
        if (self.community.check_peers_at.take_if(|time| *time <= now)).is_some()
            && let Some(state) = self.community.get_state()
        {
            self.share_members();
            log_failure(
                "update the community's peers",
                self.update_community_peers(&state),
            );
        }
    }

    pub(super) fn handle_community_message(&mut self, link: LinkId, message: CommunityMessage) {
        log_failure(
            "handle a community message",
            self.dispatch_community_message(link, message),
        );
    }

    fn dispatch_community_message(
        &mut self,
        link: LinkId,
        message: CommunityMessage,
    ) -> Result<()> {
        match message {
            CommunityMessage::Watch(watch) => self.handle_watch(link, watch)?,
            CommunityMessage::Runs(runs) => return self.import_runs(link, &runs),
            CommunityMessage::Challenge(challenge) => self.handle_challenge(link, challenge)?,
            CommunityMessage::Proof(proof) => {
                self.handle_proof(link, *proof)?;
                self.answer_report_request(link);
            }
            CommunityMessage::Refusal(refusal) => self.handle_refusal(link, refusal),
            CommunityMessage::MemberRequest(cursor) => self.handle_member_request(link, cursor),
            CommunityMessage::Members(page) => self.handle_member_page(link, page)?,
            CommunityMessage::ReportRequest => self.handle_report_request(link),
            CommunityMessage::Reports(reports) => self.handle_reports(link, reports)?,
        }
        if (self.connections.get_peer(link)).is_some_and(|peer| peer.kind.is_peer_relay()) {
            self.community.schedule_peer_check(self.app.now);
        }
        Ok(())
    }

    /// Lists the links to the relays that the user chose and that serve its community.
    fn list_community_uplinks(&self) -> Vec<LinkId> {
        let push = self.community.urgent_push.as_ref();
        let mut links = self.list_uplinks();
        links.retain(|link| push.is_some_and(|push| push.contains_link(*link)));
        links
    }

    fn send_community_message(&mut self, link: LinkId, message: CommunityMessage) {
        self.send_directory_message(link, &DirectoryMessage::Community(message));
    }
}
