//! Records with valid signatures from an author that breaks the rules.
//!
//! Mutated bytes fail verification, so the `batch` target does not reach the code behind it. Here
//! the input chooses what an author signs. Whatever an honest store accepts, it must be able to
//! pass on: a rejection would let the author disconnect two honest nodes from each other.

use std::cell::RefCell;

use shardfeed_core::batch::BatchWriter;
use shardfeed_core::log::{EntryKind, LogWriter, MAX_CLOCK, PayloadHeader, Tombstone};
use shardfeed_core::replica::{Origin, Replica, ReplicaError};
use shardfeed_core::tree::{
    Cutoff, DeviceKeys, LeafSpec, MetafeedEntry, Record, RootEntry, RootOperation, RootState,
    TreeWriter, UserKeys,
};
use shardfeed_core::{Hash, Selection, Subscription, Topic};
use shardfeed_store::Store;

use crate::Seeds;
use crate::fixture::{create_rng, export_difference};

const DEVICE_COUNT: usize = 3;
const LOGS_PER_DEVICE: u32 = 2;
/// The selection of each store.
const SELECTIONS: [Selection; 4] = [
    Selection::Complete,
    Selection::Complete,
    Selection::AllPurposes,
    Selection::AllPurposes,
];

/// The low four bits of a step's first byte.
mod opcode {
    pub(super) const TRANSFER: u8 = 0;
    pub(super) const SWITCH_BRANCH: u8 = 1;
    pub(super) const APPEND_ROOT: u8 = 2;
    pub(super) const SEND_ROOT: u8 = 3;
    pub(super) const CERTIFY: u8 = 4;
    pub(super) const ANNOUNCE: u8 = 5;
    pub(super) const APPEND_LEAF: u8 = 6;
}

#[derive(Clone)]
struct Author {
    user: UserKeys,
    devices: [DeviceKeys; DEVICE_COUNT],
    root: RootState,
    root_entries: Vec<RootEntry>,
    tree_writers: [TreeWriter; DEVICE_COUNT],
    /// The device index, specification and writer of each log.
    logs: Vec<(usize, LeafSpec, LogWriter)>,
}

thread_local! {
    static INITIAL_AUTHOR: Author = Author::new();
    static STORES: RefCell<[Store; 4]> = SELECTIONS.map(|_| Store::open_in_memory(&mut create_rng(0)).unwrap()).into();
}

impl Author {
    fn new() -> Self {
        let rng = &mut create_rng(1);
        let user = UserKeys::generate(rng);
        let devices = [(); DEVICE_COUNT].map(|()| DeviceKeys::generate(rng));
        let (root, first_entry) = RootState::create_user(&user, &devices[0]);
        let tree_writers = devices
            .clone()
            .map(|device| TreeWriter::new(user.user_id(), device, 1));
        let mut logs = Vec::new();
        for (device_index, writer) in tree_writers.iter().enumerate() {
            for instance in 0..LOGS_PER_DEVICE {
                let spec = LeafSpec::for_purpose("posts").with_instance(instance);
                logs.push((device_index, spec.clone(), writer.derive_log(&spec).1));
            }
        }
        Self {
            user,
            devices,
            root,
            root_entries: vec![first_entry.into_inner()],
            tree_writers,
            logs,
        }
    }

    fn find_primary(&self) -> Option<DeviceKeys> {
        let device_id = self.root.delegation()?.primary;
        self.devices
            .iter()
            .find(|device| device.device_id() == device_id)
            .cloned()
    }

    fn append_root_entry(&mut self, kind: u8, target: usize, argument: u8) -> Option<()> {
        let device = &self.devices[target % DEVICE_COUNT];
        let mut head = self.logs[target % self.logs.len()].2.head();
        head.sequence ^= u64::from(argument % 4);
        let operation = match kind % 5 {
            0 => Some(device.build_enroll_operation()),
            1 => Some(RootOperation::RetireDevice(device.device_id())),
            2 => Some(RootOperation::RevokeDevice(
                device.device_id(),
                Cutoff::from_heads([head]),
            )),
            3 => Some(RootOperation::SettleFork {
                branch_hash: Hash([argument; 32]),
                records: Vec::from_iter(self.root.get_device(&device.device_id()).cloned()),
            }),
            _ => None,
        };
        let entry = match operation {
            Some(operation) => self.root.append_entry(&self.find_primary()?, operation),
            None => self
                .root
                .replace_primary(&self.user, device, u64::from(argument) << 36),
        };
        self.root_entries.push(entry.ok()?.into_inner());
        Some(())
    }

    /// Returns the root's head. Unless `field` is 0, one field is changed and it is signed again.
    fn alter_root_head(&self, field: u8, argument: u8) -> Option<RootEntry> {
        let mut entry = self.root_entries.last()?.clone();
        match field % 4 {
            0 => return Some(entry),
            1 => entry.sequence = argument.into(),
            2 => entry.history_root.0[0] ^= argument,
            _ => {
                entry.operation = RootOperation::RetireDevice(
                    self.devices[usize::from(argument) % DEVICE_COUNT].device_id(),
                )
            }
        }
        entry.signature = self
            .find_primary()?
            .signing_key()
            .sign_hash(&entry.compute_hash());
        Some(entry)
    }

