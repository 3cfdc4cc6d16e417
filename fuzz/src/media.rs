//! Photos and videos whose metadata is removed.

use shardfeed_node::testing::remove_file_metadata;

use crate::Seeds;

pub(crate) fn clean_file(input: &[u8]) -> Option<()> {
    remove_file_metadata(input.to_vec()).map(drop)
}

/// The files are 16 by 16 pixels of one colour, made with ffmpeg, libheif, libavif and exiftool.
pub(crate) fn create_seeds() -> Seeds {
    vec![
        include_bytes!("../media/fragmented.mp4").to_vec(),
        include_bytes!("../media/photo.avif").to_vec(),
        include_bytes!("../media/photo.gif").to_vec(),
        include_bytes!("../media/photo.heic").to_vec(),
        include_bytes!("../media/photo.jpg").to_vec(),
        include_bytes!("../media/photo.png").to_vec(),
        include_bytes!("../media/photo.webp").to_vec(),
        include_bytes!("../media/video.mp4").to_vec(),
        include_bytes!("../media/video.webm").to_vec(),
    ]
}
