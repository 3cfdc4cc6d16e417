//! Reads a node's entries through its application API and checks each against the generator.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use shardfeed_core::replica::TopicChange;
use shardfeed_core::tree::KEYRING_PURPOSE;
use shardfeed_core::{BlobId, LogId, Topic};
use shardfeed_node::app::feed::{Entry, EntryOrder, EntryQuery, MAX_PAGE_LIMIT, PageRequest};
use shardfeed_node::{App, Result};
use shardfeed_store::LogKind;

use super::Worker;
use crate::plan::{Delivery, EntryIndex, MemberIndex, NodeIndex, Target, format_purpose};
use crate::report::Check;

/// Committed entries that have not been read back yet.
#[derive(Debug, Default)]
pub(super) struct Commits {
    /// For each log, its sequence before the commits, and the commits.
    logs: BTreeMap<(Topic, LogId), (u64, Vec<Commit>)>,
}

/// A commit's last sequence and its time, or `None` if its entries were hidden when first read.
type Commit = (u64, Option<f64>);

impl Commits {
    /// Notes that `changes` became durable at `time_s`.
    pub(super) fn add_changes(&mut self, changes: &[TopicChange], time_s: f64) {
        for (topic, change) in changes
            .iter()
            .flat_map(|changes| changes.heads.iter().map(|change| (changes.topic, change)))
        {
            let previous_sequence = change.previous_sequence.unwrap_or(0);
            if change.head.sequence > previous_sequence {
                let (_, commits) = self
                    .logs
                    .entry((topic, change.head.log_id))
                    .or_insert((previous_sequence, Vec::with_capacity(1)));
                commits.push((change.head.sequence, Some(time_s)));
            }
        }
    }

    /// Makes the next read of each pending log start at its first entry.
    pub(super) fn rewind_logs(&mut self) {
        self.logs
            .values_mut()
            .for_each(|(previous_sequence, _)| *previous_sequence = 0);
    }

    pub(super) fn count_entries(&self) -> u64 {
        let counts = self
            .logs
            .values()
            .filter_map(|(previous_sequence, commits)| {
                commits.last()?.0.checked_sub(*previous_sequence)
            });
        counts.sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }
}

/// An entry that a node has come to show.
pub(super) struct Arrival {
    pub(super) entry: EntryIndex,
    pub(super) blob_id: Option<BlobId>,
    pub(super) time_s: f64,
}

/// Calls `read_page` with each page request until it returns no further cursor.
pub(super) fn read_pages(
    page_length: usize,
    mut read_page: impl FnMut(&PageRequest) -> Result<Option<String>>,
) -> Result<()> {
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

/// Read access to one node for the length of a call.
pub(super) struct Auditor<'a> {
    pub(super) worker: &'a Worker,
    pub(super) node: NodeIndex,
    pub(super) app: &'a mut App,
}

