//! Freeing the space of a topic that is no longer replicated.

use shardfeed_core::{Selection, Subscription, Topic};

use super::leaves::ANNOUNCEMENT_KEYS;
use crate::maintenance::SLICE_ENTRY_COUNT;
use crate::{AttributeOwner, LogKind, ScopeFilter, Store, StoreError};

impl Store {
    /// Deletes the logs of `topic` that `selection` does not cover. `None` deletes the whole topic,
    /// with its certificates, deletion proofs and announcement key. [`Store::run_maintenance`]
    /// deletes the entries of long logs and returns the space to the file system.
    pub fn remove_unselected(
        &mut self,
        topic: &Topic,
        selection: Option<&Selection>,
    ) -> Result<(), StoreError> {
        let subscription = selection.map(|selection| Subscription {
            topic: *topic,
            selection: selection.clone(),
        });
        let filter = subscription.as_ref().map(ScopeFilter::new);
        if selection == Some(&Selection::Complete) {
            return Ok(());
        }
        let mut remaining_count = SLICE_ENTRY_COUNT;
        for log in self.list_topic_logs(topic)? {
            if filter
                .as_ref()
                .is_some_and(|filter| filter.covers_scope(&log.scope))
            {
                self.forget_unlisted_branch(&log)?;
            } else if filter.is_some() && log.kind == LogKind::Root && log.fork_sequence.is_some() {
                // The row carries the flag of the fork, whose marker every selection covers.
                continue;
            } else if log.kind > LogKind::Group {
                self.delete_log(&log)?;
            } else if let Some(count) = remaining_count.checked_sub(log.head.sequence) {
                remaining_count = count;
                self.delete_log(&log)?;
            } else {
                self.delete_log_in_slices(&log)?;
            }
            self.needs_maintenance = true;
        }
        if selection.is_none() {
            if let Topic::Group(group_id) = topic {
                self.delete_row(ANNOUNCEMENT_KEYS, group_id)?;
            }
            if let Topic::User(user_id) = topic {
                self.delete_displaced_heads(*user_id)?;
            }
            for (name, _) in self.list_records(AttributeOwner::Topic(*topic), &[])? {
                self.delete_attribute(AttributeOwner::Topic(*topic), &name)?;
            }
        }
        Ok(())
    }
}
