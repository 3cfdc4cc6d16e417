//! Subcommands for a relay's operator.

mod overview;
mod setup;

use anyhow::Result;
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_core::UserId;

use super::context::Context;
use crate::daemon::Config;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create a relay's keys, config.toml and systemd unit, and print its address
    ///
    /// Running it again keeps the keys and updates only the given settings. Peers are added to
    /// the earlier ones; `shardfeed peer remove` removes one.
    #[command(mut_arg("relay", |argument| argument.hide(true)))]
    Setup {
        /// Join a community with the code from its office
        #[arg(long = "join", value_name = "CODE")]
        code: Option<String>,
        #[command(flatten)]
        overrides: Box<Config>,
    },
    /// Make the running relay join a community
    Join {
        /// The code from the office's `relay code`, or the user id of a community that lists it by hand
        code: String,
    },
    /// At the office: print a single-use code with which a relay joins
    Code {
        /// The listed relay that the new one dials [default: any]
        #[arg(long = "neighbour", value_name = "USER_ID")]
        neighbour_id: Option<UserId>,
    },
    /// At the office: show the state of every relay of the community
    List,
    /// At the office: move a relay's devices and chats to another, and say whether it is safe to unplug
    Retire {
        /// The retiring relay
        user_id: UserId,
        /// The relay that takes over
        #[arg(long = "successor", value_name = "USER_ID")]
        successor_id: UserId,
        /// Wait until it is safe to unplug
        #[arg(long)]
        wait: bool,
    },
}

const COMMUNITY_PATH: &str = "/v1/relay/community";

/// Describes a value of `relay_listing`.
pub(super) fn describe_listing(listing: &Value) -> &'static str {
    match listing.as_str() {
        Some("listed") => "The community lists this relay.",
        Some("waiting_for_office") => {
            "The community does not list this relay yet. The code is unused, and the office lists the first relay that shows it."
        }
        Some("code_used") => "The community does not list this relay, and its code has been used.",
        Some("unlisted") => {
            "This relay serves the community, which lists it once the office runs `community add-relay`."
        }
        _ => {
            "The code is not checked yet, because the community's records have not reached this relay."
        }
    }
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Setup { code, overrides } => setup::set_up_relay(context, *overrides, code),
        Command::Join { code } => {
            let response =
                (context.create_client()?).put(COMMUNITY_PATH, &json!({"code": code}))?;
            context.print_response(&response, describe_listing(&response["relay_listing"]))
        }
        Command::Code { neighbour_id } => {
            let request = json!({"neighbour_id": neighbour_id});
            let response =
                (context.create_client()?).post("/v1/community/relay-codes", &request)?;
            context.print_field(&response, "code")
        }
        Command::List => overview::print_relays(context),
        Command::Retire {
            user_id,
            successor_id,
            wait,
        } => overview::retire_relay(context, user_id, successor_id, wait),
    }
}
