use exif::{In, Tag};

use super::super::contains_any;
use super::super::photo::tests::{CAMERA, PIXELS, create_exif};
use super::*;

const LOCATION: &[u8] = b"GPS +27.1234+100.5000/";

fn encode_box(box_type: &BoxType, parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    [&encode_words(&[content.len() + 8]), &box_type[..], &content].concat()
}

fn encode_words(words: &[usize]) -> Vec<u8> {
    Vec::from_iter(words.iter().flat_map(|word| (*word as u32).to_be_bytes()))
}

/// Returns the start of a file whose `mdat` box holds `parts`, and the offset of each part.
fn encode_media(brand: &BoxType, parts: &[&[u8]]) -> (Vec<u8>, Vec<usize>) {
    let file_type = encode_box(b"ftyp", &[brand, b"\0\0\0\0mif1"]);
    let offsets = (0..parts.len()).map(|index| file_type.len() + 8 + parts[..index].concat().len());
    (
        [&file_type[..], &encode_box(b"mdat", parts)].concat(),
        offsets.collect(),
    )
}

/// Each track has one sample.
fn create_video(tracks: &[(&BoxType, &[u8])], extra_box: &[u8]) -> Vec<u8> {
    let (start, offsets) =
        encode_media(b"mp42", &Vec::from_iter(tracks.iter().map(|track| track.1)));
    let user_data = encode_box(b"udta", &[&encode_box(b"\xa9xyz", &[LOCATION])]);
    let tracks = tracks
        .iter()
        .zip(offsets)
        .flat_map(|((handler, sample), offset)| {
            let tables = [
                encode_box(b"stsc", &[&encode_words(&[0, 1, 1, 1, 1])]),
                encode_box(b"stsz", &[&encode_words(&[0, 0, 1, sample.len()])]),
                encode_box(b"stco", &[&encode_words(&[0, 1, offset])]),
            ];
            let information = encode_box(b"minf", &[&encode_box(b"stbl", &[&tables.concat()])]);
            let handler = encode_box(b"hdlr", &[&[0; 8], *handler]);
            encode_box(
                b"trak",
                &[&encode_box(b"mdia", &[&handler, &information]), &user_data],
            )
        });
    let movie = encode_box(
        b"moov",
        &[
            &Vec::from_iter(tracks),
            &user_data,
            &encode_box(b"meta", &[CAMERA]),
            extra_box,
        ],
    );
    [
        start,
        movie,
        encode_box(b"uuid", &[LOCATION]),
        LOCATION.to_vec(),
    ]
    .concat()
}

/// A video follows the items in the `mdat` box, and another one follows that box.
fn create_motion_photo(items: &[(&BoxType, &[u8])]) -> Vec<u8> {
    let video = create_video(&[], &[]);
    let parts = Vec::from_iter(items.iter().map(|item| item.1).chain([&video[..]]));
    let (start, offsets) = encode_media(b"heic", &parts);
    let mut information = vec![0, 0, 0, 0, 0, items.len() as u8];
    let mut locations = vec![0, 0, 0, 0, 0x44, 0, 0, items.len() as u8];
    for (index, (item_type, content)) in items.iter().enumerate() {
        information.extend(encode_box(
            b"infe",
            &[&[2, 0, 0, 0, 0, index as u8 + 1, 0, 0], *item_type],
        ));
        locations.extend([0, index as u8 + 1, 0, 0, 0, 1]);
        locations.extend(encode_words(&[offsets[index], content.len()]));
    }
    let meta = encode_box(
        b"meta",
        &[
            &[0; 4],
            &encode_box(b"iinf", &[&information]),
            &encode_box(b"iloc", &[&locations]),
            &encode_box(b"xml ", &[LOCATION]),
        ],
    );
    [start, meta, encode_box(b"mpvd", &[&video])].concat()
}

/// Applies the edits in chunks that split the replacements.
fn clean_file(mut file: Vec<u8>) -> Result<Vec<u8>> {
    let edits = list_edits(&mut file)?;
    for (index, chunk) in file.chunks_mut(7).enumerate() {
        edits.apply_to(7 * index as u64, chunk);
    }
    Ok(file)
}

