use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;

use super::message::Request;
use super::message::tests::create_description;
use super::*;

const TICK: Duration = Duration::from_millis(500);

/// Devices behind one address. An introduction yields a link if both are on one LAN.
struct Valley {
    now: Instant,
    rng: SeededRng,
    introducer: Introducer,
    requesters: Vec<Requester>,
    sources: Vec<SocketAddr>,
    lan_size: usize,
    links: BTreeSet<[usize; 2]>,
    introduction_count: usize,
}

fn create_key(index: usize) -> KeyPrefix {
    (index as u64).to_le_bytes()
}

impl Valley {
    fn new(device_count: usize, lan_size: usize, has_port_blocks: bool) -> Self {
        let mut rng = SeededRng::seed_from_u64(1);
        let create_source = |index: usize| {
            let port = match has_port_blocks {
                true => (1024 + index / lan_size * 512 + rng.random_range(0..512)) as u16,
                false => rng.random_range(1024..=u16::MAX),
            };
            SocketAddr::from(([203, 0, 113, 1], port))
        };
        let mut valley = Self {
            sources: (0..device_count).map(create_source).collect(),
            now: Instant::ZERO,
            rng,
            introducer: Introducer::default(),
            requesters: (0..device_count).map(|_| Requester::default()).collect(),
            lan_size,
            links: BTreeSet::new(),
            introduction_count: 0,
        };
        valley.restart_devices();
        valley
    }

    /// Restarts the relay and all devices, which keep their remembered keys and connect within 2 s.
    fn restart_devices(&mut self) {
        (self.introducer, self.links, self.introduction_count) = Default::default();
        for requester in &mut self.requesters {
            let remembered = std::mem::take(requester).remembered;
            requester.remembered = remembered;
            requester.reset_backoff(self.now + TICK * self.rng.random_range(0..4));
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            for index in 0..self.requesters.len() {
                if let Some(request) = self.requesters[index].poll_request(self.now, &mut self.rng)
                {
                    for other in self.send_request(index, request) {
                        self.try_link([index, other]);
                    }
                }
            }
            self.now = self.now + TICK;
        }
    }

    /// Returns the devices that receive an offer from device `index`.
    fn send_request(&mut self, index: usize, request: Request) -> Vec<usize> {
        let (link, offer) = (LinkId(index as u64), Signal::Offer(create_description()));
        let device = (link, create_key(index), self.sources[index]);
        let invites = (self.introducer).handle_request(self.now, &mut self.rng, device, request);
        self.introduction_count += invites.len();
        let route_offer = |invite| match invite {
            Message::Signal(id, Signal::Invite { .. }) => {
                let other = self.introducer.route_signal(self.now, link, id, &offer);
                other.unwrap().0 as usize
            }
            _ => panic!("{invite:?} is not an invite"),
        };
        invites.into_iter().map(route_offer).collect()
    }

    fn try_link(&mut self, [left, right]: [usize; 2]) {
        if left / self.lan_size == right / self.lan_size {
            assert!(self.links.insert([left.min(right), left.max(right)]));
            for (index, other) in [(left, right), (right, left)] {
                let link = LinkId(other as u64);
                self.requesters[index].insert_link(self.now, link, create_key(other));
            }
        }
    }

    /// Counts the sets of devices that links connect. Each fetches its own copy from the relay.
    fn count_clusters(&self) -> usize {
        let mut roots = Vec::from_iter(0..self.requesters.len());
        while let Some([left, right]) =
            (self.links.iter()).find(|[left, right]| roots[*left] != roots[*right])
        {
            let (old_root, new_root) = (roots[*left], roots[*right]);
            let lan_start = left / self.lan_size * self.lan_size;
            for root in &mut roots[lan_start..lan_start + self.lan_size] {
                if *root == old_root {
                    *root = new_root;
                }
            }
        }
        BTreeSet::from_iter(roots).len()
    }
}

fn create_soliciting_request(remembered: &[usize]) -> Request {
    Request {
        linked: Vec::new(),
        remembered: remembered.iter().copied().map(create_key).collect(),
        is_soliciting: true,
    }
}

#[test]
fn devices_on_one_lan_form_one_cluster_with_their_first_requests() {
    let mut valley = Valley::new(8, 8, false);
    valley.run_for(Duration::from_secs(2));
    assert_eq!(valley.count_clusters(), 1);
}

#[test]
fn valley_behind_one_address_finds_its_lans_at_a_bounded_rate_and_remembers_them() {
    for (has_port_blocks, duration_s, max_cluster_count) in
        [(true, 600, 200), (false, 4 * 3600, 900)]
    {
        let mut valley = Valley::new(4000, 40, has_port_blocks);
        valley.run_for(Duration::from_secs(duration_s));
        let (cluster_count, link_count) = (valley.count_clusters(), valley.links.len());
        let failed_count = valley.introduction_count - link_count;
        println!("{has_port_blocks}: {cluster_count} clusters, {failed_count} failed probes");
        assert!(failed_count <= 100 + 25 * duration_s as usize);
        assert!(
            cluster_count <= max_cluster_count,
            "{cluster_count} clusters"
        );

        valley.restart_devices();
        valley.run_for(Duration::from_secs(6));
        let (count, restored_count) = (valley.introduction_count, valley.count_clusters());
        println!("restart: {restored_count} clusters, {count} introductions");
        assert!(count <= 4 * 4000, "{count} introductions");
        assert!(
            restored_count <= max_cluster_count,
            "{restored_count} clusters"
        );
    }
}

