//! Signs again the root entries that a restored primary has lost.
//!
//! Followers keep the root's head and each device's record, but not the entries between. Signatures are
//! deterministic, so the same operations give the same entries, which the hashes in a later entry verify.

use shardfeed_core::tree::{
    DeviceKeys, DeviceRecord, DeviceStatus, RootOperation, RootState, VerifiedRootEntry,
};

/// A search signs at most this many entries.
const MAX_SIGNATURE_COUNT: usize = 256;

/// Returns the entries between the head of `root` and `later_entry`, if `primary` signed each of them
/// to write one of `records`. They are empty if `later_entry` follows that head.
pub(super) fn find_lost_entries<'a>(
    root: &RootState,
    primary: &DeviceKeys,
    records: impl Iterator<Item = &'a DeviceRecord>,
    later_entry: &VerifiedRootEntry,
) -> Option<Vec<VerifiedRootEntry>> {
    let mut records = Vec::from_iter(records);
    // One call revokes a device and then suspends others in the order of their ids.
    records.sort_by_key(|record| (!record.status.is_removed(), record.device_id));
    let mut operations = Vec::from_iter(
        records
            .iter()
            .flat_map(|record| list_operations(root, record)),
    );
    operations.retain(|operation| *operation != later_entry.operation);
    let mut search = Search {
        primary,
        later_entry,
        signature_count: 0,
    };
    search.find_entries(root, &operations)
}

/// Lists the operations that lead from the table of `root` to `record`.
fn list_operations(root: &RootState, record: &DeviceRecord) -> Vec<RootOperation> {
    let (device_id, current) = (record.device_id, root.get_device(&record.device_id));
    let link = RootOperation::EnrollDevice(device_id, record.encryption_key);
    let change = match &record.status {
        _ if current == Some(record) => None,
        DeviceStatus::Live => None,
        DeviceStatus::Suspended(cutoffs) => {
            Some(RootOperation::SuspendDevice(device_id, cutoffs.clone()))
        }
        DeviceStatus::Confirmed(_) => Some(RootOperation::ConfirmDevice(device_id)),
        DeviceStatus::Retired => Some(RootOperation::RetireDevice(device_id)),
        DeviceStatus::Revoked(cutoffs) => {
            Some(RootOperation::RevokeDevice(device_id, cutoffs.clone()))
        }
    };
    Vec::from_iter(current.is_none().then_some(link).into_iter().chain(change))
}

struct Search<'a> {
    primary: &'a DeviceKeys,
    later_entry: &'a VerifiedRootEntry,
    signature_count: usize,
}

impl Search<'_> {
    /// Tries the orders of `operations`, depth first.
    fn find_entries(
        &mut self,
        root: &RootState,
        operations: &[RootOperation],
    ) -> Option<Vec<VerifiedRootEntry>> {
        let missing_count = (self.later_entry.sequence).checked_sub(root.head()?.sequence + 1)?;
        if missing_count == 0 {
            return root
                .clone()
                .apply_entry(self.later_entry)
                .is_ok()
                .then(Vec::new);
        }
        if missing_count > operations.len() as u64
            || root.delegation()?.primary != self.primary.device_id()
        {
            return None;
        }
        for index in 0..operations.len() {
            if self.signature_count == MAX_SIGNATURE_COUNT {
                break;
            }
            self.signature_count += 1;
            let (mut next_root, mut remaining) = (root.clone(), operations.to_vec());
            if let Ok(entry) = next_root.append_entry(self.primary, remaining.remove(index))
                && let Some(entries) = self.find_entries(&next_root, &remaining)
            {
                return Some([vec![entry], entries].concat());
            }
        }
        None
    }
}
