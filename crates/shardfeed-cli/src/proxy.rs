//! A loopback TCP proxy that injects link faults, used by the demo and the tests.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak},
    thread,
};

/// The condition of a proxied link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkState {
    /// Bytes pass in both directions.
    Connected,
    /// Open connections are closed and new ones are refused.
    Disconnected,
    /// Connections stay open and nothing passes.
    Stalled,
    /// Connections stay open and nothing passes in this direction.
    StalledOneWay(Direction),
}

/// A direction of a proxied link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// From the dialling node to the target.
    ToTarget,
    /// From the target to the dialling node.
    FromTarget,
}

struct State {
    link: LinkState,
    target: SocketAddr,
    is_dropped: bool,
    byte_count: u64,
    sockets: Vec<Weak<TcpStream>>,
}

struct Shared {
    state: Mutex<State>,
    link_changed: Condvar,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Forwards connections from a free loopback port to a target address.
pub struct Proxy {
    address: SocketAddr,
    shared: Arc<Shared>,
}

impl Proxy {
    /// Starts forwarding to `target`.
    pub fn start(target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let state = State {
            link: LinkState::Connected,
            target,
            is_dropped: false,
            byte_count: 0,
            sockets: Vec::new(),
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            link_changed: Condvar::new(),
        });
        let proxy = Self {
            address: listener.local_addr()?,
            shared: shared.clone(),
        };
        thread::spawn(move || accept_connections(&listener, &shared));
        Ok(proxy)
    }

    /// Returns the address to dial instead of the target.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the number of bytes forwarded in both directions.
    pub fn byte_count(&self) -> u64 {
        self.shared.lock_state().byte_count
    }

    /// Forwards later connections to `target`.
    pub fn set_target(&self, target: SocketAddr) {
        self.shared.lock_state().target = target;
    }

    /// Changes the condition of the link.
    pub fn set_state(&self, link: LinkState) {
        let mut state = self.shared.lock_state();
        state.link = link;
        if link == LinkState::Disconnected {
            for socket in state
                .sockets
                .drain(..)
                .filter_map(|socket| socket.upgrade())
            {
                let _ = socket.shutdown(Shutdown::Both);
            }
        }
        self.shared.link_changed.notify_all();
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.shared.lock_state().is_dropped = true;
        self.set_state(LinkState::Disconnected);
        // Wakes the thread that is blocked in accept.
        let _ = TcpStream::connect(self.address);
    }
}

fn accept_connections(listener: &TcpListener, shared: &Arc<Shared>) {
    for inbound in listener.incoming().flatten() {
        let mut state = shared.lock_state();
        if state.is_dropped {
            return;
        }
        if state.link == LinkState::Disconnected {
            continue;
        }
        let Ok(outbound) = TcpStream::connect(state.target) else {
            continue;
        };
        let (inbound, outbound) = (Arc::new(inbound), Arc::new(outbound));
        state.sockets.retain(|socket| socket.strong_count() > 0);
        for (source, destination, direction) in [
            (inbound.clone(), outbound.clone(), Direction::ToTarget),
            (outbound, inbound, Direction::FromTarget),
        ] {
            state.sockets.push(Arc::downgrade(&source));
            let shared = shared.clone();
            thread::spawn(move || forward_bytes(&source, &destination, direction, &shared));
        }
    }
}

fn forward_bytes(
    mut source: &TcpStream,
    mut destination: &TcpStream,
    direction: Direction,
    shared: &Shared,
) {
    let stalled_states = [LinkState::Stalled, LinkState::StalledOneWay(direction)];
    let _ = destination.set_nodelay(true);
    let mut buffer = vec![0; 64 * 1024];
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        // A stall delays end-of-stream too, as a lost FIN would.
        shared
            .link_changed
            .wait_while(shared.lock_state(), |state| {
                stalled_states.contains(&state.link)
            })
            .unwrap_or_else(PoisonError::into_inner)
            .byte_count += length as u64;
        if length == 0 || destination.write_all(&buffer[..length]).is_err() {
            let _ = destination.shutdown(Shutdown::Both);
            return;
        }
    }
}
