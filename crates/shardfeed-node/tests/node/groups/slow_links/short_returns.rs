//! Short backlogs through relays with spare capacity, where round trips and timers decide.

use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::{RngExt, SeedableRng};
use serde_json::json;
use shardfeed_core::{GroupId, SeededRng, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};

use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use crate::refusals::follow_user;

const GROUP_COUNT: usize = 40;
const AUTHOR_COUNT: usize = 100;
const TEXT_BYTES: usize = 160;
const ACCESS_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(50),
    jitter: Duration::ZERO,
    bytes_per_second: 125_000,
};
const THIN_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(125),
    jitter: Duration::ZERO,
    bytes_per_second: 62_500,
};
const LAN_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(5),
    jitter: Duration::ZERO,
    bytes_per_second: 1_250_000,
};

/// Three phones that are in the same groups and follow the same authors.
struct Household {
    fixture: Fixture,
    rng: SeededRng,
    phones: [NodeIndex; 3],
    authors: Vec<NodeIndex>,
    group_ids: Vec<GroupId>,
    topics: Vec<Topic>,
}

impl Household {
    fn new() -> Self {
        let mut fixture = Fixture::new(1);
        let phones = [(); 3].map(|()| fixture.add_member(LEFT_RELAY));
        let group_ids = Vec::from_iter((0..GROUP_COUNT).map(|_| {
            let group = NewGroup {
                name: "Valley".into(),
                members_can_invite: false,
                mirror_ids: Some(Vec::new()),
            };
            fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_group(group));
            for phone in phones {
                fixture.call_with_user(FOUNDER, App::invite_member, phone);
                fixture.accept_invitation(phone);
            }
            fixture.group_id
        }));
        let authors = Vec::from_iter((0..AUTHOR_COUNT).map(|_| fixture.network.add_device()));
        let mut topics = Vec::from_iter(group_ids.iter().copied().map(Topic::Group));
        for &author in &authors {
            fixture.network.connect(author, LEFT_RELAY);
            topics.push(Topic::User(fixture.get_user_id(author)));
            for phone in phones {
                follow_user(&mut fixture.network, phone, author);
            }
        }
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.network.connect(FOUNDER, RIGHT_RELAY);
        let mut household = Self {
            fixture,
            rng: SeededRng::seed_from_u64(1),
            phones,
            authors,
            group_ids,
            topics,
        };
        household.publish_backlog(1, 1);
        household.fixture.network.run_for(DELIVERY_TIMEOUT);
        for phone in phones {
            household.fixture.network.disconnect(phone, LEFT_RELAY);
        }
        household
    }

    /// Gives each group and each author between one and the given number of entries, and returns their total.
    fn publish_backlog(&mut self, max_message_count: usize, max_post_count: usize) -> u64 {
        let messages =
            (self.group_ids.iter()).map(|id| (FOUNDER, Audience::Group(*id), max_message_count));
        let posts = (self.authors.iter()).map(|author| {
            (
                *author,
                Audience::Public(POSTS_PURPOSE.into()),
                max_post_count,
            )
        });
        let mut entry_count = 0;
        for (author, audience, max_count) in messages.chain(posts) {
            let entries = Vec::from_iter((0..self.rng.random_range(1..=max_count)).map(|_| {
                let text = Alphanumeric.sample_string(&mut self.rng, TEXT_BYTES);
                NewEntry::new(audience.clone(), &json!({"text": text}))
            }));
            (self.fixture).call(author, |app, _| app.publish_entries(&entries));
            entry_count += entries.len() as u64;
        }
        entry_count
    }

    fn count_entries(network: &mut Network, node: NodeIndex, topics: &[Topic]) -> u64 {
        let store = network.get_store(node);
        let logs = (topics.iter()).flat_map(|topic| store.list_topic_logs(topic).unwrap());
        logs.map(|log| log.head.sequence).sum()
    }

    /// Publishes about 300 kB, connects the phones, and returns how long the last one takes to store it.
    fn measure_return(
        &mut self,
        layout: Layout,
        access_link: PathConditions,
        loss_rate: f64,
    ) -> Duration {
        let expected_count = self.publish_backlog(60, 6)
            + Self::count_entries(&mut self.fixture.network, self.phones[0], &self.topics);
        let network = &mut self.fixture.network;
        network.run_for(Duration::from_secs(600));
        let phones = &self.phones[..layout.phone_count];
        let relay_links = (phones[..layout.relay_link_count].iter())
            .map(|phone| (*phone, LEFT_RELAY, access_link, loss_rate));
        let lan_links = phones
            .windows(2)
            .map(|pair| (pair[1], pair[0], LAN_LINK, 0.0));
        let links = Vec::from_iter(relay_links.chain(lan_links));
        for &(dialler, listener, conditions, loss_rate) in &links {
            network.set_conditions(dialler, listener, conditions);
            network.set_loss_rate(dialler, listener, loss_rate);
            network.connect(dialler, listener);
        }
        let started_at = network.get_elapsed_time();
        assert!(network.run_until(DELIVERY_TIMEOUT, |network| {
            (phones.iter())
                .all(|phone| Self::count_entries(network, *phone, &self.topics) == expected_count)
        }));
        let duration = network.get_elapsed_time() - started_at;
        network.run_for(DELIVERY_TIMEOUT);
        for (dialler, listener, ..) in links {
            network.disconnect(dialler, listener);
        }
        duration
    }
}

/// How many of the phones return, and how many of those have a link to the relay.
#[derive(Debug, Clone, Copy)]
struct Layout {
    phone_count: usize,
    relay_link_count: usize,
}

/// The access link needs 2.5 s for the backlog, and the thin one 5 s.
#[test]
fn short_returns_take_few_round_trips() {
    let mut household = Household::new();
    for (phone_count, relay_link_count, access_link, loss_rate, limit_ms) in [
        (3, 3, ACCESS_LINK, 0.0, 2_000),
        (3, 3, THIN_LINK, 0.0, 4_500),
        (3, 3, THIN_LINK, 0.03, 8_000),
        (3, 1, ACCESS_LINK, 0.0, 3_300),
        (3, 1, THIN_LINK, 0.0, 10_000),
        (1, 1, ACCESS_LINK, 0.0, 3_800),
    ] {
        let layout = Layout {
            phone_count,
            relay_link_count,
        };
        let duration = household.measure_return(layout, access_link, loss_rate);
        println!("{layout:?} on {access_link:?} with loss_rate {loss_rate} took {duration:?}");
        assert!(
            duration <= Duration::from_millis(limit_ms),
            "the limit is {limit_ms} ms"
        );
    }
}
