//! Invitations from users whom this user does not follow, and has met in no chat.

use std::collections::BTreeSet;

use shardfeed_core::{Topic, UserId};

use crate::app::membership::{GroupState, GroupView, MemberRole};
use crate::{App, Result};

impl App {
    /// Returns the inviter, if `group` is an invitation from a stranger.
    pub(in crate::app) fn find_inviting_stranger(
        &self,
        group: &GroupView,
    ) -> Result<Option<UserId>> {
        let is_invitation =
            group.state == GroupState::Invited && group.role != Some(MemberRole::Mirror);
        let is_unknown =
            |user_id: &UserId| *user_id != self.get_user_id() && !self.is_followed(user_id);
        let Some(inviter) = group.inviter.filter(|id| is_invitation && is_unknown(id)) else {
            return Ok(None);
        };
        // Everyone who has joined a chat has a log in it, so no roster is loaded.
        for group_id in self.list_joined_group_ids() {
            if !(self
                .store
                .list_author_logs(&Topic::Group(group_id), &inviter)?)
            .is_empty()
            {
                return Ok(None);
            }
        }
        Ok(Some(inviter))
    }

    /// Declines every invitation from a stranger, blocks the inviters, and returns their number.
    pub fn block_inviting_strangers(&mut self) -> Result<usize> {
        let mut inviters = BTreeSet::new();
        for group in self.list_groups()? {
            if let Some(inviter) = self.find_inviting_stranger(&group)? {
                self.decline_invitation(group.group_id)?;
                inviters.insert(inviter);
            }
        }
        (inviters.iter()).try_for_each(|inviter| self.block_user(*inviter))?;
        Ok(inviters.len())
    }
}
