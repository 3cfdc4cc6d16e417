//! Direct conversations.
//!
//! Two users who write first without contact create a group each. Both then join both groups, and
//! every query treats the groups of one pair of users as one conversation.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{GroupKind, Role, Standing, Statement};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{GroupId, Topic, UserId};
use shardfeed_store::LogRow;

use crate::app::membership::{GroupState, StoredGroup};
use crate::{App, Event, Result};

/// The other user's relation to a direct conversation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PartnerState {
    /// The user has not answered the invitation.
    Invited,
    /// The user takes part.
    #[default]
    Member,
    /// The user declined or left, and gets no message until invited again.
    Left,
}

impl StoredGroup {
    /// Returns the other user, if this is one of this user's direct conversations.
    pub(in crate::app) fn get_partner(&self) -> Option<UserId> {
        let GroupKind::Direct(invitee) = self.descriptor.kind else {
            return None;
        };
        let users = [self.descriptor.founder, invitee];
        let own_index = users
            .iter()
            .position(|user_id| *user_id == self.membership.user_id)?;
        // Anyone can describe a conversation between two other users.
        let inviter = self
            .invitation
            .as_ref()
            .map(|invitation| invitation.get_signer().user_id);
        (self.role != Role::Mirror && inviter.is_none_or(|inviter| users.contains(&inviter)))
            .then_some(users[1 - own_index])
    }
}

impl App {
    /// Whether `group_id` is a direct conversation of this user, or the group of their own devices.
    pub(crate) fn is_personal_group(&self, group_id: GroupId) -> bool {
        self.is_own_devices_group(group_id)
            || (self.get_stored_group(group_id)).is_ok_and(|record| record.get_partner().is_some())
    }

    /// Returns the direct conversation with `user_id`, if there is one. It accepts an invitation to
    /// it, and invites the user again if that user left.
    pub(in crate::app) fn resume_direct_group(
        &mut self,
        user_id: UserId,
    ) -> Result<Option<GroupId>> {
        let mut group_ids = self.list_direct_groups(user_id);
        group_ids.retain(|group_id| {
            self.get_stored_group(*group_id)
                .is_ok_and(|record| !record.has_ended())
        });
        let Some(&group_id) = group_ids.first() else {
            return Ok(None);
        };
        self.join_group(group_id)?;
        self.invite_partner_again(group_id)?;
        // A group that an earlier release stored may still need an offer from this device.
        self.recompute_outdated_group_state(group_id)?;
        self.offer_to_pending_partner(group_id)?;
        Ok(Some(group_id))
    }

    /// Whether this user has accepted each group of the conversation with `partner`, is admitted to
    /// none, and has no mirror that could admit it.
    pub(in crate::app) fn awaits_unmirrored_admission(&self, partner: UserId) -> bool {
        let group_ids = self.list_direct_groups(partner).into_iter();
        let mut groups = group_ids
            .filter_map(|group_id| Some((group_id, self.get_stored_group(group_id).ok()?)))
            .filter(|(_, record)| !record.has_ended())
            .peekable();
        groups.peek().is_some()
            && groups.all(|(group_id, record)| {
                record.state == GroupState::Joining
                    && self.list_mirror_ids(group_id).is_ok_and(<[_]>::is_empty)
            })
    }

    /// Offers the invitation to a partner that has not answered. The device that issued it may have been revoked.
    fn offer_to_pending_partner(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if let Some(partner) = record.get_partner()
            && record.require_role(Role::Admin).is_ok()
            && self.get_details(group_id)?.partner_state == PartnerState::Invited
            && !self
                .groups
                .pending_invitations
                .contains_key(&(partner, group_id))
            && self.is_device_linked()
            && !self.store.is_blocked(&partner)?
            && let Standing::Active(invitee, _) = self
                .load_membership_history(group_id)?
                .roster
                .get_user_standing(&partner)
            && !self.has_any_log(group_id, invitee)?
        {
            self.offer_statement(group_id, Statement::Listed(invitee), invitee, Role::Member)?;
        }
        Ok(())
    }

