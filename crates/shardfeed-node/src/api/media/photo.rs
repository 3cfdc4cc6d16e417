//! JPEG, PNG, WebP and GIF, which are written again without their metadata.

use std::io::Cursor;

use exif::experimental::Writer;
use exif::{Exif, Field, In, Tag, Value};
use img_parts::jpeg::{Jpeg, JpegSegment, markers};
use img_parts::webp::{
    CHUNK_ALPH, CHUNK_ANIM, CHUNK_ANMF, CHUNK_ICCP, CHUNK_VP8, CHUNK_VP8L, CHUNK_VP8X,
};
use img_parts::{Bytes, DynImage, ImageEXIF};
use shardfeed_core::codec::{DecodeError, Reader};

use super::{CleanError, contains_any};

/// The largest photo from which metadata is removed.
pub(in crate::api) const MAX_PHOTO_BYTES: u64 = 128 << 20;

/// The chunks that determine how a PNG or a WebP file looks.
const PNG_IMAGE_CHUNKS: [&[u8; 4]; 17] = [
    b"IHDR", b"PLTE", b"IDAT", b"IEND", b"tRNS", b"gAMA", b"cHRM", b"sRGB", b"iCCP", b"cICP",
    b"mDCV", b"cLLI", b"sBIT", b"pHYs", b"acTL", b"fcTL", b"fdAT",
];
const WEBP_IMAGE_CHUNKS: [[u8; 4]; 7] = [
    CHUNK_VP8, CHUNK_VP8L, CHUNK_VP8X, CHUNK_ALPH, CHUNK_ANIM, CHUNK_ANMF, CHUNK_ICCP,
];
/// The names under which these formats, and what cameras append to them, hold metadata.
const METADATA_MARKERS: [&[u8]; 11] = [
    b"Exif",
    b"EXIF",
    b"eXIf",
    b"XMP ",
    b"ns.adobe.com",
    b"rdf:",
    b"8BIM",
    b"tEXt",
    b"zTXt",
    b"iTXt",
    b"ftyp",
];
/// Long enough not to occur in image data by chance.
const APPENDED_DATA_MARKERS: [&[u8]; 2] = [b"Exif\0\0", b"ns.adobe.com"];
/// The starts of a comment and of a plain text extension.
const GIF_TEXT_MARKERS: [&[u8]; 2] = [b"!\xfe", b"!\x01\x0c"];
/// The application extensions that determine how a GIF file looks.
const GIF_IMAGE_EXTENSIONS: [&[u8]; 3] = [b"\x0bNETSCAPE", b"\x0bANIMEXTS", b"\x0bICCRGBG1"];

/// Whether a file that starts with `bytes` claims to be a JPEG, PNG, WebP or GIF image.
pub(super) fn is_photo(bytes: &[u8]) -> bool {
    bytes.starts_with(b"\xff\xd8\xff")
        || bytes.starts_with(b"\x89PNG\r\n\x1a\n")
        || (bytes.starts_with(b"RIFF") && bytes.get(8..12) == Some(b"WEBP"))
        || bytes.starts_with(b"GIF87a")
        || bytes.starts_with(b"GIF89a")
}

pub(in crate::api) fn remove_photo_metadata(bytes: Vec<u8>) -> Result<Vec<u8>, CleanError> {
    let bytes = Bytes::from(bytes);
    let (stripped, format_markers) = match bytes.starts_with(b"GIF") {
        true => (strip_gif(&bytes).ok().flatten(), &GIF_TEXT_MARKERS[..]),
        false => (strip_image(&bytes), &[][..]),
    };
    match stripped {
        Some(stripped) => Ok(stripped),
        None if contains_any(&bytes, &METADATA_MARKERS) || contains_any(&bytes, format_markers) => {
            Err(CleanError::Content("a damaged structure"))
        }
        None => Ok(bytes.into()),
    }
}

