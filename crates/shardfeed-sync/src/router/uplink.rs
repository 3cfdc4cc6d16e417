//! The child's side of the link to its parent: declaring channels and reporting digests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::Instant;

use super::interest::is_forwardable;
use super::keys::{ChannelName, Tag};
use super::resume::TableChange;
use super::wire::{Alias, Frame, Report};
use super::{ChannelId, Router};
use crate::LinkId;

/// Changes within this time share one message.
const REPORT_DELAY: Duration = Duration::from_millis(250);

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
    /// Channels for which a descendant has been asked for a proof, and when to ask again.
    pub(super) awaiting_proof: BTreeSet<ChannelId>,
    pub(super) proof_retry_at: Option<Instant>,
    /// While a resumption is unanswered: the saved aliases of channels that are no longer needed.
    pub(super) resumption: Option<Vec<Alias>>,
}

impl Uplink {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.flush_at
            .into_iter()
            .chain(self.proof_retry_at)
            .min()
            .filter(|_| self.resumption.is_none())
    }

    pub(super) fn schedule_flush(&mut self, deadline: Instant) {
        self.flush_at = self.flush_at.into_iter().chain([deadline]).min();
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
            .filter(|uplink| !uplink.declarations.is_empty() || uplink.resumption.is_some())
        {
            self.outbox.send_control(previous.link, &Frame::Detach);
        }
        self.uplink = parent.map(|link| Uplink {
            link,
            declarations: BTreeMap::new(),
            channels_by_alias: BTreeMap::new(),
            next_alias: 0,
            modified: self.channels.keys().copied().collect(),
            flush_at: Some(self.now),
            awaiting_proof: BTreeSet::new(),
            proof_retry_at: None,
            resumption: None,
        });
        self.request_resumption();
        self.reroute_tunnels();
    }

    /// Returns what the parent should know about a channel; `None` if it should not be declared.
    pub(super) fn get_upward_report(&self, id: ChannelId) -> Option<Report> {
        let link = self.get_uplink_link()?;
        let parent = &self.neighbours[&link];
        let channel = self.channels.get(&id)?;
        if let Some(subscription) = channel.name.as_subscription() {
            let is_synced_directly = if self.config.is_relay {
                !self.refusals.is_refused_locally(&subscription.topic)
                    && !self.refusals.is_requested_by(link, subscription)
            } else {
                channel.local.is_some()
                    && (parent.is_relay() || parent.shared_channels.contains(&id))
                    && !self.refusals.is_refused_by(link, subscription.topic)
            };
            if is_synced_directly || !is_forwardable(subscription) {
                return None;
            }
        }
        channel.summarize_ports()
    }

    /// Schedules an update for the parent if its view of the channel is out of date.
    pub(super) fn queue_report(&mut self, id: ChannelId) {
        let report = self.get_upward_report(id);
        let Some(uplink) = &mut self.uplink else {
            return;
        };
        let declaration = uplink.declarations.get(&id);
        let delay = match (
            declaration.map(|declaration| declaration.sent_report),
            report,
        ) {
            (None, None) => return,
            (Some(sent_report), Some(_)) if sent_report == report => return,
            (None, Some(_))
            | (
                _,
                Some(Report {
                    is_urgent: true, ..
                }),
            ) => Duration::ZERO,
            _ => REPORT_DELAY,
        };
        uplink.modified.insert(id);
        uplink.schedule_flush(self.now + delay);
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
            uplink.flush_at = None;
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
            (None, Some(_)) => match &self.channels[&id].name {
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
                if declaration.sent_report.replace(report) == Some(report) {
                    return None;
                }
                Frame::Report {
                    alias: declaration.alias,
                    report,
                }
            }
        };
        let link = uplink.link;
        self.outbox.send_control(link, &frame);
        if !matches!(frame, Frame::Report { .. }) {
            self.schedule_save(link, TableChange::Aliases);
        }
        None
    }
}
