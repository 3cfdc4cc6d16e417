//! The records of the metafeed tree. Every record that decodes must encode to the same bytes.

use shardfeed_core::Hash;
use shardfeed_core::batch::{BatchRecord, decode_batch};
use shardfeed_core::crypto::VerifyingKey;
use shardfeed_core::log::{PayloadHeader, Run, Tombstone};
use shardfeed_core::tree::{
    AncestryProof, DeviceCertificate, DeviceKeys, ForkProof, MetafeedEntry, Mmr, Record, RootEntry,
    ShardEntry,
};

use crate::Seeds;
use crate::fixture::{FIXTURE, JOINER, create_rng};

fn decode_canonical<T: Record>(bytes: &[u8]) -> Option<T> {
    let record = T::from_bytes(bytes).ok()?;
    assert_eq!(record.to_bytes(), bytes, "the encoding is not canonical");
    Some(record)
}

fn create_unrelated_key() -> VerifyingKey {
    DeviceKeys::generate(&mut create_rng(0))
        .signing_key()
        .verifying_key()
}

fn encode_seed(selector: u8, record: &impl Record) -> Vec<u8> {
    [vec![selector], record.to_bytes()].concat()
}

fn list_records() -> Vec<BatchRecord> {
    FIXTURE.with_borrow_mut(|fixture| {
        let subscriptions = fixture.list_subscriptions();
        let batches = subscriptions
            .iter()
            .flat_map(|subscription| fixture.export_batches(JOINER, subscription, true));
        batches
            .flat_map(|batch| decode_batch(&batch).unwrap())
            .collect()
    })
}

/// The first byte selects the type.
pub(crate) fn decode_entry(input: &[u8]) -> Option<()> {
    match input {
        [0, bytes @ ..] => drop(decode_canonical::<RootEntry>(bytes)?.verify()),
        [1, bytes @ ..] => drop(decode_canonical::<ShardEntry>(bytes)?.verify()),
        [2, bytes @ ..] => assert!(
            decode_canonical::<Run>(bytes)?
                .verify(create_unrelated_key())
                .is_err()
        ),
        [3, bytes @ ..] => {
            let (header, body) = PayloadHeader::split_payload(bytes).ok()?;
            assert_eq!(
                PayloadHeader::split_payload(&header.build_payload(body)),
                Ok((header, body))
            );
            decode_canonical::<Tombstone>(body);
        }
        _ => return None,
    }
    Some(())
}

pub(crate) fn create_entry_seeds() -> Seeds {
    let encode_record = |record| match record {
        BatchRecord::RootEntry(entry) => vec![encode_seed(0, &*entry)],
        BatchRecord::ShardEntry(entry) => vec![encode_seed(1, &entry)],
        BatchRecord::ExplicitRun(run) | BatchRecord::Tombstone(run) => {
            let payloads = run
                .entries
                .iter()
                .filter_map(|entry| Some([&[3], entry.payload()?].concat()));
            payloads.chain([encode_seed(2, &run)]).collect()
        }
        _ => Vec::new(),
    };
    list_records().into_iter().flat_map(encode_record).collect()
}

/// The first byte selects the type.
pub(crate) fn decode_proof(input: &[u8]) -> Option<()> {
    match input {
        [0, bytes @ ..] => drop(decode_canonical::<DeviceCertificate>(bytes)?.verify()),
        [1, bytes @ ..] => {
            drop(decode_canonical::<ForkProof>(bytes)?.verify(Some(&create_unrelated_key())))
        }
        [2, bytes @ ..] => drop(decode_canonical::<AncestryProof>(bytes)?),
        [3, bytes @ ..] => decode_canonical::<Mmr>(bytes)?.push(Hash::default()),
        _ => return None,
    }
    Some(())
}

pub(crate) fn create_proof_seeds() -> Seeds {
    let history = [1, 2, 3, 4, 5].map(|byte| Hash([byte; 32]));
    let mut range = Mmr::default();
    history.iter().for_each(|hash| range.push(*hash));
    let mut seeds = vec![
        encode_seed(2, &AncestryProof::build(&history, 2).unwrap()),
        encode_seed(3, &range),
    ];
    seeds.extend(
        list_records()
            .into_iter()
            .filter_map(|record| match record {
                BatchRecord::Certificate(certificate) => Some(encode_seed(0, &*certificate)),
                BatchRecord::ForkProof(proof) => Some(encode_seed(1, &proof)),
                _ => None,
            }),
    );
    assert!(
        seeds.iter().any(|seed| seed[0] == 1),
        "the fixture has no fork"
    );
    seeds
}
