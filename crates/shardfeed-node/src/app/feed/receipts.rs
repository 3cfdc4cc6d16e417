//! Tracks which entries written here are not yet stored on any peer.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shardfeed_core::Topic;
use shardfeed_core::codec::encode_value;
use shardfeed_store::ContentEntry;

use crate::app::Action;
use crate::{App, Event, Result};

const NAMESPACE: &str = "volatile/unconfirmed";

/// For each topic, the arrival positions of the local writes that no peer has confirmed.
pub(super) type UnconfirmedWrites = BTreeMap<Topic, RangeInclusive<u64>>;

impl App {
    pub(super) fn load_unconfirmed_writes(&mut self) -> Result<()> {
        let values = self.store.list_values(NAMESPACE, &[])?;
        self.feed.unconfirmed = values.into_iter().map(|(_, value)| value).collect();
        Ok(())
    }

    /// Records that the changes of `topic` after `previous_position` were written here.
    pub(super) fn record_local_write(
        &mut self,
        topic: Topic,
        previous_position: u64,
    ) -> Result<()> {
        let first = self
            .feed
            .unconfirmed
            .get(&topic)
            .map_or(previous_position + 1, |positions| *positions.start());
        let last = self.store.read_topic_position(&topic)?;
        self.set_unconfirmed(topic, first..=last)
    }

    /// A peer durably holds this device's data of `topic` up to the arrival `position`.
    pub(crate) fn handle_peer_stored(&mut self, topic: Topic, position: u64) -> Result<()> {
        let Some(positions) = self
            .feed
            .unconfirmed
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
        let positions = self.feed.unconfirmed.get(&item.log.topic);
        item.log.author != self.get_user_id()
            || positions.is_none_or(|positions| !positions.contains(&item.cursor.position))
    }

    /// Whether no peer has confirmed some entry of `topic` that was written here.
    pub(crate) fn has_unconfirmed_writes(&self, topic: &Topic) -> bool {
        self.feed.unconfirmed.contains_key(topic)
    }

    pub(super) fn clear_unconfirmed(&mut self, topic: Topic) -> Result<()> {
        if self.feed.unconfirmed.remove(&topic).is_some() {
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
        self.feed.unconfirmed.insert(topic, positions);
        Ok(())
    }
}
