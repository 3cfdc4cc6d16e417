//! Charges what a mirror holds of each group to the group's sponsor, the user who asked for it.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::{BlobId, GroupId, Topic, UserId};
use shardfeed_store::{GroupCapacity, GroupSize, MIN_BLOB_BYTES};

use crate::app::Action;
use crate::app::attachments::{Reference, handed_over};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group id to the arrival position at which its history is taken to be complete.
    const HISTORY_ENDS: Table<GroupId, u64> = ("volatile/mirror history ends", Derived, User);
}

/// What a group costs apart from its logs: its record, keys and channels.
const GROUP_OVERHEAD_BYTES: u64 = 16 << 10;
/// Deletions may exceed a quota by a tenth, but at least by this much, because the last accepted
/// batch may have exceeded it already.
const MIN_RESERVE_BYTES: u64 = 512 << 10;
/// An eviction frees this fraction of the quota, so that few new files need a scan of the old ones.
const EVICTION_DIVISOR: u64 = 32;
/// Evicted files are taken again while this fraction of the quota is free.
const SPARE_DIVISOR: u64 = 8;
/// Messages are never evicted, so those of all unadmitted sponsors get this fraction of the budget.
const UNADMITTED_DIVISOR: u64 = 10;

/// The groups of one sponsor.
#[derive(Default)]
struct Account {
    sizes: BTreeMap<GroupId, GroupSize>,
    /// The sum of `sizes`, with [`GROUP_OVERHEAD_BYTES`] for each in `log_bytes`.
    total: GroupSize,
    capacity: GroupCapacity,
    /// The store's position at the last eviction or load, and the bytes of files that were added since.
    /// They include every file of a later message.
    recent_files: Option<(u64, u64)>,
}

impl Account {
    /// A `size` of `None` removes the group.
    fn set_size(&mut self, group_id: GroupId, size: Option<GroupSize>) {
        if let Some(previous) = self.sizes.remove(&group_id) {
            self.total.log_bytes -= previous.log_bytes + GROUP_OVERHEAD_BYTES;
            self.total.file_bytes -= previous.file_bytes;
        }
        if let Some(size) = size {
            self.sizes.insert(group_id, size);
            self.total.log_bytes += size.log_bytes + GROUP_OVERHEAD_BYTES;
            self.total.file_bytes += size.file_bytes;
        }
    }

    fn get_used_bytes(&self) -> u64 {
        self.total.log_bytes + self.total.file_bytes
    }
}

#[derive(Default)]
pub(super) struct Quotas {
    /// Whether the engine refuses all replicated data, because the disk is full.
    pub(super) is_disk_full: bool,
    sponsor_ids: BTreeMap<GroupId, UserId>,
    accounts: BTreeMap<UserId, Account>,
    unadmitted: UnadmittedUsage,
}

/// The `log_bytes` of each unadmitted sponsor, and their sum.
#[derive(Default)]
struct UnadmittedUsage {
    bytes_by_sponsor: BTreeMap<UserId, u64>,
    total_bytes: u64,
}

impl UnadmittedUsage {
    fn set_bytes(&mut self, sponsor_id: UserId, byte_count: Option<u64>) {
        self.total_bytes -= self.bytes_by_sponsor.remove(&sponsor_id).unwrap_or(0);
        if let Some(byte_count) = byte_count {
            self.bytes_by_sponsor.insert(sponsor_id, byte_count);
            self.total_bytes += byte_count;
        }
    }
}

impl Quotas {
    pub(super) fn count_groups(&self) -> usize {
        self.sponsor_ids.len()
    }

    pub(super) fn get_sponsor_id(&self, group_id: GroupId) -> Option<UserId> {
        self.sponsor_ids.get(&group_id).copied()
    }

    /// Whether the mirror refuses the group's new messages.
    pub(super) fn is_full(&self, group_id: GroupId) -> bool {
        self.get_account(group_id)
            .is_some_and(|account| account.capacity != GroupCapacity::Available)
    }

