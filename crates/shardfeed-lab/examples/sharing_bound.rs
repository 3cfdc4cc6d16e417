//! Computes the fewest bytes that a scenario's rejoin needs from the relays, for each way of
//! sharing over the LAN. No node runs.
//!
//! Usage: `cargo run -p shardfeed-lab --example sharing_bound -- SCENARIO.toml [KEY=VALUE]...`

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Context;
use shardfeed_lab::plan::{NodeIndex, Plan};
use shardfeed_lab::scenario::Scenario;

/// Whether an entry may pass from the first device to the second, given whether the second lacks it.
type SharingRule<'a> = &'a dyn Fn(NodeIndex, NodeIndex, bool) -> bool;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (path, overrides) = arguments
        .split_first()
        .context("expected a scenario file")?;
    let plan = Plan::generate(Scenario::load(Path::new(path), overrides)?)?;
    let backlog = group_backlog(&plan);
    let get_member = |node| plan.topology.get_node(node).member;
    let rules: [(&str, SharingRule<'_>); 4] = [
        ("no sharing", &|_, _, _| false),
        ("among a member's devices", &|from, to, _| {
            get_member(from) == get_member(to)
        }),
        ("among adjacent subscribers", &|_, _, is_subscriber| {
            is_subscriber
        }),
        ("through any LAN device", &|_, _, _| true),
    ];
    for (name, rule) in rules {
        let content_bytes: u64 = backlog
            .iter()
            .map(|(devices, bytes)| bytes * count_components(&plan, devices, rule))
            .sum();
        println!("{name}: {:.1} MB of content", content_bytes as f64 / 1e6);
    }
    Ok(())
}

/// Sums the content bytes of the entries that exactly the same devices lack at time 0.
fn group_backlog(plan: &Plan) -> BTreeMap<BTreeSet<NodeIndex>, u64> {
    let mut devices_by_entry = BTreeMap::<_, BTreeSet<_>>::new();
    for device in plan.topology.devices.clone() {
        for index in plan.list_subscribed_entries(device) {
            let entry = plan.traffic.get_entry(index);
            if entry.time_s < 0.0
                && !plan.is_held_initially(device, entry)
                && plan.find_subscription_time(device, entry).is_none()
            {
                devices_by_entry.entry(index).or_default().insert(device);
            }
        }
    }
    let mut backlog = BTreeMap::new();
    for (index, devices) in devices_by_entry {
        *backlog.entry(devices).or_default() +=
            u64::from(plan.traffic.get_entry(index).content_bytes);
    }
    backlog
}

/// Counts the sets of `devices` that `rule` connects; each needs one copy from a relay.
fn count_components(plan: &Plan, devices: &BTreeSet<NodeIndex>, rule: SharingRule<'_>) -> u64 {
    let mut visited = BTreeSet::new();
    let mut component_count = 0;
    for &start in devices {
        if !visited.insert(start) {
            continue;
        }
        component_count += 1;
        let mut stack = vec![start];
        while let Some(from) = stack.pop() {
            for &to in &plan.topology.get_node(from).neighbors {
                if plan.topology.devices.contains(&to)
                    && rule(from, to, devices.contains(&to))
                    && visited.insert(to)
                {
                    stack.push(to);
                }
            }
        }
    }
    component_count
}
