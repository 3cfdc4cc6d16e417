//! Limits on a relay's public web port.

use std::io::{Read, Write};
use std::net::TcpStream;

use super::*;

const BINARY_FRAME: u8 = 0x82;
const TEXT_FRAME: u8 = 0x81;

/// Returns the relay and the address of its web port.
fn start_web_relay() -> (TestNode, String) {
    let arguments = ["--relay", "--web-listen=127.0.0.1:0", "--log-filter=debug"];
    let relay = start_capped_node(&arguments, MEMORY_CAP_BYTES);
    let log = relay.read_log();
    let (_, rest) = log.split_once("serving the browser app address=").unwrap();
    (relay, rest.split_whitespace().next().unwrap().into())
}

/// Sends a request and returns the stream and the head of the response.
fn send_request(address: &str, path: &str, headers: &str) -> (TcpStream, String) {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(
        stream,
        "GET {path} HTTP/1.1\r\nhost: relay\r\n{headers}\r\n"
    )
    .unwrap();
    let (mut head, mut byte) = (String::new(), [0]);
    while !head.ends_with("\r\n\r\n") {
        stream.read_exact(&mut byte).unwrap();
        head.push(byte[0].into());
    }
    (stream, head)
}

#[test]
fn a_websocket_has_the_limits_of_a_link() {
    let (relay, address) = start_web_relay();
    let headers = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
        sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
    // Each frame has a mask of four zeros. The last stream sends nothing, so its handshake times out.
    let frames: [&[u8]; 4] = [
        &[BINARY_FRAME, 0xff, 0, 0, 0, 0, 0, 1, 0, 1, 0, 0, 0, 0],
        &[TEXT_FRAME, 0x81, 0, 0, 0, 0, b'a'],
        &[[BINARY_FRAME, 0xc0, 0, 0, 0, 0].as_slice(), &[0xff; 64]].concat(),
        &[],
    ];
    let streams = frames.map(|frame| {
        let (mut stream, head) = send_request(&address, "/link", headers);
        assert!(head.starts_with("HTTP/1.1 101"), "{head}");
        stream.write_all(frame).unwrap();
        stream
    });
    wait_for_refusal(&relay, "65537 > 65536");
    wait_for_refusal(&relay, "a link carries only binary messages");
    for mut stream in streams.into_iter().chain(TcpStream::connect(&address)) {
        drop(stream.read_to_end(&mut Vec::new()));
    }
    assert_still_syncs(&relay);
}

#[test]
fn the_web_port_has_no_api() {
    let (relay, address) = start_web_relay();
    let headers = format!(
        "authorization: Bearer {}\r\n",
        relay.client().endpoint().token
    );
    for path in ["/v1/status", "/metrics", "/app/../api-token"] {
        let (_, head) = send_request(&address, path, &headers);
        assert!(head.starts_with("HTTP/1.1 404"), "{path}: {head}");
    }
}
