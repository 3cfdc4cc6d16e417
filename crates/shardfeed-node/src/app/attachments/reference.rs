//! The stored index between entries and files.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::group::Author;
use shardfeed_core::{BlobId, GroupId, LogId, PeerKey, Topic, UserId};
use shardfeed_store::{AttributeOwner, ContentEntry, EntryCursor, Store, StoreError};

use crate::app::Action;
use crate::app::feed::Content;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    /// Keyed by [`Reference::encode_key`].
    const REFERENCES: Table<Vec<u8>, Reference> = ("volatile/files/references", Salvaged, User);
    /// Keyed by the blob id and then the reference's key, which is also the value.
    const BLOB_REFERENCES: Table<Vec<u8>, Vec<u8>> = ("volatile/files/blobs", Salvaged, User);
}

/// Starts the name of the group's record with a mirror's second copy of a reference. A mirror cannot read
/// which files a message names, so a rebuild that lost the reference would keep the file after a deletion.
const COPY_RECORD_PREFIX: &[u8] = b"file reference";
/// Later elements of `attachments` are fetched on demand, but not kept on other nodes.
const ATTACHMENT_COUNT_MAX: usize = 256;
/// A keeper names itself, so a faulty one could extend the list without end.
const KEEPER_COUNT_MAX: usize = 32;

/// Identifies an entry on every node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryAddress {
    pub(crate) topic: Topic,
    pub(crate) log_id: LogId,
    pub(crate) sequence: u64,
}

/// A node that confirmed a durable copy of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Keeper {
    Device,
    Relay(PeerKey),
    Mirror(UserId),
    /// A device in the entry's group.
    Member(Author),
}

/// One file of one entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reference {
    /// Whether this device's user wrote the entry. A mirror keeps the sealed files of its user's
    /// entries like any others.
    pub(crate) is_own: bool,
    pub(crate) entry: EntryAddress,
    pub(crate) blob_id: BlobId,
    /// The other nodes that have confirmed a copy to this one. A mirror lists itself once it has had
    /// one, and a relay once it has evicted one.
    pub(crate) keepers: Vec<Keeper>,
    /// The size of the file if this node agreed to keep it for another node.
    pub(crate) kept_bytes: u64,
}

impl EntryAddress {
    pub(super) fn from_entry(item: &ContentEntry) -> Self {
        Self {
            topic: item.log.topic,
            log_id: item.log.head.log_id,
            sequence: item.entry.sequence,
        }
    }

    pub(crate) fn get_group_id(&self) -> Option<GroupId> {
        match self.topic {
            Topic::Group(group_id) => Some(group_id),
            _ => None,
        }
    }
}

impl Reference {
    /// Whether `keeper` is new and the list has room for it.
    pub(crate) fn accepts_keeper(&self, keeper: &Keeper) -> bool {
        !self.keepers.contains(keeper) && self.keepers.len() < KEEPER_COUNT_MAX
    }

    /// Every prefix of the fields is a prefix of the key.
    pub(crate) fn encode_key(&self) -> Vec<u8> {
        encode_value(&(self.is_own, self.entry, self.blob_id))
    }

    fn encode_copy_name(&self) -> Vec<u8> {
        let fields = (self.entry.log_id, self.entry.sequence, self.blob_id);
        [COPY_RECORD_PREFIX, &encode_value(&fields)].concat()
    }

    fn write_values(&self, store: &mut Store) -> Result<()> {
        let key = self.encode_key();
        store.put_row(REFERENCES, &key, self)?;
        let blob_key = [&self.blob_id.0[..], &key].concat();
        Ok(store.put_row(BLOB_REFERENCES, &blob_key, &key)?)
    }
}

/// Restores a mirror's references from their second copies, after `store` was rebuilt.
pub(in crate::app) fn restore_mirrored_references(store: &mut Store) -> Result<()> {
    for group_id in store.list_stored_groups()? {
        let owner = AttributeOwner::Topic(Topic::Group(group_id));
        for (_, value) in store.list_records(owner, COPY_RECORD_PREFIX)? {
            let reference: Reference = decode_value(&value).map_err(StoreError::from)?;
            reference.write_values(store)?;
        }
    }
    Ok(())
}

pub(super) fn parse_attachments(content: &[u8]) -> Vec<BlobId> {
    Content::parse_blob_ids(content, ATTACHMENT_COUNT_MAX)
}

