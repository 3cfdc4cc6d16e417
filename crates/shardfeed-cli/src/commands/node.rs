//! Subcommands that inspect the node and manage its peers.

use std::io::{self, BufRead, BufReader};

use anyhow::{Result, bail};
use clap::Subcommand;
use serde_json::{Value, json};
use shardfeed_node::engine::PeerAddress;

use super::{
    context::{Context, PageArguments},
    output::{format_cell, format_fields, format_qr_code, format_table, print_line},
};
use crate::{Client, Method};

const PEER_COLUMNS: [&str; 8] = [
    "address",
    "connected",
    "synced",
    "version",
    "bytes_sent",
    "bytes_received",
    "refusals",
    "last_error",
];

#[derive(Subcommand)]
pub(super) enum Command {
    /// Print the link that opens the web app
    App,
    /// Show this node's ids, counts and peers
    Status,
    /// Print the address that others dial, with a QR code
    Address,
    /// List, add and remove peers
    #[command(subcommand)]
    Peer(PeerCommand),
    /// Report a change of network, save power and mobile data, or suspend and resume syncing
    #[command(subcommand)]
    Network(NetworkCommand),
    /// Print change notifications as JSON lines until interrupted
    Events,
    /// Print Prometheus metrics
    Metrics,
}

#[derive(Subcommand)]
pub(super) enum PeerCommand {
    /// List dialled and incoming peers
    List(PageArguments),
    /// Dial a peer from now on, and reset its pinned key
    Add {
        /// HOST:PORT, KEY@HOST:PORT or the URL of a relay's app
        address: String,
    },
    /// Stop dialling a peer
    Remove {
        /// HOST:PORT
        address: PeerAddress,
    },
}

#[derive(Subcommand)]
pub(super) enum NetworkCommand {
    /// Dial disconnected peers at once, and replace the links that no longer answer
    Change,
    /// Show or change how the node saves power and mobile data, until a restart
    Mode {
        /// Test idle links every few minutes instead of every few seconds
        #[arg(long, value_name = "BOOL")]
        low_power: Option<bool>,
        /// Neither accept links, nor discover peers, nor forward
        #[arg(long, value_name = "BOOL")]
        metered: Option<bool>,
        /// Do these three on a metered network too
        #[arg(long, value_name = "BOOL")]
        serve_on_metered: Option<bool>,
    },
    /// Send what is unsent, and close all links until a resume or a restart
    Suspend {
        /// How long to wait for what is unsent, at most 60000 [default: 5000]
        #[arg(long, value_name = "MS")]
        flush_timeout_ms: Option<u64>,
    },
    /// End a suspension, and dial all peers at once
    Resume,
}

pub(super) fn run_command(context: &Context, command: Command) -> Result<()> {
    let client = context.create_client()?;
    match command {
        Command::App => {
            client.get("/v1/status")?;
            context.print_field(&json!({"link": client.endpoint().get_app_link()}), "link")
        }
        Command::Status => {
            let status = client.get("/v1/status")?;
            context.print_response(&status, &format_status(&status))
        }
        Command::Address => {
            let address = format_cell(&client.get("/v1/status")?["peer_address"]);
            context.print_response(
                &json!({"address": address}),
                &format!("{}\n{address}", format_qr_code(&address)?),
            )
        }
        Command::Peer(PeerCommand::List(page)) => {
            context.print_list("/v1/peers", page, "peers", format_peers)
        }
        Command::Peer(PeerCommand::Add { address }) => {
            let response = client.post("/v1/peers", &json!({"address": address}))?;
            context.print_response(&response, &format!("Dialling {}", address.trim()))
        }
        Command::Peer(PeerCommand::Remove { address }) => {
            let segment: String =
                form_urlencoded::byte_serialize(address.address.as_bytes()).collect();
            context.print_response(
                &client.delete(&format!("/v1/peers/{segment}"))?,
                &format!("Removed {address}"),
            )
        }
        Command::Network(command) => {
            let (name, body, text) = match command {
                NetworkCommand::Change => ("change", json!({}), "Testing all links"),
                NetworkCommand::Mode {
                    low_power,
                    metered,
                    serve_on_metered,
                } => {
                    let body = json!({
                        "is_low_power": low_power,
                        "is_metered": metered,
                        "serves_on_metered": serve_on_metered,
                    });
                    let mode = client.put("/v1/network/mode", &body)?;
                    let text = format!(
                        "Low power: {}\nMetered: {}\nServes on metered: {}",
                        mode["is_low_power"], mode["is_metered"], mode["serves_on_metered"]
                    );
                    return context.print_response(&mode, &text);
                }
                NetworkCommand::Suspend { flush_timeout_ms } => {
                    let body = json!({"flush_timeout_ms": flush_timeout_ms});
                    ("suspend", body, "Suspended syncing")
                }
                NetworkCommand::Resume => ("resume", json!({}), "Resumed syncing"),
            };
            context.print_response(&client.post(&format!("/v1/network/{name}"), &body)?, text)
        }
        Command::Events => {
            for line in BufReader::new(client.send(Method::GET, "/v1/events", None, ())?).lines() {
                line?.strip_prefix("data: ").map(print_line).transpose()?;
            }
            bail!("the node closed the event stream, probably because it stopped")
        }
        Command::Metrics => {
            let text = fetch_metrics(&client)?;
            context.print_response(&parse_metrics(&text), text.trim_end())
        }
    }
}

