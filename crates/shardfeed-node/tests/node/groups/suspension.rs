//! Invitations, departures and inbox messages of a device that suspends at once afterwards.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::engine::Engine;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};

use super::fixture::Fixture;
use super::paths::{SETTLING_DURATION, connect_pairs, create_group};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(25);

fn call_engine(fixture: &mut Fixture, node: NodeIndex, operation: impl FnOnce(&mut Engine)) {
    let result = fixture.network.call_engine(node, |engine| {
        operation(engine);
        Ok(())
    });
    result.unwrap();
}

/// Suspends `node`, and checks that its links close within `duration`.
#[track_caller]
fn suspend_node(fixture: &mut Fixture, node: NodeIndex, duration: Duration) {
    call_engine(fixture, node, |engine| engine.suspend(FLUSH_TIMEOUT));
    let is_suspended = |network: &mut Network| !network.get_engine(node).is_flushing();
    assert!(fixture.network.run_until(duration, is_suspended));
}

#[test]
fn suspend_delivers_an_invitation_a_follow_message_and_a_departure() {
    for is_relay in [true, false] {
        let mut network = Network::new(1);
        let hub = match is_relay {
            true => network.add_relay(),
            false => network.add_device(),
        };
        let [phone, member, invitee, followed] = [(); 4].map(|()| network.add_device());
        let conditions = PathConditions {
            delay: Duration::from_millis(150),
            jitter: Duration::ZERO,
            bytes_per_second: 250_000,
        };
        network.set_conditions(phone, hub, conditions);
        let pairs = [phone, member, invitee, followed].map(|node| (node, hub));
        connect_pairs(&mut network, &pairs);
        let mirrors = Vec::from_iter(is_relay.then_some(hub));
        let mut fixture = create_group(network, &[phone, member], &mirrors);
        // Without a relay or a follower, the phone's public logs await a receipt until the timeout.
        let flush_duration = FLUSH_TIMEOUT / if is_relay { 5 } else { 1 };
        let resume_phone = |fixture: &mut Fixture| {
            call_engine(fixture, phone, Engine::resume);
            fixture.network.run_for(SETTLING_DURATION);
        };

        fixture.call_with_user(phone, App::invite_member, invitee);
        suspend_node(&mut fixture, phone, flush_duration);
        fixture.wait_for_state(invitee, GroupState::Invited);

        // An invitation that a peer has stored delays no later suspension, also after a restart.
        resume_phone(&mut fixture);
        if is_relay {
            let store = fixture.network.stop_node(phone);
            fixture.network.start_node(phone, store).unwrap();
            fixture.network.run_for(SETTLING_DURATION);
        }
        let followed_id = fixture.get_user_id(followed);
        fixture.call(phone, |app, _| app.follow_user(followed_id, None));
        suspend_node(&mut fixture, phone, flush_duration);
        fixture.wait_for_value(1, |fixture| {
            let list = fixture.call(followed, |app, _| {
                app.list_notifications(&Default::default())
            });
            list.notifications.len()
        });

        resume_phone(&mut fixture);
        fixture.call(phone, App::leave_group);
        suspend_node(&mut fixture, phone, flush_duration);
        let user_id = fixture.get_user_id(phone);
        fixture.wait_for_value(false, |fixture| {
            fixture.list_user_ids(member).contains(&user_id)
        });
    }
}
