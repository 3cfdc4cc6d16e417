//! A former member's side of the control channel.
//!
//! A removal can be lost or become void after the removed device saw it, if it reached only members
//! that were removed concurrently. The device therefore asks again, at doubling intervals.

use std::time::Duration;

use shardfeed_core::GroupId;
use shardfeed_core::group::{RemovalNotice, Standing};

use super::GroupState;
use crate::Result;
use crate::app::App;

const FIRST_CHECK_DELAY: Duration = Duration::from_secs(30);
/// The last check follows the removal by about six days.
const MAX_REMOVAL_CHECKS: u32 = 14;

impl App {
    /// Sets the time of the next check, if the membership has ended and checks remain.
    pub(super) fn schedule_removal_check(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_record(group_id)?;
        if record.remover.is_some() && record.removal_check_count < MAX_REMOVAL_CHECKS {
            self.set_group_deadline(
                group_id,
                FIRST_CHECK_DELAY * (1 << record.removal_check_count),
            );
        }
        Ok(())
    }

    /// Opens the control channel until a peer gives its verdict.
    pub(super) fn start_removal_check(&mut self, group_id: GroupId) -> Result<()> {
        self.update_record(group_id, |record| {
            record.is_checking_removal = true;
            record.removal_check_count += 1;
        })?;
        self.update_group_channels(group_id)
    }

    /// Handles a verdict on a former member. A peer that accepts it may just be behind, so the
    /// membership resumes only if the roster shows a new one, or that the remover lost its
    /// authority.
    pub(super) fn finish_removal_check(
        &mut self,
        group_id: GroupId,
        is_accepted: bool,
    ) -> Result<()> {
        let ledger = self.load_ledger(group_id)?;
        let record = self.get_record(group_id)?;
        // A peer that accepts a leaver has yet to confirm that it stored the departure.
        if !record.is_checking_removal || is_accepted && record.state == GroupState::Left {
            return Ok(());
        }
        let is_void = record.remover.is_some_and(|remover| {
            ledger.roster.is_removed(&remover.membership)
                || ledger
                    .roster
                    .get_device_standing(&remover.membership.user_id, &remover.device_id)
                    == Standing::Revoked
        });
        let is_added_again = matches!(ledger.roster.get_user_standing(&record.membership.user_id), Standing::Active(membership, _) if membership != record.membership);
        self.update_record(group_id, |record| {
            record.is_checking_removal = false;
            if is_accepted && (is_void || is_added_again) {
                record.state = GroupState::Joining;
            }
        })?;
        self.update_group_channels(group_id)
    }

    /// Ends this user's membership if `notice` proves its removal, or that of a direct or indirect
    /// inviter whose invitation no held operation shows to have survived.
    pub(super) fn apply_removal_notice(
        &mut self,
        group_id: GroupId,
        notice: &RemovalNotice,
    ) -> Result<()> {
        let ledger = self.load_ledger(group_id)?;
        let record = self.get_record(group_id)?;
        let membership = record.membership;
        let verify_remover = |removed| notice.verify_remover(&group_id, &ledger.roster, removed);
        let inviter = record
            .invitation
            .as_ref()
            .and_then(|invitation| invitation.verify_signer(&group_id).ok());
        let is_refuted =
            notice.is_recorded(&ledger.graph) && ledger.roster.get_role(&membership).is_some();
        let mut inviters = inviter
            .into_iter()
            .chain(ledger.graph.list_inviters(membership, |_| true));
        let Some(remover) = verify_remover(membership).or_else(|| {
            inviters.find(|inviter| !is_refuted && verify_remover(inviter.membership).is_some())
        }) else {
            return Ok(());
        };
        self.update_record(group_id, |record| {
            if record.is_active() {
                (record.remover, record.removal_check_count) = (Some(remover), 0);
                record.state = if remover.membership == membership {
                    GroupState::Left
                } else {
                    GroupState::Excluded
                };
            }
        })?;
        self.review_group(group_id)
    }
}
