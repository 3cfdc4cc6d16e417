//! Inboxes: bounded sets of sealed envelopes.
//!
//! An envelope is a head whose id is the hash of its bytes and whose sequence is its priority. A full
//! inbox keeps the greatest (priority, id) pairs, so all holders evict the same envelopes. Invitations,
//! loss messages and other inbox messages are bounded separately, so that many likes evict neither.

mod early_invitations;

use shardfeed_core::batch::{
    Envelope, INITIAL_PRIORITY_CEILING, InboxCeiling, LOSS_MESSAGE_TAGS, MAX_ENVELOPE_BYTES,
    MAX_LOSS_MESSAGES,
};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::{Hash, LogId, Topic, UserId};

use super::markers::{Marker, MarkerOwner};
use super::{Insertion, build_empty_head};
use crate::{AttributeOwner, LogKind, LogRow, NewLog, Scope, Store, StoreError};

/// The number of invitations, and that of inbox messages, that an inbox keeps.
pub const MAX_INBOX_ENVELOPES: usize = 256;
/// A larger envelope counts as an invitation, so that a full inbox stays below 4 MiB.
const MAX_INBOX_MESSAGE_BYTES: usize = 4 << 10;
const MAX_LOSS_MESSAGE_BYTES: usize = 1 << 10;
/// The hash in the head of a loss message.
const LOSS_MESSAGE_HASH: Hash = Hash([1; 32]);

/// The envelopes of one class evict only each other.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EnvelopeClass {
    Invitation,
    InboxMessage,
    LossMessage,
}

impl EnvelopeClass {
    const ALL: [Self; 3] = [Self::Invitation, Self::InboxMessage, Self::LossMessage];

    fn from_head(head: &Head) -> Self {
        if head.hash == LOSS_MESSAGE_HASH {
            Self::LossMessage
        } else if head.hash == Hash::default() {
            Self::InboxMessage
        } else {
            Self::Invitation
        }
    }

    fn get_capacity(self) -> usize {
        match self {
            Self::LossMessage => MAX_LOSS_MESSAGES,
            _ => MAX_INBOX_ENVELOPES,
        }
    }
}

/// The priority follows the clock in steps of an hour, so it reveals little about the sender.
const PRIORITY_STEP_MS: u64 = 3_600_000;
const PRIORITIES_PER_STEP: u64 = 1 << 16;

/// An envelope's record, on a relay, of the link on which it arrived.
const SENDER_RECORD: &[u8] = b"sender";

fn compute_rank(head: &Head) -> (u64, LogId) {
    (head.sequence, head.log_id)
}

fn compute_envelope_id(recipient: &UserId, sealed: &[u8]) -> LogId {
    LogId(compute_hash("shardfeed v1 envelope id", &[&recipient.0, sealed]).0)
}

/// An inbox message starts with a byte of at least 0x80 and has at most [`MAX_INBOX_MESSAGE_BYTES`].
/// Its head has the zero hash.
fn build_envelope_head(recipient: &UserId, envelope: &Envelope) -> Head {
    let head = build_empty_head(compute_envelope_id(recipient, &envelope.sealed));
    let is_inbox_message = envelope.sealed.first().is_some_and(|byte| *byte >= 0x80)
        && envelope.sealed.len() <= MAX_INBOX_MESSAGE_BYTES;
    let is_loss_message = (envelope.sealed.first())
        .is_some_and(|byte| LOSS_MESSAGE_TAGS.contains(byte))
        && envelope.sealed.len() <= MAX_LOSS_MESSAGE_BYTES;
    Head {
        sequence: envelope.priority,
        hash: if is_loss_message {
            LOSS_MESSAGE_HASH
        } else if is_inbox_message {
            Hash::default()
        } else {
            head.hash
        },
        ..head
    }
}

fn compute_ceiling_id(recipient: &UserId) -> LogId {
    LogId(compute_hash("shardfeed v1 inbox ceiling id", &[&recipient.0]).0)
}

impl Store {
    /// Adds `sealed` to the inbox of `recipient`, above every stored envelope, and returns its id.
    /// It changes nothing if the inbox holds it, so a sender repeats the call after an eviction.
    pub fn insert_envelope(
        &mut self,
        recipient: &UserId,
        sealed: &[u8],
    ) -> Result<LogId, StoreError> {
        self.insert_charged_envelope(recipient, sealed, Origin::Local)
    }

    /// Like [`Self::insert_envelope`], but a relay counts the envelope toward a flood from `link`.
    pub fn insert_uploaded_envelope(
        &mut self,
        recipient: &UserId,
        sealed: &[u8],
        link: u64,
    ) -> Result<LogId, StoreError> {
        self.insert_charged_envelope(recipient, sealed, Origin::Link(link))
    }

