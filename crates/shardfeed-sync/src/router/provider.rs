//! Circuits to the provider of a service whose key is public, such as a mirror.
//!
//! Only the provider declares the channel. A client's circuit climbs the tree to the first node
//! that has the channel, so thousands of clients cost no routing state and never meet each other.

use rand::RngExt;
use shardfeed_core::{Instant, Secret};

use super::channel::{PartnerChoice, PortId};
use super::circuit::{Purpose, Side};
use super::keys::ChannelKey;
use super::wire::{Destination, OpenRequest};
use super::{ChannelId, ChannelSpec, Router};
use crate::LinkId;

impl Router {
    /// Opens a circuit to the node that declares the channel of `key`, which every forwarder then
    /// learns. This node must subscribe to it as `channel`, without setting a state.
    pub fn open_provider_circuit(
        &mut self,
        now: Instant,
        channel: ChannelId,
        key: &Secret,
        is_retry: bool,
    ) {
        self.now = now;
        let key = *key.as_bytes();
        let request = OpenRequest {
            destination: Destination::Provider { key, is_retry },
            hop_count: 0,
            starts_handshake: false,
            is_urgent: true,
        };
        if let Some(far_side) = self.extend_to_provider(None, key, is_retry, request)
            && let Some(local_side) = self.create_local_side(Purpose::Channel(channel), true)
        {
            self.insert_circuit([local_side, far_side], None, false);
        }
    }

    /// Returns the next side of a circuit that comes from `origin`, or from this node.
    pub(super) fn extend_to_provider(
        &mut self,
        origin: Option<LinkId>,
        key: [u8; 32],
        is_retry: bool,
        request: OpenRequest,
    ) -> Option<Side> {
        let (name, _) = ChannelKey::from_spec(ChannelSpec::Private(Secret::from_bytes(key)));
        let can_forward = origin.is_none() || self.meter.get_blocked_until(self.now).is_none();
        let parent = (self.uplinks.find_uplink(&name))
            .map(|uplink| uplink.link)
            .filter(|parent| can_forward && Some(*parent) != origin);
        let choice = if is_retry {
            PartnerChoice::Any
        } else {
            PartnerChoice::Head
        };
        let declared = self.channels.find_id(&name).and_then(|channel| {
            let state = &mut self.channels.get_mut(channel)?.state;
            Some((channel, state.select_port(None, choice, self.rng.random())?))
        });
        // Anyone can declare the channel, so half of the retries look further up.
        if let Some((channel, port)) = declared
            && (port == PortId::Local
                || can_forward && !(is_retry && parent.is_some() && self.rng.random()))
        {
            return self.create_channel_side(channel, Some(port), choice, request);
        }
        Some(self.circuits.create_link_side(parent?, request))
    }
}
