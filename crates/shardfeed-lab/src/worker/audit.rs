//! Reads a node's entries through its application API and checks each against the generator.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use parking_lot::Mutex;
use shardfeed_core::{BlobId, LogId, Topic};

use super::Worker;
use crate::node_view::{LogRange, NodeView, ShownEntry};
use crate::plan::{
    Delivery, EntryIndex, MemberIndex, NodeIndex, PlannedEntry, Target, format_purpose,
};
use crate::report::Check;

/// The number of logs in one query, which bounds the time and memory that it takes on a relay.
const LOGS_PER_QUERY: usize = 1024;

/// Committed entries that have not been read back yet.
#[derive(Debug, Clone, Default)]
pub(super) struct Commits {
    /// For each log, its sequence before the commits, and the commits.
    logs: BTreeMap<(Topic, LogId), (u64, Vec<Commit>)>,
}

/// A commit's last sequence and its time, or `None` if its entries were hidden when first read.
type Commit = (u64, Option<f64>);

impl Commits {
    /// Notes that `ranges` became durable at `time_s`.
    pub(super) fn add_ranges(&mut self, ranges: impl IntoIterator<Item = LogRange>, time_s: f64) {
        for range in ranges {
            // One commit lists a log once for each origin, in any order.
            let (previous_sequence, commits) = self.get_log(&range);
            *previous_sequence = range.previous_sequence.min(*previous_sequence);
            let is_covered = commits.last().is_some_and(|&(sequence, commit_time_s)| {
                commit_time_s == Some(time_s) && sequence >= range.last_sequence
            });
            if !is_covered {
                commits.push((range.last_sequence, Some(time_s)));
            }
        }
    }

    /// Puts `range`, which was read but is hidden, before the commits that were added since.
    fn restore_hidden_range(&mut self, range: LogRange) {
        let (previous_sequence, commits) = self.get_log(&range);
        *previous_sequence = range.previous_sequence;
        commits.insert(0, (range.last_sequence, None));
    }

    fn get_log(&mut self, range: &LogRange) -> &mut (u64, Vec<Commit>) {
        self.logs
            .entry((range.topic, range.log_id))
            .or_insert_with(|| (range.previous_sequence, Vec::with_capacity(1)))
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
    pub(super) timestamp_ms: u64,
    pub(super) time_s: f64,
}

/// Read access to one node for the length of a call.
pub(super) struct Auditor<'a> {
    pub(super) worker: &'a Worker,
    pub(super) node: NodeIndex,
    pub(super) view: &'a mut dyn NodeView,
}

