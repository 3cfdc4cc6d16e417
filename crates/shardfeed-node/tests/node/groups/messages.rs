//! Quotes, edits, reactions, polls, sign-up lists, recalls and announcements.

mod chat_files;
mod labels;
mod moderation;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use shardfeed_core::{Hash, SeededRng, Topic};
use shardfeed_node::app::alerts::AlertKind;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::{GroupEventKind, GroupState, GroupUpdate, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::app::messages::{MessageDetails, QuoteState};
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, ErrorKind, Result};

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

/// Publishes `content`, and waits until every connected device has it.
fn publish_content(fixture: &mut Fixture, node: NodeIndex, content: Value) -> Hash {
    let published = fixture.call(node, |app, group_id| {
        app.publish_entry(&NewEntry::new(Audience::Group(group_id), &content))
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    published.entry_id
}

fn create_poll(fixture: &mut Fixture) -> Hash {
    let content = json!({"text": "When?", "poll": {"options": ["Mon", "Tue", "Wed"]}});
    publish_content(fixture, FOUNDER, content)
}

/// Runs `operation`, and waits until every connected device has its entries.
#[track_caller]
fn run_operation(
    fixture: &mut Fixture,
    node: NodeIndex,
    operation: impl FnOnce(&mut App) -> Result<()>,
) {
    fixture.network.call(node, operation).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
}

#[track_caller]
fn get_details(fixture: &mut Fixture, node: NodeIndex, entry_id: Hash) -> MessageDetails {
    fixture.call(node, |app, _| app.get_entry(entry_id)).details
}

fn count_votes(fixture: &mut Fixture, node: NodeIndex, poll_id: Hash) -> Vec<usize> {
    let options = get_details(fixture, node, poll_id).poll.unwrap().options;
    options.iter().map(|option| option.vote_count).collect()
}

fn list_emojis(fixture: &mut Fixture, node: NodeIndex, entry_id: Hash) -> Vec<String> {
    let reactions = get_details(fixture, node, entry_id).reactions.into_iter();
    reactions.map(|reaction| reaction.emoji).collect()
}

fn get_pinned_id(fixture: &mut Fixture, node: NodeIndex) -> Option<Hash> {
    Some(
        fixture
            .call(node, App::get_announcement)?
            .message
            .entry
            .entry_id,
    )
}

fn set_pinned_id(fixture: &mut Fixture, node: NodeIndex, entry_id: Option<Hash>) {
    let group_id = fixture.group_id;
    run_operation(fixture, node, |app| {
        app.set_announcement(group_id, entry_id)
    });
}

/// Counts the group's stored entries with a payload of at least `byte_count`.
fn count_large_entries(fixture: &mut Fixture, node: NodeIndex, byte_count: usize) -> usize {
    fixture.call(node, |app, group_id| {
        let (store, mut entry_count) = (app.get_store(), 0);
        for log in store.list_topic_logs(&Topic::Group(group_id))? {
            let entries = store
                .read_entries(log.key, 1..=log.head.sequence)?
                .into_iter();
            entry_count += entries
                .filter(|entry| entry.payload.len() >= byte_count)
                .count();
        }
        Ok(entry_count)
    })
}

#[test]
fn records_from_two_devices_converge_for_any_order_of_arrival() {
    let mut fixture = Fixture::new(1);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let [left, right] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "original"}));
    let poll_id = create_poll(&mut fixture);
    fixture.start_partition();
    for (node, text, emoji, index) in [(FOUNDER, "first", "👍", 0), (laptop, "second", "🙏", 1)]
    {
        run_operation(&mut fixture, node, |app| {
            app.edit_message(message_id, text)?;
            app.set_reaction(message_id, Some(emoji))?;
            app.set_vote(poll_id, &[index])
        });
    }
    assert_eq!(count_votes(&mut fixture, left, poll_id), [1, 0, 0]);
    assert_eq!(count_votes(&mut fixture, right, poll_id), [0, 1, 0]);
    fixture.end_partition();
    let newcomer = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.restart_node_after_rebuild(right).unwrap();
    for node in [FOUNDER, laptop, left, right, newcomer] {
        let edited_text = get_details(&mut fixture, node, message_id).edited_text;
        assert_eq!(edited_text.as_deref(), Some("second"), "{node:?}");
        assert_eq!(list_emojis(&mut fixture, node, message_id), ["🙏"]);
        assert_eq!(count_votes(&mut fixture, node, poll_id), [0, 1, 0]);
    }

    fixture.network.set_wall_clock(FOUNDER, 0);
    run_operation(&mut fixture, FOUNDER, |app| {
        app.set_reaction(message_id, None)?;
        app.set_vote(poll_id, &[2])
    });
    assert!(list_emojis(&mut fixture, right, message_id).is_empty());
    assert_eq!(count_votes(&mut fixture, right, poll_id), [0, 0, 1]);
}

