//! The office: the devices of the community's own identity, which write its records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{
    COMMUNITY_PURPOSE, CommunityState, GroupOffer, Officer, Record, Relay, VersionedRecord,
    Village, VillageKey, format_village_purpose,
};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{GroupId, UserId};

use super::channel_logs::list_term_heads;
use super::records::VillageLog;
use crate::app::feed::{Audience, Profile, ProfileUpdate, PublishedEntry, normalize_text};
use crate::engine::PeerCode;
use crate::{App, Error, Reason, Result};

/// The longest name or title. A card with a longer name would need too dense a QR code.
pub(super) const MAX_NAME_CHARACTERS: usize = 40;
const MAX_RELAY_ADDRESS_BYTES: usize = 250;
const MAX_VILLAGE_COUNT: usize = 2000;
const MAX_VILLAGE_FOLLOWS: usize = 50;

/// The parameters of [`App::set_officer`].
#[derive(Debug, Clone, Default, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOfficer {
    /// The officer's name. It is public.
    pub name: String,
    /// The position, such as "village head".
    pub title: String,
    /// The village that the officer serves. Without it, the whole community.
    pub village_id: Option<u32>,
}

/// The parameters of [`App::update_village`]. A field that is not set keeps its value.
#[derive(Debug, Clone, Default, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VillageUpdate {
    /// The new name.
    pub name: Option<String>,
    /// Up to two of the community's relays, which its members use also as mirrors. Empty selects two.
    #[schema(value_type = Option<Vec<String>>)]
    pub relay_ids: Option<Vec<UserId>>,
    /// The users whom its members follow.
    #[schema(value_type = Option<Vec<String>>)]
    pub follow_ids: Option<Vec<UserId>>,
}

/// Removes the spaces between two Chinese characters, with which registers align short names.
fn remove_padding(name: &str) -> String {
    let is_han =
        |letter: char| matches!(letter, '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{323af}');
    name.split_whitespace().fold(String::new(), |joined, word| {
        let is_adjacent = joined.is_empty() || joined.ends_with(is_han) && word.starts_with(is_han);
        joined + if is_adjacent { "" } else { " " } + word
    })
}

/// Cleans the `text` of the parameter `field` like a profile's name.
pub(super) fn parse_name(field: &str, text: &str) -> Result<String> {
    let name = Profile::new(UserId::default(), Some(text), None).name;
    let name = name.as_deref().map(remove_padding);
    name.filter(|name| name.chars().count() <= MAX_NAME_CHARACTERS)
        .ok_or_else(|| {
            Error::InvalidArgument(format!(
                "{field} must have 1 to {MAX_NAME_CHARACTERS} characters, got \"{text:.80}\""
            ))
        })
}

/// Returns the form in which two spellings of a name are equal.
pub(super) fn normalize_name(name: &str) -> String {
    normalize_text(name).replace(char::is_whitespace, "")
}

pub(super) fn parse_relay_address(text: &str) -> Result<String> {
    let address = shardfeed_core::normalize_code(text);
    address.parse::<PeerCode>()?;
    if address.len() > MAX_RELAY_ADDRESS_BYTES {
        return Err(Error::LimitExceeded(format!(
            "address has {} bytes, above the limit of {MAX_RELAY_ADDRESS_BYTES}",
            address.len()
        )));
    }
    Ok(address)
}

fn find_village(state: &CommunityState, name: &str) -> Option<u32> {
    let name = normalize_name(name);
    let mut villages = state.villages.iter();
    villages.find_map(|(id, village)| (normalize_name(&village.name) == name).then_some(*id))
}

pub(super) fn get_village(state: &CommunityState, village_id: u32) -> Result<&Village> {
    (state.villages.get(&village_id))
        .ok_or_else(|| Error::NotFound(format!("the community has no village_id {village_id}")))
}

impl App {
    /// Makes this user a community named `name`, or renames it. Its devices become the office.
    pub fn create_community(&mut self, name: &str) -> Result<()> {
        let name = parse_name("name", name)?;
        if self.read_enrolment()?.is_some() {
            return Err(Reason::OtherCommunity
                .to_error("this user is a member of a community, and cannot also be one"));
        }
        if self.read_own_name()?.0.is_none() {
            let name = Some(name.clone());
            self.update_profile(&ProfileUpdate { name, about: None })?;
        }
        self.publish_records(vec![Record::Charter { name }])
    }

