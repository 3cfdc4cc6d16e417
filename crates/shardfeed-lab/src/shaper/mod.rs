//! A user-space link shaper for byte streams: rate, delay, loss and outages.
//!
//! Each end shapes what it sends. A rate that several links share is a [`Pacer`] in the process at
//! their common end, which paces both what it writes and what it reads.

mod pacer;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::SeededRng;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::Instant;

pub use self::pacer::Pacer;
use crate::scenario::LinkProfile;

/// The unit of loss and of fair sharing: the payload of an Ethernet-sized TCP segment.
const SEGMENT_BYTES: usize = 1460;
/// The largest chunk, and the socket buffer of a link without a rate.
const BUFFER_BYTES: usize = 32 * 1024;
/// Chunks between the sender and the receiver, which bounds the modelled window.
const MAX_CHUNKS_IN_FLIGHT: usize = 1024;
/// What the loss of the last segment of a burst adds to the round trip: TCP's minimum timeout.
const TAIL_LOSS_TIMEOUT: Duration = Duration::from_millis(200);

/// How one end of a connection is shaped.
pub struct Shaping {
    /// The link's rate, delay and loss.
    pub profile: LinkProfile,
    /// A rate that this connection's sent bytes share with other connections.
    pub shared_egress: Option<Arc<Pacer>>,
    /// A rate that this connection's received bytes share with other connections.
    pub shared_ingress: Option<Arc<Pacer>>,
    /// Sorted periods in which nothing is delivered, not even a close.
    pub outages: Vec<Range<Instant>>,
    /// When this end loses its network, which closes the stream locally.
    pub reset_at: Option<Instant>,
    /// Decides which segments are lost.
    pub rng: SeededRng,
    /// Is called with the length of every received chunk.
    pub count_received: Box<dyn Fn(usize) + Send + Sync>,
    /// Is called with the length of every chunk that has been serialized.
    pub count_sent: Box<dyn Fn(usize) + Send + Sync>,
}

impl Shaping {
    /// Returns the shaping of a link that shares nothing and never fails.
    pub fn new(profile: LinkProfile, rng: SeededRng) -> Self {
        Self {
            profile,
            shared_egress: None,
            shared_ingress: None,
            outages: Vec::new(),
            reset_at: None,
            rng,
            count_received: Box::new(|_| {}),
            count_sent: Box::new(|_| {}),
        }
    }
}

/// Spawns a task that shapes `socket`, and returns the application's end.
pub fn shape_stream(
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    shaping: Shaping,
) -> DuplexStream {
    // These buffers never shrink, and a relay has thousands of them.
    let buffer_bytes = shaping
        .profile
        .kbit_s
        .map_or(BUFFER_BYTES, |rate| 2 * Pacer::new(rate).get_chunk_bytes());
    let (stream, application) = tokio::io::duplex(buffer_bytes);
    tokio::spawn(async move {
        let (mut socket_reader, mut socket_writer) = tokio::io::split(socket);
        let (application_reader, application_writer) = tokio::io::split(application);
        let (chunk_sender, chunk_receiver) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
        let egress = async {
            tokio::try_join!(
                serialize_chunks(application_reader, chunk_sender, &shaping),
                deliver_chunks(chunk_receiver, &mut socket_writer, &shaping.outages),
            )
        };
        let ingress = async {
            let mut application_writer = application_writer;
            // Whatever ends the transfer, the application sees the end of the stream and closes.
            receive_chunks(&mut socket_reader, &mut application_writer, &shaping)
                .await
                .ok();
            application_writer.shutdown().await.ok();
            std::future::pending().await
        };
        tokio::select! {
            _ = egress => {}
            () = ingress => {}
            Some(()) = async { tokio::time::sleep_until(shaping.reset_at?).await; Some(()) } => {}
        }
        wait_for_outage_end(&shaping.outages).await;
    });
    stream
}