    pub(super) fn has_files(&self, group_id: GroupId) -> bool {
        let size = self
            .get_account(group_id)
            .and_then(|account| account.sizes.get(&group_id));
        size.is_some_and(|size| size.file_bytes > 0)
    }

    fn get_account(&self, group_id: GroupId) -> Option<&Account> {
        self.accounts.get(self.sponsor_ids.get(&group_id)?)
    }
}

impl App {
    /// Sets whether this mirror reports every group as full. A reload of the state resets it.
    pub(crate) fn set_mirror_disk_full(&mut self, is_disk_full: bool) {
        self.groups.mirrors.quotas.is_disk_full = is_disk_full;
    }

    /// Yields each mirrored group, its sponsor, and its charge against the sponsor's quota.
    pub(super) fn iter_hosted_groups(&self) -> impl Iterator<Item = (GroupId, UserId, u64)> {
        self.groups
            .mirrors
            .quotas
            .accounts
            .iter()
            .flat_map(|(sponsor_id, account)| {
                account.sizes.iter().map(|(group_id, size)| {
                    (
                        *group_id,
                        *sponsor_id,
                        size.log_bytes + size.file_bytes + GROUP_OVERHEAD_BYTES,
                    )
                })
            })
    }

    /// Charges the group to `sponsor_id` from now on. Without a `size` it is measured.
    pub(super) fn charge_group(
        &mut self,
        group_id: GroupId,
        sponsor_id: UserId,
        size: Option<GroupSize>,
    ) -> Result<()> {
        let topic = Topic::Group(group_id);
        let size = match size {
            Some(size) => size,
            None => {
                let file_bytes = self.measure_kept_files(Some(topic))?.values().sum();
                self.store.insert_mirrored_group(group_id, file_bytes)?
            }
        };
        let quotas = &mut self.groups.mirrors.quotas;
        quotas.sponsor_ids.insert(group_id, sponsor_id);
        let account = quotas.accounts.entry(sponsor_id).or_default();
        account.set_size(group_id, Some(size));
        account.recent_files = Some((self.store.get_last_position(), 0));
        self.store.set_group_capacity(group_id, account.capacity);
        if account.capacity != GroupCapacity::Available {
            self.push_action(Action::AnnounceRefusal(topic));
        }
        self.update_capacity(sponsor_id)
    }

    /// Corrects the charge for the group's files. Releases up to 0.3.0 charged every reference.
    pub(in crate::app) fn recount_group_files(&mut self, group_id: GroupId) -> Result<()> {
        let topic = Topic::Group(group_id);
        let file_bytes: u64 = self.measure_kept_files(Some(topic))?.values().sum();
        let charged_bytes = self.store.read_group_size(group_id)?.file_bytes;
        if file_bytes != charged_bytes {
            let change = file_bytes.cast_signed() - charged_bytes.cast_signed();
            self.store.add_mirrored_file_bytes(&topic, change);
            self.store.flush_group_sizes()?;
        }
        // References may be missing.
        if file_bytes < charged_bytes {
            self.announce_mirror_damage(group_id)?;
        }
        Ok(())
    }

    /// Reverses [`Self::charge_group`].
    pub(super) fn release_group_charge(&mut self, group_id: GroupId) -> Result<()> {
        if self.groups.mirrors.quotas.is_full(group_id) {
            self.push_action(Action::AnnounceRefusal(Topic::Group(group_id)));
        }
        let quotas = &mut self.groups.mirrors.quotas;
        let Some(sponsor_id) = quotas.sponsor_ids.remove(&group_id) else {
            return Ok(());
        };
        let account = quotas.accounts.entry(sponsor_id).or_default();
        account.set_size(group_id, None);
        if account.sizes.is_empty() {
            quotas.accounts.remove(&sponsor_id);
        }
        self.store.remove_mirrored_group(group_id)?;
        self.store.delete_row(HISTORY_ENDS, &group_id)?;
        self.forget_mirror_damage(group_id)?;
        self.update_capacity(sponsor_id)
    }

