//! Relays that honour membership, join with a code, report and retire.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::{Topic, UserId};
use shardfeed_node::app::community::{
    EnrolmentState, RelayListing, RelayOverview, RetirementState,
};
use shardfeed_node::app::feed::{Audience, EntryQuery, NewEntry, PageRequest, StorageLimits};
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::engine::{AdmissionRefusal, Engine, RelayHostInfo};
use shardfeed_node::testing::{NodeIndex, format_address};
use shardfeed_node::{App, Error, Reason};

use super::fixture::{DELIVERY_TIMEOUT, Fixture, HEAD, HEAD_NAME, OFFICE, RELAY};

impl Fixture {
    fn with_closed_relay(seed: u64) -> Self {
        let mut fixture = Self::new(seed);
        fixture.close_relay(RELAY);
        fixture
    }

    fn close_relay(&mut self, relay: NodeIndex) {
        let limits = StorageLimits {
            admitted_only: Some(true),
            ..StorageLimits::default()
        };
        self.call(relay, |app| app.set_storage_limits(limits));
    }

    fn write_post(&mut self, node: NodeIndex) {
        let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
        self.call(node, |app| app.publish_entry(&post));
    }

    fn count_posts(&mut self, node: NodeIndex, author: NodeIndex) -> usize {
        let query = EntryQuery {
            author: Some(self.get_user_id(author)),
            purpose: Some("posts".into()),
            ..EntryQuery::default()
        };
        let list = self.call(node, |app| {
            app.list_entries(&query, &PageRequest::default())
        });
        list.entries.len()
    }

    #[track_caller]
    fn wait_for_refusal(&mut self, node: NodeIndex, expected: Option<AdmissionRefusal>) {
        self.wait_for_value(Some(expected), |fixture| {
            let peers = fixture.network.get_engine(node).list_peers();
            let relay = peers.iter().find(|peer| peer.connected && peer.is_relay);
            relay.map(|peer| peer.admission_refusal)
        });
    }

    /// Whether the relay answers a search for the head by `node`.
    fn can_search(&mut self, node: NodeIndex) -> bool {
        let search_id = (self
            .network
            .call_engine(node, |engine| engine.query_directory(HEAD_NAME)))
        .unwrap();
        self.network.run_for(Duration::from_secs(5));
        search_id.is_some()
            && self
                .call(node, |app| app.search_people(HEAD_NAME))
                .includes_relay
    }

    /// Whether an invitation by `node` reaches `invitee`.
    fn can_invite(&mut self, node: NodeIndex, invitee: NodeIndex) -> bool {
        let invitee_id = self.get_user_id(invitee);
        let group_id = self.call(node, |app| {
            let group_id = app.create_group(NewGroup {
                name: "广告".into(),
                mirror_ids: Some(Vec::new()),
                ..NewGroup::default()
            })?;
            app.invite_member(group_id, invitee_id).map(|_| group_id)
        });
        self.network.run_for(3 * DELIVERY_TIMEOUT);
        self.call(invitee, |app| Ok(app.get_group(group_id).is_ok()))
    }

    /// Returns the bytes of one reconnection of `node`, in both directions.
    fn measure_reconnection(&mut self, node: NodeIndex) -> u64 {
        self.network.run_for(10 * DELIVERY_TIMEOUT);
        self.network.disconnect(node, RELAY);
        self.network.run_for(DELIVERY_TIMEOUT);
        let count_bytes = |fixture: &Self| {
            let traffic = fixture.network.get_engine(node).get_traffic();
            traffic.bytes_sent + traffic.bytes_received
        };
        let initial_bytes = count_bytes(self);
        self.network.connect(node, RELAY);
        self.network.run_for(Duration::from_secs(9));
        assert!(self.network.get_engine(node).list_peers()[0].synced);
        count_bytes(self) - initial_bytes
    }

