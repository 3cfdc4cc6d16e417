//! The host list of a run, and the exchange of progress measurements between hosts.
//!
//! Every host sends its [`Progress`] to host 0 in UDP datagrams and gets the [`Timeline`] in reply.
//! Both are plain numbers, and a lost datagram is replaced by the next.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use shardfeed_core::Hash;
use shardfeed_core::codec::{decode_value, encode_value};
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::Instant;

use super::placement::Placement;
use super::timeline::{Progress, Stage, StageRules, Timeline, read_unix_ms};

const DEFAULT_PORT: u16 = 7400;
/// A host that has been silent for this long no longer counts as ready, idle or settled.
const PROGRESS_LIFETIME: Duration = Duration::from_secs(20);
const MAX_DATAGRAM_BYTES: usize = 256;

/// The options that spread a run over several hosts.
#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "Several hosts")]
pub struct HostOptions {
    /// All hosts, comma-separated and in the same order everywhere. A host uses UDP port PORT
    /// (default 7400) and one TCP port above it for each of its processes.
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',', requires_all = ["index", "record"], conflicts_with = "ReportOptions")]
    pub hosts: Vec<String>,
    /// This host's index in --hosts.
    #[arg(long, requires = "hosts")]
    pub index: Option<usize>,
    /// Run the relays, and nothing else, on the last COUNT hosts.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub relay_hosts: usize,
    /// Restart this relay host's part of a run in progress from --data-dir, which may be empty.
    #[arg(long, requires_all = ["hosts", "data_directory"])]
    pub resume: bool,
}

/// The resolved host list. It is empty for a run on one host.
#[derive(Debug)]
pub(super) struct Hosts {
    addresses: Vec<SocketAddr>,
    pub(super) index: usize,
}

impl Hosts {
    pub(super) fn resolve(options: &HostOptions) -> anyhow::Result<Self> {
        let addresses = options
            .hosts
            .iter()
            .map(|host| resolve_host(host.trim()))
            .collect::<anyhow::Result<_>>()?;
        let hosts = Self {
            addresses,
            index: options.index.unwrap_or(0),
        };
        ensure!(
            hosts.index < hosts.count_hosts(),
            "--index is {}, but --hosts has {} elements",
            hosts.index,
            hosts.count_hosts()
        );
        Ok(hosts)
    }

    pub(super) fn count_hosts(&self) -> usize {
        self.addresses.len().max(1)
    }

    /// Returns the address at which other hosts reach the process of `placement`. On one host the
    /// port is 0, and the process picks a free one.
    pub(super) fn get_process_address(&self, placement: &Placement) -> SocketAddr {
        match self.addresses.get(placement.host) {
            Some(host) => (
                host.ip(),
                host.port().saturating_add(1 + placement.local_index),
            )
                .into(),
            None => (Ipv4Addr::LOCALHOST, 0).into(),
        }
    }

