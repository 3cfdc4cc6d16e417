//! Removes what identifies a photo's place, time, camera and owner. The pixels, the colour profile
//! and the orientation stay.

use std::io::Cursor;

use exif::experimental::Writer;
use exif::{Exif, In, Tag};
use img_parts::jpeg::{Jpeg, JpegSegment, markers};
use img_parts::webp::{
    CHUNK_ALPH, CHUNK_ANIM, CHUNK_ANMF, CHUNK_ICCP, CHUNK_VP8, CHUNK_VP8L, CHUNK_VP8X,
};
use img_parts::{Bytes, DynImage, ImageEXIF};

use crate::{Reason, Result};

/// The largest photo from which metadata is removed.
pub(super) const MAX_PHOTO_BYTES: u64 = 128 << 20;

/// The chunks that determine how a PNG or a WebP file looks.
const PNG_IMAGE_CHUNKS: [&[u8; 4]; 17] = [
    b"IHDR", b"PLTE", b"IDAT", b"IEND", b"tRNS", b"gAMA", b"cHRM", b"sRGB", b"iCCP", b"cICP",
    b"mDCV", b"cLLI", b"sBIT", b"pHYs", b"acTL", b"fcTL", b"fdAT",
];
const WEBP_IMAGE_CHUNKS: [[u8; 4]; 7] = [
    CHUNK_VP8, CHUNK_VP8L, CHUNK_VP8X, CHUNK_ALPH, CHUNK_ANIM, CHUNK_ANMF, CHUNK_ICCP,
];
const HEIF_BRANDS: [&[u8; 4]; 8] = [
    b"heic", b"heix", b"heim", b"heis", b"mif1", b"msf1", b"avif", b"avis",
];
const XMP_START: &[u8] = b"<x:xmpmeta";
const XMP_END: &[u8] = b"</x:xmpmeta>";

/// Whether a file that starts with `bytes` claims to be a JPEG, PNG, WebP, HEIF or AVIF image.
pub(super) fn is_photo(bytes: &[u8]) -> bool {
    bytes.starts_with(b"\xff\xd8\xff")
        || bytes.starts_with(b"\x89PNG\r\n\x1a\n")
        || (bytes.starts_with(b"RIFF") && bytes.get(8..12) == Some(b"WEBP"))
        || (bytes.get(4..8) == Some(b"ftyp")
            && HEIF_BRANDS
                .iter()
                .any(|brand| bytes.get(8..12) == Some(*brand)))
}

pub(super) fn remove_metadata(bytes: Vec<u8>) -> Result<Vec<u8>> {
    let exif = read_exif(&bytes);
    let orientation = exif.as_ref().and_then(encode_orientation);
    let bytes = Bytes::from(bytes);
    let Ok(Some(mut image)) = DynImage::from_bytes(bytes.clone()) else {
        return blank_metadata(bytes.into(), exif.as_ref(), orientation);
    };
    match &mut image {
        DynImage::Jpeg(jpeg) => strip_jpeg(jpeg),
        DynImage::Png(png) => png
            .chunks_mut()
            .retain(|chunk| PNG_IMAGE_CHUNKS.contains(&&chunk.kind())),
        DynImage::WebP(webp) => webp
            .chunks_mut()
            .retain(|chunk| WEBP_IMAGE_CHUNKS.contains(&chunk.id())),
    }
    image.set_exif(orientation.map(Bytes::from));
    Ok(image.encoder().bytes().into())
}

fn read_exif(bytes: &[u8]) -> Option<Exif> {
    let result = exif::Reader::new()
        .continue_on_error(true)
        .read_from_container(&mut Cursor::new(bytes));
    result
        .or_else(|error| error.distill_partial_result(drop))
        .ok()
}

/// Returns Exif data that holds only the orientation of `exif`.
fn encode_orientation(exif: &Exif) -> Option<Vec<u8>> {
    let (mut writer, mut output) = (Writer::new(), Cursor::new(Vec::new()));
    writer.push_field(exif.get_field(Tag::Orientation, In::PRIMARY)?);
    writer.write(&mut output, exif.little_endian()).ok()?;
    Some(output.into_inner())
}

