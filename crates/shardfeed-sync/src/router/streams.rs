//! The circuit frames that wait for one link, and their order within a channel.
//!
//! The circuits of a channel mostly carry the same entries. With equal shares of a slow link none would
//! finish, and each end would take the delay for a stall and start another. So the circuit that has
//! carried the most goes first. Its receiver then ends its other pulls and serves its neighbours.

use std::collections::{BTreeMap, VecDeque};

use super::ChannelId;
use super::outbox::Class;
use super::wire::CircuitNumber;

/// The leading circuit sends this many bytes for each byte of the others, which it therefore cannot starve.
const LEADER_WEIGHT: isize = 3;

/// The streams that share one turn of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum StreamGroup {
    Channel(ChannelId),
    /// A stream whose channel this node does not know.
    Single(CircuitNumber),
}

/// Where a frame belongs.
#[derive(Debug, Clone, Copy)]
pub(super) struct StreamPosition {
    pub(super) class: Class,
    pub(super) group: StreamGroup,
    pub(super) number: CircuitNumber,
    /// The bytes of the stream's earlier frames.
    pub(super) offset: usize,
}

struct Stream {
    /// Of the first frame.
    position: StreamPosition,
    frames: VecDeque<Vec<u8>>,
    byte_count: usize,
}

#[derive(Default)]
struct Rotation {
    numbers: VecDeque<CircuitNumber>,
    /// While this is positive, the leader waits for the next of `numbers`.
    leader_debt_bytes: isize,
}

#[derive(Default)]
pub(super) struct Streams {
    streams: BTreeMap<CircuitNumber, Stream>,
    rotations: BTreeMap<(Class, StreamGroup), Rotation>,
    byte_count: usize,
}

impl Streams {
    pub(super) fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub(super) fn contains_stream(&self, number: CircuitNumber) -> bool {
        self.streams.contains_key(&number)
    }

    pub(super) fn contains_group(&self, class: Class, group: StreamGroup) -> bool {
        self.rotations.contains_key(&(class, group))
    }

    /// Returns the bytes now queued for the frame's stream.
    pub(super) fn push_frame(&mut self, position: StreamPosition, frame: Vec<u8>) -> usize {
        let stream = self.streams.entry(position.number).or_insert_with(|| {
            let rotation = self.rotations.entry((position.class, position.group));
            rotation.or_default().numbers.push_back(position.number);
            Stream {
                position,
                frames: VecDeque::new(),
                byte_count: 0,
            }
        });
        stream.byte_count += frame.len();
        self.byte_count += frame.len();
        stream.frames.push_back(frame);
        stream.byte_count
    }

    pub(super) fn pop_frame(&mut self, class: Class, group: StreamGroup) -> Option<Vec<u8>> {
        let rotation = self.rotations.get_mut(&(class, group))?;
        let is_leaders_turn = rotation.leader_debt_bytes <= 0;
        let number = if is_leaders_turn {
            *(rotation.numbers.iter()).max_by_key(|number| self.streams[number].position.offset)?
        } else {
            rotation.numbers.rotate_left(1);
            *rotation.numbers.back()?
        };
        let stream = self.streams.get_mut(&number)?;
        let frame = stream.frames.pop_front()?;
        let factor = if is_leaders_turn { 1 } else { -LEADER_WEIGHT };
        rotation.leader_debt_bytes += factor * frame.len() as isize;
        stream.position.offset += frame.len();
        stream.byte_count -= frame.len();
        self.byte_count -= frame.len();
        if stream.frames.is_empty() {
            self.remove_stream(number);
        }
        Some(frame)
    }

    /// Returns the bytes of the dropped frames.
    pub(super) fn remove_stream(&mut self, number: CircuitNumber) -> usize {
        let Some(stream) = self.streams.remove(&number) else {
            return 0;
        };
        let key = (stream.position.class, stream.position.group);
        if let Some(rotation) = self.rotations.get_mut(&key) {
            rotation.numbers.retain(|other| *other != number);
            if rotation.numbers.is_empty() {
                self.rotations.remove(&key);
            }
        }
        self.byte_count -= stream.byte_count;
        stream.byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leading_circuit_gets_three_quarters_and_all_share_the_rest() {
        let (class, group) = (Class::Backlog, StreamGroup::Channel(ChannelId(0)));
        let mut streams = Streams::default();
        for (number, offset) in [(0, 0), (1, 20_000), (2, 0)] {
            let position = StreamPosition {
                class,
                group,
                number,
                offset,
            };
            for _ in 0..20 {
                streams.push_frame(position, vec![number as u8; 1000]);
            }
        }
        let mut frame_counts = [0; 3];
        for _ in 0..24 {
            frame_counts[usize::from(streams.pop_frame(class, group).unwrap()[0])] += 1;
        }
        assert_eq!(frame_counts, [2, 20, 2]);
    }
}
