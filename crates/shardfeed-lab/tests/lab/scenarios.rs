//! Whole scenario runs.

use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use shardfeed_core::SeededRng;
use shardfeed_lab::plan::Plan;
use shardfeed_lab::scenario::Scenario;
use shardfeed_store::{LogKind, Store};

const SCENARIO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/small.toml");
const COMMIT_LOG_NAME: &str = "lab-commits.jsonl";

fn spawn_lab(directory: &Path, arguments: &str) -> Child {
    let arguments = arguments
        .split_whitespace()
        .map(|argument| argument.replace("SCENARIO", SCENARIO));
    Command::new(env!("CARGO_BIN_EXE_shardfeed-lab"))
        .args(arguments)
        .current_dir(directory)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

fn run_lab(directory: &Path, arguments: &str) -> Output {
    spawn_lab(directory, arguments).wait_with_output().unwrap()
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap()
}

fn assert_complete_run(output: &Output, report: &Value) {
    assert!(output.status.success(), "{output:?}");
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert_eq!(report["invites"]["count"], 1);
    let rejoin = &report["rejoins"][0];
    assert_eq!(rejoin["device_count"], 12);
    assert_eq!(rejoin["unfinished_count"], 0);
    assert!(rejoin["useful_bytes"].as_u64() > Some(100_000));
    assert!(rejoin["wire_bytes"].as_u64() > rejoin["useful_bytes"].as_u64());
    assert!(rejoin["bound_s"].as_f64() > Some(0.0));
    assert!(rejoin["bound_s"].as_f64() < rejoin["max_s"].as_f64());
    assert!(rejoin["groups_p99_s"].as_f64() <= rejoin["download_p99_s"].as_f64());
    assert!(report["checked_entry_count"].as_u64() > rejoin["entry_count"].as_u64());
    assert!(report["live"]["count"].as_u64() > Some(0));
    let phases = &rejoin["breakdown"]["phases"];
    assert_eq!(phases["durable"]["max_s"], rejoin["max_s"]);
    assert!(phases["link"]["p50_s"].as_f64() > Some(0.0));
    assert!(phases["link"]["p50_s"].as_f64() < phases["durable"]["max_s"].as_f64());
    assert!(rejoin["breakdown"]["device_shares"]["computing"].as_f64() > Some(0.0));
}

fn sum_values(object: &Value) -> f64 {
    let values = object.as_object().unwrap().values();
    values.map(|value| value.as_f64().unwrap()).sum()
}

/// Runs `mixed.toml` with `options`, and returns the standard output and the report.
fn run_mixed_scenario(options: &str) -> (String, Value) {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO.replace("small.toml", "mixed.toml");
    let arguments = format!("run {scenario} --report report.json {options}");
    let output = run_lab(directory.path(), &arguments);
    assert!(output.status.success(), "{output:?}");
    let stdout = String::from_utf8(output.stdout).unwrap();
    (stdout, read_report(directory.path()))
}

#[test]
fn competing_rejoins_load_without_a_warning_and_report_each_uplink() {
    let (stdout, report) = run_mixed_scenario("--set events.2.devices=0");
    for text in [
        "joint bound",
        "| All durable",
        "| The last 1% (1)",
        "MB held",
        "| Devices per LAN",
    ] {
        assert!(stdout.contains(text), "{text:?} is not in {stdout}");
    }
    let (long, relay) = (&report["rejoins"][0], &report["relays"][0]);
    assert!(long["joint_bound_s"].as_f64() > long["bound_s"].as_f64());
    // `copy_count` omits pushes, which carry a backlog that is uploaded after its readers have returned.
    let copies = &report["copies"]["total"];
    let [backlog_bytes, push_bytes] =
        [&["deltas", "pulls", "repeats", "circuits"][..], &["pushes"]].map(|causes| {
            (causes.iter())
                .filter_map(|cause| copies["relay_bytes_by_cause"][cause].as_f64())
                .sum::<f64>()
        });
    let bound_bytes: f64 = (["bound_groups", "bound_public"].iter())
        .map(|key| {
            let get_field = |field: &str| copies[key][field].as_f64().unwrap();
            get_field("content_bytes") + 64.0 * get_field("log_count")
        })
        .sum();
    assert!(backlog_bytes + push_bytes >= bound_bytes, "{copies}");
    let copy_count = copies["copy_count"].as_f64().unwrap();
    assert!(backlog_bytes > 0.0, "{copies}");
    assert!(
        (copy_count * bound_bytes - backlog_bytes).abs() < 1.0,
        "{copies}"
    );
    assert!(relay["peak_held_bytes"].as_u64() > Some(0), "{relay}");
    for direction in ["outbound_bytes_by_cause", "inbound_bytes_by_cause"] {
        let framing_bytes = relay[direction]["framing"].as_f64().unwrap();
        assert!(
            framing_bytes < sum_values(&relay[direction]) / 2.0,
            "{relay}"
        );
    }
    assert!(sum_values(&relay["outbound_bytes_by_cause"]) >= long["relay_bytes"].as_f64().unwrap());
}

#[test]
fn compression_of_a_corpus_shrinks_entries_and_every_content_is_shown_unchanged() {
    let corpus = SCENARIO.replace("small.toml", "corpus.txt");
    let [compressed, uncompressed] = [true, false].map(|compression| {
        let directory = tempfile::tempdir().unwrap();
        let arguments = format!(
            "run SCENARIO --report report.json --set content.corpus={corpus} \
             --set content.compression={compression} --set population.mirror_share=0.5"
        );
        let output = run_lab(directory.path(), &arguments);
        assert!(output.status.success(), "{output:?}");
        read_report(directory.path())["rejoins"][0].clone()
    });
    assert_eq!(compressed["entry_count"], uncompressed["entry_count"]);
    let get_ratio = |key| compressed[key].as_f64().unwrap() / uncompressed[key].as_f64().unwrap();
    assert!(get_ratio("useful_bytes") < 0.45, "{compressed}");
}

#[test]
fn stages_are_reported_for_awake_and_sleeping_devices() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO.replace("small.toml", "sleeping-rejoin.toml");
    let output = run_lab(
        directory.path(),
        &format!("run {scenario} --report report.json"),
    );
    assert!(output.status.success(), "{output:?}");
    let rejoin = &read_report(directory.path())["rejoins"][0];
    let get_max_s = |devices: &str, stage: &str| {
        let times = &rejoin["stages"][devices][stage];
        assert!(
            times["count"].as_u64() > Some(0),
            "{devices} {stage}: {times}"
        );
        times["max_s"].as_f64().unwrap()
    };
    assert_eq!(rejoin["max_s"], get_max_s("awake", "complete"));
    for stage in ["direct_chats", "newest_entries"] {
        for devices in ["awake", "sleeping", "sleeping_online"] {
            assert!(0.0 < get_max_s(devices, stage), "{devices} {stage}");
            assert!(get_max_s(devices, stage) <= get_max_s(devices, "complete"));
        }
        assert!(get_max_s("sleeping_online", stage) < get_max_s("sleeping", stage));
    }
}

