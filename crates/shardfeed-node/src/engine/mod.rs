//! The whole node as one state machine, driven by the tokio runtime and by the simulator.
//!
//! A driver repeats three stages: it sets the clock and queues every pending input with
//! [`Engine::push_input`], it calls [`Engine::run_step`], and it drains [`Engine::poll_output`]. A
//! write is committed before any output depends on it, so nothing is sent, shown or acknowledged unless
//! it is durable.

mod absence;
mod address;
mod admission;
mod channels;
pub(crate) mod community;
mod connections;
mod directory;
mod dispatch;
pub(crate) mod failover;
mod failure;
mod files;
mod first_sync;
mod forwarder;
pub(crate) mod forwarding_limit;
pub(crate) mod full_disk;
mod held_messages;
mod identity;
mod input;
pub(crate) mod introductions;
pub(crate) mod known_relays;
mod lifecycle;
mod memory;
mod mirror_overview;
mod network_change;
mod network_mode;
mod peer;
mod peer_address;
pub(crate) mod peers;
mod pseudonyms;
mod receipts;
mod refusals;
pub(crate) mod relay_info;
mod status;
mod step;
mod storer;
mod subscriber;
mod transmit;
mod tunnels;
mod urgency;
mod versions;
mod write_schedule;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{Instant, SeededRng};
use shardfeed_store::{Store, StoreError};
pub use shardfeed_sync::LinkId;
use shardfeed_sync::link::EgressScheduler;
pub use shardfeed_sync::link::TransportConfig;
pub use shardfeed_sync::router::RepairConfig;
use shardfeed_sync::router::{Router, RouterConfig};
use shardfeed_sync::session::{Replicator, ReplicatorConfig, SessionConfig, SessionId};

pub use self::address::Address;
use self::channels::Channels;
pub use self::community::{AdmissionRefusal, RelayHostInfo};
use self::connections::Connections;
pub use self::connections::{MAX_DEVICE_LINKS, MAX_PENDING_HANDSHAKES, MAX_RELAY_LINKS};
use self::failure::LinkFailure;
pub use self::failure::PeerErrorCode;
use self::files::Files;
pub use self::files::{BlobLocation, FileChunk, FileHandle};
use self::forwarder::DeferredWork;
pub use self::forwarder::Forwarder;
pub use self::input::{Input, InputPermit, StepConfig, Stopwatch};
use self::input::{InputClass, InputQueue};
pub use self::introductions::{Description, IntroductionId, Signal};
pub(crate) use self::lifecycle::FLUSH_POLL_INTERVAL;
use self::lifecycle::Lifecycle;
pub use self::lifecycle::MAX_FLUSH_TIMEOUT;
pub use self::memory::{DEVICE_MEMORY_BUDGET_BYTES, MAX_LINK_MEMORY_BYTES};
pub use self::mirror_overview::{MirrorHealth, MirrorOverview, MirrorView, RelayView};
pub use self::network_mode::NetworkMode;
use self::peer::Peer;
pub use self::peer::{DialConfig, PeerSource};
pub use self::peer_address::{AddressKind, PeerAddress, PeerCode};
pub use self::peers::MAX_PEERS;
pub use self::refusals::RefusedTopics;
pub use self::relay_info::RelayInfoConfig;
pub(crate) use self::relay_info::has_relay_info;
pub use self::status::{PeerStatus, TrafficCounters};
use self::step::Steps;
pub use self::storer::Storer;
use self::storer::{SessionInputs, StorerOutcome};
pub use self::subscriber::CatchUp;
pub use self::transmit::MessageFilter;
pub use self::versions::{IncompatibleHosts, UpgradeSide};
use crate::app::AppConfig;
pub use crate::app::attachments::MAX_REPLICA_BYTES;
use crate::{App, Event, Result};

const RELOAD_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The settings of an [`Engine`].
#[derive(Debug, Clone, Default)]
pub struct EngineConfig {
    /// Settings of the application layer.
    pub app: AppConfig,
    /// Peers to dial, in addition to those saved in the store.
    pub peers: Vec<PeerAddress>,
    /// The limit on bytes sent per second over all links.
    pub max_upload_bytes_per_second: Option<u64>,
    /// The limit on bytes forwarded for other nodes. `Some(0)` disables forwarding.
    pub max_forward_bytes_per_hour: Option<u64>,
    /// Whether to save power and mobile data.
    pub network_mode: NetworkMode,
    /// How much input one step handles.
    pub step: StepConfig,
    /// The addresses that a relay gives out.
    pub relay_info: RelayInfoConfig,
    /// The timing of dials.
    pub dial: DialConfig,
    /// The tuning of links.
    pub transport: TransportConfig,
    /// When the router shares deltas and splices circuits.
    pub repair: RepairConfig,
    /// The tuning of sync sessions.
    pub session: SessionConfig,
}

