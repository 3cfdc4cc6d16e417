//! Entry ids as arrival cursors after a restore, a rebuild, or the removal and return of a log.
//!
//! The store then assigns positions again, in another order, and an entry id does not say in which
//! order the client read. The id of an entry that may have had an earlier position therefore *rewinds*
//! to before that position, until a client has evidently read it in the new order:
//!
//! - It was the first or last of a page.
//! - It has rewound, and was then returned after another id. A client that processes only a part of each
//!   page gets there, and from then on the whole of each of its pages counts.
//!
//! The page of a rewinding id omits that entry, so repeating the request does not change its result.

use serde::{Deserialize, Serialize};
use shardfeed_core::Hash;
use shardfeed_store::{ContentEntry, Store};

use super::timeline::create_missing_error;
use crate::{App, Result};

/// Its only value is the [`ArrivalOrder`].
const ORDER_NAMESPACE: &str = "volatile/arrival order";
/// Maps the id of a reordered entry to its position and its [`CursorState`] there.
const CURSOR_NAMESPACE: &str = "volatile/arrival cursors";
/// Its only value is the [`Refill`] after the last reset.
const REFILL_NAMESPACE: &str = "volatile/arrival refill";
/// How long a [`Refill`] lasts.
const REFILL_DURATION_MS: u64 = 600_000;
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

/// The first minutes of sync after a reset. What arrives in them may be old, whatever its timestamp says.
#[derive(Serialize, Deserialize)]
enum Refill {
    Pending,
    Started { start_ms: u64 },
    Ended { position: u64 },
}

/// What is known of the clients that have a reordered entry.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum CursorState {
    /// One has sent its id, and was rewound.
    Rewound,
    /// It was the first or last of a page.
    PageBoundary,
    /// It was returned to a client that continues from inside its pages.
    PartiallyRead,
}

/// What an entry id means for the pages after it, apart from their position.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct EntryIdCursor {
    /// The id itself, if it has rewound.
    pub(super) omitted_id: Option<Hash>,
    is_partial_reader: bool,
}

