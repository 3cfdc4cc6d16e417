//! API calls that record their requests and responses in the history.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use shardfeed_cli::{Client, ClientError, append_query};
use shardfeed_core::crypto::SigningKey;
use shardfeed_core::{Secret, SeededRng, UserId};

use super::files::File;
use super::layout::{Feed, Group, Node};
use super::record::{Entry, EntryIndex, History, Receipt, Record};
use super::setup::Manifest;

/// A client of one node.
pub(super) struct RecordingClient<'a> {
    pub node: Node,
    pub client: &'a Client,
    pub manifest: &'a Manifest,
    pub history: &'a History,
}

impl RecordingClient<'_> {
    /// Writes one entry to each of `feeds` in one request. The first entry attaches `file`.
    pub(super) fn write_entries(
        &self,
        feeds: &[Feed],
        padding_length: usize,
        file: Option<File>,
    ) -> Result<()> {
        let node = self.node;
        let mut bodies: Vec<Value> = feeds
            .iter()
            .map(|&feed| self.create_body(feed, padding_length))
            .collect();
        if let Some(file) = &file {
            bodies[0]["content"]["attachments"] = file.to_attachments();
        }
        let digests: Vec<String> = bodies
            .iter()
            .map(|body| compute_digest(&self.manifest.user_ids[&node], body))
            .collect();
        let writes = digests.iter().cloned().zip(feeds.iter().copied()).collect();
        self.history
            .append_record(Record::Submitted { node, writes })?;
        if let Some(file) = file {
            let digest = digests[0].clone();
            (self.history).append_record(Record::Attached { digest, file })?;
        }
        let response = match bodies.as_slice() {
            [body] => self
                .client
                .post("/v1/entries", body)
                .map(|receipt| json!({"entries": [receipt]})),
            _ => self
                .client
                .post("/v1/entries/batch", &json!({"entries": bodies})),
        };
        let record = match response {
            Err(ClientError::Api { message, .. }) => Record::Refused {
                node,
                digests,
                message,
            },
            response => {
                let receipts = Vec::<Receipt>::deserialize(&response?["entries"])?;
                let entries = receipts
                    .into_iter()
                    .zip(digests)
                    .map(|(receipt, digest)| self.history.intern_entry(Entry { receipt, digest }));
                Record::Acknowledged {
                    node,
                    entries: entries.collect::<Result<_>>()?,
                }
            }
        };
        self.history.append_record(record)
    }

    /// Reads the newest page of the timeline of `feed`, or of all posts.
    pub(super) fn read_timeline(&self, feed: Option<Feed>) -> Result<()> {
        let filter = feed.map(|feed| match feed {
            Feed::Posts(author) => ("author", Some(self.manifest.user_ids[&author].clone())),
            Feed::Group(group) => (
                "group_id",
                Some(self.manifest.groups[&group].group_id.clone()),
            ),
        });
        let page = self
            .client
            .get(&append_query("/v1/timeline?limit=20", filter))?;
        let (mut entries, mut stored_elsewhere) = (Vec::new(), Vec::new());
        for item in get_entries(&page)? {
            let index = self.intern_item(item)?;
            entries.push(index);
            stored_elsewhere.extend((item["stored_elsewhere"] == true).then_some(index));
        }
        self.history.append_record(Record::Timeline {
            node: self.node,
            entries,
            stored_elsewhere,
        })
    }

    /// Lists all entries of the node in pages of `page_size`.
    pub(super) fn list_entries(&self, page_size: usize) -> Result<()> {
        let start_index = self.history.lock_checker().coverage.record_count;
        let path = format!("/v1/entries?limit={page_size}");
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let page = self.client.get(&append_query(&path, [("after", after)]))?;
            for item in get_entries(&page)? {
                entries.push(self.intern_item(item)?);
            }
            after = page["next"].as_str().map(str::to_owned);
            if after.is_none() {
                return self.history.append_record(Record::Listed {
                    node: self.node,
                    start_index,
                    entries,
                });
            }
        }
    }

    /// Reads the whole timeline of `group`.
    pub(super) fn read_chat(&self, group: Group) -> Result<()> {
        let path = format!(
            "/v1/timeline?group_id={}",
            self.manifest.groups[&group].group_id
        );
        let items = self.client.list_all(&path, "entries")?;
        let entries = items.iter().rev().map(|item| self.intern_item(item));
        self.history.append_record(Record::Chat {
            node: self.node,
            group,
            entries: entries.collect::<Result<_>>()?,
        })
    }

    /// Starts an epoch of the large group, by inviting and excluding a user who has no device.
    pub(super) fn start_epoch(&self, rng: &mut SeededRng) -> Result<()> {
        let path = format!("{}/members", self.get_group_path(Group::Large));
        let user_id = UserId(
            SigningKey::from_secret(&Secret::generate(rng))
                .verifying_key()
                .0,
        );
        self.client
            .post(&path, &json!({"user_id": user_id.to_string()}))?;
        self.client.delete(&format!("{path}/{user_id}"))?;
        Ok(())
    }

    pub(super) fn get_group_path(&self, group: Group) -> String {
        format!("/v1/groups/{}", self.manifest.groups[&group].group_id)
    }

    fn create_body(&self, feed: Feed, padding_length: usize) -> Value {
        let text = format!("{} {}", generate_token(), "茶".repeat(padding_length));
        match feed {
            Feed::Posts(_) => json!({"purpose": "posts", "content": {"text": text}}),
            Feed::Group(group) => {
                let group = &self.manifest.groups[&group];
                json!({"group_id": group.group_id, "content": {"text": format!("{} {text}", group.marker)}})
            }
        }
    }

    fn intern_item(&self, item: &Value) -> Result<EntryIndex> {
        self.history.intern_entry(Entry {
            receipt: Receipt::deserialize(item)?,
            digest: compute_digest(&get_string(item, "author")?, item),
        })
    }
}

/// Hashes `author` and the fields that a write request and a listed entry have in common.
fn compute_digest(author: &str, entry: &Value) -> String {
    let fields = format!(
        "{author} {} {} {}",
        entry["purpose"], entry["group_id"], entry["content"]
    );
    blake3::hash(fields.as_bytes()).to_hex()[..32].to_owned()
}

fn get_entries(page: &Value) -> Result<&Vec<Value>> {
    page["entries"]
        .as_array()
        .with_context(|| format!("no array \"entries\" in {page}"))
}

/// Returns the string field `key` of a response.
pub(super) fn get_string(response: &Value, key: &str) -> Result<String> {
    response[key]
        .as_str()
        .map(str::to_owned)
        .with_context(|| format!("no string {key:?} in {response}"))
}

/// Returns a string that no other call returns, also in other processes.
pub(super) fn generate_token() -> String {
    format!("{:032x}", rand::random::<u128>())
}