/// Returns once the current time is in none of `outages`.
pub async fn wait_for_outage_end(outages: &[Range<Instant>]) {
    while let Some(outage) = outages
        .iter()
        .find(|outage| outage.contains(&Instant::now()))
    {
        tokio::time::sleep_until(outage.end).await;
    }
}

/// Unlike `sleep_until`, does not round a past deadline up to the timer's next millisecond.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}

/// Takes bytes from the application at the link's rate and stamps them with their arrival time.
async fn serialize_chunks(
    mut application: impl AsyncRead + Unpin,
    chunks: mpsc::Sender<(Instant, Vec<u8>)>,
    shaping: &Shaping,
) -> io::Result<()> {
    let link_pacer = shaping.profile.kbit_s.map(Pacer::new);
    let pacers: Vec<&Pacer> = link_pacer
        .iter()
        .chain(shaping.shared_egress.as_deref())
        .collect();
    let mut buffer = vec![
        0;
        pacers
            .iter()
            .map(|pacer| pacer.get_chunk_bytes())
            .min()
            .unwrap_or(BUFFER_BYTES)
    ];
    let mut rng = shaping.rng.clone();
    loop {
        let length = application.read(&mut buffer).await?;
        if length == 0 {
            return Ok(());
        }
        let sent_at = pacers
            .iter()
            .map(|pacer| pacer.reserve_bytes(length))
            .fold(Instant::now(), Instant::max);
        let delay = draw_delay(&shaping.profile, length, length < buffer.len(), &mut rng);
        chunks
            .send((sent_at + delay, buffer[..length].to_vec()))
            .await
            .map_err(io::Error::other)?;
        wait_until(sent_at).await;
        (shaping.count_sent)(length);
    }
}

/// Returns the one-way delay of a chunk. Each loss costs a round trip, and a timeout as well if no
/// later segment reveals it.
fn draw_delay(
    profile: &LinkProfile,
    length: usize,
    is_tail: bool,
    rng: &mut SeededRng,
) -> Duration {
    let round_trip = Duration::from_secs_f64(profile.rtt_ms / 1000.0);
    let loss_counts = (0..length.div_ceil(SEGMENT_BYTES)).map(|_| {
        (0..)
            .take_while(|_| rng.random_bool(profile.loss_percent / 100.0))
            .count()
    });
    let retransmission = if is_tail {
        round_trip + TAIL_LOSS_TIMEOUT
    } else {
        round_trip
    };
    round_trip / 2 + retransmission * loss_counts.max().unwrap_or(0) as u32
}

/// Writes chunks in order, so a retransmission delays everything behind it.
async fn deliver_chunks(
    mut chunks: mpsc::Receiver<(Instant, Vec<u8>)>,
    mut socket: impl AsyncWrite + Unpin,
    outages: &[Range<Instant>],
) -> io::Result<()> {
    while let Some((arrival, bytes)) = chunks.recv().await {
        wait_until(arrival).await;
        wait_for_outage_end(outages).await;
        socket.write_all(&bytes).await?;
    }
    Ok(())
}

async fn receive_chunks(
    mut socket: impl AsyncRead + Unpin,
    mut application: impl AsyncWrite + Unpin,
    shaping: &Shaping,
) -> io::Result<()> {
    let link_pacer = shaping.profile.kbit_s.map(Pacer::new);
    let pacer = shaping.shared_ingress.as_deref();
    let mut buffer = vec![
        0;
        link_pacer
            .iter()
            .chain(pacer)
            .map(Pacer::get_chunk_bytes)
            .min()
            .unwrap_or(BUFFER_BYTES)
    ];
    loop {
        let length = socket.read(&mut buffer).await?;
        if length == 0 {
            return Ok(());
        }
        if let Some(pacer) = pacer {
            wait_until(pacer.reserve_bytes(length)).await;
        }
        (shaping.count_received)(length);
        application.write_all(&buffer[..length]).await?;
    }
}
