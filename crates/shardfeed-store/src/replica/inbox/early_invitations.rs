//! The invitations that reached a relay before a flood, which it inserts again when they are evicted.
//!
//! Envelopes are anonymous and links are free, so only the order of arrival tells those from the flood.
//! The relay repeats them as their sender would if it were online, so all holders still agree.

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::Envelope;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::Origin;
use shardfeed_core::{LogId, Topic, UserId};

use super::EnvelopeClass;
use crate::{AttributeOwner, LogRow, Store, StoreError};

/// An inbox's record of an [`EarlyInvitation`]. The envelope id follows.
const EARLY_PREFIX: &[u8] = b"early";
/// An inbox's record of the bytes of such an invitation while it is evicted. The envelope id follows.
const EVICTED_PREFIX: &[u8] = b"evicted";
/// A quarter of an inbox, so that four relays with different sets leave each other's invitations in it.
const EARLY_INVITATION_COUNT: usize = super::MAX_INBOX_ENVELOPES / 4;
/// A newer invitation takes the record of one that is this old. A wrong clock only changes which has it.
const RECORD_LIFETIME_MS: u64 = 14 * 24 * 3_600_000;
/// Ends a competition between more relays. Each repetition outlasts at least 192 envelopes.
const REPETITION_COUNT_MAX: u32 = 1_024;

#[derive(Serialize, Deserialize)]
struct EarlyInvitation {
    arrival_ms: u64,
    repetition_count: u32,
}

impl Store {
    /// On a relay, records the invitation with `envelope_id` if the inbox has a record left for it.
    pub(super) fn register_early_invitation(
        &mut self,
        recipient: &UserId,
        envelope_id: &LogId,
    ) -> Result<(), StoreError> {
        let (owner, now_ms) = (
            AttributeOwner::Topic(Topic::Inbox(*recipient)),
            self.wall_clock.now_ms,
        );
        let name = [EARLY_PREFIX, &envelope_id.0].concat();
        if self.link_id_salt.is_none() || self.get_attribute(owner, &name)?.is_some() {
            return Ok(());
        }
        let mut records = Vec::new();
        for (name, value) in self.list_records(owner, EARLY_PREFIX)? {
            let age_ms = now_ms.abs_diff(decode_value::<EarlyInvitation>(&value)?.arrival_ms);
            records.push((age_ms, name));
        }
        if records.len() >= EARLY_INVITATION_COUNT {
            let Some((RECORD_LIFETIME_MS.., oldest_name)) = records.iter().max() else {
                return Ok(());
            };
            self.delete_attribute(owner, oldest_name)?;
            self.delete_attribute(
                owner,
                &[EVICTED_PREFIX, &oldest_name[EARLY_PREFIX.len()..]].concat(),
            )?;
        }
        let invitation = EarlyInvitation {
            arrival_ms: now_ms,
            repetition_count: 0,
        };
        self.put_attribute(owner, &name, &encode_value(&invitation))
    }

    /// Deletes the envelope `row`, and keeps its bytes if it is an early invitation.
    pub(super) fn evict_envelope(&mut self, row: &LogRow) -> Result<(), StoreError> {
        let owner = AttributeOwner::Topic(row.topic);
        let [name, evicted_name] =
            [EARLY_PREFIX, EVICTED_PREFIX].map(|prefix| [prefix, &row.head.log_id.0].concat());
        if let Some(value) = self.get_attribute(owner, &name)?
            && let mut invitation = decode_value::<EarlyInvitation>(&value)?
            && invitation.repetition_count < REPETITION_COUNT_MAX
        {
            invitation.repetition_count += 1;
            self.put_attribute(owner, &name, &encode_value(&invitation))?;
            self.put_attribute(owner, &evicted_name, &self.get_certificate(row.key)?)?;
        }
        self.delete_log(row)
    }

    /// Inserts the evicted early invitations above all others, at the expense of `origin`. In an inbox
    /// that is full at the greatest priority, they wait for its owner to raise that.
    pub(super) fn restore_early_invitations(
        &mut self,
        recipient: &UserId,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let owner = AttributeOwner::Topic(Topic::Inbox(*recipient));
        // Each insertion can evict another early invitation.
        for _ in 0..EARLY_INVITATION_COUNT {
            if !self.has_record_with_prefix(owner, EVICTED_PREFIX)? {
                break;
            }
            let (rows, max_priority) = (
                self.list_envelope_rows(recipient)?,
                self.get_max_priority(recipient)?,
            );
            let priorities = Vec::from_iter(
                (rows.iter().map(|row| &row.head))
                    .filter(|head| EnvelopeClass::from_head(head) == EnvelopeClass::Invitation)
                    .map(|head| head.sequence),
            );
            let priority =
                max_priority.min(priorities.iter().max().map_or(0, |highest| highest + 1));
            if priorities.iter().all(|other| *other >= priority) {
                break;
            }
            let Some((name, sealed)) = self.list_records(owner, EVICTED_PREFIX)?.pop() else {
                break;
            };
            self.delete_attribute(owner, &name)?;
            self.store_envelope(
                recipient,
                &Envelope { priority, sealed },
                Origin::Local,
                origin,
            )?;
        }
        Ok(())
    }
}
