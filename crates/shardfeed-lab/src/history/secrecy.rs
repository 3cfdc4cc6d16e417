//! Checks P3: searches what each node decoded from its links, and every file that it wrote, for
//! the identifiers and contents of the groups that it is not in.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use aho_corasick::AhoCorasick;
use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use shardfeed_compression::compress_content;
use shardfeed_core::{SeededRng, Topic};
use shardfeed_store::{LogKind, Store};
use walkdir::WalkDir;

use super::checker::Checker;
use super::layout::{Group, MIRROR, NODES, Node, REMOVED_NODES};
use super::network::Paths;
use super::setup::{GroupManifest, Manifest};

/// Values are found by fragments of this length, so that truncated identifiers are found too.
const FRAGMENT_BYTES: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SecretKind {
    GroupId,
    GroupName,
    /// The id or the public key of a log.
    LogId,
    /// The hash or signature of an announcement or a membership operation.
    ControlEntry,
    EntryHash,
    Signature,
    Ciphertext,
    Plaintext,
}

use SecretKind::*;

/// What the excluded node learned as a member. All messages are written after its exclusion.
const KNOWN_BEFORE_EXCLUSION: [SecretKind; 4] = [GroupId, GroupName, LogId, ControlEntry];
/// The positive controls: what the search must find on every member.
const EXPECTED_ON_LINKS: [SecretKind; 3] = [ControlEntry, Signature, Ciphertext];
const EXPECTED_ON_DISK: [SecretKind; 7] = [
    GroupId,
    GroupName,
    LogId,
    ControlEntry,
    EntryHash,
    Signature,
    Ciphertext,
];

/// How much was searched.
#[derive(Debug, Default, Serialize)]
pub(super) struct SecrecyCoverage {
    fragment_count: usize,
    /// The messages that removed nodes must not have, summed over those nodes.
    hidden_message_count: usize,
    disk_bytes: usize,
    /// The decrypted messages of links.
    pub link_message_bytes: usize,
    /// The contents of the circuits and multicast frames that the nodes could decrypt.
    inner_message_bytes: usize,
}

/// A line of a node's log. `bytes` is present in the lines of the `shardfeed_wire` target.
#[derive(Deserialize)]
struct LogLine<'a> {
    bytes: &'a str,
    protocol: Option<&'a str>,
}

type Findings = BTreeSet<(Group, SecretKind)>;
type Fragments = BTreeMap<Vec<u8>, (Group, SecretKind)>;

struct Scanner {
    automaton: AhoCorasick,
    labels: Vec<(Group, SecretKind)>,
    coverage: SecrecyCoverage,
}

/// Searches the logs and data directories of all nodes, none of which may be running.
pub(super) fn check_secrecy(
    paths: &Paths,
    manifest: &Manifest,
    checker: &Checker,
    rng: &mut SeededRng,
) -> Result<SecrecyCoverage> {
    // This node is in every group, so opening its store destroys no evidence.
    let store = Store::open(&paths.get_node_directory(Node::Member), rng)?;
    let mut fragments = Fragments::new();
    for (&group, manifest) in &manifest.groups {
        let secrets = list_secrets(&store, manifest)?.into_iter();
        fragments.extend(secrets.map(|(kind, fragment)| (fragment, (group, kind))));
    }
    let mut scanner = Scanner::new(fragments)?;
    let mut violations = Vec::new();
    for node in NODES {
        let received = scanner.scan_log(&paths.get_log_path(node))?;
        let stored = scanner.scan_directory(&paths.get_node_directory(node))?;
        // A browser does not trace its links.
        let expected_on_links = if paths.is_browser(node) {
            &[]
        } else {
            &EXPECTED_ON_LINKS[..]
        };
        for &group in manifest.groups.keys() {
            violations.extend(check_findings(
                node,
                group,
                &received,
                "links",
                expected_on_links,
            ));
            violations.extend(check_findings(
                node,
                group,
                &stored,
                "files",
                &EXPECTED_ON_DISK,
            ));
        }
    }
    ensure!(violations.is_empty(), "{}", violations.join("\n"));
    for node in REMOVED_NODES {
        let fragments = list_hidden_messages(&store, manifest, checker, node)?;
        scanner.coverage.hidden_message_count += fragments.len();
        check_removed_node(paths, node, fragments)?;
    }
    Ok(scanner.coverage)
}

