//! Contacts: users who are not followed, and whose posts, likes and profile are replicated because
//! they replied, liked or were looked up. Anyone can become one, so every cost has a bound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Instant, UserId};
use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    const CONTACTS: Table<UserId, (UserId, Contact)> = ("contacts/v1", Copied, User);
}

/// The newest contacts are subscribed. An inbox holds as many inbox messages.
const MAX_SUBSCRIBED_CONTACTS: usize = 256;
/// Older ones keep what has arrived, up to this count and size.
const MAX_CONTACTS: usize = 4096;
const MAX_TOTAL_BYTES: u64 = 128 << 20;
/// What one inbox message lets its author add to the store.
pub(super) const ALLOWANCE_BYTES: u64 = 2 << 20;
/// What a further inbox message in the same window adds, which suffices for the excerpts.
const REPEATED_ALLOWANCE_BYTES: u64 = 48 << 10;
/// After this much from one contact, it is not subscribed for the rest of the window.
const MAX_CONTACT_WINDOW_BYTES: u64 = 3 << 20;
/// After this much in answers about one contact, none of its entries is queried for the rest of the window.
const MAX_CONTACT_ANSWER_BYTES: usize = 256 << 10;
/// After this much from all contacts, none is subscribed for the rest of the window.
const MAX_WINDOW_BYTES: u64 = 16 << 20;
const WINDOW_DURATION: Duration = Duration::from_secs(3600);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Contact {
    /// Orders the contacts by their last use.
    sequence: u64,
    /// The size of the author's public logs at the last measurement.
    measured_bytes: u64,
    charged_bytes: u64,
    allowance_bytes: u64,
}

#[derive(Default)]
pub(super) struct Contacts {
    by_user: BTreeMap<UserId, Contact>,
    subscribed: BTreeSet<UserId>,
    /// The authors of the hints in the user's inbox. It ignores their equal hints, so they stay
    /// subscribed however many contacts are newer.
    pub(super) hinted_ids: BTreeSet<UserId>,
    window_end: Option<Instant>,
    window_bytes: u64,
    window_bytes_by_user: BTreeMap<UserId, u64>,
    answer_bytes_by_user: BTreeMap<UserId, usize>,
}

/// The result of [`Contacts::apply_limits`].
#[derive(Default)]
pub(super) struct ContactChanges {
    /// The users who became subscribed or unsubscribed.
    pub(super) toggled: Vec<UserId>,
    /// The users whose logs are no longer kept.
    pub(super) evicted: Vec<UserId>,
}

impl Contacts {
    pub(super) fn load(store: &Store) -> Result<Self> {
        let values = store.list_rows(CONTACTS)?;
        Ok(Self {
            by_user: values.into_iter().map(|(_, value)| value).collect(),
            ..Self::default()
        })
    }

    pub(super) fn contains(&self, user_id: &UserId) -> bool {
        self.by_user.contains_key(user_id)
    }

