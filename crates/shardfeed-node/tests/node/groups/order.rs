//! The order of a chat under wrong clocks.

use std::time::Duration;

use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};

const NOW_MS: u64 = 1_800_000_000_000;
const YEAR_MS: u64 = 365 * 86_400_000;

#[track_caller]
fn assert_order(fixture: &mut Fixture, nodes: &[NodeIndex], expected: &[&str]) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for &node in nodes {
        let texts: Vec<_> = fixture.list_entries(node).iter().map(read_text).collect();
        assert_eq!(texts, expected, "{node:?}");
    }
}

#[test]
fn answers_follow_their_questions_under_any_clock() {
    for clock_ms in [
        NOW_MS + 30_000,
        NOW_MS - 30_000,
        NOW_MS + YEAR_MS,
        NOW_MS - YEAR_MS,
        0,
    ] {
        let mut fixture = Fixture::new(1);
        let skewed = fixture.add_member(RIGHT_RELAY);
        fixture.network.set_wall_clock(FOUNDER, NOW_MS);
        fixture.network.set_wall_clock(skewed, clock_ms);
        let texts = ["1", "2", "3", "4", "5", "6"];
        for (index, text) in texts.iter().enumerate() {
            let [author, reader] = [0, 1].map(|offset| [skewed, FOUNDER][(index + offset) % 2]);
            fixture.send_message(author, text);
            fixture.wait_for_texts(reader, &texts[..=index]);
        }
        let newcomer = fixture.add_member(LEFT_RELAY);
        assert_order(&mut fixture, &[FOUNDER, skewed, newcomer], &texts);
    }
}

#[test]
fn concurrent_messages_are_ordered_by_time_after_one_from_the_future() {
    let mut fixture = Fixture::new(2);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.network.set_wall_clock(member, NOW_MS + YEAR_MS);
    fixture.send_message(member, "ahead");
    for node in [FOUNDER, member] {
        fixture.network.set_wall_clock(node, NOW_MS);
    }
    fixture.start_partition();
    for (node, text) in [
        (member, "1"),
        (member, "2"),
        (member, "3"),
        (FOUNDER, "4"),
        (member, "5"),
    ] {
        fixture.send_message(node, text);
        fixture.network.run_for(Duration::from_secs(1));
    }
    fixture.end_partition();
    assert_order(
        &mut fixture,
        &[FOUNDER, member],
        &["ahead", "1", "2", "3", "4", "5"],
    );
}
