//! One relay that mirrors many groups, most of them direct chats.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use shardfeed_cli::poll_until;
use shardfeed_core::SeededRng;
use shardfeed_core::tree::UserKeys;

use super::BenchArguments;
use super::loopback::{LoopbackNode, TIMEOUT};
use super::table::{Metric, Table, Target};

const DEVICE_COUNT: usize = 100;
const GROUPS_PER_DEVICE: usize = 300;
pub(super) const MESSAGES_PER_GROUP: usize = 3;
/// Longer than the delays after which a node saves peer states and retries a repair.
const SETTLING_TIME: Duration = Duration::from_secs(60);
const IDLE_TIME: Duration = Duration::from_secs(60);

const ACCEPTANCE: Metric = Metric::new("mirror, new groups", "groups/s", Target::None);
const MEMORY: Metric = Metric::new(
    "mirror of 30,000 groups, peak memory",
    "MiB",
    Target::AtMost(1024.0),
);
const IDLE_TRAFFIC: Metric = Metric::new(
    "the same, idle device with 300 of them",
    "kB/h",
    Target::AtMost(40.0),
);
const RESTART: Metric = Metric::new(
    "the same, restart to an invitee's first message",
    "s",
    Target::AtMost(5.0),
);

pub(super) fn get_user_id(node: &LoopbackNode) -> Result<Value> {
    Ok(node.get_client().get("/v1/status")?["user_id"].take())
}

/// Creates a chat of `founder` with a few messages. Without `partner_id` it is a named group.
pub(super) fn create_chat(founder: &LoopbackNode, partner_id: Option<Value>) -> Result<Value> {
    let client = founder.get_client();
    let group_id = match partner_id {
        Some(user_id) => client.post("/v1/groups/direct", &json!({"user_id": user_id}))?,
        None => client.post("/v1/groups", &json!({"name": "group"}))?,
    }["group_id"]
        .take();
    let entry = json!({"group_id": group_id, "content": {"text": "x".repeat(200)}});
    client.post(
        "/v1/entries/batch",
        &json!({"entries": vec![entry; MESSAGES_PER_GROUP]}),
    )?;
    Ok(group_id)
}

pub(super) fn wait_until(
    description: &str,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    poll_until(TIMEOUT, || {
        condition().map(|is_met| is_met.then_some(())).transpose()
    })
    .with_context(|| format!("timed out after {TIMEOUT:?} waiting until {description}"))?
}

/// Creates [`GROUPS_PER_DEVICE`] chats, and waits until the mirror has their messages.
fn create_chats(founder: &LoopbackNode) -> Result<()> {
    let rng = &mut rand::make_rng::<SeededRng>();
    for index in 0..GROUPS_PER_DEVICE {
        let partner_id = (index % 10 != 0).then(|| json!(UserKeys::generate(rng).user_id()));
        create_chat(founder, partner_id)?;
    }
    let mut waiting_count = usize::MAX;
    while waiting_count > 0 {
        wait_until("the mirror has stored another chat", || {
            // The founders share the mirror's cores.
            thread::sleep(Duration::from_secs(3));
            let groups = founder.get_client().list_all("/v1/groups", "groups")?;
            let count = groups
                .iter()
                .filter(|group| !group["waiting_for"].is_null())
                .count();
            Ok(count < std::mem::replace(&mut waiting_count, count))
        })?;
    }
    Ok(())
}

pub(super) fn measure_mirror(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let relay = LoopbackNode::start_relay(&directory.path().join("relay"))?;
    let mirrors = json!({"mirror_ids": [get_user_id(&relay)?]});
    let start_device = |index: usize| -> Result<_> {
        let mut device = LoopbackNode::start(&directory.path().join(index.to_string()))?;
        device.connect_peer(&relay)?;
        device.get_client().put("/v1/default-mirrors", &mirrors)?;
        Ok(device)
    };
    let device_count = arguments.scale_count(DEVICE_COUNT);
    let founders = (0..device_count)
        .map(start_device)
        .collect::<Result<Vec<_>>>()?;
    let mut invitee = start_device(device_count)?;
    invitee.count_bytes_until_idle()?;
    invitee.disconnect_peers()?;

    let start = Instant::now();
    let group_id = create_chat(&founders[0], Some(get_user_id(&invitee)?))?;
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            founders
                .iter()
                .map(|founder| scope.spawn(|| create_chats(founder))),
        );
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("create_chats does not panic"))
    })?;
    let group_count = device_count * GROUPS_PER_DEVICE;
    table.add_sample(
        ACCEPTANCE,
        group_count as f64 / start.elapsed().as_secs_f64(),
    );

    thread::sleep(SETTLING_TIME);
    let count_bytes = || founders.iter().map(LoopbackNode::count_bytes).sum::<u64>();
    let previous_bytes = count_bytes();
    thread::sleep(IDLE_TIME);
    let bytes_per_second = (count_bytes() - previous_bytes) as f64 / IDLE_TIME.as_secs_f64();
    table.add_sample(IDLE_TRAFFIC, bytes_per_second * 3.6 / device_count as f64);
    let peak_memory = relay.read_peak_rss();

    drop(founders);
    let start = Instant::now();
    let relay = relay.kill_and_restart()?;
    invitee.connect_peer(&relay)?;
    let client = invitee.get_client();
    wait_until("the invitation arrives", || {
        Ok(!client.list_all("/v1/groups", "groups")?.is_empty())
    })?;
    client.post("/v1/groups/join", &json!({"group_id": group_id}))?;
    wait_until("the messages arrive", || {
        Ok(client.list_all("/v1/entries", "entries")?.len() == MESSAGES_PER_GROUP)
    })?;
    table.add_sample(RESTART, start.elapsed().as_secs_f64());
    if let Some((before, after)) = peak_memory.zip(relay.read_peak_rss()) {
        table.add_sample(MEMORY, before.max(after));
    }
    let entry_count = relay.get_client().get("/v1/status")?["entry_count"].as_u64();
    ensure!(
        entry_count > Some((group_count * MESSAGES_PER_GROUP) as u64),
        "wrong result: the mirror has {entry_count:?} entries"
    );
    Ok(())
}
