use std::collections::BTreeMap;
use std::convert::Infallible;

use proptest::prelude::*;
use shardfeed_core::codec::Reader;
use shardfeed_core::replica::Head;
use shardfeed_core::{Hash, LogId};

use super::key::HeadKey;
use super::vector::{decode_vector, encode_vector};
use super::{Difference, Precision, Requester, Responder, Summary};

fn create_head(index: usize, sequence: u64) -> Head {
    Head {
        log_id: LogId(blake3::hash(&(index as u64).to_le_bytes()).into()),
        sequence,
        hash: Hash::default(),
    }
}

/// Runs an exchange through the wire form. Returns the difference and the bytes sent.
fn reconcile_heads(
    requester: &[Head],
    responder: &[Head],
    precision: Precision,
    estimate: usize,
) -> (Difference, usize) {
    let salt = Hash([7; 32]);
    let mut requester = Requester::new(requester, &salt, precision, estimate);
    let (mut state, mut byte_count) = (Responder::new(None), 0);
    loop {
        let mut encoded = Vec::new();
        requester
            .create_summary()
            .expect("the last summary is sufficient")
            .encode(&mut encoded);
        assert!(encoded.len() < crate::MAX_MESSAGE_BYTES);
        byte_count += encoded.len();
        let summary = Summary::decode(&mut Reader::new(&encoded)).unwrap();
        if let Some(difference) = state.handle_summary(summary, responder, &salt) {
            return (difference, byte_count);
        }
    }
}

fn collect_requests(difference: &Difference) -> BTreeMap<LogId, Option<u64>> {
    let Ok(requests) = difference.list_requests(|_, _| Ok::<_, Infallible>(Some(Hash::default())));
    requests
        .into_iter()
        .map(|request| (request.log_id, request.remote_sequence))
        .collect()
}

#[test]
fn the_cost_follows_the_difference() {
    let requester: Vec<_> = (0..20_000).map(|index| create_head(index, 1)).collect();
    for (changed_count, byte_limit) in [(0, 60), (10, 550), (100, 4_000), (1_000, 10_000)] {
        let responder: Vec<_> = (0..20_000)
            .map(|index| create_head(index, 1 + u64::from(index < changed_count)))
            .collect();
        let (difference, byte_count) =
            reconcile_heads(&requester, &responder, Precision::Short, changed_count);
        println!("{changed_count} of 20,000 logs changed: {byte_count} bytes");
        assert_eq!(collect_requests(&difference).len(), changed_count);
        assert!(byte_count <= byte_limit);
    }
}

#[test]
fn a_group_of_short_logs_costs_a_few_bits_per_log() {
    let requester: Vec<_> = (0..450)
        .map(|index| create_head(index, u64::from(index % 6 == 0)))
        .collect();
    let mut responder = requester.clone();
    responder[..28]
        .iter_mut()
        .for_each(|head| head.sequence += 1);
    responder.push(create_head(450, 1));
    let (difference, byte_count) = reconcile_heads(&requester, &responder, Precision::Short, 30);
    println!("28 of 450 logs changed and one is new: {byte_count} bytes");
    assert_eq!(collect_requests(&difference).len(), 29);
    assert!(byte_count <= 140);
}

#[test]
fn a_malformed_vector_is_not_decoded() {
    let create_key =
        |index| HeadKey::new(&create_head(index, 3), &Hash::default(), Precision::Short);
    let mut keys: Vec<_> = (0..100).map(create_key).collect();
    keys.sort_unstable();
    let vector = encode_vector(&keys, 0);
    assert_eq!(decode_vector(&vector, &keys).as_ref(), Some(&keys));
    for length in 0..vector.len() {
        assert_eq!(decode_vector(&vector[..length], &keys), None);
    }
    // The first bucket's size is unchanged modulo 16.
    assert_eq!(decode_vector(&vector, &keys[16..]), None);
    // The bucket count is above 2^32.
    assert_eq!(
        decode_vector(&[[0; 4], [0xff; 4], [0; 4], [0; 4]].concat(), &keys),
        None
    );
}

#[test]
fn a_difference_beyond_the_symbol_limit_requests_every_log() {
    let [requester, responder] = [1 << 40, 1 << 41].map(|sequence| {
        (0..60_000)
            .map(|index| create_head(index, sequence))
            .collect::<Vec<_>>()
    });
    let (difference, _) = reconcile_heads(&requester, &responder, Precision::Short, usize::MAX);
    assert_eq!(
        collect_requests(&difference)
            .into_values()
            .filter(Option::is_none)
            .count(),
        60_000
    );
}

#[test]
fn exact_precision_sends_a_forked_log_from_its_start() {
    let responder = [create_head(0, 5)];
    for sequence in [3, 5] {
        let requester = [Head {
            hash: Hash([1; 32]),
            ..create_head(0, sequence)
        }];
        let (difference, _) = reconcile_heads(&requester, &responder, Precision::Exact, 0);
        assert_eq!(
            collect_requests(&difference),
            [(responder[0].log_id, None)].into()
        );
    }
}

/// Generates one log's sequence at the requester and at the responder.
fn generate_log() -> impl Strategy<Value = [Option<u64>; 2]> {
    let generate_sequence = || prop_oneof![20 => 0_u64..5, 1 => any::<u64>(), 1 => Just(u64::MAX)];
    prop_oneof![
        60 => generate_sequence().prop_map(|sequence| [Some(sequence); 2]),
        8 => (generate_sequence(), generate_sequence()).prop_map(|(left, right)| [Some(left), Some(right)]),
        3 => generate_sequence().prop_map(|sequence| [None, Some(sequence)]),
        1 => generate_sequence().prop_map(|sequence| [Some(sequence), None]),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn the_difference_equals_a_direct_comparison(logs in prop::collection::vec(generate_log(), 0..200), is_exact: bool, estimate in 0_usize..100) {
        let [requester, responder] = [0, 1].map(|side| logs.iter().enumerate().filter_map(|(index, log)| Some(create_head(index, log[side]?))).collect::<Vec<_>>());
        let precision = if is_exact { Precision::Exact } else { Precision::Short };
        let (difference, _) = reconcile_heads(&requester, &responder, precision, estimate);
        let missing = logs.iter().enumerate().filter(|(_, log)| log[0] < log[1]);
        let expected: BTreeMap<_, _> = missing.map(|(index, log)| (create_head(index, 0).log_id, log[0])).collect();
        prop_assert_eq!(collect_requests(&difference), expected);
        prop_assert_eq!(difference.is_requester_ahead(), logs.iter().any(|log| log[0] > log[1]));
    }

    #[test]
    fn an_arbitrary_summary_requests_only_local_logs(input in prop::collection::vec(0_u8..8, 0..200)) {
        let heads = [create_head(0, 1), create_head(1, 0)];
        if let Ok(summary) = Summary::decode(&mut Reader::new(&input))
            && let Some(difference) = Responder::new(None).handle_summary(summary, &heads, &Hash::default())
        {
            let is_local = |log_id: &LogId| heads.iter().any(|head| head.log_id == *log_id);
            prop_assert!(collect_requests(&difference).keys().all(is_local));
        }
    }
}
