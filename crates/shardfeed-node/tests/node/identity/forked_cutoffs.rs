//! Forked logs of a revoked device.

use shardfeed_node::app::feed::{LogKind, PageRequest};
use shardfeed_node::testing::NodeIndex;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

/// Lists the sorted texts on the branches of all forked logs.
fn list_branch_texts(fixture: &mut Fixture, node: NodeIndex) -> Vec<String> {
    let (page, mut texts) = (PageRequest::default(), Vec::new());
    for fork in fixture.call(node, |app| app.list_forks(&page)).forks {
        for item in fixture
            .call(node, |app| app.list_branch_entries(fork.log_id, &page))
            .entries
        {
            texts.push(
                item.entry.parse_content()["text"]
                    .as_str()
                    .unwrap()
                    .to_owned(),
            );
        }
    }
    texts.sort();
    texts
}

#[test]
fn revocation_withdraws_no_branch_entry() {
    let mut fixture = Fixture::new(1);
    let phone = fixture.pair_device();
    let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
    let write_entries = |fixture: &mut Fixture, text| {
        fixture.publish_post(phone, text);
        fixture.send_message(phone, group_id, text);
        fixture.run_sync();
    };
    write_entries(&mut fixture, "first");
    let snapshot = fixture.copy_store(phone);
    write_entries(&mut fixture, "a");
    let later_snapshot = fixture.copy_store(phone);
    fixture.replace_store(phone, snapshot);
    write_entries(&mut fixture, "b");
    fixture.sync_and_disconnect(&[phone]);
    fixture.revoke_device(PRIMARY, phone);
    fixture.replace_store(phone, later_snapshot);
    write_entries(&mut fixture, "late");
    fixture.sync_sequentially(&[phone]);
    assert_eq!(
        list_branch_texts(&mut fixture, FOLLOWER),
        ["a", "a", "b", "b"]
    );
    assert_eq!(
        list_branch_texts(&mut fixture, PRIMARY),
        ["a", "a", "b", "b", "late"]
    );
}

#[test]
fn cutoff_selects_its_branch_in_any_order_of_arrival() {
    for (is_fork_first, has_late_entry) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut fixture = Fixture::new(2);
        let phone = fixture.pair_device();
        fixture.publish_post(phone, "a");
        fixture.run_sync();
        let snapshot = fixture.copy_store(phone);
        for text in ["b", "c"] {
            fixture.publish_post(phone, text);
        }
        fixture.sync_and_disconnect(&[PRIMARY, phone]);
        fixture.revoke_device(PRIMARY, phone);
        if !is_fork_first {
            fixture.sync_sequentially(&[PRIMARY]);
        }
        if has_late_entry {
            fixture.publish_post(phone, "late");
            fixture.sync_sequentially(&[phone]);
        }
        fixture.replace_store(phone, snapshot);
        for text in ["x", "y", "z"] {
            fixture.publish_post(phone, text);
        }
        let (newcomer, author) = (fixture.network.add_device(), fixture.author);
        fixture.call(newcomer, |app| app.follow_user(author, None));
        for node in [phone, PRIMARY, newcomer] {
            fixture.connect_and_sync(node, RELAY);
        }
        let nodes = [PRIMARY, RELAY, FOLLOWER, phone, newcomer];
        fixture.assert_view(&nodes, &["a", "b", "c"], &[LogKind::Public]);
        let holder = if is_fork_first { FOLLOWER } else { phone };
        assert_eq!(
            list_branch_texts(&mut fixture, holder).last_chunk(),
            Some(&["x", "y", "z"].map(String::from))
        );
        let texts = list_branch_texts(&mut fixture, PRIMARY);
        assert_eq!(texts.contains(&"late".into()), has_late_entry);
    }
}

#[test]
fn entry_on_an_overruled_branch_can_be_deleted() {
    let mut fixture = Fixture::new(4);
    let [phone, tablet] = [(); 2].map(|()| fixture.pair_device());
    fixture.publish_post(phone, "a");
    fixture.run_sync();
    let snapshot = fixture.copy_store(phone);
    fixture.publish_post(phone, "b");
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.revoke_device(PRIMARY, phone);
    fixture.replace_store(phone, snapshot);
    fixture.publish_post(phone, "x");
    fixture.sync_and_disconnect(&[phone]);
    fixture.connect_and_sync(PRIMARY, RELAY);
    for node in [tablet, FOLLOWER, RELAY] {
        assert_eq!(list_branch_texts(&mut fixture, node), ["x"], "{node:?}");
    }

    let page = PageRequest::default();
    let log_id = fixture.call(FOLLOWER, |app| app.list_forks(&page)).forks[0].log_id;
    let list = fixture.call(FOLLOWER, |app| app.list_branch_entries(log_id, &page));
    fixture.call(tablet, |app| {
        app.delete_entry(list.entries[0].entry.entry_id)
    });
    fixture.run_sync();
    for node in [tablet, FOLLOWER, RELAY] {
        assert_eq!(list_branch_texts(&mut fixture, node), [""; 0], "{node:?}");
    }
    fixture.assert_view(&[PRIMARY, FOLLOWER], &["a", "b"], &[LogKind::Public]);
}

#[test]
fn cutoff_selects_its_branch_of_a_message_log() {
    for is_fork_first in [false, true] {
        let mut fixture = Fixture::new(3);
        let (phone, member) = (fixture.pair_device(), fixture.network.add_device());
        fixture.network.connect(member, RELAY);
        let group_id = fixture.create_group(FOLLOWER, &[PRIMARY, member]);
        fixture.send_message(phone, group_id, "a");
        fixture.run_sync();
        let snapshot = fixture.copy_store(phone);
        fixture.send_message(phone, group_id, "b");
        fixture.sync_and_disconnect(&[PRIMARY, phone, member]);
        fixture.revoke_device(PRIMARY, phone);
        fixture.replace_store(phone, snapshot);
        fixture.send_message(phone, group_id, "x");
        fixture.connect_and_sync(phone, member);
        fixture.network.stop_node(phone);
        assert_eq!(fixture.list_messages(member, group_id), ["a"]);
        let order = if is_fork_first {
            [member, PRIMARY]
        } else {
            [PRIMARY, member]
        };
        for node in order {
            fixture.connect_and_sync(node, RELAY);
        }
        let newcomer = fixture.network.add_device();
        fixture.network.connect(newcomer, RELAY);
        fixture.add_member(group_id, FOLLOWER, newcomer);
        for node in [PRIMARY, FOLLOWER, member, newcomer] {
            assert_eq!(
                fixture.list_messages(node, group_id),
                ["a", "b"],
                "{node:?}"
            );
            let list = fixture.call(node, |app| app.list_forks(&PageRequest::default()));
            assert_eq!(list.forks.len(), 1, "{node:?}");
        }
        assert_eq!(list_branch_texts(&mut fixture, member), ["x"]);
    }
}
