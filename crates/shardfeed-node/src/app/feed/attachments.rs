//! The files that entries name in `attachments`.

use serde_json::Value;
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{BlobId, Topic, UserId};
use shardfeed_store::LogKind;

use super::POSTS_PURPOSE;
use super::branches::has_kind;
use crate::app::Action;
use crate::{App, Event, Result};

/// How many of an author's newest posts, and of their files, a relay considers for prefetching.
const RECENT_POST_COUNT: u64 = 32;
const RECENT_ATTACHMENT_COUNT: usize = 64;

fn parse_attachments(content: &[u8]) -> Vec<BlobId> {
    let content: Value = serde_json::from_slice(content).unwrap_or_default();
    let attachments = content["attachments"].as_array().into_iter().flatten();
    attachments
        .filter_map(|attachment| attachment["blob_id"].as_str()?.parse().ok())
        .collect()
}

impl App {
    /// Lists the files of the newest posts in the most recently active post log of `author`, newest
    /// first. It uses no index, which a relay does not keep.
    pub(crate) fn list_recent_attachments(&self, author: UserId) -> Result<Vec<BlobId>> {
        let logs = self
            .store
            .list_logs_of_kind(&Topic::User(author), LogKind::Public)?;
        let post_logs = logs.iter().filter(|log| {
            log.scope.as_purpose() == Some(POSTS_PURPOSE) && log.visible_limit.is_none()
        });
        let Some(log) = post_logs.max_by_key(|log| log.activity_ms) else {
            return Ok(Vec::new());
        };
        let length = log.get_visible_length();
        let rows = self.store.read_entries(
            log.key,
            length.saturating_sub(RECENT_POST_COUNT) + 1..=length,
        )?;
        let posts = rows
            .iter()
            .rev()
            .filter(|row| has_kind(row, EntryKind::Content));
        Ok(posts
            .filter_map(|row| PayloadHeader::split_payload(&row.payload).ok())
            .flat_map(|(_, body)| parse_attachments(body))
            .take(RECENT_ATTACHMENT_COUNT)
            .collect())
    }

    pub(super) fn report_deleted_attachments(&mut self) -> Result<()> {
        for item in self.store.take_erased_entries()? {
            let plaintext = self.read_plaintext(&item)?;
            let blob_ids =
                plaintext.map_or_else(Vec::new, |plaintext| parse_attachments(&plaintext.content));
            if !blob_ids.is_empty() {
                let author = item.log.author;
                self.push_action(Action::Emit(Event::AttachmentsDeleted { author, blob_ids }));
            }
        }
        Ok(())
    }
}
