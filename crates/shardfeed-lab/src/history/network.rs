//! The node processes and the proxies that carry their links.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use parking_lot::RwLock;
use petgraph::unionfind::UnionFind;
use shardfeed_cli::{Client, LinkState, NodeProcess, Proxy};

use super::calls::get_string;
use super::layout::{BROWSER_NODES, NODES, Node};
use crate::corpus::copy_directory;

/// In the notation of libfaketime.
const CLOCK_OFFSETS: [&str; 7] = ["+0", "+30", "-30", "+1d", "-1d", "+10y", "-10y"];

/// The location of a run's files.
#[derive(Clone)]
pub(super) struct Paths {
    pub executable: PathBuf,
    pub data_directory: PathBuf,
    pub output_directory: PathBuf,
    pub faketime_library: Option<PathBuf>,
    pub browser_adapter: Option<PathBuf>,
}

impl Paths {
    pub(super) fn is_browser(&self, node: Node) -> bool {
        self.browser_adapter.is_some() && BROWSER_NODES.contains(&node)
    }

    pub(super) fn get_node_directory(&self, node: Node) -> PathBuf {
        self.data_directory.join(format!("{node:?}"))
    }

    /// Replaces the backup of `node`, which must not be running, with its data directory.
    pub(super) fn save_backup(&self, node: Node) -> Result<()> {
        let directory = self.get_node_directory(node);
        replace_directory(&directory, &directory.with_extension("backup"))
    }

    /// Replaces the data directory of `node`, which must not be running, with its backup.
    pub(super) fn restore_backup(&self, node: Node) -> Result<()> {
        let directory = self.get_node_directory(node);
        replace_directory(&directory.with_extension("backup"), &directory)
    }

    pub(super) fn get_log_path(&self, node: Node) -> PathBuf {
        self.output_directory.join(format!("{node:?}.log"))
    }
}

fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        std::fs::remove_dir_all(destination)?;
    }
    copy_directory(source, destination)
}

/// The API clients of the nodes that have a process.
pub(super) type Clients = Arc<RwLock<BTreeMap<Node, Client>>>;

struct Link {
    dialler: Node,
    target: Node,
    proxy: Proxy,
    state: LinkState,
}

/// Every node of a run. Dropping it kills them.
pub(super) struct Network {
    pub paths: Paths,
    pub clients: Clients,
    log_filter: String,
    processes: BTreeMap<Node, NodeProcess>,
    peer_keys: BTreeMap<Node, String>,
    /// The address of the browser app on each relay, at its last start.
    app_urls: BTreeMap<Node, String>,
    attached: BTreeSet<Node>,
    paused: BTreeSet<Node>,
    links: Vec<Link>,
}

