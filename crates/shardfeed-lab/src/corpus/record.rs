//! The units in which signed trees are inserted into a store.

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::Signature;
use shardfeed_core::log::{Run, RunEntry, VerifiedRun};
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{
    DeviceCertificate, LeafDescriptor, ShardEntry, VerifiedCertificate, VerifiedShardEntry,
};
use shardfeed_core::{Hash, LogId, Topic};
use shardfeed_store::{Insertion, Store};

/// One record of a signed tree.
pub(super) enum TreeRecord<'a> {
    Certificate(&'a VerifiedCertificate),
    Announcement(&'a VerifiedShardEntry),
    GroupLog(
        &'a VerifiedShardEntry,
        &'a LeafDescriptor,
        &'a VerifiedCertificate,
    ),
    Run(Topic, &'a VerifiedRun),
}

impl TreeRecord<'_> {
    /// Inserts the record as a local write, which the node publishes.
    pub(super) fn insert_into(self, store: &mut Store) -> anyhow::Result<()> {
        self.insert_with_origin(store, Origin::Local)
    }

    pub(super) fn insert_with_origin(
        self,
        store: &mut Store,
        origin: Origin,
    ) -> anyhow::Result<()> {
        let (insertion, name) = match self {
            Self::Certificate(certificate) => (
                store.insert_device_certificate(certificate, origin),
                "certificate",
            ),
            Self::Announcement(entry) => (store.insert_shard_entry(entry, origin), "shard entry"),
            Self::GroupLog(entry, leaf, certificate) => (
                store.insert_group_log(entry, leaf, Some(certificate), origin),
                "group log",
            ),
            Self::Run(topic, run) => (store.insert_run(&topic, run, origin), "run"),
        };
        check_insertion(insertion?, name)
    }
}

pub(super) fn check_insertion(insertion: Insertion, record: &str) -> anyhow::Result<()> {
    ensure!(
        matches!(insertion, Insertion::Stored | Insertion::Duplicate),
        "the store did not accept a {record}: {insertion:?}"
    );
    Ok(())
}

/// A record of a public topic, in a form that can be sent to a relay's process.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PublicRecord {
    Certificate(Box<DeviceCertificate>),
    Announcement(Box<ShardEntry>),
    Run {
        topic: Topic,
        log_id: LogId,
        first_sequence: u64,
        previous_hash: Hash,
        payloads: Vec<Vec<u8>>,
        signature: Signature,
    },
}

impl TryFrom<TreeRecord<'_>> for PublicRecord {
    type Error = anyhow::Error;

    fn try_from(record: TreeRecord<'_>) -> anyhow::Result<Self> {
        Ok(match record {
            TreeRecord::Certificate(certificate) => Self::Certificate(Box::new(certificate.into())),
            TreeRecord::Announcement(entry) => Self::Announcement(ShardEntry::clone(entry).into()),
            TreeRecord::GroupLog(..) => bail!("a group log is not public"),
            TreeRecord::Run(topic, run) => {
                let payloads = run
                    .entries
                    .iter()
                    .map(|entry| entry.payload().map(Vec::from));
                Self::Run {
                    topic,
                    log_id: run.log_id,
                    first_sequence: run.first_sequence,
                    previous_hash: run.previous_hash,
                    payloads: payloads
                        .collect::<Option<_>>()
                        .context("a payload is deleted")?,
                    signature: run.signature,
                }
            }
        })
    }
}

impl PublicRecord {
    pub(crate) fn insert_into(self, store: &mut Store) -> anyhow::Result<()> {
        match self {
            Self::Certificate(certificate) => {
                TreeRecord::Certificate(&certificate.verify()?).insert_into(store)
            }
            Self::Announcement(entry) => {
                TreeRecord::Announcement(&VerifiedShardEntry::from_trusted(*entry))
                    .insert_into(store)
            }
            Self::Run {
                topic,
                log_id,
                first_sequence,
                previous_hash,
                payloads,
                signature,
            } => {
                let entries = payloads.into_iter().map(RunEntry::Payload).collect();
                let run = VerifiedRun::from_trusted(Run {
                    log_id,
                    first_sequence,
                    previous_hash,
                    entries,
                    signature,
                })?;
                TreeRecord::Run(topic, &run).insert_into(store)
            }
        }
    }
}