    /// Starts a relay with `code`. Nobody can dial it unless it `has_address`.
    fn start_relay(&mut self, code: &str, has_address: bool) -> NodeIndex {
        let relay = self.network.add_relay();
        let info = RelayHostInfo {
            address: has_address.then(|| format_address(relay)),
            certificate_expires_at: Some(7),
        };
        let join = |engine: &mut Engine| {
            engine.set_relay_host_info(info);
            engine.call(|app| app.join_community(code))
        };
        self.network.call_engine(relay, join).unwrap();
        relay
    }

    fn add_listed_relay(&mut self, has_address: bool) -> NodeIndex {
        let neighbour_id = Some(self.get_user_id(RELAY));
        let code = self.call(OFFICE, |app| app.create_relay_code(neighbour_id));
        let relay = self.start_relay(&code, has_address);
        let relay_id = self.get_user_id(relay);
        self.wait_for_value(true, |fixture| {
            fixture.find_overview(OFFICE, relay_id).is_some()
        });
        relay
    }

    fn find_overview(&mut self, node: NodeIndex, user_id: UserId) -> Option<RelayOverview> {
        (self
            .network
            .call_engine(node, |engine| Ok(engine.request_relay_reports())))
        .unwrap();
        self.network.run_for(Duration::from_secs(1));
        let mut overviews = self.call(node, App::list_relay_overviews).into_iter();
        overviews.find(|overview| overview.user_id == user_id)
    }

    fn list_dialled_ids(&mut self, node: NodeIndex) -> Vec<UserId> {
        let peers = self.network.get_engine(node).list_peers().into_iter();
        (peers
            .filter(|peer| peer.source.is_some())
            .filter_map(|peer| peer.user_id))
        .collect()
    }
}

#[test]
fn a_closed_relay_serves_every_device_of_a_member_until_the_withdrawal() {
    let mut fixture = Fixture::with_closed_relay(1);
    let card = fixture.issue_card("李小梅");
    let member = fixture.add_member(&card);
    let tablet = fixture.link_device(member);
    fixture.wait_for_group_state(tablet, GroupState::Member);
    for node in [member, tablet] {
        fixture.write_post(node);
        fixture.wait_for_refusal(node, None);
        assert!(fixture.can_search(node) && fixture.can_invite(node, HEAD));
    }
    assert_eq!(fixture.count_posts(RELAY, member), 2);

    let tablet_id = fixture.call(tablet, |app| Ok(app.get_device_id()));
    fixture.call(member, |app| app.revoke_device(tablet_id));
    fixture.wait_for_refusal(tablet, Some(AdmissionRefusal::DeviceRemoved));
    fixture.network.restart_node_after_rebuild(RELAY).unwrap();
    fixture.wait_for_refusal(tablet, Some(AdmissionRefusal::DeviceRemoved));
    assert!(!fixture.can_search(tablet) && fixture.can_search(member));

    fixture.call(OFFICE, |app| app.withdraw_card(card.card_id));
    fixture.wait_for_refusal(member, Some(AdmissionRefusal::Withdrawn));
    fixture.write_post(member);
    assert!(!fixture.can_search(member) && !fixture.can_invite(member, HEAD));
    assert_eq!(fixture.count_posts(RELAY, member), 2);

    let new_card = fixture.issue_card("李小梅");
    fixture.call(member, |app| app.enrol(new_card.code.as_ref().unwrap()));
    fixture.wait_for_value(3, |fixture| fixture.count_posts(RELAY, member));
}

#[test]
fn an_outsider_cannot_store_search_or_invite_and_is_told_why() {
    let mut fixture = Fixture::with_closed_relay(2);
    let [outsider, remote] = [(); 2].map(|()| fixture.network.add_device());
    fixture.network.connect(outsider, RELAY);
    fixture.network.connect(remote, outsider);
    fixture.wait_for_refusal(outsider, Some(AdmissionRefusal::NotMember));
    fixture.write_post(outsider);
    assert!(!fixture.can_search(outsider));
    assert!(!fixture.can_invite(outsider, HEAD) && !fixture.can_invite(remote, HEAD));
    assert_eq!(fixture.count_posts(RELAY, outsider), 0);

    // The operator's own list still works.
    let outsider_id = fixture.get_user_id(outsider);
    fixture.call(RELAY, |app| app.set_admitted(&[outsider_id], true));
    fixture.wait_for_refusal(outsider, None);
    assert!(fixture.can_search(outsider) && fixture.can_invite(outsider, HEAD));
    assert_eq!(fixture.count_posts(RELAY, outsider), 1);
}

