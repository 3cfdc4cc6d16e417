//! The queries with which the lab reads a node, whether it runs in the same process or in another.

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{COMMUNITY_PURPOSE, URGENT_PURPOSE};
use shardfeed_core::replica::TopicChange;
use shardfeed_core::tree::KEYRING_PURPOSE;
use shardfeed_core::{GroupId, LogId, Topic, UserId};
use shardfeed_node::app::feed::{Entry, EntryOrder, EntryQuery, MAX_PAGE_LIMIT, PageRequest};
use shardfeed_node::{App, Node};
use shardfeed_store::LogKind;

/// The entries of one log after `previous_sequence`, up to `last_sequence`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LogRange {
    pub(crate) topic: Topic,
    pub(crate) log_id: LogId,
    pub(crate) previous_sequence: u64,
    pub(crate) last_sequence: u64,
}

/// Lists the entries that a commit with `changes` added.
pub(crate) fn list_appended_ranges(changes: &[TopicChange]) -> impl Iterator<Item = LogRange> {
    let ranges = changes.iter().flat_map(|changes| {
        changes.heads.iter().map(|change| LogRange {
            topic: changes.topic,
            log_id: change.head.log_id,
            previous_sequence: change.previous_sequence.unwrap_or(0),
            last_sequence: change.head.sequence,
        })
    });
    ranges.filter(|range| range.last_sequence > range.previous_sequence)
}

/// The checked fields of an entry that the application API returns.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ShownEntry {
    pub(crate) author: UserId,
    pub(crate) log_id: LogId,
    pub(crate) sequence: u64,
    pub(crate) timestamp_ms: u64,
    pub(crate) purpose: Option<String>,
    pub(crate) group_id: Option<GroupId>,
    pub(crate) content: Box<str>,
}

impl From<Entry> for ShownEntry {
    fn from(entry: Entry) -> Self {
        Self {
            author: entry.author,
            log_id: entry.log_id,
            sequence: entry.sequence,
            timestamp_ms: entry.timestamp,
            purpose: entry.purpose,
            group_id: entry.group_id,
            content: entry.content.into(),
        }
    }
}

/// What a node shows after the `previous_sequence` of a [`LogRange`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogTail {
    /// Newest first.
    pub(crate) entries: Vec<ShownEntry>,
    /// Whether the node lacks the log or does not show all of the range's content. A metafeed, a
    /// membership log and a keyring have no content.
    pub(crate) is_incomplete: bool,
}

/// Entries in order of arrival, and the cursor of the next page.
pub(crate) type EntryPage = (Vec<ShownEntry>, Option<String>);

/// Read access to a node.
pub(crate) trait NodeView {
    /// Returns one tail for each of `ranges`.
    fn read_log_tails(&mut self, ranges: &[LogRange]) -> anyhow::Result<Vec<LogTail>>;

    /// Returns the page of all entries that follows the cursor `after`.
    fn read_entry_page(&mut self, after: Option<String>) -> anyhow::Result<EntryPage>;

    /// Lists the flagged logs with their authors.
    fn list_forked_logs(&mut self) -> anyhow::Result<Vec<(UserId, LogId)>>;

    /// Lists the private topics, except `allowed`, in which the store has a log of another user.
    fn list_foreign_topics(&mut self, allowed: &[Topic]) -> anyhow::Result<Vec<Topic>>;
}

impl NodeView for App {
    fn read_log_tails(&mut self, ranges: &[LogRange]) -> anyhow::Result<Vec<LogTail>> {
        ranges
            .iter()
            .map(|range| read_log_tail(self, range))
            .collect()
    }

    fn read_entry_page(&mut self, after: Option<String>) -> anyhow::Result<EntryPage> {
        let limit = Some(MAX_PAGE_LIMIT);
        let list = self.list_entries(&EntryQuery::default(), &PageRequest { limit, after })?;
        let entries = list
            .entries
            .into_iter()
            .filter(|entry| is_planned_purpose(entry.purpose.as_deref()));
        Ok((entries.map(Into::into).collect(), list.next))
    }

    fn list_forked_logs(&mut self) -> anyhow::Result<Vec<(UserId, LogId)>> {
        let mut logs = Vec::new();
        read_pages(MAX_PAGE_LIMIT, |page| {
            let list = self.list_forks(page)?;
            logs.extend(list.forks.iter().map(|fork| (fork.author, fork.log_id)));
            Ok(list.next)
        })?;
        Ok(logs)
    }

