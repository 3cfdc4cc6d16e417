//! `shardfeed doctor`: checks a node and says what to do about each problem.

mod mirrors;
mod peers;
mod reachability;
mod refusals;
mod retained_stores;

use std::{fmt, path::Path};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    context::Context,
    devices::{REVIEW_ADVICE, describe_unreviewed_device},
    format_error,
    node::{fetch_metrics, parse_metrics},
    output::escape_text,
};
use crate::{Client, daemon::Config};

#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Severity {
    Ok,
    Warning,
    Error,
}

#[derive(Serialize)]
struct Finding {
    severity: Severity,
    code: &'static str,
    message: String,
    advice: Option<String>,
}

impl Finding {
    fn ok(code: &'static str, message: impl Into<String>) -> Self {
        Self {
            severity: Severity::Ok,
            code,
            message: message.into(),
            advice: None,
        }
    }

    fn warning(code: &'static str, message: impl Into<String>, advice: impl Into<String>) -> Self {
        Self {
            severity: Severity::Warning,
            advice: Some(advice.into()),
            ..Self::ok(code, message)
        }
    }

    fn error(code: &'static str, message: impl Into<String>, advice: impl Into<String>) -> Self {
        Self {
            severity: Severity::Error,
            ..Self::warning(code, message, advice)
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let severity = format!("{:?}", self.severity).to_lowercase();
        write!(formatter, "{severity:<9}{}", escape_text(&self.message))?;
        self.advice
            .iter()
            .try_for_each(|advice| write!(formatter, "\n{:<9}{advice}", ""))
    }
}

/// Prints the findings, and fails if any is an error.
pub(super) fn run_command(context: &Context) -> Result<()> {
    let findings = collect_findings(&context.get_data_directory()?)?;
    let lines: Vec<_> = findings.iter().map(ToString::to_string).collect();
    context.print_response(&json!({"findings": findings}), &lines.join("\n"))?;
    let error_count = findings
        .iter()
        .filter(|finding| finding.severity == Severity::Error)
        .count();
    ensure!(
        error_count == 0,
        "{error_count} of {} checks failed",
        findings.len()
    );
    Ok(())
}

fn collect_findings(data_directory: &Path) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    match Config::read(data_directory, None).and_then(|config| {
        config.to_node_config(data_directory)?;
        config.check_host_settings()?;
        reachability::check_reachability(&config)
    }) {
        Ok(config_findings) => findings.extend(config_findings),
        Err(error) => findings.push(Finding::error(
            "invalid_config",
            format_error(&error),
            "Correct config.toml: the node cannot start with it.",
        )),
    }
    findings.extend(retained_stores::check_retained_stores(data_directory));
    let connection = Client::from_data_directory(data_directory)
        .and_then(|client| Ok((client.get("/v1/status")?, client)));
    let (status, client) = match connection {
        Ok(connection) => connection,
        Err(error) => {
            let advice = "Start the node. If it exits, its log says why: `journalctl -u shardfeed-relay` for a relay.";
            findings.push(Finding::error(
                "not_running",
                format_error(&error.into()),
                advice,
            ));
            return Ok(findings);
        }
    };
    if status["version"] != env!("CARGO_PKG_VERSION") {
        findings.push(Finding::error(
            "restart_required",
            format!(
                "The node runs release {}, but this program is release {}.",
                status["version"].as_str().unwrap_or("0.2.0 or older"),
                env!("CARGO_PKG_VERSION")
            ),
            "Restart the node with this program: `sudo systemctl restart shardfeed-relay` for a relay.",
        ));
        return Ok(findings);
    }
    findings.push(Finding::ok(
        "running",
        format!(
            "The node is running release {} and accepts peers on {}.",
            env!("CARGO_PKG_VERSION"),
            client.endpoint().listen
        ),
    ));
    let has_web_port = Config::read(data_directory, None)
        .is_ok_and(|config| config.web_url.is_some() || config.web_listen.is_some());
    if has_web_port && status["browser_app_url"].is_null() {
        findings.push(Finding::error(
            "browser_app_missing",
            "web_url or web_listen is set, but the running node serves no browser app.",
            "Restart it with a release archive, or with a release build made after scripts/install-browser-tools.",
        ));
    }
    findings.extend(check_node(&client, &status)?);
    findings.extend(peers::check_peers(&client)?);
    findings.extend(peers::check_incompatible_hosts(&status)?);
    findings.extend(mirrors::check_mirrors(&client, &status)?);
    findings.extend(check_relay_listing(&client)?);
    findings.extend(check_subscriptions(&client, &status)?);
    Ok(findings)
}

