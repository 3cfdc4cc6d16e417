//! The feed of alerts.

use std::time::Duration;

use serde_json::{Value, json};
use shardfeed_core::Hash;
use shardfeed_node::app::alerts::{AlertKind, AlertList, AlertSettings};
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, PathConditions};
use shardfeed_node::{App, Event};

use super::chat_settings::set_muted;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};

/// A client that reads the feed after each `alerts` event, and only then.
struct Client {
    node: NodeIndex,
    cursor: Option<String>,
}

impl Client {
    #[track_caller]
    fn start(fixture: &mut Fixture, node: NodeIndex) -> Self {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let mut client = Self { node, cursor: None };
        assert!(client.read_list(fixture).alerts.is_empty());
        client
    }

    fn read_list(&mut self, fixture: &mut Fixture) -> AlertList {
        let list = fixture.call(self.node, |app, _| app.list_alerts(self.cursor.take()));
        self.cursor = Some(list.cursor.clone());
        list
    }

    fn read_changes(&mut self, fixture: &mut Fixture) -> Vec<String> {
        let list = self.read_list(fixture);
        let alerts = list.alerts.iter().map(|alert| {
            let text = alert.preview.as_ref().and_then(|preview| {
                (preview.edited_text.clone()).or_else(|| preview.entry.as_ref().map(read_text))
            });
            let text = text.unwrap_or_default();
            let suffix = if alert.is_new { "" } else { " (corrected)" };
            format!("{:?} {} {text:.20}{suffix}", alert.kind, alert.unread_count)
        });
        alerts
            .chain(list.withdrawn_ids.iter().map(|_| "withdrawn".into()))
            .collect()
    }

    /// Asserts all changes that the client reads within the delivery timeout.
    #[track_caller]
    fn assert_changes(&mut self, fixture: &mut Fixture, expected: &[&str]) {
        let (deadline, mut changes) = (
            fixture.network.get_elapsed_time() + DELIVERY_TIMEOUT,
            Vec::new(),
        );
        while fixture.network.get_elapsed_time() < deadline {
            fixture.network.run_for(Duration::from_millis(100));
            if fixture
                .network
                .take_events(self.node)
                .contains(&Event::Alerts)
            {
                changes.extend(self.read_changes(fixture));
            }
        }
        assert_eq!(changes, expected);
        assert_eq!(self.read_changes(fixture), [""; 0]);
    }
}

pub(super) fn publish_content(fixture: &mut Fixture, node: NodeIndex, content: Value) -> Hash {
    let entry = NewEntry::new(Audience::Group(fixture.group_id), &content);
    fixture
        .call(node, |app, _| app.publish_entry(&entry))
        .entry_id
}

/// Returns a fixture with a second member, and the founder's client.
fn create_fixture(seed: u64) -> (Fixture, NodeIndex, Client) {
    let mut fixture = Fixture::new(seed);
    let member = fixture.add_member(RIGHT_RELAY);
    let client = Client::start(&mut fixture, FOUNDER);
    (fixture, member, client)
}

#[test]
fn each_message_alerts_once_also_across_a_crash() {
    let (mut fixture, member, mut client) = create_fixture(1);
    fixture.send_message(member, "first");
    client.assert_changes(&mut fixture, &["Message 1 first"]);
    let store = fixture.network.crash_node(FOUNDER);
    fixture.network.start_node(FOUNDER, store).unwrap();
    assert_eq!(client.read_changes(&mut fixture), [""; 0]);
    fixture.send_message(member, "second");
    client.assert_changes(&mut fixture, &["Message 2 second"]);
}

#[test]
fn feed_is_idle_without_a_client_and_then_lists_what_is_unread() {
    let mut fixture = Fixture::new(2);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.send_message(member, "first");
    fixture.send_message(member, "second");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(
        !fixture
            .network
            .take_events(FOUNDER)
            .contains(&Event::Alerts)
    );
    let mut client = Client {
        node: FOUNDER,
        cursor: None,
    };
    assert_eq!(client.read_changes(&mut fixture), ["Message 2 second"]);
}

