//! Passes events between the router, the replicator and the application.

use shardfeed_core::Topic;
use shardfeed_sync::router::{ChannelId, CloseReason, RouterEvent};
use shardfeed_sync::session::{ReplicatorEvent, SessionError, SessionId, UpdateProgress};
use shardfeed_sync::{CircuitId, LinkId};

use super::channels::Content;
use super::{Engine, log_failure};
use crate::app::CircuitInput;
use crate::app::Service;

impl Engine {
    /// Handles all pending events and returns whether there was any.
    pub(super) fn dispatch_events(&mut self) -> bool {
        let writable: Vec<_> = self
            .channels
            .awaiting_writable
            .extract_if(.., |circuit| self.router.is_circuit_writable(*circuit))
            .collect();
        let mut has_progressed = !writable.is_empty();
        for circuit in writable {
            self.deliver_circuit_input(circuit, CircuitInput::Writable);
        }
        loop {
            if let Some(event) = self.replicator.poll_event() {
                self.handle_replicator_event(event);
            } else if let Some(event) = self.poll_router_event() {
                self.handle_router_event(event);
            } else if let Some((link, state)) = self.router.poll_peer_state() {
                self.save_router_state(link, &state);
            } else {
                // The router would report the fingerprints before the commit.
                if !(self.needs_commit() && self.can_defer_commit()) {
                    self.read_pending_fingerprints();
                }
                return has_progressed;
            }
            has_progressed = true;
        }
    }

    fn poll_router_event(&mut self) -> Option<RouterEvent> {
        let has_data = matches!(
            self.router.peek_event()?,
            RouterEvent::Update { .. } | RouterEvent::CircuitMessage { .. }
        );
        match has_data && self.are_writes_postponed() {
            true => None,
            false => self.router.poll_event(),
        }
    }

    pub(super) fn handle_session_message(&mut self, session: SessionId, message: &[u8]) {
        match self
            .replicator
            .handle_message(self.app.now, &mut self.app.store, session, message)
        {
            Ok(()) => drop(self.ready_sessions.insert(session)),
            Err(error) => self.handle_session_failure(session, &error),
        }
    }

    pub(super) fn close_circuit(&mut self, circuit: CircuitId, reason: CloseReason) {
        if self.channels.is_circuit_open(circuit) {
            self.router.close_circuit(self.app.now, circuit, reason);
            self.remove_circuit(circuit, reason);
        }
    }

    pub(super) fn close_service_circuits(&mut self) {
        self.app.discard_control_sessions();
        let circuits: Vec<_> = self
            .channels
            .circuits
            .keys()
            .copied()
            .filter(|circuit| self.channels.get_circuit_service(*circuit).is_some())
            .collect();
        for circuit in circuits {
            self.close_circuit(circuit, CloseReason::Failed);
        }
    }

    fn handle_replicator_event(&mut self, event: ReplicatorEvent) {
        let now = self.app.now;
        match event {
            ReplicatorEvent::CircuitFinished(circuit) => {
                self.close_circuit(circuit, CloseReason::Finished)
            }
            ReplicatorEvent::SessionFailed { session, error } => {
                self.handle_session_failure(session, &error)
            }
            ReplicatorEvent::ServiceMismatch { link, key } => {
                if let Some(channel) = self.channels.find_service_channel(&key)
                    && !self.is_repaired_by_router(link, channel)
                {
                    self.router.open_direct_circuit(now, link, channel);
                }
            }
            ReplicatorEvent::Shared {
                link,
                topic,
                is_shared,
            } => self.set_topic_shared(link, topic, is_shared),
            ReplicatorEvent::Followed(user_id) => self.app.record_follower(user_id),
            ReplicatorEvent::Refused { topic, is_refused } => {
                self.set_topic_refused(None, topic, is_refused)
            }
            ReplicatorEvent::RefusedByPeer {
                link,
                topic,
                is_refused,
            } => {
                self.set_topic_refused(Some(link), topic, is_refused);
                if is_refused {
                    self.reset_refused_receipts(link, topic);
                }
            }
            ReplicatorEvent::FetchLeaseRequested {
                session,
                topic,
                byte_count,
            } => match self.channels.subscribed.get(&topic).copied() {
                Some(channel) => self.run_subscribers(|subscribers, context| {
                    subscribers.request_fetch_lease(context, channel, topic, session, byte_count)
                }),
                None => self
                    .replicator
                    .handle_fetch_lease_answer(now, session, &topic, true),
            },
            ReplicatorEvent::FetchLeaseAdvanced {
                session,
                topic,
                byte_count,
                is_truncated,
            } => match self.channels.subscribed.get(&topic).copied() {
                Some(channel) => self.run_subscribers(|subscribers, context| {
                    subscribers.advance_fetch_lease(
                        context,
                        channel,
                        topic,
                        session,
                        byte_count,
                        is_truncated,
                    )
                }),
                None => self
                    .replicator
                    .handle_fetch_lease_answer(now, session, &topic, true),
            },
            ReplicatorEvent::FetchLeaseExpedited { session, topic } => {
                if let Some(&channel) = self.channels.subscribed.get(&topic) {
                    self.run_subscribers(|subscribers, context| {
                        subscribers.expedite_fetch_lease(context, channel, session)
                    });
                }
            }
            ReplicatorEvent::FetchLeaseReleased { session, topic } => {
                if let Some(&channel) = self.channels.subscribed.get(&topic) {
                    self.run_subscribers(|subscribers, context| {
                        subscribers.release_fetch_lease(context, channel, session)
                    });
                }
            }
            ReplicatorEvent::TopicSynced { topic, session } => {
                // A neighbour on the LAN may be another joiner, which lacks the history too.
                let is_remote = matches!(session, SessionId::Circuit(circuit) if !self.router.is_lan_circuit(circuit));
                let channel = (self.channels.subscribed.get(&topic).copied())
                    .filter(|channel| is_remote || !self.subscribers.is_fetching(*channel));
                self.set_urgent(channel, false);
                if let Some(channel) = channel.filter(|_| !topic.is_public()) {
                    self.subscribers.handle_synced(channel);
                }
                self.cancel_deferred_join(topic);
                self.channels.unsynced_topics.remove(&topic);
                let result = self.run_isolated(|engine| engine.app.handle_topic_synced(topic));
                log_failure("process a synced topic", result.unwrap_or(Ok(())));
            }
            ReplicatorEvent::PeerStored { topic, position } => {
                let result = self.run_isolated(|Self { app, .. }| {
                    (app.handle_peer_stored(topic, position)).and(app.handle_root_compared(topic))
                });
                log_failure("record a peer's receipt", result.unwrap_or(Ok(())));
            }
        }
    }

