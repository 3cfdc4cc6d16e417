//! Replacing this device's user by another.

use std::collections::BTreeSet;

use shardfeed_core::Topic;
use shardfeed_store::{LogFilter, LogKind, UserList};

use super::state::Credential;
use super::{DeviceState, IdentityRecord, IdentitySource};
use crate::app::feed::{PROFILE_PURPOSE, PageRequest};
use crate::tables::iter_node_tables;
use crate::{App, Error, Reason, Result};

/// An unused user has a root, a profile, a keyring and their shards, and fewer logs than this.
const MAX_UNUSED_LOG_COUNT: usize = 16;

impl App {
    /// Lets a device that is not linked yet, or is suspended, go on with another link code or the phrase
    /// of its user. Returns `false` for any other device or `source`. The caller must then reload all
    /// state in memory.
    pub(crate) fn replace_credential(&mut self, source: &IdentitySource) -> Result<bool> {
        let state = self.get_local_device_state();
        if source.get_user_id() != Some(self.get_user_id())
            || !matches!(state, None | Some(DeviceState::Suspended))
        {
            return Ok(false);
        }
        match source {
            IdentitySource::Recover(phrase)
                if self.is_device_certified()? && self.identity.record.get_account().is_some() =>
            {
                self.claim_primary(phrase)?
            }
            IdentitySource::Recover(phrase) => self.start_recovery(phrase)?,
            IdentitySource::Link(code) if state.is_none() => {
                let record = &mut self.identity.record;
                (record.credential, record.takeover_phrase) =
                    (Credential::LinkCode(code.clone()), None);
                self.erase_keyring_access()?;
                self.save_identity()?;
            }
            // This fails, because no link code ends a suspension.
            IdentitySource::Link(_) => self.require_active_device()?,
            _ => return Ok(false),
        }
        self.config.identity = IdentitySource::default();
        Ok(true)
    }

    /// Erases the current user's data and stores the identity from `source`. Unless `discard` is
    /// set, the user must be unused. The caller must then reload all state in memory.
    pub(crate) fn replace_identity(
        &mut self,
        source: &IdentitySource,
        discard: bool,
    ) -> Result<()> {
        if self.config.is_relay {
            return Err(Error::Conflict(
                "a relay cannot become a device of another user; use an empty data directory"
                    .into(),
            ));
        }
        // A primary that erased itself could not even answer its own link code.
        if source.get_user_id() == Some(self.get_user_id()) && self.is_device_linked() {
            return Err(Reason::AlreadyLinked.to_error(format!(
                "this device is already linked to user {}; enter the code or phrase on the new device",
                self.get_user_id()
            )));
        }
        if !discard && !self.is_user_unused()? {
            return Err(Reason::DeviceInUse.to_error(format!(
                "this device holds data of user {}; set discard to erase it, or use an empty data directory",
                self.get_user_id()
            )));
        }
        // The logs of a device that is not linked are withheld, and do not change their topics.
        let user_id = self.get_user_id();
        let mut topics = BTreeSet::from([Topic::User(user_id), Topic::PrivateShards(user_id)]);
        topics.extend(
            self.store
                .list_stored_groups()?
                .into_iter()
                .map(Topic::Group),
        );
        topics.extend(
            self.store
                .read_changed_topics(0)?
                .into_iter()
                .map(|(topic, _)| topic),
        );
        for topic in topics {
            self.purge_topic(topic)?;
        }
        for blocked_id in self.store.list_users(UserList::Blocked)? {
            self.store
                .set_listed(UserList::Blocked, &blocked_id, false)?;
        }
        self.store.delete_user_rows(iter_node_tables())?;
        let mut record =
            IdentityRecord::create(source, self.store.read_cursor().incarnation, &mut self.rng);
        // Peers may have pinned the key.
        record.transport_secret = self.identity.get_transport_secret();
        self.config.identity = IdentitySource::default();
        record.save(&mut self.store)?;
        if discard {
            self.release_all_files(record.user_id != user_id)?;
        }
        Ok(())
    }

    /// Whether the user has no follow, block, group, invitation or other device, and wrote at most a profile.
    fn is_user_unused(&self) -> Result<bool> {
        let filter = LogFilter {
            excluded_group_id: self.get_own_devices_group_id(),
            ..LogFilter::default()
        };
        let page = self.store.list_logs(&filter, None, MAX_UNUSED_LOG_COUNT)?;
        let has_content = page.items.iter().any(|log| {
            log.author != self.get_user_id()
                || log.kind == LogKind::Group
                || log
                    .scope
                    .as_purpose()
                    .is_some_and(|purpose| purpose != PROFILE_PURPOSE)
        });
        Ok(page.next.is_none()
            && !has_content
            && self
                .list_follows(&PageRequest::default())?
                .follows
                .is_empty()
            && self.store.list_users(UserList::Blocked)?.is_empty()
            && self.list_groups()?.is_empty()
            && self.list_devices()?.len() <= 1)
    }
}
