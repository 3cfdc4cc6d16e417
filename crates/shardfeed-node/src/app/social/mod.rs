//! Reaching users who do not follow each other: replies, likes, follows, threads and the directory.
//!
//! A device that replies, likes or follows puts a notice into the other user's inbox. That user's
//! devices then replicate the sender's public logs within a budget, so a reply is verified, deleted
//! and blocked like any other entry. `docs/protocol/notices.md` has the formats and limits.

mod contacts;
mod delivery;
mod directory;
mod former_follows;
mod losses;
mod notice;
mod notifications;
mod outbox;
mod own_posts;
mod threads;

use std::collections::BTreeSet;

use shardfeed_core::replica::{HeadChange, TopicChange};
use shardfeed_core::{Hash, Selection, Topic, UserId};
use shardfeed_store::ContentEntry;

use self::contacts::Contacts;
pub(crate) use self::directory::DirectoryMessage;
pub use self::directory::{PeopleList, Person};
use self::notice::{FollowNotice, Hint, compute_thread_tag};
pub use self::notifications::{Notification, NotificationKind, NotificationList};
use self::notifications::{Notifications, Record};
use self::outbox::Outbox;
pub use self::threads::{MAX_THREAD_ENTRIES, PostThread};
use super::feed::{LIKES_PURPOSE, POSTS_PURPOSE, PROFILE_PURPOSE};
use super::{Action, Timer};
use crate::{App, Event, Result};

/// A batch with more replies or likes than this completes the index first.
const MAX_UNINDEXED_LOOKUPS: usize = 8;

/// The social module's state in memory.
#[derive(Default)]
pub(crate) struct Social {
    contacts: Contacts,
    directory: directory::Directory,
    notifications: Notifications,
    outbox: Outbox,
    own_posts: own_posts::OwnPosts,
    threads: threads::OpenThreads,
    /// The users whose inbox another module needs.
    inbox_interests: BTreeSet<UserId>,
    /// The followed users who were told of this device's restore since its start.
    notified_authors: BTreeSet<UserId>,
}

impl Social {
    /// Returns the logs of the contact `user_id` that are kept, and whether they are subscribed.
    pub(crate) fn get_contact_selection(&self, user_id: &UserId) -> Option<(Selection, bool)> {
        self.contacts.contains(user_id).then(|| {
            let purposes = [LIKES_PURPOSE, POSTS_PURPOSE, PROFILE_PURPOSE].map(str::to_owned);
            (
                Selection::Purposes(purposes.into()),
                self.contacts.is_subscribed(user_id),
            )
        })
    }

    pub(crate) fn list_contacts(&self) -> impl Iterator<Item = UserId> {
        self.contacts.iter()
    }
}

impl App {
    /// Replicates the profile and posts of `user_id` without a follow. Peers learn of the interest.
    pub fn fetch_user(&mut self, user_id: UserId) -> Result<()> {
        self.add_contact(user_id)?;
        self.review_social_limits()
    }

    pub(super) fn start_social(&mut self) -> Result<()> {
        self.social = Social {
            contacts: Contacts::load(&self.store)?,
            notifications: Notifications::load(&self.store)?,
            outbox: Outbox::load(&self.store, self.now)?,
            ..Social::default()
        };
        Ok(())
    }

