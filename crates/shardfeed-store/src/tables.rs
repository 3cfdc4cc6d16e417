//! The list of the store's own tables.

use crate::TableInfo;

/// The `TABLES` of each module that calls [`define_tables`](crate::define_tables).
pub(crate) const TABLE_LISTS: &[&[TableInfo]] = &[
    crate::migration::TABLES,
    crate::mirrored_groups::TABLES,
    crate::policy::TABLES,
    crate::query::delayed::TABLES,
    crate::query::removed::TABLES,
    crate::query::terms::TABLES,
    crate::query::wrong_clocks::TABLES,
    crate::recovery::TABLES,
    crate::recovery::commit_record::TABLES,
    crate::recovery::detached::TABLES,
    crate::recovery::own_shards::TABLES,
    crate::recovery::unsigned::TABLES,
    crate::replica::TABLES,
    crate::replica::eviction::TABLES,
    crate::replica::leaves::TABLES,
    crate::replica::root_displaced::TABLES,
];

/// Iterates over the tables that this crate declares.
pub fn iter_store_tables() -> impl Iterator<Item = TableInfo> {
    TABLE_LISTS.iter().copied().flatten().copied()
}
