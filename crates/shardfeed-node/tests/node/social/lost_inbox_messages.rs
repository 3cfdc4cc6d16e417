//! Envelopes that a relay had stored.

use std::ops::Range;

use shardfeed_core::batch::{BatchWriter, Envelope, INITIAL_PRIORITY_CEILING};
use shardfeed_core::replica::{Origin, Replica};

use rand::SeedableRng;
use shardfeed_core::{GroupId, SeededRng};
use shardfeed_node::app::groups::{NewGroup, RefusalReason};
use shardfeed_sync::link::Protocol;

use super::*;

#[test]
fn inbox_messages_are_sent_again_to_a_relay_that_lost_them() {
    let mut village = Village::new();
    let (author, post_id, []) = village.create_post([]);
    let (reader, author_id) = (village.add_user("Lan"), village.get_user_id(author));
    village.settle();
    village.network.disconnect(author, village.relay);
    let mut backup = village
        .network
        .get_store(village.relay)
        .copy_to_memory()
        .unwrap();
    backup
        .renew_incarnation(&mut SeededRng::seed_from_u64(1))
        .unwrap();
    village.call(reader, |app| app.follow_user(author_id, None));
    village.settle();
    village.reply(reader, post_id, "reply");
    village.settle();
    village.network.stop_node(village.relay);
    village.network.start_node(village.relay, backup).unwrap();
    village.network.connect(author, village.relay);
    village.settle();
    assert_eq!(village.list_notifications(author).len(), 2);
}

#[test]
fn flood_from_one_link_evicts_no_invitation_of_another() {
    let mut village = Village::new();
    let [invitee, admin, stranger] = ["Mei", "Lan", "Bo"].map(|name| village.add_user(name));
    let (invitee_id, mut group_ids) = (village.get_user_id(invitee), Vec::new());
    village.settle();
    village.network.disconnect(invitee, village.relay);
    for (inviter, count) in [(admin, 1), (stranger, 300)] {
        for _ in 0..count {
            group_ids.push(village.call(inviter, |app| {
                let group_id = app.create_group(NewGroup {
                    name: "Market".into(),
                    ..NewGroup::default()
                })?;
                app.invite_member(group_id, invitee_id).map(|_| group_id)
            }));
        }
        village.settle();
        village.network.stop_node(inviter);
        let store = village.network.stop_node(village.relay);
        village.network.start_node(village.relay, store).unwrap();
    }
    village.network.connect(invitee, village.relay);
    village.settle();
    village.call(invitee, |app| app.get_group(group_ids[0]));
}

/// Imports one envelope per link in `links` into the relay's inbox of `user_id`.
fn flood_inbox(village: &mut Village, user_id: UserId, links: Range<u64>, is_at_ceiling: bool) {
    let inbox = shardfeed_core::Topic::Inbox(user_id).into();
    for link in links {
        let mut writer = BatchWriter::default();
        writer.write_envelope(&Envelope {
            priority: INITIAL_PRIORITY_CEILING - u64::from(!is_at_ceiling) * (100_000 - link * 10),
            sealed: link.to_string().into_bytes(),
        });
        let batch = writer.into_bytes();
        village.call(village.relay, |app| {
            Ok((app.get_store()).import_batch(&inbox, &batch, Origin::Link(link))?)
        });
    }
}

/// Floods the inbox of an offline invitee after five invitations, and before them if
/// `has_earlier_flood`. Checks that all five arrive while their sender is offline.
fn check_invitations_after_flood(is_at_ceiling: bool, has_earlier_flood: bool) {
    let mut village = Village::new();
    let [invitee, admin] = ["Mei", "Lan"].map(|name| village.add_user(name));
    let invitee_id = village.get_user_id(invitee);
    village.settle();
    village.network.disconnect(invitee, village.relay);
    if has_earlier_flood {
        flood_inbox(&mut village, invitee_id, 400..1_000, is_at_ceiling);
    }
    let group_ids = [(); 5].map(|()| {
        village.call(admin, |app| {
            let group_id = app.create_group(NewGroup {
                name: "Market".into(),
                ..NewGroup::default()
            })?;
            app.invite_member(group_id, invitee_id).map(|_| group_id)
        })
    });
    village.settle();
    village.network.stop_node(admin);
    flood_inbox(&mut village, invitee_id, 1_000..1_600, is_at_ceiling);
    let store = village.network.stop_node(village.relay);
    village.network.start_node(village.relay, store).unwrap();
    village.network.connect(invitee, village.relay);
    village.settle();
    for group_id in group_ids {
        let is_listed = village.call(invitee, |app| Ok(app.get_group(group_id).is_ok()));
        assert!(is_listed, "an invitation was evicted");
    }
}

