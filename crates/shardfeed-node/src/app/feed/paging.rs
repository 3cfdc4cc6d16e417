//! Page sizes and the text form of cursors.

use data_encoding::HEXLOWER_PERMISSIVE;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_store::{EntryRange, Order};

use crate::{Error, Result};

/// The largest `limit` of a list.
pub const MAX_PAGE_LIMIT: usize = 1_000;
/// The `limit` of a list that names none.
pub const DEFAULT_PAGE_LIMIT: usize = 100;

/// The part of a list to return.
#[derive(Debug, Clone, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageRequest {
    /// The maximum number of items, from 1 to 1,000. The default is 100.
    pub limit: Option<usize>,
    /// The `next` value of the previous page. A list of entries also takes an entry id, and with
    /// `order=arrival` a `resume` value.
    pub after: Option<String>,
}

/// The direction of an entry list.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryOrder {
    /// Oldest first.
    #[default]
    Oldest,
    /// Newest first.
    Newest,
    /// In the order of arrival on this device, in which a later entry never comes earlier. A
    /// timeline treats it as `oldest`.
    Arrival,
}

impl PageRequest {
    pub(crate) fn get_limit(&self) -> Result<usize> {
        match self.limit.unwrap_or(DEFAULT_PAGE_LIMIT) {
            limit @ 1..=MAX_PAGE_LIMIT => Ok(limit),
            limit => Err(Error::InvalidArgument(format!(
                "limit must be from 1 to {MAX_PAGE_LIMIT}, got {limit}"
            ))),
        }
    }

    pub(crate) fn decode_cursor<Cursor: DeserializeOwned>(&self) -> Result<Option<Cursor>> {
        let Some(after) = self
            .after
            .as_deref()
            .map(str::trim)
            .filter(|after| !after.is_empty())
        else {
            return Ok(None);
        };
        let bytes = HEXLOWER_PERMISSIVE.decode(after.as_bytes()).ok();
        bytes
            .and_then(|bytes| decode_value(&bytes).ok())
            .map(Some)
            .ok_or_else(|| {
                Error::InvalidArgument(format!(
                    "after must be the next value of a page of this list, got \"{after:.80}\""
                ))
            })
    }

    pub(super) fn to_range(&self, order: EntryOrder) -> Result<EntryRange> {
        let order = match order {
            EntryOrder::Oldest | EntryOrder::Arrival => Order::OldestFirst,
            EntryOrder::Newest => Order::NewestFirst,
        };
        Ok(EntryRange {
            order,
            after: self.decode_cursor()?,
            limit: self.get_limit()?,
        })
    }

    /// Cuts the requested page out of `items`, which are ordered by `get_key`, and returns `next`.
    pub fn retain_page<Item, Key: Ord + Serialize + DeserializeOwned>(
        &self,
        items: &mut Vec<Item>,
        get_key: impl Fn(&Item) -> Key,
    ) -> Result<Option<String>> {
        let (limit, after) = (self.get_limit()?, self.decode_cursor::<Key>()?);
        items.retain(|item| Some(get_key(item)) > after);
        let next = (items.len() > limit).then(|| encode_cursor(get_key(&items[limit - 1])));
        items.truncate(limit);
        Ok(next)
    }
}

pub(crate) fn encode_cursor(cursor: impl Serialize) -> String {
    HEXLOWER_PERMISSIVE.encode(&encode_value(&cursor))
}
