//! Communities: the office's records and cards, a member's enrolment, and admission by card.
//!
//! Each part stores its inputs and derives its actions in one idempotent function, which a timer runs
//! after any input has changed. See `docs/protocol/community.md`.

pub(crate) mod admission;
pub(crate) mod badges;
mod cards;
pub(crate) mod channel_logs;
mod channels;
pub(crate) mod enrolment;
mod office;
mod records;
pub(crate) mod register;
mod register_file;
pub(crate) mod relay_members;
pub(crate) mod relay_reports;
pub(crate) mod relays;
mod reports;
#[cfg(test)]
mod tests;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shardfeed_core::community::{
    CHANNEL_PURPOSE, COMMUNITY_PURPOSE, CommunityState, REQUESTS_PURPOSE, URGENT_PURPOSE,
    format_village_purpose,
};
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{GroupId, Hash, Topic, UserId};

pub use self::badges::Badge;
pub use self::cards::{CardList, CardQuery, CardState, CardUse, CardView, IssuedCards};
pub(crate) use self::channel_logs::{ChannelScope, list_channel_logs};
pub use self::channel_logs::{OfficialPost, OfficialPostKind};
pub use self::channels::{NewOfficialPost, OfficialChannel, OfficialPostList, OfficialPostQuery};
pub(super) use self::enrolment::Enrolment;
pub use self::office::{NewOfficer, VillageUpdate};
pub use self::register_file::{RegisterRow, parse_register};
pub(crate) use self::relay_members::{AdmissionChanges, RelayMembers, read_member_log};
pub use self::relay_reports::{RelayOverview, RelayStatus, RetirementState};
pub(crate) use self::relay_reports::{RelayReport, SignedReport};
pub use self::relays::RelayListing;
pub(crate) use self::relays::can_read_reports;
pub use self::views::{
    CardPreview, CommunityRelay, CommunityView, EnrolmentState, EnrolmentView, OfficerView,
    VillageGroup, VillageView,
};
use super::Action;
use crate::engine::community::CommunityAction;
use crate::{App, Result};

/// The community module's state in memory.
#[derive(Default)]
pub(super) struct Communities {
    states: records::StateCache,
    /// The other users whose records this device replicates.
    watched_ids: BTreeSet<UserId>,
    /// The office and the officers whose channel logs this device reads.
    channel_author_ids: BTreeSet<UserId>,
    /// The admins who may ask this device to repeat its requests.
    asked_admin_ids: BTreeSet<UserId>,
    /// The card holders that this device has admitted since it last asked for that.
    unannounced_admission_count: usize,
    /// The groups whose card holders have to be checked again.
    outdated_group_ids: BTreeSet<GroupId>,
    /// The steps of the enrolment that were passed to the engine, and that a crash would lose.
    unrecorded_steps: Vec<Hash>,
}

impl App {
    pub(super) fn start_communities(&mut self) -> Result<()> {
        self.update_community_interests()?;
        self.push_action(Action::Community(CommunityAction::Update));
        self.schedule_mirror_moves()?;
        if !self.store.is_disk_nearly_full() {
            self.update_notice_alert()?;
        }
        self.schedule_enrolment()?;
        self.schedule_all_card_checks()
    }

    /// Returns what the stored records of `community_id` state.
    pub(crate) fn get_community_state(
        &mut self,
        community_id: UserId,
    ) -> Result<Arc<CommunityState>> {
        self.communities.states.load(&self.store, community_id)
    }

    /// Makes the next read see records that were imported in the open transaction.
    pub(crate) fn invalidate_community_state(&mut self, community_id: UserId) {
        self.communities.states.invalidate(community_id);
    }

    /// Returns the community that this user is the office of, has enrolled in, or serves as a relay.
    pub(crate) fn find_own_community(&mut self) -> Result<Option<Arc<CommunityState>>> {
        let own_state = self.get_community_state(self.get_user_id())?;
        if own_state.name.is_some() {
            return Ok(Some(own_state));
        }
        (self
            .read_enrolment()?
            .map(|own| own.get_terms().community_id))
        .or(self
            .read_relay_community()?
            .map(|(community_id, _)| community_id))
        .map(|community_id| self.get_community_state(community_id))
        .transpose()
    }

