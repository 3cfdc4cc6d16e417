//! Subcommands that publish and list entries.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};
use shardfeed_core::{GroupId, LogId, UserId};

use super::{
    context::{Context, PageArguments},
    output::format_entries,
};
use crate::append_query;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Publish a post, a group message or any other entry
    Post(PostArguments),
    /// Publish up to 1,000 entries, all or none
    PostBatch {
        /// A file with one {"purpose" or "group_id", "content"} object per line or an array of them, or - for standard input
        file: PathBuf,
    },
    /// List entries, oldest first
    Entries {
        #[command(flatten)]
        filter: FilterArguments,
        /// Only entries of this public purpose, such as "posts"
        #[arg(long)]
        purpose: Option<String>,
        /// Only entries of this log
        #[arg(long = "log")]
        log_id: Option<LogId>,
        /// With "arrival", --after takes a resume value and lists the entries and deletions since
        #[arg(long, value_parser = ["oldest", "newest", "arrival"])]
        order: Option<String>,
        /// Also list the newest entries of logs whose older ones have not arrived
        #[arg(long)]
        include_excerpts: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List the logs on this device
    Logs {
        #[command(flatten)]
        filter: FilterArguments,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List forked logs
    Forks {
        /// List instead the users whose root may have a fork that no connected peer could decide
        #[arg(long)]
        unverified: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List the entries on the branches of a forked log
    Branches {
        /// The forked log
        log_id: LogId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Close a public log of this device and print its successor
    CloseLog {
        /// The log to close
        log_id: LogId,
    },
}

#[derive(Args)]
pub(super) struct PostArguments {
    /// The text, or - to read it from standard input
    #[arg(required_unless_present = "content")]
    text: Option<String>,
    /// A JSON object to publish instead of text
    #[arg(long, conflicts_with = "text", value_name = "JSON")]
    content: Option<String>,
    /// The public purpose
    #[arg(long, default_value = "posts")]
    purpose: String,
    /// Write to this private group
    #[arg(long = "group", conflicts_with = "purpose")]
    group_id: Option<GroupId>,
}

#[derive(Args)]
pub(super) struct FilterArguments {
    /// Only this author's
    #[arg(long, value_name = "USER_ID")]
    author: Option<UserId>,
    /// Only this group's
    #[arg(long = "group")]
    group_id: Option<GroupId>,
}

impl FilterArguments {
    pub(super) fn append_query(&self, path: &str) -> String {
        let author = self.author.map(|id| id.to_string());
        append_query(
            path,
            [
                ("author", author),
                ("group_id", self.group_id.map(|id| id.to_string())),
            ],
        )
    }
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Post(arguments) => publish_entry(context, arguments),
        Command::PostBatch { file } => publish_batch(context, &file),
        Command::Entries {
            filter,
            purpose,
            log_id,
            order,
            include_excerpts,
            page,
        } => {
            let parameters = [
                ("purpose", purpose),
                ("order", order),
                (
                    "include_excerpts",
                    include_excerpts.then(|| true.to_string()),
                ),
                ("log_id", log_id.map(|id| id.to_string())),
            ];
            let path = append_query(&filter.append_query("/v1/entries"), parameters);
            context.print_list(&path, page, "entries", format_entries)
        }
        Command::Logs { filter, page } => {
            let columns = ["log_id", "kind", "purpose", "length", "forked"];
            context.print_table(&filter.append_query("/v1/logs"), page, "logs", &columns)
        }
        Command::Branches { log_id, page } => context.print_list(
            &format!("/v1/forks/{log_id}/entries"),
            page,
            "entries",
            format_entries,
        ),
        Command::CloseLog { log_id } => {
            let response = context
                .create_client()?
                .post(&format!("/v1/logs/{log_id}/close"), &json!({}))?;
            context.print_field(&response, "successor_log_id")
        }
        Command::Forks {
            unverified: true,
            page,
        } => context.print_table(
            "/v1/forks/unverified",
            page,
            "heads",
            &["author", "sequence"],
        ),
        Command::Forks { page, .. } => context.print_table(
            "/v1/forks",
            page,
            "forks",
            &["log_id", "author", "sequence"],
        ),
    }
}

/// Content is forwarded as raw JSON, so that numbers of any size and the order of keys survive.
fn publish_entry(context: &Context, arguments: PostArguments) -> Result<()> {
    let content = match (arguments.content, arguments.text.as_deref()) {
        (Some(content), _) => {
            RawValue::from_string(content).context("--content is not valid JSON")?
        }
        (None, Some(path @ "-")) => {
            to_raw_value(&json!({"text": read_input(path.as_ref())?.trim_end()}))?
        }
        (None, text) => to_raw_value(&json!({"text": text}))?,
    };
    let audience = match arguments.group_id {
        Some(group_id) => ("group_id", to_raw_value(&group_id)?),
        None => ("purpose", to_raw_value(&arguments.purpose)?),
    };
    let body = BTreeMap::from([audience, ("content", content)]);
    context.print_field(
        &context.create_client()?.post("/v1/entries", &body)?,
        "entry_id",
    )
}

fn publish_batch(context: &Context, path: &Path) -> Result<()> {
    let text = read_input(path)?;
    let entries: Vec<Box<RawValue>> = match text.trim_start().starts_with('[') {
        true => serde_json::from_str(&text),
        false => serde_json::Deserializer::from_str(&text)
            .into_iter()
            .collect(),
    }
    .with_context(|| format!("{path:?} is not valid JSON Lines or one JSON array"))?;
    if let Some(index) = entries
        .iter()
        .position(|entry| !entry.get().starts_with('{'))
    {
        anyhow::bail!("entry {} of {path:?} is not a JSON object", index + 1);
    }
    let body = BTreeMap::from([("entries", &entries)]);
    let response = context.create_client()?.post("/v1/entries/batch", &body)?;
    context.print_response(&response, &format!("Entries saved: {}", entries.len()))
}

/// Reads UTF-8 text from `path`, or from standard input if `path` is `-`.
fn read_input(path: &Path) -> Result<String> {
    let text = if path == "-" {
        io::read_to_string(io::stdin())
    } else {
        fs::read_to_string(path)
    };
    let text = text.with_context(|| format!("cannot read {path:?}"))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
