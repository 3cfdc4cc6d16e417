//! Running a community's relays, and limited tokens for the HTTP API.

use std::time::Duration;

use shardfeed_core::UserId;

use crate::app::api_tokens::ApiToken;
use crate::app::community::{RelayListing, RelayOverview};
use crate::engine::RelayHostInfo;
use crate::{Node, Result};

const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The page of relays waits for fresh reports for this many intervals, which is 3 s.
const MAX_ANSWER_POLL_COUNT: u32 = 30;
/// A joining relay waits for the community's records for this many intervals, which is 10 s.
const MAX_LISTING_POLL_COUNT: u32 = 100;

impl Node {
    /// Creates a single-use code with which a relay joins this community. It and the listed relay
    /// `neighbour_id`, by default any that has an address, then dial each other.
    pub async fn create_relay_code(&self, neighbour_id: Option<UserId>) -> Result<String> {
        self.call(move |app| app.create_relay_code(neighbour_id))
            .await
    }

    /// Makes this relay serve the community that made `code`, or whose user id it is. If it has a peer, it
    /// waits up to 10 s for the community's records, and fails if they show that the code has been used.
    pub async fn join_community(&self, code: String) -> Result<RelayListing> {
        self.call(move |app| app.join_community(&code)).await?;
        for _ in 0..MAX_LISTING_POLL_COUNT {
            match self.call(|app| app.find_relay_listing()).await? {
                Some(RelayListing::WaitingForCommunity) | None => {}
                Some(listing) => return listing.reject_used_code(),
            }
            crate::handle::sleep(ANSWER_POLL_INTERVAL).await;
            if (self.call_engine(|engine| Ok(engine.list_peers().is_empty()))).await? {
                break;
            }
        }
        Ok(RelayListing::WaitingForCommunity)
    }

    /// Sets what this relay's reports say about its host.
    pub async fn set_relay_host_info(&self, info: RelayHostInfo) -> Result<()> {
        self.call_engine(move |engine| {
            engine.set_relay_host_info(info);
            Ok(())
        })
        .await
    }

    /// Lists the community's relays with their last reports. It waits up to 3 s for a connected relay's answer.
    pub async fn list_relay_overviews(&self) -> Result<Vec<RelayOverview>> {
        self.call(|app| app.list_relay_overviews()).await?;
        for _ in 0..MAX_ANSWER_POLL_COUNT {
            if !(self.call_engine(|engine| Ok(engine.request_relay_reports()))).await? {
                break;
            }
            crate::handle::sleep(ANSWER_POLL_INTERVAL).await;
        }
        self.call(|app| app.list_relay_overviews()).await
    }

    /// Retires the listed relay `user_id`, so that members' devices and chats move to `successor_id`.
    pub async fn retire_relay(&self, user_id: UserId, successor_id: UserId) -> Result<()> {
        self.call(move |app| app.retire_relay(user_id, successor_id))
            .await
    }

    /// Creates a limited token for the HTTP API, and returns its secret, which the node does not keep.
    pub async fn create_api_token(&self, token: ApiToken) -> Result<String> {
        self.call(move |app| {
            (token.group_id.map(|group_id| app.get_group(group_id))).transpose()?;
            token.insert(&mut app.store, &mut app.rng)
        })
        .await
    }

    /// Lists the limited tokens by name.
    pub async fn list_api_tokens(&self) -> Result<Vec<ApiToken>> {
        self.call(|app| ApiToken::list(&app.store)).await
    }

    /// Returns the limited token with `secret`.
    pub async fn find_api_token(&self, secret: String) -> Result<Option<ApiToken>> {
        self.call(move |app| ApiToken::find(&app.store, &secret))
            .await
    }

    /// Deletes the limited token `name`.
    pub async fn delete_api_token(&self, name: String) -> Result<()> {
        self.call(move |app| ApiToken::delete(&mut app.store, &name))
            .await
    }
}
