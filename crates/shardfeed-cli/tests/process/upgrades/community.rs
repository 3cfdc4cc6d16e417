//! The data that release 0.5.0 added: compressed content, message records, chat settings and a community.
//!
//! | Name in its archive | State |
//! |---|---|
//! | `office` | The community's office and the admin of its group. It has an unused card and a report. |
//! | `office-backup` | Its backup, taken before its last entries |
//! | `office.bundle` | Its bundle, with an all-clear and an edit that no other node has |
//! | `villager` | An enrolled, muted member with chat settings |
//! | `community-relay` | The community's relay and the group's mirror |
//!
//! The community lists no relay address, because a restored node would dial that port.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::connect_nodes;
use super::fixture::{GROUP_FILE_CONTENT, Manifest, Release, Responses, assert_superset};
use super::generator::{archive_directory, disconnect_node};
use crate::blobs::{assert_content, open_blob, upload_blob};
use crate::community::find_card;
use crate::harness::{TestNode, get_string, wait_until};
use crate::messages::{run_message_command, wait_for_field};
use crate::rebuilds::{find_bytes, rebuild_store};

pub(super) const RELEASE_NAME: &str = "shardfeed-0.5.0";
const BUNDLE_FILE_NAME: &str = "office.bundle";
const VILLAGE_NAME: &str = "青山村";
const OFFICIAL_POST: &str = "明天早上八点在村委会开会，请大家准时参加";
const SYNCED_EDIT: &str = "九点开会";
const UNSENT_EDIT: &str = "十点开会";
const MUTE_REASON: &str = "广告";

/// What the tests need to address the archived data.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ids {
    group_id: String,
    blob_id: String,
    /// The edited and pinned message.
    message_id: String,
    poll_id: String,
    list_id: String,
    warning_id: String,
    villager_id: String,
    unused_card_code: String,
}

/// Reads what `node` reports about the new data. A refused request has no response.
fn read_responses(node: &TestNode, ids: &Ids) -> Responses {
    let Ids {
        group_id,
        message_id,
        poll_id,
        list_id,
        villager_id,
        ..
    } = ids;
    let paths = [
        "chats".into(),
        "community/cards".into(),
        "community/channels".into(),
        "community/posts".into(),
        "storage/chats".into(),
        format!("groups/{group_id}/announcement"),
        format!("groups/{group_id}/members"),
        format!("groups/{group_id}/reports"),
        format!("messages/{list_id}/responses"),
        format!("messages/{message_id}/responses"),
        format!("messages/{poll_id}/responses"),
        format!("search?group_id={group_id}&q=prices"),
        format!("timeline?group_id={group_id}"),
    ];
    let paths = paths.map(|path| format!("/v1/{path}")).into_iter();
    let mut responses = Responses::from_iter(paths.filter_map(|path| {
        // A warning expires by the wall clock, and a mirror without a link becomes unreachable by a timeout.
        let response = (node.client().get(&path).ok()?.to_string())
            .replace("\"expired_warning\"", "\"warning\"")
            .replace("\"unreachable\"", "\"pending\"");
        Some((path, serde_json::from_str(&response).unwrap()))
    }));
    let labels = node.run_json_command(&["labels", villager_id, "--group", group_id]);
    responses.insert("labels".into(), labels);
    responses.insert("/v1/community".into(), node.get("/v1/community"));
    responses
}

/// Creates the community and its mirrored group, and enrols `villager`.
fn write_enrolment(office: &TestNode, relay: &TestNode, villager: &TestNode, ids: &mut Ids) {
    ids.group_id = office.create_group("村民群");
    let register_directory = tempfile::tempdir().unwrap();
    let register_path = register_directory.path().join("register.csv");
    let register = format!("姓名,村\n李小梅,{VILLAGE_NAME}\n张三,{VILLAGE_NAME}\n");
    fs::write(&register_path, register).unwrap();
    office.run_text_command(&["community", "create", "五羊合作社"]);
    office.run_text_command(&["card", "import", register_path.to_str().unwrap()]);
    office.run_text_command(&["community", "open-group", &ids.group_id, VILLAGE_NAME]);
    relay.run_text_command(&["relay", "join", &office.get_user_id()]);
    let mirrors_path = format!("/v1/groups/{}/mirrors", ids.group_id);
    office.post(&mirrors_path, json!({"user_id": relay.get_user_id()}));
    let code = get_string(&find_card(office, "李小梅"), "code");
    villager.run_text_command(&["community", "enrol", &code]);
    villager.wait_for_group_state(&ids.group_id, "member");
    ids.villager_id = villager.get_user_id();
    ids.unused_card_code = get_string(&find_card(office, "张三"), "code");
    wait_until("the office knows the card's use", || {
        find_card(office, "李小梅")["uses"][0]["user_id"] == *ids.villager_id
    });
}

