//! Changing the user of a running device.

use super::Engine;
use crate::Result;
use crate::app::identity::IdentitySource;

impl Engine {
    /// Replaces this device's user by the one that `source` names, and redials its peers. A user
    /// who has any data is replaced only with `discard`. A link code or the phrase of the same user keeps the data.
    /// As after [`Self::call`], the change is durable once the next step has succeeded.
    pub fn join_user(&mut self, source: IdentitySource, discard: bool) -> Result<()> {
        self.call(|app| match !discard && app.replace_credential(&source)? {
            true => Ok(()),
            false => app.replace_identity(&source, discard),
        })?;
        self.reset_protocols(&"the device is joining another user");
        self.reload_if_stale()
    }
}
