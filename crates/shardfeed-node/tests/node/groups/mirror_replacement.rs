//! Mirrors that fail for good, and chats that were started without one.

use shardfeed_core::UserId;
use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, MirrorChange};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::{Engine, MirrorHealth, MirrorOverview, PeerSource};
use shardfeed_node::testing::{NodeIndex, format_address};

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

fn get_overview(fixture: &mut Fixture, node: NodeIndex) -> MirrorOverview {
    fixture
        .network
        .call_engine(node, Engine::get_mirror_overview)
        .unwrap()
}

/// Returns the health and the replacement of the only mirror of `node`.
fn get_mirror_health(fixture: &mut Fixture, node: NodeIndex) -> (MirrorHealth, Option<UserId>) {
    let [mirror] = get_overview(fixture, node).mirrors.try_into().unwrap();
    (mirror.health, mirror.replacement.map(|relay| relay.user_id))
}

/// Returns the number of changed groups.
fn apply_change(fixture: &mut Fixture, node: NodeIndex, change: MirrorChange) -> usize {
    fixture.call(node, |app, _| {
        change.apply_to_default(app)?;
        let group_ids = change.list_groups(app)?.into_iter();
        group_ids
            .map(|group_id| change.apply_to_group(app, group_id).map(usize::from))
            .sum()
    })
}

fn create_fixture(seed: u64, mirror: NodeIndex) -> Fixture {
    let mut fixture = Fixture::new(seed);
    let mirror_id = fixture.get_user_id(mirror);
    fixture.call(FOUNDER, |app, _| app.set_default_mirrors(&[mirror_id]));
    assert_eq!(
        apply_change(&mut fixture, FOUNDER, MirrorChange::ApplyDefault),
        1
    );
    fixture
}

/// Puts an empty relay at the address of `relay`, and returns the change from the old to the new one.
fn reinstall_relay(fixture: &mut Fixture, relay: NodeIndex) -> (MirrorChange, UserId) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let old_user_id = fixture.get_user_id(relay);
    fixture.network.stop_node(relay);
    let store = fixture.network.create_store();
    fixture.network.start_node(relay, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let new_user_id = fixture.get_user_id(relay);
    (
        MirrorChange::Replace {
            old_user_id,
            new_user_id,
        },
        new_user_id,
    )
}

fn accept_key(fixture: &mut Fixture, node: NodeIndex, relay: NodeIndex) {
    let address = format_address(relay).parse().unwrap();
    fixture
        .network
        .call_engine(node, |engine| engine.add_peer(address, PeerSource::Saved))
        .unwrap();
}

#[test]
fn absent_member_gets_every_message_after_the_admin_confirms_the_replacement() {
    let mut fixture = create_fixture(1, LEFT_RELAY);
    let [writer, reader] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(reader, RIGHT_RELAY);
    fixture.send_message(writer, "before");
    fixture.wait_for_texts(FOUNDER, &["before"]);
    fixture.network.disconnect(writer, RIGHT_RELAY);
    let (change, new_user_id) = reinstall_relay(&mut fixture, LEFT_RELAY);
    let sibling_id = fixture.get_user_id(RIGHT_RELAY);
    // Until its key is accepted, the new relay may be an impostor.
    fixture.wait_for_value((MirrorHealth::Unreachable, Some(sibling_id)), |fixture| {
        get_mirror_health(fixture, FOUNDER)
    });

    accept_key(&mut fixture, FOUNDER, LEFT_RELAY);
    let expected = (MirrorHealth::Replaced, Some(new_user_id));
    fixture.wait_for_value(expected, |fixture| get_mirror_health(fixture, FOUNDER));
    let store = fixture.network.stop_node(FOUNDER);
    fixture.network.start_node(FOUNDER, store).unwrap();
    assert_eq!(get_mirror_health(&mut fixture, FOUNDER), expected);

    assert_eq!(
        [(); 2].map(|()| apply_change(&mut fixture, FOUNDER, change)),
        [1, 0]
    );
    assert_eq!(
        fixture
            .call(FOUNDER, |app, _| app.get_default_mirrors())
            .mirror_ids,
        [new_user_id]
    );
    fixture.send_message(FOUNDER, "after");
    fixture.wait_for_value(2, |fixture| fixture.count_ciphertexts(LEFT_RELAY));
    assert_eq!(
        get_mirror_health(&mut fixture, FOUNDER),
        (MirrorHealth::Available, None)
    );
    fixture.network.stop_node(FOUNDER);
    fixture.network.connect(reader, RIGHT_RELAY);
    fixture.wait_for_texts(reader, &["before", "after"]);
}

