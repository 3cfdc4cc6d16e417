//! Reaching users who do not follow each other: replies, likes, follows, threads and the directory.
//!
//! A device that replies, likes or follows puts an inbox message into the other user's inbox. That user's
//! devices then replicate the sender's public logs within a budget, so a reply is verified, deleted
//! and blocked like any other entry. `docs/protocol/inbox-messages.md` has the formats and limits.

pub(crate) mod absent_replies;
pub(crate) mod contacts;
mod deletions;
mod delivery;
mod directory;
pub(crate) mod evicted_notifications;
pub(crate) mod former_follows;
pub(crate) mod hints;
mod inbox_message;
mod losses;
pub(crate) mod notifications;
pub(crate) mod outbox;
mod own_posts;
mod positions;
pub(crate) mod repetitions;
mod threads;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::crypto::DecryptionKey;
use shardfeed_core::replica::{HeadChange, TopicChange};
use shardfeed_core::{Hash, Selection, Topic, UserId};
use shardfeed_store::{ContentEntry, EntryFilter, LogCache, Relation};

use self::contacts::Contacts;
pub(crate) use self::directory::DirectoryMessage;
pub use self::directory::{PeopleList, Person};
use self::inbox_message::{FollowMessage, Hint};
pub(super) use self::notifications::Record as NotificationRecord;
use self::notifications::{MAX_NOTIFICATIONS, Notifications, Record};
pub use self::notifications::{Notification, NotificationKind, NotificationList};
use self::outbox::Outbox;
pub use self::threads::{MAX_THREAD_ENTRIES, PostThread};
use super::feed::{Content, LIKES_PURPOSE, POSTS_PURPOSE, PROFILE_PURPOSE};
use super::{Action, Timer};
use crate::{App, Event, Result};

/// Why another module needs a user's inbox.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InboxInterest {
    /// To keep the envelopes of pending invitations in it.
    Write,
    /// To read the requests to join in it.
    Read,
}

