//! Answers or forwards a peer's query.

use shardfeed_core::{BlobId, blob::Block};
use shardfeed_sync::files::Scope;

use super::{local::LocalBlob, route::Route};
use crate::{Result, engine::RouteCommand};

/// Runs until the route closes. The only error is that the node has stopped.
pub(super) async fn handle_query(mut route: Route, scope: Scope, body: Vec<u8>) -> Result<()> {
    let mut query = open_query(&mut route, scope, body.clone()).await;
    if let Some((blob, block)) = &mut query
        && blob.read_block(*block).await.is_some()
    {
        route.send_command(RouteCommand::AcceptQuery).await?;
        return serve_requests(route, blob).await;
    }
    let intercepted =
        query.filter(|_| route.service.is_relay && !matches!(scope, Scope::Channel(_)));
    route
        .send_command(RouteCommand::ForwardQuery {
            scope,
            body,
            is_intercepted: intercepted.is_some(),
        })
        .await?;
    match intercepted {
        Some((blob, _)) => cache_responses(route, blob).await,
        None => {
            route.receive_event().await;
            Ok(())
        }
    }
}

/// Returns `None` if the query is malformed or is for a group that this device cannot read.
async fn open_query(route: &mut Route, scope: Scope, body: Vec<u8>) -> Option<(LocalBlob, Block)> {
    let mut group_id = None;
    if let Scope::Channel(_) = scope {
        let access = route
            .service
            .call_engine(move |engine| Ok(engine.find_group_access(scope)))
            .await
            .ok()??;
        route.set_group_key(&access.key);
        group_id = Some(access.group_id);
    }
    let ((blob_id, block), _) = route.decode_body::<(BlobId, Block)>(body)?;
    // The file verifies only under its own group, so no other query can obtain it.
    Some((
        LocalBlob::new(route.service.clone(), blob_id, group_id),
        block,
    ))
}

/// Answers each request with the block, or with no bytes if this device lacks it.
async fn serve_requests(mut route: Route, blob: &mut LocalBlob) -> Result<()> {
    while let Some((block, _)) = route.receive_body().await {
        let bytes = blob.read_block(block).await.unwrap_or_default();
        route
            .send_command(RouteCommand::SendResponse(
                route.encode_body(&block, &bytes),
            ))
            .await?;
    }
    Ok(())
}

/// Caches the public blocks that pass through a relay, so that the holder uploads them only once.
async fn cache_responses(mut route: Route, mut blob: LocalBlob) -> Result<()> {
    while let Some((block, bytes)) = route.receive_body().await {
        // In a resumed transfer the relay may not see the ancestors; only the requester verifies then.
        if !bytes.is_empty()
            && blob.find_missing_ancestor(block).await.is_none()
            && let Err(error) = blob.insert_block(block, &bytes).await
        {
            tracing::warn!(%error, "closing a file route");
            break;
        }
        route
            .send_command(RouteCommand::SendResponse(
                route.encode_body(&block, &bytes),
            ))
            .await?;
    }
    Ok(())
}
