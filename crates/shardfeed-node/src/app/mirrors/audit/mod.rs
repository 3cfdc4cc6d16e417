//! Compares what a member holds of a group with what a mirror holds, and refills the mirror.
//!
//! Once the mirror has joined, the group's channels bring it the keys and the messages. It cannot
//! read which files those name, so each member asks about the ones that it could supply.

pub(crate) mod declined_files;
pub(crate) mod file_inventory;

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{Replica, get_fingerprint_weight};
use shardfeed_core::{BlobId, GroupId, Topic, UserId};

pub(super) use self::file_inventory::FileTag;
use shardfeed_store::LogRow;

use self::file_inventory::{compute_file_digest, compute_file_tag};
use super::key_gaps::{KeyGaps, PartitionMask};
use super::protocol::GroupRequest;
use super::start_history::{AnswerReceipt, SignedHistory, StartId};
use crate::app::attachments::{Keeper, Reference};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a mirror's user id and a group id to an [`AuditRecord`].
    const AUDIT_RECORDS: Table<(UserId, GroupId), AuditRecord> =
        ("volatile/mirror audits", Derived, User);
    /// Maps the same to the last audit in which the mirror lacked nothing, if no other has followed.
    const COMPLETE_AUDITS: Table<(UserId, GroupId), (AnswerReceipt, Holdings)> =
        ("volatile/complete mirror audits", Derived, User);
}

/// Unless a loss is suspected, an audit covers this many of the newest files, which a rollback
/// loses first, and of this user's oldest, which an eviction does.
const SAMPLE_FILE_COUNT: usize = 4;
/// The most files in one request.
pub(super) const MAX_AUDITED_FILES: usize = 16_384;

/// The amount of a group's entries and keys on one node.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Totals {
    /// The weight of the topic's fingerprint.
    weight: u32,
    epoch_count: usize,
}

/// What a member holds of a group, apart from the messages. The group's channel compares those.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Holdings {
    epoch_count: usize,
    /// The result of [`compute_file_digest`] for the files that an audit covers.
    file_digest: u64,
}

/// What a mirror holds of a group.
#[derive(Serialize, Deserialize)]
pub(super) struct Inventory {
    pub(super) is_full: bool,
    /// The room for files that it evicted or declined.
    spare_bytes: u64,
    /// Changes when the mirror's store is restored, and when it joins the group again.
    copy_id: u64,
    totals: Totals,
    /// Indexes into the request's file tags.
    missing_files: Vec<u16>,
    /// The result of [`App::compute_author_digest`] for the requester.
    file_digest: u64,
    pub(super) key_gaps: KeyGaps,
    /// Whether it posts to the requester's push subscription for this group.
    pub(super) is_pushing: bool,
}

/// The earlier requests of a comparison of more than [`MAX_AUDITED_FILES`].
#[derive(Clone, Copy, Default)]
pub(super) struct AuditProgress {
    file_count: usize,
    has_missing_files: bool,
}

/// A member's side of one comparison.
pub(super) struct Audit {
    pub(super) group_id: GroupId,
    totals: Totals,
    holdings: Holdings,
    /// The keys of the references behind the request's file tags.
    reference_keys: Vec<Vec<u8>>,
    is_sample: bool,
    progress: AuditProgress,
    /// The offset of the next request, if files remain to be compared.
    next_offset: Option<usize>,
    /// The digest of this user's files that the mirror has confirmed to this device.
    file_digest: u64,
    generation: u64,
    pub(super) key_partitions: PartitionMask,
}

