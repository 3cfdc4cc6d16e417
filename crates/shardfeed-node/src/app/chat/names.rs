//! The names of members.
//!
//! Fetching a member's public profile would tell the relay who is in the group. Each device instead
//! writes its user's name to its message log, sealed like a message.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Membership, Role};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use super::{GroupEvent, GroupEventKind};
use crate::app::feed::Profile;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group and a user to a [`MemberName`].
    const MEMBER_NAMES: Table<(GroupId, UserId), MemberName> = ("member names/v1", Copied, User);
    /// Maps a group to the `changed_ms` of the annotation that holds this user's name there.
    const OWN_NAME_CHANGES: Table<GroupId, u64> = ("own name changes/v1", Copied, User);
    /// Maps a group, a user and the logical clock of an annotation to its name and timestamp.
    const NAME_HISTORY: Table<(GroupId, (UserId, u64)), (String, u64)> = ("volatile/member name history/v1", Salvaged, User);
}

/// The plaintext of an entry of the kind [`EntryKind::Annotation`], as JSON.
#[derive(Serialize, Deserialize)]
struct Annotation {
    name: Option<String>,
    /// Whether it was written on joining.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    joined: bool,
    /// When the user chose or removed the name, in milliseconds since the Unix epoch.
    #[serde(default)]
    changed_ms: u64,
    /// The user's attestation by its community, if the group lacked it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    attestation: Option<String>,
}

/// What a user's annotations in one group state.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MemberName {
    name: Option<String>,
    logical_clock: u64,
    /// The admission of the last join, with the logical clock and timestamp of its first annotation.
    pub(super) join: Option<(u32, u64, u64)>,
}

/// When a name is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NameUpdate {
    /// The group has no name of this user. This device's profile may be outdated.
    IfMissing,
    /// The user has just changed or deleted the profile, and the group has another name.
    OnEdit,
    /// The group has another name, from an earlier profile.
    IfChanged,
    /// The same, or this is the user's first device to join.
    OnJoin,
}

/// Lists the names that present and former members have written to the group.
pub(in crate::app) fn list_member_names(
    store: &Store,
    group_id: GroupId,
) -> Result<Vec<(UserId, String)>> {
    let rows = store
        .list_prefixed_rows(MEMBER_NAMES, &group_id)?
        .into_iter();
    let names = rows.filter_map(|((_, user_id), member)| Some((user_id, member.name?)));
    Ok(names.collect())
}

impl App {
    /// Writes this user's name and photo to every group that has another one.
    pub(crate) fn announce_name_everywhere(&mut self) -> Result<()> {
        for group_id in self.list_active_group_ids() {
            self.announce_name(group_id, NameUpdate::OnEdit)?;
            self.announce_photo(group_id, true)?;
        }
        Ok(())
    }

    /// Whether this device can write to the group without starting an epoch.
    pub(in crate::app) fn can_write_annotation(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(record.require_role(Role::Member).is_ok()
            && record.get_current_key().is_some_and(|key| key.can_read())
            && !self.is_own_devices_group(group_id)
            && self.require_active_device().is_ok())
    }

    /// Writes this user's name to the group unless it is there. It starts no epoch for that.
    pub(crate) fn announce_name(&mut self, group_id: GroupId, update: NameUpdate) -> Result<()> {
        if !self.can_write_annotation(group_id)? {
            return Ok(());
        }
        let record = self.get_stored_group(group_id)?;
        let (user_id, admission) = (self.get_user_id(), record.membership.admission);
        let announced = self.read_member_name(group_id, user_id)?;
        if update == NameUpdate::IfMissing && announced.name.is_some() {
            return Ok(());
        }
        let (mut name, mut changed_ms) = self.read_own_name()?;
        let announced_ms = self.store.get_row(OWN_NAME_CHANGES, &group_id)?;
        if update == NameUpdate::OnEdit {
            changed_ms = self
                .wall_clock_ms
                .max(announced_ms.unwrap_or(0).saturating_add(1));
        } else if name.is_none() || Some(changed_ms) <= announced_ms {
            // This device lacks the profile that the group's name comes from.
            (name, changed_ms) = (announced.name.clone(), announced_ms.unwrap_or(0));
        }
        let joined =
            update == NameUpdate::OnJoin && announced.join.is_none_or(|join| join.0 < admission);
        let attestation = self.encode_missing_attestation(group_id)?;
        if joined && name.is_some() || announced.name != name || attestation.is_some() {
            let annotation = serde_json::to_vec(&Annotation {
                name,
                joined,
                changed_ms,
                attestation,
            })
            .expect("an annotation serializes");
            let (spec, body) = self.seal_group_content(group_id, &annotation)?;
            let latest_clock = (self.read_latest_clock(group_id)?).max(announced.logical_clock);
            let header =
                PayloadHeader::new(EntryKind::Annotation, self.wall_clock_ms, latest_clock);
            self.append_entries(&spec, EntryKind::Annotation, &[body])?;
            // A hidden or late part of the log is not applied, so each sync would write the name again.
            let author = Membership { user_id, admission };
            self.apply_annotation(group_id, author, header, &annotation)?;
        }
        Ok(())
    }

