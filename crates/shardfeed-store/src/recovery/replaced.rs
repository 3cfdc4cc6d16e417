//! Selects the rows of replaced page versions that damage may have destroyed. Any other row of such a
//! version has been kept, changed or deleted by a newer intact page.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::pages::PageReader;
use super::rows::Row;
use crate::wal::PageVersion;

/// A row and its row id, if its table has row ids.
type IdentifiedRow = (Option<i64>, Row);

/// The table of a row and its primary key, in the order of that table's b-tree.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum RowKey {
    Author(i64),
    Certificate(i64),
    Entry(i64),
    Log(i64),
    Record(i64, Vec<u8>),
    Topic(i64),
    Value(String, Vec<u8>),
}

pub(super) struct ReplacedRows<'a> {
    pages: &'a PageReader,
    /// The pages from which a damaged commit may have moved rows, or `None` if that can be any page.
    rebalanced_pages: Option<BTreeSet<u32>>,
    /// The WAL offset and the key range of each intact leaf page in the WAL.
    leaf_ranges: Vec<(u64, RangeInclusive<RowKey>)>,
}

impl<'a> ReplacedRows<'a> {
    pub(super) fn new(pages: &'a PageReader) -> Self {
        let has_replaced_versions = !pages.get_replaced_page_numbers().is_empty();
        Self {
            pages,
            rebalanced_pages: find_rebalanced_pages(pages),
            leaf_ranges: (1..=pages.page_count)
                .take_while(|_| has_replaced_versions)
                .filter_map(|page_number| find_leaf_range(pages, page_number))
                .collect(),
        }
    }

    /// Lists the rows of the replaced version that is read by `page_number`, except for those whose
    /// state a newer page determines.
    pub(super) fn list_missing_rows(&self, page_number: u32) -> Vec<IdentifiedRow> {
        let version =
            (self.pages.find_version(page_number)).filter(|version| !self.is_obsolete(*version));
        let Some(version) = version else {
            return Vec::new();
        };
        let mut rows = list_rows(self.pages, page_number);
        let keys = BTreeSet::from_iter(rows.iter().filter_map(get_row_key));
        let newer_ranges = Vec::from_iter(self.leaf_ranges.iter().filter(|(offset, range)| {
            Some(*offset) > version.wal_offset
                && keys.first() <= Some(range.end())
                && keys.last() >= Some(range.start())
        }));
        rows.retain(|row| {
            get_row_key(row)
                .is_none_or(|key| !newer_ranges.iter().any(|(_, range)| range.contains(&key)))
        });
        rows
    }

    /// Whether a newer version of the same page determines the state of all rows of `version`.
    fn is_obsolete(&self, version: PageVersion) -> bool {
        let (commits, page_number) = (&self.pages.damaged_commits, version.page_number);
        commits.intact_offsets.get(&page_number).copied() > version.wal_offset
            || (self.rebalanced_pages.as_ref()).is_some_and(|pages| !pages.contains(&page_number))
                && !commits.invalid_pages.contains(&page_number)
                && list_leaf_rows(self.pages, page_number).is_some()
    }
}

/// Lists the intact rows of the page that is read by `page_number`.
pub(super) fn list_rows(pages: &PageReader, page_number: u32) -> Vec<IdentifiedRow> {
    (pages.list_cells(page_number))
        .filter_map(|(_, cell)| Some((cell.row_id, Row::from_cell(cell)?)))
        .collect()
}

/// Like [`list_rows`], but returns `None` unless the page is a leaf whose rows are all intact.
fn list_leaf_rows(pages: &PageReader, page_number: u32) -> Option<Vec<IdentifiedRow>> {
    let rows = list_rows(pages, page_number);
    (pages.count_leaf_cells(page_number)? == rows.len()).then_some(rows)
}

/// SQLite moves rows between pages only in a commit that also writes their parent.
fn find_rebalanced_pages(pages: &PageReader) -> Option<BTreeSet<u32>> {
    let (commits, mut page_numbers) = (&pages.damaged_commits, BTreeSet::new());
    for (number, version) in (pages.get_replaced_page_numbers()).zip(&commits.replaced_versions) {
        if let Some(children) = pages.list_children(number) {
            // An interior page of an index can also take a row from a more distant descendant.
            if commits.invalid_pages.contains(&version.page_number) {
                return None;
            }
            page_numbers.extend(children.into_iter().chain([version.page_number]));
        }
    }
    (!commits.has_lost_frames).then_some(page_numbers)
}

fn find_leaf_range(pages: &PageReader, page_number: u32) -> Option<(u64, RangeInclusive<RowKey>)> {
    let wal_offset = pages.find_version(page_number)?.wal_offset?;
    let rows = list_leaf_rows(pages, page_number)?;
    let range = get_row_key(rows.first()?)?..=get_row_key(rows.last()?)?;
    // Only the checksums of a value cover its whole primary key.
    let is_verified = !pages.damaged_commits.invalid_pages.contains(&page_number)
        || (rows.iter()).all(|(_, row)| matches!(row, Row::Value { .. }));
    is_verified.then_some((wal_offset, range))
}

/// Returns `None` for a row of an index.
fn get_row_key((row_id, row): &IdentifiedRow) -> Option<RowKey> {
    match row {
        Row::Author { .. } => row_id.map(RowKey::Author),
        Row::Certificate { .. } => row_id.map(RowKey::Certificate),
        Row::Entry { .. } => row_id.map(RowKey::Entry),
        Row::Log { .. } => row_id.map(RowKey::Log),
        Row::Record { owner, name, .. } => Some(RowKey::Record(*owner, name.clone())),
        Row::Topic { .. } => row_id.map(RowKey::Topic),
        Row::Value { namespace, key, .. } => Some(RowKey::Value(namespace.clone(), key.clone())),
    }
}
