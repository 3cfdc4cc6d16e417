//! Brings the revocations of a former member's devices into the group.
//!
//! That user appends no operation, and members do not hold its root. A revoked device could therefore
//! hand deletions over with its earlier certificate. Each hello of the user's live devices carries the
//! revocations that their roster lacks, and the member that answers copies them.

use shardfeed_core::GroupId;
use shardfeed_core::group::{Author, Change, OperationBody, Standing};
use shardfeed_core::tree::DeviceCertificate;

use super::GroupValue;
use crate::app::identity::DeviceState;
use crate::app::membership::{GroupState, MembershipHistory, has_final_revocation};
use crate::{App, Result};

/// Names a topic's record of the number of revocations for which a removal check has started.
const REPORTED_COUNT_RECORD: GroupValue<usize> = GroupValue::new(b"handover reported revocations");

/// Each revocation ends an epoch, and a former member can create any number of devices. None is
/// copied once the roster has this many of its user.
const MAX_FORMER_USER_REVOCATIONS: usize = 64;
/// The same for all users who are no members, because a former member can also invite any number.
const MAX_COPIED_REVOCATIONS: usize = 512;

/// Whether the revocation of `revoked` is within the limits, and was not copied before. It counts the
/// operations, because the roster omits a revocation that the device's own resumption outranks.
fn can_copy_revocation(history: &MembershipHistory, revoked: &Author) -> bool {
    let (mut user_count, mut copied_count) = (0, 0);
    for operation in history.graph.iter() {
        let Change::RevokeDevice(removal) = &operation.change else {
            continue;
        };
        let is_same_user = removal.user_id == revoked.membership.user_id;
        let is_final = !removal.is_retirement && !removal.is_suspension;
        let is_copy = operation.get_signer().membership.user_id != removal.user_id;
        if is_same_user && is_copy && is_final && removal.device_id == revoked.device_id {
            return false;
        }
        let mut memberships = history.roster.iter_active_memberships(&removal.user_id);
        user_count += usize::from(is_same_user);
        copied_count += usize::from(is_copy && memberships.next().is_none());
    }
    user_count < MAX_FORMER_USER_REVOCATIONS && copied_count < MAX_COPIED_REVOCATIONS
}

/// Whether `certificate` claims that its device is revoked.
pub(super) fn is_revocation(certificate: &DeviceCertificate) -> bool {
    (certificate.proof.record())
        .is_some_and(|record| DeviceState::from(&record.status) == DeviceState::Revoked)
}

