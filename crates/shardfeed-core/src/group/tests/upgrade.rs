//! Operations of version 1 keep the meaning that they had in release 0.3.0.

use super::properties::{USER_COUNT, merge_views, run_step, run_steps};
use super::*;
use crate::codec::encode_value;

/// What this test computes with the roster of release 0.3.0.
const EXPECTED_DIGEST: &str = "499368a5ba90fa2bdbdc53b079652593a164b86bfa2565e2685c74c0f1bde1c3";

#[test]
fn stored_histories_have_the_rosters_of_release_0_3() {
    let mut rosters = Vec::new();
    for history in 0..1000_u32 {
        let mut views = run_steps(&[]);
        for view in &mut views {
            view.is_legacy = true;
            (view.operations.iter_mut()).for_each(|operation| operation.is_legacy = true);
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
    let digest = compute_hash("rosters", &[&encode_value(&rosters)]);
    assert_eq!(digest.to_string(), EXPECTED_DIGEST);
}

#[test]
fn demoted_founder_is_excluded_only_by_operations_of_version_1() {
    for is_legacy in [[true, true], [true, false], [false, true], [false, false]] {
        let mut view = View::create_group(2, &[1]);
        view.is_legacy = is_legacy[0];
        view.demote_admin(FOUNDER, FOUNDER);
        view.is_legacy = is_legacy[1];
        view.remove_user(1, FOUNDER);
        let is_listed = view.list_users(Role::Member).contains(&FOUNDER);
        assert_eq!(is_listed, is_legacy != [true, true]);
    }
}

#[test]
fn resumption_of_version_1_ends_no_revocation() {
    for is_legacy in [false, true] {
        let mut view = View::create_group(2, &[]);
        view.is_legacy = true;
        let former = view.get_author(1);
        let [target, primary] = [101, 102].map(|device| get_other_device(former, device));
        view.revoke_device(former, target, 0);
        view.revoke_device(primary, former, 1);
        assert!(view.compute_roster().is_device_barred(&target));

        view.is_legacy = is_legacy;
        let certifier = Certifier {
            device_id: primary.device_id,
            delegation: 1,
        };
        let resumption = confirmation::Resumption::new(target, certifier);
        view.append_change(primary, Change::ResumeDevice(resumption));
        assert_eq!(view.compute_roster().is_device_barred(&target), is_legacy);
    }
}
