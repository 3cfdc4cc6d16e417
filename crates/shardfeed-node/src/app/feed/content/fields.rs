//! The fields of an entry's content that the node reads. Add the accessor of a new field here.

mod messages;

use std::str::FromStr;

use serde_json::{Map, Value};
use shardfeed_core::{BlobId, Hash, UserId};

pub(crate) use self::messages::PollDefinition;
use super::check_limits;
use crate::app::feed::Entry;
use crate::app::messages::Photo;

const TEXT: &str = "text";
const REPLY_TO: &str = "reply_to";
const REPLY_TO_AUTHOR: &str = "reply_to_author";
const MENTIONS: &str = "mentions";
const TARGET: &str = "target";
const NAME: &str = "name";
const ABOUT: &str = "about";
const PHOTO: &str = "photo";
const ATTACHMENTS: &str = "attachments";
const BLOB_ID: &str = "blob_id";
const MEDIA_TYPE: &str = "media_type";
const SIZE: &str = "size";
const IS_ORIGINAL: &str = "is_original";
const PREVIEW: &str = "preview";

/// The members of a JSON object.
type Members = Map<String, Value>;

/// A read-only view of an entry's content. The author's JSON text is what is stored and returned.
///
/// A field of the wrong type is absent, and affects no other field.
#[derive(Debug, Default)]
pub(crate) struct Content(Value);

/// One element of `attachments`.
pub(crate) struct Attachment<'a>(&'a Value);

fn parse_id<Id: FromStr>(value: Option<&Value>) -> Option<Id> {
    value?.as_str()?.parse().ok()
}

impl Content {
    /// Parses `json`. The result has no fields unless `json` is an object within the limits of content.
    pub(crate) fn parse(json: &[u8]) -> Self {
        let value = check_limits(json)
            .ok()
            .and_then(|()| serde_json::from_slice(json).ok());
        Self(value.filter(Value::is_object).unwrap_or_default())
    }

    pub(crate) fn from_entry(entry: &Entry) -> Self {
        Self::parse(entry.content.get().as_bytes())
    }

    /// Returns the first `limit` valid blob ids of the attachments. Most entries have none and are not parsed.
    pub(crate) fn parse_blob_ids(json: &[u8], limit: usize) -> Vec<BlobId> {
        if !str::from_utf8(json).is_ok_and(|text| text.contains(ATTACHMENTS)) {
            return Vec::new();
        }
        let content = Self::parse(json);
        let blob_ids =
            (content.iter_attachments()).filter_map(|attachment| attachment.get_blob_id());
        blob_ids.take(limit).collect()
    }

    /// Returns the text of a post or message.
    pub(crate) fn get_text(&self) -> Option<&str> {
        self.0[TEXT].as_str()
    }

    /// Whether this has a text or a file, unlike a like or content of an unknown type.
    pub(crate) fn is_message(&self) -> bool {
        self.get_text().is_some_and(|text| !text.is_empty())
            || (self.iter_attachments()).any(|attachment| attachment.get_blob_id().is_some())
    }

    /// Whether the array `mentions` has `user_id`.
    pub(crate) fn has_mention(&self, user_id: UserId) -> bool {
        let mut mentions = self.0[MENTIONS].as_array().into_iter().flatten();
        mentions.any(|mention| parse_id(Some(mention)) == Some(user_id))
    }

    /// Returns the entry that this one replies to.
    pub(crate) fn get_parent_id(&self) -> Option<Hash> {
        parse_id(self.0.get(REPLY_TO))
    }

    /// Returns the entry that this one replies to, and the author that it claims for that entry.
    pub(crate) fn get_parent(&self) -> Option<(Hash, Option<UserId>)> {
        Some((self.get_parent_id()?, parse_id(self.0.get(REPLY_TO_AUTHOR))))
    }

    /// Returns the entry that this one likes.
    pub(crate) fn get_liked_id(&self) -> Option<Hash> {
        parse_id(self.0.get(TARGET))
    }

    pub(crate) fn get_profile_name(&self) -> Option<&str> {
        self.0[NAME].as_str()
    }

    pub(crate) fn get_profile_about(&self) -> Option<&str> {
        self.0[ABOUT].as_str()
    }

    pub(crate) fn get_profile_photo(&self) -> Option<Photo> {
        Photo::parse_url(self.0[PHOTO].as_str()?)
    }

    /// Whether an attachment is declared as a picture or a video.
    pub(crate) fn has_visual_media(&self) -> bool {
        let mut media_types = self
            .iter_attachments()
            .filter_map(|file| file.get_media_type());
        media_types.any(|name| name.starts_with("image/") || name.starts_with("video/"))
    }

