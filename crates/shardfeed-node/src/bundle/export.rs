//! Writing a bundle in bounded steps, between which the node keeps running.

use std::collections::VecDeque;

use rand::RngExt;
use shardfeed_core::replica::{Cursor, Export, LogRequest, Replica};
use shardfeed_core::{GroupId, Hash, Topic};

use super::BundleOptions;
use super::format::{FrameWriter, Item};
use crate::app::control::BundleSeal;
use crate::engine::Engine;
use crate::{App, Error, Node, Result};

shardfeed_store::define_tables! {
    /// Maps a bundle id to the store's cursor at the start of its export.
    const BUNDLE_CURSORS: Table<Hash, Cursor> = ("bundles/v1", Copied, User);
}

/// The output of one step, and the size of its batches.
const STEP_BYTES: usize = 256 * 1024;

/// A bundle that is being exported.
#[derive(Debug)]
pub struct BundleExport {
    node: Node,
    /// `None` after the last chunk or an error.
    state: Option<Box<ExportState>>,
}

#[derive(Debug)]
struct ExportState {
    writer: FrameWriter,
    /// The arrival position up to which the reader is assumed to hold everything.
    position: u64,
    topics: VecDeque<Topic>,
    /// The topic in progress, with its seal if it is private.
    current: Option<(Export, Option<BundleSeal>)>,
}

impl Node {
    /// Starts to export a bundle. Read it with [`BundleExport::read_chunk`].
    pub async fn export_bundle(&self, options: BundleOptions) -> Result<BundleExport> {
        let selection = options.clone();
        let append_departures = move |app: &mut App| {
            let is_exported = |group_id| selection.includes_topic(&Topic::Group(group_id));
            app.append_exported_departures(is_exported, selection.force)
        };
        match self.call(append_departures).await {
            Err(error) if error.is_disk_full() => {}
            result => result?,
        }
        let start_export = move |app: &mut App| {
            let (bundle_id, cursor) = (Hash(app.rng.random()), app.store.read_cursor());
            Ok((
                ExportState::start(app, bundle_id, options)?,
                bundle_id,
                cursor,
            ))
        };
        let (state, bundle_id, cursor) = self.call(start_export).await?;
        let save_cursor =
            move |app: &mut App| Ok(app.store.put_row(BUNDLE_CURSORS, &bundle_id, &cursor)?);
        match self.call(save_cursor).await {
            // Only a later export with `after` needs the cursor.
            Err(error) if error.is_disk_full() => {}
            result => result?,
        }
        Ok(BundleExport {
            node: self.clone(),
            state: Some(Box::new(state)),
        })
    }

    /// Lists the groups that the user has left and whose departure an export with `options` has omitted.
    /// [`BundleOptions::force`] includes them.
    pub async fn list_omitted_departures(&self, options: BundleOptions) -> Result<Vec<GroupId>> {
        self.call(move |app| {
            app.list_omitted_departures(|group_id| options.includes_topic(&Topic::Group(group_id)))
        })
        .await
    }
}

impl BundleExport {
    /// Returns the next part of the file, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        let Some(mut state) = self.state.take() else {
            return Ok(None);
        };
        let (mut state, is_complete) = self
            .node
            .call_engine(|engine| {
                state
                    .run_step(engine)
                    .map(|is_complete| (state, is_complete))
            })
            .await?;
        let chunk = state.writer.take_output();
        self.state = (!is_complete).then_some(state);
        Ok(Some(chunk))
    }
}

impl BundleOptions {
    fn includes_topic(&self, topic: &Topic) -> bool {
        match topic {
            _ if self.user_ids.is_empty() && self.group_ids.is_empty() => true,
            Topic::User(user_id) | Topic::Inbox(user_id) => self.user_ids.contains(user_id),
            Topic::Group(group_id) => self.group_ids.contains(group_id),
            Topic::PrivateShards(_) => false,
        }
    }

    /// Checks that the named users, groups and bundle exist, and returns the start position.
    fn resolve_position(&self, app: &mut App) -> Result<u64> {
        for group_id in &self.group_ids {
            app.get_group(*group_id)?;
            let mut merged_ids = app.list_merged_groups(*group_id).into_iter();
            if merged_ids.all(|group_id| !app.can_export_topic(&Topic::Group(group_id))) {
                return Err(Error::Conflict(format!(
                    "cannot export group_id {group_id}: this device is not a member, and has no messages to hand over after leaving"
                )));
            }
        }
        for user_id in &self.user_ids {
            if app.store.read_topic_position(&Topic::User(*user_id))? == 0 {
                return Err(Error::NotFound(format!(
                    "this node holds no data of user_id {user_id}"
                )));
            }
        }
        let Some(bundle_id) = self.after else {
            return Ok(0);
        };
        let cursor: Cursor = app
            .store
            .get_row(BUNDLE_CURSORS, &bundle_id)?
            .ok_or_else(|| {
                Error::NotFound(format!(
                    "this node did not export bundle {bundle_id}, or its disk was full at the time"
                ))
            })?;
        // Positions of a restored or rebuilt store are not comparable, so it exports everything.
        Ok(
            if cursor.incarnation == app.store.read_cursor().incarnation {
                cursor.position
            } else {
                0
            },
        )
    }
}

