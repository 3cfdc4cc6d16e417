//! What an operator sees of the groups that a node mirrors.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{GroupKind, Role};
use shardfeed_core::{GroupId, UserId};
use utoipa::ToSchema;

use crate::app::feed::PageRequest;
use crate::app::membership::GroupState;
use crate::{App, Result};

/// A group that this node mirrors, or was asked to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostedGroupView {
    /// The group.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// `invited` while it awaits the operator.
    pub state: GroupState,
    /// The users on the roster, without mirrors.
    pub member_count: usize,
    /// The user who asked for it, and whose quota it uses.
    #[schema(value_type = String)]
    pub requester_id: UserId,
    /// The name in that user's public profile.
    pub requester_name: Option<String>,
    /// What its messages and files take of the quota.
    pub size_bytes: u64,
    /// The same for all groups of that user.
    pub requester_bytes: u64,
}

/// The totals over all groups that this node mirrors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostingTotals {
    /// The number of groups.
    pub group_count: u64,
    /// The part of `group_count` that awaits the operator.
    pub invited_count: u64,
    /// The sum of their sizes.
    pub size_bytes: u64,
    /// The quota for the groups of one requester.
    pub quota_bytes: u64,
    /// The number of users who asked for a group.
    pub requester_count: u64,
    /// The part of `requester_count` that uses at least nine tenths of the quota.
    pub near_quota_count: u64,
}

/// One page of the groups that this node mirrors.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostedGroupList {
    /// The groups, the largest first.
    pub groups: Vec<HostedGroupView>,
    /// The cursor of the next page.
    pub next: Option<String>,
    /// The totals over all pages.
    pub totals: HostingTotals,
}

/// A group that keeps a retiring relay from being unplugged.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AwaitedGroup {
    /// A user who can move it: an admin, or the user who asked for it if the relay knows none.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The start of the name in that user's public profile.
    pub user_name: Option<String>,
    /// Whether it holds the settings that this user's devices share, and is no chat.
    pub is_own_devices: bool,
    /// The users on the roster, without mirrors.
    pub member_count: u32,
}

/// With these limits, a relay's report stays within its own.
const MAX_AWAITED_GROUP_COUNT: usize = 8;
const MAX_AWAITED_NAME_CHARACTERS: usize = 12;

impl App {
    /// Describes the mirrored groups with the most members, chats first.
    pub(crate) fn list_awaited_groups(&mut self) -> Result<Vec<AwaitedGroup>> {
        let mut groups = Vec::new();
        for (group_id, user_id, _) in self.iter_hosted_groups() {
            let record = self.get_stored_group(group_id)?;
            let group = AwaitedGroup {
                user_id,
                user_name: None,
                is_own_devices: record.descriptor.kind == GroupKind::OwnDevices,
                member_count: (record.member_count - record.mirror_count) as u32,
            };
            groups.push((group_id, group));
        }
        groups.sort_by_key(|(_, group)| (group.is_own_devices, Reverse(group.member_count)));
        groups.truncate(MAX_AWAITED_GROUP_COUNT);
        for (group_id, group) in &mut groups {
            let history = self.load_membership_history(*group_id)?;
            let admin = (history.roster.iter_members()).find(|(_, role)| *role == Role::Admin);
            group.user_id = admin.map_or(group.user_id, |(membership, _)| membership.user_id);
            group.user_name = (self.get_profile(group.user_id)?.name)
                .map(|name| name.chars().take(MAX_AWAITED_NAME_CHARACTERS).collect());
        }
        Ok(groups.into_iter().map(|(_, group)| group).collect())
    }

    /// Lists the groups that this node mirrors, the largest first.
    pub fn list_hosted_groups(&mut self, page: &PageRequest) -> Result<HostedGroupList> {
        let bytes_by_requester = self.sum_bytes_by_requester();
        let mut hosted = Vec::from_iter(self.iter_hosted_groups());
        let get_order =
            |&(group_id, _, size_bytes): &(GroupId, UserId, u64)| (u64::MAX - size_bytes, group_id);
        hosted.sort_unstable_by_key(get_order);
        let next = page.retain_page(&mut hosted, get_order)?;
        let mut groups = Vec::new();
        for (group_id, requester_id, size_bytes) in hosted {
            let requester_name = self.get_profile(requester_id)?.name;
            groups.extend(
                self.get_stored_group(group_id)
                    .map(|record| HostedGroupView {
                        group_id,
                        state: record.state,
                        member_count: record.member_count - record.mirror_count,
                        requester_id,
                        requester_name,
                        size_bytes,
                        requester_bytes: bytes_by_requester[&requester_id],
                    }),
            );
        }
        Ok(HostedGroupList {
            groups,
            next,
            totals: self.compute_hosting_totals(),
        })
    }

    /// Returns the totals over all groups that this node mirrors.
    pub fn compute_hosting_totals(&self) -> HostingTotals {
        let (bytes_by_requester, quota_bytes) = (
            self.sum_bytes_by_requester(),
            self.config.mirrors.quota_bytes,
        );
        let is_invited = |group_id| {
            self.get_stored_group(group_id)
                .is_ok_and(|record| record.state == GroupState::Invited)
        };
        let is_near_quota = |used_bytes: &&u64| **used_bytes >= quota_bytes - quota_bytes / 10;
        HostingTotals {
            group_count: self.iter_hosted_groups().count() as u64,
            invited_count: self
                .iter_hosted_groups()
                .filter(|(group_id, ..)| is_invited(*group_id))
                .count() as u64,
            size_bytes: bytes_by_requester.values().sum(),
            quota_bytes,
            requester_count: bytes_by_requester.len() as u64,
            near_quota_count: bytes_by_requester.values().filter(is_near_quota).count() as u64,
        }
    }

    fn sum_bytes_by_requester(&self) -> BTreeMap<UserId, u64> {
        let mut sums = BTreeMap::new();
        for (_, requester_id, size_bytes) in self.iter_hosted_groups() {
            *sums.entry(requester_id).or_default() += size_bytes;
        }
        sums
    }
}
