//! Classifies the slow live deliveries during a catch-up, so that each cause's share is known.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::histogram::round_seconds;
use super::{LatencyReport, Record};
use crate::plan::{EntryIndex, NodeIndex, Plan};

/// A delivery that takes longer is classified.
pub const MAX_PROMPT_LATENCY_S: f64 = 5.0;
/// A device counts as newly linked for this long.
const NEW_LINK_DURATION_S: f64 = 10.0;
/// An interruption counts if it is at most this far from the write.
const FAULT_MARGIN_S: f64 = 5.0;

/// A live delivery to or from a rejoining device that took more than [`MAX_PROMPT_LATENCY_S`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DelayedDelivery {
    /// The entry.
    pub entry: EntryIndex,
    /// The receiver.
    pub node: NodeIndex,
    /// From the write until the receiver's prefix included the entry.
    pub latency_s: f32,
    /// Whether the receiver lacked the previous entry of the log at the time of the write.
    pub has_gap: bool,
    /// Whether the lab's polls found the entry in an excerpt within [`MAX_PROMPT_LATENCY_S`].
    pub has_prompt_excerpt: bool,
}

/// What an entry is written to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TopicClass {
    /// A public log.
    Public,
    /// A group without a mirror.
    Group,
    /// A group with one.
    MirroredGroup,
}

/// The state of a receiver or an author at the time of a write. The first that applies counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EndpointState {
    /// It had returned, and had no link yet.
    Connecting,
    /// It was offline, paused or stopped within 5 s of the write, after its return.
    Interrupted,
    /// The same for a relay of its valley.
    RelayFault,
    /// It had had its link for less than 10 s.
    NewlyLinked,
    /// It lacked a part of its backlog.
    CatchingUp,
    /// It had its backlog, or never had one.
    CaughtUp,
}

/// The circumstances of a delivery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct DelayClass {
    /// What the entry was written to.
    pub topic: TopicClass,
    /// The state of the receiver.
    pub receiver: EndpointState,
    /// The state of the author.
    pub author: EndpointState,
    /// Whether the receiver lacked the previous entry of the log.
    pub has_gap: bool,
}

/// The deliveries of one class among those of `live_during_catch_up` that took more than 5 s.
#[derive(Debug, Clone, Serialize)]
pub struct DelayReport {
    /// The class.
    #[serde(flatten)]
    pub class: DelayClass,
    /// Their number and latencies.
    pub latency: LatencyReport,
    /// How many of them were found in an excerpt within 5 s.
    pub prompt_excerpt_count: usize,
    /// The median of the times of their writes.
    pub written_p50_s: f64,
}

struct Classifier<'a> {
    plan: &'a Plan,
    record: &'a Record,
    received_times_s: BTreeMap<NodeIndex, f64>,
}

impl Classifier<'_> {
    fn is_catching_up(&self, node: NodeIndex, time_s: f64) -> bool {
        self.plan.faults.get_node(node).rejoin.is_some()
            && (self.received_times_s.get(&node)).is_none_or(|received_s| time_s < *received_s)
    }

    fn classify_endpoint(&self, node: NodeIndex, time_s: f64) -> EndpointState {
        let Plan {
            faults, topology, ..
        } = self.plan;
        let is_interrupted = |node| {
            let faults = faults.get_node(node);
            let returned_s = faults.rejoin.map_or(0.0, |rejoin| rejoin.at_s);
            let period = returned_s.max(time_s - FAULT_MARGIN_S)..time_s + FAULT_MARGIN_S;
            (faults.list_interruptions().iter()).any(|periods| periods.overlaps(&period))
        };
        let link_age_s = (self.record.activities.get(&node)).map(|activity| {
            activity
                .linked_at_s
                .map_or(-1.0, |linked_s| time_s - linked_s)
        });
        let mut relays = topology.list_valley_relays(topology.get_node(node).valley);
        match link_age_s {
            Some(..0.0) => EndpointState::Connecting,
            _ if is_interrupted(node) => EndpointState::Interrupted,
            _ if relays.any(is_interrupted) => EndpointState::RelayFault,
            Some(..NEW_LINK_DURATION_S) => EndpointState::NewlyLinked,
            _ if self.is_catching_up(node, time_s) => EndpointState::CatchingUp,
            _ => EndpointState::CaughtUp,
        }
    }

    /// Returns `None` unless the receiver or the author was catching up at the write.
    fn classify_delivery(&self, delivery: &DelayedDelivery) -> Option<DelayClass> {
        let entry = self.plan.traffic.get_entry(delivery.entry);
        let endpoints = [delivery.node, entry.source?];
        let [receiver, author] = endpoints.map(|node| self.classify_endpoint(node, entry.time_s));
        let is_counted = (endpoints.iter()).any(|&node| self.is_catching_up(node, entry.time_s));
        is_counted.then(|| DelayClass {
            topic: match entry.target.as_group() {
                None => TopicClass::Public,
                Some(group) if self.plan.find_mirror(group).is_some() => TopicClass::MirroredGroup,
                Some(_) => TopicClass::Group,
            },
            receiver,
            author,
            has_gap: delivery.has_gap,
        })
    }
}

/// Returns the classes, the most frequent first.
pub(super) fn summarize_delays(plan: &Plan, record: &Record) -> Vec<DelayReport> {
    let received_times_s = (record.catch_ups.iter())
        .filter_map(|device| Some((device.node, device.received_at_s?)))
        .collect();
    let classifier = Classifier {
        plan,
        record,
        received_times_s,
    };
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    for delivery in &record.delayed_deliveries {
        if let Some(class) = classifier.classify_delivery(delivery) {
            classes.entry(class).or_default().push(delivery);
        }
    }
    let mut reports = Vec::from_iter(classes.into_iter().map(|(class, mut deliveries)| {
        deliveries.sort_by_key(|delivery| delivery.entry);
        let median_entry = deliveries[deliveries.len() / 2].entry;
        DelayReport {
            class,
            latency: (deliveries.iter().map(|delivery| delivery.latency_s.into())).collect(),
            prompt_excerpt_count: (deliveries.iter())
                .filter(|delivery| delivery.has_prompt_excerpt)
                .count(),
            written_p50_s: round_seconds(plan.traffic.get_entry(median_entry).time_s),
        }
    }));
    reports.sort_by_key(|report| std::cmp::Reverse(report.latency.count));
    reports
}
