//! Group membership through the HTTP API of real processes.

use std::collections::BTreeSet;
use std::fs;

use serde_json::{Value, json};
use shardfeed_cli::LinkState;

use crate::harness::{TestNode, assert_refused, encode_text, get_string, wait_until};
use crate::rebuilds::find_bytes;

/// A group and the paths of its API calls.
struct Group {
    id: String,
}

impl Group {
    fn create(founder: &TestNode, members: &[&TestNode]) -> Self {
        let id = founder.create_group("灌溉 Irrigation");
        for member in members {
            founder.add_member(&id, member);
        }
        Self { id }
    }

    fn get_path(&self, suffix: &str) -> String {
        format!("/v1/groups/{}{suffix}", self.id)
    }

    fn get_user_path(&self, collection: &str, user: &TestNode) -> String {
        self.get_path(&format!("/{collection}/{}", user.get_user_id()))
    }

    fn get_view(&self, node: &TestNode) -> Value {
        node.get(&self.get_path(""))
    }

    fn appoint_admin(&self, admin: &TestNode, member: &TestNode) {
        admin.put(&self.get_user_path("admins", member), json!({}));
        wait_until("the member is an admin", || {
            self.get_view(member)["role"] == "admin"
        });
    }

    fn exclude_member(&self, admin: &TestNode, member: &TestNode) {
        admin.delete(&self.get_user_path("members", member));
    }

    fn accept_invitation(&self, invitee: &TestNode) {
        invitee.wait_for_group_state(&self.id, "invited");
        invitee.post("/v1/groups/join", json!({"group_id": self.id}));
        invitee.wait_for_group_state(&self.id, "member");
    }

    #[track_caller]
    fn wait_for_texts(&self, node: &TestNode, expected: &[&str]) {
        node.wait_for_texts(&format!("group_id={}", self.id), expected);
    }

    /// Waits until all of `members` list exactly each other and use one epoch, which it returns.
    #[track_caller]
    fn wait_for_agreement(&self, members: &[&TestNode]) -> Value {
        let expected: BTreeSet<_> = members.iter().map(|node| node.get_user_id()).collect();
        let mut epoch_id = Value::Null;
        wait_until("the members agree on the roster and the epoch", || {
            epoch_id = self.get_view(members[0])["epoch_id"].take();
            !epoch_id.is_null()
                && members.iter().all(|node| {
                    let roster = node.list_all(&self.get_path("/members"), "members");
                    let user_ids: BTreeSet<_> = roster
                        .iter()
                        .map(|member| get_string(member, "user_id"))
                        .collect();
                    user_ids == expected && self.get_view(node)["epoch_id"] == epoch_id
                })
        });
        epoch_id
    }
}

fn start_devices<const COUNT: usize>(relay: &TestNode) -> [TestNode; COUNT] {
    std::array::from_fn(|_| TestNode::start_device(&[relay]))
}

fn join_by_code(node: &TestNode, invite_code: &str) {
    node.post("/v1/groups/join", json!({"invite_code": invite_code}));
}

#[test]
fn invitation_reaches_the_inbox_of_a_user_who_is_not_followed() {
    let relay = TestNode::start_relay(&[]);
    let [founder, invitee, decliner] = start_devices(&relay);
    let group = Group::create(&founder, &[]);
    founder.send_message(&group.id, "history");
    founder.invite_user(&group.id, &invitee);
    founder.invite_user(&group.id, &decliner);

    group.accept_invitation(&invitee);
    group.wait_for_texts(&invitee, &["history"]);
    decliner.wait_for_group_state(&group.id, "invited");
    assert_eq!(group.get_view(&decliner)["name"], "灌溉 Irrigation");
    assert_eq!(group.get_view(&decliner)["inviter"], founder.get_user_id());
    decliner.post(&group.get_path("/decline"), json!({}));
    group.wait_for_agreement(&[&founder, &invitee]);
    group.wait_for_texts(&decliner, &[]);
}

