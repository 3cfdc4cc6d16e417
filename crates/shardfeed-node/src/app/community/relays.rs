//! Running a community's relays: joining with a code, the page of relays, and retirement.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::community::{
    CommunityState, Record, Relay, RelayCode, RelayCodeUse, Retirement,
};
use shardfeed_core::{Secret, UserId};

use super::office::parse_relay_address;
use super::relay_reports::{RelayOverview, SignedReport, list_overviews, save_report};
use crate::app::groups::MirrorChange;
use crate::app::{Action, Timer};
use crate::{App, Error, Event, Reason, Result};

shardfeed_store::define_tables! {
    /// The community that this relay serves, and the code with which it asks to be listed.
    const RELAY_COMMUNITY: Table<(), (UserId, Option<RelayCodeUse>)> = ("relay community/v1", Copied, User);
}

/// A device moves its chats from a retiring relay after a random time in this range of milliseconds. It has
/// usually synced by then, so one admin's device acts before the others.
const MIRROR_MOVE_DELAY_MS: std::ops::Range<u64> = 5_000..30_000;

/// Whether `user_id` may read the relays' reports: the office, or an officer of the whole community.
pub(crate) fn can_read_reports(state: &CommunityState, user_id: UserId) -> bool {
    user_id == state.community_id
        || (state.officers.get(&user_id)).is_some_and(|officer| officer.village_id.is_none())
}

/// Whether a community lists a relay that serves it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelayListing {
    /// The community's record of the code has not reached the relay, so the code is unchecked.
    WaitingForCommunity,
    /// The code is unused. The office lists the first relay that shows it.
    WaitingForOffice,
    /// The community lists it.
    Listed,
    /// It is not listed, and its code has been used.
    CodeUsed,
    /// It is not listed, and has joined without a code.
    Unlisted,
}

impl RelayListing {
    fn compute(state: &CommunityState, relay_id: UserId, code: Option<&RelayCodeUse>) -> Self {
        match code {
            _ if state.relays.contains_key(&relay_id) => Self::Listed,
            Some(code) if state.used_relay_code_keys.contains(&code.key) => Self::CodeUsed,
            Some(code) if state.relay_code_keys.contains(&code.key) => Self::WaitingForOffice,
            None if state.name.is_some() => Self::Unlisted,
            _ => Self::WaitingForCommunity,
        }
    }

    pub(crate) fn reject_used_code(self) -> Result<Self> {
        match self {
            Self::CodeUsed => Err(Reason::RelayCodeUsed.to_error(
                "the code has been used, so the community does not list this relay; ask the office for a new one",
            )),
            listing => Ok(listing),
        }
    }
}

impl App {
    /// Creates a single-use code with which a relay joins this community and is listed. The new relay and
    /// the listed relay `neighbour_id`, by default any that has an address, then dial each other.
    pub fn create_relay_code(&mut self, neighbour_id: Option<UserId>) -> Result<String> {
        let state = self.require_office()?;
        let mut candidates = state.list_dialable_relays();
        candidates.retain(|(user_id, _)| neighbour_id.is_none_or(|id| id == *user_id));
        if let Some(user_id) = neighbour_id.filter(|_| candidates.is_empty()) {
            return Err(Error::NotFound(format!(
                "neighbour_id {user_id} is no relay of the community with an address"
            )));
        }
        let neighbour = candidates.get(self.rng.random_range(0..candidates.len().max(1)));
        let code = RelayCode {
            community_id: state.community_id,
            neighbour_address: neighbour.map_or_else(String::new, |held| held.1.address.clone()),
            secret: Secret::generate(&mut self.rng),
        };
        let (key, is_open) = (code.bind_relay(&UserId::default()).key, true);
        self.publish_records(vec![Record::RelayCode { key, is_open }])?;
        Ok(code.encode_code())
    }

    /// Makes this relay serve a community. With a `code` from [`App::create_relay_code`], it also dials its
    /// neighbour and asks the office to list it. The community's user id is a code that does neither.
    /// It refuses a code that the stored records show as used; [`App::find_relay_listing`] has later results.
    pub fn join_community(&mut self, code: &str) -> Result<()> {
        if !self.config.is_relay {
            return Err(Error::Forbidden("this node is no relay".into()));
        }
        let relay_id = self.get_user_id();
        let (row, neighbour) = match (code.parse::<UserId>(), RelayCode::parse_code(code)) {
            (Ok(community_id), _) => ((community_id, None), None),
            (_, Ok(code)) => (
                (code.community_id, Some(code.bind_relay(&relay_id))),
                code.neighbour_address.parse().ok(),
            ),
            (_, Err(error)) => {
                return Err(Reason::InvalidCode.to_error(format!("code is no relay code: {error}")));
            }
        };
        let state = self.get_community_state(row.0)?;
        RelayListing::compute(&state, relay_id, row.1.as_ref()).reject_used_code()?;
        if let Some(neighbour) = neighbour {
            self.push_action(Action::AddRelay(neighbour));
        }
        self.store.put_row(RELAY_COMMUNITY, &(), &row)?;
        self.report_community_change()
    }

