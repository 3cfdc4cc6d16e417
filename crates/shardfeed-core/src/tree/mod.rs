//! The metafeed tree, which ties every leaf log to a user.
//!
//! The user key signs a [`Delegation`] to the primary device. That device signs [`RootEntry`]s,
//! each of which commits to the table of devices. A device signs [`ShardEntry`]s, each of which
//! announces the key of one leaf log. A [`DeviceCertificate`] and one shard entry therefore prove
//! a log's author without any other part of the tree.
//!
//! [`RootState`] and [`TreeWriter`] write records; [`verify_records`] checks received ones. Both
//! return [`Verified`] values.

mod certificate;
mod compact_certificate;
mod cutoff_partition;
mod device;
mod device_table;
mod error;
mod fork;
mod keys;
mod leaf;
mod mmr;
mod recent_history;
mod record;
mod root_entry;
mod root_state;
mod shard;
mod writer;

pub use certificate::{Authority, AuthorityProof, DeviceCertificate, VerifiedCertificate};
pub use compact_certificate::MAX_BASE_CERTIFICATE_BYTES;
pub(crate) use compact_certificate::ShortProof;
pub use cutoff_partition::CutoffPartition;
pub use device::{Cutoff, DeviceRecord, DeviceStatus, MAX_CUTOFFS};
pub use device_table::DeviceProof;
pub use error::TreeError;
pub use fork::{ForkProof, LeafWitness, MetafeedWitness};
pub use keys::{DeviceKeys, PhraseError, RecoveryPhrase, UserKeys};
pub use leaf::{
    KEYRING_PURPOSE, LeafDescriptor, LeafKind, LeafSpec, MAX_PURPOSE_BYTES, validate_purpose,
};
pub use mmr::{AncestryProof, Mmr};
pub use recent_history::{MAX_HISTORY_HASHES, RECENT_ENTRY_COUNT, RecentHistory};
pub use record::{MAX_METAFEED_ENTRIES, MetafeedEntry, Record, Verified, verify_records};
pub use root_entry::{
    Delegation, MAX_OPERATION_BYTES, MAX_SETTLED_DEVICES, RootEntry, RootOperation, compute_root_id,
};
pub use root_state::RootState;
pub use shard::{Announcement, SEALED_ANNOUNCEMENT_BYTES, ShardDescriptor, ShardEntry, ShardIndex};
pub use writer::TreeWriter;

/// A root entry with a valid delegation and signature.
pub type VerifiedRootEntry = Verified<RootEntry>;
/// A shard entry signed by the device that its descriptor names.
pub type VerifiedShardEntry = Verified<ShardEntry>;
