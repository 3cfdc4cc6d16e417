//! What a timeline shows with a message.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::{ContentEntry, EntryFilter, LogCache};
use utoipa::ToSchema;

use crate::app::feed::{Content, Entry, EntryQuery};
use crate::{App, Result};

const QUOTE_CHARACTER_COUNT_MAX: usize = 200;

pub(super) fn shorten_quote(text: &str) -> String {
    text.chars().take(QUOTE_CHARACTER_COUNT_MAX).collect()
}

/// The parts of a group message that depend on other entries. They are empty for a public entry.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct MessageDetails {
    /// The text that replaces `content.text`, if the author has edited it.
    pub edited_text: Option<String>,
    /// The message that `content.reply_to` names.
    pub quote: Option<Quote>,
    /// Whether `content.mentions_everyone` is true and the author is an admin.
    pub mentions_everyone: bool,
    /// The reactions, the most frequent first.
    pub reactions: Vec<Reaction>,
    /// The result, if `content.poll` is valid.
    pub poll: Option<Poll>,
    /// The state of the list, if `content.is_sign_up_list` is true.
    pub sign_up: Option<SignUp>,
}

/// Whether a quoted message can be shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QuoteState {
    /// It is on this device.
    Shown,
    /// Its author deleted it.
    Deleted,
    /// An admin, a block or a removal hides it, or this device lacks its key.
    Hidden,
    /// It has not arrived on this device.
    Missing,
}

/// A quoted message. A quote stores only the id, so it follows an edit or a deletion.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Quote {
    /// The quoted message.
    #[schema(value_type = String)]
    pub entry_id: Hash,
    /// The other fields are null unless this is `shown`, except the author in a report.
    pub state: QuoteState,
    /// Its author.
    #[schema(value_type = Option<String>)]
    pub author: Option<UserId>,
    /// The author's name.
    pub author_name: Option<String>,
    /// The first 200 characters of its present text.
    pub text: Option<String>,
    /// The media type of its first file.
    pub media_type: Option<String>,
}

/// The users who reacted with one emoji.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Reaction {
    /// The emoji.
    pub emoji: String,
    /// Their number, without blocked users.
    pub user_count: usize,
    /// Whether this user is one of them.
    pub is_own: bool,
}

/// The result of a poll on this device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Poll {
    /// The options, in the author's order.
    pub options: Vec<PollOption>,
    /// Whether a member may select several options.
    pub is_multiple_choice: bool,
    /// The number of users who have voted.
    pub voter_count: usize,
}

/// One option of a poll.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct PollOption {
    /// Its text.
    pub text: String,
    /// The number of users who selected it.
    pub vote_count: usize,
    /// Whether this user is one of them.
    pub is_own: bool,
}

/// The state of a sign-up list on this device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct SignUp {
    /// The number of users on the list.
    pub row_count: usize,
    /// This user's note, or null if the user is not on the list.
    pub own_note: Option<String>,
}

impl App {
    /// Returns the details of `item`, which decodes to `entry`.
    pub(in crate::app) fn describe_message(
        &mut self,
        item: &ContentEntry,
        entry: &Entry,
    ) -> Result<MessageDetails> {
        let Some(group_id) = entry.group_id else {
            return Ok(MessageDetails::default());
        };
        let (content, entry_id) = (Content::from_entry(entry), entry.entry_id);
        let quote = (content.get_parent_id()).map(|id| self.describe_quote(group_id, id));
        Ok(MessageDetails {
            quote: quote.transpose()?,
            edited_text: (self.find_edit(item, &content)?).map(|edit| edit.text),
            mentions_everyone: self.is_everyone_mentioned(item, &content)?,
            reactions: self.count_reactions(group_id, entry_id)?,
            poll: self.count_votes(group_id, entry_id, &content)?,
            sign_up: (content.is_sign_up_list())
                .then(|| self.count_sign_ups(group_id, entry_id))
                .transpose()?,
        })
    }

