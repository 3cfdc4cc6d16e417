//! The nodes' transport: one shaped TCP connection per link.
//!
//! A process has one listener. A connection starts with the indexes of the dialling and the dialled
//! node, which the lab removes before the node sees the stream.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use shardfeed_node::engine::PeerAddress;
use shardfeed_node::runtime::{BoxedFuture, BoxedStream, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, mpsc};

use super::Worker;
use crate::plan::{LinkClass, NodeIndex, Plan, Role, derive_rng};
use crate::report::{Direction, Receiver};
use crate::run::process::WorkerConfig;
use crate::run::timeline::Stage;
use crate::scenario::LinkProfile;
use crate::shaper::{Pacer, Shaping, shape_stream, wait_for_outage_end};

const ACCEPT_QUEUE_LENGTH: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a connection waits for its node to run; it absorbs clock differences at time 0.
const NODE_START_TIMEOUT: Duration = Duration::from_millis(200);

type Incoming = (BoxedStream, String);

/// The connection state that the nodes of one process share.
pub(super) struct Network {
    addresses: OnceLock<Vec<(NodeIndex, SocketAddr)>>,
    /// The accept queue of each local node.
    queues: Vec<(mpsc::Sender<Incoming>, Mutex<mpsc::Receiver<Incoming>>)>,
    /// For each local node, the rate that its access links share: egress and ingress. That is a
    /// relay's uplink, or a device's own access rate.
    access_pacers: Vec<[Option<Arc<Pacer>>; 2]>,
}

impl Network {
    pub(super) fn new(plan: &Plan, config: &WorkerConfig) -> Self {
        let queues = config
            .nodes
            .clone()
            .map(|_| mpsc::channel(ACCEPT_QUEUE_LENGTH));
        let links = &plan.scenario.links;
        let access_pacers = config.nodes.clone().map(|node| {
            let rate = match plan.topology.get_node(node).role {
                Role::Relay => links.relay_uplink_kbit_s,
                Role::Device => links.access.kbit_s,
                Role::StandIn | Role::CorruptPeer => None,
            };
            [rate; 2].map(|rate| rate.map(|rate| Arc::new(Pacer::new(rate))))
        });
        Self {
            addresses: OnceLock::new(),
            queues: queues
                .map(|(sender, receiver)| (sender, Mutex::new(receiver)))
                .collect(),
            access_pacers: access_pacers.collect(),
        }
    }

    pub(super) fn set_addresses(&self, addresses: Vec<(NodeIndex, SocketAddr)>) {
        self.addresses.get_or_init(|| addresses);
    }

    fn find_address(&self, node: NodeIndex) -> Option<SocketAddr> {
        self.addresses
            .get()?
            .iter()
            .rfind(|(first_node, _)| *first_node <= node)
            .map(|(_, address)| *address)
    }
}

/// Returns the name under which other nodes know `node`. It is never resolved.
pub(super) fn format_node_address(node: NodeIndex) -> String {
    format!("{node}.invalid:1")
}

/// Lists the peers that `node` dials: its relays with their keys, and the LAN neighbors that come
/// online before it.
pub(super) fn list_peers(worker: &Worker, node: NodeIndex) -> Vec<PeerAddress> {
    let Plan {
        topology, faults, ..
    } = &*worker.plan;
    let get_order = |node| {
        (
            faults
                .get_node(node)
                .rejoin
                .map(|rejoin| rejoin.at_s)
                .or(topology.get_node(node).added_at_s),
            node,
        )
    };
    let peers = topology
        .get_node(node)
        .neighbors
        .iter()
        .filter_map(|&neighbor| {
            let is_relay = topology.relays.contains(&neighbor);
            let is_earlier = topology.get_link_class(node, neighbor) == LinkClass::Lan
                && get_order(neighbor) < get_order(node);
            let key = is_relay.then(|| {
                worker
                    .author
                    .derive_identity_at(neighbor, worker.clock.read_time_s())
                    .device
                    .derive_peer_key()
            });
            (is_relay || is_earlier).then(|| PeerAddress {
                key,
                address: format_node_address(neighbor),
            })
        });
    peers.collect()
}

