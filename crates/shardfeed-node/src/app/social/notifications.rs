//! The list of replies, likes and follows that concern this user.
//!
//! The user's devices share follows and the notifications that were read, and all of them with a new device.
//! Copies merge in any order: a read one wins, and then the earliest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, btree_map};

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, UserId};
use shardfeed_store::{EntryFilter, LogCache, Relation, Store};

use super::evicted_notifications::{ReactionKey, record_eviction};
use crate::app::Action;
use crate::app::feed::{LIKES_PURPOSE, PageRequest, TimelineEntry, encode_cursor};
use crate::{App, Error, Event, Result};

shardfeed_store::define_tables! {
    const NOTIFICATIONS: Table<u64, (u64, Record)> = ("notifications/v1", Copied, User);
}

pub(super) const MAX_NOTIFICATIONS: usize = 2000;
/// Above this, a user's notification replaces their own oldest, so one user cannot fill the list.
const MAX_NOTIFICATIONS_PER_USER: usize = 200;
/// Starts an entry of the own-devices group that holds notifications, each with its user's name.
const ENTRY_TAG: u8 = u8::MAX - 1;
const MAX_RECORDS_PER_ENTRY: usize = 100;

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
    /// When it arrived at one of the user's devices, in milliseconds since the Unix epoch.
    pub timestamp: u64,
    /// Whether it arrived since the notifications were marked as read on any of them.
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
pub(in crate::app) struct Record {
    kind: NotificationKind,
    pub(super) user_id: UserId,
    /// The reply or like, and the post that it names.
    entry_ids: Option<(Hash, Hash)>,
    pub(in crate::app) timestamp: u64,
    pub(super) is_unread: bool,
}

type SortKey = (bool, u64, NotificationKind, UserId, Option<Hash>);

impl Record {
    pub(super) fn new(
        kind: NotificationKind,
        user_id: UserId,
        entry_ids: Option<(Hash, Hash)>,
    ) -> Self {
        Self {
            kind,
            user_id,
            entry_ids,
            timestamp: 0,
            is_unread: true,
        }
    }

    /// The order is the same on every device, and no wrong clock puts an unread record below a read one.
    fn get_sort_key(&self) -> SortKey {
        (
            self.is_unread,
            self.timestamp,
            self.kind,
            self.user_id,
            self.get_entry_id(),
        )
    }

