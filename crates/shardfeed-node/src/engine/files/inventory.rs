//! The list of the files that a relay or a mirror keeps for one topic, and its transfer.
//!
//! The requester sends digests of what it expects, and gets only the parts that differ.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use shardfeed_core::{BlobId, LogId, Topic};

use crate::app::attachments::{EntryAddress, Reference, compute_tag};

const BUCKET_COUNT: usize = u16::BITS as usize;
/// This many items fit one response.
const PAGE_ITEM_COUNT: usize = 384;

/// A hash of the entry and the file of an [`Item`].
type ItemTag = [u8; 8];

/// One file of one entry.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Item {
    log_id: LogId,
    sequence: u64,
    pub(super) blob_id: BlobId,
    /// At least the size of the file, in an item that a keeper lists.
    pub(super) byte_count: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct InventoryRequest {
    digests: [[u8; 4]; BUCKET_COUNT],
    /// The last tag of the previous page.
    after: Option<ItemTag>,
    /// Whether a mirror whose digests differ should request the sender's inventory in turn.
    pub(super) is_mutual: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct InventoryPage {
    /// Has a bit for each bucket whose digest differs.
    pub(super) bucket_mask: u16,
    /// The next items of those buckets, ordered by tag. Only the last page is not full.
    items: Vec<Item>,
}

#[derive(Default)]
pub(super) struct Difference {
    /// The items that only the requester has.
    pub(super) local_items: Vec<Item>,
    pub(super) remote_items: Vec<Item>,
    pub(super) is_last_page: bool,
}

pub(super) struct Inventory(BTreeMap<ItemTag, Item>);

impl Item {
    pub(super) fn get_entry(&self, topic: Topic) -> EntryAddress {
        EntryAddress {
            topic,
            log_id: self.log_id,
            sequence: self.sequence,
        }
    }

    fn compute_tag(&self) -> ItemTag {
        compute_tag(&(self.log_id, self.sequence, self.blob_id))
    }
}

impl From<&Reference> for Item {
    fn from(reference: &Reference) -> Self {
        Self {
            log_id: reference.entry.log_id,
            sequence: reference.entry.sequence,
            blob_id: reference.blob_id,
            byte_count: reference.kept_bytes,
        }
    }
}

impl FromIterator<Item> for Inventory {
    fn from_iter<Items: IntoIterator<Item = Item>>(items: Items) -> Self {
        Self(
            items
                .into_iter()
                .map(|item| (item.compute_tag(), item))
                .collect(),
        )
    }
}

fn get_bucket(tag: &ItemTag) -> usize {
    usize::from(tag[0]) % BUCKET_COUNT
}

impl Inventory {
    pub(super) fn build_request(&self, is_mutual: bool) -> InventoryRequest {
        let mut digests = [[0; 4]; BUCKET_COUNT];
        for tag in self.0.keys() {
            for (byte, tag_byte) in digests[get_bucket(tag)].iter_mut().zip(&tag[4..]) {
                *byte ^= tag_byte;
            }
        }
        InventoryRequest {
            digests,
            after: None,
            is_mutual,
        }
    }

    pub(super) fn build_page(&self, request: &InventoryRequest) -> InventoryPage {
        let digests = self.build_request(false).digests;
        let buckets = (0..BUCKET_COUNT).filter(|index| digests[*index] != request.digests[*index]);
        let bucket_mask = buckets.map(|index| 1 << index).sum();
        let items = self
            .iter_items(bucket_mask, request.after)
            .take(PAGE_ITEM_COUNT);
        InventoryPage {
            bucket_mask,
            items: items.map(|(_, item)| *item).collect(),
        }
    }

    /// Compares this inventory with the `page` that answers `request`, and advances `request`.
    pub(super) fn compare_page(
        &self,
        request: &mut InventoryRequest,
        page: InventoryPage,
    ) -> Difference {
        let is_full = page.items.len() == PAGE_ITEM_COUNT;
        let Self(mut remote) = page.items.into_iter().collect();
        let last_tag = remote.keys().next_back().copied();
        let last_tag = last_tag.filter(|tag| is_full && Some(*tag) > request.after);
        let local_items = (self.iter_items(page.bucket_mask, request.after))
            .take_while(|(tag, _)| last_tag.is_none_or(|last_tag| **tag <= last_tag))
            .filter(|(tag, _)| remote.remove(*tag).is_none())
            .map(|(_, item)| *item)
            .collect();
        request.after = last_tag;
        Difference {
            local_items,
            remote_items: remote.into_values().collect(),
            is_last_page: last_tag.is_none(),
        }
    }

    fn iter_items(
        &self,
        bucket_mask: u16,
        after: Option<ItemTag>,
    ) -> impl Iterator<Item = (&ItemTag, &Item)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        (self.0.range((start, Bound::Unbounded)))
            .filter(move |(tag, _)| bucket_mask & (1 << get_bucket(tag)) != 0)
    }
}

#[cfg(test)]
mod tests {
    use shardfeed_core::blob::{BLOCK_BYTES, MAX_BLOB_BYTES};
    use shardfeed_core::codec::encode_value;

    use super::*;

    #[test]
    fn pages_fit_a_response_and_give_the_exact_difference() {
        let create_item = |index: u64| Item {
            log_id: LogId([1; 32]),
            sequence: u64::MAX - index,
            blob_id: BlobId([2; 32]),
            byte_count: MAX_BLOB_BYTES,
        };
        for (local, remote) in [
            (0..0, 0..0),
            (0..5, 0..0),
            (0..0, 0..384),
            (0..2_000, 1..2_000),
            (0..2_000, 500..3_000),
        ] {
            let [requester, keeper] = [&local, &remote]
                .map(|indexes| Inventory::from_iter(indexes.clone().map(create_item)));
            let (mut request, mut total) = (requester.build_request(false), Difference::default());
            while !total.is_last_page {
                let page = keeper.build_page(&request);
                assert!(encode_value(&page).len() <= BLOCK_BYTES);
                let difference = requester.compare_page(&mut request, page);
                total.local_items.extend(difference.local_items);
                total.remote_items.extend(difference.remote_items);
                total.is_last_page = difference.is_last_page;
            }
            for (mut actual, included, excluded) in [
                (total.local_items, &local, &remote),
                (total.remote_items, &remote, &local),
            ] {
                actual.sort_by_key(|item| !item.sequence);
                let expected = included.clone().filter(|index| !excluded.contains(index));
                assert_eq!(actual, Vec::from_iter(expected.map(create_item)));
            }
        }
    }
}
