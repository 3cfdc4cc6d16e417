//! The `[[events]]` tables.

use serde::{Deserialize, Serialize};

/// Something that happens during a run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Seconds after time 0.
    pub at_s: f64,
    /// What happens.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// The class of nodes from which a fault draws its share.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    /// Running devices.
    #[default]
    Devices,
    /// Relays.
    Relays,
}

/// The kinds of events and their parameters.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum EventKind {
    /// Devices that started offline get their links back.
    Rejoin {
        /// The number of devices.
        devices: u32,
        /// How long they were offline before time 0.
        outage_hours: f64,
        /// The links return uniformly within this period.
        #[serde(default)]
        spread_s: f64,
    },
    /// Links between the listed valleys and the others carry nothing.
    Partition {
        /// One side of the partition.
        valleys: Vec<u32>,
        /// The time until it heals.
        duration_s: f64,
    },
    /// Nodes stop executing and keep their connections open.
    Pause {
        /// The class of nodes.
        #[serde(default)]
        target: FaultTarget,
        /// The share of that class.
        share: f64,
        /// The time until they resume.
        duration_s: f64,
    },
    /// Nodes stop without flushing and restart from their disks.
    Crash {
        /// The class of nodes.
        #[serde(default)]
        target: FaultTarget,
        /// The share of that class.
        share: f64,
        /// The time until they restart.
        #[serde(default)]
        duration_s: f64,
    },
    /// Nodes lose their disks. A device recovers by phrase.
    Wipe {
        /// The class of nodes.
        #[serde(default)]
        target: FaultTarget,
        /// The share of that class.
        share: f64,
    },
    /// Relays fail for good, and empty ones with new identities take their addresses. At its next
    /// contact each neighbour accepts the new key, and each member replaces the mirror.
    ReplaceRelay {
        /// The share of relays.
        share: f64,
        /// The time until the new relay starts.
        #[serde(default)]
        duration_s: f64,
    },
    /// Devices restart from an older copy of their data directory.
    RestoreBackup {
        /// The share of devices.
        share: f64,
        /// The age of the copy. The oldest available copy is that of time 0.
        age_s: f64,
    },
    /// Devices find, before time 0, that they were restored from a backup. They lose no entry, and
    /// announce a new log in each of their groups.
    MassRestore {
        /// The number of devices. Those of the longest outage are drawn last.
        devices: u32,
    },
    /// Running members are invited to a group and join it.
    Invite {
        /// The number of invitees.
        count: u32,
        /// Selects the group with running members that is nearest in size.
        group_size: u32,
    },
    /// Members are excluded from a group.
    Exclude {
        /// The number of excluded members.
        count: u32,
        /// Selects the group with running members that is nearest in size.
        group_size: u32,
    },
    /// Authors sign two different entries with one sequence.
    Fork {
        /// The number of forked logs.
        count: u32,
    },
    /// Peers that alter the entries they serve connect to the network.
    CorruptPeer {
        /// The number of such peers.
        count: u32,
    },
    /// Running members link an empty device.
    NewDevice {
        /// The number of devices.
        count: u32,
    },
    /// Devices repeatedly lose and regain all their links.
    Flap {
        /// The share of devices.
        share: f64,
        /// The connected part of a cycle.
        up_s: f64,
        /// The disconnected part of a cycle.
        down_s: f64,
        /// The time until the links stay up.
        duration_s: f64,
    },
    /// Members are offline with all their devices except for a short time in every cycle.
    Sleep {
        /// The share of running members.
        share: f64,
        /// The connected part of a cycle, which starts at a random phase.
        awake_s: f64,
        /// The disconnected part of a cycle.
        asleep_s: f64,
        /// Whether devices lose their links without calling `suspend` first.
        #[serde(default)]
        silent: bool,
        /// The time until the links stay up.
        duration_s: f64,
    },
    /// An officer issues a warning to all running devices, which have enrolled before time 0.
    Notice {},
    /// The write rate changes.
    Burst {
        /// The factor applied to the rate.
        multiplier: f64,
        /// The time until the rate returns to normal.
        duration_s: f64,
    },
}

impl Event {
    /// Whether the event interrupts running nodes or links.
    pub fn is_fault(&self) -> bool {
        matches!(
            self.kind,
            EventKind::Partition { .. }
                | EventKind::Flap { .. }
                | EventKind::Sleep { .. }
                | EventKind::Pause { .. }
                | EventKind::Crash { .. }
                | EventKind::Wipe { .. }
                | EventKind::ReplaceRelay { .. }
                | EventKind::RestoreBackup { .. }
        )
    }

    /// Returns the time at which the event's last scheduled change happens.
    pub fn get_end_s(&self) -> f64 {
        match self.kind {
            EventKind::Rejoin { spread_s, .. } => self.at_s + spread_s,
            EventKind::Partition { duration_s, .. }
            | EventKind::Pause { duration_s, .. }
            | EventKind::Crash { duration_s, .. }
            | EventKind::ReplaceRelay { duration_s, .. }
            | EventKind::Flap { duration_s, .. }
            | EventKind::Sleep { duration_s, .. }
            | EventKind::Burst { duration_s, .. } => self.at_s + duration_s,
            _ => self.at_s,
        }
    }
}
