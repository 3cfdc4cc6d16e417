//! Roots, the device table and certificates.

use shardfeed_core::crypto::CryptoError;
use shardfeed_core::replica::Head;
use shardfeed_core::tree::*;
use shardfeed_core::{Hash, LogId};

use crate::fixture::{Author, TIMESTAMP_MS, create_device};

fn build_cutoffs(logs: &[(u8, u64)]) -> Vec<Cutoff> {
    Cutoff::from_heads(logs.iter().map(|&(byte, sequence)| Head {
        log_id: LogId([byte; 32]),
        sequence,
        hash: Hash([byte; 32]),
    }))
}

#[test]
fn certificates_prove_live_revoked_and_absent_devices() {
    let mut author = Author::new(1);
    let devices: Vec<_> = (100..140)
        .map(|seed| author.link_device(seed).device_id())
        .collect();
    let stale_proof = author.root.prove_device(devices[0]).unwrap();
    author.append_operation(RootOperation::RevokeDevice(
        devices[0],
        build_cutoffs(&[(1, 5)]),
    ));

    let mut replica = RootState::new(author.user.user_id());
    for entry in verify_records(author.root_entries.into_iter().map(Verified::into_inner)) {
        replica.apply_entry(&entry.unwrap()).unwrap();
    }
    assert_eq!(replica.list_devices().count(), 41);
    assert!(
        replica
            .list_devices()
            .is_sorted_by_key(|record| record.device_id)
    );
    let get_status = |device_id| {
        let certificate = replica.certify_device(device_id).unwrap().verify().unwrap();
        certificate.record().map(|record| record.status.clone())
    };
    assert!(
        devices[1..]
            .iter()
            .all(|device_id| get_status(*device_id) == Some(DeviceStatus::Live))
    );
    assert!((200..240).all(|seed| get_status(create_device(seed).device_id()).is_none()));
    let revoked = get_status(devices[0]).unwrap();
    assert_eq!(revoked.get_visible_limit(&LogId([1; 32])), Some(5));
    assert_eq!(revoked.get_visible_limit(&LogId([2; 32])), Some(0));
    assert_eq!(
        stale_proof.verify(replica.head().unwrap()),
        Err(TreeError::InvalidProof("device"))
    );
}

#[test]
fn proof_of_another_device_does_not_prove_absence() {
    let mut author = Author::new(1);
    let linked = author.link_device(100).device_id();
    let mut bytes = author
        .root
        .prove_device(author.primary.device_id())
        .unwrap()
        .to_bytes();
    *bytes.last_mut().unwrap() = 1;
    bytes.extend(linked.0);
    let proof = DeviceProof::from_bytes(&bytes).unwrap();
    assert_eq!((proof.device_id(), proof.record()), (linked, None));
    assert!(proof.verify(author.root.head().unwrap()).is_err());
}

#[test]
fn invalid_operations_leave_the_root_unchanged() {
    let mut author = Author::new(1);
    let (secondary, revoked) = (author.link_device(100), author.link_device(101));
    let [primary_id, revoked_id, unknown_id] =
        [&author.primary, &revoked, &create_device(102)].map(DeviceKeys::device_id);
    let head = author.append_operation(RootOperation::RevokeDevice(revoked_id, Vec::new()));
    for (operation, expected) in [
        (
            revoked.build_enroll_operation(),
            TreeError::DuplicateDevice(revoked_id),
        ),
        (
            RootOperation::RetireDevice(revoked_id),
            TreeError::RemovedDevice(revoked_id),
        ),
        (
            RootOperation::RetireDevice(unknown_id),
            TreeError::UnknownDevice(unknown_id),
        ),
        (
            RootOperation::RetireDevice(primary_id),
            TreeError::PrimaryNotLive(primary_id),
        ),
    ] {
        assert_eq!(
            author.root.append_entry(&author.primary, operation),
            Err(expected)
        );
    }
    let oversized = RootOperation::RevokeDevice(
        secondary.device_id(),
        build_cutoffs(&[(1, 1); MAX_CUTOFFS + 1]),
    );
    assert!(matches!(
        author.root.append_entry(&author.primary, oversized),
        Err(TreeError::Decode(_))
    ));
    assert_eq!(
        author
            .root
            .append_entry(&secondary, RootOperation::ChangePrimary),
        Err(TreeError::NotPrimary(secondary.device_id()))
    );
    assert_eq!(**author.root.head().unwrap(), head);
}

