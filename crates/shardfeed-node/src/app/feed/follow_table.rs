//! Whom this device follows, and which logs of a user it therefore needs.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::{Selection, UserId};
use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    const FOLLOWS: Table<UserId, (UserId, Selection)> = ("follows", Copied, User);
}

#[derive(Default)]
pub(super) struct FollowTable {
    selections: BTreeMap<UserId, Selection>,
    /// Users whose root head another module needs.
    root_interests: BTreeSet<UserId>,
    /// The public logs that another module needs, whatever the user follows.
    purpose_interests: BTreeMap<UserId, BTreeSet<String>>,
}

impl FollowTable {
    pub(super) fn load_follows(&mut self, store: &Store) -> Result<()> {
        let values = store.list_rows(FOLLOWS)?;
        self.selections = values.into_iter().map(|(_, value)| value).collect();
        Ok(())
    }

    pub(super) fn get(&self, user_id: &UserId) -> Option<&Selection> {
        self.selections.get(user_id)
    }

    /// Iterates over the follows by user id.
    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = (&UserId, &Selection)> {
        self.selections.iter()
    }

    /// Lists the users who are followed, or whose logs another module needs.
    pub(super) fn list_needed_users(&self) -> BTreeSet<UserId> {
        let user_ids = self.selections.keys().chain(self.purpose_interests.keys());
        user_ids.copied().collect()
    }

    /// Whether another module needs logs of `user_id`.
    pub(super) fn has_purpose_interest(&self, user_id: &UserId) -> bool {
        self.purpose_interests.contains_key(user_id)
    }

    /// Sets or removes the follow of `user_id`, and returns whether there was one.
    pub(super) fn set(
        &mut self,
        store: &mut Store,
        user_id: UserId,
        selection: Option<Selection>,
    ) -> Result<bool> {
        let previous = match selection {
            Some(selection) => {
                store.put_row(FOLLOWS, &user_id, &(user_id, selection.clone()))?;
                self.selections.insert(user_id, selection)
            }
            None => {
                store.delete_row(FOLLOWS, &user_id)?;
                self.selections.remove(&user_id)
            }
        };
        Ok(previous.is_some())
    }

    /// Returns whether the call changes what is needed of `user_id`.
    pub(super) fn set_root_interest(&mut self, user_id: UserId, is_interested: bool) -> bool {
        let has_changed = if is_interested {
            self.root_interests.insert(user_id)
        } else {
            self.root_interests.remove(&user_id)
        };
        has_changed && !self.selections.contains_key(&user_id)
    }

    /// Returns whether `purposes` differs from the previous value.
    pub(super) fn set_purpose_interest(
        &mut self,
        user_id: UserId,
        purposes: BTreeSet<String>,
    ) -> bool {
        let previous = if purposes.is_empty() {
            self.purpose_interests.remove(&user_id)
        } else {
            self.purpose_interests.insert(user_id, purposes.clone())
        };
        previous.unwrap_or_default() != purposes
    }

    /// Unites what the follow, the interests and `contact_selection` need of `user_id`.
    pub(super) fn compute_selection(
        &self,
        user_id: &UserId,
        contact_selection: Option<Selection>,
    ) -> Option<Selection> {
        let selection = match (self.get(user_id), contact_selection) {
            (Some(Selection::Purposes(followed)), Some(Selection::Purposes(purposes))) => {
                Some(Selection::Purposes(followed | &purposes))
            }
            (Some(selection), _) => Some(selection.clone()),
            (None, selection) => selection.or_else(|| {
                let has_root_interest = self.root_interests.contains(user_id);
                has_root_interest.then(|| Selection::Purposes(BTreeSet::new()))
            }),
        };
        match (selection, self.purpose_interests.get(user_id)) {
            (Some(Selection::Purposes(selected)), Some(needed)) => {
                Some(Selection::Purposes(&selected | needed))
            }
            (selection, needed) => selection.or(needed.cloned().map(Selection::Purposes)),
        }
    }
}
