//! The start of a link session, and the saved state that makes it cheap.
//!
//! Both ends send `Hello` with the digest of their saved table. If the digests match, the table
//! resumes and each end advertises only the topics that changed since its cursor. Cursors are
//! hints: `Audit` then compares all other topics, which exposes a rolled-back or wiped peer.

use shardfeed_core::codec::{Reader, encode_value, write_varint};
use shardfeed_core::replica::PeerStateKind;
use shardfeed_core::replica::Replica;
use shardfeed_core::{Instant, Topic};

use super::frame::{Digest, Frame, MAX_AUDIT_BUCKETS, Target};
use super::node::NodeState;
use super::state::{Session, SessionKind};
use super::table::SlotTable;
use super::target_map::TargetMap;
use super::{Result, SessionError};

const SAVED_STATE_VERSION: u8 = 1;
const TOPICS_PER_AUDIT_BUCKET: usize = 16;

pub(super) enum Opening {
    /// The saved table stays encoded until the peer confirms it, which takes a third of the memory.
    AwaitingHello {
        saved_table: Vec<u8>,
        table_digest: Digest,
    },
    Auditing(Box<Audit>),
    AwaitingCircuitMessage,
    Complete,
}

/// This end's state when it received `Hello`. Later changes are advertised in the ordinary way.
pub(super) struct Audit {
    /// The topics that neither end advertised before its `Opened`.
    digests: TargetMap<Digest>,
    service_digest: Digest,
    position: u64,
    is_opened_sent: bool,
    is_opened_received: bool,
    is_audit_sent: bool,
    is_audit_received: bool,
}

#[derive(Default)]
pub(super) struct SavedState {
    pub(super) is_table_modified: bool,
    cursor: Option<u64>,
    /// `None` until the session has been synced once.
    saved_at: Option<Instant>,
}

impl Opening {
    pub(super) fn is_awaiting_hello(&self) -> bool {
        matches!(self, Self::AwaitingHello { .. })
    }

    pub(super) fn estimate_bytes(&self) -> usize {
        match self {
            Self::AwaitingHello { saved_table, .. } => saved_table.len(),
            _ => 0,
        }
    }

    /// Excludes `target` from the audit if its advertisement or closing precedes the sender's `Opened`.
    pub(super) fn exclude_topic(&mut self, target: Target, is_received: bool) {
        if let Self::Auditing(audit) = self {
            let is_opened = if is_received {
                audit.is_opened_received
            } else {
                audit.is_opened_sent
            };
            if !is_opened {
                audit.digests.remove(target);
            }
        }
    }
}

impl Session {
    /// Loads the saved table and queues `Hello`.
    pub(super) fn send_hello(&mut self, replica: &mut dyn Replica) -> Result {
        let Some(peer) = &self.peer else {
            return Ok(());
        };
        let record = replica.load_peer_state(&peer.key, PeerStateKind::Session)?;
        let saved_table = record
            .and_then(|record| self.load_record(replica, &record))
            .unwrap_or_default();
        let table_digest = if saved_table.is_empty() {
            0
        } else {
            self.compute_digest(&saved_table)
        };
        self.opening = Opening::AwaitingHello {
            saved_table,
            table_digest,
        };
        self.outbox.queue_frame(&Frame::Hello { table_digest });
        Ok(())
    }

    /// Restores the cursor and returns the encoded table, or `None` if the record is unusable.
    fn load_record(&mut self, replica: &dyn Replica, record: &[u8]) -> Option<Vec<u8>> {
        let mut reader = Reader::new(record.strip_prefix(&[SAVED_STATE_VERSION, self.kind as u8])?);
        let incarnation = reader.read_varint().ok()?;
        let cursor = reader.read_varint().ok()?.checked_sub(1);
        let current = replica.get_cursor();
        self.cursor = cursor
            .filter(|position| incarnation == current.incarnation && *position <= current.position);
        self.saved.cursor = self.cursor;
        Some(reader.read_remaining().to_vec())
    }

