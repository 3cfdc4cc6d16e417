//! A replica that holds each topic either as before an outage or as after it. Thousands of them
//! share one copy of the data, and they verify nothing.

use std::collections::{HashMap, VecDeque};

use shardfeed_core::replica::{
    Cursor, Export, Head, HeadChange, ImportOutcome, LogRequest, Origin, PeerStateKind, Replica,
    ReplicaError,
};
use shardfeed_core::{Hash, LogId, PeerKey, Selection, Subscription, Topic};
use shardfeed_store::Store;

const BATCH_BYTES: usize = 16 * 1024;
/// The arrival position of everything from before the outage.
const HISTORY_POSITION: u64 = 1;

type Result<T> = std::result::Result<T, ReplicaError>;

#[derive(Default)]
struct Version {
    fingerprint: Hash,
    /// Empty for a topic without backlog, whose heads no peer requests.
    heads: Vec<Head>,
}

#[derive(Default)]
struct TopicSnapshot {
    /// Indexed by whether the selection is complete, then by whether the backlog is included.
    versions: [[Version; 2]; 2],
    changes: Vec<HeadChange>,
    batches: Vec<Vec<u8>>,
}

/// Every public topic before and after an outage.
#[derive(Default)]
pub(super) struct Snapshot {
    topics: HashMap<Topic, TopicSnapshot>,
    empty_topic: TopicSnapshot,
}

impl Snapshot {
    /// Reads the topics of a relay that missed the outage's entries and of one that holds them.
    pub(super) fn read_stores(before: &mut Store, after: &mut Store) -> anyhow::Result<Self> {
        let mut snapshot = Self::default();
        for (topic, _) in before.list_changed_topics(0)? {
            snapshot
                .topics
                .insert(topic, read_topic(topic, before, after)?);
        }
        Ok(snapshot)
    }

    /// Counts the topics of which `store` lacks a part of the backlog.
    pub(super) fn count_stale_topics(&self, store: &mut Store) -> anyhow::Result<usize> {
        let mut stale_count = 0;
        for (topic, snapshot) in &self.topics {
            let fingerprint = store.get_fingerprint(&(*topic).into())?;
            stale_count += usize::from(fingerprint != snapshot.versions[1][1].fingerprint);
        }
        Ok(stale_count)
    }

    fn get_topic(&self, topic: &Topic) -> &TopicSnapshot {
        self.topics.get(topic).unwrap_or(&self.empty_topic)
    }
}

fn read_topic(topic: Topic, before: &mut Store, after: &mut Store) -> Result<TopicSnapshot> {
    let mut snapshot = TopicSnapshot::default();
    let previous_heads = before.list_heads(&topic.into())?;
    for head in after.list_heads(&topic.into())? {
        let previous = previous_heads.iter().find(|old| old.log_id == head.log_id);
        if previous != Some(&head) {
            snapshot.changes.push(HeadChange {
                head,
                previous_sequence: previous.map(|previous| previous.sequence),
            });
        }
    }
    let has_backlog = !snapshot.changes.is_empty();
    let selections = [Selection::AllPurposes, Selection::Complete];
    for (selection, [old, new]) in selections.into_iter().zip(&mut snapshot.versions) {
        let subscription = Subscription { topic, selection };
        old.fingerprint = before.get_fingerprint(&subscription)?;
        new.fingerprint = old.fingerprint;
        if has_backlog {
            old.heads = before.list_heads(&subscription)?;
            new.heads = after.list_heads(&subscription)?;
            new.fingerprint = after.get_fingerprint(&subscription)?;
        }
    }
    let requests = snapshot.changes.iter().map(LogRequest::from).collect();
    let mut export = after.start_export(&topic.into(), requests, false)?;
    while let Some(batch) = after.export_batch(&mut export, BATCH_BYTES)? {
        snapshot.batches.push(batch);
    }
    Ok(snapshot)
}

/// One node's view of a [`Snapshot`].
pub(super) struct SnapshotReplica<'a> {
    snapshot: &'a Snapshot,
    /// The arrival position of each topic whose backlog this node holds.
    positions: HashMap<Topic, u64>,
    peer_states: HashMap<PeerKey, Vec<u8>>,
    /// The topics imported since the last commit.
    pub(super) imported: Vec<(Topic, Origin)>,
}

impl<'a> SnapshotReplica<'a> {
    pub(super) fn new(snapshot: &'a Snapshot) -> Self {
        Self {
            snapshot,
            positions: HashMap::new(),
            peer_states: HashMap::new(),
            imported: Vec::new(),
        }
    }

