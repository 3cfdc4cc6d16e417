//! Sends urgent notices straight onto links, so that they wait for no session, credit or backlog.
//!
//! Neighbours of one community tell each other the heads of its officers' urgent logs, and each sends what
//! the other lacks. Sessions replicate the same logs, so whatever this omits or loses only arrives later.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{COMMUNITY_PURPOSE, CommunityState, URGENT_PURPOSE};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{LogRequest, Replica};
use shardfeed_core::{Hash, LogId, Selection, Subscription, Topic, UserId};
use shardfeed_store::Store;
use shardfeed_sync::LinkId;

use crate::Result;
use crate::app::community::{ChannelScope, list_channel_logs};

/// If a neighbour lacks more of one log, that is left to the session.
const MAX_LOG_BYTES: usize = 16 * 1024;
/// The same for all logs together. The most recently written ones go first.
const MAX_MESSAGE_BYTES: usize = 32 * 1024;
/// A device with more logs in its scope names the most recently written ones.
const MAX_HEAD_COUNT: usize = 4096;

/// Only officers can grind a collision, and it would only delay their own notices.
type LogPrefix = [u8; 6];

fn get_prefix(log_id: &LogId) -> LogPrefix {
    std::array::from_fn(|index| log_id.0[index])
}

/// What a node holds of the logs that are pushed, and which of them it needs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Watch {
    /// Names the community to those who know it.
    community_tag: [u8; 8],
    scope: ChannelScope,
    heads: Vec<(LogPrefix, u64)>,
    /// Whether the receiver answers with its own heads in `scope`.
    pub(super) needs_answer: bool,
}

/// The end of one log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PushedRun {
    pub(super) author: UserId,
    log_prefix: LogPrefix,
    sequence: u64,
    pub(super) batch: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
struct PushedLog {
    author: UserId,
    /// The village that the author serves.
    village_id: Option<u32>,
    log_id: LogId,
    sequence: u64,
    activity_ms: u64,
    /// Whether it holds the community's records, which may appoint the author of a notice.
    is_records: bool,
}

struct Neighbour {
    scope: ChannelScope,
    /// What it holds or was sent of the logs that this node has.
    sequences: BTreeMap<LogPrefix, u64>,
}

/// The urgent logs of this node's community, and the neighbours that watch them.
pub(super) struct UrgentPush {
    state: Arc<CommunityState>,
    scope: ChannelScope,
    /// The office and the present officers in `scope`, unless they are blocked.
    author_ids: BTreeSet<UserId>,
    logs: BTreeMap<LogPrefix, PushedLog>,
    neighbours: BTreeMap<LinkId, Neighbour>,
    /// By log and the receiver's sequence, until a log changes. `None` is above [`MAX_LOG_BYTES`].
    batches: BTreeMap<(LogPrefix, u64), Option<Vec<u8>>>,
}

/// Selects the logs of `author` that a [`PushedRun`] may extend.
pub(super) fn create_subscription(author: UserId) -> Subscription {
    let purposes = [COMMUNITY_PURPOSE, URGENT_PURPOSE].map(String::from);
    Subscription {
        topic: Topic::User(author),
        selection: Selection::Purposes(purposes.into()),
    }
}

impl UrgentPush {
    pub(super) fn load(
        store: &Store,
        state: Arc<CommunityState>,
        scope: ChannelScope,
    ) -> Result<Self> {
        let mut push = Self {
            state: state.clone(),
            scope: scope.clone(),
            author_ids: BTreeSet::new(),
            logs: BTreeMap::new(),
            neighbours: BTreeMap::new(),
            batches: BTreeMap::new(),
        };
        push.set_records(store, state, scope)?;
        Ok(push)
    }

    fn list_authors(&self, store: &Store) -> Result<BTreeSet<UserId>> {
        let officers = self.state.officers.iter();
        let officers = officers.filter(|(_, held)| self.scope.covers_village(held.village_id));
        let mut author_ids = BTreeSet::new();
        for user_id in officers.map(|(id, _)| id).chain([&self.state.community_id]) {
            author_ids.extend((!store.is_blocked(user_id)?).then_some(*user_id));
        }
        Ok(author_ids)
    }

