//! The list of the node's tables.

use shardfeed_store::{Durability, Store, StoreError, TableInfo};

/// The `TABLES` of each module that calls [`shardfeed_store::define_tables`].
pub(crate) const TABLE_LISTS: &[&[TableInfo]] = &[
    crate::app::alerts::TABLES,
    crate::app::alerts::push_registration::TABLES,
    crate::app::alerts::push_service::TABLES,
    crate::app::alerts::table::TABLES,
    crate::app::api_tokens::TABLES,
    crate::app::attachments::damage::TABLES,
    crate::app::attachments::handed_over::TABLES,
    crate::app::attachments::losses::TABLES,
    crate::app::attachments::own_files::TABLES,
    crate::app::attachments::prefetch::TABLES,
    crate::app::attachments::readers::TABLES,
    crate::app::attachments::reference::TABLES,
    crate::app::attachments::release::TABLES,
    crate::app::attachments::scan::TABLES,
    crate::app::attachments::second_copies::TABLES,
    crate::app::chat::chats::TABLES,
    crate::app::chat::history_ends::TABLES,
    crate::app::chat::late::TABLES,
    crate::app::chat::names::TABLES,
    crate::app::community::admission::TABLES,
    crate::app::community::badges::TABLES,
    crate::app::community::channel_logs::TABLES,
    crate::app::community::enrolment::TABLES,
    crate::app::community::register::TABLES,
    crate::app::community::relay_members::TABLES,
    crate::app::community::relay_reports::TABLES,
    crate::app::community::relays::TABLES,
    crate::app::control::lost_removals::TABLES,
    crate::app::feed::arrival_resets::TABLES,
    crate::app::feed::budget::TABLES,
    crate::app::feed::budget::followed_users::TABLES,
    crate::app::feed::closing::TABLES,
    crate::app::feed::follow_table::TABLES,
    crate::app::feed::idempotency::TABLES,
    crate::app::feed::likes::TABLES,
    crate::app::feed::profile::TABLES,
    crate::app::feed::read_marks::TABLES,
    crate::app::feed::receipts::TABLES,
    crate::app::feed::storage::TABLES,
    crate::app::feed::unread::TABLES,
    crate::app::handover::progress::TABLES,
    crate::app::identity::account_requests::TABLES,
    crate::app::identity::devices::TABLES,
    crate::app::identity::generation::TABLES,
    crate::app::identity::keyring::TABLES,
    crate::app::identity::keyring_arrivals::TABLES,
    crate::app::identity::keyring_cutoffs::TABLES,
    crate::app::identity::pairing::TABLES,
    crate::app::identity::recovered_keys::TABLES,
    crate::app::identity::repetition::TABLES,
    crate::app::identity::revocation::TABLES,
    crate::app::identity::root::TABLES,
    crate::app::identity::state::TABLES,
    crate::app::invitations::invite_urls::received::TABLES,
    crate::app::invitations::invite_urls::sent::TABLES,
    crate::app::invitations::invite_urls::stored::TABLES,
    crate::app::invitations::invite_urls::watches::TABLES,
    crate::app::invitations::inviting::TABLES,
    crate::app::invitations::joining::TABLES,
    crate::app::membership::administration::TABLES,
    crate::app::membership::departure::TABLES,
    crate::app::membership::known_removals::TABLES,
    crate::app::membership::registry::TABLES,
    crate::app::membership::restart::TABLES,
    crate::app::membership::root_watches::TABLES,
    crate::app::membership::succession::TABLES,
    crate::app::messages::edits::TABLES,
    crate::app::messages::labels::TABLES,
    crate::app::messages::record_index::TABLES,
    crate::app::migrations::blocks::TABLES,
    crate::app::migrations::membership::TABLES,
    crate::app::migrations::upgrade::TABLES,
    crate::app::mirrors::audit::TABLES,
    crate::app::mirrors::audit::declined_files::TABLES,
    crate::app::mirrors::audit::file_inventory::TABLES,
    crate::app::mirrors::awaited_default::TABLES,
    crate::app::mirrors::hosting::TABLES,
    crate::app::mirrors::key_packages::TABLES,
    crate::app::mirrors::quota::TABLES,
    crate::app::mirrors::requests::TABLES,
    crate::app::mirrors::start_history::TABLES,
    crate::app::mirrors::tombstones::TABLES,
    crate::app::settings::chat_deletions::TABLES,
    crate::app::settings::departure_waits::TABLES,
    crate::app::settings::late_settings::group_settings::TABLES,
    crate::app::settings::register::TABLES,
    crate::app::settings::removed_parties::refused_peers::TABLES,
    crate::app::settings::shared_state::TABLES,
    crate::app::social::absent_replies::TABLES,
    crate::app::social::contacts::TABLES,
    crate::app::social::evicted_notifications::TABLES,
    crate::app::social::former_follows::TABLES,
    crate::app::social::hints::TABLES,
    crate::app::social::notifications::TABLES,
    crate::app::social::outbox::TABLES,
    crate::app::social::repetitions::TABLES,
    crate::bundle::export::TABLES,
    crate::engine::community::admission::TABLES,
    crate::engine::community::member_sync::TABLES,
    crate::engine::failover::moves::TABLES,
    crate::engine::forwarding_limit::TABLES,
    crate::engine::full_disk::TABLES,
    crate::engine::introductions::TABLES,
    crate::engine::known_relays::TABLES,
    crate::engine::peers::TABLES,
    crate::engine::relay_info::TABLES,
];

