//! The mirrors of all of a user's chats, and the groups that a node mirrors.

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use utoipa::ToSchema;

use crate::app::feed::PageRequest;
use crate::app::mirrors::{HostedGroupList, MirrorChange};
use crate::engine::MirrorOverview;
use crate::{Node, Result};

/// The number of groups that one step changes. The node syncs and answers calls between steps.
const GROUPS_PER_STEP: usize = 32;

/// A group whose mirrors could not be changed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorChangeFailure {
    /// The group. It keeps its mirrors.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The cause.
    pub message: String,
}

/// The result of a change to the mirrors of many groups.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorChangeReport {
    /// Whether the default mirrors changed.
    pub is_default_changed: bool,
    /// The number of groups that changed.
    pub group_count: usize,
    /// The groups that should have changed and did not.
    pub failures: Vec<MirrorChangeFailure>,
}

impl Node {
    /// Describes the mirrors of the user's chats, and suggests a default and replacements.
    pub async fn get_mirror_overview(&self) -> Result<MirrorOverview> {
        self.call_engine(|engine| engine.get_mirror_overview())
            .await
    }

    /// Replaces a mirror in the user's default and in every group that the user administers.
    pub async fn replace_mirror(
        &self,
        old_user_id: UserId,
        new_user_id: UserId,
    ) -> Result<MirrorChangeReport> {
        self.change_mirrors(
            MirrorChange::Replace {
                old_user_id,
                new_user_id,
            },
            None,
        )
        .await
    }

    /// Gives the default mirrors to those of `group_ids` that have none. `None` selects all groups that
    /// the user administers.
    pub async fn apply_default_mirrors(
        &self,
        group_ids: Option<Vec<GroupId>>,
    ) -> Result<MirrorChangeReport> {
        self.change_mirrors(MirrorChange::ApplyDefault, group_ids)
            .await
    }

    /// Lists the groups that this node mirrors, the largest first.
    pub async fn list_hosted_groups(&self, page: PageRequest) -> Result<HostedGroupList> {
        self.call(move |app| app.list_hosted_groups(&page)).await
    }

    async fn change_mirrors(
        &self,
        change: MirrorChange,
        group_ids: Option<Vec<GroupId>>,
    ) -> Result<MirrorChangeReport> {
        let mut report = MirrorChangeReport {
            is_default_changed: self.call(move |app| change.apply_to_default(app)).await?,
            ..MirrorChangeReport::default()
        };
        let group_ids = match group_ids {
            Some(group_ids) => group_ids,
            None => self.call(move |app| change.list_groups(app)).await?,
        };
        for chunk in group_ids.chunks(GROUPS_PER_STEP) {
            let step_ids = chunk.to_vec();
            let results = self.call_engine(move |engine| {
                let change_group =
                    |group_id| engine.call(|app| change.apply_to_group(app, group_id));
                Ok(Vec::from_iter(step_ids.into_iter().map(change_group)))
            });
            for (&group_id, result) in chunk.iter().zip(results.await?) {
                match result {
                    Ok(is_changed) => report.group_count += usize::from(is_changed),
                    Err(error) => report.failures.push(MirrorChangeFailure {
                        group_id,
                        message: error.to_string(),
                    }),
                }
            }
        }
        Ok(report)
    }
}
