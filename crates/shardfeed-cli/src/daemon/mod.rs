//! `shardfeed run`: a node and its HTTP server in one process.

mod config;
mod config_file;
#[cfg(all(target_os = "linux", any(test, feature = "no-netlink")))]
mod interfaces;
mod log_filter;
mod log_writer;
mod server;
mod system;

use std::{
    fs,
    io::{self, IsTerminal},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use data_encoding::HEXLOWER;
use shardfeed_api::ApiState;
use shardfeed_node::{Node, app::identity::IdentitySource};
use tokio::{net::TcpListener, sync::watch};

use self::config::CONFIG_FILE_NAME;
pub(crate) use self::{
    config::{Config, DEFAULT_API_ADDRESS},
    config_file::ConfigFile,
    system::{create_data_directory, listen_for_termination, resolve_wildcard},
};
use crate::{
    Endpoint, endpoint::write_private_file, link_listener::LinkListener, public_port::PublicPort,
    web_app, webrtc_port::WebRtcPort,
};

/// How long requests in progress may take to finish after a termination signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const BACKUP_EXPIRY_INTERVAL: Duration = Duration::from_hours(1);
const TOKEN_FILE_NAME: &str = "api-token";
const TOKEN_BYTES: usize = 16;

#[derive(Args)]
pub(crate) struct RunArguments {
    #[command(flatten)]
    overrides: Config,
    /// Read settings from this file; options override it [default: DIR/config.toml, if present]
    #[arg(long = "config", value_name = "FILE")]
    config_path: Option<PathBuf>,
    /// Become a new device of an existing user, with a code from `shardfeed device link-code`
    #[arg(long = "link", value_name = "CODE", conflicts_with = "recover_file")]
    link_code: Option<String>,
    /// Become a new device of the user whose recovery phrase is in this file
    #[arg(long, value_name = "FILE")]
    recover_file: Option<PathBuf>,
    /// Shut down when standard input closes, so that the node ends with its parent process
    #[arg(long)]
    exit_on_stdin_close: bool,
}

impl RunArguments {
    fn read_identity_source(&self) -> Result<IdentitySource> {
        if let Some(code) = &self.link_code {
            return Ok(IdentitySource::Link(code.parse()?));
        }
        let Some(path) = &self.recover_file else {
            return Ok(IdentitySource::NewUser);
        };
        let phrase = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        Ok(IdentitySource::Recover(phrase.parse()?))
    }
}

/// Runs the node until a termination signal, then shuts it down cleanly.
pub(crate) fn run_node(data_directory: &Path, arguments: RunArguments) -> Result<()> {
    let config = Config::read(data_directory, arguments.config_path.as_deref())?
        .merge(&arguments.overrides)?;
    // This precedes the runtime, whose threads each allocate their own pages.
    if !config.relay {
        system::configure_allocator_for_device();
    }
    serve_node(data_directory, arguments, config)
}

#[tokio::main]
async fn serve_node(data_directory: &Path, arguments: RunArguments, config: Config) -> Result<()> {
    system::initialize_logging(&config)?;
    system::raise_open_file_limit();
    system::ignore_file_size_signal();
    let signal = listen_for_termination()?;
    let termination = async {
        tokio::select! {
            () = signal => {}
            () = system::wait_for_stdin_close(), if arguments.exit_on_stdin_close => {}
        }
    };

    let mut node_config = config.to_node_config(data_directory)?;
    node_config.engine.app.identity = arguments.read_identity_source()?;
    if config.listen.is_none() && !config.relay {
        node_config.listen_address = Some(select_free_address(config.get_listen_address())?);
    }
    let browser_links = Arc::new(LinkListener::default());
    let public_port = PublicPort::bind(&config, browser_links.clone()).await?;
    node_config.extra_listener = Some(browser_links.clone());
    node_config.engine.relay_info.web_address =
        public_port.as_ref().and_then(PublicPort::get_link_address);
    create_data_directory(data_directory)?;
    // The node locks the directory, so a second process fails here without touching api.json.
    let node = Node::start(node_config).await?;
    // A browser does not use the loopback interface for WebRTC.
    if let Some(address) = (node.get_listen_address()).filter(|address| !address.ip().is_loopback())
    {
        let required_key = (!config.relay).then(|| node.get_peer_key());
        match WebRtcPort::bind(address, required_key, browser_links) {
            Ok(port) => drop(tokio::spawn(port.serve_sessions())),
            Err(error) => tracing::warn!(%address, %error, "cannot accept WebRTC on the UDP port"),
        }
    }
    let config_path =
        (arguments.config_path.clone()).unwrap_or_else(|| Config::get_default_path(data_directory));
    if let Err(error) = remove_staged_backups(data_directory) {
        tracing::warn!(%error, "cannot delete an interrupted backup");
    }
    tokio::spawn(expire_retained_stores(data_directory.to_owned()));
    let result = serve_api(
        &node,
        data_directory,
        &config,
        config_path,
        public_port,
        termination,
    )
    .await;
    drop(Endpoint::withdraw_file(data_directory));
    node.shut_down().await;
    tracing::info!("node stopped");
    result
}

/// Keeps the relay's `address`, and the expiry of a certificate that may be renewed, in its reports.
async fn report_host_info(node: Node, address: Option<String>, certificate_path: Option<PathBuf>) {
    let read_info = || shardfeed_node::engine::RelayHostInfo {
        address: address.clone(),
        certificate_expires_at: certificate_path
            .as_deref()
            .and_then(PublicPort::read_certificate_expiry),
    };
    while !matches!(
        node.set_relay_host_info(read_info()).await,
        Err(shardfeed_node::Error::Stopped)
    ) {
        tokio::time::sleep(Duration::from_secs(600)).await;
    }
}

async fn serve_api(
    node: &Node,
    data_directory: &Path,
    config: &Config,
    config_path: PathBuf,
    public_port: Option<PublicPort>,
    termination: impl Future<Output = ()>,
) -> Result<()> {
    let api_address = config
        .api
        .clone()
        .map_or_else(|| select_free_address(DEFAULT_API_ADDRESS), Ok)?;
    let listener = TcpListener::bind(&api_address)
        .await
        .with_context(|| format!("cannot serve the API on {api_address}"))?;
    let listen_address = node
        .get_listen_address()
        .context("the node has no listen address")?;
    let endpoint = Endpoint {
        url: format_api_url(listener.local_addr()?),
        token: load_token(data_directory)?,
        listen: listen_address.to_string(),
    };
    let (shutdown_sender, shutdown) = watch::channel(false);
    let (peer_key, public_address) = (node.get_peer_key(), config.parse_public_address()?);
    let state = ApiState {
        node: node.clone(),
        peer_address_source: Arc::new(move || {
            let get_local_address = || resolve_wildcard(listen_address).to_string();
            let address = public_address.clone().unwrap_or_else(get_local_address);
            Some(format!("{peer_key}@{address}"))
        }),
        peer_configuration: Some(Arc::new(ConfigFile::new(&config_path))),
        host_files: vec![
            (CONFIG_FILE_NAME, config_path),
            (TOKEN_FILE_NAME, data_directory.join(TOKEN_FILE_NAME)),
        ],
        browser_app_url: public_port.as_ref().and_then(PublicPort::get_app_url),
        shutdown: shutdown.clone(),
    };
    if !config.list_push_origins()?.is_empty() {
        tokio::spawn(crate::push::send_pushes(
            node.clone(),
            state.browser_app_url.clone(),
        ));
    }
    if let Some(port) = public_port {
        tokio::spawn(port.serve_connections((!config.relay).then(|| node.clone())));
    }
    let peer_address = (state.peer_address_source)();
    if config.relay {
        // Without either setting the address is that of the relay's own network, which may be behind NAT.
        let address = (state
            .browser_app_url
            .clone()
            .filter(|_| config.web_url.is_some()))
        .or(peer_address
            .clone()
            .filter(|_| config.public_address.is_some()));
        tokio::spawn(report_host_info(
            node.clone(),
            address,
            config.tls_certificate.clone(),
        ));
    }
    let router = shardfeed_api::create_router(state, &endpoint.token, web_app::create_router());
    let server = tokio::spawn(server::serve_connections(listener, router, shutdown));

    endpoint
        .write(data_directory)
        .with_context(|| format!("cannot write api.json in {data_directory:?}"))?;
    tracing::info!(
        url = endpoint.url,
        peer_address,
        is_relay = config.relay,
        "node ready"
    );
    // The link contains the token, so it stays out of log files.
    if io::stdout().is_terminal() {
        // A suspended terminal blocks the write.
        std::thread::spawn(move || println!("Open the app: {}", endpoint.get_app_link()));
    }
    let result = tokio::select! {
        () = termination => Ok(()),
        () = node.wait_until_stopped() => Err(anyhow!("the node stopped unexpectedly")),
    };
    shutdown_sender.send_replace(true);
    if tokio::time::timeout(SHUTDOWN_TIMEOUT, server)
        .await
        .is_err()
    {
        tracing::warn!("aborting API requests that did not finish within {SHUTDOWN_TIMEOUT:?}");
    }
    result
}

/// Deletes the copies `backup-RANDOM` that an interrupted `shardfeed backup` of release 0.3.0 left.
fn remove_staged_backups(data_directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(data_directory)? {
        let entry = entry?;
        // An operator's own backup may be named after a time, which has only decimal digits.
        if let Some(suffix) = entry
            .file_name()
            .as_encoded_bytes()
            .strip_prefix(b"backup-")
            && HEXLOWER
                .decode(suffix)
                .is_ok_and(|bytes| bytes.len() == size_of::<u64>())
            && !suffix.iter().all(u8::is_ascii_digit)
        {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

async fn expire_retained_stores(data_directory: PathBuf) {
    loop {
        tokio::time::sleep(BACKUP_EXPIRY_INTERVAL).await;
        if let Err(error) = tokio::task::block_in_place(|| {
            shardfeed_store::Store::expire_retained_stores(&data_directory)
        }) {
            tracing::warn!(%error, "cannot delete an expired backup");
        }
    }
}

/// Returns `default_address`, with port 0 if another process uses its port.
fn select_free_address(default_address: &str) -> Result<String> {
    let mut address: SocketAddr = default_address.parse()?;
    if std::net::TcpListener::bind(address).is_err() {
        tracing::warn!(%address, "the default address is in use; picking a free port");
        address.set_port(0);
    }
    Ok(address.to_string())
}

fn format_api_url(mut address: SocketAddr) -> String {
    if !address.ip().is_loopback() {
        tracing::warn!(%address, "the API is reachable from other machines over unencrypted HTTP");
    }
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    format!("http://{address}")
}

/// Reads or creates the token. It outlives restarts so that browsers and scrapers stay signed in.
fn load_token(data_directory: &Path) -> Result<String> {
    let path = data_directory.join(TOKEN_FILE_NAME);
    if let Ok(token) = fs::read_to_string(&path)
        && HEXLOWER
            .decode(token.trim().as_bytes())
            .is_ok_and(|bytes| bytes.len() >= TOKEN_BYTES)
    {
        return Ok(token.trim().to_owned());
    }
    let token = HEXLOWER.encode(&rand::random::<[u8; TOKEN_BYTES]>());
    write_private_file(&path, token.as_bytes())
        .with_context(|| format!("cannot write {path:?}"))?;
    Ok(token)
}
