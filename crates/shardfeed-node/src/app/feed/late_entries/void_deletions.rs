//! The late deletions of group messages whose user is no member any more.
//!
//! Nobody can confirm such a deletion, so it is *void*: a member that holds its target restores it in
//! place on the members that erased it. The user's own devices do that only on the user's request.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::{Roster, Standing};
use shardfeed_core::log::Tombstone;
use shardfeed_core::{GroupId, LogId, Topic, UserId};
use shardfeed_store::{LogKind, LogRow};

use super::PublicItem;
use crate::app::feed::Audience;
use crate::app::groups::LateSource;
use crate::app::identity::DeviceState;
use crate::{App, Result};

/// Set once the void deletions of all groups have been derived.
const REVIEWED_NAMESPACE: &str = "volatile/reviewed void deletions";

impl App {
    /// Derives the void deletions of all groups once, because release 0.4.0 kept no record of them.
    pub(crate) fn migrate_void_deletions(&mut self) -> Result<()> {
        if self.store.is_disk_full()
            || (self.store.get_value::<()>(REVIEWED_NAMESPACE, &[])?).is_some()
        {
            return Ok(());
        }
        for group_id in self.store.list_groups_with_cut_offs()? {
            if self
                .is_purge_requested(group_id)
                .is_ok_and(|is_requested| !is_requested)
            {
                self.update_group_visibility(group_id)?;
            }
        }
        Ok(self.store.put_value(REVIEWED_NAMESPACE, &[], &())?)
    }

    /// Derives the void deletions of the devices of `user_id` from `roster` and the stored logs.
    pub(crate) fn review_void_deletions(
        &mut self,
        group_id: GroupId,
        roster: &Roster,
        user_id: UserId,
    ) -> Result<()> {
        if roster.iter_revocations(&user_id).next().is_none() {
            return Ok(());
        }
        let logs = self.list_message_logs(group_id, user_id)?;
        // A user that is invited again can confirm nothing before it has joined.
        let mut is_member = false;
        if let Standing::Active(membership, _) = roster.get_user_standing(&user_id) {
            is_member = user_id == self.get_user_id();
            for log in &logs {
                is_member |= self.get_log_author(log)?.membership == membership;
            }
        }
        if !is_member && user_id == self.get_user_id() {
            return Ok(());
        }
        let items = match is_member {
            true => Vec::new(),
            false => self.list_late_items(&logs)?,
        };
        for log in &logs {
            let mut sequences = BTreeSet::new();
            for item in &items {
                let target = item.get_subject();
                if item.source.log_id == log.head.log_id {
                    (self.store).suspend_tombstone(log, item.source.sequence, &target)?;
                }
                if target.log_id == log.head.log_id
                    && (self.store.get_entry(log.key, target.sequence)?)
                        .is_some_and(|entry| target.matches_hash(&entry.hash))
                {
                    sequences.insert(target.sequence);
                }
            }
            self.store.set_void_deletions(log, &sequences)?;
        }
        Ok(())
    }

