//! The mirrors of a direct conversation that consists of several groups.
//!
//! The conversation lists the mirrors of all its groups, so a group without one gets a copy of them.
//! Only the user who did not found that group adds the copy. Both users can therefore recognize it, and
//! either removes it if it raced with the exclusion of that mirror from another group.

use std::collections::BTreeSet;

use shardfeed_core::group::{Role, Standing};
use shardfeed_core::{GroupId, UserId};

use crate::{App, Result};

impl App {
    /// Adds and removes the copied mirrors of each group of the conversation `group_id`.
    pub(in crate::app) fn update_duplicate_chat_mirrors(
        &mut self,
        group_id: GroupId,
    ) -> Result<()> {
        let mut group_ids = self.list_merged_groups(group_id);
        group_ids.retain(|id| self.is_reader(*id));
        if group_ids.len() < 2 || !self.is_device_linked() || self.require_active_device().is_err()
        {
            return Ok(());
        }
        for &id in &group_ids {
            if self.get_stored_group(id)?.role != Role::Admin {
                continue;
            }
            let mut duplicate_chat_ids = group_ids.clone();
            duplicate_chat_ids.retain(|duplicate_chat_id| *duplicate_chat_id != id);
            for mirror_id in self.list_stale_copies(id, &duplicate_chat_ids)? {
                self.remove_from_roster(id, mirror_id)?;
            }
            let mirror_ids = self.list_missing_copies(id, &duplicate_chat_ids)?;
            self.add_mirrors(id, &mirror_ids)?;
        }
        Ok(())
    }

    /// Lists the mirrors of `duplicate_chat_ids` that this user has to add to `group_id`. A mirror that
    /// was ever on its roster is omitted.
    fn list_missing_copies(
        &mut self,
        group_id: GroupId,
        duplicate_chat_ids: &[GroupId],
    ) -> Result<BTreeSet<UserId>> {
        let mut mirror_ids = BTreeSet::new();
        if self.get_stored_group(group_id)?.descriptor.founder == self.get_user_id()
            || self.has_partner_left(group_id)
            || !self.list_mirror_ids(group_id)?.is_empty()
        {
            return Ok(mirror_ids);
        }
        for &duplicate_chat_id in duplicate_chat_ids {
            if !self.has_partner_left(duplicate_chat_id) {
                mirror_ids.extend(self.list_serving_mirrors(duplicate_chat_id)?);
            }
        }
        let roster = &self.load_membership_history(group_id)?.roster;
        mirror_ids.retain(|mirror_id| roster.get_user_standing(mirror_id) == Standing::Unknown);
        Ok(mirror_ids.into_iter().take(super::MAX_MIRRORS).collect())
    }

    /// Lists the copied mirrors of `group_id` that a user has excluded from one of `duplicate_chat_ids`.
    fn list_stale_copies(
        &mut self,
        group_id: GroupId,
        duplicate_chat_ids: &[GroupId],
    ) -> Result<Vec<UserId>> {
        let (founder, mut stale_ids) = (
            self.get_stored_group(group_id)?.descriptor.founder,
            Vec::new(),
        );
        let history = self.load_membership_history(group_id)?;
        for mirror_id in self.list_mirror_ids(group_id)?.to_vec() {
            let Standing::Active(membership, _) = history.roster.get_user_standing(&mirror_id)
            else {
                continue;
            };
            let is_copy = membership.admission == 0
                && (history.roster.iter_valid_operations(&history.graph)).all(|operation| {
                    !operation.change.get_invitees().contains(&membership)
                        || operation.get_signer().membership.user_id != founder
                });
            for &duplicate_chat_id in duplicate_chat_ids.iter().filter(|_| is_copy) {
                let duplicate_chat = self.load_membership_history(duplicate_chat_id)?;
                // A user who has left only the duplicate chat cannot add the mirror to it again.
                if let Standing::Removed(removed) =
                    duplicate_chat.roster.get_user_standing(&mirror_id)
                    && !duplicate_chat.has_left(removed)
                    && (!self.has_partner_left(duplicate_chat_id)
                        || self.has_partner_left(group_id))
                {
                    stale_ids.push(mirror_id);
                }
            }
        }
        Ok(stale_ids)
    }
}
