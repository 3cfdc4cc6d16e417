//! The peers that a node dials: addresses, key pins and reconnection with jitter.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::{Instant, PeerKey, SeededRng};
use shardfeed_sync::LinkId;

use super::{Engine, Output, log_failure};
use crate::{Error, Result};

/// The largest number of peers that one node dials.
pub const MAX_PEERS: usize = 256;
const NAMESPACE: &str = "peers";
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(250);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(8);
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// A peer's `host:port`, or `KEY@host:port` to require its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerAddress {
    /// The key that the peer must prove. Without it, the first key seen is pinned.
    pub key: Option<PeerKey>,
    /// The host and port.
    pub address: String,
}

impl FromStr for PeerAddress {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let describe = |cause: &dyn fmt::Display| {
            crate::Reason::InvalidAddress
                .to_error(format!("invalid peer address {text:?}: {cause}"))
        };
        let code = shardfeed_core::normalize_code(text);
        let (key, address) = match code.split_once('@') {
            Some((key, address)) => (
                Some(key.parse().map_err(|error| describe(&error))?),
                address,
            ),
            None => (None, code.as_str()),
        };
        let is_valid_host = |host: &str| {
            (1..=255).contains(&host.len())
                && host
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte))
        };
        match address.rsplit_once(':') {
            Some((host, port))
                if is_valid_host(host) && port.parse::<std::num::NonZeroU16>().is_ok() =>
            {
                Ok(Self {
                    key,
                    address: address.to_owned(),
                })
            }
            _ => Err(describe(
                &"expected HOST:PORT or KEY@HOST:PORT in ASCII, with a port from 1 to 65535",
            )),
        }
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.key {
            Some(key) => write!(formatter, "{key}@{}", self.address),
            None => formatter.write_str(&self.address),
        }
    }
}

/// How a node learned a peer's address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerSource {
    /// From the node's configuration.
    Configured,
    /// Added while the node ran, and dialled again after a restart.
    Saved,
    /// Found on the local network. Its key is never trusted as pinned.
    Discovered,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct PeerRecord {
    pinned_key: Option<PeerKey>,
    is_key_required: bool,
    is_saved: bool,
}

pub(super) struct Peer {
    record: PeerRecord,
    pub(super) source: PeerSource,
    /// The key that the address presented last.
    pub(super) current_key: Option<PeerKey>,
    /// The outgoing link, from the dial onward.
    pub(super) link: Option<LinkId>,
    /// When to dial, or when the dial in progress times out.
    pub(super) deadline: Option<Instant>,
    redial_delay: Duration,
    pub(super) last_error: Option<(super::PeerErrorCode, String)>,
    /// Bytes sent and received on links that have closed.
    pub(super) closed_link_bytes: (u64, u64),
}

impl Peer {
    pub(super) fn get_required_key(&self) -> Option<PeerKey> {
        self.record
            .pinned_key
            .filter(|_| self.record.is_key_required)
    }

    pub(super) fn has_key_changed(&self) -> bool {
        self.record
            .pinned_key
            .zip(self.current_key)
            .is_some_and(|(pinned, current)| pinned != current)
    }

    /// The delay doubles until a link outlives it, and is random so that devices spread out.
    pub(super) fn schedule_redial(
        &mut self,
        now: Instant,
        link_lifetime: Duration,
        rng: &mut SeededRng,
    ) {
        self.redial_delay = if link_lifetime > self.redial_delay {
            MIN_REDIAL_DELAY
        } else {
            (self.redial_delay * 2).clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY)
        };
        self.link = None;
        self.deadline = Some(now + self.redial_delay.mul_f64(rng.random_range(0.25..1.0)));
    }
}

impl Engine {
    /// Starts dialling a peer. Adding an address as [`PeerSource::Saved`] resets its pin.
    pub fn add_peer(
        &mut self,
        PeerAddress { key, address }: PeerAddress,
        source: PeerSource,
    ) -> Result<()> {
        let is_known = self.peers.contains_key(&address);
        if is_known && source == PeerSource::Discovered {
            return Ok(());
        }
        if !is_known && self.peers.len() >= MAX_PEERS {
            return Err(Error::LimitExceeded(format!(
                "cannot add peer {address}: a node dials at most {MAX_PEERS} peers"
            )));
        }
        let stored: PeerRecord = self
            .app
            .store
            .get_value(NAMESPACE, address.as_bytes())?
            .unwrap_or_default();
        let record = PeerRecord {
            pinned_key: key.or(stored
                .pinned_key
                .filter(|_| source == PeerSource::Configured)),
            is_key_required: key.is_some(),
            is_saved: stored.is_saved || source == PeerSource::Saved,
        };
        let is_modified = record != stored && source != PeerSource::Discovered;
        self.stop_dialling(&address);
        let peer = Peer {
            record,
            source,
            current_key: None,
            link: None,
            deadline: Some(self.app.now),
            redial_delay: Duration::ZERO,
            last_error: None,
            closed_link_bytes: (0, 0),
        };
        if is_modified {
            self.app
                .store
                .put_value(NAMESPACE, address.as_bytes(), &peer.record)?;
        }
        self.peers.insert(address, peer);
        Ok(())
    }

