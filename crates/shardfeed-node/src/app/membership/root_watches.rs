//! Watches the root of a member whose primary device may not know the group.
//!
//! That primary cannot copy a revocation into the group. Only an inviter and its invitee watch each
//! other, because subscriptions to the roots of all members would show the roster to a relay.

use std::collections::BTreeSet;

use shardfeed_core::group::{Membership, Standing};
use shardfeed_core::{GroupId, Topic, UserId};

use super::history::{MembershipHistory, is_leaf};
use crate::{App, Result};

shardfeed_store::define_tables! {
    const ROOT_WATCHES: Table<(UserId, GroupId), (UserId, GroupId)> =
        ("group root watches/v1", Copied, User);
}

/// The watched users, each with the group for which it is watched.
#[derive(Default)]
pub(in crate::app) struct RootWatches(BTreeSet<(UserId, GroupId)>);

impl RootWatches {
    pub(in crate::app) fn contains(&self, user_id: UserId, group_id: GroupId) -> bool {
        self.0.contains(&(user_id, group_id))
    }

    pub(in crate::app) fn contains_user(&self, user_id: UserId) -> bool {
        let next = self.0.range((user_id, GroupId([0; 32]))..).next();
        next.is_some_and(|(watched_id, _)| *watched_id == user_id)
    }
}

impl App {
    pub(in crate::app) fn start_root_watches(&mut self) -> Result<()> {
        for (_, (user_id, group_id)) in self.store.list_rows(ROOT_WATCHES)? {
            self.groups.root_watches.0.insert((user_id, group_id));
            self.update_root_interest(user_id);
        }
        Ok(())
    }

    /// Starts or ends the watch of `user_id` for the group. A relay holds every root anyway.
    pub(in crate::app) fn set_root_watch(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        is_watched: bool,
    ) -> Result<()> {
        let watch = (user_id, group_id);
        if is_watched && !self.config.is_relay && self.groups.root_watches.0.insert(watch) {
            self.store.put_row(ROOT_WATCHES, &watch, &watch)?;
        } else if !is_watched && self.groups.root_watches.0.remove(&watch) {
            self.store.delete_row(ROOT_WATCHES, &watch)?;
        }
        self.update_root_interest(user_id);
        Ok(())
    }

    /// Watches the inviter if it used a secondary device, and ends the watches that are not needed.
    pub(super) fn update_root_watches(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let is_active = record.is_active();
        let inviter_id = record.invitation.as_ref().and_then(|invitation| {
            let certificate = &invitation.proof.certificate;
            (certificate.proof.device_id() != certificate.root_entry.delegation.primary)
                .then_some(certificate.root_entry.user_id)
        });
        let watches = self.groups.root_watches.0.iter();
        let watched_ids = watches
            .filter(|watch| watch.1 == group_id)
            .map(|watch| watch.0);
        for user_id in BTreeSet::from_iter(watched_ids.chain(inviter_id)) {
            let is_watched = match history.roster.get_user_standing(&user_id) {
                Standing::Active(membership, _) if is_active => {
                    !self.has_primary_joined(group_id, membership)?
                }
                _ => false,
            };
            self.set_root_watch(group_id, user_id, is_watched)?;
        }
        Ok(())
    }

    /// A primary with a log of an earlier admission may not know that the user has joined again.
    fn has_primary_joined(&self, group_id: GroupId, membership: Membership) -> Result<bool> {
        let user_id = membership.user_id;
        let logs = self
            .store
            .list_author_logs(&Topic::Group(group_id), &user_id)?;
        for log in logs.iter().filter(|log| is_leaf(log)) {
            let author = self.get_log_author(log)?;
            let certificate = self
                .store
                .read_member_certificate(&user_id, &author.device_id)?;
            if author.membership >= membership
                && certificate
                    .is_some_and(|held| held.root_entry.delegation.primary == author.device_id)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
