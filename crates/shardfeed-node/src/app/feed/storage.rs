//! Blocks, the admission list, storage limits and freeing space.

use serde::{Deserialize, Serialize};
use shardfeed_core::{Selection, Topic, UserId};
use shardfeed_store::{StoragePolicy, UserList};

use super::PageRequest;
use crate::app::Action;
use crate::app::messages::record_index::RecordIndex;
use crate::engine::community::CommunityAction;
use crate::{App, Error, Event, Result};

shardfeed_store::define_tables! {
    /// The limits that were set explicitly.
    const EXPLICIT_LIMITS: Table<(), StorageLimits> =
        ("storage", Copied, Machine, b"explicit limits");
    /// The whole policy, as releases up to 0.2.0 saved it. It replaces the defaults.
    const SAVED_POLICY: Table<(), StoragePolicy> = ("storage", Copied, Machine, b"limits");
}

/// Limits on data received from peers. In an update, a missing field keeps its value.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StorageLimits {
    /// The storage budget, for the database and all files. Above it, fetched files are evicted, and then
    /// the public logs of other users, each user's as a whole.
    pub store_bytes_max: Option<u64>,
    /// The most bytes stored for one author.
    pub author_bytes_max: Option<u64>,
    /// The most logs stored for one author.
    pub author_log_count_max: Option<u64>,
    /// Whether only the public data of admitted users is stored.
    pub admitted_only: Option<bool>,
}

impl StorageLimits {
    fn merge_with(self, previous: Self) -> Self {
        Self {
            store_bytes_max: self.store_bytes_max.or(previous.store_bytes_max),
            author_bytes_max: self.author_bytes_max.or(previous.author_bytes_max),
            author_log_count_max: self.author_log_count_max.or(previous.author_log_count_max),
            admitted_only: self.admitted_only.or(previous.admitted_only),
        }
    }

    fn apply_to(self, policy: StoragePolicy) -> StoragePolicy {
        StoragePolicy {
            store_bytes_max: self.store_bytes_max.unwrap_or(policy.store_bytes_max),
            author_bytes_max: self.author_bytes_max.unwrap_or(policy.author_bytes_max),
            author_log_count_max: self
                .author_log_count_max
                .unwrap_or(policy.author_log_count_max),
            admitted_only: self.admitted_only.unwrap_or(policy.admitted_only),
        }
    }
}

/// The size of the store and its limits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct StorageStatus {
    /// The size of the database pages in use and of all files.
    pub used_bytes: u64,
    /// Whether a write failed for lack of disk space, and none has been freed since.
    pub disk_full: bool,
    /// The time of the newest entry that the budget has evicted, in milliseconds since the Unix
    /// epoch. It is null if no user is evicted now.
    pub evicted_until: Option<u64>,
    /// The value in effect; see `StorageLimits`.
    pub store_bytes_max: u64,
    /// The value in effect.
    pub author_bytes_max: u64,
    /// The value in effect.
    pub author_log_count_max: u64,
    /// The value in effect.
    pub admitted_only: bool,
}

/// A user on the block list or the admission list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ListedUser {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
}

/// A page of the block list.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct BlockList {
    /// The users, ordered by id.
    pub blocks: Vec<ListedUser>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

/// A page of the admission list.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct AdmissionList {
    /// The users, ordered by id.
    pub admissions: Vec<ListedUser>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

impl App {
    /// Unfollows `user_id`, deletes and refuses that user's public logs, and hides the user's
    /// group messages, on all of this user's devices. The blocked user is not told.
    pub fn block_user(&mut self, user_id: UserId) -> Result<()> {
        if user_id == self.get_user_id() {
            return Err(Error::InvalidArgument(format!(
                "user_id {user_id} is this device's own user"
            )));
        }
        self.save_blocked_name(user_id)?;
        self.unfollow_user(user_id)?;
        self.apply_block(user_id, true)?;
        self.share_block(user_id, true)
    }

