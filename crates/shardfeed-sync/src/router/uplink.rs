//! The child's side of the links to its parents: declaring channels and reporting digests.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::{Instant, Subscription};

use super::channel::{self, ChildMessage, Report};
use super::interest::is_forwardable;
use super::keys::{ChannelName, Tag};
use super::pseudonym::{compute_pseudonym, is_pseudonym};
use super::resume::TableChange;
use super::topology::Parents;
use super::wire::{Alias, Frame};
use super::{ChannelId, Router, RouterEvent};
use crate::{LinkId, LinkKind};

pub(super) struct Declaration {
    pub(super) alias: Alias,
    pub(super) sent_report: Option<Report>,
}

pub(super) struct Uplink {
    pub(super) link: LinkId,
    pub(super) declarations: BTreeMap<ChannelId, Declaration>,
    pub(super) channels_by_alias: BTreeMap<Alias, ChannelId>,
    pub(super) next_alias: Alias,
    /// Channels whose declaration or report may be out of date.
    modified: BTreeSet<ChannelId>,
    flush_at: Option<Instant>,
    /// When reports were last sent.
    flushed_at: Option<Instant>,
    /// Channels for which a descendant has been asked for a proof, and when to ask again.
    pub(super) awaiting_proof: BTreeSet<ChannelId>,
    pub(super) proof_retry_at: Option<Instant>,
    /// Whether a resumption is unanswered. Until then, nothing is declared.
    pub(super) is_resuming: bool,
}

impl Uplink {
    fn new(link: LinkId, next_alias: Alias) -> Self {
        Self {
            link,
            declarations: BTreeMap::new(),
            channels_by_alias: BTreeMap::new(),
            next_alias,
            modified: BTreeSet::new(),
            flush_at: None,
            flushed_at: None,
            awaiting_proof: BTreeSet::new(),
            proof_retry_at: None,
            is_resuming: false,
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.flush_at.into_iter().chain(self.proof_retry_at).min()
    }

    pub(super) fn schedule_flush(&mut self, deadline: Instant) {
        self.flush_at = self.flush_at.into_iter().chain([deadline]).min();
    }

    pub(super) fn mark_modified(&mut self, now: Instant, ids: impl IntoIterator<Item = ChannelId>) {
        self.modified.extend(ids);
        self.schedule_flush(now);
    }

    pub(super) fn get_alias(&self, id: ChannelId) -> Option<Alias> {
        self.declarations
            .get(&id)
            .map(|declaration| declaration.alias)
    }

    pub(super) fn insert_declaration(
        &mut self,
        id: ChannelId,
        alias: Alias,
        sent_report: Option<Report>,
    ) {
        self.declarations
            .insert(id, Declaration { alias, sent_report });
        self.channels_by_alias.insert(alias, id);
    }

    /// Returns the frame that withdraws the channel, if it was declared.
    fn remove_declaration(&mut self, id: ChannelId) -> Option<Frame<'static>> {
        let alias = self.declarations.remove(&id)?.alias;
        self.channels_by_alias.remove(&alias);
        Some(Frame::Withdraw(alias))
    }

    /// Returns whether the parent can be sent messages about a private channel.
    pub(super) fn get_declaration(&self, id: ChannelId) -> channel::Declaration {
        match self.declarations.get(&id) {
            Some(Declaration {
                sent_report: Some(_),
                ..
            }) if !self.is_resuming => channel::Declaration::Declared(self.link),
            _ => channel::Declaration::Pending,
        }
    }

    /// Assigns an alias to a channel. Its first report follows with the next flush.
    pub(super) fn allocate_alias(&mut self, id: ChannelId) -> Alias {
        while self.channels_by_alias.contains_key(&self.next_alias) {
            self.next_alias = self.next_alias.wrapping_add(1);
        }
        let alias = self.next_alias;
        self.next_alias = alias.wrapping_add(1);
        self.insert_declaration(id, alias, None);
        self.awaiting_proof.remove(&id);
        self.modified.insert(id);
        self.schedule_flush(Instant::ZERO);
        alias
    }
}

/// The parents of a node. Only a striped relay has more than one.
#[derive(Default)]
pub(super) struct Uplinks {
    parents: Parents,
    by_link: BTreeMap<LinkId, Uplink>,
}

impl Uplinks {
    pub(super) fn get(&self, link: LinkId) -> Option<&Uplink> {
        self.by_link.get(&link)
    }

    pub(super) fn get_mut(&mut self, link: LinkId) -> Option<&mut Uplink> {
        self.by_link.get_mut(&link)
    }