#[test]
fn flood_over_many_links_evicts_no_earlier_invitation() {
    for is_at_ceiling in [false, true] {
        check_invitations_after_flood(is_at_ceiling, false);
    }
}

#[test]
#[should_panic(expected = "an invitation was evicted")]
fn second_flood_evicts_no_invitation_that_followed_the_first() {
    for is_at_ceiling in [false, true] {
        check_invitations_after_flood(is_at_ceiling, true);
    }
}

/// Replaces the relay's invitations and inbox messages for `user_id`, apart from the early invitations.
fn evict_envelopes(village: &mut Village, user_id: UserId, flood_index: u8) {
    village.call(village.relay, |app| {
        for (tag, index) in [0, 0xff]
            .into_iter()
            .flat_map(|tag| (0..=255).map(move |index| (tag, index)))
        {
            app.get_store()
                .insert_envelope(&user_id, &[tag, index, flood_index])?;
        }
        Ok(())
    });
}

fn create_group(village: &mut Village, admin: NodeIndex) -> GroupId {
    village.call(admin, |app| {
        app.create_group(NewGroup {
            name: "Market".into(),
            ..NewGroup::default()
        })
    })
}

#[test]
fn evicted_request_and_refusal_are_sent_again() {
    let mut village = Village::new();
    let [admin, requester] = ["Mei", "Lan"].map(|name| village.add_user(name));
    let [admin_id, requester_id] = [admin, requester].map(|node| village.get_user_id(node));
    let group_id = create_group(&mut village, admin);
    let code = village.call(admin, |app| app.create_group_link(group_id));
    village.settle();
    village.network.disconnect(admin, village.relay);
    for user_id in [admin_id, requester_id] {
        evict_envelopes(&mut village, user_id, 0);
    }
    village.call(requester, |app| app.join_group_by_code(&code));
    village.network.run_for(Duration::from_secs(5));
    evict_envelopes(&mut village, admin_id, 1);
    village.network.connect(admin, village.relay);
    village.settle();
    assert_eq!(
        village
            .call(admin, |app| app.list_join_requests(group_id))
            .len(),
        1
    );

    village.network.disconnect(requester, village.relay);
    village.call(admin, |app| {
        app.dismiss_join_request(group_id, requester_id)
    });
    village.settle();
    evict_envelopes(&mut village, requester_id, 1);
    village.network.connect(requester, village.relay);
    village.network.run_for(Duration::from_secs(26 * 3600));
    let group = village.call(requester, |app| app.get_group(group_id));
    assert_eq!(group.refusal, Some(RefusalReason::Declined));
}

#[test]
fn evicted_reply_hint_and_follow_message_are_sent_again() {
    assert_evicted_inbox_messages_arrive(|_, _| {});
}

#[test]
fn evicted_inbox_messages_are_sent_again_after_a_rebuild_of_their_sender() {
    assert_evicted_inbox_messages_arrive(|network, sender| {
        network.restart_node_after_rebuild(sender).unwrap();
    });
}

/// Calls `inject_fault` with the sender between the receipt and the eviction.
fn assert_evicted_inbox_messages_arrive(inject_fault: impl FnOnce(&mut Network, NodeIndex)) {
    let mut village = Village::new();
    let (author, post_id, []) = village.create_post([]);
    let (reader, author_id) = (village.add_user("Lan"), village.get_user_id(author));
    village.network.disconnect(author, village.relay);
    village.call(reader, |app| app.follow_user(author_id, None));
    village.settle();
    village.reply(reader, post_id, "reply");
    village.settle();
    inject_fault(&mut village.network, reader);
    village.settle();
    evict_envelopes(&mut village, author_id, 0);
    village.network.connect(author, village.relay);
    village.settle();
    assert_eq!(village.list_notifications(author), []);
    village.network.run_for(Duration::from_secs(26 * 3600));
    assert_eq!(village.list_notifications(author).len(), 2);
}