/// Iterates over the tables that this crate declares.
pub(crate) fn iter_node_tables() -> impl Iterator<Item = TableInfo> {
    TABLE_LISTS.iter().copied().flatten().copied()
}

/// Completes a rebuild, which keeps the intact rows of every table that the store does not declare. It must
/// precede every other use of `store`.
pub(crate) fn clear_derived_tables_after_rebuild(store: &mut Store) -> Result<(), StoreError> {
    if !store.has_rebuild_mark()? {
        return Ok(());
    }
    iter_node_tables()
        .filter(|table| table.durability == Durability::Derived)
        .try_for_each(|table| store.clear_table(table))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shardfeed_core::SeededRng;
    use shardfeed_store::{Table, TableOwner, iter_store_tables};

    use super::*;

    /// Returns `table` with a key and a value of 32 bytes, which the store accepts as an identity.
    fn convert_to_untyped(table: TableInfo) -> (Table<Vec<u8>, [u8; 32]>, &'static [u8]) {
        let untyped = Table::declare(table.namespace, table.durability, table.owner);
        (untyped, table.row_key.unwrap_or(b"key"))
    }

    fn put_rows(store: &mut Store, tables: impl Iterator<Item = TableInfo>) {
        for (table, key) in tables.map(convert_to_untyped) {
            store.put_row(table, key, &[1; 32]).unwrap();
        }
        store.commit().unwrap();
    }

    fn has_row(store: &Store, table: TableInfo) -> bool {
        let (table, key) = convert_to_untyped(table);
        store.has_row(table, key).unwrap()
    }

    #[test]
    fn rebuild_empties_exactly_the_derived_tables() {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), SeededRng::seed_from_u64(1));
        let mut store = Store::open(directory.path(), &mut rng).unwrap();
        put_rows(&mut store, iter_node_tables());
        clear_derived_tables_after_rebuild(&mut store).unwrap();
        assert!(iter_node_tables().all(|table| has_row(&store, table)));

        std::fs::create_dir(directory.path().join("damaged")).unwrap();
        store.reopen(&mut rng).unwrap();
        clear_derived_tables_after_rebuild(&mut store).unwrap();
        for table in iter_node_tables() {
            let is_expected = table.durability != Durability::Derived;
            assert_eq!(has_row(&store, table), is_expected, "{table:?}");
        }
    }

    #[test]
    fn change_of_user_keeps_exactly_the_tables_of_the_machine() {
        let mut store = Store::open_in_memory(&mut SeededRng::seed_from_u64(1)).unwrap();
        let undeclared = Table::<(), ()>::declare("obsolete", Durability::Copied, TableOwner::User);
        let iter_tables = || {
            iter_store_tables()
                .chain(iter_node_tables())
                .chain([undeclared.get_info()])
        };
        put_rows(&mut store, iter_tables());
        store.delete_user_rows(iter_node_tables()).unwrap();
        for table in iter_tables() {
            let is_expected = table.owner == TableOwner::Machine;
            assert_eq!(has_row(&store, table), is_expected, "{table:?}");
        }
    }

    #[test]
    fn tables_share_a_namespace_only_with_distinct_row_keys_and_equal_properties() {
        let tables = Vec::from_iter(iter_store_tables().chain(iter_node_tables()));
        for (index, table) in tables.iter().enumerate() {
            for other in tables[..index]
                .iter()
                .filter(|other| other.namespace == table.namespace)
            {
                assert_ne!(table.row_key, other.row_key, "{table:?}");
                assert_eq!(
                    (table.durability, table.owner),
                    (other.durability, other.owner),
                    "{table:?}"
                );
            }
        }
    }
}