/// A reading of both clocks.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    /// Monotonic time, for every timer.
    pub now: Instant,
    /// Milliseconds since the Unix epoch, for timestamps only.
    pub wall_clock_ms: u64,
}

/// Work for the driver.
#[derive(Debug)]
pub enum Output {
    /// Connect to the address, then pass in [`Input::Connected`] or [`Input::Disconnected`].
    Dial(LinkId, Address),
    /// Write the bytes to the link's stream.
    Transmit(LinkId, Vec<u8>),
    /// Close the link's stream, or cancel its dial.
    Close(LinkId),
    /// These changes became durable.
    Committed(Vec<TopicChange>),
    /// Deliver the event to the application.
    Event(Event),
}

/// One node: its links, sync sessions, router, application and store.
pub struct Engine {
    app: App,
    links: EgressScheduler,
    connections: Connections,
    /// The peers that this node dials, by address.
    peers: BTreeMap<Address, Peer>,
    /// Whether failover and the relay info must be brought up to date.
    are_peers_modified: bool,
    /// The peers that the user changed since the last commit, as they were before.
    uncommitted_peers: BTreeMap<Address, Option<Peer>>,
    sibling_retention: Option<failover::SiblingRetention>,
    /// Whether a peer that the user added is a relay, or may be one.
    has_chosen_relay: bool,
    refused_hosts: versions::RefusedHosts,
    lifecycle: Lifecycle,
    link_probes: network_change::LinkProbes,
    network_mode: NetworkMode,
    introductions: introductions::Introductions,
    dial_config: DialConfig,
    session_config: SessionConfig,
    relay_info_config: RelayInfoConfig,
    /// The relay info that this relay last sent.
    relay_info_message: Vec<u8>,
    /// Whether this relay has had a link to another since its start.
    has_linked_relay: bool,
    community: community::CommunityLinks,
    relay_host_info: RelayHostInfo,
    replicator: Replicator,
    router: Router,
    channels: Channels,
    subscribers: shardfeed_sync::subscriber::Subscribers,
    receipts: receipts::Receipts,
    repair_config: RepairConfig,
    files: Files,
    /// Sessions to poll besides those that the replicator reports.
    ready_sessions: BTreeSet<SessionId>,
    /// Sessions whose link had no room for further urgent messages.
    blocked_sessions: BTreeSet<SessionId>,
    outputs: VecDeque<Output>,
    traffic: TrafficCounters,
    /// The input after which the memory limits are checked again.
    input_bytes_until_check: usize,
    /// The value of `input_bytes_until_check` after the last check.
    check_interval_bytes: usize,
    steps: Steps,
    link_inputs: InputQueue<forwarder::QueuedInput>,
    session_inputs: SessionInputs,
    storer_outcome: StorerOutcome,
    write_schedule: write_schedule::WriteSchedule,
    held_messages: held_messages::HeldMessages,
    /// Whether the router may hold an entry that is not committed yet.
    has_uncommitted_export: bool,
    deferred: DeferredWork,
    forwarding_limit: forwarding_limit::ForwardingLimit,
    absence: absence::Absence,
    disk_probe: full_disk::DiskProbe,
    message_filter: Option<MessageFilter>,
    /// Set while the state in memory is older or newer than the store.
    reload_at: Option<Instant>,
    /// Set while the store's copy of the keys and settings is stale.
    save_value_backup_at: Option<Instant>,
    /// Why a damaged store could not be replaced.
    rebuild_error: Option<StoreError>,
}

