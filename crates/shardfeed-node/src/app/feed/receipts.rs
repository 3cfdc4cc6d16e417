//! Tracks which entries written here are not known to be stored on any peer.
//!
//! A receipt does not name its sender. When any holder of a topic may have dropped it, all receipts
//! for that topic are therefore discarded and a new one is requested.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use shardfeed_core::{GroupId, Hash, LogId, PeerKey, Topic};
use shardfeed_store::{ContentEntry, LogKind};

use crate::app::Action;
use crate::app::attachments::Keeper;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    const UNCONFIRMED_WRITES: Table<Topic, (Topic, RangeInclusive<u64>)> =
        ("volatile/unconfirmed", Derived, User);
    /// Maps a group to the digest of the removals that its receipts follow.
    const RECEIPT_REMOVALS: Table<GroupId, Hash> = ("volatile/receipt removals", Salvaged, User);
    /// Maps the key of a relay to the id of the store that its receipts refer to.
    const RECEIPT_RELAY_STORES: Table<PeerKey, u32> =
        ("volatile/receipt relay stores", Salvaged, User);
    /// Maps a topic to the arrival position before which a peer had confirmed every write at the last reset.
    const WITHDRAWN_RECEIPTS: Table<Topic, u64> = ("volatile/withdrawn receipts", Derived, User);
    /// Maps a topic to the last sequence of each log that the last partial receipt of a handover covers.
    const STORED_PREFIXES: Table<Topic, BTreeMap<LogId, u64>> =
        ("volatile/stored prefixes", Derived, User);
}

/// The first unconfirmed position after a reset. No entry has it.
const RESET_POSITION: u64 = 0;

/// The local writes that no peer has confirmed.
#[derive(Default)]
pub(super) struct UnconfirmedWrites {
    /// Their arrival positions in each topic.
    positions: BTreeMap<Topic, RangeInclusive<u64>>,
    /// A receipt for an earlier position dates from when this device's logs were withheld.
    link_position: u64,
}

impl App {
    pub(super) fn load_unconfirmed_writes(&mut self) -> Result<()> {
        let values = self.store.list_rows(UNCONFIRMED_WRITES)?;
        self.feed.unconfirmed.positions = values.into_iter().map(|(_, value)| value).collect();
        if self.store.take_rebuild_mark()? {
            let groups = self
                .store
                .list_stored_groups()?
                .into_iter()
                .map(Topic::Group);
            for topic in groups.chain([Topic::User(self.get_user_id())]) {
                let position = self.store.read_topic_position(&topic)?;
                self.set_unconfirmed(topic, 1..=position)?;
            }
        }
        Ok(())
    }

    /// Called when this device is linked, which releases its logs to peers.
    pub(crate) fn ignore_earlier_receipts(&mut self) {
        self.feed.unconfirmed.link_position = self.store.read_cursor().position;
    }

    /// Records that the changes of `topic` after `previous_position` were written here.
    pub(crate) fn record_local_write(
        &mut self,
        topic: Topic,
        previous_position: u64,
    ) -> Result<()> {
        let first = self
            .feed
            .unconfirmed
            .positions
            .get(&topic)
            .map_or(previous_position + 1, |positions| *positions.start());
        let last = match self.get_local_device_state() {
            Some(_) => self.store.read_topic_position(&topic)?,
            // A withheld log does not advance its topic.
            None => self.store.read_cursor().position,
        };
        self.set_unconfirmed(topic, first..=last)
    }

    /// Records that a bundle brought the changes of `topic` after `previous_position`. This device may
    /// have exported it, so no peer has confirmed this user's entries among them.
    pub(crate) fn record_bundle_import(
        &mut self,
        topic: Topic,
        previous_position: u64,
    ) -> Result<()> {
        let logs = self.store.list_author_logs(&topic, &self.get_user_id())?;
        let has_own_entries = logs.iter().any(|log| {
            matches!(log.kind, LogKind::Public | LogKind::Group) && log.position > previous_position
        });
        if has_own_entries {
            self.record_local_write(topic, previous_position)?;
            self.renew_receipt(topic);
        }
        Ok(())
    }

