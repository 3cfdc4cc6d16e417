//! The sealed form of a report, and the open reports of a group.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{
    DecryptionKey, EncryptionKey, MultiRecipientCiphertext, compute_hash,
};
use shardfeed_core::group::{Role, Roster};
use shardfeed_core::{GroupId, Hash, LogId, SeededRng, UserId};
use shardfeed_store::Store;

use super::record::{RecordKind, RecordValue};
use super::record_index::{RecordIndex, StoredRecord};
use crate::Result;

/// Only this many of one member's newest open reports are listed, which bounds the decryptions.
const REPORT_COUNT_PER_MEMBER_MAX: usize = 10;
/// The same for all members together.
const REPORT_COUNT_MAX: usize = 200;

/// What only the admins can read.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportBody {
    pub(super) entry_id: Hash,
    pub(super) reason: String,
    /// The log and the sequence of the edit that the reporter saw.
    pub(super) edit_position: Option<(LogId, u64)>,
}

/// Binds a ciphertext to its group and its reporter, so that no other member can submit a copy.
fn compute_context(group_id: GroupId, reporter: UserId) -> Hash {
    compute_hash("shardfeed v1 report", &[&group_id.0, &reporter.0])
}

/// It depends on the reporter, so that no member's report shares the closure of another member's.
pub(super) fn compute_report_id(stored: &StoredRecord) -> Hash {
    let parts: [&[u8]; 2] = [&stored.author.user_id.0, &stored.record.subject.0];
    compute_hash("shardfeed v1 report id", &parts)
}

impl ReportBody {
    /// `recipients` has the user and the key of each device of an admin.
    pub(super) fn seal(
        &self,
        (group_id, reporter): (GroupId, UserId),
        recipients: Vec<(UserId, EncryptionKey)>,
        rng: &mut SeededRng,
    ) -> RecordValue {
        let context = compute_context(group_id, reporter);
        let recipients = recipients
            .into_iter()
            .map(|(user_id, key)| (user_id.0, key));
        RecordValue::Report(MultiRecipientCiphertext::seal(
            &context.0,
            &encode_value(self),
            recipients,
            rng,
        ))
    }

    /// Returns `None` unless one of `keys`, which are those of `admin`, opens the report `stored`.
    pub(super) fn open(
        stored: &StoredRecord,
        admin: UserId,
        keys: &[DecryptionKey],
    ) -> Option<Self> {
        let RecordValue::Report(ciphertext) = &stored.record.value else {
            return None;
        };
        let context = compute_context(stored.group_id, stored.author.user_id);
        let plaintext = (keys.iter()).find_map(|key| ciphertext.open(&context.0, &admin.0, key))?;
        decode_value(&plaintext).ok()
    }
}

impl RecordIndex {
    /// Removes from `reports` those that an admin has closed and those above the limits, and sorts the
    /// newest first.
    pub(super) fn retain_open_reports(
        self,
        store: &Store,
        roster: &Roster,
        reports: &mut Vec<StoredRecord>,
    ) -> Result<()> {
        let mut closures = self.list_records(store, RecordKind::ReportClosure, None)?;
        closures.retain(|stored| roster.get_role(&stored.author) == Some(Role::Admin));
        let mut omitted_ids =
            BTreeSet::from_iter(closures.iter().map(|stored| stored.record.subject));
        let mut report_counts = BTreeMap::<UserId, usize>::new();
        reports.sort_unstable_by_key(|stored| std::cmp::Reverse(stored.get_precedence()));
        reports.retain(|stored| omitted_ids.insert(compute_report_id(stored)));
        reports.retain(|stored| {
            let report_count = report_counts.entry(stored.author.user_id).or_default();
            *report_count += 1;
            *report_count <= REPORT_COUNT_PER_MEMBER_MAX
        });
        reports.truncate(REPORT_COUNT_MAX);
        Ok(())
    }
}
