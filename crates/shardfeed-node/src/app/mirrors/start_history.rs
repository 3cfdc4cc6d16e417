//! Lets a mirror show that a restart has lost nothing that a member's last audit found.
//!
//! A mirror cannot detect that its disk image was restored. It therefore numbers its answers, and
//! commits each number before the answer leaves. A disk that has the number has all that the answer listed.
//! Relays carry the history to members, so the mirror signs it.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::{Signature, SigningKey, VerifyingKey, compute_hash};
use shardfeed_core::{DeviceId, Hash};
use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    /// The last answers of this mirror.
    const ANSWERS: Table<(), StoredAnswers> = ("volatile/mirror answers", Derived, User);
}

/// The most earlier starts in a history. A member whose last audit is older repeats it.
pub(super) const MAX_HISTORY_LENGTH: usize = 6;

pub(super) type StartId = [u8; 3];

/// Identifies one answer of a mirror.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AnswerId {
    pub(super) start_id: StartId,
    /// Counts from 1 in each start.
    pub(super) sequence: u64,
}

/// An answer, and the mirror's device that gave it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct AnswerReceipt {
    pub(super) id: AnswerId,
    pub(super) device_id: DeviceId,
}

/// The last answer of each earlier start whose state a mirror has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignedHistory {
    pub(super) answers: Vec<AnswerId>,
    signature: Signature,
}

fn hash_history(start_id: StartId, answers: &[AnswerId]) -> Hash {
    compute_hash(
        "shardfeed v1 mirror history",
        &[&start_id, &encode_value(&answers)],
    )
}

impl SignedHistory {
    /// Whether the mirror still had the state of `receipt` at its start `start_id`.
    pub(super) fn proves_answer(&self, start_id: StartId, receipt: AnswerReceipt) -> bool {
        let AnswerReceipt { id, device_id } = receipt;
        (self.answers.iter())
            .any(|last| last.start_id == id.start_id && last.sequence >= id.sequence)
            && VerifyingKey::from(device_id)
                .verify_hash(&hash_history(start_id, &self.answers), &self.signature)
                .is_ok()
    }
}

/// What invalidates the earlier answers if it changes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct AnswerConditions {
    pub(super) incarnation: u64,
    pub(super) quota_bytes: u64,
    /// An answer says whether the mirror accepts the member's push subscription.
    pub(super) push_origins_hash: Hash,
}

#[derive(Serialize, Deserialize)]
struct StoredAnswers {
    conditions: AnswerConditions,
    /// The last answer of each start, newest first.
    answers: Vec<AnswerId>,
}

/// A mirror's start id, and the earlier starts whose state it has.
pub(super) struct StartHistory {
    last_answer: AnswerId,
    /// `None` if it has the state of no earlier start.
    history: Option<SignedHistory>,
    /// `None` until the store has been read.
    conditions: Option<AnswerConditions>,
}

impl StartHistory {
    pub(super) fn new(start_id: StartId) -> Self {
        Self {
            last_answer: AnswerId {
                start_id,
                sequence: 0,
            },
            history: None,
            conditions: None,
        }
    }

    pub(super) fn get_start_id(&self) -> StartId {
        self.last_answer.start_id
    }

    pub(super) fn get_history(&self) -> Option<&SignedHistory> {
        self.history.as_ref()
    }

    /// Reads the history at the first call. Returns whether `conditions` have changed since that call.
    pub(super) fn load(
        &mut self,
        store: &Store,
        conditions: AnswerConditions,
        key: &SigningKey,
    ) -> Result<bool> {
        if let Some(previous) = self.conditions.replace(conditions) {
            return Ok(previous != conditions);
        }
        let stored = store.get_row(ANSWERS, &())?;
        if let Some(stored) = stored.filter(|stored| stored.conditions == conditions) {
            let mut answers = stored.answers;
            answers.truncate(MAX_HISTORY_LENGTH);
            let signature = key.sign_hash(&hash_history(self.get_start_id(), &answers));
            self.history = Some(SignedHistory { answers, signature });
        }
        Ok(false)
    }

    /// Numbers the next answer. On a full disk the number is not saved, which costs its receiver one audit.
    pub(super) fn record_answer(&mut self, store: &mut Store) -> Result<AnswerId> {
        self.last_answer.sequence += 1;
        if let Some(conditions) = self.conditions.filter(|_| !store.is_disk_full()) {
            let mut answers = vec![self.last_answer];
            answers.extend(self.history.iter().flat_map(|history| &history.answers));
            let stored = StoredAnswers {
                conditions,
                answers,
            };
            store.put_row(ANSWERS, &(), &stored)?;
        }
        Ok(self.last_answer)
    }

    /// Withdraws every earlier answer, and continues under `start_id`.
    pub(super) fn reset(&mut self, store: &mut Store, start_id: StartId) -> Result<()> {
        *self = Self {
            conditions: self.conditions,
            ..Self::new(start_id)
        };
        Ok(store.delete_row(ANSWERS, &()).map(drop)?)
    }
}
