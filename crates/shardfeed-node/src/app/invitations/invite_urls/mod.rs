//! Invite URLs, with which anyone can ask to join.
//!
//! A request goes to the inbox of the invite URL's issuer. If that is an admin, every admin replicates the
//! inbox and can open the request, so no single person has to be online.

pub(crate) mod received;
pub(crate) mod sent;
pub(crate) mod stored;
pub(crate) mod watches;

use shardfeed_core::GroupId;
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::{AdminAction, GroupLink, Role};

pub use self::received::Requester;
pub use self::sent::RefusalReason;
pub(in crate::app) use self::sent::SentRequests;
pub(in crate::app) use self::watches::InviteUrlWatches;
use crate::{App, Reason, Result};

/// The most requests that a device has sent and not had granted, and that it keeps per group.
const MAX_JOIN_REQUESTS: usize = 1000;

impl App {
    pub(in crate::app) fn start_join_requests(&mut self) -> Result<()> {
        let has_migrated = stored::migrate_requests(&mut self.store)?;
        self.groups.sent_requests = SentRequests::load(&mut self.store)?;
        self.groups.invite_url_watches = InviteUrlWatches::load(&self.store)?;
        if has_migrated {
            self.close_migrated_requests()?;
        }
        for issuer in self.groups.sent_requests.list_issuers() {
            self.update_root_interest(issuer);
        }
        for issuer in self.groups.invite_url_watches.list_issuers() {
            self.update_invitee_subscriptions(issuer);
        }
        if self.store.is_disk_nearly_full() {
            return Ok(());
        }
        self.seal_join_requests()
    }

    /// Sends the unanswered requests to join and invitations again, which an inbox may have evicted.
    pub(crate) fn repeat_unanswered_envelopes(&mut self) -> Result<()> {
        self.seal_requests(true)?;
        for (issuer, envelope) in self.groups.sent_requests.list_unanswered_envelopes() {
            self.send_inbox_message(issuer, envelope)?;
        }
        self.repeat_use_report()?;
        self.resume_exhausted_invitations()
    }

    /// Returns the code of an invite URL with which anyone can ask to join. It works until an admin resets
    /// the group's invite URLs or this user may no longer invite.
    pub fn create_group_link(&mut self, group_id: GroupId) -> Result<String> {
        self.require_invitation_right(group_id)?;
        let (issuer, reset_count) = (
            self.get_user_id(),
            self.get_details(group_id)?.invite_url_reset_count,
        );
        let link = GroupLink {
            group_id,
            issuer,
            token: GroupLink::derive_token(
                &self.get_stored_group(group_id)?.descriptor,
                &issuer,
                reset_count,
            ),
            name: self.get_group(group_id)?.name,
            request_key: self.publish_request_key(group_id)?,
        };
        Ok(link.encode_code())
    }

    /// Makes every invite URL that any member has made for the group useless.
    pub fn reset_group_links(&mut self, group_id: GroupId) -> Result<()> {
        self.require_group_admin(group_id)?;
        self.administer_group(group_id, AdminAction::ResetInviteUrls)
    }

    fn require_invitation_right(&self, group_id: GroupId) -> Result<()> {
        if self.get_group(group_id)?.can_invite {
            return Ok(());
        }
        Err(Reason::NotAdmin.to_error(format!("this user may not invite to group {group_id}")))
    }

    /// Tells the other admins to watch this user's inbox. Returns `None` if this user is no admin.
    fn publish_request_key(&mut self, group_id: GroupId) -> Result<Option<EncryptionKey>> {
        let record = self.get_stored_group(group_id)?;
        if record.role != Role::Admin {
            return Ok(None);
        }
        if !record.get_current_key().is_some_and(|key| key.can_read()) {
            self.start_epoch(group_id)?;
        }
        let Some(key) = self.get_stored_group(group_id)?.get_current_key().cloned() else {
            return Ok(None);
        };
        let (epoch_id, history) = (
            key.compute_epoch_id(),
            self.load_membership_history(group_id)?,
        );
        let links = history.roster.get_moderation().get_published_invite_urls();
        if !links.contains(&(self.get_user_id(), epoch_id)) {
            self.administer_group(group_id, AdminAction::PublishInviteUrl(epoch_id))?;
        }
        Ok(key.derive_request_key().map(|key| key.encryption_key()))
    }
}
