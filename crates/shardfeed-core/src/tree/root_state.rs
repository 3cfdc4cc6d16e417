//! The state of a whole root metafeed: validating, extending and proving it.

use super::device_table::DeviceTable;
use super::{
    CutoffPartition, Delegation, DeviceCertificate, DeviceKeys, DeviceProof, DeviceRecord,
    DeviceStatus, Mmr, RootEntry, RootOperation, TreeError, UserKeys, Verified, VerifiedRootEntry,
};
use crate::crypto::Signature;
use crate::{DeviceId, UserId};

/// The result of applying one chain of root entries. Cloning takes logarithmic time, and a failed
/// call changes nothing.
#[derive(Debug, Clone)]
pub struct RootState {
    user_id: UserId,
    head: Option<VerifiedRootEntry>,
    history: Mmr,
    table: DeviceTable,
}

impl RootState {
    /// Creates the state of an empty root.
    pub fn new(user_id: UserId) -> Self {
        Self {
            user_id,
            head: None,
            history: Mmr::default(),
            table: DeviceTable::default(),
        }
    }

    /// Starts a new user's root with `primary` as its only device, and returns the first entry.
    pub fn create_user(user: &UserKeys, primary: &DeviceKeys) -> (Self, VerifiedRootEntry) {
        let mut state = Self::new(user.user_id());
        let delegation = user.sign_delegation(0, primary.device_id());
        let entry = state
            .append_delegated(primary, delegation, primary.build_enroll_operation())
            .expect("linking the primary device is a valid first entry");
        (state, entry)
    }

    /// Returns the owner of the root.
    pub fn user_id(&self) -> UserId {
        self.user_id
    }

    /// Returns the last entry applied.
    pub fn head(&self) -> Option<&VerifiedRootEntry> {
        self.head.as_ref()
    }

    /// Returns the current delegation.
    pub fn delegation(&self) -> Option<Delegation> {
        self.head().map(|head| head.delegation)
    }

    /// Returns the record of `device_id`.
    pub fn get_device(&self, device_id: &DeviceId) -> Option<&DeviceRecord> {
        self.table.get(device_id)
    }

    /// Lists all devices ever linked, in the order of their ids.
    pub fn list_devices(&self) -> impl Iterator<Item = &DeviceRecord> {
        self.table
            .iter()
            .filter(|record| CutoffPartition::from_record(record).is_none())
    }

    /// Proves the record or the absence of `device_id` against the head. Returns `None` only for
    /// an empty root.
    pub fn prove_device(&self, device_id: DeviceId) -> Option<DeviceProof> {
        self.table.prove_device(device_id)
    }

    /// Returns the head together with [`Self::prove_device`].
    pub fn certify_device(&self, device_id: DeviceId) -> Option<DeviceCertificate> {
        Some(DeviceCertificate {
            root_entry: RootEntry::clone(self.head()?),
            proof: self.prove_device(device_id)?,
        })
    }

    /// Checks that `entry` is a valid successor of the head, and makes it the head.
    pub fn apply_entry(&mut self, entry: &VerifiedRootEntry) -> Result<(), TreeError> {
        if entry.user_id != self.user_id {
            return Err(TreeError::WrongMetafeed);
        }
        self.history.check_successor(&**entry)?;
        let table = self.compute_next_table(&entry.delegation, &entry.operation)?;
        if table.root_hash() != entry.table_root {
            return Err(TreeError::DeviceTableMismatch(entry.sequence));
        }
        self.advance_head(entry.clone(), table);
        Ok(())
    }

    /// Signs and applies `operation` under the current delegation.
    pub fn append_entry(
        &mut self,
        primary: &DeviceKeys,
        operation: RootOperation,
    ) -> Result<VerifiedRootEntry, TreeError> {
        let delegation = self
            .delegation()
            .ok_or(TreeError::NotPrimary(primary.device_id()))?;
        self.append_delegated(primary, delegation, operation)
    }

    /// Supersedes the delegation in favour of `device`, and links it if it is new.
    pub fn replace_primary(
        &mut self,
        user: &UserKeys,
        device: &DeviceKeys,
        wall_clock_ms: u64,
    ) -> Result<VerifiedRootEntry, TreeError> {
        if user.user_id() != self.user_id {
            return Err(TreeError::WrongMetafeed);
        }
        let number = compute_next_number(self.delegation(), wall_clock_ms);
        let delegation = user.sign_delegation(number, device.device_id());
        let operation = match self.get_device(&device.device_id()) {
            Some(record) if !record.status.is_live() => {
                RootOperation::ConfirmDevice(record.device_id)
            }
            Some(_) => RootOperation::ChangePrimary,
            None => device.build_enroll_operation(),
        };
        self.append_delegated(device, delegation, operation)
    }

    /// Starts a new chain that supersedes `head`, for a recovery that cannot get the old chain.
    /// The other devices join it through [`RootOperation::AdoptDevice`].
    pub fn restart_chain(
        head: Option<&VerifiedRootEntry>,
        user: &UserKeys,
        device: &DeviceKeys,
        wall_clock_ms: u64,
    ) -> Result<VerifiedRootEntry, TreeError> {
        let number = compute_next_number(head.map(|head| head.delegation), wall_clock_ms);
        let delegation = user.sign_delegation(number, device.device_id());
        Self::new(user.user_id()).append_delegated(
            device,
            delegation,
            device.build_enroll_operation(),
        )
    }

