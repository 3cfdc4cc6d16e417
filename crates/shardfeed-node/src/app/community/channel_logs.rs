//! Deriving the official channels from the officers' stored logs and the community's records.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{
    CHANNEL_PURPOSE, ChannelContent, CommunityState, MAX_NOTICE_CHARACTERS, Officer, TermHead,
    URGENT_PURPOSE,
};
use shardfeed_core::{Hash, Topic, UserId};
use shardfeed_store::{EntryRow, LogKind, LogRow, Store};
use utoipa::ToSchema;

use crate::Result;
use crate::app::feed::Plaintext;

shardfeed_store::define_tables! {
    /// The official posts that were read on this device. A warning interrupts each device once.
    const READ_POSTS: Table<Hash, ()> = ("volatile/read official posts/v1", Salvaged, User);
}

/// What an official post is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OfficialPostKind {
    /// An ordinary post.
    Post,
    /// An urgent notice that has neither expired nor been ended.
    Warning,
    /// An urgent notice whose `expires_at` has passed on this device's clock.
    ExpiredWarning,
    /// An urgent notice that an all-clear has ended.
    EndedWarning,
    /// The urgent notice that ends a warning.
    AllClear,
}

/// An entry of an official channel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct OfficialPost {
    /// The entry.
    #[schema(value_type = String)]
    pub entry_id: Hash,
    /// What it is now.
    pub kind: OfficialPostKind,
    /// The village, or null for the whole community.
    pub village_id: Option<u32>,
    /// The officer, or the community itself.
    #[schema(value_type = String)]
    pub author: UserId,
    /// The author's attested name.
    pub author_name: String,
    /// The author's position when it wrote this, or null for the community itself.
    pub author_title: Option<String>,
    /// The text.
    pub text: String,
    /// When it was issued, on the author's clock, in milliseconds since the Unix epoch.
    pub issued_at: u64,
    /// When a warning expires.
    pub expires_at: Option<u64>,
    /// When the all-clear of a warning was issued.
    pub ended_at: Option<u64>,
    /// The warning that an all-clear ends.
    #[schema(value_type = Option<String>)]
    pub warning_id: Option<Hash>,
    /// Whether it is on a branch of a forked log, so that its author signed another entry in its place.
    pub is_forked: bool,
    /// Whether it was marked as read on this device.
    pub is_read: bool,
}

/// The villages whose channels a user reads, beside the channel of the whole community.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChannelScope {
    /// For the office, the officers of the whole community and the relays.
    All,
    /// The village on the user's card, and the one that it serves as an officer.
    Villages([u32; 2]),
}

impl ChannelScope {
    pub(super) fn new(state: &CommunityState, user_id: UserId, card_village: Option<u32>) -> Self {
        let served_village = (state.officers.get(&user_id)).map(|officer| officer.village_id);
        match (card_village, served_village) {
            (None, _) | (_, Some(None)) => Self::All,
            (Some(village_id), served) => {
                Self::Villages([village_id, served.flatten().unwrap_or(village_id)])
            }
        }
    }

    /// `None` is the whole community.
    pub(crate) fn covers_village(&self, village_id: Option<u32>) -> bool {
        match (self, village_id) {
            (Self::Villages(village_ids), Some(village_id)) => village_ids.contains(&village_id),
            _ => true,
        }
    }

    /// Lists the office, and the present and former officers who may have written to these channels.
    pub(super) fn list_authors(&self, state: &CommunityState) -> BTreeSet<UserId> {
        let former = (state.ended_terms.iter()).filter(|(_, (_, heads))| !heads.is_empty());
        let former = former.map(|((id, _), (officer, _))| (id, officer));
        let officers = state.officers.iter().chain(former);
        let officers = officers.filter(|(_, officer)| self.covers_village(officer.village_id));
        (officers.map(|(id, _)| *id).chain([state.community_id])).collect()
    }
}

/// Lists the logs of `author` that have one of `purposes`.
pub(crate) fn list_channel_logs(
    store: &Store,
    author: UserId,
    purposes: &[&str],
) -> Result<Vec<LogRow>> {
    let mut logs = store.list_logs_of_kind(&Topic::User(author), LogKind::Public)?;
    logs.retain(|log| (log.scope.as_purpose()).is_some_and(|held| purposes.contains(&held)));
    Ok(logs)
}

/// Lists the last entry with authority in each channel log of `author`.
pub(super) fn list_term_heads(store: &Store, author: UserId) -> Result<BTreeSet<TermHead>> {
    let mut heads = BTreeSet::new();
    for log in list_channel_logs(store, author, &[CHANNEL_PURPOSE, URGENT_PURPOSE])? {
        let sequence = (log.get_visible_length()).min(get_last_valid_sequence(store, &log)?);
        let entries = store.read_entries(log.key, sequence..=sequence)?;
        heads.extend(entries.iter().map(|entry| TermHead {
            sequence,
            entry_id: entry.hash,
        }));
    }
    Ok(heads)
}

/// A late entry stays visible where it arrived before the revocation, but has no authority.
fn get_last_valid_sequence(store: &Store, log: &LogRow) -> Result<u64> {
    Ok(store.get_valid_length(log)?.unwrap_or(u64::MAX))
}

pub(super) fn mark_post_read(store: &mut Store, entry_id: Hash) -> Result<()> {
    Ok(store.put_row(READ_POSTS, &entry_id, &())?)
}

/// Reads the channels of one scope.
pub(super) struct ChannelReader<'a> {
    pub(super) store: &'a Store,
    pub(super) state: &'a CommunityState,
    pub(super) scope: &'a ChannelScope,
    pub(super) wall_clock_ms: u64,
}

