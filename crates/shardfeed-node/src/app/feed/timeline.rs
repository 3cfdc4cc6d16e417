//! Timelines: entries with their author's name, reactions and delivery state.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::{ContentEntry, EntryFilter, EntryRange, Order};

use super::paging::encode_cursor;
use super::scan::DecodedPage;
use super::terms::{Relation, read_reference};
use super::{Entry, EntryOrder, EntryQuery, LIKES_PURPOSE, POSTS_PURPOSE, PageRequest};
use crate::{App, Error, Result};

/// Replies and likes of one entry are counted up to this number.
pub const MAX_REACTION_COUNT: usize = 999;

/// Selects a timeline. With no condition it is the home timeline: all posts except replies.
#[derive(Debug, Clone, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimelineQuery {
    /// Only this author's entries, replies included.
    #[param(value_type = Option<String>)]
    pub author: Option<UserId>,
    /// This group's messages instead of public posts.
    #[param(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// Only the replies to this entry.
    #[param(value_type = Option<String>)]
    pub reply_to: Option<Hash>,
}

/// An entry with what an application shows beside it.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct TimelineEntry {
    /// The entry.
    #[serde(flatten)]
    pub entry: Entry,
    /// The name in the author's profile, if this device has it.
    pub author_name: Option<String>,
    /// The number of replies on this device, up to 999.
    pub reply_count: usize,
    /// The number of users whose like is on this device, up to 999.
    pub like_count: usize,
    /// This user's like. Deleting that entry withdraws it.
    #[schema(value_type = Option<String>)]
    pub own_like_id: Option<Hash>,
    /// False while an entry written here is saved only on this device.
    pub stored_elsewhere: bool,
    /// Whether the entry's log is forked after it.
    pub forked: bool,
}

/// A page of a timeline.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Timeline {
    /// The entries.
    pub entries: Vec<TimelineEntry>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

impl App {
    /// Lists posts or group messages, newest first.
    pub fn list_timeline(&mut self, query: &TimelineQuery, page: &PageRequest) -> Result<Timeline> {
        let range = page.to_range(EntryOrder::Newest)?;
        self.feed.has_served_stale_counts |=
            self.store.is_disk_full() || !self.try_update_search_index()?;
        let filter = EntryFilter {
            author: query.author,
            ..self.create_audience_filter(query.group_id, POSTS_PURPOSE)
        };
        let is_home = query.author.is_none() && query.group_id.is_none();
        let page = match query.reply_to {
            Some(entry_id) => self.list_replies(entry_id, &filter, range)?,
            None => self.scan_entries(
                range,
                |store, range| store.list_entries(&filter, range),
                |entry| !is_home || read_reference(&entry.parse_content(), "reply_to").is_none(),
            )?,
        };
        self.annotate_page(page)
    }

    /// Like [`App::update_search_index`], but a full disk only leaves the index incomplete.
    fn try_update_search_index(&mut self) -> Result<bool> {
        if self.store.has_uncommitted_writes() {
            return self.update_search_index();
        }
        let is_complete = self.update_search_index();
        self.store.commit_index_updates()?;
        Ok(!self.store.is_disk_full() && is_complete?)
    }

    /// Returns the entry with `entry_id`.
    pub fn get_entry(&mut self, entry_id: Hash) -> Result<TimelineEntry> {
        let item = self.find_entry(entry_id)?;
        let entry = self
            .decode_entry(&item)?
            .ok_or_else(|| create_missing_error(entry_id))?;
        let author_name = self.get_profile(entry.author)?.name;
        self.annotate_entry(&item, entry, author_name)
    }