#[test]
fn reactions_votes_and_unknown_content_change_no_preview_and_raise_no_alert() {
    let mut fixture = Fixture::new(2);
    let member = fixture.add_member(RIGHT_RELAY);
    let poll_id = create_poll(&mut fixture);
    fixture.call(FOUNDER, |app, _| app.list_alerts(None));
    run_operation(&mut fixture, member, |app| {
        app.set_reaction(poll_id, Some("👍"))?;
        app.set_vote(poll_id, &[1])
    });
    assert_eq!(count_votes(&mut fixture, FOUNDER, poll_id), [0, 1, 0]);
    assert_eq!(fixture.call(FOUNDER, App::get_chat).unread_count, 0);
    assert_eq!(fixture.list_entries(FOUNDER).len(), 1);
    publish_content(&mut fixture, member, json!({"temperature": 21}));
    let preview = fixture.call(FOUNDER, App::get_chat).last_message.unwrap();
    assert_eq!(preview.entry.entry_id, poll_id);
    assert!(
        fixture
            .call(FOUNDER, |app, _| app.list_alerts(None))
            .alerts
            .is_empty()
    );
}

#[test]
fn reaction_and_edit_do_not_move_a_chat_with_unread_messages_up() {
    let mut fixture = Fixture::new(18);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, member, json!({"text": "original"}));
    let expected = fixture.call(FOUNDER, App::get_chat).last_activity_ms;
    run_operation(&mut fixture, member, |app| {
        app.set_reaction(message_id, Some("👍"))?;
        app.edit_message(message_id, "edited")
    });
    assert_eq!(list_emojis(&mut fixture, FOUNDER, message_id), ["👍"]);
    let chat = fixture.call(FOUNDER, App::get_chat);
    assert_eq!((chat.unread_count, chat.last_activity_ms), (1, expected));
}

#[test]
fn invalid_operations_are_refused() {
    let mut fixture = Fixture::new(3);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "original"}));
    let poll_id = create_poll(&mut fixture);
    let group_id = fixture.group_id;
    let mut assert_refused = |node, expected, operation: &dyn Fn(&mut App) -> Result<()>| {
        let error = fixture.network.call(node, operation).unwrap_err();
        assert_eq!(error.kind(), expected, "{error}");
    };
    let (forbidden, invalid) = (ErrorKind::Forbidden, ErrorKind::InvalidArgument);
    assert_refused(member, forbidden, &|app| {
        app.edit_message(message_id, "forged")
    });
    assert_refused(member, forbidden, &|app| app.recall_message(message_id));
    assert_refused(member, forbidden, &|app| {
        app.set_announcement(group_id, Some(message_id))
    });
    assert_refused(FOUNDER, invalid, &|app| app.edit_message(poll_id, "Why?"));
    assert_refused(member, invalid, &|app| {
        app.set_reaction(message_id, Some("text"))
    });
    assert_refused(member, invalid, &|app| app.set_vote(message_id, &[0]));
    assert_refused(member, invalid, &|app| app.set_sign_up(poll_id, Some("")));
    for indexes in [&[3][..], &[32], &[0, 1]] {
        assert_refused(member, invalid, &|app| app.set_vote(poll_id, indexes));
    }
}

