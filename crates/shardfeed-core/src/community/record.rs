//! The records of a community's logs, and the state that they fold into.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{CardId, Credential, HolderTag};
use crate::crypto::VerifyingKey;
use crate::{Hash, UserId};

/// A user who speaks for the community or for one village.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Officer {
    /// The attested name, which is public.
    pub name: String,
    /// The position, such as "village head".
    pub title: String,
    /// The village, or `None` for the whole community.
    pub village_id: Option<u32>,
    /// The version of the record that appointed the officer for this village. Its posts name it.
    #[serde(default)]
    pub term: u64,
}

impl Officer {
    /// Whether the officer may post in the channel of `village_id`, or of the whole community.
    pub fn serves_village(&self, village_id: Option<u32>) -> bool {
        self.village_id.is_none() || self.village_id == village_id
    }
}

/// The last entry of one log that a former officer wrote with authority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermHead {
    /// The entry's sequence.
    pub sequence: u64,
    /// The entry's hash, which also binds its log and the earlier entries.
    pub entry_id: Hash,
}

/// A relay of the community.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Relay {
    /// What a user would enter to add it as a peer. It is empty if nobody can dial the relay.
    pub address: String,
}

/// The replacement of a relay. It outlasts the relay's listing, for the devices that were offline.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retirement {
    /// The address that the retiring relay was listed with.
    pub address: String,
    /// The relay that takes over.
    pub successor_id: UserId,
}

/// A village and what its cards configure.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Village {
    /// The name.
    pub name: String,
    /// The relays and mirrors of its members. If none is listed, the community's relays take turns.
    pub relay_ids: Vec<UserId>,
    /// The users whom its members follow.
    pub follow_ids: Vec<UserId>,
}

/// Cards that were issued together.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Batch {
    /// The Ed25519 key that signs them.
    pub issuer_key: Hash,
    /// The X25519 key to which their uses are reported.
    pub report_key: Hash,
    /// The greatest serial.
    pub card_count: u32,
}

/// One statement of a community. All but withdrawals replace an earlier one about the same subject, and
/// a value of `None` removes the subject.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Record {
    /// Makes the author a community with this name.
    Charter { name: String },
    /// Appoints or removes an officer.
    Officer {
        user_id: UserId,
        officer: Option<Officer>,
    },
    /// Adds or removes the relay whose identity is `user_id`.
    Relay {
        user_id: UserId,
        relay: Option<Relay>,
    },
    /// Replaces the relay `user_id`, or cancels that.
    Retirement {
        user_id: UserId,
        retirement: Option<Retirement>,
    },
    /// Opens or closes the [`RelayCode`](super::RelayCode) with this public key.
    RelayCode { key: Hash, is_open: bool },
    /// Adds or changes a village.
    Village { village_id: u32, village: Village },
    /// Makes the cards of a batch valid.
    Batch { batch_id: u32, batch: Batch },
    /// Restricts a card that was used too often to `holders`.
    Holders {
        card_id: CardId,
        holders: BTreeSet<HolderTag>,
    },
    /// Permanently ends a card, or only the membership of its user `holder`.
    Withdrawal {
        card_id: CardId,
        holder: Option<HolderTag>,
    },
    /// Permanently ends the term of `user_id` as `officer`, and keeps its official posts up to `heads`.
    EndedTerm {
        user_id: UserId,
        officer: Officer,
        heads: BTreeSet<TermHead>,
    },
}

impl Record {
    /// Whether it can only take rights away. Such a record also counts after a fork of its log.
    pub fn is_restriction(&self) -> bool {
        matches!(
            self,
            Self::Withdrawal { .. }
                | Self::Officer { officer: None, .. }
                | Self::Relay { relay: None, .. }
                | Self::RelayCode { is_open: false, .. }
        )
    }
}

/// The content of an entry. The greatest one about a subject wins, so replicas agree without clocks.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionedRecord {
    /// Greater than every version that the writer knew.
    pub version: u64,
    /// The statement.
    #[serde(flatten)]
    pub record: Record,
}

