//! Operations about late messages that only a modified client appends.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::group::{CutOff, OperationBody};
use shardfeed_core::log::EntryKind;
use shardfeed_core::{GroupId, Hash};

use crate::app::feed::{Audience, Entry, EntryQuery, NewEntry, PageRequest};
use crate::app::membership::{GroupUpdate, NewGroup};
use crate::testing::{Network, NodeIndex};
use crate::{App, Result};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

struct Group {
    network: Network,
    group_id: GroupId,
    admin: NodeIndex,
    author: NodeIndex,
    member: NodeIndex,
}

impl Group {
    fn new() -> Self {
        let mut network = Network::new(1);
        let [admin, author, member] = [(); 3].map(|()| network.add_device());
        let group = NewGroup {
            name: "a".into(),
            ..NewGroup::default()
        };
        let group_id = network.call(admin, |app| app.create_group(group)).unwrap();
        let mut group = Self {
            network,
            group_id,
            admin,
            author,
            member,
        };
        for node in [author, member] {
            group.network.connect(node, admin);
            let user_id = group.call(node, |app, _| Ok(app.get_user_id()));
            let code = group.call(admin, |app, id| app.invite_member(id, user_id));
            group.call(node, |app, _| app.join_group_by_code(&code));
        }
        group
    }

    /// Calls `operation` on `node`, and lets the network settle.
    fn call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App, GroupId) -> Result<T>,
    ) -> T {
        let result = self.network.call(node, |app| operation(app, self.group_id));
        self.network.run_for(DELIVERY_TIMEOUT);
        result.unwrap()
    }

    /// Has the author write a message, and returns the prefix that it ends.
    fn send_message(&mut self) -> CutOff {
        self.call(self.author, |app, id| {
            app.publish_entry(&NewEntry::new(Audience::Group(id), &json!({"text": "a"})))
        });
        let entry = self.list_entries(self.author).pop().unwrap();
        CutOff {
            log_id: entry.log_id,
            sequence: entry.sequence,
            hash: entry.entry_id,
        }
    }

    fn list_entries(&mut self, node: NodeIndex) -> Vec<Entry> {
        let query = EntryQuery {
            group_id: Some(self.group_id),
            ..EntryQuery::default()
        };
        let page = PageRequest::default();
        (self.call(node, |app, _| app.list_entries(&query, &page))).entries
    }

    /// Excludes the author, which then writes a message and hands it over.
    fn send_late_message(&mut self) -> CutOff {
        self.network.disconnect(self.author, self.admin);
        let user_id = self.call(self.author, |app, _| Ok(app.get_user_id()));
        self.call(self.admin, |app, id| app.exclude_member(id, user_id));
        let prefix = self.send_message();
        self.network.connect(self.author, self.admin);
        self.network.run_for(DELIVERY_TIMEOUT);
        prefix
    }

    fn count_shown_and_late_messages(&mut self) -> (usize, usize) {
        let page = PageRequest::default();
        let late = self.call(self.admin, |app, id| app.list_late_messages(id, &page));
        (self.list_entries(self.admin).len(), late.entries.len())
    }
}

#[test]
fn prefix_that_a_member_names_before_its_exclusion_covers_no_later_message() {
    for build_body in [OperationBody::Witness, OperationBody::KeepOwnMessages] {
        let mut group = Group::new();
        let prefix = CutOff {
            sequence: 1000,
            hash: Hash::default(),
            ..group.send_message()
        };
        group.call(group.author, |app, id| {
            app.append_operation(id, build_body(vec![prefix]))
        });
        group.send_late_message();
        assert_eq!(group.count_shown_and_late_messages(), (1, 1));
    }
}

#[test]
fn member_cannot_keep_the_messages_of_another_user() {
    let mut group = Group::new();
    let prefix = group.send_late_message();
    group.call(group.member, |app, id| {
        app.append_operation(id, OperationBody::KeepOwnMessages(vec![prefix]))
    });
    assert_eq!(group.count_shown_and_late_messages(), (0, 1));
}

#[test]
fn witness_of_an_unwritten_sequence_does_not_lift_a_restriction_on_posting() {
    let mut group = Group::new();
    let first = group.send_message();
    let update = GroupUpdate {
        only_admins_post: Some(true),
        ..GroupUpdate::default()
    };
    group.call(group.admin, |app, id| app.update_group(id, &update));
    for sequence in [first.sequence + 2, 1000] {
        let witness = OperationBody::Witness(vec![CutOff { sequence, ..first }]);
        group.call(group.author, |app, id| app.append_operation(id, witness));
    }
    group.call(group.author, |app, id| {
        let (spec, body) = app.seal_group_content(id, br#"{"text":"b"}"#)?;
        app.append_entries(&spec, EntryKind::Content, &[body.clone(), body])
    });
    for node in [group.admin, group.member] {
        assert_eq!(group.list_entries(node).len(), 1);
    }
}
