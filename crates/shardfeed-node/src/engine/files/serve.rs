//! Answers or forwards the queries of other nodes.

use shardfeed_core::blob::{BlobSeal, Block};
use shardfeed_core::{BlobId, GroupId, Topic};
use shardfeed_store::BlobArea;
use shardfeed_sync::files::{QueryHeader, RouteEvent, RouteId, Scope};

use super::comparisons::InventoryScope;
use super::download::Source;
use super::message::{Audience, Codec, KeepQuery, KeepTarget, MaskedId, Query, apply_id_mask};
use crate::app::attachments::{
    EntryAddress, Keeper, LocalCopy, MAX_REPLICA_BYTES, OWN_DEVICE_TAG, ReaderRelation, ReaderTag,
    Reference,
};
use crate::engine::{Engine, log_failure};
use crate::{App, Result};

/// The most files that are fetched for keeping at one time: for one log, for one topic and in all.
/// A download that has lost its holder counts only toward the last two.
const LOG_RETENTION_COUNT_MAX: usize = 4;
const TOPIC_RETENTION_COUNT_MAX: usize = 64;
const RETENTION_COUNT_MAX: usize = 2048;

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
    Candidate(KeepQuery, EntryAddress, Option<MaskedId>),
    /// Fetches the file, and responds once it is durable.
    Keeper(EntryAddress, KeepTarget),
}

