//! Merges the routes of all requesters of one file into one route toward its holder.
//!
//! Equal queries name the same file, and equal requests have equal responses. A node therefore needs no key
//! to send each of them once. It cannot verify a response, so a requester that gets an invalid one asks again unmerged.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hashlink::LinkedHashMap;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant};

use super::wire::Kind;
use super::{FileOutput, FileRouter, Hop, MAX_WINDOW, QueryHeader, RouteEvent, RouteId, Scope};
use crate::LinkId;

/// A link gets an equal query at most this often. It is below the first interval of a requester's queries.
const QUERY_SUPPRESSION_DURATION: Duration = Duration::from_millis(900);
/// The most bytes of responses in memory.
const MAX_RELAY_RESPONSE_BYTES: usize = 32 << 20;
const MAX_DEVICE_RESPONSE_BYTES: usize = 4 << 20;
/// What a response costs in memory beyond its request and its body.
const RESPONSE_OVERHEAD_BYTES: usize = 128;
/// The most files that a relay keeps for later requesters. Each takes one of the routes of its holder's link.
const MAX_IDLE_FILE_COUNT: usize = 256;

/// Names the file of a mergeable query.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileTag(pub Hash);

impl FileTag {
    /// Computes the tag of a query's `body`. A private body is sealed under the key of the current epoch.
    pub fn from_query(scope: Scope, body: &[u8]) -> Self {
        let channel_tag = match scope {
            Scope::Channel(tag) => tag,
            Scope::Author(_) | Scope::Broadcast => [0; 32],
        };
        Self(compute_hash("file tag", &[&channel_tag, body]))
    }
}

/// A query that this node sent on behalf of the requesters.
struct Search {
    route: RouteId,
    header: QueryHeader,
    links: Vec<LinkId>,
    sent_at: Instant,
}

struct MergedFile {
    scope: Scope,
    searches: Vec<Search>,
    /// The route toward the holder, and its first link.
    source: Option<(RouteId, LinkId)>,
    /// The routes of the requesters, each with its unanswered requests in order.
    requesters: BTreeMap<RouteId, VecDeque<Vec<u8>>>,
    /// The unanswered requests on the route toward the holder, in order.
    pending_requests: VecDeque<Vec<u8>>,
    /// By request, oldest first.
    responses: LinkedHashMap<Vec<u8>, Vec<u8>>,
    response_bytes: usize,
}

fn measure_response(request: &[u8], response: &[u8]) -> usize {
    request.len() + response.len() + RESPONSE_OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) struct MergedFiles {
    files: BTreeMap<FileTag, MergedFile>,
    /// The files without a requester, least recently used first.
    idle_tags: VecDeque<FileTag>,
    response_bytes: usize,
}