#[test]
fn cursor_from_a_first_read_during_a_catch_up_stays_valid() {
    for delay_ms in (0..200).step_by(20) {
        let mut fixture = Fixture::new(13);
        let member = fixture.add_member(RIGHT_RELAY);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.connect(FOUNDER, LEFT_RELAY);
        fixture.network.run_for(Duration::from_millis(delay_ms));
        let (node, cursor) = (FOUNDER, None);
        let mut client = Client { node, cursor };
        assert!(client.read_list(&mut fixture).is_snapshot);
        publish_content(&mut fixture, member, json!({"text": "open"}));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let list = client.read_list(&mut fixture);
        assert_eq!(
            (list.is_snapshot, list.alerts.len()),
            (false, 1),
            "delay_ms {delay_ms}"
        );
    }
}

#[test]
fn cursor_from_before_a_rebuild_gets_a_snapshot() {
    let (mut fixture, member, mut client) = create_fixture(3);
    fixture.send_message(member, "first");
    client.assert_changes(&mut fixture, &["Message 1 first"]);
    fixture.network.restart_node_after_rebuild(FOUNDER).unwrap();
    let list = client.read_list(&mut fixture);
    assert_eq!((list.is_snapshot, list.alerts.len()), (true, 1));
}

#[test]
fn own_blocked_and_control_entries_raise_no_alert() {
    let (mut fixture, member, mut client) = create_fixture(4);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let blocked = fixture.add_member(RIGHT_RELAY);
    fixture.call_with_user(FOUNDER, |app, _, user_id| app.block_user(user_id), blocked);
    let user_id = fixture.get_user_id(FOUNDER);
    publish_content(
        &mut fixture,
        blocked,
        json!({"text": "blocked", "mentions": [user_id]}),
    );
    let entry_id = publish_content(&mut fixture, laptop, json!({"text": "own"}));
    publish_content(&mut fixture, member, json!({"target": entry_id}));
    publish_content(&mut fixture, member, json!({"temperature": 21}));
    super::chats::set_name(&mut fixture, member, "Lan");
    client.assert_changes(&mut fixture, &[]);
}

#[test]
fn message_that_races_with_its_authors_exclusion_alerts_only_once_it_is_kept() {
    let (mut fixture, member, mut client) = create_fixture(5);
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, member);
    fixture.send_message(member, "undecided");
    fixture.end_partition();
    client.assert_changes(&mut fixture, &[]);
    let late = fixture.call(FOUNDER, |app, id| {
        app.list_late_messages(id, &PageRequest::default())
    });
    let entry_ids = [late.entries[0].entry.entry_id];
    fixture.call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
    client.assert_changes(&mut fixture, &["Message 1 undecided"]);
}

#[test]
fn only_a_mention_of_this_user_passes_mute() {
    let (mut fixture, member, mut client) = create_fixture(6);
    let [own_id, other_id] = [FOUNDER, member].map(|node| fixture.get_user_id(node));
    fixture.send_message(member, "before");
    client.assert_changes(&mut fixture, &["Message 1 before"]);
    set_muted(&mut fixture, FOUNDER, true);
    publish_content(
        &mut fixture,
        member,
        json!({"text": "other", "mentions": [other_id]}),
    );
    client.assert_changes(&mut fixture, &["withdrawn"]);
    publish_content(
        &mut fixture,
        member,
        json!({"text": "you", "mentions": [7, own_id]}),
    );
    fixture.send_message(member, "muted");
    client.assert_changes(&mut fixture, &["Mention 4 you"]);
    set_muted(&mut fixture, FOUNDER, false);
    client.assert_changes(&mut fixture, &[]);
    fixture.send_message(member, "after");
    client.assert_changes(&mut fixture, &["Message 5 after"]);
    client.cursor = None;
    assert_eq!(client.read_changes(&mut fixture), ["Mention 5 you"]);
}

