//! Derives a group's state, epoch and channels from its roster.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::{EpochId, EpochKey, OperationBody, Role, Standing};
use shardfeed_core::replica::{HeadChange, Replica};
use shardfeed_core::{DeviceId, GroupId, Hash, Topic};
use shardfeed_store::LogKind;

use super::GroupState;
use super::history::{MembershipHistory, get_membership_subscription};
use super::stored_group::StoredGroup;
use crate::Result;
use crate::app::{Action, App, Service, Timer};

/// Members that find no safe epoch wait a random time of up to this much per member, so that few
/// of them start one.
const REKEY_JITTER_PER_MEMBER: Duration = Duration::from_millis(100);
const REKEY_JITTER_MAX: Duration = Duration::from_secs(3);
/// How long a member waits for the key of another member's safe epoch before it starts its own.
const EPOCH_KEY_TIMEOUT: Duration = Duration::from_secs(20);

/// Binds the `fingerprint` of the membership logs to the roster's rules. A group that an earlier
/// release recomputed is therefore recomputed again before this device writes to it.
fn compute_state_fingerprint(fingerprint: Hash) -> Hash {
    compute_hash("shardfeed v1 roster rules 3", &[&fingerprint.0])
}

impl App {
    /// Handles heads of the group's topic that advanced.
    pub(in crate::app) fn handle_group_heads(
        &mut self,
        group_id: GroupId,
        heads: &[HeadChange],
    ) -> Result<()> {
        if !self.groups.registry.contains(&group_id) {
            return Ok(());
        }
        let has_left = self.is_purge_requested(group_id)?;
        if has_left {
            self.advance_handover(group_id)?;
        }
        let (mut needs_review, mut has_arrival, mut has_marker) = (false, false, false);
        let (mut has_late_entries, mut has_message) = (false, false);
        for change in heads {
            match self
                .store
                .get_log(&Topic::Group(group_id), &change.head.log_id)?
            {
                Some(mut log) if log.kind == LogKind::Group && !has_left => {
                    self.update_log_visibility(
                        group_id,
                        &mut log,
                        change.previous_sequence.unwrap_or(0),
                    )?;
                    has_late_entries |= log.visible_limit.is_some();
                    let author = self.get_log_author(&log)?;
                    has_arrival |= log.author != self.get_user_id()
                        && log.head.sequence > change.previous_sequence.unwrap_or(0);
                    has_message = has_message || self.has_received_message(&log, change)?;
                    self.acknowledge_offer(group_id, author.membership)?;
                    if change.previous_sequence.is_none() {
                        self.emit_group_event(group_id);
                        self.update_direct_group(group_id)?;
                        self.discard_member_confirmations(group_id, author)?;
                        self.check_revocations(group_id, log.author, &[author.device_id])?;
                    }
                }
                // The proof of a deletion that arrives without its entry has a marker.
                Some(log) if log.kind == LogKind::Marker && !has_left => {
                    (needs_review, has_marker) = (true, true);
                }
                _ => needs_review = true,
            }
        }
        if has_message {
            self.record_arrival(group_id)?;
        }
        if has_arrival {
            self.announce_restore(group_id)?;
        }
        if has_late_entries {
            self.update_undecided_count(group_id)?;
        }
        if needs_review {
            self.recompute_outdated_group_state(group_id)?;
            if self.is_own_devices_group(group_id)
                || has_marker && !self.is_purge_requested(group_id)?
            {
                self.update_group_visibility(group_id)?;
            }
        }
        Ok(())
    }

