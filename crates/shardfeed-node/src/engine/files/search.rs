//! Finds a holder for a download. Each attempt asks more nodes than the one before it.

use std::time::Duration;

use shardfeed_core::blob::{BlobSeal, Block};
use shardfeed_core::{GroupId, Instant};
use shardfeed_sync::files::{FileTag, QueryHeader, Reach, Scope};

use super::download::{Claim, Download, Holder, OwnRoute, SEARCH_TIMEOUT, Source};
use super::downloads::{DownloadId, create_unreachable_error};
use super::message::{Audience, Query};
use super::routes::OwnQuery;
use crate::Result;
use crate::engine::Engine;

/// The wait for an offer before the next query. It doubles up to [`SEARCH_TIMEOUT`].
pub(super) const QUERY_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// The first wait if no user waits. The second query reaches every subscriber, and a busy relay answers late.
const BACKGROUND_QUERY_INTERVAL: Duration = Duration::from_secs(3);
/// The wait for the answer to a claim, and then for an offer from the claimant, which may still be searching.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);
const CLAIMANT_TIMEOUT: Duration = Duration::from_secs(2);
/// From this attempt on, an unmerged query follows the merged ones, which another node could have suppressed.
const FIRST_UNMERGED_ATTEMPT: u32 = 2;

/// A file that no user waits for gets this many searches that end before that attempt.
pub(super) const BRIEF_SEARCH_COUNT: u32 = 2;

/// Why a file is downloaded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A user waits for it.
    Opened,
    /// This node keeps it durably.
    Kept,
    /// A user is likely to open it.
    Prefetched,
    /// The same, but it is fetched only if a phone on the LAN has it.
    PrefetchedFromLan,
}

/// A query, and the seal of the copy that it asks for.
type SealedQuery = (OwnQuery, Option<BlobSeal>);

impl Engine {
    pub(super) fn advance_search(
        &mut self,
        id: DownloadId,
        download: &mut Download,
        purpose: Purpose,
        oldest_request_time: Option<Instant>,
    ) -> Result<()> {
        let now = self.app.now;
        let Some(block) = download.get_needed_block() else {
            return Ok(());
        };
        if matches!(download.holder, Holder::Unneeded) {
            download.start_search(now);
        }
        let Holder::Searching(search) = &mut download.holder else {
            return Ok(());
        };
        if search.expires_at <= now {
            // The offer may be queued behind the response to an earlier request.
            if oldest_request_time.is_none_or(|requested_at| requested_at > search.started_at) {
                return Err(create_unreachable_error(download.source.blob_id));
            }
            search.expires_at = now + QUERY_INTERVAL_MIN;
        }
        let (attempt, claim) = (search.query_count, search.claim);
        if search.next_query_at > now
            && !matches!(claim, Claim::Sent(tag) if self.router.is_file_claim_answered(tag))
        {
            return Ok(());
        }
        if download.source.is_brief
            && attempt >= FIRST_UNMERGED_ATTEMPT
            && !download.has_lost_holder()
        {
            return Err(create_unreachable_error(download.source.blob_id));
        }
        let mut queries = self.encode_fetch_queries(download, purpose, attempt, block)?;
        if purpose == Purpose::PrefetchedFromLan
            && (attempt > 0 || !matches!(&queries[..], [(query, _)] if query.header.is_mergeable))
        {
            return Err(create_unreachable_error(download.source.blob_id));
        }
        let excluded_links = std::mem::take(&mut download.failed_links);
        let Holder::Searching(search) = &mut download.holder else {
            return Ok(());
        };
        let interval = match (purpose, attempt) {
            (Purpose::Kept | Purpose::Prefetched, 0) => BACKGROUND_QUERY_INTERVAL,
            _ => QUERY_INTERVAL_MIN * 2_u32.saturating_pow(attempt),
        };
        (search.claim, search.query_count) = (Claim::Ended, attempt + 1);
        search.next_query_at = now + interval.min(SEARCH_TIMEOUT);
        if let [(query, _)] = &mut queries[..]
            && query.header.is_mergeable
            && claim != Claim::Ended
            && purpose != Purpose::PrefetchedFromLan
            && !self.app.config.is_relay
        {
            let tag = FileTag::from_query(query.header.scope, &query.body);
            if claim == Claim::Unsent {
                self.router.claim_file(now, tag);
            }
            if claim == Claim::Unsent && !self.router.is_file_claim_answered(tag) {
                (search.claim, search.query_count) = (Claim::Sent(tag), attempt);
                search.next_query_at = now + CLAIM_TIMEOUT;
                return Ok(());
            }
            if self.router.is_file_claim_answered(tag)
                && self.router.find_file_claimant(tag).is_some()
            {
                query.header.reach = Reach::Claimant;
                (search.next_query_at, search.query_count) = (now + CLAIMANT_TIMEOUT, attempt);
            }
        }
        for (query, seal) in queries {
            self.send_query(&query, &excluded_links);
            self.files.downloads.routes.insert(query.route, id);
            search.routes.push(OwnRoute {
                id: query.route,
                codec: query.codec,
                seal,
                is_mergeable: query.header.is_mergeable,
            });
        }
        Ok(())
    }

