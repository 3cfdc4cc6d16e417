//! Lets a mirror show that a restart has lost nothing that a member's last audit found.
//!
//! A mirror cannot detect that its disk image was restored. It therefore numbers its answers, and
//! commits each number before the answer leaves. A disk that has the number has all that the answer listed.

use serde::{Deserialize, Serialize};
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

impl AnswerId {
    /// Whether a mirror with `history` still has the state in which it gave this answer.
    pub(super) fn is_in_history(self, history: &[AnswerId]) -> bool {
        (history.iter())
            .any(|last| last.start_id == self.start_id && last.sequence >= self.sequence)
    }
}

/// What invalidates the earlier answers if it changes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct AnswerConditions {
    pub(super) incarnation: u64,
    pub(super) quota_bytes: u64,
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
    earlier_answers: Vec<AnswerId>,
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
            earlier_answers: Vec::new(),
            conditions: None,
        }
    }

    pub(super) fn get_start_id(&self) -> StartId {
        self.last_answer.start_id
    }

    /// Returns the last answer of each earlier start.
    pub(super) fn get_earlier_answers(&self) -> &[AnswerId] {
        &self.earlier_answers
    }

    /// Reads the history at the first call. Returns whether `conditions` have changed since that call.
    pub(super) fn load(&mut self, store: &Store, conditions: AnswerConditions) -> Result<bool> {
        if let Some(previous) = self.conditions.replace(conditions) {
            return Ok(previous != conditions);
        }
        let stored = store.get_row(ANSWERS, &())?;
        if let Some(stored) = stored.filter(|stored| stored.conditions == conditions) {
            self.earlier_answers = stored.answers;
            self.earlier_answers.truncate(MAX_HISTORY_LENGTH);
        }
        Ok(false)
    }

    /// Numbers the next answer. On a full disk the number is not saved, which costs its receiver one audit.
    pub(super) fn record_answer(&mut self, store: &mut Store) -> Result<AnswerId> {
        self.last_answer.sequence += 1;
        if let Some(conditions) = self.conditions.filter(|_| !store.is_disk_full()) {
            let answers = [&[self.last_answer], &self.earlier_answers[..]].concat();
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
