//! Derives the alerts from the entries, read marks, chat settings and invitations.

use std::time::Duration;

use shardfeed_core::{GroupId, Instant};
use shardfeed_store::{ContentEntry, LogCache};

use super::table::{AlertTable, ChatAlert, MessageReference};
use crate::app::feed::{Content, EntryQuery};
use crate::app::membership::GroupState;
use crate::app::settings::ChatSettings;
use crate::app::{Action, Timer};
use crate::{App, Event, Result};

/// An update follows the last change by this time, so that a burst raises one alert.
const IDLE_DELAY: Duration = Duration::from_millis(500);
/// Changes postpone an update only this long after the first of them.
const POSTPONEMENT_MAX: Duration = Duration::from_secs(2);
/// During a catch-up, updates are this far apart, and omit the chats that are incomplete.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(10);
/// The pause between two slices, in which other work runs.
const SLICE_INTERVAL: Duration = Duration::from_millis(2);
const SLICE_ENTRY_COUNT: usize = 256;
/// An entry that lies further back in the order of visibility raises no alert.
const SCANNED_POSITION_COUNT_MAX: u64 = 200_000;

/// When the feed is updated. Nothing runs until a client has read it since the start.
#[derive(Default)]
pub(crate) struct AlertSchedule {
    has_reader: bool,
    /// The time of the first change since the last update.
    pending_since: Option<Instant>,
    /// During a large catch-up, the groups that lack a part of their backlog. The engine sets it.
    pub(crate) incomplete_group_ids: Option<Vec<GroupId>>,
}

impl App {
    /// Whether the engine must set [`AlertSchedule::incomplete_group_ids`] before it runs the timers.
    pub(crate) fn is_alert_update_due(&self) -> bool {
        (self.timers.get(&Timer::Alerts)).is_some_and(|deadline| *deadline <= self.now)
    }

    /// Called whenever an input of the feed may have changed.
    pub(in crate::app) fn schedule_alert_update(&mut self) {
        if self.alerts.has_reader {
            let pending_since = *self.alerts.pending_since.get_or_insert(self.now);
            if self.now - pending_since < POSTPONEMENT_MAX || !self.has_timer(Timer::Alerts) {
                self.set_timer(Timer::Alerts, IDLE_DELAY);
            }
        }
    }

    /// Runs one slice of the first update since the start, and returns whether the feed can be read.
    pub(crate) fn prepare_alerts(&mut self) -> Result<bool> {
        if self.alerts.has_reader {
            return Ok(true);
        }
        // A failed write would fail the read.
        let is_deferred = self.is_catching_up() || self.store.is_disk_nearly_full();
        self.alerts.has_reader = is_deferred || self.update_alerts()?;
        if is_deferred || self.store.has_uncommitted_arrivals() {
            self.schedule_alert_update();
        }
        Ok(self.alerts.has_reader)
    }

    pub(in crate::app) fn handle_alerts_timeout(&mut self) -> Result<()> {
        let pending_since = self.alerts.pending_since.unwrap_or(self.now);
        if self.store.is_disk_full() {
            self.set_timer(Timer::Alerts, CATCH_UP_INTERVAL);
        } else if self.is_catching_up() && self.now - pending_since < CATCH_UP_INTERVAL {
            self.set_timer(Timer::Alerts, IDLE_DELAY);
        } else if !self.update_alerts()? {
            self.set_timer(Timer::Alerts, SLICE_INTERVAL);
        } else {
            self.alerts.pending_since = None;
            if self.alerts.incomplete_group_ids.is_some() || self.store.has_uncommitted_arrivals() {
                self.schedule_alert_update();
            }
        }
        Ok(())
    }

    /// Updates the alert for urgent notices at once, also during a catch-up.
    pub(in crate::app) fn update_notice_alert(&mut self) -> Result<()> {
        let notice = self.find_alerting_notice()?;
        let shown = notice.map(|notice| (notice.entry_id, notice.ended_at.is_some()));
        let saved = AlertTable::load(&self.store)?;
        let mut table = saved.clone();
        table.notice.publish(&mut table.head, shown);
        if table.notice != saved.notice && table.save(&mut self.store, &mut self.rng, &saved)? {
            self.push_action(Action::Emit(Event::Alerts));
        }
        Ok(())
    }

    fn is_catching_up(&self) -> bool {
        self.alerts.incomplete_group_ids.is_some() || self.start_ids.is_catching_up()
    }

