//! Checks a history against the promises. It uses only API responses and the log heads on disk.

mod files;
mod membership;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use anyhow::{Result, ensure};
use serde::Serialize;

use self::files::Files;
use super::layout::{Feed, Group, NODES, Node, REMOVED_NODES};
use super::record::{Entry, EntryIndex, Record};

const LARGE_FEED: Feed = Feed::Group(Group::Large);
/// How many of the entries that a node showed last are remembered as a write's causal past.
const CAUSAL_PAST_LENGTH: usize = 32;
const REPORTED_VIOLATION_COUNT_MAX: usize = 10;

/// How much a history covers.
#[derive(Debug, Default, Clone, Serialize)]
pub(super) struct Coverage {
    pub record_count: usize,
    pub submitted_count: usize,
    pub acknowledged_count: usize,
    pub refused_count: usize,
    pub read_count: usize,
    pub stored_elsewhere_count: usize,
    pub file_count: usize,
    pub fetched_file_count: usize,
    /// Restarts of all nodes that followed at least one new acknowledged write.
    pub interruption_count: usize,
    pub restore_count: usize,
    /// Messages to the large group from nodes that knew of a removal.
    pub post_exclusion_count: usize,
    pub delivery_check_count: usize,
    pub delivery_ms_max: u64,
}

struct Write {
    node: Node,
    feed: Feed,
    entry: Option<EntryIndex>,
    is_refused: bool,
    /// The nodes whose removal the author knew of.
    hidden_from: BTreeSet<Node>,
    causal_past: Vec<EntryIndex>,
}

#[derive(Default)]
struct NodeView {
    /// For each entry that the node acknowledged or showed, the index of the first such record.
    first_records: BTreeMap<EntryIndex, usize>,
    last_list: BTreeSet<EntryIndex>,
    stored_elsewhere: BTreeSet<EntryIndex>,
    /// The length of each log on its disk, as of the last [`Record::Stored`].
    log_lengths: HashMap<String, u64>,
    batches: Vec<Vec<String>>,
    /// The nodes that it last listed as removed.
    removed: BTreeSet<Node>,
    /// Those, and the removals that the authors of its messages knew of.
    known_removals: BTreeSet<Node>,
    recent_entries: BTreeMap<Feed, VecDeque<EntryIndex>>,
}

/// Consumes records in order and collects violations.
#[derive(Default)]
pub(super) struct Checker {
    pub coverage: Coverage,
    entries: Vec<Entry>,
    by_sequence: HashMap<(String, u64), EntryIndex>,
    writes: HashMap<String, Write>,
    views: BTreeMap<Node, NodeView>,
    chats: BTreeMap<(Node, Group), Vec<EntryIndex>>,
    files: Files,
    admitted: BTreeSet<Node>,
    is_leaving: bool,
    has_new_writes: bool,
    violations: Vec<String>,
}

impl Checker {
    /// Fails if any record so far violates a promise.
    pub(super) fn ensure_valid(&self) -> Result<()> {
        let count = self.violations.len();
        ensure!(
            count == 0,
            "{count} violations:\n{}",
            self.violations[..count.min(REPORTED_VIOLATION_COUNT_MAX)].join("\n")
        );
        Ok(())
    }

    pub(super) fn check_record(&mut self, record: Record) {
        if let Err(violation) = self.apply_record(record) {
            self.violations.push(format!(
                "history line {}: {violation}",
                self.coverage.record_count + 1
            ));
        }
        self.coverage.record_count += 1;
    }

    /// Checks that each of `nodes` last listed every entry of its feeds that any of them listed.
    /// What only a removed node shows need not spread, but among all nodes what it wrote itself
    /// must, because the admin keeps the late messages. A post of the
    /// lost device must spread if the admin, who revokes it, shows the post.
    pub(super) fn check_delivery(&self, nodes: &[Node]) -> Result<(), String> {
        let views = || self.views.iter().filter(|(node, _)| nodes.contains(node));
        for ((node, view), (holder, holder_view)) in
            views().flat_map(|view| views().map(move |other| (view, other)))
        {
            let mut held: Vec<_> = holder_view.last_list.difference(&view.last_list).collect();
            if *holder == Node::Leaver && nodes.len() == NODES.len() {
                let shown = holder_view.first_records.keys();
                held.extend(shown.filter(|index| !view.last_list.contains(index)));
            }
            for &index in held {
                if let Some(write) = self.find_write(index)?
                    && node.is_subscribed(write.feed)
                    && self.is_admitted(*node)
                    && (!REMOVED_NODES.contains(holder)
                        || (write.node, nodes.len()) == (*holder, NODES.len()))
                    && (write.node != Node::LostDevice
                        || write.feed == LARGE_FEED
                        || *holder == Node::Admin)
                {
                    return Err(format!(
                        "P4: {node:?} lacks {} in {:?}, which {holder:?} holds; connected nodes: {nodes:?}",
                        self.describe_entry(index)?,
                        write.feed
                    ));
                }
            }
        }
        Ok(())
    }

