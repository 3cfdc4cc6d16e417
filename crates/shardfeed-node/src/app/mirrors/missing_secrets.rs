//! Secrets that a former member passes through a mirror to a device without an envelope.
//!
//! The former member's roster may lack the device's user, and the mirror's word admits nobody. The mirror
//! therefore keeps the certificate and the signed invitation of each device that lacks a secret, and
//! takes those of its inviters from their membership logs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{EncryptionKey, compute_hash};
use shardfeed_core::group::{Attestation, Author, Change, EpochId, Membership, Role, Standing};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{GroupId, Topic, UserId};
use shardfeed_store::{AttributeOwner, StoreError};

use super::KeyPackage;
use crate::app::control::{ControlSession, Hello, blind_id};
use crate::{App, Result};

/// The user id and the device id follow it in the name of a topic's [`RequesterRecord`].
const RECORD_PREFIX: &[u8] = b"secret requester";
/// A former member's user id follows it in the name of the record of the last check that it was asked for.
const CHECK_RECORD_PREFIX: &[u8] = b"secret holder check";
const MAX_REQUESTER_COUNT: usize = 16;
/// The most invitations of all requesters of one session, so that they fit a message.
const MAX_INVITATION_COUNT: usize = 128;
/// The most former members that one recomputation of a group asks for a check.
const MAX_CHECK_REQUEST_COUNT: usize = 16;

/// A device that lacks a secret.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct Requester {
    admission: u32,
    certificate: DeviceCertificate,
    /// Its user's invitation, then that of the inviter, and so on.
    invitations: Vec<Attestation>,
}

/// What a mirror keeps of a device that lacks a secret, or has lacked one.
#[derive(Serialize, Deserialize)]
struct RequesterRecord {
    author: Author,
    certificate: DeviceCertificate,
    invitation: Option<Box<Attestation>>,
    missing_ids: BTreeSet<EpochId>,
    /// By the former member that sealed it. None replaces another's, because any may be unreadable.
    packages: BTreeMap<UserId, KeyPackage>,
}

fn build_record_name(author: &Author) -> Vec<u8> {
    let user_id = author.membership.user_id;
    [RECORD_PREFIX, &user_id.0, &author.device_id.0].concat()
}

impl App {
    /// Records on a mirror which secrets the `hello` of the member `peer` lacks. Returns the packages
    /// that former members have sealed for it.
    pub(in crate::app) fn record_missing_secrets(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        hello: &Hello,
    ) -> Result<Vec<KeyPackage>> {
        let group_id = session.group_id;
        let epochs = BTreeSet::from_iter(&hello.epochs);
        let keys = self.get_stored_group(group_id)?.keys.iter();
        let missing_ids = BTreeSet::from_iter(
            keys.map(|(epoch_id, _)| *epoch_id)
                .filter(|id| epochs.contains(&(blind_id(&session.handshake_hash, &id.0), false))),
        );
        let previous = (self.read_requester_records(group_id, &build_record_name(peer))?).pop();
        if missing_ids.is_empty() && (previous.iter()).all(|held| held.missing_ids.is_empty()) {
            return Ok(Vec::new());
        }
        let record = RequesterRecord {
            author: *peer,
            certificate: hello.proof.certificate.clone(),
            invitation: hello.invitation.clone(),
            missing_ids,
            packages: previous.map(|held| held.packages).unwrap_or_default(),
        };
        self.write_requester_record(group_id, &record)?;
        self.mark_hosted_group_changed(group_id);
        let packages = record.packages.into_values();
        Ok(packages
            .filter(|package| !package.epoch_ids.is_disjoint(&record.missing_ids))
            .collect())
    }

    /// Lists on a mirror the devices with an open request for a secret that the `hello` of the former
    /// member `peer` names, and that it has not sealed to them.
    pub(in crate::app) fn list_requesters(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        hello: &Hello,
    ) -> Result<Vec<Requester>> {
        let (group_id, held) = (session.group_id, BTreeSet::from_iter(&hello.epochs));
        let history = self.load_membership_history(group_id)?;
        let requests =
            self.list_answerable_requests(group_id, history.has_left(peer.membership))?;
        let mut invitation_count = 0;
        let (records, mut requesters) = (
            self.read_requester_records(group_id, RECORD_PREFIX)?,
            Vec::new(),
        );
        for record in &records {
            let (device, package) = (
                record.certificate.proof.record(),
                record.packages.get(&peer.membership.user_id),
            );
            let is_needed = |epoch_id: &EpochId| {
                held.contains(&(blind_id(&session.handshake_hash, &epoch_id.0), true))
                    && package.is_none_or(|package| !package.epoch_ids.contains(epoch_id))
            };
            if requesters.len() < MAX_REQUESTER_COUNT
                && let Some(requested_ids) =
                    device.and_then(|device| requests.get(&device.encryption_key))
                && (requested_ids.intersection(&record.missing_ids)).any(is_needed)
                && (self.find_recipient_role(group_id, &record.author)?).is_some()
            {
                let invitations = self.list_invitations(group_id, record, &records)?;
                invitation_count += invitations.len();
                if invitation_count > MAX_INVITATION_COUNT {
                    break;
                }
                requesters.push(Requester {
                    admission: record.author.membership.admission,
                    certificate: record.certificate.clone(),
                    invitations,
                });
            }
        }
        Ok(requesters)
    }

