//! Subcommands with which a community's office issues and withdraws cards.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io, thread};

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use shardfeed_core::{UserId, community::CardId};

use super::community::{find_village_id, list_villages};
use super::context::{Context, PageArguments};
use super::output::{format_cell, format_table};
use crate::{Client, Method, append_query, read_json};

/// How many sheets the node renders at once.
const PRINT_THREAD_COUNT: usize = 4;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Issue a card for each member of a register who has none
    Import {
        /// A CSV file with the columns 姓名 (name), 村 (village) and optionally 编号 (number)
        file: PathBuf,
    },
    /// Issue a poster, which admits several users to a village and attests no name
    Poster {
        /// The village's name
        village: String,
        /// How many users it admits
        use_limit: u32,
    },
    /// List cards and who has used them
    List {
        #[command(flatten)]
        filter: CardFilter,
        /// Only cards in this state
        #[arg(long, value_parser = ["unused", "used", "contested", "withdrawn"])]
        state: Option<String>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Write the unused cards and posters as one printable page per village
    Print {
        /// The directory for the pages. Whoever reads them can enrol
        output_directory: PathBuf,
        #[command(flatten)]
        filter: CardFilter,
        /// Also print used cards
        #[arg(long = "all")]
        includes_used: bool,
    },
    /// Approve a use beyond a card's limit; a single-use card's earlier holder is withdrawn
    Approve {
        /// The number on the card
        card_id: CardId,
        /// The user who waits
        user_id: UserId,
    },
    /// Permanently withdraw a card or poster, which excludes its users from the village's groups and dismisses them as officers
    Withdraw {
        /// The number on the card
        card_id: CardId,
    },
    /// Permanently end one user's membership and its term as an officer, or refuse its use of a card beyond the limit
    WithdrawMember {
        /// The user
        user_id: UserId,
    },
}

#[derive(Args)]
pub(super) struct CardFilter {
    /// Only the cards of this village
    #[arg(long)]
    village: Option<String>,
    /// Only the cards of this import
    #[arg(long = "batch")]
    batch_id: Option<u32>,
    /// Only the cards with this name, member number or card number
    #[arg(long)]
    search: Option<String>,
}

impl CardFilter {
    fn find_village_id(&self, client: &Client) -> Result<Option<Value>> {
        (self
            .village
            .as_ref()
            .map(|name| find_village_id(client, name)))
        .transpose()
    }

    fn format_path(&self, path: &str, village_id: Option<&Value>, state: Option<&str>) -> String {
        let parameters = [
            ("village_id", village_id.map(Value::to_string)),
            ("batch_id", self.batch_id.map(|id| id.to_string())),
            ("q", self.search.clone()),
            ("state", state.map(Into::into)),
        ];
        append_query(path, parameters)
    }
}

/// Formats one row per use, and one for a card without any.
fn format_cards(cards: &[Value]) -> String {
    let mut rows = Vec::new();
    for card in cards {
        let uses = card["uses"].as_array().filter(|uses| !uses.is_empty());
        for card_use in uses.map_or(&[Value::Null][..], Vec::as_slice) {
            let mut row = card.clone();
            row["user_id"] = card_use["user_id"].clone();
            row["membership"] = card_use["state"].clone();
            rows.push(row);
        }
    }
    let columns = [
        "card_id",
        "name",
        "member_number",
        "state",
        "user_id",
        "membership",
    ];
    format_table(&rows, &columns)
}

/// Writes the sheet of `village` and returns its path, or `None` if `filter` selects none of its cards.
fn write_sheet(
    client: &Client,
    output_directory: &Path,
    village: &Value,
    (filter, state): (&CardFilter, Option<&str>),
) -> Result<Option<PathBuf>> {
    let village_id = &village["village_id"];
    let format_path = |path| filter.format_path(path, Some(village_id), state);
    let first_page = client.get(&(format_path("/v1/community/cards") + "&limit=1"))?;
    if first_page["cards"][0].is_null() {
        return Ok(None);
    }
    let name = format_cell(&village["name"]).replace(|letter: char| !letter.is_alphanumeric(), "_");
    let path = output_directory.join(format!("{name}-{village_id}.html"));
    let mut sheet = client.send(Method::GET, &format_path("/v1/community/sheet"), None, ())?;
    // A temporary file is readable only by its owner.
    let mut file = tempfile::NamedTempFile::new_in(output_directory)?;
    io::copy(&mut sheet, &mut file)?;
    file.persist(&path)?;
    Ok(Some(path))
}

