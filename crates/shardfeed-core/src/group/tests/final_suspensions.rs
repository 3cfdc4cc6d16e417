//! An invitation that follows a suspension makes it final.

use super::*;

/// Returns a group in which the admin 2 and the member 4 are suspended, because the founder removed
/// the admin 1 while `excluder` excluded them. User 7 is a concurrent appointee of that admin, and
/// user 3 the most junior admin.
fn suspend_two_users(excluder: u8) -> View {
    let (mut view, mut stale) = create_partition(5, &[1]);
    stale.add_user(1, 7);
    stale.appoint_admin(1, 7);
    view.remove_user(FOUNDER, 1);
    for admin in [2, 3] {
        view.appoint_admin(FOUNDER, admin);
    }
    for user in [2, 4] {
        stale.remove_user(excluder, user);
    }
    view.merge_view(&stale);
    assert_eq!(view.list_suspended_users(), [2, 4]);
    view
}

#[test]
fn lifting_restores_no_admission_of_a_user_that_was_invited_again() {
    for (excluder, version) in [(1, 3), (7, 3), (1, 2), (7, 2)] {
        let mut founder = suspend_two_users(excluder);
        let mut junior = founder.clone();
        junior.add_user(3, 2);
        junior.remove_user(3, 2);
        founder.version = Some(version);
        founder.lift_suspensions(FOUNDER, 1);
        founder.merge_view(&junior);
        let expected: &[u8] = if version == 2 {
            &[0, 2, 3, 4]
        } else {
            &[0, 3, 4]
        };
        assert_eq!(
            founder.list_users(Role::Member),
            expected,
            "excluder {excluder}"
        );
        assert_eq!(founder.list_suspended_users(), [0_u8; 0]);
    }
}

#[test]
fn lifting_keeps_the_record_of_a_suspension_that_an_invitation_follows() {
    for is_invited in [false, true] {
        let mut view = View::create_group(3, &[1]);
        let [excluder, target] = [1, 2].map(|user| view.get_author(user));
        view.remove_user(FOUNDER, 1);
        view.remove_user(2, 2);
        view.operations.last_mut().unwrap().excluder = Some(excluder);
        if is_invited {
            view.add_user(FOUNDER, 2);
        }
        view.lift_suspensions(FOUNDER, 1);
        assert_eq!(
            view.compute_roster().is_removed(&target.membership),
            is_invited
        );
    }
}

#[test]
fn invitation_after_a_lifting_revives_no_suspension() {
    let mut view = suspend_two_users(1);
    let (mut recorder, membership) = (view.clone(), view.get_author(4).membership);
    view.lift_suspensions(FOUNDER, 1);
    view.remove_user(4, 4);
    view.add_user(FOUNDER, 4);
    let record = Change::Admit {
        inviter: view.get_author(FOUNDER),
        membership: view.get_author(4).membership,
        role: Role::Member,
    };
    recorder.append_change(recorder.get_author(3), record);
    view.merge_view(&recorder);
    assert!(!view.compute_roster().is_excluded(&membership));
}

#[test]
fn invitation_without_authority_makes_no_suspension_final() {
    // The removed admin, its appointee and the suspended member.
    for inviter in [1, 7, 4] {
        let mut view = suspend_two_users(1);
        let (mut founder, membership) = (view.clone(), view.get_author(4).membership);
        view.add_user(inviter, 4);
        founder.lift_suspensions(FOUNDER, 1);
        view.merge_view(&founder);
        assert!(!view.compute_roster().is_removed(&membership));
    }
}
