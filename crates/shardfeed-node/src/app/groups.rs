//! Private groups: their public types, their state in memory and the dispatch of changes.
//!
//! A group has two channels. The control channel has a permanent key and carries membership logs
//! and epoch keys to devices that prove who they are. The data channel is an ordinary subscription
//! under the current epoch's sync key.
//!
//! The rules are in the modules `membership`, `control`, `invitations`, `chat`, `mirrors`, `handover`
//! and `settings` of `app`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::batch::InboxCeiling;
use shardfeed_core::replica::{Origin, TopicChange};
use shardfeed_core::{GroupId, Instant, Topic, UserId};
use shardfeed_sync::{CircuitId, LinkKind};

pub use super::attachments::ChatFileUsage;
use super::chat::NameUpdate;
pub use super::chat::{Chat, GroupEvent, GroupEventKind, PartnerState};
pub use super::invitations::{RefusalReason, Requester};
pub use super::membership::{
    GroupState, GroupUpdate, GroupView, HiddenMessages, MemberRole, MemberView, NewGroup,
    RefusedMember, RemovalKind, UndecidedKind, UndecidedMember, WaitingFor,
};
pub use super::mirrors::{
    AwaitedGroup, DefaultMirrors, HostedGroupList, HostedGroupView, HostingTotals, MAX_MIRRORS,
    MirrorChange, MirrorConfig, MirrorPolicy, MirrorState,
};
pub use super::settings::{ChatSettings, ChatSettingsUpdate};
use super::{Action, App, control, handover, invitations, membership, mirrors};
use crate::Result;

/// The groups of this device, in memory.
#[derive(Default)]
pub(crate) struct Groups {
    pub(super) registry: membership::Registry,
    pub(super) own_devices_group_id: Option<GroupId>,
    pub(super) control_sessions: BTreeMap<CircuitId, control::ControlSession>,
    /// The invitations that this device issued and that their invitees have not answered.
    pub(super) pending_invitations: BTreeMap<(UserId, GroupId), invitations::PendingInvitation>,
    pub(super) mirrors: mirrors::Mirrors,
    pub(super) invite_url_watches: invitations::InviteUrlWatches,
    pub(super) sent_requests: invitations::SentRequests,
    pub(super) root_watches: membership::RootWatches,
    /// The names in all groups and follows, and when they must be read again.
    pub(super) contact_index: Option<(Instant, super::messages::NameIndex)>,
    /// When a member starts an epoch, a former member checks its removal or a group restarts.
    pub(super) deadlines: BTreeMap<GroupId, Instant>,
    /// When the present step of the departure timeouts ends, and the time that it counts.
    pub(super) departure_step: Option<(Instant, Duration)>,
    /// When the excluded devices' check after a new link to a neighbour starts.
    pub(super) exclusion_check_deadline: Option<Instant>,
    /// Whether a link to a relay that the user chose has come up since the start.
    pub(super) has_reached_relay: bool,
    pub(super) handover_retry_deadlines: handover::RetryDeadlines,
    /// The groups without a known member whose control channel stays open after a removal check.
    pub(super) listening_group_ids: BTreeSet<GroupId>,
    pub(super) first_sync_deadlines: handover::FirstSyncDeadlines,
    pub(super) secret_deadlines: control::RequestDeadlines,
    /// When this user may appoint itself in each group whose admins seem not to have joined.
    pub(super) succession_deadlines: BTreeMap<GroupId, Instant>,
}