impl App {
    /// Certifies the revoked devices of this former member that its roster does not show as revoked.
    pub(in crate::app) fn certify_uncopied_revocations(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<DeviceCertificate>> {
        let mut certificates = Vec::new();
        if !self.get_stored_group(group_id)?.has_ended()
            || !self.is_device_linked()
            || self.is_own_devices_group(group_id)
        {
            return Ok(certificates);
        }
        let own = self.get_own_author(group_id)?;
        for device_id in self.list_inactive_device_ids() {
            let history = self.load_membership_history(group_id)?;
            if certificates.len() < MAX_FORMER_USER_REVOCATIONS
                && !has_final_revocation(&history.roster, &Author { device_id, ..own })
                && let Some(held) =
                    (self.store).certify_device(&own.membership.user_id, device_id)?
            {
                certificates.extend(Some(DeviceCertificate::from(&held)).filter(is_revocation));
            }
        }
        Ok(certificates)
    }

    /// Starts a removal check if this former member has a revocation that no earlier one has reported.
    pub(in crate::app) fn start_revocation_report(&mut self, group_id: GroupId) -> Result<()> {
        let count = self.certify_uncopied_revocations(group_id)?.len();
        if count <= self.read_group_value(group_id, &REPORTED_COUNT_RECORD)? {
            return self.write_group_value(group_id, &REPORTED_COUNT_RECORD, &count);
        }
        // A user that declined never had a key. The other two cases open the channel when their wait ends.
        if self.is_declined(group_id)?
            || self.is_departure_pending(group_id)?
            || self.is_chat_deletion_pending(group_id)?
        {
            return Ok(());
        }
        self.write_group_value(group_id, &REPORTED_COUNT_RECORD, &count)?;
        self.start_removal_check(group_id)
    }

    /// Copies the revocations that the hello of `peer` reports, if that user has been removed.
    pub(in crate::app) fn copy_reported_revocations(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        certificates: &[DeviceCertificate],
    ) -> Result<()> {
        if certificates.is_empty()
            || self.get_stored_group(group_id)?.state != GroupState::Member
            || !self.is_device_linked()
            || self.store.is_disk_full()
        {
            return Ok(());
        }
        let user_id = peer.membership.user_id;
        for certificate in certificates.iter().take(MAX_FORMER_USER_REVOCATIONS) {
            let device_id = certificate.proof.device_id();
            let (revoked, history) = (
                Author { device_id, ..*peer },
                self.load_membership_history(group_id)?,
            );
            if matches!(
                history.roster.get_user_standing(&user_id),
                Standing::Removed(_)
            ) && is_revocation(certificate)
                && !has_final_revocation(&history.roster, &revoked)
                && let Ok(verified) = certificate.clone().verify()
                && verified.authority().user_id == user_id
                && !self.store.is_certificate_void(&verified)?
            {
                self.copy_revocation(group_id, &revoked, certificate.clone())?;
            }
        }
        Ok(())
    }

    /// Appends `proof` of the revocation of `revoked`, whose user is no member. Returns `false`
    /// instead if that would exceed a limit.
    pub(super) fn copy_revocation(
        &mut self,
        group_id: GroupId,
        revoked: &Author,
        proof: DeviceCertificate,
    ) -> Result<bool> {
        if !can_copy_revocation(&*self.load_membership_history(group_id)?, revoked) {
            return Ok(false);
        }
        let body = OperationBody::RevokeDevice {
            proof: Box::new(proof),
            cut_offs: None,
            confirmed_devices: Vec::new(),
        };
        self.append_operation(group_id, body)?;
        self.recompute_group_state(group_id)?;
        // The witness may be the device's only cut-off, without which its whole history is late.
        self.append_pending_witnesses()?;
        self.recompute_outdated_group_state(group_id)?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shardfeed_core::SeededRng;
    use shardfeed_core::tree::DeviceKeys;

    use super::*;
    use crate::app::groups::NewGroup;
    use crate::testing::{Network, NodeIndex};

    /// Links and revokes `count` devices on `node`. Returns their certificates, and the user as a first-time member.
    fn revoke_devices(
        network: &mut Network,
        node: NodeIndex,
        count: usize,
    ) -> (Author, Vec<DeviceCertificate>) {
        let mut rng = SeededRng::seed_from_u64(node.0 as u64 + 1000);
        let result = network.call(node, |app| {
            let (user_id, mut certificates) = (app.get_user_id(), Vec::new());
            for _ in 0..count {
                let keys = DeviceKeys::generate(&mut rng);
                app.link_device("", keys.device_id(), keys.derive_encryption_key())?;
                app.revoke_device(keys.device_id())?;
                let certificate = app.store.certify_device(&user_id, keys.device_id())?;
                certificates.extend(certificate.as_ref().map(DeviceCertificate::from));
            }
            let (membership, device_id) = (user_id.into(), app.get_device_id());
            Ok((
                Author {
                    membership,
                    device_id,
                },
                certificates,
            ))
        });
        result.unwrap()
    }

    #[test]
    fn member_copies_a_bounded_number_of_revocations_and_only_the_reporters_own() {
        let mut network = Network::new(1);
        let admin = network.add_device();
        let group = NewGroup {
            name: "a".into(),
            ..NewGroup::default()
        };
        let group_id = network.call(admin, |app| app.create_group(group)).unwrap();
        let mut foreign_certificates = Vec::new();
        let mut expected_total = 0;
        while expected_total <= MAX_COPIED_REVOCATIONS {
            let node = network.add_device();
            let is_last = expected_total == MAX_COPIED_REVOCATIONS;
            let count = if is_last {
                1
            } else {
                MAX_FORMER_USER_REVOCATIONS + 1
            };
            let (reporter, certificates) = revoke_devices(&mut network, node, count);
            let result = network.call(admin, |app| {
                let user_id = reporter.membership.user_id;
                app.invite_member(group_id, user_id)?;
                app.exclude_member(group_id, user_id)?;
                for chunk in [
                    &foreign_certificates[..],
                    &certificates[..1],
                    &certificates[1..],
                ] {
                    app.copy_reported_revocations(group_id, &reporter, chunk)?;
                }
                let history = app.load_membership_history(group_id)?;
                let changes = history.graph.iter().map(|operation| &operation.change);
                Ok(changes
                    .filter(|change| matches!(change, Change::RevokeDevice(_)))
                    .count())
            });
            expected_total += MAX_FORMER_USER_REVOCATIONS;
            assert_eq!(result.unwrap(), expected_total.min(MAX_COPIED_REVOCATIONS));
            foreign_certificates = certificates[count - 1..].to_vec();
        }
    }
}
