//! Rosters under partitions, restarts and wrong clocks.

use std::time::Duration;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use shardfeed_core::group::{EpochKey, Invitation};
use shardfeed_core::replica::Replica;
use shardfeed_core::{SeededRng, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::MAX_UNREAD_COUNT;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};

#[test]
fn member_without_an_epoch_keeps_its_checkpoints_until_it_leaves() {
    let mut fixture = Fixture::new(1);
    let departed_member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let has_checkpoints = |fixture: &mut Fixture| {
        let store = fixture.network.get_store(FOUNDER);
        let state = store.load_topic_state(&Topic::Group(fixture.group_id));
        state.unwrap().is_some()
    };

    fixture.call(departed_member, App::leave_group);
    assert!((0..5_000).any(|_| {
        fixture.network.run_for(Duration::from_millis(1));
        fixture.get_view(FOUNDER).unwrap().epoch_id.is_none()
    }));
    assert!(has_checkpoints(&mut fixture));

    fixture.call(FOUNDER, App::leave_group);
    fixture.wait_for_value(false, has_checkpoints);
}

#[test]
fn excluded_member_and_relays_receive_no_ciphertext() {
    let mut fixture = Fixture::new(1);
    let [member, excluded] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    fixture.network.connect(excluded, FOUNDER);
    fixture.network.connect(excluded, member);
    fixture.send_message(excluded, "before");
    let first_epoch = fixture.assert_agreement(&[FOUNDER, member, excluded]);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.send_message(FOUNDER, "after");

    assert_ne!(fixture.assert_agreement(&[FOUNDER, member]), first_epoch);
    fixture.wait_for_texts(member, &["before", "after"]);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    assert_eq!(
        [excluded, LEFT_RELAY, RIGHT_RELAY].map(|node| fixture.count_ciphertexts(node)),
        [1, 0, 0]
    );
}

#[test]
fn invitee_excluded_before_joining_gets_only_a_notice() {
    let mut fixture = Fixture::new(2);
    let admin = fixture.add_admin(LEFT_RELAY);
    let invitee = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    fixture.send_message(FOUNDER, "history");
    let invite_code = fixture.call_with_user(admin, App::invite_member, invitee);
    fixture.call_with_user(admin, App::exclude_member, invitee);
    fixture.assert_agreement(&[FOUNDER, admin]);

    fixture.call(invitee, |app, _| app.join_group_by_code(&invite_code));
    fixture.wait_for_state(invitee, GroupState::Excluded);
    assert_eq!(fixture.count_logs(invitee), 0);
}

#[test]
fn invite_code_gives_another_user_nothing() {
    let mut fixture = Fixture::new(7);
    let [invitee, stranger] =
        [LEFT_RELAY; 2].map(|relay| fixture.add_device(relay, IdentitySource::NewUser));
    fixture.send_message(FOUNDER, "history");
    let invite_code = fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    // Provisioning opens the control channel without the check that joining makes.
    let descriptor = Invitation::parse_code(&invite_code).unwrap().descriptor;
    let key = EpochKey::generate(&mut SeededRng::seed_from_u64(7));
    fixture.call(stranger, |app, _| app.provision_group(descriptor, key));
    fixture.network.run_for(DELIVERY_TIMEOUT);

    fixture.accept_invitation(invitee);
    fixture.wait_for_texts(invitee, &["history"]);
    assert!(
        fixture
            .network
            .get_engine(stranger)
            .get_traffic()
            .circuit_count
            > 0
    );
    assert_eq!(fixture.count_logs(stranger), 0);
}

#[test]
fn group_name_is_limited_in_bytes() {
    let mut fixture = Fixture::new(8);
    let mut create_group = |name: String| {
        fixture.try_call(FOUNDER, |app, _| {
            app.create_group(NewGroup {
                name,
                ..NewGroup::default()
            })
        })
    };
    assert!(create_group("灌".repeat(85)).is_ok());
    assert_eq!(
        create_group("灌".repeat(86)).unwrap_err().to_string(),
        "name has 258 bytes, above the limit of 256"
    );
}

#[test]
fn senior_admin_wins_and_the_victim_of_the_junior_returns_after_a_lift() {
    let mut fixture = Fixture::new(3);
    let junior = fixture.add_admin(RIGHT_RELAY);
    let [victim, bystander] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, junior);
    let founder_id = fixture.get_user_id(FOUNDER);
    let refusal = fixture.try_call(junior, |app, id| app.exclude_member(id, founder_id));
    assert!(
        refusal
            .unwrap_err()
            .to_string()
            .contains("more senior admin")
    );
    fixture.call_with_user(junior, App::exclude_member, victim);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_state(victim, GroupState::Excluded);
    fixture.send_message(junior, "beyond the cut-off");
    fixture.send_message(bystander, "under a void epoch");
    fixture.end_partition();

    fixture.assert_agreement(&[FOUNDER, bystander]);
    fixture.call_with_user(FOUNDER, App::lift_suspensions, junior);
    fixture.assert_agreement(&[FOUNDER, victim, bystander]);
    fixture.wait_for_state(junior, GroupState::Excluded);
    for node in [FOUNDER, victim, bystander] {
        fixture.wait_for_texts(node, &["beyond the cut-off", "under a void epoch"]);
    }
}

