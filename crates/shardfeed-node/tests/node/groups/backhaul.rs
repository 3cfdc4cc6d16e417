//! Live messages while a link between relays carries nothing but stays open.

use std::time::Duration;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

#[test]
fn messages_avoid_a_stalled_link_long_before_it_times_out() {
    let mut fixture = Fixture::new(1);
    let third_relay = fixture.network.add_relay();
    let links = [
        (LEFT_RELAY, RIGHT_RELAY),
        (RIGHT_RELAY, third_relay),
        (third_relay, LEFT_RELAY),
    ];
    for (first, second) in links {
        fixture.network.connect(first, second);
        fixture.network.connect(second, first);
    }
    let member = fixture.add_member(RIGHT_RELAY);
    let texts = ["one", "two", "three"];
    for (index, (first, second)) in links.into_iter().enumerate() {
        let set_blocked = |fixture: &mut Fixture, is_blocked| {
            fixture.network.set_blocked(first, second, is_blocked);
            fixture.network.set_blocked(second, first, is_blocked);
        };
        fixture.network.run_for(DELIVERY_TIMEOUT);
        set_blocked(&mut fixture, true);
        fixture.network.run_for(Duration::from_secs(6));
        let sent_at = fixture.network.get_elapsed_time();
        fixture.send_message(FOUNDER, texts[index]);
        fixture.wait_for_texts(member, &texts[..=index]);
        let latency = fixture.network.get_elapsed_time() - sent_at;
        assert!(
            latency < Duration::from_secs(1),
            "link {index}: {latency:?}"
        );
        set_blocked(&mut fixture, false);
    }
}
