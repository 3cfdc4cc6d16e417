use std::time::Duration;

use shardfeed_core::community::Card;
use shardfeed_node::app::community::{CardState, EnrolmentState, VillageUpdate};
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{GroupState, MemberRole};
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, Error, Reason};

use super::fixture::*;

#[test]
fn one_scan_sets_up_everything_while_the_office_is_offline() {
    let mut fixture = Fixture::new(1);
    let [relay_id, office_id, head_id] = [RELAY, OFFICE, HEAD].map(|id| fixture.get_user_id(id));
    let (village_id, card) = (fixture.village_id, fixture.issue_card("李小梅"));
    let update = VillageUpdate {
        follow_ids: Some(vec![head_id]),
        ..VillageUpdate::default()
    };
    fixture.call(OFFICE, |app| app.update_village(village_id, update));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let office_store = fixture.network.stop_node(OFFICE);

    let member = fixture.add_member(&card);
    fixture.call(member, |app| {
        let community = app.get_community()?.unwrap();
        let enrolment = community.enrolment.unwrap();
        assert_eq!(community.name.as_deref(), Some("五羊合作社"));
        assert_eq!(enrolment.village_id, village_id);
        assert_eq!(enrolment.groups[0].state, Some(GroupState::Member));
        assert!(!enrolment.is_registered);
        assert_eq!(app.get_profile(app.get_user_id())?.name, card.name);
        assert_eq!(app.get_default_mirrors()?.mirror_ids, [relay_id]);
        let follows = app.list_follows(&PageRequest::default())?.follows;
        let mut expected = [office_id, head_id];
        expected.sort();
        assert!(follows.iter().map(|follow| follow.user_id).eq(expected));
        Ok(())
    });

    fixture.network.start_node(OFFICE, office_store).unwrap();
    fixture.wait_for_value(true, |fixture| {
        let community = fixture.call(member, App::get_community).unwrap();
        community.enrolment.unwrap().is_registered
    });
    assert_eq!(fixture.reload_card(&card).state, CardState::Used);
}

#[test]
fn scan_is_pending_across_a_restart_until_an_admin_is_reachable() {
    let mut fixture = Fixture::new(2);
    let card = fixture.issue_card("李小梅");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let stores = [RELAY, HEAD].map(|node| fixture.network.stop_node(node));
    let [relay_store, head_store] = stores;
    let member = fixture.scan_card(&card);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_enrolment(member, EnrolmentState::WaitingForCommunity);
    let store = fixture.network.stop_node(member);
    fixture.network.start_node(RELAY, relay_store).unwrap();
    fixture.network.start_node(member, store).unwrap();
    fixture.wait_for_group_state(member, GroupState::Joining);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_group_state(member), Some(GroupState::Joining));
    fixture.network.start_node(HEAD, head_store).unwrap();
    fixture.wait_for_group_state(member, GroupState::Member);
}

#[test]
fn another_admin_admits_and_excludes_without_the_one_who_opted_in() {
    let mut fixture = Fixture::new(3);
    let [deputy_card, early_card, late_card] = ["副", "早", "晚"].map(|n| fixture.issue_card(n));
    let [deputy, early] = [&deputy_card, &early_card].map(|card| fixture.add_member(card));
    let (deputy_id, group_id) = (fixture.get_user_id(deputy), fixture.group_id);
    fixture.call(HEAD, |app| app.appoint_admin(group_id, deputy_id));
    fixture.wait_for_value(Some(MemberRole::Admin), |fixture| {
        fixture.call(deputy, |app| app.get_group(group_id)).role
    });
    fixture.network.stop_node(HEAD);
    fixture.add_member(&late_card);
    fixture.call(OFFICE, |app| app.withdraw_card(early_card.card_id));
    fixture.wait_for_group_state(early, GroupState::Excluded);
}

#[test]
fn linked_device_shares_the_membership() {
    let mut fixture = Fixture::new(4);
    let card = fixture.issue_card("李小梅");
    let member = fixture.add_member(&card);
    let tablet = fixture.link_device(member);
    fixture.wait_for_enrolment(tablet, EnrolmentState::Enrolled);
    fixture.wait_for_group_state(tablet, GroupState::Member);
    // A second scan by the same user is no second use.
    fixture.call(tablet, |app| app.enrol(card.code.as_ref().unwrap()));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.reload_card(&card).uses.len(), 1);
    assert_eq!(fixture.get_group_state(member), Some(GroupState::Member));
}

