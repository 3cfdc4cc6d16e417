//! The attachments in a handover.
//!
//! They travel in the sealed form that a mirror stores, so either end may be a member or a mirror.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::blob::{BLOCK_BYTES, BlobSeal, Block, FANOUT, MAX_BLOB_BYTES};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{BlobId, GroupId, Topic};
use shardfeed_store::{BlobArea, ContentEntry, EntryCursor, EntryRow, LogKind, LogRow};

use super::message::{ManifestFile, Receipt};
use crate::app::attachments::{LocalCopy, Reference};
use crate::{App, Result};

const SCAN_PAGE_ENTRIES: usize = 64;

/// This node's copy of an offered file, which may be incomplete.
pub(super) struct SealedFile {
    copy: LocalCopy,
    /// A mirror has none, because its copy is sealed.
    seal: Option<BlobSeal>,
    reference: Reference,
    size: u64,
}

/// The blocks of a file that have yet to be sent.
pub(super) struct FileUpload {
    file: SealedFile,
    blocks: VecDeque<Block>,
}

fn iter_block_offsets(start: u64, size: u64) -> impl Iterator<Item = u64> {
    (start..size.min(MAX_BLOB_BYTES)).step_by(BLOCK_BYTES)
}

/// Lists the header and the hashes of a file of `size` bytes. Each block follows the one that verifies it.
fn list_hash_blocks(size: u64) -> VecDeque<Block> {
    let (mut blocks, mut level) = (VecDeque::new(), 0);
    let mut block_count = size.div_ceil(BLOCK_BYTES as u64) as u32;
    while block_count > 1 {
        (level, block_count) = (level + 1, block_count.div_ceil(FANOUT));
        (0..block_count).for_each(|index| blocks.push_front(Block::Node { level, index }));
    }
    blocks.push_front(Block::Header);
    blocks
}

/// Returns `None` if `entry` is deleted or no message.
fn build_content_entry(log: &LogRow, entry: EntryRow) -> Option<ContentEntry> {
    let (header, _) = PayloadHeader::split_payload(&entry.payload).ok()?;
    (!entry.is_erased && header.kind == EntryKind::Content).then(|| ContentEntry {
        log: log.clone(),
        entry,
        cursor: EntryCursor::default(),
    })
}

impl SealedFile {
    /// Opens `file` if this node has accepted an entry that, as far as it can tell, names it. Otherwise
    /// it returns the receiver's result for the file.
    pub(super) fn open(
        app: &mut App,
        group_id: GroupId,
        file: &ManifestFile,
    ) -> Result<Result<Self, Receipt>> {
        // The logs precede the files, so the receipt already accounts for a missing entry.
        let mut receipt = Receipt::Complete;
        let log = app.store.get_log(&Topic::Group(group_id), &file.log_id)?;
        let Some(log) = log.filter(|log| log.kind == LogKind::Group) else {
            return Ok(Err(receipt));
        };
        if file.sequence > log.get_visible_length()
            && file.sequence > app.find_accepted_sequence(group_id, &log)?
            && file.sequence > app.find_accepted_branch_sequence(group_id, &log)?
            && file.sequence > app.find_agreed_sequence(group_id, &log)?
        {
            let entry = app.store.get_entry(log.key, file.sequence)?;
            let is_pending = entry.is_some_and(|entry| !entry.is_erased)
                && app.is_open_to_decision(group_id, &log)?;
            return Ok(Err(match is_pending {
                true => Receipt::AwaitingDecision,
                false => Receipt::WithoutLateEntries,
            }));
        }
        for chain in [&log].into_iter().chain(&app.store.list_branches(&log)?) {
            let entry = app.store.get_entry(chain.key, file.sequence)?;
            let Some(item) = entry.and_then(|entry| build_content_entry(&log, entry)) else {
                continue;
            };
            let blob_ids = match app.is_file_mirror(group_id) {
                _ if !file.sealed_id.is_in_group(group_id) => continue,
                true => Some(vec![file.sealed_id]),
                false => app.read_attachments(&item)?,
            };
            let is_offered =
                |id: &&BlobId| app.derive_sealed_id(group_id, &item, **id) == Some(file.sealed_id);
            if let Some(&blob_id) = blob_ids.iter().flatten().find(is_offered) {
                return Ok(Ok(Self {
                    copy: app.open_group_copy(group_id, blob_id),
                    seal: app.derive_blob_seal(&item, blob_id),
                    reference: app.load_reference(&item, blob_id)?,
                    size: file.size,
                }));
            }
            // A key that arrives later may open an entry that names the file.
            if blob_ids.is_none() {
                receipt = Receipt::Incomplete;
            }
        }
        Ok(Err(receipt))
    }

