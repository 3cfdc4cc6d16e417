//! Issuing, listing and withdrawing cards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::community::{
    BatchSecret, CardId, CardTerms, CommunityState, CredentialStatus, MAX_CARD_USES, Record,
};
use shardfeed_core::{Secret, UserId};
use utoipa::ToSchema;

use super::office::{get_village, normalize_name, parse_name};
use super::register::{self, CardKey, RegisteredCard};
use super::{EnrolmentState, RegisterRow};
use crate::app::feed::{PageRequest, encode_cursor};
use crate::app::settings::Setting;
use crate::{App, Error, Result};

const MAX_BATCH_CARDS: usize = 200_000;

/// The result of an import.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct IssuedCards {
    /// The batch of the new cards, or null if there are none.
    pub batch_id: Option<u32>,
    /// The number of new cards.
    pub issued_count: u32,
    /// The number of rows that already have a card that is not withdrawn.
    pub existing_count: u32,
}

/// What the office knows of a card.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CardState {
    /// No use was reported.
    Unused,
    /// Every user is within the limit, or was decided on.
    Used,
    /// A user beyond the limit waits for the office's approval.
    Contested,
    /// The card was withdrawn.
    Withdrawn,
}

/// One user of a card.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct CardUse {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The user's membership.
    pub state: EnrolmentState,
}

/// A card or a poster in the office's register.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct CardView {
    /// The number that is printed on it.
    #[schema(value_type = String)]
    pub card_id: CardId,
    /// The attested name, or null for a poster.
    pub name: Option<String>,
    /// The member's number in the imported register.
    pub member_number: Option<String>,
    /// The village.
    pub village_id: u32,
    /// How many users it admits.
    pub use_limit: u32,
    /// What the office knows of it.
    pub state: CardState,
    /// Its users, in the order in which this device learned of them.
    pub uses: Vec<CardUse>,
    /// The text of its QR code, with which anyone can enrol. It is a URL if the village's relay serves
    /// the app, and null if the card is withdrawn.
    pub code: Option<String>,
}

/// Selects cards.
#[derive(Debug, Clone, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CardQuery {
    /// Only the cards of this village.
    pub village_id: Option<u32>,
    /// Only the cards of this batch.
    pub batch_id: Option<u32>,
    /// Only the cards in this state.
    #[param(inline)]
    pub state: Option<CardState>,
    /// Only the cards whose name contains this text, or whose id or member number equals it.
    pub q: Option<String>,
}

/// A page of cards.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct CardList {
    /// The cards, by village and then in the order of their batch.
    pub cards: Vec<CardView>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

impl App {
    /// Issues a single-use card for each of `rows` that has none, and adds the villages that are new.
    pub fn issue_cards(&mut self, rows: &[RegisterRow]) -> Result<IssuedCards> {
        let state = self.require_office()?;
        if rows.len() > MAX_BATCH_CARDS {
            return Err(Error::LimitExceeded(format!(
                "the register has {} rows, above the limit of {MAX_BATCH_CARDS}",
                rows.len()
            )));
        }
        let spellings = BTreeSet::from_iter(rows.iter().map(|row| &row.village));
        let names = spellings.iter().map(|name| parse_name("village", name));
        let village_ids = self.add_villages(&names.collect::<Result<Vec<_>>>()?)?;
        let village_ids = BTreeMap::from_iter(spellings.into_iter().zip(village_ids));
        // Members of one village can have the same name, so equal rows are counted.
        let mut existing_counts = BTreeMap::<_, usize>::new();
        RegisteredCard::visit_from(&self.store, CardKey::default(), |card_id, card| {
            if state.batches.contains_key(&card_id.batch_id) && !state.is_card_withdrawn(card_id) {
                *existing_counts.entry(card).or_default() += 1;
            }
            ControlFlow::Continue(())
        })?;
        let mut cards = Vec::new();
        for row in rows {
            let card = RegisteredCard {
                village_id: village_ids[&row.village],
                name: Some(parse_name("name", &row.name)?),
                member_number: row.member_number.clone(),
                use_limit: 1,
            };
            match existing_counts.get_mut(&card) {
                Some(count @ 1..) => *count -= 1,
                _ => cards.push(card),
            }
        }
        Ok(IssuedCards {
            batch_id: (!cards.is_empty())
                .then(|| self.issue_batch(&cards))
                .transpose()?,
            issued_count: cards.len() as u32,
            existing_count: (rows.len() - cards.len()) as u32,
        })
    }

