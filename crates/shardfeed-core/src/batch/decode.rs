//! Parsing untrusted batches.

use super::content::ContentReader;
use super::encode::write_run;
use super::{
    BatchRecord, CompactRun, Context, Envelope, MAX_BATCH_BYTES, MAX_ENVELOPE_BYTES,
    PREFIX_LENGTHS, RootHistory, SEQUENCE_MODULUS, SequenceHint, tag,
};
use crate::codec::{DecodeError, Reader};
use crate::crypto::Signature;
use crate::group::EpochKey;
use crate::log::{MAX_PAYLOAD_BYTES, MAX_RUN_ENTRIES, PayloadDigest, Run, RunEntry};
use crate::tree::{
    DeviceCertificate, MAX_HISTORY_HASHES, RecentHistory, Record, ShardDescriptor, ShardEntry,
};
use crate::{Hash, LogId};

/// Parses `batch`. It checks sizes and counts, but no signature.
pub fn decode_batch(batch: &[u8]) -> Result<Vec<BatchRecord>, DecodeError> {
    decode_batch_with_key(batch, None)
}

/// Like [`decode_batch`], for a group's batch that may be packed under `epoch_key`.
pub fn decode_batch_with_key(
    batch: &[u8],
    epoch_key: Option<&EpochKey>,
) -> Result<Vec<BatchRecord>, DecodeError> {
    if batch.len() > MAX_BATCH_BYTES {
        return Err(DecodeError::LimitExceeded {
            field: "batch length",
            actual: batch.len() as u64,
            limit: MAX_BATCH_BYTES,
        });
    }
    let mut reader = Reader::new(batch);
    let mut content = None;
    if let [tag::CONTENT_BLOCK, ..] = batch {
        content = ContentReader::read_block(&mut reader, epoch_key)?;
        if content.is_none() {
            return Ok(vec![BatchRecord::Unreadable]);
        }
    }
    let mut context = Context::default();
    let mut records = Vec::new();
    while !reader.is_empty() {
        match reader.read_u8()? {
            tag::TOGGLE_RELATIVE => context.relative.is_enabled ^= true,
            tag::HISTORY_START => {
                let hash = Hash::decode(&mut reader)?;
                match (reader.read_varint()?, records.last_mut()) {
                    (0, Some(BatchRecord::RootHistory(RootHistory::Older(hashes)))) => {
                        hashes.push(hash)
                    }
                    (0, _) => {
                        records.push(BatchRecord::RootHistory(RootHistory::Older(vec![hash])))
                    }
                    _ => {}
                }
            }
            tag => records.push(read_record(
                &mut reader,
                tag,
                &mut context,
                content.as_mut(),
            )?),
        }
    }
    Ok(records)
}

fn read_record(
    reader: &mut Reader<'_>,
    tag: u8,
    context: &mut Context,
    content: Option<&mut ContentReader>,
) -> Result<BatchRecord, DecodeError> {
    Ok(match tag {
        tag::ROOT_ENTRY => BatchRecord::RootEntry(Box::new(Record::decode(reader)?)),
        tag::CERTIFICATE | tag::COMPACT_CERTIFICATE => {
            let certificate = match tag {
                tag::CERTIFICATE => DeviceCertificate::decode(reader)?,
                _ => DeviceCertificate::decode_compact(reader)?,
            };
            context.set_certificate(&certificate);
            BatchRecord::Certificate(Box::new(certificate))
        }
        tag::DEVICE_PROOF => BatchRecord::DeviceProof(Record::decode(reader)?),
        tag::RECENT_HISTORY => {
            let hash_count = reader.read_count("history length", MAX_HISTORY_HASHES)?;
            let hashes = (0..hash_count).map(|_| Hash::decode(reader));
            BatchRecord::RootHistory(RootHistory::Recent(RecentHistory(
                hashes.collect::<Result<_, _>>()?,
            )))
        }
        tag::ANCESTOR => BatchRecord::RootHistory(RootHistory::Ancestor {
            sequence: reader.read_varint()?,
            hash: Record::decode(reader)?,
            path: Record::decode(reader)?,
        }),
        tag::SHARD_ENTRY | tag::SHARD_ENTRY_SAME_DEVICE | tag::SHARD_ENTRY_SAME_SHARD => {
            let shard = read_shard(reader, tag, context)?;
            context.set_shard(shard);
            BatchRecord::ShardEntry(ShardEntry::decode_body(reader, shard)?)
        }
        tag::DELTA_ANNOUNCEMENT => {
            BatchRecord::DeltaAnnouncement(Box::new(Record::decode(reader)?))
        }
        tag::DISPLACED_HEAD => BatchRecord::DisplacedHead(Box::new(Record::decode(reader)?)),
        tag::BRANCH_CERTIFICATE => {
            BatchRecord::BranchCertificate(Box::new(Record::decode(reader)?))
        }
        tag::FORK_PROOF => BatchRecord::ForkProof(Record::decode(reader)?),
        tag::TOMBSTONE => BatchRecord::Tombstone(Record::decode(reader)?),
        tag::ENVELOPE => BatchRecord::Envelope(read_envelope(reader)?),
        tag::INBOX_CEILING => BatchRecord::InboxCeiling(Box::new(Record::decode(reader)?)),
        tag::EXPLICIT_RUN => BatchRecord::ExplicitRun(Record::decode(reader)?),
        tag::COMPACT_RUN..=tag::COMPACT_RUN_LAST | tag::COMPACT_ENTRY..=tag::COMPACT_ENTRY_LAST => {
            BatchRecord::CompactRun(read_compact_run(reader, tag, context, None)?)
        }
        tag::PACKED_RUN..=tag::PACKED_RUN_LAST | tag::PACKED_ENTRY.. if content.is_some() => {
            BatchRecord::CompactRun(read_compact_run(reader, tag, context, content)?)
        }
        tag::DETACHED_RUN => {
            let previous_hash = Some(Hash::decode(reader)?);
            let run = match reader.read_u8()? {
                tag @ tag::COMPACT_RUN..=tag::COMPACT_RUN_LAST => {
                    read_compact_run(reader, tag, context, None)?
                }
                tag @ tag::PACKED_RUN..=tag::PACKED_RUN_LAST if content.is_some() => {
                    read_compact_run(reader, tag, context, content)?
                }
                _ => return Err(DecodeError::Invalid("tag of a detached run")),
            };
            BatchRecord::CompactRun(CompactRun {
                previous_hash,
                ..run
            })
        }
        _ => return Err(DecodeError::Invalid("record tag")),
    })
}

