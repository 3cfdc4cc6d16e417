//! The measured relay's engine and its neighbours, joined in memory on a simulated clock. The clock
//! advances by the processor time of the relay's steps, so other load on the machine changes little.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nix::sys::time::TimeValLike;
use nix::time::ClockId;
use rayon::ThreadPool;
use rayon::prelude::*;
use shardfeed_core::Instant;
use shardfeed_node::engine::{Clock, Engine, Input, LinkId, Output};

use super::peer::Peer;
use crate::corpus::START_WALL_CLOCK_MS;
use crate::plan::NodeIndex;
use crate::scenario::LinkProfile;

/// The driver spaces the steps of a busy relay by this time.
const STEP_INTERVAL: Duration = Duration::from_millis(8);

/// Returns the address at which the measured relay dials the relay `node`.
pub(super) fn format_address(node: NodeIndex) -> String {
    format!("relay-{node}:1")
}

/// Returns the time for which `byte_count` bytes occupy a link of `kbit_s`.
fn compute_transfer_time(byte_count: usize, kbit_s: Option<f64>) -> Duration {
    Duration::from_secs_f64(kbit_s.map_or(0.0, |kbit_s| byte_count as f64 / (kbit_s * 125.0)))
}

/// One direction of a connection.
#[derive(Default)]
struct Stream {
    /// When the last queued byte leaves.
    idle_at: Instant,
    segments: VecDeque<(Instant, Vec<u8>)>,
}

impl Stream {
    fn send_bytes(&mut self, now: Instant, profile: &LinkProfile, bytes: Vec<u8>) {
        self.idle_at = self.idle_at.max(now) + compute_transfer_time(bytes.len(), profile.kbit_s);
        let arrives_at = self.idle_at + Duration::from_secs_f64(profile.rtt_ms / 2e3);
        self.segments.push_back((arrives_at, bytes));
    }

    fn receive_bytes(&mut self, now: Instant) -> Option<(Instant, Vec<u8>)> {
        self.segments
            .pop_front_if(|(arrives_at, _)| *arrives_at <= now)
    }
}

pub(super) struct Neighbour<'a> {
    pub(super) node: NodeIndex,
    pub(super) peer: Peer<'a>,
    profile: LinkProfile,
    /// When a device dials.
    dials_at: Instant,
    link: Option<LinkId>,
    to_relay: Stream,
    from_relay: Stream,
}

impl<'a> Neighbour<'a> {
    pub(super) fn new(
        node: NodeIndex,
        peer: Peer<'a>,
        profile: LinkProfile,
        dials_at: Instant,
    ) -> Self {
        Self {
            node,
            peer,
            profile,
            dials_at,
            link: None,
            to_relay: Stream::default(),
            from_relay: Stream::default(),
        }
    }

    fn run_step(&mut self, now: Instant) -> anyhow::Result<()> {
        loop {
            let timer = self.peer.poll_timeout().filter(|deadline| *deadline <= now);
            let step_at = match self.from_relay.receive_bytes(now) {
                Some((arrives_at, bytes)) => {
                    self.peer.handle_bytes(arrives_at, &bytes)?;
                    arrives_at
                }
                None if timer.is_some() && self.link.is_some() => return self.send_output(now),
                None => return Ok(()),
            };
            self.send_output(step_at)?;
        }
    }

    fn send_output(&mut self, now: Instant) -> anyhow::Result<()> {
        let bytes = self.peer.run_step(now)?;
        if !bytes.is_empty() {
            self.to_relay.send_bytes(now, &self.profile, bytes);
        }
        Ok(())
    }
}

/// What the relay has done.
#[derive(Default)]
pub(super) struct Load {
    /// The processor time of the engine's thread, with its share of parallel work.
    pub(super) serial_time: Duration,
    /// The processor time of the thread that handles session messages and commits.
    pub(super) storer_time: Duration,
    /// The bytes that left for devices in each second.
    pub(super) uplink_bytes: Vec<u64>,
    pub(super) read_count: u64,
    pub(super) write_count: u64,
}

pub(super) struct Network<'a> {
    pub(super) engine: Engine,
    /// The relay's cores.
    pub(super) pool: &'a ThreadPool,
    /// How many times slower the relay is than this machine.
    pub(super) slowdown: f64,
    pub(super) uplink_kbit_s: Option<f64>,
    pub(super) neighbours: Vec<Neighbour<'a>>,
    pub(super) now: Instant,
}

