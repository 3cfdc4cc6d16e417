//! Reading a bundle and storing the topics that this node replicates.

use std::collections::{BTreeSet, VecDeque};

use shardfeed_core::group::EpochKey;
use shardfeed_core::replica::{ImportOutcome, Replica, ReplicaError};
use shardfeed_core::{GroupId, Secret, Topic, UserId};
use tokio::io::AsyncRead;

use super::BundleSummary;
use super::format::{
    BLOCK_BYTES, Block, BlockId, Frame, FrameReader, Item, create_damage_error, take_items,
};
use crate::engine::Engine;
use crate::{App, Node, Result};

/// The size of the items that one commit covers.
const STEP_BYTES: usize = 256 * 1024;
/// A step ends after the item with which it has read this many rows.
const STEP_ROW_COUNT: usize = 20_000;
/// Membership logs precede a group's messages, so only its first batches can need a second attempt.
const DEFERRED_BYTES_MAX: usize = 32 << 20;

/// A batch of a group that has logs of users whom no stored operation added.
struct DeferredBatch {
    batch: Vec<u8>,
    outcome: ImportOutcome,
}

/// The group that is being imported.
struct GroupImport {
    topic: Topic,
    /// The users whose logs the last batch could bring.
    authors: BTreeSet<UserId>,
    deferred: Vec<DeferredBatch>,
    deferred_bytes: usize,
}

#[derive(Default)]
struct ImportState {
    summary: BundleSummary,
    /// The keys that may open a block, the last one used first.
    keys: Vec<Secret>,
    /// Opened bytes that do not form an item yet.
    plaintext: Vec<u8>,
    items: VecDeque<Item>,
    /// The number of leading `items` that are repeated.
    repeated_count: usize,
    group: Option<GroupImport>,
    item_bytes: usize,
    /// A key from the bundle. It is stored once an operation of the group commits to it.
    offered_key: Option<(GroupId, EpochKey)>,
}

impl Node {
    /// Verifies the bundle in `input` and stores the part that this node replicates.
    ///
    /// If the bundle is damaged, the call fails and verified records before the damage may be kept.
    pub async fn import_bundle(&self, input: impl AsyncRead + Unpin) -> Result<BundleSummary> {
        let mut reader = FrameReader::open(input).await?;
        let mut state = self.store_items(ImportState::default()).await?;
        loop {
            let mut ends_sequence = false;
            match reader.read_frame().await? {
                Frame::Public(topic, batch) if topic.is_public() => {
                    state.item_bytes += size_of::<Item>() + batch.len();
                    state.items.push_back(Item::Batch(topic, batch));
                }
                Frame::Public(..) => {
                    return Err(create_damage_error("a private topic is not sealed"));
                }
                Frame::Sealed(block) => {
                    ends_sequence = state.open_block(reader.take_block_id(), &block)?
                }
                Frame::End(_) => {
                    let summary = self.store_items(state).await?.summary;
                    // The import is committed, and the next sync repeats the recomputation.
                    if summary.stored_count > 0
                        && let Err(error) = self.call(|app| app.merge_replaced_profiles()).await
                    {
                        tracing::warn!(%error, "cannot delete the replaced profiles");
                    }
                    return Ok(summary);
                }
            }
            // A sealed sequence may supply the key of the next one.
            if ends_sequence || state.item_bytes >= STEP_BYTES {
                state = self.store_items(state).await?;
            }
        }
    }

    /// Commits the queued items, then lists the keys that this device holds after them.
    async fn store_items(&self, mut state: ImportState) -> Result<ImportState> {
        state.item_bytes = 0;
        while !state.items.is_empty() {
            state = (self.call_engine(|engine| state.run_step(engine).map(|()| state))).await?;
        }
        state.keys = self.call(|app| Ok(app.list_bundle_keys())).await?;
        if let Some((_, key)) = &state.offered_key {
            state.keys.push(key.derive_sync_key());
            state.keys.extend(key.derive_shard_key());
        }
        Ok(state)
    }
}

impl ImportState {
    /// Queues the items that `block` completes. Returns whether it ends a sealed sequence.
    fn open_block(&mut self, block_id: BlockId, block: &Block) -> Result<bool> {
        let mut candidates = self.keys.iter().enumerate();
        let Some((index, plaintext)) =
            candidates.find_map(|(index, key)| Some((index, block_id.open_block(key, block)?)))
        else {
            self.summary.sealed_bytes += BLOCK_BYTES;
            return Ok(false);
        };
        self.keys.swap(0, index);
        self.item_bytes += plaintext.len();
        self.plaintext.extend(plaintext);
        let (items, ends_sequence) = take_items(&mut self.plaintext)?;
        self.items.extend(items);
        Ok(ends_sequence)
    }

