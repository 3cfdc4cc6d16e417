//! The stages of a step in which queued input is forwarded and stored.

use std::time::Duration;

use shardfeed_store::StoreError;
use shardfeed_sync::LinkId;
use shardfeed_sync::link::Link;
use shardfeed_sync::session::SessionId;

use super::forwarder::ForwarderEvent;
use super::input::{InputBudget, StepConfig, Stopwatch};
use super::memory::NEW_LINK_INPUT_BYTES;
use super::storer::SessionInput;
use super::{Engine, Forwarder, Input, Output, Storer, log_failure};

/// The longest time for which the copy of the keys and settings lacks a change.
const VALUE_BACKUP_DELAY: Duration = Duration::from_secs(10);

pub(super) struct Steps {
    pub(super) config: StepConfig,
    pub(super) stopwatch: Option<Stopwatch>,
}

impl Steps {
    pub(super) fn create_budget(&self) -> InputBudget {
        InputBudget::new(self.config, self.stopwatch.clone())
    }
}

impl Engine {
    /// Lets a step measure the time that its input takes. Without it, only bytes count.
    pub fn set_stopwatch(&mut self, stopwatch: Stopwatch) {
        self.steps.stopwatch = Some(stopwatch);
    }

    /// Queues an input for the next step.
    pub fn push_input(&mut self, link: LinkId, input: Input) {
        self.get_forwarder().push_input(link, input);
    }

