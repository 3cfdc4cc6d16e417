//! The counterpart of `shardfeed-compression` with zstd: frames without any optional field.

use std::io;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, DParameter, FrameFormat};

const PADDING_BLOCK_BYTES: usize = 8;
const MAX_DECOMPRESSED_BYTES: usize = 64 * 1024;
const LEVEL: i32 = 19;

pub struct Codec {
    compressor: Compressor<'static>,
    decompressor: Decompressor<'static>,
    output: Vec<u8>,
}

impl Codec {
    pub fn new(dictionary: &[u8]) -> io::Result<Self> {
        let mut compressor = Compressor::with_dictionary(LEVEL, dictionary)?;
        for parameter in [
            CParameter::Format(FrameFormat::Magicless),
            CParameter::DictIdFlag(false),
            CParameter::ContentSizeFlag(false),
            CParameter::ChecksumFlag(false),
        ] {
            compressor.set_parameter(parameter)?;
        }
        let mut decompressor = Decompressor::with_dictionary(dictionary)?;
        decompressor.set_parameter(DParameter::Format(FrameFormat::Magicless))?;
        Ok(Self {
            compressor,
            decompressor,
            output: vec![0; MAX_DECOMPRESSED_BYTES],
        })
    }

    /// Returns the padded frame if it is shorter than `content`. One byte with the length of the
    /// padding replaces the frame's header and that of its only block, which have 5 bytes.
    pub fn compress_content(&mut self, content: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let frame = self.compressor.compress(content)?;
        let is_compressed_block = frame[2] & 7 == 5;
        let mut compressed = frame[4..].to_vec();
        let length = compressed.len().next_multiple_of(PADDING_BLOCK_BYTES);
        compressed[0] = (length - compressed.len()) as u8;
        compressed.resize(length, 0);
        Ok((is_compressed_block && length < content.len()).then_some(compressed))
    }

    pub fn decompress_content(&mut self, compressed: &[u8]) -> io::Result<&[u8]> {
        let block = (compressed.split_first())
            .and_then(|(&padding, rest)| rest.get(..rest.len().checked_sub(padding.into())?))
            .ok_or(io::ErrorKind::InvalidData)?;
        let block_header = ((block.len() as u32) << 3 | 5).to_le_bytes();
        // No flags, and a window of 1 MiB.
        let frame = [&[0, 0x50], &block_header[..3], block].concat();
        let length = self
            .decompressor
            .decompress_to_buffer(&frame, &mut self.output[..])?;
        Ok(&self.output[..length])
    }
}

/// Keeps the compressor and the decompressor in the WebAssembly build.
#[unsafe(no_mangle)]
pub extern "C" fn measure_round_trip(length: usize) -> usize {
    let content = std::hint::black_box(vec![0; length]);
    let mut codec = Codec::new(&content).unwrap();
    let compressed = codec
        .compress_content(&content)
        .unwrap()
        .unwrap_or_default();
    codec.decompress_content(&compressed).map_or(0, <[u8]>::len)
}