    /// Returns the queries of the `attempt` with that index, for a holder of `block`.
    fn encode_fetch_queries(
        &mut self,
        download: &Download,
        purpose: Purpose,
        attempt: u32,
        block: Block,
    ) -> Result<Vec<SealedQuery>> {
        let source = download.source;
        let is_broadcast = purpose == Purpose::Opened && !attempt.is_multiple_of(2);
        let scope =
            (source.author.filter(|_| !is_broadcast)).map_or(Scope::Broadcast, Scope::Author);
        // A mirror offers first, also if it cannot tell that its copy is damaged.
        let mirror = (self.find_sealed_copy(source, attempt)?)
            .filter(|_| attempt >= download.mirror_failure_count);
        // Members answer for a sealed copy too. Asking for only that lets readers merge with the mirror's fetch.
        let needs_plain_copy = mirror.is_none()
            || attempt >= FIRST_UNMERGED_ATTEMPT
            || download.mirror_failure_count > 0;
        let mut sources = Vec::from_iter(mirror.map(|(group_id, seal)| {
            let alias = seal.derive_alias();
            let sealed_source = Source {
                audience: Audience::Mirrors(group_id),
                blob_id: alias,
                masked_id: self.mask_id(group_id, alias, source.blob_id.0),
                keep_route: None,
                is_brief: false,
                author: None,
            };
            (sealed_source, Some(seal))
        }));
        sources.extend(needs_plain_copy.then_some((source, None)));
        let mut queries = Vec::new();
        for (source, seal) in sources {
            let blob_id = source.blob_id;
            let is_between_mirrors = matches!(source.audience, Audience::Mirrors(_))
                && blob_id == download.copy.get_blob_id();
            let is_mergeable = !is_between_mirrors && download.can_merge(seal.is_some());
            // A keeper that lacks the file is about to fetch it, and then offers it.
            let is_on_relays = seal.is_some()
                || matches!(scope, Scope::Author(_)) && source.audience == Audience::Public;
            let header = QueryHeader {
                scope,
                reach: match source.keep_route {
                    _ if purpose == Purpose::PrefetchedFromLan => Reach::Claimant,
                    _ if attempt > 0 || !is_mergeable => Reach::All,
                    Some(route) if !download.has_lost_holder() => Reach::Requester(route),
                    _ if is_on_relays => Reach::Relays,
                    _ => Reach::All,
                },
                is_mergeable,
                is_urgent: purpose == Purpose::Opened,
                is_deferrable: purpose != Purpose::Opened
                    && (source.keep_route.is_none() || attempt > 0),
            };
            let suffix = source.masked_id.as_slice().as_flattened();
            if is_mergeable {
                let block = Block::Header;
                let query = Query::Fetch { blob_id, block };
                queries.push((
                    self.encode_query(source.audience, header, &query, suffix)?,
                    seal.clone(),
                ));
            }
            if !is_mergeable || attempt >= FIRST_UNMERGED_ATTEMPT {
                let header = QueryHeader {
                    is_mergeable: false,
                    ..header
                };
                let query = match is_between_mirrors {
                    true => Query::FetchSealed { blob_id, block },
                    false => Query::Fetch { blob_id, block },
                };
                queries.push((
                    self.encode_query(source.audience, header, &query, suffix)?,
                    seal,
                ));
            }
        }
        // The first offer wins.
        queries.sort_by_key(|(query, _)| !query.header.is_mergeable);
        Ok(queries)
    }

    /// Returns the group and the seal of a mirror's copy. If several messages name the file,
    /// successive values of `query_count` try each.
    fn find_sealed_copy(
        &mut self,
        source: Source,
        query_count: u32,
    ) -> Result<Option<(GroupId, BlobSeal)>> {
        let mut references = self.app.list_blob_references(source.blob_id)?;
        let mut has_mirror = |group_id| {
            (self.app.list_mirror_ids(group_id)).is_ok_and(|mirrors| !mirrors.is_empty())
                && self.get_group_access(Audience::Mirrors(group_id)).is_ok()
        };
        references.retain(|reference| reference.entry.get_group_id().is_some_and(&mut has_mirror));
        let source_group_id = source.audience.get_group_id().filter(|id| has_mirror(*id));
        let mut item = match references.iter().cycle().nth(query_count as usize) {
            Some(reference) => self.app.get_shown_entry(reference.entry)?,
            None => None,
        };
        if let (None, Some(group_id)) = (&item, source_group_id) {
            item = self.app.reference_branch_file(group_id, source.blob_id)?;
        }
        Ok(item.and_then(|item| {
            (item.log.get_group_id()).zip(self.app.derive_blob_seal(&item, source.blob_id))
        }))
    }
}
