//! The mirrors of all of a user's chats, and the groups that a node mirrors.

use shardfeed_core::{GroupId, UserId};
use shardfeed_node::api::{MirrorChangeFailure, MirrorChangeReport};
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{GroupState, HostedGroupList, HostedGroupView, HostingTotals};
use shardfeed_node::engine::{MirrorHealth, MirrorOverview, MirrorView, RelayView};

use crate::{error::Result, node::Node, scalars::Count};

#[uniffi::remote(Enum)]
enum MirrorHealth {
    Available,
    Checking,
    Unknown,
    Unreachable,
    Replaced,
}

#[uniffi::remote(Record)]
struct RelayView {
    user_id: UserId,
    address: String,
}

#[uniffi::remote(Record)]
struct MirrorView {
    user_id: UserId,
    address: Option<String>,
    health: MirrorHealth,
    is_default: bool,
    group_count: Count,
    administered_count: Count,
    replacement: Option<RelayView>,
    other_mirror: Option<RelayView>,
}

#[uniffi::remote(Record)]
struct MirrorOverview {
    mirrors: Vec<MirrorView>,
    suggested: Vec<RelayView>,
    unmirrored_group_ids: Vec<GroupId>,
}

#[uniffi::remote(Record)]
struct MirrorChangeFailure {
    group_id: GroupId,
    message: String,
}

#[uniffi::remote(Record)]
struct MirrorChangeReport {
    is_default_changed: bool,
    group_count: Count,
    failures: Vec<MirrorChangeFailure>,
}

#[uniffi::remote(Record)]
struct HostedGroupView {
    group_id: GroupId,
    state: GroupState,
    member_count: Count,
    requester_id: UserId,
    requester_name: Option<String>,
    size_bytes: u64,
    requester_bytes: u64,
}

#[uniffi::remote(Record)]
struct HostingTotals {
    group_count: u64,
    invited_count: u64,
    size_bytes: u64,
    quota_bytes: u64,
    requester_count: u64,
    near_quota_count: u64,
}

#[uniffi::remote(Record)]
struct HostedGroupList {
    groups: Vec<HostedGroupView>,
    next: Option<String>,
    totals: HostingTotals,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Lists the groups that this node mirrors, the largest first.
    async fn list_hosted_groups(&self, page: PageRequest) -> Result<HostedGroupList> {
        Ok(self.0.list_hosted_groups(page).await?)
    }

    /// Describes the mirrors of the user's chats, and suggests a default and replacements.
    async fn get_mirror_overview(&self) -> Result<MirrorOverview> {
        Ok(self.0.get_mirror_overview().await?)
    }

    /// Replaces a mirror in the user's default and in every group that the user administers.
    async fn replace_mirror(
        &self,
        old_user_id: UserId,
        new_user_id: UserId,
    ) -> Result<MirrorChangeReport> {
        Ok(self.0.replace_mirror(old_user_id, new_user_id).await?)
    }

    /// Gives the default mirrors to those of `group_ids` that have none. Null selects all groups that
    /// the user administers.
    #[uniffi::method(default(group_ids = None))]
    async fn apply_default_mirrors(
        &self,
        group_ids: Option<Vec<GroupId>>,
    ) -> Result<MirrorChangeReport> {
        Ok(self.0.apply_default_mirrors(group_ids).await?)
    }
}
