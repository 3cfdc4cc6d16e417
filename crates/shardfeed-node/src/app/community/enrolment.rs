//! A member's side: what one scan of a card sets up.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::community::{
    Card, CardTerms, CommunityState, Credential, CredentialStatus, GroupOffer, GroupOptIn,
    MemberAttestation, VillageKey,
};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{DeviceId, GroupId, Hash, Topic, UserId};

use super::admission::CardRequest;
use super::records::VillageLog;
use super::reports::{UseReport, encode_receipt};
use crate::app::feed::{FollowMessage, POSTS_PURPOSE, PROFILE_PURPOSE, ProfileUpdate};
use crate::app::groups::GroupState;
use crate::app::settings::Setting;
use crate::app::{Action, Timer};
use crate::engine::PeerCode;
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// The hashes of the [`Step`]s that this device has taken.
    const TAKEN_STEPS: Table<Hash, ()> = ("enrolment steps/v1", Copied, User);
    /// Maps a group to the opt-in under which this device asks to join it.
    const REQUESTED_GROUPS: Table<GroupId, GroupOptIn> = ("enrolment requests/v1", Copied, User);
}

/// How long the module waits on a nearly full disk before it tries again.
pub(super) const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The engine saves a relay after the commit that asks for it, so a later one records that step.
const STEP_RECORDING_DELAY: Duration = Duration::from_secs(1);

/// A user's enrolment, which all of its devices share. It lacks the card's secret, so a stolen device
/// cannot enrol another user.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct Enrolment {
    pub(super) attestation: MemberAttestation,
    village_key: VillageKey,
    relay_address: String,
    /// The device that scanned the card. Only it follows and joins, because a device that was linked
    /// later may not know yet what the user has undone.
    device_id: DeviceId,
    /// Distinguishes the scans of one card. Each asks again for the groups that the user has not left.
    scan_id: u64,
    /// The nonce of the report to the office, until the office has confirmed it.
    pub(super) report_nonce: Option<Hash>,
}

impl Enrolment {
    pub(super) fn get_terms(&self) -> CardTerms {
        self.attestation.credential.terms
    }
}

/// Something that enrolment does once, so that the user can undo it.
#[derive(Serialize)]
enum Step<'a> {
    AddRelay(&'a str),
    Follow(UserId),
    Report(Hash),
    /// A request under this opt-in after this scan, and whether the office had confirmed the card's holder.
    Request(&'a GroupOptIn, u64, bool),
}

impl Step<'_> {
    fn compute_key(&self, enrolment: &Enrolment) -> Hash {
        let encoded = encode_value(&(enrolment.get_terms(), self));
        compute_hash("shardfeed v1 enrolment step", &[&encoded])
    }
}

pub(super) fn parse_card(code: &str) -> Result<Card> {
    Card::parse_code(code)
        .map_err(|error| Reason::InvalidCode.to_error(format!("code is not a card: {error}")))
}

impl App {
    /// Enrols with the card or poster in `code`. It works offline: the relays, mirrors, follows and groups
    /// follow when the community's logs arrive. The card's name becomes the profile's if that has none.
    pub fn enrol(&mut self, code: &str) -> Result<()> {
        let card = parse_card(code)?;
        let (user_id, community_id) = (self.get_user_id(), card.terms.community_id);
        self.require_active_device()?;
        let own_community = self.find_own_community()?;
        if own_community.is_some_and(|own| own.community_id != community_id)
            || community_id == user_id
        {
            return Err(Reason::OtherCommunity
                .to_error("this user is an office, or a member of another community"));
        }
        self.require_unblocked(community_id)?;
        let attestation = card.bind_user(user_id);
        let state = self.get_community_state(community_id)?;
        match state.verify_credential(&attestation.credential, &user_id) {
            CredentialStatus::Invalid => {
                return Err(Reason::InvalidCode.to_error("the community did not issue this card"));
            }
            CredentialStatus::Withdrawn => {
                return Err(Reason::CardWithdrawn.to_error("the office has withdrawn this card"));
            }
            _ => {}
        }
        if let Some(held) = self.read_enrolment()?
            && held.attestation.name.is_some()
            && card.name.is_none()
            && (state.verify_credential(&held.attestation.credential, &user_id)).is_member()
        {
            // A poster would replace the attested name with none.
            return Ok(());
        }
        if card.name.is_some() && self.read_own_name()?.0.is_none() {
            let name = card.name.clone();
            self.update_profile(&ProfileUpdate { name, about: None })?;
        }
        let enrolment = Enrolment {
            attestation,
            village_key: card.village_key,
            relay_address: card.relay_address,
            device_id: self.get_device_id(),
            scan_id: self.rng.random(),
            report_nonce: Some(Hash(self.rng.random())),
        };
        self.share_enrolment(Some(enrolment))?;
        self.push_action(Action::PrioritizeTopic(Topic::User(community_id)));
        Ok(())
    }

