//! `shardfeed alerts`: the feed of alerts as text or as desktop notifications, and its settings.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use notify_rust::{Notification, NotificationHandle};
use serde_json::Value;

use super::channels::format_post_label;
use super::context::Context;
use super::output::{
    escape_text, format_cell, format_fields, normalize_json, parse_response, parse_text,
};
use crate::{ClientError, append_query};

const WAIT_MS: u32 = 60_000;
const RECONNECT_DELAY: Duration = Duration::from_secs(2);
const MAX_PREVIEW_CHARACTERS: usize = 200;
/// Holds the cursor of `--desktop`, so that a restart repeats no notification.
const CURSOR_FILE_NAME: &str = "desktop-alert-cursor";

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(super) struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// List only the changes after this cursor
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Keep printing changes, also across restarts of the node
    #[arg(long)]
    follow: bool,
    /// Like --follow, and show each alert as a desktop notification
    #[arg(long)]
    desktop: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Show or change how this device presents alerts
    Settings {
        /// Omit every name and message
        #[arg(long, value_name = "true|false")]
        hide_previews: Option<bool>,
        /// Play no sound
        #[arg(long, value_name = "true|false")]
        silent: Option<bool>,
    },
    /// Show whether Web Push wakes this device
    Push {
        /// Turn it off
        #[arg(long)]
        disable: bool,
    },
}

pub(super) fn run_command(context: &Context, arguments: Arguments) -> Result<()> {
    let client = context.create_client()?;
    let response = match arguments.command {
        None => return print_alerts(context, arguments),
        Some(Command::Settings {
            hide_previews,
            silent,
        }) => {
            let mut settings = client.get("/v1/alerts/settings")?;
            for (key, value) in [("hides_previews", hide_previews), ("is_silent", silent)] {
                if let Some(value) = value {
                    settings[key] = value.into();
                    client.put("/v1/alerts/settings", &settings)?;
                }
            }
            settings
        }
        Some(Command::Push { disable: true }) => client.delete("/v1/alerts/push")?,
        Some(Command::Push { .. }) => client.get("/v1/alerts/push")?,
    };
    context.print_response(&response, &format_fields(&response))
}

fn print_alerts(context: &Context, arguments: Arguments) -> Result<()> {
    let is_following = arguments.follow || arguments.desktop;
    let cursor_path = context.get_data_directory()?.join(CURSOR_FILE_NAME);
    let mut desktop = arguments.desktop.then(Desktop::default);
    let read_saved_cursor = || desktop.as_ref().and(fs::read_to_string(&cursor_path).ok());
    let mut after = arguments.after.or_else(read_saved_cursor);
    loop {
        let wait_ms = is_following.then(|| WAIT_MS.to_string());
        let path = append_query(
            "/v1/alerts",
            [("after", after.clone()), ("wait_ms", wait_ms)],
        );
        let response = context
            .create_client()
            .and_then(|client| Ok(client.get_raw(&path)?));
        let response = match response {
            Err(error) if is_following && is_node_stopped(&error) => {
                std::thread::sleep(RECONNECT_DELAY);
                continue;
            }
            response => response?,
        };
        let list = parse_response(&response)?;
        let cursor = format_cell(&list["cursor"]);
        let mut lines = Vec::from_iter(iter_items(&list["alerts"]).map(|alert| {
            let (title, body) = describe_alert(alert);
            let [kind, group_id] = ["kind", "group_id"].map(|key| format_cell(&alert[key]));
            escape_text(&format!("{kind:<10} {group_id}  {title}  {body}"))
        }));
        let withdrawn_ids = iter_items(&list["withdrawn_ids"]);
        lines.extend(withdrawn_ids.map(|id| format!("withdrawn  {}", format_cell(id))));
        if !is_following {
            lines.push(format!("Later changes: --after {cursor}"));
            return context.print_response(&normalize_json(&response), &lines.join("\n"));
        }
        if let Some(desktop) = &mut desktop {
            desktop.apply_changes(&list)?;
            if let Err(error) = fs::write(&cursor_path, &cursor) {
                eprintln!("warning: cannot write {cursor_path:?}: {error}");
            }
        }
        if !lines.is_empty() {
            context.print_response(&normalize_json(&response), &lines.join("\n"))?;
        }
        after = Some(cursor);
    }
}

