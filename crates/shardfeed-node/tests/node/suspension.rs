//! Devices that suspend before their host stops them.

use std::time::Duration;

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::engine::Engine;
use shardfeed_node::testing::{Network, NodeIndex};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const SLEEP_DURATION: Duration = Duration::from_secs(300);
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);

struct Fixture {
    network: Network,
    relay: NodeIndex,
    phone: NodeIndex,
}

impl Fixture {
    fn new() -> Self {
        let mut network = Network::new(1);
        let (relay, phone) = (network.add_relay(), network.add_device());
        network.connect(phone, relay);
        network.run_for(Duration::from_secs(5));
        Self {
            network,
            relay,
            phone,
        }
    }

    fn call_phone(&mut self, operation: impl FnOnce(&mut Engine)) {
        let result = self.network.call_engine(self.phone, |engine| {
            operation(engine);
            Ok(())
        });
        result.unwrap();
    }

    fn wait_until_suspended(&mut self, timeout: Duration) -> bool {
        let phone = self.phone;
        (self.network).run_until(timeout, |network| !network.get_engine(phone).is_flushing())
    }

    fn is_connected(&self, node: NodeIndex) -> bool {
        let peers = self.network.get_engine(node).list_peers();
        peers.iter().any(|peer| peer.connected)
    }

    fn count_relay_entries(&mut self) -> u64 {
        self.network.get_store(self.relay).count_entries()
    }
}

fn publish_post(engine: &mut Engine) {
    let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
    engine.call(|app| app.publish_entry(&post)).unwrap();
}

fn publish_and_suspend(engine: &mut Engine) {
    publish_post(engine);
    engine.suspend(FLUSH_TIMEOUT);
}

#[test]
fn suspend_delivers_the_last_write_and_closes_before_the_timeout() {
    let mut fixture = Fixture::new();
    let initial_count = fixture.count_relay_entries();
    fixture.call_phone(publish_and_suspend);
    assert!(fixture.wait_until_suspended(FLUSH_TIMEOUT / 2));
    assert!(fixture.count_relay_entries() > initial_count);
    fixture.network.run_for(RECONNECT_TIMEOUT);
    assert!(!fixture.is_connected(fixture.relay));
}

#[test]
fn suspend_ends_at_the_timeout_and_resume_sends_the_rest() {
    let mut fixture = Fixture::new();
    let initial_count = fixture.count_relay_entries();
    let store = fixture.network.stop_node(fixture.relay);
    fixture.call_phone(publish_and_suspend);
    assert!(!fixture.wait_until_suspended(FLUSH_TIMEOUT / 2));
    assert!(fixture.wait_until_suspended(FLUSH_TIMEOUT));
    fixture.network.start_node(fixture.relay, store).unwrap();
    fixture.network.run_for(SLEEP_DURATION);
    assert_eq!(fixture.count_relay_entries(), initial_count);
    fixture.call_phone(Engine::resume);
    fixture.network.run_for(RECONNECT_TIMEOUT);
    assert!(fixture.count_relay_entries() > initial_count);
}

#[test]
fn suspended_device_neither_dials_nor_accepts() {
    let mut fixture = Fixture::new();
    fixture.call_phone(|engine| engine.suspend(Duration::ZERO));
    let count_sent_bytes = |fixture: &Fixture| {
        fixture
            .network
            .get_engine(fixture.phone)
            .get_traffic()
            .bytes_sent
    };
    let initial_bytes = count_sent_bytes(&fixture);
    let neighbour = fixture.network.add_device();
    fixture.network.connect(neighbour, fixture.phone);
    fixture.call_phone(publish_post);
    fixture.call_phone(Engine::handle_network_change);
    fixture.network.run_for(SLEEP_DURATION);
    assert_eq!(count_sent_bytes(&fixture), initial_bytes);
    fixture.call_phone(Engine::resume);
    fixture.network.run_for(Duration::from_secs(10));
    assert!(fixture.is_connected(neighbour));
}

#[test]
fn resume_cancels_a_pending_suspension() {
    let mut fixture = Fixture::new();
    fixture.call_phone(publish_and_suspend);
    fixture.call_phone(Engine::resume);
    fixture.network.run_for(2 * FLUSH_TIMEOUT);
    assert!(fixture.is_connected(fixture.phone));
}

#[test]
fn network_change_replaces_only_a_silent_link_within_one_second() {
    for is_cut in [false, true] {
        let mut fixture = Fixture::new();
        let (phone, relay) = (fixture.phone, fixture.relay);
        let initial_count = fixture.count_relay_entries();
        fixture.network.set_blocked(phone, relay, is_cut);
        fixture.call_phone(publish_post);
        fixture.call_phone(Engine::handle_network_change);
        fixture.network.run_for(RECONNECT_TIMEOUT);
        assert_eq!(fixture.is_connected(phone), !is_cut);
        fixture.network.set_blocked(phone, relay, false);
        fixture.network.run_for(RECONNECT_TIMEOUT / 2);
        assert!(fixture.count_relay_entries() > initial_count);
    }
}