    pub(super) fn is_subscribed(&self, user_id: &UserId) -> bool {
        self.subscribed.contains(user_id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = UserId> {
        self.by_user.keys().copied()
    }

    /// Whether `user_id` is a contact without a subscription, whose single entries may be fetched.
    pub(super) fn may_query_entries(&self, user_id: &UserId) -> bool {
        self.contains(user_id)
            && !self.is_subscribed(user_id)
            && self.window_bytes < MAX_WINDOW_BYTES
            && (self.answer_bytes_by_user.get(user_id))
                .is_none_or(|bytes| *bytes < MAX_CONTACT_ANSWER_BYTES)
    }

    /// Counts the `byte_count` of a relay's answer about `user_id`.
    pub(super) fn charge_answer(&mut self, user_id: UserId, byte_count: usize, now: Instant) {
        self.window_end.get_or_insert(now + WINDOW_DURATION);
        *self.answer_bytes_by_user.entry(user_id).or_default() += byte_count;
    }

    fn get_window_bytes(&self, user_id: &UserId) -> u64 {
        self.window_bytes_by_user.get(user_id).copied().unwrap_or(0)
    }

    /// Makes `user_id` the newest contact and renews its allowance.
    pub(super) fn insert(&mut self, store: &mut Store, user_id: UserId) -> Result<()> {
        let sequences = self.by_user.values().map(|contact| contact.sequence);
        let sequence = sequences.max().unwrap_or(0) + 1;
        let allowance_bytes = (ALLOWANCE_BYTES.saturating_sub(self.get_window_bytes(&user_id)))
            .max(REPEATED_ALLOWANCE_BYTES);
        let contact = self.by_user.entry(user_id).or_default();
        contact.measured_bytes = store.measure_public_logs(user_id)?;
        (contact.sequence, contact.allowance_bytes) = (sequence, allowance_bytes);
        Ok(store.put_row(CONTACTS, &user_id, &(user_id, contact.clone()))?)
    }

    pub(super) fn remove(&mut self, store: &mut Store, user_id: &UserId) -> Result<()> {
        self.subscribed.remove(user_id);
        if self.by_user.remove(user_id).is_some() {
            store.delete_row(CONTACTS, user_id)?;
        }
        Ok(())
    }

    /// Counts the logs that the contact `user_id` had before [`Self::insert`] toward the total size.
    pub(super) fn charge_stored_logs(&mut self, store: &mut Store, user_id: UserId) -> Result<()> {
        if let Some(contact) = self.by_user.get_mut(&user_id) {
            contact.charged_bytes = contact.measured_bytes;
            store.put_row(CONTACTS, &user_id, &(user_id, contact.clone()))?;
        }
        Ok(())
    }

    /// Charges the growth of the logs of `user_id`, and returns whether the user is a contact.
    pub(super) fn charge_growth(
        &mut self,
        store: &mut Store,
        user_id: UserId,
        now: Instant,
    ) -> Result<bool> {
        let Some(contact) = self.by_user.get_mut(&user_id) else {
            return Ok(false);
        };
        let stored_bytes = store.measure_public_logs(user_id)?;
        let added_bytes = stored_bytes.saturating_sub(contact.measured_bytes);
        contact.measured_bytes = stored_bytes;
        contact.charged_bytes += added_bytes;
        contact.allowance_bytes = contact.allowance_bytes.saturating_sub(added_bytes);
        store.put_row(CONTACTS, &user_id, &(user_id, contact.clone()))?;
        self.window_end.get_or_insert(now + WINDOW_DURATION);
        self.window_bytes += added_bytes;
        *self.window_bytes_by_user.entry(user_id).or_default() += added_bytes;
        Ok(true)
    }

    /// Returns when suspended subscriptions resume.
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.window_end
            .filter(|_| self.window_bytes >= MAX_CONTACT_WINDOW_BYTES)
    }

    /// Evicts the largest or oldest contacts above the limits, and selects the subscribed ones.
    pub(super) fn apply_limits(
        &mut self,
        store: &mut Store,
        now: Instant,
    ) -> Result<ContactChanges> {
        if self.window_end.take_if(|end| *end <= now).is_some() {
            self.window_bytes = 0;
            self.window_bytes_by_user.clear();
            self.answer_bytes_by_user.clear();
        }
        let mut changes = ContactChanges::default();
        while let Some(user_id) = self.select_eviction() {
            self.remove(store, &user_id)?;
            changes.evicted.push(user_id);
        }
        let mut candidates = Vec::from_iter(&self.by_user);
        candidates.retain(|(user_id, contact)| {
            contact.allowance_bytes > 0
                && self.window_bytes < MAX_WINDOW_BYTES
                && self.get_window_bytes(user_id) < MAX_CONTACT_WINDOW_BYTES
        });
        candidates.sort_unstable_by_key(|(_, contact)| std::cmp::Reverse(contact.sequence));
        let subscribed = (candidates.into_iter().enumerate())
            .filter(|(index, (user_id, _))| {
                *index < MAX_SUBSCRIBED_CONTACTS || self.hinted_ids.contains(user_id)
            })
            .map(|(_, (user_id, _))| *user_id)
            .collect();
        changes
            .toggled
            .extend(self.subscribed.symmetric_difference(&subscribed));
        self.subscribed = subscribed;
        Ok(changes)
    }

    fn select_eviction(&self) -> Option<UserId> {
        let contacts = self.by_user.iter();
        let total_bytes: u64 = self
            .by_user
            .values()
            .map(|contact| contact.charged_bytes)
            .sum();
        let selected = if total_bytes > MAX_TOTAL_BYTES {
            contacts.max_by_key(|(_, contact)| contact.charged_bytes)
        } else if self.by_user.len() > MAX_CONTACTS {
            // Hints for users that do not exist must not displace replies that were shown.
            contacts.min_by_key(|(_, contact)| (contact.charged_bytes > 0, contact.sequence))
        } else {
            None
        };
        selected.map(|(user_id, _)| *user_id)
    }
}
