//! The file format: a header, frames, and a checksum. See docs/protocol/bundles.md.

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::MAX_BATCH_BYTES;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::AeadKey;
use shardfeed_core::{GroupId, Hash, Secret, Topic};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{Error, Result};

const MAGIC: &[u8; 16] = b"shardfeed bundle";
const VERSION: u8 = 1;
/// The size of the header: magic bytes, version and bundle id.
pub const HEADER_BYTES: usize = MAGIC.len() + 1 + 32;
/// The plaintext size of every sealed block.
pub(super) const BLOCK_BYTES: usize = 4096;
const MAX_FRAME_BYTES: usize = MAX_BATCH_BYTES + 1024;

/// The content of a bundle.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// An explicit batch of a topic.
    Batch(Topic, Vec<u8>),
    /// A group's current epoch key, sealed to one member's device.
    CurrentKey(GroupId, Vec<u8>),
    /// An epoch key of a group, sealed under the current one. It follows the group's batches.
    EpochKey(GroupId, Vec<u8>),
    /// A key package of a group, and its MAC. It follows the group's epoch keys.
    KeyPackage(GroupId, Vec<u8>, Hash),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Frame {
    Public(Topic, Vec<u8>),
    Sealed(Block),
    /// The hash of all earlier bytes.
    End(Hash),
}

/// A part of a sealed sequence of items.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Block {
    /// Lets a reader find the key without trial decryption. It differs for every block.
    key_tag: [u8; 16],
    ciphertext: Vec<u8>,
}

/// Names one block of one bundle. The block's tag and single-use cipher key derive from it.
#[derive(Debug, Clone, Copy, Serialize)]
pub(super) struct BlockId(Hash, u64);

impl BlockId {
    fn compute_tag(self, key: &Secret) -> [u8; 16] {
        let mac = key.compute_mac("bundle block tag", &encode_value(&self));
        std::array::from_fn(|index| mac.0[index])
    }

    fn derive_cipher(self, key: &Secret) -> AeadKey {
        AeadKey::new(&key.derive_secret("bundle block key", &encode_value(&self)))
    }

    /// Returns the plaintext of `block` if it was sealed under `key`.
    pub(super) fn open_block(self, key: &Secret, block: &Block) -> Option<Vec<u8>> {
        (self.compute_tag(key) == block.key_tag).then(|| {
            self.derive_cipher(key)
                .open([0; 12], &[], &block.ciphertext)
                .ok()
        })?
    }
}

pub(super) fn create_damage_error(cause: impl std::fmt::Display) -> Error {
    Error::InvalidArgument(format!("the bundle is damaged: {cause}"))
}

/// Returns the id of the bundle that starts with `bytes`.
pub fn parse_header(bytes: &[u8]) -> Result<Hash> {
    let header = bytes
        .get(..HEADER_BYTES)
        .and_then(|header| header.strip_prefix(MAGIC));
    match header {
        Some([VERSION, bundle_id @ ..]) => decode_value(bundle_id).map_err(create_damage_error),
        Some([version, ..]) => Err(Error::InvalidArgument(format!(
            "the bundle has format version {version}; this release reads version {VERSION}"
        ))),
        _ => Err(Error::InvalidArgument(
            "the file is not a Shardfeed bundle".into(),
        )),
    }
}

fn write_prefixed(output: &mut Vec<u8>, value: &impl Serialize) {
    let bytes = encode_value(value);
    output.extend((bytes.len() as u32).to_le_bytes());
    output.extend(bytes);
}

fn parse_length(bytes: [u8; 4]) -> Result<usize> {
    match u32::from_le_bytes(bytes) as usize {
        length @ ..=MAX_FRAME_BYTES => Ok(length),
        length => Err(create_damage_error(format!(
            "a frame has {length} bytes, above the limit of {MAX_FRAME_BYTES}"
        ))),
    }
}

/// Encodes frames into a buffer that the caller drains.
#[derive(Debug)]
pub(super) struct FrameWriter {
    output: Vec<u8>,
    hasher: blake3::Hasher,
    next_block: BlockId,
    /// The start of the next sealed block; `None` between sealed sequences.
    plaintext: Option<Vec<u8>>,
}

impl FrameWriter {
    pub(super) fn new(bundle_id: Hash) -> Self {
        let output = [MAGIC.as_slice(), &[VERSION], &bundle_id.0].concat();
        Self {
            output,
            hasher: blake3::Hasher::new(),
            next_block: BlockId(bundle_id, 0),
            plaintext: None,
        }
    }

    pub(super) fn get_buffered_bytes(&self) -> usize {
        self.output.len()
    }

