//! The links and removals of a former primary.

use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{Record, RootEntry, Verified, compute_root_id};
use shardfeed_core::{GroupId, Topic};
use shardfeed_node::app::identity::DeviceState;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

fn claim_primary(fixture: &mut Fixture, node: NodeIndex) {
    let phrase = fixture.call(PRIMARY, |app| app.get_recovery_phrase());
    fixture.call(node, |app| app.claim_primary(&phrase));
}

/// Asserts that `node` and the follower get each other's messages.
#[track_caller]
fn assert_message_exchange(fixture: &mut Fixture, group_id: GroupId, node: NodeIndex) {
    fixture.send_message(node, group_id, "device");
    fixture.send_message(FOLLOWER, group_id, "member");
    fixture.run_sync();
    for node in [node, FOLLOWER] {
        assert_eq!(
            fixture.list_messages(node, group_id),
            ["device", "member"],
            "{node:?}"
        );
    }
}

#[test]
fn adopted_device_is_suspended_with_its_linker_on_any_primary() {
    let mut fixture = Fixture::new(1);
    let laptop = fixture.pair_device();
    fixture.sync_and_disconnect(&[laptop]);
    let thief = fixture.pair_device();
    fixture.sync_and_disconnect(&[PRIMARY]);
    claim_primary(&mut fixture, laptop);
    let recovered = fixture.start_recovery();
    for node in [laptop, recovered] {
        fixture.connect_and_sync(node, RELAY);
    }
    fixture.revoke_device(recovered, PRIMARY);
    let thief_id = fixture.get_device_id(thief);
    assert_eq!(
        fixture.get_device_state(recovered, thief_id),
        Some(DeviceState::Suspended)
    );
}

#[test]
fn revoked_primary_removes_no_device_through_a_group() {
    for (is_confirmed_first, is_retirement) in [(true, false), (false, false), (true, true)] {
        let mut fixture = Fixture::new(2);
        let laptop = fixture.pair_device();
        let laptop_id = fixture.get_device_id(laptop);
        let member = fixture.network.add_device();
        fixture.network.connect(member, RELAY);
        let group_id = fixture.create_group(member, &[PRIMARY, FOLLOWER]);
        fixture.sync_and_disconnect(&[PRIMARY, laptop, member, FOLLOWER]);
        let recovered = fixture.start_recovery();
        fixture.connect_and_sync(recovered, RELAY);
        fixture.revoke_device(recovered, PRIMARY);
        if is_confirmed_first {
            fixture.call(recovered, |app| app.confirm_device(laptop_id));
        }
        fixture.call(PRIMARY, |app| match is_retirement {
            true => app.retire_device(laptop_id),
            false => app.revoke_device(laptop_id),
        });
        fixture.connect_and_sync(PRIMARY, member);
        fixture.network.stop_node(PRIMARY);
        fixture.connect_and_sync(member, RELAY);
        let expected = if is_confirmed_first {
            DeviceState::Live
        } else {
            DeviceState::Suspended
        };
        assert_eq!(
            fixture.get_device_state(recovered, laptop_id),
            Some(expected)
        );
        fixture.call(recovered, |app| app.confirm_device(laptop_id));
        for node in [laptop, FOLLOWER] {
            fixture.connect_and_sync(node, RELAY);
        }
        assert_message_exchange(&mut fixture, group_id, laptop);
    }
}

#[test]
fn certificate_by_a_retired_primary_is_accepted() {
    let mut fixture = Fixture::new(3);
    let [laptop, phone] = [(); 2].map(|()| fixture.pair_device());
    let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
    let (author, former_id) = (fixture.author, fixture.get_device_id(PRIMARY));
    fixture.call(FOLLOWER, |app| app.unfollow_user(author));
    fixture.sync_and_disconnect(&[laptop]);
    claim_primary(&mut fixture, phone);
    fixture.call(phone, |app| app.retire_device(former_id));
    fixture.sync_and_disconnect(&[FOLLOWER]);
    fixture.network.connect(laptop, FOLLOWER);
    assert_message_exchange(&mut fixture, group_id, laptop);
}

