//! Checks P3 on a mirror: its files hold no message text, file content or group name.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;

use aho_corasick::AhoCorasick;
use anyhow::{Result, ensure};
use walkdir::WalkDir;

use crate::corpus::GROUP_NAME_PREFIX;
use crate::plan::{EntryIndex, NodeIndex, Plan};

/// The length of the searched part of a text or file. Shorter ones could match by chance.
const FRAGMENT_BYTES: usize = 12;
/// The same for the start of a content from a text corpus.
const CORPUS_FRAGMENT_BYTES: std::ops::RangeInclusive<usize> = 16..=48;
/// Every file of the `[files]` table starts with this many equal bytes.
const FILE_FILLER_BYTES: usize = 16;

/// Returns the part of the content of `entry` that is searched for, in its stored form.
fn find_fragment(plan: &Plan, entry: EntryIndex) -> Option<Vec<u8>> {
    let (mut content, _) = plan.encode_content(entry);
    if plan.scenario.content.corpus.is_some() {
        content.truncate(*CORPUS_FRAGMENT_BYTES.end());
        return CORPUS_FRAGMENT_BYTES
            .contains(&content.len())
            .then_some(content);
    }
    let content: serde_json::Value = serde_json::from_slice(&content).ok()?;
    Some((content["text"].as_str()?.as_bytes().get(..FRAGMENT_BYTES)?).to_vec())
}

/// Describes the first secret of the mirrored groups that the files in `directory` contain. Fails
/// if the same search finds no public post, because it could then find no message either.
pub(super) fn find_leak(plan: &Plan, relay: NodeIndex, directory: &Path) -> Result<Option<String>> {
    let groups = plan.list_mirrored_groups(relay);
    if groups.is_empty() {
        return Ok(None);
    }
    // A post and a message from a corpus can start alike.
    let has_corpus = plan.scenario.content.corpus.is_some();
    let public_fragments: HashSet<_> = (plan.traffic.list_entries())
        .filter(|(_, entry)| has_corpus && entry.target.as_group().is_none())
        .filter_map(|(index, _)| find_fragment(plan, index))
        .collect();
    // Each pattern has the description of a leak, or `None` for the positive control.
    let mut patterns = vec![(
        Vec::from(GROUP_NAME_PREFIX),
        Some("a group name".to_owned()),
    )];
    for &index in groups
        .iter()
        .flat_map(|&group| plan.traffic.get_group_entries(group))
    {
        let describe_part = |part| Some(format!("the {part} of {}", plan.describe_entry(index)));
        let text = find_fragment(plan, index).filter(|text| !public_fragments.contains(text));
        patterns.extend(text.map(|text| (text, describe_part("text"))));
        let chunk = plan.generate_blob(index).next().unwrap_or_default();
        patterns.extend(
            (chunk.get(..FRAGMENT_BYTES)).map(|bytes| (bytes.to_vec(), describe_part("file"))),
        );
        for (part_index, size) in plan.list_file_parts(index) {
            let size = size.min((FILE_FILLER_BYTES + FRAGMENT_BYTES) as u32);
            let start = plan.generate_file(index, (part_index, size));
            let fragment = start.get(FILE_FILLER_BYTES..FILE_FILLER_BYTES + FRAGMENT_BYTES);
            patterns.extend(fragment.map(|bytes| (bytes.to_vec(), describe_part("file"))));
        }
    }
    let controls = (plan.traffic.list_entries())
        .filter(|(_, entry)| {
            entry.target.as_group().is_none() && plan.is_held_initially(relay, entry)
        })
        .filter_map(|(index, _)| Some((find_fragment(plan, index)?, None)));
    let secret_count = patterns.len();
    patterns.extend(controls.take(16));
    let mut lacks_control = patterns.len() > secret_count;
    let automaton = AhoCorasick::new(patterns.iter().map(|(pattern, _)| pattern))?;
    for file in WalkDir::new(directory) {
        let file = file?;
        if !file.file_type().is_file() {
            continue;
        }
        for found in automaton.try_stream_find_iter(File::open(file.path())?)? {
            match &patterns[found?.pattern()].1 {
                Some(leak) => return Ok(Some(format!("{leak} in {:?}", file.file_name()))),
                None => lacks_control = false,
            }
        }
    }
    ensure!(
        !lacks_control,
        "the search of {directory:?} finds no public post"
    );
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn text_file_and_name_of_a_mirrored_group_are_found() {
        let scenario = Scenario::parse(include_str!("../../tests/lab/sleep.toml"), &[]);
        let plan = Plan::generate(scenario.unwrap()).unwrap();
        let (index, relay) = (plan.traffic.list_entries())
            .filter(|(_, entry)| entry.blob_bytes > 100 && entry.content_bytes > 40)
            .find_map(|(index, entry)| Some((index, plan.find_mirror(entry.target.as_group()?)?)))
            .unwrap();
        let directory = tempfile::tempdir().unwrap();
        assert!(find_leak(&plan, relay, directory.path()).is_err());
        for (bytes, expected) in [
            (plan.generate_content(index, None).into_bytes(), "the text"),
            (plan.generate_blob(index).next().unwrap(), "the file"),
            (GROUP_NAME_PREFIX.into(), "a group name"),
        ] {
            std::fs::write(directory.path().join("data"), bytes).unwrap();
            let leak = find_leak(&plan, relay, directory.path()).unwrap();
            assert!(leak.unwrap().starts_with(expected));
        }
    }

    #[test]
    fn each_attachment_of_the_files_table_is_found() {
        let overrides = ["files.share=0.5".into()];
        let scenario = Scenario::parse(include_str!("../../tests/lab/sleep.toml"), &overrides);
        let plan = Plan::generate(scenario.unwrap()).unwrap();
        let (index, relay) = (plan.traffic.list_entries())
            .filter(|(index, _)| plan.list_file_parts(*index).len() == 2)
            .find_map(|(index, entry)| Some((index, plan.find_mirror(entry.target.as_group()?)?)))
            .unwrap();
        let directory = tempfile::tempdir().unwrap();
        for part in plan.list_file_parts(index) {
            let file = plan.generate_file(index, part);
            std::fs::write(directory.path().join("data"), file).unwrap();
            let leak = find_leak(&plan, relay, directory.path()).unwrap();
            assert!(leak.unwrap().starts_with("the file"));
        }
    }

    #[test]
    fn compressed_message_of_a_mirrored_group_is_found() {
        let corpus = concat!(
            "content.corpus=",
            env!("CARGO_MANIFEST_DIR"),
            "/tests/lab/corpus.txt"
        );
        let scenario =
            Scenario::parse(include_str!("../../tests/lab/sleep.toml"), &[corpus.into()]);
        let plan = Plan::generate(scenario.unwrap()).unwrap();
        let (index, relay) = (plan.traffic.list_entries())
            .filter(|(_, entry)| entry.blob_bytes == 0 && entry.content_bytes > 16)
            .find_map(|(index, entry)| Some((index, plan.find_mirror(entry.target.as_group()?)?)))
            .unwrap();
        let (directory, (bytes, is_compressed)) =
            (tempfile::tempdir().unwrap(), plan.encode_content(index));
        std::fs::write(directory.path().join("data"), bytes).unwrap();
        let leak = find_leak(&plan, relay, directory.path()).unwrap();
        assert!(is_compressed && leak.unwrap().starts_with("the text"));
    }
}
