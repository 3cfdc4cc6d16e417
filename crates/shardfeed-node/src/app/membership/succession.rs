//! Keeps a group from being left to admins that have never joined.
//!
//! If no admin remains, the roster appoints the member that was added first. It cannot tell whether
//! that user has joined, so a resigning admin names the users that have not.

use std::time::Duration;

use shardfeed_core::group::{Change, CutOff, Membership, OperationBody, Role, Statement};
use shardfeed_core::{GroupId, Topic};
use shardfeed_store::LogKind;

use super::history::MembershipHistory;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group that the user has left to its pending invitees, until the departure is appended.
    const PENDING_INVITEES: Table<GroupId, Vec<Membership>> = ("pending invitees/v1", Copied, User);
    /// The groups in which this device waits for `SUCCESSION_DELAY`.
    const SUCCESSION_WAITS: Table<GroupId, ()> = ("volatile/succession waits", Derived, User);
}

/// A device that was offline may reach a former admin before any member, and so hold a resignation but not the
/// successor's log. An appointment on that roster would be senior to those of all later admins.
const SUCCESSION_DELAY: Duration = Duration::from_secs(10);

/// The most pending invitees that a resignation names, so that it fits in an entry.
const MAX_PENDING_INVITEES: usize = 256;

/// Lists the users on the roster that are not mirrors, admins first and then by seniority.
fn list_by_precedence(history: &MembershipHistory) -> Vec<(Membership, Role)> {
    let mut members = Vec::from_iter(history.roster.iter_members());
    members.retain(|(_, role)| *role >= Role::Member);
    members.sort_by_cached_key(|(member, _)| history.roster.get_precedence(member));
    members
}

impl App {
    /// Lists the most senior users on the roster that have not joined.
    pub(super) fn list_pending_invitees(&mut self, group_id: GroupId) -> Result<Vec<Membership>> {
        let (history, mut invitees) = (self.load_membership_history(group_id)?, Vec::new());
        // Without any message log, every user would seem not to have joined.
        if (self
            .store
            .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?)
        .is_empty()
        {
            return Ok(invitees);
        }
        for (member, _) in list_by_precedence(&history) {
            if invitees.len() < MAX_PENDING_INVITEES && !self.has_any_log(group_id, member)? {
                invitees.push(member);
            }
        }
        Ok(invitees)
    }

    /// Stores [`Self::list_pending_invitees`], because the handover may delete the message logs
    /// before the departure is appended.
    pub(super) fn save_pending_invitees(&mut self, group_id: GroupId) -> Result<()> {
        let invitees = self.list_pending_invitees(group_id)?;
        if !invitees.is_empty() {
            self.store.put_row(PENDING_INVITEES, &group_id, &invitees)?;
        }
        Ok(())
    }

    /// Deletes and returns what [`Self::save_pending_invitees`] stored.
    pub(super) fn take_pending_invitees(&mut self, group_id: GroupId) -> Result<Vec<Membership>> {
        let invitees = self.store.get_row(PENDING_INVITEES, &group_id)?;
        self.store.delete_row(PENDING_INVITEES, &group_id)?;
        Ok(invitees.unwrap_or_default())
    }

    /// Repeats the appointments of those `pending_invitees` whose appointer is no longer an admin. Only
    /// the signer of the last appointment can name such a user in a resignation.
    pub(super) fn repeat_appointments(
        &mut self,
        group_id: GroupId,
        pending_invitees: &[Membership],
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let roster = &history.roster;
        let is_admin = |member: &Membership| {
            roster.get_role(member) == Some(Role::Admin) && !roster.is_removed(member)
        };
        if !is_admin(&self.get_stored_group(group_id)?.membership) {
            return Ok(());
        }
        for &invitee in pending_invitees {
            if is_admin(&invitee)
                && !roster.was_pending_invitee(&invitee)
                && let Some(appointment) = roster.iter_valid_operations(&history.graph).rfind(
                    |operation| matches!(operation.change, Change::Appoint(member) if member == invitee),
                )
                && !is_admin(&appointment.get_signer().membership)
            {
                self.append_statement(group_id, Statement::Appointed(invitee), Vec::new())?;
            }
        }
        Ok(())
    }

    /// Appends `statement`, which is a departure or a demotion. An admin names `pending_invitees` in it.
    pub(super) fn append_resignation(
        &mut self,
        group_id: GroupId,
        statement: Statement,
        cut_offs: Vec<CutOff>,
        pending_invitees: Vec<Membership>,
    ) -> Result<()> {
        let role = (self.load_membership_history(group_id)?.roster)
            .get_role(&self.get_stored_group(group_id)?.membership);
        if pending_invitees.is_empty() || role != Some(Role::Admin) {
            return self.append_statement(group_id, statement, cut_offs);
        }
        let attestation = Box::new(self.sign_statement(group_id, statement)?);
        self.append_operation(
            group_id,
            OperationBody::Resign {
                attestation,
                cut_offs,
                pending_invitees,
            },
        )
    }