#[test]
fn quote_follows_the_arrival_edit_hiding_and_deletion_of_its_original() {
    let mut fixture = Fixture::new(4);
    let author = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    let original_id = publish_content(&mut fixture, author, json!({"text": "original"}));
    let content = json!({"text": "answer", "reply_to": original_id});
    let answer_id = publish_content(&mut fixture, FOUNDER, content);
    let assert_quote = |fixture: &mut Fixture, state, text: Option<&str>| {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let quote = get_details(fixture, FOUNDER, answer_id).quote.unwrap();
        assert_eq!((quote.state, quote.text.as_deref()), (state, text));
    };
    assert_quote(&mut fixture, QuoteState::Missing, None);
    fixture.end_partition();
    assert_quote(&mut fixture, QuoteState::Shown, Some("original"));
    run_operation(&mut fixture, author, |app| {
        app.edit_message(original_id, "edited")
    });
    assert_quote(&mut fixture, QuoteState::Shown, Some("edited"));
    fixture.call(FOUNDER, |app, group_id| {
        app.set_message_hidden(group_id, original_id, true)
    });
    assert_quote(&mut fixture, QuoteState::Hidden, None);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_message_hidden(group_id, original_id, false)
    });
    assert_quote(&mut fixture, QuoteState::Shown, Some("edited"));
    let clock = fixture
        .call(author, |app, _| app.get_entry(original_id))
        .logical_clock;
    run_operation(&mut fixture, author, |app| app.recall_message(original_id));
    assert_quote(&mut fixture, QuoteState::Deleted, None);
    let mut events = fixture.call(FOUNDER, App::list_group_events);
    events.retain(|event| event.kind == GroupEventKind::Recalled);
    let recalls = Vec::from_iter(
        events
            .iter()
            .map(|event| (event.user_id, event.logical_clock)),
    );
    assert_eq!(recalls, [(fixture.get_user_id(author), clock)]);
}

#[test]
fn deletion_erases_earlier_and_concurrent_edits_on_every_device() {
    const TEXT_BYTES: usize = 5_000;
    let mut fixture = Fixture::new(5);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "original"}));
    let edit_message = |fixture: &mut Fixture, node, letter: &str| {
        let text = letter.repeat(TEXT_BYTES);
        run_operation(fixture, node, |app| app.edit_message(message_id, &text));
    };
    edit_message(&mut fixture, FOUNDER, "a");
    edit_message(&mut fixture, FOUNDER, "b");
    assert_eq!(count_large_entries(&mut fixture, member, TEXT_BYTES), 2);
    fixture.start_partition();
    edit_message(&mut fixture, laptop, "c");
    run_operation(&mut fixture, FOUNDER, |app| app.delete_entry(message_id));
    assert_eq!(count_large_entries(&mut fixture, FOUNDER, TEXT_BYTES), 0);
    fixture.end_partition();
    for node in [FOUNDER, laptop, member] {
        fixture.wait_for_value(0, |fixture| count_large_entries(fixture, node, TEXT_BYTES));
    }
}

#[test]
fn late_records_of_a_revoked_device_have_no_effect_even_where_they_were_shown() {
    let mut fixture = Fixture::new(6);
    let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "original"}));
    let poll_id = create_poll(&mut fixture);
    run_operation(&mut fixture, phone, |app| app.set_vote(poll_id, &[0]));
    run_operation(&mut fixture, FOUNDER, |app| {
        app.edit_message(message_id, "edited")
    });
    fixture.start_partition();
    run_operation(&mut fixture, phone, |app| {
        app.edit_message(message_id, "stolen")?;
        app.set_vote(poll_id, &[2])
    });
    set_pinned_id(&mut fixture, phone, Some(message_id));
    assert_eq!(count_votes(&mut fixture, member, poll_id), [0, 0, 1]);
    fixture.network.disconnect(phone, RIGHT_RELAY);
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER, member]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, member] {
        let edited_text = get_details(&mut fixture, node, message_id).edited_text;
        assert_eq!(edited_text.as_deref(), Some("edited"));
        assert_eq!(count_votes(&mut fixture, node, poll_id), [1, 0, 0]);
        assert_eq!(get_pinned_id(&mut fixture, node), None);
    }
}