    fn list_foreign_topics(&mut self, allowed: &[Topic]) -> anyhow::Result<Vec<Topic>> {
        let (user_id, mut topics) = (self.get_user_id(), Vec::new());
        let store = self.get_store();
        for (topic, _) in store.read_changed_topics(0)? {
            if !topic.is_public()
                && !allowed.contains(&topic)
                && store
                    .list_topic_logs(&topic)?
                    .iter()
                    .any(|log| log.author != user_id)
            {
                topics.push(topic);
            }
        }
        Ok(topics)
    }
}

/// The logs of `notice` events are not in the plan's traffic, and have a check of their own.
fn is_planned_purpose(purpose: Option<&str>) -> bool {
    !matches!(purpose, Some(COMMUNITY_PURPOSE | URGENT_PURPOSE))
}

fn read_log_tail(app: &mut App, range: &LogRange) -> anyhow::Result<LogTail> {
    let mut tail = LogTail::default();
    let (author, group_id) = match range.topic {
        Topic::User(user_id) => (Some(user_id), None),
        Topic::Group(group_id) => (None, Some(group_id)),
        _ => return Ok(tail),
    };
    let query = EntryQuery {
        author,
        group_id,
        log_id: Some(range.log_id),
        order: EntryOrder::Newest,
        ..EntryQuery::default()
    };
    let entry_count = range.last_sequence.saturating_sub(range.previous_sequence);
    read_pages(entry_count as usize, |page| {
        let list = app.list_entries(&query, page)?;
        let oldest_sequence = list.entries.last().map_or(0, |entry| entry.sequence);
        let entries = list
            .entries
            .into_iter()
            .filter(|entry| is_planned_purpose(entry.purpose.as_deref()));
        let entries = entries.map(ShownEntry::from);
        tail.entries
            .extend(entries.filter(|entry| entry.sequence > range.previous_sequence));
        Ok(list
            .next
            .filter(|_| oldest_sequence > range.previous_sequence + 1))
    })?;
    if tail.get_last_sequence(range) < range.last_sequence {
        let log = app.get_store().get_log(&range.topic, &range.log_id)?;
        tail.is_incomplete = log.is_none_or(|log| match log.kind {
            LogKind::Public => log.scope.as_purpose().is_some_and(|purpose| {
                purpose != KEYRING_PURPOSE && is_planned_purpose(Some(purpose))
            }),
            kind => kind == LogKind::Group,
        });
    }
    Ok(tail)
}

impl LogTail {
    /// Returns the last shown sequence, given the `range` that was read.
    pub(crate) fn get_last_sequence(&self, range: &LogRange) -> u64 {
        self.entries
            .first()
            .map_or(range.previous_sequence, |entry| entry.sequence)
    }
}

/// Returns the newest entry of each of `group_ids` in which that is an excerpt.
pub(crate) fn list_newest_excerpts(
    app: &mut App,
    group_ids: &[GroupId],
) -> shardfeed_node::Result<Vec<ShownEntry>> {
    let mut excerpts = Vec::new();
    for &group_id in group_ids {
        if (app
            .get_store()
            .read_excerpt_activity(&Topic::Group(group_id))?)
        .is_none()
        {
            continue;
        }
        let query = EntryQuery {
            group_id: Some(group_id),
            order: EntryOrder::Newest,
            include_excerpts: true,
            ..EntryQuery::default()
        };
        let page = PageRequest {
            limit: Some(1),
            after: None,
        };
        let entries = app.list_entries(&query, &page)?.entries.into_iter();
        excerpts.extend(
            entries
                .filter(|entry| entry.is_excerpt)
                .map(ShownEntry::from),
        );
    }
    Ok(excerpts)
}

/// Calls `read_page` with each page request until it returns no further cursor.
pub(crate) fn read_pages(
    page_length: usize,
    mut read_page: impl FnMut(&PageRequest) -> shardfeed_node::Result<Option<String>>,
) -> shardfeed_node::Result<()> {
    let mut page = PageRequest {
        limit: Some(page_length.clamp(1, MAX_PAGE_LIMIT)),
        after: None,
    };
    loop {
        page.after = read_page(&page)?;
        if page.after.is_none() {
            return Ok(());
        }
    }
}

/// Returns the number of peers with which `node` is in sync.
pub(crate) async fn count_synced_peers(node: &Node) -> anyhow::Result<usize> {
    let peers = node.list_peers().await?;
    Ok(peers.iter().filter(|peer| peer.synced).count())
}