    pub(crate) fn iter_attachments(&self) -> impl Iterator<Item = Attachment<'_>> {
        (self.0[ATTACHMENTS].as_array().into_iter().flatten()).map(Attachment)
    }

    /// Visits the strings of all fields, known or not, except references to entries and users, a photo,
    /// and the ids, media types and previews of attachments.
    pub(crate) fn visit_searchable_strings(&self, visit: impl FnMut(&str)) {
        self.visit_strings(visit, |members, name| match name {
            REPLY_TO | TARGET => parse_id::<Hash>(members.get(name)).is_some(),
            REPLY_TO_AUTHOR => parse_id::<UserId>(members.get(name)).is_some(),
            MENTIONS => members[name].as_array().is_some_and(|mentions| {
                (mentions.iter()).all(|mention| parse_id::<UserId>(Some(mention)).is_some())
            }),
            PHOTO => members[name].as_str().and_then(Photo::parse_url).is_some(),
            BLOB_ID | MEDIA_TYPE | PREVIEW => parse_id::<BlobId>(members.get(BLOB_ID)).is_some(),
            _ => false,
        });
    }

    /// Visits the strings at any depth. `is_omitted` gets an object and the name of one of its members.
    pub(crate) fn visit_strings(
        &self,
        mut visit: impl FnMut(&str),
        is_omitted: fn(&Members, &str) -> bool,
    ) {
        let mut pending = vec![&self.0];
        while let Some(value) = pending.pop() {
            match value {
                Value::String(string) => visit(string),
                Value::Array(elements) => pending.extend(elements),
                Value::Object(members) => pending.extend(
                    (members.iter())
                        .filter_map(|(name, value)| (!is_omitted(members, name)).then_some(value)),
                ),
                _ => {}
            }
        }
    }

    /// Returns all fields as JSON without the author's white space.
    pub(crate) fn to_compact_json(&self) -> String {
        self.0.to_string()
    }

    /// Returns all fields, known or not.
    pub(crate) fn into_members(self) -> Members {
        match self.0 {
            Value::Object(members) => members,
            _ => Members::new(),
        }
    }
}

impl<'a> Attachment<'a> {
    pub(crate) fn get_blob_id(&self) -> Option<BlobId> {
        parse_id(self.0.get(BLOB_ID))
    }

    pub(crate) fn get_name(&self) -> Option<&'a str> {
        self.0[NAME].as_str()
    }

    pub(crate) fn get_media_type(&self) -> Option<&'a str> {
        self.0[MEDIA_TYPE].as_str()
    }

    /// Returns the size in bytes that the author declares.
    pub(crate) fn get_size(&self) -> Option<u64> {
        self.0[SIZE].as_u64()
    }

    /// Whether this is the unreduced version of the preceding picture.
    pub(crate) fn is_original(&self) -> bool {
        self.0[IS_ORIGINAL] == true
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::app::feed::{MAX_CONTENT_BYTES, MAX_CONTENT_DEPTH};

    #[test]
    fn a_field_of_the_wrong_type_affects_no_other_field() {
        let (entry_id, blob_id) = (Hash([1; 32]), BlobId([2; 32]));
        let json = json!({
            "text": 1,
            "name": "Mei",
            "about": ["unknown"],
            "reply_to": entry_id,
            "reply_to_author": {},
            "target": "no id",
            "attachments": [7, {"blob_id": 7}, {"blob_id": blob_id, "name": 7, "media_type": "image/png"}],
        })
        .to_string();
        let content = Content::parse(json.as_bytes());
        assert_eq!(content.get_text(), None);
        assert_eq!(content.get_profile_name(), Some("Mei"));
        assert_eq!(content.get_profile_about(), None);
        assert_eq!(content.get_parent(), Some((entry_id, None)));
        assert_eq!(content.get_liked_id(), None);
        let file = content.iter_attachments().nth(2).unwrap();
        assert_eq!(
            (file.get_name(), file.get_media_type()),
            (None, Some("image/png"))
        );
        assert_eq!(Content::parse_blob_ids(json.as_bytes(), 1), [blob_id]);
        let mut strings = Vec::new();
        content.visit_searchable_strings(|string| strings.push(string.to_owned()));
        strings.sort();
        assert_eq!(strings, ["Mei", "no id", "unknown"]);
    }

    #[test]
    fn content_that_is_not_an_object_within_the_limits_has_no_fields() {
        let [opening, closing] = ["[", "]"].map(|bracket| bracket.repeat(MAX_CONTENT_DEPTH));
        for json in [
            r#"["text"]"#.to_owned(),
            r#"{"text":"a""#.to_owned(),
            format!(r#"{{"text":"a","b":{opening}{closing}}}"#),
            json!({"text": "a".repeat(MAX_CONTENT_BYTES)}).to_string(),
        ] {
            let content = Content::parse(json.as_bytes());
            content.visit_searchable_strings(|string| panic!("unexpected string {string:.20}"));
            assert_eq!(content.get_text(), None);
            assert!(content.into_members().is_empty());
        }
    }
}
