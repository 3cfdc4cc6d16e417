//! Which entries name which files in `attachments`, who else stores them, and which files no entry
//! needs any more.

mod chat_files;
mod conversion;
mod copy;
pub(crate) mod damage;
mod eviction;
mod forwarded;
pub(crate) mod handed_over;
pub(crate) mod losses;
mod mirrored;
pub(crate) mod own_files;
pub(crate) mod prefetch;
mod provisioning;
mod quota;
pub(crate) mod readers;
pub(crate) mod reference;
pub(crate) mod release;
pub(crate) mod scan;
pub(crate) mod second_copies;

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::group::Author;
use shardfeed_core::{GroupId, Hash, Instant, Topic};

pub use self::chat_files::ChatFileUsage;
pub(crate) use self::copy::LocalCopy;
use self::damage::ReferenceCheck;
use self::forwarded::ForwardedFiles;
use self::losses::LossSchedule;
pub(crate) use self::losses::{FileLossMessage, compute_tag};
use self::prefetch::PrefetchQueue;
pub use self::quota::MAX_REPLICA_BYTES;
pub(crate) use self::readers::{OWN_DEVICE_TAG, ReaderRelation, ReaderTag};
pub(super) use self::reference::restore_mirrored_references;
pub(crate) use self::reference::{EntryAddress, Keeper, Reference};
use self::release::Release;
use self::scan::Scans;
use crate::{App, Result};

/// The module's state in memory.
#[derive(Default)]
pub(crate) struct Attachments {
    scans: Scans,
    check: ReferenceCheck,
    forwarded: ForwardedFiles,
    losses: LossSchedule,
    prefetch: PrefetchQueue,
    /// Committed deletions of files that have yet to be carried out.
    releases: BTreeSet<Release>,
    /// References in this user's entries that may need a transfer.
    changed_references: Vec<Reference>,
    /// The roster fingerprint of each group in which this user has attached a file.
    rosters: BTreeMap<GroupId, Option<Hash>>,
    /// The mirrored groups whose files may differ from those on another mirror.
    changed_inventories: BTreeSet<GroupId>,
}

impl App {
    pub(super) fn start_attachments(&mut self) -> Result<()> {
        self.attachments = Attachments::default();
        if super::migrations::is_upgrade_pending(&self.store)? {
            self.copy_mirrored_references()?;
        }
        self.attachments.prefetch = PrefetchQueue::load(&self.store)?;
        self.load_scans()?;
        self.load_releases()?;
        self.load_uploads()?;
        self.start_file_checks()?;
        self.start_forwarded_files();
        self.schedule_loss_messages();
        for group_id in self.list_known_group_ids() {
            self.mark_inventory_changed(group_id);
        }
        self.discard_untagged_confirmations()?;
        self.mark_own_references_changed(None)
    }

    /// Runs the scans, checks and loss messages that are due.
    pub(crate) fn handle_attachments_timeout(&mut self) -> Result<()> {
        self.handle_scan_timeout()
            .and(self.run_file_checks())
            .and(self.send_due_loss_messages())
            .and(self.delete_unnamed_files())
    }

    /// Updates the references in the transaction that changed their entries.
    pub(super) fn update_attachment_references(&mut self) -> Result<()> {
        self.release_removed_entries()?;
        self.scan_own_entries()?;
        let rosters = self.attachments.rosters.iter();
        let changed = rosters.filter(|(group_id, fingerprint)| {
            self.get_roster_fingerprint(**group_id) != **fingerprint
        });
        for group_id in Vec::from_iter(changed.map(|(group_id, _)| *group_id)) {
            self.attachments.rosters.remove(&group_id);
            self.mark_own_references_changed(Some(Topic::Group(group_id)))?;
        }
        Ok(())
    }

    /// Discards the confirmations of the device of `author`, which starts a new log or joins again after a restore.
    pub(crate) fn discard_member_confirmations(
        &mut self,
        group_id: GroupId,
        author: Author,
    ) -> Result<()> {
        if self.attachments.rosters.contains_key(&group_id) {
            self.remove_keeper(Some(Topic::Group(group_id)), Keeper::Member(author))?;
        }
        Ok(())
    }

    pub(crate) fn has_changed_references(&self) -> bool {
        !self.attachments.changed_references.is_empty()
    }

    /// Returns the references in this user's entries that are new, or whose keepers may have changed.
    pub(crate) fn take_changed_references(&mut self) -> Vec<Reference> {
        std::mem::take(&mut self.attachments.changed_references)
    }

    /// Returns when the engine should next take references, scan entries or delete files.
    pub(crate) fn poll_attachments_timeout(&self) -> Option<Instant> {
        let has_work = !self.attachments.changed_references.is_empty()
            || (!self.attachments.releases.is_empty() && self.are_scans_complete())
            || !self.attachments.changed_inventories.is_empty()
            || self.store.get_blobs().has_damage_reports();
        let deadlines = [
            has_work.then_some(self.now),
            self.poll_scan_timeout(),
            self.attachments.check.due_at,
            self.attachments.forwarded.next_check_at,
            self.attachments.losses.due_at,
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Marks this user's references in `topic`, or in all topics, as changed.
    pub(crate) fn mark_own_references_changed(&mut self, topic: Option<Topic>) -> Result<()> {
        for mut reference in self.list_topic_references(true, topic)? {
            let (keeper_count, mut keepers) = (reference.keepers.len(), Vec::new());
            for keeper in std::mem::take(&mut reference.keepers) {
                // A roster is loaded only after it changed, which names the topic.
                let is_current = match topic {
                    Some(Topic::Group(group_id)) => self.is_keeper_on_roster(group_id, keeper)?,
                    _ => true,
                };
                keepers.extend(is_current.then_some(keeper));
            }
            reference.keepers = keepers;
            if reference.keepers.len() < keeper_count {
                self.save_reference(&reference)?;
            }
            self.queue_reference(reference);
        }
        Ok(())
    }

    fn queue_reference(&mut self, reference: Reference) {
        if let Some(group_id) = reference.entry.get_group_id() {
            let fingerprint = self.get_roster_fingerprint(group_id);
            self.attachments
                .rosters
                .entry(group_id)
                .or_insert(fingerprint);
        }
        self.attachments.changed_references.push(reference);
    }
}
