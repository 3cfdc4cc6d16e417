//! The stored feed of alerts: a log that keeps only the last change of each chat.

use std::collections::BTreeMap;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, SeededRng};
use shardfeed_store::{LogKey, Store};

use crate::Result;
use crate::app::settings::ChatId;

shardfeed_store::define_tables! {
    const FEED_HEAD: Table<(), FeedHead> = ("volatile/alert feed head", Derived, User);
    const CHAT_ALERTS: Table<Hash, ChatAlert> = ("volatile/chat alerts", Derived, User);
    const NOTICE_ALERT: Table<(), NoticeAlert> = ("volatile/notice alert", Derived, User);
}

/// An alert is withdrawn once this many of its newest messages are read or deleted.
const MAX_REFERENCE_COUNT: usize = 32;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FeedHead {
    /// Random, so that a cursor from before a rebuild or of another device is recognized.
    feed_id: u32,
    /// The sequence of the last change.
    sequence: u64,
    /// The position in the order of visibility up to which the entries were examined.
    pub(super) position: u64,
}

/// The feed's id, the store's id and the last sequence that the client has.
pub(super) type FeedCursor = (u32, u32, u64);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct MessageReference {
    pub(super) group_id: GroupId,
    pub(super) log: LogKey,
    pub(super) sequence: u64,
    pub(super) entry_id: Hash,
    /// The feed's sequence at which it raised the alert, or `None` until it has.
    pub(super) raised_sequence: Option<u64>,
}

/// What a client shows for a chat.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Shown {
    message_id: Option<Hash>,
    mention_id: Option<Hash>,
    admission: Option<u32>,
    edit_versions: [Option<u64>; 2],
}

/// It holds no text, so a deletion has nothing to erase here.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ChatAlert {
    /// Any group of the chat.
    pub(super) group_id: GroupId,
    /// Unread messages without a mention, oldest first.
    pub(super) messages: Vec<MessageReference>,
    /// Unread messages that mention the user, oldest first.
    pub(super) mentions: Vec<MessageReference>,
    /// The admission of the unanswered invitation, and the sequence at which it raised the alert.
    pub(super) invitation: Option<(u32, u64)>,
    /// The sequence of the last change, or 0 if no client has seen the alert.
    pub(super) sequence: u64,
    shown: Option<Shown>,
}

impl ChatAlert {
    pub(super) fn add_message(&mut self, reference: MessageReference, is_mention: bool) {
        let references = match is_mention {
            true => &mut self.mentions,
            false => &mut self.messages,
        };
        if references.len() == MAX_REFERENCE_COUNT {
            references.remove(0);
        }
        references.push(reference);
    }

    pub(super) fn is_active(&self) -> bool {
        self.shown.is_some()
    }

    /// Gives the alert the next sequence of `head` if a client must show something else.
    /// `admission` is that of the chat's unanswered invitation, and `edit_versions` are those of the
    /// last message and the last mention.
    pub(super) fn publish(
        &mut self,
        head: &mut FeedHead,
        admission: Option<u32>,
        edit_versions: [Option<u64>; 2],
    ) {
        let get_last_id = |references: &[MessageReference]| Some(references.last()?.entry_id);
        let shown = Some(Shown {
            message_id: get_last_id(&self.messages),
            mention_id: get_last_id(&self.mentions),
            admission,
            edit_versions,
        })
        .filter(|shown| shown.message_id.or(shown.mention_id).is_some() || admission.is_some());
        if shown == self.shown {
            return;
        }
        head.sequence += 1;
        (self.shown, self.sequence) = (shown, head.sequence);
        for reference in self.messages.iter_mut().chain(&mut self.mentions) {
            reference.raised_sequence.get_or_insert(head.sequence);
        }
        if self.invitation.map(|(admission, _)| admission) != admission {
            self.invitation = admission.map(|admission| (admission, head.sequence));
        }
    }
}

/// The one alert for the unread urgent notices.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct NoticeAlert {
    /// The notice that it shows, and whether an all-clear has ended that.
    shown: Option<(Hash, bool)>,
    /// The sequence of the last change.
    pub(super) sequence: u64,
    /// The sequence at which it last showed another notice.
    pub(super) raised_sequence: u64,
}

impl NoticeAlert {
    /// Gives the alert the next sequence of `head` if a client must show something else.
    pub(super) fn publish(&mut self, head: &mut FeedHead, shown: Option<(Hash, bool)>) {
        if shown != self.shown {
            head.sequence += 1;
            if shown.map(|(id, _)| id) != self.shown.map(|(id, _)| id) {
                self.raised_sequence = head.sequence;
            }
            (self.shown, self.sequence) = (shown, head.sequence);
        }
    }
}

/// The feed in memory, during one update or query.
#[derive(Clone)]
pub(super) struct AlertTable {
    pub(super) head: FeedHead,
    pub(super) alerts: BTreeMap<ChatId, ChatAlert>,
    pub(super) notice: NoticeAlert,
}

impl AlertTable {
    pub(super) fn load(store: &Store) -> Result<Self> {
        let rows = store.list_rows(CHAT_ALERTS)?.into_iter();
        Ok(Self {
            head: store.get_row(FEED_HEAD, &())?.unwrap_or_default(),
            alerts: rows.map(|(id, alert)| (ChatId(id), alert)).collect(),
            notice: store.get_row(NOTICE_ALERT, &())?.unwrap_or_default(),
        })
    }

    /// Writes what differs from `saved`, and returns whether the feed has a new change.
    pub(super) fn save(
        mut self,
        store: &mut Store,
        rng: &mut SeededRng,
        saved: &Self,
    ) -> Result<bool> {
        for (chat_id, alert) in &self.alerts {
            if saved.alerts.get(chat_id) != Some(alert) {
                store.put_row(CHAT_ALERTS, &chat_id.0, alert)?;
            }
        }
        if self.notice != saved.notice {
            store.put_row(NOTICE_ALERT, &(), &self.notice)?;
        }
        if self.head.feed_id == 0 {
            self.head.feed_id = rng.random_range(1..=u32::MAX);
        }
        if self.head != saved.head {
            store.put_row(FEED_HEAD, &(), &self.head)?;
        }
        Ok(self.head.sequence != saved.head.sequence)
    }

    pub(super) fn get_alert_mut(&mut self, chat_id: ChatId, group_id: GroupId) -> &mut ChatAlert {
        let alert = self.alerts.entry(chat_id).or_default();
        alert.group_id = group_id;
        alert
    }

    pub(super) fn get_cursor(&self, store: &Store) -> FeedCursor {
        // Every restore renews the lower 32 bits.
        let store_id = store.read_cursor().incarnation as u32;
        (self.head.feed_id, store_id, self.head.sequence)
    }

    /// Returns the sequence of `cursor`, unless it is from another history of the feed.
    pub(super) fn resolve_cursor(&self, store: &Store, cursor: FeedCursor) -> Option<u64> {
        let (feed_id, store_id, sequence) = self.get_cursor(store);
        // A read before the first update has no `feed_id`. Every change of the feed follows it.
        let is_same_feed = cursor.0 == feed_id || (cursor.0, cursor.2) == (0, 0);
        (is_same_feed && cursor.1 == store_id && cursor.2 <= sequence).then_some(cursor.2)
    }
}
