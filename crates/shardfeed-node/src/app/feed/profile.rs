//! Profiles.

use serde::Serialize;
use shardfeed_core::UserId;

use super::{Entry, EntryOrder, EntryQuery, PROFILE_PURPOSE, PageRequest};
use crate::{App, Result};

/// A longer profile name is cut, because a timeline repeats it for every entry.
const NAME_CHARACTERS_MAX: usize = 100;

/// A user's newest entry of the purpose `profile`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Profile {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The name that the user chose. It is not unique.
    pub name: Option<String>,
    /// The user's description.
    pub about: Option<String>,
}

impl App {
    /// Returns the profile of `user_id`. Its fields are empty if this device has none.
    pub fn get_profile(&mut self, user_id: UserId) -> Result<Profile> {
        let query = EntryQuery {
            author: Some(user_id),
            purpose: Some(PROFILE_PURPOSE.into()),
            order: EntryOrder::Newest,
            ..EntryQuery::default()
        };
        let newest = self.list_entries(
            &query,
            &PageRequest {
                limit: Some(1),
                after: None,
            },
        )?;
        let content = newest
            .entries
            .first()
            .map(Entry::parse_content)
            .unwrap_or_default();
        let read_field = |name: &str| {
            content[name]
                .as_str()
                .map(str::trim)
                .filter(|text| !text.is_empty())
        };
        Ok(Profile {
            user_id,
            name: read_field("name").map(|name| name.chars().take(NAME_CHARACTERS_MAX).collect()),
            about: read_field("about").map(str::to_owned),
        })
    }
}
