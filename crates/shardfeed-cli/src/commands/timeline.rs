//! Subcommands for timelines, search, single entries, profiles and unread counts.

use anyhow::Result;
use clap::Subcommand;
use shardfeed_core::{GroupId, Hash, UserId};

use super::context::{Context, PageArguments};
use super::entries::FilterArguments;
use super::output::{format_entries, format_fields};
use crate::append_query;

#[derive(Subcommand)]
pub(super) enum Command {
    /// List posts or group messages, newest first
    Timeline {
        #[command(flatten)]
        filter: FilterArguments,
        /// Only the replies to this entry
        #[arg(long, value_name = "ENTRY_ID")]
        reply_to: Option<Hash>,
        /// The direction [default: newest]
        #[arg(long, value_parser = ["oldest", "newest"])]
        order: Option<String>,
        /// Start at this entry
        #[arg(long, value_name = "ENTRY_ID")]
        from: Option<Hash>,
        /// Also list the newest entries of logs whose older ones have not arrived
        #[arg(long)]
        include_excerpts: bool,
        /// Only the entries with a picture or a video
        #[arg(long)]
        only_media: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List the entries that contain all of the given words
    Search {
        /// The words, in any letter case
        #[arg(required = true)]
        words: Vec<String>,
        /// Which arrivals come first
        #[arg(long, value_parser = ["oldest", "newest"], default_value = "oldest")]
        order: String,
        #[command(flatten)]
        filter: FilterArguments,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show one entry
    Entry {
        /// The entry to show
        entry_id: Hash,
    },
    /// Delete one of your entries on every peer
    Delete {
        /// The entry to delete
        entry_id: Hash,
    },
    /// Show a user's profile
    Profile {
        /// The user
        user_id: UserId,
    },
    /// Change fields of your profile; the others keep their values
    #[command(arg_required_else_help = true)]
    UpdateProfile {
        /// Your name
        #[arg(long)]
        name: Option<String>,
        /// Your description; an empty one removes it
        #[arg(long)]
        about: Option<String>,
    },
    /// List the groups that have unread messages
    Unread(PageArguments),
    /// Mark a group's messages as read
    MarkRead {
        /// The group
        group_id: GroupId,
        /// The last message that was read, instead of all
        #[arg(long, value_name = "ENTRY_ID")]
        through: Option<Hash>,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let print_object = |path: String| context.print_object(&path, format_fields);
    match command {
        Command::Timeline {
            filter,
            reply_to,
            order,
            from,
            include_excerpts,
            only_media,
            page,
        } => {
            let parameters = [
                ("reply_to", reply_to.map(|entry_id| entry_id.to_string())),
                ("order", order),
                (
                    "include_excerpts",
                    include_excerpts.then(|| true.to_string()),
                ),
                ("only_media", only_media.then(|| true.to_string())),
                ("from", from.map(|entry_id| entry_id.to_string())),
            ];
            let path = append_query(&filter.append_query("/v1/timeline"), parameters);
            context.print_list(&path, page, "entries", format_entries)
        }
        Command::Search {
            words,
            order,
            filter,
            page,
        } => {
            let path = append_query(
                &filter.append_query("/v1/search"),
                [("q", Some(words.join(" "))), ("order", Some(order))],
            );
            context.print_list(&path, page, "entries", format_entries)
        }
        Command::Entry { entry_id } => print_object(format!("/v1/entries/{entry_id}")),
        Command::Delete { entry_id } => context.print_response(
            &client.delete(&format!("/v1/entries/{entry_id}"))?,
            &format!("Deleted {entry_id}"),
        ),
        Command::Profile { user_id } => print_object(format!("/v1/profiles/{user_id}")),
        Command::UpdateProfile { name, about } => {
            let update = serde_json::json!({"name": name, "about": about});
            let response = client.send_json(crate::Method::PATCH, "/v1/profile", &update)?;
            context.print_response(&response, "Updated the profile")
        }
        Command::Unread(page) => {
            context.print_table("/v1/unread", page, "groups", &["group_id", "unread_count"])
        }
        Command::MarkRead { group_id, through } => {
            let query = [("through", through.map(|entry_id| entry_id.to_string()))];
            let path = crate::client::append_query(&format!("/v1/unread/{group_id}"), query);
            context.print_response(&client.delete(&path)?, "Marked as read")
        }
    }
}
