//! How a user is shown: by remark, nickname or name, and with a photo.

use std::time::Duration;

use serde::Serialize;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::Store;

use super::name_index::NameIndex;
use super::photo::Photo;
use super::record::{MAX_NICKNAME_BYTES, Record, RecordKind, RecordValue};
use super::record_index::StoredRecord;
use crate::app::chat::names::list_member_names;
use crate::app::feed::{MAX_PAGE_LIMIT, Profile};
use crate::app::settings::Remarks;
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// Has the groups with a photo of this user that was not yet compared with the profile.
    const UNCHECKED_PHOTOS: Table<GroupId, ()> = ("volatile/records/unchecked photos", Derived, User);
}

/// The index of the names in all groups and follows is built at most this often.
const CONTACT_INDEX_LIFETIME: Duration = Duration::from_secs(60);

/// What an application shows for a user. Show the first of `remark`, `nickname` and `name` that is set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct UserLabel {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The name that this user has given them. It is private, so do not copy it into a message.
    pub remark: Option<String>,
    /// The name that they chose for the group.
    pub nickname: Option<String>,
    /// The name in their profile.
    pub name: Option<String>,
    /// Their photo as a `data:` URL of a JPEG, PNG or WebP file.
    pub photo: Option<String>,
    /// Whether they have no name, or another user has one that looks like it. Show their id then.
    pub is_ambiguous: bool,
}

impl UserLabel {
    fn get_shown_name(&self) -> Option<&String> {
        (self.remark.as_ref().or(self.nickname.as_ref())).or(self.name.as_ref())
    }
}

/// Cleans a nickname or remark. An empty one is `None`.
pub(in crate::app) fn parse_alias(user_id: UserId, text: Option<&str>) -> Result<Option<String>> {
    match text.map_or(0, str::len) {
        ..=MAX_NICKNAME_BYTES => Ok(Profile::new(user_id, text, None).name),
        byte_count => Err(Reason::ContentTooLarge.to_error(format!(
            "the name has {byte_count} bytes, above the limit of {MAX_NICKNAME_BYTES}"
        ))),
    }
}

/// Called for each photo of this user that is indexed.
pub(super) fn mark_photo_unchecked(store: &mut Store, group_id: GroupId) -> Result<()> {
    Ok(store.put_row(UNCHECKED_PHOTOS, &group_id, &())?)
}

impl App {
    /// Sets this user's name in one group, or returns to that of the profile with `None`.
    pub fn set_nickname(&mut self, group_id: GroupId, nickname: Option<&str>) -> Result<()> {
        if self.get_group(group_id)?.direct_user_id.is_some() {
            return Err(Error::InvalidArgument(format!(
                "group {group_id} is a direct conversation and has no nicknames"
            )));
        }
        let user_id = self.get_user_id();
        let value = RecordValue::Nickname(parse_alias(user_id, nickname)?);
        self.set_register(group_id, Hash(user_id.0), value)
    }

    fn find_nickname(&self, group_id: Option<GroupId>, user_id: UserId) -> Result<Option<String>> {
        let Some(records) = group_id.map(|group_id| self.get_chat_records(group_id)) else {
            return Ok(None);
        };
        Ok((records.load_nicknames(&self.store, Some(user_id))?).remove(&user_id))
    }

    /// Returns the nickname of `user_id` in the group, or else the name in its profile.
    pub(in crate::app) fn get_member_name(
        &mut self,
        group_id: Option<GroupId>,
        user_id: UserId,
    ) -> Result<Option<String>> {
        match self.find_nickname(group_id, user_id)? {
            None => Ok(self.get_profile(user_id)?.name),
            nickname => Ok(nickname),
        }
    }

    /// Describes each of `user_ids`. Names are compared within `group_id`, or without one and in a direct
    /// conversation with those of the followed users and of the members of all groups.
    pub fn list_user_labels(
        &mut self,
        user_ids: &[UserId],
        group_id: Option<GroupId>,
    ) -> Result<Vec<UserLabel>> {
        if user_ids.len() > MAX_PAGE_LIMIT {
            return Err(Error::LimitExceeded(format!(
                "user_ids has {} elements, above the limit of {MAX_PAGE_LIMIT}",
                user_ids.len()
            )));
        }
        let group_id = group_id.filter(|group_id| !self.is_direct_chat(*group_id));
        let (remarks, mut labels) = (Remarks::load_all(&self.store)?, Vec::new());
        for &user_id in user_ids {
            labels.push(UserLabel {
                user_id,
                remark: remarks.get(&user_id).cloned(),
                nickname: self.find_nickname(group_id, user_id)?,
                name: self.get_profile(user_id)?.name,
                photo: (self.find_photo(group_id, user_id)?).map(|photo| photo.to_url()),
                is_ambiguous: true,
            });
        }
        let mut names = Vec::from_iter(remarks);
        let listed = (labels.iter())
            .filter_map(|label| Some((label.user_id, label.get_shown_name()?.clone())));
        names.extend(listed);
        match group_id {
            Some(group_id) => {
                names.extend(list_member_names(&self.store, group_id)?);
                names.extend(
                    self.get_chat_records(group_id)
                        .load_nicknames(&self.store, None)?,
                );
            }
            None => self.update_contact_index()?,
        }
        let index = NameIndex::from_iter(names);
        let contacts = self
            .groups
            .contact_index
            .iter()
            .filter(|_| group_id.is_none());
        let indexes = Vec::from_iter(contacts.map(|(_, index)| index).chain([&index]));
        for label in &mut labels {
            label.is_ambiguous = label.get_shown_name().is_none_or(|name| {
                (indexes.iter()).any(|index| index.has_namesake(label.user_id, name))
            });
        }
        Ok(labels)
    }