impl App {
    /// Loads the group records and opens their channels. Rosters are loaded on first use.
    pub(super) fn start_groups(&mut self) -> Result<()> {
        self.groups.registry = membership::Registry::load(&self.store)?;
        let group_ids = self.groups.registry.list_ids();
        self.start_own_devices_group()?;
        self.start_secret_requests();
        self.migrate_left_chats()?;
        for group_id in group_ids {
            self.update_group_channels(group_id)?;
        }
        if self.groups.own_devices_group_id.is_some() {
            self.push_action(Action::Subscribe {
                subscription: Topic::Inbox(self.get_user_id()).into(),
                key: None,
            });
        }
        self.schedule_witnesses()?;
        self.start_mirrors()?;
        self.start_root_watches()?;
        self.start_join_requests()?;
        self.start_pending_invitations()?;
        self.resume_departure_waits()?;
        self.resume_succession_waits()?;
        self.import_skipped_chat_deletions()?;
        self.finish_postponed_departures()?;
        self.migrate_device_trust()
    }

    /// Called for every established link.
    pub(crate) fn handle_groups_link_up(&mut self, kind: LinkKind) {
        match kind {
            LinkKind::Uplink => self.groups.has_reached_relay = true,
            LinkKind::Direct => self.schedule_exclusion_checks(),
            _ => {}
        }
    }

    /// Reacts to `changes` before they are committed. One topic's failure does not skip the others.
    pub(super) fn handle_groups_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        let mut result = Ok(());
        for change in changes {
            result = result.and(match change.topic {
                Topic::Group(group_id) => {
                    self.mark_hosted_group_changed(group_id);
                    self.handle_group_heads(group_id, &change.heads)
                        .and(self.keep_preceding_settings(group_id))
                }
                Topic::Inbox(user_id) => self
                    .raise_inbox_ceiling(user_id)
                    .and(self.handle_inbox_heads(user_id, &change.heads)),
                Topic::User(user_id) => self
                    .handle_user_root_change(user_id, &change.heads)
                    .and(self.seal_join_requests()),
                Topic::PrivateShards(_) => Ok(()),
            });
        }
        result
    }

    /// Makes room for new envelopes if the inbox of `user_id` is this user's and a flood filled it.
    fn raise_inbox_ceiling(&mut self, user_id: UserId) -> Result<()> {
        if user_id == self.get_user_id()
            && self.is_device_linked()
            && let Some(level) = self.store.find_required_inbox_level(&user_id)?
        {
            let proof = self.prove_authority(&InboxCeiling::compute_challenge(level))?;
            self.store.insert_inbox_ceiling(
                &user_id,
                &InboxCeiling { level, proof },
                Origin::Local,
            )?;
        }
        Ok(())
    }

    pub(crate) fn is_joining(&self, group_id: GroupId) -> bool {
        self.get_stored_group(group_id)
            .is_ok_and(|record| record.state == GroupState::Joining)
    }

    /// Counts the users on the roster, mirrors included.
    pub(crate) fn count_group_members(&self, group_id: GroupId) -> usize {
        self.get_stored_group(group_id)
            .map_or(0, |record| record.member_count)
    }

    pub(super) fn awaits_first_sync(&self, group_id: GroupId) -> bool {
        self.get_stored_group(group_id)
            .is_ok_and(|record| !record.has_synced)
    }

    pub(super) fn handle_groups_topic_synced(&mut self, topic: Topic) -> Result<()> {
        self.finish_departure_waits(topic)?;
        if let Topic::Group(group_id) = topic
            && self.groups.registry.contains(&group_id)
        {
            self.announce_name(group_id, NameUpdate::IfMissing)?;
            self.announce_restore(group_id)?;
        }
        match topic {
            Topic::Group(group_id) if self.awaits_first_sync(group_id) => {
                self.finish_hosted_join(group_id);
                self.infer_read_marks(group_id)?;
                self.mark_group_synced(group_id)?;
                self.schedule_card_check(group_id)?;
                self.handle_pending_invitees(group_id)
            }
            Topic::Inbox(user_id) => self.raise_inbox_ceiling(user_id),
            // Writing before this sync could fork a log after an undetected rollback.
            Topic::User(user_id) if user_id == self.get_user_id() => self.mark_unshared_groups(),
            _ => Ok(()),
        }
    }
}
