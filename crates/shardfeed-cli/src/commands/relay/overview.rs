//! `shardfeed relay list` and `relay retire`.

use std::time::Duration;

use anyhow::{Context as _, Result};
use serde_json::{Value, json};
use shardfeed_core::UserId;

use crate::commands::context::Context;
use crate::commands::output::{format_cell, format_table, format_timestamp};

const RELAYS_PATH: &str = "/v1/community/relays";
const POLL_INTERVAL: Duration = Duration::from_secs(2);

fn describe_relay(relay: &Value) -> Value {
    let status = &relay["status"];
    let [used_mb, budget_mb] = ["used_bytes", "budget_bytes"]
        .map(|key| status[key].as_u64().map(|bytes| bytes / 1_000_000));
    let problems = [
        (&relay["is_silent"], "SILENT"),
        (&status["is_disk_full"], "DISK FULL"),
        (&status["is_overloaded"], "OVERLOADED"),
    ];
    let problems = problems
        .iter()
        .filter(|(flag, _)| **flag == true)
        .map(|(_, name)| *name);
    let address = relay["address"]
        .as_str()
        .map(|address| address.rsplit('@').next());
    json!({
        "address": address,
        "state": Vec::from_iter(problems.chain(relay["retirement"].as_str())),
        "last_contact": format_timestamp(&relay["last_contact_at"]),
        "version": status["version"],
        "disk_mb": used_mb.zip(budget_mb).map(|(used, budget)| format!("{used}/{budget}")),
        "certificate": format_timestamp(&status["certificate_expires_at"]),
        "devices": status["device_count"],
        "sent_kbit_s": status["sent_bytes_per_s"].as_u64().map(|bytes| bytes / 125),
        "refused_space": status["refused_for_space_count"],
        "refused_policy": status["refused_by_policy_count"],
        "user_id": relay["user_id"],
    })
}

pub(super) fn print_relays(context: &Context) -> Result<()> {
    context.print_object(RELAYS_PATH, |response| {
        let relays = response["relays"].as_array().into_iter().flatten();
        let columns = [
            "address",
            "state",
            "last_contact",
            "version",
            "disk_mb",
            "certificate",
            "devices",
            "sent_kbit_s",
            "refused_space",
            "refused_policy",
            "user_id",
        ];
        format_table(&Vec::from_iter(relays.map(describe_relay)), &columns)
    })
}

fn describe_awaited_groups(relay: &Value) -> String {
    let status = &relay["status"];
    let groups = status["awaited_groups"].as_array().into_iter().flatten();
    let rows = Vec::from_iter(groups.map(|group| {
        let kind = match group["is_own_devices"] == true {
            true => "the settings of its devices".into(),
            false => format!("a chat of {} members", group["member_count"]),
        };
        json!({"waits_for": group["user_name"], "user_id": group["user_id"], "group": kind})
    }));
    format!(
        "Keep it running: it mirrors {} groups, and {} devices are connected to it. A group moves when an admin who has enrolled is online.\n\n\
         {}\n\n\
         To go on without those users, unplug the relay, keep its data directory, and run `shardfeed community remove-relay {}`.\n\
         Their groups then lack this mirror until an admin returns and reaches another relay. Whatever only this relay\n\
         holds of them is unavailable until you start it again, and is lost if you delete that directory.",
        status["mirror_group_count"],
        status["device_count"],
        format_table(&rows, &["waits_for", "group", "user_id"]).trim_end(),
        format_cell(&relay["user_id"]),
    )
}

fn describe_retirement(relay: &Value) -> String {
    match relay["retirement"].as_str() {
        Some("safe_to_unplug") => {
            "It is safe to unplug the relay. Then run `community remove-relay`, and print the unused cards again.".into()
        }
        Some("waiting_for_successor") => "Keep it running: it has not synced with its successor.".into(),
        Some("waiting_for_groups") => describe_awaited_groups(relay),
        Some("waiting_for_devices") => format!(
            "Keep it running: {} devices are connected to it.\n\
             `shardfeed peer list` on the relay shows them. A device stays if it has not enrolled, or if its configuration names the relay.",
            format_cell(&relay["status"]["device_count"])
        ),
        _ => "Keep it running: it has not reported recently.".into(),
    }
}

pub(super) fn retire_relay(
    context: &Context,
    user_id: UserId,
    successor_id: UserId,
    waits: bool,
) -> Result<()> {
    let client = context.create_client()?;
    client.put(
        &format!("{RELAYS_PATH}/{user_id}/successor"),
        &json!({"successor_id": successor_id}),
    )?;
    let mut previous_text = String::new();
    loop {
        let response = client.get(RELAYS_PATH)?;
        let mut relays = response["relays"].as_array().into_iter().flatten();
        let relay = (relays.find(|relay| relay["user_id"] == user_id.to_string()))
            .with_context(|| format!("relay {user_id} is no longer listed"))?;
        let text = describe_retirement(relay);
        if !waits || relay["retirement"] == "safe_to_unplug" {
            return context.print_response(relay, &text);
        }
        if text != previous_text {
            eprintln!("{text}");
            previous_text = text;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