impl Network<'_> {
    /// Connects every neighbour, and runs until all are synced.
    pub(super) fn run_until_synced(&mut self, timeout: Duration) -> anyhow::Result<Load> {
        let (started_at, mut load) = (self.now, Load::default());
        let (mut indexes, mut uplink_idle_at) = (BTreeMap::new(), self.now);
        let mut stepped_at = self.now;
        while !(self.neighbours.iter()).all(|neighbour| neighbour.peer.is_synced())
            || self
                .engine
                .poll_timeout()
                .is_some_and(|deadline| deadline <= stepped_at)
        {
            ensure!(
                self.now - started_at < timeout,
                "sessions are not synced after {timeout:?}"
            );
            let (now, mut inputs) = (self.now, Vec::new());
            let mut dialler_indexes = Vec::new();
            for (index, neighbour) in self.neighbours.iter_mut().enumerate() {
                match neighbour.link {
                    None if !neighbour.peer.is_relay && neighbour.dials_at <= now => {
                        dialler_indexes.push(index)
                    }
                    None => {}
                    Some(link) => inputs.extend(
                        std::iter::from_fn(|| neighbour.to_relay.receive_bytes(now))
                            .map(|(received_at, bytes)| (link, received_at, bytes)),
                    ),
                }
            }
            load.read_count += inputs.len() as u64;
            let (engine, dial_count) = (&mut self.engine, dialler_indexes.len());
            let step = (self.pool).install(|| run_relay_step(engine, now, dial_count, inputs))?;
            load.serial_time += step.serial_time;
            load.storer_time += step.storer_time;
            // The driver forwards while it stores, so adding the two overstates the step.
            let duration = (step.serial_time + step.storer_time).mul_f64(self.slowdown);
            let sent_at = now + duration;
            let mut connected =
                Vec::from_iter(step.accepted_links.into_iter().zip(dialler_indexes));
            indexes.extend(connected.iter().copied());
            while let Some(output) = self.engine.poll_output() {
                match output {
                    Output::Dial(link, address) => {
                        let is_dialled =
                            |other: &Neighbour<'_>| format_address(other.node) == *address;
                        let index = (self.neighbours.iter().position(is_dialled))
                            .with_context(|| format!("no relay has the address {address}"))?;
                        connected.push((link, index));
                        indexes.insert(link, index);
                        self.engine.push_input(link, Input::Connected);
                    }
                    Output::Transmit(link, bytes) => {
                        let neighbour = &mut self.neighbours[indexes[&link]];
                        let mut leaves_at = sent_at;
                        if !neighbour.peer.is_relay {
                            let transfer_time =
                                compute_transfer_time(bytes.len(), self.uplink_kbit_s);
                            uplink_idle_at = uplink_idle_at.max(sent_at) + transfer_time;
                            leaves_at = uplink_idle_at;
                            let second = (leaves_at - started_at).as_secs() as usize;
                            let second_count = load.uplink_bytes.len().max(second + 1);
                            load.uplink_bytes.resize(second_count, 0);
                            load.uplink_bytes[second] += bytes.len() as u64;
                        }
                        load.write_count += 1;
                        (neighbour.from_relay).send_bytes(leaves_at, &neighbour.profile, bytes);
                    }
                    Output::Close(link) => {
                        bail!(
                            "the relay closed its link to node {}",
                            self.neighbours[indexes[&link]].node
                        )
                    }
                    Output::Committed(_) | Output::Event(_) => {}
                }
            }
            for (link, index) in connected {
                let neighbour = &mut self.neighbours[index];
                neighbour.link = Some(link);
                neighbour.peer.connect(now)?;
                neighbour.send_output(now)?;
            }
            stepped_at = now;
            self.now = now + duration.max(STEP_INTERVAL);
            let now = self.now;
            (self.neighbours.par_iter_mut().with_min_len(64))
                .try_for_each(|neighbour| neighbour.run_step(now))?;
        }
        Ok(load)
    }
}

struct Step {
    accepted_links: Vec<LinkId>,
    serial_time: Duration,
    storer_time: Duration,
}

/// Not inlined, so that a profile can separate the relay from the rest.
#[inline(never)]
fn run_relay_step(
    engine: &mut Engine,
    now: Instant,
    dial_count: usize,
    inputs: Vec<(LinkId, Instant, Vec<u8>)>,
) -> anyhow::Result<Step> {
    let started_at = read_thread_time()?;
    engine.set_clock(Clock {
        now,
        wall_clock_ms: START_WALL_CLOCK_MS + (now - Instant::ZERO).as_millis() as u64,
    });
    let mut forwarder = engine.get_forwarder();
    let accepted_links = Vec::from_iter((0..dial_count).map(|_| forwarder.accept_link("device:1")));
    for (link, received_at, bytes) in inputs {
        let permit = None;
        forwarder.push_input(
            link,
            Input::Bytes {
                bytes,
                received_at,
                permit,
            },
        );
    }
    let mut storer_time = Duration::ZERO;
    if let Some((_, storer)) = engine.start_step() {
        let storer_started_at = read_thread_time()?;
        storer.run();
        storer_time = read_thread_time()? - storer_started_at;
    }
    engine.finish_step()?;
    Ok(Step {
        accepted_links,
        serial_time: read_thread_time()? - started_at - storer_time,
        storer_time,
    })
}

pub(super) fn read_thread_time() -> nix::Result<Duration> {
    let time = ClockId::CLOCK_THREAD_CPUTIME_ID.now()?;
    Ok(Duration::from_nanos(time.num_nanoseconds() as u64))
}