    pub(crate) fn list_message_logs(
        &self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<Vec<LogRow>> {
        let mut logs = (self.store).list_author_logs(&Topic::Group(group_id), &user_id)?;
        logs.retain(|log| log.kind == LogKind::Group);
        Ok(logs)
    }

    /// Lists the undecided late deletions in a group that the user has left whose targets this device
    /// holds. It may hold the last copies, so it does not delete the group's messages yet.
    fn list_retained_items(&mut self, group_id: GroupId) -> Result<Vec<PublicItem>> {
        let (logs, mut items) = (
            self.list_message_logs(group_id, self.get_user_id())?,
            Vec::new(),
        );
        // A removed device can decide nothing.
        if self.get_local_device_state() >= Some(DeviceState::Retired) {
            return Ok(items);
        }
        for item in self.list_late_items(&logs)? {
            let target = item.get_subject();
            if let Some(log) = logs.iter().find(|log| log.head.log_id == target.log_id)
                && !(self.store.list_void_deletions(log)?).contains(&target.sequence)
                && self.read_subject(&item)?.is_some()
            {
                items.push(item);
            }
        }
        Ok(items)
    }

    /// Does [`Self::list_retained_items`], and adds the deletions that this device knows only from the
    /// receiver of its handover. A leaver gets no entry, so it lacks their tombstones.
    pub(super) fn list_decidable_items(&mut self, group_id: GroupId) -> Result<Vec<PublicItem>> {
        let mut items = self.list_retained_items(group_id)?;
        if self.get_local_device_state() >= Some(DeviceState::Retired) {
            return Ok(items);
        }
        let listed =
            BTreeSet::from_iter(items.iter().map(|item| item.get_subject().without_hash()));
        for ((log_id, sequence), (device_id, timestamp_ms)) in
            self.list_reported_erasures(group_id)?
        {
            let Some(log) = self.store.get_log(&Topic::Group(group_id), &log_id)? else {
                continue;
            };
            let Some(entry) = self.store.get_entry(log.key, sequence)? else {
                continue;
            };
            let target = Tombstone {
                log_id,
                sequence,
                entry_hash: Some(entry.hash),
            };
            let item = PublicItem {
                entry_id: compute_hash("shardfeed v1 reported deletion", &[&entry.hash.0]),
                log_key: log.key,
                source: LateSource {
                    device_id,
                    log_id,
                    sequence,
                    timestamp_ms,
                },
                audience: Audience::Group(group_id),
                target: Some(target),
            };
            if !listed.contains(&target.without_hash())
                && !(self.store.list_void_deletions(&log)?).contains(&sequence)
                && self.read_subject(&item)?.is_some()
            {
                items.push(item);
            }
        }
        Ok(items)
    }

    /// Maps the log and the sequence of the target of each late deletion by `user_id` to its source.
    pub(crate) fn index_late_deletions(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<BTreeMap<(LogId, u64), LateSource>> {
        let items = self.list_late_items(&self.list_message_logs(group_id, user_id)?)?;
        let sources = items.into_iter().map(|item| {
            let target = item.get_subject();
            ((target.log_id, target.sequence), item.source)
        });
        Ok(sources.collect())
    }

    /// Whether [`Self::list_retained_items`] has an item.
    pub(crate) fn has_retained_deletions(&mut self, group_id: GroupId) -> Result<bool> {
        Ok(!self.list_retained_items(group_id)?.is_empty())
    }

    /// Erases this device's copies of the targets of [`Self::list_retained_items`].
    pub(crate) fn apply_retained_deletions(&mut self, group_id: GroupId) -> Result<()> {
        for item in self.list_retained_items(group_id)? {
            self.decide_retained_item(group_id, &item, true)?;
        }
        Ok(())
    }

    /// Carries out the decision on those of `items` that are in groups which the user has left, and
    /// returns the others. A former member can append nothing, so it hands the undone ones over.
    pub(super) fn decide_retained_items(
        &mut self,
        items: Vec<PublicItem>,
        is_kept: bool,
    ) -> Result<Vec<PublicItem>> {
        let (mut other_items, mut group_ids) = (Vec::new(), BTreeSet::new());
        for item in items {
            match item.audience {
                Audience::Group(group_id) if self.is_purge_requested(group_id)? => {
                    self.decide_retained_item(group_id, &item, is_kept)?;
                    group_ids.insert(group_id);
                }
                _ => other_items.push(item),
            }
        }
        for group_id in group_ids {
            self.resume_handover(group_id, !is_kept)?;
        }
        Ok(other_items)
    }

    fn decide_retained_item(
        &mut self,
        group_id: GroupId,
        item: &PublicItem,
        is_kept: bool,
    ) -> Result<()> {
        let target = item.get_subject();
        let Some(log) = (self.store).get_log(&Topic::Group(group_id), &target.log_id)? else {
            return Ok(());
        };
        if is_kept {
            return Ok(self.store.erase_target(&log, &target)?);
        }
        let mut sequences = self.store.list_void_deletions(&log)?;
        sequences.insert(target.sequence);
        Ok(self.store.set_void_deletions(&log, &sequences)?)
    }
}
