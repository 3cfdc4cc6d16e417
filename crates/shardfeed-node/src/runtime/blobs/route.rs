//! A task's handle to one route, and the bodies that requester and holder exchange on it.

use std::sync::Arc;

use serde::{Serialize, de::DeserializeOwned};
use shardfeed_core::{
    Secret,
    codec::{Reader, decode_value, encode_value, write_bytes},
    crypto::{open_deterministic, seal_deterministic},
};
use shardfeed_sync::files::{MAX_WINDOW, RouteEvent, RouteId};
use tokio::{runtime::Handle, sync::mpsc};

use super::BlobService;
use crate::{Result, engine::RouteCommand};

/// Dropping it closes the route.
pub(super) struct Route {
    pub(super) service: Arc<BlobService>,
    id: RouteId,
    events: mpsc::Receiver<RouteEvent>,
    /// Seals every body of a private transfer.
    key: Option<Secret>,
    runtime: Handle,
}

impl Route {
    pub(super) fn register(service: Arc<BlobService>, id: RouteId) -> Self {
        let (sender, events) = mpsc::channel(MAX_WINDOW);
        service.lock_routes().insert(id, sender);
        Self {
            service,
            id,
            events,
            key: None,
            runtime: Handle::current(),
        }
    }

    /// Derives a key for this route alone, so that forwarders cannot match two transfers of a file.
    pub(super) fn set_group_key(&mut self, key: &Secret) {
        self.key = Some(key.derive_secret("file route key", &self.id.0));
    }

    pub(super) async fn send_command(&self, command: RouteCommand) -> Result<()> {
        send_command(self.service.clone(), self.id, command).await
    }

    /// Returns `None` once the route has closed.
    pub(super) async fn receive_event(&mut self) -> Option<RouteEvent> {
        self.events.recv().await
    }

    /// Returns the next body, or `None` if the route has closed or the body is invalid.
    pub(super) async fn receive_body<T: DeserializeOwned>(&mut self) -> Option<(T, Vec<u8>)> {
        match self.receive_event().await? {
            RouteEvent::Message(body) => self.decode_body(body),
            _ => None,
        }
    }

    /// Encodes a value followed by the bytes of a block, if any.
    pub(super) fn encode_body(&self, value: &impl Serialize, block_bytes: &[u8]) -> Vec<u8> {
        let mut body = Vec::new();
        write_bytes(&mut body, &encode_value(value));
        body.extend_from_slice(block_bytes);
        match &self.key {
            Some(key) => seal_deterministic(key, &[], &body),
            None => body,
        }
    }

    pub(super) fn decode_body<T: DeserializeOwned>(
        &self,
        mut body: Vec<u8>,
    ) -> Option<(T, Vec<u8>)> {
        if let Some(key) = &self.key {
            body = open_deterministic(key, &[], &body).ok()?;
        }
        let mut reader = Reader::new(&body);
        let value = reader
            .read_bytes("file body value length", body.len())
            .and_then(decode_value)
            .ok()?;
        Some((value, reader.read_remaining().to_vec()))
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.service.lock_routes().remove(&self.id);
        self.runtime.spawn(send_command(
            self.service.clone(),
            self.id,
            RouteCommand::Close,
        ));
    }
}

async fn send_command(service: Arc<BlobService>, id: RouteId, command: RouteCommand) -> Result<()> {
    service
        .call_engine(move |engine| {
            engine.handle_route_command(id, command);
            Ok(())
        })
        .await
}
