//! Keeps a link's slot table equal to the intersection of both ends' topics and services.
//!
//! Private topics and services are found by private set intersection. The offerer sends a tag per
//! key, mixed with random tags; the other end answers the tags that it can compute with a second
//! tag that proves possession. Tags depend on the table's salt, so they are useless on other links.
//! Toward a relay they depend on its key instead: it may mirror too many groups to hash them for each link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use shardfeed_core::codec::encode_value;
use shardfeed_core::{GroupId, Hash, Secret, Selection, Subscription, Topic};

use super::frame::{Target, TopicFrame};
use super::index::compute_short_id;
use super::node::{NodeState, ServiceId};
use super::service::SharedService;
use super::state::{Session, SessionKind, SharedTopic};
use super::table::{Answer, Slot, SlotId, SlotProposal, Tag};
use super::{ReplicatorEvent, Result, SessionError, SessionId};

/// The number of private tags on a link is a multiple of this.
const TAG_PADDING_MULTIPLE: usize = 32;
/// A relay with more private topics and services shares them in sessions only with its own devices.
/// The router connects it to their other subscribers.
const MAX_RELAY_TAGS_PER_LINK: usize = 1_024;
/// A larger table is proposed without short ids, because each slot that the relay closes costs a scan.
const MAX_SHORT_ID_SLOT_COUNT: usize = 2_048;
/// Scanning this many slots takes about as long as reading one head.
const SLOTS_PER_HEAD_READ: usize = 64;
/// Every private topic is ordered at or after this one.
const FIRST_PRIVATE_TOPIC: Topic = Topic::Group(GroupId([0; 32]));

/// What a slot stands for in this node.
#[derive(Clone)]
pub(super) enum Binding {
    Topic(Arc<Subscription>),
    Service(ServiceId),
}

/// A local topic or service that a tagged slot can name.
struct Candidate {
    binding: Binding,
    /// `None` for a public topic.
    key: Option<Secret>,
}

type Candidates = BTreeMap<Tag, Candidate>;

/// The tags of this node's public topics on a LAN link. Each new epoch refreshes the table several
/// times, and would hash every follow each time.
#[derive(Default)]
pub(super) struct PublicTagCache {
    /// The inputs of `candidates`.
    salt: Hash,
    subscriptions: Vec<Arc<Subscription>>,
    /// Includes the private ones only during a refresh.
    candidates: Candidates,
}

impl PublicTagCache {
    pub(super) fn estimate_bytes(&self) -> usize {
        2 * self.candidates.len() * size_of::<(Tag, Candidate)>()
    }

    /// Computes the tags again if `salt` or a public subscription has changed.
    fn update_tags(&mut self, node: &NodeState, salt: Hash) {
        let topics = node.topics.range(..FIRST_PRIVATE_TOPIC);
        let subscriptions = topics.map(|(_, local)| &local.subscription);
        if self.salt == salt && subscriptions.clone().eq(&self.subscriptions) {
            return;
        }
        (self.salt, self.subscriptions) = (salt, subscriptions.cloned().collect());
        self.candidates = Candidates::from_iter(self.subscriptions.iter().map(|subscription| {
            let hash = blake3::keyed_hash(&salt.0, &encode_value(&subscription.topic));
            let binding = Binding::Topic(subscription.clone());
            (
                truncate_hash(&Hash(hash.into())),
                Candidate { binding, key: None },
            )
        }));
    }
}

impl Candidate {
    /// Returns the proof that an answer must carry.
    fn compute_proof(&self, salt: &Hash) -> Option<Tag> {
        let key = self.key.as_ref()?;
        Some(truncate_hash(&key.compute_mac("session answer", &salt.0)))
    }

    fn get_selection(&self) -> &Selection {
        match &self.binding {
            Binding::Topic(subscription) => &subscription.selection,
            Binding::Service(_) => &Selection::Complete,
        }
    }

    fn narrow_binding(&self, remote: &Selection) -> Binding {
        match &self.binding {
            Binding::Topic(local) if local.selection != *remote => {
                Binding::Topic(Arc::new(Subscription {
                    topic: local.topic,
                    selection: local.selection.intersect(remote),
                }))
            }
            binding => binding.clone(),
        }
    }
}

