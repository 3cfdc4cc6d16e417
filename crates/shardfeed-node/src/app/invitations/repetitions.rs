//! Repeats the invitations that another device issued and may never deliver.

use std::collections::BTreeSet;

use shardfeed_core::GroupId;
use shardfeed_core::group::{Role, Standing, Statement};

use crate::app::membership::MembershipHistory;
use crate::{App, Result};

impl App {
    /// Offers an invitation to each user on the roster that has not joined, if another device of
    /// this user added it, if it asks through a link, or if its inviter has left and this user is an admin.
    pub(in crate::app) fn repeat_pending_invitations(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        let (roster, own) = (&history.roster, self.get_own_author(group_id)?);
        let mut user_ids = self.list_requester_ids(group_id)?;
        let record = self.get_stored_group(group_id)?;
        let departed_members = BTreeSet::from_iter(
            history
                .iter_departures()
                .map(|departure| departure.source.author.membership),
        );
        for operation in roster.iter_valid_operations(&history.graph) {
            let signer = operation.get_signer();
            let is_own_device = signer.membership == own.membership && *signer != own;
            if (is_own_device
                || record.role == Role::Admin && departed_members.contains(&signer.membership))
                && (!roster.is_device_barred(signer) || roster.is_only_retired(signer))
            {
                let invitees = operation.change.get_invitees().iter();
                user_ids.extend(
                    invitees
                        .filter(|invitee| !roster.is_removed(invitee))
                        .map(|invitee| invitee.user_id),
                );
                // No operation adds the other user of a direct conversation.
                user_ids.extend(record.get_partner().filter(|_| is_own_device));
            }
        }
        for user_id in user_ids {
            if user_id != own.membership.user_id
                && !self
                    .groups
                    .pending_invitations
                    .contains_key(&(user_id, group_id))
                && let Standing::Active(invitee, Role::Member | Role::Admin) =
                    roster.get_user_standing(&user_id)
                && !self.has_any_log(group_id, invitee)?
            {
                self.offer_statement(group_id, Statement::Listed(invitee), invitee, Role::Member)?;
            }
        }
        Ok(())
    }
}
