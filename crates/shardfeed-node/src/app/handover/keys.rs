//! The epoch keys that the receiver of a handover needs.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::group::{Author, Change, EpochId, EpochKey, OperationBody, Role, Standing};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{GroupId, Hash, UserId};

use super::{GroupValue, iter_remaining_members};
use crate::app::control::{BlindedId, ControlSession, Hello, blind_id};
use crate::app::identity::DeviceState;
use crate::app::membership::{GroupState, MembershipHistory};
use crate::app::mirrors::MAX_NAMED_RECIPIENTS;
use crate::{App, Result};

/// The most epochs of a group that members record for removed parties, which can invent any number.
const MAX_ADOPTED_EPOCHS: usize = 256;
const UNMATCHED_REMOVAL_DIGEST: Hash = Hash([u8::MAX; 32]);
/// A topic's record of the sessions in which the present removal check got `SecretsNeeded`.
const SECRET_SESSIONS_RECORD: GroupValue<u8> = GroupValue::new(b"handover secret sessions");
const MAX_SECRET_SESSIONS: u8 = 32;

impl App {
    /// Whether a mirror stores the key packages of `sender`. They replace the ones that it has, so an
    /// excluded or revoked party could destroy those.
    pub(in crate::app) fn accepts_handover_packages(
        &mut self,
        session: &ControlSession,
        sender: &Author,
    ) -> Result<bool> {
        let history = self.load_membership_history(session.group_id)?;
        let standing = history.roster.get_user_standing(&sender.membership.user_id);
        Ok(session.peer_state != DeviceState::Revoked
            && (matches!(standing, Standing::Active(..)) || history.has_left(sender.membership)))
    }

    /// Whether the `hello` of a former member names a secret that was requested and not granted. The last
    /// member that could open its key package may have left without meeting the mirror.
    pub(in crate::app) fn has_requested_secret(
        &mut self,
        session: &ControlSession,
        hello: &Hello,
    ) -> Result<bool> {
        let group_id = session.group_id;
        if session.shares_epoch != Some(true)
            || self.get_stored_group(group_id)?.state != GroupState::Member
        {
            return Ok(false);
        }
        let (history, held) = (
            self.load_membership_history(group_id)?,
            BTreeSet::from_iter(&hello.epochs),
        );
        let mut epoch_ids = self
            .list_open_requests(group_id, &history)?
            .into_values()
            .flatten();
        Ok(epoch_ids.any(|id| held.contains(&(blind_id(&session.handshake_hash, &id.0), true))))
    }

    /// Counts a session that got `SecretsNeeded`, and returns whether the removal check asks further peers.
    pub(in crate::app) fn count_secret_session(&mut self, group_id: GroupId) -> Result<bool> {
        let count: u8 = self.read_group_value(group_id, &SECRET_SESSIONS_RECORD)?;
        let count = (count + 1) % MAX_SECRET_SESSIONS;
        self.write_group_value(group_id, &SECRET_SESSIONS_RECORD, &count)?;
        Ok(count > 0)
    }

