//! The stages of a step in which queued input is forwarded and stored.

use shardfeed_store::StoreError;
use shardfeed_sync::LinkId;
use shardfeed_sync::link::Link;
use shardfeed_sync::session::SessionId;

use super::forwarder::ForwarderEvent;
use super::input::{InputBudget, StepConfig, Stopwatch};
use super::memory::NEW_LINK_INPUT_BYTES;
use super::storer::SessionInput;
use super::{Engine, Forwarder, Input, Storer, log_failure};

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
            storer.store_and_commit();
        }
        self.finish_step()
    }

    /// The first part of [`run_step`](Self::run_step), for a driver with threads. A relay may return
    /// its two halves. Then run the [`Storer`], and meanwhile rounds of the [`Forwarder`], so that
    /// forwarded traffic does not wait for the disk. Always call [`finish_step`](Self::finish_step) next.
    #[must_use]
    pub fn start_step(&mut self) -> Option<(Forwarder<'_>, Storer<'_>)> {
        let mut budget = self.steps.create_budget();
        while self.session_inputs.is_empty() || !self.can_commit_early() {
            self.get_forwarder().forward_input(&mut budget);
            self.handle_forwarder_events();
            if self.link_inputs.is_empty() || budget.is_exhausted() {
                break;
            }
        }
        if !self.session_inputs.is_empty() && self.can_commit_early() {
            return Some(self.split());
        }
        let mut budget = self.steps.create_budget();
        while !self.session_inputs.is_empty() && !budget.is_exhausted() {
            self.split().1.store_input(&mut budget);
            self.handle_storer_outcome();
        }
        None
    }

    /// The rest of [`run_step`](Self::run_step).
    pub fn finish_step(&mut self) -> Result<(), StoreError> {
        self.handle_storer_outcome();
        self.handle_forwarder_events();
        log_failure("reload the application state", self.reload_if_stale());
        self.run_timers();
        self.dispatch_events();
        self.commit_and_transmit()?;
        // The operations are durable now, so later failures are not theirs.
        while (self.dispatch_events() || self.app.has_actions() || self.needs_commit())
            && self.commit_and_transmit().is_ok()
        {}
        self.update_value_backup();
        Ok(())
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
            inputs: &mut self.session_inputs,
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
                    self.session_inputs.push_item(link, is_backhaul, 0, input);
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
                        let byte_count = messages.count_bytes();
                        let input = SessionInput::Messages {
                            messages,
                            _permit: permit,
                            _guard: self.links.get_link(link).map(Link::create_backlog_guard),
                        };
                        self.session_inputs
                            .push_item(link, is_backhaul, byte_count, input);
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

    /// The calls since the last step need the result of that step's commit, and a stale application
    /// must not handle imported changes.
    fn can_commit_early(&self) -> bool {
        self.app.config.is_relay && !self.needs_commit() && self.reload_at.is_none()
    }

    /// Whether a write or the failure of one is pending. Until a commit consumes a failure, it
    /// fails every call, also a read.
    pub(crate) fn needs_commit(&self) -> bool {
        self.app.store.has_uncommitted_writes() || self.app.store.has_failed_statement()
    }

    fn handle_storer_outcome(&mut self) {
        let outcome = std::mem::take(&mut self.storer_outcome);
        for (link, error) in outcome.failures {
            self.handle_session_failure(SessionId::Link(link), &error);
        }
        if let Some(result) = outcome.commit_result {
            // No caller waits for these writes, and a failure has reset the engine.
            drop(self.handle_commit_result(result));
        }
        for (link, failure) in outcome.disconnections {
            self.fail_link(link, failure);
        }
        self.enforce_memory_limits(outcome.input_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::failure::LinkFailure;
    use super::*;
    use shardfeed_store::{Durability, Table, TableOwner};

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
    fn a_relay_does_not_acknowledge_a_write_that_a_full_disk_rolled_back() {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let result = network.call_engine(relay, |engine| {
            let input = SessionInput::Disconnected(LinkFailure::new(&"closed"));
            engine.session_inputs.push_item(LinkId(1), false, 0, input);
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
