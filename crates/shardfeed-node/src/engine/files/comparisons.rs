//! Requests the inventories of other nodes.
//!
//! A device checks on each connection that its relay still keeps the files that it confirmed. A mirror
//! fetches the files that only the group's other mirrors keep. While no relay or mirror keeps a file, a
//! device compares with the follower or member that does, and retains that route. A rollback needs a
//! restart, which closes the route, so it compares again only after that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::codec::encode_value;
use shardfeed_core::group::Author;
use shardfeed_core::{BlobId, GroupId, Instant, PeerKey, Topic, UserId};
use shardfeed_store::BlobArea;
use shardfeed_sync::files::{RouteEvent, RouteId, Scope};
use shardfeed_sync::{LinkKind, PeerInfo};

use super::download::Source;
use super::inventory::{Difference, Inventory, InventoryPage, InventoryRequest, Item};
use super::message::{Audience, Codec, Query};
use crate::Result;
use crate::app::attachments::{
    Keeper, LocalCopy, MAX_REPLICA_BYTES, OWN_DEVICE_TAG, ReaderTag, Reference,
};
use crate::engine::Engine;

/// Comparisons start this far apart, which stays within a neighbour's limit on queries.
const START_INTERVAL: Duration = Duration::from_millis(50);
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay of a first attempt. It doubles with each further one.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(3600);
/// A device gives up on a relay that is not its neighbour after this many attempts.
const REMOTE_RELAY_ATTEMPT_COUNT: u32 = 4;
/// Lets a member's own upload to the other mirrors go first.
const MIRROR_DELAY: Duration = Duration::from_secs(10);
const ACTIVE_FETCH_COUNT_MAX: usize = 8;
/// Further files are queued by a later comparison.
const QUEUED_FETCH_COUNT_MAX: usize = 16_384;

/// The interval between the comparisons with one reader is this, or [`READER_INTERVAL_PER_TARGET`] for
/// each waiting comparison, which bounds idle traffic. Every member of a group may send such queries to
/// all others, so there each comparison counts once per member.
const READER_INTERVAL_MIN: Duration = Duration::from_secs(30);
const READER_INTERVAL_PER_TARGET: Duration = Duration::from_secs(5);
/// A reader without a channel that does not answer is sought by broadcast after [`READER_INTERVAL_MIN`],
/// and then at doubling intervals of up to this.
const BROADCAST_INTERVAL_MAX: Duration = Duration::from_secs(1920);

/// A user's topic and a relay or reader, or a group and a mirror or member.
type Target = (Topic, TargetId);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TargetId {
    Relay(PeerKey),
    Mirror(UserId),
    Reader(ReaderTag),
    Member(Author),
}

/// The files that a served inventory lists.
#[derive(Clone, Copy)]
pub(super) enum InventoryScope {
    Empty,
    Topic(Topic),
    /// Those of one user's entries in a group.
    GroupAuthor(GroupId, UserId),
}

#[derive(Clone, Copy, Default)]
struct Comparison {
    attempt_count: u32,
    /// See [`InventoryRequest::is_mutual`].
    is_mutual: bool,
    /// The size of the group, if the target is a member.
    member_count: u32,
}

struct Attempt {
    target: Target,
    comparison: Comparison,
    codec: Codec,
    offer_deadline: Option<Instant>,
    /// Set once the target has offered.
    progress: Option<(Inventory, InventoryRequest)>,
    /// Whether this mirror lacks a listed file or its entry, so that it has to compare again.
    is_incomplete: bool,
}

/// When a reader may next be sought by broadcast. New links do not change it, because every node of the
/// network receives a broadcast.
struct BroadcastSchedule {
    due_at: Instant,
    interval: Duration,
}

impl BroadcastSchedule {
    fn new(now: Instant) -> Self {
        Self {
            due_at: now + READER_INTERVAL_MIN,
            interval: READER_INTERVAL_MIN,
        }
    }

