//! What admins decide after a removal: suspensions, void additions and hidden messages.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{
    AdminAction, Change, HiddenContent, Membership, OperationBody, Role, Roster,
};
use shardfeed_core::{GroupId, Hash, UserId};
use utoipa::ToSchema;

use super::commands::check_member_count;
use crate::app::Action;
use crate::{App, Error, Event, Reason, Result};

/// The most removals that one operation names, so that it fits in an entry.
const MAX_LIFTED_REMOVALS: usize = 1024;

/// Why a user awaits an admin's decision.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UndecidedKind {
    /// The user was excluded by someone who was removed at the same time.
    Suspended,
    /// The user was invited by someone who was removed at the same time.
    Unconfirmed,
    /// The user was removed, and has late messages that an admin can keep or dismiss. Only admins list
    /// this kind.
    LateMessages,
    /// This device excluded the user and was revoked before any member had that exclusion, so the
    /// user stays a member until another device repeats it. Only the revoked device lists this kind.
    UndeliveredExclusion,
}

/// A user about whom an admin has to decide.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndecidedMember {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// What happened.
    pub kind: UndecidedKind,
    /// The user who left, was excluded or demoted, or revoked the device that made the change.
    #[schema(value_type = String)]
    pub author: UserId,
}

/// What the admins of a group have hidden.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HiddenMessages {
    /// Single messages.
    #[schema(value_type = Vec<String>)]
    pub entry_ids: Vec<Hash>,
    /// The users all of whose messages are hidden.
    #[schema(value_type = Vec<String>)]
    pub authors: Vec<UserId>,
}

impl App {
    /// Lists the users who await an admin's decision, ordered by `user_id`.
    pub fn list_undecided_members(&mut self, group_id: GroupId) -> Result<Vec<UndecidedMember>> {
        self.get_listed_record(group_id)?;
        self.collect_undecided_members(group_id)
    }

    /// Lists each user once. A decision on the membership precedes one on the messages.
    fn collect_undecided_members(&mut self, group_id: GroupId) -> Result<Vec<UndecidedMember>> {
        let (roster, mut members) = (
            &self.load_membership_history(group_id)?.roster,
            BTreeMap::new(),
        );
        let mut insert_member = |user_id, kind, author| {
            let member = UndecidedMember {
                user_id,
                kind,
                author,
            };
            members.insert(user_id, member);
        };
        for message in self.list_removed_members_messages(group_id, 1)? {
            let user_id = message.membership.user_id;
            insert_member(user_id, UndecidedKind::LateMessages, user_id);
        }
        for change in roster.iter_suspensions() {
            insert_member(
                change.membership.user_id,
                UndecidedKind::Suspended,
                change.author,
            );
        }
        for change in roster.iter_void_additions() {
            insert_member(
                change.membership.user_id,
                UndecidedKind::Unconfirmed,
                change.author,
            );
        }
        for user_id in self.list_undelivered_exclusions(group_id)? {
            insert_member(
                user_id,
                UndecidedKind::UndeliveredExclusion,
                self.get_user_id(),
            );
        }
        Ok(members.into_values().collect())
    }

    /// Stores the length of [`Self::list_undecided_members`] in the details of the group and of its
    /// duplicate chats, which list the same late messages.
    pub(in crate::app) fn update_undecided_count(&mut self, group_id: GroupId) -> Result<()> {
        for group_id in [vec![group_id], self.list_active_duplicate_chats(group_id)].concat() {
            let count = self.collect_undecided_members(group_id)?.len();
            self.update_details(group_id, |details| details.undecided_count = count)?;
        }
        Ok(())
    }

    /// Invites those of `user_ids` who are [unconfirmed](UndecidedKind::Unconfirmed) and not blocked, and
    /// returns them in the order of their ids.
    pub fn admit_unconfirmed_members(
        &mut self,
        group_id: GroupId,
        user_ids: &[UserId],
    ) -> Result<Vec<UserId>> {
        self.get_listed_record(group_id)?
            .require_role(Role::Admin)?;
        self.require_active_device()?;
        let (user_ids, mut admitted_ids) = (BTreeSet::from_iter(user_ids), Vec::new());
        for member in self.collect_undecided_members(group_id)? {
            let user_id = member.user_id;
            if member.kind == UndecidedKind::Unconfirmed
                && user_ids.contains(&user_id)
                && !self.store.is_blocked(&user_id)?
            {
                admitted_ids.push(user_id);
            }
        }
        check_member_count(
            group_id,
            self.get_stored_group(group_id)?.member_count + admitted_ids.len(),
        )?;
        for &user_id in &admitted_ids {
            self.invite_member(group_id, user_id)?;
        }
        Ok(admitted_ids)
    }

    /// Discards all that `author` did beyond the cut-offs of its past removals, demotions and
    /// revocations, also what arrives later. The users whom it suspended are members again.
    pub fn lift_suspensions(&mut self, group_id: GroupId, author: UserId) -> Result<()> {
        self.get_listed_record(group_id)?
            .require_role(Role::Admin)?;
        self.require_active_device()?;
        let history = self.load_membership_history(group_id)?;
        let mut removal_ids: Vec<Hash> = history
            .roster
            .iter_valid_operations(&history.graph)
            .filter(|operation| operation.change.get_removed_user() == Some(author))
            .map(|operation| operation.source.id)
            .collect();
        if removal_ids.is_empty() {
            return Err(Error::NotFound(format!(
                "group {group_id} has no removal, demotion or revocation of user_id {author}"
            )));
        }
        removal_ids.retain(|removal_id| !history.roster.is_lifted(removal_id));
        if removal_ids.is_empty() {
            return Ok(());
        }
        self.exclude_superseded_admissions(group_id, &removal_ids)?;
        for ids in removal_ids.chunks(MAX_LIFTED_REMOVALS) {
            let action = AdminAction::LiftSuspensions(ids.to_vec());
            self.append_operation(group_id, OperationBody::Administer(action))?;
        }
        // Discarding a reset must not make the links before it work again.
        let count_resets = |roster: &Roster| roster.get_moderation().count_invite_url_resets();
        if count_resets(&self.load_membership_history(group_id)?.roster)
            < count_resets(&history.roster)
        {
            self.append_operation(
                group_id,
                OperationBody::Administer(AdminAction::ResetInviteUrls),
            )?;
        }
        self.start_urgent_epoch(group_id)?;
        self.share_own_removals(group_id)
    }

