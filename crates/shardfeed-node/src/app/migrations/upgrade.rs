//! Whether the application's values still have the state of store version 4 or below.
//!
//! The schema version cannot tell: the store commits it before the application starts, and a rebuild
//! copies earlier values into a database of the current version.

use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    pub(in crate::app) const MIGRATED_VERSION: Table<(), u32> = ("storage/migrated version", Copied, Machine);
}

/// Whether the migrations from store version 4 must run. The result is `true` from the first start on
/// such a store until the end of the first `App::start_modules` whose transaction is committed.
pub(crate) fn is_upgrade_pending(store: &Store) -> Result<bool> {
    Ok(!store.has_row(MIGRATED_VERSION, &())?)
}

/// Records that the values of `store` are current.
pub(in crate::app) fn finish_upgrade(store: &mut Store) -> Result<()> {
    if is_upgrade_pending(store)? {
        store.put_row(MIGRATED_VERSION, &(), &Store::SCHEMA_VERSION)?;
    }
    Ok(())
}
