//! Removes what identifies the location, time, camera and owner of a photo or video. The picture,
//! the sound, the colour profile and the orientation stay.

mod edits;
mod isobmff;
mod matroska;
mod photo;

use shardfeed_core::codec::DecodeError;

pub(super) use self::edits::{Edits, Source};
pub(super) use self::photo::{MAX_PHOTO_BYTES, remove_photo_metadata};
use crate::{Error, Reason};

/// The first bytes of formats that can hold a location and that no function here cleans.
const UNSUPPORTED_SIGNATURES: [(&[u8], &str); 32] = [
    (b"II*\0", "TIFF or raw"),
    (b"MM\0*", "TIFF or raw"),
    (b"II+\0", "BigTIFF"),
    (b"MM\0+", "BigTIFF"),
    (b"IIRO\x08", "raw"),
    (b"IIU\0", "raw"),
    (b"FUJIFILMCCD-RAW", "raw"),
    (b"IIRS\x08", "raw"),
    (b"MMOR\0", "raw"),
    (b"\0MRM", "raw"),
    (b"II\x1a\0\0\0HEAP", "raw"),
    (b"ARRI\x12\x34\x56\x78", "raw"),
    (b"II\xbc\x01", "JPEG XR"),
    (b"\x76\x2f\x31\x01", "OpenEXR"),
    (b"BPG\xfb", "BPG"),
    (b"SDPX\0", "DPX"),
    (b"XPDS\0", "DPX"),
    (b"\x8aMNG\r\n\x1a\n", "MNG"),
    (b"\x8bJNG\r\n\x1a\n", "JNG"),
    (b"gimp xcf ", "XCF"),
    (b"FLV\x01", "FLV"),
    (b"nut/multimedia container\0", "NUT"),
    (b".RMF\0", "RealMedia"),
    (b"\x06\x0e\x2b\x34\x02\x05\x01\x01", "MXF"),
    (b"\x1f\x07\0\x3f", "DV"),
    (b"\x1f\x07\0\xbf", "DV"),
    (b"\0\0\0\x0cJXL ", "JPEG XL"),
    (b"\0\0\0\x0cjP  ", "JPEG 2000"),
    (b"8BPS\0", "Photoshop"),
    (b"\x30\x26\xb2\x75\x8e\x66\xcf\x11", "ASF"),
    (b"<?xpacket", "XMP"),
    (b"<x:xmpmeta", "XMP"),
];
/// An Ogg file starts with the first packet of each stream. These start those of video streams.
const OGG_VIDEO_SIGNATURES: [&[u8]; 4] = [b"\x80theora", b"OVP80\x01", b"\x01video\0", b"BBCD\0"];
/// Drones and dashboard cameras write their position into subtitles, with one of these words.
const POSITION_WORDS: [&[u8]; 6] = [
    b"GPS",
    b"latitude",
    b"Latitude",
    b"LATITUDE",
    b"RMC,",
    b"GGA,",
];
/// A number follows such a word within this many bytes.
const POSITION_GAP_BYTES_MAX: usize = 16;

