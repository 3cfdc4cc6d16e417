//! Converts a group's kept files when this node changes between mirror and member.
//!
//! A removal and an addition can arrive together, so that no handover lies between the two roles.
//! A mirror serves only sealed copies, and a member only plain ones.

use shardfeed_core::blob::{BLOCK_BYTES, BlobSeal, Block};
use shardfeed_core::{BlobId, GroupId, Topic};
use shardfeed_store::BlobArea;

use super::release::Release;
use super::{LocalCopy, Reference};
use crate::{App, Result};

/// Copies every block of `source` to `target` through `seal`. Returns `None` at a damaged block.
fn copy_blocks(source: &mut LocalCopy, target: &mut LocalCopy, seal: &BlobSeal) -> Option<()> {
    source.read_block(Block::Header).ok()?;
    let offsets = (0..source.get_size()?).step_by(BLOCK_BYTES);
    for block in [Block::Header]
        .into_iter()
        .chain(offsets.map(Block::at_offset))
    {
        let mut previous = None;
        while previous != Some(block) {
            let next = target.load_ancestors(block).err().unwrap_or(block);
            if previous.replace(next) == Some(next) {
                return None;
            }
            let mut bytes = source.read_block(next).ok()?;
            source.apply_seal(seal, next, &mut bytes);
            target.insert_block(next, &bytes).ok()?;
        }
    }
    Some(())
}

impl App {
    /// Gives the kept files of the group the form of this node's role. Returns `false` if some must be
    /// tried again, because a key is missing or a write failed.
    pub(crate) fn convert_group_files(&mut self, group_id: GroupId) -> Result<bool> {
        let (topic, is_mirror) = (Some(Topic::Group(group_id)), self.is_file_mirror(group_id));
        if self.count_readable_epochs(group_id) == 0 {
            return Ok(is_mirror);
        }
        let mut references = self.list_topic_references(false, topic)?;
        references.extend(self.list_topic_references(true, topic)?);
        let mut is_complete = true;
        for reference in references {
            is_complete &= self.convert_file(group_id, &reference, is_mirror)?;
        }
        Ok(is_complete)
    }

    fn convert_file(
        &mut self,
        group_id: GroupId,
        reference: &Reference,
        is_mirror: bool,
    ) -> Result<bool> {
        let Some(item) = self.get_stored_entry(reference.entry)? else {
            return Ok(true);
        };
        let Some(plain_ids) = self.read_attachments(&item)? else {
            return Ok(is_mirror);
        };
        for plain_id in plain_ids {
            let Some(seal) = self.derive_plain_file_seal(&item, plain_id) else {
                continue;
            };
            let sealed_id = BlobId::for_sealed_copy(group_id, seal.derive_alias());
            if reference.blob_id != if is_mirror { plain_id } else { sealed_id } {
                continue;
            }
            let plain = self.open_attachment(plain_id, Some(group_id));
            let sealed = LocalCopy::for_sealed_id(self.store.get_blobs().clone(), sealed_id);
            let (mut source, target) = if is_mirror {
                (plain, sealed)
            } else {
                (sealed, plain)
            };
            if source.read_durable_size().is_some() {
                let mut target = target.into_retained();
                let converted = self.load_reference(&item, target.get_blob_id())?;
                let area = if converted.is_own {
                    BlobArea::Own
                } else {
                    BlobArea::Replica
                };
                if copy_blocks(&mut source, &mut target, &seal).is_none()
                    || target.persist(area).is_err()
                {
                    return Ok(false);
                }
                let size = target.get_size().filter(|_| !converted.is_own);
                self.charge_file(converted, size)?;
                self.charge_sealed_copy(target.get_blob_id())?;
            }
            // The user's plain file stays, because a mirror may evict the sealed copy.
            if !(is_mirror && reference.is_own) {
                self.delete_reference(reference)?;
                self.record_release(Release::Copy(reference.blob_id))?;
            }
            break;
        }
        Ok(true)
    }
}
