//! A call that fails after it has changed a group.

use std::time::Duration;

use shardfeed_node::Error;
use shardfeed_node::app::groups::GroupState;

use super::fixture::{FOLLOWER, Fixture, PRIMARY};

#[test]
fn failed_call_has_no_effect_whenever_it_interrupts_a_control_session() {
    for delay_ms in (0..400).step_by(10) {
        let mut fixture = Fixture::new(1);
        let (group_id, author) = (fixture.create_group(FOLLOWER, &[PRIMARY]), fixture.author);
        fixture.sync_and_disconnect(&[PRIMARY]);
        fixture.call(FOLLOWER, |app| app.exclude_member(group_id, author));
        fixture.network.connect(PRIMARY, FOLLOWER);
        fixture.network.run_for(Duration::from_millis(delay_ms));
        let result = fixture.network.call(PRIMARY, |app| {
            app.leave_group(group_id)?;
            Err::<(), _>(Error::Conflict("a later part of the call fails".into()))
        });
        assert!(result.is_err());
        fixture.run_sync();
        assert_eq!(
            fixture.get_group_state(PRIMARY, group_id),
            Some(GroupState::Excluded),
            "delay_ms: {delay_ms}"
        );
    }
}