    pub(super) fn review_social_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        if self.config.is_relay {
            return Ok(());
        }
        let mut is_affected = false;
        for change in changes {
            match change.topic {
                Topic::User(user_id) if user_id == self.get_user_id() => {
                    for recipient in self.social.outbox.list_recipients() {
                        self.seal_follow_notice(recipient)?;
                    }
                }
                Topic::User(user_id) => {
                    self.seal_follow_notice(user_id)?;
                    is_affected |=
                        self.social
                            .contacts
                            .charge_growth(&mut self.store, user_id, self.now)?;
                }
                Topic::Inbox(user_id) => {
                    self.read_notices(user_id, &change.heads)?;
                    self.social
                        .outbox
                        .repeat_evicted(&mut self.store, user_id)?;
                    is_affected = true;
                }
                _ => {}
            }
        }
        if is_affected {
            self.review_social_limits()?;
        }
        Ok(())
    }

    /// Ends the subscriptions that expired or exceed a limit, and starts those that are due.
    pub(super) fn review_social_limits(&mut self) -> Result<()> {
        let changes = self
            .social
            .contacts
            .apply_limits(&mut self.store, self.now)?;
        for user_id in changes.evicted {
            self.purge_user(user_id)?;
        }
        for user_id in changes.toggled {
            self.update_user_subscription(user_id);
        }
        let mut user_ids = self
            .social
            .outbox
            .start_due_replication(&mut self.store, self.now)?;
        user_ids.extend(self.social.threads.close_expired(self.now));
        for user_id in user_ids {
            self.update_inbox_subscription(user_id);
        }
        self.schedule_social_timer();
        Ok(())
    }

    fn schedule_social_timer(&mut self) {
        let Social {
            contacts,
            outbox,
            threads,
            ..
        } = &self.social;
        let deadlines = [
            contacts.poll_timeout(),
            outbox.poll_timeout(),
            threads.poll_timeout(),
        ];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            self.set_timer(Timer::Social, deadline.max(self.now) - self.now);
        }
    }

    /// Sets whether the inbox of `user_id` is replicated for an invitation.
    pub(crate) fn set_inbox_interest(&mut self, user_id: UserId, is_interested: bool) {
        if is_interested {
            self.social.inbox_interests.insert(user_id);
        } else {
            self.social.inbox_interests.remove(&user_id);
        }
        self.update_inbox_subscription(user_id);
    }

    fn update_inbox_subscription(&mut self, user_id: UserId) {
        if user_id == self.get_user_id() {
            return;
        }
        let topic = Topic::Inbox(user_id);
        let is_needed = self.social.inbox_interests.contains(&user_id)
            || self.social.outbox.replicates_inbox(&user_id)
            || self.social.threads.contains_author(&user_id);
        self.push_action(if is_needed {
            Action::Subscribe {
                subscription: topic.into(),
                key: None,
            }
        } else {
            Action::Unsubscribe(topic)
        });
    }

    /// The caller must then run [`Self::review_social_limits`].
    fn add_contact(&mut self, user_id: UserId) -> Result<()> {
        if user_id == self.get_user_id()
            || self.config.is_relay
            || self.follows_all_purposes(&user_id)
            || self.store.is_blocked(&user_id)?
        {
            return Ok(());
        }
        self.social.contacts.insert(&mut self.store, user_id)
    }

    /// This device's follow of `user_id` began, changed or ended, or the user was blocked.
    pub(crate) fn remove_contact(&mut self, user_id: UserId) -> Result<()> {
        self.social.contacts.remove(&mut self.store, &user_id)
    }

    fn read_notices(&mut self, owner: UserId, heads: &[HeadChange]) -> Result<()> {
        let is_own = owner == self.get_user_id();
        if !is_own && !self.social.threads.contains_author(&owner) {
            return Ok(());
        }
        let (key, mut losses) = (self.get_device_keys().derive_decryption_key(), Vec::new());
        for change in heads {
            let Some(envelope) = self.store.get_envelope(&owner, &change.head.log_id)? else {
                continue;
            };
            losses.extend(notice::decode_loss(&envelope).filter(|_| is_own));
            if let Some(hint) = Hint::decode(&envelope) {
                if is_own || self.social.threads.matches_hint(owner, &hint) {
                    self.add_contact(hint.author)?;
                }
            } else if is_own
                && let Some((user_id, name)) = FollowNotice::open(&owner, &key, &envelope)
                && self.add_notification(NotificationKind::Follow, user_id, None)?
            {
                self.save_known_name(user_id, name)?;
            }
        }
        self.handle_loss_notices(losses)
    }

    /// Returns false if `user_id` is this user or blocked.
    fn add_notification(
        &mut self,
        kind: NotificationKind,
        user_id: UserId,
        entry_ids: Option<(Hash, Hash)>,
    ) -> Result<bool> {
        if user_id == self.get_user_id() || self.store.is_blocked(&user_id)? {
            return Ok(false);
        }
        let timestamp = self
            .social
            .notifications
            .select_timestamp(self.wall_clock_ms);
        let record = Record::new(kind, user_id, entry_ids, timestamp);
        self.social.notifications.insert(&mut self.store, record)?;
        self.push_action(Action::Emit(Event::Notifications));
        Ok(true)
    }

    /// Adds a notification if `item`, which has `content`, answers or likes a post of this user.
    pub(crate) fn review_reaction(
        &mut self,
        item: &ContentEntry,
        content: &serde_json::Value,
    ) -> Result<()> {
        let user_id = self.get_user_id();
        if let Some((kind, target_id, _)) = read_reaction(item.log.scope.as_purpose(), content)
            && self
                .social
                .own_posts
                .contains(&mut self.store, user_id, &target_id)?
        {
            self.add_notification(kind, item.log.author, Some((item.entry.hash, target_id)))?;
        }
        Ok(())
    }

    /// Tells the authors concerned that this user published or deleted the replies or likes among
    /// `contents`.
    pub(crate) fn send_hints(
        &mut self,
        purpose: &str,
        contents: &[impl AsRef<[u8]>],
    ) -> Result<()> {
        let reactions: BTreeSet<_> = contents
            .iter()
            .filter_map(|content| {
                read_reaction(
                    Some(purpose),
                    &serde_json::from_slice(content.as_ref()).ok()?,
                )
            })
            .collect();
        // Each lookup of a target would scan all entries that are not indexed.
        while reactions.len() > MAX_UNINDEXED_LOOKUPS && !self.update_search_index()? {}
        let mut hints = BTreeSet::new();
        for (kind, target_id, author) in reactions {
            let is_reply = kind == NotificationKind::Reply;
            let mut chain = self.list_ancestors(target_id, author)?;
            chain.truncate(if is_reply { usize::MAX } else { 1 });
            if let (Some(parent), Some(first)) = (chain.first(), chain.last()) {
                let thread = is_reply.then(|| compute_thread_tag(&first.entry_id));
                hints.extend([(parent.author, thread), (first.author, thread)]);
            }
        }
        let user_id = self.get_user_id();
        // Long logs use up the allowance of an earlier hint, which ends the subscription.
        let is_unique = !hints.is_empty()
            && (self.store).exceeds_size(&Topic::User(user_id), contacts::ALLOWANCE_BYTES / 2)?;
        for (recipient, thread) in hints
            .into_iter()
            .filter(|(recipient, _)| *recipient != user_id)
        {
            self.send_notice(
                recipient,
                Hint::new(user_id, thread, self.wall_clock_ms, is_unique).encode(),
            )?;
        }
        Ok(())
    }

    /// Sets whether `user_id` has yet to be told that this user follows them.
    pub(crate) fn set_follow_notice(&mut self, user_id: UserId, is_pending: bool) -> Result<()> {
        let is_pending = is_pending && !self.config.is_relay;
        self.social
            .outbox
            .set_unsealed_follow(&mut self.store, user_id, is_pending)?;
        self.seal_follow_notice(user_id)
    }

    fn seal_follow_notice(&mut self, recipient: UserId) -> Result<()> {
        if !self.social.outbox.has_unsealed_follow(&recipient) || !self.is_device_linked() {
            return Ok(());
        }
        let devices = self.store.list_recipient_devices(&recipient)?;
        if devices.is_empty() {
            return Ok(());
        }
        let name = self.get_profile(self.get_user_id())?.name;
        let proof = self.prove_authority(&FollowNotice::compute_challenge(&recipient, &name))?;
        let keys = devices.iter().map(|device| device.encryption_key);
        let envelope = FollowNotice { name, proof }.seal(&recipient, keys, &mut self.rng);
        self.social
            .outbox
            .set_unsealed_follow(&mut self.store, recipient, false)?;
        self.send_notice(recipient, envelope)
    }
}

/// Returns the kind, the target and the claimed author of the target of a reply or like.
fn read_reaction(
    purpose: Option<&str>,
    content: &serde_json::Value,
) -> Option<(NotificationKind, Hash, Option<UserId>)> {
    match purpose? {
        POSTS_PURPOSE => threads::read_parent(content)
            .map(|(target_id, author)| (NotificationKind::Reply, target_id, author)),
        LIKES_PURPOSE => Some((
            NotificationKind::Like,
            content["target"].as_str()?.parse().ok()?,
            None,
        )),
        _ => None,
    }
}
