//! The requests to join that a device has opened. Whether one is open follows from the roster.

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::JoinRequest;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::Store;

use crate::Result;

shardfeed_store::define_tables! {
    /// Maps a group, a requester and a nonce to a [`ReceivedRequest`].
    const RECEIVED_REQUESTS: Table<Vec<u8>, ReceivedRequest> =
        ("received join requests/v3", Copied, User);
    /// Release 0.3.0 kept one request per requester, without its invite URL.
    const V2_REQUESTS: Table<Vec<u8>, (LegacyFields, Option<EncryptionKey>)> =
        ("received join requests/v2", Copied, User);
    /// Release 0.2.0 kept no `reply_key` either.
    const V1_REQUESTS: Table<Vec<u8>, LegacyFields> = ("received join requests/v1", Copied, User);
}

/// The `user_id`, `nonce`, `admission` and `is_answered` of a [`ReceivedRequest`].
type LegacyFields = (UserId, u64, u32, bool);

#[derive(Serialize, Deserialize)]
pub(super) struct ReceivedRequest {
    pub(super) user_id: UserId,
    pub(super) nonce: u64,
    /// The admission that an invitation would start.
    pub(super) admission: u32,
    /// Whether the requester stated `admission`. Otherwise it is from the roster at the arrival.
    pub(super) is_admission_stated: bool,
    /// Whether this device granted or refused it.
    pub(super) is_answered: bool,
    pub(super) reply_key: Option<EncryptionKey>,
    /// The issuer of its invite URL, and the number of resets before that invite URL.
    pub(super) link: Option<(UserId, u32)>,
}

impl ReceivedRequest {
    /// Lists the requests to the group, ordered by `user_id`: those of `user_id`, or else all.
    pub(super) fn list(
        store: &Store,
        group_id: GroupId,
        user_id: Option<UserId>,
    ) -> Result<Vec<Self>> {
        let prefix = Vec::from_iter(
            group_id
                .0
                .into_iter()
                .chain(user_id.into_iter().flat_map(|id| id.0)),
        );
        let values = store.list_prefixed_rows(RECEIVED_REQUESTS, &prefix)?;
        Ok(values.into_iter().map(|(_, request)| request).collect())
    }

    pub(super) fn save(&self, store: &mut Store, group_id: GroupId) -> Result<()> {
        Ok(store.put_row(RECEIVED_REQUESTS, &self.build_key(&group_id.0), self)?)
    }

    pub(super) fn delete(&self, store: &mut Store, group_id: GroupId) -> Result<bool> {
        Ok(store.delete_row(RECEIVED_REQUESTS, &self.build_key(&group_id.0))?)
    }

    pub(super) fn compute_id(&self) -> Hash {
        JoinRequest::compute_id(&self.user_id, self.nonce)
    }

    fn build_key(&self, group_id: &[u8]) -> Vec<u8> {
        [group_id, &self.user_id.0, &self.nonce.to_be_bytes()].concat()
    }
}

/// Returns whether the store held a request of an earlier release.
pub(super) fn migrate_requests(store: &mut Store) -> Result<bool> {
    let mut has_migrated = false;
    let oldest = store.list_rows(V1_REQUESTS)?.into_iter();
    let oldest = oldest.map(|(key, fields)| (key, (fields, None)));
    let older = store.list_rows(V2_REQUESTS)?.into_iter();
    for (key, (fields, reply_key)) in oldest.chain(older) {
        let (user_id, nonce, admission, is_answered) = fields;
        let request = ReceivedRequest {
            user_id,
            nonce,
            admission,
            is_admission_stated: false,
            is_answered,
            reply_key,
            link: None,
        };
        store.put_row(
            RECEIVED_REQUESTS,
            &request.build_key(&key[..size_of::<GroupId>()]),
            &request,
        )?;
        store.delete_row(V1_REQUESTS, &key)?;
        store.delete_row(V2_REQUESTS, &key)?;
        has_migrated = true;
    }
    Ok(has_migrated)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_of_releases_0_2_and_0_3_are_kept() {
        let mut store =
            Store::open_in_memory(&mut shardfeed_core::SeededRng::from_system()).unwrap();
        let group_id = GroupId([1; 32]);
        let expected = [
            (UserId([2; 32]), 3_u64, 4_u32, true),
            (UserId([5; 32]), 6, 7, false),
        ];
        let keys = expected.map(|fields| [group_id.0, fields.0.0].concat());
        store.put_row(V1_REQUESTS, &keys[0], &expected[0]).unwrap();
        store
            .put_row(
                V2_REQUESTS,
                &keys[1],
                &(expected[1], Some(EncryptionKey([8; 32]))),
            )
            .unwrap();
        migrate_requests(&mut store).unwrap();
        let requests = ReceivedRequest::list(&store, group_id, None).unwrap();
        let fields = requests.iter().map(|request| {
            (
                request.user_id,
                request.nonce,
                request.admission,
                request.is_answered,
            )
        });
        assert_eq!(Vec::from_iter(fields), expected);
        assert!(requests[1].reply_key.is_some());
    }
}
