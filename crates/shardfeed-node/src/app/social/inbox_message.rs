//! Inbox messages: the inbox envelopes that tell a user of replies, likes, follows and lost copies.

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::LOSS_MESSAGE_TAGS;
use shardfeed_core::codec::{decode_prefix, decode_value, encode_value};
use shardfeed_core::crypto::{DecryptionKey, EncryptionKey, compute_hash};
use shardfeed_core::group::{open_envelope, seal_envelope};
use shardfeed_core::tree::AuthorityProof;
use shardfeed_core::{Hash, LogId, SeededRng, UserId};

use crate::app::attachments::FileLossMessage;
use crate::app::feed::MAX_BATCH_ENTRY_COUNT;

/// The first bytes of the kinds. Invitations use values below 0x80.
const HINT_TAG: u8 = 0x80;
const FOLLOW_TAG: u8 = 0x81;
const ENTRY_LOSS_TAG: u8 = LOSS_MESSAGE_TAGS[0];
const FILE_LOSS_TAG: u8 = LOSS_MESSAGE_TAGS[1];
/// Releases up to 0.3.0 sent it for the loss of entries and of a phone's files.
const LEGACY_LOSS_TAG: u8 = 0x82;
const DAY_MS: u64 = 86_400_000;
/// Marks a hint's period as a position: 16 bits of a log id, followed by [`SEQUENCE_BIT_COUNT`] of a sequence.
const POSITION_FLAG: u64 = 1 << 62;
const SEQUENCE_BIT_COUNT: u32 = 40;
const MAX_BITMAP_BYTES: usize = MAX_BATCH_ENTRY_COUNT.div_ceil(8);

/// An envelope on its way to an inbox.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct InboxMessage {
    pub(crate) recipient: UserId,
    pub(super) envelope: Vec<u8>,
}

/// Computes what a relay returns for an envelope that it holds.
pub(super) fn compute_receipt(envelope: &[u8]) -> Hash {
    compute_hash("shardfeed v1 notice receipt", &[envelope])
}

/// Encodes a loss message. An inbox ignores an envelope that it holds, so `nonce` must be new.
pub(super) fn encode_loss(nonce: [u8; 8]) -> Vec<u8> {
    encode_value(&(ENTRY_LOSS_TAG, nonce))
}

pub(super) fn encode_file_loss(inbox_message: &FileLossMessage) -> Vec<u8> {
    encode_value(&(FILE_LOSS_TAG, inbox_message))
}

/// What the sender of a loss message has dropped.
pub(super) enum Loss {
    Entries,
    Files(FileLossMessage),
    EntriesAndFiles,
}

pub(super) fn decode_loss(envelope: &[u8]) -> Option<Loss> {
    match envelope.split_first()? {
        (&ENTRY_LOSS_TAG, _) => Some(Loss::Entries),
        (&FILE_LOSS_TAG, body) => decode_value(body).ok().map(Loss::Files),
        (&LEGACY_LOSS_TAG, _) => Some(Loss::EntriesAndFiles),
        _ => None,
    }
}

/// The start of the id of a thread's first post.
pub(super) type ThreadTag = [u8; 8];

pub(super) fn compute_thread_tag(entry_id: &Hash) -> ThreadTag {
    std::array::from_fn(|index| entry_id.0[index])
}

/// An unsigned statement that `author` replied to or liked a post. It only causes a subscription:
/// what is shown comes from the author's verified logs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hint {
    pub(super) author: UserId,
    /// `None` for a like.
    pub(super) thread: Option<ThreadTag>,
    /// Equal hints take one slot of the inbox, and only the first has an effect.
    period: u64,
    /// Bit `i` names the entry `i + 1` after the position. It follows the other fields without a length.
    #[serde(skip)]
    bitmap: Vec<u8>,
}

impl Hint {
    /// The hints of one day are equal, unless `is_unique`.
    pub(super) fn new(
        author: UserId,
        thread: Option<ThreadTag>,
        wall_clock_ms: u64,
        is_unique: bool,
    ) -> Self {
        Self {
            author,
            thread,
            period: wall_clock_ms / if is_unique { 1 } else { DAY_MS },
            bitmap: Vec::new(),
        }
    }

    /// Makes the hint unique by naming the entries of `log_id` at `sequences`, which ascend and
    /// belong to one batch.
    pub(super) fn set_positions(&mut self, log_id: &LogId, sequences: &[u64]) {
        let Some((&first, others)) = sequences.split_first() else {
            return;
        };
        self.period = encode_position(log_id, first);
        for bit_index in others.iter().map(|other| (other - first - 1) as usize) {
            self.bitmap.resize(bit_index / 8 + 1, 0);
            self.bitmap[bit_index / 8] |= 1 << (bit_index % 8);
        }
    }

    /// Lists the sequences that the hint names, if they may be those of `log_id`.
    pub(super) fn list_sequences(&self, log_id: &LogId) -> Vec<u64> {
        if self.period != encode_position(log_id, self.period) {
            return Vec::new();
        }
        let first = self.period % (1 << SEQUENCE_BIT_COUNT);
        let others = (0..self.bitmap.len() * 8)
            .filter(|bit_index| self.bitmap[bit_index / 8] & (1 << (bit_index % 8)) != 0)
            .map(|bit_index| first + 1 + bit_index as u64);
        std::iter::once(first).chain(others).collect()
    }

    pub(super) fn has_position(&self) -> bool {
        self.period & POSITION_FLAG != 0
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        [&encode_value(&(HINT_TAG, self))[..], &self.bitmap].concat()
    }

    pub(super) fn decode(envelope: &[u8]) -> Option<Self> {
        let (hint, bitmap) = decode_prefix::<Self>(envelope.strip_prefix(&[HINT_TAG])?).ok()?;
        let bitmap = bitmap[..bitmap.len().min(MAX_BITMAP_BYTES)].to_vec();
        Some(Self { bitmap, ..hint })
    }
}

fn encode_position(log_id: &LogId, sequence: u64) -> u64 {
    let log_tag = u64::from(u16::from_be_bytes([log_id.0[0], log_id.0[1]]));
    POSITION_FLAG | (log_tag << SEQUENCE_BIT_COUNT) | (sequence % (1 << SEQUENCE_BIT_COUNT))
}

/// A signed statement that the signer follows the recipient. Only the recipient can read it.
#[derive(Serialize, Deserialize)]
pub(super) struct FollowMessage {
    /// The follower's profile name, so that showing it needs no subscription.
    pub(super) name: Option<String>,
    pub(super) proof: AuthorityProof,
}

impl FollowMessage {
    pub(super) fn compute_challenge(recipient: &UserId, name: &Option<String>) -> Hash {
        compute_hash(
            "shardfeed v1 follow notice",
            &[&recipient.0, &encode_value(name)],
        )
    }

    pub(super) fn seal(
        &self,
        recipient: &UserId,
        device_keys: impl Iterator<Item = EncryptionKey>,
        rng: &mut SeededRng,
    ) -> Vec<u8> {
        seal_envelope(FOLLOW_TAG, recipient, device_keys, &encode_value(self), rng)
    }

    /// Returns the follower and their name if `envelope` opens with `key` and its proof verifies.
    pub(super) fn open(
        recipient: &UserId,
        key: &DecryptionKey,
        envelope: &[u8],
    ) -> Option<(UserId, Option<String>)> {
        let Self { name, proof } =
            decode_value(&open_envelope(FOLLOW_TAG, recipient, key, envelope)?).ok()?;
        let authority = proof
            .verify(&Self::compute_challenge(recipient, &name))
            .ok()?;
        Some((authority.user_id, name))
    }
}
