//! An office enrols its members from the command line.

use std::fs;

use serde_json::Value;

use crate::harness::{TestNode, get_string, wait_until};

/// `姓名,村`, `李小梅,青山村` and `<b>,青山村` as Excel saves them in Chinese.
const GBK_REGISTER: &[u8] = b"\xd0\xd5\xc3\xfb,\xb4\xe5\r\n\xc0\xee\xd0\xa1\xc3\xb7,\xc7\xe0\xc9\xbd\xb4\xe5\r\n<b>,\xc7\xe0\xc9\xbd\xb4\xe5\r\n";

pub(crate) fn find_card(office: &TestNode, name: &str) -> Value {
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

#[test]
fn a_bundle_carries_a_warning_and_its_all_clear_to_a_member_who_was_never_online() {
    let relay = TestNode::start_relay(&[]);
    let [office, head] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    office.run_text_command(&["community", "create", "五羊合作社"]);
    relay.run_text_command(&["relay", "join", &office.get_user_id()]);
    office.run_text_command(&["community", "village", "青山村"]);
    let poster = office.run_json_command(&["card", "poster", "青山村", "20"]);
    let (member, head_id) = (TestNode::start(&[]), head.get_user_id());
    for node in [&head, &member] {
        node.run_text_command(&["community", "enrol", &get_string(&poster, "code")]);
    }
    let appointment = [
        "community",
        "add-officer",
        &head_id,
        "王大山",
        "村主任",
        "--village",
        "青山村",
    ];
    office.run_text_command(&appointment);
    wait_until("the head may post", || {
        head.get("/v1/community/channels")["channels"][1]["can_post"] == true
    });
    let message = head.run_failing_command(&["channel", "warn", "撤离"]);
    assert!(message.contains("no officer"), "{message}");
    head.run_text_command(&["channel", "post", "明天开会", "--village", "青山村"]);
    let warning = head.run_json_command(&["channel", "warn", "撤离", "--village", "青山村"]);
    let warning_id = get_string(&warning, "entry_id");

    let directory = tempfile::tempdir().unwrap();
    let carry_bundle = |name: &str| {
        let path = directory.path().join(name).to_str().unwrap().to_owned();
        head.run_text_command(&["bundle", "export", &path]);
        member.run_text_command(&["bundle", "import", &path]);
        member.run_text_command(&["channel", "posts", "--unread"])
    };
    let posts = carry_bundle("first");
    assert!(
        posts.contains("WARNING, issued") && posts.contains("明天开会"),
        "{posts}"
    );
    assert!(
        member
            .run_text_command(&["alerts"])
            .contains("王大山: 撤离")
    );
    head.run_text_command(&["channel", "all-clear", &warning_id, "解除"]);
    let posts = carry_bundle("second");
    assert!(
        posts.contains("ALL CLEAR") && posts.contains("ENDED"),
        "{posts}"
    );
    member.run_text_command(&["channel", "read", &warning_id]);
    assert_eq!(
        member.run_json_command(&["channel", "list"])["channels"][1]["unread_count"],
        2
    );
}

#[test]
fn relays_join_with_codes_and_one_retires() {
    let mut old = TestNode::new(&[]);
    let office = TestNode::start(&[]);
    office.run_text_command(&["community", "create", "五羊合作社"]);
    let set_up_relay = |relay: &mut TestNode| {
        let code = office.run_text_command(&["relay", "code"]);
        let address = relay.address();
        relay.run_text_command(&[
            "relay",
            "setup",
            "--public-address",
            &address,
            "--join",
            code.trim(),
        ]);
        relay.restart();
        (relay.get_user_id(), code)
    };
    let wait_for_relays = |count| {
        wait_until("the relays are listed and have reported", || {
            let relays = office.get("/v1/community/relays")["relays"].take();
            let relays = relays.as_array().unwrap();
            relays.len() == count && relays.iter().all(|relay| relay["is_silent"] == false)
        })
    };
    let (old_id, _) = set_up_relay(&mut old);
    // The first code names no relay.
    office.run_text_command(&["peer", "add", &old.address()]);
    wait_for_relays(1);
    let mut new = TestNode::new(&[]);
    let (new_id, used_code) = set_up_relay(&mut new);
    wait_for_relays(2);
    let table = office.run_text_command(&["relay", "list"]);
    assert!(
        table.contains(&new.address()) && table.contains(env!("CARGO_PKG_VERSION")),
        "{table}"
    );

    let copy = TestNode::start_relay(&[]);
    // The command succeeds only if the records are late, and then says so.
    let output = copy.run_command(&["relay", "join", used_code.trim()]);
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let expected = match output.status.success() {
        true => "The code is not checked yet",
        false => "the code has been used",
    };
    assert!(text.contains(expected), "{text}");
    wait_until("doctor reports the used code", || {
        String::from_utf8_lossy(&copy.run_command(&["doctor"]).stdout)
            .contains("code has been used")
    });
    drop(copy);

    old.run_text_command(&["storage", "limit", "--admitted-only"]);
    let outsider = TestNode::start_device(&[&old]);
    wait_until("the outsider is told why", || {
        let report = outsider.run_command(&["doctor"]).stdout;
        String::from_utf8_lossy(&report).contains("takes no posts, searches or invitations")
    });
    let retire = ["relay", "retire", &old_id, "--successor", &new_id];
    assert!(office.run_text_command(&retire).contains("Keep it running"));
    drop(outsider);
    wait_until("the relay is safe to unplug", || {
        office.run_text_command(&retire).contains("safe to unplug")
    });
    assert_eq!(office.get("/v1/peers")["peers"][0]["user_id"], *new_id);
}
