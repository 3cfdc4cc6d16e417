//! Typed tables, whose rows share the SQL table `key_values`.

mod key;
mod rows;

use std::marker::PhantomData;

pub use self::key::{FixedKey, PrefixedKey, TableKey};

/// Starts the namespace of every table that is not [`Durability::Copied`].
const UNCOPIED_PREFIX: &str = "volatile/";

/// What the rebuild of a damaged store does with a table. Every table survives a crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// No peer can supply it, so `store.keys` has a second copy, which replaces damaged rows. Each
    /// change causes a rewrite of that file.
    Copied,
    /// It cannot be derived again, but changes too often for the copy. A rebuild keeps its intact rows.
    Salvaged,
    /// A rebuild empties it, because it refers to arrival positions or log keys, or is derived again.
    Derived,
}

/// Whose data a table holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TableOwner {
    /// The table is emptied when the device joins another user.
    User,
    /// The table outlasts a change of user.
    Machine,
}

/// The declaration of a table, without its types.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TableInfo {
    /// The stored name. It never changes once it is released.
    pub namespace: &'static str,
    /// The stored key of the only row, if the table shares `namespace` with others.
    pub row_key: Option<&'static [u8]>,
    /// What a rebuild does with the table.
    pub durability: Durability,
    /// Whose data it holds.
    pub owner: TableOwner,
}

/// A map from `K` to postcard-encoded `V`, ordered by the bytes of the key.
/// [`define_tables`](crate::define_tables) declares one.
pub struct Table<K, V> {
    info: TableInfo,
    types: PhantomData<fn(K) -> V>,
}

/// Declares the tables of a module, and the constant `TABLES` that lists them. The module compiles only
/// if the crate's `tables::TABLE_LISTS` has that constant.
///
/// ```
/// # use shardfeed_core::GroupId;
/// shardfeed_store::define_tables! {
///     /// The unsent text of each chat.
///     const DRAFTS: Table<GroupId, String> = ("drafts/v1", Copied, User);
/// }
/// mod tables {
///     pub const TABLE_LISTS: &[&[shardfeed_store::TableInfo]] = &[crate::TABLES];
/// }
/// # fn main() {}
/// ```
///
/// ```compile_fail,E0080
/// shardfeed_store::define_tables! {
///     const UNLISTED: Table<(), String> = ("drafts/v1", Copied, User);
/// }
/// # mod tables { pub const TABLE_LISTS: &[&[shardfeed_store::TableInfo]] = &[]; }
/// # fn main() {}
/// ```
///
/// The namespace starts with `volatile/` exactly if the table is not [`Durability::Copied`]:
///
/// ```compile_fail,E0080
/// shardfeed_store::define_tables! {
///     const MISNAMED: Table<(), String> = ("volatile/drafts", Copied, User);
/// }
/// # mod tables { pub const TABLE_LISTS: &[&[shardfeed_store::TableInfo]] = &[crate::TABLES]; }
/// # fn main() {}
/// ```
///
/// A fourth field is the [`TableInfo::row_key`] of a `Table<(), V>`.
#[macro_export]
#[expect(clippy::crate_in_macro_def, reason = "each crate has its own list")]
macro_rules! define_tables {
    ($($(#[$doc:meta])* $visibility:vis const $name:ident: Table<$key:ty, $value:ty> =
        ($namespace:expr, $durability:ident, $owner:ident $(, $row_key:expr)?);)+) => {
        $($(#[$doc])* $visibility const $name: $crate::Table<$key, $value> = $crate::Table::declare(
            $namespace,
            $crate::Durability::$durability,
            $crate::TableOwner::$owner,
        )$(.with_row_key($row_key))?;)+
        pub(crate) const TABLES: &[$crate::TableInfo] = &[$($name.get_info()),+];
        const _: () = assert!(
            TABLES[0].is_first_in_any(crate::tables::TABLE_LISTS),
            "add this module's TABLES to TABLE_LISTS in tables.rs",
        );
    };
}

impl<K, V> Table<K, V> {
    /// For [`define_tables`](crate::define_tables), and for tests, whose tables are in no list.
    #[doc(hidden)]
    pub const fn declare(
        namespace: &'static str,
        durability: Durability,
        owner: TableOwner,
    ) -> Self {
        assert!(
            is_copied(namespace) == matches!(durability, Durability::Copied),
            "namespace must start with \"volatile/\" exactly if durability is not Copied"
        );
        Self {
            info: TableInfo {
                namespace,
                row_key: None,
                durability,
                owner,
            },
            types: PhantomData,
        }
    }

    /// Returns the declaration.
    pub const fn get_info(self) -> TableInfo {
        self.info
    }
}

impl<V> Table<(), V> {
    #[doc(hidden)]
    pub const fn with_row_key(mut self, row_key: &'static [u8]) -> Self {
        self.info.row_key = Some(row_key);
        self
    }
}

impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Table<K, V> {}

impl TableInfo {
    /// Whether one of `lists` starts with a table in this namespace.
    #[doc(hidden)]
    pub const fn is_first_in_any(&self, mut lists: &[&[Self]]) -> bool {
        while let [list, rest @ ..] = lists {
            let namespace = list[0].namespace;
            if namespace.len() == self.namespace.len() && has_prefix(namespace, self.namespace) {
                return true;
            }
            lists = rest;
        }
        false
    }
}

/// Whether the tables in `namespace` are [`Durability::Copied`]. The name alone decides, because the
/// store maintains the copy without the declarations of its caller.
pub(crate) const fn is_copied(namespace: &str) -> bool {
    !has_prefix(namespace, UNCOPIED_PREFIX)
}

/// `str::starts_with` is not a `const fn`.
const fn has_prefix(text: &str, prefix: &str) -> bool {
    let (text, prefix) = (text.as_bytes(), prefix.as_bytes());
    let mut index = 0;
    while index < prefix.len() && index < text.len() && text[index] == prefix[index] {
        index += 1;
    }
    index == prefix.len()
}
