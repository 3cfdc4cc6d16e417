//! The node's settings, read from `config.toml` and from the command line.

use std::{
    fs, io,
    net::{SocketAddr, ToSocketAddrs},
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use serde::{Deserialize, Deserializer, Serialize, de::IntoDeserializer};
use shardfeed_core::normalize_code;
use shardfeed_node::app::alerts::KNOWN_PUSH_ORIGINS;
use shardfeed_node::{NodeConfig, app::groups::MirrorPolicy, engine::PeerAddress};

pub(super) const CONFIG_FILE_NAME: &str = "config.toml";
/// Where a relay accepts peers unless `listen` is set. It accepts IPv4 too.
const DEFAULT_LISTEN_ADDRESS: &str = "[::]:7655";
/// The same for a device, and on a system without dual-stack sockets.
const DEFAULT_IPV4_LISTEN_ADDRESS: &str = "0.0.0.0:7655";
/// Where a node serves the API unless `api` is set. The web app's follow links name this address.
pub(crate) const DEFAULT_API_ADDRESS: &str = "127.0.0.1:7656";

/// Every field is both a TOML key and an option. An unset field must not serialize, so that it does
/// not override the file in [`Config::merge`].
#[derive(Debug, Default, PartialEq, Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Config {
    /// Store and serve all public logs, and forward group traffic
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) relay: bool,
    /// Accept peers on this address, by TCP and by WebRTC over UDP; port 0 picks a free port [default: [::]:7655 with --relay or an IPv6 --public-address, otherwise 0.0.0.0:7655]
    #[arg(long, value_name = "ADDR")]
    #[serde(deserialize_with = "deserialize_normalized")]
    pub(crate) listen: Option<String>,
    /// Serve the HTTP API and the web app on this address [default: 127.0.0.1:7656]
    #[arg(long, value_name = "ADDR")]
    #[serde(deserialize_with = "deserialize_normalized")]
    pub(crate) api: Option<String>,
    /// The HOST:PORT that others dial, if it is not this machine's own address
    #[arg(long, value_name = "ADDR")]
    pub(crate) public_address: Option<String>,
    /// The https:// address at which members open the browser app; it enables the web port
    #[arg(long, value_name = "URL")]
    pub(crate) web_url: Option<String>,
    /// Serve the browser app and its links on this address [default with --web-url: 127.0.0.1:7657]
    #[arg(long, value_name = "ADDR")]
    #[serde(deserialize_with = "deserialize_normalized")]
    pub(crate) web_listen: Option<String>,
    /// Use TLS on the web port, with the certificate chain in this PEM file
    #[arg(long, value_name = "FILE", value_parser = parse_absolute_path)]
    pub(crate) tls_certificate: Option<PathBuf>,
    /// The PEM file of that certificate's private key
    #[arg(long, value_name = "FILE", value_parser = parse_absolute_path)]
    pub(crate) tls_key: Option<PathBuf>,
    /// Dial this HOST:PORT or KEY@HOST:PORT; repeatable
    #[arg(long = "peer", value_name = "ADDR")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) peers: Vec<String>,
    /// Do not use mDNS: dial only the given addresses
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_discovery: bool,
    /// Write this device's entries uncompressed, about three times as long; for measurements and tests
    #[arg(long, env = "SHARDFEED_NO_COMPRESSION")]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_compression: bool,
    /// Limit the upload rate over all links [default: no limit]
    #[arg(long, value_name = "KBIT_S")]
    pub(crate) max_upload_kbit_s: Option<NonZeroU32>,
    /// Limit what this node forwards for others; 0 forwards nothing [default: no limit]
    #[arg(long, value_name = "MIB")]
    pub(crate) max_forward_mib_per_hour: Option<u32>,
    /// The quota for fetched files; your own files do not count [default: 2048]
    #[arg(long, value_name = "MIB")]
    pub(crate) file_cache_mib: Option<u32>,
    /// Whether a relay accepts requests to mirror a group by itself [default: auto]
    #[arg(long, value_name = "auto|manual", value_parser = parse_mirror_policy)]
    #[serde(deserialize_with = "deserialize_normalized")]
    pub(crate) mirror_policy: Option<MirrorPolicy>,
    /// The quota of the groups that one user asked this node to mirror [default: 1024]
    #[arg(long, value_name = "MIB")]
    pub(crate) mirror_quota_mib: Option<u32>,
    /// As a relay, send Web Push only to this SCHEME://HOST[:PORT]; repeatable [default: the services of Chrome, Firefox, Safari and Edge]
    #[arg(long = "push-origin", value_name = "ORIGIN")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) push_origins: Vec<String>,
    /// As a relay, send no Web Push
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_push: bool,
    /// The format of the log on standard error [default: text]
    #[arg(long, ignore_case = true)]
    #[serde(deserialize_with = "deserialize_normalized")]
    pub(crate) log_format: Option<LogFormat>,
    /// The log level or filter, such as "debug" or "info,shardfeed_sync=debug" [default: $RUST_LOG or info]
    #[arg(long, value_name = "FILTER")]
    pub(crate) log_filter: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum LogFormat {
    Text,
    Json,
}

