//! The JSON lines between a worker and its relay's process.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use shardfeed_core::{PeerKey, Topic};
use shardfeed_node::runtime::Load;

use crate::corpus::PublicRecord;
use crate::node_view::LogRange;
use crate::plan::{MemberIndex, NodeIndex};
use crate::resource_usage::ProcessUsage;
use crate::scenario::RelaySettings;
use crate::step_meter::StepTimes;

/// The first input line.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RelayConfig {
    pub(crate) node: NodeIndex,
    /// With `member`, it determines the relay's keys.
    pub(crate) seed: u64,
    pub(crate) member: MemberIndex,
    pub(crate) data_directory: PathBuf,
    /// The pinned key and the address of each peer.
    pub(crate) peers: Vec<(Option<PeerKey>, String)>,
    /// The key and the address of each other relay of the valley.
    pub(crate) siblings: Vec<(PeerKey, String)>,
    pub(crate) wall_clock_offset_ms: i64,
    /// Where the worker accepts the connections that the relay dials.
    pub(crate) proxy_address: SocketAddr,
    pub(crate) settings: RelaySettings,
}

/// A further input line. Each gets one [`Output::Reply`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    GetListenAddress,
    CountSyncedPeers,
    GetTraffic,
    AddPeer(String),
    JoinCommunity(shardfeed_core::UserId),
    InsertRecords(Vec<PublicRecord>),
    ReadLogTails(Vec<LogRange>),
    ReadEntryPage(Option<String>),
    ListForkedLogs,
    ListForeignTopics(Vec<Topic>),
    ShutDown,
}

/// An output line.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Output {
    Reply(Reply),
    Notification(Notification),
}

/// The result of a request, or its error message.
pub(super) type Reply = Result<Box<RawValue>, String>;

/// What a relay reports without a request.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Notification {
    /// `ranges` became durable at `unix_ms`.
    Commit { unix_ms: u64, ranges: Vec<LogRange> },
    /// Sent before the node starts and then periodically.
    Sample(Box<Sample>),
}

/// The totals of a relay's process, and what has happened since the previous sample.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) usage: ProcessUsage,
    pub(crate) load: Load,
    /// The greatest `load.held_bytes` after any step.
    pub(crate) peak_held_bytes: usize,
    pub(crate) times: StepTimes,
    pub(crate) warning_counts: BTreeMap<String, u64>,
    pub(crate) repair_counts: BTreeMap<String, u64>,
}

/// Writes `value` as one line.
pub(super) fn write_line(output: &mut impl Write, value: &impl Serialize) -> anyhow::Result<()> {
    Ok(output.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}
