//! Edits, reactions, votes, announcements and nicknames, and the check that the members agree on them.

use std::collections::BTreeMap;

use anyhow::Result;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::app::messages::MemberResponse;
use shardfeed_node::{App, ErrorKind};

use super::model::EntryIndex;
use super::script::{GroupIndex, NodeId, RecordKind};
use super::{Simulation, require};

/// The options of each poll, and the values of all other records.
pub(super) const VALUES: [&str; 3] = ["👍", "🙏", "🎉"];

/// What the records of a group say of one message.
#[derive(Debug, PartialEq)]
struct MessageState {
    edited_text: Option<String>,
    responses: Vec<MemberResponse>,
}

/// Returns `None` if the node does not show the message.
fn read_message_state(
    app: &mut App,
    entry_id: Hash,
) -> shardfeed_node::Result<Option<MessageState>> {
    let edited_text = match app.get_entry(entry_id) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entry => entry?.details.edited_text,
    };
    Ok(Some(MessageState {
        edited_text,
        responses: app.list_responses(entry_id)?,
    }))
}

/// What the records of a group say of the group.
#[derive(Debug, Clone, PartialEq)]
struct ChatState {
    pinned_id: Option<Hash>,
    nicknames: Vec<Option<String>>,
}

fn read_chat_state(
    app: &mut App,
    group_id: GroupId,
    user_ids: &[UserId],
) -> shardfeed_node::Result<ChatState> {
    let announcement = app.get_announcement(group_id)?;
    let labels = app.list_user_labels(user_ids, Some(group_id))?;
    Ok(ChatState {
        pinned_id: announcement.map(|announcement| announcement.message.entry.entry_id),
        nicknames: labels.into_iter().map(|label| label.nickname).collect(),
    })
}

impl Simulation<'_> {
    /// Writes a record for the message that is `age` from the newest of those that allow `kind`. A
    /// `value_index` beyond [`VALUES`] withdraws a reaction, a vote, a nickname or the announcement.
    pub(super) fn write_record(
        &mut self,
        node: NodeId,
        group: GroupIndex,
        (kind, age, value_index): (RecordKind, usize, usize),
    ) -> Result<()> {
        let state = &self.model.nodes[&node];
        let is_applicable = |index: &&EntryIndex| {
            let entry = &self.model.entries[**index];
            let is_poll = entry.content.get("poll").is_some();
            match kind {
                RecordKind::Edit => {
                    entry.author.user == state.user && !is_poll && entry.content["text"] != ""
                }
                RecordKind::Vote => is_poll,
                RecordKind::Reaction => true,
                RecordKind::Announcement | RecordKind::Nickname => {
                    self.model.groups[&group].partner.is_none()
                }
            }
        };
        let chat = state
            .get_member_view(group)
            .into_iter()
            .flat_map(|view| &view.chat);
        let Some(&index) = chat.rev().filter(is_applicable).take(age + 1).last() else {
            return Ok(());
        };
        let group_id = self.model.groups[&group].group_id;
        let entry_id = self.model.entries[index].receipt.entry_id;
        let value = VALUES.get(value_index).copied();
        let option_indexes = Vec::from_iter(value.map(|_| value_index as u32));
        let result = self.try_call(node, |app| match kind {
            RecordKind::Edit => app.edit_message(entry_id, &format!("edit {value_index}")),
            RecordKind::Reaction => app.set_reaction(entry_id, value),
            RecordKind::Nickname => app.set_nickname(group_id, value),
            RecordKind::Vote => app.set_vote(entry_id, &option_indexes),
            RecordKind::Announcement => app.set_announcement(group_id, value.map(|_| entry_id)),
        })?;
        if result.is_some() {
            self.model.record_subjects.insert(index);
        }
        Ok(())
    }

    /// The steady `members` of `group` agree on its announcement and nicknames, and on the records of each message.
    pub(super) fn check_records(&mut self, group: GroupIndex, members: &[NodeId]) -> Result<()> {
        let (group_id, mut first_states) = (self.model.groups[&group].group_id, BTreeMap::new());
        let mut subjects = self.model.record_subjects.clone();
        subjects.retain(|&index| self.model.entries[index].feed == super::Feed::Group(group));
        let user_ids = Vec::from_iter(self.model.users.values().map(|user| user.user_id));
        let mut first_chat = None;
        for &node in members {
            if subjects.is_empty() || !self.model.is_steady(group, node) {
                continue;
            }
            let node_index = self.get_index(node);
            let chat =
                (self.network).call(node_index, |app| read_chat_state(app, group_id, &user_ids))?;
            let (other, expected) = first_chat.get_or_insert((node, chat.clone()));
            require!(
                self,
                Delivery,
                chat == *expected,
                "nodes {other} and {node} disagree on group {group}: {expected:?} and {chat:?}"
            );
            for &index in &subjects {
                let entry = &self.model.entries[index];
                let entry_id = entry.receipt.entry_id;
                let state =
                    (self.network).call(node_index, |app| read_message_state(app, entry_id))?;
                let Some(state) = state else {
                    continue;
                };
                let Some((other, expected)) = first_states.get(&index) else {
                    first_states.insert(index, (node, state));
                    continue;
                };
                require!(
                    self,
                    Delivery,
                    state == *expected,
                    "nodes {other} and {node} disagree on the records of {entry}: {expected:?} and {state:?}"
                );
            }
        }
        Ok(())
    }
}
