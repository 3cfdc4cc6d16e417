//! A relay with endless bulk data for many devices, on a simulated clock. Its uplink serves the
//! connections round-robin, one segment at a time.

use std::collections::BTreeMap;

use super::*;

const TICK: Duration = Duration::from_millis(2);
const ONE_WAY_DELAY: Duration = Duration::from_millis(50);
const SEGMENT_BYTES: usize = 1460;
const BULK_MESSAGE_BYTES: usize = 12 * 1024;
const TRANSFER_MESSAGE_BYTES: usize = 8 * 1024;
const DEVICE_COUNT: usize = 200;
const FAST_ACCESS_BYTES_PER_SECOND: usize = 125_000;

struct Device {
    scheduler: EgressScheduler,
    /// The relay's segments that wait for the uplink.
    segments: VecDeque<Vec<u8>>,
    access_idle_at: Instant,
}

struct Star {
    now: Instant,
    relay: EgressScheduler,
    devices: Vec<Device>,
    uplink_bytes_per_second: usize,
    access_bytes_per_second: usize,
    uplink_idle_at: Instant,
    /// The indices of the devices that have segments.
    service_order: VecDeque<usize>,
    /// Bytes in transit, by arrival time, whether the relay receives them, and device index.
    arrivals: BTreeMap<(Instant, bool, usize), Vec<u8>>,
    /// The links with a lower id have backlog.
    backlogged_link_count: u64,
    stall_count: usize,
    bulk_bytes: usize,
    interactive_bytes: usize,
}

impl Star {
    fn start(uplink_bytes_per_second: usize, access_bytes_per_second: usize) -> Self {
        Self::start_with(
            DEVICE_COUNT,
            uplink_bytes_per_second,
            access_bytes_per_second,
            None,
        )
    }

    fn start_with(
        device_count: usize,
        uplink_bytes_per_second: usize,
        access_bytes_per_second: usize,
        max_bytes_per_second: Option<u64>,
    ) -> Self {
        let mut star = Self {
            now: Instant::ZERO,
            relay: EgressScheduler::new(Arc::default(), max_bytes_per_second),
            devices: Vec::new(),
            uplink_bytes_per_second,
            access_bytes_per_second,
            uplink_idle_at: Instant::ZERO,
            service_order: VecDeque::new(),
            arrivals: BTreeMap::new(),
            backlogged_link_count: u64::MAX,
            stall_count: 0,
            bulk_bytes: 0,
            interactive_bytes: 0,
        };
        let links = (0..device_count as u64).map(LinkId);
        for link in links.clone() {
            star.relay
                .insert_link(link, create_link(Role::Responder, None));
            let mut scheduler = EgressScheduler::new(Arc::default(), None);
            scheduler.insert_link(ID, create_link(Role::Initiator, None));
            star.devices.push(Device {
                scheduler,
                segments: VecDeque::new(),
                access_idle_at: Instant::ZERO,
            });
        }
        star.run_for(Duration::from_secs(1));
        links.for_each(|link| star.relay.request_turn(link, Producer::Session));
        star
    }

    /// Returns the share of the uplink that delivered bulk messages meanwhile.
    fn run_for(&mut self, duration: Duration) -> f64 {
        let (deadline, initial_bytes) = (self.now + duration, self.bulk_bytes);
        while self.now < deadline {
            self.now = self.now + TICK;
            self.deliver_arrivals();
            self.poll_schedulers();
            self.serve_uplink();
        }
        (self.bulk_bytes - initial_bytes) as f64
            / (self.uplink_bytes_per_second as f64 * duration.as_secs_f64())
    }

    /// Returns how long `message_count` interactive messages take to reach the first device.
    fn time_transfer(&mut self, message_count: usize, message_bytes: usize) -> Duration {
        let started_at = self.now;
        self.interactive_bytes = 0;
        let link = self.relay.get_link_mut(ID).unwrap();
        for _ in 0..message_count {
            link.send_message(
                Priority::Interactive,
                Protocol::Router,
                vec![0; message_bytes],
            )
            .unwrap();
        }
        while self.interactive_bytes < message_count * message_bytes {
            self.run_for(TICK);
        }
        self.now - started_at
    }