#[test]
fn revoked_device_awaits_no_decision_on_a_late_vote() {
    let mut fixture = Fixture::new(15);
    let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.add_member(LEFT_RELAY);
    let poll_id = create_poll(&mut fixture);
    fixture.network.disconnect(phone, RIGHT_RELAY);
    revoke_device(&mut fixture, FOUNDER, phone);
    run_operation(&mut fixture, phone, |app| app.set_vote(poll_id, &[2]));
    fixture.network.connect(phone, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT * 2);
    assert_eq!(fixture.get_view(phone).unwrap().waiting_for, None);
    assert_eq!(count_votes(&mut fixture, FOUNDER, poll_id), [0, 0, 0]);
}

#[test]
fn undoing_a_revoked_devices_deletion_restores_the_edited_text() {
    let mut fixture = Fixture::new(14);
    let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let member = fixture.add_member(RIGHT_RELAY);
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "original"}));
    run_operation(&mut fixture, FOUNDER, |app| {
        app.edit_message(message_id, "edited")
    });
    fixture.start_partition();
    run_operation(&mut fixture, phone, |app| app.recall_message(message_id));
    fixture.network.disconnect(phone, RIGHT_RELAY);
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    run_operation(&mut fixture, FOUNDER, |app| {
        let late_entries = app.list_late_entries(&Default::default())?.entries;
        assert_eq!(late_entries.len(), 1, "{late_entries:?}");
        assert_eq!(late_entries[0].edited_text.as_deref(), Some("edited"));
        app.delete_late_entries(&[late_entries[0].entry.entry_id])
    });
    for node in [FOUNDER, member] {
        let [copy] = <[_; 1]>::try_from(fixture.list_entries(node)).unwrap();
        let edited_text = get_details(&mut fixture, node, copy.entry_id).edited_text;
        assert_eq!(edited_text.as_deref(), Some("edited"));
    }
}

#[test]
fn records_of_a_hidden_author_return_when_the_author_is_shown_again() {
    let mut fixture = Fixture::new(7);
    let member = fixture.add_member(RIGHT_RELAY);
    let poll_id = create_poll(&mut fixture);
    run_operation(&mut fixture, member, |app| app.set_vote(poll_id, &[1]));
    let (group_id, user_id) = (fixture.group_id, fixture.get_user_id(member));
    for (is_hidden, expected) in [(true, [0, 0, 0]), (false, [0, 1, 0])] {
        run_operation(&mut fixture, FOUNDER, |app| {
            app.set_author_hidden(group_id, user_id, is_hidden)
        });
        assert_eq!(count_votes(&mut fixture, FOUNDER, poll_id), expected);
    }
}

#[test]
fn late_vote_of_an_excluded_member_has_no_effect() {
    let mut fixture = Fixture::new(8);
    let member = fixture.add_member(RIGHT_RELAY);
    let poll_id = create_poll(&mut fixture);
    run_operation(&mut fixture, member, |app| app.set_vote(poll_id, &[0]));
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, member);
    run_operation(&mut fixture, member, |app| app.set_vote(poll_id, &[1]));
    fixture.end_partition();
    fixture.wait_for_state(member, GroupState::Excluded);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(count_votes(&mut fixture, FOUNDER, poll_id), [1, 0, 0]);
}

#[test]
fn late_records_of_an_excluded_member_have_no_effect_after_a_keep_and_a_readmission() {
    let mut fixture = Fixture::new(19);
    let member = fixture.add_member(RIGHT_RELAY);
    let price_id = publish_content(&mut fixture, member, json!({"text": "price 5"}));
    let poll_id = create_poll(&mut fixture);
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, member);
    run_operation(&mut fixture, member, |app| {
        app.edit_message(price_id, "price 50")
    });
    let late_id = publish_content(&mut fixture, member, json!({"text": "bye"}));
    run_operation(&mut fixture, member, |app| app.set_vote(poll_id, &[1]));
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(FOUNDER, |app, group_id| {
        app.keep_late_messages(group_id, &[late_id])
    });
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.accept_invitation(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, member] {
        assert_eq!(get_details(&mut fixture, node, price_id).edited_text, None);
        assert_eq!(count_votes(&mut fixture, node, poll_id), [0, 0, 0]);
    }
    run_operation(&mut fixture, member, |app| app.set_vote(poll_id, &[1]));
    assert_eq!(count_votes(&mut fixture, FOUNDER, poll_id), [0, 1, 0]);
}

