//! Reading and writing the rows of a [`Table`].

use std::ops::ControlFlow;

use serde::{Serialize, de::DeserializeOwned};
use shardfeed_core::codec::{DecodeError, decode_value, encode_value};

use super::{PrefixedKey, Table, TableInfo, TableKey, TableOwner};
use crate::attributes::decode_checked;
use crate::{Store, StoreError, iter_store_tables};

/// Receives the stored key and value of a row.
type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, StoreError> + 'a;

impl Store {
    /// Returns the value at `key` in `table`.
    pub fn get_row<K: TableKey, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        key: &K::Borrowed,
    ) -> Result<Option<V>, StoreError> {
        let bytes = self.get_encoded_row(table, key)?;
        Ok(bytes.map(|bytes| decode_value(&bytes)).transpose()?)
    }

    /// Whether `table` has a value at `key`.
    pub fn has_row<K: TableKey, V>(
        &self,
        table: Table<K, V>,
        key: &K::Borrowed,
    ) -> Result<bool, StoreError> {
        Ok(self.get_encoded_row(table, key)?.is_some())
    }

    /// Stores `value` at `key` in `table`.
    pub fn put_row<K: TableKey, V: Serialize>(
        &mut self,
        table: Table<K, V>,
        key: &K::Borrowed,
        value: &V,
    ) -> Result<(), StoreError> {
        self.put_encoded_row(table, key, &encode_value(value))
    }

    /// Deletes the value at `key` in `table` and returns whether it existed.
    pub fn delete_row<K: TableKey, V>(
        &mut self,
        table: Table<K, V>,
        key: &K::Borrowed,
    ) -> Result<bool, StoreError> {
        self.delete_stored_key(table.info, &encode_row_key(table, key))
    }

    /// Lists the rows of `table` in key order.
    pub fn list_rows<K: TableKey, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
    ) -> Result<Vec<(K, V)>, StoreError> {
        self.collect_rows(table, &[])
    }

    /// Lists the rows of `table` whose key starts with `prefix`, in key order.
    pub fn list_prefixed_rows<K: PrefixedKey, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        prefix: &<K::Prefix as TableKey>::Borrowed,
    ) -> Result<Vec<(K, V)>, StoreError> {
        self.collect_rows(table, &K::Prefix::encode_key(prefix))
    }

    /// Passes the rows of `table` from `first_key` on to `visit`, until that breaks.
    pub fn visit_rows_from<K: TableKey, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        first_key: &K::Borrowed,
        mut visit: impl FnMut(K, V) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<(), StoreError> {
        self.visit_stored_rows(table.info, &K::encode_key(first_key), &mut |key, value| {
            visit(decode_row_key(table, key)?, decode_value(value)?)
        })
    }

    /// Deletes every row of `table`.
    pub fn clear_table(&mut self, table: TableInfo) -> Result<(), StoreError> {
        let mut keys = Vec::new();
        self.visit_stored_rows(table, &[], &mut |key, _| {
            keys.push(key.to_vec());
            Ok(ControlFlow::Continue(()))
        })?;
        (keys.iter()).try_for_each(|key| self.delete_stored_key(table, key).map(drop))
    }

    /// Deletes all rows except those of the store's tables and `caller_tables` whose owner is
    /// [`TableOwner::Machine`]. That includes namespaces which only an earlier release declared.
    pub fn delete_user_rows(
        &mut self,
        caller_tables: impl Iterator<Item = TableInfo>,
    ) -> Result<(), StoreError> {
        let sql = "SELECT DISTINCT namespace FROM key_values";
        let mut namespaces: Vec<String> =
            self.database.query_rows(sql, [], |row| Ok(row.get(0)?))?;
        for table in iter_store_tables().chain(caller_tables) {
            if table.owner == TableOwner::Machine {
                namespaces.retain(|namespace| namespace != table.namespace);
            }
        }
        for namespace in namespaces {
            self.invalidate_value_backup(&namespace);
            self.database
                .execute("DELETE FROM key_values WHERE namespace = ?", [namespace])?;
        }
        Ok(())
    }

    pub(crate) fn get_encoded_row<K: TableKey, V>(
        &self,
        table: Table<K, V>,
        key: &K::Borrowed,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.get_encoded_value(table.info.namespace, &encode_row_key(table, key))
    }

    pub(crate) fn put_encoded_row<K: TableKey, V>(
        &mut self,
        table: Table<K, V>,
        key: &K::Borrowed,
        value: &[u8],
    ) -> Result<(), StoreError> {
        let key = encode_row_key(table, key);
        self.track_value_change(table.info, &key, false);
        self.put_encoded_value(table.info.namespace, &key, value)
    }

    fn delete_stored_key(&mut self, table: TableInfo, key: &[u8]) -> Result<bool, StoreError> {
        self.invalidate_value_backup(table.namespace);
        let sql = "DELETE FROM key_values WHERE namespace = ? AND name = ?";
        let has_existed = self.database.execute(sql, (table.namespace, key))? > 0;
        if has_existed {
            self.track_value_change(table, key, true);
        }
        Ok(has_existed)
    }

    fn collect_rows<K: TableKey, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        prefix: &[u8],
    ) -> Result<Vec<(K, V)>, StoreError> {
        let mut rows = Vec::new();
        self.visit_stored_rows(table.info, prefix, &mut |key, value| {
            if !key.starts_with(prefix) {
                return Ok(ControlFlow::Break(()));
            }
            rows.push((decode_row_key(table, key)?, decode_value(value)?));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(rows)
    }

    fn visit_stored_rows(
        &self,
        table: TableInfo,
        first_key: &[u8],
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), StoreError> {
        let sql = "SELECT value, checksum, name FROM key_values
                   WHERE namespace = ? AND name >= ? ORDER BY name";
        self.database
            .visit_rows(sql, (table.namespace, first_key), |row| {
                let key: Vec<u8> = row.get(2)?;
                match table.row_key {
                    Some(row_key) if row_key != key => Ok(ControlFlow::Continue(())),
                    _ => visit(&key, &decode_checked(row, &key)?),
                }
            })
    }
}

fn encode_row_key<K: TableKey, V>(table: Table<K, V>, key: &K::Borrowed) -> Vec<u8> {
    (table.info.row_key).map_or_else(|| K::encode_key(key), <[u8]>::to_vec)
}

fn decode_row_key<K: TableKey, V>(table: Table<K, V>, bytes: &[u8]) -> Result<K, DecodeError> {
    K::decode_key(table.info.row_key.map_or(bytes, |_| &[]))
        .ok_or(DecodeError::Invalid(std::any::type_name::<K>()))
}