/// Lets [`App::record_arrival_reset`] detect the restore of a store from an earlier release, which had
/// `incarnation` and has no [`ArrivalOrder`].
pub(in crate::app) fn record_previous_incarnation(
    store: &mut Store,
    incarnation: u64,
) -> Result<()> {
    let order = store.get_value::<ArrivalOrder>(ORDER_NAMESPACE, &[])?;
    if order.is_none() && !store.has_rebuild_mark()? {
        let resets = Vec::new();
        store.put_value(
            ORDER_NAMESPACE,
            &[],
            &ArrivalOrder {
                incarnation,
                resets,
            },
        )?;
    }
    Ok(())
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
        if position.is_some() {
            self.store
                .put_value(REFILL_NAMESPACE, &[], &Refill::Pending)?;
        }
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

    /// Starts or ends the [`Refill`], before the commit of new entries.
    pub(super) fn review_refill(&mut self) -> Result<()> {
        let arrival_count = self.store.count_uncommitted_arrivals();
        if arrival_count == 0 || !self.has_reached_peer {
            return Ok(());
        }
        let refill = match self.store.get_value(REFILL_NAMESPACE, &[])? {
            Some(Refill::Pending) => Refill::Started {
                start_ms: self.wall_clock_ms,
            },
            Some(Refill::Started { start_ms })
                if start_ms.abs_diff(self.wall_clock_ms) > REFILL_DURATION_MS =>
            {
                Refill::Ended {
                    position: self.store.get_last_position() - arrival_count,
                }
            }
            _ => return Ok(()),
        };
        Ok(self.store.put_value(REFILL_NAMESPACE, &[], &refill)?)
    }

    /// Returns the position after which a client continues whose last entry was `entry_id`.
    pub(super) fn resolve_entry_cursor(&mut self, entry_id: Hash) -> Result<(u64, EntryIdCursor)> {
        let mut cursor = EntryIdCursor::default();
        let Some(position) = self.store.find_visible_position(&entry_id)? else {
            let position = (self.store.find_branch_position(&entry_id)?)
                .ok_or_else(|| create_missing_error(entry_id))?;
            return Ok((position, cursor));
        };
        match self.get_cursor_state(entry_id, position)? {
            Some(CursorState::PageBoundary) => {}
            Some(CursorState::PartiallyRead) => cursor.is_partial_reader = true,
            state @ (Some(CursorState::Rewound) | None) => {
                if let Some(earlier_position) = self.find_rewind_position(entry_id, position)? {
                    cursor.omitted_id = Some(entry_id);
                    if state.is_none() {
                        self.set_cursor_state(entry_id, position, CursorState::Rewound)?;
                    }
                    return Ok((earlier_position, cursor));
                }
            }
        }
        Ok((position, cursor))
    }

    /// Records from which of `items` a client can continue. They are the page after `cursor`, or the
    /// first page.
    pub(super) fn record_page_boundaries(
        &mut self,
        items: &[ContentEntry],
        cursor: Option<&EntryIdCursor>,
    ) -> Result<()> {
        for (index, item) in items.iter().enumerate() {
            let (entry_id, position) = (item.entry.hash, item.cursor.position);
            let is_boundary = index == 0 || index + 1 == items.len();
            if !is_boundary && cursor.is_none() {
                continue;
            }
            let previous = self.get_cursor_state(entry_id, position)?;
            let state = match (previous, cursor) {
                (Some(CursorState::Rewound), Some(_))
                | (
                    _,
                    Some(EntryIdCursor {
                        is_partial_reader: true,
                        ..
                    }),
                ) => CursorState::PartiallyRead,
                (Some(CursorState::Rewound) | None, _) if is_boundary => CursorState::PageBoundary,
                _ => continue,
            };
            if previous != Some(state) && self.find_rewind_position(entry_id, position)?.is_some() {
                self.set_cursor_state(entry_id, position, state)?;
            }
        }
        Ok(())
    }

    fn get_cursor_state(&self, entry_id: Hash, position: u64) -> Result<Option<CursorState>> {
        if self.feed.unsaved_page_boundaries.contains(&entry_id) {
            return Ok(Some(CursorState::PageBoundary));
        }
        let value = self
            .store
            .get_value::<(u64, CursorState)>(CURSOR_NAMESPACE, &entry_id.0)?;
        Ok(value
            .filter(|(stored, _)| *stored == position)
            .map(|(_, state)| state))
    }

    fn set_cursor_state(
        &mut self,
        entry_id: Hash,
        position: u64,
        state: CursorState,
    ) -> Result<()> {
        // A failed write would fail the read.
        if !self.store.is_disk_nearly_full() {
            self.store
                .put_value(CURSOR_NAMESPACE, &entry_id.0, &(position, state))?;
        } else if state != CursorState::Rewound {
            self.feed.unsaved_page_boundaries.insert(entry_id);
        }
        Ok(())
    }

    /// Returns a position before the earlier one of `entry_id`, or `None` if it has only had `position`.
    fn find_rewind_position(&self, entry_id: Hash, position: u64) -> Result<Option<u64>> {
        let positions = [
            self.store.find_earlier_position(position)?,
            self.find_reset_position(entry_id, position)?,
        ];
        Ok(positions.into_iter().flatten().min())
    }

    /// Returns the position of the first restore or rebuild before which `entry_id` may have been stored.
    fn find_reset_position(&self, entry_id: Hash, position: u64) -> Result<Option<u64>> {
        let order = self.store.get_value::<ArrivalOrder>(ORDER_NAMESPACE, &[])?;
        let mut resets = order.map_or_else(Vec::new, |order| order.resets);
        let last_position = resets.last().map(|reset| reset.position);
        resets.retain(|reset| reset.position < position);
        if resets.is_empty() {
            return Ok(None);
        }
        let timestamp_ms = self.store.find_entry_timestamp(&entry_id)?.unwrap_or(0);
        let reset = resets
            .iter()
            .find(|reset| timestamp_ms.saturating_sub(CLOCK_SKEW_MS_MAX) <= reset.timestamp_ms);
        let is_refilled = match self.store.get_value(REFILL_NAMESPACE, &[])? {
            Some(Refill::Pending | Refill::Started { .. }) => true,
            Some(Refill::Ended { position: end }) => position <= end,
            None => false,
        };
        Ok((reset.map(|reset| reset.position))
            .or(last_position.filter(|last| is_refilled && *last < position)))
    }
}
