use super::*;

#[test]
fn releases_with_different_features_exchange_the_frames_that_both_know() {
    let unknown_feature = 1 << 31;
    let other_release = Release {
        version: Version([9, 8, 7]),
        features: Features(Features::RELAY_INFO.0 | unknown_feature),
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
    for (priority, protocol) in [
        (Priority::Interactive, Protocol::Directory),
        (Priority::CatchUp, Protocol::RelayInfo),
        (Priority::CatchUp, Protocol::Session),
    ] {
        link.send_message(priority, protocol, vec![1]).unwrap();
    }
    pair.exchange_bytes().unwrap();
    assert_eq!(
        pair.events[1],
        [Protocol::RelayInfo, Protocol::Session]
            .map(|protocol| LinkEvent::Message(protocol, vec![1]))
    );
}
