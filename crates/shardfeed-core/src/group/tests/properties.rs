//! Properties that hold for any operations, arrival order or input.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use proptest::prelude::*;

use super::*;

pub(super) const USER_COUNT: u8 = 6;

/// Lets each user act on its own view, and sometimes merge another user's.
pub(super) fn run_steps(steps: &[(u8, u8, u8)]) -> Vec<View> {
    let mut views = vec![View::create_group(4, &[1, 2]); USER_COUNT.into()];
    steps.iter().for_each(|step| run_step(&mut views, *step));
    views
}

pub(super) fn run_step(views: &mut [View], (action, author, target): (u8, u8, u8)) {
    let other = views[usize::from(target)].clone();
    let view = &mut views[usize::from(author)];
    match action {
        0 => view.add_user(author, target),
        1 => view.appoint_admin(author, target),
        2 | 3 => view.remove_user(author, target),
        4 => _ = view.start_epoch(author),
        8 => view.lift_suspensions(author, target),
        9 => view.demote_admin(author, target),
        _ => view.merge_view(&other),
    }
}

pub(super) fn merge_views<'a>(views: impl Iterator<Item = &'a View>) -> View {
    let mut merged = View::default();
    views.for_each(|view| merged.merge_view(view));
    merged
}

#[test]
fn removal_by_a_retroactive_successor_applies_its_cut_offs() {
    let steps = [
        (2, 0, 1),
        (0, 0, 2),
        (2, 2, 2),
        (4, 1, 3),
        (5, 1, 0),
        (5, 1, 2),
        (5, 3, 1),
        (2, 3, 2),
        (0, 1, 0),
        (2, 0, 0),
    ];
    let mut view = merge_views(run_steps(&steps).iter());
    assert_eq!(view.list_users(Role::Member), [3]);
    let epoch_id = view.start_epoch(2);
    assert!(!view.compute_roster().get_safe_epochs().contains(&epoch_id));
}

#[test]
fn exclusion_in_knowledge_of_a_late_restriction_voids_no_operation() {
    let demotion: &[_] = &[(9, 1, 2), (9, 0, 1), (5, 2, 1), (2, 2, 1)];
    let suspension: &[_] = &[(2, 1, 2), (5, 2, 1), (2, 0, 1), (2, 2, 3)];
    for (steps, target) in [(demotion, 1), (suspension, 3)] {
        let mut view = merge_views(run_steps(steps).iter());
        view.add_user(target, 4);
        assert!(view.list_users(Role::Member).contains(&4));
    }
}

/// The additions of the founder only set the replay order: appointment, demotion, exclusion.
#[test]
fn exclusion_without_authority_in_its_past_is_void_after_a_concurrent_demotion() {
    let (target, target_membership) = (4, Membership::from(get_user_id(4)));
    for knows_appointment in [false, true] {
        let mut views = run_steps(&[(1, 1, 3)]);
        let merge = knows_appointment.then_some((5, 3, 1));
        let steps = [
            (0, 3, 0),
            (0, 3, 0),
            (0, 0, 0),
            (0, 0, 0),
            (9, 0, 3),
            (2, 3, target),
        ];
        (merge.into_iter().chain(steps)).for_each(|step| run_step(&mut views, step));
        let is_excluded = |authors: &[usize]| {
            let merged = merge_views(authors.iter().map(|author| &views[*author]));
            merged.compute_roster().is_removed(&target_membership)
        };
        assert_eq!(is_excluded(&[3]), knows_appointment);
        assert!(is_excluded(&[1, 3]));
        assert_eq!(is_excluded(&[0, 1, 3]), knows_appointment);
    }
}

/// A junior admin excludes a senior one, which only a concurrent demotion makes valid.
#[test]
fn exclusion_after_a_removal_without_authority_becomes_a_suspension() {
    for (version, expected_users) in [(3, vec![3]), (2, vec![])] {
        let mut views = run_steps(&[(9, 0, 1), (0, 2, 0), (2, 2, 1), (5, 1, 2)]);
        views[1].version = Some(version);
        views[1].remove_user(1, 3);
        assert_eq!(
            merge_views(views.iter()).list_suspended_users(),
            expected_users
        );
    }
}