    /// Returns whether a broadcast is due, and if so schedules the next one.
    fn admit_broadcast(&mut self, now: Instant) -> bool {
        let is_due = self.due_at <= now;
        if is_due {
            self.due_at = now + self.interval;
            self.interval = BROADCAST_INTERVAL_MAX.min(self.interval * 2);
        }
        is_due
    }
}

#[derive(Default)]
pub(super) struct Comparisons {
    waiting: BTreeMap<Target, (Instant, Comparison)>,
    schedule: BTreeSet<(Instant, Target)>,
    attempts: BTreeMap<RouteId, Attempt>,
    /// The open routes of completed comparisons with readers and members.
    retained_routes: BTreeMap<RouteId, (Target, Comparison)>,
    /// Has the readers that have not answered since their route closed.
    broadcasts: BTreeMap<ReaderTag, BroadcastSchedule>,
    next_start_at: Instant,
    has_new_link: bool,
    had_relay_route: bool,
    /// Whether the comparisons with the members that confirmed files before this start are scheduled.
    has_listed_members: bool,
    new_relay_keys: BTreeSet<PeerKey>,
    queued_fetches: VecDeque<(Topic, Item)>,
    active_fetches: BTreeSet<BlobId>,
}

fn get_keeper((_, id): Target) -> Keeper {
    match id {
        TargetId::Relay(key) => Keeper::Relay(key),
        TargetId::Mirror(user_id) => Keeper::Mirror(user_id),
        TargetId::Reader(_) => Keeper::Device,
        TargetId::Member(author) => Keeper::Member(author),
    }
}

impl Comparisons {
    pub(super) fn owns_route(&self, route: RouteId) -> bool {
        self.attempts.contains_key(&route) || self.retained_routes.contains_key(&route)
    }

    fn has_retained_route(&self, target: Target) -> bool {
        (self.retained_routes.values()).any(|(other, _)| *other == target)
    }

    /// Compares with a reader or member that has confirmed a file, in order to retain a route to it.
    fn schedule_first_comparison(&mut self, now: Instant, target: Target) {
        if !self.has_retained_route(target) {
            self.schedule_comparison(target, now + RETRY_DELAY_MIN, Comparison::default());
        }
    }

    pub(super) fn handle_link_up(&mut self, peer: &PeerInfo) {
        self.has_new_link |= peer.kind != LinkKind::Downlink;
        self.new_relay_keys
            .extend(peer.kind.is_peer_relay().then_some(peer.key));
    }

    pub(super) fn handle_retained(&mut self, blob_id: BlobId) {
        self.active_fetches.remove(&blob_id);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        if self.has_new_link || self.can_start_fetch() {
            return Some(Instant::ZERO);
        }
        let next_start = (self.schedule.first()).map(|(due_at, _)| self.next_start_at.max(*due_at));
        let deadlines = self
            .attempts
            .values()
            .filter_map(|attempt| attempt.offer_deadline);
        deadlines.chain(next_start).min()
    }

    fn can_start_fetch(&self) -> bool {
        !self.queued_fetches.is_empty() && self.active_fetches.len() < ACTIVE_FETCH_COUNT_MAX
    }

    /// Compares with `target` no later than `due_at`.
    fn schedule_comparison(
        &mut self,
        target: Target,
        mut due_at: Instant,
        mut comparison: Comparison,
    ) {
        if let Some((previous_at, previous)) = self.waiting.get(&target) {
            self.schedule.remove(&(*previous_at, target));
            due_at = due_at.min(*previous_at);
            comparison.attempt_count = comparison.attempt_count.min(previous.attempt_count);
            comparison.is_mutual |= previous.is_mutual;
        }
        self.waiting.insert(target, (due_at, comparison));
        self.schedule.insert((due_at, target));
    }

    /// Schedules the next periodic comparison with a reader or a member.
    fn schedule_poll(&mut self, now: Instant, target: Target, comparison: Comparison) {
        let target_count = self.waiting.len() as u32 + 1;
        let interval = READER_INTERVAL_PER_TARGET * target_count * comparison.member_count.max(1);
        self.schedule_comparison(target, now + READER_INTERVAL_MIN.max(interval), comparison);
    }