    /// Returns the half of the engine that takes connections and their input.
    pub fn get_forwarder(&mut self) -> Forwarder<'_> {
        self.split().0
    }

    /// Handles queued input, runs timers, commits, and produces outputs. An error means that the
    /// operations called since the last step were not saved; the engine stays usable.
    pub fn run_step(&mut self) -> Result<(), StoreError> {
        if let Some((_, storer)) = self.start_step() {
            storer.run();
        }
        self.write_schedule.can_defer_commit = false;
        self.finish_step()
    }

    /// The first part of [`run_step`](Self::run_step), for a driver with threads. A relay may return
    /// its two halves. Then run the [`Storer`], and meanwhile rounds of the [`Forwarder`], so that
    /// forwarded traffic does not wait for the disk. Always call [`finish_step`](Self::finish_step) next.
    #[must_use]
    pub fn start_step(&mut self) -> Option<(Forwarder<'_>, Storer<'_>)> {
        // The forwarder's bytes must not overtake those that the driver has yet to poll.
        let has_output = (self.outputs.iter()).any(|output| matches!(output, Output::Transmit(..)));
        self.write_schedule.can_defer_commit = self.app.config.is_relay && !has_output;
        let mut budget = self.steps.create_budget();
        loop {
            self.get_forwarder().forward_input(&mut budget);
            self.handle_forwarder_events();
            if self.link_inputs.is_empty()
                || budget.is_exhausted()
                || !self.session_inputs.is_empty() && self.can_run_storer()
            {
                break;
            }
        }
        if self.can_run_storer()
            && (!self.session_inputs.is_empty() || self.split().1.has_due_writes())
        {
            self.write_schedule.started_at = self.app.now;
            return Some(self.split());
        }
        // Without a storer, `finish_step` must commit the calls' writes even if it could defer them by then.
        self.write_schedule.can_defer_commit &= !self.needs_commit();
        let mut budget = self.steps.create_budget();
        while !self.session_inputs.is_empty() && !budget.is_exhausted() {
            self.split().1.store_input(&mut budget);
            self.handle_storer_outcome();
        }
        None
    }

    /// The rest of [`run_step`](Self::run_step). After [`start_step`](Self::start_step), a relay leaves
    /// the writes of its timers and events to the storer of the next step, which is then due at once.
    pub fn finish_step(&mut self) -> Result<(), StoreError> {
        let is_write_likely =
            self.write_schedule.is_commit_deferred || self.router.peek_event().is_some();
        // Timers rely on the commit of what the last step has prepared, also if no storer has run.
        let storer_result = (self.handle_storer_outcome())
            .or_else(|| (self.write_schedule.is_commit_deferred).then(|| self.commit_inline()));
        self.handle_forwarder_events();
        // Timers and events may write, and sessions could then send nothing before the next commit.
        if is_write_likely
            && self.can_defer_commit()
            && !self.needs_commit()
            && !self.app.has_actions()
        {
            self.read_pending_fingerprints();
            self.transmit_messages();
        }
        log_failure("reload the application state", self.reload_if_stale());
        self.run_timers();
        self.dispatch_events();
        let result = self.commit_and_transmit();
        // The operations are durable now, so later failures are not theirs.
        while result.is_ok()
            && !self.write_schedule.is_commit_deferred
            && (self.dispatch_events() || self.app.has_actions() || self.needs_commit())
            && self.commit_and_transmit().is_ok()
        {}
        self.update_value_backup();
        self.write_schedule.can_defer_commit = false;
        storer_result.unwrap_or(result)
    }

    fn commit_inline(&mut self) -> Result<(), StoreError> {
        let result = self.split().1.commit_writes();
        self.write_schedule.record_commit();
        self.handle_commit_result(result)
    }

    fn commit_and_transmit(&mut self) -> Result<(), StoreError> {
        if !self.can_defer_commit() {
            self.commit_inline()?;
        } else if !self.needs_commit() {
            log_failure("prepare a commit", self.app.prepare_commit());
            if !self.needs_commit() {
                self.handle_commit_result(Ok(Vec::new()))?;
            }
        }
        // An action may have caused a write; then sessions wait for the next commit.
        if !self.needs_commit() {
            self.transmit_messages();
        } else if self.can_defer_commit() {
            self.write_schedule.is_commit_deferred = true;
            self.transmit_forwarded_messages();
        }
        if self.app.store.has_unsaved_peer_states() && self.can_defer_commit() {
            (self.write_schedule).schedule_flush(self.app.now, self.router.is_metered());
        }
        Ok(())
    }

    fn update_value_backup(&mut self) {
        if !self.can_defer_commit() {
            self.split().1.save_due_value_backup();
        }
        if self.app.store.is_value_backup_stale() {
            (self.save_value_backup_at).get_or_insert(self.app.now + VALUE_BACKUP_DELAY);
        }
    }

    /// Borrows the two halves of the engine, which share no mutable state.
    pub(crate) fn split(&mut self) -> (Forwarder<'_>, Storer<'_>) {
        let forwarder = Forwarder {
            now: self.app.now,
            is_relay: self.app.config.is_relay,
            static_secret: self.app.identity.get_transport_secret(),
            links: &mut self.links,
            connections: &mut self.connections,
            router: &mut self.router,
            traffic: &mut self.traffic,
            message_filter: &mut self.message_filter,
            deferred: &mut self.deferred,
            steps: &self.steps,
            inputs: Some(&mut self.link_inputs),
            input_bytes_until_check: &mut self.input_bytes_until_check,
        };
        let storer = Storer {
            app: &mut self.app,
            replicator: &mut self.replicator,
            steps: &self.steps,
            schedule: &mut self.write_schedule,
            inputs: &mut self.session_inputs,
            save_value_backup_at: &mut self.save_value_backup_at,
            max_input_bytes: self.check_interval_bytes,
            outcome: &mut self.storer_outcome,
        };
        (forwarder, storer)
    }

    /// Handles what the [`Forwarder`] could not, and checks the memory limits if due.
    pub(super) fn handle_forwarder_events(&mut self) {
        while let Some((link, forwarder_event)) = self.deferred.forwarder_events.pop_front() {
            let is_backhaul = self.links.is_backhaul(link);
            match forwarder_event {
                ForwarderEvent::Disconnected(failure) if self.session_inputs.contains(link) => {
                    // Storing the queued messages can take seconds, in which repairs would wait for the link.
                    self.remove_router_link(link);
                    let input = SessionInput::Disconnected(failure);
                    self.session_inputs.push_input(link, is_backhaul, input);
                }
                ForwarderEvent::Disconnected(failure) | ForwarderEvent::Failed(failure) => {
                    self.fail_link(link, failure)
                }
                ForwarderEvent::Rejected(failure) => self.reject_link_with(link, failure),
                _ if self.links.get_link(link).is_none() => {}
                ForwarderEvent::Established(peer) => {
                    self.probe_low_power_links(peer.key);
                    self.handle_established(link, peer);
                    self.enforce_memory_limits(NEW_LINK_INPUT_BYTES);
                }
                // A read without messages may hold part of a long one. Behind other reads it keeps
                // its permit too, so that the driver's limits bound the queue.
                ForwarderEvent::SessionMessages(messages, permit) => {
                    if !messages.is_empty() || self.session_inputs.contains(link) {
                        let input = SessionInput::Messages {
                            messages,
                            _permit: permit,
                            _guard: self.links.get_link(link).map(Link::create_backlog_guard),
                        };
                        self.session_inputs.push_input(link, is_backhaul, input);
                    }
                }
                ForwarderEvent::RouterMessage(message) => {
                    self.get_forwarder().handle_router_message(link, &message)
                }
                ForwarderEvent::DirectoryMessage(message) => {
                    self.handle_directory_message(link, &message)
                }
                ForwarderEvent::RelayInfo(message) => self.handle_relay_info(link, &message),
                ForwarderEvent::IntroductionMessage(message) => {
                    self.handle_introduction_message(link, &message)
                }
                ForwarderEvent::Stalled(is_stalled) => self.handle_stall_change(link, is_stalled),
                ForwarderEvent::FileMessage(message) => {
                    if let Err(error) = self.files.handle_message(self.app.now, link, &message) {
                        self.reject_link(link, &error);
                    }
                }
            }
        }
        self.enforce_memory_limits(0);
    }

    /// Whether a storer may run beside the forwarder. A stale application must not handle imported changes.
    fn can_run_storer(&self) -> bool {
        self.write_schedule.can_defer_commit
            && self.reload_at.is_none()
            && (!self.needs_commit() || self.can_defer_commit())
    }

    /// Whether the forwarder may send before the current writes are committed. On a full disk, each
    /// input is committed by itself.
    pub(super) fn can_defer_commit(&self) -> bool {
        self.write_schedule.can_defer_commit
            && self.reload_at.is_none()
            && !self.has_uncommitted_export
            && !self.disk_probe.is_disk_full()
            && !self.app.store.is_disk_full()
    }

    /// Called after entries may have been exported to the router. If the store has uncommitted ones,
    /// their commit precedes all further transmission.
    pub(super) fn record_export(&mut self) {
        self.has_uncommitted_export |= self.app.store.has_uncommitted_arrivals();
    }

    /// Whether the router's events that bring data wait, so that the next storer can answer requests
    /// without a commit.
    pub(super) fn are_writes_postponed(&self) -> bool {
        self.can_defer_commit()
            && !self.needs_commit()
            && self.session_inputs.has_arrivals()
            && self.write_schedule.are_reads_preferred(self.app.now)
    }

    pub(crate) fn needs_commit(&self) -> bool {
        self.app.store.needs_commit()
    }

    /// Returns the result of the storer's commit, if it has made one. A failure has reset the engine.
    fn handle_storer_outcome(&mut self) -> Option<Result<(), StoreError>> {
        let outcome = std::mem::take(&mut self.storer_outcome);
        for (link, error) in outcome.failures {
            self.handle_session_failure(SessionId::Link(link), &error);
        }
        let result = outcome.commit_result.map(|result| {
            self.write_schedule.record_commit();
            self.write_schedule.record_writing_run(self.app.now);
            self.handle_commit_result(result)
        });
        for (link, failure) in outcome.disconnections {
            self.fail_link(link, failure);
        }
        self.enforce_memory_limits(outcome.input_bytes);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::super::failure::LinkFailure;
    use super::*;
    use shardfeed_store::{Durability, Table, TableOwner};
    use shardfeed_sync::Priority;
    use shardfeed_sync::link::Protocol;

    use crate::app::feed::{Audience, NewEntry};
    use crate::app::groups::NewGroup;
    use crate::testing::Network;

    const TEST_TABLE: Table<String, Vec<u8>> =
        Table::declare("test", Durability::Copied, TableOwner::User);

    #[test]
    fn a_closed_link_leaves_the_router_before_its_queued_messages_are_stored() {
        let mut network = Network::new(1);
        let (relay, device) = (network.add_relay(), network.add_device());
        let count_channels =
            |network: &Network| network.get_engine(relay).router.get_status().channel_count;
        let group = NewGroup {
            name: "a".into(),
            ..NewGroup::default()
        };
        network.call(device, |app| app.create_group(group)).unwrap();
        network.connect(device, relay);
        network.run_for(Duration::from_secs(5));
        let connected_count = count_channels(&network);

        // The relay stores one read in 500 ms.
        network.set_store_delay(relay, Duration::from_millis(500));
        let limit_steps = |engine: &mut Engine| {
            engine.steps.config.max_input_bytes = 1;
            Ok(())
        };
        network.call_engine(relay, limit_steps).unwrap();
        let post = NewEntry::new(Audience::Public("posts".into()), &serde_json::json!({}));
        for _ in 0..10 {
            network
                .call(device, |app| app.publish_entry(&post))
                .unwrap();
            network.run_for(Duration::from_millis(30));
        }
        network.disconnect(device, relay);
        network.run_for(Duration::from_millis(1500));
        assert!(network.get_store(relay).count_entries() < 10);
        assert!(count_channels(&network) < connected_count);
        network.run_for(Duration::from_secs(30));
        assert_eq!(network.get_store(relay).count_entries(), 10);
    }

    #[test]
    fn the_forwarder_sends_no_message_that_may_confirm_an_uncommitted_write() {
        let mut network = Network::new(1);
        let (relay, device) = (network.add_relay(), network.add_device());
        network.connect(device, relay);
        network.run_for(Duration::from_secs(5));
        let result = network.call_engine(relay, |engine| {
            let link = engine.connections.list_links()[0];
            engine.call(|app| Ok(app.store.put_row(TEST_TABLE, "row", &Vec::new())?))?;
            (engine.send_after_commit(link, Priority::Interactive, Protocol::File, vec![0; 900]))
                .unwrap();
            let (mut forwarder, storer) = engine.start_step().expect("the storer commits");
            assert_eq!(forwarder.poll_transmit(), None);
            storer.run();
            engine.finish_step()?;
            let is_sent =
                |output| matches!(output, Output::Transmit(_, bytes) if bytes.len() > 900);
            Ok(std::iter::from_fn(|| engine.poll_output()).any(is_sent))
        });
        assert!(result.unwrap());
    }

    #[test]
    fn a_call_is_committed_in_its_step_although_a_later_call_was_rolled_back() {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let result = network.call_engine(relay, |engine| {
            engine.call(|app| Ok(app.store.put_row(TEST_TABLE, "kept", &Vec::new())?))?;
            let result = engine.call(|app| {
                app.store.put_row(TEST_TABLE, "undone", &Vec::new())?;
                Err::<(), _>(crate::Error::Stopped)
            });
            result.unwrap_err();
            if let Some((_, storer)) = engine.start_step() {
                storer.run();
            }
            engine.finish_step()?;
            Ok(engine.has_uncommitted_writes())
        });
        assert!(!result.unwrap());
    }

    #[test]
    fn a_relay_does_not_acknowledge_a_write_that_a_full_disk_rolled_back() {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let result = network.call_engine(relay, |engine| {
            let input = SessionInput::Disconnected(LinkFailure::new(&"closed"));
            engine.session_inputs.push_input(LinkId(1), false, input);
            engine.call(|app| Ok(app.store.put_row(TEST_TABLE, "small", &Vec::new())?))?;
            let result = engine.call(|app| {
                app.store.set_size_limit(Some(0))?;
                Ok(app
                    .store
                    .put_row(TEST_TABLE, "large", &vec![0_u8; 1 << 20])?)
            });
            result.unwrap_err();
            Ok(engine.run_step())
        });
        assert!(result.unwrap().is_err());
        let stored = network.call(relay, |app| Ok(app.store.get_row(TEST_TABLE, "small")?));
        assert_eq!(stored.unwrap(), None);
    }
}
