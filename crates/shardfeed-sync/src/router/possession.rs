//! Declaring private channels with proofs of possession.
//!
//! A proof is bound to one link. A forwarder that holds no key asks the subscribers below it for a
//! proof bound to its own uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use shardfeed_core::Hash;

use super::keys::{ChannelName, Possession, Tag};
use super::limits::{MAX_CHANNELS_PER_FRAME, MAX_HOP_COUNT};
use super::resume::TableChange;
use super::wire::{Alias, Frame};
use super::{ChannelId, Router};
use crate::LinkId;

const PROOF_RETRY_INTERVAL: Duration = Duration::from_secs(3);

impl Router {
    pub(super) fn declare_private_channels(&mut self, link: LinkId, channels: &[(ChannelId, Tag)]) {
        let Some(uplink) = self.uplinks.get_mut(link) else {
            return;
        };
        let parent = &self.neighbours[&uplink.link];
        if self.topology.accepts_vouching(uplink.link) {
            for chunk in channels.chunks(MAX_CHANNELS_PER_FRAME) {
                self.send_declaration(link, chunk.iter().map(|(_, tag)| *tag).collect(), None);
            }
            return;
        }
        let ids: Vec<ChannelId> = channels
            .iter()
            .map(|(id, _)| *id)
            .filter(|id| self.channels[*id].local.is_some() || uplink.awaiting_proof.insert(*id))
            .collect();
        if !uplink.awaiting_proof.is_empty() {
            uplink
                .proof_retry_at
                .get_or_insert(self.now + PROOF_RETRY_INTERVAL);
        }
        let binding = parent.binding;
        for chunk in ids.chunks(MAX_CHANNELS_PER_FRAME) {
            if let Some((tags, proof)) = self.collect_proofs(binding, 0, chunk) {
                self.send_declaration(link, tags, Some(proof));
            }
        }
    }

    pub(super) fn handle_proof_request(
        &mut self,
        link: LinkId,
        binding: Hash,
        hop_count: u8,
        aliases: &[Alias],
    ) {
        let ids: Vec<ChannelId> = aliases
            .iter()
            .filter_map(|alias| self.resolve_uplink_alias(link, *alias))
            .collect();
        if hop_count < MAX_HOP_COUNT
            && let Some((tags, proof)) = self.collect_proofs(binding, hop_count + 1, &ids)
        {
            self.outbox.send_control(
                link,
                &Frame::Proof {
                    binding,
                    tags,
                    proof,
                },
            );
        }
    }

    pub(super) fn handle_proof(
        &mut self,
        link: LinkId,
        binding: Hash,
        tags: Vec<Tag>,
        proof: Possession,
    ) {
        let child = self.get_neighbour_mut(link);
        let Some(remaining_count) = child.expected_proof_count.checked_sub(tags.len().max(1))
        else {
            return;
        };
        child.expected_proof_count = remaining_count;
        let Some(parent) = self.get_uplink_link() else {
            return;
        };
        if binding != self.neighbours[&parent].binding {
            self.outbox.send_control(
                parent,
                &Frame::Proof {
                    binding,
                    tags,
                    proof,
                },
            );
        } else if proof.is_valid(&binding, &tags) {
            self.send_declaration(parent, tags, Some(proof));
        }
    }

    /// Proves the locally subscribed channels among `ids` and asks children for the others.
    fn collect_proofs(
        &mut self,
        binding: Hash,
        hop_count: u8,
        ids: &[ChannelId],
    ) -> Option<(Vec<Tag>, Possession)> {
        let mut local_channels = Vec::new();
        let mut requests: BTreeMap<LinkId, Vec<Alias>> = BTreeMap::new();
        for channel in ids.iter().filter_map(|id| self.channels.get(*id)) {
            let ChannelName::Private(tag) = channel.name else {
                continue;
            };
            if let Some(key) = channel.get_key() {
                local_channels.push((tag, key.clone()));
            } else if let Some((link, alias)) = channel.state.iter_links().choose(&mut self.rng) {
                requests.entry(link).or_default().push(alias);
            }
        }
        for (link, aliases) in requests {
            self.get_neighbour_mut(link).expected_proof_count += aliases.len();
            self.outbox.send_control(
                link,
                &Frame::ProofRequest {
                    binding,
                    hop_count,
                    aliases,
                },
            );
        }
        let tags: Vec<Tag> = local_channels.iter().map(|(tag, _)| *tag).collect();
        (!tags.is_empty()).then(|| {
            (
                tags,
                Possession::prove(&binding, &local_channels, &mut self.rng),
            )
        })
    }

    /// Declares those of `tags` that have subscribers and no alias yet.
    fn send_declaration(&mut self, link: LinkId, tags: Vec<Tag>, proof: Option<Possession>) {
        let Some(uplink) = self
            .uplinks
            .get_mut(link)
            .filter(|uplink| !uplink.is_resuming)
        else {
            return;
        };
        let assign_alias = |tag| {
            let id = (self.channels.find_id(&ChannelName::Private(tag)))
                .filter(|id| uplink.get_alias(*id).is_none());
            (id.map(|id| uplink.allocate_alias(id)), tag)
        };
        let channels: Vec<_> = tags.into_iter().map(assign_alias).collect();
        if channels.iter().any(|(alias, _)| alias.is_some()) {
            self.outbox
                .send_control(link, &Frame::DeclarePrivate { channels, proof });
            self.schedule_save(link, TableChange::Aliases);
        }
    }
}
