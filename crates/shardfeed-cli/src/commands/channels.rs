//! Subcommands for a community's official channels and urgent notices.

use anyhow::Result;
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_core::Hash;

use super::community::find_village_id;
use super::context::{Context, PageArguments};
use super::output::{escape_text, format_cell, format_timestamp};
use crate::append_query;

#[derive(Subcommand)]
pub(super) enum Command {
    /// List the official channels that you read
    List,
    /// Print official posts and urgent notices, newest first
    Posts {
        /// Only the channel of this village
        #[arg(long)]
        village: Option<String>,
        /// Only warnings and all-clears
        #[arg(long)]
        urgent: bool,
        /// Only those that are not marked as read on this device
        #[arg(long)]
        unread: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Mark posts as read on this device
    Read {
        /// The posts
        #[arg(required = true)]
        entry_ids: Vec<Hash>,
    },
    /// Publish a public post as an officer
    Post {
        /// The text
        text: String,
        /// The village's name [default: the whole community]
        #[arg(long)]
        village: Option<String>,
    },
    /// Send a public warning, which passes every backlog and covers the members' screens
    Warn {
        /// The text, of at most 500 characters
        text: String,
        /// The village's name [default: the whole community]
        #[arg(long)]
        village: Option<String>,
        /// How long it is current [default: 720]
        #[arg(long)]
        minutes: Option<u32>,
    },
    /// End a warning
    AllClear {
        /// The warning
        entry_id: Hash,
        /// The text, of at most 500 characters
        text: String,
    },
}

/// Says what an official `post` is now, and when it was issued.
pub(super) fn format_post_label(post: &Value) -> String {
    let [issued_at, expires_at, ended_at] =
        ["issued_at", "expires_at", "ended_at"].map(|key| format_timestamp(&post[key]));
    match post["kind"].as_str() {
        Some("warning") => format!("WARNING, issued {issued_at}, valid until {expires_at}"),
        Some("expired_warning") => format!("Warning of {issued_at}, EXPIRED {expires_at}"),
        Some("ended_warning") => format!("Warning of {issued_at}, ENDED {ended_at}"),
        Some("all_clear") => format!("ALL CLEAR, issued {issued_at}"),
        _ => issued_at,
    }
}

fn format_post(post: &Value) -> String {
    let author = ["author_name", "author_title"].map(|key| post[key].as_str().map(escape_text));
    let mut lines = vec![format!(
        "{}  {}  entry {}{}",
        format_post_label(post),
        Vec::from_iter(author.into_iter().flatten()).join(", "),
        format_cell(&post["entry_id"]),
        if post["is_forked"] == true {
            "  forked"
        } else {
            ""
        },
    )];
    let text = post["text"].as_str().unwrap_or_default();
    lines.extend(text.lines().map(escape_text));
    lines.join("\n    ")
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    const POSTS_PATH: &str = "/v1/community/posts";
    let client = context.create_client()?;
    let find_village =
        |name: Option<String>| name.map(|name| find_village_id(&client, &name)).transpose();
    let publish = |path: &str, body| context.print_field(&client.post(path, &body)?, "entry_id");
    match command {
        Command::List => context.print_object("/v1/community/channels", |response| {
            let channels = response["channels"]
                .as_array()
                .map_or(&[][..], Vec::as_slice);
            super::output::format_table(channels, &["name", "unread_count", "can_post"])
        }),
        Command::Posts {
            village,
            urgent,
            unread,
            page,
        } => {
            let parameters = [
                (
                    "village_id",
                    find_village(village)?.map(|id| id.to_string()),
                ),
                ("is_urgent", Some(urgent.to_string())),
                ("is_unread", Some(unread.to_string())),
            ];
            let path = append_query(POSTS_PATH, parameters);
            context.print_list(&path, page, "posts", |posts| {
                Vec::from_iter(posts.iter().map(format_post)).join("\n\n")
            })
        }
        Command::Read { entry_ids } => {
            let body = json!({"entry_ids": entry_ids});
            let response = client.post(&format!("{POSTS_PATH}/read"), &body)?;
            context.print_response(&response, "Marked as read")
        }
        Command::Post { text, village } => publish(
            POSTS_PATH,
            json!({"text": text, "village_id": find_village(village)?}),
        ),
        Command::Warn {
            text,
            village,
            minutes,
        } => publish(
            POSTS_PATH,
            json!({"text": text, "village_id": find_village(village)?, "is_urgent": true, "valid_minutes": minutes}),
        ),
        Command::AllClear { entry_id, text } => publish(
            &format!("{POSTS_PATH}/{entry_id}/all-clear"),
            json!({"text": text}),
        ),
    }
}
