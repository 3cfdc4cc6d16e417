//! The sample tables of a track.

use std::ops::Range;

use shardfeed_core::codec::Reader;

use super::{BoxType, CleanError, EDIT_COUNT_MAX, MediaBox, Result, read_integer};

fn open_track_table<'a>(track: &MediaBox<'a>, box_type: &BoxType) -> Result<Reader<'a>> {
    let table = track.find_descendant(&[b"mdia", b"minf", b"stbl", box_type]);
    let table = table.ok_or(CleanError::Content("a track without a sample table"))?;
    Ok(table.read_version()?.1)
}

/// Returns a factor by which a chunk of `track` is at most longer than its table says, if one is known.
/// With one size for all samples, QuickTime counts sound in uncompressed samples of any size.
pub(super) fn find_chunk_factor(track: &MediaBox<'_>) -> Result<Option<u64>> {
    let constant_size = read_integer(&mut open_track_table(track, b"stsz")?, 4)?;
    Ok(match constant_size {
        0 => Some(1),
        _ => read_frame_bytes(track).map(|frame_bytes| frame_bytes.div_ceil(constant_size).max(1)),
    })
}

/// Returns the size of one sample of all channels, if `track` has only uncompressed sound.
fn read_frame_bytes(track: &MediaBox<'_>) -> Option<u64> {
    let entries = track.find_descendant(&[b"mdia", b"minf", b"stbl", b"stsd"])?;
    let [entry] = &entries.list_children(8).ok()?[..] else {
        return None;
    };
    let fields: &[[u8; 2]; 10] = entry.content.as_chunks().0.first_chunk()?;
    // Version 2 has placeholders in these fields.
    let [.., 0 | 1, _, _, _, channel_count, bit_count] = fields.map(u16::from_be_bytes) else {
        return None;
    };
    let sample_bytes = match &entry.header.box_type {
        b"sowt" | b"twos" | b"raw " | b"NONE" => bit_count.div_ceil(8).into(),
        b"ulaw" | b"alaw" => 1,
        b"in24" => 3,
        b"in32" | b"fl32" => 4,
        b"fl64" => 8,
        _ => 0,
    };
    Some(u64::from(channel_count) * sample_bytes).filter(|frame_bytes| *frame_bytes > 0)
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
