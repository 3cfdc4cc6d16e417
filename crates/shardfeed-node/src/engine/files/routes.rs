//! Connects the file router to the links: where queries go, and how much may be queued.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use shardfeed_core::{GroupId, PeerKey, Secret, Subscription, Topic};
use shardfeed_sync::files::{FileRouter, FileTag, QueryHeader, Reach, RouteId, Scope};
use shardfeed_sync::link::{Link, Protocol};
use shardfeed_sync::{LinkId, Locality, PeerInfo, Priority, TokenBucket};

use super::message::{Audience, Codec, Query};
use crate::app::Service;
use crate::engine::Engine;
use crate::engine::channels::Content;
use crate::{Error, Result};

/// The most file bytes queued on one link, and on all links. A route that exceeds either is closed.
const MAX_LINK_QUEUE_BYTES: usize = 8 << 20;
const MAX_TOTAL_QUEUE_BYTES: usize = 64 << 20;
/// Queries and requests are dropped while a link has this many interactive bytes queued.
const MAX_CONTROL_QUEUE_BYTES: usize = 128 * 1024;
/// The budget for copies of broadcast queries. With 4,000 links it allows one query per 40 s.
const BROADCAST_COPIES_PER_SECOND: u64 = 100;
const BROADCAST_BURST_COPIES: u64 = 10_000;

/// The priorities of urgent responses and of the others.
const RESPONSE_PRIORITIES: [Priority; 3] =
    [Priority::Interactive, Priority::CatchUp, Priority::File];

/// A query of this node that has yet to be sent.
pub(super) struct OwnQuery {
    pub(super) route: RouteId,
    pub(super) header: QueryHeader,
    pub(super) body: Vec<u8>,
    /// For the route's requests and responses.
    pub(super) codec: Codec,
}

fn create_query_codec(
    audience: Audience,
    group_key: Option<&Secret>,
    route: RouteId,
    header: QueryHeader,
) -> Codec {
    match header.is_mergeable {
        true => Codec::for_mergeable_queries(audience, group_key),
        false => Codec::new(audience, group_key, route),
    }
}

/// Returns an upper bound of the bytes of the responses that are queued on `link`.
fn count_response_bytes(link: &Link) -> usize {
    (RESPONSE_PRIORITIES
        .map(|priority| link.get_queued_bytes(priority))
        .iter())
    .sum()
}

pub(super) struct Routes {
    pub(super) router: FileRouter,
    /// The links to relays, with the relay's key if this node chose it.
    relay_links: BTreeMap<LinkId, Option<PeerKey>>,
    broadcast_tokens: TokenBucket,
    /// An upper bound of each link's queued file bytes, and their sum.
    queued_bytes: BTreeMap<LinkId, usize>,
    total_queued_bytes: usize,
    /// The scopes of this node's groups in which the router has merged files, each with the epoch's mirror key.
    merged_groups: BTreeMap<Scope, (GroupId, Secret)>,
}

impl Default for Routes {
    fn default() -> Self {
        Self {
            router: FileRouter::default(),
            merged_groups: BTreeMap::new(),
            relay_links: BTreeMap::new(),
            broadcast_tokens: TokenBucket::new(BROADCAST_COPIES_PER_SECOND, BROADCAST_BURST_COPIES),
            queued_bytes: BTreeMap::new(),
            total_queued_bytes: 0,
        }
    }
}

impl Routes {
    pub(super) fn handle_link_up(&mut self, link: LinkId, peer: &PeerInfo) {
        self.router.handle_link_up(link, peer.kind.is_trusted());
        if peer.kind.is_peer_relay() {
            self.relay_links
                .insert(link, peer.kind.is_trusted().then_some(peer.key));
        }
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        self.router.handle_link_down(link);
        self.relay_links.remove(&link);
        self.total_queued_bytes -= self.queued_bytes.remove(&link).unwrap_or(0);
    }

    /// Iterates over the connected relays that this node chose.
    pub(super) fn get_trusted_relay(&self, link: LinkId) -> Option<PeerKey> {
        *self.relay_links.get(&link)?
    }

    pub(super) fn find_relay_link(&self, key: PeerKey) -> Option<LinkId> {
        let mut links = self.relay_links.iter();
        links.find_map(|(link, other)| (*other == Some(key)).then_some(*link))
    }

    pub(super) fn iter_trusted_relays(&self) -> impl Iterator<Item = PeerKey> {
        self.relay_links.values().flatten().copied()
    }
}

