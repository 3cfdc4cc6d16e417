//! The review of public entries that lie beyond the cut-off of one of the user's devices.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use serde::Serialize;
use shardfeed_core::log::{EntryKind, PayloadHeader, Tombstone};
use shardfeed_core::replica::Head;
use shardfeed_core::tree::Record;
use shardfeed_core::{DeviceId, Hash, Topic};
use shardfeed_store::{ContentEntry, EntryCursor, LogKey, LogKind};

use super::paging::encode_cursor;
use super::{Entry, MAX_PAGE_LIMIT, PageRequest};
use crate::{App, Error, Result};

/// A page ends once its payloads reach this size.
const MAX_PAGE_BYTES: usize = 8 << 20;

/// A public entry that a revoked or suspended device wrote, and that its cut-off does not cover.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct LateEntry {
    /// The entry.
    #[serde(flatten)]
    pub entry: Entry,
    /// The device that wrote it.
    #[schema(value_type = String)]
    pub device_id: DeviceId,
}

/// A page of late entries.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct LateEntryList {
    /// The entries, each log's in sequence order.
    pub entries: Vec<LateEntry>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

impl App {
    /// Lists the user's late entries. Only peers that had accepted one before the revocation show it.
    pub fn list_late_entries(&mut self, page: &PageRequest) -> Result<LateEntryList> {
        let (limit, mut items, mut byte_count) = (page.get_limit()?, Vec::new(), 0);
        let mut is_complete = true;
        self.visit_late_entries(page.decode_cursor()?, |device_id, item| {
            if items.len() == limit || byte_count >= MAX_PAGE_BYTES {
                is_complete = false;
                return ControlFlow::Break(());
            }
            byte_count += item.entry.payload.len();
            items.push((device_id, item));
            ControlFlow::Continue(())
        })?;
        let last = items.last().filter(|_| !is_complete);
        let next = last.map(|(_, item)| encode_cursor((item.log.key, item.entry.sequence)));
        let mut entries = Vec::new();
        for (device_id, item) in items {
            entries.extend(
                self.decode_entry(&item)?
                    .map(|entry| LateEntry { entry, device_id }),
            );
        }
        Ok(LateEntryList { entries, next })
    }

    /// Shows the late entries `entry_ids`, and those before them in their logs, to everyone. Only the
    /// primary device can.
    pub fn keep_late_entries(&mut self, entry_ids: &[Hash]) -> Result<()> {
        let mut heads_by_device = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (device_id, _, head) in self.find_late_entries(entry_ids)? {
            heads_by_device
                .entry(device_id)
                .or_default()
                .insert(head.log_id, head);
        }
        heads_by_device
            .into_iter()
            .try_for_each(|(device_id, heads)| {
                self.extend_cutoffs(device_id, heads.into_values().collect())
            })
    }

    /// Deletes the late entries `entry_ids` on every peer, whether or not it shows them.
    pub fn delete_late_entries(&mut self, entry_ids: &[Hash]) -> Result<()> {
        self.require_active_device()?;
        let mut tombstones_by_purpose = BTreeMap::<_, Vec<_>>::new();
        for (
            _,
            purpose,
            Head {
                log_id, sequence, ..
            },
        ) in self.find_late_entries(entry_ids)?
        {
            let tombstones = tombstones_by_purpose.entry(purpose).or_default();
            tombstones.push(Tombstone { log_id, sequence }.to_bytes());
        }
        for (purpose, tombstones) in tombstones_by_purpose {
            let spec = self.get_public_spec(&purpose)?;
            // A deletion proof extends to the next signature, so each tombstone gets its own.
            for tombstone in tombstones {
                self.append_entries(&spec, EntryKind::Tombstone, &[tombstone])?;
            }
        }
        Ok(())
    }

    /// Returns the device, purpose and position of each of `entry_ids`, each log's in sequence order.
    fn find_late_entries(&self, entry_ids: &[Hash]) -> Result<Vec<(DeviceId, String, Head)>> {
        if entry_ids.len() > MAX_PAGE_LIMIT {
            return Err(Error::LimitExceeded(format!(
                "entry_ids has {} elements, above the limit of {MAX_PAGE_LIMIT}",
                entry_ids.len()
            )));
        }
        let (mut missing_ids, mut found) = (BTreeSet::from_iter(entry_ids), Vec::new());
        self.visit_late_entries(None, |device_id, ContentEntry { log, entry, .. }| {
            if missing_ids.remove(&entry.hash) {
                let head = Head {
                    sequence: entry.sequence,
                    hash: entry.hash,
                    ..log.head
                };
                found.push((
                    device_id,
                    log.scope.as_purpose().unwrap_or_default().to_owned(),
                    head,
                ));
            }
            if missing_ids.is_empty() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })?;
        missing_ids.first().map_or(Ok(found), |entry_id| {
            Err(Error::NotFound(format!(
                "entry {entry_id} is not a late entry of this user"
            )))
        })
    }

    fn visit_late_entries(
        &self,
        after: Option<(LogKey, u64)>,
        mut visit: impl FnMut(DeviceId, ContentEntry) -> ControlFlow<()>,
    ) -> Result<()> {
        let topic = Topic::User(self.get_user_id());
        for log in self.store.list_logs_of_kind(&topic, LogKind::Public)? {
            if log.visible_limit.is_none() || log.scope.as_purpose().is_none() {
                continue;
            }
            let cut_off = self.store.get_late_cut_off(&log)?.or(log.visible_limit);
            let last_skipped = match after {
                Some((key, _)) if key > log.key => continue,
                Some((key, sequence)) if key == log.key => cut_off.max(Some(sequence)),
                _ => cut_off,
            };
            let device_id = self.store.describe_leaf(&log)?.shard.device_id;
            let sequences = last_skipped.unwrap_or(0).saturating_add(1)..=log.head.sequence;
            let mut flow = ControlFlow::Continue(());
            self.store.visit_entries(log.key, sequences, |entry| {
                let header = PayloadHeader::split_payload(&entry.payload);
                if !entry.is_erased
                    && header.is_ok_and(|(header, _)| header.kind == EntryKind::Content)
                {
                    let (log, cursor) = (log.clone(), EntryCursor::default());
                    flow = visit(device_id, ContentEntry { log, entry, cursor });
                }
                flow
            })?;
            if flow.is_break() {
                break;
            }
        }
        Ok(())
    }
}
