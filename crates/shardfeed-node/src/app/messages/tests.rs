//! Records that the API refuses to write, and the time of a page in a large chat.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shardfeed_core::group::{CutOff, OperationBody};
use shardfeed_core::{GroupId, Hash, Topic};

use super::record::{CHAT_SUBJECT, Record, RecordKind, RecordValue};
use super::record_index::RecordIndex;
use crate::app::attachments::EntryAddress;
use crate::app::feed::{Audience, EntryOrder, NewEntry, PageRequest, ProfileUpdate, TimelineQuery};
use crate::app::groups::{GroupEventKind, NewGroup};
use crate::testing::{Network, NodeIndex};
use crate::{App, Result};

const ADMIN: NodeIndex = NodeIndex(0);
const MEMBER: NodeIndex = NodeIndex(1);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

fn create_chat() -> (Network, GroupId) {
    let mut network = Network::new(1);
    assert_eq!(
        [network.add_device(), network.add_device()],
        [ADMIN, MEMBER]
    );
    network.connect(MEMBER, ADMIN);
    let user_id = network.call(MEMBER, |app| Ok(app.get_user_id())).unwrap();
    let group = NewGroup {
        name: "Irrigation".into(),
        members_can_invite: true,
        mirror_ids: None,
    };
    let group_id = network.call(ADMIN, |app| app.create_group(group)).unwrap();
    (network.call(ADMIN, |app| app.invite_member(group_id, user_id))).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    network
        .call(MEMBER, |app| app.join_group(group_id))
        .unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    (network, group_id)
}

fn publish_contents(app: &mut App, group_id: GroupId, contents: &[Value]) -> Result<Vec<Hash>> {
    let create_entry = |content| NewEntry::new(Audience::Group(group_id), content);
    let published = app.publish_entries(&Vec::from_iter(contents.iter().map(create_entry)))?;
    Ok(published.iter().map(|entry| entry.entry_id).collect())
}

fn create_poll_content() -> Value {
    json!({"text": "When?", "poll": {"options": ["Mon", "Tue"]}})
}

#[test]
fn signed_records_without_authority_have_no_effect() {
    let (mut network, group_id) = create_chat();
    let contents = [
        json!({"text": "a"}),
        json!({"text": "b"}),
        create_poll_content(),
    ];
    let ids = (network.call(ADMIN, |app| publish_contents(app, group_id, &contents))).unwrap();
    network.call(ADMIN, |app| app.delete_entry(ids[1])).unwrap();
    let recall = RecordValue::Recall {
        logical_clock: 1,
        timestamp: 1,
    };
    for (node, subject, value) in [
        (MEMBER, ids[0], RecordValue::Edit("forged".into())),
        (MEMBER, CHAT_SUBJECT, RecordValue::Pin(Some(ids[0]))),
        (MEMBER, ids[1], recall.clone()),
        (ADMIN, ids[0], recall),
        (MEMBER, ids[2], RecordValue::Vote(0b11)),
        (ADMIN, ids[2], RecordValue::Vote(0b100)),
        (ADMIN, ids[2], RecordValue::Edit("Why?".into())),
    ] {
        let record = Record {
            subject,
            version: u64::MAX,
            value,
        };
        (network.call(node, |app| app.append_record(group_id, &record))).unwrap();
    }
    network.run_for(DELIVERY_TIMEOUT);
    let assert_no_effect = |app: &mut App| {
        let edits = RecordIndex(group_id).list_records(&app.store, RecordKind::Edit, None)?;
        assert_eq!(edits.len(), 2, "both devices' records have arrived");
        let [message, poll] = [ids[0], ids[2]].map(|id| app.get_entry(id).unwrap().details);
        assert_eq!((message.edited_text, poll.edited_text), (None, None));
        assert_eq!(poll.poll.unwrap().voter_count, 0);
        assert!(app.get_announcement(group_id)?.is_none());
        let events = app.list_group_events(group_id)?;
        assert!(
            events
                .iter()
                .all(|event| event.kind != GroupEventKind::Recalled)
        );
        Ok(())
    };
    for node in [ADMIN, MEMBER] {
        network.call(node, assert_no_effect).unwrap();
    }
}