#[test]
fn claim_of_the_primary_role_ends_a_concurrent_retirement_in_groups() {
    // The seed decides whether the retirement reaches the laptop before its first control session.
    for seed in 1..=10 {
        let mut fixture = Fixture::new(seed);
        let laptop = fixture.pair_device();
        let laptop_id = fixture.get_device_id(laptop);
        let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
        fixture.sync_and_disconnect(&[laptop]);
        claim_primary(&mut fixture, laptop);
        fixture.call(PRIMARY, |app| app.retire_device(laptop_id));
        fixture.run_sync();
        fixture.connect_and_sync(laptop, RELAY);
        assert_eq!(
            fixture.get_device_state(PRIMARY, laptop_id),
            Some(DeviceState::Live)
        );
        assert_message_exchange(&mut fixture, group_id, laptop);
    }
}

#[test]
fn new_chain_does_not_send_every_device_to_followers() {
    const DEVICE_COUNT: u64 = 200;
    let mut fixture = Fixture::new(5);
    let device_ids =
        Vec::from_iter((0..DEVICE_COUNT).map(|seed| fixture.link_keys(PRIMARY, seed).unwrap()));
    for &device_id in device_ids.iter().step_by(2) {
        fixture.call(PRIMARY, |app| app.revoke_device(device_id));
    }
    fixture.publish_post(PRIMARY, "post");
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let recovered = fixture.start_recovery();
    for peer in [FOLLOWER, RELAY] {
        fixture.connect_and_sync(recovered, peer);
    }
    let devices = fixture.call(recovered, |app| app.list_devices());
    let revoked = devices
        .iter()
        .filter(|device| device.state == DeviceState::Revoked);
    assert_eq!(
        (devices.len(), revoked.count()),
        (device_ids.len() + 2, device_ids.len() / 2)
    );

    let (follower, author) = (fixture.network.add_device(), fixture.author);
    fixture.call(follower, |app| app.follow_user(author, None));
    fixture.connect_and_sync(follower, RELAY);
    fixture.assert_view(&[follower, recovered], &["post"], &[]);
    let byte_count = fixture.network.get_engine(follower).list_peers()[0].bytes_received;
    assert!(byte_count < 30_000, "{byte_count}");
}

#[test]
fn claim_of_the_primary_role_ends_a_concurrent_revocation_in_groups() {
    (1..=5).for_each(assert_claim_ends_revocation);
}

fn assert_claim_ends_revocation(seed: u64) {
    let mut fixture = Fixture::new(seed);
    let laptop = fixture.pair_device();
    let laptop_id = fixture.get_device_id(laptop);
    let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
    fixture.sync_and_disconnect(&[laptop]);
    claim_primary(&mut fixture, laptop);
    fixture.revoke_device(PRIMARY, laptop);
    fixture.run_sync();
    fixture.connect_and_sync(laptop, RELAY);
    assert_eq!(
        fixture.get_device_state(PRIMARY, laptop_id),
        Some(DeviceState::Live)
    );
    fixture.send_message(FOLLOWER, group_id, "member");
    fixture.run_sync();
    assert_eq!(
        fixture.list_messages(laptop, group_id),
        ["member"],
        "the live primary is barred from the group"
    );

    // The holder of the phrase can still shut the laptop out.
    claim_primary(&mut fixture, PRIMARY);
    fixture.revoke_device(PRIMARY, laptop);
    fixture.run_sync();
    fixture.send_message(FOLLOWER, group_id, "secret");
    fixture.run_sync();
    assert_eq!(fixture.list_messages(laptop, group_id), ["member"]);
    assert_eq!(
        fixture.list_messages(PRIMARY, group_id),
        ["member", "secret"]
    );
}

