//! Announcements and ancestry proofs.

use std::collections::BTreeSet;

use shardfeed_core::tree::*;
use shardfeed_core::{GroupId, Hash, Secret};

use crate::fixture::{Author, create_device};

const GROUP_ID: GroupId = GroupId([9; 32]);

#[test]
fn public_announcement_is_valid_only_in_its_shard() {
    let mut author = Author::new(1);
    let (entry, leaf, _) = author
        .writer
        .announce_log(&LeafSpec::for_purpose("帖子"))
        .unwrap();
    let mut entry = entry.into_inner();
    assert_eq!(
        entry.clone().verify().unwrap().describe_public_log(),
        Some(leaf)
    );
    entry.shard.index = (u8::from(entry.shard.index) ^ 1).try_into().unwrap();
    entry.signature = author
        .primary
        .signing_key()
        .sign_hash(&entry.compute_hash());
    assert_eq!(entry.verify(), Err(TreeError::WrongShard));
}

#[test]
fn invalid_purposes_are_refused() {
    for purpose in ["", "a\nb", &"a".repeat(MAX_PURPOSE_BYTES + 1)] {
        let result = Author::new(1)
            .writer
            .announce_log(&LeafSpec::for_purpose(purpose));
        assert_eq!(result.err(), Some(TreeError::InvalidPurpose));
    }
}

#[test]
fn sealed_announcement_is_readable_only_in_its_group() {
    let mut author = Author::new(1);
    let key = Secret::from_bytes([1; 32]);
    for spec in [
        LeafSpec::for_group(GROUP_ID, &key),
        LeafSpec::for_membership(GROUP_ID, &key).with_instance(2),
    ] {
        let (entry, leaf, _) = author.writer.announce_log(&spec).unwrap();
        let secrets = [&GROUP_ID.0[..8], &leaf.key.0[..8], &leaf.log_id.0[..8]];
        assert!(
            !entry
                .to_bytes()
                .windows(8)
                .any(|window| secrets.contains(&window))
        );
        assert_eq!(entry.describe_public_log(), None);
        assert!(entry.open_group_log(GroupId([8; 32]), &key).is_err());
        assert!((2..64).all(|byte| {
            entry
                .open_group_log(GROUP_ID, &Secret::from_bytes([byte; 32]))
                .is_err()
        }));
        assert_eq!(entry.open_group_log(GROUP_ID, &key), Ok(leaf));
    }
}

#[test]
fn log_ids_and_keys_differ_by_every_part_of_the_path() {
    let (author, other) = (Author::new(1), Author::new(2));
    let key = Secret::from_bytes([1; 32]);
    let writers = [
        TreeWriter::new(other.user.user_id(), author.primary.clone(), 1),
        TreeWriter::new(author.user.user_id(), create_device(100), 1),
        TreeWriter::new(author.user.user_id(), author.primary, 2),
        author.writer,
    ];
    let specs = [
        LeafSpec::for_purpose("posts"),
        LeafSpec::for_purpose("posts").with_instance(1),
        LeafSpec::for_purpose("likes"),
        LeafSpec::for_group(GROUP_ID, &key),
        LeafSpec::for_group(GroupId([8; 32]), &key),
        LeafSpec::for_membership(GROUP_ID, &key),
    ];
    let (log_ids, keys): (BTreeSet<_>, BTreeSet<_>) = writers
        .iter()
        .flat_map(|writer| specs.iter().map(|spec| writer.derive_log(spec).0))
        .map(|leaf| (leaf.log_id, leaf.key))
        .unzip();
    assert_eq!((log_ids.len(), keys.len()), (24, 24));
}

#[test]
fn ancestry_proofs_link_every_pair_of_entries() {
    let entries = Author::new(1).announce_instances(0..35);
    let hashes: Vec<_> = entries.iter().map(Verified::hash).collect();
    for (index, descendant) in entries.iter().enumerate() {
        assert_eq!(AncestryProof::build(&hashes[..index], 0), None);
        assert_eq!(
            AncestryProof::build(&hashes[..index], descendant.sequence),
            None
        );
        for ancestor in &entries[..index] {
            let proof = AncestryProof::build(&hashes[..index], ancestor.sequence).unwrap();
            for candidate in &entries {
                assert_eq!(
                    proof.verify(candidate, descendant).is_ok(),
                    candidate == ancestor
                );
            }
        }
    }
}

#[test]
fn included_entry_with_another_prefix_is_not_an_ancestor() {
    let entries = Author::new(1).announce_instances(0..3);
    let second = Verified::from_trusted(ShardEntry {
        history_root: Hash([1; 32]),
        ..entries[1].clone().into_inner()
    });
    let history = [entries[0].hash(), second.hash()];
    let third = Verified::from_trusted(ShardEntry {
        history_root: Mmr::from_iter(history).compute_root(),
        ..entries[2].clone().into_inner()
    });
    let proof = AncestryProof::build(&history, 2).unwrap();
    assert_eq!(
        proof.verify(&second, &third),
        Err(TreeError::HistoryMismatch(2))
    );
}

#[test]
fn member_proof_size_fits_the_join_budget() {
    let mut author = Author::new(1);
    let spec = LeafSpec::for_group(GROUP_ID, &Secret::from_bytes([1; 32]));
    let certificate = author
        .root
        .certify_device(author.primary.device_id())
        .unwrap();
    for instance in 0..2 {
        let (entry, ..) = author
            .writer
            .announce_log(&spec.clone().with_instance(instance))
            .unwrap();
        // The certificate already names the user and the device.
        let size = certificate.to_bytes().len() + entry.to_bytes().len() - 64;
        println!(
            "certificate and sealed announcement at shard sequence {}: {size} B",
            entry.sequence
        );
        assert!(size <= 430);
    }
}