#[test]
fn second_use_waits_for_the_office_and_then_replaces_the_first() {
    let mut fixture = Fixture::new(5);
    let card = fixture.issue_card("李小梅");
    let first = fixture.add_member(&card);
    let office_store = fixture.network.stop_node(OFFICE);
    let second = fixture.scan_card(&card);
    fixture.assert_not_admitted(second);
    assert_eq!(fixture.count_listed_requests(), 0);

    fixture.network.start_node(OFFICE, office_store).unwrap();
    fixture.wait_for_enrolment(second, EnrolmentState::WaitingForApproval);
    fixture.assert_not_admitted(second);
    assert_eq!(fixture.reload_card(&card).state, CardState::Contested);
    assert_eq!(fixture.get_group_state(first), Some(GroupState::Member));

    let second_id = fixture.get_user_id(second);
    fixture.call(OFFICE, |app| app.approve_card_use(card.card_id, second_id));
    fixture.wait_for_group_state(second, GroupState::Member);
    fixture.wait_for_group_state(first, GroupState::Excluded);
    fixture.wait_for_enrolment(first, EnrolmentState::Withdrawn);
    assert_eq!(fixture.reload_card(&card).state, CardState::Used);
}

#[test]
fn refused_second_use_leaves_the_first_alone() {
    let mut fixture = Fixture::new(6);
    let card = fixture.issue_card("李小梅");
    let first = fixture.add_member(&card);
    let second = fixture.scan_card(&card);
    fixture.wait_for_enrolment(second, EnrolmentState::WaitingForApproval);
    let second_id = fixture.get_user_id(second);
    fixture.call(OFFICE, |app| app.withdraw_member(second_id));
    fixture.wait_for_enrolment(second, EnrolmentState::Withdrawn);
    fixture.assert_not_admitted(second);
    assert_eq!(fixture.get_group_state(first), Some(GroupState::Member));
}

#[test]
fn poster_admits_its_limit_and_attests_no_name() {
    let mut fixture = Fixture::new(7);
    let village_id = fixture.village_id;
    let poster = fixture.call(OFFICE, |app| app.issue_poster(village_id, 2));
    let [first, second] = [(); 2].map(|()| fixture.add_member(&poster));
    let third = fixture.scan_card(&poster);
    fixture.assert_not_admitted(third);
    let [first_id, third_id] = [first, third].map(|node| fixture.get_user_id(node));
    let badge = fixture.call(HEAD, |app| app.list_badges(&[first_id], None));
    assert_eq!(badge[0].attested_name, None);
    assert_eq!(badge[0].village.as_deref(), Some(VILLAGE_NAME));

    fixture.call(OFFICE, |app| {
        app.approve_card_use(poster.card_id, third_id)?;
        app.withdraw_member(first_id)
    });
    fixture.wait_for_group_state(third, GroupState::Member);
    fixture.wait_for_group_state(first, GroupState::Excluded);
    assert_eq!(fixture.get_group_state(second), Some(GroupState::Member));
}

#[test]
fn withdrawal_excludes_only_from_opted_in_groups_and_a_new_card_readmits() {
    let mut fixture = Fixture::new(8);
    let card = fixture.issue_card("李小梅");
    let member = fixture.add_member(&card);
    let (member_id, other_group_id) = (fixture.get_user_id(member), fixture.create_group());
    let code = fixture.call(HEAD, |app| app.invite_member(other_group_id, member_id));
    fixture.call(member, |app| app.join_group_by_code(&code));
    fixture.network.run_for(DELIVERY_TIMEOUT);

    fixture.call(OFFICE, |app| app.withdraw_member(member_id));
    fixture.wait_for_group_state(member, GroupState::Excluded);
    fixture.wait_for_enrolment(member, EnrolmentState::Withdrawn);
    let result = (fixture.network).call(member, |app| app.enrol(card.code.as_ref().unwrap()));
    assert!(matches!(
        result,
        Err(Error::Refused(Reason::CardWithdrawn, _))
    ));
    let finder = fixture.scan_card(&card);
    fixture.assert_not_admitted(finder);
    let other_group = fixture.call(member, |app| app.get_group(other_group_id));
    assert_eq!(other_group.state, GroupState::Member);

    let new_card = fixture.issue_card("李小梅");
    fixture.call(member, |app| app.enrol(new_card.code.as_ref().unwrap()));
    fixture.wait_for_group_state(member, GroupState::Member);
}