    /// Whether this node is a closed relay that does not admit `user_id`.
    pub(super) fn is_user_unserved(&self, user_id: UserId) -> Result<bool> {
        Ok(self.config.is_relay
            && self.store.get_policy().admitted_only
            && user_id != self.get_user_id()
            && !self.store.is_admitted(&user_id)?)
    }

    /// Called when the store's limits or its admission list change.
    pub(in crate::app) fn update_mirror_sponsors(&mut self) -> Result<()> {
        let mut groups = Vec::new();
        for (sponsor_id, account) in &self.groups.mirrors.quotas.accounts {
            if self.is_user_unserved(*sponsor_id)? {
                let is_available = account.capacity == GroupCapacity::Available;
                groups.extend(account.sizes.keys().map(|id| (*id, is_available)));
            }
        }
        for (group_id, is_available) in groups {
            // Only a group that is about to be refused is worth loading its roster at once.
            if is_available {
                self.reassign_sponsor(group_id)?;
            }
            self.mark_hosted_group_changed(group_id);
        }
        self.update_mirror_capacities()
    }

    /// Returns the one of `user_ids` with the most free quota, if the group fits there without an eviction.
    pub(super) fn select_sponsor(&self, group_id: GroupId, user_ids: &[UserId]) -> Option<UserId> {
        let quotas = &self.groups.mirrors.quotas;
        let size = quotas.get_account(group_id)?.sizes.get(&group_id)?;
        let get_used_bytes =
            |id: &UserId| quotas.accounts.get(id).map_or(0, Account::get_used_bytes);
        let user_id = user_ids.iter().copied().min_by_key(get_used_bytes)?;
        let total_bytes =
            get_used_bytes(&user_id) + size.log_bytes + size.file_bytes + GROUP_OVERHEAD_BYTES;
        (total_bytes <= self.config.mirrors.quota_bytes).then_some(user_id)
    }

    /// Whether the quota of `user_id` has room for one more group.
    pub(super) fn has_quota_for_group(&self, user_id: UserId) -> Result<bool> {
        let account = self.groups.mirrors.quotas.accounts.get(&user_id);
        let log_bytes = account.map_or(0, |account| account.total.log_bytes);
        Ok(
            log_bytes + GROUP_OVERHEAD_BYTES < self.config.mirrors.quota_bytes
                && !(self.is_unadmitted_quota_full() && self.store.is_unadmitted(&user_id)?),
        )
    }

    /// Whether the files of `topic` are kept for an unadmitted author or sponsor.
    pub(in crate::app) fn is_topic_unadmitted(&self, topic: Topic) -> Result<bool> {
        let user_id = match topic {
            Topic::User(user_id) => Some(user_id),
            Topic::Group(group_id) => self.groups.mirrors.quotas.get_sponsor_id(group_id),
            _ => None,
        };
        Ok(user_id.map_or(Ok(false), |user_id| self.store.is_unadmitted(&user_id))?)
    }

    /// Lists the topics for which [`Self::is_topic_unadmitted`] holds.
    pub(in crate::app) fn list_unadmitted_topics(&self) -> Result<Vec<Topic>> {
        let quotas = &self.groups.mirrors.quotas;
        let sponsor_ids = quotas.unadmitted.bytes_by_sponsor.keys();
        let accounts = sponsor_ids.filter_map(|sponsor_id| quotas.accounts.get(sponsor_id));
        let groups = accounts.flat_map(|account| account.sizes.keys().copied().map(Topic::Group));
        let authors = self
            .store
            .list_unadmitted_authors()?
            .into_iter()
            .map(Topic::User);
        Ok(authors.chain(groups).collect())
    }

