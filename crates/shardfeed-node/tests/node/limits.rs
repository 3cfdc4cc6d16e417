//! The limits on links, peers and group parameters.

use std::time::Duration;

use shardfeed_node::Error;
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::engine::{MAX_DEVICE_LINKS, MAX_PEERS, MAX_PENDING_HANDSHAKES, PeerSource};
use shardfeed_node::testing::Network;

#[test]
fn one_host_cannot_take_every_link() {
    let mut network = Network::new(1);
    let (listener, dialler) = (network.add_device(), network.add_device());
    network.connect(dialler, listener);
    // The listener has accepted the connection, and its handshake is the oldest one.
    network.run_for(Duration::from_millis(9));
    let result = network.call_engine(listener, |engine| {
        for port in 0..MAX_DEVICE_LINKS + 9 {
            engine
                .get_forwarder()
                .accept_link(format!("flooder:{port}"));
        }
        engine.run_step()?;
        Ok(engine.get_traffic().rejected_link_count)
    });
    assert_eq!(result.unwrap(), 10);
    network.run_for(Duration::from_millis(40));
    assert_eq!(network.get_engine(listener).list_peers().len(), 1);
}

#[test]
fn pending_handshakes_expire_after_20_s() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let accept_links = |network: &mut Network, link_count| {
        let result = network.call_engine(relay, |engine| {
            for port in 0..link_count {
                engine
                    .get_forwarder()
                    .accept_link(format!("flooder:{port}"));
            }
            engine.run_step()?;
            Ok(engine.get_traffic().rejected_link_count)
        });
        result.unwrap()
    };
    assert_eq!(accept_links(&mut network, MAX_PENDING_HANDSHAKES), 0);
    network.run_for(Duration::from_secs(19));
    assert_eq!(accept_links(&mut network, 1), 1);
    network.run_for(Duration::from_secs(2));
    assert_eq!(accept_links(&mut network, 100), 1);
}

#[test]
fn dialled_peers_are_limited() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let mut add_peer = |index: usize| {
        let address = format!("peer-{index}:1").parse().unwrap();
        network.call_engine(node, |engine| engine.add_peer(address, PeerSource::Saved))
    };
    (0..MAX_PEERS).try_for_each(&mut add_peer).unwrap();
    assert!(matches!(add_peer(MAX_PEERS), Err(Error::LimitExceeded(_))));
    add_peer(0).unwrap();
}

#[test]
fn group_names_and_invite_codes_are_limited() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let results = [256, 257].map(|byte_count| {
        let group = NewGroup {
            name: "a".repeat(byte_count),
            ..NewGroup::default()
        };
        network.call(node, |app| app.create_group(group))
    });
    let [
        Ok(group_id),
        Err(Error::Refused(shardfeed_node::Reason::GroupNameTooLong, _)),
    ] = results
    else {
        panic!("{results:?}");
    };
    let invitee = network.add_device();
    let user_id = network.call(invitee, |app| Ok(app.get_user_id())).unwrap();
    let code = network
        .call(node, |app| app.invite_member(group_id, user_id))
        .unwrap();
    let results = [32 * 1024, 32 * 1024 + 1].map(|byte_count| {
        network.call(invitee, |app| {
            app.join_group_by_code(&format!("{code:byte_count$}"))
        })
    });
    assert!(matches!(
        results,
        [
            Ok(_),
            Err(Error::Refused(shardfeed_node::Reason::InvalidCode, _))
        ]
    ));
}
