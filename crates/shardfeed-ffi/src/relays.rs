//! Running a community's relays.

use shardfeed_core::UserId;
use shardfeed_node::app::community::{RelayListing, RelayOverview, RelayStatus, RetirementState};
use shardfeed_node::app::groups::AwaitedGroup;

use crate::{error::Result, node::Node};

#[uniffi::remote(Record)]
struct RelayStatus {
    version: String,
    used_bytes: u64,
    budget_bytes: u64,
    is_disk_full: bool,
    certificate_expires_at: Option<u64>,
    device_count: u64,
    relay_count: u64,
    sent_bytes_per_s: u64,
    received_bytes_per_s: u64,
    is_overloaded: bool,
    is_closed: bool,
    refused_for_space_count: u64,
    refused_by_policy_count: u64,
    mirror_group_count: u64,
    awaited_groups: Vec<AwaitedGroup>,
    synced_successor_id: Option<UserId>,
}

#[uniffi::remote(Record)]
struct AwaitedGroup {
    user_id: UserId,
    user_name: Option<String>,
    is_own_devices: bool,
    member_count: u32,
}

#[uniffi::remote(Enum)]
enum RelayListing {
    WaitingForCommunity,
    WaitingForOffice,
    Listed,
    CodeUsed,
    Unlisted,
}

#[uniffi::remote(Enum)]
enum RetirementState {
    WaitingForReport,
    WaitingForSuccessor,
    WaitingForGroups,
    WaitingForDevices,
    SafeToUnplug,
}

#[uniffi::remote(Record)]
struct RelayOverview {
    user_id: UserId,
    address: Option<String>,
    status: Option<RelayStatus>,
    last_contact_at: Option<u64>,
    is_silent: bool,
    successor_id: Option<UserId>,
    retirement: Option<RetirementState>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Creates a single-use code with which a relay joins this community. It and the listed relay
    /// `neighbour_id`, by default any that has an address, then dial each other.
    async fn create_relay_code(&self, neighbour_id: Option<UserId>) -> Result<String> {
        Ok(self.0.create_relay_code(neighbour_id).await?)
    }

    /// Makes this relay serve the community that made `code`, or whose user id it is. It waits up to 10 s for
    /// the community's records, and fails if they show that the code has been used.
    async fn join_community(&self, code: String) -> Result<RelayListing> {
        Ok(self.0.join_community(code).await?)
    }

    /// Lists the community's relays with their last reports. It waits up to 3 s for a connected relay's answer.
    async fn list_relay_overviews(&self) -> Result<Vec<RelayOverview>> {
        Ok(self.0.list_relay_overviews().await?)
    }

    /// Retires the listed relay `user_id`, so that members' devices and chats move to `successor_id`.
    async fn retire_relay(&self, user_id: UserId, successor_id: UserId) -> Result<()> {
        Ok(self.0.retire_relay(user_id, successor_id).await?)
    }
}
