//! An empty relay replaces the mirror of one admin's groups while their other member is away.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;

use super::BenchArguments;
use super::loopback::LoopbackNode;
use super::mirror::{MESSAGES_PER_GROUP, create_chat, get_user_id, wait_until};
use super::table::{Metric, Table, Target};

const GROUP_COUNT: usize = 1000;

const CALL: Metric = Metric::new(
    "replace the mirror of 1,000 groups, the call",
    "s",
    Target::None,
);
const REFILL: Metric = Metric::new(
    "the same, until the new mirror has confirmed all",
    "s",
    Target::AtMost(60.0),
);
const CATCH_UP: Metric = Metric::new(
    "the same, catch-up of the absent member",
    "s",
    Target::AtMost(60.0),
);

fn wait_until_delivered(node: &LoopbackNode) -> Result<()> {
    wait_until("no group waits for anything", || {
        let groups = node.get_client().list_all("/v1/groups", "groups")?;
        Ok(groups.iter().all(|group| group["waiting_for"].is_null()))
    })
}

pub(super) fn measure_replacement(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let get_path = |name| directory.path().join(name);
    let old_relay = LoopbackNode::start_relay(&get_path("old"))?;
    let new_relay = LoopbackNode::start_relay(&get_path("new"))?;
    let mut admin = LoopbackNode::start(&get_path("admin"))?;
    let mut member = LoopbackNode::start(&get_path("member"))?;
    let request =
        json!({"old_user_id": get_user_id(&old_relay)?, "new_user_id": get_user_id(&new_relay)?});
    admin.connect_peer(&old_relay)?;
    member.connect_peer(&old_relay)?;

    let (client, invitee) = (
        admin.get_client(),
        json!({"user_id": get_user_id(&member)?}),
    );
    client.put(
        "/v1/default-mirrors",
        &json!({"mirror_ids": [request["old_user_id"]]}),
    )?;
    let mut missed_entries = Vec::new();
    for _ in 0..arguments.scale_count(GROUP_COUNT) {
        let group_id: String = serde_json::from_value(create_chat(&admin, None)?)?;
        let invitation = client.post(&format!("/v1/groups/{group_id}/members"), &invitee)?;
        member.get_client().post("/v1/groups/join", &invitation)?;
        missed_entries.push(json!({"group_id": group_id, "content": {"text": "missed"}}));
    }
    wait_until_delivered(&member)?;
    member.disconnect_peers()?;
    client.post("/v1/entries/batch", &json!({"entries": missed_entries}))?;
    wait_until_delivered(&admin)?;
    drop(old_relay);
    admin.disconnect_peers()?;
    admin.connect_peer(&new_relay)?;

    let (start, group_count) = (Instant::now(), missed_entries.len());
    let report = admin.get_client().post("/v1/mirrors/replace", &request)?;
    ensure!(
        report["group_count"] == group_count,
        "wrong result: {report}"
    );
    table.add_sample(CALL, start.elapsed().as_secs_f64());
    wait_until_delivered(&admin)?;
    table.add_sample(REFILL, start.elapsed().as_secs_f64());

    drop(admin);
    let start = Instant::now();
    member.connect_peer(&new_relay)?;
    wait_until("the absent member has every message", || {
        let entries = member.get_client().list_all("/v1/entries", "entries")?;
        Ok(entries.len() == group_count * (MESSAGES_PER_GROUP + 1))
    })?;
    table.add_sample(CATCH_UP, start.elapsed().as_secs_f64());
    Ok(())
}
