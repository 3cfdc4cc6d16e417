//! `shardfeed group`.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use shardfeed_core::{GroupId, Hash, UserId};
use ureq::http::Method;

use super::{
    context::{Context, PageArguments},
    output::{format_fields, format_table},
};

const DELETION_TEXT: &str = "Deleted the chat. It stays listed until a member or mirror has its messages, or until `group discard`.";

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create a group and print its id
    Create {
        /// The name that members see
        name: String,
        /// Let every member invite, not only admins
        #[arg(long)]
        members_can_invite: bool,
        #[command(flatten)]
        mirrors: MirrorArguments,
    },
    /// Start a direct conversation with a user and print its group id
    Direct {
        user_id: UserId,
        #[command(flatten)]
        mirrors: MirrorArguments,
    },
    /// List groups and invitations
    List(PageArguments),
    /// List groups and invitations: the pinned ones, then the most recently active
    Chats(PageArguments),
    /// Mute a chat on all of your devices; a mention still alerts you
    Mute(ChatFlag),
    /// List a chat first on all of your devices
    Pin(ChatFlag),
    /// Move a chat to the archive on all of your devices
    Archive(ChatFlag),
    /// Decline all invitations from strangers, and block the inviters
    BlockStrangers,
    /// List a group's joins, departures and other changes, newest first
    Events {
        group_id: GroupId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show one group
    Show { group_id: GroupId },
    /// List a group's members
    Members {
        group_id: GroupId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Invite a user and print the invite code
    Invite(Membership),
    /// Accept an invitation or a request to be a mirror
    Join {
        /// The group id of a received invitation, an invite code or a group link
        invitation: String,
    },
    /// Join through a removed user whom `group show` lists, if no other member will come online
    ///
    /// That user then counts as a member and reads what this device writes, until its removal arrives or is repeated.
    JoinThrough(Membership),
    /// Print a code with which anyone can ask you for an invitation
    Link { group_id: GroupId },
    /// Make every member's links useless
    ResetLinks { group_id: GroupId },
    /// List the users who asked to join through a link; admit or dismiss each
    Requests {
        group_id: GroupId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Invite users who asked to join
    Admit {
        group_id: GroupId,
        #[arg(required_unless_present = "all")]
        user_ids: Vec<UserId>,
        /// Invite everyone whose request is open, or every unconfirmed user
        #[arg(long, conflicts_with = "user_ids")]
        all: bool,
        /// Invite unconfirmed users, whose inviter left or was removed, instead of those who asked
        #[arg(long)]
        unconfirmed: bool,
    },
    /// Decline a request to join
    Dismiss(Membership),
    /// Decline an invitation
    Decline { group_id: GroupId },
    /// Leave a group; your devices keep its chat read-only
    Leave {
        group_id: GroupId,
        /// Also delete the chat, like `group delete`
        #[arg(long)]
        delete: bool,
    },
    /// Delete a chat that has ended; your devices erase its messages once a member or mirror has them
    Delete { group_id: GroupId },
    /// Erase a left group's messages from this device now; those that no other node holds are lost for everyone
    Discard { group_id: GroupId },
    /// Remove a member or mirror and replace the group's keys
    Exclude(Membership),
    /// Make a member an admin
    AddAdmin(Membership),
    /// Make yourself, or a junior admin, an ordinary member
    RemoveAdmin(Membership),
    /// Let a member, such as a bot, write although only admins may
    AddPoster(Membership),
    /// End a member's right to write although only admins may
    RemovePoster(Membership),
    /// Rename a group, or set who may post
    Update {
        group_id: GroupId,
        /// The name that members see
        #[arg(long, required_unless_present = "only_admins_post")]
        name: Option<String>,
        /// Whether only admins may write messages
        #[arg(long, value_name = "true|false")]
        only_admins_post: Option<bool>,
    },
    /// List the users who await an admin's decision; invite or exclude each, or see `late`
    Undecided {
        group_id: GroupId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// List the stored messages of removed members that no member shows
    Late {
        group_id: GroupId,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show late messages, and those before them in their logs, to every member
    KeepLate {
        group_id: GroupId,
        /// Ids from `shardfeed group late`
        #[arg(required = true)]
        entry_ids: Vec<Hash>,
    },
    /// Leave the late messages of a removed member hidden, and list no further ones
    DismissLate(Membership),
    /// Readmit everyone whom a removed user or a revoked device of that user suspended
    LiftSuspensions(Membership),
    /// Hide messages from every member
    Hide(Messages),
    /// Show hidden messages again
    Unhide(Messages),
    /// List what admins have hidden
    Hidden { group_id: GroupId },
    /// Invite a relay to store the group's messages without reading them
    AddMirror(Membership),
    /// Replace a group's mirrors; without an id, remove them all
    SetMirrors {
        group_id: GroupId,
        mirror_ids: Vec<UserId>,
    },
    /// Show or set the mirrors of the chats that you create and of your own devices
    DefaultMirrors(MirrorArguments),
}

#[derive(Args)]
pub(super) struct MirrorArguments {
    /// The user id of a relay that holds messages while members are away; repeatable
    #[arg(long = "mirror", value_name = "USER_ID")]
    mirror_ids: Vec<UserId>,
    /// Use no mirror
    #[arg(long, conflicts_with = "mirror_ids")]
    no_mirror: bool,
}

impl MirrorArguments {
    /// Returns `None` if neither option is given.
    fn into_choice(self) -> Option<Vec<UserId>> {
        (self.no_mirror || !self.mirror_ids.is_empty()).then_some(self.mirror_ids)
    }
}

#[derive(Args)]
pub(super) struct ChatFlag {
    group_id: GroupId,
    /// Reverse it
    #[arg(long)]
    undo: bool,
}

impl ChatFlag {
    /// Sets or clears the chat setting `key`, and prints the chat's settings.
    fn update_setting(&self, context: &Context, key: &str) -> Result<()> {
        let (path, body) = (
            format!("/v1/chats/{}", self.group_id),
            json!({key: !self.undo}),
        );
        let response = context
            .create_client()?
            .send_json(Method::PATCH, &path, &body)?;
        context.print_response(&response, &format_fields(&response))
    }
}

#[derive(Args)]
pub(super) struct Membership {
    group_id: GroupId,
    user_id: UserId,
}

#[derive(Args)]
pub(super) struct Messages {
    group_id: GroupId,
    /// One message
    #[arg(
        long,
        value_name = "ENTRY_ID",
        required_unless_present = "author",
        conflicts_with = "author"
    )]
    entry: Option<Hash>,
    /// All messages of a user
    #[arg(long, value_name = "USER_ID")]
    author: Option<UserId>,
}

impl Messages {
    fn build_path(&self) -> String {
        let target = match self.entry {
            Some(entry_id) => format!("entries/{entry_id}"),
            None => format!("authors/{}", self.author.unwrap_or_default()),
        };
        format!("/v1/groups/{}/hidden/{target}", self.group_id)
    }
}

fn format_group(group: &Value) -> String {
    let mut text = format_fields(group);
    if let Some(refused) = (group["refused_members"].as_array()).filter(|users| !users.is_empty()) {
        text += "\n\nThis device does not join through these users, because it was told of their removal.\n\
                 Wait for another member, or run `shardfeed group join-through`.\n";
        text += &format_table(refused, &["user_id", "reason"]);
    }
    text
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    let post_and_print =
        |path: &str, body, key| context.print_field(&client.post(path, &body)?, key);
    match command {
        Command::Create {
            name,
            members_can_invite,
            mirrors,
        } => post_and_print(
            "/v1/groups",
            json!({"name": name, "members_can_invite": members_can_invite, "mirror_ids": mirrors.into_choice()}),
            "group_id",
        ),
        Command::Direct { user_id, mirrors } => {
            let body = json!({"user_id": user_id, "mirror_ids": mirrors.into_choice()});
            post_and_print("/v1/groups/direct", body, "group_id")
        }
        Command::SetMirrors {
            group_id,
            mirror_ids,
        } => {
            let path = format!("/v1/groups/{group_id}/mirrors");
            let response = client.put(&path, &json!({"mirror_ids": mirror_ids}))?;
            context.print_response(&response, "Set the mirrors")
        }
        Command::DefaultMirrors(mirrors) => {
            if let Some(mirror_ids) = mirrors.into_choice() {
                client.put("/v1/default-mirrors", &json!({"mirror_ids": mirror_ids}))?;
            }
            let response = client.get("/v1/default-mirrors")?;
            context.print_response(&response, &format_fields(&response))
        }
        Command::List(page) => {
            let columns = ["group_id", "state", "role", "member_count", "name"];
            context.print_table("/v1/groups", page, "groups", &columns)
        }
        Command::Chats(page) => {
            let columns = [
                "group_id",
                "state",
                "unread_count",
                "name",
                "direct_user_id",
                "is_muted",
                "is_pinned",
                "is_archived",
            ];
            context.print_table("/v1/chats", page, "chats", &columns)
        }
        Command::Mute(flag) => flag.update_setting(context, "is_muted"),
        Command::Pin(flag) => flag.update_setting(context, "is_pinned"),
        Command::Archive(flag) => flag.update_setting(context, "is_archived"),
        Command::BlockStrangers => {
            let path = "/v1/invitations/block-strangers";
            let response = context.create_client()?.post(path, &json!({}))?;
            context.print_response(&response, &format_fields(&response))
        }
        Command::Events { group_id, page } => {
            let path = format!("/v1/groups/{group_id}/events");
            context.print_table(
                &path,
                page,
                "events",
                &["kind", "user_id", "author", "name"],
            )
        }
        Command::Show { group_id } => {
            context.print_object(&format!("/v1/groups/{group_id}"), format_group)
        }
        Command::Members { group_id, page } => {
            let path = format!("/v1/groups/{group_id}/members");
            let columns = ["user_id", "role", "is_invited", "mirror_state", "name"];
            context.print_table(&path, page, "members", &columns)
        }
        Command::Invite(Membership { group_id, user_id }) => {
            let path = format!("/v1/groups/{group_id}/members");
            post_and_print(&path, json!({"user_id": user_id}), "invite_code")
        }
        Command::AddMirror(Membership { group_id, user_id }) => {
            let path = format!("/v1/groups/{group_id}/mirrors");
            post_and_print(&path, json!({"user_id": user_id}), "invite_code")
        }
        Command::Join { invitation } => {
            let key = if invitation.parse::<GroupId>().is_ok() {
                "group_id"
            } else {
                "invite_code"
            };
            post_and_print("/v1/groups/join", json!({key: invitation}), "group_id")
        }
        Command::JoinThrough(Membership { group_id, user_id }) => {
            let path = format!("/v1/groups/{group_id}/join-through");
            let response = client.post(&path, &json!({"user_id": user_id}))?;
            context.print_response(&response, &format!("Joining through {user_id}"))
        }
        Command::Link { group_id } => {
            post_and_print(&format!("/v1/groups/{group_id}/link"), json!({}), "code")
        }
        Command::ResetLinks { group_id } => {
            let response = client.delete(&format!("/v1/groups/{group_id}/link"))?;
            context.print_response(&response, "Reset the links")
        }
        Command::Requests { group_id, page } => {
            let path = format!("/v1/groups/{group_id}/requests");
            context.print_table(&path, page, "requests", &["user_id", "name"])
        }
        Command::Admit {
            group_id,
            user_ids,
            all,
            unconfirmed,
        } => {
            let (list, field) = match unconfirmed {
                true => ("undecided", "members"),
                false => ("requests", "requests"),
            };
            let path = format!("/v1/groups/{group_id}/{list}");
            let user_ids = if all {
                let users = client.list_all(&path, field)?;
                users.iter().map(|user| user["user_id"].clone()).collect()
            } else {
                json!(user_ids)
            };
            let response = client.post(&format!("{path}/admit"), &json!({"user_ids": user_ids}))?;
            let count = response["user_ids"].as_array().map_or(0, Vec::len);
            context.print_response(&response, &format!("Admitted users: {count}"))
        }
        Command::AddPoster(Membership { group_id, user_id }) => {
            let response = client.put(
                &format!("/v1/groups/{group_id}/posters/{user_id}"),
                &json!({}),
            )?;
            context.print_response(&response, &format!("{user_id} may write"))
        }
        Command::RemovePoster(Membership { group_id, user_id }) => {
            let response = client.delete(&format!("/v1/groups/{group_id}/posters/{user_id}"))?;
            context.print_response(&response, &format!("{user_id} is no longer a poster"))
        }
        Command::Dismiss(Membership { group_id, user_id }) => {
            let response = client.delete(&format!("/v1/groups/{group_id}/requests/{user_id}"))?;
            context.print_response(&response, &format!("Dismissed the request of {user_id}"))
        }
        Command::Decline { group_id } => {
            let response = client.post(&format!("/v1/groups/{group_id}/decline"), &json!({}))?;
            context.print_response(&response, "Declined the invitation")
        }
        Command::Leave { group_id, delete } => {
            let (action, text) = match delete {
                true => (
                    "leave-and-delete",
                    format!("Left the group. {DELETION_TEXT}"),
                ),
                false => ("leave", "Left the group".to_owned()),
            };
            let response = client.post(&format!("/v1/groups/{group_id}/{action}"), &json!({}))?;
            context.print_response(&response, &text)
        }
        Command::Delete { group_id } => {
            let response = client.delete(&format!("/v1/groups/{group_id}"))?;
            context.print_response(&response, DELETION_TEXT)
        }
        Command::Discard { group_id } => {
            let response = client.post(&format!("/v1/groups/{group_id}/discard"), &json!({}))?;
            context.print_response(&response, "Deleted the group's messages from this device")
        }
        Command::Exclude(Membership { group_id, user_id }) => {
            let response = client.delete(&format!("/v1/groups/{group_id}/members/{user_id}"))?;
            context.print_response(&response, &format!("Excluded {user_id}"))
        }
        Command::RemoveAdmin(Membership { group_id, user_id }) => {
            let response = client.delete(&format!("/v1/groups/{group_id}/admins/{user_id}"))?;
            context.print_response(&response, &format!("{user_id} is not an admin"))
        }
        Command::Update {
            group_id,
            name,
            only_admins_post,
        } => {
            let update = json!({"name": name, "only_admins_post": only_admins_post});
            let group =
                client.send_json(Method::PATCH, &format!("/v1/groups/{group_id}"), &update)?;
            context.print_response(&group, &format_fields(&group))
        }
        Command::Undecided { group_id, page } => {
            let path = format!("/v1/groups/{group_id}/undecided");
            context.print_table(&path, page, "members", &["user_id", "kind", "author"])
        }
        Command::Late { group_id, page } => {
            let path = format!("/v1/groups/{group_id}/late-messages");
            context.print_table(&path, page, "entries", &["entry_id", "author", "content"])
        }
        Command::KeepLate {
            group_id,
            entry_ids,
        } => {
            let path = format!("/v1/groups/{group_id}/late-messages/keep");
            let response = client.post(&path, &json!({"entry_ids": entry_ids}))?;
            context.print_response(&response, "Kept the messages")
        }
        Command::DismissLate(Membership { group_id, user_id }) => {
            let path = format!("/v1/groups/{group_id}/late-messages/dismiss");
            let response = client.post(&path, &json!({"user_id": user_id}))?;
            context.print_response(
                &response,
                &format!("Dismissed the late messages of {user_id}"),
            )
        }
        Command::LiftSuspensions(Membership { group_id, user_id }) => {
            let path = format!("/v1/groups/{group_id}/lift-suspensions");
            let response = client.post(&path, &json!({"author": user_id}))?;
            context.print_response(&response, &format!("Lifted the suspensions by {user_id}"))
        }
        Command::Hide(messages) => {
            context.print_response(&client.put(&messages.build_path(), &json!({}))?, "Hidden")
        }
        Command::Unhide(messages) => {
            context.print_response(&client.delete(&messages.build_path())?, "Shown again")
        }
        Command::Hidden { group_id } => {
            let hidden = client.get(&format!("/v1/groups/{group_id}/hidden"))?;
            let lines = [("entry", "entry_ids"), ("author", "authors")]
                .into_iter()
                .flat_map(|(label, key)| {
                    let ids = hidden[key].as_array().into_iter().flatten();
                    ids.filter_map(move |id| Some(format!("{label} {}", id.as_str()?)))
                });
            context.print_response(&hidden, &Vec::from_iter(lines).join("\n"))
        }
        Command::AddAdmin(Membership { group_id, user_id }) => {
            let response = client.put(
                &format!("/v1/groups/{group_id}/admins/{user_id}"),
                &json!({}),
            )?;
            context.print_response(&response, &format!("{user_id} is an admin"))
        }
    }
}
