//! Connects [`UrgentPush`](super::urgent_push::UrgentPush) to the links and the store.

use shardfeed_core::replica::{Origin, Replica, ReplicaError};
use shardfeed_sync::LinkId;

use super::CommunityMessage;
use super::urgent_push::{PushedRun, Watch, create_subscription};
use crate::Result;
use crate::engine::Engine;

impl Engine {
    pub(super) fn send_watch(&mut self, link: LinkId, needs_answer: bool) {
        if let Some(push) = &self.community.urgent_push
            && let Some(peer) = self.connections.get_peer(link)
        {
            let watch = push.create_watch(link, &peer.handshake_hash, needs_answer);
            self.send_community_message(link, CommunityMessage::Watch(watch));
        }
    }

    pub(super) fn handle_watch(&mut self, link: LinkId, watch: Watch) -> Result<()> {
        let needs_answer = watch.needs_answer;
        if let Some(push) = &mut self.community.urgent_push
            && let Some(peer) = self.connections.get_peer(link)
            && push.handle_watch(link, &peer.handshake_hash, watch)
        {
            self.send_missing_runs(link, true)?;
            if needs_answer {
                self.send_watch(link, false);
            }
        }
        Ok(())
    }

    pub(super) fn send_missing_runs(&mut self, link: LinkId, includes_records: bool) -> Result<()> {
        if let Some(push) = &mut self.community.urgent_push {
            let runs = push.take_runs(&mut self.app.store, link, includes_records)?;
            if !runs.is_empty() {
                self.send_community_message(link, CommunityMessage::Runs(runs));
            }
        }
        Ok(())
    }

    pub(super) fn import_runs(&mut self, link: LinkId, runs: &[PushedRun]) -> Result<()> {
        // A relay passes it on as a live entry, for the devices that it reaches only through other phones.
        let origin = match self.app.config.is_relay {
            true => Origin::Multicast(link.0),
            false => Origin::Link(link.0),
        };
        for run in runs {
            let Some(push) = &mut self.community.urgent_push else {
                return Ok(());
            };
            push.record_run(link, run);
            // Only a session with the whole topic may extend this user's own logs.
            if !push.is_run_needed(run)
                || run.author == self.app.get_user_id()
                || self.disk_probe.is_disk_full()
            {
                continue;
            }
            let (subscription, community_id) = (
                create_subscription(run.author),
                push.get_state().community_id,
            );
            match self
                .app
                .store
                .import_batch(&subscription, &run.batch, origin)
            {
                Err(error @ ReplicaError::InvalidBatch(_)) => {
                    self.reject_link(link, &error);
                    return Ok(());
                }
                result => _ = result?,
            }
            // The next run may be by an officer whom these records appoint.
            if run.author == community_id {
                self.app.invalidate_community_state(community_id);
                self.update_community_links()?;
            }
        }
        Ok(())
    }
}
