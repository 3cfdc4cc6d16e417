//! Untimed set-up: authors, their entries, and nodes on disk that run in a simulated network.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rayon::prelude::*;
use serde_json::{Value, json};
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{GroupId, Instant, SeededRng, Selection, Subscription, Topic};
use shardfeed_node::App;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::testing::{Network, NodeIndex};
use shardfeed_store::Store;

use super::loopback::LoopbackNode;

/// The size of every entry's JSON content, as in the peer drivers.
pub(super) const CONTENT_BYTES: usize = 200;
/// The number of users that a phone follows.
pub(super) const FOLLOW_COUNT: usize = 300;
const SIMULATED_TIMEOUT: Duration = Duration::from_secs(300);

fn create_rng() -> SeededRng {
    SeededRng::from_rng(&mut rand::rng())
}

/// Returns an entry of [`CONTENT_BYTES`] with random text.
pub(super) fn generate_entry(audience: Audience) -> NewEntry {
    let text = Alphanumeric.sample_string(&mut rand::rng(), CONTENT_BYTES - r#"{"text":""}"#.len());
    NewEntry::new(audience, &json!({"text": text}))
}

fn open_store(directory: &Path) -> Result<Store> {
    let mut store = Store::open(directory, &mut create_rng())?;
    store.enable_bulk_load()?;
    Ok(store)
}

fn open_app(store: Store) -> Result<App> {
    let wall_clock_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    Ok(App::open(
        AppConfig::default(),
        store,
        create_rng(),
        Instant::ZERO,
        wall_clock_ms,
    )?)
}

/// Runs `operation` on the stopped node in `directory`, then brings its indexes up to date so that
/// indexing old entries does not compete with a measurement.
pub(super) fn edit_node<T>(
    directory: &Path,
    operation: impl FnOnce(&mut App) -> Result<T>,
) -> Result<T> {
    let mut app = open_app(open_store(directory)?)?;
    let output = operation(&mut app)?;
    while app.get_store().get_timeline_backlog() > 0 || app.get_store().get_term_backlog() > 0 {
        app.get_store().update_timeline(4096)?;
        app.update_search_index()?;
    }
    app.get_store().commit()?;
    Ok(output)
}

/// The ids and contents that a receiver must list.
#[derive(Debug, Default)]
pub(super) struct ExpectedEntries(BTreeSet<(String, String)>);

impl ExpectedEntries {
    pub(super) fn count_entries(&self) -> usize {
        self.0.len()
    }

    pub(super) fn publish_entries(
        &mut self,
        app: &mut App,
        entries: &[NewEntry],
    ) -> shardfeed_node::Result<()> {
        let published = app.publish_entries(entries)?;
        let pairs = published.iter().zip(entries);
        self.0.extend(
            pairs.map(|(published, entry)| {
                (published.entry_id.to_string(), entry.content.to_string())
            }),
        );
        Ok(())
    }

    /// Checks that the API's `entries` are exactly the expected ones.
    pub(super) fn check_list(&self, entries: &[Value]) -> Result<()> {
        let actual = entries.iter().map(|entry| {
            (
                entry["entry_id"].as_str().unwrap_or_default().to_owned(),
                entry["content"].to_string(),
            )
        });
        let missing_count = self.0.difference(&actual.collect()).count();
        ensure!(
            missing_count == 0 && entries.len() == self.0.len(),
            "wrong result: the node lists {} entries and lacks {missing_count} of the expected {}",
            entries.len(),
            self.0.len()
        );
        Ok(())
    }

    pub(super) fn check_node(&self, node: &LoopbackNode) -> Result<()> {
        self.check_list(&node.get_client().list_all("/v1/entries", "entries")?)
    }
}

/// Users who write public logs. Log `index` belongs to author `index % author_count`.
pub(super) struct Authors {
    apps: Vec<App>,
    pub(super) expected: ExpectedEntries,
}

impl Authors {
    pub(super) fn create(author_count: usize) -> Result<Self> {
        let apps = (0..author_count).map(|_| open_app(Store::open_in_memory(&mut create_rng())?));
        Ok(Self {
            apps: apps.collect::<Result<_>>()?,
            expected: ExpectedEntries::default(),
        })
    }

    /// Appends `entries_per_log` separately signed entries to each of the first `log_count` logs.
    pub(super) fn append_entries(
        &mut self,
        log_count: usize,
        entries_per_log: usize,
    ) -> Result<()> {
        let author_count = self.apps.len();
        let write_logs = |(author_index, app): (usize, &mut App)| {
            let mut expected = ExpectedEntries::default();
            for log_index in (author_index..log_count).step_by(author_count) {
                let audience = Audience::Public(format!("log-{}", log_index / author_count));
                for _ in 0..entries_per_log {
                    expected.publish_entries(app, &[generate_entry(audience.clone())])?;
                }
            }
            app.get_store().commit()?;
            Ok(expected.0)
        };
        let written: Vec<_> = self
            .apps
            .par_iter_mut()
            .enumerate()
            .map(write_logs)
            .collect::<Result<_>>()?;
        self.expected.0.extend(written.into_iter().flatten());
        Ok(())
    }

    /// Makes the stopped node in `directory` follow every author.
    pub(super) fn add_follower(&self, directory: &Path) -> Result<()> {
        edit_node(directory, |app| {
            Ok(app.provision_follows(self.apps.iter().map(App::get_user_id))?)
        })
    }

    /// Gives the stopped follower in `directory` the entries that it lacks.
    pub(super) fn update_follower(&mut self, directory: &Path) -> Result<()> {
        edit_node(directory, |follower| {
            self.apps
                .iter_mut()
                .try_for_each(|author| copy_public_logs(author, follower.get_store()))
        })
    }
}

fn copy_public_logs(author: &mut App, target: &mut Store) -> Result<()> {
    let topic = Topic::User(author.get_user_id());
    let subscription = Subscription {
        topic,
        selection: Selection::AllPurposes,
    };
    let source = author.get_store();
    let mut requests = Vec::new();
    for head in source.list_heads(&subscription)? {
        let remote_sequence = target
            .get_log(&topic, &head.log_id)?
            .map(|log| log.head.sequence);
        requests.push(LogRequest {
            log_id: head.log_id,
            remote_sequence,
        });
    }
    let mut export = source.start_export(&subscription, requests, true)?;
    while let Some(batch) = source.export_batch(&mut export, usize::MAX)? {
        target.import_batch(&subscription, &batch, Origin::Local)?;
    }
    Ok(())
}

/// A simulated network in which groups are formed through the real protocol.
pub(super) struct SetUpNetwork {
    pub(super) network: Network,
    directories: Vec<(NodeIndex, PathBuf)>,
}

impl SetUpNetwork {
    pub(super) fn new() -> Self {
        Self {
            network: Network::new(rand::random()),
            directories: Vec::new(),
        }
    }

    /// Starts the device whose store is in `directory`.
    pub(super) fn add_stored_device(&mut self, directory: &Path) -> Result<NodeIndex> {
        let node = self.network.add_device();
        self.network.stop_node(node);
        self.network.start_node(node, open_store(directory)?)?;
        self.directories.push((node, directory.to_owned()));
        Ok(node)
    }

    pub(super) fn create_group(&mut self, admin: NodeIndex) -> Result<GroupId> {
        Ok(self.network.call(admin, |app| {
            app.create_group(NewGroup {
                name: "benchmark".into(),
                ..NewGroup::default()
            })
        })?)
    }

    /// Returns the invite code.
    pub(super) fn invite_member(
        &mut self,
        admin: NodeIndex,
        group_id: GroupId,
        invitee: NodeIndex,
    ) -> Result<String> {
        let user_id = self.network.call(invitee, |app| Ok(app.get_user_id()))?;
        Ok(self
            .network
            .call(admin, |app| app.invite_member(group_id, user_id))?)
    }

    /// Invites `invitee`, who must have a path to a member, and waits until it has joined.
    pub(super) fn add_member(
        &mut self,
        admin: NodeIndex,
        group_id: GroupId,
        invitee: NodeIndex,
    ) -> Result<()> {
        let invite_code = self.invite_member(admin, group_id, invitee)?;
        self.network
            .call(invitee, |app| app.join_group_by_code(&invite_code))?;
        self.run_until("a member joins", |network| {
            network
                .call(invitee, |app| app.get_group(group_id))
                .is_ok_and(|group| group.state == GroupState::Member)
        })
    }

    pub(super) fn run_until(
        &mut self,
        description: &str,
        condition: impl FnMut(&mut Network) -> bool,
    ) -> Result<()> {
        let is_reached = self.network.run_until(SIMULATED_TIMEOUT, condition);
        is_reached
            .then_some(())
            .with_context(|| format!("set-up timed out waiting until {description}"))
    }

    /// Shuts the stored devices down, so that processes can start in their directories.
    pub(super) fn shut_down(mut self) -> Result<()> {
        for (node, directory) in self.directories {
            drop(self.network.stop_node(node));
            edit_node(&directory, |_| Ok(()))?;
        }
        Ok(())
    }
}