impl Engine {
    pub(super) fn handle_served_event(&mut self, route: RouteId, event: RouteEvent) {
        let served = match (event, self.files.served.remove(&route)) {
            (RouteEvent::Query(header, body), _) => self.handle_query(route, header, &body),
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
        log_failure(
            "evict kept files",
            self.app
                .evict_partial_files(u64::MAX)
                .and(self.app.evict_replicas()),
        );
        let is_durable = is_durable && self.app.store.get_blobs().has_durable_copy(blob_id);
        let is_waiting = |_: &RouteId, served: &mut ServedRoute| {
            matches!(served.role, Role::Keeper(..)) && served.copy.get_blob_id() == blob_id
        };
        for (route, served) in Vec::from_iter(self.files.served.extract_if(.., is_waiting)) {
            match served.role {
                Role::Keeper(entry, target) if is_durable => {
                    self.confirm_copy(route, &served, entry, target)
                }
                _ => self.files.routes.router.close_route(route),
            }
        }
        self.files.replication.handle_retained(blob_id, is_durable);
        self.files.comparisons.handle_retained(blob_id);
    }

    pub(super) fn handle_inventory_event(
        &mut self,
        route: RouteId,
        codec: Codec,
        scope: InventoryScope,
        event: RouteEvent,
    ) {
        if let RouteEvent::Message(body) = event
            && self.is_codec_current(&codec)
            && let Some((request, _)) = codec.decode_body(&body)
            && let Ok(page) = self.answer_inventory_request(scope, &request)
        {
            let channel_tag = (self.get_own_channel_tag())
                .filter(|_| matches!(scope, InventoryScope::Topic(Topic::User(_))));
            let response = codec.encode_body(&page, channel_tag.as_slice().as_flattened());
            self.files
                .routes
                .router
                .send_response(self.app.now, route, &response);
            self.files.served_inventories.insert(route, (codec, scope));
        } else {
            self.files.routes.router.close_route(route);
        }
    }

    pub(super) fn close_served_routes(&mut self, blob_ids: &[BlobId]) {
        let is_deleted =
            |_: &RouteId, served: &mut ServedRoute| blob_ids.contains(&served.copy.get_blob_id());
        for (route, _) in self.files.served.extract_if(.., is_deleted) {
            self.files.routes.router.close_route(route);
        }
        // The authors that retain these routes then compare again, also if a loss message cannot reach them.
        if !blob_ids.is_empty() && !self.app.config.is_relay {
            for route in std::mem::take(&mut self.files.served_inventories).into_keys() {
                self.files.routes.router.close_route(route);
            }
        }
    }

    fn handle_query(
        &mut self,
        route: RouteId,
        header: QueryHeader,
        body: &[u8],
    ) -> Option<ServedRoute> {
        let (scope, mut intercepted) = (header.scope, None);
        match self.open_query(route, header, body) {
            Some((codec, Query::Fetch { blob_id, block }, suffix)) => {
                let (mut copy, seal) = (self.open_masked_copy(codec.audience, blob_id, &suffix))
                    .unwrap_or_else(|| self.open_requested_copy(codec.audience, blob_id));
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
            Some((codec, Query::Keep(query), suffix)) => {
                let (mut copy, _) = self.open_requested_copy(codec.audience, query.blob_id);
                if let Some(entry) = locate_entry(scope, codec.audience, &query)
                    && let Ok(Some(_)) = self.admit_copy(codec.audience, &query, entry, &mut copy)
                {
                    self.files.routes.router.accept_query(self.app.now, route);
                    return Some(ServedRoute {
                        codec,
                        copy,
                        role: Role::Candidate(query, entry, suffix.try_into().ok()),
                    });
                }
                // The author's own relay will accept once it has the entry, which spares the backhaul.
                if matches!(query.target, KeepTarget::Relay | KeepTarget::SecondRelay)
                    && self.app.config.is_relay
                {
                    return None;
                }
            }
            Some((codec, Query::FetchSealed { blob_id, block }, _)) => {
                let mut copy =
                    LocalCopy::for_sealed_id(self.app.store.get_blobs().clone(), blob_id);
                if let Audience::Mirrors(group_id) = codec.audience
                    && self
                        .app
                        .is_sealed_copy_kept(group_id, blob_id)
                        .is_ok_and(|is_kept| is_kept)
                    && copy.read_block(block).is_ok()
                {
                    self.files.routes.router.accept_query(self.app.now, route);
                    return Some(ServedRoute {
                        codec,
                        copy,
                        role: Role::Holder { seal: None },
                    });
                }
            }
            Some((codec, Query::Inventory(keeper), _)) => {
                if let Some(topic) = find_topic(scope, codec.audience)
                    && matches!(keeper, Keeper::Relay(_) | Keeper::Mirror(_))
                    && keeper == self.app.get_local_keeper(topic)
                {
                    self.files.routes.router.accept_query(self.app.now, route);
                    self.files
                        .served_inventories
                        .insert(route, (codec, InventoryScope::Topic(topic)));
                    return None;
                }
            }
            Some((codec, Query::ReaderInventory(tag), _)) => {
                if let Ok(Some(scope)) = self.find_reader_scope(scope, tag) {
                    self.files.routes.router.accept_query(self.app.now, route);
                    self.files.served_inventories.insert(route, (codec, scope));
                    return None;
                }
            }
            Some((codec, Query::MemberInventory { keeper, author }, _)) => {
                if let Audience::Members(group_id) = codec.audience
                    && self.app.get_own_keeper(group_id) == Keeper::Member(keeper)
                {
                    let scope = InventoryScope::GroupAuthor(group_id, author);
                    self.files.routes.router.accept_query(self.app.now, route);
                    self.files.served_inventories.insert(route, (codec, scope));
                    return None;
                }
            }
            Some((
                _,
                Query::TopicSize {
                    byte_count_max,
                    include_files,
                },
                _,
            )) if scope == Scope::Author(self.app.get_user_id()) => {
                log_failure(
                    "measure the public logs",
                    self.offer_topic_size(route, byte_count_max, include_files),
                );
                return None;
            }
            Some((_, Query::TopicSize { .. }, _)) | None => {}
        }
        let mut links = self.select_query_links(header, body, false);
        if header.is_deferrable && self.files.downloads.uploads.has_backlog() {
            links.retain(|link| {
                (self.connections.get_peer(*link)).is_some_and(|peer| peer.kind.is_peer_relay())
            });
        }
        let onward_route = self.pass_query(route, header, body, &links, intercepted.is_some());
        self.files.served.extend(onward_route.zip(intercepted));
        None
    }

    /// Returns the inventory with which this device answers for the reader with `tag`, if it does.
    fn find_reader_scope(&self, scope: Scope, tag: ReaderTag) -> Result<Option<InventoryScope>> {
        let topic = match (self.app.identify_reader(tag)?, scope) {
            (ReaderRelation::Unrelated, _) => return Ok(None),
            (ReaderRelation::RemovedDevice, _) => None,
            (ReaderRelation::ThisDevice, Scope::Author(author)) => Some(Topic::User(author))
                .filter(|topic| self.app.get_local_reader_tag(*topic) == Some(tag)),
            (ReaderRelation::ThisDevice, _) => self.app.find_reader_topic(tag)?,
        };
        Ok(Some(
            topic.map_or(InventoryScope::Empty, InventoryScope::Topic),
        ))
    }

    /// Masks or unmasks the id of the file with `alias`. Returns `None` unless this node is a member.
    pub(super) fn mask_id(
        &mut self,
        group_id: GroupId,
        alias: BlobId,
        id: [u8; 32],
    ) -> Option<[u8; 32]> {
        let (_, key) = self.get_group_access(Audience::Members(group_id)).ok()??;
        Some(apply_id_mask(&key, alias, id))
    }

    /// Opens a member's copy of the file that a query names by `alias` and `masked_id`.
    fn open_masked_copy(
        &mut self,
        audience: Audience,
        alias: BlobId,
        masked_id: &[u8],
    ) -> Option<(LocalCopy, Option<BlobSeal>)> {
        let Audience::Mirrors(group_id) = audience else {
            return None;
        };
        let blob_id = BlobId(self.mask_id(group_id, alias, masked_id.try_into().ok()?)?);
        let mut copy = self.open_copy(blob_id, Some(group_id));
        copy.read_block(Block::Header).ok()?;
        let references = self.app.list_blob_references(blob_id).ok()?;
        let seal = (references.iter())
            .filter(|reference| reference.entry.topic == Topic::Group(group_id))
            .filter_map(|reference| self.app.get_shown_entry(reference.entry).ok()?)
            .filter_map(|item| self.app.derive_blob_seal(&item, blob_id))
            .find(|seal| seal.derive_alias() == alias)?;
        Some((copy, Some(seal)))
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
        if !self.is_codec_current(&served.codec) {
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
                    self.app.record_forwarded_block(served.copy.get_blob_id());
                    let result = served.copy.insert_block(block, &bytes);
                    result
                        .inspect_err(|error| tracing::warn!(%error, "closing a file route"))
                        .ok()?;
                }
                (block, bytes)
            }
            &Role::Candidate(query, entry, masked_id) => {
                let result = self.start_keeping(route, &mut served, &query, entry, masked_id);
                return result.is_ok_and(|is_started| is_started).then_some(served);
            }
            Role::Keeper(..) => return None,
        };
        let response = served.codec.encode_body(&block, &bytes);
        self.files
            .routes
            .router
            .send_response(self.app.now, route, &response);
        Some(served)
    }