    /// Removes a block. It does not restore the follow.
    pub fn unblock_user(&mut self, user_id: UserId) -> Result<()> {
        self.apply_block(user_id, false)?;
        self.share_block(user_id, false)
    }

    /// Lists the blocked users.
    pub fn list_blocks(&self, page: &PageRequest) -> Result<BlockList> {
        let (blocks, next) = self.list_users(UserList::Blocked, page)?;
        Ok(BlockList { blocks, next })
    }

    /// Adds `user_ids` to this node's admission list or removes them. Stored data is kept.
    pub fn set_admitted(&mut self, user_ids: &[UserId], is_admitted: bool) -> Result<()> {
        for user_id in user_ids {
            self.store
                .set_listed(UserList::Admitted, user_id, is_admitted)?;
        }
        self.feed.budget.invalidate_plan();
        self.update_mirror_sponsors()?;
        self.push_action(Action::RetryRefused);
        self.push_action(Action::Community(CommunityAction::CheckUsers(
            user_ids.to_vec(),
        )));
        Ok(())
    }

    /// Lists the admitted users.
    pub fn list_admitted_users(&self, page: &PageRequest) -> Result<AdmissionList> {
        let (admissions, next) = self.list_users(UserList::Admitted, page)?;
        Ok(AdmissionList { admissions, next })
    }

    /// Returns the size of the store and its limits.
    pub fn get_storage_status(&self) -> Result<StorageStatus> {
        let policy = self.store.get_policy();
        Ok(StorageStatus {
            used_bytes: self.store.get_budget_usage()?,
            disk_full: self.store.lacks_disk_space(),
            evicted_until: self.store.get_eviction_horizon(),
            store_bytes_max: policy.store_bytes_max,
            author_bytes_max: policy.author_bytes_max,
            author_log_count_max: policy.author_log_count_max,
            admitted_only: policy.admitted_only,
        })
    }

    /// Changes and saves the limits that are set in `limits`. A lower `store_bytes_max` evicts
    /// other users' public logs, and a higher one fetches those again that fit.
    pub fn set_storage_limits(&mut self, limits: StorageLimits) -> Result<StorageStatus> {
        self.feed.budget.invalidate_plan();
        if limits.store_bytes_max.unwrap_or(u64::MAX) < self.store.get_budget_usage()? {
            self.store.release_disk_reserve()?;
        }
        let limits = limits.merge_with(self.read_explicit_limits()?);
        self.store.put_row(EXPLICIT_LIMITS, &(), &limits)?;
        self.load_storage_policy()?;
        self.update_mirror_sponsors()?;
        self.push_action(Action::RetryRefused);
        self.push_action(Action::Community(CommunityAction::Update));
        self.get_storage_status()
    }

    /// Runs a slice of eviction or restoration, and returns whether more slices are needed.
    pub(super) fn enforce_budget(&mut self) -> Result<bool> {
        // A write would fail the commit, and with it the reads of this step.
        if self.store.is_disk_full() && !self.store.has_uncommitted_writes() {
            return Ok(false);
        }
        let mut budget = std::mem::take(&mut self.feed.budget);
        let result = budget.enforce_limit(self);
        self.feed.budget = budget;
        result.map(|()| self.feed.budget.is_evicting())
    }

    /// Stores the newly followed `user_id` again if evicting unfollowed users makes enough room.
    pub(super) fn handle_new_follow(&mut self, user_id: UserId) -> Result<()> {
        if self.store.is_evicted(&Topic::User(user_id))? {
            self.feed.budget.invalidate_plan();
        }
        Ok(())
    }

    /// A block deletes the profile, and the block list still has to name the user.
    fn save_blocked_name(&mut self, user_id: UserId) -> Result<()> {
        let name = self.get_profile(user_id)?.name;
        self.save_known_name(user_id, name)
    }

