//! What must follow from the revocations and retirements of devices.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardfeed_core::tree::{DeviceStatus, Record, RootEntry, RootOperation, compute_root_id};
use shardfeed_core::{DeviceId, Topic, UserId};
use shardfeed_node::app::identity::DeviceState;
use shardfeed_store::{Store, UNKNOWN_LINKER_ID};

use super::model::{Actor, Model};
use super::script::{NodeId, UserIndex};
use super::{Feed, Simulation, require};

/// A revocation or a retirement.
pub(super) struct DeviceRemoval {
    pub(super) actor: Actor,
    pub(super) target: DeviceId,
    /// `Revoked` or `Retired`.
    pub(super) state: DeviceState,
    /// Whether `target` had replaced `actor` as the primary, which `actor` did not know yet.
    is_overruled: bool,
    /// Whether another primary may lack it and repeat it. That one may also lack some of the target's posts.
    pub(super) may_be_repeated: bool,
    pub(super) holders: BTreeSet<NodeId>,
}

/// Reads the chain of the root of `user_id` that `store` holds.
fn read_root_entries(store: &Store, user_id: UserId) -> Result<Vec<RootEntry>> {
    let Some(log) = store.get_log(&Topic::User(user_id), &compute_root_id(&user_id))? else {
        return Ok(Vec::new());
    };
    let rows = store.read_entries(log.key, 1..=log.head.sequence)?;
    (rows.iter())
        .map(|row| Ok(RootEntry::from_bytes(&row.payload)?))
        .collect()
}

impl Model {
    /// Records that `actor` has just put `target` into `state`.
    pub(super) fn add_device_removal(
        &mut self,
        actor: Actor,
        target: DeviceId,
        state: DeviceState,
    ) {
        let (mut cut_devices, listed) =
            (vec![target], self.nodes[&actor.node].view.devices.clone());
        for node in self.nodes.values_mut() {
            let device_id = node.get_device_id();
            // A revocation subjects the linked devices to a review. A retirement ends only pending links.
            if node.enroller == Some(target)
                && device_id != actor.device_id
                && (state == DeviceState::Revoked || !listed.contains_key(&device_id))
            {
                node.is_doubtful = true;
                cut_devices.push(device_id);
            }
        }
        cut_devices.retain(|&device_id| device_id != target || state == DeviceState::Revoked);
        self.cut_devices(&cut_devices, Some(actor.node));
        self.push_device_removal(actor, target, state);
    }

    fn push_device_removal(&mut self, actor: Actor, target: DeviceId, state: DeviceState) {
        let find_statement =
            |device_id| self.primary_claims.iter().rposition(|id| *id == device_id);
        // A device that recovered earlier may still be the primary in its own view.
        let has_rival = self.nodes.values().any(|node| {
            node.user == actor.user
                && ![actor.device_id, target].contains(&node.get_device_id())
                && (node.view.is_primary || (node.enroller.is_none() && !node.view.is_linked))
        });
        self.device_removals.push(DeviceRemoval {
            may_be_repeated: has_rival,
            is_overruled: find_statement(target) > find_statement(actor.device_id),
            actor,
            target,
            state,
            holders: BTreeSet::from([actor.node]),
        });
        self.cut_disputed_retirees();
    }

    /// Notes that a cut-off may omit what `device_ids` wrote, except what the node `revoker` shows.
    fn cut_devices(&mut self, device_ids: &[DeviceId], revoker: Option<NodeId>) {
        let changes = (self.groups.values_mut()).flat_map(|group| &mut group.changes);
        for change in changes.filter(|change| device_ids.contains(&change.actor.device_id)) {
            change.is_past_cutoff |= revoker.is_none_or(|node| !change.holders.contains(&node));
        }
        let shown = revoker.map(|node| &self.nodes[&node].view.shown);
        for (index, entry) in self.entries.iter_mut().enumerate() {
            if device_ids.contains(&entry.author.device_id) {
                entry.is_within_cutoff &= shown.is_some_and(|shown| shown.contains(&index));
            }
            if let Some(deleter) = entry.deleter
                && let Feed::Group(group) = entry.feed
                && device_ids.contains(&deleter.device_id)
            {
                entry.is_deletion_within_cutoff &= revoker.is_some_and(|node| {
                    let state = &self.nodes[&node];
                    entry.readers_at_deletion.contains(&node)
                        && !state.view.shown.contains(&index)
                        && state.get_member_view(group).is_some()
                        && !self.groups[&group].has_removal(state.user)
                });
            }
        }
    }

