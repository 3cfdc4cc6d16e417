//! A primary device that was rolled back and wrote its root again.

use std::ops::Range;

use shardfeed_core::UserId;
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_node::app::feed::LogKind;
use shardfeed_node::app::identity::DeviceState;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn links_and_revocations_of_both_branches_hold() {
    for (seed, (old_link_count, new_link_count)) in (1..).zip([(0, 2), (0, 2), (0, 6), (4, 1)]) {
        let mut fixture = Fixture::new(seed);
        let revoked = fixture.pair_device();
        let revoked_id = fixture.get_device_id(revoked);
        fixture.publish_post(revoked, "a");
        fixture.run_sync();
        fixture.network.disconnect(revoked, RELAY);
        let snapshot = fixture.copy_store(PRIMARY);

        fixture.call(PRIMARY, |app| app.revoke_device(revoked_id));
        let secondary = fixture.pair_device();
        let mut live_ids = vec![fixture.get_device_id(secondary)];
        live_ids
            .extend((0..old_link_count).map(|index| fixture.link_keys(PRIMARY, index).unwrap()));
        fixture.run_sync();
        fixture.replace_store(PRIMARY, snapshot);
        live_ids.extend(
            (0..new_link_count).map(|index| fixture.link_keys(PRIMARY, 100 + index).unwrap()),
        );
        fixture.run_sync();

        for (node, text) in [(PRIMARY, "b"), (secondary, "c"), (revoked, "hidden")] {
            fixture.publish_post(node, text);
        }
        fixture.connect_and_sync(revoked, RELAY);
        fixture.assert_view(
            &[PRIMARY, secondary, RELAY, FOLLOWER],
            &["a", "b", "c"],
            &[LogKind::Root],
        );
        for node in [PRIMARY, secondary] {
            assert_eq!(
                fixture.get_device_state(node, revoked_id),
                Some(DeviceState::Revoked),
                "seed {seed}"
            );
            for &device_id in &live_ids {
                assert_eq!(
                    fixture.get_device_state(node, device_id),
                    Some(DeviceState::Live),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn primary_ends_its_suspension_by_a_rival_that_lost() {
    let mut fixture = Fixture::new(1);
    let [winner, loser] = [(); 2].map(|()| fixture.pair_device());
    let [former_id, winner_id] = [PRIMARY, winner].map(|node| fixture.get_device_id(node));
    let phrase = fixture.call(PRIMARY, |app| app.get_recovery_phrase());
    for node in [PRIMARY, winner, loser] {
        fixture.network.disconnect(node, RELAY);
    }
    for node in [winner, loser] {
        fixture.call(node, |app| app.claim_primary(&phrase));
    }
    fixture.call(loser, |app| app.revoke_device(former_id));
    assert_eq!(
        fixture.get_device_state(loser, winner_id),
        Some(DeviceState::Suspended)
    );
    // Of two chains under one delegation number, the longer one wins.
    for seed in 0..5 {
        fixture.link_keys(winner, seed).unwrap();
    }
    fixture.connect_and_sync(loser, RELAY);
    fixture.connect_and_sync(winner, RELAY);
    assert!(fixture.is_linked(winner));
    fixture.publish_post(winner, "a");
    for node in [winner, loser] {
        assert_eq!(
            fixture.get_device_state(node, winner_id),
            Some(DeviceState::Live)
        );
    }
}

#[test]
fn fork_whose_shorter_branch_only_a_follower_holds_is_flagged() {
    for (seed, new_link_count) in [(1, 3), (2, 40), (3, 40), (4, 300)] {
        let mut fixture = Fixture::new(seed);
        let link_devices = |fixture: &mut Fixture, seeds: std::ops::Range<u64>| {
            for seed in seeds {
                fixture.link_keys(PRIMARY, seed).unwrap();
            }
            fixture.run_sync();
        };
        link_devices(&mut fixture, 0..50);
        let snapshot = fixture.copy_store(PRIMARY);
        let user_id = fixture.call(PRIMARY, |app| Ok(app.get_user_id()));
        let witness = fixture.network.add_device();
        fixture.call(witness, |app| app.follow_user(user_id, None));
        fixture.network.disconnect(PRIMARY, RELAY);
        fixture.network.connect(witness, PRIMARY);
        link_devices(&mut fixture, 50..51);
        fixture.network.disconnect(witness, PRIMARY);

        fixture.replace_store(PRIMARY, snapshot);
        fixture.network.connect(PRIMARY, RELAY);
        link_devices(&mut fixture, 100..100 + new_link_count);
        fixture.network.disconnect(FOLLOWER, RELAY);
        fixture.connect_and_sync(witness, FOLLOWER);
        fixture.network.disconnect(witness, FOLLOWER);
        fixture.connect_and_sync(FOLLOWER, RELAY);
        fixture.assert_view(&[PRIMARY, RELAY, FOLLOWER], &[], &[LogKind::Root]);
    }
}

#[test]
fn root_fork_stays_flagged_after_a_change_of_the_followed_purposes() {
    let mut fixture = Fixture::new(1);
    let snapshot = fixture.copy_store(PRIMARY);
    fixture.link_keys(PRIMARY, 1).unwrap();
    fixture.run_sync();
    fixture.replace_store(PRIMARY, snapshot);
    fixture.link_keys(PRIMARY, 2).unwrap();
    fixture.run_sync();
    let author = fixture.author;
    fixture.call(FOLLOWER, |app| {
        app.follow_user(author, Some(&["posts".into()]))
    });
    fixture.run_sync();
    fixture.assert_view(&[FOLLOWER], &[], &[LogKind::Root]);
}

fn append_root_entries(fixture: &mut Fixture, seeds: Range<u64>) {
    for seed in seeds {
        fixture.link_keys(PRIMARY, seed).unwrap();
    }
    fixture.run_sync();
}

/// Syncs `node` with `peer` and disconnects them. Returns the bytes that they exchanged.
fn sync_once(fixture: &mut Fixture, node: NodeIndex, peer: NodeIndex) -> u64 {
    fixture.connect_and_sync(node, peer);
    let peers = fixture.network.get_engine(node).list_peers();
    let byte_count = (peers.iter())
        .map(|peer| peer.bytes_sent + peer.bytes_received)
        .sum();
    fixture.network.disconnect(node, peer);
    byte_count
}

fn add_follower(fixture: &mut Fixture) -> NodeIndex {
    let (node, author) = (fixture.network.add_device(), fixture.author);
    fixture.call(node, |app| app.follow_user(author, None));
    node
}

fn count_root_checks(fixture: &mut Fixture, node: NodeIndex) -> usize {
    fixture.call(node, |app| {
        Ok(app.get_store().list_root_checks().unwrap().len())
    })
}

fn list_unverified_heads(fixture: &mut Fixture, node: NodeIndex) -> Vec<(UserId, u64)> {
    let list = fixture.call(node, |app| app.list_unverified_heads(&Default::default()));
    Vec::from_iter(list.heads.iter().map(|head| (head.author, head.sequence)))
}

#[test]
fn two_followers_tell_a_distant_fork_from_a_stale_head() {
    check_distant_forks(false);
}

#[test]
fn followers_that_only_a_forwarder_connects_tell_a_distant_fork_from_a_stale_head() {
    check_distant_forks(true);
}

fn check_distant_forks(has_forwarder: bool) {
    // The common prefix, and the entries that the later follower gets with each of its syncs.
    let cases: [(u64, &[u64]); 4] = [
        (1, &[40]),
        (1, &[250]),
        (300, &[200]),
        (1, &[200, 200, 9, 200]),
    ];
    for (seed, (prefix_count, step_counts)) in (1..).zip(cases) {
        let mut fixture = Fixture::new(seed);
        fixture.network.disconnect(PRIMARY, RELAY);
        append_root_entries(&mut fixture, 0..prefix_count);
        let [stale, forked, later] = [(); 3].map(|()| add_follower(&mut fixture));
        sync_once(&mut fixture, stale, PRIMARY);
        if prefix_count > 1 {
            sync_once(&mut fixture, later, PRIMARY);
        }
        let snapshot = fixture.copy_store(PRIMARY);
        append_root_entries(&mut fixture, 1000..1001);
        sync_once(&mut fixture, forked, PRIMARY);
        fixture.replace_store(PRIMARY, snapshot);
        for (first_seed, count) in (2000..).step_by(1000).zip(step_counts) {
            append_root_entries(&mut fixture, first_seed..first_seed + count);
            sync_once(&mut fixture, later, PRIMARY);
        }

        let mut peer = later;
        if has_forwarder {
            peer = fixture.network.add_device();
            fixture.network.connect(later, peer);
        }
        sync_once(&mut fixture, stale, peer);
        fixture.assert_view(&[stale, later], &[], &[]);
        sync_once(&mut fixture, forked, peer);
        fixture.assert_view(&[forked, later], &[], &[LogKind::Root]);
        assert_eq!(count_root_checks(&mut fixture, stale), 0);
    }
}

#[test]
fn stale_heads_of_a_long_root_do_not_replicate_and_end_at_a_relay() {
    let mut fixture = Fixture::new(1);
    fixture.network.disconnect(FOLLOWER, RELAY);
    let mut stale_followers = Vec::new();
    for seed in 0..40 {
        append_root_entries(&mut fixture, seed..seed + 1);
        let node = add_follower(&mut fixture);
        sync_once(&mut fixture, node, RELAY);
        stale_followers.push(node);
    }
    append_root_entries(&mut fixture, 100..400);
    sync_once(&mut fixture, FOLLOWER, RELAY);
    let [earlier, later] = [(); 2].map(|()| add_follower(&mut fixture));
    let earlier_byte_count = sync_once(&mut fixture, earlier, FOLLOWER);
    for &node in &stale_followers {
        sync_once(&mut fixture, node, FOLLOWER);
    }
    let later_byte_count = sync_once(&mut fixture, later, FOLLOWER);
    assert!(
        later_byte_count <= earlier_byte_count + 2048,
        "{earlier_byte_count} B before, {later_byte_count} B after"
    );
    for node in [FOLLOWER, later, stale_followers[39]] {
        assert_ne!(count_root_checks(&mut fixture, node), 0);
        assert_eq!(list_unverified_heads(&mut fixture, node).len(), 1);
        sync_once(&mut fixture, node, RELAY);
        assert_eq!(count_root_checks(&mut fixture, node), 0);
        assert_eq!(list_unverified_heads(&mut fixture, node), []);
        fixture.assert_view(&[node, RELAY], &[], &[]);
    }
}

/// Earlier releases count a displaced head in their fingerprints, and a receipt needs equal ones.
#[test]
fn displaced_head_of_an_earlier_release_replicates_and_outlives_a_restart() {
    let mut fixture = Fixture::new(1);
    let stale = add_follower(&mut fixture);
    sync_once(&mut fixture, stale, RELAY);
    fixture.network.disconnect(FOLLOWER, RELAY);
    append_root_entries(&mut fixture, 0..300);
    let later = add_follower(&mut fixture);
    sync_once(&mut fixture, later, RELAY);
    sync_once(&mut fixture, stale, later);
    let check = fixture.call(stale, |app| {
        Ok(app.get_store().list_root_checks().unwrap().remove(0))
    });
    let subscription = check.topic.into();
    let read_fingerprint = |fixture: &mut Fixture, node| {
        fixture.call(node, |app| {
            Ok(app.get_store().get_fingerprint(&subscription).unwrap())
        })
    };
    let initial_fingerprint = read_fingerprint(&mut fixture, PRIMARY);
    fixture.call(RELAY, |app| {
        let store = app.get_store();
        Ok(store
            .import_batch(&subscription, &check.batch, Origin::Bundle)
            .unwrap())
    });
    let store = fixture.copy_store(RELAY);
    fixture.replace_store(RELAY, store);
    fixture.run_sync();
    let fingerprint = read_fingerprint(&mut fixture, RELAY);
    assert_ne!(fingerprint, initial_fingerprint);
    assert_eq!(read_fingerprint(&mut fixture, PRIMARY), fingerprint);
    fixture.assert_view(&[PRIMARY, RELAY], &[], &[]);
}

#[test]
fn distant_fork_is_listed_as_unverified_until_a_holder_of_the_root_flags_it() {
    let mut fixture = Fixture::new(1);
    fixture.network.disconnect(PRIMARY, RELAY);
    let [forked, later] = [(); 2].map(|()| add_follower(&mut fixture));
    let snapshot = fixture.copy_store(PRIMARY);
    append_root_entries(&mut fixture, 0..1);
    sync_once(&mut fixture, forked, PRIMARY);
    fixture.replace_store(PRIMARY, snapshot);
    append_root_entries(&mut fixture, 100..400);
    sync_once(&mut fixture, later, PRIMARY);
    sync_once(&mut fixture, forked, later);
    for node in [forked, later] {
        assert_eq!(
            list_unverified_heads(&mut fixture, node),
            [(fixture.author, 2)]
        );
    }
    sync_once(&mut fixture, later, PRIMARY);
    sync_once(&mut fixture, forked, later);
    fixture.assert_view(&[forked, later], &[], &[LogKind::Root]);
    for node in [forked, later] {
        assert_eq!(list_unverified_heads(&mut fixture, node), []);
    }
}