    fn apply_record(&mut self, record: Record) -> Result<(), String> {
        match record {
            Record::Entry(entry) => self.define_entry(entry),
            Record::Submitted { node, writes } => {
                self.coverage.submitted_count += writes.len();
                let digests = writes.iter().map(|(digest, _)| digest.clone()).collect();
                let view = self.views.entry(node).or_default();
                view.batches.push(digests);
                for (digest, feed) in writes {
                    self.coverage.post_exclusion_count +=
                        usize::from(feed == LARGE_FEED && !view.known_removals.is_empty());
                    let recent = view.recent_entries.get(&feed).into_iter().flatten();
                    self.writes.insert(
                        digest,
                        Write {
                            node,
                            feed,
                            entry: None,
                            is_refused: false,
                            hidden_from: view.known_removals.clone(),
                            causal_past: recent.copied().collect(),
                        },
                    );
                }
                Ok(())
            }
            Record::Attached { digest, file } => {
                self.coverage.file_count += 1;
                self.files.add_file(digest, file);
                Ok(())
            }
            Record::OwnFiles { node, blob_ids } => self.check_own_files(node, &blob_ids),
            Record::DurableFiles { node, blob_ids } => {
                self.files.set_durable_ids(node, blob_ids);
                Ok(())
            }
            Record::Fetched { .. } => {
                self.coverage.fetched_file_count += 1;
                Ok(())
            }
            Record::Acknowledged { node, entries } => {
                self.coverage.acknowledged_count += entries.len();
                self.has_new_writes = true;
                self.observe_entries(node, &entries)
            }
            Record::Refused { digests, .. } => self.refuse_writes(&digests),
            Record::Timeline {
                node,
                entries,
                stored_elsewhere,
            } => {
                self.coverage.read_count += 1;
                self.views
                    .entry(node)
                    .or_default()
                    .stored_elsewhere
                    .extend(stored_elsewhere);
                self.observe_entries(node, &entries)?;
                self.check_order(node, entries.iter().rev(), None)
            }
            Record::Listed {
                node,
                start_index,
                entries,
            } => {
                self.coverage.read_count += 1;
                self.views.entry(node).or_default().last_list = entries.iter().copied().collect();
                self.observe_entries(node, &entries)?;
                self.check_order(node, entries.iter(), Some(1))?;
                if node == Node::Leaver && self.is_leaving {
                    return Ok(());
                }
                self.check_durability(node, start_index)?;
                self.check_atomicity(node)
            }
            Record::Stored { node, logs } => {
                self.views.entry(node).or_default().log_lengths = HashMap::from_iter(logs);
                Ok(())
            }
            Record::Chat {
                node,
                group,
                entries,
            } => {
                self.coverage.read_count += 1;
                self.observe_entries(node, &entries)?;
                self.check_chat(node, group, entries)
            }
            Record::Standing { node, removed } => self.check_standing(node, removed),
            Record::Leaving => {
                self.is_leaving = true;
                Ok(())
            }
            Record::Restored { node } => {
                self.coverage.restore_count += 1;
                self.views.remove(&node);
                self.files.handle_restore(node);
                Ok(())
            }
            Record::Isolated => {
                self.coverage.interruption_count +=
                    usize::from(std::mem::take(&mut self.has_new_writes));
                self.coverage.stored_elsewhere_count = self
                    .views
                    .values()
                    .map(|view| view.stored_elsewhere.len())
                    .sum();
                self.check_stored_elsewhere()
            }
            Record::Connected { nodes, duration_ms } => {
                self.coverage.delivery_check_count += 1;
                self.coverage.delivery_ms_max = self.coverage.delivery_ms_max.max(duration_ms);
                self.check_delivery(&nodes)
            }
        }
    }

    fn define_entry(&mut self, entry: Entry) -> Result<(), String> {
        let index = self.entries.len();
        self.entries.push(entry.clone());
        let description = self.describe_entry(index)?;
        let Some(write) = self.writes.get_mut(&entry.digest) else {
            return Err(format!("P2: no client wrote {description}"));
        };
        if write.entry.replace(index).is_some() {
            return Err(format!("P2: {description} repeats an earlier write"));
        }
        if write.is_refused {
            return Err(format!("P1: the refused write {description} was saved"));
        }
        match self
            .by_sequence
            .insert((entry.receipt.log_id, entry.receipt.sequence), index)
        {
            Some(_) => Err(format!("P2: {description} has two different values")),
            None => Ok(()),
        }
    }