    /// A peer durably holds this device's data of `topic` up to the arrival `position`.
    pub(crate) fn handle_peer_stored(&mut self, topic: Topic, position: u64) -> Result<()> {
        let link_position = self.feed.unconfirmed.link_position;
        if self.get_local_device_state().is_none()
            || position < link_position.min(self.store.read_topic_position(&topic)?)
        {
            return Ok(());
        }
        let Some(positions) = self
            .feed
            .unconfirmed
            .positions
            .get(&topic)
            .filter(|positions| *positions.start() <= position)
        else {
            return Ok(());
        };
        self.set_unconfirmed(topic, position.saturating_add(1)..=*positions.end())?;
        self.push_action(Action::Emit(Event::Stored));
        Ok(())
    }

    /// A peer durably holds each log of `topic` up to its value in `sequences`. It replaces the last call.
    pub(crate) fn save_stored_prefixes(
        &mut self,
        topic: Topic,
        sequences: &BTreeMap<LogId, u64>,
    ) -> Result<()> {
        if *sequences == (self.store.get_row(STORED_PREFIXES, &topic)?).unwrap_or_default() {
            return Ok(());
        }
        match sequences.is_empty() {
            true => _ = self.store.delete_row(STORED_PREFIXES, &topic)?,
            false => self.store.put_row(STORED_PREFIXES, &topic, sequences)?,
        }
        self.push_action(Action::Emit(Event::Stored));
        Ok(())
    }

    /// Clears `stored_elsewhere` for this user's entries of `topic`, because a node that confirmed
    /// them may have dropped them, and requests a new receipt.
    pub(crate) fn reset_receipts(&mut self, topic: Topic) -> Result<()> {
        self.save_stored_prefixes(topic, &BTreeMap::new())?;
        let logs = self.store.list_author_logs(&topic, &self.get_user_id())?;
        let positions = logs
            .iter()
            .filter(|log| matches!(log.kind, LogKind::Public | LogKind::Group))
            .filter(|log| log.head.sequence > 0)
            .map(|log| log.position);
        let Some(last_position) = positions.max() else {
            return Ok(());
        };
        let previous = self.feed.unconfirmed.positions.get(&topic);
        let confirmed_end = previous.map_or(last_position + 1, |range| *range.start());
        if confirmed_end > self.read_withdrawn_end(topic)? {
            self.store
                .put_row(WITHDRAWN_RECEIPTS, &topic, &confirmed_end)?;
        }
        let last_position = previous.map_or(last_position, |range| last_position.max(*range.end()));
        if previous != Some(&(RESET_POSITION..=last_position)) {
            self.set_unconfirmed(topic, RESET_POSITION..=last_position)?;
            self.push_action(Action::Emit(Event::Stored));
            self.renew_receipt(topic);
        }
        Ok(())
    }

    /// Resets the group's receipts if `removal_digest` shows that a member, a mirror or a device
    /// was removed since the last call.
    pub(crate) fn reset_receipts_after_removal(
        &mut self,
        group_id: GroupId,
        removal_digest: Hash,
    ) -> Result<()> {
        let previous = self.store.get_row(RECEIPT_REMOVALS, &group_id)?;
        if removal_digest == previous.unwrap_or_default() {
            return Ok(());
        }
        self.store
            .put_row(RECEIPT_REMOVALS, &group_id, &removal_digest)?;
        if self.get_own_devices_group_id() == Some(group_id) {
            self.reset_receipts(Topic::User(self.get_user_id()))?;
            self.remove_keeper(None, Keeper::Device)?;
        }
        self.reset_receipts(Topic::Group(group_id))
    }

    /// Resets the receipts for this user's posts and public files if `store_id` shows that the relay
    /// with `key` was restored or rebuilt since the last call.
    pub(crate) fn reset_receipts_after_restore(
        &mut self,
        key: PeerKey,
        store_id: u32,
    ) -> Result<()> {
        let previous = self.store.get_row(RECEIPT_RELAY_STORES, &key)?;
        if previous == Some(store_id) {
            return Ok(());
        }
        self.repeat_confirmed_inbox_messages()?;
        if previous.is_some() {
            let topic = Topic::User(self.get_user_id());
            self.reset_receipts(topic)?;
            self.remove_keeper(Some(topic), Keeper::Relay(key))?;
        }
        Ok(self.store.put_row(RECEIPT_RELAY_STORES, &key, &store_id)?)
    }

