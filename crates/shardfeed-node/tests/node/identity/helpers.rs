//! Recoveries, restores and groups in the [`Fixture`].

use rand::SeedableRng;
use serde_json::json;
use shardfeed_core::{GroupId, Hash, SeededRng, UserId};
use shardfeed_node::app::feed::{Audience, EntryQuery, LateEntry, NewEntry, PageRequest};
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::Store;

use super::fixture::{Fixture, RELAY};

impl Fixture {
    pub(super) fn get_user_id(&mut self, node: NodeIndex) -> UserId {
        self.call(node, |app| Ok(app.get_user_id()))
    }

    #[track_caller]
    pub(super) fn revoke_device(&mut self, primary: NodeIndex, target: NodeIndex) {
        let device_id = self.get_device_id(target);
        self.call(primary, |app| app.revoke_device(device_id));
    }

    /// Lets `nodes` sync, and then closes their links to the relay.
    pub(super) fn sync_and_disconnect(&mut self, nodes: &[NodeIndex]) {
        self.run_sync();
        for &node in nodes {
            self.network.disconnect(node, RELAY);
        }
    }

    /// Connects each of `nodes` to the relay for one sync, one at a time.
    pub(super) fn sync_sequentially(&mut self, nodes: &[NodeIndex]) {
        for &node in nodes {
            self.network.connect(node, RELAY);
            self.sync_and_disconnect(&[node]);
        }
    }

    /// Takes a snapshot whose restore the node detects.
    pub(super) fn create_backup(&mut self, node: NodeIndex) -> Store {
        let mut backup = self.copy_store(node);
        let mut rng = SeededRng::seed_from_u64(node.0 as u64);
        backup.renew_incarnation(&mut rng).unwrap();
        backup.commit().unwrap();
        backup
    }

    pub(super) fn set_default_mirror(&mut self, node: NodeIndex) {
        let relay_id = self.get_user_id(RELAY);
        self.call(node, |app| app.set_default_mirrors(&[relay_id]));
        self.run_sync();
    }

    /// Creates a group on `founder`, which `members` join.
    pub(super) fn create_group(&mut self, founder: NodeIndex, members: &[NodeIndex]) -> GroupId {
        let group = NewGroup {
            name: "first".into(),
            ..NewGroup::default()
        };
        let group_id = self.call(founder, |app| app.create_group(group));
        for &member in members {
            self.add_member(group_id, founder, member);
        }
        group_id
    }

    #[track_caller]
    pub(super) fn add_member(&mut self, group_id: GroupId, inviter: NodeIndex, member: NodeIndex) {
        let user_id = self.get_user_id(member);
        let code = self.call(inviter, |app| app.invite_member(group_id, user_id));
        self.call(member, |app| app.join_group_by_code(&code));
        self.run_sync();
        assert_eq!(
            self.get_group_state(member, group_id),
            Some(GroupState::Member)
        );
    }

    pub(super) fn get_group_state(
        &mut self,
        node: NodeIndex,
        group_id: GroupId,
    ) -> Option<GroupState> {
        self.call(node, |app| {
            Ok(app.get_group(group_id).ok().map(|group| group.state))
        })
    }

    #[track_caller]
    pub(super) fn send_message(&mut self, node: NodeIndex, group_id: GroupId, text: &str) -> Hash {
        let entry = NewEntry::new(Audience::Group(group_id), &json!({"text": text}));
        self.call(node, |app| app.publish_entry(&entry)).entry_id
    }

    /// Lists the sorted texts of the group's messages on `node`.
    pub(super) fn list_messages(&mut self, node: NodeIndex, group_id: GroupId) -> Vec<String> {
        let query = EntryQuery {
            group_id: Some(group_id),
            ..EntryQuery::default()
        };
        let page = self.call(node, |app| {
            app.list_entries(&query, &PageRequest::default())
        });
        let contents = page.entries.iter().map(|entry| entry.parse_content());
        let mut texts =
            Vec::from_iter(contents.map(|content| content["text"].as_str().unwrap().to_owned()));
        texts.sort();
        texts
    }

    pub(super) fn list_late_entries(&mut self, node: NodeIndex) -> Vec<LateEntry> {
        self.call(node, |app| app.list_late_entries(&PageRequest::default()))
            .entries
    }

    /// Keeps or undoes every late entry that `node` lists.
    #[track_caller]
    pub(super) fn decide_late_entries(&mut self, node: NodeIndex, is_kept: bool) {
        let entries = self.list_late_entries(node);
        let entry_ids = Vec::from_iter(entries.iter().map(|late| late.entry.entry_id));
        self.call(node, |app| match is_kept {
            true => app.keep_late_entries(&entry_ids),
            false => app.delete_late_entries(&entry_ids),
        });
        self.run_sync();
    }
}