    /// Applies the changes of size in the current transaction.
    pub(in crate::app) fn update_mirror_quotas(&mut self) -> Result<()> {
        let mut sponsor_ids = BTreeSet::new();
        for (group_id, size) in self.store.take_resized_groups()? {
            let quotas = &mut self.groups.mirrors.quotas;
            if let Some(sponsor_id) = quotas.get_sponsor_id(group_id) {
                let account = quotas.accounts.entry(sponsor_id).or_default();
                let added_bytes = (account.sizes.get(&group_id)).map_or(0, |previous| {
                    size.file_bytes.saturating_sub(previous.file_bytes)
                });
                account.set_size(group_id, Some(size));
                if let Some((_, recent_bytes)) = &mut account.recent_files {
                    *recent_bytes += added_bytes;
                }
                if added_bytes > 0 && account.get_used_bytes() > self.config.mirrors.quota_bytes / 2
                {
                    self.record_history_end(group_id)?;
                }
                sponsor_ids.insert(sponsor_id);
            }
        }
        sponsor_ids.into_iter().try_for_each(|sponsor_id| {
            self.evict_oldest_files(sponsor_id)?;
            self.update_capacity(sponsor_id)
        })
    }

    /// Records the position of the group's last reference, unless one is recorded.
    fn record_history_end(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_history_end(group_id)?.is_none() {
            let mut position = 0;
            for reference in self.list_topic_references(false, Some(Topic::Group(group_id)))? {
                position = self.find_reference_position(&reference)?.max(position);
            }
            self.store.put_row(HISTORY_ENDS, &group_id, &position)?;
        }
        Ok(())
    }

    fn get_history_end(&self, group_id: GroupId) -> Result<Option<u64>> {
        Ok(self.store.get_row(HISTORY_ENDS, &group_id)?)
    }

    /// Called when an input of [`Self::compute_capacity`] other than a group's size changes.
    pub(in crate::app) fn update_mirror_capacities(&mut self) -> Result<()> {
        let sponsor_ids = Vec::from_iter(self.groups.mirrors.quotas.accounts.keys().copied());
        sponsor_ids
            .into_iter()
            .try_for_each(|sponsor_id| self.update_capacity(sponsor_id))
    }

    /// Returns the room for files of the group that the mirror evicted or declined.
    pub(super) fn compute_spare_bytes(&self, group_id: GroupId) -> Result<u64> {
        let quota_bytes = self.config.mirrors.quota_bytes;
        let account = self.groups.mirrors.quotas.get_account(group_id);
        let account = account.filter(|account| account.capacity == GroupCapacity::Available);
        let free_bytes = account.map_or(0, |account| {
            quota_bytes.saturating_sub(account.get_used_bytes())
        });
        if free_bytes < quota_bytes / SPARE_DIVISOR {
            return Ok(0);
        }
        Ok(free_bytes.min(self.get_spare_file_bytes()?))
    }

    /// Whether a file of `size` bytes fits the quota, if necessary in place of older files.
    pub(in crate::app) fn has_quota_for_file(
        &self,
        group_id: GroupId,
        reference: &Reference,
        size: u64,
    ) -> Result<bool> {
        let account = self.groups.mirrors.quotas.get_account(group_id);
        let Some(account) = account.filter(|account| account.capacity == GroupCapacity::Available)
        else {
            return Ok(false);
        };
        // Members would otherwise take turns to evict each other's files.
        if reference.is_evicted() && self.compute_spare_bytes(group_id)? <= size {
            return Ok(false);
        }
        let size = size.max(MIN_BLOB_BYTES);
        if account.get_used_bytes() + size <= self.config.mirrors.quota_bytes {
            return Ok(true);
        }
        let fits_with = |newer_bytes: u64| {
            account.total.log_bytes + newer_bytes + size <= self.get_eviction_target()
        };
        // A list of all files can take half a second, and a new message needs none.
        if let Some((since, recent_bytes)) = account.recent_files
            && let Some(history_end) = self.get_history_end(group_id)?
            && self.find_reference_position(reference)? > since.max(history_end)
            && fits_with(recent_bytes + self.get_handed_over_limit(account))
        {
            return Ok(true);
        }
        let files = self.list_files_in_eviction_order(account, Some(reference))?;
        let newer = files
            .into_iter()
            .rev()
            .take_while(|(blob_id, _)| *blob_id != reference.blob_id);
        Ok(fits_with(newer.map(|(_, byte_count)| byte_count).sum()))
    }

