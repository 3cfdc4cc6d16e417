//! A device that writes signed records into its own store.

use shardfeed_core::log::{EntryKind, PayloadHeader, Tombstone};
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{
    Cutoff, DeviceKeys, LeafSpec, Record, RootOperation, RootState, TreeWriter, UserKeys,
    VerifiedRootEntry,
};
use shardfeed_core::{DeviceId, GroupId, LogId, Secret, Selection, Subscription, Topic, UserId};
use shardfeed_store::{Insertion, LogKind, Store};

use super::sync_stores;
use crate::fixtures::{create_rng, create_store};

pub(super) const GROUP_ID: GroupId = GroupId([7; 32]);
pub(super) const GROUP: Topic = Topic::Group(GROUP_ID);

pub(super) fn get_announcement_key() -> Secret {
    Secret::from_bytes([8; 32])
}

pub(super) fn create_member_store() -> Store {
    let mut store = create_store();
    store
        .register_group(GROUP_ID, &get_announcement_key())
        .unwrap();
    store
}

pub(super) fn create_device_keys(seed: u64) -> DeviceKeys {
    DeviceKeys::generate(&mut create_rng(!seed))
}

pub(super) struct Author {
    pub(super) store: Store,
    pub(super) device: DeviceKeys,
    user_seed: u64,
    pub(super) user_id: UserId,
    clock_ms: u64,
}

impl Author {
    pub(super) fn create_user(user_seed: u64) -> Self {
        let (user, device) = (
            UserKeys::generate(&mut create_rng(user_seed)),
            create_device_keys(user_seed),
        );
        let (_, entry) = RootState::create_user(&user, &device);
        let mut author = Self {
            store: create_member_store(),
            device,
            user_seed,
            user_id: user.user_id(),
            clock_ms: 1_700_000_000_000,
        };
        author.insert_root_entry(&entry);
        author
    }

    /// Returns the same device with a copy of its store, as after restoring a backup.
    pub(super) fn copy_device(&mut self) -> Self {
        self.store.commit().unwrap();
        let store = self.store.copy_to_memory().unwrap();
        Self {
            store,
            device: self.device.clone(),
            ..*self
        }
    }

    /// Returns a device of the same user that has an empty store and is not linked.
    pub(super) fn create_device(&self, seed: u64) -> Self {
        Self {
            store: create_member_store(),
            device: create_device_keys(seed),
            ..*self
        }
    }

    pub(super) fn link_device(&mut self, seed: u64) -> Self {
        let mut linked = self.create_device(seed);
        self.append_root(linked.device.build_enroll_operation());
        let subscription = self.topic().into();
        sync_stores(&mut linked.store, &mut self.store, &subscription);
        linked
    }

    pub(super) fn topic(&self) -> Topic {
        Topic::User(self.user_id)
    }

    pub(super) fn select_all_purposes(&self) -> Subscription {
        Subscription {
            topic: self.topic(),
            selection: Selection::AllPurposes,
        }
    }

    pub(super) fn select_purpose(&self, purpose: &str) -> Subscription {
        Subscription {
            topic: self.topic(),
            selection: Selection::Purposes([purpose.to_owned()].into()),
        }
    }

    pub(super) fn append_root(&mut self, operation: RootOperation) {
        assert!(self.try_append_root(operation));
    }

    /// Returns `false` if the root does not allow `operation` by this device.
    pub(super) fn try_append_root(&mut self, operation: RootOperation) -> bool {
        let mut state = self.store.load_root_state(&self.user_id).unwrap();
        state
            .append_entry(&self.device, operation)
            .map(|entry| self.insert_root_entry(&entry))
            .is_ok()
    }

    /// Builds a revocation that preserves the entries in this store.
    pub(super) fn build_revocation(&self, device_id: DeviceId) -> RootOperation {
        let mut logs = self
            .store
            .list_logs_of_kind(&self.topic(), LogKind::Public)
            .unwrap();
        logs.retain(|log| self.store.describe_leaf(log).unwrap().shard.device_id == device_id);
        RootOperation::RevokeDevice(
            device_id,
            Cutoff::from_heads(logs.iter().map(|log| log.head)),
        )
    }

    /// Returns `false` if this device was removed.
    pub(super) fn become_primary(&mut self) -> bool {
        let user = UserKeys::generate(&mut create_rng(self.user_seed));
        let mut state = self.store.load_root_state(&self.user_id).unwrap();
        state
            .replace_primary(&user, &self.device, 0)
            .map(|entry| self.insert_root_entry(&entry))
            .is_ok()
    }

    fn insert_root_entry(&mut self, entry: &VerifiedRootEntry) {
        assert_eq!(
            self.store.insert_root_entry(entry, Origin::Local).unwrap(),
            Insertion::Stored
        );
    }

    /// Appends `texts` to the log of `purpose` under one signature.
    pub(super) fn write_public(&mut self, purpose: &str, texts: &[&str]) -> LogId {
        self.write_entries(&LeafSpec::for_purpose(purpose), EntryKind::Content, texts)
    }

    pub(super) fn write_messages(&mut self, texts: &[&str]) -> LogId {
        self.write_entries(
            &LeafSpec::for_group(GROUP_ID, &get_announcement_key()),
            EntryKind::Content,
            texts,
        )
    }

    /// The tombstone has entry format 2 if this store lacks its target.
    pub(super) fn write_tombstone(
        &mut self,
        spec: &LeafSpec,
        log_id: LogId,
        sequence: u64,
    ) -> LogId {
        let mut logs = [self.topic(), GROUP]
            .into_iter()
            .filter_map(|topic| self.store.get_log(&topic, &log_id).unwrap());
        let entry = logs.find_map(|log| self.store.get_entry(log.key, sequence).unwrap());
        let tombstone = Tombstone {
            log_id,
            sequence,
            entry_hash: entry.map(|entry| entry.hash),
        };
        self.write_entries(spec, EntryKind::Tombstone, &[tombstone.to_bytes()])
    }

    pub(super) fn write_entries(
        &mut self,
        spec: &LeafSpec,
        kind: EntryKind,
        bodies: &[impl AsRef<[u8]>],
    ) -> LogId {
        let mut tree = TreeWriter::new(self.user_id, self.device.clone(), 1);
        let (leaf, mut writer) = tree.derive_log(spec);
        if let Some(log) = self.store.get_log(&leaf.topic(), &leaf.log_id).unwrap() {
            writer.resume_after(log.head.sequence, log.head.hash);
        } else {
            tree.resume_shard(
                leaf.shard.index,
                self.store.load_shard_history(&leaf.shard).unwrap(),
            );
            self.store
                .insert_own_log(&tree.announce_log(spec).unwrap().0, &leaf)
                .unwrap();
        }
        self.clock_ms += 1000;
        let header = PayloadHeader::new(kind, self.clock_ms, 0);
        for run in writer
            .append_runs(
                bodies
                    .iter()
                    .map(|body| header.build_payload(body.as_ref())),
            )
            .unwrap()
        {
            self.store
                .insert_run(&leaf.topic(), &run, Origin::Local)
                .unwrap();
        }
        leaf.log_id
    }
}
