//! A keeper tells the author of an entry that it has dropped a file of that entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Instant, LogId, Topic, UserId};

use super::{Keeper, Reference};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The losses that no loss message has reported yet, each under its own encoding.
    const UNREPORTED_LOSSES: Table<Vec<u8>, Loss> = ("volatile/files/losses", Salvaged, User);
}

/// Losses wait at least this long, and loss messages are this far apart, so that one covers many.
const INBOX_MESSAGE_DELAY: Duration = Duration::from_millis(500);
const INBOX_MESSAGE_INTERVAL: Duration = Duration::from_secs(5);
/// A loss message about more entries names none, and applies to all.
const INBOX_MESSAGE_ENTRY_COUNT_MAX: usize = 240;

/// The author, topic, log and sequence of an entry.
type Loss = (UserId, Topic, LogId, u64);

/// The content of a loss message. Only a node that knows a group's id can tell that it refers to that group.
#[derive(Serialize, Deserialize)]
pub(crate) struct FileLossMessage {
    nonce: [u8; 8],
    /// Identifies the topic and the keeper.
    keeper_tag: [u8; 8],
    /// Each identifies a log and a sequence. An empty set stands for all entries.
    entry_tags: BTreeSet<[u8; 4]>,
}

#[derive(Default)]
pub(super) struct LossSchedule {
    pub(super) due_at: Option<Instant>,
    next_allowed_at: Instant,
}

/// Returns the first bytes of a hash of `value`.
pub(crate) fn compute_tag<const LENGTH: usize>(value: &impl Serialize) -> [u8; LENGTH] {
    let hash = compute_hash("shardfeed v1 file tag", &[&encode_value(value)]);
    std::array::from_fn(|index| hash.0[index])
}

impl App {
    /// Returns the name under which this node confirms the files of `topic`.
    pub(crate) fn get_local_keeper(&self, topic: Topic) -> Keeper {
        match topic {
            Topic::Group(group_id) if self.is_file_mirror(group_id) => {
                Keeper::Mirror(self.get_user_id())
            }
            Topic::Group(group_id) => self.get_own_keeper(group_id),
            _ if self.config.is_relay => Keeper::Relay(self.identity.get_peer_key()),
            _ => Keeper::Device,
        }
    }

    /// Records that this node lacks the file that it may have confirmed for `reference`.
    pub(super) fn record_file_loss(&mut self, reference: &Reference) -> Result<()> {
        let entry = reference.entry;
        let author = match (
            entry.topic,
            self.store.get_log(&entry.topic, &entry.log_id)?,
        ) {
            (Topic::User(author), _) => author,
            (_, Some(log)) => log.author,
            // The roster shows that this node has left the group.
            (_, None) => return Ok(()),
        };
        let loss: Loss = (author, entry.topic, entry.log_id, entry.sequence);
        self.schedule_loss_messages();
        Ok(self
            .store
            .put_row(UNREPORTED_LOSSES, &encode_value(&loss), &loss)?)
    }

    pub(super) fn schedule_loss_messages(&mut self) {
        let schedule = &mut self.attachments.losses;
        let due_at = (self.now + INBOX_MESSAGE_DELAY).max(schedule.next_allowed_at);
        schedule.due_at.get_or_insert(due_at);
    }

    pub(super) fn send_due_loss_messages(&mut self) -> Result<()> {
        let (now, schedule) = (self.now, &mut self.attachments.losses);
        if schedule.due_at.is_none_or(|due_at| due_at > now) {
            return Ok(());
        }
        schedule.due_at = Some(now + INBOX_MESSAGE_INTERVAL);
        if self.store.is_disk_full() {
            return Ok(());
        }
        let mut losses = BTreeMap::<_, Vec<_>>::new();
        for (key, (author, topic, log_id, sequence)) in self.store.list_rows(UNREPORTED_LOSSES)? {
            losses
                .entry((author, topic))
                .or_default()
                .push((log_id, sequence));
            self.store.delete_row(UNREPORTED_LOSSES, &key)?;
        }
        for ((author, topic), entries) in losses {
            let is_named = entries.len() <= INBOX_MESSAGE_ENTRY_COUNT_MAX;
            let inbox_message =
                self.build_file_loss_message(topic, if is_named { &entries } else { &[] });
            self.send_file_loss_message(author, &inbox_message)?;
            self.attachments.losses.next_allowed_at = now + INBOX_MESSAGE_INTERVAL;
        }
        self.attachments.losses.due_at = None;
        Ok(())
    }

    /// Builds the loss message for the files of `entries`, or of all entries of `topic` if that is empty.
    pub(crate) fn build_file_loss_message(
        &mut self,
        topic: Topic,
        entries: &[(LogId, u64)],
    ) -> FileLossMessage {
        let nonce: [u8; 8] = self.rng.random();
        FileLossMessage {
            nonce,
            keeper_tag: compute_tag(&(nonce, topic, self.get_local_keeper(topic))),
            entry_tags: entries
                .iter()
                .map(|entry| compute_tag(&(nonce, entry)))
                .collect(),
        }
    }

    /// Discards the confirmations that `inbox_messages` withdraw, and queues those files.
    pub(crate) fn handle_file_loss_messages(
        &mut self,
        inbox_messages: &[FileLossMessage],
    ) -> Result<()> {
        if inbox_messages.is_empty() {
            return Ok(());
        }
        let mut inbox_messages_by_keeper = BTreeMap::new();
        for reference in self.list_topic_references(true, None)? {
            let (topic, entry) = (
                reference.entry.topic,
                (reference.entry.log_id, reference.entry.sequence),
            );
            for &keeper in &reference.keepers {
                let matching = inbox_messages_by_keeper
                    .entry(encode_value(&(topic, keeper)))
                    .or_insert_with(|| {
                        Vec::from_iter(inbox_messages.iter().filter(|inbox_message| {
                            inbox_message.keeper_tag
                                == compute_tag(&(inbox_message.nonce, topic, keeper))
                        }))
                    });
                if matching.iter().any(|inbox_message| {
                    inbox_message.entry_tags.is_empty()
                        || inbox_message
                            .entry_tags
                            .contains(&compute_tag(&(inbox_message.nonce, entry)))
                }) {
                    self.handle_lost_copy(&reference.encode_key(), keeper)?;
                }
            }
        }
        Ok(())
    }

    /// The inbox may have dropped loss messages that this device has not read. Relays and mirrors are
    /// asked what they hold, and the confirmations of other keepers are discarded.
    pub(crate) fn handle_missed_loss_messages(&mut self) -> Result<()> {
        let mut mirrored_ids = BTreeSet::new();
        for reference in self.list_topic_references(true, None)? {
            for &keeper in &reference.keepers {
                match keeper {
                    // Each connection compares its inventory.
                    Keeper::Relay(_) => {}
                    Keeper::Mirror(_) => mirrored_ids.extend(reference.entry.get_group_id()),
                    Keeper::Device | Keeper::Member(_) => {
                        self.handle_lost_copy(&reference.encode_key(), keeper)?
                    }
                }
            }
        }
        (mirrored_ids.into_iter()).try_for_each(|group_id| self.request_full_audits(group_id))
    }
}
