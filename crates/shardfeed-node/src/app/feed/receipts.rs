//! Tracks which entries written here are not yet stored on any peer.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shardfeed_core::Topic;
use shardfeed_core::codec::encode_value;
use shardfeed_store::ContentEntry;

use crate::app::Action;
use crate::{App, Event, Result};

const NAMESPACE: &str = "volatile/unconfirmed";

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
        let values = self.store.list_values(NAMESPACE, &[])?;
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

    pub(super) fn is_stored_elsewhere(&self, item: &ContentEntry) -> bool {
        let positions = self.feed.unconfirmed.positions.get(&item.log.topic);
        item.log.author != self.get_user_id()
            || positions.is_none_or(|positions| !positions.contains(&item.cursor.position))
    }

    /// Whether no peer has confirmed some entry of `topic` that was written here.
    pub(crate) fn has_unconfirmed_writes(&self, topic: &Topic) -> bool {
        self.feed.unconfirmed.positions.contains_key(topic)
    }

    pub(crate) fn clear_unconfirmed(&mut self, topic: Topic) -> Result<()> {
        if self.feed.unconfirmed.positions.remove(&topic).is_some() {
            self.store.delete_value(NAMESPACE, &encode_value(&topic))?;
        }
        Ok(())
    }

    fn set_unconfirmed(&mut self, topic: Topic, positions: RangeInclusive<u64>) -> Result<()> {
        if positions.is_empty() {
            return self.clear_unconfirmed(topic);
        }
        self.store
            .put_value(NAMESPACE, &encode_value(&topic), &(topic, &positions))?;
        self.feed.unconfirmed.positions.insert(topic, positions);
        Ok(())
    }
}
