//! The keys that a recovered device keeps only in memory, and the request for the phrase.

use std::time::Duration;

use shardfeed_core::crypto::DecryptionKey;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::LateKind;
use shardfeed_node::testing::{NodeIndex, declare_table};
use shardfeed_node::{Error, Reason};
use shardfeed_store::IDENTITY_NAMESPACE;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

impl Fixture {
    pub(super) fn restart_node(&mut self, node: NodeIndex) {
        let store = self.network.stop_node(node);
        self.network.start_node(node, store).unwrap();
    }

    fn needs_phrase(&mut self, node: NodeIndex) -> bool {
        self.call(node, |app| app.needs_recovery_phrase())
    }

    fn unlock_keyring(&mut self, node: NodeIndex) {
        let phrase = self.call(PRIMARY, |app| app.get_recovery_phrase());
        self.call(node, |app| app.unlock_keyring(&phrase));
        assert!(!self.needs_phrase(node));
    }

    fn count_stored_device_keys(&mut self, node: NodeIndex) -> usize {
        let store = self.network.get_store(node);
        let table = declare_table::<String, Vec<DecryptionKey>>(IDENTITY_NAMESPACE);
        let keys = store.get_row(table, "recovered device keys v1");
        keys.unwrap().unwrap_or_default().len()
    }
}

#[test]
fn store_keeps_only_the_keys_of_removed_devices_after_the_first_keyring_sync() {
    let mut fixture = Fixture::new(1);
    let followed = fixture.follow_new_user(PRIMARY);
    fixture.pair_device();
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, FOLLOWER);
    fixture.restart_node(recovered);
    fixture.connect_and_sync(recovered, RELAY);
    assert_eq!(fixture.list_follows(recovered), [followed]);
    assert_eq!(fixture.count_stored_device_keys(recovered), 0);
    fixture.revoke_device(recovered, PRIMARY);
    assert_eq!(fixture.count_stored_device_keys(recovered), 1);
}

#[test]
fn claim_of_the_primary_role_stores_no_key_beyond_the_next_sync() {
    let mut fixture = Fixture::new(2);
    let tablet = fixture.pair_device();
    let phrase = fixture.call(PRIMARY, |app| app.get_recovery_phrase());
    fixture.call(tablet, |app| app.claim_primary(&phrase));
    fixture.run_sync();
    assert_eq!(fixture.count_stored_device_keys(tablet), 0);
}

#[test]
fn setting_that_arrives_after_a_restart_needs_the_phrase() {
    for is_revoked in [false, true] {
        let mut fixture = Fixture::new(3);
        fixture.sync_and_disconnect(&[PRIMARY]);
        let followed = fixture.follow_new_user(PRIMARY);
        let other_relay = fixture.network.add_relay();
        fixture.connect_and_sync(PRIMARY, other_relay);
        fixture.network.disconnect(PRIMARY, other_relay);
        let recovered = fixture.start_recovery();
        fixture.connect_and_sync(recovered, RELAY);
        if is_revoked {
            fixture.revoke_device(recovered, PRIMARY);
        }
        fixture.restart_node(recovered);
        fixture.run_sync();
        assert!(!fixture.needs_phrase(recovered));
        fixture.connect_and_sync(other_relay, RELAY);
        fixture.restart_node(recovered);
        assert!(fixture.needs_phrase(recovered));

        let other_phrase = fixture.call(FOLLOWER, |app| app.get_recovery_phrase());
        let result = (fixture.network).call(recovered, |app| app.unlock_keyring(&other_phrase));
        assert!(matches!(
            result,
            Err(Error::Refused(Reason::PhraseOfOtherUser, _))
        ));
        fixture.unlock_keyring(recovered);
        assert_eq!(
            fixture.count_stored_device_keys(recovered),
            usize::from(is_revoked)
        );
        fixture.restart_node(recovered);
        fixture.run_sync();
        assert!(!fixture.needs_phrase(recovered));
        if is_revoked {
            let late = fixture.list_late_entries(recovered);
            assert_eq!(
                Vec::from_iter(late.iter().map(|late| late.kind)),
                [LateKind::Follow]
            );
            fixture.decide_late_entries(recovered, true);
        }
        assert_eq!(fixture.list_follows(recovered), [followed]);
    }
}

