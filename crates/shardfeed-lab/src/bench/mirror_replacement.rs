//! An empty relay replaces the mirror of one admin's groups while their other member is away.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;

use super::BenchArguments;
use super::loopback::LoopbackNode;
use super::mirror::{MESSAGES_PER_GROUP, create_chat, get_user_id, wait_until};
use super::shaped_proxy::ShapedProxy;
use super::table::{Metric, Table, Target};
use crate::scenario::LinkProfile;

const GROUP_COUNT: usize = 1000;
const SLOW_LINK: LinkProfile = LinkProfile {
    kbit_s: Some(1000.0),
    rtt_ms: 100.0,
    loss_percent: 0.0,
};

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
const SLOW_REFILL: Metric = Metric::new(
    "replace the mirror of 1,000 groups over 1 Mbit/s",
    "s",
    Target::AtMost(60.0),
);
const SLOW_TRAFFIC: Metric =
    Metric::new("the same, traffic in both directions", "MB", Target::None);

struct Measurement {
    call_s: f64,
    refill_s: f64,
    catch_up_s: f64,
    /// The TCP payload of both directions of the admin's link to the new relay.
    byte_count: u64,
}

fn wait_until_delivered(node: &LoopbackNode) -> Result<()> {
    wait_until("no group waits for anything", || {
        let groups = node.get_client().list_all("/v1/groups", "groups")?;
        Ok(groups.iter().all(|group| group["waiting_for"].is_null()))
    })
}

pub(super) fn measure_replacement(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let measurement = replace_mirror(arguments, None)?;
    table.add_sample(CALL, measurement.call_s);
    table.add_sample(REFILL, measurement.refill_s);
    table.add_sample(CATCH_UP, measurement.catch_up_s);
    Ok(())
}

pub(super) fn measure_slow_replacement(
    arguments: &BenchArguments,
    table: &mut Table,
) -> Result<()> {
    let measurement = replace_mirror(arguments, Some(SLOW_LINK))?;
    table.add_sample(SLOW_REFILL, measurement.refill_s);
    table.add_sample(SLOW_TRAFFIC, measurement.byte_count as f64 / 1e6);
    Ok(())
}

/// `admin_link` shapes the link from the admin to the new relay.
fn replace_mirror(
    arguments: &BenchArguments,
    admin_link: Option<LinkProfile>,
) -> Result<Measurement> {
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
    let relay_address = new_relay.get_address()?;
    let proxy = admin_link
        .map(|profile| ShapedProxy::start(relay_address, profile))
        .transpose()?;
    admin.connect_address(
        proxy
            .as_ref()
            .map_or(relay_address, ShapedProxy::get_address),
    )?;

    let (start, group_count) = (Instant::now(), missed_entries.len());
    let report = admin.get_client().post("/v1/mirrors/replace", &request)?;
    ensure!(
        report["group_count"] == group_count,
        "wrong result: {report}"
    );
    let call_s = start.elapsed().as_secs_f64();
    wait_until_delivered(&admin)?;
    let (refill_s, byte_count) = (start.elapsed().as_secs_f64(), admin.count_bytes());

    drop(admin);
    let start = Instant::now();
    member.connect_peer(&new_relay)?;
    wait_until("the absent member has every message", || {
        let entries = member.get_client().list_all("/v1/entries", "entries")?;
        Ok(entries.len() == group_count * (MESSAGES_PER_GROUP + 1))
    })?;
    Ok(Measurement {
        call_s,
        refill_s,
        catch_up_s: start.elapsed().as_secs_f64(),
        byte_count,
    })
}
