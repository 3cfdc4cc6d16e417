//! The child's side of the link to its parent: declaring channels and reporting digests.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::Instant;

use super::channel::{self, ChildMessage, Report};
use super::interest::is_forwardable;
use super::keys::{ChannelName, Tag};
use super::resume::TableChange;
use super::wire::{Alias, Frame};
use super::{ChannelId, Router, RouterEvent};
use crate::LinkId;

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

impl Router {
    pub(super) fn get_uplink_link(&self) -> Option<LinkId> {
        self.uplink.as_ref().map(|uplink| uplink.link)
    }

    /// Returns the channel that `alias` names in a frame from the parent on `link`.
    pub(super) fn resolve_uplink_alias(&self, link: LinkId, alias: Alias) -> Option<ChannelId> {
        self.uplink
            .as_ref()
            .filter(|uplink| uplink.link == link)?
            .channels_by_alias
            .get(&alias)
            .copied()
    }

    pub(super) fn attach_uplink(&mut self, parent: Option<LinkId>) {
        tracing::debug!(?parent, previous = ?self.get_uplink_link(), "uplink changed");
        if let Some(previous) = self
            .uplink
            .take()
            .filter(|uplink| !uplink.declarations.is_empty() || uplink.is_resuming)
        {
            self.outbox.send_control(previous.link, &Frame::Detach);
        }
        self.uplink = parent.map(|link| Uplink {
            link,
            declarations: BTreeMap::new(),
            channels_by_alias: BTreeMap::new(),
            next_alias: 0,
            modified: self.channels.iter().map(|(id, _)| id).collect(),
            flush_at: Some(self.now),
            flushed_at: None,
            awaiting_proof: BTreeSet::new(),
            proof_retry_at: None,
            is_resuming: false,
        });
        self.channels.reset_parent(self.now);
        match parent {
            Some(_) => self.announce_new_parent(),
            None => self.events.push_back(RouterEvent::ParentChanged),
        }
        self.request_resumption();
        self.reroute_tunnels();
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

    /// Returns what the parent should know about a channel; `None` if it should not be declared.
    pub(super) fn get_upward_report(&self, id: ChannelId) -> Option<Report> {
        let link = self.get_uplink_link()?;
        let parent = &self.neighbours[&link];
        let channel = self.channels.get(id)?;
        if let Some(subscription) = channel.name.as_subscription() {
            let is_synced_directly = if self.config.is_relay {
                !self.refusals.is_refused_locally(&subscription.topic)
                    && !self.refusals.is_requested_by(link, subscription)
            } else {
                channel.local.is_some()
                    && (parent.is_relay() || parent.shared_channels.contains(&id))
                    && !self.refusals.is_refused_by(link, subscription.topic)
            };
            // A declaration names its topic, and a relay would fetch and keep it.
            if is_synced_directly || parent.is_unchosen_relay || !is_forwardable(subscription) {
                return None;
            }
        }
        channel.state.summarize_ports()
    }

    /// Schedules an update for the parent if its view of the channel is out of date.
    pub(super) fn queue_report(&mut self, id: ChannelId) {
        let report = self.get_upward_report(id);
        let Some(uplink) = &mut self.uplink else {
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
        while let Some(uplink) = self.uplink.as_mut().filter(|uplink| {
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
            let modified = std::mem::take(&mut uplink.modified);
            let undeclared: Vec<_> = modified
                .into_iter()
                .filter_map(|id| Some((id, self.flush_channel(id)?)))
                .collect();
            self.declare_private_channels(&undeclared);
        }
    }

    /// Updates the parent about one channel. Returns its tag if it is private and undeclared.
    fn flush_channel(&mut self, id: ChannelId) -> Option<Tag> {
        let report = self.get_upward_report(id);
        let uplink = self.uplink.as_mut()?;
        let frame = match (uplink.declarations.get_mut(&id), report) {
            (None, None) => return None,
            (None, Some(_)) if uplink.is_resuming => return None,
            (None, Some(_)) => match &self.channels[id].name {
                ChannelName::Private(tag) => return Some(*tag),
                ChannelName::Public(subscription) => Frame::DeclarePublic {
                    alias: uplink.allocate_alias(id),
                    subscription: (**subscription).clone(),
                },
            },
            (Some(&mut Declaration { alias, .. }), None) => {
                uplink.declarations.remove(&id);
                uplink.channels_by_alias.remove(&alias);
                Frame::Withdraw(alias)
            }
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
        let link = uplink.link;
        self.outbox.send_control(link, &frame);
        if !matches!(frame, Frame::Up { .. }) {
            self.schedule_save(link, TableChange::Aliases);
        }
        None
    }
}