#[test]
fn erased_vote_has_no_effect_also_where_it_was_counted() {
    let (mut network, group_id) = create_chat();
    let content = [create_poll_content()];
    let poll_id =
        (network.call(ADMIN, |app| publish_contents(app, group_id, &content))).unwrap()[0];
    network.run_for(DELIVERY_TIMEOUT);
    let assert_votes = |network: &mut Network, expected: [usize; 2]| {
        network.run_for(DELIVERY_TIMEOUT);
        for node in [ADMIN, MEMBER] {
            let entry = network.call(node, |app| app.get_entry(poll_id)).unwrap();
            let options = entry.details.poll.unwrap().options;
            assert_eq!([0, 1].map(|index| options[index].vote_count), expected);
        }
    };
    let erase_vote = |app: &mut App| {
        let votes = RecordIndex(group_id).list_records(&app.store, RecordKind::Vote, None)?;
        let address = EntryAddress {
            topic: Topic::Group(group_id),
            log_id: votes[0].log_id,
            sequence: votes[0].sequence,
        };
        app.append_tombstone(&app.get_stored_entry(address)?.unwrap())
    };
    for index in [0, 1] {
        (network.call(MEMBER, |app| app.set_vote(poll_id, &[index]))).unwrap();
    }
    assert_votes(&mut network, [0, 1]);
    for expected in [[1, 0], [0, 0]] {
        network.call(MEMBER, erase_vote).unwrap();
        assert_votes(&mut network, expected);
    }
}

#[test]
fn member_can_neither_name_another_nor_copy_or_close_a_report() {
    let (mut network, group_id) = create_chat();
    let content = [json!({"text": "a"})];
    let ids = (network.call(ADMIN, |app| publish_contents(app, group_id, &content))).unwrap();
    (network.call(ADMIN, |app| app.report_message(ids[0], "reason"))).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    let reports = network
        .call(ADMIN, |app| app.list_reports(group_id))
        .unwrap();
    let admin_id = reports[0].reporter;
    let write_records = |app: &mut App| {
        let stored = RecordIndex(group_id).list_records(&app.store, RecordKind::Report, None)?;
        app.append_record(group_id, &stored[0].record)?;
        app.set_register(group_id, reports[0].report_id, RecordValue::ReportClosure)?;
        app.set_register(
            group_id,
            Hash(admin_id.0),
            RecordValue::Nickname(Some("forged".into())),
        )?;
        app.set_register(
            group_id,
            Hash(admin_id.0),
            RecordValue::Photo(vec![0xff, 0xd8, 0xff]),
        )
    };
    network.call(MEMBER, write_records).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        network
            .call(ADMIN, |app| app.list_reports(group_id))
            .unwrap(),
        reports
    );
    for node in [ADMIN, MEMBER] {
        let label = network
            .call(node, |app| {
                app.list_user_labels(&[admin_id], Some(group_id))
            })
            .unwrap()
            .remove(0);
        assert_eq!((label.nickname, label.photo), (None, None));
    }
}

#[test]
fn muted_member_cannot_witness_its_own_message() {
    let (mut network, group_id) = create_chat();
    network.disconnect(MEMBER, ADMIN);
    let user_id = network.call(MEMBER, |app| Ok(app.get_user_id())).unwrap();
    (network.call(ADMIN, |app| {
        app.set_member_muted(group_id, user_id, Some(""))
    }))
    .unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    let entry = NewEntry::new(Audience::Group(group_id), &json!({"text": "late"}));
    let late = network
        .call(MEMBER, |app| app.publish_entry(&entry))
        .unwrap();
    network.connect(MEMBER, ADMIN);
    network.run_for(DELIVERY_TIMEOUT);
    let witness = OperationBody::Witness(vec![CutOff {
        log_id: late.log_id,
        sequence: late.sequence,
        hash: late.entry_id,
    }]);
    (network.call(MEMBER, |app| app.append_operation(group_id, witness))).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    let get_result = |app: &mut App| {
        let history = app.load_membership_history(group_id)?;
        let prefixes = history
            .roster
            .get_moderation()
            .get_witnessed_prefixes(&late.log_id);
        Ok((prefixes.len(), app.get_entry(late.entry_id).is_ok()))
    };
    assert_eq!(network.call(ADMIN, get_result).unwrap(), (1, false));
}

#[test]
fn deleting_a_chat_deletes_its_index() {
    let (mut network, group_id) = create_chat();
    let content = [json!({"text": "Seeds", "is_sign_up_list": true})];
    let ids = (network.call(MEMBER, |app| publish_contents(app, group_id, &content))).unwrap();
    (network.call(MEMBER, |app| app.set_sign_up(ids[0], Some("private note")))).unwrap();
    let count_rows = |app: &mut App| {
        Ok((RecordIndex(group_id).list_records(&app.store, RecordKind::SignUp, None)?).len())
    };
    assert_eq!(network.call(MEMBER, count_rows).unwrap(), 1);
    (network.call(MEMBER, |app| app.leave_and_delete_group(group_id))).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(network.call(MEMBER, count_rows).unwrap(), 0);
    assert_eq!(network.call(ADMIN, count_rows).unwrap(), 1);
}

