//! What becomes of operations beyond a cut-off.

use super::*;

#[test]
fn exclusion_outlasts_every_stale_removal_of_its_author() {
    let removals: [fn(&mut View); 4] = [
        |view| view.remove_user(FOUNDER, 1),
        |view| view.demote_admin(FOUNDER, 1),
        |view| {
            let phone = view.get_author(1);
            view.revoke_device(get_other_device(phone, 9), phone, 0);
        },
        |view| {
            let phone = view.get_author(1);
            let (membership, cut_offs) = (phone.membership, Vec::new());
            view.append_change(
                get_other_device(phone, 9),
                Change::Remove {
                    membership,
                    cut_offs,
                },
            );
        },
    ];
    for remove_author in removals {
        let (mut stale, mut informed) = create_partition(3, &[1]);
        remove_author(&mut stale);
        let stale_epoch = stale.start_epoch(FOUNDER);
        informed.remove_user(1, 2);
        stale.merge_view(&informed);
        assert_eq!(stale.list_suspended_users(), [2]);
        assert!(
            !stale
                .compute_roster()
                .get_safe_epochs()
                .contains(&stale_epoch)
        );

        let mut confirmed = stale.clone();
        confirmed.remove_user(FOUNDER, 2);
        assert_eq!(confirmed.list_suspended_users(), [0_u8; 0]);
        confirmed.lift_suspensions(FOUNDER, 1);
        assert!(!confirmed.list_users(Role::Member).contains(&2));
        stale.lift_suspensions(FOUNDER, 1);
        assert!(stale.list_users(Role::Member).contains(&2));
    }
}

#[test]
fn one_lift_covers_later_suspensions_and_those_of_appointees() {
    let (mut honest, mut backdated) = create_partition(5, &[1]);
    honest.remove_user(FOUNDER, 1);
    backdated.remove_user(1, 2);
    backdated.add_user(1, 7);
    backdated.appoint_admin(1, 7);
    backdated.remove_user(7, 3);
    honest.merge_view(&backdated);
    let roster = honest.compute_roster();
    let changes = roster
        .iter_suspensions()
        .chain(roster.iter_void_additions());
    let changes: Vec<_> = changes
        .map(|change| (change.membership.user_id.0[0], change.author.0[0]))
        .collect();
    assert_eq!(changes, [(2, 1), (3, 1), (7, 1)]);

    honest.lift_suspensions(FOUNDER, 1);
    backdated.remove_user(7, 4);
    honest.merge_view(&backdated);
    assert_eq!(honest.list_users(Role::Member), [0, 2, 3, 4]);
    assert_eq!(honest.compute_roster().iter_void_additions().count(), 0);
}

#[test]
fn suspended_admin_neither_lifts_its_suspension_nor_adds_anyone() {
    let (mut stale, mut informed) = create_partition(3, &[1, 2]);
    stale.remove_user(FOUNDER, 1);
    informed.remove_user(1, 2);
    stale.add_user(2, 7);
    stale.appoint_admin(2, 7);
    for author in [2, 7] {
        stale.lift_suspensions(author, 1);
    }
    stale.merge_view(&informed);
    assert_eq!(stale.list_users(Role::Member), [0]);
}

#[test]
fn suspension_cannot_void_the_remover_of_its_author() {
    let mut honest = View::create_group(2, &[]);
    honest.add_user(1, 2);
    honest.add_user(FOUNDER, 3);
    for admin in [2, 3] {
        honest.appoint_admin(FOUNDER, admin);
    }
    let mut backdated = honest.clone();
    honest.remove_user(2, 3);
    let (membership, cut_offs) = (get_user_id(1).into(), Vec::new());
    backdated.append_change(
        backdated.get_author(3),
        Change::Remove {
            membership,
            cut_offs,
        },
    );
    honest.merge_view(&backdated);
    assert_eq!(honest.list_users(Role::Member), [0, 2]);
    assert_eq!(honest.list_suspended_users(), [1]);
}

#[test]
fn revocation_outlasts_the_exclusion_of_the_member_that_copied_it() {
    let (mut stale, mut informed) = create_partition(3, &[]);
    let phone = informed.get_author(2);
    stale.remove_user(FOUNDER, 1);
    informed.revoke_device(get_other_device(phone, 9), phone, 0);
    let revocation = informed.operations.pop().unwrap().change;
    informed.append_change(informed.get_author(1), revocation);
    stale.merge_view(&informed);
    assert!(!stale.compute_roster().may_hold_keys(&phone));
}

#[test]
fn each_removal_allows_a_device_two_witnesses() {
    let mut view = View::create_group(4, &[]);
    let log_id = LogId([1; 32]);
    let append_witness = |view: &mut View, sequence| {
        let prefix = CutOff {
            log_id,
            sequence,
            hash: Hash::default(),
        };
        view.append_change(view.get_author(1), Change::Witness(vec![prefix]));
        view.compute_roster()
            .get_moderation()
            .get_witnessed_prefixes(&log_id)
            .len()
    };
    view.remove_user(FOUNDER, 2);
    assert_eq!(
        [1, 2, 3].map(|sequence| append_witness(&mut view, sequence)),
        [1, 2, 2]
    );
    view.remove_user(FOUNDER, 3);
    assert_eq!(
        [4, 5].map(|sequence| append_witness(&mut view, sequence)),
        [4, 4]
    );
}

#[test]
fn demoted_admin_keeps_a_members_rights_and_can_be_appointed_again() {
    let mut view = View::create_group(4, &[1, 2]);
    view.demote_admin(2, 1);
    assert_eq!(view.list_users(Role::Admin), [0, 1, 2]);
    view.demote_admin(FOUNDER, 1);
    view.remove_user(1, 3);
    view.add_user(1, 4);
    assert_eq!(view.list_users(Role::Admin), [0, 2]);
    assert_eq!(view.list_users(Role::Member), [0, 1, 2, 3, 4]);
    view.appoint_admin(FOUNDER, 1);
    view.remove_user(1, 2);
    view.remove_user(1, 3);
    assert_eq!(view.list_users(Role::Member), [0, 1, 2, 4]);
}

#[test]
fn decisions_on_late_messages_use_up_no_witness() {
    let mut view = View::create_group(4, &[]);
    let log_id = LogId([1; 32]);
    let (admin, member) = (view.get_author(FOUNDER), view.get_author(1));
    view.remove_user(FOUNDER, 2);
    for sequence in 1..=3 {
        let prefixes = vec![CutOff {
            log_id,
            sequence,
            hash: Hash::default(),
        }];
        let action = Change::Administer(AdminAction::KeepMessages(prefixes.clone()));
        view.append_change(admin, action.clone());
        view.append_change(member, action);
        view.append_change(member, Change::KeepOwnMessages(prefixes));
    }
    let roster = view.compute_roster();
    let moderation = roster.get_moderation();
    let prefixes = moderation.get_witnessed_prefixes(&log_id).iter();
    assert_eq!(
        Vec::from_iter(prefixes.map(|prefix| (prefix.witness, prefix.requires_own_log))),
        [(admin, false), (member, true)].repeat(3)
    );
    assert!(moderation.may_witness(&admin) && moderation.may_witness(&member));
}