    fn deliver_arrivals(&mut self) {
        while let Some(entry) = self
            .arrivals
            .first_entry()
            .filter(|entry| entry.key().0 <= self.now)
        {
            let ((arrival, is_for_relay, index), bytes) = entry.remove_entry();
            let link = match is_for_relay {
                true => self.relay.get_link_mut(LinkId(index as u64)).unwrap(),
                false => self.devices[index].scheduler.get_link_mut(ID).unwrap(),
            };
            link.handle_bytes(arrival, &bytes).unwrap();
            while let Some(event) = link.poll_event() {
                match event {
                    LinkEvent::Message(Protocol::Router, message) => {
                        self.interactive_bytes += message.len()
                    }
                    LinkEvent::Message(_, message) => self.bulk_bytes += message.len(),
                    LinkEvent::Established(_) => {}
                }
            }
        }
    }

    fn poll_schedulers(&mut self) {
        while let Some(event) = self.relay.poll_event(self.now) {
            match event {
                EgressEvent::Transmit(link, bytes) => {
                    let segments = &mut self.devices[link.0 as usize].segments;
                    if segments.is_empty() {
                        self.service_order.push_back(link.0 as usize);
                    }
                    segments.extend(bytes.chunks(SEGMENT_BYTES).map(Vec::from));
                }
                EgressEvent::Turn(link, _) if link.0 >= self.backlogged_link_count => {}
                EgressEvent::Turn(link, producer) => {
                    self.relay.charge_turn(link, producer, BULK_MESSAGE_BYTES);
                    self.relay.request_turn(link, Producer::Session);
                    let link = self.relay.get_link_mut(link).unwrap();
                    link.send_message(
                        Priority::CatchUp,
                        Protocol::Session,
                        vec![0; BULK_MESSAGE_BYTES],
                    )
                    .unwrap();
                }
                EgressEvent::Stalled(..) => self.stall_count += 1,
                event => panic!("unexpected event {event:?}"),
            }
        }
        for (index, device) in self.devices.iter_mut().enumerate() {
            while let Some(EgressEvent::Transmit(_, bytes)) = device.scheduler.poll_event(self.now)
            {
                self.arrivals
                    .entry((self.now + ONE_WAY_DELAY, true, index))
                    .or_default()
                    .extend(bytes);
            }
        }
    }

    fn serve_uplink(&mut self) {
        let tick_end = self.now + TICK;
        self.uplink_idle_at = self.uplink_idle_at.max(self.now);
        let is_ready =
            |device: &Device| !device.segments.is_empty() && device.access_idle_at < tick_end;
        while self.uplink_idle_at < tick_end
            && let Some(position) = self
                .service_order
                .iter()
                .position(|index| is_ready(&self.devices[*index]))
        {
            let index = self.service_order.remove(position).unwrap();
            let device = &mut self.devices[index];
            let segment = device.segments.pop_front().unwrap();
            if !device.segments.is_empty() {
                self.service_order.push_back(index);
            }
            let compute_duration =
                |rate: usize| Duration::from_secs_f64(segment.len() as f64 / rate as f64);
            device.access_idle_at = device.access_idle_at.max(self.uplink_idle_at)
                + compute_duration(self.access_bytes_per_second);
            self.uplink_idle_at =
                self.uplink_idle_at + compute_duration(self.uplink_bytes_per_second);
            self.arrivals
                .entry((device.access_idle_at + ONE_WAY_DELAY, false, index))
                .or_default()
                .extend(segment);
        }
    }
}

#[test]
fn the_window_fills_a_fast_uplink_within_seconds() {
    let mut star = Star::start(6_250_000, FAST_ACCESS_BYTES_PER_SECOND);
    star.run_for(Duration::from_secs(3));
    let utilization = star.run_for(Duration::from_secs(3));
    assert!(utilization > 0.95, "utilization is {utilization}");
}

#[test]
fn slow_access_links_do_not_shrink_the_window() {
    let mut star = Star::start(800_000, 8_000);
    star.run_for(Duration::from_secs(30));
    let utilization = star.run_for(Duration::from_secs(10));
    assert!(utilization > 0.85, "utilization is {utilization}");
}

#[test]
fn a_full_uplink_keeps_its_queue_short() {
    let mut star = Star::start(800_000, FAST_ACCESS_BYTES_PER_SECOND);
    star.run_for(Duration::from_secs(5));
    let latency = (0..100).map(|_| star.time_transfer(1, 300)).max().unwrap();
    assert!(
        latency < Duration::from_millis(700),
        "latency is {latency:?}"
    );
}

