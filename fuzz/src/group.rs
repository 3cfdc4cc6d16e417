//! Membership operations and invitation envelopes.

use std::sync::LazyLock;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::group::{
    Attestation, Author, CutOff, Envelope, EpochKey, GroupDescriptor, GroupKind, Invitation,
    Operation, OperationBody, OperationGraph, OperationSource, RemovalProof, Role, Roster,
    Statement, VerifiedOperation,
};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::tree::{AuthorityProof, DeviceKeys, RootState, UserKeys};
use shardfeed_core::{Hash, LogId};

use crate::Seeds;
use crate::fixture::create_rng;
use crate::script::{iter_steps, write_step};

const USER_COUNT: u8 = 4;

static USERS: LazyLock<Vec<(UserKeys, DeviceKeys)>> = LazyLock::new(|| {
    let rng = &mut create_rng(1);
    (0..USER_COUNT)
        .map(|_| (UserKeys::generate(rng), DeviceKeys::generate(rng)))
        .collect()
});
static DESCRIPTOR: LazyLock<GroupDescriptor> = LazyLock::new(|| {
    GroupDescriptor::generate(
        USERS[0].0.user_id(),
        GroupKind::MembersInvite,
        "name".into(),
        &mut create_rng(2),
    )
});

fn get_author(user_index: u8) -> Author {
    let (user, device) = &USERS[usize::from(user_index)];
    Author {
        membership: user.user_id().into(),
        device_id: device.device_id(),
    }
}

/// Returns an id that a mutation of one byte turns into the id of another operation.
fn create_operation_id(user_index: u8, sequence: u8) -> Hash {
    let mut id = Hash::default();
    id.0[..2].copy_from_slice(&[user_index, sequence]);
    id
}

fn sign_statement(user_index: usize, statement: Statement) -> Attestation {
    let (user, device) = &USERS[user_index];
    let certificate = RootState::create_user(user, device)
        .0
        .certify_device(device.device_id())
        .unwrap();
    let challenge = statement.compute_challenge(&DESCRIPTOR.compute_group_id(), 0);
    Attestation {
        statement,
        signer_admission: 0,
        proof: AuthorityProof::new(certificate, device, &challenge),
    }
}

/// Each step is the next entry in the membership log of the user that its opcode selects. The
/// roster must not depend on the order of arrival.
pub(crate) fn compute_roster(script: &[u8]) -> Option<()> {
    let group_id = DESCRIPTOR.compute_group_id();
    let (mut log_lengths, mut operations) = ([0; USER_COUNT as usize], Vec::new());
    for (opcode, bytes) in iter_steps(script).take(64) {
        let user_index = opcode % USER_COUNT;
        let sequence = &mut log_lengths[usize::from(user_index)];
        *sequence += 1;
        let source = OperationSource {
            id: create_operation_id(user_index, *sequence),
            author: get_author(user_index),
            log_id: LogId(create_operation_id(user_index, 0).0),
            sequence: (*sequence).into(),
            is_on_branch: opcode >= 128,
            header: PayloadHeader::new(EntryKind::Content, 0, 0),
        };
        operations.push(VerifiedOperation::verify(&group_id, source, bytes).ok()?);
    }
    let forward = summarize_roster(operations.iter());
    assert_eq!(forward, summarize_roster(operations.iter().rev()));
    Some(())
}

fn summarize_roster<'a>(operations: impl Iterator<Item = &'a VerifiedOperation>) -> Vec<u8> {
    let mut graph = OperationGraph::default();
    operations.for_each(|operation| graph.insert(operation.clone()));
    let roster = Roster::compute(&DESCRIPTOR, &graph);
    let next_memberships: Vec<_> = USERS
        .iter()
        .map(|(user, _)| roster.get_next_membership(&user.user_id()))
        .collect();
    let has_removal_proof =
        RemovalProof::build(&roster, &graph, get_author(2).membership).is_some();
    encode_value(&(
        Vec::from_iter(roster.iter_members()),
        roster.get_frontier(),
        next_memberships,
        has_removal_proof,
    ))
}

pub(crate) fn create_operation_seeds() -> Seeds {
    let epoch_id = EpochKey::generate(&mut create_rng(3)).compute_epoch_id();
    let encryption_key = USERS[3].1.derive_encryption_key();
    let [founder, admin, member, invitee] = [0, 1, 2, 3].map(|index| get_author(index).membership);
    let attest_statement = |signer_index, statement, target_index| OperationBody::Attest {
        attestation: Box::new(sign_statement(signer_index, statement)),
        cut_offs: vec![CutOff {
            log_id: LogId(create_operation_id(target_index, 0).0),
            sequence: 1,
            hash: create_operation_id(target_index, 1),
        }],
    };
    let bodies = [
        (
            0,
            OperationBody::StartEpoch {
                epoch_id,
                removal_digest: Hash::default(),
            },
        ),
        (
            0,
            OperationBody::Add {
                memberships: vec![admin, member],
                role: Role::Member,
            },
        ),
        (0, attest_statement(0, Statement::Appointed(admin), 1)),
        (
            2,
            attest_statement(2, Statement::Invited(invitee, Role::Member), 3),
        ),
        (
            3,
            OperationBody::RequestSecrets {
                epoch_ids: vec![epoch_id],
                encryption_key,
            },
        ),
        (
            1,
            OperationBody::GrantSecrets {
                encryption_key,
                epoch_ids: vec![epoch_id],
                sealed_secrets: vec![1],
            },
        ),
        (1, attest_statement(1, Statement::Removed(member), 2)),
        (0, attest_statement(0, Statement::Removed(admin), 1)),
        (1, attest_statement(1, Statement::Removed(founder), 0)),
    ];
    let (mut script, mut log_lengths, mut previous_id) =
        (Vec::new(), [0; USER_COUNT as usize], None);
    let prefixes = bodies.map(|(user_index, body)| {
        let predecessors = Vec::from_iter(previous_id);
        write_step(
            &mut script,
            user_index,
            &Operation { predecessors, body }.encode(),
        );
        log_lengths[usize::from(user_index)] += 1;
        previous_id = Some(create_operation_id(
            user_index,
            log_lengths[usize::from(user_index)],
        ));
        script.clone()
    });
    prefixes.into()
}

/// Reads the input as a sealed envelope or, because any sender can seal, as its plaintext.
pub(crate) fn open_envelope(input: &[u8]) -> Option<()> {
    let (user, device) = &USERS[1];
    let envelope = match input.split_first()? {
        (0, sealed) => Envelope::open(&user.user_id(), &device.derive_decryption_key(), sealed)?,
        (_, plaintext) => decode_value(plaintext).ok()?,
    };
    let parsed = Invitation::parse_code(&envelope.invitation.encode_code()).ok()?;
    assert_eq!(encode_value(&parsed), encode_value(&envelope.invitation));
    parsed.verify_invitee().map(drop)
}

pub(crate) fn create_envelope_seeds() -> Seeds {
    let ((user, device), rng) = (&USERS[1], &mut create_rng(4));
    let attestation = sign_statement(0, Statement::Invited(user.user_id().into(), Role::Member));
    let envelope = Envelope {
        invitation: Invitation {
            descriptor: DESCRIPTOR.clone(),
            attestation,
            preview: Default::default(),
            removed_parties: Default::default(),
        },
        keys: vec![EpochKey::generate(rng)],
    };
    let sealed = envelope.seal(
        &user.user_id(),
        [device.derive_encryption_key()].into_iter(),
        rng,
    );
    vec![
        [vec![0], sealed].concat(),
        [vec![1], encode_value(&envelope)].concat(),
    ]
}
