//! A member's or a mirror's side of a handover.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::group::{Author, Change, EpochId, EpochKey, OperationBody, Role, Standing};
use shardfeed_core::replica::Replica;
use shardfeed_core::{GroupId, Hash, Topic};
use shardfeed_store::{LogKind, LogRow, Scope};

use super::files::SealedFile;
use super::message::{Gap, GapStart, HandoverMessage, Item};
use super::sender::{MAX_OFFERED_FILES, MAX_OFFERED_LOGS};
use super::{Handover, find_shown_limit, iter_remaining_members};
use crate::app::groups::GroupState;
use crate::app::groups::control::ControlSession;
use crate::app::groups::control_message::{
    BlindedHead, BlindedId, blind_id, create_protocol_error,
};
use crate::app::groups::ledger::Ledger;
use crate::{App, Result};

/// The most epochs of a group that members record for removed parties, which can invent any number.
const MAX_ADOPTED_EPOCHS: usize = 256;
const UNMATCHED_REMOVAL_DIGEST: Hash = Hash([u8::MAX; 32]);

/// A requested item.
enum Download {
    Log(BlindedHead),
    Marker,
    File(Box<SealedFile>),
}

/// What became of a batch.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Import {
    Stored,
    /// No member would show its entries, so they need no holder.
    Unneeded,
    /// The roster lacks its author.
    UnknownAuthor,
    /// The storage policy refused it.
    Refused,
}

#[derive(Default)]
pub(in crate::app::groups) struct Receiver {
    /// The requested items of the last offer, by index.
    downloads: BTreeMap<usize, Download>,
    /// Whether an item of an earlier offer was not stored.
    is_incomplete: bool,
    /// The number of readable epochs when an offered file first matched no entry. A key that arrives
    /// later may open an entry that names it.
    epoch_count_at_mismatch: Option<usize>,
}

impl App {
    /// Returns the answer to a `peer` whose hello announces a handover, if it gets one.
    /// `is_behind` tells that the peer holds operations, and so perhaps members, unknown here.
    pub(in crate::app::groups) fn answer_handover(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        is_behind: bool,
    ) -> Result<Option<HandoverMessage>> {
        let group_id = session.group_id;
        let state = self.get_record(group_id)?.state;
        let mut leaver_ids = vec![peer.membership.user_id];
        match state {
            _ if self.get_peer_standing(group_id, peer)? == Standing::Revoked => return Ok(None),
            _ if peer.membership.user_id == self.get_user_id() => return Ok(None),
            GroupState::Left => leaver_ids.push(self.get_user_id()),
            GroupState::Member => {}
            _ => return Ok(None),
        }
        let ledger = self.load_ledger(group_id)?;
        let mut member_ids = iter_remaining_members(&ledger.roster, &leaver_ids);
        let is_empty = member_ids.next().is_none() || self.read_progress(group_id)?.is_group_empty;
        if is_empty && !is_behind {
            return Ok(Some(HandoverMessage::GroupEmpty));
        }
        if state != GroupState::Member {
            return Ok(None);
        }
        session.handover = Handover::Receiving(Receiver::default());
        Ok(Some(HandoverMessage::Ready))
    }

    /// Stores a sender's `keys` although its operations, which `offered` includes, were not kept.
    /// Members pass on only the keys of recorded epochs, so this device records those epochs with a
    /// digest that matches no roster. Nobody then writes under them.
    pub(in crate::app::groups) fn adopt_epochs(
        &mut self,
        group_id: GroupId,
        offered: &Ledger,
        keys: Vec<EpochKey>,
    ) -> Result<()> {
        if self.get_record(group_id)?.state != GroupState::Member {
            return Ok(());
        }
        let ledger = self.load_ledger(group_id)?;
        let mut unknown_ids = BTreeSet::from_iter(keys.iter().map(EpochKey::compute_epoch_id));
        unknown_ids.retain(|epoch_id| {
            !ledger.roster.is_known_epoch(epoch_id) && offered.roster.is_known_epoch(epoch_id)
        });
        let adopted = ledger.graph.iter().filter(|operation| {
            matches!(
                operation.change,
                Change::StartEpoch {
                    removal_digest: UNMATCHED_REMOVAL_DIGEST,
                    ..
                }
            )
        });
        let free_count = MAX_ADOPTED_EPOCHS.saturating_sub(adopted.count());
        for epoch_id in unknown_ids.into_iter().take(free_count) {
            let body = OperationBody::StartEpoch {
                epoch_id,
                removal_digest: UNMATCHED_REMOVAL_DIGEST,
            };
            self.append_operation(group_id, body)?;
        }
        if self.insert_epoch_keys(group_id, keys)? {
            self.review_group(group_id)?;
        }
        Ok(())
    }
}