fn check_relay_listing(client: &Client) -> Result<Option<Finding>> {
    let listing = &client.get("/v1/community")?["community"]["relay_listing"];
    let message = super::relay::describe_listing(listing);
    Ok(listing.as_str().map(|state| match state {
        "code_used" => Finding::error(
            "relay_code_used",
            message,
            "Ask the office for a new code, and run `shardfeed relay join CODE`.",
        ),
        "waiting_for_community" | "waiting_for_office" => Finding::warning(
            "relay_not_listed",
            message,
            "The office must be online, and connected to this relay or to one of its neighbours.",
        ),
        _ => Finding::ok("relay_listing", message),
    }))
}

fn check_node(client: &Client, status: &Value) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    if status["disk_full"] == true {
        findings.push(Finding::error(
            "disk_full",
            "The disk is full, so the node stores nothing.",
            "Free space. The node resumes by itself.",
        ));
    }
    let storage = client.get("/v1/storage")?;
    if !storage["evicted_until"].is_null() {
        findings.push(Finding::warning(
            "evicting",
            format!(
                "The store has reached store_bytes_max ({}), so the public entries of some users are not stored here.",
                storage["store_bytes_max"]
            ),
            "To store them again, raise it with `shardfeed storage limit --store-bytes-max SIZE`.",
        ));
    }
    if storage["used_bytes"].as_u64() > storage["store_bytes_max"].as_u64() {
        findings.push(Finding::warning(
            "over_budget",
            format!(
                "used_bytes ({}) exceeds store_bytes_max ({}). This user's own data and the messages of groups are never evicted.",
                storage["used_bytes"], storage["store_bytes_max"]
            ),
            "Raise it with `shardfeed storage limit --store-bytes-max SIZE`, or leave a group.",
        ));
    }
    if status["is_linked"] == false {
        findings.push(Finding::error(
            "device_not_linked",
            "This device is not a live device of its user, so what it writes does not spread.",
            "After --link, keep the primary device reachable. After --recover-file, connect to a relay. A revoked device needs a new data directory.",
        ));
    }
    if status["is_account_missing"] == true {
        findings.push(Finding::warning(
            "account_missing",
            "No peer has an account with the recovery phrase of this device.",
            "Add the relay that the account used, or enter the right phrase with `shardfeed device join --recover-file FILE`. To start afresh, run `shardfeed update-profile --name NAME`.",
        ));
    }
    if status["needs_recovery_phrase"] == true {
        findings.push(Finding::warning(
            "needs_recovery_phrase",
            "Settings or groups of an earlier device have arrived that only the recovery phrase opens.",
            "Run `shardfeed device unlock --recover-file FILE`.",
        ));
    }
    for device in client.list_all("/v1/devices", "devices")? {
        if device["needs_review"] == true
            && let Some(device_id) = device["device_id"].as_str()
        {
            findings.push(Finding::error(
                "device_needs_review",
                describe_unreviewed_device(device_id),
                REVIEW_ADVICE,
            ));
        }
    }
    let rejected_count = &parse_metrics(&fetch_metrics(client)?)["shardfeed_rejected_links_total"];
    if rejected_count != 0 {
        findings.push(Finding::warning(
            "rejected_links",
            format!(
                "Links closed for a protocol or limit violation since the start: {rejected_count}."
            ),
            "The log names each peer and the reason.",
        ));
    }
    Ok(findings)
}

fn check_subscriptions(client: &Client, status: &Value) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    let groups = client.list_all("/v1/groups", "groups")?;
    if status["is_relay"] == false
        && groups.is_empty()
        && client.list_all("/v1/follows", "follows")?.is_empty()
    {
        findings.push(Finding::warning(
            "no_subscriptions",
            "This user follows nobody and is in no group, so there is nothing to fetch.",
            "Run `shardfeed follow USER_ID`.",
        ));
    }
    for group in groups.iter().filter(|group| group["state"] == "joining") {
        findings.push(Finding::warning(
            "join_pending",
            format!("The join of group {} has not reached a member yet.", group["group_id"]),
            "Relays do not store groups: a member or mirror that knows of the invitation must be online together with this device.",
        ));
    }
    let fork_count = client.list_all("/v1/forks", "forks")?.len();
    if fork_count > 0 {
        findings.push(Finding::warning(
            "forks",
            format!("Forked logs, whose entries after the fork are hidden: {fork_count}."),
            "`shardfeed forks` lists them.",
        ));
    }
    Ok(findings)
}