impl Engine {
    /// Returns the scope and the current key of a private `audience`, or `None` for the public.
    pub(super) fn get_group_access(
        &mut self,
        audience: Audience,
    ) -> Result<Option<(Scope, Secret)>> {
        let Some(group_id) = audience.get_group_id() else {
            return Ok(None);
        };
        let key = self
            .app
            .derive_file_keys(group_id)?
            .and_then(|keys| match audience {
                Audience::Mirrors(_) => Some(keys.mirror_key),
                _ => keys.member_key,
            });
        let channel = self.channels.subscribed.get(&Topic::Group(group_id));
        let scope = channel.and_then(|channel| self.router.get_channel_scope(*channel));
        scope.zip(key).map(Some).ok_or_else(|| {
            Error::Conflict(format!(
                "this device is waiting for the current key of group {group_id}"
            ))
        })
    }

    /// Whether the epoch of `codec` is still the current one.
    pub(super) fn is_codec_current(&mut self, codec: &Codec) -> bool {
        (self.get_group_access(codec.audience))
            .is_ok_and(|access| access.map(|(_, key)| key) == codec.group_key)
    }

    /// Sends `query` on a new route: in the group's channel, or in `public_scope` if it has no group.
    pub(super) fn start_query(
        &mut self,
        audience: Audience,
        public_scope: Scope,
        query: &Query,
        excluded_links: &[LinkId],
    ) -> Result<(RouteId, Codec)> {
        let own_query = self.encode_query(audience, public_scope.into(), query, &[])?;
        self.send_query(&own_query, excluded_links);
        Ok((own_query.route, own_query.codec))
    }

    /// Encodes `query` and then `suffix` for a new route. A group's channel replaces the scope of `header`.
    pub(super) fn encode_query(
        &mut self,
        audience: Audience,
        mut header: QueryHeader,
        query: &Query,
        suffix: &[u8],
    ) -> Result<OwnQuery> {
        let route = RouteId(self.app.rng.random());
        let (scope, key) = self.get_group_access(audience)?.unzip();
        header.scope = scope.unwrap_or(header.scope);
        let mut codec = create_query_codec(audience, key.as_ref(), route, header);
        let body = codec.encode_body(query, suffix);
        if header.is_mergeable {
            codec = codec.bind_to_file(FileTag::from_query(header.scope, &body));
        }
        Ok(OwnQuery {
            route,
            header,
            body,
            codec,
        })
    }

    /// Opens the route of `query` and sends it.
    pub(super) fn send_query(&mut self, query: &OwnQuery, excluded_links: &[LinkId]) {
        let (route, header) = (query.route, query.header);
        (self.files.routes.router).open_route(self.app.now, route, header);
        let mut links = self.select_query_links(header, &query.body, true);
        links.retain(|link| !excluded_links.contains(link));
        let is_tree_only = header.is_deferrable && header.reach == Reach::All;
        if (header.is_mergeable || is_tree_only) && !self.app.config.is_relay {
            // A neighbour that lacks the file would only repeat the query that this device sends to its relay.
            let reach = Reach::Neighbour;
            let neighbour_header = QueryHeader { reach, ..header };
            let mut neighbours = self.select_query_links(neighbour_header, &query.body, true);
            neighbours.retain(|link| !excluded_links.contains(link) && !links.contains(link));
            self.pass_query(route, neighbour_header, &query.body, &neighbours, false);
        }
        self.pass_query(route, header, &query.body, &links, false);
    }

    /// Sends the query of `route` to `links`, or merges it. Returns the route that carries it there, if any.
    pub(super) fn pass_query(
        &mut self,
        route: RouteId,
        header: QueryHeader,
        body: &[u8],
        links: &[LinkId],
        is_intercepted: bool,
    ) -> Option<RouteId> {
        if !header.is_mergeable {
            (self.files.routes.router).forward_query(route, header, body, links, is_intercepted);
            return Some(route);
        }
        if !self.files.routes.merged_groups.contains_key(&header.scope)
            && let Some(group_id) = self.find_scope_group(header.scope)
        {
            // A node whose channel has yet to follow its epoch forwards nothing in it.
            let (_, key) = self.get_group_access(Audience::Mirrors(group_id)).ok()??;
            (self.files.routes.merged_groups).insert(header.scope, (group_id, key));
        }
        let ids = (route, RouteId(self.app.rng.random()));
        (self.files.routes.router)
            .merge_query(self.app.now, ids, header, body, links, is_intercepted)
            .then_some(ids.1)
    }

    /// Drops the merged responses of each epoch that has ended, which a removed member could still request.
    pub(super) fn close_outdated_scopes(&mut self) {
        let mut groups = std::mem::take(&mut self.files.routes.merged_groups);
        if !groups.is_empty() {
            let scopes = BTreeSet::from_iter(self.files.routes.router.iter_merged_scopes());
            groups.retain(|scope, _| scopes.contains(scope));
        }
        groups.retain(|scope, (group_id, key)| {
            let access = self.get_group_access(Audience::Mirrors(*group_id));
            let is_current = matches!(access, Ok(Some((_, current))) if current == *key);
            if !is_current {
                self.files.routes.router.close_merged_scope(*scope);
            }
            is_current
        });
        self.files.routes.merged_groups = groups;
    }