/// What this device has learned of one mirror's copy of one group.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AuditRecord {
    /// The admission of the mirror's membership.
    pub(super) admission: u32,
    /// The mirror's start id when it was last found to lack nothing; `None` while it may.
    pub(super) verified_start_id: Option<StartId>,
    /// The wall clock at the last audit, if the mirror then kept a file of this user.
    pub(super) files_audited_ms: Option<u64>,
    /// The partitions whose key packages may lack a device.
    pub(super) unchecked_partitions: PartitionMask,
    copy_id: Option<u64>,
    /// Whether all files were compared since the last sign of a loss.
    are_files_compared: bool,
    /// The mirror's file digest minus this device's at the last audit. A change is a sign of a loss.
    /// Releases up to 0.3.0 stored other numbers in this field and the next, which costs one comparison.
    digest_difference: u64,
    /// Changes when this device adds the mirror, or gets a file that the audits in progress do not cover.
    generation: u64,
}

impl AuditRecord {
    /// Records that this device has something that the audits in progress do not cover.
    pub(super) fn mark_modified(&mut self) {
        self.generation = self.generation.wrapping_add(1);
    }

    /// Whether the mirror may wait for this device in particular, which has added it or sealed keys.
    pub(super) fn is_awaited(&self) -> bool {
        self.copy_id.is_none() && self.generation != 0 || self.unchecked_partitions != 0
    }
}

/// The result of an audit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum AuditOutcome {
    /// The mirror lacks nothing.
    Complete,
    /// The mirror lacks only files for which it has no room.
    FilesDeclined,
    /// The mirror lacks something, which is on its way.
    Incomplete,
    /// The next audit must compare all files, or bring a key package.
    Inconclusive,
}

fn is_confirmed_by(reference: &Reference, mirror_id: UserId) -> bool {
    reference.is_own && reference.keepers.contains(&Keeper::Mirror(mirror_id))
}

impl App {
    /// The caller adds the key gaps, and calls [`Self::add_requester_state`].
    pub(super) fn build_inventory(
        &mut self,
        group_id: GroupId,
        request: &GroupRequest,
    ) -> Result<Inventory> {
        let mut totals = self.compute_totals(group_id)?;
        // No key is usable, so the requester must not count this mirror as complete.
        if self.is_waiting_for_removal(group_id)? {
            totals.epoch_count = 0;
        }
        Ok(Inventory {
            is_pushing: false,
            missing_files: self.find_missing_files(group_id, &request.file_tags)?,
            file_digest: 0,
            is_full: self.groups.mirrors.quotas.is_full(group_id),
            spare_bytes: self.compute_spare_bytes(group_id)?,
            copy_id: self.store.read_cursor().incarnation ^ self.get_details(group_id)?.created_ms,
            totals,
            key_gaps: KeyGaps::default(),
        })
    }

    /// Adds what depends on the user who asks: the digest of that user's files, and `author_bytes_max`.
    pub(super) fn add_requester_state(
        &self,
        group_id: GroupId,
        user_id: UserId,
        inventory: &mut Inventory,
    ) -> Result<()> {
        let refusal = (self.store).check_topic_policy(&Topic::Group(group_id), &user_id, false)?;
        inventory.is_full |= refusal.is_some();
        // The files of a blocked user are never kept, so the requester must not expect them to arrive.
        inventory.is_full |=
            !inventory.missing_files.is_empty() && self.store.is_blocked(&user_id)?;
        inventory.file_digest = self.compute_author_digest(group_id, user_id)?;
        Ok(())
    }

