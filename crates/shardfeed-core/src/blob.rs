//! Content-addressed files that are verified one block at a time.
//!
//! Level 0 is the file. Each further level lists the hashes of the blocks of the level below, until
//! one block remains. A header holds that block's hash and the size, and the [`BlobId`] is a hash of
//! the header and, for a private file, of its group.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BlobId, GroupId, Hash, Secret, codec::Reader, crypto::compute_hash};

/// The largest file.
pub const MAX_BLOB_BYTES: u64 = 1 << 30;
/// The size of every block except the last one of a level.
pub const BLOCK_BYTES: usize = 32 * 1024;
/// The number of blocks that one block of the next level verifies.
pub const FANOUT: u32 = (BLOCK_BYTES / HASH_BYTES) as u32;

const FORMAT_VERSION: u8 = 1;
const HASH_BYTES: usize = 32;
const HEADER_BYTES: u64 = 1 + 8 + 32;
/// The version and the size, which stay readable in a sealed copy.
const UNSEALED_HEADER_BYTES: u64 = 1 + 8;
/// A private id is this many bytes of its hash, followed by a check value of its group.
const PRIVATE_HASH_BYTES: usize = 27;

/// A unit of transfer and verification.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Block {
    /// The version, size and root hash.
    Header,
    /// A part of the file or of a list of hashes.
    Node {
        /// 0 for the file's own bytes.
        level: u8,
        /// The position in the level, in blocks.
        index: u32,
    },
}

impl Block {
    /// Returns the block that holds the byte at `offset` of the file.
    pub fn at_offset(offset: u64) -> Self {
        Self::Node {
            level: 0,
            index: (offset / BLOCK_BYTES as u64) as u32,
        }
    }
}

/// The bytes are not that block of the file, or its parent has not been verified.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{block:?} of blob {blob_id} failed verification")]
pub struct InvalidBlock {
    blob_id: BlobId,
    block: Block,
}

impl BlobId {
    /// Whether this is a private file of `group_id`. Without the group id, a private id cannot be
    /// distinguished from a public one.
    pub fn is_in_group(&self, group_id: GroupId) -> bool {
        self.bind_to_group(group_id) == *self
    }

    /// Returns the id under which a mirror of `group_id` stores the sealed copy named `alias`. It
    /// collides with no file and with no copy of another group.
    pub fn for_sealed_copy(group_id: GroupId, alias: Self) -> Self {
        Self(compute_hash("sealed blob id", &[&group_id.0, &alias.0]).0).bind_to_group(group_id)
    }

    fn bind_to_group(mut self, group_id: GroupId) -> Self {
        let (prefix, suffix) = self.0.split_at_mut(PRIVATE_HASH_BYTES);
        suffix.copy_from_slice(
            &compute_hash("blob group check", &[&group_id.0, prefix]).0[PRIVATE_HASH_BYTES..],
        );
        self
    }

    fn from_header(header: &[u8], group_id: Option<GroupId>) -> Self {
        match group_id {
            None => Self(compute_hash("public blob id", &[header]).0),
            Some(group_id) => Self(compute_hash("private blob id", &[&group_id.0, header]).0)
                .bind_to_group(group_id),
        }
    }
}

/// Converts between a file's stored form and the sealed copy that a mirror holds. Both have the
/// same layout, and only a reader of the unsealed blocks can verify them.
#[derive(Clone)]
pub struct BlobSeal(Secret);

impl BlobSeal {
    /// Derives the seal of `blob_id` from the file key of the epoch of the message that names it.
    pub fn new(file_key: &Secret, blob_id: BlobId) -> Self {
        Self(file_key.derive_secret("sealed file key", &blob_id.0))
    }

    /// Returns the name of the sealed copy, which reveals nothing of the file's id.
    pub fn derive_alias(&self) -> BlobId {
        BlobId(self.0.compute_mac("sealed file alias", &[]).0)
    }

    /// Seals or unseals the `bytes` at `offset` of the stored form. An id fixes its content, so a
    /// keystream never covers two plaintexts.
    pub fn apply_keystream(&self, offset: u64, bytes: &mut [u8]) {
        let key = self.0.derive_secret("sealed file keystream", &[]);
        let mut reader = blake3::Hasher::new_keyed(key.as_bytes()).finalize_xof();
        reader.set_position(offset);
        let mut keystream = vec![0; bytes.len()];
        reader.fill(&mut keystream);
        let unsealed_count = UNSEALED_HEADER_BYTES.saturating_sub(offset) as usize;
        for (byte, mask) in bytes.iter_mut().zip(keystream).skip(unsealed_count) {
            *byte ^= mask;
        }
    }
}

