//! Many users join at once while a single phone holds the group.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::feed::Audience;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::new_device::{SLOW_PATH, publish_entries};

#[test]
fn joiners_pass_the_history_on_to_each_other() {
    // One copy occupies a phone's link for about 2 s.
    const ENTRY_COUNT: u64 = 250;
    let mut fixture = Fixture::new(1);
    let audience = Audience::Group(fixture.group_id);
    publish_entries(&mut fixture, FOUNDER, audience, ENTRY_COUNT);
    let joiners = [(); 10].map(|()| fixture.add_device(LEFT_RELAY, IdentitySource::NewUser));
    for node in joiners {
        fixture.call_with_user(FOUNDER, App::invite_member, node);
    }
    for node in joiners.into_iter().chain([FOUNDER]) {
        fixture.network.set_conditions(node, LEFT_RELAY, SLOW_PATH);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);

    let started_at = fixture.network.get_elapsed_time();
    for node in joiners {
        fixture.call(node, App::join_group);
    }
    for node in joiners {
        fixture.wait_for_value(ENTRY_COUNT, |fixture| fixture.count_ciphertexts(node));
    }
    let elapsed = fixture.network.get_elapsed_time() - started_at;
    assert!(
        elapsed < Duration::from_secs(12),
        "the joins took {elapsed:?}"
    );
}

#[test]
fn a_joiner_that_is_excluded_during_its_first_copy_gets_no_later_entry() {
    const ENTRY_COUNT: u64 = 1_000;
    let mut fixture = Fixture::new(1);
    // With this many logs, the response to a joiner continues with later changes.
    let members = [(); 32].map(|()| fixture.add_member(LEFT_RELAY));
    for node in members {
        fixture.send_message(node, "before");
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in members {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    let audience = Audience::Group(fixture.group_id);
    publish_entries(&mut fixture, FOUNDER, audience, ENTRY_COUNT);
    fixture
        .network
        .set_conditions(FOUNDER, LEFT_RELAY, SLOW_PATH);
    let joiner = fixture.add_member(LEFT_RELAY);
    fixture.wait_for_value(true, |fixture| fixture.count_ciphertexts(joiner) > 0);

    fixture.call_with_user(FOUNDER, App::exclude_member, joiner);
    fixture.send_message(FOUNDER, "after");
    fixture.network.run_for(Duration::from_secs(60));
    assert!(fixture.count_ciphertexts(joiner) < ENTRY_COUNT);
    // The later entry follows `ENTRY_COUNT` others in its log.
    let topic = shardfeed_core::Topic::Group(fixture.group_id);
    let logs = fixture.network.get_store(joiner).list_topic_logs(&topic);
    assert!(
        logs.unwrap()
            .iter()
            .all(|log| log.head.sequence <= ENTRY_COUNT)
    );
}

/// Returns how long 8 users with 3 devices each take to be admitted by a member behind another relay,
/// and how many control sessions their devices have had by then.
fn measure_admissions(seed: u64) -> (Duration, u64) {
    let fixture = &mut Fixture::new(seed);
    let users = [(); 8].map(|()| {
        let primary = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
        let [second, third] = [(); 2].map(|()| {
            let code = fixture.call(primary, |app, _| app.create_link_code());
            let device = fixture.add_device(RIGHT_RELAY, IdentitySource::Link(code));
            fixture.network.run_for(Duration::from_secs(5));
            device
        });
        fixture.call_with_user(FOUNDER, App::invite_member, primary);
        [second, third, primary]
    });
    fixture.network.run_for(Duration::from_secs(5));
    // The users accept at home, so that all of their devices ask for admission.
    for devices @ [second, third, primary] in users {
        for device in devices {
            fixture.network.disconnect(device, RIGHT_RELAY);
            (fixture.network).set_conditions(device, RIGHT_RELAY, SLOW_PATH);
        }
        fixture.network.connect(second, primary);
        fixture.network.connect(third, primary);
        fixture.call(primary, App::join_group);
    }
    fixture.network.run_for(Duration::from_secs(5));

    for [second, third, primary] in users {
        fixture.network.disconnect(second, primary);
        fixture.network.disconnect(third, primary);
    }
    let count_sessions = |fixture: &Fixture| -> u64 {
        (users.iter().flatten())
            .map(|device| {
                fixture
                    .network
                    .get_engine(*device)
                    .get_traffic()
                    .service_circuit_count
            })
            .sum()
    };
    let (started_at, initial_count) = (fixture.network.get_elapsed_time(), count_sessions(fixture));
    for device in users.into_iter().flatten() {
        fixture.network.connect(device, RIGHT_RELAY);
    }
    for [.., primary] in users {
        fixture.wait_for_state(primary, GroupState::Member);
    }
    (
        fixture.network.get_elapsed_time() - started_at,
        count_sessions(fixture) - initial_count,
    )
}

#[test]
fn joiners_go_straight_to_a_member_that_holds_the_keys() {
    let results = [1, 2, 3, 4].map(measure_admissions);
    assert!(
        (results.iter())
            .all(|(duration, count)| *duration < Duration::from_millis(1500) && *count <= 30),
        "{results:?}"
    );
}
