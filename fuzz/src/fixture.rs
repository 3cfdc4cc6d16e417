//! Stores with realistic content, built once per thread by a deterministic simulation.

use std::cell::RefCell;
use std::time::Duration;

use rand::SeedableRng;
use serde_json::json;
use shardfeed_core::replica::{ExcerptMode, Replica};
use shardfeed_core::{GroupId, Hash, Instant, SeededRng, Selection, Subscription, Topic, UserId};
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{Network, NodeIndex};
use shardfeed_node::{App, Result};
use shardfeed_store::Store;
use shardfeed_sync::reconcile::{Precision, Requester, Responder};

/// The author's primary device, which holds everything.
pub(crate) const AUTHOR: usize = 0;
/// A follower and group member that lacks the author's later entries.
pub(crate) const MEMBER: usize = 1;
/// A device that holds only an invitation to the group.
pub(crate) const JOINER: usize = 2;
/// A device that holds only a link code of the author.
pub(crate) const NEW_DEVICE: usize = 3;
/// A member that has left and has yet to hand over its last message.
pub(crate) const LEAVER: usize = 4;

const SYNC_DURATION: Duration = Duration::from_secs(30);
const WALL_CLOCK_MS: u64 = 1_800_001_000_000;

pub(crate) struct Fixture {
    pub(crate) stores: Vec<Store>,
    pub(crate) author: UserId,
    pub(crate) group_id: GroupId,
    pub(crate) invite_code: String,
    pub(crate) link_code: String,
}

thread_local! {
    pub(crate) static FIXTURE: RefCell<Fixture> = Fixture::build().expect("the fixture's operations succeed").into();
}

pub(crate) fn create_rng(seed: u64) -> SeededRng {
    SeededRng::seed_from_u64(seed)
}

fn publish_text(app: &mut App, audience: Audience, text: &str) -> Result<Hash> {
    Ok(app
        .publish_entry(&NewEntry::new(audience, &json!({"text": text})))?
        .entry_id)
}

fn publish_post(app: &mut App, text: &str) -> Result<Hash> {
    publish_text(app, Audience::Public("posts".into()), text)
}

/// Makes `node` start to join the group, and returns its invite code.
fn start_join(network: &mut Network, group_id: GroupId, node: NodeIndex) -> Result<String> {
    let user_id = network.call(node, |app| Ok(app.get_user_id()))?;
    let code = network.call(NodeIndex(AUTHOR), |app| {
        app.invite_member(group_id, user_id)
    })?;
    network.call(node, |app| app.join_group_by_code(&code))?;
    Ok(code)
}

fn add_unlinked_device(network: &mut Network) -> Result<(NodeIndex, String)> {
    let code = network.call(NodeIndex(AUTHOR), App::create_link_code)?;
    let identity = IdentitySource::Link(code.clone());
    Ok((
        network.add_node(AppConfig {
            identity,
            ..AppConfig::default()
        }),
        code.to_string(),
    ))
}

/// Makes `device` write two different posts at one sequence.
fn fork_posts(network: &mut Network, device: NodeIndex) -> Result<()> {
    let snapshot = network.get_store(device).copy_to_memory()?;
    network.call(device, |app| publish_post(app, "first branch"))?;
    network.run_for(SYNC_DURATION);
    network.stop_node(device);
    network.start_node(device, snapshot)?;
    network.call(device, |app| publish_post(app, "second branch"))?;
    network.run_for(SYNC_DURATION);
    Ok(())
}