    /// Lists the open requests that a former member may learn of. Unless it `has_left`, those are the
    /// requests for secrets that no member can open.
    fn list_answerable_requests(
        &mut self,
        group_id: GroupId,
        has_left: bool,
    ) -> Result<BTreeMap<EncryptionKey, BTreeSet<EpochId>>> {
        let history = self.load_membership_history(group_id)?;
        let mut requests = self.list_open_requests(group_id, &history)?;
        if !has_left && !requests.is_empty() {
            for (membership, _) in history.roster.iter_members() {
                let packaged_ids = self.list_packaged_epochs(group_id, membership.user_id)?;
                for epoch_ids in requests.values_mut() {
                    epoch_ids.retain(|epoch_id| !packaged_ids.contains(epoch_id));
                }
            }
        }
        Ok(requests)
    }

    /// Lists the invitation of the user of `record`, then that of its inviter, and so on.
    fn list_invitations(
        &self,
        group_id: GroupId,
        record: &RequesterRecord,
        records: &[RequesterRecord],
    ) -> Result<Vec<Attestation>> {
        let (mut invitations, mut invitees) = (Vec::new(), BTreeSet::new());
        let mut invitee = record.author.membership;
        while invitations.len() < MAX_INVITATION_COUNT && invitees.insert(invitee) {
            let shown = ([record].into_iter().chain(records))
                .filter(|other| other.author.membership == invitee)
                .find_map(|other| other.invitation.as_deref());
            let invitation = match shown {
                Some(shown) => Some(shown.clone()),
                None => self.find_recorded_invitation(group_id, invitee)?,
            };
            let Some(invitation) = invitation else {
                break;
            };
            invitee = invitation.get_signer();
            invitations.push(invitation);
        }
        Ok(invitations)
    }

    /// Asks the former members that started a requested epoch, or have an envelope of it, for a removal
    /// check. Their own checks can be 34 hours apart.
    pub(super) fn notify_secret_holders(&mut self, group_id: GroupId) -> Result<()> {
        let mut records = self.read_requester_records(group_id, RECORD_PREFIX)?;
        records.retain(|record| !record.missing_ids.is_empty());
        if records.is_empty() {
            return Ok(());
        }
        let (history, owner) = (
            self.load_membership_history(group_id)?,
            AttributeOwner::Topic(Topic::Group(group_id)),
        );
        let requests = [
            self.list_answerable_requests(group_id, false)?,
            self.list_answerable_requests(group_id, true)?,
        ];
        let authors = self.list_log_authors(group_id)?;
        let mut started_ids = BTreeMap::from_iter(
            (authors.iter()).map(|author| (author.membership.user_id, BTreeSet::new())),
        );
        for operation in history.graph.iter() {
            if let Change::StartEpoch { epoch_id, .. } = operation.change {
                let user_id = operation.source.author.membership.user_id;
                started_ids.entry(user_id).or_default().insert(epoch_id);
            }
        }
        let mut notified_count = 0;
        for (user_id, mut held_ids) in started_ids {
            let Standing::Removed(membership) = history.roster.get_user_standing(&user_id) else {
                continue;
            };
            held_ids.extend(self.list_packaged_epochs(group_id, user_id)?);
            let requests = &requests[usize::from(history.has_left(membership))];
            let mut needs = Vec::new();
            for record in &records {
                let device = record.certificate.proof.record();
                let requested_ids = device.and_then(|device| requests.get(&device.encryption_key));
                let supplied = record.packages.get(&user_id);
                let needed_ids = requested_ids.into_iter().flatten().filter(|epoch_id| {
                    held_ids.contains(epoch_id)
                        && record.missing_ids.contains(epoch_id)
                        && supplied.is_none_or(|package| !package.epoch_ids.contains(epoch_id))
                });
                needs.extend(needed_ids.map(|epoch_id| (record.author.device_id, *epoch_id)));
            }
            let name = [CHECK_RECORD_PREFIX, &user_id.0].concat();
            let digest = compute_hash("shardfeed v1 needed secrets", &[&encode_value(&needs)]);
            if needs.is_empty()
                || self.store.get_attribute(owner, &name)? == Some(digest.0.to_vec())
            {
                continue;
            }
            if notified_count == MAX_CHECK_REQUEST_COUNT {
                self.mark_hosted_group_changed(group_id);
                break;
            }
            notified_count += 1;
            self.store.put_attribute(owner, &name, &digest.0)?;
            let holders = (authors.iter()).filter(|author| author.membership.user_id == user_id);
            self.send_check_requests(group_id, holders.copied())?;
        }
        Ok(())
    }