fn generate_steps() -> impl Strategy<Value = Vec<(u8, u8, u8)>> {
    prop::collection::vec((0..11_u8, 0..USER_COUNT, 0..USER_COUNT), 0..40)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn roster_is_independent_of_arrival_order(steps in generate_steps()) {
        let views = run_steps(&steps);
        prop_assert_eq!(merge_views(views.iter()).compute_roster(), merge_views(views.iter().rev()).compute_roster());
    }

    #[test]
    fn group_with_a_member_has_an_admin(steps in generate_steps()) {
        let merged = merge_views(run_steps(&steps).iter());
        prop_assert_eq!(merged.list_users(Role::Admin).is_empty(), merged.list_users(Role::Member).is_empty());
    }

    #[test]
    fn any_member_can_start_a_safe_epoch_without_changing_the_roster(steps in generate_steps()) {
        let merged = merge_views(run_steps(&steps).iter());
        for user in 0..USER_COUNT {
            let mut view = merged.clone();
            let epoch_id = view.start_epoch(user);
            let members = merged.list_users(Role::Member);
            prop_assert_eq!(view.compute_roster().get_safe_epochs().contains(&epoch_id), members.contains(&user));
            prop_assert_eq!(view.list_users(Role::Member), members);
        }
    }

    /// A view gives the keys of all its epochs to every user on its roster. A user may hold a safe
    /// epoch only from a view whose further operations put that user on the roster again.
    #[test]
    fn user_that_a_roster_lost_holds_no_safe_epoch(steps in generate_steps()) {
        let mut views = run_steps(&[]);
        let mut key_sources = BTreeMap::<_, Vec<Rc<View>>>::new();
        let mut listed_users = BTreeSet::new();
        let merges = (0..USER_COUNT).flat_map(|user| (0..USER_COUNT).map(move |other| (5, user, other)));
        for step @ (_, author, _) in steps.into_iter().chain(merges) {
            run_step(&mut views, step);
            let view = &mut views[usize::from(author)];
            let users = view.list_users(Role::Member);
            if users.contains(&author) && view.compute_roster().get_safe_epochs().is_empty() {
                view.start_epoch(author);
            }
            listed_users.extend(users.iter().map(|user| (author, *user)));
            let source = Rc::new(view.clone());
            for operation in &view.operations {
                if let Change::StartEpoch { epoch_id, .. } = operation.change {
                    for user in &users {
                        key_sources.entry((*user, epoch_id)).or_default().push(source.clone());
                    }
                }
            }
            let roster = view.compute_roster();
            for user in (0..USER_COUNT).filter(|user| listed_users.contains(&(author, *user)) && !users.contains(user)) {
                let sources = roster.get_safe_epochs().iter().filter_map(|epoch_id| key_sources.get(&(user, *epoch_id)));
                for source in sources.flatten() {
                    let merged = merge_views([&*view, source].into_iter());
                    prop_assert!(merged.list_users(Role::Member).contains(&user), "user {} after step {:?}", user, step);
                }
            }
        }
    }

    #[test]
    fn informed_removal_ends_exactly_one_membership(steps in generate_steps(), author in 0..USER_COUNT, target in 0..USER_COUNT) {
        let mut view = merge_views(run_steps(&steps).iter());
        let list_memberships = |view: &View| {
            let roster = view.compute_roster();
            (0..USER_COUNT).flat_map(|user| roster.iter_active_memberships(&get_user_id(user)).collect::<Vec<_>>()).collect::<Vec<_>>()
        };
        let mut expected = list_memberships(&view);
        let [author_precedence, target_precedence] = [author, target].map(|user| view.compute_roster().get_precedence(&view.get_author(user).membership));
        if author == target || view.list_users(Role::Admin).contains(&author) && author_precedence < target_precedence && view.get_author(target).membership != get_user_id(FOUNDER).into() {
            expected.retain(|membership| *membership != view.get_author(target).membership);
        }
        view.remove_user(author, target);
        prop_assert_eq!(list_memberships(&view), expected);
    }

    #[test]
    fn excluded_admin_changes_nothing_by_backdating_after_a_lift(author in 0..3_u8, offset in 1..3_u8, steps in generate_steps()) {
        let target = (author + offset) % 3;
        let mut view = View::create_group(4, &[1, 2]);
        view.remove_user(author, target);
        view.lift_suspensions(author, target);
        let expected = view.list_users(Role::Member);
        if expected.contains(&target) {
            return Ok(());
        }
        let steps: Vec<_> = steps.into_iter().map(|(action, _, other)| (action, target, other)).collect();
        view.merge_view(&run_steps(&steps)[usize::from(target)]);
        prop_assert_eq!(view.list_users(Role::Member), expected);
    }

    /// An exclusion is permanent if it took effect in its author's view, as that of any unmodified client does.
    /// Any other exclusion is permanent too, unless a demotion names its signer or one of that signer's appointers.
    #[test]
    fn merging_views_readmits_no_excluded_member(steps in generate_steps()) {
        let mut views = run_steps(&[]);
        let mut authorized_targets = BTreeSet::new();
        let mut demoted_users = BTreeSet::from_iter(steps.iter().filter(|(action, ..)| *action == 9).map(|(.., target)| *target));
        for &(action, author, target) in steps.iter().cycle().take(steps.len() * usize::from(USER_COUNT)) {
            if action == 1 && demoted_users.contains(&author) {
                demoted_users.insert(target);
            }
        }
        let exclusions = steps.iter().filter(|(action, ..)| matches!(action, 2 | 3));
        let voidable_targets = BTreeSet::from_iter(exclusions.filter(|(_, author, _)| demoted_users.contains(author)).map(|(.., target)| Membership::from(get_user_id(*target))));
        for step @ (action, author, target) in steps.into_iter().filter(|(action, ..)| *action != 8) {
            run_step(&mut views, step);
            let (view, membership) = (&views[usize::from(author)], Membership::from(get_user_id(target)));
            if matches!(action, 2 | 3) && view.compute_roster().is_removed(&membership) {
                authorized_targets.insert(membership);
            }
        }
        let merged = merge_views(views.iter()).compute_roster();
        for roster in views.iter().map(View::compute_roster) {
            // Users above 2 are not admins at first, so they removed nobody unless appointed.
            for membership in (3..USER_COUNT).map(|user| Membership::from(get_user_id(user))).filter(|membership| !voidable_targets.contains(membership) || authorized_targets.contains(membership)) {
                prop_assert!(!roster.is_removed(&membership) || merged.is_removed(&membership) || merged.was_admin(&membership));
            }
        }
    }

    #[test]
    fn arbitrary_input_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200), text in ".*") {
        _ = Operation::decode(&[&[1], &bytes[..]].concat());
        let code = format!("sfinvite1{text}");
        prop_assert!(Invitation::parse_code(&code).is_err());
    }
}
