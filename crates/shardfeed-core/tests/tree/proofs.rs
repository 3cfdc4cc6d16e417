//! Device and ancestry proofs of random roots, compared with a plain map.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use shardfeed_core::tree::*;

use crate::fixture::{Author, create_device};

const DEVICE_SEEDS: std::ops::Range<u64> = 100..124;

/// The first occurrence of a seed links its device and the second revokes it. The map tells
/// whether each linked device is revoked.
fn build_root(device_seeds: &[u64]) -> (Author, BTreeMap<u64, bool>) {
    let (mut author, mut model) = (Author::new(1), BTreeMap::new());
    for &seed in device_seeds {
        match model.insert(seed, model.contains_key(&seed)) {
            None => drop(author.link_device(seed)),
            Some(false) => drop(author.append_operation(RootOperation::RevokeDevice(
                create_device(seed).device_id(),
                Vec::new(),
            ))),
            Some(true) => {}
        }
    }
    (author, model)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..Default::default() })]

    #[test]
    fn certificates_state_the_status_of_every_device(
        device_seeds in prop::collection::vec(DEVICE_SEEDS, 0..48),
    ) {
        let (author, model) = build_root(&device_seeds);
        for seed in DEVICE_SEEDS {
            let encoded = author.root.certify_device(create_device(seed).device_id()).unwrap();
            let certificate = DeviceCertificate::from_bytes(&encoded.to_bytes())?.verify()?;
            let is_revoked = certificate.record().map(|_| certificate.is_removed());
            prop_assert_eq!(is_revoked, model.get(&seed).copied());
        }
    }

    #[test]
    fn an_ancestry_proof_holds_for_exactly_one_entry(
        device_seeds in prop::collection::vec(DEVICE_SEEDS, 1..48),
        choice: prop::sample::Index,
    ) {
        let (author, _) = build_root(&device_seeds);
        let (head, ancestors) = author.root_entries.split_last().unwrap();
        let history: Vec<_> = ancestors.iter().map(Verified::hash).collect();
        let proven_index = choice.index(ancestors.len());
        let proof = AncestryProof::build(&history, proven_index as u64 + 1).unwrap();
        for (index, ancestor) in ancestors.iter().enumerate() {
            prop_assert_eq!(proof.verify(ancestor, head).is_ok(), index == proven_index);
        }
    }
}
