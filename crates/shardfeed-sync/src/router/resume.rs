//! Saved interest tables, with which a known child resumes its declarations by two hashes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;

use super::channel::{ChildMessage, Digest, PortId, Report};
use super::keys::ChannelName;
use super::wire::{Alias, Frame, Resumption, truncate_hash};
use super::{ChannelId, Router, RouterError};
use crate::LinkId;

const STATE_VERSION: u8 = 2;
/// Larger tables, as between relays, change too often to be worth saving.
const MAX_SAVED_CHANNELS: usize = 4096;
/// A change is saved after half the link's age, within these bounds.
const MIN_SAVE_DELAY: Duration = Duration::from_secs(1);
/// Reports change constantly during a catch-up, and losing them costs only their retransmission.
const MIN_REPORT_SAVE_DELAY: Duration = Duration::from_secs(60);
const MAX_SAVE_DELAY: Duration = Duration::from_secs(600);

type Table = Vec<(Alias, ChannelName, Option<Report>)>;

/// The tables of an earlier link to the same peer, until they are used or superseded.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SavedTables {
    /// What the peer declared to this node.
    child_table: Table,
    /// What this node declared to the peer.
    uplink_table: Table,
}

impl SavedTables {
    /// Decodes saved state. It is only a hint, so invalid state counts as none.
    pub(super) fn decode(state: Option<&[u8]>) -> Self {
        state
            .and_then(|state| decode_value(state.strip_prefix(&[STATE_VERSION])?).ok())
            .unwrap_or_default()
    }

    pub(super) fn discard_child_table(&mut self) {
        self.child_table = Table::new();
    }
}

/// What changed in a link's tables.
#[derive(Clone, Copy)]
pub(super) enum TableChange {
    Aliases,
    Reports,
}

/// Decides when the tables of live links are saved.
#[derive(Default)]
pub(super) struct SaveSchedule {
    /// When each link came up, and when its next save is due.
    links: BTreeMap<LinkId, (Instant, Option<Instant>)>,
    deadlines: BTreeSet<(Instant, LinkId)>,
    due_links: VecDeque<LinkId>,
}

impl SaveSchedule {
    pub(super) fn add_link(&mut self, now: Instant, link: LinkId) {
        self.links.insert(link, (now, None));
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        if let Some((_, Some(deadline))) = self.links.remove(&link) {
            self.deadlines.remove(&(deadline, link));
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        for (_, link) in self
            .deadlines
            .extract_if(..=(now, LinkId(u64::MAX)), |_| true)
        {
            if let Some((_, deadline)) = self.links.get_mut(&link) {
                *deadline = None;
                self.due_links.push_back(link);
            }
        }
    }
}

impl Router {
    /// Returns a live link's changed state, which the owner saves so that it survives a crash.
    pub fn poll_peer_state(&mut self) -> Option<(LinkId, Vec<u8>)> {
        loop {
            let link = self.saves.due_links.pop_front()?;
            if let Some(state) = self.encode_peer_state(link) {
                return Some((link, state));
            }
        }
    }

    pub(super) fn schedule_save(&mut self, link: LinkId, change: TableChange) {
        let is_congested = self.is_congested();
        let Some((up_since, scheduled)) = self.saves.links.get_mut(&link) else {
            return;
        };
        let min_delay = match change {
            TableChange::Aliases if !is_congested => MIN_SAVE_DELAY,
            _ => MIN_REPORT_SAVE_DELAY,
        };
        let deadline = self.now + ((self.now - *up_since) / 2).clamp(min_delay, MAX_SAVE_DELAY);
        if scheduled.is_none_or(|scheduled| deadline < scheduled) {
            if let Some(previous) = scheduled.replace(deadline) {
                self.saves.deadlines.remove(&(previous, link));
            }
            self.saves.deadlines.insert((deadline, link));
        }
    }

