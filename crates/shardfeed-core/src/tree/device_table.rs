//! The device table: a Merkle crit-bit trie keyed by device id.
//!
//! The bits of a device id select exactly one leaf, so a signed root admits one answer per device:
//! its record, or another device's record, which proves absence.

use std::sync::Arc;

use super::record::{implement_serde, read_list, write_list};
use super::{DeviceRecord, Record, TreeError, VerifiedRootEntry};
use crate::codec::{DecodeError, Reader};
use crate::crypto::compute_hash;
use crate::{DeviceId, Hash};

/// One step per bit of a device id.
const MAX_PATH_LENGTH: usize = 256;

fn get_bit(device_id: &DeviceId, bit_index: u8) -> usize {
    usize::from(device_id.0[usize::from(bit_index / 8)] >> (7 - bit_index % 8) & 1)
}

pub(super) fn hash_leaf(record: &DeviceRecord) -> Hash {
    compute_hash("shardfeed v1 device leaf", &[&record.to_bytes()])
}

fn hash_branch(bit_index: u8, [left, right]: [Hash; 2]) -> Hash {
    compute_hash(
        "shardfeed v1 device node",
        &[&[bit_index], &left.0, &right.0],
    )
}

#[derive(Debug)]
struct Node {
    hash: Hash,
    content: Content,
}

#[derive(Debug)]
enum Content {
    Leaf(DeviceRecord),
    Branch(u8, [Arc<Node>; 2]),
}

impl Node {
    fn new_leaf(record: DeviceRecord) -> Arc<Self> {
        Arc::new(Self {
            hash: hash_leaf(&record),
            content: Content::Leaf(record),
        })
    }

    /// Creates a branch with `child` on `side` and `sibling` on the other.
    fn new_branch(bit_index: u8, side: usize, child: Arc<Self>, sibling: &Arc<Self>) -> Arc<Self> {
        let mut children = [child, Arc::clone(sibling)];
        children.swap(0, side);
        let hash = hash_branch(bit_index, children.each_ref().map(|node| node.hash));
        Arc::new(Self {
            hash,
            content: Content::Branch(bit_index, children),
        })
    }

    /// Copies the path to `record`. `critical_bit` is the first bit in which its id differs from
    /// the nearest leaf, or `None` to replace that leaf.
    fn insert(self: &Arc<Self>, record: DeviceRecord, critical_bit: Option<u8>) -> Arc<Self> {
        match (&self.content, critical_bit) {
            (Content::Branch(bit_index, children), _)
                if critical_bit.is_none_or(|critical| *bit_index < critical) =>
            {
                let side = get_bit(&record.device_id, *bit_index);
                Self::new_branch(
                    *bit_index,
                    side,
                    children[side].insert(record, critical_bit),
                    &children[1 - side],
                )
            }
            (_, Some(bit_index)) => {
                let side = get_bit(&record.device_id, bit_index);
                Self::new_branch(bit_index, side, Self::new_leaf(record), self)
            }
            (_, None) => Self::new_leaf(record),
        }
    }
}

/// A persistent trie: clones share their nodes.
#[derive(Debug, Clone, Default)]
pub(super) struct DeviceTable {
    root: Option<Arc<Node>>,
}

impl DeviceTable {
    pub(super) fn root_hash(&self) -> Hash {
        self.root
            .as_ref()
            .map_or_else(Hash::default, |node| node.hash)
    }

    pub(super) fn get(&self, device_id: &DeviceId) -> Option<&DeviceRecord> {
        self.find_nearest(device_id, |_| ())
            .filter(|record| record.device_id == *device_id)
    }

    pub(super) fn insert(&mut self, record: DeviceRecord) {
        let device_id = &record.device_id;
        let critical_bit = self.find_nearest(device_id, |_| ()).and_then(|nearest| {
            (0..=u8::MAX).find(|bit| get_bit(&nearest.device_id, *bit) != get_bit(device_id, *bit))
        });
        self.root = Some(match &self.root {
            Some(root) => root.insert(record, critical_bit),
            None => Node::new_leaf(record),
        });
    }

