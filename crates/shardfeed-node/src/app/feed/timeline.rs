//! Timelines: entries with their author's name, reactions and delivery state.

use std::collections::{BTreeMap, btree_map};
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::{
    ContentEntry, EntryCursor, EntryFilter, EntryPage, EntryRange, Order, Page, Relation, Store,
};

use super::paging::encode_cursor;
use super::reactions::Reactions;
use super::scan::DecodedPage;
use super::{Content, Entry, EntryOrder, EntryQuery, LIKES_PURPOSE, POSTS_PURPOSE, PageRequest};
use crate::app::messages::MessageDetails;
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
    /// The direction. The default is `newest`.
    #[param(inline)]
    pub order: Option<EntryOrder>,
    /// Starts the first page at this entry, which it includes.
    #[param(value_type = Option<String>)]
    pub from: Option<Hash>,
    /// Whether to list excerpts too: the newest entries of logs whose older ones have not arrived.
    #[serde(default)]
    pub include_excerpts: bool,
    /// Only the entries with a picture or a video. A page can then be short and still have a `next` cursor.
    #[serde(default)]
    pub only_media: bool,
}

/// An entry with what an application shows beside it.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct TimelineEntry {
    /// The entry.
    #[serde(flatten)]
    pub entry: Entry,
    /// The author's nickname in the group, or else the name in its profile, if this device has it.
    pub author_name: Option<String>,
    /// The number of replies on this device, up to 999. The answers to a deleted public reply count in its place.
    pub reply_count: usize,
    /// The number of users whose like is on this device, up to 999.
    pub like_count: usize,
    /// This user's like. Deleting that entry withdraws it, also if several devices published one.
    #[schema(value_type = Option<String>)]
    pub own_like_id: Option<Hash>,
    /// False while no other device is known to hold an entry that was written here.
    pub stored_elsewhere: bool,
    /// Whether `stored_elsewhere` is false although the entry has reached a peer, because a holder was
    /// removed or lost its copy. Others may have read the entry. It awaits a new receipt.
    pub is_receipt_withdrawn: bool,
    /// Whether an attachment of this user's entry is neither on this device nor confirmed by another node.
    pub lacks_file: bool,
    /// Whether the entry's log is forked after it.
    pub forked: bool,
    /// The time that orders the entry. In a group it is the same on every device.
    pub logical_clock: u64,
    /// The edit, quote, reactions and votes of a group message.
    #[serde(flatten)]
    pub details: MessageDetails,
}

/// A page of a timeline.
#[derive(Debug, Clone, Default, Serialize, utoipa::ToSchema)]
pub struct Timeline {
    /// The entries.
    pub entries: Vec<TimelineEntry>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
    /// Whether entries that precede an excerpt may belong on this page, or after it if it is the last.
    /// An `entries` event follows when they arrive.
    pub lacks_history: bool,
}

impl App {
    /// Lists posts or group messages, by default newest first.
    pub fn list_timeline(&mut self, query: &TimelineQuery, page: &PageRequest) -> Result<Timeline> {
        let mut range = self.resolve_range(page, query.order.unwrap_or(EntryOrder::Newest))?;
        if let (None, Some(entry_id)) = (range.after, query.from) {
            let mut cursor = self.find_cursor(entry_id)?;
            cursor.position = match range.order {
                Order::OldestFirst => cursor.position - 1,
                Order::NewestFirst => cursor.position + 1,
            };
            range.after = Some(cursor);
        }
        let filter = self.create_timeline_filter(query);
        let mut reactions = Reactions::new(self, query.include_excerpts)?;
        let is_home = query.author.is_none() && query.group_id.is_none();
        let is_match = |content: &Content| {
            (!is_home || content.get_parent_id().is_none())
                && (!query.only_media || content.has_visual_media())
        };
        let page = match query.reply_to {
            Some(_) if query.only_media => {
                return Err(Error::InvalidArgument(
                    "only_media cannot be combined with reply_to".into(),
                ));
            }
            Some(entry_id) => {
                if query.group_id.is_none() && range.after.is_none() {
                    self.fetch_thread(entry_id)?;
                }
                self.list_replies(&mut reactions, entry_id, &filter, range)?
            }
            None => self.scan_entries(
                range,
                |store, range| store.list_entries(&filter, range),
                |_, _, entry| {
                    Ok(!(is_home || query.only_media) || is_match(&Content::from_entry(entry)))
                },
            )?,
        };
        let since_ms = page.next.map_or(0, |cursor| cursor.order_ms + 1);
        let lacks_history = query.reply_to.is_none()
            && range.order == Order::NewestFirst
            && self.store.lacks_history(&filter, since_ms)?;
        Ok(Timeline {
            lacks_history,
            ..self.annotate_page(&mut reactions, page)?
        })
    }