    /// Disconnects from a peer and deletes its pin.
    pub fn remove_peer(&mut self, address: &str) -> Result<()> {
        match self.stop_dialling(address) {
            None => Err(Error::NotFound(format!(
                "{address} is not a peer that this node dials"
            ))),
            Some(PeerSource::Discovered) => Ok(()),
            Some(_) => Ok(self
                .app
                .store
                .delete_value(NAMESPACE, address.as_bytes())
                .map(drop)?),
        }
    }

    /// Replaces the peers found on the local network. One that is connected is kept.
    pub fn set_discovered_peers(&mut self, addresses: BTreeSet<String>) {
        self.peers.retain(|address, peer| {
            peer.source != PeerSource::Discovered
                || peer.link.is_some()
                || addresses.contains(address)
        });
        for address in addresses {
            log_failure(
                "dial a discovered peer",
                self.add_peer(PeerAddress { key: None, address }, PeerSource::Discovered),
            );
        }
    }

    /// Dials disconnected peers without further backoff, because the network came back.
    pub fn handle_network_change(&mut self) {
        for peer in self.peers.values_mut().filter(|peer| peer.link.is_none()) {
            peer.schedule_redial(self.app.now, Duration::MAX, &mut self.app.rng);
        }
    }

    pub(super) fn load_saved_peers(&mut self) -> Result<()> {
        for (address, record) in self.app.store.list_values::<PeerRecord>(NAMESPACE, &[])? {
            if record.is_saved {
                let address = String::from_utf8_lossy(&address).into_owned();
                let key = record.pinned_key.filter(|_| record.is_key_required);
                self.add_peer(
                    PeerAddress {
                        key,
                        address: address.clone(),
                    },
                    PeerSource::Configured,
                )?;
                self.peers
                    .entry(address)
                    .and_modify(|peer| peer.source = PeerSource::Saved);
            }
        }
        Ok(())
    }

    pub(super) fn poll_dial_timeout(&self) -> Option<Instant> {
        self.peers.values().filter_map(|peer| peer.deadline).min()
    }

    pub(super) fn dial_due_peers(&mut self) {
        let now = self.app.now;
        let mut timed_out_links = Vec::new();
        for (address, peer) in &mut self.peers {
            if peer.deadline.is_none_or(|deadline| deadline > now) {
                continue;
            }
            if let Some(link) = peer.link {
                peer.deadline = None;
                timed_out_links
                    .extend(Some(link).filter(|link| !self.connections.by_link[link].is_connected));
            } else if peer
                .current_key
                .is_some_and(|key| self.connections.find_links(key).next().is_some())
            {
                // The peer dialled this node; closing that link schedules the next dial.
                peer.deadline = None;
            } else {
                let link = self
                    .connections
                    .insert_outgoing(address.clone(), peer.get_required_key());
                (peer.link, peer.deadline) = (Some(link), Some(now + DIAL_TIMEOUT));
                self.outputs.push_back(Output::Dial(link, address.clone()));
            }
        }
        for link in timed_out_links {
            self.close_link(link, &format_args!("no connection within {DIAL_TIMEOUT:?}"));
        }
    }

    /// Pins `key` on first use. A different key is served as a stranger, without the trust of a
    /// pinned peer, so that a replaced relay still refills.
    pub(super) fn record_peer_key(&mut self, address: &str, key: PeerKey) {
        let Some(peer) = self.peers.get_mut(address) else {
            return;
        };
        peer.current_key = Some(key);
        peer.last_error = None;
        if peer.has_key_changed() {
            tracing::warn!(address, %key, "peer key differs from the pinned key; treating the peer as unpinned");
        } else if peer.record.pinned_key.is_none() && peer.source != PeerSource::Discovered {
            peer.record.pinned_key = Some(key);
            log_failure(
                "pin a peer key",
                self.app
                    .store
                    .put_value(NAMESPACE, address.as_bytes(), &peer.record),
            );
        }
    }

    pub(super) fn is_key_pinned(&self, key: PeerKey) -> bool {
        self.peers.values().any(|peer| {
            peer.source != PeerSource::Discovered && peer.record.pinned_key == Some(key)
        })
    }

    fn stop_dialling(&mut self, address: &str) -> Option<PeerSource> {
        let peer = self.peers.remove(address)?;
        if let Some(link) = peer.link {
            self.close_link(link, &"the peer was removed");
        }
        Some(peer.source)
    }
}