    /// Whether the notices of `user_id` are pushed.
    pub(super) fn is_author(&self, user_id: &UserId) -> bool {
        self.author_ids.contains(user_id)
    }

    pub(super) fn get_state(&self) -> &Arc<CommunityState> {
        &self.state
    }

    /// Applies new records of the same community, or new blocks. Returns whether the neighbours need a new [`Watch`].
    pub(super) fn set_records(
        &mut self,
        store: &Store,
        state: Arc<CommunityState>,
        scope: ChannelScope,
    ) -> Result<bool> {
        let has_new_scope = scope != self.scope;
        let has_new_officers = state.officers != self.state.officers;
        (self.state, self.scope) = (state, scope);
        let author_ids = self.list_authors(store)?;
        let has_new_authors = !author_ids.is_subset(&self.author_ids);
        if has_new_officers || has_new_scope || author_ids != self.author_ids {
            self.logs.clear();
            self.read_logs(store, author_ids.clone())?;
            self.author_ids = author_ids;
        }
        Ok(has_new_scope || has_new_authors)
    }

    /// Reads the heads of `authors` again, and returns whether an urgent log has changed.
    pub(super) fn read_logs(&mut self, store: &Store, authors: BTreeSet<UserId>) -> Result<bool> {
        let mut has_changed = false;
        for author in authors {
            let purposes = &[URGENT_PURPOSE, COMMUNITY_PURPOSE];
            let purposes = &purposes[..1 + usize::from(author == self.state.community_id)];
            // A revocation changes what a batch has, so even an equal head needs a new one.
            self.batches.clear();
            for row in list_channel_logs(store, author, purposes)? {
                let log = PushedLog {
                    author,
                    village_id: (self.state.officers.get(&author)).and_then(|held| held.village_id),
                    log_id: row.head.log_id,
                    sequence: row.head.sequence,
                    activity_ms: row.activity_ms,
                    is_records: row.scope.as_purpose() == Some(COMMUNITY_PURPOSE),
                };
                let previous = self.logs.insert(get_prefix(&log.log_id), log);
                has_changed |= !log.is_records && previous != Some(log);
            }
        }
        Ok(has_changed)
    }

    fn compute_tag(&self, handshake_hash: &Hash) -> [u8; 8] {
        let parts = [&handshake_hash.0[..], &self.state.community_id.0];
        let hash = compute_hash("shardfeed v1 community tag", &parts);
        std::array::from_fn(|index| hash.0[index])
    }

    /// Lists the logs in `scope`: the records, and then the most recently written ones first.
    fn list_logs(&self, scope: &ChannelScope) -> Vec<PushedLog> {
        let mut logs = Vec::from_iter(self.logs.values().copied());
        logs.retain(|log| scope.covers_village(log.village_id));
        logs.sort_by_key(|log| (!log.is_records, Reverse(log.activity_ms)));
        logs
    }

    /// Creates this node's watch. A relay's names only what the neighbour on `link` needs.
    pub(super) fn create_watch(
        &self,
        link: LinkId,
        handshake_hash: &Hash,
        needs_answer: bool,
    ) -> Watch {
        let scope = match (&self.scope, self.neighbours.get(&link)) {
            (ChannelScope::All, Some(neighbour)) => &neighbour.scope,
            (scope, _) => scope,
        };
        let logs = self.list_logs(scope).into_iter().take(MAX_HEAD_COUNT);
        Watch {
            community_tag: self.compute_tag(handshake_hash),
            scope: scope.clone(),
            heads: (logs.map(|log| (get_prefix(&log.log_id), log.sequence))).collect(),
            needs_answer,
        }
    }