    /// Iterates in the order of device ids.
    pub(super) fn iter(&self) -> impl Iterator<Item = &DeviceRecord> {
        let mut stack = Vec::from_iter(&self.root);
        std::iter::from_fn(move || {
            loop {
                match &stack.pop()?.content {
                    Content::Leaf(record) => return Some(record),
                    Content::Branch(_, children) => stack.extend(children.iter().rev()),
                }
            }
        })
    }

    pub(super) fn prove_device(&self, device_id: DeviceId) -> Option<DeviceProof> {
        let mut path = Vec::new();
        let leaf = self
            .find_nearest(&device_id, |step| path.push(step))?
            .clone();
        Some(DeviceProof {
            device_id,
            leaf,
            path,
        })
    }

    fn find_nearest(
        &self,
        device_id: &DeviceId,
        mut visit_step: impl FnMut(PathStep),
    ) -> Option<&DeviceRecord> {
        let mut node = self.root.as_ref()?;
        loop {
            match &node.content {
                Content::Leaf(record) => return Some(record),
                Content::Branch(bit_index, children) => {
                    let side = get_bit(device_id, *bit_index);
                    visit_step(PathStep {
                        bit_index: *bit_index,
                        sibling: children[1 - side].hash,
                    });
                    node = &children[side];
                }
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct PathStep {
    bit_index: u8,
    sibling: Hash,
}

impl Record for PathStep {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.bit_index);
        self.sibling.encode(output);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            bit_index: reader.read_u8()?,
            sibling: Hash::decode(reader)?,
        })
    }
}

/// A proof of one device's record, or of its absence, in the table of one root entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeviceProof {
    device_id: DeviceId,
    leaf: DeviceRecord,
    /// Ordered from the root downward.
    path: Vec<PathStep>,
}

impl DeviceProof {
    /// Creates the proof for a table that holds only `leaf`.
    pub(super) fn for_single_device(leaf: DeviceRecord) -> Self {
        Self {
            device_id: leaf.device_id,
            leaf,
            path: Vec::new(),
        }
    }

    /// Returns the device that the proof is about.
    pub fn device_id(&self) -> DeviceId {
        self.device_id
    }

    /// Returns the record that the proof claims, or `None` if it claims absence.
    pub fn record(&self) -> Option<&DeviceRecord> {
        (self.leaf.device_id == self.device_id).then_some(&self.leaf)
    }

    /// Iterates over the hashes on the path, from the root downward.
    pub(super) fn iter_siblings(&self) -> impl Iterator<Item = Hash> {
        self.path.iter().map(|step| step.sibling)
    }

    pub(super) fn compute_table_root(&self) -> Hash {
        self.path.iter().rfold(hash_leaf(&self.leaf), |hash, step| {
            let mut children = [hash, step.sibling];
            children.swap(0, get_bit(&self.device_id, step.bit_index));
            hash_branch(step.bit_index, children)
        })
    }

    /// Checks the proof against `root_entry` and returns [`Self::record`].
    pub fn verify(
        &self,
        root_entry: &VerifiedRootEntry,
    ) -> Result<Option<&DeviceRecord>, TreeError> {
        if self.compute_table_root() != root_entry.table_root {
            return Err(TreeError::InvalidProof("device"));
        }
        Ok(self.record())
    }
}

impl Record for DeviceProof {
    fn encode(&self, output: &mut Vec<u8>) {
        self.leaf.encode(output);
        write_list(output, &self.path);
        let is_absent = self.record().is_none();
        output.push(is_absent.into());
        if is_absent {
            output.extend(self.device_id.0);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let leaf = DeviceRecord::decode(reader)?;
        let path = read_list(reader, "device path length", MAX_PATH_LENGTH)?;
        let device_id = match reader.read_u8()? {
            0 => Some(leaf.device_id),
            1 => Some(DeviceId(reader.read_array()?)).filter(|absent| *absent != leaf.device_id),
            _ => None,
        };
        Ok(Self {
            device_id: device_id.ok_or(DecodeError::Invalid("absence flag"))?,
            leaf,
            path,
        })
    }
}

implement_serde!(DeviceProof);
