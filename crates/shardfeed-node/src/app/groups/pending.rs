//! Signatures of methods that other modules are about to define. Inherent methods take precedence.
#![allow(dead_code)]
use shardfeed_core::tree::*;
use shardfeed_core::*;
use shardfeed_store::*;
type Result<T> = std::result::Result<T, StoreError>;

pub(super) trait Pending {
    fn list_branches(&self, _: &LogRow) -> Result<Vec<LogRow>> {
        todo!()
    }
    fn certify_device(&mut self, _: &UserId, _: DeviceId) -> Result<Option<VerifiedCertificate>> {
        todo!()
    }
    fn list_recipient_devices(&mut self, _: &UserId) -> Result<Vec<DeviceRecord>> {
        todo!()
    }
    fn insert_envelope(&mut self, _: &UserId, _: &[u8]) -> Result<LogId> {
        todo!()
    }
    fn get_envelope(&self, _: &UserId, _: &LogId) -> Result<Option<Vec<u8>>> {
        todo!()
    }
    fn register_group(&mut self, _: GroupId, _: &Secret) -> Result<()> {
        Ok(())
    }
    fn describe_leaf(&self, _: &LogRow) -> Result<LeafDescriptor> {
        todo!()
    }
    fn get_root_head(&self, _: &UserId) -> Result<Option<VerifiedRootEntry>> {
        todo!()
    }
    fn load_root_state(&mut self, _: &UserId) -> Result<RootState> {
        todo!()
    }
}
impl Pending for Store {}
pub(super) const MAX_ENVELOPE_BYTES: usize = 8192;
