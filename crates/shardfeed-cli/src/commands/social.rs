//! Subcommands for notifications, threads and the search for people.

use anyhow::Result;
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_core::{Hash, UserId};

use super::context::{Context, PageArguments};
use super::output::{format_entries, format_table};
use crate::append_query;

#[derive(Subcommand)]
pub(super) enum Command {
    /// List replies, likes and new followers, newest first
    Notifications {
        /// Mark them as read instead
        #[arg(long)]
        mark_read: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show a post with the posts above and below it, and fetch missing replies
    Thread {
        /// The post
        entry_id: Hash,
    },
    /// Find fellow group members, and public profiles on your relays
    People {
        /// Words of a name or description [default: list recently active people]
        words: Vec<String>,
    },
    /// Fetch a user's profile and posts without following them
    FetchUser {
        /// The user
        user_id: UserId,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let list_items = |value: &Value| match value {
        Value::Array(items) => items.clone(),
        Value::Null => Vec::new(),
        item => vec![item.clone()],
    };
    match command {
        Command::Notifications {
            mark_read: true, ..
        } => context.print_response(
            &client.post("/v1/notifications/read", &json!({}))?,
            "Marked as read",
        ),
        Command::Notifications { page, .. } => {
            let columns = ["kind", "is_unread", "name", "user_id", "entry_id"];
            context.print_table("/v1/notifications", page, "notifications", &columns)
        }
        Command::Thread { entry_id } => {
            context.print_object(&format!("/v1/threads/{entry_id}"), |thread| {
                let entries = ["ancestors", "entry", "replies"].map(|key| list_items(&thread[key]));
                format_entries(&entries.concat())
            })
        }
        Command::People { words } => {
            let response =
                client.get(&append_query("/v1/people", [("q", Some(words.join(" ")))]))?;
            let columns = ["user_id", "is_followed", "name", "about"];
            let mut text = format_table(&list_items(&response["people"]), &columns);
            if response["includes_relay"] == false {
                text += "\nNo relay answered, so only this device was searched.";
            }
            context.print_response(&response, &text)
        }
        Command::FetchUser { user_id } => {
            let response = client.post(&format!("/v1/profiles/{user_id}/fetch"), &json!({}))?;
            context.print_response(&response, &format!("Fetching {user_id}"))
        }
    }
}
