//! Fork proofs.

use shardfeed_core::Hash;
use shardfeed_core::log::VerifiedRun;
use shardfeed_core::tree::*;

use crate::fixture::{Author, build_payload, create_device};

pub(crate) fn build_leaf_proof(runs: [&VerifiedRun; 2], sequence: u64) -> ForkProof {
    ForkProof::Leaf(
        runs[0].log_id,
        sequence,
        runs.map(|run| LeafWitness::from_run(run, sequence).unwrap())
            .into(),
    )
}

#[test]
fn leaf_proof_holds_only_from_the_first_difference() {
    let (leaf, writer) = Author::new(1).open_posts();
    let [left, right] = [["a", "b", "c"], ["a", "x", "c"]].map(|bodies| {
        writer
            .clone()
            .append_run(bodies.map(build_payload).into())
            .unwrap()
    });
    assert_eq!(
        build_leaf_proof([&left, &right], 1).verify(Some(&leaf.key)),
        Err(TreeError::NoConflict(1))
    );
    let proof = build_leaf_proof([&left, &right], 2);
    assert_eq!(
        proof.verify(Some(&leaf.key)),
        Ok([left.hashes()[1], right.hashes()[1]])
    );
    assert!(
        proof
            .verify(Some(&Author::new(2).open_posts().0.key))
            .is_err()
    );
    assert!(proof.verify(None).is_err());
}

#[test]
fn shard_proof_works_across_branches_of_different_length() {
    let mut author = Author::new(1);
    let common = author.announce_instances(0..2);
    let short_entry = author
        .clone()
        .announce_instances(50..51)
        .remove(0)
        .into_inner();
    let long_branch = [common, author.announce_instances(2..9)].concat();
    let (head, history) = long_branch.split_last().unwrap();
    let hashes: Vec<_> = history.iter().map(Verified::hash).collect();
    let build_proof = |entry: &ShardEntry, hash| {
        let ancestor = Some((hash, AncestryProof::build(&hashes, 3).unwrap()));
        ForkProof::Shard(
            3,
            [
                entry.clone().into(),
                MetafeedWitness {
                    entry: head.clone().into_inner(),
                    ancestor,
                },
            ]
            .into(),
        )
    };
    let proof = build_proof(&short_entry, hashes[2]);
    assert!(
        ForkProof::from_bytes(&proof.to_bytes())
            .unwrap()
            .verify(None)
            .is_ok()
    );
    assert_eq!(
        build_proof(&history[2], hashes[2]).verify(None),
        Err(TreeError::NoConflict(3))
    );
    assert_eq!(
        build_proof(&history[2], Hash([1; 32])).verify(None),
        Err(TreeError::InvalidProof("ancestry"))
    );
    assert_eq!(
        build_proof(&Author::new(2).announce_instances(0..3)[2], hashes[2]).verify(None),
        Err(TreeError::WrongMetafeed)
    );
}

#[test]
fn superseded_primary_cannot_fork_the_root() {
    let mut author = Author::new(1);
    let [left, right] = [100, 101].map(|seed| {
        author
            .clone()
            .append_operation(create_device(seed).build_enroll_operation())
    });
    let recovered = author
        .root
        .replace_primary(&author.user, &create_device(102), 0)
        .unwrap();
    let verify_pair = |other: RootEntry| {
        ForkProof::Root(2, [left.clone().into(), other.into()].into()).verify(None)
    };
    assert!(verify_pair(right).is_ok());
    assert_eq!(
        verify_pair(recovered.into_inner()),
        Err(TreeError::SupersededDelegation(0))
    );
}
