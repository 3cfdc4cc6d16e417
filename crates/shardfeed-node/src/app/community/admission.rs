//! An admin's side: admitting the holders of cards, and excluding those whom the office has withdrawn.
//!
//! Both use the roster operations that an admin would use by hand.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::decode_value;
use shardfeed_core::community::{
    CredentialStatus, GroupOffer, GroupOptIn, MemberAttestation, REQUESTS_PURPOSE,
};
use shardfeed_core::group::{GroupLink, JoinRequest, Membership, Role, Roster, Standing};
use shardfeed_core::{DeviceId, GroupId, UserId};
use shardfeed_store::{MAX_INBOX_ENVELOPES, Store};

use super::enrolment::FULL_DISK_RETRY_DELAY;
use super::office::get_village;
use super::reports::UseReport;
use crate::app::Timer;
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// Keyed by the group, the community, the village and the device that signed.
    const OPT_INS: Table<(GroupId, (UserId, (u32, DeviceId))), StoredOptIn> =
        ("group opt-ins/v1", Copied, User);
    const CARD_HOLDERS: Table<(GroupId, UserId), CardHolder> = ("volatile/group card holders/v1", Salvaged, User);
    /// The users whom this device has seen admitted with the card that has this key.
    const ADMITTED_HOLDERS: Table<([u8; 32], UserId), ()> = ("volatile/admitted card holders/v1", Salvaged, User);
}

/// A check waits for a random time in this range of milliseconds. Requests that arrive together then
/// share an operation, and one admin's device usually acts before the others.
const CHECK_DELAY_MS: std::ops::Range<u64> = 500..2000;

const ADMISSIONS_PER_REPETITION: usize = MAX_INBOX_ENVELOPES / 4;

/// The attachment of a card holder's request to join.
#[derive(Serialize, Deserialize)]
pub(super) struct CardRequest {
    pub(super) opt_in: GroupOptIn,
    pub(super) attestation: MemberAttestation,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct StoredOptIn {
    issuer: UserId,
    /// The number of resets before its invite URL.
    reset_count: u32,
}

/// A user who asked to join a group with a card, or who showed one in it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct CardHolder {
    attestation: MemberAttestation,
    /// The membership for which the card was shown. A later one by hand does not depend on the card.
    admission: u32,
    /// Whether the user asked to join with it.
    has_requested: bool,
    /// Whether this device has seen that membership lose its card. Its exclusion then bars no new card.
    has_lapsed: bool,
    is_reported: bool,
}

pub(super) fn list_opted_in_communities(store: &Store) -> Result<BTreeSet<UserId>> {
    let rows = store.list_rows(OPT_INS)?.into_iter();
    Ok(rows.map(|((_, (id, _)), _)| id).collect())
}

/// Lists the communities and villages whose cards open the group now.
fn list_open_villages(
    store: &Store,
    group_id: GroupId,
    roster: &Roster,
) -> Result<BTreeSet<(UserId, u32)>> {
    let mut villages = BTreeSet::new();
    for ((_, (community_id, (village_id, device_id))), opt_in) in
        store.list_prefixed_rows(OPT_INS, &group_id)?
    {
        let standing = roster.get_device_standing(&opt_in.issuer, &device_id);
        if matches!(standing, Standing::Active(_, Role::Admin))
            && opt_in.reset_count >= roster.get_moderation().count_invite_url_resets()
        {
            villages.insert((community_id, village_id));
        }
    }
    Ok(villages)
}

/// Whether an admin excluded `user_id` for another reason than its card. Only an admin can undo that.
fn is_excluded_by_hand(roster: &Roster, user_id: UserId, holder: &CardHolder) -> bool {
    matches!(roster.get_user_standing(&user_id), Standing::Removed(membership)
        if roster.is_excluded(&membership) && !holder.has_lapsed)
}