/// What a community's records say about a credential.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CredentialStatus {
    /// The card is valid, and the office has published no excess use of it.
    Valid,
    /// The card was used too often, and the office names this user as a holder.
    Confirmed,
    /// The card was used too often, and the office has not approved this user.
    Unapproved,
    /// The card or this membership was withdrawn.
    Withdrawn,
    /// The record of the card's batch has not arrived, or no longer counts.
    UnknownBatch,
    /// The community did not issue the card, or it is bound to another user.
    Invalid,
}

impl CredentialStatus {
    /// Whether the user is a member.
    pub fn is_member(self) -> bool {
        matches!(self, Self::Valid | Self::Confirmed)
    }
}

/// The result of all records of one community, whatever their order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CommunityState {
    /// The community.
    pub community_id: UserId,
    /// The name, or `None` without a charter.
    pub name: Option<String>,
    /// The present officers.
    pub officers: BTreeMap<UserId, Officer>,
    /// Maps a user and the term of a repeated appointment to the term that it continues.
    repeated_terms: BTreeMap<(UserId, u64), u64>,
    /// The former officers, by user and term, with the ends of their posts.
    pub ended_terms: BTreeMap<(UserId, u64), (Officer, BTreeSet<TermHead>)>,
    /// The present relays.
    pub relays: BTreeMap<UserId, Relay>,
    /// The relays that are being replaced, or have been.
    pub retirements: BTreeMap<UserId, Retirement>,
    /// The public keys of the relay codes that have not been used.
    pub relay_code_keys: BTreeSet<Hash>,
    /// The public keys of those that have.
    pub used_relay_code_keys: BTreeSet<Hash>,
    /// The villages.
    pub villages: BTreeMap<u32, Village>,
    /// The batches.
    pub batches: BTreeMap<u32, Batch>,
    /// The holders of the cards that were used too often.
    pub holders: BTreeMap<CardId, BTreeSet<HolderTag>>,
    withdrawals: BTreeSet<(CardId, Option<HolderTag>)>,
    /// The greatest version.
    pub version: u64,
    /// Whether a log of the records has forked.
    pub is_forked: bool,
}

fn set_or_remove<V>(values: &mut BTreeMap<UserId, V>, user_id: UserId, value: Option<V>) {
    match value {
        Some(value) => values.insert(user_id, value),
        None => values.remove(&user_id),
    };
}

impl CommunityState {
    /// The most relays that a village's members dial.
    pub const MAX_VILLAGE_RELAYS: usize = 2;

    /// Folds the `records` that `community_id` signed.
    pub fn compute(community_id: UserId, mut records: Vec<VersionedRecord>) -> Self {
        records.sort();
        let mut state = Self {
            community_id,
            ..Self::default()
        };
        for VersionedRecord { version, record } in records {
            state.version = version;
            match record {
                Record::Charter { name } => state.name = Some(name),
                Record::Officer { user_id, officer } => match officer {
                    Some(officer) => state.apply_appointment(user_id, officer),
                    None => _ = state.officers.remove(&user_id),
                },
                Record::Relay { user_id, relay } => {
                    set_or_remove(&mut state.relays, user_id, relay)
                }
                Record::Retirement {
                    user_id,
                    retirement,
                } => set_or_remove(&mut state.retirements, user_id, retirement),
                Record::RelayCode { key, is_open: true } => _ = state.relay_code_keys.insert(key),
                Record::RelayCode { key, .. } => {
                    state.relay_code_keys.remove(&key);
                    state.used_relay_code_keys.insert(key);
                }
                Record::Village {
                    village_id,
                    village,
                } => _ = state.villages.insert(village_id, village),
                Record::Batch { batch_id, batch } => _ = state.batches.insert(batch_id, batch),
                Record::Holders { card_id, holders } => _ = state.holders.insert(card_id, holders),
                Record::Withdrawal { card_id, holder } => {
                    state.withdrawals.insert((card_id, holder));
                }
                Record::EndedTerm {
                    user_id,
                    officer,
                    heads,
                } => {
                    let term = state.resolve_term(user_id, officer.term);
                    if (state.officers.get(&user_id)).is_some_and(|held| held.term == term) {
                        state.officers.remove(&user_id);
                    }
                    let ended = state.ended_terms.entry((user_id, term));
                    ended.or_insert((officer, BTreeSet::new())).1.extend(heads)
                }
            }
        }
        state
    }