    fn schedule_retry(&mut self, now: Instant, target: Target, mut comparison: Comparison) {
        match target.1 {
            TargetId::Member(_) => return self.schedule_poll(now, target, comparison),
            TargetId::Reader(_) if comparison.attempt_count > 0 => {
                comparison.attempt_count += 1;
                return self.schedule_poll(now, target, comparison);
            }
            _ => comparison.attempt_count += 1,
        }
        let delay = RETRY_DELAY_MIN * 2_u32.saturating_pow(comparison.attempt_count);
        self.schedule_comparison(target, now + delay.min(RETRY_DELAY_MAX), comparison);
    }

    fn insert_attempt(
        &mut self,
        now: Instant,
        (route, codec): (RouteId, Codec),
        target: Target,
        comparison: Comparison,
    ) {
        let attempt = Attempt {
            target,
            comparison,
            codec,
            offer_deadline: Some(now + OFFER_TIMEOUT),
            progress: None,
            is_incomplete: false,
        };
        self.attempts.insert(route, attempt);
    }

    fn pop_due(&mut self, now: Instant) -> Option<(Target, Comparison)> {
        (self.schedule.first()).filter(|(due_at, _)| self.next_start_at.max(*due_at) <= now)?;
        self.next_start_at = now + START_INTERVAL;
        let (_, target) = self.schedule.pop_first()?;
        Some((target, self.waiting.remove(&target)?.1))
    }
}

impl Engine {
    pub(super) fn advance_comparisons(&mut self) -> Result<()> {
        let now = self.app.now;
        let has_new_link = std::mem::take(&mut self.files.comparisons.has_new_link);
        let has_relay_route = self.router.has_relay_route();
        let had_relay_route =
            std::mem::replace(&mut self.files.comparisons.had_relay_route, has_relay_route);
        if self.app.take_start_hint_change() || has_new_link || has_relay_route && !had_relay_route
        {
            self.handle_new_paths()?;
        }
        for group_id in self.app.take_changed_inventories() {
            self.schedule_mirror_comparisons(Topic::Group(group_id), now + MIRROR_DELAY, true);
        }
        let is_expired = |_: &RouteId, attempt: &mut Attempt| {
            attempt
                .offer_deadline
                .is_some_and(|deadline| deadline <= now)
        };
        for (route, attempt) in
            Vec::from_iter(self.files.comparisons.attempts.extract_if(.., is_expired))
        {
            self.files.routes.router.close_route(route);
            self.files
                .comparisons
                .schedule_retry(now, attempt.target, attempt.comparison);
        }
        if let Some((target, comparison)) = self.files.comparisons.pop_due(now)
            && let Err(error) = self.start_comparison(target, comparison)
        {
            tracing::debug!(%error, "cannot request an inventory yet");
            self.files
                .comparisons
                .schedule_retry(now, target, comparison);
        }
        if self.files.comparisons.can_start_fetch()
            && let Some((topic, item)) = self.files.comparisons.queued_fetches.pop_front()
        {
            self.fetch_sealed_copy(topic, item)?;
        }
        Ok(())
    }

    /// Answers another node's `request` for this node's inventory of `scope`.
    pub(super) fn answer_inventory_request(
        &mut self,
        scope: InventoryScope,
        request: &InventoryRequest,
    ) -> Result<InventoryPage> {
        let (topic, author) = match scope {
            InventoryScope::Empty => return Ok(Inventory::from_iter([]).build_page(request)),
            InventoryScope::Topic(topic) => (topic, None),
            InventoryScope::GroupAuthor(group_id, author) => (Topic::Group(group_id), Some(author)),
        };
        let page = self.read_kept_inventory(topic, author)?.build_page(request);
        if request.is_mutual && page.bucket_mask != 0 {
            self.schedule_mirror_comparisons(topic, self.app.now + RETRY_DELAY_MIN, false);
        }
        Ok(page)
    }

