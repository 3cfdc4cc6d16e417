//! Lists of logs and forks.

use serde::{Deserialize, Serialize};
use shardfeed_core::tree::KEYRING_PURPOSE;
use shardfeed_core::{GroupId, LogId, UserId};
use shardfeed_store::{LogFilter, LogKind as RowKind, LogRow};

use super::PageRequest;
use super::paging::encode_cursor;
use crate::{App, Result};

/// Conditions on logs. A log must satisfy all that are set.
#[derive(Debug, Clone, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// The author.
    #[param(value_type = Option<String>)]
    pub author: Option<UserId>,
    /// The group.
    #[param(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
}

/// A log's role in its author's tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LogKind {
    /// The root metafeed.
    Root,
    /// A shard metafeed.
    Shard,
    /// A public log.
    Public,
    /// A group's message log.
    Group,
    /// A group's membership log.
    Membership,
}

/// A log on this device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Log {
    /// The log.
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// The user who writes it.
    #[schema(value_type = String)]
    pub author: UserId,
    /// Its role.
    pub kind: LogKind,
    /// The purpose, for a public log.
    pub purpose: Option<String>,
    /// The group, for a message log or membership log.
    #[schema(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// The last sequence that is shown: up to a cut-off, and before a fork.
    pub length: u64,
    /// Always 1, because a log is held as a prefix.
    pub first_sequence: u64,
    /// Whether the author signed two different chains.
    pub forked: bool,
    /// Whether the author ended it and announced a successor.
    pub closed: bool,
}

/// A page of logs.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct LogList {
    /// The logs.
    pub logs: Vec<Log>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

/// A log with two different signed chains.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Fork {
    /// The log.
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// The user who writes it.
    #[schema(value_type = String)]
    pub author: UserId,
    /// The earliest sequence at which the chains are known to differ.
    pub sequence: u64,
}

/// A page of forks.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct ForkList {
    /// The forks.
    pub forks: Vec<Fork>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

/// An earlier head of a user's root that this device could not compare with the current one. It is
/// either stale or on another branch. The first peer that holds the whole root decides that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct UnverifiedHead {
    /// The user whose root it is.
    #[schema(value_type = String)]
    pub author: UserId,
    /// The sequence of the user's earliest such head.
    pub sequence: u64,
}

/// A page of unverified heads.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct UnverifiedHeadList {
    /// One head for each user, ordered by `author`.
    pub heads: Vec<UnverifiedHead>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

impl App {
    /// Lists the metafeeds and leaf logs on this device.
    pub fn list_logs(&self, query: &LogQuery, page: &PageRequest) -> Result<LogList> {
        let filter = LogFilter {
            author: query.author,
            group_id: query.group_id,
            excluded_group_id: self.get_own_devices_group_id(),
            forked_only: false,
        };
        let page = self
            .store
            .list_logs(&filter, page.decode_cursor()?, page.get_limit()?)?;
        let mut logs = Vec::new();
        for log in &page.items {
            logs.extend(describe_log(log, self.is_log_closed(log)?));
        }
        Ok(LogList {
            logs,
            next: page.next.map(encode_cursor),
        })
    }

    /// Lists the users whose root may have a fork that this device can neither prove nor rule out.
    pub fn list_unverified_heads(&self, page: &PageRequest) -> Result<UnverifiedHeadList> {
        let heads = self.store.list_displaced_heads()?.into_iter();
        let mut heads =
            Vec::from_iter(heads.map(|(author, sequence)| UnverifiedHead { author, sequence }));
        let next = page.retain_page(&mut heads, |head| head.author)?;
        Ok(UnverifiedHeadList { heads, next })
    }

    /// Lists the forked logs on this device.
    pub fn list_forks(&self, page: &PageRequest) -> Result<ForkList> {
        let filter = LogFilter {
            forked_only: true,
            ..LogFilter::default()
        };
        let page = self
            .store
            .list_logs(&filter, page.decode_cursor()?, page.get_limit()?)?;
        let forks = page.items.iter().filter_map(|log| {
            Some(Fork {
                log_id: log.head.log_id,
                author: log.author,
                sequence: log.fork_sequence?,
            })
        });
        Ok(ForkList {
            forks: forks.collect(),
            next: page.next.map(encode_cursor),
        })
    }
}

fn describe_log(log: &LogRow, closed: bool) -> Option<Log> {
    Some(Log {
        log_id: log.head.log_id,
        author: log.author,
        kind: match log.kind {
            RowKind::Root => LogKind::Root,
            RowKind::Shard => LogKind::Shard,
            RowKind::Public => LogKind::Public,
            RowKind::Group => LogKind::Group,
            RowKind::Membership => LogKind::Membership,
            _ => return None,
        },
        // The keyring is the only public log whose scope is not its purpose.
        purpose: log
            .scope
            .as_purpose()
            .or((log.kind == RowKind::Public).then_some(KEYRING_PURPOSE))
            .map(str::to_owned),
        group_id: log.get_group_id(),
        length: log.get_visible_length(),
        first_sequence: 1,
        forked: log.fork_sequence.is_some(),
        closed,
    })
}