/// The social module's state in memory.
#[derive(Default)]
pub(crate) struct Social {
    contacts: Contacts,
    deletion_queries: deletions::DeletionQueries,
    directory: directory::Directory,
    missing_ancestors: Vec<hints::MissingAncestor>,
    notifications: Notifications,
    outbox: Outbox,
    own_posts: own_posts::OwnPosts,
    repetition_timer: repetitions::RepetitionTimer,
    threads: threads::OpenThreads,
    uploads: uploads::InvitationUploads,
    /// The users whose inbox another module needs.
    inbox_interests: BTreeMap<UserId, InboxInterest>,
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
        self.enforce_social_limits()
    }

    pub(super) fn start_social(&mut self) -> Result<()> {
        self.social = Social {
            contacts: Contacts::load(&self.store)?,
            missing_ancestors: hints::load_missing_ancestors(&self.store)?,
            notifications: Notifications::load(&self.store)?,
            outbox: Outbox::load(&self.store, self.now)?,
            ..Social::default()
        };
        self.social.repetition_timer.restart(self.now);
        if self.config.is_relay {
            self.store
                .track_envelope_senders(self.wall_clock_ms.rotate_left(32));
        }
        if self.social.contacts.iter().next().is_some() {
            self.update_hinted_contacts()?;
            self.social.deletion_queries = deletions::DeletionQueries::new(self.now);
        }
        Ok(())
    }

    pub(super) fn handle_social_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        if self.config.is_relay {
            return Ok(());
        }
        let mut is_affected = false;
        for change in changes {
            match change.topic {
                Topic::User(user_id) if user_id == self.get_user_id() => {
                    for recipient in self.social.outbox.list_recipients() {
                        self.seal_follow_message(recipient)?;
                    }
                }
                Topic::User(user_id) => {
                    self.seal_follow_message(user_id)?;
                    self.refresh_known_name(user_id, &change.heads)?;
                    is_affected |=
                        self.social
                            .contacts
                            .charge_growth(&mut self.store, user_id, self.now)?;
                    self.handle_arrived_ancestors(user_id)?;
                }
                Topic::Inbox(user_id) => {
                    self.read_inbox_messages(user_id, &change.heads)?;
                    self.social
                        .outbox
                        .repeat_evicted(&mut self.store, user_id)?;
                    is_affected = true;
                }
                _ => {}
            }
        }
        if is_affected {
            self.enforce_social_limits()?;
        }
        Ok(())
    }

    /// Ends the subscriptions that expired or exceed a limit, and starts those that are due.
    pub(super) fn enforce_social_limits(&mut self) -> Result<()> {
        if self.social.uploads.handle_timeout(self.now) {
            self.update_invitee_inboxes();
        }
        self.repeat_due_envelopes()?;
        let changes = self
            .social
            .contacts
            .apply_limits(&mut self.store, self.now)?;
        for user_id in changes.evicted {
            self.purge_user(user_id)?;
        }
        self.social.deletion_queries.handle_timeout(self.now);
        for user_id in changes.toggled {
            if !self.social.contacts.is_subscribed(&user_id) {
                self.social
                    .deletion_queries
                    .insert_contact(user_id, self.now);
            }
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
            deletion_queries,
            outbox,
            repetition_timer,
            threads,
            uploads,
            ..
        } = &self.social;
        let deadlines = [
            contacts.poll_timeout(),
            deletion_queries.poll_timeout(),
            outbox.poll_timeout(),
            repetition_timer.poll_timeout(),
            threads.poll_timeout(),
            uploads.poll_timeout(),
        ];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            self.set_timer(Timer::Social, deadline.max(self.now) - self.now);
        }
    }

    /// Sets why the inbox of `user_id` is needed for an invitation.
    pub(crate) fn set_inbox_interest(&mut self, user_id: UserId, interest: Option<InboxInterest>) {
        match interest {
            Some(interest) => self.social.inbox_interests.insert(user_id, interest),
            None => self.social.inbox_interests.remove(&user_id),
        };
        self.update_inbox_subscription(user_id);
    }

    fn update_invitee_inboxes(&mut self) {
        for user_id in Vec::from_iter(self.social.inbox_interests.keys().copied()) {
            self.update_inbox_subscription(user_id);
        }
    }

    /// Whether the subscribed `topic` is replicated only with neighbouring devices, because it is an inbox
    /// that this device only writes to, and the relays get its envelopes as uploads.
    pub(crate) fn is_neighbour_topic(&self, topic: &Topic) -> bool {
        let social = &self.social;
        matches!(topic, Topic::Inbox(user_id)
            if social.inbox_interests.get(user_id) == Some(&InboxInterest::Write)
                && *user_id != self.get_user_id()
                && social.uploads.covers_recipient(*user_id)
                && !social.outbox.replicates_inbox(user_id)
                && !social.threads.contains_author(user_id))
    }

    fn update_inbox_subscription(&mut self, user_id: UserId) {
        if user_id == self.get_user_id() {
            return;
        }
        let topic = Topic::Inbox(user_id);
        let is_needed = self.social.inbox_interests.contains_key(&user_id)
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

    /// The caller must then run [`Self::enforce_social_limits`].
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

    fn read_inbox_messages(&mut self, owner: UserId, heads: &[HeadChange]) -> Result<()> {
        let is_own = owner == self.get_user_id();
        if !is_own && !self.social.threads.contains_author(&owner) {
            return Ok(());
        }
        let (mut envelopes, mut losses) = (Vec::new(), Vec::new());
        for change in heads {
            let Some(envelope) = self.store.get_envelope(&owner, &change.head.log_id)? else {
                continue;
            };
            losses.extend(inbox_message::decode_loss(&envelope).filter(|_| is_own));
            if let Some(hint) = Hint::decode(&envelope) {
                if is_own || self.social.threads.matches_hint(owner, &hint) {
                    self.add_contact(hint.author)?;
                }
                if is_own && hint.has_position() {
                    (self.social.deletion_queries).insert_contact(hint.author, self.now);
                }
            } else if is_own {
                envelopes.push(envelope);
            }
        }
        if is_own {
            self.update_hinted_contacts()?;
            self.read_follow_messages(&envelopes, &self.list_decryption_keys()?)?;
        }
        self.handle_loss_messages(losses)
    }

    /// The caller must then run [`Self::enforce_social_limits`].
    fn update_hinted_contacts(&mut self) -> Result<()> {
        let envelopes = self.store.list_envelopes(&self.get_user_id())?;
        let hints = (envelopes.iter()).filter_map(|(_, envelope)| Hint::decode(envelope));
        self.social.contacts.hinted_ids = hints.map(|hint| hint.author).collect();
        Ok(())
    }

    /// Reads the stored follow messages that were sealed to `key`, which a recovery has yielded.
    pub(crate) fn reopen_follow_messages(&mut self, key: &DecryptionKey) -> Result<()> {
        let stored = self.store.list_envelopes(&self.get_user_id())?;
        let envelopes = Vec::from_iter(stored.into_iter().map(|(_, envelope)| envelope));
        self.read_follow_messages(&envelopes, std::slice::from_ref(key))
    }

    /// Adds a notification for each follow message among `envelopes` that one of `keys` opens.
    fn read_follow_messages(
        &mut self,
        envelopes: &[Vec<u8>],
        keys: &[DecryptionKey],
    ) -> Result<()> {
        let (own_id, mut follows) = (self.get_user_id(), Vec::new());
        for envelope in envelopes {
            if let Some((user_id, name)) =
                (keys.iter()).find_map(|key| FollowMessage::open(&own_id, key, envelope))
                && self.accepts_notifications(&user_id)?
            {
                let record = Record::new(NotificationKind::Follow, user_id, None);
                follows.extend(self.add_notification(record)?);
                self.save_fallback_name(user_id, name)?;
            }
        }
        // A follow message is sealed only to the devices that its sender knew.
        self.share_notifications(&follows)
    }

    /// Adds `record` with the present time, if it is listable. Returns it if it is new.
    fn add_notification(&mut self, mut record: Record) -> Result<Option<Record>> {
        if !self.is_record_listable(&record)? {
            return Ok(None);
        }
        let notifications = &mut self.social.notifications;
        record.timestamp = notifications.select_timestamp(self.wall_clock_ms);
        let is_new = notifications.insert(&mut self.store, record.clone())?;
        self.push_action(Action::Emit(Event::Notifications));
        Ok(is_new.then_some(record))
    }

    fn is_record_listable(&self, record: &Record) -> Result<bool> {
        Ok(
            self.accepts_notifications(&record.user_id)?
                && !self.is_notification_evicted(record)?,
        )
    }

    fn accepts_notifications(&self, user_id: &UserId) -> Result<bool> {
        Ok(*user_id != self.get_user_id() && !self.store.is_blocked(user_id)?)
    }

    /// Adds the notifications that follow from indexing `item`, which has `content`.
    pub(crate) fn handle_indexed_reaction(
        &mut self,
        item: &ContentEntry,
        content: &Content,
    ) -> Result<()> {
        for record in self.list_reaction_records(item, content)? {
            self.add_notification(record)?;
        }
        Ok(())
    }

    /// Lists `item` if it answers or likes a post of this user. For such a post, it lists the replies and
    /// likes that were indexed before it.
    pub(in crate::app) fn list_reaction_records(
        &mut self,
        item: &ContentEntry,
        content: &Content,
    ) -> Result<Vec<Record>> {
        let (user_id, entry_id) = (self.get_user_id(), item.entry.hash);
        let (purpose, mut records) = (item.log.scope.as_purpose(), Vec::new());
        if item.log.author != user_id
            && let Some((kind, target_id, _)) = read_reaction(purpose, content)
            && (self.social.own_posts.read_ids(&mut self.store, user_id)?).contains(&target_id)
        {
            records.push(Record::new(
                kind,
                item.log.author,
                Some((entry_id, target_id)),
            ));
        }
        if item.log.author == user_id && purpose == Some(POSTS_PURPOSE) {
            records = self.list_post_reactions(entry_id)?;
        }
        Ok(records)
    }

    /// Lists the indexed replies and likes of the post `entry_id`.
    fn list_post_reactions(&mut self, entry_id: Hash) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        for (kind, relation, purpose) in [
            (
                NotificationKind::Reply,
                Relation::Reply(entry_id),
                POSTS_PURPOSE,
            ),
            (
                NotificationKind::Like,
                Relation::Like(entry_id),
                LIKES_PURPOSE,
            ),
        ] {
            let filter = EntryFilter {
                purpose: Some(purpose.into()),
                include_excerpts: true,
                ..EntryFilter::default()
            };
            let cache = &mut LogCache::default();
            for related in
                self.store
                    .list_related_entries(relation, &filter, cache, MAX_NOTIFICATIONS)?
            {
                let entry = self.store.get_entry(related.log, related.sequence)?;
                records.extend(
                    entry.map(|entry| {
                        Record::new(kind, related.author, Some((entry.hash, entry_id)))
                    }),
                );
            }
        }
        Ok(records)
    }

    /// Sets whether `user_id` has yet to be told that this user follows them.
    pub(crate) fn set_follow_message(&mut self, user_id: UserId, is_pending: bool) -> Result<()> {
        let is_pending = is_pending && !self.config.is_relay;
        self.social
            .outbox
            .set_unsealed_follow(&mut self.store, user_id, is_pending)?;
        self.seal_follow_message(user_id)
    }

    fn seal_follow_message(&mut self, recipient: UserId) -> Result<()> {
        if !self.social.outbox.has_unsealed_follow(&recipient) || !self.is_device_linked() {
            return Ok(());
        }
        let devices = self.store.list_recipient_devices(&recipient)?;
        if devices.is_empty() {
            return Ok(());
        }
        let name = self.get_profile(self.get_user_id())?.name;
        let proof = self.prove_authority(&FollowMessage::compute_challenge(&recipient, &name))?;
        let keys = devices.iter().map(|device| device.encryption_key);
        let envelope = FollowMessage { name, proof }.seal(&recipient, keys, &mut self.rng);
        self.social
            .outbox
            .set_unsealed_follow(&mut self.store, recipient, false)?;
        self.send_inbox_message(recipient, envelope)
    }
}

/// Returns the kind, the target and the claimed author of the target of a reply or like.
fn read_reaction(
    purpose: Option<&str>,
    content: &Content,
) -> Option<(NotificationKind, Hash, Option<UserId>)> {
    match purpose? {
        POSTS_PURPOSE => content
            .get_parent()
            .map(|(target_id, author)| (NotificationKind::Reply, target_id, author)),
        LIKES_PURPOSE => Some((NotificationKind::Like, content.get_liked_id()?, None)),
        _ => None,
    }
}
