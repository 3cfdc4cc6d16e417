//! The tables that show where the time of a run went, in Markdown.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use shardfeed_sync::ByteCause;

use super::histogram::compute_percentile;
use super::{
    Activities, ComponentClassReport, CopiesReport, LatencyReport, RejoinReport, Report,
    SlowDeviceReport, TailReport,
};

/// A longer cell does not widen the other cells of its column.
const MAX_PADDED_WIDTH: usize = 60;

/// Displays the tables of a report.
pub(super) struct Tables<'a>(pub(super) &'a Report);

/// The first row is the header.
type Rows = Vec<Vec<String>>;

fn create_rows(header: &[&str]) -> Rows {
    vec![header.iter().map(ToString::to_string).collect()]
}

/// Writes nothing if `rows` has only its header.
fn write_table(formatter: &mut fmt::Formatter<'_>, mut rows: Rows) -> fmt::Result {
    if rows.len() == 1 {
        return Ok(());
    }
    let widths = Vec::from_iter((0..rows[0].len()).map(|column| {
        let lengths = rows.iter().map(|row| row[column].len());
        lengths.fold(3, usize::max).min(MAX_PADDED_WIDTH)
    }));
    rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
    for row in rows {
        for (cell, width) in row.iter().zip(&widths) {
            write!(formatter, "| {cell:width$} ")?;
        }
        writeln!(formatter, "|")?;
    }
    writeln!(formatter)
}

/// Returns the name that `value` has in the JSON report.
fn format_name(value: impl Serialize) -> String {
    let text = serde_json::to_string(&value).unwrap_or_default();
    text.replace('"', "").replace("null", "none")
}

fn format_percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

fn format_megabytes(byte_count: u64) -> String {
    format!("{:.2}", byte_count as f64 / 1e6)
}

/// Lists the values of at least `min_value`, greatest first.
fn format_list<Key: Serialize>(
    values: impl IntoIterator<Item = (Key, f64)>,
    min_value: f64,
    format_value: impl Fn(f64) -> String,
) -> String {
    let mut values = Vec::from_iter(values.into_iter().filter(|(_, value)| *value >= min_value));
    values.sort_by(|left, right| right.1.total_cmp(&left.1));
    let items = (values.into_iter())
        .map(|(key, value)| format!("{} {}", format_name(key), format_value(value)));
    Vec::from_iter(items).join(", ")
}

fn format_shares(shares: &Activities) -> String {
    format_list(shares.0.clone(), 0.006, format_percent)
}

fn format_times(name: &str, times: &LatencyReport) -> Vec<String> {
    let values = [times.p50_s, times.p90_s, times.p99_s, times.max_s];
    [name.to_owned(), times.count.to_string()]
        .into_iter()
        .chain(values.map(|time_s| format!("{time_s:.2} s")))
        .collect()
}

fn list_times<const COUNT: usize>(title: &str, rows: [(&str, &LatencyReport); COUNT]) -> Rows {
    let mut table = create_rows(&[title, "Count", "50%", "90%", "99%", "Last"]);
    let rows = rows.into_iter().filter(|(_, times)| times.count > 0);
    table.extend(rows.map(|(name, times)| format_times(name, times)));
    table
}

/// Lists the classes that have at least 1% of the slow deliveries.
fn list_delays(report: &Report) -> Rows {
    let mut rows = create_rows(&[
        "Live entries over 5 s",
        "Receiver",
        "Author",
        "Gap",
        "Count",
        "Share",
        "50%",
        "90%",
        "Excerpt in 5 s",
        "Written, 50%",
    ]);
    let delays = &report.delayed_deliveries;
    let total_count: u64 = delays.iter().map(|delay| delay.latency.count).sum();
    for delay in (delays.iter()).filter(|delay| 100 * delay.latency.count >= total_count) {
        let (class, latency) = (delay.class, &delay.latency);
        rows.push(vec![
            format_name(class.topic),
            format_name(class.receiver),
            format_name(class.author),
            class.has_gap.to_string(),
            latency.count.to_string(),
            format_percent(latency.count as f64 / total_count as f64),
            format!("{:.1} s", latency.p50_s),
            format!("{:.1} s", latency.p90_s),
            delay.prompt_excerpt_count.to_string(),
            format!("{:.1} s", delay.written_p50_s),
        ]);
    }
    rows
}

