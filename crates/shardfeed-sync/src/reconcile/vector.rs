//! A dense version vector: sequences in the order of the log ids, without the ids.
//!
//! It costs a few bits per log, but the responder must know which logs it lists. Keys are grouped
//! into buckets by ranges of their id, and each bucket carries its size modulo 16 and the XOR of its
//! ids' low 16 bits. From those the responder identifies the few logs that the requester lacks.

use std::io;

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};

use super::key::HeadKey;

/// A bucket is sized for this many missing entries, each of which may be a missing log.
const MISSING_ENTRIES_PER_BUCKET: usize = 2;
const MIN_MEAN_BUCKET_SIZE: usize = 12;
const MAX_MEAN_BUCKET_SIZE: usize = 24;
/// The responder knows a bucket's size to within [`MAX_MISSING_PER_BUCKET`], so its low bits suffice.
const SIZE_BITS: u32 = 4;
/// With more missing logs in a bucket, a 16-bit XOR would too often identify the wrong ones.
const MAX_MISSING_PER_BUCKET: usize = 4;
/// Bounds the search for the missing logs of one bucket, and so its chance of a false match.
const MAX_SEARCHED_SUBSETS: usize = 5_000;

/// Encodes `keys`, which are sorted and of short precision.
pub(super) fn encode_vector(keys: &[HeadKey], missing_entry_count: usize) -> Vec<u8> {
    let bucket_count = (missing_entry_count / MISSING_ENTRIES_PER_BUCKET).clamp(
        keys.len().div_ceil(MAX_MEAN_BUCKET_SIZE),
        keys.len().div_ceil(MIN_MEAN_BUCKET_SIZE),
    );
    let mut writer = BitWriter::endian(Vec::new(), BigEndian);
    write_vector(&mut writer, keys, bucket_count).expect("writing to a Vec does not fail");
    writer.into_writer()
}

fn write_vector(
    writer: &mut impl BitWrite,
    keys: &[HeadKey],
    bucket_count: usize,
) -> io::Result<()> {
    write_gamma(writer, bucket_count as u64)?;
    for bucket in split_buckets(keys, bucket_count) {
        writer.write::<SIZE_BITS, u8>((bucket.len() % (1 << SIZE_BITS)) as u8)?;
        writer.write::<16, u16>(combine_ids(bucket))?;
        bucket
            .iter()
            .try_for_each(|key| write_gamma(writer, key.sequence))?;
    }
    writer.byte_align()
}

/// Reconstructs the requester's keys from `vector` and the sorted `local_keys`. Returns `None` if
/// the requester has an unknown log, lacks too many, or the vector is malformed.
pub(super) fn decode_vector(vector: &[u8], local_keys: &[HeadKey]) -> Option<Vec<HeadKey>> {
    let mut reader = BitReader::endian(vector, BigEndian);
    let bucket_count = usize::try_from(read_gamma(&mut reader)?)
        .ok()
        .filter(|count| *count <= local_keys.len().div_ceil(MIN_MEAN_BUCKET_SIZE))?;
    let mut remote_keys = Vec::with_capacity(local_keys.len());
    for bucket in split_buckets(local_keys, bucket_count) {
        let remote_size = reader.read::<SIZE_BITS, u8>().ok()?;
        let missing_count = bucket.len().checked_sub(remote_size.into())? % (1 << SIZE_BITS);
        if missing_count > MAX_MISSING_PER_BUCKET
            || count_subsets(bucket.len(), missing_count) > MAX_SEARCHED_SUBSETS
        {
            return None;
        }
        let missing_ids = find_subset(
            bucket,
            missing_count,
            reader.read::<16, u16>().ok()? ^ combine_ids(bucket),
        )?;
        for key in bucket.iter().filter(|key| !missing_ids.contains(&key.id)) {
            remote_keys.push(HeadKey {
                sequence: read_gamma(&mut reader)?,
                ..*key
            });
        }
    }
    Some(remote_keys)
}

fn split_buckets(mut keys: &[HeadKey], bucket_count: usize) -> impl Iterator<Item = &[HeadKey]> {
    (0..bucket_count as u64).map(move |index| {
        let (bucket, remaining) = keys
            .split_at(keys.partition_point(|key| (key.id * bucket_count as u64) >> 32 <= index));
        keys = remaining;
        bucket
    })
}

fn combine_ids(keys: &[HeadKey]) -> u16 {
    keys.iter()
        .fold(0, |combined, key| combined ^ key.id as u16)
}

fn count_subsets(set_size: usize, subset_size: usize) -> usize {
    (0..subset_size).fold(1, |count: usize, index| {
        count.saturating_mul(set_size - index) / (index + 1)
    })
}

/// Returns the ids of `count` keys whose low 16 bits XOR to `expected`.
fn find_subset(keys: &[HeadKey], count: usize, expected: u16) -> Option<Vec<u64>> {
    if count == 0 {
        return (expected == 0).then(Vec::new);
    }
    keys.iter().enumerate().find_map(|(index, key)| {
        let mut ids = find_subset(&keys[index + 1..], count - 1, expected ^ key.id as u16)?;
        ids.push(key.id);
        Some(ids)
    })
}

/// Writes the Elias gamma code of `value + 1`: one bit for 0, three bits for 1 and 2, and so on.
fn write_gamma(writer: &mut impl BitWrite, value: u64) -> io::Result<()> {
    let successor = u128::from(value) + 1;
    let bit_count = successor.ilog2();
    writer.write_unary::<1>(bit_count)?;
    writer.write_var(bit_count, successor - (1 << bit_count))
}

fn read_gamma(reader: &mut impl BitRead) -> Option<u64> {
    let bit_count = reader
        .read_unary::<1>()
        .ok()
        .filter(|count| *count <= u64::BITS)?;
    u64::try_from(reader.read_var::<u128>(bit_count).ok()? + (1 << bit_count) - 1).ok()
}
