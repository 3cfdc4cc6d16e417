//! The decisions that only a late deletion has.
//!
//! Some peers have erased its target and others have not. Nothing changes that without the user.

use std::collections::BTreeSet;

use shardfeed_core::{GroupId, Hash};

use super::PublicItem;
use crate::{App, Error, Reason, Result};

impl App {
    /// Ends the review of the late deletions `entry_ids` and changes nothing else. Each target keeps
    /// its id, replies and likes, and stays erased on the peers that applied the deletion.
    /// Fails for the deletion of a suspended device, which its confirmation would apply.
    pub fn ignore_late_deletions(&mut self, entry_ids: &[Hash]) -> Result<()> {
        let (items, settings) = self.find_late_entries(entry_ids)?;
        let entries = items.iter().filter(|item| item.target.is_none());
        let mut other_ids =
            (entries.map(|item| item.entry_id)).chain(settings.iter().map(|setting| setting.id));
        match other_ids.next() {
            Some(entry_id) => Err(Error::InvalidArgument(format!(
                "late entry {entry_id} is not a deletion; keep or delete it"
            ))),
            None => {
                let device_ids =
                    BTreeSet::from_iter(items.iter().map(|item| item.source.device_id));
                (device_ids.into_iter()).try_for_each(|id| self.require_final_cutoffs(id))?;
                self.share_ignored_deletions(entry_ids)
            }
        }
    }

    /// Removes and returns those of `items` that the user has ignored.
    pub(super) fn extract_ignored_items(
        &self,
        items: &mut Vec<PublicItem>,
    ) -> Result<Vec<PublicItem>> {
        let mut ignored_items = Vec::new();
        for item in std::mem::take(items) {
            let can_be_ignored = item.target.is_some() || item.is_permanent();
            match can_be_ignored && self.is_deletion_ignored(item.entry_id)? {
                true => ignored_items.push(item),
                false => items.push(item),
            }
        }
        Ok(ignored_items)
    }

    /// Fails while a late deletion in the group awaits a decision. After a departure, the user could
    /// not publish its target again.
    pub(crate) fn require_decided_deletions(&mut self, group_id: GroupId) -> Result<()> {
        if self.require_active_device().is_err()
            || !self.list_reviewable_group_ids().contains(&group_id)
        {
            return Ok(());
        }
        let mut items =
            self.list_late_items(&self.list_message_logs(group_id, self.get_user_id())?)?;
        self.extract_ignored_items(&mut items)?;
        match items.first() {
            Some(item) => Err(Reason::LateDeletionUndecided.to_error(format!(
                "a revoked device deleted a message in group {group_id}; keep, delete or ignore the late entry {} first",
                item.entry_id
            ))),
            None => Ok(()),
        }
    }

    /// Keeps a public `item` that follows an ignored one in its log by publishing it under a new
    /// id. A cut-off that covered it would give that one effect.
    pub(super) fn keep_as_copy(&mut self, item: &PublicItem) -> Result<()> {
        let contents = Vec::from_iter(self.read_subject(item)?);
        self.publish_bytes(&item.audience, &contents)?;
        self.delete_subject(item)
    }
}
