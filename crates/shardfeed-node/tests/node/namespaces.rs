//! Real sockets inside a network namespace, so that no packet leaves the test: mDNS discovery, a
//! failing name lookup, and a slow link that drops packets.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE};
use shardfeed_node::engine::PeerErrorCode;
use shardfeed_node::{Node, NodeConfig};

const NAMESPACE_VARIABLE: &str = "SHARDFEED_TEST_IN_NAMESPACE";
/// Twice the 60 s delivery guarantee, to allow for a loaded machine.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs the calling test again in a new namespace that `script` has set up. Returns true in that
/// second run, and false in the first once the second has passed.
fn enter_namespace(script: &str) -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let script = format!("ip link set lo up && {script} && exec \"$@\"");
    let output = Command::new("unshare")
        .args(["--map-root-user", "--net", "sh", "-c", &script, "sh"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .output()
        .expect("this test needs unshare from util-linux");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("1 passed"),
        "{output:?}"
    );
    false
}

async fn start_node(data_directory: &Path, configure: impl FnOnce(&mut NodeConfig)) -> Node {
    let mut config = NodeConfig::new(data_directory);
    config.listen_address = Some("0.0.0.0:0".into());
    config.discovery = false;
    configure(&mut config);
    Node::start(config).await.unwrap()
}

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn dial_on_loopback(node: &Node, listener: &Node) {
    let port = listener.get_listen_address().unwrap().port();
    node.add_peer(format!("127.0.0.1:{port}").parse().unwrap())
        .await
        .unwrap();
}

#[tokio::test]
async fn devices_on_one_network_connect_without_addresses() {
    if !enter_namespace(
        "ip link add left type veth peer name right && ip address add 192.0.2.1/24 dev left \
         && ip link set left up && ip link set right up",
    ) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for (index, discovery) in [true, true, true, false].into_iter().enumerate() {
        let path = directory.path().join(index.to_string());
        nodes.push(start_node(&path, |config| config.discovery = discovery).await);
    }
    wait_until("each pair of discovering nodes has one link", async || {
        let mut connected_counts = Vec::new();
        for node in &nodes {
            let peers = node.list_peers().await.unwrap();
            connected_counts.push(peers.iter().filter(|peer| peer.connected).count());
        }
        connected_counts == [2, 2, 2, 0]
    })
    .await;
}

#[tokio::test]
async fn a_failing_name_lookup_is_reported_and_delays_no_other_peer() {
    if !enter_namespace("true") {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let relay = start_node(&directory.path().join("relay"), |config| {
        config.engine.app.is_relay = true
    })
    .await;
    let node = start_node(&directory.path().join("device"), |_| ()).await;
    node.add_peer("relay.invalid:7655".parse().unwrap())
        .await
        .unwrap();
    dial_on_loopback(&node, &relay).await;
    wait_until(
        "one peer is synced and the other has a DNS failure",
        async || {
            let peers = node.list_peers().await.unwrap();
            let states = peers.iter().map(|peer| (peer.synced, peer.last_error_code));
            states.eq([(true, None), (false, Some(PeerErrorCode::DnsFailure))])
        },
    )
    .await;
}

#[tokio::test]
async fn a_backlog_crosses_a_lossy_link_of_200_kbit_s() {
    const POST_COUNT: u64 = 300;
    // The queue holds two packets, so every burst loses some.
    if !enter_namespace(
        "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 200kbit burst 1600 limit 3200",
    ) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let author = start_node(&directory.path().join("author"), |_| ()).await;
    let reader = start_node(&directory.path().join("reader"), |_| ()).await;
    let posts = (0..POST_COUNT).map(|index| {
        let mut noise = [0; 200];
        blake3::Hasher::new()
            .update(&index.to_le_bytes())
            .finalize_xof()
            .fill(&mut noise);
        let content = json!({"text": data_encoding::BASE64.encode(&noise)});
        NewEntry::new(Audience::Public(POSTS_PURPOSE.into()), &content)
    });
    author.publish_entries(posts.collect()).await.unwrap();
    reader
        .follow_user(author.get_status().await.unwrap().user_id, None)
        .await
        .unwrap();
    dial_on_loopback(&reader, &author).await;
    wait_until("the reader holds every post", async || {
        reader.get_status().await.unwrap().entry_count == POST_COUNT
    })
    .await;

    let output = Command::new("tc")
        .args(["-json", "-statistics", "qdisc", "show", "dev", "lo"])
        .output()
        .unwrap();
    let statistics: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(statistics[0]["drops"].as_u64().unwrap() > 0, "{statistics}");
}

#[tokio::test]
async fn a_link_local_address_with_an_interface_name_is_dialled() {
    if !enter_namespace(
        "ip link add left type veth peer name right && ip link set left up && ip link set right up \
         && ip address add fe80::1/64 dev left nodad",
    ) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let _listener = start_node(&directory.path().join("listener"), |config| {
        config.listen_address = Some("[::]:7655".into())
    })
    .await;
    let node = start_node(&directory.path().join("dialler"), |_| ()).await;
    node.add_peer("[fe80::1%left]:7655".parse().unwrap())
        .await
        .unwrap();
    wait_until("the peer is connected", async || {
        node.list_peers().await.unwrap()[0].connected
    })
    .await;
}

#[tokio::test]
async fn each_failure_of_a_dial_has_its_own_code() {
    if !enter_namespace("true") {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(&directory.path().join("node"), |config| {
        config.listen_address = Some("127.0.0.1:7655".into())
    })
    .await;
    let _other = start_node(&directory.path().join("other"), |config| {
        config.listen_address = Some("127.0.0.1:7656".into())
    })
    .await;
    let cases = [
        ("127.0.0.1:1".to_owned(), PeerErrorCode::ConnectionRefused),
        ("127.0.0.1:7655".to_owned(), PeerErrorCode::OwnAddress),
        (
            format!("{}@127.0.0.1:7656", node.get_peer_key()),
            PeerErrorCode::KeyMismatch,
        ),
        ("192.0.2.1:1".to_owned(), PeerErrorCode::Unreachable),
    ];
    for (address, _) in &cases {
        node.add_peer(address.parse().unwrap()).await.unwrap();
    }
    wait_until("each peer has its error code", async || {
        let peers = node.list_peers().await.unwrap();
        peers
            .iter()
            .map(|peer| peer.last_error_code)
            .eq(cases.iter().map(|(_, code)| Some(*code)))
    })
    .await;
}