    /// Stores the items that one commit covers. The commit applies what they mean for later items:
    /// an inbox message, a setting or a community's record adds subscriptions.
    fn run_step(&mut self, engine: &mut Engine) -> Result<()> {
        let (row_count, user_id) =
            engine.call(|app| Ok((app.store.get_read_row_count(), app.get_user_id())))?;
        let community_id = (engine.call(App::find_own_community)?).map(|state| state.community_id);
        while let Some(item) = self.items.pop_front() {
            let needs_commit = matches!(item, Item::Batch(Topic::Inbox(owner) | Topic::User(owner), _)
                if owner == user_id || Some(owner) == community_id);
            self.store_item(engine, item)?;
            let read_count =
                engine.call(|app| Ok(app.store.get_read_row_count().wrapping_sub(row_count)))?;
            if needs_commit || read_count >= STEP_ROW_COUNT {
                break;
            }
        }
        Ok(())
    }

    fn store_item(&mut self, engine: &mut Engine, item: Item) -> Result<()> {
        match item {
            Item::Batch(topic, batch) => self.store_batch(engine, topic, batch)?,
            Item::CurrentKey(group_id, sealed) => {
                if let Some(key) = engine.call(|app| Ok(app.open_current_key(group_id, &sealed)))? {
                    self.offered_key = Some((group_id, key));
                }
            }
            Item::KeyPackage(group_id, package, mac) => {
                engine.call(|app| app.accept_bundle_package(group_id, &package, mac))?
            }
            Item::EpochKey(group_id, sealed) => {
                if let Some((_, current_key)) = self
                    .offered_key
                    .as_ref()
                    .filter(|(offered_id, _)| *offered_id == group_id)
                {
                    engine.call(|app| app.accept_bundle_key(group_id, current_key, &sealed))?;
                }
            }
        }
        Ok(())
    }

    fn store_batch(&mut self, engine: &mut Engine, topic: Topic, batch: Vec<u8>) -> Result<()> {
        let is_repeated = self.repeated_count > 0;
        self.repeated_count -= usize::from(is_repeated);
        let is_member = engine.call(|app| Ok(app.is_topic_member(&topic)))?;
        let Some(subscription) = is_member
            .then(|| topic.into())
            .or(engine.find_public_subscription(&topic))
        else {
            self.summary.skipped_bytes += batch.len();
            return Ok(());
        };
        let mut group = match self.group.take().filter(|group| group.topic == topic) {
            Some(group) => group,
            None => GroupImport {
                topic,
                authors: engine.call(|app| app.list_bundle_authors(&topic))?,
                deferred: Vec::new(),
                deferred_bytes: 0,
            },
        };
        let outcome = engine.call(|app| {
            let previous_position = app.store.read_cursor().position;
            let outcome = app
                .store
                .import_bundle_batch(&subscription, &batch, &group.authors)
                .map_err(|error| match error {
                    ReplicaError::InvalidBatch(cause) => create_damage_error(cause),
                    error => error.into(),
                })?;
            app.record_bundle_import(topic, previous_position)?;
            Ok(outcome)
        })?;
        self.summary.stored_count += outcome.stored_count;
        self.summary.duplicate_count += if is_repeated {
            0
        } else {
            outcome.duplicate_count
        };
        self.summary.unlinked_count += outcome.unlinked_count;
        self.summary.refused_count += outcome.refused_count;
        if !matches!(topic, Topic::Group(_)) {
            return Ok(());
        }
        if outcome.refused_count + outcome.unlinked_count > 0
            && group.deferred_bytes < DEFERRED_BYTES_MAX
        {
            group.deferred_bytes += size_of::<DeferredBatch>() + batch.len();
            group.deferred.push(DeferredBatch { batch, outcome });
        }
        let authors = engine.call(|app| app.list_bundle_authors(&topic))?;
        if authors != group.authors {
            self.repeat_batches(topic, std::mem::take(&mut group.deferred));
            (group.authors, group.deferred_bytes) = (authors, 0);
        }
        self.group = Some(group);
        Ok(())
    }

    /// Queues `batches` ahead of the other items. Their next attempt replaces the count of failures.
    fn repeat_batches(&mut self, topic: Topic, batches: Vec<DeferredBatch>) {
        self.repeated_count += batches.len();
        for DeferredBatch { batch, outcome } in batches.into_iter().rev() {
            self.summary.unlinked_count -= outcome.unlinked_count;
            self.summary.refused_count -= outcome.refused_count;
            self.items.push_front(Item::Batch(topic, batch));
        }
    }
}
