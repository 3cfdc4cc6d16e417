//! Typed records of a group's topic. They are deleted with the topic.

use std::borrow::Cow;
use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{GroupId, Topic};
use shardfeed_store::{AttributeOwner, StoreError};

use crate::{App, Result};

/// The stored name of a record whose value is a postcard-encoded `T`.
pub(super) struct GroupValue<T>(Cow<'static, [u8]>, PhantomData<T>);

impl<T> GroupValue<T> {
    pub(super) const fn new(name: &'static [u8]) -> Self {
        Self(Cow::Borrowed(name), PhantomData)
    }

    /// Returns the name of one of several records of this type.
    pub(super) fn with_suffix(&self, suffix: &[u8]) -> Self {
        Self([&self.0, suffix].concat().into(), PhantomData)
    }
}

impl App {
    /// Reads the record `name` of the group's topic, or returns the default.
    pub(super) fn read_group_value<T: DeserializeOwned + Default>(
        &self,
        group_id: GroupId,
        name: &GroupValue<T>,
    ) -> Result<T> {
        let owner = AttributeOwner::Topic(Topic::Group(group_id));
        let value = (self.store.get_attribute(owner, &name.0)?).map(|bytes| decode_value(&bytes));
        Ok(value
            .transpose()
            .map_err(StoreError::from)?
            .unwrap_or_default())
    }

    /// Writes the record `name` of the group's topic, or deletes it if `value` is the default.
    pub(super) fn write_group_value<T: Serialize + DeserializeOwned + Default + PartialEq>(
        &mut self,
        group_id: GroupId,
        name: &GroupValue<T>,
        value: &T,
    ) -> Result<()> {
        let owner = AttributeOwner::Topic(Topic::Group(group_id));
        if self.read_group_value(group_id, name)? == *value {
            return Ok(());
        }
        if *value == T::default() {
            return Ok(self.store.delete_attribute(owner, &name.0).map(drop)?);
        }
        Ok(self
            .store
            .put_attribute(owner, &name.0, &encode_value(value))?)
    }
}