#[test]
fn alert_is_withdrawn_when_another_device_reads_the_chat() {
    let (mut fixture, member, mut client) = create_fixture(7);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.send_message(member, "first");
    client.assert_changes(&mut fixture, &["Message 1 first"]);
    fixture.call(laptop, App::mark_read);
    client.assert_changes(&mut fixture, &["withdrawn"]);

    fixture.start_partition();
    fixture.send_message(member, "read elsewhere");
    fixture.wait_for_texts(laptop, &["first", "read elsewhere"]);
    fixture.call(laptop, App::mark_read);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    client.assert_changes(&mut fixture, &[]);
    assert_eq!(fixture.list_texts(FOUNDER).len(), 2);
}

#[test]
fn deletion_corrects_the_alert_and_then_withdraws_it() {
    let (mut fixture, member, mut client) = create_fixture(8);
    let [first_id, second_id] = ["first", "second"]
        .map(|text| publish_content(&mut fixture, member, json!({"text": text})));
    client.assert_changes(&mut fixture, &["Message 2 second"]);
    fixture.call(member, |app, _| app.delete_entry(second_id));
    client.assert_changes(&mut fixture, &["Message 1 first (corrected)"]);
    fixture.call(member, |app, _| app.delete_entry(first_id));
    client.assert_changes(&mut fixture, &["withdrawn"]);
}

#[test]
fn slow_catch_up_raises_one_summary() {
    let (mut fixture, member, mut client) = create_fixture(9);
    let user_id = fixture.get_user_id(FOUNDER);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    publish_content(
        &mut fixture,
        member,
        json!({"text": "you", "mentions": [user_id]}),
    );
    let entries = Vec::from_iter((0..600_u32).map(|index| {
        let hash_part =
            |part| shardfeed_core::crypto::compute_hash("text", &[&index.to_le_bytes(), &[part]]);
        let text = String::from_iter((0..16).map(|part| hash_part(part).to_string()));
        NewEntry::new(Audience::Group(fixture.group_id), &json!({"text": text}))
    }));
    fixture.call(member, |app, _| app.publish_entries(&entries));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let conditions = PathConditions {
        bytes_per_second: 16_000,
        ..PathConditions::default()
    };
    fixture
        .network
        .set_conditions(FOUNDER, LEFT_RELAY, conditions);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    client.assert_changes(&mut fixture, &["Mention 601 you"]);
}

#[test]
fn edit_corrects_the_alert_of_its_message() {
    let (mut fixture, member, mut client) = create_fixture(12);
    let entry_id = publish_content(&mut fixture, member, json!({"text": "at 8"}));
    client.assert_changes(&mut fixture, &["Message 1 at 8"]);
    fixture.call(member, |app, _| app.edit_message(entry_id, "at 9"));
    client.assert_changes(&mut fixture, &["Message 1 at 9 (corrected)"]);
}

#[test]
fn invitation_alerts_once_its_inviter_is_no_stranger_and_until_it_is_answered() {
    let mut fixture = Fixture::new(10);
    let invitee = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let mut client = Client::start(&mut fixture, invitee);
    fixture.send_message(FOUNDER, "history");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.wait_for_state(invitee, GroupState::Invited);
    client.assert_changes(&mut fixture, &[]);
    let inviter_id = fixture.get_user_id(FOUNDER);
    fixture.call(invitee, |app, _| app.follow_user(inviter_id, None));
    client.assert_changes(&mut fixture, &["Invitation 0 "]);
    fixture.call(invitee, App::join_group);
    client.assert_changes(&mut fixture, &["withdrawn"]);
    fixture.wait_for_texts(invitee, &["history"]);
}

#[test]
fn settings_hide_the_preview_and_silence_the_alert() {
    let (mut fixture, member, mut client) = create_fixture(11);
    let settings = AlertSettings {
        hides_previews: true,
        is_silent: true,
    };
    fixture.call(FOUNDER, |app, _| app.set_alert_settings(settings));
    fixture.send_message(member, "secret");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let alert = client.read_list(&mut fixture).alerts.remove(0);
    assert_eq!(
        (alert.kind, alert.is_new, alert.is_silent),
        (AlertKind::Message, true, true)
    );
    assert!(alert.preview.is_none());
}
