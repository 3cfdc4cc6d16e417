//! The entries of a user's root metafeed.

use super::device_table::hash_leaf;
use super::record::{check_limit, check_position, implement_serde, read_list, write_list};
use super::{
    Cutoff, CutoffPartition, DeviceProof, DeviceRecord, DeviceStatus, MAX_CUTOFFS, MetafeedEntry,
    Record, TreeError,
};
use crate::codec::{DecodeError, Reader, write_varint};
use crate::crypto::{EncryptionKey, Signature, SignatureCheck, compute_hash};
use crate::{DeviceId, Hash, LogId, UserId};

/// The largest number of device records in one [`RootOperation::SettleFork`].
pub const MAX_SETTLED_DEVICES: usize = 1024;

/// The largest encoded [`RootOperation`].
pub const MAX_OPERATION_BYTES: usize = 80 * 1024;

/// Computes the log id of the root metafeed of `user_id`.
pub fn compute_root_id(user_id: &UserId) -> LogId {
    LogId(compute_hash("shardfeed v1 root id", &[&user_id.0]).0)
}

/// The user key's permission for one device to write the root.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Delegation {
    /// A greater number supersedes a smaller one. The first delegation has number 0.
    pub number: u32,
    /// The device that signs root entries.
    pub primary: DeviceId,
    /// The user key's signature.
    pub signature: Signature,
}

impl Delegation {
    /// The largest `number`; it keeps [`RootEntry::rank`] within a signed 64-bit integer.
    pub const MAX_NUMBER: u32 = i32::MAX as u32;

    pub(super) fn compute_hash(&self) -> Hash {
        compute_hash(
            "shardfeed v1 delegation",
            &[&self.number.to_le_bytes(), &self.primary.0],
        )
    }
}

impl Record for Delegation {
    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.number.into());
        output.extend(self.primary.0);
        output.extend(self.signature.0);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            number: reader.read_count("delegation number", Self::MAX_NUMBER as usize)? as u32,
            primary: DeviceId(reader.read_array()?),
            signature: Signature(reader.read_array()?),
        })
    }
}

/// A change to the device table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RootOperation {
    /// Adds a live device, and with it every shard that the device signs.
    EnrollDevice(DeviceId, EncryptionKey),
    /// Marks a live device as [`DeviceStatus::Retired`].
    RetireDevice(DeviceId),
    /// Marks a device as [`DeviceStatus::Revoked`]; see [`Cutoff::from_heads`].
    RevokeDevice(DeviceId, Vec<Cutoff>),
    /// Changes no device. It publishes a new delegation to a device that is already linked.
    ChangePrimary,
    /// Joins a forked or superseded branch to the one that this entry extends.
    SettleFork {
        /// The hash of the entry on the other branch whose table holds `records`.
        branch_hash: Hash,
        /// The other branch's records that change the table. For a device on both branches, the
        /// intersection of the statuses holds.
        records: Vec<DeviceRecord>,
    },
    /// Adds one partition of the cut-offs of a device that a later entry revokes, or an extension
    /// of those of a revoked one.
    AddCutoffs(CutoffPartition, Vec<Cutoff>),
    /// Marks a live device as [`DeviceStatus::Suspended`].
    SuspendDevice(DeviceId, Vec<Cutoff>),
    /// Marks a device that was not removed as [`DeviceStatus::Confirmed`].
    ConfirmDevice(DeviceId),
    /// Like `SettleFork` for one device that the table lacks, and names the primary that linked it.
    AdoptDevice {
        /// The primary whose revocation suspends the device.
        enroller_id: DeviceId,
        /// The device's record on the other branch.
        record: DeviceRecord,
    },
}

