//! Tests of the roster under concurrent operations.

use proptest::prelude::*;
use rand::SeedableRng;

use super::*;
use crate::crypto::compute_hash;
use crate::tree::{DeviceKeys, RootOperation, RootState, UserKeys};
use crate::{DeviceId, GroupId, Hash, LogId, Secret, SeededRng, UserId};

const FOUNDER: u8 = 0;

fn get_user_id(user: u8) -> UserId {
    UserId([user; 32])
}

/// The operations that one side of a partition holds. Each user has one device.
#[derive(Debug, Clone, Default)]
struct View {
    operations: Vec<VerifiedOperation>,
}

impl View {
    /// Creates a group of the users `0..user_count` in which `admins` are appointed in order.
    fn create_group(user_count: u8, admins: &[u8]) -> Self {
        let mut view = Self::default();
        view.start_epoch(FOUNDER);
        for user in 1..user_count {
            view.add_user(FOUNDER, user);
        }
        for admin in admins {
            view.appoint_admin(FOUNDER, *admin);
        }
        view
    }

    fn compute_roster(&self) -> Roster {
        let descriptor = GroupDescriptor {
            control_secret: Secret::from_bytes([0; 32]),
            founder: get_user_id(FOUNDER),
            kind: GroupKind::MembersInvite,
            name: String::new(),
        };
        let mut graph = OperationGraph::default();
        for operation in &self.operations {
            graph.insert(operation.clone());
        }
        Roster::compute(&descriptor, &graph)
    }

    fn list_users(&self, minimum_role: Role) -> Vec<u8> {
        let roster = self.compute_roster();
        let members = roster
            .iter_members()
            .filter(|(_, role)| *role >= minimum_role);
        members
            .map(|(membership, _)| membership.user_id.0[0])
            .collect()
    }

    fn get_author(&self, user: u8) -> Author {
        let membership = match self.compute_roster().get_user_standing(&get_user_id(user)) {
            Standing::Active(membership, _) | Standing::Removed(membership) => membership,
            _ => get_user_id(user).into(),
        };
        Author {
            membership,
            device_id: DeviceId([user; 32]),
        }
    }

    fn append_change(&mut self, author: Author, change: Change) {
        let log_id = LogId(compute_hash("log", &[format!("{author:?}").as_bytes()]).0);
        let sequence = self
            .operations
            .iter()
            .filter(|operation| operation.source.log_id == log_id)
            .count() as u64
            + 1;
        let id = compute_hash("entry", &[&log_id.0, &sequence.to_le_bytes()]);
        self.operations.push(VerifiedOperation {
            source: OperationSource {
                id,
                author,
                log_id,
                sequence,
                is_on_branch: false,
            },
            predecessors: self.compute_roster().get_frontier().to_vec(),
            change,
            attestation: None,
        });
    }

    fn add_user(&mut self, author: u8, user: u8) {
        let memberships = vec![
            self.compute_roster()
                .get_next_membership(&get_user_id(user)),
        ];
        self.append_change(
            self.get_author(author),
            Change::Add {
                memberships,
                role: Role::Member,
            },
        );
    }

    fn appoint_admin(&mut self, author: u8, user: u8) {
        self.append_change(
            self.get_author(author),
            Change::Appoint(self.get_author(user).membership),
        );
    }

    fn list_cut_offs(&self, author: Author) -> Vec<CutOff> {
        let sources = self.operations.iter().map(|operation| operation.source);
        let last = sources
            .filter(|source| source.author == author)
            .max_by_key(|source| source.sequence);
        last.iter()
            .map(|source| CutOff {
                log_id: source.log_id,
                sequence: source.sequence,
                hash: source.id,
            })
            .collect()
    }

    fn remove_user(&mut self, author: u8, user: u8) {
        let target = self.get_author(user);
        self.append_change(
            self.get_author(author),
            Change::Remove {
                membership: target.membership,
                cut_offs: self.list_cut_offs(target),
            },
        );
    }

