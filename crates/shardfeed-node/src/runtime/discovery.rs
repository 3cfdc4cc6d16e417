//! Finds peers on the local network by mDNS. A node advertises a port under a name that is random
//! for each run, and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use mdns_sd::{IfKind, Receiver, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};

use super::connection::{InputSender, StreamEvent};

const SERVICE_TYPE: &str = "_shardfeed._tcp.local.";
/// On a crowded network each node dials this many others at random, which keeps them connected.
const MAX_DIALLED_COUNT: usize = 8;
const MAX_KNOWN_COUNT: usize = 1024;
const INTERFACE_CHECK_INTERVAL_S: u32 = 2;

pub(super) struct Discovery {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    own_name: String,
}

impl Discovery {
    /// Advertises `listen_address` and browses on the interfaces that it covers.
    pub(super) fn start(listen_address: SocketAddr) -> mdns_sd::Result<Self> {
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
            events: daemon.browse(SERVICE_TYPE)?,
            own_name: service.get_fullname().into(),
            daemon,
        };
        discovery.daemon.register(service)?;
        Ok(discovery)
    }

    /// Reports the set of addresses to dial whenever it changes.
    pub(super) async fn report_peers(&self, inputs: InputSender) {
        let random_order = RandomState::new();
        let mut known = BTreeMap::new();
        let mut dialled = BTreeSet::new();
        while let Ok(event) = self.events.recv_async().await {
            match event {
                ServiceEvent::ServiceResolved(service) if service.fullname != self.own_name => {
                    let rank = random_order.hash_one(&service.fullname);
                    if let Some(address) = select_address(&service, known.get(&rank)) {
                        known.insert(rank, address);
                    }
                }
                ServiceEvent::ServiceRemoved(_, name) => {
                    drop(known.remove(&random_order.hash_one(name)))
                }
                _ => continue,
            }
            if known.len() > MAX_KNOWN_COUNT {
                known.pop_last();
            }
            let selected: BTreeSet<_> = known.values().take(MAX_DIALLED_COUNT).cloned().collect();
            if selected != dialled
                && inputs
                    .send_input(StreamEvent::Discovered(selected.clone()))
                    .is_err()
            {
                return;
            }
            dialled = selected;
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
