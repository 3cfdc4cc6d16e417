//! Publishing and deleting application entries.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::Deserialize;
use serde_json::value::RawValue;
use shardfeed_core::community::is_permanent_purpose;
use shardfeed_core::log::{EntryKind, Tombstone};
use shardfeed_core::tree::{KEYRING_PURPOSE, validate_purpose};
use shardfeed_core::{GroupId, Hash, Topic};
use shardfeed_store::{ContentEntry, EntryCursor};

use super::content::parse_content;
use super::timeline::create_missing_error;
use super::{Content, POSTS_PURPOSE, PROFILE_PURPOSE, PublishedEntry};
use crate::app::chat::NameUpdate;
use crate::{App, Error, Reason, Result};

/// The most entries in one call of [`App::publish_entries`].
pub const MAX_BATCH_ENTRY_COUNT: usize = 1_000;
/// A batch of this size is added to the timeline index at once, because its author reads it next.
const EAGER_INDEXING_ENTRY_COUNT_MIN: usize = 64;

/// Who may read an entry.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audience {
    /// Anyone. The entry goes to the public log of this purpose.
    Public(String),
    /// The members of this group.
    Group(GroupId),
}

/// An entry to publish. Exactly one of `purpose` and `group_id` must be set.
#[derive(Debug, Clone, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewEntry {
    /// The purpose of a public entry, such as `posts`.
    pub purpose: Option<String>,
    /// The group of a private entry.
    #[schema(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// A JSON object; `{"text": ...}` for a post or a message.
    #[schema(value_type = Object)]
    pub content: Box<RawValue>,
}

impl NewEntry {
    /// Describes an entry with `content` for `audience`.
    pub fn new(audience: Audience, content: &serde_json::Value) -> Self {
        let (purpose, group_id) = match audience {
            Audience::Public(purpose) => (Some(purpose), None),
            Audience::Group(group_id) => (None, Some(group_id)),
        };
        let content = serde_json::value::to_raw_value(content).expect("a JSON value serializes");
        Self {
            purpose,
            group_id,
            content,
        }
    }

    fn parse_audience(&self) -> Result<Audience> {
        match (&self.purpose, self.group_id) {
            (Some(purpose), None) => parse_purpose(purpose).map(Audience::Public),
            (None, Some(group_id)) => Ok(Audience::Group(group_id)),
            _ => Err(Error::InvalidArgument(
                "an entry needs exactly one of purpose and group_id".into(),
            )),
        }
    }
}

impl App {
    /// Publishes one entry.
    pub fn publish_entry(&mut self, entry: &NewEntry) -> Result<PublishedEntry> {
        Ok(self.publish_entries(std::slice::from_ref(entry))?[0])
    }

    /// Publishes all of `entries` or none. The results are in the same order.
    pub fn publish_entries(&mut self, entries: &[NewEntry]) -> Result<Vec<PublishedEntry>> {
        if entries.len() > MAX_BATCH_ENTRY_COUNT {
            return Err(Error::LimitExceeded(format!(
                "entries has {} elements, above the limit of {MAX_BATCH_ENTRY_COUNT}",
                entries.len()
            )));
        }
        let mut audience_indexes = BTreeMap::<_, Vec<_>>::new();
        for (index, entry) in entries.iter().enumerate() {
            parse_content(entry.content.get().as_bytes())?;
            self.require_known_files(entry.content.get().as_bytes())?;
            audience_indexes
                .entry(entry.parse_audience()?)
                .or_default()
                .push(index);
        }
        // A refusal after a write reloads the application state, which would interrupt a pending join.
        for audience in audience_indexes
            .keys()
            .filter(|_| audience_indexes.len() > 1)
        {
            if let Audience::Group(group_id) = audience {
                self.require_active_device()?;
                self.require_posting_right(*group_id)?;
            }
        }
        let mut audience_indexes = Vec::from_iter(audience_indexes);
        audience_indexes.sort_by_key(|(_, indexes)| indexes[0]);
        let mut published = BTreeMap::new();
        for (audience, indexes) in audience_indexes {
            let contents: Vec<_> = indexes
                .iter()
                .map(|&index| entries[index].content.get())
                .collect();
            published.extend(
                indexes
                    .into_iter()
                    .zip(self.publish_bytes(&audience, &contents)?),
            );
        }
        if let Some(index) = (entries.iter())
            .rposition(|entry| entry.purpose.as_deref().map(str::trim) == Some(PROFILE_PURPOSE))
        {
            self.delete_replaced_profiles(published[&index].entry_id)?;
            self.announce_name_everywhere()?;
        }
        if entries.len() >= EAGER_INDEXING_ENTRY_COUNT_MIN {
            self.store.update_timeline(entries.len())?;
        }
        Ok(published.into_values().collect())
    }

    /// Publishes one entry per element of `contents` without requiring JSON. Read them with
    /// [`App::read_plaintext`].
    pub fn publish_bytes(
        &mut self,
        audience: &Audience,
        contents: &[impl AsRef<[u8]>],
    ) -> Result<Vec<PublishedEntry>> {
        self.require_active_device()?;
        let mut bodies =
            Vec::from_iter((contents.iter()).map(|content| self.encode_content(content.as_ref())));
        let group_id = match audience {
            Audience::Public(purpose) => {
                let purpose = parse_purpose(purpose)?;
                let spec = self.get_public_spec(&purpose)?;
                let published = self.append_bodies(&spec, EntryKind::Content, &bodies)?;
                self.send_hints(&purpose, contents, &published)?;
                return Ok(published);
            }
            Audience::Group(group_id) if Some(*group_id) == self.get_own_devices_group_id() => {
                return Err(Error::Forbidden(format!(
                    "group {group_id} carries only device settings"
                )));
            }
            Audience::Group(group_id) => *group_id,
        };
        self.require_posting_right(group_id)?;
        self.extend_direct_group(group_id)?;
        self.announce_name(group_id, NameUpdate::IfChanged)?;
        self.announce_photo(group_id, false)?;
        let mut last_spec = None;
        for body in &mut bodies {
            let (spec, sealed) = self.seal_group_content(group_id, &body.bytes)?;
            (last_spec, body.bytes) = (Some(spec), sealed.into());
        }
        let Some(spec) = last_spec else {
            return Ok(Vec::new());
        };
        let published = self.append_bodies(&spec, EntryKind::Content, &bodies)?;
        // The logs of a device that is not linked are withheld, so no head change reports them.
        if !self.is_device_linked() {
            self.update_group_visibility(group_id)?;
        }
        Ok(published)
    }

