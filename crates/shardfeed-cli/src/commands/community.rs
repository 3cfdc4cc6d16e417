//! Subcommands for a community's records, and for its members.

use anyhow::{Context as _, Result};
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_core::{GroupId, UserId, normalize_code};

use super::context::Context;
use super::output::{format_cell, format_fields, format_table};
use crate::{Client, Method};

#[derive(Subcommand)]
pub(super) enum Command {
    /// Show your community, and what your enrolment waits for
    Show,
    /// Enrol with the code on a card or poster
    Enrol {
        /// The text of the QR code
        code: String,
    },
    /// Forget your enrolment; you keep your groups, follows and relays
    Leave,
    /// Show what your community attests about users
    Who {
        /// The users
        #[arg(required = true)]
        user_ids: Vec<UserId>,
    },
    /// Let a village's cards admit to a group that you administer, until its links are reset
    OpenGroup {
        /// The group
        group_id: GroupId,
        /// The village's name
        village: String,
    },
    /// Make this node's user a community, or rename it
    Create {
        /// The community's name
        name: String,
    },
    /// Appoint an officer
    AddOfficer {
        /// The user
        user_id: UserId,
        /// The officer's name, which is public
        name: String,
        /// The position, such as "village head"
        title: String,
        /// The village that the officer serves [default: the whole community]
        #[arg(long)]
        village: Option<String>,
    },
    /// Remove an officer
    RemoveOfficer {
        /// The user
        user_id: UserId,
    },
    /// List a relay as one of the community's
    AddRelay {
        /// The relay's user id
        user_id: UserId,
        /// What the relay prints for its members; with the URL of its app, cards open in a camera
        address: String,
    },
    /// Stop listing a relay
    RemoveRelay {
        /// The relay's user id
        user_id: UserId,
    },
    /// Add or change a village, and list its groups
    Village {
        /// The village's name
        village: String,
        /// A new name
        #[arg(long, value_name = "NAME")]
        rename: Option<String>,
        /// The user ids of up to two relays for its members
        #[arg(long = "relays", value_name = "USER_ID", num_args = 0..)]
        relay_ids: Option<Vec<UserId>>,
        /// The users whom its members follow
        #[arg(long = "follows", value_name = "USER_ID", num_args = 0..)]
        follow_ids: Option<Vec<UserId>>,
    },
    /// Make a village's members join a group
    AddGroup {
        /// What the group's admin got from `community open-group`
        offer_code: String,
    },
    /// Stop sending a village's members to a group
    RemoveGroup {
        /// The group
        group_id: GroupId,
        /// The village's name
        village: String,
    },
}

/// Lists the villages of the node's community.
pub(super) fn list_villages(client: &Client) -> Result<Vec<Value>> {
    let response = client.get("/v1/community")?;
    (response["community"]["villages"].as_array().cloned())
        .context("this user has no community: run `community create` or `community enrol`")
}

/// Returns the id of the village `name`.
pub(super) fn find_village_id(client: &Client, name: &str) -> Result<Value> {
    let has_name = |village: &Value| {
        (village["name"].as_str()).is_some_and(|held| normalize_code(held) == normalize_code(name))
    };
    let village = list_villages(client)?.into_iter().find(has_name);
    let village = village.with_context(|| format!("the community has no village {name:?}"))?;
    Ok(village["village_id"].clone())
}

fn format_list(list: &Value, title: &str, columns: &[&str]) -> String {
    match list.as_array() {
        Some(items) if !items.is_empty() => {
            format!("\n\n{title}\n{}", format_table(items, columns))
        }
        _ => String::new(),
    }
}

