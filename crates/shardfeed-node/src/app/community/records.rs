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
use shardfeed_store::Store;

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

/// Reads the entries of `purpose` that precede their log's cut-off, and whether a log has forked. From a
/// fork on, only those count that `is_restriction`. An unknown format is skipped.
fn read_records<T: DeserializeOwned>(
    store: &Store,
    author: UserId,
    purpose: &str,
    is_restriction: impl Fn(&T) -> bool,
) -> Result<(Vec<T>, bool)> {
    let (mut records, mut is_forked) = (Vec::new(), false);
    for log in store.list_author_logs(&Topic::User(author), &author)? {
        if log.scope.as_purpose() != Some(purpose) {
            continue;
        }
        is_forked |= log.fork_sequence.is_some();
        for entry in store.read_entries(log.key, 1..=log.get_visible_length())? {
            let precedes_fork = log.fork_sequence.is_none_or(|fork| entry.sequence < fork);
            let record = Plaintext::parse_public(&entry.payload)
                .filter(|_| !entry.is_erased)
                .and_then(|plaintext| serde_json::from_slice(&plaintext.content).ok());
            records.extend(record.filter(|record| precedes_fork || is_restriction(record)));
        }
    }
    Ok((records, is_forked))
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
