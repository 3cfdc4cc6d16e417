//! Packet-level links with a rate, a drop-tail queue, delay and random loss.
//!
//! A TUN device returns each packet with its addresses swapped, which leaves the checksums valid.
//! A connection to any other address of its network thus reaches this process, and each such
//! address has a link of its own.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use shardfeed_lab::scenario::LinkProfile;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tun_rs::{AsyncDevice, DeviceBuilder};

const MTU: u16 = 1500;
const PREFIX_LENGTH: u8 = 16;
/// Large enough that the device itself drops nothing while this process is descheduled.
const DEVICE_QUEUE_LENGTH: u32 = 30_000;
/// A packet that would wait longer for its transmission is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The first byte of an IPv4 header without options.
const IPV4_HEADER_START: u8 = 0x45;

/// The parameters of a link, each way.
#[derive(Debug, Clone, Copy)]
pub struct Link {
    pub kbit_s: u32,
    pub rtt_ms: u32,
    pub loss_percent: u8,
}

impl Link {
    pub fn get_bytes_per_second(self) -> f64 {
        f64::from(self.kbit_s) * 125.0
    }

    pub fn get_round_trip(self) -> Duration {
        Duration::from_millis(self.rtt_ms.into())
    }
}

impl From<Link> for LinkProfile {
    fn from(link: Link) -> Self {
        Self {
            kbit_s: Some(link.kbit_s.into()),
            rtt_ms: link.rtt_ms.into(),
            loss_percent: link.loss_percent.into(),
        }
    }
}

pub fn create_device(address: Ipv4Addr) -> anyhow::Result<Arc<AsyncDevice>> {
    let builder = DeviceBuilder::new()
        .ipv4(address, PREFIX_LENGTH, None)
        .mtu(MTU);
    let device = builder
        .build_async()
        .context("cannot create a TUN device; run under `sudo unshare --net`")?;
    device.set_tx_queue_len(DEVICE_QUEUE_LENGTH)?;
    Ok(Arc::new(device))
}

/// Carries the packets of `device` over links like `link` until the device fails.
pub async fn forward_packets(device: &Arc<AsyncDevice>, link: Link) -> std::io::Error {
    let (mut directions, mut buffer) = (HashMap::new(), [0; MTU as usize]);
    loop {
        let mut packet = match device.recv(&mut buffer).await {
            Ok(length @ 24..) if buffer[0] == IPV4_HEADER_START => buffer[..length].to_vec(),
            Ok(_) => continue,
            Err(error) => return error,
        };
        // The destination address and the two ports identify one direction of a connection.
        let (idle_at, deliveries) = directions
            .entry(packet[16..24].to_vec())
            .or_insert_with(|| (Instant::now(), spawn_delay_line(device.clone())));
        let now = Instant::now();
        if *idle_at > now + MAX_QUEUE_DELAY {
            continue;
        }
        let transmission =
            Duration::from_secs_f64(packet.len() as f64 / link.get_bytes_per_second());
        *idle_at = now.max(*idle_at) + transmission;
        if !rand::random_ratio(link.loss_percent.into(), 100) {
            packet[12..20].rotate_left(4);
            deliveries
                .send((*idle_at + link.get_round_trip() / 2, packet))
                .ok();
        }
    }
}

/// Returns a queue whose packets are written to `device` at their times, in order.
fn spawn_delay_line(device: Arc<AsyncDevice>) -> mpsc::UnboundedSender<(Instant, Vec<u8>)> {
    let (sender, mut receiver) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((arrival, packet)) = receiver.recv().await {
            if arrival > Instant::now() {
                tokio::time::sleep_until(arrival).await;
            }
            device.send(&packet).await?;
        }
        std::io::Result::Ok(())
    });
    sender
}
