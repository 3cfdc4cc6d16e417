//! A former member's side of the control channel.
//!
//! After a device saw its removal proof, an admin can lift a suspension or confirm an addition, and a
//! revocation can void a departure. The device therefore asks again, at doubling intervals.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::GroupId;
use shardfeed_core::group::{Author, Standing, Statement, Visibility};

use super::lost_removals::Signer;
use super::message::AuthorizationResult;
use super::session::ControlSession;
use crate::Result;
use crate::app::App;
use crate::app::membership::{GroupState, MembershipHistory, is_device_revoked};

const FIRST_CHECK_DELAY: Duration = Duration::from_secs(30);
/// Each delay is shorter by up to this much. Devices that were removed together would otherwise check
/// together for ever, and answer each other before a member does.
const CHECK_JITTER: Duration = Duration::from_secs(5);
/// The interval stays at about 34 hours after this many doublings.
const MAX_DOUBLING_COUNT: u32 = 12;
/// An exclusion has this many further checks at the first delay, while it may have only one copy.
const EARLY_EXCLUSION_CHECKS: u32 = 3;

/// Returns the device that signed the proof in `refusal`, which named `remover`.
fn find_proof_signer(
    group_id: GroupId,
    refusal: &AuthorizationResult,
    remover: Author,
) -> Option<Signer> {
    let (author, certificate) = match refusal {
        AuthorizationResult::Removed(removal_proof) => {
            let removal = removal_proof.get_removal();
            (
                removal.verify_signer(&group_id).ok()?,
                &removal.proof.certificate,
            )
        }
        AuthorizationResult::InviterRevoked(certificate) => {
            let device_id = certificate.root_entry.delegation.primary;
            (
                Author {
                    device_id,
                    ..remover
                },
                &**certificate,
            )
        }
        _ => return None,
    };
    Some(Signer {
        author,
        delegation_number: certificate.root_entry.delegation.number,
    })
}

impl App {
    /// Sets the time of the next check, if the membership has ended.
    pub(in crate::app) fn schedule_removal_check(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let doubling_count = match record.state {
            GroupState::Excluded => record
                .removal_check_count
                .saturating_sub(EARLY_EXCLUSION_CHECKS),
            _ => record.removal_check_count,
        };
        if record.remover.is_some()
            || self.is_removed_holder(group_id)?
            || self.is_departed_holder(group_id)?
        {
            let delay = FIRST_CHECK_DELAY * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
            let jitter = CHECK_JITTER.mul_f64(self.rng.random());
            self.set_group_deadline(group_id, delay - jitter);
        }
        Ok(())
    }

    /// Opens the control channel until a peer gives its authorization result.
    pub(in crate::app) fn start_removal_check(&mut self, group_id: GroupId) -> Result<()> {
        self.update_stored_group(group_id, |record| {
            record.is_checking_removal = true;
            record.removal_check_count += 1;
        })?;
        self.update_group_channels(group_id)
    }

    /// Asks again about each departure of the user, after one of its devices was revoked. That device
    /// may not have delivered its departure, or the revocation may void it.
    pub(crate) fn recheck_departures(&mut self) -> Result<()> {
        for group_id in self.groups.registry.list_ids() {
            let record = self.get_stored_group(group_id)?;
            if record.state != GroupState::Left
                || record.keys.is_empty() && record.remover.is_none()
                || self.has_live_departed_members(group_id)?
            {
                continue;
            }
            self.share_revoked_departure(group_id)?;
            let (author, history) = (
                self.get_own_author(group_id)?,
                self.load_membership_history(group_id)?,
            );
            // A departure in the user's settings is final, so this device appends it if none is valid.
            let remover = match self.is_departure_shared(group_id, author.membership)? {
                true => Some(author),
                false => self
                    .get_stored_group(group_id)?
                    .remover
                    .or(history.find_departed_member(author.membership)),
            };
            self.update_stored_group(group_id, |record| {
                (record.remover, record.removal_check_count) = (remover, 0);
                record.is_checking_removal = remover.is_some();
            })?;
            self.update_group_channels(group_id)?;
        }
        Ok(())
    }

