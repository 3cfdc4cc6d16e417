//! The downloads into durable areas that are in progress, and the space that they will take.

use std::sync::Arc;

use shardfeed_core::BlobId;

use super::{BlobArea, BlobStore, MIN_BLOB_BYTES};

pub(super) struct Reservation {
    blob_id: BlobId,
    area: BlobArea,
    byte_count: u64,
}

/// Marks a file in [`BlobArea::Partial`] as in use until it is dropped.
pub struct BlobTransfer {
    store: Arc<BlobStore>,
    sequence: u64,
}

impl BlobStore {
    /// Starts a transfer of `blob_id` that has reserved no space yet.
    pub fn start_transfer(self: &Arc<Self>, blob_id: BlobId) -> BlobTransfer {
        let mut index = self.lock_index();
        index.last_sequence += 1;
        let sequence = index.last_sequence;
        let reservation = Reservation {
            blob_id,
            area: BlobArea::Partial,
            byte_count: 0,
        };
        index.reservations.insert(sequence, reservation);
        BlobTransfer {
            store: self.clone(),
            sequence,
        }
    }

    /// Lists the files of all transfers.
    pub fn list_transfer_ids(&self) -> Vec<BlobId> {
        let index = self.lock_index();
        Vec::from_iter((index.reservations.values()).map(|reservation| reservation.blob_id))
    }

    /// Returns the space in `area` that the transfers of files other than `excluded_id` have reserved.
    pub fn get_reserved_bytes(&self, area: BlobArea, excluded_id: Option<BlobId>) -> u64 {
        let index = self.lock_index();
        (index.reservations.values())
            .filter(|other| other.area == area && Some(other.blob_id) != excluded_id)
            .map(|other| other.byte_count)
            .sum()
    }
}

impl BlobTransfer {
    /// Reserves space in `area` for a file of `size` bytes, in place of any earlier reservation.
    pub fn reserve_space(&self, area: BlobArea, size: u64) {
        if let Some(reservation) = self.store.lock_index().reservations.get_mut(&self.sequence) {
            (reservation.area, reservation.byte_count) = (area, size.max(MIN_BLOB_BYTES));
        }
    }
}

impl Drop for BlobTransfer {
    fn drop(&mut self) {
        self.store.lock_index().reservations.remove(&self.sequence);
    }
}
