//! The `meta` box of a HEIF or AVIF file, which lists images and metadata as items.

use std::collections::BTreeMap;
use std::ops::Range;

use super::super::photo::reduce_exif;
use super::movie::erase_handler_name;
use super::{BoxType, CleanError, EDIT_COUNT_MAX, Edits, MediaBox, Result, Source, read_integer};

const EMPTY_XMP: &[u8] = b"<x:xmpmeta xmlns:x='adobe:ns:meta/'/>";
/// The part of an Exif item in which the orientation is looked for.
const EXIF_PREFIX_BYTES: u64 = 4096;

/// Erases the metadata items. Returns the extents of the images, or `None` if `meta` lists no items
/// and was erased as a whole.
pub(super) fn clean_items(
    meta: &MediaBox<'_>,
    source: &mut dyn Source,
    edits: &mut Edits,
) -> Result<Option<Vec<Range<u64>>>> {
    let children = meta.list_children(4).unwrap_or_default();
    let find_child =
        |box_type: &BoxType| (children.iter()).find(|child| child.header.box_type == *box_type);
    let (Some(information), Some(locations)) = (find_child(b"iinf"), find_child(b"iloc")) else {
        return meta.header.erase_box(edits).map(|()| None);
    };
    for child in &children {
        match &child.header.box_type {
            b"hdlr" => erase_handler_name(child, edits)?,
            b"dinf" | b"pitm" | b"iinf" | b"iloc" | b"iref" | b"idat" | b"grpl" => {}
            b"iprp" => clean_properties(child, edits)?,
            _ => child.header.erase_box(edits)?,
        }
    }
    let item_types = read_item_types(information)?;
    let inline_range = find_child(b"idat").map(|inline| inline.header.content.clone());
    let mut image_extents = Vec::new();
    for (item_id, extents) in read_locations(locations, source.get_size(), inline_range)? {
        match item_types.get(&item_id) {
            Some(
                b"hvc1" | b"av01" | b"avc1" | b"vvc1" | b"unci" | b"grid" | b"iovl" | b"iden"
                | b"tmap",
            ) => image_extents.extend(extents),
            Some(item_type @ (b"Exif" | b"mime" | b"uri " | b"iptc")) => {
                for (index, extent) in extents.into_iter().enumerate() {
                    let prefix = match (item_type, index) {
                        (b"Exif", 0) => build_exif_item(&extent, source)?,
                        (b"mime", 0) if extent.end - extent.start >= EMPTY_XMP.len() as u64 => {
                            EMPTY_XMP.to_vec()
                        }
                        _ => Vec::new(),
                    };
                    edits.overwrite_range(extent, &prefix)?;
                }
            }
            _ => return Err(CleanError::Content("an item of an unknown type")),
        }
    }
    Ok(Some(image_extents))
}

/// An erased property keeps its index, by which items refer to the others.
fn clean_properties(properties: &MediaBox<'_>, edits: &mut Edits) -> Result {
    let Some(container) = properties.find_descendant(&[b"ipco"]) else {
        return Ok(());
    };
    (container.list_children(0)?.iter())
        .filter(|child| {
            matches!(
                &child.header.box_type,
                b"udes" | b"crtt" | b"mdft" | b"uuid"
            )
        })
        .try_for_each(|child| child.header.erase_box(edits))
}

/// Returns the start of an Exif item that has only the orientation of the one in `extent`.
fn build_exif_item(extent: &Range<u64>, source: &mut dyn Source) -> Result<Vec<u8>> {
    let item = source.read_prefix(
        extent.start,
        EXIF_PREFIX_BYTES.min(extent.end - extent.start),
    )?;
    // An item starts with the offset of its TIFF header.
    let tiff = (item.split_first_chunk())
        .and_then(|(offset, rest)| rest.get(u32::from_be_bytes(*offset) as usize..));
    let mut replacement = [&[0; 4], &reduce_exif(tiff.unwrap_or_default())[..]].concat();
    replacement.truncate(item.len());
    Ok(replacement)
}

fn read_item_types(information: &MediaBox<'_>) -> Result<BTreeMap<u64, BoxType>> {
    let skipped_bytes = if information.read_version()?.0 == 0 {
        6
    } else {
        8
    };
    let entries = information.list_children(skipped_bytes)?.into_iter();
    entries
        .map(|entry| {
            let (version, mut reader) = entry.read_version()?;
            let item_id = read_integer(&mut reader, if version < 3 { 2 } else { 4 })?;
            let _protection_index = reader.read_slice(2)?;
            Ok((
                item_id,
                if version < 2 {
                    *b"mime"
                } else {
                    reader.read_array()?
                },
            ))
        })
        .collect()
}

/// Returns each item's extents in the file. `inline_range` is the content of the `idat` box.
fn read_locations(
    locations: &MediaBox<'_>,
    file_size: u64,
    inline_range: Option<Range<u64>>,
) -> Result<BTreeMap<u64, Vec<Range<u64>>>> {
    let (version, mut reader) = locations.read_version()?;
    let [[offset_length, size_length], [base_length, index_length]] =
        (reader.read_array()?).map(|byte| [byte >> 4, byte & 15].map(usize::from));
    let id_length = if version < 2 { 2 } else { 4 };
    let (method_length, index_length) = if version == 0 {
        (0, 0)
    } else {
        (2, index_length)
    };
    let (mut items, mut total_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
    for _ in 0..read_integer(&mut reader, id_length)? {
        let item_id = read_integer(&mut reader, id_length)?;
        let method = read_integer(&mut reader, method_length)? & 15;
        let container = match (method, read_integer(&mut reader, 2)?, &inline_range) {
            (0, 0, _) => 0..file_size,
            (1, _, Some(range)) => range.clone(),
            _ => return Err(CleanError::Content("an item that refers to other data")),
        };
        let base = container
            .start
            .saturating_add(read_integer(&mut reader, base_length)?);
        for _ in 0..read_integer(&mut reader, 2)? {
            reader.read_slice(index_length)?;
            let start = base.saturating_add(read_integer(&mut reader, offset_length)?);
            let end = match read_integer(&mut reader, size_length)? {
                0 => container.end.max(start),
                size => start.saturating_add(size),
            };
            total_count += 1;
            if total_count > EDIT_COUNT_MAX {
                return Err(CleanError::Content("more than 1,048,576 extents"));
            }
            items.entry(item_id).or_default().push(start..end);
        }
    }
    Ok(items)
}
