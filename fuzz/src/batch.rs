//! Batches imported into a store.

use shardfeed_core::Topic;
use shardfeed_core::batch::{BatchWriter, Envelope};
use shardfeed_core::replica::{Origin, Replica, ReplicaError};
use shardfeed_store::LogKind;

use crate::Seeds;
use crate::fixture::{AUTHOR, FIXTURE, Fixture, JOINER, MEMBER};
use crate::script::{iter_steps, write_step};

const RECEIVERS: [usize; 2] = [MEMBER, JOINER];

/// The first byte selects the receiver and each opcode a subscription.
pub(crate) fn import_batches(input: &[u8]) -> Option<()> {
    let (selector, script) = input.split_first()?;
    let receiver_index = RECEIVERS[usize::from(*selector) % RECEIVERS.len()];
    FIXTURE.with_borrow_mut(|fixture| {
        let subscriptions = fixture.list_subscriptions();
        let mut result = Some(());
        for (opcode, batch) in iter_steps(script) {
            let subscription = &subscriptions[usize::from(opcode) % subscriptions.len()];
            match fixture.stores[receiver_index].import_batch(subscription, batch, Origin::Link(1))
            {
                Ok(_) => {}
                Err(ReplicaError::InvalidBatch(_)) => result = None,
                Err(error) => panic!("a batch caused a local failure: {error}"),
            }
        }
        assert_authentic_heads(fixture, receiver_index);
        fixture.stores[receiver_index].rollback().unwrap();
        result
    })
}

/// Asserts that no leaf log of the receiver advanced to an entry that the author lacks.
fn assert_authentic_heads(fixture: &mut Fixture, receiver_index: usize) {
    for change in fixture.stores[receiver_index].take_unhandled_changes() {
        for head in change.heads.iter().map(|change| change.head) {
            let [received, authored] = [receiver_index, AUTHOR].map(|index| {
                fixture.stores[index]
                    .get_log(&change.topic, &head.log_id)
                    .unwrap()
            });
            if received.is_some_and(|log| {
                matches!(
                    log.kind,
                    LogKind::Public | LogKind::Group | LogKind::Membership
                )
            }) {
                let authored = authored.expect("the author holds every log");
                assert!(
                    head.sequence
                        <= authored
                            .head
                            .sequence
                            .max(authored.fork_sequence.unwrap_or(0))
                );
            }
        }
    }
}

pub(crate) fn create_seeds() -> Seeds {
    FIXTURE.with_borrow_mut(|fixture| {
        let mut seeds = Vec::new();
        for (opcode, subscription) in (0..).zip(fixture.list_subscriptions()) {
            for selector in 0..4 {
                let receiver_index = RECEIVERS[usize::from(selector) % RECEIVERS.len()];
                let mut script = vec![selector];
                for batch in fixture.export_batches(receiver_index, &subscription, selector >= 2) {
                    write_step(&mut script, opcode, &batch);
                }
                if matches!(subscription.topic, Topic::Inbox(_)) {
                    write_step(&mut script, opcode, &encode_envelope());
                }
                seeds.push(script);
            }
        }
        seeds
    })
}

fn encode_envelope() -> Vec<u8> {
    let mut writer = BatchWriter::default();
    writer.write_envelope(&Envelope {
        priority: 1,
        sealed: vec![1; 40],
    });
    writer.into_bytes()
}
