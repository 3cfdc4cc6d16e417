//! Leaving a group.
//!
//! A departure voids the user's operations beyond its cut-offs, and this device may lack those of
//! the user's other devices. It is therefore appended in the control session that delivers it,
//! after the peer's membership logs have arrived.

use shardfeed_core::group::{Claim, Membership, Role};
use shardfeed_core::{GroupId, Topic};

use super::GroupState;
use crate::{App, Error, Result};

impl App {
    /// Declines an invitation, which removes this user from the group's roster.
    pub fn decline_invitation(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_group(group_id)?.state == GroupState::Member {
            return Err(Error::Conflict(format!(
                "the invitation to group {group_id} was accepted; leave the group instead"
            )));
        }
        self.leave_group(group_id)
    }

    /// Leaves the group on all of this user's devices and deletes its messages from them. It also
    /// cancels a request to join.
    pub fn leave_group(&mut self, group_id: GroupId) -> Result<()> {
        if self.cancel_join_request(group_id)? {
            return Ok(());
        }
        self.get_listed_record(group_id)?;
        self.list_merged_groups(group_id)
            .into_iter()
            .try_for_each(|group_id| self.leave_single_group(group_id))
    }

    pub(super) fn leave_single_group(&mut self, group_id: GroupId) -> Result<()> {
        let state = self.get_record(group_id)?.state;
        let author = self.get_own_author(group_id)?;
        self.update_record(group_id, |record| {
            record.state = GroupState::Left;
            if state != GroupState::Left {
                record.remover = Some(author);
                record.removal_check_count = 0;
                record.is_checking_removal = true;
            }
        })?;
        self.share_group(group_id)?;
        self.review_group(group_id)
    }

    /// Whether the user left on this device and no held operation ends the membership.
    pub(super) fn is_departure_pending(&mut self, group_id: GroupId) -> Result<bool> {
        let author = self.get_own_author(group_id)?;
        let record = self.get_record(group_id)?;
        Ok(record.state == GroupState::Left
            && record.remover == Some(author)
            && !self
                .load_ledger(group_id)?
                .roster
                .is_removed(&author.membership))
    }

    /// Appends the departure, if one is pending and this device has the authority.
    pub(super) fn append_pending_departure(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_departure_pending(group_id)? {
            return Ok(());
        }
        self.confirm_own_device(group_id)?;
        let (author, ledger) = (self.get_own_author(group_id)?, self.load_ledger(group_id)?);
        if ledger.roster.is_device_barred(&author) {
            return Ok(());
        }
        self.appoint_successor(group_id)?;
        let current = author.membership;
        let older = ledger
            .roster
            .iter_active_memberships(&current.user_id)
            .filter(|membership| *membership < current);
        for membership in older.chain([current]) {
            self.update_record(group_id, |record| record.membership = membership)?;
            self.append_removal(group_id, membership)?;
        }
        Ok(())
    }

    /// If this user is the only admin, appoints the most senior member that has joined. The
    /// roster's own rule cannot tell such a member from an invitee that never answered.
    fn appoint_successor(&mut self, group_id: GroupId) -> Result<()> {
        let ledger = self.load_ledger(group_id)?;
        let list_role = |expected: Role| -> Vec<Membership> {
            let members = ledger
                .roster
                .iter_members()
                .filter(|(_, role)| *role == expected);
            members.map(|(membership, _)| membership).collect()
        };
        if list_role(Role::Admin) != [self.get_record(group_id)?.membership] {
            return Ok(());
        }
        let mut candidates = list_role(Role::Member);
        candidates.sort_by_key(|candidate| ledger.roster.get_precedence(candidate));
        for candidate in candidates {
            if !self
                .store
                .list_author_logs(&Topic::Group(group_id), &candidate.user_id)?
                .is_empty()
            {
                return self.append_claim(group_id, Claim::Appointed(candidate), Vec::new());
            }
        }
        Ok(())
    }
}
