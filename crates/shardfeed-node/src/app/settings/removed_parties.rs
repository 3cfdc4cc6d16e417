//! Keeps a device from joining through a party that its inviter or its primary knew to be removed.
//!
//! The removal may be lost, so that nobody else can ever admit the device. It cannot tell that from a
//! member who is offline, so it shows whom it refuses and the user decides.

pub(crate) mod refused_peers;

use shardfeed_core::group::{Author, RemovedParties, Standing};
use shardfeed_core::{GroupId, UserId};

pub(in crate::app) use self::refused_peers::RefusedPeers;
use super::register::{REGISTERS, Register, Setting};
use crate::app::membership::{GroupState, MembershipHistory, RefusedMember, RemovalKind};
use crate::app::{Action, Service};
use crate::{App, Error, Result};

impl App {
    /// Lets this device join through `user_id`, which the group's `refused_members` lists. That user then
    /// counts as a member and reads what this device writes, until its removal arrives or is repeated.
    pub fn join_through_member(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.get_listed_record(group_id)?;
        self.require_active_device()?;
        let mut peers = self.list_refused_peers(group_id)?.into_iter();
        let peer = peers
            .find(|peer| peer.membership.user_id == user_id)
            .ok_or_else(|| {
                Error::NotFound(format!(
                    "user_id {user_id} is not among the refused_members of group {group_id}"
                ))
            })?;
        let (_, mut parties) = self.read_removed_parties(group_id)?;
        parties.remove_party(&peer);
        let register = self.build_parties_register(group_id, parties)?;
        self.publish_registers(Vec::from_iter(register))?;
        self.emit_group_event(group_id);
        // A new channel has no backoff for the peer.
        self.push_action(Action::RemoveService(Service::GroupControl(group_id)));
        self.update_group_channels(group_id)?;
        self.prioritize_pending_join(group_id)
    }

    /// Lists the users through whom this device could join, had it not been told of their removal.
    pub(in crate::app) fn list_refused_members(
        &self,
        group_id: GroupId,
    ) -> Result<Vec<RefusedMember>> {
        let peers = self.list_refused_peers(group_id)?.into_iter();
        peers
            .map(|Author { membership, .. }| {
                let (_, parties) = self.read_removed_parties(group_id)?;
                Ok(RefusedMember {
                    user_id: membership.user_id,
                    reason: match parties.names_membership(&membership) {
                        true => RemovalKind::UserRemoved,
                        false => RemovalKind::DeviceRemoved,
                    },
                })
            })
            .collect()
    }

    fn list_refused_peers(&self, group_id: GroupId) -> Result<Vec<Author>> {
        if !self.is_joining(group_id) {
            return Ok(Vec::new());
        }
        let (_, parties) = self.read_removed_parties(group_id)?;
        let peers = RefusedPeers::load(&self.store, group_id)?;
        Ok(Vec::from_iter(
            peers
                .iter()
                .copied()
                .filter(|peer| parties.names_party(peer)),
        ))
    }

    /// Records `peer` if it is on the roster of `history`, which it sent, and was reported as removed.
    pub(in crate::app) fn record_refused_peer(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<()> {
        if !self.is_reported_removed(group_id, peer, history)? {
            return Ok(());
        }
        let standing =
            (history.roster).get_device_standing(&peer.membership.user_id, &peer.device_id);
        let (_, parties) = self.read_removed_parties(group_id)?;
        let mut peers = RefusedPeers::load(&self.store, group_id)?;
        if matches!(standing, Standing::Active(..))
            && peers.insert(&mut self.store, *peer, |peer| parties.names_party(peer))?
        {
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    pub(in crate::app) fn collect_removed_parties(
        &mut self,
        group_id: GroupId,
    ) -> Result<RemovedParties> {
        let history = self.load_membership_history(group_id)?;
        let reporter = self.get_stored_group(group_id)?.membership;
        Ok(RemovedParties::collect(
            reporter,
            &history.roster,
            &history.graph,
        ))
    }

    /// Gives all of the user's devices the `parties` in an invitation, unless this one has joined.
    pub(in crate::app) fn share_removed_parties(
        &mut self,
        group_id: GroupId,
        parties: RemovedParties,
    ) -> Result<()> {
        if self.get_stored_group(group_id)?.state == GroupState::Member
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
    pub(in crate::app) fn share_own_removals(&mut self, group_id: GroupId) -> Result<()> {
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

    /// Whether this device is joining, and `history` lacks a removal of `peer` that it was told of.
    pub(in crate::app) fn is_reported_removed(
        &self,
        group_id: GroupId,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<bool> {
        Ok(self.is_joining(group_id) && {
            let (_, parties) = self.read_removed_parties(group_id)?;
            parties.is_removal_missing(peer, &history.roster, &history.graph)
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
        Ok(match self.store.get_row(REGISTERS, &key)? {
            Some(Register {
                version,
                setting: Setting::RemovedParties(_, parties),
            }) => (version, parties),
            _ => Default::default(),
        })
    }
}