fn hash_block(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

/// Computes the id and hash tree of a file that arrives in blocks.
#[derive(Default)]
pub struct BlobHasher {
    size: u64,
    hashes: Vec<u8>,
}

/// The stored form of a file is `header`, the file's bytes, then `trailer`.
pub struct HashedBlob {
    /// The id.
    pub blob_id: BlobId,
    /// The bytes of [`Block::Header`].
    pub header: Vec<u8>,
    /// Every level above 0, lowest first.
    pub trailer: Vec<u8>,
}

impl BlobHasher {
    /// The offset of the file's bytes in its stored form.
    pub const DATA_OFFSET: u64 = HEADER_BYTES;

    /// Adds the next bytes. In every call but the last, their length is a multiple of [`BLOCK_BYTES`].
    pub fn append_blocks(&mut self, bytes: &[u8]) {
        assert!(
            self.size.is_multiple_of(BLOCK_BYTES as u64),
            "a partial block was not the last one"
        );
        self.size += bytes.len() as u64;
        self.hashes.extend(hash_level(bytes));
    }

    /// Completes the tree of a public file, or of a private file of `group_id`.
    pub fn finish(self, group_id: Option<GroupId>) -> HashedBlob {
        let (mut level, mut trailer) = (self.hashes, Vec::new());
        while level.len() > HASH_BYTES {
            trailer.extend_from_slice(&level);
            level = hash_level(&level);
        }
        // The root hash of an empty file is zero.
        level.resize(HASH_BYTES, 0);
        let header = [&[FORMAT_VERSION], &self.size.to_le_bytes()[..], &level].concat();
        HashedBlob {
            blob_id: BlobId::from_header(&header, group_id),
            header,
            trailer,
        }
    }
}

fn hash_level(bytes: &[u8]) -> Vec<u8> {
    bytes
        .chunks(BLOCK_BYTES)
        .flat_map(|block| hash_block(block).0)
        .collect()
}

/// Ciphertext has no eight zero bytes in a row, and an unwritten part of a sparse file has.
fn has_hole(sealed_bytes: &[u8]) -> bool {
    sealed_bytes.as_chunks().0.contains(&[0; 8])
}

struct Level {
    /// The level's position in the stored form.
    range: Range<u64>,
    /// The index and the bytes of the last verified parent block. The top level's is the root hash.
    parent: Option<(u32, Vec<u8>)>,
}

/// Verifies the blocks of one file. It remembers one path of the tree, so its memory is constant.
pub struct BlobVerifier {
    blob_id: BlobId,
    group_id: Option<GroupId>,
    is_sealed: bool,
    /// Empty until the header is verified.
    levels: Vec<Level>,
}

impl BlobVerifier {
    /// Creates a verifier. No block verifies unless `group_id` is the one that the id was made for.
    pub fn new(blob_id: BlobId, group_id: Option<GroupId>) -> Self {
        Self {
            blob_id,
            group_id,
            is_sealed: false,
            levels: Vec::new(),
        }
    }

    /// Creates a verifier for a copy under a [`BlobSeal`]. It checks only the length of each block,
    /// and that the block has no hole.
    pub fn for_sealed_copy(blob_id: BlobId) -> Self {
        Self {
            is_sealed: true,
            ..Self::new(blob_id, None)
        }
    }

    /// Returns the size of the file once the header is verified.
    pub fn size(&self) -> Option<u64> {
        self.levels
            .first()
            .map(|level| level.range.end - level.range.start)
    }

    /// Returns the length of the stored form once the header is verified.
    pub fn get_stored_length(&self) -> Option<u64> {
        self.levels.last().map(|level| level.range.end)
    }

    /// Returns the block that holds the file's last byte, once the header is verified.
    pub fn find_last_block(&self) -> Option<Block> {
        Some(
            self.size()?
                .checked_sub(1)
                .map_or(Block::Header, Block::at_offset),
        )
    }

    /// Returns the highest ancestor of `block` that has yet to be verified.
    pub fn find_unverified_ancestor(&self, block: Block) -> Option<Block> {
        let Block::Node { level, index } = block else {
            return None;
        };
        if self.levels.is_empty() {
            return Some(Block::Header);
        }
        if self.locate_block(block).is_none() || self.get_expected_hash(level, index).is_some() {
            return None;
        }
        let parent = Block::Node {
            level: level + 1,
            index: index / FANOUT,
        };
        self.find_unverified_ancestor(parent).or(Some(parent))
    }

    /// Returns the position of `block` in the stored form, or `None` if there is no such block.
    pub fn locate_block(&self, block: Block) -> Option<Range<u64>> {
        let Block::Node { level, index } = block else {
            return Some(0..HEADER_BYTES);
        };
        let range = &self.levels.get(usize::from(level))?.range;
        let start = range.start + u64::from(index) * BLOCK_BYTES as u64;
        (start < range.end).then(|| start..range.end.min(start + BLOCK_BYTES as u64))
    }

    /// Checks that `bytes` are `block`, and returns its position in the stored form.
    pub fn verify_block(&mut self, block: Block, bytes: &[u8]) -> Result<Range<u64>, InvalidBlock> {
        let range = self
            .locate_block(block)
            .filter(|range| range.end - range.start == bytes.len() as u64);
        let range = range.filter(|_| match block {
            Block::Header => self.verify_header(bytes).is_some(),
            Block::Node { level, index } => self.verify_node(level, index, bytes),
        });
        range.ok_or(InvalidBlock {
            blob_id: self.blob_id,
            block,
        })
    }

    fn verify_header(&mut self, bytes: &[u8]) -> Option<()> {
        let mut reader = Reader::new(bytes);
        let (version, mut length) = (
            reader.read_u8().ok()?,
            u64::from_le_bytes(reader.read_array().ok()?),
        );
        let is_authentic = if self.is_sealed {
            !has_hole(&bytes[UNSEALED_HEADER_BYTES as usize..])
        } else {
            BlobId::from_header(bytes, self.group_id) == self.blob_id
        };
        if version != FORMAT_VERSION || length > MAX_BLOB_BYTES || !is_authentic {
            return None;
        }
        self.levels.clear();
        let mut start = HEADER_BYTES;
        while length > BLOCK_BYTES as u64 {
            self.levels.push(Level {
                range: start..start + length,
                parent: None,
            });
            start += length;
            length = length.div_ceil(BLOCK_BYTES as u64) * HASH_BYTES as u64;
        }
        self.levels.push(Level {
            range: start..start + length,
            parent: Some((0, reader.read_remaining().to_vec())),
        });
        Some(())
    }

    fn verify_node(&mut self, level: u8, index: u32, bytes: &[u8]) -> bool {
        let is_valid = self
            .get_expected_hash(level, index)
            .is_some_and(|expected| {
                if self.is_sealed {
                    !has_hole(bytes)
                } else {
                    expected == hash_block(bytes).0
                }
            });
        if is_valid && level > 0 {
            self.levels[usize::from(level) - 1].parent = Some((index, bytes.to_vec()));
        }
        is_valid
    }

    fn get_expected_hash(&self, level: u8, index: u32) -> Option<&[u8]> {
        let (parent_index, hashes) = self.levels.get(usize::from(level))?.parent.as_ref()?;
        hashes
            .chunks(HASH_BYTES)
            .nth((index % FANOUT) as usize)
            .filter(|_| *parent_index == index / FANOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP_ID: GroupId = GroupId([7; 32]);

    /// Returns the id, content and stored form of a file.
    fn create_blob(size: usize, group_id: Option<GroupId>) -> (BlobId, Vec<u8>, Vec<u8>) {
        let content: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
        let mut hasher = BlobHasher::default();
        content
            .chunks(3 * BLOCK_BYTES)
            .for_each(|bytes| hasher.append_blocks(bytes));
        let HashedBlob {
            blob_id,
            header,
            trailer,
        } = hasher.finish(group_id);
        let stored = [&header[..], &content, &trailer].concat();
        (blob_id, content, stored)
    }

    fn read_block<'a>(
        verifier: &mut BlobVerifier,
        stored: &'a [u8],
        block: Block,
    ) -> Result<&'a [u8], InvalidBlock> {
        while let Some(ancestor) = verifier.find_unverified_ancestor(block) {
            read_block(verifier, stored, ancestor)?;
        }
        let range = verifier.locate_block(block).unwrap_or_default();
        let bytes = &stored[range.start as usize..range.end as usize];
        verifier.verify_block(block, bytes).map(|_| bytes)
    }

    fn read_content(mut verifier: BlobVerifier, stored: &[u8]) -> Result<Vec<u8>, InvalidBlock> {
        read_block(&mut verifier, stored, Block::Header)?;
        let mut content = Vec::new();
        for index in 0..verifier.size().unwrap().div_ceil(BLOCK_BYTES as u64) as u32 {
            content.extend(read_block(
                &mut verifier,
                stored,
                Block::Node { level: 0, index },
            )?);
        }
        Ok(content)
    }

    #[test]
    fn files_at_every_level_boundary_round_trip() {
        let span = BLOCK_BYTES * FANOUT as usize;
        for size in [0, 1, BLOCK_BYTES, BLOCK_BYTES + 1, span, span + 1] {
            let (blob_id, content, stored) = create_blob(size, None);
            assert!(
                read_content(BlobVerifier::new(blob_id, None), &stored).unwrap() == content,
                "size {size}"
            );
        }
    }

    #[test]
    fn a_changed_byte_is_detected_in_every_part() {
        let (blob_id, _, stored) = create_blob(2 * BLOCK_BYTES + 5, None);
        for offset in [0, 1, 20, 41, 41 + 2 * BLOCK_BYTES, stored.len() - 1] {
            let mut stored = stored.clone();
            stored[offset] ^= 1;
            assert!(
                read_content(BlobVerifier::new(blob_id, None), &stored).is_err(),
                "offset {offset}"
            );
        }
    }

    #[test]
    fn blocks_outside_the_tree_are_refused() {
        let (blob_id, _, stored) = create_blob(BLOCK_BYTES + 1, None);
        for (level, index) in [(0, 2), (1, 1), (2, 0), (u8::MAX, u32::MAX)] {
            assert!(
                read_block(
                    &mut BlobVerifier::new(blob_id, None),
                    &stored,
                    Block::Node { level, index }
                )
                .is_err()
            );
        }
    }

    #[test]
    fn a_private_file_verifies_only_in_its_group() {
        let (blob_id, _, stored) = create_blob(10, Some(GROUP_ID));
        for group_id in [None, Some(GroupId([8; 32])), Some(GROUP_ID)] {
            let is_expected = group_id == Some(GROUP_ID);
            assert_eq!(
                read_content(BlobVerifier::new(blob_id, group_id), &stored).is_ok(),
                is_expected
            );
            assert_eq!(
                group_id.is_some_and(|group_id| blob_id.is_in_group(group_id)),
                is_expected
            );
        }
    }

    #[test]
    fn a_sealed_copy_keeps_the_layout_and_hides_the_content() {
        let (blob_id, content, stored) = create_blob(2 * BLOCK_BYTES + 5, Some(GROUP_ID));
        let seal = BlobSeal::new(&Secret::from_bytes([1; 32]), blob_id);
        let mut sealed = stored.clone();
        seal.apply_keystream(0, &mut sealed);
        let read_sealed =
            |sealed: &[u8]| read_content(BlobVerifier::for_sealed_copy(blob_id), sealed);
        let mut ciphertext = read_sealed(&sealed).unwrap();
        assert!(
            !sealed
                .windows(16)
                .any(|window| window == &content[..16] || window == &stored[9..25])
        );
        seal.apply_keystream(BlobHasher::DATA_OFFSET, &mut ciphertext);
        assert!(ciphertext == content);
        sealed[4096..8192].fill(0);
        assert!(read_sealed(&sealed).is_err());
    }

    #[test]
    fn ids_match_the_published_vectors() {
        let ids =
            [None, Some(GROUP_ID)].map(|group_id| create_blob(100_000, group_id).0.to_string());
        assert_eq!(
            ids,
            [
                "416668a3fd7d6254372a7e19db492872f2e97b0ffa466d753ffb4692a78aec8a",
                "5ac3f1a777b64b0a00a74a017498262c391cb2017b63c60e9f597a2fa8e5e377"
            ]
        );
    }
}
