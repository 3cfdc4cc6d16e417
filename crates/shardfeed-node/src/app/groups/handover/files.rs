//! The attachments in a handover.
//!
//! They travel in the sealed form that a mirror stores, so either end may be a member or a mirror.

use std::collections::{BTreeMap, VecDeque};

use shardfeed_core::blob::{BLOCK_BYTES, BlobSeal, Block, FANOUT};
use shardfeed_core::{BlobId, GroupId, Topic};
use shardfeed_store::{BlobArea, ContentEntry, LogRow};

use super::find_shown_limit;
use super::message::OfferedFile;
use crate::app::attachments::{EntryAddress, LocalCopy, MAX_REPLICA_BYTES, Reference};
use crate::{App, Result};

/// It lists the hashes of all data blocks of a file that has several.
const HASH_BLOCK: Block = Block::Node { level: 1, index: 0 };
const _: () = assert!(MAX_REPLICA_BYTES <= FANOUT as u64 * BLOCK_BYTES as u64);

/// This node's copy of an offered file, which may be incomplete.
pub(super) struct SealedFile {
    copy: LocalCopy,
    /// A mirror has none, because its copy is sealed.
    seal: Option<BlobSeal>,
    reference: Reference,
    size: u64,
    log: LogRow,
}

/// The blocks of a file that have yet to be sent.
pub(super) struct FileUpload {
    file: SealedFile,
    blocks: VecDeque<Block>,
}

fn iter_block_offsets(start: u64, size: u64) -> impl Iterator<Item = u64> {
    (start..size.min(MAX_REPLICA_BYTES)).step_by(BLOCK_BYTES)
}

impl SealedFile {
    /// Returns `None` unless this node holds the entry and, as far as it can tell, that names the file.
    pub(super) fn open(app: &App, group_id: GroupId, file: &OfferedFile) -> Result<Option<Self>> {
        let Some(item) = app.get_stored_entry(EntryAddress {
            topic: Topic::Group(group_id),
            log_id: file.log_id,
            sequence: file.sequence,
        })?
        else {
            return Ok(None);
        };
        let blob_id = if app.is_file_mirror(group_id) {
            Some(file.sealed_id).filter(|sealed_id| sealed_id.is_in_group(group_id))
        } else {
            let mut blob_ids = app.read_attachments(&item)?.into_iter().flatten();
            blob_ids.find(|id| app.derive_sealed_id(group_id, &item, *id) == Some(file.sealed_id))
        };
        let Some(blob_id) = blob_id else {
            return Ok(None);
        };
        Ok(Some(Self {
            copy: app.open_group_copy(group_id, blob_id),
            seal: app.derive_blob_seal(&item, blob_id),
            reference: app.load_reference(&item, blob_id)?,
            size: file.size,
            log: item.log,
        }))
    }

    pub(super) fn start_upload(self, offset: u64) -> FileUpload {
        let hash_block = (self.size > BLOCK_BYTES as u64).then_some(HASH_BLOCK);
        let data_blocks = iter_block_offsets(offset, self.size).map(Block::at_offset);
        let blocks = [Block::Header].into_iter().chain(hash_block);
        FileUpload {
            blocks: blocks.chain(data_blocks).collect(),
            file: self,
        }
    }

    /// Prepares to receive the file. Returns `None` if it is durable here or no member shows its entry.
    pub(super) fn into_download(
        mut self,
        app: &mut App,
        group_id: GroupId,
    ) -> Result<Option<Self>> {
        // The log's visible length omits the entries that arrived in this step.
        let (author, ledger) = (app.get_log_author(&self.log)?, app.load_ledger(group_id)?);
        let limit = find_shown_limit(&ledger.roster, &author, &self.log.head.log_id);
        let is_shown = self.reference.entry.sequence <= limit.max(self.log.get_visible_length());
        Ok(
            (is_shown && self.copy.read_durable_size().is_none()).then(|| Self {
                copy: self.copy.into_retained(),
                ..self
            }),
        )
    }

    pub(super) fn has_capacity(&self, app: &App) -> Result<bool> {
        app.has_capacity_for_file(&self.reference, self.size)
    }

    /// Returns the length of the prefix that an earlier session or a download left here.
    pub(super) fn count_held_bytes(&mut self) -> u64 {
        iter_block_offsets(0, self.size)
            .find(|offset| self.copy.read_block(Block::at_offset(*offset)).is_err())
            .unwrap_or(self.size)
    }

    /// Drops an invalid block, so that [`Self::persist_copy`] fails and the other files still arrive.
    pub(super) fn insert_block(&mut self, block: Block, mut bytes: Vec<u8>) {
        if block != Block::Header && self.copy.get_size() != Some(self.size) {
            return;
        }
        if let Some(seal) = &self.seal {
            self.copy.apply_seal(seal, block, &mut bytes);
        }
        if let Err(error) = self.copy.insert_block(block, &bytes) {
            tracing::debug!(%error, "dropping a block of a handover");
        }
    }

    /// Makes the file durable if it is complete and fits. Returns whether it is durable.
    pub(super) fn persist_copy(&mut self, app: &mut App) -> Result<bool> {
        if self.copy.read_block(Block::Header).is_err()
            || self.copy.get_size() != Some(self.size)
            || self.size > MAX_REPLICA_BYTES
            || self.count_held_bytes() < self.size
            || !self.has_capacity(app)?
        {
            return Ok(false);
        }
        self.copy.persist(if self.reference.is_own {
            BlobArea::Own
        } else {
            BlobArea::Replica
        })?;
        let stored = app.get_reference(&self.reference.encode_key())?;
        let reference = stored.unwrap_or_else(|| self.reference.clone());
        app.charge_file(reference, Some(self.size))?;
        app.charge_sealed_copy(self.reference.blob_id)?;
        Ok(true)
    }
}

impl FileUpload {
    /// Returns the next sealed block, or `None` at the end or at a damaged block.
    pub(super) fn read_next_block(&mut self) -> Option<(Block, Vec<u8>)> {
        let block = self.blocks.pop_front()?;
        let mut bytes = self.file.copy.read_block(block).ok()?;
        if let Some(seal) = &self.file.seal {
            self.file.copy.apply_seal(seal, block, &mut bytes);
        }
        Some((block, bytes))
    }
}

impl App {
    /// Lists the durable attachments, whoever else confirmed them: that node may be gone. No node
    /// keeps another user's file above [`MAX_REPLICA_BYTES`].
    pub(super) fn list_handover_files(&self, group_id: GroupId) -> Result<Vec<OfferedFile>> {
        let topic = Some(Topic::Group(group_id));
        let mut references = self.list_topic_references(true, topic)?;
        references.extend(self.list_topic_references(false, topic)?);
        let mut files = BTreeMap::new();
        for Reference { entry, blob_id, .. } in references {
            if let Some(size) = self.open_group_copy(group_id, blob_id).read_durable_size()
                && size <= MAX_REPLICA_BYTES
                && let Some(item) = self.get_stored_entry(entry)?
                && let Some(sealed_id) = self.derive_sealed_id(group_id, &item, blob_id)
            {
                let file = OfferedFile {
                    log_id: entry.log_id,
                    sequence: entry.sequence,
                    sealed_id,
                    size,
                };
                files.insert(sealed_id, file);
            }
        }
        Ok(files.into_values().collect())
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
        let blobs = self.store.get_blobs().clone();
        if self.is_file_mirror(group_id) {
            LocalCopy::for_sealed_id(blobs, blob_id)
        } else {
            LocalCopy::new(blobs, blob_id, Some(group_id))
        }
    }
}
