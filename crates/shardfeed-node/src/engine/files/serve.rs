//! Answers or forwards the queries of other nodes.

use shardfeed_core::blob::{BlobSeal, Block};
use shardfeed_core::{BlobId, Topic};
use shardfeed_store::BlobArea;
use shardfeed_sync::files::{RouteEvent, RouteId, Scope};

use super::download::Source;
use super::message::{Audience, Codec, KeepQuery, KeepTarget, Query};
use crate::Result;
use crate::app::attachments::{EntryAddress, Keeper, LocalCopy, Reference};
use crate::engine::{Engine, log_failure};

/// The most files that are fetched for keeping at one time, for one topic and in all.
const TOPIC_RETENTION_COUNT_MAX: usize = 4;
const RETENTION_COUNT_MAX: usize = 256;

pub(super) struct ServedRoute {
    codec: Codec,
    copy: LocalCopy,
    role: Role,
}

enum Role {
    /// Answers requests, under `seal` if the requester is a mirror.
    Holder { seal: Option<BlobSeal> },
    /// Caches the public blocks that pass through, so that their holder uploads them only once.
    Cache,
    /// Offered to keep the file, and waits for the request.
    Candidate(KeepQuery, EntryAddress),
    /// Fetches the file, and responds once it is durable.
    Keeper,
}

impl Engine {
    pub(super) fn handle_served_event(&mut self, route: RouteId, event: RouteEvent) {
        let served = match (event, self.files.served.remove(&route)) {
            (RouteEvent::Query(scope, body), _) => self.handle_query(route, scope, &body),
            (RouteEvent::Message(body), Some(served)) => {
                let served = self.handle_served_message(route, served, &body);
                if served.is_none() {
                    self.files.routes.router.close_route(route);
                }
                served
            }
            _ => None,
        };
        self.files
            .served
            .extend(served.map(|served| (route, served)));
    }

    /// Reports to every node that waits for it whether `blob_id` has become durable here.
    pub(super) fn handle_retained(&mut self, blob_id: BlobId, is_durable: bool) {
        log_failure("charge a file", self.app.charge_sealed_copy(blob_id));
        let is_waiting = |_: &RouteId, served: &mut ServedRoute| {
            matches!(served.role, Role::Keeper) && served.copy.get_blob_id() == blob_id
        };
        for (route, served) in Vec::from_iter(self.files.served.extract_if(.., is_waiting)) {
            if is_durable {
                self.confirm_copy(route, &served.codec);
            } else {
                self.files.routes.router.close_route(route);
            }
        }
        self.files.replication.handle_retained(blob_id, is_durable);
        let active_ids = Vec::from_iter(
            self.files
                .downloads
                .iter_retained()
                .map(|(blob_id, _)| blob_id),
        );
        log_failure(
            "evict kept files",
            self.app
                .evict_partial_files(&active_ids)
                .and(self.app.evict_replicas()),
        );
    }

    pub(super) fn close_served_routes(&mut self, blob_ids: &[BlobId]) {
        let is_deleted =
            |_: &RouteId, served: &mut ServedRoute| blob_ids.contains(&served.copy.get_blob_id());
        for (route, _) in self.files.served.extract_if(.., is_deleted) {
            self.files.routes.router.close_route(route);
        }
    }

