//! Members that return together, with a non-member between them on the LAN.

use shardfeed_node::app::identity::IdentitySource;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, RIGHT_RELAY};

#[test]
fn the_backlog_crosses_the_relay_once() {
    let mut fixture = Fixture::new(1);
    let members = [
        fixture.add_member(RIGHT_RELAY),
        fixture.add_member(RIGHT_RELAY),
    ];
    let forwarder = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    for member in members {
        fixture.network.connect(member, forwarder);
    }
    fixture.start_partition();
    let texts: Vec<_> = (0..20).map(|index| format!("{index:01000}")).collect();
    let texts: Vec<_> = texts.iter().map(String::as_str).collect();
    texts
        .iter()
        .for_each(|text| fixture.send_message(FOUNDER, text));
    let get_sent_bytes = |fixture: &Fixture| {
        fixture
            .network
            .get_engine(RIGHT_RELAY)
            .get_traffic()
            .bytes_sent
    };
    let initial_bytes = get_sent_bytes(&fixture);

    fixture.end_partition();
    for member in members {
        fixture.wait_for_texts(member, &texts);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let relayed_bytes = get_sent_bytes(&fixture) - initial_bytes;
    assert!(
        (20_000..30_000).contains(&relayed_bytes),
        "{relayed_bytes} bytes"
    );
    assert_eq!(fixture.count_logs(forwarder), 0);
}
