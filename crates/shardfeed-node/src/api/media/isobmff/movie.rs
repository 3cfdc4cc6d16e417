//! The `moov` box, and the tracks in which cameras record their position over time.

use std::ops::Range;

use shardfeed_core::codec::Reader;

use super::super::mentions_position;
use super::{BoxType, CleanError, EDIT_COUNT_MAX, Edits, MediaBox, Result, Source, read_integer};

pub(super) fn clean_movie(
    movie: &MediaBox<'_>,
    source: &mut dyn Source,
    edits: &mut Edits,
) -> Result {
    let is_fragmented = movie.find_descendant(&[b"mvex"]).is_some();
    // Chunks can overlap, so the subtitles that are read need a bound.
    let mut unread_bytes = source.get_size();
    for child in movie.list_children(0)? {
        match (&child.header.box_type, read_handler(&child).as_ref()) {
            (b"trak", Some(b"vide" | b"pict" | b"auxv")) => {
                clean_track(&child, edits)?;
                erase_compressor_names(&child, edits)?;
            }
            (b"trak", None | Some(b"soun")) => clean_track(&child, edits)?,
            (b"trak", _) if is_fragmented => {
                return Err(CleanError::Content(
                    "a fragmented track of text or metadata",
                ));
            }
            (b"trak", Some(handler)) => {
                let chunks = list_chunks(&child)?;
                if matches!(handler, b"text" | b"sbtl" | b"subt" | b"subp" | b"clcp")
                    && !contains_position(&chunks, source, &mut unread_bytes)?
                {
                    clean_track(&child, edits)?;
                    continue;
                }
                child.header.erase_box(edits)?;
                for chunk in chunks {
                    edits.overwrite_range(chunk, &[])?;
                }
            }
            (b"cmov", _) => return Err(CleanError::Content("a compressed moov box")),
            (b"mvhd", _) => erase_times(&child, edits)?,
            (b"mvex" | b"pssh", _) => {}
            _ => child.header.erase_box(edits)?,
        }
    }
    Ok(())
}

fn read_handler(track: &MediaBox<'_>) -> Option<BoxType> {
    let handler = track.find_descendant(&[b"mdia", b"hdlr"])?;
    handler.content.get(8..12)?.try_into().ok()
}

/// Cleans a `trak` box or one of the containers in it.
fn clean_track(parent: &MediaBox<'_>, edits: &mut Edits) -> Result {
    for child in parent.list_children(0)? {
        match (&parent.header.box_type, &child.header.box_type) {
            (b"trak", b"mdia") | (b"mdia", b"minf") | (b"minf", b"stbl") => {
                clean_track(&child, edits)?
            }
            (_, b"tkhd" | b"mdhd") => erase_times(&child, edits)?,
            (_, b"hdlr") => erase_handler_name(&child, edits)?,
            (b"trak", b"edts" | b"tref" | b"trgr" | b"tapt") => {}
            (b"trak", _) | (_, b"udta" | b"meta" | b"uuid" | b"free" | b"skip") => {
                child.header.erase_box(edits)?
            }
            _ => {}
        }
    }
    Ok(())
}

/// Erases the manufacturer and the name, which follow the type in a `hdlr` box.
pub(super) fn erase_handler_name(handler: &MediaBox<'_>, edits: &mut Edits) -> Result {
    erase_field(handler, 12..u64::MAX, edits)
}

/// Erases the vendor and the compressor's name in each sample entry of a visual `track`.
fn erase_compressor_names(track: &MediaBox<'_>, edits: &mut Edits) -> Result {
    if let Some(entries) = track.find_descendant(&[b"mdia", b"minf", b"stbl", b"stsd"]) {
        for entry in entries.list_children(8)? {
            erase_field(&entry, 12..16, edits)?;
            erase_field(&entry, 42..74, edits)?;
        }
    }
    Ok(())
}

/// Erases the bytes at `offsets` of the content of `parent`, as far as they exist.
fn erase_field(parent: &MediaBox<'_>, offsets: Range<u64>, edits: &mut Edits) -> Result {
    let content = &parent.header.content;
    let [start, end] = [offsets.start, offsets.end]
        .map(|offset| content.start.saturating_add(offset).min(content.end));
    edits.overwrite_range(start..end, &[])
}

/// Erases the times of creation and modification, with which these headers start.
fn erase_times(header: &MediaBox<'_>, edits: &mut Edits) -> Result {
    let (version, mut reader) = header.read_version()?;
    let times = reader.read_slice(if version == 0 { 8 } else { 16 })?;
    let start = header.header.content.start + 4;
    edits.overwrite_range(start..start + times.len() as u64, &[])
}

fn contains_position(
    chunks: &[Range<u64>],
    source: &mut dyn Source,
    unread_bytes: &mut u64,
) -> Result<bool> {
    for chunk in chunks {
        *unread_bytes = (unread_bytes.checked_sub(chunk.end - chunk.start))
            .ok_or(CleanError::Content("overlapping samples"))?;
        if mentions_position(&source.read_range(chunk.clone())?) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Lists the ranges of the file that hold the samples of `track`.
fn list_chunks(track: &MediaBox<'_>) -> Result<Vec<Range<u64>>> {
    let open_table = |box_type: &BoxType| -> Result<Reader<'_>> {
        let table = track.find_descendant(&[b"mdia", b"minf", b"stbl", box_type]);
        Ok(table
            .ok_or(CleanError::Content("a track without a sample table"))?
            .read_version()?
            .1)
    };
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
        return Err(CleanError::Content(
            "more than 1,048,576 chunks of text or metadata",
        ));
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
