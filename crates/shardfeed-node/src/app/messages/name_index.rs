//! Nicknames, and the index that finds names which look alike.

use std::collections::{BTreeMap, HashMap};

use shardfeed_core::{Hash, UserId};
use shardfeed_store::Store;

use super::record::{RecordKind, RecordValue};
use super::record_index::{ChatRecords, StoredRecord};
use crate::Result;
use crate::app::community::badges::compute_skeleton;
use crate::app::feed::Profile;

impl ChatRecords {
    /// Returns the nicknames of all users, or only that of `user_id`.
    pub(in crate::app) fn load_nicknames(
        &self,
        store: &Store,
        user_id: Option<UserId>,
    ) -> Result<BTreeMap<UserId, String>> {
        let subject = user_id.map(|user_id| Hash(user_id.0));
        let mut records = self.list_records(store, RecordKind::Nickname, subject)?;
        records.sort_unstable_by_key(StoredRecord::get_precedence);
        let mut nicknames = BTreeMap::new();
        for stored in records.into_iter().filter(StoredRecord::is_about_author) {
            let user_id = stored.author.user_id;
            if let RecordValue::Nickname(nickname) = stored.record.value {
                match Profile::new(user_id, nickname.as_deref(), None).name {
                    Some(nickname) => nicknames.insert(user_id, nickname),
                    None => nicknames.remove(&user_id),
                };
            }
        }
        Ok(nicknames)
    }
}

/// Maps the skeleton of a name to its user, or to `None` if several users have it.
#[derive(Default)]
pub(crate) struct NameIndex(HashMap<String, Option<UserId>>);

impl NameIndex {
    /// Whether a user other than `user_id` has a name that looks like `name`.
    pub(super) fn has_namesake(&self, user_id: UserId, name: &str) -> bool {
        (self.0.get(&compute_skeleton(name))).is_some_and(|owner| *owner != Some(user_id))
    }
}

impl FromIterator<(UserId, String)> for NameIndex {
    fn from_iter<Names: IntoIterator<Item = (UserId, String)>>(names: Names) -> Self {
        let mut owners = HashMap::new();
        for (user_id, name) in names {
            let owner = owners
                .entry(compute_skeleton(&name))
                .or_insert(Some(user_id));
            *owner = owner.filter(|owner| *owner == user_id);
        }
        Self(owners)
    }
}