    /// Deletes one of this user's entries. It appends a signed tombstone, on which every honest
    /// peer erases the payload and keeps its hash.
    pub fn delete_entry(&mut self, entry_id: Hash) -> Result<()> {
        match self.find_entry(entry_id) {
            Err(Error::NotFound(_)) => self.delete_hidden_entry(entry_id),
            result => self.delete_shown_entry(&result?),
        }
    }

    pub(crate) fn delete_shown_entry(&mut self, item: &ContentEntry) -> Result<()> {
        self.append_tombstone(item)?;
        self.withdraw_equal_likes(item)?;
        if let Some(group_id) = item.log.get_group_id() {
            self.erase_edits(group_id, item.entry.hash)?;
        }
        if item.log.scope.as_purpose() == Some(PROFILE_PURPOSE) {
            self.announce_name_everywhere()?;
        }
        Ok(())
    }

    /// Deletes an entry of this user that is not shown: it is on a branch, or an admin hid the user.
    pub(crate) fn delete_hidden_entry(&mut self, entry_id: Hash) -> Result<()> {
        let mut group_ids = self.list_known_group_ids();
        group_ids.retain(|group_id| self.count_readable_epochs(*group_id) > 0);
        let topics = group_ids.iter().copied().map(Topic::Group);
        for topic in topics.chain([Topic::User(self.get_user_id())]) {
            if let Some(item) = self.find_own_branch_entry(topic, entry_id)? {
                return self.append_tombstone(&item);
            }
        }
        for group_id in group_ids {
            for log in self
                .store
                .list_author_logs(&Topic::Group(group_id), &self.get_user_id())?
            {
                let (sequences, mut found) =
                    (log.get_visible_length() + 1..=log.head.sequence, None);
                self.store.visit_entries(log.key, sequences, |entry| {
                    if entry.hash != entry_id || entry.is_erased {
                        return ControlFlow::Continue(());
                    }
                    found = Some(entry);
                    ControlFlow::Break(())
                })?;
                if let Some(entry) = found {
                    let cursor = EntryCursor::default();
                    return self.append_tombstone(&ContentEntry { log, entry, cursor });
                }
            }
        }
        Err(create_missing_error(entry_id))
    }

    pub(in crate::app) fn append_tombstone(&mut self, item: &ContentEntry) -> Result<()> {
        let entry_id = item.entry.hash;
        if item.log.author != self.get_user_id() {
            return Err(Error::Forbidden(format!(
                "entry {entry_id} was written by another user"
            )));
        }
        if item
            .log
            .scope
            .as_purpose()
            .is_some_and(is_permanent_purpose)
        {
            return Err(Error::Forbidden(format!(
                "entry {entry_id} is an official post, a notice or a record of a community, and cannot be deleted; post a correction, or end a warning with an all-clear"
            )));
        }
        self.require_active_device()?;
        // Peers accept an erased entry only with a tombstone that they can verify.
        if !self.is_device_linked()
            && self.store.describe_leaf(&item.log)?.shard.device_id != self.get_device_id()
        {
            return Err(Reason::NotSynced.to_error(format!(
                "entry {entry_id} was written by another device, and this device is not linked yet"
            )));
        }
        self.store.prepare_deletion();
        let spec = match item.log.get_group_id() {
            Some(group_id) => self.prepare_group_deletion(group_id)?,
            None => self.get_public_spec(item.log.scope.as_purpose().unwrap_or_default())?,
        };
        // An author who no longer subscribes to this user would keep showing the reply or like.
        if let Some((purpose, plaintext)) =
            item.log.scope.as_purpose().zip(self.read_plaintext(item)?)
        {
            // Only the payload connects the answers to a reply with their thread.
            if let Some(parent_id) = Content::parse(&plaintext.content).get_parent_id()
                && purpose == POSTS_PURPOSE
            {
                self.append_entries(
                    &spec,
                    EntryKind::Annotation,
                    &[[parent_id.0, entry_id.0].concat()],
                )?;
            }
            self.send_hints(purpose, &[plaintext.content], &[])?;
        }
        let tombstone = Tombstone {
            log_id: item.log.head.log_id,
            sequence: item.entry.sequence,
            entry_hash: Some(entry_id),
        };
        self.append_deletion(&spec, item.log.get_group_id(), &tombstone)
    }
}

/// Removes surrounding white space and checks the result. Letter case is significant.
pub(super) fn parse_purpose(purpose: &str) -> Result<String> {
    let purpose = purpose.trim();
    if purpose == KEYRING_PURPOSE {
        return Err(Error::InvalidArgument(format!(
            "purpose {purpose:?} is reserved"
        )));
    }
    validate_purpose(purpose).map_err(|error| Error::InvalidArgument(error.to_string()))?;
    Ok(purpose.to_owned())
}
