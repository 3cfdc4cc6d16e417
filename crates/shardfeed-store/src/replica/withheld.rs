//! Logs that a device wrote before it was linked. No peer could verify them, so they stay out of
//! every fingerprint until the device has a certificate.

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::VerifiedCertificate;
use shardfeed_core::{DeviceId, Topic, UserId};

use super::leaves::compute_leaf_scope;
use super::shards::compute_shard_scope;
use crate::{AttributeOwner, LogKey, LogKind, LogRow, NewLog, Store, StoreError};

fn build_record_name(device_id: &DeviceId) -> Vec<u8> {
    [b"w".as_slice(), &device_id.0].concat()
}

impl Store {
    /// Inserts the row of a shard or leaf log of `device_id`, withheld unless `is_linked`.
    pub(super) fn insert_device_log(
        &mut self,
        mut new_log: NewLog<'_>,
        device_id: &DeviceId,
        is_linked: bool,
        origin: Origin,
    ) -> Result<LogRow, StoreError> {
        if is_linked {
            return self.insert_log(new_log, origin);
        }
        new_log.scope = new_log.scope.into_withheld();
        let log = self.insert_log(new_log, origin)?;
        let mut keys = self.list_withheld_logs(&log.author, device_id)?;
        keys.push(log.key);
        self.put_attribute(
            AttributeOwner::Author(log.author),
            &build_record_name(device_id),
            &encode_value(&keys),
        )?;
        Ok(log)
    }

    pub(super) fn list_withheld_logs(
        &self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<Vec<LogKey>, StoreError> {
        let record = self.get_attribute(
            AttributeOwner::Author(*user_id),
            &build_record_name(device_id),
        )?;
        Ok(record.map_or(Ok(Vec::new()), |bytes| decode_value(&bytes))?)
    }

    /// Turns the withheld logs of the device of `certificate` into heads.
    pub(super) fn release_withheld_logs(
        &mut self,
        certificate: &VerifiedCertificate,
    ) -> Result<(), StoreError> {
        let authority = certificate.authority();
        for key in self.list_withheld_logs(&authority.user_id, &authority.device_id)? {
            let Some(mut log) = self.get_log_by_key(key)? else {
                continue;
            };
            let scope = match log.kind {
                LogKind::Shard => compute_shard_scope(&self.describe_shard(&log)?),
                LogKind::Public | LogKind::Group | LogKind::Membership => {
                    compute_leaf_scope(&self.describe_leaf(&log)?.kind)
                }
                _ => continue,
            };
            if matches!(log.topic, Topic::Group(_)) {
                self.retain_member_certificate(
                    &log.author,
                    authority.device_id,
                    Some(certificate),
                )?;
            }
            self.set_scope(&mut log, scope, Origin::Local)?;
        }
        let owner = AttributeOwner::Author(authority.user_id);
        self.delete_attribute(owner, &build_record_name(&authority.device_id))
            .map(drop)
    }
}
