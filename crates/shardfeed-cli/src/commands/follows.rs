//! Subcommands that choose whose public logs are replicated.

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use shardfeed_core::UserId;

use super::context::{Context, PageArguments};

#[derive(Subcommand)]
pub(super) enum Command {
    /// Replicate a user's public logs
    Follow {
        /// The user to follow
        user_id: UserId,
        /// Follow only this purpose; repeatable [default: every public purpose]
        #[arg(long = "purpose", value_name = "PURPOSE")]
        purposes: Option<Vec<String>>,
    },
    /// Stop replicating a user's public logs
    Unfollow {
        /// The followed user
        user_id: UserId,
    },
    /// List followed users
    Follows(PageArguments),
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    match command {
        Command::Follow { user_id, purposes } => {
            let response = client.put(
                &format!("/v1/follows/{user_id}"),
                &json!({"purposes": purposes}),
            )?;
            context.print_response(&response, &format!("Following {user_id}"))
        }
        Command::Unfollow { user_id } => {
            let response = client.delete(&format!("/v1/follows/{user_id}"))?;
            context.print_response(&response, &format!("Unfollowed {user_id}"))
        }
        Command::Follows(page) => {
            context.print_table("/v1/follows", page, "follows", &["user_id", "purposes"])
        }
    }
}
