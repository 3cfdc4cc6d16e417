//! The daemon's dealings with the operating system: signals, limits, logging and addresses.

use std::{
    env,
    ffi::c_long,
    io::{self, IsTerminal},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
    thread,
};

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};
use tokio::sync::oneshot;

use super::config::{Config, LogFormat};
use super::log_filter::{parse_environment_filter, parse_log_filter};
use super::log_writer::LogWriter;

/// Installs handlers for SIGINT and SIGTERM and returns a future that completes on either.
#[cfg(unix)]
pub(crate) fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Returns a future that completes on Ctrl-C.
#[cfg(not(unix))]
pub(crate) fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    Ok(async { drop(tokio::signal::ctrl_c().await) })
}

/// Completes at the end of standard input.
pub(super) async fn wait_for_stdin_close() {
    let (sender, receiver) = oneshot::channel();
    // A read on tokio's blocking pool would prevent the runtime from shutting down.
    thread::spawn(|| sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    drop(receiver.await);
}

/// Raises the soft limit on open files, which is often 1,024, because each link is a socket.
pub(super) fn raise_open_file_limit() {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        ) {
            tracing::debug!(%error, "cannot raise the limit on open files");
        }
    }
}

/// Disables transparent huge pages, and makes the allocator return free memory sooner and in smaller
/// ranges. Its defaults suit a relay, and add about 25 MiB to a device's peak (journal/first-sync.md).
pub(super) fn configure_allocator_for_device() {
    const PURGE_DELAY_MS: c_long = 20;
    const PURGE_MIN_KIB: c_long = 64;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, PURGE_MIN_KIB);
    // A failure only costs memory.
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).ok();
}

/// Creates `path` with mode 0700 if it is missing, because it holds private keys.
pub(crate) fn create_data_directory(path: &Path) -> Result<()> {
    shardfeed_store::create_private_directory(path)
        .with_context(|| format!("cannot create data directory {path:?}"))
}

pub(super) fn initialize_logging(config: &Config) -> Result<()> {
    let filter = match (&config.log_filter, env::var("RUST_LOG")) {
        (Some(directives), _) => parse_log_filter(directives)?,
        (None, variable) => parse_environment_filter(variable.as_deref().unwrap_or_default())?,
    };
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::sync::Arc::new(LogWriter::start()))
        .with_ansi(io::stderr().is_terminal());
    match config.log_format {
        Some(LogFormat::Json) => subscriber.json().flatten_event(true).init(),
        Some(LogFormat::Text) | None => subscriber.init(),
    }
    Ok(())
}

/// Whether one socket can accept both IPv6 and IPv4.
pub(super) fn has_dual_stack() -> bool {
    Socket::new(Domain::IPV6, Type::STREAM, None).is_ok_and(|socket| {
        let wildcard = SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0));
        socket.set_only_v6(false).is_ok() && socket.bind(&wildcard.into()).is_ok()
    })
}

/// Replaces a wildcard IP address with this machine's first non-loopback address, preferring IPv4.
pub(crate) fn resolve_wildcard(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        let usable = interfaces.iter().filter(|interface| {
            (interface.ip().is_ipv4() || address.is_ipv6())
                && interface.is_oper_up()
                && !interface.is_loopback()
                && !interface.is_link_local()
        });
        let ip = usable
            .map(|interface| interface.ip())
            .min_by_key(IpAddr::is_ipv6);
        address.set_ip(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()));
    }
    address
}

/// Makes a write past the file size limit fail like one to a full disk, instead of ending the
/// process. The handler stays installed after its stream is dropped.
pub(super) fn ignore_file_size_signal() {
    #[cfg(unix)]
    drop(tokio::signal::unix::signal(
        rustix::process::Signal::XFSZ.as_raw().into(),
    ));
}