    /// Issues a poster that admits `use_limit` users to a village. It attests no name.
    pub fn issue_poster(&mut self, village_id: u32, use_limit: u32) -> Result<CardView> {
        get_village(&*self.require_office()?, village_id)?;
        if !(1..=MAX_CARD_USES).contains(&use_limit) {
            return Err(Error::InvalidArgument(format!(
                "use_limit must be from 1 to {MAX_CARD_USES}, got {use_limit}"
            )));
        }
        let card = RegisteredCard {
            village_id,
            name: None,
            member_number: None,
            use_limit,
        };
        let card_id = CardId {
            batch_id: self.issue_batch(std::slice::from_ref(&card))?,
            serial: 1,
        };
        let state = self.require_office()?;
        let mut view = self.describe_card(&state, card_id, card)?;
        view.code = self.format_card_code(&state, &view)?;
        Ok(view)
    }

    fn issue_batch(&mut self, cards: &[RegisteredCard]) -> Result<u32> {
        let state = self.require_office()?;
        let mut batch_id = self.rng.random();
        while state.batches.contains_key(&batch_id) {
            batch_id = self.rng.random();
        }
        let secret = BatchSecret(Secret::generate(&mut self.rng));
        let batch = secret.describe_batch(cards.len() as u32);
        self.publish_records(vec![Record::Batch { batch_id, batch }])?;
        self.share_setting(Setting::CardBatch(batch_id, Some(secret)))?;
        for (serial, card) in (1..).zip(cards) {
            card.insert_if_absent(&mut self.store, CardId { batch_id, serial })?;
        }
        Ok(batch_id)
    }

    pub(super) fn read_batch_secret(&self, batch_id: u32) -> Result<Option<BatchSecret>> {
        let register = self.read_register(&Setting::CardBatch(batch_id, None))?;
        Ok(match register.map(|register| register.setting) {
            Some(Setting::CardBatch(_, secret)) => secret,
            _ => None,
        })
    }

