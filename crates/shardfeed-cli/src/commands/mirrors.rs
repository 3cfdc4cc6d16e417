//! Subcommands for the mirrors of all of a user's chats, and the groups that a node mirrors.

use anyhow::{Context as _, Result, ensure};
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::{api::MirrorChangeReport, engine::MirrorOverview};

use super::{
    context::{Context, PageArguments},
    output::format_table,
};
use crate::Client;

#[derive(Subcommand)]
pub(super) enum Command {
    /// List the mirrors of your chats, and whether each can be reached
    List,
    /// Let your relay, and a sibling of it, hold the chats that you start
    Allow,
    /// Give the default mirrors to existing chats that have none
    ApplyDefault {
        /// The chats [default: all that you administer]
        group_ids: Vec<GroupId>,
    },
    /// Replace a mirror in your default and in every chat that you administer
    Replace {
        /// The user id of the mirror to remove
        old_user_id: UserId,
        /// The user id of the mirror to add [default: the replacement in `mirror list`]
        new_user_id: Option<UserId>,
    },
    /// List the groups that this node mirrors, the largest first, and who asked for each
    Hosted(PageArguments),
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    match command {
        Command::List => {
            let overview = fetch_overview(&client)?;
            context.print_response(&json!(overview), &format_overview(&overview))
        }
        Command::Hosted(page) => {
            let columns = [
                "group_id",
                "state",
                "member_count",
                "size_bytes",
                "requester_bytes",
                "requester_id",
                "requester_name",
            ];
            context.print_table("/v1/mirrors/hosted", page, "groups", &columns)
        }
        Command::Allow => {
            let relays = fetch_overview(&client)?.suggested.into_iter();
            let (mirror_ids, addresses): (Vec<_>, Vec<_>) =
                relays.map(|relay| (relay.user_id, relay.address)).unzip();
            ensure!(
                !mirror_ids.is_empty(),
                "this device has not reached a relay: add one with `shardfeed peer add ADDRESS`"
            );
            let request = json!({"mirror_ids": mirror_ids});
            client.put("/v1/default-mirrors", &request)?;
            let text = format!(
                "New chats are mirrored on {}. `shardfeed mirror apply-default` covers existing ones.",
                addresses.join(" and ")
            );
            context.print_response(&request, &text)
        }
        Command::ApplyDefault { group_ids } => {
            let request = json!({"group_ids": (!group_ids.is_empty()).then_some(group_ids)});
            print_report(context, client.post("/v1/mirrors/apply-default", &request)?)
        }
        Command::Replace {
            old_user_id,
            new_user_id,
        } => {
            let new_user_id =
                new_user_id.map_or_else(|| fetch_replacement(&client, old_user_id), Ok)?;
            let request = json!({"old_user_id": old_user_id, "new_user_id": new_user_id});
            print_report(context, client.post("/v1/mirrors/replace", &request)?)
        }
    }
}

pub(super) fn fetch_overview(client: &Client) -> Result<MirrorOverview> {
    Ok(serde_json::from_value(client.get("/v1/mirrors")?)?)
}

fn fetch_replacement(client: &Client, old_user_id: UserId) -> Result<UserId> {
    let mut mirrors = fetch_overview(client)?.mirrors.into_iter();
    let mirror = mirrors
        .find(|mirror| mirror.user_id == old_user_id)
        .with_context(|| format!("{old_user_id} is not a mirror of the default or of any chat"))?;
    let replacement = mirror
        .replacement
        .with_context(|| format!("no replacement for {old_user_id} is known: pass NEW_USER_ID"))?;
    Ok(replacement.user_id)
}

fn format_overview(overview: &MirrorOverview) -> String {
    let rows = Vec::from_iter(overview.mirrors.iter().map(|mirror| {
        let mut row = json!(mirror);
        row["replacement"] = json!(mirror.replacement.as_ref().map(|relay| &relay.address));
        row
    }));
    let columns = [
        "user_id",
        "address",
        "health",
        "is_default",
        "group_count",
        "administered_count",
        "replacement",
    ];
    let table = if rows.is_empty() {
        "No mirrors.".to_owned()
    } else {
        format_table(&rows, &columns)
    };
    match overview.unmirrored_group_ids.len() {
        0 => table,
        count => format!("{table}\nChats that you administer and that have no mirror: {count}."),
    }
}

fn print_report(context: &Context, response: Value) -> Result<()> {
    let report: MirrorChangeReport = serde_json::from_value(response.clone())?;
    let mut lines = vec![format!("Chats changed: {}.", report.group_count)];
    lines.extend(
        report
            .is_default_changed
            .then(|| "The default for new chats changed.".to_owned()),
    );
    lines.extend(
        report
            .failures
            .iter()
            .map(|failure| format!("{}: {}", failure.group_id, failure.message)),
    );
    context.print_response(&response, &lines.join("\n"))?;
    ensure!(
        report.failures.is_empty(),
        "chats that could not be changed: {}",
        report.failures.len()
    );
    Ok(())
}
