//! The trust of a retired device after the revocation of a primary.

use shardfeed_core::DeviceId;
use shardfeed_core::tree::RecoveryPhrase;
use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::{DeviceState, IdentitySource};
use shardfeed_node::testing::NodeIndex;

use crate::groups::devices::revoke_device;
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

/// A group whose founder has an offline `tablet`. Unknown to any other node, the tablet has invited
/// `accomplice` and written a message.
struct Theft {
    fixture: Fixture,
    phrase: RecoveryPhrase,
    member: NodeIndex,
    tablet: NodeIndex,
    tablet_id: DeviceId,
    accomplice: NodeIndex,
}

fn get_device_id(fixture: &mut Fixture, node: NodeIndex) -> DeviceId {
    fixture.call(node, |app, _| Ok(app.get_device_id()))
}

fn get_device_state(fixture: &mut Fixture, node: NodeIndex, target: NodeIndex) -> DeviceState {
    let device_id = get_device_id(fixture, target);
    let mut devices = fixture.call(node, |app, _| app.list_devices()).into_iter();
    let device = devices.find(|device| device.device_id == device_id);
    device.unwrap().state
}

impl Theft {
    fn new(seed: u64) -> Self {
        let mut fixture = Fixture::new(seed);
        let member = fixture.add_member(LEFT_RELAY);
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
        fixture.disconnect_nodes(&[tablet]);
        let accomplice = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let code = fixture.call_with_user(tablet, App::invite_member, accomplice);
        fixture.network.disconnect(accomplice, LEFT_RELAY);
        fixture.call(accomplice, |app, _| app.join_group_by_code(&code));
        fixture.send_message(tablet, "forged");
        let tablet_id = get_device_id(&mut fixture, tablet);
        Self {
            fixture,
            phrase,
            member,
            tablet,
            tablet_id,
            accomplice,
        }
    }

    fn retire_tablet(&mut self, primary: NodeIndex) {
        (self.fixture).call(primary, |app, _| app.retire_device(self.tablet_id));
    }

    fn recover_user(&mut self) -> NodeIndex {
        let source = IdentitySource::Recover(self.phrase.clone());
        let phone = self.fixture.add_device(LEFT_RELAY, source);
        self.fixture.network.run_for(DELIVERY_TIMEOUT);
        phone
    }

    /// Connects the tablet and then its accomplice, and asserts that neither gains anything.
    fn assert_tablet_has_no_authority(&mut self) {
        let fixture = &mut self.fixture;
        fixture.reconnect_nodes(&[self.tablet]);
        fixture.send_message(self.member, "members only");
        fixture.reconnect_nodes(&[self.accomplice]);
        fixture.network.run_for(2 * DELIVERY_TIMEOUT);
        fixture.wait_for_texts(self.member, &["members only"]);
        let accomplice_id = fixture.get_user_id(self.accomplice);
        assert!(!fixture.list_user_ids(self.member).contains(&accomplice_id));
        for node in [self.accomplice, self.tablet] {
            assert!(!fixture.list_texts(node).contains("members only"));
        }
    }
}

#[test]
fn device_retired_during_a_suspension_that_the_group_never_got_has_no_authority() {
    let mut theft = Theft::new(1);
    (theft.fixture).disconnect_nodes(&[FOUNDER, theft.member]);
    let phone = theft.recover_user();
    revoke_device(&mut theft.fixture, phone, FOUNDER);
    theft.retire_tablet(phone);
    theft.fixture.reconnect_nodes(&[theft.member]);
    theft.assert_tablet_has_no_authority();
}

