//! The limits of docs/limits.md, against processes that the kernel holds to a memory cap.

mod api;
mod links;
mod raw_peer;
mod requests;
mod web_port;

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{TestNode, wait_until};

/// How far a node's data segment may grow in a test, unless the test states another cap.
const MEMORY_CAP_BYTES: usize = 256 << 20;
const THREAD_STACK_BYTES: usize = 2 << 20;

/// Returns a size from `/proc/PID/status`.
fn read_status_bytes(node: &TestNode, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process().id())).unwrap();
    let line = status
        .lines()
        .find(|line| line.starts_with(field))
        .expect("the node is running");
    line.split_whitespace()
        .nth(1)
        .unwrap()
        .parse::<u64>()
        .unwrap()
        * 1024
}

/// Starts a node whose allocations fail once it has grown by `cap_bytes`, not counting the stacks
/// of its verification threads, whose number depends on the machine.
fn start_capped_node(arguments: &[&str], cap_bytes: usize) -> TestNode {
    let mut node = TestNode::new(arguments);
    // The allocator would otherwise map 1 GiB as writable at the start, beyond the reach of the cap.
    node.environment.push(("MIMALLOC_ARENA_EAGER_COMMIT", "0"));
    node.restart();
    assert!(read_status_bytes(&node, "VmData") < 1 << 30);
    let stack_bytes = std::thread::available_parallelism().unwrap().get() * THREAD_STACK_BYTES;
    let limit = Some(read_status_bytes(&node, "VmData") + (stack_bytes + cap_bytes) as u64);
    let pid = Pid::from_raw(node.process().id().try_into().unwrap()).unwrap();
    prlimit(
        Some(pid),
        Resource::Data,
        Rlimit {
            current: limit,
            maximum: limit,
        },
    )
    .unwrap();
    node
}

fn start_capped_relay() -> TestNode {
    start_capped_node(&["--relay"], MEMORY_CAP_BYTES)
}

#[track_caller]
fn wait_for_refusal(node: &TestNode, reason: &str) {
    wait_until(&format!("the log contains {reason:?}"), || {
        node.read_log().contains(reason)
    });
}

/// Asserts that `node` still receives a post from a new, honest peer.
#[track_caller]
fn assert_still_syncs(node: &TestNode) {
    let author = TestNode::start_device(&[node]);
    node.follow_user(&author);
    author.publish_post("honest");
    node.wait_for_texts(&format!("author={}", author.get_user_id()), &["honest"]);
    println!(
        "peak resident memory: {} MiB",
        read_status_bytes(node, "VmHWM") >> 20
    );
}
