//! Membership and device changes, which race the load and the faults. Each call is repeated until
//! its effect shows, because a kill may leave its outcome unknown.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use shardfeed_cli::{ClientError, MAX_PAGE_SIZE};

use super::calls::{RecordingClient, get_string};
use super::driver::Driver;
use super::layout::{ADDED_NODES, Feed, GROUPS, Group, NODES, Node};
use super::record::Record;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl RecordingClient<'_> {
    /// Makes the changes that belong to this node's role. The admin leaves the guest to the lost
    /// device unless `is_final`.
    pub(super) fn change_membership(&self, is_final: bool) -> Result<()> {
        let manifest = self.manifest;
        let (group_id, path) = (
            &manifest.groups[&Group::Large].group_id,
            self.get_group_path(Group::Large),
        );
        let exclude_guest = || {
            let guest_id = &manifest.user_ids[&Node::Guest];
            self.client.delete(&format!("{path}/members/{guest_id}"))
        };
        let join_user = |body: Value| self.client.post("/v1/devices/join", &body);
        let results = match self.node {
            _ if self.history.lock_checker().is_admitted(self.node)
                && ADDED_NODES.contains(&self.node) =>
            {
                return Ok(());
            }
            Node::Admin => {
                let invitee = json!({"user_id": manifest.user_ids[&Node::Invitee]});
                let lost_device = format!("/v1/devices/{}", manifest.lost_device_id);
                let retirement = format!("/v1/devices/{}/retire", manifest.retired_device_id);
                let mut results = vec![
                    self.client.post(&retirement, &json!({})),
                    self.client.delete(&lost_device),
                    self.client.post(&format!("{path}/members"), &invitee),
                ];
                results.extend(is_final.then(exclude_guest));
                results
            }
            Node::LostDevice => vec![exclude_guest()],
            Node::Leaver => {
                self.history.append_record(Record::Leaving)?;
                vec![
                    self.client
                        .post(&format!("{path}/leave-and-delete"), &json!({})),
                ]
            }
            Node::Invitee => vec![
                self.client
                    .post("/v1/groups/join", &json!({"group_id": group_id})),
            ],
            Node::NewDevice => vec![join_user(json!({"code": manifest.link_code}))],
            Node::RecoveredDevice => vec![join_user(json!({"phrase": manifest.recovery_phrase}))],
            _ => Vec::new(),
        };
        results
            .into_iter()
            .try_for_each(|result| allow_refusal(result).map(drop))
    }

    /// Keeps the messages of the lost device and of the guest that await this admin's decision.
    pub(super) fn keep_late_messages(&self) -> Result<()> {
        self.keep_listed_messages("/v1/late-entries")?;
        self.keep_listed_messages(&format!(
            "{}/late-messages",
            self.get_group_path(Group::Large)
        ))
    }

    fn keep_listed_messages(&self, path: &str) -> Result<()> {
        let mut late = self.client.list_all(path, "entries")?;
        late.retain(|item| item["kind"] == "entry" && item["group_id"].is_string());
        for items in late.chunks(MAX_PAGE_SIZE) {
            let entry_ids = Vec::from_iter(items.iter().map(|item| &item["entry_id"]));
            let body = json!({"entry_ids": entry_ids});
            allow_refusal(self.client.post(&format!("{path}/keep"), &body))?;
        }
        Ok(())
    }

    /// Records whether this node has been admitted, and which removals it knows of.
    pub(super) fn read_standing(&self) -> Result<()> {
        let node = self.node;
        for group in GROUPS
            .into_iter()
            .filter(|&group| node.is_subscribed(Feed::Group(group)))
        {
            let view = allow_refusal(self.client.get(&self.get_group_path(group)))?;
            if view.is_none_or(|view| view["state"] != "member") {
                return Ok(());
            }
        }
        if !node.is_subscribed(Feed::Group(Group::Large)) {
            return Ok(());
        }
        let path = format!("{}/members", self.get_group_path(Group::Large));
        let members = self.client.list_all(&path, "members")?;
        let is_absent = |other: &Node| {
            let user_id = &self.manifest.user_ids[other];
            members.iter().all(|member| member["user_id"] != *user_id)
        };
        let mut removed: Vec<Node> = [Node::Guest, Node::Leaver]
            .into_iter()
            .filter(is_absent)
            .collect();
        for device in self.client.list_all("/v1/devices", "devices")? {
            let state = get_string(&device, "state")?;
            let (target, target_id) = match &*state {
                "revoked" => (Node::LostDevice, &self.manifest.lost_device_id),
                "retired" => (Node::RetiredDevice, &self.manifest.retired_device_id),
                _ => continue,
            };
            let device_id = get_string(&device, "device_id")?;
            ensure!(
                device_id == *target_id,
                "{node:?} lists device {device_id} as {state}, which no call named"
            );
            removed.push(target);
        }
        self.history
            .append_record(Record::Standing { node, removed })
    }
}

/// Returns `None` for a refusal that the node's state can explain.
fn allow_refusal(result: Result<Value, ClientError>) -> Result<Option<Value>> {
    match result {
        Err(ClientError::Api {
            status: 403 | 404 | 409,
            ..
        }) => Ok(None),
        result => Ok(Some(result?)),
    }
}

impl Driver<'_> {
    /// Repeats the changes on the healed network until every member shows all of them.
    pub(super) fn complete_changes(&mut self) -> Result<()> {
        let start = Instant::now();
        loop {
            let is_expired = start.elapsed() >= self.delivery_timeout;
            for node in NODES {
                let client = self.create_client(node)?;
                (client
                    .change_membership(true)
                    .and_then(|()| client.read_standing()))
                .with_context(|| format!("a call to {node:?} failed"))?;
            }
            let checker = self.history.lock_checker();
            checker.ensure_valid()?;
            match checker.check_changes() {
                Err(_) if !is_expired => drop(checker),
                result => return result.map_err(anyhow::Error::msg),
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
