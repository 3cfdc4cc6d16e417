//! Publishing, follows and queries.

use shardfeed_core::Topic;
use shardfeed_core::replica::TopicChange;

use super::App;
use crate::Result;

#[derive(Default)]
pub(crate) struct Feed {}

impl App {
    pub(super) fn start_feed(&mut self) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_feed_timeout(&mut self) -> Result<()> {
        Ok(())
    }
    pub(super) fn review_feed_changes(&mut self, _changes: &[TopicChange]) -> Result<()> {
        Ok(())
    }
    pub(crate) fn handle_peer_stored(&mut self, _topic: Topic, _position: u64) -> Result<()> {
        Ok(())
    }
}