    /// Returns whether its community lists this relay, or `None` if it serves none.
    pub fn find_relay_listing(&mut self) -> Result<Option<RelayListing>> {
        let Some((community_id, code)) = self.read_relay_community()? else {
            return Ok(None);
        };
        let state = self.get_community_state(community_id)?;
        Ok(Some(RelayListing::compute(
            &state,
            self.get_user_id(),
            code.as_ref(),
        )))
    }

    /// Returns the community that this relay serves, and the code with which it joined.
    pub(crate) fn read_relay_community(&self) -> Result<Option<(UserId, Option<RelayCodeUse>)>> {
        Ok(self.store.get_row(RELAY_COMMUNITY, &())?)
    }

    /// Lists the community's relays with the reports that this device has, for the office and the officers
    /// of the whole community.
    pub fn list_relay_overviews(&mut self) -> Result<Vec<RelayOverview>> {
        let (state, user_id) = (self.find_own_community()?, self.get_user_id());
        let state = state
            .filter(|state| can_read_reports(state, user_id))
            .ok_or_else(|| {
                Reason::NotOffice
                    .to_error("only the office and the officers of the whole community see this")
            })?;
        list_overviews(&self.store, &state, self.wall_clock_ms)
    }

    /// Stores a report that is `age` old. The office lists a relay that shows an open code.
    pub(crate) fn receive_relay_report(
        &mut self,
        signed: &SignedReport,
        age: Duration,
    ) -> Result<()> {
        let (state, user_id) = (self.find_own_community()?, signed.get_relay_id());
        let Some(state) = state.filter(|state| signed.verify(state)) else {
            return Ok(());
        };
        if let Some((code, address)) = &signed.report.application
            && state.relay_code_keys.contains(&code.key)
            && state.community_id == self.get_user_id()
            && self.is_device_linked()
        {
            let address = parse_relay_address(address).unwrap_or_default();
            let (key, relay) = (code.key, Some(Relay { address }));
            let closed_code = Record::RelayCode {
                key,
                is_open: false,
            };
            self.publish_records(vec![Record::Relay { user_id, relay }, closed_code])?;
        }
        let made_at = self.wall_clock_ms.saturating_sub(age.as_millis() as u64);
        if save_report(&mut self.store, user_id, &signed.report, made_at)? {
            self.push_action(Action::Emit(Event::Community));
        }
        Ok(())
    }

    /// Retires the listed relay `user_id`. Members' devices then move to `successor_id`, and move the chats
    /// that they administer. [`App::list_relay_overviews`] says when it is safe to unplug.
    pub fn retire_relay(&mut self, user_id: UserId, successor_id: UserId) -> Result<()> {
        let state = self.require_office()?;
        let relay = (state.relays.get(&user_id)).ok_or_else(|| {
            Error::NotFound(format!("user_id {user_id} is no relay of the community"))
        })?;
        let mut candidates = state.list_dialable_relays().into_iter();
        if user_id == successor_id || candidates.all(|(id, _)| id != successor_id) {
            return Err(Reason::InvalidSuccessor.to_error(format!(
                "successor_id {successor_id} must be another relay of the community that has an address and does not retire"
            )));
        }
        let retirement = Some(Retirement {
            address: relay.address.clone(),
            successor_id,
        });
        // `relay retire` is repeated to read the progress.
        if state.retirements.get(&user_id) == retirement.as_ref() {
            return Ok(());
        }
        self.publish_records(vec![Record::Retirement {
            user_id,
            retirement,
        }])
    }

    pub(super) fn schedule_mirror_moves(&mut self) -> Result<()> {
        let state = self.find_own_community()?.filter(|_| !self.config.is_relay);
        if state.is_some_and(|state| !state.retirements.is_empty())
            && !self.has_timer(Timer::MirrorMoves)
        {
            let delay = Duration::from_millis(self.rng.random_range(MIRROR_MOVE_DELAY_MS));
            self.set_timer(Timer::MirrorMoves, delay);
        }
        Ok(())
    }

    /// Replaces each retiring relay in the default mirrors and in the chats that this user administers.
    pub(in crate::app) fn move_retired_mirrors(&mut self) -> Result<()> {
        let is_able = self.is_device_linked() && !self.store.is_disk_nearly_full();
        let Some(state) = self.find_own_community()?.filter(|_| is_able) else {
            return Ok(());
        };
        let mut result = Ok(());
        for old_user_id in self.list_mirror_usage()?.into_keys() {
            if let Some(new_user_id) = state.find_successor(&old_user_id) {
                let change = MirrorChange::Replace {
                    old_user_id,
                    new_user_id,
                };
                result = result.and(change.apply_to_default(self).map(drop));
                for group_id in change.list_groups(self)? {
                    result = result.and(change.apply_to_group(self, group_id).map(drop));
                }
            }
        }
        result
    }
}
