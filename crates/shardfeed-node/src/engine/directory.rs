//! Carries inbox messages and searches for people between a device and its relays.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_sync::link::Protocol;
use shardfeed_sync::{LinkId, LinkKind, Priority};

use super::{Engine, log_failure};
use crate::Result;
use crate::app::social::DirectoryMessage;

/// The sustained rate of directory messages on one link is one per this interval.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(250);
/// A link may be this far ahead of that rate, which lets one search build the index of a relay with
/// 100,000 users. Further messages are ignored.
const MAX_BURST_DURATION: Duration = Duration::from_secs(30);

/// Limits the rate of one link's directory messages.
#[derive(Default)]
pub(super) struct DirectoryLimiter {
    next_message_time: Option<Instant>,
}

impl DirectoryLimiter {
    fn admit_message(&mut self, now: Instant) -> bool {
        let time = self.next_message_time.map_or(now, |time| time.max(now));
        let is_admitted = time < now + MAX_BURST_DURATION;
        if is_admitted {
            self.next_message_time = Some(time + MESSAGE_INTERVAL);
        }
        is_admitted
    }
}

impl Engine {
    /// Asks the relays that the user chose, or their siblings, for the profiles that match `text`. Returns the id
    /// of the search unless none is reachable. [`App::search_people`](crate::App::search_people) lists the answers.
    pub fn query_directory(&mut self, text: &str) -> Result<Option<u64>> {
        if !self.can_query_directory() {
            return Ok(None);
        }
        let (search_id, query) = self.app.start_directory_query(text)?;
        for link in self.list_directory_links() {
            self.send_directory_message(link, &query);
        }
        Ok(Some(search_id))
    }

    /// Whether a relay that answers searches is connected, or may be soon.
    pub(crate) fn can_query_directory(&self) -> bool {
        !self.list_directory_links().is_empty() || self.is_failover_pending()
    }

    fn list_directory_links(&self) -> Vec<LinkId> {
        let mut links = self.list_uplinks();
        links.retain(|link| self.get_admission_refusal(*link).is_none());
        links
    }

    /// Sends the unanswered searches to the relay on `link`, which has just connected or admitted this device.
    pub(super) fn send_open_directory_queries(&mut self, link: LinkId) {
        for query in self.app.list_open_directory_queries() {
            self.send_directory_message(link, &DirectoryMessage::Query(query));
        }
    }

    /// Hands the next waiting inbox messages, and the queries for deletions and entries that are due,
    /// to a relay.
    pub(super) fn send_inbox_messages(&mut self) {
        if self.app.is_deletion_query_due()
            && let Some(&link) = self.list_uplinks().last()
        {
            match self.app.take_deletion_query() {
                Ok(Some(query)) => self.send_directory_message(link, &query),
                result => log_failure("query deletions", result.map(drop)),
            }
            match self.app.create_entry_query() {
                Ok(Some(query)) => self.send_directory_message(link, &query),
                result => log_failure("query entries", result.map(drop)),
            }
        }
        for (link, message) in self.app.take_invitation_uploads() {
            self.send_directory_message(link, &message);
        }
        if !self.app.has_inbox_message_batch() {
            return;
        }
        match self.list_uplinks().last() {
            Some(&link) => {
                let inbox_messages =
                    DirectoryMessage::InboxMessages(self.app.take_inbox_message_batch());
                self.send_directory_message(link, &inbox_messages);
            }
            None => self.app.abandon_inbox_message_batches(),
        }
    }

    /// On a new link, the answers precede the keyring entries, which need a pull.
    pub(super) fn send_keyring_queries(&mut self) {
        let queries = match self.app.list_keyring_queries() {
            Ok(queries) => queries,
            Err(error) => return log_failure("query keyring prefixes", Err(error)),
        };
        for link in self.list_uplinks() {
            for query in &queries {
                self.send_directory_message(link, &DirectoryMessage::KeyringQuery(*query));
            }
        }
    }

    pub(super) fn list_uplinks(&self) -> Vec<LinkId> {
        let links = self.connections.by_link.keys().copied();
        links.filter(|link| self.is_uplink(*link)).collect()
    }

    fn is_uplink(&self, link: LinkId) -> bool {
        self.connections
            .get_peer(link)
            .is_some_and(|peer| peer.kind == LinkKind::Uplink)
    }

