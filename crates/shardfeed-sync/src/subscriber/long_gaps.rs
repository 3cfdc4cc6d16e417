//! The long gaps before a group's live entries. On credit, they are fetched before the rest of its backlog.

use shardfeed_core::LogId;
use shardfeed_core::replica::Gap;

use crate::router::MAX_GAP_LABELS;

#[derive(Default)]
pub(super) struct LongGaps {
    gaps: Vec<Gap>,
    /// The log and first sequence of the parts that have been tried. One that has brought nothing would
    /// be the next part again.
    tried_starts: Vec<(LogId, u64)>,
}

fn get_start(gap: &Gap) -> (LogId, u64) {
    (gap.log_id, gap.sequences.start)
}

impl LongGaps {
    pub(super) fn set_gaps(&mut self, gaps: Vec<Gap>) {
        (self.tried_starts).retain(|start| gaps.iter().any(|gap| get_start(gap) == *start));
        self.gaps = gaps;
    }

    /// Returns the shortest gap that has not been tried.
    pub(super) fn find_next_gap(&self) -> Option<&Gap> {
        let gaps = (self.gaps.iter()).filter(|gap| !self.tried_starts.contains(&get_start(gap)));
        gaps.min_by_key(|gap| gap.sequences.end - gap.sequences.start)
    }

    pub(super) fn record_attempt(&mut self, gap: &Gap) {
        self.tried_starts.push(get_start(gap));
    }

    /// Allows all gaps again, because the parent may have got more of the backlog.
    pub(super) fn clear_attempts(&mut self) {
        self.tried_starts.clear();
    }
}

/// Lists the sequences that one request for `gap` names. A fill may have joined the live entry with them.
pub(super) fn list_gap_sequences(gap: &Gap) -> Vec<(LogId, u64)> {
    let sequences = (gap.sequences.start..=gap.sequences.end).take(MAX_GAP_LABELS);
    sequences.map(|sequence| (gap.log_id, sequence)).collect()
}
