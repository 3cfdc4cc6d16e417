//! `shardfeed backup`.

use std::{
    fs::{self, File},
    io,
    path::{self, Path},
};

use anyhow::{Context as _, Result, ensure};
use serde_json::{Value, json};

use super::context::Context;
use crate::{Client, ClientError, daemon::create_data_directory};

/// Its presence makes a directory a data directory, so it is copied last.
const DATABASE_FILE_NAME: &str = "store.sqlite";

pub(super) fn create_backup(context: &Context, output_directory: &Path) -> Result<()> {
    let client = context.create_client()?;
    let output_directory = path::absolute(output_directory)?;
    let response = match request_backup(&client, &output_directory) {
        // The relay's systemd unit lets the node write only to its data directory.
        Err(ClientError::Api { status: 400, .. }) => {
            let data_directory = path::absolute(context.get_data_directory()?)?;
            stage_backup(&client, &data_directory, &output_directory)?
        }
        result => result?,
    };
    let text = format!("Backup written to {}", output_directory.display());
    context.print_response(&response, &text)
}

fn request_backup(client: &Client, output_directory: &Path) -> Result<Value, ClientError> {
    let request = json!({"output_directory": serde_json::to_value(output_directory)?});
    client.post("/v1/backups", &request)
}

/// Has the node write the backup inside `data_directory`, and moves it with this process's rights.
fn stage_backup(client: &Client, data_directory: &Path, output_directory: &Path) -> Result<Value> {
    create_data_directory(output_directory)?;
    let database_path = output_directory.join(DATABASE_FILE_NAME);
    ensure!(!database_path.exists(), "{database_path:?} already exists");
    let staging_directory = data_directory.join(format!("backup-{:016x}", rand::random::<u64>()));
    let result = request_backup(client, &staging_directory)
        .map_err(Into::into)
        .and_then(|response| {
            copy_directory(&staging_directory, output_directory)
                .with_context(|| format!("cannot write the backup to {output_directory:?}"))?;
            Ok(response)
        });
    drop(fs::remove_dir_all(&staging_directory));
    result
}

/// Durably copies the contents of `source` into the existing directory `destination`.
fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let mut entries = fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.file_name() == DATABASE_FILE_NAME);
    for entry in entries {
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            create_data_directory(&path)?;
            copy_directory(&entry.path(), &path)?;
        } else {
            let mut file = tempfile::NamedTempFile::new_in(destination)?;
            io::copy(&mut File::open(entry.path())?, file.as_file_mut())?;
            file.as_file().sync_all()?;
            file.persist(path)?;
        }
    }
    #[cfg(unix)]
    File::open(destination)?.sync_all()?;
    Ok(())
}
