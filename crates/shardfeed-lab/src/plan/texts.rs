//! The contents of a scenario with a text corpus, in the app's JSON. They carry no index, which
//! would change their size, so no two entries of an author and a target have the same content.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::path::Path;

use data_encoding::{BASE64, HEXLOWER};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use serde::Serialize;
use serde_json::Value;
use shardfeed_core::{BlobId, SeededRng};

use super::random::derive_rng;
use super::{EntryIndex, PlannedEntry, Target};
use crate::scenario::{Scenario, ScenarioError};

const TEXT_OVERHEAD_BYTES: usize = r#"{"text":""}"#.len();
/// After this many draws that repeat an earlier content, a text gets one more message.
const DRAWS_PER_EXTRA_MESSAGE: u32 = 16;

/// The shape of a content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentKind {
    /// Only a text.
    Text,
    /// A text with the ids of another entry and its author.
    Reply,
    /// A text with a voice note.
    VoiceNote,
    /// A text with a photo and its preview.
    Photo,
}

/// The sizes of the contents of one kind, each counted once.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct ContentSizes {
    /// The entries.
    pub entry_count: u64,
    /// Their JSON.
    pub json_bytes: u64,
    /// What their authors sign.
    pub stored_bytes: u64,
}

/// What determines the content of one entry, beside the seed.
#[derive(Debug, Clone, Copy)]
struct Draw {
    /// The number of earlier draws that were not unique.
    attempt: u32,
    /// The length that the scenario's distribution gave.
    content_bytes: u16,
}

#[derive(Debug)]
pub(super) struct Texts {
    /// For public logs and for groups. They are distinct, so that a mirror's files can be searched.
    messages: [Vec<String>; 2],
    draws: Vec<Draw>,
    /// The hash of each content with the default blob id, sorted.
    hashes: Vec<(u64, EntryIndex)>,
    pub(super) sizes: BTreeMap<ContentKind, ContentSizes>,
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

fn read_messages(path: &Path) -> Result<[Vec<String>; 2], ScenarioError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| ScenarioError::ReadCorpus(path.to_owned(), error))?;
    let (mut messages, mut seen) = ([Vec::new(), Vec::new()], HashSet::new());
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    for (index, line) in (lines.filter(|line| !line.is_empty() && seen.insert(*line))).enumerate() {
        messages[index % 2].push(line.to_owned());
    }
    if messages[1].is_empty() {
        return Err(ScenarioError::Value(format!(
            "content.corpus {path:?} has {} distinct lines, expected at least 2",
            messages[0].len()
        )));
    }
    Ok(messages)
}

fn generate_id(rng: &mut SeededRng) -> String {
    HEXLOWER.encode(&rng.random::<[u8; 32]>())
}

/// Returns the members of an attachment after its size.
fn generate_file_details(kind: ContentKind, blob_bytes: u32, rng: &mut SeededRng) -> String {
    if kind == ContentKind::VoiceNote {
        let duration_s = blob_bytes / 2000 + 1;
        return format!(
            r#""name":"voice.webm","media_type":"audio/webm","duration_s":{duration_s}"#
        );
    }
    let preview = BASE64.encode(&rng.random::<[u8; 75]>());
    format!(
        r#""name":"photo.jpg","media_type":"image/jpeg","width":1280,"height":960,"preview":"{preview}""#
    )
}