    /// Returns the uplink to which the channel `name` belongs.
    pub(super) fn find_uplink(&self, name: &ChannelName) -> Option<&Uplink> {
        self.by_link.get(&self.parents[name.get_tree_index()]?)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.by_link.values().filter_map(Uplink::poll_timeout).min()
    }
}

impl Router {
    /// Returns the parent in the spanning tree.
    pub(super) fn get_uplink_link(&self) -> Option<LinkId> {
        self.uplinks.parents[0]
    }

    /// Prefers other parents to the neighbour on `link`, until its link stalls or recovers.
    pub fn set_parent_avoided(&mut self, now: Instant, link: LinkId, is_avoided: bool) {
        self.topology.set_stalled(now, link, is_avoided);
    }

    /// Returns the channel that `alias` names in a frame from the parent on `link`.
    pub(super) fn resolve_uplink_alias(&self, link: LinkId, alias: Alias) -> Option<ChannelId> {
        self.uplinks
            .by_link
            .get(&link)?
            .channels_by_alias
            .get(&alias)
            .copied()
    }

    /// Moves each channel to the parent that the topology has chosen for it.
    pub(super) fn update_parents(&mut self) {
        let parents = self.topology.get_parents();
        let previous = std::mem::replace(&mut self.uplinks.parents, parents);
        if parents == previous {
            return;
        }
        tracing::debug!(parent = ?parents[0], previous = ?previous[0], "parents changed");
        let uplinks = &mut self.uplinks.by_link;
        for (link, uplink) in uplinks.extract_if(.., |link, _| !parents.contains(&Some(*link))) {
            if !uplink.declarations.is_empty() || uplink.is_resuming {
                self.outbox.send_control(link, &Frame::Detach);
            }
            if let Some(neighbour) = self.neighbours.get_mut(&link) {
                neighbour.next_uplink_alias = uplink.next_alias;
            }
        }
        let moved = self.channels.reset_parent(self.now, |name| {
            parents[name.get_tree_index()] != previous[name.get_tree_index()]
        });
        match parents[0] {
            Some(_) => self.announce_new_parent(),
            None => self.events.push_back(RouterEvent::ParentChanged),
        }
        for link in BTreeSet::from_iter(parents.into_iter().flatten()) {
            let uplink = (self.uplinks.by_link.entry(link))
                .or_insert_with(|| Uplink::new(link, self.neighbours[&link].next_uplink_alias));
            uplink.mark_modified(self.now, moved.iter().copied());
            if !previous.contains(&Some(link)) {
                self.request_resumption(link);
            }
        }
        if parents[0] != previous[0] {
            self.reroute_tunnels();
            self.unmatched
                .extend(self.refusals.iter_requested().cloned());
        }
    }

    /// Makes the subscribers here and below publish their unconfirmed updates again. A relay has
    /// confirmed those of its children.
    pub(super) fn announce_new_parent(&mut self) {
        self.events.push_back(RouterEvent::ParentChanged);
        let parent = self.get_uplink_link();
        for (link, neighbour) in self.neighbours.iter().filter(|_| !self.config.is_relay) {
            if !neighbour.aliases.is_empty() && Some(*link) != parent {
                self.outbox.send_control(*link, &Frame::Reattached);
            }
        }
    }

    /// Returns what the parent on `link` should know about a channel; `None` if it should not be declared there.
    fn get_upward_report(&self, link: LinkId, id: ChannelId) -> Option<Report> {
        let channel = (self.channels.get(id))
            .filter(|channel| self.uplinks.parents[channel.name.get_tree_index()] == Some(link))?;
        if let Some(subscription) = channel.name.as_subscription() {
            let parent = &self.neighbours[&link];
            let is_refused = self.refusals.is_refused_locally(&subscription.topic);
            let has_children = channel.state.iter_links().next().is_some();
            let is_synced_directly = if self.config.is_relay {
                !is_refused
                    && !is_pseudonym(&subscription.topic)
                    && !self.refusals.is_requested_by(link, subscription)
            } else {
                channel.local.is_some()
                    && !(is_refused && has_children)
                    && (parent.is_relay() || parent.shared_channels.contains(&id))
                    && !self.refusals.is_refused_by(link, subscription.topic)
            };
            // A relay can test a pseudonym against the users whom it knows.
            let is_withheld = parent.is_unchosen_relay
                && !has_children
                && self.is_stored_by_chosen_relay(subscription.topic);
            if is_synced_directly || is_withheld || !is_forwardable(subscription) {
                return None;
            }
        }
        channel.state.summarize_ports()
    }

