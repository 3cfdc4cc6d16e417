//! Mirrors: always-on nodes that hold a group's ciphertext, so that members need not overlap.
//!
//! A member asks over the mirror's own service, and the mirror accepts by policy. It then joins
//! like any invitee, but gets only sync keys. The secrets wait on it in key packages.

pub(crate) mod audit;
pub(crate) mod awaited_default;
mod choice;
mod contact;
mod duplicate_chats;
mod hosted_views;
pub(crate) mod hosting;
mod join_queue;
mod key_gaps;
pub(crate) mod key_packages;
mod missing_secrets;
mod protocol;
pub(crate) mod quota;
mod replacement;
pub(crate) mod requests;
mod roster_confirmations;
pub(crate) mod start_history;
mod start_ids;
#[cfg(test)]
mod tests;
pub(crate) mod tombstones;

pub(super) use self::awaited_default::await_default_mirrors;
pub use self::choice::{DefaultMirrors, MAX_MIRRORS};
pub use self::hosted_views::{AwaitedGroup, HostedGroupList, HostedGroupView, HostingTotals};
pub(super) use self::hosting::MAX_MIRRORED_GROUPS;
pub use self::hosting::{MirrorConfig, MirrorPolicy};
pub(super) use self::key_packages::{KeyPackage, MAX_NAMED_RECIPIENTS};
pub(super) use self::missing_secrets::Requester;
pub use self::replacement::MirrorChange;
pub use self::requests::MirrorState;
pub(crate) use self::start_ids::{MAX_HINT_COUNT, MirrorPrefix, StartHint, StartIds};
use crate::{App, Result};

/// Both sides of mirroring, in memory.
#[derive(Default)]
pub(super) struct Mirrors {
    hosting: hosting::Hosting,
    quotas: quota::Quotas,
    check_budget: key_gaps::CheckBudget,
    contacts: requests::Contacts,
    circuits: protocol::Circuits,
    pub(super) roster_confirmations: roster_confirmations::RosterConfirmations,
}

impl App {
    pub(super) fn start_mirrors(&mut self) -> Result<()> {
        self.groups.mirrors = Mirrors::default();
        self.load_start_history()?;
        self.start_hosting()?;
        self.start_mirror_requests()?;
        // The records of release 0.1.0 count mirrors without naming them.
        for group_id in self.list_active_group_ids() {
            if self.get_stored_group(group_id)?.mirror_count > self.list_mirror_ids(group_id)?.len()
            {
                self.recompute_group_state(group_id)?;
            }
        }
        Ok(())
    }
}