    /// Discards the receipts of `topic`, because the peer of `link` refuses it and may have dropped it.
    pub(super) fn reset_refused_receipts(&mut self, link: LinkId, topic: Topic) {
        let outcome = self.run_isolated(|engine| {
            log_failure("reset receipts", engine.app.reset_receipts(topic));
            log_failure("reset file copies", engine.reset_relay_copies(link, topic));
        });
        (self.disk_probe.unrecorded_refusals).extend(outcome.is_none().then_some((link, topic)));
    }

    /// Whether a direct circuit of the service `channel` on `link` would repeat the router's repair. Each
    /// member that met a joining mirror would seal and send it all key packages.
    fn is_repaired_by_router(&self, link: LinkId, channel: ChannelId) -> bool {
        self.router.has_channel_circuit(channel, link)
            || self.app.config.is_relay
                && matches!(
                    self.channels.get_content(channel),
                    Some(Content::Service(Service::GroupControl(group_id))) if self.app.is_joining(*group_id)
                )
    }

    fn handle_router_event(&mut self, event: RouterEvent) {
        match event {
            RouterEvent::CircuitOpened {
                circuit,
                channel,
                role,
                handshake_hash,
            } => {
                let Some(content) = self.channels.get_content(channel).cloned() else {
                    return self
                        .router
                        .close_circuit(self.app.now, circuit, CloseReason::Failed);
                };
                tracing::trace!(circuit = circuit.0, channel = channel.0, ?role, %handshake_hash, "circuit opened");
                self.traffic.circuit_count += 1;
                self.traffic.service_circuit_count +=
                    u64::from(matches!(content, Content::Service(_)));
                self.channels.circuits.insert(circuit, channel);
                self.admit_circuit(circuit);
                self.set_service_busy(Some(channel), true);
                match content {
                    Content::Topic(subscription) => self.replicator.open_circuit_session(
                        self.app.now,
                        circuit,
                        subscription,
                        role,
                        handshake_hash,
                    ),
                    Content::Service(_) => self.deliver_circuit_input(
                        circuit,
                        CircuitInput::Opened {
                            role,
                            handshake_hash,
                        },
                    ),
                }
                if self.router.is_lan_circuit(circuit) {
                    self.replicator.mark_lan_circuit(circuit);
                }
            }
            RouterEvent::Claim { channel, event } => {
                self.handle_claim_event(channel, event);
                self.record_export();
            }
            RouterEvent::TunnelOpened { circuit, peer } => {
                self.open_tunnel_session(circuit, &peer);
                self.admit_circuit(circuit);
            }
            RouterEvent::CircuitMessage { circuit, bytes } => {
                tracing::trace!(target: "shardfeed_wire", circuit = circuit.0, bytes = %data_encoding::HEXLOWER.encode_display(&bytes), "circuit message received");
                self.traffic.circuit_bytes_received += bytes.len() as u64;
                if self.channels.get_circuit_service(circuit).is_some() {
                    self.traffic.service_bytes_received += bytes.len() as u64;
                    self.deliver_circuit_input(circuit, CircuitInput::Message(bytes));
                } else if self.channels.is_circuit_open(circuit) {
                    self.handle_session_message(self.channels.tunnels.get_session(circuit), &bytes);
                }
            }
            RouterEvent::CircuitWritable { circuit } => drop(
                self.ready_sessions
                    .insert(self.channels.tunnels.get_session(circuit)),
            ),
            RouterEvent::CircuitClosed { circuit, reason } => {
                _ = self.run_isolated(|engine| engine.remove_circuit(circuit, reason))
            }
            RouterEvent::Update { channel, update } => {
                tracing::trace!(target: "shardfeed_wire", bytes = %data_encoding::HEXLOWER.encode_display(&update.batch), "update received");
                self.run_subscriber(channel, |subscribers, context, subscription| {
                    subscribers.import_update(context, channel, subscription, &update)
                });
            }
            RouterEvent::UpdateFragment {
                channel,
                byte_count,
            } => {
                if let Some(Content::Topic(subscription)) = self.channels.get_content(channel) {
                    let progress = UpdateProgress::Fragment(byte_count);
                    (self.replicator).record_update(self.app.now, subscription.topic, progress);
                }
            }
            RouterEvent::InStep { channel } => {
                self.retry_receipt_renewal(channel);
                self.run_subscribers(|subscribers, context| {
                    subscribers.handle_in_step(context, channel)
                })
            }
            RouterEvent::Offer {
                channel,
                byte_count,
            } => self.subscribers.handle_offer(channel, byte_count),
            RouterEvent::FetchEnded {
                channel,
                remaining_bytes,
            } => self.subscribers.handle_fetch_end(channel, remaining_bytes),
            RouterEvent::SummaryRequested { channel, is_retry } => {
                self.subscribers.handle_summary_request(channel, is_retry)
            }
            RouterEvent::FillRequested { channel, request } => {
                self.subscribers.handle_fill_request(channel, request)
            }
            RouterEvent::ParentChanged => {
                self.run_subscribers(|subscribers, context| {
                    subscribers.handle_parent_change(context)
                });
                self.record_export();
            }
            RouterEvent::PublicInterest {
                subscription,
                is_active,
            } => self.set_public_interest(subscription, is_active),
        }
    }

