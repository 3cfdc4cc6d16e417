//! An in-memory [`Replica`] whose logs are only lengths, with forks, quotas and forgeries.

use std::collections::BTreeMap;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::{
    Cursor, Export, Head, HeadChange, ImportOutcome, LogRequest, Origin, PeerStateKind,
    RefusalReason, Replica, ReplicaError, TopicChange, build_fingerprint, compute_weight,
};
use shardfeed_core::{Hash, LogId, PeerKey, Selection, Subscription, Topic, UserId};

const PAYLOAD_BYTES: usize = 300;

#[derive(Clone)]
struct Log {
    index: u32,
    /// Logs of different branches have different hashes. The greater branch wins, but only an
    /// explicit record from the start of the log can replace a branch.
    branch: u8,
    /// The arrival position of the announcement and of each entry.
    positions: Vec<u64>,
}

impl Log {
    fn get_head(&self) -> Head {
        Head {
            log_id: compute_log_id(self.index),
            sequence: self.positions.len() as u64 - 1,
            hash: Hash([self.branch; 32]),
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Record {
    log_index: u32,
    branch: u8,
    is_explicit: bool,
    previous_sequence: Option<u64>,
    sequence: u64,
    payload: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct ModelReplica {
    topics: BTreeMap<Topic, BTreeMap<LogId, Log>>,
    position: u64,
    changes: Vec<TopicChange>,
    peer_states: BTreeMap<PeerKey, Vec<u8>>,
    pub(super) refuses_imports: bool,
    pub(super) exported_bytes: usize,
}

fn compute_log_id(index: u32) -> LogId {
    LogId(blake3::hash(&index.to_le_bytes()).into())
}

/// A log's purpose is its index in decimal.
fn is_selected(selection: &Selection, log_index: u32) -> bool {
    match selection {
        Selection::Purposes(purposes) => purposes.contains(&log_index.to_string()),
        _ => true,
    }
}

impl ModelReplica {
    pub(super) fn append_entries(&mut self, topic: Topic, log_index: u32, entry_count: u64) {
        let sequence = self.get_sequence(topic, log_index).unwrap_or(0) + entry_count;
        self.set_head(topic, log_index, 0, sequence, Origin::Local);
    }

    pub(super) fn set_head(
        &mut self,
        topic: Topic,
        index: u32,
        branch: u8,
        sequence: u64,
        origin: Origin,
    ) {
        let previous_sequence = self.get_sequence(topic, index);
        self.position += 1;
        let logs = self.topics.entry(topic).or_default();
        let log = logs.entry(compute_log_id(index)).or_insert(Log {
            index,
            branch,
            positions: Vec::new(),
        });
        log.branch = branch;
        log.positions.resize(sequence as usize + 1, self.position);
        let change = HeadChange {
            head: log.get_head(),
            previous_sequence,
        };
        match self.changes.last_mut() {
            Some(last) if (last.topic, last.origin) == (topic, origin) => last.heads.push(change),
            _ => self.changes.push(TopicChange {
                topic,
                origin,
                heads: vec![change],
            }),
        }
    }

    pub(super) fn get_sequence(&self, topic: Topic, log_index: u32) -> Option<u64> {
        self.get_log(&topic, &compute_log_id(log_index))
            .map(|log| log.get_head().sequence)
    }

    pub(super) fn commit_changes(&mut self) -> Vec<TopicChange> {
        std::mem::take(&mut self.changes)
    }

    fn get_log(&self, topic: &Topic, log_id: &LogId) -> Option<&Log> {
        self.topics.get(topic)?.get(log_id)
    }

    fn list_logs(&self, subscription: &Subscription) -> impl Iterator<Item = &Log> {
        let logs = self
            .topics
            .get(&subscription.topic)
            .into_iter()
            .flat_map(BTreeMap::values);
        logs.filter(|log| is_selected(&subscription.selection, log.index))
    }
}

impl Replica for ModelReplica {
    /// The incarnation never changes, so only the audit can expose a rollback.
    fn get_cursor(&self) -> Cursor {
        Cursor {
            incarnation: 1,
            position: self.position,
        }
    }

    fn get_fingerprint(&mut self, subscription: &Subscription) -> Result<Hash, ReplicaError> {
        let heads = self.list_heads(subscription)?;
        if heads.is_empty() {
            return Ok(Hash::default());
        }
        let fields: Vec<_> = heads
            .iter()
            .map(|head| (head.log_id, head.sequence, head.hash))
            .collect();
        let hash = Hash(blake3::hash(&encode_value(&(subscription.topic, fields))).into());
        Ok(build_fingerprint(
            hash,
            compute_weight(heads.iter().map(|head| head.sequence)),
        ))
    }

    fn list_heads(&mut self, subscription: &Subscription) -> Result<Vec<Head>, ReplicaError> {
        Ok(self.list_logs(subscription).map(Log::get_head).collect())
    }

    fn list_changed_topics(&mut self, position: u64) -> Result<Vec<(Topic, u64)>, ReplicaError> {
        let mut changed = Vec::new();
        for topic in self.topics.keys().copied().collect::<Vec<_>>() {
            changed.push((topic, self.get_topic_position(&topic)?));
        }
        changed.retain(|(_, last_position)| *last_position > position);
        Ok(changed)
    }

    fn get_topic_position(&mut self, topic: &Topic) -> Result<u64, ReplicaError> {
        Ok(self
            .list_logs(&(*topic).into())
            .filter_map(|log| log.positions.last().copied())
            .max()
            .unwrap_or(0))
    }

    fn get_storage_index(&mut self, topic: &Topic) -> Result<Option<u64>, ReplicaError> {
        Ok(Some(self.topics.range(..topic).count() as u64))
    }

    fn get_latest_activity(&mut self, topic: &Topic) -> Result<u64, ReplicaError> {
        self.get_topic_position(topic)
    }

    fn list_changed_heads(
        &mut self,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Vec<HeadChange>, ReplicaError> {
        let changed = self
            .list_logs(subscription)
            .filter(|log| log.positions.last() > Some(&position));
        let describe_change = |log: &Log| HeadChange {
            head: log.get_head(),
            previous_sequence: (log
                .positions
                .partition_point(|arrival| *arrival <= position)
                as u64)
                .checked_sub(1),
        };
        Ok(changed.map(describe_change).collect())
    }

    fn get_head_hash(
        &mut self,
        topic: &Topic,
        log_id: &LogId,
        _sequence: u64,
    ) -> Result<Option<Hash>, ReplicaError> {
        Ok(self.get_log(topic, log_id).map(|log| log.get_head().hash))
    }

    fn start_export(
        &mut self,
        subscription: &Subscription,
        requests: Vec<LogRequest>,
        explicit: bool,
    ) -> Result<Export, ReplicaError> {
        let is_allowed = |request: &LogRequest| {
            self.get_log(&subscription.topic, &request.log_id)
                .is_some_and(|log| is_selected(&subscription.selection, log.index))
        };
        let pending = requests.into_iter().filter(is_allowed).collect();
        Ok(Export {
            subscription: subscription.clone(),
            pending,
            explicit,
            is_packed: false,
            is_for_full_mirror: false,
            refused_logs: Default::default(),
            base_logs: Default::default(),
            excerpts: Default::default(),
            known_certificates: Default::default(),
        })
    }

    fn export_batch(
        &mut self,
        export: &mut Export,
        target_bytes: usize,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        let mut records = Vec::new();
        let mut remaining_count = (target_bytes / PAYLOAD_BYTES).max(1) as u64;
        while remaining_count > 0
            && let Some(request) = export.pending.pop_front()
        {
            let log = &self.topics[&export.subscription.topic][&request.log_id];
            let start = request.remote_sequence.unwrap_or(0);
            let sequence = log.get_head().sequence.min(start + remaining_count);
            let entry_count = sequence.saturating_sub(start);
            remaining_count -= entry_count.max(1);
            if sequence < log.get_head().sequence {
                export.pending.push_front(LogRequest {
                    remote_sequence: Some(sequence),
                    ..request
                });
            }
            let payload = vec![0; entry_count as usize * PAYLOAD_BYTES];
            records.push(Record {
                log_index: log.index,
                branch: log.branch,
                is_explicit: export.explicit,
                previous_sequence: request.remote_sequence,
                sequence,
                payload,
            });
        }
        let batch = (!records.is_empty()).then(|| encode_value(&records));
        self.exported_bytes += batch.as_ref().map_or(0, Vec::len);
        Ok(batch)
    }

    fn import_batch(
        &mut self,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> Result<ImportOutcome, ReplicaError> {
        let records: Vec<Record> =
            decode_value(batch).map_err(|error| ReplicaError::InvalidBatch(error.into()))?;
        let mut outcome = ImportOutcome::default();
        for record in records {
            assert!(
                is_selected(&subscription.selection, record.log_index),
                "received an unselected log"
            );
            let sequence = self.get_sequence(subscription.topic, record.log_index);
            let log = self.get_log(&subscription.topic, &compute_log_id(record.log_index));
            let branch = log.map_or(record.branch, |log| log.branch);
            let proves_branch = record.is_explicit && record.previous_sequence.is_none();
            if self.refuses_imports {
                outcome.refused_count += 1;
            } else if record.previous_sequence > sequence
                || (branch != record.branch && !proves_branch)
            {
                outcome.unlinked_count += 1;
            } else if (record.branch, Some(record.sequence)) <= (branch, sequence)
                && Some(record.sequence) <= sequence
            {
                outcome.duplicate_count += 1;
            } else {
                outcome.stored_count += 1;
                self.set_head(
                    subscription.topic,
                    record.log_index,
                    branch.max(record.branch),
                    record.sequence.max(sequence.unwrap_or(0)),
                    origin,
                );
            }
        }
        Ok(outcome)
    }

    fn check_author(
        &mut self,
        _topic: &Topic,
        _author: &UserId,
    ) -> Result<Option<RefusalReason>, ReplicaError> {
        Ok(self.refuses_imports.then_some(RefusalReason::StoreFull))
    }

    fn omit_refused(
        &mut self,
        export: &mut Export,
        _refusals: &[(UserId, RefusalReason)],
    ) -> Result<(), ReplicaError> {
        export.pending.clear();
        Ok(())
    }

    fn load_peer_state(
        &mut self,
        peer: &PeerKey,
        _kind: PeerStateKind,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        Ok(self.peer_states.get(peer).cloned())
    }

    fn save_peer_state(
        &mut self,
        peer: &PeerKey,
        _kind: PeerStateKind,
        state: &[u8],
    ) -> Result<(), ReplicaError> {
        self.peer_states.insert(*peer, state.to_vec());
        Ok(())
    }
}
