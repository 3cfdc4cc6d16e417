//! Merging the fields of profiles that a user's devices published without knowing of each other.
//!
//! Each profile entry holds all fields that its writer knew, so readers need only the newest one.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use super::Content;

/// The member of a profile's content that maps each field to the time of its last change. A field that
/// it lacks was changed at the entry's timestamp.
const CHANGE_TIMES_KEY: &str = "changed_at";

/// The parameters of [`App::update_profile`](crate::App::update_profile). A field that is not set keeps
/// its value, and an empty one is removed.
#[derive(Debug, Clone, Default, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProfileUpdate {
    /// The user's name.
    pub name: Option<String>,
    /// The user's description.
    pub about: Option<String>,
}

/// Maps each field to the time of its last change in milliseconds, and its value.
#[derive(Default)]
pub(super) struct ProfileFields(BTreeMap<String, (u64, Value)>);

impl ProfileFields {
    /// Parses the `content` of a profile entry with `timestamp_ms`. It has no fields unless it is an object.
    pub(super) fn parse(content: &[u8], timestamp_ms: u64) -> Self {
        let mut object = Content::parse(content).into_members();
        let change_times = object.remove(CHANGE_TIMES_KEY).unwrap_or_default();
        let fields = object.into_iter().map(|(key, value)| {
            let changed_ms = change_times[&key].as_u64().unwrap_or(timestamp_ms);
            (key, (changed_ms, value))
        });
        Self(fields.collect())
    }

    /// Takes the fields that `other` changed later. The result does not depend on the order of merges.
    pub(super) fn merge(mut self, other: Self) -> Self {
        let compute_rank = |(changed_ms, value): &(u64, Value)| (*changed_ms, value.to_string());
        for (key, field) in other.0 {
            if (self.0.get(&key)).is_none_or(|held| compute_rank(held) < compute_rank(&field)) {
                self.0.insert(key, field);
            }
        }
        self
    }

    /// Sets the field `key`, later than its previous value whatever `wall_clock_ms` is.
    pub(super) fn set_field(&mut self, key: &str, text: &str, wall_clock_ms: u64) {
        let (changed_ms, value) = self.0.entry(key.into()).or_default();
        *changed_ms = wall_clock_ms.max(changed_ms.saturating_add(1));
        *value = text.into();
    }

    /// Lists the fields that `other` lacks.
    pub(super) fn list_keys_missing_from(&self, other: &Self) -> Vec<String> {
        Vec::from_iter((self.0.keys().filter(|key| !other.0.contains_key(*key))).cloned())
    }

    /// Empties the field `key` if it was last changed before `removed_ms`, and returns whether it had a value.
    pub(super) fn apply_removal(&mut self, key: &str, removed_ms: u64) -> bool {
        let field = self.0.get_mut(key);
        let outdated = field.filter(|(changed_ms, value)| *changed_ms < removed_ms && *value != "");
        outdated
            .map(|field| *field = (removed_ms, "".into()))
            .is_some()
    }

    /// Whether a field of `merged` has its value from these.
    pub(super) fn contributes_to(&self, merged: &Self) -> bool {
        (self.0.iter()).any(|(key, field)| merged.0.get(key) == Some(field))
    }

    pub(super) fn has_same_values(&self, other: &Self) -> bool {
        self.iter_values().eq(other.iter_values())
    }

    pub(super) fn to_content(&self) -> Value {
        let change_times = (self.0.iter()).map(|(key, (changed_ms, _))| (key, *changed_ms));
        let mut content =
            Value::from_iter(self.iter_values().map(|(key, value)| (key, value.clone())));
        content[CHANGE_TIMES_KEY] = change_times.collect();
        content
    }

    fn iter_values(&self) -> impl Iterator<Item = (&String, &Value)> {
        self.0.iter().map(|(key, (_, value))| (key, value))
    }
}