    pub(super) fn handle_directory_message(&mut self, link: LinkId, bytes: &[u8]) {
        let connection = self.connections.by_link.get_mut(&link);
        if !connection
            .is_some_and(|connection| connection.directory_limiter.admit_message(self.app.now))
        {
            return;
        }
        match decode_value(bytes) {
            // A failed commit would close every link. Senders repeat inbox messages until they get a receipt.
            Ok(
                DirectoryMessage::InboxMessages(_)
                | DirectoryMessage::Envelopes(..)
                | DirectoryMessage::Receipts(_)
                | DirectoryMessage::Deletions(_)
                | DirectoryMessage::KeyringPrefixes(_),
            ) if self.disk_probe.is_disk_full() => {}
            Ok(DirectoryMessage::Query(_)) if !self.admit_request(link, None) => {}
            Ok(DirectoryMessage::Envelopes(number, envelopes))
                if !self.admit_request(link, None) =>
            {
                let answer = DirectoryMessage::HeldEnvelopes(number, vec![false; envelopes.len()]);
                self.send_directory_message(link, &answer)
            }
            Ok(DirectoryMessage::Query(query)) if self.app.config.is_relay => {
                match self.app.answer_directory_query(&query) {
                    Ok(answer) => self.send_directory_message(link, &answer),
                    Err(error) => tracing::debug!(%error, "cannot answer a directory query"),
                }
            }
            Ok(DirectoryMessage::Answer {
                query,
                profiles,
                is_complete,
            }) if self.is_uplink(link) => {
                if self
                    .app
                    .accept_directory_answer(&query, profiles, is_complete)
                {
                    self.send_directory_message(link, &DirectoryMessage::Query(query));
                }
            }
            Ok(DirectoryMessage::InboxMessages(mut inbox_messages)) if self.app.config.is_relay => {
                inbox_messages.retain(|message| self.admit_request(link, Some(message.recipient)));
                match self.app.store_inbox_messages(&inbox_messages) {
                    Ok(receipts) => {
                        self.send_directory_message(link, &DirectoryMessage::Receipts(receipts))
                    }
                    Err(error) => tracing::warn!(%error, "cannot store notices"),
                }
            }
            Ok(DirectoryMessage::Receipts(receipts)) if self.is_uplink(link) => {
                log_failure(
                    "record receipts of notices",
                    self.app.accept_receipts(&receipts),
                );
            }
            Ok(DirectoryMessage::Envelopes(number, envelopes)) if self.app.config.is_relay => {
                match self.app.store_offered_envelopes(link, &envelopes) {
                    Ok(held_flags) => {
                        let answer = DirectoryMessage::HeldEnvelopes(number, held_flags);
                        self.send_directory_message(link, &answer)
                    }
                    Err(error) => tracing::warn!(%error, "cannot store invitations"),
                }
            }
            Ok(DirectoryMessage::HeldEnvelopes(number, held_flags)) if self.is_uplink(link) => {
                self.app.accept_upload_answer(link, number, &held_flags)
            }
            Ok(DirectoryMessage::DeletionQuery(query)) if self.app.config.is_relay => {
                let answer = self.app.answer_deletion_query(&query);
                self.send_answer(link, answer);
            }
            Ok(DirectoryMessage::EntryQuery(query)) if self.app.config.is_relay => {
                self.send_answer(link, self.app.answer_entry_query(&query));
            }
            Ok(DirectoryMessage::Deletions(batches)) if self.is_uplink(link) => {
                log_failure("import deletions", self.app.import_deletions(&batches));
            }
            Ok(DirectoryMessage::KeyringQuery(query)) if self.app.config.is_relay => {
                match self.app.answer_keyring_query(&query) {
                    Ok(answer) => self
                        .send_directory_message(link, &DirectoryMessage::KeyringPrefixes(answer)),
                    Err(error) => tracing::warn!(%error, "cannot answer a keyring query"),
                }
            }
            Ok(DirectoryMessage::KeyringPrefixes(answer)) if self.is_uplink(link) => {
                log_failure(
                    "store keyring prefixes",
                    self.app.accept_keyring_prefixes(answer),
                );
            }
            Ok(DirectoryMessage::Community(message)) => {
                self.handle_community_message(link, message)
            }
            Ok(_) => self.reject_link(link, &"unexpected directory message"),
            Err(error) => self.reject_link(link, &error),
        }
    }

    fn send_answer(&mut self, link: LinkId, answer: Result<Option<DirectoryMessage>>) {
        match answer {
            Ok(Some(answer)) => self.send_directory_message(link, &answer),
            result => log_failure("answer a query about contacts", result.map(drop)),
        }
    }

    pub(super) fn send_directory_message(&mut self, link: LinkId, message: &DirectoryMessage) {
        let (priority, bytes) = (Priority::Interactive, encode_value(message));
        if let Err(error) = self.send_after_commit(link, priority, Protocol::Directory, bytes) {
            self.reject_link(link, &error);
        }
    }
}
