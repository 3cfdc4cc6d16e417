//! The network mode, and the download of the Android app.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::harness::{TestNode, wait_until};

const PACKAGE: &str = "PK\x03\x04 package";

/// Returns the response, which is empty if the node closes the connection.
fn fetch_path(node: &TestNode, path: &str) -> String {
    wait_until("the web port's address", || {
        node.read_log().contains("serving the browser app")
    });
    let log = node.read_log();
    let (_, line) = log.split_once("serving the browser app").unwrap();
    let (_, rest) = line.split_once("127.0.0.1:").unwrap();
    let port = rest
        .split(|character: char| !character.is_ascii_digit())
        .next()
        .unwrap();
    let mut stream = TcpStream::connect(format!("127.0.0.1:{port}")).unwrap();
    let (request, mut response) = (format!("GET {path} HTTP/1.0\r\n\r\n"), String::new());
    drop(stream.write_all(request.as_bytes()));
    drop(stream.read_to_string(&mut response));
    response
}

#[test]
fn a_device_offers_the_preview_unless_its_network_is_metered() {
    let package = tempfile::NamedTempFile::new().unwrap();
    let option = format!("--android-apk={}", package.path().display());
    let mut node = TestNode::new(&["--web-listen=127.0.0.1:0", &option]);
    std::fs::write(&package, "not an archive").unwrap();
    assert!(node.try_restart().is_err());
    std::fs::write(&package, PACKAGE).unwrap();
    node.restart();
    assert!(fetch_path(&node, "/android").contains("a preview that has never run on Android"));
    assert!(fetch_path(&node, "/android/shardfeed.apk").ends_with(PACKAGE));
    node.run_json_command(&["network", "mode", "--metered=true"]);
    assert_eq!(fetch_path(&node, "/android/shardfeed.apk"), "");
    node.run_json_command(&["network", "mode", "--serve-on-metered=true"]);
    assert!(fetch_path(&node, "/android/shardfeed.apk").ends_with(PACKAGE));
}

#[test]
fn the_mode_starts_as_configured_and_a_change_keeps_the_other_fields() {
    let node = TestNode::start(&["--low-power", "--metered"]);
    assert_eq!(
        node.run_json_command(&["network", "mode", "--metered=false"]),
        json!({"is_low_power": true, "is_metered": false, "serves_on_metered": false})
    );
    assert!(
        TestNode::new(&["--relay", "--low-power"])
            .try_restart()
            .is_err()
    );
}
