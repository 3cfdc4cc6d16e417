//! One browser's data channel: stream 0 of an SCTP association inside DTLS (RFC 8831). Both ends
//! open that stream without negotiation.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use dimpl::{Dtls, DtlsCertificate};
use sctp_proto::{
    Association, DatagramEvent, Endpoint, EndpointConfig, Event, Payload,
    PayloadProtocolIdentifier, ServerConfig, StreamEvent, TransportConfig,
};
use shardfeed_node::runtime::BoxedStream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{sleep_until, timeout};

/// The certificate and key of every node. They are public by design: a browser insists on DTLS with a
/// known fingerprint, and no guarantee rests on it. `webrtc.js` has the certificate's SHA-256 hash.
const SHARED_CERTIFICATE: &[u8] = include_bytes!("shared-certificate.der");
const SHARED_KEY: &[u8] = include_bytes!("shared-key.der");
const STREAM_ID: u16 = 0;
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// While its send window is full, a session does not notice that the node has closed the link.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(30);
/// With its SCTP and DTLS headers, a chunk fits the DTLS library's limit of 1,150 bytes.
const MAX_CHUNK_BYTES: u32 = 1060;
const MAX_MESSAGE_BYTES: usize = 16 * 1024;
/// The limit on unacknowledged bytes, and on received bytes that the node has not read.
const WINDOW_BYTES: usize = 512 * 1024;
/// The default of one second would make a link look stalled after two losses.
const MIN_RETRANSMISSION_TIMEOUT_MS: u64 = 400;

static DTLS_CONFIG: LazyLock<Arc<dimpl::Config>> = LazyLock::new(|| {
    let config = dimpl::Config::builder().build();
    Arc::new(config.expect("the default configuration is valid"))
});

pub(super) struct Session {
    socket: Arc<UdpSocket>,
    source: SocketAddr,
    datagrams: mpsc::Receiver<Vec<u8>>,
    dtls: Dtls,
    dtls_deadline: Instant,
    dtls_buffer: Vec<u8>,
    endpoint: Endpoint,
    association: Option<Association>,
    is_open: bool,
}

impl Session {
    pub(super) fn new(
        socket: Arc<UdpSocket>,
        source: SocketAddr,
        datagrams: mpsc::Receiver<Vec<u8>>,
    ) -> Self {
        let certificate = DtlsCertificate {
            certificate: SHARED_CERTIFICATE.to_vec(),
            private_key: SHARED_KEY.to_vec(),
        };
        let (mut endpoint_config, mut server_config) = (EndpointConfig::new(), ServerConfig::new());
        endpoint_config.max_payload_size(MAX_CHUNK_BYTES);
        server_config.transport = TransportConfig::default()
            .with_max_receive_buffer_size(WINDOW_BYTES as u32)
            .with_max_num_inbound_streams(1)
            .with_rto_initial_ms(2 * MIN_RETRANSMISSION_TIMEOUT_MS)
            .with_rto_min_ms(MIN_RETRANSMISSION_TIMEOUT_MS)
            .into();
        let now = Instant::now();
        Self {
            socket,
            source,
            datagrams,
            dtls: Dtls::new_12(DTLS_CONFIG.clone(), certificate, now),
            dtls_deadline: now,
            dtls_buffer: vec![0; 2048],
            endpoint: Endpoint::new(endpoint_config.into(), Some(server_config.into())),
            association: None,
            is_open: false,
        }
    }

    /// Passes the node's end of the data channel to `handle_open`, and moves bytes until either
    /// end closes. The node's link detects a silent browser.
    pub(super) async fn run(
        &mut self,
        handle_open: impl FnOnce(BoxedStream),
    ) -> Result<Infallible> {
        let opening = async {
            self.dtls.handle_timeout(Instant::now())?;
            while !self.is_open {
                self.wait_for_input().await?;
                self.send_output().await?;
            }
            anyhow::Ok(())
        };
        (timeout(OPEN_TIMEOUT, opening).await).context("no data channel opened in time")??;
        let (node_end, own_end) = tokio::io::duplex(2 * MAX_MESSAGE_BYTES);
        handle_open(Box::new(node_end));
        let (mut reader, mut writer) = tokio::io::split(own_end);
        let (mut outgoing, mut incoming) = (vec![0; MAX_MESSAGE_BYTES], Vec::new());
        let mut blocked_deadline = Instant::now();
        loop {
            // The last datagram reaches SCTP only here, and no further input may follow it.
            self.drain_dtls().await?;
            let mut stream = self.get_stream()?;
            while incoming.is_empty()
                && let Some(message) = stream.read()?
            {
                incoming.resize(message.len(), 0);
                message.read(&mut incoming)?;
            }
            let is_window_open = stream.buffered_amount()? <= WINDOW_BYTES;
            if is_window_open {
                blocked_deadline = Instant::now() + BLOCKED_TIMEOUT;
            }
            self.send_output().await?;
            tokio::select! {
                result = self.wait_for_input() => result?,
                () = sleep_until(blocked_deadline.into()), if !is_window_open => {
                    bail!("the send window stayed full for {BLOCKED_TIMEOUT:?}")
                }
                length = writer.write(&incoming), if !incoming.is_empty() => {
                    incoming.drain(..length?);
                }
                length = reader.read(&mut outgoing), if is_window_open => {
                    let length = length?;
                    ensure!(length > 0, "the node closed the link");
                    self.get_stream()?.write(&outgoing[..length])?;
                }
            }
        }
    }

