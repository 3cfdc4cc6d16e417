//! The members whose credentials a relay has verified. The relay keeps them on its admission list.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;
use shardfeed_core::community::{CommunityState, Credential, CredentialStatus};
use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    const MEMBERS: Table<UserId, Member> = ("volatile/relay members/v1", Salvaged, User);
    /// The order in which credentials were accepted. Other relays read it from a cursor.
    const MEMBER_LOG: Table<u64, UserId> = ("volatile/relay member log/v1", Salvaged, User);
    const MEMBER_LOG_LENGTH: Table<(), u64> = ("volatile/relay member log length/v1", Salvaged, User);
    /// The users that were accepted with the card that has this key.
    const CARD_USERS: Table<([u8; 32], UserId), ()> = ("volatile/relay card users/v1", Salvaged, User);
    /// The office, the officers and the relays that were put on the admission list.
    const LISTED_USERS: Table<(), BTreeSet<UserId>> = ("volatile/relay listed users/v1", Salvaged, User);
}

#[derive(Serialize, Deserialize)]
struct Member {
    credential: Credential,
    /// Whether the office had named the card's holders. Another relay may have refused the user before.
    is_confirmed: bool,
}

/// The users to add to the admission list, and those to remove from it.
#[derive(Default)]
pub(crate) struct AdmissionChanges {
    pub(crate) added_ids: Vec<UserId>,
    pub(crate) removed_ids: Vec<UserId>,
}

/// The members of the community with `state`.
pub(crate) struct RelayMembers<'a> {
    pub(crate) store: &'a mut Store,
    pub(crate) state: &'a CommunityState,
}

fn list_named_users(state: &CommunityState) -> BTreeSet<UserId> {
    let user_ids = state.officers.keys().chain(state.relays.keys());
    user_ids.copied().chain([state.community_id]).collect()
}

impl RelayMembers<'_> {
    /// Whether `user_id` has shown a valid credential, or needs none.
    pub(crate) fn contains_user(&self, user_id: &UserId) -> Result<bool> {
        Ok(*user_id == self.state.community_id
            || self.state.relays.contains_key(user_id)
            || self.store.has_row(MEMBERS, user_id)?)
    }

    /// Verifies `credential`, and adds `user_id` to the members and to `changes` if that makes it one.
    pub(crate) fn accept_credential(
        &mut self,
        user_id: UserId,
        credential: &Credential,
        changes: &mut AdmissionChanges,
    ) -> Result<CredentialStatus> {
        let held = self.store.get_row(MEMBERS, &user_id)?;
        if held.is_some_and(|held| held.credential == *credential) {
            return Ok(self.state.get_unverified_status(credential, &user_id));
        }
        let (status, card_key) = (
            self.state.verify_credential(credential, &user_id),
            credential.card_key.0,
        );
        // A modified client does not report its use, so one copied card must not admit any number of users.
        if status == CredentialStatus::Valid
            && !self.store.has_row(CARD_USERS, &(card_key, user_id))?
            && (self.store.list_prefixed_rows(CARD_USERS, &card_key)?).len()
                >= credential.terms.use_limit as usize
        {
            return Ok(CredentialStatus::Unapproved);
        }
        if status.is_member() {
            self.store.put_row(CARD_USERS, &(card_key, user_id), &())?;
            self.save_member(user_id, credential.clone(), status)?;
            changes.added_ids.push(user_id);
        }
        Ok(status)
    }

    fn save_member(
        &mut self,
        user_id: UserId,
        credential: Credential,
        status: CredentialStatus,
    ) -> Result<()> {
        let member = Member {
            credential,
            is_confirmed: status == CredentialStatus::Confirmed,
        };
        let position = self.store.get_row(MEMBER_LOG_LENGTH, &())?.unwrap_or(0) + 1;
        self.store.put_row(MEMBERS, &user_id, &member)?;
        self.store.put_row(MEMBER_LOG, &position, &user_id)?;
        Ok(self.store.put_row(MEMBER_LOG_LENGTH, &(), &position)?)
    }

    /// Applies the present records to the stored members.
    pub(crate) fn apply_records(&mut self) -> Result<AdmissionChanges> {
        let (named_ids, mut changes) = (list_named_users(self.state), AdmissionChanges::default());
        let previous_ids = self.store.get_row(LISTED_USERS, &())?.unwrap_or_default();
        let mut lapsed_ids = &previous_ids - &named_ids;
        for (user_id, member) in self.store.list_rows(MEMBERS)? {
            let status = (self.state).get_unverified_status(&member.credential, &user_id);
            if !status.is_member()
                || member.credential.terms.community_id != self.state.community_id
            {
                self.store.delete_row(MEMBERS, &user_id)?;
                lapsed_ids.extend((!named_ids.contains(&user_id)).then_some(user_id));
                continue;
            }
            lapsed_ids.remove(&user_id);
            if status == CredentialStatus::Confirmed && !member.is_confirmed {
                self.save_member(user_id, member.credential, status)?;
            }
        }
        if previous_ids != named_ids {
            self.store.put_row(LISTED_USERS, &(), &named_ids)?;
        }
        changes.added_ids.extend(&named_ids - &previous_ids);
        changes.removed_ids.extend(lapsed_ids);
        Ok(changes)
    }
}

/// Returns the members among up to `count` positions after `position`, and the last of those positions.
pub(crate) fn read_member_log(
    store: &Store,
    mut position: u64,
    count: usize,
) -> Result<(Vec<(UserId, Credential)>, u64)> {
    let mut user_ids = Vec::new();
    store.visit_rows_from(MEMBER_LOG, &position.saturating_add(1), |key, user_id| {
        position = key;
        user_ids.push(user_id);
        match user_ids.len() < count {
            true => Ok(ControlFlow::Continue(())),
            false => Ok(ControlFlow::Break(())),
        }
    })?;
    let mut members = Vec::new();
    for user_id in user_ids {
        members.extend((store.get_row(MEMBERS, &user_id)?).map(|held| (user_id, held.credential)));
    }
    Ok((members, position))
}