/// Writes each kind of message record, a file, labels and chat settings, and mutes `villager`.
fn write_chat(office: &TestNode, villager: &TestNode, ids: &mut Ids) {
    let group_id = &*ids.group_id;
    ids.poll_id = run_message_command(office, &["create-poll", group_id, "哪天？", "周一", "周二"]);
    ids.list_id = run_message_command(office, &["create-list", group_id, "种子"]);
    ids.message_id = run_message_command(
        office,
        &["send", group_id, "八点开会", "--quote", &ids.poll_id],
    );
    run_message_command(office, &["edit", &ids.message_id, SYNCED_EDIT]);
    run_message_command(office, &["pin", group_id, &ids.message_id]);
    let pin_path = format!("/v1/groups/{group_id}/announcement");
    wait_for_field(
        villager,
        &pin_path,
        "/announcement/message/edited_text",
        json!(SYNCED_EDIT),
    );

    ids.blob_id = upload_blob(
        villager,
        &format!("group_id={group_id}"),
        GROUP_FILE_CONTENT,
    );
    let attachment =
        json!({"blob_id": ids.blob_id, "name": "prices", "size": GROUP_FILE_CONTENT.len()});
    let content = json!({"text": "prices", "attachments": [attachment]});
    let message = villager.post(
        "/v1/entries",
        json!({"group_id": group_id, "content": content}),
    );
    let entry_path = format!("/v1/entries/{}", get_string(&message, "entry_id"));
    wait_for_field(villager, &entry_path, "/stored_elsewhere", json!(true));
    villager.run_text_command(&["set-nickname", group_id, "小梅"]);
    office.run_text_command(&["set-remark", &ids.villager_id, "表妹"]);
    for command in ["mute", "pin", "archive"] {
        villager.run_text_command(&["group", command, group_id]);
    }
    for arguments in [
        &["vote", &ids.poll_id, "1"][..],
        &["sign-up", &ids.list_id, "两斤"],
        &["react", &ids.message_id, "👍"],
        &["confirm", &ids.message_id],
        &["report", &ids.list_id, "诈骗"],
    ] {
        run_message_command(villager, arguments);
    }
    wait_for_field(
        office,
        &format!("/v1/chats/{group_id}"),
        "/report_count",
        json!(1),
    );
    wait_for_field(
        office,
        &pin_path,
        "/announcement/confirmation_count",
        json!(1),
    );
    run_message_command(
        office,
        &["mute-member", group_id, &ids.villager_id, MUTE_REASON],
    );
    wait_for_field(
        villager,
        &format!("/v1/groups/{group_id}"),
        "/mute_reason",
        json!(MUTE_REASON),
    );
}

/// Writes the files of the table above to `directory`, and their responses to `manifest`.
pub(super) fn write_community(directory: &Path, manifest: &mut Manifest) {
    let mut relay = TestNode::start_relay(&[]);
    let [mut office, mut villager] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let ids = &mut manifest.community;
    write_enrolment(&office, &relay, &villager, ids);
    write_chat(&office, &villager, ids);
    office.run_text_command(&["channel", "post", OFFICIAL_POST]);
    let warning = office.run_json_command(&["channel", "warn", "撤离", "--village", VILLAGE_NAME]);
    ids.warning_id = get_string(&warning, "entry_id");
    for node in [&villager, &relay] {
        wait_until("both official posts arrive", || {
            node.list_all("/v1/community/posts", "posts").len() == 2
        });
    }
    for node in [&office, &villager] {
        node.wait_for_sync(1);
    }
    for node in [&mut office, &mut villager] {
        disconnect_node(node);
    }
    wait_until("the relay has no links", || {
        relay.get("/v1/status")["peers"] == json!([])
    });

    let get_path = |name| directory.join(name).into_os_string().into_string().unwrap();
    (manifest.responses).insert("office-backup".into(), read_responses(&office, ids));
    office.run_json_command(&["backup", &get_path("office-backup")]);
    run_message_command(&office, &["edit", &ids.message_id, UNSENT_EDIT]);
    office.run_text_command(&["channel", "all-clear", &ids.warning_id, "解除"]);
    office.run_json_command(&["bundle", "export", &get_path(BUNDLE_FILE_NAME)]);
    for (name, node) in [
        ("office", &mut office),
        ("villager", &mut villager),
        ("community-relay", &mut relay),
    ] {
        (manifest.responses).insert(name.into(), read_responses(node, ids));
        node.stop();
        archive_directory(node, &directory.join(name));
    }
}

/// Asserts that `node` gives the responses that the release gave for the directory `name`.
fn assert_responses(release: &Release, name: &str, node: &TestNode) {
    let actual = json!(read_responses(node, &release.manifest.community));
    assert_superset(&actual, &json!(release.manifest.responses[name]), name);
    node.run_json_command(&["storage", "check"]);
    assert!(!node.data_directory().join("damaged-1").exists());
}

