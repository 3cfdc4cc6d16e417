//! A recovered device that refuses the only member that it reaches.

use serde_json::json;

use crate::harness::{TestNode, wait_until};

#[test]
fn command_line_names_the_refused_user_and_joins_through_it() {
    let relay = TestNode::start_relay(&[]);
    let [mut phone, mut member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let (group_id, member_id) = (phone.create_group("growers"), member.get_user_id());
    phone.add_member(&group_id, &member);
    member.send_message(&group_id, "history");
    member.stop();
    phone.run_json_command(&["group", "exclude", &group_id, &member_id]);
    // The keyring has the exclusion, and reaches the relay no later than this post.
    phone.publish_post("last");
    relay.wait_for_texts("purpose=posts", &["last"]);
    let phrase = phone.get("/v1/recovery-phrase")["phrase"].clone();
    phone.stop();
    let recovered = TestNode::start_device(&[&relay]);
    recovered.post("/v1/devices/join", json!({"phrase": phrase}));
    recovered.wait_for_group_state(&group_id, "joining");
    member.restart();
    wait_until("the recovered device names the member", || {
        let text = recovered.run_text_command(&["group", "show", &group_id]);
        text.contains(&format!("{member_id}  user_removed"))
    });
    recovered.run_json_command(&["group", "join-through", &group_id, &member_id]);
    recovered.wait_for_texts(&format!("group_id={group_id}"), &["history"]);
}
