//! Compares TCP, QUIC and the lab's link shaper under packet loss, and prints a Markdown table.
//! It needs Linux and a network namespace of its own.

mod link;
mod transport;
mod workload;

use std::net::Ipv4Addr;

use clap::{Parser, ValueEnum, value_parser};
use tokio::task::JoinSet;

use crate::link::{Link, create_device, forward_packets};
use crate::transport::{Route, Transport};
use crate::workload::Workload;

/// Compares TCP, QUIC and the lab's link shaper under packet loss.
#[derive(Debug, Parser)]
struct Arguments {
    /// The address of the TUN device. Its whole /16 network is routed to the device.
    address: Ipv4Addr,
    /// The link rates.
    #[arg(long, value_delimiter = ',', default_value = "1000,8000", value_parser = value_parser!(u32).range(1..))]
    kbit_s: Vec<u32>,
    /// The shares of packets that are lost, each way.
    #[arg(long, value_delimiter = ',', default_value = "0,1,2,5,10", value_parser = value_parser!(u8).range(..100))]
    loss_percent: Vec<u8>,
    /// The round-trip time without queueing.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    rtt_ms: u32,
    /// The trials per figure. They run at the same time, each on its own link.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..))]
    trial_count: u8,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let device = create_device(arguments.address)?;
    // The kernel caches TCP metrics by address, so each trial gets a new one.
    let offsets = (1..u32::from(u16::MAX)).cycle();
    let network = u32::from(arguments.address) & !u32::from(u16::MAX);
    let mut addresses = offsets
        .map(|offset| Ipv4Addr::from(network + offset))
        .filter(|&address| address != arguments.address);
    println!("| kbit/s | Loss | Transport | 600 kB, s | Bulk, Mbit/s | Message p50, s | p99, s |");
    println!("|--:|--:|---|--:|--:|--:|--:|");
    for &kbit_s in &arguments.kbit_s {
        for &loss_percent in &arguments.loss_percent {
            let link = Link {
                kbit_s,
                rtt_ms: arguments.rtt_ms,
                loss_percent,
            };
            let routes = addresses.by_ref().map(|remote_address| Route {
                link,
                local_address: arguments.address,
                remote_address,
            });
            tokio::select! {
                error = forward_packets(&device, link) => return Err(error.into()),
                result = print_rows(link, routes, arguments.trial_count) => result?,
            }
        }
    }
    Ok(())
}

/// Measures every transport on `link`, with one of `routes` per trial.
async fn print_rows(
    link: Link,
    mut routes: impl Iterator<Item = Route>,
    trial_count: u8,
) -> anyhow::Result<()> {
    let rows = Transport::value_variants().iter().map(|&transport| {
        let trials = [Workload::CatchUp, Workload::Bulk, Workload::Messages].map(|workload| {
            let routes = routes.by_ref().take(trial_count.into());
            routes
                .map(|route| workload.run_trial(transport, route))
                .collect()
        });
        (transport, trials)
    });
    for (transport, [catch_up, bulk, messages]) in rows.collect::<Vec<_>>() {
        let latencies = collect_samples(messages).await?;
        println!(
            "| {} | {}% | {transport:?} | {} | {} | {:.2} | {:.2} |",
            link.kbit_s,
            link.loss_percent,
            format_range(&collect_samples(catch_up).await?),
            format_range(&collect_samples(bulk).await?),
            get_percentile(&latencies, 50),
            get_percentile(&latencies, 99),
        );
    }
    Ok(())
}

/// Returns the sorted samples of all `trials`.
async fn collect_samples(trials: JoinSet<anyhow::Result<Vec<f64>>>) -> anyhow::Result<Vec<f64>> {
    let mut samples = Vec::new();
    for result in trials.join_all().await {
        samples.extend(result?);
    }
    samples.sort_by(f64::total_cmp);
    Ok(samples)
}

fn get_percentile(sorted_samples: &[f64], percentile: usize) -> f64 {
    sorted_samples[(sorted_samples.len() * percentile)
        .div_ceil(100)
        .saturating_sub(1)]
}

/// Formats the median, minimum and maximum.
fn format_range(sorted_samples: &[f64]) -> String {
    let [median, min, max] =
        [50, 0, 100].map(|percentile| get_percentile(sorted_samples, percentile));
    format!("{median:.2} ({min:.2}-{max:.2})")
}
