//! The order of concurrent changes of one setting.

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn later_change_wins_over_a_longer_history() {
    for (has_decision, is_rebuilt) in [(false, false), (true, false), (true, true)] {
        let mut fixture = Fixture::new(1);
        let user_id = fixture.follow_new_user(PRIMARY);
        if has_decision {
            let stolen = fixture.pair_device();
            fixture.sync_and_disconnect(&[stolen]);
            fixture.revoke_device(PRIMARY, stolen);
            fixture.call(stolen, |app| app.unfollow_user(user_id));
            fixture.sync_sequentially(&[stolen]);
            fixture.decide_late_entries(PRIMARY, true);
        } else {
            fixture.call(PRIMARY, |app| app.unfollow_user(user_id));
        }
        fixture.run_sync();
        assert_eq!(fixture.list_follows(PRIMARY), []);
        let recovered = fixture.start_recovery();
        fixture.call(recovered, |app| app.follow_user(user_id, None));
        if is_rebuilt {
            (fixture.network.restart_node_after_rebuild(recovered)).unwrap();
        }
        fixture.connect_and_sync(recovered, RELAY);
        for node in [recovered, PRIMARY] {
            assert_eq!(
                fixture.list_follows(node),
                [user_id],
                "has_decision: {has_decision}, is_rebuilt: {is_rebuilt}"
            );
        }
    }
}

#[test]
fn change_wins_over_a_known_change_with_a_later_timestamp() {
    let mut fixture = Fixture::new(2);
    let laptop = fixture.pair_device();
    fixture.network.set_wall_clock(laptop, u64::MAX / 4);
    let user_id = fixture.follow_new_user(laptop);
    fixture.run_sync();
    assert_eq!(fixture.list_follows(PRIMARY), [user_id]);
    fixture.call(PRIMARY, |app| app.unfollow_user(user_id));
    fixture.run_sync();
    assert_eq!(fixture.list_follows(laptop), []);
}

#[test]
fn decision_wins_over_a_later_change_by_the_revoked_device() {
    let mut fixture = Fixture::new(3);
    let [stolen, tablet] = [(); 2].map(|()| fixture.pair_device());
    fixture.sync_and_disconnect(&[stolen, tablet]);
    fixture.revoke_device(PRIMARY, stolen);
    let user_id = fixture.follow_new_user(stolen);
    // The copy never learns of the revocation.
    let snapshot = fixture.create_backup(stolen);
    fixture.sync_sequentially(&[stolen]);
    fixture.decide_late_entries(PRIMARY, false);
    fixture.replace_store(stolen, snapshot);
    fixture.call(stolen, |app| app.unfollow_user(user_id));
    fixture.call(stolen, |app| app.follow_user(user_id, None));
    fixture.connect_and_sync(stolen, tablet);
    assert_eq!(fixture.list_follows(tablet), [user_id]);
    fixture.connect_and_sync(tablet, RELAY);
    for node in [PRIMARY, tablet] {
        assert_eq!(fixture.list_follows(node), []);
    }
}

#[test]
fn block_ends_a_concurrent_follow() {
    for is_block_first in [false, true] {
        let mut fixture = Fixture::new(4);
        let (laptop, user_id) = (fixture.pair_device(), fixture.get_user_id(FOLLOWER));
        fixture.sync_and_disconnect(&[laptop]);
        for is_block in [is_block_first, !is_block_first] {
            match is_block {
                true => fixture.call(laptop, |app| app.block_user(user_id)),
                false => fixture.call(PRIMARY, |app| app.follow_user(user_id, None)),
            }
            fixture.run_sync();
        }
        let assert_follows = |fixture: &mut Fixture, expected: &[_]| {
            fixture.run_sync();
            for node in [PRIMARY, laptop] {
                assert_eq!(fixture.list_follows(node), expected);
            }
        };
        fixture.network.connect(laptop, RELAY);
        assert_follows(&mut fixture, &[]);
        fixture.call(laptop, |app| app.unblock_user(user_id));
        assert_follows(&mut fixture, &[]);
        fixture.call(laptop, |app| app.follow_user(user_id, None));
        assert_follows(&mut fixture, &[user_id]);
    }
}