/// Recovers through the relay, and again through the follower, whose certificates name only the first
/// recovered device. Returns both, and a laptop and a tablet that [`PRIMARY`] linked.
fn recover_from_certificates(fixture: &mut Fixture) -> [NodeIndex; 4] {
    let [laptop, tablet] = [(); 2].map(|()| fixture.pair_device());
    for node in [PRIMARY, laptop, tablet] {
        fixture.publish_post(node, "post");
    }
    let first = fixture.start_recovery();
    fixture.connect_and_sync(first, RELAY);
    fixture.sync_and_disconnect(&[PRIMARY, laptop, tablet, first, FOLLOWER]);
    let second = fixture.start_recovery();
    fixture.connect_and_sync(second, FOLLOWER);
    [first, second, laptop, tablet]
}

#[test]
fn device_with_an_unknown_linker_is_suspended_with_its_real_linker() {
    let mut fixture = Fixture::new(6);
    let [_, recovered, laptop, _] = recover_from_certificates(&mut fixture);
    let laptop_id = fixture.get_device_id(laptop);
    assert_eq!(
        fixture.get_device_state(recovered, laptop_id),
        Some(DeviceState::Live)
    );
    fixture.revoke_device(recovered, PRIMARY);
    assert_eq!(
        fixture.get_device_state(recovered, laptop_id),
        Some(DeviceState::Suspended)
    );
    fixture.call(recovered, |app| app.confirm_device(laptop_id));
    fixture.connect_and_sync(recovered, RELAY);
    assert_eq!(
        fixture.get_device_state(recovered, laptop_id),
        Some(DeviceState::Live)
    );
}

#[test]
fn losing_branch_resolves_an_unknown_linker() {
    let mut fixture = Fixture::new(7);
    let [first, recovered, laptop, tablet] = recover_from_certificates(&mut fixture);
    let [enroller_id, laptop_id] = [PRIMARY, laptop].map(|node| fixture.get_device_id(node));
    // Peers send a losing branch only while they take it for the best chain, so the test copies it.
    let (source, mut store) = (fixture.copy_store(first), fixture.copy_store(recovered));
    let (topic, root_id) = (
        Topic::User(fixture.author),
        compute_root_id(&fixture.author),
    );
    let log = source.get_log(&topic, &root_id).unwrap().unwrap();
    for row in source.read_entries(log.key, 1..=log.head.sequence).unwrap() {
        let entry = Verified::from_trusted(RootEntry::from_bytes(&row.payload).unwrap());
        store.insert_root_entry(&entry, Origin::Local).unwrap();
    }
    fixture.replace_store(recovered, store);
    // The certificate of this link makes the primary review its root.
    fixture.link_keys(first, 1).unwrap();
    fixture.connect_and_sync(recovered, first);
    fixture.revoke_device(recovered, tablet);
    let devices = fixture.call(recovered, |app| app.list_devices());
    let device = devices
        .iter()
        .find(|device| device.device_id == laptop_id)
        .unwrap();
    assert_eq!(
        (device.state, device.linked_by),
        (DeviceState::Live, Some(enroller_id))
    );
}

/// The last recovery cannot tell that the revoked tablet was never a primary, and so did not link the laptop.
#[test]
fn device_with_an_unknown_linker_is_suspended_after_an_earlier_revocation() {
    let mut fixture = Fixture::new(8);
    let [laptop, tablet] = [(); 2].map(|()| fixture.pair_device());
    for node in [PRIMARY, laptop, tablet] {
        fixture.publish_post(node, "post");
    }
    fixture.run_sync();
    fixture.revoke_device(PRIMARY, tablet);
    let first = fixture.start_recovery();
    fixture.connect_and_sync(first, RELAY);
    fixture.sync_and_disconnect(&[PRIMARY, laptop, tablet, first, FOLLOWER]);
    let second = fixture.start_recovery();
    fixture.connect_and_sync(second, FOLLOWER);
    let [laptop_id, tablet_id] = [laptop, tablet].map(|node| fixture.get_device_id(node));
    assert_eq!(
        [laptop_id, tablet_id].map(|id| fixture.get_device_state(second, id)),
        [Some(DeviceState::Suspended), Some(DeviceState::Revoked)]
    );
}