impl Fixture {
    fn build() -> Result<Self> {
        let mut network = Network::new(1);
        let [primary, member, joiner] = [(); 3].map(|()| network.add_device());
        let (new_device, link_code) = add_unlinked_device(&mut network)?;
        let leaver = network.add_device();
        let (secondary, _) = add_unlinked_device(&mut network)?;
        let (author, group_id) = network.call(primary, |app| {
            let group_id = app.create_group(NewGroup {
                name: "灌溉".into(),
                members_can_invite: true,
                mirror_ids: None,
            })?;
            publish_post(app, "Rice harvest 水稻收割")?;
            publish_text(app, Audience::Group(group_id), "first message")?;
            Ok((app.get_user_id(), group_id))
        })?;
        network.call(member, |app| app.follow_user(author, None))?;
        start_join(&mut network, group_id, member)?;
        start_join(&mut network, group_id, leaver)?;
        network.connect(member, primary);
        network.connect(leaver, primary);
        network.connect(secondary, primary);
        network.run_for(SYNC_DURATION);
        network.call(secondary, |app| publish_post(app, "Tea harvest"))?;
        network.run_for(SYNC_DURATION);
        network.disconnect(member, primary);
        network.disconnect(leaver, primary);
        network.call(leaver, |app| {
            publish_text(app, Audience::Group(group_id), "farewell")?;
            app.leave_group(group_id)
        })?;

        fork_posts(&mut network, secondary)?;
        let device_id = network.call(secondary, |app| Ok(app.get_device_id()))?;
        network.call(primary, |app| {
            publish_text(app, Audience::Group(group_id), "second message")?;
            // The log is long enough to be sent with an excerpt.
            for _ in 0..41 {
                publish_text(app, Audience::Public("notes".into()), "note")?;
            }
            let entry_id = publish_post(app, "deleted post")?;
            app.delete_entry(entry_id)?;
            app.revoke_device(device_id)
        })?;
        network.call(member, |app| {
            publish_text(app, Audience::Group(group_id), "reply")
        })?;
        network.run_for(SYNC_DURATION);
        let invite_code = start_join(&mut network, group_id, joiner)?;
        network.call(primary, App::update_search_index)?;
        let stores =
            [primary, member, joiner, new_device, leaver].map(|node| network.stop_node(node));
        Ok(Self {
            stores: stores.into(),
            author,
            group_id,
            invite_code,
            link_code,
        })
    }

    /// Lists one subscription per topic, then narrower selections of the same topics.
    pub(crate) fn list_subscriptions(&self) -> [Subscription; 7] {
        let (user, group) = (Topic::User(self.author), Topic::Group(self.group_id));
        [
            (user, Selection::AllPurposes),
            (group, Selection::Complete),
            (Topic::Inbox(self.author), Selection::Complete),
            (Topic::PrivateShards(self.author), Selection::Complete),
            (user, Selection::Complete),
            (user, Selection::Purposes(["posts".into()].into())),
            (group, Selection::Membership),
        ]
        .map(|(topic, selection)| Subscription { topic, selection })
    }

    /// Encodes what the author holds of `subscription` and the store at `receiver_index` lacks.
    pub(crate) fn export_batches(
        &mut self,
        receiver_index: usize,
        subscription: &Subscription,
        is_explicit: bool,
    ) -> Vec<Vec<u8>> {
        let [sender, receiver] = self
            .stores
            .get_disjoint_mut([AUTHOR, receiver_index])
            .unwrap();
        export_difference(sender, receiver, subscription, is_explicit)
    }

    /// Opens the application on the store at `index`, runs `operation` and discards its writes.
    pub(crate) fn run_app<T>(&mut self, index: usize, operation: impl FnOnce(&mut App) -> T) -> T {
        let mut app = open_app(self.stores.remove(index));
        let result = operation(&mut app);
        self.stores.insert(index, app.into_store());
        self.stores[index].rollback().unwrap();
        result
    }
}

pub(crate) fn open_app(store: Store) -> App {
    App::open(
        AppConfig::default(),
        store,
        create_rng(0),
        Instant::ZERO,
        WALL_CLOCK_MS,
    )
    .unwrap()
}

/// Encodes the logs that `receiver` lacks or contradicts, as found by an exact reconciliation.
pub(crate) fn export_difference(
    sender: &mut Store,
    receiver: &mut Store,
    subscription: &Subscription,
    is_explicit: bool,
) -> Vec<Vec<u8>> {
    let [heads, remote_heads] =
        [&mut *sender, receiver].map(|store| store.list_heads(subscription).unwrap());
    let mut requester = Requester::new(&remote_heads, &Hash::default(), Precision::Exact, 0);
    let mut responder = Responder::new(None);
    let difference = std::iter::from_fn(|| requester.create_summary())
        .find_map(|summary| responder.handle_summary(summary, &heads, &Hash::default()))
        .expect("the last summary is sufficient");
    let requests = difference.list_requests(|log_id, sequence| {
        sender.get_head_hash(&subscription.topic, log_id, sequence)
    });
    let mut export = sender
        .start_export(subscription, requests.unwrap(), is_explicit)
        .unwrap();
    export.excerpts.add_logs(20, ExcerptMode::BeforePrefix);
    std::iter::from_fn(|| sender.export_batch(&mut export, 4096).unwrap()).collect()
}
