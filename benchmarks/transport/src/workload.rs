//! The three measurements. In each, the server sends and the client receives.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::time::{Instant, timeout};

use crate::link::Link;
use crate::transport::{Route, StreamPair, Streams, Transport};

/// What a device without a LAN takes from its relay after six hours.
const CATCH_UP_BYTES: usize = 600_000;
const TRANSFER_DURATION: Duration = Duration::from_secs(30);
const TRIAL_TIMEOUT: Duration = Duration::from_secs(300);
const BULK_FRAME_BYTES: usize = 1000;
/// Bulk frames are written and acknowledged in batches of this many.
const BATCH_FRAME_COUNT: usize = 4;
const BATCH_BYTES: usize = BATCH_FRAME_COUNT * BULK_FRAME_BYTES;
const MESSAGE_BYTES: usize = 200;
const MESSAGE_INTERVAL: Duration = Duration::from_millis(100);
const MESSAGE_COUNT: usize = 300;
/// Every byte of a frame has the value of its kind.
const BULK_BYTE: u8 = 1;
const MESSAGE_BYTE: u8 = 2;

#[derive(Debug, Clone, Copy)]
pub enum Workload {
    /// The seconds from the dial to the last byte of a catch-up.
    CatchUp,
    /// The Mbit/s of an unlimited transfer.
    Bulk,
    /// The one-way seconds of each small message beside a transfer.
    Messages,
}

impl Workload {
    /// Returns the samples of one trial on a new connection.
    pub async fn run_trial(self, transport: Transport, route: Route) -> anyhow::Result<Vec<f64>> {
        let start = Instant::now();
        let trial = async {
            let streams = transport.open_streams(route).await?;
            Ok(match self {
                Self::CatchUp => {
                    transfer_bytes(streams.bulk, CATCH_UP_BYTES, &mut 0).await?;
                    vec![start.elapsed().as_secs_f64()]
                }
                Self::Bulk => {
                    let mut received_bytes = 0;
                    let transfer = transfer_bytes(streams.bulk, usize::MAX, &mut received_bytes);
                    timeout(TRANSFER_DURATION, transfer)
                        .await
                        .ok()
                        .transpose()?;
                    vec![received_bytes as f64 * 8e-6 / TRANSFER_DURATION.as_secs_f64()]
                }
                Self::Messages => measure_latencies(streams, route.link).await?,
            })
        };
        timeout(TRIAL_TIMEOUT, trial)
            .await
            .with_context(|| format!("{self:?} on {transport:?} timed out"))?
    }
}

/// Sends bulk frames until `received_bytes` reaches `total_bytes`.
async fn transfer_bytes(
    mut streams: StreamPair,
    total_bytes: usize,
    received_bytes: &mut usize,
) -> anyhow::Result<()> {
    let send = async {
        let mut source = tokio::io::repeat(BULK_BYTE).take(total_bytes as u64);
        anyhow::Ok(tokio::io::copy(&mut source, &mut streams.server).await?)
    };
    let receive = async {
        while *received_bytes < total_bytes {
            read_frame(&mut streams.client).await?;
            *received_bytes += BULK_FRAME_BYTES;
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}

/// Reads and checks one frame, and returns its kind.
async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<u8> {
    let (kind, mut buffer) = (stream.read_u8().await?, [0; BULK_FRAME_BYTES]);
    let length = if kind == MESSAGE_BYTE {
        MESSAGE_BYTES
    } else {
        BULK_FRAME_BYTES
    };
    let body = &mut buffer[1..length];
    stream.read_exact(body).await?;
    ensure!(body.iter().all(|&byte| byte == kind), "a frame is corrupt");
    Ok(kind)
}

/// Messages take the urgent stream if there is one, and otherwise share the bulk stream.
async fn measure_latencies(streams: Streams, link: Link) -> anyhow::Result<Vec<f64>> {
    let StreamPair { mut client, server } = streams.bulk;
    let (urgent_client, urgent_server) = streams
        .urgent
        .map(|pair| (pair.client, pair.server))
        .unzip();
    let start = Instant::now();
    tokio::select! {
        Err(error) = send_frames(server, urgent_server, link, start) => Err(error),
        latencies = receive_frames(&mut client, start) => latencies,
        Some(latencies) = async { Some(receive_frames(&mut urgent_client?, start).await) } => latencies,
    }
}

/// Sends a message at each interval from `start`. Like a node's link layer, it limits the
/// unacknowledged bulk data, here to twice the bandwidth-delay product.
async fn send_frames<S: AsyncRead + AsyncWrite + Unpin>(
    bulk: S,
    mut urgent: Option<S>,
    link: Link,
    start: Instant,
) -> anyhow::Result<()> {
    let (mut reader, mut writer) = split(bulk);
    let window_bytes = 2.0 * link.get_bytes_per_second() * link.get_round_trip().as_secs_f64();
    let mut credit_count = (window_bytes as usize).div_ceil(BATCH_BYTES);
    let mut interval = tokio::time::interval_at(start, MESSAGE_INTERVAL);
    loop {
        tokio::select! {
            biased;
            _ = interval.tick() => match &mut urgent {
                Some(urgent) => urgent.write_all(&[MESSAGE_BYTE; MESSAGE_BYTES]).await?,
                None => writer.write_all(&[MESSAGE_BYTE; MESSAGE_BYTES]).await?,
            },
            () = std::future::ready(()), if credit_count > 0 => {
                writer.write_all(&[BULK_BYTE; BATCH_BYTES]).await?;
                credit_count -= 1;
            }
            acknowledgement = reader.read_u8() => credit_count += usize::from(acknowledgement?),
        }
    }
}

/// Acknowledges bulk frames until all messages have arrived, and returns their latencies.
async fn receive_frames(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    start: Instant,
) -> anyhow::Result<Vec<f64>> {
    let (mut latencies, mut bulk_frame_count) = (Vec::new(), 0);
    while latencies.len() < MESSAGE_COUNT {
        if read_frame(stream).await? == MESSAGE_BYTE {
            let due_at = start + MESSAGE_INTERVAL * latencies.len() as u32;
            latencies.push(due_at.elapsed().as_secs_f64());
        } else {
            bulk_frame_count += 1;
            if bulk_frame_count % BATCH_FRAME_COUNT == 0 {
                stream.write_u8(1).await?;
            }
        }
    }
    Ok(latencies)
}