    pub(super) fn handle_session_failure(&mut self, session: SessionId, error: &SessionError) {
        match self.channels.tunnels.get_transport(session) {
            SessionId::Link(link) if error.is_storage_failure() => self.close_link(link, error),
            SessionId::Link(link) => self.reject_link(link, error),
            SessionId::Circuit(circuit) => {
                if !matches!(error, SessionError::Overtaken) {
                    tracing::warn!(circuit = circuit.0, %error, "closing a circuit");
                }
                self.close_circuit(circuit, CloseReason::Failed);
            }
        }
    }

    fn deliver_circuit_input(&mut self, circuit: CircuitId, input: CircuitInput) {
        let Some(service) = self.channels.get_circuit_service(circuit) else {
            return;
        };
        if self.disk_probe.is_service_refused(self.app.now, service) {
            return self.close_circuit(circuit, CloseReason::Failed);
        }
        let outcome = self.run_isolated(|engine| {
            if let Err(error) = engine.app.handle_circuit(circuit, service, input) {
                tracing::warn!(circuit = circuit.0, %error, "closing a service circuit");
                engine.close_circuit(circuit, CloseReason::Failed);
            }
        });
        if outcome.is_none() && self.disk_probe.is_disk_full() {
            tracing::warn!(
                circuit = circuit.0,
                "the disk is full; refusing the circuits of a service"
            );
            self.disk_probe.refuse_service(self.app.now, service);
        }
    }

    fn remove_circuit(&mut self, circuit: CircuitId, reason: CloseReason) {
        tracing::trace!(circuit = circuit.0, ?reason, "circuit closed");
        let service = self.channels.get_circuit_service(circuit);
        let channel = self.channels.circuits.remove(&circuit);
        self.channels.awaiting_writable.remove(&circuit);
        let origin = self.channels.tunnels.get_session(circuit).into();
        self.app.store.set_envelope_source(origin, false);
        match service {
            Some(service) => {
                // The other end may have been a joiner too.
                let is_done = reason == CloseReason::Finished
                    && !matches!(service, Service::GroupControl(group_id) if self.app.is_joining(group_id));
                if let Some(channel) = channel.filter(|_| is_done) {
                    self.set_service_prioritized(channel, false);
                }
                self.set_service_busy(channel, false);
                // The state in memory holds changes that were rolled back, and must not be saved.
                if self.reload_at.is_some() {
                    return;
                }
                log_failure(
                    "close a service circuit",
                    self.app
                        .handle_circuit(circuit, service, CircuitInput::Closed),
                );
            }
            None => self.replicator.close_session(
                self.app.now,
                &mut self.app.store,
                self.channels.tunnels.get_session(circuit),
            ),
        }
        self.channels.tunnels.remove_tunnel(circuit);
    }
}
