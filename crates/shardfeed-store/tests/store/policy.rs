use shardfeed_store::{Refusal, StoragePolicy, UserList};

use crate::fixtures::*;

#[test]
fn each_limit_refuses_everyone_but_the_owner() {
    let mut store = create_store();
    insert_log(&mut store, 0, AUTHOR, "posts");
    let default = StoragePolicy::RELAY;
    let used_bytes = store.get_used_bytes().unwrap();
    for (policy, refusal, is_lifted_by_admission) in [
        (
            StoragePolicy {
                admitted_only: true,
                ..default
            },
            Refusal::NotAdmitted,
            true,
        ),
        (
            StoragePolicy {
                author_bytes_max: 100,
                ..default
            },
            Refusal::AuthorBytes(100),
            false,
        ),
        (
            StoragePolicy {
                author_log_count_max: 1,
                ..default
            },
            Refusal::AuthorLogCount(1),
            false,
        ),
        (
            StoragePolicy {
                store_bytes_max: used_bytes / 2,
                ..default
            },
            Refusal::StoreBytes(used_bytes / 2),
            false,
        ),
        (
            StoragePolicy {
                store_bytes_max: used_bytes - 1,
                ..default
            },
            Refusal::Reserved(used_bytes - 1),
            true,
        ),
    ] {
        store.set_policy(policy, None);
        store
            .set_eviction_exhausted(used_bytes > policy.store_bytes_max)
            .unwrap();
        for is_admitted in [true, false] {
            store
                .set_listed(UserList::Admitted, &AUTHOR, is_admitted)
                .unwrap();
            let expected = (!(is_admitted && is_lifted_by_admission)).then_some(refusal);
            assert_eq!(store.check_admission(&AUTHOR, true).unwrap(), expected);
        }
        store.set_policy(policy, Some(AUTHOR));
        assert_eq!(store.check_admission(&AUTHOR, true).unwrap(), None);
    }
}

#[test]
fn block_refuses_only_that_author() {
    let mut store = create_store();
    store.set_listed(UserList::Blocked, &AUTHOR, true).unwrap();
    assert_eq!(store.list_users(UserList::Blocked).unwrap(), [AUTHOR]);
    assert_eq!(
        store.check_admission(&AUTHOR, false).unwrap(),
        Some(Refusal::Blocked)
    );
    assert_eq!(store.check_admission(&OTHER_AUTHOR, true).unwrap(), None);
}
