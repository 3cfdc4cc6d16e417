//! Shard metafeeds, whose entries announce leaf logs.

use super::record::{check_position, implement_serde};
use super::{
    LeafDescriptor, LeafKind, MAX_PURPOSE_BYTES, MetafeedEntry, Record, TreeError, validate_purpose,
};
use crate::codec::{DecodeError, Reader, write_bytes, write_varint};
use crate::crypto::{
    Signature, SignatureCheck, TAG_BYTES, VerifyingKey, compute_hash, open_stored,
    seal_deterministic,
};
use crate::{DeviceId, GroupId, Hash, LogId, Secret, Topic, UserId};

/// The size of every sealed announcement: tag, kind, instance and key.
pub const SEALED_ANNOUNCEMENT_BYTES: usize = TAG_BYTES + 1 + 4 + 32;

const SHARD_COUNT: u8 = 16;

/// One of a writer's 16 public and 16 private shards.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct ShardIndex(u8);

impl ShardIndex {
    /// Computes the public shard in which `user_id` announces `purpose`.
    pub fn for_purpose(user_id: &UserId, purpose: impl AsRef<[u8]>) -> Self {
        Self(compute_hash("shardfeed v1 shard nibble", &[&user_id.0, purpose.as_ref()]).0[0] >> 4)
    }

    /// Computes the private shard in which `user_id` announces its logs of a group.
    pub fn for_group(user_id: &UserId, announcement_key: &Secret) -> Self {
        Self(SHARD_COUNT + (announcement_key.compute_mac("shard nibble", &user_id.0).0[0] >> 4))
    }

    /// Whether the shard holds sealed announcements.
    pub fn is_private(self) -> bool {
        self.0 >= SHARD_COUNT
    }
}

impl From<ShardIndex> for u8 {
    /// Returns the nibble, plus 16 for a private shard.
    fn from(index: ShardIndex) -> Self {
        index.0
    }
}

impl TryFrom<u8> for ShardIndex {
    type Error = DecodeError;

    fn try_from(byte: u8) -> Result<Self, DecodeError> {
        (byte < 2 * SHARD_COUNT)
            .then_some(Self(byte))
            .ok_or(DecodeError::Invalid("shard index"))
    }
}

/// Everything that a shard's id covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct ShardDescriptor {
    /// The user for whom the device claims to write. A device proof confirms the claim.
    pub user_id: UserId,
    /// The device that signs the shard's entries.
    pub device_id: DeviceId,
    /// Random. A restored or forked device draws a new value and so starts new shards and logs.
    pub generation: u64,
    /// Which of the writer's shards this is.
    pub index: ShardIndex,
}

impl ShardDescriptor {
    /// Computes the shard's id.
    pub fn compute_log_id(&self) -> LogId {
        let generation = self.generation.to_le_bytes();
        LogId(
            compute_hash(
                "shardfeed v1 shard id",
                &[
                    &self.user_id.0,
                    &self.device_id.0,
                    &generation,
                    &[self.index.0],
                ],
            )
            .0,
        )
    }

    /// Returns the topic that replicates the whole shard.
    pub fn topic(&self) -> Topic {
        if self.index.is_private() {
            Topic::PrivateShards(self.user_id)
        } else {
            Topic::User(self.user_id)
        }
    }
}

impl Record for ShardDescriptor {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.user_id.0);
        output.extend(self.device_id.0);
        output.extend(self.generation.to_le_bytes());
        output.push(self.index.0);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            user_id: UserId(reader.read_array()?),
            device_id: DeviceId(reader.read_array()?),
            generation: u64::from_le_bytes(reader.read_array()?),
            index: reader.read_u8()?.try_into()?,
        })
    }
}

/// The content of a shard entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Announcement {
    /// A public log, in a public shard.
    Public {
        /// The application's name for the log.
        purpose: String,
        /// See [`LeafDescriptor::instance`].
        instance: u32,
        /// The key that signs the log's runs.
        key: VerifyingKey,
    },
    /// A group's log, in a private shard, encrypted with the group's announcement key.
    Sealed([u8; SEALED_ANNOUNCEMENT_BYTES]),
}

impl Announcement {
    pub(super) fn seal(leaf: &LeafDescriptor, announcement_key: &Secret) -> Self {
        let (code, group_id) = leaf.kind.as_parts();
        let plaintext = [&[code][..], &leaf.instance.to_le_bytes(), &leaf.key.0].concat();
        let sealed = seal_deterministic(
            announcement_key,
            &build_associated_data(&leaf.shard, group_id),
            &plaintext,
        );
        Self::Sealed(sealed.try_into().expect("the plaintext has a fixed size"))
    }

    /// Appends the encoding. The shard index implies the variant.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Public {
                purpose,
                instance,
                key,
            } => {
                write_bytes(output, purpose.as_bytes());
                write_varint(output, (*instance).into());
                output.extend(key.0);
            }
            Self::Sealed(sealed) => output.extend(sealed),
        }
    }

    /// Reads an announcement of the shard with `index`.
    pub fn decode(reader: &mut Reader<'_>, index: ShardIndex) -> Result<Self, DecodeError> {
        if index.is_private() {
            return reader.read_array().map(Self::Sealed);
        }
        let purpose = str::from_utf8(reader.read_bytes("purpose length", MAX_PURPOSE_BYTES)?);
        Ok(Self::Public {
            purpose: purpose
                .map_err(|_| DecodeError::Invalid("purpose"))?
                .to_owned(),
            instance: reader.read_count("log instance", u32::MAX as usize)? as u32,
            key: VerifyingKey(reader.read_array()?),
        })
    }
}