/// Also drops what follows the image: the video of a motion photo and further images have
/// metadata of their own.
fn strip_jpeg(jpeg: &mut Jpeg) {
    jpeg.segments_mut()
        .retain(|segment| match segment.marker() {
            markers::APP0 => segment.contents().starts_with(b"JFIF\0"),
            markers::APP2 => segment.contents().starts_with(b"ICC_PROFILE\0"),
            markers::APP14 => segment.contents().starts_with(b"Adobe"),
            marker => marker != markers::COM && !(markers::APP0..=markers::APP15).contains(&marker),
        });
    if let Some(scan) = jpeg
        .segments_mut()
        .last_mut()
        .filter(|segment| segment.has_entropy())
    {
        let entropy = scan.clone().encoder().bytes().slice(scan.len()..);
        if let Some(index) = find_bytes(&entropy, &[markers::P, markers::EOI]) {
            *scan = JpegSegment::new_with_entropy(
                scan.marker(),
                scan.contents().clone(),
                entropy.slice(..index + 2),
            );
        }
    }
}

/// Overwrites Exif and XMP data in place, for HEIF, whose offsets must not move, and for truncated
/// files.
fn blank_metadata(
    mut bytes: Vec<u8>,
    exif: Option<&Exif>,
    orientation: Option<Vec<u8>>,
) -> Result<Vec<u8>> {
    if let Some(original) = exif.map(Exif::buf) {
        let start = find_bytes(&bytes, original).ok_or_else(|| {
            Reason::PhotoMetadata.to_error(
                "cannot remove the photo's fragmented Exif data; convert it to JPEG, or set keep_metadata",
            )
        })?;
        // A TIFF header followed by zeros has one empty directory.
        let mut replacement = orientation.unwrap_or_else(|| b"II*\0\x08".to_vec());
        replacement.resize(original.len(), 0);
        bytes[start..][..original.len()].copy_from_slice(&replacement);
    }
    let mut rest = bytes.as_mut_slice();
    while let Some(start) = find_bytes(rest, XMP_START) {
        let length = find_bytes(&rest[start..], XMP_END)
            .map_or(rest.len() - start, |index| index + XMP_END.len());
        rest[start..start + length].fill(b' ');
        rest = &mut rest[start + length..];
    }
    Ok(bytes)
}

fn find_bytes(bytes: &[u8], pattern: &[u8]) -> Option<usize> {
    memchr::memmem::find(bytes, pattern)
}

#[cfg(test)]
mod tests {
    use exif::{Field, Rational, Value};
    use img_parts::png::PngChunk;

    use super::*;

    const CAMERA: &[u8] = b"Camera 12345";
    const PIXELS: &[u8] = b"pixel data";
    const XMP: &[u8] = b"<x:xmpmeta>Camera 12345</x:xmpmeta>";

    fn create_exif() -> Vec<u8> {
        let fields = [
            (Tag::Orientation, Value::Short(vec![6])),
            (Tag::Model, Value::Ascii(vec![CAMERA.into()])),
            (
                Tag::GPSLatitude,
                Value::Rational(vec![Rational::from((27, 1)); 3]),
            ),
        ]
        .map(|(tag, value)| Field {
            tag,
            ifd_num: In::PRIMARY,
            value,
        });
        let (mut writer, mut output) = (Writer::new(), Cursor::new(Vec::new()));
        fields.iter().for_each(|field| writer.push_field(field));
        writer.write(&mut output, false).unwrap();
        output.into_inner()
    }

    fn create_jpeg() -> Vec<u8> {
        let encode_segment = |marker, contents: &[u8]| {
            [
                &[0xff, marker],
                &(contents.len() as u16 + 2).to_be_bytes(),
                contents,
            ]
            .concat()
        };
        [
            b"\xff\xd8".to_vec(),
            encode_segment(markers::APP1, &[b"Exif\0\0", &create_exif()[..]].concat()),
            encode_segment(markers::APP1, XMP),
            encode_segment(markers::COM, CAMERA),
            encode_segment(markers::SOS, b"scan"),
            [PIXELS, b"\xff\xd9", CAMERA].concat(),
        ]
        .concat()
    }