    pub(super) fn get_blob_id(&self) -> BlobId {
        self.reference.blob_id
    }

    /// Whether this user wrote the file's entry.
    pub(super) fn is_own(&self) -> bool {
        self.reference.is_own
    }

    pub(super) fn encode_reference_key(&self) -> Vec<u8> {
        self.reference.encode_key()
    }

    /// Returns the size if this node has a durable or a complete copy. A durable copy that does not
    /// verify is offered too, because the read error may be temporary.
    pub(super) fn find_offered_size(&mut self, app: &App) -> Option<u64> {
        let has_header = self.copy.read_block(Block::Header).is_ok();
        self.size = self.copy.get_size().unwrap_or(0);
        let is_durable = self.find_durable_area(app).is_some();
        (is_durable || has_header && self.count_held_bytes() == self.size).then_some(self.size)
    }

    pub(super) fn is_block_corrupt(&mut self, block: Block) -> bool {
        self.copy.is_block_corrupt(block)
    }

    fn find_durable_area(&self, app: &App) -> Option<BlobArea> {
        let mut areas = BlobArea::DURABLE.into_iter();
        areas.find(|area| app.store.get_blobs().contains((*area, self.get_blob_id())))
    }

    pub(super) fn start_upload(self, offset: u64) -> FileUpload {
        let mut blocks = list_hash_blocks(self.size);
        blocks.extend(iter_block_offsets(offset, self.size).map(Block::at_offset));
        FileUpload { blocks, file: self }
    }

    pub(super) fn into_download(self) -> Self {
        Self {
            copy: self.copy.into_retained(),
            ..self
        }
    }

    /// The repair of a damaged copy needs no further space.
    pub(super) fn has_capacity(&self, app: &App) -> Result<bool> {
        let is_repair =
            self.find_durable_area(app).is_some() && self.copy.get_size() == Some(self.size);
        Ok(is_repair || app.has_capacity_for_file(&self.reference, self.size)?)
    }

    /// Returns the length of the prefix that an earlier session or a download left here.
    pub(super) fn count_held_bytes(&mut self) -> u64 {
        iter_block_offsets(0, self.size)
            .find(|offset| self.copy.read_block(Block::at_offset(*offset)).is_err())
            .unwrap_or(self.size)
    }

    /// Drops an invalid block, so that [`Self::persist_copy`] fails and the other files still arrive.
    pub(super) fn insert_block(&mut self, block: Block, mut bytes: Vec<u8>) {
        if block != Block::Header && self.copy.get_size() != Some(self.size)
            || self.copy.load_ancestors(block).is_err()
        {
            return;
        }
        if let Some(seal) = &self.seal {
            self.copy.apply_seal(seal, block, &mut bytes);
        }
        if let Err(error) = self.copy.insert_block(block, &bytes) {
            tracing::debug!(%error, "dropping a block of a handover");
        }
    }

    /// Makes the file durable if it is complete and fits.
    pub(super) fn persist_copy(&mut self, app: &mut App) -> Result<Receipt> {
        if self.reference_durable_copy(app)? {
            return Ok(Receipt::Complete);
        }
        if self.copy.read_block(Block::Header).is_ok()
            && self.copy.get_size() == Some(self.size)
            && self.count_held_bytes() == self.size
            && self.has_capacity(app)?
        {
            self.copy.persist(match self.find_durable_area(app) {
                _ if self.reference.is_own => BlobArea::Own,
                area => area.unwrap_or(BlobArea::Replica),
            })?;
        }
        Ok(match self.reference_durable_copy(app)? {
            true => Receipt::Complete,
            false => Receipt::Incomplete,
        })
    }

    /// Keeps this node's durable copy for the offered entry. Returns whether it has one that verifies.
    pub(super) fn reference_durable_copy(&mut self, app: &mut App) -> Result<bool> {
        let Some(size) = self.copy.verify_durable_size() else {
            return Ok(false);
        };
        let stored = app.get_reference(&self.reference.encode_key())?;
        if (stored.as_ref()).is_none_or(|stored| !stored.is_own && stored.kept_bytes == 0) {
            app.charge_file(stored.unwrap_or_else(|| self.reference.clone()), Some(size))?;
            app.charge_sealed_copy(self.get_blob_id())?;
        }
        Ok(true)
    }
}

impl FileUpload {
    /// Returns the next sealed block, or `None` at the end. The error is a block that is damaged.
    pub(super) fn read_next_block(&mut self) -> Result<Option<(Block, Vec<u8>)>, Block> {
        let Some(block) = self.blocks.pop_front() else {
            return Ok(None);
        };
        let mut bytes = self.file.copy.read_block(block)?;
        if let Some(seal) = &self.file.seal {
            self.file.copy.apply_seal(seal, block, &mut bytes);
        }
        Ok(Some((block, bytes)))
    }
}

