//! The message logs that the receiver of a handover stores and accepts.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Author, CutOff, OperationBody, Role, Standing, Visibility};
use shardfeed_core::replica::{HeadChange, Replica};
use shardfeed_core::{LogId, Topic, UserId};
use shardfeed_store::{LogKind, LogRow, Scope, Store};

use super::GroupValue;
use super::message::{GapStart, ManifestLog, Receipt};
use super::sender::MAX_MANIFEST_LOGS;
use crate::app::chat::is_barred_witness;
use crate::app::control::{
    BlindedHead, BlindedId, ControlSession, blind_id, create_protocol_error,
};
use crate::app::identity::DeviceState;
use crate::app::membership::MAX_CUT_OFFS;
use crate::app::messages::is_annotation;
use crate::{App, Result};

/// The sender for which this device has appended a witness follows it in the name of a topic's record.
const WITNESSED_RECORD_PREFIX: GroupValue<bool> = GroupValue::new(b"handover witnessed");
/// A handover adds no batch of late entries with which their membership would exceed this in unaccepted ones.
const MAX_UNACCEPTED_BYTES: usize = 4 << 20;

/// The group's logs by their blinded ids.
pub(super) type LogIndex = BTreeMap<BlindedId, LogRow>;

/// What became of a batch. Of several outcomes, the greatest applies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Import {
    /// It has only announcements and deletion proofs, which are kept with the entries that need them.
    Dependency,
    Stored,
    /// Some of its records were dropped.
    Partial,
    /// It is late, and no decision would make this device store it.
    Declined,
    /// It is late, and exceeds [`MAX_UNACCEPTED_BYTES`] until earlier entries are kept.
    AwaitingDecision,
    /// The revoked sender wrote it. It is stored once the revocation's cut-offs have arrived, so the
    /// sender must offer it again.
    AwaitingCutOff,
    /// The roster lacks its author.
    UnknownAuthor,
    /// The storage policy refused it.
    Refused,
}

/// Takes the logs of one sender.
pub(super) struct LogImporter {
    /// Whether this device witnesses the late entries that the sender had accepted.
    is_sender_trusted: bool,
    /// The user of a revoked sender. Nothing of it is taken from a log without a cut-off.
    revoked_user_id: Option<UserId>,
    witnessed_record_name: GroupValue<bool>,
    unwitnessed_prefixes: Vec<CutOff>,
    /// The last entry of each offered log of the sender's user that this device has accepted.
    pub(super) accepted_heads: Vec<BlindedHead>,
}

pub(super) fn index_logs(app: &App, session: &ControlSession) -> Result<LogIndex> {
    let logs = app.store.list_topic_logs(&Topic::Group(session.group_id))?;
    Ok(logs
        .into_iter()
        .map(|log| (blind_id(&session.handshake_hash, &log.head.log_id.0), log))
        .collect())
}

/// Returns where this device's copy of the `offered` log ends, or `None` if it has the offered head.
pub(super) fn find_gap(
    app: &mut App,
    session: &ControlSession,
    logs: &LogIndex,
    offered: &BlindedHead,
) -> Result<Option<GapStart>> {
    let Some(log) = logs.get(&offered.log_id) else {
        return Ok(Some(GapStart::FirstEntry));
    };
    if log.head.sequence < offered.sequence {
        let hash = blind_id(&session.handshake_hash, &log.head.hash.0);
        return Ok(Some(GapStart::AfterEntry(log.head.sequence, hash)));
    }
    let hash = app
        .store
        .get_head_hash(&log.topic, &log.head.log_id, offered.sequence)?
        .map(|hash| blind_id(&session.handshake_hash, &hash.0));
    Ok((hash != Some(offered.hash)).then_some(GapStart::FirstEntry))
}