    pub(crate) fn create_timeline_filter(&self, query: &TimelineQuery) -> EntryFilter {
        let is_home =
            query.author.is_none() && query.group_id.is_none() && query.reply_to.is_none();
        let contacts = self.social.list_contacts();
        EntryFilter {
            author: query.author,
            include_excerpts: query.include_excerpts,
            excluded_authors: contacts
                .filter(|user_id| is_home && self.is_only_contact(user_id))
                .collect(),
            ..self.create_audience_filter(query.group_id, POSTS_PURPOSE)
        }
    }

    /// Converts `page` to a range. Its `after` may be the id of an entry instead of a cursor.
    pub(super) fn resolve_range(
        &self,
        page: &PageRequest,
        order: EntryOrder,
    ) -> Result<EntryRange> {
        match page.after.as_deref().and_then(|after| after.parse().ok()) {
            Some(entry_id) => Ok(EntryRange {
                after: Some(self.find_cursor(entry_id)?),
                ..PageRequest {
                    after: None,
                    ..*page
                }
                .to_range(order)?
            }),
            None => page.to_range(order),
        }
    }

    fn find_cursor(&self, entry_id: Hash) -> Result<EntryCursor> {
        Ok(EntryCursor {
            snapshot_position: u64::MAX,
            ..self.find_entry(entry_id)?.cursor
        })
    }

    /// Returns the entry with `entry_id`.
    pub fn get_entry(&mut self, entry_id: Hash) -> Result<TimelineEntry> {
        let item = self.find_entry(entry_id)?;
        self.describe_entry(&item)
    }

    pub(crate) fn describe_entry(&mut self, item: &ContentEntry) -> Result<TimelineEntry> {
        let entry = self
            .decode_entry(item)?
            .ok_or_else(|| create_missing_error(item.entry.hash))?;
        let author_name = self.get_member_name(entry.group_id, entry.author)?;
        let mut reactions = Reactions::new(self, true)?;
        self.annotate_entry(&mut reactions, item, entry, author_name)
    }

    pub(crate) fn find_entry(&self, entry_id: Hash) -> Result<ContentEntry> {
        let mut after = None;
        loop {
            match self.run_lookup_step(entry_id, after)? {
                ControlFlow::Break(item) => return Ok(item),
                ControlFlow::Continue(next) => after = Some(next),
            }
        }
    }

    /// Examines a bounded number of entries. It yields the entry, or the `after` of the next step.
    pub(crate) fn run_lookup_step(
        &self,
        entry_id: Hash,
        after: Option<EntryCursor>,
    ) -> Result<ControlFlow<ContentEntry, EntryCursor>> {
        let filter = self.create_entry_filter(&EntryQuery {
            include_excerpts: true,
            ..EntryQuery::default()
        });
        let EntryPage { mut items, next } = self.store.find_entry(&entry_id, &filter, after)?;
        (items.pop().map(ControlFlow::Break))
            .or(next.map(ControlFlow::Continue))
            .ok_or_else(|| create_missing_error(entry_id))
    }

    /// Selects the entries of `group_id`, or the public entries of `purpose` if there is no group.
    pub(super) fn create_audience_filter(
        &self,
        group_id: Option<GroupId>,
        purpose: &str,
    ) -> EntryFilter {
        let purpose = group_id.is_none().then(|| purpose.to_owned());
        self.create_entry_filter(&EntryQuery {
            purpose,
            group_id,
            ..EntryQuery::default()
        })
    }

