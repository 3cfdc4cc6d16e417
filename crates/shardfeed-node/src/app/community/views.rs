//! What users see of their community.

use serde::Serialize;
use shardfeed_core::community::{CardId, CommunityState, CredentialStatus, GroupOffer};
use shardfeed_core::{GroupId, UserId};
use utoipa::ToSchema;

use super::enrolment::{Enrolment, parse_card};
use crate::app::groups::GroupState;
use crate::{App, Result};

/// The state of a user's membership.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EnrolmentState {
    /// The community's record of the card has not reached this device.
    WaitingForCommunity,
    /// The user is a member.
    Enrolled,
    /// The card had been used, so the office has to approve this use.
    WaitingForApproval,
    /// The office has withdrawn the card or the membership.
    Withdrawn,
    /// The community did not issue the card.
    Invalid,
}

impl From<CredentialStatus> for EnrolmentState {
    fn from(status: CredentialStatus) -> Self {
        match status {
            CredentialStatus::Valid | CredentialStatus::Confirmed => Self::Enrolled,
            CredentialStatus::Unapproved => Self::WaitingForApproval,
            CredentialStatus::Withdrawn => Self::Withdrawn,
            CredentialStatus::UnknownBatch => Self::WaitingForCommunity,
            CredentialStatus::Invalid => Self::Invalid,
        }
    }
}

/// A group that a village's cards open.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct VillageGroup {
    /// The group.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// Its name.
    pub name: String,
    /// This user's relation to it, or null if there is none.
    pub state: Option<GroupState>,
}

/// This user's enrolment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct EnrolmentView {
    /// The number on the card.
    #[schema(value_type = String)]
    pub card_id: CardId,
    /// The name on the card, or null for a poster.
    pub name: Option<String>,
    /// The village on the card.
    pub village_id: u32,
    /// The state of the membership.
    pub state: EnrolmentState,
    /// Whether the office has confirmed that it knows of this use. Nothing waits for that.
    pub is_registered: bool,
    /// The village's groups.
    pub groups: Vec<VillageGroup>,
}

/// An officer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct OfficerView {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The attested name.
    pub name: String,
    /// The position.
    pub title: String,
    /// The village that the officer serves, or null for the whole community.
    pub village_id: Option<u32>,
}

/// A relay of the community.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct CommunityRelay {
    /// The relay's identity.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// Its address.
    pub address: String,
}

/// A village.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct VillageView {
    /// Its id, which a renaming keeps.
    pub village_id: u32,
    /// Its name.
    pub name: String,
    /// The relays and mirrors that its members get.
    #[schema(value_type = Vec<String>)]
    pub relay_ids: Vec<UserId>,
    /// The users whom its members follow.
    #[schema(value_type = Vec<String>)]
    pub follow_ids: Vec<UserId>,
}

/// The community that this user is the office of, or has enrolled in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct CommunityView {
    /// The community's user id.
    #[schema(value_type = String)]
    pub community_id: UserId,
    /// Its name, or null until its records arrive.
    pub name: Option<String>,
    /// Whether this user is the community.
    pub is_office: bool,
    /// Whether a log of its records has forked. From the fork on, only removals and withdrawals count.
    pub is_forked: bool,
    /// The officers.
    pub officers: Vec<OfficerView>,
    /// The relays.
    pub relays: Vec<CommunityRelay>,
    /// The villages, by name.
    pub villages: Vec<VillageView>,
    /// This user's enrolment, or null for the office.
    pub enrolment: Option<EnrolmentView>,
    /// On a relay, whether the community lists it.
    pub relay_listing: Option<super::RelayListing>,
}

/// What a code states, before it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct CardPreview {
    /// The community's user id.
    #[schema(value_type = String)]
    pub community_id: UserId,
    /// The name on the card, or null for a poster.
    pub name: Option<String>,
    /// The relay that enrolling adds, or null.
    pub relay_address: Option<String>,
}

impl CardPreview {
    /// Reads the card or poster in `code`.
    pub fn parse(code: &str) -> Result<Self> {
        let card = parse_card(code)?;
        Ok(Self {
            community_id: card.terms.community_id,
            name: card.name,
            relay_address: Some(card.relay_address).filter(|address| !address.is_empty()),
        })
    }
}

fn list_villages(state: &CommunityState) -> Vec<VillageView> {
    let mut villages = Vec::from_iter(state.villages.iter().map(|(&village_id, village)| {
        let relays = state.list_village_relays(village_id);
        VillageView {
            village_id,
            name: village.name.clone(),
            relay_ids: relays.iter().map(|(user_id, _)| *user_id).collect(),
            follow_ids: village.follow_ids.clone(),
        }
    }));
    villages.sort_by(|left, right| left.name.cmp(&right.name));
    villages
}

impl App {
    /// Returns the community that this user is the office of, or has enrolled in.
    pub fn get_community(&mut self) -> Result<Option<CommunityView>> {
        let Some(state) = self.find_own_community()? else {
            return Ok(None);
        };
        let is_office = state.community_id == self.get_user_id();
        let officers = state
            .officers
            .iter()
            .map(|(&user_id, officer)| OfficerView {
                user_id,
                name: officer.name.clone(),
                title: officer.title.clone(),
                village_id: officer.village_id,
            });
        let relays = state.relays.iter().map(|(&user_id, relay)| CommunityRelay {
            user_id,
            address: relay.address.clone(),
        });
        Ok(Some(CommunityView {
            community_id: state.community_id,
            name: state.name.clone(),
            is_office,
            is_forked: state.is_forked,
            officers: officers.collect(),
            relays: relays.collect(),
            villages: list_villages(&state),
            relay_listing: self.find_relay_listing()?,
            enrolment: (self.read_enrolment()?.filter(|_| !is_office))
                .map(|enrolment| self.describe_enrolment(&state, &enrolment))
                .transpose()?,
        }))
    }

    /// Lists the groups that the office sends the members of a village to.
    pub fn list_village_groups(&mut self, village_id: u32) -> Result<Vec<VillageGroup>> {
        let offers = self.load_own_village_log(village_id)?.list_offers();
        Ok(self.describe_offers(offers))
    }

    fn describe_enrolment(
        &self,
        state: &CommunityState,
        enrolment: &Enrolment,
    ) -> Result<EnrolmentView> {
        let (terms, credential) = (enrolment.get_terms(), &enrolment.attestation.credential);
        Ok(EnrolmentView {
            card_id: terms.card_id,
            name: enrolment.attestation.name.clone(),
            village_id: terms.village_id,
            state: (state.verify_credential(credential, &self.get_user_id())).into(),
            is_registered: enrolment.report_nonce.is_none(),
            groups: self.describe_offers(self.list_village_offers(enrolment)?),
        })
    }

    fn describe_offers(&self, offers: Vec<GroupOffer>) -> Vec<VillageGroup> {
        let groups = offers.into_iter().map(|GroupOffer { link, .. }| {
            let view = self.get_group(link.group_id).ok();
            VillageGroup {
                group_id: link.group_id,
                state: view.as_ref().map(|view| view.state),
                name: view.map_or(link.name, |view| view.name),
            }
        });
        groups.collect()
    }
}
