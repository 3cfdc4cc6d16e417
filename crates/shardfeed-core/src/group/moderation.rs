//! What operations say about messages and links, apart from the cut-offs of removals.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{AdminAction, Author, Change, CutOff, HiddenContent, Membership, VerifiedOperation};
use crate::{Hash, LogId, UserId};

/// A device that was restored from a backup can accept more than its first witness names.
const WITNESS_COUNT_PER_REMOVAL: usize = 2;

/// A prefix of a message log that members show although it exceeds a cut-off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WitnessedPrefix {
    /// The last entry of the prefix.
    pub head: CutOff,
    /// The device that named it.
    pub witness: Author,
    /// Whether it counts only if the user of `witness` wrote the log, which no operation proves.
    pub requires_own_log: bool,
}

/// The effect of the [`MuteOrder`](super::MuteOrder)s since a user was last free to write.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mute {
    /// Those of the first order. The user's messages beyond them are late.
    pub cut_offs: Vec<CutOff>,
    /// The admin who sealed the reason.
    pub admin: UserId,
    /// The reason, sealed like a message.
    pub sealed_reason: Vec<u8>,
}

impl Mute {
    /// Returns `None` if all of the log is late.
    pub fn get_cut_off(&self, log_id: &LogId) -> Option<&CutOff> {
        (self.cut_offs.iter()).find(|cut_off| cut_off.log_id == *log_id)
    }
}

/// Witnessed prefixes, hidden messages and the restriction of posting.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Moderation {
    witnessed_prefixes: BTreeMap<LogId, Vec<WitnessedPrefix>>,
    dismissed_memberships: BTreeSet<Membership>,
    witness_counts: BTreeMap<Author, usize>,
    /// The operations that can make messages late.
    removal_count: usize,
    hidden: BTreeSet<HiddenContent>,
    /// The logical clock since which only admins may post.
    restriction_clock: Option<u64>,
    demotion_clocks: BTreeMap<Membership, u64>,
    posters: BTreeSet<Membership>,
    mutes: BTreeMap<UserId, Mute>,
    invite_url_reset_count: u32,
    published_invite_urls: BTreeSet<(UserId, Hash)>,
    closed_request_ids: BTreeSet<Hash>,
}

impl Moderation {
    /// Applies those of `operations` that are valid, in causal order.
    pub(super) fn collect(operations: &[&VerifiedOperation], is_valid: &[bool]) -> Self {
        let valid = || {
            operations
                .iter()
                .zip(is_valid)
                .filter_map(|(operation, is_valid)| is_valid.then_some(operation))
        };
        let removals = valid().filter(|operation| {
            operation.change.get_removed_user().is_some()
                || matches!(
                    operation.change,
                    Change::Administer(
                        AdminAction::RestrictPosting(true)
                            | AdminAction::AllowPosting(_, false)
                            | AdminAction::SetMuted(_, Some(_))
                    )
                )
        });
        let mut moderation = Self {
            removal_count: removals.count(),
            ..Self::default()
        };
        for operation in valid() {
            moderation.apply_operation(operation);
        }
        moderation
    }

