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
mod reports;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shardfeed_core::community::{
    CHANNEL_PURPOSE, COMMUNITY_PURPOSE, CommunityState, URGENT_PURPOSE, format_village_purpose,
};
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{GroupId, Hash, Topic, UserId};

pub use self::badges::Badge;
pub use self::cards::{CardList, CardQuery, CardState, CardUse, CardView, IssuedCards};
pub use self::channel_logs::{OfficialPost, OfficialPostKind};
pub use self::channels::{NewOfficialPost, OfficialChannel, OfficialPostList, OfficialPostQuery};
pub(super) use self::enrolment::Enrolment;
pub use self::office::{NewOfficer, VillageUpdate};
pub use self::register_file::{RegisterRow, parse_register};
pub use self::views::{
    CardPreview, CommunityRelay, CommunityView, EnrolmentState, EnrolmentView, OfficerView,
    VillageGroup, VillageView,
};
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// The community that this relay serves.
    const RELAY_COMMUNITY: Table<(), UserId> = ("relay community/v1", Copied, User);
}

/// The community module's state in memory.
#[derive(Default)]
pub(super) struct Communities {
    states: records::StateCache,
    /// The other users whose records this device replicates.
    watched_ids: BTreeSet<UserId>,
    /// The office and the officers whose channel logs this device reads.
    channel_author_ids: BTreeSet<UserId>,
    /// The groups whose card holders have to be checked again.
    outdated_group_ids: BTreeSet<GroupId>,
    /// The steps of the enrolment that were passed to the engine, and that a crash would lose.
    unrecorded_steps: Vec<Hash>,
}

impl App {
    pub(super) fn start_communities(&mut self) -> Result<()> {
        self.update_community_interests()?;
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

    /// Makes this relay serve the community whose user id is `code`.
    pub fn join_community(&mut self, code: &str) -> Result<()> {
        if !self.config.is_relay {
            return Err(Error::Forbidden("this node is no relay".into()));
        }
        let community_id = (code.parse()).map_err(|error| Reason::InvalidCode.to_error(error))?;
        self.store.put_row(RELAY_COMMUNITY, &(), &community_id)?;
        self.report_community_change()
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
        .or(self.store.get_row(RELAY_COMMUNITY, &())?)
        .map(|community_id| self.get_community_state(community_id))
        .transpose()
    }

    /// Replicates the records of this user's community and of those whose cards open its groups, and the
    /// channel logs of its officers.
    fn update_community_interests(&mut self) -> Result<()> {
        let mut needed_ids = admission::list_opted_in_communities(&self.store)?;
        let own_terms = self.read_enrolment()?.map(|own| own.get_terms());
        needed_ids.extend(own_terms.map(|terms| terms.community_id));
        needed_ids.extend(self.store.get_row(RELAY_COMMUNITY, &())?);
        let author_ids = (self.find_channel_scope()?)
            .filter(|_| !self.config.is_relay)
            .map_or_else(BTreeSet::new, |(state, scope)| scope.list_authors(&state));
        let previous_ids = &self.communities.watched_ids | &self.communities.channel_author_ids;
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
        for (user_id, purposes) in interests {
            self.set_purpose_interest(user_id, purposes);
        }
        self.communities.watched_ids = needed_ids;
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
            if self.communities.watched_ids.contains(&user_id) && !is_own
                || is_own
                    && (previous.is_some_and(|state| state.name.is_some())
                        || self.has_charter(change)?)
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

    /// Whether `change` of this user's topic extends a log of records, as when another device creates a community.
    fn has_charter(&self, change: &TopicChange) -> Result<bool> {
        for changed in &change.heads {
            let log = self.store.get_log(&change.topic, &changed.head.log_id)?;
            if log.is_some_and(|log| log.scope.as_purpose() == Some(COMMUNITY_PURPOSE)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn report_community_change(&mut self) -> Result<()> {
        self.update_community_interests()?;
        self.schedule_enrolment()?;
        self.report_channel_change()
    }
}