/// How a file's metadata is removed.
#[derive(Clone, Copy)]
pub(super) enum Removal {
    /// The file is neither a photo nor a video.
    NotNeeded,
    /// By [`remove_photo_metadata`].
    InMemory,
    /// By the edits that this function lists. They move no byte, so the file's offsets stay valid.
    InPlace(fn(&mut dyn Source) -> Result<Edits, CleanError>),
    /// It cannot be removed from a file in the format with this name.
    Unsupported(&'static str),
}

/// Why the metadata of a file cannot be removed.
#[derive(Debug, thiserror::Error)]
pub(super) enum CleanError {
    #[error("it is in {0} format")]
    Format(&'static str),
    #[error("it has {0}")]
    Content(&'static str),
    #[error("it is malformed ({0})")]
    Malformed(#[from] DecodeError),
    #[error("it has {0} bytes, above the limit of {MAX_PHOTO_BYTES} for a photo")]
    TooLarge(u64),
    #[error("its temporary copy is not readable")]
    Unreadable,
}

impl From<CleanError> for Error {
    fn from(error: CleanError) -> Self {
        Reason::PhotoMetadata.to_error(format!(
            "the file may hold a location, which cannot be removed because {error}; \
             convert it to JPEG or MP4, or set keep_metadata to store it unchanged"
        ))
    }
}

/// Selects the method for a file that starts with `bytes`.
pub(super) fn select_removal(bytes: &[u8]) -> Removal {
    let has_bytes = |offset: usize, expected: &[u8]| {
        (bytes.get(offset..)).is_some_and(|rest| rest.starts_with(expected))
    };
    // Each packet starts with 0x47. The zero byte rules out text.
    let has_packets = |offset: usize, packet_bytes: usize| {
        (0..5).all(|index| has_bytes(offset + index * packet_bytes, b"\x47"))
            && bytes[..packet_bytes].contains(&0)
    };
    let header = &bytes[..bytes.len().min(512)];
    let is_raw = has_bytes(4, b"ftypcrx ")
        || header.contains(&0)
            && (has_bytes(0, b"FOVb") || has_bytes(4, b"RED1") || has_bytes(4, b"RED2"));
    let mut signatures = UNSUPPORTED_SIGNATURES.iter();
    if photo::is_photo(bytes) {
        Removal::InMemory
    } else if is_raw {
        Removal::Unsupported("raw")
    } else if isobmff::is_container(bytes) {
        Removal::InPlace(isobmff::list_edits)
    } else if has_bytes(0, matroska::SIGNATURE) {
        Removal::InPlace(matroska::list_edits)
    } else if has_bytes(0, b"RIFF") && has_bytes(8, b"AVI ") {
        Removal::Unsupported("AVI")
    } else if has_bytes(0, b"OggS\0") && contains_any(header, &OGG_VIDEO_SIGNATURES) {
        Removal::Unsupported("Ogg video")
    } else if has_packets(0, 188) || has_packets(4, 192) {
        Removal::Unsupported("MPEG-TS")
    } else if let Some((_, name)) = signatures.find(|(signature, _)| has_bytes(0, signature)) {
        Removal::Unsupported(name)
    } else {
        Removal::NotNeeded
    }
}

/// Returns `file` as an upload stores it, or `None` if the upload is refused.
#[cfg(feature = "testing")]
pub fn remove_file_metadata(mut file: Vec<u8>) -> Option<Vec<u8>> {
    match select_removal(&file) {
        Removal::NotNeeded => Some(file),
        Removal::InMemory => remove_photo_metadata(file).ok(),
        Removal::InPlace(list_edits) => {
            list_edits(&mut file).ok()?.apply_to(0, &mut file);
            Some(file)
        }
        Removal::Unsupported(_) => None,
    }
}

fn mentions_position(text: &[u8]) -> bool {
    POSITION_WORDS.iter().any(|word| {
        memchr::memmem::find_iter(text, word).any(|offset| {
            let mut following = text[offset + word.len()..]
                .iter()
                .take(POSITION_GAP_BYTES_MAX);
            following.any(u8::is_ascii_digit)
        })
    })
}

fn contains_any(bytes: &[u8], patterns: &[&[u8]]) -> bool {
    (patterns.iter()).any(|pattern| memchr::memmem::find(bytes, pattern).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn camera_formats_are_never_stored_as_documents() {
        let starts: [&[u8]; 7] = [
            b"\0MRM",
            b"II\x1a\0\0\0HEAPCCDR",
            b"FOVb",
            b"\0\0\x01\x44RED2",
            b"FLV\x01",
            b"OggS\0\x02\x80theora",
            b"GIF87a",
        ];
        for start in starts {
            let removal = select_removal(&[start, &[0; 64]].concat());
            assert!(!matches!(removal, Removal::NotNeeded), "{start:?}");
        }
        for document in [&b"FOVb is a word"[..], b"OggS\0\x02OpusHead"] {
            assert!(matches!(select_removal(document), Removal::NotNeeded));
        }
    }
}
