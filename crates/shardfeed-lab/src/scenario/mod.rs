//! The scenario file: a population, its network, its traffic and a list of events.

mod event;
mod files;
mod overrides;
mod validation;

use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shardfeed_compression::compress_content;

pub use event::{Event, EventKind, FaultTarget};
pub use files::FilesConfig;

/// A scenario cannot be loaded or planned.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file is unreadable.
    #[error("cannot read scenario {}", .0.display())]
    Read(PathBuf, #[source] std::io::Error),
    /// The text corpus is unreadable or not UTF-8.
    #[error("cannot read content.corpus {}", .0.display())]
    ReadCorpus(PathBuf, #[source] std::io::Error),
    /// The text is not TOML, has an unknown key or lacks a required one.
    #[error("invalid scenario")]
    Parse(#[from] toml::de::Error),
    /// A `key=value` override is malformed or names no existing table or event.
    #[error("invalid override {0:?}: expected KEY=VALUE, such as events.0.spread_s=10")]
    Override(String),
    /// A value is out of range or contradicts another.
    #[error("invalid scenario: {0}")]
    Value(String),
}

/// A parsed and validated scenario.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The name shown in the report.
    pub name: String,
    /// Determines every generated key, membership, entry and fault.
    pub seed: u64,
    /// Members, follows and groups.
    pub population: PopulationConfig,
    /// The part of the population that runs as nodes.
    #[serde(default)]
    pub online: OnlineConfig,
    /// Which nodes have links.
    #[serde(default)]
    pub topology: TopologyConfig,
    /// Rate, delay and loss of the links.
    #[serde(default)]
    pub links: LinksConfig,
    /// The relays' processor and limits.
    #[serde(default)]
    pub relay: RelaySettings,
    /// Data that is synced before the run.
    #[serde(default)]
    pub history: HistoryConfig,
    /// Entries written during outages and during the run.
    #[serde(default)]
    pub traffic: TrafficConfig,
    /// Voice notes and photos.
    #[serde(default)]
    pub files: FilesConfig,
    /// What those entries and the history contain.
    #[serde(default)]
    pub content: ContentConfig,
    /// The length of the run.
    #[serde(default)]
    pub run: RunConfig,
    /// Timed events.
    #[serde(default)]
    pub events: Vec<Event>,
}

impl Scenario {
    /// Reads the file at `path` and applies `overrides`, each of the form `table.key=value`.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Self, ScenarioError> {
        let text = std::fs::read_to_string(path)
            .map_err(|error| ScenarioError::Read(path.to_owned(), error))?;
        Self::parse(&text, overrides)
    }

    /// Parses TOML `text` and applies `overrides`.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self, ScenarioError> {
        // Parsing the text directly keeps line numbers in error messages.
        let mut scenario: Self = toml::from_str(text)?;
        if !overrides.is_empty() {
            let mut document = toml::Value::Table(toml::from_str(text)?);
            for assignment in overrides {
                overrides::apply_override(&mut document, assignment)
                    .ok_or_else(|| ScenarioError::Override(assignment.clone()))?;
            }
            scenario = document.try_into()?;
        }
        validation::validate_scenario(&scenario)?;
        Ok(scenario)
    }

    /// Returns the period from the start of the first `sleep` event to the end of the last.
    pub fn find_sleep_period(&self) -> Option<Range<f64>> {
        (self.events.iter())
            .filter(|event| matches!(event.kind, EventKind::Sleep { .. }))
            .map(|event| event.at_s..event.get_end_s().min(self.run.duration_s))
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
    }

    /// Returns the number of valleys that have relays.
    pub fn count_relay_valleys(&self) -> u32 {
        let valley_count = self.population.valleys;
        self.topology.relay_valleys.unwrap_or(valley_count)
    }
}

/// The `[population]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PopulationConfig {
    /// The number of users.
    pub members: u32,
    /// The mean number of devices of a member.
    pub devices_per_member: f64,
    /// How many other members each member follows.
    pub follows_per_member: u32,
    /// The Zipf exponent of popularity.
    pub follow_zipf: f64,
    /// The number of private groups.
    pub groups: u32,
    /// The mean number of groups of a member.
    pub groups_per_member: f64,
    /// The mean number of groups of two that a running member has with other running members.
    pub direct_chats_per_member: f64,
    /// The share of groups that have a relay of their founder's valley as a mirror.
    pub mirror_share: f64,
    /// The size limit of a group.
    pub group_size_max: u32,
    /// The Zipf exponent of group sizes.
    pub group_size_zipf: f64,
    /// The number of valleys, which have equal shares of the members.
    pub valleys: u32,
    /// The share of a member's follows, and of a group's members, from one valley.
    pub locality: f64,
    /// The public logs that each member has announced at time 0.
    pub public_logs_per_member: u32,
    /// The number of members among whom LAN links form.
    pub village_members: u32,
}

