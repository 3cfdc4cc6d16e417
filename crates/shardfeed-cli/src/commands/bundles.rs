//! Subcommands that export and import bundles.

use std::fs::File;
use std::io::{self, Read};
use std::path::{self, Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use serde_json::json;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::bundle::{BundleOptions, HEADER_BYTES, parse_header};

use super::context::Context;
use super::output::format_fields;
use crate::client::{Method, read_json};
use crate::endpoint::persist_new_file;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Write this node's data to a file; only members can open the groups in it
    Export(ExportArguments),
    /// Verify a bundle and store the follows and groups that it holds
    Import {
        /// The bundle
        file: PathBuf,
    },
}

#[derive(Args)]
pub(super) struct ExportArguments {
    /// The file to create
    file: PathBuf,
    /// Include only this user's public logs; may be repeated and combined with --group
    #[arg(long = "user", value_name = "USER_ID")]
    user_ids: Vec<UserId>,
    /// Include only this group; may be repeated and combined with --user
    #[arg(long = "group", value_name = "GROUP_ID")]
    group_ids: Vec<GroupId>,
    /// Include only what arrived after this node exported the bundle with this id
    #[arg(long, value_name = "BUNDLE_ID")]
    after: Option<Hash>,
    /// Include your departure from a group although invitations from your other devices may become void
    #[arg(long)]
    force: bool,
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Export(arguments) => export_bundle(context, arguments),
        Command::Import { file } => import_bundle(context, &file),
    }
}

fn export_bundle(context: &Context, arguments: ExportArguments) -> Result<()> {
    let ExportArguments {
        file,
        user_ids,
        group_ids,
        after,
        force,
    } = arguments;
    let path = path::absolute(file)?;
    ensure!(!path.exists(), "{} already exists", path.display());
    let describe_failure = || format!("cannot write {}", path.display());
    let mut output = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))
        .with_context(describe_failure)?;
    let request = serde_json::to_vec(&BundleOptions {
        user_ids,
        group_ids,
        after,
        force,
    })?;
    let (headers, mut body) = context.create_client()?.send_request(
        Method::POST,
        "/v1/bundles/export",
        Some("application/json"),
        request,
    )?;
    let size_bytes = io::copy(&mut body, &mut output).with_context(describe_failure)?;
    persist_new_file(output, &path).with_context(describe_failure)?;
    let bundle_id = read_bundle_id(&path)?;
    let omitted_ids = (headers.get("shardfeed-omitted-departures"))
        .and_then(|value| value.to_str().ok())
        .map_or(Vec::new(), |ids| ids.split_terminator(',').collect());
    let mut text = format!(
        "Wrote {} to {}\nBundle id: {bundle_id}",
        ByteSize(size_bytes),
        path.display()
    );
    for group_id in &omitted_ids {
        text += &format!(
            "\nThe bundle omits your departure from group {group_id}, which could void invitations from your other devices. --force includes it."
        );
    }
    context.print_response(
        &json!({"bundle_id": bundle_id, "size_bytes": size_bytes, "omitted_departures": omitted_ids}),
        &text,
    )
}

fn import_bundle(context: &Context, path: &Path) -> Result<()> {
    read_bundle_id(path)?;
    let content_type = Some("application/octet-stream");
    let summary = read_json(context.create_client()?.send(
        Method::POST,
        "/v1/bundles/import",
        content_type,
        File::open(path)?,
    )?)?;
    let mut text = format_fields(&summary);
    if summary["unlinked_count"] != 0 {
        text += "\nSome records follow entries that this node lacks. Import the earlier bundles, then this one again.";
    }
    context.print_response(&summary, &text)
}

fn read_bundle_id(path: &Path) -> Result<Hash> {
    let mut header = Vec::new();
    File::open(path)
        .and_then(|file| file.take(HEADER_BYTES as u64).read_to_end(&mut header))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(parse_header(&header)?)
}