impl Receiver {
    /// Handles a message of the sender `peer`, and returns the answer.
    pub(super) fn handle_message(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        peer: &Author,
        message: HandoverMessage,
    ) -> Result<Option<HandoverMessage>> {
        const REFUSAL: HandoverMessage = HandoverMessage::Receipt { is_complete: false };
        if app.get_record(session.group_id)?.state != GroupState::Member {
            return Ok(Some(REFUSAL));
        }
        match message {
            HandoverMessage::Offer(items) => {
                self.finish_downloads(app, session)?;
                let gaps = self.start_downloads(app, session, items)?;
                return Ok(Some(HandoverMessage::Request(gaps)));
            }
            HandoverMessage::Entries(index, _) if !self.downloads.contains_key(&index) => {}
            HandoverMessage::Entries(index, batch) => match import_batch(app, session, &batch)? {
                Import::Stored => {}
                Import::Unneeded => drop(self.downloads.remove(&index)),
                Import::UnknownAuthor => self.is_incomplete = true,
                Import::Refused => return Ok(Some(REFUSAL)),
            },
            HandoverMessage::Block(index, block, bytes) => match self.downloads.get_mut(&index) {
                Some(Download::File(file)) => file.insert_block(block, bytes),
                _ => return Err(create_protocol_error("the block was not requested")),
            },
            HandoverMessage::Finish(epoch_ids) => {
                self.finish_downloads(app, session)?;
                let epoch_count = app.count_readable_epochs(session.group_id);
                self.is_incomplete |= self
                    .epoch_count_at_mismatch
                    .is_some_and(|count| count != epoch_count);
                let is_complete = !self.is_incomplete && has_keys(app, session, peer, &epoch_ids)?;
                if is_complete {
                    // The sender may now delete its copy, before its departure arrives here.
                    app.reset_receipts(Topic::Group(session.group_id))?;
                }
                return Ok(Some(HandoverMessage::Receipt { is_complete }));
            }
            _ => return Err(create_protocol_error("only a receiver sends it")),
        }
        Ok(None)
    }

    fn start_downloads(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        items: Vec<Item>,
    ) -> Result<Vec<Gap>> {
        let files = items.iter().filter(|item| matches!(item, Item::File(_)));
        if items.len() > MAX_OFFERED_LOGS || files.count() > MAX_OFFERED_FILES {
            return Err(create_protocol_error(format_args!(
                "an offer exceeds {MAX_OFFERED_LOGS} logs or {MAX_OFFERED_FILES} files"
            )));
        }
        let (logs, mut gaps) = (index_logs(app, session)?, Vec::new());
        for (item_index, item) in items.into_iter().enumerate() {
            let (start, download) = match item {
                Item::Log(head) => (find_gap(app, session, &logs, &head)?, Download::Log(head)),
                Item::Marker(head) => (find_gap(app, session, &logs, &head)?, Download::Marker),
                Item::File(offered) => {
                    let Some(file) = SealedFile::open(app, session.group_id, &offered)? else {
                        self.epoch_count_at_mismatch
                            .get_or_insert(app.count_readable_epochs(session.group_id));
                        continue;
                    };
                    let Some(mut file) = file.into_download(app, session.group_id)? else {
                        continue;
                    };
                    if !file.has_capacity(app)? {
                        self.is_incomplete = true;
                        continue;
                    }
                    let start = GapStart::Offset(file.count_held_bytes());
                    (Some(start), Download::File(Box::new(file)))
                }
            };
            if let Some(start) = start {
                gaps.push(Gap { item_index, start });
                self.downloads.insert(item_index, download);
            }
        }
        Ok(gaps)
    }

