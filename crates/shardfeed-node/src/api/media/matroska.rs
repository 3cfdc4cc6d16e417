//! Matroska and WebM, whose metadata is in the children of the `Segment` element.

use std::collections::BTreeSet;

use shardfeed_core::codec::{DecodeError, Reader};

use super::{CleanError, Edits, Source, mentions_position};

pub(super) const SIGNATURE: &[u8] = b"\x1a\x45\xdf\xa3";
// Element ids, without their length marker.
const SEGMENT: u64 = 0x0853_8067;
const INFO: u64 = 0x0549_a966;
const TAGS: u64 = 0x0254_c367;
const ATTACHMENTS: u64 = 0x0941_a469;
const DATE: u64 = 0x0461;
const TITLE: u64 = 0x3ba9;
const CHECKSUM: u64 = 0x3f;
const VOID: u64 = 0x6c;
const FILE_NAME: u64 = 0x3384;
const MUXING_APP: u64 = 0x0d80;
const WRITING_APP: u64 = 0x1741;
const TRACKS: u64 = 0x0654_ae6b;
const TRACK_ENTRY: u64 = 0x2e;
const TRACK_NUMBER: u64 = 0x57;
const TRACK_TYPE: u64 = 0x03;
const TRACK_NAME: u64 = 0x136e;
const CLUSTER: u64 = 0x0f43_b675;
const BLOCK_GROUP: u64 = 0x20;
const BLOCK: u64 = 0x21;
const SIMPLE_BLOCK: u64 = 0x23;

const SUBTITLE_TRACK_TYPE: u64 = 0x11;
const METADATA_TRACK_TYPE: u64 = 0x21;

pub(super) fn list_edits(source: &mut dyn Source) -> Result<Edits, CleanError> {
    let (mut edits, mut offset) = (Edits::default(), 0);
    let (mut track_number, mut track_type, mut subtitle_numbers) = (None, None, BTreeSet::new());
    while offset < source.get_size() {
        let header = source.read_prefix(offset, 16)?;
        let mut reader = Reader::new(&header);
        let (id, id_length) = read_integer(&mut reader)?;
        let (size, size_length) = read_integer(&mut reader)?;
        let content_start = offset + id_length + size_length;
        // A recorder leaves the size of each cluster unknown.
        let is_size_unknown = size == (1 << (7 * size_length)) - 1;
        let end = (content_start + size).min(source.get_size());
        offset = match id {
            ATTACHMENTS => return Err(CleanError::Content("attached files")),
            TAGS | DATE | TITLE | FILE_NAME | TRACK_NAME | CHECKSUM | VOID => {
                edits.overwrite_range(offset..end, &encode_void_header(end - offset))?;
                end
            }
            // These are mandatory, and a string may end with zeros.
            MUXING_APP | WRITING_APP => {
                edits.overwrite_range(content_start..end, &[])?;
                end
            }
            SEGMENT | INFO | TRACKS => content_start,
            TRACK_ENTRY => {
                (track_number, track_type) = (None, None);
                content_start
            }
            TRACK_NUMBER | TRACK_TYPE => {
                let field = if id == TRACK_NUMBER {
                    &mut track_number
                } else {
                    &mut track_type
                };
                *field = Some(append_bytes(0, &source.read_range(content_start..end)?));
                match track_type {
                    Some(METADATA_TRACK_TYPE) => {
                        return Err(CleanError::Content("a track of metadata"));
                    }
                    Some(SUBTITLE_TRACK_TYPE) => subtitle_numbers.extend(track_number),
                    _ => {}
                }
                end
            }
            CLUSTER | BLOCK_GROUP if !subtitle_numbers.is_empty() => content_start,
            BLOCK | SIMPLE_BLOCK
                if read_integer(&mut reader)
                    .is_ok_and(|(number, _)| subtitle_numbers.contains(&number))
                    && mentions_position(&source.read_range(content_start..end)?) =>
            {
                return Err(CleanError::Content("subtitles with a position"));
            }
            _ if is_size_unknown => content_start,
            _ => end,
        };
    }
    Ok(edits)
}

/// Reads a variable-length integer, and returns it with its length.
fn read_integer(reader: &mut Reader<'_>) -> Result<(u64, u64), DecodeError> {
    let first = reader.read_u8()?;
    let length = first.leading_zeros().min(7) + 1;
    let rest = reader.read_slice(length as usize - 1)?;
    Ok((
        append_bytes(u64::from(first) & (0xff >> length), rest),
        length.into(),
    ))
}

/// Appends big-endian `bytes` to `value`.
fn append_bytes(value: u64, bytes: &[u8]) -> u64 {
    (bytes.iter()).fold(value, |value, byte| value << 8 | u64::from(*byte))
}

/// Encodes the header of a `Void` element that takes `element_bytes`, which is at least 2.
fn encode_void_header(element_bytes: u64) -> Vec<u8> {
    let size_length = (element_bytes - 1).min(8);
    let size = (element_bytes - 1 - size_length) | 1 << (7 * size_length);
    [
        &[0x80 | VOID as u8],
        &size.to_be_bytes()[8 - size_length as usize..],
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::super::contains_any;
    use super::*;

    #[test]
    fn tags_after_a_cluster_of_unknown_size_become_void() {
        let media = b"\x1a\x45\xdf\xa3\x80\x18\x53\x80\x67\xff\x1f\x43\xb6\x75\xff\xa3\x85sound";
        let mut file = [&media[..], b"\x12\x54\xc3\x67\x88LOCATION"].concat();
        list_edits(&mut file).unwrap().apply_to(0, &mut file);
        assert_eq!(
            file,
            [&media[..], b"\xec\x01\0\0\0\0\0\0\x04\0\0\0\0"].concat()
        );
    }

    fn create_subtitled_file(text: &[u8; 4]) -> Vec<u8> {
        let track = b"\x16\x54\xae\x6b\x91\xae\x8f\xd7\x81\x02\x83\x81\x11\x53\x6e\x86CAMERA";
        let cluster = b"\x1f\x43\xb6\x75\x8c\xa0\x8a\xa1\x88\x82\0\0\0";
        [SIGNATURE, b"\x80\x18\x53\x80\x67\xff", track, cluster, text].concat()
    }

    #[test]
    fn track_names_are_removed_and_subtitles_with_a_position_are_refused() {
        let mut file = create_subtitled_file(b"text");
        list_edits(&mut file).unwrap().apply_to(0, &mut file);
        assert!(contains_any(&file, &[b"text"]) && !contains_any(&file, &[b"CAMERA"]));
        list_edits(&mut create_subtitled_file(b"GPS7")).unwrap_err();
    }
}
