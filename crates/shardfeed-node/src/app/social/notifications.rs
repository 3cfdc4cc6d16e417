//! The list of replies, likes and follows that concern this user.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Hash, UserId};
use shardfeed_store::Store;

use crate::app::Action;
use crate::app::feed::{PageRequest, TimelineEntry, encode_cursor};
use crate::{App, Error, Event, Result};

const NAMESPACE: &str = "notifications/v1";
const MAX_NOTIFICATIONS: usize = 2000;
/// Above this, a user's notification replaces their own oldest, so one user cannot fill the list.
const MAX_NOTIFICATIONS_PER_USER: usize = 200;

/// What another user did.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum NotificationKind {
    /// Replied to a post of this user.
    Reply,
    /// Liked a post of this user.
    Like,
    /// Started to follow this user.
    Follow,
}

/// A reply, like or follow by another user.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Notification {
    /// What happened.
    pub kind: NotificationKind,
    /// The other user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// That user's name.
    pub name: Option<String>,
    /// The reply, or the post that was liked; null for a follow.
    #[schema(value_type = Option<String>)]
    pub entry_id: Option<Hash>,
    /// The entry with `entry_id`.
    pub entry: Option<TimelineEntry>,
    /// When it arrived, by this device's clock, in milliseconds since the Unix epoch.
    pub timestamp: u64,
    /// Whether it arrived since the notifications were marked as read on this device.
    pub is_unread: bool,
}

/// A page of notifications.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct NotificationList {
    /// The notifications, newest first.
    pub notifications: Vec<Notification>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    kind: NotificationKind,
    user_id: UserId,
    /// The reply or like, and the post that it names.
    entry_ids: Option<(Hash, Hash)>,
    timestamp: u64,
    is_unread: bool,
}

impl Record {
    pub(super) fn new(
        kind: NotificationKind,
        user_id: UserId,
        entry_ids: Option<(Hash, Hash)>,
        timestamp: u64,
    ) -> Self {
        Self {
            kind,
            user_id,
            entry_ids,
            timestamp,
            is_unread: true,
        }
    }

    /// Returns the id that the API lists. A repeated like has the same one.
    fn get_entry_id(&self) -> Option<Hash> {
        let (reaction_id, target_id) = self.entry_ids?;
        Some(match self.kind {
            NotificationKind::Like => target_id,
            _ => reaction_id,
        })
    }
}

/// The records by their sequence of arrival.
#[derive(Default)]
pub(super) struct Notifications {
    records: BTreeMap<u64, Record>,
}

impl Notifications {
    pub(super) fn load(store: &Store) -> Result<Self> {
        let values = store.list_values(NAMESPACE, &[])?;
        Ok(Self {
            records: values.into_iter().map(|(_, value)| value).collect(),
        })
    }

    /// Adds `record`. A repetition keeps the position and read state of the first.
    pub(super) fn insert(&mut self, store: &mut Store, mut record: Record) -> Result<()> {
        let mut same_user = Vec::from_iter(&self.records);
        same_user.retain(|(_, other)| other.user_id == record.user_id);
        let get_identity = |record: &Record| (record.kind, record.get_entry_id());
        if let Some((sequence, first)) = same_user
            .iter()
            .find(|(_, other)| get_identity(other) == get_identity(&record))
        {
            (record.timestamp, record.is_unread) = (first.timestamp, first.is_unread);
            return self.save_record(store, **sequence, record);
        }
        let evicted = if same_user.len() >= MAX_NOTIFICATIONS_PER_USER {
            same_user.first().map(|(sequence, _)| **sequence)
        } else {
            self.records.keys().nth_back(MAX_NOTIFICATIONS - 1).copied()
        };
        let sequence = self.records.keys().next_back().map_or(0, |last| last + 1);
        if let Some(evicted) = evicted {
            self.records.remove(&evicted);
            store.delete_value(NAMESPACE, &evicted.to_be_bytes())?;
        }
        self.save_record(store, sequence, record)
    }

    fn mark_read(&mut self, store: &mut Store) -> Result<()> {
        for (sequence, mut record) in self.records.clone() {
            if std::mem::take(&mut record.is_unread) {
                self.save_record(store, sequence, record)?;
            }
        }
        Ok(())
    }

    fn save_record(&mut self, store: &mut Store, sequence: u64, record: Record) -> Result<()> {
        store.put_value(NAMESPACE, &sequence.to_be_bytes(), &(sequence, &record))?;
        self.records.insert(sequence, record);
        Ok(())
    }
}

impl App {
    /// Lists the replies to this user's posts, their likes and new followers, newest first. Deleted
    /// entries and blocked users are left out.
    pub fn list_notifications(&mut self, page: &PageRequest) -> Result<NotificationList> {
        if !self.config.is_relay {
            self.index_for_reader()?;
        }
        let limit = page.get_limit()?;
        let mut end = page.decode_cursor()?.unwrap_or(u64::MAX);
        let mut notifications = Vec::new();
        while let Some((&sequence, record)) =
            self.social.notifications.records.range(..end).next_back()
        {
            if let Some(notification) = self.describe_notification(&record.clone())? {
                if notifications.len() == limit {
                    let next = Some(encode_cursor(end));
                    return Ok(NotificationList {
                        notifications,
                        next,
                    });
                }
                notifications.push(notification);
            }
            end = sequence;
        }
        Ok(NotificationList {
            notifications,
            next: None,
        })
    }

    /// Marks every notification as read on this device.
    pub fn mark_notifications_read(&mut self) -> Result<()> {
        self.push_action(Action::Emit(Event::Notifications));
        self.social.notifications.mark_read(&mut self.store)
    }

    fn describe_notification(&mut self, record: &Record) -> Result<Option<Notification>> {
        if self.store.is_blocked(&record.user_id)? {
            return Ok(None);
        }
        let mut entry = None;
        if let Some(((reaction_id, _), entry_id)) = record.entry_ids.zip(record.get_entry_id()) {
            entry = match self
                .find_entry(reaction_id)
                .and_then(|_| self.get_entry(entry_id))
            {
                Err(Error::NotFound(_)) => return Ok(None),
                result => Some(result?),
            };
        }
        Ok(Some(Notification {
            kind: record.kind,
            user_id: record.user_id,
            name: self.get_profile(record.user_id)?.name,
            entry_id: record.get_entry_id(),
            entry,
            timestamp: record.timestamp,
            is_unread: record.is_unread,
        }))
    }
}
