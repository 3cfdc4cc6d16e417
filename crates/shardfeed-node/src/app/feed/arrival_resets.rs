//! The restores and rebuilds after which the store assigned arrival positions again.
//!
//! An entry id does not say in which order its client read. The id of an entry that may have had
//! another position is therefore refused as a cursor.

use serde::{Deserialize, Serialize};
use shardfeed_core::Hash;
use shardfeed_store::Store;

use super::timeline::create_missing_error;
use crate::Result;
use crate::app::migrations::is_upgrade_pending;

shardfeed_store::define_tables! {
    const ARRIVAL_ORDER: Table<(), ArrivalOrder> = ("volatile/arrival order", Derived, User);
    /// Release 0.4.0 rewound entry ids with these two. Their values are never decoded.
    const LEGACY_CURSORS: Table<Vec<u8>, (u64, u8)> = ("volatile/arrival cursors", Derived, User);
    const LEGACY_REFILL: Table<(), ()> = ("volatile/arrival refill", Derived, User);
}

#[derive(Serialize, Deserialize)]
struct ArrivalOrder {
    /// The store's incarnation at the last start.
    incarnation: u64,
    /// The last position that the store kept at each reset, and the time of that reset in milliseconds.
    resets: Vec<(u64, u64)>,
}

/// Where a client continues whose last entry has a given id.
pub(super) enum EntryIdPosition {
    /// The client has read everything up to this position.
    Known(u64),
    /// The list was reordered after this position.
    Reordered(u64),
}

/// Lets [`record_arrival_reset`] detect the restore of a store from an earlier release, which had
/// `incarnation` and has no [`ArrivalOrder`].
pub(in crate::app) fn record_previous_incarnation(
    store: &mut Store,
    incarnation: u64,
) -> Result<()> {
    let order = store.get_row(ARRIVAL_ORDER, &())?;
    if order.is_none() && !store.has_rebuild_mark()? {
        let order = ArrivalOrder {
            incarnation,
            resets: Vec::new(),
        };
        store.put_row(ARRIVAL_ORDER, &(), &order)?;
    }
    Ok(())
}

/// Records a restore or a rebuild since the last call. It must precede every new entry.
pub(in crate::app) fn record_arrival_reset(store: &mut Store, now_ms: u64) -> Result<()> {
    if is_upgrade_pending(store)? && !store.is_disk_nearly_full() {
        delete_rewinding_state(store)?;
    }
    let incarnation = store.read_cursor().incarnation;
    let (mut resets, position) = match store.get_row(ARRIVAL_ORDER, &())? {
        Some(order) if order.incarnation == incarnation => return Ok(()),
        Some(order) => (order.resets, Some(store.get_last_position())),
        None => (Vec::new(), store.has_rebuild_mark()?.then_some(0)),
    };
    resets.extend(position.map(|position| (position, now_ms)));
    let order = ArrivalOrder {
        incarnation,
        resets,
    };
    Ok(store.put_row(ARRIVAL_ORDER, &(), &order)?)
}

/// Deletes the values with which release 0.4.0 rewound entry ids.
fn delete_rewinding_state(store: &mut Store) -> Result<()> {
    store.clear_table(LEGACY_CURSORS.get_info())?;
    store.delete_row(LEGACY_REFILL, &())?;
    Ok(())
}

/// Returns where a client continues whose last entry was `entry_id`. For an entry on a fork's branch,
/// that is before the fork.
pub(super) fn resolve_entry_id(store: &Store, entry_id: Hash) -> Result<EntryIdPosition> {
    let order = store.get_row(ARRIVAL_ORDER, &())?;
    let reset_position = order.and_then(|order| Some(order.resets.iter().min()?.0));
    let (position, reordered_position) = match store.find_visible_position(&entry_id)? {
        Some(position) => {
            let reset_position = reset_position.filter(|reset| *reset < position);
            let positions = [store.find_earlier_position(position)?, reset_position];
            (position, positions.into_iter().flatten().min())
        }
        None => {
            let position = (store.find_branch_position(&entry_id)?)
                .ok_or_else(|| create_missing_error(entry_id))?;
            (position, reset_position.filter(|reset| *reset < position))
        }
    };
    Ok(reordered_position.map_or(EntryIdPosition::Known(position), EntryIdPosition::Reordered))
}
