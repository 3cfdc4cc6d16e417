//! Uploading, fetching and serving files. Each transfer is a task with its own disk access; the
//! engine only routes its messages.

mod cleanup;
mod fetch;
mod local;
mod prefetch;
mod reader;
mod route;
mod serve;
mod writer;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::SystemTime,
};

use serde::Deserialize;
use shardfeed_core::{BlobId, GroupId, UserId};
use shardfeed_store::BlobStore;
use shardfeed_sync::files::{RouteEvent, RouteId};
use tokio::sync::mpsc;

use self::{fetch::Fetcher, prefetch::Prefetcher, route::Route};
pub use self::{reader::BlobReader, writer::BlobWriter};
use super::driver::{Request, run_blocking, submit_call};
use crate::{App, Error, Node, Result, app::groups::GroupState, engine::Engine};

/// The default of [`NodeConfig::blob_cache_bytes`](crate::NodeConfig::blob_cache_bytes).
pub const DEFAULT_BLOB_CACHE_BYTES: u64 = 2 << 30;

/// Where to look for a file. Both fields are optional.
#[derive(Debug, Clone, Copy, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct BlobLocation {
    /// The group of a private file. By default it is determined from the id.
    #[param(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// Who published a public file. Without it the search is a broadcast, which relays rate-limit.
    #[param(value_type = Option<String>)]
    pub author: Option<UserId>,
}

impl Node {
    /// Starts the upload of a public file, or of a private file of `group_id`.
    pub async fn create_blob(&self, group_id: Option<GroupId>) -> Result<BlobWriter> {
        if let Some(group_id) = group_id {
            self.call(move |app| app.derive_file_key(group_id)).await?;
        }
        BlobWriter::start(self.blobs.clone(), group_id).await
    }

    /// Opens a file. Whatever is not on this device is fetched from peers as it is read.
    pub async fn open_blob(
        &self,
        blob_id: BlobId,
        mut location: BlobLocation,
    ) -> Result<BlobReader> {
        if location.group_id.is_none() {
            let mut group_ids = self
                .list_groups()
                .await?
                .into_iter()
                .map(|group| group.group_id);
            location.group_id = group_ids.find(|group_id| blob_id.is_in_group(*group_id));
        }
        if let Some(group_id) = location
            .group_id
            .filter(|group_id| !blob_id.is_in_group(*group_id))
        {
            return Err(Error::NotFound(format!(
                "blob {blob_id} is not a file of group {group_id}"
            )));
        }
        BlobReader::open(
            &self.blobs,
            blob_id,
            Fetcher::new(self.blobs.clone(), location),
        )
        .await
    }

    /// Deletes this device's copy of a file. Copies that peers have fetched remain.
    pub async fn delete_blob(&self, blob_id: BlobId) -> Result<()> {
        let is_deleted = self
            .blobs
            .call_store(move |store| store.delete_blob(blob_id))
            .await??;
        is_deleted
            .then_some(())
            .ok_or_else(|| Error::NotFound(format!("blob {blob_id} is not on this device")))
    }

    /// Returns the disk space that fetched files use.
    pub async fn get_blob_cache_bytes(&self) -> Result<u64> {
        self.blobs.call_store(BlobStore::get_cache_bytes).await
    }
}

/// What all transfers of a node share.
#[derive(Debug)]
pub(crate) struct BlobService {
    store: Arc<BlobStore>,
    is_relay: bool,
    prefetcher: Prefetcher,
    /// Weak, so that a transfer does not keep the node running.
    requests: mpsc::WeakSender<Request>,
    routes: Mutex<BTreeMap<RouteId, mpsc::Sender<RouteEvent>>>,
}

impl BlobService {
    pub(super) fn new(
        store: BlobStore,
        is_relay: bool,
        requests: mpsc::WeakSender<Request>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: Arc::new(store),
            is_relay,
            prefetcher: Prefetcher::new(),
            requests,
            routes: Mutex::default(),
        })
    }

    /// Runs `operation` on the blocking pool.
    pub(crate) async fn call_store<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&BlobStore) -> T + Send + 'static,
    ) -> Result<T> {
        let store = self.store.clone();
        run_blocking(move || operation(&store))
            .await
            .ok_or(Error::Stopped)
    }

    /// Delivers an engine event to its route's task, or starts the task for a new query.
    pub(super) fn handle_route_event(self: &Arc<Self>, id: RouteId, event: RouteEvent) {
        if let RouteEvent::Query(scope, body) = event {
            tokio::spawn(serve::handle_query(
                Route::register(self.clone(), id),
                scope,
                body,
            ));
            return;
        }
        let mut routes = self.lock_routes();
        if event == RouteEvent::Closed
            || routes
                .get(&id)
                .is_some_and(|route| route.try_send(event).is_err())
        {
            routes.remove(&id);
        }
    }

    /// Evicts a group's files if the user has left it.
    pub(super) fn handle_group_change(self: &Arc<Self>, group_id: GroupId) {
        let service = self.clone();
        tokio::spawn(async move {
            let group = service.call_app(move |app| app.get_group(group_id)).await;
            if group.is_ok_and(|group| group.state == GroupState::Left)
                && let Ok(Err(error)) = service
                    .call_store(move |store| store.evict_group(group_id))
                    .await
            {
                tracing::warn!(%error, "cannot evict the files of a group");
            }
        });
    }

    /// Deletes the files of a deleted entry.
    pub(super) fn handle_deletion(self: &Arc<Self>, author: UserId, blob_ids: Vec<BlobId>) {
        let deletion = self
            .clone()
            .delete_attachments(author, blob_ids, SystemTime::now());
        tokio::spawn(async {
            if let Err(error) = deletion.await {
                tracing::warn!(%error, "cannot delete the files of a deleted entry");
            }
        });
    }

    /// Ends the task of every route, because the engine has stopped.
    pub(super) fn close_routes(&self) {
        self.lock_routes().clear();
    }

    async fn call_engine<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        submit_call(&self.requests.upgrade().ok_or(Error::Stopped)?, operation).await
    }

    async fn call_app<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut App) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call_engine(|engine| engine.call(operation)).await
    }

    fn lock_routes(&self) -> MutexGuard<'_, BTreeMap<RouteId, mpsc::Sender<RouteEvent>>> {
        self.routes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
