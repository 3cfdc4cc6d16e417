//! How a relay divides a full uplink between forwarded data and its own backlog.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::feed::Audience;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::{Engine, PeerSource};
use shardfeed_node::testing::Network;
use shardfeed_sync::link::Protocol;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirrors::create_mirrored_group;
use super::new_device::publish_entries;

/// Fills the left relay's uplink with public backlog for about 50 s.
pub(super) fn saturate_uplink(fixture: &mut Fixture) {
    let followers = [(); 24].map(|()| fixture.add_device(LEFT_RELAY, IdentitySource::NewUser));
    publish_entries(fixture, FOUNDER, Audience::Public("posts".into()), 200);
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture
        .network
        .get_config_mut(LEFT_RELAY)
        .max_upload_bytes_per_second = Some(100_000);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);

    for follower in followers {
        let follow_user = |app: &mut App, _, user_id| app.follow_user(user_id, None);
        fixture.call_with_user(follower, follow_user, FOUNDER);
    }
    fixture.network.run_for(Duration::from_secs(5));
}

#[test]
fn a_group_does_not_wait_for_the_public_backlog_of_other_links() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(member, LEFT_RELAY);
    let group = Audience::Group(fixture.group_id);
    publish_entries(&mut fixture, FOUNDER, group, 60);
    saturate_uplink(&mut fixture);
    fixture.network.connect(member, LEFT_RELAY);
    let started_at = fixture.network.get_elapsed_time();
    fixture.wait_for_value(60, |fixture| fixture.count_ciphertexts(member));
    let duration = fixture.network.get_elapsed_time() - started_at;
    assert!(duration < Duration::from_secs(6), "{duration:?}");
}

#[test]
fn a_join_through_a_mirror_does_not_wait_for_the_public_backlog_of_other_links() {
    let fixture = &mut Fixture::new(2);
    create_mirrored_group(fixture, &[LEFT_RELAY]);
    let joiner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    publish_entries(fixture, FOUNDER, Audience::Group(fixture.group_id), 200);
    saturate_uplink(fixture);
    fixture.call_with_user(FOUNDER, App::invite_member, joiner);
    let started_at = fixture.network.get_elapsed_time();
    fixture.accept_invitation(joiner);
    let expected_count = fixture.count_ciphertexts(FOUNDER);
    fixture.wait_for_value(expected_count, |fixture| fixture.count_ciphertexts(joiner));
    let duration = fixture.network.get_elapsed_time() - started_at;
    assert!(duration < Duration::from_secs(6), "{duration:?}");
}

#[test]
fn a_member_that_waits_only_for_a_group_leaves_an_overloaded_relay_that_hangs() {
    let fixture = &mut Fixture::new(3);
    let author = fixture.add_member(RIGHT_RELAY);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(member, LEFT_RELAY);
    publish_entries(fixture, author, Audience::Group(fixture.group_id), 600);
    saturate_uplink(fixture);
    fixture.network.connect(member, LEFT_RELAY);
    let is_synced =
        |fixture: &mut Fixture| fixture.network.get_engine(member).list_peers()[0].synced;
    fixture.wait_for_value(true, is_synced);
    fixture.network.run_for(Duration::from_secs(2));
    // The report after a chunk would expose the dead link too, so the member must get nothing while it waits.
    let withhold_backlog = |engine: &mut Engine| {
        engine.set_message_filter(Some(Box::new(|protocol, message| {
            Vec::from_iter((protocol != Protocol::Router).then_some(message))
        })));
        Ok(())
    };
    (fixture.network.call_engine(LEFT_RELAY, withhold_backlog)).unwrap();
    fixture.network.run_for(Duration::from_secs(4));
    assert!(fixture.count_ciphertexts(member) < 600);

    fixture.network.set_paused(LEFT_RELAY, true);
    let has_left = |network: &mut Network| {
        let peers = network.get_engine(member).list_peers();
        (peers.iter()).any(|peer| peer.source == Some(PeerSource::Failover) && peer.connected)
    };
    assert!(fixture.network.run_until(Duration::from_secs(5), has_left));
    fixture.wait_for_value(600, |fixture| fixture.count_ciphertexts(member));
}
