//! Telling an author that this device no longer holds what it may have confirmed.
//!
//! The author's `stored_elsewhere` may rest on a follower's receipt or file alone. The loss message does
//! not name its sender, so the author discards all of those and asks again.

use rand::RngExt;
use shardfeed_core::batch::MAX_LOSS_MESSAGES;
use shardfeed_core::{Topic, UserId};
use shardfeed_store::LogKind;

use super::inbox_message::{Loss, encode_file_loss, encode_loss};
use crate::app::attachments::{FileLossMessage, Keeper};
use crate::{App, Result};

impl App {
    /// Called before an unfollow, a block or an eviction deletes public logs of `author`.
    pub(crate) fn report_unfollow(&mut self, author: UserId) -> Result<()> {
        let logs = self
            .store
            .list_logs_of_kind(&Topic::User(author), LogKind::Public)?;
        if logs.iter().any(|log| log.head.sequence > 0) {
            let envelope = encode_loss(self.rng.random());
            self.send_loss_message(author, envelope)?;
        }
        Ok(())
    }

    /// After a restore, tells each followed user once. The store no longer shows whose files it kept.
    pub(in crate::app) fn handle_social_topic_synced(&mut self, topic: Topic) -> Result<()> {
        match topic {
            Topic::User(author)
                if self.is_rolled_back()
                    && self.is_followed(&author)
                    && self.social.notified_authors.insert(author) =>
            {
                let envelope = encode_loss(self.rng.random());
                self.send_loss_message(author, envelope)?;
                let inbox_message = self.build_file_loss_message(topic, &[]);
                self.send_file_loss_message(author, &inbox_message)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn send_file_loss_message(
        &mut self,
        author: UserId,
        inbox_message: &FileLossMessage,
    ) -> Result<()> {
        self.send_loss_message(author, encode_file_loss(inbox_message))
    }

    fn send_loss_message(&mut self, author: UserId, envelope: Vec<u8>) -> Result<()> {
        if author == self.get_user_id() {
            return Ok(self.store.insert_envelope(&author, &envelope).map(drop)?);
        }
        // A relay stores nothing of a user whom it blocks, and announces its refusal instead.
        if self.config.is_relay && self.store.is_blocked(&author)? {
            return Ok(());
        }
        self.send_inbox_message(author, envelope)
    }

    /// Handles the inbox messages that one transaction added to this user's inbox.
    pub(super) fn handle_loss_messages(&mut self, losses: Vec<Loss>) -> Result<()> {
        let topic = Topic::User(self.get_user_id());
        let may_have_missed = losses.len() >= MAX_LOSS_MESSAGES / 2;
        if may_have_missed {
            self.handle_missed_loss_messages()?;
        }
        if may_have_missed || losses.iter().any(|loss| !matches!(loss, Loss::Files(_))) {
            self.reset_receipts(topic)?;
        }
        if losses
            .iter()
            .any(|loss| matches!(loss, Loss::EntriesAndFiles))
        {
            self.remove_keeper(Some(topic), Keeper::Device)?;
        }
        let inbox_messages = losses.into_iter().filter_map(|loss| match loss {
            Loss::Files(inbox_message) => Some(inbox_message),
            _ => None,
        });
        self.handle_file_loss_messages(&Vec::from_iter(inbox_messages))
    }
}
