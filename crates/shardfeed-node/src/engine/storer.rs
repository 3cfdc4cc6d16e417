//! The half of the engine that waits for the disk: sessions, the application and the store.

use shardfeed_core::replica::TopicChange;
use shardfeed_store::StoreError;
use shardfeed_sync::link::BacklogGuard;
use shardfeed_sync::session::{Replicator, SessionError, SessionId};
use shardfeed_sync::{LinkId, Priority};

use super::failure::LinkFailure;
use super::input::{InputBudget, InputPermit, InputQueue};
use super::log_failure;
use super::step::Steps;
use crate::App;

/// A step gets one more budget for this many waiting links. The forwarder's rounds are long then, and the
/// storer would idle for most of each.
const LINKS_PER_BUDGET: usize = 256;
const MAX_BUDGET_COUNT: usize = 4;

/// The session messages of one read. They share a buffer, so tiny ones take little memory in a queue.
#[derive(Default)]
pub(super) struct SessionMessages {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl SessionMessages {
    pub(super) fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.bytes.len()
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

/// What waits for the store. Forwarded traffic of the same link passes it.
pub(super) enum SessionInput {
    Messages {
        messages: SessionMessages,
        _permit: InputPermit,
        _guard: Option<BacklogGuard>,
    },
    Disconnected(LinkFailure),
}

/// What a [`Storer`] leaves to the engine.
#[derive(Default)]
pub(super) struct StorerOutcome {
    pub(super) input_bytes: usize,
    pub(super) failures: Vec<(LinkId, SessionError)>,
    pub(super) disconnections: Vec<(LinkId, LinkFailure)>,
    pub(super) commit_result: Option<Result<Vec<TopicChange>, StoreError>>,
}

/// Handles session messages and commits. It sends nothing by itself.
pub struct Storer<'a> {
    pub(super) app: &'a mut App,
    pub(super) replicator: &'a mut Replicator,
    pub(super) steps: &'a Steps,
    pub(super) inputs: &'a mut InputQueue<SessionInput>,
    /// The input after which the memory limits must be checked.
    pub(super) max_input_bytes: usize,
    pub(super) outcome: &'a mut StorerOutcome,
}

impl Storer<'_> {
    /// Handles one step's session messages and commits them.
    pub fn store_and_commit(mut self) {
        let budget_count = 1 + self.inputs.count_links() / LINKS_PER_BUDGET;
        for _ in 0..budget_count.min(MAX_BUDGET_COUNT) {
            if self.outcome.input_bytes < self.max_input_bytes {
                self.store_input(&mut self.steps.create_budget());
            }
        }
        self.outcome.commit_result = Some(self.commit_writes());
    }

    /// Handles input until `budget` is exhausted or the memory limits must be checked.
    pub(super) fn store_input(&mut self, budget: &mut InputBudget) {
        self.inputs.serve_items(budget, |link, input| {
            match input {
                SessionInput::Disconnected(failure) => {
                    self.outcome.disconnections.push((link, failure))
                }
                SessionInput::Messages { messages, .. } => {
                    self.outcome.input_bytes += messages.count_bytes();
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
            }
            self.outcome.input_bytes < self.max_input_bytes
        });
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
