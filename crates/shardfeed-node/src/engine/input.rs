//! What a driver passes to the engine, and the queues in which it waits.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::{LinkId, Scheduler};

/// Reads the monotonic clock during a step.
pub type Stopwatch = Arc<dyn Fn() -> Instant + Send + Sync>;

/// Dropped when its bytes are fully handled, so that a driver can limit how far it reads ahead.
pub type InputPermit = Option<Box<dyn Send>>;

/// What happened on a link's stream. The inputs of one link are handled in order.
pub enum Input {
    /// An [`Output::Dial`](super::Output::Dial) succeeded.
    Connected,
    /// Bytes were read.
    Bytes {
        /// The bytes, split at any boundary.
        bytes: Vec<u8>,
        /// When they were read. Their wait in the engine does not count as network delay.
        received_at: Instant,
        /// Held until the bytes are handled.
        permit: InputPermit,
    },
    /// The stream ended or the dial failed. [`io::ErrorKind::NotFound`] means that the name lookup failed.
    Disconnected(io::Error),
}

/// How much input one step handles. The rest waits for the next step, so that a flood delays neither
/// calls nor transmission. The limits apply separately to forwarding and to storing.
#[derive(Debug, Clone, Copy)]
pub struct StepConfig {
    /// The limit in bytes. A step always handles one input.
    pub max_input_bytes: usize,
    /// The limit in time. It applies only to an engine with a [`Stopwatch`].
    pub max_input_duration: Duration,
    /// How many bytes of one link are handled before the next link's.
    pub quantum_bytes: u32,
    /// How many bytes a link is charged for each microsecond that its input takes.
    pub bytes_per_microsecond: usize,
    /// The time that a relay allocates to each dial when it paces the devices that return from a sibling.
    /// A device that has to wait dials twice.
    pub admission_interval: Duration,
}

impl Default for StepConfig {
    fn default() -> Self {
        Self {
            max_input_bytes: 16 << 20,
            max_input_duration: Duration::from_millis(40),
            quantum_bytes: 4096,
            bytes_per_microsecond: 16,
            admission_interval: Duration::from_millis(2),
        }
    }
}

/// What remains of one step's limits.
pub(super) struct InputBudget {
    stopwatch: Option<Stopwatch>,
    read_at: Instant,
    remaining: StepConfig,
}

impl InputBudget {
    pub(super) fn new(config: StepConfig, stopwatch: Option<Stopwatch>) -> Self {
        Self {
            read_at: stopwatch
                .as_ref()
                .map_or(Instant::ZERO, |read_time| read_time()),
            stopwatch,
            remaining: config,
        }
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.remaining.max_input_bytes == 0 || self.remaining.max_input_duration.is_zero()
    }

    /// Consumes `byte_count` and the time since the last call, and returns their cost in bytes.
    pub(super) fn consume_input(&mut self, byte_count: usize) -> usize {
        let now = self
            .stopwatch
            .as_ref()
            .map_or(Instant::ZERO, |read_time| read_time());
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        let remaining = &mut self.remaining;
        remaining.max_input_bytes = remaining.max_input_bytes.saturating_sub(byte_count);
        remaining.max_input_duration = remaining.max_input_duration.saturating_sub(elapsed);
        // A longer time means that the process was paused, which is not the link's fault.
        byte_count
            + elapsed.min(Duration::from_secs(1)).as_micros() as usize
                * remaining.bytes_per_microsecond
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InputClass {
    /// Links from a relay to the relays that it pins.
    Backhaul,
    Other,
}

/// One FIFO queue for each link, so that a link's backlog delays another link by one quantum.
pub(super) struct InputQueue<T>(Scheduler<InputClass, LinkId, (usize, T)>);

impl<T> InputQueue<T> {
    /// The class `favoured` gets two thirds of the work.
    pub(super) fn new(config: &StepConfig, favoured: InputClass) -> Self {
        let classes = [InputClass::Backhaul, InputClass::Other];
        let weights = classes.map(|class| (class, 1 + u16::from(class == favoured)));
        Self(Scheduler::new(config.quantum_bytes, weights))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Counts the links with input, and some that have just had their turn.
    pub(super) fn count_links(&self) -> usize {
        self.0.count_peers(InputClass::Other)
    }

    pub(super) fn contains(&self, link: LinkId) -> bool {
        self.0.contains(InputClass::Other, link) || self.0.contains(InputClass::Backhaul, link)
    }

    pub(super) fn push_item(
        &mut self,
        link: LinkId,
        is_backhaul: bool,
        byte_count: usize,
        item: T,
    ) {
        // A link becomes backhaul after its handshake, and its inputs must stay in order.
        let class =
            if self.0.contains(InputClass::Backhaul, link) || is_backhaul && !self.contains(link) {
                InputClass::Backhaul
            } else {
                InputClass::Other
            };
        self.0.push(class, link, 0, (byte_count, item));
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.0.remove_peer(link);
    }

    /// Passes items to `handle_item` until it returns false or `budget` is exhausted.
    pub(super) fn serve_items(
        &mut self,
        budget: &mut InputBudget,
        mut handle_item: impl FnMut(LinkId, T) -> bool,
    ) {
        budget.consume_input(0);
        while let Some((class, link, (byte_count, item))) = self.0.pop() {
            let accepts_more = handle_item(link, item);
            self.0.charge(class, link, budget.consume_input(byte_count));
            if !accepts_more || budget.is_exhausted() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    #[test]
    fn a_link_with_costly_input_gets_no_more_time_than_another() {
        let config = StepConfig::default();
        let mut queue = InputQueue::new(&config, InputClass::Other);
        for _ in 0..1000 {
            queue.push_item(LinkId(0), false, 10, 2000);
            queue.push_item(LinkId(1), false, 10, 50);
        }
        let (time_us, mut used_us) = (Arc::new(AtomicU64::new(0)), [0, 0]);
        let clock = time_us.clone();
        let stopwatch =
            Arc::new(move || Instant::ZERO + Duration::from_micros(clock.load(Ordering::Relaxed)));
        queue.serve_items(
            &mut InputBudget::new(config, Some(stopwatch)),
            |link, cost_us| {
                time_us.fetch_add(cost_us, Ordering::Relaxed);
                used_us[link.0 as usize] += cost_us;
                true
            },
        );
        assert!(
            used_us
                .iter()
                .all(|used_us| (18_000..=22_000).contains(used_us)),
            "{used_us:?}"
        );
    }

    #[test]
    fn inputs_stay_in_order_when_a_link_becomes_backhaul() {
        let config = StepConfig::default();
        let (mut queue, mut order) = (InputQueue::new(&config, InputClass::Backhaul), Vec::new());
        (0..4).for_each(|index| queue.push_item(LinkId(0), index >= 2, 100_000, index));
        queue.serve_items(&mut InputBudget::new(config, None), |_, index| {
            order.push(index);
            true
        });
        assert_eq!(order, [0, 1, 2, 3]);
    }
}