    /// A primary revokes such a device whenever it has learned enough, so its cut-offs are unknown.
    fn cut_disputed_retirees(&mut self) {
        let targets = self.device_removals.iter().map(|removal| removal.target);
        let disputed =
            Vec::from_iter(targets.filter(|&target| self.is_retirement_disputed(target)));
        self.cut_devices(&disputed, None);
    }

    /// Records that a device of `user` starts from the recovery phrase or from a backup.
    pub(super) fn record_recovery(&mut self, user: UserIndex) {
        for removal in &mut self.device_removals {
            removal.may_be_repeated |= removal.actor.user == user;
        }
        self.cut_disputed_retirees();
    }

    /// Records that `actor` has become the primary with the recovery phrase.
    pub(super) fn record_primary_claim(&mut self, actor: Actor) {
        self.primary_claims.push(actor.device_id);
        for removal in &mut self.device_removals {
            removal.may_be_repeated |=
                removal.actor.user == actor.user && removal.state == DeviceState::Retired;
        }
        self.cut_disputed_retirees();
    }

    /// Records that `device_id` has replaced the primary with the phrase in a restored backup, even
    /// a primary that removed it meanwhile.
    pub(super) fn record_repeated_recovery(&mut self, device_id: DeviceId) {
        self.primary_claims.push(device_id);
        for removal in &mut self.device_removals {
            removal.is_overruled |= removal.target == device_id;
        }
    }

    /// Counts the devices of `user` that are or were the primary.
    fn count_primaries(&self, user: UserIndex) -> usize {
        let nodes = || self.nodes.values().filter(|node| node.user == user);
        (self.former_primaries.iter())
            .filter(|device_id| nodes().any(|node| node.device_ids.contains(device_id)))
            .count()
    }

    /// Lists the devices of `user` whose linker the root `entries` cannot show. They neither link such a device
    /// nor are signed by it. They adopt it from a certificate by another recovered or claimed primary, and
    /// no second adoption confirms a linker.
    fn list_devices_without_linker(&self, user: UserIndex, entries: &[RootEntry]) -> Vec<DeviceId> {
        // The user of a reinstalled relay is named by no node, and has one device.
        let Some(first_id) = self.nodes.get(&user).map(|node| node.device_ids[0]) else {
            return Vec::new();
        };
        let (mut linked_ids, mut named_linkers) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        for entry in entries {
            linked_ids.insert(entry.delegation.primary);
            match &entry.operation {
                RootOperation::EnrollDevice(device_id, _) => _ = linked_ids.insert(*device_id),
                RootOperation::AdoptDevice {
                    enroller_id,
                    record,
                } => {
                    let linkers = named_linkers.entry(record.device_id).or_default();
                    if linkers.is_empty() || record.status == DeviceStatus::Live {
                        linkers.push(*enroller_id);
                    }
                }
                _ => {}
            }
        }
        named_linkers.retain(|device_id, linkers| {
            // Until it claims the role again, the first device certifies only devices that it has linked.
            let is_certified_by_linker = linkers[0] == *device_id
                || linkers[0] == first_id && !self.primary_claims.contains(&first_id);
            let is_confirmed = linkers.len() > 1 && linkers.last() != Some(&UNKNOWN_LINKER_ID);
            !linked_ids.contains(device_id) && !is_certified_by_linker && !is_confirmed
        });
        Vec::from_iter(named_linkers.into_keys())
    }

    fn list_device_removals(&self, target: DeviceId) -> impl Iterator<Item = &DeviceRemoval> {
        (self.device_removals.iter()).filter(move |removal| removal.target == target)
    }

    /// Whether a revocation or a retirement names `device_id`.
    pub(super) fn is_device_named(&self, device_id: DeviceId) -> bool {
        self.list_device_removals(device_id).next().is_some()
    }

    /// Whether `device_id` was named, and only by primaries that it had replaced.
    pub(super) fn has_only_overruled_removals(&self, device_id: DeviceId) -> bool {
        self.is_device_named(device_id)
            && (self.list_device_removals(device_id)).all(|removal| removal.is_overruled)
    }

    fn has_device_removal(&self, device_id: DeviceId, state: DeviceState) -> bool {
        (self.list_device_removals(device_id)).any(|removal| removal.state == state)
    }