    /// Returns the tag of the control channel of this user's own devices. It never changes, and a device
    /// subscribes to it in every state to which it can be restored.
    pub(super) fn get_own_channel_tag(&self) -> Option<[u8; 32]> {
        let service = Service::GroupControl(self.app.get_own_devices_group_id()?);
        let channel = self.channels.get_service_channel(service)?;
        match self.router.get_channel_scope(channel)? {
            Scope::Channel(tag) if !self.app.config.is_relay => Some(tag),
            _ => None,
        }
    }

    /// Returns the route's codec, the query and the bytes that follow it, or `None` if the query is malformed or
    /// this node lacks its key.
    pub(super) fn open_query(
        &mut self,
        route: RouteId,
        header: QueryHeader,
        body: &[u8],
    ) -> Option<(Codec, Query, Vec<u8>)> {
        let scope = header.scope;
        let audiences = match scope {
            Scope::Channel(tag) if Some(tag) == self.get_own_channel_tag() => {
                let codec = Codec::new(Audience::Public, None, route);
                let (query, suffix) = codec.decode_body(body)?;
                return matches!(query, Query::ReaderInventory(_))
                    .then_some((codec, query, suffix));
            }
            Scope::Channel(_) => {
                let group_id = self.find_scope_group(scope)?;
                vec![Audience::Members(group_id), Audience::Mirrors(group_id)]
            }
            _ => vec![Audience::Public],
        };
        audiences.into_iter().find_map(|audience| {
            let key = self.get_group_access(audience).ok()?.map(|(_, key)| key);
            let codec = create_query_codec(audience, key.as_ref(), route, header);
            match codec.decode_body(body)? {
                (query, suffix) if !header.is_mergeable => Some((codec, query, suffix)),
                (query @ Query::Fetch { .. }, suffix) => {
                    let tag = FileTag::from_query(scope, body);
                    Some((codec.bind_to_file(tag), query, suffix))
                }
                _ => None,
            }
        })
    }

    /// Returns the group that `scope` addresses, if this node replicates it.
    fn find_scope_group(&self, scope: Scope) -> Option<GroupId> {
        match self
            .channels
            .get_content(self.router.find_scope_channel(scope)?)?
        {
            Content::Topic(Subscription {
                topic: Topic::Group(group_id),
                ..
            }) => Some(*group_id),
            _ => None,
        }
    }

    pub(super) fn select_query_links(
        &mut self,
        header: QueryHeader,
        body: &[u8],
        is_own_query: bool,
    ) -> Vec<LinkId> {
        let scope = header.scope;
        let links = match header.reach {
            // The tree reaches every subscriber. Each further phone on the LAN would repeat the query to its relay.
            Reach::All
                if header.is_deferrable
                    && scope != Scope::Broadcast
                    && self.has_relay_parent(scope) =>
            {
                BTreeSet::from_iter(self.router.iter_scope_links(scope))
            }
            Reach::All => self.select_scope_links(scope, is_own_query),
            Reach::Relays if !matches!(scope, Scope::Channel(_)) => {
                self.select_scope_links(scope, false)
            }
            Reach::Relays => {
                let mut links = BTreeSet::from_iter(self.router.iter_scope_links(scope));
                let topic = self.find_scope_group(scope).map(Topic::Group);
                links.extend(
                    topic
                        .iter()
                        .flat_map(|topic| self.replicator.list_sharing_links(topic)),
                );
                links.retain(|link| self.files.routes.relay_links.contains_key(link));
                links.extend(self.router.get_scope_parent(scope));
                links
            }
            Reach::Neighbour if is_own_query => {
                let mut links = match self.find_scope_group(scope).map(Topic::Group) {
                    Some(topic) => BTreeSet::from_iter(self.replicator.list_sharing_links(&topic)),
                    None => BTreeSet::from_iter(self.connections.list_links()),
                };
                links.retain(|link| match header.is_mergeable {
                    true => self.is_lan_link(*link),
                    false => !self.files.routes.relay_links.contains_key(link),
                });
                links
            }
            Reach::Neighbour => BTreeSet::new(),
            Reach::Requester(route) => {
                BTreeSet::from_iter(self.files.routes.router.get_requester_link(route))
            }
            Reach::Claimant => BTreeSet::from_iter(
                self.router
                    .find_file_claimant(FileTag::from_query(scope, body)),
            ),
        };
        // Failing to queue one copy would close the route on every link.
        links
            .into_iter()
            .filter(|link| self.has_file_queue_capacity(*link, false))
            .collect()
    }