    /// Emits an event for each group whose members were listed with a name that has changed.
    pub(in crate::app) fn report_changed_names(&mut self) -> Result<()> {
        let mut group_ids = BTreeSet::new();
        for user_id in self.listed_names.take_outdated_ids() {
            let name = self.get_profile(user_id)?.name;
            group_ids.extend(self.listed_names.update_name(user_id, name));
        }
        for group_id in group_ids {
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    /// Lists each change from one name of a member to another, also across a time without a name.
    pub(super) fn list_name_changes(&self, group_id: GroupId) -> Result<Vec<GroupEvent>> {
        let rows = self.store.list_prefixed_rows(NAME_HISTORY, &group_id)?;
        let changes = rows.iter().zip(rows.iter().skip(1));
        let events = changes.filter_map(|((previous_key, previous), (key, (name, timestamp)))| {
            let (user_id, logical_clock) = key.1;
            (previous_key.1.0 == user_id && previous.0 != *name).then(|| GroupEvent {
                kind: GroupEventKind::NameChanged,
                user_id,
                author: user_id,
                name: Some(name.clone()),
                previous_name: Some(previous.0.clone()),
                timestamp: *timestamp,
                logical_clock,
            })
        });
        Ok(events.collect())
    }

    pub(super) fn read_member_name(
        &self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<MemberName> {
        let stored = self.store.get_row(MEMBER_NAMES, &(group_id, user_id))?;
        Ok(stored.unwrap_or_default())
    }

    /// Applies the decrypted annotation `content` of `author`. An unknown format is skipped.
    pub(super) fn apply_annotation(
        &mut self,
        group_id: GroupId,
        author: Membership,
        header: PayloadHeader,
        content: &[u8],
    ) -> Result<()> {
        let Ok(Annotation {
            name,
            joined,
            changed_ms,
            attestation,
        }) = serde_json::from_slice(content)
        else {
            return Ok(());
        };
        let mut member = self.read_member_name(group_id, author.user_id)?;
        let join = (author.admission, header.logical_clock, header.timestamp_ms);
        if joined
            && member
                .join
                .is_none_or(|held| held.0 < join.0 || held.0 == join.0 && join < held)
        {
            member.join = Some(join);
        }
        let name = Profile::new(author.user_id, name.as_deref(), None).name;
        if let Some(name) = &name {
            let key = (group_id, (author.user_id, header.logical_clock));
            (self.store).put_row(NAME_HISTORY, &key, &(name.clone(), header.timestamp_ms))?;
        }
        if let Some(attestation) = attestation {
            self.apply_attestation(group_id, author, header.logical_clock, &attestation)?;
        }
        if (header.logical_clock, &name) > (member.logical_clock, &member.name) {
            (member.logical_clock, member.name) = (header.logical_clock, name.clone());
            if author.user_id == self.get_user_id() {
                self.store
                    .put_row(OWN_NAME_CHANGES, &group_id, &changed_ms)?;
            } else {
                self.save_announced_name(author.user_id, name, changed_ms)?;
            }
        }
        self.emit_group_event(group_id);
        Ok(self
            .store
            .put_row(MEMBER_NAMES, &(group_id, author.user_id), &member)?)
    }
}
