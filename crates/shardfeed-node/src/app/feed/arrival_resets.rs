//! Entry ids as arrival cursors after a restore or a rebuild.
//!
//! The store then assigns positions again, in another order, and an entry id does not say in which
//! order the client read. The id of an entry that may have had an earlier position therefore returns
//! to the reset, unless it was at either end of a page in the new order.

use serde::{Deserialize, Serialize};
use shardfeed_core::Hash;
use shardfeed_store::ContentEntry;

use super::timeline::create_missing_error;
use crate::{App, Result};

/// Its only value is the [`ArrivalOrder`].
const ORDER_NAMESPACE: &str = "volatile/arrival order";
/// Its keys are the ids of reordered entries that were the first or last of a page.
const PAGE_BOUNDARY_NAMESPACE: &str = "volatile/arrival page boundaries";
/// How far the clock of an author may be ahead of this device's.
const CLOCK_SKEW_MS_MAX: u64 = 600_000;

#[derive(Serialize, Deserialize)]
struct ArrivalOrder {
    /// The store's incarnation at the last start.
    incarnation: u64,
    /// Oldest first.
    resets: Vec<ArrivalReset>,
}

#[derive(Serialize, Deserialize)]
struct ArrivalReset {
    /// The last position that the store kept.
    position: u64,
    timestamp_ms: u64,
}

impl App {
    /// Records a restore or a rebuild since the last call. It must precede every new entry.
    pub(in crate::app) fn record_arrival_reset(&mut self, is_rebuilt: bool) -> Result<()> {
        let incarnation = self.store.read_cursor().incarnation;
        let (mut resets, position) =
            match self.store.get_value::<ArrivalOrder>(ORDER_NAMESPACE, &[])? {
                Some(order) if order.incarnation == incarnation => return Ok(()),
                Some(order) => (order.resets, Some(self.store.get_last_position())),
                None => (Vec::new(), is_rebuilt.then_some(0)),
            };
        resets.extend(position.map(|position| ArrivalReset {
            position,
            timestamp_ms: self.wall_clock_ms,
        }));
        let order = ArrivalOrder {
            incarnation,
            resets,
        };
        Ok(self.store.put_value(ORDER_NAMESPACE, &[], &order)?)
    }

    /// Returns the position up to which a client whose last entry was `entry_id` has read.
    pub(super) fn resolve_entry_cursor(&self, entry_id: Hash) -> Result<u64> {
        let position = (self.store.find_visible_position(&entry_id)?)
            .ok_or_else(|| create_missing_error(entry_id))?;
        Ok(self
            .find_reset_position(entry_id, position)?
            .unwrap_or(position))
    }

    /// Lets a client continue from the first or the last of `items`, a page in arrival order.
    pub(super) fn record_page_boundaries(&mut self, items: &[ContentEntry]) -> Result<()> {
        for item in items.first().into_iter().chain(items.last()) {
            let entry_id = item.entry.hash;
            if self
                .find_reset_position(entry_id, item.cursor.position)?
                .is_none()
            {
                continue;
            }
            // A failed write would fail the read.
            match self.store.is_disk_nearly_full() {
                true => _ = self.feed.unsaved_page_boundaries.insert(entry_id),
                false => self
                    .store
                    .put_value(PAGE_BOUNDARY_NAMESPACE, &entry_id.0, &())?,
            }
        }
        Ok(())
    }

    /// Returns the position to which `entry_id` returns, or `None` if its own `position` applies.
    fn find_reset_position(&self, entry_id: Hash, position: u64) -> Result<Option<u64>> {
        let order = self.store.get_value::<ArrivalOrder>(ORDER_NAMESPACE, &[])?;
        let mut resets = order.map_or_else(Vec::new, |order| order.resets);
        resets.retain(|reset| reset.position < position);
        if resets.is_empty()
            || self.feed.unsaved_page_boundaries.contains(&entry_id)
            || self
                .store
                .get_value::<()>(PAGE_BOUNDARY_NAMESPACE, &entry_id.0)?
                .is_some()
        {
            return Ok(None);
        }
        let timestamp_ms = self.store.find_entry_timestamp(&entry_id)?.unwrap_or(0);
        let reset = resets
            .iter()
            .find(|reset| timestamp_ms.saturating_sub(CLOCK_SKEW_MS_MAX) <= reset.timestamp_ms);
        Ok(reset.map(|reset| reset.position))
    }
}
