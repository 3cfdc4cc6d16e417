//! Members that are never online together.

use shardfeed_node::App;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

fn create_mirrored_group(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.send_message(FOUNDER, "history");
    fixture.call_with_user(FOUNDER, App::add_mirror, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        fixture.count_ciphertexts(LEFT_RELAY),
        0,
        "the operator has not accepted"
    );
    fixture.accept_invitation(LEFT_RELAY);
    fixture
}

/// Lets `online` finish syncing, then replaces it by `offline`.
fn swap_online_device(fixture: &mut Fixture, online: NodeIndex, offline: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(online, LEFT_RELAY);
    fixture.network.connect(offline, LEFT_RELAY);
}

#[test]
fn invitee_joins_and_reads_through_the_mirror_alone() {
    let mut fixture = create_mirrored_group(1);
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    swap_online_device(&mut fixture, invitee, FOUNDER);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    swap_online_device(&mut fixture, FOUNDER, invitee);
    fixture.accept_invitation(invitee);
    fixture.wait_for_texts(invitee, &["history"]);
    fixture.send_message(invitee, "reply");
    swap_online_device(&mut fixture, invitee, FOUNDER);
    fixture.wait_for_texts(FOUNDER, &["history", "reply"]);
    assert_eq!(fixture.count_ciphertexts(LEFT_RELAY), 2);
    fixture.wait_for_texts(LEFT_RELAY, &[]);
}

#[test]
fn member_reads_a_new_epoch_on_its_first_visit() {
    let mut fixture = create_mirrored_group(3);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    swap_online_device(&mut fixture, member, FOUNDER);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.send_message(FOUNDER, "after");
    swap_online_device(&mut fixture, FOUNDER, member);
    fixture.wait_for_texts(member, &["history", "after"]);
    fixture.send_message(member, "reply");
    swap_online_device(&mut fixture, member, FOUNDER);
    fixture.wait_for_texts(FOUNDER, &["history", "after", "reply"]);
    fixture.wait_for_texts(LEFT_RELAY, &[]);
    assert_eq!(fixture.count_ciphertexts(excluded), 1);
}

#[test]
fn device_unknown_to_an_epochs_author_requests_the_secret() {
    let mut fixture = create_mirrored_group(2);
    let excluded = fixture.add_member(LEFT_RELAY);
    let member = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    swap_online_device(&mut fixture, FOUNDER, member);
    fixture.accept_invitation(member);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    swap_online_device(&mut fixture, member, FOUNDER);
    fixture.send_message(FOUNDER, "after");

    swap_online_device(&mut fixture, FOUNDER, member);
    fixture.wait_for_value(2, |fixture| fixture.count_ciphertexts(member));
    fixture.send_message(member, "while waiting");
    fixture.wait_for_texts(member, &["history", "while waiting"]);
    swap_online_device(&mut fixture, member, FOUNDER);
    for (online, offline) in [(FOUNDER, member), (member, FOUNDER)] {
        swap_online_device(&mut fixture, online, offline);
        fixture.wait_for_texts(offline, &["history", "after", "while waiting"]);
    }
    fixture.wait_for_texts(LEFT_RELAY, &[]);
    assert_eq!(fixture.count_ciphertexts(excluded), 1);
}
