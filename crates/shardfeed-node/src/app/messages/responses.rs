//! Each member's reaction, vote, sign-up and confirmation for one message.

use std::collections::BTreeMap;

use serde::Serialize;
use shardfeed_core::{Hash, UserId};
use shardfeed_store::Store;

use super::csv::format_csv;
use super::record::{RecordKind, RecordValue, SignUpRow};
use super::record_index::ChatRecords;
use crate::app::feed::PollDefinition;
use crate::{App, Result};

/// How one user has responded to a message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct MemberResponse {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The user's nickname or name.
    pub name: Option<String>,
    /// The user's reaction.
    pub emoji: Option<String>,
    /// The options of a poll that the user selected, from 0.
    pub option_indexes: Vec<u32>,
    /// The user's position in a sign-up list, from 1.
    pub row_number: Option<u32>,
    /// The user's note in that list.
    pub note: Option<String>,
    /// Whether the user has confirmed the present text.
    pub is_confirmed: bool,
}

impl MemberResponse {
    /// Returns a key that sorts the rows of a sign-up list first, in their order.
    pub fn get_sort_key(&self) -> (u32, UserId) {
        (self.row_number.unwrap_or(u32::MAX), self.user_id)
    }
}

impl ChatRecords {
    pub(super) fn list_reactions(
        &self,
        store: &Store,
        entry_id: Hash,
    ) -> Result<Vec<(UserId, String)>> {
        let mut reactions = Vec::new();
        for (user_id, record) in self.load_user_records(store, RecordKind::Reaction, entry_id)? {
            if let RecordValue::Reaction(Some(emoji)) = record.value
                && !store.is_blocked(&user_id)?
            {
                reactions.push((user_id, emoji));
            }
        }
        Ok(reactions)
    }

    /// Returns the valid selections. A blocked user's vote counts, so that all members get one result.
    pub(super) fn load_votes(
        &self,
        store: &Store,
        entry_id: Hash,
        poll: &PollDefinition<'_>,
    ) -> Result<BTreeMap<UserId, u32>> {
        let records = self.load_user_records(store, RecordKind::Vote, entry_id)?;
        let votes = (records.into_iter()).filter_map(|(user_id, record)| match record.value {
            RecordValue::Vote(bits @ 1..) if poll.is_valid_selection(bits) => Some((user_id, bits)),
            _ => None,
        });
        Ok(votes.collect())
    }

    /// Lists the rows of a sign-up list in their order.
    pub(super) fn list_sign_ups(
        &self,
        store: &Store,
        entry_id: Hash,
    ) -> Result<Vec<(UserId, SignUpRow)>> {
        let mut rows = Vec::new();
        for (user_id, record) in self.load_user_records(store, RecordKind::SignUp, entry_id)? {
            if let RecordValue::SignUp(Some(row)) = record.value {
                rows.push((user_id, row));
            }
        }
        rows.sort_by_key(|(_, row)| row.rank);
        Ok(rows)
    }
}

#[derive(Default)]
struct Responses(BTreeMap<UserId, MemberResponse>);

impl Responses {
    fn get_response_mut(&mut self, user_id: UserId) -> &mut MemberResponse {
        self.0.entry(user_id).or_insert(MemberResponse {
            user_id,
            name: None,
            emoji: None,
            option_indexes: Vec::new(),
            row_number: None,
            note: None,
            is_confirmed: false,
        })
    }
}

impl App {
    /// Lists the users who have reacted to, voted in, signed up for or confirmed a message.
    pub fn list_responses(&mut self, entry_id: Hash) -> Result<Vec<MemberResponse>> {
        let message = self.find_message(entry_id)?;
        let (records, mut responses) = (
            self.get_chat_records(message.group_id),
            Responses::default(),
        );
        for (user_id, emoji) in records.list_reactions(&self.store, entry_id)? {
            responses.get_response_mut(user_id).emoji = Some(emoji);
        }
        if let Some(poll) = message.content.get_poll() {
            for (user_id, bits) in records.load_votes(&self.store, entry_id, &poll)? {
                let indexes = (0..u32::BITS).filter(|index| bits >> index & 1 == 1);
                responses.get_response_mut(user_id).option_indexes = indexes.collect();
            }
        }
        if message.content.is_sign_up_list() {
            for (number, (user_id, row)) in (1..).zip(records.list_sign_ups(&self.store, entry_id)?)
            {
                let response = responses.get_response_mut(user_id);
                (response.row_number, response.note) = (Some(number), Some(row.note));
            }
        }
        for user_id in self.list_confirming_users(&message)? {
            responses.get_response_mut(user_id).is_confirmed = true;
        }
        let mut responses = Vec::from_iter(responses.0.into_values());
        for response in &mut responses {
            response.name = self.get_member_name(Some(message.group_id), response.user_id)?;
        }
        responses.sort_by_key(MemberResponse::get_sort_key);
        Ok(responses)
    }

    /// Returns a table of the votes of a poll, the rows of a sign-up list, or the confirmations of any
    /// other message, as CSV in which a spreadsheet evaluates no cell.
    pub fn export_responses(&mut self, entry_id: Hash) -> Result<String> {
        let content = self.find_message(entry_id)?.content;
        let poll = content.get_poll();
        let mut header = vec!["number", "name", "user_id"];
        match &poll {
            Some(poll) => header.extend(&poll.options),
            None if content.is_sign_up_list() => header.push("note"),
            None => {}
        }
        let mut rows = vec![Vec::from_iter(header.into_iter().map(String::from))];
        for response in self.list_responses(entry_id)? {
            let cells = match (&poll, response.note) {
                (Some(poll), _) if !response.option_indexes.is_empty() => (0..)
                    .take(poll.options.len())
                    .map(|index| u8::from(response.option_indexes.contains(&index)).to_string())
                    .collect(),
                (None, Some(note)) => vec![note],
                (None, None) if response.is_confirmed && !content.is_sign_up_list() => Vec::new(),
                _ => continue,
            };
            let name = response.name.unwrap_or_default();
            let user_cells = vec![rows.len().to_string(), name, response.user_id.to_string()];
            rows.push([user_cells, cells].concat());
        }
        Ok(format_csv(&rows))
    }
}