/// A user's own devices select everything, and an empty selection is only the root.
pub(super) fn is_follow(subscription: &Subscription) -> bool {
    match &subscription.selection {
        Selection::Purposes(purposes) => !purposes.is_empty(),
        selection => *selection == Selection::AllPurposes,
    }
}

fn truncate_hash(hash: &Hash) -> Tag {
    std::array::from_fn(|index| hash.0[index])
}

impl Binding {
    pub(super) fn compute_tag(&self, key: &Secret, salt: &[u8; 32]) -> Tag {
        let label = match self {
            Self::Topic(_) => "session topic offer",
            Self::Service(_) => "session service offer",
        };
        truncate_hash(&key.compute_mac(label, salt))
    }
}

impl Session {
    /// Whether this end appends slots. It does not depend on who dialled, so a table can resume.
    pub(super) fn is_proposer(&self, node: &NodeState) -> bool {
        match (self.kind, &self.peer) {
            (SessionKind::Uplink, _) => true,
            (SessionKind::Direct | SessionKind::Mesh, Some(peer))
                if peer.key == node.config.local_key =>
            {
                peer.role == crate::Role::Initiator
            }
            (SessionKind::Direct | SessionKind::Mesh, Some(peer)) => {
                node.config.local_key < peer.key
            }
            _ => false,
        }
    }

    pub(super) fn handle_table_frame(
        &mut self,
        node: &mut NodeState,
        target: Target,
        frame: TopicFrame<'_>,
    ) -> Result {
        let (SessionId::Link(_), Target::Slot(id)) = (self.id, target) else {
            return Err(SessionError::ProtocolViolation(
                "table frame without a slot of a link",
            ));
        };
        // Consecutive proposals and answers share one refresh of the table.
        if !self.is_table_stale || frame == TopicFrame::Close {
            self.request_budget.charge_request(
                node.now,
                self.table.list_slots().len() / SLOTS_PER_HEAD_READ,
            );
        }
        match (frame, self.is_proposer(node)) {
            (TopicFrame::SlotProposal(SlotProposal::Named(_) | SlotProposal::Follow(_)), false)
                if self.kind != SessionKind::Downlink =>
            {
                return Err(SessionError::ProtocolViolation(
                    "named offer that is not from a device to a relay",
                ));
            }
            (TopicFrame::SlotProposal(proposal), false) => {
                let proposal = self.expand_proposal(node, proposal);
                let is_unknown = matches!(proposal, SlotProposal::Follow(_));
                if self.table.append_proposal(proposal)? != id {
                    return Err(SessionError::ProtocolViolation(
                        "offer with an unexpected slot id",
                    ));
                }
                if is_unknown {
                    self.request_budget.charge_request(node.now, 0);
                    self.close_slot(node, id);
                }
            }
            (TopicFrame::Answer(answer), true) => self.table.insert_answer(id, answer)?,
            (TopicFrame::Close, _) => {
                self.advertisements.needs_ordering |= self.kind == SessionKind::Uplink;
                self.remove_slot(node, id)
            }
            _ => {
                return Err(SessionError::ProtocolViolation(
                    "table frame from the wrong end",
                ));
            }
        }
        self.is_table_stale = true;
        self.saved.is_table_modified = true;
        Ok(())
    }

    /// Replaces a short id with that of a known user.
    fn expand_proposal(&self, node: &NodeState, proposal: SlotProposal) -> SlotProposal {
        if let SlotProposal::Follow(short_id) = proposal
            && let Some(user_id) = node.known_users.find_user(short_id, &self.salt)
        {
            return SlotProposal::Named(Arc::new(Subscription {
                topic: Topic::User(user_id),
                selection: Selection::AllPurposes,
            }));
        }
        proposal
    }

