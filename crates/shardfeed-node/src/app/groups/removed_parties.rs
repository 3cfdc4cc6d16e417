//! Keeps a device from joining through a party that its inviter or its primary knew to be removed.

use shardfeed_core::GroupId;
use shardfeed_core::group::{Author, RemovedParties};

use super::GroupState;
use super::ledger::Ledger;
use super::register::{REGISTER_NAMESPACE, Register, Setting};
use crate::{App, Result};

impl App {
    pub(super) fn collect_removed_parties(&mut self, group_id: GroupId) -> Result<RemovedParties> {
        let ledger = self.load_ledger(group_id)?;
        let reporter = self.get_record(group_id)?.membership;
        Ok(RemovedParties::collect(
            reporter,
            &ledger.roster,
            &ledger.graph,
        ))
    }

    /// Gives all of the user's devices the `parties` in an invitation, unless this one has joined.
    pub(super) fn share_removed_parties(
        &mut self,
        group_id: GroupId,
        parties: RemovedParties,
    ) -> Result<()> {
        if self.get_record(group_id)?.state == GroupState::Member
            || parties == RemovedParties::default()
        {
            return Ok(());
        }
        match self.build_parties_register(group_id, parties)? {
            // A suspended device needs the list once it is confirmed.
            Some(register) if self.require_active_device().is_err() => {
                self.merge_register(&register).map(drop)
            }
            register => self.publish_registers(Vec::from_iter(register)),
        }
    }

    /// Publishes the group's removals after an exclusion or a lifting by this device, for a later recovery. If
    /// every member did, the times of their keyring entries would show the roster to a relay.
    pub(super) fn share_own_removals(&mut self, group_id: GroupId) -> Result<()> {
        let parties = self.collect_removed_parties(group_id)?;
        let register = self.build_parties_register(group_id, parties)?;
        self.publish_registers(Vec::from_iter(register))
    }

    /// Stores the removals of each group in the settings, before they are published for a new device.
    pub(crate) fn store_removed_parties(&mut self) -> Result<()> {
        for group_id in self.list_active_group_ids() {
            if !self.is_joining(group_id)
                && let parties = self.collect_removed_parties(group_id)?
                && let Some(register) = self.build_parties_register(group_id, parties)?
            {
                self.merge_register(&register)?;
            }
        }
        Ok(())
    }

    /// Whether this device is joining, and `ledger` lacks a removal of `peer` that it was told of.
    pub(super) fn is_reported_removed(
        &self,
        group_id: GroupId,
        peer: &Author,
        ledger: &Ledger,
    ) -> Result<bool> {
        Ok(self.is_joining(group_id) && {
            let (_, parties) = self.read_removed_parties(group_id)?;
            parties.is_removal_missing(peer, &ledger.roster, &ledger.graph)
        })
    }

    /// Returns `None` if the stored register holds `parties`.
    fn build_parties_register(
        &self,
        group_id: GroupId,
        parties: RemovedParties,
    ) -> Result<Option<Register>> {
        let (version, stored) = self.read_removed_parties(group_id)?;
        Ok((stored != parties).then(|| Register {
            version: version.saturating_add(1),
            setting: Setting::RemovedParties(group_id, parties),
        }))
    }

    /// Returns the version and the value of the group's register.
    fn read_removed_parties(&self, group_id: GroupId) -> Result<(u64, RemovedParties)> {
        let key = Setting::RemovedParties(group_id, RemovedParties::default()).compute_key();
        Ok(match self.store.get_value(REGISTER_NAMESPACE, &key)? {
            Some(Register {
                version,
                setting: Setting::RemovedParties(_, parties),
            }) => (version, parties),
            _ => Default::default(),
        })
    }
}
