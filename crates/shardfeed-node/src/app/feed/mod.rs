//! Publishing, follows and queries.

mod append;
pub(crate) mod arrival_resets;
mod arrivals;
mod branches;
pub(crate) mod budget;
pub(crate) mod closing;
mod content;
mod descendants;
mod entries;
pub(crate) mod follow_table;
mod follows;
pub(crate) mod idempotency;
mod indexer;
mod late_entries;
pub(crate) mod likes;
mod logs;
mod maintenance;
mod paging;
pub(crate) mod profile;
mod profile_fields;
mod publish;
mod reactions;
pub(crate) mod read_marks;
pub(crate) mod receipts;
mod reindexer;
mod scan;
mod search;
pub(crate) mod storage;
mod terms;
mod timeline;
mod unindexed;
pub(crate) mod unread;

use std::collections::BTreeSet;

pub use shardfeed_core::replica::POSTS_PURPOSE;
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{Instant, Topic};

pub use self::append::PublishedEntry;
pub(super) use self::arrival_resets::{record_arrival_reset, record_previous_incarnation};
pub use self::arrivals::Deletion;
pub use self::branches::{BranchEntry, BranchEntryList};
pub(crate) use self::content::{Content, PollDefinition};
pub use self::content::{MAX_CONTENT_BYTES, MAX_CONTENT_DEPTH, Plaintext};
pub use self::entries::{Entry, EntryList, EntryQuery};
pub(crate) use self::follows::FollowMessage;
pub use self::follows::{Follow, FollowList, MAX_FOLLOW_COUNT, MAX_FOLLOW_PURPOSE_COUNT};
pub use self::late_entries::{LateEntry, LateEntryList};
pub use self::logs::{
    Fork, ForkList, Log, LogKind, LogList, LogQuery, UnverifiedHead, UnverifiedHeadList,
};
pub(crate) use self::paging::encode_cursor;
pub use self::paging::{DEFAULT_PAGE_LIMIT, EntryOrder, MAX_PAGE_LIMIT, PageRequest};
pub use self::profile::Profile;
pub(crate) use self::profile::read_public_profile;
pub use self::profile_fields::ProfileUpdate;
pub use self::publish::{Audience, MAX_BATCH_ENTRY_COUNT, NewEntry};
pub use self::search::{MAX_SEARCH_CHARACTERS, SearchQuery};
pub use self::storage::{AdmissionList, BlockList, ListedUser, StorageLimits, StorageStatus};
pub(crate) use self::terms::normalize_text;
pub use self::timeline::{MAX_REACTION_COUNT, Timeline, TimelineEntry, TimelineQuery};
pub use self::unread::{MAX_UNREAD_COUNT, UnreadCount, UnreadList};
use super::Action;
pub use super::attachments::prefetch::{NetworkKind, PrefetchSettings, PrefetchStatus};
use crate::{App, Event, Result};

/// The purpose of likes: `{target}`.
pub const LIKES_PURPOSE: &str = "likes";
/// The purpose of profiles: `{name, about, photo}`.
pub const PROFILE_PURPOSE: &str = "profile";

/// The feed module's state in memory.
#[derive(Default)]
pub(crate) struct Feed {
    budget: budget::Budget,
    follows: follow_table::FollowTable,
    unread: unread::UnreadCache,
    unconfirmed: receipts::UnconfirmedWrites,
    sealed_cursor: reindexer::SealedCursor,
    /// The time of the first change since the last slice of indexing.
    indexing_pending_since: Option<Instant>,
    /// When the term backlog is indexed even without a reader.
    term_indexing_start: Option<Instant>,
    /// Whether a timeline or search was requested since the start.
    has_reader: bool,
    /// Whether the term index is being completed.
    is_indexing: bool,
    /// The arrival position up to which the unindexed entries were checked for notifications.
    notification_scan_position: u64,
    /// The posts that those entries answer or like. One of this user's may arrive later.
    scanned_target_ids: BTreeSet<shardfeed_core::Hash>,
    /// Whether a timeline was served while the term index was incomplete.
    has_served_stale_counts: bool,
    /// What the term index lacks while the disk is full.
    unindexed: Option<std::sync::Arc<unindexed::UnindexedEntries>>,
}

impl App {
    pub(crate) fn start_feed(&mut self) -> Result<()> {
        self.load_storage_policy()?;
        self.load_follows()?;
        self.load_unconfirmed_writes()?;
        self.schedule_indexing();
        Ok(())
    }

    pub(crate) fn emit_entries_event(&mut self, topic: Topic) {
        let (author, group_id) = match topic {
            Topic::User(author) => (Some(author), None),
            Topic::Group(group_id) if Some(group_id) != self.get_own_devices_group_id() => {
                (None, Some(group_id))
            }
            _ => return,
        };
        self.push_action(Action::Emit(Event::Entries { author, group_id }));
    }

    /// Reports the excerpts that have arrived, which change no head.
    fn report_new_excerpts(&mut self) {
        for topic in self.store.take_excerpt_topics() {
            self.emit_entries_event(topic);
            self.schedule_indexing();
        }
    }

    pub(crate) fn handle_feed_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        for topic in changes
            .iter()
            .map(|change| change.topic)
            .collect::<BTreeSet<_>>()
        {
            self.emit_entries_event(topic);
            if let Topic::Group(group_id) = topic {
                self.erase_orphaned_edits(group_id)?;
                self.replace_stale_photo(group_id)?;
            }
        }
        self.schedule_indexing();
        if (changes.iter()).any(|change| change.topic == Topic::User(self.get_user_id())) {
            self.delete_withdrawn_likes()?;
        }
        for log_id in self.store.take_new_forks() {
            self.push_action(Action::Emit(Event::Fork { log_id }));
        }
        Ok(())
    }
}