    fn refuse_writes(&mut self, digests: &[String]) -> Result<(), String> {
        self.coverage.refused_count += digests.len();
        for digest in digests {
            match self.writes.get_mut(digest) {
                Some(write) if write.entry.is_none() => write.is_refused = true,
                _ => return Err(format!("P1: the refused write {digest} was saved")),
            }
        }
        Ok(())
    }

    fn observe_entries(&mut self, node: Node, entries: &[EntryIndex]) -> Result<(), String> {
        for &index in entries {
            let view = self.views.entry(node).or_default();
            if view.first_records.contains_key(&index) {
                continue;
            }
            view.first_records.insert(index, self.coverage.record_count);
            let write = self
                .entries
                .get(index)
                .and_then(|entry| self.writes.get(&entry.digest));
            let Some(write) = write.filter(|write| matches!(write.feed, Feed::Group(_))) else {
                continue;
            };
            let recent = view.recent_entries.entry(write.feed).or_default();
            recent.truncate(CAUSAL_PAST_LENGTH);
            recent.push_front(index);
            if write.feed == LARGE_FEED {
                view.known_removals.extend(&write.hidden_from);
            }
            let is_former_member = REMOVED_NODES.contains(&node) && write.feed == LARGE_FEED;
            if !node.is_subscribed(write.feed)
                && (!is_former_member || write.hidden_from.contains(&node))
            {
                return Err(format!(
                    "P3: {node:?} shows {} in {:?}",
                    self.describe_entry(index)?,
                    write.feed
                ));
            }
        }
        Ok(())
    }

    /// Checks that each log's sequences are consecutive, from `first_sequence` if it is given.
    fn check_order<'a>(
        &self,
        node: Node,
        entries: impl Iterator<Item = &'a EntryIndex>,
        first_sequence: Option<u64>,
    ) -> Result<(), String> {
        let mut next_sequences = HashMap::new();
        for &index in entries {
            let receipt = &self.get_entry(index)?.receipt;
            let expected = next_sequences.insert(&receipt.log_id, receipt.sequence + 1);
            if let Some(expected) = expected.or(first_sequence)
                && expected != receipt.sequence
            {
                return Err(format!(
                    "P2: {node:?} shows {}, expected sequence {expected}",
                    self.describe_entry(index)?
                ));
            }
        }
        Ok(())
    }

    fn check_durability(&self, node: Node, start_index: usize) -> Result<(), String> {
        let view = &self.views[&node];
        for (index, &record_index) in &view.first_records {
            if record_index < start_index && !view.last_list.contains(index) {
                return Err(format!(
                    "P1: {node:?} lost {}, which it acknowledged or showed at line {}",
                    self.describe_entry(*index)?,
                    record_index + 1
                ));
            }
        }
        Ok(())
    }

    fn check_atomicity(&self, node: Node) -> Result<(), String> {
        let view = &self.views[&node];
        let is_listed = |digest: &String| {
            self.writes[digest]
                .entry
                .is_some_and(|index| view.last_list.contains(&index))
        };
        match view
            .batches
            .iter()
            .find(|batch| batch.iter().any(is_listed) && !batch.iter().all(is_listed))
        {
            Some(batch) => Err(format!(
                "P1: {node:?} shows only part of the batch {batch:?}"
            )),
            None => Ok(()),
        }
    }

    fn check_stored_elsewhere(&self) -> Result<(), String> {
        for (node, view) in &self.views {
            for index in &view.stored_elsewhere {
                let receipt = &self.get_entry(*index)?.receipt;
                let is_holder = |view: &NodeView| {
                    view.last_list.contains(index)
                        || view.log_lengths.get(&receipt.log_id) >= Some(&receipt.sequence)
                };
                if !(self.views.iter()).any(|(other, view)| other != node && is_holder(view)) {
                    return Err(format!(
                        "P1: {node:?} reported {} as stored elsewhere, but no other node holds it",
                        self.describe_entry(*index)?
                    ));
                }
            }
        }
        Ok(())
    }

    fn find_write(&self, index: EntryIndex) -> Result<Option<&Write>, String> {
        Ok(self.writes.get(&self.get_entry(index)?.digest))
    }

    fn get_entry(&self, index: EntryIndex) -> Result<&Entry, String> {
        self.entries
            .get(index)
            .ok_or_else(|| format!("entry index {index} is undefined"))
    }

    fn describe_entry(&self, index: EntryIndex) -> Result<String, String> {
        let receipt = &self.get_entry(index)?.receipt;
        Ok(format!(
            "entry {} of log {:.12}",
            receipt.sequence, receipt.log_id
        ))
    }
}

#[cfg(test)]
mod tests;