#[test]
fn card_does_not_undo_an_exclusion_by_hand_or_a_departure() {
    let mut fixture = Fixture::new(9);
    let cards = ["甲", "乙"].map(|name| fixture.issue_card(name));
    let [excluded, departed] = cards.each_ref().map(|card| fixture.add_member(card));
    let (excluded_id, group_id) = (fixture.get_user_id(excluded), fixture.group_id);
    fixture.call(HEAD, |app| app.exclude_member(group_id, excluded_id));
    fixture.call(departed, |app| app.leave_group(group_id));
    fixture.wait_for_group_state(excluded, GroupState::Excluded);
    let new_card = fixture.issue_card("丙");
    for node in [excluded, departed] {
        let card = if node == excluded {
            &new_card
        } else {
            &cards[1]
        };
        fixture.call(node, |app| app.enrol(card.code.as_ref().unwrap()));
        fixture.assert_not_admitted(node);
    }
    assert_eq!(fixture.count_listed_requests(), 1);
}

#[test]
fn card_opens_only_its_village_and_only_while_the_admin_has_opted_in() {
    let mut fixture = Fixture::new(10);
    let other_card = fixture.issue_cards(&[create_row("甲", "河口村")]).remove(0);
    let outsider = fixture.scan_card(&other_card);
    fixture.assert_not_admitted(outsider);
    fixture.wait_for_enrolment(outsider, EnrolmentState::Enrolled);

    let (group_id, card) = (fixture.group_id, fixture.issue_card("乙"));
    fixture.call(HEAD, |app| app.reset_group_links(group_id));
    let member = fixture.scan_card(&card);
    fixture.assert_not_admitted(member);
    fixture.open_group(group_id);
    fixture.wait_for_group_state(member, GroupState::Member);
}

#[test]
fn altered_card_is_invalid() {
    let mut fixture = Fixture::new(11);
    let mut view = fixture.issue_card("甲");
    let mut card = Card::parse_code(view.code.as_ref().unwrap()).unwrap();
    card.name = Some(HEAD_NAME.into());
    view.code = Some(card.encode_code());
    let forger = fixture.scan_card(&view);
    fixture.wait_for_enrolment(forger, EnrolmentState::Invalid);
    fixture.assert_not_admitted(forger);
}

#[test]
fn members_join_a_group_that_is_listed_later() {
    let mut fixture = Fixture::new(12);
    let card = fixture.issue_card("甲");
    let member = fixture.add_member(&card);
    let office_id = fixture.get_user_id(OFFICE);
    fixture.call(member, |app| app.unfollow_user(office_id));
    fixture.group_id = fixture.create_group();
    fixture.open_group(fixture.group_id);
    fixture.wait_for_group_state(member, GroupState::Member);
    let follows = fixture.call(member, |app| app.list_follows(&PageRequest::default()));
    assert_eq!(follows.follows, []);
}