    /// Forgets this user's enrolment on all of its devices. The user keeps its groups, follows and relays.
    pub fn leave_community(&mut self) -> Result<()> {
        if self.read_enrolment()?.is_none() {
            return Ok(());
        }
        self.require_active_device()?;
        self.share_enrolment(None)
    }

    fn share_enrolment(&mut self, enrolment: Option<Enrolment>) -> Result<()> {
        self.share_setting(Setting::Enrolment(enrolment.map(Box::new)))?;
        self.handle_enrolment_change()
    }

    pub(in crate::app) fn handle_enrolment_change(&mut self) -> Result<()> {
        self.report_community_change()
    }

    pub(in crate::app) fn read_enrolment(&self) -> Result<Option<Enrolment>> {
        let register = self.read_register(&Setting::Enrolment(None))?;
        Ok(match register.map(|register| register.setting) {
            Some(Setting::Enrolment(enrolment)) => enrolment.map(|enrolment| *enrolment),
            _ => None,
        })
    }

    pub(crate) fn read_own_credential(&self) -> Result<Option<Credential>> {
        Ok(self.read_enrolment()?.map(|own| own.attestation.credential))
    }

    pub(super) fn schedule_enrolment(&mut self) -> Result<()> {
        if self.read_enrolment()?.is_some() {
            self.set_timer(Timer::Enrolment, Duration::ZERO);
        }
        Ok(())
    }

    /// Takes each step of the enrolment that the community's stored records allow and that is not taken.
    pub(in crate::app) fn advance_enrolment(&mut self) -> Result<()> {
        let Some(enrolment) = self.read_enrolment()? else {
            return Ok(());
        };
        if self.store.is_disk_nearly_full() {
            self.set_timer(Timer::Enrolment, FULL_DISK_RETRY_DELAY);
            return Ok(());
        }
        for key in std::mem::take(&mut self.communities.unrecorded_steps) {
            self.store.put_row(TAKEN_STEPS, &key, &())?;
        }
        let terms = enrolment.get_terms();
        let state = self.get_community_state(terms.community_id)?;
        let status =
            state.verify_credential(&enrolment.attestation.credential, &self.get_user_id());
        match status {
            CredentialStatus::UnknownBatch => {
                return self.add_community_relay(&enrolment, &enrolment.relay_address);
            }
            CredentialStatus::Invalid | CredentialStatus::Withdrawn => return Ok(()),
            _ => {}
        }
        let relays = state.list_village_relays(terms.village_id);
        for (_, relay) in &relays {
            self.add_community_relay(&enrolment, &relay.address)?;
        }
        if enrolment.device_id != self.get_device_id() || !self.is_device_linked() {
            return Ok(());
        }
        if let Some(nonce) = enrolment.report_nonce
            && self.take_step(&enrolment, Step::Report(nonce))?
        {
            self.repeat_use_report()?;
            self.restart_repetition_timer();
        }
        if !status.is_member() {
            return Ok(());
        }
        let mut mirror_ids = Vec::from_iter(relays.iter().map(|(user_id, _)| *user_id));
        mirror_ids.retain(|user_id| self.validate_invitee(*user_id).is_ok());
        if !mirror_ids.is_empty() && !self.get_default_mirrors()?.is_chosen {
            self.set_default_mirrors(&mirror_ids)?;
        }
        self.follow_village_users(&enrolment, &state)?;
        for offer in self.list_village_offers(&enrolment)? {
            self.request_village_group(&enrolment, offer, status)?;
        }
        (self.list_active_group_ids().into_iter()).try_for_each(|id| self.announce_attestation(id))
    }

    /// Returns whether `step` is new, and records it.
    fn take_step(&mut self, enrolment: &Enrolment, step: Step<'_>) -> Result<bool> {
        let key = step.compute_key(enrolment);
        if self.store.has_row(TAKEN_STEPS, &key)? {
            return Ok(false);
        }
        self.store.put_row(TAKEN_STEPS, &key, &())?;
        Ok(true)
    }

    fn add_community_relay(&mut self, enrolment: &Enrolment, address: &str) -> Result<()> {
        let key = Step::AddRelay(address).compute_key(enrolment);
        if let Ok(code) = address.parse::<PeerCode>()
            && !self.store.has_row(TAKEN_STEPS, &key)?
        {
            self.push_action(Action::AddRelay(code));
            self.communities.unrecorded_steps.push(key);
            self.set_timer(Timer::Enrolment, STEP_RECORDING_DELAY);
        }
        Ok(())
    }

