//! Keeps the used part of the hourly forwarding limit across restarts and changes of the limit.

use serde::{Deserialize, Serialize};
use shardfeed_sync::router::OVERDRAFT_BYTES;

use super::Engine;
use crate::Result;

shardfeed_store::define_tables! {
    const FORWARDING_USAGE: Table<(), Usage> = ("volatile/forwarding usage", Salvaged, Machine);
}

/// The usage is saved whenever this many further bytes have been forwarded.
const SAVE_INTERVAL_BYTES: u64 = 32 << 10;
const MS_PER_HOUR: u64 = 3_600_000;

/// How much of the allowance was used at one time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Usage {
    byte_count: u64,
    wall_clock_ms: u64,
}

#[derive(Default)]
pub(super) struct ForwardingLimit {
    bytes_per_hour: Option<u64>,
    usage: Usage,
    /// The router's count of forwarded bytes that `usage` includes.
    counted_bytes: u64,
}

impl Engine {
    /// Replaces [`EngineConfig::max_forward_bytes_per_hour`](super::EngineConfig::max_forward_bytes_per_hour).
    pub fn set_forwarding_limit(&mut self, bytes_per_hour: Option<u64>) {
        self.update_forwarding_usage();
        self.forwarding_limit.bytes_per_hour = bytes_per_hour;
        self.apply_forwarding_limit();
    }

    pub(super) fn load_forwarding_usage(&mut self) -> Result<()> {
        self.forwarding_limit.usage = self
            .app
            .store
            .get_row(FORWARDING_USAGE, &())?
            .unwrap_or_default();
        Ok(())
    }

    /// Gives the limit and the usage to the router, which may be new.
    pub(super) fn apply_forwarding_limit(&mut self) {
        self.forwarding_limit.counted_bytes = self.router.get_status().forwarded_bytes;
        self.update_forwarding_usage();
        let ForwardingLimit {
            bytes_per_hour,
            usage,
            ..
        } = self.forwarding_limit;
        self.router
            .set_forwarding_limit(match self.network_mode.is_serving() {
                true => bytes_per_hour,
                false => Some(0),
            });
        self.router
            .charge_forwarding_limit(self.app.now, usage.byte_count);
    }

    /// Adds the newly forwarded bytes to the usage, and subtracts what the limit has allowed meanwhile.
    pub(super) fn update_forwarding_usage(&mut self) {
        let (limit, now_ms) = (&mut self.forwarding_limit, self.app.wall_clock_ms);
        let forwarded_bytes = self.router.get_status().forwarded_bytes;
        let new_bytes =
            forwarded_bytes - std::mem::replace(&mut limit.counted_bytes, forwarded_bytes);
        if let Some(bytes_per_hour @ 1..) = limit.bytes_per_hour {
            let elapsed_ms = now_ms.saturating_sub(limit.usage.wall_clock_ms);
            let allowed_bytes = bytes_per_hour.saturating_mul(elapsed_ms) / MS_PER_HOUR;
            // Usage under a higher limit must not block a lower one for many hours.
            let byte_count = (limit.usage.byte_count.saturating_sub(allowed_bytes) + new_bytes)
                .min(bytes_per_hour.saturating_add(OVERDRAFT_BYTES));
            limit.usage = Usage {
                byte_count,
                wall_clock_ms: now_ms,
            };
        }
    }

    pub(super) fn save_forwarding_usage(&mut self) -> Result<()> {
        let limit = &self.forwarding_limit;
        if limit.bytes_per_hour.is_some()
            && self.router.get_status().forwarded_bytes >= limit.counted_bytes + SAVE_INTERVAL_BYTES
        {
            self.update_forwarding_usage();
            if !self.disk_probe.is_disk_full() {
                self.app
                    .store
                    .put_row(FORWARDING_USAGE, &(), &self.forwarding_limit.usage)?;
            }
        }
        Ok(())
    }
}
