//! The keys in bundles, without the files around them.

use shardfeed_core::GroupId;

use super::{Network, NodeIndex};
use crate::Result;

impl Network {
    /// Whether a bundle by `exporter` would give `reader` the current key of the group.
    pub fn can_open_bundle_key(
        &mut self,
        exporter: NodeIndex,
        reader: NodeIndex,
        group_id: GroupId,
    ) -> Result<bool> {
        let (_, sealed_keys) = self.call(exporter, |app| app.seal_current_key(group_id))?;
        self.call(reader, |app| {
            Ok(sealed_keys
                .iter()
                .any(|sealed| app.open_current_key(group_id, sealed).is_some()))
        })
    }
}