    fn revoke_device(&mut self, author: Author, target: Author, delegation: u32) {
        let revocation = Revocation {
            user_id: target.membership.user_id,
            device_id: target.device_id,
            certifier: Certifier {
                device_id: author.device_id,
                delegation,
            },
            is_retirement: false,
            cut_offs: Some(self.list_cut_offs(target)),
            confirmed_devices: vec![author.device_id],
        };
        self.append_change(author, Change::RevokeDevice(revocation));
    }

    fn start_epoch(&mut self, author: u8) -> EpochId {
        let epoch_id = compute_hash("epoch", &[&[author], &self.operations.len().to_le_bytes()]);
        let removal_digest = self.compute_roster().get_removal_digest();
        self.append_change(
            self.get_author(author),
            Change::StartEpoch {
                epoch_id,
                removal_digest,
            },
        );
        epoch_id
    }

    fn merge_view(&mut self, other: &Self) {
        for operation in &other.operations {
            if self
                .operations
                .iter()
                .all(|held| held.source.id != operation.source.id)
            {
                self.operations.push(operation.clone());
            }
        }
    }
}

fn get_other_device(author: Author, device: u8) -> Author {
    Author {
        device_id: DeviceId([device; 32]),
        ..author
    }
}

fn build_addition(user: u8) -> Change {
    Change::Add {
        memberships: vec![get_user_id(user).into()],
        role: Role::Member,
    }
}

/// Returns two copies of a new group.
fn create_partition(user_count: u8, admins: &[u8]) -> (View, View) {
    let view = View::create_group(user_count, admins);
    (view.clone(), view)
}

#[test]
fn operations_without_authority_are_ignored() {
    let mut view = View::create_group(3, &[]);
    view.remove_user(1, 2);
    view.appoint_admin(1, 1);
    view.add_user(9, 8);
    view.append_change(
        view.get_author(1),
        Change::Add {
            memberships: vec![get_user_id(7).into()],
            role: Role::Mirror,
        },
    );
    let outsider_epoch = view.start_epoch(9);
    assert_eq!(view.list_users(Role::Mirror), [0, 1, 2]);
    assert_eq!(view.list_users(Role::Admin), [0]);
    assert!(
        !view
            .compute_roster()
            .get_safe_epochs()
            .contains(&outsider_epoch)
    );
}

#[test]
fn removal_wins_over_a_concurrent_addition() {
    let (mut left, mut right) = create_partition(2, &[1]);
    left.add_user(0, 5);
    left.remove_user(0, 5);
    right.add_user(1, 5);
    left.merge_view(&right);
    assert_eq!(left.list_users(Role::Member), [0, 1]);
}

#[test]
fn only_an_admin_adds_a_former_member_and_old_logs_stay_cut() {
    let mut view = View::create_group(3, &[]);
    let old_author = view.get_author(2);
    view.remove_user(0, 2);
    view.add_user(1, 2);
    assert_eq!(view.list_users(Role::Member), [0, 1]);
    view.add_user(0, 2);
    let roster = view.compute_roster();
    assert_eq!(
        roster.get_visibility(&old_author, &LogId::default()),
        Visibility::Hidden
    );
    assert_eq!(
        roster.get_visibility(&view.get_author(2), &LogId::default()),
        Visibility::Visible
    );
}

#[test]
fn senior_admin_wins_a_mutual_removal() {
    let (mut left, mut right) = create_partition(4, &[2, 1]);
    left.remove_user(2, 1);
    right.remove_user(1, 2);
    right.remove_user(1, 3);
    left.merge_view(&right);
    assert_eq!(left.list_users(Role::Member), [0, 2, 3]);
}

#[test]
fn backdated_operations_are_void_transitively() {
    // User 1, once excluded, writes as if it had not heard: it adds user 7 as an admin, who adds
    // user 8 and excludes the founder.
    let (mut honest, mut backdated) = create_partition(3, &[1]);
    honest.remove_user(0, 1);
    backdated.add_user(1, 7);
    backdated.appoint_admin(1, 7);
    backdated.add_user(7, 8);
    backdated.remove_user(7, 0);
    honest.merge_view(&backdated);
    assert_eq!(honest.list_users(Role::Member), [0, 2]);
}

