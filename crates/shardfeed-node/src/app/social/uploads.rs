//! Keeps the envelopes of pending invitations at the connected relays, without replicating their inboxes.
//!
//! A replica of an inbox downloads the envelopes of all other senders, so `n` inviters of one user would
//! cost `n * n` envelopes. The pending invitations are the stored input, and this state ends with each link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::MAX_ENVELOPE_BYTES;
use shardfeed_core::{Instant, LogId, Topic, UserId};
use shardfeed_sync::LinkId;

use super::DirectoryMessage;
use crate::{App, Result};

/// A message ends with the envelope that reaches this count or size.
const MAX_BATCH_COUNT: usize = 256;
const BATCH_BYTES: usize = 16 << 10;
/// How long a relay has to answer a message.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// An envelope that a relay is to hold.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OfferedEnvelope {
    recipient: UserId,
    content: EnvelopeContent,
}

#[derive(Debug, Serialize, Deserialize)]
enum EnvelopeContent {
    /// Only asks whether the inbox has the envelope.
    Id(LogId),
    Sealed(Vec<u8>),
}

#[derive(Clone, Copy)]
struct Upload {
    recipient: UserId,
    envelope_id: LogId,
    /// Whether the relay is known to lack the envelope, so that its bytes are sent.
    is_missing: bool,
}

#[derive(Default)]
struct RelayUploads {
    queued: VecDeque<Upload>,
    /// The unanswered message, which has the number `message_count`.
    sent: Vec<Upload>,
    message_count: u32,
    /// When `sent` times out. It is `None` after that.
    deadline: Option<Instant>,
    /// Whether a message has timed out, and none has been answered since.
    is_silent: bool,
    /// The envelopes that the relay did not store.
    refused: BTreeSet<(UserId, LogId)>,
}

impl RelayUploads {
    fn is_in_progress(&self) -> bool {
        !self.is_silent && self.sent.len() + self.queued.len() > 0
    }

    fn is_refused(&self, recipient: UserId) -> bool {
        let range = (recipient, LogId([0; 32]))..=(recipient, LogId([u8::MAX; 32]));
        self.refused.range(range).next().is_some()
    }
}

/// The uploads to each connected relay that the user chose.
#[derive(Default)]
pub(super) struct InvitationUploads {
    by_link: BTreeMap<LinkId, RelayUploads>,
    /// Whether an envelope was created without a relay, or was in transit to the last one.
    pub(super) has_unsent_envelope: bool,
}

impl InvitationUploads {
    /// Whether there is a relay, and each answers and stores the envelopes for `recipient`.
    pub(super) fn covers_recipient(&self, recipient: UserId) -> bool {
        !self.by_link.is_empty()
            && (self.by_link.values()).all(|relay| !relay.is_silent && !relay.is_refused(recipient))
    }

    pub(super) fn awaits_answer(&self) -> bool {
        (self.by_link.values()).any(RelayUploads::is_in_progress)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        (self.by_link.values().filter_map(|relay| relay.deadline)).min()
    }

    /// Returns whether a relay has become silent.
    pub(super) fn handle_timeout(&mut self, now: Instant) -> bool {
        let mut has_changed = false;
        for relay in self.by_link.values_mut() {
            if relay.deadline.take_if(|time| *time <= now).is_some() {
                has_changed |= !std::mem::replace(&mut relay.is_silent, true);
            }
        }
        has_changed
    }
}

impl App {
    /// Starts the uploads to the relay on `link`.
    pub(super) fn start_invitation_uploads(&mut self, link: LinkId) {
        (self.social.uploads.by_link).insert(link, RelayUploads::default());
        self.social.uploads.has_unsent_envelope = false;
        self.check_invitation_uploads();
        self.update_invitee_inboxes();
    }

    /// Ends the uploads on `link`, if there are any.
    pub(crate) fn stop_invitation_uploads(&mut self, link: LinkId) {
        let uploads = &mut self.social.uploads;
        if let Some(relay) = uploads.by_link.remove(&link) {
            uploads.has_unsent_envelope = uploads.by_link.is_empty()
                && (relay.sent.iter().chain(&relay.queued)).any(|upload| upload.is_missing);
            self.update_invitee_inboxes();
        }
    }

    /// Sends the new envelope `envelope_id` of a pending invitation to each relay.
    pub(crate) fn upload_invitation(&mut self, recipient: UserId, envelope_id: LogId) {
        self.social.uploads.has_unsent_envelope = self.social.uploads.by_link.is_empty();
        for relay in self.social.uploads.by_link.values_mut() {
            relay.queued.push_back(Upload {
                recipient,
                envelope_id,
                is_missing: true,
            });
        }
    }

