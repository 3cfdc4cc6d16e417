//! Messages beyond a cut-off.
//!
//! A remover names only what it holds. A device keeps showing what it had accepted before it learned
//! of the cut-off, and names that prefix in a witness so that every member shows it.

mod decisions;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::group::{
    Author, CutOff, Membership, OperationBody, Role, Roster, Standing, Visibility, WitnessedPrefix,
};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{GroupId, LogId, Topic};
use shardfeed_store::{LogKind, LogRow, Store};

use crate::app::Timer;
use crate::app::membership::{GroupState, MAX_CUT_OFFS, MembershipHistory, is_device_revoked};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a log that has a cut-off to the length of the prefix that this device has accepted.
    const ACCEPTED_PREFIXES: Table<LogId, u64> = ("accepted prefixes/v1", Copied, User);
    /// The groups in which this device has accepted more than any witness names.
    const PENDING_WITNESSES: Table<GroupId, GroupId> = ("pending witnesses/v1", Copied, User);
    /// Set once [`App::migrate_departed_member_messages`] has run.
    const DEPARTED_MEMBER_MIGRATION: Table<(), ()> = ("leaver message migration/v1", Copied, User);
}

/// A witness waits a random time of up to this much per member, so that few members write one.
const WITNESS_JITTER_PER_MEMBER: Duration = Duration::from_millis(200);
const WITNESS_JITTER_MAX: Duration = Duration::from_secs(30);

/// The lengths of the prefixes of a message log that has a cut-off.
struct LatePrefixes {
    cut_off: u64,
    /// What every member shows: the cut-off, or the longest witnessed prefix.
    agreed: u64,
}

fn find_late_prefixes(
    store: &Store,
    history: &MembershipHistory,
    author: &Author,
    log: &LogRow,
) -> Result<Option<LatePrefixes>> {
    let roster = &history.roster;
    let moderation = roster.get_moderation();
    let removal_cut_off = match history.get_message_visibility(author, &log.head.log_id) {
        Visibility::Visible => None,
        Visibility::Until(cut_off) => Some(measure_prefix(store, log, &cut_off)?),
        Visibility::Hidden => Some(0),
    };
    let is_member = roster.get_role(&author.membership) == Some(Role::Member);
    let restriction_cut_off = match moderation.get_posting_deadline(&author.membership) {
        Some(deadline) if is_member && log.activity_ms > deadline => {
            find_posting_cut_off(store, log, 0, deadline.saturating_add(1))?
        }
        _ => None,
    };
    let mute_cut_off = match moderation.get_mute(&log.author) {
        Some(mute) if is_member => {
            let cut_off = mute.get_cut_off(&log.head.log_id);
            let length = cut_off.map_or(Ok(0), |cut_off| measure_prefix(store, log, cut_off))?;
            find_posting_cut_off(store, log, length, 0)?
        }
        _ => None,
    };
    let posting_cut_off = restriction_cut_off.into_iter().chain(mute_cut_off).min();
    let Some(cut_off) = removal_cut_off.into_iter().chain(posting_cut_off).min() else {
        return Ok(None);
    };
    let mut agreed = cut_off;
    for prefix in moderation.get_witnessed_prefixes(&log.head.log_id) {
        if is_prefix_valid(store, roster, (author, log), prefix)? {
            // A member that may not post must not do so through a device that it has revoked, or
            // through a prefix that ends at a sequence that it has yet to write.
            let is_limited = prefix.requires_own_log
                || removal_cut_off.is_none() && !has_last_entry(store, log, &prefix.head)?;
            let limit = posting_cut_off.filter(|_| is_limited);
            // A muted one must not do so as its own witness either.
            let limit =
                limit.or(mute_cut_off.filter(|_| prefix.witness.membership.user_id == log.author));
            let length = measure_prefix(store, log, &prefix.head)?;
            agreed = agreed.max(length.min(limit.unwrap_or(u64::MAX)));
        }
    }
    Ok(Some(LatePrefixes { cut_off, agreed }))
}

/// Whether `witness` is the user of `author`, on whose late messages only an admin decides. That user's
/// devices show all that they wrote, which must not replace the decision after a new invitation.
pub(in crate::app) fn is_barred_witness(
    roster: &Roster,
    witness: &Membership,
    author: &Membership,
) -> bool {
    let moderation = roster.get_moderation();
    witness.user_id == author.user_id
        && (roster.is_excluded(author)
            || moderation.is_dismissed(author)
            || moderation.get_mute(&author.user_id).is_some()
                && roster.get_role(author) == Some(Role::Member))
}

/// Whether `prefix` counts for the message `log` of `author`.
fn is_prefix_valid(
    store: &Store,
    roster: &Roster,
    (author, log): (&Author, &LogRow),
    prefix: &WitnessedPrefix,
) -> Result<bool> {
    let (own, witness) = (author.membership, prefix.witness.membership);
    if prefix.requires_own_log
        && own != witness
        && (own.user_id != witness.user_id || roster.is_excluded(&own))
    {
        return Ok(false);
    }
    // Before its removal, a party could name a sequence that it writes only afterwards.
    Ok(roster.may_hold_keys(&prefix.witness) || has_last_entry(store, log, &prefix.head)?)
}

