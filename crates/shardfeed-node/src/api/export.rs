//! An export of the user's posts, chats and files as a ZIP archive of HTML pages.

mod responses;

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::sync::{Arc, Mutex};

use jiff::{Timestamp, tz::Offset};
use shardfeed_core::blob::{BLOCK_BYTES, Block};
use shardfeed_core::{BlobId, GroupId, UserId};
use shardfeed_store::{BlobArea, BlobStore};
use unicode_normalization::char::is_combining_mark;
use zip::write::{SimpleFileOptions, StreamWriter};
use zip::{CompressionMethod, ZipWriter};

use self::responses::{format_quote, format_responses, has_responses};
use crate::app::attachments::LocalCopy;
use crate::app::feed::{
    Content, Entry, EntryOrder, EntryQuery, POSTS_PURPOSE, PageRequest, TimelineQuery,
};
use crate::app::messages::MessageDetails;
use crate::handle::run_blocking;
use crate::{Error, Node, Result};

/// The policy keeps an attached HTML or SVG file from being run by a page that embeds it.
const PAGE_HEAD: &str = "<!doctype html><meta charset=utf-8>\
    <meta name=viewport content='width=device-width'>\
    <meta http-equiv=Content-Security-Policy content=\"default-src 'none'; img-src * file:; style-src 'unsafe-inline'\">\
    <style>body{font-family:sans-serif;max-width:40em;margin:auto;padding:1em}\
    p{white-space:pre-wrap;overflow-wrap:anywhere}img{max-width:100%}</style>\n";
const MAX_FILE_NAME_CHARACTERS: usize = 50;
/// The characters of a file name that are neither letters, digits nor marks. After the two in ASCII: the
/// joiners of Persian and Indic spelling, and the signs within Catalan, Hebrew, Tibetan and Japanese words.
const FILE_NAME_PUNCTUATION: &str = ".-\u{200c}\u{200d}\u{b7}\u{5be}\u{5f3}\u{5f4}\u{f0b}\u{30fb}";
/// The most bytes of a file in one chunk.
const CHUNK_BYTES: usize = 32 * BLOCK_BYTES;

/// What the archive has yet to contain.
enum Part {
    /// The start of a page, with its title.
    Page(String, TimelineQuery),
    /// More entries of the open page.
    Entries(TimelineQuery, Option<String>),
    /// More of this user's public entries that have attachments and are not posts.
    OtherEntries {
        after: Option<String>,
        is_page_open: bool,
    },
    File(String, BlobId),
    /// More bytes of the open file, from an offset.
    FileBytes(String, Box<LocalCopy>, u64),
}

/// The bytes that the archive writer has produced since they were last taken.
#[derive(Clone, Default)]
struct SharedBuffer(Arc<Mutex<Vec<u8>>>);

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().expect("no holder panics").write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Produces an export one chunk at a time.
pub struct ReadableExport {
    node: Node,
    user_id: UserId,
    blobs: Arc<BlobStore>,
    utc_offset: Offset,
    parts: VecDeque<Part>,
    /// The archive path of each file that a page links to.
    file_paths: BTreeMap<BlobId, String>,
    missing_paths: Vec<String>,
    writer: Option<ZipWriter<StreamWriter<SharedBuffer>>>,
    buffer: SharedBuffer,
}

impl Node {
    /// Starts an export of this user's posts, of every chat on this device, and of the files
    /// on this device that those or this user's other entries attach. It waits for no peer: the
    /// archive names each missing or damaged file, and the node repairs a damaged one in the background.
    /// Times are shown `utc_offset_minutes` ahead of UTC.
    pub async fn start_export(&self, utc_offset_minutes: i16) -> Result<ReadableExport> {
        let utc_offset =
            Offset::from_seconds(i32::from(utc_offset_minutes) * 60).map_err(|error| {
                Error::InvalidArgument(format!("invalid utc_offset_minutes: {error}"))
            })?;
        let create_query = |author, group_id: Option<GroupId>| TimelineQuery {
            author,
            group_id,
            order: Some(EntryOrder::Oldest),
            include_excerpts: true,
            ..TimelineQuery::default()
        };
        let (user_id, blobs, parts) = self
            .call(move |app| {
                let user_id = app.get_user_id();
                let mut parts = VecDeque::from([Part::Page(
                    "posts".into(),
                    create_query(Some(user_id), None),
                )]);
                for group in app.list_groups()? {
                    if group.is_deleted {
                        continue;
                    }
                    let name = match group.direct_user_id {
                        Some(partner_id) => app.get_profile(partner_id)?.name.unwrap_or_default(),
                        None => group.name,
                    };
                    let title = format!("chat {name} {:.8}", group.group_id.to_string());
                    parts.push_back(Part::Page(title, create_query(None, Some(group.group_id))));
                }
                parts.push_back(Part::OtherEntries {
                    after: None,
                    is_page_open: false,
                });
                Ok((user_id, app.store.get_blobs().clone(), parts))
            })
            .await?;
        let buffer = SharedBuffer::default();
        Ok(ReadableExport {
            node: self.clone(),
            user_id,
            blobs,
            utc_offset,
            parts,
            file_paths: BTreeMap::new(),
            missing_paths: Vec::new(),
            writer: Some(ZipWriter::new_stream(buffer.clone())),
            buffer,
        })
    }
}