#[test]
fn only_restored_devices_announce_logs_of_a_new_generation() {
    let directory = tempfile::tempdir().unwrap();
    run_mixed_scenario(&format!("--data-dir {}", directory.path().display()));
    let scenario = Scenario::parse(include_str!("mixed.toml"), &[]).unwrap();
    let plan = Plan::generate(scenario).unwrap();
    let devices = plan.topology.devices.clone();
    let restored = devices
        .clone()
        .filter(|&node| plan.faults.get_node(node).is_restored);
    let restored_groups = Vec::from_iter(restored.flat_map(|node| plan.list_initial_groups(node)));
    assert!(!restored_groups.is_empty());
    for node in devices {
        let path = directory.path().join(format!("store-{node}"));
        let mut store = Store::open(&path, &mut SeededRng::from_system()).unwrap();
        let mut new_log_count = 0;
        for (topic, _) in store.read_changed_topics(0).unwrap() {
            for log in store.list_logs_of_kind(&topic, LogKind::Group).unwrap() {
                let generation = store.describe_leaf(&log).unwrap().shard.generation;
                // The lab gives every device this generation.
                new_log_count += usize::from(generation != 0x5eed_5eed_5eed_5eed);
            }
        }
        let groups = plan.list_initial_groups(node);
        let expected = restored_groups
            .iter()
            .filter(|group| groups.contains(group));
        assert_eq!(new_log_count, expected.count(), "node {node}");
    }
}

#[test]
fn scaled_relay_computes_longer_and_repairs_for_lack_of_memory() {
    let (_, report) = run_mixed_scenario("--set relay.slowdown=10 --set relay.max_held_kib=1");
    assert!(sum_values(&report["repairs"]["relay"]) > 0.0);
    assert!(report["relays"][0]["peak_held_bytes"].as_u64() <= Some(1024));
    let relay = &report["rejoins"][0]["breakdown"]["relays"][0];
    let computing_share = relay["engine_shares"]["computing"].as_f64();
    assert!(computing_share > relay["core_count"].as_f64(), "{relay}");
}

#[test]
fn warm_up_lasts_until_the_devices_have_audited_their_mirrors() {
    // The first audits start 2 to 4 s after a device does.
    let (stdout, report) = run_mixed_scenario("--set population.mirror_share=1");
    assert!(stdout.contains("the warm-up was quiet"), "{stdout}");
    assert!(report["warm_up_s"].as_f64() > Some(3.0), "{stdout}");
}

