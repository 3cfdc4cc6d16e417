//! Publishing an entry once, however often a client repeats the call.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Topic};

use super::{NewEntry, PublishedEntry};
use crate::{App, Result};

shardfeed_store::define_tables! {
    const PUBLICATIONS: Table<(), Publications> =
        ("volatile/idempotent publications", Salvaged, User);
    /// The entry ids of the publications from before the last rebuild.
    const SALVAGED_PUBLICATIONS: Table<(), Vec<Hash>> =
        ("volatile/salvaged publications", Derived, User);
}

/// How many of the newest publications with a key are remembered.
const MAX_PUBLICATION_COUNT: usize = 128;

/// The hash of each recent key and entry, with the result. The oldest is first.
#[derive(Default, Serialize, Deserialize)]
struct Publications(VecDeque<(Hash, PublishedEntry)>);

impl App {
    /// Publishes `entry`, unless one of the last 128 calls had the same `idempotency_key` and an equal
    /// entry. It then returns the result of that call.
    pub fn publish_entry_once(
        &mut self,
        idempotency_key: &[u8],
        entry: &NewEntry,
    ) -> Result<PublishedEntry> {
        let request = (
            idempotency_key,
            &entry.purpose,
            entry.group_id,
            entry.content.get(),
        );
        let digest = compute_hash("shardfeed v1 idempotency key", &[&encode_value(&request)]);
        let mut publications: Publications =
            self.store.get_row(PUBLICATIONS, &())?.unwrap_or_default();
        if let Some((_, published)) = publications.0.iter().rfind(|(other, _)| *other == digest)
            && !self.is_publication_lost(entry, published)?
        {
            self.release_repeated_uploads(entry.content.get().as_bytes())?;
            return Ok(*published);
        }
        let published = self.publish_entry(entry)?;
        if publications.0.len() >= MAX_PUBLICATION_COUNT {
            publications.0.pop_front();
        }
        publications.0.push_back((digest, published));
        self.store.put_row(PUBLICATIONS, &(), &publications)?;
        Ok(published)
    }

    /// Records which publications the rebuild before this start may have dropped.
    pub(in crate::app) fn record_salvaged_publications(&mut self) -> Result<()> {
        let publications: Publications = self.store.get_row(PUBLICATIONS, &())?.unwrap_or_default();
        let entry_ids = Vec::from_iter(
            publications
                .0
                .iter()
                .map(|(_, published)| published.entry_id),
        );
        Ok(self.store.put_row(SALVAGED_PUBLICATIONS, &(), &entry_ids)?)
    }

    /// Whether the rebuild of a damaged store dropped `published`, and no peer has returned it.
    fn is_publication_lost(&self, entry: &NewEntry, published: &PublishedEntry) -> Result<bool> {
        let salvaged_ids: Option<Vec<Hash>> = self.store.get_row(SALVAGED_PUBLICATIONS, &())?;
        if !salvaged_ids.is_some_and(|entry_ids| entry_ids.contains(&published.entry_id)) {
            return Ok(false);
        }
        let topic = entry
            .group_id
            .map_or(Topic::User(self.get_user_id()), Topic::Group);
        Ok(match self.store.get_log(&topic, &published.log_id)? {
            Some(log) => log.head.sequence < published.sequence && log.fork_sequence.is_none(),
            None => entry.group_id.map_or(Ok(true), |group_id| {
                self.is_group_purged(group_id).map(|is_purged| !is_purged)
            })?,
        })
    }
}
