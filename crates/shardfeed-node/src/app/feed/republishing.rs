//! Publishing again what a fork of this device's own log has hidden.
//!
//! A host that cannot detect a restored store forks a log by an ordinary fault. The fork stays
//! flagged and its branches stay stored, and a copy of each entry goes to a new log.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::ops::ControlFlow;

use serde_json::Value;
use shardfeed_core::log::{EntryKind, PayloadHeader, Tombstone};
use shardfeed_core::tree::Record;
use shardfeed_core::{Hash, Topic};
use shardfeed_store::{ContentEntry, EntryCursor, EntryRow, LogKind, LogRow};

use super::branches::has_kind;
use super::terms::read_reference;
use super::{Audience, Entry, PageRequest, PublishedEntry};
use crate::{App, Error, Result};

/// Maps the id of an entry on a branch to its copy.
const COPIES_NAMESPACE: &str = "republished entries/v1";
/// The fields of a content that name another entry, which may have a copy.
const REFERENCE_FIELDS: [&str; 2] = ["reply_to", "target"];

/// What an entry and its copy have in common: the timestamp, and the content without references.
type EntryKey = (u64, String);

fn compute_entry_key(timestamp_ms: u64, content: &[u8]) -> EntryKey {
    let mut fields: serde_json::Map<_, _> = serde_json::from_slice(content).unwrap_or_default();
    fields.retain(|name, _| !REFERENCE_FIELDS.contains(&name.as_str()));
    (timestamp_ms, Value::Object(fields).to_string())
}

fn read_deleted_id(row: &EntryRow) -> Option<Hash> {
    let (_, body) = PayloadHeader::split_payload(&row.payload).ok()?;
    let tombstone = Tombstone::from_bytes(body).ok();
    tombstone
        .filter(|_| has_kind(row, EntryKind::Tombstone))?
        .entry_hash
}

impl App {
    /// Copies the entries on the branches of this device's logs in `topic`, and repeats their
    /// deletions. It does nothing while the device may not publish there.
    pub(super) fn republish_branches(&mut self, topic: Topic) -> Result<()> {
        let is_own_topic = match topic {
            Topic::User(user_id) => user_id == self.get_user_id(),
            Topic::Group(group_id) => Some(group_id) != self.get_own_devices_group_id(),
            Topic::PrivateShards(_) | Topic::Inbox(_) => false,
        };
        if !is_own_topic {
            return Ok(());
        }
        let logs = self.store.list_author_logs(&topic, &self.get_user_id())?;
        let mut originals = Vec::new();
        for log in logs.iter().filter(|log| log.fork_sequence.is_some()) {
            if let Some(audience) = self.find_republishing_audience(log)? {
                self.repeat_branch_deletions(log)?;
                let entries = self.list_uncopied_entries(log)?.into_iter();
                originals.extend(entries.map(|entry| (log, audience.clone(), entry)));
            }
        }
        // A reply needs the copy of its parent.
        originals.sort_by_key(|(.., entry)| (entry.timestamp, entry.sequence));
        let mut candidates = BTreeMap::new();
        for (log, audience, entry) in originals {
            let candidates = match candidates.entry(log.head.log_id) {
                btree_map::Entry::Occupied(entry) => entry.into_mut(),
                btree_map::Entry::Vacant(entry) => {
                    entry.insert(self.list_copy_candidates(log, &logs)?)
                }
            };
            let key = compute_entry_key(entry.timestamp, entry.content.get().as_bytes());
            let existing = candidates.get_mut(&key).and_then(Vec::pop);
            let copy = existing.map_or_else(|| self.publish_copy(&audience, &entry), Ok)?;
            self.store
                .put_value(COPIES_NAMESPACE, &entry.entry_id.0, &copy)?;
        }
        Ok(())
    }

    /// Returns the audience of `log` if this device wrote it and may publish there now.
    fn find_republishing_audience(&mut self, log: &LogRow) -> Result<Option<Audience>> {
        let audience = match (log.kind, log.scope.as_purpose(), log.get_group_id()) {
            (LogKind::Public, Some(purpose), _) => Audience::Public(purpose.to_owned()),
            (LogKind::Group, _, Some(group_id))
                if self.require_posting_right(group_id).is_ok()
                    && self.seal_group_content(group_id, &[]).is_ok() =>
            {
                Audience::Group(group_id)
            }
            _ => return Ok(None),
        };
        let is_own = self.store.describe_leaf(log)?.shard.device_id == self.get_device_id();
        Ok((is_own && self.require_active_device().is_ok()).then_some(audience))
    }