    /// Makes the departure that a removed device signed final, if this device is the primary. A primary
    /// that has left names no cut-offs, and the user's other devices refuse that signer's removal
    /// proof.
    pub(in crate::app) fn share_revoked_departure(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let (membership, remover) = (record.membership, record.remover);
        if record.state == GroupState::Left
            && self.is_primary()
            && self.is_device_linked()
            && !self.is_departure_shared(group_id, membership)?
            && let Some(departed_member) = remover.or(self
                .load_membership_history(group_id)?
                .find_departed_member(membership))
            && self
                .list_inactive_device_ids()
                .contains(&departed_member.device_id)
        {
            self.share_group(group_id)?;
        }
        Ok(())
    }

    /// Whether this device left only because of another device's departure that a revocation has cut,
    /// or that `is_lost`. Only an acceptance ends a decline.
    fn is_departure_void(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
        is_lost: bool,
    ) -> Result<bool> {
        let (record, roster) = (self.get_stored_group(group_id)?, &history.roster);
        Ok(record.state == GroupState::Left
            && !roster.is_removed(&record.membership)
            && record.remover.is_some_and(|departed_member| {
                // A roster that lacks the addition hides every log of the user, and shows no cut-off.
                is_lost
                    || roster.get_role(&departed_member.membership).is_some()
                        && roster.get_visibility(&departed_member, &Default::default())
                            != Visibility::Visible
            })
            && !self.is_declined(group_id)?
            && !self.is_departure_shared(group_id, record.membership)?)
    }

    /// Makes this device join again with the membership that it has left.
    pub(in crate::app) fn cancel_departure(&mut self, group_id: GroupId) -> Result<()> {
        // Deleting the chat may have erased this device's message log, which a new entry would fork.
        self.start_generation()?;
        self.update_stored_group(group_id, |record| {
            (record.state, record.remover) = (GroupState::Joining, None);
            (record.is_checking_removal, record.has_synced) = (false, false);
        })?;
        self.recompute_group_state(group_id)
    }

    /// Handles an authorization result on a former member. A peer that accepts it may just be behind, so the
    /// membership resumes only if the roster shows a new one, that the exclusion or the departure
    /// is void, or that the addition outlasted a removal of its inviter. It also resumes if the removal
    /// [is lost](Self::is_removal_lost). `accepting_peer` is `None` after a refusal.
    pub(super) fn finish_removal_check(
        &mut self,
        group_id: GroupId,
        accepting_peer: Option<Signer>,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let (is_accepted, is_lost) = match accepting_peer {
            Some(peer) => (true, self.is_removal_lost(group_id, peer)?),
            None => (false, false),
        };
        if is_accepted && self.is_departure_void(group_id, &history, is_lost)? {
            return self.cancel_departure(group_id);
        }
        let is_signer_removed = self.is_refusal_signer_removed(group_id)?;
        let record = self.get_stored_group(group_id)?;
        if is_lost && record.state == GroupState::Joining {
            self.delete_refusal_source(group_id)?;
            return self.complete_join(group_id);
        }
        // A peer that accepts a departed member has yet to confirm that it stored the departure.
        if !record.is_checking_removal || is_accepted && record.state == GroupState::Left {
            return Ok(());
        }
        let is_invitation_void = self.get_details(group_id)?.is_invitation_void;
        let (MembershipHistory { roster, graph, .. }, own) = (&*history, record.membership);
        let is_void_remover = |remover: Author| {
            if is_invitation_void {
                return !roster.may_hold_keys(&remover)
                    || history.has_removed_inviter(own)
                    || is_signer_removed;
            }
            roster.is_overruled(graph, &remover, &own) || history.has_removal_of(own)
        };
        let is_void = !roster.is_removed(&own) && record.remover.is_some_and(is_void_remover);
        let standing = roster.get_user_standing(&own.user_id);
        // A roster that merely lacks the end of an earlier admission shows nothing new.
        let is_added_again = matches!(standing, Standing::Active(active, _)
            if active > own || active < own && (history.has_removal_of(active) || roster.is_removed(&own)));
        let is_resumed = is_accepted && (is_void || is_added_again || is_lost);
        // The check continues with the session that passes the record on.
        if is_accepted && !is_resumed && self.record_own_exclusion(group_id)? {
            return self.recompute_group_state(group_id);
        }
        if is_accepted && !is_resumed && self.count_inconclusive_authorization_result(group_id)? {
            return Ok(());
        }
        self.update_stored_group(group_id, |record| {
            record.is_checking_removal = false;
            if is_resumed {
                record.state = GroupState::Joining;
            }
        })?;
        // The state decides whether the roster is the fallback.
        if is_resumed {
            self.groups.registry.set_cached_history(group_id, None);
        }
        self.update_group_channels(group_id)
    }

