//! Silent failures, and slow links that must not be taken for them.

use super::*;

const TICK: Duration = Duration::from_millis(100);

impl Pair {
    fn is_stalled(&self) -> bool {
        self.ends[0].get_link(ID).unwrap().is_stalled()
    }

    /// Runs for `duration` with the first end's bytes held in `queue`, of which `bytes_per_tick` arrive.
    fn run_slowly(
        &mut self,
        duration: Duration,
        queue: &mut Vec<u8>,
        bytes_per_tick: usize,
    ) -> Result<(), LinkError> {
        let end = self.now + duration;
        queue.extend(self.take_output(0)?);
        while self.now < end {
            self.now = self.now + TICK;
            let bytes = Vec::from_iter(queue.drain(..bytes_per_tick.min(queue.len())));
            self.deliver_bytes(1, &bytes)?;
            let reply = self.take_output(1)?;
            self.deliver_bytes(0, &reply)?;
            queue.extend(self.take_output(0)?);
        }
        Ok(())
    }
}

#[test]
fn unanswered_data_stalls_a_link_after_3_s_and_closes_it_after_9_s() {
    let (mut pair, mut queue) = (Pair::connect(None), Vec::new());
    pair.send_message(Priority::Interactive, vec![0]).unwrap();
    pair.run_slowly(TICK * 29, &mut queue, 0).unwrap();
    assert!(!pair.is_stalled());
    pair.run_slowly(TICK, &mut queue, 0).unwrap();
    assert!(pair.is_stalled());
    assert_eq!(
        pair.run_slowly(TICK * 60, &mut queue, 0),
        Err(LinkError::Unanswered(TICK * 90))
    );
}

#[test]
fn a_record_that_takes_16_s_to_arrive_does_not_stall_its_link() {
    let (mut pair, mut queue) = (Pair::connect(None), Vec::new());
    pair.send_message(Priority::CatchUp, vec![0; 40_000])
        .unwrap();
    while pair.events[1].is_empty() {
        pair.run_slowly(TICK, &mut queue, 100).unwrap();
        assert!(!pair.is_stalled(), "stalled at {:?}", pair.now);
    }
}

#[test]
fn a_receiver_whose_input_waits_in_a_queue_keeps_its_link_alive() {
    let (mut pair, mut queue) = (Pair::connect(None), Vec::new());
    pair.send_message(Priority::Interactive, vec![0]).unwrap();
    pair.exchange_bytes().unwrap();
    let _guard = pair.ends[1].get_link(ID).unwrap().create_backlog_guard();
    for _ in 0..60 {
        pair.send_message(Priority::Interactive, vec![0]).unwrap();
        pair.run_slowly(TICK * 10, &mut queue, 0).unwrap();
        assert!(!pair.is_stalled(), "stalled at {:?}", pair.now);
    }
}

#[test]
fn a_false_alarm_doubles_the_stall_timeout() {
    let (mut pair, mut queue) = (Pair::connect(None), Vec::new());
    for expects_stall in [true, false] {
        pair.send_message(Priority::Interactive, vec![0]).unwrap();
        pair.run_slowly(TICK * 40, &mut queue, 0).unwrap();
        assert_eq!(pair.is_stalled(), expects_stall);
        pair.run_slowly(TICK * 20, &mut queue, 1000).unwrap();
        assert!(!pair.is_stalled());
    }
}

#[test]
fn a_heartbeat_exposes_a_silent_link_without_data() {
    let (mut pair, mut queue) = (Pair::connect(None), Vec::new());
    pair.ends[0].get_link_mut(ID).unwrap().set_heartbeat(true);
    pair.run_slowly(TICK * 45, &mut queue, 0).unwrap();
    assert!(pair.is_stalled());
}