    fn apply_operation(&mut self, operation: &VerifiedOperation) {
        let (author, clock) = (
            operation.source.author,
            operation.source.header.logical_clock,
        );
        // Otherwise a demotion would hide what the user wrote as an admin.
        if let Change::Appoint(target) | Change::Administer(AdminAction::Demote(target)) =
            operation.change
        {
            self.mutes.remove(&target.user_id);
        }
        match &operation.change {
            Change::Witness(prefixes) if self.may_witness(&author) => {
                *self.witness_counts.entry(author).or_default() += 1;
                self.insert_prefixes(prefixes, author, false);
            }
            Change::KeepOwnMessages(prefixes) => self.insert_prefixes(prefixes, author, true),
            Change::Administer(action) => match *action {
                AdminAction::KeepMessages(ref prefixes) => {
                    self.insert_prefixes(prefixes, author, false)
                }
                AdminAction::DismissMessages(membership) => {
                    _ = self.dismissed_memberships.insert(membership)
                }
                AdminAction::SetHidden(content, true) => _ = self.hidden.insert(content),
                AdminAction::SetHidden(content, false) => _ = self.hidden.remove(&content),
                AdminAction::RestrictPosting(is_restricted) => {
                    self.restriction_clock = self
                        .restriction_clock
                        .max(Some(clock))
                        .filter(|_| is_restricted);
                }
                AdminAction::SetMuted(user_id, Some(ref order)) => {
                    let previous = self.mutes.remove(&user_id);
                    let mute = Mute {
                        cut_offs: previous.map_or(order.cut_offs.clone(), |mute| mute.cut_offs),
                        admin: author.membership.user_id,
                        sealed_reason: order.sealed_reason.clone(),
                    };
                    self.mutes.insert(user_id, mute);
                }
                AdminAction::SetMuted(user_id, None) => _ = self.mutes.remove(&user_id),
                AdminAction::ResetInviteUrls => self.invite_url_reset_count += 1,
                AdminAction::PublishInviteUrl(epoch_id) => {
                    _ = self
                        .published_invite_urls
                        .insert((author.membership.user_id, epoch_id))
                }
                AdminAction::CloseRequests(ref ids) => self.closed_request_ids.extend(ids),
                AdminAction::AllowPosting(membership, true) => _ = self.posters.insert(membership),
                AdminAction::Demote(membership) | AdminAction::AllowPosting(membership, false) => {
                    self.posters.remove(&membership);
                    _ = self.demotion_clocks.insert(membership, clock)
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn insert_prefixes(&mut self, heads: &[CutOff], witness: Author, requires_own_log: bool) {
        for &head in heads {
            let prefixes = self.witnessed_prefixes.entry(head.log_id).or_default();
            prefixes.push(WitnessedPrefix {
                head,
                witness,
                requires_own_log,
            });
        }
    }

    /// Whether an admin has declined the late messages of `membership`.
    pub fn is_dismissed(&self, membership: &Membership) -> bool {
        self.dismissed_memberships.contains(membership)
    }

    /// Whether a further witness by `author` would count.
    pub fn may_witness(&self, author: &Author) -> bool {
        self.witness_counts.get(author).copied().unwrap_or(0)
            < WITNESS_COUNT_PER_REMOVAL * self.removal_count
    }

    /// Returns the prefixes of the message log `log_id` that a member had accepted in time, or has kept.
    pub fn get_witnessed_prefixes(&self, log_id: &LogId) -> &[WitnessedPrefix] {
        self.witnessed_prefixes
            .get(log_id)
            .map_or(&[], Vec::as_slice)
    }

    /// Returns what admins have hidden.
    pub fn get_hidden_content(&self) -> &BTreeSet<HiddenContent> {
        &self.hidden
    }

    /// Returns how often admins have invalidated the group's links.
    pub fn count_invite_url_resets(&self) -> u32 {
        self.invite_url_reset_count
    }

    /// Returns the issuer and the epoch of each link whose requests every admin can open.
    pub fn get_published_invite_urls(&self) -> &BTreeSet<(UserId, Hash)> {
        &self.published_invite_urls
    }

    /// Whether an admin has answered the request to join with `request_id`.
    pub fn is_request_closed(&self, request_id: &Hash) -> bool {
        self.closed_request_ids.contains(request_id)
    }

    /// Whether `membership` may write although only admins may.
    pub fn is_poster(&self, membership: &Membership) -> bool {
        self.posters.contains(membership)
    }

    /// Whether only admins may post.
    pub fn is_posting_restricted(&self) -> bool {
        self.restriction_clock.is_some()
    }

    /// Returns the mute of `user_id`. It outlasts a membership, and has no effect on an admin.
    pub fn get_mute(&self, user_id: &UserId) -> Option<&Mute> {
        self.mutes.get(user_id)
    }

    /// Whether any user is muted.
    pub fn has_mutes(&self) -> bool {
        !self.mutes.is_empty()
    }

    /// Returns the logical clock after which the messages of `membership`, which is not an admin,
    /// are late because only admins may post.
    pub fn get_posting_deadline(&self, membership: &Membership) -> Option<u64> {
        let demotion_clock = self.demotion_clocks.get(membership).copied();
        let restriction_clock = (self.restriction_clock).filter(|_| !self.is_poster(membership))?;
        Some(restriction_clock.max(demotion_clock.unwrap_or(0)))
    }
}
