//! Validation and decoding of entry content.

mod fields;

use serde_json::value::RawValue;
use shardfeed_core::Topic;
use shardfeed_core::log::{MAX_PAYLOAD_BYTES, PayloadHeader};
use shardfeed_store::{ContentEntry, StoreError};

pub(crate) use self::fields::Content;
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
    /// The bytes that the author published.
    pub content: Vec<u8>,
}

impl App {
    /// Decrypts an entry. Returns `None` if this device has no key for it.
    pub fn read_plaintext(&self, item: &ContentEntry) -> Result<Option<Plaintext>> {
        let (header, body) =
            PayloadHeader::split_payload(&item.entry.payload).map_err(StoreError::from)?;
        let content = match item.log.topic {
            Topic::Group(group_id) => self.open_group_content(group_id, item.log.author, body)?,
            _ => Some(body.to_vec()),
        };
        Ok(content.map(|content| Plaintext {
            timestamp_ms: header.timestamp_ms,
            content,
        }))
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
    use super::*;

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
