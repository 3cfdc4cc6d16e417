//! Entries, logs and follows.

use std::ops::ControlFlow;

use shardfeed_core::{LogId, UserId};

use crate::{
    Node, Result,
    app::feed::{
        BranchEntryList, EntryList, EntryQuery, FollowList, ForkList, LogList, LogQuery, NewEntry,
        PageRequest, PublishedEntry, UnverifiedHeadList,
    },
};

impl Node {
    /// Appends an entry to a public log or a group log.
    pub async fn publish_entry(&self, entry: NewEntry) -> Result<PublishedEntry> {
        self.call(move |app| app.publish_entry(&entry)).await
    }

    /// Appends all of `entries` or none.
    pub async fn publish_entries(&self, entries: Vec<NewEntry>) -> Result<Vec<PublishedEntry>> {
        self.call(move |app| app.publish_entries(&entries)).await
    }

    /// Lists the application entries that match `query`.
    pub async fn list_entries(&self, query: EntryQuery, page: PageRequest) -> Result<EntryList> {
        self.call_in_steps((), move |app, ()| {
            Ok(match app.prepare_list(&app.create_entry_filter(&query))? {
                true => ControlFlow::Break(app.list_entries(&query, &page)?),
                false => ControlFlow::Continue(()),
            })
        })
        .await
    }

    /// Lists the logs that match `query`.
    pub async fn list_logs(&self, query: LogQuery, page: PageRequest) -> Result<LogList> {
        self.call(move |app| app.list_logs(&query, &page)).await
    }

    /// Lists the logs that are flagged as forked.
    pub async fn list_forks(&self, page: PageRequest) -> Result<ForkList> {
        self.call(move |app| app.list_forks(&page)).await
    }

    /// Lists the users whose root may have a fork that this device can neither prove nor rule out.
    pub async fn list_unverified_heads(&self, page: PageRequest) -> Result<UnverifiedHeadList> {
        self.call(move |app| app.list_unverified_heads(&page)).await
    }

    /// Lists the entries on the branches of a forked log.
    pub async fn list_branch_entries(
        &self,
        log_id: LogId,
        page: PageRequest,
    ) -> Result<BranchEntryList> {
        self.call(move |app| app.list_branch_entries(log_id, &page))
            .await
    }

    /// Ends a public log that this device writes, and returns its successor.
    pub async fn close_log(&self, log_id: LogId) -> Result<LogId> {
        self.call(move |app| app.close_log(log_id)).await
    }

    /// Replicates the `purposes` of a user, or every public purpose if `None`.
    pub async fn follow_user(&self, user_id: UserId, purposes: Option<Vec<String>>) -> Result<()> {
        self.call(move |app| app.follow_user(user_id, purposes.as_deref()))
            .await
    }

    /// Stops replicating a user's logs.
    pub async fn unfollow_user(&self, user_id: UserId) -> Result<()> {
        self.call(move |app| app.unfollow_user(user_id)).await
    }

    /// Lists the followed users.
    pub async fn list_follows(&self, page: PageRequest) -> Result<FollowList> {
        self.call(move |app| app.list_follows(&page)).await
    }
}
