//! Presents the intact rows of a damaged database as a store, one topic at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use rusqlite::{Connection, params_from_iter};
use shardfeed_core::codec::encode_value;
use shardfeed_core::replica::Head;
use shardfeed_core::tree::{Record, RootEntry, ShardDescriptor, compute_root_id};
use shardfeed_core::{Hash, Topic, UserId};

use super::pages::PageReader;
use super::replaced::{ReplacedRows, list_rows};
use super::rows::Row;
use super::value_backup::{ValueFilter, ValueKey, Values};
use crate::database::Database;
use crate::log_row::encode_head;
use crate::open::SCHEMA;
use crate::replica::LogIdentity;
use crate::table::is_copied;
use crate::{EntryRow, LogKey, LogKind, LogRow, Scope, Store, StoreError, UserList};

/// Ids have no checksum, but are stored twice: in a table and in its index. This selects one if they differ.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Candidate {
    First,
    Last,
}

/// The result of one pass over all pages of a damaged database.
pub(super) struct DamagedDatabase {
    pub(super) pages: Arc<PageReader>,
    pub(super) values: Values,
    /// The keys that intact pages after the value backup span. One that they lack has been deleted.
    pub(super) complete_ranges: Vec<RangeInclusive<ValueKey>>,
    /// The flags of the table `authors`.
    pub(super) listed_users: Vec<(UserList, UserId)>,
    /// The `topics.key` values of each topic.
    pub(super) topic_keys: BTreeMap<Topic, BTreeSet<i64>>,
    /// The user ids of each `authors.key`.
    authors: BTreeMap<i64, BTreeSet<UserId>>,
    /// The pages with rows of each value of [`Row::get_owner`].
    page_numbers: BTreeMap<i64, Vec<u32>>,
    /// Holds the rows of the loaded topic in an uncommitted transaction.
    store: Store,
    /// The shards of the loaded topic that have yet to get the certificate that they lack.
    derived_shards: Vec<ShardDescriptor>,
    /// Whether the two copies of an id of the loaded topic differ.
    pub(super) has_other_candidate: bool,
    /// Whether the WAL has lost frames, so that a row of `logs` may precede the last entries of its log.
    has_outdated_pages: bool,
}

#[derive(Default)]
struct KeyReferences {
    log_keys: BTreeSet<LogKey>,
    author_keys: BTreeSet<i64>,
}

/// The entries of the loaded topic, which stay in the damaged file.
pub(crate) struct DamagedEntries {
    pages: Arc<PageReader>,
    /// The page number and cell offset, by log and sequence.
    locations: BTreeMap<(LogKey, u64), (u32, u16)>,
}

impl DamagedEntries {
    fn is_root(&self, log: LogKey) -> bool {
        (self.read_first_entry(log))
            .is_some_and(|entry| RootEntry::from_bytes(&entry.payload).is_ok())
    }

    fn read_first_entry(&self, log: LogKey) -> Option<EntryRow> {
        let mut first_entry = None;
        self.visit_entries(log, 1..=1, |entry| {
            first_entry = Some(entry);
            ControlFlow::Break(())
        });
        first_entry
    }

    /// Like [`Store::visit_entries`], but ends at the first damaged entry.
    pub(crate) fn visit_entries(
        &self,
        log: LogKey,
        sequences: RangeInclusive<u64>,
        visit: impl FnMut(EntryRow) -> ControlFlow<()>,
    ) {
        // A branch starts at the sequence of its fork.
        let first = self.locations.range((log, *sequences.start())..).next();
        let first_sequence = first
            .map_or(0, |((_, sequence), _)| *sequence)
            .max(*sequences.start());
        let mut entries = (first_sequence..=*sequences.end()).map_while(|sequence| {
            let &(page_number, offset) = self.locations.get(&(log, sequence))?;
            match Row::from_cell(self.pages.read_cell(page_number, offset)?)? {
                Row::Entry { entry, .. } => Some(entry),
                _ => None,
            }
        });
        let _ = entries.try_for_each(visit);
    }
}

