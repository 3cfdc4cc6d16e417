//! Finds peers on the local network by mDNS. A node advertises a port under a name that is random
//! for each run, and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::Duration;

use mdns_sd::{IfKind, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::clock::SystemClock;
use super::connection::{InputSender, StreamEvent};
use crate::engine::NetworkMode;

const SERVICE_TYPE: &str = "_shardfeed._tcp.local.";
/// On a crowded network each node dials this many others at random, which keeps them connected.
const MAX_DIALLED_COUNT: usize = 8;
const MAX_KNOWN_COUNT: usize = 1024;
const INTERFACE_CHECK_INTERVAL_S: u32 = 2;
/// A browse doubles the interval between its queries from 1 s up to an hour. Restarting it after
/// this time keeps that interval below 30 s.
const BROWSE_DURATION: Duration = Duration::from_secs(60);
/// The time between two browses in low-power mode. The node answers other nodes' queries meanwhile.
const LOW_POWER_BROWSE_INTERVAL: Duration = Duration::from_secs(1800);
/// How often spare addresses that fail are replaced.
const SELECTION_INTERVAL: Duration = Duration::from_secs(2);

/// The addresses of the known services, in an order that is random for each run.
pub(super) struct DiscoveredPeers(Vec<String>);

impl DiscoveredPeers {
    /// Selects the first [`MAX_DIALLED_COUNT`] addresses, and a spare one for each that fails,
    /// because the record of a node that left without notice stays for minutes. `is_failing`
    /// returns `None` for an address that is not dialled.
    pub(super) fn select_addresses(
        self,
        is_failing: impl Fn(&str) -> Option<bool>,
    ) -> BTreeSet<String> {
        let mut preferred = self.0;
        let mut spare = preferred.split_off(MAX_DIALLED_COUNT.min(preferred.len()));
        let failed_count = preferred
            .iter()
            .filter(|address| is_failing(address) == Some(true))
            .count();
        spare.shuffle(&mut rand::rng());
        spare.sort_by_cached_key(|address| match is_failing(address) {
            Some(false) => 0,
            None => 1,
            Some(true) => 2,
        });
        spare.truncate(failed_count);
        preferred.into_iter().chain(spare).collect()
    }
}

/// Advertises `listen_address` and reports peers whenever `mode` allows it.
pub(super) async fn run_discovery(
    listen_address: SocketAddr,
    mut mode: watch::Receiver<NetworkMode>,
    clock: SystemClock,
    inputs: InputSender,
) {
    while mode.wait_for(|mode| mode.is_serving()).await.is_ok() {
        let discovery = match Discovery::start(listen_address) {
            Ok(discovery) => discovery,
            Err(error) => return tracing::warn!(%error, "cannot start mDNS discovery"),
        };
        tokio::select! {
            () = discovery.report_peers(mode.clone(), clock, &inputs) => return,
            _ = mode.wait_for(|mode| !mode.is_serving()) => {}
        }
    }
}

struct Discovery {
    daemon: ServiceDaemon,
    own_name: String,
}

impl Discovery {
    /// Advertises `listen_address` and browses on the interfaces that it covers.
    fn start(listen_address: SocketAddr) -> mdns_sd::Result<Self> {
        let daemon = ServiceDaemon::new()?;
        daemon.set_ip_check_interval(INTERFACE_CHECK_INTERVAL_S)?;
        if !listen_address.ip().is_unspecified() {
            daemon.disable_interface(IfKind::All)?;
            daemon.enable_interface(listen_address.ip())?;
        } else if listen_address.is_ipv4() {
            daemon.disable_interface(IfKind::IPv6)?;
        }
        let instance = format!("{:016x}", rand::random::<u64>());
        let service = ServiceInfo::new(
            SERVICE_TYPE,
            &instance,
            &format!("{instance}.local."),
            (),
            listen_address.port(),
            None,
        )?
        .enable_addr_auto();
        let discovery = Self {
            own_name: service.get_fullname().into(),
            daemon,
        };
        discovery.daemon.register(service)?;
        Ok(discovery)
    }

    /// Reports the known addresses whenever they change, and periodically while some are spare.
    async fn report_peers(
        &self,
        mut mode: watch::Receiver<NetworkMode>,
        clock: SystemClock,
        inputs: &InputSender,
    ) {
        let random_order = RandomState::new();
        let (mut known, mut reported) = (BTreeMap::new(), Vec::new());
        loop {
            let Ok(events) = self.daemon.browse(SERVICE_TYPE) else {
                tokio::time::sleep(SELECTION_INTERVAL).await;
                continue;
            };
            // A browse first reports the cached services, so the rest of these are gone.
            let mut unconfirmed = BTreeSet::from_iter(known.keys().copied());
            let deadline = Instant::now() + BROWSE_DURATION;
            let mut selection_time = Instant::now() + SELECTION_INTERVAL;
            while Instant::now() < deadline {
                match timeout_at(selection_time, events.recv_async()).await {
                    Ok(Ok(ServiceEvent::ServiceResolved(service)))
                        if service.fullname != self.own_name =>
                    {
                        let rank = random_order.hash_one(&service.fullname);
                        unconfirmed.remove(&rank);
                        if let Some(address) = select_address(&service, known.get(&rank)) {
                            known.insert(rank, address);
                        }
                    }
                    Ok(Ok(ServiceEvent::ServiceRemoved(_, name))) => {
                        drop(known.remove(&random_order.hash_one(name)))
                    }
                    Ok(Ok(_)) => continue,
                    // The daemon ends a browse whose channel is full.
                    Ok(Err(_)) => {
                        tokio::time::sleep(SELECTION_INTERVAL).await;
                        break;
                    }
                    Err(_) => known.retain(|rank, _| !unconfirmed.contains(rank)),
                }
                if known.len() > MAX_KNOWN_COUNT {
                    known.pop_last();
                }
                let is_due = selection_time <= Instant::now();
                if is_due {
                    selection_time = Instant::now() + SELECTION_INTERVAL;
                }
                if known.values().ne(&reported) || is_due && known.len() > MAX_DIALLED_COUNT {
                    reported = known.values().cloned().collect();
                    let event = StreamEvent::Discovered(DiscoveredPeers(reported.clone()));
                    if inputs.send_input(event).is_err() {
                        return;
                    }
                }
            }
            if mode.borrow().is_low_power {
                drop(self.daemon.stop_browse(SERVICE_TYPE));
                // Connected peers stay. The others must not be dialled until the next browse.
                (known, reported) = Default::default();
                drop(inputs.send_input(StreamEvent::Discovered(DiscoveredPeers(Vec::new()))));
                tokio::select! {
                    () = clock.sleep_until(clock.read_time() + LOW_POWER_BROWSE_INTERVAL) => {}
                    _ = mode.wait_for(|mode| !mode.is_low_power) => {}
                }
            }
        }
    }
}

impl Drop for Discovery {
    fn drop(&mut self) {
        drop(self.daemon.unregister(&self.own_name));
        drop(self.daemon.shutdown());
    }
}

/// Keeps `current_address` while `service` has it. A service's addresses resolve one interface at
/// a time, and each change of address would open another link to the same node.
fn select_address(service: &ResolvedService, current_address: Option<&String>) -> Option<String> {
    service
        .addresses
        .iter()
        .map(|host| {
            let address = if host.is_ipv4() {
                format!("{host}:{}", service.port)
            } else {
                format!("[{host}]:{}", service.port)
            };
            (host.to_ip_addr(), address)
        })
        .min_by_key(|(ip, address)| (Some(address) != current_address, ip.is_loopback(), *ip))
        .map(|(_, address)| address)
}
