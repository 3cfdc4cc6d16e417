//! The command line. Every subcommand except `run`, `demo` and `relay setup` is a client of the HTTP API.

mod alerts;
mod backup;
mod blobs;
mod bundles;
mod cards;
mod channels;
mod community;
mod context;
mod devices;
mod doctor;
mod entries;
mod export;
mod follows;
mod groups;
mod labels;
mod messages;
mod mirrors;
mod node;
mod output;
mod relay;
mod social;
mod storage;
mod timeline;
mod tokens;

use std::{io, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::{Parser, Subcommand};

use self::context::Context;
use crate::{daemon, demo};

/// Peer-to-peer feeds and private groups that work offline.
#[derive(Parser)]
#[command(name = "shardfeed", version)]
struct Arguments {
    /// The node's data directory [default: "shardfeed" in the user's data directory]
    #[arg(
        long = "data-dir",
        global = true,
        env = "SHARDFEED_DATA_DIR",
        value_name = "DIR"
    )]
    data_directory: Option<PathBuf>,
    /// Print JSON instead of text
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start relays and devices as separate processes and show them syncing
    Demo(demo::DemoArguments),
    /// Run a node until it is interrupted
    Run(Box<daemon::RunArguments>),
    #[command(flatten)]
    Entries(entries::Command),
    #[command(flatten)]
    Timeline(timeline::Command),
    #[command(flatten)]
    Labels(labels::Command),
    #[command(flatten)]
    Follows(follows::Command),
    #[command(flatten)]
    Social(social::Command),
    /// Quote, edit, forward, react to, pin and report messages, and run polls and sign-up lists
    #[command(subcommand)]
    Message(messages::Command),
    /// List unread messages, mentions and invitations, or show them as desktop notifications
    Alerts(alerts::Arguments),
    /// Link, name and remove the user's devices
    #[command(subcommand)]
    Device(devices::Command),
    /// Print the recovery phrase, or confirm its backup
    RecoveryPhrase(devices::PhraseArguments),
    /// Create, join and manage private groups
    #[command(subcommand)]
    Group(groups::Command),
    /// Choose and replace the relays that hold your chats
    #[command(subcommand)]
    Mirror(mirrors::Command),
    /// Enrol in a community, or run one
    #[command(subcommand)]
    Community(community::Command),
    /// Read and write a community's official channels and warnings
    #[command(subcommand)]
    Channel(channels::Command),
    /// Issue, print and withdraw a community's member cards
    #[command(subcommand)]
    Card(cards::Command),
    /// Add, fetch and delete files
    #[command(subcommand)]
    Blob(blobs::Command),
    #[command(flatten)]
    Node(node::Command),
    #[command(flatten)]
    Storage(storage::Command),
    /// Carry data in a file to a node that has no link
    #[command(subcommand)]
    Bundle(bundles::Command),
    /// Write your posts, chats and files to a ZIP archive that any browser can read
    Export {
        /// The archive to create
        output_file: PathBuf,
    },
    /// Set up and operate a relay
    #[command(subcommand)]
    Relay(relay::Command),
    /// Create tokens that open only a part of the HTTP API
    #[command(subcommand)]
    Token(tokens::Command),
    /// Check the node and explain why a peer is not syncing
    Doctor,
    /// Print the OpenAPI document
    Openapi,
}

/// Parses the process arguments, runs the subcommand and reports its error.
pub fn run_program() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", format_error(&error));
            ExitCode::FAILURE
        }
    }
}

/// Joins the chain of causes, skipping any that the previous message already includes.
fn format_error(error: &anyhow::Error) -> String {
    let messages = error.chain().map(ToString::to_string);
    messages
        .reduce(|text, cause| {
            if text.contains(&cause) {
                text
            } else {
                format!("{text}: {cause}")
            }
        })
        .unwrap_or_default()
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

fn run_command(arguments: Arguments) -> Result<()> {
    let context = Context::new(arguments.data_directory, arguments.json);
    match arguments.command {
        Command::Demo(arguments) => demo::run_demo(&arguments),
        Command::Run(arguments) => daemon::run_node(&context.get_data_directory()?, *arguments),
        Command::Entries(command) => entries::run_command(&context, command),
        Command::Timeline(command) => timeline::run_command(&context, command),
        Command::Labels(command) => labels::run_command(&context, command),
        Command::Follows(command) => follows::run_command(&context, command),
        Command::Social(command) => social::run_command(&context, command),
        Command::Message(command) => messages::run_command(&context, command),
        Command::Alerts(arguments) => alerts::run_command(&context, arguments),
        Command::Device(command) => devices::run_command(&context, command),
        Command::RecoveryPhrase(arguments) => devices::run_phrase_command(&context, &arguments),
        Command::Blob(command) => blobs::run_command(&context, command),
        Command::Group(command) => groups::run_command(&context, command),
        Command::Mirror(command) => mirrors::run_command(&context, command),
        Command::Community(command) => community::run_command(&context, command),
        Command::Channel(command) => channels::run_command(&context, command),
        Command::Card(command) => cards::run_command(&context, command),
        Command::Node(command) => node::run_command(&context, command),
        Command::Storage(command) => storage::run_command(&context, command),
        Command::Bundle(command) => bundles::run_command(&context, command),
        Command::Export { output_file } => export::export_archive(&context, &output_file),
        Command::Relay(command) => relay::run_command(&context, command),
        Command::Token(command) => tokens::run_command(&context, command),
        Command::Openapi => output::print_line(shardfeed_api::create_document().to_pretty_json()?),
        Command::Doctor => doctor::run_command(&context),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::Arguments::command().debug_assert();
    }
}
