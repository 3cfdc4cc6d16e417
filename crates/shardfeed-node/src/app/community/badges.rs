//! Who is who: attested names, officers and imitations.
//!
//! A member writes its attestation to each of its groups, sealed like a message. Only those who share a
//! group with it learn its attested name, so there is no public register.

use std::collections::{BTreeMap, BTreeSet};

use data_encoding::BASE64;
use serde::Serialize;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::community::{CommunityState, MemberAttestation};
use shardfeed_core::group::{Membership, Role, Standing};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use super::office::normalize_name;
use crate::app::chat::NameUpdate;
use crate::app::feed::MAX_PAGE_LIMIT;
use crate::{App, Error, Result};

shardfeed_store::define_tables! {
    /// Maps a user to the last attestation that it showed, and the logical clock of that annotation.
    const ATTESTATIONS: Table<UserId, (u64, MemberAttestation)> = ("volatile/member attestations/v1", Salvaged, User);
    /// Maps a group to the attestation that this user has written to it, and the admission that did.
    const OWN_ATTESTATIONS: Table<GroupId, (u32, MemberAttestation)> =
        ("volatile/own attestations/v1", Salvaged, User);
}

/// What this user's community states about a user.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Badge {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The name that the community attests. A member who enrolled with a poster has none.
    pub attested_name: Option<String>,
    /// The name of the village that the community attests.
    pub village: Option<String>,
    /// The user's position, if it is an officer.
    pub officer_title: Option<String>,
    /// Whether the user is the community itself.
    pub is_office: bool,
    /// Whether the user is an admin of the group that was asked about.
    pub is_admin: bool,
    /// Whether the name that the user chose looks like one that is attested for somebody else, and is not
    /// attested for this user.
    pub is_imitation: bool,
}

/// Returns the form in which names that look alike are equal: the skeleton of UTS 39, without
/// punctuation, symbols and marks.
pub(in crate::app) fn compute_skeleton(name: &str) -> String {
    let skeleton = String::from_iter(unicode_security::skeleton(name));
    let skeleton = String::from_iter(unicode_security::skeleton(&normalize_name(&skeleton)));
    // The skeleton maps a capital I to l, and so would tell it from a small i.
    let letters = skeleton.chars().filter(|letter| letter.is_alphanumeric());
    normalize_name(&String::from_iter(letters)).replace('i', "l")
}

/// Returns the attestation of `user_id` if it makes the user a member.
fn read_valid_attestation(
    store: &Store,
    state: &CommunityState,
    user_id: UserId,
) -> Result<Option<MemberAttestation>> {
    let attestation = store.get_row(ATTESTATIONS, &user_id)?.map(|row| row.1);
    Ok(
        attestation
            .filter(|held| (state.verify_credential(&held.credential, &user_id)).is_member()),
    )
}

impl App {
    /// Writes this user's attestation to the group unless it is there.
    pub(super) fn announce_attestation(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_stored_group(group_id)?.has_synced {
            self.announce_name(group_id, NameUpdate::IfChanged)?;
        }
        Ok(())
    }

    /// Encodes this user's attestation if it is valid and the group lacks it.
    pub(in crate::app) fn encode_missing_attestation(
        &mut self,
        group_id: GroupId,
    ) -> Result<Option<String>> {
        let Some(enrolment) = self.read_enrolment()? else {
            return Ok(None);
        };
        let community_id = enrolment.get_terms().community_id;
        let Membership { user_id, admission } = self.get_stored_group(group_id)?.membership;
        let current = (admission, enrolment.attestation);
        let is_missing = self.store.get_row(OWN_ATTESTATIONS, &group_id)?.as_ref()
            != Some(&current)
            && (self.get_community_state(community_id)?)
                .verify_credential(&current.1.credential, &user_id)
                .is_member();
        Ok(is_missing.then(|| BASE64.encode(&encode_value(&current.1))))
    }

    /// Stores the `encoded` attestation that `author` wrote to the group at `logical_clock`.
    pub(in crate::app) fn apply_attestation(
        &mut self,
        group_id: GroupId,
        author: Membership,
        logical_clock: u64,
        encoded: &str,
    ) -> Result<()> {
        let attestation = (BASE64.decode(encoded.as_bytes()).ok())
            .and_then(|bytes| decode_value::<MemberAttestation>(&bytes).ok());
        let Some(attestation) = attestation else {
            return Ok(());
        };
        let held = self.store.get_row(ATTESTATIONS, &author.user_id)?;
        let is_held = held.as_ref().is_some_and(|held| held.1 == attestation);
        if !is_held && !attestation.is_bound_to(&author.user_id) {
            return Ok(());
        }
        let row = (logical_clock, attestation);
        if held.is_none_or(|held| held.0 < logical_clock) {
            self.store.put_row(ATTESTATIONS, &author.user_id, &row)?;
        }
        if author.user_id == self.get_user_id() {
            let own_row = (author.admission, row.1);
            return Ok(self.store.put_row(OWN_ATTESTATIONS, &group_id, &own_row)?);
        }
        self.save_card_holder(group_id, author, row.1, false)
    }