    pub(super) fn handle_comparison_event(
        &mut self,
        route: RouteId,
        event: RouteEvent,
    ) -> Result<()> {
        let comparisons = &mut self.files.comparisons;
        if let Some((target, comparison)) = comparisons.retained_routes.remove(&route) {
            self.files.routes.router.close_route(route);
            if let TargetId::Reader(tag) = target.1 {
                (comparisons.broadcasts).insert(tag, BroadcastSchedule::new(self.app.now));
            }
            comparisons.schedule_poll(self.app.now, target, comparison);
            return Ok(());
        }
        let Some(mut attempt) = comparisons.attempts.remove(&route) else {
            return Ok(());
        };
        let (now, result) = (self.app.now, self.advance_attempt(&mut attempt, event));
        if let (Ok(true), Some((_, request))) = (&result, &attempt.progress) {
            let body = attempt.codec.encode_body(request, &[]);
            self.files.routes.router.send_request(now, route, &body);
            self.files.comparisons.attempts.insert(route, attempt);
            return Ok(());
        }
        let comparisons = &mut self.files.comparisons;
        if attempt.is_incomplete || result.is_err() {
            comparisons.schedule_retry(now, attempt.target, attempt.comparison);
        } else if let TargetId::Reader(_) | TargetId::Member(_) = attempt.target.1
            && !comparisons.has_retained_route(attempt.target)
        {
            if let TargetId::Reader(tag) = attempt.target.1 {
                comparisons.broadcasts.remove(&tag);
            }
            attempt.comparison.attempt_count = 0;
            (comparisons.retained_routes).insert(route, (attempt.target, attempt.comparison));
            self.files.routes.router.retain_route(now, route);
            return Ok(());
        }
        self.files.routes.router.close_route(route);
        result.map(drop)
    }

    /// Returns whether a request follows.
    fn advance_attempt(&mut self, attempt: &mut Attempt, event: RouteEvent) -> Result<bool> {
        match (event, &mut attempt.progress) {
            (RouteEvent::Connected(_), None) => {
                let inventory = self.read_expected_inventory(attempt.target)?;
                let request = inventory.build_request(attempt.comparison.is_mutual);
                (attempt.offer_deadline, attempt.progress) = (None, Some((inventory, request)));
                return Ok(true);
            }
            (RouteEvent::Message(body), Some((inventory, request))) => {
                if let Some((page, channel_tag)) = attempt.codec.decode_body(&body) {
                    if let TargetId::Reader(tag) = attempt.target.1
                        && !self.app.store.is_disk_nearly_full()
                    {
                        self.app.save_reader_scope(tag, &channel_tag)?;
                    }
                    (attempt.comparison.is_mutual, request.is_mutual) = (false, false);
                    let difference = inventory.compare_page(request, page);
                    attempt.is_incomplete |= self.apply_difference(attempt.target, &difference)?;
                    return Ok(!difference.is_last_page);
                }
            }
            _ => {}
        }
        attempt.is_incomplete = true;
        Ok(false)
    }