#[test]
fn device_that_moved_probes_its_new_network_while_its_former_neighbours_are_online() {
    let mut valley = Valley::new(5, 5, true);
    for index in 1..4 {
        valley.sources[index].set_ip([203, 0, 113, 2].into());
        let request = Request {
            is_soliciting: false,
            ..create_soliciting_request(&[0])
        };
        valley.send_request(index, request);
    }
    valley.send_request(4, Request::default());
    let request = create_soliciting_request(&[1, 2, 3]);
    assert_eq!(valley.send_request(0, request.clone()), [1, 2, 3]);
    valley.now = valley.now + Duration::from_secs(60);
    assert!(valley.send_request(0, request).contains(&4));
}

#[test]
fn only_one_network_or_a_mutual_history_leads_to_an_introduction() {
    for (sources, remembered, is_expected) in [
        (["203.0.113.1:1", "[::ffff:203.0.113.1]:2"], [0, 0], true),
        (["[2001:db8::1]:1", "[2001:db8::2]:1"], [0, 0], true),
        (["192.168.1.2:1", "[fd00::1]:1"], [0, 0], true),
        (["203.0.113.1:1", "203.0.113.2:1"], [0, 0], false),
        (["[2001:db8::1]:1", "[2001:db8:0:1::1]:1"], [0, 0], false),
        (["127.0.0.1:1", "127.0.0.1:2"], [1, 1], false),
        (["203.0.113.1:1", "[2001:db8::1]:1"], [0, 1], false),
        (["203.0.113.1:1", "[2001:db8::1]:1"], [1, 1], true),
    ] {
        let mut valley = Valley::new(2, 2, false);
        valley.sources = sources.map(|source| source.parse().unwrap()).into();
        valley.send_request(0, create_soliciting_request(&[1][..remembered[0]]));
        let others = valley.send_request(1, create_soliciting_request(&[0][..remembered[1]]));
        assert_eq!(others == [0], is_expected, "{sources:?} {remembered:?}");
    }
}

#[test]
fn introduction_forwards_one_offer_and_then_one_answer() {
    let (mut valley, now) = (Valley::new(3, 3, false), Instant::ZERO);
    let [answerer, offerer, other] = [0, 1, 2].map(LinkId);
    valley.send_request(0, Request::default());
    let (device, request) = (
        (offerer, create_key(1), valley.sources[1]),
        create_soliciting_request(&[]),
    );
    let invites = (valley.introducer).handle_request(now, &mut valley.rng, device, request);
    let [Message::Signal(id, Signal::Invite { .. })] = invites[..] else {
        panic!("expected one invite, got {invites:?}");
    };
    valley.send_request(2, Request::default());
    let [offer, answer] = [Signal::Offer, Signal::Answer].map(|wrap| wrap(create_description()));
    let late = now + Duration::from_secs(15);
    for (time, sender, signal, expected) in [
        (now, answerer, &answer, None),
        (now, answerer, &offer, None),
        (now, other, &offer, None),
        (now, offerer, &Signal::Invite { is_probe: true }, None),
        (late, offerer, &offer, None),
        (now, offerer, &offer, Some(answerer)),
        (now, offerer, &offer, None),
        (now, answerer, &answer, Some(offerer)),
        (now, answerer, &answer, None),
    ] {
        let receiver = valley.introducer.route_signal(time, sender, id, signal);
        assert_eq!(receiver, expected, "{sender:?} {signal:?}");
    }
}

#[test]
fn repeated_requests_cause_a_bounded_number_of_offers() {
    let mut valley = Valley::new(100, 1, false);
    for index in 1..100 {
        valley.send_request(index, Request::default());
    }
    for _ in 0..1000 {
        valley.send_request(0, create_soliciting_request(&[]));
    }
    assert_eq!(valley.introduction_count, 4);
}

#[cfg(feature = "testing")]
#[test]
fn only_an_invite_to_a_known_neighbour_delays_the_backlog_and_only_briefly() {
    use crate::app::feed::{Audience, NewEntry};
    use crate::testing::Network;

    for is_probe in [true, false] {
        let mut network = Network::new(1);
        let (relay, author) = (network.add_relay(), network.add_device());
        let phone = network.add_device();
        let author_id = network.get_engine(author).app.get_user_id();
        (network.call(phone, |app| app.follow_user(author_id, None))).unwrap();
        let publish_posts = |network: &mut Network, count: u64| {
            let mut rng = SeededRng::seed_from_u64(count);
            for _ in 0..count {
                let content =
                    serde_json::json!({"text": format!("{:?}", rng.random::<[u64; 8]>())});
                let post = NewEntry::new(Audience::Public("posts".into()), &content);
                (network.call(author, |app| app.publish_entry(&post))).unwrap();
            }
            network.run_for(Duration::from_secs(10));
        };
        network.connect(author, relay);
        network.connect(phone, relay);
        publish_posts(&mut network, 1);
        network.disconnect(phone, relay);
        publish_posts(&mut network, 300);

        let initial_count = network.get_store(phone).count_entries();
        let act_as_browser = |engine: &mut Engine| {
            engine.dial_config.address_kind = AddressKind::Web;
            engine.introductions.requester.remembered = vec![create_key(1)];
            Ok(())
        };
        network.call_engine(phone, act_as_browser).unwrap();
        network.connect(phone, relay);
        let link = loop {
            network.run_for(Duration::from_millis(1));
            if let Some(link) = network.get_engine(phone).introductions.uplinks.first() {
                break *link;
            }
        };
        let invite = encode_value(&Message::Signal(1, Signal::Invite { is_probe }));
        let receive_invite = |engine: &mut Engine| {
            engine.handle_introduction_message(link, &invite);
            Ok(())
        };
        network.call_engine(phone, receive_invite).unwrap();
        for is_expected in [is_probe, true] {
            network.run_for(Duration::from_millis(1500));
            let count = network.get_store(phone).count_entries() - initial_count;
            assert_eq!(count >= 300, is_expected, "{count} entries, {is_probe}");
        }
    }
}
