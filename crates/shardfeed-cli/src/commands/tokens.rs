//! Subcommands for limited tokens of the HTTP API.

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use shardfeed_core::GroupId;

use super::context::Context;
use super::output::format_table;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Print a new token that only reads /metrics, or only reads and writes one group
    Create {
        /// A name for it: letters, digits, - and _
        name: String,
        /// The group [default: only /metrics]
        #[arg(long = "group")]
        group_id: Option<GroupId>,
    },
    /// List the limited tokens
    List,
    /// Delete a limited token
    Delete {
        /// Its name
        name: String,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    match command {
        Command::Create { name, group_id } => {
            let response =
                client.post("/v1/tokens", &json!({"name": name, "group_id": group_id}))?;
            context.print_field(&response, "token")
        }
        Command::List => context.print_object("/v1/tokens", |response| {
            let tokens = response["tokens"].as_array().map_or(&[][..], Vec::as_slice);
            format_table(tokens, &["name", "group_id"])
        }),
        Command::Delete { name } => {
            let segment = String::from_iter(name.bytes().map(|byte| format!("%{byte:02x}")));
            context.print_response(
                &client.delete(&format!("/v1/tokens/{segment}"))?,
                "Deleted the token",
            )
        }
    }
}
