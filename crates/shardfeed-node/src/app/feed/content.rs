//! Validation, compression and decoding of entry content.

mod fields;

use std::borrow::Cow;

use serde_json::value::RawValue;
use shardfeed_compression::{compress_content, decompress_content};
use shardfeed_core::log::{MAX_PAYLOAD_BYTES, PayloadHeader};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::{ContentEntry, StoreError};

pub(crate) use self::fields::{Content, PollDefinition};
use crate::{App, Error, Reason, Result};

/// The largest `content` of an entry, as JSON text.
pub const MAX_CONTENT_BYTES: usize = MAX_PAYLOAD_BYTES - 1024;
/// The deepest nesting of arrays and objects in `content`.
pub const MAX_CONTENT_DEPTH: usize = 64;

/// An entry's payload after decryption.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Plaintext {
    /// The author's wall clock, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The bytes that the author published. They are empty if they do not decompress.
    pub content: Vec<u8>,
}

impl Plaintext {
    /// Decodes the `payload` of an entry of a public log.
    pub(crate) fn parse_public(payload: &[u8]) -> Option<Self> {
        let (header, body) = PayloadHeader::split_payload(payload).ok()?;
        Some(Self::decode(header, body.into()))
    }

    /// The signature covers a content that does not decompress, so its entry stays in its log.
    fn decode(header: PayloadHeader, opened: Cow<'_, [u8]>) -> Self {
        let content = match header.is_compressed {
            true => decompress_content(&opened).unwrap_or_default().into_bytes(),
            false => opened.into_owned(),
        };
        Self {
            timestamp_ms: header.timestamp_ms,
            content,
        }
    }
}

/// What follows the header of an entry that this device writes.
pub(super) struct Body<'a> {
    pub(super) bytes: Cow<'a, [u8]>,
    pub(super) is_compressed: bool,
}

impl App {
    /// Decrypts an entry. Returns `None` if this device has no key for it.
    pub fn read_plaintext(&self, item: &ContentEntry) -> Result<Option<Plaintext>> {
        let log = &item.log;
        self.open_payload(log.get_group_id(), log.author, &item.entry.payload)
    }

    /// Like [`Self::read_plaintext`], for a `payload` in the group `group_id` or in a public log.
    pub(super) fn open_payload(
        &self,
        group_id: Option<GroupId>,
        author: UserId,
        payload: &[u8],
    ) -> Result<Option<Plaintext>> {
        let (header, body) = PayloadHeader::split_payload(payload).map_err(StoreError::from)?;
        let opened = match group_id {
            Some(group_id) => (self.open_group_content(group_id, author, body)?).map(Cow::Owned),
            None => Some(body.into()),
        };
        Ok(opened.map(|opened| Plaintext::decode(header, opened)))
    }

    /// Returns the shortest form of `content`, not yet sealed.
    pub(super) fn encode_content<'a>(&self, content: &'a [u8]) -> Body<'a> {
        let compressed = (!self.config.is_compression_disabled).then(|| compress_content(content));
        let compressed = compressed.flatten();
        Body {
            is_compressed: compressed.is_some(),
            bytes: compressed.map_or(content.into(), Cow::Owned),
        }
    }
}

/// Checks that `content` is a JSON object within the limits, and returns it unchanged.
pub(super) fn parse_content(content: &[u8]) -> Result<&RawValue> {
    check_limits(content)?;
    // A raw value admits unpaired surrogates and infinite numbers, which would make a whole page
    // unreadable to a strict client. Parsing into a map refuses them.
    serde_json::from_slice::<serde_json::Map<_, _>>(content)
        .and_then(|_| serde_json::from_slice(content))
        .map_err(|error| Error::InvalidArgument(format!("content must be a JSON object: {error}")))
}

