//! Phones that their host freezes without a call of `suspend`, so that their links stay open.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;
use shardfeed_node::app::feed::{EntryQuery, POSTS_PURPOSE, PageRequest};
use shardfeed_node::engine::PeerSource;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions, format_address};

use super::fixture::{DELIVERY_TIMEOUT, Fixture};
use super::paths::create_group;
use crate::refusals::{follow_user, publish_posts};

const WAKE_DURATION: Duration = Duration::from_secs(10);
const SLEEP_DURATION: Duration = Duration::from_secs(110);
const OVERLOADED_INPUT_DELAY: Duration = Duration::from_millis(600);
const ACCESS_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(50),
    jitter: Duration::from_millis(10),
    bytes_per_second: 125_000,
};

/// A group of six phones on two relays, of which the first is the mirror.
struct Village {
    fixture: Fixture,
    relays: [NodeIndex; 2],
    /// The first is the admin.
    phones: [NodeIndex; 6],
}

impl Village {
    /// With an odd `seed`, the phones of each relay also share a LAN.
    fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        let relays = [(); 2].map(|()| network.add_relay());
        let phones = [(); 6].map(|()| network.add_device());
        network.connect(relays[0], relays[1]);
        network.connect(relays[1], relays[0]);
        for (index, phone) in phones.into_iter().enumerate() {
            for relay in relays {
                network.set_conditions(phone, relay, ACCESS_LINK);
            }
            network.connect(phone, relays[index % 2]);
            if seed % 2 == 1 && index >= 2 {
                network.connect(phone, phones[index - 2]);
            }
        }
        Self {
            fixture: create_group(network, &phones, &relays[..1]),
            relays,
            phones,
        }
    }

    fn set_asleep(&mut self, phones: &[NodeIndex], is_asleep: bool) {
        for phone in phones {
            self.fixture.network.set_paused(*phone, is_asleep);
        }
    }

    /// Puts an empty relay at the mirror's address, and makes the running nodes accept its key.
    fn reinstall_mirror(&mut self) {
        let (network, mirror) = (&mut self.fixture.network, self.relays[0]);
        network.stop_node(mirror);
        network.run_for(DELIVERY_TIMEOUT);
        let store = network.create_store();
        network.start_node(mirror, store).unwrap();
        let key = network.get_engine(mirror).get_peer_key();
        let address = format!("{key}@{}", format_address(mirror));
        for node in [self.relays[1], self.phones[0]] {
            let result = network.call_engine(node, |engine| {
                engine.add_peer(address.parse()?, PeerSource::Saved)
            });
            result.unwrap();
        }
        network.run_for(DELIVERY_TIMEOUT);
    }

    /// Describes `phone` unless it has the first relay as its mirror, `text_count` messages and its receipts.
    fn find_missing_state(&mut self, phone: NodeIndex, text_count: usize) -> Option<String> {
        let mirror_id = self.fixture.get_user_id(self.relays[0]);
        let view = self.fixture.get_view(phone).unwrap();
        let texts = self.fixture.list_texts(phone);
        let has_mirror = view.mirror_ids == [mirror_id];
        (!has_mirror || view.waiting_for.is_some() || texts.len() < text_count).then(|| {
            format!(
                "{phone:?} has_mirror={has_mirror} waiting_for={:?} texts={texts:?}",
                view.waiting_for
            )
        })
    }
}

fn count_posts(fixture: &mut Fixture, node: NodeIndex) -> usize {
    let query = EntryQuery {
        purpose: Some(POSTS_PURPOSE.into()),
        ..EntryQuery::default()
    };
    let page = fixture.call(node, |app, _| {
        app.list_entries(&query, &PageRequest::default())
    });
    page.entries.len()
}

fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("SHARDFEED_SLEEP_SEEDS").map_or(default_count, |count| count.parse().unwrap())
}

/// A replacement of the mirror while all phones except the admin's sleep.
#[derive(Debug, Clone, Copy)]
struct Replacement {
    seed: u64,
    /// The time from the replacement until the other phones wake.
    lead_time: Duration,
    is_admin_asleep: bool,
    /// How long each commit of a relay takes.
    store_delay: Duration,
    /// How long each node's input waits for its processor.
    input_delay: Duration,
}

/// Describes the phones that lack something after they have been awake for `wake_duration`.
fn run_replacement(replacement: Replacement, wake_duration: Duration) -> Vec<String> {
    let mut village = Village::new(replacement.seed);
    let [admin, sleepers @ ..] = village.phones;
    village.fixture.send_message(admin, "before");
    village.fixture.network.run_for(WAKE_DURATION);
    village.set_asleep(&sleepers, true);
    village.reinstall_mirror();
    for relay in village.relays {
        (village.fixture.network).set_store_delay(relay, replacement.store_delay);
    }
    for node in village.relays.into_iter().chain(village.phones) {
        (village.fixture.network).set_input_delay(node, replacement.input_delay);
    }
    let mirror_id = village.fixture.get_user_id(village.relays[0]);
    (village.fixture).call(admin, |app, group_id| {
        app.set_mirrors(group_id, &[mirror_id])
    });
    village.fixture.send_message(admin, "after");
    village.fixture.network.run_for(replacement.lead_time);
    village.set_asleep(&[admin], replacement.is_admin_asleep);
    village.set_asleep(&sleepers, false);
    for phone in sleepers {
        village.fixture.send_message(phone, &format!("{phone:?}"));
    }
    village.fixture.network.run_for(wake_duration);
    let errors = sleepers.map(|phone| village.find_missing_state(phone, 2 + sleepers.len()));
    Vec::from_iter(errors.into_iter().flatten())
}

