//! Connects the file router to the links: where queries go, and how much may be queued.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::{GroupId, Secret, Topic, UserId};
use shardfeed_sync::{
    LinkId, PeerInfo, Priority, TokenBucket,
    files::{FileOutput, FileRouter, RouteId, Scope},
    link::Protocol,
};

use super::{Engine, Output, channels::Content};
use crate::{Error, Result};

/// The most file bytes queued on one link, and on all links. A route that exceeds either is closed.
const MAX_LINK_QUEUE_BYTES: usize = 8 << 20;
const MAX_TOTAL_QUEUE_BYTES: usize = 64 << 20;
/// Queries and requests are dropped while a link has this many interactive bytes queued.
const MAX_CONTROL_QUEUE_BYTES: usize = 128 * 1024;
/// The budget for copies of broadcast queries. With 4,000 links it allows one query per 40 s.
const BROADCAST_COPIES_PER_SECOND: u64 = 100;
const BROADCAST_BURST_COPIES: u64 = 10_000;

/// What the handler of a route asks of the engine. See the methods of [`FileRouter`].
pub(crate) enum RouteCommand {
    StartQuery {
        scope: Scope,
        body: Vec<u8>,
        excluded_links: Vec<LinkId>,
    },
    ForwardQuery {
        scope: Scope,
        body: Vec<u8>,
        is_intercepted: bool,
    },
    AcceptQuery,
    SendRequests(Vec<Vec<u8>>),
    SendResponse(Vec<u8>),
    Close,
}

/// What a member needs to exchange a group's files in the current epoch.
pub(crate) struct GroupAccess {
    pub(crate) group_id: GroupId,
    pub(crate) scope: Scope,
    pub(crate) key: Secret,
}

pub(super) struct Files {
    pub(super) router: FileRouter,
    relay_links: BTreeSet<LinkId>,
    broadcast_tokens: TokenBucket,
    /// An upper bound of each link's queued file bytes, and their sum.
    queued_bytes: BTreeMap<LinkId, usize>,
    total_queued_bytes: usize,
}

impl Files {
    pub(super) fn new() -> Self {
        Self {
            router: FileRouter::default(),
            relay_links: BTreeSet::new(),
            broadcast_tokens: TokenBucket::new(BROADCAST_COPIES_PER_SECOND, BROADCAST_BURST_COPIES),
            queued_bytes: BTreeMap::new(),
            total_queued_bytes: 0,
        }
    }

    pub(super) fn handle_link_up(&mut self, link: LinkId, peer: &PeerInfo) {
        self.router
            .handle_link_up(link, peer.is_relay && peer.is_pinned);
        if peer.is_relay {
            self.relay_links.insert(link);
        }
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        self.router.handle_link_down(link);
        self.relay_links.remove(&link);
        self.total_queued_bytes -= self.queued_bytes.remove(&link).unwrap_or(0);
    }
}

impl Engine {
    pub(crate) fn get_group_access(&mut self, group_id: GroupId) -> Result<GroupAccess> {
        let key = self.call(|app| app.derive_file_key(group_id))?;
        let channel = self.channels.subscribed.get(&Topic::Group(group_id));
        match key.zip(channel.and_then(|channel| self.router.get_channel_scope(*channel))) {
            Some((key, scope)) => Ok(GroupAccess {
                group_id,
                scope,
                key,
            }),
            None => Err(Error::Conflict(format!(
                "this device is waiting for the current key of group {group_id}"
            ))),
        }
    }

    /// Returns this device's access to the group that `scope` addresses, if it is a member.
    pub(crate) fn find_group_access(&mut self, scope: Scope) -> Option<GroupAccess> {
        if let Content::Topic(subscription) = self
            .channels
            .get_content(self.router.find_scope_channel(scope)?)?
            && let Topic::Group(group_id) = subscription.topic
        {
            return self.get_group_access(group_id).ok();
        }
        None
    }

    pub(crate) fn list_relay_links(&self) -> Vec<LinkId> {
        self.files.relay_links.iter().copied().collect()
    }

    /// Whether this node is a relay that reaches a device of `author` without another relay.
    pub(crate) fn is_access_relay(&self, author: UserId) -> bool {
        self.app.config.is_relay
            && self
                .router
                .iter_scope_links(Scope::Author(author))
                .chain(self.replicator.list_sharing_links(&Topic::Inbox(author)))
                .any(|link| !self.files.relay_links.contains(&link))
    }

