//! Lists of application entries.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use shardfeed_core::{GroupId, Hash, LogId, UserId};
use shardfeed_store::{ContentEntry, EntryFilter};

use super::content::parse_content;
use super::paging::encode_cursor;
use super::{Deletion, EntryOrder, PageRequest};
use crate::app::chat::is_beyond_departure;
use crate::{App, Result};

/// Conditions on entries. An entry must satisfy all that are set.
#[derive(Debug, Clone, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EntryQuery {
    /// The author.
    #[param(value_type = Option<String>)]
    pub author: Option<UserId>,
    /// The purpose of a public log, such as `posts`.
    pub purpose: Option<String>,
    /// The group.
    #[param(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// The log.
    #[param(value_type = Option<String>)]
    pub log_id: Option<LogId>,
    /// The direction.
    #[serde(default)]
    #[param(inline)]
    pub order: EntryOrder,
    /// Whether to list excerpts too: the newest entries of logs whose older ones have not arrived.
    #[serde(default)]
    pub include_excerpts: bool,
}

/// An application entry.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Entry {
    /// The entry's hash.
    #[schema(value_type = String)]
    pub entry_id: Hash,
    /// The user who wrote it.
    #[schema(value_type = String)]
    pub author: UserId,
    /// Its log.
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// Its sequence in the log, from 1.
    pub sequence: u64,
    /// The author's wall clock, in milliseconds since the Unix epoch. It is not verified.
    pub timestamp: u64,
    /// The purpose, for a public entry.
    pub purpose: Option<String>,
    /// The group, for a group entry.
    #[schema(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// The JSON object that the author published, byte for byte; `{}` if the author signed
    /// anything else.
    #[schema(value_type = Object)]
    pub content: Box<RawValue>,
    /// Whether the entry lies beyond the cut-off that its author's departure, or the removal of its author
    /// or device, named. It may have been written before or after that.
    pub late: bool,
    /// Whether this device lacks earlier entries of the log. The signature is verified.
    pub is_excerpt: bool,
    /// With `order=arrival`, the `after` value that lists what arrived after this entry.
    pub resume: Option<String>,
}

impl Entry {
    /// Parses `content`.
    pub fn parse_content(&self) -> serde_json::Value {
        serde_json::from_str(self.content.get()).unwrap_or_default()
    }
}

/// A page of entries.
#[derive(Debug, Clone, Default, Serialize, utoipa::ToSchema)]
pub struct EntryList {
    /// The entries. A page of very large entries may have fewer than `limit`.
    pub entries: Vec<Entry>,
    /// With `order=arrival` and `after`, the entries that were deleted during this part of the order.
    /// They do not count toward `limit`.
    pub deletions: Vec<Deletion>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
    /// With `order=arrival`, the `after` value that lists what arrives after this page.
    pub resume: Option<String>,
}

impl App {
    /// Lists entries by time, each log's in sequence order.
    pub fn list_entries(&mut self, query: &EntryQuery, page: &PageRequest) -> Result<EntryList> {
        let filter = self.create_entry_filter(query);
        if query.order == EntryOrder::Arrival {
            return self.list_arrived_entries(&filter, page);
        }
        let range = self.resolve_range(page, query.order)?;
        let page = self.store.list_entries(&filter, range)?;
        Ok(EntryList {
            entries: self.decode_entries(&page.items)?,
            next: page.next.map(encode_cursor),
            ..EntryList::default()
        })
    }

    pub(super) fn decode_entries(&mut self, items: &[ContentEntry]) -> Result<Vec<Entry>> {
        items
            .iter()
            .filter_map(|item| self.decode_entry(item).transpose())
            .collect()
    }

    /// Returns the number of stored application entries, without those that carry settings
    /// between this user's devices.
    pub fn count_entries(&mut self) -> Result<u64> {
        let internal_count = match self.get_own_devices_group_id() {
            Some(group_id) => self
                .store
                .count_topic_entries(&shardfeed_core::Topic::Group(group_id))?,
            None => 0,
        };
        Ok(self.store.count_entries().saturating_sub(internal_count))
    }

    pub(crate) fn create_entry_filter(&self, query: &EntryQuery) -> EntryFilter {
        EntryFilter {
            author: query.author,
            purpose: query
                .purpose
                .as_deref()
                .map(|purpose| purpose.trim().to_owned()),
            group_id: query.group_id,
            merged_group_ids: query.group_id.map_or_else(Vec::new, |group_id| {
                let mut group_ids = self.list_merged_groups(group_id);
                group_ids.retain(|merged_id| *merged_id != group_id);
                group_ids
            }),
            log_id: query.log_id,
            include_excerpts: query.include_excerpts,
            include_hidden: false,
            excluded_authors: Default::default(),
            excluded_group_id: self.get_own_devices_group_id(),
        }
    }

    /// Whether an admin hid `item`, or it is an excerpt by a member who may not post.
    pub(super) fn is_moderated(&mut self, item: &ContentEntry) -> Result<bool> {
        let is_hidden = (item.log.get_group_id())
            .is_some_and(|group_id| self.is_entry_hidden(group_id, &item.entry.hash));
        Ok(is_hidden || item.is_excerpt() && self.is_excerpt_restricted(&item.log)?)
    }

    /// Returns `None` if this device has no key for the entry, or an admin hid it.
    pub(crate) fn decode_entry(&mut self, item: &ContentEntry) -> Result<Option<Entry>> {
        let group_id = item.log.get_group_id();
        if self.is_moderated(item)? {
            return Ok(None);
        }
        let Some(plaintext) = self.read_plaintext(item)? else {
            return Ok(None);
        };
        Ok(Some(Entry {
            entry_id: item.entry.hash,
            author: item.log.author,
            log_id: item.log.head.log_id,
            sequence: item.entry.sequence,
            timestamp: plaintext.timestamp_ms,
            purpose: item.log.scope.as_purpose().map(str::to_owned),
            group_id,
            content: parse_content(&plaintext.content)
                .or_else(|_| parse_content(b"{}"))?
                .to_owned(),
            is_excerpt: item.is_excerpt(),
            resume: None,
            late: self.store.is_late(&item.log, item.entry.sequence)?
                || is_beyond_departure(&self.store, &item.log, item.entry.sequence)?,
        }))
    }
}
