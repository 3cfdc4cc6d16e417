//! The ISO base media file format: MP4, QuickTime, 3GP, HEIF and AVIF.
//!
//! Every box that playback does not need becomes a `free` box of zeros.

mod items;
mod movie;
mod samples;
#[cfg(test)]
mod tests;

use std::ops::Range;

use shardfeed_core::codec::{DecodeError, Reader};

use super::edits::EDIT_COUNT_MAX;
use super::{CleanError, Edits, Source};

type Result<T = ()> = std::result::Result<T, CleanError>;
type BoxType = [u8; 4];

/// Whether a file that starts with `bytes` consists of boxes. QuickTime needs no `ftyp`.
pub(super) fn is_container(bytes: &[u8]) -> bool {
    match bytes.get(4..8) {
        Some(b"mdat") => true,
        Some(
            b"ftyp" | b"moov" | b"wide" | b"free" | b"skip" | b"pnot" | b"PICT" | b"uuid" | b"junk",
        ) => bytes[0] == 0,
        _ => false,
    }
}

pub(super) fn list_edits(source: &mut dyn Source) -> Result<Edits> {
    let (mut edits, mut offset, size) = (Edits::default(), 0, source.get_size());
    let (mut has_movie, mut image_extents, mut media_ranges) = (false, Vec::new(), Vec::new());
    let (mut has_items, mut track_extents) = (false, None);
    while offset < size {
        let Some(mut header) = BoxHeader::parse(&source.read_prefix(offset, 16)?, offset, size)
            .filter(|header| header.content.end <= size || header.box_type == *b"mdat")
        else {
            // Cameras append data of their own.
            edits.overwrite_range(offset..size, &[])?;
            break;
        };
        header.content.end = header.content.end.min(size);
        offset = header.content.end;
        match &header.box_type {
            b"ftyp" | b"styp" | b"moof" | b"mfra" | b"sidx" | b"ssix" => {}
            b"mdat" if media_ranges.len() == EDIT_COUNT_MAX => {
                return Err(CleanError::Content("more than 1,048,576 mdat boxes"));
            }
            b"mdat" => media_ranges.push(header.content),
            b"moov" => {
                let content = &source.read_range(header.content.clone())?;
                track_extents =
                    movie::clean_movie(&MediaBox { header, content }, source, &mut edits)?
                        .filter(|_| !has_movie);
                has_movie = true;
            }
            b"meta" if !has_items => {
                let content = &source.read_range(header.content.clone())?;
                let extents =
                    items::clean_items(&MediaBox { header, content }, source, &mut edits)?;
                has_items = extents.is_some();
                image_extents = extents.unwrap_or_default();
            }
            _ => header.erase_box(&mut edits)?,
        }
    }
    if !has_movie && !has_items {
        return Err(CleanError::Content("neither a moov box nor an item list"));
    }
    // Cameras put the video of a motion photo between the images, and positions between the samples.
    if (!has_movie
        || track_extents
            .as_ref()
            .is_some_and(|extents| !extents.is_empty()))
        && (!has_items || !image_extents.is_empty())
    {
        image_extents.extend(track_extents.into_iter().flatten());
        erase_unreferenced(&media_ranges, image_extents, &mut edits)?;
    }
    Ok(edits)
}

/// Erases the parts of the ascending `ranges` that none of `extents` covers.
fn erase_unreferenced(
    ranges: &[Range<u64>],
    mut extents: Vec<Range<u64>>,
    edits: &mut Edits,
) -> Result {
    extents.sort_by_key(|extent| extent.start);
    let (mut extents, mut offset) = (extents.into_iter().peekable(), 0);
    for range in ranges {
        offset = range.start.max(offset);
        while let Some(extent) = extents.next_if(|extent| extent.start < range.end) {
            edits.overwrite_range(offset..extent.start.max(offset), &[])?;
            offset = extent.end.max(offset);
        }
        edits.overwrite_range(offset..range.end.max(offset), &[])?;
    }
    Ok(())
}

/// A box's type and its offsets in the file.
struct BoxHeader {
    box_type: BoxType,
    start: u64,
    content: Range<u64>,
}

impl BoxHeader {
    /// Parses the `bytes` at the offset `start`. A box without a size extends to `parent_end`.
    fn parse(bytes: &[u8], start: u64, parent_end: u64) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let (size, box_type) = (
            read_integer(&mut reader, 4).ok()?,
            reader.read_array().ok()?,
        );
        let (header_bytes, size) = match size {
            0 => (8, parent_end - start),
            1 => (16, read_integer(&mut reader, 8).ok()?),
            _ => (8, size),
        };
        let content = start + header_bytes..start.checked_add(size)?;
        (size >= header_bytes).then_some(Self {
            box_type,
            start,
            content,
        })
    }

    fn erase_box(&self, edits: &mut Edits) -> Result {
        edits.overwrite_range(self.start + 4..self.start + 8, b"free")?;
        edits.overwrite_range(self.content.clone(), &[])
    }
}

/// A box in memory.
struct MediaBox<'a> {
    header: BoxHeader,
    content: &'a [u8],
}

impl<'a> MediaBox<'a> {
    /// Lists the boxes that follow the first `skipped_bytes` of the content.
    fn list_children(&self, skipped_bytes: usize) -> Result<Vec<Self>> {
        let (mut children, end) = (Vec::new(), self.header.content.end);
        let mut rest = self.content.get(skipped_bytes..).unwrap_or_default();
        // QuickTime may end a list with four zero bytes.
        while rest.len() >= 8 {
            let header = BoxHeader::parse(rest, end - rest.len() as u64, end)
                .filter(|header| header.content.end <= end && children.len() < EDIT_COUNT_MAX)
                .ok_or(CleanError::Content("an invalid list of boxes"))?;
            let whole;
            (whole, rest) = rest.split_at((header.content.end - header.start) as usize);
            let content = &whole[(header.content.start - header.start) as usize..];
            children.push(Self { header, content });
        }
        Ok(children)
    }

    /// Returns the first descendant whose ancestors and itself have the types in `path`.
    fn find_descendant(&self, path: &[&BoxType]) -> Option<Self> {
        let (first, rest) = path.split_first()?;
        let mut children = self.list_children(0).ok()?.into_iter();
        let child = children.find(|child| child.header.box_type == **first)?;
        match rest {
            [] => Some(child),
            _ => child.find_descendant(rest),
        }
    }

    /// Returns the version of a full box, and a reader of what follows its flags.
    fn read_version(&self) -> Result<(u8, Reader<'a>)> {
        let mut reader = Reader::new(self.content);
        let [version, ..] = reader.read_array::<4>()?;
        Ok((version, reader))
    }
}

/// Reads a big-endian integer of `length` bytes.
fn read_integer(reader: &mut Reader<'_>, length: usize) -> std::result::Result<u64, DecodeError> {
    let bytes = reader.read_slice(length)?.iter();
    Ok(bytes.fold(0, |value, byte| value << 8 | u64::from(*byte)))
}
