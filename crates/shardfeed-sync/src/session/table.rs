//! The table of topics and services that both ends of a link hold identically.
//!
//! One end, the *offerer*, appends slots; the other end answers those that it shares. Either end
//! may close a slot. Slot ids are never reused within a session, so a frame in flight cannot be
//! applied to the wrong topic.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardfeed_core::codec::{DecodeError, Reader, write_bytes, write_varint};
use shardfeed_core::{Hash, Selection, Subscription};

use super::frame::{read_public_topic, write_public_topic};
use super::index::ShortUserId;
use super::limits::{MAX_PURPOSE_BYTES, MAX_SLOTS, MAX_TABLE_PURPOSES, check_limit};
use super::{Result, SessionError};
use crate::MemoryUsage;

/// A slot and its element of the topic index.
const SLOT_BYTES: usize = 64;
/// Starts a [`SlotProposal::Follow`]. It is the header of no selection.
const FOLLOW_HEADER: u8 = 8;

pub(super) type SlotId = u32;
/// A truncated keyed hash of the table's salt.
pub(super) type Tag = [u8; 10];

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SlotProposal {
    /// A public subscription sent to a relay. It needs no answer.
    Named(Arc<Subscription>),
    /// Stands for the `Named` proposal of all purposes of a user on the wire. A relay that does not know
    /// the user closes the slot.
    Follow(ShortUserId),
    /// Recognisable only by a peer that holds the same topic or key. It selects everything or all
    /// purposes.
    Tagged { tag: Tag, is_complete: bool },
    /// A tag with any other selection. The box keeps a slot at 24 bytes.
    TaggedPart(Box<(Tag, Selection)>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Answer {
    /// Proves possession of a private topic's or a service's key.
    pub(super) proof: Option<Tag>,
    pub(super) selection: Selection,
}

#[derive(Debug, Clone)]
pub(super) struct Slot {
    pub(super) id: SlotId,
    /// Whether this end has resolved the slot to a local topic or service.
    pub(super) is_bound: bool,
    pub(super) proposal: SlotProposal,
}

#[derive(Debug, Default)]
pub(super) struct SlotTable {
    /// The handshake hash of the connection that started the table.
    pub(super) salt: Hash,
    /// Ordered by id.
    slots: Vec<Slot>,
    answers: BTreeMap<SlotId, Answer>,
    next_id: SlotId,
    offered_purpose_count: usize,
    answered_purpose_count: usize,
    /// A Bloom filter of the tags that the table has ever had.
    tag_filter: [u128; 32],
}

/// Returns the word index and the mask of each of the tag's bits in the filter. Tags are uniform.
fn compute_filter_bits(tag: &Tag) -> [(usize, u128); 3] {
    [0, 2, 4].map(|index| (usize::from(tag[index] % 32), 1 << (tag[index + 1] % 128)))
}

impl SlotTable {
    pub(super) fn new(salt: Hash) -> Self {
        Self {
            salt,
            ..Self::default()
        }
    }

    pub(super) fn estimate_memory(&self) -> MemoryUsage {
        MemoryUsage {
            exclusive_bytes: self.slots.len() * SLOT_BYTES
                + (self.offered_purpose_count + self.answered_purpose_count) * MAX_PURPOSE_BYTES,
            shared_item_count: self.slots.len(),
        }
    }

    /// Whether the table has never had a slot.
    pub(super) fn is_new(&self) -> bool {
        self.next_id == 0
    }

    pub(super) fn list_slots(&self) -> &[Slot] {
        &self.slots
    }

    pub(super) fn get_slot(&self, id: SlotId) -> Option<&Slot> {
        self.find_index(id).map(|index| &self.slots[index])
    }

    /// Whether a slot has `tag`. It seldom scans the slots if none has.
    pub(super) fn contains_tag(&self, tag: &Tag) -> bool {
        compute_filter_bits(tag)
            .iter()
            .all(|(index, mask)| self.tag_filter[*index] & mask != 0)
            && self
                .slots
                .iter()
                .any(|slot| slot.proposal.get_tag() == Some(tag))
    }

    pub(super) fn get_answer(&self, id: SlotId) -> Option<&Answer> {
        self.answers.get(&id)
    }

    pub(super) fn get_slot_mut(&mut self, id: SlotId) -> Option<&mut Slot> {
        self.find_index(id).map(|index| &mut self.slots[index])
    }

    pub(super) fn append_proposal(&mut self, proposal: SlotProposal) -> Result<SlotId> {
        check_limit("subscriptions on a link", self.slots.len() + 1, MAX_SLOTS)?;
        add_purposes(&mut self.offered_purpose_count, proposal.get_selection())?;
        let id = self.next_id;
        self.next_id = id
            .checked_add(1)
            .ok_or(SessionError::ProtocolViolation("slot ids are exhausted"))?;
        for (index, mask) in proposal.get_tag().into_iter().flat_map(compute_filter_bits) {
            self.tag_filter[index] |= mask;
        }
        self.slots.push(Slot {
            id,
            is_bound: false,
            proposal,
        });
        Ok(id)
    }

    /// Ignores an answer to a slot that has been closed.
    pub(super) fn insert_answer(&mut self, id: SlotId, answer: Answer) -> Result {
        let Some(slot) = self.get_slot(id) else {
            return Ok(());
        };
        if matches!(slot.proposal, SlotProposal::Named(_)) || self.answers.contains_key(&id) {
            return Err(SessionError::ProtocolViolation(
                "answer to a slot that expects none",
            ));
        }
        add_purposes(&mut self.answered_purpose_count, &answer.selection)?;
        self.answers.insert(id, answer);
        Ok(())
    }

    pub(super) fn remove_slot(&mut self, id: SlotId) {
        if let Some(index) = self.find_index(id) {
            self.offered_purpose_count -=
                count_purposes(self.slots.remove(index).proposal.get_selection());
        }
        if let Some(answer) = self.answers.remove(&id) {
            self.answered_purpose_count -= count_purposes(&answer.selection);
        }
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.slots.shrink_to_fit();
    }

    /// Leaves out the slot ids: a decoded table is numbered from 0.
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.salt.0);
        for slot in &self.slots {
            slot.proposal.encode(output);
            let answer = self.get_answer(slot.id);
            output.push(u8::from(answer.is_some()));
            if let Some(answer) = answer {
                answer.encode(output);
            }
        }
    }

    pub(super) fn decode(input: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(input);
        let mut table = Self::new(Hash(reader.read_array()?));
        while !reader.is_empty() {
            let id = table.append_proposal(SlotProposal::decode(&mut reader)?)?;
            if reader.read_u8()? != 0 {
                table.insert_answer(id, Answer::decode(&mut reader)?)?;
            }
        }
        Ok(table)
    }

    fn find_index(&self, id: SlotId) -> Option<usize> {
        match self.slots.get(id as usize) {
            // An id equals its index until an earlier slot is closed.
            Some(slot) if slot.id == id => Some(id as usize),
            _ => self.slots.binary_search_by_key(&id, |slot| slot.id).ok(),
        }
    }
}

