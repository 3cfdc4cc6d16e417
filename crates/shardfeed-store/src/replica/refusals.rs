//! Keeps data that a storage policy refuses off the wire.

use std::collections::{BTreeMap, VecDeque};

use shardfeed_core::replica::{Export, RefusalReason};
use shardfeed_core::{Topic, UserId};

use super::export_plan::Stage;
use crate::{Refusal, Store, StoreError};

impl From<Refusal> for RefusalReason {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Blocked | Refusal::NotAdmitted => Self::NotAdmitted,
            Refusal::AuthorBytes(_) => Self::AuthorBytes,
            Refusal::AuthorLogCount(_) => Self::AuthorLogCount,
            Refusal::AuthorCount
            | Refusal::Reserved(_)
            | Refusal::StoreBytes(_)
            | Refusal::Evicted(_) => Self::StoreFull,
        }
    }
}

impl Store {
    /// Like [`Store::check_admission`], for the data of `author` in `topic`.
    pub fn check_topic_policy(
        &self,
        topic: &Topic,
        author: &UserId,
        adds_log: bool,
    ) -> Result<Option<Refusal>, StoreError> {
        match topic {
            Topic::Group(_) => self.check_quota(author, adds_log),
            _ if self.is_evicted(topic)? && !self.is_blocked(author)? => {
                Ok(Some(Refusal::Evicted(self.policy.store_bytes_max)))
            }
            _ => self.check_admission(author, adds_log),
        }
    }

    pub(super) fn omit_refused_requests(
        &self,
        export: &mut Export,
        refusals: &[(UserId, RefusalReason)],
    ) -> Result<(), StoreError> {
        export.is_for_full_mirror = refusals
            .iter()
            .any(|(_, reason)| *reason == RefusalReason::MirrorFull);
        let topic = export.subscription.topic;
        let reasons = BTreeMap::from_iter(refusals.iter().copied());
        let mut retained = VecDeque::new();
        for request in std::mem::take(&mut export.pending) {
            let Some(log) = self.get_log(&topic, &request.log_id)? else {
                continue;
            };
            let author = match topic {
                Topic::User(owner) | Topic::Inbox(owner) => owner,
                _ => log.author,
            };
            let is_refused = match (reasons.get(&author), self.find_stage(&log)?) {
                (None, _) | (_, Stage::RootHead | Stage::DeviceStatus | Stage::Fork) => false,
                (Some(RefusalReason::AuthorLogCount), Stage::Content | Stage::Membership) => {
                    request.remote_sequence.is_none()
                }
                (Some(RefusalReason::AuthorLogCount), stage) => stage == Stage::Shard,
                (Some(_), _) => true,
            };
            retained.extend((!is_refused).then_some(request));
        }
        export.pending = retained;
        Ok(())
    }
}
