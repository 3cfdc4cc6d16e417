//! Changing the mirrors of all chats that a user administers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::group::{Change, Role};
use shardfeed_core::{GroupId, UserId};

use super::MirrorState;
use crate::app::membership::GroupState;
use crate::{App, Error, Result};

/// How long an answer shows that a mirror is up, if the user can replace that mirror.
const OWN_PROBE_INTERVAL: Duration = Duration::from_secs(30);
/// The same for the mirrors of other admins, of which a user has dozens. Each probe takes a circuit.
const OTHER_PROBE_INTERVAL: Duration = Duration::from_secs(900);

/// Where the user has one mirror.
#[derive(Default)]
pub(crate) struct MirrorUsage {
    pub(crate) is_default: bool,
    pub(crate) group_count: usize,
    pub(crate) administered_ids: Vec<GroupId>,
    /// For each mirror, in how many of the default and `administered_ids` it is named too.
    overlap_counts: BTreeMap<UserId, usize>,
    /// A group about which the mirror can be asked.
    probed_id: Option<GroupId>,
}

impl MirrorUsage {
    /// Returns how many of the default and `administered_ids` would lose a mirror if `user_id` replaced
    /// this one, because they name both. The result is `None` if all of them would.
    pub(crate) fn count_overlaps(&self, user_id: UserId) -> Option<usize> {
        let total_count = usize::from(self.is_default) + self.administered_ids.len();
        match self.overlap_counts.get(&user_id) {
            Some(&count) => (count < total_count).then_some(count),
            None => Some(0),
        }
    }

    fn add_overlaps(&mut self, mirror_ids: &[UserId]) {
        for mirror_id in mirror_ids {
            *self.overlap_counts.entry(*mirror_id).or_default() += 1;
        }
    }

    /// Asks the mirror and returns whether it answers, or `None` while that is unknown.
    pub(crate) fn probe_reachability(
        &self,
        app: &mut App,
        mirror_id: UserId,
    ) -> Result<Option<bool>> {
        let can_replace = self.is_default || !self.administered_ids.is_empty();
        let max_age = if can_replace {
            OWN_PROBE_INTERVAL
        } else {
            OTHER_PROBE_INTERVAL
        };
        self.probed_id.map_or(Ok(None), |group_id| {
            app.probe_reachability(group_id, mirror_id, max_age)
        })
    }
}

/// A change to the mirrors of many groups. Repeating an interrupted one completes it.
#[derive(Debug, Clone, Copy)]
pub enum MirrorChange {
    /// Replaces a mirror in the default and in every group that the user administers.
    Replace {
        /// The mirror to remove.
        old_user_id: UserId,
        /// The mirror to add wherever the other was.
        new_user_id: UserId,
    },
    /// Gives the default mirrors to the groups that the user administers and that have none.
    ApplyDefault,
}

impl MirrorChange {
    /// Validates the change and applies it to the default. Returns whether that changed the default.
    pub fn apply_to_default(self, app: &mut App) -> Result<bool> {
        app.require_active_device()?;
        let default_ids = app.get_default_mirrors()?.mirror_ids;
        match self {
            Self::Replace {
                old_user_id,
                new_user_id,
            } if old_user_id == new_user_id => Err(Error::InvalidArgument(format!(
                "old_user_id and new_user_id are both {old_user_id}"
            ))),
            Self::Replace {
                old_user_id,
                new_user_id,
            } => {
                app.validate_invitee(new_user_id)?;
                let Some(mirror_ids) = substitute_id(&default_ids, old_user_id, new_user_id) else {
                    return Ok(false);
                };
                app.set_default_mirrors(&mirror_ids).map(|()| true)
            }
            Self::ApplyDefault if default_ids.is_empty() => Err(Error::Conflict(
                "the user has no default mirror to apply".into(),
            )),
            Self::ApplyDefault => Ok(false),
        }
    }

    /// Lists the groups that the change applies to.
    pub fn list_groups(self, app: &App) -> Result<Vec<GroupId>> {
        match self {
            Self::Replace { old_user_id, .. } => {
                let usage = app.list_mirror_usage()?.remove(&old_user_id);
                Ok(usage.unwrap_or_default().administered_ids)
            }
            Self::ApplyDefault => app.list_unmirrored_groups(),
        }
    }