#[test]
fn second_use_behind_a_partition_is_excluded_once_the_office_knows() {
    let mut fixture = Fixture::new(14);
    let [deputy_card, card] = ["副", "甲"].map(|name| fixture.issue_card(name));
    let deputy = fixture.add_member(&deputy_card);
    let (deputy_id, group_id) = (fixture.get_user_id(deputy), fixture.group_id);
    fixture.call(HEAD, |app| app.appoint_admin(group_id, deputy_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let set_cut_off = |fixture: &mut Fixture, node, is_blocked| {
        fixture.network.set_blocked(node, RELAY, is_blocked);
        fixture.network.set_blocked(RELAY, node, is_blocked);
    };
    set_cut_off(&mut fixture, deputy, true);
    let first = fixture.add_member(&card);

    // It reaches only the deputy's phone, which has the community's logs.
    let second = fixture.network.add_device();
    set_cut_off(&mut fixture, second, true);
    fixture.network.connect(second, deputy);
    fixture.call(second, |app| app.enrol(card.code.as_ref().unwrap()));
    fixture.wait_for_group_state(second, GroupState::Member);

    for node in [deputy, second] {
        set_cut_off(&mut fixture, node, false);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_enrolment(second, EnrolmentState::WaitingForApproval);
    fixture.wait_for_group_state(second, GroupState::Excluded);
    assert_eq!(fixture.get_group_state(first), Some(GroupState::Member));
    let second_id = fixture.get_user_id(second);
    fixture.call(OFFICE, |app| app.approve_card_use(card.card_id, second_id));
    fixture.wait_for_group_state(second, GroupState::Member);
}

#[test]
fn no_request_is_dropped_when_more_than_an_inbox_holds_wait_for_the_admin() {
    const GROUP_COUNT: usize = 20;
    let mut fixture = Fixture::new(15);
    for _ in 1..GROUP_COUNT {
        let group_id = fixture.create_group();
        fixture.open_group(group_id);
    }
    let member_count = shardfeed_store::MAX_INBOX_ENVELOPES / GROUP_COUNT + 2;
    let cards = fixture.issue_cards(&vec![create_row("甲", VILLAGE_NAME); member_count]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let stores = [HEAD, OFFICE].map(|node| (node, fixture.network.stop_node(node)));
    let members = Vec::from_iter(cards.iter().map(|card| fixture.scan_card(card)));
    fixture.network.run_for(10 * DELIVERY_TIMEOUT);
    let office_id = Card::parse_code(cards[0].code.as_ref().unwrap())
        .unwrap()
        .terms
        .community_id;
    let envelopes = fixture.network.get_store(RELAY).list_envelopes(&office_id);
    // Each user, the head included, has sent one report and no follow.
    assert_eq!(envelopes.unwrap().len(), member_count + 1);

    for (node, store) in stores {
        fixture.network.start_node(node, store).unwrap();
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for member in members {
        let groups = fixture.call(member, |app| app.list_groups());
        let states = Vec::from_iter(groups.iter().map(|group| group.state));
        assert_eq!(states, [GroupState::Member; GROUP_COUNT]);
    }
}

/// Lets `member_count` devices scan evenly within a minute, and returns the longest time to the group.
fn measure_enrolment(member_count: u32) -> Duration {
    let mut fixture = Fixture::new(13);
    let rows = (0..member_count).map(|index| create_row(&format!("社员{index}"), VILLAGE_NAME));
    let mut cards = fixture.issue_cards(&Vec::from_iter(rows));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let (start, interval) = (
        fixture.network.get_elapsed_time(),
        Duration::from_secs(60) / member_count,
    );
    let (mut pending, mut longest) = (Vec::<(NodeIndex, Duration)>::new(), Duration::ZERO);
    while !cards.is_empty() || !pending.is_empty() {
        let now = fixture.network.get_elapsed_time();
        while start + interval * (member_count - cards.len() as u32) <= now
            && let Some(card) = cards.pop()
        {
            pending.push((fixture.scan_card(&card), now));
        }
        pending.retain(|&(node, scan_time)| {
            longest = longest.max(now - scan_time);
            fixture.get_group_state(node) != Some(GroupState::Member)
        });
        assert!(longest <= DELIVERY_TIMEOUT, "{pending:?} are pending");
        fixture.network.run_for(Duration::from_millis(500));
    }
    longest
}

#[test]
fn forty_members_who_scan_within_a_minute_join_within_ten_seconds() {
    let longest = measure_enrolment(40);
    assert!(longest <= Duration::from_secs(10), "{longest:?}");
}

#[test]
#[ignore = "takes minutes; the stage mass-enrolment of scripts/stages.py runs it"]
fn five_hundred_members_who_scan_within_a_minute_join_within_a_minute() {
    let longest = measure_enrolment(500);
    assert!(longest <= DELIVERY_TIMEOUT);
    println!("the slowest member joined after {longest:?}");
}