    /// Appoints `user_id` as an officer, or removes it if `officer` is `None`. A removal, or a move to another
    /// village, keeps the official posts that this device has received.
    pub fn set_officer(&mut self, user_id: UserId, officer: Option<NewOfficer>) -> Result<()> {
        let state = self.require_office()?;
        self.validate_invitee(user_id)?;
        let held = state.officers.get(&user_id);
        let parse_officer = |officer: NewOfficer| {
            (officer.village_id.map(|id| get_village(&state, id))).transpose()?;
            Ok::<_, Error>(Officer {
                name: parse_name("name", &officer.name)?,
                title: parse_name("title", &officer.title)?,
                village_id: officer.village_id,
                term: (held.filter(|held| held.village_id == officer.village_id))
                    .map_or(state.version.saturating_add(1), |held| held.term),
            })
        };
        let officer = officer.map(parse_officer).transpose()?;
        if held.is_none() && officer.is_none() {
            return Err(Error::NotFound(format!(
                "user_id {user_id} is no officer in the records that this device has"
            )));
        }
        if held == officer.as_ref() {
            return Ok(());
        }
        let heads = list_term_heads(&self.store, user_id)?;
        let ended = held.filter(|held| officer.as_ref().is_none_or(|new| new.term != held.term));
        let ended = ended.cloned().map(|officer| Record::EndedTerm {
            user_id,
            officer,
            heads,
        });
        let records = ended
            .into_iter()
            .chain([Record::Officer { user_id, officer }]);
        self.publish_records(records.collect())
    }

    /// Lists the relay whose identity is `user_id` at `address`, or removes it if that is `None`. Listing
    /// it again cancels its retirement.
    pub fn set_community_relay(&mut self, user_id: UserId, address: Option<&str>) -> Result<()> {
        let state = self.require_office()?;
        self.validate_invitee(user_id)?;
        let relay =
            (address.map(parse_relay_address).transpose()?).map(|address| Relay { address });
        let mut records = Vec::new();
        if relay.is_some() && state.retirements.contains_key(&user_id) {
            let retirement = None;
            records.push(Record::Retirement {
                user_id,
                retirement,
            });
        }
        if state.relays.get(&user_id) != relay.as_ref() {
            records.push(Record::Relay { user_id, relay });
        }
        self.publish_records(records)
    }

    /// Returns the id of the village `name`, which it adds if it is new.
    pub fn add_village(&mut self, name: &str) -> Result<u32> {
        Ok(self.add_villages(&[parse_name("name", name)?])?[0])
    }

    /// Like [`Self::add_village`], for each of the parsed `names`.
    pub(super) fn add_villages(&mut self, names: &[String]) -> Result<Vec<u32>> {
        let mut state = CommunityState::clone(&*self.require_office()?);
        let (mut village_ids, mut records) = (Vec::new(), Vec::new());
        for name in names {
            if let Some(village_id) = find_village(&state, name) {
                village_ids.push(village_id);
                continue;
            }
            if state.villages.len() >= MAX_VILLAGE_COUNT {
                return Err(Error::LimitExceeded(format!(
                    "the village {name:?} is above the limit of {MAX_VILLAGE_COUNT} villages"
                )));
            }
            // Two office devices that add one village while apart give it the same id.
            let hash = compute_hash("shardfeed v1 village", &[normalize_name(name).as_bytes()]);
            let mut village_id =
                u32::from_be_bytes(std::array::from_fn(|index| hash.0[index])) >> 2;
            while state.villages.contains_key(&village_id) {
                village_id += 1;
            }
            let village = Village {
                name: name.clone(),
                relay_ids: Vec::new(),
                follow_ids: Vec::new(),
            };
            state.villages.insert(village_id, village.clone());
            village_ids.push(village_id);
            records.push(Record::Village {
                village_id,
                village,
            });
        }
        self.publish_records(records).map(|()| village_ids)
    }

