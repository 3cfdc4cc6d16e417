//! `shardfeed backup`.

use std::path::{self, Path};

use anyhow::{Context as _, Result};
use serde_json::json;

use super::context::Context;
use crate::{ClientError, Method};

pub(super) fn create_backup(context: &Context, output_directory: &Path) -> Result<()> {
    let client = context.create_client()?.remove_response_timeout();
    let output_directory = path::absolute(output_directory)?;
    let request = json!({"output_directory": serde_json::to_value(&output_directory)?});
    let response = match client.post("/v1/backups", &request) {
        // The relay's systemd unit lets the node write only to its data directory.
        Err(ClientError::Api { status: 400, .. }) => {
            let (headers, snapshot) =
                client.send_request(Method::GET, "/v1/backups/stream", None, ())?;
            let damaged_file_count = (headers.get("damaged-file-count"))
                .and_then(|value| value.to_str().ok()?.parse::<u64>().ok());
            let size_bytes = shardfeed_node::api::write_backup(snapshot, &output_directory)
                .with_context(|| format!("cannot write the backup to {output_directory:?}"))?;
            json!({"size_bytes": size_bytes, "damaged_file_count": damaged_file_count})
        }
        result => result?,
    };
    if let Some(file_count @ 1..) = response["damaged_file_count"].as_u64() {
        eprintln!(
            "warning: {file_count} attached files are damaged on the node and in this backup. Keep the \
             previous backup, and back up again once `shardfeed storage check` passes."
        );
    }
    if client.get("/v1/recovery-phrase").is_ok() {
        eprintln!(
            "warning: The backup does not hold the recovery phrase, and you have not confirmed that it is \
             written down. `shardfeed recovery-phrase` prints it."
        );
    }
    let text = format!("Backup written to {}", output_directory.display());
    context.print_response(&response, &text)
}
