//! Choosing the mirrors of a group, and the user's default.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{OperationBody, Role};
use shardfeed_core::{GroupId, Hash, UserId};

use crate::{App, Error, Result};

/// The most mirrors that this device adds to one group.
pub const MAX_MIRRORS: usize = 8;

/// The mirrors of the chats that the user creates, and of the group of the user's own devices.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DefaultMirrors {
    /// The user ids of relays.
    #[schema(value_type = Vec<String>)]
    pub mirror_ids: Vec<UserId>,
    /// Whether the user has chosen on any device, also if the choice was no mirror.
    pub is_chosen: bool,
}

impl App {
    /// Returns the user's default mirrors.
    pub fn get_default_mirrors(&self) -> Result<DefaultMirrors> {
        let mirror_ids = self.read_default_mirror_ids()?;
        Ok(DefaultMirrors {
            is_chosen: mirror_ids.is_some(),
            mirror_ids: mirror_ids.unwrap_or_default(),
        })
    }

    /// Sets the default mirrors on all of the user's devices. Existing chats keep theirs.
    pub fn set_default_mirrors(&mut self, mirror_ids: &[UserId]) -> Result<()> {
        let group_id = self
            .get_own_devices_group_id()
            .filter(|_| self.is_device_linked());
        let group_id = group_id.ok_or_else(|| {
            Error::Conflict("only a linked, live device sets the default mirrors".into())
        })?;
        let mirror_ids = self.validate_mirror_ids(mirror_ids)?;
        if let Some(initial_key) = self
            .get_stored_group(group_id)?
            .descriptor
            .derive_initial_key()
            && let epoch_id = initial_key.compute_epoch_id()
            && !mirror_ids.is_empty()
            && !self
                .load_membership_history(group_id)?
                .roster
                .is_known_epoch(&epoch_id)
        {
            // A mirror takes only the keys that an operation commits to.
            let removal_digest = Hash::default();
            self.append_operation(
                group_id,
                OperationBody::StartEpoch {
                    epoch_id,
                    removal_digest,
                },
            )?;
        }
        self.replace_mirrors(group_id, &mirror_ids)?;
        self.share_default_mirror_ids(mirror_ids.into_iter().collect())
    }

    /// Makes `mirror_ids` the group's only mirrors. Removing one starts an epoch.
    pub fn set_mirrors(&mut self, group_id: GroupId, mirror_ids: &[UserId]) -> Result<()> {
        self.get_listed_record(group_id)?
            .require_role(Role::Admin)?;
        self.require_active_device()?;
        let mirror_ids = self.validate_mirror_ids(mirror_ids)?;
        for duplicate_chat_id in self.list_active_duplicate_chats(group_id) {
            let permission = self
                .get_stored_group(duplicate_chat_id)?
                .require_role(Role::Admin);
            let has_other_mirror = (self.list_mirror_ids(duplicate_chat_id)?.iter())
                .any(|id| !mirror_ids.contains(id));
            if permission.is_ok() || has_other_mirror {
                permission.and_then(|()| self.replace_mirrors(duplicate_chat_id, &mirror_ids))?;
            }
        }
        self.replace_mirrors(group_id, &mirror_ids)
    }

    /// Adds the always-on node of `user_id` as a mirror and returns an invite code for it. A relay
    /// accepts by its policy. The operator of any other node accepts by joining.
    pub fn add_mirror(&mut self, group_id: GroupId, user_id: UserId) -> Result<String> {
        self.get_listed_record(group_id)?;
        self.validate_mirror_ids(
            &[self.list_merged_mirror_ids(group_id)?, vec![user_id]].concat(),
        )?;
        for duplicate_chat_id in self.list_active_duplicate_chats(group_id) {
            if self
                .get_stored_group(duplicate_chat_id)?
                .require_role(Role::Admin)
                .is_ok()
            {
                self.invite_mirror(duplicate_chat_id, user_id)?;
            }
        }
        self.invite_mirror(group_id, user_id)
    }

    fn invite_mirror(&mut self, group_id: GroupId, user_id: UserId) -> Result<String> {
        self.add_mirrors(group_id, &[user_id].into())?;
        self.invite_in_role(group_id, user_id, Role::Mirror)
    }

    /// Lists the mirrors on the group's roster.
    pub(crate) fn list_mirror_ids(&self, group_id: GroupId) -> Result<&[UserId]> {
        Ok(&self.get_details(group_id)?.mirror_ids)
    }

    /// Returns the mirrors of a new chat: `mirror_ids`, or else the default.
    pub(in crate::app) fn resolve_mirror_ids(
        &self,
        mirror_ids: Option<&[UserId]>,
    ) -> Result<BTreeSet<UserId>> {
        match mirror_ids {
            Some(mirror_ids) => self.validate_mirror_ids(mirror_ids),
            None => Ok(self.get_default_mirrors()?.mirror_ids.into_iter().collect()),
        }
    }

    /// Puts `mirror_ids` on the roster and asks them to mirror the group.
    pub(in crate::app) fn add_mirrors(
        &mut self,
        group_id: GroupId,
        mirror_ids: &BTreeSet<UserId>,
    ) -> Result<()> {
        mirror_ids.iter().try_for_each(|&mirror_id| {
            self.add_to_roster(group_id, mirror_id, Role::Mirror)?;
            self.queue_mirror_request(group_id, mirror_id)
        })
    }

    fn replace_mirrors(&mut self, group_id: GroupId, mirror_ids: &BTreeSet<UserId>) -> Result<()> {
        let previous_ids = BTreeSet::from_iter(self.list_mirror_ids(group_id)?.to_vec());
        for &mirror_id in previous_ids.difference(mirror_ids) {
            self.remove_from_roster(group_id, mirror_id)?;
        }
        self.add_mirrors(group_id, mirror_ids)
    }

    fn validate_mirror_ids(&self, mirror_ids: &[UserId]) -> Result<BTreeSet<UserId>> {
        let mirror_ids = BTreeSet::from_iter(mirror_ids.iter().copied());
        if mirror_ids.len() > MAX_MIRRORS {
            return Err(Error::LimitExceeded(format!(
                "mirror_ids has {} elements, above the limit of {MAX_MIRRORS}",
                mirror_ids.len()
            )));
        }
        for mirror_id in &mirror_ids {
            self.validate_invitee(*mirror_id)?;
        }
        Ok(mirror_ids)
    }
}
