//! The delivery state that a departed member, an excluded user, and a retired or revoked device show.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::feed::{PageRequest, TimelineQuery};
use shardfeed_node::app::groups::{GroupState, WaitingFor};
use shardfeed_node::testing::NodeIndex;

use crate::groups::devices::revoke_device;
use crate::groups::files::{PHOTO_BYTES, Visibility};
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

/// Includes several removal checks.
const REPETITION_TIMEOUT: Duration = Duration::from_mins(20);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Label {
    StoredElsewhere,
    ReceiptWithdrawn,
    OnlyCopy,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Removal {
    Retirement,
    Revocation,
    Exclusion,
}

/// Lists the labels of the messages on `node`, oldest first.
fn list_labels(fixture: &mut Fixture, node: NodeIndex) -> Vec<Label> {
    let timeline = fixture.call(node, |app, group_id| {
        let query = TimelineQuery {
            group_id: Some(group_id),
            ..TimelineQuery::default()
        };
        app.list_timeline(&query, &PageRequest::default())
    });
    (timeline.entries.iter().rev())
        .map(|entry| match entry {
            _ if entry.stored_elsewhere => Label::StoredElsewhere,
            _ if entry.is_receipt_withdrawn => Label::ReceiptWithdrawn,
            _ => Label::OnlyCopy,
        })
        .collect()
}

fn restart_node(fixture: &mut Fixture, node: NodeIndex) {
    let store = fixture.network.stop_node(node);
    fixture.network.start_node(node, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
}

#[test]
fn last_departed_member_withdraws_the_receipts_of_the_mirror() {
    let mut fixture = Fixture::new(1);
    fixture.add_left_mirror();
    fixture.send_message(FOUNDER, "note");
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.send_message(FOUNDER, "unsent");
    fixture.call(FOUNDER, App::leave_group);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.wait_for_value(None, |fixture| fixture.get_view(LEFT_RELAY));
    restart_node(&mut fixture, FOUNDER);
    assert_eq!(
        list_labels(&mut fixture, FOUNDER),
        [
            Label::ReceiptWithdrawn,
            Label::ReceiptWithdrawn,
            Label::OnlyCopy
        ]
    );
}

#[test]
fn departed_member_withdraws_its_receipt_when_it_learns_that_no_member_remains() {
    let mut fixture = Fixture::new(2);
    let departed_member = fixture.add_member(LEFT_RELAY);
    fixture.send_message(departed_member, "note");
    fixture.call(departed_member, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        list_labels(&mut fixture, departed_member),
        [Label::StoredElsewhere]
    );
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.network.run_for(REPETITION_TIMEOUT);
    assert_eq!(
        list_labels(&mut fixture, departed_member),
        [Label::ReceiptWithdrawn]
    );
}

#[test]
fn receipt_of_a_handover_confirms_a_departed_members_file() {
    for is_sent_offline in [false, true] {
        let mut fixture = Fixture::new(3);
        let phone = fixture.add_member(LEFT_RELAY);
        let tablet = fixture.link_device(phone, LEFT_RELAY);
        let offline_nodes = if is_sent_offline { [phone] } else { [FOUNDER] };
        fixture.disconnect_nodes(&offline_nodes);
        fixture.attach_file(phone, Visibility::Group, PHOTO_BYTES);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(phone, App::leave_group);
        fixture.reconnect_nodes(&offline_nodes);
        fixture.wait_for_state(tablet, GroupState::Left);
        let holder_count = if is_sent_offline { 1 } else { 2 };
        for &node in &[phone, tablet][..holder_count] {
            assert_eq!(list_labels(&mut fixture, node), [Label::StoredElsewhere]);
            restart_node(&mut fixture, node);
            assert_eq!(list_labels(&mut fixture, node), [Label::StoredElsewhere]);
        }
    }
}

#[test]
fn receipt_of_a_member_that_joined_later_confirms_a_departed_members_file() {
    let mut fixture = Fixture::new(5);
    let departed_member = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[departed_member]);
    let file = fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES);
    fixture.call(departed_member, App::leave_group);
    let newcomer = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.reconnect_nodes(&[departed_member]);
    assert_eq!(
        list_labels(&mut fixture, departed_member),
        [Label::StoredElsewhere]
    );
    restart_node(&mut fixture, departed_member);
    assert_eq!(
        list_labels(&mut fixture, departed_member),
        [Label::StoredElsewhere]
    );
    fixture.network.stop_node(departed_member);
    fixture.assert_readable(newcomer, &file);
}

fn check_delivery_state_after(removal: Removal) {
    let mut fixture = Fixture::new(4);
    let phone = fixture.add_member(LEFT_RELAY);
    let tablet = fixture.link_device(phone, LEFT_RELAY);
    fixture.disconnect_nodes(&[tablet]);
    fixture.send_message(tablet, "unsent");
    let file = fixture.attach_file(tablet, Visibility::Group, PHOTO_BYTES);
    let entry_ids = Vec::from_iter((fixture.list_entries(tablet).iter()).map(|item| item.entry_id));
    let device_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
    match removal {
        Removal::Retirement => fixture.call(phone, |app, _| app.retire_device(device_id)),
        Removal::Revocation => revoke_device(&mut fixture, phone, tablet),
        Removal::Exclusion => fixture.call_with_user(FOUNDER, App::exclude_member, phone),
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.reconnect_nodes(&[tablet]);
    if removal != Removal::Retirement {
        // Before the decision, no member stores the file or passes the messages on when it leaves.
        assert_eq!(list_labels(&mut fixture, tablet), [Label::OnlyCopy; 2]);
    }
    if removal == Removal::Revocation {
        let waiting_for = fixture.get_view(tablet).unwrap().waiting_for;
        assert_eq!(waiting_for, Some(WaitingFor::Delivery));
        fixture.call(phone, |app, _| app.keep_late_entries(&entry_ids));
    } else if removal == Removal::Exclusion {
        fixture.call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
    }
    fixture.network.run_for(REPETITION_TIMEOUT);
    restart_node(&mut fixture, tablet);
    assert_eq!(
        list_labels(&mut fixture, tablet),
        [Label::StoredElsewhere; 2]
    );
    let view = fixture.get_view(tablet).unwrap();
    assert_eq!(
        (view.can_post, view.can_invite, view.waiting_for),
        (false, false, None)
    );
    fixture.network.stop_node(tablet);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn retired_device_shows_the_delivery_of_its_messages() {
    check_delivery_state_after(Removal::Retirement);
}

#[test]
fn revoked_device_shows_the_delivery_of_kept_messages() {
    check_delivery_state_after(Removal::Revocation);
}

#[test]
fn excluded_user_shows_the_delivery_of_kept_messages() {
    check_delivery_state_after(Removal::Exclusion);
}

#[test]
fn kept_message_is_stored_elsewhere_while_another_is_undecided() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[member]);
    fixture.send_message(member, "kept");
    fixture.attach_file(member, Visibility::Group, PHOTO_BYTES);
    let entry_ids = [fixture.list_entries(member)[1].entry_id];
    fixture.send_message(member, "undecided");
    fixture.call_with_user(FOUNDER, App::exclude_member, member);
    fixture.reconnect_nodes(&[member]);
    fixture.call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
    fixture.wait_for_value(2, |fixture| fixture.list_entries(FOUNDER).len());
    fixture.network.run_for(REPETITION_TIMEOUT);
    restart_node(&mut fixture, member);
    assert_eq!(
        list_labels(&mut fixture, member),
        [
            Label::StoredElsewhere,
            Label::StoredElsewhere,
            Label::OnlyCopy
        ]
    );
}
