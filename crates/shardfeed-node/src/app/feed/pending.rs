//! Signatures of methods that other modules are about to define. Inherent methods take precedence.
#![allow(dead_code)]
use crate::{App, Result};
use shardfeed_core::log::VerifiedRun;
use shardfeed_core::tree::*;
use shardfeed_core::*;
use shardfeed_store::Store;

pub(super) trait Pending {
    fn get_user_id(&self) -> UserId {
        todo!()
    }
    fn create_tree_writer(&self) -> TreeWriter {
        todo!()
    }
    fn get_own_devices_group_id(&self) -> Option<GroupId> {
        None
    }
    fn share_follow(&mut self, _: UserId, _: Option<Selection>) -> Result<()> {
        Ok(())
    }
    fn share_block(&mut self, _: UserId, _: bool) -> Result<()> {
        Ok(())
    }
    fn seal_group_content(&mut self, _: GroupId, _: &[u8]) -> Result<(LeafSpec, Vec<u8>)> {
        todo!()
    }
    fn open_group_content(&mut self, _: GroupId, _: UserId, _: &[u8]) -> Result<Option<Vec<u8>>> {
        todo!()
    }
    fn load_shard_history(&mut self, _: &ShardDescriptor) -> Result<Mmr> {
        todo!()
    }
    fn insert_local_runs(&mut self, _: &LeafDescriptor, _: &[VerifiedRun]) -> Result<()> {
        todo!()
    }
    fn insert_local_announcement(
        &mut self,
        _: &LeafDescriptor,
        _: &VerifiedShardEntry,
    ) -> Result<()> {
        todo!()
    }
    fn remove_unselected(&mut self, _: &Topic, _: Option<&Selection>) -> Result<()> {
        Ok(())
    }
}
impl Pending for App {}
impl Pending for Store {}
