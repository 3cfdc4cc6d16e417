//! What operators and members do after a `replace_relay` event, and the check of their receipts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_node::app::feed::{PageRequest, TimelineQuery};
use shardfeed_node::engine::PeerAddress;
use shardfeed_node::{App, Node, Result};
use shardfeed_store::LogKind;

use super::Worker;
use super::network::format_node_address;
use super::running_node::RunningNode;
use crate::plan::{DELIVERY_DEADLINE_S, GroupIndex, NodeIndex, Role};
use crate::relay::Request;
use crate::report::Check;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

fn derive_user_ids(worker: &Worker, relay: NodeIndex) -> [UserId; 2] {
    [0.0, f64::INFINITY].map(|time_s| {
        worker
            .author
            .derive_identity_at(relay, time_s)
            .user
            .user_id()
    })
}

pub(super) async fn accept_key(
    worker: &Worker,
    node: &RunningNode,
    relay: NodeIndex,
) -> anyhow::Result<()> {
    let successor = worker.author.derive_identity_at(relay, f64::INFINITY);
    let address = PeerAddress {
        key: Some(successor.device.derive_peer_key()),
        address: format_node_address(relay),
    };
    match node {
        RunningNode::Local(node) => Ok(node.add_peer(address).await?),
        RunningNode::Relay { process, .. } => {
            process
                .send_request(Request::AddPeer(address.to_string()))
                .await
        }
    }
}

pub(super) async fn replace_mirror(
    worker: &Worker,
    node: &Node,
    relay: NodeIndex,
) -> anyhow::Result<()> {
    let [old_user_id, new_user_id] = derive_user_ids(worker, relay);
    let report = node.replace_mirror(old_user_id, new_user_id).await?;
    worker.record.lock().replacement.group_count += report.group_count;
    ensure!(report.failures.is_empty(), "{:?}", report.failures);
    Ok(())
}

/// Returns one task for each group of the device `node` whose mirror is replaced.
pub(super) fn list_watches(
    worker: &Arc<Worker>,
    node: NodeIndex,
) -> Vec<impl Future<Output = ()> + use<>> {
    let plan = &worker.plan;
    if plan.topology.get_node(node).role != Role::Device
        || plan.iter_replacements().next().is_none()
    {
        return Vec::new();
    }
    let create_watch = |group| {
        let relay = plan.find_mirror(group)?;
        let confirmed_s = plan.find_confirmation_s(plan.get_founder(group), relay)?;
        let (worker, contact_s) = (
            worker.clone(),
            plan.find_contact_s(node, relay, confirmed_s)?,
        );
        Some(async move {
            let watch = watch_receipt(&worker, node, group, relay, contact_s);
            let result = worker.clock.run_until_stop(watch).await;
            if let Err(error) = result.context("the run ended").flatten() {
                let message = format_args!(
                    "has no timely receipt in group {group} after its contact with the new mirror at {contact_s:.1} s: {error:#}"
                );
                worker.add_violation(Check::Delivery, node, message);
            }
        })
    };
    plan.list_initial_groups(node)
        .into_iter()
        .filter_map(create_watch)
        .collect()
}

/// Notes the logs that `node` holds at `contact_s`, and measures the time until its roster names the
/// new mirror and its user's last message is stored elsewhere.
async fn watch_receipt(
    worker: &Worker,
    node: NodeIndex,
    group: GroupIndex,
    relay: NodeIndex,
    contact_s: f64,
) -> anyhow::Result<()> {
    tokio::time::sleep_until(worker.clock.to_instant(contact_s)).await;
    let group_id = worker.author.get_group(group).id;
    let (logs, entry_id) = worker
        .call_node(node, move |app| {
            let logs = app
                .get_store()
                .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?;
            Ok((logs, find_last_message(app, group_id)?))
        })
        .await?;
    for log in logs {
        worker
            .record
            .lock()
            .replacement
            .add_held_head(log.head.log_id, log.head.sequence);
    }
    let Some(entry_id) = entry_id else {
        return Ok(());
    };
    let [_, mirror_id] = derive_user_ids(worker, relay);
    let has_mirror = move |app: &mut App| Ok(app.get_group(group_id)?.mirror_ids == [mirror_id]);
    let has_receipt =
        move |app: &mut App| Ok(has_mirror(app)? && app.get_entry(entry_id)?.stored_elsewhere);
    while !worker.call_node(node, has_mirror).await? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let roster_s = worker.clock.read_time_s() - contact_s;
    while !worker.call_node(node, has_receipt).await? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let duration_s = worker.clock.read_time_s() - contact_s;
    worker
        .record
        .lock()
        .replacement
        .receipts
        .add_sample(duration_s);
    ensure!(
        duration_s <= DELIVERY_DEADLINE_S,
        "it took {duration_s:.1} s, and the roster named that mirror after {roster_s:.1} s"
    );
    Ok(())
}

fn find_last_message(app: &mut App, group_id: GroupId) -> Result<Option<Hash>> {
    let query = TimelineQuery {
        author: Some(app.get_user_id()),
        group_id: Some(group_id),
        ..TimelineQuery::default()
    };
    let timeline = app.list_timeline(&query, &PageRequest::default())?;
    Ok(timeline.entries.first().map(|item| item.entry.entry_id))
}
