//! Likes of one user on several devices.

use super::*;

/// Returns a post's author, the post, and two devices of one follower.
fn create_devices(village: &mut Village) -> (NodeIndex, Hash, [NodeIndex; 2]) {
    let (author, post_id, [phone]) = village.create_post(["Lan"]);
    let code = village.call(phone, App::create_link_code);
    let tablet = village.network.add_node(AppConfig {
        identity: IdentitySource::Link(code),
        ..AppConfig::default()
    });
    village.network.connect(tablet, village.relay);
    village.settle();
    (author, post_id, [phone, tablet])
}

fn like_post(village: &mut Village, node: NodeIndex, post_id: Hash) {
    village.publish(node, LIKES_PURPOSE, json!({"target": post_id}));
    village.settle();
}

fn unlike_post(village: &mut Village, node: NodeIndex, post_id: Hash) {
    village.call(node, |app| {
        let like_id = app.get_entry(post_id)?.own_like_id.unwrap();
        app.delete_entry(like_id)
    });
    village.settle();
}

#[track_caller]
fn assert_like_count(village: &mut Village, nodes: &[NodeIndex], post_id: Hash, expected: usize) {
    village.settle();
    for &node in nodes {
        let post = village.call(node, |app| app.get_entry(post_id));
        assert_eq!(post.like_count, expected, "{node:?}");
    }
}

#[test]
fn one_withdrawal_removes_the_likes_of_both_devices() {
    for (is_synced_first, device_index) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let mut village = Village::new();
        let (author, post_id, devices @ [phone, tablet]) = create_devices(&mut village);
        village.network.disconnect(tablet, village.relay);
        for node in devices {
            like_post(&mut village, node, post_id);
        }
        if is_synced_first {
            village.network.connect(tablet, village.relay);
            assert_like_count(&mut village, &[author, phone, tablet], post_id, 1);
        }
        unlike_post(&mut village, devices[device_index], post_id);
        if !is_synced_first {
            village.network.connect(tablet, village.relay);
        }
        assert_like_count(&mut village, &[author, phone, tablet], post_id, 0);
    }
}

#[test]
fn like_after_a_withdrawal_stays() {
    for is_offline in [true, false] {
        let mut village = Village::new();
        let (author, post_id, [phone, tablet]) = create_devices(&mut village);
        if is_offline {
            village.network.disconnect(tablet, village.relay);
        } else {
            let now_ms = village
                .call(tablet, |app| app.get_entry(post_id))
                .entry
                .timestamp;
            village.network.set_wall_clock(tablet, now_ms - 3_600_000);
        }
        like_post(&mut village, phone, post_id);
        unlike_post(&mut village, phone, post_id);
        like_post(&mut village, tablet, post_id);
        if is_offline {
            village.network.connect(tablet, village.relay);
        }
        assert_like_count(&mut village, &[author, phone, tablet], post_id, 1);
    }
}