fn list_slowest_joins(report: &Report) -> Rows {
    let mut rows = create_rows(&[
        "Slowest joins",
        "Relay",
        "Called at",
        "Admission",
        "First message",
        "All announcements",
    ]);
    for join in &report.invites.slowest {
        let times_s = [
            join.called_at_s,
            join.admission_s,
            join.first_message_s,
            join.all_announcements_s,
        ];
        let names = [format!("Node {}", join.node), format_name(join.relay)];
        let times = times_s.map(|time_s| format!("{time_s:.1} s"));
        rows.push(names.into_iter().chain(times).collect());
    }
    rows
}

fn list_activities(rejoin: &RejoinReport) -> Rows {
    let breakdown = &rejoin.breakdown;
    let title = format!("Until 90% had finished, at {:.1} s", breakdown.p90_at_s);
    let mut rows = create_rows(&[&title, "Share of the time"]);
    rows.push(vec![
        "Devices".into(),
        format_shares(&breakdown.device_shares),
    ]);
    for relay in &breakdown.relays {
        let usage = format!(
            "outbound {}, inbound {}, busiest backhaul {}; {:.2} cores",
            format_percent(relay.outbound_share),
            format_percent(relay.inbound_share),
            format_percent(relay.backhaul_share),
            relay.core_count
        );
        let parts = [
            ("engine thread", format_shares(&relay.engine_shares)),
            ("storer thread", format_shares(&relay.storer_shares)),
            ("links", usage),
        ];
        rows.extend(parts.map(|(part, text)| vec![format!("Relay {}, {part}", relay.node), text]));
    }
    rows
}

fn list_tail(tail: &TailReport) -> Rows {
    let title = format!("The last 1% ({})", tail.devices.len());
    let mut rows = create_rows(&[&title, ""]);
    let count_by = |get_key: fn(&SlowDeviceReport) -> String| {
        let mut counts = BTreeMap::<String, f64>::new();
        (tail.devices.iter()).for_each(|device| *counts.entry(get_key(device)).or_default() += 1.0);
        format_list(counts, 1.0, |count| format!("({count})"))
    };
    let compute_median = |get_value: fn(&SlowDeviceReport) -> f64| {
        compute_percentile(tail.devices.iter().map(get_value), 50)
    };
    let backlog = format!(
        "{:.0} kB, own bound {:.1} s, took {:.1} s; all devices: {} kB, own bound {:.1} s",
        compute_median(|device| device.useful_bytes as f64) / 1000.0,
        compute_median(|device| device.own_bound_s),
        compute_median(|device| device.catch_up_s),
        tail.typical_useful_bytes / 1000,
        tail.typical_own_bound_s,
    );
    let faults = format!(
        "{} interrupted, {} restored; all devices: {} interrupted",
        tail.devices
            .iter()
            .filter(|device| device.has_fault)
            .count(),
        tail.devices
            .iter()
            .filter(|device| device.is_restored)
            .count(),
        format_percent(tail.typical_fault_share),
    );
    let excess = format_list(tail.excess_s.0.clone(), 0.05, |time_s| {
        format!("{time_s:.1} s")
    });
    let lines = [
        ("Time beyond the mean device", excess),
        ("Main cause", count_by(|device| format_name(device.cause))),
        ("Last phase", count_by(|device| device.last_phase.into())),
        ("Host", count_by(|device| format_name(device.host))),
        ("Relay", count_by(|device| format_name(device.relay))),
        ("Median backlog", backlog),
        ("Faults", faults),
    ];
    rows.extend(lines.map(|(name, text)| vec![name.to_owned(), text]));
    rows
}