/// Returns the first and last key of a leaf page of `key_values` whose rows are all intact.
fn find_complete_range(pages: &PageReader, page_number: u32) -> Option<RangeInclusive<ValueKey>> {
    let mut keys = Vec::new();
    for (_, cell) in pages.list_cells(page_number) {
        let Row::Value { namespace, key, .. } = Row::from_cell(cell)? else {
            return None;
        };
        keys.push((namespace, key));
    }
    let range = keys.first()?.clone()..=keys.last()?.clone();
    (pages.count_index_leaf_cells(page_number)? == keys.len()).then_some(range)
}

impl DamagedDatabase {
    /// Reads every page of `pages`. With a `filter`, pages may be outdated, and so may their values.
    pub(super) fn scan_pages(
        pages: PageReader,
        filter: Option<ValueFilter<'_>>,
    ) -> Result<Self, StoreError> {
        let connection = Connection::open_in_memory()?;
        connection.execute_batch(SCHEMA)?;
        connection
            .execute_batch("INSERT INTO metadata (incarnation, file_identity) VALUES (0, x'')")?;
        let pages = Arc::new(pages);
        let mut damaged = Self {
            pages: pages.clone(),
            values: Values::new(),
            complete_ranges: Vec::new(),
            listed_users: Vec::new(),
            topic_keys: BTreeMap::new(),
            authors: BTreeMap::new(),
            page_numbers: BTreeMap::new(),
            store: Store::from_database(Database::new(connection, None)),
            derived_shards: Vec::new(),
            has_other_candidate: false,
            has_outdated_pages: filter.is_some(),
        };
        let replaced_rows = ReplacedRows::new(&pages);
        let mut flagged_users = BTreeSet::new();
        // The first copy of a row counts, so a replaced version only supplies the missing ones.
        for page_number in (1..=pages.page_count).chain(pages.get_replaced_page_numbers()) {
            let is_replaced = page_number > pages.page_count;
            let filter = filter.as_ref().zip(pages.find_version(page_number));
            let is_recent =
                filter.and_then(|(filter, version)| filter.is_after_value_backup(version));
            let mut has_values = false;
            let rows = match is_replaced {
                true => replaced_rows.list_missing_rows(page_number),
                false => list_rows(&pages, page_number),
            };
            for (row_id, mut row) in rows {
                // Only a row of the table has flags, and only such a row has a `row_id`.
                if let (Some(_), Row::Author { user_id, lists, .. }) = (row_id, &mut row)
                    && !flagged_users.insert(*user_id)
                    && is_replaced
                {
                    lists.clear();
                }
                let is_deleted = |namespace: &str, key: &[u8]| {
                    filter.is_some_and(|(filter, version)| {
                        filter.is_deleted_after(version, namespace, key)
                    })
                };
                // The value backup has the lists too.
                if let Row::Author { user_id, lists, .. } = &mut row {
                    lists.retain(|list| {
                        is_recent != Some(false)
                            && !is_deleted(list.get_table().get_info().namespace, &user_id.0)
                    });
                }
                if let Row::Value { namespace, key, .. } = &row {
                    let is_copied = is_copied(namespace);
                    has_values |= is_copied;
                    if is_copied && !is_recent.unwrap_or(!is_replaced) || is_deleted(namespace, key)
                    {
                        continue;
                    }
                }
                damaged.index_row(page_number, row);
            }
            if has_values && is_recent == Some(true) && !is_replaced {
                damaged
                    .complete_ranges
                    .extend(find_complete_range(&pages, page_number));
            }
        }
        Ok(damaged)
    }

    fn index_row(&mut self, page_number: u32, row: Row) {
        if let Some(owner) = row.get_owner() {
            let page_numbers = self.page_numbers.entry(owner).or_default();
            if page_numbers.last() != Some(&page_number) {
                page_numbers.push(page_number);
            }
        }
        match row {
            Row::Value {
                namespace,
                key,
                value,
            } => _ = self.values.entry((namespace, key)).or_insert(value),
            Row::Topic { key, topic } => _ = self.topic_keys.entry(topic).or_default().insert(key),
            Row::Author {
                key,
                user_id,
                lists,
            } => {
                self.authors.entry(key).or_default().insert(user_id);
                self.listed_users
                    .extend(lists.into_iter().map(|list| (list, user_id)));
            }
            _ => {}
        }
    }