fn format_community(response: &Value) -> String {
    let community = &response["community"];
    if community.is_null() {
        return "This user has no community.".into();
    }
    let (enrolment, mut fields) = (&community["enrolment"], json!({}));
    for key in ["name", "community_id", "is_office", "is_forked"] {
        fields[key] = community[key].clone();
    }
    if !community["relay_listing"].is_null() {
        fields["relay_listing"] = community["relay_listing"].clone();
    }
    if !enrolment.is_null() {
        let mut villages = community["villages"].as_array().into_iter().flatten();
        let village = villages.find(|village| village["village_id"] == enrolment["village_id"]);
        fields["village"] = village.map_or(Value::Null, |village| village["name"].clone());
        fields["attested_name"] = enrolment["name"].clone();
        fields["card_id"] = enrolment["card_id"].clone();
        fields["enrolment"] = enrolment["state"].clone();
    }
    let officer_columns = ["name", "title", "village_id", "user_id"];
    format_fields(&fields)
        + &format_list(
            &enrolment["groups"],
            "Groups",
            &["name", "state", "group_id"],
        )
        + &format_list(&community["officers"], "Officers", &officer_columns)
        + &format_list(&community["relays"], "Relays", &["user_id", "address"])
        + &format_list(&community["villages"], "Villages", &["village_id", "name"])
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let print_community =
        |response: Value| context.print_response(&response, &format_community(&response));
    match command {
        Command::Show => print_community(client.get("/v1/community")?),
        Command::Enrol { code } => {
            print_community(client.put("/v1/enrolment", &json!({"code": code}))?)
        }
        Command::Create { name } => {
            print_community(client.put("/v1/community", &json!({"name": name}))?)
        }
        Command::Leave => {
            context.print_response(&client.delete("/v1/enrolment")?, "Left the community")
        }
        Command::Who { user_ids } => {
            let response = client.post("/v1/badges", &json!({"user_ids": user_ids}))?;
            let columns = [
                "user_id",
                "attested_name",
                "village",
                "officer_title",
                "is_imitation",
            ];
            let badges = response["badges"].as_array().map_or(&[][..], Vec::as_slice);
            context.print_response(&response, &format_table(badges, &columns))
        }
        Command::OpenGroup { group_id, village } => {
            let request = json!({"village_id": find_village_id(&client, &village)?});
            let response = client.post(&format!("/v1/groups/{group_id}/cards"), &request)?;
            let text = if client.get("/v1/community")?["community"]["is_office"] == true {
                "The village's members now join the group".into()
            } else {
                let code = format_cell(&response["offer_code"]);
                format!("Give this code to the office, for `community add-group`:\n{code}")
            };
            context.print_response(&response, &text)
        }
        Command::AddOfficer {
            user_id,
            name,
            title,
            village,
        } => {
            let village_id = village.map(|village| find_village_id(&client, &village));
            let officer =
                json!({"name": name, "title": title, "village_id": village_id.transpose()?});
            let response = client.put(&format!("/v1/community/officers/{user_id}"), &officer)?;
            context.print_response(&response, &format!("Appointed {user_id}"))
        }
        Command::RemoveOfficer { user_id } => {
            let response = client.delete(&format!("/v1/community/officers/{user_id}"))?;
            context.print_response(&response, &format!("{user_id} is no officer"))
        }
        Command::AddRelay { user_id, address } => {
            let path = format!("/v1/community/relays/{user_id}");
            let response = client.put(&path, &json!({"address": address}))?;
            context.print_response(&response, &format!("Listed relay {user_id}"))
        }
        Command::RemoveRelay { user_id } => {
            let response = client.delete(&format!("/v1/community/relays/{user_id}"))?;
            context.print_response(&response, &format!("Relay {user_id} is not listed"))
        }
        Command::Village {
            village,
            rename,
            relay_ids,
            follow_ids,
        } => {
            let mut response = client.post("/v1/community/villages", &json!({"name": village}))?;
            let path = format!("/v1/community/villages/{}", response["village_id"]);
            if rename.is_some() || relay_ids.is_some() || follow_ids.is_some() {
                let update =
                    json!({"name": rename, "relay_ids": relay_ids, "follow_ids": follow_ids});
                client.send_json(Method::PATCH, &path, &update)?;
            }
            let text = format_fields(&response);
            response["groups"] = client.get(&format!("{path}/groups"))?["groups"].take();
            let groups = format_list(&response["groups"], "Groups", &["name", "group_id"]);
            context.print_response(&response, &(text + &groups))
        }
        Command::AddGroup { offer_code } => {
            let response =
                client.post("/v1/community/groups", &json!({"offer_code": offer_code}))?;
            context.print_response(&response, "The village's members now join the group")
        }
        Command::RemoveGroup { group_id, village } => {
            let village_id = find_village_id(&client, &village)?;
            let path = format!("/v1/community/villages/{village_id}/groups/{group_id}");
            context.print_response(&client.delete(&path)?, "The group is not listed")
        }
    }
}