#[test]
fn members_added_on_different_sides_admit_each_other() {
    let mut fixture = Fixture::new(4);
    let inviter = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    let left = fixture.add_member(LEFT_RELAY);
    let right = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(inviter, App::invite_member, right);
    fixture.accept_invitation(right);
    fixture.send_message(left, "left");
    fixture.send_message(right, "right");
    fixture.network.stop_node(FOUNDER);
    fixture.network.stop_node(inviter);
    fixture.end_partition();
    fixture.wait_for_texts(left, &["left", "right"]);
    fixture.wait_for_texts(right, &["left", "right"]);
}

#[test]
fn invitee_of_a_member_whose_invitation_became_void_gets_a_notice() {
    let mut fixture = Fixture::new(9);
    let inviter = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, inviter);
    let first = fixture.add_invitee(inviter, RIGHT_RELAY);
    let second = fixture.add_invitee(first, RIGHT_RELAY);
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER]);
    for node in [inviter, first, second] {
        fixture.wait_for_state(node, GroupState::Excluded);
    }
    fixture.call_with_user(FOUNDER, App::invite_member, second);
    fixture.assert_agreement(&[FOUNDER, second]);
}

#[test]
fn cut_off_on_another_branch_keeps_the_common_prefix_visible() {
    let mut fixture = Fixture::new(10);
    let [author, member] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.send_message(author, "common");
    fixture.start_partition();
    let snapshot = fixture.network.get_store(author).copy_to_memory().unwrap();
    fixture.send_message(author, "right");
    fixture.wait_for_texts(member, &["common", "right"]);
    fixture.network.disconnect(author, RIGHT_RELAY);
    fixture.network.stop_node(author);
    fixture.network.start_node(author, snapshot).unwrap();
    fixture.send_message(author, "left");
    fixture.network.connect(author, LEFT_RELAY);
    fixture.wait_for_texts(FOUNDER, &["common", "left"]);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.end_partition();
    for _ in 0..6000 {
        fixture.network.run_for(DELIVERY_TIMEOUT / 6000);
        assert!(fixture.list_texts(member).contains("common"));
    }
    fixture.wait_for_texts(member, &["common"]);
    fixture.wait_for_texts(FOUNDER, &["common"]);
}

#[test]
fn wrong_clocks_do_not_affect_membership() {
    const YEAR_2100_MS: u64 = 4_102_444_800_000;
    let mut fixture = Fixture::new(5);
    let member = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    for (founder_clock_ms, text) in [(YEAR_2100_MS, "first"), (0, "second")] {
        fixture.network.set_wall_clock(FOUNDER, founder_clock_ms);
        fixture
            .network
            .set_wall_clock(member, YEAR_2100_MS - founder_clock_ms);
        fixture.call_with_user(FOUNDER, App::invite_member, member);
        fixture.accept_invitation(member);
        fixture.send_message(member, text);
        fixture.assert_agreement(&[FOUNDER, member]);
        fixture.call_with_user(FOUNDER, App::exclude_member, member);
        fixture.wait_for_state(member, GroupState::Excluded);
    }
    fixture.wait_for_texts(FOUNDER, &["first", "second"]);
}

#[test]
fn departure_survives_a_crash_and_is_checked_at_doubling_intervals() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    fixture.call(member, App::leave_group);
    let store = fixture.network.crash_node(member);
    fixture.network.start_node(member, store).unwrap();
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER]);

    let count_circuits = |fixture: &Fixture| {
        fixture
            .network
            .get_engine(member)
            .get_traffic()
            .circuit_count
    };
    let circuit_count = count_circuits(&fixture);
    fixture.network.run_for(DELIVERY_TIMEOUT * 60);
    assert_eq!(count_circuits(&fixture) - circuit_count, 5);
}

