//! The tuning values that a script can lower, so that a small network reaches their limits.

use std::ops::RangeInclusive;

use shardfeed_node::engine::EngineConfig;

/// One field of [`EngineConfig`].
pub(super) struct Limit {
    pub(super) name: &'static str,
    /// The values that seeds draw. Every promise must hold for each of them.
    pub(super) range: RangeInclusive<u32>,
    pub(super) set_value: fn(&mut EngineConfig, u32),
}

macro_rules! list_limits {
    ($($layer:ident.$field:ident: $range:expr,)*) => {
        &[$(Limit {
            name: concat!(stringify!($layer), ".", stringify!($field)),
            range: $range,
            set_value: |config, value| config.$layer.$field = value as _,
        }),*]
    };
}

pub(super) const LIMITS: &[Limit] = list_limits! {
    step.max_input_bytes: 1..=65_536,
    step.quantum_bytes: 64..=4096,
    session.max_push_log_count: 1..=64,
    session.pull_window_bytes: 16_384..=1 << 20,
    session.upload_window_bytes: 16_384..=1 << 20,
    session.max_circuit_pull_count: 2..=6,
    session.first_message_bytes: 1024..=4096,
    session.slow_message_bytes: 4096..=16_384,
    session.fast_message_bytes: 4096..=98_304,
    repair.max_held_bytes: 16_384..=1 << 20,
    repair.merge_threshold: 2..=4,
    repair.max_round_circuits: 2..=64,
    repair.max_link_repairs: 2..=128,
    transport.quantum_bytes: 64..=1024,
    transport.turn_bytes: 1024..=12_288,
    transport.max_unscheduled_bytes: 0..=1024,
    transport.min_backhaul_window_bytes: 16_384..=131_072,
    transport.max_unmanaged_link_count: 0..=16,
    transport.initial_uplink_window_bytes: 49_152..=524_288,
    transport.min_uplink_window_bytes: 16_384..=49_152,
    transport.min_transfer_turn_bytes: 512..=6144,
};