#[test]
fn junior_admin_cannot_exclude_a_senior_one() {
    let mut view = View::create_group(3, &[1, 2]);
    view.remove_user(1, 0);
    view.remove_user(2, 1);
    assert_eq!(view.list_users(Role::Admin), [0, 1, 2]);
}

#[test]
fn second_departure_does_not_restore_authority() {
    let (mut honest, mut backdated) = create_partition(3, &[]);
    for _ in 0..5 {
        honest.start_epoch(1);
    }
    honest.remove_user(0, 0);
    let first_device = backdated.get_author(0);
    let second_device = get_other_device(first_device, 9);
    backdated.append_change(second_device, build_addition(7));
    let cut_offs = [first_device, second_device]
        .map(|author| backdated.list_cut_offs(author))
        .concat();
    let membership = first_device.membership;
    backdated.append_change(
        second_device,
        Change::Remove {
            membership,
            cut_offs,
        },
    );
    honest.merge_view(&backdated);
    assert_eq!(honest.list_users(Role::Member), [1, 2]);
}

#[test]
fn epoch_by_a_member_that_left_is_not_safe() {
    let mut view = View::create_group(3, &[]);
    view.start_epoch(1);
    let leaver = view.get_author(1);
    let mut cut_offs = view.list_cut_offs(leaver);
    cut_offs[0].sequence = u64::MAX;
    let membership = leaver.membership;
    view.append_change(
        leaver,
        Change::Remove {
            membership,
            cut_offs,
        },
    );
    view.start_epoch(1);
    assert_eq!(view.compute_roster().get_safe_epochs(), [] as [Hash; 0]);
}

#[test]
fn cycle_of_three_removals_keeps_the_most_senior_admin() {
    let (mut merged, initial) = create_partition(3, &[1, 2]);
    for author in 0..3 {
        let mut view = initial.clone();
        view.remove_user(author, (author + 1) % 3);
        merged.merge_view(&view);
    }
    assert_eq!(merged.list_users(Role::Member), [0, 2]);
}

#[test]
fn removal_cannot_cut_off_its_own_authority() {
    let mut view = View::create_group(2, &[]);
    view.add_user(1, 2);
    view.appoint_admin(FOUNDER, 2);
    view.append_change(
        view.get_author(2),
        Change::Remove {
            membership: get_user_id(1).into(),
            cut_offs: Vec::new(),
        },
    );
    assert_eq!(view.list_users(Role::Member), [0, 1, 2]);
}

#[test]
fn most_senior_member_succeeds_admins_who_leave_concurrently() {
    let (mut left, mut right) = create_partition(4, &[1]);
    left.remove_user(0, 0);
    right.remove_user(1, 1);
    left.merge_view(&right);
    assert_eq!(left.list_users(Role::Admin), [2]);
    left.remove_user(2, 3);
    assert_eq!(left.list_users(Role::Member), [2]);
}

#[test]
fn invitation_stands_only_if_the_inviters_removal_saw_it() {
    let mut left = View::create_group(3, &[]);
    let inviter = left.get_author(1);
    let admit = |user| Change::Admit {
        inviter,
        membership: get_user_id(user).into(),
        role: Role::Member,
    };
    left.append_change(left.get_author(2), admit(5));
    let mut right = left.clone();
    left.remove_user(0, 1);
    right.append_change(right.get_author(2), admit(6));
    left.merge_view(&right);
    assert_eq!(left.list_users(Role::Member), [0, 2, 5]);
}