impl ChannelReader<'_> {
    /// Lists the posts in the logs with `purposes`, newest first.
    pub(super) fn list_posts(&self, purposes: &[&str]) -> Result<Vec<OfficialPost>> {
        let mut posts = Vec::new();
        for author in self.scope.list_authors(self.state) {
            for log in list_channel_logs(self.store, author, purposes)? {
                self.read_log(&log, &mut posts)?;
            }
        }
        // An all-clear counts only in the channel of its warning, where its author has authority.
        let all_clears = posts
            .iter()
            .filter_map(|post| Some(((post.warning_id?, post.village_id), post.issued_at)));
        let end_times = BTreeMap::from_iter(all_clears);
        for post in posts.iter_mut().filter(|post| post.expires_at.is_some()) {
            post.ended_at = end_times.get(&(post.entry_id, post.village_id)).copied();
            if post.ended_at.is_some() {
                post.kind = OfficialPostKind::EndedWarning;
            }
        }
        posts.sort_by_key(get_order_key);
        posts.dedup_by_key(|post| post.entry_id);
        Ok(posts)
    }

    fn read_log(&self, log: &LogRow, posts: &mut Vec<OfficialPost>) -> Result<()> {
        let last_sequence = get_last_valid_sequence(self.store, log)?;
        let read_chain = |row: &LogRow, length: u64| self.store.read_entries(row.key, 1..=length);
        let common_length = (log.fork_sequence).map_or(u64::MAX, |first| first.saturating_sub(1));
        let prefix = read_chain(log, log.head.sequence.min(common_length))?;
        let mut chains = vec![prefix.clone()];
        // A fork must not hide a warning, so each branch is listed and flagged.
        if log.fork_sequence.is_some() {
            for branch in self.store.list_branches(log)? {
                chains.push([prefix.clone(), read_chain(&branch, branch.head.sequence)?].concat());
            }
        }
        for chain in &chains {
            for entry in chain.iter().filter(|entry| !entry.is_erased) {
                let is_late = entry.sequence > last_sequence;
                posts.extend(self.parse_post(log, chain, entry, is_late)?);
            }
        }
        Ok(())
    }

    /// Returns the officer who had authority for `entry` of `chain`. The heads of an ended term also cover
    /// an entry that `is_late`, or a dismissed officer could hide its notices by revoking their device.
    fn find_officer(
        &self,
        author: UserId,
        term: u64,
        chain: &[EntryRow],
        entry: &EntryRow,
        is_late: bool,
    ) -> Option<&Officer> {
        let term = self.state.resolve_term(author, term);
        let present = self.state.officers.get(&author).filter(|_| !is_late);
        present.filter(|officer| officer.term == term).or_else(|| {
            let (officer, heads) = self.state.ended_terms.get(&(author, term))?;
            let is_covered = heads.iter().any(|head| {
                let index = chain.binary_search_by_key(&head.sequence, |held| held.sequence);
                entry.sequence <= head.sequence
                    && index.is_ok_and(|index| chain[index].hash == head.entry_id)
            });
            is_covered.then_some(officer)
        })
    }

    fn parse_post(
        &self,
        log: &LogRow,
        chain: &[EntryRow],
        entry: &EntryRow,
        is_late: bool,
    ) -> Result<Option<OfficialPost>> {
        let Some((issued_at, content)) = Plaintext::parse_public(&entry.payload).and_then(|held| {
            let content: ChannelContent = serde_json::from_slice(&held.content).ok()?;
            Some((held.timestamp_ms, content))
        }) else {
            return Ok(None);
        };
        let village_id = content.village_id;
        let (author_name, author_title) = if log.author == self.state.community_id && !is_late {
            (self.state.name.clone().unwrap_or_default(), None)
        } else {
            match self.find_officer(log.author, content.term, chain, entry, is_late) {
                Some(officer) if officer.serves_village(village_id) => {
                    (officer.name.clone(), Some(officer.title.clone()))
                }
                _ => return Ok(None),
            }
        };
        let is_urgent = log.scope.as_purpose() == Some(URGENT_PURPOSE);
        let (kind, expires_at, warning_id) = match (content.expires_at, content.warning_id) {
            _ if !is_urgent => (OfficialPostKind::Post, None, None),
            (_, warning_id @ Some(_)) => (OfficialPostKind::AllClear, None, warning_id),
            (Some(time), _) if time <= self.wall_clock_ms => {
                (OfficialPostKind::ExpiredWarning, Some(time), None)
            }
            (Some(time), _) => (OfficialPostKind::Warning, Some(time), None),
            (None, None) => return Ok(None),
        };
        if content.community_id != self.state.community_id
            || !self.scope.covers_village(village_id)
            || is_urgent && content.text.chars().count() > MAX_NOTICE_CHARACTERS
        {
            return Ok(None);
        }
        Ok(Some(OfficialPost {
            entry_id: entry.hash,
            kind,
            village_id,
            author: log.author,
            author_name,
            author_title,
            text: content.text,
            issued_at,
            expires_at,
            ended_at: None,
            warning_id,
            is_forked: log
                .fork_sequence
                .is_some_and(|first| entry.sequence >= first),
            is_read: self.store.has_row(READ_POSTS, &entry.hash)?,
        }))
    }
}

/// Orders posts newest first.
pub(super) fn get_order_key(post: &OfficialPost) -> (u64, Hash) {
    (u64::MAX - post.issued_at, post.entry_id)
}