    /// Invites the other user to each group of the conversation `group_id` that it is no longer in.
    pub(in crate::app) fn invite_partner_again(&mut self, group_id: GroupId) -> Result<()> {
        let Some(partner) = self.get_stored_group(group_id)?.get_partner() else {
            return Ok(());
        };
        for duplicate_chat_id in self.list_direct_groups(partner) {
            if self
                .get_stored_group(duplicate_chat_id)?
                .require_role(Role::Admin)
                .is_ok()
                && !self.store.is_blocked(&partner)?
                && let Standing::Removed(_) = self
                    .load_membership_history(duplicate_chat_id)?
                    .roster
                    .get_user_standing(&partner)
            {
                self.invite_in_role(duplicate_chat_id, partner, Role::Member)?;
            }
        }
        Ok(())
    }

    /// Called before a write to `group_id`. Invites the other user if it has left only that part
    /// of the conversation, or has not answered.
    pub(crate) fn extend_direct_group(&mut self, group_id: GroupId) -> Result<()> {
        self.offer_to_pending_partner(group_id)?;
        self.update_duplicate_chat_mirrors(group_id)?;
        if self.has_partner_left(group_id)
            && (self.list_active_duplicate_chats(group_id).into_iter())
                .any(|duplicate_chat_id| !self.has_partner_left(duplicate_chat_id))
        {
            self.invite_partner_again(group_id)?;
        }
        Ok(())
    }

    /// Lists the other groups of the conversation `group_id` that this user has accepted and not left.
    pub(in crate::app) fn list_active_duplicate_chats(&self, group_id: GroupId) -> Vec<GroupId> {
        let mut duplicate_chat_ids = self.list_merged_groups(group_id);
        duplicate_chat_ids.retain(|id| {
            *id != group_id && self.get_stored_group(*id).is_ok_and(StoredGroup::is_active)
        });
        duplicate_chat_ids
    }

    /// Lists the groups whose rosters describe the conversation `group_id`. One that either user has
    /// left is omitted if both are in another, because its mirrors get no new message.
    pub(in crate::app) fn list_shown_duplicate_chats(&self, group_id: GroupId) -> Vec<GroupId> {
        let mut group_ids = [vec![group_id], self.list_active_duplicate_chats(group_id)].concat();
        let is_in_use = |id: &GroupId| {
            !self.has_partner_left(*id)
                && self
                    .get_stored_group(*id)
                    .is_ok_and(|record| !record.has_ended())
        };
        if group_ids.iter().any(is_in_use) {
            group_ids.retain(is_in_use);
        }
        group_ids
    }

    /// Lists the mirrors of [`Self::list_shown_duplicate_chats`], ordered by user id.
    pub(in crate::app) fn list_shown_mirror_ids(&self, group_id: GroupId) -> Result<Vec<UserId>> {
        self.collect_mirror_ids(self.list_shown_duplicate_chats(group_id))
    }

    /// Lists the mirrors of every active group of the conversation `group_id`, ordered by user id.
    pub(in crate::app) fn list_merged_mirror_ids(&self, group_id: GroupId) -> Result<Vec<UserId>> {
        self.collect_mirror_ids(
            [vec![group_id], self.list_active_duplicate_chats(group_id)].concat(),
        )
    }

    fn collect_mirror_ids(&self, group_ids: Vec<GroupId>) -> Result<Vec<UserId>> {
        let mut mirror_ids = BTreeSet::new();
        for id in group_ids {
            mirror_ids.extend(self.list_mirror_ids(id)?);
        }
        Ok(mirror_ids.into_iter().collect())
    }

    /// Lists the groups shared with `partner` alone. The first is the one that is listed.
    fn list_direct_groups(&self, partner: UserId) -> Vec<GroupId> {
        let mut groups =
            Vec::from_iter(self.groups.registry.iter().filter(|(group_id, record)| {
                record.get_partner() == Some(partner) && self.is_listed(*group_id).unwrap_or(true)
            }));
        groups.sort_by_key(|(group_id, record)| {
            (
                record.has_ended(),
                self.awaits_erasure(*group_id),
                self.has_partner_left(*group_id),
                record.state != GroupState::Member,
            )
        });
        groups.into_iter().map(|(group_id, _)| group_id).collect()
    }