    /// Binds, answers, proposes and closes slots after a change at either end.
    pub(super) fn refresh_table(&mut self, node: &mut NodeState) -> Result {
        if !self.is_table_stale || self.opening.is_awaiting_hello() {
            return Ok(());
        }
        let mut cache = self.take_candidates(node);
        let candidates = &cache.candidates;
        let is_proposer = self.is_proposer(node);
        if is_proposer {
            self.update_proposals(node, candidates)?;
        } else {
            self.answer_proposals(candidates)?;
        }
        // The end that completes a slot advertises first.
        for id in self.bind_slots(node, candidates)? {
            if is_proposer == self.table.get_answer(id).is_none() {
                self.advertise_slot(node, id);
            }
        }
        cache
            .candidates
            .retain(|_, candidate| candidate.key.is_none());
        self.public_tags = cache;
        self.table.shrink_to_fit();
        self.is_table_stale = false;
        Ok(())
    }

    /// Binds the slots of a resumed table without advertising them.
    pub(super) fn bind_saved_slots(&mut self, node: &mut NodeState) -> Result {
        let cache = self.take_candidates(node);
        self.bind_slots(node, &cache.candidates).map(drop)
    }

    fn advertise_slot(&mut self, node: &NodeState, id: SlotId) {
        if self.services.contains_key(&id) {
            self.send_service_digest(node, id);
        } else {
            self.advertisements.queue_topic(Target::Slot(id), false);
        }
    }

    /// Takes the cache, updated and with the private candidates added.
    fn take_candidates(&mut self, node: &NodeState) -> PublicTagCache {
        let mut cache = std::mem::take(&mut self.public_tags);
        if self.kind == SessionKind::Direct {
            cache.update_tags(node, self.table.salt);
        }
        self.add_private_candidates(node, &mut cache.candidates);
        cache
    }

    fn add_private_candidates(&self, node: &NodeState, candidates: &mut Candidates) {
        let salt = &self.table.salt.0;
        let create_candidate = |key: &Secret, binding| Candidate {
            binding,
            key: Some(key.clone()),
        };
        if self.kind == SessionKind::Downlink {
            let unbound = self.table.list_slots().iter().filter(|slot| !slot.is_bound);
            let tags = unbound.filter_map(|slot| slot.proposal.get_tag());
            let known = tags.filter_map(|tag| node.relay_tags.get_key_value(tag));
            return candidates.extend(
                known.map(|(tag, (key, binding))| (*tag, create_candidate(key, binding.clone()))),
            );
        }
        let tag_salt = match (self.kind, &self.peer) {
            (SessionKind::Uplink, Some(peer)) => &peer.key.0,
            _ => salt,
        };
        if node.relay_tags.len() <= MAX_RELAY_TAGS_PER_LINK {
            let private_topics =
                (node.topics.range(FIRST_PRIVATE_TOPIC..)).filter_map(|(_, local)| {
                    Some((
                        local.key.as_ref()?,
                        Binding::Topic(local.subscription.clone()),
                    ))
                });
            let services =
                (node.services.iter()).map(|(id, service)| (&service.key, Binding::Service(*id)));
            for (key, binding) in private_topics.chain(services) {
                candidates.insert(
                    binding.compute_tag(key, tag_salt),
                    create_candidate(key, binding),
                );
            }
        }
    }

