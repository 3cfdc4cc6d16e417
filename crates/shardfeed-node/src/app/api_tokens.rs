//! Tokens of the HTTP API that open only a part of it. The store keeps their hashes.

use data_encoding::HEXLOWER;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{GroupId, Hash, SeededRng};
use shardfeed_store::Store;
use utoipa::ToSchema;

use crate::{Error, Result};

shardfeed_store::define_tables! {
    /// By the hash of the token.
    const API_TOKENS: Table<Hash, ApiToken> = ("api tokens/v1", Copied, User);
}

/// Every limited token starts with this.
pub const LIMITED_TOKEN_PREFIX: &str = "sflimited1";
const MAX_TOKEN_COUNT: usize = 100;
const MAX_NAME_CHARACTERS: usize = 64;

/// A limited token, without its secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApiToken {
    /// Names it for its deletion: letters, digits, `-` and `_`.
    pub name: String,
    /// The one group that it reads and writes as this user. Without it, it only reads `/metrics`.
    #[schema(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
}

fn compute_token_hash(secret: &str) -> Hash {
    compute_hash("shardfeed v1 api token", &[secret.as_bytes()])
}

impl ApiToken {
    /// Saves the token and returns its secret.
    pub(crate) fn insert(&self, store: &mut Store, rng: &mut SeededRng) -> Result<String> {
        let (name, tokens) = (&self.name, Self::list(store)?);
        if !(1..=MAX_NAME_CHARACTERS).contains(&name.chars().count())
            || !name
                .chars()
                .all(|letter| letter.is_alphanumeric() || "-_".contains(letter))
        {
            return Err(Error::InvalidArgument(format!(
                "name must have 1 to {MAX_NAME_CHARACTERS} letters, digits, hyphens or underscores, got \"{name:.80}\""
            )));
        }
        if tokens.iter().any(|held| held.name == *name) {
            return Err(Error::Conflict(format!("a token has the name {name:?}")));
        }
        if tokens.len() >= MAX_TOKEN_COUNT {
            return Err(Error::LimitExceeded(format!(
                "the limit of {MAX_TOKEN_COUNT} tokens is reached"
            )));
        }
        let secret = LIMITED_TOKEN_PREFIX.to_owned() + &HEXLOWER.encode(&rng.random::<[u8; 32]>());
        store.put_row(API_TOKENS, &compute_token_hash(&secret), self)?;
        Ok(secret)
    }

    /// Lists the tokens by name.
    pub(crate) fn list(store: &Store) -> Result<Vec<Self>> {
        let mut tokens = Vec::from_iter(store.list_rows(API_TOKENS)?.into_iter().map(|row| row.1));
        tokens.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(tokens)
    }

    pub(crate) fn find(store: &Store, secret: &str) -> Result<Option<Self>> {
        Ok(store.get_row(API_TOKENS, &compute_token_hash(secret))?)
    }

    pub(crate) fn delete(store: &mut Store, name: &str) -> Result<()> {
        let mut rows = store.list_rows(API_TOKENS)?.into_iter();
        let (key, _) = (rows.find(|(_, held)| held.name == name))
            .ok_or_else(|| Error::NotFound(format!("no token has the name \"{name:.80}\"")))?;
        Ok(store.delete_row(API_TOKENS, &key).map(drop)?)
    }
}