    /// Describes each of `user_ids` as this user's community attests it. Without a community, or for a
    /// user who shares no group with this one and is no officer, nothing is attested. It also marks the
    /// admins of `group_id`.
    pub fn list_badges(
        &mut self,
        user_ids: &[UserId],
        group_id: Option<GroupId>,
    ) -> Result<Vec<Badge>> {
        if user_ids.len() > MAX_PAGE_LIMIT {
            return Err(Error::LimitExceeded(format!(
                "user_ids has {} elements, above the limit of {MAX_PAGE_LIMIT}",
                user_ids.len()
            )));
        }
        // Both users of a direct conversation have the role of an admin, which means nothing there.
        let group_id = group_id.filter(|group_id| !self.is_direct_chat(*group_id));
        let history = (group_id.filter(|group_id| self.get_listed_record(*group_id).is_ok()))
            .map(|group_id| self.load_membership_history(group_id))
            .transpose()?;
        let mut badges = Vec::from_iter(user_ids.iter().map(|&user_id| Badge {
            user_id,
            is_admin: history.as_ref().is_some_and(|history| {
                matches!(
                    history.roster.get_user_standing(&user_id),
                    Standing::Active(_, Role::Admin)
                )
            }),
            ..Badge::default()
        }));
        let Some(state) = self.find_own_community()? else {
            return Ok(badges);
        };
        // The users whose chosen name is not the attested one, by the skeleton of that name.
        let mut unattested = BTreeMap::<_, Vec<_>>::new();
        for (index, badge) in badges.iter_mut().enumerate() {
            self.fill_badge(&state, badge)?;
            let skeleton = (self.get_member_name(group_id, badge.user_id)?)
                .map(|name| compute_skeleton(&name));
            if skeleton != badge.attested_name.as_deref().map(compute_skeleton)
                && let Some(skeleton) = skeleton.filter(|skeleton| !skeleton.is_empty())
            {
                unattested.entry(skeleton).or_default().push(index);
            }
        }
        let skeletons = unattested.keys().collect();
        for skeleton in self.select_attested_skeletons(&state, &skeletons)? {
            for &index in &unattested[&skeleton] {
                badges[index].is_imitation = true;
            }
        }
        Ok(badges)
    }

    fn fill_badge(&self, state: &CommunityState, badge: &mut Badge) -> Result<()> {
        let mut village_id = None;
        if let Some(attestation) = read_valid_attestation(&self.store, state, badge.user_id)? {
            village_id = Some(attestation.credential.terms.village_id);
            badge.attested_name = attestation.name;
        }
        if let Some(officer) = state.officers.get(&badge.user_id) {
            village_id = officer.village_id.or(village_id);
            badge.attested_name = Some(officer.name.clone());
            badge.officer_title = Some(officer.title.clone());
        }
        if badge.user_id == state.community_id {
            (badge.is_office, badge.attested_name) = (true, state.name.clone());
        }
        let village = village_id.and_then(|village_id| state.villages.get(&village_id));
        badge.village = village.map(|village| village.name.clone());
        Ok(())
    }

    /// Returns those of `skeletons` that belong to an attested name that this device knows.
    fn select_attested_skeletons(
        &self,
        state: &CommunityState,
        skeletons: &BTreeSet<&String>,
    ) -> Result<BTreeSet<String>> {
        let officer_names = state.officers.values().map(|officer| &officer.name);
        let public_names = officer_names.chain(&state.name);
        let mut attested = BTreeSet::from_iter(public_names.map(|name| compute_skeleton(name)));
        attested.retain(|skeleton| skeletons.contains(skeleton));
        if attested.len() == skeletons.len() {
            return Ok(attested);
        }
        for (user_id, (_, attestation)) in self.store.list_rows(ATTESTATIONS)? {
            if let Some(skeleton) = attestation.name.as_deref().map(compute_skeleton)
                && skeletons.contains(&skeleton)
                && (state.verify_credential(&attestation.credential, &user_id)).is_member()
            {
                attested.insert(skeleton);
            }
        }
        Ok(attested)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_look_alike_have_one_skeleton() {
        for (name, imitation) in [
            ("王小明", "王 小明。"),
            ("王力", "王カ"),
            ("金文", "⾦⽂✓"),
            ("Ivan Li", "lvаn ＬＩ"),
        ] {
            assert_eq!(compute_skeleton(name), compute_skeleton(imitation));
        }
        assert_ne!(compute_skeleton("王小明"), compute_skeleton("王小朋"));
    }
}
