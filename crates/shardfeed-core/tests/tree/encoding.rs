//! The published test vectors, and decoding of damaged copies of them.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use shardfeed_core::tree::*;
use shardfeed_core::{GroupId, Secret};

use crate::fixture::{Author, build_payload};
use crate::forks::build_leaf_proof;
use crate::phrase::PHRASE;

/// Builds the records that docs/protocol/tree.md describes under "Test vectors".
fn build_vectors() -> BTreeMap<&'static str, Vec<u8>> {
    let [primary, secondary] =
        [1, 2].map(|byte| DeviceKeys::from_secret(Secret::from_bytes([byte; 32])));
    let mut author = Author::from_keys(UserKeys::from_phrase(&PHRASE.parse().unwrap()), primary);
    let announcements = author.announce_instances(0..4);
    let history: Vec<_> = announcements[..3].iter().map(Verified::hash).collect();
    let group_spec = LeafSpec::for_group(GroupId([3; 32]), &Secret::from_bytes([4; 32]));
    let (sealed_entry, group_leaf, _) = author.writer.announce_log(&group_spec).unwrap();
    let (leaf, writer) = author.open_posts();
    let [run, branch] = ["hello", "other"].map(|body| {
        writer
            .clone()
            .append_run(vec![build_payload(body)])
            .unwrap()
    });
    let link_entry = author.append_operation(secondary.build_enroll_operation());
    author.append_operation(RootOperation::RevokeDevice(
        secondary.device_id(),
        Cutoff::from_heads([run.head()]),
    ));
    BTreeMap::from([
        ("user_id", author.user.user_id().0.to_vec()),
        (
            "root_id",
            compute_root_id(&author.user.user_id()).0.to_vec(),
        ),
        ("root_entry_1", author.root_entries[0].to_bytes()),
        ("root_entry_2", link_entry.to_bytes()),
        (
            "revocation_certificate",
            author
                .root
                .certify_device(secondary.device_id())
                .unwrap()
                .to_bytes(),
        ),
        ("shard_id", leaf.shard.compute_log_id().0.to_vec()),
        ("shard_entry_1", announcements[0].to_bytes()),
        ("shard_entry_4", announcements[3].to_bytes()),
        (
            "ancestry_proof_1_to_4",
            AncestryProof::build(&history, 1).unwrap().to_bytes(),
        ),
        ("sealed_shard_entry", sealed_entry.to_bytes()),
        ("group_log_id", group_leaf.log_id.0.to_vec()),
        ("posts_log_id", leaf.log_id.0.to_vec()),
        ("posts_log_key", leaf.key.0.to_vec()),
        ("payload", build_payload("hello")),
        ("entry_hash", run.head().hash.0.to_vec()),
        ("entry_signature", run.signature.0.to_vec()),
        (
            "leaf_fork_proof",
            build_leaf_proof([&run, &branch], 1).to_bytes(),
        ),
    ])
}

#[test]
fn records_match_the_published_vectors() {
    let expected: BTreeMap<&str, String> =
        serde_json::from_str(include_str!("vectors.json")).unwrap();
    let actual: BTreeMap<_, _> = build_vectors()
        .into_iter()
        .map(|(name, bytes)| (name, HEXLOWER.encode(&bytes)))
        .collect();
    assert!(
        actual == expected,
        "the format changed; actual vectors:\n{}",
        serde_json::to_string_pretty(&actual).unwrap()
    );
}

/// Asserts that `bytes` is a valid record, and that no truncation or single bit error is.
fn assert_tamper_evident<T: Record>(bytes: &[u8], is_valid: impl Fn(T) -> bool) {
    assert!(is_valid(T::from_bytes(bytes).unwrap()));
    for length in 0..bytes.len() {
        assert!(T::from_bytes(&bytes[..length]).is_err());
    }
    for bit_index in 0..bytes.len() * 8 {
        let mut altered = bytes.to_vec();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(record) = T::from_bytes(&altered) {
            assert_eq!(record.to_bytes(), altered, "the encoding is not canonical");
            assert!(!is_valid(record), "bit {bit_index} is not authenticated");
        }
    }
}

#[test]
fn every_bit_of_a_record_is_authenticated() {
    let vectors = build_vectors();
    for name in ["root_entry_1", "root_entry_2"] {
        assert_tamper_evident(&vectors[name], |entry: RootEntry| entry.verify().is_ok());
    }
    for name in ["shard_entry_1", "shard_entry_4", "sealed_shard_entry"] {
        assert_tamper_evident(&vectors[name], |entry: ShardEntry| entry.verify().is_ok());
    }
    assert_tamper_evident(
        &vectors["revocation_certificate"],
        |certificate: DeviceCertificate| certificate.verify().is_ok(),
    );
    let key =
        shardfeed_core::crypto::VerifyingKey(vectors["posts_log_key"][..].try_into().unwrap());
    assert_tamper_evident(&vectors["leaf_fork_proof"], |proof: ForkProof| {
        proof.verify(Some(&key)).is_ok()
    });
}