    /// Lists the groups that form one conversation with `group_id`, the listed one first.
    pub(crate) fn list_merged_groups(&self, group_id: GroupId) -> Vec<GroupId> {
        let partner = self
            .get_stored_group(group_id)
            .ok()
            .and_then(StoredGroup::get_partner);
        let mut group_ids =
            partner.map_or_else(Vec::new, |partner| self.list_direct_groups(partner));
        if !group_ids.contains(&group_id) {
            group_ids.push(group_id);
        }
        group_ids
    }

    /// Whether the membership has ended, and this device keeps the deleted messages for their handover.
    fn awaits_erasure(&self, group_id: GroupId) -> bool {
        self.get_stored_group(group_id)
            .is_ok_and(StoredGroup::has_ended)
            && self.awaits_purge(group_id)
    }

    /// Whether `group_id` is a deleted part of a conversation of which the user keeps another part.
    pub(in crate::app) fn is_deleted_duplicate_chat(&self, group_id: GroupId) -> bool {
        self.awaits_erasure(group_id) && !self.awaits_erasure(self.list_merged_groups(group_id)[0])
    }

    /// Whether `group_id` stands for its conversation in the list of groups. The deleted parts of a
    /// conversation have an item of their own, so that the user can erase them.
    pub(in crate::app) fn has_list_item(&self, group_id: GroupId) -> bool {
        let group_ids = self.list_merged_groups(group_id);
        group_ids[0] == group_id
            || group_ids.into_iter().find(|id| self.awaits_erasure(*id)) == Some(group_id)
    }

    /// Repeats `event` for each other id of the conversation that it names. A query for any of them,
    /// also for that of a deleted chat, covers the whole conversation.
    pub(crate) fn list_duplicate_chat_events(&self, event: &Event) -> Vec<Event> {
        let (Event::Group { group_id }
        | Event::Entries {
            group_id: Some(group_id),
            ..
        }) = *event
        else {
            return Vec::new();
        };
        let Some(partner) = self
            .get_stored_group(group_id)
            .ok()
            .and_then(StoredGroup::get_partner)
        else {
            return Vec::new();
        };
        (self.groups.registry.iter())
            .filter(|(duplicate_chat_id, record)| {
                *duplicate_chat_id != group_id && record.get_partner() == Some(partner)
            })
            .map(|(group_id, _)| match *event {
                Event::Entries { author, .. } => Event::Entries {
                    author,
                    group_id: Some(group_id),
                },
                _ => Event::Group { group_id },
            })
            .collect()
    }

    pub(in crate::app) fn has_partner_left(&self, group_id: GroupId) -> bool {
        self.get_details(group_id)
            .is_ok_and(|details| details.partner_state == PartnerState::Left)
    }

    /// Updates the other user's state, and accepts that user's invitations to a conversation in
    /// which this user already takes part.
    pub(in crate::app) fn update_direct_group(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let Some(partner) = record.get_partner() else {
            return Ok(());
        };
        let is_member = record.state == GroupState::Member;
        let state = match self
            .load_membership_history(group_id)?
            .roster
            .get_user_standing(&partner)
        {
            Standing::Removed(_) => PartnerState::Left,
            Standing::Active(membership, _)
                if is_member && !self.has_joined(group_id, membership)? =>
            {
                PartnerState::Invited
            }
            _ => PartnerState::Member,
        };
        self.update_details(group_id, |details| details.partner_state = state)?;
        if is_member {
            self.clear_unshared_mark(group_id)?;
        }
        let group_ids = self.list_direct_groups(partner);
        let find_group = |predicate: &dyn Fn(GroupId, &StoredGroup) -> bool| {
            group_ids.iter().copied().find(|id| {
                self.get_stored_group(*id)
                    .is_ok_and(|record| predicate(*id, record))
            })
        };
        if find_group(&|id, record| record.is_active() && !self.has_partner_left(id)).is_some()
            && self.require_active_device().is_ok()
            && let Some(invitation_id) =
                find_group(&|_, record| record.state == GroupState::Invited)
        {
            self.join_group(invitation_id)?;
        }
        self.update_duplicate_chat_mirrors(group_id)?;
        for &left_id in &group_ids {
            if self.has_undelivered_write(left_id, partner)? {
                return self.invite_partner_again(left_id);
            }
        }
        Ok(())
    }

