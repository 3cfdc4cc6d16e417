//! Followers that return together, with phones between them that follow nobody.

use std::time::Duration;

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE};
use shardfeed_node::testing::Network;

#[test]
fn a_public_backlog_crosses_the_relay_once() {
    const AUTHOR_COUNT: usize = 6;
    // The larger backlog needs circuits.
    for post_count in [20, 60] {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let phones = [(); 7].map(|()| network.add_device());
        let followers = Vec::from_iter(phones.into_iter().step_by(2));
        for pair in phones.windows(2) {
            network.connect(pair[0], pair[1]);
        }
        let post = NewEntry::new(
            Audience::Public(POSTS_PURPOSE.into()),
            &json!({"text": "a".repeat(4_000)}),
        );
        for _ in 0..AUTHOR_COUNT {
            let author = network.add_device();
            network
                .call(author, |app| {
                    app.publish_entries(&vec![post.clone(); post_count])
                })
                .unwrap();
            network.connect(author, relay);
            let author_id = network.call(author, |app| Ok(app.get_user_id())).unwrap();
            for follower in &followers {
                network
                    .call(*follower, |app| app.follow_user(author_id, None))
                    .unwrap();
            }
        }
        network.run_for(Duration::from_secs(20));
        for phone in phones {
            network.connect(phone, relay);
            network.run_for(Duration::from_millis(100));
        }
        network.run_for(Duration::from_secs(60));
        let entry_count = (AUTHOR_COUNT * post_count) as u64;
        for follower in followers {
            // Its own follows are entries too.
            assert_eq!(
                network.get_store(follower).count_entries(),
                entry_count + AUTHOR_COUNT as u64
            );
        }
        assert_eq!(network.get_store(phones[1]).count_entries(), 0);
        let relayed_bytes = (phones
            .iter()
            .map(|phone| network.get_engine(*phone).get_traffic().sync))
        .map(|counters| counters.relay_batch_bytes + counters.circuit_batch_bytes)
        .sum::<u64>();
        assert!(
            (entry_count * 4_000..entry_count * 4_800).contains(&relayed_bytes),
            "{relayed_bytes} bytes"
        );
    }
}