#[test]
fn announcement_reaches_a_later_joiner_who_confirms_it_although_only_admins_post() {
    let mut fixture = Fixture::new(9);
    let member = fixture.add_member(LEFT_RELAY);
    let own_id = publish_content(&mut fixture, member, json!({"text": "hello"}));
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "Meet at 8"}));
    set_pinned_id(&mut fixture, FOUNDER, Some(message_id));
    fixture.start_partition();
    fixture.network.disconnect(member, LEFT_RELAY);
    let update = GroupUpdate {
        only_admins_post: Some(true),
        ..GroupUpdate::default()
    };
    fixture.call(FOUNDER, |app, group_id| app.update_group(group_id, &update));
    fixture.end_partition();
    run_operation(&mut fixture, member, |app| {
        app.edit_message(own_id, "advertisement")
    });
    fixture.network.connect(member, LEFT_RELAY);
    let newcomer = fixture.add_member(RIGHT_RELAY);
    fixture.wait_for_value(Some(message_id), |fixture| get_pinned_id(fixture, newcomer));
    run_operation(&mut fixture, newcomer, |app| {
        app.confirm_message(message_id)
    });
    assert_eq!(get_details(&mut fixture, FOUNDER, own_id).edited_text, None);
    let responses = fixture.call(FOUNDER, |app, _| app.list_responses(message_id));
    let confirmations = Vec::from_iter(responses.iter().map(|row| (row.user_id, row.is_confirmed)));
    assert_eq!(confirmations, [(fixture.get_user_id(newcomer), true)]);

    run_operation(&mut fixture, FOUNDER, |app| {
        app.edit_message(message_id, "Meet at 9")
    });
    let announcement = fixture.call(newcomer, App::get_announcement).unwrap();
    assert_eq!(
        (announcement.confirmation_count, announcement.is_confirmed),
        (0, false)
    );
    run_operation(&mut fixture, FOUNDER, |app| app.delete_entry(message_id));
    assert_eq!(get_pinned_id(&mut fixture, newcomer), None);
}

#[test]
fn pin_outlasts_the_demotion_of_its_admin_and_yields_to_a_later_one() {
    let mut fixture = Fixture::new(10);
    let admin = fixture.add_admin(RIGHT_RELAY);
    let [first_id, second_id] = ["first", "second"]
        .map(|text| publish_content(&mut fixture, FOUNDER, json!({"text": text})));
    set_pinned_id(&mut fixture, FOUNDER, Some(first_id));
    set_pinned_id(&mut fixture, admin, Some(second_id));
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::demote_admin, admin);
    assert_eq!(get_pinned_id(&mut fixture, FOUNDER), Some(second_id));
    set_pinned_id(&mut fixture, FOUNDER, None);
    let content = json!({"text": "late", "mentions_everyone": true});
    let late_id = publish_content(&mut fixture, admin, content);
    set_pinned_id(&mut fixture, admin, Some(late_id));
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, admin] {
        assert_eq!(get_pinned_id(&mut fixture, node), None);
        assert!(!get_details(&mut fixture, node, late_id).mentions_everyone);
    }
}

#[test]
fn only_an_admin_mentions_everyone() {
    let mut fixture = Fixture::new(11);
    let [member, reader] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    fixture.call(reader, |app, _| app.list_alerts(None));
    for (node, expected) in [(member, AlertKind::Message), (FOUNDER, AlertKind::Mention)] {
        publish_content(
            &mut fixture,
            node,
            json!({"text": "all", "mentions_everyone": true}),
        );
        let alerts = fixture.call(reader, |app, _| app.list_alerts(None)).alerts;
        assert_eq!(alerts[0].kind, expected);
    }
}

