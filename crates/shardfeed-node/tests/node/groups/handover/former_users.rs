//! A device that its user revokes after that user's departure or exclusion.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use shardfeed_core::{Hash, SeededRng};
use shardfeed_node::App;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use crate::groups::devices::revoke_device;
use crate::groups::fixture::{
    DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text,
};

/// A group with `member` and a user whose offline `tablet` has sent "sent".
struct Scenario {
    fixture: Fixture,
    member: NodeIndex,
    phone: NodeIndex,
    tablet: NodeIndex,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let mut fixture = Fixture::new(seed);
        let [member, phone] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        let tablet = fixture.link_device(phone, LEFT_RELAY);
        fixture.send_message(tablet, "sent");
        fixture.disconnect_nodes(&[tablet]);
        Self {
            fixture,
            member,
            phone,
            tablet,
        }
    }

    /// Ends the user's membership, revokes the tablet, and lets it hand over after it knows that.
    fn revoke_after_removal(&mut self, is_excluded: bool) {
        let (fixture, phone, tablet) = (&mut self.fixture, self.phone, self.tablet);
        if is_excluded {
            fixture.call_with_user(FOUNDER, App::exclude_member, phone);
            fixture.wait_for_state(phone, GroupState::Excluded);
        } else {
            fixture.call(phone, App::leave_group);
        }
        fixture.disconnect_nodes(&[FOUNDER, self.member]);
        revoke_device(fixture, phone, tablet);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.reconnect_nodes(&[tablet]);
        fixture.reconnect_nodes(&[FOUNDER]);
        fixture.network.run_for(2 * DELIVERY_TIMEOUT);
        fixture.reconnect_nodes(&[self.member]);
    }

    #[track_caller]
    fn assert_texts(&mut self, expected: &[&str]) {
        self.fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [FOUNDER, self.member] {
            self.fixture.wait_for_texts(node, expected);
        }
    }

    /// Returns the ids and the texts of the late messages that the admin lists.
    fn list_late_messages(&mut self) -> (Vec<Hash>, Vec<String>) {
        let list = self.fixture.call(FOUNDER, |app, group_id| {
            app.list_late_messages(group_id, &PageRequest::default())
        });
        (list.entries.iter())
            .map(|late| (late.entry.entry_id, read_text(&late.entry)))
            .unzip()
    }
}

#[test]
fn deletion_by_the_revoked_device_of_a_former_member_erases_nothing() {
    for is_excluded in [true, false] {
        let mut scenario = Scenario::new(1);
        let (fixture, tablet) = (&mut scenario.fixture, scenario.tablet);
        let entry_id = fixture.list_entries(tablet)[0].entry_id;
        fixture.call(tablet, |app, _| app.delete_entry(entry_id));
        fixture.send_message(tablet, "unsent");
        scenario.revoke_after_removal(is_excluded);
        scenario.assert_texts(&["sent"]);

        // Keeping the message that follows the deletion does not apply it.
        let (entry_ids, texts) = scenario.list_late_messages();
        assert_eq!(texts, ["unsent"]);
        let fixture = &mut scenario.fixture;
        fixture.call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
        let newcomer = fixture.add_member(LEFT_RELAY);
        fixture.wait_for_texts(newcomer, &["sent", "unsent"]);
        scenario.assert_texts(&["sent", "unsent"]);
    }
}

#[test]
fn admin_decides_on_the_message_of_a_device_revoked_after_the_departure() {
    let mut scenario = Scenario::new(2);
    scenario.fixture.send_message(scenario.tablet, "unsent");
    scenario.revoke_after_removal(false);
    scenario.assert_texts(&["sent"]);
    assert_eq!(scenario.fixture.list_late_texts(FOUNDER), [""; 0]);
    let (entry_ids, texts) = scenario.list_late_messages();
    assert_eq!(texts, ["unsent"]);
    (scenario.fixture).call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
    scenario.assert_texts(&["sent", "unsent"]);
}

#[test]
fn returning_user_decides_on_the_message_of_a_device_revoked_after_the_departure() {
    let mut scenario = Scenario::new(3);
    scenario.fixture.send_message(scenario.tablet, "unsent");
    scenario.revoke_after_removal(false);
    let (fixture, phone) = (&mut scenario.fixture, scenario.phone);
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.accept_invitation(phone);
    scenario.assert_texts(&["sent"]);
    let list = (scenario.fixture).call(phone, |app, _| {
        app.list_late_entries(&PageRequest::default())
    });
    let [late] = &list.entries[..] else {
        panic!("expected exactly one late entry: {list:?}");
    };
    (scenario.fixture).call(phone, |app, _| {
        app.keep_late_entries(&[late.entry.entry_id])
    });
    scenario.assert_texts(&["sent", "unsent"]);
}

