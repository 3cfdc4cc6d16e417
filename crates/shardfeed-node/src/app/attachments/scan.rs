//! Finds the references in entries that have arrived.
//!
//! This user's entries are scanned in the transaction that stores them. Other entries are scanned in
//! the background, and only on a node that holds, fetches or may prefetch a file.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{BlobId, GroupId, Instant, UserId};

use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The scan of one author's entries, and that of all entries.
    const SCANS: Table<Option<UserId>, Scan> = ("volatile/files/scans", Derived, User);
}

/// New entries wait this long for the background scan, so that one slice covers many commits.
const SCAN_DELAY: Duration = Duration::from_millis(500);
/// A scan that finds nothing is saved only after this many positions, which a restart repeats.
const UNSAVED_POSITION_COUNT_MAX: u64 = 4_096;

#[derive(Default)]
pub(super) struct Scans {
    own: Scan,
    all: Scan,
    is_requested: bool,
    due_at: Option<Instant>,
}

#[derive(Default, Clone, Serialize, Deserialize)]
struct Scan {
    /// The last arrival position that was scanned.
    position: u64,
    saved_position: u64,
    /// For each group with an undecryptable entry: the position before the first one, and the
    /// number of readable epochs at that time.
    gaps: BTreeMap<GroupId, (u64, usize)>,
}

impl App {
    pub(super) fn load_scans(&mut self) -> Result<()> {
        let load_scan = |author| self.store.get_row(SCANS, &author);
        let (own, all) = (load_scan(Some(self.get_user_id()))?, load_scan(None)?);
        self.attachments.scans = Scans {
            own: own.unwrap_or_default(),
            all: all.unwrap_or_default(),
            is_requested: false,
            due_at: Some(self.now),
        };
        Ok(())
    }

    /// Scans other users' entries at once and from now on, because a file is about to be fetched.
    pub(crate) fn request_attachment_scan(&mut self) {
        self.attachments.scans.is_requested = true;
        self.attachments.scans.due_at = Some(self.now);
    }

    pub(super) fn scan_own_entries(&mut self) -> Result<()> {
        if self.store.has_uncommitted_writes() {
            self.attachments.scans.is_requested |= !self.config.is_relay
                && !self.needs_full_scan()
                && (self.list_known_group_ids().into_iter()).any(|id| self.is_chat_prefetched(id));
            self.attachments.scans.own =
                self.run_scan_slice(self.attachments.scans.own.clone(), Some(self.get_user_id()))?;
        }
        if !self.are_scans_complete() {
            self.attachments
                .scans
                .due_at
                .get_or_insert(self.now + SCAN_DELAY);
        }
        Ok(())
    }

    /// Runs the slices that would otherwise follow after [`SCAN_DELAY`].
    pub(crate) fn run_pending_scan(&mut self) -> Result<()> {
        if let Some(due_at) = &mut self.attachments.scans.due_at {
            *due_at = self.now;
        }
        self.handle_scan_timeout()
    }

    /// Runs one slice of each scan, if it is due.
    pub(crate) fn handle_scan_timeout(&mut self) -> Result<()> {
        let now = self.now;
        if self
            .attachments
            .scans
            .due_at
            .take_if(|due_at| *due_at <= now)
            .is_none()
            || self.store.is_disk_full()
        {
            return Ok(());
        }
        self.attachments.scans.own =
            self.run_scan_slice(self.attachments.scans.own.clone(), Some(self.get_user_id()))?;
        if self.needs_full_scan() {
            self.attachments.scans.all =
                self.run_scan_slice(self.attachments.scans.all.clone(), None)?;
        }
        self.attachments.scans.due_at = (!self.are_scans_complete()).then_some(now);
        Ok(())
    }

    pub(super) fn poll_scan_timeout(&self) -> Option<Instant> {
        self.attachments.scans.due_at
    }

    /// Whether every reference that matters on this node is known.
    pub(super) fn are_scans_complete(&self) -> bool {
        let is_complete = |scan: &Scan| {
            scan.position >= self.store.get_last_position()
                && scan
                    .gaps
                    .iter()
                    .all(|(group_id, gap)| !self.has_new_key(*group_id, *gap))
        };
        let scans = &self.attachments.scans;
        is_complete(&scans.own) && (!self.needs_full_scan() || is_complete(&scans.all))
    }

    /// Whether an entry that no scan has reached names `blob_id`. It writes nothing, but starts the scan.
    pub(super) fn is_named_by_unscanned_entry(&mut self, blob_id: BlobId) -> Result<bool> {
        self.request_attachment_scan();
        let scans = &self.attachments.scans;
        let mut position = (scans.own.position).min(scans.all.position);
        for (group_id, gap) in scans.own.gaps.iter().chain(&scans.all.gaps) {
            if self.has_new_key(*group_id, *gap) {
                position = position.min(gap.0);
            }
        }
        while position < self.store.get_last_position() {
            let (items, end) = self.store.list_arrivals(position, None)?;
            for item in items {
                if (self.read_attachments(&item)?).is_some_and(|ids| ids.contains(&blob_id)) {
                    return Ok(true);
                }
            }
            position = end;
        }
        Ok(false)
    }

    fn needs_full_scan(&self) -> bool {
        self.attachments.scans.is_requested || self.store.get_blobs().get_used_bytes() > 0
    }

    fn has_new_key(&self, group_id: GroupId, (_, epoch_count): (u64, usize)) -> bool {
        self.count_readable_epochs(group_id) != epoch_count
    }

    fn run_scan_slice(&mut self, mut scan: Scan, author: Option<UserId>) -> Result<Scan> {
        for (_, (position, _)) in scan
            .gaps
            .extract_if(.., |group_id, gap| self.has_new_key(*group_id, *gap))
        {
            scan.position = scan.position.min(position);
        }
        if scan.position >= self.store.get_last_position() {
            return Ok(scan);
        }
        let (items, end) = self.store.list_arrivals(scan.position, author)?;
        let mut has_written = false;
        for item in items {
            let group_id = item.log.get_group_id();
            if (item.log.author == self.get_user_id()) != author.is_some()
                || group_id.is_some_and(|group_id| self.is_file_mirror(group_id))
            {
                continue;
            }
            let blob_ids = self.read_attachments(&item)?;
            if let (None, Some(group_id)) = (&blob_ids, group_id) {
                let gap = (
                    item.cursor.position - 1,
                    self.count_readable_epochs(group_id),
                );
                scan.gaps.entry(group_id).or_insert(gap);
            }
            let mut new_ids = Vec::new();
            for blob_id in blob_ids.unwrap_or_default() {
                let reference = self.load_reference(&item, blob_id)?;
                // A repeated scan must not attach an upload to an earlier entry, or fetch a file again.
                match (
                    self.get_reference(&reference.encode_key())?,
                    reference.is_own,
                ) {
                    (Some(_), _) => {}
                    (None, true) => self.mark_attached(blob_id)?,
                    (None, false) => new_ids.push(blob_id),
                }
                self.save_reference(&reference)?;
                has_written = true;
                if reference.is_own {
                    self.queue_reference(reference);
                }
            }
            self.queue_prefetches(&item, &new_ids)?;
        }
        scan.position = end;
        if has_written || end.abs_diff(scan.saved_position) >= UNSAVED_POSITION_COUNT_MAX {
            scan.saved_position = end;
            self.store.put_row(SCANS, &author, &scan)?;
        }
        Ok(scan)
    }
}
