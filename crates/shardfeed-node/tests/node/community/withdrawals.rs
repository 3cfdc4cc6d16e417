//! What ends with a membership: an officer's term, and mirroring on a closed relay.

use serde_json::json;
use shardfeed_core::{GroupId, Topic, UserId};
use shardfeed_node::App;
use shardfeed_node::app::community::{CardState, CardView};
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest, StorageLimits};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, Fixture, HEAD, OFFICE, RELAY};

impl Fixture {
    /// Adds a member whose use of its card has reached the office.
    fn add_registered_member(&mut self) -> (NodeIndex, UserId, CardView) {
        let card = self.issue_card("李小梅");
        let node = self.add_member(&card);
        self.wait_for_value(CardState::Used, |fixture| fixture.reload_card(&card).state);
        (node, self.get_user_id(node), card)
    }

    fn count_officers(&mut self) -> usize {
        self.call(HEAD, App::get_community).unwrap().officers.len()
    }

    fn create_mirrored_group(&mut self, founder: NodeIndex) -> GroupId {
        let group = NewGroup {
            name: "亲戚".into(),
            mirror_ids: Some(vec![self.get_user_id(RELAY)]),
            ..NewGroup::default()
        };
        self.call(founder, |app| app.create_group(group))
    }

    fn add_group_member(&mut self, admin: NodeIndex, group_id: GroupId, invitee: NodeIndex) {
        let user_id = self.get_user_id(invitee);
        self.call(admin, |app| app.invite_member(group_id, user_id));
        self.network.run_for(DELIVERY_TIMEOUT);
        self.call(invitee, |app| app.join_group(group_id));
        self.network.run_for(DELIVERY_TIMEOUT);
    }

    /// Returns the number of entries in the relay's message logs of the group.
    fn count_mirrored_entries(&mut self, group_id: GroupId) -> u64 {
        let store = self.network.get_store(RELAY);
        let logs =
            store.list_logs_of_kind(&Topic::Group(group_id), shardfeed_store::LogKind::Group);
        logs.unwrap().iter().map(|log| log.head.sequence).sum()
    }

    /// Whether the relay stores a new message of `author`. It must keep the earlier ones.
    fn is_message_mirrored(&mut self, author: NodeIndex, group_id: GroupId) -> bool {
        self.network.run_for(DELIVERY_TIMEOUT);
        let initial_count = self.count_mirrored_entries(group_id);
        let message = NewEntry::new(Audience::Group(group_id), &json!({"text": "message"}));
        self.call(author, |app| app.publish_entry(&message));
        self.network.run_for(DELIVERY_TIMEOUT);
        self.count_mirrored_entries(group_id) > initial_count
    }

    fn set_relay_closed(&mut self, is_closed: bool) {
        let limits = StorageLimits {
            admitted_only: Some(is_closed),
            ..StorageLimits::default()
        };
        self.call(RELAY, |app| app.set_storage_limits(limits));
    }
}

#[test]
fn every_kind_of_withdrawal_dismisses_an_officer() {
    let mut fixture = Fixture::new(1);
    for kind in ["member", "card", "approval"] {
        let (officer, user_id, card) = fixture.add_registered_member();
        fixture.appoint_officer(officer, None);
        fixture.wait_for_value(1, Fixture::count_officers);
        match kind {
            "member" => fixture.call(OFFICE, |app| app.withdraw_member(user_id)),
            "card" => fixture.call(OFFICE, |app| app.withdraw_card(card.card_id)),
            _ => {
                let second = fixture.scan_card(&card);
                let second_id = fixture.get_user_id(second);
                fixture.network.run_for(DELIVERY_TIMEOUT);
                fixture.call(OFFICE, |app| app.approve_card_use(card.card_id, second_id));
            }
        }
        fixture.wait_for_value(0, Fixture::count_officers);
    }
}

#[test]
fn an_officer_with_another_valid_card_stays_one() {
    let mut fixture = Fixture::new(2);
    let (officer, _, old_card) = fixture.add_registered_member();
    fixture.appoint_officer(officer, None);
    let new_card = fixture.issue_card("李晓梅");
    fixture.call(officer, |app| app.enrol(new_card.code.as_ref().unwrap()));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(OFFICE, |app| app.withdraw_card(old_card.card_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_officers(), 1);
}

#[test]
fn a_closed_relay_takes_new_messages_only_of_groups_with_an_admitted_member() {
    let mut fixture = Fixture::new(3);
    fixture.set_relay_closed(true);
    let (member, member_id, _) = fixture.add_registered_member();
    let [own_id, shared_id] = [(); 2].map(|()| fixture.create_mirrored_group(member));
    fixture.add_group_member(member, shared_id, HEAD);
    assert!(fixture.is_message_mirrored(member, own_id));
    let stored_count = fixture.count_mirrored_entries(own_id);

    fixture.call(OFFICE, |app| app.withdraw_member(member_id));
    for _ in 0..2 {
        assert!(!fixture.is_message_mirrored(member, own_id));
        assert_eq!(fixture.count_mirrored_entries(own_id), stored_count);
        assert!(fixture.is_message_mirrored(HEAD, shared_id));
        fixture.network.restart_node_after_rebuild(RELAY).unwrap();
    }
    let hosted = fixture.call(RELAY, |app| app.list_hosted_groups(&PageRequest::default()));
    let shared = hosted.groups.iter().find(|view| view.group_id == shared_id);
    assert_eq!(shared.unwrap().requester_id, fixture.get_user_id(HEAD));

    // The last admitted member leaves.
    fixture.call(HEAD, |app| app.leave_group(shared_id));
    assert!(!fixture.is_message_mirrored(member, shared_id));

    let new_card = fixture.issue_card("李小梅");
    fixture.call(member, |app| app.enrol(new_card.code.as_ref().unwrap()));
    fixture.wait_for_value(true, |fixture| {
        fixture.count_mirrored_entries(own_id) >= stored_count + 2
    });
    assert!(fixture.is_message_mirrored(member, shared_id));
}

#[test]
fn closing_a_relay_stops_an_outsiders_group_until_one_of_its_members_enrols() {
    let mut fixture = Fixture::new(4);
    let [founder, invitee] = [(); 2].map(|()| fixture.network.add_device());
    for node in [founder, invitee] {
        fixture.network.connect(node, RELAY);
    }
    let group_id = fixture.create_mirrored_group(founder);
    fixture.add_group_member(founder, group_id, invitee);
    assert!(fixture.is_message_mirrored(founder, group_id));
    fixture.set_relay_closed(true);
    assert!(!fixture.is_message_mirrored(founder, group_id));
    let card = fixture.issue_card("李小梅");
    fixture.call(invitee, |app| app.enrol(card.code.as_ref().unwrap()));
    assert!(fixture.is_message_mirrored(founder, group_id));
}
