//! Opaque values: certificates, records attached to other rows, and the encoded rows of tables.

use rusqlite::Row;
use shardfeed_core::{Topic, UserId};

use crate::database::{compute_checksum, verify_checksum};
use crate::{LogKey, LogRow, Store, StoreError};

/// The name and the value of a record.
pub type KeyValue = (Vec<u8>, Vec<u8>);

/// The row that a record is attached to and deleted with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AttributeOwner {
    /// A user, in all topics: for example a root proof.
    Author(UserId),
    /// A topic: for example a group's announcement key.
    Topic(Topic),
    /// A log: for example a branch of a fork.
    Log(LogKey),
}

impl Store {
    pub(crate) fn get_encoded_value(
        &self,
        namespace: &str,
        key: &[u8],
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.database.query_row(
            "SELECT value, checksum FROM key_values WHERE namespace = ? AND name = ?",
            (namespace, key),
            |row| decode_checked(row, key),
        )
    }

    pub(crate) fn put_encoded_value(
        &mut self,
        namespace: &str,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), StoreError> {
        self.invalidate_value_backup(namespace);
        let parameters = (
            namespace,
            key,
            value,
            compute_checksum(&[key, value]),
            compute_checksum(&[namespace.as_bytes()]),
        );
        self.database
            .execute("REPLACE INTO key_values VALUES (?, ?, ?, ?, ?)", parameters)
            .map(drop)
    }

    /// Returns the certificate of `log`; empty if it has none.
    pub fn get_certificate(&self, log: LogKey) -> Result<Vec<u8>, StoreError> {
        let sql = "SELECT value, checksum FROM certificates WHERE log = ?";
        let certificate = self.database.query_row(sql, [log.0], |row| {
            decode_checked(row, &log.0.to_le_bytes())
        })?;
        Ok(certificate.unwrap_or_default())
    }

    /// Replaces the certificate of `log`.
    pub(crate) fn set_certificate(
        &mut self,
        log: &LogRow,
        certificate: &[u8],
    ) -> Result<(), StoreError> {
        let previous_bytes = self.get_certificate(log.key)?.len();
        self.write_certificate(log, certificate, previous_bytes)
    }

    pub(crate) fn write_certificate(
        &mut self,
        log: &LogRow,
        certificate: &[u8],
        previous_bytes: usize,
    ) -> Result<(), StoreError> {
        let added_bytes = certificate.len() as i64 - previous_bytes as i64;
        self.add_usage(log.author_key, added_bytes, 0);
        self.mirrored_groups.add_log_bytes(&log.topic, added_bytes);
        let checksum = compute_checksum(&[&log.key.0.to_le_bytes(), certificate]);
        self.database
            .execute(
                "REPLACE INTO certificates VALUES (?, ?, ?)",
                (log.key.0, certificate, checksum),
            )
            .map(drop)
    }

    /// Returns the record `name` of `owner`.
    pub fn get_attribute(
        &self,
        owner: AttributeOwner,
        name: &[u8],
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.database.query_row(
            "SELECT value, checksum FROM records WHERE owner = ? AND name = ?",
            (self.find_owner_key(owner)?, name),
            |row| decode_checked(row, name),
        )
    }

    /// Stores the record `name` of `owner`.
    pub fn put_attribute(
        &mut self,
        owner: AttributeOwner,
        name: &[u8],
        value: &[u8],
    ) -> Result<(), StoreError> {
        self.count_record_change(owner, name, value.len())?;
        self.charge_record(owner, name, name.len() + value.len())?;
        let owner_key = match owner {
            AttributeOwner::Author(author) => self.intern_author(&author)?,
            AttributeOwner::Topic(topic) => self.intern_topic(&topic)? << 32,
            AttributeOwner::Log(log) => log.0,
        };
        let parameters = (owner_key, name, value, compute_checksum(&[name, value]));
        self.database
            .execute("REPLACE INTO records VALUES (?, ?, ?, ?)", parameters)
            .map(drop)
    }

    /// Deletes the record `name` of `owner` and returns whether it existed.
    pub fn delete_attribute(
        &mut self,
        owner: AttributeOwner,
        name: &[u8],
    ) -> Result<bool, StoreError> {
        self.count_record_change(owner, name, 0)?;
        self.charge_record(owner, name, 0)?;
        let sql = "DELETE FROM records WHERE owner = ? AND name = ?";
        Ok(self
            .database
            .execute(sql, (self.find_owner_key(owner)?, name))?
            > 0)
    }

    /// Charges a user for the new size of a record. The records of a log or a group are bounded by
    /// the entries and markers that they belong to, which are charged.
    fn charge_record(
        &mut self,
        owner: AttributeOwner,
        name: &[u8],
        byte_count: usize,
    ) -> Result<(), StoreError> {
        let (AttributeOwner::Author(user_id) | AttributeOwner::Topic(Topic::User(user_id))) = owner
        else {
            return Ok(());
        };
        let previous_bytes: Option<i64> = self.database.query_value(
            "SELECT length(name) + length(value) FROM records WHERE owner = ? AND name = ?",
            (self.find_owner_key(owner)?, name),
        )?;
        let added_bytes = byte_count as i64 - previous_bytes.unwrap_or(0);
        if added_bytes != 0 {
            let author_key = self.intern_author(&user_id)?;
            self.add_usage(author_key, added_bytes, 0);
        }
        Ok(())
    }

    /// Lists the records of `owner` whose name starts with `prefix`, ordered by name.
    pub fn list_records(
        &self,
        owner: AttributeOwner,
        prefix: &[u8],
    ) -> Result<Vec<KeyValue>, StoreError> {
        let sql =
            "SELECT value, checksum, name FROM records WHERE owner = ? AND name >= ? ORDER BY name";
        let mut values = Vec::new();
        self.database
            .visit_rows(sql, (self.find_owner_key(owner)?, prefix), |row| {
                let name: Vec<u8> = row.get(2)?;
                if !name.starts_with(prefix) {
                    return Ok(std::ops::ControlFlow::Break(()));
                }
                let value = decode_checked(row, &name)?;
                values.push((name, value));
                Ok(std::ops::ControlFlow::Continue(()))
            })?;
        Ok(values)
    }

    /// Whether `owner` has a record whose name starts with `prefix`.
    pub(crate) fn has_record_with_prefix(
        &self,
        owner: AttributeOwner,
        prefix: &[u8],
    ) -> Result<bool, StoreError> {
        let sql = "SELECT name FROM records WHERE owner = ? AND name >= ? ORDER BY name";
        let name: Option<Vec<u8>> = self
            .database
            .query_value(sql, (self.find_owner_key(owner)?, prefix))?;
        Ok(name.is_some_and(|name| name.starts_with(prefix)))
    }

    fn find_owner_key(&self, owner: AttributeOwner) -> Result<Option<i64>, StoreError> {
        match owner {
            AttributeOwner::Author(author) => self.find_author_key(&author),
            AttributeOwner::Topic(topic) => Ok(self.find_topic_key(&topic)?.map(|key| key << 32)),
            AttributeOwner::Log(log) => Ok(Some(log.0)),
        }
    }
}

/// Decodes a row that starts with `value, checksum`.
pub(crate) fn decode_checked(row: &Row<'_>, name: &[u8]) -> Result<Vec<u8>, StoreError> {
    let value: Vec<u8> = row.get(0)?;
    verify_checksum(
        "a stored value",
        row.get(1)?,
        compute_checksum(&[name, &value]),
    )?;
    Ok(value)
}