    /// Returns whether `watch` is of this node's community.
    pub(super) fn handle_watch(
        &mut self,
        link: LinkId,
        handshake_hash: &Hash,
        watch: Watch,
    ) -> bool {
        if watch.community_tag != self.compute_tag(handshake_hash) {
            self.remove_link(link);
            return false;
        }
        let heads = watch.heads.into_iter().take(MAX_HEAD_COUNT);
        let neighbour = Neighbour {
            scope: watch.scope,
            sequences: (heads.filter(|(prefix, _)| self.logs.contains_key(prefix))).collect(),
        };
        self.neighbours.insert(link, neighbour);
        true
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.neighbours.remove(&link);
    }

    pub(super) fn contains_link(&self, link: LinkId) -> bool {
        self.neighbours.contains_key(&link)
    }

    pub(super) fn list_links(&self) -> Vec<LinkId> {
        self.neighbours.keys().copied().collect()
    }

    /// Whether `run` is of an author in this node's scope and ends beyond the stored head.
    pub(super) fn is_run_needed(&self, run: &PushedRun) -> bool {
        self.is_author(&run.author)
            && (self.logs.get(&run.log_prefix)).is_none_or(|log| log.sequence < run.sequence)
    }

    /// Records that the neighbour on `link` holds `run`, if this node has its log.
    pub(super) fn record_run(&mut self, link: LinkId, run: &PushedRun) {
        if let Some(neighbour) = self.neighbours.get_mut(&link)
            && neighbour.sequences.len() < MAX_HEAD_COUNT
        {
            let sequence = neighbour.sequences.entry(run.log_prefix).or_default();
            *sequence = run.sequence.max(*sequence);
        }
    }

    /// Exports the notices that the neighbour on `link` lacks. With `includes_records`, the records that it
    /// lacks precede them; that needs its present heads.
    pub(super) fn take_runs(
        &mut self,
        store: &mut Store,
        link: LinkId,
        includes_records: bool,
    ) -> Result<Vec<PushedRun>> {
        let Some(neighbour) = self.neighbours.get(&link) else {
            return Ok(Vec::new());
        };
        let logs = self.list_logs(&neighbour.scope).into_iter();
        let missing = Vec::from_iter(logs.filter_map(|log| {
            let held = neighbour.sequences.get(&get_prefix(&log.log_id));
            let remote_sequence = held.copied().unwrap_or(0);
            (remote_sequence < log.sequence && (includes_records || !log.is_records))
                .then_some((log, remote_sequence))
        }));
        if missing.iter().all(|(log, _)| log.is_records) {
            return Ok(Vec::new());
        }
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        for (log, remote_sequence) in missing {
            let mut run = PushedRun {
                author: log.author,
                log_prefix: get_prefix(&log.log_id),
                sequence: log.sequence,
                batch: Vec::new(),
            };
            self.record_run(link, &run);
            if byte_count < MAX_MESSAGE_BYTES
                && let Some(batch) = self.export_log(store, &log, remote_sequence)?
            {
                (run.batch, byte_count) = (batch.clone(), byte_count + batch.len());
                runs.push(run);
            }
        }
        Ok(runs)
    }

    fn export_log(
        &mut self,
        store: &mut Store,
        log: &PushedLog,
        remote_sequence: u64,
    ) -> Result<&Option<Vec<u8>>> {
        if self.batches.len() >= MAX_HEAD_COUNT {
            self.batches.clear();
        }
        Ok(
            match self
                .batches
                .entry((get_prefix(&log.log_id), remote_sequence))
            {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let request = LogRequest {
                        log_id: log.log_id,
                        remote_sequence: Some(remote_sequence).filter(|sequence| *sequence > 0),
                    };
                    let subscription = create_subscription(log.author);
                    let mut export = store.start_export(&subscription, vec![request], true)?;
                    let batch = store.export_batch(&mut export, MAX_LOG_BYTES)?;
                    entry.insert(batch.filter(|_| export.is_complete()))
                }
            },
        )
    }
}