    /// Returns a store with the rows that an export of `topic` reads. `target` has the announcement keys.
    pub(super) fn load_topic(
        &mut self,
        topic: Topic,
        candidate: Candidate,
        target: &Store,
    ) -> Result<&mut Store, StoreError> {
        let mut topics = vec![topic];
        // The certificates of the devices are in the user's topic.
        if let Topic::PrivateShards(user_id) = topic {
            topics.push(Topic::User(user_id));
        }
        self.has_other_candidate = false;
        self.store.rollback()?;
        let mut entries = DamagedEntries {
            pages: self.pages.clone(),
            locations: BTreeMap::new(),
        };
        for topic in topics {
            let keys = self.topic_keys.get(&topic).cloned().unwrap_or_default();
            let Some(topic_key) = self.select_id(candidate, &keys) else {
                continue;
            };
            let sql = "INSERT OR IGNORE INTO topics (key, topic) VALUES (?, ?)";
            self.store
                .database
                .execute(sql, (topic_key, encode_value(&topic)))?;
            let references = self.load_rows(topic_key << 32, &mut entries)?;
            for key in references.author_keys {
                let user_ids = self.authors.get(&key).cloned().unwrap_or_default();
                if let Some(user_id) = self.select_id(candidate, &user_ids) {
                    self.load_author(key, user_id, &mut entries)?;
                }
            }
            for key in references.log_keys {
                self.repair_log(topic, key, target, &mut entries)?;
            }
        }
        self.store.damaged_entries = Some(entries);
        for shard in std::mem::take(&mut self.derived_shards) {
            if let Ok(Some(log)) = self.store.get_log(&shard.topic(), &shard.compute_log_id()) {
                self.store.restore_shard_certificate(&log, &shard)?;
            }
        }
        Ok(&mut self.store)
    }

    fn load_author(
        &self,
        key: i64,
        user_id: UserId,
        entries: &mut DamagedEntries,
    ) -> Result<(), StoreError> {
        let sql = "INSERT OR IGNORE INTO authors (key, user_id) VALUES (?, ?)";
        self.store.database.execute(sql, (key, user_id.0))?;
        self.load_rows(key, entries).map(drop)
    }

    /// Replaces a missing or damaged row of `logs` by what the log's certificate and entries determine.
    fn repair_log(
        &mut self,
        topic: Topic,
        key: LogKey,
        target: &Store,
        entries: &mut DamagedEntries,
    ) -> Result<(), StoreError> {
        let mut certificate = self.store.get_certificate(key)?;
        if certificate.is_empty()
            && let Some(entry) = entries.read_first_entry(key)
            && let Some(shard) = target.find_own_shard(topic, &entry)?
        {
            certificate = shard.to_bytes();
            self.derived_shards.push(shard);
        }
        let identity = match topic {
            Topic::User(user_id) if certificate.is_empty() && entries.is_root(key) => {
                Some(LogIdentity {
                    log_id: compute_root_id(&user_id),
                    kind: LogKind::Root,
                    scope: Scope::Complete,
                    author: user_id,
                    announcement: None,
                })
            }
            _ => target.identify_log(topic, &certificate)?,
        };
        let log = self.store.get_log_by_key(key).unwrap_or_default();
        if let Some(log) = log
            && (identity.as_ref()).is_none_or(|identity| identity.matches_row(&log))
        {
            return self.advance_outdated_head(&log, entries);
        }
        self.store.database.clear_failure();
        self.store
            .database
            .execute("DELETE FROM logs WHERE key = ?", [key.0])?;
        let Some(LogIdentity {
            log_id,
            kind,
            scope,
            author,
            ..
        }) = identity
        else {
            return Ok(());
        };
        if let Some((author_key, _)) = self
            .authors
            .iter()
            .find(|(_, user_ids)| user_ids.contains(&author))
        {
            self.load_author(*author_key, author, entries)?;
        }
        let mut head = Head {
            log_id,
            sequence: 0,
            hash: Hash(log_id.0),
        };
        entries.visit_entries(key, 1..=u64::MAX, |entry| {
            (head.sequence, head.hash) = (entry.sequence, entry.hash);
            ControlFlow::Continue(())
        });
        let ((sequence, hash, checksum), author_key) =
            (encode_head(&head), self.store.intern_author(&author)?);
        self.store.database.execute(
            "INSERT INTO logs VALUES (?, 0, ?, ?, ?, ?, ?, ?, ?, ?, 0, 0, ?10, NULL, ~?10, NULL)",
            (
                key.0,
                scope.to_code(),
                scope.as_purpose(),
                log_id.0,
                sequence,
                hash,
                checksum,
                kind as u8,
                author_key,
                (kind == LogKind::Group).then_some(0),
            ),
        )?;
        Ok(())
    }

