//! Passes epoch secrets to a device for which no key package on a mirror was sealed.
//!
//! A member who is online gives it the secrets in a control session. If none does, the device records a
//! request in its membership log, and each member that sees it without a grant answers with the secrets
//! sealed to the requester.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::{Author, Change, EpochId, EpochKey, OperationBody, Role};
use shardfeed_core::{GroupId, Instant, Topic, UserId};

use crate::Result;
use crate::app::membership::{MembershipHistory, is_leaf};
use crate::app::{App, Timer};

/// The most epochs that one request or grant names.
const MAX_EPOCHS_PER_REQUEST: usize = 256;
/// How long a device waits for a session before it appends a request. With `n` members online, each
/// request costs up to `n` grants, which every member stores.
const REQUEST_DELAY: Duration = Duration::from_secs(4);

/// When each group with unrequested secrets appends its request.
pub(in crate::app) type RequestDeadlines = BTreeMap<GroupId, Instant>;

/// Epochs by the key that their secrets are sealed to.
type EpochsByKey = BTreeMap<EncryptionKey, BTreeSet<EpochId>>;

impl App {
    /// Opens the grants for this device, answers open requests and requests what is still missing.
    pub(in crate::app) fn exchange_secrets(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        if self.get_stored_group(group_id)?.role == Role::Mirror {
            return Ok(());
        }
        let keys = self.get_stored_group(group_id)?.keys.iter();
        let mut missing: BTreeSet<EpochId> = keys
            .filter(|(_, key)| !key.can_read())
            .map(|(epoch_id, _)| *epoch_id)
            .collect();
        if !missing.is_empty() {
            let decryption_key = self.get_device_keys().derive_decryption_key();
            let own_key = decryption_key.encryption_key();
            let mut granted_keys = Vec::new();
            for operation in history.roster.iter_valid_operations(&history.graph) {
                match &operation.change {
                    Change::GrantSecrets {
                        encryption_key,
                        sealed_secrets,
                        ..
                    } if *encryption_key == own_key => {
                        let plaintext = decryption_key
                            .open(&group_id.0, sealed_secrets)
                            .unwrap_or_default();
                        granted_keys
                            .extend(decode_value::<Vec<EpochKey>>(&plaintext).unwrap_or_default());
                    }
                    Change::RequestSecrets {
                        epoch_ids,
                        encryption_key,
                    } if *encryption_key == own_key
                        && !history
                            .roster
                            .is_removed(&operation.source.author.membership) =>
                    {
                        missing.retain(|epoch_id| !epoch_ids.contains(epoch_id));
                    }
                    _ => {}
                }
            }
            if self.insert_epoch_keys(group_id, granted_keys)? {
                return self.recompute_group_state(group_id);
            }
        }
        self.request_secrets(group_id, missing)?;
        self.list_open_requests(group_id, history)?
            .into_iter()
            .try_for_each(|(encryption_key, epoch_ids)| {
                self.grant_secrets(group_id, encryption_key, &epoch_ids)
            })
    }

    /// Starts or ends the wait for the `missing` secrets, and requests them once it is over.
    fn request_secrets(&mut self, group_id: GroupId, missing: BTreeSet<EpochId>) -> Result<()> {
        match self.groups.secret_deadlines.get(&group_id) {
            _ if missing.is_empty() => drop(self.groups.secret_deadlines.remove(&group_id)),
            None => self.schedule_secret_request(group_id),
            Some(deadline) if self.now < *deadline => {}
            Some(_) => {
                self.groups.secret_deadlines.remove(&group_id);
                let decryption_key = self.get_device_keys().derive_decryption_key();
                let body = OperationBody::RequestSecrets {
                    epoch_ids: missing.into_iter().take(MAX_EPOCHS_PER_REQUEST).collect(),
                    encryption_key: decryption_key.encryption_key(),
                };
                self.append_operation(group_id, body)?;
            }
        }
        Ok(())
    }

    fn schedule_secret_request(&mut self, group_id: GroupId) {
        (self.groups.secret_deadlines).insert(group_id, self.now + REQUEST_DELAY);
        if !self.has_timer(Timer::SecretRequests) {
            self.set_timer(Timer::SecretRequests, REQUEST_DELAY);
        }
    }

