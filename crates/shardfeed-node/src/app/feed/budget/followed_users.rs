//! The users whom any device of this relay follows. The budget evicts their logs last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::UserId;
use shardfeed_store::{MAX_AUTHOR_COUNT, Store};

use crate::Result;

shardfeed_store::define_tables! {
    /// Maps the first byte of a user id to its [`Bucket`]. One row per user would lengthen each key copy's scan.
    const FOLLOWED_USERS: Table<u8, Bucket> = ("volatile/followed users", Salvaged, Machine);
}

/// The follows of this time share one commit.
pub(crate) const FOLLOW_SAVE_DELAY: Duration = Duration::from_secs(60);
/// A follow is written at most once in each period of this length.
const PERIOD_MS: u64 = 30 * 24 * 3_600_000;
/// A start drops the follows that no device has declared in the current period or this many before it.
const RETAINED_PERIOD_COUNT: u64 = 2;

/// Maps bytes 1 to 8 of a user id to the last period in which a device declared the follow.
type Bucket = BTreeMap<[u8; 8], u64>;

/// Records which users are followed, but not by whom.
#[derive(Default)]
pub(crate) struct FollowedUsers {
    buckets: BTreeMap<u8, Bucket>,
    user_count: u64,
    unsaved_indexes: BTreeSet<u8>,
}

fn split_user_id(user_id: &UserId) -> (u8, [u8; 8]) {
    (
        user_id.0[0],
        std::array::from_fn(|index| user_id.0[index + 1]),
    )
}

impl FollowedUsers {
    pub(crate) fn load(store: &Store, wall_clock_ms: u64) -> Result<Self> {
        let first_period = (wall_clock_ms / PERIOD_MS).saturating_sub(RETAINED_PERIOD_COUNT);
        let mut users = Self::default();
        for (index, mut bucket) in store.list_rows(FOLLOWED_USERS)? {
            bucket.retain(|_, period| *period >= first_period);
            users.user_count += bucket.len() as u64;
            users.buckets.insert(index, bucket);
        }
        Ok(users)
    }

    pub(super) fn contains(&self, user_id: &UserId) -> bool {
        let (index, key) = split_user_id(user_id);
        (self.buckets.get(&index)).is_some_and(|bucket| bucket.contains_key(&key))
    }

    /// Records a follow of `user_id`, and returns whether [`Self::save_changes`] has to write it.
    pub(crate) fn insert(&mut self, user_id: &UserId, wall_clock_ms: u64) -> bool {
        if self.user_count >= MAX_AUTHOR_COUNT && !self.contains(user_id) {
            return false;
        }
        let ((index, key), period) = (split_user_id(user_id), wall_clock_ms / PERIOD_MS);
        let previous_period = self.buckets.entry(index).or_default().insert(key, period);
        self.user_count += u64::from(previous_period.is_none());
        let is_changed = previous_period != Some(period);
        self.unsaved_indexes.extend(is_changed.then_some(index));
        is_changed
    }

    /// Writes the changed buckets. While the disk is full, they wait for the next change.
    pub(crate) fn save_changes(&mut self, store: &mut Store) -> Result<()> {
        if !store.is_disk_full() {
            for index in std::mem::take(&mut self.unsaved_indexes) {
                store.put_row(FOLLOWED_USERS, &index, &self.buckets[&index])?;
            }
        }
        Ok(())
    }
}
