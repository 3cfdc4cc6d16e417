//! The promises about attachments.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, EntryIndex};
use crate::history::files::File;
use crate::history::layout::{Node, REMOVED_NODES};

/// The attachments of a history.
#[derive(Default)]
pub(super) struct Files {
    /// By the digest of the write, since the uploading node's last restore.
    own: BTreeMap<String, File>,
    /// The digests of the writes since any node's last restore, which can destroy a file's only copy.
    recent_digests: BTreeSet<String>,
    /// The complete, synced files on each node's disk at the last restart of all nodes.
    durable_ids: BTreeMap<Node, BTreeSet<String>>,
}

impl Files {
    pub(super) fn add_file(&mut self, digest: String, file: File) {
        self.recent_digests.insert(digest.clone());
        self.own.insert(digest, file);
    }

    pub(super) fn set_durable_ids(&mut self, node: Node, blob_ids: Vec<String>) {
        self.durable_ids.insert(node, BTreeSet::from_iter(blob_ids));
    }

    pub(super) fn handle_restore(&mut self, node: Node) {
        self.own.retain(|_, file| file.node != node);
        self.recent_digests.clear();
    }
}

impl Checker {
    /// Lists the files that `node` uploaded for entries that it has acknowledged or shown.
    pub(in crate::history) fn list_own_files(&self, node: Node) -> Vec<File> {
        let is_erased = node == Node::Leaver && self.is_leaving;
        let is_saved = |digest: &String| {
            let entry = self.writes.get(digest).and_then(|write| write.entry);
            let view = self.views.get(&node);
            (entry.zip(view)).is_some_and(|(index, view)| view.first_records.contains_key(&index))
        };
        let files = self.files.own.iter();
        let files = files.filter(|(digest, file)| file.node == node && is_saved(digest));
        Vec::from_iter(files.filter(|_| !is_erased).map(|(_, file)| file.clone()))
    }

    /// Lists the files that `node` must be able to fetch while all nodes are connected: those of
    /// its last list that another node, which is never removed, uploaded since the last restore.
    pub(in crate::history) fn list_fetchable_files(&self, node: Node) -> Vec<File> {
        let indexes = self.views.get(&node).map(|view| &view.last_list);
        let files = (indexes.into_iter().flatten()).filter_map(|&index| self.find_file(index));
        let files = files.filter(|file| file.node != node && !REMOVED_NODES.contains(&file.node));
        files.cloned().collect()
    }

    pub(super) fn check_own_files(&self, node: Node, blob_ids: &[String]) -> Result<(), String> {
        let mut files = self.list_own_files(node).into_iter();
        match files.find(|file| !blob_ids.contains(&file.blob_id)) {
            Some(file) => Err(format!("P1: {node:?} lost its attachment {file:?}")),
            None => Ok(()),
        }
    }

    /// Lists the files that their uploader marked as stored elsewhere, and that no other node has under
    /// their id. The mirror must have them, sealed and under an id that only members can derive.
    pub(in crate::history) fn list_sealed_files(&self) -> Vec<File> {
        let files = self.views.iter().flat_map(|(&node, view)| {
            let files = (view.stored_elsewhere.iter()).filter_map(|&index| self.find_file(index));
            files.filter(move |file| file.node == node)
        });
        let has_copy = |file: &File| {
            let mut holders = self.files.durable_ids.iter();
            holders.any(|(&node, ids)| node != file.node && ids.contains(&file.blob_id))
        };
        files.filter(|file| !has_copy(file)).cloned().collect()
    }

    /// Returns the attachment of the entry at `index`, if it was written since the last restore.
    fn find_file(&self, index: EntryIndex) -> Option<&File> {
        let digest = &self.entries.get(index)?.digest;
        (self.files.own.get(digest)).filter(|_| self.files.recent_digests.contains(digest))
    }
}