    /// A tombstone on a branch is in no prefix, and does not name the copy of its target.
    fn repeat_branch_deletions(&mut self, log: &LogRow) -> Result<()> {
        let mut deleted_ids = BTreeSet::new();
        for branch in self.store.list_branches(log)? {
            self.store.visit_entries(branch.key, 1..=u64::MAX, |row| {
                deleted_ids.extend(read_deleted_id(&row));
                ControlFlow::Continue(())
            })?;
        }
        for entry_id in deleted_ids {
            let copy_id = self.get_copy(entry_id)?.map(|copy| copy.entry_id);
            for entry_id in copy_id.into_iter().chain([entry_id]) {
                match self.delete_entry(entry_id) {
                    Err(Error::NotFound(_)) => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Lists the entries on the branches of `log` that have no copy, and deletes those whose copy is
    /// deleted.
    fn list_uncopied_entries(&mut self, log: &LogRow) -> Result<Vec<Entry>> {
        let (mut entries, mut page) = (BTreeMap::new(), PageRequest::default());
        loop {
            let list = self.list_branch_entries(log.head.log_id, &page)?;
            entries
                .extend((list.entries.into_iter()).map(|item| (item.entry.entry_id, item.entry)));
            page.after = list.next;
            if page.after.is_none() {
                break;
            }
        }
        let mut uncopied = Vec::new();
        for (entry_id, entry) in entries {
            match self.get_copy(entry_id)? {
                None => uncopied.push(entry),
                Some(copy) if self.is_copy_deleted(log.topic, copy)? => {
                    self.delete_hidden_entry(entry_id)?
                }
                Some(_) => {}
            }
        }
        Ok(uncopied)
    }

    fn get_copy(&self, entry_id: Hash) -> Result<Option<PublishedEntry>> {
        Ok(self.store.get_value(COPIES_NAMESPACE, &entry_id.0)?)
    }

    fn is_copy_deleted(&self, topic: Topic, copy: PublishedEntry) -> Result<bool> {
        let Some(log) = self.store.get_log(&topic, &copy.log_id)? else {
            return Ok(false);
        };
        let rows = self.store.list_entries_at(&log, copy.sequence)?;
        Ok((rows.iter()).any(|row| row.hash == copy.entry_id && row.is_erased))
    }

    /// Lists the entries of `logs` that another copy of this store may have published as copies of
    /// entries of the `forked` log.
    fn list_copy_candidates(
        &self,
        forked: &LogRow,
        logs: &[LogRow],
    ) -> Result<BTreeMap<EntryKey, Vec<PublishedEntry>>> {
        let copies = (self.store).list_values::<PublishedEntry>(COPIES_NAMESPACE, &[])?;
        let assigned_ids = BTreeSet::from_iter(copies.iter().map(|(_, copy)| copy.entry_id));
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for log in logs.iter().filter(|log| {
            (log.kind, &log.scope) == (forked.kind, &forked.scope) && log.key != forked.key
        }) {
            for entry in self.store.read_entries(log.key, 1..=log.head.sequence)? {
                let published = PublishedEntry {
                    entry_id: entry.hash,
                    log_id: log.head.log_id,
                    sequence: entry.sequence,
                };
                let (log, cursor) = (log.clone(), EntryCursor::default());
                if has_kind(&entry, EntryKind::Content)
                    && !assigned_ids.contains(&entry.hash)
                    && let Some(text) = self.read_plaintext(&ContentEntry { log, entry, cursor })?
                {
                    let key = compute_entry_key(text.timestamp_ms, &text.content);
                    candidates.entry(key).or_default().push(published);
                }
            }
        }
        Ok(candidates)
    }

    /// Publishes `entry` with its own timestamp, and with references to the copies of its parents.
    fn publish_copy(&mut self, audience: &Audience, entry: &Entry) -> Result<PublishedEntry> {
        let mut content = entry.content.get().to_owned();
        let fields = serde_json::from_str(&content).unwrap_or_default();
        for name in REFERENCE_FIELDS {
            if let Some(entry_id) = read_reference(&fields, name)
                && let Some(copy) = self.get_copy(entry_id)?
            {
                content = content.replace(&entry_id.to_string(), &copy.entry_id.to_string());
            }
        }
        let wall_clock_ms = std::mem::replace(&mut self.wall_clock_ms, entry.timestamp);
        let published = self.publish_bytes(audience, &[content]);
        self.wall_clock_ms = wall_clock_ms;
        Ok(published?[0])
    }
}