#[test]
fn member_admits_an_invitee_whose_inviter_never_came_online_again() {
    let mut relay = TestNode::start_relay(&[]);
    let [mut founder, member, invitee] = start_devices(&relay);
    let group = Group::create(&founder, &[&member]);
    founder.send_message(&group.id, "history");
    group.wait_for_texts(&member, &["history"]);
    relay.kill();
    let invite_code = founder.invite_user(&group.id, &invitee);
    founder.kill();
    relay.restart();

    let (first_line, second_line) = invite_code.split_at(70);
    join_by_code(
        &invitee,
        &format!(" {first_line}\r\n{}\n", second_line.to_uppercase()),
    );
    group.wait_for_texts(&invitee, &["history"]);
    invitee.send_message(&group.id, "joined");
    group.wait_for_texts(&member, &["history", "joined"]);
    founder.restart();
    group.wait_for_agreement(&[&founder, &member, &invitee]);
}

#[test]
fn requests_without_authority_are_refused() {
    let relay = TestNode::start_relay(&[]);
    let [founder, member, stranger] = start_devices(&relay);
    let group = Group::create(&founder, &[&member]);
    let invite_code = founder.invite_user(&group.id, &member);
    let join = |code: &str| {
        stranger
            .client()
            .post("/v1/groups/join", &json!({"invite_code": code}))
    };
    assert!(assert_refused(join(&invite_code), 403).contains("was issued to user"));
    assert!(assert_refused(join(&invite_code[..100]), 400).contains("truncated"));
    assert_refused(
        stranger
            .client()
            .post("/v1/groups/join", &json!({"group_id": group.id})),
        404,
    );
    assert_refused(
        member
            .client()
            .delete(&group.get_user_path("members", &founder)),
        403,
    );
    assert_refused(
        member
            .client()
            .put(&group.get_user_path("admins", &member), &json!({})),
        403,
    );
    assert_refused(
        member.client().post(
            &group.get_path("/members"),
            &json!({"user_id": stranger.get_user_id()}),
        ),
        403,
    );
    assert_refused(
        founder
            .client()
            .delete(&group.get_user_path("members", &stranger)),
        404,
    );
    assert_refused(
        founder.client().post("/v1/groups", &json!({"name": " "})),
        400,
    );
}

#[test]
fn excluded_member_reads_nothing_new_until_it_is_added_again() {
    let mut relay = TestNode::start_relay(&[]);
    let [founder, member] = start_devices(&relay);
    let group = Group::create(&founder, &[&member]);
    member.send_message(&group.id, "before");
    group.wait_for_texts(&founder, &["before"]);
    relay.kill();
    group.exclude_member(&founder, &member);
    founder.send_message(&group.id, "after");
    member.send_message(&group.id, "beyond the cut-off");
    relay.restart();

    member.wait_for_group_state(&group.id, "excluded");
    group.wait_for_texts(&member, &["before", "beyond the cut-off"]);
    assert_refused(
        member
            .client()
            .post("/v1/entries", &json!({"group_id": group.id, "content": {}})),
        403,
    );

    founder.invite_user(&group.id, &member);
    group.accept_invitation(&member);
    member.send_message(&group.id, "again");
    // The new invitation is no decision on the late message.
    group.wait_for_texts(&founder, &["before", "after", "again"]);
    let get_late_id =
        || founder.get(&group.get_path("/late-messages"))["entries"][0]["entry_id"].clone();
    wait_until("the late message is listed", || get_late_id().is_string());
    let body = json!({"entry_ids": [get_late_id()]});
    founder.post(&group.get_path("/late-messages/keep"), body);
    for node in [&founder, &member] {
        group.wait_for_texts(node, &["before", "after", "again", "beyond the cut-off"]);
    }
}