    /// Lists the cards that this device issued, or whose use was reported to it.
    pub fn list_cards(&mut self, query: &CardQuery, page: &PageRequest) -> Result<CardList> {
        let (state, limit) = (self.require_office()?, page.get_limit()?);
        let village_start = (query.village_id.unwrap_or(0), (0, 0));
        let first_key = village_start.max(page.decode_cursor::<CardKey>()?.unwrap_or_default());
        let text = query.q.as_deref().map(normalize_name);
        let (mut cards, mut next, mut result) = (Vec::new(), None, Ok(()));
        RegisteredCard::visit_from(&self.store, first_key, |card_id, card| {
            if query.village_id.is_some_and(|id| id != card.village_id) {
                return ControlFlow::Break(());
            }
            let has_text = |text: &String| {
                (card.name.as_deref()).is_some_and(|name| normalize_name(name).contains(text))
                    || card.member_number.as_deref().map(normalize_name).as_ref() == Some(text)
                    || text.parse() == Ok(card_id)
            };
            if query.batch_id.is_some_and(|id| id != card_id.batch_id)
                || !state.batches.contains_key(&card_id.batch_id)
                || !text.as_ref().is_none_or(has_text)
            {
                return ControlFlow::Continue(());
            }
            let key = card.compute_key(card_id);
            match self.describe_card(&state, card_id, card) {
                Ok(view) if query.state.is_some_and(|state| state != view.state) => {}
                Ok(_) if cards.len() == limit => next = Some(encode_cursor(key)),
                Ok(view) => cards.push(view),
                Err(error) => result = Err(error),
            }
            match next.is_some() || result.is_err() {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        result?;
        for view in &mut cards {
            view.code = self.format_card_code(&state, view)?;
        }
        Ok(CardList { cards, next })
    }

    /// Describes a card without its code.
    fn describe_card(
        &self,
        state: &CommunityState,
        card_id: CardId,
        card: RegisteredCard,
    ) -> Result<CardView> {
        let uses = register::list_uses(&self.store, card_id)?.into_iter();
        let uses = Vec::from_iter(uses.map(|(user_id, credential)| CardUse {
            user_id,
            state: state.get_unverified_status(&credential, &user_id).into(),
        }));
        let mut states = uses.iter().map(|card_use| card_use.state);
        Ok(CardView {
            state: if state.is_card_withdrawn(card_id) {
                CardState::Withdrawn
            } else if states.any(|state| state == EnrolmentState::WaitingForApproval) {
                CardState::Contested
            } else if uses.is_empty() {
                CardState::Unused
            } else {
                CardState::Used
            },
            card_id,
            name: card.name,
            member_number: card.member_number,
            village_id: card.village_id,
            use_limit: card.use_limit,
            uses,
            code: None,
        })
    }

    fn format_card_code(&self, state: &CommunityState, view: &CardView) -> Result<Option<String>> {
        let secret = self.read_batch_secret(view.card_id.batch_id)?;
        let Some(secret) = secret.filter(|_| view.state != CardState::Withdrawn) else {
            return Ok(None);
        };
        let terms = CardTerms {
            community_id: state.community_id,
            card_id: view.card_id,
            village_id: view.village_id,
            use_limit: view.use_limit,
        };
        let relays = state.list_village_relays(view.village_id);
        let address = relays.first().map_or("", |(_, relay)| &relay.address);
        let village_key = self.derive_village_key(view.village_id)?;
        let card = secret.issue_card(terms, view.name.clone(), village_key, address.into());
        let code = card.encode_code();
        Ok(Some(match address.split_once("://") {
            Some((scheme, rest)) => {
                let authority = rest.split(['/', '#', '?']).next().unwrap_or(rest);
                format!("{scheme}://{authority}/#/enrol/{code}")
            }
            None => code,
        }))
    }

    /// Permanently withdraws a card or a poster. Its users are excluded from the groups that it opened,
    /// and the officers among them who have no other valid card are dismissed.
    pub fn withdraw_card(&mut self, card_id: CardId) -> Result<()> {
        let state = self.require_office()?;
        let batch = state.batches.get(&card_id.batch_id);
        if !batch.is_some_and(|batch| (1..=batch.card_count).contains(&card_id.serial)) {
            return Err(Error::NotFound(format!(
                "the community has no card_id {card_id}"
            )));
        }
        if !state.is_card_withdrawn(card_id) {
            let holder = None;
            self.publish_records(vec![Record::Withdrawal { card_id, holder }])?;
        }
        self.dismiss_withdrawn_users(card_id)
    }

    /// Dismisses the officers among the users of `card_id` whose every known membership was withdrawn.
    fn dismiss_withdrawn_users(&mut self, card_id: CardId) -> Result<()> {
        let state = self.require_office()?;
        for (user_id, _) in register::list_uses(&self.store, card_id)? {
            if state.officers.contains_key(&user_id)
                && (register::list_credentials(&self.store, user_id)?.iter()).all(|credential| {
                    state.get_unverified_status(credential, &user_id) == CredentialStatus::Withdrawn
                })
            {
                self.set_officer(user_id, None)?;
            }
        }
        Ok(())
    }

    /// Permanently ends the memberships of `user_id`, withdraws each card that has its name, and dismisses
    /// it as an officer. For a user who waits for approval, it only refuses that use of the card.
    pub fn withdraw_member(&mut self, user_id: UserId) -> Result<()> {
        let state = self.require_office()?;
        let credentials = register::list_credentials(&self.store, user_id)?;
        if credentials.is_empty() {
            return Err(Error::NotFound(format!(
                "no use of a card by user_id {user_id} was reported to this device"
            )));
        }
        let mut records = Vec::new();
        for credential in &credentials {
            let status = state.get_unverified_status(credential, &user_id);
            let ends_card = credential.terms.use_limit == 1 && status.is_member();
            let holder = (!ends_card).then(|| credential.compute_holder_tag(&user_id));
            if status != CredentialStatus::Withdrawn {
                let card_id = credential.terms.card_id;
                records.push(Record::Withdrawal { card_id, holder });
            }
        }
        self.publish_records(records)?;
        match state.officers.contains_key(&user_id) {
            true => self.set_officer(user_id, None),
            false => Ok(()),
        }
    }

    /// Approves the use of a card by `user_id`. A single-use card thereby ends the membership of its
    /// earlier holder, also as an officer, and a poster admits one more user.
    pub fn approve_card_use(&mut self, card_id: CardId, user_id: UserId) -> Result<()> {
        let state = self.require_office()?;
        let uses = register::list_uses(&self.store, card_id)?;
        let Some((_, credential)) = uses.iter().find(|(id, _)| *id == user_id) else {
            return Err(Error::NotFound(format!(
                "no use of card_id {card_id} by user_id {user_id} was reported to this device"
            )));
        };
        if state.get_unverified_status(credential, &user_id) == CredentialStatus::Withdrawn {
            return Err(Error::Forbidden(format!(
                "the use of card_id {card_id} by user_id {user_id} was withdrawn; issue a new card"
            )));
        }
        let Some(mut holders) = state.holders.get(&card_id).cloned() else {
            return Ok(());
        };
        let (tag, mut records) = (credential.compute_holder_tag(&user_id), Vec::new());
        if holders.contains(&tag) {
            return Ok(());
        }
        if credential.terms.use_limit == 1 {
            let previous = std::mem::take(&mut holders).into_iter().map(Some);
            records.extend(previous.map(|holder| Record::Withdrawal { card_id, holder }));
        }
        holders.insert(tag);
        records.push(Record::Holders { card_id, holders });
        self.publish_records(records)?;
        self.dismiss_withdrawn_users(card_id)
    }
}
