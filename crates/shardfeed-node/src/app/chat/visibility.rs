//! Decides how much of each message log is shown.

mod unreadable_logs;

use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::group::{CutOff, HiddenContent, Role, Visibility};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::replica::Head;
use shardfeed_core::{GroupId, Topic};
use shardfeed_store::{LogKind, LogRow};

pub(in crate::app) use self::unreadable_logs::UnreadableLogs;
use crate::app::membership::is_device_revoked;
use crate::app::{Action, App};
use crate::{Event, Result};

impl App {
    /// Updates every message log of the group after its roster or keys changed.
    pub(crate) fn update_group_visibility(&mut self, group_id: GroupId) -> Result<()> {
        let mut has_changed = false;
        for mut log in self
            .store
            .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?
        {
            let previous = (log.get_visible_length(), log.visible_limit.is_some());
            self.update_log_visibility(group_id, &mut log, previous.0)?;
            has_changed |= (log.get_visible_length(), log.visible_limit.is_some()) != previous;
        }
        if has_changed && !self.is_own_devices_group(group_id) {
            self.push_action(Action::Emit(Event::Entries {
                author: None,
                group_id: Some(group_id),
            }));
        }
        Ok(())
    }

    /// Limits `log` to the prefix that this device has accepted and can decrypt, so that no
    /// list has a gap. Visible entries up to `checked_sequence` are not decrypted again.
    pub(in crate::app) fn update_log_visibility(
        &mut self,
        group_id: GroupId,
        log: &mut LogRow,
        checked_sequence: u64,
    ) -> Result<()> {
        let author = self.get_log_author(log)?;
        let history = self.load_membership_history(group_id)?;
        (history.get_departure_cut_offs()).save_cut_off(
            &mut self.store,
            &author.membership,
            log,
        )?;
        let roster = &history.roster;
        let visibility = history.get_message_visibility(&author, &log.head.log_id);
        let head = match visibility {
            Visibility::Until(CutOff {
                log_id,
                sequence,
                hash,
            }) if is_device_revoked(roster, &author) => Some(Head {
                log_id,
                sequence,
                hash,
            }),
            _ => None,
        };
        self.store.set_message_cutoff(log, head)?;
        let mut limit = self.accept_late_entries(group_id, &history, &author, log)?;
        let record_limit = self.update_record_limit(group_id, &history, (&author, log), limit)?;
        if self.is_author_hidden(log)? {
            limit = Some(0);
        } else if let (Some(limit), Visibility::Visible) = (limit, visibility) {
            // A restriction on posting limits the messages of a member, and not its name.
            let sequences = limit.max(checked_sequence) + 1..=log.head.sequence;
            self.apply_entries(group_id, log, sequences, record_limit)?;
        }
        let first_sequence = checked_sequence.min(log.get_visible_length()) + 1;
        let sequences = first_sequence..=limit.unwrap_or(u64::MAX).min(log.head.sequence);
        let unreadable_sequence = self.apply_entries(group_id, log, sequences, record_limit)?;
        if (unreadable_sequence.is_some() || log.visible_limit.is_some())
            && UnreadableLogs::load(&self.store, group_id)?.set_unreadable(
                &mut self.store,
                log.head.log_id,
                unreadable_sequence.is_some(),
            )?
        {
            self.emit_group_event(group_id);
        }
        let limit = unreadable_sequence.map(|sequence| sequence - 1).or(limit);
        if log.visible_limit == Some(0) && limit != Some(0) {
            self.migrate_hidden_log(log)?;
        }
        let previous_limit = log.visible_limit;
        self.store.set_visible_limit(log, limit)?;
        if let Some(previous_limit) = previous_limit
            && previous_limit < log.get_visible_length()
        {
            self.audit_shown_files(group_id, log, previous_limit)?;
        }
        // Neither hiding nor a missing key suspends a deletion.
        if limit.is_some() && !roster.is_device_barred(&author) {
            self.store.apply_late_tombstones(log)?;
        }
        // Settings merge in any order, so those on the branches of a fork apply too.
        if limit.is_none() && log.fork_sequence.is_some() && self.is_own_devices_group(group_id) {
            for change in self.open_branch_entries(group_id, log)? {
                self.import_shared_state(author.device_id, &change)?;
            }
        }
        Ok(())
    }

    /// Whether `log` is a message log whose author an admin has hidden.
    pub(crate) fn is_author_hidden(&mut self, log: &LogRow) -> Result<bool> {
        let Some(group_id) = log.get_group_id() else {
            return Ok(false);
        };
        let history = self.load_membership_history(group_id)?;
        let hidden = history.roster.get_moderation().get_hidden_content();
        Ok(hidden.contains(&HiddenContent::Author(log.author)))
    }

    /// Whether a restriction on posting may cut `log` off before its excerpt. Only the prefix shows where.
    pub(crate) fn is_excerpt_restricted(&mut self, log: &LogRow) -> Result<bool> {
        let Some(group_id) = log.get_group_id() else {
            return Ok(false);
        };
        let membership = self.get_log_author(log)?.membership;
        let roster = &self.load_membership_history(group_id)?.roster;
        let moderation = roster.get_moderation();
        Ok(roster.get_role(&membership) == Some(Role::Member)
            && (moderation.get_posting_deadline(&membership).is_some()
                || moderation.get_mute(&log.author).is_some()))
    }

    /// Applies the names and settings in `sequences` of `log`, and the records up to `record_limit`. It
    /// stops at the first entry that no key opens, and returns the sequence of that entry.
    fn apply_entries(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
        sequences: RangeInclusive<u64>,
        record_limit: u64,
    ) -> Result<Option<u64>> {
        // A mirror shows nothing, and a limit would keep it from applying tombstones.
        if sequences.is_empty() || self.is_file_mirror(group_id) {
            return Ok(None);
        }
        let (mut shared_changes, mut annotations) = (Vec::new(), Vec::new());
        let (keys, mut unreadable_sequence) = (&self.get_stored_group(group_id)?.keys, None);
        self.store.visit_entries(log.key, sequences, |entry| {
            if !entry.is_erased
                && let Ok((header, body)) = PayloadHeader::split_payload(&entry.payload)
                && matches!(header.kind, EntryKind::Content | EntryKind::Annotation)
            {
                let Some(content) = keys.open_content(&log.author, body) else {
                    unreadable_sequence = Some(entry.sequence);
                    return ControlFlow::Break(());
                };
                if header.kind == EntryKind::Annotation {
                    annotations.push((entry.sequence, header, content));
                } else if self.is_own_devices_group(group_id) {
                    shared_changes.push(content);
                }
            }
            ControlFlow::Continue(())
        })?;
        for (sequence, header, content) in annotations {
            if sequence <= record_limit {
                self.index_record(group_id, log, sequence, header, &content)?;
            }
            let author = self.get_log_author(log)?.membership;
            self.apply_annotation(group_id, author, header, &content)?;
        }
        for change in shared_changes {
            self.import_shared_state(self.get_log_author(log)?.device_id, &change)?;
        }
        Ok(unreadable_sequence)
    }

    fn open_branch_entries(&self, group_id: GroupId, log: &LogRow) -> Result<Vec<Vec<u8>>> {
        let mut contents = Vec::new();
        for branch in self.store.list_branches(log)? {
            for entry in self.store.read_entries(branch.key, 1..=u64::MAX)? {
                if let Ok((_, body)) = PayloadHeader::split_payload(&entry.payload) {
                    contents.extend(self.open_group_content(group_id, log.author, body)?);
                }
            }
        }
        Ok(contents)
    }
}
