use shardfeed_node::app::community::{CardQuery, EnrolmentState, NewOfficer};
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::{AppConfig, identity::IdentitySource};
use shardfeed_node::{App, Error, Reason};

use super::fixture::*;

#[test]
fn repeated_import_issues_only_the_missing_cards() {
    let mut fixture = Fixture::new(1);
    let mut rows = vec![create_row("王伟", "河口村"); 2];
    let cards = fixture.issue_cards(&rows);
    assert_ne!(cards[0].code, cards[1].code);
    rows.push(create_row("王伟", "河 口 村"));
    let issued = fixture.call(OFFICE, |app| {
        app.withdraw_card(cards[0].card_id)?;
        app.issue_cards(&rows)
    });
    assert_eq!((issued.issued_count, issued.existing_count), (2, 1));

    let query = CardQuery {
        village_id: Some(cards[0].village_id),
        ..CardQuery::default()
    };
    let (mut page, mut counts) = (PageRequest::default(), Vec::new());
    page.limit = Some(3);
    while counts.is_empty() || page.after.is_some() {
        let list = fixture.call(OFFICE, |app| app.list_cards(&query, &page));
        counts.push(list.cards.len());
        page.after = list.next;
    }
    assert_eq!(counts, [3, 1]);
}

#[test]
fn only_the_office_writes_records_and_a_user_has_one_community() {
    let mut fixture = Fixture::new(2);
    let card = fixture.issue_card("甲");
    let result = (fixture.network).call(HEAD, |app| app.withdraw_card(card.card_id));
    assert!(matches!(result, Err(Error::Refused(Reason::NotOffice, _))));
    let other_office = fixture.network.add_device();
    let poster = fixture.call(other_office, |app| {
        app.create_community("别的合作社")?;
        let village_id = app.add_village(VILLAGE_NAME)?;
        app.issue_poster(village_id, 5)
    });
    for node in [HEAD, OFFICE] {
        let result = (fixture.network).call(node, |app| app.enrol(poster.code.as_ref().unwrap()));
        assert!(matches!(
            result,
            Err(Error::Refused(Reason::OtherCommunity, _))
        ));
    }
}

#[test]
fn second_office_device_registers_uses_of_the_first_ones_cards() {
    let mut fixture = Fixture::new(3);
    let card = fixture.issue_card("甲");
    let laptop = fixture.link_device(OFFICE);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(OFFICE);
    let member = fixture.add_member(&card);
    let member_id = fixture.get_user_id(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(laptop, |app| app.withdraw_member(member_id));
    fixture.wait_for_group_state(member, GroupState::Excluded);
}

#[test]
fn records_of_a_revoked_office_device_count_only_up_to_its_cut_off() {
    let mut fixture = Fixture::new(4);
    let laptop = fixture.link_device(OFFICE);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let (village_id, head_id) = (fixture.village_id, fixture.get_user_id(HEAD));
    let valid_poster = fixture.call(laptop, |app| app.issue_poster(village_id, 5));
    fixture.network.run_for(DELIVERY_TIMEOUT);

    fixture.network.disconnect(OFFICE, RELAY);
    let officer = NewOfficer {
        name: "冒名".into(),
        title: "理事长".into(),
        village_id: None,
    };
    let (laptop_id, late_poster) = fixture.call(laptop, |app| {
        app.set_officer(head_id, Some(officer))?;
        Ok((app.get_device_id(), app.issue_poster(village_id, 5)?))
    });
    let count_officers = |fixture: &mut Fixture| {
        let community = fixture.call(HEAD, App::get_community).unwrap();
        community.officers.len()
    };
    fixture.wait_for_value(1, count_officers);
    fixture.call(OFFICE, |app| app.revoke_device(laptop_id));
    fixture.network.connect(OFFICE, RELAY);
    fixture.wait_for_value(0, count_officers);

    let late = fixture.scan_card(&late_poster);
    fixture.assert_not_admitted(late);
    fixture.wait_for_enrolment(late, EnrolmentState::WaitingForCommunity);
    fixture.add_member(&valid_poster);
}

#[test]
fn fork_is_flagged_and_keeps_a_withdrawal_but_no_appointment() {
    let mut fixture = Fixture::new(5);
    let card = fixture.issue_card("甲");
    let member = fixture.add_member(&card);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let snapshot = fixture.call(OFFICE, |app| Ok(app.get_store().copy_to_memory()?));
    let head_id = fixture.get_user_id(HEAD);
    let officer = NewOfficer {
        name: HEAD_NAME.into(),
        title: "村主任".into(),
        village_id: None,
    };
    fixture.call(OFFICE, |app| {
        app.set_officer(head_id, Some(officer))?;
        app.withdraw_card(card.card_id)
    });
    fixture.wait_for_enrolment(member, EnrolmentState::Withdrawn);

    fixture.network.stop_node(OFFICE);
    fixture.network.start_node(OFFICE, snapshot).unwrap();
    fixture.call(OFFICE, |app| app.add_village("河口村"));
    fixture.wait_for_value(true, |fixture| {
        fixture.call(member, App::get_community).unwrap().is_forked
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let community = fixture.call(member, App::get_community).unwrap();
    assert_eq!((community.officers.len(), community.villages.len()), (0, 1));
    fixture.wait_for_enrolment(member, EnrolmentState::Withdrawn);

    // The office goes on in a new log.
    let new_card = fixture.issue_card("乙");
    fixture.add_member(&new_card);
}

#[test]
fn recovered_office_registers_old_cards_and_a_recovered_member_stays_one() {
    let mut fixture = Fixture::new(6);
    let card = fixture.issue_card("甲");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let recover = |fixture: &mut Fixture, node| {
        let phrase = fixture.call(node, |app| app.get_recovery_phrase());
        fixture.network.stop_node(node);
        let node = fixture.network.add_node(AppConfig {
            identity: IdentitySource::Recover(phrase),
            ..AppConfig::default()
        });
        fixture.network.connect(node, RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        node
    };
    let office = recover(&mut fixture, OFFICE);
    let lost_phone = fixture.add_member(&card);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let member = recover(&mut fixture, lost_phone);
    fixture.wait_for_enrolment(member, EnrolmentState::Enrolled);
    let member_id = fixture.get_user_id(member);
    fixture.call(office, |app| app.withdraw_member(member_id));
    fixture.wait_for_enrolment(member, EnrolmentState::Withdrawn);
}