    /// Checks that the requested items have arrived, and makes the files durable.
    fn finish_downloads(&mut self, app: &mut App, session: &ControlSession) -> Result<()> {
        if self.downloads.is_empty() {
            return Ok(());
        }
        let logs = index_logs(app, session)?;
        for download in std::mem::take(&mut self.downloads).into_values() {
            self.is_incomplete |= match download {
                // The head of a forked log stays at the fork, and its branches hold the rest.
                Download::Log(head) => {
                    let log = logs.get(&head.log_id);
                    log.is_none_or(|log| log.fork_sequence.is_none())
                        && find_gap(app, session, &logs, &head)?.is_some()
                }
                Download::Marker => false,
                Download::File(mut file) => !file.persist_copy(app)?,
            };
        }
        Ok(())
    }
}

fn index_logs(app: &App, session: &ControlSession) -> Result<BTreeMap<BlindedId, LogRow>> {
    let logs = app.store.list_topic_logs(&Topic::Group(session.group_id))?;
    Ok(logs
        .into_iter()
        .map(|log| (blind_id(&session.handshake_hash, &log.head.log_id.0), log))
        .collect())
}

/// Returns where this device's copy of the `offered` log ends, or `None` if it has the offered head.
fn find_gap(
    app: &mut App,
    session: &ControlSession,
    logs: &BTreeMap<BlindedId, LogRow>,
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

/// Imports `batch` if members would show its entries. A removed party can therefore add nothing
/// of its own making.
fn import_batch(app: &mut App, session: &ControlSession, batch: &[u8]) -> Result<Import> {
    let (group_id, position) = (session.group_id, app.store.read_cursor().position);
    let subscription = Topic::Group(group_id).into();
    let savepoint = app.store.create_savepoint()?;
    let import = match app
        .store
        .import_batch(&subscription, batch, session.get_origin())
    {
        Ok(outcome) if outcome.refused_author.is_some() => Ok(Import::Refused),
        Ok(_) => classify_changes(app, group_id, position),
        Err(error) => Err(error.into()),
    };
    if matches!(import, Ok(Import::Stored)) {
        app.store.release_savepoint(savepoint)?;
    } else {
        app.store.rollback_savepoint(savepoint)?;
    }
    import
}

/// Returns the worst outcome among the logs that changed after `position`.
fn classify_changes(app: &mut App, group_id: GroupId, position: u64) -> Result<Import> {
    let (topic, mut worst) = (Topic::Group(group_id), Import::Stored);
    for change in app.store.list_changed_heads(&topic.into(), position)? {
        let log = app.store.get_log(&topic, &change.head.log_id)?;
        let Some(log) = log.filter(|log| log.scope != Scope::Always) else {
            return Err(create_protocol_error("its entries change a membership log"));
        };
        let ledger = app.load_ledger(group_id)?;
        let roster = &ledger.roster;
        worst = worst.max(if log.kind == LogKind::Group {
            let author = app.get_log_author(&log)?;
            let is_known = roster.get_role(&author.membership).is_some()
                || roster.is_removed(&author.membership)
                || ledger.is_unconfirmed(&author);
            let limit = find_shown_limit(roster, &author, &log.head.log_id);
            if change.previous_sequence.unwrap_or(0) < limit {
                Import::Stored
            } else if is_known {
                Import::Unneeded
            } else {
                Import::UnknownAuthor
            }
        } else {
            match roster.get_user_standing(&log.author) {
                Standing::Active(..) => Import::Stored,
                Standing::Removed(membership) if ledger.has_left(membership) => Import::Stored,
                _ => Import::Unneeded,
            }
        });
    }
    Ok(worst)
}

/// Whether this device can read the messages of `epoch_ids`. A mirror must hold key packages from
/// which one member other than the sender `peer` gets all of them.
fn has_keys(
    app: &mut App,
    session: &ControlSession,
    peer: &Author,
    epoch_ids: &[BlindedId],
) -> Result<bool> {
    let group_id = session.group_id;
    let covers_epochs = |held_ids: BTreeSet<EpochId>| {
        let blinded_ids = held_ids
            .iter()
            .map(|id| blind_id(&session.handshake_hash, &id.0));
        let blinded_ids = BTreeSet::from_iter(blinded_ids);
        epoch_ids.iter().all(|id| blinded_ids.contains(id))
    };
    if app.get_record(group_id)?.role != Role::Mirror {
        return Ok(covers_epochs(app.list_available_epochs(group_id)?));
    }
    let ledger = app.load_ledger(group_id)?;
    for user_id in iter_remaining_members(&ledger.roster, &[peer.membership.user_id]) {
        if covers_epochs(app.list_packaged_epochs(group_id, user_id)?) {
            return Ok(true);
        }
    }
    Ok(false)
}
