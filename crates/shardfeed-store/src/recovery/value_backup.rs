//! A second copy of the key-value table, which holds the keys that no peer can supply.
//!
//! A [`WalMark`] can follow the checksum. It tells which pages are newer than the copy.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;

use shardfeed_core::UserId;
use shardfeed_core::codec::{decode_value, encode_value, write_bytes};

use super::CommitRecord;
use crate::attributes::decode_checked;
use crate::database::{compute_checksum, verify_checksum};
use crate::directory::replace_file;
use crate::hosted::{read_hosted_value_backup, write_hosted_value_backup};
use crate::table::is_copied;
use crate::wal::{PageVersion, Wal, WalMark, WalState};
use crate::{Durability, Store, StoreError, iter_store_tables};

/// The namespace of the device's keys. A commit that changes it also updates the copy.
pub const IDENTITY_NAMESPACE: &str = "identity";
/// The key of the device's own keys in that namespace. It names the version of the value's format.
/// The value starts with the id of the user, whose logs a rebuild salvages first.
pub const IDENTITY_KEY: &[u8] = b"record v1";
pub(crate) const FILE_NAME: &str = "store.keys";
const FORMAT_VERSION: u8 = 1;

/// A namespace and a key.
pub(super) type ValueKey = (String, Vec<u8>);
/// Encoded values.
pub(super) type Values = BTreeMap<ValueKey, Vec<u8>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ValueBackupState {
    Current,
    Stale,
    IdentityStale,
}

impl Store {
    /// Updates the copy of the key-value table from which a damaged store is rebuilt. Call it
    /// when the node is idle; it does nothing if the copy is current or a write is uncommitted.
    pub fn save_value_backup(&mut self) {
        if self.value_backup != ValueBackupState::Current && !self.has_uncommitted_writes() {
            let result = match self.get_directory() {
                Some(directory) => self.write_value_backup(directory),
                None if self.is_hosted => self.update_hosted_value_backup(),
                None => Ok(()),
            };
            self.value_backup = match result {
                Ok(()) => {
                    self.commit_recorder.clear_deletions();
                    ValueBackupState::Current
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot update {FILE_NAME}");
                    ValueBackupState::Stale
                }
            };
        }
    }

    /// Whether [`Store::save_value_backup`] may have a file to update.
    pub fn is_value_backup_stale(&self) -> bool {
        self.value_backup != ValueBackupState::Current
            && (self.directory.is_some() || self.is_hosted)
    }

    /// Whether there is a value at [`IDENTITY_KEY`].
    pub fn has_identity(&self) -> Result<bool, StoreError> {
        Ok(self
            .get_encoded_value(IDENTITY_NAMESPACE, IDENTITY_KEY)?
            .is_some())
    }

    pub(crate) fn invalidate_value_backup(&mut self, namespace: &str) {
        if namespace == IDENTITY_NAMESPACE {
            self.value_backup = ValueBackupState::IdentityStale;
            // The replaced value may be a recovery phrase.
            self.needs_checkpoint = true;
        } else if is_copied(namespace) {
            self.value_backup = self.value_backup.max(ValueBackupState::Stale);
        }
    }

    pub(crate) fn write_value_backup(&self, directory: &Path) -> Result<(), StoreError> {
        match self.encode_value_backup()? {
            // Pages after the saved mark may have a value that was stored and deleted since.
            Some(mut content)
                if self.commit_recorder.has_deletions()
                    || !fs::read(directory.join(FILE_NAME))
                        .is_ok_and(|saved| saved.starts_with(&content)) =>
            {
                content.extend(self.read_current_mark().iter().flatten());
                replace_file(directory, FILE_NAME, |file| file.write_all(&content))
            }
            _ => Ok(()),
        }
    }

    /// Also replaces a copy that has the current values but no mark.
    fn update_hosted_value_backup(&self) -> Result<(), StoreError> {
        let Some(mut content) = self.encode_value_backup()? else {
            return Ok(());
        };
        if !self.commit_recorder.has_deletions()
            && read_hosted_value_backup()
                .is_some_and(|saved| saved.starts_with(&content) && saved.len() > content.len())
        {
            return Ok(());
        }
        content.extend(self.read_current_mark().iter().flatten());
        write_hosted_value_backup(&content)
    }

    fn read_current_mark(&self) -> Option<WalMark> {
        (self.database).read_wal_mark(self.database.read_wal_length().ok()?)
    }

    /// Returns the content of the copy, or `None` if the store has no identity yet.
    pub(crate) fn encode_value_backup(&self) -> Result<Option<Vec<u8>>, StoreError> {
        // Encodes `Values` without building it: a mirror has several values for each of its groups.
        let (mut content, mut value_count, mut has_identity) = (Vec::new(), 0_u64, false);
        self.visit_values(|namespace, key, value| {
            for field in [namespace.as_bytes(), &key, &value] {
                write_bytes(&mut content, field);
            }
            value_count += 1;
            has_identity |= namespace == IDENTITY_NAMESPACE && key == IDENTITY_KEY;
        })?;
        content.splice(..0, encode_value(&(FORMAT_VERSION, value_count)));
        content.extend(compute_checksum(&[&content]).to_le_bytes());
        Ok(has_identity.then_some(content))
    }

