//! Explains what this node and its peers refuse to store.

use shardfeed_node::engine::{AdmissionRefusal, RefusedTopics};

use super::Finding;

/// Describes why the closed relay at `address` does not serve this node.
pub(super) fn describe_admission_refusal(address: &str, refusal: AdmissionRefusal) -> Finding {
    let (reason, advice) = match refusal {
        AdmissionRefusal::NotMember => (
            "it does not admit the user",
            "Enrol with `shardfeed community enrol CODE`, or ask its operator to run `shardfeed storage admit USER_ID`.",
        ),
        AdmissionRefusal::WaitingForCommunity => (
            "it lacks the record of the user's card",
            "The office has to be online once.",
        ),
        AdmissionRefusal::WaitingForApproval => (
            "the user's card had been used",
            "Ask the office to approve this use.",
        ),
        AdmissionRefusal::Withdrawn => (
            "the office has withdrawn the user's card",
            "Ask the office for a new card.",
        ),
        AdmissionRefusal::DeviceRemoved => {
            ("this device was retired or revoked", "Link a new device.")
        }
    };
    let message = format!(
        "{address} takes no posts, searches or invitations from this node, because {reason}."
    );
    Finding::warning("peer_refuses_data", message, advice)
}

/// Describes what the peer at `address` refuses.
pub(super) fn check_refusing_peer(address: &str, refused: RefusedTopics) -> Option<Finding> {
    let reasons = [
        (refused.store_full, "its store is full"),
        (refused.author_quota, "an author has reached its quota"),
        (refused.not_admitted, "it does not admit the user"),
        (
            refused.mirror_full,
            "it has no room for the groups that it mirrors",
        ),
    ];
    let descriptions: Vec<_> = (reasons.iter().filter(|(count, _)| *count > 0))
        .map(|(count, reason)| format!("{count} because {reason}"))
        .collect();
    (!descriptions.is_empty()).then(|| {
        Finding::warning(
            "peer_refuses_data",
            format!("{address} refuses to store users or groups: {}.", descriptions.join(", ")),
            "Their new entries reach only devices that are online at the same time. Ask the peer's operator to run `shardfeed doctor`, or add another relay with `shardfeed peer add ADDRESS`.",
        )
    })
}

/// Describes what this node refuses, given the counts of each peer.
pub(super) fn check_local_refusals(refused: &[RefusedTopics]) -> Vec<Finding> {
    let count_peers = |get_count: fn(&RefusedTopics) -> u64| {
        Some(
            refused
                .iter()
                .filter(|topics| get_count(topics) > 0)
                .count(),
        )
        .filter(|count| *count > 0)
    };
    let store_full = count_peers(|topics| topics.store_full).map(|count| {
        Finding::error(
            "store_full",
            format!("The store has reached its limit, so this node refuses the entries of some users or groups. Peers affected: {count}."),
            "`shardfeed storage status` shows the limits, and `shardfeed storage limit` raises them.",
        )
    });
    let author_quota = count_peers(|topics| topics.author_quota).map(|count| {
        Finding::warning(
            "author_quota_reached",
            format!("This node refuses new entries of authors who have reached their quota. Peers affected: {count}."),
            "`shardfeed storage status` shows the quotas, and `shardfeed storage limit` raises them.",
        )
    });
    let not_admitted = count_peers(|topics| topics.not_admitted).map(|count| {
        Finding::warning(
            "users_refused",
            format!("This node refuses the entries of blocked or unadmitted users. Peers affected: {count}."),
            "If that is not intended, run `shardfeed storage admit USER_ID` or `shardfeed unblock USER_ID`.",
        )
    });
    let mirror_full = count_peers(|topics| topics.mirror_full).map(|count| {
        Finding::warning(
            "mirror_quota_reached",
            format!("This mirror has no room for the new messages of some groups, and only forwards them. Peers affected: {count}."),
            "Raise `mirror_quota_mib`, or the budget with `shardfeed storage limit`. With `admitted_only`, a group also needs a member whom this relay admits.",
        )
    });
    [store_full, author_quota, not_admitted, mirror_full]
        .into_iter()
        .flatten()
        .collect()
}