#[test]
fn a_modified_outsider_gets_no_answer_to_a_search() {
    let mut fixture = Fixture::with_closed_relay(3);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let outsider = fixture.network.add_device();
    fixture.network.connect(outsider, RELAY);
    // The query precedes the relay's refusal, after which the device would not send it.
    let start_search = |engine: &mut Engine| engine.query_directory(HEAD_NAME);
    while fixture
        .network
        .call_engine(outsider, start_search)
        .unwrap()
        .is_none()
    {
        assert!(fixture.network.get_elapsed_time() < 10 * DELIVERY_TIMEOUT);
        fixture.network.run_for(Duration::from_millis(1));
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(
        fixture
            .call(outsider, |app| app.search_people(HEAD_NAME))
            .people
            .is_empty()
    );
}

#[test]
fn a_second_user_of_a_card_reaches_only_the_office_until_its_approval() {
    let mut fixture = Fixture::with_closed_relay(4);
    let card = fixture.issue_card("李小梅");
    fixture.add_member(&card);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let second = fixture.scan_card(&card);
    fixture.wait_for_refusal(second, Some(AdmissionRefusal::WaitingForApproval));
    fixture.wait_for_enrolment(second, EnrolmentState::WaitingForApproval);
    assert!(!fixture.can_search(second) && !fixture.can_invite(second, HEAD));
    let second_id = fixture.get_user_id(second);
    fixture.call(OFFICE, |app| app.approve_card_use(card.card_id, second_id));
    fixture.wait_for_refusal(second, None);
    fixture.wait_for_group_state(second, GroupState::Member);
}

#[test]
fn members_entries_cross_closed_relays_on_any_path() {
    let mut fixture = Fixture::with_closed_relay(5);
    let far_relay = fixture.add_listed_relay(false);
    fixture.close_relay(far_relay);
    let cards = ["甲", "乙"].map(|name| fixture.issue_card(name));
    // One has met the first relay, and now reaches only an outsider's phone at the other.
    let traveller = fixture.add_member(&cards[0]);
    fixture.network.disconnect(traveller, RELAY);
    let outsider = fixture.network.add_device();
    fixture.network.connect(outsider, far_relay);
    fixture.network.connect(traveller, outsider);
    // The other never reaches a relay itself.
    let neighbour = fixture.network.add_device();
    fixture.network.set_blocked(neighbour, RELAY, true);
    fixture.network.connect(neighbour, HEAD);
    fixture.call(neighbour, |app| app.enrol(cards[1].code.as_ref().unwrap()));
    fixture.wait_for_group_state(neighbour, GroupState::Member);
    for member in [traveller, neighbour] {
        fixture.write_post(member);
        for relay in [far_relay, RELAY] {
            fixture.wait_for_value(1, |fixture| fixture.count_posts(relay, member));
        }
    }
    let outsider_topic = Topic::User(fixture.get_user_id(outsider));
    assert_eq!(
        fixture
            .network
            .get_store(far_relay)
            .list_topic_logs(&outsider_topic)
            .unwrap(),
        []
    );
}

#[test]
fn enrolment_adds_under_1_kb_to_a_reconnection() {
    let mut fixture = Fixture::with_closed_relay(6);
    let (relay_id, head_id, group_id) = (
        fixture.get_user_id(RELAY),
        fixture.get_user_id(HEAD),
        fixture.group_id,
    );
    let warning = shardfeed_node::app::community::NewOfficialPost {
        text: "撤离".into(),
        is_urgent: true,
        ..Default::default()
    };
    for index in 0..20 {
        let card = fixture.issue_card(&format!("干部{index}"));
        let officer = fixture.add_member(&card);
        fixture.appoint_officer(officer, None);
        fixture.call(officer, |app| app.publish_official_post(&warning));
    }
    // The same user with the same group and mirror, first without a community.
    let device = fixture.network.add_device();
    let user_id = fixture.get_user_id(device);
    fixture.call(RELAY, |app| app.set_admitted(&[user_id], true));
    fixture.network.connect(device, RELAY);
    fixture.call(device, |app| {
        app.set_default_mirrors(&[relay_id])
            .and(app.follow_user(head_id, None))
    });
    fixture.call(HEAD, |app| app.invite_member(group_id, user_id));
    fixture.wait_for_group_state(device, GroupState::Invited);
    fixture.call(device, |app| app.join_group(group_id));
    // The first reconnection also compares what the first connection has added.
    fixture.measure_reconnection(device);
    let plain_bytes = fixture.measure_reconnection(device);
    let card = fixture.issue_card("李小梅");
    fixture.call(device, |app| app.enrol(card.code.as_ref().unwrap()));
    let enrolled_bytes = fixture.measure_reconnection(device);
    println!("reconnection: {plain_bytes} bytes without a community, {enrolled_bytes} with one");
    assert!(
        enrolled_bytes < plain_bytes + 1000,
        "{plain_bytes} and {enrolled_bytes} bytes"
    );
}

#[test]
fn a_code_lists_one_relay_and_the_page_shows_it_behind_nat() {
    let mut fixture = Fixture::with_closed_relay(7);
    let code = fixture.call(OFFICE, |app| app.create_relay_code(None));
    let hidden = fixture.start_relay(&code, false);
    let [first_id, hidden_id] = [RELAY, hidden].map(|relay| fixture.get_user_id(relay));
    fixture.wait_for_value(true, |fixture| {
        fixture.find_overview(OFFICE, hidden_id).is_some()
    });
    let copy = fixture.start_relay(&code, true);
    let copy_id = fixture.get_user_id(copy);
    fixture.appoint_officer(HEAD, None);
    fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    assert_eq!(fixture.find_overview(OFFICE, copy_id), None);
    for node in [OFFICE, HEAD] {
        let overview = fixture.find_overview(node, hidden_id).unwrap();
        let status = overview.status.unwrap();
        assert_eq!((overview.address, overview.is_silent), (None, false));
        assert_eq!(
            (status.certificate_expires_at, status.relay_count),
            (Some(7), 1)
        );
        let status = fixture
            .find_overview(node, first_id)
            .unwrap()
            .status
            .unwrap();
        assert_eq!((status.device_count, status.is_closed), (2, true));
    }
    let card = fixture.issue_card("李小梅");
    let member = fixture.add_member(&card);
    assert_eq!(
        fixture.list_dialled_ids(member),
        [fixture.get_user_id(RELAY)]
    );
    let result = fixture.network.call(member, App::list_relay_overviews);
    assert!(matches!(result, Err(Error::Refused(Reason::NotOffice, _))));

    // The time of the last contact needs no correct clock on the relay.
    let store = fixture.network.stop_node(hidden);
    fixture.network.run_for(6 * DELIVERY_TIMEOUT);
    assert!(fixture.find_overview(OFFICE, hidden_id).unwrap().is_silent);
    fixture.network.set_wall_clock(hidden, 0);
    fixture.network.start_node(hidden, store).unwrap();
    fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    assert!(!fixture.find_overview(OFFICE, hidden_id).unwrap().is_silent);
}

#[test]
fn a_retiring_relay_is_safe_to_unplug_only_after_its_groups_have_moved() {
    let mut fixture = Fixture::with_closed_relay(8);
    let card = fixture.issue_card("李小梅");
    let member = fixture.add_member(&card);
    let (old_id, group_id) = (fixture.get_user_id(RELAY), fixture.group_id);
    fixture.call(HEAD, |app| app.set_mirrors(group_id, &[old_id]));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let successor = fixture.add_listed_relay(true);
    let successor_id = fixture.get_user_id(successor);
    fixture.wait_for_value(vec![successor_id], |fixture| {
        fixture.list_dialled_ids(RELAY)
    });
    let member_store = fixture.network.stop_node(member);
    let message = NewEntry::new(
        Audience::Group(group_id),
        &json!({"text": "held by the mirror"}),
    );
    fixture.call(HEAD, |app| app.publish_entry(&message));
    fixture.write_post(HEAD);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let head_store = fixture.network.stop_node(HEAD);

    let result = fixture
        .network
        .call(OFFICE, |app| app.retire_relay(old_id, old_id));
    assert!(matches!(
        result,
        Err(Error::Refused(Reason::InvalidSuccessor, _))
    ));
    fixture.call(OFFICE, |app| app.retire_relay(old_id, successor_id));
    let get_state = |fixture: &mut Fixture| fixture.find_overview(OFFICE, old_id)?.retirement;
    fixture.network.run_for(3 * DELIVERY_TIMEOUT);
    assert_eq!(
        get_state(&mut fixture),
        Some(RetirementState::WaitingForGroups)
    );
    // This member moves its own devices' group, and is offline again before the admin returns.
    fixture.network.start_node(member, member_store).unwrap();
    fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    assert_eq!(fixture.list_dialled_ids(member), [successor_id]);
    fixture.network.start_node(HEAD, head_store).unwrap();
    fixture.network.run_for(3 * DELIVERY_TIMEOUT);
    // The office's configuration names the old relay.
    assert_eq!(
        get_state(&mut fixture),
        Some(RetirementState::WaitingForDevices)
    );
    fixture.network.disconnect(OFFICE, RELAY);
    fixture.wait_for_value(Some(RetirementState::SafeToUnplug), get_state);

    fixture.network.stop_node(RELAY);
    fixture.call(OFFICE, |app| app.set_community_relay(old_id, None));
    fixture.wait_for_value(Vec::new(), |fixture| fixture.list_dialled_ids(successor));
    assert_eq!(fixture.count_posts(successor, HEAD), 1);
    let tablet_code = fixture.call(member, |app| app.create_link_code());
    let tablet = fixture.network.add_node(shardfeed_node::app::AppConfig {
        identity: shardfeed_node::app::identity::IdentitySource::Link(tablet_code),
        ..Default::default()
    });
    fixture.network.connect(tablet, successor);
    fixture.wait_for_enrolment(tablet, EnrolmentState::Enrolled);
    for node in [member, HEAD] {
        fixture.network.stop_node(node);
    }
    fixture.wait_for_value(1, |fixture| {
        let query = EntryQuery {
            group_id: Some(group_id),
            ..EntryQuery::default()
        };
        let list = fixture.network.call(tablet, |app| {
            app.list_entries(&query, &PageRequest::default())
        });
        list.map_or(0, |list| list.entries.len())
    });
}

#[test]
fn an_office_with_a_standby_gets_the_reports_from_the_sibling() {
    let mut fixture = Fixture::new(1);
    let sibling = fixture.add_listed_relay(true);
    let second_device = fixture.link_device(OFFICE);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(second_device, RELAY);
    fixture.network.connect(second_device, sibling);
    fixture.network.connect(second_device, OFFICE);
    fixture.network.run_for(3 * DELIVERY_TIMEOUT);
    let sibling_id = fixture.get_user_id(sibling);
    let read_contact_time = |fixture: &mut Fixture| {
        let mut overviews = fixture.call(OFFICE, App::list_relay_overviews).into_iter();
        (overviews.find(|overview| overview.user_id == sibling_id))?.last_contact_at
    };
    let previous_time = read_contact_time(&mut fixture);
    fixture.network.stop_node(RELAY);
    fixture.network.run_for(Duration::from_secs(2));
    let peers = fixture.network.get_engine(OFFICE).list_peers();
    assert!(!peers.iter().any(|peer| peer.is_relay && peer.connected));

    let request_reports = |engine: &mut Engine| Ok(engine.request_relay_reports());
    while (fixture.network.call_engine(OFFICE, request_reports)).unwrap() {
        fixture.network.run_for(Duration::from_millis(50));
    }
    assert!(read_contact_time(&mut fixture) > previous_time);
}

#[test]
fn a_retiring_relay_names_an_offline_member_and_its_data_survives_going_on_without_it() {
    let mut fixture = Fixture::with_closed_relay(9);
    let successor = fixture.add_listed_relay(true);
    let card = fixture.issue_card("李小梅");
    let member = fixture.add_member(&card);
    let [old_id, successor_id, member_id, head_id] =
        [RELAY, successor, member, HEAD].map(|node| fixture.get_user_id(node));
    let group_id = fixture.call(member, |app| {
        let group_id = app.create_group(NewGroup {
            name: "亲戚".into(),
            mirror_ids: Some(vec![old_id]),
            ..NewGroup::default()
        })?;
        app.invite_member(group_id, head_id).map(|_| group_id)
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(HEAD, |app| app.join_group(group_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let member_store = fixture.network.stop_node(member);
    let message = NewEntry::new(Audience::Group(group_id), &json!({"text": "last copy"}));
    fixture.call(HEAD, |app| app.publish_entry(&message));
    fixture.call(OFFICE, |app| app.retire_relay(old_id, successor_id));
    fixture.network.run_for(10 * DELIVERY_TIMEOUT);

    let overview = fixture.find_overview(OFFICE, old_id).unwrap();
    assert_eq!(overview.retirement, Some(RetirementState::WaitingForGroups));
    let groups = overview.status.unwrap().awaited_groups;
    let rows = groups.iter().map(|group| {
        let user = (group.user_id, group.user_name.as_deref());
        (user, group.is_own_devices, group.member_count)
    });
    let user = (member_id, Some("李小梅"));
    assert_eq!(Vec::from_iter(rows), [(user, false, 2), (user, true, 1)]);

    // The office goes on, and the message's author never returns.
    fixture.network.stop_node(HEAD);
    let old_store = fixture.network.stop_node(RELAY);
    fixture.call(OFFICE, |app| app.set_community_relay(old_id, None));
    fixture.network.start_node(member, member_store).unwrap();
    fixture.network.run_for(3 * DELIVERY_TIMEOUT);
    assert!(fixture.call(member, |app| Ok(
        app.has_audited_mirror(group_id, successor_id)
    )));
    let count_messages = |fixture: &mut Fixture| {
        let query = EntryQuery {
            group_id: Some(group_id),
            ..EntryQuery::default()
        };
        let page = PageRequest::default();
        (fixture
            .call(member, |app| app.list_entries(&query, &page))
            .entries)
            .len()
    };
    assert_eq!(count_messages(&mut fixture), 0);
    fixture.network.start_node(RELAY, old_store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_value(1, count_messages);
}

#[test]
fn a_relay_learns_that_its_code_was_used() {
    let mut fixture = Fixture::with_closed_relay(10);
    let code = fixture.call(OFFICE, |app| app.create_relay_code(None));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let office_store = fixture.network.stop_node(OFFICE);
    let wait_for_listing = |fixture: &mut Fixture, relay, expected| {
        fixture.wait_for_value(Some(expected), |fixture| {
            fixture.call(relay, App::find_relay_listing)
        })
    };
    let [first, rival] = [(); 2].map(|()| {
        let relay = fixture.start_relay(&code, true);
        wait_for_listing(&mut fixture, relay, RelayListing::WaitingForOffice);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        relay
    });
    fixture.network.start_node(OFFICE, office_store).unwrap();
    wait_for_listing(&mut fixture, first, RelayListing::Listed);
    let late = fixture.start_relay(&code, true);
    for relay in [rival, late] {
        wait_for_listing(&mut fixture, relay, RelayListing::CodeUsed);
        let result = fixture.network.call(relay, |app| app.join_community(&code));
        assert!(matches!(
            result,
            Err(Error::Refused(Reason::RelayCodeUsed, _))
        ));
    }
    fixture.call(first, |app| app.join_community(&code));
    let new_code = fixture.call(OFFICE, |app| app.create_relay_code(None));
    fixture.call(late, |app| app.join_community(&new_code));
    wait_for_listing(&mut fixture, late, RelayListing::Listed);
}
