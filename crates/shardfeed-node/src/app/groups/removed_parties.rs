//! Keeps a device from joining through a party that its inviter or its primary knew to be removed.

use shardfeed_core::GroupId;
use shardfeed_core::group::{Author, Membership, RemovedParties};

use super::GroupState;
use super::ledger::Ledger;
use super::register::{REGISTER_NAMESPACE, Register, Setting};
use crate::{App, Result};

fn list_other_parties(ledger: &Ledger, own: &Author) -> impl Iterator<Item = Membership> {
    let memberships = ledger.roster.iter_members().map(|(member, _)| member);
    memberships.filter(|member| *member != own.membership)
}

/// Whether `parties` names a removal of `membership` that `ledger` lacks. `own` is this device.
fn is_named(
    parties: &RemovedParties,
    ledger: &Ledger,
    own: &Author,
    membership: Membership,
) -> bool {
    parties.is_removal_missing(
        &Author { membership, ..*own },
        &ledger.roster,
        &ledger.graph,
    )
}

impl App {
    pub(super) fn collect_removed_parties(&mut self, group_id: GroupId) -> Result<RemovedParties> {
        let ledger = self.load_ledger(group_id)?;
        let reporter = self.get_record(group_id)?.membership;
        let mut parties = RemovedParties::collect(reporter, &ledger.roster, &ledger.graph);
        parties
            .set_sole_member((ledger.roster.iter_members()).all(|(member, _)| member == reporter));
        Ok(parties)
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
        let register = self.build_parties_register(group_id, parties)?;
        self.publish_registers(Vec::from_iter(register))
    }

    /// Publishes the group's removals after an exclusion by this device, for a later recovery. If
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

    /// Withdraws the statement that this user is alone in the group, once `ledger` has a party
    /// that the settings do not name as removed.
    pub(super) fn review_sole_membership(
        &mut self,
        group_id: GroupId,
        ledger: &Ledger,
    ) -> Result<()> {
        let (_, mut parties) = self.read_removed_parties(group_id)?;
        let own = self.get_own_author(group_id)?;
        if !parties.is_sole_member(own.membership)
            || self.require_active_device().is_err()
            || list_other_parties(ledger, &own).all(|other| is_named(&parties, ledger, &own, other))
        {
            return Ok(());
        }
        parties.set_sole_member(false);
        let register = self.build_parties_register(group_id, parties)?;
        self.publish_registers(Vec::from_iter(register))
    }

    /// Returns the memberships that this joining device must exclude again to join through `peer`:
    /// all others in `ledger`, if its own user had removed each of them and was then alone. No member or
    /// live device exists that could bring those removals, and no party gets a key through what they wrote since.
    pub(super) fn list_lost_exclusions(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        ledger: &Ledger,
    ) -> Result<Vec<Membership>> {
        if !self.is_reported_removed(group_id, peer, ledger)?
            || !self.is_device_linked()
            || self.has_other_live_device()
        {
            return Ok(Vec::new());
        }
        let (_, parties) = self.read_removed_parties(group_id)?;
        let own = self.get_own_author(group_id)?;
        let others = Vec::from_iter(list_other_parties(ledger, &own));
        let founder = self.get_record(group_id)?.descriptor.founder.into();
        let is_complete = parties.is_sole_member(own.membership)
            && ledger.roster.may_hold_keys(&own)
            && others.contains(&peer.membership)
            && others.iter().all(|&other| {
                other != founder
                    && ledger.roster.can_exclude(&own.membership, &other)
                    && is_named(&parties, ledger, &own, other)
            });
        Ok(if is_complete { others } else { Vec::new() })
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
