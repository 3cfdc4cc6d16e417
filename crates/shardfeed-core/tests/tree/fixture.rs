//! A user with a primary device.

use rand::SeedableRng;
use shardfeed_core::SeededRng;
use shardfeed_core::log::{EntryKind, LogWriter, PayloadHeader};
use shardfeed_core::tree::*;

pub(crate) const TIMESTAMP_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
pub(crate) struct Author {
    pub(crate) user: UserKeys,
    pub(crate) primary: DeviceKeys,
    pub(crate) root: RootState,
    pub(crate) root_entries: Vec<VerifiedRootEntry>,
    pub(crate) writer: TreeWriter,
}

impl Author {
    pub(crate) fn new(seed: u64) -> Self {
        let rng = &mut SeededRng::seed_from_u64(seed);
        Self::from_keys(UserKeys::generate(rng), DeviceKeys::generate(rng))
    }

    pub(crate) fn from_keys(user: UserKeys, primary: DeviceKeys) -> Self {
        let (root, first_entry) = RootState::create_user(&user, &primary);
        let writer = TreeWriter::new(user.user_id(), primary.clone(), 1);
        Self {
            user,
            primary,
            root,
            root_entries: vec![first_entry],
            writer,
        }
    }

    pub(crate) fn append_operation(&mut self, operation: RootOperation) -> RootEntry {
        let entry = self.root.append_entry(&self.primary, operation).unwrap();
        self.root_entries.push(entry.clone());
        entry.into_inner()
    }

    pub(crate) fn link_device(&mut self, seed: u64) -> DeviceKeys {
        let device = create_device(seed);
        self.append_operation(device.build_enroll_operation());
        device
    }

    pub(crate) fn open_posts(&self) -> (LeafDescriptor, LogWriter) {
        self.writer.derive_log(&LeafSpec::for_purpose("posts"))
    }

    /// Appends one entry per instance to the shard of `posts`.
    pub(crate) fn announce_instances(
        &mut self,
        instances: std::ops::Range<u32>,
    ) -> Vec<VerifiedShardEntry> {
        instances
            .map(|instance| LeafSpec::for_purpose("posts").with_instance(instance))
            .map(|spec| self.writer.announce_log(&spec).unwrap().0)
            .collect()
    }
}

pub(crate) fn create_device(seed: u64) -> DeviceKeys {
    DeviceKeys::generate(&mut SeededRng::seed_from_u64(seed))
}

pub(crate) fn build_payload(body: impl AsRef<[u8]>) -> Vec<u8> {
    PayloadHeader::new(EntryKind::Content, TIMESTAMP_MS, 0).build_payload(body.as_ref())
}
