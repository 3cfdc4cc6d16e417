//! Checks the mirrors of the user's chats, or the groups that a relay mirrors.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use shardfeed_node::app::groups::HostingTotals;
use shardfeed_node::engine::{MirrorHealth, MirrorView};

use super::{Finding, Severity};
use crate::{Client, commands::mirrors::fetch_overview, poll_until};

/// A mirror counts as unreachable after 10 s without an answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(11);

pub(super) fn check_mirrors(client: &Client, status: &Value) -> Result<Vec<Finding>> {
    if status["is_relay"] == true {
        return check_hosted_groups(client);
    }
    let is_probing = |mirror: &MirrorView| mirror.health == MirrorHealth::Checking;
    poll_until(PROBE_TIMEOUT, || {
        let is_waiting =
            fetch_overview(client).is_ok_and(|overview| overview.mirrors.iter().any(is_probing));
        (!is_waiting).then_some(())
    });
    let overview = fetch_overview(client)?;
    let mut findings = Vec::from_iter(overview.mirrors.iter().filter_map(check_mirror));
    let unmirrored_count = overview.unmirrored_group_ids.len();
    if unmirrored_count > 0
        && !overview.suggested.is_empty()
        && client.get("/v1/default-mirrors")?["is_chosen"] == false
    {
        findings.push(Finding::warning(
            "mirror_not_chosen",
            format!("Your chats without a mirror, whose members must be online together: {unmirrored_count}."),
            "Run `shardfeed mirror allow` and `shardfeed mirror apply-default`. To use no mirror, run `shardfeed group default-mirrors --no-mirror`.",
        ));
    }
    Ok(findings)
}

fn check_mirror(mirror: &MirrorView) -> Option<Finding> {
    let MirrorView {
        user_id,
        group_count,
        administered_count,
        ..
    } = mirror;
    let name = mirror
        .address
        .clone()
        .unwrap_or_else(|| user_id.to_string());
    let default_text = if mirror.is_default {
        " New chats get it too."
    } else {
        ""
    };
    let usage = format!(
        "Chats that name it: {group_count}, of which you administer {administered_count}.{default_text}"
    );
    let can_replace = mirror.is_default || *administered_count > 0;
    let remedy = match (&mirror.replacement, &mirror.other_mirror) {
        _ if !can_replace => "ask the admins of those chats to replace it".to_owned(),
        (Some(relay), _) => format!(
            "run `shardfeed mirror replace {user_id} {}`, which moves them to {}",
            relay.user_id, relay.address
        ),
        (None, Some(relay)) => format!(
            "add a further relay with `shardfeed peer add` and run `shardfeed mirror replace {user_id}`. \
             They also have the mirror {}; to keep only that one, run `shardfeed mirror replace {user_id} {}`",
            relay.address, relay.user_id
        ),
        (None, None) => format!("run `shardfeed mirror replace {user_id} NEW_USER_ID`"),
    };
    match mirror.health {
        MirrorHealth::Replaced => Some(Finding {
            severity: if can_replace {
                Severity::Error
            } else {
                Severity::Warning
            },
            ..Finding::warning(
                "mirror_replaced",
                format!("The mirror at {name} was replaced by another relay. {usage}"),
                format!("To resume mirroring, {remedy}."),
            )
        }),
        MirrorHealth::Unreachable => Some(Finding::warning(
            "mirror_unreachable",
            format!("The mirror {name} does not answer. {usage}"),
            format!("If it will not return, {remedy}."),
        )),
        MirrorHealth::Available | MirrorHealth::Checking | MirrorHealth::Unknown => None,
    }
}

fn check_hosted_groups(client: &Client) -> Result<Vec<Finding>> {
    let totals = client.get("/v1/mirrors/hosted?limit=1")?["totals"].take();
    let HostingTotals {
        invited_count,
        near_quota_count,
        ..
    } = serde_json::from_value(totals)?;
    let mut findings = Vec::new();
    if invited_count > 0 {
        findings.push(Finding::warning(
            "mirror_requests_waiting",
            format!("Groups that wait for you to accept them as their mirror: {invited_count}."),
            "`shardfeed mirror hosted` lists them as invited, and `shardfeed group join GROUP_ID` accepts one.",
        ));
    }
    if near_quota_count > 0 {
        findings.push(Finding::warning(
            "mirror_quota_near",
            format!("Users whose mirrored groups take at least nine tenths of their quota: {near_quota_count}."),
            "`shardfeed mirror hosted` lists the largest groups. `mirror_quota_mib` in config.toml sets the quota.",
        ));
    }
    Ok(findings)
}
