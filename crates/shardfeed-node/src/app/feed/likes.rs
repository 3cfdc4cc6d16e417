//! Withdrawing a like that several of the user's devices have published.
//!
//! A tombstone names one entry. The device that deletes a like therefore also deletes the equal likes
//! that it holds, and those that arrive later and precede the withdrawal by their logical clock.

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::{Hash, Topic, UserId};
use shardfeed_store::{
    AttributeOwner, ContentEntry, EntryFilter, LogCache, LogKind, LogRow, Relation, Store,
    StoreError,
};

use super::reactions::Reactions;
use super::{Content, LIKES_PURPOSE, MAX_REACTION_COUNT};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps the digest of a public like's content to the logical clock of its last withdrawal on this device.
    const WITHDRAWN_LIKES: Table<Hash, u64> = ("withdrawn likes/v1", Copied, User);
}

/// A log's record of the sequence up to which its likes were compared with the withdrawals.
const REVIEWED_RECORD: &[u8] = b"reviewed likes";

/// What identifies a like across devices.
#[derive(PartialEq)]
struct Like {
    target_id: Hash,
    content_digest: Hash,
}

impl Like {
    fn read(app: &mut App, item: &ContentEntry) -> Result<Option<Self>> {
        let plaintext = app.read_plaintext(item)?;
        let content = plaintext.map(|plaintext| Content::parse(&plaintext.content));
        Ok(content.and_then(|content| {
            Some(Self {
                target_id: content.get_liked_id()?,
                content_digest: compute_hash(
                    "shardfeed v1 like",
                    &[content.to_compact_json().as_bytes()],
                ),
            })
        }))
    }
}

fn list_like_logs(store: &Store, user_id: UserId) -> Result<Vec<LogRow>> {
    let mut logs = store.list_logs_of_kind(&Topic::User(user_id), LogKind::Public)?;
    logs.retain(|log| log.scope.as_purpose() == Some(LIKES_PURPOSE));
    Ok(logs)
}

fn read_clock(payload: &[u8]) -> u64 {
    PayloadHeader::split_payload(payload).map_or(0, |(header, _)| header.logical_clock)
}

/// Returns the logical clock that the next like or withdrawal of `user_id` must follow. A like on a
/// device with a slow clock thereby follows the withdrawals that the device has received.
pub(super) fn read_likes_clock(store: &Store, user_id: UserId) -> Result<u64> {
    (list_like_logs(store, user_id)?.iter()).try_fold(0, |clock, log| {
        let entry = store.get_entry(log.key, log.get_visible_length())?;
        let entry = entry.filter(|entry| !entry.is_erased);
        Ok(clock.max(entry.map_or(0, |entry| read_clock(&entry.payload))))
    })
}

/// Lists the likes of `log` that it shows and that no earlier call has returned.
fn take_new_likes(store: &mut Store, log: &LogRow) -> Result<Vec<ContentEntry>, StoreError> {
    let (owner, length) = (AttributeOwner::Log(log.key), log.get_visible_length());
    let record = store.get_attribute(owner, REVIEWED_RECORD)?;
    let checked_sequence: u64 = record.map_or(Ok(0), |bytes| decode_value(&bytes))?;
    if checked_sequence != length {
        store.put_attribute(owner, REVIEWED_RECORD, &encode_value(&length))?;
    }
    let (filter, mut cache) = (EntryFilter::default(), LogCache::default());
    (checked_sequence + 1..=length)
        .filter_map(|sequence| {
            (store.read_content_entry(log.key, sequence, &filter, &mut cache)).transpose()
        })
        .collect()
}

impl App {
    /// If `deleted` was a like, deletes this user's equal likes.
    pub(super) fn withdraw_equal_likes(&mut self, deleted: &ContentEntry) -> Result<()> {
        let (user_id, group_id) = (self.get_user_id(), deleted.log.get_group_id());
        let is_public = deleted.log.scope.as_purpose() == Some(LIKES_PURPOSE);
        let Some(like) = Like::read(self, deleted)?.filter(|_| is_public || group_id.is_some())
        else {
            return Ok(());
        };
        let filter = EntryFilter {
            author: Some(user_id),
            include_excerpts: true,
            ..self.create_audience_filter(group_id, LIKES_PURPOSE)
        };
        let (mut reactions, relation) =
            (Reactions::new(self, true)?, Relation::Like(like.target_id));
        for related in reactions.list_related(&self.store, relation, &filter, MAX_REACTION_COUNT)? {
            if let Some(item) = Reactions::new(self, true)?.read_entry(&self.store, related)?
                && Like::read(self, &item)?.as_ref() == Some(&like)
            {
                self.append_tombstone(&item)?;
            }
        }
        if is_public {
            let clock = read_likes_clock(&self.store, user_id)?;
            self.store
                .put_row(WITHDRAWN_LIKES, &like.content_digest, &clock)?;
        }
        Ok(())
    }

    /// Deletes the newly shown likes of this user that precede a withdrawal on this device.
    pub(super) fn delete_withdrawn_likes(&mut self) -> Result<()> {
        if !self.is_device_linked() || self.require_active_device().is_err() {
            return Ok(());
        }
        for log in list_like_logs(&self.store, self.get_user_id())? {
            for item in take_new_likes(&mut self.store, &log)? {
                if let Some(like) = Like::read(self, &item)?
                    && self.store.get_row(WITHDRAWN_LIKES, &like.content_digest)?
                        >= Some(read_clock(&item.entry.payload))
                {
                    self.append_tombstone(&item)?;
                }
            }
        }
        Ok(())
    }
}