/// Hands every incoming connection to the node that it names.
pub(super) async fn accept_connections(worker: Arc<Worker>, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(route_connection(worker.clone(), socket))),
            Err(error) => {
                tracing::error!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn route_connection(worker: Arc<Worker>, mut socket: TcpStream) -> io::Result<()> {
    let (remote, local) = (socket.read_u32().await?, socket.read_u32().await?);
    if !worker.config.nodes.contains(&local) || !worker.plan.topology.can_connect(local, remote) {
        return Err(ErrorKind::InvalidData.into());
    }
    tokio::time::timeout(NODE_START_TIMEOUT, worker.wait_until_running(local)).await?;
    socket.set_nodelay(true)?;
    let stream = shape_stream(socket, create_shaping(&worker, local, remote));
    let (sender, _) = &worker.network.queues[(local - worker.config.nodes.start) as usize];
    sender
        .send((Box::new(stream), format_node_address(remote)))
        .await
        .map_err(|_| ErrorKind::BrokenPipe.into())
}

/// Describes the end at `local` of a connection to `remote` that opens now.
fn create_shaping(worker: &Arc<Worker>, local: NodeIndex, remote: NodeIndex) -> Shaping {
    let Worker {
        plan,
        clock,
        network,
        ..
    } = &**worker;
    let now_s = clock.read_time_s();
    let rng = derive_rng(
        plan.scenario.seed,
        "loss",
        &[local, remote, (now_s * 1000.0) as u32],
    );
    if worker.config.stage == Stage::WarmUp {
        return Shaping::new(LinkProfile::default(), rng);
    }
    let class = plan.topology.get_link_class(local, remote);
    let [shared_egress, mut shared_ingress] = network.access_pacers
        [(local - worker.config.nodes.start) as usize]
        .clone()
        .map(|pacer| pacer.filter(|_| class == LinkClass::Access));
    // The sender has paced what a device's own relay sends, so those bytes only use up the rate.
    let charged_ingress =
        shared_ingress.take_if(|_| plan.topology.find_relay(local) == Some(remote));
    let is_sleeper = plan.faults.get_node(local).wakes.is_some();
    let is_from_uplink = class == LinkClass::Access && plan.topology.relays.contains(&remote);
    let outages = plan.list_link_outages(local, remote);
    let next_offline = plan
        .faults
        .get_node(local)
        .offline
        .find_next(outages.find_gap(now_s));
    let convert_period =
        |period: Range<f64>| clock.to_instant(period.start)..clock.to_instant(period.end);
    let (key, worker) = ((classify_receiver(plan, local), class), worker.clone());
    let sending_worker = worker.clone();
    Shaping {
        profile: select_profile(plan, local, remote),
        shared_egress,
        shared_ingress,
        outages: outages
            .iter()
            .filter(|period| period.end > now_s)
            .map(convert_period)
            .collect(),
        reset_at: next_offline.map(|period| clock.to_instant(period.start)),
        rng,
        count_sent: Box::new(move |byte_count| {
            if is_from_uplink {
                sending_worker.record_activity(local, |activity, time_s| {
                    activity.add_sent_bytes(time_s, byte_count)
                });
            }
        }),
        count_received: Box::new(move |byte_count| {
            if is_from_uplink {
                *worker.get_slot(local).last_relay.lock() = Some(remote);
                worker.record_activity(local, |activity, time_s| {
                    activity.add_received_bytes(time_s, remote, byte_count)
                });
            }
            let (second, mut record) = (worker.clock.read_time_s() as usize, worker.record.lock());
            record.add_received_bytes(key, second, byte_count as u64);
            if let Some(pacer) = &charged_ingress {
                pacer.reserve_bytes(byte_count);
            }
            if is_sleeper {
                record.wakes.add_received_bytes(second, byte_count as u64);
            }
            if is_from_uplink {
                record.add_uplink_bytes((remote, Direction::Outbound), second, byte_count as u64);
            } else if class == LinkClass::Access {
                record.add_uplink_bytes((local, Direction::Inbound), second, byte_count as u64);
            }
            if class == LinkClass::Backhaul {
                record.add_backhaul_bytes((remote, local), second, byte_count as u64);
            }
        }),
    }
}

fn select_profile(plan: &Plan, local: NodeIndex, remote: NodeIndex) -> LinkProfile {
    let links = &plan.scenario.links;
    match plan.topology.get_link_class(local, remote) {
        // A stand-in replaces many members' access links, so only the relay's uplink limits it.
        LinkClass::Access if plan.topology.stand_ins.contains(&local.min(remote)) => LinkProfile {
            kbit_s: None,
            ..links.access
        },
        LinkClass::Access => links.access,
        LinkClass::Lan => links.lan,
        LinkClass::Backhaul => links.backhaul,
    }
}

pub(super) fn classify_receiver(plan: &Plan, node: NodeIndex) -> Receiver {
    let planned = plan.topology.get_node(node);
    match planned.role {
        Role::Device => plan
            .faults
            .get_node(node)
            .rejoin
            .map_or(Receiver::Device, |rejoin| Receiver::Rejoin(rejoin.event)),
        Role::Relay => Receiver::Relay(planned.valley),
        Role::StandIn | Role::CorruptPeer => Receiver::Other,
    }
}

/// The transport of one node.
pub(super) struct ShapedTransport {
    pub(super) worker: Arc<Worker>,
    pub(super) node: NodeIndex,
}

impl Transport for ShapedTransport {
    fn dial<'a>(&'a self, address: &'a str) -> BoxedFuture<'a, BoxedStream> {
        Box::pin(async move {
            let remote: NodeIndex = address
                .split('.')
                .next()
                .and_then(|index| index.parse().ok())
                .filter(|&remote| self.worker.plan.topology.can_connect(self.node, remote))
                .ok_or(ErrorKind::InvalidInput)?;
            self.worker.wait_until_running(self.node).await;
            let shaping = create_shaping(&self.worker, self.node, remote);
            // The TCP handshake completes one round trip after the link is up.
            wait_for_outage_end(&shaping.outages).await;
            tokio::time::sleep(Duration::from_secs_f64(shaping.profile.rtt_ms / 1000.0)).await;
            let mut socket = TcpStream::connect(
                self.worker
                    .network
                    .find_address(remote)
                    .ok_or(ErrorKind::NotFound)?,
            )
            .await?;
            socket.set_nodelay(true)?;
            socket
                .write_all(
                    [self.node, remote]
                        .map(NodeIndex::to_be_bytes)
                        .as_flattened(),
                )
                .await?;
            Ok(Box::new(shape_stream(socket, shaping)) as BoxedStream)
        })
    }

    fn accept(&self) -> BoxedFuture<'_, Incoming> {
        let (_, receiver) =
            &self.worker.network.queues[(self.node - self.worker.config.nodes.start) as usize];
        Box::pin(async {
            receiver
                .lock()
                .await
                .recv()
                .await
                .ok_or(ErrorKind::BrokenPipe.into())
        })
    }
}