    /// Returns the address to bind for `address`: on all interfaces unless every host is local.
    pub(super) fn get_listen_address(&self, address: SocketAddr) -> SocketAddr {
        let ip: IpAddr = match address {
            _ if self.addresses.iter().all(|host| host.ip().is_loopback()) => address.ip(),
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        (ip, address.port()).into()
    }
}

fn resolve_host(host: &str) -> anyhow::Result<SocketAddr> {
    let addresses = host
        .to_socket_addrs()
        .or_else(|_| (host, DEFAULT_PORT).to_socket_addrs());
    let describe = || format!("cannot resolve host {host:?}");
    addresses
        .with_context(describe)?
        .min()
        .with_context(describe)
}

#[derive(Debug, Serialize, Deserialize)]
struct Datagram {
    /// The hash of the scenario and the placement.
    run_id: Hash,
    host: usize,
    stage: Stage,
    progress: Progress,
    timeline: Timeline,
}

#[derive(Debug)]
struct ExchangeState {
    /// The timelines of host 0, by stage.
    timelines: [Timeline; 2],
    /// On host 0, the last progress of each other host.
    reports: Vec<Option<(Instant, Stage, Progress)>>,
}

/// Turns this host's progress into the timeline of the whole run.
#[derive(Debug)]
pub(super) struct Exchange {
    run_id: Hash,
    host: usize,
    /// This host's socket and the address of host 0.
    network: Option<(UdpSocket, SocketAddr)>,
    state: watch::Sender<ExchangeState>,
}

impl Exchange {
    pub(super) async fn start(hosts: &Hosts, run_id: Hash) -> anyhow::Result<Arc<Self>> {
        let mut network = None;
        if let Some(&address) = hosts.addresses.get(hosts.index) {
            let address = hosts.get_listen_address(address);
            let socket = UdpSocket::bind(address)
                .await
                .with_context(|| format!("cannot bind UDP address {address}"))?;
            network = Some((socket, hosts.addresses[0]));
        }
        let state = watch::Sender::new(ExchangeState {
            timelines: Default::default(),
            reports: vec![None; hosts.count_hosts()],
        });
        let exchange = Arc::new(Self {
            run_id,
            host: hosts.index,
            network,
            state,
        });
        tokio::spawn(exchange.clone().receive_datagrams());
        Ok(exchange)
    }

    /// Reports `local` progress. Returns the timeline, and the progress of all nodes known here.
    pub(super) async fn update_timeline(
        &self,
        stage: Stage,
        rules: &StageRules,
        local: Progress,
    ) -> (Timeline, Progress) {
        let mut total = local;
        self.state.send_modify(|state| {
            let reports = state.reports.iter().flatten();
            let current = reports.filter(|(received_at, reported_stage, _)| {
                *reported_stage == stage && received_at.elapsed() < PROGRESS_LIFETIME
            });
            total = current
                .map(|(_, _, progress)| *progress)
                .chain([local])
                .sum();
            let deciding = if self.host == 0 {
                total
            } else {
                Progress::default()
            };
            state.timelines[stage as usize].advance(stage, rules, deciding, read_unix_ms());
        });
        if let Some((_, first_host)) = self.network.as_ref().filter(|_| self.host != 0) {
            self.send_datagram(*first_host, stage, local).await;
        }
        (self.state.borrow().timelines[stage as usize], total)
    }

    async fn send_datagram(&self, destination: SocketAddr, stage: Stage, progress: Progress) {
        let timeline = self.state.borrow().timelines[stage as usize];
        let datagram = encode_value(&Datagram {
            run_id: self.run_id,
            host: self.host,
            stage,
            progress,
            timeline,
        });
        if let Some((socket, _)) = &self.network
            && let Err(error) = socket.send_to(&datagram, destination).await
        {
            tracing::debug!(%error, %destination, "cannot send progress");
        }
    }

    async fn receive_datagrams(self: Arc<Self>) {
        let Some((socket, _)) = &self.network else {
            return;
        };
        let (mut buffer, mut has_warned) = ([0; MAX_DATAGRAM_BYTES], false);
        loop {
            let Ok((length, source)) = socket.recv_from(&mut buffer).await else {
                continue;
            };
            let Ok(Datagram {
                run_id,
                host,
                stage,
                progress,
                timeline,
            }) = decode_value(&buffer[..length])
            else {
                continue;
            };
            if run_id != self.run_id {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::error!(host, %source, "ignoring a host with a different scenario, \
                     host count or --relay-hosts");
                }
            } else if self.host == 0 {
                self.state.send_modify(|state| {
                    if let Some(report) = state.reports.get_mut(host) {
                        *report = Some((Instant::now(), stage, progress));
                    }
                });
                self.send_datagram(source, stage, Progress::default()).await;
            } else {
                self.state
                    .send_modify(|state| state.timelines[stage as usize].adopt(timeline));
            }
        }
    }
}