#[test]
fn live_device_that_repeats_its_settings_causes_no_request_for_the_phrase() {
    let mut fixture = Fixture::new(4);
    fixture.sync_and_disconnect(&[PRIMARY]);
    let followed = fixture.follow_new_user(PRIMARY);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.restart_node(recovered);
    fixture.connect_and_sync(PRIMARY, RELAY);
    let code = fixture.call(recovered, |app| app.create_link_code());
    let tablet = fixture.start_device(shardfeed_node::app::identity::IdentitySource::Link(code));
    fixture.connect_and_sync(tablet, RELAY);
    for node in [PRIMARY, recovered, tablet] {
        assert_eq!(fixture.list_follows(node), [followed]);
        assert!(!fixture.needs_phrase(node));
    }
}

#[test]
fn mirrored_group_that_is_reached_after_a_restart_opens_with_the_phrase_or_a_revoked_key() {
    for is_revoked in [false, true] {
        let mut fixture = Fixture::new(5);
        fixture.set_default_mirror(PRIMARY);
        let group_id = fixture.create_group(PRIMARY, &[FOLLOWER]);
        fixture.send_message(FOLLOWER, group_id, "message");
        let other_relay = fixture.network.add_relay();
        fixture.connect_and_sync(other_relay, RELAY);
        fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER, other_relay]);
        let recovered = fixture.start_recovery();
        fixture.connect_and_sync(recovered, other_relay);
        if is_revoked {
            fixture.revoke_device(recovered, PRIMARY);
        }
        fixture.restart_node(recovered);
        fixture.connect_and_sync(other_relay, RELAY);
        assert_eq!(fixture.needs_phrase(recovered), !is_revoked);
        if !is_revoked {
            assert_eq!(fixture.list_messages(recovered, group_id), [""; 0]);
            fixture.restart_node(recovered);
            assert!(fixture.needs_phrase(recovered));
            fixture.unlock_keyring(recovered);
        }
        assert_eq!(fixture.list_messages(recovered, group_id), ["message"]);
    }
}

#[test]
fn running_device_drops_the_keyring_key_after_a_day() {
    for (hour_count, expected) in [(23, false), (25, true)] {
        let mut fixture = Fixture::new(6);
        fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
        let recovered = fixture.start_recovery();
        fixture.sync_sequentially(&[recovered]);
        fixture.network.run_for(Duration::from_hours(hour_count));
        fixture.follow_new_user(PRIMARY);
        let other_relay = fixture.network.add_relay();
        fixture.connect_and_sync(PRIMARY, other_relay);
        fixture.network.disconnect(PRIMARY, other_relay);
        fixture.connect_and_sync(recovered, other_relay);
        assert_eq!(fixture.needs_phrase(recovered), expected);
        assert_eq!(fixture.list_follows(recovered).is_empty(), expected);
    }
}

#[test]
fn invitation_that_is_sealed_only_to_the_lost_device_needs_the_phrase() {
    let mut fixture = Fixture::new(6);
    let group_id = fixture.create_group(FOLLOWER, &[]);
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.sync_and_disconnect(&[recovered]);
    fixture.restart_node(recovered);
    // The inviter has the root from before the recovery, and reaches only a relay that lacks the new one.
    let (user_id, other_relay) = (fixture.author, fixture.network.add_relay());
    fixture.call(FOLLOWER, |app| app.invite_member(group_id, user_id));
    fixture.connect_and_sync(FOLLOWER, other_relay);
    fixture.network.stop_node(FOLLOWER);
    assert!(!fixture.needs_phrase(recovered));

    fixture.connect_and_sync(recovered, other_relay);
    fixture.restart_node(recovered);
    assert!(fixture.needs_phrase(recovered));
    fixture.unlock_keyring(recovered);
    let view = fixture.call(recovered, |app| app.get_group(group_id));
    assert_eq!(view.state, GroupState::Invited);
    fixture.restart_node(recovered);
    fixture.run_sync();
    assert!(!fixture.needs_phrase(recovered));
}
