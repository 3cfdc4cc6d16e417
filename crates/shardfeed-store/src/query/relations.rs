//! References from one entry to another, indexed by their target.

use std::ops::ControlFlow;

use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{Hash, UserId};

use super::{ContentEntry, EntryFilter, LogCache, SELECT_ENTRIES, decode_content};
use crate::{EntryRow, LogKey, LogKind, LogRow, Store, StoreError};

/// A property by which entries are listed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relation {
    /// The entry replies to the entry with this id.
    Reply(Hash),
    /// The entry is a like of the entry with this id.
    Like(Hash),
    /// The entry could not be decrypted when it was indexed.
    Sealed,
    /// The entry is the annotation of a deleted reply to the entry with this id.
    DeletedReply(Hash),
    /// The entry is the annotation of the deleted reply with this id.
    ReplyAnnotation(Hash),
}

impl Relation {
    /// Returns 62 bits of the target's id, followed by the kind.
    fn to_column(self) -> i64 {
        let (kind, Hash([a, b, c, d, e, f, g, h, ..])) = match self {
            Self::Sealed => return 0,
            Self::ReplyAnnotation(entry_id) => (0, entry_id),
            Self::Reply(entry_id) => (1, entry_id),
            Self::Like(entry_id) => (2, entry_id),
            Self::DeletedReply(entry_id) => (3, entry_id),
        };
        i64::from_be_bytes([a, b, c, d, e, f, g, h]) & !3 | kind
    }
}

/// A visible entry that has a [`Relation`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RelatedEntry {
    /// Its log.
    pub log: LogKey,
    /// Its sequence in the log.
    pub sequence: u64,
    /// The user who wrote it.
    pub author: UserId,
}

/// Returns the ids of the parent and of the reply if `entry` is the annotation of a deleted reply.
fn parse_deleted_reply(entry: &EntryRow<impl AsRef<[u8]>>) -> Option<(Hash, Hash)> {
    let (header, body) = PayloadHeader::split_payload(entry.payload.as_ref()).ok()?;
    match body.as_chunks() {
        (&[parent_id, reply_id], [])
            if header.kind == EntryKind::Annotation && !entry.is_erased =>
        {
            Some((Hash(parent_id), Hash(reply_id)))
        }
        _ => None,
    }
}

impl Store {
    /// Lists the ids of up to `limit` replies to `parent_id` that an annotation states as deleted.
    pub fn list_deleted_replies(
        &self,
        parent_id: Hash,
        filter: &EntryFilter,
        limit: usize,
    ) -> Result<Vec<Hash>, StoreError> {
        let (relation, mut reply_ids) = (Relation::DeletedReply(parent_id), Vec::new());
        for related in
            self.list_related_entries(relation, filter, &mut LogCache::default(), limit)?
        {
            let entry = self.get_entry(related.log, related.sequence)?;
            reply_ids.extend(entry.and_then(|entry| Some(parse_deleted_reply(&entry)?.1)));
        }
        reply_ids.truncate(limit);
        Ok(reply_ids)
    }

    /// Returns the parent of the deleted reply `reply_id`, if an annotation by its `author` states it.
    pub fn find_deleted_reply_parent(
        &self,
        reply_id: Hash,
        author: UserId,
    ) -> Result<Option<Hash>, StoreError> {
        let filter = EntryFilter {
            author: Some(author),
            include_excerpts: true,
            ..EntryFilter::default()
        };
        let relation = Relation::ReplyAnnotation(reply_id);
        let related = self.list_related_entries(relation, &filter, &mut LogCache::default(), 1)?;
        let Some(related) = related.first() else {
            return Ok(None);
        };
        let entry = self.get_entry(related.log, related.sequence)?;
        Ok(entry.and_then(|entry| Some(parse_deleted_reply(&entry)?.0)))
    }