/// Waits until `node` shows the edit and the all-clear that only the office and its bundle hold.
fn wait_for_unsent_entries(node: &TestNode, ids: &Ids) {
    let path = format!("/v1/entries/{}", ids.message_id);
    wait_for_field(node, &path, "/edited_text", json!(UNSENT_EDIT));
    wait_until("the warning has ended", || {
        let posts = node.list_all("/v1/community/posts", "posts");
        (posts.iter())
            .any(|post| post["entry_id"] == *ids.warning_id && post["kind"] == "ended_warning")
    });
}

/// Waits for the values that the generator wrote on the villager's device, apart from the edit.
fn wait_for_villager_state(villager: &TestNode, ids: &Ids) {
    for pointer in ["/is_muted", "/is_pinned", "/is_archived"] {
        wait_for_field(
            villager,
            &format!("/v1/chats/{}", ids.group_id),
            pointer,
            json!(true),
        );
    }
    wait_for_field(
        villager,
        &format!("/v1/groups/{}", ids.group_id),
        "/mute_reason",
        json!(MUTE_REASON),
    );
    for (entry_id, pointer, expected) in [
        (&ids.message_id, "/reactions/0/emoji", json!("👍")),
        (&ids.message_id, "/quote/text", json!("哪天？")),
        (&ids.poll_id, "/poll/options/1/vote_count", json!(1)),
        (&ids.list_id, "/sign_up/own_note", json!("两斤")),
    ] {
        wait_for_field(
            villager,
            &format!("/v1/entries/{entry_id}"),
            pointer,
            expected,
        );
    }
    let error = villager.run_failing_command(&["message", "send", &ids.group_id, "more"]);
    assert!(error.contains(MUTE_REASON), "{error}");
    assert_content(open_blob(villager, &ids.blob_id), GROUP_FILE_CONTENT);
}

#[test]
fn content_is_stored_compressed() {
    let release = Release::extract(RELEASE_NAME);
    let database = fs::read(release.get_path("community-relay/store.sqlite")).unwrap();
    assert_eq!(find_bytes(&database, OFFICIAL_POST.as_bytes()), None);
    let relay = release.start_upgraded_node("community-relay");
    let posts = relay.list_all("/v1/community/posts", "posts");
    assert!(posts.iter().any(|post| post["text"] == OFFICIAL_POST));
}

#[test]
fn community_opens_unchanged_and_keeps_working() {
    let release = Release::extract(RELEASE_NAME);
    let ids = &release.manifest.community;
    let [relay, office, villager] = ["community-relay", "office", "villager"].map(|name| {
        let node = release.start_upgraded_node(name);
        assert_responses(&release, name, &node);
        node
    });
    wait_for_villager_state(&villager, ids);
    let reports = office.get(&format!("/v1/groups/{}/reports", ids.group_id));
    assert_eq!(reports["reports"][0]["reason"], "诈骗");

    connect_nodes(&relay, &[&office, &villager]);
    wait_for_unsent_entries(&villager, ids);
    run_message_command(
        &office,
        &["mute-member", &ids.group_id, &ids.villager_id, "--undo"],
    );
    wait_for_field(
        &villager,
        &format!("/v1/groups/{}", ids.group_id),
        "/can_post",
        json!(true),
    );
    drop(villager);

    let newcomer = TestNode::start_device(&[&relay]);
    newcomer.run_text_command(&["community", "enrol", &ids.unused_card_code]);
    newcomer.wait_for_group_state(&ids.group_id, "member");
    wait_for_unsent_entries(&newcomer, ids);
    wait_for_field(
        &newcomer,
        &format!("/v1/entries/{}", ids.poll_id),
        "/poll/voter_count",
        json!(1),
    );
    wait_until("the newcomer has the file's message", || {
        (newcomer.list_texts(&format!("group_id={}", ids.group_id))).contains(&"prices".into())
    });
    assert_content(open_blob(&newcomer, &ids.blob_id), GROUP_FILE_CONTENT);
}

#[test]
fn office_backup_restores_and_catches_up() {
    let release = Release::extract(RELEASE_NAME);
    let mut restored = release.restore_node("office-backup");
    restored.restart();
    assert_responses(&release, "office-backup", &restored);
    let [relay, villager] =
        ["community-relay", "villager"].map(|name| release.start_upgraded_node(name));
    let path = release.get_path(BUNDLE_FILE_NAME);
    villager.run_json_command(&["bundle", "import", path.to_str().unwrap()]);
    wait_for_unsent_entries(&villager, &release.manifest.community);
    connect_nodes(&relay, &[&restored, &villager]);
    wait_for_unsent_entries(&restored, &release.manifest.community);
}

#[test]
fn rebuild_keeps_the_records_the_mute_and_the_chat_settings() {
    let release = Release::extract(RELEASE_NAME);
    let mut villager = release.start_upgraded_node("villager");
    rebuild_store(&mut villager);
    wait_for_villager_state(&villager, &release.manifest.community);
}
