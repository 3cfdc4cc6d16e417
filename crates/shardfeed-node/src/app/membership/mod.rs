//! Who is in a group: its membership logs, roster and epochs, and what a device stores about it.
//!
//! After any change, `App::recompute_group_state` derives the group's state, both of its channels and the
//! visible part of every log from the roster, in the same transaction.

pub(crate) mod administration;
mod commands;
mod decisions;
pub(crate) mod departure;
mod details;
mod history;
pub(crate) mod known_removals;
#[cfg(test)]
mod limit_tests;
mod pending_deliveries;
mod recompute;
pub(crate) mod registry;
pub(crate) mod restart;
mod revocations;
pub(crate) mod root_watches;
mod stored_group;
pub(crate) mod succession;
mod views;

pub use self::administration::GroupUpdate;
pub use self::commands::NewGroup;
pub(super) use self::commands::check_member_count;
pub use self::decisions::{HiddenMessages, UndecidedKind, UndecidedMember};
pub(super) use self::history::{
    MAX_CUT_OFFS, MembershipHistory, get_membership_subscription, is_leaf,
};
pub(super) use self::registry::Registry;
pub(super) use self::revocations::{has_final_revocation, is_device_revoked};
pub(super) use self::root_watches::RootWatches;
pub use self::stored_group::GroupState;
pub(super) use self::stored_group::StoredGroup;
pub use self::views::{GroupView, MemberRole, MemberView, RefusedMember, RemovalKind, WaitingFor};
