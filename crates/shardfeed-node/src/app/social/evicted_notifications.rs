//! The replies and likes that have left the list of notifications.
//!
//! A new device indexes every reaction. Without this set it would list those as unread, and they would
//! evict the records that it got from the user's other devices.

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_store::Store;

use super::notifications::Record;
use crate::app::Action;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    /// Has the [`ReactionKey`] of each evicted notification that was read, or that a device has shared.
    const EVICTED_NOTIFICATIONS: Table<ReactionKey, ()> =
        ("notifications/evicted/v1", Copied, User);
    /// Has a value if an unread notification was evicted since the last mark.
    const UNREAD_EVICTION_MARK: Table<(), ()> = ("notifications/unread evicted/v1", Copied, User);
}

/// Starts an entry of the own-devices group that holds such keys.
const ENTRY_TAG: u8 = u8::MAX - 2;
const MAX_KEYS_PER_ENTRY: usize = 4096;

/// A prefix of the hash of a notification's kind, user and entry id.
pub(super) type ReactionKey = [u8; 8];

/// Strangers can cause any number of evictions, so an unread one is stored only with the next mark.
pub(super) fn record_eviction(store: &mut Store, record: &Record) -> Result<()> {
    match record.compute_reaction_key() {
        Some(_) if record.is_unread => store.put_row(UNREAD_EVICTION_MARK, &(), &())?,
        Some(key) => store.put_row(EVICTED_NOTIFICATIONS, &key, &())?,
        None => {}
    }
    Ok(())
}

impl App {
    pub(super) fn is_notification_evicted(&self, record: &Record) -> Result<bool> {
        let Some(key) = record.compute_reaction_key() else {
            return Ok(false);
        };
        Ok(self.store.has_row(EVICTED_NOTIFICATIONS, &key)?)
    }

    /// Extends a read mark to the notifications that were evicted unread, which no shared record names.
    pub(super) fn mark_evicted_notifications_read(&mut self) -> Result<()> {
        if !self.store.has_row(UNREAD_EVICTION_MARK, &())? {
            return Ok(());
        }
        self.store.delete_row(UNREAD_EVICTION_MARK, &())?;
        let mut new_keys = Vec::new();
        for key in self.list_unlisted_reactions()? {
            if !self.store.has_row(EVICTED_NOTIFICATIONS, &key)? {
                self.store.put_row(EVICTED_NOTIFICATIONS, &key, &())?;
                new_keys.push(key);
            }
        }
        self.share_evicted_keys(&new_keys)
    }

    /// Publishes all of them, for a device that was just linked.
    pub(super) fn publish_evicted_notifications(&mut self) -> Result<()> {
        if !self.social.notifications.has_evicted_records() {
            return Ok(());
        }
        let keys = self.list_unlisted_reactions()?;
        self.share_evicted_keys(&keys)
    }

    /// Merges an entry of the own-devices group. Returns whether it holds evicted notifications.
    pub(super) fn import_evicted_notifications(&mut self, bytes: &[u8]) -> Result<bool> {
        let Ok((ENTRY_TAG, keys)) = decode_value::<(u8, Vec<ReactionKey>)>(bytes) else {
            return Ok(false);
        };
        for key in &keys {
            self.store.put_row(EVICTED_NOTIFICATIONS, key, &())?;
        }
        (self.social.notifications).remove_unread(&mut self.store, &keys.into_iter().collect())?;
        self.push_action(Action::Emit(Event::Notifications));
        Ok(true)
    }

    fn share_evicted_keys(&mut self, keys: &[ReactionKey]) -> Result<()> {
        if self.prepare_read_state_entry()? {
            for chunk in keys.chunks(MAX_KEYS_PER_ENTRY) {
                self.append_shared_state(&encode_value(&(ENTRY_TAG, chunk)))?;
            }
        }
        Ok(())
    }

    /// Lists the indexed reactions of other users to this user's posts that have no record.
    fn list_unlisted_reactions(&mut self) -> Result<Vec<ReactionKey>> {
        let (user_id, mut keys) = (self.get_user_id(), Vec::new());
        let listed_keys = self.social.notifications.list_reaction_keys();
        let post_ids = self.social.own_posts.read_ids(&mut self.store, user_id)?;
        for post_id in post_ids.clone() {
            let records = self.list_post_reactions(post_id)?;
            keys.extend(
                (records.iter().filter(|record| record.user_id != user_id))
                    .filter_map(Record::compute_reaction_key)
                    .filter(|key| !listed_keys.contains(key)),
            );
        }
        Ok(keys)
    }
}