    /// Changes a village's name, relays or follows. Its members' devices apply the additions.
    pub fn update_village(&mut self, village_id: u32, update: VillageUpdate) -> Result<()> {
        let state = self.require_office()?;
        let mut village = get_village(&state, village_id)?.clone();
        if let Some(name) = update.name {
            village.name = parse_name("name", &name)?;
            if find_village(&state, &village.name).is_some_and(|id| id != village_id) {
                return Err(Error::Conflict(format!(
                    "another village has the name {name:?}"
                )));
            }
        }
        let mut relay_ids = update.relay_ids.iter().flatten();
        if let Some(relay_id) = relay_ids.find(|id| !state.relays.contains_key(id)) {
            return Err(Error::NotFound(format!(
                "relay_ids has {relay_id}, which is no relay of the community"
            )));
        }
        village.relay_ids = update.relay_ids.unwrap_or(village.relay_ids);
        village.follow_ids = update.follow_ids.unwrap_or(village.follow_ids);
        for (field, count, limit) in [
            (
                "relay_ids",
                village.relay_ids.len(),
                CommunityState::MAX_VILLAGE_RELAYS,
            ),
            ("follow_ids", village.follow_ids.len(), MAX_VILLAGE_FOLLOWS),
        ] {
            if count > limit {
                return Err(Error::LimitExceeded(format!(
                    "{field} has {count} elements, above the limit of {limit}"
                )));
            }
        }
        self.publish_records(vec![Record::Village {
            village_id,
            village,
        }])
    }

    /// Makes the members of a village join the group whose admin made `offer_code` with
    /// [`App::open_group_to_cards`].
    pub fn add_village_group(&mut self, offer_code: &str) -> Result<GroupId> {
        let state = self.require_office()?;
        let offer = GroupOffer::parse_code(offer_code)
            .map_err(|error| Reason::InvalidCode.to_error(format!("offer_code: {error}")))?;
        if offer.opt_in.community_id != state.community_id {
            return Err(Reason::OtherCommunity.to_error("offer_code is for another community"));
        }
        let group_id = offer.link.group_id;
        self.publish_listing(offer.opt_in.village_id, group_id, Some(&offer))?;
        Ok(group_id)
    }

    /// Stops sending the members of a village to a group. Those who have joined stay.
    pub fn remove_village_group(&mut self, village_id: u32, group_id: GroupId) -> Result<()> {
        self.publish_listing(village_id, group_id, None)
    }

    fn publish_listing(
        &mut self,
        village_id: u32,
        group_id: GroupId,
        offer: Option<&GroupOffer>,
    ) -> Result<()> {
        let log = self.load_own_village_log(village_id)?;
        let offers = log.list_offers();
        if offers.iter().find(|held| held.link.group_id == group_id) == offer {
            return Ok(());
        }
        let listing = log.create_listing(group_id, offer);
        self.publish_json(format_village_purpose(village_id), &[listing])
            .map(drop)
    }

    pub(super) fn load_own_village_log(&mut self, village_id: u32) -> Result<VillageLog> {
        get_village(&*self.require_office()?, village_id)?;
        let key = self.derive_village_key(village_id)?;
        VillageLog::load(&self.store, self.get_user_id(), village_id, key)
    }

    pub(super) fn derive_village_key(&self, village_id: u32) -> Result<VillageKey> {
        let account_secret = (self.get_account_secret())
            .ok_or_else(|| Reason::NotSynced.to_error("this device is not linked yet"))?;
        Ok(VillageKey::derive(&account_secret, village_id))
    }

    /// Returns the state of the community that this user is.
    pub(super) fn require_office(&mut self) -> Result<Arc<CommunityState>> {
        let state = self.get_community_state(self.get_user_id())?;
        if state.name.is_none() {
            return Err(Reason::NotOffice.to_error("this user has not created a community"));
        }
        Ok(state)
    }

    pub(super) fn publish_records(&mut self, records: Vec<Record>) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let community_id = self.get_user_id();
        let version = (self.get_community_state(community_id)?.version).saturating_add(1);
        let records = (records.into_iter()).map(|record| VersionedRecord { version, record });
        self.publish_json(COMMUNITY_PURPOSE.into(), &Vec::from_iter(records))?;
        self.communities.states.invalidate(community_id);
        self.report_community_change()?;
        self.schedule_all_card_checks()
    }

    pub(super) fn publish_json(
        &mut self,
        purpose: String,
        values: &[impl Serialize],
    ) -> Result<Vec<PublishedEntry>> {
        let encode = |value| serde_json::to_vec(value).expect("a record serializes");
        let contents = Vec::from_iter(values.iter().map(encode));
        self.publish_bytes(&Audience::Public(purpose), &contents)
    }
}