fn is_node_stopped(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(
            ClientError::Endpoint { .. }
                | ClientError::Transport { .. }
                | ClientError::Api { status: 503, .. }
        )
    )
}

fn iter_items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

/// Returns the title and the body of a notification.
fn describe_alert(alert: &Value) -> (String, String) {
    let preview = &alert["preview"];
    if let Some(text) = preview["notice"]["text"].as_str() {
        let body = format!("{}: {text}", format_cell(&preview["user_name"]));
        return (format_post_label(&preview["notice"]), body);
    }
    let (user_name, group_name) = (
        preview["user_name"].as_str(),
        preview["group_name"].as_str(),
    );
    let text = (preview["edited_text"].as_str().map(Into::into))
        .or_else(|| parse_text(&preview["entry"]["content"]))
        .filter(|text| !text.is_empty());
    let mut body = match (alert["kind"].as_str(), text) {
        (Some("invitation"), _) => "New invitation".to_owned(),
        (_, Some(text)) => text.chars().take(MAX_PREVIEW_CHARACTERS).collect(),
        _ => "New message".to_owned(),
    };
    if let Some(name) = user_name.filter(|_| group_name.is_some()) {
        body = format!("{name}: {body}");
    }
    if preview["is_imitation"] == true {
        body = format!("[Not the verified person of this name] {body}");
    }
    if alert["kind"] == "mention" {
        body = format!("[Mentioned you] {body}");
    }
    if let Some(count) = alert["unread_count"].as_u64().filter(|count| *count > 1) {
        body = format!("[{count} unread] {body}");
    }
    (
        group_name.or(user_name).unwrap_or("Shardfeed").to_owned(),
        body,
    )
}

/// The notifications that this process has shown, by alert id.
#[derive(Default)]
struct Desktop(BTreeMap<String, NotificationHandle>);

impl Desktop {
    fn apply_changes(&mut self, list: &Value) -> Result<()> {
        let withdrawn_ids = Vec::from_iter(iter_items(&list["withdrawn_ids"]).map(format_cell));
        (self.0)
            .extract_if(.., |id, _| {
                list["is_snapshot"] == true || withdrawn_ids.contains(id)
            })
            .for_each(|(_, handle)| close_notification(handle));
        // Several alerts at once share one sound.
        let mut has_sounded = false;
        for alert in iter_items(&list["alerts"]) {
            let alert_id = format_cell(&alert["alert_id"]);
            if self.0.remove(&alert_id).map(close_notification).is_none()
                && alert["is_new"] == false
            {
                continue;
            }
            let (title, body) = describe_alert(alert);
            let mut notification = Notification::new();
            notification
                .appname("Shardfeed")
                .summary(&title)
                .body(&escape_markup(&body));
            if alert["kind"] == "urgent_notice" {
                notification.timeout(notify_rust::Timeout::Never);
            }
            if alert["is_silent"] == false && !std::mem::replace(&mut has_sounded, true) {
                notification.sound_name("message-new-instant");
            }
            let handle = notification
                .show()
                .context("cannot show a desktop notification")?;
            self.0.insert(alert_id, handle);
        }
        Ok(())
    }
}

/// macOS offers this library no way to withdraw a notification.
fn close_notification(handle: NotificationHandle) {
    #[cfg(not(target_os = "macos"))]
    handle.close();
    #[cfg(target_os = "macos")]
    drop(handle);
}

/// A freedesktop.org notification server reads the body as markup.
fn escape_markup(text: &str) -> String {
    if cfg!(target_os = "macos") {
        return text.to_owned();
    }
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
}
