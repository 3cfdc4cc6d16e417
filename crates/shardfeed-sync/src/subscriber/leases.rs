//! Fetch leases: the claims of the pulls in sessions. On credit, a lease covers one part at a time.

use shardfeed_core::Topic;
use shardfeed_core::replica::RECENT_LOG_COUNT;

use super::parts::{Backlog, METERED_PART_BYTES, NEWEST_ENTRY_BYTES, Part, is_outdated};
use super::{Context, Subscribers, log_failure};
use crate::router::{ChannelId, DemandClass};
use crate::session::{PullPart, SessionId};

/// The limit on a pull of the newest logs. A log that needs more starts with an excerpt.
const MAX_NEWEST_LOG_BYTES: usize = 16 * 1024;

pub(super) struct FetchLease {
    backlog: Backlog,
    /// The claimed part, and the size of the backlog at that time.
    part: Part,
    claimed_bytes: usize,
    /// The live entries that have not attached since the last part began.
    live_entry_count: u8,
    /// Whether the last part ended within the log of such an entry.
    has_long_gap: bool,
    /// What the session has been allowed to pull, with the live entries that it is for.
    grant: Option<(Option<PullPart>, u8)>,
}

impl FetchLease {
    fn plan_part(&self, is_metered: bool) -> Part {
        let part = self.backlog.plan_part(is_metered);
        if self.live_entry_count == 0 && !self.has_long_gap || self.backlog.is_urgent {
            part
        } else if !is_metered {
            Part {
                class: DemandClass::Urgent,
                ..part
            }
        } else if self.has_long_gap {
            Part {
                class: DemandClass::Newest,
                byte_count: self.backlog.remaining_bytes.min(MAX_NEWEST_LOG_BYTES),
                is_newest_entry: true,
            }
        } else {
            Part {
                class: DemandClass::Urgent,
                byte_count: NEWEST_ENTRY_BYTES,
                is_newest_entry: true,
            }
        }
    }

    fn claim_part(&mut self, context: &mut Context<'_>, channel: ChannelId, session: SessionId) {
        let is_metered = context.router.is_metered();
        (self.part, self.claimed_bytes) =
            (self.plan_part(is_metered), self.backlog.remaining_bytes);
        // Without credit, one response costs the relay and the LAN less than several.
        if !is_metered {
            self.part.byte_count = self.claimed_bytes;
        }
        context.claim_part(channel, session.into(), self.part, self.claimed_bytes, None);
    }

    /// Returns the limit on the pull that starts now.
    pub(super) fn grant_part(&mut self, is_metered: bool) -> Option<PullPart> {
        let part = self.plan_part(is_metered);
        let limit = match part.is_newest_entry {
            true => Some(PullPart {
                max_bytes: MAX_NEWEST_LOG_BYTES as u32,
                max_log_count: Some(self.live_entry_count.max(1)),
                includes_prefix: self.live_entry_count > 0 || self.has_long_gap,
            }),
            // The size is only an estimate. After a long outage, the relay is likely to meter soon.
            false => (is_metered || self.backlog.needs_newest_entry).then_some(PullPart {
                max_bytes: METERED_PART_BYTES as u32,
                max_log_count: None,
                includes_prefix: true,
            }),
        };
        let live_entry_count = std::mem::take(&mut self.live_entry_count);
        self.grant = Some((limit, live_entry_count));
        limit
    }
}