    /// Excludes each suspended admission whose user was added again and then left or was excluded. A
    /// removal by release 0.3.0, or by a device that lacked that admission, has not ended it.
    /// Also repeats each removal other than a suspension that a lifting of `removal_ids` would void.
    /// Fails, without appending, if that lifting would restore an admission that this user cannot exclude.
    fn exclude_superseded_admissions(
        &mut self,
        group_id: GroupId,
        removal_ids: &[Hash],
    ) -> Result<()> {
        let (history, own) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?.membership,
        );
        let roster = &history.roster;
        let action = AdminAction::LiftSuspensions(removal_ids.to_vec());
        let lifted = self.preview_operation(group_id, OperationBody::Administer(action))?;
        // A user's record of its exclusion by a demoted admin is liftable, but is not listed as a suspension.
        let recorded: BTreeSet<_> = (roster.iter_valid_operations(&history.graph))
            .filter_map(|operation| match operation.change {
                Change::Remove { membership, .. } => operation.excluder.map(|_| membership),
                _ => None,
            })
            .collect();
        let is_liftable = |membership: &Membership| {
            roster.is_suspended(membership) || recorded.contains(membership)
        };
        let user_ids =
            (history.graph.iter()).filter_map(|operation| operation.change.get_removed_user());
        let mut superseded = BTreeSet::new();
        for user_id in BTreeSet::from_iter(user_ids) {
            if roster.iter_active_memberships(&user_id).next().is_some() {
                continue;
            }
            let last_ended = (roster.iter_memberships(&user_id))
                .filter(|membership| !is_liftable(membership))
                .last();
            superseded.extend(roster.iter_memberships(&user_id).filter(|membership| {
                Some(*membership) < last_ended
                    && roster.is_suspended(membership)
                    && roster.can_exclude(&own, membership)
            }));
            for restored in lifted.roster.iter_active_memberships(&user_id) {
                if !roster.is_removed(&restored)
                    || is_liftable(&restored) && Some(restored) > last_ended
                {
                    continue;
                }
                // The lifting can change roles, and the exclusion must be valid after it.
                if !lifted.roster.can_exclude(&own, &restored) {
                    return Err(Reason::SeniorAdmin.to_error(format!(
                        "the lifting would restore the excluded user_id {user_id} as a more senior admin of group {group_id}; an admin that is senior to it must lift the suspensions"
                    )));
                }
                superseded.insert(restored);
            }
        }
        if superseded.is_empty() {
            return Ok(());
        }
        for membership in superseded {
            self.append_removal(group_id, membership)?;
        }
        self.share_own_removals(group_id)
    }

    /// Returns what admins have hidden.
    pub fn get_hidden_messages(&mut self, group_id: GroupId) -> Result<HiddenMessages> {
        self.get_listed_record(group_id)?;
        let (history, mut hidden) = (
            self.load_membership_history(group_id)?,
            HiddenMessages::default(),
        );
        for content in history.roster.get_moderation().get_hidden_content() {
            match *content {
                HiddenContent::Entry(entry_id) => hidden.entry_ids.push(entry_id),
                HiddenContent::Author(user_id) => hidden.authors.push(user_id),
            }
        }
        Ok(hidden)
    }

    /// Hides one message of the group from every member, or shows it again.
    pub fn set_message_hidden(
        &mut self,
        group_id: GroupId,
        entry_id: Hash,
        is_hidden: bool,
    ) -> Result<()> {
        if is_hidden
            && !self.is_entry_hidden(group_id, &entry_id)
            && self.get_entry(entry_id)?.entry.group_id != Some(group_id)
        {
            return Err(Error::NotFound(format!(
                "entry {entry_id} is not a message of group {group_id}"
            )));
        }
        self.set_hidden(group_id, HiddenContent::Entry(entry_id), is_hidden)
    }

    /// Hides all past and future messages of `user_id` from every member, or shows them again.
    pub fn set_author_hidden(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        is_hidden: bool,
    ) -> Result<()> {
        self.set_hidden(group_id, HiddenContent::Author(user_id), is_hidden)
    }

    fn set_hidden(
        &mut self,
        group_id: GroupId,
        content: HiddenContent,
        is_hidden: bool,
    ) -> Result<()> {
        self.require_group_admin(group_id)?;
        let history = self.load_membership_history(group_id)?;
        if history
            .roster
            .get_moderation()
            .get_hidden_content()
            .contains(&content)
            == is_hidden
        {
            return Ok(());
        }
        self.push_action(Action::Emit(Event::Entries {
            author: None,
            group_id: Some(group_id),
        }));
        self.administer_group(group_id, AdminAction::SetHidden(content, is_hidden))
    }

    pub(in crate::app) fn administer_group(
        &mut self,
        group_id: GroupId,
        action: AdminAction,
    ) -> Result<()> {
        self.append_operation(group_id, OperationBody::Administer(action))?;
        self.recompute_group_state(group_id)
    }
}
