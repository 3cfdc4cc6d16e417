//! Noticing that another copy of this device has written its logs.
//!
//! Entries are durable here before they are sent, so no peer can advance a log of the current
//! generation unless this store was rolled back or cloned.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use shardfeed_core::replica::{HeadChange, Origin, TopicChange};
use shardfeed_core::tree::TreeWriter;
use shardfeed_core::{DeviceId, LogId, Topic};
use shardfeed_store::{LogKind, LogRow};

use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The ids of the group logs that this device wrote and then deleted.
    const DELETED_OWN_LOGS: Table<LogId, ()> = ("deleted own logs/v1", Copied, User);
}

/// Caches the shards and logs of the current generation in each topic.
pub(super) type WrittenLogs = BTreeMap<Topic, BTreeSet<LogId>>;

impl App {
    /// Creates a writer for the current generation. It must not outlive the operation.
    pub(crate) fn create_tree_writer(&self) -> TreeWriter {
        TreeWriter::new(
            self.get_user_id(),
            self.identity.device.clone(),
            self.identity.record.generation,
        )
    }

    /// Abandons the current shards and logs. Later entries go to new ones.
    pub(crate) fn start_generation(&mut self) -> Result<()> {
        tracing::warn!(
            "another copy of this device has written its logs; starting a new generation"
        );
        self.identity.is_rolled_back = true;
        self.replace_generation()
    }

    /// Like [`Self::start_generation`], without a sign of a rollback.
    pub(crate) fn replace_generation(&mut self) -> Result<()> {
        self.identity.record.generation = self.rng.next_u64();
        self.identity.written_logs.clear();
        self.save_identity()
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.identity.record.generation
    }

    /// Acts as if a peer had shown that this store was restored from a backup.
    pub fn provision_restore(&mut self) -> Result<()> {
        self.start_generation()
    }

    /// Whether the store was found to be restored or rolled back since the node started.
    pub(crate) fn is_rolled_back(&self) -> bool {
        self.identity.is_rolled_back
    }

    /// Whether the user's public logs, among them the keyring, are all of the current generation of this
    /// device. They are not after a restore, or if a device has written that is not among `ignored_ids`.
    pub(crate) fn is_only_generation(&self, ignored_ids: &[DeviceId]) -> Result<bool> {
        let topic = Topic::User(self.get_user_id());
        for log in self.store.list_logs_of_kind(&topic, LogKind::Public)? {
            if !self.is_in_current_generation(&log)?
                && !ignored_ids.contains(&self.get_log_author(&log)?.device_id)
            {
                return Ok(false);
            }
        }
        Ok(!self.is_rolled_back())
    }

    /// Remembers the logs of `topic` that this device wrote, before they are deleted. Peers keep
    /// them, so writing one again from its start would fork it.
    pub(crate) fn mark_own_logs_deleted(&mut self, topic: &Topic) -> Result<()> {
        for log in self.store.list_author_logs(topic, &self.get_user_id())? {
            if log.head.sequence > 0 && self.is_in_current_generation(&log)? {
                self.store
                    .put_row(DELETED_OWN_LOGS, &log.head.log_id, &())?;
            }
        }
        Ok(())
    }

    /// Whether [`Self::mark_own_logs_deleted`] has marked `log_id`.
    pub(crate) fn is_own_log_deleted(&self, log_id: &LogId) -> Result<bool> {
        Ok(self.store.has_row(DELETED_OWN_LOGS, log_id)?)
    }

    pub(super) fn detect_rollback(&mut self, change: &TopicChange) -> Result<()> {
        let topic = change.topic;
        let may_hold_own_logs = match topic {
            Topic::User(user_id) | Topic::PrivateShards(user_id) => user_id == self.get_user_id(),
            Topic::Group(_) => true,
            Topic::Inbox(_) => false,
        };
        if change.origin == Origin::Local {
            if change
                .heads
                .iter()
                .any(|head| head.previous_sequence.is_none())
            {
                self.identity.written_logs.remove(&topic);
            }
        } else if may_hold_own_logs {
            for head in &change.heads {
                if self.is_written_here(topic, head)? {
                    self.start_generation()?;
                    break;
                }
            }
            self.handle_returned_entries(change)?;
        }
        Ok(())
    }

    /// A forwarder may return a group's entries that this device sent before it was rolled back.
    /// That does not show that any node stores them.
    fn handle_returned_entries(&mut self, change: &TopicChange) -> Result<()> {
        let is_forwarded = matches!(change.origin, Origin::Multicast(_) | Origin::BACKLOG);
        if self.identity.is_rolled_back && is_forwarded && matches!(change.topic, Topic::Group(_)) {
            for head in &change.heads {
                if let Some(log) = self.store.get_log(&change.topic, &head.head.log_id)?
                    && log.author == self.get_user_id()
                    && matches!(log.kind, LogKind::Group | LogKind::Membership)
                    && self.store.describe_leaf(&log)?.shard.device_id == self.get_device_id()
                {
                    self.clear_unconfirmed(change.topic)?;
                    self.record_local_write(change.topic, 0)?;
                    self.renew_receipt(change.topic);
                    break;
                }
            }
        }
        Ok(())
    }

    fn is_written_here(&mut self, topic: Topic, change: &HeadChange) -> Result<bool> {
        let log_id = &change.head.log_id;
        if change.previous_sequence.is_none() {
            let log = self.store.get_log(&topic, log_id)?;
            return log.map_or(Ok(false), |log| self.is_in_current_generation(&log));
        }
        if !self.identity.written_logs.contains_key(&topic) {
            let mut log_ids = BTreeSet::new();
            for log in self.store.list_author_logs(&topic, &self.get_user_id())? {
                if self.is_in_current_generation(&log)? {
                    log_ids.insert(log.head.log_id);
                }
            }
            self.identity.written_logs.insert(topic, log_ids);
        }
        Ok(self.identity.written_logs[&topic].contains(log_id))
    }

    fn is_in_current_generation(&self, log: &LogRow) -> Result<bool> {
        let shard = match log.kind {
            _ if log.author != self.get_user_id() => return Ok(false),
            LogKind::Shard => self.store.describe_shard(log)?,
            LogKind::Public | LogKind::Group | LogKind::Membership => {
                let leaf = self.store.describe_leaf(log)?;
                // Leaving a group deletes this device's message log, and rejoining fetches it.
                if matches!(log.topic, Topic::Group(group_id) if self.is_former_admission(group_id, leaf.instance))
                {
                    return Ok(false);
                }
                leaf.shard
            }
            _ => return Ok(false),
        };
        Ok((shard.device_id, shard.generation)
            == (self.get_device_id(), self.identity.record.generation))
    }
}