/// Returns Exif data that holds at most the orientation of `tiff`, which may be truncated.
pub(super) fn reduce_exif(tiff: &[u8]) -> Vec<u8> {
    let exif = read_partial_exif(|reader| reader.read_raw(tiff.to_vec()));
    // A TIFF header followed by zeros has one empty directory.
    (exif.as_ref().and_then(encode_orientation)).unwrap_or_else(|| b"II*\0\x08".to_vec())
}

fn strip_image(bytes: &Bytes) -> Option<Vec<u8>> {
    let mut image = DynImage::from_bytes(bytes.clone()).ok()??;
    // Some WebP encoders start the chunk with the identifier that JPEG has.
    let exif = read_exif(bytes).or_else(|| {
        let tiff = image.exif()?;
        read_partial_exif(|reader| reader.read_raw(tiff.into()))
    });
    let orientation =
        (exif.as_ref().and_then(encode_orientation)).or_else(|| encode_xmp_orientation(bytes));
    match &mut image {
        DynImage::Jpeg(jpeg) => strip_jpeg(jpeg)?,
        DynImage::Png(png) => png
            .chunks_mut()
            .retain(|chunk| PNG_IMAGE_CHUNKS.contains(&&chunk.kind())),
        DynImage::WebP(webp) => webp
            .chunks_mut()
            .retain(|chunk| WEBP_IMAGE_CHUNKS.contains(&chunk.id())),
    }
    image.set_exif(orientation.map(Bytes::from));
    Some(image.encoder().bytes().into())
}

fn read_exif(bytes: &[u8]) -> Option<Exif> {
    read_partial_exif(|reader| reader.read_from_container(&mut Cursor::new(bytes)))
}

fn read_partial_exif(
    read: impl FnOnce(&exif::Reader) -> Result<Exif, exif::Error>,
) -> Option<Exif> {
    read(exif::Reader::new().continue_on_error(true))
        .or_else(|error| error.distill_partial_result(drop))
        .ok()
}

/// Returns Exif data that holds only the orientation of `exif`.
fn encode_orientation(exif: &Exif) -> Option<Vec<u8>> {
    encode_field(
        exif.get_field(Tag::Orientation, In::PRIMARY)?,
        exif.little_endian(),
    )
}

/// Returns Exif data with the orientation that an XMP attribute or element in `bytes` has.
fn encode_xmp_orientation(bytes: &[u8]) -> Option<Vec<u8>> {
    const NAME: &[u8] = b"tiff:Orientation";
    let mut rest = bytes[memchr::memmem::find(bytes, NAME)? + NAME.len()..].iter();
    let digit @ b'1'..=b'8' = rest.find(|byte| !b"=\"'> \t\r\n".contains(byte))? else {
        return None;
    };
    let field = Field {
        tag: Tag::Orientation,
        ifd_num: In::PRIMARY,
        value: Value::Short(vec![u16::from(digit - b'0')]),
    };
    encode_field(&field, false)
}

fn encode_field(field: &Field, is_little_endian: bool) -> Option<Vec<u8>> {
    let (mut writer, mut output) = (Writer::new(), Cursor::new(Vec::new()));
    writer.push_field(field);
    writer.write(&mut output, is_little_endian).ok()?;
    Some(output.into_inner())
}

/// Also drops what follows the image: the video of a motion photo and further images have
/// metadata of their own.
fn strip_jpeg(jpeg: &mut Jpeg) -> Option<()> {
    jpeg.segments_mut()
        .retain(|segment| match segment.marker() {
            markers::APP0 => segment.contents().starts_with(b"JFIF\0"),
            markers::APP2 => segment.contents().starts_with(b"ICC_PROFILE\0"),
            markers::APP14 => segment.contents().starts_with(b"Adobe"),
            marker => !is_metadata_marker(marker),
        });
    if let Some(scan) = jpeg
        .segments_mut()
        .last_mut()
        .filter(|segment| segment.has_entropy())
    {
        let entropy = scan.clone().encoder().bytes().slice(scan.len()..);
        let entropy = strip_scans(&entropy)?.into();
        *scan = JpegSegment::new_with_entropy(scan.marker(), scan.contents().clone(), entropy);
    }
    Some(())
}

