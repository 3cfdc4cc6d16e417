//! Deletes the files of entries that were deleted, evicted or purged.
//!
//! The transaction that removes an entry records a release. The files are deleted after its commit
//! and once all references are known, because equal files have one id.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::{BlobArea, ContentEntry, EntryCursor, EntryRow, LogRow};

use super::reference::parse_attachments;
use crate::app::Action;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    /// The pending releases, each under its own encoding.
    const RELEASES: Table<Vec<u8>, Release> = ("volatile/files/releases", Salvaged, User);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Release {
    /// This user deleted an entry that named the file.
    Upload(BlobId),
    /// Any other entry that named the file is gone. Anyone can name any file, so an upload stays.
    Copy(BlobId),
    /// The user left the group.
    Group(GroupId),
    /// The device has discarded its user. The retained databases go too if it has joined another one.
    User { has_other_user: bool },
}

impl App {
    pub(super) fn load_releases(&mut self) -> Result<()> {
        let saved = self.store.list_rows(RELEASES)?;
        self.attachments.releases = saved.into_iter().map(|(_, release)| release).collect();
        for group_id in self.list_known_group_ids() {
            self.release_group_if_purged(group_id)?;
        }
        Ok(())
    }

    /// Whether the files of some removed entries are still to be deleted.
    pub(crate) fn has_pending_releases(&self) -> bool {
        !self.attachments.releases.is_empty()
    }

    pub(crate) fn release_removed_entries(&mut self) -> Result<()> {
        self.report_unreferenced_attachments()?;
        let mut previous_topic = None;
        for log in self.store.take_shrunk_logs() {
            if previous_topic.replace(log.topic) != Some(log.topic) {
                self.emit_entries_event(log.topic);
            }
            self.report_lost_notifications(&log);
            self.unindex_erased_records(&log)?;
            self.release_log_references(&log)?;
            if let Some(group_id) = log.get_group_id() {
                self.release_group_if_purged(group_id)?;
            }
        }
        Ok(())
    }

    /// Reports the attachments of deleted entries that were never scanned, as on a node without files.
    fn report_unreferenced_attachments(&mut self) -> Result<()> {
        for item in self.store.take_erased_entries() {
            let mut blob_ids = Vec::new();
            for blob_id in self.read_attachments(&item)?.unwrap_or_default() {
                let key = self.load_reference(&item, blob_id)?.encode_key();
                blob_ids.extend(self.get_reference(&key)?.is_none().then_some(blob_id));
            }
            if !blob_ids.is_empty()
                && let Some(entry) = self.store.get_entry(item.log.key, item.entry.sequence)?
                && entry.is_erased
            {
                let author = item.log.author;
                self.push_action(Action::Emit(Event::AttachmentsDeleted { author, blob_ids }));
            }
        }
        Ok(())
    }

    /// Called when a client repeats the publication of `content`. An upload that it repeated too
    /// belongs to the existing entry, which may have been deleted since.
    pub(crate) fn release_repeated_uploads(&mut self, content: &[u8]) -> Result<()> {
        for blob_id in parse_attachments(content) {
            if self.store.get_blobs().is_unattached_upload(blob_id) {
                self.mark_attached(blob_id)?;
                self.record_release(Release::Upload(blob_id))?;
            }
        }
        Ok(())
    }

    /// Deletes every file once the open transaction, which discards the user, is committed.
    pub(crate) fn release_all_files(&mut self, has_other_user: bool) -> Result<()> {
        let blobs = self.store.get_blobs().clone();
        blobs.require_complete_index()?;
        for blob_id in BlobArea::READABLE
            .into_iter()
            .flat_map(|area| blobs.list_area_files(area))
        {
            blobs.set_unattached(blob_id, false);
            self.record_release(Release::Upload(blob_id))?;
        }
        self.record_release(Release::User { has_other_user })
    }

    /// Whether the deletions of [`Self::release_all_files`] are pending, and no full disk delays them.
    pub(crate) fn is_deleting_user_files(&self) -> bool {
        matches!(self.attachments.releases.last(), Some(Release::User { .. }))
            && !self.store.is_disk_full()
    }

    pub(super) fn record_release(&mut self, release: Release) -> Result<()> {
        self.attachments.releases.insert(release);
        Ok(self
            .store
            .put_row(RELEASES, &encode_value(&release), &release)?)
    }

    /// Deletes all files of the group if the user has left it. A restart repeats this.
    fn release_group_if_purged(&mut self, group_id: GroupId) -> Result<()> {
        if self.is_group_purged(group_id)? {
            self.attachments.releases.insert(Release::Group(group_id));
        }
        Ok(())
    }