    /// If this user is the only admin, appoints the most senior member that has joined.
    pub(super) fn appoint_successor(&mut self, group_id: GroupId) -> Result<()> {
        let (history, own) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?.membership,
        );
        let admins = (history.roster.iter_members()).filter(|(_, role)| *role == Role::Admin);
        if admins.eq([(own, Role::Admin)])
            && let Some(successor) = self.find_successor(group_id, &history)?
        {
            self.append_statement(group_id, Statement::Appointed(successor), Vec::new())?;
        }
        Ok(())
    }

    /// Whether no admin has joined, and this user is the most senior member that has.
    fn is_successor(&self, group_id: GroupId, history: &MembershipHistory) -> Result<bool> {
        let (record, roster) = (self.get_stored_group(group_id)?, &history.roster);
        if record.role != Role::Member {
            return Ok(false);
        }
        for (admin, role) in roster.iter_members() {
            if role == Role::Admin
                && (!roster.was_pending_invitee(&admin) || self.has_any_log(group_id, admin)?)
            {
                return Ok(false);
            }
        }
        Ok(self.find_successor(group_id, history)? == Some(record.membership))
    }

    pub(in crate::app) fn resume_succession_waits(&mut self) -> Result<()> {
        for (group_id, ()) in self.store.list_rows(SUCCESSION_WAITS)? {
            (self.groups.succession_deadlines).insert(group_id, self.now + SUCCESSION_DELAY);
            self.set_groups_timer();
        }
        Ok(())
    }

    /// Ends the waits that are due, and appoints this user where it is still the successor.
    pub(super) fn finish_succession_waits(&mut self) -> Result<()> {
        let (now, mut result) = (self.now, Ok(()));
        let deadlines = self.groups.succession_deadlines.iter();
        let due_ids = deadlines.filter_map(|(id, deadline)| (*deadline <= now).then_some(*id));
        for group_id in Vec::from_iter(due_ids) {
            if self.groups.registry.contains(&group_id) {
                result = result.and(self.handle_pending_invitees(group_id));
            }
            result = result.and(self.end_succession_wait(group_id));
        }
        result
    }

    fn end_succession_wait(&mut self, group_id: GroupId) -> Result<()> {
        if self.groups.succession_deadlines.remove(&group_id).is_some() {
            self.store.delete_row(SUCCESSION_WAITS, &group_id)?;
        }
        Ok(())
    }

    /// Appoints this user once it has been the successor for [`SUCCESSION_DELAY`]. Returns whether it did.
    pub(super) fn claim_succession(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<bool> {
        if !self.is_successor(group_id, history)? {
            return self.end_succession_wait(group_id).map(|()| false);
        }
        let Some(&deadline) = self.groups.succession_deadlines.get(&group_id) else {
            self.store.put_row(SUCCESSION_WAITS, &group_id, &())?;
            (self.groups.succession_deadlines).insert(group_id, self.now + SUCCESSION_DELAY);
            self.set_groups_timer();
            return Ok(false);
        };
        if deadline > self.now {
            return Ok(false);
        }
        let own = self.get_stored_group(group_id)?.membership;
        let body = OperationBody::Attest {
            attestation: Box::new(self.sign_statement(group_id, Statement::Appointed(own))?),
            cut_offs: Vec::new(),
        };
        let is_valid = self
            .preview_operation(group_id, body.clone())?
            .roster
            .get_role(&own)
            == Some(Role::Admin);
        if is_valid {
            self.append_operation(group_id, body)?;
        }
        Ok(is_valid)
    }

    /// Returns the most senior ordinary member that has joined.
    fn find_successor(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<Option<Membership>> {
        for (member, role) in list_by_precedence(history) {
            if role == Role::Member && self.has_any_log(group_id, member)? {
                return Ok(Some(member));
            }
        }
        Ok(None)
    }

    /// Like [`Self::has_joined`], but a membership log counts too. It arrives earlier and is never purged.
    pub(in crate::app) fn has_any_log(
        &self,
        group_id: GroupId,
        member: Membership,
    ) -> Result<bool> {
        for log in self
            .store
            .list_author_logs(&Topic::Group(group_id), &member.user_id)?
        {
            if log.kind == LogKind::Membership && self.get_log_author(&log)?.membership == member {
                return Ok(true);
            }
        }
        self.has_joined(group_id, member)
    }
}