    /// Asks each relay that has no upload in progress whether it still holds all envelopes.
    pub(crate) fn check_invitation_uploads(&mut self) {
        let keys = self.list_pending_envelope_ids();
        for relay in self.social.uploads.by_link.values_mut() {
            if !relay.is_in_progress() {
                relay.sent.clear();
                relay.refused.retain(|key| keys.contains(key));
                relay.queued = (keys.iter())
                    .map(|&(recipient, envelope_id)| Upload {
                        recipient,
                        envelope_id,
                        is_missing: false,
                    })
                    .collect();
            }
        }
    }

    /// Returns the next message to each relay that has answered the previous one.
    pub(crate) fn take_invitation_uploads(&mut self) -> Vec<(LinkId, DirectoryMessage)> {
        let (mut messages, mut uploads) = (Vec::new(), std::mem::take(&mut self.social.uploads));
        for (link, relay) in &mut uploads.by_link {
            if !relay.sent.is_empty() {
                continue;
            }
            let (mut envelopes, mut byte_count) = (Vec::new(), 0);
            while envelopes.len() < MAX_BATCH_COUNT
                && byte_count < BATCH_BYTES
                && let Some(upload) = relay.queued.pop_front()
            {
                let recipient = upload.recipient;
                let content = match self.find_pending_envelope(recipient, upload.envelope_id) {
                    None => continue,
                    Some(sealed) if upload.is_missing => {
                        byte_count += sealed.len();
                        EnvelopeContent::Sealed(sealed.to_vec())
                    }
                    Some(_) => EnvelopeContent::Id(upload.envelope_id),
                };
                envelopes.push(OfferedEnvelope { recipient, content });
                relay.sent.push(upload);
            }
            if !envelopes.is_empty() {
                relay.message_count = relay.message_count.wrapping_add(1);
                relay.deadline = Some(self.now + ANSWER_TIMEOUT);
                let message = DirectoryMessage::Envelopes(relay.message_count, envelopes);
                messages.push((*link, message));
            }
        }
        self.social.uploads = uploads;
        if !messages.is_empty() {
            self.schedule_social_timer();
        }
        messages
    }

    /// Takes the answer on `link` to the message with `number`. `held_flags` has one flag per envelope.
    pub(crate) fn accept_upload_answer(&mut self, link: LinkId, number: u32, held_flags: &[bool]) {
        let relay = self.social.uploads.by_link.get_mut(&link);
        let Some(relay) = relay
            .filter(|relay| relay.message_count == number && relay.sent.len() == held_flags.len())
        else {
            return;
        };
        relay.deadline = None;
        let mut has_changed = std::mem::take(&mut relay.is_silent);
        for (upload, is_held) in std::mem::take(&mut relay.sent).into_iter().zip(held_flags) {
            let key = (upload.recipient, upload.envelope_id);
            match (is_held, upload.is_missing) {
                (true, _) => has_changed |= relay.refused.remove(&key),
                (false, true) => has_changed |= relay.refused.insert(key),
                (false, false) => relay.queued.push_back(Upload {
                    is_missing: true,
                    ..upload
                }),
            }
        }
        if has_changed {
            self.update_invitee_inboxes();
        }
    }

    /// Adds the sealed ones of the `envelopes` from `link` to the inboxes that this relay admits, and returns
    /// for each envelope whether its inbox has it.
    pub(crate) fn store_offered_envelopes(
        &mut self,
        link: LinkId,
        envelopes: &[OfferedEnvelope],
    ) -> Result<Vec<bool>> {
        let (mut held_flags, mut byte_count) = (Vec::new(), 0);
        for OfferedEnvelope { recipient, content } in envelopes.iter().take(MAX_BATCH_COUNT) {
            let topic = Topic::Inbox(*recipient);
            let envelope_id = match content {
                EnvelopeContent::Id(envelope_id) => Some(*envelope_id),
                EnvelopeContent::Sealed(sealed)
                    if byte_count < BATCH_BYTES
                        && sealed.len() <= MAX_ENVELOPE_BYTES
                        && (self.store.check_topic_policy(&topic, recipient, true)?).is_none() =>
                {
                    // Bounds the writes for one message. An honest envelope is padded to more.
                    byte_count += sealed.len().max(1 << 10);
                    Some((self.store).insert_uploaded_envelope(recipient, sealed, link.0)?)
                }
                EnvelopeContent::Sealed(_) => None,
            };
            held_flags.push(match envelope_id {
                Some(envelope_id) => self.store.get_log(&topic, &envelope_id)?.is_some(),
                None => false,
            });
        }
        Ok(held_flags)
    }
}