    /// Replicates the records of this user's community and of those whose cards open its groups, and the
    /// channel logs of its officers.
    fn update_community_interests(&mut self) -> Result<()> {
        let mut needed_ids = admission::list_opted_in_communities(&self.store)?;
        let own_terms = self.read_enrolment()?.map(|own| own.get_terms());
        needed_ids.extend(own_terms.map(|terms| terms.community_id));
        needed_ids.extend(
            self.read_relay_community()?
                .map(|(community_id, _)| community_id),
        );
        let author_ids = (self.find_channel_scope()?)
            .filter(|_| !self.config.is_relay)
            .map_or_else(BTreeSet::new, |(state, scope)| scope.list_authors(&state));
        let admin_ids = self.list_asked_admins()?;
        let mut previous_ids = &self.communities.watched_ids | &self.communities.channel_author_ids;
        previous_ids.extend(&self.communities.asked_admin_ids);
        let mut interests =
            BTreeMap::from_iter(previous_ids.iter().map(|id| (*id, BTreeSet::new())));
        let mut add_interest = |user_id, purpose: &str| {
            (interests.entry(user_id).or_default()).insert(purpose.to_owned());
        };
        for &community_id in &needed_ids {
            add_interest(community_id, COMMUNITY_PURPOSE);
        }
        if let Some(terms) = own_terms {
            add_interest(
                terms.community_id,
                &format_village_purpose(terms.village_id),
            );
        }
        for &author in &author_ids {
            add_interest(author, CHANNEL_PURPOSE);
            add_interest(author, URGENT_PURPOSE);
        }
        for &admin_id in &admin_ids {
            add_interest(admin_id, REQUESTS_PURPOSE);
        }
        for (user_id, purposes) in interests {
            self.set_purpose_interest(user_id, purposes);
        }
        self.communities.watched_ids = needed_ids;
        self.communities.asked_admin_ids = admin_ids;
        self.communities.channel_author_ids = author_ids;
        Ok(())
    }

    pub(super) fn handle_community_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        let mut has_channel_change = false;
        for change in changes {
            let Topic::User(user_id) = change.topic else {
                continue;
            };
            let previous = self.communities.states.invalidate(user_id);
            let is_own = user_id == self.get_user_id();
            has_channel_change |= self.communities.channel_author_ids.contains(&user_id);
            if self.communities.asked_admin_ids.contains(&user_id)
                && self.extends_purpose(change, REQUESTS_PURPOSE)?
            {
                self.expedite_repetition();
            }
            if self.communities.watched_ids.contains(&user_id) && !is_own
                || is_own
                    && (previous.is_some_and(|state| state.name.is_some())
                        || self.extends_purpose(change, COMMUNITY_PURPOSE)?)
            {
                self.report_community_change()?;
                self.schedule_all_card_checks()?;
            } else if is_own && !self.communities.watched_ids.is_empty() {
                // This device may have been linked or confirmed.
                self.schedule_enrolment()?;
                self.schedule_all_card_checks()?;
            }
        }
        match has_channel_change {
            true => self.report_channel_change(),
            false => Ok(()),
        }
    }

    /// Called after `user_id` was blocked, which deletes its logs without a [`TopicChange`], or unblocked.
    pub(super) fn handle_community_block(&mut self, user_id: UserId) -> Result<()> {
        self.communities.states.invalidate(user_id);
        if self.communities.watched_ids.contains(&user_id)
            || self.communities.channel_author_ids.contains(&user_id)
            || self.config.is_relay
        {
            self.report_community_change()?;
        }
        self.schedule_all_card_checks()
    }

    fn extends_purpose(&self, change: &TopicChange, purpose: &str) -> Result<bool> {
        for changed in &change.heads {
            let log = self.store.get_log(&change.topic, &changed.head.log_id)?;
            if log.is_some_and(|log| log.scope.as_purpose() == Some(purpose)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn report_community_change(&mut self) -> Result<()> {
        self.update_community_interests()?;
        self.push_action(Action::Community(CommunityAction::Update));
        self.schedule_enrolment()?;
        self.schedule_mirror_moves()?;
        self.report_channel_change()
    }
}