    fn insert_charged_envelope(
        &mut self,
        recipient: &UserId,
        sealed: &[u8],
        charged_origin: Origin,
    ) -> Result<LogId, StoreError> {
        if sealed.len() > MAX_ENVELOPE_BYTES {
            return Err(StoreError::EnvelopeTooLarge(sealed.len()));
        }
        let envelope_id = compute_envelope_id(recipient, sealed);
        let rows = self.list_envelope_rows(recipient)?;
        if rows.iter().all(|row| row.head.log_id != envelope_id) {
            // The clock only helps to outrank envelopes that this store has not received yet.
            let clock_priority = self.wall_clock.now_ms / PRIORITY_STEP_MS * PRIORITIES_PER_STEP;
            let stored_priority = rows
                .iter()
                .map(|row| row.head.sequence)
                .fold(clock_priority, u64::max);
            let envelope = Envelope {
                priority: self.get_max_priority(recipient)?.min(stored_priority + 1),
                sealed: sealed.to_vec(),
            };
            self.merge_charged_envelope(recipient, &envelope, Origin::Local, charged_origin)?;
        }
        Ok(envelope_id)
    }

    /// Lists the ids and bytes of the envelopes of `recipient`, in order of arrival.
    pub fn list_envelopes(&self, recipient: &UserId) -> Result<Vec<(LogId, Vec<u8>)>, StoreError> {
        self.list_envelope_rows(recipient)?
            .iter()
            .map(|row| Ok((row.head.log_id, self.get_certificate(row.key)?)))
            .collect()
    }

    /// Returns the bytes of the envelope with `envelope_id`.
    pub fn get_envelope(
        &self,
        recipient: &UserId,
        envelope_id: &LogId,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.get_log(&Topic::Inbox(*recipient), envelope_id)?
            .filter(|row| row.kind == LogKind::Envelope)
            .map(|row| self.get_certificate(row.key))
            .transpose()
    }

    /// Returns the next [`InboxCeiling::level`] if no further envelope can outrank a stored one.
    pub fn find_required_inbox_level(&self, recipient: &UserId) -> Result<Option<u32>, StoreError> {
        let (rows, max_priority) = (
            self.list_envelope_rows(recipient)?,
            self.get_max_priority(recipient)?,
        );
        let is_saturated = |class: EnvelopeClass| {
            let heads = rows.iter().map(|row| &row.head);
            let highest = heads.filter(|head| {
                head.sequence >= max_priority && EnvelopeClass::from_head(head) == class
            });
            highest.count() >= class.get_capacity()
        };
        if !EnvelopeClass::ALL.into_iter().any(is_saturated) {
            return Ok(None);
        }
        let stored = self.read_inbox_ceiling(recipient)?;
        let (rank, level) = stored.map_or((0, 0), |ceiling| ceiling.get_precedence());
        let head = self.get_root_head(recipient)?;
        // Only a dishonest device gets this far. Level 0 drops the envelopes that it admitted.
        if level > u32::MAX / 2 && head.is_some_and(|head| head.rank() > rank) {
            return Ok(Some(0));
        }
        Ok(level.checked_add(1))
    }

    /// Stores the `ceiling` that `recipient` signed, unless one that precedes it is stored.
    pub fn insert_inbox_ceiling(
        &mut self,
        recipient: &UserId,
        ceiling: &InboxCeiling,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let (rank, level) = ceiling.get_precedence();
        let mut head = Head {
            log_id: compute_ceiling_id(recipient),
            sequence: rank,
            hash: Hash::default(),
        };
        head.hash.0[..4].copy_from_slice(&level.to_be_bytes());
        if let Some(row) = self.get_log(&Topic::Inbox(*recipient), &head.log_id)? {
            let stored = self.read_inbox_ceiling(recipient)?;
            if row.head == head
                || stored.is_some_and(|stored| stored.get_precedence() > (rank, level))
            {
                return Ok(Insertion::Duplicate);
            }
            self.delete_log(&row)?;
        }
        for row in self.list_envelope_rows(recipient)? {
            if row.head.sequence > ceiling.get_max_priority() {
                self.delete_log(&row)?;
            }
        }
        let marker = Marker::InboxCeiling(Box::new(ceiling.clone()));
        self.insert_marker(MarkerOwner::for_inbox(*recipient), head, &marker, origin)?;
        self.restore_early_invitations(recipient, Origin::Local)?;
        Ok(Insertion::Stored)
    }

    fn read_inbox_ceiling(&self, recipient: &UserId) -> Result<Option<InboxCeiling>, StoreError> {
        let row = self.get_log(&Topic::Inbox(*recipient), &compute_ceiling_id(recipient))?;
        Ok(match row.map(|row| self.read_marker(&row)).transpose()? {
            Some(Marker::InboxCeiling(ceiling)) => Some(*ceiling),
            _ => None,
        })
    }

    fn get_max_priority(&self, recipient: &UserId) -> Result<u64, StoreError> {
        let ceiling = self.read_inbox_ceiling(recipient)?;
        Ok(ceiling.map_or(INITIAL_PRIORITY_CEILING, |ceiling| {
            ceiling.get_max_priority()
        }))
    }

