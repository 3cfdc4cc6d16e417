//! Freeing the space of a topic that is no longer replicated.

use shardfeed_core::{Selection, Subscription, Topic};

use super::leaves::ANNOUNCEMENT_KEY_NAMESPACE;
use crate::{RecordOwner, ScopeFilter, Store, StoreError};

impl Store {
    /// Deletes the logs of `topic` that `selection` does not cover. `None` deletes the whole topic,
    /// with its certificates, deletion proofs and announcement key.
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
        for log in self.list_topic_logs(topic)? {
            if filter
                .as_ref()
                .is_some_and(|filter| filter.covers_scope(&log.scope))
            {
                self.forget_unlisted_branch(&log)?;
            } else {
                self.delete_log(&log)?;
            }
        }
        if selection.is_none() {
            if let Topic::Group(group_id) = topic {
                self.delete_value(ANNOUNCEMENT_KEY_NAMESPACE, &group_id.0)?;
            }
            for (name, _) in self.list_records(RecordOwner::Topic(*topic), &[])? {
                self.delete_record(RecordOwner::Topic(*topic), &name)?;
            }
        }
        Ok(())
    }
}
