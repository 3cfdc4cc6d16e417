//! The process of one relay. It holds only the node, so its memory and CPU time are the product's.
//! The plan, the checks and the link shaper are in the worker that starts it.

mod process;
mod protocol;
mod transport;

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::PeerAddress;
use shardfeed_node::runtime::Load;
use shardfeed_node::{App, Node, NodeConfig};
use tracing::Instrument;

pub(crate) use self::process::RelayProcess;
pub(crate) use self::protocol::{Notification, RelayConfig, Request, Sample};
use self::protocol::{Output, write_line};
use self::transport::ProxiedTransport;
pub(crate) use self::transport::{LoopbackListener, proxy_connections};
use crate::corpus::derive_identity;
use crate::node_view::{NodeView, count_synced_peers, list_appended_ranges};
use crate::resource_usage::read_process_usage;
use crate::run::process::read_config_line;
use crate::run::timeline::read_unix_ms;
use crate::step_meter::StepMeter;
use crate::warnings::{take_repair_counts, take_warning_counts};
use crate::worker::build_node_runtime;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The node waits when this many lines are not yet written.
const OUTPUT_QUEUE_LENGTH: usize = 1024;

/// Runs the relay described on standard input until the input ends. Only a worker starts it.
pub fn run_relay() -> anyhow::Result<()> {
    let config: RelayConfig = read_config_line()?;
    let (outputs, output_receiver) = mpsc::sync_channel(OUTPUT_QUEUE_LENGTH);
    std::thread::spawn(move || {
        output_receiver
            .iter()
            .try_for_each(|output| write_line(&mut std::io::stdout(), &output))
    });
    let sampler = Arc::new(Sampler {
        load: Mutex::default(),
        meter: StepMeter::new(config.settings.slowdown.unwrap_or(1.0)),
    });
    sampler.send_sample(&outputs)?;
    let (samples, thread_sampler) = (outputs.clone(), sampler.clone());
    std::thread::spawn(move || {
        while thread_sampler.send_sample(&samples).is_ok() {
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    });
    let runtime = build_node_runtime(1, 0)?;
    let span = tracing::error_span!("node", index = config.node);
    let (node, listen_address) =
        runtime.block_on(start_node(config, outputs.clone(), sampler).instrument(span))?;
    for line in std::io::stdin().lines() {
        let request = serde_json::from_str(&line?)?;
        let result = runtime.block_on(handle_request(&node, listen_address, request));
        outputs.send(Output::Reply(result.map_err(|error| format!("{error:#}"))))?;
    }
    runtime.shutdown_background();
    Ok(())
}

struct Sampler {
    /// The node's last load, and its most held bytes since the previous sample.
    load: Mutex<(Load, usize)>,
    meter: Arc<StepMeter>,
}

impl Sampler {
    fn set_load(&self, load: Load) {
        let mut state = self.load.lock();
        *state = (load, state.1.max(load.held_bytes));
    }

    fn send_sample(&self, outputs: &mpsc::SyncSender<Output>) -> anyhow::Result<()> {
        let (load, peak_held_bytes) = {
            let (load, peak_bytes) = &mut *self.load.lock();
            (*load, std::mem::replace(peak_bytes, load.held_bytes))
        };
        let sample = Sample {
            usage: read_process_usage()?,
            load,
            peak_held_bytes,
            times: self.meter.take_times(),
            warning_counts: take_warning_counts(),
            repair_counts: take_repair_counts(),
        };
        Ok(outputs.send(Output::Notification(Notification::Sample(sample.into())))?)
    }
}

async fn start_node(
    relay: RelayConfig,
    outputs: mpsc::SyncSender<Output>,
    sampler: Arc<Sampler>,
) -> anyhow::Result<(Node, SocketAddr)> {
    let listener = LoopbackListener::bind().await?;
    let listen_address = listener.get_address();
    let peers = relay
        .peers
        .into_iter()
        .map(|(key, address)| PeerAddress { key, address });
    let mut config = NodeConfig::new(relay.data_directory);
    config.engine.app.is_relay = true;
    config.engine.app.identity =
        IdentitySource::Provisioned(derive_identity(relay.seed, relay.member, 0).into());
    config.engine.peers = peers.collect();
    config.engine.relay_info.siblings = Some(relay.siblings);
    config.wall_clock_offset_ms = relay.wall_clock_offset_ms;
    config.transport = Some(Arc::new(ProxiedTransport {
        listener,
        proxy_address: relay.proxy_address,
    }));
    let (repair, settings) = (&mut config.engine.repair, relay.settings);
    for (limit, value, unit) in [
        (&mut repair.max_held_bytes, settings.max_held_kib, 1024),
        (
            &mut repair.congested_link_count,
            settings.congested_link_count,
            1,
        ),
        (
            &mut repair.max_uplink_circuits,
            settings.max_uplink_circuits,
            1,
        ),
    ] {
        *limit = value.map_or(*limit, |value| value as usize * unit);
    }
    config.step_observer = Some(sampler.meter.create_observer());
    config.load_observer = Some(Arc::new(move |load| sampler.set_load(load)));
    config.commit_observer = Some(Arc::new(move |changes| {
        let commit = Notification::Commit {
            unix_ms: read_unix_ms(),
            ranges: list_appended_ranges(changes).collect(),
        };
        outputs.send(Output::Notification(commit)).ok();
    }));
    Ok((
        Node::start(config)
            .await
            .context("cannot start the relay")?,
        listen_address,
    ))
}

async fn handle_request(
    node: &Node,
    listen_address: SocketAddr,
    request: Request,
) -> anyhow::Result<Box<RawValue>> {
    match request {
        Request::GetListenAddress => Ok(to_raw_value(&listen_address)?),
        Request::CountSyncedPeers => Ok(to_raw_value(&count_synced_peers(node).await?)?),
        Request::GetTraffic => Ok(to_raw_value(&node.get_traffic().await?)?),
        Request::AddPeer(address) => Ok(to_raw_value(&node.add_peer(address.parse()?).await?)?),
        Request::JoinCommunity(community_id) => Ok(to_raw_value(
            &node.join_community(community_id.to_string()).await?,
        )?),
        Request::InsertRecords(records) => {
            call_app(node, |app| {
                records
                    .into_iter()
                    .try_for_each(|record| record.insert_into(app.get_store()))
            })
            .await
        }
        Request::ReadLogTails(ranges) => {
            call_app(node, move |app| app.read_log_tails(&ranges)).await
        }
        Request::ReadEntryPage(after) => call_app(node, |app| app.read_entry_page(after)).await,
        Request::ListForkedLogs => call_app(node, App::list_forked_logs).await,
        Request::ListForeignTopics(allowed) => {
            call_app(node, move |app| app.list_foreign_topics(&allowed)).await
        }
        Request::ShutDown => Ok(to_raw_value(&node.shut_down().await)?),
    }
}

async fn call_app<T: Serialize + Send + 'static>(
    node: &Node,
    operation: impl FnOnce(&mut App) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<Box<RawValue>> {
    Ok(to_raw_value(&node.call(|app| Ok(operation(app))).await??)?)
}
