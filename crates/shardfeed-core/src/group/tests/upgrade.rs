//! Operations of earlier versions keep the meaning that they had in the releases that wrote them.

use super::properties::{USER_COUNT, merge_views, run_step, run_steps};
use super::*;
use crate::codec::encode_value;

/// Hashes the members and suspensions of 1,000 random histories of operations of `version`.
fn compute_roster_digest(version: u8) -> String {
    let mut rosters = Vec::new();
    for history in 0..1000_u32 {
        let mut views = run_steps(&[]);
        for view in &mut views {
            view.version = Some(version);
            (view.operations.iter_mut()).for_each(|operation| operation.version = version);
        }
        for index in 0..30 {
            let bytes = compute_hash("step", &[&history.to_le_bytes(), &[index]]).0;
            run_step(
                &mut views,
                (bytes[0] % 11, bytes[1] % USER_COUNT, bytes[2] % USER_COUNT),
            );
        }
        let roster = merge_views(views.iter()).compute_roster();
        let suspensions = roster.iter_suspensions().map(|change| change.membership);
        rosters.push((
            Vec::from_iter(roster.iter_members()),
            Vec::from_iter(suspensions),
        ));
    }
    compute_hash("rosters", &[&encode_value(&rosters)]).to_string()
}

#[test]
fn stored_histories_have_the_rosters_of_release_0_3() {
    // Computed with the roster of that release.
    let expected = "499368a5ba90fa2bdbdc53b079652593a164b86bfa2565e2685c74c0f1bde1c3";
    assert_eq!(compute_roster_digest(1), expected);
}

#[test]
fn stored_histories_have_the_rosters_of_release_0_4() {
    // Computed with the roster of that release.
    let expected = "85c9f7be803f674e82f2865168f1c89654f345429db1a94774efe070851a40e1";
    assert_eq!(compute_roster_digest(2), expected);
}

#[test]
fn demoted_founder_is_excluded_only_by_operations_of_version_1() {
    for is_legacy in [[true, true], [true, false], [false, true], [false, false]] {
        let mut view = View::create_group(2, &[1]);
        view.version = is_legacy[0].then_some(1);
        view.demote_admin(FOUNDER, FOUNDER);
        view.version = is_legacy[1].then_some(1);
        view.remove_user(1, FOUNDER);
        let is_listed = view.list_users(Role::Member).contains(&FOUNDER);
        assert_eq!(is_listed, is_legacy != [true, true]);
    }
}

#[test]
fn resumption_of_version_1_ends_no_revocation() {
    for is_legacy in [false, true] {
        let mut view = View::create_group(2, &[]);
        view.version = Some(1);
        let former = view.get_author(1);
        let [target, primary] = [101, 102].map(|device| get_other_device(former, device));
        view.revoke_device(former, target, 0);
        view.revoke_device(primary, former, 1);
        assert!(view.compute_roster().is_device_barred(&target));

        view.version = is_legacy.then_some(1);
        let certifier = Certifier {
            device_id: primary.device_id,
            delegation: 1,
        };
        let resumption = confirmation::Resumption::new(target, certifier);
        view.append_change(primary, Change::ResumeDevice(resumption));
        assert_eq!(view.compute_roster().is_device_barred(&target), is_legacy);
    }
}