impl ExportState {
    fn start(app: &mut App, bundle_id: Hash, mut options: BundleOptions) -> Result<Self> {
        let position = options.resolve_position(app)?;
        let merged_ids =
            (options.group_ids.iter()).flat_map(|group_id| app.list_merged_groups(*group_id));
        options.group_ids = merged_ids.collect();
        let changed_topics = app
            .store
            .read_changed_topics(position)?
            .into_iter()
            .map(|(topic, _)| topic);
        let mut topics: Vec<_> = changed_topics
            .filter(|topic| options.includes_topic(topic))
            .collect();
        // Settings, inbox messages, the community's records and the own root and keyring come first, because
        // they add subscriptions. The records precede the own topic, which holds an officer's notices.
        let own_devices = app.get_own_devices_group_id().map(Topic::Group);
        let own_user = Topic::User(app.get_user_id());
        let community = (app.find_own_community()?).map(|state| Topic::User(state.community_id));
        topics.sort_by_key(|topic| {
            (
                Some(*topic) != own_devices,
                !matches!(topic, Topic::Inbox(_)),
                Some(*topic) != community,
                *topic != own_user,
            )
        });
        Ok(Self {
            writer: FrameWriter::new(bundle_id),
            position,
            topics: topics.into(),
            current: None,
        })
    }

    /// Returns whether the bundle is complete.
    fn run_step(&mut self, engine: &mut Engine) -> Result<bool> {
        // A removal that was imported in this step must take effect before a key is chosen.
        engine.call(App::prepare_commit)?;
        while self.writer.get_buffered_bytes() < STEP_BYTES {
            if let Some((export, seal)) = self.current.take() {
                engine.call(|app| self.continue_topic(app, export, seal))?;
            } else if let Some(topic) = self.topics.pop_front() {
                self.start_topic(engine, topic)?;
            } else {
                self.writer.write_end();
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn start_topic(&mut self, engine: &mut Engine, topic: Topic) -> Result<()> {
        let seal = engine.call(|app| app.create_bundle_seal(&topic))?;
        let private_subscription = seal.as_ref().map(|_| topic.into());
        let Some(subscription) = private_subscription.or(engine.find_public_subscription(&topic))
        else {
            return Ok(());
        };
        engine.call(|app| {
            if let Some(seal) = &seal {
                for pending_invitation in &seal.pending_invitations {
                    let item = Item::CurrentKey(seal.group_id, pending_invitation.clone());
                    self.writer.write_sealed_item(&seal.control_key, &item);
                }
                self.writer.end_sequence(&seal.control_key);
            }
            let changes = app.store.read_changed_heads(&subscription, self.position)?;
            let requests = changes.iter().map(|change| LogRequest {
                log_id: change.head.log_id,
                remote_sequence: change.previous_sequence,
            });
            self.current = Some((
                app.store
                    .start_export(&subscription, requests.collect(), true)?,
                seal,
            ));
            Ok(())
        })
    }

    fn continue_topic(
        &mut self,
        app: &mut App,
        mut export: Export,
        seal: Option<BundleSeal>,
    ) -> Result<()> {
        let topic = export.subscription.topic;
        // After a removal, the previous key must not seal entries of the new epoch.
        if let Some(seal) = &seal
            && !app.is_bundle_seal_safe(seal)?
        {
            return Err(Error::Conflict(
                "a group's key changed during the export; export again".into(),
            ));
        }
        let Some(batch) = app.store.export_batch(&mut export, STEP_BYTES)? else {
            return seal.map_or(Ok(()), |seal| self.end_private_topic(app, topic, &seal));
        };
        match &seal {
            Some(BundleSeal { key, .. }) => self
                .writer
                .write_sealed_item(key, &Item::Batch(topic, batch)),
            None => self.writer.write_public_batch(topic, batch),
        }
        self.current = Some((export, seal));
        Ok(())
    }

    fn end_private_topic(&mut self, app: &mut App, topic: Topic, seal: &BundleSeal) -> Result<()> {
        let key = &seal.key;
        if let Topic::Group(group_id) = topic {
            for sealed in app.seal_epoch_keys(seal)? {
                self.writer
                    .write_sealed_item(key, &Item::EpochKey(group_id, sealed));
            }
            for (package, mac) in app.encode_bundle_packages(group_id, key)? {
                self.writer
                    .write_sealed_item(key, &Item::KeyPackage(group_id, package, mac));
            }
        }
        self.writer.end_sequence(key);
        Ok(())
    }
}
