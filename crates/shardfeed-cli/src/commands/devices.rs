//! Subcommands for the user's devices and recovery phrase.

use std::{
    fs,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use shardfeed_core::{DeviceId, Hash};
use ureq::http::Method;

use super::context::{Context, PageArguments};
use crate::Client;

/// What to do about a device that is listed with `needs_review`.
pub(super) const REVIEW_ADVICE: &str = "A thief may have added it, under any name. Compare the id with `shardfeed status` on your devices, then run `shardfeed device revoke ID` or `shardfeed device confirm ID`.";

#[derive(Subcommand)]
pub(super) enum Command {
    /// List the user's devices
    List(PageArguments),
    /// Print a single-use code for `shardfeed run --link`
    LinkCode,
    /// Make this running, unused device one of an existing user's
    Join {
        /// A code from `shardfeed device link-code`
        #[arg(
            long = "link",
            value_name = "CODE",
            required_unless_present = "recover_file"
        )]
        code: Option<String>,
        /// A file with the recovery phrase
        #[arg(long, value_name = "FILE", conflicts_with = "code")]
        recover_file: Option<PathBuf>,
        /// Erase the data of this device's current user, instead of refusing if there is any
        #[arg(long)]
        discard: bool,
    },
    /// Link a device by its public keys
    Add {
        /// The device's name
        name: String,
        /// Its Ed25519 public key
        #[arg(long, value_name = "HEX")]
        signing_key: String,
        /// Its X25519 public key
        #[arg(long, value_name = "HEX")]
        encryption_key: String,
    },
    /// Set the name of a device
    Rename {
        /// The device to rename
        device_id: DeviceId,
        /// The new name
        name: String,
    },
    /// Take a trusted device out of use; its entries stay visible. A suspended one is revoked
    Retire {
        /// The device to retire
        device_id: DeviceId,
    },
    /// Shut out a lost or stolen device; no further entry of it is shown
    Revoke {
        /// The device to revoke
        device_id: DeviceId,
        /// Also revoke every device that it linked while it was the primary [default: suspend them, and ask on a terminal]
        #[arg(long)]
        include_linked: bool,
    },
    /// State that you still have a suspended or replaced device; a suspended one gets its access back
    Confirm {
        /// The device that you recognise
        device_id: DeviceId,
    },
    /// List the posts, messages, deletions and settings that a revocation or suspension did not cover
    Late(PageArguments),
    /// Give late entries effect on every peer, and with a post or message those before it in its log
    KeepLate {
        /// Ids from `shardfeed device late`
        #[arg(required = true)]
        entry_ids: Vec<Hash>,
    },
    /// Undo late entries on every peer; the target of a deletion is published again
    DeleteLate {
        /// Ids from `shardfeed device late`
        #[arg(required = true)]
        entry_ids: Vec<Hash>,
    },
    /// Leave the targets of late deletions as they are, with their replies and likes
    IgnoreLate {
        /// Ids of deletions from `shardfeed device late`
        #[arg(required = true)]
        entry_ids: Vec<Hash>,
    },
    /// Make this device the primary, which links and removes the others
    ClaimPrimary {
        /// A file with the recovery phrase
        #[arg(long, value_name = "FILE")]
        recover_file: PathBuf,
    },
    /// Open the settings and groups of earlier devices that only the recovery phrase opens
    Unlock {
        /// A file with the recovery phrase
        #[arg(long, value_name = "FILE")]
        recover_file: PathBuf,
    },
}

