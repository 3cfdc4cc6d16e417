//! Limits on connections, records and messages.

use std::io::{Read, Write};

use rustix::process::{Resource, getrlimit, setrlimit};
use shardfeed_node::engine::{DEVICE_MEMORY_BUDGET_BYTES, MAX_PENDING_HANDSHAKES};
use shardfeed_sync::link::Protocol;
use shardfeed_sync::{MAX_MESSAGE_BYTES, Priority};

use super::raw_peer::{RawPeer, connect_stream};
use super::*;

#[test]
fn oversized_record_or_message_closes_the_link() {
    let relay = start_capped_relay();
    let [mut first, mut second] = [(); 2].map(|()| RawPeer::connect(&relay, false));
    first.stream.write_all(&u16::MAX.to_be_bytes()).unwrap();
    wait_for_refusal(&relay, "invalid record length 65535");
    second
        .send_message(Protocol::Session, &vec![0; MAX_MESSAGE_BYTES + 1])
        .unwrap();
    wait_for_refusal(&relay, &format!("above the limit of {MAX_MESSAGE_BYTES}"));
    assert_still_syncs(&relay);
}

#[test]
fn excess_handshake_closes_the_oldest() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let relay = start_capped_relay();
    let mut streams: Vec<_> = (0..=MAX_PENDING_HANDSHAKES)
        .map(|_| connect_stream(&relay))
        .collect();
    streams[0].read_to_end(&mut Vec::new()).unwrap();
    wait_for_refusal(
        &relay,
        &format!("limit of {MAX_PENDING_HANDSHAKES} pending handshakes"),
    );
    assert!(
        relay
            .read_log()
            .contains(&streams[0].local_addr().unwrap().to_string())
    );
    assert_still_syncs(&relay);
}

#[test]
fn incomplete_messages_of_many_links_stay_within_the_budget() {
    let device = start_capped_node(&[], 3 * DEVICE_MEMORY_BUDGET_BYTES);
    let prefix = vec![0; MAX_MESSAGE_BYTES - 8192];
    let _peers = [(); 500].map(|()| {
        let mut peer = Box::new(RawPeer::connect(&device, false));
        for priority in [
            Priority::Control,
            Priority::Interactive,
            Priority::CatchUp,
            Priority::File,
        ] {
            // The node may close this link as the largest.
            drop(peer.send_fragments(Protocol::Session, priority, &prefix, false));
        }
        peer
    });
    wait_for_refusal(
        &device,
        &format!("limit of {DEVICE_MEMORY_BUDGET_BYTES} bytes of memory for all links"),
    );
    assert_still_syncs(&device);
}
