//! Changes of a group, for showing among its messages.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{
    AdminAction, Change, HiddenContent, Membership, Role, VerifiedOperation,
};
use shardfeed_core::{GroupId, Topic, UserId};
use shardfeed_store::LogKind;
use utoipa::ToSchema;

use crate::{App, Error, Result};

/// What happened in a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GroupEventKind {
    /// The user accepted the author's invitation.
    Joined,
    /// The user declined an invitation.
    Declined,
    /// The user left.
    Left,
    /// The author excluded the user.
    Removed,
    /// The author made the user an admin.
    Appointed,
    /// The author made the user an ordinary member.
    Demoted,
    /// The user renamed the group.
    Renamed,
    /// A renaming by a revoked device of the user does not apply, unless the user keeps it.
    RenamingReverted,
    /// The same for a change of who may post.
    RestrictionReverted,
    /// The author hid a message of the user, which is still hidden. Only that user's devices list it.
    MessageHidden,
    /// The user left as the last member, and the group continues only because another device of that user
    /// had invited someone. Earlier messages may be missing.
    Ended,
    /// The user changed its own name.
    NameChanged,
    /// The user recalled a message, whose clocks the event has.
    Recalled,
}

/// One change of a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupEvent {
    /// What happened.
    pub kind: GroupEventKind,
    /// The user to whom it happened.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The user who caused it.
    #[schema(value_type = String)]
    pub author: UserId,
    /// The group's new name, for `renamed`, or the user's, for `name_changed`.
    pub name: Option<String>,
    /// The user's earlier name, for `name_changed`.
    pub previous_name: Option<String>,
    /// The signer's wall clock, in milliseconds since the Unix epoch. It is not verified.
    pub timestamp: u64,
    /// The event's position among the `logical_clock` values of the group's messages.
    pub logical_clock: u64,
}

impl GroupEvent {
    /// Returns a key that sorts the newest event first.
    pub fn get_sort_key(&self) -> (u64, GroupEventKind, UserId, UserId) {
        (!self.logical_clock, self.kind, self.user_id, self.author)
    }
}

impl App {
    /// Lists the joins, departures, exclusions, changes of role or name, renamings, reverted settings, an end that
    /// the group outlived, recalls and this user's hidden messages, newest first. The changes of mirrors are omitted.
    pub fn list_group_events(&mut self, group_id: GroupId) -> Result<Vec<GroupEvent>> {
        if self.groups.sent_requests.contains(group_id) {
            return Ok(Vec::new());
        }
        self.get_listed_record(group_id)?;
        let history = self.load_membership_history(group_id)?;
        let (mut events, mut reported) = (Vec::new(), BTreeSet::new());
        let final_departure_id = self.find_final_departure(group_id, &history)?;
        for operation in history.roster.iter_valid_operations(&history.graph) {
            let mut changes = self.classify_operation(group_id, operation)?;
            if final_departure_id == Some(operation.source.id) {
                changes.push((GroupEventKind::Ended, operation.source.author.membership));
            }
            for (kind, membership) in changes {
                let is_repeatable = kind >= GroupEventKind::Appointed;
                if history.roster.get_role(&membership) < Some(Role::Member)
                    || !(is_repeatable || reported.insert((kind, membership)))
                {
                    continue;
                }
                let header = operation.source.header;
                let mut clocks = (header.logical_clock, header.timestamp_ms);
                if kind == GroupEventKind::Joined
                    && let Some((admission, logical_clock, timestamp)) =
                        self.read_member_name(group_id, membership.user_id)?.join
                    && admission == membership.admission
                {
                    clocks = clocks.max((logical_clock, timestamp));
                }
                events.push(GroupEvent {
                    kind,
                    user_id: membership.user_id,
                    author: operation
                        .excluder
                        .unwrap_or(*operation.get_signer())
                        .membership
                        .user_id,
                    name: self.open_renaming(group_id, operation),
                    previous_name: None,
                    timestamp: clocks.1,
                    logical_clock: clocks.0,
                });
            }
        }
        events.retain(|event| event.kind != GroupEventKind::Renamed || event.name.is_some());
        events.extend(self.list_reverted_settings(group_id)?);
        events.extend(self.list_name_changes(group_id)?);
        events.extend(self.list_recall_events(group_id)?);
        events.sort_by_key(GroupEvent::get_sort_key);
        Ok(events)
    }

    fn classify_operation(
        &self,
        group_id: GroupId,
        operation: &VerifiedOperation,
    ) -> Result<Vec<(GroupEventKind, Membership)>> {
        let (mut events, record) = (Vec::new(), self.get_stored_group(group_id)?);
        for &invitee in operation.change.get_invitees() {
            events.extend(
                self.has_joined(group_id, invitee)?
                    .then_some((GroupEventKind::Joined, invitee)),
            );
        }
        events.extend(match operation.change {
            Change::Remove { membership, .. } if !operation.is_departure() => {
                Some((GroupEventKind::Removed, membership))
            }
            Change::Remove { membership, .. } if self.has_joined(group_id, membership)? => {
                Some((GroupEventKind::Left, membership))
            }
            // A device that has purged the message logs, or not synced them yet, cannot tell.
            Change::Remove { .. } if self.is_group_purged(group_id)? || !record.has_synced => None,
            Change::Remove { membership, .. } => Some((GroupEventKind::Declined, membership)),
            Change::Appoint(_) if record.get_partner().is_some() => None,
            Change::Appoint(membership) => Some((GroupEventKind::Appointed, membership)),
            Change::Administer(AdminAction::Demote(membership)) => {
                Some((GroupEventKind::Demoted, membership))
            }
            Change::Administer(AdminAction::Rename(_)) => {
                Some((GroupEventKind::Renamed, operation.source.author.membership))
            }
            Change::Administer(AdminAction::SetHidden(HiddenContent::Entry(entry_id), true))
                if self.is_entry_hidden(group_id, &entry_id) =>
            {
                match self.find_entry(entry_id) {
                    Err(Error::NotFound(_)) => None,
                    item => (item?.log.author == record.membership.user_id)
                        .then_some((GroupEventKind::MessageHidden, record.membership)),
                }
            }
            _ => None,
        });
        Ok(events)
    }

    /// Whether `membership` is the founder's first, or one of its devices announced a message log.
    pub(in crate::app) fn has_joined(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<bool> {
        for log in self
            .store
            .list_author_logs(&Topic::Group(group_id), &membership.user_id)?
        {
            if log.kind == LogKind::Group && self.get_log_author(&log)?.membership == membership {
                return Ok(true);
            }
        }
        Ok(membership == self.get_stored_group(group_id)?.descriptor.founder.into())
    }
}
