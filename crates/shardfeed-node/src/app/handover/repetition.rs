//! A mirror repeats a handover to the group's other mirrors.
//!
//! A departure leaves no safe epoch, so mirrors have no data channel until a member is online.

use std::collections::BTreeSet;

use shardfeed_core::group::Role;
use shardfeed_core::{GroupId, UserId};

use super::GroupValue;
use crate::app::membership::GroupState;
use crate::{App, Result};

/// A topic's record of the mirrors that have yet to confirm this mirror's copy.
const PENDING_MIRRORS_RECORD: GroupValue<BTreeSet<UserId>> =
    GroupValue::new(b"handover pending mirrors");

impl App {
    /// Called when a former member has offered everything. It does nothing on a member.
    pub(super) fn start_repetition(&mut self, group_id: GroupId) -> Result<()> {
        let mut mirror_ids = BTreeSet::from_iter(self.list_mirror_ids(group_id)?.iter().copied());
        if !mirror_ids.remove(&self.get_user_id()) || mirror_ids.is_empty() {
            return Ok(());
        }
        self.write_group_value(group_id, &PENDING_MIRRORS_RECORD, &mirror_ids)?;
        self.update_group_channels(group_id)
    }

    pub(super) fn is_repeating_handover(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(
            (record.state, record.role) == (GroupState::Member, Role::Mirror)
                && record.current_epoch.is_none()
                && record.member_count > record.mirror_count
                && !self.list_pending_mirrors(group_id)?.is_empty(),
        )
    }

    pub(super) fn list_pending_mirrors(&self, group_id: GroupId) -> Result<BTreeSet<UserId>> {
        let mut pending_ids: BTreeSet<_> =
            self.read_group_value(group_id, &PENDING_MIRRORS_RECORD)?;
        let mirror_ids = self.list_mirror_ids(group_id)?;
        pending_ids.retain(|mirror_id| mirror_ids.contains(mirror_id));
        Ok(pending_ids)
    }

    /// Records the receipt of `mirror_id`.
    pub(super) fn finish_repetition(&mut self, group_id: GroupId, mirror_id: UserId) -> Result<()> {
        let mut pending_ids = self.list_pending_mirrors(group_id)?;
        pending_ids.remove(&mirror_id);
        self.write_group_value(group_id, &PENDING_MIRRORS_RECORD, &pending_ids)?;
        self.update_group_channels(group_id)
    }
}
