//! An explicit scenario: every node, operation and fault of one simulation.
//!
//! A step that names a missing or stopped node does nothing, so any subset of a script is a script.

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::FaultKind;

/// The name of a node in a script.
pub type NodeId = u8;
/// A user is named by the node that created it.
pub type UserIndex = NodeId;
/// The name of a group in a script.
pub type GroupIndex = u8;

/// The input of one simulation.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// Determines the keys and the jitter.
    pub seed: u64,
    /// What happens, in order.
    pub steps: Vec<Step>,
}

/// One line of a script. Times are in milliseconds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Step {
    /// Nodes that start later have this value in the named field of their configuration.
    SetLimit(String, u32),
    /// Nodes that start later handle the input of up to this time in one step.
    SetInputDelay(u64),
    /// Starts a relay whose store answers after `store_delay_ms`.
    AddRelay { node: NodeId, store_delay_ms: u64 },
    /// Restarts `node` with a limit on the bytes that it sends per second over all links.
    SetUplink { node: NodeId, bytes_per_second: u64 },
    /// Starts the first device of a user.
    AddUser { node: NodeId },
    /// Starts a device with a link code from `primary`.
    LinkDevice { node: NodeId, primary: NodeId },
    /// Starts a further device of `user` from the recovery phrase.
    Recover { node: NodeId, user: UserIndex },
    /// `node` dials `listener` from now on.
    Connect {
        node: NodeId,
        listener: NodeId,
        delay_ms: u64,
        bytes_per_second: u64,
    },
    /// The user of `node` does something.
    Call(NodeId, Operation),
    /// Nothing that `side` sends reaches the others, nor the reverse unless `is_one_way`.
    Partition {
        side: Vec<NodeId>,
        is_one_way: bool,
        duration_ms: u64,
    },
    /// A fault of one node.
    Fault {
        kind: FaultKind,
        node: NodeId,
        duration_ms: u64,
    },
    /// The wall clock of `node` is wrong by `offset_ms` from now on.
    SetClock { node: NodeId, offset_ms: i64 },
    /// `source` sends the public entries past the sequences of `node`, without comparing hashes.
    PushRuns { node: NodeId, source: NodeId },
    /// `node` misbehaves until the end. Nothing is expected of it, and it must delay nobody else.
    Impair(NodeId, Impairment),
    /// Time passes.
    Wait(u64),
    /// Heals all faults and waits until the nodes agree.
    Converge,
}

/// A lasting misbehaviour.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Impairment {
    /// The node drops its messages of at least this many bytes, so it advertises and never delivers.
    DropLarge(usize),
    /// The node drops all messages after this many.
    StallAfter(usize),
    /// The node's links carry this many bytes per second.
    Crawl(u64),
    /// The node writes more than the network carries, and sends each message this many times.
    Flood(usize),
}

