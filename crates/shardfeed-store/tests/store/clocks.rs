//! Entries that are dated after their arrival, once their time has come.

use shardfeed_store::{EntryFilter, EntryRange, Order};

use crate::fixtures::*;

const NOW_MS: u64 = 1_800_000_000_000;
const MINUTE_MS: u64 = 60_000;

#[test]
fn passing_time_does_not_raise_a_future_entry_above_later_arrivals() {
    for (lead_minutes, elapsed_minutes) in [(11, 2), (30, 25), (30, 60), (1_440, 2_880)] {
        let mut store = create_store();
        let mut ahead = insert_log(&mut store, 0, AUTHOR, "posts");
        let mut accurate = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
        store.set_wall_clock(NOW_MS);
        append_entry(&mut store, &mut ahead, NOW_MS + lead_minutes * MINUTE_MS);
        store.set_wall_clock(NOW_MS + MINUTE_MS);
        append_entry(&mut store, &mut accurate, NOW_MS + MINUTE_MS);
        store.commit().unwrap();
        for mut store in [store.copy_to_memory().unwrap(), store] {
            store.set_wall_clock(NOW_MS + elapsed_minutes * MINUTE_MS);
            let page = store.list_entries(
                &EntryFilter::default(),
                EntryRange::new(Order::OldestFirst, 1),
            );
            assert_eq!(
                page.unwrap().items[0].log.key,
                ahead.key,
                "{lead_minutes} {elapsed_minutes}"
            );
        }
    }
}