fn is_metadata_marker(marker: u8) -> bool {
    matches!(marker, markers::COM | markers::APP0..=markers::APP15)
}

/// Returns the image data up to its end marker, without the metadata between progressive scans.
fn strip_scans(mut rest: &[u8]) -> Option<Vec<u8>> {
    let mut output = Vec::with_capacity(rest.len());
    while !rest.is_empty() {
        let (length, is_kept) = match *rest {
            [markers::P, markers::EOI, ..] => {
                output.extend(&rest[..2]);
                break;
            }
            [
                markers::P,
                marker @ (0xc0..=0xcf | 0xda..=0xfe),
                high,
                low,
                ..,
            ] => (
                2 + usize::from(u16::from_be_bytes([high, low])),
                !is_metadata_marker(marker),
            ),
            _ => (
                memchr::memchr(markers::P, &rest[1..]).map_or(rest.len(), |index| index + 1),
                true,
            ),
        };
        let part = rest.split_off(..length)?;
        output.extend(if is_kept { part } else { &[] });
    }
    // Without an end marker, what a camera has appended looks like image data.
    let has_video = memchr::memmem::find_iter(&output, b"ftyp")
        .any(|offset| matches!(output[..offset], [.., 0, 0, 0, _]));
    (!has_video && !contains_any(&output, &APPENDED_DATA_MARKERS)).then_some(output)
}

/// Keeps the images, their timing, the loop count and the colour profile. Returns `None` if `bytes`
/// has an unknown block or no image.
fn strip_gif(bytes: &[u8]) -> Result<Option<Vec<u8>>, DecodeError> {
    let count_palette_bytes = |flags: u8| usize::from(flags >> 7) * (6 << (flags & 7));
    let mut reader = Reader::new(bytes);
    let flags = reader.read_array::<13>()?[10];
    reader.read_slice(count_palette_bytes(flags))?;
    let mut output = bytes[..bytes.len() - reader.len()].to_vec();
    let mut has_image = false;
    loop {
        let block = &bytes[bytes.len() - reader.len()..];
        let is_kept = match reader.read_u8()? {
            b',' => {
                let flags = reader.read_array::<9>()?[8];
                reader.read_slice(count_palette_bytes(flags) + 1)?;
                has_image = true;
                true
            }
            b'!' => match reader.read_u8()? {
                0xff => GIF_IMAGE_EXTENSIONS
                    .iter()
                    .any(|name| block[2..].starts_with(name)),
                label => label == 0xf9,
            },
            b';' => break,
            // Some encoders end a block twice, and decoders skip that.
            0 => continue,
            _ => return Ok(None),
        };
        while let length @ 1.. = reader.read_u8()? {
            reader.read_slice(length.into())?;
        }
        output.extend(if is_kept {
            &block[..block.len() - reader.len()]
        } else {
            &[]
        });
    }
    output.push(b';');
    Ok(has_image.then_some(output))
}

#[cfg(test)]
pub(super) mod tests {
    use exif::Rational;
    use img_parts::png::PngChunk;
    use img_parts::riff::{RiffChunk, RiffContent};
    use img_parts::webp::{CHUNK_EXIF, WebP};

    use super::*;

    pub(in crate::api::media) const CAMERA: &[u8] = b"Camera 12345";
    pub(in crate::api::media) const PIXELS: &[u8] = b"pixel data";
    const XMP: &[u8] = b"<x:xmpmeta>Camera 12345</x:xmpmeta>";

    pub(in crate::api::media) fn create_exif() -> Vec<u8> {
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
            PIXELS.to_vec(),
            encode_segment(markers::APP1, XMP),
            encode_segment(markers::SOS, b"scan"),
            b"\xff\0\xff\xd9".to_vec(),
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

    #[test]
    fn every_format_keeps_only_its_pixels_and_orientation() {
        for (index, photo) in [create_jpeg(), create_png(), create_webp()]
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
            let stripped = remove_photo_metadata([&photo, CAMERA].concat()).unwrap();
            let exif = read_exif(&stripped).unwrap();
            let fields = Vec::from_iter(
                exif.fields()
                    .map(|field| (field.tag, field.value.get_uint(0))),
            );
            assert_eq!(fields, [(Tag::Orientation, Some(6))], "photo {index}");
            assert!(!contains_any(&stripped, &[CAMERA]), "photo {index}");
            assert!(contains_any(&stripped, &[PIXELS]), "photo {index}");
            assert_eq!(
                remove_photo_metadata(stripped.clone()).unwrap(),
                stripped,
                "photo {index}"
            );
        }
    }