fn add_purposes(purpose_count: &mut usize, selection: &Selection) -> Result {
    *purpose_count += count_purposes(selection);
    check_limit(
        "selected purposes on a link",
        *purpose_count,
        MAX_TABLE_PURPOSES,
    )
}

impl SlotProposal {
    pub(super) fn new_tagged(tag: Tag, selection: &Selection) -> Self {
        match selection {
            Selection::Complete | Selection::AllPurposes => Self::Tagged {
                tag,
                is_complete: *selection == Selection::Complete,
            },
            _ => Self::TaggedPart(Box::new((tag, selection.clone()))),
        }
    }

    pub(super) fn get_tag(&self) -> Option<&Tag> {
        match self {
            Self::Named(_) | Self::Follow(_) => None,
            Self::Tagged { tag, .. } => Some(tag),
            Self::TaggedPart(part) => Some(&part.0),
        }
    }

    pub(super) fn get_selection(&self) -> &Selection {
        match self {
            Self::Named(subscription) => &subscription.selection,
            Self::Tagged {
                is_complete: true, ..
            } => &Selection::Complete,
            Self::Tagged { .. } | Self::Follow(_) => &Selection::AllPurposes,
            Self::TaggedPart(part) => &part.1,
        }
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        if let Self::Follow(short_id) = self {
            output.push(FOLLOW_HEADER);
            return output.extend(short_id);
        }
        write_selection(output, self.get_selection(), matches!(self, Self::Named(_)));
        match self {
            Self::Named(subscription) => write_public_topic(output, &subscription.topic),
            _ => output.extend(self.get_tag().into_iter().flatten()),
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> std::result::Result<Self, DecodeError> {
        if reader.clone().read_u8()? == FOLLOW_HEADER {
            let [_, short_id @ ..]: [u8; 7] = reader.read_array()?;
            return Ok(Self::Follow(short_id));
        }
        Ok(match read_selection(reader)? {
            (selection, true) => Self::Named(Arc::new(Subscription {
                topic: read_public_topic(reader)?,
                selection,
            })),
            (selection, false) => Self::new_tagged(reader.read_array()?, &selection),
        })
    }
}

impl Answer {
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        write_selection(output, &self.selection, self.proof.is_some());
        output.extend(self.proof.iter().flatten());
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> std::result::Result<Self, DecodeError> {
        let (selection, has_proof) = read_selection(reader)?;
        Ok(Self {
            proof: has_proof.then(|| reader.read_array()).transpose()?,
            selection,
        })
    }
}

/// Returns what `selection` counts against [`MAX_TABLE_PURPOSES`].
pub fn count_purposes(selection: &Selection) -> usize {
    match selection {
        Selection::Purposes(purposes) => purposes.len(),
        _ => 0,
    }
}

/// `flag` is one bit of the enclosing value, stored beside the selection's kind.
fn write_selection(output: &mut Vec<u8>, selection: &Selection, flag: bool) {
    let kind = match selection {
        Selection::Complete => 0,
        Selection::AllPurposes => 1,
        Selection::Membership => 2,
        Selection::Purposes(_) => 3,
    };
    output.push(kind << 1 | u8::from(flag));
    if let Selection::Purposes(purposes) = selection {
        write_varint(output, purposes.len() as u64);
        purposes
            .iter()
            .for_each(|purpose| write_bytes(output, purpose.as_bytes()));
    }
}

fn read_selection(reader: &mut Reader<'_>) -> std::result::Result<(Selection, bool), DecodeError> {
    let header = reader.read_u8()?;
    let selection = match header >> 1 {
        0 => Selection::Complete,
        1 => Selection::AllPurposes,
        2 => Selection::Membership,
        3 => {
            let count = reader.read_count("purpose count", MAX_TABLE_PURPOSES)?;
            let purposes = (0..count).map(|_| {
                let bytes = reader.read_bytes("purpose length", MAX_PURPOSE_BYTES)?;
                String::from_utf8(bytes.to_vec()).map_err(|_| DecodeError::Invalid("purpose"))
            });
            Selection::Purposes(purposes.collect::<std::result::Result<_, _>>()?)
        }
        _ => return Err(DecodeError::Invalid("selection kind")),
    };
    Ok((selection, header & 1 != 0))
}
