//! Explains the state of each peer.

use std::{
    io,
    net::{TcpStream, ToSocketAddrs},
    thread,
    time::Duration,
};

use anyhow::Result;
use serde::Deserialize;
use shardfeed_node::engine::{AdmissionRefusal, IncompatibleHosts, RefusedTopics, UpgradeSide};

use super::{
    Finding,
    refusals::{check_local_refusals, check_refusing_peer, describe_admission_refusal},
};
use crate::Client;
use crate::commands::node::describe_suggested_relay;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long to watch the byte counters of a peer that is not synced.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
/// Keepalives alone move fewer bytes than this in one sample.
const MIN_PROGRESS_BYTES: u64 = 512;

#[derive(Deserialize)]
struct Peer {
    address: String,
    connected: bool,
    synced: bool,
    bytes_sent: u64,
    bytes_received: u64,
    key: Option<String>,
    key_changed: bool,
    admission_refusal: Option<AdmissionRefusal>,
    suggested_relay: Option<String>,
    unreachable_relay_count: u32,
    user_id: Option<String>,
    must_upgrade: Option<UpgradeSide>,
    last_error_code: Option<String>,
    source: Option<String>,
    last_error: Option<String>,
    refused_by_peer: RefusedTopics,
    refused_from_peer: RefusedTopics,
}

impl Peer {
    /// One finding covers all such peers, of which a full relay has thousands.
    fn is_explained_by_local_refusal(&self) -> bool {
        !self.synced
            && !self.key_changed
            && self.refused_by_peer.count_topics() == 0
            && self.refused_from_peer.count_topics() > self.refused_from_peer.not_admitted
    }

    fn get_byte_count(&self) -> u64 {
        self.bytes_sent + self.bytes_received
    }
}

fn fetch_peers(client: &Client) -> Result<Vec<Peer>> {
    Ok(serde_json::from_value(
        client.list_all("/v1/peers", "peers")?.into(),
    )?)
}

pub(super) fn check_peers(client: &Client) -> Result<Vec<Finding>> {
    let earlier_peers = fetch_peers(client)?;
    if earlier_peers
        .iter()
        .any(|peer| peer.connected && !peer.synced)
    {
        thread::sleep(SAMPLE_INTERVAL);
    }
    let peers = fetch_peers(client)?;
    if peers.is_empty() {
        let advice = format!(
            "Add a relay with `shardfeed peer add ADDRESS`. If others should dial this node, check that a firewall does not block {}.",
            client.endpoint().listen
        );
        return Ok(vec![Finding::warning(
            "no_peers",
            "No peer is configured, discovered or connected.",
            advice,
        )]);
    }

    let (synced_incoming, others): (Vec<_>, Vec<_>) = peers
        .iter()
        .filter(|peer| !peer.is_explained_by_local_refusal())
        .partition(|peer| peer.synced && peer.source.is_none());
    let mut findings = check_local_refusals(&Vec::from_iter(
        peers.iter().map(|peer| peer.refused_from_peer),
    ));
    thread::scope(|scope| {
        let mut probes = Vec::new();
        for peer in others {
            if let Some(finding) = check_identity(peer) {
                findings.push(finding);
            } else if peer.connected {
                let earlier = earlier_peers
                    .iter()
                    .find(|earlier| earlier.address == peer.address);
                findings.push(check_connected_peer(
                    peer,
                    earlier.map_or(0, Peer::get_byte_count),
                ));
            } else {
                probes.push(scope.spawn(|| probe_disconnected_peer(peer)));
            }
        }
        findings.extend(probes.into_iter().flat_map(|probe| probe.join()));
    });
    if !synced_incoming.is_empty() {
        findings.push(Finding::ok(
            "incoming_synced",
            format!("Synced incoming peers: {}.", synced_incoming.len()),
        ));
    }
    Ok(findings)
}

/// Reports the nodes that dial this one with another wire version.
pub(super) fn check_incompatible_hosts(status: &serde_json::Value) -> Result<Vec<Finding>> {
    let IncompatibleHosts {
        older_count,
        newer_count,
    } = IncompatibleHosts::deserialize(&status["incompatible_hosts"])?;
    let counts = [
        (older_count, UpgradeSide::Peer),
        (newer_count, UpgradeSide::ThisNode),
    ];
    let findings = counts
        .into_iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, side)| {
            let (code, age, advice) = describe_upgrade(side);
            let message = format!(
                "Hosts with {age} release that could not connect in the last 10 minutes: {count}."
            );
            Finding::warning(code, message, advice)
        });
    Ok(findings.collect())
}