/// A call of the application API.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Operation {
    /// Follows `purposes` of `user`, or all of them if it is empty.
    Follow {
        user: UserIndex,
        purposes: Vec<String>,
    },
    /// Publishes `count` entries of `length` characters in one batch.
    Publish {
        feed: Feed,
        count: usize,
        length: usize,
    },
    /// Deletes an entry of this device; `age` 0 is the newest.
    Delete { age: usize },
    /// Creates `group`.
    CreateGroup {
        group: GroupIndex,
        members_can_invite: bool,
    },
    /// Creates `group` as the direct conversation with `user`, unless the two users have one.
    CreateDirectChat { group: GroupIndex, user: UserIndex },
    /// Invites `user`, or adds the relay `user` as a mirror.
    Invite { group: GroupIndex, user: UserIndex },
    /// Joins by the latest invite code.
    Join { group: GroupIndex },
    /// Makes `user` an admin.
    Appoint { group: GroupIndex, user: UserIndex },
    /// Excludes `user`.
    Exclude { group: GroupIndex, user: UserIndex },
    /// Ends the admin role of `user`.
    Demote { group: GroupIndex, user: UserIndex },
    /// Lifts the exclusions that `user` made past its own removal.
    LiftSuspensions { group: GroupIndex, user: UserIndex },
    /// Hides a message of `group` from all members; `age` 0 is the newest.
    Hide { group: GroupIndex, age: usize },
    /// Leaves `group`.
    Leave { group: GroupIndex },
    /// Deletes the chat of `group`, if the node knows that its user has left.
    DeleteChat { group: GroupIndex },
    /// Mutes or unmutes `group`, and reads the alerts.
    SetMuted { group: GroupIndex, is_muted: bool },
    /// Publishes a poll in `group`.
    CreatePoll { group: GroupIndex },
    /// Writes a record for a message of `group`; `age` 0 is the newest that allows `kind`.
    WriteRecord {
        group: GroupIndex,
        kind: RecordKind,
        age: usize,
        value_index: usize,
    },
    /// `Leave`, then `DeleteChat`.
    LeaveAndDelete { group: GroupIndex },
    /// Revokes the device that `target` was after `wipe_count` wipes.
    Revoke { target: NodeId, wipe_count: usize },
    /// Retires the device that `target` was after `wipe_count` wipes.
    Retire { target: NodeId, wipe_count: usize },
    /// Keeps the posts, messages and deletions of revoked devices that their revocation missed.
    KeepLateEntries,
    /// Deletes the posts and messages of revoked devices that their revocation missed.
    DeleteLateEntries,
    /// Keeps the messages of removed members of `group` that their removal missed.
    KeepLateMessages { group: GroupIndex },
    /// Dismisses the messages of the first removed member of `group` that has some awaiting a decision.
    DismissLateMessages { group: GroupIndex },
    /// Becomes the primary device with the recovery phrase.
    ClaimPrimary,
    /// Makes the user the office of the run's community, with a poster.
    CreateCommunity,
    /// Enrols with the community's poster.
    Enrol,
    /// Appoints or removes `user` as an officer of the whole community.
    SetOfficer { user: UserIndex, is_officer: bool },
    /// Warns the whole community, if the node knows its user as the office or an officer.
    PublishWarning,
}

/// What a record does to its message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    /// Replaces its text.
    Edit,
    /// Reacts to it.
    Reaction,
    /// Votes in it.
    Vote,
    /// Pins it.
    Announcement,
    /// Sets the writer's nickname in its group.
    Nickname,
}

/// The destination of an entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feed {
    /// The public log with this purpose.
    Public(String),
    /// A group.
    Group(GroupIndex),
}

impl Script {
    /// Parses the RON text that [`Self::format_text`] returns.
    pub fn parse_text(text: &str) -> Result<Self> {
        Ok(ron::from_str(text)?)
    }

    /// Formats the script as RON, one step per line.
    pub fn format_text(&self) -> Result<String> {
        let config = ron::ser::PrettyConfig::new().depth_limit(2);
        Ok(ron::ser::to_string_pretty(self, config)? + "\n")
    }

    /// Removes steps while `is_failing` holds, until no single step can be removed.
    pub fn minimize(mut self, is_failing: impl Fn(&Self) -> bool + Sync) -> Self {
        let mut chunk_length = self.steps.len().div_ceil(4).max(1);
        loop {
            let (previous_length, mut end) = (self.steps.len(), self.steps.len());
            let try_removal = |script: &Self, start: usize, end: usize| {
                let mut candidate = script.clone();
                candidate.steps.drain(start..end.min(start + chunk_length));
                is_failing(&candidate).then_some((candidate, start))
            };
            while end > 0 {
                let starts = (0..end).step_by(chunk_length).rev();
                let starts: Vec<_> = starts.take(rayon::current_num_threads()).collect();
                match (starts.par_iter()).find_map_first(|&start| try_removal(&self, start, end)) {
                    Some(shorter) => (self, end) = shorter,
                    None => end = starts[starts.len() - 1],
                }
            }
            if chunk_length == 1 && self.steps.len() == previous_length {
                return self;
            }
            chunk_length = chunk_length.div_ceil(2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimized_script_keeps_only_the_steps_that_fail() {
        let steps = (0..50).map(Step::Wait).collect();
        let expected = [Step::Wait(7), Step::Wait(31)];
        let script = Script { seed: 1, steps }
            .minimize(|script| expected.iter().all(|step| script.steps.contains(step)));
        assert_eq!(script.steps, expected);
        let text = script.format_text().unwrap();
        assert_eq!(Script::parse_text(&text).unwrap(), script);
    }
}
