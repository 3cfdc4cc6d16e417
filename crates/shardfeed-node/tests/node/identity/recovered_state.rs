//! Read state and group properties after a recovery.

use shardfeed_node::App;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::GroupUpdate;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn recovery_keeps_the_read_state_from_before_the_default_mirror() {
    let mut fixture = Fixture::new(1);
    let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
    fixture.send_message(FOLLOWER, group_id, "message");
    fixture.run_sync();
    fixture.call(PRIMARY, |app| app.mark_read(group_id));
    fixture.call(PRIMARY, App::mark_notifications_read);
    fixture.set_default_mirror(PRIMARY);
    fixture.sync_and_disconnect(&[PRIMARY]);
    let (recovered, page) = (fixture.start_recovery(), PageRequest::default());
    fixture.connect_and_sync(recovered, RELAY);
    assert_eq!(fixture.list_messages(recovered, group_id), ["message"]);
    let unread = fixture.call(recovered, |app| app.list_unread(&page));
    assert!(unread.groups.iter().all(|group| group.unread_count == 0));
    let list = fixture.call(recovered, |app| app.list_notifications(&page));
    assert_eq!(
        Vec::from_iter(list.notifications.iter().map(|item| item.is_unread)),
        [false]
    );
}

#[test]
fn restarted_group_keeps_its_name_and_its_posting_restriction() {
    let mut fixture = Fixture::new(2);
    let group_id = fixture.create_group(PRIMARY, &[]);
    for name in ["second", "final"] {
        let update = GroupUpdate {
            name: Some(name.into()),
            only_admins_post: Some(true),
        };
        fixture.call(PRIMARY, |app| app.update_group(group_id, &update));
    }
    fixture.sync_and_disconnect(&[PRIMARY]);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.add_member(group_id, recovered, FOLLOWER);
    for node in [recovered, FOLLOWER] {
        let group = fixture.call(node, |app| app.get_group(group_id));
        assert_eq!(
            (group.name.as_str(), group.only_admins_post),
            ("final", true)
        );
    }
}

#[test]
fn confirmed_device_shares_what_it_read_during_its_suspension() {
    let mut fixture = Fixture::new(3);
    let tablet = fixture.pair_device();
    let (tablet_id, group_id) = (
        fixture.get_device_id(tablet),
        fixture.create_group(FOLLOWER, &[PRIMARY]),
    );
    fixture.send_message(FOLLOWER, group_id, "message");
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.revoke_device(recovered, PRIMARY);
    fixture.network.run_for(std::time::Duration::from_secs(2));
    fixture.call(tablet, |app| app.mark_read(group_id));
    fixture.call(recovered, |app| app.confirm_device(tablet_id));
    fixture.run_sync();
    let unread = fixture.call(recovered, |app| app.list_unread(&PageRequest::default()));
    assert!(unread.groups.iter().all(|group| group.unread_count == 0));
}