    /// Recomputes the group if its membership logs changed since the last recomputation.
    pub(in crate::app) fn recompute_outdated_group_state(
        &mut self,
        group_id: GroupId,
    ) -> Result<()> {
        if self.is_group_state_outdated(group_id)? {
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    pub(in crate::app) fn is_group_state_outdated(&mut self, group_id: GroupId) -> Result<bool> {
        let stored_fingerprint = self.get_stored_group(group_id)?.membership_fingerprint;
        let fingerprint = self
            .store
            .get_fingerprint(&get_membership_subscription(group_id))?;
        Ok(stored_fingerprint != compute_state_fingerprint(fingerprint))
    }

    /// Brings everything that depends on the group's roster and keys up to date.
    pub(in crate::app) fn recompute_group_state(&mut self, group_id: GroupId) -> Result<()> {
        if self.reconcile_chat_deletion(group_id)? {
            return Ok(());
        }
        if self.get_stored_group(group_id)?.state == GroupState::Member {
            self.confirm_own_device(group_id)?;
        }
        let history = self.load_membership_history(group_id)?;
        let standing = history
            .roster
            .get_device_standing(&self.get_user_id(), &self.get_device_id());
        let previous_epoch = self.get_stored_group(group_id)?.current_epoch;
        let unsafe_epochs = self.update_known_removals(group_id, &history)?;

        let (state, is_readmitted) = self.update_stored_group(group_id, |record| {
            let previous = record.membership;
            record.apply_standing(&history, standing);
            record.summarize_roster(&history, &unsafe_epochs);
            (
                record.state,
                record.state == GroupState::Member && record.membership > previous,
            )
        })?;
        if self.adopt_later_admission(group_id)? || self.handle_deferred_invitations(group_id)? {
            return Ok(());
        }
        // This device missed a removal and the addition after it. The user's others follow it.
        if is_readmitted && self.require_active_device().is_ok() {
            self.share_group(group_id)?;
            self.announce_message_log(group_id)?;
        }
        self.summarize_details(group_id, &history)?;
        self.update_mirror_contacts(group_id, &history)?;
        self.advance_handover(group_id)?;
        if matches!(state, GroupState::Left | GroupState::Excluded) {
            self.start_revocation_report(group_id)?;
        }
        if self.get_stored_group(group_id)?.role == Role::Mirror {
            self.handle_hosted_group_change(group_id)?;
        }
        self.update_group_channels(group_id)?;
        self.renew_group_receipts(group_id, &history, previous_epoch)?;
        self.withdraw_obsolete_invitations(group_id, &history)?;
        self.update_invite_url_watch(group_id, &history)?;
        self.announce_membership_heads(group_id, &history)?;
        self.send_fallback_join_request(group_id)?;
        if !self.is_purge_requested(group_id)? {
            self.update_group_visibility(group_id)?;
        }
        if state == GroupState::Left {
            return self.delete_known_removals(group_id);
        }
        self.update_direct_group(group_id)?;
        if state != GroupState::Excluded
            && self.cancel_join_request(group_id)?
            && self
                .get_listed_record(group_id)
                .is_ok_and(|record| record.role != Role::Mirror)
        {
            self.join_group(group_id)?;
        }
        if state != GroupState::Member {
            return Ok(());
        }
        self.clear_unshared_mark(group_id)?;
        self.reinstate_members(group_id, &history)?;
        self.exchange_secrets(group_id, &history)?;
        self.reconcile_revocations(group_id, &history)?;
        self.handle_pending_invitees(group_id)
    }

    /// Handles the users that have not joined, which only a synced member can identify.
    pub(in crate::app) fn handle_pending_invitees(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if record.require_role(Role::Member).is_err()
            || !record.has_synced
            || !self.is_device_linked()
        {
            return Ok(());
        }
        let history = self.load_membership_history(group_id)?;
        if self.claim_succession(group_id, &history)? {
            return self.recompute_group_state(group_id);
        }
        self.repeat_pending_invitations(group_id, &history)
    }

    /// Discards the receipts of a party that was removed, and renews them in the next epoch.
    fn renew_group_receipts(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
        previous_epoch: Option<EpochId>,
    ) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if record.require_role(Role::Member).is_err() {
            return Ok(());
        }
        if record.current_epoch != previous_epoch {
            self.renew_receipt(Topic::Group(group_id));
        }
        self.reset_receipts_after_removal(group_id, history.roster.get_removal_digest())
    }

    /// Opens, updates or closes the control channel and the data subscription.
    pub(in crate::app) fn update_group_channels(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let service = Service::GroupControl(group_id);
        let needs_authorization_result = record.is_active()
            || record.is_checking_removal
            || self.is_departure_unconfirmed(group_id)?;
        let is_handing_over = self.is_handing_over(group_id)?;
        let needs_control = match self.is_device_linked() {
            true => {
                needs_authorization_result
                    || is_handing_over && !self.is_handover_paused(group_id)?
                    || self.is_reporting_departure(group_id)?
            }
            false => is_handing_over && self.is_local_device_removed(),
        };
        let digest = if needs_control {
            Some(record.compute_control_digest(
                self.get_device_id(),
                self.get_certificate_hash(),
                is_handing_over,
            ))
        } else {
            // Listening devices have equal digests, so they open no session with each other.
            let is_listening = self.groups.listening_group_ids.contains(&group_id);
            (is_listening && is_handing_over && self.is_device_linked()).then(Hash::default)
        };
        let mut actions = vec![match digest {
            Some(digest) => Action::SetService {
                service,
                key: record.descriptor.derive_channel_key(),
                digest,
            },
            None => Action::RemoveService(service),
        }];
        let sync_key = record.get_current_key().map(EpochKey::derive_sync_key);
        let private_shards = self
            .is_own_devices_group(group_id)
            .then_some(Topic::PrivateShards(record.membership.user_id));
        for topic in [Topic::Group(group_id)].into_iter().chain(private_shards) {
            // A key identifies a channel, so two topics cannot share one.
            let key = match topic {
                Topic::PrivateShards(_) => record
                    .get_current_key()
                    .and_then(EpochKey::derive_shard_key),
                _ => sync_key.clone(),
            };
            actions.push(match key {
                None if record.state == GroupState::Member => Action::PauseSubscription(topic),
                None => Action::Unsubscribe(topic),
                key => Action::Subscribe {
                    subscription: topic.into(),
                    key,
                },
            });
        }
        let needs_epoch = sync_key.is_none() && record.require_role(Role::Member).is_ok();
        let epoch_key = record.get_current_key().cloned();
        self.store.set_epoch_key(group_id, epoch_key);
        actions
            .into_iter()
            .for_each(|action| self.push_action(action));
        if !needs_authorization_result
            || self.is_departure_deferred(group_id)?
            || !is_handing_over && self.is_removed_holder(group_id)?
        {
            return self.schedule_removal_check(group_id);
        }
        if needs_epoch && self.is_device_linked() {
            return self.schedule_rekey(group_id);
        }
        self.groups.deadlines.remove(&group_id);
        self.schedule_restart(group_id)
    }

    fn schedule_rekey(&mut self, group_id: GroupId) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        if history
            .roster
            .is_device_barred(&self.get_own_author(group_id)?)
        {
            return Ok(());
        }
        let has_safe_epoch = !history.roster.get_safe_epochs().is_empty();
        let jitter_limit =
            REKEY_JITTER_PER_MEMBER * self.get_stored_group(group_id)?.member_count as u32;
        let jitter = jitter_limit
            .min(REKEY_JITTER_MAX)
            .mul_f64(self.rng.random());
        let delay = if has_safe_epoch {
            EPOCH_KEY_TIMEOUT + jitter
        } else {
            jitter
        };
        self.set_group_deadline(group_id, delay);
        Ok(())
    }