    fn update_proposals(&mut self, node: &mut NodeState, candidates: &Candidates) -> Result {
        let mut missing: BTreeSet<_> = candidates
            .iter()
            .map(|(tag, candidate)| SlotProposal::new_tagged(*tag, candidate.get_selection()))
            .collect();
        if self.kind == SessionKind::Uplink {
            missing.extend(
                node.topics
                    .range(..FIRST_PRIVATE_TOPIC)
                    .filter(|(_, local)| local.includes_relays)
                    .map(|(_, local)| SlotProposal::Named(local.subscription.clone())),
            );
        }
        let private_count = candidates
            .values()
            .filter(|candidate| candidate.key.is_some())
            .count();
        let mut padding_count =
            private_count.next_multiple_of(TAG_PADDING_MULTIPLE) - private_count;

        let obsolete: Vec<_> = self
            .table
            .list_slots()
            .iter()
            .filter(|slot| !missing.remove(&slot.proposal))
            .cloned()
            .collect();
        for slot in obsolete {
            let can_pad = matches!(
                slot.proposal,
                SlotProposal::Tagged {
                    is_complete: true,
                    ..
                }
            ) && self.table.get_answer(slot.id).is_none();
            if can_pad && padding_count > 0 {
                padding_count -= 1;
            } else {
                self.close_slot(node, slot.id);
            }
        }
        for _ in 0..padding_count {
            let mut tag = Tag::default();
            node.rng.fill_bytes(&mut tag);
            missing.insert(SlotProposal::Tagged {
                tag,
                is_complete: true,
            });
        }
        // The set is ordered by tag, so a slot's id does not reveal whether it is padding.
        // A later proposal may replace one whose short id the relay did not know.
        let has_short_ids = self.table.is_new() && missing.len() <= MAX_SHORT_ID_SLOT_COUNT;
        for mut proposal in missing {
            let id = self.table.append_proposal(proposal.clone())?;
            if let SlotProposal::Named(subscription) = &proposal
                && let (Topic::User(user_id), Selection::AllPurposes) =
                    (&subscription.topic, &subscription.selection)
                && has_short_ids
            {
                proposal = SlotProposal::Follow(compute_short_id(user_id, &self.salt));
            }
            self.send_table_frame(id, TopicFrame::SlotProposal(proposal));
        }
        Ok(())
    }

    fn answer_proposals(&mut self, candidates: &Candidates) -> Result {
        let recognized = self.table.list_slots().iter().filter_map(|slot| {
            let tag = slot.proposal.get_tag()?;
            Some((slot.id, *tag, candidates.get(tag)?))
        });
        let (answered, unanswered): (Vec<_>, Vec<_>) =
            recognized.partition(|(id, ..)| self.table.get_answer(*id).is_some());
        let mut used_tags: BTreeSet<_> = answered.into_iter().map(|(_, tag, _)| tag).collect();
        for (id, _, candidate) in unanswered
            .into_iter()
            .filter(|(_, tag, _)| used_tags.insert(*tag))
        {
            let answer = Answer {
                proof: candidate.compute_proof(&self.table.salt),
                selection: candidate.get_selection().clone(),
            };
            self.table.insert_answer(id, answer.clone())?;
            self.send_table_frame(id, TopicFrame::Answer(answer));
        }
        Ok(())
    }

    /// Binds every named or answered slot that is unbound, and returns those. Closes the ones that
    /// no longer match a local topic or service.
    fn bind_slots(&mut self, node: &mut NodeState, candidates: &Candidates) -> Result<Vec<SlotId>> {
        let is_complete = |slot: &Slot| {
            matches!(slot.proposal, SlotProposal::Named(_))
                || self.table.get_answer(slot.id).is_some()
        };
        let unbound: Vec<_> = self
            .table
            .list_slots()
            .iter()
            .filter(|slot| !slot.is_bound && is_complete(slot))
            .map(|slot| Ok((slot.id, self.find_binding(node, candidates, slot)?)))
            .collect::<Result<_>>()?;
        let mut bound = Vec::with_capacity(unbound.len());
        for (id, binding) in unbound {
            match binding {
                Some(binding) => {
                    if let Binding::Topic(subscription) = &binding {
                        self.queue_replay(node, Target::Slot(id), subscription.topic);
                    }
                    self.bind_slot(node, id, binding)?;
                    if !node.refusals.is_empty()
                        && let Some(shared) = self.resolve_target(Target::Slot(id))
                    {
                        self.announce_refusal(node, &shared);
                    }
                    bound.push(id);
                }
                None => self.close_slot(node, id),
            }
        }
        Ok(bound)
    }