impl Texts {
    /// Draws the contents of `entries`, and sets each `content_bytes` to the stored length.
    pub(super) fn generate(
        scenario: &Scenario,
        path: &Path,
        entries: &mut [PlannedEntry],
    ) -> Result<Self, ScenarioError> {
        let mut texts = Self {
            messages: read_messages(path)?,
            draws: Vec::with_capacity(entries.len()),
            hashes: Vec::with_capacity(entries.len()),
            sizes: BTreeMap::new(),
        };
        let mut seen = HashSet::with_capacity(entries.len());
        for (index, entry) in (0..).zip(&*entries) {
            texts.draws.push(Draw {
                attempt: 0,
                content_bytes: entry.content_bytes,
            });
            loop {
                let (_, content) = texts.generate_content(scenario, index, entry, None);
                let hash = compute_hash(&content);
                if seen.insert(compute_hash((entry.author, entry.target, hash))) {
                    break texts.hashes.push((hash, index));
                }
                texts.draws[index as usize].attempt += 1;
            }
        }
        texts.hashes.sort_unstable();
        let measure_content = |(index, entry): (usize, &mut PlannedEntry)| {
            let (kind, content) = texts.generate_content(scenario, index as u32, entry, None);
            let json_bytes = content.len();
            let stored_bytes = scenario.content.encode_content(content).0.len();
            entry.content_bytes = u16::try_from(stored_bytes).unwrap_or(u16::MAX);
            (kind, json_bytes as u32, stored_bytes as u32)
        };
        let lengths: Vec<_> = entries
            .par_iter_mut()
            .enumerate()
            .map(measure_content)
            .collect();
        for (kind, json_bytes, stored_bytes) in lengths {
            let sizes = texts.sizes.entry(kind).or_default();
            sizes.entry_count += 1;
            sizes.json_bytes += u64::from(json_bytes);
            sizes.stored_bytes += u64::from(stored_bytes);
        }
        Ok(texts)
    }

    fn generate_text(
        &self,
        scenario: &Scenario,
        draw: Draw,
        target: Target,
        rng: &mut SeededRng,
    ) -> String {
        let messages = &self.messages[usize::from(target.as_group().is_some())];
        let mut draw_message = || messages.choose(rng).map_or("", String::as_str);
        let mut text = draw_message().to_owned();
        if !scenario.content.natural_lengths {
            let length = usize::from(draw.content_bytes) - TEXT_OVERHEAD_BYTES;
            while text.len() < length {
                text.extend([" ", draw_message()]);
            }
            text.truncate(text.floor_char_boundary(length));
        }
        for _ in 0..draw.attempt / DRAWS_PER_EXTRA_MESSAGE {
            text.extend([" ", draw_message()]);
        }
        text
    }

    /// An entry with a file names the default blob id if `blob_id` is `None`.
    pub(super) fn generate_content(
        &self,
        scenario: &Scenario,
        index: EntryIndex,
        entry: &PlannedEntry,
        blob_id: Option<BlobId>,
    ) -> (ContentKind, String) {
        let draw = self.draws[index as usize];
        let rng = &mut derive_rng(scenario.seed, "text", &[index, draw.attempt]);
        let text = Value::from(self.generate_text(scenario, draw, entry.target, rng));
        if let size @ 1.. = entry.blob_bytes {
            let kind = [ContentKind::VoiceNote, ContentKind::Photo][index as usize % 2];
            let (blob_id, details) = (
                blob_id.unwrap_or_default(),
                generate_file_details(kind, size, rng),
            );
            let attachment = format!(r#"{{"blob_id":"{blob_id}","size":{size},{details}}}"#);
            return (
                kind,
                format!(r#"{{"text":{text},"attachments":[{attachment}]}}"#),
            );
        }
        // A reply in `posts` would send a notification to an author who does not exist.
        if entry.target != Target::Public(0) && rng.random_bool(scenario.content.reply_share) {
            let (parent, author) = (generate_id(rng), generate_id(rng));
            let content =
                format!(r#"{{"text":{text},"reply_to":"{parent}","reply_to_author":"{author}"}}"#);
            return (ContentKind::Reply, content);
        }
        (ContentKind::Text, format!(r#"{{"text":{text}}}"#))
    }

    /// Lists the entries that may have `content`, whose file is `blob_id`.
    pub(super) fn list_candidates(
        &self,
        content: &str,
        blob_id: Option<BlobId>,
    ) -> impl Iterator<Item = EntryIndex> {
        let hash = match blob_id {
            Some(blob_id) => {
                compute_hash(content.replace(&blob_id.to_string(), &BlobId::default().to_string()))
            }
            None => compute_hash(content),
        };
        let start = self.hashes.partition_point(|&(other, _)| other < hash);
        let equal = self.hashes[start..]
            .iter()
            .take_while(move |(other, _)| *other == hash);
        equal.map(|&(_, index)| index)
    }
}
