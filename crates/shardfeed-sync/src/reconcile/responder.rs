//! The side of reconciliation that finds what the requester lacks.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::replica::{Head, LogRequest};
use shardfeed_core::{Hash, LogId};

use super::iblt::{Symbol, decode_difference};
use super::key::{HeadKey, Precision};
use super::summary::{Summary, SummaryBody};
use super::vector::decode_vector;

/// Collects the summaries of one [`Requester`](super::Requester).
#[derive(Debug)]
pub struct Responder {
    root_id: Option<LogId>,
    symbols: Vec<Symbol>,
}

impl Responder {
    /// `root_id` names the topic's root metafeed. After a fork its shorter chain can supersede a
    /// longer one, so at [`Precision::Exact`] it is sent whenever it differs.
    pub fn new(root_id: Option<LogId>) -> Self {
        Self {
            root_id,
            symbols: Vec::new(),
        }
    }

    /// Returns the number of symbols held, which the caller must bound.
    pub fn get_symbol_count(&self) -> usize {
        self.symbols.len()
    }

    /// Compares `heads` with the summaries so far. Returns `None` if the next one is needed.
    /// `heads` may change between calls.
    pub fn handle_summary(
        &mut self,
        summary: Summary,
        heads: &[Head],
        salt: &Hash,
    ) -> Option<Difference> {
        let precision = summary.precision;
        let mut local: Vec<_> = heads
            .iter()
            .map(|head| (HeadKey::new(head, salt, precision), head))
            .collect();
        local.sort_unstable();
        let mut local_keys: Vec<_> = local.iter().map(|(key, _)| *key).collect();
        local_keys.dedup();
        let mut differing_keys = self.find_differing_keys(summary, &local_keys)?;
        differing_keys.sort_unstable();

        let mut remote_only: BTreeMap<_, _> = subtract_keys(&differing_keys, &local_keys)
            .map(|key| (key.id, key))
            .collect();
        let mut difference = Difference {
            salt: *salt,
            precision,
            missing: Vec::new(),
            is_requester_ahead: false,
            unknown_keys: BTreeSet::new(),
        };
        for (key, head) in local
            .into_iter()
            .filter(|(key, _)| differing_keys.binary_search(key).is_ok())
        {
            let remote = remote_only.remove(&key.id);
            difference.is_requester_ahead |=
                remote.is_some_and(|remote| remote.sequence >= head.sequence);
            let may_supersede = precision == Precision::Exact && self.root_id == Some(head.log_id);
            if may_supersede || remote.is_none_or(|remote| remote.sequence <= head.sequence) {
                difference.missing.push((
                    head.log_id,
                    remote.filter(|remote| remote.sequence < head.sequence),
                ));
            }
        }
        difference.unknown_keys = remote_only.into_values().collect();
        Some(difference)
    }

    fn find_differing_keys(
        &mut self,
        summary: Summary,
        local_keys: &[HeadKey],
    ) -> Option<Vec<HeadKey>> {
        match summary.body {
            SummaryBody::List(remote_keys) => {
                return Some(compute_symmetric_difference(remote_keys, local_keys));
            }
            SummaryBody::Vector(vector) => {
                return Some(compute_symmetric_difference(
                    decode_vector(&vector, local_keys)?,
                    local_keys,
                ));
            }
            SummaryBody::FirstSymbols(symbols) => self.symbols = symbols,
            SummaryBody::NextSymbols(symbols) => self.symbols.extend(symbols),
        }
        decode_difference(local_keys.iter().copied(), &self.symbols, summary.precision)
    }
}

fn compute_symmetric_difference(
    mut remote_keys: Vec<HeadKey>,
    sorted_local_keys: &[HeadKey],
) -> Vec<HeadKey> {
    remote_keys.sort_unstable();
    subtract_keys(&remote_keys, sorted_local_keys)
        .chain(subtract_keys(sorted_local_keys, &remote_keys))
        .collect()
}

fn subtract_keys(keys: &[HeadKey], sorted_excluded: &[HeadKey]) -> impl Iterator<Item = HeadKey> {
    keys.iter()
        .copied()
        .filter(|key| sorted_excluded.binary_search(key).is_err())
}

/// How the requester's heads differ from the responder's.
#[derive(Debug)]
pub struct Difference {
    salt: Hash,
    precision: Precision,
    /// The logs of which the requester lacks a part, with its head if that is shorter.
    missing: Vec<(LogId, Option<HeadKey>)>,
    is_requester_ahead: bool,
    /// The heads of the logs that only the requester has.
    unknown_keys: BTreeSet<HeadKey>,
}

impl Difference {
    /// Whether the requester holds a head that the responder lacks.
    pub fn is_requester_ahead(&self) -> bool {
        self.is_requester_ahead || !self.unknown_keys.is_empty()
    }

    /// Returns whether only the requester has `head`, which then does not count as being ahead.
    pub fn take_unknown_head(&mut self, head: &Head) -> bool {
        self.unknown_keys
            .remove(&HeadKey::new(head, &self.salt, self.precision))
    }

    /// Lists what to send. At [`Precision::Exact`], `get_head_hash(log_id, sequence)` reveals a
    /// requester's head that is not on the local chain; that log is then sent from its start.
    pub fn list_requests<E>(
        &self,
        mut get_head_hash: impl FnMut(&LogId, u64) -> Result<Option<Hash>, E>,
    ) -> Result<Vec<LogRequest>, E> {
        let mut requests = Vec::with_capacity(self.missing.len());
        for &(log_id, mut remote) in &self.missing {
            if self.precision == Precision::Exact
                && let Some(key) = remote
                && let Some(hash) = get_head_hash(&log_id, key.sequence)?
            {
                let head = Head {
                    log_id,
                    sequence: key.sequence,
                    hash,
                };
                remote =
                    remote.filter(|key| *key == HeadKey::new(&head, &self.salt, self.precision));
            }
            requests.push(LogRequest {
                log_id,
                remote_sequence: remote.map(|key| key.sequence),
            });
        }
        Ok(requests)
    }
}