    /// Saves the table and the cursor if either has changed.
    pub(super) fn save_state(&mut self, node: &NodeState, replica: &mut dyn Replica) {
        self.update_cursor(node);
        let is_modified = self.saved.is_table_modified || self.saved.cursor != self.cursor;
        let Some(peer) = self.peer.as_ref().filter(|_| is_modified) else {
            return;
        };
        let mut record = vec![SAVED_STATE_VERSION, self.kind as u8];
        write_varint(&mut record, replica.get_cursor().incarnation);
        write_varint(&mut record, self.cursor.map_or(0, |position| position + 1));
        self.table.encode(&mut record);
        if let Err(error) = replica.save_peer_state(&peer.key, PeerStateKind::Session, &record) {
            // The state is a hint, and a node with a full disk can still serve its peers.
            tracing::warn!(%error, "cannot save the session state");
        }
        self.saved.is_table_modified = false;
        self.saved.cursor = self.cursor;
    }

    pub(super) fn save_after_first_sync(&mut self, node: &NodeState, replica: &mut dyn Replica) {
        if self.saved.saved_at.is_none() && self.is_synced() {
            self.saved.saved_at = Some(node.now);
            // A new cursor alone is not worth rewriting the table while many devices rejoin.
            if self.saved.is_table_modified || self.kind != SessionKind::Downlink {
                self.save_state(node, replica);
            }
        }
    }

    pub(super) fn save_if_due(&mut self, node: &NodeState, replica: &mut dyn Replica) {
        if self
            .saved
            .saved_at
            .is_some_and(|saved_at| node.now - saved_at >= node.tuning.cursor_save_interval)
        {
            self.saved.saved_at = Some(node.now);
        } else if !self.saved.is_table_modified {
            return;
        }
        self.save_state(node, replica);
    }

    pub(super) fn handle_hello(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        remote_digest: Digest,
    ) -> Result {
        let Opening::AwaitingHello {
            saved_table,
            table_digest,
        } = &self.opening
        else {
            return Err(SessionError::ProtocolViolation("unexpected Hello"));
        };
        if *table_digest == remote_digest
            && let Ok(table) = SlotTable::decode(saved_table)
        {
            self.table = table;
        } else {
            self.cursor = None;
            self.advertisements.needs_ordering = self.kind == SessionKind::Uplink;
            self.saved.is_table_modified = true;
        }
        self.bind_saved_slots(node)?;
        let mut digests = Vec::new();
        for target in self.list_targets(replica)? {
            let Some(shared) = self.resolve_target(target) else {
                continue;
            };
            digests.push((
                target,
                self.read_state(replica, &shared.subscription)?.digest,
            ));
            if let Some(cursor) = self.cursor
                && replica.get_topic_position(&shared.subscription.topic)? > cursor
            {
                self.advertisements.queue_topic(target, false);
                // The first topics then have the first page of the device's timeline.
                if self.kind == SessionKind::Downlink {
                    let activity_ms = replica.get_latest_activity(&shared.subscription.topic)?;
                    self.advertisements.order_by_activity(target, activity_ms);
                }
            }
        }
        self.opening = Opening::Auditing(Box::new(Audit {
            digests: TargetMap::from_iter(digests),
            service_digest: self.combine_service_digests(node),
            position: replica.get_cursor().position,
            is_opened_sent: false,
            is_opened_received: false,
            is_audit_sent: false,
            is_audit_received: false,
        }));
        self.is_table_stale = true;
        Ok(())
    }

    fn list_targets(&self, replica: &mut dyn Replica) -> Result<Vec<Target>> {
        let mut targets: Vec<_> = self
            .table
            .list_slots()
            .iter()
            .map(|slot| Target::Slot(slot.id))
            .collect();
        if self.kind == SessionKind::Mesh {
            let topics = replica
                .list_changed_topics(0)?
                .into_iter()
                .map(|(topic, _)| topic);
            targets.extend(topics.filter(Topic::is_public).map(Target::Topic));
        }
        Ok(targets)
    }