    /// Applies the change to one group. Returns whether that changed the group.
    pub fn apply_to_group(self, app: &mut App, group_id: GroupId) -> Result<bool> {
        app.get_listed_record(group_id)?;
        let previous_ids = app.list_merged_mirror_ids(group_id)?;
        let mirror_ids = match self {
            Self::Replace {
                old_user_id,
                new_user_id,
            } => substitute_id(&previous_ids, old_user_id, new_user_id),
            Self::ApplyDefault if app.list_shown_mirror_ids(group_id)?.is_empty() => {
                Some(app.get_default_mirrors()?.mirror_ids)
            }
            Self::ApplyDefault => None,
        };
        mirror_ids.map_or(Ok(false), |mirror_ids| {
            app.set_mirrors(group_id, &mirror_ids).map(|()| true)
        })
    }
}

/// Returns `None` if `user_ids` lacks `old_id`.
fn substitute_id(user_ids: &[UserId], old_id: UserId, new_id: UserId) -> Option<Vec<UserId>> {
    let index = user_ids.iter().position(|user_id| *user_id == old_id)?;
    let mut user_ids = user_ids.to_vec();
    user_ids[index] = new_id;
    Some(user_ids)
}

impl App {
    /// Lists the mirrors of the default and of the user's chats.
    pub(crate) fn list_mirror_usage(&self) -> Result<BTreeMap<UserId, MirrorUsage>> {
        let mut mirrors = BTreeMap::<UserId, MirrorUsage>::new();
        let default_ids = self.get_default_mirrors()?.mirror_ids;
        for mirror_id in &default_ids {
            let usage = mirrors.entry(*mirror_id).or_default();
            usage.add_overlaps(&default_ids);
            (usage.is_default, usage.probed_id) = (true, self.get_own_devices_group_id());
        }
        for (group_id, role) in self.list_joined_chats()? {
            let mirror_ids = self.list_mirror_ids(group_id)?;
            for mirror_id in mirror_ids {
                let usage = mirrors.entry(*mirror_id).or_default();
                usage.group_count += 1;
                usage.probed_id = Some(group_id);
                if role == Role::Admin {
                    usage.administered_ids.push(group_id);
                    usage.add_overlaps(mirror_ids);
                }
            }
        }
        Ok(mirrors)
    }

    /// Lists the chats that the user administers and that have no mirror.
    pub(crate) fn list_unmirrored_groups(&self) -> Result<Vec<GroupId>> {
        let mut group_ids = Vec::new();
        for (group_id, role) in self.list_joined_chats()? {
            if role == Role::Admin && self.list_shown_mirror_ids(group_id)?.is_empty() {
                group_ids.push(group_id);
            }
        }
        Ok(group_ids)
    }

    /// Lists the mirrors on the roster of `group_id` whose last answer to this device was a refusal.
    fn list_refusing_mirrors(&mut self, group_id: GroupId) -> Result<BTreeSet<UserId>> {
        let mut mirror_ids = BTreeSet::from_iter(self.list_mirror_ids(group_id)?.to_vec());
        mirror_ids.retain(|mirror_id| {
            self.is_reader(group_id)
                && self.get_contact_mut(*mirror_id).get_state(group_id) == MirrorState::Refused
        });
        Ok(mirror_ids)
    }

    /// Lists the other mirrors on that roster.
    pub(in crate::app) fn list_serving_mirrors(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<UserId>> {
        let refusing_ids = self.list_refusing_mirrors(group_id)?;
        let mut mirror_ids = self.list_mirror_ids(group_id)?.to_vec();
        mirror_ids.retain(|mirror_id| !refusing_ids.contains(mirror_id));
        Ok(mirror_ids)
    }

    /// Lists the mirrors of `group_id` that declined it or stopped mirroring it by themselves. One that
    /// refuses it may still be on the roster.
    pub fn list_departed_mirrors(&mut self, group_id: GroupId) -> Result<Vec<UserId>> {
        self.get_listed_record(group_id)?;
        let history = self.load_membership_history(group_id)?;
        let mut mirror_ids = self.list_refusing_mirrors(group_id)?;
        for operation in history.roster.iter_valid_operations(&history.graph) {
            if let Change::Remove { membership, .. } = operation.change
                && operation.is_departure()
                && history.roster.get_role(&membership) == Some(Role::Mirror)
                && !self
                    .list_mirror_ids(group_id)?
                    .contains(&membership.user_id)
            {
                mirror_ids.insert(membership.user_id);
            }
        }
        Ok(Vec::from_iter(mirror_ids))
    }

    fn list_joined_chats(&self) -> Result<Vec<(GroupId, Role)>> {
        let mut chats = Vec::new();
        for (group_id, record) in self.groups.registry.iter() {
            if record.state == GroupState::Member
                && record.role != Role::Mirror
                && self.is_listed(group_id)?
            {
                chats.push((group_id, record.role));
            }
        }
        Ok(chats)
    }
}