    fn list_replies(
        &mut self,
        reactions: &mut Reactions,
        entry_id: Hash,
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<DecodedPage> {
        let (mut replies, snapshot_position) =
            (Vec::new(), self.store.get_snapshot_position(range));
        for reply in
            reactions.list_related(&self.store, Relation::Reply(entry_id), filter, usize::MAX)?
        {
            if let Some(item) = reactions.read_entry(&self.store, reply)?
                && self.store.read_visible_position(&item)? <= snapshot_position
            {
                replies.push((item.cursor, reply));
            }
        }
        let compare = |left: &EntryCursor, right: &EntryCursor| {
            let [left, right] =
                [left, right].map(|cursor| (cursor.order_ms, cursor.rank, cursor.position));
            match range.order {
                Order::OldestFirst => left.cmp(&right),
                Order::NewestFirst => right.cmp(&left),
            }
        };
        replies.sort_unstable_by(|(left, _), (right, _)| compare(left, right));
        let fetch_page = |store: &mut Store, range: EntryRange| {
            let start = replies.partition_point(|(cursor, _)| {
                range
                    .after
                    .is_some_and(|after| compare(cursor, &after).is_le())
            });
            let (page, rest) = replies[start..].split_at(range.limit.min(replies.len() - start));
            let items = page
                .iter()
                .filter_map(|(_, reply)| reactions.read_entry(store, *reply).transpose());
            Ok(Page {
                items: items.collect::<Result<_, _>>()?,
                next: rest.first().and(page.last()).map(|(cursor, _)| *cursor),
            })
        };
        let mut page = self.scan_entries(range, fetch_page, |_, _, _| Ok(true))?;
        page.next = page.next.map(|cursor| EntryCursor {
            snapshot_position,
            ..cursor
        });
        Ok(page)
    }

    pub(super) fn annotate_page(
        &mut self,
        reactions: &mut Reactions,
        page: DecodedPage,
    ) -> Result<Timeline> {
        let mut names = BTreeMap::new();
        let mut entries = Vec::with_capacity(page.items.len());
        for (item, entry) in page.items {
            let name = match names.entry((entry.group_id, entry.author)) {
                btree_map::Entry::Occupied(occupied) => occupied.into_mut(),
                btree_map::Entry::Vacant(vacant) => {
                    vacant.insert(self.get_member_name(entry.group_id, entry.author)?)
                }
            };
            entries.push(self.annotate_entry(reactions, &item, entry, name.clone())?);
        }
        Ok(Timeline {
            entries,
            next: page.next.map(encode_cursor),
            lacks_history: false,
        })
    }

    fn annotate_entry(
        &mut self,
        reactions: &mut Reactions,
        item: &ContentEntry,
        entry: Entry,
        author_name: Option<String>,
    ) -> Result<TimelineEntry> {
        (self.store).record_shown_entry(entry.entry_id, item.log.key, item.entry.sequence);
        let [likes, posts] = [LIKES_PURPOSE, POSTS_PURPOSE].map(|purpose| EntryFilter {
            include_excerpts: reactions.include_excerpts,
            ..self.create_audience_filter(entry.group_id, purpose)
        });
        let (like_count, own_like_id) = reactions.count_likes(self, entry.entry_id, likes)?;
        let reply_count = reactions.count_replies(self, entry.entry_id, &posts)?;
        let has_receipt =
            self.is_stored_elsewhere(item)? && self.are_attachments_stored_elsewhere(item)?;
        let stored_elsewhere = has_receipt
            && (item.log.author != self.get_user_id() || !self.is_empty_group(item.log.topic)?);
        Ok(TimelineEntry {
            author_name,
            reply_count,
            like_count,
            own_like_id,
            stored_elsewhere,
            is_receipt_withdrawn: !stored_elsewhere && (has_receipt || self.was_confirmed(item)?),
            lacks_file: self.lacks_unconfirmed_file(item)?,
            logical_clock: item.cursor.order_ms.min(shardfeed_core::log::MAX_CLOCK),
            details: self.describe_message(item, &entry)?,
            forked: item.log.fork_sequence.is_some(),
            entry,
        })
    }
}

pub(super) fn create_missing_error(entry_id: Hash) -> Error {
    Error::NotFound(format!(
        "entry {entry_id} is not on this device, or was deleted"
    ))
}
