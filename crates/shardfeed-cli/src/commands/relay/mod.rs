//! Subcommands for a relay's operator.

mod setup;

use anyhow::Result;
use clap::Subcommand;

use super::context::Context;
use crate::daemon::Config;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create a relay's keys, config.toml and systemd unit, and print its address
    ///
    /// Running it again keeps the keys and updates only the given settings. Peers are added to
    /// the earlier ones; `shardfeed peer remove` removes one.
    #[command(mut_arg("relay", |argument| argument.hide(true)))]
    Setup(Box<Config>),
    /// Make the running relay serve a community
    Join {
        /// The community's user id
        code: String,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Setup(overrides) => setup::set_up_relay(context, *overrides),
        Command::Join { code } => {
            let client = context.create_client()?;
            let response = client.put("/v1/relay/community", &serde_json::json!({"code": code}))?;
            context.print_response(&response, "This relay serves the community")
        }
    }
}