    /// Whether this user wrote a message in `group_id` that `partner` lacked when it left, and has joined
    /// a group with which `partner` restarted the conversation. Logical clocks decide only for a
    /// departure without a recorded state.
    fn has_undelivered_write(&mut self, group_id: GroupId, partner: UserId) -> Result<bool> {
        let duplicate_chat_ids = self.list_active_duplicate_chats(group_id);
        if duplicate_chat_ids.is_empty()
            || !self.has_partner_left(group_id)
            || self.get_stored_group(group_id)?.state != GroupState::Member
            || !self.is_device_linked()
        {
            return Ok(false);
        }
        let history = self.load_membership_history(group_id)?;
        let Standing::Removed(membership) = history.roster.get_user_standing(&partner) else {
            return Ok(false);
        };
        let Some(departure_clock) = (history.iter_departures())
            .filter(|departure| departure.source.author.membership == membership)
            .map(|departure| departure.source.header.logical_clock)
            .min()
        else {
            return Ok(false);
        };
        let states = self.list_departure_states(group_id, membership)?;
        let mut has_unseen_message = false;
        for log in self.list_message_logs(group_id, self.get_user_id())? {
            let held_sequences =
                (states.iter()).map(|state| state.get_held_sequence(&log.head.log_id));
            has_unseen_message |= match held_sequences.max() {
                Some(held_sequence) => self.has_message_after(&log, held_sequence)?,
                None => log.activity_ms > departure_clock,
            };
        }
        if !has_unseen_message {
            return Ok(false);
        }
        for duplicate_chat_id in duplicate_chat_ids {
            let record = self.get_stored_group(duplicate_chat_id)?;
            if (record.state, record.descriptor.founder) != (GroupState::Member, partner)
                || self.has_partner_left(duplicate_chat_id)
            {
                continue;
            }
            let is_restart = if states.is_empty() {
                (self
                    .load_membership_history(duplicate_chat_id)?
                    .graph
                    .iter())
                .map(|operation| &operation.source)
                .filter(|source| source.author.membership.user_id == partner)
                .map(|source| source.header.logical_clock)
                .min()
                    >= Some(departure_clock)
            } else {
                !(states.iter()).any(|state| state.has_ended(group_id, duplicate_chat_id))
            };
            if is_restart {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `log` has a message after `sequence` that is not deleted.
    fn has_message_after(&self, log: &LogRow, sequence: u64) -> Result<bool> {
        let (sequences, mut has_message) = (sequence.saturating_add(1)..=log.head.sequence, false);
        self.store.visit_entries(log.key, sequences, |entry| {
            has_message = !entry.is_erased
                && PayloadHeader::split_payload(&entry.payload)
                    .is_ok_and(|(header, _)| header.kind == EntryKind::Content);
            match has_message {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        Ok(has_message)
    }

    /// Returns the clock that a new entry in `group_id` must follow.
    pub(crate) fn read_latest_clock(&self, group_id: GroupId) -> Result<u64> {
        self.list_merged_groups(group_id)
            .into_iter()
            .try_fold(0, |clock, group_id| {
                let topic = Topic::Group(group_id);
                let excerpt_clock = self.store.read_excerpt_activity(&topic)?.unwrap_or(0);
                Ok(clock
                    .max(excerpt_clock)
                    .max(self.store.read_latest_activity(&topic)?))
            })
    }
}
