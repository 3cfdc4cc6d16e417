//! The invitee's side of an `invite` event.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::app::feed::{EntryQuery, LogKind, LogQuery, MAX_PAGE_LIMIT, PageRequest};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::{App, Event, Result};

use super::Worker;
use crate::node_view::read_pages;
use crate::plan::{MembershipChange, NodeIndex};
use crate::report::{Check, JoinRecord};

/// A condition is evaluated after each event of the group, and at least this often.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Waits for the invitation to reach `node` through its inbox, joins, and records the times.
pub(super) async fn accept_invitation(
    worker: Arc<Worker>,
    node: NodeIndex,
    invitation: MembershipChange,
) {
    let join = Join {
        worker: &worker,
        node,
        group_id: worker.author.get_group(invitation.group).id,
    };
    match join.measure_times(invitation).await {
        Ok(record) => worker.record.lock().joins.push(record),
        Err(error) => worker.add_violation(
            Check::Unfinished,
            node,
            format_args!("did not join group {}: {error:#}", invitation.group),
        ),
    }
}

struct Join<'a> {
    worker: &'a Worker,
    node: NodeIndex,
    group_id: GroupId,
}

impl Join<'_> {
    async fn measure_times(&self, invitation: MembershipChange) -> anyhow::Result<JoinRecord> {
        let Self {
            worker,
            node,
            group_id,
        } = *self;
        let members = worker
            .plan
            .population
            .get_group_members(invitation.group)
            .iter();
        let members = members.filter(|&&member| {
            worker
                .plan
                .operations
                .find_exclusion(invitation.group, member)
                .is_none()
        });
        let authors: BTreeSet<UserId> = members
            .map(|&member| worker.author.get_user_id(member))
            .collect();
        tokio::time::sleep_until(worker.clock.to_instant(invitation.at_s)).await;

        let invited_s = self
            .wait_until("the invitation", move |app| {
                Ok(app.get_group(group_id).is_ok())
            })
            .await?;
        worker
            .call_node(node, move |app| app.join_group(group_id))
            .await?;
        let (admission_s, first_message_s, all_announcements_s) = tokio::try_join!(
            self.wait_until("the admission", move |app| {
                Ok(app.get_group(group_id)?.state == GroupState::Member)
            }),
            self.wait_until("the first message", move |app| has_message(app, group_id)),
            self.wait_until("all announcements", move |app| has_logs_of(
                app, group_id, authors
            )),
        )?;
        Ok(JoinRecord {
            node,
            relay: worker.plan.topology.find_relay(node),
            called_at_s: invited_s,
            admission_s: admission_s - invited_s,
            invitation_s: invited_s - invitation.at_s,
            first_message_s: first_message_s - invited_s,
            all_announcements_s: all_announcements_s - invited_s,
        })
    }

    /// Returns the time at which `condition` first held.
    async fn wait_until(
        &self,
        subject: &str,
        condition: impl FnOnce(&mut App) -> Result<bool> + Clone + Send + 'static,
    ) -> anyhow::Result<f64> {
        let is_relevant = |event| matches!(event, Event::Group { group_id } | Event::Entries { group_id: Some(group_id), .. } if group_id == self.group_id);
        let polling = async move {
            loop {
                let mut events = self
                    .worker
                    .wait_for_node(self.node)
                    .await
                    .subscribe_events();
                if self.worker.call_node(self.node, condition.clone()).await? {
                    return Ok(self.worker.clock.read_time_s());
                }
                let relevant_event =
                    async { while events.recv().await.is_ok_and(|event| !is_relevant(event)) {} };
                tokio::time::timeout(POLL_INTERVAL, relevant_event)
                    .await
                    .ok();
            }
        };
        self.worker
            .clock
            .run_until_stop(polling)
            .await
            .with_context(|| format!("the run ended before {subject} arrived"))?
    }
}

fn has_message(app: &mut App, group_id: GroupId) -> Result<bool> {
    let query = EntryQuery {
        group_id: Some(group_id),
        include_excerpts: true,
        ..EntryQuery::default()
    };
    Ok(!app
        .list_entries(
            &query,
            &PageRequest {
                limit: Some(1),
                after: None,
            },
        )?
        .entries
        .is_empty())
}

fn has_logs_of(app: &mut App, group_id: GroupId, mut authors: BTreeSet<UserId>) -> Result<bool> {
    read_pages(MAX_PAGE_LIMIT, |page| {
        let list = app.list_logs(
            &LogQuery {
                group_id: Some(group_id),
                author: None,
            },
            page,
        )?;
        for log in list.logs.iter().filter(|log| log.kind == LogKind::Group) {
            authors.remove(&log.author);
        }
        Ok(list.next)
    })?;
    Ok(authors.is_empty())
}
