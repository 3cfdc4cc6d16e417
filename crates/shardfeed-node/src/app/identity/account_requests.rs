//! Requests for the account keys by a device that is linked and lacks them.
//!
//! A restore can lose the grant, the link code and the keyring entry with the keys, while a follower
//! keeps the link. The request is an empty entry in the device's keyring log.

use shardfeed_core::Hash;
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::tree::{KEYRING_PURPOSE, LeafSpec};
use shardfeed_store::LogRow;

use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Holds the generation in which this device wrote its request.
    const ACCOUNT_REQUEST: Table<(), u64> = ("volatile/account request", Derived, User);
    /// The hashes of the requests that this device has answered.
    const ANSWERED_REQUESTS: Table<Hash, ()> =
        ("volatile/answered account requests", Derived, User);
}

impl App {
    pub(super) fn lacks_account_keys(&self) -> bool {
        self.is_device_linked() && self.identity.record.get_account().is_none()
    }

    pub(super) fn request_account_keys(&mut self) -> Result<()> {
        let generation = self.identity.record.generation;
        if self.lacks_account_keys()
            && self.store.get_row(ACCOUNT_REQUEST, &())? != Some(generation)
        {
            self.store.put_row(ACCOUNT_REQUEST, &(), &generation)?;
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
            && !self.store.has_row(ANSWERED_REQUESTS, &entry.hash)?
            && let device_id = self.store.describe_leaf(log)?.shard.device_id
            && let Some(certificate) = self.store.certify_device(&log.author, device_id)?
            && certificate.is_live()
            && !self.store.is_certificate_void(&certificate)?
        {
            self.store.put_row(ANSWERED_REQUESTS, &entry.hash, &())?;
            self.publish_snapshot(device_id)?;
        }
        Ok(())
    }
}