    fn create_png() -> Vec<u8> {
        let chunks: [(_, &[u8]); 5] = [
            (b"IHDR", &[0; 13]),
            (b"eXIf", &create_exif()),
            (b"iTXt", XMP),
            (b"IDAT", PIXELS),
            (b"IEND", b""),
        ];
        let chunks = chunks.map(|(kind, contents)| {
            PngChunk::new(*kind, contents.to_vec().into())
                .encoder()
                .bytes()
        });
        [&b"\x89PNG\r\n\x1a\n"[..], &chunks.concat()].concat()
    }

    fn create_webp() -> Vec<u8> {
        let encode_chunk = |id: &[u8], contents: &[u8]| {
            [
                id,
                &(contents.len() as u32).to_le_bytes(),
                contents,
                &[0][..contents.len() % 2],
            ]
            .concat()
        };
        let chunks = [
            b"WEBP".to_vec(),
            encode_chunk(b"VP8X", &[0x0c, 0, 0, 0, 0, 0, 0, 0, 0, 0]),
            encode_chunk(b"VP8L", &[b"\x2f\0\0\0\0", PIXELS].concat()),
            encode_chunk(b"EXIF", &create_exif()),
            encode_chunk(b"XMP ", XMP),
        ];
        encode_chunk(b"RIFF", &chunks.concat())
    }

    /// The Exif item is in the `idat` box.
    fn create_heif() -> Vec<u8> {
        let encode_box = |kind: &[u8], contents: &[u8]| {
            [&(contents.len() as u32 + 8).to_be_bytes(), kind, contents].concat()
        };
        let item = [&[0; 4], &create_exif()[..]].concat();
        let location = [
            &b"\x01\0\0\0\x44\0\0\x01\0\x01\0\x01\0\0\0\x01\0\0\0\0"[..],
            &(item.len() as u32).to_be_bytes(),
        ]
        .concat();
        let information = [
            &b"\0\0\0\0\0\x01"[..],
            &encode_box(b"infe", b"\x02\0\0\0\0\x01\0\0Exif"),
        ]
        .concat();
        let boxes = [
            vec![0; 4],
            encode_box(b"iloc", &location),
            encode_box(b"iinf", &information),
            encode_box(b"idat", &item),
        ];
        [
            encode_box(b"ftyp", b"heic\0\0\0\0mif1"),
            encode_box(b"meta", &boxes.concat()),
            encode_box(b"mdat", &[XMP, PIXELS].concat()),
        ]
        .concat()
    }

    #[test]
    fn every_format_keeps_only_its_pixels_and_orientation() {
        let png = create_png();
        let truncated_png = png[..png.len() - 14].to_vec();
        for (index, photo) in [
            create_jpeg(),
            png,
            truncated_png,
            create_webp(),
            create_heif(),
        ]
        .into_iter()
        .enumerate()
        {
            assert!(is_photo(&photo), "photo {index}");
            assert!(
                read_exif(&photo)
                    .unwrap()
                    .get_field(Tag::GPSLatitude, In::PRIMARY)
                    .is_some()
            );
            let stripped = remove_metadata(photo).unwrap();
            let exif = read_exif(&stripped).unwrap();
            let fields = Vec::from_iter(
                exif.fields()
                    .map(|field| (field.tag, field.value.get_uint(0))),
            );
            assert_eq!(fields, [(Tag::Orientation, Some(6))], "photo {index}");
            assert_eq!(find_bytes(&stripped, CAMERA), None, "photo {index}");
            assert!(find_bytes(&stripped, PIXELS).is_some(), "photo {index}");
            assert_eq!(
                remove_metadata(stripped.clone()).unwrap(),
                stripped,
                "photo {index}"
            );
        }
    }

    #[test]
    fn a_file_that_only_starts_like_a_photo_is_unchanged() {
        let bytes = b"\xff\xd8\xff\xe0\xff\xff and no image".to_vec();
        assert_eq!(remove_metadata(bytes.clone()).unwrap(), bytes);
    }
}
