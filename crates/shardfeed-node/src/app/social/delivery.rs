//! Handing inbox messages to a relay: the device's side and the relay's.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::batch::MAX_ENVELOPE_BYTES;
use shardfeed_core::{Hash, Topic, UserId};
use shardfeed_sync::LinkId;

use super::inbox_message::{InboxMessage, compute_receipt};
use super::outbox::MAX_BATCH_COUNT;
use super::repetitions::ConfirmedInboxMessage;
use crate::{App, Result};

impl App {
    /// Keeps `envelope` until a relay has it in the inbox of `recipient`.
    pub(crate) fn send_inbox_message(
        &mut self,
        recipient: UserId,
        envelope: Vec<u8>,
    ) -> Result<()> {
        if self.config.is_relay {
            return Ok(self
                .store
                .insert_envelope(&recipient, &envelope)
                .map(drop)?);
        }
        let inbox_message = InboxMessage {
            recipient,
            envelope,
        };
        if let Some(dropped) =
            self.social
                .outbox
                .insert(&mut self.store, inbox_message, self.now)?
        {
            self.update_inbox_subscription(dropped);
        }
        self.schedule_social_timer();
        Ok(())
    }

    /// `link` to a relay that the user chose came up.
    pub(crate) fn handle_relay_connected(&mut self, link: LinkId) {
        self.start_invitation_uploads(link);
        self.push_action(crate::app::Action::SendKeyringQueries);
        self.social.outbox.handle_relay_connected(self.now);
        (self.social.repetition_timer).handle_relay_connected(self.now);
        for recipient in self.social.outbox.list_recipients() {
            self.update_inbox_subscription(recipient);
        }
        self.schedule_social_timer();
    }

    /// A closed relay has admitted this device, and has dropped what that sent before.
    pub(crate) fn repeat_refused_envelopes(&mut self) {
        self.check_invitation_uploads();
        self.social.outbox.handle_relay_connected(self.now);
        self.schedule_social_timer();
    }

    /// Whether an inbox message is neither confirmed by a relay nor in the local copy of its
    /// recipient's inbox, or a relay has yet to confirm an invitation.
    pub(crate) fn has_unconfirmed_inbox_messages(&self) -> bool {
        self.social.outbox.awaits_receipt() || self.social.uploads.awaits_answer()
    }

    /// Whether an inbox message or a new invitation has reached no relay.
    pub(crate) fn has_envelopes_for_relay(&self) -> bool {
        self.social.outbox.has_envelopes() || self.social.uploads.has_unsent_envelope
    }

    /// Whether the delivery of an invitation or an inbox message needs a sync of `topic`: of the
    /// recipient's root to seal it, or of the recipient's inbox.
    pub(crate) fn is_needed_for_envelope(&self, topic: &Topic) -> bool {
        let outbox = &self.social.outbox;
        match *topic {
            Topic::User(user_id) => {
                outbox.has_unsealed_follow(&user_id) || self.has_pending_invitation(user_id, true)
            }
            Topic::Inbox(user_id) => {
                outbox.replicates_inbox(&user_id) || self.has_pending_invitation(user_id, false)
            }
            _ => false,
        }
    }

    pub(crate) fn has_inbox_message_batch(&self) -> bool {
        self.social.outbox.has_batch(self.now)
    }

    pub(crate) fn take_inbox_message_batch(&mut self) -> Vec<InboxMessage> {
        self.social.outbox.take_batch(self.now)
    }

    /// No relay is connected, so the waiting inbox messages travel by replication.
    pub(crate) fn abandon_inbox_message_batches(&mut self) {
        self.social.outbox.abandon_batches(self.now);
        self.schedule_social_timer();
    }

    /// Adds a device's `inbox_messages` to the inboxes that this relay admits, and returns their receipts.
    pub(crate) fn store_inbox_messages(
        &mut self,
        inbox_messages: &[InboxMessage],
    ) -> Result<Vec<(UserId, Hash)>> {
        let mut receipts = Vec::new();
        for InboxMessage {
            recipient,
            envelope,
        } in inbox_messages.iter().take(MAX_BATCH_COUNT)
        {
            if envelope.len() <= MAX_ENVELOPE_BYTES
                && self
                    .store
                    .check_topic_policy(&Topic::Inbox(*recipient), recipient, true)?
                    .is_none()
            {
                let envelope_id = self.store.insert_envelope(recipient, envelope)?;
                // An inbox that is full up to its ceiling takes nothing.
                let stored = self.store.get_envelope(recipient, &envelope_id)?;
                receipts.extend(stored.map(|_| (*recipient, compute_receipt(envelope))));
            }
        }
        Ok(receipts)
    }

    /// Sends the confirmed inbox messages again, because a relay has a new store. Its inbox may have
    /// been the only copy.
    pub(crate) fn repeat_confirmed_inbox_messages(&mut self) -> Result<()> {
        for ConfirmedInboxMessage { inbox_message, .. } in ConfirmedInboxMessage::list(&self.store)?
        {
            self.send_inbox_message(inbox_message.recipient, inbox_message.envelope)?;
        }
        Ok(())
    }

    /// Shortens the delay before the next repetition, because an envelope now awaits an answer.
    pub(crate) fn restart_repetition_timer(&mut self) {
        self.social.repetition_timer.restart(self.now);
        self.schedule_social_timer();
    }

    /// Repeats the unanswered envelopes within 10 s. The delay is random, so that they do not evict each other.
    pub(crate) fn expedite_repetition(&mut self) {
        let delay = Duration::from_millis(self.rng.random_range(0..10_000));
        self.social.repetition_timer.expedite(self.now + delay);
        self.schedule_social_timer();
    }

    /// Sends the envelopes again whose repetition is due.
    pub(super) fn repeat_due_envelopes(&mut self) -> Result<()> {
        let elapsed_delay = self.social.repetition_timer.take_elapsed_delay(self.now);
        let Some(delay) = elapsed_delay.filter(|_| !self.store.is_disk_nearly_full()) else {
            return Ok(());
        };
        self.repeat_unanswered_envelopes()?;
        // A new link has had its check.
        if !delay.is_zero() {
            self.check_invitation_uploads();
        }
        // Old inbox messages must not compete with a catch-up.
        if !delay.is_zero() && !self.is_relay_congested {
            for confirmed in ConfirmedInboxMessage::list(&self.store)? {
                if confirmed.is_repetition_due(&self.store, self.wall_clock_ms)? {
                    self.social.outbox.queue_repetition(confirmed.inbox_message);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn accept_receipts(&mut self, receipts: &[(UserId, Hash)]) -> Result<()> {
        let receipts = &receipts[..receipts.len().min(MAX_BATCH_COUNT)];
        for receipt in receipts {
            let pending = self.social.outbox.find_inbox_message(receipt.0, &receipt.1);
            ConfirmedInboxMessage::record_receipt(
                &mut self.store,
                receipt,
                pending,
                self.wall_clock_ms,
            )?;
        }
        ConfirmedInboxMessage::delete_oldest(&mut self.store)?;
        for recipient in self
            .social
            .outbox
            .accept_receipts(&mut self.store, receipts, self.now)?
        {
            self.update_inbox_subscription(recipient);
        }
        Ok(())
    }
}