#[test]
fn invitation_that_many_floods_evicted_arrives_after_its_sender_reconnects() {
    let mut village = Village::new();
    let [invitee, admin] = ["Mei", "Lan"].map(|name| village.add_user(name));
    let invitee_id = village.get_user_id(invitee);
    village.settle();
    village.network.disconnect(invitee, village.relay);
    evict_envelopes(&mut village, invitee_id, 0);
    let group_id = create_group(&mut village, admin);
    village.call(admin, |app| app.invite_member(group_id, invitee_id));
    for flood_index in 1..=12 {
        village.network.run_for(Duration::from_secs(2));
        evict_envelopes(&mut village, invitee_id, flood_index);
    }
    village.network.disconnect(admin, village.relay);
    village.settle();
    for node in [admin, invitee] {
        village.network.connect(node, village.relay);
    }
    village.settle();
    village.call(invitee, |app| app.get_group(group_id));
}

#[test]
fn invitation_that_a_flood_evicted_arrives_while_its_sender_stays_connected() {
    let mut village = Village::new();
    let [invitee, admin] = ["Mei", "Lan"].map(|name| village.add_user(name));
    let invitee_id = village.get_user_id(invitee);
    village.settle();
    village.network.disconnect(invitee, village.relay);
    evict_envelopes(&mut village, invitee_id, 0);
    let group_id = create_group(&mut village, admin);
    village.call(admin, |app| app.invite_member(group_id, invitee_id));
    village.network.run_for(Duration::from_secs(5));
    evict_envelopes(&mut village, invitee_id, 1);
    village.network.connect(invitee, village.relay);
    village.network.run_for(Duration::from_secs(40));
    village.call(invitee, |app| app.get_group(group_id));
}

#[test]
fn inviter_downloads_no_envelopes_of_other_inviters() {
    let mut village = Village::new();
    let invitee = village.add_user("Mei");
    let invitee_id = village.get_user_id(invitee);
    let inviters = [(); 24].map(|()| village.add_user("Lan"));
    let group_ids = inviters.map(|inviter| create_group(&mut village, inviter));
    village.settle();
    village.network.disconnect(invitee, village.relay);
    let count_bytes = |village: &Village| {
        let traffic = inviters.map(|inviter| village.network.get_engine(inviter).get_traffic());
        (traffic.iter().map(|traffic| traffic.bytes_received)).sum::<u64>()
    };
    let initial_bytes = count_bytes(&village);
    for (inviter, group_id) in inviters.into_iter().zip(group_ids) {
        village.call(inviter, |app| app.invite_member(group_id, invitee_id));
    }
    village.settle();
    // An envelope has over 1,024 bytes.
    let mean_bytes = (count_bytes(&village) - initial_bytes) / inviters.len() as u64;
    assert!(mean_bytes < 4_000, "an inviter received {mean_bytes} bytes");
    for inviter in inviters {
        village.network.stop_node(inviter);
    }
    village.network.connect(invitee, village.relay);
    village.settle();
    for group_id in group_ids {
        village.call(invitee, |app| app.get_group(group_id));
    }
}

#[test]
fn invitation_reaches_a_neighbour_although_the_relay_forwards_nothing() {
    let mut village = Village::new();
    let admin = village.add_user("Lan");
    let invitee = village.network.add_device();
    let invitee_id = village.get_user_id(invitee);
    let group_id = create_group(&mut village, admin);
    village.settle();
    village
        .network
        .call_engine(village.relay, |engine| {
            engine.set_message_filter(Some(Box::new(|protocol, message| {
                Vec::from_iter((protocol == Protocol::Directory).then_some(message))
            })));
            Ok(())
        })
        .unwrap();
    village.network.connect(invitee, admin);
    village.call(admin, |app| app.invite_member(group_id, invitee_id));
    village.network.run_for(Duration::from_secs(5));
    village.call(invitee, |app| app.get_group(group_id));
}
