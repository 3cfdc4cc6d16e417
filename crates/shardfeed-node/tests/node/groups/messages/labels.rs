//! Nicknames, remarks, profile photos and ambiguous names.

use shardfeed_node::app::feed::ProfileUpdate;
use shardfeed_node::app::messages::UserLabel;

use super::*;

const PHOTO_BYTES: usize = 2_000;

fn set_name(fixture: &mut Fixture, node: NodeIndex, name: &str) {
    let update = ProfileUpdate {
        name: Some(name.into()),
        about: None,
    };
    run_operation(fixture, node, |app| app.update_profile(&update).map(drop));
}

fn set_nickname(fixture: &mut Fixture, node: NodeIndex, nickname: Option<&str>) {
    let group_id = fixture.group_id;
    run_operation(fixture, node, |app| app.set_nickname(group_id, nickname));
}

/// Returns what `node` shows for the user of `target` in the group.
fn get_label(fixture: &mut Fixture, node: NodeIndex, target: NodeIndex) -> UserLabel {
    let user_id = fixture.get_user_id(target);
    (fixture.call(node, |app, group_id| {
        app.list_user_labels(&[user_id], Some(group_id))
    }))
    .remove(0)
}

/// Sets a photo that differs by `value`, and returns its URL.
fn set_photo(fixture: &mut Fixture, node: NodeIndex, value: Option<u8>) -> Option<String> {
    let bytes = value.map(|value| [&[0xff, 0xd8, 0xff][..], &[value; PHOTO_BYTES]].concat());
    run_operation(fixture, node, |app| app.set_profile_photo(bytes));
    let url = get_label(fixture, node, node).photo;
    assert_eq!(url.is_some(), value.is_some());
    url
}

#[test]
fn nickname_of_two_devices_converges_and_names_the_author_in_its_group_only() {
    let mut fixture = Fixture::new(1);
    set_name(&mut fixture, FOUNDER, "王建国");
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let member = fixture.add_member(RIGHT_RELAY);
    let poll_id = create_poll(&mut fixture);
    let answer_id = publish_content(
        &mut fixture,
        member,
        json!({"text": "a", "reply_to": poll_id}),
    );
    run_operation(&mut fixture, FOUNDER, |app| app.set_vote(poll_id, &[0]));
    fixture.start_partition();
    set_nickname(&mut fixture, FOUNDER, Some("老王"));
    set_nickname(&mut fixture, laptop, Some(" 三组\u{202e}老王\n"));
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.restart_node_after_rebuild(member).unwrap();
    let user_id = fixture.get_user_id(FOUNDER);
    let list_names = |fixture: &mut Fixture, node| {
        fixture.call(node, |app, group_id| {
            let member = (app.list_members(group_id)?.into_iter())
                .find(|member| member.user_id == user_id)
                .unwrap();
            Ok([
                app.get_entry(poll_id)?.author_name,
                app.get_entry(answer_id)?.details.quote.unwrap().author_name,
                app.list_responses(poll_id)?.remove(0).name,
                member.nickname.or(member.name),
            ]
            .map(Option::unwrap))
        })
    };
    for node in [FOUNDER, laptop, member] {
        assert_eq!(list_names(&mut fixture, node), ["三组老王"; 4]);
    }
    let label = fixture
        .call(member, |app, _| app.list_user_labels(&[user_id], None))
        .remove(0);
    assert_eq!(
        (label.nickname, label.name.as_deref()),
        (None, Some("王建国"))
    );
    set_nickname(&mut fixture, FOUNDER, None);
    assert_eq!(list_names(&mut fixture, member), ["王建国"; 4]);
}

#[test]
fn remark_reaches_the_own_devices_only_and_stays_out_of_shared_names() {
    let mut fixture = Fixture::new(2);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let member = fixture.add_member(RIGHT_RELAY);
    set_name(&mut fixture, member, "小兰");
    let message_id = publish_content(&mut fixture, member, json!({"text": "a"}));
    let (user_id, entry_count) = (
        fixture.get_user_id(member),
        fixture.count_ciphertexts(member),
    );
    fixture.start_partition();
    run_operation(&mut fixture, laptop, |app| {
        app.set_remark(user_id, Some("邻居"))
    });
    run_operation(&mut fixture, FOUNDER, |app| {
        app.set_remark(user_id, Some("表妹"))
    });
    fixture.end_partition();
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for (node, expected) in [
        (FOUNDER, Some("表妹")),
        (laptop, Some("表妹")),
        (tablet, Some("表妹")),
        (member, None),
    ] {
        assert_eq!(
            get_label(&mut fixture, node, member).remark.as_deref(),
            expected
        );
        let entry = fixture.call(node, |app, _| app.get_entry(message_id));
        assert_eq!(entry.author_name.as_deref(), Some("小兰"));
    }
    assert_eq!(fixture.count_ciphertexts(member), entry_count);
    run_operation(&mut fixture, tablet, |app| {
        app.set_remark(user_id, Some(" "))
    });
    assert_eq!(get_label(&mut fixture, FOUNDER, member).remark, None);
}

