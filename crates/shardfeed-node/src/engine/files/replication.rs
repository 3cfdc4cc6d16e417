//! Gets the files of this user's entries onto every device of the user, the user's relay and the
//! group's mirrors. The author's devices repeat their requests until they hold a confirmation.
//! Any member does the same for the files that an audit finds missing on a mirror, and a relay
//! for the second copy of a public file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::blob::BlobSeal;
use shardfeed_core::{BlobId, GroupId, Instant, Topic};
use shardfeed_store::BlobArea;
use shardfeed_sync::files::{QueryHeader, Reach, RouteEvent, RouteId, Scope};
use shardfeed_sync::{LinkId, LinkKind, PeerInfo};

use super::download::Source;
use super::message::{Audience, Codec, KeepQuery, KeepTarget, Query};
use super::search::BRIEF_SEARCH_COUNT;
use super::tasks::{RETRY_DELAY_MIN, Task, TaskKey, Tasks};
use crate::app::attachments::{Keeper, MAX_REPLICA_BYTES, Reference, second_copies};
use crate::engine::Engine;
use crate::{Error, Result};

/// The most fetches at one time, and the most uploads.
const ACTIVE_TASK_COUNT_MAX: usize = 4;
/// The wait for an offer. It doubles with each failure up to the maximum.
const OFFER_TIMEOUT_MIN: Duration = Duration::from_secs(1);
const OFFER_TIMEOUT_MAX: Duration = Duration::from_secs(8);
/// Until a relay or mirror has failed this often, no other reader is asked to keep the file.
const PREFERRED_ATTEMPT_COUNT: u32 = 3;
/// A suspension does not wait for a file that nobody took in this many attempts.
const AWAITED_ATTEMPT_COUNT: u32 = 7;
/// On a new link it still waits for this many attempts.
const AWAITED_LINK_ATTEMPT_COUNT: u32 = 2;

enum Attempt {
    Fetch(BlobId),
    Keep {
        target: KeepTarget,
        route: RouteId,
        codec: Codec,
        offer_deadline: Option<Instant>,
    },
}

#[derive(Default)]
pub(super) struct Replication {
    tasks: Tasks,
    attempts: BTreeMap<TaskKey, Attempt>,
    /// The fetches that ended since the last step, and whether each succeeded.
    fetch_results: Vec<(TaskKey, bool)>,
    /// No task that could start is due before this time.
    next_due_at: Option<Instant>,
    /// Whether a link to one of this node's relays has opened or closed since the last step.
    has_relay_change: bool,
    has_new_link: bool,
}

impl Replication {
    pub(super) fn owns_route(&self, route: RouteId) -> bool {
        self.find_route_task(route).is_some()
    }

    pub(super) fn handle_link_up(&mut self, peer: &PeerInfo) {
        if !self.tasks.get_all().is_empty() {
            self.has_new_link |= peer.kind != LinkKind::Downlink;
            self.schedule_start(Instant::ZERO);
        }
        self.has_relay_change |= peer.kind.is_trusted();
    }

    /// The files that only that relay confirmed are now missing from those that remain connected.
    pub(super) fn handle_relay_link_down(&mut self) {
        self.has_relay_change = true;
    }

    /// Another node fetches `blob_id`, so it may be about to keep it.
    pub(super) fn handle_demand(&mut self, blob_id: BlobId) {
        let tasks = self.tasks.iter_blob_tasks(blob_id);
        let keys = Vec::from_iter(
            tasks
                .filter(|(_, task)| task.blob_id == blob_id)
                .map(|(key, _)| key.clone()),
        );
        if !keys.is_empty() {
            self.tasks.wake_tasks(Instant::ZERO, keys);
            self.schedule_start(Instant::ZERO);
        }
    }

    pub(super) fn handle_retained(&mut self, blob_id: BlobId, is_durable: bool) {
        let is_ended = |_: &TaskKey, attempt: &mut Attempt| matches!(attempt, Attempt::Fetch(id) if *id == blob_id);
        let ended = self.attempts.extract_if(.., is_ended);
        self.fetch_results
            .extend(ended.map(|(key, _)| (key, is_durable)));
    }

