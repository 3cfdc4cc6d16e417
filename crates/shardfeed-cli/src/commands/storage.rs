//! Subcommands for blocks, the admission list, storage limits and backups.

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use shardfeed_core::{GroupId, UserId};

use super::backup::create_backup;
use super::context::{Context, PageArguments};
use super::output::format_fields;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Delete and refuse a user's public logs, and hide their group messages
    Block {
        /// The user to block
        user_id: UserId,
    },
    /// Remove a block
    Unblock {
        /// The blocked user
        user_id: UserId,
    },
    /// List blocked users
    Blocks(PageArguments),
    /// Copy the store, with this device's keys, while the node runs
    Backup {
        /// The directory to create; it works as a data directory
        output_directory: PathBuf,
    },
    /// Show and limit what this node stores
    #[command(subcommand)]
    Storage(StorageCommand),
}

#[derive(Subcommand)]
pub(super) enum StorageCommand {
    /// Show the size of the store and its limits
    Status,
    /// Change the limits on data from peers
    Limit(LimitArguments),
    /// List the space that each chat's files take
    Chats(PageArguments),
    /// Delete a chat's files from this device only
    Free {
        /// The chat
        group_id: GroupId,
        /// Also delete the files that may be the last copy
        #[arg(long)]
        include_last_copies: bool,
    },
    /// Check the whole store, and rebuild it if it is damaged
    Check,
    /// Add users to the admission list
    Admit {
        /// The users to admit
        #[arg(required = true)]
        user_ids: Vec<UserId>,
    },
    /// Remove a user from the admission list
    RemoveAdmission {
        /// The admitted user
        user_id: UserId,
    },
    /// List admitted users
    Admissions(PageArguments),
}

#[derive(Args)]
pub(super) struct LimitArguments {
    /// The budget for logs and files, such as 20GiB; above it, other users' public logs are evicted
    #[arg(long, value_name = "SIZE")]
    store_bytes_max: Option<ByteSize>,
    /// The most data stored for one author, such as 200MiB
    #[arg(long, value_name = "SIZE")]
    author_bytes_max: Option<ByteSize>,
    /// The most logs stored for one author
    #[arg(long, value_name = "COUNT")]
    author_log_count_max: Option<u64>,
    /// Whether to store only the public data of admitted users
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    admitted_only: Option<bool>,
}

impl LimitArguments {
    fn to_request(&self) -> Value {
        json!({
            "store_bytes_max": self.store_bytes_max.map(|size| size.as_u64()),
            "author_bytes_max": self.author_bytes_max.map(|size| size.as_u64()),
            "author_log_count_max": self.author_log_count_max,
            "admitted_only": self.admitted_only,
        })
    }
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let (response, text) = match command {
        Command::Block { user_id } => (
            client.put(&format!("/v1/blocks/{user_id}"), &json!({}))?,
            format!("Blocked {user_id}"),
        ),
        Command::Unblock { user_id } => (
            client.delete(&format!("/v1/blocks/{user_id}"))?,
            format!("Unblocked {user_id}"),
        ),
        Command::Blocks(page) => {
            return context.print_table("/v1/blocks", page, "blocks", &["user_id"]);
        }
        Command::Backup { output_directory } => return create_backup(context, &output_directory),
        Command::Storage(command) => return run_storage_command(context, command),
    };
    context.print_response(&response, &text)
}

fn run_storage_command(context: &Context, command: StorageCommand) -> Result<()> {
    let client = context.create_client()?;
    let (response, text) = match command {
        StorageCommand::Status => (client.get("/v1/storage")?, None),
        StorageCommand::Limit(arguments) => {
            (client.put("/v1/storage", &arguments.to_request())?, None)
        }
        StorageCommand::Chats(page) => {
            let columns = [
                "group_id",
                "file_count",
                "file_bytes",
                "last_copy_count",
                "last_copy_bytes",
            ];
            return context.print_table("/v1/storage/chats", page, "chats", &columns);
        }
        StorageCommand::Free {
            group_id,
            include_last_copies,
        } => {
            let path =
                format!("/v1/storage/chats/{group_id}?include_last_copies={include_last_copies}");
            let response = client.delete(&path)?;
            let (file_count, file_bytes) = (&response["file_count"], &response["file_bytes"]);
            let mut text = format!("Deleted {file_count} files with {file_bytes} bytes");
            let (kept_count, kept_bytes) = (&response["kept_count"], &response["kept_bytes"]);
            if kept_count != 0 {
                text += &format!(
                    "\nKept {kept_count} files with {kept_bytes} bytes, because this device may have the last copy.\n\
                     To delete those too, and possibly lose them: shardfeed storage free {group_id} --include-last-copies"
                );
            }
            return context.print_response(&response, &text);
        }
        StorageCommand::Check => (
            client
                .remove_response_timeout()
                .post("/v1/storage/check", &json!({}))?,
            Some("The store is intact"),
        ),
        StorageCommand::Admit { user_ids } => (
            client.post("/v1/admissions", &json!({"user_ids": user_ids}))?,
            Some("Admitted"),
        ),
        StorageCommand::RemoveAdmission { user_id } => (
            client.delete(&format!("/v1/admissions/{user_id}"))?,
            Some("Admission removed"),
        ),
        StorageCommand::Admissions(page) => {
            return context.print_table("/v1/admissions", page, "admissions", &["user_id"]);
        }
    };
    context.print_response(&response, text.unwrap_or(&format_fields(&response)))
}
