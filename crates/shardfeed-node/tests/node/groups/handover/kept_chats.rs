//! Leaving keeps the chat, and deleting it is a separate setting.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, WaitingFor};
use shardfeed_node::testing::NodeIndex;

use crate::groups::files::{PHOTO_BYTES, Visibility};
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use crate::groups::mirror_refills::{copy_store, replace_store};

impl Fixture {
    #[track_caller]
    fn wait_for_reason(&mut self, node: NodeIndex, expected: Option<WaitingFor>) {
        self.wait_for_value(expected, |fixture| {
            fixture.get_view(node).unwrap().waiting_for
        });
    }

    /// Counts the bytes that `node` sends within the next hour.
    fn count_hourly_bytes(&mut self, node: NodeIndex) -> u64 {
        let previous = self.network.get_engine(node).get_traffic().bytes_sent;
        self.network.run_for(Duration::from_hours(1));
        self.network.get_engine(node).get_traffic().bytes_sent - previous
    }
}

#[test]
fn every_device_of_a_departed_member_keeps_the_chat_read_only() {
    let mut fixture = Fixture::new(1);
    let phone = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(phone, RIGHT_RELAY);
    let file = fixture.attach_file(phone, Visibility::Group, PHOTO_BYTES);
    fixture.send_message(FOUNDER, "before");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let expected = fixture.list_texts(FOUNDER);
    fixture.call(phone, App::leave_group);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.send_message(FOUNDER, "after");
    fixture.network.run_for(Duration::from_hours(1));
    for node in [phone, laptop] {
        let store = fixture.network.stop_node(node);
        fixture.network.start_node(node, store).unwrap();
        assert_eq!(fixture.list_texts(node), expected);
        let view = fixture.get_view(node).unwrap();
        assert_eq!(
            (view.state, view.can_post, view.is_deleted, view.waiting_for),
            (GroupState::Left, false, false, None)
        );
    }
    fixture.assert_readable(phone, &file);
}

#[test]
fn deleting_a_left_chat_reaches_a_device_that_was_offline() {
    for is_invited_again in [false, true] {
        let mut fixture = Fixture::new(2);
        let phone = fixture.add_member(LEFT_RELAY);
        let laptop = fixture.link_device(phone, LEFT_RELAY);
        fixture.send_message(FOUNDER, "before");
        fixture.wait_for_texts(laptop, &["before"]);
        fixture.call(phone, App::leave_group);
        fixture.disconnect_nodes(&[phone]);
        fixture.call(phone, App::delete_chat);
        if is_invited_again {
            fixture.call_with_user(FOUNDER, App::invite_member, phone);
            fixture.wait_for_state(laptop, GroupState::Invited);
        }
        fixture.disconnect_nodes(&[laptop]);
        fixture.reconnect_nodes(&[phone]);
        fixture.wait_for_texts(laptop, &["before"]);
        fixture.reconnect_nodes(&[laptop]);
        for node in [phone, laptop] {
            fixture.wait_until_purged(node);
            let state = fixture.get_view(node).map(|view| view.state);
            assert_eq!(state, is_invited_again.then_some(GroupState::Invited));
        }
    }
}

#[test]
fn deleted_chat_needs_new_receipts_and_is_listed_until_then() {
    let mut fixture = Fixture::new(3);
    let departed_member = fixture.add_member(RIGHT_RELAY);
    fixture.send_message(departed_member, "last");
    fixture.call(departed_member, App::leave_group);
    fixture.wait_for_reason(departed_member, None);
    fixture.start_partition();
    fixture.call(departed_member, App::delete_chat);
    fixture.assert_handing_over(departed_member);
    assert!(fixture.get_view(departed_member).unwrap().is_deleted);
    fixture.end_partition();
    fixture.wait_until_purged(departed_member);
    assert_eq!(fixture.get_view(departed_member), None);
}