    /// Sets or removes a block on this device only.
    pub(crate) fn apply_block(&mut self, user_id: UserId, is_blocked: bool) -> Result<()> {
        if user_id == self.get_user_id() || self.store.is_blocked(&user_id)? == is_blocked {
            return Ok(());
        }
        self.save_blocked_name(user_id)?;
        let (mut listings, is_relay) = (Vec::new(), self.config.is_relay);
        for group_id in self
            .list_known_group_ids()
            .into_iter()
            .filter(|_| !is_relay)
        {
            listings.push((group_id, self.read_listing(group_id, user_id)?));
        }
        self.store
            .set_listed(UserList::Blocked, &user_id, is_blocked)?;
        self.push_action(Action::Community(CommunityAction::CheckUsers(vec![
            user_id,
        ])));
        self.update_user_subscription(user_id);
        // A block hides the user's invitations and requests to join.
        for (group_id, listing) in listings {
            if self.read_listing(group_id, user_id)? != listing {
                self.push_action(Action::Emit(Event::Group { group_id }));
            }
        }
        if is_blocked {
            self.block_contact(user_id)?;
            if self.is_followed(&user_id) {
                self.report_unfollow(user_id)?;
            }
            for topic in [Topic::User(user_id), Topic::Inbox(user_id)] {
                self.purge_topic(topic)?;
                if self.config.is_relay {
                    self.push_action(Action::AnnounceRefusal(topic));
                }
            }
        } else {
            self.update_mirror_sponsors()?;
            self.restore_contact(user_id)?;
            self.resume_invitations(user_id)?;
            self.push_action(Action::RetryRefused);
        }
        self.handle_community_block(user_id)?;
        self.push_action(Action::Emit(Event::Entries {
            author: None,
            group_id: None,
        }));
        self.push_action(Action::Emit(Event::Follows));
        self.push_action(Action::Emit(Event::Notifications));
        Ok(())
    }

    /// Deletes the logs of `topic` from this device and returns the space to the file system.
    pub(crate) fn purge_topic(&mut self, topic: Topic) -> Result<()> {
        self.clear_unconfirmed(topic)?;
        self.purge_unselected(topic, None)
    }

    pub(crate) fn purge_unselected(
        &mut self,
        topic: Topic,
        selection: Option<&Selection>,
    ) -> Result<()> {
        if let Topic::Group(group_id) = topic {
            self.mark_own_logs_deleted(&topic)?;
            RecordIndex(group_id).delete_all(&mut self.store)?;
        }
        Ok(self.store.remove_unselected(&topic, selection)?)
    }

    pub(super) fn load_storage_policy(&mut self) -> Result<()> {
        let default = match (self.config.is_relay, self.store.measure_usable_disk_size()) {
            (false, _) => StoragePolicy::DEVICE,
            (true, None) => StoragePolicy::RELAY,
            // The rest is for the system, the WAL and the 10% by which admitted users may exceed it.
            (true, Some(disk_bytes)) => StoragePolicy {
                store_bytes_max: disk_bytes / 4 * 3,
                ..StoragePolicy::RELAY
            },
        };
        let saved = self.store.get_row(SAVED_POLICY, &())?;
        let policy = self
            .read_explicit_limits()?
            .apply_to(saved.unwrap_or(default));
        self.store.set_policy(policy, Some(self.get_user_id()));
        // The store copies those of later shards itself, now that it knows its user.
        if !self.store.is_disk_nearly_full() {
            self.store.copy_shard_descriptors(self.get_user_id())?;
        }
        for evicted in self.store.list_evicted_topics()? {
            self.push_action(Action::AnnounceRefusal(evicted.topic));
        }
        Ok(())
    }

    fn read_explicit_limits(&self) -> Result<StorageLimits> {
        Ok(self
            .store
            .get_row(EXPLICIT_LIMITS, &())?
            .unwrap_or_default())
    }

    fn list_users(
        &self,
        list: UserList,
        page: &PageRequest,
    ) -> Result<(Vec<ListedUser>, Option<String>)> {
        let mut users = Vec::from_iter(
            self.store
                .list_users(list)?
                .into_iter()
                .map(|user_id| ListedUser { user_id }),
        );
        let next = page.retain_page(&mut users, |user| user.user_id)?;
        Ok((users, next))
    }
}
