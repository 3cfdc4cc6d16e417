//! Scenario files, and the plans that the lab generates from the ones it accepts.

use shardfeed_lab::plan::Plan;
use shardfeed_lab::scenario::Scenario;

use crate::Seeds;

const SMALL_SCENARIO: &str = include_str!("../../crates/shardfeed-lab/tests/lab/small.toml");
/// Small, so that every plan is quick to generate.
const VALUES: [&str; 8] = ["0", "0.001", "0.5", "1", "2", "3", "24", "25"];
const KEYS: &str = "seed population.members population.devices_per_member
    population.follows_per_member population.follow_zipf population.groups
    population.groups_per_member population.group_size_max population.group_size_zipf
    population.valleys population.locality population.public_logs_per_member online.devices
    topology.relays_per_valley topology.relay_degree topology.lan_peers topology.relay_access
    history.entries_per_member history.root_entries_max traffic.entries_per_member_hour
    traffic.author_zipf traffic.group_zipf traffic.group_share traffic.payload_bytes_median
    traffic.payload_bytes_p99 traffic.blob_share traffic.blob_bytes_median run.duration_s
    events.0.at_s events.0.devices events.0.outage_hours events.0.spread_s events.1.count";
/// Events with `#` for each value.
const EVENTS: [&str; 12] = [
    "kind='partition'; valleys=[#]; duration_s=#",
    "kind='pause'; target='devices'; share=#; duration_s=#",
    "kind='crash'; target='relays'; share=#; duration_s=#",
    "kind='wipe'; target='devices'; share=#",
    "kind='restore_backup'; share=#; age_s=#",
    "kind='invite'; count=#; group_size=#",
    "kind='exclude'; count=#; group_size=#",
    "kind='fork'; count=#",
    "kind='corrupt_peer'; count=#",
    "kind='new_device'; count=#",
    "kind='flap'; share=#; up_s=#; down_s=#; duration_s=#",
    "kind='burst'; multiplier=1.5; duration_s=#",
];

/// The input is a scenario file, then overrides, separated by NUL characters.
pub(crate) fn parse_scenario(input: &[u8]) -> Option<()> {
    let mut parts = str::from_utf8(input).ok()?.split('\0');
    let text = parts.next()?;
    Scenario::parse(text, &Vec::from_iter(parts.map(String::from)))
        .ok()
        .map(drop)
}

pub(crate) fn create_scenario_seeds() -> Seeds {
    [
        include_str!("../../scenarios/village-faults.toml"),
        concat!(
            include_str!("../../scenarios/village-rejoin.toml"),
            "\0events.0.spread_s=10\0seed=2"
        ),
    ]
    .map(Vec::from)
    .into()
}

/// A step has three bytes. The first selects a key to set or an event to add, and each three bits
/// of the others select a value.
pub(crate) fn generate_plan(input: &[u8]) -> Option<()> {
    let (mut text, mut overrides) = (SMALL_SCENARIO.to_owned(), Vec::new());
    for &[selector, low, high] in input.as_chunks().0.iter().take(16) {
        let fill_values = |template: String| {
            let values = (0..5).map(|index| {
                VALUES[usize::from(u16::from_le_bytes([low, high]) >> (3 * index) & 7)]
            });
            values.fold(template, |text, value| text.replacen('#', value, 1))
        };
        match KEYS.split_whitespace().nth(usize::from(selector % 64)) {
            Some(key) => overrides.push(fill_values(format!("{key}=#"))),
            None => {
                let event = EVENTS[usize::from(selector) % EVENTS.len()];
                text += &fill_values(format!("; [[events]]; at_s=#; {event}")).replace("; ", "\n");
            }
        }
    }
    Plan::generate(Scenario::parse(&text, &overrides).ok()?)
        .ok()
        .map(drop)
}

pub(crate) fn create_plan_seeds() -> Seeds {
    vec![vec![], vec![0, 3, 0, 43, 0b011_011, 0]]
}
