//! The file and directory messages of a relay that wait for a commit. They may confirm its writes, and
//! its links keep sending during it.

use std::collections::BTreeMap;

use shardfeed_sync::link::Protocol;
use shardfeed_sync::{LinkId, Priority};

#[derive(Default)]
struct LinkMessages {
    messages: Vec<(Priority, Protocol, Vec<u8>)>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct HeldMessages {
    by_link: BTreeMap<LinkId, LinkMessages>,
    byte_count: usize,
}

impl HeldMessages {
    pub(super) fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub(super) fn count_link_bytes(&self, link: LinkId) -> usize {
        self.by_link.get(&link).map_or(0, |held| held.byte_count)
    }

    pub(super) fn push_message(
        &mut self,
        link: LinkId,
        priority: Priority,
        protocol: Protocol,
        message: Vec<u8>,
    ) {
        let held = self.by_link.entry(link).or_default();
        held.byte_count += message.len();
        self.byte_count += message.len();
        held.messages.push((priority, protocol, message));
    }

    /// Drops the messages for `link` that `is_discarded` accepts.
    pub(super) fn discard_messages(
        &mut self,
        link: LinkId,
        is_discarded: impl Fn(Protocol, &[u8]) -> bool,
    ) {
        let held = self.by_link.remove(&link).unwrap_or_default();
        self.byte_count -= held.byte_count;
        for (priority, protocol, message) in held.messages {
            if !is_discarded(protocol, &message) {
                self.push_message(link, priority, protocol, message);
            }
        }
    }

    pub(super) fn into_messages(
        self,
    ) -> impl Iterator<Item = (LinkId, Priority, Protocol, Vec<u8>)> {
        self.by_link.into_iter().flat_map(|(link, held)| {
            (held.messages.into_iter())
                .map(move |(priority, protocol, message)| (link, priority, protocol, message))
        })
    }
}