fn parse_mirror_policy(text: &str) -> Result<MirrorPolicy> {
    Ok(toml::Value::from(normalize_code(text)).try_into()?)
}

/// Deserializes a string value, ignoring letter case, white space and full-width forms.
fn deserialize_normalized<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    let text = normalize_code(&String::deserialize(deserializer)?);
    T::deserialize(text.into_deserializer()).map(Some)
}

impl Config {
    pub(crate) fn get_default_path(data_directory: &Path) -> PathBuf {
        data_directory.join(CONFIG_FILE_NAME)
    }

    /// Reads `explicit_path`, which must exist, or else the optional file in `data_directory`.
    pub(crate) fn read(data_directory: &Path, explicit_path: Option<&Path>) -> Result<Self> {
        let path =
            explicit_path.map_or_else(|| Self::get_default_path(data_directory), Path::to_owned);
        match fs::read_to_string(&path) {
            Ok(text) => {
                toml::from_str(&text).with_context(|| format!("invalid configuration in {path:?}"))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound && explicit_path.is_none() => {
                Ok(Self::default())
            }
            Err(error) => Err(error).with_context(|| format!("cannot read {path:?}")),
        }
    }

    /// Replaces the fields that are set in `overrides`.
    pub(crate) fn merge(self, overrides: &Self) -> Result<Self> {
        let mut table = toml::Table::try_from(self)?;
        table.extend(toml::Table::try_from(overrides)?);
        Ok(table.try_into()?)
    }

    pub(crate) fn parse_public_address(&self) -> Result<Option<String>> {
        let address = self
            .public_address
            .as_deref()
            .map(str::parse::<PeerAddress>)
            .transpose();
        Ok(address
            .context("invalid public_address")?
            .map(|parsed| parsed.address))
    }

    pub(crate) fn has_ipv6_public_address(&self) -> Result<bool> {
        let address = self.parse_public_address()?;
        Ok(address.is_some_and(|address| matches!(address.parse(), Ok(SocketAddr::V6(_)))))
    }

    pub(crate) fn get_listen_address(&self) -> &str {
        // No NAT hides an IPv6 address, and any peer of a device can test whom its user follows.
        let is_public = self.relay || matches!(self.has_ipv6_public_address(), Ok(true));
        match &self.listen {
            Some(address) => address,
            None if is_public && super::system::has_dual_stack() => DEFAULT_LISTEN_ADDRESS,
            None => DEFAULT_IPV4_LISTEN_ADDRESS,
        }
    }

    /// Checks the settings outside [`Self::to_node_config`] that would fail a start, without binding a port.
    pub(crate) fn check_host_settings(&self) -> Result<()> {
        if let Some(directives) = &self.log_filter {
            super::log_filter::parse_log_filter(directives)?;
        }
        for (name, address) in [
            ("listen", &self.listen),
            ("api", &self.api),
            ("web_listen", &self.web_listen),
        ] {
            if let Some(address) = address {
                address.to_socket_addrs().map(drop).with_context(|| {
                    format!("invalid {name} address {address:?}: expected HOST:PORT")
                })?;
            }
        }
        crate::public_port::PublicPort::check_settings(self)
    }

    /// Lists the push services to which this node may post.
    pub(crate) fn list_push_origins(&self) -> Result<Vec<String>> {
        if !self.relay || self.no_push {
            return Ok(Vec::new());
        }
        if self.push_origins.is_empty() {
            return Ok(KNOWN_PUSH_ORIGINS.map(String::from).into());
        }
        let parse_origin = |text: &String| {
            let origin = normalize_code(text).trim_end_matches('/').to_owned();
            match origin.split_once("://") {
                Some(("http" | "https", host)) if !host.contains('/') => Ok(origin),
                _ => anyhow::bail!(
                    "invalid push origin {text:?}: expected https://HOST or https://HOST:PORT"
                ),
            }
        };
        self.push_origins.iter().map(parse_origin).collect()
    }

    /// Validates every address and returns the node's part of the settings.
    pub(crate) fn to_node_config(&self, data_directory: &Path) -> Result<NodeConfig> {
        let mut config = NodeConfig::new(data_directory);
        config
            .engine
            .relay_info
            .public_addresses
            .extend(self.parse_public_address()?);
        config.listen_address = Some(self.get_listen_address().to_owned());
        config.discovery = !self.no_discovery;
        config.engine.app.is_relay = self.relay;
        config.engine.app.is_compression_disabled = self.no_compression;
        config.engine.app.push_origins = self.list_push_origins()?;
        config.engine.app.mirrors.policy = self.mirror_policy.unwrap_or_default();
        if let Some(quota_mib) = self.mirror_quota_mib {
            config.engine.app.mirrors.quota_bytes = u64::from(quota_mib) << 20;
        }
        config.engine.peers = self
            .peers
            .iter()
            .map(|peer| peer.parse())
            .collect::<Result<_, _>>()?;
        config.engine.max_upload_bytes_per_second = self.max_upload_kbit_s.map(to_bytes_per_second);
        let to_bytes = |mebibytes: u32| u64::from(mebibytes) << 20;
        config.engine.max_forward_bytes_per_hour = self.max_forward_mib_per_hour.map(to_bytes);
        config.blob_cache_bytes = self
            .file_cache_mib
            .map_or(config.blob_cache_bytes, to_bytes);
        Ok(config)
    }
}

/// The path is saved in `config.toml`, and used from another working directory.
fn parse_absolute_path(text: &str) -> io::Result<PathBuf> {
    std::path::absolute(text)
}

fn to_bytes_per_second(kbit_s: NonZeroU32) -> u64 {
    u64::from(kbit_s.get()) * 1000 / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unset_options_do_not_override_the_file() {
        assert_eq!(toml::to_string(&Config::default()).unwrap(), "");
    }

    #[test]
    fn addresses_and_keywords_are_normalized() {
        let text = "listen = ' [::]：7655'\nmirror_policy = 'Manual'\nlog_format = 'ＪＳＯＮ'";
        let options = Config {
            api: Some("127。0。0。1：7656 ".into()),
            ..Config::default()
        };
        let expected = Config {
            listen: Some("[::]:7655".into()),
            api: Some("127.0.0.1:7656".into()),
            mirror_policy: Some(MirrorPolicy::Manual),
            log_format: Some(LogFormat::Json),
            ..Config::default()
        };
        let file: Config = toml::from_str(text).unwrap();
        assert_eq!(file.merge(&options).unwrap(), expected);
    }

    #[test]
    fn device_accepts_only_ipv4_by_default() {
        assert_eq!(Config::default().get_listen_address(), "0.0.0.0:7655");
    }

    #[tokio::test]
    async fn relay_listener_accepts_both_families_and_reports_plain_ipv4_sources() {
        use shardfeed_node::runtime::{TcpTransport, Transport};
        let config: Config = toml::from_str("relay = true").unwrap();
        let address = config.get_listen_address().replace("7655", "0");
        let listener = TcpTransport::bind(&address).await.unwrap();
        let port = listener.get_listen_address().unwrap().port();
        let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
        for host in ["127.0.0.1"].into_iter().chain(has_ipv6.then_some("::1")) {
            let client = std::net::TcpStream::connect((host, port)).unwrap();
            let (_, source) = listener.accept().await.unwrap();
            assert_eq!(source, client.local_addr().unwrap().to_string());
        }
    }

    #[test]
    fn set_options_override_the_file() {
        let file: Config =
            toml::from_str("relay = true\npeers = ['a:1']\nmax_upload_kbit_s = 8").unwrap();
        let options = Config {
            peers: vec!["b:2".into()],
            ..Config::default()
        };
        let engine = file
            .merge(&options)
            .unwrap()
            .to_node_config(Path::new("data"))
            .unwrap()
            .engine;
        assert!(engine.app.is_relay);
        assert_eq!(engine.peers, ["b:2".parse().unwrap()]);
        assert_eq!(engine.max_upload_bytes_per_second, Some(1000));
    }
}