impl Engine {
    /// Opens the node in `store`. A new identity is durable when this returns.
    pub fn open(config: EngineConfig, store: Store, rng: SeededRng, clock: Clock) -> Result<Self> {
        let has_identity = store.has_identity()?;
        let mut app = App::open(config.app, store, rng, clock.now, clock.wall_clock_ms)?;
        let (replicator, router) = create_protocols(&mut app, config.repair, &config.session);
        let connections = Connections::new(app.rng.fork());
        let mut engine = Self {
            app,
            links: EgressScheduler::new(
                config.transport.into(),
                config.max_upload_bytes_per_second,
            ),
            connections,
            peers: BTreeMap::new(),
            are_peers_modified: true,
            uncommitted_peers: BTreeMap::new(),
            sibling_retention: None,
            has_chosen_relay: false,
            refused_hosts: Default::default(),
            lifecycle: Lifecycle::default(),
            link_probes: Default::default(),
            network_mode: NetworkMode::default(),
            introductions: Default::default(),
            dial_config: config.dial,
            session_config: config.session,
            relay_info_config: config.relay_info,
            relay_info_message: Vec::new(),
            has_linked_relay: false,
            community: Default::default(),
            relay_host_info: RelayHostInfo::default(),
            replicator,
            router,
            channels: Channels::default(),
            subscribers: Default::default(),
            receipts: Default::default(),
            repair_config: config.repair,
            files: Files::default(),
            ready_sessions: BTreeSet::new(),
            blocked_sessions: BTreeSet::new(),
            outputs: VecDeque::new(),
            traffic: TrafficCounters::default(),
            input_bytes_until_check: 0,
            check_interval_bytes: 0,
            steps: Steps {
                config: config.step,
                stopwatch: None,
            },
            link_inputs: InputQueue::new(&config.step, InputClass::Backhaul),
            session_inputs: SessionInputs::new(&config.step),
            storer_outcome: StorerOutcome::default(),
            write_schedule: Default::default(),
            held_messages: Default::default(),
            has_uncommitted_export: false,
            deferred: DeferredWork::default(),
            forwarding_limit: Default::default(),
            absence: Default::default(),
            disk_probe: Default::default(),
            message_filter: None,
            reload_at: None,
            save_value_backup_at: None,
            rebuild_error: None,
        };
        engine.load_absence();
        engine.load_forwarding_usage()?;
        engine.set_forwarding_limit(config.max_forward_bytes_per_hour);
        engine.set_network_mode(config.network_mode)?;
        engine.load_saved_peers()?;
        engine.add_configured_peers(config.peers)?;
        match engine.run_step() {
            // The reload after a failed commit repeats these writes.
            Err(StoreError::DiskFull | StoreError::Damaged(_)) if has_identity => {}
            result => result?,
        }
        engine.check_store_open()?;
        Ok(engine)
    }

    /// Fails once a damaged store could not be rebuilt. The driver must then stop; the next start
    /// repeats the rebuild.
    pub fn check_store_open(&self) -> Result<(), StoreError> {
        self.rebuild_error.clone().map_or(Ok(()), Err)
    }

    /// Sets the time of the following inputs and step.
    pub fn set_clock(&mut self, clock: Clock) {
        self.app.set_clock(clock.now, clock.wall_clock_ms);
        self.app.store.refresh_disk_space();
        self.update_absence();
    }

    /// Runs an application operation, all or nothing. Its result must not be used before the next
    /// [`run_step`](Self::run_step) has succeeded.
    pub fn call<T>(&mut self, operation: impl FnOnce(&mut App) -> Result<T>) -> Result<T> {
        self.reload_if_stale()?;
        let (result, is_rolled_back) = self.app.run_operation(operation);
        if is_rolled_back {
            self.reload_at = Some(self.app.now);
            self.close_service_circuits();
        }
        result
    }

    /// Whether anything was written since the last step.
    pub fn has_uncommitted_writes(&self) -> bool {
        self.app.store.has_uncommitted_writes()
    }

    pub(crate) fn get_store(&mut self) -> &mut Store {
        &mut self.app.store
    }