    #[test]
    fn a_file_that_only_starts_like_a_photo_is_unchanged() {
        let bytes = b"\xff\xd8\xff\xe0\xff\xff and no image".to_vec();
        assert_eq!(remove_photo_metadata(bytes.clone()).unwrap(), bytes);
    }

    #[test]
    fn a_damaged_photo_with_metadata_is_refused() {
        let png = create_png();
        remove_photo_metadata(png[..png.len() - 14].to_vec()).unwrap_err();
    }

    #[test]
    fn a_gif_keeps_its_image_and_loop_count() {
        let start = &b"GIF89a\x01\0\x01\0\x80\0\0RGBRGB!\xff\x0bNETSCAPE2.0\x03\x01\0\0\0"[..];
        let image = b",\0\0\0\0\x01\0\x01\0\0\x02\x02\x44\x01\0;";
        let gif = [
            start,
            b"!\xff\x0bXMP DataXMP\x0c",
            CAMERA,
            b"\0",
            image,
            CAMERA,
        ]
        .concat();
        assert_eq!(remove_photo_metadata(gif).unwrap(), [start, image].concat());
    }

    #[test]
    fn a_gif_with_a_stray_byte_and_a_text_lose_nothing() {
        let start = &b"GIF89a\x01\0\x01\0\x80\0\0RGBRGB"[..];
        let image = b",\0\0\0\0\x01\0\x01\0\0\x02\x02\x44\x01\0";
        let cleaned = remove_photo_metadata([start, image, b"\0", image, b";"].concat());
        assert_eq!(cleaned.unwrap(), [start, image, image, b";"].concat());
        remove_photo_metadata([start, b"!\xfe\x0c", CAMERA, b"\0", image, b"?"].concat())
            .unwrap_err();
        let stray = [start, image, b"?", image, b";"].concat();
        for bytes in [
            &stray[..],
            b"GIF89a and PNG: notes",
            b"GIF89a or PNG; notes",
        ] {
            assert_eq!(remove_photo_metadata(bytes.to_vec()).unwrap(), bytes);
        }
    }

    fn read_orientation(photo: Vec<u8>) -> Option<u32> {
        let exif = read_exif(&remove_photo_metadata(photo).unwrap())?;
        exif.get_field(Tag::Orientation, In::PRIMARY)?
            .value
            .get_uint(0)
    }

    #[test]
    fn orientation_survives_from_xmp_and_from_a_prefixed_webp_chunk() {
        let mut webp = WebP::from_bytes(create_webp().into()).unwrap();
        let exif = [b"Exif\0\0", &create_exif()[..]].concat();
        webp.chunks_mut()[2] = RiffChunk::new(CHUNK_EXIF, RiffContent::Data(exif.into()));
        assert_eq!(read_orientation(webp.encoder().bytes().into()), Some(6));
        for xmp in ["tiff:Orientation = '6'", "<tiff:Orientation>6<"] {
            let mut jpeg = Jpeg::from_bytes(create_jpeg().into()).unwrap();
            jpeg.segments_mut()[0] = JpegSegment::new_with_contents(markers::APP1, xmp.into());
            assert_eq!(read_orientation(jpeg.encoder().bytes().into()), Some(6));
        }
    }

    #[test]
    fn a_video_behind_a_jpeg_without_an_end_marker_is_refused() {
        let jpeg = create_jpeg();
        let file = [
            &jpeg[..jpeg.len() - 2],
            b"\0\0\0\x18ftypmp42",
            CAMERA,
            b"\xff\xd9",
        ];
        remove_photo_metadata(file.concat()).unwrap_err();
    }
}