    /// Examines one slice of the new entries. After the last, it publishes the alerts and returns `true`.
    fn update_alerts(&mut self) -> Result<bool> {
        let saved = AlertTable::load(&self.store)?;
        let mut table = saved.clone();
        let is_complete = self.collect_new_messages(&mut table)?;
        if is_complete {
            self.publish_alerts(&mut table)?;
        }
        if table.save(&mut self.store, &mut self.rng, &saved)? {
            self.push_action(Action::Emit(Event::Alerts));
        }
        Ok(is_complete)
    }

    /// Returns whether no entry remains.
    fn collect_new_messages(&mut self, table: &mut AlertTable) -> Result<bool> {
        let oldest_position =
            (self.store.get_last_position()).saturating_sub(SCANNED_POSITION_COUNT_MAX);
        let page = self.store.list_entries_by_visibility(
            &self.create_entry_filter(&EntryQuery::default()),
            table.head.position.max(oldest_position),
            SLICE_ENTRY_COUNT,
        )?;
        let user_id = self.get_user_id();
        for item in &page.items {
            table.head.position = item.cursor.position;
            if let Some(group_id) = item.log.get_group_id()
                && self.is_unread(item)?
                && let Some(plaintext) = self.read_plaintext(item)?
                && let content = Content::parse(&plaintext.content)
                && content.is_message()
            {
                let reference = MessageReference {
                    group_id,
                    log: item.log.key,
                    sequence: item.entry.sequence,
                    entry_id: item.entry.hash,
                    raised_sequence: None,
                };
                let is_mention =
                    content.has_mention(user_id) || self.is_everyone_mentioned(item, &content)?;
                (table.get_alert_mut(self.get_chat_id(group_id), group_id))
                    .add_message(reference, is_mention);
            }
        }
        table.head.position = page.next.map_or(table.head.position, |next| next.position);
        Ok(page.next.is_none())
    }

    fn publish_alerts(&mut self, table: &mut AlertTable) -> Result<()> {
        for (group_id, record) in self.groups.registry.iter() {
            if record.state == GroupState::Invited {
                table.get_alert_mut(self.get_chat_id(group_id), group_id);
            }
        }
        let incomplete_ids = self.alerts.incomplete_group_ids.iter().flatten();
        let incomplete_ids = Vec::from_iter(incomplete_ids.map(|id| self.get_chat_id(*id)));
        for (chat_id, alert) in &mut table.alerts {
            if incomplete_ids.contains(chat_id) {
                continue;
            }
            let mut admission = self.find_open_invitation(alert.group_id)?;
            if ChatSettings::load(&self.store, *chat_id)?.is_muted {
                alert.messages.clear();
                admission = None;
            }
            self.drop_read_messages(alert)?;
            let mut edit_versions = [None; 2];
            for (index, references) in [&alert.messages, &alert.mentions].iter().enumerate() {
                if let Some(reference) = references.last()
                    && let Some(item) = self.find_unread_message(reference)?
                {
                    edit_versions[index] = self.find_entry_edit(&item)?.map(|edit| edit.version);
                }
            }
            alert.publish(&mut table.head, admission, edit_versions);
        }
        Ok(())
    }

    /// Returns the admission of the chat's invitation, if the user can answer it and knows the inviter.
    fn find_open_invitation(&self, group_id: GroupId) -> Result<Option<u32>> {
        let group_id = self.list_merged_groups(group_id)[0];
        Ok(match self.get_stored_group(group_id) {
            Ok(record) if record.state == GroupState::Invited && self.is_listed(group_id)? => {
                let stranger = self.find_inviting_stranger(&self.get_group(group_id)?)?;
                stranger.is_none().then_some(record.membership.admission)
            }
            _ => None,
        })
    }

    /// Drops the references after the last unread one in each list. Only that one is shown.
    fn drop_read_messages(&self, alert: &mut ChatAlert) -> Result<()> {
        for references in [&mut alert.messages, &mut alert.mentions] {
            while let Some(reference) = references.last()
                && self.find_unread_message(reference)?.is_none()
            {
                references.pop();
            }
        }
        Ok(())
    }

    /// Returns `None` if the message is read, deleted or hidden by now.
    pub(super) fn find_unread_message(
        &self,
        reference: &MessageReference,
    ) -> Result<Option<ContentEntry>> {
        let item = self.store.read_content_entry(
            reference.log,
            reference.sequence,
            &self.create_entry_filter(&EntryQuery::default()),
            &mut LogCache::default(),
        )?;
        Ok(match item {
            Some(item) if item.entry.hash == reference.entry_id && self.is_unread(&item)? => {
                Some(item)
            }
            _ => None,
        })
    }
}
