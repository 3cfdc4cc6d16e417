//! Which follower's device keeps a public file, so that its author can ask that device again.
//!
//! A device that was rolled back, restored or lost no longer knows whose files it kept. It confirms under a
//! tag that every device of its user recognizes, also without the author's id, and that tells others nothing.

use std::collections::BTreeSet;

use shardfeed_core::{DeviceId, Topic, UserId};
use shardfeed_sync::files::Scope;

use super::{Keeper, Reference, compute_tag};
use crate::app::identity::DeviceState;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Keyed by a [`ReaderTag`] and the key of a reference that this reader has confirmed.
    const READERS: Table<(ReaderTag, Vec<u8>), ()> = ("volatile/files/readers", Derived, User);
    /// Maps a [`ReaderTag`] to the tag of a channel to which that reader subscribes, whomever it follows.
    const READER_CHANNELS: Table<ReaderTag, [u8; 32]> =
        ("volatile/files/reader channels", Derived, User);
}

/// Names one device of another user toward one author: a nonce of 4 bytes, and a hash of that and the device.
pub(crate) type ReaderTag = [u8; 8];

/// The tag of every device of the author. Those are never asked, because they fetch a missing file by
/// themselves and the author knows of their removal.
pub(crate) const OWN_DEVICE_TAG: ReaderTag = [0; 8];

/// What a [`ReaderTag`] is to this device.
#[derive(PartialEq, Eq)]
pub(crate) enum ReaderRelation {
    ThisDevice,
    /// A revoked or retired device of this user, which keeps nothing any more.
    RemovedDevice,
    Unrelated,
}

impl App {
    /// Returns the tag of this user's device `device_id` toward `author`. The author's own devices
    /// use [`OWN_DEVICE_TAG`] instead.
    fn compute_reader_tag(&self, author: UserId, device_id: DeviceId) -> Option<ReaderTag> {
        let group_id = self
            .get_own_devices_group_id()
            .filter(|_| author != self.get_user_id())?;
        self.complete_reader_tag(
            compute_tag(&("reader", group_id, author, device_id)),
            device_id,
        )
    }

    /// Returns the tag of this user's device `device_id` that starts with `nonce`.
    fn complete_reader_tag(&self, nonce: [u8; 4], device_id: DeviceId) -> Option<ReaderTag> {
        let hash = compute_tag(&(
            "reader device",
            self.get_own_devices_group_id()?,
            nonce,
            device_id,
        ));
        [nonce, hash].as_flattened().try_into().ok()
    }

    /// Returns the tag under which this node confirms the files of `topic`, if it does so as a reader.
    pub(crate) fn get_local_reader_tag(&self, topic: Topic) -> Option<ReaderTag> {
        match topic {
            Topic::User(author) if !self.config.is_relay => {
                self.compute_reader_tag(author, self.get_device_id())
            }
            _ => None,
        }
    }

    /// Returns the topic whose files this device keeps under `tag`, if it keeps any.
    pub(crate) fn find_reader_topic(&self, tag: ReaderTag) -> Result<Option<Topic>> {
        let mut topics = self.measure_kept_files(None)?.into_keys();
        Ok(topics.find(|topic| self.get_local_reader_tag(*topic) == Some(tag)))
    }

    pub(crate) fn identify_reader(&self, tag: ReaderTag) -> Result<ReaderRelation> {
        let nonce = std::array::from_fn(|index| tag[index]);
        let has_tag = |device_id| self.complete_reader_tag(nonce, device_id) == Some(tag);
        if self.config.is_relay {
            return Ok(ReaderRelation::Unrelated);
        } else if has_tag(self.get_device_id()) {
            return Ok(ReaderRelation::ThisDevice);
        }
        let is_removed = self.list_devices()?.iter().any(|device| {
            matches!(device.state, DeviceState::Revoked | DeviceState::Retired)
                && has_tag(device.device_id)
        });
        Ok(match is_removed {
            true => ReaderRelation::RemovedDevice,
            false => ReaderRelation::Unrelated,
        })
    }

    /// Records that the reader with `tag` has confirmed the file of the reference at `key`.
    pub(crate) fn add_reader(&mut self, key: &[u8], tag: ReaderTag) -> Result<()> {
        if self.get_reference(key)?.is_some() {
            self.store.put_row(READERS, &(tag, key.to_vec()), &())?;
        }
        self.add_keeper(key, Keeper::Device)
    }

    /// Records that the reader with `tag` lacks the file of the reference at `key`.
    pub(crate) fn remove_reader(&mut self, key: &[u8], tag: ReaderTag) -> Result<()> {
        self.store.delete_row(READERS, &(tag, key.to_vec()))?;
        self.handle_lost_copy(key, Keeper::Device)
    }

    /// Returns the scope that reaches the reader with `tag` also after it has lost its follow.
    pub(crate) fn get_reader_scope(&self, tag: ReaderTag) -> Result<Option<Scope>> {
        let channel_tag = self.store.get_row(READER_CHANNELS, &tag)?;
        Ok(channel_tag.map(Scope::Channel))
    }

    /// Records the `channel_tag` that the reader with `tag` has named. It is empty if the reader has no channel.
    pub(crate) fn save_reader_scope(&mut self, tag: ReaderTag, channel_tag: &[u8]) -> Result<()> {
        if let Ok(channel_tag) = <[u8; 32]>::try_from(channel_tag)
            && self.get_reader_scope(tag)? != Some(Scope::Channel(channel_tag))
        {
            self.store.put_row(READER_CHANNELS, &tag, &channel_tag)?;
        }
        Ok(())
    }

    /// Discards the confirmations that an earlier release sent or recorded without a tag, so that their
    /// files are offered again. No loss of such a keeper would be noticed.
    pub(super) fn discard_untagged_confirmations(&mut self) -> Result<()> {
        if self.store.is_disk_nearly_full() {
            return Ok(());
        }
        let records = self.store.list_rows(READERS)?;
        let tagged_keys =
            BTreeSet::from_iter((records.iter()).map(|((_, key), ())| key.as_slice()));
        for reference in self.list_topic_references(true, None)? {
            if reference.keepers.contains(&Keeper::Device)
                && let key = reference.encode_key()
                && !tagged_keys.contains(&key[..])
            {
                self.handle_lost_copy(&key, Keeper::Device)?;
            }
        }
        Ok(())
    }

    pub(crate) fn list_reader_tags(&self) -> Result<BTreeSet<ReaderTag>> {
        let values = self.store.list_rows(READERS)?;
        Ok(values.iter().map(|((tag, _), ())| *tag).collect())
    }

    /// Lists the references that the reader with `tag` has confirmed, and deletes its obsolete records.
    pub(crate) fn collect_reader_references(&mut self, tag: ReaderTag) -> Result<Vec<Reference>> {
        let (mut references, mut obsolete_keys) = (Vec::new(), Vec::new());
        for (key, ()) in self.store.list_prefixed_rows(READERS, &tag)? {
            match self.get_reference(&key.1)? {
                Some(reference) if reference.keepers.contains(&Keeper::Device) => {
                    references.push(reference)
                }
                _ => obsolete_keys.push(key),
            }
        }
        if self.store.is_disk_nearly_full() {
            return Ok(references);
        }
        for key in obsolete_keys {
            self.store.delete_row(READERS, &key)?;
        }
        if references.is_empty() && self.get_reader_scope(tag)?.is_some() {
            self.store.delete_row(READER_CHANNELS, &tag)?;
        }
        Ok(references)
    }
}
