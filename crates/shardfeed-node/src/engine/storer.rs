//! The half of the engine that waits for the disk: sessions, the application and the store.

use shardfeed_core::replica::TopicChange;
use shardfeed_store::StoreError;
use shardfeed_sync::session::{Replicator, SessionError, SessionId};
use shardfeed_sync::{LinkId, Priority};

use super::{Engine, log_failure};
use crate::App;

/// The session messages of one read. They share a buffer, so tiny ones take little memory in a queue.
#[derive(Default)]
pub(crate) struct SessionMessages {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl SessionMessages {
    pub(crate) fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub(super) fn push_message(&mut self, message: &[u8]) {
        self.bytes.extend_from_slice(message);
        self.lengths.push(message.len() as u32);
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = self.bytes.as_slice();
        self.lengths
            .iter()
            .map_while(move |length| rest.split_off(..*length as usize))
    }
}

/// Handles session messages and commits. It sends nothing by itself.
pub(crate) struct Storer<'a> {
    app: &'a mut App,
    pub(super) replicator: &'a mut Replicator,
    /// The input after which the memory limits must be checked.
    max_input_bytes: usize,
    outcome: StorerOutcome,
}

/// What a [`Storer`] did. Pass it to [`Engine::handle_storer_outcome`].
#[derive(Default)]
#[must_use]
pub(crate) struct StorerOutcome {
    input_bytes: usize,
    failures: Vec<(LinkId, SessionError)>,
    commit_result: Option<Result<Vec<TopicChange>, StoreError>>,
}

impl<'a> Storer<'a> {
    pub(super) fn new(
        app: &'a mut App,
        replicator: &'a mut Replicator,
        max_input_bytes: usize,
    ) -> Self {
        Self {
            app,
            replicator,
            max_input_bytes,
            outcome: StorerOutcome::default(),
        }
    }

    /// Whether more input may come before the memory limits are checked.
    pub(crate) fn accepts_input(&self) -> bool {
        self.outcome.input_bytes < self.max_input_bytes
    }

    pub(crate) fn handle_messages(&mut self, link: LinkId, messages: &SessionMessages) {
        self.outcome.input_bytes += messages.bytes.len();
        let result = messages.iter().try_for_each(|message| {
            self.replicator.handle_message(
                self.app.now,
                &mut self.app.store,
                SessionId::Link(link),
                message,
            )
        });
        self.outcome
            .failures
            .extend(result.err().map(|error| (link, error)));
    }

    /// Leaves the writes to the commit of the next step.
    pub(crate) fn into_outcome(self) -> StorerOutcome {
        self.outcome
    }

    /// Commits the writes.
    pub(crate) fn into_committed_outcome(mut self) -> StorerOutcome {
        self.outcome.commit_result = Some(self.commit_writes());
        self.outcome
    }

    pub(super) fn commit_writes(&mut self) -> Result<Vec<TopicChange>, StoreError> {
        log_failure("prepare a commit", self.app.prepare_commit());
        self.app.store.commit()
    }

    pub(super) fn poll_transmit(
        &mut self,
        link: LinkId,
        bulk_allowed: bool,
    ) -> Option<(Priority, Vec<u8>)> {
        self.replicator.poll_transmit(
            self.app.now,
            &mut self.app.store,
            SessionId::Link(link),
            bulk_allowed,
        )
    }
}

impl Engine {
    /// Whether a [`Storer`] may commit before the next step. The calls since the last step need the
    /// result of that step's commit, and a stale application must not review imported changes.
    pub(crate) fn can_commit_early(&self) -> bool {
        let store = &self.app.store;
        !store.has_uncommitted_writes() && !store.has_failed_statement() && self.reload_at.is_none()
    }

    /// Acts on a [`Storer`]'s commit and closes the links whose sessions failed.
    pub(crate) fn handle_storer_outcome(&mut self, outcome: StorerOutcome) {
        for (link, error) in outcome.failures {
            self.handle_session_failure(SessionId::Link(link), &error);
        }
        if let Some(result) = outcome.commit_result {
            // No caller waits for these writes, and a failure has reset the engine.
            drop(self.handle_commit_result(result));
        }
        self.enforce_memory_limits(outcome.input_bytes);
    }
}
