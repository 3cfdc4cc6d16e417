//! Profile photos. They are small enough to be part of a profile or a record.

use data_encoding::BASE64;

use super::record::MAX_PHOTO_BYTES;

/// A JPEG, PNG or WebP file of at most [`MAX_PHOTO_BYTES`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Photo {
    media_type: &'static str,
    bytes: Vec<u8>,
}

impl Photo {
    /// Returns `None` for another format or size.
    pub(crate) fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        let media_type = match bytes[..] {
            [0xff, 0xd8, 0xff, ..] => "image/jpeg",
            [0x89, b'P', b'N', b'G', ..] => "image/png",
            [
                b'R',
                b'I',
                b'F',
                b'F',
                _,
                _,
                _,
                _,
                b'W',
                b'E',
                b'B',
                b'P',
                ..,
            ] => "image/webp",
            _ => return None,
        };
        (bytes.len() <= MAX_PHOTO_BYTES).then_some(Self { media_type, bytes })
    }

    /// Parses a `data:` URL in Base64. Its declared media type is ignored.
    pub(crate) fn parse_url(url: &str) -> Option<Self> {
        let (_, encoded) = url.strip_prefix("data:")?.split_once(";base64,")?;
        Self::from_bytes(BASE64.decode(encoded.as_bytes()).ok()?)
    }

    pub(crate) fn to_url(&self) -> String {
        format!(
            "data:{};base64,{}",
            self.media_type,
            BASE64.encode(&self.bytes)
        )
    }

    pub(crate) fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_has_the_media_type_of_its_bytes() {
        let photo = Photo::parse_url("data:image/svg+xml;base64,/9j/").unwrap();
        assert_eq!(photo.to_url(), "data:image/jpeg;base64,/9j/");
        for url in [
            "https://example.org/a.jpg",
            "data:image/png;base64,PHN2Zz4=",
        ] {
            assert_eq!(Photo::parse_url(url), None);
        }
        let oversized = [&[0xff, 0xd8, 0xff][..], &[0; MAX_PHOTO_BYTES]].concat();
        assert_eq!(Photo::from_bytes(oversized), None);
    }
}
