//! Selects the source of a joiner's first copy of a channel.
//!
//! Joiners that share a phone's rate all finish late. A phone therefore serves one at a time, and
//! each joiner passes the data on while it arrives.

use std::time::Duration;

use super::Planner;
use crate::router::port::{CopyState, Port};

/// How long a source serves only one joiner. It bounds the delay that a slow joiner causes others.
const EXCLUSIVE_SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
/// After more failures than this, a joiner rotates through all ports, whatever they seem to hold.
const MAX_FAILURE_COUNT: u8 = 2;

/// What a port can give a joiner, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SourceTier {
    /// A joiner lacks so much that a member which is behind will do.
    Complete,
    /// A member with new data, or an empty replica such as another device of a joining user.
    Unmerged,
    Arriving,
}

impl Planner<'_> {
    /// Lists the phones that can give `target` its first copy; `None` if it needs none or none can.
    pub(super) fn list_copy_holders(&self, target: &Port) -> Option<Vec<(usize, SourceTier)>> {
        if !target.needs_first_copy()
            || target.report.is_deferred
            || target.failure_count > MAX_FAILURE_COUNT
        {
            return None;
        }
        // Any change of its digest makes a joiner seem complete, so the last retry does not rely on that.
        let needs_reference = target.failure_count == MAX_FAILURE_COUNT;
        let holders: Vec<_> = (self.channel.ports.iter().enumerate())
            .filter(|(_, port)| {
                !port.is_backhaul
                    && port.failure_count == 0
                    && port.report.digest != target.report.digest
                    && (!needs_reference || port.report.digest == self.channel.reference)
            })
            .filter_map(|(index, port)| Some((index, self.classify_source(port)?)))
            .filter(|(_, tier)| target.failure_count == 0 || *tier == SourceTier::Complete)
            .collect();
        (!holders.is_empty()).then_some(holders)
    }

    fn classify_source(&self, port: &Port) -> Option<SourceTier> {
        match (port.report.is_urgent, port.copy_state) {
            _ if port.report.digest == self.channel.reference => Some(SourceTier::Complete),
            (false, _) if port.is_behind => Some(SourceTier::Complete),
            (false, _) => Some(SourceTier::Unmerged),
            (true, CopyState::Complete) => Some(SourceTier::Complete),
            (true, CopyState::Arriving) => Some(SourceTier::Arriving),
            (true, CopyState::Missing) => None,
        }
    }

    /// Selects the best of `holders`, or `None` if the joiner must wait for one.
    pub(super) fn select_copy_source(
        &mut self,
        mut holders: Vec<(usize, SourceTier)>,
    ) -> Option<usize> {
        let channel = self.channel;
        holders.retain(|(index, _)| {
            let planned_at = (self.planned_counts[*index] > 0).then_some(self.now);
            let serving_since = channel.ports[*index].serving_since.or(planned_at);
            serving_since.is_none_or(|since| self.has_passed(since + EXCLUSIVE_SOURCE_TIMEOUT))
                && self.can_serve(*index, true)
        });
        let best = holders.into_iter().min_by_key(|&(index, tier)| {
            let port = &channel.ports[index];
            (
                port.serving_since.is_some(),
                tier,
                port.repair_count + self.planned_counts[index],
                port.report.digest != channel.reference,
                self.count_circuits(index),
                self.shuffle_index(index),
            )
        });
        best.map(|(index, _)| index)
    }
}