    /// Checks every value. A lookup would take one with a damaged key for absent, and a node
    /// without device keys creates a new user.
    pub(crate) fn check_values(&self) -> Result<(), StoreError> {
        self.visit_values(|_, _, _| {})
    }

    /// Checks every value, and calls `visit` with the namespace, key and value of those that are copied.
    fn visit_values(
        &self,
        mut visit: impl FnMut(String, Vec<u8>, Vec<u8>),
    ) -> Result<(), StoreError> {
        self.database.visit_rows(
            "SELECT value, checksum, namespace, name, namespace_checksum FROM key_values",
            [],
            |row| {
                let (namespace, key): (String, Vec<u8>) = (row.get(2)?, row.get(3)?);
                verify_checksum(
                    "key_values",
                    row.get(4)?,
                    compute_checksum(&[namespace.as_bytes()]),
                )?;
                let value = decode_checked(row, &key)?;
                if is_copied(&namespace) {
                    visit(namespace, key, value);
                }
                Ok(ControlFlow::Continue(()))
            },
        )
    }
}

/// Returns those of the intact `values` of a damaged store that a rebuild keeps. Unless they
/// `are_complete`, the copy in `directory`, or else that of the hosted store, supplies the missing ones
/// outside `complete_ranges` that `record` does not list as deleted.
pub(super) fn salvage_values(
    mut values: Values,
    complete_ranges: &[RangeInclusive<ValueKey>],
    record: &CommitRecord,
    are_complete: bool,
    directory: Option<&Path>,
) -> Result<Values, StoreError> {
    for table in iter_store_tables().filter(|table| table.durability == Durability::Derived) {
        values.retain(|(namespace, _), _| namespace != table.namespace);
    }
    if !are_complete || find_owner(&values).is_none() {
        values = (read_value_backup(directory)
            .unwrap_or_default()
            .0
            .into_iter())
        .filter(|(key, _)| !complete_ranges.iter().any(|range| range.contains(key)))
        .filter(|((namespace, key), _)| !record.is_deleted(namespace, key))
        .chain(values)
        .collect();
    }
    if find_owner(&values).is_none() {
        let Some(directory) = directory else {
            return Err(StoreError::Damaged(
                "the device keys are not readable; clear the site's data, then link or recover"
                    .into(),
            ));
        };
        return Err(StoreError::Damaged(format!(
            "neither the database nor {FILE_NAME} in {} has readable device keys; \
             restore a backup, or link or recover into an empty directory",
            directory.display()
        )));
    }
    Ok(values)
}

/// Returns the id of the device's user.
pub(super) fn find_owner(values: &Values) -> Option<UserId> {
    let identity = values.get(&(IDENTITY_NAMESPACE.into(), IDENTITY_KEY.into()))?;
    identity.first_chunk().copied().map(UserId)
}

/// If a WAL has lost frames, any page may be an outdated version. This tells which of its values are.
pub(super) struct ValueFilter<'a> {
    wal: &'a Wal,
    value_backup_mark: Option<WalMark>,
    record: &'a CommitRecord,
}

impl<'a> ValueFilter<'a> {
    /// Returns `None` if `wal` is intact. The value backup is that in `directory`, or else that of the
    /// hosted store.
    pub(super) fn new(
        directory: Option<&Path>,
        wal: &'a Wal,
        record: &'a CommitRecord,
    ) -> Option<Self> {
        (wal.state == WalState::Damaged).then(|| Self {
            wal,
            value_backup_mark: read_value_backup(directory).and_then(|(_, mark)| mark),
            record,
        })
    }

    /// Returns whether `version` is as new as the value backup, or `None` if that has no mark.
    pub(super) fn is_after_value_backup(&self, version: PageVersion) -> Option<bool> {
        Some(
            self.wal
                .is_version_after(version, self.value_backup_mark.as_ref()?),
        )
    }

    /// Whether the value at `key` in `namespace` was deleted after `version` was written.
    pub(super) fn is_deleted_after(
        &self,
        version: PageVersion,
        namespace: &str,
        key: &[u8],
    ) -> bool {
        !self.wal.is_version_after(version, &self.record.mark)
            && self.record.is_deleted(namespace, key)
    }
}

fn read_value_backup(directory: Option<&Path>) -> Option<(Values, Option<WalMark>)> {
    let content = match directory {
        Some(directory) => fs::read(directory.join(FILE_NAME)).ok()?,
        None => read_hosted_value_backup()?,
    };
    decode_value_backup(&content)
        .map(|values| (values, None))
        .or_else(|| {
            let (content, mark) = content.split_last_chunk()?;
            Some((decode_value_backup(content)?, Some(*mark)))
        })
}

fn decode_value_backup(content: &[u8]) -> Option<Values> {
    let (body, checksum) = content.split_last_chunk()?;
    let (version, values): (u8, _) = decode_value(body).ok()?;
    (version == FORMAT_VERSION && compute_checksum(&[body]).to_le_bytes() == *checksum)
        .then_some(values)
}