impl FileRouter {
    /// Merges the query of route `id` with the equal ones. Unless a holder is known, it goes to those of `links` that
    /// have not just had it, on the new route `search_id`. Returns whether that route exists; see
    /// [`Self::forward_query`] for `is_intercepted`.
    pub fn merge_query(
        &mut self,
        now: Instant,
        (id, search_id): (RouteId, RouteId),
        header: QueryHeader,
        body: &[u8],
        links: &[LinkId],
        is_intercepted: bool,
    ) -> bool {
        let tag = FileTag::from_query(header.scope, body);
        let Some(route) = (self.routes.get_mut(&id)).filter(|route| route.holder.is_none()) else {
            return false;
        };
        let (requester, hop_count) = (route.requester, route.hop_count);
        let file = self.merged.files.entry(tag).or_insert_with(|| MergedFile {
            scope: header.scope,
            searches: Vec::new(),
            source: None,
            requesters: BTreeMap::new(),
            pending_requests: VecDeque::new(),
            responses: LinkedHashMap::new(),
            response_bytes: 0,
        });
        if (file.source).is_some_and(|(_, link)| requester == Hop::Link(link)) {
            // The holder's own side searches, so its copy may be damaged.
            self.forward_query(id, header, body, links, false);
            return false;
        }
        route.file_tag = Some(tag);
        file.requesters.entry(id).or_default();
        if let Some((_, link)) = file.source {
            self.merged.idle_tags.retain(|idle_tag| *idle_tag != tag);
            self.offer_merged_file(now, id, link);
            return false;
        }
        let recent_searches = file.searches.iter().filter(|search| {
            (search.header.scope, search.header.reach) == (header.scope, header.reach)
                && now - search.sent_at < QUERY_SUPPRESSION_DURATION
        });
        let is_new = |link: &LinkId| {
            Hop::Link(*link) != requester
                && (recent_searches.clone()).all(|search| search.links.binary_search(link).is_err())
        };
        let mut links = Vec::from_iter(links.iter().copied().filter(is_new));
        if links.is_empty() {
            return false;
        }
        links.sort_unstable();
        file.searches.push(Search {
            route: search_id,
            header,
            links: links.clone(),
            sent_at: now,
        });
        let search = self.insert_route(now, search_id, requester, header, hop_count);
        (search.requester, search.file_tag) = (Hop::Merged, Some(tag));
        self.forward_query(search_id, header, body, &links, is_intercepted);
        // The requests of all requesters share the route, and each response is counted when it is passed on.
        if let Some(search) = self.routes.get_mut(&search_id) {
            search.is_own = true;
        }
        true
    }

    /// Iterates over the scopes of the merged files, with repetitions.
    pub fn iter_merged_scopes(&self) -> impl Iterator<Item = Scope> {
        self.merged.files.values().map(|file| file.scope)
    }

    /// Drops the merged files of `scope`, and their responses that [`Self::poll_output`] has yet to return.
    pub fn close_merged_scope(&mut self, scope: Scope) {
        let files = (self.merged.files.iter()).filter(|(_, file)| file.scope == scope);
        for tag in Vec::from_iter(files.map(|(tag, _)| *tag)) {
            let requesters = &self.merged.files[&tag].requesters;
            self.outputs.retain(|(id, output)| {
                !matches!(output, FileOutput::Transmit { .. }) || !requesters.contains_key(id)
            });
            self.close_merged_file(tag);
        }
    }

    /// The search on route `id` has found a holder behind `link`.
    pub(super) fn connect_merged_file(&mut self, now: Instant, id: RouteId, link: LinkId) {
        let Some((_, file)) = self.find_merged_file(id) else {
            return;
        };
        file.source = Some((id, link));
        let searches = std::mem::take(&mut file.searches);
        let requester_ids = Vec::from_iter(file.requesters.keys().copied());
        for search in searches.iter().filter(|search| search.route != id) {
            self.close_route(search.route);
        }
        for requester_id in requester_ids {
            self.offer_merged_file(now, requester_id, link);
        }
    }

    pub(super) fn handle_merged_request(&mut self, now: Instant, id: RouteId, request: &[u8]) {
        if let Some((tag, file)) = self.find_merged_file(id)
            && let Some(requests) = file.requesters.get_mut(&id)
        {
            requests.push_back(request.to_vec());
            self.serve_requester(now, tag, id);
        }
    }

    pub(super) fn handle_merged_response(&mut self, now: Instant, id: RouteId, response: &[u8]) {
        let Some((tag, file)) = self.find_merged_file(id) else {
            return;
        };
        let Some(request) = file.pending_requests.pop_front() else {
            return;
        };
        let byte_count = measure_response(&request, response);
        file.responses.insert(request, response.to_vec());
        file.response_bytes += byte_count;
        let waiting = (file.requesters.iter()).filter(|(_, requests)| !requests.is_empty());
        let requester_ids = Vec::from_iter(waiting.map(|(id, _)| *id));
        self.merged.response_bytes += byte_count;
        for requester_id in requester_ids {
            self.serve_requester(now, tag, requester_id);
        }
        self.evict_responses();
    }

