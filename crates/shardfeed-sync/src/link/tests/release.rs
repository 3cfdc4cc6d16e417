use super::*;

#[test]
fn release_with_an_unknown_feature_links_and_receives_every_protocol() {
    let unknown_feature = Features(1 << 31);
    let other_release = Release {
        version: Version([9, 8, 7]),
        features: unknown_feature,
    };
    let mut pair = Pair::new(None, None);
    pair.ends[1].remove_link(ID);
    pair.ends[1].insert_link(
        ID,
        create_link_with(Role::Responder, |config| config.release = other_release),
    );
    pair.exchange_bytes().unwrap();
    pair.events = Default::default();
    let versions = pair.ends.each_mut().map(|end| {
        let version = end.get_link_mut(ID).unwrap().get_peer_version();
        version.unwrap().to_string()
    });
    assert_eq!(versions, ["9.8.7", env!("CARGO_PKG_VERSION")]);

    let link = pair.ends[0].get_link_mut(ID).unwrap();
    assert_eq!(link.get_peer_features(), unknown_feature);
    for (priority, protocol) in [
        (Priority::Interactive, Protocol::Directory),
        (Priority::Interactive, Protocol::Introduction),
        (Priority::CatchUp, Protocol::RelayInfo),
        (Priority::CatchUp, Protocol::Session),
    ] {
        link.send_message(priority, protocol, vec![1]).unwrap();
    }
    pair.exchange_bytes().unwrap();
    assert_eq!(
        pair.events[1],
        [
            Protocol::Directory,
            Protocol::Introduction,
            Protocol::RelayInfo,
            Protocol::Session
        ]
        .map(|protocol| LinkEvent::Message(protocol, vec![1]))
    );
}
