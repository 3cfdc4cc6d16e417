//! Overwriting parts of a file that may be too large for memory.

use std::collections::BTreeMap;
use std::ops::Range;

use super::CleanError;

/// The most bytes that are read at a time, such as those of a video's index.
const READ_BYTES_MAX: u64 = 64 << 20;
/// The most ranges that are overwritten in one file.
pub(super) const EDIT_COUNT_MAX: usize = 1 << 20;

/// A file with random access.
pub(in crate::api) trait Source {
    fn get_size(&self) -> u64;

    /// Reads a `range` that lies within the file.
    fn read_valid_range(&mut self, range: Range<u64>) -> Option<Vec<u8>>;

    fn read_range(&mut self, range: Range<u64>) -> Result<Vec<u8>, CleanError> {
        if range.start > range.end || range.end > self.get_size() {
            Err(CleanError::Content("an offset beyond its end"))
        } else if range.end - range.start > READ_BYTES_MAX {
            Err(CleanError::Content("a header of more than 64 MiB"))
        } else {
            self.read_valid_range(range).ok_or(CleanError::Unreadable)
        }
    }

    /// Reads `length` bytes from `offset`, or fewer at the end of the file.
    fn read_prefix(&mut self, offset: u64, length: u64) -> Result<Vec<u8>, CleanError> {
        self.read_range(offset..offset.saturating_add(length).min(self.get_size()))
    }
}

#[cfg(any(test, feature = "testing"))]
impl Source for Vec<u8> {
    fn get_size(&self) -> u64 {
        self.len() as u64
    }

    fn read_valid_range(&mut self, range: Range<u64>) -> Option<Vec<u8>> {
        Some(self[range.start as usize..range.end as usize].to_vec())
    }
}

/// Ranges that become zeros, and bytes that are then written over them.
#[derive(Debug, Default)]
pub(in crate::api) struct Edits {
    /// The end of each range by its start. The ranges are disjoint.
    erased: BTreeMap<u64, u64>,
    replacements: BTreeMap<u64, Vec<u8>>,
}

impl Edits {
    pub(in crate::api) fn is_empty(&self) -> bool {
        self.erased.is_empty() && self.replacements.is_empty()
    }

    /// Overwrites `range` with `prefix`, which must fit, followed by zeros.
    pub(super) fn overwrite_range(
        &mut self,
        range: Range<u64>,
        prefix: &[u8],
    ) -> Result<(), CleanError> {
        if self.erased.len() + self.replacements.len() >= EDIT_COUNT_MAX {
            return Err(CleanError::Content(
                "more than 1,048,576 ranges of metadata",
            ));
        }
        let Range { mut start, mut end } = range;
        if !prefix.is_empty() {
            self.replacements.insert(start, prefix.to_vec());
        }
        while let Some((&other_start, &other_end)) = self.erased.range(..=end).next_back()
            && other_end >= start
        {
            self.erased.remove(&other_start);
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        if start < end {
            self.erased.insert(start, end);
        }
        Ok(())
    }

    /// Edits `bytes`, which start at `offset` in the file.
    pub(in crate::api) fn apply_to(&self, offset: u64, bytes: &mut [u8]) {
        let end_offset = offset + bytes.len() as u64;
        let compute_index = |position: u64| (position.clamp(offset, end_offset) - offset) as usize;
        let erased = self.erased.range(..end_offset).rev();
        for (start, end) in erased.take_while(|(_, end)| **end > offset) {
            bytes[compute_index(*start)..compute_index(*end)].fill(0);
        }
        for (&start, replacement) in self.replacements.range(..end_offset).rev() {
            let Some(rest) = replacement.get(offset.saturating_sub(start) as usize..) else {
                break;
            };
            let target = bytes[compute_index(start)..].iter_mut();
            target.zip(rest).for_each(|(byte, value)| *byte = *value);
        }
    }
}