    /// Whether `device_id` was retired, a revoked primary may have vouched for it, and the present
    /// primary may hold no retirement of it that a trusted one signed.
    fn is_retirement_disputed(&self, device_id: DeviceId) -> bool {
        let mut retirements = (self.list_device_removals(device_id))
            .filter(|removal| removal.state == DeviceState::Retired)
            .peekable();
        let Some(user) = retirements.peek().map(|removal| removal.actor.user) else {
            return false;
        };
        retirements.all(|removal| removal.may_be_repeated)
            && self.device_removals.iter().any(|removal| {
                (removal.actor.user, removal.state) == (user, DeviceState::Revoked)
                    && removal.target != device_id
                    && (self.former_primaries.contains(&removal.target)
                        || self.devices_without_linker.contains(&device_id))
            })
    }

    /// Whether a recovered or restored primary may name lower cut-offs for the revoked `device_id`.
    pub(super) fn may_repeat_revocation(&self, device_id: DeviceId) -> bool {
        (self.list_device_removals(device_id))
            .any(|removal| removal.state == DeviceState::Revoked && removal.may_be_repeated)
    }

    /// Whether some node may list `device_id` as revoked.
    pub(super) fn may_be_revoked(&self, device_id: DeviceId) -> bool {
        self.has_device_removal(device_id, DeviceState::Revoked)
            || self.is_retirement_disputed(device_id)
    }

    /// Lists the removals of `device_id` that nothing can void or lose.
    fn list_secure_removals(&self, device_id: DeviceId) -> impl Iterator<Item = &DeviceRemoval> {
        self.list_device_removals(device_id).filter(|removal| {
            !removal.is_overruled
                && !self.is_device_named(removal.actor.device_id)
                && removal.holders.iter().any(|&node| self.is_live(node))
        })
    }

    /// Whether `device_id` must end up retired or revoked everywhere.
    pub(super) fn is_device_removed(&self, device_id: DeviceId) -> bool {
        self.list_secure_removals(device_id).next().is_some()
    }

    /// Whether `device_id` was retired, and only by primaries that a node lists as revoked in `states`.
    /// If that node listed it as retired, it had no revocation of it, and so holds no valid removal.
    fn is_retirement_void(
        &self,
        device_id: DeviceId,
        states: &BTreeMap<DeviceId, DeviceState>,
    ) -> bool {
        let is_revoked = |id| states.get(&id) == Some(&DeviceState::Revoked);
        self.has_device_removal(device_id, DeviceState::Retired)
            && (self.list_device_removals(device_id))
                .filter(|removal| removal.state == DeviceState::Retired)
                .all(|removal| is_revoked(removal.actor.device_id))
    }

    /// Lists the primaries whose revocation of `device_id` must end up in force everywhere.
    pub(super) fn list_secure_revokers(&self, device_id: DeviceId) -> Vec<DeviceId> {
        let removals = self.list_secure_removals(device_id);
        let revocations = removals.filter(|removal| removal.state == DeviceState::Revoked);
        revocations.map(|removal| removal.actor.device_id).collect()
    }

    /// Whether `device_id` must end up revoked everywhere.
    pub(super) fn is_device_revoked(&self, device_id: DeviceId) -> bool {
        !self.list_secure_revokers(device_id).is_empty()
    }
}