impl App {
    /// Lets the cards of a village admit their holders to the group, until its invite URLs are reset or
    /// this user is no admin. Returns the code that the office passes to [`App::add_village_group`]; if
    /// this user is the office, that is already done.
    pub fn open_group_to_cards(&mut self, group_id: GroupId, village_id: u32) -> Result<String> {
        self.require_group_admin(group_id)?;
        let state = (self.find_own_community()?)
            .ok_or_else(|| Reason::NotEnrolled.to_error("this user has no community"))?;
        get_village(&state, village_id)?;
        if self.get_group(group_id)?.direct_user_id.is_some() {
            return Err(Error::Forbidden(format!(
                "group {group_id} is a direct conversation"
            )));
        }
        let link = GroupLink::parse_code(&self.create_group_link(group_id)?)
            .expect("a new invite URL parses");
        let community_id = state.community_id;
        let challenge =
            GroupOptIn::compute_challenge(&community_id, village_id, &group_id, &link.token);
        let opt_in = GroupOptIn {
            community_id,
            village_id,
            proof: self.prove_authority(&challenge)?,
        };
        let roster = &self.load_membership_history(group_id)?.roster;
        let stored = StoredOptIn {
            issuer: link.issuer,
            reset_count: roster.get_moderation().count_invite_url_resets(),
        };
        self.save_opt_in(group_id, &opt_in, self.get_device_id(), stored)?;
        let code = GroupOffer { link, opt_in }.encode_code();
        if community_id == self.get_user_id() {
            self.add_village_group(&code)?;
        }
        Ok(code)
    }

    fn save_opt_in(
        &mut self,
        group_id: GroupId,
        opt_in: &GroupOptIn,
        device_id: DeviceId,
        stored: StoredOptIn,
    ) -> Result<()> {
        let key = (
            group_id,
            (opt_in.community_id, (opt_in.village_id, device_id)),
        );
        if (self.store.get_row(OPT_INS, &key)?)
            .is_some_and(|held| held.reset_count >= stored.reset_count)
        {
            return Ok(());
        }
        self.store.put_row(OPT_INS, &key, &stored)?;
        self.update_community_interests()
    }

    /// Stores the card in the `attachment` of a `request` by `membership`, which came through the invite
    /// URL that `issuer` made after `reset_count` resets.
    pub(in crate::app) fn receive_card_request(
        &mut self,
        (issuer, reset_count): (UserId, u32),
        membership: Membership,
        request: &JoinRequest,
        attachment: &[u8],
    ) -> Result<()> {
        let Ok(CardRequest {
            opt_in,
            attestation,
        }) = decode_value(attachment)
        else {
            return Ok(());
        };
        let (group_id, terms) = (request.group_id, attestation.credential.terms);
        let roster = &self.load_membership_history(group_id)?.roster;
        let Some(signer) = opt_in.verify_signer(&group_id, &request.token) else {
            return Ok(());
        };
        if signer.user_id != issuer
            || !matches!(
                roster.get_user_standing(&issuer),
                Standing::Active(_, Role::Admin)
            )
            || (terms.community_id, terms.village_id) != (opt_in.community_id, opt_in.village_id)
            || !attestation.is_bound_to(&membership.user_id)
        {
            return Ok(());
        }
        let stored = StoredOptIn {
            issuer,
            reset_count,
        };
        self.save_opt_in(group_id, &opt_in, signer.device_id, stored)?;
        self.save_card_holder(group_id, membership, attestation, true)
    }

    /// Stores the card that `membership` showed. The caller has checked its binding.
    pub(super) fn save_card_holder(
        &mut self,
        group_id: GroupId,
        Membership { user_id, admission }: Membership,
        attestation: MemberAttestation,
        is_request: bool,
    ) -> Result<()> {
        let (key, terms) = ((group_id, user_id), attestation.credential.terms);
        let mut holder = CardHolder {
            attestation,
            admission,
            has_requested: is_request,
            has_lapsed: false,
            is_reported: false,
        };
        if let Some(held) = self.store.get_row(CARD_HOLDERS, &key)? {
            let held_terms = held.attestation.credential.terms;
            let is_same = held.admission == admission && held.attestation == holder.attestation;
            if held.admission > admission || is_same && held.has_requested >= is_request {
                return Ok(());
            }
            // A member must not escape a withdrawal by showing another card, unless that one is valid.
            let roster = &self.load_membership_history(group_id)?.roster;
            if held.admission == admission
                && !is_same
                && matches!(roster.get_user_standing(&user_id), Standing::Active(..))
                && (held_terms.community_id != terms.community_id
                    || !(self.get_community_state(terms.community_id)?)
                        .verify_credential(&holder.attestation.credential, &user_id)
                        .is_member())
            {
                return Ok(());
            }
            holder.has_requested |= held.admission == admission && held.has_requested;
            holder.has_lapsed = is_request && held.has_lapsed;
        }
        self.store.put_row(CARD_HOLDERS, &key, &holder)?;
        self.schedule_card_check(group_id)
    }

