//! The channels that children declare.

use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Subscription};

use super::channel::PortId;
use super::keys::{ChannelName, Possession, Tag};
use super::limits::{
    MAX_CHANNEL_COUNT, MAX_CHANNELS_PER_LINK, MAX_CHANNELS_PER_TRUSTED_LINK,
    MAX_SUBSCRIPTION_BYTES, SUBSCRIPTION_BYTES_PER_CHANNEL,
};
use super::resume::TableChange;
use super::wire::{Alias, Frame};
use super::{ChannelId, Router, RouterError};
use crate::LinkId;

fn hash_declaration(binding: &Hash, tags: &[Tag], proof: &Possession) -> Hash {
    compute_hash(
        "verified declaration",
        &[&binding.0, &encode_value(proof), tags.as_flattened()],
    )
}

/// Returns the hash of the first declaration in `messages`, if its proof is valid for `binding`.
fn verify_first_declaration(binding: &Hash, messages: &[Vec<u8>]) -> Option<Hash> {
    for mut bytes in messages.iter().map(Vec::as_slice) {
        while !bytes.is_empty() {
            let (frame, remaining) = Frame::decode(bytes).ok()?;
            if let Frame::DeclarePrivate { channels, proof } = frame {
                let tags = Vec::from_iter(channels.iter().map(|(_, tag)| *tag));
                let proof = proof.filter(|proof| proof.is_valid(binding, &tags))?;
                return Some(hash_declaration(binding, &tags, &proof));
            }
            bytes = remaining;
        }
    }
    None
}

impl Router {
    /// Returns a function that any thread may run on the unhandled messages of `link`. It verifies the
    /// proof of their first declaration. Pass its result to [`Self::set_verified_declaration`].
    pub fn create_declaration_verifier(
        &self,
        link: LinkId,
    ) -> Option<impl Fn(&[Vec<u8>]) -> Option<Hash> + Send + Sync + use<>> {
        let binding = self.neighbours.get(&link)?.binding;
        Some(move |messages: &[Vec<u8>]| verify_first_declaration(&binding, messages))
    }

    /// Spares [`Self::handle_message`] the verification of that declaration.
    pub fn set_verified_declaration(&mut self, link: LinkId, declaration: Option<Hash>) {
        if let Some(neighbour) = self.neighbours.get_mut(&link) {
            neighbour.verified_declaration = declaration;
        }
    }

    pub(super) fn handle_private_declaration(
        &mut self,
        link: LinkId,
        channels: Vec<(Option<Alias>, Tag)>,
        proof: Option<Possession>,
    ) -> Result<(), RouterError> {
        let neighbour = &self.neighbours[&link];
        if !neighbour.is_trusted() {
            let tags: Vec<Tag> = channels.iter().map(|(_, tag)| *tag).collect();
            let binding = &neighbour.binding;
            let is_valid = |proof: Possession| {
                neighbour.verified_declaration == Some(hash_declaration(binding, &tags, &proof))
                    || proof.is_valid(binding, &tags)
            };
            if !proof.is_some_and(is_valid) {
                return Err(RouterError::InvalidProof);
            }
        }
        self.schedule_save(link, TableChange::Aliases);
        for (alias, tag) in channels {
            if let Some(alias) = alias {
                self.add_alias(link, alias, ChannelName::Private(tag))?;
            }
        }
        Ok(())
    }

    pub(super) fn handle_public_declaration(
        &mut self,
        link: LinkId,
        alias: Alias,
        subscription: Subscription,
    ) -> Result<(), RouterError> {
        if !is_forwardable(&subscription) {
            return Err(RouterError::InvalidSubscription);
        }
        self.schedule_save(link, TableChange::Aliases);
        self.add_alias(link, alias, ChannelName::Public(Box::new(subscription)))
    }

    pub(super) fn add_alias(
        &mut self,
        link: LinkId,
        alias: Alias,
        name: ChannelName,
    ) -> Result<(), RouterError> {
        let is_table_full = self.channels.count_channels() >= MAX_CHANNEL_COUNT
            && self.channels.find_id(&name).is_none();
        let neighbour = self.get_neighbour_mut(link);
        if neighbour.aliases.contains_key(&alias) {
            return Err(RouterError::DuplicateAlias(alias));
        }
        let limit = match neighbour.is_trusted() {
            true => MAX_CHANNELS_PER_TRUSTED_LINK,
            false if is_table_full => 0,
            false => MAX_CHANNELS_PER_LINK,
        };
        let channel_charge = neighbour.channel_charge + compute_charge(&name);
        if channel_charge > limit {
            // The link stays up, because the neighbour may only be forwarding for the culprit.
            if !std::mem::replace(&mut neighbour.has_exceeded_channel_limit, true) {
                tracing::warn!(
                    link = link.0,
                    limit,
                    "neighbour declared more channels than the limit; ignoring the excess"
                );
            }
            return Ok(());
        }
        neighbour.channel_charge = channel_charge;
        neighbour.saved.discard_child_table();
        let (id, channel) = self.channels.intern_channel(name);
        channel.alias_count += 1;
        self.get_neighbour_mut(link).aliases.insert(alias, id);
        Ok(())
    }

    pub(super) fn remove_alias(&mut self, link: LinkId, alias: Alias) {
        let Some(id) = self.get_neighbour_mut(link).aliases.remove(&alias) else {
            return;
        };
        let Some(channel) = self.channels.get_mut(id) else {
            return;
        };
        channel.alias_count -= 1;
        channel.state.remove_port(PortId::Link(link));
        channel
            .solicitations
            .retain(|(child, _)| *child != Some(link));
        let charge = compute_charge(&channel.name);
        self.get_neighbour_mut(link).channel_charge -= charge;
        self.handle_membership_change(id);
    }

    pub(super) fn remove_all_aliases(&mut self, link: LinkId) {
        while let Some((&alias, _)) = self.neighbours[&link].aliases.first_key_value() {
            self.remove_alias(link, alias);
        }
    }

    /// Reacts to a port that was added or removed.
    pub(super) fn handle_membership_change(&mut self, id: ChannelId) {
        let Some(channel) = self.channels.get(id) else {
            return;
        };
        self.unmatched
            .extend(channel.name.as_subscription().cloned());
        let has_ports = channel.state.count_ports() > 0;
        if channel.local.is_none() && channel.alias_count == 0 {
            self.channels.remove_channel(id);
        } else {
            self.channels.request_evaluation(self.now, id);
        }
        if !has_ports {
            self.withdraw_channel(id);
        }
    }
}

/// Whether a subscription may be declared as a public channel.
pub(super) fn is_forwardable(subscription: &Subscription) -> bool {
    subscription.topic.is_public() && encode_value(subscription).len() <= MAX_SUBSCRIPTION_BYTES
}

fn compute_charge(name: &ChannelName) -> usize {
    1 + name.as_subscription().map_or(0, |subscription| {
        encode_value(subscription).len() / SUBSCRIPTION_BYTES_PER_CHANNEL
    })
}