#[test]
fn sign_up_list_keeps_its_order_and_exports_no_formula() {
    let mut fixture = Fixture::new(12);
    let [first, second] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let content = json!({"text": "Seed order", "is_sign_up_list": true});
    let list_id = publish_content(&mut fixture, FOUNDER, content);
    fixture.network.set_wall_clock(second, 0);
    for (node, note) in [
        (FOUNDER, Some("")),
        (first, Some("1 kg")),
        (second, Some("=1+1")),
        (first, Some("两袋")),
        (FOUNDER, None),
    ] {
        run_operation(&mut fixture, node, |app| app.set_sign_up(list_id, note));
    }
    let [first_id, second_id] = [first, second].map(|node| fixture.get_user_id(node));
    let expected = format!(
        "\u{feff}\"number\",\"name\",\"user_id\",\"note\"\r\n\
         \"1\",\"\",\"{first_id}\",\"两袋\"\r\n\"2\",\"\",\"{second_id}\",\"'=1+1\"\r\n"
    );
    for node in [FOUNDER, first, second] {
        assert_eq!(
            fixture.call(node, |app, _| app.export_responses(list_id)),
            expected
        );
    }
}

#[test]
fn invitations_from_strangers_are_declined_and_blocked_together() {
    let mut fixture = Fixture::new(13);
    let member = fixture.add_member(LEFT_RELAY);
    let stranger = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let user_id = fixture.get_user_id(FOUNDER);
    for node in [member, stranger, stranger] {
        run_operation(&mut fixture, node, |app| {
            let group_id = app.create_group(NewGroup {
                name: "Offers".into(),
                members_can_invite: true,
                mirror_ids: None,
            })?;
            app.invite_member(group_id, user_id).map(drop)
        });
    }
    let list_flags = |fixture: &mut Fixture| {
        let mut chats = fixture.call(FOUNDER, |app, _| app.list_chats());
        chats.retain(|chat| chat.group.state == GroupState::Invited);
        chats.sort_by_key(|chat| chat.is_from_stranger);
        Vec::from_iter(chats.iter().map(|chat| chat.is_from_stranger))
    };
    assert_eq!(list_flags(&mut fixture), [false, true, true]);
    assert_eq!(
        fixture.call(FOUNDER, |app, _| app.block_inviting_strangers()),
        1
    );
    assert_eq!(list_flags(&mut fixture), [false]);
    let stranger_id = fixture.get_user_id(stranger);
    assert!(fixture.call(FOUNDER, |app, _| Ok(
        app.get_store().is_blocked(&stranger_id)?
    )));
}

#[test]
fn random_records_converge_across_partitions_wrong_clocks_and_rebuilds() {
    for seed in 0..4 {
        let (mut fixture, mut rng) = (Fixture::new(seed), SeededRng::seed_from_u64(seed));
        let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
        let admin = fixture.add_admin(RIGHT_RELAY);
        let nodes = [
            FOUNDER,
            laptop,
            admin,
            fixture.link_device(admin, LEFT_RELAY),
        ];
        let text_id = publish_content(&mut fixture, FOUNDER, json!({"text": "original"}));
        let list = json!({"text": "Seeds", "is_sign_up_list": true});
        let list_id = publish_content(&mut fixture, admin, list);
        let ids = [text_id, list_id, create_poll(&mut fixture)];
        fixture.network.set_wall_clock(laptop, 0);
        for _ in 0..3 {
            fixture.start_partition();
            for _ in 0..30 {
                let (node_index, index) = (rng.random_range(0..4), rng.random_range(0..3));
                let (choice, text) = (rng.random_range(0..6), ["👍", "🙏", "🎉"][index]);
                let optional_text = Some(text).filter(|_| index > 0);
                fixture.call(nodes[node_index], |app, group_id| match choice {
                    0 if node_index < 2 => app.edit_message(text_id, text),
                    0 | 1 => app.set_reaction(text_id, optional_text),
                    2 => app.set_sign_up(list_id, optional_text),
                    3 => app.set_vote(ids[2], &[index as u32]),
                    4 => app.set_announcement(group_id, Some(ids[index])),
                    _ => app.confirm_message(text_id),
                });
                (fixture.network).run_for(Duration::from_millis(rng.random_range(0..3) * 200));
            }
            fixture.end_partition();
            fixture.network.run_for(DELIVERY_TIMEOUT);
            let rebuilt = nodes[rng.random_range(0..4)];
            fixture.network.restart_node_after_rebuild(rebuilt).unwrap();
            let states = nodes.map(|node| {
                let responses = ids.map(|id| fixture.call(node, |app, _| app.list_responses(id)));
                let edited_text = get_details(&mut fixture, node, text_id).edited_text;
                (responses, edited_text, get_pinned_id(&mut fixture, node))
            });
            assert!(states[0].0.iter().any(|responses| !responses.is_empty()));
            for state in &states {
                assert_eq!(*state, states[0], "seed {seed}");
            }
        }
    }
}

