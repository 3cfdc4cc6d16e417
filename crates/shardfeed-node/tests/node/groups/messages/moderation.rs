//! Reports to the admins, and muted members.

use shardfeed_node::Reason;
use shardfeed_node::app::groups::WaitingFor;

use super::*;

fn set_muted(fixture: &mut Fixture, admin: NodeIndex, target: NodeIndex, reason: Option<&str>) {
    let (group_id, user_id) = (fixture.group_id, fixture.get_user_id(target));
    run_operation(fixture, admin, |app| {
        app.set_member_muted(group_id, user_id, reason)
    });
}

fn list_reasons(fixture: &mut Fixture, node: NodeIndex) -> Vec<String> {
    let reports = fixture.call(node, App::list_reports);
    assert_eq!(
        fixture.call(node, App::get_chat).report_count,
        reports.len()
    );
    reports.into_iter().map(|report| report.reason).collect()
}

#[test]
fn offline_report_opens_on_each_device_of_the_admins_and_on_no_other() {
    let mut fixture = Fixture::new(1);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    let admin = fixture.add_admin(LEFT_RELAY);
    let [author, reporter] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let entry_id = publish_content(&mut fixture, author, json!({"text": "cheap loans"}));
    fixture.start_partition();
    run_operation(&mut fixture, reporter, |app| {
        app.report_message(entry_id, "fraud")
    });
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.restart_node_after_rebuild(admin).unwrap();
    for node in [FOUNDER, laptop, admin] {
        assert_eq!(list_reasons(&mut fixture, node), ["fraud"], "{node:?}");
    }
    let report = fixture.call(admin, App::list_reports).remove(0);
    assert_eq!(report.reporter, fixture.get_user_id(reporter));
    assert_eq!(report.message.text.as_deref(), Some("cheap loans"));
    let error = fixture.try_call(author, App::list_reports).unwrap_err();
    assert_eq!(error.reason(), Some(Reason::NotAdmin));
    let chat = fixture.call(author, App::get_chat);
    assert_eq!((chat.report_count, chat.unread_count), (0, 0));

    // The author's device stores the record, and now passes the check of its role, but has no key.
    fixture.call_with_user(FOUNDER, App::appoint_admin, author);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(list_reasons(&mut fixture, author).is_empty());

    fixture.call(admin, |app, group_id| {
        app.close_report(group_id, report.report_id)
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, laptop, admin] {
        assert!(list_reasons(&mut fixture, node).is_empty());
    }
}

#[test]
fn reports_of_one_member_displace_none_of_another() {
    let mut fixture = Fixture::new(2);
    let [reporter, flooder] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let entry_id = publish_content(&mut fixture, flooder, json!({"text": "cheap loans"}));
    run_operation(&mut fixture, reporter, |app| {
        app.report_message(entry_id, "fraud")
    });
    run_operation(&mut fixture, flooder, |app| {
        (0..250).try_for_each(|_| app.report_message(entry_id, "noise"))
    });
    assert_eq!(
        list_reasons(&mut fixture, FOUNDER),
        [&["noise"; 10][..], &["fraud"]].concat()
    );
}

#[test]
fn muted_member_is_told_why_and_writes_again_once_any_admin_ends_the_mute() {
    let mut fixture = Fixture::new(3);
    let admin = fixture.add_admin(LEFT_RELAY);
    let member = fixture.add_member(RIGHT_RELAY);
    let laptop = fixture.link_device(member, LEFT_RELAY);
    let message_id = publish_content(&mut fixture, member, json!({"text": "before"}));
    let poll_id = create_poll(&mut fixture);
    set_muted(&mut fixture, FOUNDER, member, Some("广告"));
    let store = fixture.network.stop_node(laptop);
    fixture.network.start_node(laptop, store).unwrap();
    for node in [member, laptop] {
        let view = fixture.get_view(node).unwrap();
        assert_eq!(
            (view.can_post, view.mute_reason.as_deref()),
            (false, Some("广告"))
        );
        let entry = NewEntry::new(Audience::Group(fixture.group_id), &json!({"text": "muted"}));
        let errors = [
            fixture
                .try_call(node, |app, _| app.publish_entry(&entry))
                .unwrap_err(),
            fixture
                .try_call(node, |app, _| app.edit_message(message_id, "muted"))
                .unwrap_err(),
        ];
        assert_eq!(
            errors.map(|error| error.reason()),
            [Some(Reason::MemberMuted); 2]
        );
    }
    run_operation(&mut fixture, member, |app| app.set_vote(poll_id, &[0]));
    assert_eq!(count_votes(&mut fixture, FOUNDER, poll_id), [1, 0, 0]);
    let members = fixture.call(admin, App::list_members).into_iter();
    assert_eq!(
        Vec::from_iter(members.filter_map(|member| member.mute_reason)),
        ["广告"]
    );
    let [member_id, admin_id] = [member, admin].map(|node| fixture.get_user_id(node));
    for (node, user_id, reason) in [(member, member_id, None), (FOUNDER, admin_id, Some(""))] {
        let result = fixture.try_call(node, |app, group_id| {
            app.set_member_muted(group_id, user_id, reason)
        });
        assert_eq!(result.unwrap_err().kind(), ErrorKind::Forbidden);
    }

    set_muted(&mut fixture, admin, member, None);
    assert_eq!(fixture.get_view(laptop).unwrap().mute_reason, None);
    fixture.send_message(member, "after");
    fixture.wait_for_texts(FOUNDER, &["before", "When?", "after"]);
}

#[test]
fn message_and_edit_that_ignore_a_mute_are_stored_without_effect_until_it_ends() {
    let mut fixture = Fixture::new(4);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, member, json!({"text": "before"}));
    fixture.start_partition();
    set_muted(&mut fixture, FOUNDER, member, Some(""));
    run_operation(&mut fixture, member, |app| {
        app.edit_message(message_id, "edited")
    });
    fixture.send_message(member, "late");
    fixture.end_partition();
    let newcomer = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, newcomer] {
        fixture.wait_for_texts(node, &["before"]);
        assert_eq!(
            get_details(&mut fixture, node, message_id).edited_text,
            None
        );
    }
    set_muted(&mut fixture, FOUNDER, member, None);
    for node in [FOUNDER, newcomer, member] {
        fixture.wait_for_texts(node, &["before", "late"]);
    }
}

