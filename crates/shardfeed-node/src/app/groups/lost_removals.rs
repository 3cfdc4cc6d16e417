//! Removals that a device knows only from a refusal, and that the members have lost since.
//!
//! A wiped or restored disk can hold the only copy of a removal. No operation then shows that it is
//! void, and a member that accepts the device may just be behind. Only the signer can tell the two apart.

use serde::{Deserialize, Serialize};
use shardfeed_core::GroupId;
use shardfeed_core::group::{Author, Membership, Standing};

use super::GroupState;
use crate::{App, Result};

const SOURCE_NAMESPACE: &str = "refusal sources/v1";
/// A removal check ends without a decision after this many verdicts by peers that may be behind.
const MAX_INCONCLUSIVE_VERDICTS: u32 = 32;

/// A device, and the number of the delegation under which it was certified.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Signer {
    pub(super) author: Author,
    pub(super) delegation_number: u32,
}

/// Who signed the refusal that ended the membership.
#[derive(Serialize, Deserialize)]
struct RefusalSource {
    membership: Membership,
    /// The `remover` that the refusal put into the group's record.
    remover: Author,
    signer: Signer,
    inconclusive_count: u32,
}

impl App {
    /// Records that the refusal which named `remover` rests on the word of `signer`.
    pub(super) fn save_refusal_source(
        &mut self,
        group_id: GroupId,
        remover: Author,
        signer: Signer,
    ) -> Result<()> {
        let source = RefusalSource {
            membership: self.get_record(group_id)?.membership,
            remover,
            signer,
            inconclusive_count: 0,
        };
        Ok(self
            .store
            .put_value(SOURCE_NAMESPACE, &group_id.0, &source)?)
    }

    pub(super) fn delete_refusal_source(&mut self, group_id: GroupId) -> Result<()> {
        self.store.delete_value(SOURCE_NAMESPACE, &group_id.0)?;
        Ok(())
    }

    /// Returns the source of the refusal that is in force, unless a held operation decides the matter.
    fn find_unconfirmed_source(&mut self, group_id: GroupId) -> Result<Option<RefusalSource>> {
        let (ledger, record) = (self.load_ledger(group_id)?, self.get_record(group_id)?);
        let source: Option<RefusalSource> = self.store.get_value(SOURCE_NAMESPACE, &group_id.0)?;
        Ok(source.filter(|source| {
            let is_in_force = match record.state {
                GroupState::Joining => record.membership > source.membership,
                _ => {
                    (record.membership, record.remover) == (source.membership, Some(source.remover))
                }
            };
            is_in_force && !ledger.has_removal_of(source.membership)
        }))
    }

    /// Whether an acceptance by `peer` shows that the removal is lost: `peer` signed it, or replaced
    /// the signer in a recovery.
    pub(super) fn is_removal_lost(&mut self, group_id: GroupId, peer: Signer) -> Result<bool> {
        let Some(RefusalSource { signer, .. }) = self.find_unconfirmed_source(group_id)? else {
            return Ok(false);
        };
        let roster = &self.load_ledger(group_id)?.roster;
        let is_signer = peer.author == signer.author
            || peer.author.membership == signer.author.membership
                && peer.delegation_number > signer.delegation_number;
        Ok(is_signer && roster.may_hold_keys(&peer.author))
    }

    /// Whether joining would move this device back to an admission whose end its roster merely lacks.
    pub(super) fn would_resume_ended_admission(&mut self, group_id: GroupId) -> Result<bool> {
        let standing = self
            .load_ledger(group_id)?
            .roster
            .get_user_standing(&self.get_user_id());
        Ok(self.find_unconfirmed_source(group_id)?.is_some_and(
            |source| matches!(standing, Standing::Active(active, _) if active == source.membership),
        ))
    }

    /// Counts a verdict that decided nothing, and returns whether the check asks further peers.
    pub(super) fn count_inconclusive_verdict(&mut self, group_id: GroupId) -> Result<bool> {
        let Some(mut source) = self.find_unconfirmed_source(group_id)? else {
            return Ok(false);
        };
        source.inconclusive_count = (source.inconclusive_count + 1) % MAX_INCONCLUSIVE_VERDICTS;
        self.store
            .put_value(SOURCE_NAMESPACE, &group_id.0, &source)?;
        Ok(source.inconclusive_count > 0)
    }
}