    /// Tells the browser that the session has ended.
    pub(super) async fn close(mut self) {
        if self.dtls.close().is_ok() {
            drop(self.drain_dtls().await);
        }
    }

    fn get_stream(&mut self) -> Result<sctp_proto::Stream<'_>> {
        let association = self.association.as_mut().context("no association")?;
        Ok(association.stream(STREAM_ID)?)
    }

    /// Handles one datagram or timer. It is cancellation-safe.
    async fn wait_for_input(&mut self) -> Result<()> {
        let sctp_deadline = (self.association.as_ref()).and_then(Association::poll_timeout);
        let deadline = sctp_deadline.map_or(self.dtls_deadline, |at| at.min(self.dtls_deadline));
        tokio::select! {
            datagram = self.datagrams.recv() => {
                self.dtls.handle_packet(&datagram.context("the session was evicted")?)?;
            }
            () = sleep_until(deadline.into()) => {
                self.dtls.handle_timeout(Instant::now())?;
                if let Some(association) = &mut self.association {
                    association.handle_timeout(Instant::now());
                }
            }
        }
        Ok(())
    }

    async fn send_output(&mut self) -> Result<()> {
        self.drain_dtls().await?;
        self.handle_sctp_events()?;
        while let Some(transmit) = (self.association.as_mut())
            .and_then(|association| association.poll_transmit(Instant::now()))
        {
            if let Payload::RawEncode(packets) = transmit.payload {
                for packet in packets {
                    self.dtls.send_application_data(&packet)?;
                    self.drain_dtls().await?;
                }
            }
        }
        Ok(())
    }

    /// Sends the DTLS records, and passes the decrypted packets to SCTP.
    async fn drain_dtls(&mut self) -> Result<()> {
        loop {
            match self.dtls.poll_output(&mut self.dtls_buffer) {
                dimpl::Output::Packet(datagram) => {
                    // A datagram that cannot be sent counts as lost.
                    drop(self.socket.send_to(datagram, self.source).await);
                }
                dimpl::Output::ApplicationData(packet) => {
                    let packet = packet.to_vec().into();
                    let event =
                        (self.endpoint).handle(Instant::now(), self.source, None, None, packet);
                    match (event, &mut self.association) {
                        (Some((_, DatagramEvent::NewAssociation(association))), None) => {
                            self.endpoint.reject_new_associations();
                            self.association = Some(association);
                        }
                        (Some((_, DatagramEvent::AssociationEvent(event))), Some(association)) => {
                            association.handle_event(event);
                        }
                        _ => {}
                    }
                }
                dimpl::Output::BufferTooSmall { needed } => self.dtls_buffer.resize(needed, 0),
                dimpl::Output::CloseNotify => bail!("the browser closed the connection"),
                dimpl::Output::Timeout(deadline) => {
                    self.dtls_deadline = deadline;
                    return Ok(());
                }
                _ => {}
            }
        }
    }

    fn handle_sctp_events(&mut self) -> Result<()> {
        let Some(association) = &mut self.association else {
            return Ok(());
        };
        while let Some(event) = association.poll() {
            match event {
                Event::Connected => {
                    // The stream exists already if data arrived with the handshake.
                    drop(association.open_stream(STREAM_ID, PayloadProtocolIdentifier::Binary));
                    (association.stream(STREAM_ID)?)
                        .set_default_payload_type(PayloadProtocolIdentifier::Binary)?;
                    self.is_open = true;
                }
                Event::HandshakeFailed { reason } | Event::AssociationLost { reason } => {
                    bail!("the association ended: {reason}")
                }
                Event::Stream(StreamEvent::Opened { id }) if id != STREAM_ID => {
                    bail!("the browser opened stream {id}")
                }
                Event::Stream(StreamEvent::Finished { .. } | StreamEvent::Stopped { .. }) => {
                    bail!("the browser closed the data channel")
                }
                _ => {}
            }
        }
        Ok(())
    }
}
