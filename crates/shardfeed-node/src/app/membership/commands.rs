//! Creating groups and changing their rosters.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::VerifyingKey;
use shardfeed_core::group::{
    EpochKey, GroupDescriptor, GroupKind, Membership, OperationBody, Role, Standing, Statement,
};
use shardfeed_core::{GroupId, UserId};

use super::GroupState;
use super::administration::parse_group_name;
use super::stored_group::StoredGroup;
use crate::app::chat::NameUpdate;
use crate::app::mirrors::await_default_mirrors;
use crate::app::{Action, App, Service};
use crate::{Error, Reason, Result};

/// The roster size at which this device refuses to invite.
pub(super) const MAX_GROUP_MEMBERS: usize = 10_000;

/// The parameters of [`App::create_group`].
#[derive(Debug, Clone, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewGroup {
    /// The name that members and invitees see.
    pub name: String,
    /// Whether every member may invite. Otherwise only admins may.
    #[serde(default)]
    pub members_can_invite: bool,
    /// The user ids of the relays that hold the group's messages while members are away. They cannot
    /// read them. Without it, the user's default applies.
    #[serde(default)]
    #[schema(value_type = Option<Vec<String>>)]
    pub mirror_ids: Option<Vec<UserId>>,
}

impl App {
    /// Creates a group with this user as its admin.
    pub fn create_group(&mut self, group: NewGroup) -> Result<GroupId> {
        let name = parse_group_name(&group.name)?;
        let kind = if group.members_can_invite {
            GroupKind::MembersInvite
        } else {
            GroupKind::AdminsInvite
        };
        self.create_group_of_kind(kind, name, group.mirror_ids.as_deref())
    }

    /// Returns the direct conversation with `user_id`. It accepts that user's invitation to one,
    /// or else creates one with `mirror_ids`, or the default mirrors, and invites the user.
    ///
    /// Without a mirror, an accepted invitation completes only when both users are online. A call while it
    /// is pending therefore adds a group of this user to the conversation, in which it can write at once.
    pub fn create_direct_group(
        &mut self,
        user_id: UserId,
        mirror_ids: Option<&[UserId]>,
    ) -> Result<GroupId> {
        self.validate_invitee(user_id)?;
        self.resolve_mirror_ids(mirror_ids)?;
        if !self.awaits_unmirrored_admission(user_id)
            && let Some(group_id) = self.resume_direct_group(user_id)?
        {
            return Ok(group_id);
        }
        self.require_unblocked(user_id)?;
        let group_id = self.create_group_of_kind(GroupKind::Direct(user_id), "", mirror_ids)?;
        self.invite_member(group_id, user_id)?;
        Ok(group_id)
    }

    fn create_group_of_kind(
        &mut self,
        kind: GroupKind,
        name: &str,
        mirror_ids: Option<&[UserId]>,
    ) -> Result<GroupId> {
        let awaits_default = mirror_ids.is_none() && !self.get_default_mirrors()?.is_chosen;
        let mut mirror_ids = self.resolve_mirror_ids(mirror_ids)?;
        if let GroupKind::Direct(partner) = kind {
            mirror_ids.remove(&partner);
        }
        let user_id = self.get_user_id();
        let descriptor = GroupDescriptor::generate(user_id, kind, name.to_owned(), &mut self.rng);
        let group_id = self.insert_stored_group(StoredGroup {
            has_synced: true,
            ..StoredGroup::new(descriptor, GroupState::Member, user_id.into())
        })?;
        self.start_epoch(group_id)?;
        self.add_mirrors(group_id, &mirror_ids)?;
        if awaits_default {
            await_default_mirrors(&mut self.store, group_id, self.wall_clock_ms)?;
        }
        self.announce_name(group_id, NameUpdate::IfMissing)?;
        self.share_group(group_id)?;
        Ok(group_id)
    }

    /// Makes this device a member of a group whose logs were inserted into the store directly, with
    /// `key` as its epoch key. It appends nothing.
    pub fn provision_group(
        &mut self,
        descriptor: GroupDescriptor,
        key: EpochKey,
    ) -> Result<GroupId> {
        let mut record =
            StoredGroup::new(descriptor, GroupState::Member, self.get_user_id().into());
        record.keys.insert(key);
        record.has_synced = true;
        let group_id = self.insert_stored_group(record)?;
        self.recompute_group_state(group_id)?;
        Ok(group_id)
    }