fn assert_replacements(input_delay: Duration, wake_duration: Duration) {
    let mut errors = Vec::new();
    for seed in 0..get_seed_count(2) {
        for (lead_seconds, is_admin_asleep) in [(0, false), (10, true), (60, false), (60, true)] {
            for store_delay_ms in [0, 300] {
                let replacement = Replacement {
                    seed,
                    lead_time: Duration::from_secs(lead_seconds),
                    is_admin_asleep,
                    store_delay: Duration::from_millis(store_delay_ms),
                    input_delay,
                };
                let missing = run_replacement(replacement, wake_duration);
                errors
                    .extend((!missing.is_empty()).then(|| format!("{replacement:?}: {missing:?}")));
            }
        }
    }
    assert!(
        errors.is_empty(),
        "phones lack state after {wake_duration:?}: {errors:#?}"
    );
}

#[test]
fn one_wake_after_a_mirror_replacement_brings_the_roster_messages_and_receipts() {
    assert_replacements(Duration::ZERO, WAKE_DURATION);
}

#[test]
fn overloaded_nodes_get_the_roster_messages_and_receipts_within_60_s_of_a_wake() {
    assert_replacements(OVERLOADED_INPUT_DELAY, DELIVERY_TIMEOUT);
}

#[test]
#[should_panic(expected = "phones lack state after 10s")]
fn mirror_replacement_delays_roster() {
    assert_replacements(OVERLOADED_INPUT_DELAY, WAKE_DURATION);
}

#[test]
fn each_wake_brings_what_the_relays_held_while_other_phones_fall_asleep() {
    let mut errors = Vec::new();
    for seed in 0..get_seed_count(10) {
        let (mut village, mut rng) = (Village::new(seed), SeededRng::seed_from_u64(seed));
        let phones = village.phones;
        let period = (WAKE_DURATION + SLEEP_DURATION).as_secs();
        let wake_times = phones.map(|_| rng.random_range(0..20));
        let mut text_counts = [0; 6];
        let mut stored_count = 0;
        village.set_asleep(&phones, true);
        village.fixture.network.run_for(SLEEP_DURATION);
        for second in 0..3 * period {
            for (index, phone) in phones.into_iter().enumerate() {
                let awake_seconds = (second + period - wake_times[index]) % period;
                if awake_seconds == 0 {
                    village.set_asleep(&[phone], false);
                    village
                        .fixture
                        .send_message(phone, &format!("{index} at {second}"));
                    text_counts[index] = stored_count + 1;
                } else if awake_seconds == WAKE_DURATION.as_secs() {
                    let missing = village.find_missing_state(phone, text_counts[index]);
                    errors.extend(
                        missing.map(|missing| format!("seed {seed}, second {second}: {missing}")),
                    );
                    village.set_asleep(&[phone], true);
                }
            }
            village.fixture.network.run_for(Duration::from_secs(1));
            stored_count = village.fixture.count_ciphertexts(village.relays[0]) as usize;
        }
    }
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
fn phones_that_return_after_random_sleeps_get_every_message_and_post_within_60_s() {
    let mut errors = Vec::new();
    for seed in 0..get_seed_count(8) {
        let (mut village, mut rng) = (Village::new(seed), SeededRng::seed_from_u64(seed));
        let (phones, relays) = (village.phones, village.relays);
        let fixture = &mut village.fixture;
        if seed % 4 >= 2 {
            fixture.call(phones[0], |app, group_id| app.set_mirrors(group_id, &[]));
        }
        for phone in &phones[1..] {
            follow_user(&mut fixture.network, *phone, phones[0]);
        }
        let mut text_count = 0;
        for _ in 0..40 {
            let phone = phones[rng.random_range(0..phones.len())];
            let is_running = fixture.network.is_running(phone);
            match rng.random_range(0..8) {
                0..3 if is_running => {
                    text_count += 1;
                    fixture.send_message(phone, &text_count.to_string());
                    if fixture.network.is_running(phones[0]) {
                        publish_posts(&mut fixture.network, phones[0], 1, 100);
                    }
                }
                3 => {
                    let relay = relays[rng.random_range(0..2)];
                    let store = fixture.network.crash_node(relay);
                    fixture
                        .network
                        .run_for(Duration::from_secs(rng.random_range(0..10)));
                    fixture.network.start_node(relay, store).unwrap();
                }
                _ => fixture.network.set_paused(phone, is_running),
            }
            let duration = Duration::from_secs(40).mul_f64(rng.random::<f64>().powi(4));
            fixture.network.run_for(duration);
        }
        village.set_asleep(&phones, false);
        let fixture = &mut village.fixture;
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let post_count = count_posts(fixture, phones[0]);
        for phone in phones {
            let actual = (
                fixture.list_texts(phone).len(),
                count_posts(fixture, phone),
                fixture.get_view(phone).unwrap().waiting_for,
            );
            if actual != (text_count, post_count, None) {
                errors.push(format!("seed {seed}: {phone:?} has {actual:?}; expected {text_count} messages and {post_count} posts"));
            }
        }
    }
    assert!(errors.is_empty(), "{errors:#?}");
}