impl App {
    /// Lists, without sizes, each entry's attachments of which this node holds any block, whoever else
    /// confirmed them: that node may be gone. The user's own come last.
    pub(super) fn list_handover_files(&self, group_id: GroupId) -> Result<Vec<ManifestFile>> {
        self.store.get_blobs().require_complete_index()?;
        let (topic, mut files) = (Topic::Group(group_id), Vec::new());
        if self.is_file_mirror(group_id) {
            let references = self.list_topic_references(false, Some(topic))?.into_iter();
            files.extend(references.map(|reference| ManifestFile {
                log_id: reference.entry.log_id,
                sequence: reference.entry.sequence,
                sealed_id: reference.blob_id,
                size: 0,
            }));
        } else if self.store.get_blobs().get_used_bytes() > 0 {
            let mut logs = self.store.list_logs_of_kind(&topic, LogKind::Group)?;
            logs.sort_by_key(|log| log.author == self.get_user_id());
            for log in logs {
                files.extend(self.list_log_files(group_id, &log)?);
            }
        }
        Ok(files)
    }

    /// Reads the entries of `log` and its branches, because the scan for references may be behind.
    fn list_log_files(&self, group_id: GroupId, log: &LogRow) -> Result<Vec<ManifestFile>> {
        let (blobs, mut files) = (self.store.get_blobs(), Vec::new());
        for chain in [log].into_iter().chain(&self.store.list_branches(log)?) {
            for start in (1..=chain.head.sequence).step_by(SCAN_PAGE_ENTRIES) {
                let end = (start + SCAN_PAGE_ENTRIES as u64 - 1).min(chain.head.sequence);
                for entry in self.store.read_entries(chain.key, start..=end)? {
                    let Some(item) = build_content_entry(log, entry) else {
                        continue;
                    };
                    for blob_id in self.read_attachments(&item)?.unwrap_or_default() {
                        if (BlobArea::READABLE.iter()).any(|area| blobs.contains((*area, blob_id)))
                            && !self.is_file_of_other_chat(group_id, blob_id)
                            && let Some(sealed_id) = self.derive_sealed_id(group_id, &item, blob_id)
                        {
                            files.push(ManifestFile {
                                log_id: log.head.log_id,
                                sequence: item.entry.sequence,
                                sealed_id,
                                size: 0,
                            });
                        }
                    }
                }
            }
        }
        Ok(files)
    }

    /// Whether `blob_id` was uploaded for another chat, so that it never verifies in `group_id`.
    fn is_file_of_other_chat(&self, group_id: GroupId, blob_id: BlobId) -> bool {
        let contains_file = |ids: Vec<GroupId>| ids.into_iter().any(|id| blob_id.is_in_group(id));
        !blob_id.is_in_group(group_id)
            && !contains_file(self.list_merged_groups(group_id))
            && contains_file(self.list_known_group_ids())
    }

    /// Whether the files of all `reference_keys` are kept and fit together. A mirror admits each file
    /// in place of older ones, which may belong to the same handover.
    pub(super) fn are_files_kept(&mut self, reference_keys: &BTreeSet<Vec<u8>>) -> Result<bool> {
        self.update_mirror_quotas()?;
        let (blobs, mut replica_sizes) = (self.store.get_blobs(), BTreeMap::new());
        for key in reference_keys {
            let Some(reference) = self.get_reference(key)? else {
                return Ok(false);
            };
            if blobs.contains((BlobArea::Replica, reference.blob_id)) {
                replica_sizes.insert(reference.blob_id, reference.kept_bytes);
            } else if !blobs.contains((BlobArea::Own, reference.blob_id)) {
                return Ok(false);
            }
        }
        Ok(replica_sizes.values().sum::<u64>() <= self.get_replica_limit())
    }

    /// Returns a mirror's id of the attachment that this node stores as `blob_id`.
    fn derive_sealed_id(
        &self,
        group_id: GroupId,
        item: &ContentEntry,
        blob_id: BlobId,
    ) -> Option<BlobId> {
        if self.is_file_mirror(group_id) {
            return Some(blob_id);
        }
        let alias = self.derive_blob_seal(item, blob_id)?.derive_alias();
        Some(BlobId::for_sealed_copy(group_id, alias))
    }

    fn open_group_copy(&self, group_id: GroupId, blob_id: BlobId) -> LocalCopy {
        if self.is_file_mirror(group_id) {
            LocalCopy::for_sealed_id(self.store.get_blobs().clone(), blob_id)
        } else {
            self.open_attachment(blob_id, Some(group_id))
        }
    }
}