#[derive(Args)]
pub(super) struct PhraseArguments {
    /// Erase the phrase from this device; write it down first
    #[arg(long)]
    confirm: bool,
    /// Print the phrase as Chinese characters; either form recovers the user
    #[arg(long, conflicts_with = "confirm")]
    chinese: bool,
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    match command {
        Command::List(page) => context.print_table(
            "/v1/devices",
            page,
            "devices",
            &[
                "device_id",
                "name",
                "state",
                "is_primary",
                "is_local",
                "needs_review",
                "is_replaced",
                "last_active",
            ],
        ),
        Command::LinkCode => {
            context.print_field(&client.post("/v1/devices/link-codes", &json!({}))?, "code")
        }
        Command::Join {
            code,
            recover_file,
            discard,
        } => {
            let phrase = recover_file.as_deref().map(read_phrase).transpose()?;
            let response = client.post(
                "/v1/devices/join",
                &json!({"code": code, "phrase": phrase, "discard": discard}),
            )?;
            context.print_response(&response, "This device is linked once it reaches a peer")
        }
        Command::Add {
            name,
            signing_key,
            encryption_key,
        } => {
            let body =
                json!({"name": name, "signing_key": signing_key, "encryption_key": encryption_key});
            context.print_field(&client.post("/v1/devices", &body)?, "device_id")
        }
        Command::Rename { device_id, name } => {
            let response = client.send_json(
                Method::PATCH,
                &format!("/v1/devices/{device_id}"),
                &json!({"name": name}),
            )?;
            context.print_response(&response, &format!("Renamed {device_id}"))
        }
        Command::Retire { device_id } => {
            let response = client.post(&format!("/v1/devices/{device_id}/retire"), &json!({}))?;
            let message = match response["state"].as_str() {
                Some("revoked") => format!("Revoked {device_id}, which was not a trusted device"),
                _ => format!("Retired {device_id}"),
            };
            context.print_response(&response, &message)
        }
        Command::Revoke {
            device_id,
            include_linked,
        } => {
            let response = client.delete(&format!(
                "/v1/devices/{device_id}?include_linked={include_linked}"
            ))?;
            let device_ids: Vec<String> = serde_json::from_value(response["device_ids"].clone())?;
            context.print_response(&response, &format!("Revoked {}", device_ids.join(", ")))?;
            let unreviewed_ids: Vec<String> =
                serde_json::from_value(response["unreviewed_device_ids"].clone())?;
            unreviewed_ids
                .iter()
                .try_for_each(|device_id| review_device(&client, device_id))
        }
        Command::Confirm { device_id } => context.print_response(
            &confirm_device(&client, &device_id.to_string())?,
            &format!("Confirmed {device_id}"),
        ),
        Command::Late(page) => context.print_table(
            "/v1/late-entries",
            page,
            "entries",
            &[
                "entry_id",
                "device_id",
                "kind",
                "purpose",
                "group_id",
                "content",
            ],
        ),
        Command::KeepLate { entry_ids } => context.print_response(
            &client.post("/v1/late-entries/keep", &json!({"entry_ids": entry_ids}))?,
            "Kept the entries",
        ),
        Command::DeleteLate { entry_ids } => context.print_response(
            &client.post("/v1/late-entries/delete", &json!({"entry_ids": entry_ids}))?,
            "Deleted the entries",
        ),
        Command::IgnoreLate { entry_ids } => context.print_response(
            &client.post("/v1/late-entries/ignore", &json!({"entry_ids": entry_ids}))?,
            "Ignored the deletions",
        ),
        Command::ClaimPrimary { recover_file } => {
            let phrase = read_phrase(&recover_file)?;
            let response = client.post("/v1/devices/primary", &json!({"phrase": phrase}))?;
            context.print_response(&response, "This device is the primary. If the former one is lost, revoke it; `shardfeed device list` shows it as is_replaced")
        }
        Command::Unlock { recover_file } => {
            let phrase = read_phrase(&recover_file)?;
            let response = client.post("/v1/devices/unlock", &json!({"phrase": phrase}))?;
            context.print_response(&response, "Unlocked the settings of earlier devices")
        }
    }
}

pub(super) fn describe_unreviewed_device(device_id: &str) -> String {
    format!("Device {device_id} is suspended because a revoked device linked it.")
}

/// Asks whether to revoke or confirm `device_id`. Without a terminal or an answer, it only warns.
fn review_device(client: &Client, device_id: &str) -> Result<()> {
    eprintln!(
        "warning: {} {REVIEW_ADVICE}",
        describe_unreviewed_device(device_id)
    );
    while io::stdin().is_terminal() && io::stderr().is_terminal() {
        eprint!("Type revoke or confirm to decide now: ");
        let Some(answer) = io::stdin().lines().next().transpose()? else {
            break;
        };
        match answer.trim() {
            "revoke" => client.delete(&format!("/v1/devices/{device_id}"))?,
            "confirm" => confirm_device(client, device_id)?,
            _ => continue,
        };
        break;
    }
    Ok(())
}

fn confirm_device(client: &Client, device_id: &str) -> Result<Value> {
    Ok(client.post(&format!("/v1/devices/{device_id}/confirm"), &json!({}))?)
}

pub(super) fn run_phrase_command(context: &Context, arguments: &PhraseArguments) -> Result<()> {
    let client = context.create_client()?;
    if arguments.confirm {
        context.print_response(
            &client.delete("/v1/recovery-phrase")?,
            "Erased the recovery phrase",
        )
    } else {
        let path = format!("/v1/recovery-phrase?chinese={}", arguments.chinese);
        context.print_field(&client.get(&path)?, "phrase")
    }
}

fn read_phrase(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))
}
