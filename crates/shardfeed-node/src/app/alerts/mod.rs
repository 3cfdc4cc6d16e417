//! The feed of alerts, from which every client shows its notifications, and Web Push for a closed app.
//!
//! Each chat has at most one alert. A later change replaces it, so a client that was away reads one
//! item per chat.

pub(crate) mod push_registration;
pub(crate) mod push_service;
pub(crate) mod table;
mod update;

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::ContentEntry;

pub(in crate::app) use self::push_registration::PushRegistration;
pub use self::push_registration::{PushStatus, PushSubscription};
pub(in crate::app) use self::push_service::PushService;
pub use self::push_service::{KNOWN_PUSH_ORIGINS, PushRequest};
use self::table::{AlertTable, ChatAlert, MessageReference};
pub(crate) use self::update::AlertSchedule;
use super::Action;
use super::community::{OfficialPost, OfficialPostKind};
use super::feed::{Entry, PageRequest, encode_cursor};
use super::settings::Remarks;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    const ALERT_SETTINGS: Table<(), AlertSettings> = ("alert settings/v1", Copied, Machine);
}

/// The id of the one alert for urgent notices.
const NOTICE_ALERT_ID: Hash = Hash([0xff; 32]);

/// How this device presents alerts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AlertSettings {
    /// Whether alerts omit every name and message.
    pub hides_previews: bool,
    /// Whether every alert is silent.
    pub is_silent: bool,
}

/// Why a chat needs the user's attention. A client shows an unknown kind like a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    /// Other users' messages are unread.
    Message,
    /// An unread message mentions this user.
    Mention,
    /// An invitation from a user who is no stranger is unanswered.
    Invitation,
    /// An urgent notice of the user's community is unread. No setting mutes it.
    UrgentNotice,
}

/// What a notification says.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct AlertPreview {
    /// The group's name; null for a direct conversation.
    pub group_name: Option<String>,
    /// The author or inviter.
    #[schema(value_type = Option<String>)]
    pub user_id: Option<UserId>,
    /// That user's remark, nickname or name, if this device has one.
    pub user_name: Option<String>,
    /// Whether that name looks like one that the community attests for somebody else. The other marks are
    /// omitted, because in plain text a name could contain a copy of them.
    pub is_imitation: bool,
    /// The newest message or mention; null for an invitation.
    pub entry: Option<Entry>,
    /// The text to show instead of that in the content of `entry`, if its author has edited it.
    pub edited_text: Option<String>,
    /// The urgent notice. Show its `kind` and times with its text.
    pub notice: Option<OfficialPost>,
}

/// The one notification of a chat.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Alert {
    /// The same for all alerts of a chat. An alert replaces the earlier one with its id.
    #[schema(value_type = String)]
    pub alert_id: Hash,
    /// The reason.
    pub kind: AlertKind,
    /// The chat to open; null for an urgent notice.
    #[schema(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// The number of unread messages in the chat, up to 999.
    pub unread_count: u64,
    /// Whether anything was added after the cursor. Otherwise the alert only corrects the earlier one:
    /// update that notification if it is still shown.
    pub is_new: bool,
    /// Whether to show it without a sound.
    pub is_silent: bool,
    /// Null if the user hides previews, except for an urgent notice.
    pub preview: Option<AlertPreview>,
}

/// The changes of the feed after a cursor.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct AlertList {
    /// The alerts to show, at most one per chat, oldest first.
    pub alerts: Vec<Alert>,
    /// The alerts to remove, because they were read, deleted, muted or answered.
    #[schema(value_type = Vec<String>)]
    pub withdrawn_ids: Vec<Hash>,
    /// Whether `alerts` are all that apply, so that any other must be removed. It is true without a
    /// cursor, and for one from before a restore.
    pub is_snapshot: bool,
    /// The `after` value of the next call. It stays valid across restarts.
    pub cursor: String,
}

fn describe_notice(notice: OfficialPost, is_new: bool, settings: AlertSettings) -> Alert {
    Alert {
        alert_id: NOTICE_ALERT_ID,
        kind: AlertKind::UrgentNotice,
        group_id: None,
        unread_count: 1,
        is_new,
        is_silent: !is_new || notice.kind != OfficialPostKind::Warning && settings.is_silent,
        // A notice is public, and without its times an old warning would look current.
        preview: Some(AlertPreview {
            group_name: None,
            user_id: Some(notice.author),
            user_name: Some(notice.author_name.clone()),
            is_imitation: false,
            entry: None,
            edited_text: None,
            notice: Some(notice),
        }),
    }
}

