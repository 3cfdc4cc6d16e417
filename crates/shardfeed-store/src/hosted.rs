//! A store on a host without a file system, such as a browser.

use rand::Rng;
use rusqlite::Connection;
use shardfeed_core::SeededRng;

use crate::database::Database;
use crate::{BlobStore, DATABASE_FILE_NAME, DatabaseStorage, Store, StoreError};

const BLOB_DATABASE_NAME: &str = "blobs.sqlite";

impl Store {
    /// The version to which opening migrates a store. Releases with a lower one refuse it.
    pub const SCHEMA_VERSION: u32 = crate::open::SCHEMA_VERSION;

    /// Opens or creates the store in the default virtual file system that the host has registered
    /// with SQLite. The host must keep every other store out of it, and replace a damaged one with
    /// [`Store::rebuild_hosted`]. A changed `file_identity` marks the store as a restored copy.
    pub fn open_hosted(file_identity: &[u8], rng: &mut SeededRng) -> Result<Self, StoreError> {
        let database = Database::new(Connection::open(DATABASE_FILE_NAME)?, None);
        let mut store = Self::initialize(
            database,
            crate::open::PAGE_BYTES,
            file_identity,
            rng.next_u64(),
        )?;
        // Opening has committed, which also synced whatever a killed host left in the WAL.
        store.blobs = BlobStore::new(DatabaseStorage::new(BLOB_DATABASE_NAME));
        Ok(store)
    }
}
