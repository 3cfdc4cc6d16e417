//! The office's register: its cards, and who has used them. It never leaves the device.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;
use shardfeed_core::community::{CardId, Credential};
use shardfeed_store::Store;

use crate::Result;

/// A village id, a batch id and a serial.
pub(super) type CardKey = (u32, (u32, u32));

shardfeed_store::define_tables! {
    const CARDS: Table<CardKey, RegisteredCard> = ("volatile/community cards/v1", Salvaged, User);
    /// Maps a batch id, a serial and a user to the order of that use and its credential.
    const CARD_USES: Table<((u32, u32), UserId), (usize, Credential)> =
        ("volatile/community card uses/v1", Salvaged, User);
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RegisteredCard {
    pub(super) village_id: u32,
    /// It is `None` for a poster.
    pub(super) name: Option<String>,
    pub(super) member_number: Option<String>,
    pub(super) use_limit: u32,
}

fn to_key(card_id: CardId) -> (u32, u32) {
    (card_id.batch_id, card_id.serial)
}

impl RegisteredCard {
    pub(super) fn compute_key(&self, card_id: CardId) -> CardKey {
        (self.village_id, to_key(card_id))
    }

    pub(super) fn insert_if_absent(&self, store: &mut Store, card_id: CardId) -> Result<()> {
        let key = self.compute_key(card_id);
        if !store.has_row(CARDS, &key)? {
            store.put_row(CARDS, &key, self)?;
        }
        Ok(())
    }

    /// Calls `visit` with the cards from `first_key` on, by village and id, until it breaks.
    pub(super) fn visit_from(
        store: &Store,
        first_key: CardKey,
        mut visit: impl FnMut(CardId, Self) -> ControlFlow<()>,
    ) -> Result<()> {
        let visit_row =
            |(_, (batch_id, serial)): CardKey, card| Ok(visit(CardId { batch_id, serial }, card));
        Ok(store.visit_rows_from(CARDS, &first_key, visit_row)?)
    }
}

/// Lists the users of a card in the order in which this device learned of them.
pub(super) fn list_uses(store: &Store, card_id: CardId) -> Result<Vec<(UserId, Credential)>> {
    let mut rows = store.list_prefixed_rows(CARD_USES, &to_key(card_id))?;
    rows.sort_by_key(|(_, (index, _))| *index);
    let uses = rows.into_iter();
    Ok(uses
        .map(|((_, user_id), (_, credential))| (user_id, credential))
        .collect())
}

/// Lists the credentials of the cards that `user_id` has used.
pub(super) fn list_credentials(store: &Store, user_id: UserId) -> Result<Vec<Credential>> {
    let mut credentials = Vec::new();
    store.visit_rows_from(CARD_USES, &Default::default(), |key, (_, credential)| {
        credentials.extend((user_id == key.1).then_some(credential));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(credentials)
}

/// Records that `user_id` is the user with `index` of its card.
pub(super) fn insert_use(
    store: &mut Store,
    user_id: UserId,
    index: usize,
    credential: Credential,
) -> Result<()> {
    let key = (to_key(credential.terms.card_id), user_id);
    Ok(store.put_row(CARD_USES, &key, &(index, credential))?)
}