    /// Called after the route `id` of the file `tag` was removed.
    pub(super) fn detach_merged_route(&mut self, tag: FileTag, id: RouteId) {
        let Some(file) = self.merged.files.get_mut(&tag) else {
            return;
        };
        file.searches.retain(|search| search.route != id);
        let source_id = file.source.map(|(source_id, _)| source_id);
        let was_last = file.requesters.remove(&id).is_some() && file.requesters.is_empty();
        // An owner that intercepts the responses has its own cache.
        let is_reusable = self.is_relay
            && file.pending_requests.is_empty()
            && !file.responses.is_empty()
            && (source_id.and_then(|id| self.routes.get(&id)))
                .is_some_and(|source| !source.is_intercepted);
        if was_last && is_reusable {
            self.merged.idle_tags.push_back(tag);
            if self.merged.idle_tags.len() > MAX_IDLE_FILE_COUNT {
                self.close_merged_file(self.merged.idle_tags[0]);
            }
        } else if was_last || source_id == Some(id) {
            self.close_merged_file(tag);
        }
    }

    fn find_merged_file(&mut self, id: RouteId) -> Option<(FileTag, &mut MergedFile)> {
        let tag = self.routes.get(&id)?.file_tag?;
        Some((tag, self.merged.files.get_mut(&tag)?))
    }

    fn offer_merged_file(&mut self, now: Instant, id: RouteId, source_link: LinkId) {
        match self.routes.get(&id).map(|route| route.requester) {
            Some(requester) if requester == Hop::Link(source_link) => self.close_route(id),
            requester => {
                self.handle_offer(now, id, Hop::Merged);
                if requester == Some(Hop::Local) {
                    self.emit_event(id, RouteEvent::Connected(source_link));
                }
            }
        }
    }

    /// Answers the requests of route `id` in order, and requests the missing responses from the holder.
    fn serve_requester(&mut self, now: Instant, tag: FileTag, id: RouteId) {
        while let Some(file) = self.merged.files.get_mut(&tag)
            && let Some((source_id, _)) = file.source
            && let Some(requests) = file.requesters.get_mut(&id)
        {
            let is_missing = |request: &&Vec<u8>| {
                !file.responses.contains_key(*request) && !file.pending_requests.contains(request)
            };
            if let Some(response) = requests.front().and_then(|first| file.responses.get(first)) {
                let response = response.clone();
                requests.pop_front();
                self.handle_response(now, id, Hop::Merged, &response);
            } else if file.pending_requests.len() < MAX_WINDOW
                && let Some(request) = requests.iter().find(is_missing).cloned()
            {
                file.pending_requests.push_back(request.clone());
                self.handle_request(now, source_id, Hop::Merged, Kind::Request, &request);
            } else {
                return;
            }
        }
    }

    /// Drops idle files, and then the oldest responses of the largest file.
    fn evict_responses(&mut self) {
        let max_bytes = match self.is_relay {
            true => MAX_RELAY_RESPONSE_BYTES,
            false => MAX_DEVICE_RESPONSE_BYTES,
        };
        while self.merged.response_bytes > max_bytes {
            if let Some(&tag) = self.merged.idle_tags.front() {
                self.close_merged_file(tag);
            } else if let Some(file) =
                (self.merged.files.values_mut()).max_by_key(|file| file.response_bytes)
                && let Some((request, response)) = file.responses.pop_front()
            {
                file.response_bytes -= measure_response(&request, &response);
                self.merged.response_bytes -= measure_response(&request, &response);
            }
        }
    }

    fn close_merged_file(&mut self, tag: FileTag) {
        self.merged.idle_tags.retain(|idle_tag| *idle_tag != tag);
        let Some(file) = self.merged.files.remove(&tag) else {
            return;
        };
        self.merged.response_bytes -= file.response_bytes;
        let search_ids = file.searches.iter().map(|search| search.route);
        let source_id = file.source.map(|(id, _)| id);
        for id in (file.requesters.into_keys().chain(search_ids)).chain(source_id) {
            self.close_route(id);
        }
    }
}