/// Adds a member with a nickname and a photo who votes, reacts, confirms and quotes `message_id`, and stops its device. Returns its message.
fn add_responding_member(
    network: &mut Network,
    group_id: GroupId,
    [poll_id, announcement_id, message_id]: [Hash; 3],
) -> Result<Hash> {
    let node = network.add_device();
    network.connect(node, ADMIN);
    let user_id = network.call(node, |app| Ok(app.get_user_id()))?;
    network.call(ADMIN, |app| app.invite_member(group_id, user_id))?;
    network.run_for(Duration::from_secs(5));
    network.call(node, |app| app.join_group(group_id))?;
    network.run_for(Duration::from_secs(10));
    let ids = network.call(node, |app| {
        let name = format!("村民{}", node.0);
        app.update_profile(&ProfileUpdate {
            name: Some(name.clone()),
            about: None,
        })?;
        app.set_nickname(group_id, Some(&format!("三组{name}")))?;
        app.set_profile_photo(Some([&[0xff, 0xd8, 0xff][..], &[0; 2_000]].concat()))?;
        app.set_vote(poll_id, &[0])?;
        app.confirm_message(announcement_id)?;
        app.set_reaction(announcement_id, Some("👍"))?;
        app.set_reaction(message_id, Some("🙏"))?;
        let content = json!({"text": "收到", "reply_to": message_id});
        publish_contents(app, group_id, &[content])
    })?;
    network.run_for(Duration::from_secs(2));
    network.disconnect(node, ADMIN);
    network.stop_node(node);
    Ok(ids[0])
}

fn print_durations<T>(name: &str, mut operation: impl FnMut() -> Result<T>) {
    let mut durations = [(); 41].map(|()| {
        let start = Instant::now();
        operation().unwrap();
        start.elapsed()
    });
    durations.sort();
    let [min, median, max] = [0, 20, 40].map(|index| durations[index]);
    println!("{name}: min {min:.1?}, median {median:.1?}, max {max:.1?}");
}

#[test]
#[ignore = "a measurement of several minutes; run it with --run-ignored all --no-capture"]
fn measure_the_calls_of_a_large_chat() -> Result<()> {
    let member_count = std::env::var("MEMBER_COUNT").map_or(1_000, |text| text.parse().unwrap());
    let (mut network, group_id) = create_chat();
    network.disconnect(MEMBER, ADMIN);
    let contents = [create_poll_content(), json!({"text": "明天停水"})];
    let ids = network.call(ADMIN, |app| publish_contents(app, group_id, &contents))?;
    network.call(ADMIN, |app| app.set_announcement(group_id, Some(ids[1])))?;
    let mut last_id = ids[0];
    for index in 0..member_count {
        last_id = add_responding_member(&mut network, group_id, [ids[0], ids[1], last_id])?;
        if index % 100 == 0 {
            println!("{index} members have joined");
        }
    }
    for batch in 0..100 {
        let create_content = |index| json!({"text": format!("第 {batch} 批 {index}")});
        let contents = Vec::from_iter((0..1_000).map(create_content));
        network.call(ADMIN, |app| publish_contents(app, group_id, &contents))?;
    }
    network.call(ADMIN, |app| {
        while !app.update_search_index()? {}
        let poll = app.get_entry(ids[0])?.details.poll.unwrap();
        assert_eq!(poll.voter_count, member_count);
        let page = PageRequest {
            limit: Some(30),
            after: None,
        };
        for (name, order) in [
            ("30 plain messages", EntryOrder::Newest),
            (
                "the poll, the announcement and 28 quotes",
                EntryOrder::Oldest,
            ),
        ] {
            let query = TimelineQuery {
                group_id: Some(group_id),
                order: Some(order),
                ..TimelineQuery::default()
            };
            print_durations(name, || app.list_timeline(&query, &page));
        }
        let members = app.list_members(group_id)?;
        let user_ids = Vec::from_iter(members.iter().take(30).map(|member| member.user_id));
        print_durations("30 labels", || {
            app.list_user_labels(&user_ids, Some(group_id))
        });
        print_durations("30 labels without a group", || {
            app.list_user_labels(&user_ids, None)
        });
        print_durations("list_members", || app.list_members(group_id));
        print_durations("get_announcement", || app.get_announcement(group_id));
        print_durations("get_chat", || app.get_chat(group_id));
        print_durations("list_group_events", || app.list_group_events(group_id));
        print_durations("list_responses", || app.list_responses(ids[0]));
        Ok(())
    })
}
