//! Reading a community's records from its stored logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use data_encoding::BASE64;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardfeed_core::community::{
    COMMUNITY_PURPOSE, CommunityState, GroupOffer, VersionedRecord, VillageKey,
    format_village_purpose,
};
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_store::{LogKind, LogRow, Store};

use crate::Result;
use crate::app::feed::Plaintext;

/// The states that were read since their logs last changed.
#[derive(Default)]
pub(super) struct StateCache(BTreeMap<UserId, Arc<CommunityState>>);

impl StateCache {
    pub(super) fn load(
        &mut self,
        store: &Store,
        community_id: UserId,
    ) -> Result<Arc<CommunityState>> {
        if let Some(state) = self.0.get(&community_id) {
            return Ok(state.clone());
        }
        let (records, is_forked) = read_records(
            store,
            community_id,
            COMMUNITY_PURPOSE,
            |entry: &VersionedRecord| entry.record.is_restriction(),
        )?;
        let mut state = CommunityState::compute(community_id, records);
        state.is_forked = is_forked;
        Ok(self.0.entry(community_id).or_insert(state.into()).clone())
    }

    /// Forgets and returns the state of `community_id`.
    pub(super) fn invalidate(&mut self, community_id: UserId) -> Option<Arc<CommunityState>> {
        self.0.remove(&community_id)
    }
}

/// Reads the entries of `purpose` that precede their log's cut-off, and whether a log has forked. On the
/// branches of a fork, only those count that `is_restriction`. An unknown format is skipped.
fn read_records<T: DeserializeOwned>(
    store: &Store,
    author: UserId,
    purpose: &str,
    is_restriction: impl Fn(&T) -> bool,
) -> Result<(Vec<T>, bool)> {
    let (mut records, mut is_forked) = (Vec::new(), false);
    for log in store.list_logs_of_kind(&Topic::User(author), LogKind::Public)? {
        if log.scope.as_purpose() != Some(purpose) {
            continue;
        }
        // A late entry stays visible where it arrived before the revocation, but has no authority.
        let last_sequence = store.get_valid_length(&log)?.unwrap_or(u64::MAX);
        let prefix_length = log.get_visible_length().min(last_sequence);
        records.extend(parse_entries(store, &log, prefix_length)?);
        if log.fork_sequence.is_some() {
            is_forked = true;
            for branch in store.list_branches(&log)? {
                let branch_records = parse_entries(store, &branch, last_sequence)?;
                records.extend(branch_records.filter(&is_restriction));
            }
        }
    }
    Ok((records, is_forked))
}

fn parse_entries<T: DeserializeOwned>(
    store: &Store,
    log: &LogRow,
    last_sequence: u64,
) -> Result<impl Iterator<Item = T>> {
    let entries = store.read_entries(log.key, 1..=last_sequence.min(log.head.sequence))?;
    let entries = entries.into_iter().filter(|entry| !entry.is_erased);
    let plaintexts = entries.filter_map(|entry| Plaintext::parse_public(&entry.payload));
    Ok(plaintexts.filter_map(|plaintext| serde_json::from_slice(&plaintext.content).ok()))
}

/// The content of an entry in a village's log. The greatest one with a `tag` wins.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct GroupListing {
    version: u64,
    tag: Hash,
    /// The sealed offer in base 64, or `None` if the group is no longer listed.
    offer: Option<String>,
}

/// The groups that the office lists for one village.
pub(super) struct VillageLog {
    key: VillageKey,
    listings: Vec<GroupListing>,
}

impl VillageLog {
    pub(super) fn load(
        store: &Store,
        community_id: UserId,
        village_id: u32,
        key: VillageKey,
    ) -> Result<Self> {
        let purpose = format_village_purpose(village_id);
        let is_removal = |listing: &GroupListing| listing.offer.is_none();
        let mut listings = read_records(store, community_id, &purpose, is_removal)?.0;
        listings.sort();
        Ok(Self { key, listings })
    }

    /// Lists the verified offers by group name.
    pub(super) fn list_offers(&self) -> Vec<GroupOffer> {
        let listings = self.listings.iter();
        let latest = BTreeMap::from_iter(listings.map(|listing| (listing.tag, &listing.offer)));
        let mut offers = Vec::from_iter(latest.into_values().flatten().filter_map(|sealed| {
            GroupOffer::open(&self.key, &BASE64.decode(sealed.as_bytes()).ok()?)
        }));
        offers.sort_by(|left, right| left.link.name.cmp(&right.link.name));
        offers
    }

    /// Creates the entry that lists `offer` for `group_id`, or removes that group.
    pub(super) fn create_listing(
        &self,
        group_id: GroupId,
        offer: Option<&GroupOffer>,
    ) -> GroupListing {
        GroupListing {
            version: (self.listings.last()).map_or(1, |last| last.version.saturating_add(1)),
            tag: GroupOffer::compute_tag(&self.key, &group_id),
            offer: offer.map(|offer| BASE64.encode(&offer.seal(&self.key))),
        }
    }
}