#[test]
fn departed_members_message_is_stored_elsewhere_only_after_a_receipt() {
    for is_last_member in [false, true] {
        let mut fixture = Fixture::new(4);
        let departed_member = fixture.add_member(RIGHT_RELAY);
        if is_last_member {
            fixture.call(FOUNDER, App::leave_group);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.start_partition();
        fixture.send_message(departed_member, "last");
        fixture.call(departed_member, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert!(!fixture.is_last_message_stored(departed_member));
        fixture.wait_for_reason(
            departed_member,
            (!is_last_member).then_some(WaitingFor::Delivery),
        );
        fixture.end_partition();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(
            fixture.is_last_message_stored(departed_member),
            !is_last_member
        );
        fixture.wait_for_reason(departed_member, None);
    }
}

#[test]
fn repeated_offer_refills_a_restored_member_with_the_files_too() {
    let mut fixture = Fixture::new(5);
    let departed_member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let backup = copy_store(&mut fixture, FOUNDER);
    let file = fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES);
    fixture.call(departed_member, App::leave_group);
    fixture.wait_for_reason(departed_member, None);
    fixture.network.run_for(Duration::from_mins(10));
    let expected = fixture.list_texts(FOUNDER);
    replace_store(&mut fixture, FOUNDER, backup);
    assert_ne!(fixture.list_texts(FOUNDER), expected);
    fixture.network.run_for(Duration::from_mins(20));
    assert_eq!(fixture.list_texts(FOUNDER), expected);
    fixture.network.stop_node(departed_member);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn departed_members_of_an_empty_group_become_idle() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.send_message(FOUNDER, "last");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let nodes = [FOUNDER, laptop, member];
    let idle_bytes = nodes.map(|node| fixture.count_hourly_bytes(node));
    for node in [FOUNDER, member] {
        fixture.call(node, App::leave_group);
    }
    fixture.network.run_for(Duration::from_hours(10));
    for (node, idle_bytes) in nodes.into_iter().zip(idle_bytes) {
        let byte_count = fixture.count_hourly_bytes(node);
        println!("{node:?}: {byte_count} bytes, and {idle_bytes} as a member");
        assert!(byte_count < 2 * idle_bytes);
        fixture.wait_for_texts(node, &["last"]);
    }
}

#[test]
fn declining_an_invitation_keeps_the_earlier_history() {
    let mut fixture = Fixture::new(8);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.send_message(member, "before");
    fixture.call(member, App::leave_group);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.wait_for_state(member, GroupState::Invited);
    fixture.call(member, App::decline_invitation);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.wait_for_texts(member, &["before"]);
}

#[test]
fn departed_member_deletes_its_message_on_the_members() {
    let mut fixture = Fixture::new(7);
    let departed_member = fixture.add_member(LEFT_RELAY);
    fixture.send_message(departed_member, "regretted");
    fixture.call(departed_member, App::leave_group);
    fixture.assert_agreement(&[FOUNDER]);
    let entry_id = fixture.list_entries(FOUNDER)[0].entry_id;
    fixture.call(departed_member, |app, _| app.delete_entry(entry_id));
    for node in [departed_member, FOUNDER] {
        fixture.wait_for_texts(node, &[]);
    }
}

#[test]
fn former_members_deletion_reaches_its_users_other_device() {
    for (is_excluded, is_author_deleting) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        let mut fixture = Fixture::new(7);
        let phone = fixture.add_member(LEFT_RELAY);
        let tablet = fixture.link_device(phone, RIGHT_RELAY);
        fixture.send_message(phone, "regretted");
        for node in [tablet, FOUNDER] {
            fixture.wait_for_texts(node, &["regretted"]);
        }
        let user_id = fixture.call(phone, |app, _| Ok(app.get_user_id()));
        match is_excluded {
            true => fixture.call(FOUNDER, |app, group_id| {
                app.exclude_member(group_id, user_id)
            }),
            false => fixture.call(phone, App::leave_group),
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.wait_for_texts(tablet, &["regretted"]);
        let entry_id = fixture.list_entries(FOUNDER)[0].entry_id;
        let deleter = if is_author_deleting { phone } else { tablet };
        fixture.call(deleter, |app, _| app.delete_entry(entry_id));
        for node in [phone, tablet, FOUNDER] {
            fixture.wait_for_texts(node, &[]);
        }
    }
}