    fn release_log_references(&mut self, log: &LogRow) -> Result<()> {
        let mut references = self.list_references(&(false, log.topic, log.head.log_id))?;
        if log.author == self.get_user_id() {
            references.extend(self.list_references(&(true, log.topic, log.head.log_id))?);
        }
        let current = self.store.get_log(&log.topic, &log.head.log_id)?;
        let mut deleted_ids = Vec::new();
        for reference in references {
            let entries = match &current {
                Some(log) => self.store.list_entries_at(log, reference.entry.sequence)?,
                None => Vec::new(),
            };
            let is_deleted = entries.iter().any(|entry| entry.is_erased);
            if self.may_name_file(log, entries, reference.blob_id)? {
                continue;
            }
            let release = match is_deleted && reference.is_own {
                true => Release::Upload(reference.blob_id),
                false => Release::Copy(reference.blob_id),
            };
            deleted_ids.extend(is_deleted.then_some(reference.blob_id));
            self.charge_file(reference.clone(), None)?;
            self.delete_reference(&reference)?;
            self.record_release(release)?;
        }
        if !deleted_ids.is_empty() {
            self.push_action(Action::Emit(Event::AttachmentsDeleted {
                author: log.author,
                blob_ids: deleted_ids,
            }));
        }
        Ok(())
    }

    /// Whether `blob_id` may belong to one of `entries`, which have the sequence of a reference to it.
    fn may_name_file(&self, log: &LogRow, entries: Vec<EntryRow>, blob_id: BlobId) -> Result<bool> {
        if entries.iter().all(|entry| !entry.is_erased) {
            return Ok(!entries.is_empty());
        }
        for entry in entries.into_iter().filter(|entry| !entry.is_erased) {
            let item = ContentEntry {
                log: log.clone(),
                entry,
                cursor: EntryCursor::default(),
            };
            if (self.read_attachments(&item)?).is_none_or(|blob_ids| blob_ids.contains(&blob_id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes and returns the files of the purged groups of a conversation that none of its messages names.
    fn delete_group_files(&mut self, group_id: GroupId) -> Result<Vec<BlobId>> {
        let (merged_ids, mut deleted_ids) = (self.list_merged_groups(group_id), Vec::new());
        for &merged_id in &merged_ids {
            if !self.is_group_purged(merged_id)? {
                continue;
            }
            for blob_id in self.store.get_blobs().list_group_files(merged_id) {
                let references = self.list_blob_references(blob_id)?.into_iter();
                let mut group_ids =
                    references.filter_map(|reference| reference.entry.get_group_id());
                if group_ids.all(|id| id == merged_id || !merged_ids.contains(&id)) {
                    (self.store.get_blobs()).remove_files(blob_id, &BlobArea::READABLE)?;
                    deleted_ids.push(blob_id);
                }
            }
        }
        Ok(deleted_ids)
    }

    /// Carries out the committed releases, and returns the files that no entry needs.
    pub(crate) fn delete_released_files(&mut self) -> Result<Vec<BlobId>> {
        let mut unused_ids = Vec::new();
        if self.attachments.releases.is_empty() || !self.are_scans_complete() {
            return Ok(unused_ids);
        }
        // A call has recorded these releases, and its commit may still fail.
        if matches!(self.attachments.releases.last(), Some(Release::User { .. }))
            && self.store.has_uncommitted_writes()
        {
            return Ok(unused_ids);
        }
        let blobs = self.store.get_blobs().clone();
        for release in std::mem::take(&mut self.attachments.releases) {
            match release {
                Release::Group(group_id) => unused_ids.extend(self.delete_group_files(group_id)?),
                Release::User { has_other_user } => {
                    if has_other_user {
                        self.store.delete_retained_stores()?;
                    }
                    self.store.delete_row(RELEASES, &encode_value(&release))?;
                }
                Release::Upload(blob_id) | Release::Copy(blob_id) => {
                    let references = self.list_blob_references(blob_id)?;
                    if release == Release::Upload(blob_id)
                        && !references.iter().any(|reference| reference.is_own)
                        && !blobs.is_unattached_upload(blob_id)
                    {
                        let own_path = (BlobArea::Own, blob_id);
                        if blobs.contains(own_path)
                            && references.iter().any(|reference| reference.kept_bytes > 0)
                        {
                            blobs.persist_file(own_path, (BlobArea::Replica, blob_id))?;
                        }
                        blobs.remove_files(blob_id, &[BlobArea::Own])?;
                    }
                    if references.is_empty() {
                        blobs.remove_files(
                            blob_id,
                            &[BlobArea::Replica, BlobArea::Cache, BlobArea::Partial],
                        )?;
                        unused_ids.push(blob_id);
                    }
                    self.store.delete_row(RELEASES, &encode_value(&release))?;
                }
            }
        }
        Ok(unused_ids)
    }
}