    /// Returns the file that this device offered to a mirror of `group_id` as `alias`.
    pub(super) fn find_alias(
        &self,
        group_id: GroupId,
        alias: BlobId,
    ) -> Option<(BlobId, BlobSeal)> {
        self.tasks
            .iter_blob_tasks(alias)
            .filter(|(_, task)| task.topic == Topic::Group(group_id))
            .find_map(|(_, task)| {
                let (_, seal) = task.alias.as_ref().filter(|(name, _)| *name == alias)?;
                Some((task.blob_id, seal.clone()))
            })
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        if self.has_new_link || self.has_relay_change || !self.fetch_results.is_empty() {
            return Some(Instant::ZERO);
        }
        self.iter_offer_deadlines()
            .map(|(_, deadline)| deadline)
            .chain(self.next_due_at)
            .min()
    }

    fn iter_offer_deadlines(&self) -> impl Iterator<Item = (&TaskKey, Instant)> {
        self.attempts
            .iter()
            .filter_map(|(key, attempt)| match attempt {
                Attempt::Keep { offer_deadline, .. } => Some((key, (*offer_deadline)?)),
                Attempt::Fetch(_) => None,
            })
    }

    fn find_route_task(&self, expected: RouteId) -> Option<&TaskKey> {
        let has_route = |attempt: &Attempt| matches!(attempt, Attempt::Keep { route, .. } if *route == expected);
        self.attempts
            .iter()
            .find(|(_, attempt)| has_route(attempt))
            .map(|(key, _)| key)
    }

    fn insert_task(&mut self, now: Instant, reference: &Reference, position: u64, is_fetch: bool) {
        let due_at = now + RETRY_DELAY_MIN;
        let lacks_keeper = reference.is_own && reference.keepers.is_empty();
        let key = reference.encode_key();
        let mut task = self.tasks.remove_task(&key).unwrap_or(Task {
            blob_id: reference.blob_id,
            topic: reference.entry.topic,
            position,
            is_fetch,
            lacks_keeper,
            is_active: false,
            failure_count: 0,
            total_failure_count: 0,
            due_at,
            alias: None,
        });
        if (task.is_fetch, task.lacks_keeper) != (is_fetch, lacks_keeper) {
            (task.is_fetch, task.lacks_keeper, task.due_at) = (is_fetch, lacks_keeper, due_at);
        }
        self.tasks.insert_task(key, task);
        self.schedule_start(due_at);
    }

    fn schedule_start(&mut self, due_at: Instant) {
        self.next_due_at = Some(self.next_due_at.map_or(due_at, |next| next.min(due_at)));
    }

    fn finish_attempt(&mut self, now: Instant, key: &TaskKey, is_success: bool) {
        self.tasks.finish_attempt(now, key, is_success);
        self.schedule_start(now);
    }

    fn select_due_task(&mut self, now: Instant, has_links: bool) -> Option<TaskKey> {
        if self.next_due_at? > now {
            return None;
        }
        let fetches =
            (self.attempts.values()).filter(|attempt| matches!(attempt, Attempt::Fetch(_)));
        let fetch_count = fetches.count();
        // A fetch needs no link if the file is in the cache.
        let can_fetch = fetch_count < ACTIVE_TASK_COUNT_MAX;
        let can_upload = has_links && self.attempts.len() - fetch_count < ACTIVE_TASK_COUNT_MAX;
        let can_start = |is_fetch| if is_fetch { can_fetch } else { can_upload };
        (self.tasks.select_due_task(now, can_start))
            .map_err(|due_at| self.next_due_at = due_at)
            .ok()
    }
}