    /// Whether this node is a device whose tree for `scope` has a relay as its parent.
    fn has_relay_parent(&self, scope: Scope) -> bool {
        !self.app.config.is_relay
            && (self.router.get_scope_parent(scope))
                .is_some_and(|link| self.files.routes.relay_links.contains_key(&link))
    }

    pub(super) fn is_lan_link(&self, link: LinkId) -> bool {
        (self.connections.get_peer(link))
            .is_some_and(|peer| !peer.kind.is_peer_relay() && peer.locality == Locality::Local)
    }

    fn select_scope_links(&mut self, scope: Scope, is_own_query: bool) -> BTreeSet<LinkId> {
        let mut links: BTreeSet<_> = self.router.iter_scope_links(scope).collect();
        let (topic, is_for_all_links) = match scope {
            // A device also asks its neighbours, which may have fetched the file already.
            Scope::Author(user_id) => (
                Some(Topic::Inbox(user_id)),
                is_own_query && !self.app.config.is_relay,
            ),
            Scope::Channel(_) => (self.find_scope_group(scope).map(Topic::Group), false),
            Scope::Broadcast => (
                None,
                self.files.routes.broadcast_tokens.has_tokens(self.app.now),
            ),
        };
        if let Some(topic) = topic {
            links.extend(self.replicator.list_sharing_links(&topic));
        }
        if is_for_all_links {
            links.extend(self.connections.list_links());
            self.files
                .routes
                .broadcast_tokens
                .consume_tokens(self.app.now, links.len() as u64);
        } else if !matches!(scope, Scope::Channel(_)) {
            links.extend(self.files.routes.relay_links.keys());
        }
        links
    }

    /// Drops the unsent responses of the closed `route`.
    pub(super) fn discard_responses(&mut self, route: RouteId, link: LinkId) {
        let is_response =
            |protocol, message: &[u8]| protocol == Protocol::File && route.is_own_response(message);
        self.held_messages.discard_messages(link, is_response);
        if let Some(state) = self.links.get_link_mut(link) {
            for priority in RESPONSE_PRIORITIES {
                state.discard_messages(priority, is_response);
            }
        }
    }

    /// Queues a message of `route` on its link, or closes the route if a limit is reached.
    pub(super) fn transmit_file_message(
        &mut self,
        route: RouteId,
        link: LinkId,
        priority: Priority,
        message: Vec<u8>,
        is_forwarded: bool,
    ) {
        let is_allowed = !is_forwarded
            || self
                .router
                .admit_forwarded_bytes(self.app.now, message.len());
        let has_capacity = self.has_file_queue_capacity(link, route.is_own_response(&message));
        if !(is_allowed && has_capacity && self.queue_file_message(link, priority, message)) {
            self.files.routes.router.close_route(route);
        }
    }

    fn queue_file_message(&mut self, link: LinkId, priority: Priority, message: Vec<u8>) -> bool {
        if self.links.get_link(link).is_none() {
            return false;
        }
        let result = self.send_after_commit(link, priority, Protocol::File, message);
        self.update_queued_file_bytes(link);
        result.is_ok()
    }

    pub(in crate::engine) fn update_queued_file_bytes(&mut self, link: LinkId) {
        let queued_bytes = self.links.get_link(link).map_or(0, count_response_bytes);
        self.files.routes.total_queued_bytes += queued_bytes;
        self.files.routes.total_queued_bytes -= self
            .files
            .routes
            .queued_bytes
            .insert(link, queued_bytes)
            .unwrap_or(0);
    }

    fn has_file_queue_capacity(&mut self, link: LinkId, is_response: bool) -> bool {
        let get_queued_bytes = |link| {
            self.links
                .get_link(link)
                .map_or(0, |state| match is_response {
                    false => state.get_queued_bytes(Priority::Interactive),
                    true => count_response_bytes(state),
                })
                + self.held_messages.count_link_bytes(link)
        };
        if self.connections.get_peer(link).is_none() {
            return false;
        }
        if !is_response {
            return get_queued_bytes(link) < MAX_CONTROL_QUEUE_BYTES;
        }
        if self.files.routes.total_queued_bytes >= MAX_TOTAL_QUEUE_BYTES {
            self.files.routes.queued_bytes.retain(|link, queued_bytes| {
                *queued_bytes = get_queued_bytes(*link);
                *queued_bytes > 0
            });
            self.files.routes.total_queued_bytes = self.files.routes.queued_bytes.values().sum();
        }
        // An empty queue always takes one block, so peers that stop reading cannot block the others.
        let total_bytes = self.files.routes.total_queued_bytes + self.held_messages.count_bytes();
        let limit = if total_bytes < MAX_TOTAL_QUEUE_BYTES {
            MAX_LINK_QUEUE_BYTES
        } else {
            1
        };
        get_queued_bytes(link) < limit
    }
}
