//! The `moov` box, and the tracks in which cameras record their position over time.

use std::ops::Range;

use super::super::mentions_position;
use super::samples::{find_chunk_factor, iter_sample_sizes, list_chunks};
use super::{BoxType, CleanError, EDIT_COUNT_MAX, Edits, MediaBox, Result, Source};

/// Returns the ranges of the file that the remaining tracks may use, or `None` if that is unknown.
pub(super) fn clean_movie(
    movie: &MediaBox<'_>,
    source: &mut dyn Source,
    edits: &mut Edits,
) -> Result<Option<Vec<Range<u64>>>> {
    let mut kept_tracks = Vec::new();
    let is_fragmented = movie.find_descendant(&[b"mvex"]).is_some();
    // Chunks can overlap, so the subtitles that are read need a bound.
    let mut unread_bytes = source.get_size();
    for child in movie.list_children(0)? {
        match (&child.header.box_type, read_handler(&child).as_ref()) {
            (b"trak", Some(b"vide" | b"pict" | b"auxv")) => {
                clean_track(&child, edits)?;
                erase_compressor_names(&child, edits)?;
                kept_tracks.push(child);
            }
            (b"trak", None | Some(b"soun")) => {
                clean_track(&child, edits)?;
                kept_tracks.push(child);
            }
            (b"trak", _) if is_fragmented => {
                return Err(CleanError::Content(
                    "a fragmented track of text or metadata",
                ));
            }
            (b"trak", Some(handler)) => {
                let chunks = list_chunks(&child)?;
                if matches!(handler, b"text" | b"sbtl" | b"subt" | b"subp" | b"clcp")
                    && !may_contain_position(&child, &chunks, source, &mut unread_bytes)?
                {
                    clean_track(&child, edits)?;
                    kept_tracks.push(child);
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
            (b"gps ", _) => erase_position_blocks(&child, source, edits)?,
            _ => child.header.erase_box(edits)?,
        }
    }
    Ok(list_track_extents(&kept_tracks).filter(|_| !is_fragmented))
}

/// A chunk whose length is uncertain extends to the next one.
fn list_track_extents(tracks: &[MediaBox<'_>]) -> Option<Vec<Range<u64>>> {
    let mut chunks = Vec::new();
    for track in tracks {
        // Encryption keeps its parameters outside the samples.
        let offsets = track.find_descendant(&[b"mdia", b"minf", b"stbl", b"saio"]);
        if offsets.is_some() || chunks.len() > EDIT_COUNT_MAX {
            return None;
        }
        let factor = find_chunk_factor(track).ok()?;
        chunks.extend((list_chunks(track).ok()?.into_iter()).map(|chunk| (chunk, factor)));
    }
    chunks.sort_by_key(|(chunk, _)| chunk.start);
    let extents = chunks.iter().map(|(chunk, factor)| {
        if let Some(factor) = factor {
            let length = (chunk.end - chunk.start).saturating_mul(*factor);
            return chunk.start..chunk.start.saturating_add(length);
        }
        let index = chunks.partition_point(|(other, _)| other.start <= chunk.start);
        let next_start = chunks.get(index).map_or(u64::MAX, |(next, _)| next.start);
        chunk.start..chunk.end.max(next_start)
    });
    Some(extents.collect())
}

/// Erases the `index` of Novatek cameras, and the blocks between the samples that it lists.
fn erase_position_blocks(
    index: &MediaBox<'_>,
    source: &mut dyn Source,
    edits: &mut Edits,
) -> Result {
    let rows = index
        .content
        .get(8..)
        .unwrap_or_default()
        .as_chunks::<8>()
        .0;
    for row in rows.iter().take(EDIT_COUNT_MAX) {
        let row = u64::from_be_bytes(*row);
        let (start, length) = (row >> 32, row & u64::from(u32::MAX));
        if (source.read_prefix(start, 12)).is_ok_and(|header| header.ends_with(b"freeGPS ")) {
            edits.overwrite_range(start..start + length, &[])?;
        }
    }
    index.header.erase_box(edits)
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

/// Whether the subtitles of `track` name a position or are binary data.
fn may_contain_position(
    track: &MediaBox<'_>,
    chunks: &[Range<u64>],
    source: &mut dyn Source,
    unread_bytes: &mut u64,
) -> Result<bool> {
    let formats = track.find_descendant(&[b"mdia", b"minf", b"stbl", b"stsd"]);
    let is_plain_text = formats
        .is_some_and(|formats| matches!(formats.content.get(12..16), Some(b"text" | b"tx3g")));
    let mut sample_sizes = iter_sample_sizes(track)?;
    for chunk in chunks {
        *unread_bytes = (unread_bytes.checked_sub(chunk.end - chunk.start))
            .ok_or(CleanError::Content("overlapping samples"))?;
        let mut bytes = &source.read_range(chunk.clone())?[..];
        if mentions_position(bytes) {
            return Ok(true);
        }
        while is_plain_text
            && !bytes.is_empty()
            && let Some(size) = sample_sizes.next()
        {
            let sample;
            (sample, bytes) = bytes.split_at((size as usize).min(bytes.len()));
            if !is_text_sample(sample) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether `sample` starts with a length and that much text. Boxes with its style may follow.
fn is_text_sample(sample: &[u8]) -> bool {
    let Some((length, rest)) = sample.split_first_chunk() else {
        return true;
    };
    match rest.get(..u16::from_be_bytes(*length).into()) {
        None => false,
        Some([0xfe, 0xff, ..] | [0xff, 0xfe, ..]) => true,
        Some([text @ .., 0] | text) => {
            (text.iter()).all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
        }
    }
}