impl Engine {
    pub(super) fn advance_replication(&mut self) -> Result<()> {
        let now = self.app.now;
        if std::mem::take(&mut self.files.replication.has_new_link) {
            self.files.replication.tasks.reset_delays(now);
        }
        if std::mem::take(&mut self.files.replication.has_relay_change)
            && self.files.routes.iter_trusted_relays().next().is_some()
        {
            self.app
                .mark_own_references_changed(Some(Topic::User(self.app.get_user_id())))?;
            self.app.queue_second_copies()?;
        }
        for reference in self.app.take_changed_references() {
            let is_fetch = self.app.is_own_file_missing(&reference)?;
            let is_settled = !is_fetch
                && !reference.keepers.is_empty()
                && self
                    .list_missing_keepers(&reference)
                    .is_ok_and(|targets| targets.is_empty());
            if !is_settled {
                let position = self.app.find_reference_position(&reference)?;
                self.files
                    .replication
                    .insert_task(now, &reference, position, is_fetch);
            }
        }
        for (key, is_durable) in std::mem::take(&mut self.files.replication.fetch_results) {
            self.files.replication.finish_attempt(now, &key, is_durable);
        }
        let expired = self
            .files
            .replication
            .iter_offer_deadlines()
            .filter(|(_, deadline)| *deadline <= now);
        for key in Vec::from_iter(expired.map(|(key, _)| key.clone())) {
            self.end_keep_attempt(&key, false);
        }
        let has_links = !self.connections.by_link.is_empty();
        while let Some(key) = self.files.replication.select_due_task(now, has_links) {
            match self.start_attempt(&key) {
                Ok(Some(attempt)) => {
                    (self.files.replication.tasks).update_task(&key, |task| task.is_active = true);
                    self.files.replication.attempts.insert(key, attempt);
                }
                Ok(None) => drop(self.files.replication.tasks.remove_task(&key)),
                Err(error) => {
                    tracing::debug!(%error, "cannot replicate a file yet");
                    self.files.replication.finish_attempt(now, &key, false);
                }
            }
        }
        Ok(())
    }

    /// Whether a file of this user is only on this device, and a keeper may still take it.
    pub(in crate::engine) fn has_unconfirmed_files(&self) -> bool {
        let Replication {
            tasks, attempts, ..
        } = &self.files.replication;
        self.app.has_changed_references()
            || tasks.get_all().iter().any(|(key, task)| {
                let is_accepted = matches!(
                    attempts.get(key),
                    Some(Attempt::Keep {
                        offer_deadline: None,
                        ..
                    })
                );
                task.lacks_keeper
                    && !task.is_fetch
                    && (is_accepted
                        || task.total_failure_count < AWAITED_ATTEMPT_COUNT
                        || task.failure_count < AWAITED_LINK_ATTEMPT_COUNT)
            })
    }

    /// The neighbour on `link` refuses `topic`. If it is this user's relay, it may have evicted the
    /// files together with their entries.
    pub(in crate::engine) fn reset_relay_copies(
        &mut self,
        link: LinkId,
        topic: Topic,
    ) -> Result<()> {
        let relay_key = self.files.routes.get_trusted_relay(link);
        match relay_key.filter(|_| topic.is_public()) {
            Some(key) => self.app.remove_keeper(Some(topic), Keeper::Relay(key)),
            None => Ok(()),
        }
    }

