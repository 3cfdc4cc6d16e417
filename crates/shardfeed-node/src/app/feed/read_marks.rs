//! How far the user has read each message log, shared among the user's devices.
//!
//! Marks only advance, so they merge in any order. They stay out of the keyring, whose entries show
//! a relay when they were written.

use std::collections::BTreeMap;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{GroupId, Topic};
use shardfeed_store::{EntryCursor, EntryRange, LogKind, LogRow, Order};

use super::EntryQuery;
use crate::app::Action;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    const READ_MARKS: Table<GroupId, BTreeMap<LogPrefix, u64>> =
        ("volatile/read marks", Salvaged, User);
    /// Has the groups whose stored marks are all in the own-devices group.
    const SHARED_READ_MARKS: Table<GroupId, ()> = ("volatile/shared read marks", Derived, User);
}

/// Starts an entry of the own-devices group that holds marks. Settings start with their version.
const ENTRY_TAG: u8 = u8::MAX;
const MAX_MARKS_PER_ENTRY: usize = 4096;

type LogPrefix = [u8; 8];

/// The last sequence that was read in each log of one group.
#[derive(Default, PartialEq)]
pub(super) struct ReadMarks(BTreeMap<LogPrefix, u64>);

fn compute_prefix(log: &LogRow) -> LogPrefix {
    std::array::from_fn(|index| log.head.log_id.0[index])
}

impl ReadMarks {
    pub(super) fn get_sequence(&self, log: &LogRow) -> u64 {
        self.0.get(&compute_prefix(log)).copied().unwrap_or(0)
    }
}

impl App {
    pub(super) fn load_read_marks(&self, group_id: GroupId) -> Result<ReadMarks> {
        Ok(ReadMarks(
            self.store
                .get_row(READ_MARKS, &group_id)?
                .unwrap_or_default(),
        ))
    }

    /// Marks the visible messages of the group as read, on all of the user's devices. `through` is
    /// the last of them, or `None` for all.
    pub(super) fn advance_read_marks(
        &mut self,
        group_id: GroupId,
        through: Option<EntryCursor>,
    ) -> Result<()> {
        let (topic, stored) = (Topic::Group(group_id), self.load_read_marks(group_id)?);
        let has_excerpts = self.store.read_excerpt_activity(&topic)?.is_some();
        let mut logs = self.store.list_logs_of_kind(&topic, LogKind::Group)?;
        logs.retain(|log| {
            log.author != self.get_user_id()
                && (has_excerpts || stored.get_sequence(log) < log.head.sequence)
        });
        let mut marks = Vec::new();
        for log in &logs {
            let sequence = self.store.find_sequence_through(log, through)?;
            marks.push((compute_prefix(log), sequence));
        }
        let mut unshared = self.merge_read_marks(group_id, marks)?;
        if !self.shares_read_state() {
            self.store.delete_row(SHARED_READ_MARKS, &group_id)?;
        } else if !self.store.has_row(SHARED_READ_MARKS, &group_id)? {
            self.store.put_row(SHARED_READ_MARKS, &group_id, &())?;
            unshared = Vec::from_iter(self.load_read_marks(group_id)?.0);
        }
        self.append_read_marks(group_id, &unshared)
    }

    /// Advances the stored marks to the messages that were visible at `position`.
    pub(super) fn derive_read_marks(&mut self, group_id: GroupId, position: u64) -> Result<()> {
        let mut marks = Vec::new();
        for log in (self.store).list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)? {
            if log.author != self.get_user_id() {
                let sequence = self.store.find_sequence_at_position(&log, position)?;
                marks.push((compute_prefix(&log), sequence));
            }
        }
        if !self.merge_read_marks(group_id, marks)?.is_empty() {
            self.store.delete_row(SHARED_READ_MARKS, &group_id)?;
        }
        Ok(())
    }

    /// Publishes the marks of every group, for a device that was just linked.
    pub(crate) fn publish_read_marks(&mut self) -> Result<()> {
        for group_id in self.store.list_stored_groups()? {
            let marks = Vec::from_iter(self.load_read_marks(group_id)?.0);
            self.append_read_marks(group_id, &marks)?;
        }
        Ok(())
    }

    /// Merges an entry of the own-devices group. Returns whether it holds marks.
    pub(crate) fn import_read_marks(&mut self, bytes: &[u8]) -> Result<bool> {
        let Ok((ENTRY_TAG, group_id, marks)) = decode_value(bytes) else {
            return Ok(false);
        };
        if !self.merge_read_marks(group_id, marks)?.is_empty() {
            self.push_action(Action::Emit(Event::Group { group_id }));
        }
        Ok(true)
    }

    /// Stores and returns those of `marks` that are ahead of the stored ones.
    fn merge_read_marks(
        &mut self,
        group_id: GroupId,
        mut marks: Vec<(LogPrefix, u64)>,
    ) -> Result<Vec<(LogPrefix, u64)>> {
        let ReadMarks(mut stored) = self.load_read_marks(group_id)?;
        marks.retain(|(prefix, sequence)| *sequence > stored.get(prefix).copied().unwrap_or(0));
        if !marks.is_empty() {
            stored.extend(marks.iter().copied());
            self.store.put_row(READ_MARKS, &group_id, &stored)?;
            self.record_chat_read(group_id)?;
        }
        Ok(marks)
    }

    /// Whether another device reads what this one has marked, now or after a recovery from a mirror.
    pub(crate) fn shares_read_state(&self) -> bool {
        self.is_device_linked() && (self.has_other_live_device() || self.has_own_devices_mirror())
    }

    fn has_own_devices_mirror(&self) -> bool {
        self.get_own_devices_group_id().is_some_and(|group_id| {
            self.list_mirror_ids(group_id)
                .is_ok_and(|mirror_ids| !mirror_ids.is_empty())
        })
    }

    /// Marks a group as read up to the user's last message after its first sync, if no mirror can
    /// supply the marks of a lost device. A linked device gets them from the primary.
    pub(crate) fn infer_read_marks(&mut self, group_id: GroupId) -> Result<()> {
        if self.has_own_devices_mirror()
            || self.require_primary().is_err()
            || !self.load_read_marks(group_id)?.0.is_empty()
        {
            return Ok(());
        }
        let filter = self.create_entry_filter(&EntryQuery {
            author: Some(self.get_user_id()),
            group_id: Some(group_id),
            ..EntryQuery::default()
        });
        match self
            .store
            .list_entries(&filter, EntryRange::new(Order::NewestFirst, 1))?
            .items
            .pop()
        {
            Some(message)
                if self.get_log_author(&message.log)?.device_id != self.get_device_id() =>
            {
                self.advance_read_marks(group_id, Some(message.cursor))
            }
            _ => Ok(()),
        }
    }

    fn append_read_marks(&mut self, group_id: GroupId, marks: &[(LogPrefix, u64)]) -> Result<()> {
        if self.prepare_read_state_entry()? {
            for chunk in marks.chunks(MAX_MARKS_PER_ENTRY) {
                self.append_shared_state(&encode_value(&(ENTRY_TAG, group_id, chunk)))?;
            }
        }
        Ok(())
    }
}