impl Network {
    /// Creates a network with no running node.
    pub(super) fn new(paths: Paths, links: &[(Node, Node)], log_filter: String) -> Result<Self> {
        let create_link = |&(dialler, target)| {
            let proxy = Proxy::start(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
            proxy.set_state(LinkState::Disconnected);
            Ok(Link {
                dialler,
                target,
                proxy,
                state: LinkState::Connected,
            })
        };
        Ok(Self {
            paths,
            clients: Clients::default(),
            log_filter,
            processes: BTreeMap::new(),
            peer_keys: BTreeMap::new(),
            app_urls: BTreeMap::new(),
            attached: BTreeSet::new(),
            paused: BTreeSet::new(),
            links: links.iter().map(create_link).collect::<Result<_>>()?,
        })
    }

    pub(super) fn get_client(&self, node: Node) -> Result<&Client> {
        self.processes
            .get(&node)
            .map(NodeProcess::client)
            .with_context(|| format!("{node:?} is not running"))
    }

    pub(super) fn has_process(&self, node: Node) -> bool {
        self.processes.contains_key(&node)
    }

    /// Starts `node`. Its links stay disconnected until [`Self::attach_node`].
    pub(super) fn start_node(&mut self, node: Node, extra_arguments: &[String]) -> Result<()> {
        let process = match &self.paths.browser_adapter {
            Some(adapter) if self.paths.is_browser(node) => self.spawn_browser(node, adapter)?,
            _ => {
                let arguments = [extra_arguments, &self.list_peer_arguments(node)].concat();
                self.spawn_native_node(node, &arguments)?
            }
        };
        self.clients.write().insert(node, process.client().clone());
        self.processes.insert(node, process);
        Ok(())
    }

    /// Starts `node` without peers. With them it would fail over to a sibling of its relay, through
    /// the link between those relays.
    pub(super) fn start_isolated_node(&mut self, node: Node) -> Result<()> {
        if self.paths.is_browser(node) {
            return self.start_node(node, &[]);
        }
        let process = self.spawn_native_node(node, &[])?;
        self.processes.insert(node, process);
        Ok(())
    }

    /// Gives an isolated `node` its peers. Its links stay disconnected until [`Self::attach_node`].
    pub(super) fn end_isolation(&mut self, node: Node) -> Result<()> {
        if self.paths.is_browser(node) {
            return Ok(());
        }
        self.kill_nodes(&[node])?;
        self.start_node(node, &[])
    }

    /// Explicit keys override pins of proxy ports that an earlier run used for other nodes. A phone
    /// is dialled without one, because a restore changes its key.
    fn list_peer_arguments(&self, node: Node) -> Vec<String> {
        let links = self.links.iter().filter(|link| link.dialler == node);
        let arguments = links.filter_map(|link| {
            let address = link.proxy.address();
            Some(match link.target.is_relay() {
                true => format!("--peer={}@{address}", self.peer_keys.get(&link.target)?),
                false => format!("--peer={address}"),
            })
        });
        arguments.collect()
    }

    /// The adapter leads a process group, which holds the browser too.
    fn spawn_browser(&self, node: Node, adapter: &Path) -> Result<NodeProcess> {
        let link = self
            .links
            .iter()
            .find(|link| link.dialler == node)
            .context("a browser needs a relay")?;
        let arguments = [
            format!("--peer={}", link.proxy.address()),
            format!("--app-url={}", self.app_urls[&link.target]),
        ];
        let mut command = Command::new(adapter);
        command.process_group(0);
        let (directory, log_path) = (
            self.paths.get_node_directory(node),
            self.paths.get_log_path(node),
        );
        NodeProcess::spawn_command(command, &directory, arguments, &log_path)
            .with_context(|| format!("cannot start {node:?} with {adapter:?}"))
    }

    fn spawn_native_node(&mut self, node: Node, extra_arguments: &[String]) -> Result<NodeProcess> {
        let mut arguments = [
            "--no-discovery",
            "--listen=127.0.0.1:0",
            "--api=127.0.0.1:0",
            "--log-format=json",
        ]
        .map(String::from)
        .to_vec();
        arguments.push(format!("--log-filter={}", self.log_filter));
        arguments.extend(node.is_relay().then(|| "--relay".to_owned()));
        let serves_browsers = node.is_relay() && self.paths.browser_adapter.is_some();
        arguments.extend(serves_browsers.then(|| "--web-listen=127.0.0.1:0".to_owned()));
        arguments.extend_from_slice(extra_arguments);
        let paths = &self.paths;
        let mut command = Command::new(&paths.executable);
        if let Some(library) = &paths.faketime_library {
            let offset = CLOCK_OFFSETS[rand::random_range(0..CLOCK_OFFSETS.len())];
            tracing::info!(?node, offset, "setting the clock");
            command.env("LD_PRELOAD", library).envs([
                ("FAKETIME", offset),
                ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
                ("FAKETIME_FORCE_MONOTONIC_FIX", "0"),
                ("NO_FAKE_STAT", "1"),
            ]);
        }
        let process = NodeProcess::spawn_command(
            command,
            &paths.get_node_directory(node),
            arguments,
            &paths.get_log_path(node),
        )
        .with_context(|| format!("cannot start {node:?} with {:?}", paths.executable))?;
        let client = process.client();
        let status = client.get("/v1/status")?;
        if serves_browsers {
            let url = get_string(&status, "browser_app_url")
                .context("the executable lacks the browser app")?;
            self.app_urls.insert(node, url);
        }
        for link in self.links.iter().filter(|link| link.target == node) {
            let address = if paths.is_browser(link.dialler) {
                self.app_urls[&node].trim_start_matches("http://")
            } else {
                &client.endpoint().listen
            };
            link.proxy.set_target(address.parse()?);
        }
        let address = get_string(&status, "peer_address")?;
        let (key, _) = address.split_once('@').context("peer_address has no key")?;
        self.peer_keys.insert(node, key.to_owned());
        Ok(process)
    }

    /// Starts and kills each relay, so that relays can pin those that start after them.
    pub(super) fn read_relay_keys(&mut self) -> Result<()> {
        for node in NODES.into_iter().filter(|node| node.is_relay()) {
            self.start_node(node, &[])?;
            self.kill_nodes(&[node])?;
        }
        Ok(())
    }

    pub(super) fn attach_node(&mut self, node: Node) {
        self.attached.insert(node);
        self.update_proxies();
    }

    pub(super) fn detach_node(&mut self, node: Node) {
        self.attached.remove(&node);
        self.update_proxies();
    }

    /// Sends SIGKILL to those of `nodes` that have a process, before it waits for any of them.
    pub(super) fn kill_nodes(&mut self, nodes: &[Node]) -> Result<()> {
        self.check_processes()?;
        for node in nodes {
            self.clients.write().remove(node);
            self.send_signal(*node, Signal::SIGKILL)?;
            self.attached.remove(node);
            self.paused.remove(node);
        }
        self.update_proxies();
        self.processes.retain(|node, _| !nodes.contains(node));
        Ok(())
    }

    pub(super) fn pause_node(&mut self, node: Node) -> Result<()> {
        self.paused.insert(node);
        self.send_signal(node, Signal::SIGSTOP)
    }

    pub(super) fn resume_node(&mut self, node: Node) -> Result<()> {
        if self.paused.remove(&node) {
            self.send_signal(node, Signal::SIGCONT)?;
        }
        Ok(())
    }

    /// Lists the dialling node and the target of each link.
    pub(super) fn list_links(&self) -> Vec<(Node, Node)> {
        self.links
            .iter()
            .map(|link| (link.dialler, link.target))
            .collect()
    }

    pub(super) fn set_link_state(&mut self, ends: (Node, Node), state: LinkState) {
        for link in self
            .links
            .iter_mut()
            .filter(|link| (link.dialler, link.target) == ends)
        {
            link.state = state;
        }
        self.update_proxies();
    }

    /// Returns the bytes that all links have carried.
    pub(super) fn count_link_bytes(&self) -> u64 {
        self.links.iter().map(|link| link.proxy.byte_count()).sum()
    }

    /// Lists the sets of responsive nodes that are joined by links that work in both directions.
    pub(super) fn list_components(&self) -> Vec<Vec<Node>> {
        let responsive = &self.attached - &self.paused;
        let mut sets = UnionFind::new(NODES.len());
        for link in &self.links {
            if link.state == LinkState::Connected
                && responsive.contains(&link.dialler)
                && responsive.contains(&link.target)
            {
                sets.union(link.dialler as usize, link.target as usize);
            }
        }
        let mut components = BTreeMap::<usize, Vec<Node>>::new();
        for node in responsive {
            components
                .entry(sets.find(node as usize))
                .or_default()
                .push(node);
        }
        components.into_values().collect()
    }

    /// Fails if a node exited by itself.
    pub(super) fn check_processes(&mut self) -> Result<()> {
        for (node, process) in &mut self.processes {
            if let Some(status) = process.try_wait()? {
                bail!("{node:?} exited with {status}");
            }
        }
        Ok(())
    }

    fn send_signal(&self, node: Node, signal: Signal) -> Result<()> {
        if let Some(process) = self.processes.get(&node) {
            let id = Pid::from_raw(process.id().try_into()?);
            if self.paths.is_browser(node) {
                killpg(id, signal)?
            } else {
                kill(id, signal)?
            }
        }
        Ok(())
    }

    fn update_proxies(&self) {
        for link in &self.links {
            let is_attached =
                self.attached.contains(&link.dialler) && self.attached.contains(&link.target);
            link.proxy.set_state(if is_attached {
                link.state
            } else {
                LinkState::Disconnected
            });
        }
    }
}
