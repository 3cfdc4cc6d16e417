//! Which topics to evict, and which evicted ones to store again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use shardfeed_core::{Topic, UserId};

use crate::Result;

/// The number of topics after which a plan ends, which bounds the time of one step.
const PLAN_TOPIC_COUNT_MAX: usize = 256;

/// The data of a user with a lower priority is evicted first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    pub(super) is_admitted: bool,
    pub(super) is_followed: bool,
}

/// The size of everything of a user, or of one topic.
#[derive(Debug, Clone, Copy)]
pub(super) struct Usage<T> {
    pub(super) owner: T,
    pub(super) priority: Priority,
    pub(super) byte_count: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Candidate {
    /// The size is an upper bound for each of the user's topics.
    Unmeasured(UserId),
    Measured(Topic),
}

/// Selects topics that free `excess_bytes`: the lowest priority first, and within it the largest.
/// Admitted users never give way to the data of others that cannot be evicted.
pub(super) fn select_evictions(
    users: &[Usage<UserId>],
    excess_bytes: u64,
    mut measure_topics: impl FnMut(UserId) -> Result<Vec<(Topic, u64)>>,
) -> Result<Vec<Usage<Topic>>> {
    let mut candidates = BinaryHeap::from_iter(users.iter().map(|user| {
        let candidate = Candidate::Unmeasured(user.owner);
        (Reverse(user.priority), user.byte_count, candidate)
    }));
    let unadmitted_bytes = sum_bytes(users, |priority| !priority.is_admitted);
    let (mut selected, mut selected_bytes, mut required_bytes) = (Vec::new(), 0, excess_bytes);
    let mut has_reached_admitted = false;
    while let Some((Reverse(priority), byte_count, candidate)) = candidates.pop() {
        if priority.is_admitted && !std::mem::replace(&mut has_reached_admitted, true) {
            required_bytes =
                excess_bytes.min(selected_bytes + excess_bytes.saturating_sub(unadmitted_bytes));
        }
        if selected_bytes >= required_bytes || selected.len() == PLAN_TOPIC_COUNT_MAX {
            break;
        }
        match candidate {
            Candidate::Unmeasured(user_id) => {
                let topics = measure_topics(user_id)?.into_iter();
                candidates.extend(topics.filter(|(_, byte_count)| *byte_count > 0).map(
                    |(topic, byte_count)| {
                        (Reverse(priority), byte_count, Candidate::Measured(topic))
                    },
                ));
            }
            Candidate::Measured(owner) => {
                selected_bytes += byte_count;
                selected.push(Usage {
                    owner,
                    priority,
                    byte_count,
                });
            }
        }
    }
    // A topic that would be restored at once is not evicted.
    let mut surplus_bytes = selected_bytes.saturating_sub(required_bytes);
    selected.reverse();
    selected.retain(|topic| !reserve_space(&mut surplus_bytes, topic.byte_count));
    selected.reverse();
    Ok(selected)
}

/// Selects the `evicted` topics that fit into `free_bytes` and the space of those `users` who have
/// a lower priority: the highest priority first, and within it the smallest.
pub(super) fn select_restorations(
    mut evicted: Vec<Usage<Topic>>,
    users: &[Usage<UserId>],
    free_bytes: u64,
) -> Vec<Topic> {
    evicted.sort_by_key(|topic| (Reverse(topic.priority), topic.byte_count));
    let (mut selected, mut reserved_bytes) = (Vec::new(), 0);
    for topics in evicted.chunk_by(|left, right| left.priority == right.priority) {
        let lower_bytes = sum_bytes(users, |priority| priority < topics[0].priority);
        let initial_bytes = free_bytes
            .saturating_add(lower_bytes)
            .saturating_sub(reserved_bytes);
        let mut available_bytes = initial_bytes;
        let fitting =
            (topics.iter()).filter(|topic| reserve_space(&mut available_bytes, topic.byte_count));
        selected.extend(fitting.map(|topic| topic.owner));
        reserved_bytes += initial_bytes - available_bytes;
    }
    selected
}

/// Subtracts the space for a topic from `free_bytes` if it fits. The added quarter covers indexes
/// and growth, so that the topic is not evicted again at once.
fn reserve_space(free_bytes: &mut u64, topic_bytes: u64) -> bool {
    let remaining_bytes = free_bytes.checked_sub(topic_bytes + topic_bytes / 4);
    *free_bytes = remaining_bytes.unwrap_or(*free_bytes);
    remaining_bytes.is_some()
}

fn sum_bytes(users: &[Usage<UserId>], is_counted: impl Fn(Priority) -> bool) -> u64 {
    let counted = users.iter().filter(|user| is_counted(user.priority));
    counted.map(|user| user.byte_count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_admitted_user_is_not_evicted_for_what_remains_of_unadmitted_ones() {
        let [stranger, member] = [false, true].map(|is_admitted| Usage {
            owner: UserId([is_admitted.into(); 32]),
            priority: Priority {
                is_admitted,
                is_followed: false,
            },
            byte_count: 1_000,
        });
        for (excess_bytes, expected_count) in [(1_000, 0), (1_001, 1)] {
            let selected = select_evictions(&[stranger, member], excess_bytes, |user_id| {
                let byte_count = if user_id == member.owner { 1_000 } else { 0 };
                Ok(vec![(Topic::User(user_id), byte_count)])
            });
            assert_eq!(selected.unwrap().len(), expected_count);
        }
    }
}