fn read_shard(
    reader: &mut Reader<'_>,
    tag: u8,
    context: &Context,
) -> Result<ShardDescriptor, DecodeError> {
    match (tag, context.device, context.shard) {
        (tag::SHARD_ENTRY, ..) => ShardDescriptor::decode(reader),
        (tag::SHARD_ENTRY_SAME_DEVICE, Some((user_id, device_id)), _) => Ok(ShardDescriptor {
            user_id,
            device_id,
            generation: u64::from_le_bytes(reader.read_array()?),
            index: reader.read_u8()?.try_into()?,
        }),
        (tag::SHARD_ENTRY_SAME_SHARD, _, Some(shard)) => Ok(shard),
        _ => Err(DecodeError::Invalid("reference to an earlier record")),
    }
}

fn read_envelope(reader: &mut Reader<'_>) -> Result<Envelope, DecodeError> {
    Ok(Envelope {
        priority: reader.read_varint()?,
        sealed: reader
            .read_bytes("envelope length", MAX_ENVELOPE_BYTES)?
            .to_vec(),
    })
}

fn read_compact_run(
    reader: &mut Reader<'_>,
    tag: u8,
    Context { relative, .. }: &mut Context,
    mut content: Option<&mut ContentReader>,
) -> Result<CompactRun, DecodeError> {
    let epoch_key = content.as_ref().map(|content| content.epoch_key.clone());
    let mut read_entry = |reader: &mut Reader<'_>| match &mut content {
        Some(content) => content.read_entry(reader),
        None => match relative.is_enabled {
            true => relative.read_entry(reader),
            false => read_entry(reader),
        }
        .inspect(|entry| relative.record_entry(entry)),
    };
    let log_prefix = reader
        .read_slice(PREFIX_LENGTHS[usize::from(tag & 3)])?
        .to_vec();
    let (first_sequence, entries) = if tag >= tag::COMPACT_ENTRY {
        (
            SequenceHint::Remainder((tag >> 2) % SEQUENCE_MODULUS as u8),
            vec![read_entry(reader)?],
        )
    } else {
        (
            SequenceHint::Exact(reader.read_varint()?),
            read_entries(reader, read_entry)?,
        )
    };
    Ok(CompactRun {
        log_prefix,
        first_sequence,
        previous_hash: None,
        entries,
        signature: Signature(reader.read_array()?),
        epoch_key,
    })
}

fn read_entries(
    reader: &mut Reader<'_>,
    mut read_entry: impl FnMut(&mut Reader<'_>) -> Result<RunEntry, DecodeError>,
) -> Result<Vec<RunEntry>, DecodeError> {
    match reader.read_count("run entry count", MAX_RUN_ENTRIES)? {
        0 => Err(DecodeError::Invalid("run entry count")),
        entry_count => (0..entry_count).map(|_| read_entry(reader)).collect(),
    }
}

fn read_entry(reader: &mut Reader<'_>) -> Result<RunEntry, DecodeError> {
    match reader.read_bytes("payload length", MAX_PAYLOAD_BYTES)? {
        [] => PayloadDigest::decode(reader).map(RunEntry::Deleted),
        payload => Ok(RunEntry::Payload(payload.to_vec())),
    }
}

/// The explicit form.
impl Record for Run {
    fn encode(&self, output: &mut Vec<u8>) {
        write_run(output, self);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let log_id = LogId(reader.read_array()?);
        let first_sequence = reader.read_varint()?;
        let previous_hash = if first_sequence > 1 {
            Hash::decode(reader)?
        } else {
            Hash::default()
        };
        Ok(Self {
            log_id,
            first_sequence,
            previous_hash,
            entries: read_entries(reader, read_entry)?,
            signature: Signature(reader.read_array()?),
        })
    }
}
