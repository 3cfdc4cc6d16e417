//! Follows, and the subscriptions to other users' topics.

use std::collections::BTreeSet;

use serde::Serialize;
use shardfeed_core::{Selection, Subscription, Topic, UserId};
use shardfeed_sync::session::count_purposes;
use shardfeed_sync::session::limits::MAX_TABLE_PURPOSES;

use super::publish::parse_purpose;
use super::{POSTS_PURPOSE, PageRequest};
use crate::app::Action;
use crate::{App, Error, Event, Reason, Result};

/// The most users that one user follows.
pub const MAX_FOLLOW_COUNT: usize = 10_000;
/// The most purposes that one follow names. The longest such list fits a router subscription.
pub const MAX_FOLLOW_PURPOSE_COUNT: usize = 120;

/// A followed user.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Follow {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The chosen purposes, or null for every public purpose.
    pub purposes: Option<BTreeSet<String>>,
}

/// A page of follows.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct FollowList {
    /// The follows, ordered by user id.
    pub follows: Vec<Follow>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

/// Whether the followed user is told of a follow.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FollowMessage {
    Sent,
    Omitted,
}

impl App {
    /// Replicates the logs of `user_id` with `purposes`, or with every public purpose, on all of
    /// this user's devices. It replaces an earlier follow.
    pub fn follow_user(&mut self, user_id: UserId, purposes: Option<&[String]>) -> Result<()> {
        self.add_follow(user_id, purposes, FollowMessage::Sent)
    }

    pub(crate) fn add_follow(
        &mut self,
        user_id: UserId,
        purposes: Option<&[String]>,
        message: FollowMessage,
    ) -> Result<()> {
        let selection = purposes.map_or(Ok(Selection::AllPurposes), parse_selection)?;
        if user_id == self.get_user_id() {
            return Err(
                Reason::OwnUser.to_error(format!("user_id {user_id} is this device's own user"))
            );
        }
        if self.store.is_blocked(&user_id)? {
            return Err(Reason::UserBlocked
                .to_error(format!("user {user_id} is blocked; unblock the user first")));
        }
        if self.feed.follows.iter().len() >= MAX_FOLLOW_COUNT && !self.is_followed(&user_id) {
            return Err(Error::LimitExceeded(format!(
                "the limit of {MAX_FOLLOW_COUNT} follows is reached"
            )));
        }
        if count_purposes(&selection) > 0 {
            let others =
                (self.feed.follows.iter()).filter(|(followed_id, _)| **followed_id != user_id);
            let selections = others.map(|(_, selection)| selection).chain([&selection]);
            if selections.map(count_purposes).sum::<usize>() > MAX_TABLE_PURPOSES {
                return Err(Error::LimitExceeded(format!(
                    "all follows together would name more than {MAX_TABLE_PURPOSES} purposes"
                )));
            }
        }
        self.change_follow(user_id, Some(selection), message)
    }

    /// Stops following `user_id` and deletes that user's public logs from this device. A user who
    /// replied to or liked a post of this user remains a contact.
    pub fn unfollow_user(&mut self, user_id: UserId) -> Result<()> {
        self.change_follow(user_id, None, FollowMessage::Sent)
    }

    /// Lists the followed users.
    pub fn list_follows(&self, page: &PageRequest) -> Result<FollowList> {
        let mut follows =
            Vec::from_iter(
                self.feed
                    .follows
                    .iter()
                    .map(|(&user_id, selection)| Follow {
                        user_id,
                        purposes: match selection {
                            Selection::Purposes(purposes) => Some(purposes.clone()),
                            _ => None,
                        },
                    }),
            );
        let next = page.retain_page(&mut follows, |follow| follow.user_id)?;
        Ok(FollowList { follows, next })
    }

    /// Follows every public purpose of `user_ids` on this device only, without appending to a log.
    pub fn provision_follows(&mut self, user_ids: impl IntoIterator<Item = UserId>) -> Result<()> {
        user_ids
            .into_iter()
            .try_for_each(|user_id| self.apply_follow(user_id, Some(Selection::AllPurposes)))
    }

    fn change_follow(
        &mut self,
        user_id: UserId,
        selection: Option<Selection>,
        message: FollowMessage,
    ) -> Result<()> {
        if self.feed.follows.get(&user_id) == selection.as_ref() {
            return Ok(());
        }
        let was_followed = self.is_followed(&user_id);
        self.apply_follow(user_id, selection.clone())?;
        if was_followed != selection.is_some() && message == FollowMessage::Sent {
            self.set_follow_message(user_id, !was_followed)?;
        }
        self.share_follow(user_id, selection)
    }

