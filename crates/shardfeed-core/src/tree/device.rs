//! The rows of a user's device table.

use super::Record;
use super::record::{read_list, write_list};
use crate::codec::{DecodeError, Reader, write_varint};
use crate::crypto::EncryptionKey;
use crate::log::MAX_SEQUENCE;
use crate::replica::Head;
use crate::{DeviceId, Hash, LogId};

/// The largest number of cut-offs in one row of the device table. The root entry and the device
/// proof then fit one 256 KiB message.
pub const MAX_CUTOFFS: usize = 3000;

/// The last entry of a revoked device's public log that keeps its authority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cutoff {
    /// Only a lookup key: the entry hash binds the full log id.
    log_prefix: [u8; 8],
    /// The sequence of the last valid entry.
    pub sequence: u64,
    hash_prefix: [u8; 16],
}

impl Cutoff {
    /// Whether `hash` is the hash of the entry that the cut-off names.
    pub fn matches_hash(&self, hash: &Hash) -> bool {
        hash.0.starts_with(&self.hash_prefix)
    }

    /// Converts the heads of a device's logs into a sorted list. Empty logs need no cut-off.
    pub fn from_heads(heads: impl IntoIterator<Item = Head>) -> Vec<Self> {
        let mut cutoffs: Vec<_> = heads
            .into_iter()
            .filter(|head| head.sequence > 0)
            .map(|head| Self {
                log_prefix: std::array::from_fn(|index| head.log_id.0[index]),
                sequence: head.sequence,
                hash_prefix: std::array::from_fn(|index| head.hash.0[index]),
            })
            .collect();
        cutoffs.sort_unstable();
        cutoffs
    }
}

fn find_cutoff<'a>(cutoffs: &'a [Cutoff], log_prefix: &[u8]) -> Option<&'a Cutoff> {
    let index = cutoffs.partition_point(|cutoff| cutoff.log_prefix[..] < *log_prefix);
    cutoffs
        .get(index)
        .filter(|cutoff| cutoff.log_prefix == log_prefix)
}

impl Record for Cutoff {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.log_prefix);
        write_varint(output, self.sequence);
        output.extend(self.hash_prefix);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let cutoff = Self {
            log_prefix: reader.read_array()?,
            sequence: reader.read_varint()?,
            hash_prefix: reader.read_array()?,
        };
        (cutoff.sequence <= MAX_SEQUENCE)
            .then_some(cutoff)
            .ok_or(DecodeError::Invalid("cut-off sequence"))
    }
}

/// A device's authority. Only a suspension is reversible.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DeviceStatus {
    /// The device writes for the user and receives secrets.
    Live,
    /// A revoked primary linked the device, and the user has not reviewed it. It receives no
    /// secrets, and its public logs end at these sorted cut-offs.
    Suspended(Vec<Cutoff>),
    /// The device is live again: the primary with this delegation number ended its suspension.
    Confirmed(u32),
    /// The device is out of use. It receives no more secrets; its public entries stay valid.
    Retired,
    /// The device is not trusted. Its public logs end at these sorted cut-offs, and a log without
    /// one is cut at zero. If the list is empty, the log's [`super::CutoffPartition`] applies.
    Revoked(Vec<Cutoff>),
}

impl DeviceStatus {
    /// Whether the device may act for the user.
    pub fn is_live(&self) -> bool {
        matches!(self, Self::Live | Self::Confirmed(_))
    }

    /// Whether the device was retired or revoked.
    pub fn is_removed(&self) -> bool {
        matches!(self, Self::Retired | Self::Revoked(_))
    }

    /// Returns the cut-offs, if the status limits the device's public logs.
    pub fn get_cutoffs(&self) -> Option<&[Cutoff]> {
        match self {
            Self::Suspended(cutoffs) | Self::Revoked(cutoffs) => Some(cutoffs),
            _ => None,
        }
    }

    /// Returns the cut-off that the status names for `log_id`.
    pub fn find_cutoff(&self, log_id: &LogId) -> Option<&Cutoff> {
        find_cutoff(self.get_cutoffs()?, &log_id.0[..8])
    }

    /// Returns the last sequence of `log_id` that has authority, or `None` if there is no limit.
    pub fn get_visible_limit(&self, log_id: &LogId) -> Option<u64> {
        self.get_cutoffs()
            .map(|_| self.find_cutoff(log_id).map_or(0, |cutoff| cutoff.sequence))
    }

    /// Returns the authority that both statuses grant. It combines the branches of a forked root;
    /// `other` cannot change a review that `self` records.
    pub fn intersect(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Revoked(left), Self::Revoked(right)) => Self::Revoked(
                left.iter()
                    .filter_map(|cutoff| Some(*cutoff.min(find_cutoff(right, &cutoff.log_prefix)?)))
                    .collect(),
            ),
            (Self::Revoked(_), _) => self.clone(),
            (_, Self::Retired | Self::Revoked(_)) | (Self::Live, Self::Suspended(_)) => {
                other.clone()
            }
            _ => self.clone(),
        }
    }
}

impl Record for DeviceStatus {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Live => output.push(0),
            Self::Retired => output.push(1),
            Self::Revoked(cutoffs) => {
                output.push(2);
                write_list(output, cutoffs);
            }
            Self::Suspended(cutoffs) => {
                output.push(3);
                write_list(output, cutoffs);
            }
            Self::Confirmed(delegation_number) => {
                output.push(4);
                output.extend(delegation_number.to_le_bytes());
            }
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(Self::Live),
            1 => Ok(Self::Retired),
            2 => read_list(reader, "cut-off count", MAX_CUTOFFS).map(Self::Revoked),
            3 => read_list(reader, "cut-off count", MAX_CUTOFFS).map(Self::Suspended),
            4 => Ok(Self::Confirmed(u32::from_le_bytes(reader.read_array()?))),
            _ => Err(DecodeError::Invalid("device status")),
        }
    }
}

/// What a root says about one device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeviceRecord {
    /// The device's signing key.
    pub device_id: DeviceId,
    /// The key to which invitations are sealed.
    pub encryption_key: EncryptionKey,
    /// The device's authority.
    pub status: DeviceStatus,
}

impl Record for DeviceRecord {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.device_id.0);
        output.extend(self.encryption_key.0);
        self.status.encode(output);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            device_id: DeviceId(reader.read_array()?),
            encryption_key: EncryptionKey(reader.read_array()?),
            status: DeviceStatus::decode(reader)?,
        })
    }
}