pub(super) fn fetch_metrics(client: &Client) -> Result<String> {
    Ok(io::read_to_string(client.send(
        Method::GET,
        "/metrics",
        None,
        (),
    )?)?)
}

/// Converts Prometheus text to an object that maps each sample's name to its value.
pub(super) fn parse_metrics(text: &str) -> Value {
    let samples = text
        .lines()
        .filter(|line| !line.starts_with('#'))
        .filter_map(|line| line.rsplit_once(' '));
    samples
        .map(|(name, value)| (name, value.parse::<Value>().unwrap_or_default()))
        .collect()
}

/// Adds a column that names the reasons for which either side refuses data.
fn format_peers(peers: &[Value]) -> String {
    let mut peers = peers.to_vec();
    for peer in &mut peers {
        let mut refusals = Vec::new();
        for (key, side) in [("refused_by_peer", "peer"), ("refused_from_peer", "here")] {
            let counts = peer[key].as_object().into_iter().flatten();
            let reasons = counts.filter(|(_, count)| **count != 0);
            refusals.extend(reasons.map(|(reason, _)| format!("{side}: {reason}")));
        }
        peer["refusals"] = json!((!refusals.is_empty()).then_some(refusals));
    }
    let mut text = format_table(&peers, &PEER_COLUMNS);
    for peer in &peers {
        if let Some(relay) = peer["suggested_relay"].as_str() {
            let (message, advice) = describe_suggested_relay(&format_cell(&peer["address"]), relay);
            text += &format!("\n\n{message}\n{advice}");
        }
    }
    text
}

/// Returns the state of the peer at `address` that has `suggested_relay`, and the advice for it.
pub(super) fn describe_suggested_relay(address: &str, suggested_relay: &str) -> (String, String) {
    (
        format!(
            "None of your relays is connected. {address} is a relay that you have not added, so it only forwards, and may lack posts that this device needs."
        ),
        format!(
            "If you trust its operator to see whom you follow, run `shardfeed peer add {suggested_relay}`."
        ),
    )
}

fn format_status(status: &Value) -> String {
    let peers = match status["peers"].as_array() {
        Some(peers) if !peers.is_empty() => format_peers(peers),
        _ => "No peers.".to_owned(),
    };
    let mut status = status.clone();
    if let Some(catch_up) = (status.get_mut("catch_up")).filter(|catch_up| catch_up.is_object()) {
        *catch_up = describe_catch_up(catch_up).into();
    }
    format!("{}\n\n{peers}", format_fields(&status))
}

fn describe_catch_up(catch_up: &Value) -> String {
    let [fetched_kb, remaining_kb] = ["fetched_bytes", "remaining_bytes"]
        .map(|field| catch_up[field].as_u64().unwrap_or(0).div_ceil(1000));
    let estimate = (catch_up["remaining_s"].as_u64())
        .map_or_else(String::new, |seconds| format!(" (about {seconds} s)"));
    let group_count = (catch_up["incomplete_group_ids"].as_array()).map_or(0, Vec::len);
    format!(
        "{fetched_kb} kB fetched, {remaining_kb} kB left{estimate}; incomplete groups: {group_count}"
    )
}
