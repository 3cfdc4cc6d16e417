//! Which data from peers is stored: the block list, the admission list, quotas and the disk cap.

use std::cell::Cell;
use std::collections::BTreeSet;

use shardfeed_core::replica::Origin;
use shardfeed_core::{DeviceId, Topic, UserId};

use crate::authors::AuthorRow;
use crate::{AuthorUsage, Store, StoreError, Table};

crate::define_tables! {
    /// A second copy of the flags in the SQL table `authors`.
    const BLOCKED_USERS: Table<UserId, UserId> = ("storage/blocked users", Copied, Machine);
    const ADMITTED_USERS: Table<UserId, UserId> = ("storage/admitted users", Copied, Machine);
}

/// The number of authors from which a new one must be admitted. Each author's topics take memory
/// in the topic cache and in sessions between relays.
pub const MAX_AUTHOR_COUNT: u64 = 500_000;

/// Limits on data received from peers. Local writes are not limited.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct StoragePolicy {
    /// The budget for the database and all files. Above it, fetched files and public topics are evicted.
    pub store_bytes_max: u64,
    /// The [`stored_bytes`](crate::AuthorUsage::stored_bytes) at which an author's data is refused.
    pub author_bytes_max: u64,
    /// The number of logs at which an author's new logs are refused.
    pub author_log_count_max: u64,
    /// Whether only the users on the admission list are stored.
    pub admitted_only: bool,
}

impl StoragePolicy {
    /// The default of a device, which stores only what its user subscribes to.
    pub const DEVICE: Self = Self {
        store_bytes_max: 1 << 40,
        author_bytes_max: 4 << 30,
        author_log_count_max: 100_000,
        admitted_only: false,
    };
    /// The default of a relay, whose `store_bytes_max` applies if the size of its disk is unknown.
    pub const RELAY: Self = Self {
        store_bytes_max: 32 << 30,
        author_bytes_max: 1 << 30,
        ..Self::DEVICE
    };

    /// Returns the size up to which admitted authors are stored when nothing can be evicted.
    pub fn get_reserve_end(&self) -> u64 {
        self.store_bytes_max
            .saturating_add(self.store_bytes_max / 10)
    }

    fn check_usage(&self, usage: AuthorUsage, adds_log: bool) -> Option<Refusal> {
        if usage.stored_bytes >= self.author_bytes_max {
            Some(Refusal::AuthorBytes(self.author_bytes_max))
        } else if adds_log && usage.log_count >= self.author_log_count_max {
            Some(Refusal::AuthorLogCount(self.author_log_count_max))
        } else {
            None
        }
    }
}

impl Default for StoragePolicy {
    fn default() -> Self {
        Self::DEVICE
    }
}

/// Why data from a peer is not stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The author is on the block list.
    #[error("the author is blocked")]
    Blocked,
    /// `admitted_only` is set and the author is not on the admission list.
    #[error("the author is not on the admission list")]
    NotAdmitted,
    /// The author has reached `author_bytes_max`.
    #[error("the author has reached author_bytes_max ({0})")]
    AuthorBytes(u64),
    /// The author has reached `author_log_count_max`.
    #[error("the author has reached author_log_count_max ({0})")]
    AuthorLogCount(u64),
    /// The store has [`MAX_AUTHOR_COUNT`] authors and this one is new.
    #[error("the store has {MAX_AUTHOR_COUNT} authors, so a new one must be admitted")]
    AuthorCount,
    /// Data that cannot be evicted fills `store_bytes_max`. Admitted authors may exceed it by 10%.
    #[error(
        "data that cannot be evicted fills store_bytes_max ({0}), so only admitted authors are stored"
    )]
    Reserved(u64),
    /// Data that cannot be evicted exceeds `store_bytes_max` by 10%.
    #[error("data that cannot be evicted exceeds store_bytes_max ({0})")]
    StoreBytes(u64),
    /// The topic was evicted and has not been restored.
    #[error("the topic was evicted to stay within store_bytes_max ({0})")]
    Evicted(u64),
}

/// What the store knows of its budget. It is not saved.
#[derive(Default)]
pub(crate) struct BudgetState {
    /// [`Refusal::Reserved`] or [`Refusal::StoreBytes`] while nothing more can be evicted.
    refusal: Option<Refusal>,
    /// The links and circuits whose envelopes a closed relay stores.
    envelope_sources: BTreeSet<Origin>,
    /// Whether the admission list has any user, once that was read.
    pub(crate) has_admissions: Cell<Option<bool>>,
}

/// A set of users.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UserList {
    /// Users whose public data is refused and whose entries are never shown.
    Blocked,
    /// Users who are stored under `admitted_only`, and may use the reserved space.
    Admitted,
}