    /// Encodes the link's tables, or returns `None` if the saved state should stay as it is.
    pub(super) fn encode_peer_state(&self, link: LinkId) -> Option<Vec<u8>> {
        let build_table = |aliases: &BTreeMap<Alias, ChannelId>,
                           get_report: &dyn Fn(ChannelId) -> Option<Report>|
         -> Table {
            let aliases = aliases
                .iter()
                .filter(|_| aliases.len() <= MAX_SAVED_CHANNELS);
            let build_row = |(alias, id): (&Alias, &ChannelId)| {
                Some((
                    *alias,
                    self.channels.get(*id)?.name.clone(),
                    get_report(*id).map(Report::reset_counters),
                ))
            };
            aliases.filter_map(build_row).collect()
        };
        let uplink = self.uplinks.get(link).filter(|uplink| !uplink.is_resuming);
        let tables = SavedTables {
            child_table: build_table(&self.neighbours.get(&link)?.aliases, &|id| {
                self.channels[id].state.get_report(PortId::Link(link))
            }),
            uplink_table: uplink
                .map(|uplink| {
                    build_table(&uplink.channels_by_alias, &|id| {
                        uplink.declarations[&id].sent_report
                    })
                })
                .unwrap_or_default(),
        };
        (!tables.child_table.is_empty() || !tables.uplink_table.is_empty())
            .then(|| encode_value(&(STATE_VERSION, tables)))
    }

    /// Asks a new parent to restore the saved table, if there is one. The reports that have changed
    /// since follow without waiting for the answer.
    pub(super) fn request_resumption(&mut self, link: LinkId) {
        let table = std::mem::take(&mut self.get_neighbour_mut(link).saved.uplink_table);
        let Some(uplink) = self.uplinks.get_mut(link).filter(|_| !table.is_empty()) else {
            return;
        };
        uplink.is_resuming = true;
        let (aliases_hash, reports_hash) = hash_table(&table);
        self.outbox.send_control(
            link,
            &Frame::Resume {
                aliases_hash,
                reports_hash,
            },
        );
        for (alias, name, report) in table {
            uplink.next_alias = alias.wrapping_add(1);
            match self.channels.find_id(&name) {
                Some(id) => {
                    uplink.insert_declaration(id, alias, report);
                    uplink.mark_modified(self.now, [id]);
                }
                None => self.outbox.send_control(link, &Frame::Withdraw(alias)),
            }
        }
    }

    pub(super) fn handle_resume(
        &mut self,
        link: LinkId,
        aliases_hash: Digest,
        reports_hash: Digest,
    ) -> Result<(), RouterError> {
        let table = std::mem::take(&mut self.get_neighbour_mut(link).saved.child_table);
        let resumption = match hash_table(&table) {
            (saved_hash, _) if saved_hash != aliases_hash => Resumption::Nothing,
            (_, saved_hash) if saved_hash != reports_hash => Resumption::Aliases,
            _ => Resumption::AliasesAndReports,
        };
        self.outbox.send_control(link, &Frame::Resumed(resumption));
        for (alias, name, report) in table
            .into_iter()
            .filter(|_| resumption != Resumption::Nothing)
        {
            self.add_alias(link, alias, name)?;
            if let (Resumption::AliasesAndReports, Some(report)) = (resumption, report) {
                self.handle_child_message(link, alias, ChildMessage::Report(report));
            }
        }
        Ok(())
    }

    pub(super) fn handle_resumed(&mut self, link: LinkId, resumption: Resumption) {
        let Some(uplink) = self.uplinks.get_mut(link) else {
            return;
        };
        if !std::mem::take(&mut uplink.is_resuming) {
            return;
        }
        match resumption {
            Resumption::Nothing => {
                uplink.declarations.clear();
                uplink.channels_by_alias.clear();
                uplink.next_alias = 0;
            }
            Resumption::Aliases => uplink
                .declarations
                .values_mut()
                .for_each(|declaration| declaration.sent_report = None),
            Resumption::AliasesAndReports => (uplink.declarations.keys())
                .for_each(|id| self.channels.request_evaluation(self.now, *id)),
        }
        uplink.mark_modified(self.now, self.channels.iter().map(|(id, _)| id));
    }
}

/// Returns the hash of the table's aliases and names, and the hash of its reports.
fn hash_table(table: &Table) -> (Digest, Digest) {
    let (names, reports): (Vec<_>, Vec<_>) = table
        .iter()
        .map(|(alias, name, report)| ((alias, name), *report))
        .unzip();
    let hash_column = |encoded: Vec<u8>| truncate_hash(compute_hash("interest table", &[&encoded]));
    (
        hash_column(encode_value(&names)),
        hash_column(encode_value(&reports)),
    )
}