impl App {
    /// Lists the changes of the alerts after the cursor `after`, or all alerts that apply.
    /// From the first call on, [`Event::Alerts`] reports each further change.
    pub fn list_alerts(&mut self, after: Option<String>) -> Result<AlertList> {
        let cursor = PageRequest { limit: None, after }.decode_cursor()?;
        while !self.prepare_alerts()? {}
        let (table, settings) = (AlertTable::load(&self.store)?, self.get_alert_settings()?);
        let after_sequence = cursor.and_then(|cursor| table.resolve_cursor(&self.store, cursor));
        let mut list = AlertList {
            alerts: Vec::new(),
            withdrawn_ids: Vec::new(),
            is_snapshot: after_sequence.is_none(),
            cursor: encode_cursor(table.get_cursor(&self.store)),
        };
        let (after_sequence, mut changes) =
            (after_sequence.unwrap_or(0), Vec::from_iter(table.alerts));
        changes.retain(|(_, alert)| alert.sequence > after_sequence);
        changes.sort_by_key(|(_, alert)| alert.sequence);
        for (chat_id, alert) in changes {
            match self.describe_alert(chat_id.0, &alert, after_sequence, settings)? {
                Some(alert) => list.alerts.push(alert),
                None if list.is_snapshot => {}
                None => list.withdrawn_ids.push(chat_id.0),
            }
        }
        if list.is_snapshot || table.notice.sequence > after_sequence {
            let is_new = list.is_snapshot || table.notice.raised_sequence > after_sequence;
            match self.find_alerting_notice()? {
                Some(notice) => list.alerts.push(describe_notice(notice, is_new, settings)),
                None if list.is_snapshot => {}
                None => list.withdrawn_ids.push(NOTICE_ALERT_ID),
            }
        }
        Ok(list)
    }

    /// Returns how this device presents alerts.
    pub fn get_alert_settings(&self) -> Result<AlertSettings> {
        Ok(self.store.get_row(ALERT_SETTINGS, &())?.unwrap_or_default())
    }

    /// Sets how this device presents alerts.
    pub fn set_alert_settings(&mut self, settings: AlertSettings) -> Result<()> {
        self.store.put_row(ALERT_SETTINGS, &(), &settings)?;
        self.push_action(Action::Emit(Event::Alerts));
        Ok(())
    }

    pub(super) fn start_alerts(&mut self) -> Result<()> {
        self.push_registration = PushRegistration::load(&self.store)?;
        let is_hosted = |group_id| self.groups.registry.contains(&group_id);
        self.push_service =
            PushService::load(&mut self.store, &self.config.push_origins, is_hosted)?;
        self.schedule_alert_update();
        self.schedule_push_registration();
        Ok(())
    }

    /// Called for every event that the application emits.
    pub(super) fn handle_alert_input(&mut self, event: &Event) {
        match event {
            Event::Group { .. } | Event::Follows => {
                self.schedule_alert_update();
                self.schedule_push_registration();
            }
            Event::Entries {
                group_id: Some(_), ..
            } => self.schedule_alert_update(),
            _ => {}
        }
    }

    /// Returns the last of `references` that has raised the alert and is still unread, with the
    /// sequence at which it did.
    fn find_shown_message(
        &mut self,
        references: &[MessageReference],
    ) -> Result<Option<(u64, ContentEntry)>> {
        for reference in references.iter().rev() {
            if let Some(sequence) = reference.raised_sequence
                && let Some(item) = self.find_unread_message(reference)?
                && self.decode_entry(&item)?.is_some()
            {
                return Ok(Some((sequence, item)));
            }
        }
        Ok(None)
    }

    /// Returns `None` if nothing of `alert` applies any more.
    fn describe_alert(
        &mut self,
        alert_id: Hash,
        alert: &ChatAlert,
        after_sequence: u64,
        settings: AlertSettings,
    ) -> Result<Option<Alert>> {
        let group_id = self.list_merged_groups(alert.group_id)[0];
        let Some(group) = self.get_group(group_id).ok().filter(|_| alert.is_active()) else {
            return Ok(None);
        };
        let mention = self.find_shown_message(&alert.mentions)?;
        let message = self.find_shown_message(&alert.messages)?;
        let mut causes = Vec::from_iter(
            [
                mention.map(|(sequence, item)| (sequence, AlertKind::Mention, Some(item))),
                (alert.invitation).map(|(_, sequence)| (sequence, AlertKind::Invitation, None)),
                message.map(|(sequence, item)| (sequence, AlertKind::Message, Some(item))),
            ]
            .into_iter()
            .flatten(),
        );
        // The sort is stable: the first cause that is new to the client, or else the first.
        causes.sort_by_key(|(sequence, ..)| *sequence <= after_sequence);
        let Some((sequence, kind, item)) = causes.into_iter().next() else {
            return Ok(None);
        };
        let (entry, edit) = match &item {
            Some(item) => (self.decode_entry(item)?, self.find_entry_edit(item)?),
            None => (None, None),
        };
        let (user_id, invitation_name) = match &entry {
            Some(entry) => (Some(entry.author), None),
            None => (group.inviter, group.inviter_name),
        };
        let user_name = match user_id {
            Some(user_id) => (Remarks::load(&self.store, user_id)?)
                .or(self.get_member_name(Some(group_id), user_id)?),
            None => None,
        };
        let badges = self.list_badges(user_id.as_slice(), None)?;
        let preview = AlertPreview {
            group_name: group.direct_user_id.is_none().then_some(group.name),
            user_id,
            user_name: user_name.or(invitation_name),
            is_imitation: badges.iter().any(|badge| badge.is_imitation),
            entry,
            edited_text: edit.map(|edit| edit.text),
            notice: None,
        };
        let is_new = sequence > after_sequence;
        Ok(Some(Alert {
            alert_id,
            kind,
            group_id: Some(group_id),
            unread_count: self.find_unread(group_id)?.0,
            is_new,
            is_silent: !is_new || settings.is_silent,
            preview: (!settings.hides_previews).then_some(preview),
        }))
    }
}