    fn list_envelope_rows(&self, recipient: &UserId) -> Result<Vec<LogRow>, StoreError> {
        self.list_logs_of_kind(&Topic::Inbox(*recipient), LogKind::Envelope)
    }

    pub(super) fn read_envelope(&self, row: &LogRow) -> Result<Envelope, StoreError> {
        Ok(Envelope {
            priority: row.head.sequence,
            sealed: self.get_certificate(row.key)?,
        })
    }

    pub(super) fn merge_envelope(
        &mut self,
        recipient: &UserId,
        envelope: &Envelope,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        self.merge_charged_envelope(recipient, envelope, origin, origin)
    }

    fn merge_charged_envelope(
        &mut self,
        recipient: &UserId,
        envelope: &Envelope,
        origin: Origin,
        charged_origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let insertion = self.store_envelope(recipient, envelope, origin, charged_origin)?;
        let head = build_envelope_head(recipient, envelope);
        if insertion == Insertion::Stored
            && EnvelopeClass::from_head(&head) == EnvelopeClass::Invitation
        {
            self.register_early_invitation(recipient, &head.log_id)?;
            self.restore_early_invitations(recipient, charged_origin)?;
        }
        Ok(insertion)
    }

    /// A relay counts the envelope toward a flood from `charged_origin`.
    fn store_envelope(
        &mut self,
        recipient: &UserId,
        envelope: &Envelope,
        origin: Origin,
        charged_origin: Origin,
    ) -> Result<Insertion, StoreError> {
        if envelope.priority > self.get_max_priority(recipient)? {
            return Ok(Insertion::Unlinked);
        }
        let topic = Topic::Inbox(*recipient);
        let head = build_envelope_head(recipient, envelope);
        if let Some(mut row) = self.get_log(&topic, &head.log_id)? {
            if row.head.sequence >= head.sequence {
                return Ok(Insertion::Duplicate);
            }
            self.set_head(&mut row, head.sequence, head.hash, origin)?;
            return Ok(Insertion::Stored);
        }
        let mut rows = self.list_envelope_rows(recipient)?;
        let class = EnvelopeClass::from_head(&head);
        rows.retain(|row| EnvelopeClass::from_head(&row.head) == class);
        let sender = match (self.link_id_salt, charged_origin) {
            (Some(salt), Origin::Link(link) | Origin::Multicast(link)) => {
                Some((salt ^ link).to_be_bytes())
            }
            _ => None,
        };
        if rows.len() >= class.get_capacity()
            && let Some(lowest) = rows.iter().min_by_key(|row| compute_rank(&row.head))
        {
            if compute_rank(&lowest.head) > compute_rank(&head) {
                return Ok(Insertion::Duplicate);
            }
            if !self.evict_flooding_sender(recipient, &rows, &head, sender)? {
                self.evict_envelope(lowest)?;
            }
        }
        let new_log = NewLog {
            topic,
            head,
            kind: LogKind::Envelope,
            scope: Scope::Always,
            author: *recipient,
            certificate: &envelope.sealed,
        };
        let row = self.insert_log(new_log, origin)?;
        if let Some(sender) = sender {
            self.put_attribute(AttributeOwner::Log(row.key), SENDER_RECORD, &sender)?;
        }
        Ok(Insertion::Stored)
    }

    /// Makes this store, a relay's, record the link of each envelope. `salt` must differ at each start.
    pub fn track_envelope_senders(&mut self, salt: u64) {
        self.link_id_salt = Some(salt);
    }

    /// Evicts the lowest envelope of `sender` if it supplied more than half of `rows`, and returns whether
    /// it did. The envelopes below that one rise above `new_head`, so every other holder evicts it too.
    fn evict_flooding_sender(
        &mut self,
        recipient: &UserId,
        rows: &[LogRow],
        new_head: &Head,
        sender: Option<[u8; 8]>,
    ) -> Result<bool, StoreError> {
        let priority = (rows.iter().map(|row| row.head.sequence)).fold(new_head.sequence, u64::max);
        let Some(sender) = sender else {
            return Ok(false);
        };
        let mut flooded = Vec::new();
        for row in rows {
            let stored = self.get_attribute(AttributeOwner::Log(row.key), SENDER_RECORD)?;
            flooded.extend((stored.as_deref() == Some(&sender)).then_some(row));
        }
        if flooded.len() <= rows.len() / 2 || priority >= self.get_max_priority(recipient)? {
            return Ok(false);
        }
        flooded.sort_by_key(|row| compute_rank(&row.head));
        for row in rows {
            if compute_rank(&row.head) < compute_rank(&flooded[0].head) {
                self.set_head(&mut row.clone(), priority + 1, row.head.hash, Origin::Local)?;
            }
        }
        self.evict_envelope(flooded[0]).map(|()| true)
    }
}
