//! Moves files between two devices through a relay, on loopback, while timing posts on the same links.

#[path = "../tests/process/harness/mod.rs"]
pub mod harness;

use std::{
    fs::{self, File},
    io::{Read, Write},
    thread,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use shardfeed_cli::Method;
use shardfeed_core::SeededRng;

use crate::harness::{TestNode, get_string};

const MIB: usize = 1 << 20;

fn main() {
    println!(
        "| Case | Upload | Fetch | Peak RSS: author, relay, reader | Post delay: median, max |"
    );
    println!("|---|---|---|---|---|");
    run_case("1 GiB, public", 1024, false, &["--relay"]);
    run_case("1 GiB, private", 1024, true, &["--relay"]);
    run_case(
        "2 MiB, relay at 1 Mbit/s",
        2,
        false,
        &["--relay", "--max-upload-kbit-s=1000"],
    );
}

fn generate_chunks(size_mib: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = SeededRng::seed_from_u64(0);
    (0..size_mib).map(move |_| {
        let mut chunk = vec![0; MIB];
        rng.fill_bytes(&mut chunk);
        chunk
    })
}

fn run_case(name: &str, size_mib: usize, is_private: bool, relay_arguments: &[&str]) {
    let relay = TestNode::start(relay_arguments);
    let [author, reader] =
        [(); 2].map(|()| TestNode::start(&["--peer", &relay.client().endpoint().listen]));
    reader.follow_user(&author);
    let group_id = author.create_group("Files");
    author.add_member(&group_id, &reader);
    author.send_message(&group_id, "ready");
    reader.wait_for_texts("", &["ready"]);

    let path = author.data_directory().with_file_name("input");
    let mut file = File::create(&path).unwrap();
    generate_chunks(size_mib).for_each(|chunk| file.write_all(&chunk).unwrap());
    let group_arguments = if is_private {
        &["--group", &group_id][..]
    } else {
        &[]
    };
    let start = Instant::now();
    let blob_id = author
        .run_text_command(&[&["blob", "add", path.to_str().unwrap()], group_arguments].concat());
    let upload_duration = start.elapsed();

    let mut delays = Vec::new();
    let fetch_duration = thread::scope(|scope| {
        let fetch = scope.spawn(|| time_fetch(&reader, &blob_id, size_mib));
        while !fetch.is_finished() {
            thread::sleep(Duration::from_millis(100));
            delays.push(time_post(&author, &reader));
        }
        fetch.join().unwrap()
    });
    delays.sort();
    let peak_rss = [&author, &relay, &reader].map(read_peak_rss_mib);
    let (median, maximum) = (delays[delays.len() / 2], delays[delays.len() - 1]);
    println!(
        "| {name} | {upload_duration:.1?} | {fetch_duration:.1?} | {peak_rss:?} MiB | {median:.0?}, {maximum:.0?} |"
    );
}

/// Reads the file and compares every byte.
fn time_fetch(node: &TestNode, blob_id: &str, size_mib: usize) -> Duration {
    let start = Instant::now();
    let mut response = node
        .client()
        .send(Method::GET, &format!("/v1/blobs/{blob_id}"), None, ())
        .unwrap();
    let mut actual = vec![0; MIB];
    for expected in generate_chunks(size_mib) {
        response.read_exact(&mut actual).unwrap();
        assert!(actual == expected);
    }
    start.elapsed()
}

fn time_post(author: &TestNode, follower: &TestNode) -> Duration {
    let start = Instant::now();
    let path = format!(
        "/v1/entries/{}",
        get_string(&author.publish_post("text"), "entry_id")
    );
    while follower.client().get(&path).is_err() {
        assert!(
            start.elapsed() < harness::WAIT_TIMEOUT,
            "the post did not arrive"
        );
        thread::sleep(Duration::from_millis(1));
    }
    start.elapsed()
}

fn read_peak_rss_mib(node: &TestNode) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process().id())).unwrap();
    let kibibytes = status
        .split_whitespace()
        .skip_while(|word| *word != "VmHWM:")
        .nth(1);
    kibibytes.unwrap().parse::<u64>().unwrap() / 1024
}
