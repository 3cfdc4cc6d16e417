use super::*;
use crate::scenario::Scenario;

/// Ten devices are in one group, and share an uplink of 1,000 bytes per second.
const GROUP: &str = "name = 'group'; seed = 1; links.relay_uplink_kbit_s = 8; \
    population = { members = 10, groups = 1, follows_per_member = 0 }; ";

fn generate_plan(text: &str) -> Plan {
    let text = format!("{GROUP}{text}").replace("; ", "\n");
    Plan::generate(Scenario::parse(&text, &[]).unwrap()).unwrap()
}

/// Asserts the separate and the joint bound of the first device of each `rejoin` event.
#[track_caller]
fn assert_bounds(plan: &Plan, expected: &[[f64; 2]]) {
    let events = plan.compute_catch_up_bounds().into_values();
    let actual = Vec::from_iter(events.map(|bounds| [bounds[0].separate_s, bounds[0].joint_s]));
    let mut pairs = actual.as_flattened().iter().zip(expected.as_flattened());
    assert!(
        actual.len() == expected.len()
            && pairs.all(|(left, right)| (left - right).abs() <= 2.0 * schedule::TICK_S),
        "{actual:?}, expected {expected:?}"
    );
}

/// Returns the time in which the uplink carries one copy per device of the backlog of `event`.
fn compute_backlog_time(plan: &Plan, event: usize) -> f64 {
    let mut byte_count = 0;
    for node in plan.topology.devices.clone() {
        if plan.faults.get_node(node).rejoin.unwrap().event == event {
            let mut logs = HashSet::new();
            for index in plan.list_subscribed_entries(node) {
                let entry = plan.traffic.get_entry(index);
                if plan.is_in_catch_up(node, entry) {
                    byte_count += u64::from(entry.content_bytes)
                        + 64 * u64::from(logs.insert((entry.author, entry.target)));
                }
            }
        }
    }
    byte_count as f64 / 1000.0
}

#[test]
fn long_backlogs_follow_the_short_ones_in_the_joint_bound() {
    let plan = generate_plan(
        "events = [{ at_s = 0, kind = 'rejoin', devices = 5, outage_hours = 20 }, \
         { at_s = 0, kind = 'rejoin', devices = 5, outage_hours = 2 }]",
    );
    let [long_s, short_s] = [0, 1].map(|event| compute_backlog_time(&plan, event));
    assert!(1.0 < short_s && short_s < long_s);
    assert_bounds(&plan, &[[long_s, long_s + short_s], [short_s, short_s]]);
    let demands = plan.list_component_demands().into_iter();
    let bytes = demands.map(|demand| demand.groups.sum_bytes() + demand.public.sum_bytes());
    assert_eq!(
        bytes.sum::<u64>(),
        ((long_s + short_s) * 1000.0).round() as u64
    );
}

#[test]
fn each_announcement_reaches_each_other_lan_component_once() {
    let text = "traffic.entries_per_member_hour = 0; \
        events = [{ at_s = 1, kind = 'rejoin', devices = 10, outage_hours = 1 }, \
        { at_s = 0, kind = 'mass_restore', devices = 4 }]";
    // 4 announcements of 96 bytes go to 9 other devices, or to 4 other pairs of devices.
    let mut plan = generate_plan(text);
    assert_bounds(&plan, &[[0.0, 3.456]]);
    for node in [0, 2, 4, 6, 8] {
        plan.topology.add_link(node, node + 1);
    }
    assert_bounds(&plan, &[[0.0, 1.536]]);
}

#[test]
fn announcement_of_a_device_that_returns_much_later_does_not_delay_an_event() {
    let plan = generate_plan(
        "traffic.entries_per_member_hour = 0; \
         events = [{ at_s = 1, kind = 'rejoin', devices = 8, outage_hours = 2 }, \
         { at_s = 100, kind = 'rejoin', devices = 2, outage_hours = 1 }, \
         { at_s = 0, kind = 'mass_restore', devices = 2 }]",
    );
    // The two devices of the shorter outage are restored, and each needs the other's 96 bytes.
    assert_bounds(&plan, &[[0.0, 0.0], [0.0, 0.192]]);
}

#[test]
fn uplink_carries_one_copy_per_lan_component() {
    let compute_bound = |lan_peers: &str| {
        let overrides = [lan_peers, "links.relay_uplink_kbit_s=8"].map(String::from);
        let scenario = Scenario::parse(include_str!("../../../tests/lab/small.toml"), &overrides);
        let plan = Plan::generate(scenario.unwrap()).unwrap();
        let entries = plan.topology.devices.clone().flat_map(|node| {
            let (plan, indexes) = (&plan, plan.list_subscribed_entries(node).into_iter());
            let entries = indexes.map(|index| plan.traffic.get_entry(index));
            entries.filter(move |entry| plan.is_in_catch_up(node, entry))
        });
        let (count, bytes) = entries.fold((0.0, 0.0), |(count, bytes), entry| {
            (count + 1.0, bytes + f64::from(entry.content_bytes))
        });
        let bound_s = plan.compute_catch_up_bounds()[&0][0].separate_s;
        (bound_s, bytes / 1000.0, (bytes + 64.0 * count) / 1000.0)
    };
    let (bound_s, content_s, signed_s) = compute_bound("topology.lan_peers=0");
    assert!(content_s < bound_s && bound_s < signed_s, "{bound_s}");
    assert!(compute_bound("topology.lan_peers=4").0 < content_s / 2.0);
}
