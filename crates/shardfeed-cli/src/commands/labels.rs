//! Subcommands for nicknames, remarks and profile photos.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Subcommand;
use data_encoding::BASE64;
use serde_json::json;
use shardfeed_core::{GroupId, UserId};

use super::context::Context;
use super::output::format_table;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Set your name in one group
    SetNickname {
        group_id: GroupId,
        /// The name [default: that of your profile]
        name: Option<String>,
    },
    /// Give a user a name that only your own devices have
    SetRemark {
        user_id: UserId,
        /// The name [default: remove the remark]
        name: Option<String>,
    },
    /// Set your public photo
    SetPhoto {
        /// A JPEG, PNG or WebP file of at most 4,096 bytes [default: remove the photo]
        file: Option<PathBuf>,
    },
    /// Show the remarks, nicknames and names of users, and which are ambiguous
    Labels {
        #[arg(required = true)]
        user_ids: Vec<UserId>,
        /// The group whose nicknames apply
        #[arg(long = "group")]
        group_id: Option<GroupId>,
    },
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let set_name = |path: String, name: Option<String>| {
        client.put(&path, &json!({"name": name.unwrap_or_default()}))
    };
    let response = match command {
        Command::SetNickname { group_id, name } => {
            set_name(format!("/v1/groups/{group_id}/nickname"), name)
        }
        Command::SetRemark { user_id, name } => set_name(format!("/v1/remarks/{user_id}"), name),
        Command::SetPhoto { file: None } => client.delete("/v1/profile/photo"),
        Command::SetPhoto { file: Some(path) } => {
            let bytes =
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            client.put("/v1/profile/photo", &json!({"data": BASE64.encode(&bytes)}))
        }
        Command::Labels { user_ids, group_id } => {
            let response = client.post(
                "/v1/labels",
                &json!({"user_ids": user_ids, "group_id": group_id}),
            )?;
            let labels = response["labels"].as_array().map_or(&[][..], Vec::as_slice);
            let columns = ["user_id", "remark", "nickname", "name", "is_ambiguous"];
            return context.print_response(&response, &format_table(labels, &columns));
        }
    };
    context.print_response(&response?, "Saved")
}
