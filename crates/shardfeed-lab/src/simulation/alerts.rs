//! Muting chats, and the checks of the chat settings and the alerts.

use std::collections::BTreeMap;

use anyhow::Result;
use shardfeed_node::app::groups::ChatSettingsUpdate;

use super::script::{GroupIndex, NodeId};
use super::{Simulation, require};

impl Simulation<'_> {
    /// It also reads the alerts, which makes the node keep them up to date until it restarts.
    pub(super) fn set_muted(
        &mut self,
        node: NodeId,
        group: GroupIndex,
        is_muted: bool,
    ) -> Result<()> {
        if let Some(group_id) = self.model.groups.get(&group).map(|group| group.group_id) {
            let update = ChatSettingsUpdate {
                is_muted: Some(is_muted),
                ..ChatSettingsUpdate::default()
            };
            self.try_call(node, |app| app.update_chat_settings(group_id, update))?;
        }
        let list = self.try_call(node, |app| app.list_alerts(None))?;
        for alert in list.into_iter().flat_map(|list| list.alerts) {
            if let Some(entry) = alert.preview.and_then(|preview| preview.entry) {
                let is_foreign =
                    self.network.call(self.get_index(node), |app| {
                        Ok((app.get_entry(entry.entry_id)).is_ok()
                            && entry.author != app.get_user_id())
                    })?;
                require!(
                    self,
                    Removal,
                    is_foreign,
                    "node {node} alerts for the own or hidden entry {}",
                    entry.entry_id
                );
            }
        }
        Ok(())
    }

    /// The devices of a user agree on which chats are muted.
    pub(super) fn check_chat_settings(&mut self, nodes: &[NodeId]) -> Result<()> {
        let mut first_values = BTreeMap::new();
        for (&group, model) in &self.model.groups {
            for &node in nodes {
                let state = &self.model.nodes[&node];
                if state.is_relay || state.get_member_view(group).is_none() {
                    continue;
                }
                let is_muted = self
                    .network
                    .call(state.index, |app| app.get_chat(model.group_id))?
                    .settings
                    .is_muted;
                let (other, expected) = *first_values
                    .entry((group, state.user))
                    .or_insert((node, is_muted));
                require!(
                    self,
                    Delivery,
                    is_muted == expected,
                    "nodes {other} and {node} disagree on the mute of group {group}"
                );
            }
        }
        Ok(())
    }
}