#[test]
fn run_checks_every_entry_and_writes_both_reports() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_lab(
        directory.path(),
        "run SCENARIO --report report.json --html report.html",
    );
    assert_complete_run(&output, &read_report(directory.path()));
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("<h1>&lt;small&gt;</h1>"));
    assert_eq!(page.matches("<svg").count(), 3);
}

#[test]
fn run_with_a_lead_time_checks_every_entry() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_lab(
        directory.path(),
        "run SCENARIO --report report.json --set run.lead_time_s=8",
    );
    let report = read_report(directory.path());
    assert_complete_run(&output, &report);
    assert!(report["set_up_s"].as_f64() > Some(8.0));
}

#[test]
fn unfinished_devices_fail_the_run_and_stay_in_the_percentiles() {
    let directory = tempfile::tempdir().unwrap();
    // The handshakes alone outlast the run.
    let output = run_lab(
        directory.path(),
        "run SCENARIO --report report.json --set run.duration_s=2 --set links.access.rtt_ms=600",
    );
    assert!(!output.status.success());
    let report = read_report(directory.path());
    assert_eq!(report["rejoins"][0]["unfinished_count"], 12);
    assert!(report["rejoins"][0]["p50_s"].as_f64() > Some(1.0));
}

/// Returns a reservation of ports and the `--hosts` value of three hosts.
fn reserve_hosts() -> (UdpSocket, String) {
    // Ports below the ephemeral range, in a block that no other run of this test has reserved.
    let reservation = (12_000..16_000)
        .step_by(40)
        .find_map(|port| UdpSocket::bind(("127.0.0.1", port)).ok())
        .unwrap();
    let first_port = reservation.local_addr().unwrap().port();
    let hosts = [10, 20, 30]
        .map(|offset| format!("127.0.0.1:{}", first_port + offset))
        .join(",");
    (reservation, hosts)
}

#[test]
fn hosts_merge_into_one_report_that_requires_every_record() {
    let directory = tempfile::tempdir().unwrap();
    let (_reservation, hosts) = reserve_hosts();
    let children = [0, 1, 2].map(|index| {
        spawn_lab(
            directory.path(),
            &format!(
                "run SCENARIO --hosts {hosts} --index {index} --relay-hosts 1 --record {index}"
            ),
        )
    });
    for output in children.map(|child| child.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{output:?}");
    }
    let output = run_lab(directory.path(), "merge 0 1 2 --report report.json");
    let report = read_report(directory.path());
    assert_complete_run(&output, &report);
    let hosts = report["rejoins"][0]["breakdown"]["hosts"]
        .as_array()
        .unwrap();
    let counts = Vec::from_iter(hosts.iter().map(|host| host["count"].as_u64().unwrap()));
    assert_eq!((counts.len(), counts.iter().sum::<u64>()), (2, 12));

    let output = run_lab(directory.path(), "merge 0 2");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("is in 0 records"));
    let expected = "the run is invalid: the records of hosts [1] are missing";
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected));
}

