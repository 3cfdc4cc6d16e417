//! An author and a follower on one relay.

use std::time::Duration;

use rand::SeedableRng;
use serde_json::json;
use shardfeed_core::tree::DeviceKeys;
use shardfeed_core::{DeviceId, SeededRng, UserId};
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{
    Audience, EntryQuery, LogKind, LogQuery, NewEntry, PageRequest, TimelineEntry, TimelineQuery,
};
use shardfeed_node::app::identity::{DeviceState, IdentitySource};
use shardfeed_node::testing::{Network, NodeIndex};
use shardfeed_node::{App, Result};
use shardfeed_store::Store;

pub(super) const RELAY: NodeIndex = NodeIndex(0);
pub(super) const PRIMARY: NodeIndex = NodeIndex(1);
pub(super) const FOLLOWER: NodeIndex = NodeIndex(2);

pub(super) struct Fixture {
    pub(super) network: Network,
    pub(super) author: UserId,
}

impl Fixture {
    pub(super) fn new(seed: u64) -> Self {
        _ = tracing_subscriber::fmt()
            .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
            .with_test_writer()
            .without_time()
            .try_init();
        let mut network = Network::new(seed);
        network.add_relay();
        for node in [PRIMARY, FOLLOWER] {
            assert_eq!(network.add_device(), node);
            network.connect(node, RELAY);
        }
        let author = network.call(PRIMARY, |app| Ok(app.get_user_id())).unwrap();
        network
            .call(FOLLOWER, |app| app.follow_user(author, None))
            .unwrap();
        Self { network, author }
    }

    #[track_caller]
    pub(super) fn call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> Result<T>,
    ) -> T {
        self.network.call(node, operation).unwrap()
    }

    /// Runs for the time within which connected nodes must converge.
    pub(super) fn run_sync(&mut self) {
        self.network.run_for(Duration::from_secs(60));
    }

    pub(super) fn connect_and_sync(&mut self, dialler: NodeIndex, listener: NodeIndex) {
        self.network.connect(dialler, listener);
        self.run_sync();
    }

    /// Starts a device with no link.
    pub(super) fn start_device(&mut self, identity: IdentitySource) -> NodeIndex {
        self.network.add_node(AppConfig {
            identity,
            ..AppConfig::default()
        })
    }

    pub(super) fn start_recovery(&mut self) -> NodeIndex {
        let phrase = self.call(PRIMARY, |app| app.get_recovery_phrase());
        self.start_device(IdentitySource::Recover(phrase))
    }

    /// Links a new device of the author through the relay.
    #[track_caller]
    pub(super) fn pair_device(&mut self) -> NodeIndex {
        let code = self.call(PRIMARY, App::create_link_code);
        let node = self.start_device(IdentitySource::Link(code));
        self.connect_and_sync(node, RELAY);
        assert!(self.is_linked(node));
        node
    }

    #[track_caller]
    pub(super) fn link_keys(&mut self, node: NodeIndex, seed: u64) -> Result<DeviceId> {
        let keys = DeviceKeys::generate(&mut SeededRng::seed_from_u64(seed));
        let device_id = keys.device_id();
        self.network.call(node, |app| {
            app.link_device("", device_id, keys.derive_encryption_key())
                .map(|()| device_id)
        })
    }

    /// Takes a snapshot of the store that cannot be told from the original.
    pub(super) fn copy_store(&mut self, node: NodeIndex) -> Store {
        self.call(node, |app| Ok(app.get_store().copy_to_memory()?))
    }

    pub(super) fn replace_store(&mut self, node: NodeIndex, store: Store) {
        self.network.stop_node(node);
        self.network.start_node(node, store).unwrap();
    }

    pub(super) fn is_linked(&mut self, node: NodeIndex) -> bool {
        self.call(node, |app| Ok(app.is_device_linked()))
    }

    pub(super) fn get_device_id(&mut self, node: NodeIndex) -> DeviceId {
        self.call(node, |app| Ok(app.get_device_id()))
    }

    pub(super) fn get_device_state(
        &mut self,
        node: NodeIndex,
        device_id: DeviceId,
    ) -> Option<DeviceState> {
        let devices = self.call(node, |app| app.list_devices());
        Some(
            devices
                .iter()
                .find(|device| device.device_id == device_id)?
                .state,
        )
    }

    pub(super) fn publish_text(
        &mut self,
        node: NodeIndex,
        purpose: &str,
        text: &str,
    ) -> Result<()> {
        let entry = NewEntry::new(Audience::Public(purpose.into()), &json!({"text": text}));
        self.network
            .call(node, |app| app.publish_entry(&entry).map(drop))
    }

    #[track_caller]
    pub(super) fn publish_post(&mut self, node: NodeIndex, text: &str) {
        self.publish_text(node, "posts", text).unwrap();
    }

    /// Lists the sorted texts of the posts on `node` for which `predicate` holds.
    pub(super) fn list_posts(
        &mut self,
        node: NodeIndex,
        predicate: impl Fn(&TimelineEntry) -> bool,
    ) -> Vec<String> {
        let timeline = self.call(node, |app| {
            app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
        });
        let posts = timeline.entries.into_iter().filter(predicate);
        let mut texts: Vec<_> = posts
            .map(|post| {
                post.entry.parse_content()["text"]
                    .as_str()
                    .unwrap()
                    .to_owned()
            })
            .collect();
        texts.sort();
        texts
    }

    /// Makes `node` follow a new user, and returns that user.
    pub(super) fn follow_new_user(&mut self, node: NodeIndex) -> UserId {
        let other = self.network.add_device();
        let user_id = self.call(other, |app| Ok(app.get_user_id()));
        self.call(node, |app| app.follow_user(user_id, None));
        user_id
    }

    pub(super) fn list_follows(&mut self, node: NodeIndex) -> Vec<UserId> {
        let page = self.call(node, |app| app.list_follows(&PageRequest::default()));
        page.follows.iter().map(|follow| follow.user_id).collect()
    }

    /// Asserts that `nodes` show exactly the author's sorted `texts` and flag logs of `forked_kinds`.
    #[track_caller]
    pub(super) fn assert_view(
        &mut self,
        nodes: &[NodeIndex],
        texts: &[&str],
        forked_kinds: &[LogKind],
    ) {
        let (author, page) = (Some(self.author), PageRequest::default());
        for &node in nodes {
            let entries = self
                .call(node, |app| {
                    app.list_entries(
                        &EntryQuery {
                            author,
                            ..EntryQuery::default()
                        },
                        &page,
                    )
                })
                .entries;
            let mut actual_texts: Vec<_> = entries
                .iter()
                .map(|entry| entry.parse_content()["text"].as_str().unwrap().to_owned())
                .collect();
            actual_texts.sort();
            assert_eq!(actual_texts, texts, "{node:?}");
            let logs = self
                .call(node, |app| app.list_logs(&LogQuery::default(), &page))
                .logs;
            let actual_kinds: Vec<_> = logs
                .iter()
                .filter(|log| log.forked)
                .map(|log| log.kind)
                .collect();
            assert_eq!(actual_kinds, forked_kinds, "{node:?}");
            assert!(
                self.network
                    .get_engine(node)
                    .list_peers()
                    .iter()
                    .all(|peer| peer.synced || !peer.connected),
                "{node:?} is not synced"
            );
        }
    }
}