    /// A link has come up, or a relay has started or become reachable.
    fn handle_new_paths(&mut self) -> Result<()> {
        let (due_at, comparisons) = (self.app.now + RETRY_DELAY_MIN, &mut self.files.comparisons);
        let failed = (comparisons.waiting.iter())
            .filter(|(_, (_, comparison))| comparison.attempt_count > 0);
        let mut targets = BTreeSet::from_iter(failed.map(|(target, _)| *target));
        for attempt in comparisons.attempts.values_mut() {
            attempt.comparison.attempt_count = 0;
        }
        let new_keys = std::mem::take(&mut comparisons.new_relay_keys);
        let topic = Topic::User(self.app.get_user_id());
        // A query names this user, so it is not sent to phones that have no path to a relay.
        let references = match self.router.has_relay_route() || !new_keys.is_empty() {
            true => self.app.list_topic_references(true, Some(topic))?,
            false => Vec::new(),
        };
        for reference in references {
            let keys = reference.keepers.iter().filter_map(|keeper| match keeper {
                Keeper::Relay(key) => Some(*key),
                _ => None,
            });
            let is_on_neighbour =
                (keys.clone()).any(|key| self.files.routes.find_relay_link(key).is_some());
            let keys = keys.filter(|key| !is_on_neighbour || new_keys.contains(key));
            targets.extend(keys.map(|key| (topic, TargetId::Relay(key))));
        }
        let tags = self.app.list_reader_tags()?.into_iter();
        targets.extend(tags.map(|tag| (topic, TargetId::Reader(tag))));
        for target in targets {
            comparisons.schedule_comparison(target, due_at, Comparison::default());
        }
        // A member's rollback does not change this node's paths, so the first path is enough.
        if !std::mem::replace(&mut comparisons.has_listed_members, true) {
            for reference in self.app.list_topic_references(true, None)? {
                for &keeper in &reference.keepers {
                    if let Some(target @ (Topic::Group(group_id), _)) =
                        self.find_member_target(reference.entry.topic, keeper)
                    {
                        let comparison = self.create_member_comparison(group_id);
                        (self.files.comparisons).schedule_poll(self.app.now, target, comparison);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the target for `keeper` if it is another member's device. The user's own devices fetch a
    /// missing file by themselves.
    fn find_member_target(&self, topic: Topic, keeper: Keeper) -> Option<Target> {
        match keeper {
            Keeper::Member(author) if author.membership.user_id != self.app.get_user_id() => {
                Some((topic, TargetId::Member(author)))
            }
            _ => None,
        }
    }

    /// Starts the comparisons with `keeper`, which has confirmed a file, if it is another member's device.
    pub(super) fn schedule_member_comparison(&mut self, topic: Topic, keeper: Keeper) {
        if let Some(target) = self.find_member_target(topic, keeper) {
            (self.files.comparisons).schedule_first_comparison(self.app.now, target);
        }
    }

    fn create_member_comparison(&self, group_id: GroupId) -> Comparison {
        Comparison {
            member_count: self.app.count_group_members(group_id) as u32,
            ..Comparison::default()
        }
    }

    fn list_confirmed_references(&self, target: Target) -> Result<Vec<Reference>> {
        let mut references = self.app.list_topic_references(true, Some(target.0))?;
        references.retain(|reference| reference.keepers.contains(&get_keeper(target)));
        Ok(references)
    }

    /// Starts the comparisons with the reader that has confirmed a file under `tag`.
    pub(super) fn schedule_reader_comparison(&mut self, tag: ReaderTag) {
        let target = (Topic::User(self.app.get_user_id()), TargetId::Reader(tag));
        (self.files.comparisons).schedule_first_comparison(self.app.now, target);
    }

    fn schedule_mirror_comparisons(&mut self, topic: Topic, due_at: Instant, is_mutual: bool) {
        let comparison = Comparison {
            is_mutual,
            ..Comparison::default()
        };
        for mirror_id in self.app.list_other_mirrors(topic) {
            self.files.comparisons.schedule_comparison(
                (topic, TargetId::Mirror(mirror_id)),
                due_at,
                comparison,
            );
        }
    }

    fn start_comparison(&mut self, target: Target, mut comparison: Comparison) -> Result<()> {
        if self.files.comparisons.has_retained_route(target) {
            return Ok(());
        }
        let (now, (topic, id), mut excluded_links) = (self.app.now, target, Vec::new());
        let mut query = Query::Inventory(get_keeper(target));
        let mut scope = Scope::Author(self.app.get_user_id());
        let audience = if let TargetId::Reader(tag) = id {
            let references = self.app.collect_reader_references(tag)?;
            if tag == OWN_DEVICE_TAG {
                return Ok(());
            }
            if !references
                .iter()
                .any(|reference| reference.keepers == [Keeper::Device])
            {
                self.files.comparisons.broadcasts.remove(&tag);
                // Nothing is sent, but a relay may drop its copy later.
                if !references.is_empty() {
                    self.files
                        .comparisons
                        .schedule_poll(now, target, comparison);
                }
                return Ok(());
            }
            query = Query::ReaderInventory(tag);
            // A reader that was restored to before its follow is in no author's scope.
            let reader_scope = self.app.get_reader_scope(tag)?;
            if comparison.attempt_count > 0
                && let Some(scope) = reader_scope
            {
                let started = self.start_query(Audience::Public, scope, &query, &[])?;
                (self.files.comparisons).insert_attempt(now, started, target, comparison);
            }
            // A reader names no scope while it lacks the channel of its user's devices.
            let schedule = (self.files.comparisons.broadcasts.entry(tag))
                .or_insert(BroadcastSchedule::new(now));
            if comparison.attempt_count > 0
                && reader_scope.is_none()
                && !self.connections.list_links().is_empty()
                && schedule.admit_broadcast(now)
            {
                scope = Scope::Broadcast;
            }
            Audience::Public
        } else if let (Topic::Group(group_id), TargetId::Member(keeper)) = target {
            comparison = self.create_member_comparison(group_id);
            let references = self.list_confirmed_references(target)?;
            let is_mirrored = |reference: &Reference| {
                (reference.keepers.iter()).any(|keeper| matches!(keeper, Keeper::Mirror(_)))
            };
            if references.iter().all(is_mirrored) {
                // Nothing is sent, but a mirror may drop its copy later.
                if !references.is_empty() {
                    (self.files.comparisons).schedule_poll(now, target, comparison);
                }
                return Ok(());
            }
            let author = self.app.get_user_id();
            query = Query::MemberInventory { keeper, author };
            Audience::Members(group_id)
        } else if let (Topic::Group(group_id), TargetId::Mirror(mirror_id)) = target {
            if !self.app.list_other_mirrors(topic).contains(&mirror_id) {
                return Ok(());
            }
            let comparisons = &mut self.files.comparisons;
            if comparisons
                .queued_fetches
                .iter()
                .any(|(other, _)| *other == topic)
            {
                comparisons.schedule_comparison(target, now + MIRROR_DELAY, comparison);
                return Ok(());
            }
            Audience::Mirrors(group_id)
        } else {
            if let TargetId::Relay(key) = id
                && let Some(relay_link) = self.files.routes.find_relay_link(key)
            {
                excluded_links = self.connections.list_links();
                excluded_links.retain(|link| *link != relay_link);
            } else if comparison.attempt_count >= REMOTE_RELAY_ATTEMPT_COUNT {
                return Ok(());
            }
            Audience::Public
        };
        let started = self.start_query(audience, scope, &query, &excluded_links)?;
        (self.files.comparisons).insert_attempt(now, started, target, comparison);
        Ok(())
    }

    /// Lists the files that this node keeps for `topic`, of the entries of `author` or of all.
    fn read_kept_inventory(&self, topic: Topic, author: Option<UserId>) -> Result<Inventory> {
        let mut references = self.app.list_topic_references(false, Some(topic))?;
        if let Some(author) = author {
            let logs = self.app.store.list_author_logs(&topic, &author)?;
            let log_ids = BTreeSet::from_iter(logs.iter().map(|log| log.head.log_id));
            references.retain(|reference| log_ids.contains(&reference.entry.log_id));
        }
        let kept = references
            .iter()
            .filter(|reference| self.app.is_file_kept(reference));
        Ok(kept.map(Item::from).collect())
    }

    fn read_expected_inventory(&mut self, target: Target) -> Result<Inventory> {
        if let (_, TargetId::Reader(tag)) = target {
            return Ok((self
                .app
                .collect_reader_references(tag)?
                .iter()
                .map(Item::from))
            .collect());
        }
        if let (topic, TargetId::Mirror(_)) = target {
            return self.read_kept_inventory(topic, None);
        }
        Ok((self
            .list_confirmed_references(target)?
            .iter()
            .map(Item::from))
        .collect())
    }

    /// Returns whether this mirror still lacks a file that it would keep.
    fn apply_difference(&mut self, target: Target, difference: &Difference) -> Result<bool> {
        let (topic, keeper) = (target.0, get_keeper(target));
        if !matches!(target.1, TargetId::Mirror(_)) {
            let encode_key =
                |item: &Item| encode_value(&(true, item.get_entry(topic), item.blob_id));
            for item in &difference.local_items {
                match target.1 {
                    TargetId::Reader(tag) => self.app.remove_reader(&encode_key(item), tag)?,
                    _ => self.app.handle_lost_copy(&encode_key(item), keeper)?,
                }
            }
            for item in &difference.remote_items {
                match target.1 {
                    TargetId::Reader(tag) => self.app.add_reader(&encode_key(item), tag)?,
                    _ => self.app.add_keeper(&encode_key(item), keeper)?,
                }
            }
            return Ok(false);
        }
        let mut is_incomplete = false;
        for item in &difference.remote_items {
            let entry = item.get_entry(topic);
            let log = self.app.store.get_log(&topic, &entry.log_id)?;
            is_incomplete |= log.is_none_or(|log| log.head.sequence < entry.sequence);
            // The check for an evicted file is cheap. Any other waits until its fetch starts.
            if let Some(reference) = self.find_missing_reference(topic, item)?
                && (!reference.is_evicted()
                    || self
                        .app
                        .has_capacity_for_file(&reference, get_size_max(item))?)
            {
                is_incomplete = true;
                let queue = &mut self.files.comparisons.queued_fetches;
                queue.extend((queue.len() < QUEUED_FETCH_COUNT_MAX).then_some((topic, *item)));
            }
        }
        Ok(is_incomplete)
    }

    /// Returns the reference for `item` if this mirror holds its entry and does not keep its file.
    fn find_missing_reference(&self, topic: Topic, item: &Item) -> Result<Option<Reference>> {
        let is_mirrored = matches!(topic, Topic::Group(group_id)
            if self.app.is_file_mirror(group_id) && item.blob_id.is_in_group(group_id));
        let Some(entry) = self.app.get_stored_entry(item.get_entry(topic))? else {
            return Ok(None);
        };
        let reference = self.app.load_reference(&entry, item.blob_id)?;
        let is_missing = is_mirrored
            && !self.app.is_file_kept(&reference)
            && !self.app.store.is_blocked(&entry.log.author)?;
        Ok(is_missing.then_some(reference))
    }

    fn fetch_sealed_copy(&mut self, topic: Topic, item: Item) -> Result<()> {
        let (Topic::Group(group_id), Some(mut reference)) =
            (topic, self.find_missing_reference(topic, &item)?)
        else {
            return Ok(());
        };
        let (blob_id, size_max) = (item.blob_id, get_size_max(&item));
        let mut copy = LocalCopy::for_sealed_id(self.app.store.get_blobs().clone(), blob_id);
        if copy.read_durable_size().is_some() {
            self.app.save_reference(&reference)?;
            return self.app.charge_sealed_copy(blob_id);
        }
        if self.app.has_capacity_for_file(&reference, size_max)? {
            let source = Source {
                audience: Audience::Mirrors(group_id),
                blob_id,
                masked_id: None,
                keep_route: None,
                is_brief: false,
                author: None,
            };
            self.files.comparisons.active_fetches.insert(blob_id);
            self.files.downloads.retain_file(
                copy,
                source,
                reference.entry,
                BlobArea::Replica,
                Some(size_max),
            );
        } else {
            // It counts as evicted, so it is fetched once there is room.
            reference.keepers = vec![self.app.get_local_keeper(topic)];
        }
        self.app.save_reference(&reference)
    }
}

fn get_size_max(item: &Item) -> u64 {
    item.byte_count.min(MAX_REPLICA_BYTES)
}
