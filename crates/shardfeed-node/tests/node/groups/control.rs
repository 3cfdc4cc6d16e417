//! What the two sides of a control session reveal.

use rand::SeedableRng;
use shardfeed_core::group::{EpochKey, Invitation};
use shardfeed_core::{Instant, SeededRng};
use shardfeed_node::App;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, ServiceEnd};
use shardfeed_sync::Role;

use super::fixture::{FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

/// Runs a session between copies of `member` and `peer`. Returns after how many flights of the
/// peer's messages the member sends its device id, if it does.
fn find_disclosure(fixture: &mut Fixture, member: NodeIndex, peer: NodeIndex) -> Option<usize> {
    let mut apps = [member, peer].map(|node| {
        let store = fixture.network.get_store(node).copy_to_memory().unwrap();
        App::open(
            AppConfig::default(),
            store,
            SeededRng::seed_from_u64(0),
            Instant::ZERO,
            0,
        )
        .unwrap()
    });
    let device_id = apps[0].get_device_id();
    let [member_ends, peer_ends] = apps.each_mut().map(ServiceEnd::list_ends);
    let end = member_ends
        .iter()
        .find(|end| peer_ends.iter().any(|other| other.key == end.key))
        .unwrap();
    let mut flights = [(0, Role::Initiator), (1, Role::Responder)]
        .map(|(side, role)| end.open_circuit(&mut apps[side], role).unwrap());
    (0..8).find(|_| {
        let is_disclosed = flights[0]
            .concat()
            .windows(32)
            .any(|bytes| bytes == device_id.0);
        flights = [0, 1].map(|side| {
            let replies = flights[1 - side]
                .iter()
                .flat_map(|message| end.deliver_message(&mut apps[side], message));
            replies.flatten().collect()
        });
        is_disclosed
    })
}

#[test]
fn member_identifies_itself_to_the_invitee_and_to_no_other_holder_of_the_code() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.start_partition();
    let [invitee, stranger] =
        [RIGHT_RELAY; 2].map(|relay| fixture.add_device(relay, IdentitySource::NewUser));
    let invite_code = fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    let descriptor = Invitation::parse_code(&invite_code).unwrap().descriptor;
    let key = EpochKey::generate(&mut SeededRng::seed_from_u64(1));
    fixture.call(stranger, |app, _| app.provision_group(descriptor, key));
    fixture.call(invitee, |app, _| app.join_group_by_code(&invite_code));
    assert_eq!(find_disclosure(&mut fixture, member, stranger), None);
    assert_eq!(find_disclosure(&mut fixture, member, invitee), Some(1));
}

#[test]
fn member_does_not_identify_itself_to_an_excluded_one() {
    let mut fixture = Fixture::new(2);
    let [member, excluded] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.assert_agreement(&[FOUNDER, member]);
    assert_eq!(find_disclosure(&mut fixture, member, excluded), None);
}