    /// Resumes the waits that a restart has interrupted.
    pub(in crate::app) fn start_secret_requests(&mut self) {
        let lacking = self.groups.registry.iter().filter(|(_, record)| {
            record.require_role(Role::Member).is_ok()
                && record.keys.iter().any(|(_, key)| !key.can_read())
        });
        for group_id in Vec::from_iter(lacking.map(|(group_id, _)| group_id)) {
            self.schedule_secret_request(group_id);
        }
    }

    pub(in crate::app) fn handle_secret_requests_timeout(&mut self) -> Result<()> {
        let (now, mut result) = (self.now, Ok(()));
        for (group_id, deadline) in self.groups.secret_deadlines.clone() {
            if deadline <= now && self.groups.registry.contains(&group_id) {
                result = result.and(self.recompute_group_state(group_id));
            }
        }
        // The groups that this device has left remain.
        let deadlines = &mut self.groups.secret_deadlines;
        deadlines.retain(|_, deadline| *deadline > now);
        if let Some(&deadline) = deadlines.values().min() {
            self.set_timer(Timer::SecretRequests, deadline - now);
        }
        result
    }

    /// Lists the writers of the group's logs.
    pub(in crate::app) fn list_log_authors(&self, group_id: GroupId) -> Result<BTreeSet<Author>> {
        let logs = self.store.list_topic_logs(&Topic::Group(group_id))?;
        logs.iter()
            .filter(|log| is_leaf(log))
            .map(|log| self.get_log_author(log))
            .collect()
    }

    /// Lists the user, key and role of each device on the roster that has a log in the group, and whose
    /// user passes `is_selected`.
    pub(in crate::app) fn list_key_recipients(
        &mut self,
        group_id: GroupId,
        is_selected: impl Fn(&UserId) -> bool,
    ) -> Result<Vec<(UserId, EncryptionKey, Role)>> {
        let mut recipients = Vec::new();
        for author in self.list_log_authors(group_id)? {
            if is_selected(&author.membership.user_id)
                && let Some(role) = self.find_recipient_role(group_id, &author)?
                && let Some(certificate) = self
                    .store
                    .read_member_certificate(&author.membership.user_id, &author.device_id)?
                && let Some(device) = certificate.proof.record()
            {
                recipients.push((author.membership.user_id, device.encryption_key, role));
            }
        }
        Ok(recipients)
    }

    /// Lists what devices on the roster requested and no member granted.
    pub(in crate::app) fn list_open_requests(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<EpochsByKey> {
        let mut requests = EpochsByKey::new();
        for operation in history.roster.iter_valid_operations(&history.graph) {
            match &operation.change {
                Change::RequestSecrets {
                    epoch_ids,
                    encryption_key,
                } => {
                    let author = &operation.source.author;
                    if self.find_recipient_role(group_id, author)?.is_some() {
                        requests
                            .entry(*encryption_key)
                            .or_default()
                            .extend(epoch_ids);
                    }
                }
                Change::GrantSecrets {
                    encryption_key,
                    epoch_ids,
                    ..
                } => {
                    requests
                        .entry(*encryption_key)
                        .or_default()
                        .retain(|epoch_id| !epoch_ids.contains(epoch_id));
                }
                _ => {}
            }
        }
        Ok(requests)
    }

    fn grant_secrets(
        &mut self,
        group_id: GroupId,
        encryption_key: EncryptionKey,
        requested: &BTreeSet<EpochId>,
    ) -> Result<()> {
        let held = self
            .get_stored_group(group_id)?
            .keys
            .iter()
            .filter(|(epoch_id, key)| key.can_read() && requested.contains(epoch_id));
        let (epoch_ids, keys): (Vec<EpochId>, Vec<&EpochKey>) =
            held.take(MAX_EPOCHS_PER_REQUEST).unzip();
        let plaintext = encode_value(&keys);
        if !epoch_ids.is_empty()
            && let Ok(sealed_secrets) = encryption_key.seal(&group_id.0, &plaintext, &mut self.rng)
        {
            self.append_operation(
                group_id,
                OperationBody::GrantSecrets {
                    encryption_key,
                    epoch_ids,
                    sealed_secrets,
                },
            )?;
        }
        Ok(())
    }
}