    fn get_eviction_target(&self) -> u64 {
        self.config.mirrors.quota_bytes - self.config.mirrors.quota_bytes / EVICTION_DIVISOR
    }

    /// Returns the size of the handed-over files that are evicted last: half of the space for files,
    /// so that they never exclude all new ones.
    fn get_handed_over_limit(&self, account: &Account) -> u64 {
        (self.get_eviction_target()).saturating_sub(account.total.log_bytes) / 2
    }

    /// Lists the ids and sizes of the account's files and of `candidate` in the order of eviction:
    /// oldest first, and then the newest handed-over files up to [`Self::get_handed_over_limit`].
    fn list_files_in_eviction_order(
        &self,
        account: &Account,
        candidate: Option<&Reference>,
    ) -> Result<Vec<(BlobId, u64)>> {
        let mut handed_over_ids = BTreeSet::new();
        for (group_id, _) in account.sizes.iter().filter(|(_, size)| size.file_bytes > 0) {
            let topic = Topic::Group(*group_id);
            handed_over_ids.extend(handed_over::list_blob_ids(&self.store, topic)?);
        }
        let mut files = self.list_kept_files(account, candidate)?;
        let mut free_bytes = self.get_handed_over_limit(account);
        let mut protected_ids = BTreeSet::new();
        for (blob_id, byte_count) in files.iter().rev() {
            if handed_over_ids.contains(blob_id) && *byte_count <= free_bytes {
                free_bytes -= byte_count;
                protected_ids.insert(*blob_id);
            }
        }
        files.sort_by_key(|(blob_id, _)| protected_ids.contains(blob_id));
        Ok(files)
    }

    /// Lists the ids and sizes of the account's files and of `candidate`, oldest first. A file is as
    /// old as the newest message that names it.
    ///
    /// A history arrives in any order, so logical clocks order its files. Later messages follow in the
    /// order of their arrival, because one that was written offline can have any clock. Arrival
    /// positions also interleave the groups.
    fn list_kept_files(
        &self,
        account: &Account,
        candidate: Option<&Reference>,
    ) -> Result<Vec<(BlobId, u64)>> {
        let mut ranked_files = Vec::new();
        for (group_id, size) in &account.sizes {
            let topic = Topic::Group(*group_id);
            let mut references = match size.file_bytes {
                0 => Vec::new(),
                _ => self.list_topic_references(false, Some(topic))?,
            };
            references.retain(|reference| reference.kept_bytes > 0);
            references.extend(
                candidate
                    .filter(|candidate| candidate.entry.topic == topic)
                    .cloned(),
            );
            let history_end = self.get_history_end(*group_id)?.unwrap_or(u64::MAX);
            let mut files = Vec::new();
            for reference in references {
                let clock = self.read_reference_clock(&reference)?;
                let position = self.find_reference_position(&reference)?;
                let rank = (position.max(history_end), clock);
                files.push((rank, position, (reference.blob_id, reference.kept_bytes)));
            }
            files.sort_unstable_by(|left, right| right.cmp(left));
            let mut listed_ids = BTreeSet::new();
            files.retain(|(_, _, (blob_id, _))| listed_ids.insert(*blob_id));
            let mut positions = Vec::from_iter(files.iter().map(|(_, position, _)| *position));
            positions.sort_unstable();
            ranked_files.extend(
                positions
                    .into_iter()
                    .zip(files.into_iter().rev().map(|(.., file)| file)),
            );
        }
        ranked_files.sort_by_key(|(position, _)| *position);
        Ok(ranked_files.into_iter().map(|(_, file)| file).collect())
    }

