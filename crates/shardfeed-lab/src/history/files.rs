//! Attachments: their upload, and the calls that read them back.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardfeed_cli::{ClientError, Method, append_query, read_json};

use super::calls::{RecordingClient, generate_token, get_string};
use super::layout::{Feed, Node};
use super::record::Record;

/// An uploaded file. Its content follows from `name` and `size`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct File {
    pub blob_id: String,
    pub name: String,
    pub size: usize,
    /// The node that uploaded it.
    pub node: Node,
}

impl File {
    /// Returns the value of an entry's `attachments`.
    pub(super) fn to_attachments(&self) -> Value {
        json!([{
            "blob_id": self.blob_id,
            "name": self.name,
            "media_type": "application/octet-stream",
            "size": self.size,
        }])
    }
}

fn generate_content(name: &str, size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    let mut hasher = blake3::Hasher::new();
    (hasher.update(name.as_bytes()).finalize_xof()).fill(&mut content);
    content
}

impl RecordingClient<'_> {
    /// Uploads a new file of `size` bytes and writes an entry with it to `feed`.
    pub(super) fn write_file(&self, feed: Feed, size: usize) -> Result<()> {
        let group_id = match feed {
            Feed::Posts(_) => None,
            Feed::Group(group) => Some(self.manifest.groups[&group].group_id.clone()),
        };
        let (name, path) = (
            generate_token(),
            append_query("/v1/blobs", [("group_id", group_id)]),
        );
        let content = generate_content(&name, size);
        let response = match self.client.send(Method::POST, &path, None, &content[..]) {
            // A removed node's upload is refused, as its entry would be.
            Err(ClientError::Api {
                status: 400..500, ..
            }) => return Ok(()),
            response => read_json(response?)?,
        };
        let file = File {
            blob_id: get_string(&response, "blob_id")?,
            name,
            size,
            node: self.node,
        };
        self.write_entries(&[feed], 0, Some(file))
    }

    /// Returns whether the node served all of `file`. Wrong bytes are an error.
    pub(super) fn read_file(&self, file: &File) -> Result<bool> {
        let author = &self.manifest.user_ids[&file.node];
        let path = format!("/v1/blobs/{}?author={author}", file.blob_id);
        let mut reader = match self.client.send(Method::GET, &path, None, ()) {
            Err(ClientError::Api { .. }) => return Ok(false),
            response => response.with_context(|| format!("cannot read {file:?}"))?,
        };
        let mut content = Vec::new();
        let is_complete = reader.read_to_end(&mut content).is_ok();
        let expected = generate_content(&file.name, file.size);
        ensure!(
            expected.starts_with(&content) && (!is_complete || content.len() == file.size),
            "P2: {:?} served {} bytes that differ from {file:?}",
            self.node,
            content.len()
        );
        Ok(is_complete)
    }

    /// Reads the files of the node's acknowledged entries. The node must have no links.
    pub(super) fn read_own_files(&self) -> Result<()> {
        let files = self.history.lock_checker().list_own_files(self.node);
        let mut blob_ids = Vec::new();
        for file in files {
            // Each missing file would cost a whole search, and the checker reports the first.
            if !self.read_file(&file)? {
                break;
            }
            blob_ids.push(file.blob_id);
        }
        let node = self.node;
        (self.history).append_record(Record::OwnFiles { node, blob_ids })
    }
}
