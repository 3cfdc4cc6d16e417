//! `shardfeed relay setup`.

use std::{
    env, fs,
    net::ToSocketAddrs,
    path::{self, Path},
};

use anyhow::{Context as _, Result, ensure};
use serde_json::{Value, json};
use shardfeed_core::{PeerKey, UserId};
use shardfeed_node::{
    Node, NodeConfig,
    engine::{PeerAddress, PeerCode, RelayHostInfo},
};

use crate::{
    Client,
    commands::{context::Context, output::format_qr_code},
    daemon::{Config, ConfigFile, create_data_directory, resolve_wildcard},
    public_port::{MISSING_APP_MESSAGE, PublicPort},
};

const UNIT_NAME: &str = "shardfeed-relay.service";
const UNIT_TEMPLATE: &str = include_str!("shardfeed-relay.service");

pub(super) fn set_up_relay(
    context: &Context,
    overrides: Config,
    code: Option<String>,
) -> Result<()> {
    let directory = path::absolute(context.get_data_directory()?)?;
    let overrides = Config {
        relay: true,
        ..overrides
    };
    let config = Config::read(&directory, None)?.merge(&overrides)?;
    config.check_host_settings()?;
    let node_config = config.to_node_config(&directory)?;
    let public_address = get_public_address(&config)?;
    let web_url = PublicPort::parse_url(&config)?;
    let executable = env::current_exe()?;
    let unit = render_unit(&executable, &directory)?;

    create_data_directory(&directory)?;
    // The address that the running relay would report.
    let format_listed_address = |key: PeerKey| {
        let address = format!("{key}@{public_address}");
        (web_url
            .as_ref()
            .filter(|_| shardfeed_web::list_files().is_some()))
        .map(|url| PeerCode::format_url(url, &address))
        .or(config.public_address.is_some().then_some(address))
    };
    let ((key, user_id), listing) = match (fetch_running_identity(&directory), code) {
        (Some(identity), Some(code)) => {
            let (client, request) = (context.create_client()?, json!({"code": code}));
            (
                identity,
                client.put(super::COMMUNITY_PATH, &request)?["relay_listing"].take(),
            )
        }
        (Some(identity), None) => (identity, Value::Null),
        (None, code) => initialize_store(node_config, code, format_listed_address)?,
    };
    let (config_path, unit_path) = (
        Config::get_default_path(&directory),
        directory.join(UNIT_NAME),
    );
    ConfigFile::new(&config_path)
        .apply_overrides(&overrides)
        .with_context(|| format!("cannot write {config_path:?}"))?;
    fs::write(&unit_path, unit)
        .and_then(|()| fs::File::options().write(true).open(&unit_path)?.sync_all())
        .and_then(|()| shardfeed_store::sync_parent_directory(&unit_path))
        .with_context(|| format!("cannot write {unit_path:?}"))?;

    let address = format!("{key}@{public_address}");
    let phone_text = match &web_url
        .as_ref()
        .map(|url| PeerCode::format_url(url, &address))
    {
        Some(_) if shardfeed_web::list_files().is_none() => {
            format!("Warning: {MISSING_APP_MESSAGE}.")
        }
        Some(url) => format!(
            "Members scan this code with a phone's camera to start the app.\n\n{}\n{url}",
            format_qr_code(url)?
        ),
        None => "To let members use the app on a phone, add --web-url; docs/relay.md explains it."
            .into(),
    };
    let mut text = format!(
        "{phone_text}\n\n\
         Give members who run the program this address. They scan it under Settings > Network, or pass it to --peer.\n\n\
         {qr_code}\n{address}\n\n\
         Groups that want this relay as a mirror need its user id:\n{user_id}\n\n\
         The settings are in {config_path:?}. A relay that is running needs a restart.\n\
         Start the relay in this terminal:\n    \
         {executable:?} run --data-dir {directory:?}\n\n\
         Or start it now and at every boot:\n    \
         sudo install -m 644 {unit_path:?} /etc/systemd/system/\n    \
         sudo systemctl enable --now {UNIT_NAME}",
        qr_code = format_qr_code(&address)?,
    );
    if !listing.is_null() {
        let state = super::describe_listing(&listing);
        text += &format!(
            "\n\n{state}\nOnce the relay runs, `shardfeed doctor` says whether it is listed."
        );
    }
    let response = json!({"address": address, "user_id": user_id, "relay_listing": listing, "web_url": web_url, "config_path": config_path, "unit_path": unit_path});
    context.print_response(&response, &text)
}

fn get_public_address(config: &Config) -> Result<String> {
    let listen = config.get_listen_address();
    let address = listen
        .to_socket_addrs()
        .ok()
        .and_then(|mut addresses| addresses.next());
    let address = address
        .with_context(|| format!("invalid listen address {listen:?}: expected HOST:PORT"))?;
    if let Some(public_address) = config.parse_public_address()? {
        return Ok(public_address);
    }
    ensure!(
        address.port() != 0,
        "listen address {listen:?} has port 0, but members need a fixed port"
    );
    Ok(resolve_wildcard(address).to_string())
}

/// Asks a node that runs in `data_directory`, and therefore locks the store, for its ids.
fn fetch_running_identity(data_directory: &Path) -> Option<(PeerKey, UserId)> {
    let client = Client::from_data_directory(data_directory).ok()?;
    let status = client.get("/v1/status").ok()?;
    let address: PeerAddress = status["peer_address"].as_str()?.parse().ok()?;
    Some((address.key?, status["user_id"].as_str()?.parse().ok()?))
}

/// Opens the store, which creates the keys on first use, and joins with `code`. It dials only to check the
/// code. The second result is the `relay_listing`, or null without a code.
#[tokio::main(flavor = "current_thread")]
async fn initialize_store(
    mut config: NodeConfig,
    code: Option<String>,
    format_listed_address: impl FnOnce(PeerKey) -> Option<String>,
) -> Result<((PeerKey, UserId), Value)> {
    config.listen_address = None;
    config.discovery = false;
    config.engine.peers.clear();
    let node = Node::start(config).await?;
    let key = node.get_peer_key();
    let result = async {
        let mut listing = None;
        if let Some(code) = code {
            let info = RelayHostInfo {
                address: format_listed_address(key),
                certificate_expires_at: None,
            };
            node.set_relay_host_info(info).await?;
            listing = Some(node.join_community(code).await?);
        }
        Ok(((key, node.get_status().await?.user_id), json!(listing)))
    }
    .await;
    node.shut_down().await;
    result
}

fn render_unit(executable: &Path, data_directory: &Path) -> Result<String> {
    #[cfg(unix)]
    let user = rustix::process::geteuid().as_raw().to_string();
    #[cfg(not(unix))]
    let user = String::from("shardfeed");
    Ok(UNIT_TEMPLATE
        .replace("{user}", &user)
        .replace("{executable}", &quote_unit_path(executable)?)
        .replace("{data_directory}", &quote_unit_path(data_directory)?))
}

/// Quotes `path` as one word of a systemd setting.
fn quote_unit_path(path: &Path) -> Result<String> {
    let text = path
        .to_str()
        .filter(|text| !text.contains(char::is_control));
    let text = text
        .with_context(|| format!("path {path:?} is not UTF-8 or contains a control character"))?;
    Ok(format!(
        "\"{}\"",
        text.replace('\\', "\\\\")
            .replace('"', "\\\"")
            .replace('%', "%%")
    ))
}
