//! A model of LAN sharing: claims take effect at once, and data follows after a delay per hop.

use std::collections::BTreeSet;
use std::time::Duration;

use shardfeed_lab::plan::{GroupIndex, NodeIndex, Plan};

use crate::session::Entries;
use crate::{Event, Model};

/// Covers a release, a session's round trips and a commit.
const DELAY_PER_HOP: Duration = Duration::from_millis(100);

/// Devices with their distance in hops.
pub(crate) type Receivers = Vec<(NodeIndex, u32)>;

/// Lists the devices that `origin` reaches through devices that satisfy `is_allowed`.
pub(crate) fn search_lan(
    plan: &Plan,
    origin: NodeIndex,
    is_allowed: impl Fn(NodeIndex) -> bool,
) -> Receivers {
    let (mut reached, mut visited) = (vec![(origin, 0)], BTreeSet::from([origin]));
    let mut index = 0;
    while let Some(&(node, hop_count)) = reached.get(index) {
        for &next in &plan.topology.get_node(node).neighbors {
            if plan.topology.devices.contains(&next) && is_allowed(next) && visited.insert(next) {
                reached.push((next, hop_count + 1));
            }
        }
        index += 1;
    }
    reached.split_off(1)
}

impl Model<'_> {
    /// Lists the subscribers that get what `node` fetches. With `is_distant`, non-members forward.
    pub(crate) fn list_lan_receivers(
        &self,
        node: NodeIndex,
        group: GroupIndex,
        is_distant: bool,
    ) -> Receivers {
        let mut receivers = if is_distant {
            self.nodes[node as usize].member.lan_devices.clone()
        } else {
            search_lan(self.plan, node, |device| {
                let member = self.plan.topology.get_node(device).member;
                self.plan
                    .population
                    .get_member_groups(member)
                    .binary_search(&group)
                    .is_ok()
            })
        };
        receivers.retain(|(device, _)| {
            self.nodes[*device as usize]
                .member
                .replicas
                .contains_key(&group)
        });
        receivers
    }

    pub(crate) fn change_claim_count(&mut self, node: NodeIndex, group: GroupIndex, change: i32) {
        let replica = self.get_replica(node, group);
        replica.claim_count += change;
        let (channel, is_deferred) = (replica.channel, replica.claim_count > 0);
        self.nodes[node as usize]
            .router
            .set_deferred(self.now, channel, is_deferred);
        self.schedule_event(self.now, node, Event::Timeout);
    }

    pub(crate) fn share_entries(
        &mut self,
        node: NodeIndex,
        group: GroupIndex,
        receivers: Receivers,
        releases_claim: bool,
    ) {
        for (device, hop_count) in receivers {
            let entries = self.get_replica(node, group).entries.clone();
            let event = Event::LanDelivery {
                group,
                entries,
                releases_claim,
            };
            self.schedule_event(self.now + DELAY_PER_HOP * hop_count, device, event);
        }
    }

    /// A LAN session is mutual, so what `node` already held also reaches its neighbours.
    pub(crate) fn handle_lan_delivery(
        &mut self,
        node: NodeIndex,
        group: GroupIndex,
        entries: &Entries,
        releases_claim: bool,
    ) {
        let new_count = self.import_entries(node, group, entries);
        if new_count > 0 && self.get_replica(node, group).entries.len() > entries.len() {
            self.share_entries(
                node,
                group,
                self.list_lan_receivers(node, group, false),
                false,
            );
        }
        if releases_claim {
            self.change_claim_count(node, group, -1);
        }
    }
}