impl UserList {
    pub(crate) const ALL: [Self; 2] = [Self::Blocked, Self::Admitted];

    /// Returns the namespace of the checksummed copy of the list, which a rebuild restores.
    pub(crate) fn get_table(self) -> Table<UserId, UserId> {
        match self {
            Self::Blocked => BLOCKED_USERS,
            Self::Admitted => ADMITTED_USERS,
        }
    }

    fn get_column(self) -> &'static str {
        match self {
            Self::Blocked => "is_blocked",
            Self::Admitted => "is_admitted",
        }
    }
}

impl Store {
    /// Sets the policy until the store is reopened. The data of `owner` is never refused.
    pub fn set_policy(&mut self, policy: StoragePolicy, owner: Option<UserId>) {
        self.policy = policy;
        self.owner = owner;
    }

    /// Sets, until the store is reopened, whether a relay with `admitted_only` stores envelopes from `origin`.
    pub fn set_envelope_source(&mut self, origin: Origin, is_admitted: bool) {
        match is_admitted {
            true => self.budget.envelope_sources.insert(origin),
            false => self.budget.envelope_sources.remove(&origin),
        };
    }

    /// An envelope does not name its sender, so a closed relay goes by who delivers it.
    pub(crate) fn is_envelope_source(&self, origin: Origin) -> bool {
        let is_closed_relay = self.policy.admitted_only && self.link_id_salt.is_some();
        !is_closed_relay
            || origin == Origin::Bundle
            || self.budget.envelope_sources.contains(&origin)
    }

    /// Returns the current policy.
    pub fn get_policy(&self) -> StoragePolicy {
        self.policy
    }

    /// Sets whether nothing more can be evicted. Returns whether that, or the usage since the last
    /// call, changes the result of [`Store::check_budget`].
    pub fn set_eviction_exhausted(&mut self, is_exhausted: bool) -> Result<bool, StoreError> {
        let refusal = if !is_exhausted {
            None
        } else if self.get_budget_usage()? > self.policy.get_reserve_end() {
            Some(Refusal::StoreBytes(self.policy.store_bytes_max))
        } else {
            Some(Refusal::Reserved(self.policy.store_bytes_max))
        };
        Ok(std::mem::replace(&mut self.budget.refusal, refusal) != refusal)
    }

    /// Returns the space that the budget counts: the database pages in use and all files.
    pub fn get_budget_usage(&self) -> Result<u64, StoreError> {
        Ok(self.get_used_bytes()? + self.get_blobs().get_used_bytes())
    }

    /// Returns a refusal if data that cannot be evicted leaves no space for `user_id`.
    pub fn check_budget(&self, user_id: &UserId) -> Result<Option<Refusal>, StoreError> {
        Ok(match self.budget.refusal {
            Some(Refusal::Reserved(_)) if self.is_admitted(user_id)? => None,
            refusal => refusal,
        })
    }

    /// Returns the reason to refuse more data of `author`, if there is one. `adds_log` tells
    /// whether the data creates a log. A limit is exceeded by at most one batch.
    pub fn check_admission(
        &self,
        author: &UserId,
        adds_log: bool,
    ) -> Result<Option<Refusal>, StoreError> {
        if self.owner == Some(*author) {
            return Ok(None);
        }
        let policy = &self.policy;
        let row = self.read_author(author)?;
        let is_new = row.is_none();
        let AuthorRow {
            usage,
            is_blocked,
            is_admitted,
        } = row.unwrap_or_default();
        Ok(if is_blocked {
            Some(Refusal::Blocked)
        } else if policy.admitted_only && !is_admitted {
            Some(Refusal::NotAdmitted)
        } else if let Some(refusal) = self.check_budget(author)? {
            Some(refusal)
        } else if is_new && self.has_reached_author_limit()? {
            Some(Refusal::AuthorCount)
        } else {
            policy.check_usage(usage, adds_log)
        })
    }

    /// Like [`Store::check_admission`], but checks only the per-author limits. Group data uses
    /// this, because every member must hold the same logs whomever it blocks.
    pub(crate) fn check_quota(
        &self,
        author: &UserId,
        adds_log: bool,
    ) -> Result<Option<Refusal>, StoreError> {
        if self.owner == Some(*author) {
            return Ok(None);
        }
        Ok(self
            .policy
            .check_usage(self.get_author_usage(author)?, adds_log))
    }