impl App {
    /// Whether another node stores every attachment of `item`. For another user's entry it does.
    pub(crate) fn are_attachments_stored_elsewhere(&self, item: &ContentEntry) -> Result<bool> {
        if item.log.author != self.get_user_id() {
            return Ok(true);
        }
        for blob_id in self.read_attachments(item)?.unwrap_or_default() {
            let reference = self.load_reference(item, blob_id)?;
            if reference.keepers.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether `item` is this user's, and has an attachment that is neither here nor confirmed by another node.
    pub(crate) fn lacks_unconfirmed_file(&self, item: &ContentEntry) -> Result<bool> {
        if item.log.author != self.get_user_id() {
            return Ok(false);
        }
        for blob_id in self.read_attachments(item)?.unwrap_or_default() {
            if !self.holds_file(blob_id) && self.load_reference(item, blob_id)?.keepers.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the files that `item` names, or `None` if this device has no key for it.
    pub(crate) fn read_attachments(&self, item: &ContentEntry) -> Result<Option<Vec<BlobId>>> {
        let plaintext = self.read_plaintext(item)?;
        Ok(plaintext.map(|plaintext| parse_attachments(&plaintext.content)))
    }

    /// Returns the entry at `address` if it is shown.
    pub(crate) fn get_shown_entry(&self, address: EntryAddress) -> Result<Option<ContentEntry>> {
        let item = self.get_stored_entry(address)?;
        Ok(item.filter(|item| address.sequence <= item.log.get_visible_length()))
    }

    /// Returns the entry at `address` unless it is missing or deleted.
    pub(crate) fn get_stored_entry(&self, address: EntryAddress) -> Result<Option<ContentEntry>> {
        let Some(log) = self.store.get_log(&address.topic, &address.log_id)? else {
            return Ok(None);
        };
        let entry = self.store.get_entry(log.key, address.sequence)?;
        Ok(entry
            .filter(|entry| !entry.is_erased)
            .map(|entry| ContentEntry {
                log,
                entry,
                cursor: EntryCursor::default(),
            }))
    }

    /// Returns the stored reference from `item` to `blob_id`, or a new one that is not saved yet.
    pub(crate) fn load_reference(&self, item: &ContentEntry, blob_id: BlobId) -> Result<Reference> {
        let reference = Reference {
            is_own: item.log.author == self.get_user_id()
                && !(item.log.get_group_id()).is_some_and(|id| self.is_file_mirror(id)),
            entry: EntryAddress::from_entry(item),
            blob_id,
            keepers: Vec::new(),
            kept_bytes: 0,
        };
        Ok(self
            .get_reference(&reference.encode_key())?
            .unwrap_or(reference))
    }

    pub(crate) fn get_reference(&self, key: &[u8]) -> Result<Option<Reference>> {
        Ok(self.store.get_row(REFERENCES, key)?)
    }

    pub(crate) fn save_reference(&mut self, reference: &Reference) -> Result<()> {
        if self.is_mirrored(reference) {
            let owner = AttributeOwner::Topic(reference.entry.topic);
            let name = reference.encode_copy_name();
            (self.store).put_attribute(owner, &name, &encode_value(reference))?;
        }
        reference.write_values(&mut self.store)
    }

    /// Up to store version 4, a mirror had no second copy of its references.
    pub(super) fn copy_mirrored_references(&mut self) -> Result<()> {
        for reference in self.list_topic_references(false, None)? {
            if self.is_mirrored(&reference) {
                self.save_reference(&reference)?;
            }
        }
        Ok(())
    }

    /// Records that `keeper` stores the file of the reference at `key`.
    pub(crate) fn add_keeper(&mut self, key: &[u8], keeper: Keeper) -> Result<()> {
        if let Some(mut reference) = self.get_reference(key)?
            && reference.accepts_keeper(&keeper)
        {
            reference.keepers.push(keeper);
            self.save_reference(&reference)?;
            self.push_action(Action::Emit(Event::Stored));
        }
        Ok(())
    }

    /// Deletes `reference`. Unless its author deleted the entry, that author is told of a lost copy.
    pub(super) fn delete_reference(&mut self, reference: &Reference) -> Result<()> {
        let entry = reference.entry;
        if reference.kept_bytes > 0
            && !reference.is_own
            && (self.store.get_log(&entry.topic, &entry.log_id)?)
                .is_none_or(|log| log.head.sequence < entry.sequence)
        {
            self.record_file_loss(reference)?;
        }
        let key = reference.encode_key();
        self.store.delete_row(REFERENCES, &key)?;
        super::handed_over::remove_mark(&mut self.store, &key)?;
        super::second_copies::remove_pending(&mut self.store, &key)?;
        if (self.attachments.prefetch.get_files()).contains_key(&reference.blob_id)
            && self.list_blob_references(reference.blob_id)?.is_empty()
        {
            (self.attachments.prefetch).set_file(&mut self.store, reference.blob_id, None)?;
        }
        (self.store).delete_attribute(
            AttributeOwner::Topic(entry.topic),
            &reference.encode_copy_name(),
        )?;
        let blob_key = [&reference.blob_id.0[..], &key].concat();
        Ok(self
            .store
            .delete_row(BLOB_REFERENCES, &blob_key)
            .map(drop)?)
    }

    /// Lists the references to `blob_id`.
    pub(crate) fn list_blob_references(&self, blob_id: BlobId) -> Result<Vec<Reference>> {
        self.list_references_by_id_prefix(&blob_id.0)
    }

    /// Lists the references to the files whose id starts with `prefix`.
    pub(crate) fn list_references_by_id_prefix(&self, prefix: &[u8]) -> Result<Vec<Reference>> {
        let keys = self.store.list_prefixed_rows(BLOB_REFERENCES, prefix)?;
        keys.iter()
            .filter_map(|(_, key)| self.get_reference(key).transpose())
            .collect()
    }

    /// Returns the greatest `kept_bytes` of the other references to the file of `reference`, or the
    /// first that reaches `sufficient_bytes`.
    pub(super) fn find_shared_charge(
        &self,
        reference: &Reference,
        sufficient_bytes: u64,
    ) -> Result<u64> {
        let (blob_id, own_key, mut shared_bytes) = (reference.blob_id, reference.encode_key(), 0);
        self.store
            .visit_rows_from(BLOB_REFERENCES, blob_id.as_ref(), |name, key: Vec<u8>| {
                if !name.starts_with(&blob_id.0) || shared_bytes >= sufficient_bytes {
                    return Ok(ControlFlow::Break(()));
                }
                if key != own_key
                    && let Some(other) = self.store.get_row(REFERENCES, &key)?
                {
                    shared_bytes = shared_bytes.max(other.kept_bytes);
                }
                Ok(ControlFlow::Continue(()))
            })?;
        Ok(shared_bytes)
    }

    /// Lists the first `count` references whose key is greater than `last_key`.
    pub(super) fn list_references_after(
        &self,
        last_key: &[u8],
        count: usize,
    ) -> Result<Vec<Reference>> {
        let mut references = Vec::new();
        self.store
            .visit_rows_from(REFERENCES, &[last_key, &[0]].concat(), |_, reference| {
                references.push(reference);
                Ok(match references.len() < count {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                })
            })?;
        Ok(references)
    }

    /// Lists the references of this user or of the others, in `topic` or in all topics.
    pub(crate) fn list_topic_references(
        &self,
        is_own: bool,
        topic: Option<Topic>,
    ) -> Result<Vec<Reference>> {
        match topic {
            Some(topic) => self.list_references(&(is_own, topic)),
            None => self.list_references(&is_own),
        }
    }

    /// Returns the size of the files that are kept for other users in `topic`, or in each topic.
    pub(crate) fn measure_kept_files(&self, topic: Option<Topic>) -> Result<BTreeMap<Topic, u64>> {
        let mut references = self.list_topic_references(false, topic)?;
        references.retain(|reference| reference.kept_bytes > 0);
        references.sort_unstable_by_key(|reference| {
            (
                reference.entry.topic,
                reference.blob_id,
                !reference.kept_bytes,
            )
        });
        references.dedup_by_key(|reference| (reference.entry.topic, reference.blob_id));
        let mut byte_counts = BTreeMap::new();
        for reference in references {
            *byte_counts.entry(reference.entry.topic).or_default() += reference.kept_bytes;
        }
        Ok(byte_counts)
    }

    /// `leading_fields` are the first fields of [`Reference::encode_key`].
    pub(crate) fn list_references(
        &self,
        leading_fields: &impl Serialize,
    ) -> Result<Vec<Reference>> {
        let values = self
            .store
            .list_prefixed_rows(REFERENCES, &encode_value(leading_fields))?;
        Ok(values.into_iter().map(|(_, reference)| reference).collect())
    }
}