    /// Whether `refusal` is an exclusion by a device that this roster shows as revoked, or by its appointee,
    /// and the session's peer may be one of those. It is a suspension only if a member has accepted it, which the
    /// peer shows by its identity or by a key from after the revocation.
    pub(super) fn may_be_from_revoked_remover(
        &mut self,
        session: &ControlSession,
        refusal: &AuthorizationResult,
    ) -> Result<bool> {
        let AuthorizationResult::Removed(removal_proof) = refusal else {
            return Ok(false);
        };
        let (roster, removal) = (
            &self.load_membership_history(session.group_id)?.roster,
            removal_proof.get_removal(),
        );
        let is_exclusion = removal.statement != Statement::Removed(removal.get_signer());
        Ok(is_exclusion
            && (removal_proof
                .list_vouchers(&session.group_id, roster)
                .iter())
            .any(|signer| is_device_revoked(roster, signer))
            && !session.peer.is_some_and(|peer| roster.may_hold_keys(&peer))
            && !(roster.get_safe_epochs().iter())
                .any(|epoch_id| session.proven_epochs.contains(epoch_id)))
    }

    /// Ends this user's membership if `refusal` proves its removal, or that of a direct or indirect
    /// inviter whose invitation no held operation shows to have survived. `peer` is its
    /// sender, unless that stayed anonymous.
    pub(super) fn apply_refusal(
        &mut self,
        group_id: GroupId,
        refusal: &AuthorizationResult,
        peer: Option<Signer>,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let MembershipHistory { roster, graph, .. } = &*history;
        let record = self.get_stored_group(group_id)?;
        let membership = record.membership;
        let inviter = record
            .invitation
            .as_ref()
            .and_then(|invitation| invitation.verify_signer(&group_id).ok());
        let mut inviters = inviter
            .into_iter()
            .chain(graph.list_inviters(membership, |_| true));
        let is_granted = roster.get_role(&membership).is_some();
        let (excluder, inviter) = match refusal {
            AuthorizationResult::Removed(removal_proof) => {
                let verify_remover =
                    |removed| removal_proof.verify_remover(&group_id, roster, graph, removed);
                // A removed peer has not merged the operations that may have outlasted the removal.
                let is_refuted = is_granted
                    && (removal_proof.is_recorded(graph)
                        || peer.is_some_and(|peer| roster.is_removed(&peer.author.membership)));
                // A second departure of an inviter can void what the first one saw. A former member can
                // sign one at any time, so it counts only from a member, as in `apply_transfer`.
                let is_from_member = peer.is_some_and(|peer| roster.may_hold_keys(&peer.author));
                (
                    verify_remover(membership),
                    inviters.find(|inviter| {
                        !is_refuted && verify_remover(inviter.membership).is_some()
                            || is_from_member
                                && removal_proof.is_unrecorded_departure(
                                    &group_id,
                                    roster,
                                    graph,
                                    inviter.membership,
                                )
                    }),
                )
            }
            AuthorizationResult::InviterRevoked(proof) => {
                let certificate = proof.clone().verify().ok();
                let revoked = certificate.as_ref().and_then(|certificate| {
                    let device = certificate
                        .record()
                        .filter(|device| !device.status.is_live())?;
                    Some((certificate.authority().user_id, device.device_id))
                });
                let is_revoked = |inviter: &Author| {
                    Some((inviter.membership.user_id, inviter.device_id)) == revoked
                        && !(is_granted
                            && roster.get_visibility(inviter, &Default::default())
                                != Visibility::Visible)
                };
                (None, inviters.find(is_revoked))
            }
            _ => (None, None),
        };
        // An admin refuses an addition only after it has merged this device's operations, and could
        // exclude the user anyway. Its word therefore counts where the proof does not convince.
        let is_addition_refused = match refusal {
            AuthorizationResult::Removed(removal_proof) => {
                !removal_proof.names_membership(membership)
            }
            AuthorizationResult::InviterRevoked(_) | AuthorizationResult::Unconfirmed => true,
            _ => false,
        };
        // So does that of a repeated invitation's signer, which is the only evidence of the addition.
        let repeater = (record.invitation.as_ref())
            .filter(|invitation| {
                !is_granted && invitation.statement == Statement::Listed(membership)
            })
            .map(|invitation| invitation.get_signer());
        let admin = peer.filter(|Signer { author, .. }| {
            is_addition_refused
                && (repeater == Some(author.membership)
                    || roster.may_hold_keys(author)
                        && roster.can_exclude(&author.membership, &membership))
        });
        let ending = match excluder.or(inviter) {
            Some(remover) => Some((remover, find_proof_signer(group_id, refusal, remover))),
            None => admin.map(|admin| (admin.author, Some(admin))),
        };
        tracing::debug!(?group_id, device_id = ?self.get_device_id(), state = ?record.state, ?excluder, ?inviter, "handling a refusal");
        let departed_member =
            excluder.filter(|departed_member| departed_member.membership == membership);
        if let (AuthorizationResult::Removed(removal_proof), Some(departed_member)) =
            (refusal, departed_member)
        {
            self.save_departure_cut_offs(group_id, departed_member, removal_proof)?;
        }
        let record = self.get_stored_group(group_id)?;
        let Some((remover, signer)) = ending.filter(|_| record.is_active()) else {
            // A device that has joined still appends the departure for a member that lacks it.
            if let Some(departed_member) = departed_member
                && (!self
                    .list_inactive_device_ids()
                    .contains(&departed_member.device_id)
                    || self
                        .list_sharer_ids(group_id)?
                        .contains(&departed_member.device_id))
                && record.state == GroupState::Left
                && record.remover.is_some()
                && record.keys.is_empty()
                && !roster.is_removed(&membership)
            {
                let remover =
                    (departed_member.device_id != self.get_device_id()).then_some(departed_member);
                return self.update_stored_group(group_id, |record| record.remover = remover);
            }
            if matches!(refusal, AuthorizationResult::Removed(removal_proof) if removal_proof.is_departure(&group_id, membership))
                && record.state == GroupState::Member
            {
                return self.void_late_departure(group_id);
            }
            return Ok(());
        };
        // As its own remover, a restored device appends the departure again if the members lose it.
        let is_own = remover == self.get_own_author(group_id)?;
        self.update_stored_group(group_id, |record| {
            (record.remover, record.removal_check_count) = (Some(remover), 0);
            record.state = if remover.membership == membership {
                GroupState::Left
            } else {
                GroupState::Excluded
            };
        })?;
        self.update_details(group_id, |details| {
            details.is_invitation_void = excluder.is_none()
        })?;
        if let (AuthorizationResult::Removed(removal_proof), Some(_)) = (refusal, excluder) {
            self.save_exclusion_proof(group_id, removal_proof)?;
        }
        if let Some(signer) = signer {
            self.save_refusal_source(group_id, remover, signer)?;
        }
        // The rollback also lost the setting that tells the user's other devices of the departure.
        if is_own && excluder.is_some() && self.require_active_device().is_ok() {
            self.share_group(group_id)?;
        }
        self.share_revoked_departure(group_id)?;
        self.recompute_group_state(group_id)
    }
}