    /// Indexes the new `entry` of `log` if it is the annotation of a deleted reply.
    pub(crate) fn index_deleted_reply(
        &mut self,
        log: &LogRow,
        entry: &EntryRow<impl AsRef<[u8]>>,
    ) -> Result<(), StoreError> {
        match parse_deleted_reply(entry).filter(|_| log.kind == LogKind::Public) {
            Some((parent_id, reply_id)) => {
                self.insert_relation(log.key, entry.sequence, Relation::ReplyAnnotation(reply_id))?;
                self.insert_relation(log.key, entry.sequence, Relation::DeletedReply(parent_id))
            }
            None => Ok(()),
        }
    }

    /// Lists up to `limit` visible, indexed entries that have `relation` and match `filter`.
    pub fn list_related_entries(
        &self,
        relation: Relation,
        filter: &EntryFilter,
        cache: &mut LogCache,
        limit: usize,
    ) -> Result<Vec<RelatedEntry>, StoreError> {
        self.list_related_entries_from(relation, filter, cache, (LogKey(0), 0), limit)
    }

    /// Like [`Self::list_related_entries`], from the log and sequence in `start` onward.
    pub fn list_related_entries_from(
        &self,
        relation: Relation,
        filter: &EntryFilter,
        cache: &mut LogCache,
        start: (LogKey, u64),
        limit: usize,
    ) -> Result<Vec<RelatedEntry>, StoreError> {
        let (mut entries, mut start) = (Vec::new(), Some((start.0.0, start.1)));
        // The rest of a hidden log is skipped with a new query, so it costs one row.
        while let Some((log_key, sequence)) = start.take() {
            self.database.visit_rows(
                "SELECT log, sequence FROM relations WHERE target = ? AND (log, sequence) >= (?, ?)
                 ORDER BY log, sequence",
                (relation.to_column(), log_key, sequence),
                |row| {
                    let (key, sequence) = (LogKey(row.get(0)?), row.get(1)?);
                    if let Some(log) = self.load_shown_log(cache, filter, key, sequence)? {
                        entries.push(RelatedEntry {
                            log: key,
                            sequence,
                            author: log.author,
                        });
                        return Ok(match entries.len() < limit {
                            true => ControlFlow::Continue(()),
                            false => ControlFlow::Break(()),
                        });
                    }
                    start = Some((key.0 + 1, 0));
                    Ok(ControlFlow::Break(()))
                },
            )?;
        }
        Ok(entries)
    }

    /// Returns the entry at `sequence` of the log with `key` if it is visible and matches `filter`.
    pub fn read_content_entry(
        &self,
        key: LogKey,
        sequence: u64,
        filter: &EntryFilter,
        cache: &mut LogCache,
    ) -> Result<Option<ContentEntry>, StoreError> {
        let Some(log) = self.load_shown_log(cache, filter, key, sequence)? else {
            return Ok(None);
        };
        let sql =
            format!("{SELECT_ENTRIES} WHERE log = ? AND sequence = ? AND order_ms IS NOT NULL");
        self.database
            .query_row(&sql, (key.0, sequence), |row| decode_content(row, log))
    }

    pub(super) fn insert_relations(
        &mut self,
        item: &ContentEntry,
        relations: &[Relation],
    ) -> Result<(), StoreError> {
        (relations.iter()).try_for_each(|relation| {
            self.insert_relation(item.log.key, item.entry.sequence, *relation)
        })
    }

    fn insert_relation(
        &mut self,
        log: LogKey,
        sequence: u64,
        relation: Relation,
    ) -> Result<(), StoreError> {
        self.counters.relation_count += self.database.execute(
            "INSERT OR IGNORE INTO relations VALUES (?, ?, ?)",
            (log.0, sequence, relation.to_column()),
        )? as u64;
        Ok(())
    }

    /// Removes the relations of the entries in `range`: a log's key, and a first and last sequence.
    pub(crate) fn remove_relations(&mut self, range: (i64, u64, u64)) -> Result<(), StoreError> {
        let sql = "DELETE FROM relations WHERE log = ? AND sequence BETWEEN ? AND ?";
        let row_count = self.database.execute(sql, range)? as u64;
        self.counters.relation_count = self.counters.relation_count.saturating_sub(row_count);
        Ok(())
    }
}
