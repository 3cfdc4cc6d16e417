//! Private groups.

use shardfeed_core::replica::TopicChange;
use shardfeed_core::{GroupId, Topic};
use shardfeed_sync::CircuitId;

use super::{App, CircuitInput};
use crate::Result;

#[derive(Default)]
pub(crate) struct Groups {}

impl App {
    pub(super) fn start_groups(&mut self) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_groups_timeout(&mut self) -> Result<()> {
        Ok(())
    }
    pub(super) fn review_groups_changes(&mut self, _changes: &[TopicChange]) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_groups_topic_synced(&mut self, _topic: Topic) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_control_circuit(
        &mut self,
        _circuit: CircuitId,
        _group_id: GroupId,
        _input: CircuitInput,
    ) -> Result<()> {
        Ok(())
    }
}