    /// Schedules an update for the parent if its view of the channel is out of date.
    pub(super) fn queue_report(&mut self, id: ChannelId) {
        for link in Vec::from_iter(self.uplinks.by_link.keys().copied()) {
            self.queue_link_report(link, id);
        }
    }

    /// Withdraws a channel without ports before another port can be added. The channel has lost its log
    /// and its update count, so the parent's port must end too.
    pub(super) fn withdraw_channel(&mut self, id: ChannelId) {
        for link in Vec::from_iter(self.uplinks.by_link.keys().copied()) {
            self.flush_channel(link, id);
        }
    }

    /// Makes a pinned parent start a channel afresh. Its next fill then waits for memory here, whereas it
    /// would answer a reported loss at once, and a second one with circuits.
    pub(super) fn redeclare_channel(&mut self, id: ChannelId) {
        let uplink = self.uplinks.find_uplink(&self.channels[id].name);
        if let Some(link) = uplink.map(|uplink| uplink.link)
            && self.neighbours[&link].kind == LinkKind::Backhaul
            && let Some(uplink) = self.uplinks.get_mut(link)
            && let Some(frame) = uplink.remove_declaration(id)
            && let Some(entry) = self.channels.get_mut(id)
        {
            entry.state.reset_parent();
            self.outbox.send_control(link, &frame);
            self.schedule_save(link, TableChange::Aliases);
            self.queue_report(id);
        }
    }

    fn queue_link_report(&mut self, link: LinkId, id: ChannelId) {
        let report = self.get_upward_report(link, id);
        let Some(uplink) = self.uplinks.get_mut(link) else {
            return;
        };
        let sent_report = (uplink.declarations.get(&id)).map(|declaration| declaration.sent_report);
        if sent_report != report.map(Some) {
            uplink.modified.insert(id);
            let interval = self.config.repair.report_interval;
            uplink.schedule_flush(uplink.flushed_at.map_or(self.now, |time| time + interval));
        }
    }

    /// Sends the declarations, reports and withdrawals that are due.
    pub(super) fn flush_uplink(&mut self) {
        let now = self.now;
        while let Some(uplink) = self.uplinks.by_link.values_mut().find(|uplink| {
            uplink
                .poll_timeout()
                .is_some_and(|deadline| deadline <= now)
        }) {
            if uplink
                .proof_retry_at
                .take_if(|deadline| *deadline <= now)
                .is_some()
            {
                uplink.modified.append(&mut uplink.awaiting_proof);
            }
            (uplink.flush_at, uplink.flushed_at) = (None, Some(now));
            let (link, modified) = (uplink.link, std::mem::take(&mut uplink.modified));
            let undeclared: Vec<_> = modified
                .into_iter()
                .filter_map(|id| Some((id, self.flush_channel(link, id)?)))
                .collect();
            self.declare_private_channels(link, &undeclared);
        }
    }

    /// Updates the parent about one channel. Returns its tag if it is private and undeclared.
    fn flush_channel(&mut self, link: LinkId, id: ChannelId) -> Option<Tag> {
        let report = self.get_upward_report(link, id);
        let uplink = self.uplinks.get_mut(link)?;
        let frame = match (uplink.declarations.get_mut(&id), report) {
            (None, None) => return None,
            (None, Some(_)) if uplink.is_resuming => return None,
            (None, Some(_)) => match &self.channels[id].name {
                ChannelName::Private(tag) => return Some(*tag),
                ChannelName::Public(subscription) => Frame::DeclarePublic {
                    alias: uplink.allocate_alias(id),
                    subscription: Subscription {
                        topic: match self.neighbours[&link].is_unchosen_relay {
                            true => compute_pseudonym(subscription.topic),
                            false => subscription.topic,
                        },
                        selection: subscription.selection.clone(),
                    },
                },
            },
            (Some(_), None) => uplink.remove_declaration(id)?,
            (Some(declaration), Some(report)) => {
                match declaration.sent_report.replace(report) {
                    Some(sent_report) if sent_report == report => return None,
                    Some(_) => {}
                    // Updates have waited for the first report.
                    None => self.channels.request_evaluation(self.now, id),
                }
                Frame::Up {
                    alias: declaration.alias,
                    message: ChildMessage::Report(report),
                }
            }
        };
        self.outbox.send_control(link, &frame);
        if !matches!(frame, Frame::Up { .. }) {
            self.schedule_save(link, TableChange::Aliases);
        }
        None
    }
}