#[test]
fn signed_entry_with_incorrect_commitments_is_not_applied() {
    let mut author = Author::new(1);
    let mut replica = author.root.clone();
    let entry = author.append_operation(create_device(100).build_enroll_operation());
    for (mut altered, expected) in [
        (
            RootEntry {
                table_root: Hash([1; 32]),
                ..entry.clone()
            },
            TreeError::DeviceTableMismatch(2),
        ),
        (
            RootEntry {
                history_root: Hash([1; 32]),
                ..entry.clone()
            },
            TreeError::HistoryMismatch(2),
        ),
        (
            RootEntry {
                sequence: 3,
                ..entry
            },
            TreeError::UnexpectedSequence {
                expected: 2,
                actual: 3,
            },
        ),
    ] {
        altered.signature = author
            .primary
            .signing_key()
            .sign_hash(&altered.compute_hash());
        assert_eq!(
            replica.apply_entry(&altered.verify().unwrap()),
            Err(expected)
        );
    }
}

#[test]
fn device_cannot_delegate_to_itself() {
    let mut author = Author::new(1);
    let device = author.link_device(100);
    let mut entry = author.append_operation(RootOperation::ChangePrimary);
    entry.delegation.primary = device.device_id();
    entry.signature = device.signing_key().sign_hash(&entry.compute_hash());
    assert_eq!(entry.verify(), Err(CryptoError::InvalidSignature.into()));
}

#[test]
fn new_delegation_outranks_a_longer_branch_under_any_wall_clock() {
    let mut stolen = Author::new(1);
    let mut recovered = stolen.root.clone();
    (100..110).for_each(|seed| drop(stolen.link_device(seed)));
    let mut previous_rank = stolen.root.head().unwrap().rank();
    for wall_clock_ms in [0, TIMESTAMP_MS, u64::MAX, 0] {
        let entry = recovered
            .replace_primary(&stolen.user, &create_device(200), wall_clock_ms)
            .unwrap();
        let rank = entry.into_inner().verify().unwrap().rank();
        assert!(rank > previous_rank);
        previous_rank = rank;
    }
    assert!(
        recovered
            .append_entry(&stolen.primary, RootOperation::ChangePrimary)
            .is_err()
    );
}

#[test]
fn superseded_primary_cannot_extend_the_new_chain() {
    let stolen = Author::new(1);
    let (mut recovered, device) = (stolen.root.clone(), create_device(200));
    recovered.replace_primary(&stolen.user, &device, 0).unwrap();
    let mut entry = recovered
        .clone()
        .append_entry(&device, RootOperation::ChangePrimary)
        .unwrap()
        .into_inner();
    entry.delegation = stolen.root.delegation().unwrap();
    entry.signature = stolen
        .primary
        .signing_key()
        .sign_hash(&entry.compute_hash());
    assert_eq!(
        recovered.apply_entry(&entry.verify().unwrap()),
        Err(TreeError::SupersededDelegation(0))
    );
}

#[test]
fn settlement_keeps_links_and_revocations_of_both_branches() {
    let mut left = Author::new(1);
    let [first, second] = [100, 101].map(|seed| left.link_device(seed).device_id());
    let mut right = left.clone();
    left.append_operation(RootOperation::RevokeDevice(
        first,
        build_cutoffs(&[(1, 5), (2, 5)]),
    ));
    left.append_operation(RootOperation::RetireDevice(second));
    right.append_operation(RootOperation::RevokeDevice(first, build_cutoffs(&[(1, 3)])));
    let added = right.link_device(102).device_id();

    let records: Vec<_> = right.root.list_devices().cloned().collect();
    left.append_operation(RootOperation::SettleFork {
        branch_hash: right.root.head().unwrap().hash(),
        records,
    });
    let statuses = [first, second, added]
        .map(|device_id| left.root.get_device(&device_id).unwrap().status.clone());
    assert_eq!(
        statuses,
        [
            DeviceStatus::Revoked(build_cutoffs(&[(1, 3)])),
            DeviceStatus::Retired,
            DeviceStatus::Live
        ]
    );
}

