//! The outcome of a `replace_relay` event.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::{LogId, Topic};

use super::{Check, Histogram, LatencyReport, Violations};
use crate::node_view::LogRange;

/// What the nodes of one or more workers saw of the event.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ReplacementRecord {
    /// The groups in which an admin replaced the mirror.
    pub group_count: usize,
    /// The samples of [`ReplacementReport::receipts`].
    pub receipts: Histogram,
    /// The last sequence of each message log of those groups on any device, at its contact.
    held_heads: BTreeMap<LogId, u64>,
    /// The last sequence of each group log that a new relay committed.
    mirrored_heads: BTreeMap<LogId, u64>,
}

/// The move of the groups to the new relays.
#[derive(Debug, Clone, Serialize)]
pub struct ReplacementReport {
    /// The groups in which an admin replaced the mirror.
    pub group_count: usize,
    /// From an author's first contact after the admin's confirmation, until its roster names the new
    /// mirror and its last message is stored elsewhere.
    pub receipts: LatencyReport,
    /// The message logs that devices held at that contact.
    pub log_count: usize,
    /// The part of `log_count` that is shorter on the new mirror at the end.
    pub incomplete_log_count: usize,
}

fn raise_heads(heads: &mut BTreeMap<LogId, u64>, others: impl IntoIterator<Item = (LogId, u64)>) {
    for (log_id, sequence) in others {
        let head = heads.entry(log_id).or_default();
        *head = sequence.max(*head);
    }
}

impl ReplacementRecord {
    pub(crate) fn add_held_head(&mut self, log_id: LogId, sequence: u64) {
        raise_heads(&mut self.held_heads, [(log_id, sequence)]);
    }

    pub(crate) fn add_mirrored_ranges(&mut self, ranges: &[LogRange]) {
        let ranges = ranges
            .iter()
            .filter(|range| matches!(range.topic, Topic::Group(_)));
        raise_heads(
            &mut self.mirrored_heads,
            ranges.map(|range| (range.log_id, range.last_sequence)),
        );
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.group_count += other.group_count;
        self.receipts.merge(&other.receipts);
        raise_heads(&mut self.held_heads, other.held_heads);
        raise_heads(&mut self.mirrored_heads, other.mirrored_heads);
    }

    /// Also requires the new mirrors to hold every message that a device held.
    pub(super) fn summarize(&self, violations: &mut Violations) -> ReplacementReport {
        let mut incomplete_log_count = 0;
        for (log_id, &expected) in &self.held_heads {
            let actual = self.mirrored_heads.get(log_id).copied().unwrap_or(0);
            if actual < expected {
                incomplete_log_count += 1;
                violations.add(Check::Delivery, format!("the new mirror holds log {log_id} up to sequence {actual}, and a device up to {expected}"));
            }
        }
        ReplacementReport {
            group_count: self.group_count,
            receipts: (&self.receipts).into(),
            log_count: self.held_heads.len(),
            incomplete_log_count,
        }
    }
}