    fn find_binding(
        &self,
        node: &NodeState,
        candidates: &Candidates,
        slot: &Slot,
    ) -> Result<Option<Binding>> {
        if let SlotProposal::Named(subscription) = &slot.proposal {
            let is_subscribed = || {
                node.topics.get(&subscription.topic).is_some_and(|local| {
                    local.includes_relays && local.subscription == *subscription
                })
            };
            let is_current = self.kind == SessionKind::Downlink || is_subscribed();
            return Ok(is_current.then(|| Binding::Topic(subscription.clone())));
        }
        let candidate = slot.proposal.get_tag().and_then(|tag| candidates.get(tag));
        let (Some(candidate), Some(answer)) = (candidate, self.table.get_answer(slot.id)) else {
            return Ok(None);
        };
        // One wrong guess ends the session, so the comparison need not take constant time.
        if answer.proof != candidate.compute_proof(&self.table.salt) {
            return Err(SessionError::ProtocolViolation(
                "answer without proof of the key",
            ));
        }
        let (local, remote) = match self.is_proposer(node) {
            true => (slot.proposal.get_selection(), &answer.selection),
            false => (&answer.selection, slot.proposal.get_selection()),
        };
        Ok((local == candidate.get_selection()).then(|| candidate.narrow_binding(remote)))
    }

    fn bind_slot(&mut self, node: &mut NodeState, id: SlotId, binding: Binding) -> Result {
        let (SessionId::Link(link), Some(slot)) = (self.id, self.table.get_slot_mut(id)) else {
            return Ok(());
        };
        match binding {
            Binding::Service(service) => {
                self.services.insert(id, SharedService::new(service));
            }
            Binding::Topic(mut subscription) => {
                let link_count = node
                    .index
                    .insert_slot(&mut subscription, link, id)
                    .ok_or(SessionError::ProtocolViolation("two slots for one topic"))?;
                if self.kind == SessionKind::Downlink && link_count == 1 {
                    node.newly_followed_topics.push(subscription.topic);
                }

                if let (SessionKind::Downlink, Topic::User(user_id), true) =
                    (self.kind, subscription.topic, is_follow(&subscription))
                {
                    node.events.push_back(ReplicatorEvent::Followed(user_id));
                }
                if node.is_covered_by(&subscription) {
                    node.events.push_back(ReplicatorEvent::Shared {
                        link,
                        topic: subscription.topic,
                        is_shared: true,
                    });
                }
                match &mut slot.proposal {
                    SlotProposal::Named(named) => *named = subscription,
                    _ => _ = self.tagged_topics.insert(id, subscription),
                }
            }
        }
        slot.is_bound = true;
        Ok(())
    }

    /// Removes a slot at both ends. The proposer proposes it again if it still subscribes.
    pub(super) fn close_slot(&mut self, node: &mut NodeState, id: SlotId) {
        self.remove_slot(node, id);
        self.send_table_frame(id, TopicFrame::Close);
    }

    fn remove_slot(&mut self, node: &mut NodeState, id: SlotId) {
        if let (Some(shared), SessionId::Link(link)) = (self.unregister_slot(node, id), self.id) {
            let topic = shared.subscription.topic;
            self.remove_pull(node, &shared);
            self.pulls.clear_declined(&topic);
            self.sent_refusals.set_reason(topic, None);
            // Removing a refusal cannot exceed a limit.
            _ = self.handle_refusal(node, topic, None);
            self.opening.exclude_topic(Target::Slot(id), true);
            self.responses.remove_topic(&topic);
            self.advertisements.remove_topic(Target::Slot(id), &topic);
            if node.topics.contains_key(&topic) {
                node.events.push_back(ReplicatorEvent::Shared {
                    link,
                    topic,
                    is_shared: false,
                });
            }
        }
        self.tagged_topics.remove(&id);
        self.services.remove(&id);
        self.table.remove_slot(id);
    }

    /// Removes the node's references to a slot and returns its topic.
    pub(super) fn unregister_slot(&self, node: &mut NodeState, id: SlotId) -> Option<SharedTopic> {
        let SessionId::Link(link) = self.id else {
            return None;
        };
        let shared = self.resolve_target(Target::Slot(id))?;
        node.index.remove_slot(&shared.subscription.topic, link);
        Some(shared)
    }

    fn send_table_frame(&mut self, id: SlotId, frame: TopicFrame<'_>) {
        self.outbox.queue_topic_frame(Target::Slot(id), frame);
        self.saved.is_table_modified = true;
    }
}
