//! The wait for the user's other devices before the copy of an empty group is deleted.
//!
//! One of them may have invited someone before it heard of the departure, and only the user's
//! devices serve that invitee. Each reports in a control session or, because the devices need never
//! be online together, in a setting.

use std::collections::BTreeSet;

use shardfeed_core::group::{Author, Change, Role};
use shardfeed_core::{DeviceId, GroupId, UserId};

use super::empty_groups::build_reporter_name;
use super::iter_remaining_members;
use crate::app::groups::GroupState;
use crate::app::groups::register::Setting;
use crate::{App, Result};

/// Names a topic's record of the other members on the roster when a peer last sent `GroupEmpty`.
const EMPTY_REPORT_RECORD: &[u8] = b"handover empty report";

impl App {
    /// Whether no other user is known to have left after this one, and another of its devices has not
    /// reported.
    pub(super) fn awaits_sibling_report(&mut self, group_id: GroupId) -> Result<bool> {
        let (own, ledger) = (self.get_own_author(group_id)?, self.load_ledger(group_id)?);
        let record = self.get_record(group_id)?;
        if record.get_partner().is_some()
            || record.state != GroupState::Left
            || record.role == Role::Mirror
            || self.is_local_device_removed()
            || ledger.roster.is_removed(&own.membership)
                && !self.is_last_leaver(group_id, own.membership)?
        {
            return Ok(false);
        }
        for sibling in self.list_sibling_devices(group_id, &own)? {
            let register =
                self.read_register(&Setting::DeviceDeparture(group_id, sibling, Vec::new()))?;
            let is_reported = register.is_some_and(|register| {
                matches!(register.setting, Setting::DeviceDeparture(_, author, addition_ids)
                    if author == sibling
                        && addition_ids.iter().all(|id| ledger.graph.get(id).is_some()))
            });
            if !is_reported
                && !self.read_group_value::<bool>(group_id, &build_reporter_name(&sibling))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Tells the user's other devices that this one has left, and names its last additions while
    /// its roster has members.
    pub(super) fn share_device_departure(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_sibling_report_required(group_id)? {
            return Ok(());
        }
        self.publish_device_departure(group_id)
    }

    fn is_sibling_report_required(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_record(group_id)?;
        Ok(record.get_partner().is_none()
            && !record.keys.is_empty()
            && self.has_other_live_device())
    }

    /// Reports each departure of another device that this one applied under release 0.3.0 or earlier.
    /// It closed its channels then, but may be the only peer with which that device can append it.
    pub(in crate::app::groups) fn report_legacy_departures(&mut self) -> Result<()> {
        if self.config.is_relay || self.store.is_disk_full() || !self.is_device_linked() {
            return Ok(());
        }
        for group_id in self.groups.registry.list_ids() {
            let record = self.get_record(group_id)?;
            if record.state != GroupState::Left
                || record.role == Role::Mirror
                || record.remover == Some(self.get_own_author(group_id)?)
                || !self.is_sibling_report_required(group_id)?
                || self.has_device_departure(group_id, self.get_device_id())?
            {
                continue;
            }
            self.publish_device_departure(group_id)?;
            if self.get_record(group_id)?.remover.is_none()
                && !self.holds_own_departure(group_id)?
            {
                self.start_removal_check(group_id)?;
            }
        }
        Ok(())
    }

    /// Whether the settings hold the report of `device_id` for the present membership, and with it
    /// the heads that this report follows.
    pub(in crate::app::groups) fn has_device_departure(
        &self,
        group_id: GroupId,
        device_id: DeviceId,
    ) -> Result<bool> {
        let expected = Author {
            device_id,
            ..self.get_own_author(group_id)?
        };
        let register =
            self.read_register(&Setting::DeviceDeparture(group_id, expected, Vec::new()))?;
        Ok(register.is_some_and(|register| {
            matches!(register.setting, Setting::DeviceDeparture(_, author, _) if author == expected)
        }))
    }

    /// Like [`Self::share_device_departure`], and also for a later recovery of the user's only device,
    /// or of one that was still joining.
    pub(in crate::app::groups) fn publish_device_departure(
        &mut self,
        group_id: GroupId,
    ) -> Result<()> {
        let record = self.get_record(group_id)?;
        if record.state != GroupState::Left
            || record.role == Role::Mirror
            || self.require_active_device().is_err()
        {
            return Ok(());
        }
        let (own, ledger) = (self.get_own_author(group_id)?, self.load_ledger(group_id)?);
        let mut addition_ids = Vec::new();
        if !self.list_other_member_ids(group_id)?.is_empty() && !self.has_empty_report(group_id)? {
            let heads = ledger.list_rights_heads(|source| {
                source.author == own
                    && ledger.graph.get(&source.id).is_some_and(|operation| {
                        matches!(operation.change, Change::Add { role, .. } if role != Role::Mirror)
                    })
            });
            addition_ids.extend(heads.into_iter().map(|(_, head)| head.hash));
        }
        let setting = Setting::DeviceDeparture(group_id, own, addition_ids.clone());
        let is_shared = self.read_register(&setting)?.is_some_and(|register| {
            matches!(register.setting, Setting::DeviceDeparture(_, author, shared_ids)
                if (author, &shared_ids) == (own, &addition_ids))
        });
        if is_shared {
            return Ok(());
        }
        self.publish_heads_for_recovery(group_id)?;
        self.share_setting(setting)
    }

    /// Records a peer's statement that no member remains.
    pub(super) fn record_empty_group(&mut self, group_id: GroupId) -> Result<()> {
        let member_ids = Some(self.list_other_member_ids(group_id)?);
        self.write_group_value(group_id, EMPTY_REPORT_RECORD, &member_ids)?;
        self.review_group(group_id)
    }

    pub(super) fn delete_empty_report(&mut self, group_id: GroupId) -> Result<()> {
        self.write_group_value(group_id, EMPTY_REPORT_RECORD, &None::<BTreeSet<UserId>>)
    }

    /// Whether a peer has stated that no member remains, and no device of this user can contradict it.
    pub(super) fn is_empty_report_final(&mut self, group_id: GroupId) -> Result<bool> {
        Ok(self.has_empty_report(group_id)? && !self.awaits_sibling_report(group_id)?)
    }

    /// Whether a peer has stated that no member remains, and the roster has gained none since.
    fn has_empty_report(&mut self, group_id: GroupId) -> Result<bool> {
        let reported: Option<BTreeSet<UserId>> =
            self.read_group_value(group_id, EMPTY_REPORT_RECORD)?;
        Ok(match reported {
            Some(member_ids) => self.list_other_member_ids(group_id)?.is_subset(&member_ids),
            None => false,
        })
    }

    fn list_other_member_ids(&mut self, group_id: GroupId) -> Result<BTreeSet<UserId>> {
        let ledger = self.load_ledger(group_id)?;
        Ok(iter_remaining_members(&ledger.roster, &[self.get_user_id()]).collect())
    }
}
