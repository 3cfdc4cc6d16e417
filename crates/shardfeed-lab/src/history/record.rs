//! The history: what clients sent and received, as one JSON record per line.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::checker::Checker;
use super::files::File as Attachment;
use super::layout::{Feed, Group, NODES, Node};

/// The number of [`Record::Entry`] records that precede an entry's own.
pub(super) type EntryIndex = usize;

/// The API's identification of an entry.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub entry_id: String,
    pub log_id: String,
    pub sequence: u64,
}

/// An entry as a response described it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Entry {
    pub receipt: Receipt,
    /// A hash of the author, group and content, which is unique to one write.
    pub digest: String,
}

/// One event. The order of records is the order in real time.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Record {
    /// Defines the next [`EntryIndex`].
    Entry(Entry),
    /// A client is about to send one request with these digests.
    Submitted {
        node: Node,
        writes: Vec<(String, Feed)>,
    },
    /// The submitted write with this digest attaches a file.
    Attached { digest: String, file: Attachment },
    /// The node had no links, and served these of its own files.
    OwnFiles { node: Node, blob_ids: Vec<String> },
    /// These files were complete and in a durable area of the node's disk.
    DurableFiles { node: Node, blob_ids: Vec<String> },
    /// The node fetched a file that another node had uploaded.
    Fetched { node: Node, blob_id: String },
    /// The node confirmed a request.
    Acknowledged {
        node: Node,
        entries: Vec<EntryIndex>,
    },
    /// The node answered a request with an error.
    Refused {
        node: Node,
        digests: Vec<String>,
        message: String,
    },
    /// The node showed one timeline page, and marked some of it as stored on a peer.
    Timeline {
        node: Node,
        entries: Vec<EntryIndex>,
        stored_elsewhere: Vec<EntryIndex>,
    },
    /// The node listed all its entries. The first page was requested after `start_index` records.
    Listed {
        node: Node,
        start_index: usize,
        entries: Vec<EntryIndex>,
    },
    /// The id and length of each log of the large group and of the admin's user on the node's disk.
    Stored {
        node: Node,
        logs: Vec<(String, u64)>,
    },
    /// The node showed all messages of the group, oldest first.
    Chat {
        node: Node,
        group: Group,
        entries: Vec<EntryIndex>,
    },
    /// The node was a member of all its groups, and listed these nodes as removed.
    Standing { node: Node, removed: Vec<Node> },
    /// The leaver is about to leave and delete the chat, which erases its copy of the group.
    Leaving,
    /// The node was killed, and its data directory was replaced with an earlier copy.
    Restored { node: Node },
    /// Every node was restarted without links and has listed its entries since.
    Isolated,
    /// These nodes were connected until their lists agreed or the delivery timeout expired.
    Connected { nodes: Vec<Node>, duration_ms: u64 },
}

struct State {
    file: File,
    indexes: HashMap<Entry, EntryIndex>,
    checker: Checker,
}

impl State {
    fn apply_record(&mut self, record: Record) {
        if let Record::Entry(entry) = &record {
            self.indexes.insert(entry.clone(), self.indexes.len());
        }
        self.checker.check_record(record);
    }

    fn append_record(&mut self, record: Record) -> Result<()> {
        let mut line = serde_json::to_vec(&record)?;
        line.push(b'\n');
        self.file
            .write_all(&line)
            .context("cannot append to the history")?;
        self.apply_record(record);
        Ok(())
    }
}

/// A history file and the checker that has consumed it.
pub(super) struct History {
    state: Mutex<State>,
    call_locks: [Mutex<()>; NODES.len()],
}

impl History {
    /// Opens or creates the file at `path` and replays it. An incomplete last line is discarded.
    pub(super) fn open(path: &Path) -> Result<Self> {
        let mut file = File::options()
            .create(true)
            .read(true)
            .append(true)
            .open(path)
            .with_context(|| format!("cannot open {path:?}"))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let length = bytes
            .iter()
            .rposition(|&byte| byte == b'\n')
            .map_or(0, |index| index + 1);
        file.set_len(length as u64)?;
        let mut state = State {
            file,
            indexes: HashMap::new(),
            checker: Checker::default(),
        };
        for record in serde_json::Deserializer::from_slice(&bytes[..length]).into_iter() {
            state.apply_record(record.with_context(|| format!("invalid record in {path:?}"))?);
        }
        Ok(Self {
            state: Mutex::new(state),
            call_locks: Default::default(),
        })
    }

    pub(super) fn append_record(&self, record: Record) -> Result<()> {
        self.state.lock().append_record(record)
    }

    /// Returns the index of `entry`, and records the entry if it is new.
    pub(super) fn intern_entry(&self, entry: Entry) -> Result<EntryIndex> {
        let mut state = self.state.lock();
        if let Some(&index) = state.indexes.get(&entry) {
            return Ok(index);
        }
        state.append_record(Record::Entry(entry))?;
        Ok(state.indexes.len() - 1)
    }

    /// Appends [`Record::Connected`] if the lists of `nodes` agree or `is_expired` is set, and
    /// returns whether it did.
    pub(super) fn record_delivery(
        &self,
        nodes: &[Node],
        duration: Duration,
        is_expired: bool,
    ) -> Result<bool> {
        let mut state = self.state.lock();
        let is_final = is_expired || state.checker.check_delivery(nodes).is_ok();
        if is_final {
            state.append_record(Record::Connected {
                nodes: nodes.to_vec(),
                duration_ms: duration.as_millis().try_into()?,
            })?;
        }
        Ok(is_final)
    }

    /// The client of `node` holds this lock from a request until its response is recorded.
    pub(super) fn lock_calls(&self, node: Node) -> MutexGuard<'_, ()> {
        self.call_locks[node as usize].lock()
    }

    pub(super) fn lock_checker(&self) -> MappedMutexGuard<'_, Checker> {
        MutexGuard::map(self.state.lock(), |state| &mut state.checker)
    }
}
