//! What is imported from an author whose data the policy refuses: membership logs within a reserve,
//! and one proof for each stored entry that the author deletes.

use shardfeed_core::log::Run;
use shardfeed_core::tree::{LeafDescriptor, VerifiedShardEntry};
use shardfeed_core::{Topic, UserId};

use crate::authors::ROW_OVERHEAD_BYTES;
use crate::replica::leaves::compute_leaf_scope;
use crate::replica::tombstones::parse_proof;
use crate::{LogKind, Scope, Store, StoreError};

/// The reserve for one author's membership logs in one group is a tenth of `author_bytes_max`, but
/// at least this.
const MEMBERSHIP_RESERVE_BYTES_MIN: u64 = 4 << 20;
/// What a membership log counts against that reserve, apart from its entries.
const MEMBERSHIP_LOG_BYTES: u64 = 16 << 10;
/// A longer proof is exempt only while its author has used less than twice `author_bytes_max`.
const PROOF_ENTRY_COUNT_MAX: usize = 64;

impl Store {
    /// Whether the membership logs of `author` in the group `topic` are within their reserve.
    pub(super) fn has_membership_reserve(
        &self,
        topic: &Topic,
        author: &UserId,
    ) -> Result<bool, StoreError> {
        let mut used_bytes = 0;
        for log in self.list_author_logs(topic, author)? {
            if log.kind == LogKind::Membership {
                for chain in self.list_branches(&log)?.iter().chain([&log]) {
                    let sql = "SELECT sum(?2 + length(payload)) FROM entries WHERE log = ?1";
                    let entry_bytes = self
                        .database
                        .query_value(sql, [chain.key.0, ROW_OVERHEAD_BYTES])?;
                    used_bytes += MEMBERSHIP_LOG_BYTES + entry_bytes.unwrap_or(0);
                }
            }
        }
        Ok(used_bytes < MEMBERSHIP_RESERVE_BYTES_MIN.max(self.policy.author_bytes_max / 10))
    }

    /// Whether `proof`, if it verifies for a log of `author` with `scope`, is the first for a stored entry.
    pub(super) fn is_proof_exempt(
        &self,
        topic: &Topic,
        author: &UserId,
        scope: &Scope,
        proof: &Run,
    ) -> Result<bool, StoreError> {
        let Some(tombstone) = parse_proof(proof) else {
            return Ok(false);
        };
        let target = self.get_log(topic, &tombstone.log_id)?;
        let Some(target) = target.filter(|target| {
            target.author == *author && target.scope == *scope && target.has_application_entries()
        }) else {
            return Ok(false);
        };
        let entries = self.list_entries_at(&target, tombstone.sequence)?;
        Ok(entries
            .iter()
            .any(|entry| !entry.is_erased && tombstone.matches_hash(&entry.hash))
            && self.read_proof_start(&target, &tombstone)?.is_none()
            && (proof.entries.len() <= PROOF_ENTRY_COUNT_MAX
                || self.get_author_usage(author)?.stored_bytes / 2 < self.policy.author_bytes_max))
    }

    /// Lists the logs that `announcements` describe and that have a valid, exempt one of `proofs`. Each
    /// deleted entry exempts at most one log.
    pub(super) fn list_exempt_logs<'a>(
        &self,
        topic: &Topic,
        announcements: impl Iterator<Item = &'a VerifiedShardEntry>,
        proofs: &[Run],
    ) -> Result<Vec<LeafDescriptor>, StoreError> {
        let (mut leaves, mut targets) = (Vec::new(), Vec::new());
        for entry in announcements {
            let leaf = match topic {
                Topic::Group(group_id) => (self.get_announcement_key(*group_id)?)
                    .and_then(|key| entry.open_group_log(*group_id, &key).ok()),
                _ => entry.describe_public_log(),
            };
            let Some(leaf) = leaf else {
                continue;
            };
            let (author, scope) = (leaf.shard.user_id, compute_leaf_scope(&leaf.kind));
            if self.check_topic_policy(topic, &author, true)?.is_none() {
                continue;
            }
            for proof in proofs.iter().filter(|proof| proof.log_id == leaf.log_id) {
                let target = parse_proof(proof).map(|tombstone| tombstone.without_hash());
                if !targets.contains(&target)
                    && self.is_proof_exempt(topic, &author, &scope, proof)?
                {
                    targets.push(target);
                    leaves.extend(proof.clone().verify(leaf.key).is_ok().then(|| leaf.clone()));
                    break;
                }
            }
        }
        Ok(leaves)
    }
}