#[test]
fn last_admin_leaves_and_a_member_succeeds() {
    let relay = TestNode::start_relay(&[]);
    let [founder, senior, junior] = start_devices(&relay);
    let group = Group::create(&founder, &[&senior, &junior]);
    founder.send_message(&group.id, "farewell");
    senior.send_message(&group.id, "reply");
    for node in [&founder, &junior] {
        group.wait_for_texts(node, &["farewell", "reply"]);
    }
    founder.post(&group.get_path("/leave"), json!({}));
    group.wait_for_agreement(&[&senior, &junior]);
    assert_eq!(group.get_view(&senior)["role"], "admin");
    assert_eq!(group.get_view(&junior)["role"], "member");
    assert_eq!(group.get_view(&founder)["state"], "left");
    group.wait_for_texts(&founder, &["farewell", "reply"]);
    founder.run_json_command(&["group", "delete", &group.id]);
    wait_until("the chat is erased", || {
        founder.get("/v1/groups")["groups"] == json!([])
    });
    assert!(
        founder
            .list_texts(&format!("author={}", senior.get_user_id()))
            .is_empty()
    );
    group.wait_for_texts(&senior, &["farewell", "reply"]);
}

#[test]
fn changes_on_both_sides_of_a_partition_converge() {
    let left_relay = TestNode::start_relay(&[]);
    let backhaul = left_relay.start_proxy();
    let right_relay = TestNode::start(&["--relay", &format!("--peer={}", backhaul.address())]);
    let [left_admin, left_excluded, newcomer] = start_devices(&left_relay);
    let [right_admin, right_excluded] = start_devices(&right_relay);
    let group = Group::create(
        &left_admin,
        &[&left_excluded, &right_admin, &right_excluded],
    );
    group.appoint_admin(&left_admin, &right_admin);

    backhaul.set_state(LinkState::Disconnected);
    let mut partition_epochs = Vec::new();
    for (admin, excluded, text) in [
        (&left_admin, &right_excluded, "left"),
        (&right_admin, &left_excluded, "right"),
    ] {
        group.exclude_member(admin, excluded);
        admin.send_message(&group.id, text);
        partition_epochs.push(group.get_view(admin)["epoch_id"].take());
    }
    left_admin.add_member(&group.id, &newcomer);
    group.wait_for_texts(&left_excluded, &["left"]);
    group.wait_for_texts(&right_excluded, &["right"]);
    backhaul.set_state(LinkState::Connected);

    let merging_epoch = group.wait_for_agreement(&[&left_admin, &right_admin, &newcomer]);
    assert!(!partition_epochs.contains(&merging_epoch));
    newcomer.send_message(&group.id, "merged");
    for node in [&left_admin, &right_admin, &newcomer] {
        group.wait_for_texts(node, &["left", "right", "merged"]);
    }
    for (node, text) in [(&left_excluded, "left"), (&right_excluded, "right")] {
        node.wait_for_group_state(&group.id, "excluded");
        group.wait_for_texts(node, &[text]);
    }
}

#[test]
fn member_that_missed_five_epochs_catches_up_from_another_member() {
    let relay = TestNode::start_relay(&[]);
    let [mut founder, online, mut offline, visitor] = start_devices(&relay);
    let group = Group::create(&founder, &[&online, &offline]);
    offline.kill();
    let texts = ["1", "2", "3", "4", "5"];
    for text in texts {
        founder.invite_user(&group.id, &visitor);
        group.exclude_member(&founder, &visitor);
        founder.send_message(&group.id, text);
    }
    group.wait_for_texts(&online, &texts);
    founder.kill();
    offline.restart();
    group.wait_for_texts(&offline, &texts);
}