    /// Returns `None` for a follow, which no device derives from a log.
    pub(super) fn compute_reaction_key(&self) -> Option<ReactionKey> {
        let identity = encode_value(&(self.kind, self.user_id, self.get_entry_id()?));
        let hash = compute_hash("shardfeed v1 notification", &[&identity]);
        hash.0.first_chunk().copied()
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

/// The effect of [`Notifications::merge_record`].
struct Insertion {
    sequence: u64,
    evicted: Option<(u64, Record)>,
    is_new: bool,
}

/// The records by their sequence of arrival.
#[derive(Clone, Default)]
pub(super) struct Notifications {
    records: BTreeMap<u64, Record>,
}

impl Notifications {
    pub(super) fn load(store: &Store) -> Result<Self> {
        let values = store.list_rows(NOTIFICATIONS)?;
        Ok(Self {
            records: values.into_iter().map(|(_, value)| value).collect(),
        })
    }

    /// Adds `record`, or merges it with the one that it repeats. Returns whether it is new.
    pub(super) fn insert(&mut self, store: &mut Store, record: Record) -> Result<bool> {
        let Insertion {
            sequence,
            evicted,
            is_new,
        } = self.merge_record(record);
        if let Some((evicted_sequence, evicted)) = evicted {
            store.delete_row(NOTIFICATIONS, &evicted_sequence)?;
            record_eviction(store, &evicted)?;
        }
        let record = self.records[&sequence].clone();
        self.save_stored_group(store, sequence, record)
            .map(|()| is_new)
    }

    /// Returns the record that `record` repeats, with its sequence.
    fn find_repeated(&self, record: &Record) -> Option<(&u64, &Record)> {
        let get_identity = |record: &Record| (record.user_id, record.kind, record.get_entry_id());
        (self.records.iter()).find(|(_, other)| get_identity(other) == get_identity(record))
    }

    /// Like [`Self::insert`], in memory only.
    fn merge_record(&mut self, mut record: Record) -> Insertion {
        if let Some((&sequence, first)) = self.find_repeated(&record) {
            (record.is_unread, record.timestamp) =
                (record.is_unread, record.timestamp).min((first.is_unread, first.timestamp));
            self.records.insert(sequence, record);
            return Insertion {
                sequence,
                evicted: None,
                is_new: false,
            };
        }
        let mut same_user = Vec::from_iter(&self.records);
        same_user.retain(|(_, other)| other.user_id == record.user_id);
        let evicted = if same_user.len() >= MAX_NOTIFICATIONS_PER_USER {
            same_user.first().map(|(sequence, _)| **sequence)
        } else {
            self.records.keys().nth_back(MAX_NOTIFICATIONS - 1).copied()
        };
        let sequence = self.records.keys().next_back().map_or(0, |last| last + 1);
        let evicted = evicted.and_then(|sequence| self.records.remove_entry(&sequence));
        self.records.insert(sequence, record);
        Insertion {
            sequence,
            evicted,
            is_new: true,
        }
    }

    pub(super) fn has_evicted_records(&self) -> bool {
        (self.records.keys().next_back()).is_some_and(|last| *last >= self.records.len() as u64)
    }

    pub(super) fn list_reaction_keys(&self) -> BTreeSet<ReactionKey> {
        (self
            .records
            .values()
            .filter_map(Record::compute_reaction_key))
        .collect()
    }

    pub(super) fn remove_unread(
        &mut self,
        store: &mut Store,
        keys: &BTreeSet<ReactionKey>,
    ) -> Result<()> {
        let is_named = |record: &Record| {
            (record.compute_reaction_key()).is_some_and(|key| keys.contains(&key))
        };
        for (sequence, _) in
            (self.records).extract_if(.., |_, record| record.is_unread && is_named(record))
        {
            store.delete_row(NOTIFICATIONS, &sequence)?;
        }
        Ok(())
    }

    /// Returns `wall_clock_ms`, or the next time that no record has, which keeps the order of arrival.
    pub(super) fn select_timestamp(&self, wall_clock_ms: u64) -> u64 {
        self.records
            .values()
            .fold(wall_clock_ms, |timestamp, record| {
                timestamp + u64::from(record.timestamp == timestamp)
            })
    }

    /// Returns the records that were unread.
    fn mark_read(&mut self, store: &mut Store) -> Result<Vec<Record>> {
        let mut marked = Vec::new();
        for (sequence, mut record) in self.records.clone() {
            if std::mem::take(&mut record.is_unread) {
                marked.push(record.clone());
                self.save_stored_group(store, sequence, record)?;
            }
        }
        Ok(marked)
    }

    /// Lists the records that sort below `end`, newest first.
    fn list_records(&self, end: Option<SortKey>) -> Vec<Record> {
        let mut records = Vec::from_iter(self.records.values().cloned());
        // The record of `end` has moved if it was marked as read since.
        let end = end.map(|end| {
            let mut keys = records.iter().map(Record::get_sort_key);
            keys.find(|key| (key.2, key.3, key.4) == (end.2, end.3, end.4))
                .unwrap_or(end)
        });
        records.retain(|record| end.is_none_or(|end| record.get_sort_key() < end));
        records.sort_by_key(|record| Reverse(record.get_sort_key()));
        records
    }

    fn save_stored_group(
        &mut self,
        store: &mut Store,
        sequence: u64,
        record: Record,
    ) -> Result<()> {
        store.put_row(NOTIFICATIONS, &sequence, &(sequence, record.clone()))?;
        self.records.insert(sequence, record);
        Ok(())
    }
}

impl App {
    /// Lists the replies to this user's posts, their likes and new followers, newest first. Deleted
    /// entries and blocked users are left out.
    pub fn list_notifications(&mut self, page: &PageRequest) -> Result<NotificationList> {
        let mut unindexed = None;
        if !self.config.is_relay {
            self.index_for_reader()?;
            unindexed = self.load_unindexed_entries()?;
        }
        let mut merged = self.social.notifications.clone();
        for mut record in unindexed
            .iter()
            .flat_map(|entries| &entries.notifications)
            .cloned()
        {
            if self.is_record_listable(&record)? {
                record.timestamp = merged.select_timestamp(record.timestamp);
                merged.merge_record(record);
            }
        }
        let limit = page.get_limit()?;
        let (mut notifications, mut entries, mut last_key) = (Vec::new(), BTreeMap::new(), None);
        for record in merged.list_records(page.decode_cursor()?) {
            if let Some(notification) = self.describe_notification(&record, &mut entries)? {
                if notifications.len() == limit {
                    let next = last_key.map(encode_cursor);
                    return Ok(NotificationList {
                        notifications,
                        next,
                    });
                }
                notifications.push(notification);
                last_key = Some(record.get_sort_key());
            }
        }
        Ok(NotificationList {
            notifications,
            next: None,
        })
    }

    /// Emits an event if a notification may refer to an entry that `log` has lost.
    pub(crate) fn report_lost_notifications(&mut self, log: &shardfeed_store::LogRow) {
        let (is_own, records) = (
            log.author == self.get_user_id(),
            &self.social.notifications.records,
        );
        if log.topic.is_public()
            && (records.values()).any(|record| {
                record.entry_ids.is_some() && (is_own || record.user_id == log.author)
            })
        {
            self.push_action(Action::Emit(Event::Notifications));
        }
    }

    /// Marks every notification as read, on all of the user's devices.
    pub fn mark_notifications_read(&mut self) -> Result<()> {
        self.push_action(Action::Emit(Event::Notifications));
        self.mark_evicted_notifications_read()?;
        let records = self.social.notifications.mark_read(&mut self.store)?;
        self.share_notifications(&records)
    }

    /// Publishes every notification, for a device that was just linked.
    pub(crate) fn publish_notifications(&mut self) -> Result<()> {
        self.publish_evicted_notifications()?;
        let mut records = self.social.notifications.list_records(None);
        records.reverse();
        self.share_notifications(&records)
    }

    pub(super) fn share_notifications(&mut self, records: &[Record]) -> Result<()> {
        if !self.prepare_read_state_entry()? {
            return Ok(());
        }
        for chunk in records.chunks(MAX_RECORDS_PER_ENTRY) {
            let named = chunk
                .iter()
                .map(|record| Ok((record, self.get_profile(record.user_id)?.name)));
            let named = named.collect::<Result<Vec<_>>>()?;
            self.append_shared_state(&encode_value(&(ENTRY_TAG, named)))?;
        }
        Ok(())
    }

    /// Merges an entry of the own-devices group. Returns whether it holds notifications.
    pub(crate) fn import_notifications(&mut self, bytes: &[u8]) -> Result<bool> {
        let Ok((ENTRY_TAG, records)) = decode_value::<(u8, Vec<(Record, Option<String>)>)>(bytes)
        else {
            return self.import_evicted_notifications(bytes);
        };
        for (mut record, name) in records {
            // The other device may name a like that was since withdrawn and repeated.
            if let Some(held) = self.social.notifications.find_repeated(&record) {
                record.entry_ids = held.1.entry_ids;
            }
            // The hint that would fetch the reply or like may have left the inbox.
            if record.entry_ids.is_some() && !self.social.contacts.contains(&record.user_id) {
                self.add_contact(record.user_id)?;
            }
            if self.get_profile(record.user_id)?.name.is_none() {
                self.save_fallback_name(record.user_id, name)?;
            }
            self.social.notifications.insert(&mut self.store, record)?;
        }
        self.push_action(Action::Emit(Event::Notifications));
        self.enforce_social_limits().map(|()| true)
    }

    /// Fails with [`Error::NotFound`] unless `reaction_id` is shown. For a like, another one of
    /// `entry_id` by the same user suffices, because `record` names only the last.
    fn check_reaction(&self, record: &Record, reaction_id: Hash, entry_id: Hash) -> Result<()> {
        let result = self.find_entry(reaction_id).map(drop);
        if record.kind != NotificationKind::Like || !matches!(result, Err(Error::NotFound(_))) {
            return result;
        }
        let filter = EntryFilter {
            author: Some(record.user_id),
            purpose: Some(LIKES_PURPOSE.into()),
            include_excerpts: true,
            ..EntryFilter::default()
        };
        let (relation, cache) = (Relation::Like(entry_id), &mut LogCache::default());
        let likes = (self.store).list_related_entries(relation, &filter, cache, 1)?;
        if likes.is_empty() { result } else { Ok(()) }
    }

    /// `entries` holds the entries that the page has described. Counting the reactions to a post again
    /// for each of its likes would take quadratic time.
    fn describe_notification(
        &mut self,
        record: &Record,
        entries: &mut BTreeMap<Hash, TimelineEntry>,
    ) -> Result<Option<Notification>> {
        if self.store.is_blocked(&record.user_id)? {
            return Ok(None);
        }
        let mut entry = None;
        if let Some(((reaction_id, _), entry_id)) = record.entry_ids.zip(record.get_entry_id()) {
            let result = self
                .check_reaction(record, reaction_id, entry_id)
                .and_then(|()| match entries.entry(entry_id) {
                    btree_map::Entry::Occupied(slot) => Ok(slot.get().clone()),
                    btree_map::Entry::Vacant(slot) => {
                        Ok(slot.insert(self.get_entry(entry_id)?).clone())
                    }
                });
            entry = match result {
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
