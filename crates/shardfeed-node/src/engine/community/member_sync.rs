//! Passes members' credentials between a community's relays, so that each stores a member's entries
//! whichever path brings them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::community::Credential;
use shardfeed_core::{Instant, PeerKey, UserId};
use shardfeed_sync::{LinkId, LinkKind};

use super::CommunityMessage;
use crate::Result;
use crate::app::community::{AdmissionChanges, RelayMembers, read_member_log};
use crate::engine::Engine;

shardfeed_store::define_tables! {
    /// How far this relay has read the member log of each neighbour.
    const MEMBER_CURSORS: Table<PeerKey, MemberCursor> = ("volatile/member cursors/v1", Salvaged, User);
}

/// Pages go out at most this often, which keeps a link within its rate of directory messages.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);
/// About 70 kB, so 60,000 members take 4 minutes.
const PAGE_MEMBER_COUNT: usize = 256;

/// A position in a relay's member log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberCursor {
    /// It changes when that relay is restored or rebuilt.
    store_id: u32,
    position: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MemberPage {
    members: Vec<(UserId, Credential)>,
    /// The end of the page, or `None` from the office.
    cursor: Option<MemberCursor>,
    /// The version of the sender's records. A receiver with older ones may lack a card's batch.
    records_version: u64,
}

#[derive(Default)]
pub(super) struct MemberSync {
    /// The neighbours that wait for the members after their cursor.
    requests: BTreeMap<LinkId, MemberCursor>,
    send_at: Option<Instant>,
}

impl MemberSync {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.send_at
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.requests.remove(&link);
    }

    pub(super) fn schedule_pages(&mut self, now: Instant) {
        if !self.requests.is_empty() {
            self.send_at.get_or_insert(now + PAGE_INTERVAL);
        }
    }
}

impl Engine {
    pub(super) fn apply_admission_changes(&mut self, changes: &AdmissionChanges) -> Result<()> {
        for (user_ids, is_admitted) in [(&changes.added_ids, true), (&changes.removed_ids, false)] {
            if !user_ids.is_empty() {
                self.app.set_admitted(user_ids, is_admitted)?;
                self.community.member_sync.schedule_pages(self.app.now);
            }
        }
        Ok(())
    }

    /// Whether this node is a relay, and `link` leads to one that its operator pins or its community lists.
    pub(super) fn is_community_relay_link(&self, link: LinkId) -> bool {
        let (Some(state), Some(peer)) =
            (self.community.get_state(), self.connections.get_peer(link))
        else {
            return false;
        };
        let user_id = self.community.admissions.get_user_id(link);
        peer.kind == LinkKind::Backhaul
            || peer.kind == LinkKind::Mesh
                && user_id.is_some_and(|id| state.relays.contains_key(&id))
    }

    /// Asks the relay on `link`, if it is one, for the members that this one has not read.
    pub(super) fn request_members(&mut self, link: LinkId) -> Result<()> {
        if self.is_community_relay_link(link)
            && let Some(peer) = self.connections.get_peer(link)
        {
            let cursor = self.app.store.get_row(MEMBER_CURSORS, &peer.key)?;
            self.send_community_message(
                link,
                CommunityMessage::MemberRequest(cursor.unwrap_or_default()),
            );
        }
        Ok(())
    }

    /// The request may precede the proof that entitles its sender, so that is checked for each page.
    pub(super) fn handle_member_request(&mut self, link: LinkId, cursor: MemberCursor) {
        if self.app.config.is_relay {
            self.community.member_sync.requests.insert(link, cursor);
            self.community.member_sync.schedule_pages(self.app.now);
        }
    }

    pub(super) fn send_due_member_pages(&mut self) -> Result<()> {
        let (now, sync) = (self.app.now, &mut self.community.member_sync);
        if sync.send_at.take_if(|send_at| *send_at <= now).is_none() {
            return Ok(());
        }
        let store_id = self.app.store.read_cursor().incarnation as u32;
        for (link, cursor) in sync.requests.clone() {
            let Some(state) = self
                .community
                .get_state()
                .filter(|_| self.is_community_relay_link(link))
            else {
                continue;
            };
            let start = if cursor.store_id == store_id {
                cursor.position
            } else {
                0
            };
            let (members, position) = read_member_log(&self.app.store, start, PAGE_MEMBER_COUNT)?;
            if position > start {
                let page = MemberPage {
                    members,
                    cursor: Some(MemberCursor { store_id, position }),
                    records_version: state.version,
                };
                self.community.member_sync.remove_link(link);
                self.send_community_message(link, CommunityMessage::Members(page));
            }
        }
        Ok(())
    }

    /// Tells this office's relays of members, who may reach a relay only through other phones.
    pub(super) fn share_members(&mut self) {
        let links = self.list_community_uplinks();
        if links.is_empty() {
            return;
        }
        let members = std::mem::take(&mut self.community.unshared_members);
        for link in links {
            for members in members.chunks(PAGE_MEMBER_COUNT) {
                let page = MemberPage {
                    members: members.to_vec(),
                    cursor: None,
                    records_version: 0,
                };
                self.send_community_message(link, CommunityMessage::Members(page));
            }
        }
    }

    pub(super) fn handle_member_page(&mut self, link: LinkId, page: MemberPage) -> Result<()> {
        let Some(state) = &self.community.get_state() else {
            return Ok(());
        };
        let is_office = self.community.admissions.get_user_id(link) == Some(state.community_id);
        // The next change of the records, or the next report, repeats the request.
        if !(is_office || self.is_community_relay_link(link))
            || self.app.store.is_disk_nearly_full()
        {
            return Ok(());
        }
        let (store, mut changes) = (&mut self.app.store, AdmissionChanges::default());
        let mut members = RelayMembers { store, state };
        for (user_id, credential) in page.members.iter().take(PAGE_MEMBER_COUNT) {
            members.accept_credential(*user_id, credential, &mut changes)?;
        }
        self.apply_admission_changes(&changes)?;
        if let Some(cursor) = page
            .cursor
            .filter(|_| page.records_version <= state.version)
            && let Some(peer) = self.connections.get_peer(link)
        {
            self.app.store.put_row(MEMBER_CURSORS, &peer.key, &cursor)?;
            self.request_members(link)?;
        }
        Ok(())
    }
}