/// Lists a fragment of the ciphertext of each message whose author knew of the removal of `node`.
fn list_hidden_messages(
    store: &Store,
    manifest: &Manifest,
    checker: &Checker,
    node: Node,
) -> Result<Fragments> {
    let topic = Topic::Group(manifest.groups[&Group::Large].group_id.parse()?);
    let mut fragments = Fragments::new();
    for log in store.list_topic_logs(&topic)? {
        for entry in store.read_entries(log.key, 0..=u64::MAX)? {
            if checker.is_hidden_from(node, log.head.log_id.to_string(), entry.sequence) {
                let fragment = get_last_fragment(&entry.payload)?;
                fragments.insert(fragment.to_vec(), (Group::Large, Ciphertext));
            }
        }
    }
    Ok(fragments)
}

/// Checks that `node`, which was removed under load, neither received nor stored any of `fragments`.
fn check_removed_node(paths: &Paths, node: Node, fragments: Fragments) -> Result<()> {
    let mut scanner = Scanner::new(fragments)?;
    for (source, findings) in [
        ("links", scanner.scan_log(&paths.get_log_path(node))?),
        (
            "files",
            scanner.scan_directory(&paths.get_node_directory(node))?,
        ),
    ] {
        ensure!(
            findings.is_empty(),
            "P3: the {source} of {node:?} contain a message whose author knew of its removal"
        );
    }
    Ok(())
}

/// Describes a leak to a non-member, or a failed positive control on a member.
fn check_findings(
    node: Node,
    group: Group,
    findings: &Findings,
    source: &str,
    expected_on_member: &[SecretKind],
) -> Option<String> {
    let is_mirror = (node, group) == (MIRROR, Group::Large);
    let mut readable = [Plaintext, GroupName].into_iter();
    if is_mirror && let Some(kind) = readable.find(|&kind| findings.contains(&(group, kind))) {
        return Some(format!("P3: the {source} of the mirror contain {kind:?}"));
    }
    // These hold earlier messages. `check_removed_node` searches them for the later ones.
    if REMOVED_NODES.contains(&node) && group == Group::Large {
        return None;
    }
    if is_mirror || group.list_members().contains(&node) {
        let missing = expected_on_member
            .iter()
            .filter(|&&kind| !(is_mirror && kind == GroupName))
            .find(|&&kind| !findings.contains(&(group, kind)))?;
        return Some(format!(
            "positive control: no {missing:?} of the {group:?} group in the {source} of {node:?}"
        ));
    }
    let is_former_member = (node, group) == (Node::Excluded, Group::Large);
    let leaked: Vec<_> = findings
        .iter()
        .filter(|(other, kind)| {
            *other == group && !(is_former_member && KNOWN_BEFORE_EXCLUSION.contains(kind))
        })
        .map(|(_, kind)| kind)
        .collect();
    (!leaked.is_empty())
        .then(|| format!("P3: the {source} of {node:?} contain {leaked:?} of the {group:?} group"))
}