fn format_causes(bytes: &BTreeMap<ByteCause, u64>) -> String {
    let values = bytes.iter().map(|(cause, &count)| (cause, count as f64));
    let causes = format_list(values, 5000.0, |count| format_megabytes(count as u64));
    format!("{} MB: {causes}", format_megabytes(bytes.values().sum()))
}

fn list_contents(report: &Report) -> Rows {
    let mut rows = create_rows(&["Content", "Entries", "Mean JSON", "Mean stored", "Ratio"]);
    for (kind, sizes) in &report.contents {
        let format_mean = |bytes: u64| format!("{:.1} B", bytes as f64 / sizes.entry_count as f64);
        rows.push(vec![
            format_name(kind),
            sizes.entry_count.to_string(),
            format_mean(sizes.json_bytes),
            format_mean(sizes.stored_bytes),
            format!("{:.3}", sizes.stored_bytes as f64 / sizes.json_bytes as f64),
        ]);
    }
    rows
}

fn list_bound_bytes(total: &ComponentClassReport) -> Rows {
    let mut rows = create_rows(&[
        "The bound",
        "Entries",
        "Logs",
        "Content, MB",
        "With signatures",
    ]);
    let parts = [
        ("Groups", total.bound_groups),
        ("Public topics", total.bound_public),
    ];
    for (name, bytes) in parts.into_iter().filter(|(_, bytes)| bytes.entry_count > 0) {
        rows.push(vec![
            name.to_owned(),
            bytes.entry_count.to_string(),
            bytes.log_count.to_string(),
            format_megabytes(bytes.content_bytes),
            format_megabytes(bytes.sum_bytes()),
        ]);
    }
    rows
}

fn list_files(report: &Report) -> Rows {
    let files = &report.files;
    let mut rows = create_rows(&["Files", "Distinct", "Sent", "Copies", "Unfinished"]);
    let unfinished = format!(
        "{} opened, {} prefetched",
        report.unfinished_blob_count, files.pending_count
    );
    for (name, distinct_bytes, sent_bytes, unfinished) in [
        (
            "To each LAN",
            files.fetched_bytes,
            files.downlink_bytes,
            unfinished,
        ),
        (
            "From authors",
            files.written_bytes,
            files.uplink_bytes,
            String::new(),
        ),
    ] {
        rows.extend((distinct_bytes > 0).then(|| {
            vec![
                name.into(),
                format_megabytes(distinct_bytes) + " MB",
                format_megabytes(sent_bytes) + " MB",
                format!("{:.2}", sent_bytes as f64 / distinct_bytes as f64),
                unfinished,
            ]
        }));
    }
    rows
}

fn list_copies(copies: &CopiesReport) -> Rows {
    let mut rows = create_rows(&[
        "Devices per LAN",
        "LANs",
        "Bound: groups, public",
        "Copies",
        "10%, 50%, 90%",
        "From relays",
    ]);
    let total = (copies.classes.len() > 1).then_some(&copies.total);
    for class in copies.classes.iter().chain(total) {
        let bounds = [class.bound_groups, class.bound_public];
        let percentiles = class.copy_count_percentiles;
        rows.push(vec![
            format!("{} to {}", class.device_counts[0], class.device_counts[1]),
            class.component_count.to_string(),
            (bounds.map(|bytes| format_megabytes(bytes.sum_bytes()))).join(", ") + " MB",
            format!("{:.3}", class.copy_count),
            percentiles.map(|count| format!("{count:.2}")).join(", "),
            format_causes(&class.relay_bytes_by_cause),
        ]);
    }
    rows
}

