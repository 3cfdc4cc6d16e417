//! Linking, naming and removing devices.

use shardfeed_node::app::identity::{
    DeviceState, IdentitySource, LINK_CODE_LIFETIME, MAX_LINK_CODES,
};
use shardfeed_node::{App, Error};

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn writes_before_pairing_spread_after_it() {
    let mut fixture = Fixture::new(1);
    let code = fixture.call(PRIMARY, App::create_link_code);
    let node = fixture.start_device(IdentitySource::Link(code));
    fixture.publish_post(node, "early");
    let followed = fixture.follow_new_user(node);
    for crashed in [PRIMARY, node] {
        let store = fixture.network.crash_node(crashed);
        fixture.network.start_node(crashed, store).unwrap();
    }
    fixture.connect_and_sync(node, PRIMARY);
    fixture.assert_view(&[node, PRIMARY, FOLLOWER], &["early"], &[]);
    assert_eq!(fixture.list_follows(PRIMARY), [followed]);
}

#[test]
fn used_replaced_and_expired_codes_link_nothing() {
    let mut fixture = Fixture::new(2);
    let codes: Vec<_> = (0..=MAX_LINK_CODES)
        .map(|_| fixture.call(PRIMARY, App::create_link_code))
        .collect();
    let try_code = |fixture: &mut Fixture, index: usize| {
        let node = fixture.start_device(IdentitySource::Link(codes[index].clone()));
        fixture.connect_and_sync(node, RELAY);
        fixture.is_linked(node)
    };
    assert_eq!(
        [0, 1, 1, 2].map(|index| try_code(&mut fixture, index)),
        [false, true, false, true]
    );
    fixture.network.run_for(LINK_CODE_LIFETIME);
    assert!(!try_code(&mut fixture, 3));
}

#[test]
fn revocation_hides_late_entries_and_retirement_does_not() {
    let mut fixture = Fixture::new(3);
    let [retired, revoked] = [(); 2].map(|()| fixture.pair_device());
    fixture.publish_post(revoked, "before");
    fixture.run_sync();
    for (node, text) in [(retired, "late"), (revoked, "hidden")] {
        fixture.network.disconnect(node, RELAY);
        fixture.publish_post(node, text);
    }
    fixture
        .publish_text(revoked, "notes", "hidden in a new log")
        .unwrap();
    let [retired_id, revoked_id] = [retired, revoked].map(|node| fixture.get_device_id(node));
    fixture.call(PRIMARY, |app| app.retire_device(retired_id));
    fixture.call(PRIMARY, |app| app.revoke_device(revoked_id));
    fixture.follow_new_user(PRIMARY);
    for node in [retired, revoked] {
        fixture.connect_and_sync(node, RELAY);
        assert!(matches!(
            fixture.publish_text(node, "posts", "refused"),
            Err(Error::Refused(shardfeed_node::Reason::DeviceRemoved, _))
        ));
        assert_eq!(fixture.list_follows(node), []);
    }
    fixture.assert_view(&[PRIMARY, RELAY, FOLLOWER], &["before", "late"], &[]);
}

#[test]
fn secondary_device_takes_over_with_the_phrase_under_any_clock() {
    for wall_clock_ms in [0, u64::MAX / 4] {
        let mut fixture = Fixture::new(4);
        let secondary = fixture.pair_device();
        fixture.network.set_wall_clock(secondary, wall_clock_ms);
        let primary_id = fixture.get_device_id(PRIMARY);
        let result = fixture
            .network
            .call(secondary, |app| app.revoke_device(primary_id));
        assert!(matches!(
            result,
            Err(Error::Refused(shardfeed_node::Reason::NotPrimary, _))
        ));
        let [phrase, other_phrase] =
            [PRIMARY, FOLLOWER].map(|node| fixture.call(node, |app| app.get_recovery_phrase()));
        let result = fixture
            .network
            .call(secondary, |app| app.claim_primary(&other_phrase));
        assert!(matches!(
            result,
            Err(Error::Refused(shardfeed_node::Reason::PhraseOfOtherUser, _))
        ));

        fixture.call(secondary, |app| {
            app.claim_primary(&phrase)
                .and_then(|()| app.revoke_device(primary_id))
        });
        fixture.network.disconnect(PRIMARY, RELAY);
        fixture.publish_post(secondary, "owner");
        fixture.publish_post(PRIMARY, "hidden");
        fixture.run_sync();
        fixture.connect_and_sync(PRIMARY, RELAY);
        assert_eq!(
            fixture.get_device_state(PRIMARY, primary_id),
            Some(DeviceState::Revoked)
        );
        fixture.assert_view(&[secondary, FOLLOWER], &["owner"], &[]);
    }
}

/// Returns the bytes that a new follower exchanges for one post and a root of `entry_count` entries.
fn measure_follow_bytes(entry_count: u64, has_revocations: bool) -> u64 {
    let mut fixture = Fixture::new(5);
    fixture.network.disconnect(FOLLOWER, RELAY);
    let mut last_linked_id = None;
    for seed in 1..entry_count {
        match last_linked_id.take().filter(|_| has_revocations) {
            Some(device_id) => fixture.call(PRIMARY, |app| app.revoke_device(device_id)),
            None => last_linked_id = Some(fixture.link_keys(PRIMARY, seed).unwrap()),
        }
    }
    fixture.publish_post(PRIMARY, "post");
    fixture.run_sync();
    fixture.connect_and_sync(FOLLOWER, RELAY);
    fixture.assert_view(&[FOLLOWER], &["post"], &[]);
    let peer = &fixture.network.get_engine(FOLLOWER).list_peers()[0];
    let byte_count = peer.bytes_sent + peer.bytes_received;
    println!("{entry_count} root entries, revocations {has_revocations}: {byte_count} B");
    byte_count
}

#[test]
fn long_root_costs_a_new_follower_at_most_4_kib_more() {
    let byte_limit = measure_follow_bytes(1, false) + 4096;
    assert!(measure_follow_bytes(5_000, false) <= byte_limit);
    assert!(measure_follow_bytes(500, true) <= byte_limit);
}

#[test]
#[ignore = "writes 55,000 root entries"]
fn long_root_cost_grows_logarithmically() {
    assert!(measure_follow_bytes(50_000, false) <= measure_follow_bytes(5_000, false) + 1024);
}
