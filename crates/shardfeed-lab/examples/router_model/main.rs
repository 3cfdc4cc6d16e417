//! Runs the group traffic of a scenario's rejoin through the real routers, on one core and a
//! simulated clock. Sessions, stores and LANs are modelled, and public logs are left out.
//!
//! Usage: `cargo run --release -p shardfeed-lab --example router_model -- SCENARIO.toml [KEY=VALUE]...`

mod lan;
mod network;
mod session;

use std::alloc::System;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use shardfeed_core::Instant;
use shardfeed_lab::plan::{EntryIndex, GroupIndex, LinkClass, NodeIndex, Plan};
use shardfeed_lab::scenario::Scenario;
use shardfeed_sync::CircuitId;

use crate::network::{Node, Pipe};
use crate::session::{Entries, Message};

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

/// The nodes first meet for this long, so that they resume their tables at the rejoin.
const WARM_UP: Duration = Duration::from_secs(30);
const REPORT_INTERVAL_S: usize = 5;

enum Event {
    Timeout,
    Connect(usize),
    /// The pipe can send its next segment.
    PipeIdle(usize),
    Receive(usize, Vec<u8>),
    Publish(EntryIndex),
    SendMessage(CircuitId, Message),
    RetryMessage(CircuitId, Message),
    LanDelivery {
        group: GroupIndex,
        entries: Entries,
        releases_claim: bool,
    },
}

struct Model<'a> {
    plan: &'a Plan,
    now: Instant,
    nodes: Vec<Node>,
    /// Pipes `2n` and `2n + 1` are the two directions of link `n`.
    pipes: Vec<Pipe>,
    events: BTreeMap<(Instant, u64), (NodeIndex, Event)>,
    event_count: u64,
    /// The backlog entries that subscribers still lack.
    missing_count: usize,
    counters: BTreeMap<&'static str, usize>,
}

impl Model<'_> {
    fn schedule_event(&mut self, time: Instant, node: NodeIndex, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node, event));
    }

    fn add_count(&mut self, name: &'static str, count: usize) {
        *self.counters.entry(name).or_default() += count;
    }

    fn run_until(&mut self, end: Instant) {
        while let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= end)
        {
            let ((time, _), (node, event)) = entry.remove_entry();
            self.now = time;
            match event {
                Event::Timeout => {}
                Event::Connect(pipe) => self.connect_pipe(pipe),
                Event::PipeIdle(pipe) => self.send_segment(pipe),
                Event::Receive(pipe, message) => self.receive_message(pipe, &message),
                Event::Publish(entry) => self.publish_entry(node, entry),
                Event::SendMessage(circuit, message) => self.send_message(node, circuit, &message),
                Event::RetryMessage(circuit, message) => {
                    self.handle_message(node, circuit, message)
                }
                Event::LanDelivery {
                    group,
                    entries,
                    releases_claim,
                } => self.handle_lan_delivery(node, group, &entries, releases_claim),
            }
            self.run_node(node);
        }
        self.now = end;
    }

    fn run_warm_up(&mut self) {
        for pipe in 0..self.pipes.len() {
            self.schedule_event(self.now, self.pipes[pipe].sender, Event::Connect(pipe));
        }
        self.run_until(convert_time(-1.0));
        for pipe in 0..self.pipes.len() {
            let ends = [pipe, pipe ^ 1].map(|pipe| self.pipes[pipe].sender);
            if let Some(rejoin) = ends
                .iter()
                .find_map(|node| self.plan.faults.get_node(*node).rejoin)
            {
                self.disconnect_pipe(pipe);
                self.schedule_event(convert_time(rejoin.at_s), ends[0], Event::Connect(pipe));
            }
        }
        self.run_until(convert_time(0.0));
        self.counters.clear();
        for node in &mut self.nodes {
            (node.busy_time, node.message_count) = (Duration::ZERO, 0);
        }
        self.pipes.iter_mut().for_each(|pipe| pipe.sent_bytes = 0);
    }

    /// Lists the megabytes that each pipe of `class` has carried from or to `relay`.
    fn list_megabytes(&self, relay: NodeIndex, class: LinkClass, is_inbound: bool) -> Vec<f64> {
        (0..self.pipes.len())
            .filter(|pipe| self.pipes[*pipe].sender == relay && self.pipes[*pipe].class == class)
            .map(|pipe| self.pipes[pipe ^ usize::from(is_inbound)].sent_bytes as f64 / 1e6)
            .collect()
    }

    fn describe_relay(&self, relay: NodeIndex) -> String {
        let [down, up] = [false, true].map(|is_inbound| {
            self.list_megabytes(relay, LinkClass::Access, is_inbound)
                .iter()
                .sum::<f64>()
        });
        format!(
            "{:4} circuits, MB down {down:5.1}, up {up:5.1}, backhaul {:4.1?}",
            self.nodes[relay as usize].router.get_status().circuit_count,
            self.list_megabytes(relay, LinkClass::Backhaul, true),
        )
    }
}

fn convert_time(scenario_time_s: f64) -> Instant {
    Instant::ZERO + Duration::from_secs_f64(WARM_UP.as_secs_f64() + scenario_time_s)
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (path, overrides) = arguments
        .split_first()
        .context("expected a scenario file")?;
    let plan = Plan::generate(Scenario::load(Path::new(path), overrides)?)?;
    let rejoin_s = plan
        .scenario
        .events
        .first()
        .context("expected a rejoin event")?
        .at_s;
    let mut relays: Vec<_> = plan
        .topology
        .devices
        .clone()
        .filter_map(|device| plan.topology.find_relay(device))
        .collect();
    relays.sort_unstable();
    relays.dedup();
    let mut model = Model {
        plan: &plan,
        now: Instant::ZERO,
        nodes: (0..plan.topology.relays.end)
            .map(|node| Node::new(&plan, node))
            .collect(),
        pipes: network::create_pipes(&plan),
        events: BTreeMap::new(),
        event_count: 0,
        missing_count: 0,
        counters: BTreeMap::new(),
    };
    model.subscribe_members();
    model.run_warm_up();
    model.load_entries();
    for elapsed_s in 1..plan.scenario.run.duration_s as usize {
        model.run_until(convert_time(rejoin_s + elapsed_s as f64));
        if elapsed_s % REPORT_INTERVAL_S == 0 || model.missing_count == 0 {
            let relays: Vec<_> = relays
                .iter()
                .map(|relay| model.describe_relay(*relay))
                .collect();
            println!(
                "{elapsed_s:3} s: {:7} missing | {}",
                model.missing_count,
                relays.join(" | ")
            );
        }
        if model.missing_count == 0 {
            break;
        }
    }
    for relay in relays {
        let node = &model.nodes[relay as usize];
        let status = node.router.get_status();
        println!(
            "relay {relay}: {:.1?} in the router, peak heap {} MiB, {} messages, {} repairs, {} failed",
            node.busy_time,
            node.peak_heap_bytes >> 20,
            node.message_count,
            status.repair_count,
            status.failed_repair_count,
        );
    }
    println!("{:?}", model.counters);
    ensure!(
        model.missing_count == 0,
        "{} entries were not delivered",
        model.missing_count
    );
    Ok(())
}
