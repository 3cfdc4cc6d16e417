//! The replies and likes of a contact whose logs exceed the allowance.
//!
//! The recipient of a hint gets only the start and the end of such logs. Such a hint names the
//! entries, and the recipient asks its relay for them.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use shardfeed_core::{LogId, Topic, UserId};
use shardfeed_store::LogKind;

use super::DirectoryMessage;
use super::inbox_message::Hint;
use crate::{App, Result};

const MAX_QUERY_POSITIONS: usize = 16;
/// An answer ends with the entry that reaches this size.
const ANSWER_TARGET_BYTES: usize = 32 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EntryPosition {
    author: UserId,
    log_id: LogId,
    sequence: u64,
}

impl App {
    /// Lists the hints with a position in this user's inbox, and those of the open threads.
    fn list_position_hints(&self) -> Result<Vec<Hint>> {
        let (own_id, threads) = (self.get_user_id(), &self.social.threads);
        let (mut owners, mut hints) = (threads.list_authors(), Vec::new());
        owners.insert(own_id);
        for owner in owners {
            for (_, envelope) in self.store.list_envelopes(&owner)? {
                hints.extend(Hint::decode(&envelope).filter(|hint| {
                    hint.has_position() && (owner == own_id || threads.matches_hint(owner, hint))
                }));
            }
        }
        Ok(hints)
    }

    /// Returns a query for entries that hints name and that no subscription will bring.
    pub(crate) fn create_entry_query(&mut self) -> Result<Option<DirectoryMessage>> {
        let (contacts, mut named) = (&self.social.contacts, BTreeMap::new());
        for hint in self.list_position_hints()? {
            let author = hint.author;
            if !contacts.may_query_entries(&author) {
                continue;
            }
            for log in (self.store).list_logs_of_kind(&Topic::User(author), LogKind::Public)? {
                let sequences = hint.list_sequences(&log.head.log_id).into_iter();
                let sequences = sequences.filter(|sequence| *sequence > log.head.sequence);
                named.extend(
                    sequences.map(|sequence| ((log.head.log_id, sequence), (author, log.key))),
                );
            }
        }
        // A relay answers nothing for a deleted entry, so a fixed order could repeat only those.
        let (mut named, mut positions) = (Vec::from_iter(named), Vec::new());
        named.shuffle(&mut self.rng);
        for ((log_id, sequence), (author, log_key)) in named {
            if positions.len() < MAX_QUERY_POSITIONS
                && self.store.get_entry(log_key, sequence)?.is_none()
            {
                positions.push(EntryPosition {
                    author,
                    log_id,
                    sequence,
                });
            }
        }
        Ok((!positions.is_empty()).then_some(DirectoryMessage::EntryQuery(positions)))
    }

    /// Returns a relay's answer, or `None` if it has none of the entries.
    pub(crate) fn answer_entry_query(
        &self,
        query: &[EntryPosition],
    ) -> Result<Option<DirectoryMessage>> {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for EntryPosition {
            author,
            log_id,
            sequence,
        } in query.iter().take(MAX_QUERY_POSITIONS)
        {
            if byte_count < ANSWER_TARGET_BYTES
                && let Some(batch) = self.store.export_public_entry(*author, log_id, *sequence)?
            {
                byte_count += batch.len();
                batches.push((*author, batch));
            }
        }
        Ok((!batches.is_empty()).then_some(DirectoryMessage::Deletions(batches)))
    }
}
