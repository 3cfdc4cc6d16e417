//! Profiles and the names of users.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::replica::HeadChange;
use shardfeed_core::{Hash, Topic, UserId};
use shardfeed_store::{
    ContentEntry, EntryFilter, EntryPage, EntryRange, LogKind, Order, Store, StoreError,
};

use super::content::parse_content;
use super::profile_fields::ProfileFields;
use super::{Audience, Content, NewEntry, PROFILE_PURPOSE, Plaintext, ProfileUpdate};
use crate::app::messages::{MAX_PHOTO_BYTES, Photo};
use crate::{App, Error, Result};

shardfeed_store::define_tables! {
    /// Maps a user whose public profile is not stored to the last name that they signed.
    const KNOWN_NAMES: Table<UserId, String> = ("known names/v1", Copied, User);
    /// The users whose stored public profile is older than their known name, or than its withdrawal.
    const OUTDATED_PROFILES: Table<UserId, ()> = ("outdated profiles/v1", Copied, User);
    /// Holds the id of the last profile that this device published.
    const LAST_OWN_PROFILE: Table<(), Hash> = ("last own profile/v1", Copied, User);
    /// Maps each field that this device removed, by publishing a profile without it, to that profile's timestamp.
    const REMOVED_FIELDS: Table<String, u64> = ("removed profile fields/v1", Copied, User);
}

/// A longer profile name is cut, because a timeline repeats it for every entry.
const NAME_CHARACTERS_MAX: usize = 100;
/// The most earlier profiles that one change deletes.
const REPLACED_PROFILE_COUNT_MAX: usize = 100;

/// A user's newest entry of the purpose `profile`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Profile {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The name that the user chose. It is not unique.
    pub name: Option<String>,
    /// The user's description.
    pub about: Option<String>,
}

impl Profile {
    /// Creates a profile from text that its user wrote.
    pub(crate) fn new(user_id: UserId, name: Option<&str>, about: Option<&str>) -> Self {
        Self {
            user_id,
            name: name.map(clean_name).filter(|name| !name.is_empty()),
            about: about
                .map(str::trim)
                .filter(|text| !text.is_empty())
                .map(str::to_owned),
        }
    }
}

