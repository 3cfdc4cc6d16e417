//! Households that return together through two relays whose uplinks need minutes for their backlogs.

use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::{RngExt, SeedableRng};
use shardfeed_core::{GroupId, SeededRng};
use shardfeed_node::App;
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};
use shardfeed_sync::{ByteCause, BytesByCause};

use crate::groups::fixture::{DELIVERY_TIMEOUT, Fixture, start_logging};

const UPLINK_BYTES_PER_SECOND: u64 = 10_000;
const GROUP_COUNT: usize = 6;
const MESSAGE_COUNT: usize = 400;
const MESSAGE_BYTES: usize = 250;
const HOUSEHOLD_COUNT: usize = 8;
pub(super) const ACCESS_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(50),
    jitter: Duration::ZERO,
    bytes_per_second: 125_000,
};

struct Valley {
    fixture: Fixture,
    rng: SeededRng,
    group_ids: Vec<GroupId>,
    /// The valley's relays.
    relays: [NodeIndex; 2],
    /// The members outside the valley.
    authors: [NodeIndex; 4],
    /// Two phones of one LAN each.
    households: [[NodeIndex; 2]; HOUSEHOLD_COUNT],
    /// The links that the outage cuts.
    links: Vec<(NodeIndex, NodeIndex)>,
}

impl Valley {
    fn new(seed: u64, is_mirrored: bool) -> Self {
        start_logging();
        let mut network = Network::new(seed);
        let (relays, far_relay) = ([(); 2].map(|()| network.add_relay()), network.add_relay());
        let authors = [(); 4].map(|()| network.add_device());
        let households = [(); HOUSEHOLD_COUNT].map(|()| [(); 2].map(|()| network.add_device()));
        let mut links = vec![(relays[0], far_relay)];
        for (index, [first, second]) in households.into_iter().enumerate() {
            network.set_conditions(first, relays[index % 2], ACCESS_LINK);
            links.extend([(first, relays[index % 2]), (second, first)]);
            // In the other households, the second phone is behind the first.
            if index % 4 < 2 {
                let relay = relays[1 - index % 2];
                network.set_conditions(second, relay, ACCESS_LINK);
                links.push((second, relay));
            }
        }
        let other_links = (authors.map(|author| (author, far_relay)).into_iter()).chain([
            (relays[0], relays[1]),
            (relays[1], relays[0]),
            (far_relay, relays[0]),
        ]);
        links.push((far_relay, relays[0]));
        for (dialler, listener) in links.iter().copied().chain(other_links) {
            network.connect(dialler, listener);
        }
        let mut fixture = Fixture {
            network,
            group_id: GroupId([0; 32]),
        };
        let members = authors[1..].iter().chain(households.as_flattened());
        let mut group_ids = Vec::new();
        for index in 0..GROUP_COUNT {
            let mirror_id = fixture.get_user_id(relays[index % 2]);
            let group = NewGroup {
                name: "Valley".into(),
                mirror_ids: Some(Vec::from_iter(is_mirrored.then_some(mirror_id))),
                ..NewGroup::default()
            };
            fixture.group_id = fixture.call(authors[0], |app, _| app.create_group(group));
            for &member in members.clone() {
                fixture.call_with_user(authors[0], App::invite_member, member);
                fixture.accept_invitation(member);
            }
            group_ids.push(fixture.group_id);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        Self {
            fixture,
            rng: SeededRng::seed_from_u64(seed),
            group_ids,
            relays,
            authors,
            households,
            links,
        }
    }

    fn send_message(&mut self, author: NodeIndex, group_index: usize) {
        self.fixture.group_id = self.group_ids[group_index];
        let text = Alphanumeric.sample_string(&mut self.rng, MESSAGE_BYTES);
        self.fixture.send_message(author, &text);
    }

    fn run_outage(&mut self) {
        for &(dialler, listener) in &self.links {
            self.fixture.network.disconnect(dialler, listener);
        }
        for relay in self.relays {
            let network = &mut self.fixture.network;
            let store = network.stop_node(relay);
            network.get_config_mut(relay).max_upload_bytes_per_second =
                Some(UPLINK_BYTES_PER_SECOND);
            network.start_node(relay, store).unwrap();
        }
        for index in 0..GROUP_COUNT * MESSAGE_COUNT {
            let author = match index % 50 < 2 {
                true => self.households.as_flattened()[index / 50 % (2 * HOUSEHOLD_COUNT)],
                false => self.authors[self.rng.random_range(0..self.authors.len())],
            };
            self.send_message(author, index % GROUP_COUNT);
            self.fixture.network.run_for(Duration::from_millis(20));
        }
        self.fixture.network.run_for(DELIVERY_TIMEOUT);
        for &(dialler, listener) in &self.links {
            self.fixture.network.connect(dialler, listener);
        }
    }

    fn count_missing_entries(&mut self) -> u64 {
        let mut missing_count = 0;
        for &group_id in &self.group_ids {
            self.fixture.group_id = group_id;
            let phones = self.households.as_flattened().iter().chain(&self.authors);
            let counts = Vec::from_iter(phones.map(|node| self.fixture.count_ciphertexts(*node)));
            let max_count = counts.iter().max().unwrap();
            missing_count += counts.iter().map(|count| max_count - count).sum::<u64>();
        }
        missing_count
    }
}

/// Returns the bytes of backlog that the phones get from the relays, and those of repeats and circuits.
fn measure_return(seed: u64, is_mirrored: bool) -> [u64; 2] {
    let mut valley = Valley::new(seed, is_mirrored);
    valley.run_outage();
    let read_bytes = |valley: &Valley| {
        let phones = valley.households.as_flattened().iter();
        let engines = phones.map(|phone| valley.fixture.network.get_engine(*phone));
        engines.fold(BytesByCause::default(), |sum, engine| {
            sum + engine.get_access_bytes()
        })
    };
    let initial_bytes = read_bytes(&valley);
    // One copy per household takes 30 rounds.
    for round in 0..72 {
        valley.send_message(valley.authors[round % 4], round % GROUP_COUNT);
        valley.fixture.network.run_for(Duration::from_secs(10));
        if valley.count_missing_entries() == 0 {
            break;
        }
    }
    assert_eq!(valley.count_missing_entries(), 0);
    let mut byte_counts = [0; 2];
    for (cause, byte_count) in read_bytes(&valley).iter_changes(initial_bytes) {
        match cause {
            ByteCause::Deltas | ByteCause::Pulls => byte_counts[0] += byte_count as u64,
            ByteCause::Repeats | ByteCause::Circuits => byte_counts[1] += byte_count as u64,
            _ => {}
        }
    }
    byte_counts
}

fn assert_little_waste(is_mirrored: bool) {
    let [backlog_bytes, wasted_bytes] = measure_return(1, is_mirrored);
    assert!(
        wasted_bytes < backlog_bytes / 10,
        "repeats and circuits add {wasted_bytes} bytes to {backlog_bytes}"
    );
}

#[test]
fn a_long_return_repeats_under_a_tenth_of_its_backlog() {
    [false, true].into_iter().for_each(assert_little_waste);
}