    /// Adds `user_id` to the roster and returns an invite code. The invitation is also sent to the
    /// user's inbox. Repeating the call returns a code for the same membership.
    pub fn invite_member(&mut self, group_id: GroupId, user_id: UserId) -> Result<String> {
        self.require_unblocked(user_id)?;
        self.close_join_request(group_id, user_id)?;
        let invite_code = self.invite_in_role(group_id, user_id, Role::Member)?;
        self.invite_partner_again(group_id)?;
        Ok(invite_code)
    }

    pub(in crate::app) fn invite_in_role(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<String> {
        self.get_listed_record(group_id)?;
        let membership = self.add_to_roster(group_id, user_id, role)?;
        Ok(self
            .offer_invitation(group_id, membership, role)?
            .encode_code())
    }

    /// Returns the user's membership, which may exist already.
    pub(in crate::app) fn add_to_roster(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<Membership> {
        self.get_stored_group(group_id)?
            .require_role(Role::Member)?;
        self.validate_invitee(user_id)?;
        self.confirm_restart(group_id)?;
        let history = self.load_membership_history(group_id)?;
        let existing = match history.roster.get_user_standing(&user_id) {
            Standing::Active(membership, held_role) if held_role.min(Role::Member) == role => {
                Some(membership)
            }
            Standing::Active(..) => {
                return Err(Error::Conflict(format!(
                    "user_id {user_id} is already on the roster in another role"
                )));
            }
            _ => None,
        };
        // Confirming a void addition keeps its membership, and with it the invitee's logs.
        let mut void_additions = history
            .roster
            .iter_void_additions()
            .map(|addition| addition.membership);
        let membership = existing
            .or_else(|| void_additions.find(|membership| membership.user_id == user_id))
            .unwrap_or_else(|| history.roster.get_next_membership(&user_id));
        let record = self.get_stored_group(group_id)?;
        if !record
            .descriptor
            .allows_addition(record.role, &membership, role)
        {
            return Err(Error::Forbidden(match record.descriptor.kind {
                GroupKind::Direct(_) if role == Role::Member => {
                    format!("user_id {user_id} cannot be added to a direct conversation")
                }
                _ => format!("only an admin of group {group_id} may add user_id {user_id}"),
            }));
        }
        if existing.is_none() {
            let is_direct = matches!(record.descriptor.kind, GroupKind::Direct(_));
            check_member_count(group_id, record.member_count + 1)?;
            self.append_operation(
                group_id,
                OperationBody::Add {
                    memberships: vec![membership],
                    role,
                },
            )?;
            // Both users of a direct conversation are its admins.
            if is_direct && role == Role::Member {
                self.append_statement(group_id, Statement::Appointed(membership), Vec::new())?;
            }
            self.recompute_group_state(group_id)?;
        }
        Ok(membership)
    }

    pub(in crate::app) fn validate_invitee(&self, user_id: UserId) -> Result<()> {
        if user_id == self.get_user_id() {
            return Err(Error::InvalidArgument(format!(
                "user_id {user_id} is this device's own user"
            )));
        }
        VerifyingKey::from(user_id)
            .validate()
            .map_err(|error| Error::InvalidArgument(format!("invalid user_id {user_id}: {error}")))
    }

    /// Fails if `user_id` is blocked. This device exchanges no invitation with such a user.
    pub(in crate::app) fn require_unblocked(&self, user_id: UserId) -> Result<()> {
        if self.store.is_blocked(&user_id)? {
            return Err(Reason::UserBlocked
                .to_error(format!("user {user_id} is blocked; unblock the user first")));
        }
        Ok(())
    }

    /// Makes the member `user_id` an admin, junior to all present admins.
    pub fn appoint_admin(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.get_listed_record(group_id)?
            .require_role(Role::Admin)?;
        match self
            .load_membership_history(group_id)?
            .roster
            .get_user_standing(&user_id)
        {
            Standing::Active(_, Role::Admin) => Ok(()),
            Standing::Active(_, Role::Mirror) => Err(Error::InvalidArgument(format!(
                "user_id {user_id} is a mirror and cannot be an admin"
            ))),
            Standing::Active(membership, Role::Member) => {
                self.append_statement(group_id, Statement::Appointed(membership), Vec::new())?;
                self.recompute_group_state(group_id)
            }
            _ => Err(create_non_member_error(group_id, user_id)),
        }
    }

    /// Removes `user_id` from the roster and starts an epoch that the user never gets. It hides no
    /// message. An admin can be excluded only by a more senior one. For a user who awaits a
    /// decision, it confirms the suspension or rejects the addition.
    pub fn exclude_member(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        if user_id == self.get_user_id() {
            return self.leave_group(group_id);
        }
        self.get_listed_record(group_id)?
            .require_role(Role::Admin)?;
        self.close_join_request(group_id, user_id)?;
        let mut group_ids = Vec::new();
        for id in self
            .list_active_duplicate_chats(group_id)
            .into_iter()
            .chain([group_id])
        {
            if let Standing::Active(..) = self
                .load_membership_history(id)?
                .roster
                .get_user_standing(&user_id)
            {
                self.get_stored_group(id)?.require_role(Role::Admin)?;
                group_ids.push(id);
            }
        }
        if group_ids.is_empty() {
            group_ids.push(group_id);
        }
        (group_ids.into_iter()).try_for_each(|id| self.remove_from_roster(id, user_id))
    }

    pub(in crate::app) fn remove_from_roster(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let own_author = self.get_own_author(group_id)?;
        let author = own_author.membership;
        let undecided = history
            .roster
            .iter_suspensions()
            .chain(history.roster.iter_void_additions());
        let mut targets: BTreeSet<_> = undecided.map(|change| change.membership).collect();
        targets.retain(|membership| membership.user_id == user_id);
        match history.roster.get_user_standing(&user_id) {
            Standing::Active(..) => {
                targets.extend(history.roster.iter_active_memberships(&user_id))
            }
            Standing::Unknown if targets.is_empty() => {
                return Err(create_non_member_error(group_id, user_id));
            }
            _ if targets.is_empty() => return Ok(()),
            _ => {}
        }
        if targets
            .iter()
            .any(|target| !history.roster.can_exclude(&author, target))
        {
            return Err(Reason::SeniorAdmin.to_error(format!(
                "user_id {user_id} is a more senior admin of group {group_id} and cannot be excluded by this user"
            )));
        }
        if targets.contains(&self.get_stored_group(group_id)?.descriptor.founder.into()) {
            return Err(Reason::SeniorAdmin.to_error(format!(
                "user_id {user_id} is the founder of group {group_id} and cannot be excluded"
            )));
        }
        // A lifting can void another device's exclusion of an earlier admission.
        targets.extend(history.roster.iter_memberships(&user_id).filter(|earlier| {
            history.roster.can_exclude(&author, earlier)
                && !history.has_left(*earlier)
                && !history.is_removed_by(*earlier, &own_author)
        }));
        for membership in targets {
            self.append_removal(group_id, membership)?;
        }
        self.start_urgent_epoch(group_id)?;
        self.share_own_removals(group_id)
    }

    /// Starts an epoch after an operation by this device that made the current one unsafe.
    pub(super) fn start_urgent_epoch(&mut self, group_id: GroupId) -> Result<()> {
        self.start_epoch(group_id)?;
        // No update can carry that operation, so forwarders need not wait for one.
        self.push_action(Action::PrioritizeService(Service::GroupControl(group_id)));
        Ok(())
    }

    pub(super) fn append_removal(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<()> {
        let cut_offs = self.list_cut_offs(group_id, membership.user_id, |author| {
            author.membership == membership
        })?;
        self.append_statement(group_id, Statement::Removed(membership), cut_offs)
    }
}

impl StoredGroup {
    /// Fails unless this user is a member with at least `role`.
    pub(in crate::app) fn require_role(&self, role: Role) -> Result<()> {
        let describe =
            |reason: &str| format!("{reason} group {}", self.descriptor.compute_group_id());
        match self.state {
            GroupState::Member if self.role >= role => Ok(()),
            GroupState::Member if self.role == Role::Mirror => {
                Err(Error::Forbidden(describe("this node is only a mirror of")))
            }
            GroupState::Member => {
                Err(Reason::NotAdmin.to_error(describe("this user is not an admin of")))
            }
            GroupState::Invited => Err(Reason::InvitationNotAccepted
                .to_error(describe("this user has not accepted the invitation to"))),
            GroupState::Joining => Err(Reason::JoinPending
                .to_error(describe("this device has not yet reached a member of"))),
            GroupState::Left => Err(Reason::LeftGroup.to_error(describe("this user left"))),
            GroupState::Excluded => {
                Err(Reason::ExcludedFromGroup.to_error(describe("this user was excluded from")))
            }
        }
    }
}

/// Fails if a roster of `member_count` users would be too large.
pub(in crate::app) fn check_member_count(group_id: GroupId, member_count: usize) -> Result<()> {
    if member_count > MAX_GROUP_MEMBERS {
        return Err(Error::LimitExceeded(format!(
            "group {group_id} has reached the limit of {MAX_GROUP_MEMBERS} members"
        )));
    }
    Ok(())
}

pub(super) fn create_non_member_error(group_id: GroupId, user_id: UserId) -> Error {
    Error::NotFound(format!(
        "user_id {user_id} is not a member of group {group_id}"
    ))
}
