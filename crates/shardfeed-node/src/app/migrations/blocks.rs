//! The arrival position of each block and hiding from before store version 4, so that its end delivers
//! only the messages that arrived after it, and the invitations that such a block has dropped.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use shardfeed_core::group::{AdminAction, HiddenContent, Operation, OperationBody};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{Topic, UserId};
use shardfeed_store::{LogKind, LogRow};

use crate::app::settings::{Setting, Settings};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Set once [`App::migrate_dropped_invitations`] has run.
    const INVITATION_MIGRATION: Table<(), ()> = ("invitation migration/v1", Copied, User);
}

impl App {
    /// Handles the invitations by the users whom an earlier release unblocked without doing so.
    fn migrate_dropped_invitations(&mut self) -> Result<()> {
        if self.store.has_row(INVITATION_MIGRATION, &())?
            || self.store.is_disk_nearly_full()
            || !self.is_device_linked()
        {
            return Ok(());
        }
        for register in self.load_settings()?.0 {
            if let Setting::Block(user_id, false) = register.setting {
                self.resume_invitations(user_id)?;
            }
        }
        Ok(self.store.put_row(INVITATION_MIGRATION, &(), &())?)
    }

    pub(super) fn migrate_blocks(&mut self) -> Result<()> {
        self.migrate_dropped_invitations()?;
        self.migrate_departed_member_messages()?;
        let user_ids = self.store.take_migrated_blocks()?;
        if user_ids.is_empty() {
            return Ok(());
        }
        let positions = self.find_block_positions()?;
        for user_id in user_ids {
            let position = positions
                .get(&user_id)
                .copied()
                .unwrap_or(self.store.get_last_position());
            self.store.record_block_position(&user_id, position)?;
        }
        Ok(())
    }

    /// Called before the message `log` becomes visible. If its author was hidden at the upgrade, this
    /// records which of its entries had been shown before.
    pub(in crate::app) fn migrate_hidden_log(&mut self, log: &LogRow) -> Result<()> {
        let Some(upgrade_position) = self.store.find_unrecorded_history(log)? else {
            return Ok(());
        };
        let mut changes = BTreeMap::new();
        for membership_log in self
            .store
            .list_logs_of_kind(&log.topic, LogKind::Membership)?
        {
            for entry in self
                .store
                .read_entries(membership_log.key, 1..=membership_log.head.sequence)?
            {
                if let Ok((_, bytes)) = PayloadHeader::split_payload(&entry.payload)
                    && let Ok(Operation {
                        body: OperationBody::Administer(action),
                        ..
                    }) = Operation::decode(bytes)
                    && let AdminAction::SetHidden(HiddenContent::Author(user_id), is_hidden) =
                        action
                    && user_id == log.author
                    && let Some(position) = self
                        .store
                        .find_arrival_position(membership_log.key, entry.sequence)?
                {
                    changes.insert(position, is_hidden);
                }
            }
        }
        let hidings =
            (changes.range(..=upgrade_position).rev()).take_while(|(_, is_hidden)| **is_hidden);
        if let Some((&position, _)) = hidings.last() {
            self.store.record_hiding_position(log, position)?;
        }
        Ok(())
    }

    /// Returns, by blocked user, the position of the first own-devices entry with the current block.
    fn find_block_positions(&self) -> Result<BTreeMap<UserId, u64>> {
        let (mut positions, mut blocks) = (BTreeMap::new(), Vec::new());
        let Some(group_id) = self.get_own_devices_group_id() else {
            return Ok(positions);
        };
        let keys = &self.get_stored_group(group_id)?.keys;
        for log in self.store.list_topic_logs(&Topic::Group(group_id))? {
            self.store
                .visit_entries(log.key, 1..=log.head.sequence, |entry| {
                    if let Ok((header, body)) = PayloadHeader::split_payload(&entry.payload)
                        && header.kind == EntryKind::Content
                        && let Some(content) = keys.open_content(&log.author, body)
                        && let Some(settings) = Settings::try_decode(&content)
                    {
                        for register in settings.0 {
                            if let Setting::Block(user_id, true) = register.setting {
                                blocks.push((user_id, register, entry.hash));
                            }
                        }
                    }
                    ControlFlow::Continue(())
                })?;
        }
        for (user_id, register, entry_id) in blocks {
            if self
                .read_register(&register.setting)?
                .is_some_and(|stored| stored.version == register.version)
                && let Some(position) = self.store.find_visible_position(&entry_id)?
            {
                let first_position = positions.entry(user_id).or_insert(position);
                *first_position = position.min(*first_position);
            }
        }
        Ok(positions)
    }
}
