//! Many users join at once while a single phone holds the group.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::feed::Audience;
use shardfeed_node::app::identity::IdentitySource;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};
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
