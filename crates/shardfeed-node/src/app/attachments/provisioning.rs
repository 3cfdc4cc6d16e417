//! Gives a generated node the files and the habits that it would have after running for a while.

use shardfeed_core::blob::{BlobHasher, BlobSeal, BlobVerifier, Block};
use shardfeed_core::{GroupId, LogId, Secret, Topic};
use shardfeed_store::BlobArea;

use super::{EntryAddress, LocalCopy};
use crate::{App, Error, Result};

impl App {
    /// Keeps `content` as the attachment of a stored entry, as after a request of its author. A mirror
    /// needs the `file_key` of the entry's epoch, and keeps the sealed copy.
    #[doc(hidden)]
    pub fn provision_file(
        &mut self,
        (topic, log_id, sequence): (Topic, LogId, u64),
        content: &[u8],
        file_key: Option<&Secret>,
    ) -> Result<()> {
        let entry = EntryAddress {
            topic,
            log_id,
            sequence,
        };
        let item = (self.get_stored_entry(entry)?)
            .ok_or_else(|| Error::NotFound(format!("{entry:?} is not stored")))?;
        let (group_id, mut hasher) = (entry.get_group_id(), BlobHasher::default());
        hasher.append_blocks(content);
        let hashed = hasher.finish(group_id);
        let stored = [&hashed.header, content, &hashed.trailer].concat();
        let seal = file_key.map(|key| BlobSeal::new(key, hashed.blob_id));
        let mut copy = match group_id.zip(seal.as_ref()) {
            Some((group_id, seal)) => LocalCopy::for_alias(
                self.store.get_blobs().clone(),
                seal.derive_alias(),
                group_id,
            ),
            None => self.open_attachment(hashed.blob_id, group_id),
        }
        .into_retained();
        let mut verifier = BlobVerifier::new(hashed.blob_id, group_id);
        let offsets = (0..content.len() as u64).step_by(shardfeed_core::blob::BLOCK_BYTES);
        for content_block in [Block::Header]
            .into_iter()
            .chain(offsets.map(Block::at_offset))
        {
            let mut block = None;
            while block != Some(content_block) {
                let next = verifier
                    .find_unverified_ancestor(content_block)
                    .unwrap_or(content_block);
                let range = verifier.locate_block(next).unwrap_or_default();
                let mut bytes = stored[range.start as usize..range.end as usize].to_vec();
                let result = verifier.verify_block(next, &bytes);
                if let Some(seal) = &seal {
                    seal.apply_keystream(range.start, &mut bytes);
                }
                (result.and(copy.insert_block(next, &bytes)))
                    .map_err(|error| Error::InvalidArgument(error.to_string()))?;
                block = Some(next);
            }
        }
        let reference = self.load_reference(&item, copy.get_blob_id())?;
        copy.persist(if reference.is_own {
            BlobArea::Own
        } else {
            BlobArea::Replica
        })?;
        if seal.is_some() {
            self.save_reference(&reference)?;
            return self.charge_sealed_copy(reference.blob_id);
        }
        self.charge_file(reference, Some(content.len() as u64))
    }

    /// Makes the group count as recently read, so that its files are prefetched.
    #[doc(hidden)]
    pub fn provision_chat_read(&mut self, group_id: GroupId) -> Result<()> {
        self.record_chat_read(group_id)
    }
}