/// Checks [`MAX_CONTENT_BYTES`] and [`MAX_CONTENT_DEPTH`].
fn check_limits(content: &[u8]) -> Result<()> {
    if content.len() > MAX_CONTENT_BYTES {
        return Err(Reason::ContentTooLarge.to_error(format!(
            "content is {} bytes, above the limit of {MAX_CONTENT_BYTES}",
            content.len()
        )));
    }
    let depth = measure_depth(content);
    if depth > MAX_CONTENT_DEPTH {
        return Err(Error::LimitExceeded(format!(
            "content is nested {depth} levels deep, above the limit of {MAX_CONTENT_DEPTH}"
        )));
    }
    Ok(())
}

fn measure_depth(json: &[u8]) -> usize {
    let (mut depth, mut depth_max, mut is_in_string) = (0_usize, 0, false);
    let mut bytes = json.iter();
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'{' | b'[', false) => depth += 1,
            (b'}' | b']', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
        depth_max = depth_max.max(depth);
    }
    depth_max
}

#[cfg(test)]
mod tests {
    use shardfeed_core::log::EntryKind;

    use super::*;
    use crate::app::feed::POSTS_PURPOSE;
    use crate::testing::Network;

    fn nest_arrays(depth: usize) -> String {
        format!(
            "{{\"a\":{}{}}}",
            "[".repeat(depth - 1),
            "]".repeat(depth - 1)
        )
    }

    #[test]
    fn valid_content_is_unchanged() {
        let brackets_in_text = format!(r#"{{"text":"\"{}"}}"#, "[".repeat(500));
        for content in [
            r#"{"b": 12345678901234567890123, "a": 1.10}"#,
            &brackets_in_text,
            &nest_arrays(MAX_CONTENT_DEPTH),
        ] {
            assert_eq!(parse_content(content.as_bytes()).unwrap().get(), content);
        }
    }

    #[test]
    fn content_that_does_not_decompress_stays_in_its_log_and_reaches_peers() {
        let mut network = Network::new(1);
        let (author, relay) = (network.add_device(), network.add_relay());
        network.connect(author, relay);
        let text = br#"{"text":"the entry after them"}"#;
        let expanding = compress_content(("哈".repeat(90) + "，").repeat(8).as_bytes()).unwrap();
        let valid = compress_content(text).unwrap();
        let bodies = [
            &[0xff; 8],
            &valid[..7],
            &expanding[..expanding.len() - 8],
            &valid,
        ];
        let bodies = bodies.map(|bytes| Body {
            bytes: bytes.into(),
            is_compressed: true,
        });
        let append_bodies = |app: &mut App| {
            let spec = app.get_public_spec(POSTS_PURPOSE)?;
            app.append_bodies(&spec, EntryKind::Content, &bodies)
        };
        network.call(author, append_bodies).unwrap();
        network.run_for(std::time::Duration::from_secs(10));
        let list_entries =
            |app: &mut App| app.list_entries(&Default::default(), &Default::default());
        let entries = network.call(relay, list_entries).unwrap().entries;
        let contents = Vec::from_iter(entries.iter().map(|entry| entry.content.get().as_bytes()));
        assert_eq!(contents, [&b"{}"[..], b"{}", b"{}", text]);
    }

    #[test]
    fn malformed_content_is_refused() {
        for content in [
            "",
            "[]",
            "\"text\"",
            "{",
            "{} {}",
            r#"{"a":"\ud800"}"#,
            r#"{"a":1e999}"#,
        ] {
            assert!(
                matches!(
                    parse_content(content.as_bytes()),
                    Err(Error::InvalidArgument(_))
                ),
                "{content}"
            );
        }
    }

    #[test]
    fn content_above_a_limit_is_refused() {
        let long = format!(r#"{{"text":"{}"}}"#, "a".repeat(MAX_CONTENT_BYTES));
        for content in [
            long,
            nest_arrays(MAX_CONTENT_DEPTH + 1),
            nest_arrays(20_000),
        ] {
            let error = parse_content(content.as_bytes()).unwrap_err();
            assert_eq!(error.kind(), crate::ErrorKind::LimitExceeded);
        }
    }
}