#[test]
fn revocation_voids_what_a_stolen_device_did_concurrently() {
    let (mut honest, mut stolen) = create_partition(3, &[]);
    let stolen_device = honest.get_author(FOUNDER);
    let new_device = get_other_device(stolen_device, 9);
    honest.revoke_device(new_device, stolen_device, 1);
    stolen.revoke_device(stolen_device, new_device, 0);
    stolen.remove_user(0, 1);
    stolen.remove_user(0, 0);
    honest.merge_view(&stolen);
    assert_eq!(honest.list_users(Role::Member), [0, 1, 2]);
    let roster = honest.compute_roster();
    let get_standing =
        |author: Author| roster.get_device_standing(&author.membership.user_id, &author.device_id);
    assert_eq!(get_standing(stolen_device), Standing::Revoked);
    assert_eq!(
        get_standing(new_device),
        Standing::Active(new_device.membership, Role::Admin)
    );
}

#[test]
fn revoking_a_primary_bars_the_devices_that_only_it_certified() {
    let mut view = View::create_group(2, &[]);
    let stolen = view.get_author(FOUNDER);
    let [recovered, linked] = [8, 9].map(|device| get_other_device(stolen, device));
    view.revoke_device(recovered, stolen, 1);
    view.append_change(linked, build_addition(7));
    for (primary, delegation, is_trusted) in [(stolen, 0, false), (recovered, 1, true)] {
        let device_id = primary.device_id;
        view.append_change(
            linked,
            Change::ConfirmDevice(Certifier {
                device_id,
                delegation,
            }),
        );
        let roster = view.compute_roster();
        assert_eq!(roster.may_hold_keys(&linked), is_trusted);
        assert_eq!(
            roster.get_visibility(&linked, &LogId::default()) == Visibility::Visible,
            is_trusted
        );
        assert_eq!(view.list_users(Role::Member).contains(&7), is_trusted);
    }
}

#[test]
fn only_the_primary_that_signed_a_revocation_names_its_cut_offs() {
    let rng = &mut SeededRng::seed_from_u64(1);
    let user = UserKeys::generate(rng);
    let [primary, revoked, other] = [(); 3].map(|()| DeviceKeys::generate(rng));
    let (mut root, _) = RootState::create_user(&user, &primary);
    for operation in [
        RootOperation::LinkDevice(revoked.device_id(), revoked.derive_encryption_key()),
        RootOperation::RevokeDevice(revoked.device_id(), Vec::new()),
    ] {
        root.append_entry(&primary, operation).unwrap();
    }
    let body = OperationBody::RevokeDevice {
        proof: Box::new(root.certify_device(revoked.device_id()).unwrap()),
        cut_offs: Some(Vec::new()),
        confirmed_devices: vec![other.device_id()],
    };
    let bytes = Operation {
        predecessors: Vec::new(),
        body,
    }
    .encode();
    for (device, has_authority) in [(&primary, true), (&other, false)] {
        let source = OperationSource {
            author: Author {
                membership: user.user_id().into(),
                device_id: device.device_id(),
            },
            ..View::create_group(1, &[]).operations[0].source
        };
        let operation = VerifiedOperation::verify(&GroupId::default(), source, &bytes).unwrap();
        let Change::RevokeDevice(revocation) = operation.change else {
            panic!("expected a revocation");
        };
        assert_eq!(revocation.cut_offs.is_some(), has_authority);
        assert_eq!(
            revocation.confirmed_devices.contains(&other.device_id()),
            has_authority
        );
    }
}

#[test]
fn concurrent_exclusions_leave_no_safe_epoch_until_one_merges_them() {
    let (mut left, mut right) = create_partition(4, &[1]);
    left.remove_user(0, 2);
    let left_epoch = left.start_epoch(0);
    assert_eq!(left.compute_roster().get_safe_epochs(), [left_epoch]);
    right.remove_user(1, 3);
    right.start_epoch(1);
    left.merge_view(&right);
    assert_eq!(left.compute_roster().get_safe_epochs(), [] as [Hash; 0]);
    let merging_epoch = left.start_epoch(1);
    assert_eq!(left.compute_roster().get_safe_epochs(), [merging_epoch]);
}

const USER_COUNT: u8 = 6;

