//! Finds settings with which a node starts, although others cannot reach it.

use std::net::SocketAddr;

use anyhow::Result;

use super::Finding;
use crate::{daemon::Config, public_port::PublicPort};

pub(super) fn check_reachability(config: &Config) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    let listen_address = config.get_listen_address();
    if config.has_ipv6_public_address()? && matches!(listen_address.parse(), Ok(SocketAddr::V4(_)))
    {
        findings.push(Finding::warning(
            "address_family_mismatch",
            format!("public_address is an IPv6 address, but listen ({listen_address}) accepts only IPv4."),
            "Unless a proxy translates between them, set listen to \"[::]:PORT\", which accepts both.",
        ));
    }
    for problem in PublicPort::list_certificate_problems(config)? {
        findings.push(Finding::error(
            "invalid_certificate",
            format!("Browsers refuse the web port: {problem}."),
            "Renew the certificate for the host of web_url. The node reads the new files by itself.",
        ));
    }
    Ok(findings)
}
