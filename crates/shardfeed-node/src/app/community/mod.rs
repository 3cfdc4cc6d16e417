//! Communities: the office's records and cards, a member's enrolment, and admission by card.
//!
//! Each part stores its inputs and derives its actions in one idempotent function, which a timer runs
//! after any input has changed. See `docs/protocol/community.md`.

pub(crate) mod admission;
pub(crate) mod badges;
mod cards;
pub(crate) mod enrolment;
mod office;
mod records;
pub(crate) mod register;
mod register_file;
mod reports;
mod views;

use std::collections::BTreeSet;
use std::sync::Arc;

use shardfeed_core::community::{COMMUNITY_PURPOSE, CommunityState, format_village_purpose};
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{GroupId, Hash, Topic, UserId};

pub use self::badges::Badge;
pub use self::cards::{CardList, CardQuery, CardState, CardUse, CardView, IssuedCards};
pub(super) use self::enrolment::Enrolment;
pub use self::office::{NewOfficer, VillageUpdate};
pub use self::register_file::{RegisterRow, parse_register};
pub use self::views::{
    CardPreview, CommunityRelay, CommunityView, EnrolmentState, EnrolmentView, OfficerView,
    VillageGroup, VillageView,
};
use super::Action;
use crate::{App, Event, Result};

/// The community module's state in memory.
#[derive(Default)]
pub(super) struct Communities {
    states: records::StateCache,
    /// The other users whose records this device replicates.
    watched_ids: BTreeSet<UserId>,
    /// The groups whose card holders have to be checked again.
    outdated_group_ids: BTreeSet<GroupId>,
    /// The steps of the enrolment that were passed to the engine, and that a crash would lose.
    unrecorded_steps: Vec<Hash>,
}

impl App {
    pub(super) fn start_communities(&mut self) -> Result<()> {
        self.update_community_interests()?;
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

    /// Returns the community that this user is the office of, or else has enrolled in.
    pub(crate) fn find_own_community(&mut self) -> Result<Option<Arc<CommunityState>>> {
        let own_state = self.get_community_state(self.get_user_id())?;
        if own_state.name.is_some() {
            return Ok(Some(own_state));
        }
        (self.read_enrolment()?)
            .map(|enrolment| self.get_community_state(enrolment.get_terms().community_id))
            .transpose()
    }

    /// Replicates the records of this user's community and of those whose cards open its groups.
    fn update_community_interests(&mut self) -> Result<()> {
        let mut needed_ids = admission::list_opted_in_communities(&self.store)?;
        let own_terms = self.read_enrolment()?.map(|own| own.get_terms());
        needed_ids.extend(own_terms.map(|terms| terms.community_id));
        for community_id in &needed_ids | &self.communities.watched_ids {
            let mut purposes = BTreeSet::new();
            if needed_ids.contains(&community_id) {
                purposes.insert(COMMUNITY_PURPOSE.to_owned());
            }
            let own_terms = own_terms.filter(|terms| terms.community_id == community_id);
            purposes.extend(own_terms.map(|terms| format_village_purpose(terms.village_id)));
            self.set_purpose_interest(community_id, purposes);
        }
        self.communities.watched_ids = needed_ids;
        Ok(())
    }

    pub(super) fn handle_community_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        for change in changes {
            let Topic::User(user_id) = change.topic else {
                continue;
            };
            let previous = self.communities.states.invalidate(user_id);
            let is_own = user_id == self.get_user_id();
            if self.communities.watched_ids.contains(&user_id) && !is_own
                || is_own && previous.is_some_and(|state| state.name.is_some())
            {
                self.report_community_change()?;
                self.schedule_all_card_checks()?;
            } else if is_own && !self.communities.watched_ids.is_empty() {
                // This device may have been linked or confirmed.
                self.schedule_enrolment()?;
                self.schedule_all_card_checks()?;
            }
        }
        Ok(())
    }

    fn report_community_change(&mut self) -> Result<()> {
        self.push_action(Action::Emit(Event::Community));
        self.schedule_enrolment()
    }
}
