//! Requests that no member of the group would send, and races during a mirror's join.

use std::time::Duration;

use rand::SeedableRng;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::group::{Author, GroupDescriptor, GroupKind};
use shardfeed_core::{GroupId, Hash, Secret, SeededRng, Topic, UserId};
use shardfeed_sync::{CircuitId, Role};

use super::MirrorState;
use super::protocol::{Decision, GroupRequest};
use crate::app::CircuitInput;
use crate::app::control::{ControlMessage, compute_challenge, compute_epoch_proof};
use crate::app::membership::{GroupState, NewGroup, StoredGroup};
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
        Ok(app.get_stored_group(group_id)?.descriptor.to_mirror_form())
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
        wants_push: false,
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

/// Returns the mirror form of `other` with `group_id` in place of its id.
fn forge_descriptor(other: &GroupDescriptor, group_id: GroupId) -> GroupDescriptor {
    let mut bytes = encode_value(&other.to_mirror_form());
    let id_offset = bytes
        .windows(32)
        .position(|window| window == other.compute_group_id().0);
    bytes[id_offset.unwrap()..][..32].copy_from_slice(&group_id.0);
    decode_value(&bytes).unwrap()
}

fn get_state(network: &mut Network, group_id: GroupId) -> Option<GroupState> {
    network
        .call(MIRROR, |app| Ok(app.get_stored_group(group_id)?.state))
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
    request_as_stranger(&mut network, forge_descriptor(&other, group_id));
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

#[test]
fn control_session_stays_in_order_when_another_completes_the_join() {
    let (mut network, descriptor) = create_network();
    let group_id = descriptor.compute_group_id();
    let mirror_id = network.call(MIRROR, |app| Ok(app.get_user_id())).unwrap();
    let (circuit, handshake_hash) = (CircuitId(1 << 40), Hash::default());
    let create_opening = |role| CircuitInput::Opened {
        role,
        handshake_hash,
    };
    request_as_stranger(&mut network, descriptor);
    network
        .call(MIRROR, |app| {
            app.handle_control_circuit(circuit, group_id, create_opening(Role::Responder))
        })
        .unwrap();
    network
        .call(FOUNDER, |app| app.set_mirrors(group_id, &[mirror_id]))
        .unwrap();
    network.run_for(Duration::from_secs(10));

    // The peer proves the current key and one that the mirror lacks.
    let messages = network.call(MIRROR, |app| {
        let key = app.get_stored_group(group_id)?.get_current_key().unwrap();
        let proof = compute_epoch_proof(key, &compute_challenge(group_id, &handshake_hash, true));
        let message = ControlMessage::EpochProofs([proof, [0; 8]].into());
        app.handle_control_circuit(circuit, group_id, CircuitInput::Message(message.encode()))?;
        Ok(app
            .groups
            .control_sessions
            .remove(&circuit)
            .unwrap()
            .outgoing)
    });
    let result = network.call(FOUNDER, |app| {
        app.handle_control_circuit(circuit, group_id, create_opening(Role::Initiator))?;
        messages?.iter().try_for_each(|message| {
            app.handle_control_circuit(circuit, group_id, CircuitInput::Message(message.encode()))
        })
    });
    result.unwrap();
}

/// Makes `node` the founder of the group `descriptor`, and adds the mirror to it.
fn create_mirrored_group(network: &mut Network, node: NodeIndex, descriptor: GroupDescriptor) {
    let mirror_id = get_user_id(network, MIRROR);
    let result = network.call(node, |app| {
        let group_id = app.insert_stored_group(StoredGroup {
            has_synced: true,
            ..StoredGroup::new(descriptor, GroupState::Member, app.get_user_id().into())
        })?;
        app.start_epoch(group_id)?;
        app.set_mirrors(group_id, &[mirror_id])
    });
    result.unwrap();
    network.run_for(Duration::from_secs(60));
}

fn get_user_id(network: &mut Network, node: NodeIndex) -> UserId {
    network.call(node, |app| Ok(app.get_user_id())).unwrap()
}

/// Describes a group of `founder` with an id in the format of release 0.2.0.
fn build_legacy_descriptor(
    network: &mut Network,
    founder: NodeIndex,
    kind: GroupKind,
    name: &str,
) -> GroupDescriptor {
    let secret = Secret::generate(&mut SeededRng::seed_from_u64(founder.0 as u64));
    GroupDescriptor::new(secret, get_user_id(network, founder), kind, name.into())
}

/// Makes the mirror join a group of the stranger under `group_id`. Returns its descriptor.
fn occupy_group_id(network: &mut Network, group_id: GroupId) -> GroupDescriptor {
    let other = build_legacy_descriptor(network, STRANGER, GroupKind::AdminsInvite, "");
    let forgery = forge_descriptor(&other, group_id);
    network.connect(STRANGER, MIRROR);
    create_mirrored_group(network, STRANGER, forgery.clone());
    assert_eq!(get_state(network, group_id), Some(GroupState::Member));
    forgery
}

#[track_caller]
fn assert_founder_is_hosted(network: &mut Network, group_id: GroupId) {
    let [hosted, expected] = [MIRROR, FOUNDER].map(|node| {
        let descriptor = network.call(node, |app| {
            Ok(app.get_stored_group(group_id)?.descriptor.clone())
        });
        descriptor.unwrap()
    });
    assert_eq!(
        hosted,
        expected.to_mirror_form(),
        "the mirror hosts the stranger's group"
    );
    let mirror_id = get_user_id(network, MIRROR);
    let state = network.call(FOUNDER, |app| app.probe_mirror(group_id, mirror_id));
    assert_eq!(state.unwrap(), MirrorState::Active);
}

fn build_legacy_chat(network: &mut Network) -> GroupDescriptor {
    let partner = network.add_device();
    let kind = GroupKind::Direct(get_user_id(network, partner));
    build_legacy_descriptor(network, FOUNDER, kind, "")
}

#[test]
fn legacy_direct_chat_replaces_the_group_that_occupies_its_id() {
    let (mut network, _) = create_network();
    let descriptor = build_legacy_chat(&mut network);
    let group_id = descriptor.compute_group_id();
    occupy_group_id(&mut network, group_id);
    create_mirrored_group(&mut network, FOUNDER, descriptor);
    assert_founder_is_hosted(&mut network, group_id);

    let store = network.crash_node(MIRROR);
    network.start_node(MIRROR, store).unwrap();
    network.run_for(Duration::from_secs(60));
    assert_founder_is_hosted(&mut network, group_id);
    let stranger_id = get_user_id(&mut network, STRANGER);
    let logs = (network.get_store(MIRROR)).list_author_logs(&Topic::Group(group_id), &stranger_id);
    assert!(logs.unwrap().is_empty());
}

#[test]
fn forged_request_does_not_replace_an_unfinished_one_with_a_verified_id() {
    let (mut network, _) = create_network();
    let descriptor = build_legacy_chat(&mut network);
    let group_id = descriptor.compute_group_id();
    let forgery = occupy_group_id(&mut network, group_id);
    assert!(matches!(
        request_as_stranger(&mut network, descriptor),
        Decision::Accepted
    ));
    let mut renewed = forgery;
    renewed.kind = GroupKind::MembersInvite;
    assert!(matches!(
        request_as_stranger(&mut network, renewed),
        Decision::Refused
    ));
}

#[test]
fn operator_frees_an_occupied_id_by_leaving_the_group() {
    let (mut network, _) = create_network();
    let descriptor = build_legacy_descriptor(&mut network, FOUNDER, GroupKind::AdminsInvite, "a");
    let group_id = descriptor.compute_group_id();
    occupy_group_id(&mut network, group_id);
    network
        .call(MIRROR, |app| app.leave_group(group_id))
        .unwrap();
    network.run_for(Duration::from_secs(60));
    create_mirrored_group(&mut network, FOUNDER, descriptor);
    assert_founder_is_hosted(&mut network, group_id);
}

#[test]
#[should_panic(expected = "the mirror hosts the stranger's group")]
fn stranger_cannot_occupy_the_id_of_an_own_devices_group() {
    let (mut network, _) = create_network();
    let group_id = network.call(FOUNDER, |app| Ok(app.get_own_devices_group_id()));
    let group_id = group_id.unwrap().unwrap();
    let mirror_id = get_user_id(&mut network, MIRROR);
    occupy_group_id(&mut network, group_id);
    network
        .call(FOUNDER, |app| app.set_default_mirrors(&[mirror_id]))
        .unwrap();
    network.run_for(Duration::from_secs(60));
    assert_founder_is_hosted(&mut network, group_id);
}
