//! A second copy of the key-value table, which holds the keys that no peer can supply.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::Path;

use shardfeed_core::codec::{decode_value, encode_value, write_bytes};

use crate::database::{compute_checksum, verify_checksum};
use crate::directory::replace_file;
use crate::records::decode_checked;
use crate::{Store, StoreError};

/// The namespace of the device's keys. A commit that changes it also updates the copy.
pub const IDENTITY_NAMESPACE: &str = "identity";
/// Starts the namespaces that refer to arrival positions. A rebuild drops them.
pub const VOLATILE_NAMESPACE_PREFIX: &str = "volatile/";
pub(super) const FILE_NAME: &str = "store.keys";
const FORMAT_VERSION: u8 = 1;

/// Encoded values by namespace and key.
type Values = BTreeMap<(String, Vec<u8>), Vec<u8>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyCopyState {
    Current,
    Stale,
    IdentityStale,
}

impl Store {
    /// Updates the copy of the key-value table from which a damaged store is rebuilt. Call it
    /// when the node is idle; it does nothing if the copy is current or a write is uncommitted.
    pub fn save_key_copy(&mut self) {
        if self.key_copy != KeyCopyState::Current && !self.has_uncommitted_writes() {
            self.key_copy = match self.write_key_copy() {
                Ok(()) => KeyCopyState::Current,
                Err(error) => {
                    tracing::warn!(%error, "cannot update {FILE_NAME}");
                    KeyCopyState::Stale
                }
            };
        }
    }

    pub(crate) fn invalidate_key_copy(&mut self, namespace: &str) {
        if namespace == IDENTITY_NAMESPACE {
            self.key_copy = KeyCopyState::IdentityStale;
            // The replaced value may be a recovery phrase.
            self.needs_checkpoint = true;
        } else if !namespace.starts_with(VOLATILE_NAMESPACE_PREFIX) {
            self.key_copy = self.key_copy.max(KeyCopyState::Stale);
        }
    }

    fn write_key_copy(&self) -> Result<(), StoreError> {
        let Some(directory) = self.get_directory() else {
            return Ok(());
        };
        // Encodes `Values` without building it: a mirror has several values for each of its groups.
        let (mut content, mut value_count, mut has_identity) = (Vec::new(), 0_u64, false);
        self.visit_values(|namespace, key, value| {
            for field in [namespace.as_bytes(), &key, &value] {
                write_bytes(&mut content, field);
            }
            value_count += 1;
            has_identity |= namespace == IDENTITY_NAMESPACE;
        })?;
        content.splice(..0, encode_value(&(FORMAT_VERSION, value_count)));
        content.extend(compute_checksum(&[&content]).to_le_bytes());
        if !has_identity || fs::read(directory.join(FILE_NAME)).is_ok_and(|saved| saved == content)
        {
            return Ok(());
        }
        replace_file(directory, FILE_NAME, |file| file.write_all(&content))
    }

    /// Returns the values of this damaged store, completed from the copy in `directory`.
    pub(super) fn salvage_values(&self, directory: &Path) -> Result<Values, StoreError> {
        let mut values = Values::new();
        let result = self.visit_values(|namespace, key, value| {
            values.insert((namespace, key), value);
        });
        if result.is_err() || !has_identity(&values) {
            values = read_key_copy(directory)
                .unwrap_or_default()
                .into_iter()
                .chain(values)
                .collect();
        }
        if !has_identity(&values) {
            return Err(StoreError::Damaged(format!(
                "neither the database nor {FILE_NAME} in {} has readable device keys; \
                 restore a backup, or link or recover into an empty directory",
                directory.display()
            )));
        }
        Ok(values)
    }

    /// Checks every value. A lookup would take one with a damaged key for absent, and a node
    /// without device keys creates a new user.
    pub(crate) fn check_values(&self) -> Result<(), StoreError> {
        self.visit_values(|_, _, _| {})
    }

    /// Checks every value, and calls `visit` with the namespace, key and value of those that are not volatile.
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
                if !namespace.starts_with(VOLATILE_NAMESPACE_PREFIX) {
                    visit(namespace, key, value);
                }
                Ok(ControlFlow::Continue(()))
            },
        )
    }
}

fn has_identity(values: &Values) -> bool {
    values
        .keys()
        .any(|(namespace, _)| namespace == IDENTITY_NAMESPACE)
}

fn read_key_copy(directory: &Path) -> Option<Values> {
    let content = fs::read(directory.join(FILE_NAME)).ok()?;
    let (body, checksum) = content.split_last_chunk()?;
    let (version, values): (u8, _) = decode_value(body).ok()?;
    (version == FORMAT_VERSION && compute_checksum(&[body]).to_le_bytes() == *checksum)
        .then_some(values)
}
