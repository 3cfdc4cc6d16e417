//! The sample tables of a track.

use std::ops::Range;

use shardfeed_core::codec::Reader;

use super::{BoxType, CleanError, EDIT_COUNT_MAX, MediaBox, Result, read_integer};

fn open_track_table<'a>(track: &MediaBox<'a>, box_type: &BoxType) -> Result<Reader<'a>> {
    let table = track.find_descendant(&[b"mdia", b"minf", b"stbl", box_type]);
    let table = table.ok_or(CleanError::Content("a track without a sample table"))?;
    Ok(table.read_version()?.1)
}

/// Whether the sample table of `track` lists a size for each sample. With one size for all, QuickTime
/// counts sound in uncompressed samples, so that a chunk can be longer than its table says.
pub(super) fn has_sample_sizes(track: &MediaBox<'_>) -> Result<bool> {
    Ok(read_integer(&mut open_track_table(track, b"stsz")?, 4)? == 0)
}

/// Lists the sizes of the samples of `track`. The list is endless if all have one size.
pub(super) fn iter_sample_sizes<'a>(
    track: &MediaBox<'a>,
) -> Result<impl Iterator<Item = u64> + use<'a>> {
    let mut sizes = open_track_table(track, b"stsz")?;
    let constant_size = read_integer(&mut sizes, 4)?;
    sizes.read_slice(4)?;
    Ok(std::iter::from_fn(move || match constant_size {
        0 => read_integer(&mut sizes, 4).ok(),
        _ => Some(constant_size),
    }))
}

/// Lists the ranges of the file that hold the samples of `track`.
pub(super) fn list_chunks(track: &MediaBox<'_>) -> Result<Vec<Range<u64>>> {
    let open_table = |box_type| open_track_table(track, box_type);
    let (mut offsets, offset_length) = match open_table(b"co64") {
        Ok(offsets) => (offsets, 8),
        Err(_) => (open_table(b"stco")?, 4),
    };
    let (mut sizes, mut runs) = (open_table(b"stsz")?, open_table(b"stsc")?);
    let constant_size = read_integer(&mut sizes, 4)?;
    // The counts of samples and runs follow from the lengths of their tables.
    sizes.read_slice(4)?;
    runs.read_slice(4)?;
    let words = runs.read_remaining().as_chunks::<4>().0;
    let mut runs = (words.as_chunks::<3>().0.iter())
        .map(|run| run.map(|word| u64::from(u32::from_be_bytes(word))))
        .peekable();
    let (mut chunks, mut sample_count) = (Vec::new(), 0);
    let chunk_count = read_integer(&mut offsets, 4)?;
    if chunk_count > EDIT_COUNT_MAX as u64 {
        return Err(CleanError::Content("more than 1,048,576 chunks in a track"));
    }
    for chunk_number in 1..=chunk_count {
        while let Some([_, count, _]) =
            runs.next_if(|[first_chunk, ..]| *first_chunk <= chunk_number)
        {
            sample_count = count;
        }
        let byte_count = match constant_size {
            0 => (0..sample_count)
                .map(|_| Ok(read_integer(&mut sizes, 4)?))
                .sum::<Result<u64>>()?,
            _ => constant_size * sample_count,
        };
        let start = read_integer(&mut offsets, offset_length)?;
        chunks.push(start..start.saturating_add(byte_count));
    }
    Ok(chunks)
}