    pub(super) fn find_entry(&mut self, entry_id: Hash) -> Result<ContentEntry> {
        self.feed.has_served_stale_counts |= !self.update_search_index()?;
        let filter = self.create_entry_filter(&EntryQuery::default());
        let indexed = self.list_related(Relation::Identity, entry_id, &filter)?;
        if let Some(item) = indexed.into_iter().find(|item| item.entry.hash == entry_id) {
            return Ok(item);
        }
        let range = EntryRange::new(Order::NewestFirst, 1);
        let mut unindexed = self
            .store
            .find_unindexed_entries(Some(entry_id), &filter, range)?;
        unindexed
            .items
            .pop()
            .ok_or_else(|| create_missing_error(entry_id))
    }

    /// Selects the entries of `group_id`, or the public entries of `purpose` if there is no group.
    fn create_audience_filter(&self, group_id: Option<GroupId>, purpose: &str) -> EntryFilter {
        let purpose = group_id.is_none().then(|| purpose.to_owned());
        self.create_entry_filter(&EntryQuery {
            purpose,
            group_id,
            ..EntryQuery::default()
        })
    }

    fn list_related(
        &self,
        relation: Relation,
        entry_id: Hash,
        filter: &EntryFilter,
    ) -> Result<Vec<ContentEntry>> {
        let range = EntryRange::new(Order::NewestFirst, MAX_REACTION_COUNT);
        Ok(self
            .store
            .find_entries_by_terms(&[relation.format_term(&entry_id)], filter, range)?
            .items)
    }

    /// Pages follow the arrival order, and each page is sorted by time.
    fn list_replies(
        &mut self,
        entry_id: Hash,
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<DecodedPage> {
        let terms = [Relation::Reply.format_term(&entry_id)];
        let mut page = self.scan_entries(
            range,
            |store, range| store.find_entries_by_terms(&terms, filter, range),
            |_| true,
        )?;
        page.items
            .sort_by_key(|(item, _)| std::cmp::Reverse(item.cursor));
        Ok(page)
    }

    pub(super) fn annotate_page(&mut self, page: DecodedPage) -> Result<Timeline> {
        self.feed.has_reader = true;
        let mut names = BTreeMap::new();
        let mut entries = Vec::with_capacity(page.items.len());
        for (item, entry) in page.items {
            let name = match names.entry(entry.author) {
                btree_map::Entry::Occupied(occupied) => occupied.into_mut(),
                btree_map::Entry::Vacant(vacant) => {
                    vacant.insert(self.get_profile(entry.author)?.name)
                }
            };
            entries.push(self.annotate_entry(&item, entry, name.clone())?);
        }
        Ok(Timeline {
            entries,
            next: page.next.map(encode_cursor),
        })
    }

    fn annotate_entry(
        &self,
        item: &ContentEntry,
        entry: Entry,
        author_name: Option<String>,
    ) -> Result<TimelineEntry> {
        let list_reactions = |relation, purpose| {
            self.list_related(
                relation,
                entry.entry_id,
                &self.create_audience_filter(entry.group_id, purpose),
            )
        };
        let likes = list_reactions(Relation::Like, LIKES_PURPOSE)?;
        let mut own_like = likes
            .iter()
            .find(|like| like.log.author == self.get_user_id())
            .cloned();
        if own_like.is_none() && likes.len() == MAX_REACTION_COUNT {
            let filter = EntryFilter {
                author: Some(self.get_user_id()),
                ..self.create_audience_filter(entry.group_id, LIKES_PURPOSE)
            };
            own_like = self
                .list_related(Relation::Like, entry.entry_id, &filter)?
                .into_iter()
                .next();
        }
        Ok(TimelineEntry {
            author_name,
            reply_count: list_reactions(Relation::Reply, POSTS_PURPOSE)?.len(),
            like_count: likes
                .iter()
                .map(|like| like.log.author)
                .collect::<BTreeSet<_>>()
                .len(),
            own_like_id: own_like.map(|like| like.entry.hash),
            stored_elsewhere: self.is_stored_elsewhere(item),
            forked: item.log.fork_sequence.is_some(),
            entry,
        })
    }
}

fn create_missing_error(entry_id: Hash) -> Error {
    Error::NotFound(format!(
        "entry {entry_id} is not on this device, or was deleted"
    ))
}