/// Whether `sequences` of `log` has an entry other than a record, on which nobody decides.
fn needs_decision(store: &Store, log: &LogRow, sequences: RangeInclusive<u64>) -> Result<bool> {
    let mut is_needed = false;
    store.visit_entries(log.key, sequences, |entry| {
        is_needed = !is_annotation(&entry);
        match is_needed {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    })?;
    Ok(is_needed)
}

impl LogImporter {
    /// A departed member, a retired device and a removed mirror are trusted once. Without that bound,
    /// one could relay the messages of an excluded user for ever.
    pub(super) fn new(app: &mut App, session: &ControlSession, sender: &Author) -> Result<Self> {
        let (group_id, user_id) = (session.group_id, sender.membership.user_id);
        let roster = &app.load_membership_history(group_id)?.roster;
        let key = encode_value(&(sender.membership, sender.device_id));
        let name = WITNESSED_RECORD_PREFIX.with_suffix(&key);
        let is_uncut = roster.get_role(&sender.membership) == Some(Role::Mirror)
            || roster.get_visibility(sender, &LogId::default()) == Visibility::Visible;
        let is_last_admission = !matches!(roster.get_user_standing(&user_id),
            Standing::Removed(last) if last != sender.membership);
        let is_device_trusted = match session.peer_state {
            DeviceState::Live => !roster.is_device_barred(sender),
            state => state == DeviceState::Retired,
        };
        Ok(Self {
            is_sender_trusted: is_uncut
                && is_last_admission
                && is_device_trusted
                && !session.is_peer_member
                && !app.read_group_value(group_id, &name)?,
            revoked_user_id: (session.peer_state == DeviceState::Revoked).then_some(user_id),
            witnessed_record_name: name,
            unwitnessed_prefixes: Vec::new(),
            accepted_heads: Vec::new(),
        })
    }

    /// Imports a `batch` of the `offered` log if members accept its entries, or if a cut-off
    /// keeps them without effect until a decision.
    pub(super) fn import_batch(
        &self,
        app: &mut App,
        session: &ControlSession,
        offered: &ManifestLog,
        batch: &[u8],
    ) -> Result<Import> {
        let subscription = Topic::Group(session.group_id).into();
        let position = app.store.read_cursor().position;
        let savepoint = app.store.create_savepoint()?;
        let mut import_and_classify = || {
            let outcome = (app.store).import_batch(&subscription, batch, session.get_origin())?;
            let changes = app.store.list_changed_heads(&subscription, position)?;
            let mut import = match changes.is_empty() {
                true => Import::Stored,
                false => Import::Dependency,
            };
            for change in &changes {
                import = import.max(self.classify_change(app, session, offered, change)?);
            }
            tracing::debug!(group_id = ?session.group_id, ?import, ?outcome, "importing a handed-over batch");
            Ok(match import {
                _ if outcome.refused_author.is_some() => Import::Refused,
                Import::Stored if outcome.unlinked_count + outcome.refused_count > 0 => {
                    Import::Partial
                }
                Import::Dependency => Import::Declined,
                import => import,
            })
        };
        let import = import_and_classify();
        if matches!(import, Ok(Import::Stored | Import::Partial)) {
            app.store.release_savepoint(savepoint)?;
        } else {
            app.store.rollback_savepoint(savepoint)?;
        }
        import
    }

    fn classify_change(
        &self,
        app: &mut App,
        session: &ControlSession,
        offered: &ManifestLog,
        change: &HeadChange,
    ) -> Result<Import> {
        let (group_id, log_id) = (session.group_id, change.head.log_id);
        let log = match app.store.get_log(&Topic::Group(group_id), &log_id)? {
            // A tombstone deletes the marker of its proof, and a longer branch has another id.
            None => return Ok(Import::Dependency),
            Some(log) if log.scope == Scope::Always => {
                return Err(create_protocol_error("its entries change a membership log"));
            }
            Some(log) => log,
        };
        let history = app.load_membership_history(group_id)?;
        let (roster, is_revoked_user) = (&history.roster, self.revoked_user_id == Some(log.author));
        if log.kind != LogKind::Group {
            return Ok(match roster.get_user_standing(&log.author) {
                _ if is_revoked_user => Import::Declined,
                Standing::Active(..) => Import::Stored,
                Standing::Removed(membership) if history.has_left(membership) => Import::Stored,
                _ if self.is_sender_trusted => Import::Stored,
                _ if log.head.sequence == 0 => Import::Dependency,
                _ => Import::Declined,
            });
        }
        let author = app.get_log_author(&log)?;
        let is_known = roster.get_role(&author.membership).is_some()
            || roster.is_removed(&author.membership)
            || history.is_addition_void(&author);
        let visibility = history.get_message_visibility(&author, &log_id);
        let cut_off = match visibility {
            Visibility::Visible if !is_revoked_user => u64::MAX,
            Visibility::Until(cut_off) => cut_off.sequence,
            Visibility::Visible | Visibility::Hidden => 0,
        };
        let is_vouched = self.is_sender_trusted
            && is_known
            && blind_id(&session.handshake_hash, &log_id.0) == offered.head.log_id;
        let witnessed = roster.get_moderation().get_witnessed_prefixes(&log_id);
        let limit = (witnessed.iter().map(|prefix| prefix.head.sequence))
            .chain(is_vouched.then_some(offered.accepted_sequence))
            .fold(cut_off, u64::max);
        Ok(if change.previous_sequence.unwrap_or(0) < limit {
            Import::Stored
        } else if log.head.sequence == 0 {
            Import::Dependency
        } else if !is_known {
            Import::UnknownAuthor
        } else if visibility != Visibility::Visible
            && roster.get_role(&author.membership) != Some(Role::Mirror)
        {
            if app.count_unaccepted_bytes(group_id, author.membership)? <= MAX_UNACCEPTED_BYTES {
                Import::Stored
            } else if app.is_open_to_decision(group_id, &log)? {
                Import::AwaitingDecision
            } else {
                Import::Declined
            }
        } else if visibility == Visibility::Visible && session.peer == Some(author) {
            Import::AwaitingCutOff
        } else {
            Import::Declined
        })
    }

    /// Checks the `offered` log against the store. `import` is the outcome of its batches, if it had any.
    pub(super) fn check_log(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        logs: &LogIndex,
        (offered, import): (&ManifestLog, Option<Import>),
    ) -> Result<Receipt> {
        let log = (logs.get(&offered.head.log_id)).filter(|log| log.kind == LogKind::Group);
        // A fork moves the offered head to a branch, and a marker may be superseded. The store then
        // holds the item if it had or took every record of it.
        let may_lack_head = match log {
            Some(log) => log.fork_sequence.is_some(),
            None => offered.accepted_sequence == 0,
        };
        let is_stored = may_lack_head && import == Some(Import::Stored)
            || find_gap(app, session, logs, &offered.head)?.is_none();
        let is_required = self.is_sender_trusted && offered.accepted_sequence == 0;
        let is_declined = matches!(import, Some(Import::Declined | Import::AwaitingDecision));
        if !is_stored && (is_required || !is_declined) {
            return Ok(Receipt::Incomplete);
        }
        if let Some(log) = log.filter(|log| !is_stored && log.fork_sequence.is_none())
            && self.revoked_user_id != Some(log.author)
            && let agreed_sequence = app.find_agreed_sequence(session.group_id, log)?
            && log.head.sequence < offered.head.sequence.min(agreed_sequence)
        {
            return Ok(Receipt::Incomplete);
        }
        let accepted = match offered.accepted_branch {
            Some((log_id, sequence)) => (logs.get(&log_id))
                .filter(|log| log.kind == LogKind::Group)
                .map(|log| (log, sequence)),
            None => log.map(|log| (log, offered.accepted_sequence.min(log.head.sequence))),
        };
        if let Some((log, sequence)) = accepted.filter(|_| self.is_sender_trusted)
            && sequence > app.find_agreed_sequence(session.group_id, log)?
            && let author = app.get_log_author(log)?.membership
            && let history = app.load_membership_history(session.group_id)?
            && !(session.peer)
                .is_some_and(|peer| is_barred_witness(&history.roster, &peer.membership, &author))
            && let Some(entry) = app.store.list_entries_at(log, sequence)?.first()
        {
            // A branch follows its log in the manifests, and extends the prefix.
            (self.unwitnessed_prefixes).retain(|prefix| prefix.log_id != log.head.log_id);
            if self.unwitnessed_prefixes.len() == MAX_CUT_OFFS {
                return Ok(Receipt::Incomplete);
            }
            self.unwitnessed_prefixes.push(CutOff {
                log_id: log.head.log_id,
                sequence,
                hash: entry.hash,
            });
        }
        if let Some(log) = log {
            self.record_accepted_head(app, session, log, offered)?;
        }
        // A member that leaves passes on no log of which it has accepted nothing, so the sender keeps
        // offering what awaits a decision.
        let is_undecided = match log.filter(|_| !self.is_sender_trusted) {
            Some(log) => {
                let accepted_sequence = app.find_accepted_sequence(session.group_id, log)?;
                let last_sequence = offered.accepted_sequence.min(log.head.sequence);
                needs_decision(&app.store, log, accepted_sequence + 1..=last_sequence)?
            }
            None => false,
        };
        Ok(match is_stored && !is_undecided {
            true => Receipt::Complete,
            false if import == Some(Import::AwaitingDecision) => Receipt::AwaitingDecision,
            false => Receipt::WithoutLateEntries,
        })
    }

    /// It names no entry beyond the `offered` head, so the sender learns of no later one.
    fn record_accepted_head(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        log: &LogRow,
        offered: &ManifestLog,
    ) -> Result<()> {
        if session.peer.map(|peer| peer.membership.user_id) == Some(log.author)
            && self.accepted_heads.len() < MAX_MANIFEST_LOGS
            && let accepted_sequence = app.find_accepted_sequence(session.group_id, log)?
            && let sequence = accepted_sequence.min(offered.head.sequence)
            && let Some(entry) = app.store.get_entry(log.key, sequence)?
        {
            self.accepted_heads.push(BlindedHead {
                log_id: offered.head.log_id,
                sequence,
                hash: blind_id(&session.handshake_hash, &entry.hash.0),
            });
        }
        Ok(())
    }

    /// Makes every member accept the late entries that the sender had accepted.
    pub(super) fn append_witness(
        &mut self,
        app: &mut App,
        session: &ControlSession,
    ) -> Result<Receipt> {
        let (group_id, prefixes) = (
            session.group_id,
            std::mem::take(&mut self.unwitnessed_prefixes),
        );
        if prefixes.is_empty() {
            return Ok(Receipt::Complete);
        }
        let history = app.load_membership_history(group_id)?;
        if !app.may_witness(group_id, &history.roster)?
            || app.read_group_value(group_id, &self.witnessed_record_name)?
        {
            return Ok(Receipt::Incomplete);
        }
        app.write_group_value(group_id, &self.witnessed_record_name, &true)?;
        app.append_operation(group_id, OperationBody::Witness(prefixes))?;
        app.recompute_group_state(group_id)?;
        Ok(Receipt::Complete)
    }
}