    /// Returns the next output.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns when the next step is due even without input.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let has_input = !(self.link_inputs.is_empty()
            && self.session_inputs.is_empty()
            && self.deferred.admissions.count_links() == 0
            && self.deferred.forwarder_events.is_empty()
            && self.router.peek_event().is_none());
        [
            has_input.then_some(self.app.now),
            self.write_schedule.poll_timeout(self.app.now),
            self.reload_at,
            self.save_value_backup_at,
            self.channels.poll_timeout(self.app.now),
            self.channels.deferred_joins.poll_timeout(),
            self.channels.urgency.poll_timeout(),
            self.channels.pseudonyms.poll_timeout(),
            self.disk_probe.poll_timeout(),
            self.subscribers.poll_timeout(),
            self.receipts.poll_timeout(),
            self.app.poll_timeout(),
            self.links.poll_timeout(),
            self.replicator.poll_timeout(),
            self.router.poll_timeout(),
            self.poll_file_timeout(),
            self.poll_dial_timeout(),
            self.lifecycle.poll_timeout(self.app.now),
            self.link_probes.poll_timeout(),
            self.introductions.poll_timeout(),
            self.community.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Closes every link and saves the per-peer state that makes the next connection cheap.
    pub fn shut_down(&mut self) -> Result<(), StoreError> {
        self.peers.clear();
        self.close_all_links("the node is shutting down");
        let result = self.run_step();
        self.app.store.save_value_backup();
        self.app.store.clear_recorded_position();
        result
    }

    /// Discards everything that is not durable, as a crash does, and returns the store.
    pub fn into_store(self) -> Result<Store, StoreError> {
        let mut store = self.app.into_store();
        store.rollback()?;
        Ok(store)
    }

    fn run_timers(&mut self) {
        let now = self.app.now;
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= now);
        self.probe_disk();
        self.app.is_relay_congested = self.router.is_metered();
        if self.app.is_alert_update_due() {
            self.report_catch_up();
        }
        log_failure("run an application timer", self.app.handle_timeout());
        if is_due(self.replicator.poll_timeout()) {
            self.replicator.handle_timeout(now, &mut self.app.store);
        }
        let waiting_count = self.links.count_waiting_turns()
            + self.link_inputs.count_links()
            + self.deferred.admissions.count_links()
            + self.session_inputs.count_links();
        self.router.set_waiting_link_count(now, waiting_count);
        self.split().0.handle_timeout(now);
        self.run_file_step();
        self.run_subscribers(|subscribers, context| subscribers.save_checkpoints(context, false));
        self.start_due_deferred_joins();
        self.expire_rekey_urgency();
        self.open_receipt_circuits();
        self.advance_lifecycle();
        self.expire_link_probes();
        self.apply_network_mode();
        self.run_dial_timers();
        self.request_introductions();
        self.run_community_timers();
        log_failure("resolve pseudonyms", self.resolve_pseudonyms());
        log_failure("save the forwarding usage", self.save_forwarding_usage());
    }

    fn handle_commit_result(
        &mut self,
        result: Result<Vec<TopicChange>, StoreError>,
    ) -> Result<(), StoreError> {
        self.has_uncommitted_export = false;
        let changes = result.inspect_err(|error| self.reset_after_rollback(error))?;
        self.uncommitted_peers.clear();
        self.release_held_messages();
        // Actions come first: a new epoch's key must replace the old one before its entries leave.
        self.apply_actions();
        if !changes.is_empty() {
            log_failure(
                "update the community's links",
                self.handle_community_commit(&changes),
            );
            log_failure("update channels", self.update_channels(&changes));
            self.replicator
                .handle_commit(self.app.now, &mut self.app.store, &changes);
            self.outputs.push_back(Output::Committed(changes));
        }
        self.run_subscribers(|subscribers, context| subscribers.handle_commit(context));
        self.record_export();
        Ok(())
    }

    /// Discards all protocol state, because it may refer to writes that were rolled back.
    fn reset_after_rollback(&mut self, error: &StoreError) {
        tracing::error!(%error, "commit failed; closing all links");
        self.traffic.failed_commit_count += 1;
        self.roll_back_peers();
        if matches!(error, StoreError::DiskFull) {
            self.disk_probe.record_failure(self.app.now);
        }
        if matches!(error, StoreError::Damaged(_)) {
            self.rebuild_error = self.app.store.reopen(&mut self.app.rng).err();
            match &self.rebuild_error {
                Some(error) => tracing::error!(%error, "cannot rebuild the store"),
                None => log_failure("reload the application state", self.app.reload_state()),
            }
        }
        self.reset_protocols(error);
    }

    /// Closes every link, drops every subscription and schedules a reload of the application.
    fn reset_protocols(&mut self, reason: &dyn std::fmt::Display) {
        self.update_forwarding_usage();
        (self.replicator, self.router) =
            create_protocols(&mut self.app, self.repair_config, &self.session_config);
        self.apply_forwarding_limit();
        self.replicator
            .set_disk_full(self.disk_probe.is_disk_full());
        (self.channels, self.subscribers, self.receipts) = Default::default();
        self.held_messages = Default::default();
        self.reload_at = Some(self.app.now + RELOAD_RETRY_INTERVAL);
        for link in self.connections.list_links() {
            self.remove_connection(link, LinkFailure::new(reason));
        }
        self.community = Default::default();
        self.app.take_actions();
    }

    pub(crate) fn reload_if_stale(&mut self) -> Result<()> {
        if self.reload_at.is_some() {
            self.reload_at = Some(self.app.now + RELOAD_RETRY_INTERVAL);
            self.app.reload_state()?;
            self.reload_at = None;
        }
        Ok(())
    }
}

fn create_protocols(
    app: &mut App,
    repair: RepairConfig,
    session_config: &SessionConfig,
) -> (Replicator, Router) {
    let (local_key, is_relay) = (app.identity.get_peer_key(), app.config.is_relay);
    (
        Replicator::new(
            ReplicatorConfig {
                local_key,
                is_relay,
            },
            session_config.clone(),
            app.rng.fork(),
        ),
        Router::new(
            RouterConfig {
                local_key,
                is_relay,
                repair,
            },
            app.rng.fork(),
        ),
    )
}

/// For background work, which has no caller. A storage failure also fails the next commit.
fn log_failure<E: std::fmt::Display>(operation: &str, result: Result<(), E>) {
    if let Err(error) = result {
        tracing::error!(%error, "cannot {operation}");
    }
}