impl Default for PopulationConfig {
    fn default() -> Self {
        Self {
            members: 20,
            devices_per_member: 1.0,
            follows_per_member: 10,
            follow_zipf: 0.8,
            groups: 0,
            groups_per_member: 1.0,
            direct_chats_per_member: 0.0,
            mirror_share: 0.0,
            group_size_max: 1000,
            group_size_zipf: 0.4,
            valleys: 1,
            locality: 0.8,
            public_logs_per_member: 1,
            village_members: 50,
        }
    }
}

/// The `[online]` table.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OnlineConfig {
    /// How many devices run; by default all of those in `valleys`.
    pub devices: Option<u32>,
    /// The valleys of the running devices; by default all.
    pub valleys: Option<Vec<u32>>,
}

/// The `[topology]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TopologyConfig {
    /// The number of relays in each valley.
    pub relays_per_valley: u32,
    /// How many valleys, from valley 0 on, have relays; by default all.
    pub relay_valleys: Option<u32>,
    /// Backhaul links per relay.
    pub relay_degree: u32,
    /// LAN links per device.
    pub lan_peers: u32,
    /// The share of devices that have LAN links. The others get a link to a relay first.
    pub lan_share: f64,
    /// The share of devices with a link to a relay.
    pub relay_access: f64,
    /// Whether all devices of a member use one relay. Otherwise they alternate between the valley's relays.
    pub one_relay_per_member: bool,
}

impl Default for TopologyConfig {
    fn default() -> Self {
        Self {
            relays_per_valley: 1,
            relay_valleys: None,
            relay_degree: 2,
            lan_peers: 0,
            lan_share: 1.0,
            relay_access: 1.0,
            one_relay_per_member: false,
        }
    }
}

/// The `[links]` table. An omitted value leaves that property unshaped.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinksConfig {
    /// The rate that all devices of one relay share, each way.
    pub relay_uplink_kbit_s: Option<f64>,
    /// Links between a device and a relay.
    pub access: LinkProfile,
    /// Links between devices.
    pub lan: LinkProfile,
    /// Links between relays.
    pub backhaul: LinkProfile,
}

/// The properties of one class of links.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    /// The rate each way.
    pub kbit_s: Option<f64>,
    /// The round-trip time without queueing.
    pub rtt_ms: f64,
    /// The share of segments that must be retransmitted.
    pub loss_percent: f64,
}

/// The `[relay]` table, which scales relays down to a smaller population. An omitted value keeps
/// the product's default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelaySettings {
    /// How many times longer the computations of a relay with running devices take.
    pub slowdown: Option<f64>,
    /// The limit on sealed updates and deltas in memory.
    pub max_held_kib: Option<u32>,
    /// The number of waiting links at which a relay is congested.
    pub congested_link_count: Option<u32>,
    /// The most circuits on a link between relays.
    pub max_uplink_circuits: Option<u32>,
}

/// The `[history]` table.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    /// The mean number of entries of a member that every subscriber holds at time 0.
    pub entries_per_member: f64,
    /// The length of the longest root metafeed.
    pub root_entries_max: u32,
    /// How many consecutive history entries of a log share a signature; by default 1.
    pub entries_per_signature: Option<u32>,
    /// Whether to leave out public logs that no running device replicates and that get no entry
    /// after the history. By default they are left out only if one host's relays would be too large.
    pub omit_idle_logs: Option<bool>,
}

/// The `[traffic]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrafficConfig {
    /// The mean write rate of a member.
    pub entries_per_member_hour: f64,
    /// The Zipf exponent of members' activity.
    pub author_zipf: f64,
    /// The Zipf exponent of groups' activity.
    pub group_zipf: f64,
    /// The share of entries that go to a group.
    pub group_share: f64,
    /// The median of the log-normal content size.
    pub payload_bytes_median: f64,
    /// The 99th percentile of the content size.
    pub payload_bytes_p99: f64,
    /// The share of live entries of running devices that have a file attached.
    pub blob_share: f64,
    /// The median of the log-normal file size.
    pub blob_bytes_median: f64,
}

