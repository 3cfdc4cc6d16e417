//! Options and helpers that all subcommands share.

use std::{fmt::Display, path::PathBuf};

use anyhow::{Context as _, Result};
use clap::Args;
use serde_json::{Value, value::to_raw_value};

use super::output::{format_cell, format_table, normalize_json, parse_response, print_line};
use crate::{Client, append_query};

/// Paging options of list subcommands.
#[derive(Args)]
pub(super) struct PageArguments {
    /// Print one page of at most this many items [default: all pages]
    #[arg(long)]
    limit: Option<u32>,
    /// Start after this cursor, the `next` value of the previous page
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    after: Option<String>,
}

/// The global options.
pub(super) struct Context {
    data_directory: Option<PathBuf>,
    is_json: bool,
}

impl Context {
    pub(super) fn new(data_directory: Option<PathBuf>, is_json: bool) -> Self {
        Self {
            data_directory,
            is_json,
        }
    }

    pub(super) fn get_data_directory(&self) -> Result<PathBuf> {
        self.data_directory
            .clone()
            .or_else(|| Some(dirs::data_local_dir()?.join("shardfeed")))
            .context("this user has no home directory: set --data-dir")
    }

    pub(super) fn create_client(&self) -> Result<Client> {
        Ok(Client::from_data_directory(&self.get_data_directory()?)?)
    }

    /// Prints `response` with `--json`, and `text` otherwise.
    pub(super) fn print_response(&self, response: &impl Display, text: &str) -> Result<()> {
        if self.is_json {
            print_line(response)
        } else {
            print_line(text)
        }
    }

    /// Prints `response` with `--json`, and only its field `key` otherwise.
    pub(super) fn print_field(&self, response: &Value, key: &str) -> Result<()> {
        self.print_response(response, &format_cell(&response[key]))
    }

    /// Fetches the object at `path`, and prints it as JSON with `--json` and otherwise with `format_object`.
    pub(super) fn print_object(
        &self,
        path: &str,
        format_object: impl FnOnce(&Value) -> String,
    ) -> Result<()> {
        let response = self.create_client()?.get_raw(path)?;
        self.print_response(
            &normalize_json(&response),
            &format_object(&parse_response(&response)?),
        )
    }

    /// Fetches the list at `path` and prints the `columns` of the items under `key`.
    pub(super) fn print_table(
        &self,
        path: &str,
        page: PageArguments,
        key: &str,
        columns: &[&str],
    ) -> Result<()> {
        self.print_list(path, page, key, |items| format_table(items, columns))
    }

    /// Fetches the list at `path` and prints the items under `key` with `format_items`.
    pub(super) fn print_list(
        &self,
        path: &str,
        page: PageArguments,
        key: &str,
        format_items: impl FnOnce(&[Value]) -> String,
    ) -> Result<()> {
        let client = self.create_client()?;
        let raw_response = if page.limit.is_none() && page.after.is_none() {
            to_raw_value(&client.merge_pages(path, key)?)?
        } else {
            let limit = page.limit.map(|limit| limit.to_string());
            client.get_raw(&append_query(
                path,
                [("limit", limit), ("after", page.after)],
            ))?
        };
        let response = parse_response(&raw_response)?;
        let mut text = match response[key].as_array() {
            Some(items) if !items.is_empty() => format_items(items),
            _ => format!("No {key}."),
        };
        for deletion in response["deletions"].as_array().into_iter().flatten() {
            text += &format!("\nDeleted: entry {}", format_cell(&deletion["entry_id"]));
        }
        if let Some(next) = response["next"].as_str() {
            text += &format!("\nNext page: --after {next}");
        } else if let Some(resume) = response["resume"].as_str() {
            text += &format!("\nLater arrivals: --after {resume}");
        }
        self.print_response(&normalize_json(&raw_response), &text)
    }
}
