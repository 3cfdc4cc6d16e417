//! Routes between a node that requests a file and a node that holds it.
//!
//! A query spreads from the requester and leaves a reverse path. The first offer that returns along
//! it fixes the route, which then carries requests one way and one response to each the other way.
//! Bodies are opaque here. The owner decides whether it holds a file and where a query goes next.

mod merging;
#[cfg(test)]
mod tests;
mod wire;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use shardfeed_core::{Instant, codec::DecodeError};

pub use self::merging::FileTag;
use self::merging::MergedFiles;
use self::wire::{Kind, decode_message, encode_message};
pub use self::wire::{QueryHeader, Reach, RouteId, Scope};
use crate::{LinkId, Priority, TokenBucket};

/// The most requests of a route that may await their response.
pub const MAX_WINDOW: usize = 32;
/// A route of another node that has no offer after this time is removed.
const QUERY_LIFETIME: Duration = Duration::from_secs(10);
/// A route without a request for this long is removed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
/// The same after [`FileRouter::retain_route`].
const RETENTION_TIMEOUT: Duration = Duration::from_secs(3600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// The responses of an urgent route beyond this many bytes have the priority of any file.
const MAX_URGENT_BYTES: usize = 512 * 1024;
/// On a congested uplink, this many of them are interactive. Other priorities have a queue of backlog.
const MAX_INTERACTIVE_BYTES: usize = 128 * 1024;
const MAX_HOP_COUNT: u8 = 32;
const MAX_ROUTES: usize = 16_384;
/// The most routes that may originate behind one link, which is also its burst of queries.
const MAX_ROUTES_PER_LINK: usize = 512;
const QUERIES_PER_SECOND_PER_LINK: u64 = 50;
/// A pinned relay forwards for many devices, so both of its limits are multiplied by this.
const TRUSTED_LINK_FACTOR: usize = 16;

/// Something happened on a route.
#[derive(Debug, PartialEq, Eq)]
pub enum RouteEvent {
    /// Answer with [`FileRouter::accept_query`], [`FileRouter::forward_query`] or [`FileRouter::merge_query`].
    Query(QueryHeader, Vec<u8>),
    /// A holder behind this link answered this node's query.
    Connected(LinkId),
    /// A request for the holder, or a response for the requester or an intercepting forwarder.
    Message(Vec<u8>),
    /// The last event of a route.
    Closed,
}

/// Work for the owner of a [`FileRouter`].
#[derive(Debug, PartialEq, Eq)]
pub enum FileOutput {
    /// Send `message` to a neighbour.
    Transmit {
        /// The neighbour.
        link: LinkId,
        /// [`Priority::File`] for a response, or an earlier priority for an urgent one.
        priority: Priority,
        /// The encoded message.
        message: Vec<u8>,
        /// Whether this node sends it on behalf of other nodes.
        is_forwarded: bool,
    },
    /// Drop the route's responses that are queued for this link. See [`RouteId::is_own_response`].
    DiscardResponses(LinkId),
    /// Deliver the event to the route's local handler.
    Event(RouteEvent),
}

#[derive(Clone, Copy, PartialEq)]
enum Hop {
    Local,
    Link(LinkId),
    /// The routes with the same `file_tag` on the other side of this node.
    Merged,
}

struct Route {
    requester: Hop,
    /// `None` until the first offer.
    holder: Option<Hop>,
    file_tag: Option<FileTag>,
    /// Whether its messages are exempt from the forwarding limit.
    is_own: bool,
    /// How many more bytes of responses are urgent.
    urgent_byte_count: usize,
    /// Whether the route began on a congested uplink.
    is_congested: bool,
    hop_count: u8,
    is_intercepted: bool,
    pending_request_count: usize,
    expires_at: Instant,
}

struct Neighbour {
    is_trusted: bool,
    query_tokens: TokenBucket,
    free_route_count: usize,
    /// No route is retained while fewer than this many are free.
    reserved_route_count: usize,
}

/// The file routes that start at, end at or pass through one node.
#[derive(Default)]
pub struct FileRouter {
    is_relay: bool,
    is_congested: bool,
    routes: BTreeMap<RouteId, Route>,
    merged: MergedFiles,
    neighbours: BTreeMap<LinkId, Neighbour>,
    sweep_at: Instant,
    outputs: VecDeque<(RouteId, FileOutput)>,
}

impl FileRouter {
    /// Sets whether this node is a relay, which keeps more responses and keeps them for later requesters.
    pub fn set_relay(&mut self, is_relay: bool) {
        self.is_relay = is_relay;
    }

    /// Sets whether this node is a relay whose uplink is overloaded.
    pub fn set_congested(&mut self, is_congested: bool) {
        self.is_congested = is_congested;
    }

    /// Adds a link. `is_trusted` is for pinned relays.
    pub fn handle_link_up(&mut self, link: LinkId, is_trusted: bool) {
        let factor = if is_trusted { TRUSTED_LINK_FACTOR } else { 1 };
        let free_route_count = MAX_ROUTES_PER_LINK * factor;
        let query_tokens = TokenBucket::new(
            QUERIES_PER_SECOND_PER_LINK * factor as u64,
            free_route_count as u64,
        );
        self.neighbours.insert(
            link,
            Neighbour {
                is_trusted,
                query_tokens,
                free_route_count,
                reserved_route_count: free_route_count / 2,
            },
        );
    }

    /// Removes a link and closes its routes.
    pub fn handle_link_down(&mut self, link: LinkId) {
        self.neighbours.remove(&link);
        self.close_matching_routes(|route| {
            route.requester == Hop::Link(link) || route.holder == Some(Hop::Link(link))
        });
    }

    /// Handles a neighbour's message. After an error the link must be closed.
    pub fn handle_message(
        &mut self,
        now: Instant,
        link: LinkId,
        message: &[u8],
    ) -> Result<(), DecodeError> {
        let (id, kind, body) = decode_message(message)?;
        let source = Hop::Link(link);
        match kind {
            Kind::Query { header, hop_count } => {
                if hop_count < MAX_HOP_COUNT
                    && !self.routes.contains_key(&id)
                    && self.admit_query(now, link)
                {
                    self.insert_route(now, id, source, header, hop_count + 1);
                    self.emit_event(id, RouteEvent::Query(header, body.to_vec()));
                }
            }
            Kind::Offer => self.handle_offer(now, id, source),
            Kind::Request | Kind::Retain => self.handle_request(now, id, source, kind, body),
            Kind::Response => self.handle_response(now, id, source, body),
            Kind::Close => {
                if self
                    .routes
                    .get(&id)
                    .is_some_and(|route| route.requester == source || route.holder == Some(source))
                {
                    self.remove_route(id, source);
                }
            }
        }
        Ok(())
    }

    /// Opens a route for this node's own query, which [`Self::forward_query`] or [`Self::merge_query`] then sends.
    pub fn open_route(&mut self, now: Instant, id: RouteId, header: QueryHeader) {
        self.insert_route(now, id, Hop::Local, header, 0);
    }

    /// Passes a query on to `links`. If `is_intercepted`, responses are delivered as events, and the
    /// owner passes each one on with [`Self::send_response`].
    pub fn forward_query(
        &mut self,
        id: RouteId,
        header: QueryHeader,
        body: &[u8],
        links: &[LinkId],
        is_intercepted: bool,
    ) {
        let Some(route) = self.routes.get_mut(&id) else {
            return;
        };
        route.is_intercepted = is_intercepted;
        let Route {
            requester,
            hop_count,
            ..
        } = *route;
        for link in links.iter().filter(|link| Hop::Link(**link) != requester) {
            self.send_message(
                id,
                Hop::Link(*link),
                Kind::Query { header, hop_count },
                body,
            );
        }
    }

    /// Returns the link toward the requester of route `id`, unless that is this node.
    pub fn get_requester_link(&self, id: RouteId) -> Option<LinkId> {
        match self.routes.get(&id)?.requester {
            Hop::Link(link) => Some(link),
            Hop::Local | Hop::Merged => None,
        }
    }

    /// Offers this node as the holder.
    pub fn accept_query(&mut self, now: Instant, id: RouteId) {
        if let Some(route) = self.routes.get_mut(&id) {
            route.is_own = true;
        }
        self.handle_offer(now, id, Hop::Local);
    }

    /// Sends a request on a route that this node started.
    pub fn send_request(&mut self, now: Instant, id: RouteId, body: &[u8]) {
        self.handle_request(now, id, Hop::Local, Kind::Request, body);
    }

    /// Keeps a route that this node started open without requests. [`RouteEvent::Closed`] then reports a
    /// restart of the holder, which closes its links, and any other change of the path.
    pub fn retain_route(&mut self, now: Instant, id: RouteId) {
        self.handle_request(now, id, Hop::Local, Kind::Retain, &[]);
    }

    /// Sends a response on a route that this node accepted or intercepts.
    pub fn send_response(&mut self, now: Instant, id: RouteId, body: &[u8]) {
        match self.routes.get(&id) {
            Some(route) if route.is_intercepted => {
                self.deliver_response(now, id, route.requester, body)
            }
            _ => self.handle_response(now, id, Hop::Local, body),
        }
    }

    /// Closes a route in both directions.
    pub fn close_route(&mut self, id: RouteId) {
        self.remove_route(id, Hop::Local);
    }

    /// Returns when [`Self::handle_timeout`] or [`Self::poll_output`] is next needed.
    pub fn poll_timeout(&self) -> Option<Instant> {
        if !self.outputs.is_empty() {
            return Some(Instant::ZERO);
        }
        (!self.routes.is_empty()).then_some(self.sweep_at)
    }

    /// Closes expired routes.
    pub fn handle_timeout(&mut self, now: Instant) {
        if now >= self.sweep_at {
            self.close_matching_routes(|route| route.expires_at <= now);
            let first_expiry = self.routes.values().map(|route| route.expires_at).min();
            self.sweep_at = first_expiry.unwrap_or(now).max(now + SWEEP_INTERVAL);
        }
    }

    /// Returns the next output and its route.
    pub fn poll_output(&mut self) -> Option<(RouteId, FileOutput)> {
        self.outputs.pop_front()
    }

    fn admit_query(&mut self, now: Instant, link: LinkId) -> bool {
        let Some(neighbour) = self.neighbours.get_mut(&link) else {
            return false;
        };
        let is_admitted = self.routes.len() < MAX_ROUTES
            && neighbour.free_route_count > 0
            && neighbour.query_tokens.has_tokens(now);
        if is_admitted {
            neighbour.free_route_count -= 1;
            neighbour.query_tokens.consume_tokens(now, 1);
        }
        is_admitted
    }

    fn insert_route(
        &mut self,
        now: Instant,
        id: RouteId,
        requester: Hop,
        header: QueryHeader,
        hop_count: u8,
    ) -> &mut Route {
        let is_on_uplink = matches!(requester, Hop::Link(link)
            if self.neighbours.get(&link).is_some_and(|neighbour| !neighbour.is_trusted));
        let route = Route {
            is_congested: self.is_congested && is_on_uplink,
            requester,
            holder: None,
            file_tag: None,
            is_own: requester == Hop::Local,
            urgent_byte_count: if header.is_urgent {
                MAX_URGENT_BYTES
            } else {
                0
            },
            hop_count,
            is_intercepted: false,
            pending_request_count: 0,
            // On a slow link, the offer for an own query waits behind the blocks of other routes.
            expires_at: now
                + if requester == Hop::Local {
                    IDLE_TIMEOUT
                } else {
                    QUERY_LIFETIME
                },
        };
        self.sweep_at = self.sweep_at.min(route.expires_at);
        self.routes.entry(id).insert_entry(route).into_mut()
    }

    fn handle_offer(&mut self, now: Instant, id: RouteId, source: Hop) {
        match self.routes.get_mut(&id) {
            // A merged requester's id was sent to no holder.
            Some(route)
                if route.holder.is_none()
                    && route.requester != source
                    && (route.file_tag.is_none()
                        || [route.requester, source].contains(&Hop::Merged)) =>
            {
                (route.holder, route.expires_at) = (Some(source), now + IDLE_TIMEOUT);
                match (route.requester, source) {
                    (Hop::Local, Hop::Link(link)) => {
                        self.emit_event(id, RouteEvent::Connected(link))
                    }
                    (Hop::Merged, Hop::Link(link)) => self.connect_merged_file(now, id, link),
                    (Hop::Local | Hop::Merged, _) => {}
                    (requester, _) => self.send_message(id, requester, Kind::Offer, &[]),
                }
            }
            _ if matches!(source, Hop::Link(_)) => self.send_message(id, source, Kind::Close, &[]),
            _ => {}
        }
    }

    fn handle_request(&mut self, now: Instant, id: RouteId, source: Hop, kind: Kind, body: &[u8]) {
        let is_retention = kind == Kind::Retain;
        let timeout = match is_retention && self.can_retain_route(source) {
            true => RETENTION_TIMEOUT,
            false => IDLE_TIMEOUT,
        };
        let Some(route) = self
            .routes
            .get_mut(&id)
            .filter(|route| route.requester == source)
        else {
            return;
        };
        route.pending_request_count += usize::from(!is_retention);
        route.expires_at = now + timeout;
        self.sweep_at = self.sweep_at.min(route.expires_at);
        match route.holder {
            Some(Hop::Local | Hop::Merged) if is_retention => {}
            Some(Hop::Merged) if route.pending_request_count <= MAX_WINDOW => {
                self.handle_merged_request(now, id, body)
            }
            Some(holder) if route.pending_request_count <= MAX_WINDOW => {
                self.send_message(id, holder, kind, body)
            }
            _ => self.close_route(id),
        }
    }

    /// Retained routes take at most half of each limit, so that they do not block transfers.
    fn can_retain_route(&self, requester: Hop) -> bool {
        self.routes.len() <= MAX_ROUTES / 2
            && match requester {
                Hop::Local | Hop::Merged => true,
                Hop::Link(link) => (self.neighbours.get(&link)).is_some_and(|neighbour| {
                    neighbour.free_route_count >= neighbour.reserved_route_count
                }),
            }
    }

    fn handle_response(&mut self, now: Instant, id: RouteId, source: Hop, body: &[u8]) {
        let Some(route) = self
            .routes
            .get_mut(&id)
            .filter(|route| route.holder == Some(source))
        else {
            return;
        };
        if route.pending_request_count == 0 {
            return self.close_route(id);
        }
        route.pending_request_count -= 1;
        let destination = if route.is_intercepted {
            Hop::Local
        } else {
            route.requester
        };
        self.deliver_response(now, id, destination, body);
    }

    fn deliver_response(&mut self, now: Instant, id: RouteId, destination: Hop, body: &[u8]) {
        match destination {
            Hop::Merged => self.handle_merged_response(now, id, body),
            _ => self.send_message(id, destination, Kind::Response, body),
        }
    }

    fn close_matching_routes(&mut self, is_match: impl Fn(&Route) -> bool) {
        let ids: Vec<_> = self
            .routes
            .iter()
            .filter(|(_, route)| is_match(route))
            .map(|(id, _)| *id)
            .collect();
        ids.into_iter().for_each(|id| self.close_route(id));
    }

    fn remove_route(&mut self, id: RouteId, source: Hop) {
        let Some(route) = self.routes.remove(&id) else {
            return;
        };
        if let Hop::Link(link) = route.requester
            && let Some(neighbour) = self.neighbours.get_mut(&link)
        {
            neighbour.free_route_count += 1;
            if source == route.requester && route.holder.is_some() {
                (self.outputs).push_back((id, FileOutput::DiscardResponses(link)));
            }
        }
        // A branch of a query that never had an offer ends silently.
        let ends = route
            .holder
            .into_iter()
            .flat_map(|holder| [route.requester, holder]);
        for end in ends.filter(|end| ![Hop::Local, Hop::Merged, source].contains(end)) {
            self.send_message(id, end, Kind::Close, &[]);
        }
        self.emit_event(id, RouteEvent::Closed);
        if let Some(tag) = route.file_tag {
            self.detach_merged_route(tag, id);
        }
    }

    fn send_message(&mut self, id: RouteId, destination: Hop, kind: Kind, body: &[u8]) {
        let Hop::Link(link) = destination else {
            return self.emit_event(id, RouteEvent::Message(body.to_vec()));
        };
        let route = self.routes.get_mut(&id);
        let is_forwarded = route.as_ref().is_some_and(|route| !route.is_own);
        let priority = match route {
            _ if kind != Kind::Response => Priority::Interactive,
            // No response overtakes a more urgent one, so the order stays.
            Some(route) if route.urgent_byte_count > 0 => {
                let sent_bytes = MAX_URGENT_BYTES - route.urgent_byte_count;
                route.urgent_byte_count = route.urgent_byte_count.saturating_sub(body.len());
                match route.is_congested && sent_bytes < MAX_INTERACTIVE_BYTES {
                    true => Priority::Interactive,
                    false => Priority::CatchUp,
                }
            }
            _ => Priority::File,
        };
        let output = FileOutput::Transmit {
            link,
            priority,
            message: encode_message(id, kind, body),
            is_forwarded,
        };
        self.outputs.push_back((id, output));
    }

    fn emit_event(&mut self, id: RouteId, event: RouteEvent) {
        self.outputs.push_back((id, FileOutput::Event(event)));
    }
}