impl ReadableExport {
    /// Returns the next bytes of the archive, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        while self.writer.is_some() {
            match self.parts.pop_front() {
                Some(part) => self.write_part(part).await?,
                None => self.finish_archive()?,
            }
            let chunk = std::mem::take(&mut *self.buffer.0.lock().expect("no holder panics"));
            if !chunk.is_empty() {
                return Ok(Some(chunk));
            }
        }
        Ok(None)
    }

    async fn write_part(&mut self, part: Part) -> Result<()> {
        match part {
            Part::Page(title, query) => {
                self.parts.push_front(Part::Entries(query, None));
                self.start_page(&title)
            }
            Part::Entries(query, after) => {
                let page = self
                    .node
                    .list_timeline(query.clone(), PageRequest { limit: None, after })
                    .await?;
                let mut html = String::new();
                for item in &page.entries {
                    let (entry, details) = (&item.entry, &item.details);
                    html += &self.format_entry(entry, item.author_name.as_deref(), details);
                    if has_responses(details) {
                        match self.node.list_responses(entry.entry_id).await {
                            // The message was deleted during the export.
                            Err(Error::NotFound(_)) => {}
                            responses => html += &format_responses(details, &responses?),
                        }
                    }
                }
                if page.next.is_some() {
                    self.parts.push_front(Part::Entries(query, page.next));
                }
                self.write_bytes(None, html.as_bytes())
            }
            Part::OtherEntries {
                after,
                is_page_open,
            } => self.write_other_entries(after, is_page_open).await,
            Part::File(path, blob_id) => {
                let copy = self.node.call(move |app| {
                    let mut copy = app.open_attachment(blob_id, app.find_known_group(blob_id));
                    Ok(copy.has_last_block().then_some(copy))
                });
                match copy.await? {
                    Some(copy) => {
                        self.write_bytes(Some(&path), &[])?;
                        self.parts.push_front(Part::FileBytes(path, copy.into(), 0));
                    }
                    None => self.missing_paths.push(path),
                }
                Ok(())
            }
            Part::FileBytes(_, copy, offset) if Some(offset) >= copy.get_size() => Ok(()),
            Part::FileBytes(path, mut copy, offset) => {
                let read = run_blocking(move || (read_blocks(&mut copy, offset), copy));
                let (bytes, copy) = read.await.ok_or(Error::Stopped)?;
                match bytes.len() as u64 {
                    0 => self.missing_paths.push(path),
                    length => self
                        .parts
                        .push_front(Part::FileBytes(path, copy, offset + length)),
                }
                self.write_bytes(None, &bytes)
            }
        }
    }

    fn start_page(&mut self, title: &str) -> Result<()> {
        let head = format!("{PAGE_HEAD}<h1>{}</h1>\n", html_escape::encode_safe(title));
        self.write_bytes(
            Some(&format!("{}.html", clean_file_name(title))),
            head.as_bytes(),
        )
    }

    async fn write_other_entries(
        &mut self,
        after: Option<String>,
        mut is_page_open: bool,
    ) -> Result<()> {
        let query = EntryQuery {
            author: Some(self.user_id),
            include_excerpts: true,
            ..EntryQuery::default()
        };
        let page = self
            .node
            .list_entries(query, PageRequest { limit: None, after })
            .await?;
        for entry in &page.entries {
            if entry
                .purpose
                .as_deref()
                .is_some_and(|purpose| purpose != POSTS_PURPOSE)
                && Content::from_entry(entry)
                    .iter_attachments()
                    .next()
                    .is_some()
            {
                if !std::mem::replace(&mut is_page_open, true) {
                    self.start_page("other files")?;
                }
                let html = self.format_entry(entry, None, &MessageDetails::default());
                self.write_bytes(None, html.as_bytes())?;
            }
        }
        if page.next.is_some() {
            self.parts.push_front(Part::OtherEntries {
                after: page.next,
                is_page_open,
            });
        }
        Ok(())
    }

    /// Formats `entry`, and schedules its files if this user wrote it or this device has them.
    fn format_entry(
        &mut self,
        entry: &Entry,
        author_name: Option<&str>,
        details: &MessageDetails,
    ) -> String {
        let edited_text = details.edited_text.as_deref();
        let content = Content::from_entry(entry);
        let time = i64::try_from(entry.timestamp)
            .ok()
            .and_then(|time| Timestamp::from_millisecond(time).ok());
        let time = time.map(|time| {
            self.utc_offset
                .to_datetime(time)
                .strftime("%F %R")
                .to_string()
        });
        let mut html = format!(
            "<hr><b><bdi>{}</bdi></b> <small>{:.8} {}{}</small>{}<p dir=auto>{}</p>\n",
            html_escape::encode_text(author_name.unwrap_or_default()),
            entry.author.to_string(),
            time.unwrap_or_default(),
            edited_text.map_or("", |_| " (edited)"),
            details.quote.as_ref().map(format_quote).unwrap_or_default(),
            html_escape::encode_text(edited_text.or(content.get_text()).unwrap_or_default()),
        );
        for attachment in content.iter_attachments() {
            let name = clean_file_name(attachment.get_name().unwrap_or("file"));
            let blob_id = attachment.get_blob_id();
            let is_received = |blob_id| {
                BlobArea::READABLE
                    .iter()
                    .any(|area| self.blobs.contains((*area, blob_id)))
            };
            let Some(blob_id) =
                blob_id.filter(|blob_id| entry.author == self.user_id || is_received(*blob_id))
            else {
                html += &format!("<p>[{name}]</p>\n");
                continue;
            };
            let index = self.file_paths.len() + 1;
            let path = self.file_paths.entry(blob_id).or_insert_with(|| {
                let path = format!("files/{index}-{name}");
                self.parts.push_back(Part::File(path.clone(), blob_id));
                path
            });
            html += &match attachment.get_media_type() {
                Some(media_type) if media_type.starts_with("image/") => {
                    format!("<p><img src=\"{path}\" alt=\"{name}\"></p>\n")
                }
                _ => format!("<p><a href=\"{path}\">{name}</a></p>\n"),
            };
        }
        html
    }

    fn finish_archive(&mut self) -> Result<()> {
        if !self.missing_paths.is_empty() {
            let paths = self.missing_paths.join("\r\n");
            self.write_bytes(Some("missing or incomplete files.txt"), paths.as_bytes())?;
        }
        let result = self.writer.take().map(ZipWriter::finish).transpose();
        result.map(drop).map_err(create_write_error)
    }

    /// Appends `bytes` to the open file of the archive, or to a new one at `new_path`.
    fn write_bytes(&mut self, new_path: Option<&str>, bytes: &[u8]) -> Result<()> {
        let writer = self.writer.as_mut().ok_or(Error::Stopped)?;
        if let Some(path) = new_path {
            let options = SimpleFileOptions::DEFAULT.compression_method(CompressionMethod::Stored);
            writer
                .start_file(path, options)
                .map_err(create_write_error)?;
        }
        writer.write_all(bytes).map_err(create_write_error)
    }
}

