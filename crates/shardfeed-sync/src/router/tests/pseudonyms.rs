//! A child that declares a public topic under both its name and its pseudonym.

use shardfeed_core::codec::encode_value;
use shardfeed_core::{Subscription, Topic, UserId};

use super::network::Network;
use super::seconds;
use crate::router::channel::{ChildMessage, PortId, Report};
use crate::router::keys::ChannelName;
use crate::router::wire::Frame;
use crate::router::{Router, compute_pseudonym};

#[test]
fn port_continues_until_both_names_are_withdrawn() {
    for aliases in [[10, 11], [11, 10]] {
        let mut network = Network::new(1);
        let relay = network.add_relay(&[]);
        let child = network.add_phone(&[]);
        let link = network.connect_nodes(child, relay);
        network.run_for(seconds(5));
        let (now, router) = (network.now, &mut network.nodes[relay].router);
        let inject_frame = |router: &mut Router, frame: Frame<'_>| {
            (router.handle_message(now, link, &encode_value(&frame))).unwrap();
        };
        let declare_topic = |router: &mut Router, alias, topic: Topic| {
            let subscription = topic.into();
            inject_frame(
                router,
                Frame::DeclarePublic {
                    alias,
                    subscription,
                },
            );
        };
        let report = Report {
            weight: 3,
            ..Report::default()
        };
        let send_report = |router: &mut Router, alias| {
            let message = ChildMessage::Report(report);
            inject_frame(router, Frame::Up { alias, message });
        };
        let topic = Topic::User(UserId([7; 32]));
        let get_port = |router: &Router| {
            let name = ChannelName::Public(Box::new(Subscription::from(topic)));
            let state = &router.channels[router.channels.find_id(&name)?].state;
            let port = PortId::Link(link);
            state.get_alias(port).zip(state.get_report(port))
        };

        declare_topic(router, 10, compute_pseudonym(topic));
        send_report(router, 10);
        router.merge_pseudonym(now, &compute_pseudonym(topic).into(), topic);
        declare_topic(router, 11, topic);
        send_report(router, 11);
        assert_eq!(get_port(router), Some((10, report)));

        inject_frame(router, Frame::Withdraw(aliases[0]));
        assert_eq!(get_port(router), Some((aliases[1], report)));
        inject_frame(router, Frame::Withdraw(aliases[1]));
        assert_eq!(get_port(router), None);
    }
}