    fn handle_query(&mut self, route: RouteId, scope: Scope, body: &[u8]) -> Option<ServedRoute> {
        let mut intercepted = None;
        match self.open_query(route, scope, body) {
            Some((codec, Query::Fetch { blob_id, block })) => {
                let (mut copy, seal) = self.open_requested_copy(codec.audience, blob_id);
                let is_complete = !matches!(codec.audience, Audience::Mirrors(_))
                    || seal.is_some()
                    || copy.read_durable_size().is_some();
                if is_complete && copy.has_last_block() && copy.read_block(block).is_ok() {
                    self.files.replication.handle_demand(copy.get_blob_id());
                    self.files.routes.router.accept_query(self.app.now, route);
                    return Some(ServedRoute {
                        codec,
                        copy,
                        role: Role::Holder { seal },
                    });
                }
                if self.app.config.is_relay && codec.audience == Audience::Public {
                    self.app.request_attachment_scan();
                    intercepted = Some(ServedRoute {
                        codec,
                        copy,
                        role: Role::Cache,
                    });
                }
            }
            Some((codec, Query::Keep(query))) => {
                let (mut copy, _) = self.open_requested_copy(codec.audience, query.blob_id);
                if let Some(entry) = locate_entry(scope, codec.audience, &query)
                    && let Ok(Some(_)) = self.admit_copy(codec.audience, &query, entry, &mut copy)
                {
                    self.files.routes.router.accept_query(self.app.now, route);
                    return Some(ServedRoute {
                        codec,
                        copy,
                        role: Role::Candidate(query, entry),
                    });
                }
                // The author's own relay will accept once it has the entry, which spares the backhaul.
                if query.target == KeepTarget::Relay && self.app.config.is_relay {
                    return None;
                }
            }
            None => {}
        }
        let links = self.select_query_links(scope, false);
        self.files
            .routes
            .router
            .forward_query(route, scope, body, &links, intercepted.is_some());
        intercepted
    }

    fn open_requested_copy(
        &self,
        audience: Audience,
        blob_id: BlobId,
    ) -> (LocalCopy, Option<BlobSeal>) {
        let Audience::Mirrors(group_id) = audience else {
            return (self.open_copy(blob_id, audience.get_group_id()), None);
        };
        match self.files.replication.find_alias(group_id, blob_id) {
            Some((blob_id, seal)) => (self.open_copy(blob_id, Some(group_id)), Some(seal)),
            None => (
                LocalCopy::for_alias(self.app.store.get_blobs().clone(), blob_id, group_id),
                None,
            ),
        }
    }

    /// Returns `None` if the route must close.
    fn handle_served_message(
        &mut self,
        route: RouteId,
        mut served: ServedRoute,
        body: &[u8],
    ) -> Option<ServedRoute> {
        // A removal starts a new epoch, which ends the routes of the old one.
        if self.create_codec(served.codec.audience, route).ok()? != served.codec {
            return None;
        }
        let (block, bytes) = match &served.role {
            Role::Holder { seal } => {
                let (block, _) = served.codec.decode_body::<Block>(body)?;
                let mut bytes = served.copy.read_block(block).unwrap_or_default();
                if let Some(seal) = seal {
                    served.copy.apply_seal(seal, block, &mut bytes);
                }
                (block, bytes)
            }
            Role::Cache => {
                let (block, bytes) = served.codec.decode_body::<Block>(body)?;
                // In a resumed transfer the relay may not see the ancestors; only the requester verifies then.
                if !bytes.is_empty() && served.copy.load_ancestors(block).is_ok() {
                    let result = served.copy.insert_block(block, &bytes);
                    result
                        .inspect_err(|error| tracing::warn!(%error, "closing a file route"))
                        .ok()?;
                }
                (block, bytes)
            }
            &Role::Candidate(query, entry) => {
                let result = self.start_keeping(route, &mut served, &query, entry);
                return result.is_ok_and(|is_started| is_started).then_some(served);
            }
            Role::Keeper => return None,
        };
        let response = served.codec.encode_body(&block, &bytes);
        self.files.routes.router.send_response(route, &response);
        Some(served)
    }