impl Tables<'_> {
    fn write_rejoin(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        rejoin: &RejoinReport,
    ) -> fmt::Result {
        let (breakdown, phases) = (&rejoin.breakdown, &rejoin.breakdown.phases);
        writeln!(
            formatter,
            "Rejoin at {} s: p99 {:.1} s, bound {:.1} s, joint bound {:.1} s\n",
            rejoin.at_s, rejoin.p99_s, rejoin.bound_s, rejoin.joint_bound_s
        )?;
        let times = [
            ("Link established", &phases.link),
            ("Own backlog uploaded", &phases.upload),
            ("Public topics complete", &phases.public),
            ("Groups complete", &phases.groups),
            ("All durable", &phases.durable),
        ];
        write_table(formatter, list_times("From the return", times))?;
        let mut stages = list_times("Stage", []);
        for (devices, report) in [
            ("Awake", &rejoin.stages.awake),
            ("Sleeping", &rejoin.stages.sleeping),
            ("Sleeping, time online", &rejoin.stages.sleeping_online),
        ] {
            let times = [
                ("direct chats", &report.direct_chats),
                ("newest entries", &report.newest_entries),
                ("complete", &report.complete),
            ];
            let times = times.into_iter().filter(|(_, times)| times.count > 0);
            stages.extend(
                times.map(|(stage, times)| format_times(&format!("{devices}: {stage}"), times)),
            );
        }
        write_table(formatter, stages)?;
        write_table(formatter, list_activities(rejoin))?;
        write_table(formatter, list_tail(&breakdown.tail))?;
        let mut hosts = list_times("Host", []);
        hosts[0].push("Work, as a share of the time".into());
        for host in breakdown.hosts.iter().filter(|_| self.0.hosts.len() > 1) {
            let mut work = host.shares.clone();
            work.0
                .retain(|activity, _| *activity < super::Activity::Transferring);
            let times = format_times(&host.index.to_string(), &host.times);
            hosts.push([times, vec![format_shares(&work)]].concat());
        }
        write_table(formatter, hosts)
    }

    fn list_relays(&self) -> Rows {
        let mut rows = create_rows(&["Whole run", ""]);
        let relays = self.0.relays.iter();
        for relay in relays.filter(|relay| relay.held_bytes_series.is_some()) {
            let [outbound, inbound] = [
                &relay.outbound_bytes_by_cause,
                &relay.inbound_bytes_by_cause,
            ]
            .map(format_causes);
            let peaks = format!(
                "{} MB held, {} MB resident, {} circuits",
                format_megabytes(relay.peak_held_bytes),
                relay.peak_rss_bytes / 1_000_000,
                relay.peak_circuit_count
            );
            let parts = [
                ("outbound", outbound),
                ("inbound", inbound),
                ("peaks", peaks),
            ];
            rows.extend(
                parts.map(|(part, text)| vec![format!("Relay {}, {part}", relay.node), text]),
            );
        }
        for (role, counts) in &self.0.repairs.0 {
            let values = counts.iter().map(|(cause, &count)| (cause, count as f64));
            let text = format_list(values, 1.0, |count| format!("({count})"));
            rows.push(vec![format!("Repairs, {}s", format_name(role)), text]);
        }
        rows
    }
}

impl fmt::Display for Tables<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.0;
        for rejoin in &report.rejoins {
            self.write_rejoin(formatter, rejoin)?;
        }
        write_table(formatter, list_contents(report))?;
        write_table(formatter, list_bound_bytes(&report.copies.total))?;
        write_table(formatter, list_copies(&report.copies))?;
        write_table(formatter, list_files(report))?;
        let times = [
            ("Join: first message", &report.invites.first_message),
            ("Join: all announcements", &report.invites.all_announcements),
            ("Live entry during a catch-up", &report.live_during_catch_up),
            ("Live entry, caught up", &report.live),
            ("Warning, connected", &report.notices.connected),
            ("Warning, from a reconnection", &report.notices.interrupted),
            ("Opened file", &report.blob_fetches),
        ];
        write_table(formatter, list_times("Request", times))?;
        write_table(formatter, list_delays(report))?;
        write_table(formatter, list_slowest_joins(report))?;
        write_table(formatter, self.list_relays())
    }
}