    pub(super) fn add_all_backlog(&mut self) {
        let topics = self.snapshot.topics.keys();
        let mut stale: Vec<_> = topics.filter(|topic| self.is_stale(topic)).collect();
        stale.sort_unstable();
        stale.into_iter().for_each(|topic| self.add_backlog(*topic));
    }

    pub(super) fn is_stale(&self, topic: &Topic) -> bool {
        !self.snapshot.get_topic(topic).changes.is_empty() && !self.positions.contains_key(topic)
    }

    fn add_backlog(&mut self, topic: Topic) {
        self.positions.insert(topic, self.get_cursor().position + 1);
    }

    fn get_version(&self, subscription: &Subscription) -> &'a Version {
        let is_complete = subscription.selection == Selection::Complete;
        let has_backlog = self.positions.contains_key(&subscription.topic);
        let versions = &self.snapshot.get_topic(&subscription.topic).versions;
        &versions[usize::from(is_complete)][usize::from(has_backlog)]
    }
}

impl Replica for SnapshotReplica<'_> {
    fn get_cursor(&self) -> Cursor {
        Cursor {
            incarnation: 0,
            position: HISTORY_POSITION + self.positions.len() as u64,
        }
    }

    fn get_fingerprint(&mut self, subscription: &Subscription) -> Result<Hash> {
        Ok(self.get_version(subscription).fingerprint)
    }

    fn list_heads(&mut self, subscription: &Subscription) -> Result<Vec<Head>> {
        Ok(self.get_version(subscription).heads.clone())
    }

    fn list_changed_topics(&mut self, position: u64) -> Result<Vec<(Topic, u64)>> {
        let mut topics = Vec::new();
        for topic in self.snapshot.topics.keys() {
            topics.push((*topic, self.get_topic_position(topic)?));
        }
        topics.retain(|(_, topic_position)| *topic_position > position);
        topics.sort_unstable();
        Ok(topics)
    }

    fn get_topic_position(&mut self, topic: &Topic) -> Result<u64> {
        Ok(*self.positions.get(topic).unwrap_or(&HISTORY_POSITION))
    }

    fn get_latest_activity(&mut self, _: &Topic) -> Result<u64> {
        Ok(0)
    }

    fn list_changed_heads(
        &mut self,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Vec<HeadChange>> {
        if self.get_topic_position(&subscription.topic)? <= position {
            return Ok(Vec::new());
        }
        Ok(self.snapshot.get_topic(&subscription.topic).changes.clone())
    }

    fn get_head_hash(&mut self, _: &Topic, _: &LogId, _: u64) -> Result<Option<Hash>> {
        Ok(None)
    }

    /// Every export that is not empty is the topic's whole backlog, with one request per batch.
    fn start_export(
        &mut self,
        subscription: &Subscription,
        requests: Vec<LogRequest>,
        explicit: bool,
    ) -> Result<Export> {
        let batch_count = self.snapshot.get_topic(&subscription.topic).batches.len();
        Ok(Export {
            subscription: subscription.clone(),
            pending: VecDeque::from_iter(requests.into_iter().cycle().take(batch_count)),
            explicit,
            is_packed: false,
            is_for_full_mirror: false,
            refused_logs: Default::default(),
            base_logs: Default::default(),
            excerpts: Default::default(),
            known_certificates: Default::default(),
        })
    }

    fn export_batch(&mut self, export: &mut Export, _: usize) -> Result<Option<Vec<u8>>> {
        let batches = &self.snapshot.get_topic(&export.subscription.topic).batches;
        let index = batches.len() - export.pending.len();
        Ok(export.pending.pop_front().map(|_| batches[index].clone()))
    }

    fn import_batch(
        &mut self,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> Result<ImportOutcome> {
        let topic = subscription.topic;
        let is_new = self.is_stale(&topic);
        let last_batch = self.snapshot.get_topic(&topic).batches.last();
        if is_new && last_batch.is_some_and(|last_batch| ends_equally(last_batch, batch)) {
            self.add_backlog(topic);
            self.imported.push((topic, origin));
        }
        Ok(ImportOutcome {
            stored_count: is_new.into(),
            duplicate_count: (!is_new).into(),
            ..ImportOutcome::default()
        })
    }

    fn load_peer_state(&mut self, peer: &PeerKey, _: PeerStateKind) -> Result<Option<Vec<u8>>> {
        Ok(self.peer_states.get(peer).cloned())
    }

    fn save_peer_state(&mut self, peer: &PeerKey, _: PeerStateKind, state: &[u8]) -> Result<()> {
        self.peer_states.insert(*peer, state.to_vec());
        Ok(())
    }
}

/// Whether two batches end with the same signature, as the last batches of all exports of a backlog do.
fn ends_equally(left: &[u8], right: &[u8]) -> bool {
    left.last_chunk::<64>() == right.last_chunk::<64>()
}
