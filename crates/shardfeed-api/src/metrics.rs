//! Prometheus metrics. No series has a per-peer or per-user label, so their number is constant.

use crate::routing::routes;
use axum::{
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
};
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::ConstCounter, gauge::ConstGauge, info::Info},
    registry::Registry,
};
use shardfeed_node::{
    Node,
    api::Status,
    app::groups::HostingTotals,
    engine::{PeerStatus, TrafficCounters, UpgradeSide},
};

use super::{ApiError, ApiRouter};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_metrics))
}

/// Get metrics for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = OK, content_type = "application/openmetrics-text", body = String)))]
async fn get_metrics(State(node): State<Node>) -> Result<impl IntoResponse, ApiError> {
    let mut registry = Registry::with_prefix("shardfeed");
    register_gauges(
        &mut registry,
        &node.get_status().await?,
        node.get_blob_cache_bytes().await?,
    );
    register_mirror_gauges(
        &mut registry,
        node.call(|app| Ok(app.compute_hosting_totals())).await?,
    );
    let labels = [("version", env!("CARGO_PKG_VERSION"))];
    registry.register("build", "The release", Info::new(labels));
    register_counters(&mut registry, &node.get_traffic().await?);
    let mut text = String::new();
    encode(&mut text, &registry)
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}

fn register_gauges(registry: &mut Registry, status: &Status, file_cache_bytes: u64) {
    let count_peers =
        |filter: fn(&&PeerStatus) -> bool| status.peers.iter().filter(filter).count() as u64;
    let mut add_gauge =
        |name, help, value: u64| registry.register(name, help, ConstGauge::new(value));
    add_gauge("entries", "Application entries", status.entry_count);
    add_gauge("logs", "Logs", status.log_count);
    add_gauge("store_bytes", "Size of the store", status.store_bytes);
    add_gauge(
        "disk_full",
        "1 while the disk is full",
        status.disk_full.into(),
    );
    add_gauge(
        "peers_connected",
        "Connected peers",
        count_peers(|peer| peer.connected),
    );
    add_gauge(
        "peers_synced",
        "Connected peers that are synced",
        count_peers(|peer| peer.synced),
    );
    add_gauge(
        "peers_disconnected",
        "Dialled peers that are not connected",
        count_peers(|peer| !peer.connected),
    );
    add_gauge(
        "peers_refusing",
        "Connected peers that refuse to store topics of this node",
        count_peers(|peer| peer.refused_by_peer.count_topics() > 0),
    );
    add_gauge(
        "peers_refused_for_space",
        "Connected peers with data that this node refuses because of its size limit or a quota",
        count_peers(|peer| peer.refused_from_peer.lacks_space()),
    );
    add_gauge(
        "peers_refused_by_policy",
        "Connected peers with data of users whom this node blocks or does not admit",
        count_peers(|peer| peer.refused_from_peer.not_admitted > 0),
    );
    add_gauge(
        "peers_older",
        "Dialled peers and recent hosts that must upgrade before they can connect",
        count_peers(|peer| peer.must_upgrade == Some(UpgradeSide::Peer))
            + status.incompatible_hosts.older_count,
    );
    add_gauge(
        "peers_newer",
        "Dialled peers and recent hosts that cannot connect until this node upgrades",
        count_peers(|peer| peer.must_upgrade == Some(UpgradeSide::ThisNode))
            + status.incompatible_hosts.newer_count,
    );
    add_gauge("file_cache_bytes", "Fetched files", file_cache_bytes);
    #[cfg(not(target_family = "wasm"))]
    if let Some(memory) = memory_stats::memory_stats() {
        add_gauge(
            "resident_memory_bytes",
            "Resident memory of the process",
            memory.physical_mem as u64,
        );
    }
}

fn register_mirror_gauges(registry: &mut Registry, totals: HostingTotals) {
    let registry = registry.sub_registry_with_prefix("mirror");
    for (name, help, value) in [
        ("groups", "Mirrored groups", totals.group_count),
        (
            "groups_invited",
            "Groups that await the operator",
            totals.invited_count,
        ),
        ("bytes", "Size of the mirrored groups", totals.size_bytes),
        ("quota_bytes", "Quota of one requester", totals.quota_bytes),
        (
            "requesters",
            "Users who asked for a group",
            totals.requester_count,
        ),
        (
            "requesters_near_quota",
            "Requesters that use at least nine tenths of the quota",
            totals.near_quota_count,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_counters(registry: &mut Registry, traffic: &TrafficCounters) {
    let mut add_counter =
        |name, help, value: u64| registry.register(name, help, ConstCounter::new(value));
    add_counter("sent_bytes", "Bytes sent to peers", traffic.bytes_sent);
    add_counter(
        "received_bytes",
        "Bytes received from peers",
        traffic.bytes_received,
    );
    add_counter(
        "routed_bytes",
        "Bytes received for forwarding or from a forwarder",
        traffic.router_bytes_received,
    );
    add_counter(
        "circuits",
        "Circuits with an end at this node",
        traffic.circuit_count,
    );
    add_counter(
        "rejected_links",
        "Links closed for a protocol or limit violation",
        traffic.rejected_link_count,
    );
    add_counter(
        "failed_commits",
        "Store commits that failed",
        traffic.failed_commit_count,
    );
}