    fn follow_village_users(
        &mut self,
        enrolment: &Enrolment,
        state: &CommunityState,
    ) -> Result<()> {
        let village = state.villages.get(&enrolment.get_terms().village_id);
        let follow_ids = village.into_iter().flat_map(|village| &village.follow_ids);
        // All purposes of the community would include the logs of every other village.
        let community_purposes = [POSTS_PURPOSE, PROFILE_PURPOSE].map(String::from);
        for &user_id in follow_ids.chain([&state.community_id]) {
            if !self.take_step(enrolment, Step::Follow(user_id))? || self.is_followed(&user_id) {
                continue;
            }
            let purposes = (user_id == state.community_id).then_some(&community_purposes[..]);
            // The user did not choose these follows, and 60,000 notifications would displace all others.
            match self.add_follow(user_id, purposes, FollowMessage::Omitted) {
                // The user is this one or is blocked, or no further follow fits.
                Err(Error::Refused(..) | Error::LimitExceeded(_)) => {}
                result => result?,
            }
        }
        Ok(())
    }

    pub(super) fn list_village_offers(&self, enrolment: &Enrolment) -> Result<Vec<GroupOffer>> {
        let (terms, key) = (enrolment.get_terms(), enrolment.village_key.clone());
        Ok(VillageLog::load(&self.store, terms.community_id, terms.village_id, key)?.list_offers())
    }

    fn request_village_group(
        &mut self,
        enrolment: &Enrolment,
        GroupOffer { link, opt_in }: GroupOffer,
        status: CredentialStatus,
    ) -> Result<()> {
        let is_confirmed = status == CredentialStatus::Confirmed;
        let stored_state = (self.get_stored_group(link.group_id).ok()).map(|group| group.state);
        if !self.take_step(
            enrolment,
            Step::Request(&opt_in, enrolment.scan_id, is_confirmed),
        )? || !matches!(
            stored_state,
            None | Some(GroupState::Invited | GroupState::Excluded)
        ) || link.issuer == self.get_user_id()
        {
            return Ok(());
        }
        (self.store).put_row(REQUESTED_GROUPS, &link.group_id, &opt_in)?;
        self.restart_repetition_timer();
        self.request_invitation(link)?;
        self.update_community_interests()
    }

    /// Lists the admins whose inboxes hold this device's unanswered requests by card.
    pub(super) fn list_asked_admins(&self) -> Result<BTreeSet<UserId>> {
        let mut requests = self.store.list_rows(REQUESTED_GROUPS)?;
        requests.retain(|(group_id, _)| self.groups.sent_requests.contains(*group_id));
        let proofs = requests.iter().map(|(_, opt_in)| &opt_in.proof);
        Ok(proofs
            .map(|proof| proof.certificate.root_entry.user_id)
            .collect())
    }

    /// Encodes what this user's request to join `group_id` carries. It is empty unless a card opens it.
    pub(in crate::app) fn encode_card_request(&self, group_id: GroupId) -> Result<Vec<u8>> {
        let opt_in = self.store.get_row(REQUESTED_GROUPS, &group_id)?;
        let Some((opt_in, enrolment)) = opt_in.zip(self.read_enrolment()?) else {
            return Ok(Vec::new());
        };
        let attestation = enrolment.attestation;
        Ok(encode_value(&CardRequest {
            opt_in,
            attestation,
        }))
    }

    /// Sends this user's report to the office, unless that has confirmed it.
    pub(in crate::app) fn repeat_use_report(&mut self) -> Result<()> {
        let Some(enrolment) = self.read_enrolment()?.filter(|enrolment| {
            enrolment.report_nonce.is_some() && enrolment.device_id == self.get_device_id()
        }) else {
            return Ok(());
        };
        let state = self.get_community_state(enrolment.get_terms().community_id)?;
        let report = UseReport {
            user_id: self.get_user_id(),
            attestation: enrolment.attestation,
            nonce: enrolment.report_nonce,
        };
        match state.verify_credential(&report.attestation.credential, &report.user_id) {
            CredentialStatus::Invalid | CredentialStatus::Withdrawn => Ok(()),
            _ => self.send_use_report(&state, &report),
        }
    }

    pub(super) fn receive_use_receipt(&mut self, receipt: &[u8]) -> Result<()> {
        if let Some(mut enrolment) = self.read_enrolment()?
            && (enrolment.report_nonce.take())
                .is_some_and(|nonce| encode_receipt(&nonce) == receipt)
            && enrolment.device_id == self.get_device_id()
            && self.is_device_linked()
        {
            self.share_enrolment(Some(enrolment))?;
        }
        Ok(())
    }
}