/// Removes the line breaks, padding and direction controls with which a name could hide or reorder
/// the id that is shown beside it.
fn clean_name(name: &str) -> String {
    let is_hidden = |character: char| {
        character.is_control()
            || matches!(character, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{2800}' | '\u{3164}' | '\u{feff}')
    };
    let words = name
        .split_whitespace()
        .map(|word| word.replace(is_hidden, ""));
    let words = Vec::from_iter(
        words
            .filter(|word| !word.is_empty())
            .take(NAME_CHARACTERS_MAX),
    );
    words.join(" ").chars().take(NAME_CHARACTERS_MAX).collect()
}

/// Lists at most `limit` profile entries of `user_id`, the newest first.
fn list_profile_entries(
    store: &mut Store,
    user_id: UserId,
    limit: usize,
) -> Result<Vec<ContentEntry>, StoreError> {
    // Most fellow members are not followed.
    if !store.has_topic(&Topic::User(user_id))? {
        return Ok(Vec::new());
    }
    let filter = EntryFilter {
        author: Some(user_id),
        purpose: Some(PROFILE_PURPOSE.into()),
        ..EntryFilter::default()
    };
    Ok(store
        .list_entries(&filter, EntryRange::new(Order::NewestFirst, limit))?
        .items)
}

fn read_timestamp(item: &ContentEntry) -> u64 {
    PayloadHeader::split_payload(&item.entry.payload).map_or(0, |(header, _)| header.timestamp_ms)
}

fn read_fields(item: &ContentEntry) -> ProfileFields {
    Plaintext::parse_public(&item.entry.payload)
        .map(|plaintext| ProfileFields::parse(&plaintext.content, plaintext.timestamp_ms))
        .unwrap_or_default()
}

/// Selects the last entry of each log from `items`, which are ordered newest first.
fn select_log_heads(items: &[ContentEntry]) -> Vec<&ContentEntry> {
    let mut log_keys = BTreeSet::new();
    Vec::from_iter(items.iter().filter(|item| log_keys.insert(item.log.key)))
}

fn merge_fields(heads: &[&ContentEntry]) -> ProfileFields {
    (heads.iter().copied().map(read_fields)).fold(ProfileFields::default(), ProfileFields::merge)
}

fn parse_profile(user_id: UserId, item: Option<&ContentEntry>) -> Profile {
    let content = item
        .and_then(|item| Plaintext::parse_public(&item.entry.payload))
        .map(|plaintext| Content::parse(&plaintext.content))
        .unwrap_or_default();
    Profile::new(
        user_id,
        content.get_profile_name(),
        content.get_profile_about(),
    )
}

/// Reads the newest stored public profile of `user_id`. Its fields are empty if there is none.
pub(crate) fn read_public_profile(store: &mut Store, user_id: UserId) -> Result<Profile> {
    Ok(parse_profile(
        user_id,
        list_profile_entries(store, user_id, 1)?.first(),
    ))
}

/// Removes the profiles that a newer one replaced. Their author deletes them, but not those that
/// release 0.2.0 replaced, nor those of a device that was out of contact.
pub(super) fn omit_replaced_profiles(
    store: &mut Store,
    mut page: EntryPage,
) -> Result<EntryPage, StoreError> {
    for item in std::mem::take(&mut page.items) {
        if item.log.scope.as_purpose() != Some(PROFILE_PURPOSE)
            || (list_profile_entries(store, item.log.author, 1)?.first())
                .is_none_or(|newest| newest.entry.hash == item.entry.hash)
        {
            page.items.push(item);
        }
    }
    Ok(page)
}

impl App {
    /// Returns the profile of `user_id`. Without a current public one, the name of another user is the
    /// last that they signed elsewhere, if any.
    pub fn get_profile(&mut self, user_id: UserId) -> Result<Profile> {
        let mut profile = read_public_profile(&mut self.store, user_id)?;
        if user_id != self.get_user_id()
            && (profile.name.is_none() || self.is_profile_outdated(user_id)?)
        {
            let name: Option<String> = self.store.get_row(KNOWN_NAMES, &user_id)?;
            profile.name = Profile::new(user_id, name.as_deref(), None).name;
        }
        Ok(profile)
    }

    /// Changes the fields of this user's profile that `update` sets. The others keep their values, also
    /// if those have not reached this device yet.
    pub fn update_profile(&mut self, update: &ProfileUpdate) -> Result<Profile> {
        let changes = [("name", &update.name), ("about", &update.about)].into_iter();
        let changes =
            Vec::from_iter(changes.filter_map(|(key, text)| Some((key, text.as_deref()?))));
        if !changes.is_empty() {
            self.publish_profile_fields(&changes)?;
        }
        self.get_profile(self.get_user_id())
    }

    /// Sets this user's photo to `bytes` as they are, or removes it with `None`.
    /// [`Node::set_profile_photo`](crate::Node::set_profile_photo) removes the metadata first.
    pub fn set_profile_photo(&mut self, bytes: Option<Vec<u8>>) -> Result<()> {
        let photo = bytes.map(|bytes| {
            Photo::from_bytes(bytes).ok_or_else(|| {
                Error::InvalidArgument(format!(
                    "photo must be a JPEG, PNG or WebP file of at most {MAX_PHOTO_BYTES} bytes"
                ))
            })
        });
        let url = photo.transpose()?.map(|photo| photo.to_url());
        self.publish_profile_fields(&[("photo", &url.unwrap_or_default())])
    }

    fn publish_profile_fields(&mut self, changes: &[(&str, &str)]) -> Result<()> {
        let mut fields = merge_fields(&select_log_heads(&self.list_own_profiles()?));
        for (key, text) in changes {
            fields.set_field(key, text, self.wall_clock_ms);
        }
        let audience = Audience::Public(PROFILE_PURPOSE.into());
        (self.publish_entry(&NewEntry::new(audience, &fields.to_content()))).map(drop)
    }

    /// Returns the photo in the newest stored profile of `user_id` and the timestamp of that profile, or 0
    /// without one.
    pub(in crate::app) fn read_profile_photo(
        &mut self,
        user_id: UserId,
    ) -> Result<(Option<Photo>, u64)> {
        let item = list_profile_entries(&mut self.store, user_id, 1)?.pop();
        let plaintext = item.and_then(|item| Plaintext::parse_public(&item.entry.payload));
        Ok(plaintext.map_or((None, 0), |plaintext| {
            let photo = Content::parse(&plaintext.content).get_profile_photo();
            (photo, plaintext.timestamp_ms)
        }))
    }

    /// Lists the names of this user and of the followed ones.
    pub(in crate::app) fn list_followed_names(&mut self) -> Result<Vec<(UserId, String)>> {
        let (followed_ids, mut names) = (self.feed.follows.iter().map(|(id, _)| *id), Vec::new());
        for user_id in Vec::from_iter(followed_ids.chain([self.get_user_id()])) {
            names.extend(self.get_profile(user_id)?.name.map(|name| (user_id, name)));
        }
        Ok(names)
    }

    fn list_own_profiles(&mut self) -> Result<Vec<ContentEntry>> {
        let (user_id, limit) = (self.get_user_id(), REPLACED_PROFILE_COUNT_MAX + 1);
        Ok(list_profile_entries(&mut self.store, user_id, limit)?)
    }

    /// Returns the name in this user's newest profile and the timestamp of that profile, or 0 without one.
    pub(crate) fn read_own_name(&mut self) -> Result<(Option<String>, u64)> {
        let user_id = self.get_user_id();
        let item = list_profile_entries(&mut self.store, user_id, 1)?.pop();
        let timestamp_ms = item.as_ref().map_or(0, read_timestamp);
        Ok((parse_profile(user_id, item.as_ref()).name, timestamp_ms))
    }

    fn is_profile_outdated(&self, user_id: UserId) -> Result<bool> {
        Ok(self.store.has_row(OUTDATED_PROFILES, &user_id)?)
    }

    /// Remembers the `name` that `user_id` wrote to a group, or its withdrawal. It is from a profile with
    /// the timestamp `changed_ms`, and replaces an older stored one, which may no longer be replicated.
    pub(crate) fn save_announced_name(
        &mut self,
        user_id: UserId,
        name: Option<String>,
        changed_ms: u64,
    ) -> Result<()> {
        self.listed_names.mark_outdated(user_id);
        let item = list_profile_entries(&mut self.store, user_id, 1)?.pop();
        let is_newer = (item.as_ref()).is_some_and(|item| read_timestamp(item) < changed_ms)
            && !self.follows_all_purposes(&user_id)
            && !matches!(self.social.get_contact_selection(&user_id), Some((_, true)));
        if is_newer {
            self.store.put_row(OUTDATED_PROFILES, &user_id, &())?;
        } else if item.is_none() {
            self.store.delete_row(OUTDATED_PROFILES, &user_id)?;
        } else if self.is_profile_outdated(user_id)? {
            return Ok(());
        }
        match name {
            None => self.delete_known_name(user_id),
            Some(name) if is_newer => Ok(self.store.put_row(KNOWN_NAMES, &user_id, &name)?),
            name => self.save_known_name(user_id, name),
        }
    }

    /// Forgets the name that `user_id` has withdrawn.
    fn delete_known_name(&mut self, user_id: UserId) -> Result<()> {
        self.store.delete_row(KNOWN_NAMES, &user_id)?;
        Ok(())
    }

    /// Deletes this user's profiles other than `current_id`, which the user has just published, so that
    /// peers erase their text.
    pub(super) fn delete_replaced_profiles(&mut self, current_id: Hash) -> Result<()> {
        self.store.put_row(LAST_OWN_PROFILE, &(), &current_id)?;
        let (current, replaced): (Vec<_>, Vec<_>) =
            (self.list_own_profiles()?.into_iter()).partition(|item| item.entry.hash == current_id);
        if let Some(current) = current.first() {
            let previous = merge_fields(&select_log_heads(&replaced));
            for key in previous.list_keys_missing_from(&read_fields(current)) {
                (self.store).put_row(REMOVED_FIELDS, &key, &read_timestamp(current))?;
            }
        }
        if !self.is_device_linked() {
            return Ok(());
        }
        (replaced.iter()).try_for_each(|item| self.append_tombstone(item))
    }

    /// Merges this device's last profile with those that it did not hold or could not delete at that
    /// time, and deletes the replaced ones. Order times differ between devices, so each could take its
    /// own for the newest; the signed timestamps decide.
    ///
    /// Only the primary deletes another log's profile from which a current value comes. Any other device
    /// may have been revoked, which would hide its merge and leave no profile.
    pub(crate) fn merge_replaced_profiles(&mut self) -> Result<()> {
        let Some(entry_id) = self.store.get_row(LAST_OWN_PROFILE, &())? else {
            return Ok(());
        };
        let items = self.list_own_profiles()?;
        let heads = select_log_heads(&items);
        let newest = (heads.iter()).max_by_key(|item| (read_timestamp(item), item.entry.hash));
        let Some(newest) = newest.filter(|_| self.is_device_linked()) else {
            return Ok(());
        };
        let own = heads.iter().find(|item| item.entry.hash == entry_id);
        let (mut fields, mut is_writer) = (merge_fields(&heads), own.is_some());
        for (key, removed_ms) in self.store.list_rows(REMOVED_FIELDS)? {
            is_writer |= fields.apply_removal(&key, removed_ms);
        }
        let (mut current_id, is_primary) = (newest.entry.hash, self.is_primary());
        if !fields.has_same_values(&read_fields(newest)) {
            let content = fields.to_content().to_string();
            // Profiles that are too large to merge stay until the user publishes another.
            if !is_writer || parse_content(content.as_bytes()).is_err() {
                return Ok(());
            }
            let audience = Audience::Public(PROFILE_PURPOSE.into());
            current_id = self.publish_bytes(&audience, &[content])?[0].entry_id;
            self.store.put_row(LAST_OWN_PROFILE, &(), &current_id)?;
            self.announce_name_everywhere()?;
        } else if current_id != entry_id && !is_primary {
            return Ok(());
        }
        for item in items.iter().filter(|item| item.entry.hash != current_id) {
            let is_own = own.is_some_and(|own| own.log.key == item.log.key);
            if is_primary || is_own || !read_fields(item).contributes_to(&fields) {
                self.append_tombstone(item)?;
            }
        }
        Ok(())
    }

    /// Replaces or deletes the known name of `user_id` if one of `heads` is that of a profile log.
    pub(crate) fn refresh_known_name(
        &mut self,
        user_id: UserId,
        heads: &[HeadChange],
    ) -> Result<()> {
        if !self.store.has_row(KNOWN_NAMES, &user_id)? && !self.is_profile_outdated(user_id)? {
            return Ok(());
        }
        for change in heads.iter().filter(|change| change.head.sequence > 0) {
            let log = self
                .store
                .get_log(&Topic::User(user_id), &change.head.log_id)?;
            if log.is_some_and(|log| log.scope.as_purpose() == Some(PROFILE_PURPOSE)) {
                self.delete_known_name(user_id)?;
                self.store.delete_row(OUTDATED_PROFILES, &user_id)?;
                return self.save_known_name(user_id, None);
            }
        }
        Ok(())
    }

    /// Remembers a `name` that may be outdated, unless a profile log tells more, be it only a deletion.
    pub(crate) fn save_fallback_name(
        &mut self,
        user_id: UserId,
        name: Option<String>,
    ) -> Result<()> {
        let logs = (self.store).list_logs_of_kind(&Topic::User(user_id), LogKind::Public)?;
        let has_profile_log = (logs.iter())
            .any(|log| log.head.sequence > 0 && log.scope.as_purpose() == Some(PROFILE_PURPOSE));
        self.save_known_name(user_id, name.filter(|_| !has_profile_log))
    }

    /// Remembers the name in the public profile of `user_id`, or else a `name` that they signed, for when
    /// that profile is not stored.
    pub(crate) fn save_known_name(&mut self, user_id: UserId, name: Option<String>) -> Result<()> {
        self.listed_names.mark_outdated(user_id);
        if self.is_profile_outdated(user_id)? {
            return Ok(());
        }
        let name = read_public_profile(&mut self.store, user_id)?.name.or(name);
        if let Some(name) = Profile::new(user_id, name.as_deref(), None).name {
            self.store.put_row(KNOWN_NAMES, &user_id, &name)?;
        }
        Ok(())
    }
}