    fn start_keeping(
        &mut self,
        route: RouteId,
        served: &mut ServedRoute,
        query: &KeepQuery,
        entry: EntryAddress,
    ) -> Result<bool> {
        let audience = served.codec.audience;
        let Some(reference) = self.admit_copy(audience, query, entry, &mut served.copy)? else {
            return Ok(false);
        };
        let durable_size = served.copy.read_durable_size();
        served.role = Role::Keeper;
        if !matches!(audience, Audience::Mirrors(_)) {
            self.app
                .charge_file(reference.clone(), Some(durable_size.unwrap_or(query.size)))?;
        } else if durable_size.is_some()
            || self.app.has_capacity_for_file(&reference, query.size)?
        {
            // An upload that never ends must not take quota, so a mirror charges only complete files.
            self.app.save_reference(&reference)?;
            self.app.charge_sealed_copy(reference.blob_id)?;
        } else {
            self.send_keeper(route, &served.codec, None);
            return Ok(true);
        }
        if durable_size.is_some() {
            self.confirm_copy(route, &served.codec);
            return Ok(true);
        }
        let author = match entry.topic {
            Topic::User(author) => Some(author),
            _ => None,
        };
        let source = Source {
            audience,
            blob_id: query.blob_id,
            author,
        };
        let area = if reference.is_own {
            BlobArea::Own
        } else {
            BlobArea::Replica
        };
        let (copy, _) = self.open_requested_copy(audience, query.blob_id);
        self.files
            .downloads
            .retain_file(copy, source, entry.topic, area, query.size);
        Ok(true)
    }

    fn confirm_copy(&mut self, route: RouteId, codec: &Codec) {
        let keeper = match codec.audience {
            Audience::Mirrors(_) => Keeper::Mirror(self.app.get_user_id()),
            Audience::Public if self.app.config.is_relay => Keeper::Relay(self.get_peer_key()),
            Audience::Members(group_id) => self.app.get_own_keeper(group_id),
            Audience::Public => Keeper::Device,
        };
        self.send_keeper(route, codec, Some(keeper));
    }

    fn send_keeper(&mut self, route: RouteId, codec: &Codec, keeper: Option<Keeper>) {
        self.files
            .routes
            .router
            .send_response(route, &codec.encode_body(&keeper, &[]));
    }

    /// Returns the reference to save if this node is the query's target and has room for the file.
    /// A mirror without room answers too, so that the member stops asking.
    fn admit_copy(
        &mut self,
        audience: Audience,
        query: &KeepQuery,
        entry: EntryAddress,
        copy: &mut LocalCopy,
    ) -> Result<Option<Reference>> {
        let Some(item) = self.app.get_shown_entry(entry)? else {
            return Ok(None);
        };
        let is_target = match (query.target, audience) {
            // A mirror cannot read which files the entry names.
            (KeepTarget::Mirror(user_id), Audience::Mirrors(group_id)) => {
                user_id == self.app.get_user_id() && self.app.is_file_mirror(group_id)
            }
            (KeepTarget::Mirror(_), _) | (_, Audience::Mirrors(_)) => false,
            (KeepTarget::Relay, _) if !self.app.config.is_relay => false,
            _ => self
                .app
                .read_attachments(&item)?
                .is_some_and(|blob_ids| blob_ids.contains(&query.blob_id)),
        };
        if !is_target || self.app.store.is_blocked(&item.log.author)? {
            return Ok(None);
        }
        let reference = self.app.load_reference(&item, copy.get_blob_id())?;
        let retained = Vec::from_iter(self.files.downloads.iter_retained());
        let is_busy = retained
            .iter()
            .all(|(blob_id, _)| *blob_id != reference.blob_id)
            && (retained.len() >= RETENTION_COUNT_MAX
                || retained
                    .iter()
                    .filter(|(_, topic)| *topic == entry.topic)
                    .count()
                    >= TOPIC_RETENTION_COUNT_MAX);
        let is_admitted = copy.read_durable_size().is_some()
            || !is_busy
                && (matches!(audience, Audience::Mirrors(_))
                    || self.app.has_capacity_for_file(&reference, query.size)?);
        Ok(is_admitted.then_some(reference))
    }
}

fn locate_entry(scope: Scope, audience: Audience, query: &KeepQuery) -> Option<EntryAddress> {
    let topic = match scope {
        Scope::Author(author) => Topic::User(author),
        _ => Topic::Group(audience.get_group_id()?),
    };
    Some(EntryAddress {
        topic,
        log_id: query.log_id,
        sequence: query.sequence,
    })
}