    fn evict_oldest_files(&mut self, sponsor_id: UserId) -> Result<()> {
        let account = &self.groups.mirrors.quotas.accounts[&sponsor_id];
        if account.get_used_bytes() <= self.config.mirrors.quota_bytes {
            return Ok(());
        }
        let files = self.list_files_in_eviction_order(account, None)?;
        let file_bytes: u64 = files.iter().map(|(_, byte_count)| byte_count).sum();
        let mut used_bytes = account.total.log_bytes + file_bytes;
        for (blob_id, byte_count) in files {
            if used_bytes <= self.get_eviction_target() {
                break;
            }
            used_bytes = used_bytes.saturating_sub(byte_count);
            self.evict_kept_file(blob_id)?;
        }
        if let Some(account) = self.groups.mirrors.quotas.accounts.get_mut(&sponsor_id) {
            account.recent_files = Some((self.store.get_last_position(), 0));
        }
        self.update_mirror_quotas()
    }

    fn compute_capacity(&self, sponsor_id: UserId, account: &Account) -> Result<GroupCapacity> {
        let (log_bytes, quota_bytes) = (account.total.log_bytes, self.config.mirrors.quota_bytes);
        let (shared_bytes, shared_limit) = match self.store.is_unadmitted(&sponsor_id)? {
            true => self.get_unadmitted_usage(),
            false => (0, u64::MAX),
        };
        if log_bytes < quota_bytes
            && shared_bytes < shared_limit
            && !self.is_user_unserved(sponsor_id)?
            && self.store.check_budget(&sponsor_id)?.is_none()
        {
            return Ok(GroupCapacity::Available);
        }
        let add_reserve = |limit: u64| limit.saturating_add(MIN_RESERVE_BYTES.max(limit / 10));
        let store_bytes_max = self.store.get_policy().get_reserve_end();
        let has_reserve = log_bytes < add_reserve(quota_bytes)
            && shared_bytes < add_reserve(shared_limit)
            && self.store.get_budget_usage()? < add_reserve(store_bytes_max);
        Ok(if has_reserve {
            GroupCapacity::Reserve
        } else {
            GroupCapacity::Exhausted
        })
    }

    /// Returns the size of the logs of all unadmitted sponsors, and its limit.
    fn get_unadmitted_usage(&self) -> (u64, u64) {
        let limit = self.store.get_policy().store_bytes_max / UNADMITTED_DIVISOR;
        (self.groups.mirrors.quotas.unadmitted.total_bytes, limit)
    }

    fn is_unadmitted_quota_full(&self) -> bool {
        let (byte_count, limit) = self.get_unadmitted_usage();
        byte_count >= limit
    }

    fn update_capacity(&mut self, sponsor_id: UserId) -> Result<()> {
        let (was_full, is_unadmitted) = (
            self.is_unadmitted_quota_full(),
            self.store.is_unadmitted(&sponsor_id)?,
        );
        let quotas = &mut self.groups.mirrors.quotas;
        let account = quotas.accounts.get(&sponsor_id).filter(|_| is_unadmitted);
        quotas
            .unadmitted
            .set_bytes(sponsor_id, account.map(|account| account.total.log_bytes));
        if self.is_unadmitted_quota_full() != was_full {
            return self.update_mirror_capacities();
        }
        let Some(account) = self.groups.mirrors.quotas.accounts.get(&sponsor_id) else {
            return Ok(());
        };
        let capacity = self.compute_capacity(sponsor_id, account)?;
        if capacity == account.capacity {
            return Ok(());
        }
        tracing::warn!(%sponsor_id, ?capacity, log_bytes = account.total.log_bytes, "the capacity for a user's mirrored groups changed");
        for group_id in Vec::from_iter(account.sizes.keys().copied()) {
            self.store.set_group_capacity(group_id, capacity);
            self.push_action(Action::AnnounceRefusal(Topic::Group(group_id)));
        }
        let accounts = &mut self.groups.mirrors.quotas.accounts;
        accounts.entry(sponsor_id).or_default().capacity = capacity;
        Ok(())
    }
}