    /// Requests a receipt for each topic that awaits one. Subscribers with equal digests get no
    /// circuit, so a node that returns has to ask.
    pub(crate) fn renew_all_receipts(&mut self) {
        let mut topics =
            BTreeSet::from_iter(self.list_known_group_ids().into_iter().map(Topic::Group));
        topics.extend(self.feed.unconfirmed.positions.keys());
        for topic in topics {
            self.renew_receipt(topic);
        }
    }

    /// Requests a receipt for `topic` if it awaits one.
    pub(crate) fn renew_receipt(&mut self, topic: Topic) {
        if self.awaits_receipt(&topic) {
            self.push_action(Action::RequestReceipt(topic));
        }
    }

    pub(super) fn is_stored_elsewhere(&self, item: &ContentEntry) -> Result<bool> {
        let (topic, position) = (item.log.topic, item.cursor.position);
        let positions = self.feed.unconfirmed.positions.get(&topic);
        Ok(item.log.author != self.get_user_id()
            || positions.is_none_or(|positions| !positions.contains(&position))
                && !self.is_undelivered(topic, position)
            || (self.store.get_row(STORED_PREFIXES, &topic)?).is_some_and(|sequences| {
                sequences.get(&item.log.head.log_id) >= Some(&item.entry.sequence)
            }))
    }

    /// Returns the arrival positions of the local writes of `topic` that no peer has confirmed.
    pub(crate) fn get_unconfirmed_positions(&self, topic: &Topic) -> Option<RangeInclusive<u64>> {
        self.feed.unconfirmed.positions.get(topic).cloned()
    }

    /// Whether a peer had confirmed `item` before [`Self::reset_receipts`] discarded the receipt.
    pub(super) fn was_confirmed(&self, item: &ContentEntry) -> Result<bool> {
        Ok(item.cursor.position < self.read_withdrawn_end(item.log.topic)?)
    }

    fn read_withdrawn_end(&self, topic: Topic) -> Result<u64> {
        let position = self.store.get_row(WITHDRAWN_RECEIPTS, &topic)?;
        Ok(position.unwrap_or(RESET_POSITION))
    }

    /// Whether no peer has confirmed some entry of `topic` that was written here.
    pub(crate) fn has_unconfirmed_writes(&self, topic: &Topic) -> bool {
        self.feed.unconfirmed.positions.contains_key(topic)
    }

    /// Whether [`Self::awaits_receipt`] holds for any topic.
    pub(crate) fn has_any_unconfirmed_writes(&self) -> bool {
        (self.feed.unconfirmed.positions.keys()).any(|topic| self.awaits_receipt(topic))
    }

    /// Whether `topic` has unconfirmed writes or awaits its first sync, and another node is allowed to store it.
    fn awaits_receipt(&self, topic: &Topic) -> bool {
        let has_other_users = match topic {
            Topic::Group(group_id) => self.count_group_members(*group_id) != 1,
            _ => topic.is_public(),
        };
        self.needs_receipt(topic)
            && (has_other_users || !self.list_devices().is_ok_and(|devices| devices.len() == 1))
    }

    pub(crate) fn clear_unconfirmed(&mut self, topic: Topic) -> Result<()> {
        if self.feed.unconfirmed.positions.remove(&topic).is_some() {
            self.store.delete_row(UNCONFIRMED_WRITES, &topic)?;
            self.emit_delivery_change(topic);
        }
        Ok(())
    }

    /// Reports that the `waiting_for` of a group may have changed to or from `delivery`.
    fn emit_delivery_change(&mut self, topic: Topic) {
        if let Topic::Group(group_id) = topic {
            self.emit_group_event(group_id);
        }
    }

    fn set_unconfirmed(&mut self, topic: Topic, positions: RangeInclusive<u64>) -> Result<()> {
        tracing::debug!(?topic, ?positions, "unconfirmed writes changed");
        if positions.is_empty() {
            return self.clear_unconfirmed(topic);
        }
        self.store
            .put_row(UNCONFIRMED_WRITES, &topic, &(topic, positions.clone()))?;
        if (self.feed.unconfirmed.positions.insert(topic, positions)).is_none() {
            self.emit_delivery_change(topic);
        }
        Ok(())
    }
}
