//! What a device shows about a group without loading its roster.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::HiddenContent;
use shardfeed_core::{GroupId, Hash};

use super::ledger::Ledger;
use crate::{App, Result};

pub(super) const DETAILS_NAMESPACE: &str = "group details/v1";

/// Stored beside the [`GroupRecord`](super::record::GroupRecord), unless it is the default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GroupDetails {
    /// The name in the last renaming.
    pub(super) name: Option<String>,
    pub(super) only_admins_post: bool,
    pub(super) hidden_entries: BTreeSet<Hash>,
    /// The suspensions and void additions that await an admin.
    pub(super) undecided_count: usize,
    /// Whether the membership last ended with the removal of an inviter, and not by an exclusion.
    pub(super) is_invitation_void: bool,
}

impl App {
    pub(super) fn summarize_details(&mut self, group_id: GroupId, ledger: &Ledger) -> Result<()> {
        let roster = &ledger.roster;
        let hidden = roster.get_moderation().get_hidden_content().iter();
        let hidden_entries = hidden.filter_map(|content| match content {
            HiddenContent::Entry(entry_id) => Some(*entry_id),
            HiddenContent::Author(_) => None,
        });
        let name = self.find_group_name(group_id, ledger);
        self.update_details(group_id, |details| {
            details.name = name;
            details.only_admins_post = roster.get_moderation().is_posting_restricted();
            details.hidden_entries = hidden_entries.collect();
            details.undecided_count = super::decisions::list_undecided(roster).len();
        })
    }

    /// Whether an admin of the group hid the message `entry_id`.
    pub(crate) fn is_entry_hidden(&self, group_id: GroupId, entry_id: &Hash) -> bool {
        self.get_details(group_id)
            .is_ok_and(|details| details.hidden_entries.contains(entry_id))
    }
}