impl Simulation<'_> {
    /// Revokes or retires, as `state` says, the device that `target` was after `wipe_count` wipes.
    pub(super) fn remove_device(
        &mut self,
        node: NodeId,
        target: NodeId,
        wipe_count: usize,
        state: DeviceState,
    ) -> Result<()> {
        let actor = self.model.get_actor(node);
        let Some(&device_id) = (self.model.nodes.get(&target))
            .filter(|target| target.user == actor.user)
            .and_then(|target| target.device_ids.get(wipe_count))
            .filter(|&&device_id| device_id != actor.device_id)
        else {
            return Ok(());
        };
        self.check_running_nodes()?;
        let previous = self.model.nodes[&node]
            .view
            .devices
            .get(&device_id)
            .copied();
        let new_state = match (state, previous) {
            (DeviceState::Retired, Some(DeviceState::Retired | DeviceState::Revoked)) => {
                return Ok(());
            }
            (_, Some(DeviceState::Suspended)) => DeviceState::Revoked,
            _ => state,
        };
        let result = self.try_call(node, |app| match state {
            DeviceState::Retired => app.retire_device(device_id),
            _ => app.revoke_device(device_id),
        })?;
        if result.is_some() {
            self.model.add_device_removal(actor, device_id, new_state);
            self.check_devices(node)?;
            let listed = self.model.nodes[&node].view.devices[&device_id];
            require!(
                self,
                Devices,
                listed == new_state || self.model.is_retirement_disputed(device_id),
                "node {node} lists {device_id:?} as {listed:?} after making it {new_state:?}"
            );
        }
        Ok(())
    }

    /// Records the devices that `node` lists, and checks that a call explains each removal.
    pub(super) fn check_devices(&mut self, node: NodeId) -> Result<()> {
        let (is_linked, devices) = (self.network).run_query(self.get_index(node), |app| {
            Ok((app.is_device_linked(), app.list_devices()?))
        })?;
        let actor = self.model.get_actor(node);
        let is_primary = (devices.iter()).any(|device| device.is_local && device.is_primary);
        let primaries = devices.iter().filter(|device| device.is_primary);
        (self.model.former_primaries).extend(primaries.map(|device| device.device_id));
        if is_primary && self.model.count_primaries(actor.user) > 2 {
            let store = self.network.get_store(self.get_index(node));
            let entries = read_root_entries(store, self.model.users[&actor.user].user_id)?;
            let device_ids = self.model.list_devices_without_linker(actor.user, &entries);
            self.model.devices_without_linker.extend(device_ids);
            self.model.cut_disputed_retirees();
        }
        let states = BTreeMap::from_iter(
            devices
                .iter()
                .map(|device| (device.device_id, device.state)),
        );
        for (&device_id, &state) in &states {
            let is_explained = match state {
                DeviceState::Revoked => self.model.may_be_revoked(device_id),
                DeviceState::Retired => self.model.has_device_removal(device_id, state),
                DeviceState::Live | DeviceState::Suspended => true,
            };
            require!(
                self,
                Devices,
                is_explained,
                "node {node} lists {device_id:?} as {state:?}, which no call explains"
            );
            let previous = self.model.nodes[&node]
                .view
                .devices
                .get(&device_id)
                .copied();
            require!(
                self,
                Removal,
                !(state == DeviceState::Live
                    && previous >= Some(DeviceState::Retired)
                    && self.model.is_device_removed(device_id))
                    || (previous == Some(DeviceState::Retired)
                        && self.model.is_retirement_void(device_id, &states)),
                "node {node} lists the removed {device_id:?} as live again"
            );
            // The primary has revoked a retired device together with a device that vouched for it.
            if (is_primary, previous, state)
                == (true, Some(DeviceState::Retired), DeviceState::Revoked)
                && !self.model.has_device_removal(device_id, state)
            {
                self.model.push_device_removal(actor, device_id, state);
            }
        }
        let view = &mut self.model.get_node_mut(node).view;
        (view.is_linked, view.is_primary, view.devices) = (is_linked, is_primary, states);
        Ok(())
    }

    /// Checks that a settled primary among `nodes` trusts no device that only revoked ones linked and retired,
    /// and that all `nodes` have applied each revocation that must be in force.
    pub(super) fn check_retirements(&self, nodes: &[NodeId]) -> Result<()> {
        let model = &self.model;
        for retiree in model.nodes.values() {
            let device_id = retiree.get_device_id();
            let is_untrusted = retiree
                .enroller
                .is_some_and(|enroller| model.is_device_revoked(enroller))
                && !model.confirmed_devices.contains(&device_id)
                && !model.former_primaries.contains(&device_id)
                && (model.list_device_removals(device_id))
                    .all(|removal| model.is_device_revoked(removal.actor.device_id));
            for node in nodes {
                let view = &model.nodes[node].view;
                require!(
                    self,
                    Devices,
                    !(is_untrusted
                        && view.is_primary
                        && view.devices.get(&device_id) == Some(&DeviceState::Retired)),
                    "node {node} lists {device_id:?} as retired, although only revoked devices vouch for it"
                );
                let state = view.devices.get(&device_id);
                require!(
                    self,
                    Removal,
                    !model.is_device_revoked(device_id)
                        || state.is_none_or(|state| *state == DeviceState::Revoked),
                    "node {node} lists the revoked {device_id:?} as {state:?}"
                );
            }
        }
        Ok(())
    }
}