    pub(super) fn handle_replication_event(
        &mut self,
        route: RouteId,
        event: RouteEvent,
    ) -> Result<()> {
        let key = self
            .files
            .replication
            .find_route_task(route)
            .cloned()
            .unwrap_or_default();
        let Some(Attempt::Keep {
            target,
            codec,
            offer_deadline,
            ..
        }) = self.files.replication.attempts.get_mut(&key)
        else {
            return Ok(());
        };
        let target = *target;
        let response = match event {
            RouteEvent::Connected(_) => {
                // The router closes the route if the keeper takes too long; the keeper goes on.
                *offer_deadline = None;
                let body = codec.encode_body(&(), &[]);
                self.files
                    .routes
                    .router
                    .send_request(self.app.now, route, &body);
                return Ok(());
            }
            RouteEvent::Message(body) => codec.decode_body::<Option<Keeper>>(&body),
            _ => None,
        };
        let tags = (response.as_ref())
            .filter(|_| codec.audience == Audience::Public)
            .and_then(|(_, bytes)| bytes.split_first_chunk());
        let response = response.as_ref().map(|(keeper, _)| *keeper);
        if target == KeepTarget::SecondRelay {
            // The author neither learns of that copy nor relies on it.
            let is_kept = response.flatten().is_some();
            self.end_keep_attempt(&key, is_kept);
            return match is_kept {
                true => second_copies::remove_pending(&mut self.app.store, &key),
                false => Ok(()),
            };
        }
        let previous = self.app.get_reference(&key)?;
        let is_new = |keeper: &Keeper| {
            previous
                .as_ref()
                .is_some_and(|reference| reference.accepts_keeper(keeper))
        };
        let keeper = response.flatten().filter(is_new);
        let mut is_answered = keeper.is_some();
        if let (KeepTarget::Mirror(mirror_id), Some(reference), Some(response)) =
            (target, &previous, response)
            && let Some(group_id) = reference.entry.get_group_id()
        {
            is_answered |= response.is_none();
            self.app
                .handle_file_decision(group_id, mirror_id, reference, response.is_some())?;
        }
        self.end_keep_attempt(&key, is_answered);
        (self.files.replication.tasks)
            .update_task(&key, |task| task.lacks_keeper &= keeper.is_none());
        if let Some((reference, keeper)) = previous.zip(keeper) {
            self.schedule_member_comparison(reference.entry.topic, keeper);
        }
        match (keeper, tags) {
            (Some(Keeper::Device), Some((&tag, channel_tag))) => {
                self.schedule_reader_comparison(tag);
                self.app.save_reader_scope(tag, channel_tag)?;
                self.app.add_reader(&key, tag)
            }
            _ => keeper.map_or(Ok(()), |keeper| self.app.add_keeper(&key, keeper)),
        }
    }

    fn end_keep_attempt(&mut self, key: &TaskKey, is_success: bool) {
        if let Some(Attempt::Keep { route, .. }) = self.files.replication.attempts.remove(key) {
            self.files.routes.router.close_route(route);
        }
        self.files
            .replication
            .finish_attempt(self.app.now, key, is_success);
    }

    /// Lists the relay or the mirrors that should keep the file and have not confirmed it.
    fn list_missing_keepers(&mut self, reference: &Reference) -> Result<Vec<KeepTarget>> {
        let is_confirmed = |keeper| reference.keepers.contains(&keeper);
        if let Some(group_id) = reference.entry.get_group_id() {
            let mut targets = Vec::new();
            for &mirror_id in self.app.list_mirror_ids(group_id)? {
                if !is_confirmed(Keeper::Mirror(mirror_id))
                    && !self.app.is_file_declined(group_id, mirror_id, reference)?
                {
                    targets.push(KeepTarget::Mirror(mirror_id));
                }
            }
            return Ok(targets);
        }
        let relays = Vec::from_iter(self.files.routes.iter_trusted_relays());
        if !reference.is_own && self.app.config.is_relay {
            let is_missing =
                !relays.is_empty() && second_copies::is_pending(&self.app.store, reference)?;
            return Ok(Vec::from_iter(
                is_missing.then_some(KeepTarget::SecondRelay),
            ));
        }
        let is_on_relay = reference.keepers.iter().any(|keeper| {
            matches!(keeper, Keeper::Relay(key) if relays.is_empty() || relays.contains(key))
        });
        Ok(Vec::from_iter((!is_on_relay).then_some(KeepTarget::Relay)))
    }

