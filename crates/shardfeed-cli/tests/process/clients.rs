//! What subcommands and HTTP clients receive for unusual content and requests.

use std::io::{Read, Write};

use crate::harness::TestNode;

#[test]
fn subcommands_print_content_byte_for_byte() {
    let node = TestNode::start_device(&[]);
    let content = r#"{"unit":"kg","sums":[12345678901234567890123,27.174603174603174]}"#;
    let entry_id = node.run_text_command(&["post", "--content", content]);
    for arguments in [
        &["entry", &entry_id][..],
        &["thread", &entry_id],
        &["entries"],
        &["timeline", "--limit=5"],
    ] {
        for options in [&["--json"][..], &[]] {
            let output = node.run_text_command(&[options, arguments].concat());
            assert!(output.contains(content), "{arguments:?}: {output}");
        }
    }
}

#[test]
fn small_chunked_requests_count_once_each() {
    let node = TestNode::start_device(&[]);
    let streams = Vec::from_iter((0..20).map(|_| {
        let headers = "Transfer-Encoding: chunked\r\nExpect: 100-continue";
        let mut stream = node.start_raw_request("POST /v1/entries", headers);
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(str::from_utf8(&status_line), Ok("HTTP/1.1 100"));
        stream
    }));
    let body = r#"{"purpose":"posts","content":{}}"#;
    for mut stream in streams {
        write!(stream, "{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).unwrap();
        let response = std::io::read_to_string(stream).unwrap();
        assert!(response.contains("HTTP/1.1 200"), "{response}");
    }
}

#[test]
fn a_chunked_body_counts_as_its_bytes_arrive() {
    let node = TestNode::start_device(&[]);
    // These count as 7 * 65 = 455 of 512 requests.
    let _streams = [(); 7].map(|()| {
        let headers = format!("Content-Length: {}\r\nExpect: 100-continue", 32 << 20);
        let mut stream = node.start_raw_request("POST /v1/entries", &headers);
        stream.read_exact(&mut [0; 12]).unwrap();
        stream
    });
    let mut stream = node.start_raw_request("POST /v1/entries", "Transfer-Encoding: chunked");
    let body = " ".repeat(31 << 20);
    write!(stream, "{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.1 429"), "{response}");
}