    pub(crate) fn handle_route_command(&mut self, route: RouteId, command: RouteCommand) {
        let now = self.app.now;
        match command {
            RouteCommand::StartQuery {
                scope,
                body,
                excluded_links,
            } => {
                let mut links = self.select_query_links(scope, true);
                links.retain(|link| !excluded_links.contains(link));
                self.files
                    .router
                    .start_query(now, route, scope, &body, &links);
            }
            RouteCommand::ForwardQuery {
                scope,
                body,
                is_intercepted,
            } => {
                let links = self.select_query_links(scope, false);
                self.files
                    .router
                    .forward_query(route, scope, &body, &links, is_intercepted);
            }
            RouteCommand::AcceptQuery => self.files.router.accept_query(now, route),
            RouteCommand::SendRequests(bodies) => {
                for body in bodies {
                    self.files.router.send_request(now, route, &body);
                }
            }
            RouteCommand::SendResponse(body) => self.files.router.send_response(route, &body),
            RouteCommand::Close => self.files.router.close_route(route),
        }
    }

    fn select_query_links(&mut self, scope: Scope, is_own_query: bool) -> Vec<LinkId> {
        let mut links: BTreeSet<_> = self.router.iter_scope_links(scope).collect();
        let (topic, is_for_all_links) = match scope {
            // A device also asks its neighbours, which may have fetched the file already.
            Scope::Author(user_id) => (
                Some(Topic::Inbox(user_id)),
                is_own_query && !self.app.config.is_relay,
            ),
            Scope::Channel(_) => (
                self.find_group_access(scope)
                    .map(|access| Topic::Group(access.group_id)),
                false,
            ),
            Scope::Broadcast => (None, self.files.broadcast_tokens.has_tokens(self.app.now)),
        };
        if let Some(topic) = topic {
            links.extend(self.replicator.list_sharing_links(&topic));
        }
        if is_for_all_links {
            links.extend(self.connections.list_links());
            self.files
                .broadcast_tokens
                .consume_tokens(self.app.now, links.len() as u64);
        } else if !matches!(scope, Scope::Channel(_)) {
            links.extend(&self.files.relay_links);
        }
        // Failing to queue one copy would close the route on every link.
        links
            .into_iter()
            .filter(|link| self.has_file_queue_capacity(*link, Priority::Interactive))
            .collect()
    }

    /// Queues the file router's messages on their links and passes its events to the driver.
    pub(super) fn flush_file_outputs(&mut self) {
        while let Some((route, output)) = self.files.router.poll_output() {
            match output {
                FileOutput::Event(event) => self.outputs.push_back(Output::Route(route, event)),
                FileOutput::Transmit {
                    link,
                    priority,
                    message,
                    is_forwarded,
                } => {
                    let is_allowed = !is_forwarded
                        || self
                            .router
                            .admit_forwarded_bytes(self.app.now, message.len());
                    if !(is_allowed && self.queue_file_message(link, priority, message)) {
                        self.files.router.close_route(route);
                    }
                }
            }
        }
    }

    fn queue_file_message(&mut self, link: LinkId, priority: Priority, message: Vec<u8>) -> bool {
        if !self.has_file_queue_capacity(link, priority) {
            return false;
        }
        let Some(state) = self.links.get_link_mut(link) else {
            return false;
        };
        let result = state.send_message(priority, Protocol::File, message);
        let queued_bytes = state.get_queued_bytes(Priority::File);
        self.files.total_queued_bytes += queued_bytes;
        self.files.total_queued_bytes -= self
            .files
            .queued_bytes
            .insert(link, queued_bytes)
            .unwrap_or(0);
        result.is_ok()
    }

    fn has_file_queue_capacity(&mut self, link: LinkId, priority: Priority) -> bool {
        let get_queued_bytes = |link| {
            self.links
                .get_link(link)
                .map_or(0, |state| state.get_queued_bytes(priority))
        };
        if self.connections.get_peer(link).is_none() {
            return false;
        }
        if priority != Priority::File {
            return get_queued_bytes(link) < MAX_CONTROL_QUEUE_BYTES;
        }
        if self.files.total_queued_bytes >= MAX_TOTAL_QUEUE_BYTES {
            self.files.queued_bytes.retain(|link, queued_bytes| {
                *queued_bytes = get_queued_bytes(*link);
                *queued_bytes > 0
            });
            self.files.total_queued_bytes = self.files.queued_bytes.values().sum();
        }
        // An empty queue always takes one block, so peers that stop reading cannot block the others.
        let limit = if self.files.total_queued_bytes < MAX_TOTAL_QUEUE_BYTES {
            MAX_LINK_QUEUE_BYTES
        } else {
            1
        };
        get_queued_bytes(link) < limit
    }
}
