//! mDNS discovery, inside a network namespace so that no multicast leaves the test.

use std::process::Command;
use std::time::{Duration, Instant};

use shardfeed_node::{Node, NodeConfig};

const NAMESPACE_VARIABLE: &str = "SHARDFEED_TEST_IN_NAMESPACE";
const NAMESPACE_SCRIPT: &str = "ip link set lo up && ip link add left type veth peer name right \
    && ip address add 192.0.2.1/24 dev left && ip link set left up && ip link set right up && exec \"$@\"";

#[tokio::test]
async fn devices_on_one_network_connect_without_addresses() {
    if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
        let output = Command::new("unshare")
            .args([
                "--map-root-user",
                "--net",
                "sh",
                "-c",
                NAMESPACE_SCRIPT,
                "sh",
            ])
            .arg(std::env::current_exe().unwrap())
            .arg("discovery::")
            .env(NAMESPACE_VARIABLE, "1")
            .output()
            .expect("this test needs unshare from util-linux");
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("1 passed"),
            "{output:?}"
        );
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for (index, discovery) in [true, true, true, false].into_iter().enumerate() {
        let mut config = NodeConfig::new(directory.path().join(index.to_string()));
        config.listen_address = Some("0.0.0.0:0".into());
        config.discovery = discovery;
        nodes.push(Node::start(config).await.unwrap());
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let mut peer_lists = Vec::new();
        for node in &nodes {
            peer_lists.push(node.list_peers().await.unwrap());
        }
        let connected_counts = peer_lists
            .iter()
            .map(|peers| peers.iter().filter(|peer| peer.connected).count());
        if connected_counts.eq([2, 2, 2, 0]) {
            return;
        }
        assert!(
            Instant::now() < deadline,
            "expected one link between each pair of discovering nodes: {peer_lists:?}"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