    pub(super) fn take_output(&mut self) -> Vec<u8> {
        self.hasher.update(&self.output);
        std::mem::take(&mut self.output)
    }

    pub(super) fn write_public_batch(&mut self, topic: Topic, batch: Vec<u8>) {
        write_prefixed(&mut self.output, &Frame::Public(topic, batch));
    }

    /// Adds `item` to the sequence under `key`, which [`Self::end_sequence`] must end.
    pub(super) fn write_sealed_item(&mut self, key: &Secret, item: &Item) {
        let mut plaintext = self.plaintext.take().unwrap_or_default();
        write_prefixed(&mut plaintext, item);
        self.plaintext = Some(self.seal_blocks(key, &plaintext).to_vec());
    }

    /// Ends the current sealed sequence, if there is one, with a zero length and zero padding.
    pub(super) fn end_sequence(&mut self, key: &Secret) {
        if let Some(mut plaintext) = self.plaintext.take() {
            plaintext.resize((plaintext.len() + 4).next_multiple_of(BLOCK_BYTES), 0);
            self.seal_blocks(key, &plaintext);
        }
    }

    pub(super) fn write_end(&mut self) {
        let checksum = Hash(self.hasher.clone().update(&self.output).finalize().into());
        write_prefixed(&mut self.output, &Frame::End(checksum));
    }

    /// Returns the part of `plaintext` that does not fill a block.
    fn seal_blocks<'a>(&mut self, key: &Secret, plaintext: &'a [u8]) -> &'a [u8] {
        let (chunks, remainder) = plaintext.as_chunks::<BLOCK_BYTES>();
        for chunk in chunks {
            let block_id = self.next_block;
            self.next_block.1 += 1;
            let block = Block {
                key_tag: block_id.compute_tag(key),
                ciphertext: block_id.derive_cipher(key).seal([0; 12], &[], chunk),
            };
            write_prefixed(&mut self.output, &Frame::Sealed(block));
        }
        remainder
    }
}

/// Reads and checks the frames of a bundle.
pub(super) struct FrameReader<R> {
    input: R,
    hasher: blake3::Hasher,
    next_block: BlockId,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(super) async fn open(input: R) -> Result<Self> {
        let mut reader = Self {
            input,
            hasher: blake3::Hasher::new(),
            next_block: BlockId(Hash::default(), 0),
        };
        reader.next_block.0 = parse_header(&reader.read_up_to(HEADER_BYTES).await?)?;
        Ok(reader)
    }

    /// Reads the next frame. An end frame is returned only if its checksum matches.
    pub(super) async fn read_frame(&mut self) -> Result<Frame> {
        let create_truncation_error = || create_damage_error("the file is truncated");
        let checksum = Hash(self.hasher.finalize().into());
        let length_bytes = self
            .read_up_to(4)
            .await?
            .try_into()
            .map_err(|_| create_truncation_error())?;
        let length = parse_length(length_bytes)?;
        let bytes = self.read_up_to(length).await?;
        if bytes.len() < length {
            return Err(create_truncation_error());
        }
        match decode_value(&bytes).map_err(create_damage_error)? {
            Frame::End(stored) if stored != checksum => {
                Err(create_damage_error("its checksum does not match"))
            }
            Frame::End(_) if !self.read_up_to(1).await?.is_empty() => {
                Err(create_damage_error("bytes follow its end"))
            }
            frame => Ok(frame),
        }
    }

    /// Returns the id of the sealed block that was just read. Call it once per block.
    pub(super) fn take_block_id(&mut self) -> BlockId {
        let block_id = self.next_block;
        self.next_block.1 += 1;
        block_id
    }

    async fn read_up_to(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        let result = (&mut self.input)
            .take(length as u64)
            .read_to_end(&mut bytes)
            .await;
        result.map_err(|source| Error::Io {
            operation: "read the bundle".into(),
            source,
        })?;
        self.hasher.update(&bytes);
        Ok(bytes)
    }
}

/// Removes the complete items from the opened `plaintext`. The flag tells whether the sequence ended.
pub(super) fn take_items(plaintext: &mut Vec<u8>) -> Result<(Vec<Item>, bool)> {
    let mut items = Vec::new();
    while let Some((length_bytes, remainder)) = plaintext.split_first_chunk() {
        let length = parse_length(*length_bytes)?;
        if length == 0 {
            plaintext.clear();
            return Ok((items, true));
        }
        let Some(bytes) = remainder.get(..length) else {
            break;
        };
        items.push(decode_value(bytes).map_err(create_damage_error)?);
        plaintext.drain(..4 + length);
    }
    Ok((items, false))
}