impl RootOperation {
    fn check_limits(&self) -> Result<(), DecodeError> {
        check_limit(
            "root operation size",
            self.to_bytes().len() as u64,
            MAX_OPERATION_BYTES,
        )?;
        match self {
            Self::RevokeDevice(_, cutoffs)
            | Self::SuspendDevice(_, cutoffs)
            | Self::AddCutoffs(_, cutoffs) => {
                check_limit("cut-off count", cutoffs.len() as u64, MAX_CUTOFFS)
            }
            Self::SettleFork { records, .. } => check_limit(
                "settled device count",
                records.len() as u64,
                MAX_SETTLED_DEVICES,
            ),
            _ => Ok(()),
        }
    }
}

impl Record for RootOperation {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::EnrollDevice(device_id, encryption_key) => {
                output.push(0);
                output.extend(device_id.0);
                output.extend(encryption_key.0);
            }
            Self::RetireDevice(device_id) => {
                output.push(1);
                output.extend(device_id.0);
            }
            Self::RevokeDevice(device_id, cutoffs) => {
                output.push(2);
                output.extend(device_id.0);
                write_list(output, cutoffs);
            }
            Self::ChangePrimary => output.push(3),
            Self::SettleFork {
                branch_hash,
                records,
            } => {
                output.push(4);
                branch_hash.encode(output);
                write_list(output, records);
            }
            Self::AddCutoffs(partition, cutoffs) => {
                output.push(5);
                output.extend(partition.device_id.0);
                output.push(partition.index);
                write_list(output, cutoffs);
            }
            Self::SuspendDevice(device_id, cutoffs) => {
                output.push(6);
                output.extend(device_id.0);
                write_list(output, cutoffs);
            }
            Self::ConfirmDevice(device_id) => {
                output.push(7);
                output.extend(device_id.0);
            }
            Self::AdoptDevice {
                enroller_id,
                record,
            } => {
                output.push(8);
                output.extend(enroller_id.0);
                record.encode(output);
            }
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::EnrollDevice(
                DeviceId(reader.read_array()?),
                EncryptionKey(reader.read_array()?),
            ),
            1 => Self::RetireDevice(DeviceId(reader.read_array()?)),
            2 => Self::RevokeDevice(
                DeviceId(reader.read_array()?),
                read_list(reader, "cut-off count", MAX_CUTOFFS)?,
            ),
            3 => Self::ChangePrimary,
            4 => Self::SettleFork {
                branch_hash: Hash::decode(reader)?,
                records: read_list(reader, "settled device count", MAX_SETTLED_DEVICES)?,
            },
            5 => Self::AddCutoffs(
                CutoffPartition {
                    device_id: DeviceId(reader.read_array()?),
                    index: reader.read_u8()?,
                },
                read_list(reader, "cut-off count", MAX_CUTOFFS)?,
            ),
            6 => Self::SuspendDevice(
                DeviceId(reader.read_array()?),
                read_list(reader, "cut-off count", MAX_CUTOFFS)?,
            ),
            7 => Self::ConfirmDevice(DeviceId(reader.read_array()?)),
            8 => Self::AdoptDevice {
                enroller_id: DeviceId(reader.read_array()?),
                record: DeviceRecord::decode(reader)?,
            },
            _ => return Err(DecodeError::Invalid("root operation")),
        })
    }
}

/// One entry of a root metafeed. It can be verified without any other record.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RootEntry {
    /// The owner of the root.
    pub user_id: UserId,
    /// The position in the root, from 1. The first entry links the primary device.
    pub sequence: u64,
    /// The authority of the signer.
    pub delegation: Delegation,
    /// The root of the Merkle mountain range over the earlier entries.
    pub history_root: Hash,
    /// The root of the device table after `operation`.
    pub table_root: Hash,
    /// The change to the device table.
    pub operation: RootOperation,
    /// The primary device's signature.
    pub signature: Signature,
}

impl RootEntry {
    /// Orders the entries of one root: by delegation number, then by sequence. The current head is
    /// the entry of greatest rank, so a superseded primary gains nothing by writing more entries.
    pub fn rank(&self) -> u64 {
        u64::from(self.delegation.number) << 32 | self.sequence
    }

