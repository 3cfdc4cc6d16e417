//! Groups whose operations were lost with a device or a restore.

use shardfeed_node::app::feed::{EntryQuery, PageRequest};
use shardfeed_node::app::groups::GroupState;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn restored_device_restarts_a_group_that_its_backup_lacks() {
    for (is_secondary, is_detected) in [(false, true), (false, false), (true, true)] {
        let mut fixture = Fixture::new(1);
        let node = if is_secondary {
            fixture.pair_device()
        } else {
            PRIMARY
        };
        fixture.sync_and_disconnect(if is_secondary { &[PRIMARY] } else { &[] });
        let backup = if is_detected {
            fixture.create_backup(node)
        } else {
            fixture.copy_store(node)
        };
        let group_id = fixture.create_group(node, &[]);
        fixture.run_sync();
        fixture.replace_store(node, backup);
        fixture.run_sync();
        assert_eq!(
            fixture.get_group_state(node, group_id),
            Some(GroupState::Member)
        );
        fixture.send_message(node, group_id, "note");
        if is_secondary {
            fixture.connect_and_sync(PRIMARY, RELAY);
        }
        assert_eq!(fixture.list_messages(PRIMARY, group_id), ["note"]);
    }
}

#[test]
fn direct_chat_is_restarted_only_if_the_partner_never_joined() {
    for (is_recovery, has_joined) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut fixture = Fixture::new(2);
        fixture.run_sync();
        let (backup, partner_id) = (
            fixture.create_backup(PRIMARY),
            fixture.get_user_id(FOLLOWER),
        );
        let group_id = fixture.call(PRIMARY, |app| app.create_direct_group(partner_id, None));
        fixture.run_sync();
        if has_joined {
            fixture.call(FOLLOWER, |app| app.join_group(group_id));
        }
        fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
        let node = if is_recovery {
            fixture.start_recovery()
        } else {
            PRIMARY
        };
        fixture.replace_store(PRIMARY, backup);
        fixture.connect_and_sync(node, RELAY);
        let expected = if has_joined {
            GroupState::Joining
        } else {
            GroupState::Member
        };
        assert_eq!(fixture.get_group_state(node, group_id), Some(expected));
        fixture.call(FOLLOWER, |app| app.join_group(group_id));
        fixture.connect_and_sync(FOLLOWER, RELAY);
        fixture.send_message(node, group_id, "founder");
        fixture.send_message(FOLLOWER, group_id, "partner");
        fixture.run_sync();
        for node in [node, FOLLOWER] {
            assert_eq!(
                fixture.list_messages(node, group_id),
                ["founder", "partner"]
            );
        }
    }
}

#[test]
fn message_in_a_restarted_direct_chat_makes_no_history_late() {
    let mut fixture = Fixture::new(3);
    let partner_id = fixture.get_user_id(FOLLOWER);
    let group_id = fixture.call(PRIMARY, |app| app.create_direct_group(partner_id, None));
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    fixture.call(FOLLOWER, |app| app.join_group(group_id));
    fixture.send_message(PRIMARY, group_id, "history");
    fixture.connect_and_sync(PRIMARY, FOLLOWER);
    fixture.network.disconnect(PRIMARY, FOLLOWER);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.revoke_device(recovered, PRIMARY);
    fixture.send_message(recovered, group_id, "new");
    fixture.connect_and_sync(FOLLOWER, RELAY);
    let query = EntryQuery {
        group_id: Some(group_id),
        ..EntryQuery::default()
    };
    for node in [recovered, FOLLOWER] {
        assert_eq!(fixture.list_messages(node, group_id), ["history", "new"]);
        let page = fixture.call(node, |app| {
            app.list_entries(&query, &PageRequest::default())
        });
        assert!(page.entries.iter().all(|entry| !entry.late), "{node:?}");
    }
}
