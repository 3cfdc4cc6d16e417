//! Invitations by a user that is not in the group.

use std::time::Duration;

use shardfeed_core::group::{Attestation, Envelope, Invitation, Membership, Role, Statement};
use shardfeed_core::{GroupId, UserId};

use crate::app::AppConfig;
use crate::app::identity::IdentitySource;
use crate::app::membership::{GroupState, NewGroup};
use crate::testing::{Network, NodeIndex};
use crate::{App, Result};

const RELAY: NodeIndex = NodeIndex(0);
const ADMIN: NodeIndex = NodeIndex(1);
const STRANGER: NodeIndex = NodeIndex(2);
const PHONE: NodeIndex = NodeIndex(3);
const LAPTOP: NodeIndex = NodeIndex(4);

struct Fixture {
    network: Network,
    group_id: GroupId,
    invitee_id: UserId,
}

impl Fixture {
    fn new() -> Result<Self> {
        let mut network = Network::new(1);
        network.add_relay();
        for node in [ADMIN, STRANGER, PHONE] {
            network.add_device();
            network.connect(node, RELAY);
        }
        let identity = IdentitySource::Link(network.call(PHONE, App::create_link_code)?);
        network.add_node(AppConfig {
            identity,
            ..AppConfig::default()
        });
        network.connect(LAPTOP, RELAY);
        let group = NewGroup {
            name: "Market".into(),
            ..NewGroup::default()
        };
        Ok(Self {
            group_id: network.call(ADMIN, |app| app.create_group(group))?,
            invitee_id: network.call(PHONE, |app| Ok(app.get_user_id()))?,
            network,
        })
    }

    /// Calls `operation` with the group and the invitee, and lets the network settle.
    #[track_caller]
    fn call_node<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App, GroupId, UserId) -> Result<T>,
    ) -> T {
        let result =
            (self.network).call(node, |app| operation(app, self.group_id, self.invitee_id));
        self.network.run_for(Duration::from_secs(60));
        result.unwrap()
    }

    fn forge_invitation(&mut self, admission: u32) {
        let descriptor = self.call_node(ADMIN, |app, group_id, _| {
            Ok(app.get_stored_group(group_id)?.descriptor.clone())
        });
        let attestation = self.call_node(STRANGER, |app, group_id, user_id| {
            let statement = Statement::Invited(Membership { user_id, admission }, Role::Member);
            let proof = app.prove_authority(&statement.compute_challenge(&group_id, 0))?;
            Ok(Attestation {
                statement,
                signer_admission: 0,
                proof,
            })
        });
        let invitation = Invitation {
            descriptor,
            attestation,
            preview: Default::default(),
            removed_parties: Default::default(),
        };
        self.call_node(PHONE, |app, _, _| {
            app.receive_envelope(Envelope {
                invitation,
                keys: Vec::new(),
            })
        });
    }

    #[track_caller]
    fn assert_state(&mut self, expected: GroupState) {
        for node in [PHONE, LAPTOP] {
            let view = self.call_node(node, |app, group_id, _| app.get_group(group_id));
            assert_eq!(view.state, expected, "{node:?}");
        }
    }
}

#[test]
fn declined_forgery_bars_no_later_invitation() -> Result<()> {
    for admission in [1, u32::MAX] {
        let mut fixture = Fixture::new()?;
        fixture.forge_invitation(admission);
        fixture.call_node(PHONE, |app, group_id, _| app.decline_invitation(group_id));
        for _ in 0..2 {
            fixture.call_node(ADMIN, App::invite_member);
            fixture.assert_state(GroupState::Invited);
            fixture.call_node(LAPTOP, |app, group_id, _| app.join_group(group_id));
            fixture.assert_state(GroupState::Member);
            fixture.call_node(PHONE, |app, group_id, _| app.leave_group(group_id));
            fixture.assert_state(GroupState::Left);
        }
    }
    Ok(())
}

#[test]
fn code_works_after_an_accepted_forgery() -> Result<()> {
    let mut fixture = Fixture::new()?;
    fixture.call_node(ADMIN, App::invite_member);
    fixture.forge_invitation(u32::MAX);
    fixture.call_node(PHONE, |app, group_id, _| app.join_group(group_id));
    fixture.assert_state(GroupState::Member);
    fixture.call_node(PHONE, |app, group_id, _| app.leave_group(group_id));
    let code = fixture.call_node(ADMIN, App::invite_member);
    fixture.call_node(PHONE, |app, _, _| app.join_group_by_code(&code));
    fixture.assert_state(GroupState::Member);
    Ok(())
}

#[test]
fn forgery_cancels_no_accepted_invitation() -> Result<()> {
    let mut fixture = Fixture::new()?;
    fixture.call_node(ADMIN, App::invite_member);
    fixture.network.disconnect(ADMIN, RELAY);
    fixture.call_node(PHONE, |app, group_id, _| app.join_group(group_id));
    fixture.forge_invitation(u32::MAX);
    fixture.assert_state(GroupState::Joining);
    Ok(())
}

#[test]
fn direct_conversation_of_two_other_users_is_not_listed() -> Result<()> {
    let mut fixture = Fixture::new()?;
    fixture.network.disconnect(ADMIN, RELAY);
    fixture.group_id = fixture.call_node(ADMIN, |app, _, user_id| {
        app.create_direct_group(user_id, None)
    });
    fixture.forge_invitation(0);
    assert_eq!(fixture.call_node(PHONE, |app, _, _| app.list_groups()), []);
    Ok(())
}