#[test]
fn a_video_keeps_only_its_picture_sound_and_subtitles() {
    let tracks: [(_, &[u8]); 5] = [
        (b"vide", PIXELS),
        (b"meta", CAMERA),
        (b"soun", b"sound"),
        (b"sbtl", LOCATION),
        (b"sbtl", b"subtitle"),
    ];
    let cleaned = clean_file(create_video(&tracks, &[])).unwrap();
    assert_eq!(
        tracks.map(|(_, sample)| contains_any(&cleaned, &[sample])),
        [true, false, true, false, true]
    );
    assert_eq!(
        clean_file(cleaned.clone()).map(|file| file.len()).ok(),
        Some(cleaned.len())
    );
}

#[test]
fn a_motion_photo_keeps_only_its_images_and_orientation() {
    for padding_bytes in [0, 200_000] {
        let exif = [
            &[0; 4][..],
            &create_exif(),
            &vec![1; padding_bytes],
            LOCATION,
        ]
        .concat();
        let items = [(b"Exif", &exif[..]), (b"hvc1", PIXELS), (b"mime", LOCATION)];
        let cleaned = clean_file(create_motion_photo(&items)).unwrap();
        assert!(contains_any(&cleaned, &[PIXELS]) && !contains_any(&cleaned, &[LOCATION, CAMERA]));
        let tiff = &cleaned[encode_media(b"heic", &[b""]).1[0] + 4..];
        let exif = exif::Reader::new().read_raw(tiff.to_vec()).unwrap();
        let orientation = exif.get_field(Tag::Orientation, In::PRIMARY).unwrap();
        assert_eq!(
            (exif.fields().len(), orientation.value.get_uint(0)),
            (1, Some(6))
        );
        assert_eq!(clean_file(cleaned.clone()).unwrap(), cleaned);
    }
}

#[test]
fn a_file_whose_metadata_cannot_be_located_is_refused() {
    for file in [
        create_video(&[(b"meta", LOCATION)], &encode_box(b"mvex", &[])),
        create_video(&[], &encode_box(b"cmov", &[])),
        create_motion_photo(&[(b"jpeg", LOCATION)]),
        encode_media(b"mp42", &[LOCATION]).0,
    ] {
        assert!(matches!(clean_file(file), Err(CleanError::Content(_))));
    }
}

#[test]
fn a_truncated_file_keeps_no_location_and_a_damaged_one_causes_no_panic() {
    for file in [
        create_video(
            &[(b"vide", PIXELS), (b"meta", LOCATION), (b"text", LOCATION)],
            &[],
        ),
        create_motion_photo(&[(b"hvc1", PIXELS), (b"Exif", LOCATION)]),
    ] {
        for index in 0..file.len() {
            let cleaned = clean_file(file[..index].to_vec()).unwrap_or_default();
            assert!(!contains_any(&cleaned, &[LOCATION]), "length {index}");
            for value in [0, 1, 0x0f, 0xff] {
                let mut damaged = file.clone();
                damaged[index] = value;
                drop(clean_file(damaged));
            }
        }
    }
}

#[test]
fn subtitles_without_coordinates_stay() {
    for text in [&b"With gratitude, 1999"[..], b"My GPS is broken again"] {
        let file = clean_file(create_video(&[(b"sbtl", text)], &[])).unwrap();
        assert!(contains_any(&file, &[text]));
    }
}

#[test]
fn handler_and_compressor_names_are_removed() {
    let handler = encode_box(b"hdlr", &[&[0; 8], b"vide", &[0; 12], CAMERA]);
    let entry = encode_box(b"avc1", &[&[0; 43], CAMERA, &[0; 23], PIXELS]);
    let table = encode_box(
        b"stbl",
        &[&encode_box(b"stsd", &[&encode_words(&[0, 1]), &entry])],
    );
    let media = encode_box(b"mdia", &[&handler, &encode_box(b"minf", &[&table])]);
    let file = clean_file(create_video(&[], &encode_box(b"trak", &[&media]))).unwrap();
    assert!(contains_any(&file, &[PIXELS]) && !contains_any(&file, &[CAMERA]));
}
