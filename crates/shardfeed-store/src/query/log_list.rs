//! Lists of logs across topics.

use std::ops::ControlFlow;

use shardfeed_core::{GroupId, LogId, Topic, UserId};

use super::Page;
use crate::log_row::{SELECT_LOGS, decode_log};
use crate::{LogKey, LogRow, Store, StoreError};

/// Conditions on logs. A log must satisfy all that are set.
#[derive(Debug, Clone, Default)]
pub struct LogFilter {
    /// The author.
    pub author: Option<UserId>,
    /// The group.
    pub group_id: Option<GroupId>,
    /// A group whose logs are left out.
    pub excluded_group_id: Option<GroupId>,
    /// Whether to list only forked logs.
    pub forked_only: bool,
}

impl Store {
    /// Lists up to `limit` metafeeds and leaf logs that match `filter`, ordered by key.
    pub fn list_logs(
        &self,
        filter: &LogFilter,
        after: Option<LogKey>,
        limit: usize,
    ) -> Result<Page<LogRow, LogKey>, StoreError> {
        let (first_key, end_key) = self.find_key_range(filter.group_id.map(Topic::Group))?;
        let (author_condition, author_key) = match &filter.author {
            Some(author) => ("author = ?", self.find_author_key(author)?),
            None => ("? IS NULL", None),
        };
        let fork_condition = if filter.forked_only {
            "AND fork_sequence IS NOT NULL"
        } else {
            ""
        };
        let sql = format!(
            "{SELECT_LOGS} WHERE logs.key > ? AND logs.key < ? AND {author_condition} {fork_condition}
             ORDER BY logs.key"
        );
        let parameters = (
            first_key.max(after.map_or(0, |key| key.0)),
            end_key,
            author_key,
        );
        let mut page = Page::<LogRow, LogKey> {
            items: Vec::new(),
            next: None,
        };
        self.database.visit_rows(&sql, parameters, |row| {
            let log = decode_log(row)?;
            if !log.is_log() || filter.excluded_group_id.map(Topic::Group) == Some(log.topic) {
                return Ok(ControlFlow::Continue(()));
            }
            if page.items.len() >= limit {
                page.next = page.items.last().map(|log| log.key);
                return Ok(ControlFlow::Break(()));
            }
            page.items.push(log);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(page)
    }

    /// Returns the metafeed or leaf log with `log_id`, at the cost of one index lookup per topic.
    pub(crate) fn find_log(&self, log_id: &LogId) -> Result<Option<LogRow>, StoreError> {
        let condition = "logs.key >> 32 IN (SELECT +key FROM topics)
                         AND substr(log_id, 1, 6) = substr(?1, 1, 6) AND +log_id = ?1";
        Ok(self
            .select_logs(condition, [log_id.0])?
            .into_iter()
            .find(LogRow::is_log))
    }
}
