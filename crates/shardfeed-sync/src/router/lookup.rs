//! What file transfer needs of the router: paths to subscribers, and the forwarding limit.

use shardfeed_core::{Instant, Topic};

use super::{ChannelId, Router, keys::ChannelName};
use crate::{LinkId, files::Scope};

impl Router {
    /// Returns the scope that reaches the subscribers of a private channel.
    pub fn get_channel_scope(&self, channel: ChannelId) -> Option<Scope> {
        match self.channels.get(channel)?.name {
            ChannelName::Private(tag) => Some(Scope::Channel(tag)),
            ChannelName::Public(_) => None,
        }
    }

    /// Returns the channel whose subscribers `scope` addresses. Every device of a user subscribes to
    /// that user's inbox, and few others do.
    pub fn find_scope_channel(&self, scope: Scope) -> Option<ChannelId> {
        let name = match scope {
            Scope::Author(user_id) => ChannelName::Public(Box::new(Topic::Inbox(user_id).into())),
            Scope::Channel(tag) => ChannelName::Private(tag),
            Scope::Broadcast => return None,
        };
        self.channels.find_id(&name)
    }

    /// Iterates over the parent link and the child links that have subscribers in `scope`.
    pub fn iter_scope_links(&self, scope: Scope) -> impl Iterator<Item = LinkId> {
        let channel = self
            .find_scope_channel(scope)
            .and_then(|channel| self.channels.get(channel));
        channel
            .into_iter()
            .flat_map(|channel| channel.state.iter_links())
            .map(|(link, _)| link)
            .chain(self.get_scope_parent(scope))
    }

    /// Returns the parent link of the tree in which `scope` is searched.
    pub fn get_scope_parent(&self, scope: Scope) -> Option<LinkId> {
        match scope {
            Scope::Channel(tag) => {
                (self.uplinks.find_uplink(&ChannelName::Private(tag))).map(|uplink| uplink.link)
            }
            _ => self.get_uplink_link(),
        }
    }

    /// Whether the forwarding limit allows `byte_count` more bytes; if so, counts them.
    pub fn admit_forwarded_bytes(&mut self, now: Instant, byte_count: usize) -> bool {
        self.meter.admit_multicast_bytes(now, byte_count)
    }
}