/// Whether `log` or one of its branches has the entry that `prefix` names.
fn has_last_entry(store: &Store, log: &LogRow, prefix: &CutOff) -> Result<bool> {
    let entries = store.list_entries_at(log, prefix.sequence)?;
    Ok(entries.iter().any(|entry| entry.hash == prefix.hash))
}

/// Returns the length of the prefix of `log` that `prefix` names.
fn measure_prefix(store: &Store, log: &LogRow, prefix: &CutOff) -> Result<u64> {
    let entry = store.get_entry(log.key, prefix.sequence)?;
    // The entry is on another branch. The fork proof will show where the two diverge.
    let is_on_branch = entry.is_some_and(|entry| entry.hash != prefix.hash);
    Ok(prefix.sequence.saturating_sub(is_on_branch.into()))
}

/// Returns the sequence before the first message of `log` that follows `sequence` and has a logical
/// clock of at least `clock_min`.
fn find_posting_cut_off(
    store: &Store,
    log: &LogRow,
    sequence: u64,
    clock_min: u64,
) -> Result<Option<u64>> {
    let mut cut_off = None;
    let sequences = sequence.saturating_add(1)..=log.head.sequence;
    store.visit_entries(
        log.key,
        sequences,
        |entry| match PayloadHeader::split_payload(&entry.payload) {
            Ok((header, _))
                if !entry.is_erased
                    && header.kind == EntryKind::Content
                    && header.logical_clock >= clock_min =>
            {
                cut_off = Some(entry.sequence - 1);
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        },
    )?;
    Ok(cut_off)
}

impl App {
    /// Marks the late entries of `log` and returns the last sequence that may be shown, or `None`
    /// if the log has no cut-off.
    pub(super) fn accept_late_entries(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
        author: &Author,
        log: &LogRow,
    ) -> Result<Option<u64>> {
        let (roster, key) = (&history.roster, log.head.log_id);
        let Some(prefixes) = find_late_prefixes(&self.store, history, author, log)? else {
            if self.store.get_late_cut_off(log)?.is_some() {
                self.store.set_late_cut_off(log, None)?;
                self.store.delete_row(ACCEPTED_PREFIXES, &key)?;
            }
            return Ok(None);
        };
        // Entries that arrive in one transaction with their cut-off were never shown.
        let stored = self.store.get_row(ACCEPTED_PREFIXES, &key)?;
        let previous = match stored {
            Some(accepted) => accepted,
            None if self.may_have_lost_removal(group_id, history, author, log) => 0,
            None => self.store.get_committed_sequence(log),
        };
        let accepted = previous.max(prefixes.agreed.min(log.head.sequence));
        // A device may have got a message in its erased form only, or the proof before the cut-off. It
        // cannot show that message, so all members must apply the deletion. A thief's awaits a decision
        // of its user, or becomes void.
        if !is_device_revoked(roster, author) {
            self.store.apply_late_tombstones(log)?;
        }
        if stored != Some(accepted) {
            self.store.put_row(ACCEPTED_PREFIXES, &key, &accepted)?;
        }
        self.store.set_late_cut_off(log, Some(prefixes.cut_off))?;
        if accepted.min(log.head.sequence) > prefixes.agreed
            && self.may_witness(group_id, roster)?
            && !is_barred_witness(
                roster,
                &self.get_stored_group(group_id)?.membership,
                &author.membership,
            )
        {
            self.store
                .put_row(PENDING_WITNESSES, &group_id, &group_id)?;
            self.schedule_witnesses()?;
        }
        Ok(Some(accepted))
    }

    /// Whether this node is a mirror that may have stored the entries of `log` only because it had lost
    /// the removal of `author`. It has shown none, so all that is not agreed can await a decision.
    fn may_have_lost_removal(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
        author: &Author,
        log: &LogRow,
    ) -> bool {
        let confirmations = &self.groups.mirrors.roster_confirmations;
        self.is_file_mirror(group_id)
            && history.get_message_visibility(author, &log.head.log_id) != Visibility::Visible
            && !confirmations.has_remaining_member(group_id, &history.roster, author)
    }

    /// Accepts the stored messages of departed members that only a restriction on posting hides. The
    /// receiver of a handover witnesses those, but did not up to release 0.3.0.
    pub(in crate::app) fn migrate_departed_member_messages(&mut self) -> Result<()> {
        if self.store.has_row(DEPARTED_MEMBER_MIGRATION, &())? || self.store.is_disk_nearly_full() {
            return Ok(());
        }
        for group_id in self.groups.registry.list_ids() {
            if !self.get_details(group_id)?.only_admins_post
                || (self.get_stored_group(group_id)?.require_role(Role::Member)).is_err()
            {
                continue;
            }
            let (history, topic) = (
                self.load_membership_history(group_id)?,
                Topic::Group(group_id),
            );
            let (roster, mut has_accepted) = (&history.roster, false);
            for log in self.store.list_logs_of_kind(&topic, LogKind::Group)? {
                let (author, log_id) = (self.get_log_author(&log)?, log.head.log_id);
                if history.has_left(author.membership)
                    && roster.get_user_standing(&log.author) == Standing::Removed(author.membership)
                    && roster.get_visibility(&author, &log_id) == Visibility::Visible
                    && !is_device_revoked(roster, &author)
                    && self.find_accepted_sequence(group_id, &log)? < log.head.sequence
                {
                    self.store
                        .put_row(ACCEPTED_PREFIXES, &log_id, &log.head.sequence)?;
                    has_accepted = true;
                }
            }
            if has_accepted {
                self.update_group_visibility(group_id)?;
            }
        }
        Ok(self.store.put_row(DEPARTED_MEMBER_MIGRATION, &(), &())?)
    }

    /// Returns the last sequence of the message `log` that every member accepts, which it may lack.
    pub(crate) fn find_agreed_sequence(&mut self, group_id: GroupId, log: &LogRow) -> Result<u64> {
        let (author, history) = (
            self.get_log_author(log)?,
            self.load_membership_history(group_id)?,
        );
        let prefixes = find_late_prefixes(&self.store, &history, &author, log)?;
        Ok(prefixes.map_or(u64::MAX, |prefixes| prefixes.agreed))
    }

    /// Returns the last stored sequence of the message `log` that this device has accepted.
    pub(in crate::app) fn find_accepted_sequence(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
    ) -> Result<u64> {
        let stored = self.store.get_row(ACCEPTED_PREFIXES, &log.head.log_id)?;
        let accepted = stored.unwrap_or_else(|| self.store.get_committed_sequence(log));
        Ok((accepted.max(self.find_agreed_sequence(group_id, log)?)).min(log.head.sequence))
    }

    /// Returns the last sequence that this device has accepted on a branch of the message `log`, or 0.
    pub(in crate::app) fn find_accepted_branch_sequence(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
    ) -> Result<u64> {
        let branches = self.store.list_branches(log)?;
        let sequence = branches.first().map_or(0, |longest| longest.head.sequence);
        if self.store.get_late_cut_off(log)?.is_none() {
            return Ok(sequence);
        }
        let agreed_sequence = self.find_agreed_sequence(group_id, log)?;
        Ok(sequence.min(agreed_sequence.max(self.store.get_branch_limit(log)?)))
    }

    pub(in crate::app) fn may_witness(&self, group_id: GroupId, roster: &Roster) -> Result<bool> {
        let author = self.get_own_author(group_id)?;
        Ok(self.get_stored_group(group_id)?.state == GroupState::Member
            && roster.may_hold_keys(&author)
            && roster.get_moderation().may_witness(&author))
    }

    /// Sets the timer of [`Self::append_pending_witnesses`], if it is needed and not set.
    pub(in crate::app) fn schedule_witnesses(&mut self) -> Result<()> {
        if !self.timers.contains_key(&Timer::Witnesses)
            && let Some((_, group_id)) = self.store.list_rows(PENDING_WITNESSES)?.pop()
        {
            let member_count = self
                .get_stored_group(group_id)
                .map_or(0, |record| record.member_count);
            let limit = (WITNESS_JITTER_PER_MEMBER * member_count as u32).min(WITNESS_JITTER_MAX);
            let delay = limit.mul_f64(self.rng.random());
            self.set_timer(Timer::Witnesses, delay);
        }
        Ok(())
    }

    /// Names the accepted prefixes that no other member's witness has covered meanwhile.
    pub(in crate::app) fn append_pending_witnesses(&mut self) -> Result<()> {
        for (key, group_id) in self.store.list_rows(PENDING_WITNESSES)? {
            self.store.delete_row(PENDING_WITNESSES, &key)?;
            if self.get_stored_group(group_id).is_err() || self.require_active_device().is_err() {
                continue;
            }
            let history = self.load_membership_history(group_id)?;
            let prefixes = self.list_unwitnessed_prefixes(group_id, &history)?;
            if !prefixes.is_empty() && self.may_witness(group_id, &history.roster)? {
                self.request_late_data(group_id, prefixes.iter().map(|prefix| prefix.log_id))?;
                self.append_operation(group_id, OperationBody::Witness(prefixes))?;
            }
        }
        Ok(())
    }

    fn list_unwitnessed_prefixes(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<Vec<CutOff>> {
        let (own, mut unwitnessed) = (self.get_stored_group(group_id)?.membership, Vec::new());
        for log in self
            .store
            .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?
        {
            let log_id = log.head.log_id;
            if let Some(accepted) = self.store.get_row(ACCEPTED_PREFIXES, &log_id)?
                && let Some(entry) = self
                    .store
                    .get_entry(log.key, accepted.min(log.head.sequence))?
                && let author = self.get_log_author(&log)?
                && !is_barred_witness(&history.roster, &own, &author.membership)
                && let Some(prefixes) = find_late_prefixes(&self.store, history, &author, &log)?
                && entry.sequence > prefixes.agreed
                && unwitnessed.len() < MAX_CUT_OFFS
            {
                unwitnessed.push(CutOff {
                    log_id,
                    sequence: entry.sequence,
                    hash: entry.hash,
                });
            }
        }
        Ok(unwitnessed)
    }
}
