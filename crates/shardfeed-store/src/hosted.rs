//! A store on a host without a file system, such as a browser.

use rand::Rng;
use rusqlite::Connection;
use shardfeed_core::SeededRng;

use crate::database::Database;
use crate::{BlobStore, DATABASE_FILE_NAME, DatabaseStorage, Store, StoreError};

const BLOB_DATABASE_NAME: &str = "blobs.sqlite";

impl Store {
    /// Opens or creates the store in the default virtual file system that the host has registered
    /// with SQLite. The host must keep every other store out of it. A damaged store is not rebuilt.
    pub fn open_hosted(rng: &mut SeededRng) -> Result<Self, StoreError> {
        let database = Database::new(Connection::open(DATABASE_FILE_NAME)?, None);
        let mut store = Self::initialize(database, crate::open::PAGE_BYTES, &[], rng.next_u64())?;
        // Opening has committed, which also synced whatever a killed host left in the WAL.
        store.blobs = BlobStore::new(DatabaseStorage::new(BLOB_DATABASE_NAME));
        Ok(store)
    }
}
