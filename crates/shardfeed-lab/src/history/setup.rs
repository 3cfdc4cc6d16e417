//! Creates the users, follows and groups of the layout through the API.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardfeed_cli::poll_until;

use super::calls::{generate_token, get_string};
use super::layout::{ADDED_NODES, FOLLOWS, GROUPS, Group, MIRROR, NODES, Node, REMOVED_NODES};
use super::network::Network;

const SETUP_STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// The identifiers that the nodes chose.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub user_ids: BTreeMap<Node, String>,
    pub groups: BTreeMap<Group, GroupManifest>,
    pub lost_device_id: String,
    pub retired_device_id: String,
    /// For the new device.
    pub link_code: String,
    /// For the recovered device.
    pub recovery_phrase: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct GroupManifest {
    pub group_id: String,
    pub name: String,
    /// A random string that is part of each message.
    pub marker: String,
}

/// Starts every node in an empty directory and returns when all memberships have converged.
pub(super) fn create_population(network: &mut Network) -> Result<Manifest> {
    let mut user_ids = BTreeMap::new();
    for node in NODES {
        let mut arguments = Vec::new();
        if node.get_primary() != node && !ADDED_NODES.contains(&node) {
            arguments.push(format!("--link={}", create_link_code(network, node)?));
            // Linking needs a path to the primary during start-up.
            network.attach_node(node);
        }
        network.start_node(node, &arguments)?;
        network.attach_node(node);
        let status = network.get_client(node.get_primary())?.get("/v1/status")?;
        user_ids.insert(node, get_string(&status, "user_id")?);
    }
    for (follower, author) in FOLLOWS {
        network
            .get_client(follower)?
            .put(&format!("/v1/follows/{}", user_ids[&author]), &json!({}))?;
    }
    let groups = GROUPS
        .into_iter()
        .map(|group| Ok((group, create_group(network, &user_ids, group)?)))
        .collect::<Result<_>>()?;
    let read_field = |node: Node, path: &str, field: &str| {
        get_string(&network.get_client(node)?.get(path)?, field)
    };
    let phrase_holder = Node::RecoveredDevice.get_primary();
    Ok(Manifest {
        user_ids,
        groups,
        lost_device_id: read_field(Node::LostDevice, "/v1/status", "device_id")?,
        retired_device_id: read_field(Node::RetiredDevice, "/v1/status", "device_id")?,
        link_code: create_link_code(network, Node::NewDevice)?,
        recovery_phrase: read_field(phrase_holder, "/v1/recovery-phrase", "phrase")?,
    })
}

fn create_link_code(network: &Network, node: Node) -> Result<String> {
    let primary = network.get_client(node.get_primary())?;
    get_string(&primary.post("/v1/devices/link-codes", &json!({}))?, "code")
}

fn create_group(
    network: &Network,
    user_ids: &BTreeMap<Node, String>,
    group: Group,
) -> Result<GroupManifest> {
    let mut members = group.list_members().to_vec();
    members.retain(|node| !ADDED_NODES.contains(node));
    if group == Group::Large {
        members.extend(REMOVED_NODES);
    }
    let founder = network.get_client(members[0])?;
    let name = generate_token();
    let group_id = get_string(
        &founder.post("/v1/groups", &json!({"name": name}))?,
        "group_id",
    )?;
    let path = format!("/v1/groups/{group_id}");
    let wait_for_membership = |node: Node| {
        wait_for_response(network, node, &path, "the state member", |group| {
            group["state"] == "member"
        })
    };
    let add_member = |node: Node| {
        let collection = if node == MIRROR { "mirrors" } else { "members" };
        let invitation = founder.post(
            &format!("{path}/{collection}"),
            &json!({"user_id": user_ids[&node]}),
        )?;
        network.get_client(node)?.post(
            "/v1/groups/join",
            &json!({"invite_code": invitation["invite_code"]}),
        )?;
        wait_for_membership(node)
    };
    let wait_for_roster = |user_count: usize| {
        members.iter().try_for_each(|&node| {
            wait_for_membership(node)?;
            // The `member_count` of release 0.1.0 includes mirrors.
            let (path, description) = (
                format!("{path}/members"),
                format!("exactly {user_count} users"),
            );
            wait_for_response(network, node, &path, &description, |roster| {
                let members = roster["members"].as_array().into_iter().flatten();
                members.filter(|member| member["role"] != "mirror").count() == user_count
            })
        })
    };
    let users: Vec<Node> = members
        .iter()
        .copied()
        .filter(|&node| node.get_primary() == node)
        .collect();
    users[1..].iter().copied().try_for_each(add_member)?;
    if group == Group::Large {
        add_member(MIRROR)?;
        add_member(Node::Excluded)?;
        wait_for_roster(users.len() + 1)?;
        founder.delete(&format!("{path}/members/{}", user_ids[&Node::Excluded]))?;
    }
    wait_for_roster(users.len())?;
    Ok(GroupManifest {
        group_id,
        name,
        marker: generate_token(),
    })
}

fn wait_for_response(
    network: &Network,
    node: Node,
    path: &str,
    description: &str,
    is_expected: impl Fn(&Value) -> bool,
) -> Result<()> {
    let client = network.get_client(node)?;
    poll_until(SETUP_STEP_TIMEOUT, || {
        is_expected(&client.get(path).ok()?).then_some(())
    })
    .with_context(|| {
        format!("P4: {path} on {node:?} does not have {description} after {SETUP_STEP_TIMEOUT:?}")
    })
}
