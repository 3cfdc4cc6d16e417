//! The downloads that wait for credit from an overloaded relay.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_sync::LinkId;
use shardfeed_sync::router::{DemandClass, Router};

/// A grant is used in the step in which it arrives. The end of metering shows only in the next one.
pub(super) const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The bytes that wait for credit.
#[derive(Default, PartialEq)]
pub(super) struct Demands(BTreeMap<(LinkId, DemandClass), u64>);

impl Demands {
    pub(super) fn add_bytes(&mut self, link: LinkId, class: DemandClass, byte_count: u64) {
        *self.0.entry((link, class)).or_default() += byte_count.max(1);
    }

    /// Replaces these demands with `next`, here and in `router`.
    pub(super) fn replace(&mut self, router: &mut Router, next: Self) {
        if *self != next {
            for (link, class) in std::mem::replace(self, next).0.into_keys() {
                router.set_file_demand(link, class, 0);
            }
            for (&(link, class), &byte_count) in &self.0 {
                let byte_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
                router.set_file_demand(link, class, byte_count);
            }
        }
    }

    pub(super) fn contains(&self, link: LinkId, class: DemandClass) -> bool {
        self.0.contains_key(&(link, class))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