    /// Signs what the step describes. Returns `None` if the product's writers refuse to.
    fn write_records(&mut self, [operation, _, target, argument]: [u8; 4]) -> Option<Vec<u8>> {
        let (mut batch, variant, target) =
            (BatchWriter::default(), operation >> 4, usize::from(target));
        let log_count = self.logs.len();
        match operation & 15 {
            opcode::APPEND_ROOT => self.append_root_entry(variant, target, argument)?,
            opcode::SEND_ROOT => {
                self.root_entries
                    .split_last()?
                    .1
                    .iter()
                    .skip(target)
                    .for_each(|entry| batch.write_root_entry(entry));
                batch.write_root_entry(&self.alter_root_head(variant, argument)?);
            }
            opcode::CERTIFY => {
                let mut certificate = self
                    .root
                    .certify_device(self.devices[target % DEVICE_COUNT].device_id())?;
                certificate.root_entry = self.alter_root_head(variant, argument)?;
                batch.write_certificate(certificate);
            }
            opcode::ANNOUNCE => {
                let (device_index, spec, _) = &self.logs[target % log_count];
                let mut entry = self.tree_writers[*device_index]
                    .announce_log(spec)
                    .ok()?
                    .0
                    .into_inner();
                entry.sequence ^= u64::from(argument);
                entry.history_root.0[0] ^= variant;
                entry.signature = self.devices[*device_index]
                    .signing_key()
                    .sign_hash(&entry.compute_hash());
                batch.write_shard_entry(&entry);
            }
            _ => {
                let target_head = self.logs[target / 8 % log_count].2.head();
                let tombstone = Tombstone {
                    log_id: target_head.log_id,
                    sequence: u64::from(argument % 8) << (argument / 8 * 2),
                    entry_hash: (target % 2 == 1).then_some(target_head.hash),
                };
                let kind = [EntryKind::Content, EntryKind::Tombstone][usize::from(variant & 1)];
                let clock = [1, MAX_CLOCK][usize::from(variant >> 1 & 1)];
                let payload =
                    PayloadHeader::new(kind, clock, clock).build_payload(&tombstone.to_bytes());
                let payloads = vec![payload; usize::from(variant >> 2) + 1];
                batch.write_explicit_run(
                    &self.logs[target % log_count]
                        .2
                        .append_run(payloads)
                        .ok()?
                        .into_inner(),
                );
            }
        }
        Some(batch.into_bytes())
    }
}

fn transfer_difference(
    stores: &mut [Store; 4],
    topic: Topic,
    indexes: [usize; 2],
    is_explicit: bool,
) {
    let selection = SELECTIONS[indexes[0]].intersect(&SELECTIONS[indexes[1]]);
    let subscription = Subscription { topic, selection };
    if let Ok([sender, receiver]) = stores.get_disjoint_mut(indexes) {
        for batch in export_difference(sender, receiver, &subscription, is_explicit) {
            if let Err(error) = receiver.import_batch(&subscription, &batch, Origin::Link(2)) {
                panic!("transfer between the honest stores {indexes:?} failed: {error}");
            }
        }
    }
}

/// A step has four bytes: an opcode with a variant, a store, a target and an argument.
pub(crate) fn run_steps(input: &[u8]) -> Option<()> {
    let mut branches = INITIAL_AUTHOR.with(|author| [author.clone(), author.clone()]);
    let topic = Topic::User(branches[0].user.user_id());
    STORES.with_borrow_mut(|stores| {
        let mut result = Some(());
        for &step @ [operation, store, target, _] in input.as_chunks().0.iter().take(48) {
            let indexes = [store, target].map(|index| usize::from(index) % SELECTIONS.len());
            match operation & 15 {
                opcode::TRANSFER => {
                    transfer_difference(stores, topic, indexes, operation & 16 != 0)
                }
                opcode::SWITCH_BRANCH if operation & 16 != 0 => branches[1] = branches[0].clone(),
                opcode::SWITCH_BRANCH => branches.swap(0, 1),
                _ => {
                    let batch = branches[0].write_records(step).unwrap_or_default();
                    let subscription = Subscription {
                        topic,
                        selection: SELECTIONS[indexes[0]].clone(),
                    };
                    match stores[indexes[0]].import_batch(&subscription, &batch, Origin::Link(1)) {
                        Ok(outcome) if outcome.unlinked_count == 0 => {}
                        Ok(_) | Err(ReplicaError::InvalidBatch(_)) => result = None,
                        Err(error) => panic!("a batch caused a local failure: {error}"),
                    }
                }
            }
        }
        for indexes in [[0, 1], [1, 2], [2, 3], [3, 0]] {
            transfer_difference(stores, topic, indexes, true);
        }
        stores
            .iter_mut()
            .for_each(|store| store.rollback().unwrap());
        result
    })
}

pub(crate) fn create_seeds() -> Seeds {
    use opcode::*;
    let prefix = [
        [APPEND_ROOT, 0, 1, 0],
        [SEND_ROOT, 0, 0, 0],
        [ANNOUNCE, 0, 2, 0],
        [APPEND_LEAF, 0, 2, 0],
        [TRANSFER, 0, 2, 0],
        [SWITCH_BRANCH | 16, 0, 0, 0],
    ];
    let deletion = [
        [APPEND_LEAF | 16, 0, 20, 1],
        [APPEND_ROOT | 32, 0, 1, 0],
        [SEND_ROOT, 0, 0, 0],
    ];
    let leaf_fork = [
        [APPEND_LEAF, 0, 2, 1],
        [SWITCH_BRANCH, 0, 0, 0],
        [APPEND_LEAF, 0, 2, 2],
    ];
    let root_fork = [
        [APPEND_ROOT, 0, 2, 0],
        [SEND_ROOT, 0, 0, 0],
        [SWITCH_BRANCH, 0, 0, 0],
        [APPEND_ROOT | 16, 0, 1, 0],
        [CERTIFY, 2, 0, 0],
    ];
    [&deletion[..], &leaf_fork, &root_fork]
        .map(|steps| [prefix.as_flattened(), steps.as_flattened()].concat())
        .into()
}
