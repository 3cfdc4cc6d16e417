//! One group on two relays, whose link can be cut.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::json;
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{Audience, Entry, EntryQuery, NewEntry, PageRequest};
use shardfeed_node::app::groups::{GroupState, GroupView, MemberRole, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{Network, NodeIndex};
use shardfeed_node::{App, Result};
use shardfeed_store::LogKind;

pub(super) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const LEFT_RELAY: NodeIndex = NodeIndex(0);
pub(super) const RIGHT_RELAY: NodeIndex = NodeIndex(1);
/// Dials the left relay.
pub(super) const FOUNDER: NodeIndex = NodeIndex(2);

pub(super) struct Fixture {
    pub(super) network: Network,
    pub(super) group_id: GroupId,
}

pub(super) fn read_text(entry: &Entry) -> String {
    entry.parse_content()["text"].as_str().unwrap().to_owned()
}

/// Logs what `RUST_LOG` selects.
pub(super) fn start_logging() {
    _ = tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .with_test_writer()
        .without_time()
        .try_init();
}

impl Fixture {
    pub(super) fn new(seed: u64) -> Self {
        start_logging();
        let mut network = Network::new(seed);
        assert_eq!(
            [
                network.add_relay(),
                network.add_relay(),
                network.add_device()
            ],
            [LEFT_RELAY, RIGHT_RELAY, FOUNDER]
        );
        network.connect(LEFT_RELAY, RIGHT_RELAY);
        network.connect(FOUNDER, LEFT_RELAY);
        let group = NewGroup {
            name: "Irrigation".into(),
            members_can_invite: true,
            mirror_ids: None,
        };
        let group_id = network
            .call(FOUNDER, |app| app.create_group(group))
            .unwrap();
        Self { network, group_id }
    }

    pub(super) fn try_call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App, GroupId) -> Result<T>,
    ) -> Result<T> {
        self.network.call(node, |app| operation(app, self.group_id))
    }

    #[track_caller]
    pub(super) fn call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App, GroupId) -> Result<T>,
    ) -> T {
        self.try_call(node, operation).unwrap()
    }

    /// Calls `operation` on `node` with the user of `target`.
    #[track_caller]
    pub(super) fn call_with_user<T>(
        &mut self,
        node: NodeIndex,
        operation: fn(&mut App, GroupId, UserId) -> Result<T>,
        target: NodeIndex,
    ) -> T {
        let user_id = self.get_user_id(target);
        self.call(node, |app, group_id| operation(app, group_id, user_id))
    }

    pub(super) fn get_user_id(&mut self, node: NodeIndex) -> UserId {
        self.call(node, |app, _| Ok(app.get_user_id()))
    }

    pub(super) fn get_view(&mut self, node: NodeIndex) -> Option<GroupView> {
        self.call(node, |app, group_id| Ok(app.get_group(group_id).ok()))
    }

    pub(super) fn add_device(&mut self, relay: NodeIndex, identity: IdentitySource) -> NodeIndex {
        let node = self.network.add_node(AppConfig {
            identity,
            ..AppConfig::default()
        });
        self.network.connect(node, relay);
        node
    }

    #[track_caller]
    pub(super) fn add_member(&mut self, relay: NodeIndex) -> NodeIndex {
        self.add_invitee(FOUNDER, relay)
    }

    #[track_caller]
    pub(super) fn add_invitee(&mut self, inviter: NodeIndex, relay: NodeIndex) -> NodeIndex {
        let node = self.add_device(relay, IdentitySource::NewUser);
        self.call_with_user(inviter, App::invite_member, node);
        self.accept_invitation(node);
        node
    }

    #[track_caller]
    pub(super) fn link_device(&mut self, primary: NodeIndex, relay: NodeIndex) -> NodeIndex {
        let state = self.get_view(primary).unwrap().state;
        let code = self.call(primary, |app, _| app.create_link_code());
        let node = self.add_device(relay, IdentitySource::Link(code));
        self.wait_for_state(node, state);
        node
    }

    #[track_caller]
    pub(super) fn add_admin(&mut self, relay: NodeIndex) -> NodeIndex {
        let node = self.add_member(relay);
        self.call_with_user(FOUNDER, App::appoint_admin, node);
        self.wait_for_value(Some(MemberRole::Admin), |fixture| {
            fixture.get_view(node)?.role
        });
        node
    }

    #[track_caller]
    pub(super) fn accept_invitation(&mut self, node: NodeIndex) {
        self.wait_for_state(node, GroupState::Invited);
        self.call(node, App::join_group);
        self.wait_for_state(node, GroupState::Member);
    }

    pub(super) fn start_partition(&mut self) {
        self.network.run_for(DELIVERY_TIMEOUT);
        self.network.disconnect(LEFT_RELAY, RIGHT_RELAY);
    }

    pub(super) fn end_partition(&mut self) {
        self.network.run_for(DELIVERY_TIMEOUT);
        self.network.connect(LEFT_RELAY, RIGHT_RELAY);
    }

    #[track_caller]
    pub(super) fn send_message(&mut self, node: NodeIndex, text: &str) {
        self.call(node, |app, group_id| {
            app.publish_entry(&NewEntry::new(
                Audience::Group(group_id),
                &json!({"text": text}),
            ))
        });
    }

    /// Lists the group's messages, oldest first.
    pub(super) fn list_entries(&mut self, node: NodeIndex) -> Vec<Entry> {
        let query = EntryQuery {
            group_id: Some(self.group_id),
            ..EntryQuery::default()
        };
        self.call(node, |app, _| {
            app.list_entries(&query, &PageRequest::default())
        })
        .entries
    }

    pub(super) fn list_texts(&mut self, node: NodeIndex) -> BTreeSet<String> {
        self.list_entries(node).iter().map(read_text).collect()
    }

    pub(super) fn list_late_texts(&mut self, node: NodeIndex) -> Vec<String> {
        self.list_entries(node)
            .iter()
            .filter(|entry| entry.late)
            .map(read_text)
            .collect()
    }

    /// Counts the stored messages, whether or not `node` can decrypt or shows them.
    pub(super) fn count_ciphertexts(&mut self, node: NodeIndex) -> u64 {
        let logs = self.call(node, |app, group_id| {
            Ok(app
                .get_store()
                .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?)
        });
        logs.iter().map(|log| log.head.sequence).sum()
    }

    pub(super) fn count_logs(&mut self, node: NodeIndex) -> usize {
        self.call(node, |app, group_id| {
            Ok(app
                .get_store()
                .list_topic_logs(&Topic::Group(group_id))?
                .len())
        })
    }

    pub(super) fn list_user_ids(&mut self, node: NodeIndex) -> BTreeSet<UserId> {
        self.call(node, App::list_members)
            .iter()
            .map(|member| member.user_id)
            .collect()
    }

    #[track_caller]
    pub(super) fn wait_for_value<T: PartialEq + std::fmt::Debug>(
        &mut self,
        expected: T,
        mut read_value: impl FnMut(&mut Self) -> T,
    ) {
        let deadline = self.network.get_elapsed_time() + DELIVERY_TIMEOUT;
        while read_value(self) != expected && self.network.get_elapsed_time() < deadline {
            self.network.run_for(Duration::from_millis(100));
        }
        assert_eq!(read_value(self), expected);
    }

    #[track_caller]
    pub(super) fn wait_for_state(&mut self, node: NodeIndex, state: GroupState) {
        self.wait_for_value(Some(state), |fixture| Some(fixture.get_view(node)?.state));
    }

    #[track_caller]
    pub(super) fn wait_for_texts(&mut self, node: NodeIndex, texts: &[&str]) {
        self.wait_for_value(texts.iter().map(ToString::to_string).collect(), |fixture| {
            fixture.list_texts(node)
        });
    }

    /// Asserts that after the delivery timeout `members` list exactly their users and share an
    /// epoch, which it returns.
    #[track_caller]
    pub(super) fn assert_agreement(&mut self, members: &[NodeIndex]) -> Hash {
        self.network.run_for(DELIVERY_TIMEOUT);
        let user_ids: BTreeSet<_> = members.iter().map(|node| self.get_user_id(*node)).collect();
        let epoch_id = self.get_view(members[0]).unwrap().epoch_id;
        for &node in members {
            let view = self.get_view(node).unwrap();
            assert_eq!(self.list_user_ids(node), user_ids, "{node:?} {view:?}");
            assert_eq!(view.epoch_id, epoch_id, "{node:?} {view:?}");
        }
        epoch_id.unwrap()
    }
}