fn build_associated_data(shard: &ShardDescriptor, group_id: &[u8]) -> Vec<u8> {
    [&shard.compute_log_id().0, group_id].concat()
}

/// One entry of a shard: the certificate of one leaf log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ShardEntry {
    /// The shard.
    pub shard: ShardDescriptor,
    /// The position in the shard, from 1.
    pub sequence: u64,
    /// The root of the Merkle mountain range over the earlier entries.
    pub history_root: Hash,
    /// The announced log.
    pub announcement: Announcement,
    /// The device's signature.
    pub signature: Signature,
}

impl ShardEntry {
    /// Returns the announced log if it is public.
    pub fn describe_public_log(&self) -> Option<LeafDescriptor> {
        let Announcement::Public {
            purpose,
            instance,
            key,
        } = &self.announcement
        else {
            return None;
        };
        Some(LeafDescriptor::new(
            self.shard,
            LeafKind::Public(purpose.clone()),
            *instance,
            *key,
        ))
    }

    /// Decrypts the announcement of a log of `group_id`.
    pub fn open_group_log(
        &self,
        group_id: GroupId,
        announcement_key: &Secret,
    ) -> Result<LeafDescriptor, TreeError> {
        let expected_index = ShardIndex::for_group(&self.shard.user_id, announcement_key);
        let sealed = match &self.announcement {
            Announcement::Sealed(sealed) if self.shard.index == expected_index => sealed,
            _ => return Err(TreeError::WrongShard),
        };
        let plaintext = open_stored(
            announcement_key,
            &build_associated_data(&self.shard, &group_id.0),
            sealed,
        )?;
        let mut reader = Reader::new(&plaintext);
        let kind = LeafKind::from_group_code(reader.read_u8()?, group_id)
            .ok_or(DecodeError::Invalid("group log kind"))?;
        let instance = u32::from_le_bytes(reader.read_array()?);
        Ok(LeafDescriptor::new(
            self.shard,
            kind,
            instance,
            VerifyingKey(reader.read_array()?),
        ))
    }

    /// Appends the encoding without `shard`, for a receiver that knows it.
    pub fn encode_body(&self, output: &mut Vec<u8>) {
        self.encode_signed_fields(output);
        output.extend(self.signature.0);
    }

    /// Reads the output of [`Self::encode_body`].
    pub fn decode_body(
        reader: &mut Reader<'_>,
        shard: ShardDescriptor,
    ) -> Result<Self, DecodeError> {
        let sequence = reader.read_varint()?;
        let history_root = if sequence > 1 {
            Hash::decode(reader)?
        } else {
            Hash::default()
        };
        check_position(sequence, &history_root)?;
        let announcement = Announcement::decode(reader, shard.index)?;
        Ok(Self {
            shard,
            sequence,
            history_root,
            announcement,
            signature: Signature(reader.read_array()?),
        })
    }

    fn encode_signed_fields(&self, output: &mut Vec<u8>) {
        write_varint(output, self.sequence);
        if self.sequence > 1 {
            self.history_root.encode(output);
        }
        self.announcement.encode(output);
    }
}

impl Record for ShardEntry {
    fn encode(&self, output: &mut Vec<u8>) {
        self.shard.encode(output);
        self.encode_body(output);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let shard = ShardDescriptor::decode(reader)?;
        Self::decode_body(reader, shard)
    }
}

implement_serde!(ShardEntry);

impl MetafeedEntry for ShardEntry {
    fn compute_log_id(&self) -> LogId {
        self.shard.compute_log_id()
    }

    fn sequence(&self) -> u64 {
        self.sequence
    }

    fn history_root(&self) -> Hash {
        self.history_root
    }

    fn compute_hash(&self) -> Hash {
        let mut fields = Vec::with_capacity(192);
        self.shard.encode(&mut fields);
        self.encode_signed_fields(&mut fields);
        compute_hash("shardfeed v1 shard entry", &[&fields])
    }

    fn collect_checks(
        &self,
        hash: Hash,
        checks: &mut Vec<SignatureCheck>,
    ) -> Result<(), TreeError> {
        check_position(self.sequence, &self.history_root)?;
        let is_in_shard = match &self.announcement {
            Announcement::Public { purpose, .. } => {
                validate_purpose(purpose)?;
                self.shard.index == ShardIndex::for_purpose(&self.shard.user_id, purpose)
            }
            Announcement::Sealed(_) => self.shard.index.is_private(),
        };
        if !is_in_shard {
            return Err(TreeError::WrongShard);
        }
        checks.push(SignatureCheck {
            key: self.shard.device_id.into(),
            hash,
            signature: self.signature,
        });
        Ok(())
    }
}
