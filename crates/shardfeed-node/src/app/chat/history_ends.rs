//! Where the history that preceded this user's addition to a group ends. It is never unread.

use shardfeed_core::GroupId;
use shardfeed_core::group::Membership;
use shardfeed_store::Store;

use crate::Result;
use crate::app::membership::MembershipHistory;

shardfeed_store::define_tables! {
    /// Maps a group to this user's admission and the logical clock of its addition.
    const HISTORY_ENDS: Table<GroupId, (u32, u64)> = ("volatile/history ends", Derived, User);
}

/// Saves the logical clock at which `membership` was added, once `history` has that operation. It is
/// at most `now_ms`, so that an inviter's fast clock hides no later message.
pub(in crate::app) fn save_history_end(
    store: &mut Store,
    group_id: GroupId,
    membership: Membership,
    history: &MembershipHistory,
    now_ms: u64,
) -> Result<()> {
    let saved = store.get_row(HISTORY_ENDS, &group_id)?;
    if saved.is_some_and(|(admission, _)| admission == membership.admission) {
        return Ok(());
    }
    let addition_clock = (history.roster.iter_valid_operations(&history.graph))
        .filter(|operation| operation.change.get_invitees().contains(&membership))
        .map(|operation| operation.source.header.logical_clock)
        .min();
    if let Some(clock) = addition_clock {
        let value = (membership.admission, clock.min(now_ms));
        store.put_row(HISTORY_ENDS, &group_id, &value)?;
    }
    Ok(())
}

/// Returns the logical clock below which a message is history, or 0 if none is.
pub(crate) fn read_history_end(store: &Store, group_id: GroupId) -> Result<u64> {
    let saved = store.get_row(HISTORY_ENDS, &group_id)?;
    Ok(saved.map_or(0, |(_, clock)| clock))
}
