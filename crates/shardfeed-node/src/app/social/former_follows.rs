//! Keeps the replies and likes of a user who is unfollowed, and fetches them again after an unblock.
//!
//! The hints of a followed or blocked user make no contact, and an equal hint does not arrive twice.

use std::ops::ControlFlow;

use shardfeed_core::{Hash, Topic, UserId};
use shardfeed_store::LogKind;

use super::inbox_message::Hint;
use super::{NotificationKind, read_reaction};
use crate::app::feed::{Content, LIKES_PURPOSE, POSTS_PURPOSE, Plaintext};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The blocked users whose replies or likes were deleted by the block.
    const BLOCKED_CONTACTS: Table<UserId, ()> = ("blocked contacts/v1", Copied, User);
}

/// A reply or like, and the post that it names.
pub(super) struct StoredReaction {
    pub(super) kind: NotificationKind,
    pub(super) entry_id: Hash,
    pub(super) target_id: Hash,
}

impl App {
    /// Makes `user_id` a contact if that user reacted to a post of this user. It must precede the
    /// deletion of the logs that are no longer followed.
    pub(crate) fn restore_contact(&mut self, user_id: UserId) -> Result<()> {
        self.social.threads.invalidate_author_checks();
        if !self.store.is_blocked(&user_id)? && self.has_reacted(user_id)? {
            self.store.delete_row(BLOCKED_CONTACTS, &user_id)?;
            self.add_contact(user_id)?;
            self.social
                .contacts
                .charge_stored_logs(&mut self.store, user_id)?;
            self.enforce_social_limits()?;
        }
        Ok(())
    }

    /// Removes the contact `user_id` until [`Self::restore_contact`]. It must precede the deletion of
    /// the blocked user's logs.
    pub(crate) fn block_contact(&mut self, user_id: UserId) -> Result<()> {
        if self.has_reacted(user_id)? {
            self.store.put_row(BLOCKED_CONTACTS, &user_id, &())?;
        }
        if !self.config.is_relay {
            self.save_answered_replies(user_id)?;
        }
        self.remove_contact(user_id)
    }

    /// Whether a hint or a stored entry shows a reply or like by `user_id` to a post of this user.
    fn has_reacted(&mut self, user_id: UserId) -> Result<bool> {
        if self.config.is_relay {
            return Ok(false);
        }
        let own_id = self.get_user_id();
        let envelopes = self.store.list_envelopes(&own_id)?;
        let mut hints = envelopes
            .iter()
            .filter_map(|(_, envelope)| Hint::decode(envelope));
        if hints.any(|hint| hint.author == user_id)
            || self.store.has_row(BLOCKED_CONTACTS, &user_id)?
        {
            return Ok(true);
        }
        let reactions = self.list_stored_reactions(user_id)?;
        if reactions.is_empty() {
            return Ok(false);
        }
        let post_ids = self.social.own_posts.read_ids(&mut self.store, own_id)?;
        Ok((reactions.iter()).any(|reaction| post_ids.contains(&reaction.target_id)))
    }

    /// Lists the replies and likes in the public logs of `user_id`.
    pub(super) fn list_stored_reactions(&mut self, user_id: UserId) -> Result<Vec<StoredReaction>> {
        let mut reactions = Vec::new();
        for log in self
            .store
            .list_logs_of_kind(&Topic::User(user_id), LogKind::Public)?
        {
            let purpose @ Some(POSTS_PURPOSE | LIKES_PURPOSE) = log.scope.as_purpose() else {
                continue;
            };
            self.store.visit_entries(log.key, 1..=u64::MAX, |entry| {
                if let Some(plaintext) = Plaintext::parse_public(&entry.payload)
                    && let Some((kind, target_id, _)) =
                        read_reaction(purpose, &Content::parse(&plaintext.content))
                {
                    reactions.push(StoredReaction {
                        kind,
                        entry_id: entry.hash,
                        target_id,
                    });
                }
                ControlFlow::Continue(())
            })?;
        }
        Ok(reactions)
    }
}