    /// Whether data of `author` that only the per-author limits refuse is stored nevertheless. A user
    /// with a revoked device has a second quota that this device cannot use. `device_id` is the signer.
    pub(crate) fn is_within_revocation_reserve(
        &self,
        topic: &Topic,
        author: &UserId,
        device_id: Option<DeviceId>,
        adds_log: bool,
    ) -> Result<bool, StoreError> {
        let usage = self.get_author_usage(author)?;
        let halved_usage = AuthorUsage {
            stored_bytes: usage.stored_bytes / 2,
            log_count: usage.log_count / 2,
        };
        Ok(matches!(
            self.check_topic_policy(topic, author, adds_log)?,
            Some(Refusal::AuthorBytes(_) | Refusal::AuthorLogCount(_))
        ) && self.policy.check_usage(halved_usage, adds_log).is_none()
            && self.is_other_device_revoked(author, device_id)?)
    }

    /// Whether `user_id` is on the block list.
    pub fn is_blocked(&self, user_id: &UserId) -> Result<bool, StoreError> {
        Ok(self.read_author(user_id)?.is_some_and(|row| row.is_blocked))
    }

    /// Whether `user_id` is on the admission list.
    pub fn is_admitted(&self, user_id: &UserId) -> Result<bool, StoreError> {
        Ok(self
            .read_author(user_id)?
            .is_some_and(|row| row.is_admitted))
    }

    /// Whether the admission list has any user.
    pub fn has_admissions(&self) -> Result<bool, StoreError> {
        if self.budget.has_admissions.get().is_none() {
            let sql = "SELECT EXISTS (SELECT 1 FROM authors WHERE is_admitted)";
            self.budget
                .has_admissions
                .set(self.database.query_value(sql, [])?);
        }
        Ok(self.budget.has_admissions.get() == Some(true))
    }

    /// Whether other users are admitted and `user_id` is not.
    pub fn is_unadmitted(&self, user_id: &UserId) -> Result<bool, StoreError> {
        Ok(self.has_admissions()? && !self.is_admitted(user_id)?)
    }

    /// Lists the authors with data here for whom [`Store::is_unadmitted`] holds.
    pub fn list_unadmitted_authors(&self) -> Result<Vec<UserId>, StoreError> {
        if !self.has_admissions()? {
            return Ok(Vec::new());
        }
        let sql = "SELECT user_id FROM authors WHERE NOT is_admitted AND stored_bytes > 0";
        self.database
            .query_rows(sql, [], |row| Ok(UserId(row.get(0)?)))
    }

    /// Adds `user_id` to `list` or removes it.
    pub fn set_listed(
        &mut self,
        list: UserList,
        user_id: &UserId,
        is_listed: bool,
    ) -> Result<(), StoreError> {
        let author_key = self.intern_author(user_id)?;
        self.budget.has_admissions.take();
        if list == UserList::Blocked && self.is_blocked(user_id)? != is_listed {
            self.topic_revisions.invalidate_all();
            self.handle_block_change(user_id, is_listed)?;
        }
        match is_listed {
            true => self.put_row(list.get_table(), user_id, user_id)?,
            false => _ = self.delete_row(list.get_table(), user_id)?,
        }
        let sql = format!("UPDATE authors SET {} = ? WHERE key = ?", list.get_column());
        self.database
            .execute(&sql, (is_listed, author_key))
            .map(drop)
    }

    /// Lists the users on `list`, ordered by id.
    pub fn list_users(&self, list: UserList) -> Result<Vec<UserId>, StoreError> {
        let sql = format!(
            "SELECT user_id FROM authors WHERE {} ORDER BY +user_id",
            list.get_column()
        );
        self.database
            .query_rows(&sql, [], |row| Ok(UserId(row.get(0)?)))
    }

    /// Like [`Store::list_users`], from the checksummed copy of `list`.
    pub(crate) fn list_copied_users(&self, list: UserList) -> Result<Vec<UserId>, StoreError> {
        let values = self.list_rows(list.get_table())?;
        Ok(values.into_iter().map(|(_, user_id)| user_id).collect())
    }

    /// Author keys are consecutive.
    fn has_reached_author_limit(&self) -> Result<bool, StoreError> {
        let sql = "SELECT max(key) FROM authors";
        Ok(self.database.query_value(sql, [])? >= Some(MAX_AUTHOR_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shardfeed_core::SeededRng;

    use super::*;

    #[test]
    fn new_author_beyond_the_limit_needs_admission() {
        let mut store = Store::open_in_memory(&mut SeededRng::seed_from_u64(1)).unwrap();
        let [known, new] = [1, 2].map(|byte| UserId([byte; 32]));
        let sql = "INSERT INTO authors (key, user_id) VALUES (?, ?)";
        store
            .database
            .execute(sql, (MAX_AUTHOR_COUNT, known.0))
            .unwrap();
        assert_eq!(store.check_admission(&known, true).unwrap(), None);
        assert_eq!(
            store.check_admission(&new, true).unwrap(),
            Some(Refusal::AuthorCount)
        );
        store.set_listed(UserList::Admitted, &new, true).unwrap();
        assert_eq!(store.check_admission(&new, true).unwrap(), None);
    }
}
