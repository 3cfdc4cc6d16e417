//! A relay whose store is busy.

use std::time::Duration;

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry};

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

#[test]
fn a_group_message_passes_a_post_that_waits_for_the_store() {
    let store_delay = Duration::from_secs(10);
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let initial_count = fixture.network.get_store(LEFT_RELAY).count_entries();

    fixture.network.set_store_delay(LEFT_RELAY, store_delay);
    let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "stored"}));
    fixture.call(FOUNDER, |app, _| app.publish_entry(&post));
    fixture.send_message(FOUNDER, "forwarded");
    fixture.network.run_for(Duration::from_secs(1));
    assert!(fixture.list_texts(member).contains("forwarded"));
    assert_eq!(
        fixture.network.get_store(LEFT_RELAY).count_entries(),
        initial_count
    );

    fixture.network.run_for(store_delay);
    assert_eq!(
        fixture.network.get_store(LEFT_RELAY).count_entries(),
        initial_count + 1
    );
}