impl Subscribers {
    /// Claims `channel` for a pull of about `byte_count` bytes of `topic` in `session`.
    pub fn request_fetch_lease(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        topic: Topic,
        session: SessionId,
        byte_count: usize,
    ) {
        if self.leases.is_empty() {
            self.public_lease_count = 0;
        }
        self.public_lease_count += usize::from(topic.is_public());
        let needs_newest_entry = match self.groups.get(&channel) {
            Some(group) => group.needs_newest_entry(context),
            // A relay advertises the newest topics first, so the first ones fill a page of the timeline.
            None if self.public_lease_count > RECENT_LOG_COUNT => false,
            None => log_failure(
                "read a topic's activity",
                context.store.get_latest_activity(&topic),
            )
            .is_some_and(|activity_ms| is_outdated(activity_ms, context.wall_clock_ms)),
        };
        let backlog = Backlog {
            remaining_bytes: byte_count,
            is_urgent: (self.groups.get(&channel)).is_some_and(|group| group.is_urgent()),
            needs_newest_entry,
        };
        let mut lease = FetchLease {
            backlog,
            part: backlog.plan_part(false),
            claimed_bytes: byte_count,
            live_entry_count: 0,
            has_long_gap: false,
            grant: None,
        };
        lease.claim_part(context, channel, session);
        self.leases.insert((channel, session), lease);
        self.record_pull_backlog(context, channel, byte_count);
    }

    /// Handles [`ReplicatorEvent::FetchLeaseAdvanced`](crate::session::ReplicatorEvent::FetchLeaseAdvanced).
    pub fn advance_fetch_lease(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        topic: Topic,
        session: SessionId,
        remaining_bytes: usize,
        is_truncated: bool,
    ) {
        let Some(lease) = self.leases.get_mut(&(channel, session)) else {
            return self.request_fetch_lease(context, channel, topic, session, remaining_bytes);
        };
        lease.backlog.remaining_bytes = remaining_bytes;
        lease.backlog.is_urgent =
            (self.groups.get(&channel)).is_some_and(|group| group.is_urgent());
        let stored_bytes = lease.claimed_bytes.saturating_sub(remaining_bytes);
        if let Some((limit, live_entry_count)) = lease.grant.take() {
            lease.has_long_gap = (lease.has_long_gap || live_entry_count > 0)
                && is_truncated
                && limit.is_some_and(|limit| limit.max_log_count.is_some());
            lease.backlog.needs_newest_entry = false;
        } else if !context.router.is_metered() || !lease.part.is_delivered(stored_bytes) {
            return self.record_pull_backlog(context, channel, remaining_bytes);
        } else if stored_bytes < MAX_NEWEST_LOG_BYTES / 2 {
            // A larger part may have begun before the live entry, or end before the newest one.
            (lease.live_entry_count, lease.has_long_gap) = (0, false);
            lease.backlog.needs_newest_entry = false;
        }
        (context.router).release_claim(context.now, channel, session.into());
        lease.claim_part(context, channel, session);
        self.record_pull_backlog(context, channel, remaining_bytes);
    }

    /// Handles [`ReplicatorEvent::FetchLeaseExpedited`](crate::session::ReplicatorEvent::FetchLeaseExpedited).
    pub fn expedite_fetch_lease(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        session: SessionId,
    ) {
        if let Some(lease) = self.leases.get_mut(&(channel, session)) {
            lease.live_entry_count = lease.live_entry_count.saturating_add(1);
            if lease.grant.is_none() {
                lease.claim_part(context, channel, session);
            }
        }
    }

    /// Ends what [`Self::request_fetch_lease`] began.
    pub fn release_fetch_lease(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        session: SessionId,
    ) {
        self.leases.remove(&(channel, session));
        (context.router).release_claim(context.now, channel, session.into());
        self.record_pull_backlog(context, channel, 0);
    }

    /// Plans the waiting claims again once the relay has begun to meter, which changes their parts and classes.
    pub(super) fn review_claims(&mut self, context: &mut Context<'_>) {
        let is_metered = context.router.is_metered();
        if std::mem::replace(&mut self.is_metered, is_metered) || !is_metered {
            return;
        }
        for (&(channel, session), lease) in &mut self.leases {
            if lease.grant.is_none() {
                lease.claim_part(context, channel, session);
            }
        }
        for group in self.groups.values_mut() {
            group.review_claim(context);
        }
    }

    /// An offer tells the size exactly, so it takes precedence.
    fn record_pull_backlog(
        &mut self,
        context: &Context<'_>,
        channel: ChannelId,
        byte_count: usize,
    ) {
        if !self.is_fetching(channel) {
            self.meter.set_backlog(context.now, channel, byte_count);
        }
    }
}