/// Reads up to [`CHUNK_BYTES`] from `offset`, and stops before a missing or damaged block.
fn read_blocks(copy: &mut LocalCopy, offset: u64) -> Vec<u8> {
    let end = (offset + CHUNK_BYTES as u64).min(copy.get_size().unwrap_or(0));
    let blocks = (offset..end)
        .step_by(BLOCK_BYTES)
        .map_while(|offset| copy.read_block(Block::at_offset(offset)).ok());
    Vec::from_iter(blocks).concat()
}

fn create_write_error(source: impl Into<io::Error>) -> Error {
    Error::Io {
        operation: "write the export".into(),
        source: source.into(),
    }
}

/// Keeps the end of `name`, with its extension, in characters that are plain in a path, in a URL
/// and in HTML.
fn clean_file_name(name: &str) -> String {
    let skipped_count = name
        .chars()
        .count()
        .saturating_sub(MAX_FILE_NAME_CHARACTERS);
    let is_plain = |character: char| {
        character.is_alphanumeric()
            || is_combining_mark(character)
            || FILE_NAME_PUNCTUATION.contains(character)
    };
    let characters = name.chars().skip(skipped_count);
    characters
        .map(|character| if is_plain(character) { character } else { '_' })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_names_in_any_script_are_kept() {
        for name in [
            "น้ำท่วม.jpg",
            "हिन्दी.pdf",
            "தமிழ்.txt",
            "မြန်မာ.png",
            "བོད་ཡིག.txt",
            "نامه\u{200c}ها.txt",
            "ශ්\u{200d}රී.txt",
            "Vie\u{323}\u{302}t.txt",
            "村委会.doc",
        ] {
            assert_eq!(clean_file_name(name), name);
        }
    }

    #[test]
    fn separators_markup_and_direction_controls_are_replaced() {
        let name = "../a\\<\"#%?\u{ff0f}\u{202e}\n.exe";
        assert_eq!(clean_file_name(name), ".._a_________.exe");
    }
}
