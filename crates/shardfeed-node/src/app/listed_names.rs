//! The names that lists of members have shown, so that a change of one raises a `group` event.
//!
//! A name comes from a public profile, from any group or from an inbox message, and none of those names the
//! groups that show it.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::{GroupId, UserId};

use crate::Event;

#[derive(Default)]
struct ListedName {
    name: Option<String>,
    group_ids: BTreeSet<GroupId>,
}

#[derive(Default)]
pub(crate) struct ListedNames {
    by_user: BTreeMap<UserId, ListedName>,
    /// The users of `by_user` whose name may have changed.
    outdated_ids: BTreeSet<UserId>,
}

impl ListedNames {
    /// Records that the members of `group_id` were listed with `name` for `user_id`.
    pub(super) fn insert(&mut self, group_id: GroupId, user_id: UserId, name: &Option<String>) {
        let listed = self.by_user.entry(user_id).or_insert_with(|| ListedName {
            name: name.clone(),
            ..ListedName::default()
        });
        listed.group_ids.insert(group_id);
    }

    /// Notes that the name of `user_id` may have changed.
    pub(crate) fn mark_outdated(&mut self, user_id: UserId) {
        if self.by_user.contains_key(&user_id) {
            self.outdated_ids.insert(user_id);
        }
    }

    /// Notes the users whose public profile may have changed with `event`.
    pub(crate) fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Entries {
                author: Some(user_id),
                ..
            } => self.mark_outdated(user_id),
            Event::Entries { group_id: None, .. } => self.outdated_ids.extend(self.by_user.keys()),
            _ => {}
        }
    }

    pub(super) fn take_outdated_ids(&mut self) -> BTreeSet<UserId> {
        std::mem::take(&mut self.outdated_ids)
    }

    /// Records the present `name` of `user_id`, and returns the groups that have listed another.
    pub(super) fn update_name(&mut self, user_id: UserId, name: Option<String>) -> Vec<GroupId> {
        match self.by_user.get_mut(&user_id) {
            Some(listed) if listed.name != name => {
                listed.name = name;
                listed.group_ids.iter().copied().collect()
            }
            _ => Vec::new(),
        }
    }
}