    pub(in crate::app) fn is_direct_chat(&self, group_id: GroupId) -> bool {
        (self.get_stored_group(group_id)).is_ok_and(|record| record.get_partner().is_some())
    }

    fn update_contact_index(&mut self) -> Result<()> {
        if (self.groups.contact_index.as_ref()).is_some_and(|(expiry, _)| self.now < *expiry) {
            return Ok(());
        }
        let mut names = self.list_followed_names()?;
        for group_id in self.list_joined_group_ids() {
            names.extend(list_member_names(&self.store, group_id)?);
        }
        let expiry = self.now + CONTACT_INDEX_LIFETIME;
        self.groups.contact_index = Some((expiry, NameIndex::from_iter(names)));
        Ok(())
    }

    /// Lists each log's photo of `user_id` in the chat, in ascending precedence.
    fn list_photo_records(&self, group_id: GroupId, user_id: UserId) -> Result<Vec<StoredRecord>> {
        let (records, subject) = (self.get_chat_records(group_id), Some(Hash(user_id.0)));
        let mut photos = records.list_records(&self.store, RecordKind::Photo, subject)?;
        photos.retain(StoredRecord::is_about_author);
        photos.sort_unstable_by_key(StoredRecord::get_precedence);
        Ok(photos)
    }

    fn open_photo(&self, stored: Option<&StoredRecord>) -> Result<Option<Photo>> {
        let record = stored.map_or(Ok(None), |stored| self.open_record(stored))?;
        Ok(match record.map(|(_, record)| record.value) {
            Some(RecordValue::Photo(bytes)) => Photo::from_bytes(bytes),
            _ => None,
        })
    }

    /// Returns the newer of the photos in the user's public profile and in `group_id`, or in any group.
    fn find_photo(&mut self, group_id: Option<GroupId>, user_id: UserId) -> Result<Option<Photo>> {
        let (photo, changed_ms) = self.read_profile_photo(user_id)?;
        if user_id == self.get_user_id() || self.follows_all_purposes(&user_id) && changed_ms > 0 {
            return Ok(photo);
        }
        let mut records = Vec::new();
        for group_id in group_id.map_or_else(|| self.list_joined_group_ids(), |id| vec![id]) {
            records.extend(self.list_photo_records(group_id, user_id)?);
        }
        let newest = records.iter().max_by_key(|stored| stored.get_precedence());
        match newest.filter(|stored| stored.record.version > changed_ms) {
            _ if self.store.is_blocked(&user_id)? => Ok(None),
            None => Ok(photo),
            newest => self.open_photo(newest),
        }
    }

    /// Writes this user's photo to the group if that has an older one, and erases the replaced ones. A
    /// group gets its first one with a message, so a member who only reads costs the others nothing.
    /// `is_edit` is true instead if the user has just changed the profile.
    pub(in crate::app) fn announce_photo(
        &mut self,
        group_id: GroupId,
        is_edit: bool,
    ) -> Result<()> {
        let user_id = self.get_user_id();
        let previous = self.list_photo_records(group_id, user_id)?;
        let previous_version = previous.last().map_or(0, |stored| stored.record.version);
        if is_edit && previous.is_empty() {
            return Ok(());
        }
        let (photo, changed_ms) = self.read_profile_photo(user_id)?;
        // Otherwise this device may lack the profile that the group's photo comes from.
        let is_newer = is_edit || changed_ms > previous_version;
        if !is_newer
            || photo == self.open_photo(previous.last())?
            || self
                .require_record_right(self.list_merged_groups(group_id)[0])
                .is_err()
        {
            return Ok(());
        }
        let record = Record {
            subject: Hash(user_id.0),
            version: changed_ms.max(previous_version.saturating_add(1)),
            value: RecordValue::Photo(photo.map(Photo::into_bytes).unwrap_or_default()),
        };
        self.append_record(group_id, &record)?;
        self.erase_photos(group_id, &previous)
    }

    /// Replaces and erases a photo that another device of this user wrote while it was being changed.
    pub(in crate::app) fn replace_stale_photo(&mut self, group_id: GroupId) -> Result<()> {
        if self.store.has_row(UNCHECKED_PHOTOS, &group_id)?
            && self.can_write_annotation(group_id).unwrap_or(false)
            && self.require_record_right(group_id).is_ok()
        {
            self.announce_photo(group_id, false)?;
            let mut photos = self.list_photo_records(group_id, self.get_user_id())?;
            let newest_version = photos.last().map_or(0, |stored| stored.record.version);
            photos.retain(|stored| stored.record.version < newest_version);
            self.erase_photos(group_id, &photos)?;
            self.store.delete_row(UNCHECKED_PHOTOS, &group_id)?;
        }
        Ok(())
    }

    fn erase_photos(&mut self, group_id: GroupId, photos: &[StoredRecord]) -> Result<()> {
        for stored in photos {
            if stored.group_id == group_id
                && self.is_device_linked()
                && let Some((item, _)) = self.open_record(stored)?
            {
                self.append_tombstone(&item)?;
            }
        }
        Ok(())
    }
}