    /// Returns the tags to send with the request.
    pub(super) fn start_audit(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<(Audit, Vec<FileTag>)> {
        let record = self.load_audit_record(group_id, mirror_id)?;
        let is_confirmed = |reference: &Reference| is_confirmed_by(reference, mirror_id);
        let references = self.list_audited_files(group_id, mirror_id)?;
        let holdings = self.compute_holdings(group_id, &references)?;
        let mut files = Vec::with_capacity(references.len());
        for reference in references {
            files.push((self.find_reference_position(&reference)?, reference));
        }
        let references = files.iter().map(|(_, reference)| reference);
        let file_digest =
            compute_file_digest(references.filter(|reference| is_confirmed(reference)));
        files.sort_by_key(|(position, _)| Reverse(*position));
        (self.get_contact_mut(mirror_id)).set_file_count(group_id, files.len());
        let is_sample = record.are_files_compared && files.len() > SAMPLE_FILE_COUNT;
        if is_sample {
            let oldest = files.split_off(SAMPLE_FILE_COUNT).into_iter().rev();
            files.extend(
                oldest
                    .filter(|(_, reference)| is_confirmed(reference))
                    .take(SAMPLE_FILE_COUNT),
            );
        }
        let (mut reference_keys, mut file_tags) = (Vec::new(), Vec::new());
        let progress = match is_sample {
            true => AuditProgress::default(),
            false => self.get_contact_mut(mirror_id).get_audit_progress(group_id),
        };
        let offset = progress.file_count;
        let next_offset = Some(offset + MAX_AUDITED_FILES).filter(|offset| *offset < files.len());
        for (_, reference) in files.into_iter().skip(offset).take(MAX_AUDITED_FILES) {
            if let Some(item) = self.get_shown_entry(reference.entry)?
                && let Some(seal) = self.derive_blob_seal(&item, reference.blob_id)
            {
                let sealed_id = BlobId::for_sealed_copy(group_id, seal.derive_alias());
                file_tags.push(compute_file_tag(sealed_id, &reference.entry));
                reference_keys.push(reference.encode_key());
            }
        }
        let totals = self.compute_totals(group_id)?;
        Ok((
            Audit {
                group_id,
                totals,
                holdings,
                reference_keys,
                is_sample,
                progress,
                next_offset,
                file_digest,
                generation: record.generation,
                key_partitions: record.unchecked_partitions,
            },
            file_tags,
        ))
    }

    /// Lists the files that the mirror has confirmed to this device, or could get from it.
    fn list_audited_files(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<Vec<Reference>> {
        let (declined, mut files) = (self.load_declined_files(group_id, mirror_id)?, Vec::new());
        for is_own in [true, false] {
            for reference in self.list_topic_references(is_own, Some(Topic::Group(group_id)))? {
                if is_confirmed_by(&reference, mirror_id)
                    || self.can_supply_file(&reference)
                        && !self.is_file_covered(&declined, &reference)?
                {
                    files.push(reference);
                }
            }
        }
        Ok(files)
    }

    fn compute_holdings(&mut self, group_id: GroupId, files: &[Reference]) -> Result<Holdings> {
        Ok(Holdings {
            epoch_count: self.list_available_epochs(group_id)?.len(),
            file_digest: compute_file_digest(files.iter()),
        })
    }

    /// Records the answer and the audit in which the mirror lacked nothing, or that it may lack something.
    pub(super) fn save_complete_audit(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        complete: Option<(AnswerReceipt, &Audit)>,
    ) -> Result<()> {
        let key = (mirror_id, group_id);
        match complete {
            // Without the row, the next start of the mirror costs one audit.
            Some((receipt, audit)) if !self.store.is_disk_full() => {
                (self.store).put_row(COMPLETE_AUDITS, &key, &(receipt, audit.holdings))?
            }
            _ => drop(self.store.delete_row(COMPLETE_AUDITS, &key)?),
        }
        Ok(())
    }

    /// Extends the last audit to the start `start_id` of the mirror, if its `history` includes that audit and
    /// this device has got no key or file since. Returns whether it did.
    pub(super) fn extend_audit(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        start_id: StartId,
        history: Option<&SignedHistory>,
    ) -> Result<bool> {
        let mut record = self.load_audit_record(group_id, mirror_id)?;
        let complete = self
            .store
            .get_row(COMPLETE_AUDITS, &(mirror_id, group_id))?;
        let Some((_, holdings)) = complete.filter(|(receipt, _)| {
            record.verified_start_id.is_some()
                && history.is_some_and(|history| history.proves_answer(start_id, *receipt))
        }) else {
            return Ok(false);
        };
        let files = self.list_audited_files(group_id, mirror_id)?;
        if !self.is_reader(group_id) || self.compute_holdings(group_id, &files)? != holdings {
            return Ok(false);
        }
        if !self.store.is_disk_full() {
            record.verified_start_id = Some(start_id);
            self.save_audit_record(group_id, mirror_id, &record)?;
        }
        Ok(true)
    }

    /// Queues the files that the mirror lacks, and updates `record` without saving it.
    pub(super) fn finish_audit(
        &mut self,
        mirror_id: UserId,
        audit: &Audit,
        inventory: &Inventory,
        record: &mut AuditRecord,
    ) -> Result<AuditOutcome> {
        let missing = inventory.missing_files.iter().rev();
        for key in missing.filter_map(|index| audit.reference_keys.get(usize::from(*index))) {
            self.handle_lost_copy(key, Keeper::Mirror(mirror_id))?;
        }
        let own_references =
            self.list_topic_references(true, Some(Topic::Group(audit.group_id)))?;
        let keeps_own_file = own_references
            .iter()
            .any(|reference| reference.keepers.contains(&Keeper::Mirror(mirror_id)));
        record.files_audited_ms = keeps_own_file.then_some(self.wall_clock_ms);

        let lacks_entries = inventory.totals.weight < audit.totals.weight;
        let is_new_copy = record.copy_id != Some(inventory.copy_id);
        if is_new_copy && lacks_entries {
            self.handle_lost_group(audit.group_id, record)?;
        }
        record.copy_id = Some(inventory.copy_id);
        let spare_bytes = if is_new_copy {
            u64::MAX
        } else {
            inventory.spare_bytes
        };
        let has_new_capacity =
            self.forget_declined_files(audit.group_id, mirror_id, spare_bytes)?;
        let difference = inventory.file_digest.wrapping_sub(audit.file_digest);
        let has_new_digest =
            std::mem::replace(&mut record.digest_difference, difference) != difference;
        let is_continuation = audit.progress.file_count > 0;
        // Uploads change the digest too, so repeating the earlier requests at once would never end.
        let lacks_files = audit.progress.has_missing_files
            || !inventory.missing_files.is_empty()
            || is_continuation && (is_new_copy || has_new_digest);
        let must_restart = has_new_capacity
            || record.generation != audit.generation
            || audit.is_sample && (is_new_copy || has_new_digest || lacks_files);
        let progress =
            (audit.next_offset.filter(|_| !must_restart)).map(|file_count| AuditProgress {
                file_count,
                has_missing_files: lacks_files,
            });
        self.get_contact_mut(mirror_id)
            .set_audit_progress(audit.group_id, progress.unwrap_or_default());
        let is_inconclusive = must_restart || progress.is_some();
        record.are_files_compared = !is_inconclusive && !lacks_files;
        // The first gap is closed by the next request if its recipients were named.
        let gaps = &inventory.key_gaps;
        let open_gaps = gaps.partitions
            & gaps
                .partitions
                .wrapping_sub((!gaps.recipients.is_empty()).into());
        let lacks_keys = inventory.totals.epoch_count < audit.totals.epoch_count;
        record.unchecked_partitions = match lacks_keys && gaps.partitions == 0 {
            true => PartitionMask::MAX,
            false => record.unchecked_partitions & (open_gaps | !audit.key_partitions),
        };
        let has_gaps = gaps.partitions & audit.key_partitions != 0;
        Ok(
            if is_inconclusive || has_gaps && !gaps.recipients.is_empty() {
                AuditOutcome::Inconclusive
            } else if lacks_files || lacks_entries && !inventory.is_full || lacks_keys || has_gaps {
                AuditOutcome::Incomplete
            } else if !self
                .load_declined_files(audit.group_id, mirror_id)?
                .is_empty()
            {
                AuditOutcome::FilesDeclined
            } else {
                AuditOutcome::Complete
            },
        )
    }

    /// Withdraws all confirmations of a mirror that answered without an inventory.
    pub(super) fn handle_absent_group(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        record: &mut AuditRecord,
    ) -> Result<()> {
        self.remove_keeper(Some(Topic::Group(group_id)), Keeper::Mirror(mirror_id))?;
        self.handle_lost_group(group_id, record)
    }

    /// Withdraws the receipts that may have come from the copy that `record` describes.
    fn handle_lost_group(&mut self, group_id: GroupId, record: &mut AuditRecord) -> Result<()> {
        match record.copy_id.take() {
            Some(_) => self.reset_receipts(Topic::Group(group_id)),
            None => Ok(()),
        }
    }

    /// Soon compares all files that this member could supply with each mirror of the group.
    pub(crate) fn request_full_audits(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_reader(group_id) {
            return Ok(());
        }
        for mirror_id in self.list_mirror_ids(group_id)?.to_vec() {
            let mut record = self.load_audit_record(group_id, mirror_id)?;
            (record.are_files_compared, record.verified_start_id) = (false, None);
            record.mark_modified();
            self.save_audit_record(group_id, mirror_id, &record)?;
            self.get_contact_mut(mirror_id)
                .set_audit_progress(group_id, AuditProgress::default());
            self.schedule_file_audit(group_id, mirror_id, true);
        }
        Ok(())
    }

    /// Called when `log` is shown beyond `previous_limit`. Audits and uploads skip an entry that is not shown.
    pub(in crate::app) fn audit_shown_files(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
        previous_limit: u64,
    ) -> Result<()> {
        if !self.is_reader(group_id) || self.list_mirror_ids(group_id)?.is_empty() {
            return Ok(());
        }
        let is_own = log.author == self.get_user_id();
        let references = self.list_topic_references(is_own, Some(log.topic))?;
        if references.iter().any(|Reference { entry, .. }| {
            entry.log_id == log.head.log_id && entry.sequence > previous_limit
        }) {
            self.request_full_audits(group_id)?;
        }
        Ok(())
    }

    /// Records whether `mirror_id` has kept the file of `reference`. Keeping it may have evicted others.
    pub(crate) fn handle_file_decision(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        reference: &Reference,
        is_kept: bool,
    ) -> Result<()> {
        if !is_kept {
            let mut record = self.load_audit_record(group_id, mirror_id)?;
            self.record_declined_file(group_id, mirror_id, reference)?;
            record.verified_start_id = None;
            self.save_audit_record(group_id, mirror_id, &record)?;
        }
        self.schedule_file_audit(group_id, mirror_id, is_kept);
        Ok(())
    }

    pub(super) fn load_audit_record(
        &self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<AuditRecord> {
        let record = self.store.get_row(AUDIT_RECORDS, &(mirror_id, group_id))?;
        Ok(record.unwrap_or_default())
    }

    pub(super) fn save_audit_record(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        record: &AuditRecord,
    ) -> Result<()> {
        let key = (mirror_id, group_id);
        if *record == self.load_audit_record(group_id, mirror_id)? {
            Ok(())
        } else if *record == AuditRecord::default() {
            Ok(self.store.delete_row(AUDIT_RECORDS, &key).map(drop)?)
        } else {
            Ok(self.store.put_row(AUDIT_RECORDS, &key, record)?)
        }
    }

    fn compute_totals(&mut self, group_id: GroupId) -> Result<Totals> {
        let fingerprint = self.store.get_fingerprint(&Topic::Group(group_id).into())?;
        let (history, epoch_ids) = (
            self.load_membership_history(group_id)?,
            self.list_available_epochs(group_id)?,
        );
        let known_ids = epoch_ids
            .iter()
            .filter(|epoch_id| history.roster.is_known_epoch(epoch_id));
        Ok(Totals {
            weight: get_fingerprint_weight(&fingerprint),
            epoch_count: known_ids.count(),
        })
    }
}
