//! Leaving a group.
//!
//! A departure voids the user's operations beyond its cut-offs, and this device may lack those of
//! the user's other devices. It is therefore appended in the control session that delivers it,
//! after the peer's membership logs have arrived.
//!
//! Files travel only between members. While no other node has an attachment of this user, the device
//! therefore stays a member, and only shows the group as left.

use std::time::Duration;

use shardfeed_core::group::{Claim, Membership, Role};
use shardfeed_core::{GroupId, Topic};

use super::GroupState;
use crate::app::Timer;
use crate::{App, Error, Result};

/// How long a leaver that has reached a member waits for a node to keep its attachments.
const FILE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(600);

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
        if self.must_deliver_files(group_id)? {
            return self.update_details(group_id, |details| details.is_leaving = true);
        }
        self.end_membership(group_id)
    }

    fn must_deliver_files(&mut self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_record(group_id)?.state == GroupState::Member
            && self.has_undelivered_files(Topic::Group(group_id))?
            && self.has_other_member(group_id)?)
    }

    /// Whether the user left, and this device is still a member to deliver attachments.
    pub(super) fn is_leaving(&self, group_id: GroupId) -> bool {
        self.get_details(group_id)
            .is_ok_and(|details| details.is_leaving)
    }

    /// Completes a postponed departure if no attachment is left to deliver. Returns whether it did.
    pub(crate) fn review_postponed_departure(&mut self, group_id: GroupId) -> Result<bool> {
        let is_due = self.is_leaving(group_id) && !self.must_deliver_files(group_id)?;
        if is_due {
            self.end_membership(group_id)?;
        }
        Ok(is_due)
    }

    /// Starts the timeout of a postponed departure, because a member of the group was reached.
    pub(super) fn start_delivery_timeout(&mut self, group_id: GroupId) {
        if self.is_leaving(group_id) && self.groups.delivering_ids.insert(group_id) {
            self.set_timer(Timer::Departures, FILE_DELIVERY_TIMEOUT);
        }
    }

    pub(in crate::app) fn handle_departures_timeout(&mut self) -> Result<()> {
        let mut group_ids = std::mem::take(&mut self.groups.delivering_ids);
        group_ids.retain(|group_id| self.is_leaving(*group_id));
        group_ids
            .into_iter()
            .try_for_each(|group_id| self.end_membership(group_id))
    }

    fn end_membership(&mut self, group_id: GroupId) -> Result<()> {
        self.update_details(group_id, |details| details.is_leaving = false)?;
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