    /// Returns the row that results from settling `record` of another branch, or `None` if the
    /// table already reflects it.
    pub fn merge_record(&self, record: &DeviceRecord) -> Option<DeviceRecord> {
        let Some(current) = self.get_device(&record.device_id) else {
            // Another primary's confirmation must not outrank a suspension on this chain.
            let status = DeviceStatus::Live.intersect(&record.status);
            return Some(DeviceRecord { status, ..*record });
        };
        let status = current.status.intersect(&record.status);
        (status != current.status).then_some(DeviceRecord { status, ..*current })
    }

    fn append_delegated(
        &mut self,
        primary: &DeviceKeys,
        delegation: Delegation,
        operation: RootOperation,
    ) -> Result<VerifiedRootEntry, TreeError> {
        if delegation.primary != primary.device_id() {
            return Err(TreeError::NotPrimary(primary.device_id()));
        }
        let table = self.compute_next_table(&delegation, &operation)?;
        let entry = RootEntry {
            user_id: self.user_id,
            sequence: self.history.leaf_count() + 1,
            delegation,
            history_root: self.history.compute_root(),
            table_root: table.root_hash(),
            operation,
            signature: Signature::PLACEHOLDER,
        };
        let entry = Verified::sign(entry, |entry, hash| {
            entry.signature = primary.signing_key().sign_hash(hash)
        })?;
        self.advance_head(entry.clone(), table);
        Ok(entry)
    }

    fn advance_head(&mut self, entry: VerifiedRootEntry, table: DeviceTable) {
        self.history.push(entry.hash());
        self.head = Some(entry);
        self.table = table;
    }

    fn compute_next_table(
        &self,
        delegation: &Delegation,
        operation: &RootOperation,
    ) -> Result<DeviceTable, TreeError> {
        if self
            .delegation()
            .is_some_and(|current| *delegation != current && delegation.number <= current.number)
        {
            return Err(TreeError::SupersededDelegation(delegation.number));
        }
        let mut table = self.table.clone();
        for record in self.list_changed_records(delegation, operation)? {
            table.insert(record);
        }
        match table.get(&delegation.primary) {
            Some(primary) if primary.status.is_live() => Ok(table),
            _ => Err(TreeError::PrimaryNotLive(delegation.primary)),
        }
    }

    fn list_changed_records(
        &self,
        delegation: &Delegation,
        operation: &RootOperation,
    ) -> Result<Vec<DeviceRecord>, TreeError> {
        Ok(match operation {
            &RootOperation::EnrollDevice(device_id, encryption_key) => {
                if self.get_device(&device_id).is_some() {
                    return Err(TreeError::DuplicateDevice(device_id));
                }
                vec![DeviceRecord {
                    device_id,
                    encryption_key,
                    status: DeviceStatus::Live,
                }]
            }
            RootOperation::RetireDevice(device_id) => {
                vec![self.change_status(*device_id, DeviceStatus::Retired)?]
            }
            RootOperation::RevokeDevice(device_id, cutoffs) => {
                vec![self.change_status(*device_id, DeviceStatus::Revoked(cutoffs.clone()))?]
            }
            RootOperation::SuspendDevice(device_id, cutoffs) => {
                vec![self.change_status(*device_id, DeviceStatus::Suspended(cutoffs.clone()))?]
            }
            RootOperation::ConfirmDevice(device_id) => {
                vec![self.change_status(*device_id, DeviceStatus::Confirmed(delegation.number))?]
            }
            RootOperation::AddCutoffs(partition, cutoffs) => {
                Vec::from_iter(self.merge_record(&partition.build_record(cutoffs.clone())))
            }
            RootOperation::ChangePrimary => Vec::new(),
            RootOperation::AdoptDevice { record, .. } => Vec::from_iter(self.merge_record(record)),
            RootOperation::SettleFork { records, .. } => records
                .iter()
                .filter_map(|record| self.merge_record(record))
                .collect(),
        })
    }

    fn change_status(
        &self,
        device_id: DeviceId,
        status: DeviceStatus,
    ) -> Result<DeviceRecord, TreeError> {
        let current = self
            .get_device(&device_id)
            .ok_or(TreeError::UnknownDevice(device_id))?;
        let is_revoked_after_retirement = matches!(
            (&current.status, &status),
            (DeviceStatus::Retired, DeviceStatus::Revoked(_))
        );
        if current.status.is_removed() && !is_revoked_after_retirement {
            return Err(TreeError::RemovedDevice(device_id));
        }
        Ok(DeviceRecord { status, ..*current })
    }
}

/// The result exceeds the number of `current` whatever `wall_clock_ms` is. The clock only lets a
/// later recovery outrank an earlier one that it has not seen.
fn compute_next_number(current: Option<Delegation>, wall_clock_ms: u64) -> u32 {
    let clock_minutes = (wall_clock_ms / 60_000).min((Delegation::MAX_NUMBER / 2).into()) as u32;
    current
        .map_or(1, |current| current.number + 1)
        .max(clock_minutes)
}