    pub(super) fn handle_opened(&mut self) -> Result {
        match &mut self.opening {
            Opening::Auditing(audit) if !audit.is_opened_received => {
                audit.is_opened_received = true
            }
            _ => return Err(SessionError::ProtocolViolation("unexpected Opened")),
        }
        Ok(())
    }

    /// Queues `Opened` and `Audit` when they are due. No advertisement may be waiting.
    pub(super) fn advance_opening(&mut self) {
        let Some(mut audit) = self.take_audit() else {
            return;
        };
        if !std::mem::replace(&mut audit.is_opened_sent, true) {
            self.outbox.queue_frame(&Frame::Opened);
        }
        if audit.is_opened_received && !std::mem::replace(&mut audit.is_audit_sent, true) {
            // Relays without a cursor expect differences, and buckets confine the advertisements.
            let bucket_count = match (self.kind, self.cursor) {
                (SessionKind::Mesh, None) => {
                    (audit.digests.len() / TOPICS_PER_AUDIT_BUCKET).clamp(1, MAX_AUDIT_BUCKETS)
                }
                // A refused topic differs at every connection.
                (SessionKind::Mesh, Some(_)) => {
                    audit.digests.len().isqrt().clamp(1, MAX_AUDIT_BUCKETS)
                }
                _ => 1,
            };
            let buckets = self.compute_buckets(&audit, bucket_count);
            self.outbox.queue_frame(&Frame::Audit {
                service_digest: audit.service_digest,
                buckets,
            });
        }
        self.restore_audit(audit);
    }

    pub(super) fn handle_audit(
        &mut self,
        node: &mut NodeState,
        service_digest: Digest,
        remote_buckets: &[Digest],
    ) -> Result {
        let is_expected = |audit: &Audit| {
            audit.is_opened_sent && audit.is_opened_received && !audit.is_audit_received
        };
        let Some(mut audit) = self.take_audit().filter(|audit| is_expected(audit)) else {
            return Err(SessionError::ProtocolViolation("unexpected Audit"));
        };
        audit.is_audit_received = true;
        let local_buckets = self.compute_buckets(&audit, remote_buckets.len());
        for (target, _) in audit.digests.iter() {
            let bucket = self.compute_bucket_index(target, remote_buckets.len());
            if local_buckets[bucket] != remote_buckets[bucket] {
                self.advertisements.needs_ordering |= self.kind == SessionKind::Mesh;
                self.advertisements.queue_topic(target, false);
            } else if let Some(shared) = self.resolve_target(target) {
                self.report_synced(node, &shared.subscription, audit.position);
            }
        }
        if service_digest != audit.service_digest && self.is_proposer(node) {
            for slot in self.services.keys().copied().collect::<Vec<_>>() {
                self.send_service_digest(node, slot);
            }
        }
        self.restore_audit(audit);
        Ok(())
    }

    fn compute_buckets(&self, audit: &Audit, bucket_count: usize) -> Vec<Digest> {
        let mut buckets = vec![0; bucket_count];
        for (target, digest) in audit.digests.iter() {
            buckets[self.compute_bucket_index(target, bucket_count)] ^= digest;
        }
        buckets
    }

    fn compute_bucket_index(&self, target: Target, bucket_count: usize) -> usize {
        match target {
            Target::Topic(topic) if bucket_count > 1 => {
                (self.compute_digest(&encode_value(&topic)) % bucket_count as u64) as usize
            }
            _ => 0,
        }
    }

    fn take_audit(&mut self) -> Option<Box<Audit>> {
        match std::mem::replace(&mut self.opening, Opening::Complete) {
            Opening::Auditing(audit) => Some(audit),
            other => {
                self.opening = other;
                None
            }
        }
    }

    /// Puts back the result of `take_audit` unless the audit is over.
    fn restore_audit(&mut self, audit: Box<Audit>) {
        if !(audit.is_audit_sent && audit.is_audit_received) {
            self.opening = Opening::Auditing(audit);
        }
    }
}