    /// Does nothing if the group already has a deadline.
    pub(in crate::app) fn set_group_deadline(&mut self, group_id: GroupId, delay: Duration) {
        self.groups
            .deadlines
            .entry(group_id)
            .or_insert(self.now + delay);
        self.set_groups_timer();
    }

    pub(in crate::app) fn set_groups_timer(&mut self) {
        let deadlines = (self.groups.deadlines.values().copied())
            .chain(self.groups.departure_step.map(|(end, _)| end))
            .chain(self.groups.succession_deadlines.values().copied())
            .chain(self.groups.exclusion_check_deadline);
        if let Some(deadline) = deadlines.min() {
            self.set_timer(Timer::Groups, deadline - self.now);
        }
    }

    pub(in crate::app) fn handle_groups_timeout(&mut self) -> Result<()> {
        let now = self.now;
        let expired: Vec<_> = self
            .groups
            .deadlines
            .extract_if(.., |_, deadline| *deadline <= now)
            .collect();
        let result = (self.advance_departure_waits())
            .and(self.start_exclusion_checks())
            .and(self.finish_succession_waits());
        self.set_groups_timer();
        let results: Vec<_> = expired
            .into_iter()
            .map(
                |(group_id, _)| match self.get_stored_group(group_id)?.state {
                    GroupState::Member if self.is_local_device_removed() => {
                        self.start_removal_check(group_id)
                    }
                    GroupState::Member => self.start_epoch(group_id),
                    GroupState::Left | GroupState::Excluded => self.start_removal_check(group_id),
                    GroupState::Joining => self.restart_group(group_id),
                    GroupState::Invited => Ok(()),
                },
            )
            .collect();
        result.and(results.into_iter().collect())
    }

