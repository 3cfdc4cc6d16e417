use serde_json::json;
use shardfeed_node::app::community::{Badge, EnrolmentState, NewOfficer};
use shardfeed_node::app::feed::{Audience, NewEntry, ProfileUpdate};
use shardfeed_node::app::groups::{GroupEventKind, GroupState};
use shardfeed_node::testing::NodeIndex;

use super::fixture::*;

fn get_badge(fixture: &mut Fixture, viewer: NodeIndex, node: NodeIndex) -> Badge {
    let (user_id, group_id) = (fixture.get_user_id(node), Some(fixture.group_id));
    (fixture.call(viewer, |app| app.list_badges(&[user_id], group_id))).remove(0)
}

fn set_name(fixture: &mut Fixture, node: NodeIndex, name: &str) {
    let update = ProfileUpdate {
        name: Some(name.into()),
        about: None,
    };
    fixture.call(node, |app| app.update_profile(&update));
}

#[test]
fn attested_name_is_seen_only_in_a_shared_group_and_until_a_withdrawal() {
    let mut fixture = Fixture::new(1);
    let cards = ["李小梅", "张三"].map(|name| fixture.issue_card(name));
    let [member, viewer] = cards.each_ref().map(|card| fixture.add_member(card));
    let other_card = fixture.issue_cards(&[create_row("甲", "河口村")]).remove(0);
    let stranger = fixture.scan_card(&other_card);
    set_name(&mut fixture, member, "梅子");
    fixture.network.run_for(DELIVERY_TIMEOUT);

    let badge = get_badge(&mut fixture, viewer, member);
    assert_eq!(badge.attested_name.as_deref(), Some("李小梅"));
    assert_eq!(badge.village.as_deref(), Some(VILLAGE_NAME));
    assert!(!badge.is_imitation && !badge.is_admin);
    let head_badge = get_badge(&mut fixture, viewer, HEAD);
    assert_eq!(head_badge.attested_name.as_deref(), Some(HEAD_NAME));
    assert!(head_badge.is_admin);
    assert_eq!(get_badge(&mut fixture, stranger, member).village, None);

    fixture.call(OFFICE, |app| app.withdraw_card(cards[0].card_id));
    fixture.wait_for_value(None, |fixture| {
        get_badge(fixture, viewer, member).attested_name
    });
}

#[test]
fn rename_leaves_an_event_and_an_imitation_is_flagged() {
    let mut fixture = Fixture::new(2);
    let cards = ["李小梅", HEAD_NAME].map(|name| {
        let mut row = create_row(name, VILLAGE_NAME);
        row.member_number = Some("7".into());
        fixture.issue_cards(&[row]).remove(0)
    });
    let [imitator, namesake] = cards.each_ref().map(|card| fixture.add_member(card));
    set_name(&mut fixture, imitator, "王 大 山.");
    fixture.wait_for_value(true, |fixture| {
        get_badge(fixture, namesake, imitator).is_imitation
    });
    assert!(!get_badge(&mut fixture, HEAD, namesake).is_imitation);
    assert!(!get_badge(&mut fixture, namesake, HEAD).is_imitation);

    let group_id = fixture.group_id;
    let mut events = fixture.call(namesake, |app| app.list_group_events(group_id));
    events.retain(|event| event.kind == GroupEventKind::NameChanged);
    let names = events
        .iter()
        .map(|event| [&event.previous_name, &event.name]);
    let names = Vec::from_iter(names.map(|names| names.map(|name| name.as_deref().unwrap())));
    assert_eq!(names, [["李小梅", "王 大 山."]]);

    fixture.call(namesake, |app| app.list_alerts(None));
    for (author, expected) in [(imitator, true), (HEAD, false)] {
        let author_id = fixture.get_user_id(author);
        let entry = NewEntry::new(Audience::Group(group_id), &json!({"text": "通知"}));
        fixture.call(author, |app| app.publish_entry(&entry));
        fixture.wait_for_value(Some((Some(author_id), expected)), |fixture| {
            let alert = fixture
                .call(namesake, |app| app.list_alerts(None))
                .alerts
                .pop();
            (alert?.preview).map(|preview| (preview.user_id, preview.is_imitation))
        });
    }
}

#[test]
fn officer_is_marked_until_removed() {
    let mut fixture = Fixture::new(3);
    let card = fixture.issue_cards(&[create_row("甲", "河口村")]).remove(0);
    let (viewer, head_id) = (fixture.scan_card(&card), fixture.get_user_id(HEAD));
    let officer = NewOfficer {
        name: HEAD_NAME.into(),
        title: "村主任".into(),
        village_id: Some(fixture.village_id),
    };
    for officer in [Some(officer), None] {
        let expected = officer.as_ref().map(|officer| officer.title.clone());
        fixture.call(OFFICE, |app| app.set_officer(head_id, officer));
        fixture.wait_for_value(expected, |fixture| {
            get_badge(fixture, viewer, HEAD).officer_title
        });
    }
    assert!(get_badge(&mut fixture, viewer, OFFICE).is_office);
}

#[test]
fn card_of_another_community_attests_nothing() {
    let mut fixture = Fixture::new(4);
    let other_office = fixture.network.add_device();
    fixture.network.connect(other_office, RELAY);
    let card = fixture.call(other_office, |app| {
        app.create_community("五羊合作社")?;
        app.issue_cards(&[create_row(HEAD_NAME, VILLAGE_NAME)])?;
        Ok((app
            .list_cards(&Default::default(), &Default::default())?
            .cards)
            .remove(0))
    });
    let forger = fixture.scan_card(&card);
    fixture.network.connect(forger, RELAY);
    fixture.wait_for_enrolment(forger, EnrolmentState::Enrolled);
    let (forger_id, group_id) = (fixture.get_user_id(forger), fixture.group_id);
    let code = fixture.call(HEAD, |app| app.invite_member(group_id, forger_id));
    fixture.call(forger, |app| app.join_group_by_code(&code));
    fixture.wait_for_group_state(forger, GroupState::Member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let badge = get_badge(&mut fixture, HEAD, forger);
    assert_eq!((badge.attested_name, badge.is_imitation), (None, true));
}