/// Lets each user act on its own view, and sometimes merge another user's.
fn run_steps(steps: &[(u8, u8, u8)]) -> Vec<View> {
    let mut views = vec![View::create_group(4, &[1, 2]); USER_COUNT.into()];
    for &(action, author, target) in steps {
        let other = views[usize::from(target)].clone();
        let view = &mut views[usize::from(author)];
        match action {
            0 => view.add_user(author, target),
            1 => view.appoint_admin(author, target),
            2 | 3 => view.remove_user(author, target),
            4 => _ = view.start_epoch(author),
            _ => view.merge_view(&other),
        }
    }
    views
}

fn merge_views<'a>(views: impl Iterator<Item = &'a View>) -> View {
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
        (2, 1, 3),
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

fn generate_steps() -> impl Strategy<Value = Vec<(u8, u8, u8)>> {
    prop::collection::vec((0..8_u8, 0..USER_COUNT, 0..USER_COUNT), 0..40)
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

    #[test]
    fn informed_removal_ends_exactly_one_membership(steps in generate_steps(), author in 0..USER_COUNT, target in 0..USER_COUNT) {
        let mut view = merge_views(run_steps(&steps).iter());
        let list_memberships = |view: &View| {
            let roster = view.compute_roster();
            (0..USER_COUNT).flat_map(|user| roster.iter_active_memberships(&get_user_id(user)).collect::<Vec<_>>()).collect::<Vec<_>>()
        };
        let mut expected = list_memberships(&view);
        let [author_precedence, target_precedence] = [author, target].map(|user| view.compute_roster().get_precedence(&view.get_author(user).membership));
        if author == target || view.list_users(Role::Admin).contains(&author) && author_precedence < target_precedence {
            expected.retain(|membership| *membership != view.get_author(target).membership);
        }
        view.remove_user(author, target);
        prop_assert_eq!(list_memberships(&view), expected);
    }

    #[test]
    fn excluded_admin_changes_nothing_by_backdating(author in 0..3_u8, offset in 1..3_u8, steps in generate_steps()) {
        let target = (author + offset) % 3;
        let mut view = View::create_group(4, &[1, 2]);
        view.remove_user(author, target);
        let expected = view.list_users(Role::Member);
        if expected.contains(&target) {
            return Ok(());
        }
        let steps: Vec<_> = steps.into_iter().map(|(action, _, other)| (action, target, other)).collect();
        view.merge_view(&run_steps(&steps)[usize::from(target)]);
        prop_assert_eq!(view.list_users(Role::Member), expected);
    }

    #[test]
    fn arbitrary_input_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200), text in ".*") {
        _ = Operation::decode(&[&[1], &bytes[..]].concat());
        let code = format!("sfinvite1{text}");
        prop_assert!(Invitation::parse_code(&code).is_err());
    }
}

#[test]
fn formats_match_the_vectors_in_the_specification() {
    let descriptor = GroupDescriptor {
        control_secret: Secret::from_bytes([1; 32]),
        founder: get_user_id(2),
        kind: GroupKind::AdminsInvite,
        name: "a".into(),
    };
    let key = EpochKey::Secret(Secret::from_bytes([3; 32]));
    let vectors = [
        ("Group id", descriptor.compute_group_id().0.to_vec()),
        (
            "Control key",
            descriptor.derive_control_key().as_bytes().to_vec(),
        ),
        (
            "Message `{}` by the founder",
            key.seal_content(&descriptor.founder, b"{}").unwrap(),
        ),
        (
            "First `StartEpoch`",
            encode_founding_operations(&key, &[]).concat(),
        ),
    ];
    let rows = vectors
        .map(|(name, bytes)| {
            format!(
                "| {name} | `{}` |\n",
                data_encoding::HEXLOWER.encode(&bytes)
            )
        })
        .concat();
    assert!(
        include_str!("../../../../docs/protocol/groups.md").contains(&rows),
        "the format changed; actual vectors:\n{rows}"
    );
}