    /// Starts an epoch that follows every removal on this device's roster.
    pub(in crate::app) fn start_epoch(&mut self, group_id: GroupId) -> Result<()> {
        self.copy_revocations(group_id)?;
        let key = EpochKey::generate(&mut self.rng);
        let epoch_id = key.compute_epoch_id();
        let removal_digest = self
            .load_membership_history(group_id)?
            .roster
            .get_removal_digest();
        self.append_operation(
            group_id,
            OperationBody::StartEpoch {
                epoch_id,
                removal_digest,
            },
        )?;
        self.update_stored_group(group_id, |record| record.keys.insert(key))?;
        self.recompute_group_state(group_id)
    }
}

impl StoredGroup {
    fn apply_standing(&mut self, history: &MembershipHistory, standing: Standing) {
        match standing {
            // Until a member accepts it, a joining device holds no roster or an outdated one.
            _ if self.state != GroupState::Member => {}
            Standing::Active(membership, role) => {
                // After a departure, only the user can accept a later admission.
                let mut missed = (history.roster.iter_memberships(&membership.user_id))
                    .filter(|missed| (self.membership..membership).contains(missed));
                match missed.find(|missed| history.has_left(*missed)) {
                    Some(left) => (self.membership, self.state) = (left, GroupState::Left),
                    None => (self.membership, self.role) = (membership, role),
                }
            }
            Standing::Removed(membership) => {
                self.membership = membership;
                self.state = if history.has_left(membership) {
                    GroupState::Left
                } else {
                    GroupState::Excluded
                };
            }
            Standing::Revoked => self.state = GroupState::Excluded,
            // The addition became void, or a damaged store lost it.
            Standing::Unknown => self.state = GroupState::Joining,
        }
    }

    pub(in crate::app) fn summarize_roster(
        &mut self,
        history: &MembershipHistory,
        unsafe_epochs: &BTreeSet<EpochId>,
    ) {
        let roster = &history.roster;
        self.membership_fingerprint = compute_state_fingerprint(history.fingerprint);
        self.uncopied_revocations.retain(|(user_id, device_id)| {
            roster.get_device_standing(user_id, device_id) != Standing::Revoked
        });
        if !self.keys.is_empty() {
            self.member_count = roster.iter_members().count();
            self.mirror_count = roster
                .iter_members()
                .filter(|(_, role)| *role == Role::Mirror)
                .count();
        }
        let initial_key = self.descriptor.derive_initial_key();
        let initial_key = initial_key.filter(|_| roster.get_removal_digest() == Hash::default());
        let initial_epoch = initial_key.map(|key| key.compute_epoch_id());
        let mut safe_epochs = roster
            .get_safe_epochs()
            .iter()
            .copied()
            .chain(initial_epoch);
        self.current_epoch = safe_epochs
            .find(|epoch_id| self.keys.get(epoch_id).is_some() && !unsafe_epochs.contains(epoch_id))
            .filter(|_| self.state == GroupState::Member && self.uncopied_revocations.is_empty());
    }

    /// Devices with equal digests have nothing to exchange on the control channel. A non-member or the
    /// sender of a handover needs an authorization result of its own, and a member may need secrets of
    /// which it has only the sync keys. Such a digest is unique, and changes with whatever can change
    /// the authorization result.
    fn compute_control_digest(
        &self,
        device_id: DeviceId,
        certificate_hash: Option<Hash>,
        is_handing_over: bool,
    ) -> Hash {
        let lacks_secret =
            self.role != Role::Mirror && self.keys.iter().any(|(_, key)| !key.can_read());
        let is_applicant = self.state != GroupState::Member || lacks_secret || is_handing_over;
        let applicant = is_applicant.then_some((
            device_id,
            self.state,
            self.removal_check_count,
            self.membership,
            self.invitation.is_some(),
            certificate_hash,
        ));
        let epoch_ids: Vec<_> = self.keys.iter().map(|(epoch_id, _)| epoch_id).collect();
        compute_hash(
            "shardfeed v1 control digest",
            &[&encode_value(&(
                self.membership_fingerprint,
                applicant,
                epoch_ids,
            ))],
        )
    }
}
