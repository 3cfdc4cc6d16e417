//! Converts the application's values that an earlier release stored. The store migrates its schema first.
//!
//! [`App::run_migrations`] calls those migrations that need every module to have started. The others are:
//!
//! | Migration | Module | Caller |
//! |---|---|---|
//! | `migrate_requests` | `invitations::invite_urls::stored` | `start_join_requests` |
//! | `migrate_left_chats` | `migrations::messages` | `start_groups`, before it opens the channels |
//! | `migrate_device_trust` | `identity::revocation` | `start_groups`, at its end |
//! | `migrate_departed_member_messages` | `chat::late` | `migrate_blocks` |
//! | `migrate_dropped_invitations` | `migrations::blocks` | `migrate_blocks` |
//! | `migrate_mirror_descriptors` | `settings::shared_state` | `App::open`, at its end |
//! | `migrate_chat_deletion` | `settings::chat_deletions` | `settings::departure_waits`, for one group |
//! | `migrate_hidden_log` | `migrations::blocks` | `chat::visibility`, before it shows a log |
//!
//! A migration that reads or writes a module's private tables is defined in that module.

pub(crate) mod blocks;
pub(crate) mod membership;
mod messages;
pub(crate) mod upgrade;

pub(super) use self::upgrade::{finish_upgrade, is_upgrade_pending};
use crate::{App, Result};

impl App {
    /// Runs at each start and reload. Each migration returns at once if it has nothing to convert.
    pub(super) fn run_migrations(&mut self) -> Result<()> {
        self.migrate_unsafe_epochs()?;
        self.migrate_known_removals()?;
        self.migrate_void_deletions()?;
        self.migrate_blocks()?;
        self.migrate_read_positions()?;
        self.migrate_visibility_causes()
    }
}