#[test]
fn bulk_yields_to_an_interactive_transfer_and_then_recovers() {
    let mut star = Star::start(250_000, FAST_ACCESS_BYTES_PER_SECOND);
    star.run_for(Duration::from_secs(5));
    // The access link alone needs 2.6 s.
    let duration = star.time_transfer(40, TRANSFER_MESSAGE_BYTES);
    assert!(
        duration < Duration::from_secs(4),
        "the transfer took {duration:?}"
    );
    star.run_for(Duration::from_secs(2));
    let utilization = star.run_for(Duration::from_secs(10));
    assert!(utilization > 0.95, "utilization is {utilization}");
}

#[test]
fn endless_interactive_traffic_cannot_hold_back_bulk() {
    let mut star = Star::start(250_000, FAST_ACCESS_BYTES_PER_SECOND);
    star.run_for(Duration::from_secs(5));
    let send_for_a_minute = |star: &mut Star| {
        for _ in 0..20 {
            let elapsed = star.time_transfer(1, TRANSFER_MESSAGE_BYTES);
            star.run_for(Duration::from_secs(3) - elapsed);
        }
    };
    send_for_a_minute(&mut star);
    star.bulk_bytes = 0;
    send_for_a_minute(&mut star);
    let utilization = star.bulk_bytes as f64 / (60.0 * 250_000.0);
    assert!(utilization > 0.9, "utilization is {utilization}");
}

#[test]
fn the_window_fills_a_fast_uplink_within_one_second() {
    let mut star = Star::start(6_250_000, FAST_ACCESS_BYTES_PER_SECOND);
    star.run_for(Duration::from_secs(1));
    let utilization = star.run_for(Duration::from_secs(2));
    assert!(utilization > 0.9, "utilization is {utilization}");
}

#[test]
fn bulk_keeps_a_share_while_many_links_flood_interactive_messages() {
    let mut star = Star::start(250_000, FAST_ACCESS_BYTES_PER_SECOND);
    star.run_for(Duration::from_secs(5));
    for link in (0..20).map(LinkId) {
        let link = star.relay.get_link_mut(link).unwrap();
        for _ in 0..100 {
            link.send_message(
                Priority::Interactive,
                Protocol::Router,
                vec![0; TRANSFER_MESSAGE_BYTES],
            )
            .unwrap();
        }
    }
    let utilization = star.run_for(Duration::from_secs(30));
    // The weights give sessions 3 parts in 35.
    assert!(utilization > 0.075, "utilization is {utilization}");
    assert_eq!(star.stall_count, 0);
}

#[test]
fn four_thousand_links_fill_50_mbit_and_leave_room_for_live_messages() {
    let mut star = Star::start_with(4000, 6_250_000, FAST_ACCESS_BYTES_PER_SECOND, None);
    star.run_for(Duration::from_secs(2));
    let utilization = star.run_for(Duration::from_secs(4));
    assert!(utilization > 0.95, "utilization is {utilization}");
    let latency = (0..5).map(|_| star.time_transfer(1, 300)).max().unwrap();
    assert!(
        latency < Duration::from_millis(700),
        "latency is {latency:?}"
    );
    assert_eq!(star.stall_count, 0);
}

#[test]
fn slow_links_on_a_quiet_uplink_do_not_delay_its_next_ramp_up() {
    let mut star = Star::start(6_250_000, 8_000);
    star.backlogged_link_count = 2;
    star.run_for(Duration::from_secs(120));
    (star.access_bytes_per_second, star.backlogged_link_count) =
        (FAST_ACCESS_BYTES_PER_SECOND, u64::MAX);
    (0..DEVICE_COUNT as u64)
        .for_each(|link| star.relay.request_turn(LinkId(link), Producer::Session));
    star.run_for(Duration::from_secs(1));
    let utilization = star.run_for(Duration::from_secs(1));
    assert!(utilization > 0.8, "utilization is {utilization}");
}

#[test]
fn bytes_in_flight_on_slow_links_leave_the_load_of_a_limited_uplink() {
    let mut star = Star::start_with(40, 6_250_000, 3_000, Some(125_000));
    star.backlogged_link_count = 8;
    star.run_for(Duration::from_secs(10));
    let is_overloaded = |_: &usize| {
        star.run_for(Duration::from_millis(100));
        let load = star.relay.get_uplink_load();
        load.pending_bytes > load.window_bytes
    };
    let overloaded_count = (0..200).filter(is_overloaded).count();
    assert!(overloaded_count < 150, "{overloaded_count} of 200 samples");
}