#[test]
fn mute_outlasts_a_departure_and_ends_with_an_appointment() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(RIGHT_RELAY);
    set_muted(&mut fixture, FOUNDER, member, Some("spam"));
    fixture.call(member, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.accept_invitation(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        fixture.get_view(member).unwrap().mute_reason.as_deref(),
        Some("spam")
    );
    fixture.call_with_user(FOUNDER, App::appoint_admin, member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    publish_content(&mut fixture, member, json!({"text": "as an admin"}));
    fixture.call_with_user(FOUNDER, App::demote_admin, member);
    let newcomer = fixture.add_member(LEFT_RELAY);
    fixture.wait_for_texts(newcomer, &["as an admin"]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(fixture.get_view(member).unwrap().can_post);
}

#[test]
fn report_keeps_its_text_after_an_edit_and_its_author_after_a_deletion() {
    for earlier_edit in [None, Some("cheaper loans")] {
        let mut fixture = Fixture::new(6);
        let [author, reporter] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
        let author_id = Some(fixture.get_user_id(author));
        let entry_id = publish_content(&mut fixture, author, json!({"text": "cheap loans"}));
        if let Some(text) = earlier_edit {
            run_operation(&mut fixture, author, |app| app.edit_message(entry_id, text));
        }
        run_operation(&mut fixture, reporter, |app| {
            app.report_message(entry_id, "fraud")
        });
        let get_report = |fixture: &mut Fixture| fixture.call(FOUNDER, App::list_reports).remove(0);
        assert!(!get_report(&mut fixture).is_edited);

        run_operation(&mut fixture, author, |app| {
            app.edit_message(entry_id, "good morning")
        });
        let report = get_report(&mut fixture);
        assert_eq!(
            report.message.text.as_deref(),
            earlier_edit.or(Some("cheap loans"))
        );
        assert!(report.is_edited);

        run_operation(&mut fixture, author, |app| app.delete_entry(entry_id));
        let message = get_report(&mut fixture).message;
        assert_eq!(
            (message.state, message.author, message.text),
            (QuoteState::Deleted, author_id, None)
        );
    }
}

#[test]
fn message_and_edit_with_a_clock_before_the_mute_have_no_effect() {
    let mut fixture = Fixture::new(7);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, member, json!({"text": "before"}));
    fixture.start_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    set_muted(&mut fixture, FOUNDER, member, Some(""));
    fixture.network.set_wall_clock(member, 0);
    run_operation(&mut fixture, member, |app| {
        app.edit_message(message_id, "edited")
    });
    fixture.send_message(member, "backdated");
    fixture.network.disconnect(member, RIGHT_RELAY);
    fixture.end_partition();
    fixture.network.connect(member, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // A new reason must not accept what the admin has stored since.
    set_muted(&mut fixture, FOUNDER, member, Some("spam"));
    assert_eq!(
        fixture.count_ciphertexts(FOUNDER),
        fixture.count_ciphertexts(member)
    );
    fixture.wait_for_texts(FOUNDER, &["before"]);
    assert_eq!(
        get_details(&mut fixture, FOUNDER, message_id).edited_text,
        None
    );
}

#[test]
fn mute_before_the_first_sync_makes_no_history_late_and_reverts_no_edit() {
    let mut fixture = Fixture::new(8);
    let member = fixture.add_member(RIGHT_RELAY);
    let user_id = fixture.get_user_id(member);
    let message_id = publish_content(&mut fixture, member, json!({"text": "before"}));
    run_operation(&mut fixture, member, |app| {
        app.edit_message(message_id, "edited")
    });
    let code = fixture.call(FOUNDER, |app, _| app.create_link_code());
    let laptop = fixture.add_device(LEFT_RELAY, IdentitySource::Link(code));
    let deadline = fixture.network.get_elapsed_time() + DELIVERY_TIMEOUT;
    while (fixture.get_view(laptop)).is_none_or(|view| view.state != GroupState::Member) {
        assert!(fixture.network.get_elapsed_time() < deadline);
        fixture.network.run_for(Duration::from_millis(1));
    }
    let waiting_for = fixture.get_view(laptop).unwrap().waiting_for;
    assert_eq!(waiting_for, Some(WaitingFor::History));
    let result = fixture.try_call(laptop, |app, group_id| {
        app.set_member_muted(group_id, user_id, Some("spam"))
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    set_muted(&mut fixture, laptop, member, Some("spam"));
    for node in [FOUNDER, laptop] {
        let edited_text = get_details(&mut fixture, node, message_id).edited_text;
        assert_eq!(
            (edited_text.as_deref(), fixture.list_late_texts(node).len()),
            (Some("edited"), 0)
        );
    }
    assert_eq!(result.unwrap_err().reason(), Some(Reason::NotSynced));
}

#[test]
#[should_panic(expected = "the mute reverted an earlier edit")]
fn mute_by_an_outdated_device_reverts_no_edit_that_members_have_shown() {
    let mut fixture = Fixture::new(9);
    let [member, reader] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let message_id = publish_content(&mut fixture, member, json!({"text": "before"}));
    fixture.start_partition();
    run_operation(&mut fixture, member, |app| {
        app.edit_message(message_id, "edited")
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let expected = Some("edited".to_owned());
    assert_eq!(
        get_details(&mut fixture, reader, message_id).edited_text,
        expected
    );
    let user_id = fixture.get_user_id(member);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_member_muted(group_id, user_id, Some("spam"))
    });
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let edited_text = get_details(&mut fixture, reader, message_id).edited_text;
    assert_eq!(edited_text, expected, "the mute reverted an earlier edit");
}
