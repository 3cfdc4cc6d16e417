//! Envelopes that a relay had stored.

use rand::SeedableRng;
use shardfeed_core::SeededRng;
use shardfeed_node::app::groups::NewGroup;

use super::*;

#[test]
fn notices_are_sent_again_to_a_relay_that_lost_them() {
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
