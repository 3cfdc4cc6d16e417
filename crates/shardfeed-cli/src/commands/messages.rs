//! Subcommands for quotes, edits, reactions, polls, sign-up lists, announcements and reports.

use anyhow::Result;
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_core::{GroupId, Hash, UserId};

use super::context::{Context, PageArguments};
use super::output::{format_entries, format_table};
use crate::Method;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Send a message that may quote another one and mention members
    Send {
        group_id: GroupId,
        text: String,
        /// The message to quote
        #[arg(long)]
        quote: Option<Hash>,
        /// A member to alert, even in a muted chat; repeatable
        #[arg(long = "mention")]
        mentions: Vec<UserId>,
        /// Alert every member; it has an effect only if you are an admin
        #[arg(long)]
        mention_everyone: bool,
    },
    /// Replace the text of one of your messages
    Edit { entry_id: Hash, text: String },
    /// Delete one of your messages, and leave a line in its position
    Recall { entry_id: Hash },
    /// Send a message with its files to another chat
    Forward { entry_id: Hash, group_id: GroupId },
    /// React to a message
    React {
        entry_id: Hash,
        /// The emoji [default: withdraw your reaction]
        emoji: Option<String>,
    },
    /// Start a poll
    CreatePoll {
        group_id: GroupId,
        question: String,
        /// From 2 to 20 options
        #[arg(num_args = 2..=20, required = true)]
        options: Vec<String>,
        /// Let a member select several options
        #[arg(long)]
        multiple: bool,
    },
    /// Vote in a poll
    Vote {
        entry_id: Hash,
        /// The options, from 0 [default: withdraw your vote]
        option_indexes: Vec<u32>,
    },
    /// Start a sign-up list
    CreateList { group_id: GroupId, title: String },
    /// Add or change your row in a sign-up list
    SignUp {
        entry_id: Hash,
        note: Option<String>,
        /// Withdraw your row instead
        #[arg(long, conflicts_with = "note")]
        undo: bool,
    },
    /// Pin a message as the group's announcement
    Pin { group_id: GroupId, entry_id: Hash },
    /// Unpin the group's announcement
    Unpin { group_id: GroupId },
    /// Show the group's announcement
    Announcement { group_id: GroupId },
    /// Confirm that you have read a message, such as an announcement
    Confirm { entry_id: Hash },
    /// List who has reacted to, voted in, signed up for or confirmed a message
    Responses {
        entry_id: Hash,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Print the votes, the sign-ups or else the confirmations of a message as CSV
    Csv { entry_id: Hash },
    /// Report a message to the admins of its group; only they can read the report
    Report {
        entry_id: Hash,
        reason: Option<String>,
    },
    /// List a group's open reports; only admins may
    Reports {
        group_id: GroupId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Mark a report as handled, for all admins
    CloseReport { group_id: GroupId, report_id: Hash },
    /// Stop a member's messages and edits until an admin ends that
    MuteMember {
        group_id: GroupId,
        user_id: UserId,
        /// What the member is told
        #[arg(required_unless_present = "undo")]
        reason: Option<String>,
        /// End the mute instead
        #[arg(long, conflicts_with = "reason")]
        undo: bool,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let format_path = |entry_id: Hash, name: &str| format!("/v1/messages/{entry_id}/{name}");
    let format_pin_path = |group_id: GroupId| format!("/v1/groups/{group_id}/announcement");
    let publish_message = |group_id: GroupId, content: Value| {
        let entry = json!({"group_id": group_id, "content": content});
        context.print_field(&client.post("/v1/entries", &entry)?, "entry_id")
    };
    // A `body` sets the resource at `path`, and its absence deletes it.
    let update_resource = |path: String, body: Option<Value>| {
        let response = body.map_or_else(|| client.delete(&path), |body| client.put(&path, &body));
        context.print_response(&response?, "Saved")
    };
    match command {
        Command::Send {
            group_id,
            text,
            quote,
            mentions,
            mention_everyone,
        } => {
            let mut content = json!({"text": text});
            for (name, value, is_set) in [
                ("reply_to", json!(quote), quote.is_some()),
                ("mentions", json!(mentions), !mentions.is_empty()),
                ("mentions_everyone", json!(true), mention_everyone),
            ] {
                if is_set {
                    content[name] = value;
                }
            }
            publish_message(group_id, content)
        }
        Command::CreatePoll {
            group_id,
            question,
            options,
            multiple,
        } => {
            let poll = json!({"options": options, "is_multiple_choice": multiple});
            publish_message(group_id, json!({"text": question, "poll": poll}))
        }
        Command::CreateList { group_id, title } => {
            publish_message(group_id, json!({"text": title, "is_sign_up_list": true}))
        }
        Command::Edit { entry_id, text } => {
            update_resource(format_path(entry_id, "text"), Some(json!({"text": text})))
        }
        Command::Recall { entry_id } => {
            let response = client.post(&format_path(entry_id, "recall"), &json!({}))?;
            context.print_response(&response, "Recalled")
        }
        Command::Forward { entry_id, group_id } => {
            let (path, body) = (
                format_path(entry_id, "forward"),
                json!({"group_id": group_id}),
            );
            let client = context.create_client()?.remove_response_timeout();
            context.print_field(&client.post(&path, &body)?, "entry_id")
        }
        Command::React { entry_id, emoji } => update_resource(
            format_path(entry_id, "reaction"),
            emoji.map(|emoji| json!({"emoji": emoji})),
        ),
        Command::Vote {
            entry_id,
            option_indexes,
        } => update_resource(
            format_path(entry_id, "vote"),
            Some(json!({"option_indexes": option_indexes})),
        ),
        Command::SignUp {
            entry_id,
            note,
            undo,
        } => update_resource(
            format_path(entry_id, "sign-up"),
            (!undo).then(|| json!({"note": note.unwrap_or_default()})),
        ),
        Command::Pin { group_id, entry_id } => update_resource(
            format_pin_path(group_id),
            Some(json!({"entry_id": entry_id})),
        ),
        Command::Unpin { group_id } => update_resource(format_pin_path(group_id), None),
        Command::Announcement { group_id } => {
            context.print_object(&format_pin_path(group_id), |response| {
                match &response["announcement"] {
                    Value::Null => "No announcement".into(),
                    announcement => format!(
                        "{}\nConfirmations: {}",
                        format_entries(std::slice::from_ref(&announcement["message"])),
                        announcement["confirmation_count"]
                    ),
                }
            })
        }
        Command::Confirm { entry_id } => {
            update_resource(format_path(entry_id, "confirmation"), Some(json!({})))
        }
        Command::Responses { entry_id, page } => {
            let columns = [
                "user_id",
                "name",
                "emoji",
                "option_indexes",
                "is_confirmed",
                "note",
            ];
            context.print_table(
                &format_path(entry_id, "responses"),
                page,
                "responses",
                &columns,
            )
        }
        Command::Report { entry_id, reason } => {
            let body = json!({"reason": reason.unwrap_or_default()});
            context.print_response(
                &client.post(&format_path(entry_id, "report"), &body)?,
                "Reported",
            )
        }
        Command::Reports { group_id, page } => {
            let path = format!("/v1/groups/{group_id}/reports");
            context.print_list(&path, page, "reports", |reports| {
                let mut rows = reports.to_vec();
                for row in &mut rows {
                    for key in ["entry_id", "author", "state", "text"] {
                        row[key] = row["message"][key].take();
                    }
                }
                format_table(
                    &rows,
                    &[
                        "report_id",
                        "reporter",
                        "reason",
                        "entry_id",
                        "author",
                        "state",
                        "is_edited",
                        "text",
                    ],
                )
            })
        }
        Command::CloseReport {
            group_id,
            report_id,
        } => update_resource(format!("/v1/groups/{group_id}/reports/{report_id}"), None),
        Command::MuteMember {
            group_id,
            user_id,
            reason,
            ..
        } => update_resource(
            format!("/v1/groups/{group_id}/muted/{user_id}"),
            reason.map(|reason| json!({"reason": reason})),
        ),
        Command::Csv { entry_id } => {
            let mut body = client.send(Method::GET, &format_path(entry_id, "csv"), None, ())?;
            std::io::copy(&mut body, &mut std::io::stdout().lock())?;
            Ok(())
        }
    }
}