    /// Stores those of a former member's `keys` whose sync keys this device holds.
    pub(in crate::app) fn insert_missing_secrets(
        &mut self,
        group_id: GroupId,
        keys: &[EpochKey],
    ) -> Result<()> {
        let (held, mut keys) = (&self.get_stored_group(group_id)?.keys, keys.to_vec());
        keys.retain(|key| held.get(&key.compute_epoch_id()).is_some());
        if self.insert_epoch_keys(group_id, keys)? {
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    /// Stores a sender's `keys` although its operations, which `offered` includes, were not kept.
    /// Members pass on only the keys of recorded epochs, so this device records those epochs with a
    /// digest that matches no roster. Nobody then writes under them.
    pub(in crate::app) fn adopt_epochs(
        &mut self,
        group_id: GroupId,
        offered: &MembershipHistory,
        keys: Vec<EpochKey>,
    ) -> Result<()> {
        if self.get_stored_group(group_id)?.state != GroupState::Member {
            return Ok(());
        }
        let history = self.load_membership_history(group_id)?;
        let mut unknown_ids = BTreeSet::from_iter(keys.iter().map(EpochKey::compute_epoch_id));
        unknown_ids.retain(|epoch_id| {
            !history.roster.is_known_epoch(epoch_id) && offered.roster.is_known_epoch(epoch_id)
        });
        let adopted = history.graph.iter().filter(|operation| {
            matches!(
                operation.change,
                Change::StartEpoch {
                    removal_digest: UNMATCHED_REMOVAL_DIGEST,
                    ..
                }
            )
        });
        let free_count = MAX_ADOPTED_EPOCHS.saturating_sub(adopted.count());
        for epoch_id in unknown_ids.into_iter().take(free_count) {
            let body = OperationBody::StartEpoch {
                epoch_id,
                removal_digest: UNMATCHED_REMOVAL_DIGEST,
            };
            self.append_operation(group_id, body)?;
        }
        if self.insert_epoch_keys(group_id, keys)? {
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }
}

/// Lists the members that stay after the handover of `sender`. The user of a removed device stays.
fn list_readers(app: &mut App, session: &ControlSession, sender: &Author) -> Result<Vec<UserId>> {
    let is_leaving = session.peer_state == DeviceState::Live;
    let departed_member_id = is_leaving.then_some(sender.membership.user_id);
    let history = app.load_membership_history(session.group_id)?;
    Ok(iter_remaining_members(&history.roster, departed_member_id.as_slice()).collect())
}

/// Certifies the devices to which `sender` is asked to seal its secrets.
pub(super) fn certify_readers(
    app: &mut App,
    session: &ControlSession,
    sender: &Author,
) -> Result<Vec<DeviceCertificate>> {
    let mut certificates = BTreeMap::new();
    for user_id in list_readers(app, session, sender)? {
        for device_id in app.list_joined_devices(session.group_id, user_id)? {
            let certificate = app.store.read_member_certificate(&user_id, &device_id)?;
            let history = app.load_membership_history(session.group_id)?;
            if let Standing::Active(membership, _) = history.roster.get_user_standing(&user_id)
                && (app.find_recipient_role(
                    session.group_id,
                    &Author {
                        membership,
                        device_id,
                    },
                )?)
                .is_some()
            {
                certificates.extend(certificate.map(|certificate| (device_id, certificate)));
            }
        }
        for certificate in app.store.certify_recipients(&user_id)? {
            certificates.insert(certificate.proof().device_id(), (&certificate).into());
        }
        if certificates.len() >= MAX_NAMED_RECIPIENTS {
            break;
        }
    }
    Ok(certificates
        .into_values()
        .take(MAX_NAMED_RECIPIENTS)
        .collect())
}

/// Whether this device can read the messages of `epoch_ids`. A mirror must hold key packages from
/// which one member that stays after the handover of `peer` gets all of them.
pub(super) fn has_keys(
    app: &mut App,
    session: &ControlSession,
    peer: &Author,
    epoch_ids: &[BlindedId],
) -> Result<bool> {
    let group_id = session.group_id;
    let covers_epochs = |held_ids: BTreeSet<EpochId>| {
        let blinded_ids = held_ids
            .iter()
            .map(|id| blind_id(&session.handshake_hash, &id.0));
        let blinded_ids = BTreeSet::from_iter(blinded_ids);
        epoch_ids.iter().all(|id| blinded_ids.contains(id))
    };
    if app.get_stored_group(group_id)?.role != Role::Mirror {
        return Ok(covers_epochs(app.list_available_epochs(group_id)?));
    }
    for user_id in list_readers(app, session, peer)? {
        let mut held_ids = app.list_packaged_epochs(group_id, user_id)?;
        held_ids.extend(app.list_supplied_epochs(group_id, peer.membership.user_id, user_id)?);
        if covers_epochs(held_ids) {
            return Ok(true);
        }
    }
    Ok(false)
}