/// Polls `find_value` until it returns a value.
fn wait_for_value<T>(mut find_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(value) = find_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Kills the relay host once a relay has logged a commit, applies `change_disk` to that relay's data
/// directory, resumes the host, and returns the output and the report of the merge.
fn run_with_relay_restart(change_disk: impl FnOnce(&Path)) -> (Output, Value) {
    let directory = tempfile::tempdir().unwrap();
    let (_reservation, hosts) = reserve_hosts();
    let spawn_host = |index: usize, option: &str| {
        let arguments = format!(
            "run SCENARIO --hosts {hosts} --index {index} --relay-hosts 1 --record {index} \
             --data-dir data-{index} {option}"
        );
        spawn_lab(directory.path(), &arguments)
    };
    let mut children = [0, 1, 2].map(|index| spawn_host(index, ""));
    let relay_directory = wait_for_value(|| {
        let stores = directory.path().join("data-2").read_dir().ok()?;
        stores.map(|store| store.unwrap().path()).find(|store| {
            std::fs::read_to_string(store.join(COMMIT_LOG_NAME))
                .is_ok_and(|text| text.matches("log_id").count() > 10)
        })
    });
    children[2].kill().unwrap();
    // The host's workers and relays share its standard error, so it ends when all have exited.
    std::io::read_to_string(children[2].stderr.take().unwrap()).unwrap();
    children[2].wait().unwrap();
    change_disk(&relay_directory);
    children[2] = spawn_host(2, "--resume");
    for child in children {
        eprintln!("{:?}", child.wait_with_output().unwrap());
    }
    let output = run_lab(directory.path(), "merge 0 1 2 --report report.json");
    (output, read_report(directory.path()))
}

#[test]
fn killed_relay_host_resumes_from_its_disk() {
    let (output, report) = run_with_relay_restart(|_| {});
    assert_complete_run(&output, &report);
    assert_eq!(report["refills"]["count"], 0);
}

#[test]
fn empty_replacement_relay_refills() {
    let (output, report) = run_with_relay_restart(|store| std::fs::remove_dir_all(store).unwrap());
    assert_complete_run(&output, &report);
    assert_eq!(report["refills"]["count"], 1);
}

#[test]
fn resumed_relay_that_lacks_a_logged_commit_breaks_durability() {
    let (output, report) = run_with_relay_restart(|store| {
        let path = store.join(COMMIT_LOG_NAME);
        // The added digits make the log name entries that the store lacks.
        let commit_log = std::fs::read_to_string(&path)
            .unwrap()
            .replace(r#""last_sequence":"#, r#""last_sequence":100"#);
        std::fs::write(path, commit_log).unwrap();
    });
    assert!(!output.status.success());
    assert_eq!(report["violations"][0]["check"], "P1");
}

#[test]
fn crashed_relays_are_audited_on_copies_that_are_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let crash =
        "[[events]]\nat_s = 3\nkind = 'crash'\ntarget = 'relays'\nshare = 1\nduration_s = 1";
    let scenario = format!("{}\n{crash}", include_str!("small.toml"));
    std::fs::write(directory.path().join("crash.toml"), scenario).unwrap();
    let arguments = "run crash.toml --report report.json --data-dir stores";
    let output = run_lab(directory.path(), arguments);
    assert_complete_run(&output, &read_report(directory.path()));
    for file in directory.path().join("stores").read_dir().unwrap() {
        let name = file.unwrap().file_name();
        assert!(!name.to_string_lossy().contains("crash"), "{name:?}");
    }
}

#[test]
fn data_directory_with_files_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("notes.txt"), "text").unwrap();
    let output = run_lab(directory.path(), "run SCENARIO --data-dir .");
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not empty"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn relay_load_fetches_each_entry_once() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_lab(directory.path(), "relay-load SCENARIO --data-dir stores");
    assert!(output.status.success(), "{output:?}");
    let stdout = String::from_utf8(output.stdout).unwrap();
    let rejoin = stdout.lines().find(|line| line.starts_with("rejoin"));
    assert!(
        rejoin.is_some_and(|line| line.ends_with("got 0 duplicates") && !line.contains("stored 0")),
        "{stdout}"
    );
}

#[test]
fn sleeping_devices_report_their_wakes() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO.replace("small.toml", "sleep.toml");
    let output = run_lab(
        directory.path(),
        &format!("run {scenario} --report report.json"),
    );
    assert!(output.status.success(), "{output:?}");
    let wakes = &read_report(directory.path())["wakes"];
    assert!(wakes["count"].as_u64() >= Some(12), "{wakes}");
    assert!(wakes["p99_s"].as_f64() > Some(0.0), "{wakes}");
    assert!(wakes["overhead_bytes"].as_u64() > Some(0), "{wakes}");
}

#[test]
fn groups_move_to_the_relay_that_replaces_their_mirror() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO.replace("small.toml", "replacement.toml");
    let output = run_lab(
        directory.path(),
        &format!("run {scenario} --report report.json"),
    );
    assert!(output.status.success(), "{output:?}");
    let report = read_report(directory.path());
    for name in ["group_count", "log_count", "receipts/count"] {
        let count = report.pointer(&format!("/replacement/{name}")).unwrap();
        assert!(count.as_u64() > Some(0), "{}", report["replacement"]);
    }
}

#[test]
fn devices_prefetch_and_open_the_files_of_every_member() {
    let directory = tempfile::tempdir().unwrap();
    let settings = "--set population.mirror_share=1 --set files.share=0.5 --set files.photo_bytes=40000 \
        --set files.read_group_share=1 --set files.opening_device_share=1";
    let output = run_lab(
        directory.path(),
        &format!("run SCENARIO --report report.json {settings}"),
    );
    let report = read_report(directory.path());
    assert_complete_run(&output, &report);
    assert!(report["blob_fetches"]["count"].as_u64() >= Some(6));
    assert_eq!(report["unfinished_blob_count"], 0);
    assert_eq!(report["files"]["pending_count"], 0);
    let get_bytes = |name: &str| report["files"][name].as_u64().unwrap();
    let (fetched_bytes, written_bytes) = (get_bytes("fetched_bytes"), get_bytes("written_bytes"));
    assert!(fetched_bytes > 100_000 && written_bytes > 100_000);
    // Claims time out in real time, so a loaded host shares less. `phones_on_a_lan_fetch_each_photo_once`
    // bounds the copies per LAN on the simulated network.
    let expected = fetched_bytes - written_bytes..get_bytes("unshared_bytes") * 13 / 10;
    let downlink_bytes = get_bytes("downlink_bytes");
    assert!(expected.contains(&downlink_bytes), "{}", report["files"]);
}
