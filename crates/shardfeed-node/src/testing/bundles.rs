//! The keys in bundles, without the files around them.

use shardfeed_core::{GroupId, Topic};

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
        let seal = self.call(exporter, |app| {
            app.create_bundle_seal(&Topic::Group(group_id))
        })?;
        let sealed_keys = seal
            .map(|seal| seal.pending_invitations)
            .unwrap_or_default();
        self.call(reader, |app| {
            Ok(sealed_keys
                .iter()
                .any(|sealed| app.open_current_key(group_id, sealed).is_some()))
        })
    }
}
