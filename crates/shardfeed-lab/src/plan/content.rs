//! The JSON content of generated entries without a text corpus. It names the entry's index, so that any host can check
//! a received entry without asking its writer.

use data_encoding::BASE64URL_NOPAD;
use rand::Rng;
use shardfeed_core::BlobId;

use super::EntryIndex;
use super::random::derive_rng;

const PREFIX: &str = r#"{"text":""#;
const SUFFIX: &str = r#""}"#;
const BLOB_ID_PREFIX: &str = r#""blob_id":""#;
const BLOB_CHUNK_BYTES: usize = 64 * 1024;
/// The length of an entry index in Base64.
const INDEX_LENGTH: usize = 6;
/// Content sizes are raised to this value.
pub(super) const MIN_CONTENT_BYTES: u16 = (PREFIX.len() + INDEX_LENGTH + SUFFIX.len()) as u16;
/// Content sizes are lowered to this value, which is below the node's entry size limit.
pub(super) const MAX_CONTENT_BYTES: u16 = 60_000;

/// Generates a JSON object of `content_bytes` whose text is `entry` followed by random characters.
pub(super) fn generate_content(seed: u64, entry: EntryIndex, content_bytes: u16) -> String {
    let mut random = vec![0; usize::from(content_bytes - MIN_CONTENT_BYTES)];
    derive_rng(seed, "content", &[entry]).fill_bytes(&mut random);
    let mut content = String::from(PREFIX);
    BASE64URL_NOPAD.encode_append(&entry.to_le_bytes(), &mut content);
    BASE64URL_NOPAD.encode_append(&random, &mut content);
    content.truncate(usize::from(content_bytes) - SUFFIX.len());
    content + SUFFIX
}

/// Returns the entry index that `content` names.
pub(super) fn parse_entry_index(content: &str) -> Option<EntryIndex> {
    let encoded = content.strip_prefix(PREFIX)?.get(..INDEX_LENGTH)?;
    let bytes = BASE64URL_NOPAD.decode(encoded.as_bytes()).ok()?;
    Some(EntryIndex::from_le_bytes(bytes.try_into().ok()?))
}

/// Returns the name of the public purpose with index `purpose`.
pub fn format_purpose(purpose: u32) -> String {
    match purpose {
        0 => "posts".to_owned(),
        _ => format!("app-{purpose}"),
    }
}

/// Adds the attachment `blob_id` to the JSON object `content`.
pub(super) fn attach_blob(content: &mut String, blob_id: BlobId, blob_bytes: u32) {
    content.pop();
    content.push_str(r#","attachments":[{"name":"file","media_type":"application/octet-stream","#);
    content.push_str(&format!(
        r#""size":{blob_bytes},{BLOB_ID_PREFIX}{blob_id}"}}]}}"#
    ));
}

/// Returns the id of the file attached to `content`.
pub(super) fn parse_blob_id(content: &str) -> Option<BlobId> {
    let (_, rest) = content.strip_suffix("}]}")?.rsplit_once(BLOB_ID_PREFIX)?;
    rest.split_once('"')?.0.parse().ok()
}

/// Generates the `blob_bytes` random bytes of the file of `entry`, in chunks.
pub(super) fn generate_blob(
    seed: u64,
    entry: EntryIndex,
    blob_bytes: usize,
) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = derive_rng(seed, "blob", &[entry]);
    (0..blob_bytes)
        .step_by(BLOB_CHUNK_BYTES)
        .map(move |offset| {
            let mut chunk = vec![0; BLOB_CHUNK_BYTES.min(blob_bytes - offset)];
            rng.fill_bytes(&mut chunk);
            chunk
        })
}