fn print_cards(
    context: &Context,
    output_directory: &Path,
    selection: (&CardFilter, Option<&str>),
) -> Result<()> {
    let client = context.create_client()?.remove_response_timeout();
    let mut villages = list_villages(&client)?;
    if let Some(village_id) = selection.0.find_village_id(&client)? {
        villages.retain(|village| village["village_id"] == village_id);
    }
    let describe_failure = || format!("cannot write to {}", output_directory.display());
    fs::create_dir_all(output_directory).with_context(describe_failure)?;
    let write_sheets = |villages: &[Value]| {
        let write = |village| write_sheet(&client, output_directory, village, selection);
        villages.iter().map(write).collect::<Result<Vec<_>>>()
    };
    let paths = thread::scope(|scope| {
        let chunks = villages.chunks(villages.len().div_ceil(PRINT_THREAD_COUNT).max(1));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| write_sheets(chunk))));
        (threads.into_iter())
            .map(|thread| thread.join().expect("writing a sheet does not panic"))
            .collect::<Result<Vec<_>>>()
    });
    let paths = paths.with_context(describe_failure)?;
    let paths = Vec::from_iter(paths.into_iter().flatten().flatten());
    let text = format!(
        "Wrote {} pages to {}. Open each in a browser to print it, and then delete it.",
        paths.len(),
        output_directory.display()
    );
    context.print_response(&json!({"files": paths}), &text)
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    match command {
        Command::Import { file } => {
            let body =
                File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
            let (client, path) = (client.remove_response_timeout(), "/v1/community/register");
            let response = read_json(client.send(Method::POST, path, Some("text/csv"), body)?)?;
            let mut text = format!(
                "Issued {} cards; {} members already had one.",
                response["issued_count"], response["existing_count"]
            );
            if let Some(batch_id) = response["batch_id"].as_u64() {
                text += &format!("\nPrint them with: shardfeed card print DIR --batch {batch_id}");
            }
            context.print_response(&response, &text)
        }
        Command::Poster { village, use_limit } => {
            let village_id = find_village_id(&client, &village)?;
            let poster = json!({"village_id": village_id, "use_limit": use_limit});
            let response = client.post("/v1/community/posters", &poster)?;
            let card_id = format_cell(&response["card_id"]);
            let text = format!("Print it with: shardfeed card print DIR --search {card_id}");
            context.print_response(&response, &text)
        }
        Command::List {
            filter,
            state,
            page,
        } => {
            let village_id = filter.find_village_id(&client)?;
            let path = "/v1/community/cards";
            let path = filter.format_path(path, village_id.as_ref(), state.as_deref());
            context.print_list(&path, page, "cards", format_cards)
        }
        Command::Print {
            output_directory,
            filter,
            includes_used,
        } => {
            let state = (!includes_used).then_some("unused");
            print_cards(context, &output_directory, (&filter, state))
        }
        Command::Approve { card_id, user_id } => {
            let path = format!("/v1/community/cards/{card_id}/holders/{user_id}");
            let text = format!("{user_id} holds card {card_id}");
            run_withdrawal(
                context,
                &client,
                text,
                || Ok(client.put(&path, &json!({}))?),
            )
        }
        Command::Withdraw { card_id } => {
            let path = format!("/v1/community/cards/{card_id}");
            let text = format!("Withdrew card {card_id}");
            run_withdrawal(context, &client, text, || Ok(client.delete(&path)?))
        }
        Command::WithdrawMember { user_id } => {
            let path = format!("/v1/community/members/{user_id}");
            let text = format!("Withdrew the membership of {user_id}");
            run_withdrawal(context, &client, text, || Ok(client.delete(&path)?))
        }
    }
}

/// Calls `send_request`, and prints `text` and the officers whom the request has dismissed.
fn run_withdrawal(
    context: &Context,
    client: &Client,
    mut text: String,
    send_request: impl FnOnce() -> Result<Value>,
) -> Result<()> {
    let fetch_officers = || -> Result<Vec<Value>> {
        let officers = &client.get("/v1/community")?["community"]["officers"];
        Ok(officers.as_array().cloned().unwrap_or_default())
    };
    let (previous, response, present) = (fetch_officers()?, send_request()?, fetch_officers()?);
    for officer in previous {
        if (present.iter()).all(|held| held["user_id"] != officer["user_id"]) {
            let [name, user_id] = ["name", "user_id"].map(|key| format_cell(&officer[key]));
            text += &format!("\n{name} ({user_id}) is no longer an officer");
        }
    }
    context.print_response(&response, &text)
}
