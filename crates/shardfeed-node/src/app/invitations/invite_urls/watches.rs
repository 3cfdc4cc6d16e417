//! The inboxes in which an admin looks for requests to join.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::DecryptionKey;
use shardfeed_core::group::{EpochId, JoinRequest, OpenedRequest, Role};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use crate::app::membership::MembershipHistory;
use crate::{App, Result};

shardfeed_store::define_tables! {
    const INVITE_URL_WATCHES: Table<GroupId, (GroupId, Watch)> = ("group link watches/v1", Copied, User);
}

/// What decides which requests to one group this device can open and accept.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Watch {
    /// The issuer and the epoch of each invite URL whose key this device holds.
    links: BTreeSet<(UserId, EpochId)>,
    reset_count: u32,
}

/// The published invite URLs of the groups that this user administers.
#[derive(Default)]
pub(in crate::app) struct InviteUrlWatches(BTreeMap<GroupId, Watch>);

impl InviteUrlWatches {
    pub(super) fn load(store: &Store) -> Result<Self> {
        let values = store.list_rows(INVITE_URL_WATCHES)?;
        Ok(Self(values.into_iter().map(|(_, value)| value).collect()))
    }

    pub(in crate::app::invitations) fn list_issuers(&self) -> BTreeSet<UserId> {
        let links = self.0.values().flat_map(|watch| &watch.links);
        links.map(|(issuer, _)| *issuer).collect()
    }

    fn iter_epochs(&self, issuer: UserId) -> impl Iterator<Item = (GroupId, EpochId)> {
        self.0.iter().flat_map(move |(group_id, watch)| {
            let links = watch.links.iter().filter(move |link| link.0 == issuer);
            links.map(|(_, epoch_id)| (*group_id, *epoch_id))
        })
    }

    /// Returns whether the group's watch changed.
    fn set_watch(
        &mut self,
        store: &mut Store,
        group_id: GroupId,
        watch: Option<Watch>,
    ) -> Result<bool> {
        if self.0.get(&group_id) == watch.as_ref() {
            return Ok(false);
        }
        match watch {
            Some(watch) => {
                store.put_row(INVITE_URL_WATCHES, &group_id, &(group_id, watch.clone()))?;
                self.0.insert(group_id, watch);
            }
            None => {
                store.delete_row(INVITE_URL_WATCHES, &group_id)?;
                self.0.remove(&group_id);
            }
        }
        Ok(true)
    }
}

fn open_request(issuer: UserId, keys: &[DecryptionKey], sealed: &[u8]) -> Option<OpenedRequest> {
    (keys.iter()).find_map(|key| JoinRequest::open(&issuer, key, sealed))
}

impl App {
    /// Follows the group's published invite URLs, and reads again the requests that may now be valid.
    pub(in crate::app) fn update_invite_url_watch(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        self.revalidate_join_requests(group_id, history)?;
        self.schedule_card_check(group_id)?;
        let (record, moderation) = (
            self.get_stored_group(group_id)?,
            history.roster.get_moderation(),
        );
        let mut links = moderation.get_published_invite_urls().clone();
        links.retain(|(_, epoch_id)| record.keys.get(epoch_id).is_some_and(|key| key.can_read()));
        let watch =
            (!links.is_empty() && record.require_role(Role::Admin).is_ok()).then(|| Watch {
                links,
                reset_count: moderation.count_invite_url_resets(),
            });
        let mut issuers = self.groups.invite_url_watches.list_issuers();
        if !self
            .groups
            .invite_url_watches
            .set_watch(&mut self.store, group_id, watch)?
        {
            return Ok(());
        }
        issuers.extend(self.groups.invite_url_watches.list_issuers());
        for issuer in issuers {
            self.update_invitee_subscriptions(issuer);
            self.open_stored_requests(issuer)?;
        }
        Ok(())
    }

    /// Applies [`Self::open_join_request`] to the inbox of `issuer`.
    pub(super) fn open_stored_requests(&mut self, issuer: UserId) -> Result<()> {
        (self.store.list_envelopes(&issuer)?.iter())
            .try_for_each(|(_, sealed)| self.open_join_request(issuer, sealed))
    }

    /// Receives `sealed`, an envelope in the inbox of `issuer`, if it is a request that this device opens.
    pub(in crate::app::invitations) fn open_join_request(
        &mut self,
        issuer: UserId,
        sealed: &[u8],
    ) -> Result<()> {
        match open_request(issuer, &self.list_request_keys(issuer)?, sealed) {
            Some(request) => self.receive_join_request(issuer, request),
            None => Ok(()),
        }
    }

    /// Applies [`Self::close_superseded_requests`] to each inbox in which this device looks for requests.
    pub(super) fn close_migrated_requests(&mut self) -> Result<()> {
        let mut issuers = self.groups.invite_url_watches.list_issuers();
        issuers.insert(self.get_user_id());
        for issuer in issuers {
            let keys = self.list_request_keys(issuer)?;
            let requests = (self.store.list_envelopes(&issuer)?.into_iter())
                .filter_map(|(_, sealed)| open_request(issuer, &keys, &sealed));
            self.close_superseded_requests(issuer, requests.collect())?;
        }
        Ok(())
    }

    fn list_request_keys(&self, issuer: UserId) -> Result<Vec<DecryptionKey>> {
        let epochs = self.groups.invite_url_watches.iter_epochs(issuer);
        let mut keys = Vec::from_iter(epochs.filter_map(|(group_id, epoch_id)| {
            self.get_stored_group(group_id)
                .ok()?
                .keys
                .get(&epoch_id)?
                .derive_request_key()
        }));
        if issuer == self.get_user_id() {
            keys.extend(self.list_decryption_keys()?);
        }
        Ok(keys)
    }
}