    /// Returns the proof for the only device of a first entry. It need not be transmitted.
    pub fn derive_initial_proof(&self) -> Option<DeviceProof> {
        self.derive_initial_record()
            .map(DeviceProof::for_single_device)
    }

    fn derive_initial_record(&self) -> Option<DeviceRecord> {
        match self.operation {
            RootOperation::EnrollDevice(device_id, encryption_key)
                if self.sequence == 1 && device_id == self.delegation.primary =>
            {
                Some(DeviceRecord {
                    device_id,
                    encryption_key,
                    status: DeviceStatus::Live,
                })
            }
            _ => None,
        }
    }

    fn derive_initial_table_root(&self) -> Option<Hash> {
        self.derive_initial_record().as_ref().map(hash_leaf)
    }

    /// Appends the encoding without `user_id`, for a receiver that knows it.
    pub fn encode_body(&self, output: &mut Vec<u8>) {
        self.encode_signed_fields(output);
        output.extend(self.signature.0);
    }

    /// Reads the output of [`Self::encode_body`].
    pub fn decode_body(reader: &mut Reader<'_>, user_id: UserId) -> Result<Self, DecodeError> {
        let sequence = reader.read_varint()?;
        let delegation = Delegation::decode(reader)?;
        let (history_root, table_root, operation) = if sequence == 1 {
            let encryption_key = EncryptionKey(reader.read_array()?);
            (
                Hash::default(),
                Hash::default(),
                RootOperation::EnrollDevice(delegation.primary, encryption_key),
            )
        } else {
            (
                Hash::decode(reader)?,
                Hash::decode(reader)?,
                RootOperation::decode(reader)?,
            )
        };
        check_position(sequence, &history_root)?;
        let signature = Signature(reader.read_array()?);
        let mut entry = Self {
            user_id,
            sequence,
            delegation,
            history_root,
            table_root,
            operation,
            signature,
        };
        entry.table_root = entry.derive_initial_table_root().unwrap_or(table_root);
        Ok(entry)
    }

    fn encode_signed_fields(&self, output: &mut Vec<u8>) {
        write_varint(output, self.sequence);
        self.delegation.encode(output);
        if let Some(record) = self.derive_initial_record() {
            output.extend(record.encryption_key.0);
        } else {
            self.history_root.encode(output);
            self.table_root.encode(output);
            self.operation.encode(output);
        }
    }
}

impl Record for RootEntry {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.user_id.0);
        self.encode_body(output);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let user_id = UserId(reader.read_array()?);
        Self::decode_body(reader, user_id)
    }
}

implement_serde!(RootEntry);

impl MetafeedEntry for RootEntry {
    fn compute_log_id(&self) -> LogId {
        compute_root_id(&self.user_id)
    }

    fn sequence(&self) -> u64 {
        self.sequence
    }

    fn history_root(&self) -> Hash {
        self.history_root
    }

    fn compute_hash(&self) -> Hash {
        let mut fields = Vec::with_capacity(256);
        self.encode_signed_fields(&mut fields);
        compute_hash("shardfeed v1 root entry", &[&self.user_id.0, &fields])
    }

    fn collect_checks(
        &self,
        hash: Hash,
        checks: &mut Vec<SignatureCheck>,
    ) -> Result<(), TreeError> {
        check_position(self.sequence, &self.history_root)?;
        check_limit(
            "delegation number",
            self.delegation.number.into(),
            Delegation::MAX_NUMBER as usize,
        )?;
        self.operation.check_limits()?;
        if self.sequence == 1 && self.derive_initial_table_root() != Some(self.table_root) {
            return Err(TreeError::DeviceTableMismatch(1));
        }
        checks.push(SignatureCheck {
            key: self.user_id.into(),
            hash: self.delegation.compute_hash(),
            signature: self.delegation.signature,
        });
        checks.push(SignatureCheck {
            key: self.delegation.primary.into(),
            hash,
            signature: self.signature,
        });
        Ok(())
    }
}