/// Performs one random action of a user. Refusals are expected: most users are not admins.
fn perform_random_action(fixture: &mut Fixture, nodes: &[NodeIndex], rng: &mut SeededRng) {
    let [node, target] = [(); 2].map(|()| *nodes.choose(rng).unwrap());
    let user_id = fixture.get_user_id(target);
    let state = fixture.get_view(node).map(|group| group.state);
    let action = rng.random_range(0..12);
    tracing::info!(?node, ?state, action, ?target);
    match (state, action) {
        (Some(GroupState::Invited), 1..) => fixture.call(node, App::join_group),
        (Some(_), 0) if node != FOUNDER => fixture.call(node, App::leave_group),
        (_, 1..=3) => _ = fixture.try_call(node, |app, id| app.invite_member(id, user_id)),
        (_, 4) => _ = fixture.try_call(node, |app, id| app.appoint_admin(id, user_id)),
        (_, 5..=7) if target != FOUNDER => {
            _ = fixture.try_call(node, |app, id| app.exclude_member(id, user_id))
        }
        (_, 8) => {
            let store = fixture.network.crash_node(node);
            fixture.network.start_node(node, store).unwrap();
        }
        (Some(GroupState::Member), _) => {
            fixture.send_message(node, &rng.random::<u32>().to_string())
        }
        _ => {}
    }
    fixture
        .network
        .run_for(std::time::Duration::from_millis(rng.random_range(0..3000)));
}

fn run_random_changes(seed: u64) {
    println!("seed {seed}");
    let rng = &mut SeededRng::seed_from_u64(seed);
    let mut fixture = Fixture::new(seed);
    let mut nodes = vec![FOUNDER, fixture.add_admin(RIGHT_RELAY)];
    for relay in [LEFT_RELAY, RIGHT_RELAY] {
        nodes.extend([
            fixture.add_member(relay),
            fixture.add_device(relay, IdentitySource::NewUser),
        ]);
    }
    for step in 0..60 {
        match step % 30 {
            10 => fixture.start_partition(),
            29 => fixture.end_partition(),
            _ => perform_random_action(&mut fixture, &nodes, rng),
        }
    }
    // Former members check their removal at doubling intervals.
    fixture
        .network
        .run_for(fixture.network.get_elapsed_time() * 2);
    for &node in &nodes {
        _ = fixture.try_call(node, App::join_group);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);

    let roster = fixture.list_user_ids(FOUNDER);
    let (members, others): (Vec<_>, Vec<_>) = nodes
        .into_iter()
        .partition(|node| roster.contains(&fixture.get_user_id(*node)));
    let ciphertext_counts: Vec<_> = others
        .iter()
        .map(|node| fixture.count_ciphertexts(*node))
        .collect();
    fixture.send_message(FOUNDER, "last");
    fixture.assert_agreement(&members);
    // A user that was excluded and invited again shows its own late messages before the decision.
    let page = PageRequest::default();
    let late = (fixture.call(FOUNDER, |app, id| app.list_late_messages(id, &page))).entries;
    for &node in &members {
        let (user_id, mut expected) = (fixture.get_user_id(node), fixture.list_texts(FOUNDER));
        let own_entries = late.iter().filter(|late| late.entry.author == user_id);
        expected.extend(own_entries.map(|late| read_text(&late.entry)));
        assert_eq!(fixture.list_texts(node), expected, "{node:?}");
    }
    let entry_ids = Vec::from_iter(late.iter().map(|late| late.entry.entry_id));
    fixture.call(FOUNDER, |app, id| app.keep_late_messages(id, &entry_ids));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in members {
        assert_eq!(
            fixture.list_texts(node),
            fixture.list_texts(FOUNDER),
            "{node:?}"
        );
    }
    for (node, ciphertext_count) in others.into_iter().zip(ciphertext_counts) {
        assert_eq!(
            fixture.count_ciphertexts(node),
            ciphertext_count,
            "{node:?}"
        );
        let state = fixture.get_view(node).map(|group| group.state);
        assert_ne!(state, Some(GroupState::Member), "{node:?}");
    }
}

#[test]
fn histories_that_once_diverged_converge() {
    for seed in [8, 63, 109, 144, 175, 275, 277, 478, 499, 664, 719, 1219] {
        run_random_changes(seed);
    }
}

/// `SHARDFEED_GROUP_SEEDS=FIRST..END` selects other seeds.
#[test]
fn random_membership_changes_converge() {
    let seeds = std::env::var("SHARDFEED_GROUP_SEEDS").unwrap_or("0..10".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run_random_changes(seed);
    }
}

#[test]
fn unread_count_saturates() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    for _ in 0..=MAX_UNREAD_COUNT {
        fixture.send_message(FOUNDER, "text");
    }
    fixture.wait_for_value(MAX_UNREAD_COUNT + 1, |fixture| {
        fixture.count_ciphertexts(member)
    });
    let unread = fixture.call(member, |app, _| app.list_unread(&Default::default()));
    assert_eq!(unread.groups[0].unread_count, MAX_UNREAD_COUNT);
}
