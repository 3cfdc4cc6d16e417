//! The half of the engine that waits for the disk: sessions, the application and the store.

use shardfeed_core::Instant;
use shardfeed_core::replica::TopicChange;
use shardfeed_store::StoreError;
use shardfeed_sync::link::BacklogGuard;
use shardfeed_sync::session::{Replicator, SessionError, SessionId, contains_batch};
use shardfeed_sync::{LinkId, Priority};

use super::failure::LinkFailure;
use super::input::{InputBudget, InputClass, InputPermit, InputQueue, StepConfig};
use super::log_failure;
use super::step::Steps;
use super::write_schedule::WriteSchedule;
use crate::App;

/// A step gets one more budget for this many waiting links. The forwarder's rounds are long then, and the
/// storer would idle for most of each.
const LINKS_PER_BUDGET: usize = 256;
const MAX_BUDGET_COUNT: usize = 4;

fn count_budgets<T>(queue: &InputQueue<T>) -> usize {
    (1 + queue.count_links() / LINKS_PER_BUDGET).min(MAX_BUDGET_COUNT)
}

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

    fn count_bytes(&self) -> usize {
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

impl SessionInput {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Messages { messages, .. } => messages.count_bytes(),
            Self::Disconnected(_) => 0,
        }
    }

    fn has_batch(&self) -> bool {
        matches!(self, Self::Messages { messages, .. } if messages.iter().any(contains_batch))
    }
}

/// The input of all sessions. Each link's items in `imports` precede its items in `arrivals`.
pub(super) struct SessionInputs {
    /// With each item, whether its link is backhaul.
    arrivals: InputQueue<(bool, SessionInput)>,
    /// On a relay, the items with a batch, and those that follow one on its link.
    imports: InputQueue<SessionInput>,
}

impl SessionInputs {
    pub(super) fn new(config: &StepConfig) -> Self {
        // Devices' requests are cheap and fill the uplink, and their subscriptions tell a relay
        // what to import first.
        Self {
            arrivals: InputQueue::new(config, InputClass::Other),
            imports: InputQueue::new(config, InputClass::Other),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.arrivals.is_empty() && self.imports.is_empty()
    }

    pub(super) fn has_arrivals(&self) -> bool {
        !self.arrivals.is_empty()
    }

    pub(super) fn contains(&self, link: LinkId) -> bool {
        self.arrivals.contains(link) || self.imports.contains(link)
    }

    pub(super) fn count_links(&self) -> usize {
        self.arrivals.count_links().max(self.imports.count_links())
    }

    pub(super) fn push_input(&mut self, link: LinkId, is_backhaul: bool, input: SessionInput) {
        (self.arrivals).push_item(link, is_backhaul, input.count_bytes(), (is_backhaul, input));
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.arrivals.remove_link(link);
        self.imports.remove_link(link);
    }
}

/// What a [`Storer`] leaves to the engine.
#[derive(Default)]
pub(super) struct StorerOutcome {
    pub(super) input_bytes: usize,
    pub(super) failures: Vec<(LinkId, SessionError)>,
    pub(super) disconnections: Vec<(LinkId, LinkFailure)>,
    pub(super) commit_result: Option<Result<Vec<TopicChange>, StoreError>>,
}

impl StorerOutcome {
    fn handle_input(
        &mut self,
        app: &mut App,
        replicator: &mut Replicator,
        link: LinkId,
        input: SessionInput,
    ) {
        self.input_bytes += input.count_bytes();
        match input {
            SessionInput::Disconnected(failure) => self.disconnections.push((link, failure)),
            SessionInput::Messages { messages, .. } => {
                let session = SessionId::Link(link);
                let result = messages.iter().try_for_each(|message| {
                    replicator.handle_message(app.now, &mut app.store, session, message)
                });
                (self.failures).extend(result.err().map(|error| (link, error)));
            }
        }
    }
}

/// Handles session messages and commits. It sends nothing by itself.
pub struct Storer<'a> {
    pub(super) app: &'a mut App,
    pub(super) replicator: &'a mut Replicator,
    pub(super) steps: &'a Steps,
    pub(super) schedule: &'a mut WriteSchedule,
    pub(super) inputs: &'a mut SessionInputs,
    /// The input after which the memory limits must be checked.
    pub(super) max_input_bytes: usize,
    pub(super) save_value_backup_at: &'a mut Option<Instant>,
    pub(super) outcome: &'a mut StorerOutcome,
}

impl Storer<'_> {
    /// Handles one step's session messages, and commits if it is the turn of writes.
    pub fn run(mut self) {
        if self.handle_requests() {
            self.import_and_commit();
        }
    }

    /// Handles the messages that only read, and returns whether [`Self::import_and_commit`] must follow.
    /// If not, their responses leave with this step.
    pub(crate) fn handle_requests(&mut self) -> bool {
        for _ in 0..count_budgets(&self.inputs.arrivals) {
            self.serve_arrivals(&mut self.steps.create_budget(), false);
        }
        let has_imports = !self.inputs.imports.is_empty();
        let is_import_due = self.outcome.input_bytes == 0
            || self.schedule.are_imports_waiting
                && !self.schedule.are_reads_preferred(self.app.now);
        let is_writing = has_imports && is_import_due || self.has_due_writes();
        self.schedule.are_imports_waiting = has_imports && !is_writing;
        is_writing
    }

    /// Imports one step's batches, commits, and updates the copy of the keys if that is due.
    pub(crate) fn import_and_commit(mut self) {
        for _ in 0..count_budgets(&self.inputs.imports) {
            self.serve_imports(&mut self.steps.create_budget());
        }
        let result = self.commit_writes();
        if result.is_ok() {
            self.save_due_value_backup();
        }
        self.outcome.commit_result = Some(result);
    }

    /// Whether anything but imports waits for the disk.
    pub(super) fn has_due_writes(&self) -> bool {
        let (now, store) = (self.app.now, &self.app.store);
        store.needs_commit()
            || store.needs_checkpoint()
            || self.schedule.is_flush_due(now)
            || (self.save_value_backup_at).is_some_and(|deadline| deadline <= now)
    }

    pub(super) fn save_due_value_backup(&mut self) {
        let is_due = |deadline: &mut Instant| *deadline <= self.app.now;
        if self.save_value_backup_at.take_if(is_due).is_some() {
            self.app.store.save_value_backup();
        }
    }

    /// Handles input of any kind until `budget` is exhausted or the memory limits must be checked.
    pub(super) fn store_input(&mut self, budget: &mut InputBudget) {
        match self.inputs.imports.is_empty() {
            true => self.serve_arrivals(budget, true),
            false => self.serve_imports(budget),
        }
    }

    /// Without `can_import`, items with a batch move to the imports.
    fn serve_arrivals(&mut self, budget: &mut InputBudget, can_import: bool) {
        let SessionInputs { arrivals, imports } = self.inputs;
        if self.outcome.input_bytes >= self.max_input_bytes {
            return;
        }
        arrivals.serve_items(budget, |link, (is_backhaul, input)| {
            if imports.contains(link) || !can_import && input.has_batch() {
                imports.push_item(link, is_backhaul, input.count_bytes(), input);
            } else {
                (self.outcome).handle_input(self.app, self.replicator, link, input);
            }
            self.outcome.input_bytes < self.max_input_bytes
        });
    }

    /// It handles at least one item, so that requests cannot exclude imports.
    fn serve_imports(&mut self, budget: &mut InputBudget) {
        self.inputs.imports.serve_items(budget, |link, input| {
            (self.outcome).handle_input(self.app, self.replicator, link, input);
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
