//! The private names that the user gives to other users.

use std::collections::BTreeMap;

use shardfeed_core::UserId;
use shardfeed_store::Store;

use super::register::{REGISTERS, REMARK_TAG, Register, Setting};
use crate::Result;

/// Reads the registers of [`Setting::Remark`].
pub(in crate::app) struct Remarks;

fn parse_remark(register: Register) -> Option<(UserId, String)> {
    match register.setting {
        Setting::Remark(user_id, remark) => Some((user_id, remark?)),
        _ => None,
    }
}

impl Remarks {
    pub(in crate::app) fn load_all(store: &Store) -> Result<BTreeMap<UserId, String>> {
        let rows = store
            .list_prefixed_rows(REGISTERS, &[REMARK_TAG][..])?
            .into_iter();
        Ok(rows
            .filter_map(|(_, register)| parse_remark(register))
            .collect())
    }

    pub(in crate::app) fn load(store: &Store, user_id: UserId) -> Result<Option<String>> {
        let register = store.get_row(REGISTERS, &Setting::Remark(user_id, None).compute_key())?;
        Ok(register.and_then(parse_remark).map(|(_, remark)| remark))
    }
}