#[test]
fn device_retired_by_a_thief_has_no_authority_before_the_cut_offs_arrive() {
    let mut theft = Theft::new(2);
    let user_id = theft.fixture.get_user_id(FOUNDER);
    (theft.fixture).call(theft.member, |app, _| app.follow_user(user_id, None));
    theft.retire_tablet(FOUNDER);
    (theft.fixture).disconnect_nodes(&[FOUNDER, theft.member]);
    let phone = theft.recover_user();
    revoke_device(&mut theft.fixture, phone, FOUNDER);
    // The member learns of the revocation only from the root.
    theft.fixture.disconnect_nodes(&[phone]);
    theft.fixture.reconnect_nodes(&[theft.member]);
    theft.assert_tablet_has_no_authority();
}

#[test]
fn retired_device_that_one_primary_confirmed_loses_its_authority_under_the_next() {
    let mut theft = Theft::new(3);
    let laptop = theft.fixture.link_device(FOUNDER, LEFT_RELAY);
    theft.fixture.disconnect_nodes(&[FOUNDER, laptop]);
    let first_phone = theft.recover_user();
    // This revocation confirms the tablet in the group.
    revoke_device(&mut theft.fixture, first_phone, laptop);
    theft.retire_tablet(FOUNDER);
    theft.fixture.reconnect_nodes(&[FOUNDER]);
    theft.fixture.disconnect_nodes(&[FOUNDER, first_phone]);
    let second_phone = theft.recover_user();
    revoke_device(&mut theft.fixture, second_phone, FOUNDER);
    theft.fixture.network.run_for(DELIVERY_TIMEOUT);
    theft.assert_tablet_has_no_authority();
}

#[test]
fn device_retired_by_a_thief_does_not_admit_a_joining_device() {
    let mut theft = Theft::new(4);
    theft.retire_tablet(FOUNDER);
    (theft.fixture).disconnect_nodes(&[FOUNDER, theft.member]);
    let phone = theft.recover_user();
    revoke_device(&mut theft.fixture, phone, FOUNDER);
    theft.fixture.reconnect_nodes(&[theft.tablet]);
    let state = theft.fixture.get_view(phone).unwrap().state;
    assert_eq!(state, GroupState::Joining);
    theft.fixture.disconnect_nodes(&[theft.tablet]);
    theft.fixture.reconnect_nodes(&[theft.member]);
    theft.assert_tablet_has_no_authority();
    theft.fixture.wait_for_texts(phone, &["members only"]);
}

#[test]
fn revocation_returns_the_retired_devices_that_only_the_revoked_primary_vouched_for() {
    for is_retired_by_founder in [true, false] {
        let mut theft = Theft::new(5);
        if is_retired_by_founder {
            theft.retire_tablet(FOUNDER);
        }
        theft.fixture.disconnect_nodes(&[FOUNDER]);
        let phone = theft.recover_user();
        theft.retire_tablet(phone);
        // The rule holds on a later primary, which has only the root.
        theft.fixture.disconnect_nodes(&[phone]);
        let (phone, fixture) = (theft.recover_user(), &mut theft.fixture);
        let mut expected_ids = vec![get_device_id(fixture, FOUNDER)];
        let device_ids = fixture.call(phone, |app, _| {
            app.revoke_device_with_links(expected_ids[0], false)
        });
        expected_ids.extend(is_retired_by_founder.then_some(theft.tablet_id));
        assert_eq!(device_ids, expected_ids);
        fixture.reconnect_nodes(&[theft.tablet]);
        let is_shown = fixture.list_texts(theft.member).contains("forged");
        assert_eq!(is_shown, !is_retired_by_founder);
    }
}

#[test]
fn device_that_claimed_the_primary_role_is_not_suspended_by_a_later_recovery() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(LEFT_RELAY);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let [tablet, laptop] = [LEFT_RELAY; 2].map(|relay| fixture.link_device(FOUNDER, relay));
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.call(tablet, |app, _| app.claim_primary(&phrase));
    revoke_device(&mut fixture, tablet, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        [tablet, laptop].map(|node| get_device_state(&mut fixture, phone, node)),
        [DeviceState::Live, DeviceState::Suspended]
    );
    fixture.send_message(tablet, "message");
    fixture.wait_for_texts(member, &["message"]);
}
