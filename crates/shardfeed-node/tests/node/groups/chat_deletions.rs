//! Deletions of a direct conversation that the partner has left, by a user with several devices.

use shardfeed_core::UserId;
use shardfeed_node::App;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

struct EndedChat {
    fixture: Fixture,
    laptop: NodeIndex,
    tablet: NodeIndex,
    partner: NodeIndex,
    partner_id: UserId,
}

/// The founder's three devices hold the message "earlier", and the partner has left.
fn create_ended_chat(has_mirror: bool) -> EndedChat {
    let mut fixture = Fixture::new(1);
    let [laptop, tablet] = [LEFT_RELAY; 2].map(|relay| fixture.link_device(FOUNDER, relay));
    let partner = fixture.add_device(LEFT_RELAY, Default::default());
    let partner_id = fixture.get_user_id(partner);
    let mirror_ids = Vec::from_iter(has_mirror.then(|| fixture.get_user_id(LEFT_RELAY)));
    fixture.group_id = fixture.call(FOUNDER, |app, _| {
        app.create_direct_group(partner_id, Some(&mirror_ids))
    });
    fixture.accept_invitation(partner);
    fixture.send_message(FOUNDER, "earlier");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(partner, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    EndedChat {
        fixture,
        laptop,
        tablet,
        partner,
        partner_id,
    }
}

#[test]
fn deletion_yields_to_a_resumption_on_an_offline_device() {
    for (has_mirror, is_deleter_stale) in [(false, false), (true, false), (false, true)] {
        let EndedChat {
            mut fixture,
            laptop,
            tablet,
            partner,
            partner_id,
        } = create_ended_chat(has_mirror);
        let offline_nodes = match is_deleter_stale {
            true => vec![laptop, tablet],
            false => vec![FOUNDER],
        };
        fixture.disconnect_nodes(&offline_nodes);
        fixture.network.connect(laptop, tablet);
        fixture.call(FOUNDER, |app, _| app.create_direct_group(partner_id, None));
        fixture.send_message(FOUNDER, "resumed");
        fixture.call(laptop, App::delete_chat);
        fixture.wait_for_value(None, |fixture| fixture.get_view(tablet));
        let store = fixture.network.stop_node(laptop);
        fixture.network.start_node(laptop, store).unwrap();
        fixture.network.run_for(DELIVERY_TIMEOUT * 5);
        fixture.reconnect_nodes(&offline_nodes);
        fixture.wait_for_texts(FOUNDER, &["earlier", "resumed"]);
        fixture.accept_invitation(partner);
        fixture.send_message(laptop, "later");
        for node in [FOUNDER, laptop, tablet, partner] {
            fixture.wait_for_texts(node, &["earlier", "resumed", "later"]);
        }
        fixture.call(partner, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(laptop, App::delete_chat);
        for node in [FOUNDER, laptop, tablet] {
            fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(node));
        }
    }
}

#[test]
fn each_device_erases_at_once_and_the_mirror_after_the_last_one() {
    for is_retired in [false, true] {
        let EndedChat {
            mut fixture,
            laptop,
            tablet,
            ..
        } = create_ended_chat(true);
        fixture.disconnect_nodes(&[tablet]);
        fixture.call(laptop, App::delete_chat);
        for node in [laptop, FOUNDER] {
            fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(node));
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if is_retired {
            let device_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
            fixture.call(FOUNDER, |app, _| app.retire_device(device_id));
        } else {
            fixture.network.connect(tablet, LEFT_RELAY);
            fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(tablet));
        }
        fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(LEFT_RELAY));
        assert_eq!(fixture.get_view(laptop), None);
    }
}

#[test]
fn deletion_outlasts_a_change_of_the_mirror_on_offline_devices() {
    for (has_mirror, stale_count) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let EndedChat {
            mut fixture,
            laptop,
            tablet,
            ..
        } = create_ended_chat(has_mirror);
        let stale_nodes = &[tablet, FOUNDER][..stale_count];
        fixture.disconnect_nodes(stale_nodes);
        fixture.call(laptop, App::delete_chat);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for &node in stale_nodes {
            fixture.choose_mirrors(node, &[LEFT_RELAY][usize::from(has_mirror)..]);
        }
        fixture.reconnect_nodes(stale_nodes);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [FOUNDER, laptop, tablet] {
            assert_eq!(fixture.count_ciphertexts(node), 0);
        }
        assert_eq!(fixture.get_view(laptop), None);
        if !has_mirror {
            assert_eq!(fixture.count_ciphertexts(LEFT_RELAY), 0);
        }
    }
}

#[test]
fn device_that_gets_the_deletion_with_the_departure_erases_its_copy() {
    let EndedChat {
        mut fixture,
        laptop,
        tablet,
        ..
    } = create_ended_chat(true);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let tablet_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
    fixture.disconnect_nodes(&[laptop, tablet]);
    fixture.call(FOUNDER, App::delete_chat);
    fixture.disconnect_nodes(&[FOUNDER]);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.reconnect_nodes(&[tablet]);
    fixture.call(recovered, |app, _| app.confirm_device(tablet_id));
    fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(tablet));
}
