//! The groups that a device knows, in memory and in the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardfeed_core::GroupId;
use shardfeed_store::{Store, Table};

use super::details::GroupDetails;
use super::history::MembershipHistory;
use super::stored_group::StoredGroup;
use crate::{Error, Result};

shardfeed_store::define_tables! {
    const STORED_GROUPS: Table<GroupId, StoredGroup> = ("groups/v1", Copied, User);
    const GROUP_DETAILS: Table<GroupId, GroupDetails> = ("group details/v1", Copied, User);
}

struct Group {
    record: StoredGroup,
    details: GroupDetails,
    history: Option<Arc<MembershipHistory>>,
}

/// Holds each group's record and details, saves every change of them, and caches its membership history.
#[derive(Default)]
pub(in crate::app) struct Registry(BTreeMap<GroupId, Group>);

impl Registry {
    pub(in crate::app) fn load(store: &Store) -> Result<Self> {
        let mut registry = Self::default();
        for (_, record) in store.list_rows(STORED_GROUPS)? {
            let group_id = record.descriptor.compute_group_id();
            let details = store.get_row(GROUP_DETAILS, &group_id)?.unwrap_or_default();
            registry.0.insert(
                group_id,
                Group {
                    record,
                    details,
                    history: None,
                },
            );
        }
        Ok(registry)
    }

    pub(in crate::app) fn insert(
        &mut self,
        store: &mut Store,
        record: StoredGroup,
        details: GroupDetails,
    ) -> Result<GroupId> {
        let group_id = record.descriptor.compute_group_id();
        store.register_group(group_id, &record.descriptor.derive_announcement_key())?;
        store.put_row(STORED_GROUPS, &group_id, &record)?;
        store.put_row(GROUP_DETAILS, &group_id, &details)?;
        self.0.insert(
            group_id,
            Group {
                record,
                details,
                history: None,
            },
        );
        Ok(group_id)
    }

    pub(in crate::app) fn remove(&mut self, store: &mut Store, group_id: GroupId) -> Result<()> {
        self.0.remove(&group_id);
        store.delete_row(STORED_GROUPS, &group_id)?;
        store.delete_row(GROUP_DETAILS, &group_id)?;
        Ok(())
    }

    pub(in crate::app) fn len(&self) -> usize {
        self.0.len()
    }

    pub(in crate::app) fn contains(&self, group_id: &GroupId) -> bool {
        self.0.contains_key(group_id)
    }

    /// Iterates in the order of group ids.
    pub(in crate::app) fn iter(&self) -> impl Iterator<Item = (GroupId, &StoredGroup)> + Clone {
        self.0
            .iter()
            .map(|(group_id, group)| (*group_id, &group.record))
    }

    pub(in crate::app) fn list_ids(&self) -> Vec<GroupId> {
        self.0.keys().copied().collect()
    }

    fn get_group(&self, group_id: GroupId) -> Result<&Group> {
        self.0
            .get(&group_id)
            .ok_or_else(|| create_not_found_error(group_id))
    }

    fn get_group_mut(&mut self, group_id: GroupId) -> Result<&mut Group> {
        self.0
            .get_mut(&group_id)
            .ok_or_else(|| create_not_found_error(group_id))
    }

    pub(in crate::app) fn get_stored_group(&self, group_id: GroupId) -> Result<&StoredGroup> {
        Ok(&self.get_group(group_id)?.record)
    }

    pub(in crate::app) fn get_details(&self, group_id: GroupId) -> Result<&GroupDetails> {
        Ok(&self.get_group(group_id)?.details)
    }

    /// Applies `update`. Returns its output and whether the record changed.
    pub(in crate::app) fn update_stored_group<T>(
        &mut self,
        store: &mut Store,
        group_id: GroupId,
        update: impl FnOnce(&mut StoredGroup) -> T,
    ) -> Result<(T, bool)> {
        update_value(
            store,
            STORED_GROUPS,
            group_id,
            &mut self.get_group_mut(group_id)?.record,
            update,
        )
    }

    /// Applies `update`. Returns its output and whether the details changed.
    pub(in crate::app) fn update_details<T>(
        &mut self,
        store: &mut Store,
        group_id: GroupId,
        update: impl FnOnce(&mut GroupDetails) -> T,
    ) -> Result<(T, bool)> {
        update_value(
            store,
            GROUP_DETAILS,
            group_id,
            &mut self.get_group_mut(group_id)?.details,
            update,
        )
    }

    /// Clears the record's `current_epoch` in memory only.
    pub(in crate::app) fn clear_current_epoch(&mut self, group_id: GroupId) -> Result<()> {
        self.get_group_mut(group_id)?.record.current_epoch = None;
        Ok(())
    }

    /// Returns the membership history that was last loaded, which may be outdated.
    pub(super) fn get_cached_history(&self, group_id: GroupId) -> Option<&Arc<MembershipHistory>> {
        self.0.get(&group_id)?.history.as_ref()
    }

    pub(in crate::app) fn set_cached_history(
        &mut self,
        group_id: GroupId,
        history: Option<Arc<MembershipHistory>>,
    ) {
        if let Some(group) = self.0.get_mut(&group_id) {
            group.history = history;
        }
    }
}

fn update_value<Value: Clone + PartialEq + serde::Serialize, T>(
    store: &mut Store,
    table: Table<GroupId, Value>,
    group_id: GroupId,
    value: &mut Value,
    update: impl FnOnce(&mut Value) -> T,
) -> Result<(T, bool)> {
    let previous = value.clone();
    let output = update(value);
    let has_changed = *value != previous;
    if has_changed {
        store.put_row(table, &group_id, value)?;
    }
    Ok((output, has_changed))
}

pub(super) fn create_not_found_error(group_id: GroupId) -> Error {
    Error::NotFound(format!("no group or invitation has group_id {group_id}"))
}