#[test]
fn search_matches_the_edited_text_whether_the_edit_precedes_or_follows_indexing() {
    let mut fixture = Fixture::new(15);
    let [early, late] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "八点开会"}));
    assert!(fixture.call(early, |app, _| app.update_search_index()));
    run_operation(&mut fixture, FOUNDER, |app| {
        app.edit_message(message_id, "九点开会")
    });
    assert!(fixture.call(late, |app, _| app.update_search_index()));
    for node in [FOUNDER, early, late] {
        let match_counts = ["八点", "九点"].map(|text| {
            let (query, page) = (Default::default(), Default::default());
            (fixture
                .call(node, |app, _| app.search_entries(text, &query, &page))
                .entries)
                .len()
        });
        assert_eq!(match_counts, [0, 1], "{node:?}");
    }
}

#[test]
fn quote_shows_an_undecided_message_only_if_an_admin_keeps_it() {
    for is_kept in [true, false] {
        let mut fixture = Fixture::new(16);
        let member = fixture.add_member(RIGHT_RELAY);
        fixture.start_partition();
        fixture.call_with_user(FOUNDER, App::exclude_member, member);
        let late_id = publish_content(&mut fixture, member, json!({"text": "late"}));
        let content = json!({"text": "answer", "reply_to": late_id});
        let answer_id = publish_content(&mut fixture, FOUNDER, content);
        fixture.end_partition();
        let get_quote = |fixture: &mut Fixture| {
            let quote = get_details(fixture, FOUNDER, answer_id).quote.unwrap();
            (quote.state, quote.text)
        };
        fixture.wait_for_value((QuoteState::Hidden, None), get_quote);
        let (group_id, user_id) = (fixture.group_id, fixture.get_user_id(member));
        run_operation(&mut fixture, FOUNDER, |app| match is_kept {
            true => app.keep_late_messages(group_id, &[late_id]),
            false => app.dismiss_late_messages(group_id, user_id),
        });
        let (state, text) = get_quote(&mut fixture);
        assert_eq!(
            (state == QuoteState::Shown, text.is_some()),
            (is_kept, is_kept)
        );
    }
}

#[test]
fn records_and_quotes_span_the_groups_of_a_direct_chat() {
    let mut fixture = Fixture::new(17);
    let partner = fixture.add_member(RIGHT_RELAY);
    let group_message_id = publish_content(&mut fixture, FOUNDER, json!({"text": "elsewhere"}));
    fixture.start_partition();
    let ids = [(FOUNDER, partner), (partner, FOUNDER)].map(|(node, other)| {
        fixture.open_chat(node, other);
        let content = json!({"text": "hello", "reply_to": group_message_id});
        publish_content(&mut fixture, node, content)
    });
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for (node, own_id, other_id) in [(FOUNDER, ids[0], ids[1]), (partner, ids[1], ids[0])] {
        run_operation(&mut fixture, node, |app| {
            app.edit_message(own_id, "edited")?;
            app.set_reaction(other_id, Some("👍"))
        });
    }
    for node in [FOUNDER, partner] {
        for entry_id in ids {
            let details = get_details(&mut fixture, node, entry_id);
            assert_eq!(details.edited_text.as_deref(), Some("edited"));
            assert_eq!(details.reactions[0].user_count, 1);
            assert_eq!(details.quote.unwrap().state, QuoteState::Missing);
        }
    }
}