    /// Checks the group's card holders soon, if a community's cards have ever opened it.
    pub(in crate::app) fn schedule_card_check(&mut self, group_id: GroupId) -> Result<()> {
        if self.communities.watched_ids.is_empty()
            || (self.store.list_prefixed_rows(OPT_INS, &group_id)?).is_empty()
        {
            return Ok(());
        }
        self.communities.outdated_group_ids.insert(group_id);
        if !self.has_timer(Timer::CardChecks) {
            let delay = Duration::from_millis(self.rng.random_range(CHECK_DELAY_MS));
            self.set_timer(Timer::CardChecks, delay);
        }
        Ok(())
    }

    pub(super) fn schedule_all_card_checks(&mut self) -> Result<()> {
        let rows = self.store.list_rows(OPT_INS)?;
        let group_ids = BTreeSet::from_iter(rows.iter().map(|((group_id, _), _)| *group_id));
        (group_ids.into_iter()).try_for_each(|group_id| self.schedule_card_check(group_id))
    }

    /// One group's failure does not skip the others.
    pub(in crate::app) fn run_card_checks(&mut self) -> Result<()> {
        if self.store.is_disk_nearly_full() {
            self.set_timer(Timer::CardChecks, FULL_DISK_RETRY_DELAY);
            return Ok(());
        }
        let mut result = Ok(());
        for group_id in std::mem::take(&mut self.communities.outdated_group_ids) {
            // Only the user may confirm a group that restarted after a recovery.
            if self.is_device_linked()
                && self.require_group_admin(group_id).is_ok()
                && self.get_stored_group(group_id)?.has_synced
                && !self.get_group(group_id)?.awaits_confirmation
            {
                result = result
                    .and(self.exclude_lapsed_holders(group_id))
                    .and(self.admit_card_holders(group_id));
            }
        }
        result.and(self.request_repetitions())
    }