#[test]
fn direct_messages_pass_through_a_mirror_that_cannot_read_them() {
    let mut relay = TestNode::start(&["--relay", "--mirror-policy=manual"]);
    let [mut sender, mut recipient] = start_devices(&relay);
    let conversation = sender.post(
        "/v1/groups/direct",
        json!({"user_id": recipient.get_user_id()}),
    );
    let group = Group {
        id: get_string(&conversation, "group_id"),
    };
    group.accept_invitation(&recipient);
    assert_eq!(
        recipient.post(
            "/v1/groups/direct",
            json!({"user_id": sender.get_user_id()})
        ),
        conversation
    );
    let relay_user = json!({"user_id": relay.get_user_id()});
    assert_refused(
        sender
            .client()
            .post(&group.get_path("/members"), &relay_user),
        403,
    );
    recipient.kill();

    sender.post(&group.get_path("/mirrors"), relay_user);
    group.accept_invitation(&relay);
    assert_eq!(group.get_view(&relay)["role"], "mirror");
    let text = "the sluice gate opens at dawn";
    let entry = sender.send_message(&group.id, text);
    wait_until("the mirror stores the message", || {
        let logs = relay.list_all(&format!("/v1/logs?group_id={}", group.id), "logs");
        logs.iter().any(|log| log["log_id"] == entry["log_id"])
    });
    sender.wait_for_sync(1);
    sender.kill();
    recipient.restart();
    group.wait_for_texts(&recipient, &[text]);

    group.wait_for_texts(&relay, &[]);
    assert_refused(
        relay
            .client()
            .post("/v1/entries", &json!({"group_id": group.id, "content": {}})),
        403,
    );
    relay.kill();
    for file in fs::read_dir(relay.data_directory()).unwrap() {
        let bytes = fs::read(file.unwrap().path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains("sluice"));
        assert_eq!(find_bytes(&bytes, &encode_text(text)), None);
    }
}

#[test]
fn default_mirror_accepts_by_itself_and_stores_no_name() {
    let mut relay = TestNode::start_relay(&[]);
    let [founder] = start_devices(&relay);
    let relay_id = relay.get_user_id();
    assert_eq!(
        founder.get("/v1/default-mirrors"),
        json!({"mirror_ids": [], "is_chosen": false})
    );
    founder.run_json_command(&["group", "default-mirrors", "--mirror", &relay_id]);
    let group = Group {
        id: founder.create_group("sluice keepers"),
    };
    wait_until("the mirror is active", || {
        let members = founder.list_all(&group.get_path("/members"), "members");
        members
            .iter()
            .any(|member| member["mirror_state"] == "active")
    });
    let view = group.get_view(&founder);
    assert_eq!(
        (&view["member_count"], &view["mirror_ids"]),
        (&json!(1), &json!([relay_id]))
    );
    let unmirrored = founder.post("/v1/groups", json!({"name": "private", "mirror_ids": []}));
    let unmirrored = Group {
        id: get_string(&unmirrored, "group_id"),
    };
    assert_eq!(unmirrored.get_view(&founder)["mirror_count"], 0);
    relay.stop();
    for file in fs::read_dir(relay.data_directory()).unwrap() {
        let bytes = fs::read(file.unwrap().path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains("sluice"));
    }
}

