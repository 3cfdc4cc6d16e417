//! Tests of the limits on groups, at their real values.

use rand::SeedableRng;
use shardfeed_core::group::{
    Envelope, GroupDescriptor, GroupKind, Invitation, MAX_PREDECESSORS, Membership, Operation,
    OperationBody, Role, Statement,
};
use shardfeed_core::{GroupId, Hash, Instant, SeededRng, UserId};
use shardfeed_sync::CircuitId;

use super::commands::MAX_GROUP_MEMBERS;
use super::history::MAX_CUT_OFFS;
use super::stored_group::{MAX_GROUPS, StoredGroup};
use super::{GroupState, NewGroup};
use crate::app::control::{
    ControlMessage, Hello, MAX_SESSION_BUFFER_BYTES, MAX_TOTAL_BUFFER_BYTES, compute_challenge,
};
use crate::app::invitations::MAX_UNANSWERED_INVITATIONS;
use crate::app::{AppConfig, CircuitInput};
use crate::testing::Network;
use crate::{App, Error, Result};

fn create_app(seed: u64) -> App {
    let store = Network::new(seed).create_store();
    App::open(
        AppConfig::default(),
        store,
        SeededRng::seed_from_u64(seed),
        Instant::ZERO,
        0,
    )
    .unwrap()
}

fn create_group(app: &mut App) -> Result<GroupId> {
    app.create_group(NewGroup {
        name: "a".into(),
        ..NewGroup::default()
    })
}

#[test]
fn full_group_refuses_an_invitation() {
    let mut app = create_app(1);
    let group_id = create_group(&mut app).unwrap();
    let memberships: Vec<Membership> = (2..MAX_GROUP_MEMBERS)
        .map(|_| UserId(rand::RngExt::random(&mut app.rng)).into())
        .collect();
    for chunk in memberships.chunks(1000) {
        let body = OperationBody::Add {
            memberships: chunk.to_vec(),
            role: Role::Member,
        };
        app.append_operation(group_id, body).unwrap();
    }
    let results = [2, 3].map(|seed| app.invite_member(group_id, create_app(seed).get_user_id()));
    assert!(matches!(results, [Ok(_), Err(Error::LimitExceeded(_))]));
}

#[test]
fn device_with_the_most_groups_refuses_another() {
    let mut app = create_app(1);
    let user_id = app.get_user_id();
    for _ in 1..MAX_GROUPS {
        let descriptor =
            GroupDescriptor::generate(user_id, GroupKind::AdminsInvite, "a".into(), &mut app.rng);
        app.insert_stored_group(StoredGroup::new(
            descriptor,
            GroupState::Left,
            user_id.into(),
        ))
        .unwrap();
    }
    let results = [(); 2].map(|()| create_group(&mut app));
    assert!(matches!(results, [Ok(_), Err(Error::LimitExceeded(_))]));
}

#[test]
fn code_works_when_further_envelopes_are_ignored() {
    let [mut inviter, mut invitee] = [1, 2].map(create_app);
    let mut invite_code = String::new();
    for _ in 0..=MAX_UNANSWERED_INVITATIONS {
        let group_id = create_group(&mut inviter).unwrap();
        let statement = Statement::Invited(invitee.get_user_id().into(), Role::Member);
        let invitation = Invitation {
            removed_parties: Default::default(),
            preview: Default::default(),
            descriptor: inviter
                .get_stored_group(group_id)
                .unwrap()
                .descriptor
                .clone(),
            attestation: inviter.sign_statement(group_id, statement).unwrap(),
        };
        invite_code = invitation.encode_code();
        invitee
            .receive_envelope(Envelope {
                invitation,
                keys: Vec::new(),
            })
            .unwrap();
    }
    assert_eq!(
        invitee.list_groups().unwrap().len(),
        MAX_UNANSWERED_INVITATIONS
    );
    let group_id = invitee.join_group_by_code(&invite_code).unwrap();
    assert_eq!(
        invitee.get_group(group_id).unwrap().state,
        GroupState::Joining
    );
}

/// Opens a session in which the peer sends `batch_bytes` and no authorization result.
fn fill_session(
    app: &mut App,
    group_id: GroupId,
    circuit: CircuitId,
    batch_bytes: usize,
) -> Result<()> {
    let handshake_hash = Hash::default();
    let hello = Hello {
        proof: app.prove_authority(&compute_challenge(group_id, &handshake_hash, true))?,
        admission: 0,
        invitation: None,
        heads: Vec::new(),
        epochs: Vec::new(),
        is_handing_over: false,
        is_member: false,
        has_left: false,
        revocations: Vec::new(),
    };
    [
        CircuitInput::Opened {
            role: shardfeed_sync::Role::Responder,
            handshake_hash,
        },
        CircuitInput::Message(ControlMessage::Hello(Box::new(hello)).encode()),
        CircuitInput::Message(ControlMessage::Batch(vec![0; batch_bytes]).encode()),
    ]
    .into_iter()
    .try_for_each(|input| app.handle_control_circuit(circuit, group_id, input))
}

#[test]
fn control_sessions_buffer_a_bounded_number_of_bytes() {
    let mut app = create_app(1);
    let group_id = create_group(&mut app).unwrap();
    let result = fill_session(
        &mut app,
        group_id,
        CircuitId(0),
        MAX_SESSION_BUFFER_BYTES + 1,
    );
    assert!(matches!(result, Err(Error::LimitExceeded(_))));

    let batch_bytes = MAX_SESSION_BUFFER_BYTES - 1024;
    let result = (1..10)
        .try_for_each(|index| fill_session(&mut app, group_id, CircuitId(index), batch_bytes));
    assert!(matches!(result, Err(Error::LimitExceeded(_))));
    assert_eq!(
        app.groups.control_sessions.len(),
        MAX_TOTAL_BUFFER_BYTES / MAX_SESSION_BUFFER_BYTES
    );
    app.handle_control_circuit(CircuitId(1), group_id, CircuitInput::Closed)
        .unwrap();
    fill_session(&mut app, group_id, CircuitId(10), batch_bytes).unwrap();
}

#[test]
fn member_with_more_logs_than_cut_offs_can_be_removed() {
    let mut app = create_app(1);
    let group_id = create_group(&mut app).unwrap();
    for _ in 0..MAX_CUT_OFFS {
        app.start_generation().unwrap();
        let (spec, body) = app.seal_group_content(group_id, b"{}").unwrap();
        app.append_entries(&spec, shardfeed_core::log::EntryKind::Content, &[body])
            .unwrap();
    }
    let user_id = app.get_user_id();
    let cut_offs = app.list_cut_offs(group_id, user_id, |_| true).unwrap();
    assert_eq!(cut_offs.len(), MAX_CUT_OFFS);
    app.append_removal(group_id, user_id.into()).unwrap();
    let history = app.load_membership_history(group_id).unwrap();
    assert!(history.has_left(user_id.into()));
    assert_eq!(
        history.roster.iter_valid_operations(&history.graph).count(),
        2,
        "the membership log keeps its cut-off"
    );
}

#[test]
fn operation_with_too_many_predecessors_is_malformed() {
    let results = [MAX_PREDECESSORS, MAX_PREDECESSORS + 1].map(|count| {
        let operation = Operation {
            predecessors: vec![Hash::default(); count],
            body: OperationBody::Add {
                memberships: Vec::new(),
                role: Role::Member,
            },
        };
        Operation::decode(&operation.encode()).is_ok()
    });
    assert_eq!(results, [true, false]);
}