    /// The lookup is one bounded step. If the term index lacks more, an event follows its completion.
    pub(super) fn describe_quote(&mut self, group_id: GroupId, entry_id: Hash) -> Result<Quote> {
        let create_quote = |state| Quote {
            entry_id,
            state,
            author: None,
            author_name: None,
            text: None,
            media_type: None,
        };
        let filter = self.create_entry_filter(&EntryQuery {
            group_id: Some(group_id),
            include_excerpts: true,
            ..EntryQuery::default()
        });
        if self.store.find_erased_entry_log(&entry_id)?.is_some() {
            return Ok(create_quote(QuoteState::Deleted));
        }
        let lookup_filter = EntryFilter {
            include_hidden: true,
            ..filter.clone()
        };
        let Some(item) = (self
            .store
            .find_entry(&entry_id, &lookup_filter, None)?
            .items)
            .pop()
        else {
            return Ok(create_quote(QuoteState::Missing));
        };
        let (sequence, cache) = (item.entry.sequence, &mut LogCache::default());
        let shown = (self.store).read_content_entry(item.log.key, sequence, &filter, cache)?;
        let Some(entry) = shown.map_or(Ok(None), |item| self.decode_entry(&item))? else {
            return Ok(create_quote(QuoteState::Hidden));
        };
        let mut content = Content::from_entry(&entry);
        self.apply_edit(&item, &mut content)?;
        let (text, attachment) = (content.get_text(), content.iter_attachments().next());
        Ok(Quote {
            author: Some(entry.author),
            author_name: self.get_member_name(Some(group_id), entry.author)?,
            text: text.map(shorten_quote),
            media_type: attachment.map(|file| file.get_media_type().unwrap_or_default().into()),
            ..create_quote(QuoteState::Shown)
        })
    }

    fn count_reactions(&self, group_id: GroupId, entry_id: Hash) -> Result<Vec<Reaction>> {
        let mut counts = BTreeMap::<String, (usize, bool)>::new();
        for (user_id, emoji) in self
            .get_chat_records(group_id)
            .list_reactions(&self.store, entry_id)?
        {
            let (user_count, is_own) = counts.entry(emoji).or_default();
            *user_count += 1;
            *is_own |= user_id == self.get_user_id();
        }
        let mut reactions = Vec::from_iter(counts.into_iter().map(
            |(emoji, (user_count, is_own))| Reaction {
                emoji,
                user_count,
                is_own,
            },
        ));
        reactions.sort_by_key(|reaction| Reverse(reaction.user_count));
        Ok(reactions)
    }

    fn count_votes(
        &self,
        group_id: GroupId,
        entry_id: Hash,
        content: &Content,
    ) -> Result<Option<Poll>> {
        let Some(poll) = content.get_poll() else {
            return Ok(None);
        };
        let votes = (self.get_chat_records(group_id)).load_votes(&self.store, entry_id, &poll)?;
        let options = poll.options.iter().enumerate().map(|(index, text)| {
            let has_option = |selection: &&u32| *selection >> index & 1 == 1;
            PollOption {
                text: (*text).into(),
                vote_count: votes.values().filter(has_option).count(),
                is_own: votes.get(&self.get_user_id()).filter(has_option).is_some(),
            }
        });
        Ok(Some(Poll {
            options: options.collect(),
            is_multiple_choice: poll.is_multiple_choice,
            voter_count: votes.len(),
        }))
    }

    fn count_sign_ups(&self, group_id: GroupId, entry_id: Hash) -> Result<SignUp> {
        let rows = (self.get_chat_records(group_id)).list_sign_ups(&self.store, entry_id)?;
        let own_row = rows.iter().find(|(id, _)| *id == self.get_user_id());
        Ok(SignUp {
            row_count: rows.len(),
            own_note: own_row.map(|(_, row)| row.note.clone()),
        })
    }
}