    /// The writer may have missed an appointment, which this one then continues, or the end of the term,
    /// which stays.
    fn apply_appointment(&mut self, user_id: UserId, mut officer: Officer) {
        officer.term = self.resolve_term(user_id, officer.term);
        if self.ended_terms.contains_key(&(user_id, officer.term)) {
            return;
        }
        if let Some(held) = self.officers.get(&user_id)
            && held.village_id == officer.village_id
            && held.term != officer.term
        {
            self.repeated_terms
                .insert((user_id, officer.term), held.term);
            officer.term = held.term;
        }
        self.officers.insert(user_id, officer);
    }

    /// Returns the term of `user_id` that `term` continues, or `term` itself.
    pub fn resolve_term(&self, user_id: UserId, term: u64) -> u64 {
        *self.repeated_terms.get(&(user_id, term)).unwrap_or(&term)
    }

    /// Returns the listed relay that has replaced `user_id`, after any further retirements.
    pub fn find_successor(&self, user_id: &UserId) -> Option<UserId> {
        let get_next = |user_id: &UserId| Some(self.retirements.get(user_id)?.successor_id);
        // Two office devices can retire two relays into each other.
        let mut chain =
            std::iter::successors(get_next(user_id), get_next).take(self.retirements.len());
        chain.find(|id| !self.retirements.contains_key(id) && self.relays.contains_key(id))
    }

    /// Lists the relays that have an address and do not retire.
    pub fn list_dialable_relays(&self) -> Vec<(UserId, &Relay)> {
        let relays = self.relays.iter().map(|(user_id, relay)| (*user_id, relay));
        (relays
            .filter(|(id, relay)| !relay.address.is_empty() && self.find_successor(id).is_none()))
        .collect()
    }

    /// Lists the relays of the members of `village_id`, with a successor in place of each retiring one.
    pub fn list_village_relays(&self, village_id: u32) -> Vec<(UserId, &Relay)> {
        let listed_ids = self.villages.get(&village_id).into_iter();
        let listed_ids = listed_ids.flat_map(|village| &village.relay_ids);
        let listed_ids = listed_ids.map(|id| self.find_successor(id).unwrap_or(*id));
        let mut relays =
            Vec::from_iter(listed_ids.filter_map(|id| Some((id, self.relays.get(&id)?))));
        relays.dedup();
        if relays.is_empty() {
            relays = self.list_dialable_relays();
            let first_index = village_id as usize % relays.len().max(1);
            relays.rotate_left(first_index);
        }
        relays.truncate(Self::MAX_VILLAGE_RELAYS);
        relays
    }

    /// Whether the card was withdrawn for all of its users.
    pub fn is_card_withdrawn(&self, card_id: CardId) -> bool {
        self.withdrawals.contains(&(card_id, None))
    }

    /// Verifies that `credential` makes `user_id` a member. The caller authenticates `user_id`.
    pub fn verify_credential(&self, credential: &Credential, user_id: &UserId) -> CredentialStatus {
        let card_id = credential.terms.card_id;
        if credential.terms.community_id != self.community_id {
            return CredentialStatus::Invalid;
        }
        let Some(batch) = self.batches.get(&card_id.batch_id) else {
            return CredentialStatus::UnknownBatch;
        };
        if !(1..=batch.card_count).contains(&card_id.serial)
            || !credential.is_issued_by(VerifyingKey(batch.issuer_key.0))
            || !credential.is_bound_to(user_id)
        {
            return CredentialStatus::Invalid;
        }
        self.get_unverified_status(credential, user_id)
    }

    /// Like [`Self::verify_credential`], but checks no signature. It can justify a refusal, never an
    /// admission.
    pub fn get_unverified_status(
        &self,
        credential: &Credential,
        user_id: &UserId,
    ) -> CredentialStatus {
        let (card_id, tag) = (
            credential.terms.card_id,
            credential.compute_holder_tag(user_id),
        );
        let is_holder = self.holders.get(&card_id).map(|tags| tags.contains(&tag));
        if self.is_card_withdrawn(card_id) || self.withdrawals.contains(&(card_id, Some(tag))) {
            return CredentialStatus::Withdrawn;
        }
        match is_holder {
            None => CredentialStatus::Valid,
            Some(true) => CredentialStatus::Confirmed,
            Some(false) => CredentialStatus::Unapproved,
        }
    }
}