#[test]
fn authority_proof_needs_the_challenge_the_key_and_a_live_device() {
    let mut author = Author::new(1);
    let (device, stranger) = (author.link_device(100), create_device(101));
    let challenge = Hash([1; 32]);
    let prove_authority = |root: &RootState, subject: &DeviceKeys, signer| {
        AuthorityProof::new(
            root.certify_device(subject.device_id()).unwrap(),
            signer,
            &challenge,
        )
    };
    let proof = prove_authority(&author.root, &device, &device);
    let authority = proof.verify(&challenge).unwrap();
    assert_eq!(
        (authority.user_id, authority.device_id),
        (author.user.user_id(), device.device_id())
    );
    assert!(proof.verify(&Hash([2; 32])).is_err());
    assert!(
        prove_authority(&author.root, &device, &stranger)
            .verify(&challenge)
            .is_err()
    );
    assert_eq!(
        prove_authority(&author.root, &stranger, &stranger).verify(&challenge),
        Err(TreeError::UnknownDevice(stranger.device_id()))
    );
    author.append_operation(RootOperation::RetireDevice(device.device_id()));
    assert_eq!(
        prove_authority(&author.root, &device, &device).verify(&challenge),
        Err(TreeError::RemovedDevice(device.device_id()))
    );
}

#[test]
fn certificate_size_grows_logarithmically() {
    let mut author = Author::new(1);
    for (entry_count, size_limit) in [
        (1, 230),
        (3, 470),
        (50, 700),
        (500, 850),
        (5_000, 1_000),
        (50_000, 1_150),
    ] {
        for seed in author.root_entries.len()..entry_count {
            author.link_device(seed as u64);
        }
        let sizes: Vec<_> = author
            .root
            .list_devices()
            .map(|record| {
                author
                    .root
                    .certify_device(record.device_id)
                    .unwrap()
                    .to_bytes()
                    .len()
            })
            .collect();
        let (mean_size, max_size) = (
            sizes.iter().sum::<usize>() / sizes.len(),
            *sizes.iter().max().unwrap(),
        );
        println!("{entry_count} devices: certificate mean {mean_size} B, maximum {max_size} B");
        assert!(max_size <= size_limit);
    }
}

#[test]
fn root_entry_beyond_a_format_limit_is_malformed() {
    let author = Author::new(1);
    let entry = author.root_entries[0].clone().into_inner();
    let record = author.root.list_devices().next().unwrap().clone();
    let revoked = DeviceRecord {
        status: DeviceStatus::Revoked(build_cutoffs(&[(1, 1); MAX_CUTOFFS])),
        ..record.clone()
    };
    let is_within_limits = |sequence: usize, records| {
        let entry = RootEntry {
            sequence: sequence as u64,
            operation: RootOperation::SettleFork {
                branch_hash: Default::default(),
                records,
            },
            ..entry.clone()
        };
        // The signature is invalid in every case, and is checked after the limits.
        !matches!(entry.verify(), Err(TreeError::Decode(_)))
    };
    assert!(is_within_limits(
        MAX_METAFEED_ENTRIES,
        vec![record.clone(); MAX_SETTLED_DEVICES]
    ));
    assert!(!is_within_limits(MAX_METAFEED_ENTRIES + 1, Vec::new()));
    assert!(!is_within_limits(2, vec![record; MAX_SETTLED_DEVICES + 1]));
    assert!(is_within_limits(2, vec![revoked.clone()]));
    assert!(!is_within_limits(2, vec![revoked; 2]));
}