/// Returns the finding's code, the age of the peer's release, and the advice.
fn describe_upgrade(side: UpgradeSide) -> (&'static str, &'static str, &'static str) {
    match side {
        UpgradeSide::Peer => (
            "peer_must_upgrade",
            "an older",
            concat!(
                "The other side must upgrade to release ",
                env!("CARGO_PKG_VERSION"),
                ". It keeps its data and syncs afterwards."
            ),
        ),
        UpgradeSide::ThisNode => (
            "node_must_upgrade",
            "a newer",
            "Upgrade this node. It keeps its data and syncs afterwards.",
        ),
    }
}

/// Reports a dialled peer that has another wire version or another key.
fn check_identity(peer: &Peer) -> Option<Finding> {
    let address = &peer.address;
    if let Some(side) = peer.must_upgrade {
        let (code, age, advice) = describe_upgrade(side);
        let message = format!("{address} runs {age} release, which cannot sync with this one.");
        return Some(Finding::error(code, message, advice));
    }
    // Without a user id, the pinned key has never answered and may be mistyped.
    let is_refused =
        peer.user_id.is_some() && peer.last_error_code.as_deref() == Some("key_mismatch");
    let key = peer
        .key
        .as_ref()
        .filter(|_| peer.key_changed && (peer.connected || is_refused))?;
    Some(Finding::error(
        "key_changed",
        format!(
            "{address} presents a different key than the pinned one, so it is not trusted as a relay."
        ),
        format!(
            "If its operator reinstalled or replaced it, accept the new key with `shardfeed peer add {key}@{address}`."
        ),
    ))
}

fn check_connected_peer(peer: &Peer, earlier_byte_count: u64) -> Finding {
    let address = &peer.address;
    let byte_count = peer.get_byte_count().saturating_sub(earlier_byte_count);
    if let Some(refusal) = peer.admission_refusal {
        describe_admission_refusal(address, refusal)
    } else if let Some(finding) = check_refusing_peer(address, peer.refused_by_peer) {
        finding
    } else if let Some(relay) = &peer.suggested_relay {
        let (message, advice) = describe_suggested_relay(address, relay);
        Finding::warning("relay_not_added", message, advice)
    } else if peer.synced && peer.unreachable_relay_count > 0 {
        Finding::warning(
            "relay_partitioned",
            format!(
                "{address} is synced, but cannot reach {} of its neighbouring relays, so entries from behind them may be missing.",
                peer.unreachable_relay_count
            ),
            "Its operator can run `shardfeed doctor` there. The other relays may be down, or run another release.",
        )
    } else if peer.synced {
        Finding::ok("peer_synced", format!("{address} is connected and synced."))
    } else if byte_count >= MIN_PROGRESS_BYTES {
        let kbit_s = byte_count * 8 / 1000 / SAMPLE_INTERVAL.as_secs();
        Finding::ok(
            "peer_syncing",
            format!("{address} is exchanging a backlog at {kbit_s} kbit/s."),
        )
    } else {
        Finding::warning(
            "peer_stalled",
            format!(
                "{address} is connected but not synced, and moved {byte_count} bytes in {SAMPLE_INTERVAL:?}."
            ),
            "A busy relay queues catch-ups. If this lasts for minutes, run `shardfeed doctor` on the peer: its disk may be full.",
        )
    }
}

/// Repeats the steps of a dial to find the first that fails.
fn probe_disconnected_peer(peer: &Peer) -> Finding {
    let address = &peer.address;
    let socket_addresses = match address.to_socket_addrs() {
        Ok(socket_addresses) => socket_addresses,
        Err(error) => {
            let advice = "Check the host name and this machine's DNS, or use the IP address.";
            return Finding::error(
                "dns_failure",
                format!("{address} does not resolve: {error}."),
                advice,
            );
        }
    };
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for socket_address in socket_addresses {
        result = result
            .or_else(|_: io::Error| TcpStream::connect_timeout(&socket_address, PROBE_TIMEOUT));
    }
    match result {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Finding::error(
            "connection_refused",
            format!(
                "{address} refuses connections: the machine is up, but nothing listens on that port."
            ),
            "Start the peer, and check that the port is its --listen port.",
        ),
        Err(error) => Finding::error(
            "unreachable",
            format!("{address} is unreachable: {error}."),
            "Check that the peer's machine is on, that both have a network, and that no firewall blocks the port.",
        ),
        Ok(_) => Finding::error(
            "handshake_failure",
            format!(
                "{address} accepts TCP connections, but no link is established: {}.",
                peer.last_error
                    .as_deref()
                    .unwrap_or("it has not answered the handshake")
            ),
            "Check that the port is the peer's --listen port and not its --api port, and that any KEY@ prefix matches `shardfeed address` on the peer. A peer that has just started is redialled within 10 s.",
        ),
    }
}