impl Auditor<'_> {
    /// Returns the planned entry that equals `entry` in content, author and target, and its file.
    fn identify_entry(&self, entry: &Entry) -> Option<(EntryIndex, Option<BlobId>)> {
        let Worker { plan, author, .. } = self.worker;
        let identified = plan
            .identify_content(entry.content.get())
            .filter(|&(index, _)| {
                let planned = plan.traffic.get_entry(index);
                entry.author == author.get_user_id(planned.author)
                    && match planned.target {
                        Target::Public(purpose) => entry.purpose == Some(format_purpose(purpose)),
                        Target::Group(group) => entry.group_id == Some(author.get_group(group).id),
                    }
            });
        if identified.is_none() {
            self.worker.add_violation(
                Check::Integrity,
                self.node,
                format_args!(
                    "shows sequence {} of log {}, which its author never wrote",
                    entry.sequence, entry.log_id
                ),
            );
        }
        identified
    }

    /// Returns the entries of `commits` that are shown, each with its arrival time. Entries that
    /// are still hidden stay in `commits`.
    pub(super) fn read_commits(&mut self, commits: &mut Commits) -> Result<Vec<Arrival>> {
        let (now_s, mut arrivals) = (self.worker.clock.read_time_s(), Vec::new());
        for ((topic, log_id), (previous_sequence, log_commits)) in std::mem::take(&mut commits.logs)
        {
            let last_sequence = log_commits.last().map_or(0, |commit| commit.0);
            let (author, group_id) = match topic {
                Topic::User(user_id) => (Some(user_id), None),
                Topic::Group(group_id) => (None, Some(group_id)),
                _ => continue,
            };
            let query = EntryQuery {
                author,
                group_id,
                log_id: Some(log_id),
                order: EntryOrder::Newest,
                ..EntryQuery::default()
            };
            let mut shown_sequence = previous_sequence;
            read_pages(
                last_sequence.saturating_sub(previous_sequence) as usize,
                |page| {
                    let list = self.app.list_entries(&query, page)?;
                    for entry in list
                        .entries
                        .iter()
                        .filter(|entry| entry.sequence > previous_sequence)
                    {
                        shown_sequence = shown_sequence.max(entry.sequence);
                        let commit = log_commits
                            .iter()
                            .find(|(sequence, _)| *sequence >= entry.sequence);
                        let time_s = commit.and_then(|commit| commit.1).unwrap_or(now_s);
                        arrivals.extend(self.identify_entry(entry).map(|(entry, blob_id)| {
                            Arrival {
                                entry,
                                blob_id,
                                time_s,
                            }
                        }));
                    }
                    Ok(list.next.filter(|_| {
                        list.entries
                            .last()
                            .is_some_and(|entry| entry.sequence > previous_sequence + 1)
                    }))
                },
            )?;
            if shown_sequence < last_sequence && self.is_generated_log(topic, log_id)? {
                commits.logs.insert(
                    (topic, log_id),
                    (shown_sequence, vec![(last_sequence, None)]),
                );
            }
        }
        Ok(arrivals)
    }

    /// Whether the log can hold generated entries, unlike a metafeed or one of the node's own logs.
    fn is_generated_log(&mut self, topic: Topic, log_id: LogId) -> Result<bool> {
        let Some(log) = self.app.get_store().get_log(&topic, &log_id)? else {
            return Ok(false);
        };
        let is_planned_group =
            |group| Topic::Group(self.worker.author.get_group(group).id) == topic;
        Ok(match log.kind {
            LogKind::Public => log
                .scope
                .as_purpose()
                .is_some_and(|purpose| purpose != KEYRING_PURPOSE),
            LogKind::Group => self
                .worker
                .plan
                .list_subscribed_groups(self.node)
                .into_iter()
                .any(is_planned_group),
            _ => false,
        })
    }

    /// Returns every entry that the node shows, sorted. Checks that each log is a gapless prefix in
    /// the order of writing, and that no entry appears twice.
    pub(super) fn read_all_entries(&mut self) -> Result<Vec<EntryIndex>> {
        let (mut shown, mut heads) = (Vec::new(), HashMap::<LogId, (u64, EntryIndex)>::new());
        read_pages(MAX_PAGE_LIMIT, |page| {
            let list = self.app.list_entries(&EntryQuery::default(), page)?;
            for entry in &list.entries {
                let Some((index, _)) = self.identify_entry(entry) else {
                    continue;
                };
                let (previous_sequence, previous_index) = heads
                    .insert(entry.log_id, (entry.sequence, index))
                    .unwrap_or((0, 0));
                if entry.sequence != previous_sequence + 1 || index < previous_index {
                    let message = format!(
                        "shows entry {index} at sequence {} of log {} after entry \
                         {previous_index} at sequence {previous_sequence}",
                        entry.sequence, entry.log_id
                    );
                    self.worker
                        .add_violation(Check::Integrity, self.node, message);
                }
                shown.push(index);
            }
            Ok(list.next)
        })?;
        shown.sort_unstable();
        if let Some(pair) = shown.windows(2).find(|pair| pair[0] == pair[1]) {
            self.worker.add_violation(
                Check::Integrity,
                self.node,
                format_args!("shows {} twice", self.worker.plan.describe_entry(pair[0])),
            );
        }
        Ok(shown)
    }

    /// Returns the authors of planned forks that the node has flagged. Any other fork is a
    /// violation.
    pub(super) fn read_forks(&mut self) -> Result<BTreeSet<MemberIndex>> {
        let Worker { plan, author, .. } = self.worker;
        let mut authors = BTreeSet::new();
        read_pages(MAX_PAGE_LIMIT, |page| {
            let list = self.app.list_forks(page)?;
            for fork in list.forks {
                match plan
                    .operations
                    .forks
                    .iter()
                    .find(|planned| author.get_user_id(planned.author) == fork.author)
                {
                    Some(planned) => drop(authors.insert(planned.author)),
                    None => self.worker.add_violation(
                        Check::Integrity,
                        self.node,
                        format_args!("flags a fork of log {} that no event caused", fork.log_id),
                    ),
                }
            }
            Ok(list.next)
        })?;
        Ok(authors)
    }

    /// Checks that the forks of `expected_authors` are flagged and that `shown` has no flagged
    /// branch.
    pub(super) fn check_forks(
        &mut self,
        expected_authors: &BTreeSet<MemberIndex>,
        shown: &[EntryIndex],
    ) -> Result<()> {
        let (plan, flagged) = (&self.worker.plan, self.read_forks()?);
        for member in expected_authors.difference(&flagged) {
            self.worker.add_violation(
                Check::Integrity,
                self.node,
                format_args!("does not flag the fork of member {member}"),
            );
        }
        for &index in shown {
            let entry = plan.traffic.get_entry(index);
            if entry.delivery == Delivery::ForkBranch && flagged.contains(&entry.author) {
                self.worker.add_violation(
                    Check::Integrity,
                    self.node,
                    format_args!("shows {} past a fork", plan.describe_entry(index)),
                );
            }
        }
        Ok(())
    }

    /// Checks that the store, below the API, has no private topic of other users.
    pub(super) fn check_stored_topics(&mut self) -> Result<()> {
        let Worker { plan, author, .. } = self.worker;
        let groups = plan
            .list_subscribed_groups(self.node)
            .into_iter()
            .map(|group| author.get_group(group).id);
        let allowed: BTreeSet<Topic> = groups.map(Topic::Group).collect();
        let user_id = self.app.get_user_id();
        let store = self.app.get_store();
        for (topic, _) in store.read_changed_topics(0)? {
            if !topic.is_public()
                && !allowed.contains(&topic)
                && store
                    .list_topic_logs(&topic)?
                    .iter()
                    .any(|log| log.author != user_id)
            {
                self.worker.add_violation(
                    Check::Privacy,
                    self.node,
                    format_args!("stores {topic:?} without being a member"),
                );
            }
        }
        Ok(())
    }
}