impl Default for TrafficConfig {
    fn default() -> Self {
        Self {
            entries_per_member_hour: 0.83,
            author_zipf: 0.7,
            group_zipf: 0.7,
            group_share: 0.7,
            payload_bytes_median: 120.0,
            payload_bytes_p99: 2000.0,
            blob_share: 0.0,
            blob_bytes_median: 100_000.0,
        }
    }
}

/// The `[content]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ContentConfig {
    /// A UTF-8 file with one message per line. Without it, texts are random and not compressed.
    pub corpus: Option<PathBuf>,
    /// Whether a text is one message of the corpus, instead of messages joined to the drawn size.
    pub natural_lengths: bool,
    /// The share of the corpus's entries outside `posts` that name an entry and its author.
    pub reply_share: f64,
    /// Whether the authors compress the corpus's contents.
    pub compression: bool,
}

impl Default for ContentConfig {
    fn default() -> Self {
        Self {
            corpus: None,
            natural_lengths: false,
            reply_share: 0.1,
            compression: true,
        }
    }
}

impl ContentConfig {
    /// Whether the authors compress. Shrinking random Base64 would be no gain for users.
    pub fn is_compressed(&self) -> bool {
        self.compression && self.corpus.is_some()
    }

    /// Returns what an author seals and signs for `content`, and whether that is compressed.
    pub fn encode_content(&self, content: String) -> (Vec<u8>, bool) {
        let compressed = self
            .is_compressed()
            .then(|| compress_content(content.as_bytes()));
        (compressed.flatten()).map_or((content.into(), false), |compressed| (compressed, true))
    }
}

/// The `[run]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunConfig {
    /// The time at which traffic and faults end and every catch-up must have finished.
    pub duration_s: f64,
    /// How long before time 0 the nodes outside the valleys with a rejoin connect.
    pub lead_time_s: f64,
    /// The warm-up ends after this time even if the network is not quiet.
    pub max_warm_up_s: f64,
}

impl Default for RunConfig {
    fn default() -> Self {
        Self {
            duration_s: 300.0,
            lead_time_s: 0.0,
            max_warm_up_s: 300.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = "name = 'test'\nseed = 1\n[population]\nmembers = 5\n";
    const BURST: &str = "[[events]]\nat_s = 1\nkind = 'burst'\nmultiplier = 2\nduration_s = 3\n";

    fn format_error(text: &str, overrides: &[&str]) -> String {
        let overrides: Vec<String> = overrides.iter().map(ToString::to_string).collect();
        format!(
            "{:#}",
            anyhow::Error::from(Scenario::parse(text, &overrides).unwrap_err())
        )
    }

    #[test]
    fn unknown_keys_are_named() {
        assert!(format_error(&format!("{MINIMAL}memberz = 1"), &[]).contains("memberz"));
        assert!(format_error(&format!("{MINIMAL}{BURST}share = 1"), &[]).contains("share"));
        assert!(format_error(MINIMAL, &["links.lan.mtu=1"]).contains("mtu"));
    }

    #[test]
    fn values_out_of_range_are_named() {
        for assignment in [
            "population.members=0",
            "population.locality=1.5",
            "links.access.kbit_s=0",
            "traffic.author_zipf=nan",
            "online.valleys=[1]",
            "events.0.at_s=301",
            "events.7.at_s=1",
            "population.village_members=0",
            "relay.slowdown=0.5",
            "relay.congested_link_count=0",
        ] {
            let message = format_error(&format!("{MINIMAL}{BURST}"), &[assignment]);
            assert!(
                message.contains(assignment.split('=').next().unwrap()),
                "{message}"
            );
        }
    }

    #[test]
    fn every_shipped_scenario_loads() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        for file in directory.read_dir().unwrap() {
            let path = file.unwrap().path();
            let name = Scenario::load(&path, &[]).expect("a valid scenario").name;
            assert_eq!(path.file_stem().unwrap(), name.as_str());
        }
    }

    #[test]
    fn overrides_reach_tables_events_and_strings() {
        let overrides =
            ["links.lan.rtt_ms = 7", "events.0.at_s=2.5", "name=山谷"].map(String::from);
        let scenario = Scenario::parse(&format!("{MINIMAL}{BURST}"), &overrides).unwrap();
        assert_eq!(scenario.links.lan.rtt_ms, 7.0);
        assert_eq!(scenario.events[0].at_s, 2.5);
        assert_eq!(scenario.name, "山谷");
    }
}