    fn exclude_lapsed_holders(&mut self, group_id: GroupId) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let open_villages = list_open_villages(&self.store, group_id, &history.roster)?;
        let own_membership = self.get_stored_group(group_id)?.membership;
        for (key, mut holder) in self.store.list_prefixed_rows(CARD_HOLDERS, &group_id)? {
            let (user_id, credential) = (key.1, &holder.attestation.credential);
            let (terms, admission) = (credential.terms, holder.admission);
            let membership = Membership { user_id, admission };
            if history.roster.get_role(&membership).is_none()
                || history.roster.is_removed(&membership)
                || !holder.has_requested
                    && !open_villages.contains(&(terms.community_id, terms.village_id))
            {
                continue;
            }
            let state = self.get_community_state(terms.community_id)?;
            if state
                .get_unverified_status(credential, &user_id)
                .is_member()
            {
                let use_key = (credential.card_key.0, user_id);
                if !self.store.has_row(ADMITTED_HOLDERS, &use_key)? {
                    self.store.put_row(ADMITTED_HOLDERS, &use_key, &())?;
                }
                if std::mem::take(&mut holder.has_lapsed) {
                    self.store.put_row(CARD_HOLDERS, &key, &holder)?;
                }
            } else if user_id != own_membership.user_id
                && history.roster.can_exclude(&own_membership, &membership)
            {
                holder.has_lapsed = true;
                self.store.put_row(CARD_HOLDERS, &key, &holder)?;
                self.exclude_member(group_id, user_id)?;
            }
        }
        Ok(())
    }

    /// Lists the open requests that their cards decide, with the status of each card.
    fn list_card_requests(
        &mut self,
        group_id: GroupId,
        requester_ids: BTreeSet<UserId>,
    ) -> Result<Vec<(UserId, CardHolder, CredentialStatus)>> {
        let mut requests = Vec::new();
        if requester_ids.is_empty() || self.communities.watched_ids.is_empty() {
            return Ok(requests);
        }
        let history = self.load_membership_history(group_id)?;
        let open_villages = list_open_villages(&self.store, group_id, &history.roster)?;
        for user_id in requester_ids {
            if let Some(holder) = self.store.get_row(CARD_HOLDERS, &(group_id, user_id))?
                && let terms = holder.attestation.credential.terms
                && holder.has_requested
                && open_villages.contains(&(terms.community_id, terms.village_id))
                && !is_excluded_by_hand(&history.roster, user_id, &holder)
            {
                let state = self.get_community_state(terms.community_id)?;
                let status = state.get_unverified_status(&holder.attestation.credential, &user_id);
                requests.push((user_id, holder, status));
            }
        }
        Ok(requests)
    }

    /// Removes from `requester_ids` the users whose request no admin has to answer by hand.
    pub(in crate::app) fn omit_card_requests(
        &mut self,
        group_id: GroupId,
        mut requester_ids: BTreeSet<UserId>,
    ) -> Result<BTreeSet<UserId>> {
        for (user_id, ..) in self.list_card_requests(group_id, requester_ids.clone())? {
            requester_ids.remove(&user_id);
        }
        Ok(requester_ids)
    }

    fn admit_card_holders(&mut self, group_id: GroupId) -> Result<()> {
        let requester_ids = self.list_open_requester_ids(group_id)?;
        let (mut admitted_ids, mut users_by_card) = (Vec::new(), BTreeMap::new());
        for (user_id, holder, status) in self.list_card_requests(group_id, requester_ids)? {
            let credential = &holder.attestation.credential;
            let (terms, card_key) = (credential.terms, credential.card_key.0);
            if status == CredentialStatus::Unapproved {
                self.report_card_holder(group_id, user_id)?;
                continue;
            }
            let state = self.get_community_state(terms.community_id)?;
            match state.verify_credential(credential, &user_id) {
                CredentialStatus::Invalid | CredentialStatus::Withdrawn => {
                    self.dismiss_join_request(group_id, user_id)?;
                    continue;
                }
                CredentialStatus::UnknownBatch => continue,
                _ => {}
            }
            let user_ids = match users_by_card.entry(card_key) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let rows = self.store.list_prefixed_rows(ADMITTED_HOLDERS, &card_key)?;
                    entry.insert(Vec::from_iter(rows.into_iter().map(|((_, id), ())| id)))
                }
            };
            if user_ids.contains(&user_id) {
                admitted_ids.push(user_id);
            } else if status == CredentialStatus::Confirmed
                || user_ids.len() < terms.use_limit as usize
            {
                (self.store).put_row(ADMITTED_HOLDERS, &(card_key, user_id), &())?;
                user_ids.push(user_id);
                admitted_ids.push(user_id);
            } else if !holder.is_reported {
                // The office then publishes the card's holders, which decides this request.
                for &user_id in user_ids.iter().chain([&user_id]) {
                    self.report_card_holder(group_id, user_id)?;
                }
            }
        }
        if !admitted_ids.is_empty() {
            self.admit_requesters(group_id, &admitted_ids)?;
            self.communities.unannounced_admission_count += admitted_ids.len();
        }
        Ok(())
    }

    /// Asks the card holders to repeat their requests, if this user's inbox may have evicted some. An inbox
    /// evicts a request only for newer ones, whose admission then causes the next call.
    fn request_repetitions(&mut self) -> Result<()> {
        if self.communities.unannounced_admission_count >= ADMISSIONS_PER_REPETITION {
            self.communities.unannounced_admission_count = 0;
            if self.store.list_envelopes(&self.get_user_id())?.len() >= MAX_INBOX_ENVELOPES {
                self.publish_json(REQUESTS_PURPOSE.into(), &[serde_json::json!({})])?;
            }
        }
        Ok(())
    }

    /// Tells the office once that `user_id` has used its card.
    fn report_card_holder(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        let holder = self.store.get_row(CARD_HOLDERS, &(group_id, user_id))?;
        let Some(mut holder) = holder.filter(|holder| !holder.is_reported) else {
            return Ok(());
        };
        holder.is_reported = true;
        (self.store).put_row(CARD_HOLDERS, &(group_id, user_id), &holder)?;
        let state = self.get_community_state(holder.attestation.credential.terms.community_id)?;
        let report = UseReport {
            user_id,
            attestation: holder.attestation,
            nonce: None,
        };
        self.send_use_report(&state, &report)
    }
}
