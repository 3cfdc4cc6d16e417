//! Range checks of scenario values.

use std::ops::RangeInclusive;

use super::{Event, EventKind, LinkProfile, Scenario, ScenarioError};

const MAX_MEMBERS: f64 = 2e6;
const MAX_MEMBERSHIPS: f64 = 1e8;
const MAX_EVENT_COUNT: f64 = 10_000.0;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const ZIPF_EXPONENT: RangeInclusive<f64> = 0.0..=10.0;
const RATE_KBIT_S: RangeInclusive<f64> = 0.1..=1e9;
const PERIOD_S: RangeInclusive<f64> = 0.0..=604_800.0;

/// A key, its value and the allowed range.
type Bound = (&'static str, f64, RangeInclusive<f64>);

fn check_bounds(table: &str, bounds: impl IntoIterator<Item = Bound>) -> Result<(), ScenarioError> {
    match bounds
        .into_iter()
        .find(|(_, value, range)| !range.contains(value))
    {
        None => Ok(()),
        Some((key, value, range)) => Err(ScenarioError::Value(format!(
            "{table}.{key} is {value}, expected {} to {}",
            range.start(),
            range.end()
        ))),
    }
}

pub(super) fn validate_scenario(scenario: &Scenario) -> Result<(), ScenarioError> {
    let Scenario {
        online,
        topology,
        links,
        history,
        run,
        ..
    } = scenario;
    check_bounds("population", list_population_bounds(scenario))?;
    let online_valleys = online.valleys.as_deref().unwrap_or_default();
    check_bounds("online", list_valley_bounds(scenario, online_valleys))?;
    let last_online_valley = online_valleys.iter().max();
    let online_valley_end = last_online_valley.map_or(scenario.population.valleys, |last| last + 1);
    check_bounds(
        "topology",
        [
            (
                "relays_per_valley",
                topology.relays_per_valley.into(),
                0.0..=100.0,
            ),
            (
                "relay_valleys",
                scenario.count_relay_valleys().into(),
                f64::from(online_valley_end)..=scenario.population.valleys.into(),
            ),
            ("relay_degree", topology.relay_degree.into(), 0.0..=1000.0),
            ("lan_peers", topology.lan_peers.into(), 0.0..=1000.0),
            ("lan_share", topology.lan_share, SHARE),
            ("relay_access", topology.relay_access, SHARE),
        ],
    )?;
    let uplink = links.relay_uplink_kbit_s;
    check_bounds(
        "links",
        uplink.map(|rate| ("relay_uplink_kbit_s", rate, RATE_KBIT_S)),
    )?;
    check_bounds("links.access", list_link_bounds(links.access))?;
    check_bounds("links.lan", list_link_bounds(links.lan))?;
    check_bounds("links.backhaul", list_link_bounds(links.backhaul))?;
    check_bounds(
        "history",
        [
            ("entries_per_member", history.entries_per_member, 0.0..=1e7),
            (
                "entries_per_signature",
                history.entries_per_signature.unwrap_or(1).into(),
                1.0..=1000.0,
            ),
            (
                "root_entries_max",
                history.root_entries_max.into(),
                0.0..=1e5,
            ),
        ],
    )?;
    check_bounds("relay", list_relay_bounds(scenario))?;
    check_bounds("traffic", list_traffic_bounds(scenario))?;
    check_bounds("files", scenario.files.list_bounds())?;
    let content = &scenario.content;
    check_bounds("content", [("reply_share", content.reply_share, SHARE)])?;
    if content.natural_lengths && content.corpus.is_none() {
        let message = "content.natural_lengths needs content.corpus";
        return Err(ScenarioError::Value(message.to_owned()));
    }
    check_bounds(
        "run",
        [
            ("duration_s", run.duration_s, PERIOD_S),
            ("lead_time_s", run.lead_time_s, PERIOD_S),
            ("max_warm_up_s", run.max_warm_up_s, 0.0..=1800.0),
        ],
    )?;
    for (index, event) in scenario.events.iter().enumerate() {
        let table = format!("events.{index}");
        check_bounds(&table, [("at_s", event.at_s, 0.0..=run.duration_s)])?;
        check_bounds(&table, list_event_bounds(scenario, event))?;
    }
    Ok(())
}

fn list_population_bounds(scenario: &Scenario) -> Vec<Bound> {
    let config = &scenario.population;
    let members = f64::from(config.members);
    vec![
        ("members", members, 1.0..=MAX_MEMBERS),
        ("devices_per_member", config.devices_per_member, 1.0..=100.0),
        ("follow_zipf", config.follow_zipf, ZIPF_EXPONENT),
        ("groups", config.groups.into(), 0.0..=MAX_MEMBERS),
        (
            "groups_per_member",
            config.groups_per_member,
            0.0..=MAX_MEMBERSHIPS / members,
        ),
        (
            "group_size_max",
            config.group_size_max.into(),
            2.0..=MAX_MEMBERS,
        ),
        (
            "direct_chats_per_member",
            config.direct_chats_per_member,
            0.0..=MAX_MEMBERSHIPS / members,
        ),
        ("mirror_share", config.mirror_share, SHARE),
        ("group_size_zipf", config.group_size_zipf, ZIPF_EXPONENT),
        ("valleys", config.valleys.into(), 1.0..=members),
        ("locality", config.locality, SHARE),
        (
            "public_logs_per_member",
            config.public_logs_per_member.into(),
            1.0..=1e5,
        ),
        (
            "village_members",
            config.village_members.into(),
            1.0..=MAX_MEMBERS,
        ),
    ]
}

fn list_relay_bounds(scenario: &Scenario) -> impl Iterator<Item = Bound> {
    let settings = scenario.relay;
    let limits = [
        ("max_held_kib", settings.max_held_kib),
        ("congested_link_count", settings.congested_link_count),
        ("max_uplink_circuits", settings.max_uplink_circuits),
    ];
    (limits.into_iter())
        .filter_map(|(key, value)| Some((key, value?.into(), 1.0..=1e9)))
        .chain((settings.slowdown).map(|factor| ("slowdown", factor, 1.0..=1000.0)))
}

fn list_traffic_bounds(scenario: &Scenario) -> Vec<Bound> {
    let config = &scenario.traffic;
    vec![
        (
            "entries_per_member_hour",
            config.entries_per_member_hour,
            0.0..=1e7,
        ),
        ("author_zipf", config.author_zipf, ZIPF_EXPONENT),
        ("group_zipf", config.group_zipf, ZIPF_EXPONENT),
        ("group_share", config.group_share, SHARE),
        (
            "payload_bytes_median",
            config.payload_bytes_median,
            1.0..=1e6,
        ),
        (
            "payload_bytes_p99",
            config.payload_bytes_p99,
            config.payload_bytes_median..=1e6,
        ),
        ("blob_share", config.blob_share, SHARE),
        ("blob_bytes_median", config.blob_bytes_median, 0.0..=1e9),
    ]
}

fn list_link_bounds(profile: LinkProfile) -> Vec<Bound> {
    let mut bounds = vec![
        ("rtt_ms", profile.rtt_ms, 0.0..=60_000.0),
        ("loss_percent", profile.loss_percent, 0.0..=90.0),
    ];
    bounds.extend(profile.kbit_s.map(|rate| ("kbit_s", rate, RATE_KBIT_S)));
    bounds
}

fn list_valley_bounds(scenario: &Scenario, valleys: &[u32]) -> Vec<Bound> {
    let last_valley = f64::from(scenario.population.valleys - 1);
    valleys
        .iter()
        .map(|&valley| ("valleys", valley.into(), 0.0..=last_valley))
        .collect()
}

fn list_event_bounds(scenario: &Scenario, event: &Event) -> Vec<Bound> {
    let length = ("duration_s", event.get_end_s() - event.at_s, PERIOD_S);
    match event.kind {
        EventKind::Rejoin {
            outage_hours,
            spread_s,
            ..
        } => vec![
            ("outage_hours", outage_hours, 0.0..=1e5),
            (
                "spread_s",
                spread_s,
                0.0..=scenario.run.duration_s - event.at_s,
            ),
        ],
        EventKind::Partition { ref valleys, .. } => {
            [list_valley_bounds(scenario, valleys), vec![length]].concat()
        }
        EventKind::Pause { share, .. }
        | EventKind::Crash { share, .. }
        | EventKind::ReplaceRelay { share, .. }
        | EventKind::Wipe { share, .. } => {
            vec![("share", share, SHARE), length]
        }
        EventKind::RestoreBackup { share, age_s } => {
            vec![("share", share, SHARE), ("age_s", age_s, 0.0..=1e9)]
        }
        EventKind::Notice {} => Vec::new(),
        EventKind::MassRestore { .. } => vec![("at_s", event.at_s, 0.0..=0.0)],
        EventKind::Invite { count, .. }
        | EventKind::Exclude { count, .. }
        | EventKind::Fork { count }
        | EventKind::CorruptPeer { count }
        | EventKind::NewDevice { count } => vec![("count", count.into(), 0.0..=MAX_EVENT_COUNT)],
        EventKind::Flap {
            share,
            up_s,
            down_s,
            ..
        } => vec![
            ("share", share, SHARE),
            ("up_s", up_s, 0.1..=*PERIOD_S.end()),
            ("down_s", down_s, 0.1..=*PERIOD_S.end()),
            length,
        ],
        EventKind::Sleep {
            share,
            awake_s,
            asleep_s,
            ..
        } => vec![
            ("share", share, SHARE),
            ("awake_s", awake_s, 0.1..=*PERIOD_S.end()),
            ("asleep_s", asleep_s, 0.1..=*PERIOD_S.end()),
            length,
        ],
        EventKind::Burst { multiplier, .. } => vec![("multiplier", multiplier, 0.0..=1e6), length],
    }
}
