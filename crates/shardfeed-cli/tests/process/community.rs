//! An office enrols its members from the command line.

use std::fs;

use serde_json::Value;

use crate::harness::{TestNode, get_string, wait_until};

/// `姓名,村`, `李小梅,青山村` and `<b>,青山村` as Excel saves them in Chinese.
const GBK_REGISTER: &[u8] = b"\xd0\xd5\xc3\xfb,\xb4\xe5\r\n\xc0\xee\xd0\xa1\xc3\xb7,\xc7\xe0\xc9\xbd\xb4\xe5\r\n<b>,\xc7\xe0\xc9\xbd\xb4\xe5\r\n";

fn find_card(office: &TestNode, name: &str) -> Value {
    office.run_json_command(&["card", "list", "--search", name])["cards"][0].take()
}

#[test]
fn imported_card_enrols_a_member_until_it_is_withdrawn() {
    let relay = TestNode::start_relay(&[]);
    let office = TestNode::start_device(&[&relay]);
    let directory = tempfile::tempdir().unwrap();
    let [register_path, sheet_directory] = ["register.csv", "sheets"]
        .map(|name| directory.path().join(name).to_str().unwrap().to_owned());
    fs::write(&register_path, GBK_REGISTER).unwrap();
    let group_id = office.create_group("村民群");
    for arguments in [
        &["community", "create", "五羊合作社"][..],
        &[
            "community",
            "add-relay",
            &relay.get_user_id(),
            &relay.address(),
        ],
        &["card", "import", &register_path],
        &["community", "open-group", &group_id, "青山村"],
        &["card", "poster", "青山村", "20"],
    ] {
        office.run_text_command(arguments);
    }
    let printed = office.run_json_command(&["card", "print", &sheet_directory]);
    let sheet = fs::read_to_string(printed["files"][0].as_str().unwrap()).unwrap();
    assert_eq!(sheet.matches("<svg").count(), 3);
    assert!(sheet.contains("李小梅") && sheet.contains("&lt;b&gt;"));

    let (member, card) = (TestNode::start(&[]), find_card(&office, "小梅"));
    member.run_text_command(&["community", "enrol", &get_string(&card, "code")]);
    member.wait_for_group_state(&group_id, "member");
    let summary = member.run_text_command(&["community", "show"]);
    assert!(summary.contains("enrolled"), "{summary}");
    let member_id = member.get_user_id();
    wait_until("the office knows the member", || {
        find_card(&office, "小梅")["uses"][0]["user_id"] == *member_id
            && (office.run_text_command(&["community", "who", &member_id])).contains("李小梅")
    });

    office.run_text_command(&["card", "withdraw", &get_string(&card, "card_id")]);
    member.wait_for_group_state(&group_id, "excluded");
    let message = member.run_failing_command(&["card", "import", &register_path]);
    assert!(message.contains("has not created a community"), "{message}");
}