#[test]
fn admin_runs_a_group_from_the_command_line() {
    let relay = TestNode::start_relay(&[]);
    let [admin, member] = start_devices(&relay);
    let (group, member_id) = (Group::create(&admin, &[]), member.get_user_id());
    let run_command = |node: &TestNode, name: &str, arguments: &[&str]| {
        node.run_text_command(&[&["group", name, &group.id], arguments].concat())
    };
    member.post(
        "/v1/entries",
        json!({"purpose": "profile", "content": {"name": "茶农"}}),
    );
    member.run_text_command(&["group", "join", &run_command(&admin, "link", &[])]);
    assert_eq!(group.get_view(&member)["waiting_for"], "approval");
    wait_until("the request arrives", || {
        run_command(&admin, "requests", &[]).contains("茶农")
    });
    assert_eq!(
        admin.get(&group.get_path("/requests"))["requests"][0]["user_id"],
        member_id
    );
    run_command(&admin, "invite", &[&member_id]);
    member.wait_for_group_state(&group.id, "member");

    let entry_id = get_string(&member.send_message(&group.id, "spam"), "entry_id");
    group.wait_for_texts(&admin, &["spam"]);
    let chat = admin.get("/v1/chats")["chats"][0].take();
    assert_eq!(chat["last_message"]["author_name"], "茶农");
    assert_eq!(chat["first_unread_entry_id"], entry_id);
    admin.run_text_command(&["mark-read", &group.id, "--through", &entry_id]);
    assert_eq!(
        admin.get(&format!("/v1/chats/{}", group.id))["unread_count"],
        0
    );
    for target in [["--entry", &entry_id], ["--author", &member_id]] {
        run_command(&admin, "hide", &target);
        group.wait_for_texts(&member, &[]);
        assert!(run_command(&member, "hidden", &[]).contains(target[1]));
        run_command(&admin, "unhide", &target);
        group.wait_for_texts(&member, &["spam"]);
    }

    group.appoint_admin(&admin, &member);
    run_command(&admin, "remove-admin", &[&member_id]);
    run_command(&admin, "lift-suspensions", &[&member_id]);
    assert_eq!(
        admin.get(&group.get_path("/undecided"))["members"],
        json!([])
    );
    run_command(
        &admin,
        "update",
        &["--name", "Harvest", "--only-admins-post", "true"],
    );
    wait_until("the settings arrive", || {
        let view = group.get_view(&member);
        view["name"] == "Harvest" && view["can_post"] == false
    });
    assert_refused(member.client().delete(&group.get_path("")), 409);
    run_command(&admin, "exclude", &[&member_id]);
    let events = admin.list_all(&group.get_path("/events"), "events");
    let kinds: BTreeSet<_> = events
        .iter()
        .map(|event| get_string(event, "kind"))
        .collect();
    assert_eq!(
        Vec::from_iter(kinds),
        ["appointed", "demoted", "joined", "removed", "renamed"]
    );
    member.wait_for_group_state(&group.id, "excluded");
    run_command(&member, "delete", &[]);
    wait_until("the chat is erased", || {
        member.get("/v1/chats")["chats"] == json!([])
    });
}

#[test]
fn admin_admits_all_unconfirmed_users_from_the_command_line() {
    let relay = TestNode::start_relay(&[]);
    let [founder, mut admin, first, second] = start_devices(&relay);
    let group = Group::create(&founder, &[]);
    let run_command = |name: &str, arguments: &[&str]| {
        founder.run_text_command(&[&["group", name, &group.id], arguments].concat())
    };
    founder.add_member(&group.id, &admin);
    group.appoint_admin(&founder, &admin);
    admin.set_arguments(&[]);
    admin.restart();
    run_command("exclude", &[&admin.get_user_id()]);
    for invitee in [&first, &second] {
        admin.run_text_command(&["group", "invite", &group.id, &invitee.get_user_id()]);
    }
    admin.post("/v1/peers", json!({"address": relay.address()}));
    wait_until("the invitees are unconfirmed", || {
        run_command("undecided", &[]).matches("unconfirmed").count() == 2
    });
    assert!(run_command("admit", &["--unconfirmed", "--all"]).contains("Admitted users: 2"));
    let view = group.get_view(&founder);
    assert_eq!([&view["undecided_count"], &view["member_count"]], [0, 3]);
    let unverified = founder.run_json_command(&["forks", "--unverified"]);
    assert_eq!(unverified["heads"], json!([]));
}

#[test]
fn admin_decides_on_late_messages_from_the_command_line() {
    let relay = TestNode::start_relay(&[]);
    let [admin, mut member] = start_devices(&relay);
    let (group, member_id) = (Group::create(&admin, &[]), member.get_user_id());
    let run_command = |name: &str, arguments: &[&str]| {
        admin.run_text_command(&[&["group", name, &group.id], arguments].concat())
    };
    admin.add_member(&group.id, &member);
    member.set_arguments(&[]);
    member.restart();
    run_command("exclude", &[&member_id]);
    let entry_id = get_string(&member.send_message(&group.id, "honest"), "entry_id");
    member.send_message(&group.id, "spam");
    member.post("/v1/peers", json!({"address": relay.address()}));
    wait_until("the late messages arrive", || {
        run_command("late", &[]).contains("spam")
    });
    assert!(run_command("undecided", &[]).contains("late_messages"));
    run_command("keep-late", &[&entry_id]);
    run_command("dismiss-late", &[&member_id]);
    group.wait_for_texts(&admin, &["honest"]);
    assert_eq!(group.get_view(&admin)["undecided_count"], 0);
}
