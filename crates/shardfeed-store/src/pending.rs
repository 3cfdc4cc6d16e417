#![allow(unused_variables)]
use shardfeed_core::{replica::*, *};
impl Replica for crate::Store {
    fn get_cursor(&self) -> Cursor {
        todo!()
    }
    fn get_fingerprint(&mut self, subscription: &Subscription) -> Result<Hash, ReplicaError> {
        todo!()
    }
    fn list_heads(&mut self, subscription: &Subscription) -> Result<Vec<Head>, ReplicaError> {
        todo!()
    }
    fn list_changed_topics(&mut self, position: u64) -> Result<Vec<(Topic, u64)>, ReplicaError> {
        todo!()
    }
    fn get_topic_position(&mut self, topic: &Topic) -> Result<u64, ReplicaError> {
        todo!()
    }
    fn list_changed_heads(
        &mut self,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Vec<HeadChange>, ReplicaError> {
        todo!()
    }
    fn get_head_hash(
        &mut self,
        topic: &Topic,
        log_id: &LogId,
        sequence: u64,
    ) -> Result<Option<Hash>, ReplicaError> {
        todo!()
    }
    fn start_export(
        &mut self,
        subscription: &Subscription,
        requests: Vec<LogRequest>,
        explicit: bool,
    ) -> Result<Export, ReplicaError> {
        todo!()
    }
    fn export_batch(
        &mut self,
        export: &mut Export,
        target_bytes: usize,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        todo!()
    }
    fn import_batch(
        &mut self,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> Result<ImportOutcome, ReplicaError> {
        todo!()
    }
    fn load_peer_state(
        &mut self,
        peer: &PeerKey,
        kind: PeerStateKind,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        todo!()
    }
    fn save_peer_state(
        &mut self,
        peer: &PeerKey,
        kind: PeerStateKind,
        state: &[u8],
    ) -> Result<(), ReplicaError> {
        todo!()
    }
}