/// Lists a fragment of each value that a member's `store` holds for the group.
fn list_secrets(store: &Store, manifest: &GroupManifest) -> Result<Vec<(SecretKind, Vec<u8>)>> {
    let group_id: shardfeed_core::GroupId = manifest.group_id.parse()?;
    let mut secrets = vec![
        (GroupName, manifest.name.clone().into_bytes()),
        (Plaintext, manifest.marker.clone().into_bytes()),
        (Plaintext, compress_marker(&manifest.marker)?),
    ];
    let mut add_value = |kind, value: &[u8]| {
        let fragment = &value[..FRAGMENT_BYTES];
        secrets.extend([
            (kind, fragment.to_vec()),
            (kind, HEXLOWER.encode(fragment).into_bytes()),
        ]);
    };
    add_value(GroupId, &group_id.0);
    for log in store.list_topic_logs(&Topic::Group(group_id))? {
        let (hash_kind, signature_kind) = match log.kind {
            LogKind::Group => (EntryHash, Signature),
            LogKind::Membership => (ControlEntry, ControlEntry),
            _ => continue,
        };
        add_value(LogId, &log.head.log_id.0);
        add_value(LogId, &store.describe_leaf(&log)?.key.0);
        // The certificate ends with the signature of the log's sealed announcement.
        add_value(
            ControlEntry,
            get_last_fragment(&store.get_certificate(log.key)?)?,
        );
        for entry in store.read_entries(log.key, 0..=u64::MAX)? {
            add_value(hash_kind, &entry.hash.0);
            if let Some(signature) = entry.signature {
                add_value(signature_kind, &signature);
            }
            if log.kind == LogKind::Group {
                add_value(Ciphertext, get_last_fragment(&entry.payload)?);
            }
        }
    }
    Ok(secrets)
}

/// Returns the start of each compressed content whose text starts with `marker`. The coder's last
/// words depend on what follows.
fn compress_marker(marker: &str) -> Result<Vec<u8>> {
    let compressed = compress_content(format!(r#"{{"text":"{marker} "#).as_bytes());
    let start = compressed.as_ref().and_then(|bytes| bytes.get(..12));
    Ok(start.context("the marker does not compress")?.to_vec())
}

fn get_last_fragment(value: &[u8]) -> Result<&[u8; FRAGMENT_BYTES]> {
    value
        .last_chunk()
        .context("a stored value is shorter than a fragment")
}

impl Scanner {
    fn new(fragments: Fragments) -> Result<Self> {
        Ok(Self {
            automaton: AhoCorasick::new(fragments.keys())?,
            coverage: SecrecyCoverage {
                fragment_count: fragments.len(),
                ..Default::default()
            },
            labels: fragments.into_values().collect(),
        })
    }

    fn scan_bytes(&self, bytes: &[u8], findings: &mut Findings) {
        findings.extend(
            self.automaton
                .find_overlapping_iter(bytes)
                .map(|found| self.labels[found.pattern()]),
        );
    }

    fn scan_log(&mut self, path: &Path) -> Result<Findings> {
        let mut findings = Findings::new();
        for line in BufReader::new(File::open(path)?).split(b'\n') {
            let line = line?;
            self.scan_bytes(&line, &mut findings);
            if let Ok(LogLine { bytes, protocol }) = serde_json::from_slice(&line) {
                let message = HEXLOWER.decode(bytes.as_bytes())?;
                self.scan_bytes(&message, &mut findings);
                match protocol {
                    Some(_) => self.coverage.link_message_bytes += message.len(),
                    None => self.coverage.inner_message_bytes += message.len(),
                }
            }
        }
        Ok(findings)
    }

    fn scan_directory(&mut self, directory: &Path) -> Result<Findings> {
        let mut findings = Findings::new();
        for entry in WalkDir::new(directory) {
            let entry = entry?;
            self.scan_bytes(entry.file_name().as_encoded_bytes(), &mut findings);
            if entry.file_type().is_file() {
                let bytes = fs::read(entry.path())?;
                self.scan_bytes(&bytes, &mut findings);
                self.coverage.disk_bytes += bytes.len();
            }
        }
        Ok(findings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::calls::generate_token;

    #[test]
    fn compressed_message_starts_with_its_compressed_marker() {
        let marker = "5d41402abc4b2a76b9719d911017c592";
        for padding in ["", "茶茶"] {
            let content = format!(r#"{{"text":"{marker} {} {padding}"}}"#, generate_token());
            let compressed = compress_content(content.as_bytes()).unwrap();
            assert!(compressed.starts_with(&compress_marker(marker).unwrap()));
        }
    }
}
