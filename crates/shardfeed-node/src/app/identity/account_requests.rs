//! Requests for the account keys by a device that is linked and lacks them.
//!
//! A restore can lose the grant, the link code and the keyring entry with the keys, while a follower
//! keeps the link. The request is an empty entry in the device's keyring log.

use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::tree::{KEYRING_PURPOSE, LeafSpec};
use shardfeed_store::LogRow;

use crate::{App, Result};

/// Holds the generation in which this device wrote its request.
const REQUEST_NAMESPACE: &str = "volatile/account request";
/// The hashes of the requests that this device has answered.
const ANSWER_NAMESPACE: &str = "volatile/answered account requests";

impl App {
    pub(super) fn lacks_account_keys(&self) -> bool {
        self.is_device_linked() && self.identity.record.get_account().is_none()
    }

    pub(super) fn request_account_keys(&mut self) -> Result<()> {
        let generation = self.identity.record.generation;
        if self.lacks_account_keys()
            && self.store.get_value(REQUEST_NAMESPACE, &[])? != Some(generation)
        {
            self.store.put_value(REQUEST_NAMESPACE, &[], &generation)?;
            let spec = LeafSpec::for_purpose(KEYRING_PURPOSE);
            self.append_entries(&spec, EntryKind::Content, &[b""])?;
        }
        Ok(())
    }

    /// Answers a live device whose keyring `log` ends with a request.
    pub(super) fn answer_account_request(&mut self, log: &LogRow) -> Result<()> {
        // A device writes nothing else to its keyring until it has the keys.
        if log.head.sequence == 1
            && self.is_device_linked()
            && !self.lacks_account_keys()
            && let Some(entry) = self.store.get_entry(log.key, 1)?
            && PayloadHeader::split_payload(&entry.payload).is_ok_and(|(_, body)| body.is_empty())
            && self
                .store
                .get_value::<()>(ANSWER_NAMESPACE, &entry.hash.0)?
                .is_none()
            && let device_id = self.store.describe_leaf(log)?.shard.device_id
            && let Some(certificate) = self.store.certify_device(&log.author, device_id)?
            && certificate.is_live()
            && !self.store.is_certificate_void(&certificate)?
        {
            self.store.put_value(ANSWER_NAMESPACE, &entry.hash.0, &())?;
            self.publish_snapshot(device_id)?;
        }
        Ok(())
    }
}
