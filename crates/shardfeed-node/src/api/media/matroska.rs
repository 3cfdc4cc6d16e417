//! Matroska and WebM, whose metadata is in the children of the `Segment` element.

use shardfeed_core::codec::{DecodeError, Reader};

use super::{CleanError, Edits, Source};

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

pub(super) fn list_edits(source: &mut dyn Source) -> Result<Edits, CleanError> {
    let (mut edits, mut offset) = (Edits::default(), 0);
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
            TAGS | DATE | TITLE | CHECKSUM | VOID => {
                edits.overwrite_range(offset..end, &encode_void_header(end - offset))?;
                end
            }
            SEGMENT | INFO => content_start,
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
    let rest = reader.read_slice(length as usize - 1)?.iter();
    let value = rest.fold(u64::from(first) & (0xff >> length), |value, byte| {
        value << 8 | u64::from(*byte)
    });
    Ok((value, length.into()))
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
}
