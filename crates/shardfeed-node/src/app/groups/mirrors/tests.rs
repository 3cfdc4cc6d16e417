//! Requests that no member of the group would send.

use std::time::Duration;

use rand::SeedableRng;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::group::{Author, GroupDescriptor, GroupKind};
use shardfeed_core::{GroupId, SeededRng};

use super::protocol::{Decision, GroupRequest};
use crate::app::groups::{GroupState, NewGroup};
use crate::testing::{Network, NodeIndex};

const MIRROR: NodeIndex = NodeIndex(0);
const FOUNDER: NodeIndex = NodeIndex(1);
const STRANGER: NodeIndex = NodeIndex(2);

fn create_network() -> (Network, GroupDescriptor) {
    let mut network = Network::new(1);
    let nodes = [
        network.add_relay(),
        network.add_device(),
        network.add_device(),
    ];
    assert_eq!(nodes, [MIRROR, FOUNDER, STRANGER]);
    network.connect(FOUNDER, MIRROR);
    let descriptor = network.call(FOUNDER, |app| {
        let group_id = app.create_group(NewGroup {
            name: "a".into(),
            ..NewGroup::default()
        })?;
        Ok(app.get_record(group_id)?.descriptor.to_mirror_form())
    });
    (network, descriptor.unwrap())
}

fn request_as_stranger(network: &mut Network, descriptor: GroupDescriptor) -> Decision {
    let requester = network.call(STRANGER, |app| {
        Ok(Author {
            membership: app.get_user_id().into(),
            device_id: app.get_device_id(),
        })
    });
    let request = GroupRequest {
        descriptor,
        admission: 7,
        member_count: 2,
        file_tags: Vec::new(),
        key_partitions: 0,
        key_package: None,
    };
    network
        .call(MIRROR, |app| {
            app.decide_mirror_request(&requester?, &request)
        })
        .unwrap()
}

fn get_state(network: &mut Network, group_id: GroupId) -> Option<GroupState> {
    network
        .call(MIRROR, |app| Ok(app.get_record(group_id)?.state))
        .ok()
}

#[test]
fn request_that_no_member_completes_expires() {
    let (mut network, descriptor) = create_network();
    let group_id = descriptor.compute_group_id();
    request_as_stranger(&mut network, descriptor);
    let store = network.crash_node(MIRROR);
    network.start_node(MIRROR, store).unwrap();
    assert_eq!(get_state(&mut network, group_id), Some(GroupState::Joining));
    network.run_for(Duration::from_secs(700));
    assert_eq!(get_state(&mut network, group_id), None);
    assert!(
        network
            .get_store(MIRROR)
            .list_group_sizes()
            .unwrap()
            .is_empty()
    );
}

#[test]
fn stranger_neither_claims_a_group_nor_gets_its_inventory() {
    let (mut network, descriptor) = create_network();
    let group_id = descriptor.compute_group_id();
    let [mirror_id, stranger_id] =
        [MIRROR, STRANGER].map(|node| network.call(node, |app| Ok(app.get_user_id())).unwrap());
    let rng = &mut SeededRng::seed_from_u64(1);
    let other = GroupDescriptor::generate(stranger_id, GroupKind::AdminsInvite, "b".into(), rng);
    let mut bytes = encode_value(&other.to_mirror_form());
    let id_offset = bytes
        .windows(32)
        .position(|window| window == other.compute_group_id().0);
    bytes[id_offset.unwrap()..][..32].copy_from_slice(&group_id.0);
    request_as_stranger(&mut network, decode_value(&bytes).unwrap());
    assert_eq!(get_state(&mut network, group_id), None);

    // A former mirror knows the true descriptor.
    request_as_stranger(&mut network, descriptor.clone());
    network
        .call(FOUNDER, |app| app.set_mirrors(group_id, &[mirror_id]))
        .unwrap();
    network.run_for(Duration::from_secs(10));
    assert_eq!(get_state(&mut network, group_id), Some(GroupState::Member));
    assert!(matches!(
        request_as_stranger(&mut network, descriptor),
        Decision::Accepted
    ));
}

#[test]
fn stalled_joins_of_one_user_delay_only_that_user() {
    let (mut network, descriptor) = create_network();
    let rng = &mut SeededRng::seed_from_u64(1);
    for _ in 0..200 {
        let unknown =
            GroupDescriptor::generate(descriptor.founder, descriptor.kind, String::new(), rng);
        assert!(matches!(
            request_as_stranger(&mut network, unknown),
            Decision::Accepted
        ));
    }
    let count_groups =
        |network: &mut Network| network.get_store(MIRROR).list_group_sizes().unwrap().len();
    assert_eq!(count_groups(&mut network), 128);
    let (group_id, mirror_id) = (
        descriptor.compute_group_id(),
        network.call(MIRROR, |app| Ok(app.get_user_id())).unwrap(),
    );
    network
        .call(FOUNDER, |app| app.set_mirrors(group_id, &[mirror_id]))
        .unwrap();
    network.run_for(Duration::from_secs(10));
    assert_eq!(get_state(&mut network, group_id), Some(GroupState::Member));
    network.run_for(Duration::from_secs(20));
    assert_eq!(count_groups(&mut network), 201);
}