    /// Seals the secrets of this former member to those of `requesters` that it would admit in a session.
    pub(in crate::app) fn seal_requested_secrets(
        &mut self,
        group_id: GroupId,
        requesters: Vec<Requester>,
    ) -> Result<Option<KeyPackage>> {
        let mut recipients = Vec::new();
        for requester in requesters.into_iter().take(MAX_REQUESTER_COUNT) {
            recipients.extend(self.verify_requester(group_id, requester)?);
        }
        if recipients.is_empty() {
            return Ok(None);
        }
        let epoch_ids = self.list_sealable_epochs(group_id)?;
        (self.seal_key_package(group_id, 0, epoch_ids, recipients)).map(Some)
    }

    /// Returns the user id and the key of `requester` if it is a live device of a user that is on
    /// the roster, or whose invitations lead to a member on it.
    fn verify_requester(
        &mut self,
        group_id: GroupId,
        requester: Requester,
    ) -> Result<Option<([u8; 32], EncryptionKey)>> {
        let history = self.load_membership_history(group_id)?;
        let certifier = (&requester.certificate).into();
        let Ok(certificate) = requester.certificate.verify() else {
            return Ok(None);
        };
        let user_id = certificate.authority().user_id;
        let Some(device) = (certificate.record()).filter(|device| {
            device.status.is_live() && history.roster.is_certifier_trusted(user_id, certifier)
        }) else {
            return Ok(None);
        };
        let mut invitee = Author {
            membership: Membership {
                user_id,
                admission: requester.admission,
            },
            device_id: device.device_id,
        };
        let mut invitations = requester.invitations.iter().take(MAX_INVITATION_COUNT);
        loop {
            match self.get_peer_standing(group_id, &invitee)? {
                Standing::Active(_, Role::Member | Role::Admin) => {
                    return Ok(Some((user_id.0, device.encryption_key)));
                }
                Standing::Unknown => {}
                _ => return Ok(None),
            }
            let invitation = invitations.next();
            match invitation
                .and_then(|signed| history.verify_invitation(group_id, &invitee, signed))
            {
                Some((inviter, Role::Member | Role::Admin)) => invitee = inviter,
                _ => return Ok(None),
            }
        }
    }

    /// Stores the `package` with which the former member `sealer_id` answered [`Self::list_requesters`].
    pub(in crate::app) fn store_requested_secrets(
        &mut self,
        group_id: GroupId,
        sealer_id: UserId,
        requesters: &[Requester],
        package: &KeyPackage,
    ) -> Result<()> {
        for mut record in self.read_requester_records(group_id, RECORD_PREFIX)? {
            let user_id = record.author.membership.user_id;
            if package.ciphertext.has_recipient(&user_id.0)
                && (requesters.iter()).any(|named| named.certificate == record.certificate)
            {
                let mut package = package.clone();
                package.ciphertext = package.ciphertext.select_recipient(&user_id.0);
                record.packages.insert(sealer_id, package);
                self.write_requester_record(group_id, &record)?;
            }
        }
        Ok(())
    }

    /// Lists the epochs whose secrets the former member `sealer_id` has sealed to a device of `user_id`
    /// that may hold keys.
    pub(in crate::app) fn list_supplied_epochs(
        &mut self,
        group_id: GroupId,
        sealer_id: UserId,
        user_id: UserId,
    ) -> Result<BTreeSet<EpochId>> {
        let (prefix, mut epoch_ids) = ([RECORD_PREFIX, &user_id.0].concat(), BTreeSet::new());
        for mut record in self.read_requester_records(group_id, &prefix)? {
            if let Some(package) = record.packages.remove(&sealer_id)
                && (self.find_recipient_role(group_id, &record.author)?).is_some()
            {
                epoch_ids.extend(package.epoch_ids);
            }
        }
        Ok(epoch_ids)
    }

    fn read_requester_records(
        &self,
        group_id: GroupId,
        prefix: &[u8],
    ) -> Result<Vec<RequesterRecord>> {
        let owner = AttributeOwner::Topic(Topic::Group(group_id));
        let records = self.store.list_records(owner, prefix)?.into_iter();
        records
            .map(|(_, bytes)| Ok(decode_value(&bytes).map_err(StoreError::from)?))
            .collect()
    }

    fn write_requester_record(
        &mut self,
        group_id: GroupId,
        record: &RequesterRecord,
    ) -> Result<()> {
        let (owner, name) = (
            AttributeOwner::Topic(Topic::Group(group_id)),
            build_record_name(&record.author),
        );
        Ok(self
            .store
            .put_attribute(owner, &name, &encode_value(record))?)
    }
}
