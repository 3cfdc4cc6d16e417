//! Entries of membership logs that are no operations.
//!
//! They reach mirrors and outlast a purge, like operations, but never affect a roster. No operation
//! names one as a predecessor, so releases that skip them compute the same roster.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::{Attestation, Membership};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::tree::LeafSpec;
use shardfeed_core::{GroupId, Hash, LogId, Topic};
use shardfeed_store::LogKind;

use crate::app::membership::MAX_CUT_OFFS;
use crate::{App, Result};

/// The first byte of an annotation. That of an operation is its version.
const ANNOTATION_TAG: u8 = 0x80;
/// Keeps a [`DepartureState`] within an entry.
const MAX_ENDED_GROUP_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
enum Annotation {
    /// The invitation of the author's user.
    Invitation(Box<Attestation>),
    Departure(DepartureState),
}

/// What a device held of a direct conversation when its user left.
#[derive(Serialize, Deserialize)]
pub(in crate::app) struct DepartureState {
    /// The last sequence of each of the partner's message logs.
    sequences: BTreeMap<LogId, u64>,
    /// [`compute_group_tag`] of the conversation's other groups that had ended.
    ended_group_tags: BTreeSet<Hash>,
}

/// A mirror of `group_id` must not learn `duplicate_chat_id`.
fn compute_group_tag(group_id: GroupId, duplicate_chat_id: GroupId) -> Hash {
    compute_hash(
        "shardfeed v1 ended twin",
        &[&group_id.0, &duplicate_chat_id.0],
    )
}

impl DepartureState {
    pub(in crate::app) fn get_held_sequence(&self, log_id: &LogId) -> u64 {
        self.sequences.get(log_id).copied().unwrap_or(0)
    }

    /// Whether `duplicate_chat_id` had ended at the departure from `group_id`.
    pub(in crate::app) fn has_ended(&self, group_id: GroupId, duplicate_chat_id: GroupId) -> bool {
        (self.ended_group_tags).contains(&compute_group_tag(group_id, duplicate_chat_id))
    }
}

impl App {
    /// Called when this device signs an invitation. A mirror needs this user's own to show a former
    /// member how the invitee descends from its roster.
    pub(in crate::app) fn record_own_invitation(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if record.get_partner().is_none()
            && let Some(invitation) = record.invitation.clone()
            && (self.find_recorded_invitation(group_id, record.membership)?).is_none()
        {
            self.append_annotation(group_id, &Annotation::Invitation(invitation))?;
        }
        Ok(())
    }

    /// Returns the unverified invitation that a device of `membership` has recorded.
    pub(in crate::app) fn find_recorded_invitation(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Option<Attestation>> {
        let mut annotations = self.list_annotations(group_id, membership)?.into_iter();
        Ok(annotations.find_map(|annotation| match annotation {
            Annotation::Invitation(invitation) => Some(*invitation),
            Annotation::Departure(_) => None,
        }))
    }

    /// Called before a departure. It does nothing outside a direct conversation, and on a device that
    /// has not joined or has purged its copy.
    pub(in crate::app) fn record_departure_state(&mut self, group_id: GroupId) -> Result<()> {
        let Some(partner) = self.get_stored_group(group_id)?.get_partner() else {
            return Ok(());
        };
        if self.get_stored_group(group_id)?.keys.is_empty()
            || self.read_progress(group_id)?.is_complete
        {
            return Ok(());
        }
        let logs = self.list_message_logs(group_id, partner)?;
        let duplicate_chats = self
            .groups
            .registry
            .iter()
            .filter(|(duplicate_chat_id, record)| {
                *duplicate_chat_id != group_id
                    && record.get_partner() == Some(partner)
                    && record.has_ended()
            });
        let state = DepartureState {
            sequences: (logs.iter().take(MAX_CUT_OFFS))
                .map(|log| (log.head.log_id, log.head.sequence))
                .collect(),
            ended_group_tags: (duplicate_chats.take(MAX_ENDED_GROUP_COUNT))
                .map(|(duplicate_chat_id, _)| compute_group_tag(group_id, duplicate_chat_id))
                .collect(),
        };
        self.append_annotation(group_id, &Annotation::Departure(state))
    }

    /// Lists what the devices of `membership` have recorded with [`Self::record_departure_state`].
    pub(in crate::app) fn list_departure_states(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Vec<DepartureState>> {
        let annotations = self.list_annotations(group_id, membership)?.into_iter();
        let states = annotations.filter_map(|annotation| match annotation {
            Annotation::Departure(state) => Some(state),
            Annotation::Invitation(_) => None,
        });
        Ok(states.collect())
    }

    fn append_annotation(&mut self, group_id: GroupId, annotation: &Annotation) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let spec = LeafSpec::for_membership(group_id, &record.descriptor.derive_announcement_key())
            .with_instance(record.membership.admission);
        let body = encode_value(&(ANNOTATION_TAG, annotation));
        self.append_entries(&spec, EntryKind::Content, &[body])
            .map(drop)
    }

    fn list_annotations(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Vec<Annotation>> {
        let mut annotations = Vec::new();
        for log in (self.store).list_author_logs(&Topic::Group(group_id), &membership.user_id)? {
            if log.kind != LogKind::Membership
                || self.get_log_author(&log)?.membership != membership
            {
                continue;
            }
            for entry in self.store.read_entries(log.key, 1..=log.head.sequence)? {
                if let Ok((_, [ANNOTATION_TAG, encoded @ ..])) =
                    PayloadHeader::split_payload(&entry.payload)
                {
                    annotations.extend(decode_value::<Annotation>(encoded));
                }
            }
        }
        Ok(annotations)
    }
}