    /// Moves the head of `log` to the last of the `entries` that follow it without a gap.
    fn advance_outdated_head(
        &self,
        log: &LogRow,
        entries: &DamagedEntries,
    ) -> Result<(), StoreError> {
        if !self.has_outdated_pages || log.kind > LogKind::Group || log.fork_sequence.is_some() {
            return Ok(());
        }
        let mut head = log.head;
        entries.visit_entries(log.key, head.sequence + 1..=u64::MAX, |entry| {
            if entry.sequence != head.sequence + 1 {
                return ControlFlow::Break(());
            }
            (head.sequence, head.hash) = (entry.sequence, entry.hash);
            ControlFlow::Continue(())
        });
        let (sequence, hash, checksum) = encode_head(&head);
        let sql = "UPDATE logs SET sequence = ?, hash = ?, checksum = ? WHERE key = ?";
        (self
            .store
            .database
            .execute(sql, (sequence, hash, checksum, log.key.0)))
        .map(drop)
    }

    fn select_id<Id: Copy + Ord>(
        &mut self,
        candidate: Candidate,
        ids: &BTreeSet<Id>,
    ) -> Option<Id> {
        self.has_other_candidate |= ids.len() > 1;
        match candidate {
            Candidate::First => ids.first().copied(),
            Candidate::Last => ids.last().copied(),
        }
    }

    /// Loads the rows of `owner`, and returns the keys that they name.
    fn load_rows(
        &self,
        owner: i64,
        entries: &mut DamagedEntries,
    ) -> Result<KeyReferences, StoreError> {
        let (database, mut references) = (&self.store.database, KeyReferences::default());
        for &page_number in self.page_numbers.get(&owner).into_iter().flatten() {
            for (offset, cell) in self.pages.list_cells(page_number) {
                match Row::from_cell(cell).filter(|row| row.get_owner() == Some(owner)) {
                    Some(Row::Entry { log, entry }) => {
                        references.log_keys.insert(log);
                        entries
                            .locations
                            .entry((log, entry.sequence))
                            .or_insert((page_number, offset));
                    }
                    Some(Row::Log {
                        key,
                        author_key,
                        columns,
                    }) => {
                        let sql = format!(
                            "INSERT OR IGNORE INTO logs VALUES ({})",
                            vec!["?"; columns.len()].join(", ")
                        );
                        database.execute(&sql, params_from_iter(columns))?;
                        references.log_keys.insert(key);
                        references.author_keys.insert(author_key);
                    }
                    Some(Row::Certificate {
                        log,
                        value,
                        checksum,
                    }) => {
                        references.log_keys.insert(log);
                        let sql = "INSERT OR IGNORE INTO certificates VALUES (?, ?, ?)";
                        database.execute(sql, (log.0, value, checksum))?;
                    }
                    Some(Row::Record {
                        owner,
                        name,
                        value,
                        checksum,
                    }) => {
                        let sql = "INSERT OR IGNORE INTO records VALUES (?, ?, ?, ?)";
                        database.execute(sql, (owner, name, value, checksum))?;
                    }
                    _ => {}
                }
            }
        }
        Ok(references)
    }
}
