//! Reading a part of a namespace of the key-value table.

use std::ops::ControlFlow;

use serde::de::DeserializeOwned;
use shardfeed_core::codec::decode_value;

use crate::records::decode_checked;
use crate::{Store, StoreError};

impl Store {
    /// Passes the keys and values in `namespace` from `first_key` on to `visit`, until that breaks.
    pub fn visit_values_from<T: DeserializeOwned>(
        &self,
        namespace: &str,
        first_key: &[u8],
        mut visit: impl FnMut(Vec<u8>, T) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<(), StoreError> {
        let sql = "SELECT value, checksum, name FROM key_values
                   WHERE namespace = ? AND name >= ? ORDER BY name";
        self.database
            .visit_rows(sql, (namespace, first_key), |row| {
                let key: Vec<u8> = row.get(2)?;
                let value = decode_value(&decode_checked(row, &key)?)?;
                visit(key, value)
            })
    }
}