    /// Returns `None` if the task has nothing left to do.
    fn start_attempt(&mut self, key: &TaskKey) -> Result<Option<Attempt>> {
        let Some(reference) = self.app.get_reference(key)? else {
            return Ok(None);
        };
        let item = self.app.get_shown_entry(reference.entry)?;
        if !reference.is_own && (item.is_none() || !self.app.can_supply_file(&reference)) {
            return Ok(None);
        }
        let item = item.ok_or_else(|| Error::Conflict("the entry is not shown yet".into()))?;
        let (blob_id, group_id, author) = (
            reference.blob_id,
            reference.entry.get_group_id(),
            item.log.author,
        );
        let audience = group_id.map_or(Audience::Public, Audience::Members);
        if reference.is_own {
            self.app.adopt_kept_file(blob_id)?;
        }
        let mut copy = self.open_copy(blob_id, group_id);
        let size = match reference.is_own {
            true => copy.read_durable_size(),
            false => copy.has_last_block().then(|| copy.get_size()).flatten(),
        };
        (self.files.replication.tasks).update_task(key, |task| task.is_fetch = size.is_none());
        let Some(size) = size else {
            if !self.app.is_own_file_missing(&reference)? {
                return Ok(None);
            }
            let source = Source {
                audience,
                blob_id,
                masked_id: None,
                keep_route: None,
                is_brief: self.files.replication.tasks.get_all()[key].total_failure_count
                    < BRIEF_SEARCH_COUNT,
                author: Some(author),
            };
            copy.set_damaged_block(self.app.get_damaged_block(blob_id)?);
            (self.files.downloads).retain_file(copy, source, reference.entry, BlobArea::Own, None);
            return Ok(Some(Attempt::Fetch(blob_id)));
        };
        let mut targets = self.list_missing_keepers(&reference)?;
        targets.retain(|_| size <= MAX_REPLICA_BYTES);
        let failure_count = self.files.replication.tasks.get_all()[key].failure_count;
        if reference.is_own
            && reference.keepers.is_empty()
            && (targets.is_empty() || failure_count >= PREFERRED_ATTEMPT_COUNT)
        {
            targets.push(KeepTarget::Reader);
        }
        let Some(&target) = targets.get(failure_count as usize % targets.len().max(1)) else {
            return Ok(None);
        };
        // The task stays, so that it finds a relay which becomes reachable later.
        if target == KeepTarget::Relay
            && !self.router.has_relay_route()
            && self.files.routes.iter_trusted_relays().next().is_none()
        {
            return Err(Error::Conflict("no relay is reachable".into()));
        }
        let mut masked_id = None;
        let (audience, blob_id) = match (
            target,
            group_id.zip(self.app.derive_blob_seal(&item, blob_id)),
        ) {
            (KeepTarget::Mirror(_), Some((group_id, seal))) => {
                let alias = seal.derive_alias();
                masked_id = self.mask_id(group_id, alias, blob_id.0);
                self.files
                    .replication
                    .tasks
                    .update_task(key, |task| task.alias = Some((alias, seal)));
                (Audience::Mirrors(group_id), alias)
            }
            _ => (audience, blob_id),
        };
        let (log_id, sequence) = (reference.entry.log_id, reference.entry.sequence);
        let query = Query::Keep(KeepQuery {
            target,
            blob_id,
            size,
            log_id,
            sequence,
        });
        let header = QueryHeader {
            // A mirror is nearly always a relay, and the group's other subscribers are many.
            reach: match target {
                KeepTarget::Mirror(_) if failure_count < PREFERRED_ATTEMPT_COUNT - 1 => {
                    Reach::Relays
                }
                KeepTarget::SecondRelay => Reach::Neighbour,
                _ => Reach::All,
            },
            is_deferrable: true,
            ..Scope::Author(author).into()
        };
        let query = self.encode_query(
            audience,
            header,
            &query,
            masked_id.as_slice().as_flattened(),
        )?;
        if target == KeepTarget::SecondRelay {
            // An author's files go to one sibling, unless that fails.
            let keys = Vec::from_iter(BTreeSet::from_iter(self.files.routes.iter_trusted_relays()));
            let index =
                usize::from(author.0[0]) + (failure_count / PREFERRED_ATTEMPT_COUNT) as usize;
            let link = self.files.routes.find_relay_link(keys[index % keys.len()]);
            (self.files.routes.router).open_route(self.app.now, query.route, header);
            self.pass_query(query.route, header, &query.body, link.as_slice(), false);
        } else {
            self.send_query(&query, &[]);
        }
        let timeout =
            (OFFER_TIMEOUT_MIN * 2_u32.saturating_pow(failure_count)).min(OFFER_TIMEOUT_MAX);
        Ok(Some(Attempt::Keep {
            target,
            route: query.route,
            codec: query.codec,
            offer_deadline: Some(self.app.now + timeout),
        }))
    }
}
