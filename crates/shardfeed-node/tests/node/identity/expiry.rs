//! Secrets that expire by running time.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::identity::{IdentitySource, LINK_CODE_LIFETIME};

use super::fixture::{Fixture, PRIMARY, RELAY};

#[test]
fn link_code_expires_on_a_device_with_short_runs() {
    const RUN_TIME: Duration = Duration::from_secs(45);
    let mut fixture = Fixture::new(1);
    fixture.sync_and_disconnect(&[PRIMARY]);
    let codes = [(); 2].map(|()| fixture.call(PRIMARY, App::create_link_code));
    let start = fixture.network.get_elapsed_time();
    for (code, (lifetime_factor, expected)) in codes.into_iter().zip([(0.9, true), (1.3, false)]) {
        while fixture.network.get_elapsed_time() - start
            < LINK_CODE_LIFETIME.mul_f64(lifetime_factor)
        {
            let store = fixture.network.crash_node(PRIMARY);
            fixture.network.start_node(PRIMARY, store).unwrap();
            fixture.network.run_for(RUN_TIME);
        }
        let device = fixture.start_device(IdentitySource::Link(code));
        fixture.network.connect(device, RELAY);
        fixture.sync_sequentially(&[PRIMARY]);
        assert_eq!(fixture.is_linked(device), expected);
    }
}
