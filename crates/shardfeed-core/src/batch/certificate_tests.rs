//! Compact certificates and delta announcements.

use rand::SeedableRng;

use super::*;
use crate::codec::DecodeError;
use crate::replica::Head;
use crate::tree::{
    Cutoff, DeviceKeys, LeafSpec, Record, RootOperation, RootState, TreeWriter, UserKeys,
};
use crate::{GroupId, LogId, Secret, SeededRng};

/// Returns a root that links four devices; the first is the primary.
fn create_root(seed: u64) -> (RootState, [DeviceKeys; 4]) {
    let rng = &mut SeededRng::seed_from_u64(seed);
    let devices = [(); 4].map(|()| DeviceKeys::generate(rng));
    let (mut root, _) = RootState::create_user(&UserKeys::generate(rng), &devices[0]);
    for device in &devices[1..] {
        root.append_entry(&devices[0], device.build_enroll_operation())
            .unwrap();
    }
    (root, devices)
}

fn certify_device(root: &RootState, device: &DeviceKeys) -> DeviceCertificate {
    root.certify_device(device.device_id()).unwrap()
}

fn encode_certificate(certificate: &DeviceCertificate) -> Vec<u8> {
    let mut writer = BatchWriter::default();
    writer.write_certificate(certificate.clone());
    writer.into_bytes()
}

fn announce_group_log(user_id: UserId, device: &DeviceKeys) -> ShardEntry {
    let spec = LeafSpec::for_group(GroupId([7; 32]), &Secret::from_bytes([8; 32]));
    let mut tree = TreeWriter::new(user_id, device.clone(), 5);
    tree.announce_log(&spec).unwrap().0.into_inner()
}

/// Iterates over the copies of `batch` in which one bit after the tag is inverted.
fn iter_mutations(batch: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (8..batch.len() * 8).map(|bit_index| {
        let mut changed = batch.to_vec();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        changed
    })
}

fn restore_delta(
    batch: &[u8],
    base: &DeviceCertificate,
) -> Option<(DeviceCertificate, ShardEntry)> {
    match decode_batch(batch).as_deref() {
        Ok([BatchRecord::DeltaAnnouncement(delta)]) => delta.clone().restore_records(base.clone()),
        _ => None,
    }
}

#[test]
fn certificates_omit_derivable_fields_and_any_change_is_detected() {
    let (root, devices) = create_root(1);
    for (device, omitted_field_count) in devices.iter().zip([2, 1, 1, 3]) {
        let certificate = certify_device(&root, device);
        let batch = encode_certificate(&certificate);
        assert!(batch.len() + omitted_field_count * 32 <= certificate.to_bytes().len() + 6);
        assert_eq!(
            decode_batch(&batch),
            Ok(vec![BatchRecord::Certificate(certificate.into())])
        );
        assert!((1..batch.len()).all(|length| decode_batch(&batch[..length]).is_err()));
        for changed in iter_mutations(&batch) {
            if let Ok([BatchRecord::Certificate(certificate)]) = decode_batch(&changed).as_deref() {
                assert!(certificate.clone().verify().is_err());
            }
        }
    }
}

#[test]
fn malformed_compact_certificates_name_the_cause() {
    let (root, devices) = create_root(1);
    let certificate = certify_device(&root, &devices[0]);
    let mut batch = encode_certificate(&certificate);
    batch.truncate(1 + certificate.root_entry.to_bytes().len() - size_of::<Hash>());
    let decode_with_proof = |proof: &[u8]| decode_batch(&[&batch, proof].concat());
    // An empty proof with an offset beyond its end, then with a value that is not derivable.
    for proof in [[0, 1, 1], [0, 0x80, 0]] {
        assert_eq!(
            decode_with_proof(&proof),
            Err(DecodeError::Invalid("omitted value of a proof"))
        );
    }
    for (proof, expected_field) in [
        (&[0, 1, 0xff, 0x7f][..], "proof offset"),
        (&[0x7f], "proof length"),
    ] {
        assert!(matches!(
            decode_with_proof(proof),
            Err(DecodeError::LimitExceeded { field, .. }) if field == expected_field
        ));
    }
    batch[1 + size_of::<UserId>()] = 1;
    assert_eq!(
        decode_batch(&batch),
        Err(DecodeError::Invalid("sequence of a compact certificate"))
    );
}

#[test]
fn delta_announcement_is_restored_only_from_its_base() {
    let (root, devices) = create_root(1);
    let (other_root, other_devices) = create_root(2);
    let other_base = certify_device(&other_root, &other_devices[0]);
    for (base_index, device_index) in [(0, 1), (0, 3), (3, 0), (1, 2)] {
        let base = certify_device(&root, &devices[base_index]);
        let certificate = certify_device(&root, &devices[device_index]);
        let entry = announce_group_log(base.root_entry.user_id, &devices[device_index]);
        let delta = DeltaAnnouncement::new(&entry, &certificate, &LogId([1; 32]), &base).unwrap();
        let mut writer = BatchWriter::default();
        writer.write_delta_announcement(&delta);
        let batch = writer.into_bytes();
        assert!(batch.len() < 280, "{} bytes", batch.len());
        assert!((1..batch.len()).all(|length| decode_batch(&batch[..length]).is_err()));
        assert_eq!(restore_delta(&batch, &other_base), None);
        for changed in iter_mutations(&batch) {
            assert!(restore_delta(&changed, &base).is_none_or(|records| records.0 == certificate));
        }
        assert_eq!(restore_delta(&batch, &base), Some((certificate, entry)));
    }
}

#[test]
fn delta_announcement_needs_a_small_base_with_the_same_root_entry() {
    let (mut root, devices) = create_root(1);
    let old_base = certify_device(&root, &devices[0]);
    let heads = (0..100).map(|byte| Head {
        log_id: LogId([byte; 32]),
        sequence: 1,
        hash: Hash::default(),
    });
    let revocation = RootOperation::RevokeDevice(devices[3].device_id(), Cutoff::from_heads(heads));
    root.append_entry(&devices[0], revocation).unwrap();
    let [large_base, certificate] = [0, 1].map(|index| certify_device(&root, &devices[index]));
    let entry = announce_group_log(old_base.root_entry.user_id, &devices[1]);
    for base in [old_base, large_base] {
        assert_eq!(
            DeltaAnnouncement::new(&entry, &certificate, &LogId([1; 32]), &base),
            None
        );
    }
}
