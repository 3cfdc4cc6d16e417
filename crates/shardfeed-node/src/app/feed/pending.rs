//! Signatures of methods that other modules are about to define. Inherent methods take precedence.
#![allow(dead_code)]
use crate::{App, Result};
use shardfeed_core::tree::*;
use shardfeed_core::*;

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
}
impl Pending for App {}