#[test]
fn name_is_ambiguous_only_while_another_looks_like_it() {
    let mut fixture = Fixture::new(3);
    let [first, second] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let list_flags = |fixture: &mut Fixture| {
        [first, second].map(|target| get_label(fixture, FOUNDER, target).is_ambiguous)
    };
    set_name(&mut fixture, first, "王力");
    assert_eq!(
        list_flags(&mut fixture),
        [false, true],
        "the second has no name"
    );
    set_name(&mut fixture, second, "李梅");
    assert_eq!(list_flags(&mut fixture), [false, false]);
    set_nickname(&mut fixture, second, Some("王 カ"));
    assert_eq!(list_flags(&mut fixture), [true, true]);
    let first_id = fixture.get_user_id(first);
    run_operation(&mut fixture, FOUNDER, |app| {
        app.set_remark(first_id, Some("舅舅"))
    });
    assert_eq!(list_flags(&mut fixture), [false, true]);

    let stranger = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let [stranger_id, user_id] = [stranger, FOUNDER].map(|node| fixture.get_user_id(node));
    set_name(&mut fixture, stranger, "李梅");
    let chat_id = fixture.call(stranger, |app, _| app.create_direct_group(user_id, None));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(FOUNDER, |app, _| app.join_group(chat_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for group_id in [None, Some(chat_id)] {
        let (label, badge) = fixture.call(FOUNDER, |app, _| {
            let label = app.list_user_labels(&[stranger_id], group_id)?.remove(0);
            Ok((label, app.list_badges(&[stranger_id], group_id)?.remove(0)))
        });
        assert_eq!(
            (label.name.as_deref(), label.is_ambiguous, badge.is_admin),
            (Some("李梅"), true, false)
        );
    }
}

#[test]
fn photo_reaches_a_group_with_a_message_and_is_erased_when_it_is_replaced() {
    let mut fixture = Fixture::new(4);
    let member = fixture.add_member(RIGHT_RELAY);
    let get_state = |fixture: &mut Fixture| {
        (
            get_label(fixture, member, FOUNDER).photo,
            count_large_entries(fixture, member, PHOTO_BYTES),
        )
    };
    let first_url = set_photo(&mut fixture, FOUNDER, Some(1));
    assert_eq!(get_state(&mut fixture), (None, 0));
    for text in ["a", "b"] {
        publish_content(&mut fixture, FOUNDER, json!({"text": text}));
        assert_eq!(get_state(&mut fixture), (first_url.clone(), 1));
    }
    assert_eq!(fixture.call(member, App::get_chat).unread_count, 2);
    let second_url = set_photo(&mut fixture, FOUNDER, Some(2));
    set_name(&mut fixture, FOUNDER, "阿梅");
    assert_eq!(get_state(&mut fixture), (second_url, 1));
    set_photo(&mut fixture, FOUNDER, None);
    assert_eq!(get_state(&mut fixture), (None, 0));
}

#[test]
fn message_of_a_stale_device_does_not_restore_a_replaced_photo() {
    let mut fixture = Fixture::new(5);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let member = fixture.add_member(LEFT_RELAY);
    set_photo(&mut fixture, FOUNDER, Some(1));
    fixture.start_partition();
    let expected = set_photo(&mut fixture, FOUNDER, Some(2));
    publish_content(&mut fixture, FOUNDER, json!({"text": "a"}));
    publish_content(&mut fixture, laptop, json!({"text": "b"}));
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, laptop, member] {
        assert_eq!(get_label(&mut fixture, node, FOUNDER).photo, expected);
    }
}

#[test]
fn photo_that_a_stale_device_writes_during_its_change_is_erased() {
    for (value, is_announced) in [(None, false), (Some(2), false), (Some(2), true)] {
        let mut fixture = Fixture::new(6);
        let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
        let member = fixture.add_member(LEFT_RELAY);
        set_photo(&mut fixture, FOUNDER, Some(1));
        fixture.start_partition();
        let expected = set_photo(&mut fixture, FOUNDER, value);
        if is_announced {
            publish_content(&mut fixture, FOUNDER, json!({"text": "a"}));
        }
        publish_content(&mut fixture, laptop, json!({"text": "b"}));
        fixture.end_partition();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let is_current = get_label(&mut fixture, member, FOUNDER).photo == expected;
        let entry_count = count_large_entries(&mut fixture, member, PHOTO_BYTES);
        assert_eq!(
            (is_current, entry_count),
            (true, usize::from(value.is_some())),
            "value {value:?}, is_announced {is_announced}"
        );
    }
}