#[test]
fn member_learns_of_a_replaced_sibling_and_changes_no_group_of_another_admin() {
    let mut fixture = create_fixture(2, RIGHT_RELAY);
    let member = fixture.add_member(LEFT_RELAY);
    let (change, new_user_id) = reinstall_relay(&mut fixture, RIGHT_RELAY);
    accept_key(&mut fixture, LEFT_RELAY, RIGHT_RELAY);
    for (node, expected_count) in [(member, 0), (FOUNDER, 1)] {
        fixture.wait_for_value((MirrorHealth::Replaced, Some(new_user_id)), |fixture| {
            get_mirror_health(fixture, node)
        });
        let mirror = get_overview(&mut fixture, node).mirrors.remove(0);
        assert_eq!(
            (mirror.group_count, mirror.administered_count),
            (1, expected_count)
        );
        assert_eq!(apply_change(&mut fixture, node, change), expected_count);
    }
    fixture.wait_for_value((MirrorHealth::Available, None), |fixture| {
        get_mirror_health(fixture, member)
    });
}

#[test]
fn other_mirror_is_suggested_as_a_replacement_only_if_a_chat_lacks_it() {
    let mut fixture = Fixture::new(5);
    let mirror_ids = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.get_user_id(relay));
    fixture.call(FOUNDER, |app, _| app.set_default_mirrors(&mirror_ids));
    apply_change(&mut fixture, FOUNDER, MirrorChange::ApplyDefault);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(RIGHT_RELAY);
    let get_replacement = |fixture: &mut Fixture| {
        let mut mirrors = get_overview(fixture, FOUNDER).mirrors.into_iter();
        let mirror = mirrors.find(|mirror| mirror.health == MirrorHealth::Unreachable)?;
        Some([mirror.replacement, mirror.other_mirror].map(|relay| Some(relay?.user_id)))
    };
    fixture.wait_for_value(Some([None, Some(mirror_ids[0])]), get_replacement);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_mirrors(group_id, &mirror_ids[1..])
    });
    fixture.wait_for_value(Some([Some(mirror_ids[0]), None]), get_replacement);
}

#[test]
fn offline_device_does_not_report_its_mirror_as_unreachable() {
    let mut fixture = create_fixture(3, RIGHT_RELAY);
    fixture.network.stop_node(LEFT_RELAY);
    for _ in 0..2 {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(
            get_mirror_health(&mut fixture, FOUNDER),
            (MirrorHealth::Unknown, None)
        );
    }
}

#[test]
fn suggested_mirrors_admit_the_invitee_of_an_earlier_chat_while_one_relay_is_down() {
    let mut fixture = Fixture::new(4);
    let invitee = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.send_message(FOUNDER, "hello");
    fixture.wait_for_state(invitee, GroupState::Invited);
    fixture.network.disconnect(invitee, RIGHT_RELAY);

    let overview = get_overview(&mut fixture, FOUNDER);
    let mirror_ids = Vec::from_iter(overview.suggested.iter().map(|relay| relay.user_id));
    assert_eq!(
        mirror_ids,
        [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.get_user_id(relay))
    );
    assert_eq!(overview.unmirrored_group_ids, [fixture.group_id]);
    fixture.call(FOUNDER, |app, _| app.set_default_mirrors(&mirror_ids));
    apply_change(&mut fixture, FOUNDER, MirrorChange::ApplyDefault);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, LEFT_RELAY] {
        fixture.network.stop_node(node);
    }
    fixture.network.connect(invitee, RIGHT_RELAY);
    fixture.accept_invitation(invitee);
    fixture.wait_for_texts(invitee, &["hello"]);
}