#[test]
fn revocation_of_the_departed_member_leaves_the_deletion_of_another_device_without_effect() {
    let mut scenario = Scenario::new(4);
    let (fixture, phone, tablet) = (&mut scenario.fixture, scenario.phone, scenario.tablet);
    let phrase = fixture.call(phone, |app, _| app.get_recovery_phrase());
    let entry_id = fixture.list_entries(tablet)[0].entry_id;
    fixture.call(tablet, |app, _| app.delete_entry(entry_id));
    fixture.send_message(tablet, "unsent");
    fixture.call(phone, App::leave_group);
    fixture.disconnect_nodes(&[phone, FOUNDER, scenario.member]);
    let successor = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [tablet, phone] {
        revoke_device(fixture, successor, node);
    }
    fixture.disconnect_nodes(&[successor]);
    fixture.reconnect_nodes(&[tablet, phone]);
    fixture.disconnect_nodes(&[phone]);
    fixture.reconnect_nodes(&[FOUNDER, scenario.member]);
    for node in [tablet, phone] {
        if node == phone {
            scenario.fixture.reconnect_nodes(&[phone]);
        }
        scenario.fixture.network.run_for(Duration::from_hours(2));
        scenario.assert_texts(&["sent"]);
        assert_eq!(scenario.list_late_messages().1, ["unsent"], "{node:?}");
    }
}

#[test]
fn admin_decides_on_the_messages_of_a_departed_member_revoked_during_its_handover() {
    const MESSAGE_COUNT: usize = 40;
    let mut scenario = Scenario::new(5);
    let (fixture, phone, tablet) = (&mut scenario.fixture, scenario.phone, scenario.tablet);
    let mut rng = SeededRng::seed_from_u64(1);
    for _ in 0..MESSAGE_COUNT {
        fixture.send_message(tablet, &Alphanumeric.sample_string(&mut rng, 12_000));
    }
    fixture.call(tablet, App::leave_group);
    fixture.network.connect(tablet, LEFT_RELAY);
    fixture.limit_link(tablet, 64);
    fixture.wait_for_value(2, |fixture| fixture.list_user_ids(FOUNDER).len());
    fixture.network.disconnect(tablet, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, scenario.member]);
    let shown_count = fixture.list_entries(FOUNDER).len();
    assert!(shown_count <= MESSAGE_COUNT);
    revoke_device(fixture, phone, tablet);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.reconnect_nodes(&[tablet]);
    fixture.reconnect_nodes(&[FOUNDER, scenario.member]);
    fixture.network.run_for(Duration::from_hours(2));
    assert_eq!(fixture.list_entries(FOUNDER).len(), shown_count);
    assert_eq!(fixture.list_late_texts(FOUNDER), [""; 0]);
    let own_list = fixture.call(phone, |app, _| {
        app.list_late_entries(&PageRequest::default())
    });
    assert_eq!(
        shown_count + own_list.entries.len() + scenario.list_late_messages().0.len(),
        MESSAGE_COUNT + 1,
        "messages that are shown or listed"
    );
    let (entry_ids, _) = scenario.list_late_messages();
    let fixture = &mut scenario.fixture;
    fixture.call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
    fixture.wait_for_value(MESSAGE_COUNT + 1, |fixture| {
        fixture.list_entries(scenario.member).len()
    });
}

/// No member holds the user's root, and the tablet presents its certificate from before the revocation.
#[test]
fn former_member_reports_a_revocation_before_the_revoked_device_deletes_a_message() {
    for (is_excluded, is_recovered) in [(false, false), (true, false), (false, true)] {
        let mut scenario = Scenario::new(6);
        let (fixture, phone, tablet) = (&mut scenario.fixture, scenario.phone, scenario.tablet);
        if is_excluded {
            fixture.call_with_user(FOUNDER, App::exclude_member, phone);
        } else {
            fixture.call(phone, App::leave_group);
        }
        // The next periodic removal check is then hours away.
        fixture.network.run_for(Duration::from_hours(5));
        fixture.disconnect_nodes(&[phone, FOUNDER, scenario.member]);
        let mut primary = phone;
        if is_recovered {
            let phrase = fixture.call(phone, |app, _| app.get_recovery_phrase());
            primary = fixture.add_device(RIGHT_RELAY, IdentitySource::Recover(phrase));
            fixture.wait_for_state(primary, GroupState::Left);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.disconnect(primary, RIGHT_RELAY);
        }
        revoke_device(fixture, primary, tablet);
        fixture.network.connect(scenario.member, FOUNDER);
        fixture.network.connect(primary, FOUNDER);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(primary, FOUNDER);

        let entry_id = fixture.list_entries(tablet)[0].entry_id;
        fixture.call(tablet, |app, _| app.delete_entry(entry_id));
        fixture.network.connect(tablet, scenario.member);
        fixture.network.run_for(Duration::from_mins(10));
        scenario.assert_texts(&["sent"]);
    }
}
