//! The columns of a log's row that its certificate determines. The row's checksum does not cover them.

use std::collections::BTreeMap;

use shardfeed_core::codec::Reader;
use shardfeed_core::tree::{
    LeafDescriptor, LeafKind, Record, ShardDescriptor, ShardEntry, Verified,
};
use shardfeed_core::{LogId, Topic, UserId};

use super::leaves::{compute_leaf_scope, decode_leaf_certificate, encode_leaf_certificate};
use super::shards::{compute_shard_scope, decode_shard_entry};
use crate::{LogKind, LogRow, Scope, Store, StoreError};

/// What the certificate of a shard or a leaf log says about it.
pub(crate) struct LogIdentity {
    pub(crate) log_id: LogId,
    pub(crate) kind: LogKind,
    /// The scope once the log's device is linked.
    pub(crate) scope: Scope,
    pub(crate) author: UserId,
    /// The announcement of a leaf log, whose signature is not verified.
    pub(crate) announcement: Option<(ShardEntry, LeafDescriptor)>,
}

impl LogIdentity {
    pub(crate) fn matches_row(&self, log: &LogRow) -> bool {
        (log.head.log_id, log.kind, log.author) == (self.log_id, self.kind, self.author)
            && (log.scope == self.scope || log.scope == self.scope.clone().into_withheld())
    }
}

pub(super) fn compute_log_kind(kind: &LeafKind) -> LogKind {
    match kind {
        LeafKind::Public(_) => LogKind::Public,
        LeafKind::Group(_) => LogKind::Group,
        LeafKind::Membership(_) => LogKind::Membership,
    }
}

impl Store {
    fn open_announcement(
        &self,
        topic: Topic,
        entry: &ShardEntry,
    ) -> Result<Option<LeafDescriptor>, StoreError> {
        let trusted = Verified::from_trusted(entry.clone());
        Ok(match topic {
            Topic::Group(group_id) => (self.get_announcement_key(group_id)?)
                .and_then(|key| trusted.open_group_log(group_id, &key).ok()),
            _ => trusted.describe_public_log(),
        })
    }

    /// Computes the certificates of the leaf logs in `topic` that the stored shards of `author` announce.
    pub(crate) fn derive_leaf_certificates(
        &self,
        topic: Topic,
        author: UserId,
    ) -> Result<BTreeMap<LogId, Vec<u8>>, StoreError> {
        let shard_topic = match topic {
            Topic::Group(_) => Topic::PrivateShards(author),
            _ => topic,
        };
        let mut certificates = BTreeMap::new();
        for log in self.list_logs_of_kind(&shard_topic, LogKind::Shard)? {
            let shard = self.describe_shard(&log)?;
            for row in self.read_entries(log.key, 1..=log.head.sequence)? {
                let entry = decode_shard_entry(shard, &row)?;
                let leaf = self.open_announcement(topic, &entry)?;
                certificates
                    .extend(leaf.map(|leaf| (leaf.log_id, encode_leaf_certificate(&entry, &leaf))));
            }
        }
        Ok(certificates)
    }

    /// Returns `None` unless `certificate` is that of a shard or a leaf log of `topic`.
    pub(crate) fn identify_log(
        &self,
        topic: Topic,
        certificate: &[u8],
    ) -> Result<Option<LogIdentity>, StoreError> {
        if let Ok(shard) = ShardDescriptor::decode(&mut Reader::new(certificate))
            && shard.topic() == topic
        {
            return Ok(Some(LogIdentity {
                log_id: shard.compute_log_id(),
                kind: LogKind::Shard,
                scope: compute_shard_scope(&shard),
                author: shard.user_id,
                announcement: None,
            }));
        }
        let Ok((_, _, entry)) = decode_leaf_certificate(certificate) else {
            return Ok(None);
        };
        let leaf = self.open_announcement(topic, &entry)?;
        Ok(leaf
            .filter(|leaf| leaf.topic() == topic)
            .map(|leaf| LogIdentity {
                log_id: leaf.log_id,
                kind: compute_log_kind(&leaf.kind),
                scope: compute_leaf_scope(&leaf.kind),
                author: leaf.shard.user_id,
                announcement: Some((entry, leaf)),
            }))
    }
}
