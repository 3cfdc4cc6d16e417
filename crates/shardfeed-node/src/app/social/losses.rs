//! Telling an author that this device no longer holds what it may have confirmed.
//!
//! The author's `stored_elsewhere` may rest on a follower's receipt or file alone. The notice does
//! not name its sender, so the author discards all of those and asks again.

use rand::RngExt;
use shardfeed_core::{Topic, UserId};

use super::notice::encode_loss;
use crate::app::attachments::Keeper;
use crate::{App, Result};

impl App {
    /// Called before an unfollow deletes logs of `author`. A connected relay holds the same entries,
    /// so the author is then told only if this device keeps one of its files.
    pub(crate) fn report_unfollow(&mut self, author: UserId) -> Result<()> {
        let topic = Topic::User(author);
        let references = self.list_topic_references(false, Some(topic))?;
        if references.iter().any(|reference| reference.kept_bytes > 0)
            || !self.start_ids.has_trusted_relay() && self.store.read_topic_position(&topic)? > 0
        {
            self.send_loss_notice(author)?;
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
                self.send_loss_notice(author)
            }
            _ => Ok(()),
        }
    }

    fn send_loss_notice(&mut self, author: UserId) -> Result<()> {
        if author == self.get_user_id() || self.config.is_relay {
            return Ok(());
        }
        let envelope = encode_loss(self.rng.random());
        self.send_notice(author, envelope)
    }

    pub(super) fn handle_loss_notice(&mut self) -> Result<()> {
        let topic = Topic::User(self.get_user_id());
        self.reset_receipts(topic)?;
        self.remove_keeper(Some(topic), Keeper::Device)
    }
}