    fn start_keeping(
        &mut self,
        route: RouteId,
        served: &mut ServedRoute,
        query: &KeepQuery,
        entry: EntryAddress,
        masked_id: Option<MaskedId>,
    ) -> Result<bool> {
        let audience = served.codec.audience;
        let Some(reference) = self.admit_copy(audience, query, entry, &mut served.copy)? else {
            return Ok(false);
        };
        // Reading all of a larger file would delay everything else on this node.
        let durable_size = match served.copy.read_durable_size() {
            Some(size) if size > MAX_REPLICA_BYTES => Some(size),
            _ => served.copy.verify_durable_size(),
        };
        served.role = Role::Keeper(entry, query.target);
        if !matches!(audience, Audience::Mirrors(_)) {
            self.app
                .charge_file(reference.clone(), Some(durable_size.unwrap_or(query.size)))?;
        } else if durable_size.is_some() || self.has_capacity_to_keep(&reference, query.size)? {
            // An upload that never ends must not take quota, so a mirror charges only complete files.
            self.app.save_reference(&reference)?;
            self.app.charge_sealed_copy(reference.blob_id)?;
        } else {
            self.send_keeper(route, &served.codec, None, &[]);
            return Ok(true);
        }
        if durable_size.is_some() {
            self.confirm_copy(route, served, entry, query.target);
            return Ok(true);
        }
        let author = match entry.topic {
            Topic::User(author) => Some(author),
            _ => None,
        };
        let source = Source {
            audience,
            blob_id: query.blob_id,
            masked_id,
            keep_route: Some(route),
            is_brief: false,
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
            .retain_file(copy, source, entry, area, Some(query.size));
        Ok(true)
    }

    fn confirm_copy(
        &mut self,
        route: RouteId,
        served: &ServedRoute,
        entry: EntryAddress,
        target: KeepTarget,
    ) {
        if target == KeepTarget::Relay {
            let request_copy = |app: &mut App| match app.get_shown_entry(entry)? {
                Some(item) => {
                    app.request_second_copy(app.load_reference(&item, served.copy.get_blob_id())?)
                }
                None => Ok(()),
            };
            log_failure("request a second copy", request_copy(&mut self.app));
        }
        let (topic, mut tags) = (entry.topic, Vec::new());
        if let Some(reader_tag) = self.app.get_local_reader_tag(topic) {
            let channel_tag = self.get_own_channel_tag();
            tags = [&reader_tag[..], channel_tag.as_slice().as_flattened()].concat();
        } else if topic == Topic::User(self.app.get_user_id()) {
            tags = OWN_DEVICE_TAG.to_vec();
        }
        let keeper = self.app.get_local_keeper(topic);
        self.send_keeper(route, &served.codec, Some(keeper), &tags);
    }

    fn has_capacity_to_keep(&self, reference: &Reference, size: u64) -> Result<bool> {
        Ok((reference.is_own || size <= MAX_REPLICA_BYTES)
            && self.app.has_capacity_for_file(reference, size)?)
    }

    /// Whether the limits on concurrent downloads allow one more for `entry`.
    fn has_retention_slot(&self, entry: &EntryAddress) -> bool {
        let (mut total_count, mut topic_count, mut log_count) = (0, 0, 0);
        for (download, other) in self.files.downloads.iter_retained() {
            total_count += 1;
            topic_count += usize::from(other.topic == entry.topic);
            log_count += usize::from(other.log_id == entry.log_id && !download.has_lost_holder());
        }
        total_count < RETENTION_COUNT_MAX
            && topic_count < TOPIC_RETENTION_COUNT_MAX
            && log_count < LOG_RETENTION_COUNT_MAX
    }

    fn send_keeper(&mut self, route: RouteId, codec: &Codec, keeper: Option<Keeper>, tags: &[u8]) {
        self.files.routes.router.send_response(
            self.app.now,
            route,
            &codec.encode_body(&keeper, tags),
        );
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
            (KeepTarget::Relay | KeepTarget::SecondRelay, _) if !self.app.config.is_relay => false,
            _ => self
                .app
                .read_attachments(&item)?
                .is_some_and(|blob_ids| blob_ids.contains(&query.blob_id)),
        };
        if !is_target || self.app.store.is_blocked(&item.log.author)? {
            return Ok(None);
        }
        let reference = self.app.load_reference(&item, copy.get_blob_id())?;
        let is_busy = !self.files.downloads.is_retaining(reference.blob_id)
            && !self.has_retention_slot(&entry);
        let is_admitted = copy.read_durable_size().is_some()
            || !is_busy
                && (matches!(audience, Audience::Mirrors(_))
                    || self.has_capacity_to_keep(&reference, query.size)?);
        Ok(is_admitted.then_some(reference))
    }
}

fn find_topic(scope: Scope, audience: Audience) -> Option<Topic> {
    match scope {
        Scope::Author(author) => Some(Topic::User(author)),
        _ => audience.get_group_id().map(Topic::Group),
    }
}

fn locate_entry(scope: Scope, audience: Audience, query: &KeepQuery) -> Option<EntryAddress> {
    Some(EntryAddress {
        topic: find_topic(scope, audience)?,
        log_id: query.log_id,
        sequence: query.sequence,
    })
}