impl Auditor<'_> {
    /// Returns the planned entry that equals `entry` in content, author and target, and its file.
    pub(super) fn identify_entry(
        &self,
        entry: &ShownEntry,
    ) -> Option<(EntryIndex, Option<BlobId>)> {
        let Worker { plan, author, .. } = self.worker;
        let has_origin = |planned: &PlannedEntry| {
            entry.author == author.get_user_id(planned.author)
                && match planned.target {
                    Target::Public(purpose) => entry.purpose == Some(format_purpose(purpose)),
                    Target::Group(group) => entry.group_id == Some(author.get_group(group).id),
                }
        };
        let file_entry = plan.find_file_entry(&entry.content).filter(|&index| {
            has_origin(plan.traffic.get_entry(index))
                && author.generate_file_content(index).as_deref() == Some(&entry.content)
        });
        let identified = file_entry.map(|index| (index, None)).or_else(|| {
            (plan.identify_content(&entry.content, has_origin))
                .filter(|&(index, _)| plan.list_file_parts(index).is_empty())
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
    pub(super) fn read_commits(&mut self, commits: &Mutex<Commits>) -> Result<Vec<Arrival>> {
        let logs = std::mem::take(&mut commits.lock().logs);
        let has_sleep = self.worker.plan.scenario.find_sleep_period().is_some();
        let is_sleeper = self.worker.plan.faults.get_node(self.node).wakes.is_some();
        let mut arrivals = Vec::new();
        // A relay cannot read the groups that it mirrors.
        let is_relay = self.worker.plan.topology.relays.contains(&self.node);
        let (mirrored, logs): (Vec<_>, Vec<_>) = (logs.into_iter())
            .partition(|((topic, _), _)| is_relay && matches!(topic, Topic::Group(_)));
        for ((_, log_id), (_, log_commits)) in mirrored.into_iter().filter(|_| has_sleep) {
            let wakes = &mut self.worker.record.lock().wakes;
            for (sequence, time_s) in log_commits {
                wakes.add_mirror_commit(log_id, sequence, time_s.unwrap_or(0.0));
            }
        }
        for logs in logs.chunks(LOGS_PER_QUERY) {
            let ranges =
                logs.iter()
                    .map(
                        |&((topic, log_id), (previous_sequence, ref log_commits))| LogRange {
                            topic,
                            log_id,
                            previous_sequence,
                            last_sequence: log_commits.last().map_or(0, |commit| commit.0),
                        },
                    );
            let ranges: Vec<LogRange> = ranges.collect();
            let tails = self.view.read_log_tails(&ranges)?;
            let now_s = self.worker.clock.read_time_s();
            for ((range, tail), (_, (_, log_commits))) in ranges.into_iter().zip(tails).zip(logs) {
                for entry in &tail.entries {
                    let commit = log_commits
                        .iter()
                        .find(|(sequence, _)| *sequence >= entry.sequence);
                    let time_s = commit.and_then(|commit| commit.1).unwrap_or(now_s);
                    let (position, timestamp_ms) =
                        ((entry.log_id, entry.sequence), entry.timestamp_ms);
                    let Some((entry, blob_id)) = self.identify_entry(entry) else {
                        continue;
                    };
                    if is_sleeper
                        || has_sleep && self.worker.plan.traffic.get_entry(entry).time_s >= 0.0
                    {
                        let wakes = &mut self.worker.record.lock().wakes;
                        wakes.add_arrival(entry, position, self.node, time_s);
                    }
                    arrivals.push(Arrival {
                        entry,
                        blob_id,
                        timestamp_ms,
                        time_s,
                    });
                }
                // The node also has groups that the plan lacks, such as that of its user's devices.
                if tail.is_incomplete
                    && (range.topic.is_public() || self.list_group_topics().contains(&range.topic))
                {
                    commits.lock().restore_hidden_range(LogRange {
                        previous_sequence: tail.get_last_sequence(&range),
                        ..range
                    });
                }
            }
        }
        Ok(arrivals)
    }

    /// Checks that nothing is left in `commits` after [`Self::read_commits`]. Only a fork hides an
    /// entry on a relay.
    pub(super) fn check_relay_commits(&self, commits: &Commits) {
        let Worker { plan, author, .. } = self.worker;
        for (&(topic, log_id), (sequence, _)) in &commits.logs {
            let mut forks = plan.operations.forks.iter();
            if forks.all(|fork| Topic::User(author.get_user_id(fork.author)) != topic) {
                self.worker.add_violation(
                    Check::Durability,
                    self.node,
                    format_args!(
                        "lost committed entries of log {log_id} after sequence {sequence}"
                    ),
                );
            }
        }
    }

    /// Lists the topics of the planned groups of which the node is a member or mirror at any time.
    fn list_group_topics(&self) -> Vec<Topic> {
        let groups = self
            .worker
            .plan
            .list_subscribed_groups(self.node)
            .into_iter()
            .chain(self.worker.plan.list_mirrored_groups(self.node));
        groups
            .map(|group| Topic::Group(self.worker.author.get_group(group).id))
            .collect()
    }

    /// Returns every entry that the node shows, sorted. Checks that each log is a gapless range in
    /// the order of writing, and that no entry appears twice. The tracker misses any older ones.
    pub(super) fn read_all_entries(&mut self) -> Result<Vec<EntryIndex>> {
        let (mut shown, mut heads) = (Vec::new(), HashMap::<LogId, (u64, EntryIndex)>::new());
        let mut next_page = Some(None);
        while let Some(after) = next_page {
            let (entries, cursor) = self.view.read_entry_page(after)?;
            next_page = cursor.map(Some);
            for entry in &entries {
                let Some((index, _)) = self.identify_entry(entry) else {
                    continue;
                };
                let (previous_sequence, previous_index) = heads
                    .insert(entry.log_id, (entry.sequence, index))
                    .unwrap_or((entry.sequence - 1, 0));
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
        }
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
        for (user_id, log_id) in self.view.list_forked_logs()? {
            let mut forks = plan.operations.forks.iter();
            match forks.find(|planned| author.get_user_id(planned.author) == user_id) {
                Some(planned) => drop(authors.insert(planned.author)),
                None => self.worker.add_violation(
                    Check::Integrity,
                    self.node,
                    format_args!("flags a fork of log {log_id} that no event caused"),
                ),
            }
        }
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
        let allowed = self.list_group_topics();
        for topic in self.view.list_foreign_topics(&allowed)? {
            self.worker.add_violation(
                Check::Privacy,
                self.node,
                format_args!("stores {topic:?} without being a member"),
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shardfeed_core::GroupId;

    use super::*;

    #[test]
    fn ranges_of_one_commit_are_all_read_in_any_order() {
        let mut commits = Commits::default();
        let ranges = [(7, 9), (5, 7)].map(|(previous_sequence, last_sequence)| LogRange {
            topic: Topic::Group(GroupId([1; _])),
            log_id: LogId([2; _]),
            previous_sequence,
            last_sequence,
        });
        commits.add_ranges(ranges, 1.0);
        assert_eq!(
            Vec::from_iter(commits.logs.into_values()),
            [(5, vec![(9, Some(1.0))])]
        );
    }
}
