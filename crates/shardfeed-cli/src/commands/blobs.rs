//! `shardfeed blob`.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use bytesize::ByteSize;
use clap::Subcommand;
use serde_json::json;
use shardfeed_core::{BlobId, GroupId, UserId};
use shardfeed_node::BlobWriter;
use tempfile::NamedTempFile;

use super::context::Context;
use crate::{Method, append_query, endpoint::persist_new_file, read_json};

#[derive(Subcommand)]
pub(super) enum Command {
    /// Store a file of up to 1 GiB and print its id
    Add {
        file: PathBuf,
        /// Make the file private to this group [default: public]
        #[arg(long = "group")]
        group_id: Option<GroupId>,
        /// Store a photo or video unchanged, with its location and other metadata
        #[arg(long)]
        keep_metadata: bool,
    },
    /// Fetch a file; repeat the command to resume
    Get {
        blob_id: BlobId,
        /// The file to create
        output_file: PathBuf,
        /// Who published a public file, which directs the search
        #[arg(long, value_name = "USER_ID")]
        author: Option<UserId>,
    },
    /// Delete this device's copy of a file; the file is lost if no other node has one
    Delete { blob_id: BlobId },
    /// Show or change the limits for fetching voice notes and previews before they are opened
    Prefetch {
        /// Whether to prefetch nothing from outside the LAN while the network is `mobile`
        #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
        wifi_only: Option<bool>,
        /// The most data prefetched from outside the LAN in one UTC day, such as 20MB; 0 disables that
        #[arg(long, value_name = "SIZE")]
        daily_bytes_max: Option<ByteSize>,
        /// The network that this device is on
        #[arg(long, value_parser = ["wifi", "mobile", "data_saver"])]
        network: Option<String>,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Add {
            file,
            group_id,
            keep_metadata,
        } => upload_file(context, &file, group_id, keep_metadata),
        Command::Get {
            blob_id,
            output_file,
            author,
        } => {
            let path = append_query(
                &format!("/v1/blobs/{blob_id}"),
                [("author", author.map(|id| id.to_string()))],
            );
            download_file(context, &path, &output_file)
        }
        Command::Delete { blob_id } => {
            let response = context
                .create_client()?
                .delete(&format!("/v1/blobs/{blob_id}"))?;
            context.print_response(&response, &format!("Deleted {blob_id}"))
        }
        Command::Prefetch {
            wifi_only,
            daily_bytes_max,
            network,
        } => {
            let settings = json!({
                "wifi_only": wifi_only,
                "daily_bytes_max": daily_bytes_max.map(|size| size.as_u64()),
                "network": network,
            });
            let status = context.create_client()?.put("/v1/prefetch", &settings)?;
            let format_size =
                |name: &str| ByteSize(status[name].as_u64().unwrap_or(0)).display().si();
            let text = format!(
                "Prefetched today: {} of {}\nPending files: {}\nOnly on Wi-Fi: {}\nNetwork: {}",
                format_size("daily_bytes_used"),
                format_size("daily_bytes_max"),
                status["pending_file_count"],
                status["wifi_only"],
                status["network"].as_str().unwrap_or_default(),
            );
            context.print_response(&status, &text)
        }
    }
}

fn upload_file(
    context: &Context,
    input_path: &Path,
    group_id: Option<GroupId>,
    keep_metadata: bool,
) -> Result<()> {
    let metadata = input_path
        .metadata()
        .with_context(|| format!("cannot read {input_path:?}"))?;
    ensure!(metadata.is_file(), "{input_path:?} is not a regular file");
    // A refusal during the upload would surface as a closed connection, so check beforehand.
    BlobWriter::check_size(metadata.len())?;
    let client = context.create_client()?;
    if let Some(group_id) = group_id {
        let state = &client.get(&format!("/v1/groups/{group_id}"))?["state"];
        ensure!(
            state == "member",
            "the state of group {group_id} is {state}; only a member can add a file"
        );
    }
    let file = File::open(input_path).with_context(|| format!("cannot open {input_path:?}"))?;
    let path = append_query(
        "/v1/blobs",
        [
            ("group_id", group_id.map(|id| id.to_string())),
            ("keep_metadata", Some(keep_metadata.to_string())),
        ],
    );
    context.print_field(
        &read_json(client.send(Method::POST, &path, None, file)?)?,
        "blob_id",
    )
}

/// Creates `output_path` only once the whole file has arrived.
pub(super) fn download_file(context: &Context, path: &str, output_path: &Path) -> Result<()> {
    ensure!(!output_path.exists(), "{output_path:?} already exists");
    let directory = output_path.parent().unwrap_or(Path::new("."));
    let mut file = NamedTempFile::new_in(directory)
        .with_context(|| format!("cannot create {output_path:?}"))?;
    let mut response = context.create_client()?.send(Method::GET, path, None, ())?;
    let size = io::copy(&mut response, &mut file)
        .context("the download was interrupted; repeat the command to resume")?;
    persist_new_file(file, output_path)?;
    context.print_response(
        &json!({"size": size}),
        &format!("Wrote {size} bytes to {}", output_path.display()),
    )
}
