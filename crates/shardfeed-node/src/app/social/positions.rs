//! The replies and likes of a contact whose logs exceed the allowance.
//!
//! The recipient of a hint gets only the start and the end of such logs. A further notice names the
//! entry, and the recipient asks its relay for it.

use rand::seq::IteratorRandom;
use shardfeed_core::Topic;

use super::notice::EntryPosition;
use super::{DirectoryMessage, read_reaction};
use crate::app::feed::PublishedEntry;
use crate::{App, Result};

const MAX_QUERY_POSITIONS: usize = 16;
/// An answer ends with the entry that reaches this size.
const ANSWER_TARGET_BYTES: usize = 32 << 10;

impl App {
    /// Tells the author of each post that `contents` answer or like where `published` has them.
    pub(crate) fn send_positions(
        &mut self,
        purpose: &str,
        contents: &[impl AsRef<[u8]>],
        published: &[PublishedEntry],
    ) -> Result<()> {
        let reactions = contents
            .iter()
            .zip(published)
            .filter_map(|(content, entry)| {
                let content = serde_json::from_slice(content.as_ref()).ok()?;
                Some((read_reaction(Some(purpose), &content)?, entry))
            });
        let (reactions, author) = (Vec::from_iter(reactions), self.get_user_id());
        if reactions.is_empty() || !self.may_exceed_allowance()? {
            return Ok(());
        }
        for ((_, target_id, target_author), entry) in reactions {
            let target = self
                .list_nearest_ancestors(target_id, target_author, 1)?
                .pop();
            if let Some(target) = target.filter(|target| target.author != author) {
                let position = EntryPosition {
                    author,
                    log_id: entry.log_id,
                    sequence: entry.sequence,
                };
                self.send_notice(target.author, position.encode())?;
            }
        }
        Ok(())
    }

    /// Returns a query for entries that the inbox names and that no subscription will bring.
    pub(crate) fn create_entry_query(&mut self) -> Result<Option<DirectoryMessage>> {
        let (contacts, mut positions) = (&self.social.contacts, Vec::new());
        for (_, envelope) in self.store.list_envelopes(&self.get_user_id())? {
            if let Some(position) = EntryPosition::decode(&envelope)
                && contacts.contains(&position.author)
                && !contacts.is_subscribed(&position.author)
                && !contacts.is_window_exhausted(&position.author)
                && let Some(log) =
                    (self.store).get_log(&Topic::User(position.author), &position.log_id)?
                && (log.head.sequence + 1..1 << 62).contains(&position.sequence)
                && self.store.get_entry(log.key, position.sequence)?.is_none()
            {
                positions.push(position);
            }
        }
        let positions = (positions.into_iter()).sample(&mut self.rng, MAX_QUERY_POSITIONS);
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
