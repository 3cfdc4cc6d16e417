//! Joining a large group over loopback.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;
use shardfeed_core::GroupId;
use shardfeed_node::app::feed::Audience;
use shardfeed_node::testing::NodeIndex;

use super::BenchArguments;
use super::dataset::{ExpectedEntries, SetUpNetwork, generate_entry};
use super::loopback::LoopbackNode;
use super::table::Target::AtMost;
use super::table::{Metric, Table};

pub(super) const MEMBER_COUNT: usize = 500;
pub(super) const JOIN_TIME: Metric = Metric::new(
    "join a 500-member group, one message each",
    "s",
    AtMost(0.5),
);
pub(super) const JOIN_BYTES: Metric =
    Metric::new("join a 500-member group, bytes", "kB", AtMost(450.0));

/// Lets one new user after another join the group of `admin`, write a message and go offline.
fn populate_group(
    set_up: &mut SetUpNetwork,
    admin: NodeIndex,
    group_id: GroupId,
    member_count: usize,
) -> Result<ExpectedEntries> {
    let mut expected = ExpectedEntries::default();
    let mut write_message = |set_up: &mut SetUpNetwork, node| {
        set_up.network.call(node, |app| {
            expected.publish_entries(app, &[generate_entry(Audience::Group(group_id))])
        })
    };
    write_message(set_up, admin)?;
    for message_count in 2..=member_count as u64 {
        let member = set_up.network.add_device();
        set_up.network.connect(member, admin);
        set_up.add_member(admin, group_id, member)?;
        write_message(set_up, member)?;
        set_up.run_until("the admin holds a message", |network| {
            network
                .call(admin, |app| app.count_entries())
                .is_ok_and(|count| count == message_count)
        })?;
        set_up.network.stop_node(member);
    }
    Ok(expected)
}

pub(super) fn measure_join(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let [admin_directory, invitee_directory] =
        ["admin", "invitee"].map(|name| directory.path().join(name));
    let mut set_up = SetUpNetwork::new();
    let (admin, invitee) = (
        set_up.add_stored_device(&admin_directory)?,
        set_up.add_stored_device(&invitee_directory)?,
    );
    let group_id = set_up.create_group(admin)?;
    let member_count = arguments.scale_count(MEMBER_COUNT);
    let expected = populate_group(&mut set_up, admin, group_id, member_count)?;
    let invite_code = set_up.invite_member(admin, group_id, invitee)?;
    set_up.shut_down()?;

    let (admin, mut invitee) = (
        LoopbackNode::start(&admin_directory)?,
        LoopbackNode::start(&invitee_directory)?,
    );
    let start = Instant::now();
    invitee
        .get_client()
        .post("/v1/groups/join", &json!({"invite_code": invite_code}))?;
    invitee.connect_peer(&admin)?;
    invitee.wait_for_entries(member_count)?;
    let (elapsed_time, wire_bytes) = (start.elapsed(), invitee.count_bytes_until_idle()?);

    let invitee = invitee.kill_and_restart()?;
    expected.check_node(&invitee)?;
    let group = &invitee.get_client().get("/v1/groups")?["groups"][0];
    ensure!(
        group["member_count"] == member_count + 1,
        "wrong result: the invitee lists the group as {group}"
    );
    table.add_sample(JOIN_TIME, elapsed_time.as_secs_f64());
    table.add_sample(JOIN_BYTES, wire_bytes / 1000.0);
    Ok(())
}