    /// Sets or removes a follow on this device only.
    pub(crate) fn apply_follow(
        &mut self,
        user_id: UserId,
        selection: Option<Selection>,
    ) -> Result<()> {
        if self.feed.follows.get(&user_id) == selection.as_ref() {
            return Ok(());
        }
        let was_followed = self.feed.follows.set(&mut self.store, user_id, selection)?;
        if !self.is_followed(&user_id) || self.follows_all_purposes(&user_id) {
            self.remove_contact(user_id)?;
        }
        if was_followed {
            if !self.follows_all_purposes(&user_id) {
                self.report_unfollow(user_id)?;
            }
            self.restore_contact(user_id)?;
            self.purge_user(user_id)?;
        } else {
            self.handle_new_follow(user_id)?;
        }
        self.update_user_subscription(user_id);
        // The home timeline omits the stored posts of a contact.
        if self.store.read_topic_position(&Topic::User(user_id))? > 0 {
            self.emit_entries_event(Topic::User(user_id));
        }
        self.push_action(Action::Emit(Event::Follows));
        Ok(())
    }

    /// Sets whether the root head of `user_id` is replicated even if the user is not followed.
    pub(crate) fn set_root_interest(&mut self, user_id: UserId, is_interested: bool) {
        if self.feed.follows.set_root_interest(user_id, is_interested) {
            self.update_user_subscription(user_id);
        }
    }

    /// Sets which public logs of `user_id` are replicated even if the user is not followed.
    pub(crate) fn set_purpose_interest(&mut self, user_id: UserId, purposes: BTreeSet<String>) {
        if self.feed.follows.set_purpose_interest(user_id, purposes) {
            self.update_user_subscription(user_id);
        }
    }

    pub(super) fn load_follows(&mut self) -> Result<()> {
        self.feed.follows.load_follows(&self.store)?;
        for user_id in self.feed.follows.list_needed_users() {
            self.update_user_subscription(user_id);
        }
        Ok(())
    }

    pub(crate) fn is_followed(&self, user_id: &UserId) -> bool {
        self.feed.follows.get(user_id).is_some()
    }

    pub(crate) fn follows_all_purposes(&self, user_id: &UserId) -> bool {
        self.feed.follows.get(user_id) == Some(&Selection::AllPurposes)
    }

    /// Whether the posts of `user_id` are stored only because the user replied or was looked up.
    pub(super) fn is_only_contact(&self, user_id: &UserId) -> bool {
        self.social.get_contact_selection(user_id).is_some()
            && !matches!(self.feed.follows.get(user_id),
                Some(Selection::Purposes(purposes)) if purposes.contains(POSTS_PURPOSE))
    }

    /// Deletes the public logs of `user_id` that nothing needs any more.
    pub(crate) fn purge_user(&mut self, user_id: UserId) -> Result<()> {
        if user_id == self.get_user_id() || self.config.is_relay {
            return Ok(());
        }
        let contact = self.social.get_contact_selection(&user_id);
        let selection = self
            .feed
            .follows
            .compute_selection(&user_id, contact.map(|(selection, _)| selection));
        self.update_user_subscription(user_id);
        self.purge_unselected(Topic::User(user_id), selection.as_ref())
    }

    /// The identity module subscribes to this user's own topic, and a relay to every user's.
    pub(crate) fn update_user_subscription(&mut self, user_id: UserId) {
        if user_id == self.get_user_id() || self.config.is_relay {
            return;
        }
        let topic = Topic::User(user_id);
        let contact = self.social.get_contact_selection(&user_id);
        let contact_selection =
            contact.and_then(|(selection, is_subscribed)| is_subscribed.then_some(selection));
        // A subscriber forwards nothing, so a device without space for the logs selects only the root.
        let lacks_space = matches!(self.store.is_evicted(&topic), Ok(true))
            || matches!(self.store.check_budget(&user_id), Ok(Some(_)));
        self.push_action(
            match self
                .feed
                .follows
                .compute_selection(&user_id, contact_selection)
                .map(|selection| {
                    if lacks_space || matches!(self.store.is_blocked(&user_id), Ok(true)) {
                        Selection::Purposes(BTreeSet::new())
                    } else {
                        selection
                    }
                }) {
                Some(selection) => Action::Subscribe {
                    subscription: Subscription { topic, selection },
                    key: None,
                },
                None => Action::Unsubscribe(topic),
            },
        );
    }
}

fn parse_selection(purposes: &[String]) -> Result<Selection> {
    match purposes.len() {
        0 => Err(Error::InvalidArgument(
            "purposes is empty; omit it to follow every public purpose".into(),
        )),
        1..=MAX_FOLLOW_PURPOSE_COUNT => {
            let purposes = purposes.iter().map(|purpose| parse_purpose(purpose));
            purposes.collect::<Result<_>>().map(Selection::Purposes)
        }
        count => Err(Error::LimitExceeded(format!(
            "purposes has {count} elements, above the limit of {MAX_FOLLOW_PURPOSE_COUNT}"
        ))),
    }
}
