//! Planning an export: the order of its logs and the certificates that the receiver already holds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{ExcerptPlan, Export, LogRequest, RECENT_LOG_COUNT};
use shardfeed_core::tree::compute_root_id;
use shardfeed_core::{DeviceId, Hash, LogId, Subscription, Topic, UserId};

use super::leaves::is_leaf;
use super::markers::{Marker, compute_chain_delegation_id};
use crate::{LogKind, LogRow, ScopeFilter, Store, StoreError};

/// How many of an author's devices are tried as the base of a delta announcement.
const MAX_BASE_LOGS: usize = 4;
/// A new device opens its groups only once it has its root, so a root up to this length goes early.
const MAX_SHORT_ROOT_ENTRIES: u64 = 32;

/// The order of an export. A limit on what is shown precedes the entries that it hides.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    RootHead,
    DeviceStatus,
    Fork,
    ShortRoot,
    Shard,
    Membership,
    Content,
    Branch,
    WholeRoot,
}

/// Identifies a device's certificate in [`Export::known_certificates`].
pub(super) fn compute_certificate_key(user_id: &UserId, device_id: &DeviceId) -> Hash {
    compute_hash(
        "shardfeed v1 exported certificate",
        &[&user_id.0, &device_id.0],
    )
}

/// Adds the whole root to `requests` if the receiver's chain has an earlier delegation but is not
/// shorter, in which case the comparison of heads did not request it.
fn request_superseding_root(user_id: &UserId, requests: &mut Vec<LogRequest>) {
    let is_requested = |log_id| requests.iter().any(|request| request.log_id == log_id);
    let log_id = compute_root_id(user_id);
    if is_requested(compute_chain_delegation_id(user_id)) && !is_requested(log_id) {
        requests.push(LogRequest {
            log_id,
            remote_sequence: None,
        });
    }
}

impl Store {
    pub(super) fn plan_export(
        &self,
        subscription: &Subscription,
        mut requests: Vec<LogRequest>,
        explicit: bool,
    ) -> Result<Export, StoreError> {
        if let Topic::User(user_id) = subscription.topic {
            request_superseding_root(&user_id, &mut requests);
        }
        requests.sort_unstable_by_key(|request| (request.log_id, request.remote_sequence));
        requests.dedup_by_key(|request| request.log_id);
        let filter = ScopeFilter::new(subscription);
        let mut planned = Vec::with_capacity(requests.len());
        let (mut unknown_logs, mut announcing_authors) = (BTreeSet::new(), BTreeSet::new());
        let log_ids: Vec<_> = requests.iter().map(|request| request.log_id).collect();
        self.visit_logs_by_id(&subscription.topic, &log_ids, |index, log| {
            if !filter.covers_scope(&log.scope) {
                return Ok(());
            }
            let mut request = requests[index];
            let stage = self.find_stage(&log)?;
            if stage == Stage::Branch {
                // The id names the tip, so a receiver that lacks the tip lacks this head entirely.
                request.remote_sequence = None;
            }
            if request.remote_sequence.is_none() {
                unknown_logs.insert(request.log_id);
                announcing_authors.insert(log.author);
            }
            planned.push(((stage, Reverse(log.activity_ms), log.key), request));
            Ok(())
        })?;
        planned.sort_unstable_by_key(|(order, _)| *order);
        let (mut known_certificates, mut base_logs) = (BTreeSet::new(), BTreeMap::new());
        for author in announcing_authors.iter().filter(|_| !explicit) {
            let devices =
                self.list_known_devices(&subscription.topic, author, &filter, &unknown_logs)?;
            for device_id in devices.keys() {
                known_certificates.insert(compute_certificate_key(author, device_id));
            }
            if matches!(subscription.topic, Topic::Group(_)) && !devices.is_empty() {
                base_logs.insert(*author, devices.into_iter().take(MAX_BASE_LOGS).collect());
            }
        }
        // The newest entries of that many logs fill a page, so no older entry is on it.
        let since_ms = (planned.iter())
            .filter(|((stage, ..), _)| *stage == Stage::Content)
            .nth(RECENT_LOG_COUNT - 1)
            .map_or(0, |((_, Reverse(activity_ms), _), _)| *activity_ms);
        Ok(Export {
            subscription: subscription.clone(),
            pending: planned.into_iter().map(|(_, request)| request).collect(),
            explicit,
            is_packed: false,
            is_for_full_mirror: false,
            refused_logs: Default::default(),
            known_certificates,
            base_logs,
            excerpts: ExcerptPlan {
                since_ms,
                ..ExcerptPlan::default()
            },
        })
    }

    pub(super) fn find_stage(&self, log: &LogRow) -> Result<Stage, StoreError> {
        Ok(match log.kind {
            LogKind::Root if log.head.sequence <= MAX_SHORT_ROOT_ENTRIES => Stage::ShortRoot,
            LogKind::Root => Stage::WholeRoot,
            LogKind::Shard => Stage::Shard,
            LogKind::Membership => Stage::Membership,
            LogKind::Public | LogKind::Group | LogKind::Envelope => Stage::Content,
            LogKind::Marker => match self.read_marker(log)? {
                Marker::RootHead(_) | Marker::InboxCeiling(_) => Stage::RootHead,
                Marker::DeviceStatus(_) | Marker::SupersededRemoval(_) => Stage::DeviceStatus,
                Marker::Fork(_) | Marker::DisplacedHead(_) => Stage::Fork,
                Marker::Branch(_) | Marker::Orphan(_) | Marker::Obsolete(..) => Stage::Branch,
                Marker::ChainDelegation | Marker::BranchCertificate(_) => Stage::WholeRoot,
            },
        })
    }

    /// Lists the devices of `author` that wrote a shard or a group log which the receiver holds,
    /// each with one such log.
    fn list_known_devices(
        &self,
        topic: &Topic,
        author: &UserId,
        filter: &ScopeFilter<'_>,
        unknown_logs: &BTreeSet<LogId>,
    ) -> Result<BTreeMap<DeviceId, LogId>, StoreError> {
        let logs = match topic {
            Topic::Group(_) => self.list_author_logs(topic, author)?,
            _ => self.list_logs_of_kind(topic, LogKind::Shard)?,
        };
        let mut devices = BTreeMap::new();
        for log in logs.iter().filter(|log| {
            filter.covers_scope(&log.scope) && !unknown_logs.contains(&log.head.log_id)
        }) {
            if log.kind == LogKind::Shard {
                devices.insert(self.describe_shard(log)?.device_id, log.head.log_id);
            } else if is_leaf(log) {
                devices.insert(
                    self.read_announcement(log)?.shard.device_id,
                    log.head.log_id,
                );
            }
        }
        Ok(devices)
    }
}
