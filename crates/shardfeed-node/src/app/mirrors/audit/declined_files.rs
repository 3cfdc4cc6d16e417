//! The files for which a mirror has no room, as a member knows them.

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::BlobArea;

use crate::app::attachments::Reference;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a mirror's user id and a group id to a list of [`DeclinedFile`], of which none covers another.
    const DECLINED_FILES: Table<(UserId, GroupId), Vec<DeclinedFile>> =
        ("volatile/mirror declined files", Derived, User);
}

/// Beyond this length, the two oldest elements of a list are merged.
const DECLINED_COUNT_MAX: usize = 64;

/// A mirror that declines a file also declines each that is at least as old and as large.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DeclinedFile {
    logical_clock: u64,
    byte_count: u64,
}

impl DeclinedFile {
    fn covers_file(&self, other: &Self) -> bool {
        other.logical_clock <= self.logical_clock && other.byte_count >= self.byte_count
    }
}

impl App {
    /// Whether `mirror_id` has declined the file of `reference`, or a later one that is no larger.
    pub(crate) fn is_file_declined(
        &self,
        group_id: GroupId,
        mirror_id: UserId,
        reference: &Reference,
    ) -> Result<bool> {
        self.is_file_covered(&self.load_declined_files(group_id, mirror_id)?, reference)
    }

    pub(super) fn is_file_covered(
        &self,
        declined: &[DeclinedFile],
        reference: &Reference,
    ) -> Result<bool> {
        if declined.is_empty() {
            return Ok(false);
        }
        let file = self.describe_file(reference)?;
        Ok(declined.iter().any(|other| other.covers_file(&file)))
    }

    pub(super) fn load_declined_files(
        &self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<Vec<DeclinedFile>> {
        let key = (mirror_id, group_id);
        Ok(self
            .store
            .get_row(DECLINED_FILES, &key)?
            .unwrap_or_default())
    }

    pub(super) fn record_declined_file(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        reference: &Reference,
    ) -> Result<()> {
        let mut declined = self.load_declined_files(group_id, mirror_id)?;
        if self.is_file_covered(&declined, reference)? {
            return Ok(());
        }
        let file = self.describe_file(reference)?;
        declined.retain(|other| !file.covers_file(other));
        declined.push(file);
        declined.sort_by_key(|file| file.logical_clock);
        if declined.len() > DECLINED_COUNT_MAX {
            declined[0].byte_count = declined.remove(0).byte_count;
        }
        self.save_declined_files(group_id, mirror_id, &declined)
    }

    /// Forgets the declined files below `spare_bytes`, and returns whether there was any.
    pub(in crate::app::mirrors) fn forget_declined_files(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        spare_bytes: u64,
    ) -> Result<bool> {
        let mut declined = self.load_declined_files(group_id, mirror_id)?;
        let has_changed = declined
            .extract_if(.., |file| file.byte_count < spare_bytes)
            .count()
            > 0;
        if has_changed {
            self.save_declined_files(group_id, mirror_id, &declined)?;
        }
        Ok(has_changed)
    }

    fn save_declined_files(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        declined: &[DeclinedFile],
    ) -> Result<()> {
        let key = (mirror_id, group_id);
        Ok(match declined {
            [] => self.store.delete_row(DECLINED_FILES, &key).map(drop),
            _ => self.store.put_row(DECLINED_FILES, &key, &declined.to_vec()),
        }?)
    }

    fn describe_file(&self, reference: &Reference) -> Result<DeclinedFile> {
        let blobs = self.store.get_blobs();
        let sizes = BlobArea::READABLE.map(|area| blobs.get_file_bytes((area, reference.blob_id)));
        Ok(DeclinedFile {
            logical_clock: self.read_reference_clock(reference)?,
            byte_count: sizes.into_iter().flatten().max().unwrap_or(0),
        })
    }
}
